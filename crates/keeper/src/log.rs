//! The keeper's [`Log`]: the store, and the entries that have not reached it yet.
//!
//! ```text
//!   trim          applied       committed        end
//!    │── store ─────│── backlog ───│── in flight ──│
//! ```
//!
//! Only a leader has entries in flight, and they never touch its disk. So the store holds nothing
//! that could be taken back, and a standby needs no rule for truncating.

use std::collections::VecDeque;
use std::time::Duration;

use dealing::Entry;
use paxos::{Chain, Slot};
use store::{Applier, Flusher, Reader, Snapshot};

use crate::job::{Finished, Lane, LogResult};
use crate::messages::{MESSAGE_BYTES, fill};
use crate::outbox::Outbox;

/// Applying pauses while the disk is this far behind: most of a second at peak.
const UNWRITTEN_BYTES_MAX: u64 = 256 << 20;
/// How often the flusher is told the time, by which it scrubs and checks for free space.
const FLUSHER_TICK: Duration = Duration::from_millis(100);
/// No client waits for the flusher, and a sync costs as much as writing 100 KB. So entries gather.
const FLUSHER_GATHERING: Duration = Duration::from_millis(20);
const FLUSHER_GATHERING_BYTES: u64 = 1 << 20;
/// What an entry costs besides its batch.
pub(crate) const ENTRY_BYTES: usize = 128;

pub(crate) struct Log {
    reader: Reader,
    /// None while a job has it.
    applier: Option<Applier>,
    flusher: Option<Flusher>,
    ticked_at: Duration,
    written_at: Duration,
    /// Someone waits for the entries below this to be synced.
    awaited: Slot,
    applied: Slot,
    /// When the backlog last shrank, or was empty.
    applied_at: Duration,
    committed: Chain,
    /// The backlog, then the entries in flight.
    tail: VecDeque<Entry>,
    tail_bytes: usize,
    backlog_bytes: usize,
    /// All that was committed since this keeper started, which measures the live load.
    committed_bytes: u64,
}

/// Some consecutive entries, which may have to be read from disk.
pub(crate) enum Excerpt {
    InMemory(Vec<Entry>),
    Stored { snapshot: Snapshot, first: Slot },
}

impl Log {
    pub fn new((applier, flusher, reader): (Applier, Flusher, Reader), now: Duration) -> Self {
        let committed = reader.chain();
        Self {
            reader,
            applier: Some(applier),
            flusher: Some(flusher),
            ticked_at: now,
            written_at: now,
            awaited: Slot(0),
            applied: committed.end(),
            applied_at: now,
            committed,
            tail: VecDeque::new(),
            tail_bytes: 0,
            backlog_bytes: 0,
            committed_bytes: 0,
        }
    }

    pub fn reader(&self) -> &Reader {
        &self.reader
    }

    pub fn applied(&self) -> Slot {
        self.applied
    }

    pub fn committed(&self) -> &Chain {
        &self.committed
    }

    pub fn committed_bytes(&self) -> u64 {
        self.committed_bytes
    }

    pub fn end(&self) -> Slot {
        self.applied + self.tail.len() as u64
    }

    pub fn tail_bytes(&self) -> usize {
        self.tail_bytes
    }

    pub fn backlog_bytes(&self) -> usize {
        self.backlog_bytes
    }

    /// Whether replaying up to the end yields the whole state. See [`Reader::is_whole`].
    pub fn is_whole(&self) -> bool {
        self.reader.is_whole() || self.trim_in_tail() >= Some(self.committed.start())
    }

    /// The latest trim point that a batch vouches for, committed or not. The log must be whole.
    pub fn sealed_trim(&self) -> Slot {
        self.trim_in_tail().unwrap_or_default().max(self.committed.start())
    }

    fn trim_in_tail(&self) -> Option<Slot> {
        self.tail.iter().rev().find_map(store::trim_point)
    }

    /// How long the store has taken nothing from the backlog.
    pub fn jammed_for(&self, now: Duration) -> Duration {
        now - self.applied_at
    }

    pub fn append(&mut self, entry: Entry) {
        assert_eq!(entry.tag.slot, self.end());
        self.tail_bytes += weight(&entry);
        self.tail.push_back(entry);
    }

    pub fn commit(&mut self, end: Slot) {
        while self.committed.end() < end {
            let entry = &self.tail[(self.committed.end() - self.applied) as usize];
            self.committed.push(&entry.tag);
            self.backlog_bytes += weight(entry);
            self.committed_bytes += weight(entry) as u64;
        }
    }

