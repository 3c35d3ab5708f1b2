//! etcd's v3 gRPC API on a keeper's client port: KV, Watch, Lease, and what tools ask about a cluster.
//!
//! It trusts the keeper, and a client only as far as its rights go: every request is checked,
//! and each client gets a bounded share of memory and threads. Every read is linearizable, but for
//! the [`stale`] ones of an outage.
//! A write is never answered with DEADLINE_EXCEEDED or CANCELLED, which would make a stock client
//! send it again.

mod administration;
mod admission;
mod answer;
mod arrivals;
mod audit;
mod backlog;
mod calls;
mod clocks;
mod closing;
mod cluster;
mod connection;
mod cork;
mod deletion;
mod elections;
mod errors;
mod fetching;
mod gateway;
mod gets;
mod grpc;
mod gzip;
mod head;
mod health;
mod importer;
mod inflow;
mod keepalive;
mod key_life;
mod kv;
mod leases;
mod load;
mod metadata;
mod metering;
mod not_grpc;
mod operations;
mod pool;
mod quota;
mod range_stream;
mod readers;
mod receipt;
mod remote;
mod rights;
mod routing;
mod scatter;
mod sentry;
mod session;
mod shedding;
mod stale;
mod tables;
mod thread_share;
mod token;
mod turns;
mod watch;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use config::Cluster;
use keeper_server::shard_key::ShardMap;
use reactors::{Place, Reactors};
use tokio::task::JoinSet;
use tokio::time::Instant;

use arrivals::Arrivals;
pub use clocks::Clocks;
use quota::KeeperQuota;
use readers::Readers;
use rights::Gate;
use routing::Branches;
use sentry::Sentry;

/// All that reads a client's bytes before they are a request.
#[cfg(feature = "fuzz")]
pub mod decoders {
    pub use crate::gateway::methods::Method as JsonMethod;
    pub use crate::gzip::{inflate, inflated_length};
    pub use crate::metadata::Fields;
    pub use crate::operations::count as count_operations;
}

/// What all connections share.
struct Api {
    /// As it was at the start, for what never changes.
    cluster: Arc<Cluster>,
    shard_map: ShardMap,
    sealing: records::Sealing,
    host: keeper_server::Host,
    branches: Branches,
    gate: Gate,
    sentry: Arc<Sentry>,
    quota: KeeperQuota,
    readers: Readers,
    /// A thread for requests that take long even to decode and check.
    large_calls: Place,
    tails: watch::Tails,
    lock_queues: elections::Queues,
    proxies: watch::Proxies,
    clocks: Arc<Clocks>,
    start: keeper_server::age::Start,
    flushes: audit::Flushes,
    staleness: stale::Staleness,
    closing: closing::Closing,
    shedding: shedding::Shedding,
    /// Whether the room for connections is running short.
    is_crowded: AtomicBool,
}

/// Serves a keeper's clients. Once `stop` is ready, it sends them elsewhere, answers the calls
/// that are under way, other keepers' too, and returns. `stop` says when the keeper was asked to,
/// which limits the wait.
pub async fn serve(
    host: keeper_server::Host,
    shard_map: ShardMap,
    clocks: Arc<Clocks>,
    stop: impl Future<Output = Instant>,
) -> anyhow::Result<()> {
    let sentry = Arc::<Sentry>::default();
    let gate = Gate::new(host.clone(), sentry.clone());
    let cluster = host.identity().cluster();
    let api = Arc::new(Api {
        quota: KeeperQuota::new(cluster.shards().len(), cluster.tuning.request_timeout),
        lock_queues: elections::Queues::default(),
        tails: watch::Tails::new(cluster.shards().len()),
        sealing: records::Sealing::of(&cluster, &cluster.tuning_of(host.identity().node())),
        staleness: stale::Staleness::new(cluster.shards().len()),
        cluster,
        shard_map,
        host,
        clocks,
        start: keeper_server::age::Start::now(),
        branches: Branches::default(),
        proxies: watch::Proxies::default(),
        gate,
        sentry: sentry.clone(),
        readers: Readers::default(),
        large_calls: Reactors::start("large-calls", 1, || ())?.next_place(),
        flushes: audit::Flushes::default(),
        closing: closing::Closing::default(),
        shedding: shedding::Shedding::default(),
        is_crowded: AtomicBool::new(false),
    });

    let gather = || {
        thread_share::forget_turns();
        // The file takes microseconds, and its thread could not end the pause.
        if !audit::Spool::is_awaited_here() {
            turns::wait_for_next();
        }
    };
    // Apart from the threads of links, so that no flood of requests can delay a heartbeat.
    let threads = tokio::runtime::Handle::current().metrics().num_workers();
    let reactors = Reactors::start("clients", threads, gather)?;
    api.clone().answer_other_keepers(reactors.clone());
    let shards = api.cluster.shards().iter();
    let mut chores = JoinSet::from_iter(shards.map(|it| api.clone().settle_leases(it.id)));
    chores.spawn(api.clone().tell_the_time());
    chores.spawn(metering::log_slow_requests(api.host.clone()));
    for shard in api.cluster.shards() {
        chores.spawn(api.clone().track_staleness(shard.id));
    }
    let host = api.host.clone();
    chores.spawn(async move { sentry.run(&host).await });
    let slow = api.clone();
    chores.spawn(async move { slow.shedding.follow(|| slow.host.sheds_clients()).await });
    let mut port = Arrivals::open(api.clone()).await?;
    let scribe = audit::Scribe::start(api.host.clone(), api.flushes.clone()).await?;
    let mut connections = JoinSet::new();
    let mut stop = std::pin::pin!(stop);
    let asked_at = loop {
        tokio::select! {
            asked_at = &mut stop => break asked_at,
            arrival = port.next() => {
                connections.spawn(arrival.serve(api.clone(), reactors.next_place()));
            }
            Some(ended) = connections.join_next() => if let Ok(Err(error)) = ended {
                tracing::debug!("a client's connection ended: {error:#}");
            },
        }
    };
    drop(port);
    let all_answered = async {
        while connections.join_next().await.is_some() {}
        api.host.bid_farewell().await;
    };
    tokio::select! {
        () = all_answered => {}
        () = api.closing.run(asked_at, || api.host.refuse_queued_writes()) => {}
    }
    scribe.stop(asked_at).await;
    Ok(())
}

impl Api {
    fn txn_limits(&self) -> config::TxnLimits {
        self.host.identity().view().committed_or_file().tuning.txn_limits()
    }

    async fn until_closing(&self) {
        self.closing.until_begun().await;
    }
}
