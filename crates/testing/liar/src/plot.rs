//! A [`Plot`] says which lies are told when. Lies drawn one by one would hardly ever line up with
//! an election, so each [`Act`] lasts until a step of the protocol.

use paxos::KeeperId;
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};

use crate::lie::Lie::{self, *};

/// After the last act comes the first again.
#[derive(Clone, Debug)]
pub struct Plot {
    pub acts: Vec<Act>,
    /// How many messages or shares it sends where one is due, if it floods at all.
    pub flood: u64,
}

#[derive(Clone, Debug)]
pub struct Act {
    pub lies: Vec<(Lie, Audience)>,
    /// The request that gives the cue already belongs to the next act.
    pub until: Cue,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Audience {
    All,
    /// Any keeper, at one message in so many.
    OneIn(u32),
    Only(KeeperId),
    AllBut(KeeperId),
    /// The keeper with the highest ballot.
    Latest,
    /// The keepers that have been given a false promise.
    Fooled,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Cue {
    /// A Prepare with a higher ballot than any before it in this plot.
    Campaign,
    Fetch,
    /// So many Accepts with shares in them.
    Proposals(u32),
    /// So many requests of any kind.
    Requests(u32),
    Never,
}

/// Lies that do their harm only together.
const SCHEMES: [&[Lie]; 13] = [
    // Keeps a deposed leader going, and hides its writes from the next.
    &[Agree, Proven, ShortLog],
    &[Agree, Proven, Wiped],
    &[Agree, Proven, StolenOpening, Vacant],
    &[AgreeWithoutStoring, Proven, Overclaim],
    &[AgreeWithoutStoring, Proven, ShortLog, Vacant],
    // Makes a slot look as if it might have been committed, and keeps it undecided.
    &[Agree, EndlessLog, IgnoreFetches],
    &[Agree, EndlessLog, StolenShares],
    &[Agree, EndlessLog, StolenShares, StaleRound],
    &[Agree, Proven, ForgedShares],
    &[Agree, Proven, Withhold],
    // Votes for values that it will not give back.
    &[Agree, Proven, DiscardFragments],
    &[Agree, Proven, ForgedFragments],
    &[DiscardFragments, FalseGap],
];

impl Plot {
    pub fn always(lies: &[Lie]) -> Self {
        Self::of(vec![Act::new(lies, Cue::Never)])
    }

    /// Most of them are attacks that once worked: see `journal/lying-acceptors.md`.
    pub fn named(name: &str) -> Option<Self> {
        Some(match name {
            "empty-a-store" => Self::empty_a_store(),
            "trim-too-early" => Self::trim_too_early(),
            "claim-a-high-trim" => Self::always(&[TrimmedToCommit]),
            "drop-a-write" => Self::always(&[ForgedOpening, Proven]),
            "flood" => Self::always(&[EndlessLog, EmptyShares]),
            "hold-up-recovery" => Self::always(&[EndlessLog, NoProgress]),
            "outbid" => Self::always(&[Outbid]),
            "occupy" => Self::always(&[Occupied]),
            "discard" => Self::always(&[Withhold]),
            "store-nothing" => Self::always(&[AgreeWithoutStoring, Proven]),
            "forge-shares" => Self::always(&[ForgedShares]),
            "discard-fragments" => Self::always(&[DiscardFragments]),
            "forge-fragments" => Self::always(&[ForgedFragments]),
            "ignore-fetches" => Self::always(&[IgnoreFetches]),
            "feign-damage" => Self::always(&[Damaged, LowOnSpace]),
            "spam" => Self::always(&[Spam]),
            "bloat" => Self::always(&[Agree, EndlessLog, Bloat]),
            "lag" => Self::always(&[Lag]),
            "break-sessions" => Self::always(&[Lost]),
            "serve-two-leaders" => Self::always(&[Agree, Proven, ShortLog]),
            _ => return None,
        })
    }

    /// Each plot leaves out most lies, since some hide the effect of others.
    pub fn draw(rng: &mut impl Rng) -> Self {
        let acts = *[1, 1, 2, 3, 5].choose(rng).expect("there are choices");
        let flood = if rng.random_ratio(1, 100) { u64::MAX } else { rng.random_range(1..10) };
        Self { acts: (0..acts).map(|_| Act::draw(rng)).collect(), flood }
    }

    pub fn of(acts: Vec<Act>) -> Self {
        Self { acts, flood: u64::MAX }
    }

    /// Deposes a leader with a slot in flight, so that its log is longer than any keeper's. Then it
    /// tells the next candidate that all of it was trimmed, and lets only the others lead.
    fn empty_a_store() -> Self {
        Self::of(vec![
            Act::new(&[Outbid], Cue::Campaign),
            Act::new(&[], Cue::Proposals(1)),
            Act::new(&[Outbid], Cue::Campaign),
            Act::new(&[TrimmedToEnd], Cue::Campaign),
            Act { lies: vec![(Outbid, Audience::Fooled)], until: Cue::Never },
        ])
    }

    /// Deposes a leader in the hope that a batch with a new trim point is in flight. It has the
    /// next leader pass that point on, and the one after drop the batch.
    fn trim_too_early() -> Self {
        Self::of(vec![
            Act::new(&[], Cue::Proposals(20)),
            Act::new(&[Outbid], Cue::Campaign),
            Act::new(&[TrimmedToCommit], Cue::Proposals(1)),
            Act::new(&[Outbid], Cue::Campaign),
            Act::new(&[ForgedOpening], Cue::Proposals(1)),
        ])
    }
}

impl Act {
    pub fn new(lies: &[Lie], until: Cue) -> Self {
        Self { lies: lies.iter().map(|&lie| (lie, Audience::All)).collect(), until }
    }

    fn draw(rng: &mut impl Rng) -> Self {
        let until = match rng.random_range(0..6) {
            0 | 1 => Cue::Campaign,
            2 => Cue::Fetch,
            3 => Cue::Proposals(rng.random_range(1..10)),
            _ => Cue::Requests(rng.random_range(1..300)),
        };
        let scheme = SCHEMES.get(rng.random_range(0..SCHEMES.len() * 2));
        let mut act = Self::new(scheme.copied().unwrap_or_default(), until);
        for _ in 0..rng.random_range(if scheme.is_some() { 0..2 } else { 0..5 }) {
            let keeper = KeeperId(rng.random_range(0..3));
            let audience = match rng.random_range(0..8) {
                0 => Audience::OneIn(2),
                1 => Audience::OneIn(10),
                2 => Audience::Only(keeper),
                3 => Audience::AllBut(keeper),
                4 => Audience::Latest,
                _ => Audience::All,
            };
            act.lies.push((*Lie::ALL.choose(rng).expect("there are lies"), audience));
        }
        act
    }
}
