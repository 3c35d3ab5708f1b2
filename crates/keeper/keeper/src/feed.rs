//! Committed entries flow from keeper to keeper: [`Followers`] sends, [`Subscription`] receives.
//!
//! A committed entry is the same everywhere and for ever, so any keeper may feed any other and
//! no ballot is involved.
//!
//! A follower that is far behind on a busy link is sent headers alone, and fetches the values that
//! still live afterwards. So even on a link too slow for the load it stays ahead of the trim point.
//!
//! Entries are sent again only for a new subscription, and only a gap makes one. A follower whose
//! feed is merely late would get the copies behind the originals, look stalled, and be sent more.
//!
//! A follower takes all that it is sent, so it says how much its disk bound has room for.
//!
//! A follower that the trim point has passed stays with its feeder until it has caught up. Only that
//! keeper has retained the log for it, or has it on its way, so any other would have it start over.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use dealing::Entry;
use paxos::leader::Timing;
use paxos::{Inflights, KeeperId, Slot};

use crate::job::{Finished, Lane, Loaded, Rescued};
use crate::log::{Excerpt, Log, weight, without_values};
use crate::messages::{Feed, Follow, MESSAGE_BYTES, Message};
use crate::outbox::{Outbox, Output};
use crate::peers::Peers;
use crate::repair::{CatchUpRate, Pace};
use crate::retained_log::RetainedLog;
use crate::settings::Settings;

/// An acknowledgement only makes room in the upstream's window, of which this is a sixteenth. So
/// until this much has been applied, the one at each heartbeat is enough. See [`stride_bytes`].
const ACKNOWLEDGE_AFTER_BYTES: u64 = 2 << 20;

/// With tiny files, the room left would let so little through in a round trip that the follower
/// never caught up. This is far less than the one entry that an empty window takes anyway.
const ROOM_BYTES_MIN: u64 = 128 << 10;

/// Values for this part of the log may be queued on a link, so it may be that much slower than the load.
const LAG_DIVISOR: u64 = 8;

/// Half of the window. A follower that keeps up never has more in the air, and the rest is for headers.
const CROWDED_BYTES: usize = 16 << 20;

/// In stalls: the longest that a feeder with a slow link is waited for.
const PATIENCE_STALLS_MAX: u32 = 8;

#[derive(Default)]
pub(crate) struct Followers {
    each: BTreeMap<KeeperId, Follower>,
    retained_log: Option<RetainedLog>,
}

struct Follower {
    subscription: u64,
    inflights: Inflights,
    /// The end of each message that is not yet acknowledged, and when it was sent.
    unacknowledged: VecDeque<(Slot, Duration)>,
    applied: Slot,
    room_bytes: u32,
    heard_at: Duration,
    loading: bool,
    pace: Pace,
    /// The end of what was last sent, and when that was.
    last: Option<(Slot, Duration)>,
}

/// What a follower is to be sent of its next entries.
#[derive(Debug, PartialEq)]
enum Portion {
    Whole,
    Headers,
    Nothing,
}

pub(crate) struct Subscription {
    id: u64,
    upstream: Option<KeeperId>,
    /// The end of the last feed. A backup gets none, and so has nothing to acknowledge.
    fed: Slot,
    acknowledged: Slot,
    acknowledged_bytes: u64,
    acknowledged_at: Duration,
    /// What the upstream was then told.
    room_bytes: u32,
    /// When an entry last came, or none was missing.
    satisfied_at: Duration,
    /// A relay that we can hear, but that feeds us nothing, is bypassed for a while.
    bypass_until: Duration,
    /// That relay, and since when it had been waited for. Its link may only be slow.
    bypassed: Option<(KeeperId, Duration)>,
    /// Twice what its feed then turned out to take, and when a feed was last that slow.
    relay_patience: (Duration, Duration),
    /// The upstream that last sent an entry, or said where to start over.
    feeder: Option<KeeperId>,
    /// Whether the trim point has passed us since we last caught up.
    was_outrun: bool,
    begun_at: Duration,
}

