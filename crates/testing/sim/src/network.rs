//! The [`Network`] loses, delays, reorders and cuts. It duplicates too, but not between keepers,
//! whose protocol relies on the transport for that.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use keeper::messages::{Append, Feed, Message};
use paxos::messages::{Accept, Backfill, Confirm, Promise, Release};
use paxos::{AcceptorId, Address, KeeperId, Opening, Reply, Request, Signed, Slot, Watermarks};
use rand::RngExt;
use wire::Message as _;

use crate::context::{Context, Dice, Event, Node};
use crate::scenario::{Scenario, Weather};

const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);

pub struct Network {
    keepers: usize,
    /// By sender, then receiver.
    links: Vec<Vec<Link>>,
    /// Added to feeds alone, as by a long queue on the connections that carry them.
    pub feed_lag: Duration,
    /// Added to pieces that are spread or supplied.
    pub spread_lag: Duration,
    pub entries_fed: usize,
    /// The connections that carry appends are down, so that standbys depend on the feed.
    pub drops_appends: bool,
    pub entries_appended: usize,
    pub drops_releases: bool,
    /// Other keepers' heartbeats do not reach this one.
    pub deaf_to_heartbeats: Option<KeeperId>,
    /// These are sent no old values, and no fragments of them, so that their refills last.
    pub starved: Vec<KeeperId>,
    /// The largest page of values that any keeper has asked another for.
    pub asked_bytes_max: u32,
    /// How many each acceptor has been sent.
    pub accepts: BTreeMap<AcceptorId, usize>,
    /// The size of each page of several fragments that each acceptor has returned.
    pub fragment_pages: BTreeMap<AcceptorId, Vec<usize>>,
    /// Added to all that is sent to this keeper by another.
    pub distant_keeper: Option<(KeeperId, Duration)>,
    pub uplinks: BTreeMap<Node, Uplink>,
    /// The same for all that a node is sent, by those that have no uplink.
    pub downlinks: BTreeMap<Node, Uplink>,
}

/// What happens to all that a node sends, for as long as a story says.
#[derive(Clone, Copy, Default)]
pub struct Uplink {
    pub per_byte: Duration,
    pub delay: Duration,
    /// The chance that a message, and so all behind it, waits for TCP to send it again.
    pub loss: f64,
    pub busy_until: Duration,
    pub carried_bytes: usize,
}

#[derive(Clone, Default)]
struct Link {
    /// When the last message that keeps its place in line arrives.
    busy_until: Duration,
    cut: Cut,
}

/// One direction of one link is out of order.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cut {
    pub until: Duration,
    /// Whether messages arrive once it is over, as over a connection that outlasts it.
    pub holds: bool,
}

/// The ends are machines.
#[derive(Clone)]
pub enum Packet {
    Request(KeeperId, AcceptorId, Request),
    Reply(AcceptorId, KeeperId, Reply),
    Message(KeeperId, KeeperId, Message),
    Reconnection(AcceptorId, KeeperId),
    /// The connection of the keeper with this ballot has closed.
    Hangup(KeeperId, AcceptorId, paxos::Ballot),
}

impl Network {
    pub fn new(scenario: &Scenario) -> Self {
        let (keepers, acceptors) = scenario.machines();
        let nodes = keepers + acceptors;
        let links = vec![vec![Link::default(); nodes]; nodes];
        Self {
            keepers,
            links,
            feed_lag: Duration::ZERO,
            spread_lag: Duration::ZERO,
            entries_fed: 0,
            drops_appends: false,
            entries_appended: 0,
            drops_releases: false,
            deaf_to_heartbeats: None,
            starved: Vec::new(),
            asked_bytes_max: 0,
            accepts: BTreeMap::new(),
            fragment_pages: BTreeMap::new(),
            distant_keeper: None,
            uplinks: BTreeMap::new(),
            downlinks: BTreeMap::new(),
        }
    }

    fn link(&mut self, (from, to): (Node, Node)) -> &mut Link {
        let index = |node| match node {
            Node::Keeper(id) => usize::from(id.0),
            Node::Acceptor(id) => self.keepers + id.index(),
        };
        let (from, to) = (index(from), index(to));
        &mut self.links[from][to]
    }
}

impl Context {
    pub fn send(&mut self, mut packet: Packet) {
        if let Packet::Reply(from, _, Reply::Fragments(_, page)) = &packet
            && page.fragments.len() > 1
        {
            let bytes = page.fragments.iter().map(|it| it.body.len()).sum();
            self.network.fragment_pages.entry(*from).or_default().push(bytes);
        }
        while let Some(rest) = packet.split(&mut self.dice) {
            self.transmit(std::mem::replace(&mut packet, rest));
        }
        self.transmit(packet);
    }

