//! The [`Mover`] takes files to the bucket and back, and deletes the objects that no stub names.
//! It holds no lock while it waits for the bucket, and a crash may interrupt any of its steps.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use paxos::{Address, Slot};
use segments::{Error, Unreadable};

use super::object::EXTENSION;
use super::tier::{PROBE, PROBE_BYTES, Remote};
use super::{Bucket, FolderId, Object, REQUESTS_AT_ONCE, Stub, Sweep, side_by_side};
use crate::Values;
use crate::file::{Located, ValueFile, name_on_disk, or_no_copies};
use crate::format::{self, Trailer};
use crate::name::{End, Name};

/// Bounds memory, unless a single file is larger.
const UPLOADS_BYTES_MAX: u64 = 256 << 20;

/// An object is read back in parts of this size.
const PART_BYTES: usize = 8 << 20;

/// A commit waits at the disk behind whatever was asked of it before.
const PIECE_BYTES: usize = 1 << 20;

/// Only one may work on a folder.
pub struct Mover {
    values: Values,
    remote: Remote,
    /// Each object that it has put or that a stub has named, with its length.
    stored: BTreeMap<String, (Weak<Object>, u64)>,
    /// One after a fault, so that a thin link still gets a file through in time.
    uploads: usize,
    /// Those that a check has covered, and the objects that must go before they are done.
    sweeps: (Vec<Sweep>, Vec<String>),
}

/// Nothing is lost by either, and the step may be tried again.
#[derive(Debug, thiserror::Error)]
pub enum Fault {
    #[error("{0}")]
    Bucket(io::Error),
    /// Unless the disk is only full, the node must stop.
    #[error(transparent)]
    Disk(#[from] Error),
}

/// A file's object, before it has a stub.
struct Upload {
    file: Arc<ValueFile>,
    name: String,
    stub: Stub,
    trailer: Trailer,
    bytes: Bytes,
}

impl Values {
    /// Lets reads reach the objects of `folder`. It changes nothing in the bucket.
    pub fn read_from(&self, bucket: Arc<dyn Bucket>, folder: FolderId) {
        self.0.folder.tier.attach(Remote { bucket, folder });
        self.0.folder.tier.set_reachable(true);
    }

    /// The bucket counts as away until a [`Mover::check`] has reached it.
    pub fn mover(&self, bucket: Arc<dyn Bucket>, folder: FolderId) -> Mover {
        let remote = Remote { bucket, folder };
        self.0.folder.tier.attach(remote.clone());
        self.0.folder.tier.set_reachable(false);
        self.0.folder.tier.requests.lock().has_bucket = true;
        let entry =
            |(_, it): (_, Arc<Object>)| (it.name.clone(), (Arc::downgrade(&it), it.stub.length));
        let stored = self.cold_files().map(entry).collect();
        Mover { values: self.clone(), remote, stored, uploads: 1, sweeps: Default::default() }
    }

    pub fn has_cold_files(&self) -> bool {
        self.cold_files().next().is_some()
    }

    pub fn is_bucket_away(&self) -> bool {
        self.0.folder.tier.is_away()
    }

    fn cold_files(&self) -> impl DoubleEndedIterator<Item = (Arc<ValueFile>, Arc<Object>)> {
        self.0.closed().into_iter().filter_map(|file| {
            let object = file.state.read().object.clone()?;
            Some((file, object))
        })
    }
}

impl Mover {
    /// Of its objects, those that wait to be deleted included.
    pub fn stored_bytes(&self) -> u64 {
        self.stored.values().map(|(_, length)| length).sum()
    }

    /// Returns whether the bucket is as the last [`Mover::check`] left it, as far as one read shows.
    pub fn probe(&self) -> Result<bool, Fault> {
        let (tier, probed) = (&self.values.0.folder.tier, self.remote.probe());
        let has_probe = probed.inspect_err(|_| tier.set_reachable(false)).map_err(Fault::Bucket)?;
        Ok(has_probe && !tier.is_away())
    }

    /// Whether a [`Sweep`] waits for a check that deletes what no stub names.
    pub fn is_check_requested(&self) -> bool {
        self.values.0.folder.tier.requests.lock().sweeps.len() > self.sweeps.0.len()
    }