impl Followers {
    pub fn handle_follow(&mut self, from: KeeperId, follow: Follow, now: Duration) {
        match self.each.get_mut(&from) {
            Some(follower) if follower.subscription == follow.subscription => {
                follower.inflights.acknowledge(follow.applied, now);
                while follower.unacknowledged.pop_front_if(|it| it.0 <= follow.applied).is_some() {}
                // A heartbeat from before it started over may have come late.
                follower.inflights.resume_if_idle(follow.received);
                (follower.applied, follower.heard_at) = (follow.applied, now);
                follower.room_bytes = follow.room_bytes;
            }
            _ => {
                let follower = Follower {
                    subscription: follow.subscription,
                    inflights: Inflights::new(follow.received),
                    unacknowledged: VecDeque::new(),
                    applied: follow.applied,
                    room_bytes: follow.room_bytes,
                    heard_at: now,
                    loading: false,
                    pace: Pace::default(),
                    last: None,
                };
                self.each.insert(from, follower);
            }
        }
    }

    /// From its heartbeat, since a follower may have turned to another keeper.
    pub fn hear_of_commit(&mut self, from: KeeperId, committed: Slot) {
        self.retained_log.iter_mut().for_each(|retained_log| retained_log.hear(from, committed));
        self.skip_to(from, committed);
    }

    /// The follower has the slots below `end` from elsewhere.
    pub fn skip_to(&mut self, id: KeeperId, end: Slot) {
        self.each.entry(id).and_modify(|follower| follower.inflights.skip_to(end));
    }

    pub fn poll(
        &mut self,
        log: &Log,
        rate: &CatchUpRate,
        settings: &Settings,
        now: Duration,
        out: &mut Outbox,
    ) {
        self.retained_log.take_if(|retained_log| retained_log.is_over(log, settings, now));
        if let Some(retained_log) = &mut self.retained_log {
            retained_log.poll(log, settings, out);
        }
        let (trim, committed) = (self.trim(log), log.committed().end());
        let silence = settings.timing().silence;
        // One that is dropped here starts again from wherever its next `Follow` says it is.
        self.each.retain(|&id, follower| {
            let subscription = follower.subscription;
            if now - follower.heard_at > silence {
                return true;
            }
            if follower.inflights.next() < trim {
                let retained_log = self.retained_log.get_or_insert_with(|| RetainedLog::new(log));
                let trim = retained_log.grant(id, log, now + settings.timing().stall);
                out.send(id, feed(subscription, trim, Vec::new()));
                return false;
            }
            if let Some(retained_log) = &mut self.retained_log
                && follower.is_far_behind(log.committed().start(), committed)
            {
                retained_log.renew(id, settings, now);
            }
            while !follower.loading
                && follower.inflights.next() < committed
                && let Some(room_bytes) = follower.unused_room_bytes()
            {
                let is_outrun = match follower.portion(trim, committed, settings.timing(), now) {
                    Portion::Whole => false,
                    Portion::Headers => true,
                    Portion::Nothing => break,
                };
                match log.excerpt(follower.inflights.next(), committed).at_most(room_bytes) {
                    Excerpt::InMemory(entries) if is_outrun => {
                        follower.send(id, without_values(entries), trim, now, out);
                    }
                    Excerpt::InMemory(entries) => follower.send(id, entries, trim, now, out),
                    _ if !follower.pace.permits(rate) => break,
                    stored @ Excerpt::Stored { first, .. } => {
                        follower.loading = true;
                        let older =
                            self.retained_log.as_ref().map_or(stored, |it| it.excerpt(first));
                        let older = older.at_most(room_bytes);
                        out.run(Lane::Any, move || {
                            let entries =
                                if is_outrun { older.load_headers()? } else { older.load()? };
                            Ok(Finished::Feed(Loaded { follower: id, subscription, entries }))
                        });
                    }
                }
            }
            // If the last ones were lost, no later entry may come to show the gap.
            if let Some((end, sent_at)) = &mut follower.last
                && follower.inflights.stalled_for(now).min(now - *sent_at) > silence
            {
                *sent_at = now;
                out.send(id, Message::Fed { subscription, end: *end });
            }
            true
        });
    }

