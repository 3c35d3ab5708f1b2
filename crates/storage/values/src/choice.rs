//! Which files to compact: the neighbours that free the most for each byte copied.

use std::ops::Range;

use crate::file::ValueFile;

/// At most so many neighbours are merged at once.
const SOURCES_MAX: usize = 16;

/// They hold no more than so many full files. All are freed at once, and more could not be recycled.
const SOURCE_FILES_MAX: u64 = 4;

/// A file counts for this part of a full one besides its bytes, so that small ones get merged.
const FILE_COST_DIVISOR: u64 = 128;

/// A compaction counts for this part of a full file besides what it copies. With a sixteenth it
/// copied 3% less, but a third of that into files too small to be recycled.
const COMPACTION_COST_DIVISOR: u64 = 4;

#[derive(Clone, Copy)]
pub(crate) struct Size {
    bytes: u64,
    live_bytes: u64,
    dead_bytes: u64,
}

/// What a compaction may cost.
pub(crate) struct Limits {
    pub file_bytes: u64,
    pub block_bytes: u64,
    pub copied_bytes: u64,
    /// Bytes copied for each that is freed, padding included.
    pub copied_per_freed: u64,
    /// Or else for each byte of dead values. A new file has none, so that cannot go on for ever.
    pub copied_per_dead: u64,
}

impl Size {
    pub fn of(file: &ValueFile) -> Self {
        let state = file.state.read();
        let live_bytes = state.live_bytes.min(state.bytes);
        Self { bytes: state.bytes, live_bytes, dead_bytes: state.dead_bytes }
    }

    pub fn garbage_bytes(&self) -> u64 {
        self.bytes - self.live_bytes
    }
}

/// Files that need no copying at all.
pub(crate) fn dead(sizes: &[Size]) -> Option<Range<usize>> {
    let first = sizes.iter().position(|size| size.live_bytes == 0)?;
    let run = sizes[first..].iter().take(SOURCES_MAX).take_while(|it| it.live_bytes == 0);
    Some(first..first + run.count())
}

pub(crate) fn best(sizes: &[Size], limits: &Limits) -> Option<Range<usize>> {
    let (Limits { file_bytes, block_bytes, .. }, mut best) = (limits, None);
    for first in 0..sizes.len() {
        let (mut bytes, mut copied, mut dead) = (0, 0, 0);
        for (last, size) in (first..).zip(&sizes[first..]).take(SOURCES_MAX) {
            bytes += size.bytes + if last > first { file_bytes / FILE_COST_DIVISOR } else { 0 };
            (copied, dead) = (copied + size.live_bytes, dead + size.dead_bytes);
            let is_too_much =
                copied > *file_bytes || bytes > (2 * SOURCE_FILES_MAX + 1) * file_bytes / 2;
            if copied > limits.copied_bytes || last > first && is_too_much {
                break;
            }
            // The new file has some padding of its own.
            let freed = bytes.saturating_sub(copied + copied / 16 + 3 * block_bytes);
            let surely_freed = dead.saturating_sub(3 * block_bytes);
            let is_worthwhile = freed * limits.copied_per_freed > copied
                || surely_freed * limits.copied_per_dead > copied;
            let score = freed.max(surely_freed) as f64
                / (copied + file_bytes / COMPACTION_COST_DIVISOR) as f64;
            // A young file is still emptying fast, so it gains more by being left.
            let score = score * ((sizes.len() - last) as f64).sqrt();
            if is_worthwhile && best.as_ref().is_none_or(|(top, _)| score > *top) {
                best = Some((score, first..last + 1));
            }
        }
    }
    best.map(|(_, files)| files)
}
