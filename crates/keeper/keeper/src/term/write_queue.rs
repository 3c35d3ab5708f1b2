//! A [`WriteQueue`] holds writes that wait for the log, in order. Nothing in it has been
//! executed, so whatever leaves it by a refusal has certainly not been done.

use std::collections::VecDeque;
use std::time::Duration;

use paxos::KeeperId;
use store::{ClientId, CommandId, Wanted};

use crate::messages::{RequestId, Write};

/// The keeper where a client waits, and its request id there.
pub(super) type Client = (KeeperId, RequestId);

#[derive(Default)]
pub(super) struct WriteQueue {
    /// Oldest first.
    writes: VecDeque<Queued>,
    bytes: usize,
}

pub(super) struct Queued {
    pub from: KeeperId,
    pub write: Write,
    pub client_id: ClientId,
    pub arrived_at: Duration,
    pub deadline: Duration,
    pub stage: Stage,
    /// The missing values that it reads.
    pub wanted: Wanted,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Stage {
    Untried,
    /// What it reads has been fetched from the disk once, so it may wait for the rest.
    Warmed,
    /// The same, and it may keep the executor busy.
    Costly,
}

impl Queued {
    pub fn id(&self) -> CommandId {
        CommandId { origin: self.write.origin, number: self.write.request_id.0 }
    }

    pub fn client(&self) -> Client {
        (self.from, self.write.request_id)
    }
}

impl WriteQueue {
    pub fn len(&self) -> usize {
        self.writes.len()
    }

    pub fn is_empty(&self) -> bool {
        self.writes.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn push(&mut self, queued: Queued) {
        self.bytes += queued.write.weight();
        self.writes.push_back(queued);
    }

    /// The writes at the front that have been warmed.
    pub fn warmed(&self) -> impl Iterator<Item = &Queued> {
        self.writes.iter().take_while(|queued| queued.stage != Stage::Untried)
    }

    /// Those that a run did not reach go back to the front, in order, but behind any that have been
    /// warmed since.
    pub fn requeue(&mut self, unreached: impl DoubleEndedIterator<Item = Queued>) {
        let warmed = self.take_first(self.warmed().count());
        self.put_back(unreached);
        self.put_back(warmed.into_iter());
    }

    pub fn put_back(&mut self, unreached: impl DoubleEndedIterator<Item = Queued>) {
        for queued in unreached.rev() {
            self.bytes += queued.write.weight();
            self.writes.push_front(queued);
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &Queued> {
        self.writes.iter()
    }

    pub fn take_expired(&mut self, now: Duration) -> Vec<Queued> {
        self.take_first(self.writes.partition_point(|queued| queued.deadline <= now))
    }

    pub fn take_all(&mut self) -> Vec<Queued> {
        self.take_first(self.len())
    }

    pub fn take_first(&mut self, count: usize) -> Vec<Queued> {
        let taken = Vec::from_iter(self.writes.drain(..count));
        self.bytes -= taken.iter().map(|queued| queued.write.weight()).sum::<usize>();
        taken
    }
}
