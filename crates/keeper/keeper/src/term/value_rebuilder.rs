//! The [`ValueRebuilder`] gets a leader the live values that no keeper can give it, from the
//! acceptors' fragments. Each such value is committed, so three honest acceptors have one.
//!
//! A sweep brings all of them to the disk, at a pace. Beside it, an urgent pull brings those that
//! requests wait for.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use dealing::{Dealer, RebuiltValue, Value, ValueRef};
use paxos::messages::Fragments;
use paxos::{AcceptorId, AcceptorSet, Address, Fragment, Leader, MemberId};
use store::{FoundValues, Reader, ValueSearch};

use super::context::Context;
use super::delivery::Delivery;
use crate::job::{Lane, TermResult, ValueResult};
use crate::repair::{Kind, Offer, Pace, Plan, Pull, Request, Ripe, Urgent};
use crate::status::Offence;

/// In heartbeats: how long other keepers get to supply the first missing value.
const PATIENCE: u32 = 4;
/// A job rebuilds about 600 MB/s.
const JOBS_MAX: usize = 8;
/// So many values are looked at for one page, which takes some milliseconds.
const LOOKS_MAX: usize = 16_384;

#[derive(Default)]
pub(super) struct ValueRebuilder {
    sweep: Sweep,
    urgent: Urgent<FragmentsOfValues>,
    urgent_deliveries: Deliveries,
    jobs: usize,
}

/// Of one pull's last new request to each acceptor.
#[derive(Default)]
struct Deliveries(BTreeMap<AcceptorId, Delivery>);

#[derive(Default)]
struct Sweep {
    /// The first missing value, and when to begin a sweep if it still is that.
    first: Option<(Address, Duration)>,
    /// Where the next search of this sweep begins.
    cursor: Option<Address>,
    /// Between its steps.
    search: Option<ValueSearch>,
    is_searching: bool,
    /// What two searches have found at most, so that the next runs while the last is rebuilt.
    found: VecDeque<std::vec::IntoIter<ValueRef>>,
    /// Taken from those, and not yet asked for.
    next_page: Vec<ValueRef>,
    pull: Pull<FragmentsOfValues>,
    deliveries: Deliveries,
    /// It goes to each one's gap only once, so that a liar cannot keep restarting it.
    favoured: AcceptorSet,
    pace: Option<Pace>,
}

struct FragmentsOfValues;

impl Kind for FragmentsOfValues {
    type Node = AcceptorId;
    type Wanted = ValueRef;
    type Piece = Fragment;
    /// For each of the two pulls. An acceptor's queue and a keeper's inbox take those and the challenger's.
    const REQUESTS_MAX: usize = 3;
    const ARE_KEEPERS: bool = false;

    fn address(wanted: &ValueRef) -> Address {
        wanted.address
    }

    fn weight(piece: &Fragment) -> usize {
        piece.weight()
    }
}

impl ValueRebuilder {
    pub fn poll(&mut self, leader: &mut Leader, cx: &mut Context) {
        self.fetch_urgent(leader, cx);
        self.sweep.poll(leader, cx);
        self.rebuild(leader, cx);
    }

    /// The size of the values that its sweep rebuilds next, if it has found any.
    pub fn wanted_bytes(&self) -> u64 {
        self.sweep.next_page.iter().map(|it| u64::from(it.len)).sum()
    }

    /// If both pulls have asked from the same address, each may get the other's answer. It then asks again.
    pub fn handle_fragments(&mut self, from: AcceptorId, answer: Fragments, cx: &Context) {
        for pull in [&mut self.urgent.pull, &mut self.sweep.pull] {
            if let Some(ask) = pull.find(from, answer.range.start) {
                // An honest acceptor has looked for all of a page, and a liar must not be asked again.
                let answer = (Address::END, answer.fragments);
                return drop(pull.handle_answer((from, ask), answer, cx.settings.timing(), cx.now));
            }
        }
    }

