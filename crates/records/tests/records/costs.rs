//! What a Put costs in the log and, on request, in time.

use std::time::{Duration, Instant};

use bytes::Bytes;
use config::Tuning;
use rand::prelude::*;
use records::Retention;

use crate::rig::*;

const VALUE_BYTES: usize = 8192;

/// Overwrites random keys with history at its limit, so that each put also pays for a purge.
/// Returns the executor's time and the log's overhead for each put.
fn overwrite(keys: usize, puts_per_batch: usize, batches: usize) -> (Duration, usize) {
    let tuning = Tuning { log_bytes_floor: u64::MAX / 2, ..Tuning::default() };
    let mut rig =
        Rig::tuned(Retention { bytes: (keys * VALUE_BYTES / 4) as u64, ..FOREVER }, tuning);
    let value = Bytes::from(vec![7; VALUE_BYTES]);
    let put =
        |n: usize| put(format!("patient/{:08}/observation/{:04}", n / 16, n % 16), value.clone());
    for first in (0..2 * keys).step_by(1000) {
        rig.write_all((first..first + 1000).map(|n| put(n % keys)));
        rig.save();
    }

    let mut rng = StdRng::seed_from_u64(0);
    let (logged_bytes, mut executing) = (rig.logged_bytes, Duration::ZERO);
    for batch in 0..batches {
        let commands =
            (0..puts_per_batch).map(|_| put(rng.random_range(0..keys)).encode()).collect();
        let start = Instant::now();
        rig.execute(commands);
        executing += start.elapsed();
        rig.commit();
        if (batch * puts_per_batch).is_multiple_of(1000) {
            rig.save();
        }
    }
    let puts = puts_per_batch * batches;
    (executing / puts as u32, (rig.logged_bytes - logged_bytes) / puts - VALUE_BYTES)
}

#[test]
fn a_put_and_its_purge_add_little_to_the_log() {
    let (_, overhead_bytes) = overwrite(2000, 40, 50);
    assert!(overhead_bytes < 200, "{overhead_bytes} bytes");
}

#[test]
#[ignore = "a benchmark that writes 2 GB: run it with --ignored --nocapture"]
fn time_for_each_put() {
    for puts_per_batch in [1, 40, 120] {
        let (time, overhead_bytes) = overwrite(60_000, puts_per_batch, 120_000 / puts_per_batch);
        println!("{puts_per_batch:4} a batch: {time:?} and {overhead_bytes} bytes for each put");
    }
}
