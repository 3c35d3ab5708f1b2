//! [`Values`] is the folder's list of files. Any thread may read through it while others write.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use lru::LruCache;
use parking_lot::{Mutex, RwLock};
use paxos::{Address, Slot};
use segments::{Disk, Result};

use crate::cold::{FolderId, Object, Stub, Tier};
use crate::file::{Folder, Located, ValueFile, or_no_copies};
use crate::name::{End, Name, check_name};

/// With as much again for the rest of a slot and the table, offsets still fit in 32 bits.
const FILE_BYTES_MAX: u64 = 1 << 30;

#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// A new file is begun once the last has this many bytes, or 1 GiB.
    pub file_bytes: u64,
    /// Stands for whose values these are. Files that were written under another hold nothing.
    pub owner: u64,
}

#[derive(Clone)]
pub struct Values(pub(crate) Arc<Shared>, pub(crate) IfAway);

/// What a read does with a value that lies only in a bucket that is away.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum IfAway {
    Fail,
    Omit,
}

pub(crate) struct Shared {
    pub folder: Folder,
    pub options: Options,
    catalog: RwLock<Catalog>,
    /// Held by a truncation, and by a compaction while it puts its file in place.
    pub restructuring: Mutex<()>,
    next_serial: AtomicU64,
    /// Rises once a new file with a donor's values is in the catalog, before they die in the donor.
    pub donations: AtomicU64,
    pub damaged: Mutex<Vec<Address>>,
    /// A file was closed for its dead values, and the compactor has yet to look at it.
    pub has_new_garbage: AtomicBool,
    /// While compaction is far behind: the size that the files should not pass.
    pub ceiling_bytes: AtomicU64,
    /// See [`Values::withheld_bytes`].
    pub withheld_bytes: AtomicU64,
    /// The most that the file of the running compaction takes.
    pub partial_bytes: AtomicU64,
    /// The values of new slots, since the opening.
    pub committed_bytes: AtomicU64,
}

#[derive(Default)]
struct Catalog {
    /// By first slot.
    closed: Vec<Closed>,
    closed_bytes: u64,
    /// The part of those that lies only in the bucket.
    cold_bytes: u64,
    open: Vec<Arc<ValueFile>>,
}

/// Files that a crash left open or partial, with the names that they were found under.
type Unfinished = Vec<(Arc<ValueFile>, Name)>;

struct Closed {
    file: Arc<ValueFile>,
    end: Slot,
    bytes: u64,
    cold_bytes: u64,
    /// The furthest end of this file and all before it.
    reach: Slot,
}

impl Values {
    /// All that it then holds is durable.
    pub fn open(disk: Arc<dyn Disk>, options: Options) -> Result<Self> {
        segments::replay(&*disk)?;
        let (values, unfinished, superseded) = Self::list(disk, options)?;
        let folder = &values.0.folder;
        if !superseded.is_empty() {
            // A killed process may have left the stub's name unsynced.
            folder.disk.sync_names()?;
            superseded.iter().try_for_each(|name| folder.disk.remove(name))?;
        }
        for (file, name) in &unfinished {
            if name.end == End::Open {
                let handle = folder.disk.open_to_write(&name.to_string())?;
                file.load(folder, &*handle)?;
                file.cut(&*handle, folder.disk.block_bytes())?;
            }
            file.close_at(file.end(), folder)?;
        }
        folder.disk.sync_names()?;
        unfinished.iter().for_each(|(file, _)| values.0.update(file));
        Ok(values)
    }

    /// Reads a folder as [`Values::open`] would leave it, and changes nothing.
    pub fn open_read_only(disk: Arc<dyn Disk>, options: Options) -> Result<Self> {
        let (values, mut unfinished, _) = Self::list(segments::as_replayed(disk)?, options)?;
        unfinished.retain(|(_, name)| name.end == End::Open);
        for (file, name) in &unfinished {
            let folder = &values.0.folder;
            folder.open(*name, file.id, None)?.map(|it| file.load(folder, &*it)).transpose()?;
        }
        unfinished.iter().for_each(|(file, _)| values.0.update(file));
        Ok(values)
    }

    /// For an owner whose answers deny nothing: its reads leave out what lies in a bucket that is
    /// away, and do not fail. [`Values::absent`] still tells such values from lost ones.
    pub fn omitting_away(self) -> Self {
        Self(self.0, IfAway::Omit)
    }

    /// Where the first file on the disk itself begins.
    pub fn first_local_slot(&self) -> Option<Slot> {
        let files = self.0.closed();
        files.iter().find(|it| it.state.read().object.is_none()).map(|it| it.first)
    }

    /// No value lies in this slot or a later one.
    pub fn end(&self) -> Slot {
        let catalog = self.0.catalog.read();
        let closed = catalog.closed.last().map(|it| it.reach);
        catalog.open.iter().map(|file| file.end()).chain(closed).max().unwrap_or_default()
    }

