//! A [`Job`], and what each kind of job gives back.
//!
//! The results are plain data, and are all defined here so that the parts which start jobs need
//! not import each other.

use std::ops::Range;
use std::time::Duration;

use dealing::{Entry, Rebuilt, Value, ValueRef};
use paxos::{
    AcceptorId, Address, Ballot, Chain, Fragment, KeeperId, MemberId, Piece, Rank, Share, Slot,
};
use store::gc::Scanned;
use store::{
    Applier, BucketWaits, Compaction, Flusher, FoundValues, Maintainer, Progress, Ran, Snapshot,
    ValueSearch, Wanted,
};

use crate::messages::Ask;

/// So many jobs of [`Lane::Executor`] may be out: one looks rows up, one executes and one encodes.
pub const RUNS_MAX: usize = 3;

/// Work that is too slow for the keeper's own thread. Jobs may run at once and end in any order:
/// one that needs something exclusively owns it, and hands it back in its result.
pub struct Job {
    pub lane: Lane,
    /// What a [`Lane::Probe`] writes, for a simulated disk to take its time over.
    pub padding_bytes: usize,
    pub(crate) begun_at: Duration,
    /// If it has this, it may take long without having hung.
    pub(crate) progress: Option<Progress>,
    /// None in the lanes that never read a bucket.
    pub(crate) waits: Option<BucketWaits>,
    work: Box<dyn FnOnce() -> Result<Finished, store::Error> + Send>,
}

/// The jobs of one lane work on the same data one after another, so they do best on one thread.
/// The executor's overlap, and need [`RUNS_MAX`] threads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Lane {
    Executor,
    Compactor,
    Applier,
    Flusher,
    Maintainer,
    Probe,
    Any,
}

/// A job's result, to be given back as [`Input::Done`](crate::Input::Done).
pub struct Done {
    pub(crate) lane: Lane,
    pub(crate) begun_at: Duration,
    pub(crate) progress: Option<Progress>,
    pub(crate) waits: Option<BucketWaits>,
    pub(crate) result: Result<Finished, store::Error>,
}

pub(crate) enum Finished {
    Log(LogResult),
    Probe,
    Feed(Loaded),
    Rescued(Rescued),
    /// Stored entries, read for a keeper that is recovering.
    Copies(KeeperId, Ask, Vec<Entry>),
    /// Stored values, read for a keeper that lacks them.
    Values(KeeperId, Ask, Range<Address>, Vec<Value>),
    /// The same for its clients, and those that are not here.
    Needed(KeeperId, Ask, Vec<Value>, Vec<ValueRef>),
    /// Fragments of this keeper's own values, for acceptors of the opening with this rank.
    Pieces(Rank, Vec<(AcceptorId, Vec<Piece>)>),
    Term(Ballot, TermResult),
}

pub(crate) enum LogResult {
    Applied { applier: Applier, chain: Chain },
    Written(Flusher),
    Maintained(Box<Maintainer>),
    Compacted(Box<Compaction>),
}

/// Stored entries, read for a follower.
pub(crate) struct Loaded {
    pub follower: KeeperId,
    pub subscription: u64,
    pub entries: Vec<Entry>,
}

/// The entries that the retained log wants between two trim points.
pub(crate) struct Rescued {
    pub from: Slot,
    /// None if they are too many to keep.
    pub entries: Option<Vec<Entry>>,
    pub to: Snapshot,
}

pub(crate) enum TermResult {
    Rebuilt(usize, Run),
    Executed {
        job: u64,
        ran: Ran,
    },
    Warmed {
        job: u64,
        is_costly: Vec<bool>,
    },
    Scanned(Scanned),
    Replicator(ReplicatorResult),
    Challenged(MemberId, Finding),
    /// What this acceptor should hold of the value that was picked.
    Challenge(MemberId, Pick, Option<Fragment>),
    Values(ValueResult),
}

/// Which live value an acceptor is challenged for.
#[derive(Clone, Copy)]
pub(crate) enum Pick {
    Random,
    Newest,
}

pub(crate) enum ValueResult {
    /// It has taken a step, and has more to take.
    Searching(ValueSearch),
    Found(FoundValues),
    Rebuilt {
        is_urgent: bool,
        page: Address,
        values: Vec<Value>,
        forgers: Vec<MemberId>,
    },
}

/// How an acceptor's answer to a challenge compares with what it was dealt.
pub(crate) enum Finding {
    Sound {
        bytes: usize,
    },
    Missing,
    Forged,
    /// The slot has been trimmed since, or the value released.
    Trimmed,
}

/// Consecutive slots, rebuilt from their shares.
#[derive(Default)]
pub(crate) struct Run {
    pub slots: Vec<Rebuilt>,
    /// The shares of the slot after these, if they did not rebuild.
    pub failed: Vec<Share>,
}

pub(crate) enum ReplicatorResult {
    Dealt(Vec<Vec<Share>>),
    Redealt {
        to: MemberId,
        purpose: Purpose,
        /// The job has dealt a prefix of these.
        slots: Range<Slot>,
        /// Where that ends. None if the slots have been trimmed since, or this keeper lacks a value.
        redealt: Option<(Slot, Redealt)>,
        /// The values of these slots that this keeper lacks.
        wanted: Wanted,
        bytes_read: usize,
        /// About how many values the acceptor's gap has, if the job counted them.
        values_in_gap: Option<u64>,
    },
    /// For the keys of the values in that acceptor's gap that this keeper has no room for.
    Searched(AcceptorId, Searched),
}

pub(crate) enum Searched {
    Partly(ValueSearch),
    Wholly(FoundValues),
}

pub(crate) enum Redealt {
    Shares(Vec<Share>),
    /// Of the live values of slots that have been trimmed.
    Fragments(AcceptorId, Vec<Fragment>),
}

/// Why shares were dealt again.
#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    CatchUp,
    Backfill,
    Repair,
}

impl Job {
    pub(crate) fn new(
        lane: Lane,
        work: impl FnOnce() -> Result<Finished, store::Error> + Send + 'static,
    ) -> Self {
        Self {
            lane,
            padding_bytes: 0,
            begun_at: Duration::ZERO,
            progress: None,
            waits: matches!(lane, Lane::Maintainer | Lane::Compactor | Lane::Any)
                .then(BucketWaits::default),
            work: Box::new(work),
        }
    }

    pub fn run(self) -> Done {
        let Self { lane, begun_at, progress, waits, work, .. } = self;
        let result = match &waits {
            Some(waits) => waits.during(work),
            None => work(),
        };
        Done { lane, begun_at, progress, waits, result }
    }
}
