//! The [`Queue`] holds the writes that no leader has yet.
//!
//! Each client has its own line, and spends its own part of the credit. Within that line its connections
//! take turns by bytes, as in self-clocked fair queueing (Golestani, 1994). So a small write passes an import.
//! A connection that has asked for less than its share goes first (Demers, Keshav and Shenker, 1989).
//! Within a connection, small writes pass large ones. Requests that overlap have no promised order.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use store::ClientId;

use super::credit::{Credit, SMALL_BYTES_MAX, is_small};
use crate::messages::{RequestId, Write};

/// So much of its share a connection may save up: a few records.
const SAVED_BYTES_MAX: u64 = SMALL_BYTES_MAX as u64;

pub(crate) struct Waiting {
    pub write: Write,
    pub client: ClientId,
    pub connection: u32,
    pub arrived_at: Duration,
    pub deadline: Duration,
}

#[derive(Default)]
pub(crate) struct Queue {
    /// In order of deadline, each with its turn.
    writes: BTreeMap<RequestId, (u64, Waiting)>,
    /// None of these is empty.
    lines: BTreeMap<ClientId, Line>,
    bytes: usize,
    /// The writes before this have been spared by [`Queue::take_excess`].
    judged_to: Option<RequestId>,
    /// The same for [`Queue::take_overdue`].
    spared_to: Option<RequestId>,
}

#[derive(Default)]
struct Line {
    turns: BTreeSet<(u64, RequestId)>,
    /// Those of them that are of small writes.
    small_turns: BTreeSet<(u64, RequestId)>,
    /// The latest turn that was served, less what may be saved up.
    clock: u64,
    /// Those that have writes here.
    connections: BTreeMap<u32, Connection>,
    /// The last turns of the others, unless the clock has passed them.
    absent: BTreeMap<u32, u64>,
}

struct Connection {
    bytes: usize,
    last_turn: u64,
    /// What that would be without the large writes that it has here.
    last_small_turn: u64,
}

