//! Puts back what a crash took from the files that a journal covers: on the disk, or only for a reader.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;

use bytes::Bytes;

use super::BYTES_MAX;
use super::record::{self, Part, Record};
use crate::{Disk, File, Result, Unreadable, read_around_bad_sectors};

/// A folder has one. More are from copies that were mixed, or forged to waste a reader's time.
const JOURNALS_MAX: usize = 4;

/// What should lie at some offsets of one file.
type Patches = Vec<(u64, Bytes)>;

/// Durably gives the files all that the journal has for them, and deletes it. This needs no space.
pub fn replay(disk: &dyn Disk) -> Result<()> {
    let names = Vec::from_iter(disk.list()?.into_iter().map(|(name, _)| name));
    if !names.iter().any(|name| record::is_journal(name)) {
        return Ok(());
    }
    names.iter().try_for_each(|name| crate::check_name(name))?;
    // Opening them to write syncs what a killed process left, which a power loss could still take back.
    disk.sync_names()?;
    for (name, patches) in find_patches(disk, &names, Disk::open_to_write)? {
        let file = disk.open_to_write(&name)?;
        for patch in patches {
            write_patch(disk, &*file, &patch)?;
        }
        file.sync()?;
    }
    names.iter().filter(|name| record::is_journal(name)).try_for_each(|name| disk.remove(name))?;
    // Once the files are closed, nothing could tell any more that the last record was torn.
    Ok(disk.sync_names()?)
}

/// The folder as [`replay`] would leave it, for reading only.
pub fn as_replayed(disk: Arc<dyn Disk>) -> Result<Arc<dyn Disk>> {
    let names = Vec::from_iter(disk.list()?.into_iter().map(|(name, _)| name));
    let patches = find_patches(&*disk, &names, Disk::open)?;
    let patches = BTreeMap::from_iter(patches.into_iter().map(|(name, it)| (name, it.into())));
    Ok(if patches.is_empty() { disk } else { Arc::new(PatchedDisk { disk, patches }) })
}

fn find_patches<D: Disk + ?Sized>(
    disk: &D,
    names: &[String],
    open: fn(&D, &str) -> io::Result<Arc<dyn File>>,
) -> Result<BTreeMap<String, Patches>> {
    // A node that is running may rename or delete a file at any moment.
    let open = |name: &str| match open(disk, name) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        file => file.map(Some),
    };
    let mut patches = BTreeMap::<String, Patches>::new();
    let journals = names.iter().filter_map(|name| Some((name, record::salt_of(name)?)));
    for (journal, salt) in journals.take(JOURNALS_MAX) {
        let Some(file) = open(journal)? else { continue };
        let bytes = read_around_bad_sectors(disk, &*file, 0..file.length()?.min(BYTES_MAX))?.into();
        let mut records = Record::scan(&bytes, salt, disk.block_bytes());
        records.sort_by_key(|(record, _)| record.number);
        let files = BTreeMap::from_iter(names.iter().map(|it| (record::file_id(salt, it), it)));

        // Each earlier record was complete before the next was begun.
        if let Some((Record { values: Some(values), is_copied: false, .. }, _)) = records.last()
            && let Some(name) = files.get(&values.file)
            && let Some(file) = open(name)?
            && !holds(disk, &*file, values)?
        {
            records.pop();
        }
        for (Record { entries, values, .. }, bytes) in records {
            for (part, bytes) in [Some(entries), values].into_iter().flatten().zip(bytes) {
                if let Some(&name) = files.get(&part.file).filter(|_| !bytes.is_empty()) {
                    patches.entry(name.clone()).or_default().push((part.place.start.into(), bytes));
                }
            }
        }
    }
    Ok(patches)
}

fn holds(disk: &(impl Disk + ?Sized), file: &dyn File, part: &Part) -> Result<bool> {
    let place = u64::from(part.place.start)..u64::from(part.place.end);
    Ok(place.end <= file.length()? && part.is(&read_around_bad_sectors(disk, file, place)?))
}

/// A block that is right is left alone: the records of its other bytes may have been written over.
fn write_patch(disk: &dyn Disk, file: &dyn File, patch: &(u64, Bytes)) -> Result<()> {
    let block_bytes = disk.block_bytes() as u64;
    let start = patch.0 / block_bytes * block_bytes;
    let end = (patch.0 + patch.1.len() as u64).next_multiple_of(block_bytes);
    let length = end.min(file.length()? / block_bytes * block_bytes).saturating_sub(start) as usize;
    for at in (start..).step_by(block_bytes as usize).take(length / block_bytes as usize) {
        let found = read_around_bad_sectors(disk, file, at..at + block_bytes)?;
        let mut block = found.clone();
        block.resize(block_bytes as usize, 0);
        apply(patch, at, &mut block);
        if block != found {
            file.write_cached(at, &block)?;
        }
    }
    Ok(())
}

/// `bytes` were read at `offset`.
fn apply((at, patch): &(u64, Bytes), offset: u64, bytes: &mut [u8]) {
    let from = patch.get(offset.saturating_sub(*at) as usize..).unwrap_or_default();
    let to = bytes.get_mut(at.saturating_sub(offset) as usize..).unwrap_or_default();
    let length = from.len().min(to.len());
    to[..length].copy_from_slice(&from[..length]);
}

struct PatchedDisk {
    disk: Arc<dyn Disk>,
    patches: BTreeMap<String, Arc<Patches>>,
}

struct PatchedFile {
    file: Arc<dyn File>,
    patches: Arc<Patches>,
}

fn read_only<T>() -> io::Result<T> {
    Err(ErrorKind::ReadOnlyFilesystem.into())
}

impl Disk for PatchedDisk {
    fn block_bytes(&self) -> usize {
        self.disk.block_bytes()
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.disk.free_bytes()
    }

    fn cached_files_max(&self) -> usize {
        self.disk.cached_files_max()
    }

    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        self.disk.list()
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let file = self.disk.open(name)?;
        Ok(match self.patches.get(name) {
            Some(patches) => Arc::new(PatchedFile { file, patches: patches.clone() }),
            None => file,
        })
    }

    fn open_to_write(&self, _: &str) -> io::Result<Arc<dyn File>> {
        read_only()
    }

    fn rename(&self, _: &str, _: &str) -> io::Result<()> {
        read_only()
    }

    fn remove(&self, _: &str) -> io::Result<()> {
        read_only()
    }

    fn sync_names(&self) -> io::Result<()> {
        read_only()
    }
}

impl File for PatchedFile {
    fn length(&self) -> io::Result<u64> {
        self.file.length()
    }

    fn read_at(&self, offset: u64, length: usize) -> Result<Vec<u8>, Unreadable> {
        let mut bytes = self.file.read_at(offset, length)?;
        self.patches.iter().for_each(|patch| apply(patch, offset, &mut bytes));
        Ok(bytes)
    }

    fn uncache(&self, offset: u64, length: usize) {
        self.file.uncache(offset, length);
    }

    fn write_at(&self, _: u64, _: &[u8]) -> io::Result<()> {
        read_only()
    }

    fn shorten(&self, _: u64) -> io::Result<()> {
        read_only()
    }

    fn sync(&self) -> io::Result<()> {
        read_only()
    }
}
