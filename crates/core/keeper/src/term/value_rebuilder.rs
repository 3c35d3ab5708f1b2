//! The [`ValueRebuilder`] gets a leader the live values that no keeper can give it, from the
//! acceptors' fragments. Each such value is committed, so three honest acceptors have one.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use dealing::{Dealer, RebuiltValue, ValueRef};
use paxos::leader::{AcceptorView, Timing};
use paxos::messages::Fragments;
use paxos::{AcceptorId, Address, Fragment, Leader, MemberId, PageSize};
use store::ValueSearch;

use super::context::Context;
use super::delivery::Delivery;
use crate::job::{Lane, TermResult, ValueResult};
use crate::messages::{MESSAGE_BYTES, fill};
use crate::status::Offence;

/// In heartbeats: how long other keepers get to supply the first missing value.
const PATIENCE: u32 = 4;
/// In stalls: the longest that an acceptor's disk gets before a request is taken for lost.
const DISK_STALLS_MAX: u32 = 4;

#[derive(Default)]
pub(super) struct ValueRebuilder {
    /// The first missing value, and since when it has been that.
    first: Option<(Address, Duration)>,
    /// Between its steps.
    search: Option<ValueSearch>,
    queue: VecDeque<ValueRef>,
    /// Those that are being fetched.
    wanted: Vec<ValueRef>,
    sources: BTreeMap<AcceptorId, Source>,
    has_news: bool,
    is_job_out: bool,
    checked_at: Duration,
}

#[derive(Default)]
struct Source {
    ask: Option<Ask>,
    /// What it last answered for, and when.
    answered: Option<(RangeInclusive<Address>, Duration)>,
    fragments: Vec<Fragment>,
    page: PageSize,
    /// Twice what its last answer took, and twice that for each request that it has left unanswered.
    patience: Duration,
}

struct Ask {
    addresses: RangeInclusive<Address>,
    first_made_at: Duration,
    delivery: Delivery,
}

impl ValueRebuilder {
    pub fn poll(&mut self, leader: &mut Leader, cx: &mut Context) {
        let (reader, timing) = (cx.log.reader(), cx.settings.timing());
        if self.is_job_out || reader.supplied_bytes() > cx.settings.tuning.window_bytes / 2 {
            return;
        } else if reader.is_whole() {
            return *self = Self::default();
        }
        // They may have died, or come from another keeper.
        if cx.now - self.checked_at > timing.heartbeat {
            self.checked_at = cx.now;
            self.wanted.retain(|it| reader.missing(it.address, 1) == [it.address]);
        }
        if self.wanted.is_empty() {
            self.take_next(&cx.settings.dealer);
        }
        if self.wanted.is_empty() {
            return self.search(leader, cx);
        } else if !reader.can_take_values(self.wanted_bytes()) {
            // A write that failed would close this store, and those of the disk's other shards.
            return;
        }
        for id in cx.settings.quorums.acceptor_ids() {
            let source = self.sources.entry(id).or_default();
            let first = self.wanted[0].address;
            if leader.acceptor(id).is_some_and(|view| source.is_due(first, &view, timing, cx.now)) {
                let count =
                    fitting(&self.wanted, source.page.bytes() as usize, &cx.settings.dealer);
                let page = &self.wanted[..count];
                leader.fetch_fragments(id, page.iter().map(|it| it.address).collect());
                source.note_asked(first..=page[count - 1].address, leader, timing, cx.now);
            }
        }
        self.rebuild(leader, cx);
    }

    /// The size of the values that it rebuilds next, if it has found any.
    pub fn wanted_bytes(&self) -> u64 {
        self.wanted.iter().map(|it| u64::from(it.len)).sum()
    }

    pub fn handle_fragments(&mut self, from: AcceptorId, answer: Fragments, cx: &Context) {
        let Fragments { range, fragments } = answer;
        let Some(source) = self.sources.get_mut(&from) else { return };
        let Some(ask) = source.ask.take_if(|it| *it.addresses.start() == range.start) else {
            return;
        };
        let took = cx.now - ask.first_made_at;
        source.page.observe(
            fragments.iter().map(Fragment::weight).sum(),
            took,
            cx.settings.timing(),
        );
        (source.answered, source.patience) = (Some((ask.addresses, cx.now)), took * 2);
        if is_of_use(&fragments, &self.wanted) {
            (source.fragments, self.has_news) = (fragments, true);
        }
    }

    /// Another acceptor has this position now.
    pub fn forget(&mut self, id: AcceptorId) {
        self.sources.remove(&id);
    }

    pub fn finish(&mut self, result: ValueResult, leader: &Leader, cx: &mut Context) {
        self.is_job_out = false;
        match result {
            ValueResult::Searching(search) => self.search = Some(search),
            ValueResult::Found(values) => self.queue = values.into(),
            ValueResult::Rebuilt { values, forgers } => {
                let forgers =
                    forgers.into_iter().filter_map(|it| leader.membership().position_of(it));
                forgers.for_each(|id| cx.liars.accuse(id, Offence::ForgedShare));
                self.wanted.retain(|it| {
                    values.binary_search_by_key(&it.address, |it| it.address).is_err()
                });
                cx.log.reader().supply(values);
            }
        }
    }

