//! A [`ValueFile`] is what memory holds about one file: where its frames are, and which are dead.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use lru::LruCache;
use parking_lot::{Mutex, RwLock};
use paxos::{Address, Slot};
use segments::{Disk, Error, File, Result, Search, Unreadable, read_around_bad_sectors};

use crate::cold::{Object, Tier};
use crate::fences::Fences;
use crate::format::{self, BLOCK_CELLS, Cell, FileId, TRAILER_BYTES, Trailer};
use crate::name::{End, Name};

/// The disk, and the files of it that were read last.
pub(crate) struct Folder {
    pub disk: Arc<dyn Disk>,
    pub handles: Mutex<LruCache<FileId, Arc<dyn File>>>,
    /// Whether a deleted file may be kept as a spare.
    pub recycles: AtomicBool,
    /// Whether a purge could not mark a file's dead values, or a rebuilt table has lost such marks.
    pub has_missed_deaths: AtomicBool,
    pub tier: Arc<Tier>,
}

pub(crate) struct ValueFile {
    pub first: Slot,
    pub id: FileId,
    /// Held to open the file by its name, and exclusively to change that name.
    pub state: RwLock<State>,
}

pub(crate) struct State {
    /// None once the file is deleted.
    pub name: Option<Name>,
    pub end: Slot,
    pub bytes: u64,
    /// What compaction would keep. Until the table has been read, that is all.
    pub live_bytes: u64,
    /// The values that have died in it. The rest of what does not live is padding.
    pub dead_bytes: u64,
    /// Whether it was written through the cache, and is likely to be there still.
    pub is_cached: bool,
    /// While it is open: how long it was when it was recycled.
    pub recycled_bytes: u64,
    /// If it lies in the bucket. The disk then has only its stub.
    pub object: Option<Arc<Object>>,
    table: Table,
    /// A bit for each cell that is released, damaged, or has a newer copy.
    dead: Bits,
    /// And for each other one whose frame could not be read at the last try.
    unreadable: Bits,
    /// While the table cannot be read: the values below this are known to be dead or replaced.
    unneeded_below: Option<Address>,
}

/// A set of cells, by their positions.
#[derive(Default)]
struct Bits(Vec<u64>);

enum Table {
    Unread,
    /// While the file is open, or if it has no sound table.
    InMemory(Vec<Cell>),
    OnDisk(Trailer, Fences),
}

/// One copy of a value, which stays readable even if its file is deleted.
#[derive(Clone)]
pub(crate) struct Located {
    pub cell: Cell,
    position: usize,
    /// Whether the last read of it failed.
    pub is_unreadable: bool,
    pub source: Arc<Source>,
}

pub(crate) struct Source {
    pub file: Arc<ValueFile>,
    pub handle: Arc<dyn File>,
    /// Whether `handle` reads from the bucket.
    pub is_cold: bool,
}

impl ValueFile {
    /// A file that was found on opening, or else is empty.
    pub fn new(name: Name, owner: u64, bytes: u64) -> Arc<Self> {
        let end = if let End::At(end) = name.end { end } else { name.first };
        let table = if bytes == 0 { Table::InMemory(Vec::new()) } else { Table::Unread };
        let state = State {
            name: Some(name),
            end,
            bytes,
            live_bytes: bytes,
            dead_bytes: 0,
            is_cached: false,
            recycled_bytes: 0,
            object: None,
            table,
            dead: Bits::default(),
            unreadable: Bits::default(),
            unneeded_below: None,
        };
        Arc::new(Self { first: name.first, id: name.id(owner), state: RwLock::new(state) })
    }

    pub fn serial(&self) -> u64 {
        self.id.serial
    }

    pub fn end(&self) -> Slot {
        self.state.read().end
    }

    /// Whether it may have the bytes of any value that is dead or truncated.
    pub fn has_remains(self: &Arc<Self>, folder: &Folder) -> Result<bool> {
        let live = match self.locate(Address::default()..Address::END, folder) {
            Ok(Some(live)) => live,
            Ok(None) => return Ok(false),
            Err(Error::Unreadable(_)) => return Ok(true),
            Err(error) => return Err(error),
        };
        Ok(match &self.state.read().table {
            Table::Unread => false,
            // The search for its frames passes over one with a bad sector, which may read again.
            Table::InMemory(_) => true,
            Table::OnDisk(trailer, _) => live.len() < trailer.cells,
        })
    }

    /// The cells in `range` that are not dead, ascending. None if the file has been deleted.
    pub fn locate(
        self: &Arc<Self>,
        range: Range<Address>,
        folder: &Folder,
    ) -> Result<Option<Vec<Located>>> {
        self.locate_if(range, folder, |_, _| true)
    }

