//! How far back a store's [`History`] reaches.

use serde::{Deserialize, Serialize};
use store::{Error, View};

use crate::clock::Clock;
use crate::rows::{Counters, Stamp, Version};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// The first revision that can be read,
    pub oldest_revision: i64,
    /// and the last.
    pub revision: i64,
    /// When the oldest was followed by the next, in seconds since 1970. Every change from then on
    /// can be undone. `None` if it is the only one.
    pub since: Option<u64>,
    /// What overwritten and deleted records take.
    pub bytes: u64,
    /// Whether an import or a restore is still writing it.
    pub is_loading: bool,
    /// What the audit trail takes, and when it begins, in seconds since 1970.
    pub audit_bytes: u64,
    pub audit_since: Option<u64>,
}

impl History {
    pub fn of(view: &impl View) -> Result<Self, Error> {
        let Counters { revision, compacted, history_bytes: bytes, is_loading, .. } =
            Counters::load(view)?;
        let oldest_revision = compacted.max(1);
        // A shard that was imported has only some of its source's revisions.
        let mut later = Version::scan(view, Stamp { revision: oldest_revision + 1, change: 0 });
        let next = if oldest_revision < revision { later.next().transpose()? } else { None };
        let since = next.map(|it| Clock::reading_at(view, it.2.written_at_seconds)).transpose()?;
        let (audit_bytes, audit_since_ms) = trail::Ledger::reach(view)?;
        let audit_since = audit_since_ms.map(|it| it / 1000);
        Ok(Self { oldest_revision, revision, since, bytes, is_loading, audit_bytes, audit_since })
    }
}