    /// Another acceptor has this position now.
    pub fn forget(&mut self, id: AcceptorId) {
        self.urgent.pull.forget(id);
        self.sweep.pull.forget(id);
    }

    pub fn finish(&mut self, result: ValueResult, leader: &Leader, cx: &mut Context) {
        let sweep = &mut self.sweep;
        match result {
            ValueResult::Searching(search) => {
                (sweep.search, sweep.is_searching) = (Some(search), false)
            }
            ValueResult::Found(FoundValues { values, end }) => {
                sweep.is_searching = false;
                // If the store has been whole since, the next sweep's values would not follow these.
                if let Some(cursor) = &mut sweep.cursor {
                    *cursor = end;
                    sweep.found.push_back(values.into_iter());
                }
            }
            ValueResult::Rebuilt { is_urgent, page, values, forgers } => {
                self.jobs -= 1;
                let forgers =
                    forgers.into_iter().filter_map(|it| leader.membership().position_of(it));
                forgers.for_each(|id| cx.liars.accuse(id, Offence::ForgedShare));
                match is_urgent {
                    true => self.urgent.finish(page, values, cx.log.reader().demand()),
                    false => sweep.pull.finish(page, values),
                }
            }
        }
    }

    fn fetch_urgent(&mut self, leader: &mut Leader, cx: &Context) {
        let (demand, dealer) = (cx.log.reader().demand(), &cx.settings.dealer);
        if self.urgent.is_idle(demand) {
            return;
        }
        let offers = self.urgent_deliveries.offers(leader, cx);
        let plan = plan(cx.settings.tuning.window_bytes, cx);
        // An acceptor that is asked learns which values are read.
        let is_second = cx.peers.others(cx.now).any(|(_, it)| !it.lacks_values);
        let requests =
            self.urgent.poll(demand, (&offers, &plan), is_second, |it| fragment_weight(it, dealer));
        self.urgent_deliveries.send(requests, leader);
    }

    fn rebuild(&mut self, leader: &Leader, cx: &mut Context) {
        let threshold = cx.settings.quorums.threshold();
        for (is_urgent, pull) in [(true, &mut self.urgent.pull), (false, &mut self.sweep.pull)] {
            while self.jobs < JOBS_MAX
                && let Some(Ripe { page, wanted, answers }) = pull.take_ripe(threshold)
            {
                let holder = |id| leader.membership().holder(id).expect("each number has one").0;
                let mut answers =
                    Vec::from_iter(answers.into_iter().map(|(id, it)| (id, holder(id), it)));
                answers.sort_by_key(|&(id, ..)| cx.liars.contains(id));
                self.jobs += 1;
                let dealer = cx.settings.dealer.clone();
                cx.run(Lane::Any, leader.ballot(), move || {
                    let (values, forgers) = rebuild(&dealer, &wanted, &answers);
                    Ok(TermResult::Values(ValueResult::Rebuilt {
                        is_urgent,
                        page,
                        values,
                        forgers,
                    }))
                });
            }
        }
    }
}

impl Deliveries {
    fn offers(&mut self, leader: &Leader, cx: &Context) -> Vec<Offer<AcceptorId>> {
        Vec::from_iter(cx.settings.quorums.acceptor_ids().filter_map(|node| {
            let view = leader.acceptor(node)?;
            // An answer that is on its way holds up all that the acceptor says after it.
            let delivered_at = self.0.entry(node).or_default().observe(&view, cx.now);
            let idle_max =
                delivered_at.map_or(Duration::ZERO, |at| view.heard_at.saturating_sub(at));
            Some(Offer {
                node,
                is_last_resort: cx.liars.contains(node) || !view.gap.is_empty(),
                idle_max,
            })
        }))
    }