    pub fn finish(
        &mut self,
        loaded: Loaded,
        log: &Log,
        rate: &CatchUpRate,
        now: Duration,
        out: &mut Outbox,
    ) {
        let Loaded { follower: id, subscription, entries } = loaded;
        let trim = self.trim(log);
        let Some(follower) = self.each.get_mut(&id).filter(|it| it.subscription == subscription)
        else {
            return;
        };
        follower.loading = false;
        follower.pace.spend(entries.iter().map(weight).sum(), rate);
        if entries.first().is_some_and(|entry| entry.tag.slot == follower.inflights.next()) {
            follower.send(id, entries, trim, now, out);
        }
    }

    pub fn keep(&mut self, rescued: Rescued) {
        if let Some(retained_log) = &mut self.retained_log {
            retained_log.finish(rescued);
        }
    }

    /// Whether every follower has gone elsewhere.
    pub fn have_left(&self, settings: &Settings, now: Duration) -> bool {
        self.each.values().all(|follower| follower.has_left(settings.timing(), now))
    }

    /// The first slot that a follower can be given.
    fn trim(&self, log: &Log) -> Slot {
        self.retained_log.as_ref().map_or(log.committed().start(), RetainedLog::start)
    }
}

impl Follower {
    /// One that has not speaks at each heartbeat.
    fn has_left(&self, timing: Timing, now: Duration) -> bool {
        now - self.heard_at > timing.heartbeat * 2
    }

    fn portion(&self, trim: Slot, committed: Slot, timing: Timing, now: Duration) -> Portion {
        if !self.is_outrun(trim, committed, timing.silence, now) {
            Portion::Whole
        } else if self.has_left(timing, now) {
            // It may be acknowledging to another keeper, whose whole entries our headers would displace.
            Portion::Nothing
        } else {
            Portion::Headers
        }
    }

    /// None if its window is full. An empty window takes one entry, however large.
    fn unused_room_bytes(&self) -> Option<usize> {
        let unused = (self.room_bytes as usize).checked_sub(self.inflights.bytes());
        unused.filter(|_| self.inflights.has_room())
    }

    fn is_far_behind(&self, trim: Slot, committed: Slot) -> bool {
        trim > Slot(0) && committed - self.applied > (committed - trim) / LAG_DIVISOR
    }

    /// In a short log, as after a pass, even one that keeps up is far behind between two
    /// acknowledgements. Its watches need every value, so it must also be late.
    fn is_outrun(&self, trim: Slot, committed: Slot, patience: Duration, now: Duration) -> bool {
        let bytes = self.inflights.bytes();
        let is_crowded = bytes > CROWDED_BYTES.min(self.room_bytes as usize / 2);
        let is_late = self.unacknowledged.front().is_some_and(|&(_, at)| now - at > patience);
        self.is_far_behind(trim, committed)
            && (is_crowded || is_late && bytes as u64 > stride_bytes(self.room_bytes))
    }

    fn send(
        &mut self,
        id: KeeperId,
        entries: Vec<Entry>,
        trim: Slot,
        now: Duration,
        out: &mut Outbox,
    ) {
        for entries in Inflights::parcels(entries, weight) {
            let end = self.inflights.next() + entries.len() as u64;
            self.last = Some((end, now));
            self.unacknowledged.push_back((end, now));
            self.inflights.sent(end, entries.iter().map(weight).sum(), now);
            out.send(id, feed(self.subscription, trim, entries));
        }
    }
}

impl Subscription {
    /// `id` is random, so that an upstream does not take this for a subscription of an earlier run.
    pub fn new(id: u64, now: Duration) -> Self {
        Self {
            id,
            upstream: None,
            fed: Slot::default(),
            acknowledged: Slot::default(),
            acknowledged_bytes: 0,
            acknowledged_at: now,
            room_bytes: u32::MAX,
            satisfied_at: now,
            bypass_until: Duration::ZERO,
            bypassed: None,
            relay_patience: Default::default(),
            feeder: None,
            was_outrun: false,
            begun_at: now,
        }
    }

    /// The keeper has started over, and had `earlier` until then.
    pub fn succeed(&mut self, earlier: &Self) {
        (self.feeder, self.was_outrun) = (earlier.feeder, true);
    }

