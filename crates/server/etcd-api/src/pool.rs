//! A [`Pool`] is something that a keeper has only so much of, shared by client name.
//!
//! A client must leave a third as much free as it holds, as in the dynamic thresholds of Choudhury
//! and Hahne (1998). So one alone gets three quarters of the pool, and the next still finds room.
//! Within a client's part, a connection must leave room in the same way for those that hold less.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use store::ClientId;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::timeout;
use tonic::Status;

use crate::errors;

/// A client may hold this many times what is free.
const HELD_PER_FREE: usize = 3;
/// A connection leaves this many times what it holds of its client's part to the other connections.
const ELBOW_ROOM: usize = 4;

/// A call that finds no room for this long is refused.
const PATIENCE: Duration = Duration::from_secs(10);

/// How often a waiter looks whether its connection has come to hold less.
const REVIEW_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone)]
pub struct Pool(Arc<Mutex<State>>);

struct State {
    client_max: usize,
    capacity: usize,
    taken: usize,
    held: BTreeMap<ClientId, usize>,
    /// None of the queues is empty.
    waiting: BTreeMap<ClientId, BTreeMap<Ticket, Waiter>>,
    last_number: u64,
}

/// A client's waiters are served in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Ticket {
    elbow_room: usize,
    number: u64,
}

struct Waiter {
    amount: usize,
    granted: oneshot::Sender<()>,
}

/// A client's way into a pool, perhaps through one connection.
#[derive(Clone)]
pub struct Room {
    pool: Pool,
    client: ClientId,
    connection: Option<Arc<ConnectionPart>>,
}

struct ConnectionPart {
    amount_max: usize,
    left: Arc<Semaphore>,
    /// Taken from `left`, and still waiting for the pool.
    queued: AtomicUsize,
}

/// Counts as [`ConnectionPart::queued`] until it is dropped.
struct Queued<'a>(&'a ConnectionPart, usize);

/// Some of a pool, until it is dropped.
pub struct Grant {
    pool: Pool,
    client: ClientId,
    amount: usize,
    /// While it may still be in the queue.
    ticket: Option<Ticket>,
    permit: Option<OwnedSemaphorePermit>,
}

impl Pool {
    /// The pool is a third larger than the most that one client may hold.
    pub fn new(client_max: usize) -> Self {
        let capacity = client_max + client_max.div_ceil(HELD_PER_FREE);
        let (held, waiting) = Default::default();
        Self(Arc::new(Mutex::new(State {
            client_max,
            capacity,
            taken: 0,
            held,
            waiting,
            last_number: 0,
        })))
    }

    pub fn room(&self, client: ClientId) -> Room {
        Room { pool: self.clone(), client, connection: None }
    }

    /// For a connection, which waits behind itself once it holds `amount_max`.
    pub fn room_up_to(&self, client: ClientId, amount_max: usize) -> Room {
        let (left, queued) = (Arc::new(Semaphore::new(amount_max)), AtomicUsize::new(0));
        let connection = Some(Arc::new(ConnectionPart { amount_max, left, queued }));
        Room { connection, ..self.room(client) }
    }
}

impl Room {
    pub fn try_take(&self, amount: usize) -> Option<Grant> {
        let permit = match &self.connection {
            Some(part) => Some(part.left.clone().try_acquire_many_owned(permits(amount)).ok()?),
            None => None,
        };
        self.try_take_with(permit, amount)
    }

    pub async fn take(&self, amount: usize) -> Result<Grant, Status> {
        if let Some(grant) = self.try_take(amount) {
            return Ok(grant);
        }
        // Boxed, so that every call's task need not have room for it.
        Box::pin(timeout(PATIENCE, self.wait(amount))).await.map_err(|_| errors::busy())
    }

    /// Waits only behind its own connection, and is refused if the pool then has no room.
    pub async fn take_in_turn(&self, amount: usize) -> Result<Grant, Status> {
        self.try_take_with(self.turn(amount).await, amount).ok_or_else(errors::busy)
    }

