//! [`MemoryDisk`] misbehaves in every way that the log claims to survive, repeatably from a seed.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, RngExt, SeedableRng};

use super::{Disk, File};
use crate::Unreadable;

/// Smaller than an entry's header, so that tears fall everywhere.
const BLOCK_BYTES: usize = 16;

/// What [`Disk::free_bytes`] starts from, unless told otherwise.
const CAPACITY_BYTES: u64 = 1 << 50;

#[derive(Default)]
pub struct MemoryDisk(Arc<Mutex<Folder>>);

type Names = BTreeMap<String, Inode>;
type Inode = Arc<Mutex<Contents>>;

#[derive(Default)]
struct Folder {
    names: Names,
    /// What would take back each unsynced change of names, oldest first.
    undo: Vec<Undo>,
    capacity_bytes: Option<u64>,
    /// The last files retired. As on a real disk, they are renamed into new ones, so a crash can bring
    /// one back under its former name with the new bytes in it.
    spares: Vec<Inode>,
    /// Of the next random number.
    seed: u64,
    is_cached: bool,
    fail_next_sync: bool,
    changes_until_power_cut: Option<u32>,
    syncs: u64,
    reads: u64,
    /// By their numbers.
    failing_reads: Range<u64>,
}

#[derive(Clone)]
enum Undo {
    Create { name: String, inode: Inode },
    Rename { from: String, to: String, inode: Inode },
    Remove { name: String, inode: Inode },
}

#[derive(Clone, Default)]
struct Contents {
    bytes: Vec<u8>,
    synced_length: usize,
    /// Where each unsynced write went, and the bytes that it replaced, oldest first.
    unsynced: Vec<(Range<usize>, Vec<u8>)>,
    /// All that it held before a shortening that is not yet synced.
    uncut: Option<Vec<u8>>,
    /// No read of this byte succeeds until it is written again.
    bad_byte: Option<usize>,
    /// This one is wrong on the device, and right in the cache.
    hidden_rot: Option<usize>,
}

struct MemoryFile {
    folder: Arc<Mutex<Folder>>,
    inode: Inode,
}

impl MemoryDisk {
    pub fn new() -> Self {
        Self::default()
    }

