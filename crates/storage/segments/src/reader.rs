//! A [`Reader`] reads a log's synced entries from any thread, and never holds up its writer.

use std::io::ErrorKind;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

use crate::catalog::{Catalog, Opened, Segment};
use crate::frame::{self, HEADER_BYTES};
use crate::name::Name;
use crate::recover::Recovered;
use crate::table::Table;
use crate::unreadable::{self, Unreadable, read_around_bad_sectors};
use crate::{Disk, Error, File, Keyring, Result, encrypted};

#[derive(Clone)]
pub struct Reader {
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) catalog: Arc<Mutex<Catalog>>,
    pub(crate) keyring: Option<Keyring>,
}

#[derive(Clone, PartialEq, Eq)]
pub enum Found {
    Intact(u64, Bytes),
    Damaged(Range<u64>),
    /// They may be sound, and read another time.
    Unreadable(Range<u64>),
}

#[derive(Clone, Copy, PartialEq)]
enum Mode {
    /// The read may be answered from memory, and stay there.
    Cached,
    FromDevice,
    /// It takes the time to tell a bad sector from a passing fault.
    Persistent,
}

/// Where one file holds some consecutive entries.
struct Place {
    file: Arc<dyn File>,
    name: Name,
    first: u64,
    bounds: Vec<u32>,
    /// Where the file's last entry ends.
    end_offset: u32,
}

/// What must be read for a part of an entry.
struct Part {
    file: Arc<dyn File>,
    start: u64,
    length: usize,
    is_encrypted: bool,
}

impl Found {
    pub fn entries(&self) -> Range<u64> {
        match self {
            Self::Intact(number, _) => *number..number + 1,
            Self::Damaged(entries) | Self::Unreadable(entries) => entries.clone(),
        }
    }
}

impl Reader {
    /// Reads a folder as [`Log::open`](crate::Log::open) would find it, and changes nothing.
    pub fn open(disk: Arc<dyn Disk>) -> Result<Self> {
        Self::open_with(disk, None)
    }

    pub fn open_with(disk: Arc<dyn Disk>, keyring: Option<Keyring>) -> Result<Self> {
        let disk = crate::as_replayed(disk)?;
        let recovered = Recovered::read(&*disk)?;
        Ok(Self { disk, catalog: Arc::new(Mutex::new(recovered.catalog)), keyring })
    }

    pub fn span(&self) -> Range<u64> {
        self.catalog.lock().span.clone()
    }

    pub fn check_readable(&self) -> Result<(), Unreadable> {
        unreadable::check_readable(&*self.disk)
    }

    pub fn bytes_on_disk(&self) -> u64 {
        self.catalog.lock().bytes_on_disk()
    }

    /// The part of that which is there twice, while a segment is copied out. It makes no disk low.
    pub fn doubled_bytes(&self) -> u64 {
        let catalog = self.catalog.lock();
        catalog.purging.map_or(0, |_| catalog.copied_bytes)
    }

    /// No file holds a byte of an entry below this. It rises by [`Reclaimer::take_stock`](crate::Reclaimer::take_stock).
    pub fn purged_below(&self) -> u64 {
        let catalog = self.catalog.lock();
        catalog.files_from.min(catalog.tail_past_from)
    }

    /// Of the segments that are not encrypted.
    pub fn clear_bytes(&self) -> u64 {
        let catalog = self.catalog.lock();
        catalog.sealed().iter().filter(|it| !it.name.is_encrypted).map(|it| it.bytes).sum()
    }

    /// The entries of missing segments, ascending. This reads nothing.
    pub fn gaps(&self) -> Vec<Range<u64>> {
        self.catalog.lock().gaps()
    }

    pub fn read(&self, number: u64) -> Result<Bytes> {
        self.read_run(number..number.saturating_add(1), 0)?.pop().ok_or(Error::PastEnd)
    }

