//! The [`Scanner`] stands between jobs and the executor, so that neither waits for the other.
//!
//! One job follows another for as long as cleaning is owed. What they find queues here, and is
//! handed out in even chunks, which go along with clients' commands and need no turn of their own.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use paxos::Slot;

use super::job::{CHUNK_ROWS_MAX, CHUNKS_OUT_MAX, Chunk, ScanJob, Scanned, Task};
use super::live_rows::{LiveRows, Marking, RewrittenSlots};
use crate::{Executor, Pass, Reader, Snapshot, Standing};

/// A job that finds much owed reads up to this many times the least.
const JOB_GROWTH: u64 = 4;

/// No more is read while this many jobs' worth waits for the executor.
const READY_JOBS_MAX: u64 = 12;

/// A million rows a second take three or four, and more where the index is on the disk.
const JUDGING_JOBS_MAX: usize = 8;
/// What was read is judged in jobs of about this many rows.
const JUDGED_ROWS: usize = CHUNK_ROWS_MAX / 2;
/// No more are judged while this many wait. Each is sought again in all that was written since.
const READY_ROWS_MAX: usize = (1 + CHUNKS_OUT_MAX) * CHUNK_ROWS_MAX;

/// Belongs to one executor, which must be given every chunk that is taken.
pub struct Scanner {
    reader: Reader,
    gc_job_bytes: u64,
    /// Where the next reading begins. None while one is under way.
    next: Option<Slot>,
    /// As the executor last said, less the chunks that it had not finished.
    owed_bytes: u64,
    wanted_below: Slot,
    /// All that was read and not yet taken.
    read_bytes: u64,
    unjudged: VecDeque<Chunk>,
    /// What is being judged, or has been while something earlier has not, by its first slot.
    judging: BTreeMap<Slot, Option<Vec<Chunk>>>,
    ready: VecDeque<Chunk>,
    /// The end and the bytes of each chunk that was taken, until the executor says that it is past it.
    out: VecDeque<(Slot, u64)>,
    overlap_bytes: u64,
    /// No chunk that is handed out goes past this.
    end: Slot,
    marks: Marks,
    rewritten: RewrittenSlots,
}

/// What is known of the [`LiveRows`].
enum Marks {
    None,
    /// Empty while a job has it.
    Coming(Option<Box<Marking>>),
    Ready(Arc<LiveRows>),
}

impl Scanner {
    pub fn new(executor: &Executor) -> Self {
        Self {
            reader: executor.reader.clone(),
            gc_job_bytes: executor.options.gc_job_bytes as u64,
            next: Some(executor.rewriter.pacer.cursor()),
            owed_bytes: 0,
            wanted_below: Slot::LIMIT,
            read_bytes: 0,
            unjudged: VecDeque::new(),
            judging: BTreeMap::new(),
            ready: VecDeque::new(),
            out: VecDeque::new(),
            overlap_bytes: 0,
            end: Slot::LIMIT,
            marks: Marks::None,
            rewritten: executor.rewriter.rewritten.clone(),
        }
    }

    /// Learns how much cleaning is owed after a run.
    pub fn consult(&mut self, standing: &Standing) {
        self.out.retain(|&(end, _)| end > standing.cursor);
        self.owed_bytes = standing.owed_bytes.saturating_sub(self.out_bytes());
        self.wanted_below = standing.wanted_below;
    }

    /// A job that is due. One may be reading at a time, and several judging.
    pub fn next_job(&mut self) -> Option<ScanJob> {
        let task = self.next_judging().or_else(|| self.next_reading());
        let (task, pin) = (task.or_else(|| self.next_marking())?, self.reader.snapshot());
        if let Task::Read { slots, .. } = &task {
            self.begin_marking(slots.start, &pin);
        }
        Some(ScanJob { pin, task })
    }

    /// Takes in what a job returned.
    pub fn finish(&mut self, scanned: Scanned) {
        match scanned {
            Scanned::Marked(marking) => {
                self.marks = match marking.is_worthwhile(self.next.unwrap_or_default()) {
                    false => Marks::None,
                    true if marking.is_done() => Marks::Ready(marking.into_rows().into()),
                    true => Marks::Coming(Some(marking)),
                };
            }
            Scanned::Read(chunks) => {
                self.next = Some(chunks.last().expect("at least one entry is read").slots.end);
                self.read_bytes += chunks.iter().map(|chunk| chunk.bytes).sum::<u64>();
                self.unjudged.extend(chunks);
            }
            Scanned::Judged(chunks) => {
                self.judging.insert(chunks[0].slots.start, Some(chunks));
                while let Some(first) = self.judging.first_entry().filter(|it| it.get().is_some()) {
                    self.ready.extend(first.remove().into_iter().flatten());
                }
            }
        }
    }

    /// Holds back the slots from `end` on, until it is called again.
    pub fn stop_at(&mut self, end: Slot) {
        self.end = end;
    }

