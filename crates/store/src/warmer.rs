//! The [`Warmer`] fetches what a command will read from the disk, so that the executor need not wait.
//!
//! It runs the command on the committed state, and throws away all that this writes and returns.
//! What is left is a warm cache. No answer rests on it, since the executor runs the command again.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

use crate::{Error, Executor, Reader, Result, StateMachine, Transaction};

/// A command holds what it reads in memory. Those that read more than this go one at a time.
const LIGHT_READ_BYTES_MAX: usize = 4 << 20;

/// Any number of threads may use it at once.
pub struct Warmer {
    reader: Reader,
    machine: Arc<dyn StateMachine>,
    heavy_turn: Mutex<()>,
}

impl Warmer {
    pub fn new(executor: &Executor) -> Self {
        let (reader, machine) = (executor.reader.clone(), executor.machine.clone());
        Self { reader, machine, heavy_turn: Mutex::new(()) }
    }

    /// Any fault is left for the executor to meet.
    pub fn warm(&self, command: &Bytes) {
        if let Err(Error::WouldBlock) = self.rehearse(command, LIGHT_READ_BYTES_MAX) {
            let _turn = self.heavy_turn.lock();
            _ = self.rehearse(command, usize::MAX);
        }
    }

    fn rehearse(&self, command: &Bytes, read_bytes_max: usize) -> Result<Bytes> {
        let mut tx = Transaction::new(self.reader.snapshot(), None);
        tx.read_bytes_max = read_bytes_max;
        self.machine.execute(command.clone(), &mut tx)
    }
}
