//! The [`Log`] is the one writer of a folder.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

use crate::catalog::{Segment, Tail};
use crate::frame::{self, HEADER_BYTES, PAYLOAD_BYTES_MAX};
use crate::journal::{self, Companion, Journal, Sizes};
use crate::name::Name;
use crate::recover::Recovered;
use crate::seal::{add_table, settle, write_copy};
use crate::{Disk, Error, FileWriter, Keyring, Reader, Reclaimer, Result, Salt};

#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// A new segment is begun once the last has this many bytes, or 1 GiB.
    pub segment_bytes: u64,
}

pub struct Log {
    reader: Reader,
    segment_bytes: u64,
    tail: Name,
    writer: FileWriter,
    /// Where each entry lies that readers cannot see yet.
    unsynced: Vec<Range<u32>>,
    /// The synced entries.
    span: Range<u64>,
    damage_in_tail: Vec<Range<u64>>,
    stopped: bool,
    /// Made when it is first of use.
    journal: Option<Journal>,
    sizes: Sizes,
    /// Whether the journal may hold entries that have been trimmed or truncated.
    is_journal_stale: bool,
    /// Whether the tail may go on with a recycled file's bytes.
    tail_has_past: bool,
}

impl Log {
    /// Recovers the log, reading only its tail. All that it then holds is durable.
    pub fn open(disk: Arc<dyn Disk>, options: Options) -> Result<Self> {
        Self::open_with(disk, options, None)
    }

    /// With a keyring it encrypts all that it writes. See [`Reclaimer::encrypt`] for older segments.
    pub fn open_with(
        disk: Arc<dyn Disk>,
        options: Options,
        keyring: Option<Keyring>,
    ) -> Result<Self> {
        journal::replay(&*disk)?;
        let segment_bytes = options.segment_bytes.min(PAYLOAD_BYTES_MAX as u64);
        let mut recovered = Recovered::read_durably(&*disk)?;
        let (tail, file) = recovered.repair(&*disk, keyring.is_some())?;
        recovered.catalog.next_serial = tail.serial + 1;
        let span = recovered.catalog.span.clone();
        let log = Self {
            writer: FileWriter::new(&*disk, file)?,
            sizes: Sizes::new(segment_bytes, disk.block_bytes()),
            reader: Reader { disk, catalog: Arc::new(Mutex::new(recovered.catalog)), keyring },
            segment_bytes,
            tail,
            unsynced: Vec::new(),
            span,
            damage_in_tail: recovered.damaged,
            stopped: false,
            journal: None,
            is_journal_stale: false,
            tail_has_past: false,
        };
        if log.reader.disk.is_short_of_inodes() {
            log.reclaimer().join()?;
        }
        Ok(log)
    }

    /// Includes entries that are not synced yet. The next one appended gets the number `end`.
    pub fn span(&self) -> Range<u64> {
        self.span.start..self.span.end + self.unsynced.len() as u64
    }

    pub fn reader(&self) -> Reader {
        self.reader.clone()
    }

    pub fn reclaimer(&self) -> Reclaimer {
        Reclaimer(self.reader())
    }

    /// Missing segments, and what was damaged in the tail. Only a scrub finds the rest.
    pub fn damage_at_open(&self) -> Vec<Range<u64>> {
        [self.reader.gaps(), self.damage_in_tail.clone()].concat()
    }

    /// Adds one entry, of at most 1 GiB: the concatenation of `pieces`.
    pub fn append(&mut self, pieces: &[impl AsRef<[u8]>]) -> Result<()> {
        self.change(|log| {
            if u64::from(log.writer.offset()) >= log.segment_bytes {
                log.roll()?;
            }
            log.put(pieces)
        })
    }