    /// Lets a full chunk go out beside others, as long as those have less than `bytes`.
    pub fn overlap_within(&mut self, bytes: usize) {
        self.overlap_bytes = bytes as u64;
    }

    pub fn has_chunk(&self) -> bool {
        self.out.is_empty() && self.due().next().is_some() || self.has_full_chunk()
    }

    /// Whether one is ready that need not wait, either to grow or for those that are out.
    pub fn has_full_chunk(&self) -> bool {
        self.out.len() < CHUNKS_OUT_MAX
            && self.out_bytes() < self.overlap_bytes
            && self.due().map(|chunk| chunk.rows.len()).sum::<usize>() >= CHUNK_ROWS_MAX
    }

    /// About half of what is ready, so that a late job is spread over the next few runs.
    pub fn take_chunk(&mut self) -> Option<Chunk> {
        let bytes_max = (self.read_bytes / 2).max(self.gc_job_bytes);
        let is_due = |chunk: &mut Chunk| chunk.slots.end <= self.end;
        let mut chunk = self.has_chunk().then(|| self.ready.pop_front())??;
        // A chunk frees nothing until all of it is written, so on a full disk it must not overshoot.
        while chunk.rows.len() < CHUNK_ROWS_MAX
            && let Some(next) =
                self.ready.pop_front_if(|it| is_due(it) && chunk.bytes + it.bytes <= bytes_max)
        {
            chunk.extend(next);
        }
        self.out.push_back((chunk.slots.end, chunk.bytes));
        self.read_bytes -= chunk.bytes;
        self.owed_bytes = self.owed_bytes.saturating_sub(chunk.bytes);
        Some(chunk)
    }

    /// The next chunk, for a caller that has no other thread to run jobs on.
    pub fn scan(&mut self, executor: &Executor) -> crate::Result<Option<Chunk>> {
        self.consult(&executor.standing());
        for _kind in 0..2 {
            for job in Vec::from_iter(std::iter::from_fn(|| self.next_job())) {
                self.finish(job.run()?);
            }
        }
        Ok(self.take_chunk())
    }

    fn due(&self) -> impl Iterator<Item = &Chunk> {
        self.ready.iter().take_while(|chunk| chunk.slots.end <= self.end)
    }

    fn out_bytes(&self) -> u64 {
        self.out.iter().map(|(_, bytes)| bytes).sum()
    }

    fn next_judging(&mut self) -> Option<Task> {
        let ready_rows = || self.ready.iter().map(|chunk| chunk.rows.len()).sum::<usize>();
        let is_due =
            |_: &mut _| self.judging.len() < JUDGING_JOBS_MAX && ready_rows() < READY_ROWS_MAX;
        let first = self.unjudged.pop_front_if(is_due)?;
        self.judging.insert(first.slots.start, None);
        let (mut rows, mut chunks) = (first.rows.len(), vec![first]);
        while let Some(next) = self.unjudged.pop_front_if(|_| rows < JUDGED_ROWS) {
            rows += next.rows.len();
            chunks.push(next);
        }
        let Marks::Ready(live) = &self.marks else { return Some(Task::Judge(chunks, None)) };
        let live = live.clone();
        if chunks[chunks.len() - 1].slots.end >= live.end() {
            self.marks = Marks::None;
        }
        Some(Task::Judge(chunks, Some(live)))
    }

    /// Only for a pass that has far to go, and spends its time on headers and not on values.
    fn begin_marking(&mut self, from: Slot, snapshot: &Snapshot) {
        let totals = &snapshot.state.mark.totals;
        let end = totals.rewrite_below.min(snapshot.applied());
        if matches!(self.marks, Marks::None)
            && let Some(pass) = totals.pass()
            && (pass.kind == Pass::Headers || totals.value_bytes < totals.live_bytes)
            && from + pass.slots_total / 8 < end
            && totals.live_bytes >= snapshot.shared.options.unsaved_header_bytes
            && snapshot.has_room_to_linger()
        {
            let marking = Marking::new(snapshot, from, end, self.rewritten.clone());
            self.marks = Marks::Coming(Some(marking.into()));
        }
    }

    fn next_marking(&mut self) -> Option<Task> {
        let Marks::Coming(marking) = &mut self.marks else { return None };
        marking.take().map(Task::Mark)
    }

    fn next_reading(&mut self) -> Option<Task> {
        let unread_bytes = self.owed_bytes.saturating_sub(self.read_bytes);
        let is_due = unread_bytes >= self.gc_job_bytes
            && self.read_bytes < READY_JOBS_MAX * self.gc_job_bytes
            && self.reader.is_index_checked();
        let end = self.wanted_below;
        let from = self.next.take_if(|next| is_due && *next < end.min(self.reader.applied()))?;
        let bytes_max = unread_bytes.min(JOB_GROWTH * self.gc_job_bytes) as usize;
        Some(Task::Read { slots: from..end, bytes_max })
    }
}
