//! `[revocations]`: which of a holder's certificates no longer count, whoever issued them.
//!
//! Each certificate belongs to a numbered series of its subject, and a revocation ends every series
//! so far. So it needs no list of what was issued, and no clock.
//!
//! A subject is a client's name, or a node's name and generation, as in `keeper-1/0`. A node's new
//! generation starts at series 0, so a folder of any age can issue its certificate.

use serde::Deserialize;

use crate::{Cluster, KeyId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Revocation {
    /// New certificates are of this series.
    pub below_series: u32,
    /// One key of an earlier series that still counts.
    pub except_key: Option<KeyId>,
}

impl Revocation {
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
    pub fn series_of(&self, subject: &str) -> u32 {
        self.revocations.get(subject).map_or(0, |it| it.below_series)
    }

    pub fn is_revoked(&self, subject: &str, series: u32, key: KeyId) -> bool {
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