    /// Disks with one seed draw the same salts. That of [`MemoryDisk::new`] is 0.
    pub fn with_seed(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(Folder { seed, ..Folder::default() })))
    }

    /// Whether its files say that they are [cached](File::is_cached). Writers then take another path.
    pub fn set_cached(&self, is_cached: bool) {
        self.0.lock().is_cached = is_cached;
    }

    /// Loses power and regains it. Each unsynced block and change of names may survive or not,
    /// in any order, and a block may be garbled. Whatever had the disk open must not be used again.
    pub fn crash(&self, rng: &mut impl Rng) {
        let folder = &mut *self.0.lock();
        folder.changes_until_power_cut = None;
        folder.spares.clear();
        let survival = [0.0, 0.5, 0.9, 1.0][rng.random_range(0..4)];
        while let Some(undo) = folder.undo.pop() {
            if !rng.random_bool(survival) {
                undo.apply(&mut folder.names);
            }
        }
        for inode in folder.names.values() {
            inode.lock().tear(survival, rng);
        }
    }

    /// A backup: a separate disk on which all that this one shows is durable.
    pub fn fork(&self) -> Self {
        let folder = self.0.lock();
        let copy = |(name, inode): (&String, &Inode)| {
            let bytes = inode.lock().bytes.clone();
            let contents = Contents { synced_length: bytes.len(), bytes, ..Contents::default() };
            (name.clone(), Arc::new(Mutex::new(contents)))
        };
        let names = folder.names.iter().map(copy).collect();
        let Folder { capacity_bytes, seed, .. } = *folder;
        Self(Arc::new(Mutex::new(Folder { names, capacity_bytes, seed, ..Folder::default() })))
    }

    /// A separate disk with the least that a loss of power now could leave of this one.
    pub fn fork_synced(&self) -> Self {
        let folder = self.0.lock();
        let mut names = folder.names.clone();
        folder.undo.iter().rev().for_each(|undo| undo.clone().apply(&mut names));
        for inode in names.values_mut() {
            let mut contents = inode.lock().clone();
            contents.lose_unsynced();
            *inode = Arc::new(Mutex::new(contents));
        }
        Self(Arc::new(Mutex::new(Folder { names, seed: folder.seed, ..Folder::default() })))
    }

    /// Flips one stored bit, if there is one.
    pub fn rot(&self, rng: &mut impl Rng) {
        let folder = self.0.lock();
        let mut offset = rng.random_range(0..folder.used_bytes().max(1)) as usize;
        for inode in folder.names.values() {
            let bytes = &mut inode.lock().bytes;
            match bytes.get_mut(offset) {
                Some(byte) => return *byte ^= 1 << rng.random_range(0..8),
                None => offset -= bytes.len(),
            }
        }
    }

    /// Changes a file behind its owner's back.
    pub fn edit(&self, name: &str, edit: impl FnOnce(&mut Vec<u8>)) {
        let folder = self.0.lock();
        let contents = &mut *folder.names[name].lock();
        edit(&mut contents.bytes);
        contents.mark_synced();
    }

    /// The next sync of a file fails, and loses the writes that it should have saved.
    pub fn fail_next_sync(&self) {
        self.0.lock().fail_next_sync = true;
    }

    /// Fails these reads, where the next one is number 0.
    pub fn fail_reads(&self, reads: Range<u64>) {
        let folder = &mut *self.0.lock();
        folder.failing_reads = folder.reads + reads.start..folder.reads.saturating_add(reads.end);
    }

    /// Gives a file a bad sector, which a write mends.
    pub fn break_sector(&self, name: &str, offset: usize) {
        self.0.lock().names[name].lock().bad_byte = Some(offset);
    }

    /// Flips a bit that only [`File::read_from_device`] shows.
    pub fn rot_beneath_cache(&self, name: &str, offset: usize) {
        self.0.lock().names[name].lock().hidden_rot = Some(offset);
    }

    /// How often a file has been read.
    pub fn reads(&self) -> u64 {
        self.0.lock().reads
    }

    /// Lets so many more writes, syncs and changes of names through, and fails the rest until
    /// [`MemoryDisk::crash`]. This is how to crash in the middle of an operation.
    pub fn cut_power_after(&self, changes: u32) {
        self.0.lock().changes_until_power_cut = Some(changes);
    }

    pub fn set_capacity(&self, capacity_bytes: u64) {
        self.0.lock().capacity_bytes = Some(capacity_bytes);
    }

    /// How often a file has been synced.
    pub fn syncs(&self) -> u64 {
        self.0.lock().syncs
    }

    fn file(&self, inode: Inode) -> Arc<dyn File> {
        Arc::new(MemoryFile { folder: self.0.clone(), inode })
    }
}