    /// For a watch, which has no deadline.
    pub async fn wait(&self, amount: usize) -> Grant {
        let permit = self.turn(amount).await;
        let (granted, mut is_granted) = oneshot::channel();
        let mut ticket = self.pool.0.lock().enqueue(
            self.client,
            self.elbow_room(amount),
            Waiter { amount, granted },
        );
        let mut grant = self.grant(amount, Some(ticket), permit);
        let queued = self.connection.as_deref().map(|part| Queued::new(part, amount));
        loop {
            let Some(Queued(part, _)) = queued.as_ref().filter(|_| ticket.elbow_room > 0) else {
                is_granted.await.expect("only the grant takes it off the queue");
                break;
            };
            if timeout(REVIEW_INTERVAL, &mut is_granted).await.is_ok() {
                break;
            }
            let elbow_room = part.elbow_room_without(part.queued.load(Relaxed));
            ticket = self.pool.0.lock().promote(self.client, ticket, elbow_room);
            grant.ticket = Some(ticket);
        }
        grant.ticket = None;
        grant
    }

    /// For what is charged only once it is [spent](Grant::overdraw).
    pub fn empty_grant(&self) -> Grant {
        self.grant(0, None, None)
    }

    /// Whether anyone waits for the pool, or may be waiting for this connection's part of it.
    pub fn is_wanted(&self) -> bool {
        // The first that waits is given whatever comes back, until it has enough.
        self.connection.as_ref().is_some_and(|part| part.left.available_permits() == 0)
            || !self.pool.0.lock().waiting.is_empty()
    }

    /// Whether over three quarters are free, both of the pool and of this connection's part.
    pub fn is_ample(&self) -> bool {
        let is_ample = |free: usize, all: usize| 4 * free > 3 * all;
        let (part, state) = (self.connection.as_ref(), self.pool.0.lock());
        part.is_none_or(|part| is_ample(part.left.available_permits(), part.amount_max))
            && is_ample(state.capacity.saturating_sub(state.taken), state.capacity)
    }

    /// Whether its client holds any of the pool.
    pub fn is_in_use(&self) -> bool {
        self.pool.0.lock().held_by(self.client) > 0
    }

    async fn turn(&self, amount: usize) -> Option<OwnedSemaphorePermit> {
        let left = &self.connection.as_ref()?.left;
        Some(left.clone().acquire_many_owned(permits(amount)).await.expect("it is never closed"))
    }

    fn try_take_with(&self, permit: Option<OwnedSemaphorePermit>, amount: usize) -> Option<Grant> {
        let is_taken = self.pool.0.lock().try_take(self.client, self.elbow_room(amount), amount);
        is_taken.then(|| self.grant(amount, None, permit))
    }

    /// The connection's count already includes `amount`.
    fn elbow_room(&self, amount: usize) -> usize {
        self.connection.as_ref().map_or(0, |part| part.elbow_room_without(amount))
    }

    fn grant(
        &self,
        amount: usize,
        ticket: Option<Ticket>,
        permit: Option<OwnedSemaphorePermit>,
    ) -> Grant {
        Grant { pool: self.pool.clone(), client: self.client, amount, ticket, permit }
    }
}

impl ConnectionPart {
    fn elbow_room_without(&self, amount: usize) -> usize {
        ELBOW_ROOM * (self.amount_max - self.left.available_permits()).saturating_sub(amount)
    }
}

impl<'a> Queued<'a> {
    fn new(part: &'a ConnectionPart, amount: usize) -> Self {
        part.queued.fetch_add(amount, Relaxed);
        Self(part, amount)
    }
}

impl Drop for Queued<'_> {
    fn drop(&mut self) {
        self.0.queued.fetch_sub(self.1, Relaxed);
    }
}

impl Grant {
    /// Gives back all but `amount`. Returns how much of that it lacks.
    pub fn shrink_to(&mut self, amount: usize) -> usize {
        let spare = self.amount.saturating_sub(amount);
        if spare > 0 {
            self.amount = amount;
            self.pool.0.lock().release(self.client, spare);
            drop(self.permit.as_mut().and_then(|permit| permit.split(spare)));
        }
        amount - self.amount
    }

