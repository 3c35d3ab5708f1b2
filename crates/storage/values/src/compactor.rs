//! The [`Compactor`] learns which values are dead, and rewrites the emptiest files without them.
//!
//! Survivors go into a file of their own, in the place of their sources. So values that have
//! outlived others stay together, and a cold file is never touched. It needs no key and no
//! agreement, and works in short steps, any of which a crash may interrupt.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use paxos::Address;
use segments::Result;

use crate::conversion::{Conversion, Convert};
use crate::copier::Pace;
use crate::file::ValueFile;
use crate::{Copier, Values};

/// At most so many neighbours are merged at once.
const SOURCES_MAX: usize = 16;

/// They hold no more than so many full files. All are freed at once, and more could not be recycled.
const SOURCE_FILES_MAX: u64 = 4;

/// A file counts for this part of a full one besides its bytes, so that small ones get merged.
const FILE_COST_DIVISOR: u64 = 128;

/// A compaction counts for this part of a full file besides what it copies.
const COMPACTION_COST_DIVISOR: u64 = 16;

/// No compaction copies more than so many bytes for each that it frees.
const COPIED_PER_FREED_MAX: u64 = 8;

/// Unless no garbage is allowed, as on a disk that is low. Deleting 2% of the values then makes room.
const COPIED_PER_FREED_MAX_WHEN_LOW: u64 = 64;

/// A commit waits at the disk behind whatever was asked of it before. So a compaction reads and
/// writes this much at a time, and more only as it falls behind. See `journal/write-path.md`.
const PIECE_BYTES_MIN: usize = 256 << 10;

/// Writers come to lack this much only at tens of megabytes a second, so a slow disk keeps small pieces.
const ROOM_PER_DOUBLING: u64 = 16 << 20;

/// Only one may work on a folder.
pub struct Compactor {
    values: Values,
    /// None while it is lent.
    copier: Option<Copier>,
    garbage_bytes_max: u64,
    wanted_room_bytes: u64,
    /// Whether there may be something to compact that there was not at the last look.
    has_news: bool,
    conversion: Option<Conversion>,
}

#[derive(Clone, Copy)]
struct Size {
    bytes: u64,
    live_bytes: u64,
    dead_bytes: u64,
}

impl Values {
    pub fn compactor(&self) -> Compactor {
        Compactor {
            values: self.clone(),
            copier: Some(Copier::new(self.clone(), None)),
            garbage_bytes_max: u64::MAX,
            wanted_room_bytes: 0,
            has_news: false,
            conversion: None,
        }
    }
}

impl Compactor {
    /// Has it pass all that it copies through `convert`, and rewrite the files of version 2.
    pub fn converting(self, convert: Convert) -> Self {
        let copier = Some(Copier::new(self.values.clone(), Some(convert)));
        Self { copier, conversion: Some(Conversion::new()), ..self }
    }

    /// Lets it rewrite about so many more bytes of such files, when no compaction is due.
    pub fn allow_conversion(&mut self, bytes: u64) {
        self.has_news |= self.conversion.as_mut().is_some_and(|it| it.earn(bytes));
    }

    /// Of the values in `range`, only the ascending `live` ones are needed, now or ever again.
    /// Returns those of them that are absent.
    pub fn release(&mut self, range: Range<Address>, live: &[Address]) -> Result<Vec<Address>> {
        let (mut absent, mut live, mut start) =
            (Vec::new(), live.iter().copied().peekable(), range.start);
        // A file at a time, since a range may hold any number of dead values.
        while start < range.end.min(Address::END) {
            let end = range.end.min(Address::first_of(self.values.0.next_start(start.slot)));
            for copy in self.values.locate(start..end)? {
                let address = copy.cell.address;
                absent.extend(std::iter::from_fn(|| live.next_if(|&it| it < address)));
                // This also drops the older of two copies.
                if live.next_if_eq(&address).is_none() {
                    copy.mark_dead();
                }
            }
            start = end;
        }
        self.has_news = true;
        absent.extend(live);
        Ok(absent)
    }

    /// Files are compacted while more than this is known to be dead. The longer a file is left, the
    /// less of it has to be copied.
    pub fn allow_garbage(&mut self, bytes_max: u64) {
        self.has_news |= bytes_max < self.garbage_bytes_max;
        self.garbage_bytes_max = bytes_max;
    }

    /// While writers are short of room, half the allowed garbage is enough to compact. The more they
    /// lack, the larger the pieces.
    pub fn ask_for_room(&mut self, bytes: u64) {
        self.has_news |= self.wanted_room_bytes == 0 && bytes > 0;
        self.wanted_room_bytes = bytes;
    }

    /// Whether a step would do anything.
    pub fn has_work(&self) -> bool {
        self.copier.as_ref().is_some_and(|it| self.has_news || it.has_work())
    }

    /// Whether all that is due has been compacted.
    pub fn is_done(&self) -> bool {
        self.copier.is_some() && !self.has_work()
    }

    /// Whether the next step may begin a compaction, and so act on all that has been released.
    pub fn is_about_to_begin(&self) -> bool {
        self.has_news && self.copier.as_ref().is_some_and(|it| !it.has_work())
    }

    /// A full disk only ends the compaction.
    pub fn step(&mut self) -> Result<()> {
        if self.is_about_to_begin() {
            self.begin()?;
        } else if let Some(copier) = &mut self.copier {
            copier.step()?;
        }
        self.rest_if_full();
        Ok(())
    }

    /// The compaction that has begun, for another thread to finish. No other begins until it is back.
    pub fn lend_copier(&mut self) -> Option<Copier> {
        self.copier.take_if(|it| it.has_work())
    }

