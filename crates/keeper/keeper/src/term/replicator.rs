//! The [`Replicator`] gets each acceptor the shares it needs next.
//!
//! A new slot is dealt once for everyone, and its shares are kept for a moment. An acceptor that
//! needs anything older gets its share dealt again from the entry, which yields the same bytes.
//! So a slow acceptor costs the leader no memory, only work, and that work is paced.
//!
//! The shares of a new slot only name the fragments that another keeper has [spread](crate::spread).
//! Those that are dealt again are whole.
//!
//! Of slots that have been trimmed only some values are left. An acceptor that skipped those slots,
//! or reports damage in them, is *backfilled* with its fragments of the ones that live.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use dealing::{Dealer, Entry, Value};
use paxos::leader::{AcceptorView, Standing};
use paxos::{
    AcceptorId, AcceptorSet, Fragment, Inflights, Leader, Quorums, Rank, Session, Share, Slot,
};
use store::Wanted;

use super::context::Context;
use super::delivery::Delivery;
use super::gathering::Gathering;
use super::loan::Loan;
use crate::flow::Node;
use crate::job::{Lane, Purpose, Redealt, ReplicatorResult, TermResult};
use crate::log::weight;
use crate::messages::{MESSAGE_BYTES, fill};
use crate::progress::{Backlog, Progress};
use crate::repair::{Pace, ReadAhead};
use crate::status::{AcceptorState, AcceptorStatus};

/// Shares kept for acceptors that lag: about 80 ms of the peak in `ssms`.
const DEALT_BYTES_MAX: usize = 64 << 20;

/// A millisecond's work. A batch and the chunk behind it usually fit, so that their shares leave
/// in one message and cost each acceptor one sync.
const DEALING_JOB_BYTES: usize = 1 << 20;

/// Even a slow link carries this much before it is taken for stalled.
const BACKFILL_BYTES: usize = 1 << 20;

pub(super) struct Replicator {
    /// Recent slots' shares, by acceptor. Empty while the slot is being dealt.
    dealt: BTreeMap<Slot, Vec<Share>>,
    dealt_bytes: usize,
    routes: Vec<Route>,
    gathering: Gathering,
}

/// Whether acceptors are being sent something that another message could travel with.
#[derive(Clone, Copy)]
pub(super) enum NewShares {
    None,
    Due,
    Leaving,
}

#[derive(Default)]
struct Route {
    /// What has been read ahead for it in this session, of the log and of its gap.
    session: Option<Session>,
    shares: ReadAhead<Redealt>,
    fragments: ReadAhead<Redealt>,
    /// The values of its next slots that this keeper lacks.
    wanted: Wanted,
    /// A share below this may not name fragments: they have been claimed, or went to another machine.
    whole_below: Slot,
    is_repairing: bool,
    /// The last job found nothing to send, so the next waits until then.
    retry_at: Duration,
    /// What has been sent of its gap, in this session.
    backfill: Option<Inflights>,
    last_backfill: Delivery,
    backfilled_bytes: u64,
    loan: Loan,
    pace: Pace,
    progress: Progress,
    backlog: Backlog,
    /// Damage below this slot has been sent a repair, perhaps not yet written.
    repaired_to: Slot,
    /// Where repairs go on from if the present job finds nothing to send.
    repairing_to: Slot,
    /// Repairs are not acknowledged, so the next waits for this instead.
    last_repair: Delivery,
}

impl Replicator {
    pub fn new(quorums: Quorums) -> Self {
        let routes = quorums.positions().map(|_| Route::default()).collect();
        Self { dealt: BTreeMap::new(), dealt_bytes: 0, routes, gathering: Gathering::new(quorums) }
    }

    /// Another acceptor has this position now.
    pub fn forget(&mut self, id: AcceptorId) {
        let whole_below = self.dealt.last_key_value().map_or(Slot(0), |(&slot, _)| slot + 1);
        self.routes[id.index()] = Route { whole_below, ..Route::default() };
    }