    /// Appends and syncs `entries`, along with all that has been put into `companion`. No crash
    /// leaves an entry without those bytes. Most calls wait for the disk once, and pad neither file.
    ///
    /// Each call must be given the same companion, until that has been synced by itself. Call it after
    /// a trim or a truncation too, with no entries if need be: it erases the journal's copies.
    pub fn commit<Piece: AsRef<[u8]>>(
        &mut self,
        entries: &[impl AsRef<[Piece]>],
        companion: Option<Companion>,
    ) -> Result<()> {
        self.change(|log| {
            let frame_bytes = |pieces: &[Piece]| {
                HEADER_BYTES
                    + log.reader.stored_bytes(pieces.iter().map(|it| it.as_ref().len()).sum())
            };
            let bytes: usize = entries.iter().map(|entry| frame_bytes(entry.as_ref())).sum();
            let has_values =
                companion.as_ref().is_some_and(|it| !it.writer.uncommitted().is_empty());
            if bytes == 0 && !has_values && !log.is_journal_stale {
                return if log.unsynced.is_empty() { Ok(()) } else { log.sync_tail() };
            }
            // Entries alone take one sync in any case, so only few are worth writing twice.
            let bytes_max = log.sizes.copied_bytes_max * if has_values { 4 } else { 1 };
            let is_few = (1..=bytes_max).contains(&bytes);
            if is_few && log.fits_journal(bytes, companion.as_ref()) {
                entries.iter().try_for_each(|entry| log.put(entry.as_ref()))?;
                let (journal, name) =
                    (log.journal.as_mut().expect("they fit"), log.tail.to_string());
                journal.commit(&*log.reader.disk, (&name, &mut log.writer), companion)?;
                log.show_unsynced();
                return Ok(());
            }

            companion.map(|it| it.writer.sync()).transpose()?;
            entries.iter().try_for_each(|entry| log.append(entry.as_ref()))?;
            let disk = log.reader.disk.clone();
            let has_room = log.sizes.has_room_on(&*disk)?;
            let is_reserved =
                is_few && has_room && log.sizes.reserve(&mut log.writer, log.segment_bytes)?;
            log.sync_tail()?;
            log.journal.iter_mut().for_each(Journal::rewind);
            if std::mem::take(&mut log.is_journal_stale) || !has_room {
                log.journal.take().map(|journal| journal.erase(&*disk)).transpose()?;
            }
            if is_reserved && log.journal.is_none() {
                log.journal = Journal::create(&*disk, log.sizes, log.span.end)?;
            }
            Ok(())
        })
    }

    /// Makes all entries durable, and then visible to readers.
    pub fn sync(&mut self) -> Result<()> {
        self.change(Self::sync_tail)
    }

    /// Drops entry `from` and all after it, durably and in one step.
    pub fn truncate(&mut self, from: u64) -> Result<()> {
        self.change(|log| {
            let from = from.max(log.span.start);
            if from >= log.span().end {
                return Ok(());
            }
            log.is_journal_stale = log.journal.is_some();
            log.move_tail(from)?;
            // Holding the lock keeps readers from missing a file between its two names.
            let mut catalog = log.reader.catalog.lock();
            catalog.purging = None;
            for segment in catalog.extract(u64::MAX, |segment| segment.end > from) {
                let kept = settle(&*log.reader.disk, Segment { end: from, ..segment })?;
                kept.into_iter().for_each(|segment| catalog.insert(segment));
            }
            drop(catalog);
            Ok(log.reader.disk.sync_names()?)
        })
    }

    /// Drops the entries below `below`, which may lie past the end, and deletes the segments that
    /// hold nothing else. The caller keeps the trim point, and trims again after each opening.
    pub fn trim(&mut self, below: u64) -> Result<()> {
        self.begin_trim(below)?;
        self.change(|log| log.reclaimer().finish_trim())
    }

    /// The quick half of [`Log::trim`]. [`Reclaimer::finish_trim`] is the other.
    pub fn begin_trim(&mut self, below: u64) -> Result<()> {
        self.change(|log| {
            if below <= log.span.start {
                return Ok(());
            }
            if below >= log.span().end {
                log.move_tail(below)?;
            } else if below > log.span.end {
                log.sync_tail()?;
            }
            log.set_start(below);
            log.is_journal_stale |= log.journal.as_ref().is_some_and(|it| it.first_entry < below);
            Ok(())
        })
    }

    /// Declares that the log should reach back to `start`. What it lacks of that is damaged.
    pub fn expect_from(&mut self, start: u64) {
        self.set_start(start.min(self.span.start));
    }

    /// Durably stores consecutive entries again, from `first` on, in place of damaged ones.
    pub fn repair(&mut self, first: u64, entries: &[Vec<Bytes>]) -> Result<()> {
        let (span, end) = (self.span(), first + entries.len() as u64);
        assert!(span.start <= first && end <= span.end, "repairing {first}..{end} of {span:?}");
        self.change(|log| {
            if end > log.tail.first {
                log.roll()?;
            }
            write_copy(&log.reader, first, entries)
        })
    }

    /// Trimmed entries linger in a recycled tail, and in a segment that also holds live ones. This
    /// takes one short step toward deleting them, by copying the live ones out, and returns whether
    /// there was one to take, and room for it. It is wasted while the trim point moves, so wait for
    /// that to rest.
    pub fn purge(&mut self) -> Result<bool> {
        self.purge_tail()?;
        self.change(|log| log.reclaimer().purge(u64::MAX))
    }