    pub fn cut(&mut self, from: Node, to: Node, cut: Cut) {
        self.network.link((from, to)).cut = cut;
        if let (Node::Keeper(keeper), Node::Acceptor(id))
        | (Node::Acceptor(id), Node::Keeper(keeper)) = (from, to)
            && !cut.holds
        {
            self.reconnect(id, keeper, cut.until);
        }
    }

    pub fn is_cut(&mut self, one: Node, other: Node) -> bool {
        [(one, other), (other, one)]
            .into_iter()
            .any(|ends| self.network.link(ends).cut.until > self.now)
    }

    /// A connection is made anew, which the keeper may or may not be told.
    pub fn reconnect(&mut self, id: AcceptorId, keeper: KeeperId, at: Duration) {
        if self.dice.random_bool(self.scenario.weather.notice) {
            self.schedule(at, Event::Arrival(Packet::Reconnection(id, keeper)));
        }
    }

    /// Cuts act on arrival, so that they also catch what was already on its way.
    pub fn let_through(&mut self, packet: Packet) -> Option<Packet> {
        let cut = self.network.link(packet.ends()).cut;
        if cut.until <= self.now {
            return Some(packet);
        }
        if cut.holds {
            self.schedule(cut.until, Event::Arrival(packet));
        }
        None
    }

    fn transmit(&mut self, packet: Packet) {
        let Weather { loss, duplication, overtaking, straggling, .. } =
            if self.is_stormy() { self.scenario.weather } else { Weather::default() };
        let (dice, long) = (&mut self.dice, self.scenario.timeout() * 4);
        let mut at = self.now + dice.up_to(self.scenario.latency);
        let (Network { uplinks, downlinks, spread_lag, .. }, (from, to)) =
            (&mut self.network, packet.ends());
        let lag = if packet.has_pieces() { *spread_lag } else { Duration::ZERO };
        if let Some(uplink) = uplinks.get_mut(&from).or(downlinks.get_mut(&to)) {
            at += uplink.delay + RETRANSMISSION_TIMEOUT * dice.random_bool(uplink.loss).into();
            if let bytes @ 1.. = packet.bulk_bytes() {
                uplink.carried_bytes += bytes;
                uplink.busy_until =
                    uplink.busy_until.max(self.now) + uplink.per_byte * bytes as u32;
                let wait = uplink.busy_until - self.now;
                // Keepers have a connection of their own for bulk, so no heartbeat waits for it.
                if matches!(packet, Packet::Message(..)) {
                    return self.schedule(at + wait + lag, Event::Arrival(packet));
                }
                at += wait;
            }
        }
        if dice.random_bool(straggling) {
            at += dice.skewed(long);
        } else if !dice.random_bool(overtaking) {
            let link = self.network.link(packet.ends());
            at = at.max(link.busy_until);
            link.busy_until = at;
        }
        if let Packet::Message(_, _, Message::Feed(feed)) = &packet {
            at += self.network.feed_lag;
            self.network.entries_fed += feed.entries.len();
        }
        if let Packet::Message(_, _, Message::Fed { .. }) = &packet {
            at += self.network.feed_lag;
        }
        if let (Packet::Message(_, to, _), Some((distant, delay))) =
            (&packet, self.network.distant_keeper)
            && *to == distant
        {
            at += delay;
        }
        if let Packet::Message(_, _, Message::Append(append)) = &packet {
            if self.network.drops_appends {
                return;
            }
            self.network.entries_appended += append.entries.len();
        }
        if let Packet::Request(_, to, Request::Accept(..)) = packet {
            *self.network.accepts.entry(to).or_default() += 1;
        }
        if self.network.drops_releases
            && matches!(packet, Packet::Request(_, _, Request::Release(..)))
        {
            return;
        }
        if let Packet::Message(_, to, Message::Heartbeat(_)) = packet
            && self.network.deaf_to_heartbeats == Some(to)
        {
            return;
        }
        if let Packet::Message(_, _, Message::AskValues(_, bytes, _)) = packet {
            self.network.asked_bytes_max = self.network.asked_bytes_max.max(bytes);
        }
        let refilled = match &packet {
            Packet::Message(_, to, Message::Values(..) | Message::NeededValues(..)) => Some(to),
            // One alone may be the answer to a challenge.
            Packet::Reply(_, to, Reply::Fragments(_, it)) if it.fragments.len() > 1 => Some(to),
            _ => None,
        };
        if refilled.is_some_and(|to| self.network.starved.contains(to)) {
            return;
        }
        if dice.random_bool(duplication) && !matches!(packet, Packet::Message(..)) {
            let again = at + dice.skewed(long);
            self.schedule(again, Event::Arrival(packet.clone()));
        }
        if !self.dice.random_bool(loss) {
            self.schedule(at + lag, Event::Arrival(packet));
        }
    }
}