    /// The acceptors that other keepers may send fragments to. One that lags would have dropped them by
    /// the time they are named. One that is being replaced must get nothing that the log does not show.
    pub fn invited(&self, leader: &Leader) -> AcceptorSet {
        let membership = leader.membership();
        let is_invited = |&id: &AcceptorId| {
            leader.acceptor(id).is_some_and(|it| it.standing == Standing::Voting)
                && !self.routes[id.index()].progress.is_delayed()
                && membership.incoming.as_ref().is_none_or(|it| it.number != id)
        };
        (0..membership.acceptors.len()).map(AcceptorId::from_index).filter(is_invited).collect()
    }

    /// Large entries are dealt side by side.
    pub fn deal(&mut self, mut entries: Vec<Entry>, leader: &Leader, cx: &mut Context) {
        self.dealt.extend(entries.iter().map(|entry| (entry.tag.slot, Vec::new())));
        while !entries.is_empty() {
            let count = fill(entries.iter().map(weight), DEALING_JOB_BYTES);
            let spread = |it| (cx.recent_values.spread_of(&it, rank_of(leader), cx.now), it);
            let job = Vec::from_iter(entries.drain(..count).map(spread));
            let dealer = cx.settings.dealer.clone();
            cx.run(Lane::Any, leader.ballot(), move || {
                let slots = job.iter().map(|(spread, it)| dealer.deal_beside(it, spread)).collect();
                Ok(TermResult::Replicator(ReplicatorResult::Dealt(slots)))
            });
        }
    }

    /// No share of a slot from `released` on leaves.
    pub fn poll(&mut self, leader: &mut Leader, released: Slot, cx: &mut Context) -> NewShares {
        let mut needed_from = leader.chain().end();
        let mut new_shares = if released < needed_from { NewShares::Due } else { NewShares::None };
        self.gathering.observe(leader, released, cx.now);
        for id in cx.settings.quorums.positions() {
            if !self.is_gathering(id, leader, released, cx)
                && self.send_dealt(id, leader, released, cx.now)
            {
                new_shares = NewShares::Leaving;
            }
            leader.announce_secured(id, cx.now);
            let end = self.usable_from(id, leader).min(released);
            self.routes[id.index()].catch_up(id, end, leader, cx);
            needed_from =
                needed_from.min(leader.acceptor(id).and_then(|it| it.next).unwrap_or(needed_from));
        }

        while let Some(oldest) = self.dealt.first_entry()
            && !oldest.get().is_empty()
            && (*oldest.key() < needed_from || self.dealt_bytes > DEALT_BYTES_MAX)
        {
            self.dealt_bytes -= size(&oldest.remove());
        }
        new_shares
    }

    pub fn finish(&mut self, finished: ReplicatorResult, leader: &mut Leader, cx: &mut Context) {
        match finished {
            ReplicatorResult::Dealt(slots) => {
                for shares in slots {
                    self.dealt_bytes += size(&shares);
                    self.dealt.insert(shares[0].tag.slot, shares);
                }
            }
            ReplicatorResult::Searched(to, it) => self.routes[to.index()].loan.finish(it),
            ReplicatorResult::Redealt {
                to,
                purpose,
                slots,
                redealt,
                wanted,
                bytes_read,
                values_in_gap,
            } => {
                let Some(to) = leader.membership().position_of(to) else { return };
                let route = &mut self.routes[to.index()];
                route.pace.spend(bytes_read, cx.catch_up_rate);
                values_in_gap.into_iter().for_each(|values| route.backlog.observe(values, cx.now));
                if redealt.is_none() {
                    route.retry_at = cx.now + cx.settings.timing().heartbeat / 5;
                }
                let full = |bytes_max| bytes_read as f64 / bytes_max as f64;
                match purpose {
                    Purpose::CatchUp => {
                        route.wanted.add(wanted);
                        route.shares.finish(slots, redealt, full(MESSAGE_BYTES));
                    }
                    Purpose::Backfill => {
                        let full = full(backfill_bytes(&cx.settings.dealer));
                        route.fragments.finish(slots, redealt, full);
                    }
                    Purpose::Repair => route.repair(to, slots, redealt, leader),
                }
            }
        }
    }

