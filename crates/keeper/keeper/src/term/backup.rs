//! The leader's [`Backups`]: before any share of an entry leaves, some keeper's disk has that entry,
//! and so has a standby if one is present.
//!
//! ```text
//!   leader ── Append ──▶ backup ── Appended ──▶ leader ── shares ──▶ acceptors
//!                          └── once committed, the feed ──▶ the other standby
//! ```
//!
//! One standby is the backup, and heads the feed's chain. It commits what it holds by
//! reference, so the leader still sends each entry once. See [`crate::copies`] for its side.
//!
//! A copy in memory is lost by a restart, and one in the leader's own zone with that zone. So a slot
//! is [`Secured`] here only once it is on the leader's disk and that of a standby in another zone.
//! Otherwise it needs a second round trip. That is all that rests on which standby is chosen, on the
//! [`Hedge`], and on how long either is waited for.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use paxos::{Ballot, Chain, Inflights, KeeperId, Leader, Membership, Secured, Slot};

use super::context::Context;
use super::hedge::Hedge;
use crate::flow::WINDOW_BYTES_MIN;
use crate::log::weight;
use crate::messages::{Append, Appended, Message, Position};
use crate::ranking::{Limits, Resource, is_far_slower};

/// How long one [`Message::Watched`] holds.
const WATCHED_TIME: Duration = Duration::from_secs(3);

pub(super) struct Backups {
    standbys: Vec<Standby>,
    chosen: Option<KeeperId>,
    chosen_at: Duration,
    hedge: Hedge,
    /// When our own disk had the uncommitted slots below each end. Standbys lag from then on.
    own_syncs: VecDeque<(Slot, Duration)>,
    /// Someone waits for the standbys to hear that the slots below this have committed.
    awaited: Slot,
    /// Until then, watchers at a standby wait for every commit.
    watched_until: Duration,
    held: Slot,
    carried_to: Duration,
    released: Slot,
    secured: Slot,
    /// Since when the shares of the next slot have waited only for it to be secured.
    unsecured_since: Option<Duration>,
    /// When shares last left, or waited for no disk.
    unblocked_at: Duration,
    own_link: OwnLink,
}

/// On a slow link of ours, a large entry is late at any standby, and a copy for another makes it
/// later. Its shares cross the same link, and no standby has a part in the time that they take.
#[derive(Default)]
struct OwnLink {
    /// A large entry whose shares are under way, and when they left.
    timed: Option<(Slot, Duration)>,
    /// How long the last such took to commit, and when it did.
    took: (Duration, Duration),
}

#[derive(Default)]
struct Standby {
    id: KeeperId,
    is_neighbour: bool,
    /// The first slot not yet sent to it.
    next: Slot,
    /// It has our uncommitted entries below this, if only in memory.
    held: Slot,
    /// Its log is ours below this, and is on its disk below `synced`.
    matched: Slot,
    synced: Slot,
    told_committed: Slot,
    /// Since when it has held entries that it does not know to be committed.
    untold_since: Option<Duration>,
    /// When it was last sent a message that it is to answer.
    sent_at: Option<Duration>,
    /// The `sent_at` of the latest message that it answered.
    answered: Duration,
    heard_at: Duration,
    /// No message that it has yet to answer is older than this.
    owes_since: Option<Duration>,
    /// Smoothed over its last few answers.
    round_trip: Duration,
    quickest_trip: Duration,
    /// So much of its delay is put down to [our own link](OwnLink).
    excused: Duration,
    /// Messages sent before this may still report the gap that was then filled.
    rewound_at: Duration,
    /// It was slow, and the other is preferred until then.
    avoided_until: Duration,
    /// For how long after its next slowness.
    avoidance: Duration,
}

