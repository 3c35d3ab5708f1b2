//! An [`Account`] adds up what the logs on one disk take of it, so that they share one quota.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::Ballast;

/// Clones share it.
#[derive(Clone, Debug, Default)]
pub struct Account {
    claims: Arc<Mutex<BTreeMap<u64, Claim>>>,
    ballast: Arc<Ballast>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Claim {
    /// What a quota counts.
    pub used_bytes: u64,
    /// Free space that must be left alone, because cleaning will need it.
    pub owed_bytes: u64,
    /// The sum of those two when an acceptor opened the log, perhaps under a larger quota.
    pub opened_bytes: u64,
}

impl Account {
    /// For the node whose folder this is. The default has no ballast.
    pub fn with_ballast(folder: &Path, reserve_bytes: u64) -> Self {
        Self { claims: Arc::default(), ballast: Ballast::find(folder, reserve_bytes).into() }
    }

    pub fn ballast(&self) -> &Ballast {
        &self.ballast
    }

    /// Of the file system that `folder` is on. A lack of inodes counts as a lack of bytes.
    pub fn free_bytes(&self, folder: &Path) -> io::Result<u64> {
        Ok(self.ballast.inodes.free_bytes(&rustix::fs::statvfs(folder)?))
    }

    /// Replaces the claim of one log, and returns the total.
    pub fn post(&self, log: impl Into<u64>, claim: Claim) -> Claim {
        self.claims.lock().insert(log.into(), claim);
        self.total()
    }

    pub fn total(&self) -> Claim {
        self.claims.lock().values().fold(Claim::default(), |sum, claim| Claim {
            used_bytes: sum.used_bytes + claim.used_bytes,
            owed_bytes: sum.owed_bytes + claim.owed_bytes,
            opened_bytes: sum.opened_bytes + claim.opened_bytes,
        })
    }
}
