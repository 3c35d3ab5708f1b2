//! A [`Pull`] gets values from other nodes, with a window of pages in flight and every source in use.
//!
//! A page is asked of as few sources as could complete it: one keeper, or three acceptors. One more
//! is asked whenever that was not enough, or one is overdue. What nobody has is passed over, and
//! stays missing until the next sweep. Pages leave in the order of their addresses.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use dealing::Value;
use paxos::Address;
use paxos::leader::Timing;

use super::source::{Open, QUEUE_HEARTBEATS, Request, Source};
use crate::messages::Ask;

/// A source is overdue, or only a reserve, if it takes this many times as long as the others.
const SLOWNESS: u32 = 4;
/// In stalls: the longest that one source is waited for while there is another,
const PATIENCE_STALLS_MAX: u32 = 16;
/// and while there is none, for a page that the others have given all they have of.
const LAST_HOPE_STALLS: u32 = 4;

pub(crate) trait Kind {
    type Node: Copy + Ord;
    /// Names a value.
    type Wanted: Clone;
    /// What one node has of it.
    type Piece: Clone;
    /// To each node at once.
    const REQUESTS_MAX: usize;
    /// Whether the nodes are keepers. An acceptor answers a repeated request in full, so it is asked
    /// less and less often. And it may lie, so an answer is dropped if it is larger than its page.
    const ARE_KEEPERS: bool;

    fn address(wanted: &Self::Wanted) -> Address;
    fn weight(piece: &Self::Piece) -> usize;
}

pub(crate) struct Pull<K: Kind> {
    pages: VecDeque<Page<K>>,
    sources: BTreeMap<K::Node, Source>,
    last_ask: Ask,
}

/// A node that can be asked now.
pub(crate) struct Offer<N> {
    pub node: N,
    /// It is known to lack values, or to lie.
    pub is_last_resort: bool,
    /// At most this much of the time that it has been waited for counts against it. That rests on
    /// its own answers, so it excuses only so much.
    pub idle_max: Duration,
}

pub(crate) struct Plan {
    /// How many sources a page needs at least.
    pub threshold: usize,
    /// For the answers of all pages together.
    pub bytes_max: usize,
    pub timing: Timing,
    pub now: Duration,
}

/// A page that has enough answers to be worth [finishing](Pull::finish).
pub(crate) struct Ripe<K: Kind> {
    pub page: Address,
    pub wanted: Vec<K::Wanted>,
    pub answers: Vec<(K::Node, Vec<K::Piece>)>,
}

struct Page<K: Kind> {
    first: Address,
    /// Ascending, and not yet among `values`.
    wanted: Vec<K::Wanted>,
    /// The most that one source should send of it.
    bytes: usize,
    parts: BTreeMap<K::Node, Part<K::Piece>>,
    /// How many sources had answered for all of it when it was last ripe.
    tried: usize,
    values: Vec<Value>,
    stage: Stage,
}

/// What one source has sent of a page, which is all that it has below `next`.
struct Part<P> {
    next: Address,
    pieces: Vec<P>,
    bytes: usize,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Gathering,
    Ripe,
    Done,
}

/// How a source stands at one poll.
struct Standing<N> {
    node: N,
    is_offered: bool,
    is_reserve: bool,
    is_overdue: bool,
    is_hopeless: bool,
}

impl<K: Kind> Default for Pull<K> {
    fn default() -> Self {
        Self { pages: VecDeque::new(), sources: BTreeMap::new(), last_ask: Ask::ZERO }
    }
}

impl<K: Kind> Pull<K> {
    pub fn is_idle(&self) -> bool {
        self.pages.is_empty()
    }

    /// Whether it is idle, and no source owes an answer.
    pub fn is_settled(&self) -> bool {
        self.is_idle() && self.sources.values().all(|it| it.open.is_empty())
    }

    /// The sizes of its pages together.
    pub fn bytes(&self) -> usize {
        self.pages.iter().map(|it| it.bytes).sum()
    }

