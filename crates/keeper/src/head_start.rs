//! A [`HeadStart`] keeps entries readable for a while after they are trimmed. A follower that
//! starts over begins right at the trim point, and would else find it gone again, time after time.
//!
//! They move to memory as the trim point passes them: the disk's bound has no room for them, and
//! holding the trim point back would make clients wait for a standby.

use std::collections::VecDeque;
use std::time::Duration;

use dealing::Entry;
use paxos::Slot;
use store::Snapshot;

use crate::Settings;
use crate::log::{Excerpt, Log, weight};
use crate::messages::{MESSAGE_BYTES, fill};
use crate::outbox::{Finished, Lane, Outbox};

/// How much is kept, in windows. By default that is 512 MiB, or 1.6 s of trimming at the peak.
const WINDOWS_MAX: usize = 8;

pub(crate) struct HeadStart {
    until: Duration,
    /// The latest entries below the trim point of `pin`.
    trimmed: VecDeque<Entry>,
    trimmed_bytes: usize,
    /// Holds on disk what is not in memory yet.
    pin: Snapshot,
    rescuing: bool,
}

/// The entries between two trim points.
pub(crate) struct Rescued {
    from: Slot,
    entries: Vec<Entry>,
    to: Snapshot,
}

impl HeadStart {
    pub fn new(pin: Snapshot, until: Duration) -> Self {
        Self { until, trimmed: VecDeque::new(), trimmed_bytes: 0, pin, rescuing: false }
    }

    pub fn is_over(&self, now: Duration) -> bool {
        self.until <= now
    }

    pub fn start(&self) -> Slot {
        self.trimmed.front().map_or(self.pin.trim(), |entry| entry.tag.slot)
    }

    /// Like [`Log::excerpt`], for a slot that is applied.
    pub fn excerpt(&self, first: Slot) -> Excerpt {
        if !(self.start()..self.pin.trim()).contains(&first) {
            return Excerpt::Stored { snapshot: self.pin.clone(), first };
        }
        let entries = self.trimmed.range((first - self.start()) as usize..);
        let count = fill(entries.clone().map(weight), MESSAGE_BYTES);
        Excerpt::InMemory(entries.take(count).cloned().collect())
    }

    pub fn poll(&mut self, log: &Log, out: &mut Outbox) {
        if !self.rescuing && self.pin.trim() < log.committed().start() {
            self.rescuing = true;
            let (pin, to) = (self.pin.clone(), log.reader().snapshot());
            out.run(Lane::Any, move || {
                let entries = pin.entries_trimmed_by(&to)?;
                Ok(Finished::Rescued(Rescued { from: pin.trim(), entries, to }))
            });
        }
    }

    pub fn finish(&mut self, rescued: Rescued, settings: &Settings) {
        // An earlier head start may have asked for them.
        if rescued.from != self.pin.trim() {
            return;
        }
        (self.pin, self.rescuing) = (rescued.to, false);
        self.trimmed_bytes += rescued.entries.iter().map(weight).sum::<usize>();
        self.trimmed.extend(rescued.entries);
        let bytes_max = WINDOWS_MAX.saturating_mul(settings.tuning.window_bytes);
        while let Some(oldest) = self.trimmed.pop_front_if(|_| self.trimmed_bytes > bytes_max) {
            self.trimmed_bytes -= weight(&oldest);
        }
    }
}