    /// Holds the stubs against a listing of the bucket. Values whose object is missing count as
    /// absent from now on, and `lost` is told their slots.
    ///
    /// With `sweeps_up_to`, it also deletes what no stub names: of this folder, and of other folders
    /// of that generation or an earlier one. The node must be whole, and those must have left.
    pub fn check(
        &mut self,
        sweeps_up_to: Option<u32>,
        mut lost: impl FnMut(Range<Slot>),
    ) -> Result<(), Fault> {
        let (Remote { bucket, folder: own }, folder) = (&self.remote, &self.values.0.folder);
        let requested = folder.tier.requests.lock().sweeps.clone();
        let listed = self.remote.probe().and_then(|_| bucket.list(""));
        folder.tier.set_reachable(listed.is_ok());
        let listed = BTreeMap::from_iter(listed.map_err(Fault::Bucket)?);
        for (file, object) in self.values.cold_files() {
            if listed.get(&self.remote.key(&object.name)) != Some(&object.stub.length) {
                let unnoted = |_, is_unreadable: bool| !is_unreadable;
                let copies = or_no_copies(file.locate_if(all(), folder, unnoted))?;
                let copies = copies.unwrap_or_default();
                copies.iter().for_each(|copy| copy.mark_unreadable(true));
                if let Some((first, last)) = copies.first().zip(copies.last()) {
                    lost(first.cell.address.slot..last.cell.address.slot + 1);
                }
            }
        }
        if !listed.contains_key(&self.remote.key(PROBE)) {
            bucket.put(&self.remote.key(PROBE), PROBE_BYTES.into()).map_err(Fault::Bucket)?;
        }
        let is_stray = |key: &&String| {
            let Some((id, name)) = key.split_once('/') else { return false };
            match FolderId::parse(id).filter(|id| Some(id.generation) <= sweeps_up_to) {
                Some(id) if id == *own => {
                    name.ends_with(EXTENSION) && !self.stored.contains_key(name)
                }
                Some(_) => name.ends_with(EXTENSION) || name == PROBE,
                None => false,
            }
        };
        let mut strays = listed.keys().filter(is_stray);
        strays.try_for_each(|key| bucket.delete(key)).map_err(Fault::Bucket)?;
        if sweeps_up_to.is_some() && !requested.is_empty() {
            let named = BTreeSet::from_iter(self.values.cold_files().map(|it| it.1.name.clone()));
            let unnamed = self.stored.keys().filter(|it| !named.contains(*it));
            self.sweeps = (requested, unnamed.cloned().collect());
        }
        Ok(())
    }

    /// Deletes the objects whose stubs are gone, and which nobody is reading.
    pub fn sweep(&mut self) -> Result<(), Fault> {
        let unused = self.stored.iter().filter(|(_, (object, _))| object.strong_count() == 0);
        let unused = Vec::from_iter(unused.map(|(name, _)| name.clone()));
        if !unused.is_empty() {
            // Whoever removes a stub has this lock until it is gone.
            drop(self.values.0.restructuring.lock());
            self.values.0.folder.disk.sync_names().map_err(Error::from)?;
        }
        for names in unused.chunks(REQUESTS_AT_ONCE) {
            let remote = &self.remote;
            let results = side_by_side(names, |name| remote.bucket.delete(&remote.key(name)));
            for (name, _) in names.iter().zip(&results).filter(|(_, result)| result.is_ok()) {
                self.stored.remove(name);
            }
            io::Result::<()>::from_iter(results).map_err(Fault::Bucket)?;
        }
        let (sweeps, unnamed) = &mut self.sweeps;
        if !sweeps.is_empty() && !unnamed.iter().any(|it| self.stored.contains_key(it)) {
            sweeps.drain(..).for_each(|it| it.finish());
            self.values.0.folder.tier.requests.lock().sweeps.retain(|it| !it.is_done());
        }
        Ok(())
    }

