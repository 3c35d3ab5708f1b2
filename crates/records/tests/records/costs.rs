//! What a Put costs in the log.

use bytes::Bytes;
use rand::prelude::*;
use records::Retention;

use crate::rig::*;

const VALUE_BYTES: usize = 8192;

/// Overwrites random keys with history at its limit, so that each put also pays for a purge.
#[test]
fn a_put_and_its_purge_add_little_to_the_log() {
    let (keys, puts_per_batch, batches) = (2000, 40, 50);
    let mut rig = Rig::new(Retention { bytes: (keys * VALUE_BYTES / 4) as u64, ..FOREVER });
    let value = Bytes::from(vec![7; VALUE_BYTES]);
    let put =
        |n: usize| put(format!("patient/{:08}/observation/{:04}", n / 16, n % 16), value.clone());
    for first in (0..2 * keys).step_by(1000) {
        rig.write_all((first..first + 1000).map(|n| put(n % keys)));
        rig.save();
    }

    let (mut rng, logged_bytes) = (StdRng::seed_from_u64(0), rig.logged_bytes);
    for _ in 0..batches {
        rig.write_all((0..puts_per_batch).map(|_| put(rng.random_range(0..keys))));
    }
    let overhead_bytes =
        (rig.logged_bytes - logged_bytes) / (puts_per_batch * batches) - VALUE_BYTES;
    assert!(overhead_bytes < 200, "{overhead_bytes} bytes");
}
