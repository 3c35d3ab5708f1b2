//! Drops history. The sweep passes over versions in the order they were written, and deletes what
//! each one made obsolete. It follows Compact, and goes further when [`Retention`] says so, which
//! compacts as it goes.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use config::Tuning;
use store::{Error, Footprint, Transaction, View};

use crate::counts::Counts;
use crate::deletion;
use crate::erasure::Queue;
use crate::rows::{Counters, Latest, PEAK, Stamp, Version, decode, encode};
use crate::upcoming::Upcoming;

/// A piece passes twice the versions written since the last one, so the sweep gains on any load,
/// plus this many. At a microsecond each, they hardly delay a batch.
const PIECE_BESIDE_WRITES: usize = 256;
/// Starting a piece searches every layer of the map, which costs as much as ten writes. So under
/// load one waits for this many of them,
const WRITES_BETWEEN_PIECES: usize = 256;
/// unless history has outgrown its budget by this part.
const OVERSHOOT_DIVISOR: u64 = 32;
/// Without writes, pieces come only some thirty times a second. A write may arrive during one.
const PIECE_WHEN_IDLE: usize = 2048;
const PIECE_MAX: usize = 32_768;
/// A jump over inserts starts a new scan, which costs as much as passing this many versions.
const JUMP_VERSIONS: usize = 32;
/// Bounds a piece when keys are long.
const PIECE_KEY_BYTES_MAX: usize = 4 << 20;
/// By default the live bytes may exceed the present records' peak by this part of it. At the peak,
/// history may thus take a quarter of them.
const PEAK_DIVISOR: u64 = 3;
/// The peak is stored again once it has grown by this part.
const PEAK_STEP_DIVISOR: u64 = 64;

/// How much history is kept if no client compacts it sooner.
#[derive(Clone, Copy, Debug)]
pub struct Retention {
    /// For how long a revision stays readable after the next one is written.
    pub age: Duration,
    /// The most that overwritten and deleted records may take.
    pub bytes: u64,
    /// Whether they may take a part of the live bytes instead, once that is more.
    pub grows: bool,
}

impl Retention {
    /// Keeps all that either keeps.
    pub fn or(self, other: Self) -> Self {
        let (age, bytes) = (self.age.max(other.age), self.bytes.max(other.bytes));
        Self { age, bytes, grows: self.grows || other.grows }
    }

    /// The least that history may take beside so many bytes of current records.
    pub fn room(&self, present_bytes: u64) -> u64 {
        self.bytes.max(if self.grows { present_bytes / PEAK_DIVISOR } else { 0 })
    }

    /// What it comes to in this store. A delete takes no new room, so history may also fill what the
    /// records took at their peak.
    pub(crate) fn at(self, tx: &mut Transaction) -> Result<Self, Error> {
        let live_bytes = tx.live_bytes();
        if !self.grows || live_bytes + live_bytes / PEAK_DIVISOR <= self.bytes {
            return Ok(self);
        }
        let present_bytes = live_bytes.saturating_sub(Counters::before_batch(tx)?.history_bytes);
        let stored: u64 = tx.get(PEAK)?.map_or(Ok(0), |row| decode(&row))?;
        if present_bytes > stored + stored / PEAK_STEP_DIVISOR {
            tx.put(PEAK, &encode(&present_bytes), Default::default());
        }
        let peak_bytes = stored.max(present_bytes);
        let deleted_bytes = peak_bytes - present_bytes;
        // A delete's own version repeats its key, and is smaller than the header that it ends.
        let deletes_bytes = deleted_bytes.min(tx.header_bytes() / 2);
        let allowed_bytes = peak_bytes / PEAK_DIVISOR + deleted_bytes + deletes_bytes;
        Ok(Self { bytes: self.bytes.max(allowed_bytes), ..self })
    }
}

impl From<&Tuning> for Retention {
    fn from(tuning: &Tuning) -> Self {
        let bytes = tuning.history_bytes.unwrap_or(config::HISTORY_BYTES_MIN);
        Self { age: tuning.history_age, bytes, grows: tuning.history_bytes.is_none() }
    }
}

/// Sizes the sweep's pieces by the versions that this keeper has lately written.
#[derive(Default)]
pub struct Pace {
    since_offer: AtomicUsize,
    since_piece: AtomicUsize,
}

impl Pace {
    pub fn count(&self, versions: usize) {
        self.since_offer.fetch_add(versions, Relaxed);
    }

