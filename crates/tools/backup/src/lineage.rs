//! A [`Lineage`] tells whether a shard still has the history that its backup has followed.
//!
//! | a shard that was | shows it by |
//! |---|---|
//! | emptied | another id of its log |
//! | put back from images | a lower count of this backup's notes, or other changes at the [`Landmark`] |
//!
//! Images from after the last counted note show by neither, once the landmark is compacted. So the
//! backup then takes a difference, which stores every value again that is later than the last *proven*
//! revision: one that the shard had before it counted a note, and still had afterwards.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering::SeqCst};

use anyhow::Result;
use etcd_proto::BackupNote;
use futures_util::StreamExt;
use parking_lot::Mutex;
use transfer::{Landmark, Source};

use crate::{Archive, Entry, Refusal};

/// Landmarks that have not moved are stored again only this many entries apart.
const REPEAT_ENTRIES: u64 = 64;

pub struct Lineage {
    /// Zero if unknown.
    log_id: AtomicU64,
    note_count: AtomicU64,
    proven: AtomicI64,
    /// The proven revision, or a later one from which this try has begun to scan the shard anew.
    pub trusted: Arc<AtomicI64>,
    /// The revision of the last landmark that was checked for a proof.
    tried: AtomicI64,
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
        let proven = |shard| draft.proven.get(shard).copied().unwrap_or(0);
        let lineage = |(shard, landmark): (usize, Option<Landmark>)| Self {
            log_id: draft.shards[shard].log_id.into(),
            note_count: draft.note_counts.get(shard).copied().unwrap_or(0).into(),
            proven: proven(shard).into(),
            trusted: Arc::new(proven(shard).into()),
            tried: proven(shard).into(),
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
        // Before the counts, which must include the notes that prove them.
        draft.proven = all.iter().map(Self::proven).collect();
        draft.note_counts = all.iter().map(|it| it.note_count.load(SeqCst)).collect();
        for (progress, lineage) in draft.shards.iter_mut().zip(all) {
            progress.log_id = lineage.log_id.load(SeqCst);
        }
    }

    pub fn proven(&self) -> i64 {
        self.proven.load(SeqCst)
    }

    /// The backup follows from this present revision on, and goes by no earlier change.
    pub fn begin_at(&self, revision: i64) {
        *self.landmark.lock() = revision.into();
        self.trusted.store(revision, SeqCst);
    }

    /// The shard has all changes after `revision`. Before the upgrade no note is counted, so nothing could
    /// ever prove that revision, and each run would take a difference once it is compacted.
    pub fn trust_unless_counted(&self, revision: i64) {
        if self.note_count.load(SeqCst) == 0 {
            self.trusted.fetch_max(revision, SeqCst);
        }
    }

    /// Has the shard count `note`, which proves what has been followed. Returns as [`Self::ask`] does.
    pub async fn tell(&self, source: &Source, note: BackupNote) -> Result<Option<BackupNote>> {
        let (landmark, trusted) = (self.landmark.lock().clone(), self.trusted.load(SeqCst));
        let count = self.note_count.load(SeqCst) + 1;
        let answer = self.ask(source, BackupNote { count, ..note }).await?;
        if answer.is_some_and(|it| it.count >= count) {
            self.proven.fetch_max(trusted, SeqCst);
            let revision = landmark.revision();
            if revision > trusted.max(self.tried.load(SeqCst)) {
                if source.check_history(&landmark).await? {
                    self.proven.fetch_max(revision, SeqCst);
                    self.trusted.fetch_max(revision, SeqCst);
                }
                self.tried.store(revision, SeqCst);
            }
        }
        Ok(answer)
    }

    /// Returns the shard's answer to a note, or `None` if that shows another history.
    pub async fn ask(&self, source: &Source, note: BackupNote) -> Result<Option<BackupNote>> {
        let (log_id, count) = (self.log_id.load(SeqCst), self.note_count.load(SeqCst));
        let note = source.note_backup(note).await?;
        if log_id != 0 && note.log_id != log_id || note.count < count {
            return Ok(None);
        }
        self.log_id.store(note.log_id, SeqCst);
        self.note_count.fetch_max(note.count, SeqCst);
        Ok(Some(note))
    }
}
