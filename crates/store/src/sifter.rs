//! The [`Sifter`] stands between chores and the executor, so that neither waits for the other.
//!
//! One chore follows another for as long as cleaning is owed. What they find queues here, and is
//! handed out in even slices, which go along with clients' commands and need no turn of their own.

use std::collections::VecDeque;

use paxos::Slot;

use crate::chore::SLICE_ROWS_MAX;
use crate::{Chore, Executor, Reader, Slice};

/// A chore that finds much owed reads up to this many times the least.
const CHORE_GROWTH: u64 = 4;

/// No more is read while this many chores' worth waits for the executor.
const READY_CHORES_MAX: u64 = 12;

/// Belongs to one executor, which must be given every slice that is taken, in order.
pub struct Sifter {
    reader: Reader,
    chore_bytes: u64,
    /// Where the next chore begins. None while one is running.
    next: Option<Slot>,
    /// As the executor last said, less the slices taken since.
    owed_bytes: u64,
    ready: VecDeque<Slice>,
    ready_bytes: u64,
}

impl Sifter {
    pub fn new(executor: &Executor) -> Self {
        Self {
            reader: executor.reader.clone(),
            chore_bytes: executor.options.chore_bytes as u64,
            next: Some(executor.cleaner.cursor()),
            owed_bytes: 0,
            ready: VecDeque::new(),
            ready_bytes: 0,
        }
    }

    /// Learns how much cleaning is owed after a run.
    pub fn consult(&mut self, executor: &Executor) {
        self.owed_bytes = executor.cleaner.owed_bytes();
    }

    /// The next chore, if one is due and the last one has finished.
    pub fn next_chore(&mut self) -> Option<Chore> {
        let unread_bytes = self.owed_bytes.saturating_sub(self.ready_bytes);
        let is_due = unread_bytes >= self.chore_bytes
            && self.ready_bytes < READY_CHORES_MAX * self.chore_bytes;
        let from = self.next.take_if(|next| is_due && *next < self.reader.applied())?;
        let bytes_max = unread_bytes.min(CHORE_GROWTH * self.chore_bytes) as usize;
        Some(Chore { reader: self.reader.clone(), pin: self.reader.snapshot(), from, bytes_max })
    }

    /// Takes in what a chore returned.
    pub fn finish(&mut self, slices: Vec<Slice>) {
        self.next = Some(slices.last().expect("a chore reads at least one entry").slots.end);
        self.ready_bytes += slices.iter().map(|slice| slice.bytes).sum::<u64>();
        self.ready.extend(slices);
    }

    pub fn has_slice(&self) -> bool {
        !self.ready.is_empty()
    }

    /// About half of what is ready, so that a late chore is spread over the next few runs.
    pub fn take_slice(&mut self) -> Option<Slice> {
        let bytes_max = (self.ready_bytes / 2).max(self.chore_bytes);
        let mut slice = self.ready.pop_front()?;
        while slice.bytes < bytes_max
            && slice.rows.len() < SLICE_ROWS_MAX
            && let Some(next) = self.ready.pop_front()
        {
            slice.extend(next);
        }
        self.ready_bytes -= slice.bytes;
        self.owed_bytes = self.owed_bytes.saturating_sub(slice.bytes);
        Some(slice)
    }

    /// The next slice, for a caller that has no other thread to run chores on.
    pub fn sift(&mut self, executor: &Executor) -> crate::Result<Option<Slice>> {
        self.consult(executor);
        if let Some(chore) = self.next_chore() {
            self.finish(chore.run()?);
        }
        Ok(self.take_slice())
    }
}