impl Backups {
    pub fn new(cx: &Context) -> Self {
        let others = cx.settings.keeper_ids().filter(|&id| id != cx.settings.id);
        // A keeper whose heartbeats have ceased is not waited for a second time.
        let standby = |id| Standby {
            id,
            owes_since: cx.peers.silent_since(id, cx.now),
            quickest_trip: cx.settings.timing().silence,
            avoidance: cx.settings.timing().stall / 10,
            ..Standby::default()
        };
        Self {
            standbys: others.map(standby).collect(),
            chosen: None,
            chosen_at: cx.now,
            hedge: Hedge::default(),
            own_syncs: VecDeque::new(),
            awaited: Slot::default(),
            watched_until: Duration::ZERO,
            held: Slot::default(),
            carried_to: cx.now,
            released: Slot::default(),
            secured: Slot::default(),
            unsecured_since: None,
            unblocked_at: cx.now,
            own_link: OwnLink::default(),
        }
    }

    pub fn chosen(&self) -> Option<KeeperId> {
        self.chosen
    }

    /// See [`Hedge`].
    pub fn second(&self) -> Option<KeeperId> {
        self.hedge.standby()
    }

    /// A standby has the slots below this, or none is present.
    pub fn held(&self) -> Slot {
        self.held
    }

    /// What was sent to the backup before this time is not waiting in any queue.
    pub fn carried_to(&self) -> Duration {
        self.carried_to
    }

    /// The shares of the slots below this may leave.
    pub fn released(&self) -> Slot {
        self.released
    }

    /// As far as keepers' copies go.
    pub fn secured(&self) -> Secured {
        Secured::firmly(self.secured)
    }

    /// How far each standby's log is ours. It needs no feed below there.
    pub fn matched(&self) -> impl Iterator<Item = (KeeperId, Slot)> {
        self.standbys.iter().map(|standby| (standby.id, standby.matched))
    }

    /// A read or a leader transfer waits for the standbys to reach `committed`.
    pub fn announce_soon(&mut self, committed: Slot) {
        self.awaited = committed;
    }

    pub fn note_watched(&mut self, now: Duration) {
        self.watched_until = now + WATCHED_TIME;
    }

    pub fn handle_appended(
        &mut self,
        from: KeeperId,
        reply: Appended,
        chain: &Chain,
        now: Duration,
    ) {
        let standby = self.standbys.iter_mut().find(|standby| standby.id == from);
        let Some(standby) = standby.filter(|standby| reply.sent_at >= standby.answered) else {
            return;
        };
        (standby.answered, standby.heard_at) = (reply.sent_at, now);
        standby.owes_since = (Some(reply.sent_at) < standby.sent_at).then_some(reply.sent_at);
        let took = now.saturating_sub(reply.sent_at);
        standby.round_trip = (standby.round_trip * 7 + took) / 8;
        standby.quickest_trip = standby.quickest_trip.min(took);
        standby.held = reply.held;
        standby.matched =
            if reply.position.lies_on(chain) { reply.position.end } else { Slot::default() };
        standby.synced = reply.synced.min(standby.matched);
        if reply.has_gap && reply.sent_at >= standby.rewound_at {
            (standby.next, standby.rewound_at) = (reply.held, now);
        }
    }

    pub fn handle_synced(&mut self, from: KeeperId, position: Position, chain: &Chain) {
        if let Some(standby) = self.standbys.iter_mut().find(|standby| standby.id == from)
            && position.lies_on(chain)
        {
            standby.synced = standby.synced.max(position.end);
        }
    }