impl Packet {
    pub fn ends(&self) -> (Node, Node) {
        match *self {
            Self::Request(from, to, _) | Self::Hangup(from, to, _) => {
                (Node::Keeper(from), Node::Acceptor(to))
            }
            Self::Reply(from, to, _) | Self::Reconnection(from, to) => {
                (Node::Acceptor(from), Node::Keeper(to))
            }
            Self::Message(from, to, _) => (Node::Keeper(from), Node::Keeper(to)),
        }
    }

    pub fn is_heartbeat(&self) -> bool {
        matches!(
            self,
            Self::Request(_, _, Request::Probe(_) | Request::Confirm(..))
                | Self::Reply(_, _, Reply::Probed(_) | Reply::Confirmed(..))
                | Self::Message(_, _, Message::Heartbeat(_) | Message::Follow(_))
                | Self::Message(_, _, Message::AskLease(_) | Message::Lease(..))
        )
    }

    fn has_pieces(&self) -> bool {
        matches!(
            self,
            Self::Request(_, _, Request::Spread(..)) | Self::Message(_, _, Message::Spread(..))
        )
    }

    fn bulk_bytes(&self) -> usize {
        // An empty one of these shares its connection with the others, and must not overtake them.
        let mut bytes = usize::from(matches!(
            self,
            Self::Message(
                _,
                _,
                Message::Append(_)
                    | Message::Fed { .. }
                    | Message::Values(..)
                    | Message::NeededValues(..)
                    | Message::Fetched(..)
            )
        ));
        let mut count = |bulk: &mut Bytes| bytes += bulk.len();
        match self.clone() {
            Self::Request(_, _, mut request) => request.visit_bulk(&mut count),
            Self::Reply(_, _, mut reply) => reply.visit_bulk(&mut count),
            Self::Message(_, _, Message::Outcomes(..))
            | Self::Reconnection(..)
            | Self::Hangup(..) => {}
            Self::Message(_, _, mut message) => message.visit_bulk(&mut count),
        }
        bytes
    }

    /// Senders close a message at a few megabytes, which no simulated log reaches. So this closes
    /// it early, as they would have if the entries were large, and returns the rest.
    fn split(&mut self, dice: &mut Dice) -> Option<Self> {
        let mut cut = |len| (len > 1 && dice.random_bool(0.6)).then(|| dice.random_range(1..len));
        match self {
            Self::Request(from, to, Request::Accept(session, accept)) => {
                let shares = accept.shares.split_off(cut(accept.shares.len())?);
                let (first, opening) = (shares[0].tag.slot, accept.opening.clone());
                let rest = Accept { first, opening, shares, ..*accept };
                Some(Self::Request(*from, *to, Request::Accept(*session, rest)))
            }
            Self::Request(from, to, Request::Backfill(session, backfill)) => {
                let slot = backfill.slots.start
                    + cut((backfill.slots.end - backfill.slots.start) as usize)? as u64;
                let kept = backfill.fragments.partition_point(|it| it.address.slot < slot);
                let slots = slot..std::mem::replace(&mut backfill.slots.end, slot);
                let rest =
                    Backfill { slots, fragments: backfill.fragments.split_off(kept), ..*backfill };
                Some(Self::Request(*from, *to, Request::Backfill(*session, rest)))
            }
            Self::Request(from, to, Request::Release(session, release)) => {
                let Range { start, end } = release.range;
                let slot = start.slot + cut((end.slot - start.slot) as usize)? as u64;
                release.range.end = Address::first_of(slot);
                let rest = Release { range: release.range.end..end, ..release.clone() };
                Some(Self::Request(*from, *to, Request::Release(*session, rest)))
            }
            Self::Message(from, to, Message::Feed(feed)) if feed.handles.is_empty() => {
                let entries = feed.entries.split_off(cut(feed.entries.len())?);
                Some(Self::Message(*from, *to, Message::Feed(Feed { entries, ..feed.clone() })))
            }
            Self::Message(from, to, Message::Append(append)) if append.handles.is_empty() => {
                let entries = append.entries.split_off(cut(append.entries.len())?);
                let rest = Append { first: entries[0].tag.slot, entries, ..append.clone() };
                Some(Self::Message(*from, *to, Message::Append(rest)))
            }
            // The leader asks for the rest itself.
            Self::Message(_, _, Message::Fetched(_, entries)) => {
                entries.truncate(cut(entries.len())?);
                None
            }
            Self::Message(_, _, Message::Values(_, range, values)) => {
                range.end = values.split_off(cut(values.len())?)[0].address;
                None
            }
            Self::Reply(_, _, Reply::Fetched(_, fetched)) => {
                let kept = cut(fetched.shares.len())?;
                fetched.slots.end = fetched.shares[kept].tag.slot;
                fetched.shares.truncate(kept);
                None
            }
            _ => None,
        }
    }
}

