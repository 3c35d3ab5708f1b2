//! A [`Plot`] says which lies are told when. Lies drawn one by one would hardly ever line up with
//! an election, so each [`Act`] lasts until a step of the protocol.

use std::str::FromStr;

use crate::Lie;

/// After the last act comes the first again.
#[derive(Clone, Debug)]
pub struct Plot(pub Vec<Act>);

#[derive(Clone, Debug)]
pub struct Act {
    pub lies: Vec<(Lie, Audience)>,
    /// The request that gives the cue already belongs to the next act.
    pub until: Cue,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Audience {
    All,
    /// The keepers that have been given a false promise.
    Fooled,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Cue {
    /// A Prepare with a new ballot.
    Campaign,
    /// So many Accepts with shares in them.
    Proposals(u32),
    Never,
}

impl Plot {
    pub fn always(lies: &[Lie]) -> Self {
        Self(vec![Act::new(lies, Cue::Never)])
    }

    /// Deposes a leader with a slot in flight, so that its log is longer than any keeper's. Then it
    /// tells the next candidate that all of it was trimmed, and lets only the others lead.
    pub fn empty_a_store() -> Self {
        Self(vec![
            Act::new(&[Lie::Outbid], Cue::Campaign),
            Act::new(&[], Cue::Proposals(1)),
            Act::new(&[Lie::Outbid], Cue::Campaign),
            Act::new(&[Lie::TrimmedToEnd], Cue::Campaign),
            Act { lies: vec![(Lie::Outbid, Audience::Fooled)], until: Cue::Never },
        ])
    }

    /// Deposes a leader in the hope that a batch with a new trim point is in flight. It has the
    /// next leader pass that point on, and the one after drop the batch.
    pub fn trim_too_early() -> Self {
        Self(vec![
            Act::new(&[], Cue::Proposals(20)),
            Act::new(&[Lie::Outbid], Cue::Campaign),
            Act::new(&[Lie::TrimmedToCommit], Cue::Proposals(1)),
            Act::new(&[Lie::Outbid], Cue::Campaign),
            Act::new(&[Lie::ForeignChain], Cue::Proposals(1)),
        ])
    }
}

impl FromStr for Plot {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        Ok(match name {
            "empty-a-store" => Self::empty_a_store(),
            "trim-too-early" => Self::trim_too_early(),
            "claim-a-high-trim" => Self::always(&[Lie::TrimmedToCommit]),
            "drop-a-write" => Self::always(&[Lie::ForeignChain]),
            "flood" => Self::always(&[Lie::EndlessChain, Lie::EmptyShares]),
            "hold-up-recovery" => Self::always(&[Lie::EndlessChain, Lie::NoProgress]),
            "outbid" => Self::always(&[Lie::Outbid]),
            "occupy" => Self::always(&[Lie::Occupied]),
            _ => return Err(format!("there is no plot called {name}")),
        })
    }
}

impl Act {
    pub fn new(lies: &[Lie], until: Cue) -> Self {
        Self { lies: lies.iter().map(|&lie| (lie, Audience::All)).collect(), until }
    }
}
