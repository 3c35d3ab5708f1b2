//! A [`Pipeline`] lets several threads share one [`Executor`], so that it does only what needs an order.
//!
//! ```text
//!   look rows up │ execute │ encode
//!                look rows up │ execute │ encode
//!                          look rows up │ execute │ encode
//! ```
//!
//! Each [`RunJob`] takes its commands through all three steps on one thread, which keeps them in its
//! core's cache and costs no hand-off. Only the middle step holds the executor. Runs take it in
//! whatever order they get there: none of their commands has been answered, so any order is right.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;

use crate::in_flight::Batches;
use crate::{Executed, Executor, Lack, Progress, Result, Standing, StateMachine, Wanted, Work};

pub struct Pipeline {
    shared: Arc<Shared>,
    newest: Moment,
}

struct Shared {
    machine: Arc<dyn StateMachine>,
    progress: Progress,
    busy: meters::Busy,
    in_order: Mutex<InOrder>,
    /// As the last turn left them.
    in_flight: Mutex<Batches>,
}

struct InOrder {
    /// A run that fails may leave a command half done, so every later one fails too.
    executor: Result<Executor>,
    turns: u64,
    spent_bytes: u64,
    /// Of the newest job that has had its turn.
    newest: Moment,
}

/// When a job was made.
#[derive(Clone, Copy)]
struct Moment {
    /// Counts from one.
    job: u64,
    now: SystemTime,
    /// The sum of [`Work::since_last_run`] so far, and whether the first job knew its own.
    elapsed: Duration,
    is_start_known: bool,
}

pub struct RunJob {
    shared: Arc<Shared>,
    made: Moment,
    work: Work,
    in_flight: Batches,
    credit_bytes: u64,
}

/// What a run did.
pub struct Ran {
    /// Counts from zero. The batches of one turn take the slots after those of the turn before.
    pub turn: u64,
    pub batches: Vec<Executed>,
    /// See the methods of [`Executor`] that have these names.
    pub passed_over: Vec<usize>,
    pub lacking: Vec<(usize, Wanted)>,
    pub refused: Vec<(usize, Lack)>,
    pub work_done: Vec<u64>,
    pub standing: Standing,
    /// The bytes of all batches and replies up to and including this turn's.
    pub spent_bytes: u64,
}

impl Pipeline {
    pub fn new(executor: Executor) -> Self {
        let (machine, progress) = (executor.machine.clone(), executor.progress());
        let busy = meters::Busy::new(executor.options.shard.0, "executor");
        let (now, elapsed) = (SystemTime::UNIX_EPOCH, Duration::ZERO);
        let newest = Moment { job: 0, now, elapsed, is_start_known: true };
        let in_order = InOrder { executor: Ok(executor), turns: 0, spent_bytes: 0, newest };
        let shared = Shared {
            machine,
            progress,
            busy,
            in_order: Mutex::new(in_order),
            in_flight: Mutex::default(),
        };
        Self { shared: Arc::new(shared), newest }
    }

    /// See [`Executor::progress`]. A job that waits for its turn gets on as long as the executor does.
    pub fn progress(&self) -> Progress {
        self.shared.progress.clone()
    }

    /// The run takes no further command once [`Ran::spent_bytes`] has reached `credit_bytes`, so it
    /// may take none.
    pub fn job(&mut self, work: Work, credit_bytes: u64) -> RunJob {
        self.newest = Moment {
            job: self.newest.job + 1,
            now: work.now,
            elapsed: self.newest.elapsed.saturating_add(work.since_last_run.unwrap_or_default()),
            is_start_known: self.newest.is_start_known && work.since_last_run.is_some(),
        };
        let in_flight = self.shared.in_flight.lock().clone();
        RunJob { shared: self.shared.clone(), made: self.newest, work, in_flight, credit_bytes }
    }
}

impl RunJob {
    pub fn run(self) -> Result<Ran> {
        let Self { shared, made, mut work, in_flight, credit_bytes } = self;
        let rows = work.look_up(&*shared.machine, in_flight)?;
        if let Some(chunk) = &mut work.chunk {
            chunk.judge_again(&work.committed)?;
        }

        let mut guard = shared.in_order.lock();
        let InOrder { executor, turns, spent_bytes, newest } = &mut *guard;
        // A run that was overtaken must not turn the clock back, nor count any time twice.
        let before = std::mem::replace(newest, std::cmp::max_by_key(*newest, made, |it| it.job));
        work.now = newest.now;
        work.since_last_run =
            (before.job > 0 || newest.is_start_known).then(|| newest.elapsed - before.elapsed);
        let credit_left = credit_bytes.saturating_sub(*spent_bytes);
        work.bytes_max = work.bytes_max.min(credit_left.try_into().unwrap_or(usize::MAX));
        if credit_left == 0 {
            (work.commands, work.ids) = Default::default();
        }
        let sound = executor.as_mut().map_err(|error| error.clone())?;
        let drafts = match shared.busy.during(|| sound.run_in_order(work, rows)) {
            Ok(drafts) => drafts,
            Err(error) => {
                *executor = Err(error.clone());
                return Err(error);
            }
        };
        *spent_bytes += drafts.bytes();
        let ran = Ran {
            turn: std::mem::replace(turns, *turns + 1),
            batches: Vec::new(),
            passed_over: sound.passed_over().to_vec(),
            lacking: sound.take_lacking(),
            refused: sound.refused().to_vec(),
            work_done: sound.work_done().to_vec(),
            standing: sound.standing(),
            spent_bytes: *spent_bytes,
        };
        let _earlier = std::mem::replace(&mut *shared.in_flight.lock(), sound.in_flight());
        parking_lot::MutexGuard::unlock_fair(guard);

        Ok(Ran { batches: drafts.encode(), ..ran })
    }
}
