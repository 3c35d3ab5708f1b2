//! The [`Demand`] lists the values that requests need and the store lacks.
//!
//! A read that meets such values fails with [`Error::Missing`](crate::Error::Missing), which carries
//! a [`Wanted`]. For as long as that lives the keeper fetches the values, and once they have come
//! they stay in memory. So the next try finds them, and a request that ends leaves nothing behind.
//!
//! A value in cold storage is wanted in the same way, so that no request's thread waits for a bucket.
//! It has a queue of its own, and other nodes are asked only once it has been [passed on](Demand::pass_on).
//!
//! Requests take turns by bytes, so a small one never waits for all of a large one's values.
//!
//! The values are not written from here, since each that came out of turn would begin a file of its own.
//! The refill brings them again. See `journal/serve-first.md`.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fmt;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use dealing::{Sealed, Value, ValueRef};
use parking_lot::Mutex;
use paxos::{Address, Slot};

/// Twice the largest response. Values beyond this are not fetched until other requests have ended.
const BYTES_MAX: u64 = 512 << 20;
/// So much more is kept for the [`FIRST_BYTES`] of each request, which large ones must not shut out.
const RESERVE_BYTES: u64 = 64 << 20;
const FIRST_BYTES: u64 = 8 << 20;
/// What a value takes here besides its bytes.
const WANT_BYTES: u64 = 256;

/// A value's place in the queue: the bytes that come before it, and a serial number to break ties.
type Turn = (u64, u64);

#[derive(Clone, Default)]
pub struct Demand(Arc<Mutex<Wants>>);

/// Has some values fetched, and keeps them in memory. One that has died may never come, so whoever
/// waits for them must also try again now and then, on a newer snapshot.
#[derive(Clone, Default)]
pub struct Wanted(BTreeMap<Address, Arc<Hold>>);

#[derive(Default)]
struct Wants {
    by_address: BTreeMap<Address, Want>,
    /// Those that have not come, and are asked of other nodes.
    awaited: Queue,
    /// Those that the bucket has yet to be asked for.
    cold: Queue,
    /// Is woken when `cold` grows.
    cold_fetcher: Option<Waker>,
    is_closed: bool,
    next_serial: u64,
    bytes: u64,
}

#[derive(Default)]
struct Queue {
    turns: BTreeMap<Turn, Address>,
    /// The bytes of the furthest turn that has been taken. A new request's turns begin there.
    front: u64,
}

struct Want {
    value: ValueRef,
    /// It is left to the bucket.
    is_cold: bool,
    /// That of its first hold, or a new one once it has been passed on.
    serial: u64,
    /// The earliest that any request has given it.
    turn: Turn,
    body: Option<Sealed>,
    holds: Vec<(u64, Option<Waker>)>,
}

struct Hold {
    demand: Demand,
    address: Address,
    serial: u64,
}

impl Demand {
    /// `values` must be committed.
    pub fn want(&self, values: impl IntoIterator<Item = ValueRef>) -> Wanted {
        self.want_from(values, false)
    }

    /// The same for values that lie in the bucket.
    pub(crate) fn want_cold(&self, values: impl IntoIterator<Item = ValueRef>) -> Wanted {
        let wanted = self.want_from(values, true);
        let fetcher = self.0.lock().cold_fetcher.take_if(|_| !wanted.0.is_empty());
        fetcher.into_iter().for_each(Waker::wake);
        wanted
    }

    fn want_from(&self, values: impl IntoIterator<Item = ValueRef>, is_cold: bool) -> Wanted {
        let mut bytes = 0;
        let holds = values.into_iter().filter_map(|value| {
            let bytes_before = bytes;
            bytes += cost(&value);
            self.hold(value, bytes_before, is_cold)
        });
        Wanted(holds.map(|hold| (hold.address, Arc::new(hold))).collect())
    }

    /// Whether nothing is wanted of other nodes.
    pub fn is_met(&self) -> bool {
        self.0.lock().awaited.turns.is_empty()
    }

    /// Ready once [`Demand::take_cold`] has something, or with false once the store has been closed.
    /// Only one task may wait for it.
    pub fn poll_cold(&self, cx: &Context) -> Poll<bool> {
        let mut wants = self.0.lock();
        if wants.is_closed || !wants.cold.turns.is_empty() {
            return Poll::Ready(!wants.is_closed);
        }
        wants.cold_fetcher = Some(cx.waker().clone());
        Poll::Pending
    }

