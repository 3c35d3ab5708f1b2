//! Shares a pass over all rows among threads.
//!
//! The index knows where its blocks end without reading any, so it can divide a range into parts of
//! about one size. What a step covers does not depend on the machine; only the number of threads does.

use std::sync::LazyLock;
use std::sync::atomic::Ordering;

use bytes::Bytes;

use crate::index::map_in_lanes;
use crate::snapshot::State;
use crate::{Reader, Result, Row, Snapshot, View};

/// One step of a pass takes up to this many parts.
pub const PARTS_PER_STEP: usize = 8;
/// If keys are short.
const ROWS_PER_BLOCK: usize = 64;
/// Scanning this many rows takes a millisecond, which is twenty times what starting a thread does.
const ROWS_PER_THREAD_MIN: usize = 4096;

/// The other half of the cores is left to clients.
static THREADS_MAX: LazyLock<usize> =
    LazyLock::new(|| std::thread::available_parallelism().map_or(1, |it| it.get().div_ceil(2)));

/// Keeps the order of `parts`, whose work is about that of scanning so many `rows` in all.
pub fn side_by_side<P: Sync, T: Send + Sync>(
    parts: &[P],
    rows: usize,
    work: impl Fn(&P) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    let threads = THREADS_MAX.min(PARTS_PER_STEP).min(rows / ROWS_PER_THREAD_MIN);
    map_in_lanes(&Vec::from_iter(parts), threads, work).collect()
}

impl Reader {
    /// How many parts a step of the checks after a start should take. It is one while clients write.
    pub fn parts_per_check(&self) -> usize {
        self.shared.parts_per_check.load(Ordering::Relaxed)
    }
}

impl Snapshot {
    /// For a long scan that reads no body. It keeps the index's tables on the disk, but no entry or value.
    pub(crate) fn without_pin(&self) -> Self {
        let state = State { pin: Default::default(), ..State::clone(&self.state) };
        Self { state: state.into(), shared: self.shared.clone() }
    }

    /// Whether the disk could spare the room if merges replaced all of its tables.
    pub(crate) fn has_room_to_linger(&self) -> bool {
        let (index, space) = (self.state.checkpoint.size(), *self.shared.space.lock());
        !space.is_low && space.ample_bytes > index.young_bytes + index.old_bytes
    }

    /// About how many rows a part has.
    pub fn part_rows(&self) -> usize {
        self.shared.options.census_step_rows.div_ceil(4)
    }

    /// The ends of the first `count` parts of the range, or of as many as it fills. They ascend, lie
    /// strictly within it, and need not be keys of rows. Rows that are only in memory do not count.
    pub fn part_ends(&self, from: &[u8], to: Option<&[u8]>, count: usize) -> Vec<Bytes> {
        let blocks = self.part_rows().div_ceil(ROWS_PER_BLOCK);
        self.state.checkpoint.part_ends((from, to), blocks, count)
    }

    /// One step of a pass, over so many `parts`. Returns what `pick` made of the rows, in their order, and where to go on.
    pub(crate) fn scan_step<T: Send + Sync>(
        &self,
        from: &[u8],
        parts: usize,
        pick: impl Fn(&[u8], Row) -> Result<Option<T>> + Sync,
    ) -> Result<(Vec<Vec<T>>, Option<Bytes>)> {
        let scan = |from: &[u8], to: Option<&[u8]>, rows_max| {
            let (mut rows, mut picked) = (self.scan(from, to), Vec::new());
            for found in rows.by_ref().take(rows_max) {
                let (key, row) = found?;
                picked.extend(pick(&key, row)?);
            }
            Ok((picked, rows.next().transpose()?.map(|(key, _)| key)))
        };
        let ends = self.part_ends(from, None, parts);
        if ends.is_empty() {
            let step_rows = self.shared.options.census_step_rows;
            return scan(from, None, step_rows).map(|(picked, next)| (vec![picked], next));
        }
        let starts = std::iter::once(from).chain(ends.iter().map(|end| &end[..]));
        let parts = Vec::from_iter(starts.zip(&ends));
        let picked = side_by_side(&parts, parts.len() * self.part_rows(), |&(from, to)| {
            Ok(scan(from, Some(to), usize::MAX)?.0)
        })?;
        Ok((picked, ends.last().cloned()))
    }
}
