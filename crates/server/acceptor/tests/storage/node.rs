//! A [`Node`] is an acceptor driven by hand, as the server drives it.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use acceptor::{Options, Result, Storage};
use paxos::acceptor::Seat;
use paxos::messages::{Accept, Prepare};
use paxos::{Acceptor, AcceptorId, Ballot, ClusterId, DealingId, Incarnation, Reply, Request};
use paxos::{Chain, Opening, Session, ShardId, Share, Signed, Slot, Tag, TestKey, Watermarks};
use segments::MemoryDisk;

pub const SEAT: Seat = Seat { cluster: ClusterId(7), shard: ShardId(0), number: AcceptorId(3) };
pub const OPTIONS: Options =
    Options { segment_bytes: 700, value_file_bytes: 700, reserve_bytes: 4000, quota_bytes: None };

pub struct Node {
    pub rules: Acceptor,
    pub storage: Storage,
}

impl Node {
    pub fn start(disk: &Arc<MemoryDisk>) -> Self {
        Self::start_with(disk, SEAT, OPTIONS).unwrap()
    }

    pub fn start_with(disk: &Arc<MemoryDisk>, seat: Seat, options: Options) -> Result<Self> {
        let (storage, hard_state, watermarks) = Storage::open(disk.clone(), seat, options)?;
        let rules = Acceptor::new(seat, Incarnation(1), hard_state, watermarks, Duration::ZERO);
        Ok(Self { rules, storage })
    }

    /// Handles `requests` as one group commit.
    pub fn handle(&mut self, requests: impl IntoIterator<Item = Request>) -> Result<Vec<Reply>> {
        let share_reader = self.storage.share_reader().clone();
        let effects = requests.into_iter().map(|mut request| {
            share_reader.shed_shares_if_full(&mut request, &self.rules, 0);
            self.rules.set_disk_health(share_reader.health());
            ((), self.rules.handle(request, Duration::ZERO))
        });
        let replies = self.storage.carry_out(effects.collect::<Vec<_>>())?;
        Ok(replies.into_iter().map(|((), reply)| reply).collect())
    }

    /// Every share that can be read back.
    pub fn shares(&self) -> Vec<Share> {
        self.storage.share_reader().fetch(Slot(0)..Slot(u64::MAX)).unwrap().shares
    }

    pub fn damaged(&self) -> Vec<u64> {
        let damaged = self.storage.share_reader().health().damaged;
        damaged.into_iter().flat_map(|slots| slots.start.0..slots.end.0).collect()
    }
}

/// A leader's log, from slot 0.
#[derive(Clone, Default)]
pub struct Leader {
    pub ballot: Ballot,
    pub recovered: Chain,
    pub shares: Vec<Share>,
    pub committed: Slot,
    pub trim: Slot,
    /// Firmly.
    pub secured: Slot,
    pub locally_secured: Slot,
}

impl Leader {
    /// Takes over with a higher ballot, having recovered the slots below `kept`.
    pub fn succeed(&mut self, kept: usize) {
        let number = self.ballot.number + 1;
        self.ballot = Ballot { number, nonce: number };
        self.shares.truncate(kept);
        self.locally_secured = Slot(0);
        self.recovered = Chain::default();
        self.shares.iter().for_each(|share| self.recovered.push(&share.tag));
    }

    pub fn deal(&mut self, count: usize) {
        for _ in 0..count {
            let (slot, dealing) = (Slot(self.shares.len() as u64), self.ballot.dealing());
            let previous = self.previous(self.shares.len());
            let tag = Tag { cluster: SEAT.cluster, shard: SEAT.shard, slot, dealing, previous };
            let body = format!("<share of {:06}/{dealing}>", slot.0);
            self.shares.push(Share::new(tag, SEAT.number, body.into()));
        }
    }

    pub fn session(&self) -> Session {
        Session { ballot: self.ballot, incarnation: Incarnation(1) }
    }

    pub fn prepare(&self) -> Request {
        Request::Prepare(Prepare {
            ballot: TestKey(1).signer(SEAT.shard).sign(self.ballot),
            attempt: 0,
        })
    }

    pub fn watermarks(&self) -> Signed<Watermarks> {
        let &Self { ballot, committed, trim, secured, .. } = self;
        TestKey(1).signer(SEAT.shard).sign(Watermarks {
            ballot,
            committed,
            trim,
            secured: paxos::Secured { end: self.locally_secured.max(secured), firm_end: secured },
            ..Watermarks::default()
        })
    }

    pub fn accept(&self, slots: Range<usize>) -> Request {
        let (ballot, signer) = (self.ballot, TestKey(1).signer(SEAT.shard));
        let opening = Opening { ballot, recovered: self.recovered.clone(), ..Opening::default() };
        let accept = Accept {
            opening: Some(Box::new(signer.sign(opening))),
            watermarks: self.watermarks(),
            first: Slot(slots.start as u64),
            shares: self.shares[slots].to_vec(),
        };
        Request::Accept(self.session(), accept)
    }

    fn previous(&self, slot: usize) -> DealingId {
        self.shares[..slot].last().map(|share| share.tag.dealing).unwrap_or_default()
    }
}