    /// Those of them that are `wanted`, which is also told [`Located::is_unreadable`].
    pub fn locate_if(
        self: &Arc<Self>,
        range: Range<Address>,
        folder: &Folder,
        wanted: impl FnMut(Address, bool) -> bool,
    ) -> Result<Option<Vec<Located>>> {
        let located = self.try_to_locate(range, folder, wanted);
        let is_unreadable = matches!(located, Err(Error::Unreadable(_)));
        if is_unreadable != self.state.read().unneeded_below.is_some() {
            self.state.write().unneeded_below =
                is_unreadable.then(|| Address::first_of(self.first));
        }
        located
    }

    /// For a file whose table cannot be read: none of its values in `range` is needed.
    pub fn release_unread(&self, range: Range<Address>) {
        let state = &mut *self.state.write();
        if let Some(below) = state.unneeded_below.as_mut().filter(|it| range.contains(it)) {
            *below = range.end;
            if range.end >= Address::first_of(state.end) {
                state.live_bytes = 0;
            }
        }
    }

    fn try_to_locate(
        self: &Arc<Self>,
        range: Range<Address>,
        folder: &Folder,
        mut wanted: impl FnMut(Address, bool) -> bool,
    ) -> Result<Option<Vec<Located>>> {
        loop {
            let state = self.state.read();
            let Some(name) = state.name else { return Ok(None) };
            let Some(handle) = folder.open(name, self.id, state.object.as_ref())? else {
                drop(state);
                // So compaction drops it, and it stops counting against a quota.
                self.state.write().live_bytes = 0;
                return Ok(Some(Vec::new()));
            };
            let named = Address::all_of(self.first..state.end);
            let range = range.start.max(named.start)..range.end.min(named.end);
            let (source, mut found) = (
                Arc::new(Source { file: self.clone(), handle, is_cold: state.object.is_some() }),
                Vec::new(),
            );
            let visit = |position, cell: Cell| {
                let is_unreadable = state.unreadable.contains(position);
                if wanted(cell.address, is_unreadable) {
                    found.push(Located { cell, position, is_unreadable, source: source.clone() });
                }
            };
            if state.visit_living(range, &*folder.disk, &*source.handle, visit)? {
                return Ok(Some(found));
            }
            drop(state);
            self.load(folder, &*source.handle)?;
        }
    }

    /// Reads the table, or failing that the frames. After an error nothing has changed.
    pub fn load(&self, folder: &Folder, handle: &dyn File) -> Result<()> {
        let (disk, mut state) = (&*folder.disk, self.state.write());
        let is_open = state.name.is_some_and(|name| name.end == End::Open);
        let length = handle.length()?;
        let (trailer, cells) = match self.read_table(disk, handle, length)? {
            Some((trailer, cells)) => (Some(trailer), cells),
            None => (None, format::scan(Search::of(disk, handle)?, self.id)?),
        };
        if is_open {
            state.end = cells.last().map_or(self.first, |last| last.address.slot + 1);
        }
        folder.has_missed_deaths.fetch_or(!state.dead.is_empty(), Ordering::Relaxed);
        let end = state.end;
        let kept = cells.iter().filter(|cell| cell.address.slot < end);
        (state.live_bytes, state.dead) = (kept.map(Cell::stored_bytes).sum(), Bits::default());
        (state.dead_bytes, state.unreadable) = (0, Bits::default());
        state.table = Table::InMemory(cells);
        state.use_table(trailer);
        Ok(())
    }

    /// Durably drops what lies beyond the last frame of a file that has no table: a torn write, or
    /// a recycled file's past, with records that have since been deleted.
    pub fn cut(&self, handle: &dyn File, block_bytes: usize) -> Result<()> {
        let mut state = self.state.write();
        let Table::InMemory(cells) = &state.table else { return Ok(()) };
        // Cutting within a block would write that block again.
        let end = cells.last().map(|last| last.frame().end.next_multiple_of(block_bytes as u64));
        if let Some(end) = end.filter(|&end| end < state.bytes) {
            handle.shorten(end)?;
            handle.sync()?;
            state.bytes = end;
        }
        Ok(())
    }

    /// Gives it a name that ends at `end`, or deletes it if that leaves nothing. Not yet durable.
    pub fn close_at(&self, end: Slot, folder: &Folder) -> Result<()> {
        let mut state = self.state.write();
        let Some(old) = state.name else { return Ok(()) };
        let new = (end > self.first).then_some(Name { end: End::At(end), ..old });
        match new {
            Some(new) => {
                let [old, new] = [old, new].map(|it| name_on_disk(it, state.object.as_ref()));
                unless_missing(folder.disk.rename(&old, &new))?;
            }
            None => {
                (state.name, _) = (None, folder.handles.lock().pop(&self.id));
                let object = state.object.take();
                drop(state);
                return Ok(folder.delete(old, object.as_ref())?);
            }
        }
        (state.name, state.end) = (new, end);
        Ok(())
    }

