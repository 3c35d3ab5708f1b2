//! The [`Flusher`] brings the segments into line with the entries in memory, committed or not.
//! A commit may be waiting for it, so all slower work is the [`Maintainer`](crate::Maintainer)'s.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use parking_lot::Mutex;
use paxos::Slot;
use segments::{Disk, Log};

use crate::entries::Unwritten;
use crate::reader::Shared;
use crate::{Error, Result, record};

/// A sync takes a block in any case.
const STEP_BYTES_MIN: usize = 4096;

/// The writers, until the folder is opened again and takes them away.
pub(crate) type SharedWriters = Arc<Mutex<Option<Writers>>>;

pub(crate) struct Writers {
    pub log: Log,
    /// For the values of new slots.
    pub values: values::Appender,
}

pub struct Flusher {
    pub(crate) shared: Arc<Shared>,
    pub(crate) writers: SharedWriters,
    pub(crate) disk: Arc<dyn Disk>,
}

impl Writers {
    /// See [`Log::begin_trim`]. The journal's copies of those entries go at once.
    pub fn begin_trim(&mut self, below: Slot) -> segments::Result<()> {
        self.log.begin_trim(below.0)?;
        self.values.commit::<&[u8]>(&mut self.log, &[[]; 0])
    }
}

impl Flusher {
    pub fn has_work(&self) -> bool {
        self.shared.check().is_ok()
            && self.shared.entries.differ_from_disk()
            && !self.shared.awaits_space.load(Ordering::Relaxed)
    }

    /// Writes and syncs what has been appended so far. While there is log to trim, it stops after
    /// a quarter of a file: a backlog written all at once would take the folder past its bound.
    /// It also stops before a step that the disk has no room for.
    pub fn work(&mut self) -> Result<()> {
        let mut writers = self.writers.lock();
        self.shared.check()?;
        let result = writers.as_mut().ok_or(Error::Replaced).and_then(|Writers { log, values }| {
            let goal = self.shared.entries.end();
            loop {
                if !find_room(&self.shared, &*self.disk)? {
                    self.shared.awaits_space.store(true, Ordering::Relaxed);
                    return Ok(());
                }
                write_step(&self.shared, log, values)?;
                self.shared.note_free_space()?;
                if self.shared.entries.synced() >= goal.min(self.shared.entries.end())
                    || self.shared.state().mark.chain.start().0 > log.span().start
                {
                    return Ok(());
                }
            }
        });
        self.shared.watch(result)
    }
}

fn step_bytes(shared: &Shared) -> usize {
    (shared.options.value_file_bytes as usize / 4).max(STEP_BYTES_MIN)
}

/// Whether the next step fits, with a margin for padding and for whoever else is writing. It draws
/// on the ballast only if all that waits then fits: a part would let no leader serve.
fn find_room(shared: &Shared, disk: &dyn Disk) -> Result<bool> {
    let (entries, free_bytes) = (&shared.entries, disk.free_bytes()?);
    let needed = |bytes| match bytes {
        0 => 0,
        _ => bytes + bytes / 4 + 8 * disk.block_bytes() as u64,
    };
    let all_bytes = needed(entries.unwritten_bytes());
    if free_bytes >= all_bytes || free_bytes >= needed(entries.next_write_bytes(step_bytes(shared)))
    {
        return Ok(true);
    }
    let ballast = shared.options.account.ballast();
    let fits = free_bytes + ballast.bytes() >= all_bytes;
    if fits {
        ballast.make_room(all_bytes, free_bytes);
    }
    Ok(fits)
}

fn write_step(shared: &Shared, log: &mut Log, values: &mut values::Appender) -> Result<()> {
    let Shared { options, entries, .. } = shared;
    let Unwritten { first, entries: step, committed } = entries.begin_write(step_bytes(shared));
    // Durable before anything is appended, so no crash leaves old entries behind new ones.
    log.truncate(first.0)?;
    entries.values.truncate(first, values)?;
    entries.values.append(step.iter().flat_map(|entry| entry.values.iter()), values)?;
    let prefixes = Vec::from_iter(step.iter().map(|entry| record::prefix(entry, committed)));
    let records = prefixes.iter().zip(&step).map(|(it, entry)| [&it[..], entry.batch.expose()]);
    values.commit(log, &Vec::from_iter(records))?;
    entries.finish_write(options.recent_bytes);
    Ok(())
}
