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
mod present;
mod recount;
mod timeline;
mod uncounted;

use std::any::Any;
use std::collections::BTreeMap;
use std::ops::Bound::{Included, Unbounded};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use store::{Derived, Error, Head, KEY_WORK, Options, PARTS_PER_STEP, Reader, Snapshot, View};

use crate::erasure::{News, Queue, prefix_end};
use crate::rows::{Counters, Effect, Stamp, Write, open_end};
use buckets::{Buckets, Change, Saved};
pub use counter::Counter;
use inserts::InsertRuns;
pub use present::present_records;
use recount::{Due, Recount, recount};
pub use uncounted::Uncounted;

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
    /// The ranges whose rows the maintainer is reading, by their starts.
    recounting: BTreeMap<Bytes, Recounting>,
    /// The next bucket to forget what has been compacted.
    forget_from: Bytes,
    /// Whether the maintainer last found a load under way. Nothing is counted until that ends.
    awaits_load: bool,
    erasures: Queue,
}

struct Recounting {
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
        recounting: BTreeMap::new(),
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

    /// Counts some buckets or their first parts, if any is due. Returns the work that it took.
    fn recount_next(&self, store: &Reader) -> Result<Option<u64>, Error> {
        let due = self.state.lock().begin_recounts(store.parts_per_check());
        if due.is_empty() {
            return Ok(None);
        }
        let snapshot = store.followed_snapshot();
        let is_loading = Counters::load(&snapshot)?.is_loading;
        self.state.lock().awaits_load = is_loading;
        if is_loading {
            self.state.lock().recounting.clear();
            return Ok(None);
        }
        let mut work = 0;
        for counted in recount(&snapshot, &due)? {
            work += counted.work;
            let mut state = self.state.lock();
            state.finish_recount(counted);
            MutexGuard::unlock_fair(state);
        }
        Ok(Some(work))
    }
}

impl Derived for Counts {
    fn follow(&self, writes: &mut dyn Iterator<Item = Head<'_>>) {
        let mut state = self.state.lock();
        let (mut revision, mut erasures) = (None, Vec::new());
        for (number, write) in writes.filter_map(Write::of).enumerate() {
            match write {
                Write::Revision(after) => revision = Some(after),
                Write::Loading => return state.forget_all(),
                Write::Erasure(news) => erasures.push(*news),
                Write::Forgotten(key) => state.change(key, Change::RowGone),
                Write::Version { stamp, key, effect } => state.note_version(stamp, key, effect),
            }
            // One batch may delete 200,000 keys, and reads must not wait for all of that.
            if (number + 1).is_multiple_of(WRITES_AT_ONCE) {
                MutexGuard::bump(&mut state);
            }
        }
        // Under one lock with the revision: an erasure voids up to a revision of this very batch.
        erasures.into_iter().for_each(|news| state.note_erasure(news));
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
        self.buckets.replace(vec![Default::default()], None, 0);
        (self.revision, self.recounting) = Default::default();
    }

