//! Reads that no leader can confirm. A keeper that is cut off may answer them from its own store, for
//! the clients that accept that, and says how old the answer may be.
//!
//! ```text
//! keeper:   probes with a confirmed read ─▶ Freshness ─▶ a Verdict for each read
//! command:  commits an erasure or new rights ─▶ Readers ─▶ must every keeper have applied it?
//! ```
//!
//! Times are on one keeper's clock, which must go on while its machine is suspended.

use std::time::Duration;

/// What one run of a keeper knows of its copy of one shard. It is never stored, so a restarted keeper
/// cannot vouch for a disk that may be an old copy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Freshness {
    /// Every write that was acknowledged before this time is in the store with this number.
    caught_up: Option<(Duration, u32)>,
    /// When the first of the probes began that have failed since the last success.
    failing_since: Option<Duration>,
    is_cut_off: bool,
}

/// How a confirmed read has ended.
#[derive(Clone, Copy, Debug)]
pub enum Probe {
    /// This keeper's store answered. It gets a new number whenever it starts over.
    CaughtUp {
        store: u32,
    },
    /// This keeper is behind, and the leader answered.
    Forwarded,
    Failed,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Verdict {
    /// The read must be confirmed like any other.
    Confirm,
    /// The store has every write that was acknowledged longer ago than this.
    Stale(Duration),
    NeverCaughtUp,
    TooOld,
}

/// Who may be given stale answers, under one version of the configuration.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Readers {
    pub present: bool,
    /// Whether some keeper may still go by an earlier version that had some.
    pub former: bool,
}

/// Whether a read may be given a stale answer at all.
pub fn is_accepted(has_right: bool, is_serializable: bool) -> bool {
    has_right && is_serializable
}

/// Whether a keeper has applied a slot or a version. One that is silent may only be cut off.
pub fn has_applied<T: Ord>(reported: Option<T>, wanted: T) -> bool {
    reported.is_some_and(|it| it >= wanted)
}

impl Freshness {
    /// `patience` is longer than an election, so that a failover gives no stale answer.
    pub fn note(&mut self, probe: Probe, began: Duration, now: Duration, patience: Duration) {
        match probe {
            Probe::CaughtUp { store } => {
                // Its answer may have been on its way for long, while more writes were acknowledged.
                *self = Self { caught_up: Some((began, store)), ..Self::default() }
            }
            Probe::Forwarded => *self = Self { caught_up: self.caught_up, ..Self::default() },
            Probe::Failed => {
                self.is_cut_off = now - *self.failing_since.get_or_insert(began) >= patience
            }
        }
    }

    pub fn is_cut_off(&self) -> bool {
        self.is_cut_off
    }

    /// For a read that [`is_accepted`]. A `store` that has started over may be back before an erasure
    /// that the last one had applied.
    pub fn judge(&self, store: u32, now: Duration, age_max: Duration) -> Verdict {
        match self.caught_up.filter(|it| it.1 == store) {
            _ if !self.is_cut_off => Verdict::Confirm,
            None => Verdict::NeverCaughtUp,
            Some((at, _)) if now - at > age_max => Verdict::TooOld,
            Some((at, _)) => Verdict::Stale(now - at),
        }
    }
}

impl Readers {
    /// If so, an erasure or a change of rights is done only once every keeper [`has_applied`] it.
    pub fn may_exist(self) -> bool {
        self.present || self.former
    }

    /// For the next version. `is_everywhere` says whether every keeper has applied this one.
    pub fn next(self, present: bool, is_everywhere: bool) -> Self {
        Self { present, former: !present && (self.present || self.former && !is_everywhere) }
    }
}
