//! What an acceptor tells operators.

use paxos::Slot;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    pub state: State,
    /// The latest opening that it has does not list it, so it holds no shares.
    pub retired: bool,
    pub start: Slot,
    pub end: Slot,
    /// No file holds a share from below this slot.
    #[serde(default)]
    pub purged_below: Slot,
    /// The number of the highest ballot promised.
    pub promised: u64,
    pub damaged_slots: u64,
    pub disk_bytes: u64,
    pub low_on_space: bool,
    /// Whether it turns shares away, or soon will, for lack of space.
    #[serde(default)]
    pub awaits_room: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cold_storage: Option<buckets::Status>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum State {
    Voting,
    /// No leader has admitted this incarnation yet, or it awaits the values of slots that it skipped.
    #[default]
    CatchingUp,
}
