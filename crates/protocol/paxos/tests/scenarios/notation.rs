//! How scripts name acceptors, and how their answers describe logs and messages.
//!
//! A log is written slot by slot, from 0:
//!
//! ```text
//! [. a! b]@c     .    trimmed              a    dealt by term a
//! [. a b | c]    !    a damaged share      |    a leader's commit point
//!                @c   the acceptor has c's opening, so it votes for all of this at c's ballot
//! ```
//!
//! Each slot creates one value. Fragments are written as `0=a 1=b`, by slot and dealing.
//!
//! A membership is its version and its acceptors, by share number: `v3 8/2-7`.

use std::fmt;
use std::num::ParseIntError;
use std::ops::Range;
use std::str::FromStr;

use itertools::Itertools;
use model::Machine;
use paxos::acceptor::Write;
use paxos::leader::{AcceptorView, Standing};
use paxos::{
    AcceptorId, AcceptorSet, Address, Addresses, Ballot, DealingId, Fragment, Leader, Membership,
    Opening, Reply, Request, Share, Slot,
};

/// Written as `1-3/6`, which is 1, 2, 3 and 6.
pub struct Ids(pub Vec<AcceptorId>);

impl Ids {
    pub fn iter(&self) -> impl Iterator<Item = AcceptorId> {
        self.0.iter().copied()
    }
}

impl FromStr for Ids {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        let mut ids = Vec::new();
        for run in text.split('/') {
            let (first, last) = run.split_once('-').unwrap_or((run, run));
            ids.extend((first.parse()?..=last.parse()?).map(AcceptorId));
        }
        Ok(Self(ids))
    }
}

impl fmt::Display for Ids {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let runs = self.0.chunk_by(|a, b| a.0 + 1 == b.0).map(|run| match run {
            [first, .., last] => format!("{first}-{last}"),
            _ => run[0].to_string(),
        });
        f.pad(&runs.format("/").to_string())
    }
}

/// One line for all the acceptors of which the same is said.
pub fn grouped(lines: impl IntoIterator<Item = (AcceptorId, String)>) -> Vec<String> {
    let groups = lines.into_iter().map(|(id, line)| (line, id)).into_group_map();
    let groups = groups.into_iter().sorted_by_key(|(_, ids)| ids[0]);
    groups.map(|(line, ids)| format!("{:<6} {line}", Ids(ids))).collect()
}

pub fn letter(dealing: DealingId) -> char {
    u8::try_from(dealing.0).ok().filter(u8::is_ascii_lowercase).map_or('-', char::from)
}

pub fn slots(slots: &Range<Slot>) -> String {
    match slots.end - slots.start {
        1 => format!("slot {}", slots.start),
        _ => format!("slots {}-{}", slots.start, slots.end.0 - 1),
    }
}

pub fn forgers(forgers: AcceptorSet) -> Option<String> {
    (!forgers.is_empty())
        .then(|| format!("catches {} forging a signature", Ids(forgers.iter().collect())))
}

pub fn machine(machine: &Machine) -> String {
    let hard_state = machine.acceptor().hard_state();
    let opening = hard_state.opening.unverified();
    let log = log(opening, hard_state.span(), |slot| machine.disk().dealing(slot).is_none());
    let has_changed = opening.membership.version > 0;
    let under = has_changed.then(|| format!(" under {}", membership(&opening.membership)));
    let under = under.unwrap_or_default();
    format!(
        "promised {}, {log}{under}{}{}{}",
        term(hard_state.promised()),
        displaced(hard_state.end, hard_state.displaced),
        gap(&hard_state.gap),
        doubt(machine.acceptor().is_proven())
    )
}

fn displaced(start: Slot, displaced: Option<paxos::Displaced>) -> String {
    displaced.map_or_else(String::new, |it| {
        format!(", keeps {} of {}", slots(&(start..it.end)), letter(it.dealing))
    })
}

/// Its fragments, and the commit point that it has on disk to account for those that it lacks.
pub fn values(machine: &Machine) -> String {
    let hard_state = machine.acceptor().hard_state();
    let held = (0..hard_state.end.0 + 20).map(Slot);
    let held = held.filter_map(|slot| Some(model::fragment(slot, machine.disk().value(slot)?)));
    let committed = hard_state.watermarks.unverified().committed;
    format!(
        "{}{}, saved commit point {committed}",
        fragments(&held.collect_vec()),
        gap(&hard_state.gap)
    )
}

pub fn membership(membership: &Membership) -> String {
    let acceptors = Ids(membership.acceptors.iter().map(model::machine_of).collect());
    let incoming = membership.incoming.as_ref().map(|it| {
        let role = if it.is_joint { "jointly with" } else { "and learner" };
        format!(" {role} {}", model::machine_of(&it.member))
    });
    format!("v{} {acceptors}{}", membership.version, incoming.unwrap_or_default())
}

pub fn leader(leader: &Leader) -> String {
    let chain = leader.chain();
    let dealing = |slot| chain.dealing(Slot(slot)).map_or('.', letter);
    let committed = (0..leader.committed().0).map(dealing);
    let in_flight = (leader.committed().0..chain.end().0).map(dealing);
    let outbid = leader.outbid_by().map(|rival| format!(", outbid by {}", term(rival)));
    format!("[{}]{}", committed.chain(['|']).chain(in_flight).join(" "), outbid.unwrap_or_default())
}