    /// The next values to ask the bucket for, about `bytes_max` of them. Each must then be delivered
    /// or passed on.
    pub fn take_cold(&self, count_max: usize, bytes_max: u64) -> Vec<ValueRef> {
        let Wants { cold, by_address, .. } = &mut *self.0.lock();
        let (mut page, mut bytes) = (Vec::new(), 0);
        while page.len() < count_max
            && bytes < bytes_max
            && let Some((turn, address)) = cold.turns.pop_first()
        {
            cold.front = turn.0.max(cold.front);
            bytes += cost(&by_address[&address].value);
            page.push(by_address[&address].value.clone());
        }
        page
    }

    /// Has other nodes asked for those of `values` that the bucket has not given, in this order.
    pub fn pass_on(&self, values: &[ValueRef]) {
        let Wants { awaited, cold, by_address, next_serial, .. } = &mut *self.0.lock();
        let mut bytes = awaited.front;
        for value in values {
            let want = by_address.get_mut(&value.address);
            let Some(want) = want.filter(|it| it.is_cold && it.body.is_none()) else { continue };
            cold.turns.remove(&want.turn);
            // By its old number a leader would think that the other keepers have had their round.
            (want.is_cold, want.serial, want.turn) = (false, *next_serial, (bytes, *next_serial));
            awaited.turns.insert(want.turn, value.address);
            (bytes, *next_serial) = (bytes + cost(value), *next_serial + 1);
        }
    }

    pub(crate) fn close(&self) {
        let mut wants = self.0.lock();
        wants.is_closed = true;
        wants.cold_fetcher.take().into_iter().for_each(Waker::wake);
    }

    /// Whatever is first wanted from now on gets this number or a higher one.
    pub fn next_serial(&self) -> u64 {
        self.0.lock().next_serial
    }

    /// The next value from `cursor` on that has not come, of those with serial numbers below
    /// `serial_end`. Moves `cursor` past all that it has looked at.
    pub fn take_turn(&self, cursor: &mut Turn, serial_end: u64) -> Option<ValueRef> {
        let Wants { awaited: Queue { turns, front }, by_address, .. } = &mut *self.0.lock();
        let want = turns.range(*cursor..).find_map(|(&(bytes, serial), address)| {
            *cursor = (bytes, serial + 1);
            Some(&by_address[address]).filter(|it| it.serial < serial_end)
        })?;
        *front = want.turn.0.max(*front);
        Some(want.value.clone())
    }

    /// Takes those of `values` that are awaited, and sealed under the keys that their rows have.
    pub fn deliver(&self, values: &[Value]) {
        let mut wakers = Vec::new();
        for Value { address, body } in values {
            let wants = &mut *self.0.lock();
            let Some(want) = wants.by_address.get_mut(address) else { continue };
            let is_its = body.fingerprint() == Some(want.value.key.fingerprint())
                && body.len() == want.value.len as usize;
            if is_its && want.body.is_none() {
                let queue = if want.is_cold { &mut wants.cold } else { &mut wants.awaited };
                queue.turns.remove(&want.turn);
                want.body = Some(body.clone());
                wakers.extend(want.holds.iter_mut().filter_map(|(_, waker)| waker.take()));
            }
        }
        wakers.into_iter().for_each(Waker::wake);
    }

    pub(crate) fn get(&self, address: Address) -> Option<Value> {
        let body = self.0.lock().by_address.get(&address)?.body.clone()?;
        Some(Value { address, body })
    }

    fn hold(&self, value: ValueRef, bytes_before: u64, is_cold: bool) -> Option<Hold> {
        let wants = &mut *self.0.lock();
        let (address, serial) = (value.address, wants.next_serial);
        let is_cold = wants.by_address.get(&address).map_or(is_cold, |it| it.is_cold);
        let queue = if is_cold { &mut wants.cold } else { &mut wants.awaited };
        let turn = (queue.front + bytes_before, serial);
        let is_early = bytes_before + cost(&value) <= FIRST_BYTES;
        let bytes_max = BYTES_MAX + if is_early { RESERVE_BYTES } else { 0 };
        let want = match wants.by_address.entry(address) {
            Entry::Occupied(want) => want.into_mut(),
            Entry::Vacant(_) if wants.bytes + cost(&value) > bytes_max => return None,
            Entry::Vacant(place) => {
                wants.bytes += cost(&value);
                queue.turns.insert(turn, address);
                let holds = Vec::with_capacity(1);
                place.insert(Want { value, is_cold, serial, turn, body: None, holds })
            }
        };
        if turn < want.turn && queue.turns.remove(&want.turn).is_some() {
            queue.turns.insert(turn, address);
            want.turn = turn;
        }
        want.holds.push((serial, None));
        wants.next_serial += 1;
        Some(Hold { demand: self.clone(), address, serial })
    }
}

