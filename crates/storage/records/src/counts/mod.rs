//! [`Counts`] tell how many records any range has at any revision, without visiting them.
//!
//! Each keeper derives its own from the batches that it applies, so they cost the log and the executor
//! nothing. A checkpoint saves each bucket's present count. After a start the maintainer counts every
//! bucket again, which checks that and brings back its past. A store without saved counts starts
//! with one bucket of which nothing is known, and the same step cuts buckets off that.

mod buckets;
mod counter;
mod fences;
mod inserts;
mod recount;
mod timeline;

use std::any::Any;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use store::{Derived, Error, Head, KEY_WORK, Options, Reader, Snapshot, View};

use crate::erasure::{News, Queue, prefix_end};
use crate::rows::{Counters, Effect, Stamp, Write, open_end};
use buckets::{Buckets, Change, Saved};
pub use counter::Counter;
use inserts::InsertRuns;
use recount::{Recount, recount};

/// Opens what is saved. Anything else is ignored, and counted again.
const FORMAT: u8 = 1;
/// One turn of the maintainer does the work of about this many of the largest buckets.
const BUCKETS_PER_TURN: u64 = 8;
const WRITES_AT_ONCE: usize = 256;
/// A run of inserts is noted once it is this part of the largest bucket.
const INSERT_RUN_DIVISOR: usize = 8;

pub struct Counts {
    state: Mutex<State>,
    turn_work: u64,
}

struct State {
    /// Of the last batch that was followed. None until that is known, and then nothing is counted either.
    revision: Option<i64>,
    buckets: Buckets,
    inserts: InsertRuns,
    /// The buckets from this fence on have not been counted since the start.
    unchecked_from: Option<Bytes>,
    /// The keys whose rows the maintainer is reading.
    recounting: Option<Recounting>,
    /// The next bucket to forget what has been compacted.
    forget_from: Bytes,
    /// Whether the maintainer last found a load under way. Nothing is counted until that ends.
    awaits_load: bool,
    erasures: Queue,
}

struct Recounting {
    from: Bytes,
    to: Option<Bytes>,
    /// Since it began.
    changes: Vec<(Bytes, Change)>,
}

/// For [`Options::derive`].
pub fn derive(options: &Options, saved: &[u8]) -> Arc<dyn Derived> {
    let (revision, inserts, buckets) = parse(saved).unwrap_or_default();
    let state = State {
        revision,
        buckets: Buckets::new(options.counted_rows_max, &buckets),
        inserts: InsertRuns::new(options.counted_rows_max / INSERT_RUN_DIVISOR, inserts),
        unchecked_from: revision.map(|_| Bytes::new()),
        recounting: None,
        forget_from: Bytes::new(),
        awaits_load: false,
        erasures: Queue::default(),
    };
    let turn_work = BUCKETS_PER_TURN * KEY_WORK * options.counted_rows_max as u64;
    Arc::new(Counts { state: Mutex::new(state), turn_work })
}

type Parsed<'a> = (Option<i64>, Vec<(Stamp, Stamp)>, Vec<Saved<'a>>);

fn parse(saved: &[u8]) -> Option<Parsed<'_>> {
    let ((revision, inserts), mut rest) =
        postcard::take_from_bytes(saved.strip_prefix(&[FORMAT])?).ok()?;
    let mut buckets = Vec::<Saved>::new();
    while !rest.is_empty() {
        let bucket;
        (bucket, rest) = postcard::take_from_bytes(rest).ok()?;
        buckets.push(bucket);
    }
    buckets.first()?.0.is_empty().then_some((Some(revision), inserts, buckets))
}

impl Counts {
    pub fn of(view: &impl View) -> Option<&Self> {
        (view.derived()? as &dyn Any).downcast_ref()
    }

    /// The first and the last version of the next long run of inserts that ends at `from` or later.
    pub fn inserts_from(&self, from: Stamp) -> Option<(Stamp, Stamp)> {
        self.state.lock().inserts.from(from).next()
    }

