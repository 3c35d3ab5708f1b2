//! The [`Collector`] is an acceptor's garbage collection. It takes in the leader's releases, and
//! compacts the files of fragments at its own pace.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use paxos::messages::Release;
use paxos::{Address, Addresses, Slot};
use values::Compactor;

use crate::{Result, ShareReader};

/// One too many is lost, like any message. The leader says the same again later.
const QUEUED_MAX: usize = 64;

/// How long its thread rests when it has nothing to do, and when a compaction is ahead of its pace.
const IDLE_PAUSE: Duration = Duration::from_millis(100);
const PACED_PAUSE: Duration = Duration::from_millis(8);

/// How often a writer that is held back looks again.
const WRITER_PAUSE: Duration = Duration::from_millis(1);

#[derive(Clone)]
pub struct Collector(Arc<Shared>);

struct Shared {
    share_reader: ShareReader,
    queue: Mutex<VecDeque<Queued>>,
    has_release: Condvar,
    has_thread: AtomicBool,
    /// With the garbage that the leader allows.
    compactor: Mutex<(Compactor, u64)>,
}

/// A release, with the acceptor's gap, the end of its log and its count of bytes when that came.
struct Queued {
    release: Release,
    gap: Range<Slot>,
    end: Slot,
    appended_bytes: u64,
}

impl Collector {
    pub(crate) fn new(share_reader: ShareReader) -> Self {
        let compactor = Mutex::new((share_reader.fragments.compactor(), u64::MAX));
        let (queue, has_release, has_thread) = Default::default();
        Self(Arc::new(Shared { share_reader, queue, has_release, has_thread, compactor }))
    }

    pub(crate) fn enqueue(
        &self,
        release: Release,
        gap: Range<Slot>,
        end: Slot,
        appended_bytes: u64,
    ) {
        let mut queue = self.0.queue.lock();
        if queue.len() < QUEUED_MAX {
            queue.push_back(Queued { release, gap, end, appended_bytes });
            self.0.has_release.notify_one();
        }
    }

    /// The fragments from this slot on have been dropped on purpose, so no waiting release misses them.
    pub(crate) fn note_truncation(&self, from: Slot) {
        self.0.queue.lock().iter_mut().for_each(|queued| queued.end = queued.end.min(from));
    }

    /// Holds the writer back while it [is behind](Self::is_behind). The writer does the work itself
    /// only where nobody [runs](Self::run) the collector, as in the simulator.
    pub(crate) fn hold_writer(&self, appended_bytes: u64) -> Result<()> {
        while self.is_behind(appended_bytes) {
            if self.0.has_thread.load(Relaxed) {
                std::thread::sleep(WRITER_PAUSE);
            } else if !self.step()? {
                break;
            }
        }
        Ok(())
    }

    /// Works on the caller's thread, by the real clock.
    pub(crate) fn run(&self, is_stopped: impl Fn() -> bool) -> Result<()> {
        let Shared { queue, has_release, has_thread, compactor, .. } = &*self.0;
        let (mut ticked_at, mut has_worked) = (Instant::now(), Ok(true));
        has_thread.store(true, Relaxed);
        while let Ok(goes_on) = has_worked
            && !is_stopped()
        {
            if !goes_on {
                let pause = if compactor.lock().0.is_running() { PACED_PAUSE } else { IDLE_PAUSE };
                has_release.wait_while_for(&mut queue.lock(), |queue| queue.is_empty(), pause);
            }
            let now = Instant::now();
            self.tick(now - std::mem::replace(&mut ticked_at, now));
            has_worked = self.step();
        }
        has_thread.store(false, Relaxed);
        has_worked.map(drop)
    }

    /// See [`Compactor::tick`].
    pub fn tick(&self, elapsed: Duration) {
        self.0.compactor.lock().0.tick(elapsed);
    }

    /// Whether the writer should wait: the compactor is far behind, or a release from before
    /// `appended_bytes` is still queued. Until that is read, the compactor cannot know how far.
    fn is_behind(&self, appended_bytes: u64) -> bool {
        self.0.queue.lock().front().is_some_and(|it| it.appended_bytes < appended_bytes)
            || self.0.share_reader.fragments.must_wait_for_compaction()
    }

    /// Does a few milliseconds' work, and returns whether there was any.
    pub fn step(&self) -> Result<bool> {
        let Shared { share_reader, queue, compactor, .. } = &*self.0;
        let (compactor, allowed) = &mut *compactor.lock();
        let queued = queue.lock().pop_front();
        let has_news = queued.is_some();
        if let Some(Queued { release, gap, end, .. }) = queued {
            let Release { range, live, garbage_bytes_max, .. } = release;
            let live = Addresses::within(&live, &range);
            let mut absent = compactor.release(range.clone(), &live)?;
            absent.retain(|it| it.slot < end && !gap.contains(&it.slot));
            share_reader.note_incomplete(runs(&absent, &live));
            *allowed = garbage_bytes_max;
        }
        compactor.allow_garbage(if share_reader.health().low_on_space { 0 } else { *allowed });
        let has_work = has_news || compactor.has_work();
        compactor.step()?;
        Ok(has_work)
    }
}

/// The slots of `absent`, joined wherever nothing else of `live` lies between them. The leader repairs
/// one range in a round, and a lost file of survivors may have each of its values in another slot.
fn runs(absent: &[Address], live: &[Address]) -> impl Iterator<Item = Range<Slot>> {
    let are_neighbours = |a: &Address, b: &Address| live[live.partition_point(|it| it <= a)] == *b;
    absent.chunk_by(are_neighbours).map(|run| run[0].slot..run[run.len() - 1].slot + 1)
}
