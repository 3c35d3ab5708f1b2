//! A [`FairQueue`] is a [`WriteQueue`] for each client's small writes and one for its large ones, and decides whose writes go next.
//!
//! It is start-time fair queueing (Goyal, Vin and Cheng, 1996). A client is charged for the work
//! that its writes turn out to take, and the one that has been charged least goes first. So a flood
//! waits behind itself, and a client that is alone gets everything.

use std::collections::BTreeMap;
use std::time::Duration;

use store::ClientId;

use super::write_queue::{Queued, WriteQueue};
use crate::flow::is_small;
use crate::messages::fill;

/// A client, and whether these are its small writes. Each line is charged like a client of its own.
type Line = (ClientId, bool);

fn line_of(queued: &Queued) -> Line {
    (queued.client_id, is_small(queued.write.weight()))
}

#[derive(Default)]
pub(super) struct FairQueue {
    /// None of these is empty.
    queues: BTreeMap<Line, WriteQueue>,
    /// The virtual time: where the clients stand that are not in `ahead`. Nobody saves up credit.
    clock: u64,
    /// The virtual times of the clients that have had more than their turn.
    ahead: BTreeMap<Line, u64>,
}

impl FairQueue {
    pub fn len(&self) -> usize {
        self.queues.values().map(WriteQueue::len).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.queues.values().map(WriteQueue::bytes).sum()
    }

    pub fn bytes_of(&self, client: ClientId) -> usize {
        let queues = self.queues.range((client, false)..=(client, true));
        queues.map(|(_, queue)| queue.bytes()).sum()
    }

    pub fn push(&mut self, queued: Queued) {
        self.queues.entry(line_of(&queued)).or_default().push(queued);
    }

    pub fn warmed(&self) -> impl Iterator<Item = &Queued> {
        self.queues.values().flat_map(WriteQueue::warmed)
    }

    /// As [`WriteQueue::requeue`].
    pub fn requeue(&mut self, unreached: impl Iterator<Item = Queued>) {
        let mut by_line = BTreeMap::<_, Vec<_>>::new();
        unreached.for_each(|queued| by_line.entry(line_of(&queued)).or_default().push(queued));
        for (line, writes) in by_line {
            self.queues.entry(line).or_default().requeue(writes.into_iter());
        }
    }

    /// Each goes to the front of its line, in order.
    pub fn put_back(&mut self, writes: Vec<Queued>) {
        for queued in writes.into_iter().rev() {
            self.queues.entry(line_of(&queued)).or_default().put_back([queued].into_iter());
        }
    }

    /// At least one, if there is one and `count_max` allows. [Charge](Self::charge) for them afterwards.
    pub fn take(&mut self, count_max: usize, bytes_max: usize) -> Vec<Queued> {
        let turns = self.turns();
        let weights = self.in_turn(turns.clone()).take(count_max).map(|it| it.write.weight());
        let (count, mut taken) = (fill(weights, bytes_max), Vec::new());
        for line in turns {
            let queue = self.queues.get_mut(&line).expect("it has a turn");
            taken.extend(queue.take_first(queue.len().min(count - taken.len())));
        }
        self.queues.retain(|_, queue| !queue.is_empty());
        taken
    }

    /// Charges for the writes that were served of the last that were taken: their bytes and their `work`.
    pub fn charge(&mut self, taken: &[Queued], work: impl IntoIterator<Item = u64>) {
        let (mut clock, mut last) = (self.clock, None);
        for (queued, work) in taken.iter().zip(work) {
            let time = self.ahead.entry(line_of(queued)).or_insert(self.clock);
            if last.replace(line_of(queued)) != Some(line_of(queued)) {
                clock = clock.max(*time);
            }
            *time += work + queued.write.weight() as u64;
        }
        self.clock = clock;
        self.ahead.retain(|_, time| *time > clock);
    }

    /// `due_by` is given the bytes that a line has, and says which of its deadlines count as past.
    pub fn take_expired(&mut self, due_by: impl Fn(usize) -> Duration) -> Vec<Queued> {
        let expired = Vec::from_iter(
            self.queues.values_mut().flat_map(|it| it.take_expired(due_by(it.bytes()))),
        );
        self.queues.retain(|_, queue| !queue.is_empty());
        expired
    }

    pub fn take_all(&mut self) -> Vec<Queued> {
        std::mem::take(&mut self.queues).values_mut().flat_map(WriteQueue::take_all).collect()
    }

    /// Among equals, the client that has waited longest goes first.
    fn turns(&self) -> Vec<Line> {
        let mut turns = Vec::from_iter(self.queues.iter().map(|(&line, queue)| {
            (self.ahead.get(&line), queue.iter().next().map(|first| first.deadline), line)
        }));
        turns.sort_unstable();
        turns.into_iter().map(|(.., line)| line).collect()
    }

    fn in_turn(&self, turns: Vec<Line>) -> impl Iterator<Item = &Queued> {
        turns.into_iter().flat_map(|line| self.queues[&line].iter())
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::messages::{RequestId, Write};
    use crate::term::write_queue::Stage;

    fn add(queue: &mut FairQueue, client: u64, count: usize) {
        for _ in 0..count {
            queue.push(Queued {
                from: Default::default(),
                write: Write {
                    origin: 0,
                    request_id: RequestId(0),
                    is_resent: false,
                    spread_under: None,
                    command: Bytes::new(),
                },
                client_id: ClientId(client),
                arrived_at: Duration::ZERO,
                deadline: Duration::ZERO,
                stage: Stage::Untried,
                wanted: Default::default(),
            });
        }
    }

    /// Serves `count` writes one by one, and says whose they were. Client 0's take 100 times the work.
    fn serve(queue: &mut FairQueue, count: usize) -> Vec<u64> {
        let one = |_| {
            let taken = queue.take(1, usize::MAX);
            let ClientId(client) = taken[0].client_id;
            queue.charge(&taken, [if client == 0 { 100 << 20 } else { 1 << 20 }]);
            client
        };
        (0..count).map(one).collect()
    }

    #[test]
    fn clients_get_equal_work_however_long_their_queues_and_whatever_they_had_before() {
        let mut queue = FairQueue::default();
        add(&mut queue, 0, 5000);
        serve(&mut queue, 100);
        add(&mut queue, 1, 1000);
        let served = serve(&mut queue, 505);
        assert_eq!(served[0], 1);
        assert!((4..=6).contains(&served.iter().filter(|&&client| client == 0).count()));
    }
}