    /// From now on it is read from `object`, or else from the disk. Deletes the stub or the file that
    /// it was read from. The caller holds the lock for restructuring.
    pub fn switch_to(
        &self,
        object: Option<(Arc<Object>, Trailer)>,
        folder: &Folder,
    ) -> io::Result<()> {
        let mut state = self.state.write();
        let name = state.name.expect("it has not been deleted");
        let (object, trailer) = object.unzip();
        state.use_table(trailer);
        state.bytes = object.as_ref().map_or(state.bytes, |it| it.stub.length);
        let former = std::mem::replace(&mut state.object, object);
        (state.is_cached, _) = (false, folder.handles.lock().pop(&self.id));
        drop(state);
        folder.delete(name, former.as_ref())
    }

    /// Where the frames end, and all cells, dead ones too. None if the table must be loaded first.
    pub fn whole_table(
        &self,
        folder: &Folder,
        handle: &dyn File,
    ) -> Result<Option<(u32, Vec<Cell>)>> {
        Ok(match &self.state.read().table {
            Table::Unread => None,
            Table::InMemory(cells) => {
                Some((cells.last().map_or(0, |last| last.frame().end as u32), cells.clone()))
            }
            Table::OnDisk(..) => {
                let table = self.read_table(&*folder.disk, handle, handle.length()?)?;
                table.map(|(trailer, cells)| (trailer.place_of(0..0).start as u32, cells))
            }
        })
    }

    fn read_table(
        &self,
        disk: &dyn Disk,
        handle: &dyn File,
        length: u64,
    ) -> Result<Option<(Trailer, Vec<Cell>)>, Unreadable> {
        let read = |place| read_around_bad_sectors(disk, handle, place);
        let end = read(length.saturating_sub(TRAILER_BYTES as u64)..length)?;
        let Some(trailer) = Trailer::parse(&end, length, self.id) else { return Ok(None) };
        let place = trailer.place_of(0..trailer.cells.div_ceil(BLOCK_CELLS));
        let cells = format::parse_blocks(&read(place.clone())?, place.clone(), self.id);
        let Some(cells) = cells else { return Ok(None) };
        // `recover` reads files that a provider may have forged, MACs and all.
        let is_sound = cells
            .is_sorted_by(|a, b| a.address < b.address && a.frame().end <= b.frame().start)
            && cells.last().is_none_or(|last| last.frame().end <= place.start);
        Ok(is_sound.then_some((trailer, cells)))
    }
}

impl State {
    /// `cells` have been synced to a file that is being written, which now has `bytes`.
    pub fn extend(&mut self, cells: &[Cell], bytes: u64) {
        let Table::InMemory(known) = &mut self.table else { unreachable!("it has no table yet") };
        known.extend(cells);
        self.end = cells.last().map_or(self.end, |last| last.address.slot + 1);
        self.live_bytes += cells.iter().map(Cell::stored_bytes).sum::<u64>();
        self.bytes = bytes;
    }

    /// Lets go of the cells in memory, if the file has them in a table.
    pub fn use_table(&mut self, trailer: Option<Trailer>) {
        if let (Some(trailer), Table::InMemory(cells)) = (trailer, &self.table)
            && cells.len() == trailer.cells
        {
            self.table = Table::OnDisk(trailer, Fences::of(cells));
        }
    }

    /// Whether it may have a value that is needed and cannot be read. No compaction may take it then.
    pub fn is_pinned(&self) -> bool {
        let is_away = self.object.as_ref().is_some_and(|it| it.is_away());
        self.live_bytes > 0
            && (is_away || self.unneeded_below.is_some() || !self.unreadable.is_empty())
    }

    /// Visits the cells in `range` that are not dead, with their positions. Returns false, and
    /// visits none, if the table must be loaded first.
    fn visit_living(
        &self,
        range: Range<Address>,
        disk: &dyn Disk,
        handle: &dyn File,
        mut visit: impl FnMut(usize, Cell),
    ) -> Result<bool, Unreadable> {
        let (in_memory, blocks) = match &self.table {
            Table::Unread => return Ok(false),
            Table::InMemory(cells) => (&cells[..], None),
            Table::OnDisk(trailer, fences) => {
                let read = |blocks| read_around_bad_sectors(disk, handle, trailer.place_of(blocks));
                let Some(blocks) = fences.read(&range, read)? else { return Ok(false) };
                (&[][..], Some(blocks))
            }
        };
        let position = |address| match &blocks {
            Some(blocks) => blocks.position(address),
            None => in_memory.partition_point(|cell| cell.address < address),
        };
        // `visit` is called in one place, so that it is inlined.
        self.dead.for_each_absent(position(range.start)..position(range.end), |at| {
            visit(at, blocks.as_ref().map_or_else(|| in_memory[at], |blocks| blocks.get(at)));
        });
        Ok(true)
    }