impl Disk for MemoryDisk {
    fn block_bytes(&self) -> usize {
        BLOCK_BYTES
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(self.0.lock().free_bytes())
    }

    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        let names = &self.0.lock().names;
        Ok(names.iter().map(|(name, it)| (name.clone(), it.lock().bytes.len() as u64)).collect())
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.file(self.0.lock().names.get(name).ok_or(ErrorKind::NotFound)?.clone()))
    }

    fn open_to_write(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let mut folder = self.0.lock();
        folder.spend_change()?;
        if let Some(inode) = folder.names.get(name) {
            inode.lock().mark_synced();
            return Ok(self.file(inode.clone()));
        }
        let inode = Inode::default();
        folder.names.insert(name.into(), inode.clone());
        folder.undo.push(Undo::Create { name: name.into(), inode: inode.clone() });
        Ok(self.file(inode))
    }

    fn create(&self, name: &str, _bytes: u64) -> io::Result<Arc<dyn File>> {
        let mut folder = self.0.lock();
        // Besides the list, only unsynced changes of names may refer to it: a reader keeps it from being reused.
        let is_alone = |inode: &Inode| {
            let undone = folder.undo.iter().filter(|undo| Arc::ptr_eq(undo.inode(), inode));
            Arc::strong_count(inode) == 1 + undone.count()
        };
        let Some(at) =
            folder.spares.iter().position(is_alone).filter(|_| folder.capacity_bytes.is_none())
        else {
            drop(folder);
            return self.open_to_write(name);
        };
        folder.spend_change()?;
        let inode = folder.spares.remove(at);
        inode.lock().mark_synced();
        folder.names.insert(name.into(), inode.clone());
        folder.undo.push(Undo::Create { name: name.into(), inode: inode.clone() });
        Ok(self.file(inode))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut folder = self.0.lock();
        folder.spend_change()?;
        let inode = folder.names.remove(from).ok_or(ErrorKind::NotFound)?;
        let replaced = folder.names.insert(to.into(), inode.clone());
        assert!(replaced.is_none(), "renaming over a file is not modelled");
        folder.undo.push(Undo::Rename { from: from.into(), to: to.into(), inode });
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut folder = self.0.lock();
        folder.spend_change()?;
        let inode = folder.names.remove(name).ok_or(ErrorKind::NotFound)?;
        folder.undo.push(Undo::Remove { name: name.into(), inode });
        Ok(())
    }

    fn retire(&self, name: &str) -> io::Result<()> {
        let inode = self.0.lock().names.get(name).ok_or(ErrorKind::NotFound)?.clone();
        self.remove(name)?;
        let spares = &mut self.0.lock().spares;
        spares.push(inode);
        spares.drain(..spares.len().saturating_sub(6));
        Ok(())
    }

    fn random(&self) -> io::Result<u64> {
        let folder = &mut *self.0.lock();
        folder.seed = Xoshiro256PlusPlus::seed_from_u64(folder.seed).next_u64();
        Ok(folder.seed)
    }

    fn sync_names(&self) -> io::Result<()> {
        let mut folder = self.0.lock();
        folder.spend_change()?;
        folder.undo.clear();
        Ok(())
    }
}

impl File for MemoryFile {
    fn length(&self) -> io::Result<u64> {
        Ok(self.inode.lock().bytes.len() as u64)
    }

    fn read_at(&self, offset: u64, length: usize) -> Result<Vec<u8>, Unreadable> {
        let (mut folder, contents) = (self.folder.lock(), self.inode.lock());
        let place = offset as usize..(offset as usize).saturating_add(length);
        let fails = folder.failing_reads.contains(&folder.reads)
            || contents.bad_byte.is_some_and(|it| place.contains(&it));
        folder.reads += 1;
        if fails {
            return Err(io::Error::other("simulated failure of a read").into());
        }
        let rest = contents.bytes.get(offset as usize..).unwrap_or_default();
        Ok(rest[..length.min(rest.len())].to_vec())
    }

    fn read_from_device(&self, offset: u64, length: usize) -> Result<Vec<u8>, Unreadable> {
        let mut bytes = self.read_at(offset, length)?;
        let rot = self.inode.lock().hidden_rot.and_then(|at| at.checked_sub(offset as usize));
        if let Some(byte) = rot.and_then(|at| bytes.get_mut(at)) {
            *byte ^= 1;
        }
        Ok(bytes)
    }

    fn uncache(&self, _offset: u64, _length: usize) {}

    fn write_at(&self, offset: u64, blocks: &[u8]) -> io::Result<()> {
        let place = offset as usize..offset as usize + blocks.len();
        assert!(place.start.is_multiple_of(BLOCK_BYTES) && place.end.is_multiple_of(BLOCK_BYTES));
        let mut folder = self.folder.lock();
        folder.spend_change()?;
        let growth = place.end.saturating_sub(self.inode.lock().bytes.len());
        if folder.capacity_bytes.is_some() && growth as u64 > folder.free_bytes() {
            return Err(ErrorKind::StorageFull.into());
        }
        let contents = &mut *self.inode.lock();
        let old_length = contents.bytes.len();
        contents.bytes.resize(old_length + growth, 0);
        let replaced = contents.bytes[place.start..old_length.clamp(place.start, place.end)].into();
        contents.bytes[place.clone()].copy_from_slice(blocks);
        contents.bad_byte.take_if(|it| place.contains(it));
        contents.unsynced.push((place, replaced));
        Ok(())
    }

