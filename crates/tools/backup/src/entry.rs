//! An [`Entry`] is the whole state of a backup at one moment, with the packs that are new since
//! the entry before. This file has the rules by which that state moves on, and does no I/O.
//!
//! A scan reads each key at a moment of its own, so it needs no history. A key that did not change
//! meanwhile was read correctly, and any other is among the changes. So a finished scan, called a
//! [`Base`], and the changes since its start give every revision from its end on.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use keeper_server::age::Age;
use records::Uptime;
use serde::{Deserialize, Serialize};
use transfer::{Erasures, Landmark};

use crate::Time;
use crate::pack::{Contents, Pack};
use crate::setbacks::Setbacks;

pub type Id = [u8; 16];
/// By name, the age that each keeper had told, and how much earlier at most.
pub type Ages = BTreeMap<String, (Age, Duration)>;

/// A new generation begins once what followed its full copy is this many times as large, so that a
/// restore reads at most three times the records' size,
const LATER_TO_FULL_MAX: u64 = 2;
/// and is at least this large.
const LATER_BYTES_MIN: u64 = 4 << 30;
/// What an entry counts as, for the time that fetching it takes. 4 GiB are then 36 busy hours.
const ENTRY_BYTES: u64 = 32 << 10;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Entry {
    pub(crate) backup: Id,
    pub(crate) number: u64,
    /// Random, so that a copy of the backup which went another way cannot be spliced in.
    pub(crate) id: Id,
    pub(crate) previous: Id,
    pub(crate) cluster: u64,
    pub(crate) written: Time,
    /// The run that wrote it, unless that was its last.
    pub(crate) writer: Option<Id>,
    /// How many parts of [erasures](crate::erasures) the backup knows to be done.
    pub(crate) erasures: usize,
    /// The newest pack with `cluster.toml`.
    pub(crate) configuration: Option<Pack>,
    /// Oldest first. The entries before the first may have been pruned.
    pub(crate) generations: Vec<Generation>,
    pub(crate) spans: Spans,
    pub(crate) shards: Vec<Progress>,
    pub(crate) packs: Vec<Pack>,
    /// How many of those are each shard's. Release 0.2.0 wrote neither this nor what follows.
    pub(crate) erasures_by_shard: Vec<u64>,
    /// The last of those that are done, and all that are under way.
    pub(crate) new_erasures: Erasures,
    /// These two are by shard, for its [lineage](crate::lineage). Only some entries have each landmark.
    pub(crate) landmarks: Vec<Option<Landmark>>,
    pub(crate) note_counts: Vec<u64>,
    /// All other times in an entry are dates, which these tell from what the clocks showed.
    pub(crate) setbacks: Setbacks,
    /// By shard, the last revision that its count of notes vouches for.
    pub(crate) proven: Vec<i64>,
    /// The end of its spans, and when that was first stored.
    pub(crate) reached: Option<(Time, Uptime)>,
    /// As of that same moment.
    pub(crate) keepers_ages: Ages,
    /// Whether a [moment common to all shards](crate::common_moment) has all that its run promised.
    /// Release 0.3.0 did not wait for that.
    pub(crate) is_end_common: bool,
}

/// Begins with a full copy, and needs nothing that is older.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Generation {
    /// The number of its first entry, which is also its name.
    pub first: u64,
    /// The first time that it can restore.
    whole: Option<Time>,
    full_bytes: u64,
    later_bytes: u64,
}

/// The times that can be restored, in all shards.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Spans {
    list: Vec<(Time, Time)>,
    /// Whether the last may still grow.
    is_open: bool,
}

/// How far one shard has been backed up.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Progress {
    /// Tells the shard's log from one that began again under the same configuration. Zero if unknown.
    pub log_id: u64,
    /// Changes have been followed up to this revision,
    pub revision: i64,
    /// which was written before this time.
    pub dated: Time,
    /// All that was acknowledged before this time can be restored.
    pub through: Time,
    /// The newest one, unless changes have been missed since.
    pub base: Option<Base>,
    pub scan: Option<Scan>,
    /// The audit trail has been followed up to the page with this number.
    pub next_page: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Scan {
    pub start: Start,
    /// The key from which it goes on.
    pub next: Bytes,
    /// The values that it need not store again.
    held: Vec<Held>,
    /// The pages of the audit trail that only an earlier generation has so far.
    pub pages: Range<u64>,
}