    pub fn poll(&mut self, leader: &Leader, cx: &mut Context) {
        let own_delay = self.own_link.delay(cx);
        for standby in &mut self.standbys {
            standby.is_neighbour = leader.membership().are_in_one_zone(standby.id, cx.settings.id);
            let is_heard = cx.peers.silent_since(standby.id, cx.now).is_none();
            standby.excused = if is_heard { own_delay } else { Duration::ZERO };
        }
        let (end, now) = (leader.chain().end(), cx.now);

        if now < self.watched_until {
            self.announce_soon(leader.committed());
        }
        self.note_own_sync(leader.committed(), cx);
        self.choose(cx);
        self.hedge(cx);
        let backups = [self.chosen, self.second()];
        // If even the best is late, whichever answers first will do. But while its answers keep
        // coming, the queue is on our own link, and a second copy would only lengthen it.
        let is_hedging = self.standbys.iter().all(|standby| standby.is_late(cx))
            && !self.is_chosen_answering(cx);
        // Another disk may be quicker. If it is not, it must not seem so for having nothing to do.
        let are_disks_slow = now - self.unblocked_at > cx.settings.timing().heartbeat * 2;
        for standby in &mut self.standbys {
            if !standby.is_present(cx) {
                standby.matched = Slot::default();
            } else if is_hedging || are_disks_slow || backups.contains(&Some(standby.id)) {
                standby.send_entries(leader.ballot(), end, cx);
            }
            standby.send_commit(leader.ballot(), self.awaited, cx);
        }

        // With no standby present, the leader goes on alone. One on a slow link would make every write
        // as slow, so only the opening waits for it: five shares cannot stand in for that copy.
        let has_opened = self.released >= leader.recovered_end();
        let present = self.standbys.iter().filter(|standby| standby.is_present(cx));
        let awaited = present.filter(|it| !(has_opened && it.is_late_by_its_own_link(cx)));
        let held = awaited.clone().map(|standby| standby.held).max().unwrap_or(end);
        self.carried_to = awaited.map(|it| it.answered + it.quickest_trip).max().unwrap_or(now);
        cx.log.sync_soon(end);
        let synced = self.standbys.iter().map(|it| it.synced).fold(cx.log.synced(), Slot::max);
        if synced > self.released || synced >= held.min(end) {
            self.unblocked_at = now;
        }
        self.held = held.max(leader.committed());
        self.secured = self.secured_by_copies(leader.membership(), cx);
        let first = self.released;
        self.release(held.min(synced).min(end), cx);
        self.own_link.time(first..self.released, cx);
        self.released = self.released.max(leader.committed());
    }

    fn note_own_sync(&mut self, committed: Slot, cx: &Context) {
        while self.own_syncs.pop_front_if(|(end, _)| *end <= committed).is_some() {}
        if cx.log.synced() > self.own_syncs.back().map_or(committed, |it| it.0) {
            self.own_syncs.push_back((cx.log.synced(), cx.now));
        }
    }

    /// Whether the first uncommitted slot from `first` on has been on our own disk for so long.
    fn has_waited(&self, first: Slot, patience: Duration, cx: &mut Context) -> bool {
        let sync = self.own_syncs.get(self.own_syncs.partition_point(|it| it.0 <= first));
        sync.is_some_and(|&(_, at)| cx.out.is_due(at + patience, cx.now))
    }

    fn hedge(&mut self, cx: &mut Context) {
        let (timing, now) = (cx.settings.timing(), cx.now);
        let backup = self.standbys.iter().find(|it| Some(it.id) == self.chosen);
        let others = self.standbys.iter().filter(|it| Some(it.id) != self.chosen);
        let rival = others
            .filter(|it| !it.is_late(cx) && cx.peers.can_relay(it.id, now))
            .min_by_key(|it| it.is_neighbour);
        // 10 ms by default: several times what a batch takes to reach a disk in a nearby zone.
        let mut lags =
            |it: &Standby| self.has_waited(it.synced, timing.heartbeat / 5 + it.excused, cx);
        let backup_lags = backup.is_some_and(&mut lags);
        let rival = rival.map(|it| (it.id, self.second().is_some() && lags(it)));
        self.hedge.observe(backup_lags, rival, timing, now);
    }

    /// A neighbour's copy may be lost with ours, so it counts only if no standby is elsewhere.
    fn secured_by_copies(&self, membership: &Membership, cx: &Context) -> Slot {
        let is_member = |it: &&Standby| membership.places().any(|(id, _)| id == it.id);
        let members = || self.standbys.iter().filter(is_member);
        let has_remote = members().any(|it| !it.is_neighbour);
        let outliving = members().filter(|it| !(it.is_neighbour && has_remote));
        outliving.map(|it| it.synced).max().unwrap_or_default().min(cx.log.synced())
    }

