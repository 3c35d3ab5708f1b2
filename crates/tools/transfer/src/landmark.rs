//! A [`Landmark`] tells whether a source still has the history that a copy of it was made from.
//!
//! A source that is put back from a snapshot keeps its ids, and makes other changes under the same
//! revisions. So it is asked for the copy's last revisions again, and may show no change that the copy
//! lacks. It may show fewer, since an erasure takes changes out of its history.

use std::collections::{BTreeSet, VecDeque};
use std::pin::pin;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use anyhow::{Result, bail};
use futures_util::{Stream, TryStreamExt};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{KeyValue, Source, bytes_of, changes_a_record, is_compacted};

/// It has the last revision, and earlier ones within these bounds.
const REVISIONS_MAX: usize = 100;
const CHANGES_MAX: usize = 1000;
const BYTES_MAX: usize = 8 << 20;

/// A copy's revision, and hashes of its last changes.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Landmark {
    revision: i64,
    /// The last is `revision`'s, and none between is missing.
    revisions: VecDeque<Hashed>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Hashed {
    changes: BTreeSet<u64>,
    bytes: usize,
}

/// The source has another change at this revision than the one that was copied.
#[derive(Debug)]
pub struct OtherHistory(pub i64);

/// One that knows none of the changes up to this revision.
impl From<i64> for Landmark {
    fn from(revision: i64) -> Self {
        Self { revision, revisions: VecDeque::new() }
    }
}

impl Landmark {
    pub fn revision(&self) -> i64 {
        self.revision
    }

    /// Moves it to the end of `changes`, which are whole revisions in order. It forgets what lies
    /// before a gap.
    pub fn pass(&mut self, changes: &[KeyValue]) {
        let revisions = Vec::from_iter(changes.chunk_by(|a, b| a.mod_revision == b.mod_revision));
        for &changes in &revisions[revisions.len().saturating_sub(REVISIONS_MAX)..] {
            if changes[0].mod_revision != self.revision + 1 {
                self.revisions.clear();
            }
            self.revision = changes[0].mod_revision;
            let bytes = bytes_of(changes);
            self.revisions.push_back(Hashed { changes: changes.iter().map(hash).collect(), bytes });
        }
        let (mut changes, mut bytes) = (0, 0);
        let fitting = self.revisions.iter().rev().take(REVISIONS_MAX).take_while(|it| {
            let has_room = changes < CHANGES_MAX && bytes < BYTES_MAX;
            (changes, bytes) = (changes + it.changes.len(), bytes + it.bytes);
            has_room
        });
        let unfitting = self.revisions.len() - fitting.count();
        self.revisions.drain(..unfitting);
    }

    /// The revision before its first.
    fn base(&self) -> i64 {
        self.revision - self.revisions.len() as i64
    }

    fn has(&self, change: &KeyValue) -> bool {
        self.revisions[(change.mod_revision - self.base() - 1) as usize]
            .changes
            .contains(&hash(change))
    }
}

impl Source {
    /// Fails with [`OtherHistory`] if the source has been put back to before `landmark`. Revisions that
    /// it has compacted show nothing either way. Returns whether it still had the last.
    pub async fn check_history(&self, landmark: &Landmark) -> Result<bool> {
        let mut has_last = false;
        if !landmark.revisions.is_empty() {
            let mut replay = pin!(self.replay(landmark.base(), landmark.revision));
            while let Some(changes) = replay.try_next().await? {
                if let Some(other) =
                    changes.iter().find(|it| changes_a_record(it) && !landmark.has(it))
                {
                    bail!(OtherHistory(other.mod_revision));
                }
                has_last = changes.last().is_some_and(|it| it.mod_revision == landmark.revision);
            }
        }
        Ok(has_last)
    }

    /// Fails as compacted if nothing could show that `revision` is the one that was copied: the source
    /// has dropped its changes, and it is later than the `trusted` one.
    pub async fn check_evidence(&self, revision: i64, trusted: &AtomicI64) -> Result<()> {
        if revision > trusted.load(Relaxed) {
            self.check_kept(revision - 1).await?;
        }
        Ok(())
    }

    /// The changes of which the source would make its landmark at `revision` now.
    pub async fn last_changes(&self, revision: i64) -> Result<Vec<KeyValue>> {
        last_of(self.replay((revision - REVISIONS_MAX as i64).max(1), revision)).await
    }