    /// The acceptors that are in touch but not keeping up, and the log's bytes that each has taken.
    pub fn laggards(&self, leader: &Leader, cx: &Context) -> impl Iterator<Item = (Node, u64)> {
        let ratio = cx.settings.dealer.batch_to_share_ratio();
        let ids = cx.settings.quorums.positions();
        ids.filter(|id| !self.routes[id.index()].progress.is_keeping_up()).filter_map(move |id| {
            Some((
                Node::Acceptor(id),
                (leader.acceptor(id)?.acknowledged_bytes
                    + self.routes[id.index()].backfilled_bytes)
                    * ratio,
            ))
        })
    }

    pub fn status(&self, id: AcceptorId, leader: &Leader) -> AcceptorStatus {
        let (view, Route { progress, backlog, .. }) =
            (leader.acceptor(id), &self.routes[id.index()]);
        let state = match &view {
            None => AcceptorState::Down,
            Some(view)
                if view.standing == Standing::Voting
                    && view.gap.is_empty()
                    && progress.is_keeping_up() =>
            {
                AcceptorState::Voting
            }
            Some(_) => AcceptorState::CatchingUp,
        };
        let damage = view.iter().flat_map(|view| view.damaged);
        let damaged_slots =
            damage.map(|slots| slots.end - slots.start).fold(0, u64::saturating_add);
        AcceptorStatus { id, state, lag: backlog.add_to(progress.lag()), damaged_slots }
    }

    /// The slots from here on need not be dealt again for `id`.
    fn usable_from(&self, id: AcceptorId, leader: &Leader) -> Slot {
        let first = self.dealt.first_key_value().map_or(Slot::LIMIT, |(&slot, _)| slot);
        let (Some(next), Some(number)) =
            (leader.wanted_by(id), leader.membership().share_number(id))
        else {
            return first;
        };
        let has_names = |it: &Share| it.fragments.iter().any(|it| it.handle.is_some());
        let mut suspects = self.dealt.range(next..self.routes[id.index()].whole_below.max(next));
        let last = suspects.rfind(|(_, shares)| shares.get(number.index()).is_some_and(has_names));
        last.map_or(first, |(&slot, _)| slot + 1)
    }

    /// Whether the shares that are ready for `id` should wait for more.
    fn is_gathering(
        &mut self,
        id: AcceptorId,
        leader: &Leader,
        released: Slot,
        cx: &mut Context,
    ) -> bool {
        let is_dealt = |first: &Slot| *first < released && self.dealt.contains_key(first);
        let Some(first) = leader.wanted_by(id).filter(is_dealt) else { return false };
        let ready = self.dealt.range(first..released).map_while(|(_, it)| it.get(id.index()));
        let Some(last) = ready.clone().last() else { return false };
        let bytes = || ready.map(Share::weight).sum();
        let due_at = self.gathering.wait_until(id, last.tag.slot + 1, bytes, cx.now);
        due_at.is_some_and(|at| !cx.out.is_due(at, cx.now))
    }

    /// Returns whether it sent any.
    fn send_dealt(
        &mut self,
        id: AcceptorId,
        leader: &mut Leader,
        released: Slot,
        now: Duration,
    ) -> bool {
        let Some(number) = leader.membership().share_number(id) else { return false };
        let mut has_sent = false;
        while let Some(first) = leader.wanted_by(id).filter(|&first| first < released)
            && self.dealt.get(&first).is_some_and(|shares| !shares.is_empty())
            && first >= self.usable_from(id, leader)
        {
            let ready = self
                .dealt
                .range(first..released)
                .map_while(|(_, shares)| shares.get(number.index()));
            let count = fill(ready.clone().map(Share::weight), MESSAGE_BYTES);
            leader.send_shares(id, ready.take(count).cloned().collect(), now);
            let whole_below = &mut self.routes[id.index()].whole_below;
            *whole_below = (first + count as u64).max(*whole_below);
            has_sent = true;
        }
        has_sent
    }
}