impl fmt::Display for Packet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "<- {} ", self.ends().0)?;
        match self {
            Self::Request(_, _, request) => describe_request(request, f),
            Self::Reply(_, _, reply) => describe_reply(reply, f),
            Self::Message(_, _, message) => describe_message(message, f),
            Self::Reconnection(..) => f.write_str("reconnected"),
            Self::Hangup(..) => f.write_str("hung up"),
        }
    }
}

fn describe_request(request: &Request, f: &mut fmt::Formatter<'_>) -> fmt::Result {
    match request {
        Request::Probe(probe) => write!(f, "probe of {} bytes", probe.padding.len()),
        Request::Spread(_, pieces) => write!(f, "spread {pieces:?}"),
        Request::Retire(opening) => describe_opening(opening, f),
        Request::Prepare(prepare) => {
            write!(f, "prepare {} #{}", prepare.ballot.unverified(), prepare.attempt)
        }
        Request::Confirm(session, confirm) => {
            let Confirm { round, watermarks, healthy, admitted } = confirm;
            write!(f, "confirm {} #{round}, {healthy} {admitted}", session.ballot)?;
            describe_watermarks(watermarks, f)
        }
        Request::Accept(session, Accept { opening, watermarks, first, shares }) => {
            write!(f, "accept {} {first}..{}", session.ballot, *first + shares.len() as u64)?;
            describe_watermarks(watermarks, f)?;
            opening.iter().try_for_each(|opening| describe_opening(opening, f))
        }
        Request::Fetch(_, slots, ..) => write!(f, "fetch {}..{}", slots.start, slots.end),
        Request::Repair(_, shares) => write!(f, "repair {shares:?}"),
        Request::FetchFragments(_, addresses) => write!(f, "fetch fragments of {addresses:?}"),
        Request::Backfill(_, it) => {
            write!(f, "backfill {}..{} with {:?}", it.slots.start, it.slots.end, it.fragments)
        }
        Request::Release(_, it) => write!(
            f,
            "release {}..{} as of {}, but for {:?}",
            it.range.start,
            it.range.end,
            it.as_of,
            Vec::from_iter(it.live.iter().flat_map(|it| it.iter()).map(|it| it.to_string()))
        ),
    }
}

fn describe_reply(reply: &Reply, f: &mut fmt::Formatter<'_>) -> fmt::Result {
    match reply {
        Reply::Probed(probed) => write!(f, "leaderless for {:?}", probed.leaderless_for),
        Reply::Promise(promise) => {
            let Promise { session, end, damaged, .. } = &**promise;
            let proof = if promise.proven { "proven" } else { "unproven" };
            write!(f, "promise {} {proof}, holds ..{end}, damaged {damaged:?}", session.ballot)?;
            describe_watermarks(&promise.watermarks, f)?;
            describe_opening(&promise.opening, f)
        }
        Reply::Confirmed(session, confirmed) => write!(f, "{} {confirmed:?}", session.ballot),
        Reply::Accepted { session, version, matched, gap, .. } => {
            write!(f, "accepted {} v{version} ..{matched}", session.ballot)?;
            if gap.is_empty() { Ok(()) } else { write!(f, ", gap {}..{}", gap.start, gap.end) }
        }
        Reply::Fragments(_, it) => write!(f, "fetched {:?}", it.fragments),
        Reply::Opening(opening) => describe_opening(opening, f),
        Reply::Fetched(_, fetched) => {
            let (slots, shares) = (&fetched.slots, fetched.shares.len());
            write!(f, "fetched {shares} of {}..{}", slots.start, slots.end)
        }
        Reply::Outbid { promised } => write!(f, "outbid by {}", promised.unverified()),
        Reply::Lacks(_, handles) => write!(f, "lacks {} fragments", handles.len()),
        Reply::Lost(session) => write!(f, "lost the session of {}", session.ballot),
    }
}

