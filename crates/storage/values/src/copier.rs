//! The [`Copier`] carries out one compaction at a time: it copies the survivors of some files into
//! a new one, and deletes those files. Which values survive is settled when it begins.

use std::collections::VecDeque;
use std::sync::Arc;

use paxos::{Address, Slot};
use segments::{Error, Result, WriteBuffer};

use crate::file::{Located, ValueFile};
use crate::name::End;
use crate::{Appender, Convert, Values};

pub struct Copier {
    values: Values,
    output: Appender,
    /// A step reads about this much, which takes a disk a few milliseconds. Made when first needed.
    buffer: Option<WriteBuffer>,
    convert: Option<Convert>,
    running: Option<Compaction>,
    pub(crate) found_disk_full: bool,
}

struct Compaction {
    /// With their ends when it began.
    sources: Vec<(Arc<ValueFile>, Slot)>,
    survivors: VecDeque<Located>,
    copied: Option<Address>,
    pace: Pace,
}

pub(crate) struct Pace {
    /// The disk is asked for this much at once.
    pub piece_bytes: usize,
    pub buffers_per_step: usize,
}

impl Copier {
    pub(crate) fn new(values: Values, convert: Option<Convert>) -> Self {
        let output = values.appender();
        Self { values, output, buffer: None, convert, running: None, found_disk_full: false }
    }

    pub fn has_work(&self) -> bool {
        self.running.is_some()
    }

    /// A full disk only ends the compaction.
    pub fn step(&mut self) -> Result<()> {
        let result = self.running.take().map_or(Ok(()), |compaction| self.go_on(compaction));
        self.unless_full(result)
    }

    pub(crate) fn begin(&mut self, files: &[Arc<ValueFile>], pace: Pace) -> Result<()> {
        let sources = Vec::from_iter(files.iter().map(|file| (file.clone(), file.end())));
        let mut survivors = Vec::new();
        for file in files {
            let all = Address::default()..Address::END;
            survivors.extend(file.locate(all, &self.values.0.folder)?.unwrap_or_default());
        }
        survivors.sort_by_key(|copy| copy.cell.address);
        let bytes = survivors.iter().map(|copy| copy.cell.stored_bytes()).sum();
        let first = survivors.first().map(|copy| copy.cell.address.slot);
        let begun = first.map_or(Ok(()), |slot| {
            self.output.begin(slot, End::Partial, bytes)?;
            self.output.limit_writes(pace.piece_bytes);
            Ok(())
        });
        let survivors = survivors.into();
        self.running =
            begun.is_ok().then_some(Compaction { sources, survivors, copied: None, pace });
        self.unless_full(begun)
    }

    fn unless_full(&mut self, result: Result<()>) -> Result<()> {
        let Err(Error::Full) = result else { return result };
        self.found_disk_full = true;
        self.output.abandon()
    }

    fn go_on(&mut self, mut compaction: Compaction) -> Result<()> {
        let mut buffers_left = compaction.pace.buffers_per_step as f64;
        while buffers_left > 0.0 && !compaction.survivors.is_empty() {
            buffers_left -= self.copy_some(&mut compaction)?;
        }
        if compaction.survivors.is_empty() {
            return self.replace(&compaction.sources);
        }
        self.running = Some(compaction);
        Ok(())
    }

    /// Copies the survivors that one read reaches. The dead between them cost less than asking a
    /// busy disk again. Returns what part of a buffer that was.
    fn copy_some(&mut self, compaction: &mut Compaction) -> Result<f64> {
        let Compaction { survivors, copied, pace, .. } = compaction;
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
        let is_reached =
            |it: &&Located| Arc::ptr_eq(&it.source, &source) && it.cell.frame().end <= limit;
        let count = survivors.iter().take_while(is_reached).count();
        let end = count.checked_sub(1).map_or(start, |last| survivors[last].cell.frame().end);
        let blocks = &mut buffer[..(end.next_multiple_of(block_bytes) - start) as usize];
        let length = source.handle.read_once(start, blocks).unwrap_or(0);

        for copy in survivors.drain(..count.max(1)) {
            let frame = blocks[..length].get((copy.cell.frame().start - start) as usize..);
            // It may be larger than the buffer, or lie beside a bad sector.
            let alone;
            let payload = match copy.cell.payload(frame.unwrap_or_default(), source.file.id) {
                Some(payload) => Some(payload),
                None => {
                    alone = self.values.read_once(std::slice::from_ref(&copy));
                    alone.first().map(|(_, payload)| &payload[..])
                }
            };
            if let Some(payload) = payload
                && copied.replace(copy.cell.address) != Some(copy.cell.address)
            {
                let converted =
                    self.convert.as_ref().map(|convert| convert(payload)).transpose()?;
                self.output.put(copy.cell.address, &[converted.as_deref().unwrap_or(payload)])?;
                meters::COMPACTED_BYTES.inc_by(copy.cell.stored_bytes());
            }
        }
        Ok(wanted_bytes as f64 / step_bytes as f64)
    }

    /// The new file is durable under its final name before any source is deleted.
    fn replace(&mut self, sources: &[(Arc<ValueFile>, Slot)]) -> Result<()> {
        let (output, shared) = (self.output.finish()?, &self.values.0);
        let _turn = shared.restructuring.lock();
        let was_truncated = |(file, end): &(Arc<ValueFile>, Slot)| {
            let state = file.state.read();
            state.name.is_none() || state.end != *end
        };
        if sources.iter().any(was_truncated) {
            return output.map_or(Ok(()), |file| file.close_at(Slot(0), &shared.folder));
        }
        if let Some(file) = output {
            file.close_at(file.end(), &shared.folder)?;
            shared.folder.disk.sync_names()?;
            shared.update(&file);
        }
        for (file, _) in sources {
            file.close_at(Slot(0), &shared.folder)?;
            shared.update(file);
        }
        // A source that came back after a truncation had passed it over would undo that.
        Ok(shared.folder.disk.sync_names()?)
    }
}