impl Route {
    /// Sends what has been read for the acceptor, and has more read: of the log, the slots below `end`.
    fn catch_up(&mut self, id: AcceptorId, end: Slot, leader: &mut Leader, cx: &mut Context) {
        let session = leader.acceptor(id).map(|it| it.session);
        if std::mem::replace(&mut self.session, session) != session {
            self.backfill = None;
            [&mut self.shares, &mut self.fragments].into_iter().for_each(ReadAhead::clear);
        }
        self.send_what_was_read(id, leader, cx.now);
        let gap_end = leader.acceptor(id).map(|it| it.gap.end);
        let unsent = self.backfill.as_ref().zip(gap_end).map(|(sent, end)| sent.next()..end);
        let unsent = (id, unsent.filter(|it| !it.is_empty()));
        self.loan.poll(unsent, 2 * backfill_bytes(&cx.settings.dealer), leader.ballot(), cx);
        let Some(view) = leader.acceptor(id) else {
            return (self.progress, self.backlog, self.wanted) = Default::default();
        };
        self.wanted.forget_below(view.next.unwrap_or(view.matched));
        self.progress.observe(view.matched, leader.committed(), cx.now);
        if view.gap.is_empty() {
            self.backlog.observe(0, cx.now);
        }
        let (trim, backfill) = (leader.chain().start(), self.next_backfill(&view, cx));
        let wanted = leader.wanted_by(id).map(|first| first..end).filter(|it| !it.is_empty());
        let mut repair = self.next_repair(&view, cx).filter(|_| !self.is_repairing);
        // The trim point may overtake one that lags, whereas its gap can wait.
        while let Some(first) = repair.as_ref().or(wanted.as_ref()).or(backfill.as_ref())
            && cx.out.is_due(self.retry_at, cx.now)
            // Pacing protects clients, so it is off when they are waiting for this very work.
            && (first.start >= leader.committed()
                || !leader.has_current_quorum()
                || self.pace.permits(cx.catch_up_rate))
        {
            let errand = if let Some(slots) = repair.take() {
                self.is_repairing = true;
                self.repairing_to = if slots.start < trim { trim } else { slots.end };
                Some((Purpose::Repair, slots))
            } else if let Some(slots) = wanted.clone() {
                self.shares.begin(slots).map(|it| (Purpose::CatchUp, it))
            } else {
                backfill
                    .clone()
                    .and_then(|it| self.fragments.begin(it))
                    .map(|it| (Purpose::Backfill, it))
            };
            let Some((purpose, slots)) = errand else { break };
            let gap = Some(view.gap.clone())
                .filter(|gap| !gap.is_empty() && self.backlog.is_stale(cx.now));
            redeal(id, purpose, slots, gap, leader, cx);
        }
    }

    fn send_what_was_read(&mut self, id: AcceptorId, leader: &mut Leader, now: Duration) {
        while let Some(next) = leader.wanted_by(id)
            && let Some((end, page)) = self.shares.take(next)
        {
            page.send(id, next..end, leader, now);
        }
        while let Some(inflights) = self.backfill.as_mut().filter(|it| it.has_room())
            && let Some((end, page)) = self.fragments.take(inflights.next())
        {
            let slots = inflights.next()..end;
            inflights.sent(end, page.weight(), now);
            self.last_backfill = Delivery::new(leader);
            page.send(id, slots, leader, now);
        }
    }

    fn next_repair(&mut self, view: &AcceptorView, cx: &Context) -> Option<Range<Slot>> {
        if cx.now - self.last_repair.observe(view, cx.now)? > cx.settings.timing().silence {
            // Whatever is still reported by now did not arrive, or has rotted anew.
            self.repaired_to = Slot::default();
        }
        let first = self.repaired_to;
        let mut damage =
            view.damaged.iter().map(|slots| slots.start.max(first)..slots.end.min(view.matched));
        damage.find(|slots| !slots.is_empty())
    }

    fn next_backfill(&mut self, view: &AcceptorView, cx: &Context) -> Option<Range<Slot>> {
        if let Some(inflights) = &mut self.backfill {
            let before = inflights.acknowledged_bytes();
            inflights.acknowledge(view.gap.start, cx.now);
            inflights.resume_if_idle(view.gap.start);
            self.backfilled_bytes += inflights.acknowledged_bytes() - before;
        }
        let delivered_for = cx.now - self.last_backfill.observe(view, cx.now).unwrap_or(cx.now);
        self.backfill.take_if(|inflights| {
            view.gap.is_empty()
                || inflights.stalled_for(cx.now).min(delivered_for) > cx.settings.timing().stall
        });
        let gap = Some(&view.gap).filter(|gap| !gap.is_empty() && view.has_opening)?;
        let inflights = self.backfill.get_or_insert(Inflights::new(gap.start));
        Some(inflights.next()..gap.end).filter(|slots| !slots.is_empty() && inflights.has_room())
    }

