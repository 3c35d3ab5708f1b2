//! What the state machine does for the audit [trail]: its own commands, and the events of writes.

use std::cell::Cell;

use bytes::Bytes;
use store::{Error, Transaction};
use trail::{Ledger, Outcome, Queue, Statement, Witness};

use crate::rows::Counters;
use crate::{Failure, Rejection, rejection};

/// The [`Witness`] of the running command, if it has one.
pub(crate) struct Witnessed {
    statement: Bytes,
    is_complete: Cell<bool>,
}

pub(crate) fn is_command(command: &[u8]) -> bool {
    matches!(command.first(), Some(&(trail::APPEND | trail::GIVE_UP | trail::FOLD | trail::SEAL)))
}

/// The response to a [`trail::SEAL`] is the number of pages that the last of them vouches for.
pub(crate) fn execute(
    command: &Bytes,
    ledger: &Ledger,
    tx: &mut Transaction,
) -> Result<Bytes, Failure> {
    let is_sound = match command[0] {
        trail::APPEND => ledger.append(command, 0, tx)?,
        trail::FOLD => Queue::fold(command, ledger, tx)?,
        trail::GIVE_UP => Ledger::give_up(command, tx).map(|()| true)?,
        _ => {
            let pages = ledger.seal(Counters::load(tx)?.is_loading, tx)?;
            return Ok(rejection::accept_encoded(&pages.to_be_bytes()));
        }
    };
    Ok(is_sound.then(|| rejection::accept(&())).ok_or(Rejection::Malformed)?)
}

impl Witnessed {
    pub fn take(command: &mut Bytes) -> Self {
        Self { statement: Witness::take(command), is_complete: Cell::new(false) }
    }

    /// Records the call if its command has written anything. Without a `revision`, its keeper may
    /// learn that later, and then records the call as well.
    pub fn note(
        &self,
        outcome: Outcome,
        revision: Option<i64>,
        tx: &mut Transaction,
    ) -> Result<(), Error> {
        if tx.written_bytes() > 0
            && let Some(statement) =
                Statement::ended(&self.statement, outcome, revision.unwrap_or(0))
        {
            Queue::add(tx, &statement)?;
            self.is_complete.set(revision.is_some());
        }
        Ok(())
    }

    /// For a call whose event has no revision.
    pub fn passing(&self, reply: Bytes, tx: &mut Transaction) -> Result<Bytes, Failure> {
        self.note(Outcome::Ok, Some(0), tx)?;
        Ok(reply)
    }

    /// A command that was rejected after all has been undone, with its event.
    pub fn reply(&self, reply: Bytes) -> Bytes {
        let is_accepted = || matches!(rejection::decode_reply(reply.clone()), Some(Ok(_)));
        if self.is_complete.get() && is_accepted() { Witness::confirm(&reply) } else { reply }
    }
}
