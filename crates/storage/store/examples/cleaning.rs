//! Replays traces of overwrites against three ways of choosing the segment to clean, and prints
//! what each logs for a client's byte. Records are all one size, and nothing touches a disk.
//!
//! ```text
//! cargo run --release -p store --example cleaning
//! ```

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rand_distr::Zipf;

/// About 64 MiB and 4 GB, in records of 8 KiB.
const SEGMENT: usize = 8000;
const RECORDS: usize = 500_000;
const RECORDS_PER_PATIENT: usize = 10;
const PATIENTS: usize = RECORDS / RECORDS_PER_PATIENT;
/// The first half is not counted.
const WRITES: usize = 40 * RECORDS;

#[derive(Clone, Copy, Debug)]
enum Policy {
    Oldest,
    Emptiest,
    /// Emptiness weighed by age, with rewritten records kept apart from fresh ones, after
    /// Rosenblum and Ousterhout (1992).
    ColdApart,
}

#[derive(Default)]
struct Segment {
    records: Vec<usize>,
    live: usize,
    /// The count of client writes when its youngest record was written.
    youngest: usize,
}

#[derive(Default)]
struct Log {
    /// By number, so oldest first.
    segments: BTreeMap<usize, Segment>,
    /// The segment and the position there of each record's last copy.
    homes: Vec<Option<(usize, usize)>>,
    /// The segments that take fresh and, if they are kept apart, rewritten records.
    open: [Option<usize>; 2],
    numbers: usize,
    length: usize,
    logged: usize,
}

impl Log {
    fn append(&mut self, stream: usize, record: usize, written_at: usize) {
        if let Some((number, _)) = self.homes[record] {
            self.segments.entry(number).and_modify(|segment| segment.live -= 1);
        }
        let number = *self.open[stream].get_or_insert_with(|| {
            self.numbers += 1;
            self.numbers
        });
        let segment = self.segments.entry(number).or_default();
        self.homes[record] = Some((number, segment.records.len()));
        segment.records.push(record);
        segment.live += 1;
        segment.youngest = segment.youngest.max(written_at);
        self.open[stream].take_if(|_| segment.records.len() == SEGMENT);
        self.length += 1;
        self.logged += 1;
    }

    fn clean(&mut self, policy: Policy, now: usize) {
        let appeal = |&(&number, segment): &(&usize, &Segment)| match policy {
            Policy::Oldest => self.numbers - number,
            Policy::Emptiest => SEGMENT - segment.live,
            Policy::ColdApart => {
                (SEGMENT - segment.live) * (1 + now - segment.youngest) / (SEGMENT + segment.live)
            }
        };
        let full = self.segments.iter().filter(|(_, segment)| segment.records.len() == SEGMENT);
        let (&number, _) = full.max_by_key(appeal).expect("a long log has a full segment");
        let segment = self.segments.remove(&number).expect("it was just found");
        self.length -= SEGMENT;
        let stream = usize::from(matches!(policy, Policy::ColdApart));
        for (position, record) in segment.records.into_iter().enumerate() {
            if self.homes[record] == Some((number, position)) {
                self.append(stream, record, segment.youngest);
            }
        }
    }

    fn holes(&self) -> usize {
        let numbers: Vec<_> = self.segments.keys().collect();
        numbers.windows(2).filter(|pair| pair[1] - pair[0] > 1).count()
    }

    /// How much has been logged since the oldest segment, whose dead records are not yet erased.
    fn oldest_age(&self) -> usize {
        self.segments.first_key_value().map_or(0, |(first, _)| (self.numbers - first) * SEGMENT)
    }
}

fn replay(trace: &[usize], policy: Policy, log_to_live: f64) {
    let mut log = Log { homes: vec![None; RECORDS], ..Log::default() };
    (0..RECORDS).for_each(|record| log.append(0, record, 0));
    for (now, &record) in trace.iter().enumerate() {
        if now == WRITES / 2 {
            log.logged = 0;
        }
        log.append(0, record, now);
        while log.length as f64 > log_to_live * RECORDS as f64 {
            log.clean(policy, now);
        }
    }
    let cost = log.logged as f64 / (WRITES / 2) as f64;
    let (holes, age) = (log.holes(), log.oldest_age() as f64 / log.length as f64);
    let policy = format!("{policy:?}");
    println!("  {policy:10} logs {cost:.2}; {holes:2} holes; oldest segment {age:4.1} logs old");
}

fn trace(mut patient: impl FnMut(&mut StdRng) -> usize) -> Vec<usize> {
    let mut rng = StdRng::seed_from_u64(0);
    let mut record = || {
        // A prime multiplier scatters the popular patients.
        let first = patient(&mut rng) * 7919 % PATIENTS * RECORDS_PER_PATIENT;
        first + rng.random_range(0..RECORDS_PER_PATIENT)
    };
    (0..WRITES).map(|_| record()).collect()
}

fn main() {
    let zipf = Zipf::new(PATIENTS as f64, 0.99).expect("both are positive");
    let traces = [
        ("uniform", trace(|rng| rng.random_range(0..PATIENTS))),
        ("Zipf 0.99", trace(|rng| rng.sample(zipf) as usize - 1)),
        ("1% hot, the rest never written", trace(|rng| rng.random_range(0..PATIENTS / 100))),
    ];
    // The bound itself, and about where the pacer holds the log to keep slack under it.
    for log_to_live in [2.0, 1.65] {
        for (name, trace) in &traces {
            println!("{name}, in a log of {log_to_live} times the live bytes:");
            for policy in [Policy::Oldest, Policy::Emptiest, Policy::ColdApart] {
                replay(trace, policy, log_to_live);
            }
        }
    }
}