    /// Of [one shard](Source::of_shard). It leaves out loaded history, which has only some revisions.
    pub async fn landmark_at(&self, revision: i64) -> Result<Landmark> {
        let mut landmark = Landmark::from(revision);
        let after = self.loaded_revision().await?.max(revision - REVISIONS_MAX as i64);
        if after < revision {
            landmark.pass(&last_of(self.replay(after, revision)).await?);
        }
        Ok(landmark)
    }

    /// The changes after one revision and up to another, as far as the source still keeps them.
    /// They come in whole revisions, a few megabytes at a time.
    fn replay(&self, mut after: i64, last: i64) -> impl Stream<Item = Result<Vec<KeyValue>>> {
        async_stream::try_stream! {
            let is_reached = self.revision().await? >= last;
            is_reached.then_some(()).ok_or(OtherHistory(last))?;
            while after < last {
                match self.span(after, last, BYTES_MAX).await {
                    // A shard still shows the compacted revision itself, unless that has a delete.
                    Err(error) if is_compacted(&error) => {
                        after = (self.oldest_revision().await? - 1).max(after + 1)
                    }
                    span => for batch in span? {
                        after = batch.changes.last().map_or(last, |it| it.mod_revision);
                        yield batch.changes;
                    },
                }
            }
        }
    }
}

/// As many of the last revisions as a landmark's bytes allow.
async fn last_of(changes: impl Stream<Item = Result<Vec<KeyValue>>>) -> Result<Vec<KeyValue>> {
    let (mut changes, mut revisions, mut bytes) = (pin!(changes), VecDeque::new(), 0);
    while let Some(more) = changes.try_next().await? {
        bytes += bytes_of(&more);
        revisions.extend(more.chunk_by(|a, b| a.mod_revision == b.mod_revision).map(<[_]>::to_vec));
        while let Some(first) = revisions.pop_front_if(|it| bytes - bytes_of(&*it) >= BYTES_MAX) {
            bytes -= bytes_of(&first);
        }
    }
    Ok(revisions.into_iter().flatten().collect())
}

impl std::fmt::Display for OtherHistory {
    fn fmt(&self, to: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(
            to,
            "the source's revision {} is not the one that was copied, as happens once it has been put \
             back from a snapshot",
            self.0
        )
    }
}

impl std::error::Error for OtherHistory {}

fn hash(change: &KeyValue) -> u64 {
    let numbers = [change.create_revision, change.version, change.lease].map(i64::to_le_bytes);
    let parts = [numbers.as_flattened(), &change.key, &change.value];
    parts.iter().fold(0, |seed, part| xxh3_64_with_seed(part, seed))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn put(mod_revision: i64, key: usize) -> KeyValue {
        KeyValue { key: key.to_string().into(), mod_revision, version: 1, ..Default::default() }
    }

    #[tokio::test]
    async fn a_replay_holds_only_what_a_landmark_takes() {
        let value = bytes::Bytes::from(vec![0; BYTES_MAX / 4]);
        let large = |revision| vec![KeyValue { value: value.clone(), ..put(revision, 0) }];
        let all = Vec::from_iter((2..=100).map(large));
        let held =
            last_of(futures_util::stream::iter(all.clone().into_iter().map(Ok))).await.unwrap();
        let mut landmark = Landmark::from(1);
        landmark.pass(&all[90..].concat());
        assert!(held.iter().map(|it| it.mod_revision).eq(landmark.base() + 1..=100));
    }

    #[test]
    fn it_keeps_whole_revisions_within_its_bounds() {
        let mut landmark = Landmark::from(1);
        landmark.pass(&Vec::from_iter((2..=300).map(|revision| put(revision, 0))));
        landmark.pass(&[put(301, 1)]);
        assert_eq!((landmark.base(), landmark.revision()), (201, 301));
        assert!(landmark.has(&put(202, 0)) && !landmark.has(&put(301, 0)));
        assert!(!landmark.has(&KeyValue { value: "other".into(), ..put(301, 1) }));

        let large = Vec::from_iter((0..3 * CHANGES_MAX).map(|key| put(302, key)));
        landmark.pass(&large);
        assert!(landmark.base() == 301 && large.iter().all(|it| landmark.has(it)));
        landmark.pass(&[put(303, 0), put(310, 0)]);
        assert_eq!(landmark.base(), 309);
    }
}
