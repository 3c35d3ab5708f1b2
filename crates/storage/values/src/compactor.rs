//! The [`Compactor`] learns which values are dead, and decides when and how fast to rewrite the
//! emptiest files without them. See `journal/cleaning-in-the-troughs.md`.
//!
//! | [`Need`] | when | copies for each byte freed | how fast |
//! |---|---|---|---|
//! | `Spare` | Writers are in a trough | Up to 4, or 1 in a shallow one | With what they leave of their peak rate |
//! | `Due` | The allowed garbage is used up | Up to 8 | In step with the writers |
//! | `Urgent` | Writers would soon have to wait | Up to 8, or 64 if the disk is low | At full speed |
//!
//! Survivors go into a file of their own, in the place of their sources. So values that have
//! outlived others stay together, and a cold file is never touched. It needs no key and no
//! agreement, and works in short steps, any of which a crash may interrupt.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use paxos::{Address, Slot};
use segments::{Error, Result};

use crate::choice::{self, Choice, Limits, Size};
use crate::conversion::{Conversion, Convert};
use crate::copier::{Cost, Pace};
use crate::file::{Located, ValueFile};
use crate::load::Load;
use crate::name::End;
use crate::{Copier, Values};

/// After uniform overwrites, files that cost no more than this hold four fifths of the garbage.
const COPIED_PER_FREED_WHEN_SPARE: u64 = 4;
const COPIED_PER_FREED_WHEN_DUE: u64 = 8;

/// If no garbage is allowed, as on a disk that is low. Deleting 2% of the values then makes room.
const COPIED_PER_DEAD_WHEN_LOW: u64 = 64;

/// A trough is not used for less garbage than this part of what is allowed.
const SPARE_GARBAGE_DIVISOR: u64 = 8;

/// In full files a second: the least pace of an idle node, and of a compaction that has begun.
const IDLE_FILES_PER_SECOND: f64 = 1.0 / 4.0;
const BEGUN_FILES_PER_SECOND: f64 = 1.0 / 64.0;

/// A compaction that is due frees bytes so many times as fast as writers add them.
const FREED_PER_WRITTEN: f64 = 1.5;

/// From a value's death to the end of the compaction that frees it, with room for a slow one.
/// Writers should have room for this long.
const LEAD: Duration = Duration::from_millis(750);

/// A commit waits at the disk behind whatever was asked of it before. So a compaction reads and
/// writes this much at a time, and more only as it falls behind. See `journal/write-path.md`.
const PIECE_BYTES_MIN: usize = 256 << 10;

/// Writers come to lack this much only at tens of megabytes a second, so a slow disk keeps small pieces.
const ROOM_PER_DOUBLING: u64 = 16 << 20;

/// Only one may work on a folder.
pub struct Compactor {
    values: Values,
    /// None while it is lent.
    copier: Option<Copier>,
    load: Load,
    /// As of the last look at the files.
    garbage_bytes: u64,
    has_many_files: bool,
    garbage_bytes_max: u64,
    owners_room_bytes: u64,
    /// Whether there may be something to compact that there was not at the last look,
    has_news: bool,
    /// and the need for which that look found nothing.
    met_need: Need,
    plan: Plan,
    conversion: Option<Conversion>,
}

#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Need {
    Nothing,
    /// With how many bytes may be copied for each that is freed.
    Spare(u64),
    Due,
    /// With how often the size of a piece is doubled.
    Urgent(u64),
}

/// What a release has found of a live value: the state of its newest copy.
#[derive(Clone, Copy, PartialEq)]
enum Newest {
    Absent,
    Unreadable,
    Present,
}

/// What paces the running compaction.
#[derive(Default)]
struct Plan {
    cost: Cost,
    /// The writers' running total when it became due.
    due_from: Option<u64>,
    /// By the time that has passed.
    earned_bytes: f64,
}

