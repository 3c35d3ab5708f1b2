//! Chooses each operation: its kind, its keys and its size.

use std::sync::atomic::{AtomicI64, AtomicU64, Ordering::Relaxed};

use anyhow::ensure;
use rand::RngExt;
use rand::rngs::SmallRng;
use rand_distr::Zipf;

use crate::Args;
use crate::mix::{Kind, Mix};
use crate::operation::{Answer, Operation};
use crate::record::{Key, RECORDS_PER_PATIENT, patients_for};
use crate::selection::{Patients, Selection};
use crate::value_size::ValueSize;

/// Two values of this size fit within etcd's 1.5 MiB a request.
const TXN_VALUE_BYTES_MAX: usize = 512 << 10;
/// A `recent` read is of one of this many latest writes: a seventh of a second at 30,000 a second.
const RECENT_KEYS: usize = 4096;

/// Ordinary patients are numbered up from 0, those with a hot key down from the top, and new ones
/// from a random point far from both.
pub struct Workload<'a> {
    rng: SmallRng,
    mix: Mix,
    value_size: ValueSize,
    popularity: Popularity,
    next_insert: u64,
    scan_records: u32,
    selection: &'a Selection,
    feedback: &'a Feedback,
}

impl<'a> Workload<'a> {
    pub fn new(
        args: &Args,
        selection: &'a Selection,
        feedback: &'a Feedback,
    ) -> anyhow::Result<Self> {
        let mut rng: SmallRng = rand::make_rng();
        Ok(Self {
            mix: args.mix.clone(),
            value_size: args.value_size,
            popularity: Popularity::new(args, selection.among(args.patients()), &mut rng)?,
            next_insert: rng.random_range(1 << 62..1 << 63),
            scan_records: args.scan_records.get(),
            selection,
            feedback,
            rng,
        })
    }

    pub fn draw(&mut self) -> Operation {
        let bytes = self.value_size.draw(&mut self.rng);
        let key = Key {
            patient: self.popularity.draw(&mut self.rng),
            record: self.rng.random_range(0..RECORDS_PER_PATIENT),
        };
        match self.mix.draw(&mut self.rng) {
            Kind::Overwrite => Operation::Put { key, bytes },
            Kind::Insert => {
                self.next_insert += 1;
                while !self.selection.contains(Key::nth(self.next_insert).patient) {
                    self.next_insert += u64::from(RECORDS_PER_PATIENT);
                }
                Operation::Put { key: Key::nth(self.next_insert), bytes }
            }
            Kind::Cas => self.feedback.swap(&mut self.rng, bytes),
            Kind::Txn => {
                Operation::Txn { first: key, count: 2, bytes: bytes.min(TXN_VALUE_BYTES_MAX) }
            }
            Kind::Replace => {
                // Its four records must not wrap around, or they would be no range.
                let first =
                    Key { record: self.rng.random_range(0..=RECORDS_PER_PATIENT - 4), ..key };
                Operation::Replace { first, bytes: bytes.min(TXN_VALUE_BYTES_MAX) }
            }
            Kind::Delete => Operation::Delete(key),
            Kind::Read => Operation::Get(key),
            Kind::Patient => Operation::Patient { patient: key.patient },
            Kind::Recent => Operation::Get(self.feedback.recent(&mut self.rng)),
            Kind::Cold => {
                let patients = &self.popularity.patients;
                let patient = patients.nth(self.rng.random_range(0..patients.count()));
                Operation::Get(Key { patient, ..key })
            }
            Kind::Scan => self.scan(),
        }
    }

    /// Its range holds about twice its limit: etcd's API has a store count all that is in the range.
    fn scan(&mut self) -> Operation {
        let limit = self.scan_records;
        let patients = 2 * u64::from(limit.div_ceil(RECORDS_PER_PATIENT.into()));
        let width = (u64::MAX / self.popularity.patients.count()).saturating_mul(patients);
        let from = self.rng.random_range(0..=u64::MAX - width);
        Operation::Scan { from, to: from + width, limit }
    }
}

/// Chooses patients: by rank among all, or within a hot set that slides over them. It slides with
/// the requests and not with time, so that every rate leaves the same garbage.
struct Popularity {
    rank: Zipf<f64>,
    patients: Patients,
    /// The patient of the first rank.
    first: f64,
    /// How far that moves with each request.
    step: f64,
}

impl Popularity {
    fn new(args: &Args, patients: Patients, rng: &mut SmallRng) -> anyhow::Result<Self> {
        let count = patients.count();
        ensure!(count > 0, "this --part or --shard has no patient; use more --records");
        let (ranks, first, step) = match args.hot_set {
            None => (count, 0, 0.0),
            Some(records) => {
                let requests = args.hot_requests.get() as f64 * f64::from(RECORDS_PER_PATIENT);
                (patients_for(records), rng.random_range(0..count), 1.0 / requests)
            }
        };
        Ok(Self { rank: Zipf::new(ranks as f64, args.skew)?, patients, first: first as f64, step })
    }

    fn draw(&mut self, rng: &mut SmallRng) -> u64 {
        self.first += self.step;
        let rank = rng.sample(self.rank) as u64 - 1;
        self.patients.nth((self.first as u64 + rank) % self.patients.count())
    }
}

/// What answers teach the workload. The referee writes it, and the pacer reads it.
pub struct Feedback {
    /// Those whose first key compare-and-swap competes for, from the top down.
    hot_patients: Vec<u64>,
    /// The newest revision heard of for each.
    hot_revisions: Vec<AtomicI64>,
    /// Keys whose puts were lately acknowledged, as for `Key::nth`.
    recent: Vec<AtomicU64>,
}

impl Feedback {
    pub fn new(hot_keys: usize, selection: &Selection) -> Self {
        let mut selected = (0..=u64::MAX).filter(|&patient| selection.contains(patient));
        let first = Key { patient: selected.next().expect("it is never empty"), record: 0 };
        Self {
            hot_patients: selected.rev().take(hot_keys).collect(),
            hot_revisions: (0..hot_keys).map(|_| AtomicI64::new(0)).collect(),
            recent: (0..RECENT_KEYS).map(|_| AtomicU64::new(first.index())).collect(),
        }
    }

    fn swap(&self, rng: &mut SmallRng, bytes: usize) -> Operation {
        let index = rng.random_range(0..self.hot_revisions.len());
        let key = Key { patient: self.hot_patients[index], record: 0 };
        Operation::Swap { key, expected: self.hot_revisions[index].load(Relaxed), bytes }
    }

    fn recent(&self, rng: &mut SmallRng) -> Key {
        Key::nth(self.recent[rng.random_range(0..RECENT_KEYS)].load(Relaxed))
    }

    pub fn learn(&self, operation: Operation, answer: &Answer) {
        if let Operation::Swap { key, .. } = operation {
            let newest = match answer.seen.first() {
                Some((_, version)) => version.map_or(0, |version| version.written_at),
                None => answer.revision,
            };
            let index = self.hot_patients.partition_point(|&it| it > key.patient);
            self.hot_revisions[index].fetch_max(newest, Relaxed);
        } else if let Some(key) = operation.puts().next() {
            self.recent[answer.revision as usize % RECENT_KEYS].store(key.index(), Relaxed);
        }
    }
}
