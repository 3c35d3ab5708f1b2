//! The [`Tier`] is a folder's connection to its bucket. It tells a lost object from a bucket that is away.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use segments::Unreadable;

use super::requests::Requests;
use super::{Bucket, FolderId, away, waits};

/// The name of the object that is read to see whether a bucket works.
pub const PROBE: &str = "probe";
pub const PROBE_BYTES: &[u8] = b"blindlog";

/// A bucket takes about as long to send this much as to begin.
const WINDOW_BYTES: u64 = 4 << 20;

/// A compaction takes turns between the files that overlap.
const WINDOWS_MAX: usize = 4;

#[derive(Default)]
pub(crate) struct Tier {
    remote: RwLock<Option<Remote>>,
    /// While it is not, reads fail at once, so that only the first waits for a timeout.
    is_reachable: AtomicBool,
    /// What was read ahead for a compaction, the latest last.
    windows: Mutex<VecDeque<Window>>,
    pub requests: Mutex<Requests>,
    /// Held while the mover changes a file.
    pub is_stopped: Mutex<bool>,
}

#[derive(Clone)]
pub(crate) struct Remote {
    pub bucket: Arc<dyn Bucket>,
    pub folder: FolderId,
}

struct Window {
    name: String,
    offset: u64,
    bytes: Bytes,
}

impl Remote {
    pub fn key(&self, name: &str) -> String {
        format!("{}/{name}", self.folder)
    }

    /// All of `place`, or an error.
    pub fn get(&self, name: &str, place: Range<u64>) -> io::Result<Bytes> {
        let bytes = self.bucket.get(&self.key(name), place.clone())?;
        let is_whole = bytes.len() as u64 == place.end - place.start;
        if is_whole { Ok(bytes) } else { Err(io::Error::other("an object has the wrong length")) }
    }

    /// Fails unless the bucket serves reads. Returns whether it has the probe.
    pub fn probe(&self) -> io::Result<bool> {
        match self.bucket.get(&self.key(PROBE), 0..PROBE_BYTES.len() as u64) {
            // Only a listing tells an emptied bucket from one that is missing.
            Err(error) if error.kind() == ErrorKind::NotFound => {
                self.bucket.list(&self.key(PROBE)).map(|_| false)
            }
            read => read.map(|_| true),
        }
    }
}

impl Tier {
    pub fn attach(&self, remote: Remote) {
        *self.remote.write() = Some(remote);
    }

    pub fn is_away(&self) -> bool {
        !self.is_reachable.load(Relaxed)
    }

    pub fn set_reachable(&self, is_reachable: bool) {
        self.is_reachable.store(is_reachable, Relaxed);
    }

    /// One request, if all is well. An object counts as unreadable only once it has failed twice,
    /// and the probe was read after each failure.
    pub fn read(&self, name: &str, place: Range<u64>) -> Result<Bytes, Unreadable> {
        let remote = self.remote.read().clone().ok_or_else(away)?;
        let read = || {
            if self.is_away() {
                return Err(away());
            }
            remote.get(name, place.clone()).map_err(|error| {
                if error.kind() == ErrorKind::TimedOut || remote.probe().is_err() {
                    self.set_reachable(false);
                    return away();
                }
                Unreadable(error)
            })
        };
        waits::count(|| read().or_else(|_| read()))
    }

    /// For a reader that goes through an object of `length` in order.
    pub fn read_ahead(
        &self,
        name: &str,
        place: Range<u64>,
        length: u64,
    ) -> Result<Bytes, Unreadable> {
        let part = |window: &Window| {
            let start = place.start.checked_sub(window.offset)? as usize;
            let end = start + (place.end - place.start) as usize;
            (window.name == name && end <= window.bytes.len())
                .then(|| window.bytes.slice(start..end))
        };
        if let Some(bytes) = self.windows.lock().iter().find_map(part) {
            return Ok(bytes);
        }
        let end = (place.start + WINDOW_BYTES).clamp(place.end, length);
        let bytes = self.read(name, place.start..end)?;
        let window = Window { name: name.into(), offset: place.start, bytes };
        let (bytes, mut windows) = (part(&window).expect("it begins there"), self.windows.lock());
        windows.retain(|it| it.name != name);
        if windows.len() == WINDOWS_MAX {
            windows.pop_front();
        }
        windows.push_back(window);
        Ok(bytes)
    }

    pub fn forget(&self, name: &str) {
        self.windows.lock().retain(|it| it.name != name);
    }
}