    /// Shares that can bring the word that their slot is secured spare each acceptor a write. So
    /// those below `ready` wait for the second disk: 10 ms by default, and only while it keeps up.
    fn release(&mut self, ready: Slot, cx: &mut Context) {
        let secured = ready.min(self.secured);
        if self.released < secured {
            (self.released, self.unsecured_since) = (secured, None);
        }
        if self.released < ready {
            let since = *self.unsecured_since.get_or_insert(cx.now);
            let due_at = since + cx.settings.timing().heartbeat / 5;
            if self.secured < self.released || cx.out.is_due(due_at, cx.now) {
                (self.released, self.unsecured_since) = (ready, None);
            }
        }
    }

    /// Every write waits for the backup. So one that is late, or much slower than another, is
    /// passed over, and for long enough that the choice does not swing with the load that it brings.
    /// A neighbour sets no standard: the way to another zone is expected to be longer.
    fn choose(&mut self, cx: &Context) {
        let timing = cx.settings.timing();
        let prompt = self.standbys.iter().filter(|it| !it.is_late(cx) && !it.is_neighbour);
        let quickest = prompt.map(|standby| standby.round_trip).min();
        // 10 ms by default: several times what carrying a batch adds to a round trip.
        let is_slow = |it: &Standby| {
            quickest.is_some_and(|best| it.round_trip > best + timing.heartbeat / 5 + it.excused)
        };
        let has_neighbour = self.standbys.iter().any(|it| it.is_neighbour);
        for standby in self.standbys.iter_mut().filter(|it| it.is_late(cx) || is_slow(it)) {
            if self.chosen == Some(standby.id) {
                let is_only_remote = has_neighbour && !standby.is_neighbour;
                standby.avoidance = avoidance(cx.now - self.chosen_at, is_only_remote, cx);
            }
            standby.avoided_until = cx.now + standby.avoidance;
        }
        let spared = self.spared(cx);
        // The other was no better, and only seems so now that it has less to carry.
        let mut others = self.standbys.iter().filter(|it| Some(it.id) != self.chosen);
        let is_avoided = |it: &Standby| cx.now < it.avoided_until;
        if self.is_chosen_answering(cx) && others.all(is_avoided) && self.chosen != spared {
            return;
        }
        let rank = |it: &&Standby| {
            let is_behind = !cx.peers.can_relay(it.id, cx.now);
            (it.is_late(cx), is_slow(it), is_avoided(it), is_behind, it.is_neighbour, it.id)
        };
        let candidates = self.standbys.iter().filter(|it| Some(it.id) != spared);
        let best = candidates.min_by_key(rank).map(|standby| standby.id);
        if std::mem::replace(&mut self.chosen, best) != best {
            self.chosen_at = cx.now;
        }
    }

    /// The backup feeds the other standby, over the link that its own clients' writes need. So if one
    /// alone is burdened with those, it is spared that. A slow stand-in would keep it burdened.
    fn spared(&self, cx: &Context) -> Option<KeeperId> {
        let heartbeat = cx.settings.timing().heartbeat;
        let is_prompt = |it: &Standby| it.is_present(cx) && it.round_trip <= heartbeat;
        let is_burdened = |it: &Standby| cx.peers.is_burdened(it.id, cx.now);
        let can_stand_in =
            |it: &Standby| !is_burdened(it) && is_prompt(it) && cx.peers.can_relay(it.id, cx.now);
        let burdened = self.standbys.iter().find(|it| is_burdened(it))?;
        self.standbys.iter().any(can_stand_in).then_some(burdened.id)
    }

    fn is_chosen_answering(&self, cx: &Context) -> bool {
        let heartbeat = cx.settings.timing().heartbeat;
        let chosen = self.standbys.iter().find(|standby| Some(standby.id) == self.chosen);
        chosen.is_some_and(|it| {
            it.is_present(cx) && cx.now - it.heard_at <= (it.round_trip * 2).max(heartbeat)
        })
    }
}

/// For how long to pass over a backup that has turned slow after serving for `served`. Each try of
/// another costs a window of entries. But while the only standby in another zone is passed over,
/// every write needs a second round trip.
fn avoidance(served: Duration, is_only_remote: bool, cx: &Context) -> Duration {
    let stall = cx.settings.timing().stall;
    match (is_only_remote, served > stall) {
        (true, true) => stall / 10,
        (true, false) | (false, true) => stall,
        (false, false) => stall * 4,
    }
}

