//! Runs a [`Keeper`](keeper::Keeper) on a real machine: tokio carries the messages, one thread
//! drives each shard's keeper, and a pool runs its jobs.
//!
//! It trusts what the keeper trusts. Its own part is to carry messages, jobs and the time.

mod balance;
mod calls;
mod driver;
mod host;
mod key_file;
mod mailbox;
mod published;
mod shard;
pub mod shard_key;
pub mod signing_key;
pub mod site_key;
mod workers;

use std::sync::{Arc, mpsc};
use std::time::Duration;

use bytes::Bytes;
use paxos::{KeeperId, Slot};
use store::{Reader, Snapshot};
use tokio::sync::{oneshot, watch};

pub use calls::Answerer;
pub use host::{Host, start};
use keeper::{Input, Refusal, Status};
use mailbox::Mail;
use published::Published;

/// A leader transfer takes a few round trips. This leaves time for a failed one and an election as well.
const RETIREMENT_MAX: Duration = Duration::from_secs(2);

/// One shard's running keeper, as its clients see it.
#[derive(Clone)]
pub struct Handle {
    mailbox: mpsc::Sender<Mail>,
    status: watch::Receiver<Published>,
    applied: watch::Receiver<Applied>,
}

/// How far a keeper's store has come.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Applied {
    /// Counts the times it has started over. A snapshot's store stands still after the next.
    pub store: u32,
    pub end: Slot,
}

type WriteResult = Result<Bytes, Refusal>;
type ReadResult = Result<Reader, Refusal>;

impl Handle {
    /// Has the leader execute `command`, and returns its reply once that is committed.
    pub async fn write(&self, command: Bytes) -> Result<Bytes, Refusal> {
        let (answer, answered) = oneshot::channel();
        self.mailbox.send(Mail::Write(command, answer)).map_err(|_| Refusal::NoLeader)?;
        answered.await.unwrap_or(Err(Refusal::TimedOut))
    }

    /// Returns committed state that includes every write acknowledged before the call.
    pub async fn read(&self) -> Result<Snapshot, Refusal> {
        let (answer, answered) = oneshot::channel();
        self.mailbox.send(Mail::Read(answer)).map_err(|_| Refusal::NoLeader)?;
        Ok(answered.await.unwrap_or(Err(Refusal::NoLeader))?.snapshot())
    }

    /// Begins to pass leadership on, unnoticed by clients. See [`Input::TransferLeadership`].
    pub fn transfer_leadership(&self, to: Option<KeeperId>) {
        self.deliver(Input::TransferLeadership(to));
    }

    /// Gives up leading and relaying for good. Returns once no other keeper needs this one and
    /// the requests made until then are answered, or after a short while. It serves later ones too.
    pub async fn retire(&self) {
        let (farewell, may_leave) = oneshot::channel();
        _ = self.mailbox.send(Mail::Retire(farewell));
        _ = tokio::time::timeout(RETIREMENT_MAX, may_leave).await;
    }

    /// Changes as soon as more of the log has been applied, and closes when the keeper stops.
    pub fn applied(&self) -> watch::Receiver<Applied> {
        self.applied.clone()
    }

    /// At most a heartbeat old.
    pub fn status(&self) -> Arc<Status> {
        self.status.borrow().read()
    }

    fn deliver(&self, input: Input) {
        // If the keeper has stopped, it was closed, or `Host::stopped` says why.
        _ = self.mailbox.send(Mail::Input(input));
    }
}
