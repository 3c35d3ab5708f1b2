//! Carries out erasures, a bounded step with each batch.
//!
//! 1. The records are deleted as a client would, so that watchers hear of it.
//! 2. A second later the keys are forgotten, which cuts every reader off from their versions, and
//!    the versions are removed. Whatever has been written under the prefix meanwhile goes too.
//! 3. A pass over the headers takes them off the disks. Those that end during one share the next.

use std::time::{Duration, UNIX_EPOCH};

use bytes::Bytes;
use etcd_proto::Erasure;
use serde::{Deserialize, Serialize};
use store::{Error, Pass, Transaction, View};

use super::{Queue, load, prefix_end, save};
use crate::rows::{Counters, Latest, Stamp, Version, decode, encode, inconsistent};
use crate::write::Writing;
use crate::{Failure, deletion};

const CURSORS: &[u8] = b"ew";

/// A few milliseconds' work.
const STEP_ROWS: usize = 1024;
/// So that a step fits on a nearly full disk.
const STEP_KEY_BYTES: usize = 32 << 10;
/// A watcher that lags by more than this is cancelled, and must list its keys again.
const WATCHERS_GRACE_MS: u64 = 1000;
/// An acceptor purges trimmed shares once the trim point has rested for 10 s.
const PASS_INTERVAL_MS: u64 = 20_000;

#[derive(Default, Serialize, Deserialize)]
struct Cursors {
    /// Where each phase goes on. None is the start of its prefix.
    deleting: Option<Bytes>,
    forgetting: Option<Bytes>,
    /// The newest version that is left of each forgotten key.
    orphans: Vec<Stamp>,
    /// The revision at which no key was left, once that is so.
    emptied_at: Option<i64>,
}

struct Step<'a> {
    tx: &'a mut Transaction,
    queue: &'a mut Queue,
    cursors: Cursors,
    now_ms: u64,
    history_age: Duration,
}

/// It must come last in a batch, since the sweep reads the versions as they were before the batch.
pub fn housekeep(tx: &mut Transaction, history_age: Duration) -> Result<(), Error> {
    let before = Queue::load(tx)?;
    if before.passed == before.begun || Counters::load(tx)?.is_loading {
        return Ok(());
    }
    let mut queue = before;
    let now_ms = tx.now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
    if queue.is_busy() {
        let cursors = tx.get(CURSORS)?.map_or(Ok(Cursors::default()), |row| decode(&row))?;
        Step { tx, queue: &mut queue, cursors, now_ms, history_age }.take()?;
    }
    let has_rested = now_ms.abs_diff(queue.pass_ms) >= PASS_INTERVAL_MS;
    if queue.passed < queue.done && has_rested && !tx.is_passing() {
        tx.begin_pass(Pass::Headers);
        (queue.passed, queue.pass_ms) = (queue.done, now_ms);
    }
    if queue != before {
        queue.save(tx);
    }
    Ok(())
}