    pub fn poll(
        &mut self,
        log: &Log,
        peers: &Peers,
        settings: &Settings,
        now: Duration,
        out: &mut Outbox,
    ) {
        let timing = settings.timing();
        let received = log.committed().end();
        let leader = peers.leader(now).map(|(id, _)| id).filter(|&id| id != settings.id);
        // With a full backlog we stop asking, and the upstream soon stops sending.
        // A full disk is emptied by starting over, which we are told to do only if we ask.
        let is_outrun = peers.leaders_heartbeat(now).is_some_and(|it| it.trim > received);
        let leader = leader.filter(|_| {
            log.has_room(settings.tuning.window_bytes) || log.reader().is_full() && is_outrun
        });
        if leader.is_none() || received >= peers.committed() {
            self.satisfied_at = now;
        }
        let feeder = self.binding_feeder(received, is_outrun, peers, timing, now);
        // Whoever is asked first will feed us to the end, and the relay should spare the leader that.
        let may_hear_of_relay = is_outrun
            && now - self.begun_at < timing.heartbeat * 4
            && peers.others(now).count() + 1 < settings.keeper_ids().count();
        let upstream = leader.and_then(|leader| {
            let relay = || self.relay(peers, timing, now);
            feeder.or_else(relay).or((!may_hear_of_relay).then_some(leader))
        });

        let moved = std::mem::replace(&mut self.upstream, upstream) != upstream;
        let applied_bytes = log.committed_bytes() - log.backlog_bytes() as u64;
        let makes_room = log.applied().min(self.fed) > self.acknowledged
            && applied_bytes >= self.acknowledged_bytes + stride_bytes(self.room_bytes);
        if let Some(upstream) = upstream
            && (moved || makes_room || now - self.acknowledged_at >= timing.heartbeat)
        {
            (self.acknowledged, self.acknowledged_at) = (log.applied(), now);
            self.acknowledged_bytes = applied_bytes;
            self.room_bytes =
                log.reader().bytes_to_bound().max(ROOM_BYTES_MIN).try_into().unwrap_or(u32::MAX);
            let (applied, room_bytes) = (log.applied(), self.room_bytes);
            let follow = Follow { subscription: self.id, received, applied, room_bytes };
            out.send(upstream, Message::Follow(follow));
        }
    }

    pub fn handle_feed(
        &mut self,
        from: KeeperId,
        feed: Feed,
        log: &mut Log,
        now: Duration,
        out: &mut Outbox,
    ) {
        // Each request made before we last started over has been told a later trim point.
        let end = log.committed().end();
        if feed.subscription == self.id && feed.trim > end && feed.trim < Slot::LIMIT {
            self.feeder = Some(from);
            return out.push(Output::StartOver(feed.trim));
        }
        if let Some((_, since)) = self.bypassed.take_if(|(relay, _)| *relay == from) {
            self.relay_patience = ((now - since) * 2, now);
        }
        if self.upstream == Some(from) {
            self.feeder = Some(from);
        }
        for entry in feed.entries {
            if !log.has_space_for(entry.weight()) {
                return;
            }
            let slot = entry.tag.slot;
            self.fed = self.fed.max(Slot(slot.0.saturating_add(1)));
            // An entry that has committed proves that all before it have.
            if log.precedes(&entry.tag) {
                log.overwrite(entry);
                log.commit(slot + 1);
                self.satisfied_at = now;
            } else if slot == log.committed().end() {
                return tracing::error!(%slot, "another keeper's log contradicts ours; ignoring it");
            } else if slot > log.committed().end() && feed.subscription == self.id {
                self.subscribe_again();
            }
        }
    }

    pub fn handle_fed(&mut self, subscription: u64, end: Slot, log: &Log) {
        if subscription == self.id
            && end > log.committed().end()
            && log.has_space_for(MESSAGE_BYTES)
        {
            self.subscribe_again();
        }
    }

    /// Something was lost on the way.
    fn subscribe_again(&mut self) {
        (self.id, self.upstream) = (self.id.wrapping_add(1), None);
    }

    /// The keeper to stay with, if we were outrun and it has more to give.
    fn binding_feeder(
        &mut self,
        received: Slot,
        is_outrun: bool,
        peers: &Peers,
        timing: Timing,
        now: Duration,
    ) -> Option<KeeperId> {
        self.was_outrun |= is_outrun;
        let feeder = self.feeder.filter(|_| self.was_outrun)?;
        let (heartbeat, heard_at) = peers.last_heartbeat(feeder).unzip();
        // While leaving means starting over, it gets longer.
        let (silence, wait) = match is_outrun {
            true => (timing.stall, timing.stall * PATIENCE_STALLS_MAX),
            false => (timing.silence, timing.stall * 2),
        };
        if heartbeat.is_some_and(|it| it.committed <= received || it.retired)
            || now - heard_at.unwrap_or(self.begun_at) > silence
            || now - self.satisfied_at > wait
        {
            (self.feeder, self.was_outrun, self.satisfied_at) = (None, false, now);
        }
        self.feeder
    }