    /// The last slot below `end` at which a closed file begins.
    pub fn last_start_below(&self, end: Slot) -> Option<Slot> {
        let closed = &self.0.catalog.read().closed;
        Some(closed[..closed.partition_point(|it| it.file.first < end)].last()?.file.first)
    }

    /// Of all files, those in [cold](crate::cold) storage too.
    pub fn bytes_on_disk(&self) -> u64 {
        self.0.catalog.read().bytes()
    }

    /// The part of those that lies only in the bucket.
    pub fn cold_bytes(&self) -> u64 {
        self.0.catalog.read().cold_bytes
    }

    /// The part of those that the folder itself holds.
    pub fn local_bytes(&self) -> u64 {
        let catalog = self.0.catalog.read();
        catalog.bytes() - catalog.cold_bytes
    }

    /// Whether writers should wait for the compactor, which is far behind and has work to do. They
    /// then get each byte that it frees, so they never wait for it to catch up altogether.
    pub fn must_wait_for_compaction(&self) -> bool {
        let ceiling = self.0.ceiling_bytes.load(Ordering::Relaxed);
        ceiling < u64::MAX && self.bytes_on_disk() + self.withheld_bytes() > ceiling
    }

    /// A compaction frees its files only at its end. Writers should leave this much of their room
    /// alone, which falls as it goes on. They are then slowed evenly, instead of stopped.
    pub fn withheld_bytes(&self) -> u64 {
        self.0.withheld_bytes.load(Ordering::Relaxed)
    }

    /// What the folder holds besides [`Values::bytes_on_disk`]: a compaction's new file, and the
    /// part of each recycled file that is yet to be written over.
    pub fn unfinished_bytes(&self) -> u64 {
        let unfilled = |file: &Arc<ValueFile>| {
            let state = file.state.read();
            state.recycled_bytes.saturating_sub(state.bytes)
        };
        let unfilled_bytes: u64 = self.0.catalog.read().open.iter().map(unfilled).sum();
        unfilled_bytes + self.0.partial_bytes.load(Ordering::Relaxed)
    }

    /// Durably drops the values of `from` and all later slots, and needs no space. An
    /// [`Appender`](crate::Appender) that has written any must be closed first.
    pub fn truncate(&self, from: Slot) -> Result<()> {
        let _turn = self.0.restructuring.lock();
        let mut files = self.0.overlapping(Address::first_of(from)..Address::END);
        if files.is_empty() {
            return Ok(());
        }
        // From the end, where the catalog is cheapest to change.
        files.sort_by_key(|file| std::cmp::Reverse(file.first));
        for file in files {
            assert!(!self.0.catalog.read().open.iter().any(|it| Arc::ptr_eq(it, &file)));
            if file.first < from {
                // No release would reach these, and the file would never count as empty.
                let cut = file.locate(Address::first_of(from)..Address::END, &self.0.folder);
                or_no_copies(cut)?.iter().flatten().for_each(Located::mark_dead);
            }
            file.close_at(from, &self.0.folder)?;
            self.0.update(&file);
        }
        Ok(self.0.folder.disk.sync_names()?)
    }

    /// Whether the files that are deleted from now on may linger, to be written over as new ones.
    pub fn allow_recycling(&self, is_allowed: bool) {
        self.0.folder.recycles.store(is_allowed, Ordering::Relaxed);
    }

    /// The values whose frames have failed to read back since the last call. They count as absent
    /// until the folder is opened again, they are appended again, or a read that failed succeeds.
    pub fn take_damaged(&self) -> Vec<Address> {
        std::mem::take(&mut self.0.damaged.lock())
    }

