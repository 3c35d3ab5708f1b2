//! The acceptor as a process. Each shard's rules run on the network's threads, under one lock, and never
//! wait for the disk; that is left to five threads, so that none holds up another:
//!
//! ```text
//! request -> rules -+-> reply                          Probe, Confirm, refusals
//!                   +-> writer -+-> reply              Prepare, Accept, Repair
//!                               +-> fetcher -> reply   Fetch, after the writes before it
//!                               +-> collector          Release
//!                       scrubber
//!                       mover                          to and from cold storage
//! ```
//!
//! In front of the rules, a [`Joiner`] completes each Accept with the fragments that it names.
//!
//! A shard is opened if it has a folder, the file lists it, or a keeper calls about it. Once it has
//! moved away it stays open, with the opening that says so, to send stale keepers onward. If a write
//! finds the disk full, the shard is closed, and opened again when a keeper next calls.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow};
use config::Cluster;
use net::{Identity, Topic};
use parking_lot::Mutex;
use paxos::acceptor::{DiskHealth, Effect, Seat};
use paxos::leader::Timing;
use paxos::spread::Joiner;
use paxos::{
    Acceptor, Ballot, Incarnation, Incoming, MemberId, Opening, Reply, Request, ShardId, Sharing,
    Signed,
};
use segments::{Account, Disk, RealDisk};
use serde_json::json;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tracing::Instrument;

use crate::cold::{self, Cold};
use crate::share_reader::Space;
use crate::spreaders::Spreaders;
use crate::status::{State, Status};
use crate::workers::{self, BusySince, FETCHES_MAX, Job};
use crate::{Options, ShareReader, Storage};

/// A leader keeps at most 32 MiB in flight, but each new session may add as much again.
const QUEUE_BYTES_MAX: u64 = 128 << 20;

/// How long a shard stays closed after the disk was full.
const SPACE_INTERVAL: Duration = Duration::from_secs(1);

struct Server {
    member: MemberId,
    /// Locked before the rules, and for as long, so that they see Accepts in order.
    joiner: Mutex<Joiner<net::Sender<Reply>>>,
    /// Locked after the joiner.
    spreaders: Mutex<Spreaders>,
    rules: Arc<Mutex<Acceptor>>,
    started: Instant,
    share_reader: ShareReader,
    disk: Arc<RealDisk>,
    writer: mpsc::Sender<Job>,
    queued_bytes: Arc<AtomicU64>,
    busy_since: BusySince,
    /// The last that each keeper prepared, by its name.
    ballots: Mutex<BTreeMap<Arc<str>, Ballot>>,
    cold_status: cold::SharedStatus,
    /// The scrubber, the collector and the mover end when these are dropped.
    _running: [mpsc::Sender<()>; 3],
}

type Servers = Arc<Mutex<BTreeMap<ShardId, Arc<Server>>>>;

/// The process, which has a [`Server`] for each of its shards.
struct Host {
    identity: Identity,
    listener: net::Listener,
    servers: Servers,
    services: BTreeMap<ShardId, net::Service>,
    faults: UnboundedSender<Fault>,
    account: Account,
    /// The shards that were closed, or could not be opened, because the disk was full, and when.
    full_at: BTreeMap<ShardId, Instant>,
}

/// Why one of a server's threads has ended.
struct Fault {
    shard: ShardId,
    error: anyhow::Error,
}

/// An acceptor whose shards are open. It runs while [`Running::stopped`] is awaited.
pub struct Running {
    host: Host,
    /// The shards that keepers have called about in vain.
    demands: tokio::sync::mpsc::Receiver<ShardId>,
    fault: UnboundedReceiver<Fault>,
}

/// Starts the acceptor called `name`.
pub async fn start(cluster: Cluster, name: &str) -> anyhow::Result<Running> {
    (cluster.node(name).and_then(|node| node.share))
        .with_context(|| format!("{} has no acceptor called {name}", cluster.path().display()))?;
    let (identity, servers) = (Identity::load(&cluster, name)?, Servers::default());
    let reserve_bytes = identity.tuning_in(&cluster).reserve_bytes;
    let account = Account::with_ballast(&cluster.data_dir(name), reserve_bytes);
    account.note_committed_limits(identity.committed_limits());
    let listener = net::listen(&identity, status_of(&identity, &servers, &account)).await?;
    let ((faults, fault), (demand, demands)) =
        (unbounded_channel(), tokio::sync::mpsc::channel(cluster.shards().len()));
    let mut host = Host {
        identity,
        listener,
        servers,
        services: BTreeMap::new(),
        faults,
        account,
        full_at: BTreeMap::new(),
    };
    for shard in host.identity.cluster().shards() {
        if shard.acceptors.iter().any(|it| it == name)
            || cluster.shard_dir(name, shard.id).try_exists()?
        {
            host.ensure_open(shard.id).await?;
        }
    }
    host.listener.on_demand(move |topic| match topic {
        Topic::Shard(shard) if usize::from(shard.0) < cluster.shards().len() => {
            _ = demand.try_send(shard);
        }
        _ => {}
    });
    Ok(Running { host, demands, fault })
}