    pub fn next_piece(&self, history_bytes: u64, retention: Retention) -> Option<usize> {
        let overshoot_bytes = history_bytes.saturating_sub(retention.bytes);
        let may_wait = overshoot_bytes <= retention.bytes / OVERSHOOT_DIVISOR;
        let fresh = self.since_offer.swap(0, Relaxed);
        let owed = fresh + self.since_piece.swap(0, Relaxed);
        if fresh == 0 {
            Some(PIECE_WHEN_IDLE)
        } else if may_wait && owed < WRITES_BETWEEN_PIECES {
            self.since_piece.store(owed, Relaxed);
            None
        } else {
            Some(PIECE_MAX.min(PIECE_BESIDE_WRITES + 2 * owed))
        }
    }
}

/// Passes at most `piece` versions, and writes nothing if nothing is due.
pub fn sweep(
    tx: &mut Transaction,
    retention: Retention,
    date_seconds: u64,
    piece: usize,
    upcoming: &Upcoming,
) -> Result<(), Error> {
    let mut counters = Counters::load(tx)?;
    let swept_before = counters.swept.revision;
    let wanted_bytes = counters.history_bytes.saturating_sub(tx.unwanted_history_bytes());
    let bytes_max = retention.bytes.min(wanted_bytes);
    let expiry = Duration::from_secs(date_seconds).saturating_sub(retention.age).as_secs();
    // Watchers read the log, so every version must get there before it is deleted.
    let logged = Counters::before_batch(tx)?.revision;

    let known = upcoming.for_piece(counters.swept, Queue::load(tx)?.edits);
    let mut passed = Vec::new();
    let (mut key_bytes, mut left) = (0, piece);
    let is_due = |counters: &Counters, stamp: Stamp, version: &Version| {
        stamp.revision <= logged
            && (stamp.revision <= counters.compacted
                || counters.history_bytes > bytes_max
                || version.written_at_seconds < expiry)
    };
    let mut inserts = Counts::of(tx).and_then(|counts| counts.inserts_from(counters.swept));
    let before_batch = tx.before_batch();
    let mut versions = known.scan(&before_batch, counters.swept);
    while left > 0
        && key_bytes <= PIECE_KEY_BYTES_MAX
        && let Some(mut found) = versions.next().transpose()?
        && is_due(&counters, found.0, &found.2)
    {
        left -= 1;
        // Inserts make nothing obsolete, so a run of them is passed at once if its last one is due.
        if let Some((_, last)) = inserts.take_if(|(first, _)| *first <= found.0) {
            // An erasure may have taken whole runs, and then this one may lie behind.
            let mut rest = known.scan(&before_batch, last.max(found.0));
            if let Some(landing) = rest.next().transpose()?
                && landing.0 == last
                && is_due(&counters, last, &landing.2)
            {
                (found, versions) = (landing, rest);
            }
            inserts = Counts::of(tx).and_then(|counts| counts.inserts_from(last.next()));
            left = left.saturating_sub(JUMP_VERSIONS);
        }
        let (stamp, footprint, version) = found;
        counters.compacted = counters.compacted.max(stamp.revision);
        counters.swept = stamp.next();
        counters.history_bytes -= version.obsoleted_bytes();
        key_bytes += version.key.len();
        passed.push((stamp, footprint, version));
    }
    drop(versions);
    if passed.is_empty() {
        return Ok(());
    }
    let deletes = passed.iter().filter(|(.., version)| version.facts.is_none());
    Latest::prefetch(tx, deletes.map(|(.., version)| &version.key))?;
    for (stamp, footprint, version) in &passed {
        delete_obsolete(tx, *stamp, *footprint, version)?;
    }
    deletion::forget(tx, swept_before + 1..=counters.swept.revision)?;
    counters.save(tx);
    Ok(())
}

/// A version makes the one before it obsolete. A delete leaves no trace of itself either.
fn delete_obsolete(
    tx: &mut Transaction,
    stamp: Stamp,
    footprint: Footprint,
    version: &Version,
) -> Result<(), Error> {
    let follows_delete = version.facts.is_some_and(|facts| facts.version == 1);
    if let Some(previous) = version.earlier.newest().filter(|_| !follows_delete) {
        Version::delete(tx, previous, version.replaced);
    }
    if version.facts.is_none() {
        Version::delete(tx, stamp, footprint);
        let latest = Latest::load(tx, &version.key)?;
        if let Some(latest) = latest.filter(|latest| latest.trail.newest() == Some(stamp)) {
            latest.delete(tx, &version.key);
        }
    }
    Ok(())
}
