//! The [`Scrubber`] reads the log and then the values, round and round, to find rot before a client
//! does. A pass ends where the log did when it began, or it would follow fast writes for ever.

use std::ops::Range;
use std::time::Duration;

use paxos::{Address, Slot};
use segments::Found;

use crate::Result;
use crate::reader::Shared;

const STEP_BYTES: usize = 1 << 20;

/// It makes up for this much after a delay, so that trimming never waits long for it.
const CREDIT_BYTES_MAX: u64 = 8 << 20;

#[derive(Default)]
pub(crate) struct Scrubber {
    credit_bytes: u64,
    pass: Option<Remaining>,
}

/// What a pass has yet to read.
struct Remaining {
    slots: Range<Slot>,
    /// Up to the end of `slots`.
    values_from: Address,
}

impl Scrubber {
    pub fn earn(&mut self, elapsed: Duration, bytes_per_second: u64) {
        let earned = bytes_per_second as f64 * elapsed.as_secs_f64();
        self.credit_bytes = self.credit_bytes.saturating_add(earned as u64).min(CREDIT_BYTES_MAX);
    }

    pub fn has_work(&self) -> bool {
        self.credit_bytes >= STEP_BYTES as u64
    }

    /// Returns whether a pass has ended. `end` is the log's durable end.
    pub fn step(&mut self, shared: &Shared, end: Slot) -> Result<bool> {
        self.credit_bytes -= STEP_BYTES as u64;
        let Remaining { slots, values_from } = self
            .pass
            .get_or_insert(Remaining { slots: Slot(0)..end, values_from: Address::default() });
        slots.start = slots.start.max(shared.state().mark.chain.start());
        for found in shared.entries.log.scrub(slots.start.0..slots.end.0, STEP_BYTES)? {
            match found {
                Found::Intact(number, _) => slots.start = Slot(number + 1),
                Found::Damaged(entries) => return Err(segments::Error::Damaged { entries }.into()),
            }
        }
        if slots.is_empty() {
            let live = shared.state().pin.live.clone().unwrap_or_default();
            *values_from = shared.entries.values.scrub(*values_from, STEP_BYTES, &live)?;
        }
        Ok(self
            .pass
            .take_if(|it| it.slots.is_empty() && it.values_from.slot >= it.slots.end)
            .is_some())
    }
}
