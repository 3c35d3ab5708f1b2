//! The keeper's [`Log`]: the store, and the entries that it has not applied yet.
//!
//! ```text
//!   trim          applied       committed          end
//!    │── the map ───│── backlog ───│── uncommitted ──│
//! ```
//!
//! Every entry goes to the disk as it is appended, so [`Log::synced`] may lie anywhere on this line.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use dealing::Entry;
use paxos::{Chain, DealingId, Slot, Tag};
use store::{
    Appender, Applier, Compaction, Flusher, Maintainer, Reader, Snapshot, StateMachine, Store,
    Wanted,
};

use crate::job::{Finished, Lane, LogResult};
use crate::messages::{MESSAGE_BYTES, Position, fill};
use crate::outbox::Outbox;

/// Applying pauses while the disk is this far behind: most of a second at peak.
const UNWRITTEN_BYTES_MAX: u64 = 256 << 20;
/// How often the maintainer is told the time, by which it scrubs and checks for free space.
const MAINTAINER_TICK: Duration = Duration::from_millis(100);
/// A sync costs as much as writing 100 KB, so entries gather unless someone waits for them.
const FLUSHER_GATHERING: Duration = Duration::from_millis(20);
const FLUSHER_GATHERING_BYTES: u64 = 1 << 20;
/// What an entry costs besides its batch.
pub(crate) const ENTRY_BYTES: usize = 128;

pub(crate) struct Log {
    reader: Reader,
    appender: Appender,
    /// Each of these is None while a job has it.
    applier: Option<Applier>,
    flusher: Option<Flusher>,
    maintainer: Option<Box<Maintainer>>,
    /// Between two steps, or waiting for the maintainer to take it back.
    compaction: Option<Box<Compaction>>,
    ticked_at: Duration,
    written_at: Duration,
    /// The entries below this have gathered once. A write may take only a part of them.
    gathered: Slot,
    /// Someone waits for the entries below this to be synced.
    awaited: Slot,
    applied: Slot,
    /// When the backlog last shrank, or was empty.
    applied_at: Duration,
    committed: Chain,
    /// The backlog, then the uncommitted entries.
    tail: VecDeque<Entry>,
    tail_bytes: usize,
    backlog_bytes: usize,
    /// All that was committed since this keeper started, which measures the live load.
    committed_bytes: u64,
    is_learner: bool,
}

/// Some consecutive entries, which may have to be read from disk.
pub(crate) enum Excerpt {
    InMemory(Vec<Entry>),
    Stored { snapshot: Snapshot, first: Slot, bytes_max: usize },
}

