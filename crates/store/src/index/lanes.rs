//! [`Lanes`] spreads many lookups over threads, but only while they are slow.
//!
//! A lookup takes 3 µs from the index's cache and 100 from a disk, and which it will be depends on
//! the load and on the kernel's cache. So the last lookups' time decides for the next.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::Instant;

/// A lane gets this much work, which is ten times what starting its thread costs.
const LANE_NANOS: u64 = 400_000;

/// About as many reads as a solid-state disk serves at once.
const LANES_MAX: u64 = 32;

#[derive(Default)]
pub struct Lanes {
    nanos_each: AtomicU64,
}

impl Lanes {
    pub fn map<T: Send + Sync>(&self, keys: &[&[u8]], find: impl Fn(&[u8]) -> T + Sync) -> Vec<T> {
        if keys.is_empty() {
            return Vec::new();
        }
        let found: Vec<_> = keys.iter().map(|_| OnceLock::new()).collect();
        let (next, nanos) = (AtomicUsize::new(0), AtomicU64::new(0));
        let lane = || {
            let start = Instant::now();
            while let index = next.fetch_add(1, Relaxed)
                && let Some(key) = keys.get(index)
            {
                found[index].get_or_init(|| find(key));
            }
            nanos.fetch_add(start.elapsed().as_nanos() as u64, Relaxed);
        };
        let (count, before) = (keys.len() as u64, self.nanos_each.load(Relaxed));
        thread::scope(|scope| {
            for _ in 1..(count * before / LANE_NANOS).min(count).min(LANES_MAX) {
                // A lane that cannot start leaves its share to the others.
                let _ = thread::Builder::new().name("index-lane".into()).spawn_scoped(scope, lane);
            }
            lane();
        });
        self.nanos_each.store((3 * before + nanos.into_inner() / count) / 4, Relaxed);
        found.into_iter().map(|cell| cell.into_inner().expect("a lane took it")).collect()
    }
}
