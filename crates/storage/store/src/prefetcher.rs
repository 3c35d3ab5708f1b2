//! The [`Prefetcher`] looks up what queued commands will read, while the executor is busy with
//! earlier ones. The executor never waits for it, and looks up whatever is missing itself.
//!
//! All its rows come from one snapshot, which the next run then takes for the committed state. So
//! they cannot be stale: what was written since lies on top of them in the [`Transaction`].

use std::sync::Arc;

use bytes::Bytes;

use crate::row::Short;
use crate::{Executor, Reader, Result, Row, Snapshot, StateMachine, Transaction};

/// A millisecond's work, if the index is in memory. That much is lost if the run begins first.
const JOB_COMMANDS_MAX: usize = 256;

/// No job begins once this many rows are gathered: four for each command of the longest run.
const GATHERED_ROWS_MAX: usize = 32_768;

/// A snapshot, and the rows of it that the first few commands of a run will read.
pub struct Prefetched {
    pub(crate) snapshot: Snapshot,
    commands: usize,
    pub(crate) rows: Vec<(Short, Option<Row>)>,
}

pub struct Prefetcher {
    reader: Reader,
    machine: Arc<dyn StateMachine>,
    /// Fewer are not worth waking a thread for.
    job_commands_min: usize,
    /// Begun only along with a job. So one that comes back after its run finds none to add to.
    gathered: Option<Prefetched>,
    is_job_out: bool,
}

pub struct PrefetchJob {
    machine: Arc<dyn StateMachine>,
    snapshot: Snapshot,
    commands: Vec<Bytes>,
}

impl From<Snapshot> for Prefetched {
    fn from(snapshot: Snapshot) -> Self {
        Self { snapshot, commands: 0, rows: Vec::new() }
    }
}

impl Prefetcher {
    pub fn new(executor: &Executor) -> Self {
        Self {
            reader: executor.reader.clone(),
            machine: executor.machine.clone(),
            job_commands_min: executor.options.batch_commands_max.div_ceil(256),
            gathered: None,
            is_job_out: false,
        }
    }

    /// `queue` holds the commands of the next run. Call it only while the term lasts.
    pub fn next_job<'a>(&mut self, queue: impl Iterator<Item = &'a Bytes>) -> Option<PrefetchJob> {
        let rows = self.gathered.as_ref().map_or(0, |gathered| gathered.rows.len());
        if self.is_job_out || rows >= GATHERED_ROWS_MAX {
            return None;
        }
        let seen = self.gathered.as_ref().map_or(0, |gathered| gathered.commands);
        let commands: Vec<_> = queue.skip(seen).take(JOB_COMMANDS_MAX).collect();
        if commands.len() < self.job_commands_min {
            return None;
        }
        self.is_job_out = true;
        let gathered = self.gathered.get_or_insert_with(|| self.reader.snapshot().into());
        Some(PrefetchJob {
            machine: self.machine.clone(),
            snapshot: gathered.snapshot.clone(),
            commands: commands.into_iter().cloned().collect(),
        })
    }

    /// Takes in what a job returned.
    pub fn finish(&mut self, found: Prefetched) {
        self.is_job_out = false;
        if let Some(gathered) = &mut self.gathered {
            gathered.commands += found.commands;
            gathered.rows.extend(found.rows);
        }
    }

    /// For the run that begins now.
    pub fn take(&mut self) -> Prefetched {
        self.gathered.take().unwrap_or_else(|| self.reader.snapshot().into())
    }
}

impl PrefetchJob {
    pub fn run(self) -> Result<Prefetched> {
        let mut tx = Transaction::new(self.snapshot.clone(), None);
        self.machine.prepare(&self.commands, &mut tx)?;
        let rows = tx.into_prefetched().collect();
        Ok(Prefetched { snapshot: self.snapshot, commands: self.commands.len(), rows })
    }
}