impl Values {
    pub fn compactor(&self) -> Compactor {
        Compactor {
            values: self.clone(),
            copier: Some(Copier::new(self.clone(), None)),
            load: Load::default(),
            garbage_bytes: 0,
            has_many_files: false,
            garbage_bytes_max: u64::MAX,
            owners_room_bytes: u64::MAX,
            has_news: false,
            met_need: Need::Nothing,
            plan: Plan::default(),
            conversion: None,
        }
    }
}

impl Compactor {
    /// Has it pass all that it copies through `convert`, and rewrite the files of version 2.
    pub fn converting(self, convert: Convert) -> Self {
        let copier = Some(Copier::new(self.values.clone(), Some(convert)));
        Self { copier, conversion: Some(Conversion::new()), ..self }
    }

    /// Lets it rewrite about so many more bytes of such files, when no compaction is due.
    pub fn allow_conversion(&mut self, bytes: u64) {
        self.has_news |= self.conversion.as_mut().is_some_and(|it| it.earn(bytes));
    }

    /// Whether there is room for old payloads to grow as they are converted.
    pub fn allow_lengthening(&mut self, is_allowed: bool) {
        self.conversion.iter_mut().for_each(|it| it.may_lengthen = is_allowed);
    }

    /// Of the values in `range`, only the ascending `live` ones are needed, now or ever again.
    /// Returns those of them that are absent.
    pub fn release(&mut self, range: Range<Address>, live: &[Address]) -> Result<Vec<Address>> {
        Ok(self.release_in_files(range, live)?.0)
    }

    /// Also returns the files whose tables could not be read, and in which nothing was marked.
    fn release_in_files(
        &mut self,
        range: Range<Address>,
        live: &[Address],
    ) -> Result<(Vec<Address>, Vec<Arc<ValueFile>>)> {
        let start = (vec![Newest::Absent; live.len()], Vec::new(), Vec::new());
        let (newest, unread, twins) =
            self.values.fold_files(&range, start, |(newest, unread, twins), file| {
                let mut at = live.partition_point(|it| it.slot < file.first);
                let is_dead = |address, is_unreadable| {
                    // Nearly always it is the next on the list.
                    if live.get(at) != Some(&address) {
                        at += live[at..].iter().take_while(|&&it| it < address).count();
                        if live.get(at) != Some(&address) {
                            return true;
                        }
                    }
                    match newest[at] {
                        Newest::Absent if is_unreadable => newest[at] = Newest::Unreadable,
                        Newest::Absent => newest[at] = Newest::Present,
                        Newest::Present => twins.push(address),
                        Newest::Unreadable => {}
                    }
                    at += 1;
                    false
                };
                match file.locate_if(range.clone(), &self.values.0.folder, is_dead) {
                    Err(Error::Unreadable(_)) => {
                        unread.push(file.clone());
                        Ok(Some(()))
                    }
                    dead => Ok(dead?.map(|dead| dead.iter().for_each(Located::mark_dead))),
                }
            })?;
        self.values.drop_older_copies(twins)?;
        let absent = live.iter().zip(newest).filter(|(_, newest)| *newest != Newest::Present);
        let absent = Vec::from_iter(absent.map(|(&address, _)| address));
        for file in &unread {
            let next_absent = absent.get(absent.partition_point(|it| it.slot < file.first));
            file.release_unread(range.start..next_absent.copied().unwrap_or(range.end));
        }
        self.has_news = true;
        self.look();
        Ok((absent, unread))
    }

