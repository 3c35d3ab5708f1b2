//! The [`Runs`] of the executor that are out. They take their turns in any order and come back in
//! any order, and are handed on in the order of their turns, which is that of their slots.

use std::collections::BTreeMap;
use std::time::Duration;

use paxos::Leader;
use store::{Executor, Pipeline, Ran, Work};

use super::context::Context;
use super::write_queue::Queued;
use crate::job::{Lane, RUNS_MAX, TermResult};

pub(super) struct Runs {
    pipeline: Pipeline,
    /// By the number of the job.
    out: BTreeMap<u64, Run>,
    next_job: u64,
    /// Those that have come back and wait for an earlier turn, by their own.
    back: BTreeMap<u64, (u64, Ran)>,
    next_turn: u64,
    /// Of the runs that have been handed on.
    spent_bytes: u64,
}

pub(super) struct Run {
    /// The executor may leave some of these for a later run.
    pub writes: Vec<Queued>,
    pub began_at: Duration,
    bytes: usize,
    /// Of the membership when it began.
    version: u64,
}

impl Runs {
    pub fn new(executor: Executor) -> Self {
        let (pipeline, (out, back)) = (Pipeline::new(executor), Default::default());
        Self { pipeline, out, next_job: 0, back, next_turn: 0, spent_bytes: 0 }
    }

    pub fn len(&self) -> usize {
        self.out.len()
    }

    pub fn is_empty(&self) -> bool {
        self.out.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.out.len() >= RUNS_MAX
    }

    pub fn versions(&self) -> impl Iterator<Item = u64> {
        self.out.values().map(|run| run.version)
    }

    pub fn writes(&self) -> impl Iterator<Item = &Queued> {
        self.out.values().flat_map(|run| &run.writes)
    }

    pub fn writes_len(&self) -> usize {
        self.out.values().map(|run| run.writes.len()).sum()
    }

    /// Of the writes, which is about what their batches will hold.
    pub fn bytes(&self) -> usize {
        self.out.values().map(|run| run.bytes).sum()
    }

    /// This run and those that are out take no further command once they have made `credit_bytes`.
    pub fn start(
        &mut self,
        (writes, work): (Vec<Queued>, Work),
        credit_bytes: usize,
        leader: &Leader,
        cx: &mut Context,
    ) {
        let bytes = writes.iter().map(|it| it.write.weight()).sum();
        let version = leader.membership().version;
        let run = Run { writes, began_at: cx.now, bytes, version };
        let job = self.next_job;
        self.next_job += 1;
        self.out.insert(job, run);
        let task = self.pipeline.job(work, self.spent_bytes.saturating_add(credit_bytes as u64));
        cx.run_long(Lane::Executor, leader.ballot(), self.pipeline.progress(), move || {
            Ok(TermResult::Executed { job, ran: task.run()? })
        });
    }

    pub fn finish(&mut self, job: u64, ran: Ran) {
        self.back.insert(ran.turn, (job, ran));
    }

    /// The run whose batches take the next slots, if it is back.
    pub fn take_next(&mut self) -> Option<(Run, Ran)> {
        let (job, ran) = self.back.remove(&self.next_turn)?;
        (self.next_turn, self.spent_bytes) = (self.next_turn + 1, ran.spent_bytes);
        Some((self.out.remove(&job).expect("a job ends once"), ran))
    }
}
