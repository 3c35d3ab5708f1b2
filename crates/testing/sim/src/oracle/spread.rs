//! [`Spread`] knows every value that a client's command held, and the machines that were sent
//! fragments of it before it had a slot.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use bytes::Bytes;
use dealing::{Dealer, Sealed, Value};
use paxos::{AcceptorId, Address, Fragment, Handle, Piece, Share};
use store::StateMachine;

use super::Keyring;
use super::history::History;
use crate::scenario::Scenario;

pub struct Spread {
    dealer: Dealer,
    machine: Arc<dyn StateMachine>,
    values: HashMap<Handle, (Sealed, BTreeSet<AcceptorId>)>,
    pub latest: Handle,
    pub pieces_sent: usize,
}

impl Spread {
    pub fn new(scenario: &Scenario, history: &History) -> Self {
        let machine = history.state_machine((&scenario.tuning).into());
        let (values, latest, pieces_sent) = Default::default();
        Self { dealer: Keyring::dealer(scenario), machine, values, latest, pieces_sent }
    }

    pub fn took(&mut self, command: &Bytes) {
        self.machine.visit_values(command, &mut |value| {
            let earlier = self.values.insert(value.handle(), (value, BTreeSet::new()));
            assert!(earlier.is_none(), "P4: two values have one handle");
        });
    }

    /// The machine `to` holds the share `number`.
    pub fn sent(&mut self, to: AcceptorId, number: AcceptorId, pieces: &[Piece]) {
        for Piece { handle, body } in pieces {
            let own = self.fragment(*handle, Address::default(), number).body;
            assert!(own == body, "P3: acceptor {number} was spread a fragment that is not its own");
            self.values.entry(*handle).and_modify(|(_, holders)| _ = holders.insert(to));
            (self.latest, self.pieces_sent) = (*handle, self.pieces_sent + 1);
        }
    }

    pub fn holders_of(&self, value: &Sealed) -> impl Iterator<Item = AcceptorId> {
        self.values.get(&value.handle()).into_iter().flat_map(|(_, holders)| holders).copied()
    }

    /// What a vote for `share` must stand for.
    pub fn complete(&self, share: &Share) -> Share {
        let whole = |it: &Fragment| match it.handle {
            Some(handle) => self.fragment(handle, it.address, share.number),
            None => it.clone(),
        };
        Share { fragments: share.fragments.iter().map(whole).collect(), ..share.clone() }
    }

    fn fragment(&self, handle: Handle, address: Address, number: AcceptorId) -> Fragment {
        let (body, _) = self.values.get(&handle).expect("P4: a handle names no client's value");
        let value = Value { address, body: body.clone() };
        self.dealer.deal_values(&[value], &[number]).remove(0).remove(0)
    }
}