    /// Reads the first of `entries`, and as many after it as are intact and fit in about
    /// `bytes_max`. They share buffers, so keeping one keeps its neighbours in memory.
    pub fn read_run(&self, entries: Range<u64>, bytes_max: usize) -> Result<Vec<Bytes>> {
        let (mut run, mut all) = (Vec::new(), self.salvage(entries, bytes_max)?);
        if let Some(&Found::Unreadable(Range { start, .. })) = all.first() {
            all = self.gather(start..start + 1, 0, Mode::Persistent)?;
        }
        for found in all {
            match found {
                Found::Intact(_, payload) => run.push(payload),
                Found::Damaged(entries) if run.is_empty() => {
                    return Err(Error::Damaged { entries });
                }
                Found::Damaged(_) | Found::Unreadable(_) => break,
            }
        }
        Ok(run)
    }

    /// Like [`Reader::read_run`], but goes on past damage.
    pub fn salvage(&self, entries: Range<u64>, bytes_max: usize) -> Result<Vec<Found>> {
        self.gather(entries, bytes_max, Mode::Cached)
    }

    /// Reads part of an entry, unchecked: the caller must have a checksum of its own.
    pub fn read_part(&self, number: u64, offset: usize, length: usize) -> Result<Bytes> {
        let read = || {
            let Some(part) = self.find_part(number, offset, length)? else { return Ok(None) };
            let bytes = self.read_bytes(&*part.file, part.start, part.length, Mode::Persistent)?;
            if !part.is_encrypted {
                return Ok((bytes.len() == length).then(|| bytes.into()));
            }
            let (wanted, keyring) = (offset..offset + length, self.keyring.as_ref());
            Ok(keyring.and_then(|it| encrypted::decrypt_part(it, number, &wanted, &bytes)))
        };
        let part = self.patiently(read, Option::is_some)?;
        part.ok_or(Error::Damaged { entries: number..number + 1 })
    }

    /// Has the disk begin on a part that is about to be read. Any fault is left to that read.
    pub fn announce_part(&self, number: u64, offset: usize, length: usize) {
        if let Ok(Some(Part { file, start, length, .. })) = self.find_part(number, offset, length) {
            file.announce(start, length);
        }
    }

    /// Like [`Reader::salvage`], but checks what the device holds and leaves no trace in the cache.
    pub fn scrub(&self, entries: Range<u64>, bytes_max: usize) -> Result<Vec<Found>> {
        self.gather(entries, bytes_max, Mode::FromDevice)
    }

    fn find_part(&self, number: u64, offset: usize, length: usize) -> Result<Option<Part>> {
        let place = self
            .places(number..number.saturating_add(1), 0, Mode::Persistent)
            .next()
            .transpose()?;
        Ok(place.and_then(|Place { file, bounds, name: Name { is_encrypted, .. }, .. }| {
            let payload_at = bounds[0] as usize + HEADER_BYTES;
            let payload_bytes = (bounds[1] as usize).checked_sub(payload_at)?;
            let wanted = offset..offset.checked_add(length).filter(|&end| end <= payload_bytes)?;
            let stored = if is_encrypted { encrypted::place_of(&wanted)? } else { wanted };
            let length = stored.end.min(payload_bytes).checked_sub(stored.start)?;
            Some(Part { file, start: (payload_at + stored.start) as u64, length, is_encrypted })
        }))
    }

    /// None if the log has no keyring.
    pub(crate) fn encrypt(
        &self,
        number: u64,
        pieces: &[impl AsRef<[u8]>],
    ) -> Result<Option<Bytes>> {
        let encrypt = |keyring| encrypted::encrypt(keyring, &*self.disk, number, pieces);
        Ok(self.keyring.as_ref().map(encrypt).transpose()?.map(Bytes::from))
    }

    pub(crate) fn stored_bytes(&self, plain_bytes: usize) -> usize {
        if self.keyring.is_some() { encrypted::stored_bytes(plain_bytes) } else { plain_bytes }
    }