impl Wanted {
    pub fn add(&mut self, more: Self) {
        self.0.extend(more.0);
    }

    pub(crate) fn contains(&self, address: Address) -> bool {
        self.0.contains_key(&address)
    }

    pub fn forget_below(&mut self, slot: Slot) {
        while self.0.first_key_value().is_some_and(|(address, _)| address.slot < slot) {
            self.0.pop_first();
        }
    }

    /// Whether all have come. Never if it is empty: nothing is then being fetched for its request.
    pub fn is_here(&self) -> bool {
        !self.0.is_empty() && self.0.values().rev().all(|it| it.demand.get(it.address).is_some())
    }

    /// Ready once it [is here](Self::is_here).
    pub fn poll(&self, cx: &Context) -> Poll<()> {
        // The last come last, so it is seldom woken in vain.
        for hold in self.0.values().rev() {
            let mut wants = hold.demand.0.lock();
            let want = wants.by_address.get_mut(&hold.address).expect("it is held");
            if want.body.is_none() {
                let position = want.position_of(hold);
                want.holds[position].1 = Some(cx.waker().clone());
                return Poll::Pending;
            }
        }
        if self.0.is_empty() { Poll::Pending } else { Poll::Ready(()) }
    }

    /// Those that have come, ascending.
    pub fn values(&self) -> impl Iterator<Item = Value> {
        self.0.values().filter_map(|hold| hold.demand.get(hold.address))
    }
}

impl Want {
    fn position_of(&self, hold: &Hold) -> usize {
        self.holds.binary_search_by_key(&hold.serial, |it| it.0).expect("it is held")
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        let wants = &mut *self.demand.0.lock();
        let want = wants.by_address.get_mut(&self.address).expect("it is held");
        want.holds.remove(want.position_of(self));
        if want.holds.is_empty() {
            wants.bytes -= cost(&want.value);
            let queue = if want.is_cold { &mut wants.cold } else { &mut wants.awaited };
            queue.turns.remove(&want.turn);
            wants.by_address.remove(&self.address);
        }
    }
}

impl fmt::Debug for Wanted {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} values", self.0.len())
    }
}

fn cost(value: &ValueRef) -> u64 {
    WANT_BYTES + u64::from(value.len)
}

#[cfg(test)]
mod tests {
    use dealing::{Sealer, ValueKey};

    use super::*;

    fn value(index: u32, key: u8) -> (ValueRef, Value) {
        let (address, key) = (Address { slot: Slot(1), index }, ValueKey::from_bytes(&[key; 32]));
        let body = Sealer::default().seal(&key, b"record");
        (ValueRef { address, key, len: 6 }, Value { address, body })
    }

    #[test]
    fn a_value_is_awaited_and_kept_only_while_some_request_holds_it() {
        let (demand, (reference, right)) = (Demand::default(), value(0, 1));
        let [first, second] = [(); 2].map(|()| demand.want([reference.clone()]));
        drop(first);
        demand.deliver(&[value(0, 2).1]);
        assert!(!demand.is_met() && !second.is_here(), "it took another dealing's value");
        demand.deliver(std::slice::from_ref(&right));
        assert!(demand.is_met() && second.values().all(|it| it.body == right.body));
        assert!(second.is_here());
        drop(second);
        assert!(demand.get(right.address).is_none());
        drop(demand.want([reference]));
        assert!(demand.is_met());
    }

    #[test]
    fn what_does_not_fit_in_memory_waits_until_another_request_ends() {
        let demand = Demand::default();
        let large = |index| ValueRef { len: BYTES_MAX as u32 / 2, ..value(index, 1).0 };
        let first = demand.want([large(0)]);
        assert!(demand.want([large(1)]).0.is_empty());
        drop(first);
        assert_eq!(demand.want([large(1)]).0.len(), 1);
    }
}