impl Running {
    pub fn identity(&self) -> &Identity {
        &self.host.identity
    }

    pub fn status_source(&self) -> impl Fn() -> serde_json::Value + use<> {
        status_of(&self.host.identity, &self.host.servers, &self.host.account)
    }

    /// Returns only on a fault that it must not carry on after.
    pub async fn stopped(mut self) -> anyhow::Error {
        let Err(error) = self.host.manage_shards(&mut self.demands, &mut self.fault).await;
        error
    }
}

fn status_of(
    identity: &Identity,
    servers: &Servers,
    account: &Account,
) -> impl Fn() -> serde_json::Value + use<> {
    let (identity, servers, account) = (identity.clone(), servers.clone(), account.clone());
    move || {
        let (servers, cluster, own) = (servers.lock().clone(), identity.cluster(), identity.node());
        let tuning = identity.tuning();
        let space = account.free_bytes(&cluster.data_dir(&own.name)).ok().map(|free_bytes| {
            Space::new(tuning.reserve_bytes, tuning.quota_bytes, free_bytes, account.total())
        });
        // It answers while it opens its shards, and while a full disk keeps one closed.
        let others = cluster.shards().iter().map(|it| it.id).filter(|id| !servers.contains_key(id));
        let left_over =
            others.filter(|&id| cluster.shard_dir(&own.name, id).try_exists().unwrap_or(true));
        json!({
            "shards": BTreeMap::from_iter(servers.iter().map(|(id, it)| (id, it.status()))),
            "left_over_shards": Vec::from_iter(left_over),
            "free_bytes": account.free_bytes(&cluster.data_dir(&own.name)).ok(),
            "room_to_join_bytes": space.map(|it| it.learner_room_bytes),
        })
    }
}

impl Host {
    async fn manage_shards(
        &mut self,
        demands: &mut tokio::sync::mpsc::Receiver<ShardId>,
        faults: &mut UnboundedReceiver<Fault>,
    ) -> anyhow::Result<Infallible> {
        let mut views = self.identity.views();
        loop {
            let view = views.borrow_and_update().clone();
            self.account.raise_quota(self.identity.tuning().quota_bytes);
            if let Some(bytes) = self.identity.confirmed_reserve_bytes() {
                self.account.settle_reserve(bytes);
            }
            self.account.note_committed_limits(self.identity.committed_limits());
            for (&shard, server) in &*self.servers.lock() {
                // A learner that waits for its next turn keeps what it has been sent.
                let (table, own) = (view.latest().membership(shard), self.identity.node().member());
                let opening = view.directory().opening(shard);
                if let Some(opening) = opening.filter(|_| table.position_of(own.id).is_none()) {
                    server.retire_if_unlisted(opening);
                }
            }
            tokio::select! {
                Some(shard) = demands.recv() => self.ensure_open(shard).await?,
                Some(Fault { shard, error }) = faults.recv() => self.close_if_full(shard, error)?,
                changed = views.changed() => changed?,
            }
        }
    }

    async fn ensure_open(&mut self, shard: ShardId) -> anyhow::Result<()> {
        let full_at = self.full_at.get(&shard).copied();
        if self.servers.lock().contains_key(&shard)
            || full_at.is_some_and(|at| at.elapsed() < SPACE_INTERVAL)
        {
            return Ok(());
        }
        let cluster = self.identity.cluster();
        let span = match cluster.shards().len() {
            1 => tracing::Span::none(),
            _ => tracing::error_span!("log", shard = shard.0),
        };
        let server = match self.open(&cluster, shard).instrument(span).await {
            Ok(server) => Arc::new(server),
            // The closed server's threads still have the folder.
            Err(error) if full_at.is_some() && is_locked(&error) => return Ok(()),
            Err(error) => return self.close_if_full(shard, error),
        };
        self.full_at.remove(&shard);
        self.servers.lock().insert(shard, server.clone());
        let left = server.clone();
        let service = self.listener.serve_until_hangup(
            Topic::Shard(shard),
            move |keeper, request, replies| server.handle(keeper, request, replies),
            move |keeper| left.handle_hangup(keeper),
        );
        self.services.insert(shard, service);
        Ok(())
    }

