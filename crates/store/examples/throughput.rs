//! Measures the store alone, on a real disk, under writes shaped like the record store's.
//!
//! ```text
//! cargo run --release -p store --example throughput -- DIR --keys 200000 --puts 1000000
//! ```
//!
//! It inserts `--keys` records, overwrites them at random, then drops the store and opens it again.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use bytes::{Buf, Bytes};
use clap::Parser;
use dealing::{Entry, Seed};
use paxos::{ClusterId, ShardId, Tag};
use rand::RngExt;
use store::{Applier, Draft, Executor, Folder, Options, Reader, Result, StateMachine, View, Work};

/// Half a batch of 8 KB records, and how many such runs a 20 ms round trip holds at peak.
const COMMANDS_PER_RUN: u64 = 64;
const SLOTS_IN_FLIGHT: usize = 25;

#[derive(Parser)]
struct Args {
    dir: PathBuf,
    #[arg(long)]
    keys: u64,
    #[arg(long)]
    puts: u64,
    #[arg(long, default_value_t = 8192)]
    value_bytes: usize,
}

/// A row per key that names its revision, a row per revision with the value, and a counter.
struct Records {
    value: Bytes,
}

impl StateMachine for Records {
    fn execute(&self, mut command: Bytes, draft: &mut Draft) -> Result<Bytes> {
        let number = |row: store::Row| row.head().get_u64();
        let revision_key = |revision: u64| [&b"r"[..], &revision.to_be_bytes()].concat();
        let key = format!("k/patient/{:016x}", command.get_u64().wrapping_mul(0x9e3779b97f4a7c15));
        let revision = draft.get(b"counter")?.map_or(0, number) + 1;
        if let Some(replaced) = draft.get(key.as_bytes())?.map(number) {
            draft.delete(&revision_key(replaced));
        }
        draft.put(key.as_bytes(), &revision.to_be_bytes(), Bytes::new());
        draft.put(&revision_key(revision), &[0; 8], self.value.clone());
        draft.put(b"counter", &revision.to_be_bytes(), Bytes::new());
        Ok(Bytes::new())
    }
}

/// Does every job but the scribe's on one thread, and times each.
struct Leader {
    executor: Executor,
    applier: Applier,
    reader: Reader,
    in_flight: VecDeque<Entry>,
}

impl Leader {
    fn measure(&mut self, name: &str, puts: u64, mut key: impl FnMut(u64) -> u64) -> Result<()> {
        let [mut cleaning, mut executing, mut applying] = [const { Vec::new() }; 3];
        let (start, mut done, mut logged) = (Instant::now(), 0, 0);
        while done < puts {
            while self.reader.usage().unwritten_bytes > 64 << 20 {
                thread::sleep(Duration::from_millis(1));
            }
            let chore = self.executor.next_chore();
            let slice = chore.map(|chore| timed(&mut cleaning, || chore.run())).transpose()?;
            let count = if self.executor.clients_must_wait() { 0 } else { COMMANDS_PER_RUN };
            let command = |put| Bytes::copy_from_slice(&key(put).to_be_bytes());
            let commands = (done..done + count).map(command).collect();
            done += count;

            let work = Work { commands, slice, now: SystemTime::now(), low_on_space: false };
            for executed in timed(&mut executing, || self.executor.run(work))? {
                logged += executed.batch.len();
                let slot = self.reader.applied() + self.in_flight.len() as u64;
                let (tag, seed) = (Tag { slot, ..Tag::default() }, Seed::random(&mut rand::rng()));
                self.in_flight.push_back(Entry { tag, seed, batch: executed.batch });
            }
            let committed = ..self.in_flight.len().saturating_sub(SLOTS_IN_FLIGHT);
            let committed = self.in_flight.drain(committed).collect();
            timed(&mut applying, || self.applier.apply(committed))?;
        }

        let rate = done as f64 / start.elapsed().as_secs_f64();
        println!("{name}: {rate:.0} puts/s, {} bytes logged per put", logged as u64 / done.max(1));
        for (job, mut times) in [("execute", executing), ("apply", applying), ("chore", cleaning)] {
            times.sort();
            let each = times.iter().sum::<Duration>().as_secs_f64() * 1e6 / done as f64;
            if let Some(p99) = times.get(times.len() * 99 / 100) {
                println!("  {job:8} {each:5.2} µs per put, p99 of a call {p99:.1?}");
            }
        }
        println!("  {:?}, {}", self.reader.usage(), memory("VmHWM"));
        Ok(())
    }
}

fn main() -> Result<()> {
    let args = Args::parse();
    let options = Options::new(ClusterId::default(), ShardId::default(), &Default::default());
    load(&args, &options)?;

    let start = Instant::now();
    let _store = Folder::lock(&args.dir, options)?.open()?;
    println!("opened again in {:.2?}", start.elapsed());
    Ok(())
}

fn load(args: &Args, options: &Options) -> Result<()> {
    let folder = Folder::lock(&args.dir, options.clone())?;
    let (applier, mut scribe, reader) = folder.open()?;
    let machine = Arc::new(Records { value: vec![7; args.value_bytes].into() });
    let executor = Executor::new(reader.clone(), machine, options.clone());
    let mut leader = Leader { executor, applier, reader, in_flight: VecDeque::new() };
    let (done, mut rng) = (AtomicBool::new(false), rand::rng());
    thread::scope(|scope| {
        scope.spawn(|| {
            while !done.load(Ordering::Relaxed) && scribe.work().is_ok() {
                thread::sleep(Duration::from_millis(2));
            }
        });
        let measured = leader.measure("insert", args.keys, |put| put).and_then(|()| {
            leader.measure("overwrite", args.puts, |_| rng.random_range(0..args.keys))
        });
        done.store(true, Ordering::Relaxed);
        measured
    })
}

fn timed<T>(times: &mut Vec<Duration>, job: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = job();
    times.push(start.elapsed());
    result
}

fn memory(field: &str) -> String {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let line = status.lines().find(|line| line.starts_with(field)).unwrap_or_default();
    line.split_whitespace().collect::<Vec<_>>().join(" ")
}
