//! The [`Acceptor`]'s rules. It keeps tags and ballots; shares only pass through, to the disk.

use std::ops::Range;
use std::time::Duration;

use crate::messages::{Accept, Confirm, Confirmed, Prepare, Probed, Promise};
use crate::{AcceptorId, ClusterId, HardState, Incarnation, Reply, Request, Session, ShardId};
use crate::{Share, Slot};

/// Whose shares an acceptor holds. It refuses all others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Seat {
    pub cluster: ClusterId,
    pub shard: ShardId,
    pub number: AcceptorId,
}

/// What the driver knows about the disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct DiskHealth {
    /// Ascending. If there are very many, the first few will do.
    pub damaged: Vec<Range<Slot>>,
    pub low_on_space: bool,
    /// The driver is turning shares away.
    pub full: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Effect {
    Send(Reply),
    /// `reply` leaves only once `writes`, and every write before them, are on disk.
    SyncThenSend {
        writes: Vec<Write>,
        reply: Reply,
    },
    /// Answer with [`Reply::Fetched`].
    ReadThenSend {
        session: Session,
        slots: Range<Slot>,
    },
    /// Put these in place of damaged shares, where the hard state still has their dealing.
    Repair(Vec<Share>),
}

/// Writes must reach the disk in order. Only consecutive appends may share a sync.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Write {
    /// Drops the shares of this slot and all after it.
    Truncate(Slot),
    /// Replaces the hard state. Shares below the start of its chain can then be dropped, and the
    /// next append may leave a gap up to there.
    HardState(HardState),
    /// `committed` is stored beside the shares, for [`Acceptor::new`].
    Append { shares: Vec<Share>, committed: Slot },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Acceptor {
    seat: Seat,
    incarnation: Incarnation,
    /// Never stored: a restored disk image would restore it too.
    proven: bool,
    hard_state: HardState,
    /// The slots below this are known to be those of the promised ballot's leader.
    matched: Slot,
    committed: Slot,
    leader_heard_at: Duration,
    disk: DiskHealth,
}

impl Seat {
    pub fn owns(&self, share: &Share) -> bool {
        *self == Seat { cluster: share.tag.cluster, shard: share.tag.shard, number: share.number }
    }
}

impl Acceptor {
    /// `hard_state` and `committed` are whatever the disk holds, however old that is.
    pub fn new(
        seat: Seat,
        incarnation: Incarnation,
        hard_state: HardState,
        committed: Slot,
        now: Duration,
    ) -> Self {
        let chain = hard_state.chain();
        Self {
            seat,
            incarnation,
            proven: false,
            matched: chain.start(),
            committed: committed.clamp(chain.start(), chain.end()),
            hard_state,
            leader_heard_at: now,
            disk: DiskHealth::default(),
        }
    }

    pub fn is_proven(&self) -> bool {
        self.proven
    }

    pub fn hard_state(&self) -> &HardState {
        &self.hard_state
    }

    /// What decides its future answers, less its names and its clock. For the model checker.
    #[cfg(feature = "model")]
    pub fn essence(&self) -> impl std::hash::Hash {
        let Self { proven, hard_state, matched, committed, disk, .. } = self;
        (proven, hard_state, matched, committed, disk)
    }

    pub fn set_disk_health(&mut self, disk: DiskHealth) {
        self.disk = disk;
    }

    /// The driver must have checked that `request` comes from a keeper.
    pub fn handle(&mut self, request: Request, now: Duration) -> Effect {
        let promised = self.hard_state.promised;
        match request {
            Request::Probe => {
                let leaderless_for = now.saturating_sub(self.leader_heard_at);
                Effect::Send(Reply::Probed(Probed { promised, leaderless_for }))
            }
            Request::Prepare(prepare) => self.handle_prepare(prepare, now),
            Request::Confirm(session, _)
            | Request::Accept(session, _)
            | Request::Fetch(session, _)
            | Request::Repair(session, _)
                if session != self.session() =>
            {
                let outbid = session.ballot < promised;
                Effect::Send(if outbid { Reply::Outbid { promised } } else { Reply::Lost(session) })
            }
            Request::Confirm(_, confirm) => self.handle_confirm(confirm, now),
            Request::Accept(_, accept) => self.handle_accept(accept),
            Request::Fetch(session, slots) => Effect::ReadThenSend { session, slots },
            Request::Repair(_, shares) => self.handle_repair(shares),
        }
    }

    fn session(&self) -> Session {
        Session { ballot: self.hard_state.promised, incarnation: self.incarnation }
    }

