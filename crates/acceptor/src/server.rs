//! The acceptor as a process. The rules run on the network's threads, under one lock, and never
//! wait for the disk; that is left to three threads, so that none holds up another:
//!
//! ```text
//! request -> rules -+-> reply                          Probe, Confirm, refusals
//!                   +-> writer -+-> reply              Prepare, Accept, Mend
//!                               +-> fetcher -> reply   Fetch, after the writes before it
//!                       scrubber
//! ```

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow};
use config::Cluster;
use net::Identity;
use parking_lot::Mutex;
use paxos::acceptor::{Effect, Seat};
use paxos::{Acceptor, Incarnation, Reply, Request, ShardId, Sharing};
use segments::RealDisk;
use serde_json::json;

use crate::status::{State, Status};
use crate::workers::{self, Job};
use crate::{Options, Shelf, Storage, shard_folder};

/// A leader keeps at most 32 MiB in flight, but each new session may add as much again.
const QUEUE_BYTES_MAX: u64 = 128 << 20;

/// A leader asks for one range at a time.
const FETCHES_MAX: usize = 8;

struct Server {
    rules: Mutex<Acceptor>,
    started: Instant,
    shelf: Shelf,
    writer: mpsc::Sender<Job>,
    queued_bytes: Arc<AtomicU64>,
}

/// Runs the acceptor called `name`. Returns only on a fault that it must not carry on after.
pub async fn serve(cluster: Cluster, name: &str) -> anyhow::Result<()> {
    let (number, node) = (cluster.acceptors().find(|(_, node)| node.name == name))
        .with_context(|| format!("{} has no acceptor called {name}", cluster.path().display()))?;
    let identity = Identity::load(&cluster, name)?;
    let seat = Seat { cluster: cluster.id, shard: ShardId(0), number };
    let folder = shard_folder(cluster.data_dir(name), seat.shard);
    let tuning = cluster.tuning_of(node);
    let options = Options {
        // A file then spans as many slots as a keeper's does, and is freed by as few trims.
        segment_bytes: match cluster.sharing {
            Sharing::Ssms => tuning.segment_bytes.div_ceil(cluster.quorums().threshold() as u64),
            Sharing::Shamir => tuning.segment_bytes,
        },
        reserve_bytes: tuning.reserve_bytes,
        quota_bytes: tuning.quota_bytes,
    };
    let disk = Arc::new(RealDisk::open(&folder)?);
    let (storage, ledger, committed) =
        tokio::task::spawn_blocking(move || Storage::open(disk, seat, options))
            .await?
            .with_context(|| format!("cannot start from {}", folder.display()))?;
    let shelf = storage.shelf().clone();
    tracing::info!(
        "{name} starts unproven, holding {} slots",
        shelf.span().end - shelf.span().start
    );

    let (faults, mut fault) = tokio::sync::mpsc::unbounded_channel();
    let spawn = |name: &str, work: Box<dyn FnOnce() -> crate::Result<()> + Send>| {
        let faults = faults.clone();
        let thread = std::thread::Builder::new().name(name.into());
        thread.spawn(move || drop(work().map_err(|error| faults.send(error))))
    };
    let (writer, jobs) = mpsc::channel();
    let (fetcher, fetches) = mpsc::sync_channel(FETCHES_MAX);
    let (_serving, stopped) = mpsc::channel();
    let (to_fetch, to_scrub) = (shelf.clone(), shelf.clone());
    spawn("writer", Box::new(move || workers::write(storage, jobs, fetcher)))?;
    spawn("fetcher", Box::new(move || workers::fetch(to_fetch, fetches)))?;
    spawn("scrubber", Box::new(move || workers::scrub(to_scrub, &tuning, stopped)))?;

    let incarnation = Incarnation(rand::random());
    let rules = Mutex::new(Acceptor::new(seat, incarnation, ledger, committed, Duration::ZERO));
    let started = Instant::now();
    let server = Arc::new(Server { rules, started, shelf, writer, queued_bytes: Arc::default() });
    let watched = server.clone();
    let _listener = net::listen(
        &identity,
        move || watched.status(),
        move |_, request, replies| server.handle(request, replies),
    )
    .await?;

    tokio::select! {
        error = identity.revoked() => Err(error.into()),
        Some(error) = fault.recv() => {
            Err(anyhow!(error).context(format!("stopping, because {} failed", folder.display())))
        }
    }
}

impl Server {
    fn handle(&self, mut request: Request, replies: &net::Sender<Reply>) {
        let mut rules = self.rules.lock();
        let queued_bytes = self.queued_bytes.load(Ordering::Relaxed);
        // Dropped before the rules see it, a request is merely lost, and the leader will notice.
        if queued_bytes > QUEUE_BYTES_MAX
            && !matches!(request, Request::Probe | Request::Confirm(..))
        {
            return;
        }
        self.shelf.shed_shares_if_full(&mut request, queued_bytes);
        rules.set_disk_health(self.shelf.health());
        let was_proven = rules.is_proven();
        match rules.handle(request, self.started.elapsed()) {
            Effect::Send(reply) => replies.send(reply),
            // Queued under the lock, so that the disk sees writes in the order they were decided.
            // If the writer is gone, the process is on its way out.
            effect => drop(self.writer.send(Job::new(effect, replies.clone(), &self.queued_bytes))),
        }
        if rules.is_proven() && !was_proven {
            tracing::info!("caught up, and voting from ballot {}", rules.ledger().promised());
        }
    }

    fn status(&self) -> serde_json::Value {
        let rules = self.rules.lock();
        let span = self.shelf.span();
        json!(Status {
            state: if rules.is_proven() { State::Voting } else { State::CatchingUp },
            start: span.start,
            end: span.end,
            promised: rules.ledger().promised().number,
            damaged_slots: self.shelf.damaged_slots(),
            disk_bytes: self.shelf.bytes_on_disk(),
            low_on_space: self.shelf.health().low_on_space,
        })
    }
}
