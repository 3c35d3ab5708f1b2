//! A [`Lineage`] tells whether a shard still has the history that its backup has followed.
//!
//! | a shard that was | shows it by |
//! |---|---|
//! | emptied | another id of its log |
//! | put back from images | a lower count of this backup's notes, or other changes at the [`Landmark`] |

use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::Result;
use etcd_proto::BackupNote;
use futures_util::StreamExt;
use parking_lot::Mutex;
use transfer::Landmark;

use crate::{Archive, Entry, Refusal};

/// Landmarks that have not moved are stored again only this many entries apart.
const REPEAT_ENTRIES: u64 = 64;

pub struct Lineage {
    /// Zero if unknown.
    log_id: AtomicU64,
    note_count: AtomicU64,
    pub landmark: Mutex<Landmark>,
    /// The revision of the landmark that was stored last.
    stored: Mutex<Option<i64>>,
}

impl Lineage {
    /// By shard, as far as the entries before `draft` tell.
    pub async fn load(archive: &Archive, draft: &Entry) -> Result<Vec<Self>> {
        let mut landmarks = vec![None; draft.shards.len()];
        let numbers = draft.number.saturating_sub(REPEAT_ENTRIES).max(draft.oldest())..draft.number;
        if let Some(last) = archive.first_sound(numbers.clone().rev()).await? {
            let mut entries = pin!(archive.back_from(&last, numbers.start));
            while landmarks.iter().any(Option::is_none)
                && let Some(entry) = entries.next().await
            {
                if entry.as_ref().is_err_and(|it| it.is::<Refusal>()) {
                    continue;
                }
                for (newest, older) in landmarks.iter_mut().zip(entry?.landmarks) {
                    *newest = newest.take().or(older);
                }
            }
        }
        let lineage = |(shard, landmark): (usize, Option<Landmark>)| Self {
            log_id: draft.shards[shard].log_id.into(),
            note_count: draft.note_counts.get(shard).copied().unwrap_or(0).into(),
            landmark: landmark.unwrap_or_default().into(),
            stored: None.into(),
        };
        Ok(landmarks.into_iter().enumerate().map(lineage).collect())
    }

    pub fn save(all: &[Self], draft: &mut Entry) {
        let repeats =
            draft.number.is_multiple_of(REPEAT_ENTRIES) || draft.number == draft.generation().first;
        let due = |it: &Self| {
            let landmark = it.landmark.lock();
            let has_moved =
                it.stored.lock().replace(landmark.revision()) != Some(landmark.revision());
            (has_moved || repeats).then(|| landmark.clone())
        };
        draft.landmarks = all.iter().map(due).collect();
        draft.note_counts = all.iter().map(|it| it.note_count.load(Relaxed)).collect();
        for (progress, lineage) in draft.shards.iter_mut().zip(all) {
            progress.log_id = lineage.log_id.load(Relaxed);
        }
    }

    /// Passes on the shard's answer to a note, or `None` if that shows another history.
    pub async fn judge(
        &self,
        answer: impl Future<Output = Result<BackupNote>>,
    ) -> Result<Option<BackupNote>> {
        let (log_id, count) = (self.log_id.load(Relaxed), self.note_count.load(Relaxed));
        let note = answer.await?;
        if log_id != 0 && note.log_id != log_id || note.count < count {
            return Ok(None);
        }
        self.log_id.store(note.log_id, Relaxed);
        self.note_count.fetch_max(note.count, Relaxed);
        Ok(Some(note))
    }
}
