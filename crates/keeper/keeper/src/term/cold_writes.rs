//! [`ColdWrites`] are those that the executor has passed over because they would wait for the disk,
//! or keep it busy.
//!
//! Jobs fetch what they read, and then they go back to the front of the queue. Others overtake them
//! meanwhile, which no client can tell from a slow network. None of them has been executed.
//!
//! Those that turn out to be costly go one at a time: the next is rehearsed only once the last has
//! been executed. So however many wait, other writes get a run between any two.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use paxos::Ballot;
use store::{ClientId, Executor, Progress, Wanted, Warmer};

use super::context::Context;
use super::fair_queue::FairQueue;
use super::parked_writes::ParkedWrites;
use super::write_queue::{Queued, Stage, WriteQueue};
use crate::job::{Lane, TermResult};

/// About as many reads as a solid-state disk serves at once.
const JOBS_MAX: usize = 32;

/// The first of a job's writes waits for the last.
const JOB_WRITES_MAX: usize = 16;

/// Some 64 lookups, each of which may wait for the disk.
const STEP_KEYS: usize = 256;

/// What a write is charged for its turn, whose real cost is not known yet. It outweighs the write's bytes.
const WARMING_WORK: u64 = 4 << 20;

pub(super) struct ColdWrites {
    warmer: Arc<Warmer>,
    waiting: FairQueue,
    costly: FairQueue,
    pub parked: ParkedWrites,
    /// By the number of the job. A job stays here until it ends, even if its writes are taken away.
    warming: BTreeMap<u64, Warming>,
    next_job: u64,
}

struct Warming {
    writes: WriteQueue,
    /// How many it began with.
    count: usize,
    stage: Stage,
    progress: Progress,
}

impl ColdWrites {
    pub fn new(executor: &Executor) -> Self {
        let (waiting, costly, parked, warming) = Default::default();
        Self {
            warmer: Arc::new(Warmer::new(executor)),
            waiting,
            costly,
            parked,
            warming,
            next_job: 0,
        }
    }

    pub fn bytes(&self) -> usize {
        let warming = self.warming.values().map(|job| job.writes.bytes()).sum::<usize>();
        self.waiting.bytes() + self.costly.bytes() + self.parked.bytes() + warming
    }

    pub fn bytes_of(&self, client: ClientId) -> usize {
        let warming = self.warming.values().flat_map(|job| job.writes.iter());
        let warming = warming.filter(|it| it.client_id == client).map(|it| it.write.weight());
        self.waiting.bytes_of(client)
            + self.costly.bytes_of(client)
            + self.parked.bytes_of(client)
            + warming.sum::<usize>()
    }

    /// Takes over the writes at the ascending `positions` of a run. Some may be `lacking` values.
    pub fn take_from(
        &mut self,
        run: &mut Vec<Queued>,
        positions: &[usize],
        lacking: Vec<(usize, Wanted)>,
        now: Duration,
    ) {
        let (mut all, mut lacking) = (0.., lacking.into_iter().peekable());
        let is_cold = |_: &mut _| all.next().is_some_and(|it| positions.binary_search(&it).is_ok());
        for (queued, &position) in run.extract_if(.., is_cold).zip(positions) {
            if let Some((_, wanted)) = lacking.next_if(|it| it.0 == position) {
                self.parked.push(queued, wanted, now);
                continue;
            }
            match queued.stage {
                Stage::Untried => self.waiting.push(queued),
                Stage::Warmed | Stage::Costly => self.costly.push(queued),
            }
        }
    }

    /// `has_costly` says whether a costly write is back in the queue, or being executed.
    pub fn start_jobs(&mut self, ballot: Ballot, has_costly: impl Fn() -> bool, cx: &mut Context) {
        if !self.costly.is_empty()
            && self.warming.values().all(|job| job.stage != Stage::Costly)
            && !has_costly()
        {
            let mut writes = take_in_turn(&mut self.costly, 1);
            // It waits no longer for its turn than others do, but the rehearsal itself takes time.
            // Executing takes as long again, so after half the timeout no answer could come in time.
            writes[0].deadline = cx.now + cx.settings.tuning.request_timeout / 2;
            self.start_job(writes, Stage::Costly, ballot, cx);
        }
        while !self.waiting.is_empty() && self.warming.len() < JOBS_MAX {
            let count = self.waiting.len().div_ceil(JOBS_MAX).min(JOB_WRITES_MAX);
            let writes = take_in_turn(&mut self.waiting, count);
            self.start_job(writes, Stage::Warmed, ballot, cx);
        }
    }

    /// Returns the writes that may now be executed. `is_costly` is as the job found, for each write.
    pub fn finish(&mut self, job: u64, is_costly: &[bool]) -> Vec<Queued> {
        let mut job = self.warming.remove(&job).expect("a job ends once");
        // Writes are taken away from the front.
        let mut is_costly = is_costly[job.count - job.writes.len()..].iter();
        let mut writes = job.writes.take_all();
        let costly = writes.extract_if(.., |_| is_costly.next() == Some(&true));
        costly.for_each(|queued| self.costly.push(queued));
        writes
    }

    pub fn take_expired(&mut self, now: Duration) -> Vec<Queued> {
        let mut expired =
            self.take(|queue| queue.take_expired(now), |queue| queue.take_expired(|_| now));
        expired.extend(self.parked.take_expired(now));
        expired
    }

    pub fn take_all(&mut self) -> Vec<Queued> {
        let mut all = self.take(WriteQueue::take_all, FairQueue::take_all);
        all.extend(self.parked.take_all());
        all
    }

    fn start_job(&mut self, queued: Vec<Queued>, stage: Stage, ballot: Ballot, cx: &mut Context) {
        let (job, warmer) = (self.next_job, self.warmer.clone());
        let commands = Vec::from_iter(queued.iter().map(|it| it.write.command.clone()));
        let (mut writes, progress) = (WriteQueue::default(), Progress::in_steps_of(STEP_KEYS));
        queued.into_iter().for_each(|queued| writes.push(Queued { stage, ..queued }));
        let count = writes.len();
        self.warming.insert(job, Warming { writes, count, stage, progress: progress.clone() });
        self.next_job += 1;
        cx.run_long(Lane::Any, ballot, progress.clone(), move || {
            let is_costly = commands.iter().map(|command| {
                if stage == Stage::Costly {
                    warmer.warm_costly(command, &progress);
                    return false;
                }
                !warmer.warm(command, &progress)
            });
            Ok(TermResult::Warmed { job, is_costly: is_costly.collect() })
        });
    }

    /// A job that is left with no write stops.
    fn take(
        &mut self,
        from_job: impl Fn(&mut WriteQueue) -> Vec<Queued>,
        from_queue: impl Fn(&mut FairQueue) -> Vec<Queued>,
    ) -> Vec<Queued> {
        let mut taken = Vec::new();
        for job in self.warming.values_mut() {
            taken.extend(from_job(&mut job.writes));
            if job.writes.is_empty() {
                job.progress.cancel();
            }
        }
        taken.extend([&mut self.waiting, &mut self.costly].into_iter().flat_map(from_queue));
        taken
    }
}

fn take_in_turn(queue: &mut FairQueue, count: usize) -> Vec<Queued> {
    let taken = queue.take(count, usize::MAX);
    queue.charge(&taken, std::iter::repeat(WARMING_WORK));
    taken
}
