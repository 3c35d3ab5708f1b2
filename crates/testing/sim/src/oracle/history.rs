//! The [`History`] checks what clients are told.
//!
//! Linearizability needs no search here. Every execution of a command, on any leader, signs one
//! extra row, and notes whose signature it found there. So executions form a tree, and any answer
//! or state names a point in it. All those points must lie on one path; replaying that path in
//! the [`Model`] must give the same answers; and no read may see less than was known when it began.

use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes};
use keeper::Refusal;
use parking_lot::Mutex;
use records::{Records, Retention, Sealing};
use store::{Pass, Snapshot, StateMachine, Transaction, View};

use super::model::{CONFIGURE, Model, Operation, REDEAL};
use super::request_ids::{ID_LIMITS, RequestIds};

/// Outside the prefixes that the record store uses.
const SIGNATURE_KEY: &[u8] = b"signature";

pub struct History {
    writes: Vec<Write>,
    pub ids: RequestIds,
    /// The first stands for the empty state.
    executions: Arc<Mutex<Vec<Execution>>>,
    /// The executions known to be committed, in order, and the state after each.
    path: Vec<(usize, Model)>,
    /// An acceptor whose vote is needed may claim to be short of space, and puts are then refused.
    pub may_lack_space: bool,
}

#[derive(Clone, Copy, Debug)]
pub enum Call {
    Write(usize),
    /// It must see at least this far along the path.
    Read {
        depth: usize,
    },
}

/// Of a write that has an id.
pub enum Try {
    First(Operation),
    /// It names the first.
    Later(usize),
}

struct Write {
    operation: Operation,
    /// The number of its first try, if it has an id.
    first: Option<usize>,
    is_refused: bool,
    is_applied: bool,
}

#[derive(Default)]
struct Execution {
    write: usize,
    parent: usize,
    depth: usize,
    reply: Bytes,
}

/// The record store, with the signing around it.
struct Signing {
    records: Records,
    executions: Arc<Mutex<Vec<Execution>>>,
}

impl History {
    pub fn new() -> Self {
        let executions = Arc::new(Mutex::new(vec![Execution::default()]));
        Self {
            writes: Vec::new(),
            ids: RequestIds::default(),
            executions,
            path: vec![(0, Model::new())],
            may_lack_space: false,
        }
    }

    pub fn state_machine(&self, retention: Retention) -> Arc<dyn StateMachine> {
        let records = Records::new(retention).with_id_limits(ID_LIMITS);
        Arc::new(Signing { records, executions: self.executions.clone() })
    }

    pub fn latest(&self) -> &Model {
        &self.path[self.path.len() - 1].1
    }

    pub fn begin_write(&mut self, operation: Operation, sealing: Sealing) -> (Call, Bytes) {
        let number = self.writes.len();
        tracing::debug!("write {number} begins: {operation:?}");
        let command = numbered(number, &operation.command(number, number, sealing));
        self.writes.push(Write { operation, first: None, is_refused: false, is_applied: false });
        (Call::Write(number), command)
    }

    pub fn begin_try(&mut self, attempt: Try, sealing: Sealing, now: Duration) -> (Call, Bytes) {
        let number = self.writes.len();
        let (first, operation) = match attempt {
            Try::First(operation) => (number, operation),
            Try::Later(first) => (first, self.writes[first].operation.clone()),
        };
        let command = self.ids.with_id(first, operation.command(first, number, sealing), now);
        tracing::debug!("write {number} begins, with the id of {first}: {operation:?}");
        let write = Write { operation, first: Some(first), is_refused: false, is_applied: false };
        self.writes.push(write);
        (Call::Write(number), numbered(number, &command))
    }

    pub fn begin_read(&self) -> Call {
        Call::Read { depth: self.path.len() - 1 }
    }

    pub fn end_write(&mut self, call: Call, result: Result<Bytes, Refusal>) {
        let Call::Write(number) = call else { panic!("P4: a read got a write's answer") };
        tracing::debug!("write {number} ends: {:?}", result.as_ref().map(drop));
        match result {
            Ok(mut reply) => {
                let execution = reply.get_u64() as usize;
                self.commit(execution);
                let execution = &self.executions.lock()[execution];
                let is_its_own = execution.write == number && execution.reply == reply;
                assert!(is_its_own, "P4: write {number} got another's answer");
            }
            Err(Refusal::TimedOut) => {}
            Err(Refusal::NoSpace) if !self.may_lack_space => {
                panic!("write {number} was refused for space, and no disk lacks any")
            }
            Err(Refusal::NoLeader | Refusal::Busy | Refusal::TooLarge | Refusal::NoSpace) => {
                let write = &mut self.writes[number];
                assert!(!write.is_applied, "P4: write {number} was refused, yet took effect");
                write.is_refused = true;
            }
        }
    }