    fn send(&mut self, requests: Vec<(AcceptorId, Request, bool)>, leader: &mut Leader) {
        for (id, request, is_new) in requests {
            leader.fetch_fragments(id, request.addresses);
            if is_new {
                self.0.insert(id, Delivery::new(leader));
            }
        }
    }
}

impl Sweep {
    fn poll(&mut self, leader: &mut Leader, cx: &mut Context) {
        if cx.log.reader().is_whole() {
            return *self = Self { is_searching: self.is_searching, ..Self::default() };
        }
        self.go_to_awaited_gap(leader, cx);
        self.search(leader, cx);
        self.pull.drop_needless(cx.log.reader().missing_filter());
        self.fetch(leader, cx);
        // A write that failed would close this store, and those of the disk's other shards.
        let (values, reader) = (self.pull.take_values(), cx.log.reader());
        if reader.can_take_values(values.iter().map(|it| it.body.len() as u64).sum()) {
            reader.supply(values);
        }
    }

    /// If clients wait for an acceptor to be backfilled, this sweep ends, and the next begins at that
    /// acceptor's gap. The latest gap has the fewest values.
    fn go_to_awaited_gap(&mut self, leader: &Leader, cx: &Context) {
        if self.is_searching || leader.has_current_quorum() {
            return;
        }
        let reader = cx.log.reader();
        let gaps = cx.settings.quorums.positions().filter_map(|id| {
            let gap = Address::all_of(leader.acceptor(id).filter(|it| !it.gap.is_empty())?.gap);
            Some((reader.missing(gap.start, 1).pop().filter(|it| gap.contains(it))?, id))
        });
        let Some((first, id)) = gaps.max() else { return };
        if self.favoured.contains(id) || reader.missing(Address::default(), 1) == [first] {
            return;
        }
        (self.search, self.found, self.next_page) = Default::default();
        self.cursor = Some(Address::END);
        if self.pull.is_idle() && reader.supplied_bytes() == 0 {
            self.cursor = Some(first);
            self.favoured.insert(id);
        }
    }

    /// Takes one step, since a job that took them all would pass for a hung disk.
    fn search(&mut self, leader: &Leader, cx: &mut Context) {
        if self.is_searching || self.found.len() > 1 {
            return;
        }
        let Some(mut search) = self.search.take().or_else(|| self.next_search(cx)) else { return };
        self.is_searching = true;
        let reader = cx.log.reader().clone();
        cx.run(Lane::Any, leader.ballot(), move || {
            let found = search.step(&reader)?;
            Ok(TermResult::Values(found.map_or(ValueResult::Searching(search), ValueResult::Found)))
        });
    }

    fn next_search(&mut self, cx: &Context) -> Option<ValueSearch> {
        let (reader, timing) = (cx.log.reader(), cx.settings.timing());
        let is_busy = !self.found.is_empty() || !self.next_page.is_empty() || !self.pull.is_idle();
        if let Some(cursor) = self.cursor {
            let has_more = !reader.missing(cursor, 1).is_empty();
            self.cursor = (has_more || is_busy).then_some(cursor);
            // If the first is still missing now, no acceptor has it. One may be sent it later.
            self.first = self.first.map(|(address, _)| (address, cx.now + timing.silence));
            return has_more.then(|| ValueSearch::new(cursor));
        }
        let first = reader.missing(Address::default(), 1).pop();
        self.first.take_if(|(address, _)| Some(*address) != first);
        let is_alone = cx.peers.others(cx.now).next().is_none();
        let patience = timing.heartbeat * if is_alone { 1 } else { PATIENCE };
        let (_, due_at) = *self.first.get_or_insert((first?, cx.now + patience));
        if cx.now < due_at || reader.supplied_bytes() > 0 {
            return None;
        }
        self.cursor = Some(Address::default());
        self.cursor.map(ValueSearch::new)
    }