    /// Passes on any other error.
    fn close_if_full(&mut self, shard: ShardId, error: anyhow::Error) -> anyhow::Result<()> {
        if !error.downcast_ref().is_some_and(crate::Error::is_disk_full) {
            return Err(error);
        }
        tracing::warn!("the disk is full; shard {shard} will be opened again");
        self.services.remove(&shard);
        self.servers.lock().remove(&shard);
        self.full_at.insert(shard, Instant::now());
        Ok(())
    }

    async fn open(&self, cluster: &Cluster, shard: ShardId) -> anyhow::Result<Server> {
        let node = self.identity.node();
        let seat = Seat { cluster: cluster.id, shard, number: node.share.expect("an acceptor") };
        let folder = cluster.shard_dir(&node.name, shard);
        let tuning = self.identity.tuning_in(cluster);
        let own_part = |bytes: u64| {
            // A file then spans as many slots as a keeper's does.
            let bytes = match cluster.sharing {
                Sharing::Ssms => bytes.div_ceil(cluster.quorums().threshold() as u64),
                Sharing::Shamir => bytes,
            };
            // Moving to the next file takes a few milliseconds. With sizes that differ a little,
            // acceptors seldom do so at once, and a quorum need not wait for any of them.
            bytes - bytes / 50 * (seat.number.index() % 8) as u64
        };
        let options = Options {
            segment_bytes: own_part(tuning.header_segment_bytes()),
            value_file_bytes: own_part(tuning.segment_bytes)
                .min(cold::file_bytes_max(&self.identity)),
            reserve_bytes: tuning.reserve_bytes,
            quota_bytes: tuning.quota_bytes,
        };
        let timing = Timing::for_election_timeout(tuning.election_timeout);
        let disk = RealDisk::open(&folder).map_err(crate::Error::from)?;
        let disk = Arc::new(disk.with_account(self.account.clone()));
        let to_open = disk.clone();
        let (mut storage, hard_state, watermarks) =
            tokio::task::spawn_blocking(move || Storage::open(to_open, seat, options))
                .await?
                .with_context(|| format!("cannot start from {}", folder.display()))?;
        storage.share_disk(self.account.clone())?;
        let share_reader = storage.share_reader().clone();
        let (identity, reader, folder_disk) =
            (self.identity.clone(), share_reader.clone(), disk.clone());
        let cold =
            tokio::task::spawn_blocking(move || Cold::open(identity, shard, reader, folder_disk))
                .await?
                .with_context(|| format!("cannot start from {}", folder.display()))?;
        let slots = share_reader.span().end - share_reader.span().start;
        tracing::info!("{} starts unproven, holding {slots} slots", node.name);

        let spawn = |name: &str, work: Box<dyn FnOnce() -> crate::Result<()> + Send>| {
            let (faults, span) = (self.faults.clone(), tracing::Span::current());
            let failure = format!("stopping, because {} failed", folder.display());
            resources::threads::spawn(name, move || {
                if let Err(error) = span.in_scope(work) {
                    _ = faults.send(Fault { shard, error: anyhow!(error).context(failure) });
                }
            })
        };
        let (writer, jobs) = mpsc::channel();
        let (fetcher, fetches) = mpsc::sync_channel(FETCHES_MAX);
        let ((scrubbing, stopped), (collecting, halted)) = (mpsc::channel(), mpsc::channel());
        let collector = storage.collector().clone();
        spawn("collector", Box::new(move || workers::collect(collector, halted)))?;
        let (to_fetch, to_scrub) = (share_reader.clone(), share_reader.clone());
        let busy_since = BusySince::default();
        let busy = busy_since.clone();
        spawn("writer", Box::new(move || workers::write(storage, jobs, fetcher, busy)))?;
        spawn("fetcher", Box::new(move || workers::fetch(to_fetch, fetches)))?;
        let scrubbed = disk.clone();
        spawn("scrubber", Box::new(move || workers::scrub(to_scrub, scrubbed, &tuning, stopped)))?;

        let incarnation = Incarnation(rand::random());
        let rules = Arc::new(Mutex::new(Acceptor::new(
            seat,
            incarnation,
            hard_state,
            watermarks,
            Duration::ZERO,
        )));
        let ((moving, ended), cold_status, seen) =
            (mpsc::channel(), cold.status.clone(), rules.clone());
        spawn("mover", Box::new(move || cold.run(&seen, ended)))?;
        let (member, started, queued_bytes) = (node.member().id, Instant::now(), Arc::default());
        let (ballots, _running) = (Mutex::default(), [scrubbing, collecting, moving]);
        Ok(Server {
            member,
            joiner: Mutex::new(Joiner::new(seat.number, timing)),
            spreaders: Mutex::new(Spreaders::new(timing)),
            rules,
            started,
            share_reader,
            disk,
            writer,
            queued_bytes,
            busy_since,
            ballots,
            cold_status,
            _running,
        })
    }
}