    pub fn end_read(&mut self, call: Call, snapshot: &Snapshot) -> store::Result<()> {
        let Call::Read { depth: due } = call else { panic!("P4: a write got a read's answer") };
        let depth = self.check_state(snapshot)?;
        tracing::debug!("a read sees {depth} writes, at slot {}", snapshot.applied());
        assert!(depth >= due, "P2: a read misses {} writes that were known before it", due - depth);
        Ok(())
    }

    /// Returns how many writes the snapshot shows.
    pub fn check_state(&mut self, snapshot: &Snapshot) -> store::Result<usize> {
        let depth = self.commit(signature(snapshot)?);
        self.path[depth].1.check_records(snapshot)?;
        // Every keeper that restarted here would empty its store.
        snapshot.check_totals().expect("P5: the totals are exact");
        Ok(depth)
    }

    /// Someone has seen the effect of `execution`. Returns its place on the path.
    fn commit(&mut self, execution: usize) -> usize {
        let executions = self.executions.clone();
        let executions = executions.lock();
        let (mut news, mut ancestor) = (Vec::new(), execution);
        while executions[ancestor].depth >= self.path.len() {
            news.push(ancestor);
            ancestor = executions[ancestor].parent;
        }
        let is_on_path = self.path[executions[ancestor].depth].0 == ancestor;
        assert!(is_on_path, "P1: a write that clients had seen is gone");

        for execution in news.into_iter().rev() {
            let Execution { write: number, ref reply, .. } = executions[execution];
            let mut model = self.latest().clone();
            let write = &mut self.writes[number];
            assert!(!write.is_refused, "P4: write {number} was refused, yet took effect");
            assert!(!write.is_applied, "P4: write {number} took effect twice");
            write.is_applied = true;
            if write.first.is_none_or(|first| self.ids.check(first, reply)) {
                model.check_reply(&write.operation, write.first.unwrap_or(number), reply.clone());
            }
            self.path.push((execution, model));
        }
        executions[execution].depth
    }
}

impl StateMachine for Signing {
    fn execute(&self, mut command: Bytes, tx: &mut Transaction) -> store::Result<Bytes> {
        let (write, parent) = (command.get_u64() as usize, signature(tx)?);
        let reply = if let Some(mut version) = command.strip_prefix(CONFIGURE) {
            let version = version.get_u64();
            if tx.configuration_version() < Some(version) {
                tx.set_configuration(version, command);
            }
            Bytes::new()
        } else if let Some(with_values) = command.strip_prefix(REDEAL) {
            tx.begin_pass(if with_values == [1] { Pass::Values } else { Pass::Headers });
            Bytes::new()
        } else {
            self.records.execute(command, tx)?
        };
        let mut executions = self.executions.lock();
        let (number, depth) = (executions.len(), executions[parent].depth + 1);
        tx.put(SIGNATURE_KEY, &numbered(number, &[]), Bytes::new());
        executions.push(Execution { write, parent, depth, reply: reply.clone() });
        Ok(numbered(number, &reply))
    }

    fn visit_values(&self, command: &Bytes, visit: &mut dyn FnMut(dealing::Sealed)) {
        self.records.visit_values(&command.slice(size_of::<u64>()..), visit);
    }

    fn prepare(&self, commands: &[Bytes], tx: &mut Transaction) -> store::Result<()> {
        let unnumbered = commands.iter().map(|command| command.slice(size_of::<u64>()..));
        let is_for_records = |it: &Bytes| !it.starts_with(CONFIGURE) && !it.starts_with(REDEAL);
        self.records.prepare(&Vec::from_iter(unnumbered.filter(is_for_records)), tx)
    }

    fn housekeep(&self, tx: &mut Transaction) -> store::Result<()> {
        self.records.housekeep(tx)
    }

    fn history_bytes(&self, tx: &Transaction) -> store::Result<u64> {
        self.records.history_bytes(tx)
    }

    fn follow(&self, committed: &Snapshot) -> store::Result<()> {
        self.records.follow(committed)
    }
}

fn signature(view: &impl View) -> store::Result<usize> {
    Ok(view.get(SIGNATURE_KEY)?.map_or(0, |row| row.head().get_u64() as usize))
}

fn numbered(number: usize, rest: &[u8]) -> Bytes {
    [&(number as u64).to_be_bytes(), rest].concat().into()
}