    /// Releases the first of `slots`, about a file of them, and has each file rewritten that then holds
    /// any dead value there. `live` ascends. Returns the slot from which to go on, or None once the
    /// purge is complete. If a dead value may have been copied as a live one, it begins again at 0.
    pub fn purge(
        &mut self,
        slots: Range<Slot>,
        live: impl Iterator<Item = Address>,
        only_old_files: bool,
    ) -> Result<Option<Slot>> {
        assert!(self.can_purge());
        if slots.is_empty() {
            let folder = &self.values.0.folder;
            return Ok(folder.has_missed_deaths.swap(false, Ordering::Relaxed).then_some(Slot(0)));
        }
        let end = slots.end.min(self.values.0.next_start(slots.start));
        let range = Address::all_of(slots.start..end);
        let live = Vec::from_iter(live.take_while(|it| it.slot < end));
        let (_, unread) = self.release_in_files(range.clone(), &live)?;
        let folder = &self.values.0.folder;
        // The owner has closed those that were open when these values died.
        let is_spared = |file: &ValueFile| {
            (file.state.read().name)
                .is_some_and(|it| it.end == End::Open || only_old_files && !it.is_old)
        };
        if !unread.iter().all(|file| is_spared(file)) {
            folder.has_missed_deaths.store(true, Ordering::Relaxed);
        }
        let purged = &mut self.conversion.as_mut().expect("it is converting").purged;
        purged.clear();
        for file in self.values.0.overlapping(range) {
            if !is_spared(&file) && file.has_remains(folder)? {
                purged.push(file);
            }
        }
        Ok(Some(end))
    }

    /// Whether the files of the last [`Compactor::purge`] are still there.
    pub fn is_purging(&self) -> bool {
        self.conversion.as_ref().is_some_and(Conversion::is_purging)
    }

    /// A running compaction has chosen its survivors, and would carry the dead into a file that is not looked at.
    pub fn can_purge(&self) -> bool {
        self.copier.is_some() && !self.is_running() && !self.is_purging()
    }

    /// Files are compacted while more than this is known to be dead. The longer a file is left, the
    /// less of it has to be copied.
    pub fn allow_garbage(&mut self, bytes_max: u64) {
        self.has_news |= bytes_max < self.garbage_bytes_max;
        self.garbage_bytes_max = bytes_max;
    }

    pub fn allows_garbage(&self) -> bool {
        self.garbage_bytes_max > 0
    }

    /// For an owner with a bound of its own: writers must wait after so many more bytes.
    pub fn note_room(&mut self, bytes: u64) {
        self.owners_room_bytes = bytes;
    }

    /// Says that time has passed. Without that it uses no trough, and works only at full speed.
    pub fn tick(&mut self, elapsed: Duration) {
        self.load.tick(elapsed, self.written_bytes());
        let file_bytes = self.values.0.options.file_bytes as f64;
        let rate = self.load.spare_bytes_per_second(file_bytes * IDLE_FILES_PER_SECOND);
        self.plan.earned_bytes +=
            rate.max(file_bytes * BEGUN_FILES_PER_SECOND) * elapsed.as_secs_f64();
    }

    /// Whether a step would do anything.
    pub fn has_work(&self) -> bool {
        self.is_about_to_begin()
            || self.copier.as_ref().is_some_and(|it| it.would_work(self.pace()))
    }

    /// Whether a compaction has begun, and is neither finished nor lent.
    pub fn is_running(&self) -> bool {
        self.copier.as_ref().is_some_and(Copier::is_running)
    }

    /// Whether all that is due has been compacted.
    pub fn is_done(&self) -> bool {
        let is_ahead = self.is_running() && self.need() < Need::Due;
        self.copier.is_some() && !self.is_about_to_begin() && (is_ahead || !self.is_running())
    }

    /// Whether the next step may begin a compaction, and so act on all that has been released.
    pub fn is_about_to_begin(&self) -> bool {
        self.copier.as_ref().is_some_and(|it| !it.is_running())
            && (self.has_news
                || self.values.0.has_new_garbage.load(Ordering::Relaxed)
                || self.met_need < Need::Due && self.met_need < self.need())
    }

    /// A full disk or a failed read only ends the compaction.
    pub fn step(&mut self) -> Result<()> {
        if self.is_about_to_begin() {
            self.begin()?;
        } else if let Some(mut copier) = self.lend_copier() {
            let result = copier.step();
            self.copier = Some(copier);
            result?;
        }
        self.rest_if_full();
        Ok(())
    }

    /// The compaction that has begun, for another thread to go on with while it
    /// [has work](Copier::has_work). No other begins until it is back.
    pub fn lend_copier(&mut self) -> Option<Copier> {
        self.renew_pace();
        self.copier.take_if(|it| it.has_work())
    }

