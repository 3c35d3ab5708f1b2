//! A whole cluster in one thread, replayable from a seed.
//!
//! Keepers, acceptors, their storage, the dealer and the record store are the code that ships.
//! Only the drivers are replaced: sockets, threads, clocks and disks are simulated, and hostile.
//!
//! A seed draws a `scenario`: quorums, tuning, a workload and a mix of faults. The `nemesis` then
//! strikes, at random and at the protocol's most delicate moments, while the `oracle` checks every
//! message and answer. At last the `story` heals the cluster, and requires it to work again.
//!
//! With [`Seating::Moving`], the machines are a `pool`, and the membership changes all the while.
//! With [`Mode::liars`], one or two acceptors lie in every way that the `liar` crate knows.
//!
//! A broken promise is a panic, like a failed assertion in the code under test.

mod clients;
mod context;
mod hosts;
mod nemesis;
mod network;
mod oracle;
mod pool;
mod recorder;
mod scenario;
mod story;
mod world;

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};

pub use recorder::{Coverage, Detail};
pub use scenario::{Mode, Seating};
pub use story::converse;

/// A run takes a few MiB, and a recovery may hold 16 more from each acceptor.
const MEMORY_BYTES_MAX: u64 = 256 << 20;

#[derive(Debug, PartialEq, Eq)]
pub struct Report {
    pub coverage: Coverage,
    /// Differs between two runs that took different courses.
    pub fingerprint: u64,
}

/// Panics, saying how to replay the seed, if any check fails.
pub fn run(seed: u64, mode: impl Into<Mode>, detail: Detail) -> Report {
    let (mode, mut fingerprint) = (mode.into(), 0);
    let ((), coverage) = recorder::record(seed, mode, detail, || {
        let bytes = allocation_counter::measure(|| fingerprint = story::play(seed, mode)).bytes_max;
        assert!(bytes <= MEMORY_BYTES_MAX, "bounds: the run took {} MiB", bytes >> 20);
    });
    Report { coverage, fingerprint }
}

/// Runs `seeds` in ascending order, and calls `passed` after each.
pub fn run_many(
    seeds: Range<u64>,
    mode: impl Into<Mode>,
    threads: usize,
    passed: impl Fn(u64) + Sync,
) -> Coverage {
    let mode = mode.into();
    let next = AtomicU64::new(seeds.start);
    let work = || {
        let mut coverage = Coverage::default();
        loop {
            let seed = next.fetch_add(1, Ordering::Relaxed);
            if seed >= seeds.end {
                return coverage;
            }
            coverage.add(run(seed, mode, Detail::Silent).coverage);
            passed(seed);
        }
    };
    std::thread::scope(|scope| {
        let workers: Vec<_> = (0..threads).map(|_| scope.spawn(work)).collect();
        let mut total = Coverage::default();
        workers.into_iter().for_each(|worker| total.add(worker.join().expect("a seed failed")));
        total
    })
}
