//! An [`Account`] adds up what the logs on one disk take of it, so that they share one quota.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;

use crate::Ballast;

/// Clones share it.
#[derive(Clone, Debug, Default)]
pub struct Account {
    claims: Arc<Mutex<BTreeMap<u64, Claim>>>,
    ballast: Arc<Ballast>,
    largest_quota_bytes: Arc<AtomicU64>,
    settled_reserve_bytes: Arc<OnceLock<u64>>,
    committed: Arc<Mutex<Option<Limits>>>,
}

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub reserve_bytes: u64,
    pub quota_bytes: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Claim {
    /// What a quota counts.
    pub used_bytes: u64,
    /// Free space that must be left alone, because cleaning will need it.
    pub owed_bytes: u64,
    /// The sum of those two when an acceptor opened the log, perhaps under a larger quota.
    pub opened_bytes: u64,
    /// See [`Reader::doubled_bytes`](crate::Reader::doubled_bytes).
    pub doubled_bytes: u64,
    /// Whether a keeper's log is in a pass, which writes each record again before the old copy goes.
    pub is_passing: bool,
    /// The values that a keeper's store has yet to fetch.
    pub lacking_bytes: u64,
}

impl Account {
    /// For the node whose folder this is. The default has no ballast.
    pub fn with_ballast(folder: &Path, reserve_bytes: u64) -> Self {
        Self { ballast: Ballast::find(folder, reserve_bytes).into(), ..Self::default() }
    }

    pub fn ballast(&self) -> &Ballast {
        &self.ballast
    }

    /// Of the file system that `folder` is on. A lack of inodes counts as a lack of bytes.
    pub fn free_bytes(&self, folder: &Path) -> io::Result<u64> {
        Ok(self.ballast.inodes.free_bytes(&rustix::fs::statvfs(folder)?))
    }

    /// A node that started empty may have had its quota from an old file, so a larger one counts at
    /// once. A smaller one waits for a restart, when [`Claim::opened_bytes`] leaves room to delete.
    pub fn raise_quota(&self, quota_bytes: Option<u64>) {
        self.largest_quota_bytes.fetch_max(quota_bytes.unwrap_or(u64::MAX), Relaxed);
    }

    /// A node that had not heard of its file's version had only that file to go by, so a smaller reserve
    /// counts once it has. Later calls change nothing: a new reserve waits for a restart.
    pub fn settle_reserve(&self, reserve_bytes: u64) {
        self.ballast.lower_reserve(*self.settled_reserve_bytes.get_or_init(|| reserve_bytes));
    }

    /// For a log that was opened with `reserve_bytes`.
    pub fn settled_reserve(&self, reserve_bytes: u64) -> u64 {
        self.settled_reserve_bytes.get().map_or(reserve_bytes, |it| reserve_bytes.min(*it))
    }

    /// A node that had not heard of its file's version runs by the limits there, which may be an edit that is
    /// never applied.
    pub fn note_committed_limits(&self, (reserve_bytes, quota_bytes): (u64, Option<u64>)) {
        *self.committed.lock() = Some(Limits { reserve_bytes, quota_bytes });
    }

    /// None if the logs' own limits are the committed ones.
    pub fn committed_limits(&self) -> Option<Limits> {
        *self.committed.lock()
    }

    /// For a log that was opened with `quota_bytes`.
    pub fn raised_quota(&self, quota_bytes: Option<u64>) -> Option<u64> {
        let raised = quota_bytes?.max(self.largest_quota_bytes.load(Relaxed));
        (raised < u64::MAX).then_some(raised)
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
            doubled_bytes: sum.doubled_bytes + claim.doubled_bytes,
            is_passing: sum.is_passing || claim.is_passing,
            lacking_bytes: sum.lacking_bytes + claim.lacking_bytes,
        })
    }
}
