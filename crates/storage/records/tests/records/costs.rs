//! What a Put costs in the log, and a Range in waits for the disk.

use std::cell::RefCell;

use bytes::Bytes;
use rand::prelude::*;
use records::{Request, Retention};
use store::{Row, Scan, Snapshot, View};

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

/// Notes how many bodies each call asks for.
struct Noting(Snapshot, RefCell<Vec<usize>>);

impl View for Noting {
    fn get(&self, key: &[u8]) -> store::Result<Option<Row>> {
        self.0.get(key)
    }

    fn scan(&self, from: &[u8], to: Option<&[u8]>) -> Scan<'_> {
        self.0.scan(from, to)
    }

    fn bodies(&self, rows: &[Row]) -> store::Result<Vec<Bytes>> {
        self.1.borrow_mut().push(rows.len());
        self.0.bodies(rows)
    }
}

#[test]
fn a_range_asks_for_all_its_values_at_once() {
    let mut rig = Rig::new(FOREVER);
    rig.write_all((0..4).map(|n| put(n, "value")));
    let view = Noting(rig.reader.snapshot(), RefCell::default());
    records::read(&view, &Request::Range(everything()), UNLIMITED).unwrap();
    assert_eq!(view.1.take(), [4]);
}