    /// Deletes all that this folder has in the bucket. It must have no cold file, and be swept.
    pub fn leave(&mut self) -> Result<(), Fault> {
        assert!(self.stored.is_empty() && !self.values.has_cold_files());
        let Remote { bucket, folder } = &self.remote;
        let listed = bucket.list(&folder.to_string()).map_err(Fault::Bucket)?;
        listed.iter().try_for_each(|(key, _)| bucket.delete(key)).map_err(Fault::Bucket)
    }

    /// Moves a few of the oldest files that end by `below`, if values would otherwise take more than
    /// `hot_bytes` of the disk once another file is full. Returns whether it moved any.
    pub fn offload(&mut self, below: Slot, hot_bytes: u64) -> Result<bool, Fault> {
        let uploads = self.prepare_uploads(below, hot_bytes)?;
        for Upload { name, stub, .. } in &uploads {
            self.stored.insert(name.clone(), (Weak::new(), stub.length));
        }
        let results = side_by_side(&uploads, |upload| put_and_confirm(&self.remote, upload));
        for (upload, _) in uploads.iter().zip(&results).filter(|(_, result)| result.is_ok()) {
            self.switch_to_object(upload)?;
        }
        let result = io::Result::from_iter(results).map(|()| !uploads.is_empty());
        self.uploads =
            if result.is_ok() { (2 * uploads.len()).clamp(1, REQUESTS_AT_ONCE) } else { 1 };
        result.map_err(Fault::Bucket)
    }

    /// Brings back the newest file that can be read and fits in `room_bytes`. Returns whether there was one.
    pub fn recall(&mut self, room_bytes: u64) -> Result<bool, Fault> {
        let is_due = |(file, object): &(Arc<ValueFile>, Arc<Object>)| {
            let state = file.state.read();
            state.live_bytes > 0 && !state.is_pinned() && object.stub.length <= room_bytes
        };
        let Some((file, object)) = self.values.cold_files().rev().find(is_due) else {
            return Ok(false);
        };
        let copies = or_no_copies(file.locate(all(), &self.values.0.folder))?.unwrap_or_default();
        let fetched = self.remote.get(&object.name, 0..object.stub.length);
        let is_intact = |bytes: &Bytes, Located { cell, .. }: &Located| {
            bytes.get(cell.offset as usize..).and_then(|it| cell.payload(it, file.id)).is_some()
        };
        match fetched {
            Ok(bytes) if !copies.is_empty() && copies.iter().all(|it| is_intact(&bytes, it)) => {
                self.switch(&file, &bytes, None)?;
                Ok(true)
            }
            fetched => {
                // That notes what is really damaged, and has it repaired.
                self.values.read_once(&copies);
                let wrong = || io::Error::other("an object came back with other bytes");
                Err(Fault::Bucket(fetched.err().unwrap_or_else(wrong)))
            }
        }
    }

    fn prepare_uploads(&self, below: Slot, hot_bytes: u64) -> Result<Vec<Upload>, Error> {
        let (values, mut uploads, mut bytes) = (&self.values, Vec::new(), 0);
        let expected_bytes =
            values.local_bytes() + values.unfinished_bytes() + values.0.options.file_bytes;
        let excess_bytes = expected_bytes.saturating_sub(hot_bytes).min(UPLOADS_BYTES_MAX);
        let files = if excess_bytes > 0 { values.0.closed() } else { Vec::new() };
        for file in files.iter().filter(|file| file.end() <= below) {
            if bytes >= excess_bytes || uploads.len() == self.uploads {
                break;
            }
            match self.prepare_upload(file) {
                // It stays until its values have been repaired, or can be read again.
                Ok(None) | Err(Error::Unreadable(_)) => {}
                Ok(Some(upload)) => {
                    bytes += upload.stub.length;
                    uploads.push(upload);
                }
                Err(error) => return Err(error),
            }
        }
        Ok(uploads)
    }

