//! The [`Copier`] carries out one compaction at a time: it copies the survivors of some files into
//! a new one, and deletes those files. Which values survive is settled when it begins.
//! A [donor](crate::choice) stays, and what it gave then counts as dead in it.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use paxos::{Address, Slot};
use segments::{Error, Result, Unreadable, WriteBuffer};

use crate::file::{Located, ValueFile};
use crate::format::Frame;
use crate::name::End;
use crate::reader::{place_of, runs};
use crate::{Appender, Convert, Values};

/// A read ends where the next survivor is further off than this part of a piece: 64 KiB at least,
/// which take a solid-state disk about as long as being asked again.
const SKIPPED_DIVISOR: u64 = 4;

/// The table's MACs and its trailer take less than this part of a file.
const TABLE_MARGIN_DIVISOR: u64 = 512;

/// Freeing this much holds a device for under a millisecond.
const CUT_STEP_BYTES: u64 = 1 << 20;

pub struct Copier {
    values: Values,
    output: Appender,
    /// A step reads about this much, which takes a disk a few milliseconds. Made when first needed.
    buffer: Option<WriteBuffer>,
    convert: Option<Convert>,
    /// Whether the next compaction copies a file of version 2 into another, as it is.
    pub(crate) stays_old: bool,
    running: Option<Compaction>,
    pace: Pace,
    pub(crate) found_disk_full: bool,
}

struct Compaction {
    /// With their ends when it began.
    sources: Vec<(Arc<ValueFile>, Slot)>,
    donor: Option<(Arc<ValueFile>, Slot)>,
    /// The survivors that are the donor's.
    given: Vec<Located>,
    survivors: VecDeque<Located>,
    copied: Option<Address>,
    copied_bytes: u64,
    cost: Cost,
    ration: Option<Ration>,
}