    fn is_cached(&self) -> bool {
        self.folder.lock().is_cached
    }

    fn shorten(&self, length: u64) -> io::Result<()> {
        self.folder.lock().spend_change()?;
        let contents = &mut *self.inode.lock();
        assert!(contents.unsynced.iter().all(|(place, _)| place.end <= length as usize));
        if contents.uncut.is_none() {
            contents.uncut = Some(contents.bytes.clone());
        }
        contents.bytes.truncate(length as usize);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let mut folder = self.folder.lock();
        folder.spend_change()?;
        folder.syncs += 1;
        let mut contents = self.inode.lock();
        if std::mem::take(&mut folder.fail_next_sync) {
            contents.lose_unsynced();
            return Err(io::Error::other("simulated failure of a sync"));
        }
        contents.mark_synced();
        Ok(())
    }
}

impl Folder {
    fn used_bytes(&self) -> u64 {
        self.names.values().map(|inode| inode.lock().bytes.len() as u64).sum()
    }

    fn free_bytes(&self) -> u64 {
        self.capacity_bytes.unwrap_or(CAPACITY_BYTES).saturating_sub(self.used_bytes())
    }

    fn spend_change(&mut self) -> io::Result<()> {
        if let Some(changes) = &mut self.changes_until_power_cut {
            *changes = changes.checked_sub(1).ok_or_else(|| io::Error::other("no power"))?;
        }
        Ok(())
    }
}

impl Undo {
    fn inode(&self) -> &Inode {
        let (Self::Create { inode, .. } | Self::Rename { inode, .. } | Self::Remove { inode, .. }) =
            self;
        inode
    }

    /// Does nothing if a later change, which survived, depends on this one.
    fn apply(self, names: &mut Names) {
        let is = |name: &str, inode| names.get(name).is_some_and(|it| Arc::ptr_eq(it, inode));
        match self {
            Self::Create { name, inode } if is(&name, &inode) => {
                names.remove(&name);
            }
            Self::Rename { from, to, inode } if is(&to, &inode) && !names.contains_key(&from) => {
                names.remove(&to);
                names.insert(from, inode);
            }
            Self::Remove { name, inode } if !names.values().any(|it| Arc::ptr_eq(it, &inode)) => {
                names.entry(name).or_insert(inode);
            }
            _ => {}
        }
    }
}

impl Contents {
    fn mark_synced(&mut self) {
        self.synced_length = self.bytes.len();
        self.unsynced.clear();
        self.uncut = None;
    }

    fn undo_shortening(&mut self) {
        let uncut = self.uncut.take().unwrap_or_default();
        self.bytes.extend(uncut.get(self.bytes.len()..).unwrap_or_default());
    }

    fn lose_unsynced(&mut self) {
        while let Some((place, replaced)) = self.unsynced.pop() {
            self.bytes[place][..replaced.len()].copy_from_slice(&replaced);
        }
        self.undo_shortening();
        self.bytes.truncate(self.synced_length);
    }

    fn tear(&mut self, survival: f64, rng: &mut impl Rng) {
        if survival == 0.0 {
            return self.lose_unsynced();
        }
        while let Some((place, mut replaced)) = self.unsynced.pop() {
            replaced.resize(place.len(), 0);
            let blocks = self.bytes[place].chunks_mut(BLOCK_BYTES);
            for (block, old) in blocks.zip(replaced.chunks(BLOCK_BYTES)) {
                match (rng.random_bool(survival), rng.random()) {
                    (true, _) => {}
                    (false, true) => block.copy_from_slice(old),
                    (false, false) => rng.fill_bytes(block),
                }
            }
        }
        if self.uncut.is_some() && rng.random() {
            self.undo_shortening();
        }
        if self.bytes.len() > self.synced_length && !rng.random_bool(survival) {
            self.bytes.truncate(rng.random_range(self.synced_length..self.bytes.len()));
        }
        self.mark_synced();
    }
}