    pub fn take_back(&mut self, copier: Copier) {
        self.copier = Some(copier);
        self.rest_if_full();
    }

    fn rest_if_full(&mut self) {
        if self.copier.as_mut().is_some_and(|it| std::mem::take(&mut it.found_disk_full)) {
            self.rest(Need::Due);
        }
    }

    fn written_bytes(&self) -> u64 {
        self.values.0.committed_bytes.load(Ordering::Relaxed)
    }

    fn need(&self) -> Need {
        let (garbage, allowed) = (self.garbage_bytes, self.garbage_bytes_max);
        // Garbage always keeps half of what it is allowed: the less there is, the more must be copied.
        let lead = ((self.load.bytes_per_second * LEAD.as_secs_f64()) as u64).min(allowed / 2);
        let lacking =
            if garbage > allowed / 2 { lead.saturating_sub(self.owners_room_bytes) } else { 0 };
        let excess = garbage.saturating_sub(allowed);
        if excess == 0 && lacking == 0 && !self.has_many_files {
            let is_spare = self.load.is_trough() && garbage > allowed / SPARE_GARBAGE_DIVISOR;
            let copied_per_freed = self.load.spare_multiple().clamp(1, COPIED_PER_FREED_WHEN_SPARE);
            return if is_spare { Need::Spare(copied_per_freed) } else { Need::Nothing };
        }
        // Of the way to where writers must wait. Pieces double three times on its last half.
        let eighths = |part: u64, whole: u64| part / whole.div_ceil(8).max(1);
        let by_room = eighths(lacking, lead).min(4 + lacking / ROOM_PER_DOUBLING);
        let eighths = eighths(excess, self.excess_bytes_max()).max(by_room);
        let can_keep_step = eighths < 4 && allowed > 0 && self.load.is_busy();
        if can_keep_step { Need::Due } else { Need::Urgent(eighths.clamp(4, 7) - 4) }
    }

    fn pace(&self) -> Pace {
        let Plan { cost, due_from, earned_bytes } = self.plan;
        if let Need::Urgent(haste) = self.need() {
            let (piece_bytes, buffers_per_step) = (PIECE_BYTES_MIN << haste, 1 << haste);
            let ceiling = self.values.0.ceiling_bytes.load(Ordering::Relaxed);
            let room_bytes = ceiling.saturating_sub(self.values.bytes_on_disk());
            let room_bytes = Some(room_bytes.min(self.owners_room_bytes));
            return Pace { piece_bytes, buffers_per_step, allowed_bytes: u64::MAX, room_bytes };
        }
        let written = due_from.map_or(0, |from| self.written_bytes() - from);
        let part = FREED_PER_WRITTEN * written as f64 / cost.freed_bytes.max(1) as f64;
        let allowed_bytes = (earned_bytes + part * cost.survivor_bytes as f64) as u64;
        // Or it would be woken for every commit.
        let unit = (self.values.0.options.file_bytes / 64).max(1);
        let allowed_bytes = allowed_bytes / unit * unit;
        Pace { piece_bytes: PIECE_BYTES_MIN, buffers_per_step: 1, allowed_bytes, room_bytes: None }
    }

    /// The closed files, by first slot.
    fn look(&mut self) -> (Vec<Arc<ValueFile>>, Vec<Size>) {
        let files = self.values.0.closed();
        let sizes = Vec::from_iter(files.iter().map(|file| Size::of(file)));
        self.garbage_bytes = sizes.iter().map(Size::garbage_bytes).sum();
        let full_files =
            self.values.bytes_on_disk() as f64 / self.values.0.options.file_bytes as f64;
        self.has_many_files = files.len() > 64 + (8.0 * full_files) as usize;
        (files, sizes)
    }