fn is_locked(error: &anyhow::Error) -> bool {
    matches!(
        error.downcast_ref(),
        Some(crate::Error::Disk(segments::Error::Io(it))) if it.kind() == ErrorKind::ResourceBusy
    )
}

impl Server {
    fn handle(&self, keeper: &Arc<str>, request: Request, replies: &net::Sender<Reply>) {
        if let Request::Prepare(prepare) = &request {
            self.ballots.lock().insert(keeper.clone(), *prepare.ballot.unverified());
        }
        let mut joiner = self.joiner.lock();
        let (is_spread, is_accept) =
            (matches!(request, Request::Spread(..)), matches!(request, Request::Accept(..)));
        let joined = joiner.handle(replies.clone(), request, self.started.elapsed());
        if is_spread {
            self.spreaders.lock().after_spread(keeper, replies, joiner.is_waiting());
        } else if is_accept {
            self.spreaders.lock().after_accept(keeper, joiner.is_waiting());
        }
        joined.replies.into_iter().for_each(|(to, reply)| to.send(reply));
        joined.requests.into_iter().for_each(|(from, request)| self.decide(request, &from));
    }

    fn decide(&self, mut request: Request, replies: &net::Sender<Reply>) {
        let mut rules = self.rules.lock();
        let queued_bytes = self.queued_bytes.load(Ordering::Relaxed);
        // Dropped before the rules see it, a request is merely lost, and the leader will notice.
        if queued_bytes > QUEUE_BYTES_MAX
            && !matches!(request, Request::Probe(_) | Request::Confirm(..))
        {
            return;
        }
        let incoming = &rules.hard_state().opening.unverified().membership.incoming;
        let is_own = |it: &Incoming| it.member.id == self.member && !it.is_joint;
        self.share_reader.set_learner(incoming.as_ref().is_some_and(is_own));
        self.share_reader.shed_shares_if_full(&mut request, &rules, queued_bytes);
        let stalled_for = self.busy_since.lock().map_or(Duration::ZERO, |it| it.elapsed());
        rules.set_disk_health(DiskHealth { stalled_for, ..self.share_reader.health() });
        let was_proven = rules.is_proven();
        match rules.handle(request, self.started.elapsed()) {
            Effect::Send(reply) => replies.send(reply),
            // Queued under the lock, so that the disk sees writes in the order they were decided.
            // If the writer is gone, this server is on its way out.
            effect => drop(self.writer.send(Job::new(effect, replies.clone(), &self.queued_bytes))),
        }
        if rules.is_proven() && !was_proven {
            tracing::info!("caught up, and voting from ballot {}", rules.hard_state().promised());
        }
    }

    fn handle_hangup(&self, keeper: &str) {
        if let Some(&ballot) = self.ballots.lock().get(keeper) {
            self.rules.lock().handle_hangup(ballot);
        }
    }

    fn retire_if_unlisted(&self, established: &Signed<Opening>) {
        let mut rules = self.rules.lock();
        let held = rules.hard_state().opening.unverified();
        if self.is_listed_in(established.unverified())
            || established.unverified().rank() <= held.rank()
        {
            return;
        }
        if self.is_listed_in(held) {
            tracing::info!("dropping the shares of a shard that has moved away");
        }
        let request = Request::Retire(Box::new(established.clone()));
        let effect = rules.handle(request, self.started.elapsed());
        _ = self.writer.send(Job::new(effect, net::Sender::disconnected(), &self.queued_bytes));
    }

    fn is_listed_in(&self, opening: &Opening) -> bool {
        opening.membership.position_of(self.member).is_some()
    }

    fn status(&self) -> Status {
        let rules = self.rules.lock();
        let span = self.share_reader.span();
        let opening = rules.hard_state().opening.unverified();
        let retired = *opening != Opening::default() && !self.is_listed_in(opening);
        let used_bytes = self.share_reader.bytes_on_disk();
        // Commands take zero to mean that no share is left, and files wait to be recycled.
        let cold_storage = self.cold_status.lock().clone();
        let cold_bytes = cold_storage.as_ref().map_or(0, |it| it.cold_bytes);
        let lingering_bytes =
            if retired { self.disk.limit_retired(u64::MAX) + cold_bytes } else { 0 };
        Status {
            retired,
            state: if rules.is_proven() && rules.hard_state().gap.is_empty() {
                State::Voting
            } else {
                State::CatchingUp
            },
            start: span.start,
            end: span.end,
            purged_below: self.share_reader.purged_below(),
            promised: rules.hard_state().promised().number,
            damaged_slots: self.share_reader.damaged_slots(),
            disk_bytes: used_bytes + lingering_bytes,
            low_on_space: self.share_reader.health().low_on_space,
            awaits_room: self.share_reader.health().full,
            cold_storage,
        }
    }
}