    /// The leader would send again what the relay has on its way, so one whose feed came after all
    /// gets longer the next time.
    fn relay(&mut self, peers: &Peers, timing: Timing, now: Duration) -> Option<KeeperId> {
        let (relay, (patience, slow_at)) = (peers.relay(now), &mut self.relay_patience);
        let waited = now - self.satisfied_at;
        if waited > timing.silence {
            *slow_at = now;
        } else if now - *slow_at > timing.stall * 3 {
            *patience = Duration::ZERO;
        }
        if waited > (*patience).clamp(timing.silence, timing.stall * PATIENCE_STALLS_MAX) {
            if now >= self.bypass_until {
                self.bypassed = relay.map(|id| (id, self.satisfied_at));
            }
            (self.satisfied_at, self.bypass_until) = (now, now + timing.stall * 3);
        }
        self.bypassed.take_if(|_| now >= self.bypass_until);
        relay.filter(|_| now >= self.bypass_until)
    }
}

fn feed(subscription: u64, trim: Slot, entries: Vec<Entry>) -> Message {
    Message::Feed(Feed { subscription, trim, entries, handles: Vec::new() })
}

/// How much a follower with so much room applies before it says so.
fn stride_bytes(room_bytes: u32) -> u64 {
    ACKNOWLEDGE_AFTER_BYTES.min(u64::from(room_bytes) / 2)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_heartbeat_skips_what_a_follower_has_until_it_says_otherwise() {
        let (mut followers, id) = (Followers::default(), KeeperId(1));
        let follow =
            || Follow { subscription: 7, received: Slot(10), applied: Slot(10), room_bytes: 0 };
        followers.handle_follow(id, follow(), Duration::ZERO);
        followers.hear_of_commit(id, Slot(50));
        assert_eq!(followers.each[&id].inflights.next(), Slot(50));
        followers.handle_follow(id, follow(), Duration::ZERO);
        assert_eq!(followers.each[&id].inflights.next(), Slot(10));
    }

    #[test]
    fn a_follower_that_has_turned_elsewhere_is_sent_no_headers() {
        let (mut followers, id) = (Followers::default(), KeeperId(1));
        let follow =
            Follow { subscription: 7, received: Slot(10), applied: Slot(10), room_bytes: u32::MAX };
        followers.handle_follow(id, follow, Duration::ZERO);
        let follower = followers.each.get_mut(&id).unwrap();
        follower.inflights.sent(Slot(20), CROWDED_BYTES, Duration::ZERO);
        let timing = Timing::for_election_timeout(Duration::from_millis(700));
        let portions =
            [1, 3].map(|it| follower.portion(Slot(10), Slot(20), timing, timing.heartbeat * it));
        assert_eq!(portions, [Portion::Headers, Portion::Nothing]);
    }

    #[test]
    fn in_a_short_log_only_a_follower_that_is_late_or_crowded_is_outrun() {
        let (mut followers, id) = (Followers::default(), KeeperId(1));
        let follow =
            Follow { subscription: 7, received: Slot(10), applied: Slot(10), room_bytes: u32::MAX };
        followers.handle_follow(id, follow, Duration::ZERO);
        let (follower, second) = (followers.each.get_mut(&id).unwrap(), Duration::from_secs(1));
        let is_outrun = |it: &Follower, now| it.is_outrun(Slot(10), Slot(20), second, now);
        follower.inflights.sent(Slot(19), 2 * ACKNOWLEDGE_AFTER_BYTES as usize, Duration::ZERO);
        follower.unacknowledged.push_back((Slot(19), Duration::ZERO));
        assert!(!is_outrun(follower, second / 2) && is_outrun(follower, second * 2));
        follower.inflights.sent(Slot(20), CROWDED_BYTES, Duration::ZERO);
        assert!(is_outrun(follower, second / 2));
    }
}