    fn fetch(&mut self, leader: &mut Leader, cx: &Context) {
        let (reader, dealer) = (cx.log.reader(), &cx.settings.dealer);
        let (offers, window_bytes) =
            (self.deliveries.offers(leader, cx), cx.settings.tuning.window_bytes);
        let plan = plan(
            if reader.supply_backlog_bytes() > window_bytes / 2 { 0 } else { window_bytes },
            cx,
        );
        // Pacing protects clients, so it is off when they wait for an acceptor to be backfilled.
        let has_gap = |id| leader.acceptor(id).is_some_and(|it| !it.gap.is_empty());
        let is_awaited =
            !leader.has_current_quorum() && cx.settings.quorums.positions().any(has_gap);
        let pace = self.pace.get_or_insert_with(|| Pace::starting_now(cx.catch_up_rate));
        let mut coming_bytes = self.pull.bytes() as u64 * dealer.batch_to_share_ratio();
        let requests = self.pull.poll(&offers, &plan, |bytes_max| {
            if !is_awaited && !pace.permits(cx.catch_up_rate) {
                return None;
            }
            let bytes = fill_page(&mut self.next_page, &mut self.found, bytes_max, reader, dealer);
            let value_bytes = self.next_page.iter().map(|it| u64::from(it.len)).sum::<u64>();
            coming_bytes += value_bytes;
            let fits = bytes > 0 && reader.can_take_values(coming_bytes);
            let fits = fits && coming_bytes <= reader.refill_bytes_max();
            fits.then(|| {
                pace.spend(value_bytes as usize, cx.catch_up_rate);
                (std::mem::take(&mut self.next_page), bytes)
            })
        });
        self.deliveries.send(requests, leader);
    }
}

fn plan(bytes_max: usize, cx: &Context) -> Plan {
    let (threshold, timing) = (cx.settings.quorums.threshold(), cx.settings.timing());
    Plan { threshold, bytes_max, timing, now: cx.now }
}

fn fragment_weight(value: &ValueRef, dealer: &Dealer) -> usize {
    dealer.fragment_bytes(value.len as usize) + Fragment::OVERHEAD_BYTES
}

/// Adds to `page` what was `found` and is still missing, until it has fragments of about `bytes_max`.
/// Returns their size.
fn fill_page(
    page: &mut Vec<ValueRef>,
    found: &mut VecDeque<std::vec::IntoIter<ValueRef>>,
    bytes_max: usize,
    reader: &Reader,
    dealer: &Dealer,
) -> usize {
    // They may have died, or come from another keeper.
    let mut is_missing = reader.missing_filter();
    let weight = |it: &ValueRef| fragment_weight(it, dealer);
    page.retain(|it| is_missing(it.address));
    let mut bytes = page.iter().map(weight).sum();
    for _ in 0..LOOKS_MAX {
        let Some(values) = found.front_mut().filter(|_| bytes < bytes_max) else { break };
        match values.next() {
            Some(value) if is_missing(value.address) => {
                bytes += weight(&value);
                page.push(value);
            }
            Some(_) => {}
            None => drop(found.pop_front()),
        }
    }
    bytes
}

/// Also returns those who sent forged fragments.
fn rebuild(
    dealer: &Dealer,
    wanted: &[ValueRef],
    answers: &[(AcceptorId, MemberId, Vec<Fragment>)],
) -> (Vec<Value>, Vec<MemberId>) {
    let sources = Vec::from_iter(answers.iter().map(|(id, _, fragments)| (*id, &fragments[..])));
    let (mut values, mut forgers) = (Vec::new(), Vec::new());
    for RebuiltValue { value, forged } in
        wanted.iter().filter_map(|it| dealer.rebuild_value(it, &sources))
    {
        values.push(value);
        let members = answers
            .iter()
            .filter(|(id, member, _)| forged.contains(id) && !forgers.contains(member));
        let members = Vec::from_iter(members.map(|&(_, member, _)| member));
        forgers.extend(members);
    }
    (values, forgers)
}
