//! A [`Score`] says how well a keeper could lead. Nothing in it bears on safety.
//!
//! Keepers send it to each other, and sign it for the acceptors to relay across a cut. So providers
//! see it, and it holds nothing that comes from a record. See `docs/leadership.md`.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{AcceptorSet, Ballot, MemberId, Slot, Statement};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Score {
    pub keeper: MemberId,
    /// Drawn at each start, since a start may forget what was committed.
    pub incarnation: u64,
    /// Rises with each score of one incarnation.
    pub number: u64,
    /// While it leads or campaigns.
    pub ballot: Option<Ballot>,
    /// Its term waits for nothing that another's would not wait for, so nobody need run against it.
    pub holds_on: bool,
    /// It may campaign, and reaches enough acceptors.
    pub is_candidate: bool,
    pub ability: Ability,
    /// It would take a good deal more for it to be low on space.
    pub has_room: bool,
    /// How many it lacks, once it has counted them.
    pub missing_values: Option<u64>,
    pub committed: Slot,
    /// It has lately been plainly worse than another keeper.
    pub is_impaired: bool,
    /// It has only just started, and may be about to stop again. Or it has yet to count its values,
    /// and so could fill no acceptor's gap.
    pub is_starting: bool,
    /// How many of its terms in a row ended before they served. Each doubles its waits.
    pub vain_terms: u8,
    /// For a sync of its own disk.
    pub disk: Reading,
    /// For a round trip to a quorum of acceptors.
    pub link: Reading,
    /// The acceptors that are slow to answer it, or silent.
    pub late: AcceptorSet,
    /// Those that answer, but far later than its quorum.
    pub distant: AcceptorSet,
}

/// What a keeper could do if it led, the most important first.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Ability {
    /// Its disk has not hung, and has room for what it needs in order to serve.
    pub works: bool,
    /// It reaches a quorum of acceptors that can vote.
    pub has_votes: bool,
    /// Its store can answer requests.
    pub takes_reads: bool,
    /// It is not far behind any keeper that it has heard.
    pub is_current: bool,
    /// It has every value.
    pub is_whole: bool,
    /// It and a quorum of acceptors are not low on space.
    pub takes_puts: bool,
}

/// What the probe has shown of a disk or a link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Reading {
    pub time: Duration,
    /// From a leader: the padding that a rival must carry, which is well above the leader's load.
    pub trial_bytes_per_second: u32,
    /// From a leader: it is slow, or short of credit.
    pub asks_for_trial: bool,
    /// From a standby: its probes are padded at that rate, and are still quick.
    pub passes_trial: bool,
}

impl Statement for Score {
    const LABEL: &'static str = "blindlog score";
}

/// For logs: the two readings, and then whatever is amiss.
impl fmt::Display for Score {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "disk {}, link {}, {} acceptors late", self.disk, self.link, self.late.len())?;
        let Ability { works, has_votes, takes_reads, is_current, is_whole, takes_puts } =
            self.ability;
        let parts = [
            (works, "hung or cramped"),
            (has_votes, "lacks votes"),
            (takes_reads, "takes no reads"),
            (is_current, "behind"),
            (is_whole, "lacks values"),
            (takes_puts, "takes no puts"),
            (!self.is_impaired, "impaired"),
        ];
        parts.iter().filter(|(is_well, _)| !is_well).try_for_each(|(_, it)| write!(f, ", {it}"))
    }
}

impl fmt::Display for Reading {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} ms", self.time.as_millis())?;
        if self.asks_for_trial {
            write!(f, " (asks for a trial at {} kB/s)", self.trial_bytes_per_second / 1000)?;
        }
        f.write_str(if self.passes_trial { " (passes the trial)" } else { "" })
    }
}