    /// Returns the requests to send, each with whether it is new. `next_page` is told how many bytes
    /// one source may send, and gives the next values, if it has any, with the most that they take.
    pub fn poll(
        &mut self,
        offers: &[Offer<K::Node>],
        plan: &Plan,
        mut next_page: impl FnMut(usize) -> Option<(Vec<K::Wanted>, usize)>,
    ) -> Vec<(K::Node, Request, bool)> {
        let mut requests = self.repeat(offers, plan);
        let standings = self.rank(offers, plan);
        for index in 0.. {
            if index == self.pages.len() {
                let Some((wanted, bytes)) = self.room(&standings, plan).and_then(&mut next_page)
                else {
                    break;
                };
                let (first, stage) = (K::address(&wanted[0]), Stage::Gathering);
                let (parts, tried, values) = Default::default();
                self.pages.push_back(Page { first, wanted, bytes, parts, tried, values, stage });
            }
            for node in self.choose(index, &standings, plan) {
                requests.push((node, self.ask(index, node, plan.now), true));
            }
        }
        requests
    }

    /// The request to `node` that begins at `first`.
    pub fn find(&self, node: K::Node, first: Address) -> Option<Ask> {
        let mut open = self.sources.get(&node)?.open.iter();
        open.find(|it| it.bounds.0 == first).map(|it| it.request.ask)
    }

    /// `pieces` are all that `node` has below `end` of what it was asked for. Returns them if no page
    /// wants them any more.
    pub fn handle_answer(
        &mut self,
        (node, ask): (K::Node, Ask),
        (end, mut pieces): (Address, Vec<K::Piece>),
        timing: Timing,
        now: Duration,
    ) -> Vec<K::Piece> {
        let source = self.sources.entry(node).or_default();
        // One that covers nothing says that the full answer was lost.
        let Some(open) = source.close(ask, now).filter(|it| end > it.bounds.0) else {
            return pieces;
        };
        let bytes = pieces.iter().map(K::weight).sum();
        // An acceptor's heartbeats share the link, and a keeper's do not.
        let queue_max = if K::ARE_KEEPERS { timing.silence } else { timing.silence / 4 };
        source.observe(&open, bytes, queue_max, timing, now);
        let is_its = |it: &&mut Page<K>| it.first == open.page && it.stage != Stage::Done;
        let Some(page) = self.pages.iter_mut().find(is_its) else { return pieces };
        let new = Part { next: page.first, pieces: Vec::new(), bytes: 0 };
        let part = page.parts.entry(node).or_insert(new);
        // It was asked in an earlier sweep, for a page that began at the same address.
        if page.wanted.iter().map(K::address).any(|it| (part.next..open.bounds.0).contains(&it)) {
            return pieces;
        }
        part.bytes += bytes;
        if K::ARE_KEEPERS || part.bytes <= page.bytes {
            part.pieces.append(&mut pieces);
        }
        let is_full = part.bytes >= page.bytes;
        part.next = if is_full { Address::END } else { end.min(open.bounds.1.next()) };
        Vec::new()
    }

    pub fn take_ripe(&mut self, threshold: usize) -> Option<Ripe<K>> {
        let is_ripe = |it: &&mut Page<K>| {
            it.stage == Stage::Gathering && it.answered().count() >= it.needed(threshold)
        };
        let page = self.pages.iter_mut().find(is_ripe)?;
        (page.stage, page.tried) = (Stage::Ripe, page.answered().count());
        let answers = page.answered().map(|(node, part)| (node, part.pieces.clone())).collect();
        Some(Ripe { page: page.first, wanted: page.wanted.clone(), answers })
    }

    /// `values` are ascending, and all that the answers of a ripe page gave.
    pub fn finish(&mut self, page: Address, mut values: Vec<Value>) {
        let is_it = |it: &&mut Page<K>| it.first == page && it.stage == Stage::Ripe;
        let Some(page) = self.pages.iter_mut().find(is_it) else { return };
        values.retain(|it| page.wanted.binary_search_by_key(&it.address, K::address).is_ok());
        page.wanted
            .retain(|it| values.binary_search_by_key(&K::address(it), |it| it.address).is_err());
        page.values.append(&mut values);
        page.stage = if page.wanted.is_empty() { Stage::Done } else { Stage::Gathering };
    }

