//! [`Headroom`] keeps the index from filling the disk. See [`crate::space`] for the limits.
//!
//! A merge waits until it fits. Others write meanwhile, so it also looks at the disk as it goes,
//! and is given up if the room has gone.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use crate::space::MERGE_BYTES_MAX;
use crate::{Account, Options, Result};

const LOOK_INTERVAL: Duration = Duration::from_millis(50);

/// After a merge has been given up, the next must find this many times the room that it did.
const RETRY_FACTOR: f64 = 1.25;

/// Or else it waits this long: whoever took the room may have given it back.
const RETRY_PAUSE: Duration = Duration::from_secs(60);

#[derive(Clone)]
pub struct Headroom {
    folder: PathBuf,
    reserve_bytes: u64,
    account: Account,
}

impl Headroom {
    pub fn new(folder: &Path, options: &Options) -> Self {
        let (reserve_bytes, account) = (options.reserve_bytes, options.account.clone());
        Self { folder: folder.into(), reserve_bytes, account }
    }

    /// What must be free for a merge of part of a tree of `tree_bytes`.
    pub fn to_merge_some(&self, tree_bytes: u64) -> u64 {
        tree_bytes.min(MERGE_BYTES_MAX) + self.merge_floor_bytes()
    }

    /// Merging a whole tree frees little, so it may use only what puts could.
    pub fn to_merge_all(&self, tree_bytes: u64) -> u64 {
        tree_bytes + self.reserve_bytes() + self.account.total().owed_bytes
    }

    /// If the disk cannot be asked, the write that follows will say why.
    pub fn free_bytes(&self) -> u64 {
        self.account.free_bytes(&self.folder).unwrap_or(u64::MAX)
    }

    /// Returns false if it was stopped first.
    pub fn wait_for(&self, needed_bytes: impl Fn() -> u64, stop: &AtomicBool) -> bool {
        while self.free_bytes() < needed_bytes() && !stop.load(Ordering::Relaxed) {
            thread::sleep(LOOK_INTERVAL);
        }
        !stop.load(Ordering::Relaxed)
    }

    /// Runs `merge` once it fits, and again if it runs out of room. None if it was stopped first.
    pub fn merge<T>(
        &self,
        needed_bytes: impl Fn() -> u64,
        stop: &AtomicBool,
        merge: impl Fn() -> Result<T>,
    ) -> Result<Option<T>> {
        let mut failure: Option<(u64, Instant)> = None;
        loop {
            let recent = || failure.filter(|(_, at)| at.elapsed() < RETRY_PAUSE);
            let more = || recent().map_or(0, |(bytes, _)| (bytes as f64 * RETRY_FACTOR) as u64);
            if !self.wait_for(|| needed_bytes().max(more()), stop) {
                return Ok(None);
            }
            let free_bytes = self.free_bytes();
            match merge() {
                Err(error) if error.is_disk_full() => {
                    tracing::warn!("low on space: a merge of the index is put off");
                    failure = Some((free_bytes, Instant::now()));
                }
                result => return result.map(Some),
            }
        }
    }

    /// A merge calls this each time that it has written [`Self::step_bytes`].
    pub fn check_merge(&self) -> io::Result<()> {
        let is_short = self.free_bytes() < self.merge_floor_bytes();
        if is_short { Err(ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    pub fn step_bytes(&self) -> u64 {
        (self.reserve_bytes() / 256).clamp(4096, 1 << 20)
    }

    fn merge_floor_bytes(&self) -> u64 {
        self.reserve_bytes() / 4
    }

    fn reserve_bytes(&self) -> u64 {
        self.account.settled_reserve(self.reserve_bytes)
    }
}