fn describe_watermarks(signed: &Signed<Watermarks>, f: &mut fmt::Formatter<'_>) -> fmt::Result {
    let Watermarks { committed, trim, .. } = signed.unverified();
    write!(f, ", committed {committed}, trim {trim}")
}

fn describe_opening(signed: &Signed<Opening>, f: &mut fmt::Formatter<'_>) -> fmt::Result {
    let Opening { ballot, membership, recovered, .. } = signed.unverified();
    write!(f, ", opening {ballot} v{}", membership.version)?;
    if membership.version > 0 {
        let keepers = membership.places().map(|(_, it)| it);
        let mut members = membership.positions().map(|(_, it)| it).chain(keepers);
        members.try_for_each(|it| write!(f, " {}", it.name))?;
        f.write_str(if membership.incoming.as_ref().is_some_and(|it| it.is_joint) {
            " joint"
        } else {
            ""
        })?;
    }
    let mut run = None;
    for slot in (recovered.start().0..recovered.end().0).map(Slot).take(100_000) {
        if let Some(dealing) = recovered.dealing(slot).filter(|&it| Some(it) != run) {
            write!(f, " {slot}:{:04x}", dealing.0 >> 48)?;
            run = Some(dealing);
        }
    }
    write!(f, " ..{}", recovered.end())
}

fn describe_message(message: &Message, f: &mut fmt::Formatter<'_>) -> fmt::Result {
    match message {
        Message::Heartbeat(heartbeat) => write!(f, "{heartbeat:?}"),
        Message::Submit { ballot, writes, .. } => write!(f, "{} writes for {ballot}", writes.len()),
        Message::Outcomes(_, outcomes) => write!(f, "{} outcomes", outcomes.len()),
        Message::AskReadIndex { .. } => write!(f, "asks for a read index"),
        Message::ReadIndex(point) => write!(f, "read index {}", point.committed),
        Message::AskVoucher(ballot, ask) => write!(f, "asks whether {ballot} stands, #{ask}"),
        Message::Voucher(voucher) => write!(f, "{voucher:?}"),
        Message::UnconfirmedReadIndex(_, point, witnesses) => {
            write!(f, "read index {}, if {witnesses:?} vouch", point.committed)
        }
        Message::AskLease((_, at)) => write!(f, "asks for a lease from {at:?}"),
        Message::Lease(ballot, (_, at)) => write!(f, "lease of {ballot} from {at:?}"),
        Message::Fence(ballot) => write!(f, "fence below {ballot}"),
        Message::Fenced(ballot, witness) => write!(f, "{witness} is fenced below {ballot}"),
        Message::AskValues(.., addresses) => write!(f, "asks for {addresses:?}"),
        Message::NeedValues(_, need) => write!(f, "needs {} values", need.len()),
        Message::NeededValues(_, values) => write!(f, "{} needed values", values.len()),
        Message::Values(_, range, values) => {
            write!(f, "{} values of {}..{}", values.len(), range.start, range.end)
        }
        Message::Taken(_, writes, _) => write!(f, "has taken {} writes", writes.len()),
        Message::Spread(_, pieces) => write!(f, "spread {pieces:?}"),
        Message::Lacks(handles) => write!(f, "lacks {} values", handles.len()),
        Message::Watched => write!(f, "is watched"),
        Message::Delay(delay) => write!(f, "{delay:?}"),
        Message::Late(at, _) => write!(f, "values came late to {at:?}"),
        Message::Reconnected => write!(f, "reconnected"),
        Message::TakeOver(ballot) => write!(f, "take over from {ballot}"),
        Message::Append(Append { ballot, committed, first, entries, .. }) => {
            let end = *first + entries.len() as u64;
            write!(f, "append {ballot} {first}..{end}, committed {}", committed.end)
        }
        Message::Appended(appended) => write!(f, "{appended:?}"),
        Message::Synced(position) => write!(f, "synced ..{}", position.end),
        Message::Fetch(_, slot, _) => write!(f, "asks for a copy of {slot}"),
        Message::Fetched(_, entries) => write!(f, "{} copies", entries.len()),
        Message::Fed { end, .. } => write!(f, "has fed ..{end}"),
        Message::Follow(follow) => write!(f, "{follow:?}"),
        Message::Feed(Feed { trim, entries, .. }) => {
            let first = entries.first().map_or(*trim, |entry| entry.tag.slot);
            write!(f, "feed {first}..{}, trim {trim}", first + entries.len() as u64)
        }
    }
}