    /// Ends each page that waits only for values that are no longer needed. Those may have died, and a
    /// silent source would then be waited for in vain.
    pub fn drop_needless(&mut self, mut is_needed: impl FnMut(Address) -> bool) {
        for page in self.pages.iter_mut().filter(|it| it.stage == Stage::Gathering && it.tried > 0)
        {
            if !page.wanted.iter().any(|it| is_needed(K::address(it))) {
                page.stage = Stage::Done;
            }
        }
    }

    /// The values of the first pages, as far as those are done.
    pub fn take_values(&mut self) -> Vec<Value> {
        let done = std::iter::from_fn(|| self.pages.pop_front_if(|it| it.stage == Stage::Done));
        done.flat_map(|it| it.values).collect()
    }

    /// Drops every page that is done, wherever it is. Returns their addresses, found or not.
    pub fn take_done(&mut self) -> impl Iterator<Item = Address> + use<K> {
        let mut addresses = Vec::new();
        self.pages.retain(|page| {
            if page.stage == Stage::Done {
                addresses.extend(page.wanted.iter().map(K::address));
                addresses.extend(page.values.iter().map(|it| it.address));
            }
            page.stage != Stage::Done
        });
        addresses.into_iter()
    }

    /// Another machine is `node` now.
    pub fn forget(&mut self, node: K::Node) {
        self.sources.remove(&node);
        for page in &mut self.pages {
            page.parts.remove(&node);
            page.tried = page.tried.min(page.answered().count());
        }
    }

    /// In case a request or its answer was lost.
    fn repeat(&mut self, offers: &[Offer<K::Node>], plan: &Plan) -> Vec<(K::Node, Request, bool)> {
        let (Timing { silence, stall, .. }, mut requests) = (plan.timing, Vec::new());
        for offer in offers {
            let source = self.sources.entry(offer.node).or_default();
            let (waited, last) =
                (source.waited(plan.now).min(offer.idle_max), source.repeated_after);
            let usual = source.took(plan.timing, plan.now).unwrap_or_default();
            let pause = if K::ARE_KEEPERS { silence } else { (last + silence).max(usual * 2) };
            // A lost request is repeated before its page is given up.
            if waited > last + pause.min(stall * LAST_HOPE_STALLS / 3) {
                source.repeated_after = waited;
                requests
                    .extend(source.open.iter().map(|it| (offer.node, it.request.clone(), false)));
            }
        }
        requests
    }

    /// The best first.
    fn rank(&self, offers: &[Offer<K::Node>], plan: &Plan) -> Vec<Standing<K::Node>> {
        let Plan { threshold, timing, now, .. } = *plan;
        let took = |node| self.sources[&node].took(timing, now);
        let likely = offers.iter().filter(|it| !it.is_last_resort);
        let mut times = Vec::from_iter(likely.filter_map(|it| took(it.node)));
        times.sort();
        let slow =
            times.iter().take(threshold).next_back().map_or(Duration::ZERO, |&it| it * SLOWNESS);
        let patience = slow.clamp(timing.silence, timing.stall * PATIENCE_STALLS_MAX);
        let mut standings = Vec::from_iter(self.sources.iter().map(|(&node, source)| {
            let offer = offers.iter().find(|it| it.node == node);
            let idle_max = offer.map_or(Duration::MAX, |it| it.idle_max);
            let has_waited = |limit: Duration| {
                let waited = source.waited(now);
                waited.min(idle_max) > limit || waited > limit + limit.max(timing.stall)
            };
            let is_slow = took(node) > Some(slow + timing.heartbeat * QUEUE_HEARTBEATS);
            Standing {
                node,
                is_offered: offer.is_some(),
                is_reserve: is_slow || offer.is_none_or(|it| it.is_last_resort),
                is_overdue: has_waited(patience),
                is_hopeless: has_waited(timing.stall * LAST_HOPE_STALLS),
            }
        }));
        standings.sort_by_key(|it| (!it.can_be_asked(), it.is_reserve, took(it.node)));
        // There are no better ones.
        standings.iter_mut().take(threshold).for_each(|it| it.is_reserve = false);
        standings
    }

