//! Runs a [`Keeper`](crate::Keeper) on a real machine: tokio carries the messages, one thread
//! drives the keeper, and a pool runs its jobs.

mod driver;
mod workers;

use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::{Context, anyhow};
use bytes::Bytes;
use config::Cluster;
use dealing::Dealer;
use net::{Event, Identity};
use paxos::{KeeperId, ShardId, Slot};
use store::{Folder, Reader, Snapshot, StateMachine};
use tokio::sync::{oneshot, watch};

use crate::messages::Message;
use crate::{Input, Refusal, Settings, Status};
use driver::{Driver, KeeperLinks, Links, Mail};
use workers::Workers;

/// A handover takes a few round trips. This leaves time for a failed one and an election as well.
const RETIREMENT_MAX: Duration = Duration::from_secs(2);

/// A running keeper, as its clients see it.
#[derive(Clone)]
pub struct Handle {
    mailbox: mpsc::Sender<Mail>,
    status: watch::Receiver<Arc<Status>>,
    applied: watch::Receiver<Applied>,
    stopped: watch::Receiver<Option<String>>,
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

/// Starts the keeper called `name`, which then runs until [`Handle::stopped`] returns.
pub async fn start(
    cluster: Cluster,
    name: &str,
    machine: Arc<dyn StateMachine>,
) -> anyhow::Result<Handle> {
    let shard = ShardId(0);
    let (id, node) = (cluster.keepers().find(|(_, node)| node.name == name))
        .with_context(|| format!("{name} is not a keeper"))?;
    let tuning = cluster.tuning_of(node);
    let settings = Settings {
        id,
        keepers: cluster.keepers().count(),
        cluster: cluster.id,
        shard,
        inherited_slots: cluster.inherited_slots,
        quorums: cluster.quorums(),
        dealer: Arc::new(Dealer::new(cluster.sharing, cluster.quorums())),
        machine,
        store: store::Options::new(cluster.id, shard, &tuning),
        tuning,
    };
    let identity = Identity::load(&cluster, name)?;
    let path = cluster.data_dir(name).join(format!("shard-{shard}"));
    let failure = format!("stopping, because {} failed", path.display());
    let options = settings.store.clone();
    let (folder, store) = tokio::task::spawn_blocking(move || {
        let open = || Folder::lock(&path, options).and_then(|folder| Ok((open(&folder)?, folder)));
        let (store, folder) = open().with_context(|| format!("opening {}", path.display()))?;
        anyhow::Ok((folder, store))
    })
    .await??;

    let (mailbox, inbox) = mpsc::channel();
    let (publish, status) = watch::channel(Arc::<Status>::default());
    let (stop, stopped) = watch::channel(None);
    let (apply, applied) = watch::channel(Applied::default());
    let handle = Handle { mailbox: mailbox.clone(), status, applied, stopped };
    let links = connect(&cluster, &identity, &settings, &handle).await?;
    let driver =
        Driver::new(settings, folder, store, links, Workers::start(mailbox)?, publish, apply);

    let (fail, failed) = oneshot::channel();
    std::thread::Builder::new()
        .name("keeper".into())
        .spawn(move || fail.send(driver.run(&inbox)))?;
    tokio::spawn(async move {
        stop.send_replace(Some(tokio::select! {
            error = identity.revoked() => error.to_string(),
            error = failed => error.map_or("the keeper panicked".into(), |error| format!("{failure}: {error}")),
        }));
    });
    Ok(handle)
}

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

    /// Begins to pass leadership on, unnoticed by clients. See [`Input::HandOver`].
    pub fn hand_over(&self, to: Option<KeeperId>) {
        self.deliver(Input::HandOver(to));
    }

    /// Gives up leading and relaying for good. Returns once neither another keeper nor a client
    /// waits for this one, or after a short while. Requests are still served, so the caller
    /// should stop making them.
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
        self.status.borrow().clone()
    }

    /// Returns when the keeper cannot go on, and the process should end.
    pub async fn stopped(&self) -> anyhow::Error {
        let mut stopped = self.stopped.clone();
        let reason = stopped.wait_for(Option::is_some).await.ok().and_then(|reason| reason.clone());
        anyhow!(reason.unwrap_or_else(|| "the runtime is shutting down".into()))
    }

    fn deliver(&self, input: Input) {
        // If the keeper has stopped, `stopped` says why.
        _ = self.mailbox.send(Mail::Input(input));
    }
}

fn open(folder: &Folder) -> store::Result<driver::Store> {
    folder.open().or_else(|error| match error {
        store::Error::Damaged(_) => {
            tracing::error!(%error, "the store is only a cache, and will be refilled");
            folder.start_over(Slot(0))
        }
        error => Err(error),
    })
}

async fn connect(
    cluster: &Cluster,
    identity: &Identity,
    settings: &Settings,
    handle: &Handle,
) -> net::Result<Links> {
    let (asked, told) = (handle.clone(), handle.clone());
    let listener = net::listen::<Message, Message>(
        identity,
        move || serde_json::json!(*asked.status()),
        move |from, message, _| told.deliver(Input::FromKeeper(from, message)),
    )
    .await?;
    let acceptors = cluster.acceptors().map(|(id, node)| {
        let handle = handle.clone();
        let sender = net::dial(identity, node, move |event| {
            handle.deliver(match event {
                Event::Message(reply) => Input::FromAcceptor(id, reply),
                Event::Connected | Event::Disconnected => Input::AcceptorReconnected(id),
            });
        });
        (id, sender)
    });
    // Each keeper speaks on the connections that it dialled, so nothing comes back on these.
    let others = cluster.keepers().filter(|&(id, _)| id != settings.id);
    let dial = |node| net::dial(identity, node, |_: Event<Message>| {});
    let keepers =
        others.map(|(id, node)| (id, KeeperLinks { urgent: dial(node), bulk: dial(node) }));
    Ok(Links { acceptors: acceptors.collect(), keepers: keepers.collect(), _listener: listener })
}
