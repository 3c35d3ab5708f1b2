//! [`Copies`] holds a leader's entries before they commit, and gives them to a later leader.
//!
//! A slot that one or two acceptors hold can be neither rebuilt nor ruled out while others are
//! down, but a keeper that has its entry can propose it again. Only liveness rests on this.
//!
//! An entry joins the log if it continues it, and so reaches the disk. Otherwise it waits here, in
//! memory: the keeper is catching up, or its log ends in an earlier leader's entries. Those may be
//! the only copies, so unlike Raft's AppendEntries, ours displaces nothing until it has committed.

use std::collections::BTreeMap;
use std::ops::Range;

use dealing::Entry;
use paxos::{Ballot, DealingId, Inflights, KeeperId, Slot};

use crate::job::{Finished, Lane};
use crate::log::{Excerpt, Log, weight};
use crate::messages::{Append, Appended, Ask, Message, Position};
use crate::outbox::Outbox;
use crate::settings::Settings;

#[derive(Default)]
pub(crate) struct Copies {
    /// The entries that are not in the log.
    waiting: BTreeMap<(Slot, DealingId), Entry>,
    waiting_bytes: usize,
    latest: Stream,
    /// A leader that waits to hear of these slots reaching the disk.
    unsynced: Option<(KeeperId, Range<Slot>)>,
    /// Whether a job is reading entries for another keeper.
    loading: bool,
    /// Each keeper's last request that was answered.
    answered: BTreeMap<KeeperId, Ask>,
}

/// What has come from one leader.
#[derive(Default)]
struct Stream {
    ballot: Ballot,
    /// Each of its slots below this is committed, or held here.
    held: Slot,
    /// A batch of its own has committed, so no earlier leader's can any more.
    has_committed: bool,
}

impl Copies {
    /// A keeper that has a term of its own passes false for `may_join`, since the term owns the log.
    pub fn handle_append(
        &mut self,
        from: KeeperId,
        append: Append,
        may_join: bool,
        log: &mut Log,
        settings: &Settings,
    ) -> Option<Appended> {
        let Append { ballot, sent_at, committed, first, entries, .. } = append;
        if ballot < self.latest.ballot {
            return None;
        } else if ballot > self.latest.ballot {
            self.latest = Stream { ballot, ..Stream::default() };
        }
        self.latest.held = self.latest.held.max(committed.end);
        let has_gap = first > self.latest.held;
        if !has_gap {
            self.latest.held = self.latest.held.max(first + entries.len() as u64);
        }
        self.keep(entries);

        let window_bytes = settings.tuning.window_bytes;
        if may_join {
            // A slow disk here must not slow the leader, nor fill our memory: we fall behind.
            let has_room = log.has_room(window_bytes);
            // A whole window may have waited here, which can be more than the disk's bound allows.
            let room_bytes = if has_room { log.reader().bytes_to_bound().max(1) } else { 0 };
            let tail_bytes_max = room_bytes.saturating_add(log.tail_bytes() as u64);
            let fits = |log: &Log| has_room && (log.tail_bytes() as u64) < tail_bytes_max;
            self.commit(committed, fits, log);
            while fits(log)
                && !log.reader().is_full()
                && let Some(entry) = self.successor(log.position()).cloned()
                // A copy that was fetched may lack values, which only a committed entry may.
                && store::has_all_values(&entry)
            {
                self.remove((entry.tag.slot, entry.tag.dealing));
                log.append(entry);
                log.sync_soon(log.end());
                self.unsynced = Some((from, log.synced()..log.end()));
            }
        }
        self.evict(committed, window_bytes, log);
        let (held, position, synced) = (self.latest.held, log.position(), log.synced());
        Some(Appended { ballot, sent_at: sent_at?, held, has_gap, position, synced })
    }

    /// Only a copy on disk secures a slot, so the leader is told of each sync at once.
    pub fn report_sync(&mut self, log: &Log, out: &mut Outbox) {
        let end = log.synced();
        if let Some((leader, slots)) = self.unsynced.take_if(|(_, slots)| end > slots.start) {
            out.send(leader, Message::Synced(Position { end, last: log.dealing(Slot(end.0 - 1)) }));
            self.unsynced = (end < slots.end).then_some((leader, end..slots.end));
        }
    }

    /// Answers a recovering leader with a parcel of entries from `slot` on, if we have that one.
    pub fn handle_fetch(
        &mut self,
        from: KeeperId,
        ask: Ask,
        (slot, dealing): (Slot, DealingId),
        log: &Log,
        out: &mut Outbox,
    ) {
        let excerpt = if self.answered.get(&from) == Some(&ask) {
            Excerpt::InMemory(Vec::new())
        } else if log.dealing(slot) == Some(dealing) {
            log.excerpt(slot, log.end())
        } else {
            let first = self.waiting.get(&(slot, dealing));
            Excerpt::of(std::iter::successors(first, |it| self.successor(Position::after(&it.tag))))
        };
        match excerpt {
            Excerpt::InMemory(entries) => self.send_parcel(from, ask, entries, out),
            _ if self.loading => {}
            stored => {
                self.loading = true;
                out.run(Lane::Any, move || Ok(Finished::Copies(from, ask, stored.load()?)));
            }
        }
    }

