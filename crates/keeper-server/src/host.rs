//! A [`Host`] is a keeper's process: a keeper for each shard in which it has a seat, and a way to
//! the leaders of the rest.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow};
use bytes::Bytes;
use config::{Cluster, Role, Seat};
use dealing::{Dealer, SigningKey};
use net::{Declaration, Identity};
use parking_lot::{Mutex, RwLock};
use paxos::{AcceptorSet, ShardId};
use store::{Snapshot, StateMachine};
use tenancy::{Landlord, Tenancy};
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::calls::{self, Answerer, Forwarder};
use crate::shard::{self, Running};
use crate::{Handle, WriteResult, balance};
use crate::{signing_key, site_key};
use keeper::{Input, Refusal, State, Status, Trouble};

/// How often a read that waits here looks again at whether the leader would answer it sooner.
const READ_REVIEW_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone)]
pub struct Host(Arc<Shared>);

struct Shared {
    identity: Identity,
    shards: RwLock<BTreeMap<ShardId, Handle>>,
    forwarder: Forwarder,
    /// The last in each shard that no keeper here has seen, and when.
    refusals: Mutex<BTreeMap<ShardId, (Trouble, Instant)>>,
    is_retired: AtomicBool,
    stop: watch::Sender<Option<String>>,
}

struct Opener {
    host: Host,
    listener: Arc<net::Listener>,
    dealer: Arc<Dealer>,
    signing_key: Arc<SigningKey>,
    machine: Box<dyn Fn() -> Arc<dyn StateMachine> + Send + Sync>,
}

/// Starts the keeper called `name`, which then runs until [`Host::stopped`] returns. Each of its
/// shards gets a state machine from `machine`.
pub async fn start<M: StateMachine>(
    cluster: Cluster,
    name: &str,
    machine: impl Fn() -> M + Send + Sync + 'static,
) -> anyhow::Result<Host> {
    (cluster.node(name).filter(|node| node.role == Role::Keeper))
        .with_context(|| format!("{name} is not a keeper"))?;
    let dealer = Arc::new(site_key::dealer(&cluster, &site_key::path(&cluster))?);
    let signing_key = Arc::new(signing_key::load(&cluster)?);
    let identity = Identity::load(&cluster, name)?;
    let host = Host(Arc::new(Shared {
        shards: RwLock::default(),
        forwarder: Forwarder::default(),
        refusals: Mutex::default(),
        is_retired: AtomicBool::new(false),
        stop: watch::Sender::new(None),
        identity: identity.clone(),
    }));
    let (asked, called) = (host.clone(), host.clone());
    let listener = Arc::new(net::listen(&identity, move || asked.status()).await?);
    let calls = listener.serve_calls(move |call, back| calls::answer(&called, call, back));
    let told = host.clone();
    listener.serve_declarations(move |declaration| told.declare_lost(declaration));
    let machine = Box::new(move || Arc::new(machine()) as Arc<dyn StateMachine>);
    let opener = Opener { host: host.clone(), listener, dealer, signing_key, machine };
    let tenancy = Tenancy::begin(&identity, opener).await?;

    let running = host.clone();
    tokio::spawn(async move {
        let _calls = calls;
        running.stop(tokio::select! {
            error = identity.revoked() => error.to_string(),
            error = tenancy.follow() => format!("{error:#}"),
            never = identity.spread_layout() => match never {},
            never = balance::keep_balanced(&running) => match never {},
            never = running.0.forwarder.keep_in_touch(&identity) => match never {},
        });
    });
    Ok(host)
}

impl Host {
    /// Has the leader of `shard` execute `command`, and returns its reply once that is committed.
    pub async fn write(&self, shard: ShardId, command: Bytes) -> WriteResult {
        match self.seat(shard) {
            Some(keeper) => keeper.write(command).await,
            None => (self.0.forwarder.write(&self.identity().cluster(), shard, command).await)
                .inspect_err(|&refusal| {
                    refusal.trouble().into_iter().for_each(|it| self.note_refusal(shard, it))
                }),
        }
    }

    /// The keeper here that can answer reads of `shard`. If there is none, [`Host::ask`] another.
    pub fn shard(&self, shard: ShardId) -> Option<Handle> {
        self.seat(shard).filter(|keeper| {
            let status = keeper.status();
            status.state != State::CatchingUp || !self.is_led_elsewhere(shard, &status)
        })
    }

    /// A snapshot for a linearizable read, or `None` if it is better to [`Host::ask`] the leader.
    /// That can come about while the read waits, as when a partition heals and shows how far behind
    /// this keeper is.
    pub async fn read(&self, shard: ShardId) -> Option<Result<Snapshot, Refusal>> {
        let keeper = self.seat(shard).filter(|keeper| !self.is_outpaced(shard, keeper))?;
        let mut read = std::pin::pin!(keeper.read());
        loop {
            let outcome = tokio::time::timeout(READ_REVIEW_INTERVAL, &mut read).await.ok();
            if !matches!(outcome, Some(Ok(_))) && self.is_outpaced(shard, &keeper) {
                return None;
            } else if outcome.is_some() {
                return outcome;
            }
        }
    }

    /// Every keeper that runs here.
    pub fn shards(&self) -> BTreeMap<ShardId, Handle> {
        self.0.shards.read().clone()
    }

    /// Puts `question`, which must change nothing, to the leader of `shard`.
    pub async fn ask(&self, shard: ShardId, question: Bytes) -> WriteResult {
        self.0.forwarder.ask(&self.identity().cluster(), shard, question).await
    }

    /// Says how this keeper answers what others [ask](Host::ask). Only the first call counts.
    pub fn answer_with(&self, answerer: Answerer) {
        _ = self.0.forwarder.answerer.set(answerer);
    }