    fn gather(&self, entries: Range<u64>, bytes_max: usize, mode: Mode) -> Result<Vec<Found>> {
        let (mut all, mut next, mut bytes_left) = (Vec::new(), entries.start, bytes_max);
        while next < entries.end && (all.is_empty() || bytes_left > 0) {
            let read = || self.read_one_file(next..entries.end, bytes_left, mode);
            let intact = |(found, _): &(Vec<_>, _)| {
                found.iter().all(|found| matches!(found, Found::Intact(..)))
            };
            let (found, bytes) = match self.patiently(read, intact) {
                Err(Error::Trimmed | Error::PastEnd) if !all.is_empty() => break,
                read => read?,
            };
            next = found.last().expect("every read makes progress").entries().end;
            bytes_left = bytes_left.saturating_sub(bytes);
            for found in found {
                match (all.last_mut(), found) {
                    (Some(Found::Damaged(run)), Found::Damaged(more))
                    | (Some(Found::Unreadable(run)), Found::Unreadable(more)) => run.end = more.end,
                    (_, found) => all.push(found),
                }
            }
        }
        Ok(all)
    }

    /// Believes a bad result only if no file was renamed or removed in the meantime.
    fn patiently<T>(&self, read: impl Fn() -> Result<T>, good: impl Fn(&T) -> bool) -> Result<T> {
        loop {
            let generation = self.catalog.lock().generation;
            let result = read()?;
            if good(&result) || self.catalog.lock().generation == generation {
                return Ok(result);
            }
        }
    }

    /// Reads a prefix of `entries` in one piece. Also returns how many bytes that was.
    fn read_one_file(
        &self,
        entries: Range<u64>,
        bytes_max: usize,
        mode: Mode,
    ) -> Result<(Vec<Found>, usize)> {
        if mode == Mode::FromDevice {
            self.close_segment_starting_at(entries.start);
        }
        // Stop where another file starts: it may be a replacement.
        let end = self.catalog.lock().next_start(entries.start);
        let entries = entries.start..end.clamp(entries.start + 1, entries.end);
        let may_skip = mode != Mode::Persistent;
        let place = match self.places(entries.clone(), bytes_max, mode).next() {
            None => return Ok((vec![Found::Damaged(entries)], 0)),
            Some(Err(Error::Unreadable(_))) if may_skip => {
                return Ok((vec![Found::Unreadable(entries)], 0));
            }
            Some(place) => place?,
        };
        // One bad sector fails the whole read, so each entry is then read by itself.
        let payloads =
            place.read(self, mode).unwrap_or_else(|_| vec![None; place.bounds.len() - 1]);
        let mut found = Vec::with_capacity(payloads.len());
        for (number, payload) in (entries.start..).zip(payloads) {
            let read =
                if payload.is_some() { Ok(payload) } else { self.read_any_copy(number, mode) };
            found.push(match read {
                Ok(Some(payload)) => Found::Intact(number, payload),
                Ok(None) => Found::Damaged(number..number + 1),
                Err(Error::Unreadable(_)) if may_skip => Found::Unreadable(number..number + 1),
                Err(error) => return Err(error),
            });
        }
        Ok((found, place.length()))
    }

    /// None only if every copy is damaged.
    fn read_any_copy(&self, number: u64, mode: Mode) -> Result<Option<Bytes>> {
        let mut failure = Ok(None);
        for place in self.places(number..number + 1, 0, mode) {
            match place.and_then(|place| Ok(place.read(self, mode)?.pop().flatten())) {
                Ok(None) => {}
                unreadable @ Err(Error::Unreadable(_)) => failure = unreadable,
                read => return read,
            }
        }
        failure
    }

    fn read_bytes(
        &self,
        file: &dyn File,
        at: u64,
        length: usize,
        mode: Mode,
    ) -> Result<Vec<u8>, Unreadable> {
        match mode {
            Mode::Cached => file.read_at(at, length),
            Mode::FromDevice => file.read_from_device(at, length),
            Mode::Persistent => {
                self.retry(|| read_around_bad_sectors(&*self.disk, file, at..at + length as u64))
            }
        }
    }

