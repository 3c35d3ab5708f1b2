//! Says which records the values that a store lacks belong to.

use bytes::Bytes;
use store::{Error, Snapshot};

use crate::rows::{Latest, Stamp, Version};

pub struct LostVersion {
    pub key: Bytes,
    pub revision: i64,
    /// Otherwise it has been overwritten or deleted, and is only history.
    pub is_current: bool,
}

/// The versions whose values are missing, in the order they were written.
pub fn lost_versions(snapshot: &Snapshot) -> impl Iterator<Item = Result<LostVersion, Error>> {
    let versions = Version::scan(snapshot, Stamp::default());
    let lost = versions.filter(|it| it.as_ref().map_or(true, |it| snapshot.is_missing(it.1)));
    lost.map(|found| {
        let (stamp, _, Version { key, .. }) = found?;
        let current = Latest::load(snapshot, &key)?.and_then(|latest| latest.record());
        let is_current = current.is_some_and(|record| record.stamp == stamp);
        Ok(LostVersion { key, revision: stamp.revision, is_current })
    })
}