pub fn view(view: Option<AcceptorView>) -> String {
    let Some(AcceptorView { standing, matched, next, .. }) = view else {
        return "no session".into();
    };
    let standing = match standing {
        Standing::Unconfirmed => "unconfirmed",
        Standing::CatchingUp => "catching up",
        Standing::Voting => "voting",
    };
    next.map_or(standing.into(), |next| format!("{standing}, matched {matched} of {next} sent"))
}

/// A request, what the acceptor wrote for it, and its reply.
pub fn exchange(sent: &Request, writes: &[Write], answer: Option<&Reply>) -> String {
    let synced = (!writes.is_empty()).then(|| writes.iter().map(write).join(", "));
    [Some(request(sent)), synced, answer.map(reply)].into_iter().flatten().join(" → ")
}

fn request(request: &Request) -> String {
    match request {
        Request::Probe(_) => "Probe".into(),
        Request::Retire(_) => "Retire".into(),
        Request::Spread(..) => "Spread".into(),
        Request::Prepare(_) => "Prepare".into(),
        Request::Confirm(_, it) => if it.admitted { "Confirm, admitted" } else { "Confirm" }.into(),
        Request::Accept(_, it) => {
            let trim = it.watermarks.unverified().trim;
            let trim = if trim > Slot(0) { format!(", trim {trim}") } else { String::new() };
            match it.shares[..] {
                [] => format!("Accept by tag below {}{trim}", it.first),
                _ => format!("Accept {}{trim}", shares(&it.shares)),
            }
        }
        Request::Fetch(_, wanted, ..) => format!("Fetch {}", slots(wanted)),
        Request::Repair(_, repaired) => format!("Repair {}", shares(repaired)),
        Request::FetchFragments(_, wanted) => {
            format!("FetchFragments {}", addresses(wanted.iter()))
        }
        Request::Backfill(_, it) => {
            format!("Backfill {} with {}", slots(&it.slots), fragments(&it.fragments))
        }
        Request::Release(_, it) => {
            let live = addresses(it.live.iter().flat_map(Addresses::iter));
            format!("Release all but {live} as of {}", it.as_of)
        }
    }
}

fn write(write: &Write) -> String {
    match write {
        Write::Truncate(from) => format!("truncate from {from}"),
        Write::HardState(_) => "save hard state".into(),
        Write::Append { .. } => "append".into(),
        Write::Backfill { .. } => "store".into(),
        Write::Release(_) => "drop".into(),
    }
}

fn reply(reply: &Reply) -> String {
    match reply {
        Reply::Probed(_) => "Probed".into(),
        Reply::Opening(_) => "Opening".into(),
        Reply::Promise(it) => {
            let damaged = |slot| it.damaged.iter().any(|slots| slots.contains(&slot));
            let held = it.watermarks.unverified().trim..it.end;
            format!("Promise {}{}", log(it.opening.unverified(), held, damaged), doubt(it.proven))
        }
        Reply::Confirmed(..) => "Confirmed".into(),
        Reply::Accepted { matched, gap: lacked, .. } => {
            format!("Accepted, matched {matched}{}", gap(lacked))
        }
        Reply::Fragments(_, it) => format!("Fragments {}", fragments(&it.fragments)),
        Reply::Fetched(_, it) => format!("Fetched {}", shares(&it.shares)),
        Reply::Outbid { promised } => format!("Outbid by {}", term(*promised.unverified())),
        Reply::Lost(_) => "Lost".into(),
        Reply::Lacks(..) => "Lacks".into(),
    }
}

/// `held` is a prefix of the log of the term that signed `opening`.
fn log(opening: &Opening, held: Range<Slot>, is_damaged: impl Fn(Slot) -> bool) -> String {
    let entry = |slot| {
        let dealt = letter(opening.dealing(slot).filter(|_| held.contains(&slot))?);
        Some(format!("{dealt}{}", if is_damaged(slot) { "!" } else { "" }))
    };
    if held.end > Slot(20) {
        return format!("{} slots@{}", held.end, term(opening.ballot));
    }
    let entries = (0..held.end.0).map(|slot| entry(Slot(slot)).unwrap_or(".".into())).join(" ");
    match term(opening.ballot) {
        '-' => format!("[{entries}]"),
        opened => format!("[{entries}]@{opened}"),
    }
}

fn shares(shares: &[Share]) -> String {
    shares.iter().map(|it| format!("{}={}", it.tag.slot, letter(it.tag.dealing))).join(" ")
}

fn fragments(fragments: &[Fragment]) -> String {
    let one = |it: &Fragment| format!("{}={}", it.address.slot, letter(model::dealing_of(it)));
    if fragments.is_empty() { "none".into() } else { fragments.iter().map(one).join(" ") }
}

fn addresses(addresses: impl Iterator<Item = Address>) -> String {
    format!("[{}]", addresses.map(|address| address.slot).join(" "))
}

fn gap(gap: &Range<Slot>) -> String {
    if gap.is_empty() { String::new() } else { format!(", gap at {}", slots(gap)) }
}

fn term(ballot: Ballot) -> char {
    letter(ballot.dealing())
}

fn doubt(proven: bool) -> &'static str {
    if proven { "" } else { ", unproven" }
}