/// The writers' room, which is handed out as the rest of a compaction is done.
#[derive(Clone, Copy)]
struct Ration {
    room_bytes: u64,
    uncopied_bytes: u64,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Cost {
    pub survivor_bytes: u64,
    pub freed_bytes: u64,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Pace {
    /// The disk is asked for this much at once.
    pub piece_bytes: usize,
    pub buffers_per_step: usize,
    /// The compaction rests once it has copied this much in all.
    pub allowed_bytes: u64,
    /// What writers have left, if they may use it up before the compaction ends.
    pub room_bytes: Option<u64>,
}

impl Compaction {
    fn may_copy(&self, pace: Pace) -> bool {
        self.copied_bytes < pace.allowed_bytes && !self.survivors.is_empty()
    }

    /// Writers get a quarter at once, and the last of it when a quarter of the work is left.
    fn withheld_bytes(&mut self, pace: Pace) -> u64 {
        let uncopied_bytes = self.cost.survivor_bytes - self.copied_bytes;
        let room_bytes = pace.room_bytes.map(|bytes| bytes.min(self.cost.freed_bytes));
        self.ration = room_bytes
            .map(|room_bytes| self.ration.unwrap_or(Ration { room_bytes, uncopied_bytes }));
        self.ration.map_or(0, |ration| {
            let left = uncopied_bytes as f64 / ration.uncopied_bytes.max(1) as f64;
            (ration.room_bytes as f64 * (left - 0.25).max(0.0)) as u64
        })
    }
}

impl Copier {
    pub(crate) fn new(values: Values, convert: Option<Convert>) -> Self {
        let (output, pace) = (values.appender(), Pace::default());
        Self {
            values,
            output,
            buffer: None,
            convert,
            stays_old: false,
            running: None,
            pace,
            found_disk_full: false,
        }
    }

    /// False also while a compaction rests.
    pub fn has_work(&self) -> bool {
        self.would_work(self.pace)
    }

    /// A full disk or a failed read only ends the compaction.
    pub fn step(&mut self) -> Result<()> {
        let result = self.running.take().map_or(Ok(()), |compaction| self.go_on(compaction));
        self.set_pace(self.pace);
        self.conclude(result)
    }

    pub(crate) fn would_work(&self, pace: Pace) -> bool {
        self.running.as_ref().is_some_and(|it| it.may_copy(pace) || it.survivors.is_empty())
    }

    pub(crate) fn is_running(&self) -> bool {
        self.running.is_some()
    }

    pub(crate) fn begin(
        &mut self,
        files: &[Arc<ValueFile>],
        donor: Option<&Arc<ValueFile>>,
    ) -> Result<Cost> {
        let begun = self.prepare(files, donor).map(|it| self.running = Some(it));
        self.conclude(begun)?;
        Ok(self.running.as_ref().map(|it| it.cost).unwrap_or_default())
    }

    pub(crate) fn set_pace(&mut self, pace: Pace) {
        self.pace = pace;
        if let Some(running) = &mut self.running {
            self.values.0.withheld_bytes.store(running.withheld_bytes(pace), Ordering::Relaxed);
        }
    }

    fn prepare(
        &mut self,
        files: &[Arc<ValueFile>],
        donor: Option<&Arc<ValueFile>>,
    ) -> Result<Compaction> {
        let shared = &self.values.0;
        let with_end = |file: &Arc<ValueFile>| (file.clone(), file.end());
        let (sources, donor_with_end) = (files.iter().map(with_end).collect(), donor.map(with_end));
        let living_in = |file: &Arc<ValueFile>| {
            let all = Address::default()..Address::END;
            match file.locate(all, &shared.folder) {
                Err(Error::Unreadable(_)) if file.state.read().live_bytes == 0 => Ok(Vec::new()),
                located => located.map(Option::unwrap_or_default),
            }
        };
        let mut survivors = Vec::new();
        for file in files {
            survivors.extend(living_in(file)?);
        }
        let mut given = donor.map(living_in).transpose()?.unwrap_or_default();
        let mut survivor_bytes = survivors.iter().map(|copy| copy.cell.stored_bytes()).sum();
        if let Some(first) = survivors.iter().chain(&given).map(|it| it.cell.address.slot).min() {
            let wanted_bytes = donor.map_or(survivor_bytes, |_| shared.options.file_bytes);
            let length = self
                .output
                .begin(first, End::Partial, wanted_bytes, self.stays_old)?
                .max(wanted_bytes);
            shared.partial_bytes.store(length, Ordering::Relaxed);
            let fitting = given.iter().map(|copy| copy.cell.stored_bytes()).take_while(|bytes| {
                let fits = survivor_bytes + bytes <= length - length / TABLE_MARGIN_DIVISOR;
                survivor_bytes += if fits { *bytes } else { 0 };
                fits
            });
            given.truncate(fitting.count());
        }
        survivors.extend_from_slice(&given);
        survivors.sort_by_key(|copy| copy.cell.address);
        let bytes: u64 = files.iter().map(|file| file.state.read().bytes).sum();
        Ok(Compaction {
            sources,
            donor: donor_with_end,
            given,
            survivors: survivors.into(),
            copied: None,
            copied_bytes: 0,
            cost: Cost { survivor_bytes, freed_bytes: bytes.saturating_sub(survivor_bytes) },
            ration: None,
        })
    }

    fn conclude(&mut self, result: Result<()>) -> Result<()> {
        if self.running.is_none() {
            self.values.0.partial_bytes.store(0, Ordering::Relaxed);
        }
        match result {
            Err(Error::Full) => self.found_disk_full = true,
            // That source is pinned now, and is not chosen again.
            Err(Error::Unreadable(_)) => {}
            result => return result,
        }
        self.output.abandon()
    }

    fn go_on(&mut self, mut compaction: Compaction) -> Result<()> {
        let mut buffers_left = self.pace.buffers_per_step as f64;
        while buffers_left > 0.0 && compaction.may_copy(self.pace) {
            self.output.limit_writes(self.pace.piece_bytes);
            self.output.cut_toward(compaction.cost.survivor_bytes, CUT_STEP_BYTES)?;
            buffers_left -= self.copy_some(&mut compaction)?;
        }
        if compaction.survivors.is_empty() {
            self.replace(&compaction)?;
            // Or writers would take it all before the next compaction began.
            let withheld_bytes =
                compaction.ration.map_or(0, |_| compaction.cost.freed_bytes / 4 * 3);
            self.values.0.withheld_bytes.store(withheld_bytes, Ordering::Relaxed);
            return Ok(());
        }
        self.running = Some(compaction);
        Ok(())
    }

    /// Copies the survivors that one read reaches. Returns what part of a buffer that was.
    fn copy_some(&mut self, compaction: &mut Compaction) -> Result<f64> {
        let (Compaction { survivors, copied, copied_bytes, .. }, pace) = (compaction, self.pace);
        let (disk, file_bytes) = (&self.values.0.folder.disk, self.values.0.options.file_bytes);
        let buffer = match &mut self.buffer {
            Some(buffer) => buffer,
            none => none.insert(disk.write_buffer()?),
        };
        let (source, block_bytes) = (survivors[0].source.clone(), disk.block_bytes() as u64);
        let start = survivors[0].cell.frame().start / block_bytes * block_bytes;
        let step_bytes = (buffer.len() as u64).min(file_bytes / 2);
        let wanted_bytes = (pace.piece_bytes as u64).max(survivors[0].cell.frame().end - start);
        let limit = start + wanted_bytes.min(step_bytes);
        let (mut count, mut end) = (0, start);
        while let Some(next) = survivors.get(count)
            && Arc::ptr_eq(&next.source, &source)
            && next.cell.frame().end <= limit
            && next.cell.frame().start <= end + pace.piece_bytes as u64 / SKIPPED_DIVISOR
        {
            (count, end) = (count + 1, next.cell.frame().end);
        }
        let blocks = &mut buffer[..(end.next_multiple_of(block_bytes) - start) as usize];
        let is_cached = source.file.state.read().is_cached;
        let length = if is_cached {
            // Asking the cache again costs less than copying a block of dead values out of it.
            runs(&survivors.make_contiguous()[..count], block_bytes).try_fold(0, |_, run| {
                let place = place_of(run);
                let (from, to) = ((place.start - start) as usize, (place.end - start) as usize);
                source.handle.read_into(place.start, &mut blocks[from..to]).map(|it| from + it)
            })
        } else {
            source.handle.read_once(start, blocks)
        };
        let length = length.unwrap_or(0);

        let (taken, mut read) = (count.max(1), Vec::with_capacity(count));
        for copy in survivors.range(..taken) {
            *copied_bytes += copy.cell.stored_bytes();
            let frame = blocks[..length].get((copy.cell.frame().start - start) as usize..);
            let payload = match copy.cell.summed_payload(frame.unwrap_or_default(), source.file.id)
            {
                Some((payload, checksum)) => Some((Cow::from(payload), Some(checksum))),
                // It may be larger than the buffer, or lie beside a bad sector.
                None => {
                    let mut alone = self.values.read_once(std::slice::from_ref(copy));
                    if alone.is_empty() && copy.is_alive() {
                        return Err(Unreadable(io::Error::other("of a live value")).into());
                    }
                    alone.pop().map(|(_, payload)| (Vec::from(payload).into(), None))
                }
            };
            if let Some((mut payload, mut checksum)) = payload
                && copied.replace(copy.cell.address) != Some(copy.cell.address)
            {
                let convert = self.convert.as_ref().filter(|_| !self.stays_old);
                let converted = convert.map(|convert| convert(&payload)).transpose()?;
                if let Some(new) = converted.filter(|new| !std::ptr::eq(&**new, &*payload)) {
                    (payload, checksum) = (new.into_owned().into(), None);
                }
                read.push((copy.cell, payload, checksum));
            }
        }
        self.output.put(&Vec::from_iter(read.iter().map(|(cell, payload, checksum)| {
            let checksum = checksum.unwrap_or_else(|| crc32fast::hash(payload));
            Frame { address: cell.address, payload, checksum }
        })))?;
        survivors.drain(..taken);
        meters::COMPACTED_BYTES.inc_by(read.iter().map(|it| it.0.stored_bytes()).sum());
        Ok(wanted_bytes as f64 / step_bytes as f64)
    }

    /// The new file is durable under its final name before any source is deleted.
    fn replace(&mut self, Compaction { sources, donor, given, .. }: &Compaction) -> Result<()> {
        let (output, shared) = (self.output.finish()?, &self.values.0);
        let _turn = shared.restructuring.lock();
        let was_truncated = |(file, end): &(Arc<ValueFile>, Slot)| {
            let state = file.state.read();
            state.name.is_none() || state.end != *end
        };
        if sources.iter().chain(donor).any(was_truncated) {
            return output.map_or(Ok(()), |file| file.close_at(Slot(0), &shared.folder));
        }
        if let Some(file) = output {
            file.close_at(file.end(), &shared.folder)?;
            shared.folder.disk.sync_names()?;
            shared.update(&file);
        }
        shared.donations.fetch_add(donor.iter().len() as u64, Ordering::SeqCst);
        given.iter().for_each(Located::mark_dead);
        for (file, _) in sources {
            file.close_at(Slot(0), &shared.folder)?;
            shared.update(file);
        }
        // A source that came back after a truncation had passed it over would undo that.
        Ok(shared.folder.disk.sync_names()?)
    }
}