    /// None too if `view` is a transaction in which an erasure has got further than the counts know.
    fn revision(&self, view: &impl View) -> Option<i64> {
        let State { revision, erasures, .. } = *self.state.lock();
        let is_known = || Queue::load(view).is_ok_and(|it| it.edits <= erasures.edits);
        revision.filter(|_| !erasures.is_busy() || is_known())
    }

    /// Counts one bucket or its first part, if any is due. Returns the work that it took.
    fn recount_next(&self, store: &Reader) -> Result<Option<u64>, Error> {
        let mut state = self.state.lock();
        let Some(key) = state.buckets.first_due().or(state.unchecked_from.clone()) else {
            return Ok(None);
        };
        let (from, bucket, to) = state.buckets.around(&key);
        let is_split = bucket.timeline.is_none() || bucket.rows > state.buckets.rows_max();
        let rows_max = state.buckets.rows_max() / if is_split { 2 } else { 1 };
        state.recounting =
            Some(Recounting { from: from.clone(), to: to.clone(), changes: Vec::new() });
        drop(state);

        let snapshot = store.followed_snapshot();
        let is_loading = Counters::load(&snapshot)?.is_loading;
        self.state.lock().awaits_load = is_loading;
        if is_loading {
            self.state.lock().recounting = None;
            return Ok(None);
        }
        let counted = recount(&snapshot, &from, to.as_deref(), rows_max)?;
        let work = counted.work;
        self.state.lock().finish_recount(counted);
        Ok(Some(work))
    }
}

impl Derived for Counts {
    fn follow(&self, writes: &mut dyn Iterator<Item = Head<'_>>) {
        let mut state = self.state.lock();
        let mut revision = None;
        for (number, write) in writes.filter_map(Write::of).enumerate() {
            match write {
                Write::Revision(after) => revision = Some(after),
                Write::Loading => return state.forget_all(),
                Write::Erasure(news) => state.note_erasure(*news),
                Write::Forgotten(key) => state.change(key, Change::RowGone),
                Write::Version { stamp, key, effect } => state.note_version(stamp, key, effect),
            }
            // One batch may delete 200,000 keys, and reads must not wait for all of that.
            if (number + 1).is_multiple_of(WRITES_AT_ONCE) {
                MutexGuard::bump(&mut state);
            }
        }
        state.revision = state.revision.max(revision);
    }

    fn save(&self, checkpoint: &Snapshot) -> Result<Bytes, Error> {
        self.move_stale_fences(&checkpoint.clone().into_reader())?;
        let revision = Counters::load(checkpoint)?.revision;
        let inserts = self.state.lock().inserts.up_to(revision);
        let mut saved = postcard::to_stdvec(&(FORMAT, revision, inserts)).expect("a Vec has room");
        let mut next = Some(Bytes::new());
        while let Some(from) = next {
            let state = self.state.lock();
            next = state.buckets.save(&from, revision, &mut saved);
            MutexGuard::unlock_fair(state);
        }
        Ok(saved.into())
    }

    fn has_work(&self) -> bool {
        let state = self.state.lock();
        !state.awaits_load && (state.buckets.has_work() || state.unchecked_from.is_some())
    }

    fn work(&self, store: &Reader) -> Result<(), Error> {
        let Counters { compacted, swept, .. } = Counters::load(&store.snapshot())?;
        let erasures = Queue::load(&store.snapshot())?;
        {
            let state = &mut *self.state.lock();
            state.note_erasure(News::Queue(erasures));
            state.forget_from = state.buckets.forget_before(compacted, &state.forget_from);
            state.inserts.forget_before(swept);
        }
        self.move_stale_fences(store)?;
        let mut work_left = self.turn_work;
        while work_left > 0
            && let Some(work) = self.recount_next(store)?
        {
            work_left = work_left.saturating_sub(work);
        }
        Ok(())
    }
}

impl State {
    /// A load begins in a store that never had a key, so there is only one bucket.
    fn forget_all(&mut self) {
        self.buckets.replace(Bytes::new(), None, Default::default(), 0);
        (self.revision, self.recounting) = (None, None);
    }

