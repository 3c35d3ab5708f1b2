//! [`ColdWrites`] are those that the executor has passed over because they would wait for the disk.
//!
//! Jobs fetch what they read, and then they go back to the front of the queue. Others overtake them
//! meanwhile, which no client can tell from a slow network. None of them has been executed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use paxos::Ballot;
use store::{Executor, Warmer};

use super::context::Context;
use super::write_queue::{Queued, WriteQueue};
use crate::job::{Lane, TermResult};

/// About as many reads as a solid-state disk serves at once.
const JOBS_MAX: usize = 32;

/// The first of a job's writes waits for the last.
const JOB_WRITES_MAX: usize = 16;

pub(super) struct ColdWrites {
    warmer: Arc<Warmer>,
    waiting: WriteQueue,
    /// By the number of the job. A job stays here until it ends, even if its writes are taken away.
    warming: BTreeMap<u64, WriteQueue>,
    next_job: u64,
}

impl ColdWrites {
    pub fn new(executor: &Executor) -> Self {
        let warmer = Arc::new(Warmer::new(executor));
        Self { warmer, waiting: WriteQueue::default(), warming: BTreeMap::new(), next_job: 0 }
    }

    pub fn bytes(&self) -> usize {
        self.waiting.bytes() + self.warming.values().map(WriteQueue::bytes).sum::<usize>()
    }

    /// Takes over the writes at the ascending `positions` of a run.
    pub fn take_from(&mut self, run: &mut Vec<Queued>, positions: &[usize]) {
        let mut all = 0..;
        let is_cold = |_: &mut _| all.next().is_some_and(|it| positions.binary_search(&it).is_ok());
        run.extract_if(.., is_cold).for_each(|queued| self.waiting.push(queued));
    }

    pub fn start_jobs(&mut self, ballot: Ballot, cx: &mut Context) {
        while !self.waiting.is_empty() && self.warming.len() < JOBS_MAX {
            let count = self.waiting.len().div_ceil(JOBS_MAX).min(JOB_WRITES_MAX);
            let (job, warmer) = (self.next_job, self.warmer.clone());
            let (writes, mut commands) = (self.warming.entry(job).or_default(), Vec::new());
            for queued in self.waiting.take(count, usize::MAX) {
                commands.push(queued.write.command.clone());
                writes.push(Queued { is_warmed: true, ..queued });
            }
            self.next_job += 1;
            cx.run(Lane::Any, ballot, move || {
                commands.iter().for_each(|command| warmer.warm(command));
                Ok(TermResult::Warmed { job })
            });
        }
    }

    pub fn finish(&mut self, job: u64) -> Vec<Queued> {
        self.warming.remove(&job).expect("a job ends once").take_all()
    }

    pub fn take_expired(&mut self, now: Duration) -> Vec<Queued> {
        self.queues().flat_map(|queue| queue.take_expired(now)).collect()
    }

    pub fn take_all(&mut self) -> Vec<Queued> {
        self.queues().flat_map(WriteQueue::take_all).collect()
    }

    fn queues(&mut self) -> impl Iterator<Item = &mut WriteQueue> {
        self.warming.values_mut().chain([&mut self.waiting])
    }
}
