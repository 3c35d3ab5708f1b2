//! The [`Replicator`] gets each acceptor the shares it needs next.
//!
//! A new slot is dealt once for everyone, and its shares are kept for a moment. An acceptor that
//! needs anything older gets its share dealt again from the entry, which yields the same bytes.
//! So a slow acceptor costs the leader no memory, only work, and that work is paced.
//!
//! Of slots that have been trimmed only some values are left. An acceptor that skipped those slots,
//! or reports damage in them, is *backfilled* with its fragments of the ones that live.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use dealing::{Entry, Value};
use paxos::leader::{AcceptorView, Standing};
use paxos::{AcceptorId, Ballot, Fragment, Inflights, Leader, Quorums, Session, Share, Slot};

use super::context::Context;
use super::delivery::Delivery;
use super::throttle::Node;
use crate::job::{Lane, Purpose, Redealt, ReplicatorResult, TermResult};
use crate::log::weight;
use crate::messages::{MESSAGE_BYTES, fill};
use crate::pace::Pace;
use crate::progress::{Backlog, Progress};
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
    redealing: bool,
    /// The last job found nothing to send, so the next waits until then.
    retry_at: Duration,
    /// What has been sent of its gap, in this session.
    backfill: Option<(Session, Inflights)>,
    last_backfill: Delivery,
    backfilled_bytes: u64,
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
        Self { dealt: BTreeMap::new(), dealt_bytes: 0, routes }
    }

    /// Another acceptor has this position now.
    pub fn forget(&mut self, id: AcceptorId) {
        self.routes[id.index()] = Route::default();
    }

    /// Large entries are dealt side by side.
    pub fn deal(&mut self, mut entries: Vec<Entry>, ballot: Ballot, cx: &mut Context) {
        self.dealt.extend(entries.iter().map(|entry| (entry.tag.slot, Vec::new())));
        while !entries.is_empty() {
            let count = fill(entries.iter().map(weight), DEALING_JOB_BYTES);
            let (dealer, job) =
                (cx.settings.dealer.clone(), Vec::from_iter(entries.drain(..count)));
            cx.run(Lane::Any, ballot, move || {
                let slots = job.iter().map(|entry| dealer.deal(entry)).collect();
                Ok(TermResult::Replicator(ReplicatorResult::Dealt(slots)))
            });
        }
    }

    /// No share of a slot from `released` on leaves.
    pub fn poll(&mut self, leader: &mut Leader, released: Slot, cx: &mut Context) -> NewShares {
        let mut needed_from = leader.chain().end();
        let mut new_shares = if released < needed_from { NewShares::Due } else { NewShares::None };
        for id in cx.settings.quorums.positions() {
            if self.send_dealt(id, leader, released, cx.now) {
                new_shares = NewShares::Leaving;
            }
            leader.announce_secured(id, cx.now);
            let route = &mut self.routes[id.index()];
            let Some(view) = leader.acceptor(id) else {
                (route.progress, route.backlog) = Default::default();
                continue;
            };
            route.progress.observe(view.matched, leader.committed(), cx.now);
            if view.gap.is_empty() {
                route.backlog.observe(0, cx.now);
            }
            needed_from = needed_from.min(view.next.unwrap_or(needed_from));
            let wanted = leader
                .wanted_by(id)
                .filter(|slot| *slot < released && !self.dealt.contains_key(slot));
            // The trim point may overtake one that lags, whereas its gap can wait.
            let backfill = route.next_backfill(&view, cx);
            let errand =
                route.next_repair(&view, cx).map(|slots| (Purpose::Repair, slots)).or(wanted
                    .map(|first| first..released)
                    .or(backfill)
                    .map(|it| (Purpose::CatchUp, it)));
            // Pacing protects clients, so it is off when they are waiting for this very work.
            if let Some((purpose, slots)) = errand
                && !route.redealing
                && cx.out.is_due(route.retry_at, cx.now)
                && (route.pace.permits(cx.catch_up_rate.allowance())
                    || slots.start >= leader.committed()
                    || !leader.has_current_quorum())
            {
                route.redealing = true;
                if let Purpose::Repair = purpose {
                    let trim = leader.chain().start();
                    route.repairing_to = if slots.start < trim { trim } else { slots.end };
                }
                let gap =
                    Some(view.gap).filter(|gap| !gap.is_empty() && route.backlog.is_stale(cx.now));
                redeal(id, purpose, slots, gap, leader, cx);
            }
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
            ReplicatorResult::Redealt { to, purpose, redealt, bytes_read, values_in_gap } => {
                let Some(to) = leader.membership().position_of(to) else { return };
                let route = &mut self.routes[to.index()];
                route.redealing = false;
                route.pace.spend(bytes_read, cx.catch_up_rate.allowance());
                values_in_gap.into_iter().for_each(|values| route.backlog.observe(values, cx.now));
                route.send(to, purpose, redealt, leader, cx);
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

    /// Returns whether it sent any.
    fn send_dealt(
        &self,
        id: AcceptorId,
        leader: &mut Leader,
        released: Slot,
        now: Duration,
    ) -> bool {
        let Some(number) = leader.membership().share_number(id) else { return false };
        let mut has_sent = false;
        while let Some(first) = leader.wanted_by(id).filter(|&first| first < released)
            && self.dealt.get(&first).is_some_and(|shares| !shares.is_empty())
        {
            let ready = self
                .dealt
                .range(first..released)
                .map_while(|(_, shares)| shares.get(number.index()));
            let count = fill(ready.clone().map(Share::weight), MESSAGE_BYTES);
            leader.send_shares(id, ready.take(count).cloned().collect(), now);
            has_sent = true;
        }
        has_sent
    }
}

impl Route {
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
        if let Some((_, inflights)) = &mut self.backfill {
            let before = inflights.acknowledged_bytes();
            inflights.acknowledge(view.gap.start, cx.now);
            inflights.resume_if_idle(view.gap.start);
            self.backfilled_bytes += inflights.acknowledged_bytes() - before;
        }
        let delivered_for = cx.now - self.last_backfill.observe(view, cx.now).unwrap_or(cx.now);
        self.backfill.take_if(|(session, inflights)| {
            *session != view.session
                || view.gap.is_empty()
                || inflights.stalled_for(cx.now).min(delivered_for) > cx.settings.timing().stall
        });
        let gap = Some(&view.gap).filter(|gap| !gap.is_empty() && view.has_opening)?;
        let (_, inflights) = self.backfill.get_or_insert((view.session, Inflights::new(gap.start)));
        Some(inflights.next()..gap.end).filter(|slots| !slots.is_empty() && inflights.has_room())
    }

    fn send(
        &mut self,
        to: AcceptorId,
        purpose: Purpose,
        redealt: Redealt,
        leader: &mut Leader,
        cx: &Context,
    ) {
        let slots = match &redealt {
            Redealt::Shares(shares) => shares[0].tag.slot..shares[0].tag.slot + shares.len() as u64,
            Redealt::Fragments(slots, ..) => slots.clone(),
            Redealt::Nothing => {
                // That may last for a whole census, and must not hold up the acceptor's other needs.
                if let Purpose::Repair = purpose {
                    (self.repaired_to, self.last_repair) = (self.repairing_to, Delivery::default());
                }
                return self.retry_at = cx.now + cx.settings.timing().heartbeat / 5;
            }
        };
        if let Purpose::Repair = purpose {
            tracing::info!(acceptor = %to, first = %slots.start, slots = slots.end - slots.start, "repairing");
            (self.repaired_to, self.last_repair) = (slots.end, Delivery::new(leader));
        }
        match (redealt, purpose) {
            (Redealt::Shares(shares), Purpose::CatchUp) => leader.send_shares(to, shares, cx.now),
            (Redealt::Shares(shares), Purpose::Repair) => leader.send_repair(to, shares),
            (Redealt::Fragments(_, number, fragments), _) => {
                if let (Some((_, inflights)), Purpose::CatchUp) = (&mut self.backfill, purpose)
                    && inflights.next() == slots.start
                {
                    inflights.sent(slots.end, fragments.iter().map(Fragment::weight).sum(), cx.now);
                    self.last_backfill = Delivery::new(leader);
                }
                leader.send_backfill(to, number, slots, fragments);
            }
            (Redealt::Nothing, _) => {}
        }
    }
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
    let done = move |redealt, bytes_read| {
        let values_in_gap = gap.map(|(live, gap)| live.estimate(gap) as u64);
        Ok(TermResult::Replicator(ReplicatorResult::Redealt {
            to,
            purpose,
            redealt,
            bytes_read,
            values_in_gap,
        }))
    };
    if slots.start >= trim {
        let excerpt = cx.log.excerpt(slots.start, cx.log.end());
        return cx.run(Lane::Any, leader.ballot(), move || {
            let entries = excerpt.load_complete()?;
            let wanted =
                entries.iter().take_while(|it| it.tag.slot < slots.end && dealer.can_deal(it));
            let shares = Vec::from_iter(wanted.map(|entry| dealer.deal_one(entry, number)));
            let redealt =
                if shares.is_empty() { Redealt::Nothing } else { Redealt::Shares(shares) };
            done(redealt, entries.iter().map(weight).sum())
        });
    }
    let snapshot = cx.log.reader().snapshot();
    cx.run(Lane::Any, leader.ballot(), move || {
        // An older store may not know that its values have been dealt afresh, for other holders.
        if snapshot.trim() < trim {
            return done(Redealt::Nothing, 0);
        }
        let bytes_max = BACKFILL_BYTES * dealer.batch_to_share_ratio() as usize;
        let (values, end) = match snapshot.live_values(slots.start..slots.end.min(trim), bytes_max)
        {
            Err(store::Error::Missing) => return done(Redealt::Nothing, 0),
            result => result?,
        };
        let fragments = dealer.deal_values(&values, &[number]).remove(0);
        done(
            Redealt::Fragments(slots.start..end, number, fragments),
            values.iter().map(Value::weight).sum(),
        )
    });
}

fn size(shares: &[Share]) -> usize {
    shares.iter().map(Share::weight).sum()
}