    /// How large a new page may be, if enough sources could be asked for one now.
    fn room(&self, standings: &[Standing<K::Node>], plan: &Plan) -> Option<usize> {
        let free = self.in_order_of_choice(standings.iter()).into_iter().take(plan.threshold);
        let free = free.filter(|it| !it.is_reserve).map(|it| &self.sources[&it.node]);
        let sizes =
            Vec::from_iter(free.filter(|it| it.has_room(K::REQUESTS_MAX)).map(Source::page_bytes));
        let bytes = *sizes.iter().min().filter(|_| sizes.len() == plan.threshold)?;
        let left = plan.bytes_max.div_ceil(plan.threshold).saturating_sub(self.bytes());
        (left >= bytes || left > 0 && self.is_idle()).then_some(bytes.min(left))
    }

    /// Whom to ask for a page now. It may also give the page up.
    fn choose(
        &mut self,
        index: usize,
        standings: &[Standing<K::Node>],
        plan: &Plan,
    ) -> Vec<K::Node> {
        let page = &self.pages[index];
        if page.stage != Stage::Gathering {
            return Vec::new();
        }
        let is_asked = |it: &Standing<K::Node>| {
            self.sources[&it.node].open.iter().any(|open| open.page == page.first)
        };
        let others =
            standings.iter().filter(|it| !page.answered().any(|(node, _)| node == it.node));
        let lacking = page.needed(plan.threshold).saturating_sub(page.answered().count());
        let hopes = others.clone().filter(|it| it.is_offered && !it.is_hopeless).count();
        if page.tried > 0 && hopes < lacking {
            self.pages[index].stage = Stage::Done;
            return Vec::new();
        }
        let coming = others.clone().filter(|it| is_asked(it) && !it.is_overdue).count();
        let chosen = self.in_order_of_choice(others.filter(|it| !is_asked(it))).into_iter();
        let chosen = chosen.take(lacking.saturating_sub(coming)).map(|it| it.node);
        chosen.filter(|node| self.sources[node].has_room(K::REQUESTS_MAX)).collect()
    }

    /// A good source is waited for, rather than a reserve asked.
    fn in_order_of_choice<'a>(
        &self,
        standings: impl Iterator<Item = &'a Standing<K::Node>>,
    ) -> Vec<&'a Standing<K::Node>> {
        let mut chosen = Vec::from_iter(standings.filter(|it| it.can_be_asked()));
        chosen.sort_by_key(|it| {
            let source = &self.sources[&it.node];
            (it.is_reserve, !source.has_room(K::REQUESTS_MAX), source.open.len())
        });
        chosen
    }

    /// A source that is slower than those that the page was made for is asked for a part at a time.
    fn ask(&mut self, index: usize, node: K::Node, now: Duration) -> Request {
        let (page, source) = (&self.pages[index], self.sources.entry(node).or_default());
        let (next, bytes) = page.parts.get(&node).map_or((page.first, 0), |it| (it.next, it.bytes));
        let rest = &page.wanted[page.wanted.partition_point(|it| K::address(it) < next)..];
        let bytes_max = source.page_bytes().min(page.bytes - bytes);
        let fitting = (page.wanted.len() * source.page_bytes() * 2).div_ceil(page.bytes);
        let asked = &rest[..fitting.min(rest.len())];
        self.last_ask = now.max(self.last_ask + Duration::from_nanos(1));
        let addresses = asked.iter().map(K::address).collect();
        let request = Request { ask: self.last_ask, addresses, bytes_max };
        let bounds = (K::address(&asked[0]), K::address(&asked[asked.len() - 1]));
        let bytes_ahead = source.owed_bytes() + bytes_max;
        source.ask(Open { request: request.clone(), page: page.first, bounds, bytes_ahead }, now);
        request
    }
}

impl<K: Kind> Page<K> {
    /// The sources that have answered for all of it.
    fn answered(&self) -> impl Iterator<Item = (K::Node, &Part<K::Piece>)> + Clone {
        let last = self.wanted.last().map(K::address);
        self.parts.iter().filter(move |(_, it)| Some(it.next) > last).map(|(&node, it)| (node, it))
    }

    fn needed(&self, threshold: usize) -> usize {
        threshold.max(self.tried + 1)
    }
}

impl<N> Standing<N> {
    fn can_be_asked(&self) -> bool {
        self.is_offered && !self.is_overdue
    }
}

#[cfg(test)]
mod tests;
