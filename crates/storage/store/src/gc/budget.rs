//! The [`Budget`] divides a keeper's disk between headers and values.
//!
//! ```text
//! |-- live headers --|---- live values ----|- room: headers -|---- room: values ----|- slack -|
//!                                                                                          bound
//! ```

use super::live::{LAPS_PER_TURN, release_batch_bytes};
use crate::Options;
use crate::totals::Totals;

/// A header that is rewritten crosses the WAN to every node, and a value that is compacted does
/// not. So a live byte of header earns this many times the room.
const HEADER_WEIGHT: f64 = 4.0;

/// However few headers live, they get this part of the room: every write brings a new one.
const HEADER_PART_MIN: f64 = 1.0 / 16.0;

pub(crate) struct Budget {
    /// For the headers from the trim point on.
    pub log_bytes_max: u64,
    /// The part of the room that they have, from 0 to 1.
    pub header_part: f64,
    /// For values that have been released.
    pub garbage_bytes_max: u64,
}

impl Budget {
    /// `history_bytes` is the part of the live bytes that earns no room.
    pub fn new(options: &Options, totals: Totals, history_bytes: u64) -> Self {
        let Options { segment_bytes, value_file_bytes, .. } = *options;
        let (headers, values) = (totals.live_bytes, totals.value_bytes);
        let bound = bound(options, totals, history_bytes);
        // A fourteenth is for the index, padding, overshoot and disks that lag. Of each kind of
        // file, one is being written, one is partly freed, and one waits to be recycled.
        let files = 3 * (segment_bytes + if values > 0 { value_file_bytes } else { 0 });
        let room = (bound - bound / 14).saturating_sub(files + headers + values);

        let weighted = HEADER_WEIGHT * headers as f64;
        let part = if values == 0 { 1.0 } else { weighted / (weighted + values as f64) };
        let own_room = (room as f64 * part.max(HEADER_PART_MIN)) as u64;
        // Inserts leave the values' room empty. As values die, they take it back ahead of need.
        let unused_room = room.saturating_sub(totals.dead_value_bytes.saturating_mul(4));
        // Whatever the options say, leave room enough for cleaning to come to an end.
        let header_room = own_room.max(unused_room).max(headers / 4 + segment_bytes);
        let taken = own_room.max(totals.log_bytes.saturating_sub(headers));
        let unreleased = values / LAPS_PER_TURN + release_batch_bytes(options);
        Self {
            log_bytes_max: headers + header_room,
            header_part: (header_room as f64 / room.max(1) as f64).min(1.0),
            garbage_bytes_max: room.saturating_sub(taken + unreleased).max(values / 8),
        }
    }
}

/// The most that a keeper's folder should hold.
pub(super) fn bound(options: &Options, totals: Totals, history_bytes: u64) -> u64 {
    let records = (totals.live_bytes + totals.value_bytes).saturating_sub(history_bytes);
    options.log_bytes_floor.max((records as f64 * options.log_to_live_ratio) as u64)
}