    /// The half of [`Log::purge`] that needs the writer, and seldom has anything to do.
    /// [`Reclaimer::purge`] is the other.
    pub fn purge_tail(&mut self) -> Result<()> {
        self.change(|log| {
            if log.tail.first < log.span.start {
                log.roll()?;
            }
            if std::mem::take(&mut log.tail_has_past) {
                log.writer.cut()?;
                log.reader.catalog.lock().tail_past_from = u64::MAX;
            }
            Ok(())
        })
    }

    /// After a failure nobody knows what the files hold, until they are opened and read again.
    fn change<T>(&mut self, change: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        if self.stopped {
            return Err(Error::Stopped);
        }
        let result = change(self);
        self.stopped = result.is_err();
        result
    }

    fn put(&mut self, pieces: &[impl AsRef<[u8]>]) -> Result<()> {
        match self.reader.encrypt(self.span().end, pieces)? {
            Some(encrypted) => self.put_frame(&[encrypted]),
            None => self.put_frame(pieces),
        }
    }

    fn put_frame(&mut self, pieces: &[impl AsRef<[u8]>]) -> Result<()> {
        let (offset, number) = (self.writer.offset(), self.span().end);
        self.writer.put(&frame::header(self.tail.spot(offset), number, self.span.end, pieces))?;
        pieces.iter().try_for_each(|piece| self.writer.put(piece.as_ref()))?;
        self.unsynced.push(offset..self.writer.offset());
        Ok(())
    }

    /// No byte of such entries may reach the tail before their record and their values are durable.
    fn fits_journal(&self, entry_bytes: usize, companion: Option<&Companion>) -> bool {
        self.journal.as_ref().is_some_and(|journal| journal.has_room(entry_bytes, companion))
            && !self.is_journal_stale
            && self.unsynced.is_empty()
            && u64::from(self.writer.offset()) < self.segment_bytes
            && self.writer.can_hold(entry_bytes)
    }

    fn sync_tail(&mut self) -> Result<()> {
        self.writer.sync()?;
        self.show_unsynced();
        Ok(())
    }

    /// They have become durable.
    fn show_unsynced(&mut self) {
        self.span = self.span();
        let mut catalog = self.reader.catalog.lock();
        catalog.span.end = self.span.end;
        let tail = catalog.tail.as_mut().expect("a log has a tail");
        tail.bytes = self.writer.offset().into();
        self.unsynced.drain(..).for_each(|place| tail.opened.table.push(place));
    }

    /// Seals the tail, unless it is empty, and begins the next.
    fn roll(&mut self) -> Result<()> {
        self.sync_tail()?;
        if self.writer.offset() == 0 {
            return Ok(());
        }
        let (disk, end) = (self.reader.disk.clone(), self.span.end);
        let table = self
            .reader
            .catalog
            .lock()
            .tail
            .as_ref()
            .expect("a log has a tail")
            .opened
            .table
            .clone();
        let segment = Segment {
            name: self.tail,
            end,
            bytes: add_table(&*disk, &**self.writer.file(), self.tail, &table)?,
        };
        let segment = settle(&*disk, segment)?.expect("the tail has entries");

        let (serial, salt) = (self.take_serial(), Salt::draw(&*disk)?);
        self.tail = Name { first: end, end: None, serial, salt, ..self.tail };
        self.reader.catalog.lock().expect_recycled_tail();
        self.writer.switch_to(disk.create(&self.tail.to_string(), self.segment_bytes)?);
        self.tail_has_past = true;
        disk.sync_names()?;
        let mut catalog = self.reader.catalog.lock();
        catalog.insert(segment);
        catalog.tail = Some(Tail::empty(self.tail, self.writer.file().clone()));
        Ok(())
    }

    /// Makes `end` the end of the log. Renaming an empty tail does that in one atomic step.
    fn move_tail(&mut self, end: u64) -> Result<()> {
        self.roll()?;
        if end != self.tail.first {
            let moved = Name { first: end, ..self.tail };
            self.reader.disk.rename(&self.tail.to_string(), &moved.to_string())?;
            self.reader.disk.sync_names()?;
            self.tail = moved;
        }
        let mut catalog = self.reader.catalog.lock();
        catalog.tail = Some(Tail::empty(self.tail, self.writer.file().clone()));
        // A jump ahead must not show readers the entries that it skips as damaged.
        self.span = if end > self.span.end { end..end } else { self.span.start..end };
        catalog.span = self.span.clone();
        Ok(())
    }

    fn set_start(&mut self, start: u64) {
        self.span.start = start;
        self.reader.catalog.lock().span.start = start;
    }

    fn take_serial(&self) -> u64 {
        self.reader.catalog.lock().take_serial()
    }
}