impl OwnLink {
    /// The shares of these slots are leaving.
    fn time(&mut self, mut slots: Range<Slot>, cx: &Context) {
        while self.timed.is_none() && slots.start < slots.end {
            let is_large = |entry| weight(entry) > WINDOW_BYTES_MIN;
            if cx.log.uncommitted_at(slots.start).is_some_and(is_large) {
                self.timed = Some((slots.start, cx.now));
            }
            slots.start = slots.start + 1;
        }
    }

    /// An entry may share the link with the shares of the one before it, and with a trial's padding.
    /// This is nothing where a commit takes less than a heartbeat.
    fn delay(&mut self, cx: &Context) -> Duration {
        let timing = cx.settings.timing();
        if let Some((_, since)) = self.timed.take_if(|(slot, _)| *slot < cx.log.committed().end()) {
            self.took = (cx.now - since, cx.now);
        }
        match self.took {
            (_, at) if cx.now - at > timing.stall => Duration::ZERO,
            (took, _) => (took.saturating_sub(timing.heartbeat) * 3).min(timing.silence),
        }
    }
}

impl Standby {
    fn owes_for(&self, now: Duration) -> Duration {
        self.owes_since.map_or(Duration::ZERO, |since| now.saturating_sub(since + self.excused))
    }

    fn is_present(&self, cx: &Context) -> bool {
        self.owes_for(cx.now) <= cx.settings.tuning.election_timeout / 2
    }

    fn is_late(&self, cx: &Context) -> bool {
        self.owes_for(cx.now) > cx.settings.timing().heartbeat
    }

    /// If our link is as slow, the wait for this standby is what keeps our queue short.
    fn is_late_by_its_own_link(&self, cx: &Context) -> bool {
        let score = |id| cx.peers.last_heartbeat(id).map(|(it, _)| it.score);
        self.is_late(cx)
            && (score(self.id).zip(score(cx.settings.id))).is_some_and(|(its, own)| {
                is_far_slower(Resource::Link, &its, &own, &Limits::new(cx.settings))
            })
    }

    fn send_entries(&mut self, ballot: Ballot, end: Slot, cx: &mut Context) {
        let committed = cx.log.committed().end();
        let unsent = cx.log.uncommitted().take((end - committed) as usize);
        let unsent = unsent.skip((self.next - committed) as usize).cloned().collect();
        for entries in Inflights::parcels(unsent, weight) {
            let append = Append { entries, ..self.empty_append(ballot, cx) };
            self.next = append.first + append.entries.len() as u64;
            self.send(append, cx);
        }
    }

    /// The commit point usually travels with the next entries, which saves a message for each batch.
    /// It also goes at each heartbeat, and the answer shows whether the standby has lost anything.
    fn send_commit(&mut self, ballot: Ballot, awaited: Slot, cx: &mut Context) {
        let heartbeat = cx.settings.timing().heartbeat;
        if self.sent_at.is_none_or(|at| cx.now - at >= heartbeat) {
            self.send(self.empty_append(ballot, cx), cx);
        } else if self.told_committed < cx.log.committed().end().min(self.next) {
            let due_at = *self.untold_since.get_or_insert(cx.now) + heartbeat / 5;
            if self.told_committed < awaited || cx.out.is_due(due_at, cx.now) {
                self.send(Append { sent_at: None, ..self.empty_append(ballot, cx) }, cx);
            }
        }
    }

    fn empty_append(&self, ballot: Ballot, cx: &Context) -> Append {
        let committed = Position::end_of(cx.log.committed());
        let first = self.next.max(committed.end);
        Append {
            ballot,
            sent_at: Some(cx.now),
            committed,
            first,
            entries: Vec::new(),
            handles: Vec::new(),
        }
    }

    fn send(&mut self, append: Append, cx: &mut Context) {
        (self.told_committed, self.untold_since) = (append.committed.end, None);
        self.sent_at = self.sent_at.max(append.sent_at);
        self.owes_since = self.owes_since.or(append.sent_at);
        cx.out.send(self.id, Message::Append(append));
    }
}
