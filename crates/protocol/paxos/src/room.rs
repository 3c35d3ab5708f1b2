//! [`Room`] is what a node tells the leader about the last of its disk.
//!
//! ```text
//!   free space:  ample │ low: no puts │ critical: only cleaning │ nothing new
//!                                                         `bytes` is 0 from here
//! ```

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Room {
    /// What is left is needed for cleaning, so clients must wait while that goes on.
    pub is_critical: bool,
    /// How much more the leader may send, cleaning included. The node keeps a little beyond this,
    /// for what is in flight and for the slot that each new leader must commit.
    pub bytes: u64,
    /// The disk is low only by a quota or reserve that was never committed. That may stop puts,
    /// but costs no history.
    pub is_self_imposed: bool,
}

impl Room {
    /// The room of a log that needs both disks.
    pub fn and(self, other: Self) -> Self {
        Self {
            is_critical: self.is_critical || other.is_critical,
            bytes: self.bytes.min(other.bytes),
            ..Self::default()
        }
    }
}

/// Ample, as a disk is taken to be until it has been measured.
impl Default for Room {
    fn default() -> Self {
        Self { is_critical: false, bytes: u64::MAX, is_self_imposed: false }
    }
}