    /// With the closed files in its catalog, and the others beside it. Also returns the names of the
    /// files that a stub has superseded.
    fn list(disk: Arc<dyn Disk>, options: Options) -> Result<(Self, Unfinished, Vec<String>)> {
        let names = disk.list()?;
        names.iter().try_for_each(|(name, _)| check_name(name))?;
        let tier = Arc::<Tier>::default();
        tier.requests.lock().has_bucket = (names.iter())
            .any(|(name, _)| FolderId::of_binding(name).is_some() || Stub::parse(name).is_some());
        let stubs = names.iter().filter_map(|(text, bytes)| {
            let (name, stub) = Stub::parse(text)?;
            Some((text, name, stub.length, Some(Object::new(name, stub, *bytes, &tier))))
        });
        let files =
            names.iter().filter_map(|(text, bytes)| Some((text, Name::parse(text)?, *bytes, None)));
        let (mut names, mut superseded, mut cold) = (Vec::new(), Vec::new(), HashSet::new());
        for (text, name, bytes, object) in stubs.chain(files) {
            if cold.contains(&name.id(options.owner)) {
                superseded.push(text.clone());
            } else {
                cold.extend(object.as_ref().map(|_| name.id(options.owner)));
                names.push((name, bytes, object));
            }
        }
        names.sort_by_key(|(name, ..)| (name.first, name.serial));
        let shared = Arc::new(Shared {
            folder: Folder {
                disk,
                handles: Mutex::new(LruCache::unbounded()),
                recycles: true.into(),
                has_missed_deaths: false.into(),
                tier,
            },
            options: Options { file_bytes: options.file_bytes.min(FILE_BYTES_MAX), ..options },
            catalog: RwLock::default(),
            restructuring: Mutex::default(),
            next_serial: names.iter().map(|(name, ..)| name.serial + 1).max().unwrap_or(0).into(),
            donations: 0.into(),
            damaged: Mutex::default(),
            has_new_garbage: false.into(),
            ceiling_bytes: u64::MAX.into(),
            withheld_bytes: 0.into(),
            partial_bytes: 0.into(),
            committed_bytes: 0.into(),
        });
        let values = Self(shared, IfAway::Fail);
        let files = names.into_iter().map(|(name, bytes, object)| {
            let file = ValueFile::new(name, options.owner, bytes);
            file.state.write().object = object;
            (file, name)
        });
        let (found, unfinished): (Vec<_>, Vec<_>) =
            files.partition(|(_, name)| matches!(name.end, End::At(_)));
        found.iter().for_each(|(file, _)| values.0.update(file));
        Ok((values, unfinished, superseded))
    }
}

impl Catalog {
    fn bytes(&self) -> u64 {
        self.closed_bytes + self.open.iter().map(|file| file.state.read().bytes).sum::<u64>()
    }
}

impl Shared {
    pub fn take_serial(&self) -> u64 {
        self.next_serial.fetch_add(1, Ordering::Relaxed)
    }

    /// By first slot.
    pub fn closed(&self) -> Vec<Arc<ValueFile>> {
        self.catalog.read().closed.iter().map(|it| it.file.clone()).collect()
    }

    /// The files that may hold an address in `range`, the newest first.
    pub fn overlapping(&self, range: Range<Address>) -> Vec<Arc<ValueFile>> {
        let catalog = self.catalog.read();
        let begins_before = |file: &ValueFile| Address::first_of(file.first) < range.end;
        let end = catalog.closed.partition_point(|it| begins_before(&it.file));
        let first = catalog.closed[..end].partition_point(|it| it.reach <= range.start.slot);
        let files = catalog.closed[first..end].iter().map(|it| &it.file).chain(&catalog.open);
        let mut files = Vec::from_iter(files.filter(|file| begins_before(file)).cloned());
        drop(catalog);
        files.retain(|file| file.end() > range.start.slot.max(file.first));
        files.sort_by_key(|file| std::cmp::Reverse(file.serial()));
        files
    }

    /// The first slot above `slot` at which a file begins.
    pub fn next_start(&self, slot: Slot) -> Slot {
        let catalog = self.catalog.read();
        let next = catalog.closed.partition_point(|it| it.file.first <= slot);
        let files = catalog.closed.get(next).map(|it| &it.file).into_iter().chain(&catalog.open);
        files.map(|file| file.first).filter(|&first| first > slot).min().unwrap_or(Slot::LIMIT)
    }

    pub fn add_open(&self, file: Arc<ValueFile>) {
        self.catalog.write().open.push(file);
    }

    /// Takes note that `file` has been closed, truncated, moved or deleted.
    pub fn update(&self, file: &Arc<ValueFile>) {
        let Catalog { closed, closed_bytes, cold_bytes: all_cold_bytes, open } =
            &mut *self.catalog.write();
        open.retain(|it| !Arc::ptr_eq(it, file));
        let from = closed.partition_point(|it| it.file.first < file.first);
        let same_first = closed[from..].iter().take_while(|it| it.file.first == file.first);
        let at = from + same_first.take_while(|it| !Arc::ptr_eq(&it.file, file)).count();
        if closed.get(at).is_some_and(|it| Arc::ptr_eq(&it.file, file)) {
            let former = closed.remove(at);
            *closed_bytes -= former.bytes;
            *all_cold_bytes -= former.cold_bytes;
        }
        let state = file.state.read();
        if state.name.is_some() {
            let (file, end, bytes) = (file.clone(), state.end, state.bytes);
            let cold_bytes = state.object.as_ref().map_or(0, |it| it.cold_bytes());
            closed.insert(at, Closed { file, end, bytes, cold_bytes, reach: Slot(0) });
            *closed_bytes += bytes;
            *all_cold_bytes += cold_bytes;
        }
        // Files seldom overlap, so this ends after one or two.
        let mut reach = closed[..at].last().map_or(Slot(0), |it| it.reach);
        for later in &mut closed[at..] {
            reach = reach.max(later.end);
            if std::mem::replace(&mut later.reach, reach) == reach {
                break;
            }
        }
    }
}