impl Log {
    /// The log ends with the uncommitted entries that the store found on its disk.
    pub fn new(store: Store, now: Duration) -> Self {
        let Store { appender, applier, flusher, maintainer, reader } = store;
        let (committed, tail) = (reader.chain(), VecDeque::from(appender.uncommitted()));
        Self {
            reader,
            appender,
            maintainer: Some(Box::new(maintainer)),
            compaction: None,
            applier: Some(applier),
            flusher: Some(flusher),
            ticked_at: now,
            written_at: now,
            gathered: Slot(0),
            awaited: Slot(0),
            applied: committed.end(),
            applied_at: now,
            committed,
            tail_bytes: tail.iter().map(weight).sum(),
            tail,
            backlog_bytes: 0,
            committed_bytes: 0,
            is_learner: false,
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

    pub fn uncommitted_bytes(&self) -> usize {
        self.tail_bytes - self.backlog_bytes
    }

    pub fn backlog_bytes(&self) -> usize {
        self.backlog_bytes
    }

    /// Whether a standby should take in more entries.
    pub fn has_room(&self, window_bytes: usize) -> bool {
        self.backlog_bytes < window_bytes
            && !self.is_at_bound()
            && self.has_space_for(MESSAGE_BYTES)
    }

    /// Whether more entries or values would take the folder past its bound, until cleaning catches up.
    pub fn is_at_bound(&self) -> bool {
        self.reader.must_wait_for_compaction(self.backlog_bytes)
    }

    /// Whether the disk should be given so many more bytes of entries or values.
    pub fn has_space_for(&self, bytes: usize) -> bool {
        !self.reader.is_full() && (!self.is_learner || self.reader.ample_bytes() > bytes as u64)
    }

    /// A learner leaves the disk's reserve, and a margin, to the machine's other shards.
    pub fn set_learner(&mut self, is_learner: bool) {
        self.is_learner = is_learner;
    }

    /// Whether replaying up to `end` yields every row. See [`Reader::has_all_rows`].
    pub fn has_all_rows(&self, end: Slot) -> bool {
        let mut newest_first = self.tail.range(..(end - self.applied) as usize).rev();
        self.reader.has_all_rows()
            || newest_first.find_map(store::trim_point) >= Some(self.committed.start())
    }

    /// The slot after the unapplied entry below `end` that moved the trim point to `trim`, or else 0. A trim
    /// point is passed on only once that entry is committed. Knowing so lets a leader apply it, and
    /// then give values to acceptors that cannot vote without them.
    pub fn end_of_trimming(&self, trim: Slot, end: Slot) -> Slot {
        let is_applied = self.reader.has_all_rows() && self.committed.start() >= trim;
        let has_trimmed = |entry: &&Entry| store::trim_point(entry) >= Some(trim);
        let setter = self
            .tail
            .range(..(end - self.applied) as usize)
            .find(has_trimmed)
            .filter(|_| !is_applied);
        setter.map_or(Slot(0), |entry| entry.tag.slot + 1)
    }

    /// How long the store has taken nothing from the backlog.
    pub fn jammed_for(&self, now: Duration) -> Duration {
        now - self.applied_at
    }

    pub fn append(&mut self, entry: Entry) {
        assert_eq!(entry.tag.slot, self.end());
        self.tail_bytes += weight(&entry);
        self.appender.append(entry.clone());
        self.tail.push_back(entry);
    }

    pub fn commit(&mut self, end: Slot) {
        if end > self.committed.end() {
            self.appender.commit(end);
        }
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
        self.appender.truncate(from);
        (self.awaited, self.gathered) = (self.awaited.min(from), self.gathered.min(from));
        let dropped = self.tail.drain((from.min(self.end()) - self.applied) as usize..);
        self.tail_bytes -= dropped.map(|entry| weight(&entry)).sum::<usize>();
    }

    /// Every entry of the present log below this slot is on this keeper's disk.
    pub fn synced(&self) -> Slot {
        self.appender.synced()
    }

    /// Someone waits for the entries below `end` to be synced, so they do not gather.
    pub fn sync_soon(&mut self, end: Slot) {
        self.awaited = self.awaited.max(end);
    }

    /// The committed entries from `first` on, which must not have been applied.
    pub fn backlog_from(&self, first: Slot) -> impl Iterator<Item = &Entry> {
        assert!(first >= self.applied, "slot {first} has been applied");
        let end = self.committed.end();
        self.tail.range((first.min(end) - self.applied) as usize..(end - self.applied) as usize)
    }

    /// The entries from the commit point to the end.
    pub fn uncommitted(&self) -> std::collections::vec_deque::Iter<'_, Entry> {
        self.tail.range((self.committed.end() - self.applied) as usize..)
    }

    pub fn uncommitted_at(&self, slot: Slot) -> Option<&Entry> {
        self.uncommitted().nth(slot.0.checked_sub(self.committed.end().0)? as usize)
    }

    /// Committed or not.
    pub fn dealing(&self, slot: Slot) -> Option<DealingId> {
        self.committed.dealing(slot).or_else(|| Some(self.uncommitted_at(slot)?.tag.dealing))
    }

    pub fn position(&self) -> Position {
        let last = self.uncommitted().next_back();
        last.map_or(Position::end_of(&self.committed), |entry| Position::after(&entry.tag))
    }

    /// Whether `tag` is for an uncommitted slot, and the log has what comes before it.
    pub fn precedes(&self, tag: &Tag) -> bool {
        let before = tag.slot.0.checked_sub(1).and_then(|slot| self.uncommitted_at(Slot(slot)));
        self.committed.is_continued_by(tag)
            || before.is_some_and(|it| it.tag.dealing == tag.previous)
    }

    /// Puts `entry` in its slot. A different dealing there is dropped, with all that follows it.
    pub fn overwrite(&mut self, entry: Entry) {
        assert!(self.precedes(&entry.tag), "slot {} does not continue the log", entry.tag.slot);
        if self.dealing(entry.tag.slot) != Some(entry.tag.dealing) {
            self.truncate(entry.tag.slot);
            self.append(entry);
        }
    }

    /// About a message's worth of entries from `first` on, all below `end`, which must not lie
    /// below the commit point.
    pub fn excerpt(&self, first: Slot, end: Slot) -> Excerpt {
        if first < self.applied {
            return Excerpt::Stored {
                snapshot: self.reader.snapshot(),
                first,
                bytes_max: MESSAGE_BYTES,
            };
        }
        Excerpt::of(self.tail.range((first - self.applied) as usize..(end - self.applied) as usize))
    }

    /// Just the entry of `slot`.
    pub fn entry(&self, slot: Slot) -> Excerpt {
        match self.excerpt(slot, slot + 1) {
            Excerpt::Stored { snapshot, first, .. } => {
                Excerpt::Stored { snapshot, first, bytes_max: 0 }
            }
            in_memory => in_memory,
        }
    }

    pub fn poll(&mut self, machine: &Arc<dyn StateMachine>, now: Duration, out: &mut Outbox) {
        self.flush(now, out);
        self.apply(machine, now, out);
        self.compact(out);
        self.maintain(now, out);
    }

    /// See [`StateMachine::is_loading`].
    pub fn is_loading(&self, machine: &Arc<dyn StateMachine>) -> bool {
        machine.is_loading() && self.reader.has_all_rows()
    }

    fn apply(&mut self, machine: &Arc<dyn StateMachine>, now: Duration, out: &mut Outbox) {
        let has_backlog = self.applied < self.committed.end();
        if !has_backlog {
            self.applied_at = now;
        }
        if (has_backlog || self.is_loading(machine))
            && self.reader.usage().unwritten_bytes < UNWRITTEN_BYTES_MAX
            && let Some(mut applier) = self.applier.take()
        {
            let (reader, backlog) =
                (self.reader.clone(), self.excerpt(self.applied, self.committed.end()));
            let machine = machine.clone();
            out.run(Lane::Applier, move || {
                applier.apply(backlog.load()?)?;
                if reader.has_all_rows() {
                    machine.follow(&reader.snapshot())?;
                }
                Ok(Finished::Log(LogResult::Applied { applier, chain: reader.chain() }))
            });
        }
    }

    fn flush(&mut self, now: Duration, out: &mut Outbox) {
        if !self.flusher.as_ref().is_some_and(Flusher::has_work) {
            return;
        }
        let is_awaited = self.awaited > self.synced();
        let mut has_gathered = || {
            self.gathered > self.synced()
                || self.reader.usage().unwritten_bytes >= FLUSHER_GATHERING_BYTES
                || out.is_due(self.written_at + FLUSHER_GATHERING, now)
        };
        let is_trimmed = || self.maintainer.as_ref().is_some_and(|it| !it.can_free_space());
        if (is_awaited || has_gathered() && is_trimmed())
            && let Some(mut flusher) = self.flusher.take()
        {
            self.written_at = now;
            if self.gathered <= self.synced() {
                self.gathered = self.end();
            }
            out.run(Lane::Flusher, move || {
                flusher.work()?;
                Ok(Finished::Log(LogResult::Written(flusher)))
            });
        }
    }

    fn compact(&mut self, out: &mut Outbox) {
        if let Some(maintainer) = &mut self.maintainer {
            if let Some(finished) = self.compaction.take_if(|it| !it.has_work()) {
                maintainer.take_back(*finished);
            } else if let Some(begun) = maintainer.lend_compaction() {
                self.compaction = Some(Box::new(begun));
            }
        }
        if let Some(mut compaction) = self.compaction.take_if(|it| it.has_work()) {
            out.run(Lane::Compactor, move || {
                compaction.work()?;
                Ok(Finished::Log(LogResult::Compacted(compaction)))
            });
        }
    }

    fn maintain(&mut self, now: Duration, out: &mut Outbox) {
        if let Some(maintainer) = &mut self.maintainer
            && now - self.ticked_at >= MAINTAINER_TICK
        {
            maintainer.tick(now - std::mem::replace(&mut self.ticked_at, now));
        }
        if let Some(mut maintainer) = self.maintainer.take_if(|it| it.has_work()) {
            out.run_long(Lane::Maintainer, maintainer.progress(), move || {
                maintainer.work()?;
                Ok(Finished::Log(LogResult::Maintained(maintainer)))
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
            LogResult::Maintained(maintainer) => self.maintainer = Some(maintainer),
            LogResult::Compacted(compaction) => self.compaction = Some(compaction),
        }
    }
}

impl Excerpt {
    /// About a message's worth of the first of `entries`.
    pub fn of<'a>(entries: impl Iterator<Item = &'a Entry> + Clone) -> Self {
        let count = fill(entries.clone().map(weight), MESSAGE_BYTES);
        Self::InMemory(entries.take(count).cloned().collect())
    }

    /// Cuts it to about `bytes`, but to no less than one entry.
    pub fn at_most(mut self, bytes: usize) -> Self {
        match &mut self {
            Self::InMemory(entries) => entries.truncate(fill(entries.iter().map(weight), bytes)),
            Self::Stored { bytes_max, .. } => *bytes_max = bytes.min(*bytes_max),
        }
        self
    }

    /// Like [`Excerpt::load`], but only up to `end` or the first entry that lacks a live value. Whoever
    /// is sent an entry's share takes its fragments for all that there are.
    /// Also has the missing values fetched.
    pub fn load_complete(self, end: Slot) -> Result<(Vec<Entry>, Wanted), store::Error> {
        let snapshot =
            if let Self::Stored { snapshot, .. } = &self { Some(snapshot.clone()) } else { None };
        let is_complete = |entry: &Entry| {
            snapshot
                .as_ref()
                .map_or_else(|| store::has_all_values(entry), |it| it.has_live_values(entry))
        };
        let (mut entries, mut wanted) = (self.load_below(end)?, Wanted::default());
        for (entry, snapshot) in entries.iter_mut().zip(snapshot.iter().cycle()) {
            wanted.add(snapshot.complete(entry)?);
        }
        Ok((entries.into_iter().take_while(is_complete).collect(), wanted))
    }

    /// Like [`Excerpt::load`], without any values.
    pub fn load_headers(self) -> Result<Vec<Entry>, store::Error> {
        let entries = match self {
            Self::InMemory(entries) => entries,
            Self::Stored { snapshot, first, bytes_max } => match snapshot.headers(first, bytes_max)
            {
                Err(store::Error::Trimmed) => Vec::new(),
                entries => entries?,
            },
        };
        Ok(without_values(entries))
    }

    /// Gives nothing if the entries have been trimmed.
    pub fn load(self) -> Result<Vec<Entry>, store::Error> {
        self.load_below(Slot::LIMIT)
    }

    fn load_below(self, end: Slot) -> Result<Vec<Entry>, store::Error> {
        match self {
            Self::InMemory(entries) => Ok(entries),
            Self::Stored { snapshot, first, bytes_max } => {
                match snapshot.entries_in(first..end, bytes_max) {
                    Err(store::Error::Trimmed) => Ok(Vec::new()),
                    entries => entries,
                }
            }
        }
    }
}

pub(crate) fn without_values(entries: Vec<Entry>) -> Vec<Entry> {
    entries.into_iter().map(|it| Entry { values: Default::default(), ..it }).collect()
}

pub(crate) fn weight(entry: &Entry) -> usize {
    entry.weight() + ENTRY_BYTES
}
