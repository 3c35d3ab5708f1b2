//! The [`Warmer`] fetches what a command will read from the disk, so that the executor need not wait.
//!
//! It runs the command on the committed state, and throws away all that this writes and returns.
//! What is left is a warm cache. No answer rests on it, since the executor runs the command again.

use std::sync::Arc;

use bytes::Bytes;

use crate::transaction::Allowance;
use crate::{Error, Executor, Progress, Reader, Result, StateMachine, Transaction};

/// A command holds what it reads in memory. One that reads more than this is costly.
const LIGHT_READ_BYTES_MAX: usize = 4 << 20;

/// Any number of threads may use it at once. Any fault is left for the executor to meet.
pub struct Warmer {
    reader: Reader,
    machine: Arc<dyn StateMachine>,
}

impl Warmer {
    pub fn new(executor: &Executor) -> Self {
        Self { reader: executor.reader.clone(), machine: executor.machine.clone() }
    }

    /// Gives up, and returns false, if the command is costly.
    pub fn warm(&self, command: &Bytes, progress: &Progress) -> bool {
        let rehearsed = self.rehearse(command, Allowance::LIGHT, LIGHT_READ_BYTES_MAX, progress);
        !matches!(rehearsed, Err(Error::WouldBlock))
    }

    /// Call it for one command at a time.
    pub fn warm_costly(&self, command: &Bytes, progress: &Progress) {
        _ = self.rehearse(command, Allowance::REHEARSAL, usize::MAX, progress);
    }

    fn rehearse(
        &self,
        command: &Bytes,
        allowance: Allowance,
        read_bytes_max: usize,
        progress: &Progress,
    ) -> Result<Bytes> {
        if progress.is_cancelled() {
            return Err(Error::TooMuchWork);
        }
        let mut tx = Transaction::new(self.reader.snapshot(), None).reporting_to(progress);
        tx.read_bytes_max = read_bytes_max;
        tx.allow(allowance);
        self.machine.execute(command.clone(), &mut tx)
    }
}
