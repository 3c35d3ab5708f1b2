//! What a folder's owner asks of its [`Mover`](super::Mover), which works on another thread, and
//! the [`Status`] that it is told in return.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use serde::{Deserialize, Serialize};

use crate::Values;

/// What operators are told.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    /// In the bucket.
    pub cold_bytes: u64,
    /// Of values on the disk, and the most that this should be.
    pub hot_bytes: u64,
    pub hot_bytes_max: u64,
    /// The bucket cannot be read.
    pub is_away: bool,
    /// The files are being brought back.
    pub is_leaving: bool,
    /// Why the last step failed.
    pub fault: Option<String>,
}

/// A request that the bucket keep nothing of the files that were deleted before it.
#[derive(Clone, Default)]
pub struct Sweep(Arc<AtomicBool>);

#[derive(Default)]
pub(crate) struct Requests {
    /// Whether any bucket may have objects of this folder, or of the node's earlier ones.
    pub has_bucket: bool,
    /// Those that are not done.
    pub sweeps: Vec<Sweep>,
    pub status: Option<Status>,
}

impl Sweep {
    pub fn is_done(&self) -> bool {
        self.0.load(SeqCst)
    }

    pub(crate) fn finish(&self) {
        self.0.store(true, SeqCst);
    }
}

impl Values {
    /// Without a bucket it is done at once.
    pub fn request_sweep(&self) -> Sweep {
        let (sweep, mut requests) = (Sweep::default(), self.0.folder.tier.requests.lock());
        if requests.has_bucket {
            requests.sweeps.push(sweep.clone());
        } else {
            sweep.finish();
        }
        sweep
    }

    /// Whether the folder was bound to a bucket when it was opened, or has had a mover since.
    pub fn has_bucket(&self) -> bool {
        self.0.folder.tier.requests.lock().has_bucket
    }

    /// The folder has no cold file, and is no longer bound.
    pub fn forget_bucket(&self) {
        let requests = std::mem::take(&mut *self.0.folder.tier.requests.lock());
        requests.sweeps.iter().for_each(Sweep::finish);
    }

    /// None for a folder that has nothing to do with cold storage.
    pub fn cold_status(&self) -> Option<Status> {
        self.0.folder.tier.requests.lock().status.clone()
    }

    pub fn set_cold_status(&self, status: Option<Status>) {
        self.0.folder.tier.requests.lock().status = status;
    }

    /// Whether files leave for the bucket as the disk fills.
    pub fn is_offloading(&self) -> bool {
        self.cold_status().is_some_and(|it| !it.is_leaving && it.fault.is_none())
    }

    /// From now on the mover changes no file, so the folder may be opened again. It waits for the
    /// disk, but never for the bucket.
    pub fn stop_moves(&self) {
        *self.0.folder.tier.is_stopped.lock() = true;
    }
}