    pub fn take_back(&mut self, copier: Copier) {
        self.copier = Some(copier);
        self.rest_if_full();
    }

    fn rest_if_full(&mut self) {
        if self.copier.as_mut().is_some_and(|it| std::mem::take(&mut it.found_disk_full)) {
            self.rest();
        }
    }

    fn begin(&mut self) -> Result<()> {
        let files = self.values.0.closed();
        let size = |file: &Arc<ValueFile>| {
            let state = file.state.read();
            let live_bytes = state.live_bytes.min(state.bytes);
            Size { bytes: state.bytes, live_bytes, dead_bytes: state.dead_bytes }
        };
        let sizes = Vec::from_iter(files.iter().map(size));
        let garbage_bytes = sizes.iter().map(|size| size.bytes - size.live_bytes).sum();
        let mut chosen = self.choose(&sizes, garbage_bytes)?;
        // Writers must not wait for garbage that no compaction would free.
        self.set_ceiling(if chosen.is_some() { garbage_bytes } else { 0 });
        if let Some(conversion) = &mut self.conversion
            && conversion.takes_turn(chosen.is_some())
        {
            let free_bytes = self.values.0.folder.disk.free_bytes()?;
            chosen = conversion.choose(&files, free_bytes / 2).map(|at| at..at + 1);
        }
        let Some(chosen) = chosen else {
            self.rest();
            return Ok(());
        };
        // Doubled three times on the last half of the way to where writers must wait.
        let excess = garbage_bytes.saturating_sub(self.garbage_bytes_max);
        let eighths = excess / self.excess_bytes_max().div_ceil(8).max(1);
        let haste = (self.wanted_room_bytes / ROOM_PER_DOUBLING).min(3);
        let piece_bytes = PIECE_BYTES_MIN << haste.max(eighths.clamp(4, 7) - 4);
        let pace = Pace { piece_bytes, buffers_per_step: 1 << haste };
        self.copier.as_mut().expect("it is not lent").begin(&files[chosen], pace)
    }

    fn rest(&mut self) {
        self.has_news = false;
        self.set_ceiling(0);
    }

    /// How far garbage may pass what is allowed, before writers must wait.
    fn excess_bytes_max(&self) -> u64 {
        // One release brings up to a sixteenth of the files' bytes at once.
        self.values.bytes_on_disk() / 16 + 2 * self.values.0.options.file_bytes
    }

    fn set_ceiling(&self, garbage_bytes: u64) {
        let shared = &self.values.0;
        if garbage_bytes > self.garbage_bytes_max.saturating_add(self.excess_bytes_max()) {
            let ceiling = self.values.bytes_on_disk() + 2 * shared.options.file_bytes;
            shared.ceiling_bytes.fetch_min(ceiling, Ordering::Relaxed);
        } else {
            shared.ceiling_bytes.store(u64::MAX, Ordering::Relaxed);
        }
    }

    /// The neighbours that free the most for each byte copied, if any are due.
    fn choose(&self, sizes: &[Size], garbage_bytes: u64) -> Result<Option<Range<usize>>> {
        let (disk, file_bytes) = (&self.values.0.folder.disk, self.values.0.options.file_bytes);
        let is_due = garbage_bytes > self.garbage_bytes_max
            || self.wanted_room_bytes > 0 && garbage_bytes > self.garbage_bytes_max / 2
            || sizes.len() as u64 > 64 + 8 * self.values.bytes_on_disk() / file_bytes;
        if let Some(dead) = sizes.iter().position(|size| size.live_bytes == 0) {
            let run = sizes[dead..].iter().take(SOURCES_MAX).take_while(|it| it.live_bytes == 0);
            return Ok(Some(dead..dead + run.count()));
        } else if !is_due {
            return Ok(None);
        }
        // The other half of the free space is left to whoever is appending.
        let (copied_max, block_bytes) = (disk.free_bytes()? / 2, disk.block_bytes() as u64);
        let mut best = None;
        for first in 0..sizes.len() {
            let (mut bytes, mut copied, mut dead) = (0, 0, 0);
            for (last, size) in (first..).zip(&sizes[first..]).take(SOURCES_MAX) {
                bytes += size.bytes + if last > first { file_bytes / FILE_COST_DIVISOR } else { 0 };
                (copied, dead) = (copied + size.live_bytes, dead + size.dead_bytes);
                let is_too_much =
                    copied > file_bytes || bytes > (2 * SOURCE_FILES_MAX + 1) * file_bytes / 2;
                if copied > copied_max || last > first && is_too_much {
                    break;
                }
                // The new file has some padding of its own.
                let freed = bytes.saturating_sub(copied + copied / 16 + 3 * block_bytes);
                // A new file has no dead values, so this cannot go on for ever.
                let surely_freed = if self.garbage_bytes_max == 0 {
                    dead.saturating_sub(3 * block_bytes)
                } else {
                    0
                };
                let is_worthwhile = freed * COPIED_PER_FREED_MAX > copied
                    || surely_freed * COPIED_PER_FREED_MAX_WHEN_LOW > copied;
                let score = freed.max(surely_freed) as f64
                    / (copied + file_bytes / COMPACTION_COST_DIVISOR) as f64;
                // A young file is still emptying fast, so it gains more by being left.
                let score = score * ((sizes.len() - last) as f64).sqrt();
                if is_worthwhile && best.as_ref().is_none_or(|(top, _)| score > *top) {
                    best = Some((score, first..last + 1));
                }
            }
        }
        Ok(best.map(|(_, files)| files))
    }
}