    /// Drops the entries from `from` on, which must not lie below the commit point.
    pub fn truncate(&mut self, from: Slot) {
        assert!(from >= self.committed.end(), "slot {from} is committed");
        let dropped = self.tail.drain((from.min(self.end()) - self.applied) as usize..);
        self.tail_bytes -= dropped.map(|entry| weight(&entry)).sum::<usize>();
    }

    /// Every entry of the present log below this slot is on this keeper's disk.
    #[allow(dead_code)]
    pub fn synced(&self) -> Slot {
        self.reader.synced()
    }

    /// Someone waits for the entries below `end` to be synced, so they do not gather.
    #[allow(dead_code)]
    pub fn sync_soon(&mut self, end: Slot) {
        self.awaited = self.awaited.max(end);
    }

    /// The entries from the commit point to the end.
    #[allow(dead_code)]
    pub fn uncommitted(&self) -> std::collections::vec_deque::Iter<'_, Entry> {
        self.tail.range((self.committed.end() - self.applied) as usize..)
    }

    /// About a message's worth of entries from `first` on, all below `end`, which must not lie
    /// below the commit point.
    pub fn excerpt(&self, first: Slot, end: Slot) -> Excerpt {
        if first < self.applied {
            return Excerpt::Stored { snapshot: self.reader.snapshot(), first };
        }
        Excerpt::of(self.tail.range((first - self.applied) as usize..(end - self.applied) as usize))
    }

    pub fn poll(&mut self, now: Duration, out: &mut Outbox) {
        if self.applied == self.committed.end() {
            self.applied_at = now;
        } else if self.reader.usage().unwritten_bytes < UNWRITTEN_BYTES_MAX
            && let Some(mut applier) = self.applier.take()
        {
            let (reader, backlog) =
                (self.reader.clone(), self.excerpt(self.applied, self.committed.end()));
            out.run(Lane::Applier, move || {
                applier.apply(backlog.load()?)?;
                Ok(Finished::Log(LogResult::Applied { applier, chain: reader.chain() }))
            });
        }
        if let Some(flusher) = &mut self.flusher
            && now - self.ticked_at >= FLUSHER_TICK
        {
            flusher.tick(now - std::mem::replace(&mut self.ticked_at, now));
        }
        if self.flusher.as_ref().is_some_and(Flusher::has_work)
            && (self.reader.usage().unwritten_bytes >= FLUSHER_GATHERING_BYTES
                || self.awaited.min(self.applied) > self.reader.synced()
                || out.is_due(self.written_at + FLUSHER_GATHERING, now))
            && let Some(mut flusher) = self.flusher.take()
        {
            self.written_at = now;
            out.run(Lane::Flusher, move || {
                flusher.work()?;
                Ok(Finished::Log(LogResult::Written(flusher)))
            });
        }
    }

    pub fn finish(&mut self, finished: LogResult, now: Duration) {
        match finished {
            LogResult::Applied { applier, chain } => {
                let applied = self.tail.drain(..(chain.end() - self.applied) as usize);
                let bytes: usize = applied.map(|entry| weight(&entry)).sum();
                self.tail_bytes -= bytes;
                self.backlog_bytes -= bytes;
                (self.applied, self.applied_at) = (chain.end(), now);
                self.committed.trim(chain.start());
                self.applier = Some(applier);
            }
            LogResult::Written(flusher) => self.flusher = Some(flusher),
        }
    }
}

impl Excerpt {
    /// About a message's worth of the first of `entries`.
    pub fn of<'a>(entries: impl Iterator<Item = &'a Entry> + Clone) -> Self {
        let count = fill(entries.clone().map(weight), MESSAGE_BYTES);
        Self::InMemory(entries.take(count).cloned().collect())
    }

    /// Gives nothing if the entries have been trimmed.
    pub fn load(self) -> Result<Vec<Entry>, store::Error> {
        match self {
            Self::InMemory(entries) => Ok(entries),
            Self::Stored { snapshot, first } => match snapshot.entries(first, MESSAGE_BYTES) {
                Err(store::Error::Trimmed) => Ok(Vec::new()),
                entries => entries,
            },
        }
    }
}

pub(crate) fn weight(entry: &Entry) -> usize {
    entry.batch.len() + ENTRY_BYTES
}