    /// Charges for what is already spent, even past the client's part. It then gets no more for a while.
    pub fn overdraw(&mut self, amount: usize) {
        if amount > 0 {
            self.amount += amount;
            self.pool.0.lock().charge(self.client, amount);
        }
    }
}

impl Drop for Grant {
    fn drop(&mut self) {
        let mut state = self.pool.0.lock();
        match self.ticket.and_then(|ticket| state.dequeue(self.client, ticket)) {
            Some(_) => state.serve_waiters(),
            None => state.release(self.client, self.amount),
        }
    }
}

impl State {
    fn held_by(&self, client: ClientId) -> usize {
        self.held.get(&client).copied().unwrap_or(0)
    }

    fn fits(&self, client: ClientId, elbow_room: usize, amount: usize) -> bool {
        let held = self.held_by(client);
        let Some(left) = self.capacity.checked_sub(self.taken + amount) else { return false };
        held == 0 || held + amount + elbow_room <= self.client_max && held <= HELD_PER_FREE * left
    }

    fn try_take(&mut self, client: ClientId, elbow_room: usize, amount: usize) -> bool {
        let first = self.waiting.get(&client).and_then(BTreeMap::first_key_value);
        let may_take = first.is_none_or(|(first, _)| elbow_room < first.elbow_room)
            && self.fits(client, elbow_room, amount);
        if may_take {
            self.charge(client, amount);
        }
        may_take
    }

    fn enqueue(&mut self, client: ClientId, elbow_room: usize, waiter: Waiter) -> Ticket {
        self.last_number += 1;
        let ticket = Ticket { elbow_room, number: self.last_number };
        self.waiting.entry(client).or_default().insert(ticket, waiter);
        self.serve_waiters();
        ticket
    }

    fn promote(&mut self, client: ClientId, old: Ticket, elbow_room: usize) -> Ticket {
        let Some(waiter) = self.dequeue(client, old) else { return old };
        let ticket = Ticket { elbow_room: elbow_room.min(old.elbow_room), ..old };
        self.waiting.entry(client).or_default().insert(ticket, waiter);
        self.serve_waiters();
        ticket
    }

    fn dequeue(&mut self, client: ClientId, ticket: Ticket) -> Option<Waiter> {
        let queue = self.waiting.get_mut(&client)?;
        let waiter = queue.remove(&ticket);
        if queue.is_empty() {
            self.waiting.remove(&client);
        }
        waiter
    }

    /// The client that holds least goes first, and among equals the one that has waited longest.
    fn serve_waiters(&mut self) {
        loop {
            let ready = self.waiting.iter().filter_map(|(&client, queue)| {
                let (&ticket, waiter) = queue.first_key_value()?;
                self.fits(client, ticket.elbow_room, waiter.amount).then_some((client, ticket))
            });
            let next = ready.min_by_key(|&(client, ticket)| (self.held_by(client), ticket.number));
            let Some((client, ticket)) = next else { return };
            let waiter = self.dequeue(client, ticket).expect("it was just seen");
            self.charge(client, waiter.amount);
            _ = waiter.granted.send(());
        }
    }

    fn charge(&mut self, client: ClientId, amount: usize) {
        self.set_held(client, self.held_by(client) + amount);
    }

    fn release(&mut self, client: ClientId, amount: usize) {
        self.set_held(client, self.held_by(client) - amount);
        self.serve_waiters();
    }

    /// What a client has overdrawn is not taken from the others' part.
    fn set_held(&mut self, client: ClientId, held: usize) {
        let before = match held {
            0 => self.held.remove(&client),
            _ => self.held.insert(client, held),
        };
        self.taken =
            self.taken + held.min(self.client_max) - before.unwrap_or(0).min(self.client_max);
    }
}

