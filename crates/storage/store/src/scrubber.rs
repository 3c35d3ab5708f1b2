//! The [`Scrubber`] reads the index, the log and the values, round and round, to find rot before a client
//! does. A pass ends where the log did when it began, or it would follow fast writes for ever.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use paxos::{Address, Slot};
use segments::{Bookmark, Disk, Found, ScrubPace, Unscrubbed};

use crate::index::IndexScrub;
use crate::reader::Shared;
use crate::{Result, record};

/// It makes up for this much after a delay, so that trimming never waits long for it.
const CREDIT_BYTES_MAX: u64 = 8 << 20;

pub(crate) struct Scrubber {
    disk: Arc<dyn Disk>,
    credit_bytes: u64,
    pace: ScrubPace,
    /// How much time must pass before the next step.
    rest: Duration,
    pass: Option<Remaining>,
    bookmark: Bookmark,
}

/// What a pass has yet to read.
struct Remaining {
    /// The bookmark does not cover it, so it comes first, and a resumed pass goes on without it.
    index: IndexScrub,
    slots: Range<Slot>,
    /// Up to the end of `slots`.
    values_from: Address,
}

impl Scrubber {
    /// `end` is the log's durable end.
    pub fn new(disk: Arc<dyn Disk>, end: Slot) -> Self {
        let (bookmark, rest) = Bookmark::find(disk.clone(), end.0);
        let pass = rest.map(|Unscrubbed { entries, values_from }| Remaining {
            index: IndexScrub::default(),
            slots: Slot(entries.start)..Slot(entries.end),
            values_from: Address::first_of(Slot(values_from)),
        });
        Self {
            disk,
            credit_bytes: 0,
            pace: ScrubPace::default(),
            rest: Duration::ZERO,
            pass,
            bookmark,
        }
    }

    pub fn earn(&mut self, elapsed: Duration, bytes_per_second: u64) {
        self.bookmark.tick(elapsed);
        self.rest = self.rest.saturating_sub(elapsed);
        let earned = bytes_per_second as f64 * elapsed.as_secs_f64();
        self.credit_bytes = self.credit_bytes.saturating_add(earned as u64).min(CREDIT_BYTES_MAX);
    }

    pub fn has_work(&self) -> bool {
        self.rest.is_zero() && self.credit_bytes >= self.pace.step_bytes() as u64
    }

    /// Returns whether a pass has ended. `end` is the log's durable end.
    pub fn step(&mut self, shared: &Shared, end: Slot) -> Result<bool> {
        let (bytes, began_at) = (self.pace.step_bytes(), self.disk.now());
        self.credit_bytes -= bytes as u64;
        let has_ended = self.read(shared, end, bytes)?;
        let took = began_at.map_or(Duration::ZERO, |at| at.elapsed());
        self.rest = self.pace.count_step(took, end.0);
        Ok(has_ended)
    }

    fn read(&mut self, shared: &Shared, end: Slot, bytes_max: usize) -> Result<bool> {
        let Remaining { index, slots, values_from } = self.pass.get_or_insert_with(|| Remaining {
            index: shared.state().checkpoint.scrub(),
            slots: Slot(0)..end,
            values_from: Address::default(),
        });
        if !index.is_done() {
            self.bookmark.advance(Unscrubbed { entries: 0..slots.end.0, values_from: 0 });
            return index.step(&*self.disk, bytes_max).map(|()| false);
        }
        let mark = shared.state().mark.clone();
        slots.start = slots.start.max(mark.chain.start());
        for found in shared.entries.log.scrub(slots.start.0..slots.end.0, bytes_max)? {
            match found {
                Found::Intact(number, bytes) => {
                    mark.check_applied(&record::decode(Slot(number), bytes)?.entry.tag)?;
                    slots.start = Slot(number + 1);
                }
                Found::Damaged(entries) => return Err(segments::Error::Damaged { entries }.into()),
                Found::Unreadable(entries) => {
                    // This tells a bad sector from a fault of the device, which a later step outlasts.
                    match shared.entries.log.read(entries.start) {
                        Err(segments::Error::Unreadable(_)) => {}
                        read => slots.start = read.map(|_| Slot(entries.start + 1))?,
                    }
                    break;
                }
            }
        }
        if slots.is_empty() {
            let live = shared.state().pin.live.clone().unwrap_or_default();
            *values_from = shared.entries.values.scrub(*values_from, bytes_max, &live)?;
        }
        if slots.is_empty() && values_from.slot >= slots.end {
            self.bookmark.end_pass();
            self.pass = None;
            return Ok(true);
        }
        let (entries, values_from) = (slots.start.0..slots.end.0, values_from.slot.0);
        self.bookmark.advance(Unscrubbed { entries, values_from });
        Ok(false)
    }
}
