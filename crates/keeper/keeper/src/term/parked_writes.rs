//! [`ParkedWrites`] read values that this keeper lacks. The executor has undone them, and they wait
//! here while the values are fetched.

use std::time::Duration;

use store::{ClientId, Wanted};

use super::context::Context;
use super::write_queue::Queued;

/// In heartbeats: when a write is tried again in any case, since a value that has died may never come.
const RETRY_HEARTBEATS: u32 = 4;
const LOOKS_PER_HEARTBEAT: u32 = 25;

#[derive(Default)]
pub(super) struct ParkedWrites {
    writes: Vec<Parked>,
    bytes: usize,
    look_at: Duration,
}

struct Parked {
    queued: Queued,
    /// What its last try lacked.
    wanted: Wanted,
    since: Duration,
}

impl ParkedWrites {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn bytes_of(&self, client: ClientId) -> usize {
        let own = self.writes.iter().filter(|it| it.queued.client_id == client);
        own.map(|it| it.queued.write.weight()).sum()
    }

    pub fn push(&mut self, mut queued: Queued, wanted: Wanted, now: Duration) {
        queued.wanted.add(wanted.clone());
        self.bytes += queued.write.weight();
        self.writes.push(Parked { queued, wanted, since: now });
    }

    /// Those that are worth another try.
    pub fn take_due(&mut self, cx: &mut Context) -> Vec<Queued> {
        if self.writes.is_empty() || !cx.out.is_due(self.look_at, cx.now) {
            return Vec::new();
        }
        let heartbeat = cx.settings.timing().heartbeat;
        self.look_at = cx.now + heartbeat / LOOKS_PER_HEARTBEAT;
        self.take(|it| {
            it.queued.deadline > cx.now
                && (it.wanted.is_here() || cx.now - it.since > heartbeat * RETRY_HEARTBEATS)
        })
    }

    pub fn take_expired(&mut self, now: Duration) -> Vec<Queued> {
        self.take(|it| it.queued.deadline <= now)
    }

    pub fn take_all(&mut self) -> Vec<Queued> {
        self.take(|_| true)
    }

    fn take(&mut self, is_due: impl Fn(&Parked) -> bool) -> Vec<Queued> {
        let due = self.writes.extract_if(.., |it| is_due(it));
        due.map(|it| it.queued).inspect(|it| self.bytes -= it.write.weight()).collect()
    }
}
