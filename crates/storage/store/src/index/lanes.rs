//! Spreads many lookups over threads, but only once they have proved slow.
//!
//! A lookup takes 3 µs from the index's cache and 100 from a disk. Threads would only add to the
//! cost of the first kind, and nothing tells the two apart beforehand.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

/// A lookup that takes this long has waited for something.
const SLOW_LOOKUP: Duration = Duration::from_micros(50);

/// So many must have been slow. One or two may only have lost their core, and starting threads
/// would make that worse. They are also a lane's work: several times what starting it costs.
const SLOW_LOOKUPS_MIN: usize = 5;

/// With fewer slow ones than one in this many, lanes would mostly contend for the index's cache.
const LOOKUPS_PER_SLOW_MAX: usize = 8;

/// About as many reads as a solid-state disk serves at once.
const LANES_MAX: usize = 32;

/// A lookup that does not wait still takes about 30 µs if it has to ask the disk for its block.
const ASKING_LOOKUP: Duration = Duration::from_micros(12);
const SAMPLED_LOOKUPS: usize = 8;
/// Such lanes each keep a core busy, for a millisecond or more.
const ASKING_LANES_MAX: usize = 4;
const LOOKUPS_PER_ASKING_LANE: usize = 40;

/// Takes lanes only if one of the first lookups `needed_disk`. Blocks that are new after a checkpoint
/// are as slow, and then starting threads holds up a run for longer than it saves.
pub fn map_without_waiting<T: Send + Sync>(
    keys: &[&[u8]],
    needed_disk: impl Fn(&T) -> bool,
    find: impl Fn(&[u8]) -> T + Sync,
) -> Vec<T> {
    let ((sample, rest), start) = (keys.split_at(keys.len().min(SAMPLED_LOOKUPS)), Instant::now());
    let mut found = Vec::with_capacity(keys.len());
    found.extend(sample.iter().map(|key| find(key)));
    let lanes = ASKING_LANES_MAX.min(rest.len() / LOOKUPS_PER_ASKING_LANE);
    let is_slow = start.elapsed() > ASKING_LOOKUP * SAMPLED_LOOKUPS as u32;
    if lanes > 1 && is_slow && found.iter().any(needed_disk) {
        found.extend(map_in_lanes(rest, lanes, &find));
    } else {
        found.extend(rest.iter().map(|key| find(key)));
    }
    found
}

pub fn map<T: Send + Sync>(keys: &[&[u8]], find: impl Fn(&[u8]) -> T + Sync) -> Vec<T> {
    let (mut found, mut slow) = (Vec::with_capacity(keys.len()), 0);
    while let rest @ [key, ..] = &keys[found.len()..] {
        if slow >= SLOW_LOOKUPS_MIN && slow * LOOKUPS_PER_SLOW_MAX >= found.len() {
            let lanes = rest.len() / found.len();
            found.extend(map_in_lanes(rest, lanes.min(LANES_MAX), &find));
        } else {
            let start = Instant::now();
            found.push(find(key));
            slow += usize::from(start.elapsed() >= SLOW_LOOKUP);
        }
    }
    found
}

/// The calling thread is one of the `lanes`.
pub fn map_in_lanes<K: Copy + Sync, T: Send + Sync>(
    keys: &[K],
    lanes: usize,
    find: impl Fn(K) -> T + Sync,
) -> impl Iterator<Item = T> {
    let found: Vec<_> = keys.iter().map(|_| OnceLock::new()).collect();
    let next = AtomicUsize::new(0);
    let lane = || {
        while let index = next.fetch_add(1, Relaxed)
            && let Some(&key) = keys.get(index)
        {
            found[index].get_or_init(|| find(key));
        }
    };
    thread::scope(|scope| {
        for _ in 1..lanes.min(keys.len()) {
            // A lane that cannot start leaves its share to the others.
            let _ = thread::Builder::new().name("index-lane".into()).spawn_scoped(scope, lane);
        }
        lane();
    });
    found.into_iter().map(|cell| cell.into_inner().expect("a lane took it"))
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn slow_lookups_share_out_and_keep_their_order() {
        let numbers: Vec<u8> = (0..200).collect();
        let found = map(&numbers.chunks(1).collect::<Vec<_>>(), |key| {
            thread::sleep(100 * SLOW_LOOKUP);
            (key[0], thread::current().id())
        });
        let (order, threads): (Vec<_>, HashSet<_>) = found.into_iter().unzip();
        assert!(order == numbers && threads.len() > 1);
    }
}
