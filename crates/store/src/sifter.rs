//! The [`Sifter`] stands between chores and the executor, so that neither waits for the other.
//!
//! One chore follows another for as long as cleaning is owed. What they find queues here, and is
//! handed out in even slices, which go along with clients' commands and need no turn of their own.

use std::collections::VecDeque;

use paxos::Slot;

use crate::chore::{SLICE_ROWS_MAX, Task};
use crate::{Chore, Executor, Reader, Sifted, Slice};

/// A chore that finds much owed reads up to this many times the least.
const CHORE_GROWTH: u64 = 4;

/// No more is read while this many chores' worth waits for the executor.
const READY_CHORES_MAX: u64 = 12;

/// Belongs to one executor, which must be given every slice that is taken, in order.
pub struct Sifter {
    reader: Reader,
    chore_bytes: u64,
    /// Where the next reading begins. None while one is under way.
    next: Option<Slot>,
    /// As the executor last said, less the slices taken since.
    owed_bytes: u64,
    /// All that was read and not yet taken.
    read_bytes: u64,
    unjudged: VecDeque<Vec<Slice>>,
    is_judging: bool,
    ready: VecDeque<Slice>,
}

impl Sifter {
    pub fn new(executor: &Executor) -> Self {
        Self {
            reader: executor.reader.clone(),
            chore_bytes: executor.options.chore_bytes as u64,
            next: Some(executor.cleaner.cursor()),
            owed_bytes: 0,
            read_bytes: 0,
            unjudged: VecDeque::new(),
            is_judging: false,
            ready: VecDeque::new(),
        }
    }

    /// Learns how much cleaning is owed after a run.
    pub fn consult(&mut self, executor: &Executor) {
        self.owed_bytes = executor.cleaner.owed_bytes();
    }

    /// A chore that is due. One of each kind may be out at a time.
    pub fn next_chore(&mut self) -> Option<Chore> {
        let task = self.next_judging().or_else(|| self.next_reading())?;
        Some(Chore { pin: self.reader.snapshot(), task })
    }

    /// Takes in what a chore returned.
    pub fn finish(&mut self, sifted: Sifted) {
        match sifted {
            Sifted::Read(slices) => {
                self.next = Some(slices.last().expect("at least one entry is read").slots.end);
                self.read_bytes += slices.iter().map(|slice| slice.bytes).sum::<u64>();
                self.unjudged.push_back(slices);
            }
            Sifted::Judged(slices) => {
                self.is_judging = false;
                self.ready.extend(slices);
            }
        }
    }

    pub fn has_slice(&self) -> bool {
        !self.ready.is_empty()
    }

    /// About half of what is ready, so that a late chore is spread over the next few runs.
    pub fn take_slice(&mut self) -> Option<Slice> {
        let bytes_max = (self.read_bytes / 2).max(self.chore_bytes);
        let mut slice = self.ready.pop_front()?;
        while slice.bytes < bytes_max
            && slice.rows.len() < SLICE_ROWS_MAX
            && let Some(next) = self.ready.pop_front()
        {
            slice.extend(next);
        }
        self.read_bytes -= slice.bytes;
        self.owed_bytes = self.owed_bytes.saturating_sub(slice.bytes);
        Some(slice)
    }

    /// The next slice, for a caller that has no other thread to run chores on.
    pub fn sift(&mut self, executor: &Executor) -> crate::Result<Option<Slice>> {
        self.consult(executor);
        for _kind in 0..2 {
            if let Some(chore) = self.next_chore() {
                self.finish(chore.run()?);
            }
        }
        Ok(self.take_slice())
    }

    fn next_judging(&mut self) -> Option<Task> {
        let slices = self.unjudged.pop_front_if(|_| !self.is_judging)?;
        self.is_judging = true;
        Some(Task::Judge(slices))
    }

    fn next_reading(&mut self) -> Option<Task> {
        let unread_bytes = self.owed_bytes.saturating_sub(self.read_bytes);
        let is_due = unread_bytes >= self.chore_bytes
            && self.read_bytes < READY_CHORES_MAX * self.chore_bytes;
        let from = self.next.take_if(|next| is_due && *next < self.reader.applied())?;
        let bytes_max = unread_bytes.min(CHORE_GROWTH * self.chore_bytes) as usize;
        Some(Task::Read { from, bytes_max })
    }
}