/// Where a scan began.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Start {
    pub generation: u64,
    pub entry: u64,
    /// All later changes are followed.
    pub revision: i64,
}

/// The generation has every present record before the key `below` that is no newer than `revision`.
#[derive(Clone, Serialize, Deserialize)]
struct Held {
    /// `None` stands for the end of all keys.
    below: Option<Bytes>,
    revision: i64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Base {
    pub start: Start,
    /// Its revision is no older than any that the scan saw, and was written before its time.
    pub end: Moment,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Moment {
    pub time: Time,
    pub revision: i64,
}

impl Entry {
    /// The first of a new backup, of shards that are now at `revisions`.
    pub(crate) fn first(cluster: u64, revisions: impl IntoIterator<Item = i64>) -> Self {
        let progress = |revision| Progress { revision, ..Default::default() };
        let shards = revisions.into_iter().map(progress).collect();
        let (backup, id) = rand::random();
        let mut entry = Self { backup, id, cluster, shards, ..Default::default() };
        entry.begin_generation();
        entry
    }

    /// Turns an entry that has been stored into the draft of the next.
    pub(crate) fn move_on(&mut self) {
        (self.number, self.previous, self.id) = (self.number + 1, self.id, rand::random());
        self.packs.clear();
        self.new_erasures.done.clear();
        self.generation_mut().later_bytes += ENTRY_BYTES;
    }

    pub(crate) fn is_well_formed(&self) -> bool {
        !self.generations.is_empty() && self.packs.iter().all(|it| it.shard < self.shards.len())
    }

    /// The latest that it names for any change, scan or sample.
    pub(crate) fn latest_time(&self) -> Time {
        let latest =
            |it: &Progress| it.base.map(|it| it.end.time).max(Some(it.dated.max(it.through)));
        self.shards.iter().filter_map(latest).max().unwrap_or_default()
    }

    /// The times that can be restored, as an operator names them.
    pub(crate) fn times(&self, now: Time) -> Spans {
        self.setbacks.times_of(&self.spans, now)
    }

    /// The newest time that the backup has, as the clocks showed it.
    pub(crate) fn end(&self) -> Option<Time> {
        self.spans.end().map(|it| self.setbacks.shown(it))
    }

    /// The number of the oldest entry that a restore of the newest time needs, now or once the scans end.
    pub(crate) fn first_needed(&self) -> u64 {
        let bases = self.shards.iter().filter_map(|it| it.base);
        bases.map(|it| it.start.generation).fold(self.generation().first, u64::min)
    }

    pub(crate) fn generation(&self) -> &Generation {
        self.generations.last().expect("the first entry begins one")
    }

    fn generation_mut(&mut self) -> &mut Generation {
        self.generations.last_mut().expect("the first entry begins one")
    }

    /// The number of the oldest entry that is needed.
    pub(crate) fn oldest(&self) -> u64 {
        self.generations[0].first
    }

    /// The number of the first entry of the newest generation whose full copy is finished.
    pub(crate) fn last_whole(&self) -> u64 {
        self.generations.iter().rfind(|it| it.whole.is_some()).map_or(self.oldest(), |it| it.first)
    }

    /// With `keep`, generations also end by age, so that deleted records leave the backup in time.
    pub(crate) fn is_generation_due(&self, keep: Option<Duration>, now: Time) -> bool {
        let Generation { whole, full_bytes, later_bytes, .. } = *self.generation();
        whole.is_some_and(|whole| {
            later_bytes > LATER_BYTES_MIN.max(LATER_TO_FULL_MAX * full_bytes)
                || keep.is_some_and(|keep| now > whole + keep)
        })
    }

    /// The draft must have no packs yet. Until the new scans end, the old bases serve.
    pub(crate) fn begin_generation(&mut self) {
        assert!(self.packs.is_empty());
        let entry = self.number;
        self.generations.push(Generation { first: entry, ..Default::default() });
        for shard in &mut self.shards {
            let start = Start { generation: entry, entry, revision: shard.revision };
            let pages = 0..shard.next_page;
            shard.scan = Some(Scan { start, next: Bytes::new(), held: Vec::new(), pages });
        }
    }

    /// Begins a generation after damage, so the old bases serve no later time.
    pub(crate) fn begin_afresh(&mut self) {
        self.begin_generation();
        self.shards.iter_mut().for_each(|it| it.base = None);
        self.spans.is_open = false;
    }

    /// Gives up a shard's changes up to `revision`, and begins a scan that stores only the values
    /// which are missing, or later than the `proven` revision. The draft must have no packs yet.
    pub(crate) fn skip_to(&mut self, shard: usize, revision: i64, proven: i64) {
        assert!(self.packs.is_empty());
        let start = Start { generation: self.generation().first, entry: self.number, revision };
        let shard = &mut self.shards[shard];
        let pages = shard.scan.as_ref().map_or(0..0, |it| it.pages.clone());
        let (mut held, below) =
            shard.scan.take().map_or((Vec::new(), None), |it| (it.held, Some(it.next)));
        held.retain(|older| below.as_ref().is_some_and(|key| older.covers(key)));
        held.push(Held { below, revision: shard.revision.min(proven) });
        shard.scan = Some(Scan { start, next: Bytes::new(), held, pages });
        (shard.base, shard.revision, self.spans.is_open) = (None, revision, false);
    }

    /// Each shard's changes must come in order, and so must the packs of its scan.
    pub(crate) fn add(&mut self, pack: Pack) {
        let generation = self.generation_mut();
        match pack.contents {
            Contents::Records { .. } | Contents::Trail { .. } if generation.whole.is_none() => {
                generation.full_bytes += pack.bytes
            }
            _ => generation.later_bytes += pack.bytes,
        }
        let shard = &mut self.shards[pack.shard];
        match &pack.contents {
            &Contents::Changes { last } => {
                (shard.revision, shard.dated) = (last.revision, last.time)
            }
            Contents::Records { last, .. } => {
                shard.scan.as_mut().expect("it is scanning").next = [last, &[0][..]].concat().into()
            }
            &Contents::Trail { last, .. } if last < shard.next_page => {
                shard.scan.as_mut().expect("it is scanning").pages.start = last + 1
            }
            &Contents::Trail { last, .. } => shard.next_page = last + 1,
            Contents::Configuration(_) => self.configuration = Some(pack.clone()),
        }
        self.packs.push(pack);
    }

    pub(crate) fn end_scan(&mut self, shard: usize, end: Moment) {
        let shard = &mut self.shards[shard];
        shard.base = Some(Base { start: shard.scan.take().expect("it is scanning").start, end });
    }

    /// `seen` has a revision that includes all that was acknowledged before its time. Returns false
    /// if the changes have not been followed that far.
    pub(crate) fn reach(&mut self, shard: usize, seen: Moment) -> bool {
        let shard = &mut self.shards[shard];
        if shard.revision < seen.revision {
            return false;
        }
        let has_ended = |it: Base| it.end.time <= seen.time && it.end.revision <= shard.revision;
        if shard.base.is_some_and(has_ended) {
            shard.through = shard.through.max(seen.time);
            self.extend_spans();
        }
        true
    }

    fn extend_spans(&mut self) -> Option<()> {
        let bases = self.shards.iter().map(|it| it.base).collect::<Option<Vec<_>>>()?;
        let from = bases.iter().map(|it| it.end.time).max()?;
        let to = self.shards.iter().map(|it| it.through).min()?;
        if self.spans.is_open {
            self.spans.list.last_mut()?.1 = to;
        } else if from <= to {
            self.spans.list.push((from, to));
            self.spans.is_open = true;
        }
        let generation = self.generation_mut();
        if from <= to && bases.iter().all(|it| it.start.generation == generation.first) {
            generation.whole.get_or_insert(from);
        }
        Some(())
    }

    pub(crate) fn is_generation_whole(&self) -> bool {
        self.generation().whole.is_some()
    }

    /// Whether the newest generation can restore all that was acknowledged before `time`.
    pub(crate) fn has_reached(&self, time: Time) -> bool {
        self.is_generation_whole() && self.covers(time)
    }

    /// Whether all that it has is one moment of the cluster: no change is dated after its end, so
    /// whatever was acknowledged before any of them was sent is there too.
    pub(crate) fn is_level(&self) -> bool {
        self.shards.len() == 1 || self.shards.iter().all(|it| self.covers(it.dated))
    }

    /// The first whole second after all that it has.
    pub(crate) fn next_whole_second(&self) -> Time {
        let latest = self.shards.iter().map(|it| it.dated).chain(self.spans.end()).max();
        self.setbacks.whole_second(latest.unwrap_or_default()) + Duration::from_secs(1)
    }

    /// Whether it restores that time, if only by an earlier generation.
    pub(crate) fn covers(&self, time: Time) -> bool {
        self.spans.is_open && self.spans.end() >= Some(time)
    }

    /// Gives up the generations that are older than `keep` by both the keepers' clocks and this
    /// machine's. The caller must have checked all from [`Self::last_whole`] on. Returns whether
    /// there were any.
    pub(crate) fn expire(&mut self, keep: Option<Duration>, date: Time) -> bool {
        let (keepers, own) = (self.setbacks.shown(date), Time::now());
        let cutoff = match keep {
            Some(Duration::ZERO) => Time(u64::MAX),
            Some(keep) => self.setbacks.date_of(keepers.min(own) - keep, keepers.max(own)),
            None => return false,
        };
        self.forget_before(cutoff)
    }

    /// Gives up the generations that no time from `cutoff` on needs. Returns whether there were any.
    pub(crate) fn forget_before(&mut self, cutoff: Time) -> bool {
        let wholes = self.generations.iter().enumerate().flat_map(|(at, it)| Some((at, it.whole?)));
        let Some((kept @ 1.., whole)) = wholes.rev().find(|it| it.1 <= cutoff) else {
            return false;
        };
        self.generations.drain(..kept);
        self.spans.keep(|(from, to)| [(whole.max(from), to)]);
        true
    }
}

impl Scan {
    /// The generation has every present record up to `key` that is no newer than this revision.
    pub fn held_revision(&self, key: &[u8]) -> i64 {
        self.held.iter().filter(|it| it.covers(key)).map(|it| it.revision).max().unwrap_or(0)
    }
}

impl Held {
    fn covers(&self, key: &[u8]) -> bool {
        self.below.as_ref().is_none_or(|below| key < &below[..])
    }
}

impl Spans {
    pub fn contains(&self, time: Time) -> bool {
        self.list.iter().any(|&(from, to)| (from..=to).contains(&time))
    }

    pub fn end(&self) -> Option<Time> {
        self.list.last().map(|it| it.1)
    }

    /// Keeps `from` and `to` themselves.
    pub(crate) fn leave_out(&mut self, from: Time, to: Time) {
        self.keep(|(first, last)| [(first, last.min(from)), (first.max(to), last)]);
    }

    /// Replaces each by its parts. The last part of one that is open stays even if it is empty so far.
    fn keep<const N: usize>(&mut self, parts: impl Fn((Time, Time)) -> [(Time, Time); N]) {
        let mut list = Vec::from_iter(self.iter().flat_map(parts));
        let growing = list.pop_if(|_| self.is_open);
        self.list = list.into_iter().filter(|(from, to)| from <= to).chain(growing).collect();
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (Time, Time)> {
        self.list.iter().copied()
    }
}

impl FromIterator<(Time, Time)> for Spans {
    fn from_iter<T: IntoIterator<Item = (Time, Time)>>(list: T) -> Self {
        Self { list: list.into_iter().collect(), is_open: false }
    }
}

impl std::fmt::Display for Spans {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        if self.list.is_empty() {
            return write!(out, "It can restore nothing until its first copy is finished.");
        }
        let spans = Vec::from_iter(self.list.iter().map(|(from, to)| format!("{from} to {to}")));
        write!(out, "It can restore any time from {}.", spans.join(", and from "))?;
        self.list.windows(2).try_for_each(|it| {
            write!(out, "\nIt cannot restore the times between {} and {}.", it[0].1, it[1].0)
        })
    }
}