impl Step<'_> {
    fn take(mut self) -> Result<(), Error> {
        if self.queue.deleted < self.queue.begun {
            self.delete_some(load(self.tx, self.queue.deleted)?)?;
        }
        let oldest = load(self.tx, self.queue.done)?;
        let has_waited = self.now_ms.abs_diff(oldest.time_ms) >= WATCHERS_GRACE_MS;
        if self.queue.done < self.queue.deleted && has_waited {
            self.forget_some(oldest)?;
        }
        Ok(())
    }

    fn delete_some(&mut self, mut erasure: Erasure) -> Result<(), Error> {
        let (from, keys) = (self.cursors.deleting.take(), &mut Vec::new());
        self.cursors.deleting = self.delete_from(from, &mut erasure, keys)?;
        self.queue.deleted += u64::from(self.cursors.deleting.is_none());
        self.save(&Erasure { time_ms: self.now_ms, ..erasure });
        Ok(())
    }

    /// Versions are removed in a later batch than their key, since watchers and counts must have
    /// seen each in the log.
    fn forget_some(&mut self, mut erasure: Erasure) -> Result<(), Error> {
        if self.cursors.orphans.is_empty() && self.cursors.emptied_at.is_none() {
            self.forget_keys(&mut erasure)?;
        } else {
            self.remove_orphans(&mut erasure)?;
        }
        let is_done = self.cursors.orphans.is_empty();
        if let Some(revision) = self.cursors.emptied_at.filter(|_| is_done)
            && deletion::blur_bounds(self.tx, &erasure.prefix, revision)?
        {
            self.cursors.emptied_at = None;
            (erasure.revision, erasure.slot) = (revision, self.tx.slot().0);
            self.queue.done += 1;
        }
        self.queue.edits += 1;
        self.queue.newest = self.queue.newest.max(erasure.newest);
        self.save(&erasure);
        Ok(())
    }

    /// It goes round until one step takes all that is left, since a leader of 0.2.0 lets clients write
    /// behind the cursor.
    fn forget_keys(&mut self, erasure: &mut Erasure) -> Result<(), Error> {
        let (from, mut keys) = (self.cursors.forgetting.take(), Vec::new());
        let is_first = from.is_none();
        self.cursors.forgetting = self.delete_from(from, erasure, &mut keys)?;
        for key in keys {
            let latest = Latest::load(self.tx, &key)?.ok_or_else(inconsistent)?;
            let newest = latest.trail.newest().ok_or_else(inconsistent)?;
            latest.delete(self.tx, &key);
            self.cursors.orphans.push(newest);
            erasure.newest = erasure.newest.max(newest.revision);
        }
        if is_first && self.cursors.forgetting.is_none() {
            self.cursors.emptied_at = Some(Counters::load(self.tx)?.revision);
        }
        Ok(())
    }

    /// Newest first, so that each version which the sweep passes still has the one that it replaced.
    fn remove_orphans(&mut self, erasure: &mut Erasure) -> Result<(), Error> {
        let mut counters = Counters::load(self.tx)?;
        for _ in 0..2 * STEP_ROWS {
            let Some(stamp) = self.cursors.orphans.pop() else { break };
            let Some(version) = Version::take(self.tx, stamp)? else { continue };
            self.cursors.orphans.extend(version.earlier.newest());
            if stamp >= counters.swept {
                counters.history_bytes -= version.obsoleted_bytes();
            }
            if let Some(facts) = version.facts {
                erasure.versions += 1;
                erasure.oldest = erasure.oldest.min(facts.create_revision);
            }
        }
        counters.save(self.tx);
        Ok(())
    }

    /// Adds the next keys to `keys`, and deletes those that have a record. Returns the one after them.
    fn delete_from(
        &mut self,
        from: Option<Bytes>,
        erasure: &mut Erasure,
        keys: &mut Vec<Bytes>,
    ) -> Result<Option<Bytes>, Error> {
        let (from, end) = (from.unwrap_or(erasure.prefix.clone()), prefix_end(&erasure.prefix));
        let (mut records, mut key_bytes, mut next) = (Vec::new(), 0, None);
        for found in Latest::scan(self.tx, &from, &end) {
            let (key, latest) = found?;
            if keys.len() == STEP_ROWS || key_bytes >= STEP_KEY_BYTES {
                next = Some(key);
                break;
            }
            key_bytes += key.len();
            keys.push(key.clone());
            records.extend(latest.facts.is_some().then_some((key, latest)));
        }
        erasure.records += records.len() as u64;
        let deleted = Writing::begin(self.tx, 0, self.history_age).and_then(|mut writing| {
            for (key, latest) in records {
                writing.add_version(key, latest, None, Bytes::new().into())?;
            }
            Ok(writing.finish())
        });
        deleted.map(|_| next).map_err(Failure::into_fault)
    }

    fn save(&mut self, erasure: &Erasure) {
        save(erasure, self.tx);
        match self.queue.is_busy() {
            true => self.tx.put(CURSORS, &encode(&self.cursors), Bytes::new()),
            false => self.tx.delete(CURSORS),
        }
    }
}