impl Queue {
    pub fn len(&self) -> usize {
        self.writes.len()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Whether `bytes_max` wait, and this connection has its share of that. Clients share equally,
    /// and so do the connections of each.
    pub fn has_its_share(&self, client: ClientId, connection: u32, bytes_max: usize) -> bool {
        let Some(Line { connections, .. }) = self.lines.get(&client) else { return false };
        let share = bytes_max / self.lines.len() / connections.len();
        self.bytes >= bytes_max && connections.get(&connection).is_some_and(|it| it.bytes >= share)
    }

    /// Removes a write that had arrived `by` then, and whose connection [has its share](Self::has_its_share).
    pub fn take_excess(&mut self, by: Duration, bytes_max: usize) -> Option<Waiting> {
        for (&id, (_, it)) in self.writes.range(self.judged_to.unwrap_or(RequestId(0))..) {
            self.judged_to = Some(id);
            if it.arrived_at > by {
                break;
            } else if self.has_its_share(it.client, it.connection, bytes_max) {
                return Some(self.remove(id));
            }
        }
        None
    }

    /// Removes a write that had arrived `by` then, unless its connection [is modest](Self::is_modest).
    pub fn take_overdue(&mut self, by: Duration) -> Option<Waiting> {
        for (&id, (_, it)) in self.writes.range(self.spared_to.unwrap_or(RequestId(0))..) {
            self.spared_to = Some(id);
            if it.arrived_at > by {
                break;
            } else if !self.is_modest(it) {
                return Some(self.remove(id));
            }
        }
        None
    }

    /// Whether its connection has only a few records here, and under a quarter of an equal share.
    fn is_modest(&self, waiting: &Waiting) -> bool {
        let connections = &self.lines[&waiting.client].connections;
        let bytes = connections[&waiting.connection].bytes;
        is_small(bytes) && bytes * 4 < self.bytes / self.lines.len() / connections.len()
    }

    pub fn oldest(&self) -> Option<&Waiting> {
        self.writes.values().next().map(|(_, waiting)| waiting)
    }

    pub fn next_of(&self, client: ClientId) -> Option<RequestId> {
        Some(self.lines.get(&client)?.turns.first()?.1)
    }

    /// Removes the write of `client` that `credit` allows: the next, or else a small one out of its turn.
    pub fn take_allowed(
        &mut self,
        client: ClientId,
        credit: &Credit,
        now: Duration,
    ) -> Option<Waiting> {
        if credit.has_room_for(client, now) {
            return Some(self.serve(self.next_of(client)?));
        }
        let &(_, small) = self.lines.get(&client)?.small_turns.first()?;
        credit.lets_small_pass(client).then(|| self.remove(small))
    }

    pub fn clients(&self) -> impl Iterator<Item = ClientId> {
        self.lines.keys().copied()
    }

    pub fn insert(&mut self, waiting: Waiting) {
        let (id, weight) = (waiting.write.request_id, waiting.write.weight());
        let line = self.lines.entry(waiting.client).or_default();
        let returning = |connection: &u32| {
            let last_turn = line.absent.remove(connection).unwrap_or(0);
            Connection { bytes: 0, last_turn, last_small_turn: last_turn }
        };
        let Connection { bytes, last_turn, last_small_turn } =
            line.connections.entry(waiting.connection).or_insert_with_key(returning);
        let advance = |turn: &mut u64| {
            *turn = line.clock.max(*turn) + weight as u64;
            *turn
        };
        let mut turn = advance(last_turn);
        if is_small(weight) {
            turn = advance(last_small_turn);
            line.small_turns.insert((turn, id));
        }
        *bytes += weight;
        line.turns.insert((turn, id));
        self.writes.insert(id, (turn, waiting));
        self.bytes += weight;
    }

    /// Removes a write whose turn has come.
    fn serve(&mut self, id: RequestId) -> Waiting {
        self.take(id, true)
    }

    pub fn remove(&mut self, id: RequestId) -> Waiting {
        self.take(id, false)
    }

    fn take(&mut self, id: RequestId, is_served: bool) -> Waiting {
        let (turn, waiting) = self.writes.remove(&id).expect("the caller has looked");
        let line = self.lines.get_mut(&waiting.client).expect("it had this write");
        let Connection { bytes, last_turn: last, last_small_turn } =
            line.connections.get_mut(&waiting.connection).expect("so had this");
        line.turns.remove(&(turn, id));
        line.small_turns.remove(&(turn, id));
        // It moves in steps, so that the absent are not gone through for every write.
        if is_served && turn > line.clock + SAVED_BYTES_MAX {
            line.clock = turn - SAVED_BYTES_MAX * 3 / 4;
            line.absent.retain(|_, last| *last > line.clock);
        }
        let weight = waiting.write.weight();
        self.bytes -= weight;
        *bytes -= weight;
        // Otherwise each large write would wait longer than the one before it.
        if !is_small(weight) {
            *last_small_turn = (*last_small_turn + weight as u64).min(*last);
        }
        if line.turns.is_empty() {
            self.lines.remove(&waiting.client);
        } else if *bytes == 0 {
            line.absent.insert(waiting.connection, (*last).min(line.clock + SAVED_BYTES_MAX));
            line.connections.remove(&waiting.connection);
        }
        waiting
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLIENT: ClientId = ClientId(1);

    /// Connection 0 has eight writes of 1 MiB waiting, and then connection 1 adds a small one.
    fn beside_an_import() -> Queue {
        let mut queue = Queue::default();
        (0..8).for_each(|id| add(&mut queue, id, 0, 1 << 20));
        add(&mut queue, 8, 1, 99);
        queue
    }

    fn add(queue: &mut Queue, id: u64, connection: u32, bytes: usize) {
        let (request_id, command) = (RequestId(id), vec![0; bytes].into());
        let write = Write { origin: 0, request_id, is_resent: false, spread_under: None, command };
        let (arrived_at, deadline) = Default::default();
        queue.insert(Waiting { write, client: CLIENT, connection, arrived_at, deadline });
    }

    /// Each greedy connection has one write waiting, and adds the next once that has gone.
    #[test]
    fn a_modest_connection_goes_before_a_hundred_greedy_ones() {
        let mut queue = Queue::default();
        (0..100).for_each(|it| add(&mut queue, it.into(), it, 8 << 10));
        let mut served = [0; 100];
        for id in 100..2100 {
            let connection = queue.serve(queue.next_of(CLIENT).unwrap()).connection;
            served[connection as usize] += 1;
            add(&mut queue, id, connection, 8 << 10);
        }
        assert_eq!(served, [20; 100]);
        add(&mut queue, 2100, 100, 8 << 10);
        assert_eq!(queue.next_of(CLIENT), Some(RequestId(2100)));
    }

    #[test]
    fn a_small_write_passes_an_import_which_keeps_its_order() {
        let mut queue = beside_an_import();
        let next = || Some(queue.serve(queue.next_of(CLIENT)?).write.request_id.0);
        assert_eq!(Vec::from_iter(std::iter::from_fn(next)), [8, 0, 1, 2, 3, 4, 5, 6, 7]);
        assert_eq!(queue.bytes(), 0);
    }

    #[test]
    fn small_writes_pass_the_large_ones_of_their_connection_and_do_not_starve_them() {
        let mut queue = Queue::default();
        (0..2).for_each(|id| add(&mut queue, id, 0, 50 << 10));
        (2..8).for_each(|id| add(&mut queue, id, 0, 22 << 10));
        let next = || Some(queue.serve(queue.next_of(CLIENT)?).write.request_id.0);
        assert_eq!(Vec::from_iter(std::iter::from_fn(next)), [2, 3, 0, 4, 5, 1, 6, 7]);
    }

    /// K174. The small writes before it have used up its connection's turns.
    #[test]
    fn a_small_write_does_not_wait_for_a_large_one_that_has_no_credit() {
        let (mut queue, mut credit) = (Queue::default(), Credit::new(&Default::default()));
        credit.spend(CLIENT, credit.bytes(), Duration::ZERO);
        add(&mut queue, 0, 0, 50 << 10);
        (1..100).for_each(|id| add(&mut queue, id, 0, 8 << 10));
        let mut passed = Vec::new();
        while let Some(Waiting { write, .. }) = queue.take_allowed(CLIENT, &credit, Duration::ZERO)
        {
            credit.spend(CLIENT, write.weight(), Duration::ZERO);
            passed.push(write.request_id.0);
        }
        assert_eq!(passed, Vec::from_iter(1..=31));
    }

    /// Each write that leaves is followed by another of its size.
    #[test]
    fn a_large_writes_wait_does_not_grow_beside_endless_small_ones() {
        let mut queue = Queue::default();
        add(&mut queue, 0, 0, 256 << 10);
        (1..=20).for_each(|id| add(&mut queue, id, 0, 8 << 10));
        let mut passed_bytes = 0;
        for id in 21..5000 {
            let bytes = queue.serve(queue.next_of(CLIENT).unwrap()).write.command.len();
            passed_bytes = if bytes > 8 << 10 { 0 } else { passed_bytes + bytes };
            assert!(passed_bytes < 512 << 10, "at write {id}");
            add(&mut queue, id, 0, bytes);
        }
    }

    /// K195
    #[test]
    fn a_modest_connection_is_spared_only_beside_a_greedy_one() {
        let mut queue = Queue::default();
        add(&mut queue, 0, 1, 99);
        (1..9).for_each(|id| add(&mut queue, id, 0, 16 << 10));
        while queue.take_overdue(Duration::ZERO).is_some() {}
        assert_eq!((queue.len(), queue.oldest().map(|it| it.connection)), (1, Some(1)));

        let mut equals = Queue::default();
        (0..9).for_each(|it| add(&mut equals, it.into(), it, 99));
        while equals.take_overdue(Duration::ZERO).is_some() {}
        assert_eq!(equals.len(), 0);
    }

    #[test]
    fn only_the_connection_that_filled_it_has_its_share() {
        let mut queue = beside_an_import();
        assert!(queue.has_its_share(CLIENT, 0, 1 << 20));
        assert!(!queue.has_its_share(CLIENT, 0, 9 << 20));
        assert!(!queue.has_its_share(CLIENT, 1, 1 << 20));
        assert!(!queue.has_its_share(ClientId(2), 0, 1 << 20));
        while queue.take_excess(Duration::ZERO, 64 << 10).is_some() {}
        assert_eq!(queue.oldest().map(|it| it.connection), Some(1));
    }
}