    /// The number of the ballot at which `shard` is led, or 0.
    pub fn ballot(&self, shard: ShardId) -> u64 {
        let own = self.0.shards.read().get(&shard).map(|keeper| keeper.status().ballot);
        own.or_else(|| self.remote_ballot(shard)).unwrap_or(0)
    }

    pub fn identity(&self) -> &Identity {
        &self.0.identity
    }

    /// Says that a write was refused before it reached a keeper here, so that `status` tells of it.
    pub fn note_refusal(&self, shard: ShardId, trouble: Trouble) {
        self.0.refusals.lock().insert(shard, (trouble, Instant::now()));
    }

    /// `refusing` also covers the shards in which it has no seat.
    pub fn status(&self) -> serde_json::Value {
        let noted = self.0.refusals.lock().clone().into_iter();
        let noted = noted.filter(|(_, (_, at))| at.elapsed() < keeper::REFUSAL_MEMORY);
        let mut refusing = BTreeMap::from_iter(noted.map(|(id, (trouble, _))| (id, trouble)));
        let mut shards = BTreeMap::new();
        for (id, keeper) in self.shards() {
            let mut status = (*keeper.status()).clone();
            let noted = refusing.get(&id).map(|&trouble| status.bottleneck.unwrap_or(trouble));
            status.refusing = status.refusing.or(noted);
            refusing.extend(status.refusing.map(|trouble| (id, trouble)));
            shards.insert(id, status);
        }
        serde_json::json!({
            "shards": shards,
            "refusing": refusing,
            "stopping": self.0.is_retired.load(Ordering::Relaxed),
            "traffic": meters::Traffic::so_far(),
        })
    }

    /// [Retires](Handle::retire) from every shard, and returns once the other keepers can do
    /// without this process. Its own clients are still served.
    pub async fn retire(&self) {
        self.0.is_retired.store(true, Ordering::Relaxed);
        let each = self.shards().into_values().map(|keeper| async move { keeper.retire().await });
        JoinSet::from_iter(each).join_all().await;
        self.0.forwarder.let_callers_leave().await;
    }

    /// Returns when the keeper cannot go on, and the process should end.
    pub async fn stopped(&self) -> anyhow::Error {
        let mut stopped = self.0.stop.subscribe();
        let reason = stopped.wait_for(Option::is_some).await.expect("the sender is ours").clone();
        anyhow!(reason.unwrap_or_default())
    }

    /// A keeper that is leaving takes no new requests, so that it has none when it goes.
    pub fn seat(&self, shard: ShardId) -> Option<Handle> {
        let keeper = self.0.shards.read().get(&shard).cloned()?;
        let is_leaving =
            self.identity().cluster().shard(shard).is_leaving(&self.identity().node().name);
        (!is_leaving).then_some(keeper)
    }

    pub(crate) fn seat_for_other_keepers(&self, shard: ShardId) -> Option<Handle> {
        self.seat(shard).filter(|_| !self.0.is_retired.load(Ordering::Relaxed))
    }

    pub(crate) fn forwarder(&self) -> &Forwarder {
        &self.0.forwarder
    }

    fn declare_lost(&self, Declaration { shard, acceptors }: Declaration) -> Result<(), String> {
        let keeper = self.0.shards.read().get(&shard).cloned();
        let keeper = keeper.ok_or_else(|| format!("this keeper has no seat in shard {shard}"))?;
        let cluster = self.identity().cluster();
        let share_of = |name: &String| match cluster.shard(shard).seat_of(name) {
            Some(Seat::Acceptor(id)) => Ok(id),
            _ => Err(format!("{name:?} is not an acceptor of shard {shard}")),
        };
        let lost: AcceptorSet = acceptors.iter().map(share_of).collect::<Result<_, _>>()?;
        let budget = cluster.quorums().losses_tolerated();
        if lost.len() > budget {
            return Err(format!("at most {budget} acceptors can be declared lost"));
        }
        keeper.deliver(Input::DeclareLost(lost));
        Ok(())
    }

    fn is_outpaced(&self, shard: ShardId, keeper: &Handle) -> bool {
        let status = keeper.status();
        (status.delayed || status.state == State::CatchingUp)
            && self.is_led_elsewhere(shard, &status)
    }

    /// A leader that is frozen, or cut off, still seems to hold its old ballot.
    fn is_led_elsewhere(&self, shard: ShardId, own: &Status) -> bool {
        self.remote_ballot(shard).is_some_and(|ballot| ballot >= own.ballot)
    }

    fn remote_ballot(&self, shard: ShardId) -> Option<u64> {
        self.0.forwarder.leading_ballot(&self.identity().cluster(), shard)
    }

    fn stop(&self, reason: String) {
        self.0.stop.send_modify(|first| _ = first.get_or_insert(reason));
    }
}

impl Landlord for Opener {
    type Tenant = Running;

    async fn open(&self, cluster: &Cluster, shard: ShardId, seat: Seat) -> anyhow::Result<Running> {
        let Seat::Keeper(id) = seat else { unreachable!("a node keeps its role") };
        let (host, identity) = (self.host.clone(), self.host.identity());
        let settings = shard::settings(
            cluster,
            identity.node(),
            shard,
            id,
            self.dealer.clone(),
            self.signing_key.clone(),
            (self.machine)(),
        );
        let on_failure = move |reason| host.stop(reason);
        let running = Running::start(settings, identity, &self.listener, on_failure).await?;
        self.host.0.shards.write().insert(shard, running.handle.clone());
        Ok(running)
    }

    async fn close(&self, shard: ShardId, running: Running) {
        self.host.0.shards.write().remove(&shard);
        running.close().await;
    }
}
