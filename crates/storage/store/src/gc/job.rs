//! A [`ScanJob`] is the slow part of cleaning, and runs apart from the executor, which has clients
//! to serve. One kind reads the oldest entries, and the other drops those of their rows that are
//! already dead. That takes a lookup of some 3 µs for each row, so several of those run side by side.
//! For a pass over a large store, a third kind finds [`LiveRows`], which need no lookup.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use paxos::Slot;

use super::live_rows::{LiveRows, Marking};
use crate::batch;
use crate::row::Short;
use crate::{Error, Result, Row, Snapshot};

/// The executor looks at each row of a chunk once more; this keeps that to a few milliseconds.
pub(crate) const CHUNK_ROWS_MAX: usize = 4096;
/// One for each step of the [`Pipeline`](crate::Pipeline).
pub(crate) const CHUNKS_OUT_MAX: usize = 3;
/// A row takes 250 bytes while it waits, however small it is in the log.
const READ_ROWS_MAX: usize = 8 * CHUNK_ROWS_MAX;

pub struct ScanJob {
    /// Keeps the entries readable: the term may end, and the next trim them, before this runs.
    pub(crate) pin: Snapshot,
    pub(crate) task: Task,
}

pub(crate) enum Task {
    Read { slots: Range<Slot>, bytes_max: usize },
    Judge(Vec<Chunk>, Option<Arc<LiveRows>>),
    Mark(Box<Marking>),
}

/// What a job returns. There is a chunk for each entry.
pub enum Scanned {
    Read(Vec<Chunk>),
    Judged(Vec<Chunk>),
    Marked(Box<Marking>),
}

/// The rows of some old slots that were alive a moment ago.
pub struct Chunk {
    pub(crate) slots: Range<Slot>,
    /// The size of the entries in `slots`.
    pub(crate) bytes: u64,
    pub(crate) rows: VecDeque<OldRow>,
}

pub(crate) struct OldRow {
    pub slot: Slot,
    /// That of its [`Place`](crate::row::Place).
    pub offset: u32,
    pub key: Short,
    pub row: Row,
    /// It was alive when this was the first slot not applied.
    pub judged_at: Slot,
}

impl ScanJob {
    pub fn run(self) -> Result<Scanned> {
        match self.task {
            Task::Read { slots, bytes_max } => read(&self.pin, slots, bytes_max).map(Scanned::Read),
            Task::Judge(chunks, live) => judge(&self.pin, chunks, live).map(Scanned::Judged),
            Task::Mark(mut marking) => marking.step(&self.pin).map(|()| Scanned::Marked(marking)),
        }
    }
}

fn read(pin: &Snapshot, slots: Range<Slot>, bytes_max: usize) -> Result<Vec<Chunk>> {
    let (mut chunks, mut bytes, mut row_count) = (Vec::new(), 0, 0);
    for entry in
        pin.headers(slots.start, bytes_max)?.iter().take_while(|it| it.tag.slot < slots.end)
    {
        let (slot, contents) = (entry.tag.slot, entry.batch.expose());
        let batch = batch::decode(slot, contents)?;
        // A delete is never rewritten: the put that it undid is trimmed no later than it.
        let puts = batch.writes.into_iter().filter_map(|write| Some((write.key, write.put?)));
        let rows = VecDeque::from_iter(puts.map(|(key, put)| OldRow {
            slot,
            offset: put.place.offset,
            key: key.into(),
            row: match put.place.value_ref() {
                Some(value) => Row::referring(put.head, value),
                None => Row::in_memory(put.head, contents.slice(put.place.span())),
            },
            judged_at: slot + 1,
        }));
        (bytes, row_count) = (bytes + batch.log_bytes, row_count + rows.len());
        chunks.push(Chunk { slots: slot..slot + 1, bytes: batch.log_bytes, rows });
        if row_count >= READ_ROWS_MAX || bytes >= bytes_max as u64 {
            break;
        }
    }
    Ok(chunks)
}

/// `committed` was taken after the entries were read, so it shows every one of them.
fn judge(
    committed: &Snapshot,
    mut chunks: Vec<Chunk>,
    live: Option<Arc<LiveRows>>,
) -> Result<Vec<Chunk>> {
    let rows = || chunks.iter().flat_map(|chunk| &chunk.rows);
    let verdicts = match live {
        Some(live) => live.judge(&chunks, committed)?,
        None => vec![None; rows().count()],
    };
    let doubtful = || rows().zip(&verdicts).filter(|it| it.1.is_none()).map(|it| it.0);
    let present = committed.get_all(&Vec::from_iter(doubtful().map(|old| &old.key[..])))?;
    // Such a row would pass for the one that replaced the write, and both would be trimmed.
    let mut pairs = doubtful().zip(&present);
    if pairs.any(|(old, row)| row.as_ref().is_some_and(|row| row.is_before(old.slot))) {
        return committed.shared.watch(Err(Error::damaged("the index has missed a write")));
    }
    let (mut verdicts, mut present) = (verdicts.into_iter(), present.into_iter());
    for chunk in &mut chunks {
        chunk.rows.retain_mut(|old| {
            old.judged_at = committed.applied();
            let looked_up = || present.next().flatten().is_some_and(|row| row.is_from(old.slot));
            verdicts.next().flatten().unwrap_or_else(looked_up)
        });
    }
    Ok(chunks)
}

impl Chunk {
    /// Drops the rows that have died since they were judged. That needs no order, and leaves the
    /// executor only the slots after `committed` to search.
    pub(crate) fn judge_again(&mut self, committed: &Snapshot) -> Result<()> {
        let holds = |old: &OldRow| committed.still_holds(&old.key, old.slot, old.judged_at);
        let mut verdicts = self.rows.iter().map(holds).collect::<Result<Vec<_>>>()?.into_iter();
        self.rows.retain_mut(|old| {
            old.judged_at = old.judged_at.max(committed.applied());
            verdicts.next().expect("one for each row")
        });
        Ok(())
    }

    pub(crate) fn extend(&mut self, next: Self) {
        self.slots.end = next.slots.end;
        self.bytes += next.bytes;
        self.rows.extend(next.rows);
    }
}
