//! A [`RetainedLog`] keeps entries readable for a while after they are trimmed. A follower that
//! starts over begins right at the trim point, and would else find it gone again, time after time.
//!
//! Those that it still lacks move to memory as the trim point passes them: the disk's bound has no
//! room for them, and holding the trim point back would make clients wait for a standby.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use dealing::Entry;
use paxos::{KeeperId, Slot};
use store::Snapshot;

use crate::job::{Finished, Lane, Rescued};
use crate::log::{Excerpt, Log, weight};
use crate::messages::MESSAGE_BYTES;
use crate::outbox::Outbox;
use crate::settings::Settings;

/// How much is kept, in windows. By default that is 256 MiB, or half a second of the peak.
const WINDOWS_MAX: usize = 4;

pub(crate) struct RetainedLog {
    until: Duration,
    /// Who was told to start over, the first slot that each lacks, and until when that is kept.
    starters: BTreeMap<KeeperId, (Slot, Duration)>,
    /// The latest entries below the trim point of `pin`.
    trimmed: VecDeque<Entry>,
    trimmed_bytes: usize,
    /// Holds on disk what is not in memory yet.
    pin: Snapshot,
    /// While entries are being read: the log's committed bytes when that began.
    rescuing_since: Option<u64>,
}

impl RetainedLog {
    pub fn new(log: &Log) -> Self {
        Self {
            until: Duration::ZERO,
            starters: BTreeMap::new(),
            trimmed: VecDeque::new(),
            trimmed_bytes: 0,
            pin: log.reader().snapshot(),
            rescuing_since: None,
        }
    }

    /// Returns the slot at which `follower` should start over.
    pub fn grant(&mut self, follower: KeeperId, log: &Log, until: Duration) -> Slot {
        let trim = log.reader().snapshot().trim();
        // It may already have started over, and be asking only with a late request.
        let lacks = self.starters.get(&follower).map_or(trim, |&(lacks, _)| lacks.min(trim));
        self.starters.insert(follower, (lacks, until));
        self.until = until;
        trim
    }

    /// `follower` still asks for the feed, and is far behind. On a slow link that can last.
    pub fn renew(&mut self, follower: KeeperId, settings: &Settings, now: Duration) {
        if let Some((_, until)) = self.starters.get_mut(&follower) {
            self.until = now + settings.timing().stall;
            *until = self.until;
            self.starters.retain(|_, (_, until)| *until > now);
        }
    }

    pub fn hear(&mut self, follower: KeeperId, committed: Slot) {
        self.starters.entry(follower).and_modify(|(lacks, _)| *lacks = committed.max(*lacks));
    }

    /// It also ends if the disk cannot be read as fast as it is trimmed. Each rescue would else be
    /// larger than the last, and neither the disk nor memory would have a bound.
    pub fn is_over(&self, log: &Log, settings: &Settings, now: Duration) -> bool {
        let behind_bytes = self.rescuing_since.map_or(0, |since| log.committed_bytes() - since);
        self.until <= now || behind_bytes > bytes_max(settings) as u64
    }

    pub fn start(&self) -> Slot {
        self.trimmed.front().map_or(self.pin.trim(), |entry| entry.tag.slot)
    }

    /// Like [`Log::excerpt`], for a slot that is applied.
    pub fn excerpt(&self, first: Slot) -> Excerpt {
        if (self.start()..self.pin.trim()).contains(&first) {
            Excerpt::of(self.trimmed.range((first - self.start()) as usize..))
        } else {
            Excerpt::Stored { snapshot: self.pin.clone(), first, bytes_max: MESSAGE_BYTES }
        }
    }

    pub fn poll(&mut self, log: &Log, settings: &Settings, out: &mut Outbox) {
        let bytes_max = bytes_max(settings);
        let wanted = self.starters.values().map(|&(lacks, _)| lacks).min().unwrap_or_default();
        while let Some(oldest) =
            (self.trimmed).pop_front_if(|it| it.tag.slot < wanted || self.trimmed_bytes > bytes_max)
        {
            self.trimmed_bytes -= weight(&oldest);
        }
        // An old snapshot would also keep dead values on the disk.
        let latest = log.reader().snapshot();
        if latest.trim() == self.pin.trim() {
            self.pin = latest;
        }
        if self.rescuing_since.is_none() && self.pin.trim() < log.committed().start() {
            self.rescuing_since = Some(log.committed_bytes());
            let (pin, to) = (self.pin.clone(), log.reader().snapshot());
            out.run(Lane::Any, move || {
                let entries = read(&pin, wanted.max(pin.trim())..to.trim(), bytes_max)?;
                Ok(Finished::Rescued(Rescued { from: pin.trim(), entries, to }))
            });
        }
    }

    pub fn finish(&mut self, rescued: Rescued) {
        // An earlier retained log may have asked for them.
        if rescued.from != self.pin.trim() {
            return;
        }
        (self.pin, self.rescuing_since) = (rescued.to, None);
        if let Some(entries) = rescued.entries {
            self.trimmed_bytes += entries.iter().map(weight).sum::<usize>();
            self.trimmed.extend(entries);
        } else {
            (self.trimmed, self.trimmed_bytes) = Default::default();
        }
    }
}

/// In pieces, because entries that are read together share their memory.
fn read(pin: &Snapshot, slots: Range<Slot>, bytes_max: usize) -> store::Result<Option<Vec<Entry>>> {
    let (mut entries, mut bytes) = (Vec::new(), 0);
    while let next = slots.start + entries.len() as u64
        && next < slots.end
    {
        if bytes > bytes_max {
            return Ok(None);
        }
        let mut piece = pin.entries(next, MESSAGE_BYTES / 4)?;
        piece.retain(|entry| entry.tag.slot < slots.end);
        bytes += piece.iter().map(weight).sum::<usize>();
        entries.extend(piece);
    }
    Ok(Some(entries))
}

fn bytes_max(settings: &Settings) -> usize {
    WINDOWS_MAX.saturating_mul(settings.tuning.window_bytes)
}
