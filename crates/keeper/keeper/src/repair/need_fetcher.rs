//! The [`NeedFetcher`] asks the other keepers for the values that requests here wait for. The leader
//! gets what it lacks itself from the acceptors, so a standby can have any committed value.

use std::time::Duration;

use dealing::{Value, ValueRef};
use paxos::leader::Timing;
use paxos::{Address, KeeperId};
use store::Demand;

use super::pull::{Kind, Offer, Plan, Ripe};
use super::urgent::Urgent;
use crate::messages::{Ask, Message};
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::settings::Settings;

#[derive(Default)]
pub(crate) struct NeedFetcher(Urgent<NeededValues>);

struct NeededValues;

impl Kind for NeededValues {
    type Node = KeeperId;
    type Wanted = ValueRef;
    type Piece = Value;
    const REQUESTS_MAX: usize = 16;
    const ARE_KEEPERS: bool = true;

    fn address(wanted: &ValueRef) -> Address {
        wanted.address
    }

    fn weight(piece: &Value) -> usize {
        piece.body.len()
    }
}

impl NeedFetcher {
    pub fn poll(
        &mut self,
        demand: &Demand,
        peers: &Peers,
        settings: &Settings,
        now: Duration,
        out: &mut Outbox,
    ) {
        if self.0.is_idle(demand) {
            return;
        }
        let (bytes_max, timing) = (settings.tuning.window_bytes, settings.timing());
        let plan = Plan { threshold: 1, bytes_max, timing, now };
        let offers = Vec::from_iter(peers.others(now).map(|(node, heartbeat)| Offer {
            node,
            is_last_resort: heartbeat.lacks_values && heartbeat.lead.is_none(),
            idle_max: Duration::MAX,
        }));
        let weight = |it: &ValueRef| it.len.max(1) as usize;
        for (to, request, _) in self.0.poll(demand, (&offers, &plan), false, weight) {
            out.send(to, Message::NeedValues(request.ask, self.0.references(&request)));
        }
    }

    pub fn handle_values(
        &mut self,
        request: (KeeperId, Ask),
        values: Vec<Value>,
        demand: &Demand,
        timing: Timing,
        now: Duration,
    ) {
        demand.deliver(&self.0.pull.handle_answer(request, (Address::END, values), timing, now));
        while let Some(Ripe { page, answers, .. }) = self.0.pull.take_ripe(1) {
            let mut values = Vec::from_iter(answers.into_iter().flat_map(|(_, values)| values));
            values.sort_by_key(|it| it.address);
            self.0.finish(page, values, demand);
        }
    }
}

#[cfg(test)]
mod tests {
    use dealing::ValueKey;
    use paxos::Slot;

    use super::*;

    const VALUE_BYTES: u32 = 1 << 20;

    fn value(index: u32) -> ValueRef {
        let (address, key) = (Address { slot: Slot(1), index }, ValueKey::from_bytes(&[1; 32]));
        ValueRef { address, key, len: VALUE_BYTES }
    }

    /// CO3. The range may have the small request's value too, or take all the memory.
    #[test]
    fn a_small_request_does_not_wait_for_the_values_of_a_large_range() {
        for (range, small) in [(0..200, 1000), (0..200, 199), (0..600, 1000)] {
            let (demand, mut urgent) = (Demand::default(), Urgent::<NeededValues>::default());
            let _held = [demand.want(range.map(value)), demand.want([value(small)])];
            let timing = Timing::for_election_timeout(Duration::from_millis(700));
            let plan = Plan { threshold: 1, bytes_max: 32 << 20, timing, now: Duration::ZERO };
            let offers = [1, 2].map(KeeperId);
            let offers =
                offers.map(|node| Offer { node, is_last_resort: false, idle_max: Duration::MAX });
            let requests = urgent.poll(&demand, (&offers, &plan), false, |it| it.len as usize);
            let mut asked = requests.iter().flat_map(|(_, request, _)| request.addresses.iter());
            assert!(asked.any(|it| it.index == small), "value {small} waits behind the range");
        }
    }
}
