//! An [`Urgent`] pull gets the values that requests wait for, from each request in turn.
//!
//! It has a window of its own. So it never waits for a page of the refill to end, and its many small
//! pages never take the place of the refill's large ones.

use std::collections::BTreeMap;
use std::time::Duration;

use dealing::{Value, ValueRef};
use paxos::Address;
use store::Demand;

use super::pull::{Kind, Offer, Plan, Pull};
use super::source::Request;

/// In heartbeats: how often it asks again for what nobody had.
const ROUND_HEARTBEATS: u32 = 2;
/// A message's worth of the smallest values.
const PAGE_VALUES_MAX: usize = 4096;

pub(crate) struct Urgent<K: Kind> {
    pub pull: Pull<K>,
    /// Those in the pull's pages.
    asked: BTreeMap<Address, ValueRef>,
    /// The turn at which the next page begins.
    cursor: (u64, u64),
    /// The demand's next serial number when the last round began, and when this one did.
    rounds: [u64; 2],
    next_round_at: Duration,
}

impl<K: Kind> Default for Urgent<K> {
    fn default() -> Self {
        let (pull, asked, cursor, rounds, next_round_at) = Default::default();
        Self { pull, asked, cursor, rounds, next_round_at }
    }
}

impl<K: Kind<Wanted = ValueRef>> Urgent<K> {
    pub fn is_idle(&self, demand: &Demand) -> bool {
        self.pull.is_settled() && demand.is_met()
    }

    /// As [`Pull::poll`]. `weight` is what one source sends of a value. If it `is_second`, it leaves
    /// each value to another pull for a whole round.
    pub fn poll(
        &mut self,
        demand: &Demand,
        (offers, plan): (&[Offer<K::Node>], &Plan),
        is_second: bool,
        weight: impl Fn(&ValueRef) -> usize,
    ) -> Vec<(K::Node, Request, bool)> {
        self.pull.take_done().for_each(|address| _ = self.asked.remove(&address));
        if plan.now >= self.next_round_at {
            self.next_round_at = plan.now + plan.timing.heartbeat * ROUND_HEARTBEATS;
            (self.cursor, self.rounds) = ((0, 0), [self.rounds[1], demand.next_serial()]);
        }
        let end = if is_second { self.rounds[0] } else { u64::MAX };
        self.pull.poll(offers, plan, |bytes_max| {
            let (mut page, mut bytes) = (Vec::new(), 0);
            while bytes < bytes_max
                && page.len() < PAGE_VALUES_MAX
                && let Some(value) = demand.take_turn(&mut self.cursor, end)
            {
                if self.asked.insert(value.address, value.clone()).is_none() {
                    bytes += weight(&value);
                    page.push(value);
                }
            }
            page.sort_by_key(|it| it.address);
            (!page.is_empty()).then_some((page, bytes))
        })
    }

    pub fn references(&self, request: &Request) -> Vec<ValueRef> {
        request.addresses.iter().filter_map(|it| self.asked.get(&it).cloned()).collect()
    }

    /// As [`Pull::finish`]. No value waits for the rest of its page, which may never come.
    pub fn finish(&mut self, page: Address, values: Vec<Value>, demand: &Demand) {
        demand.deliver(&values);
        self.pull.finish(page, values);
    }
}