    fn retry<T>(&self, read: impl FnMut() -> Result<T, Unreadable>) -> Result<T, Unreadable> {
        unreadable::retry(read, || unreadable::pause(&*self.disk))
    }

    /// Each place that holds a prefix of `entries`, the likeliest to be intact first.
    fn places(
        &self,
        entries: Range<u64>,
        bytes_max: usize,
        mode: Mode,
    ) -> impl Iterator<Item = Result<Place>> {
        let first = entries.start;
        let place = move |opened: &Opened, end: u64| {
            let bounds = opened.table.bounds(first..entries.end.min(end), bytes_max)?.to_vec();
            let (file, end_offset) = (opened.file.clone(), opened.table.end_offset());
            Some(Place { file, name: opened.name, first, bounds, end_offset })
        };
        let mut tried = 0;
        let mut next = move || loop {
            let mut catalog = self.catalog.lock();
            catalog.check_holds(first)?;
            tried += 1;
            if let Some(tail) = catalog.tail.as_ref().filter(|tail| tail.first <= first) {
                return Ok(place(&tail.opened, catalog.span.end).filter(|_| tried == 1));
            }
            let Some(&segment) = catalog.holders(first).nth(tried - 1) else { return Ok(None) };
            let (cached, generation) = (catalog.opened(&segment), catalog.generation);
            drop(catalog);
            let opened =
                if cached.is_some() { cached } else { self.load(&segment, generation, mode)? };
            if let Some(place) = opened.and_then(|opened| place(&opened, segment.end)) {
                return Ok(Some(place));
            }
        };
        std::iter::from_fn(move || next().transpose())
    }

    /// `None` if the file is gone.
    fn load(&self, segment: &Segment, generation: u64, mode: Mode) -> Result<Option<Arc<Opened>>> {
        let file = match self.disk.open(&segment.name.to_string()) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            file => file?,
        };
        let load = || Table::load(&*self.disk, &*file, segment.name);
        let table = if mode == Mode::Persistent { self.retry(load) } else { load() }?;
        let opened = Arc::new(Opened { file, name: segment.name, table });
        let mut catalog = self.catalog.lock();
        // Keeping a file open that was just trimmed would keep its bytes on the disk.
        if catalog.generation == generation {
            catalog.keep_open(segment, opened.clone(), self.disk.cached_files_max());
        }
        Ok(Some(opened))
    }

    /// An open file goes on reading well after someone has deleted it.
    fn close_segment_starting_at(&self, number: u64) {
        let mut catalog = self.catalog.lock();
        let holder = catalog.holders(number).next().copied();
        if let Some(segment) = holder.filter(|it| it.name.first.max(catalog.span.start) == number) {
            catalog.close(&segment);
        }
    }
}

impl Place {
    fn length(&self) -> usize {
        (self.bounds[self.bounds.len() - 1] - self.bounds[0]) as usize
    }

    /// Each entry's payload, if it is intact.
    fn read(&self, log: &Reader, mode: Mode) -> Result<Vec<Option<Bytes>>, Unreadable> {
        let (start, keyring) = (self.bounds[0], log.keyring.as_ref());
        let bytes = Bytes::from(log.read_bytes(&*self.file, start.into(), self.length(), mode)?);
        // Whoever reads whole entries goes on to the next ones.
        if mode == Mode::Cached {
            let end = self.bounds[self.bounds.len() - 1];
            let rest = (self.end_offset - end) as usize;
            self.file.announce(end.into(), rest.min(2 * self.length()));
        }
        let within = |bound: u32| bytes.len().min((bound - start) as usize);
        let decode = |(number, bounds): (u64, &[u32])| {
            let frame = bytes.slice(within(bounds[0])..within(bounds[1]));
            let payload = frame::decode(&frame, self.name.spot(bounds[0]), number)?;
            if self.name.is_encrypted {
                encrypted::decrypt(keyring?, number, &payload)
            } else {
                Some(payload)
            }
        };
        Ok((self.first..).zip(self.bounds.windows(2)).map(decode).collect())
    }
}
