//! Which files to compact: the neighbours that free the most for each byte copied.
//!
//! Their survivors seldom fill a file. Cutting it would free blocks that some other file must then
//! be given anew, and both hold up the device. So the next neighbour is their **donor**: it gives
//! up as many of its own survivors as fit. See `journal/whole-files.md`.

use std::ops::Range;

use crate::file::ValueFile;

/// At most so many neighbours are merged at once.
const SOURCES_MAX: usize = 16;

/// They hold no more than so many full files. All are freed at once, and more could not be recycled.
const SOURCE_FILES_MAX: u64 = 4;

/// A file counts for this part of a full one besides its bytes, so that small ones get merged.
const FILE_COST_DIVISOR: u64 = 128;

/// What a compaction counts for besides its copying, in full files: if it fills its file, and if not.
const FILLING_COST: f64 = 0.25;
const CUTTING_COST: f64 = 0.5;

/// A young file is still emptying fast, so it gains more by being left. Its age counts to this power.
const AGE_POWER: f64 = 0.75;

pub(crate) struct Choice {
    pub sources: Range<usize>,
    /// Whether the file after them is their donor.
    pub has_donor: bool,
}

#[derive(Clone, Copy)]
pub(crate) struct Size {
    bytes: u64,
    live_bytes: u64,
    dead_bytes: u64,
    is_pinned: bool,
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
        Self {
            bytes: state.bytes,
            live_bytes,
            dead_bytes: state.dead_bytes,
            is_pinned: state.is_pinned(),
        }
    }

    pub fn garbage_bytes(&self) -> u64 {
        self.bytes - self.live_bytes
    }
}

impl From<Range<usize>> for Choice {
    fn from(sources: Range<usize>) -> Self {
        Self { sources, has_donor: false }
    }
}

impl Limits {
    /// What a compaction that fills its file gains, if `donor` can fill it and that is worthwhile.
    /// The garbage in the donor's part counts, since the next compaction frees that for nothing.
    fn gain_with(&self, donor: &Size, bytes: u64, live_bytes: u64) -> Option<f64> {
        let given = self.file_bytes.checked_sub(live_bytes).filter(|&it| it < donor.live_bytes)?;
        let freed = self.freed_by_copying(self.file_bytes, bytes);
        let is_worthwhile = self.file_bytes <= self.copied_bytes
            && freed * self.copied_per_freed > self.file_bytes
            && donor.garbage_bytes() * self.copied_per_freed > donor.live_bytes;
        let donors_part = given as f64 / donor.live_bytes as f64;
        is_worthwhile.then_some(freed as f64 + donors_part * donor.bytes as f64)
    }

    /// The new file has some padding of its own.
    fn freed_by_copying(&self, copied: u64, source_bytes: u64) -> u64 {
        source_bytes.saturating_sub(copied + copied / 16 + 3 * self.block_bytes)
    }
}

/// Files that need no copying at all.
pub(crate) fn dead(sizes: &[Size]) -> Option<Choice> {
    let first = sizes.iter().position(|size| size.live_bytes == 0)?;
    let run = sizes[first..].iter().take(SOURCES_MAX).take_while(|it| it.live_bytes == 0);
    Some((first..first + run.count()).into())
}

pub(crate) fn best(sizes: &[Size], limits: &Limits) -> Option<Choice> {
    let (&Limits { file_bytes, block_bytes, .. }, mut best) = (limits, None);
    for first in 0..sizes.len() {
        let (mut bytes, mut copied, mut dead) = (0, 0, 0);
        for (last, size) in (first..).zip(&sizes[first..]).take(SOURCES_MAX) {
            bytes += size.bytes + if last > first { file_bytes / FILE_COST_DIVISOR } else { 0 };
            (copied, dead) = (copied + size.live_bytes, dead + size.dead_bytes);
            let is_too_much =
                copied > file_bytes || bytes > (2 * SOURCE_FILES_MAX + 1) * file_bytes / 2;
            if size.is_pinned || copied > limits.copied_bytes || last > first && is_too_much {
                break;
            }
            let mut consider = |gain: f64, cost: f64, has_donor| {
                let score = gain / cost * ((sizes.len() - last) as f64).powf(AGE_POWER);
                if best.as_ref().is_none_or(|(top, _)| score > *top) {
                    best = Some((score, Choice { sources: first..last + 1, has_donor }));
                }
            };
            let freed = limits.freed_by_copying(copied, bytes);
            let surely_freed = dead.saturating_sub(3 * block_bytes);
            if freed * limits.copied_per_freed > copied
                || surely_freed * limits.copied_per_dead > copied
            {
                let cost = copied as f64 / file_bytes as f64 + CUTTING_COST;
                consider(freed.max(surely_freed) as f64, cost, false);
            }
            let donor = sizes.get(last + 1).filter(|it| !it.is_pinned);
            if let Some(gain) = donor.and_then(|it| limits.gain_with(it, bytes, copied)) {
                consider(gain, 1.0 + FILLING_COST, true);
            }
        }
    }
    best.map(|(_, choice)| choice)
}
