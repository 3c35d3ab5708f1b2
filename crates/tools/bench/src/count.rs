//! Counts all records under the prefix, in slices that each fit one call.

use std::num::NonZero;
use std::time::Instant;

use futures_util::{StreamExt, stream};

use crate::checker::{Checker, Wrong};
use crate::client::Client;
use crate::record::{RECORDS_PER_PATIENT, patients_for};
use crate::report::Sweep;
use crate::sweep::{PATIENCE, insist};

/// One shard counts so many in well under a second.
const SLICE_RECORDS: u64 = 200_000;
const SLICES_AT_ONCE: usize = 8;

/// It is a wrong answer unless there are as many as a load of `records` writes.
pub async fn count(client: &Client, checker: &mut Checker, records: NonZero<u64>) -> Sweep {
    let (start, slices) = (Instant::now(), records.get().div_ceil(SLICE_RECORDS));
    let edge = |slice| (slice < slices).then(|| u64::MAX / slices * slice);
    let count = async |slice| {
        let ask = || client.count(slice, edge(slice).unwrap_or_default(), edge(slice + 1));
        tokio::time::timeout(PATIENCE, insist(ask)).await
    };
    let mut counts = stream::iter(0..slices).map(count).buffer_unordered(SLICES_AT_ONCE);
    let (mut found, mut unanswered) = (0, slices);
    while let Some(Ok(Ok(count))) = counts.next().await {
        (found, unanswered) = (found + count, unanswered - 1);
    }
    let loaded = patients_for(records) * u64::from(RECORDS_PER_PATIENT);
    if unanswered == 0 && found != loaded {
        checker.record(Wrong::Miscounted { found, loaded });
    }
    let seconds = start.elapsed().as_secs_f64();
    Sweep { name: "count", records: found, records_from_run: 0, seconds, unanswered }
}
