//! The [`Acceptor`]'s rules. It keeps what keepers have signed; shares only pass through, to the
//! disk. It checks no signature, since it hears only from keepers and can trust them.

use std::ops::Range;
use std::time::Duration;

use crate::address::Addresses;
use crate::hard_state::HardState;
use crate::ids::{AcceptorId, Ballot, ClusterId, Incarnation, ShardId, Slot};
use crate::messages::{Accept, Backfill, Confirm, Confirmed, Prepare, Probe, Probed, Promise};
use crate::messages::{RELAYED_MAX, Relayed, Release, Reply, Request, Session};
use crate::score::Score;
use crate::secured::Secured;
use crate::share::{Fragment, Share};
use crate::signed::Signed;
use crate::statements::{Opening, Rank, Watermarks};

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
    pub room: crate::Room,
    /// The driver is turning shares away.
    pub full: bool,
    /// How long it has been at its present writes.
    pub stalled_for: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Effect {
    Send(Reply),
    /// `reply` leaves only once `writes`, and every write before them, are on disk.
    SyncThenSend {
        writes: Vec<Write>,
        reply: Reply,
    },
    ReadThenSend {
        session: Session,
        read: Read,
    },
    /// Put these in place of damaged shares, where the hard state still has their dealing.
    /// `watermarks` are stored beside them, since one may be the last.
    Repair {
        shares: Vec<Share>,
        watermarks: Signed<Watermarks>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Read {
    /// Answer with [`Reply::Fetched`].
    Shares { slots: Range<Slot>, bytes_max: u32, with_fragments: bool },
    /// Answer with [`Reply::Fragments`], but none from `end` on: those may be of a dealing that lost.
    Fragments { addresses: Addresses, end: Slot },
}

/// Writes must reach the disk in order. Only consecutive appends may share a sync.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Write {
    /// Drops the shares and fragments of this slot and all after it. The fragments of trimmed slots
    /// stay: the hard state claims them until it has a gap there.
    Truncate(Slot),
    /// Replaces the hard state. Shares below the start of its chain can then be dropped, and the
    /// next append may skip to there. If its gap has grown, all fragments from the gap's start
    /// on must be dropped, since some may be of dealings that lost.
    HardState(Box<HardState>),
    /// `watermarks` are stored beside the shares, for [`Acceptor::new`].
    Append { shares: Vec<Share>, watermarks: Signed<Watermarks> },
    /// Stores those of the fragments that are not there. The values of `slots` are then undamaged.
    Backfill { slots: Range<Slot>, fragments: Vec<Fragment> },
    /// Lets the other fragments in its range go, at any pace. It also shows which are missing,
    /// outside the hard state's gap and below its end.
    Release(Box<Release>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Acceptor {
    seat: Seat,
    incarnation: Incarnation,
    /// Never stored: a restored disk image would restore it too.
    proven: bool,
    hard_state: HardState,
    /// The latest. Their commit point holds for the slots of the hard state.
    watermarks: Signed<Watermarks>,
    /// The ballot and `secured` of the latest that are on disk. A heartbeat's are not.
    stored: (Ballot, Secured),
    leader_heard_at: Duration,
    leader_has_left: bool,
    /// Each keeper's last, and when it came. Oldest first.
    scores: Vec<(Signed<Score>, Duration)>,
    disk: DiskHealth,
}

impl Seat {
    pub fn owns(&self, share: &Share) -> bool {
        *self == Seat { cluster: share.tag.cluster, shard: share.tag.shard, number: share.number }
    }
}

impl Acceptor {
    /// `hard_state` and `watermarks` are whatever the disk holds, however old that is.
    pub fn new(
        seat: Seat,
        incarnation: Incarnation,
        hard_state: HardState,
        watermarks: Signed<Watermarks>,
        now: Duration,
    ) -> Self {
        let mut acceptor = Self {
            seat,
            incarnation,
            proven: false,
            watermarks: hard_state.watermarks,
            hard_state,
            stored: Default::default(),
            leader_heard_at: now,
            leader_has_left: false,
            scores: Vec::new(),
            disk: DiskHealth::default(),
        };
        acceptor.learn(watermarks);
        acceptor.stored = acceptor.watermarks.unverified().secured_under();
        acceptor
    }

    pub fn is_proven(&self) -> bool {
        self.proven
    }

    pub fn hard_state(&self) -> &HardState {
        &self.hard_state
    }

    pub fn watermarks(&self) -> Signed<Watermarks> {
        self.watermarks
    }

    /// What decides its future answers, less its names and its clock. For the model checker.
    #[cfg(feature = "model")]
    pub fn essence(&self) -> impl std::hash::Hash {
        let Self { proven, hard_state, watermarks, stored, disk, .. } = self;
        let stored = (stored.0 == hard_state.promised()).then_some(stored.1);
        (proven, hard_state, watermarks, stored.unwrap_or_default(), disk)
    }

    pub fn set_disk_health(&mut self, disk: DiskHealth) {
        self.disk = disk;
    }

    /// The keeper that prepared `ballot` has closed its connection, as a process does when it dies.
    pub fn handle_hangup(&mut self, ballot: Ballot) {
        self.leader_has_left |= ballot == self.hard_state.promised();
    }

    /// The driver must have checked that `request` comes from a keeper.
    pub fn handle(&mut self, request: Request, now: Duration) -> Effect {
        let promised = self.hard_state.promised;
        match request {
            Request::Probe(probe) if probe.known < self.rank() => {
                Effect::Send(Reply::Opening(Box::new(self.hard_state.opening.clone())))
            }
            Request::Probe(probe) => self.handle_probe(&probe, now),
            Request::Prepare(prepare) => self.handle_prepare(prepare, now),
            Request::Confirm(session, _)
            | Request::Accept(session, _)
            | Request::Fetch(session, ..)
            | Request::Repair(session, _)
            | Request::FetchFragments(session, _)
            | Request::Backfill(session, _)
            | Request::Release(session, _)
                if session != self.session() =>
            {
                let outbid = session.ballot < self.hard_state.promised();
                Effect::Send(if outbid { Reply::Outbid { promised } } else { Reply::Lost(session) })
            }
            Request::Confirm(_, confirm) => self.handle_confirm(confirm, now),
            Request::Accept(_, accept) => self.handle_accept(accept),
            Request::Fetch(session, slots, bytes_max, with_fragments) => {
                let with_fragments = with_fragments && !self.has_opening();
                let read = Read::Shares { slots, bytes_max, with_fragments };
                Effect::ReadThenSend { session, read }
            }
            Request::FetchFragments(session, addresses) => {
                let committed =
                    self.watermarks.unverified().committed.max(self.hard_state.span().start);
                let end = self.hard_state.end.min(if self.has_opening() {
                    Slot::LIMIT
                } else {
                    committed
                });
                Effect::ReadThenSend { session, read: Read::Fragments { addresses, end } }
            }
            Request::Backfill(_, backfill) => self.handle_backfill(backfill),
            Request::Release(_, release) => self.handle_release(release),
            Request::Repair(_, shares) => self.handle_repair(shares),
            Request::Retire(opening) => self.handle_retire(*opening),
            Request::Spread(..) => Effect::Send(Reply::Lost(self.session())),
        }
    }

    fn session(&self) -> Session {
        Session { ballot: self.hard_state.promised(), incarnation: self.incarnation }
    }

    fn handle_probe(&mut self, probe: &Probe, now: Duration) -> Effect {
        let keeper = probe.score.unverified().keeper;
        self.scores.retain(|(score, _)| score.unverified().keeper != keeper);
        let others = self.scores.iter().filter(|_| probe.wants_scores);
        let scores =
            others.map(|&(score, at)| Relayed { score, age: now.saturating_sub(at) }).collect();
        if probe.score != Signed::default() {
            self.scores.drain(..(self.scores.len() + 1).saturating_sub(RELAYED_MAX));
            self.scores.push((probe.score, now));
        }
        Effect::Send(Reply::Probed(Probed {
            sent_at: probe.sent_at,
            promised: self.hard_state.promised,
            leaderless_for: now.saturating_sub(self.leader_heard_at),
            leader_has_left: self.leader_has_left,
            may_vote: self.proven && self.hard_state.gap.is_empty(),
            stalled_for: self.disk.stalled_for,
            low_on_space: self.disk.low_on_space,
            scores,
        }))
    }

    fn handle_prepare(&mut self, prepare: Prepare, now: Duration) -> Effect {
        let ballot = *prepare.ballot.unverified();
        if prepare.ballot.shard() != self.seat.shard {
            return Effect::Send(Reply::Lost(Session { ballot, ..self.session() }));
        }
        if ballot < self.hard_state.promised() {
            return Effect::Send(Reply::Outbid { promised: self.hard_state.promised });
        }
        let mut writes = Vec::new();
        // Ballots are never reused, so an equal one is the same leader asking again.
        if ballot > self.hard_state.promised() {
            let mut next = HardState { promised: prepare.ballot, ..self.hard_state.clone() };
            // The new leader may truncate the share that the watermarks lie beside.
            next.take(self.watermarks);
            self.leader_heard_at = now;
            writes = self.replace_hard_state(next);
        }
        self.leader_has_left = false;
        let promise = Promise {
            session: self.session(),
            attempt: prepare.attempt,
            proven: self.proven,
            opening: self.hard_state.opening.clone(),
            watermarks: self.watermarks,
            end: self.hard_state.end,
            displaced: self.hard_state.displaced,
            refill_end: self.hard_state.unfinished_refill(),
            damaged: self.disk.damaged.clone(),
        };
        Effect::SyncThenSend { writes, reply: Reply::Promise(Box::new(promise)) }
    }

    fn handle_confirm(&mut self, confirm: Confirm, now: Duration) -> Effect {
        self.proven |= confirm.admitted;
        self.leader_has_left = false;
        // A trim point must reach the hard state first. If it lay beside a repaired share alone,
        // a start could not take in those watermarks, and they would rot with the share.
        let knows_trim = confirm.watermarks.unverified().trim <= self.hard_state.span().start;
        // Without its opening, our slots may hold other dealings than the ones that it committed.
        if self.has_opening() && knows_trim {
            self.learn(self.usable(confirm.watermarks));
        }
        if confirm.healthy {
            self.leader_heard_at = now;
        }
        let DiskHealth { damaged, low_on_space, room, .. } = self.disk.clone();
        let confirmed = Confirmed { round: confirm.round, damaged, low_on_space, room };
        Effect::Send(Reply::Confirmed(self.session(), confirmed))
    }

    fn handle_accept(&mut self, mut accept: Accept) -> Effect {
        let lost = Effect::Send(Reply::Lost(self.session()));
        accept.watermarks = self.usable(accept.watermarks);
        let Some(mut next) = self.hard_state_under(&accept) else { return lost };
        if !self.fits(&accept, &next) {
            if !self.disk.full {
                return lost;
            }
            // `Lost` would bring the same shares again at once. This way the leader's window
            // fills and it retries only after a stall, while trims still get through.
            accept.shares.clear();
        }

        self.learn(accept.watermarks);
        let mut shares = accept.shares;
        let has_share = shares.last().is_some_and(|share| share.tag.slot >= next.end);
        if has_share {
            next.displaced = None;
        }
        // With no share to lie beside, a vote's watermarks go into the hard state.
        let secured = self.watermarks.unverified().secured_under();
        let is_news = secured > self.stored && secured.1.end > Slot(0);
        if next != self.hard_state || !has_share && is_news {
            next.take(self.watermarks);
        }
        shares.retain(|share| share.tag.slot >= next.end);
        if !shares.is_empty() || next.watermarks == self.watermarks {
            self.stored = secured;
        }

        let mut writes = self.replace_hard_state(next);
        self.hard_state.end = self.hard_state.end + shares.len() as u64;
        if !shares.is_empty() {
            writes.push(Write::Append { shares, watermarks: self.watermarks });
        }
        self.acknowledge(writes)
    }

    fn handle_backfill(&mut self, backfill: Backfill) -> Effect {
        let Backfill { watermarks, slots, number, fragments } = backfill;
        let is_in_order = fragments.is_sorted_by(|a, b| a.address < b.address)
            && fragments.iter().all(|it| slots.contains(&it.address.slot));
        if !self.has_opening() || number != self.seat.number || !is_in_order {
            return Effect::Send(Reply::Lost(self.session()));
        }
        // The gap is filled from its start, and one that was sent early will be sent again.
        let gap = self.hard_state.gap.clone();
        // So will one whose commit point we cannot store.
        let (committed, watermarks) = (watermarks.unverified().committed, self.usable(watermarks));
        if slots.end > self.hard_state.span().start
            || slots.start > gap.start && gap.contains(&slots.start)
            || watermarks.unverified().committed < committed
        {
            return self.acknowledge(Vec::new());
        }
        let mut next = self.hard_state_with(watermarks);
        if slots.contains(&gap.start) && !gap.is_empty() {
            next.gap.start = slots.end.min(next.gap.end);
        }
        let mut writes = vec![Write::Backfill { slots, fragments }];
        writes.extend(self.save(next));
        self.acknowledge(writes)
    }

    fn handle_release(&mut self, release: Release) -> Effect {
        if !self.has_opening() {
            return Effect::Send(Reply::Lost(self.session()));
        }
        let mut writes = Vec::new();
        if self.hard_state.watermarks.unverified().committed < release.as_of {
            writes.extend(self.save(self.hard_state_with(self.usable(release.watermarks))));
        }
        if self.hard_state.watermarks.unverified().committed >= release.as_of {
            writes.push(Write::Release(Box::new(release)));
        }
        self.acknowledge(writes)
    }

    fn acknowledge(&self, writes: Vec<Write>) -> Effect {
        let (Rank(_, version), HardState { end: matched, gap, .. }) =
            (self.rank(), &self.hard_state);
        let (session, matched, gap) = (self.session(), *matched, gap.clone());
        let secured =
            if self.stored.0 == session.ballot { self.stored.1 } else { Secured::default() };
        let veterans = self.hard_state.watermarks.unverified().veterans;
        let reply = Reply::Accepted { session, version, matched, gap, secured, veterans };
        Effect::SyncThenSend { writes, reply }
    }

    fn save(&mut self, next: HardState) -> Vec<Write> {
        self.learn(next.watermarks);
        self.replace_hard_state(next)
    }

    fn replace_hard_state(&mut self, next: HardState) -> Vec<Write> {
        let mut writes = Vec::new();
        if next != self.hard_state {
            writes.push(Write::HardState(Box::new(next.clone())));
        }
        // Only now: a crash must not leave us without a share, and without the opening that dropped
        // it. A later leader could then find that slot secured, and too few shares of it.
        let end = next.stored_span().end;
        if end < self.hard_state.stored_span().end {
            writes.push(Write::Truncate(end));
        }
        self.hard_state = next;
        writes
    }

    /// The hard state with `watermarks`, which are those of the opening's ballot, if they are later.
    fn hard_state_with(&self, watermarks: Signed<Watermarks>) -> HardState {
        let mut next = self.hard_state.clone();
        next.take(watermarks);
        next
    }

    /// The hard state with the opening and the trim point of `accept`. None if we lack the
    /// opening, or if it contradicts a slot that we know to be committed.
    fn hard_state_under(&self, accept: &Accept) -> Option<HardState> {
        let mut next = self.hard_state.clone();
        let mut known_end = next.end;
        let later = accept.opening.as_deref().filter(|it| self.may_take(it));
        if let Some(opening) = later.filter(|it| it.unverified().ballot == next.promised()) {
            // Only a different dealing displaces anything. The rest are now votes at this ballot.
            let log = opening.unverified().log(next.stored_span());
            let parting = log.parts_from(&next.stored_chain());
            let committed = self.watermarks.unverified().committed.min(next.end);
            if parting < committed {
                return None;
            }
            // If the two logs share no slot, those that the leader has trimmed cannot be compared.
            known_end =
                if parting > log.start() { parting } else { committed.max(next.span().start) };
            next.open(opening.clone(), parting);
            // If it has lost a vote for a later slot, these watermarks say that it is committed.
            let is_veteran = accept.watermarks.unverified().veterans.contains(self.seat.number);
            if is_veteran && self.hard_state.end == Slot(0) {
                next.refill_end = opening.unverified().recovered.end();
            }
        } else if !self.has_opening() {
            return None;
        }
        let (old, new) = (next.watermarks.unverified(), accept.watermarks.unverified());
        if new.trim > old.trim || new.cover(old) && new.veterans != old.veterans {
            next.watermarks = accept.watermarks;
        }
        next.skip_to_start(known_end);
        (next.end < Slot::LIMIT).then_some(next)
    }

    /// Whether `accept` is an unbroken run of our own shares that joins the log without a gap.
    fn fits(&self, accept: &Accept, hard_state: &HardState) -> bool {
        let (start, opening) = (hard_state.span().start, hard_state.opening.unverified());
        accept.first <= hard_state.end
            && accept.shares.iter().zip(accept.first.0..).all(|(share, slot)| {
                share.tag.slot == Slot(slot)
                    && (share.tag.slot < start || hard_state.expects(&share.tag))
                    && opening.previous(Slot(slot)).is_none_or(|it| it == share.tag.previous)
                    && self.seat.owns(share)
                    && is_sound(share)
            })
    }

    fn handle_repair(&self, mut shares: Vec<Share>) -> Effect {
        shares.retain(|share| {
            let held = self.hard_state.span().contains(&share.tag.slot);
            held && self.hard_state.expects(&share.tag) && self.seat.owns(share) && is_sound(share)
        });
        Effect::Repair { shares, watermarks: self.watermarks }
    }

    fn handle_retire(&mut self, opening: Signed<Opening>) -> Effect {
        let mut writes = Vec::new();
        if self.may_take(&opening) {
            writes.push(Write::Truncate(Slot(0)));
            (self.hard_state.opening, self.proven) = (opening, false);
            // It may have been called back since. What that leader knows of it is no longer true.
            self.incarnation.0 = self.incarnation.0.wrapping_add(1);
            (self.hard_state.end, self.hard_state.gap, self.stored) = Default::default();
            (self.hard_state.displaced, self.hard_state.refill_end) = Default::default();
            self.hard_state.skip_to_start(Slot(0));
            writes.push(Write::HardState(Box::new(self.hard_state.clone())));
        }
        Effect::SyncThenSend { writes, reply: Reply::Lost(self.session()) }
    }

    fn rank(&self) -> Rank {
        self.hard_state.opening.unverified().rank()
    }

    fn may_take(&self, signed: &Signed<Opening>) -> bool {
        let Opening { recovered, .. } = signed.unverified();
        signed.shard() == self.seat.shard
            && signed.unverified().rank() > self.rank()
            && recovered.is_well_formed()
            && recovered.start() < Slot::LIMIT
    }

    /// Whether the opening is that of the promised ballot.
    fn has_opening(&self) -> bool {
        self.hard_state.opening.unverified().ballot == self.hard_state.promised()
    }

    /// The watermarks of the promised ballot to go by: those that are `offered`, or else our own.
    ///
    /// Ours may count us as a holder, and so secure more than later ones do. If both were stored, a
    /// start could take only one, and would show less than we have acknowledged.
    fn usable(&self, offered: Signed<Watermarks>) -> Signed<Watermarks> {
        let (new, own) = (offered.unverified(), self.watermarks.unverified());
        // Shares that come in the same request do not count: a crash could keep the watermarks alone.
        let has_shares = self.has_opening() && new.secured.firm_end <= self.hard_state.end;
        let takes_back = new.ballot == own.ballot && !new.cover(own);
        if new.counts_receiver && !has_shares || takes_back { self.watermarks } else { offered }
    }

    fn learn(&mut self, watermarks: Signed<Watermarks>) {
        if watermarks.unverified().cover(self.watermarks.unverified()) {
            self.watermarks = watermarks;
        }
    }
}

fn is_sound(share: &Share) -> bool {
    share.is_intact()
        && share.fragments.iter().all(|it| it.handle.is_none())
        && share.fragments.is_sorted_by(|a, b| a.address < b.address)
        && share.fragments.iter().all(|it| it.address.slot == share.tag.slot)
}