    /// As many as fit in one reply on a fast link.
    fn take_next(&mut self, dealer: &Dealer) {
        let count = fitting(&self.queue, MESSAGE_BYTES / 2, dealer);
        self.wanted = self.queue.drain(..count).collect();
        for source in self.sources.values_mut() {
            (source.answered, source.fragments) = (None, Vec::new());
        }
    }

    /// Takes one step, since a job that took them all would pass for a hung disk.
    fn search(&mut self, leader: &Leader, cx: &mut Context) {
        if self.search.is_none() && !self.is_search_due(cx) {
            return;
        }
        (self.first, self.is_job_out) = (None, true);
        let (reader, search) = (cx.log.reader().clone(), self.search.take());
        cx.run(Lane::Any, leader.ballot(), move || {
            let mut search = search.unwrap_or_else(|| {
                ValueSearch::new(reader.missing(Address::default(), store::SEARCHED_VALUES_MAX))
            });
            let found = search.step(&reader.snapshot())?;
            Ok(TermResult::Values(found.map_or(ValueResult::Searching(search), ValueResult::Found)))
        });
    }

    fn is_search_due(&mut self, cx: &Context) -> bool {
        let reader = cx.log.reader();
        let first = reader.missing(Address::default(), 1).pop();
        self.first.take_if(|(address, _)| Some(*address) != first);
        let Some((_, since)) = first.map(|first| *self.first.get_or_insert((first, cx.now))) else {
            return false;
        };
        let is_alone = cx.peers.others(cx.now).next().is_none();
        let patience = cx.settings.timing().heartbeat * if is_alone { 1 } else { PATIENCE };
        cx.now - since >= patience && reader.supplied_bytes() == 0
    }

    fn rebuild(&mut self, leader: &Leader, cx: &mut Context) {
        let answered =
            || self.sources.iter().filter(|(_, it)| is_of_use(&it.fragments, &self.wanted));
        if !self.has_news || answered().count() < cx.settings.quorums.threshold() {
            return;
        }
        let holder = |id| leader.membership().holder(id).expect("each number has one").0;
        let mut answers =
            Vec::from_iter(answered().map(|(&id, it)| (id, holder(id), it.fragments.clone())));
        answers.sort_by_key(|&(id, ..)| cx.liars.contains(id));
        (self.has_news, self.is_job_out) = (false, true);
        let (dealer, wanted) = (cx.settings.dealer.clone(), self.wanted.clone());
        cx.run(Lane::Any, leader.ballot(), move || {
            Ok(TermResult::Values(rebuild(&dealer, &wanted, &answers)))
        });
    }
}

impl Source {
    /// Whether to ask it for the values from `first` on.
    fn is_due(
        &mut self,
        first: Address,
        view: &AcceptorView,
        timing: Timing,
        now: Duration,
    ) -> bool {
        let patience = self.patience.clamp(timing.silence, timing.stall * DISK_STALLS_MAX);
        match (&mut self.ask, &self.answered) {
            // An answer that is on its way holds up all that the acceptor says after it.
            (Some(ask), _) => {
                ask.delivery.observe(view, now).is_some_and(|at| view.heard_at > at + patience)
            }
            // It may since have been sent what it lacked.
            (None, Some((addresses, at))) if addresses.contains(&first) => now - *at > patience,
            (None, _) => true,
        }
    }

    fn note_asked(
        &mut self,
        addresses: RangeInclusive<Address>,
        leader: &Leader,
        timing: Timing,
        now: Duration,
    ) {
        if self.ask.is_some() {
            self.patience = self.patience.max(timing.silence).saturating_mul(2);
        }
        let first_made_at = self.ask.as_ref().map_or(now, |it| it.first_made_at);
        self.ask = Some(Ask { addresses, first_made_at, delivery: Delivery::new(leader) });
    }
}

/// How many of `values` have fragments of about `bytes_max`.
fn fitting<'a>(
    values: impl IntoIterator<Item = &'a ValueRef>,
    bytes_max: usize,
    dealer: &Dealer,
) -> usize {
    let weight = |it: &ValueRef| dealer.fragment_bytes(it.len as usize) + Fragment::OVERHEAD_BYTES;
    fill(values.into_iter().map(weight), bytes_max)
}

fn is_of_use(fragments: &[Fragment], wanted: &[ValueRef]) -> bool {
    wanted.first().zip(fragments.last()).is_some_and(|(a, b)| a.address <= b.address)
}

fn rebuild(
    dealer: &Dealer,
    wanted: &[ValueRef],
    answers: &[(AcceptorId, MemberId, Vec<Fragment>)],
) -> ValueResult {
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
    ValueResult::Rebuilt { values, forgers }
}