    fn prepare_upload(&self, file: &Arc<ValueFile>) -> Result<Option<Upload>, Error> {
        let (folder, state) = (&self.values.0.folder, file.state.read());
        let is_due = state.object.is_none() && state.live_bytes > 0 && !state.is_pinned();
        // A file of version 2 may have records in the clear.
        let Some(name) = state.name.filter(|name| is_due && !name.is_old) else { return Ok(None) };
        drop(state);
        let copies = file.locate(all(), folder)?.unwrap_or_default();
        let Some(handle) = copies.first().map(|it| &*it.source.handle) else { return Ok(None) };
        let Some((offset, cells)) = file.whole_table(folder, handle)? else { return Ok(None) };
        // Also a file that a crash has closed gets a table, and a recycled one loses its padding.
        let (trailer, table) =
            format::encode_table(&cells, file.id, offset, 0, folder.disk.block_bytes());
        let mut bytes = Vec::with_capacity(offset as usize + table.len());
        for start in (0..offset as usize).step_by(PIECE_BYTES) {
            let length = PIECE_BYTES.min(offset as usize - start);
            let piece = handle.read_from_device(start as u64, length);
            let piece = piece.inspect_err(|_| drop(self.values.read_once(&copies)))?;
            if piece.len() < length {
                return Err(Unreadable(io::ErrorKind::UnexpectedEof.into()).into());
            }
            bytes.extend_from_slice(&piece);
        }
        bytes.extend_from_slice(&table);
        let stub = Stub { length: bytes.len() as u64, nonce: folder.disk.random()? };
        let (file, name) = (file.clone(), stub.object_name(name));
        Ok(Some(Upload { file, name, stub, trailer, bytes: bytes.into() }))
    }

    fn switch_to_object(&mut self, upload: &Upload) -> Result<(), Error> {
        let (Upload { file, stub, trailer, bytes, .. }, folder) = (upload, &self.values.0.folder);
        let Some(name) = file.state.read().name else { return Ok(()) };
        let block_bytes = folder.disk.block_bytes();
        let tail = &bytes[trailer.place_of(0..0).start as usize / block_bytes * block_bytes..];
        let object = Object::new(name, *stub, tail.len() as u64, &folder.tier);
        self.stored.insert(object.name.clone(), (Arc::downgrade(&object), stub.length));
        self.switch(file, tail, Some((object, *trailer)))
    }

    /// Puts `blocks` in the place of what the disk has of `file`: a stub for `object`, or else the
    /// whole file. The new one is durable before the old one goes.
    fn switch(
        &self,
        file: &Arc<ValueFile>,
        blocks: &[u8],
        object: Option<(Arc<Object>, Trailer)>,
    ) -> Result<(), Error> {
        let (shared, disk) = (&*self.values.0, &*self.values.0.folder.disk);
        let is_stopped = shared.folder.tier.is_stopped.lock();
        let Some(name) = file.state.read().name.filter(|_| !*is_stopped) else { return Ok(()) };
        let partial = Name { end: End::Partial, ..name }.to_string();
        let give_up = |error| Error::from(disk.remove(&partial).err().unwrap_or(error));
        let handle = disk.open_to_write(&partial)?;
        let mut pieces = (0..).step_by(PIECE_BYTES).zip(blocks.chunks(PIECE_BYTES));
        let written = pieces.try_for_each(|(at, piece)| handle.write_at(at, piece));
        written.and_then(|()| handle.sync()).map_err(give_up)?;

        let _turn = shared.restructuring.lock();
        let Some(name) = file.state.read().name else { return Ok(disk.remove(&partial)?) };
        let new_name = name_on_disk(name, object.as_ref().map(|(object, _)| object));
        disk.rename(&partial, &new_name).map_err(give_up)?;
        // With both on the disk the node must not go on, even if the disk is only full.
        disk.sync_names().map_err(Error::Io)?;
        let switched = file.switch_to(object, &shared.folder);
        shared.update(file);
        switched.and_then(|()| disk.sync_names()).map_err(Error::Io)
    }
}

fn put_and_confirm(remote: &Remote, Upload { name, bytes, .. }: &Upload) -> io::Result<()> {
    remote.bucket.put(&remote.key(name), bytes.clone())?;
    for (start, part) in (0..).step_by(PART_BYTES).zip(bytes.chunks(PART_BYTES)) {
        if remote.get(name, start..start + part.len() as u64)? != part {
            return Err(io::Error::other("an object came back with other bytes"));
        }
    }
    Ok(())
}

fn all() -> Range<Address> {
    Address::default()..Address::END
}