    pub fn finish_loading(
        &mut self,
        to: KeeperId,
        ask: Ask,
        entries: Vec<Entry>,
        out: &mut Outbox,
    ) {
        self.loading = false;
        self.send_parcel(to, ask, entries, out);
    }

    pub fn keep(&mut self, entries: impl IntoIterator<Item = Entry>) {
        for entry in entries {
            self.waiting_bytes += weight(&entry);
            let old = self.waiting.insert((entry.tag.slot, entry.tag.dealing), entry);
            self.waiting_bytes -= old.as_ref().map_or(0, weight);
        }
    }

    /// The store is about to be emptied. Its uncommitted entries may be the only copies.
    pub fn survive(mut self, log: &Log) -> Self {
        self.keep(log.uncommitted().cloned());
        Self { loading: false, ..self }
    }

    /// An uncommitted entry, whether it is in the log or not.
    pub fn find(&self, slot: Slot, dealing: DealingId, log: &Log) -> Option<Entry> {
        let logged = log.uncommitted_at(slot).filter(|entry| entry.tag.dealing == dealing);
        logged.or(self.waiting.get(&(slot, dealing))).cloned()
    }

    /// Drops the entries of slots that the log has committed.
    pub fn release(&mut self, log: &Log) {
        while let Some(&key) = self.waiting.keys().next().filter(|it| it.0 < log.committed().end())
        {
            self.remove(key);
        }
    }

    /// Commits the leader's log up to `to`, if we have all of it, or as much of that as `fits`. A dealing
    /// names its predecessor, so the walk back from there ends where the two logs agree.
    fn commit(&mut self, to: Position, fits: impl Fn(&Log) -> bool, log: &mut Log) {
        let floor = log.committed().end();
        // Spares a keeper that is far behind the walk.
        if log.end() == floor && self.successor(log.position()).is_none() {
            return;
        }
        let (mut at, mut lacking) = (to, Vec::new());
        while at.end > floor && log.dealing(Slot(at.end.0 - 1)) != at.last {
            let key = at.last.map(|dealing| (Slot(at.end.0 - 1), dealing));
            let Some(entry) = key.and_then(|key| self.waiting.get(&key)).filter(|_| fits(log))
            else {
                return;
            };
            at = Position { end: entry.tag.slot, last: Some(entry.tag.previous) };
            lacking.push(entry);
        }
        if to.last.is_some() && lacking.last().is_none_or(|entry| log.precedes(&entry.tag)) {
            for entry in lacking.into_iter().rev() {
                if !fits(log) {
                    return log.commit(entry.tag.slot);
                }
                log.overwrite(entry.clone());
            }
            log.commit(to.end);
        }
    }

    /// Committed entries are kept while there is room, so that the feed need not quite reach the
    /// leader's commit point for the rest to join the log. The leader's window bounds the others.
    fn evict(&mut self, committed: Position, bytes_max: usize, log: &Log) {
        self.release(log);
        let own = self.latest.ballot.dealing();
        if committed.last == Some(own) && !std::mem::replace(&mut self.latest.has_committed, true) {
            self.waiting.retain(|&(slot, dealing), _| dealing == own || slot < committed.end);
            self.waiting_bytes = self.waiting.values().map(weight).sum();
        }
        while self.waiting_bytes > bytes_max
            && let Some(&key) = self.waiting.keys().next().filter(|it| it.0 < committed.end)
        {
            self.remove(key);
        }
    }

    /// A waiting entry that follows `position`: the latest leader's, if there are several.
    fn successor(&self, position: Position) -> Option<&Entry> {
        let rivals = (position.end, DealingId(0))..=(position.end, DealingId(u64::MAX));
        let rivals = self.waiting.range(rivals).map(|(_, entry)| entry);
        rivals
            .filter(|entry| position.last.is_none_or(|last| last == entry.tag.previous))
            .max_by_key(|entry| entry.tag.dealing == self.latest.ballot.dealing())
    }

    fn remove(&mut self, key: (Slot, DealingId)) {
        self.waiting_bytes -= self.waiting.remove(&key).as_ref().map_or(0, weight);
    }

    fn send_parcel(&mut self, to: KeeperId, ask: Ask, entries: Vec<Entry>, out: &mut Outbox) {
        let parcel = Inflights::parcels(entries, weight).into_iter().next();
        self.answered.insert(to, ask);
        out.send(to, Message::Fetched(ask, parcel.unwrap_or_default()));
    }
}
