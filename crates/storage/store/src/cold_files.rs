//! [`ColdFiles`] are a store's values as its cold storage sees them. The store itself has no bucket,
//! thread or clock for that: whoever runs it moves the files, and fetches what requests wait for.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use dealing::ValueRef;
use paxos::Slot;
use segments::Disk;
use values::Values;
use values::cold::Status;

use crate::{Error, Reader};

#[derive(Clone)]
pub struct ColdFiles(Reader);

impl Reader {
    pub fn cold_files(&self) -> ColdFiles {
        ColdFiles(self.clone())
    }

    /// None for a store that has nothing to do with cold storage.
    pub fn cold_status(&self) -> Option<Status> {
        self.shared.entries.values.files.cold_status()
    }
}

impl ColdFiles {
    pub fn values(&self) -> &Values {
        &self.0.shared.entries.values.files
    }

    pub fn disk(&self) -> Arc<dyn Disk> {
        self.0.shared.disk.clone()
    }

    /// Files that end by this slot may be moved: no opening of the store reads them, or truncates them
    /// for a new leader.
    pub fn committed(&self) -> Slot {
        self.0.shared.entries.values.mark().end
    }

    /// Has the values of the objects that a check has found missing fetched again.
    pub fn note_lost_objects(&self) {
        self.0.shared.entries.values.has_lost_objects.store(true, Ordering::Relaxed);
    }

    /// Reads what [`Demand::take_cold`](crate::Demand::take_cold) has given, and delivers it. Returns
    /// false if it had to pass some on.
    pub fn fetch(&self, page: &[ValueRef]) -> bool {
        // The store remembers a fault, and the keeper acts on it.
        let (found, _) = self.0.find_values(page.to_vec()).unwrap_or_default();
        self.0.demand().deliver(&found);
        self.0.demand().pass_on(page);
        found.len() == page.len()
    }

    /// The disk has failed under the mover.
    pub fn fail(&self, error: segments::Error) {
        self.0.shared.fail(&Error::from(error));
    }
}