    fn begin(&mut self) -> Result<()> {
        self.values.0.has_new_garbage.store(false, Ordering::Relaxed);
        let ((files, sizes), need) = (self.look(), self.need());
        let mut chosen = self.choose(&sizes, need)?;
        // Writers must not wait for garbage that no compaction would free.
        self.set_ceiling(if chosen.is_some() { self.garbage_bytes } else { 0 });
        self.advise_disk(chosen.is_some() && need >= Need::Due);
        let (mut earned_bytes, mut stays_old) = (0.0, false);
        if let Some(conversion) = &mut self.conversion
            && conversion.takes_turn(chosen.is_some())
        {
            let free_bytes = self.values.0.folder.disk.free_bytes()?;
            if let Some(at) = conversion.choose(&files, free_bytes / 2) {
                // It has a pace of its own.
                (chosen, earned_bytes) = (Some((at..at + 1).into()), f64::INFINITY);
                stays_old = !conversion.may_lengthen
                    && files[at].state.read().name.is_some_and(|it| it.is_old);
            }
        }
        let Some(chosen) = chosen else {
            self.rest(need);
            return Ok(());
        };
        let copier = self.copier.as_mut().expect("it is not lent");
        let donor = chosen.has_donor.then(|| &files[chosen.sources.end]);
        copier.stays_old = stays_old;
        let cost = copier.begin(&files[chosen.sources], donor)?;
        (self.plan, self.has_news) = (Plan { cost, due_from: None, earned_bytes }, true);
        self.renew_pace();
        Ok(())
    }

    fn renew_pace(&mut self) {
        if self.is_running() && self.need() >= Need::Due {
            self.plan.due_from = self.plan.due_from.or(Some(self.written_bytes()));
        }
        let pace = self.pace();
        self.copier.iter_mut().for_each(|it| it.set_pace(pace));
    }

    fn choose(&self, sizes: &[Size], need: Need) -> Result<Option<Choice>> {
        let (dead, disk) = (choice::dead(sizes), &self.values.0.folder.disk);
        let copied_per_freed = match need {
            _ if dead.is_some() => return Ok(dead),
            Need::Nothing => return Ok(None),
            Need::Spare(copied_per_freed) => copied_per_freed,
            Need::Due | Need::Urgent(_) => COPIED_PER_FREED_WHEN_DUE,
        };
        let limits = Limits {
            file_bytes: self.values.0.options.file_bytes,
            block_bytes: disk.block_bytes() as u64,
            // The other half is left to whoever is appending.
            copied_bytes: disk.free_bytes()? / 2,
            copied_per_freed,
            copied_per_dead: if self.garbage_bytes_max == 0 { COPIED_PER_DEAD_WHEN_LOW } else { 0 },
        };
        Ok(choice::best(sizes, &limits))
    }

    /// Under a lasting load of overwrites, each new file is compacted within one turn of the folder.
    fn advise_disk(&self, is_due: bool) {
        let disk = &self.values.0.folder.disk;
        // A file system may take more space for cached writes than they need.
        let is_low = self.garbage_bytes_max == 0;
        if is_due && !is_low {
            disk.expect_to_reread(Some(self.values.bytes_on_disk()));
        } else if is_low || self.garbage_bytes < self.garbage_bytes_max / 3 {
            disk.expect_to_reread(None);
        }
    }

    fn rest(&mut self, met_need: Need) {
        (self.has_news, self.met_need) = (false, met_need);
        self.values.0.withheld_bytes.store(0, Ordering::Relaxed);
        self.set_ceiling(0);
    }

    /// How far garbage may pass what is allowed, before writers must wait.
    fn excess_bytes_max(&self) -> u64 {
        // One release brings up to a sixteenth of the files' bytes at once.
        self.values.bytes_on_disk() / 16 + 2 * self.values.0.options.file_bytes
    }

    fn set_ceiling(&self, garbage_bytes: u64) {
        let (shared, bytes) = (&self.values.0, self.values.bytes_on_disk());
        if garbage_bytes > self.garbage_bytes_max.saturating_add(self.excess_bytes_max()) {
            shared
                .ceiling_bytes
                .fetch_min(bytes + 2 * shared.options.file_bytes, Ordering::Relaxed);
        } else {
            shared.ceiling_bytes.store(u64::MAX, Ordering::Relaxed);
        }
    }
}
