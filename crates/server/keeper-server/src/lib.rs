//! Runs a [`Keeper`](keeper::Keeper) on a real machine: tokio carries the messages, one thread
//! drives each shard's keeper, and a pool runs its jobs.
//!
//! It trusts what the keeper trusts. Its own part is to carry messages, jobs and the time, to keep
//! the configuration in each log, and to run the shards that this node is a member of.

pub mod admin;
pub mod age;
mod announcer;
mod balance;
pub mod begun;
mod calls;
mod clock;
mod cold;
mod cold_reads;
mod confirmations;
pub mod disk_key;
mod driver;
mod fetches;
mod host;
mod inquiry;
pub mod key_command;
pub mod key_file;
mod liars;
mod links;
mod machine;
mod mailbox;
mod manager;
mod neighbours;
mod published;
mod requests;
mod shard;
pub mod shard_key;
pub mod signing_key;
pub mod site_key;
mod workers;

use std::sync::{Arc, mpsc};
use std::time::Duration;

use bytes::Bytes;
use net::Identity;
use paxos::{KeeperId, Slot};
use store::{Reader, Snapshot};
use tokio::sync::{Semaphore, oneshot, watch};

pub use calls::Answerer;
pub use clock::Clock;
pub use confirmations::Confirmation;
pub use fetches::Fetches;
pub use host::{CONFIGURATION_SHARD, Host, prepare, start};
use keeper::{Input, Refusal, Status};
pub use machine::{Command, Outdated, configuration};
use mailbox::Mail;
use published::Published;
use requests::Request;

/// A leader transfer takes a few round trips. This leaves time for a failed one and an election as well.
const RETIREMENT_MAX: Duration = Duration::from_secs(2);

/// One shard's running keeper, as its clients see it.
#[derive(Clone)]
pub struct Handle(Arc<Ways>);

/// The ways to the keeper's thread, and from it.
struct Ways {
    identity: Identity,
    mailbox: mpsc::Sender<Mail>,
    requests: requests::Sender,
    status: watch::Receiver<Published>,
    applied: watch::Receiver<Applied>,
}

/// How far a keeper's store has come.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Applied {
    /// Counts the times it has started over. A snapshot's store stands still after the next.
    pub store: u32,
    pub end: Slot,
    /// The version of the configuration in it.
    pub configuration: Option<u64>,
}

type WriteResult = Result<Bytes, Refusal>;
type ReadResult = Result<Reader, Refusal>;

impl Handle {
    /// Has the leader execute `command`, and returns its reply once that is committed.
    pub async fn write(&self, command: Bytes) -> Result<Bytes, Refusal> {
        await_life(&self.0.identity).await?;
        let reply = self.submit(machine::execute(machine::ANY_VERSION, &command)).await?;
        Ok(machine::open_reply(reply).expect("no version is later"))
    }

    /// Returns committed state that includes every write acknowledged before the call. Rights
    /// that are checked afterwards are no older than that state's. It may lack values, which
    /// [`Handle::read_with`] waits for.
    pub async fn read(&self) -> Result<Snapshot, Refusal> {
        let (answer, answered) = reactors::ask();
        self.0.requests.send(Request::Read(answer))?;
        let snapshot = answered.await.unwrap_or(Err(Refusal::NoLeader))?.snapshot();
        await_configuration(&self.0.identity, snapshot.configuration_version()).await?;
        Ok(snapshot)
    }

    /// This keeper's own store, for figures. Nothing confirms that it is up to date.
    pub async fn look(&self) -> Option<Reader> {
        let (answer, answered) = oneshot::channel();
        _ = self.0.mailbox.send(Mail::Look(answer));
        answered.await.ok()
    }

    /// Begins to pass leadership on, unnoticed by clients. See [`Input::TransferLeadership`].
    pub fn transfer_leadership(&self, to: Option<KeeperId>) {
        self.deliver(Input::TransferLeadership(to));
    }

    /// See [`Input::Watched`].
    pub fn note_watched(&self) {
        self.deliver(Input::Watched);
    }

    /// Gives up leading and relaying for good. Returns once no other keeper needs this one and
    /// the requests made until then are answered, or after a short while. It serves later ones too.
    pub async fn retire(&self) {
        let (farewell, may_leave) = oneshot::channel();
        _ = self.0.mailbox.send(Mail::Retire(farewell));
        _ = tokio::time::timeout(RETIREMENT_MAX, may_leave).await;
    }

    /// Changes as soon as more of the log has been applied, and closes when the keeper stops.
    pub fn applied(&self) -> watch::Receiver<Applied> {
        self.0.applied.clone()
    }

    /// At most a heartbeat old.
    pub fn status(&self) -> Arc<Status> {
        self.0.status.borrow().read()
    }

    /// `command` and the reply are as in [`machine`].
    async fn submit(&self, command: Bytes) -> WriteResult {
        let (answer, answered) = reactors::ask();
        self.0.requests.send(Request::Write(command, answer))?;
        answered.await.unwrap_or(Err(Refusal::TimedOut))
    }

    fn deliver(&self, input: Input) {
        // If the keeper has stopped, it has lost its place, or `Host::stopped` says why.
        _ = self.0.mailbox.send(Mail::Input(input));
    }
}

/// Returns once this keeper has heard of `version` of the configuration, or a later one. Whoever
/// has applied that version passes it on at once, so as a rule this takes no time.
pub async fn await_configuration(identity: &Identity, version: Option<u64>) -> Result<(), Refusal> {
    let view = identity.view();
    if view.directory().version() >= version {
        return Ok(());
    }
    let (mut views, patience) = (identity.views(), view.latest().tuning.request_timeout);
    let heard = async move { _ = views.wait_for(|it| it.directory().version() >= version).await };
    // Boxed, so that every request's task need not have room for it.
    Box::pin(async move {
        tokio::select! {
            () = heard => Ok(()),
            () = run_out_of(patience) => Err(Refusal::NoLeader),
        }
    })
    .await
}

/// As in a keeper's own queues, only a few requests wait for the second half of their time.
async fn run_out_of(patience: Duration) {
    static PLACES: Semaphore = Semaphore::const_new(keeper::OUTAGE_REQUESTS_MAX);
    tokio::time::sleep(patience / 2).await;
    if let Ok(_place) = PLACES.try_acquire() {
        tokio::time::sleep(patience / 2).await;
    }
}

/// Only a keeper that knows its life binds the acceptors to it, so no write may come earlier.
async fn await_life(identity: &Identity) -> Result<(), Refusal> {
    await_configuration(identity, Some(0)).await
}