    fn handle_prepare(&mut self, prepare: Prepare, now: Duration) -> Effect {
        if prepare.ballot < self.hard_state.promised {
            return Effect::Send(Reply::Outbid { promised: self.hard_state.promised });
        }
        let mut writes = Vec::new();
        // Ballots are never reused, so an equal one is the same leader asking again.
        if prepare.ballot > self.hard_state.promised {
            self.hard_state.promised = prepare.ballot;
            self.matched = self.hard_state.chain().start();
            self.leader_heard_at = now;
            writes.push(Write::HardState(self.hard_state.clone()));
        }
        let promise = Promise {
            shard: self.seat.shard,
            session: self.session(),
            attempt: prepare.attempt,
            proven: self.proven,
            hard_state: self.hard_state.clone(),
            committed: self.committed,
            damaged: self.disk.damaged.clone(),
        };
        Effect::SyncThenSend { writes, reply: Reply::Promise(promise) }
    }

    fn handle_confirm(&mut self, confirm: Confirm, now: Duration) -> Effect {
        self.proven |= confirm.admitted;
        self.learn_committed(confirm.committed);
        if confirm.healthy {
            self.leader_heard_at = now;
        }
        let DiskHealth { damaged, low_on_space, .. } = self.disk.clone();
        let confirmed = Confirmed { round: confirm.round, damaged, low_on_space };
        Effect::Send(Reply::Confirmed(self.session(), confirmed))
    }

    fn handle_accept(&mut self, mut accept: Accept) -> Effect {
        if self.disk.full && !self.fits(&accept) {
            // `Lost` would bring the same shares again at once. This way the leader's window
            // fills and it retries only after a stall, while trims still get through.
            accept = Accept { first: accept.trim, shares: Vec::new(), ..accept };
        }
        if !self.fits(&accept) {
            return Effect::Send(Reply::Lost(self.session()));
        }
        let end = accept.first + accept.shares.len() as u64;
        let mut writes = Vec::new();
        // Slots above the new trim point stay, matched or not: they may be votes that count.
        let mut hard_state_changed = accept.trim > self.hard_state.chain().start();
        self.hard_state.trim(accept.trim);
        hard_state_changed |= self.hard_state.veterans.merge(accept.veterans);

        let chain = self.hard_state.chain();
        let mut shares = accept.shares;
        let is_held = |Share { tag, .. }: &&Share| {
            tag.slot < chain.start() || chain.dealing(tag.slot) == Some(tag.dealing)
        };
        shares.drain(..shares.iter().take_while(is_held).count());
        // Only a different dealing displaces anything. What merely lies beyond this message may
        // be the rest of what the leader is proposing again.
        let first_new = shares.first().map_or(end, |share| share.tag.slot);
        if !shares.is_empty() && first_new < chain.end() {
            self.hard_state.truncate(first_new);
            writes.push(Write::Truncate(first_new));
            hard_state_changed = true;
        }
        hard_state_changed |= self.hard_state.restamp_below(first_new);
        for share in &shares {
            hard_state_changed |= self.hard_state.push(&share.tag);
        }
        self.matched = self.matched.max(end).max(self.hard_state.chain().start());
        self.learn_committed(accept.committed);

        if hard_state_changed {
            writes.push(Write::HardState(self.hard_state.clone()));
        }
        if !shares.is_empty() {
            writes.push(Write::Append { shares, committed: self.committed });
        }
        let reply = Reply::Accepted { session: self.session(), matched: self.matched };
        Effect::SyncThenSend { writes, reply }
    }

    /// Whether `accept` is an unbroken chain of our own shares, which joins the log without a
    /// gap and contradicts nothing known to be committed.
    fn fits(&self, accept: &Accept) -> bool {
        let chain = self.hard_state.chain();
        let start = chain.start().max(accept.trim);
        let mut next = (accept.first, accept.previous);
        let joins = accept.first <= start || chain.previous(accept.first) == Some(accept.previous);
        joins
            && start < Slot::LIMIT
            && accept.shares.iter().all(|share| {
                let tag = &share.tag;
                let follows = (tag.slot, tag.previous) == next;
                next = (next.0 + 1, tag.dealing);
                let settled = (start..self.committed).contains(&tag.slot);
                let contradicts = settled && chain.dealing(tag.slot) != Some(tag.dealing);
                follows && !contradicts && self.seat.owns(share) && share.is_intact()
            })
    }

    fn handle_repair(&self, mut shares: Vec<Share>) -> Effect {
        shares.retain(|share| {
            let held = self.hard_state.chain().dealing(share.tag.slot) == Some(share.tag.dealing);
            held && self.seat.owns(share) && share.is_intact()
        });
        Effect::Repair(shares)
    }

    fn learn_committed(&mut self, leader_committed: Slot) {
        self.committed = self.committed.max(leader_committed.min(self.matched));
    }
}