    fn repair(
        &mut self,
        to: AcceptorId,
        slots: Range<Slot>,
        redealt: Option<(Slot, Redealt)>,
        leader: &mut Leader,
    ) {
        self.is_repairing = false;
        let Some((end, redealt)) = redealt else {
            // That may last for a whole census, and must not hold up the acceptor's other needs.
            (self.repaired_to, self.last_repair) = (self.repairing_to, Delivery::default());
            return;
        };
        tracing::info!(acceptor = %to, first = %slots.start, slots = end - slots.start, "repairing");
        (self.repaired_to, self.last_repair) = (end, Delivery::new(leader));
        match redealt {
            Redealt::Shares(shares) => leader.send_repair(to, shares),
            Redealt::Fragments(number, it) => {
                leader.send_backfill(to, number, slots.start..end, it)
            }
        }
    }
}

impl Redealt {
    fn weight(&self) -> usize {
        match self {
            Self::Shares(shares) => size(shares),
            Self::Fragments(_, fragments) => fragments.iter().map(Fragment::weight).sum(),
        }
    }

    fn send(self, to: AcceptorId, slots: Range<Slot>, leader: &mut Leader, now: Duration) {
        match self {
            Self::Shares(shares) => leader.send_shares(to, shares, now),
            Self::Fragments(number, fragments) => {
                leader.send_backfill(to, number, slots, fragments)
            }
        }
    }
}

pub(super) fn rank_of(leader: &Leader) -> Rank {
    Rank(leader.ballot(), leader.membership().version)
}

/// The job also counts the values in `gap`.
fn redeal(
    id: AcceptorId,
    purpose: Purpose,
    slots: Range<Slot>,
    gap: Option<Range<Slot>>,
    leader: &Leader,
    cx: &mut Context,
) {
    let (to, number) = leader.membership().holder(id).expect("it has a session");
    let (dealer, trim) = (cx.settings.dealer.clone(), leader.chain().start());
    let gap = gap.and_then(|gap| Some((cx.log.reader().snapshot().live()?.clone(), gap)));
    let asked = slots.clone();
    let done = move |redealt, wanted, bytes_read| {
        let values_in_gap = gap.map(|(live, gap)| live.estimate(gap) as u64);
        Ok(TermResult::Replicator(ReplicatorResult::Redealt {
            to,
            purpose,
            slots: asked,
            redealt,
            wanted,
            bytes_read,
            values_in_gap,
        }))
    };
    if slots.start >= trim {
        let excerpt = cx.log.excerpt(slots.start, slots.end);
        return cx.run(Lane::Any, leader.ballot(), move || {
            let (entries, lacking) = excerpt.load_complete(slots.end)?;
            let wanted = entries.iter().take_while(|it| dealer.can_deal(it));
            let shares = Vec::from_iter(wanted.map(|entry| dealer.deal_one(entry, number)));
            let redealt =
                shares.last().map(|it| it.tag.slot + 1).zip(Some(Redealt::Shares(shares)));
            done(redealt, lacking, entries.iter().map(weight).sum())
        });
    }
    let snapshot = cx.log.reader().snapshot();
    cx.run(Lane::Any, leader.ballot(), move || {
        // An older store may not know that its values have been dealt afresh, for other holders.
        if snapshot.trim() < trim {
            return done(None, Wanted::default(), 0);
        }
        let bytes_max = backfill_bytes(&dealer);
        let (values, end) = match snapshot.live_values(slots.start..slots.end.min(trim), bytes_max)
        {
            Err(store::Error::Missing(wanted)) => return done(None, wanted, 0),
            result => result?,
        };
        let fragments = dealer.deal_values(&values, &[number]).remove(0);
        done(
            Some((end, Redealt::Fragments(number, fragments))),
            Wanted::default(),
            values.iter().map(Value::weight).sum(),
        )
    });
}

/// The values for one message of fragments.
fn backfill_bytes(dealer: &Dealer) -> usize {
    BACKFILL_BYTES * dealer.batch_to_share_ratio() as usize
}

fn size(shares: &[Share]) -> usize {
    shares.iter().map(Share::weight).sum()
}