    /// The counts of earlier revisions include records that can no longer be read there.
    fn note_erasure(&mut self, news: News) {
        match news {
            News::Queue(queue) => self.erasures = self.erasures.or_later(queue),
            News::Erasure(erasure) => {
                let end = prefix_end(&erasure.prefix);
                let fences = self.buckets.fences_over(&erasure.prefix, open_end(&end));
                for fence in Vec::from_iter(fences) {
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
        let mut begun = self.recounting.range_mut::<[u8], _>((Unbounded, Included(key)));
        if let Some((_, Recounting { to, changes })) = begun.next_back()
            && to.as_ref().is_none_or(|to| *key < **to)
        {
            changes.push((Bytes::copy_from_slice(key), change));
        }
    }

    /// Keeps the changes to these keys from now on.
    fn watch(&mut self, from: &Bytes, to: &Option<Bytes>) {
        self.recounting.insert(from.clone(), Recounting { to: to.clone(), changes: Vec::new() });
    }

    /// Those that are due go before the check after a start, which takes `checked` at once.
    fn begin_recounts(&mut self, checked: usize) -> Vec<Due> {
        let mut fences = Vec::from_iter(self.buckets.due().take(PARTS_PER_STEP).cloned());
        if let Some(from) = self.unchecked_from.as_ref().filter(|_| fences.is_empty()) {
            fences.extend(self.buckets.fences_over(from, None).take(checked));
        }
        let begin = |fence: Bytes| {
            let (from, bucket, to) = self.buckets.around(&fence);
            let is_split = bucket.timeline.is_none() || bucket.rows > self.buckets.rows_max();
            let rows_max = self.buckets.rows_max() / if is_split { 2 } else { 1 };
            self.watch(&from, &to);
            Due { from, to, rows_max, is_split }
        };
        fences.into_iter().map(begin).collect()
    }

    fn finish_recount(&mut self, Recount { mut buckets, cut, revision, .. }: Recount) {
        let from = buckets[0].0.clone();
        // A load may have begun meanwhile.
        let Some(Recounting { to, changes }) = self.recounting.remove(&from) else { return };
        for (key, change) in
            changes.iter().filter(|(key, _)| cut.as_ref().is_none_or(|cut| key < cut))
        {
            let own = buckets.partition_point(|(fence, _)| fence <= key) - 1;
            let changed = match *change {
                Change::Record { revision: at, .. } if at <= revision => &mut [],
                Change::VoidBefore(_) => &mut buckets[..],
                _ => &mut buckets[own..=own],
            };
            changed.iter_mut().for_each(|(_, it)| it.apply(*change, self.buckets.rows_max()));
        }
        self.revision = self.revision.max(Some(revision));
        let end = cut.clone().or(to);
        if let Some(unchecked) = &self.unchecked_from
            && *unchecked >= from
            && end.as_ref().is_none_or(|end| unchecked < end)
        {
            self.unchecked_from = end;
        }
        if !self.buckets.replace(buckets, cut, revision) {
            tracing::error!("a count of records was wrong, and has been corrected");
        }
        self.note_gone_fences(&changes);
    }

    /// A new fence may have been made from a row that went meanwhile.
    fn note_gone_fences(&mut self, changes: &[(Bytes, Change)]) {
        for (key, _) in changes.iter().filter(|(_, it)| matches!(it, Change::RowGone)) {
            self.buckets.note_gone(key);
        }
    }
}

#[cfg(test)]
mod tests {
    use prost::Message;

    use super::buckets::Bucket;
    use super::timeline::Timeline;
    use super::*;
    use crate::rows::{Facts, encode};

    /// One bucket of ten records at revision 5, whose rows are being read.
    fn splitting() -> State {
        let mut state = State {
            revision: Some(5),
            buckets: Buckets::new(100, &[(b"", 10, Some((5, 10)))]),
            inserts: InsertRuns::new(1, Vec::new()),
            unchecked_from: None,
            recounting: BTreeMap::new(),
            forget_from: Bytes::new(),
            awaits_load: false,
            erasures: Queue::default(),
        };
        state.watch(&Bytes::new(), &None);
        for (revision, key) in [(6, b"a"), (7, b"b"), (8, b"x"), (9, b"h")] {
            state.note_version(Stamp { revision, change: 0 }, key, Effect::Insert);
        }
        state
    }

    /// Cuts it in three, by a snapshot that showed only the first insert.
    fn finish(state: &mut State) {
        let bucket = |timeline| Bucket { rows: 3, timeline: Some(timeline) };
        let buckets = vec![
            (Bytes::new(), bucket(Timeline::new(5, 1, [(6, 1)]))),
            ("g".into(), bucket(Timeline::new(5, 3, []))),
        ];
        state.finish_recount(Recount { buckets, cut: Some("m".into()), revision: 6, work: 0 });
    }

    fn counts_at(state: &State, revision: i64) -> [Option<i64>; 3] {
        let ranges: [(&[u8], Option<&[u8]>); 3] =
            [(b"", Some(b"g")), (b"g", Some(b"m")), (b"m", None)];
        ranges.map(|range| state.buckets.stretch(range, revision, |_| true).count)
    }

    #[test]
    fn what_is_applied_during_a_split_goes_to_its_own_part_once() {
        let state = &mut splitting();
        finish(state);
        let counts = [5, 6, 7, 8, 9].map(|it| counts_at(state, it).map(Option::unwrap));
        assert_eq!(counts, [[1, 3, 6], [2, 3, 6], [3, 3, 6], [3, 3, 7], [3, 4, 7]]);
    }

    #[test]
    fn an_erasure_during_a_split_voids_the_past_of_every_part() {
        let state = &mut splitting();
        state.change(b"", Change::VoidBefore(8));
        finish(state);
        assert_eq!([7, 8].map(|it| counts_at(state, it)), [[None; 3], [3, 3, 7].map(Some)]);
    }

    /// One batch has many puts at revision 6, and an erasure's delete at 7.
    #[test]
    fn the_maintainer_may_get_its_turn_within_a_batch_that_erases() {
        let saved =
            postcard::to_stdvec(&(FORMAT, 5i64, 0u8, (&b""[..], 0usize, Some((5i64, 0i64)))));
        let options = Options::new(Default::default(), Default::default(), &Default::default());
        let derived = derive(&options, &saved.unwrap());
        let counts: &Counts = (&*derived as &dyn Any).downcast_ref().unwrap();

        let erasure = etcd_proto::Erasure { prefix: "a".into(), newest: 7, ..Default::default() };
        let version = |revision: i64, change: u32, facts: Option<Facts>| {
            let row_key = [&b"v"[..], &revision.to_be_bytes(), &change.to_be_bytes()].concat();
            (row_key, encode(&(format!("a{change}"), facts, 0usize)).to_vec())
        };
        let mut rows = vec![(b"e\0\0\0\0\0\0\0\0".to_vec(), erasure.encode_to_vec())];
        let facts = Facts { create_revision: 6, version: 1, ..Facts::default() };
        rows.extend((0..300).map(|it| version(6, it, Some(facts))).chain([version(7, 0, None)]));
        std::thread::scope(|scope| {
            counts.follow(&mut rows.iter().enumerate().map(|(number, (key, head))| {
                if number == 1 {
                    scope.spawn(|| counts.state.lock().buckets.forget_before(6, b""));
                    // It is then waiting for the lock.
                    std::thread::sleep(std::time::Duration::from_millis(100));
                }
                (&key[..], Some(&head[..]))
            }));
        });
        let timeline = counts.state.lock().buckets.around(b"").1.timeline.clone().unwrap();
        assert_eq!(timeline.plus(1, &Timeline::new(5, 0, [])).count_at(7), Some(299));
    }

    #[test]
    fn a_fence_whose_row_went_during_a_split_is_stale() {
        let state = &mut splitting();
        [b"g", b"k", b"m"].into_iter().for_each(|key| state.change(key, Change::RowGone));
        finish(state);
        assert!(state.buckets.take_stale().into_iter().eq(["g", "m"]));
    }
}
