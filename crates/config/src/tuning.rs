//! The optional `[tuning]` table. No value here bears on safety.

use std::time::Duration;

use serde::Deserialize;

use crate::units;

const MIB: usize = 1 << 20;

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// How long the leader may be silent before another keeper stands for election.
    #[serde(deserialize_with = "units::duration")]
    pub election_timeout: Duration,
    /// How long a request waits before its client is told that the outcome is unknown.
    #[serde(deserialize_with = "units::duration")]
    pub request_timeout: Duration,
    /// How long the leader gathers commands for one batch.
    #[serde(deserialize_with = "units::delay")]
    pub batch_interval: Duration,
    #[serde(deserialize_with = "units::size")]
    pub batch_bytes_max: usize,
    /// 1 turns batching off.
    #[serde(deserialize_with = "units::count")]
    pub batch_commands_max: usize,
    /// Slots that may be proposed and not yet committed.
    #[serde(deserialize_with = "units::count")]
    pub window_slots: usize,
    /// Bytes of batches that may be proposed and not yet committed.
    #[serde(deserialize_with = "units::size")]
    pub window_bytes: usize,
    /// Bytes of commands that may wait for a slot before more are refused.
    #[serde(deserialize_with = "units::size")]
    pub queue_bytes: usize,
    /// The pace at which a node that fell behind is sent old slots.
    #[serde(deserialize_with = "units::size")]
    pub catch_up_bytes_per_second: u64,
    /// The size of a log's files, and so the step in which trimming frees space.
    #[serde(deserialize_with = "units::size")]
    pub segment_bytes: u64,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            election_timeout: Duration::from_millis(700),
            request_timeout: Duration::from_secs(5),
            batch_interval: Duration::from_millis(1),
            batch_bytes_max: MIB,
            batch_commands_max: 4096,
            window_slots: 4096,
            window_bytes: 64 * MIB,
            queue_bytes: 64 * MIB,
            catch_up_bytes_per_second: 200 * MIB as u64,
            segment_bytes: 64 * MIB as u64,
        }
    }
}
