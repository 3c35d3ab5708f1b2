//! A [`History`] is a node and its leaders, whose slots create values. It knows which fragments the
//! node must have, and which it must not.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use acceptor::{Options, Result};
use paxos::messages::{Backfill, Release};
use paxos::{Address, Fragment, Opening, Reply, Request, Slot, Tag, TestKey};
use segments::MemoryDisk;

use crate::node::{Leader, Node, SEAT};

pub const VALUES_PER_SLOT: u32 = 3;

pub struct History {
    pub disk: Arc<MemoryDisk>,
    pub node: Node,
    pub leader: Leader,
    /// Each dead value, and the commit point that covers its death.
    died: BTreeMap<Address, Slot>,
}

impl History {
    pub fn new(options: Options) -> Self {
        let (disk, mut leader) = (Arc::new(MemoryDisk::new()), Leader::default());
        leader.succeed(0);
        let node = Node::start_with(&disk, SEAT, options).unwrap();
        Self { disk, node, leader, died: BTreeMap::new() }
    }

    pub fn deal(&mut self, count: usize) {
        self.leader.deal(count);
        let new = self.leader.shares.iter_mut().rev().take(count);
        new.for_each(|share| share.fragments = fragments(share.tag).collect());
    }

    /// Of the committed values, those that are `chosen` die.
    pub fn kill(&mut self, mut chosen: impl FnMut(Address) -> bool) {
        let committed = self.leader.committed;
        for share in &mut self.leader.shares[..committed.0 as usize] {
            let dead = share.fragments.extract_if(.., |it| chosen(it.address));
            self.died.extend(dead.map(|it| (it.address, committed)));
        }
    }

    /// Opens a session, and sends the log from the trim point up to `end`.
    pub fn send(&mut self, end: usize) -> Result<Vec<Reply>> {
        let accept = self.leader.accept(self.leader.trim.0 as usize..end);
        self.node.handle([self.leader.prepare(), accept])
    }

    pub fn backfill(&mut self, slots: Range<Slot>) -> Result<Vec<Reply>> {
        self.node.handle([self.backfill_of(slots)])
    }

    pub fn backfill_of(&self, slots: Range<Slot>) -> Request {
        let (watermarks, fragments) = (self.leader.watermarks(), self.live(slots.clone()));
        let backfill = Backfill { watermarks, slots, number: SEAT.number, fragments };
        Request::Backfill(self.leader.session(), backfill)
    }

    /// Tells the node which values live, and allows it no garbage.
    pub fn release(&mut self) -> Result<Vec<Reply>> {
        let (watermarks, as_of) = (self.leader.watermarks(), self.leader.committed);
        let live = vec![self.live(Slot(0)..as_of).iter().map(|it| it.address).collect()];
        let range = Address::all_of(Slot(0)..as_of);
        let release = Release { watermarks, as_of, range, live, garbage_bytes_max: 0 };
        self.node.handle([Request::Release(self.leader.session(), release)])
    }

    pub fn collect(&mut self) -> Result<()> {
        while self.node.storage.collector().step()? {}
        self.node.handle([]).map(drop)
    }

    /// Under a new leader, which is then replaced by one that calls the node back.
    pub fn retire(&mut self) -> Result<Vec<Reply>> {
        self.leader.succeed(self.leader.shares.len());
        let Leader { ballot, recovered, .. } = self.leader.clone();
        self.leader.succeed(self.leader.shares.len());
        let opening = Opening { ballot, recovered, ..Opening::default() };
        self.node.handle([Request::Retire(Box::new(TestKey(1).signer(SEAT.shard).sign(opening)))])
    }

    /// Sends the node all that it says that it lacks.
    pub fn catch_up(&mut self) {
        self.send(self.leader.shares.len()).unwrap();
        self.backfill(self.node.rules.hard_state().gap.clone()).unwrap();
        for slot in self.node.damaged() {
            if Slot(slot) < self.leader.trim {
                self.backfill(Slot(slot)..Slot(slot + 1)).unwrap();
            } else {
                let share = self.leader.shares[slot as usize].clone();
                self.node.handle([Request::Repair(self.leader.session(), vec![share])]).unwrap();
            }
        }
    }

    pub fn live(&self, slots: Range<Slot>) -> Vec<Fragment> {
        let shares = &self.leader.shares[slots.start.0 as usize..slots.end.0 as usize];
        shares.iter().flat_map(|share| share.fragments.clone()).collect()
    }

    /// Every fragment that can be read back.
    pub fn held(&self) -> Vec<Fragment> {
        let end = self.leader.shares.len() as u64 + 100;
        let all = Vec::from_iter((0..end).map(Slot).flat_map(addresses));
        self.node.storage.share_reader().fetch_fragments(&all).unwrap().fragments
    }

    /// Panics unless the node has each live fragment that its hard state claims, and none of
    /// another dealing. For each one that is gone, `committed` must cover the death.
    pub fn check(&self, committed: Slot) {
        let hard_state = self.node.rules.hard_state();
        let (chain, mut held) = (hard_state.stored_chain(), self.held().into_iter().peekable());
        for slot in (0..chain.end().0).map(Slot) {
            let trimmed = || self.leader.shares[slot.0 as usize].tag.dealing;
            let dealing = chain.dealing(slot).unwrap_or_else(trimmed);
            for due in fragments(Tag { slot, dealing, ..Tag::default() }) {
                if let Some(found) = held.next_if(|it| it.address == due.address) {
                    assert!(found == due, "{found:?} is of another dealing");
                } else if !hard_state.gap.contains(&slot) {
                    let died = self.died.get(&due.address);
                    assert!(died.is_some_and(|&it| it <= committed), "{due:?} is gone: {died:?}");
                }
            }
        }
        assert_eq!(held.next(), None, "a fragment has no slot");
    }
}

fn addresses(slot: Slot) -> impl Iterator<Item = Address> {
    (0..VALUES_PER_SLOT).map(move |index| Address { slot, index })
}

fn fragments(tag: Tag) -> impl Iterator<Item = Fragment> {
    addresses(tag.slot).map(move |address| {
        let body = format!("<fragment of {:06}:{}/{}>", tag.slot.0, address.index, tag.dealing);
        Fragment::new(address, body.into())
    })
}
