//! `[revocations]`: which of a holder's certificates no longer count, whoever issued them.
//!
//! Each certificate belongs to a numbered series of its subject, and a revocation ends every series
//! so far. So it needs no list of what was issued, and no clock. Nobody can foresee the number of the
//! next series, and a client's certificate counts in the present one alone. So none that was issued
//! ahead of time survives a revocation either.
//!
//! A subject is a client's name, or a node's name and generation, as in `keeper-1/0`. A node's new
//! generation starts at series 0, so a folder of any age can issue its certificate.

use serde::Deserialize;

use crate::{Cluster, KeyId};

/// A revocation picks at random one of this many series, which belong to the version that commits it.
const SERIES_PER_VERSION: u64 = 1 << 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Revocation {
    /// New certificates are of this series.
    pub below_series: u64,
    /// One key of an earlier series that still counts.
    pub except_key: Option<KeyId>,
}

impl Revocation {
    /// The earliest version in which a revocation can have begun `series`.
    pub fn version_of(series: u64) -> u64 {
        series.div_ceil(SERIES_PER_VERSION)
    }

    /// A series that is above `latest`, and above every series of `version`.
    pub fn series_after(latest: u64, version: u64, random: u32) -> Option<u64> {
        let first = Self::version_of(latest).max(version).checked_mul(SERIES_PER_VERSION)?;
        first.checked_add(1 + u64::from(random))
    }

    /// Whether it may take the place of `earlier`. One that spares another key must be a new one.
    pub fn upholds(self, earlier: Self) -> bool {
        self == earlier || self.below_series > earlier.below_series
    }
}

impl Cluster {
    /// The subject of the certificates that this node or client is issued.
    pub fn subject_of(&self, holder: &str) -> String {
        self.node(holder).map_or(holder.to_owned(), |it| node_subject(holder, it.generation))
    }

    /// The series of the certificates that `subject` is issued.
    pub fn series_of(&self, subject: &str) -> u64 {
        self.revocations.get(subject).map_or(0, |it| it.below_series)
    }

    /// Whether this generation of a node has been given up, as by `blindlog replace --cancel`.
    pub fn has_abandoned(&self, name: &str, generation: u32) -> bool {
        self.series_of(&node_subject(name, generation)) > 0
            && self.node(name).is_none_or(|it| it.generation != generation)
    }

    pub fn is_revoked(&self, subject: &str, series: u64, key: KeyId) -> bool {
        let covers = |it: &Revocation| series < it.below_series && it.except_key != Some(key);
        self.revoked_keys.contains(&key) || self.revocations.get(subject).is_some_and(covers)
    }
}

pub fn node_subject(name: &str, generation: u32) -> String {
    format!("{name}/{generation}")
}

pub(crate) fn is_node_subject(subject: &str) -> bool {
    subject.contains('/')
}
