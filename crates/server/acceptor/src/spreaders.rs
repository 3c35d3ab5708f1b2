//! An acceptor wakes for the leader. Fragments that other keepers spread are of no use before the
//! Accept that names them, so they are left in their sockets until one does.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use paxos::Reply;
use paxos::leader::Timing;

pub struct Spreaders {
    /// A probe or a Prepare behind fragments waits up to this long: a tenth of a slow round trip.
    patience: Duration,
    /// The keeper that sent the last Accept.
    leader: Option<Arc<str>>,
    resting: BTreeMap<Arc<str>, net::Sender<Reply>>,
}

impl Spreaders {
    pub fn new(timing: Timing) -> Self {
        Self { patience: timing.heartbeat / 5, leader: None, resting: BTreeMap::new() }
    }

    /// `is_waiting` says whether any Accept still lacks fragments.
    pub fn after_spread(&mut self, keeper: &Arc<str>, link: &net::Sender<Reply>, is_waiting: bool) {
        if !is_waiting && self.leader.as_ref() != Some(keeper) {
            link.read_later(self.patience);
            self.resting.insert(keeper.clone(), link.clone());
        }
    }

    pub fn after_accept(&mut self, keeper: &Arc<str>, is_waiting: bool) {
        let is_new_leader = self.leader.replace(keeper.clone()).as_ref() != Some(keeper);
        if is_waiting || is_new_leader {
            std::mem::take(&mut self.resting).values().for_each(net::Sender::read_now);
        }
    }
}