    /// The counts of earlier revisions include records that can no longer be read there.
    fn note_erasure(&mut self, news: News) {
        match news {
            News::Queue(queue) => self.erasures = self.erasures.or_later(queue),
            News::Erasure(erasure) => {
                let end = prefix_end(&erasure.prefix);
                for fence in self.buckets.fences_over(&erasure.prefix, open_end(&end)) {
                    self.change(&fence, Change::VoidBefore(erasure.newest));
                }
            }
        }
    }

    fn note_version(&mut self, stamp: Stamp, key: &[u8], effect: Effect) {
        // Cleaning has moved an old row.
        if Some(stamp.revision) <= self.revision {
            return;
        }
        if self.revision.is_some() {
            self.inserts.note(stamp, effect.gain() > 0);
        }
        if effect != Effect::Overwrite {
            let (gain, adds_row) = (effect.gain(), effect == Effect::Insert);
            self.change(key, Change::Record { revision: stamp.revision, gain, adds_row });
        }
    }

    fn change(&mut self, key: &[u8], change: Change) {
        self.buckets.apply(key, change);
        if let Some(Recounting { from, to, changes }) = &mut self.recounting
            && *key >= **from
            && to.as_ref().is_none_or(|to| *key < **to)
        {
            changes.push((Bytes::copy_from_slice(key), change));
        }
    }

    fn finish_recount(&mut self, Recount { mut bucket, cut, revision, .. }: Recount) {
        // A load may have begun meanwhile.
        let Some(Recounting { from, to, changes }) = self.recounting.take() else { return };
        let mut is_cut_gone = false;
        for (key, change) in changes {
            match change {
                Change::Record { revision: at, .. } if at <= revision => {}
                Change::RowGone if cut.as_ref() == Some(&key) => is_cut_gone = true,
                _ if cut.as_ref().is_none_or(|cut| key < cut) => {
                    bucket.apply(change, self.buckets.rows_max())
                }
                _ => {}
            }
        }
        self.revision = self.revision.max(Some(revision));
        let end = cut.clone().or(to);
        if let Some(unchecked) = &self.unchecked_from
            && *unchecked >= from
            && end.as_ref().is_none_or(|end| unchecked < end)
        {
            self.unchecked_from = end;
        }
        if !self.buckets.replace(from, cut.clone(), bucket, revision) {
            tracing::error!("a count of records was wrong, and has been corrected");
        }
        if let Some(cut) = cut.filter(|_| is_cut_gone) {
            self.buckets.note_gone(&cut);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::buckets::Bucket;
    use super::timeline::Timeline;
    use super::*;

    #[test]
    fn what_is_applied_during_a_split_goes_to_its_own_side_once() {
        let mut state = State {
            revision: Some(5),
            buckets: Buckets::new(100, &[(b"", 10, Some((5, 10)))]),
            inserts: InsertRuns::new(1, Vec::new()),
            unchecked_from: None,
            recounting: Some(Recounting { from: Bytes::new(), to: None, changes: Vec::new() }),
            forget_from: Bytes::new(),
            awaits_load: false,
            erasures: Queue::default(),
        };
        for (revision, key) in [(6, b"a"), (7, b"b"), (8, b"x")] {
            state.note_version(Stamp { revision, change: 0 }, key, Effect::Insert);
        }
        // Its snapshot showed the first of them.
        let bucket = Bucket { rows: 5, timeline: Some(Timeline::new(5, 4, [(6, 1)])) };
        state.finish_recount(Recount { bucket, cut: Some("m".into()), revision: 6, work: 0 });

        let count =
            |range, revision| state.buckets.stretch(range, revision, |_| true).count.unwrap();
        assert_eq!([5, 6, 7, 8].map(|it| count((b"", Some(b"m")), it)), [4, 5, 6, 6]);
        assert_eq!([5, 6, 7, 8].map(|it| count((b"m", None), it)), [6, 6, 6, 7]);
    }
}