    fn is_alive(&self, &Located { cell, position, .. }: &Located) -> bool {
        // A table that was rebuilt since has other positions.
        let is_same = match &self.table {
            Table::InMemory(cells) => {
                cells.get(position).is_some_and(|it| it.offset == cell.offset)
            }
            Table::Unread | Table::OnDisk(..) => true,
        };
        is_same && !self.dead.contains(position)
    }

    fn mark_dead(&mut self, located: &Located) {
        let Located { cell, position, .. } = *located;
        if self.is_alive(located) {
            self.dead.set(position, true);
            self.unreadable.set(position, false);
            self.live_bytes = self.live_bytes.saturating_sub(cell.stored_bytes());
            self.dead_bytes += cell.stored_bytes();
        }
    }
}

impl Bits {
    fn contains(&self, position: usize) -> bool {
        self.0.get(position / 64).is_some_and(|word| word >> (position % 64) & 1 == 1)
    }

    /// A word at a time: a test of each bit would be mispredicted half of the time.
    fn for_each_absent(&self, positions: Range<usize>, mut visit: impl FnMut(usize)) {
        for word in positions.start / 64..positions.end.div_ceil(64) {
            let from_start = u64::MAX << positions.start.saturating_sub(word * 64);
            let mut absent = !self.0.get(word).unwrap_or(&0) & from_start;
            while let position = word * 64 + absent.trailing_zeros() as usize
                && position < positions.end.min(word * 64 + 64)
            {
                visit(position);
                absent &= absent - 1;
            }
        }
    }

    fn is_empty(&self) -> bool {
        self.0.iter().all(|&word| word == 0)
    }

    fn set(&mut self, position: usize, is_in: bool) {
        if self.contains(position) != is_in {
            self.0.resize(self.0.len().max(position / 64 + 1), 0);
            self.0[position / 64] ^= 1 << (position % 64);
        }
    }
}

impl Located {
    pub fn mark_dead(&self) {
        self.source.file.state.write().mark_dead(self);
    }

    pub fn is_alive(&self) -> bool {
        self.source.file.state.read().is_alive(self)
    }

    pub fn mark_unreadable(&self, is_unreadable: bool) {
        if is_unreadable != self.is_unreadable {
            let mut state = self.source.file.state.write();
            if state.is_alive(self) {
                state.unreadable.set(self.position, is_unreadable);
            }
        }
    }
}

impl Folder {
    /// None if someone else has deleted it, which is damage for a release to find.
    pub fn open(
        &self,
        name: Name,
        id: FileId,
        object: Option<&Arc<Object>>,
    ) -> Result<Option<Arc<dyn File>>> {
        if let Some(handle) = self.handles.lock().get(&id) {
            return Ok(Some(handle.clone()));
        }
        match self.disk.open(&name_on_disk(name, object)) {
            Ok(handle) => {
                let handle = object.map_or(handle.clone(), |it| it.with_stub(handle));
                let (files_max, mut handles) = (self.disk.cached_files_max(), self.handles.lock());
                handles.put(id, handle.clone());
                while handles.len() > files_max {
                    handles.pop_lru();
                }
                Ok(Some(handle))
            }
            Err(error) => Ok(unless_missing(Err(error)).map(|()| None)?),
        }
    }

    fn delete(&self, name: Name, object: Option<&Arc<Object>>) -> io::Result<()> {
        // An old file may have records in the clear, which must not live on in a recycled one.
        let is_spare = !name.is_old && object.is_none() && self.recycles.load(Ordering::Relaxed);
        let delete = if is_spare { Disk::retire } else { Disk::remove };
        unless_missing(delete(&*self.disk, &name_on_disk(name, object)))
    }
}

pub(crate) fn name_on_disk(name: Name, object: Option<&Arc<Object>>) -> String {
    object.map_or_else(|| name.to_string(), |it| it.stub.name_for(name))
}

/// For a caller that drops nothing on the word of the answer: a table that cannot be read lists no copy.
pub(crate) fn or_no_copies(located: Result<Option<Vec<Located>>>) -> Result<Option<Vec<Located>>> {
    match located {
        Err(Error::Unreadable(_)) => Ok(Some(Vec::new())),
        located => located,
    }
}

fn unless_missing(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