fn permits(amount: usize) -> u32 {
    u32::try_from(amount).expect("the callers bound it")
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    const ROGUE: ClientId = ClientId(1);
    const OTHER: ClientId = ClientId(2);

    fn take_all(room: &Room) -> Vec<Grant> {
        std::iter::from_fn(|| room.try_take(1)).collect()
    }

    #[test]
    fn more_connections_buy_nothing_and_other_clients_find_room() {
        let pool = Pool::new(300);
        let held = Vec::from_iter((0..1000).flat_map(|_| take_all(&pool.room_up_to(ROGUE, 10))));
        assert_eq!(held.len(), 300);
        assert_eq!(take_all(&pool.room(OTHER)).len(), 75);
        drop(held);
        assert_eq!(take_all(&pool.room(OTHER)).len(), 300);
    }

    #[test]
    fn greedy_connections_leave_room_for_a_modest_one_of_their_client() {
        let pool = Pool::new(300);
        let _held = Vec::from_iter((0..10).map(|_| take_all(&pool.room_up_to(ROGUE, 60))));
        assert!(pool.room_up_to(ROGUE, 60).try_take(10).is_some());
    }

    #[test]
    fn the_client_that_holds_least_is_served_first_and_giving_up_leaks_nothing() {
        let pool = Pool::new(3);
        let (rogue, other) = (pool.room(ROGUE), pool.room(OTHER));
        let (mut held, last) = (take_all(&rogue), take_all(&pool.room(ClientId(3))));
        let mut waits = [&rogue, &rogue, &other].map(|room| Box::pin(room.wait(1)));
        assert!(waits.iter_mut().all(|wait| wait.now_or_never().is_none()));
        held.pop();
        let [first, second, mut others] = waits;
        assert!(others.as_mut().now_or_never().is_some());
        drop((second, held, last, first));
        assert!(!rogue.is_wanted() && !rogue.is_in_use());
        assert_eq!(take_all(&rogue).len(), 3);
    }

    #[tokio::test(start_paused = true)]
    async fn a_waiter_is_served_once_its_connection_has_given_its_room_back() {
        let pool = Pool::new(300);
        let (_slow, room) = (pool.room(ROGUE).try_take(250), pool.room_up_to(ROGUE, 60));
        let held = take_all(&room);
        let mut waiter = Box::pin(room.wait(30));
        assert!(timeout(PATIENCE, &mut waiter).await.is_err());
        drop(held);
        assert!(timeout(PATIENCE, waiter).await.is_ok());
    }

    #[test]
    fn room_is_wanted_by_one_who_waits_behind_its_own_connection() {
        let room = Pool::new(300).room_up_to(ROGUE, 10);
        let (_held, mut waiter) = (room.try_take(8), Box::pin(room.wait(4)));
        assert!(!room.is_wanted());
        assert!(waiter.as_mut().now_or_never().is_none() && room.is_wanted());
    }

    #[test]
    fn room_that_two_wait_for_goes_to_the_one_that_holds_less() {
        let pool = Pool::new(300);
        let rooms = [1, 2, 3, 4].map(|number| pool.room(ClientId(number)));
        let mut held =
            Vec::from_iter(rooms.iter().zip([2, 1, 300, 47]).map(|(it, n)| it.try_take(n)));
        let mut waits = [&rooms[0], &rooms[1]].map(|room| Box::pin(room.wait(60)));
        assert!(waits.iter_mut().all(|wait| wait.now_or_never().is_none()));
        held.pop();
        let served = waits.each_mut().map(|wait| wait.now_or_never());
        assert_eq!(served.each_ref().map(Option::is_some), [false, true]);
    }

    #[test]
    fn room_is_ample_until_a_quarter_of_the_pool_or_of_the_connections_part_is_taken() {
        let pool = Pool::new(300);
        let room = pool.room_up_to(ROGUE, 40);
        for (taker, quarter) in [(&room, 10), (&pool.room(OTHER), 100)] {
            let is_ample = |amount| taker.try_take(amount).map(|_held| room.is_ample());
            assert_eq!([quarter - 1, quarter].map(is_ample), [Some(true), Some(false)]);
        }
    }

    #[test]
    fn an_overdraft_stops_only_its_own_client() {
        let pool = Pool::new(300);
        let mut grant = pool.room(ROGUE).try_take(1).unwrap();
        grant.overdraw(1000);
        assert!(pool.room(ROGUE).try_take(1).is_none());
        assert_eq!(take_all(&pool.room(OTHER)).len(), 75);
    }
}
