//! Starts and stops the keeper of one shard: its store, its links and its thread.

use std::sync::{Arc, mpsc};

use anyhow::Context;
use config::{Cluster, Node, Seat};
use dealing::{Dealer, SigningKey};
use net::{Event, Identity, Peer};
use paxos::{AcceptorId, KeeperId, ShardId};
use store::{Folder, StateMachine, Store};
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::driver::{Driver, KeeperLinks, Links};
use crate::mailbox::{Mail, ReplyQuota};
use crate::published::Published;
use crate::workers::Workers;
use crate::{Applied, Handle};
use keeper::messages::Message;
use keeper::restart_point;
use keeper::{Input, Settings};

pub(crate) struct Running {
    pub handle: Handle,
    thread: std::thread::JoinHandle<()>,
    _retirement: JoinSet<()>,
}

pub(crate) fn settings(
    cluster: &Cluster,
    node: &Node,
    shard: ShardId,
    id: KeeperId,
    dealer: Arc<Dealer>,
    signing_key: Arc<SigningKey>,
    machine: Arc<dyn StateMachine>,
) -> Settings {
    let tuning = cluster.tuning_of(node);
    let seats = (0..).map(KeeperId).zip(&cluster.shard(shard).keepers);
    let is_near = |name| cluster.node(name).is_some_and(|other| other.zone == node.zone);
    Settings {
        id,
        keepers: cluster.shard(shard).keepers.len(),
        neighbours: seats.filter(|(_, name)| is_near(name)).map(|(id, _)| id).collect(),
        cluster: cluster.id,
        shard,
        is_only_shard: cluster.shards().len() == 1,
        inherited_slots: cluster.inherited_slots(shard),
        quorums: cluster.quorums(),
        dealer,
        signing_key,
        machine,
        store: store::Options::new(cluster.id, shard, &tuning).among(cluster.tenants_of(node)),
        tuning,
    }
}

impl Running {
    pub async fn start(
        settings: Settings,
        identity: &Identity,
        listener: &net::Listener,
        on_failure: impl FnOnce(String) + Send + 'static,
    ) -> anyhow::Result<Self> {
        let path = identity.layout().borrow().shard_dir(&identity.node().name, settings.shard);
        let failure = format!("stopping, because {} failed", path.display());
        let options = settings.store.clone();
        let (folder, store) = tokio::task::spawn_blocking(move || {
            let open =
                || Folder::lock(&path, options).and_then(|folder| Ok((open(&folder)?, folder)));
            let (store, folder) = open().with_context(|| format!("opening {}", path.display()))?;
            anyhow::Ok((folder, store))
        })
        .await??;

        let (mailbox, inbox) = mpsc::channel();
        let (publish, status) = watch::channel(Published::default());
        let (apply, applied) = watch::channel(Applied::default());
        let handle = Handle { mailbox: mailbox.clone(), status, applied };
        let mut _retirement = JoinSet::new();
        _retirement.spawn(retire_when_leaving(identity.clone(), settings.shard, handle.clone()));
        let links = connect(identity, listener, &settings, &handle);
        let driver =
            Driver::new(settings, folder, store, links, Workers::start(mailbox)?, publish, apply);
        let span = tracing::Span::current();
        let thread = std::thread::Builder::new().name("keeper".into()).spawn(move || {
            if let Err(error) = span.in_scope(|| driver.run(&inbox)) {
                on_failure(format!("{failure}: {error}"));
            }
        })?;
        Ok(Self { handle, thread, _retirement })
    }

    pub async fn close(self) {
        _ = self.handle.mailbox.send(Mail::Close);
        _ = tokio::task::spawn_blocking(move || self.thread.join()).await;
    }
}

async fn retire_when_leaving(identity: Identity, shard: ShardId, handle: Handle) {
    let is_leaving =
        |cluster: &Arc<Cluster>| cluster.shard(shard).is_leaving(&identity.node().name);
    if identity.layout().wait_for(is_leaving).await.is_ok() {
        handle.retire().await;
    }
}

fn open(folder: &Folder) -> store::Result<Store> {
    folder.open().or_else(|fault| folder.start_over(restart_point(fault)?))
}

/// The name and generation of the acceptor that has share `id`.
fn holder(cluster: &Cluster, shard: ShardId, id: AcceptorId) -> Option<(String, u32)> {
    let node = cluster.node(cluster.shard(shard).holder(Seat::Acceptor(id))?)?;
    Some((node.name.clone(), node.generation))
}

fn connect(
    identity: &Identity,
    listener: &net::Listener,
    settings: &Settings,
    handle: &Handle,
) -> Links {
    let (shard, told) = (settings.shard, handle.clone());
    let (signal, appends) = mpsc::sync_channel(1);
    let service = listener.serve::<Message, Message>(shard, move |from, message, _| {
        let is_awaited = matches!(&message, Message::Append(it) if !it.entries.is_empty());
        told.deliver(Input::FromKeeper(from, message));
        if is_awaited {
            _ = signal.try_send(());
        }
    });
    let acceptors = settings.quorums.acceptor_ids().map(|id| {
        let (handle, reply_quota) = (handle.clone(), ReplyQuota::new(id));
        let layout = identity.layout();
        let mut last_holder = holder(&layout.borrow(), shard, id);
        let sender =
            net::dial(identity, Peer::Seat(shard, Seat::Acceptor(id)), move |event| match event {
                Event::Message(reply) => reply_quota
                    .admit(reply)
                    .into_iter()
                    .for_each(|mail| _ = handle.mailbox.send(mail)),
                Event::Connected | Event::Disconnected => {
                    // Between links, so that no reply of the old holder is blamed on the new.
                    let holder = holder(&layout.borrow(), shard, id);
                    if holder != last_holder {
                        last_holder = holder;
                        handle.deliver(Input::AcceptorReplaced(id));
                    }
                    handle.deliver(Input::AcceptorReconnected(id))
                }
            });
        (id, sender)
    });
    // Each keeper speaks on the connections that it dialled, so nothing comes back on these.
    let dial =
        |id| net::dial(identity, Peer::Seat(shard, Seat::Keeper(id)), |_: Event<Message>| {});
    let dial_bulk = |to| {
        let handle = handle.clone();
        handle.deliver(Input::KeeperLink { to, is_up: false });
        net::dial(identity, Peer::Seat(shard, Seat::Keeper(to)), move |event| match event {
            Event::Connected => handle.deliver(Input::KeeperLink { to, is_up: true }),
            Event::Disconnected => handle.deliver(Input::KeeperLink { to, is_up: false }),
            Event::<Message>::Message(_) => {}
        })
    };
    let others = settings.keeper_ids().filter(|&id| id != settings.id);
    let keepers = others
        .map(|id| (id, KeeperLinks { urgent: dial(id), backup: dial(id), bulk: dial_bulk(id) }));
    Links { acceptors: acceptors.collect(), keepers: keepers.collect(), appends, _service: service }
}
