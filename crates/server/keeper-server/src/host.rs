//! A [`Host`] is a keeper's process: a keeper for each shard that it is a member of, and a way to
//! the leaders of the rest.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow};
use bytes::Bytes;
use config::{Cluster, Role};
use futures_util::future::select_ok;
use keeper::{Input, Refusal, State, Status, Trouble};
use net::{Identity, Topic};
use parking_lot::{Mutex, RwLock};
use paxos::ShardId;
use store::{ClientId, Snapshot, StateMachine};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tracing::Instrument;

use crate::calls::{self, Answerer, Forwarder};
use crate::confirmations::Confirmations;
use crate::key_command::KeySources;
use crate::machine::{self, Command, Configured, Outdated};
use crate::manager::{ShardFactory, ShardManager};
use crate::{
    Handle, WriteResult, admin, announcer, await_configuration, await_life, balance, disk_key,
};
use crate::{begun, liars, signing_key, site_key};

/// Its log decides the configuration. The others copy it.
pub const CONFIGURATION_SHARD: ShardId = ShardId(0);

/// How often a read that waits here looks again at whether the leader would answer it sooner.
const READ_REVIEW_INTERVAL: Duration = Duration::from_millis(50);

/// For [`Host::confirm_rights`]. All are asked within the patience of `blindlog status`.
const OTHER_SHARDS_ASKED: u32 = 4;
const OTHER_SHARD_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub struct Host(Arc<Shared>);

struct Shared {
    identity: Identity,
    account: store::Account,
    shards: RwLock<BTreeMap<ShardId, Handle>>,
    shards_changed: watch::Sender<()>,
    forwarder: Forwarder,
    keyring: store::Keyring,
    recorder: trail::Recorder,
    confirmations: Confirmations,
    probes: Confirmations,
    /// The last in each shard that no keeper here has seen, and when.
    refusals: Mutex<BTreeMap<ShardId, (Trouble, Instant)>>,
    /// What the embedder last said of each shard's history.
    histories: Mutex<BTreeMap<ShardId, serde_json::Value>>,
    site_keys: watch::Sender<site_key::Held>,
    supplied: site_key::Supplied,
    is_retired: AtomicBool,
    stop: watch::Sender<Option<String>>,
}

/// Starts the keeper called `name`, which then runs until [`Host::stopped`] returns. Each of its
/// shards gets a state machine from `machine`.
pub async fn start<M: StateMachine>(
    cluster: Cluster,
    name: &str,
    machine: impl Fn(&Identity) -> M + Send + Sync + 'static,
) -> anyhow::Result<Host> {
    let disk = disk_key::Source::default_of(&cluster, name);
    let keys = KeySources { disk, signing: None, site: None };
    let (host, opening) = prepare(cluster, name, keys, machine).await?;
    opening.await?;
    Ok(host)
}

/// [`start`] in two steps. The host has no shard until the future opens them, one after another.
pub async fn prepare<M: StateMachine>(
    cluster: Cluster,
    name: &str,
    KeySources { disk: disk_key, signing, site }: KeySources,
    machine: impl Fn(&Identity) -> M + Send + Sync + 'static,
) -> anyhow::Result<(Host, impl Future<Output = anyhow::Result<()>>)> {
    (cluster.node(name).filter(|node| node.role == Role::Keeper))
        .with_context(|| format!("{name} is not a keeper"))?;
    let file = cluster.clone();
    let obtain = move || {
        anyhow::Ok((
            Arc::new(signing_key::obtain(&file, signing)?),
            site_key::Supplied::obtain(site)?,
        ))
    };
    let (signing_key, supplied) = tokio::task::spawn_blocking(obtain).await??;
    let identity = Identity::load(&cluster, name)?;
    identity.view().check_keeper(name, identity.node().generation)?;
    if identity.view().committed().is_none() {
        membership::Configuration::check_size_of_first(&cluster)
            .with_context(|| cluster.path().display().to_string())?;
    }
    identity.check_life().await?;
    let (file, keeper) = (cluster.clone(), name.to_owned());
    let unlock = move || disk_key::unlock(&file, &keeper, &disk_key);
    let keyring = tokio::task::spawn_blocking(unlock).await??;
    let reserve_bytes = identity.tuning_in(&cluster).reserve_bytes;
    let account = store::Account::with_ballast(&cluster.data_dir(name), reserve_bytes);
    account.note_committed_limits(identity.committed_limits());
    let host = Host(Arc::new(Shared {
        account: account.clone(),
        shards: RwLock::default(),
        shards_changed: watch::Sender::new(()),
        forwarder: Forwarder::new(&identity)?,
        keyring: keyring.clone(),
        recorder: trail::Recorder::default(),
        confirmations: Confirmations::default(),
        probes: Confirmations::default(),
        refusals: Mutex::default(),
        histories: Mutex::default(),
        site_keys: watch::Sender::new(site_key::Held::load(&cluster, &supplied)),
        supplied,
        is_retired: AtomicBool::new(false),
        stop: watch::Sender::new(None),
        identity: identity.clone(),
    }));
    let (asked, called, told) = (host.clone(), host.clone(), host.clone());
    let listener = net::listen(&identity, move || asked.status()).await?;
    let calls = listener
        .serve(Topic::Calls, move |from, call, back| calls::answer(&called, from, call, back));
    listener.serve_requests(move |caller, it| admin::handler::answer(told.clone(), caller, it));
    let cache = store::Cache::new(
        identity.view().latest().tuning.cache_bytes_within(resources::memory::limit()),
    );
    let machine =
        Box::new(move || Arc::new(Configured(machine(&identity))) as Arc<dyn StateMachine>);
    let factory = ShardFactory {
        host: host.clone(),
        listener,
        signing_key,
        keyring,
        cache,
        account,
        machine,
    };
    Ok((host, open_shards(cluster, Arc::new(factory), calls)))
}

async fn open_shards(
    cluster: Cluster,
    factory: Arc<ShardFactory>,
    calls: impl Send + 'static,
) -> anyhow::Result<()> {
    let mut managers = JoinSet::new();
    for shard in cluster.shards() {
        let span = match cluster.shards().len() {
            1 => tracing::Span::none(),
            _ => tracing::error_span!("log", shard = shard.id.0),
        };
        let manager =
            ShardManager::start(factory.clone(), shard.id).instrument(span.clone()).await?;
        managers.spawn(manager.run().instrument(span));
    }

    let (running, identity) = (factory.host.clone(), factory.host.identity().clone());
    tokio::spawn(async move {
        let _calls = calls;
        let dismissed = async {
            let error = identity.dismissed().await;
            // It may have committed that change itself, and owe an answer or a successor.
            running.retire().await;
            error
        };
        let (file, site_keys) = (identity.view().file().clone(), &running.0.site_keys);
        let supplied = &running.0.supplied;
        let missing_key = || running.shards().values().find_map(|it| it.status().missing_site_key);
        let keys_in_use = || {
            let statuses = running.shards().into_values().map(|it| it.status());
            // The first membership may be no more than what the file says.
            let later = statuses.filter(|it| it.membership.version > 0);
            later.map(|it| it.membership.site_keys).collect()
        };
        let lacks_site_key = async {
            let Err(error) = site_key::await_expected(&identity, keys_in_use, supplied).await
            else {
                match site_key::follow_files(file, site_keys, supplied, missing_key).await {}
            };
            running.retire().await;
            error
        };
        running.stop(tokio::select! {
            error = dismissed => error.to_string(),
            error = identity.disowned() => error.to_string(),
            error = lacks_site_key => error.to_string(),
            never = factory.keep_cache_fresh() => match never {},
            never = supplied.keep_renewed(|| missing_key().is_some()) => match never {},
            never = factory.follow_quota() => match never {},
            Some(Ok(Err(error))) = managers.join_next() => format!("{error:#}"),
            never = announcer::keep_nodes_informed(&identity) => match never {},
            never = identity.follow_cancellations() => match never {},
            never = balance::keep_balanced(&running) => match never {},
            never = begun::keep_noted(&running) => match never {},
            never = liars::keep_liars_named(&running) => match never {},
            never = running.0.forwarder.keep_in_touch(&running) => match never {},
        });
    });
    Ok(())
}

impl Host {
    /// Has the leader of `shard` execute `command`, and returns its reply once that is committed.
    ///
    /// The client's rights were checked under this version of the configuration. If the shard has a
    /// later one, so does this keeper by the time it returns [`Outdated`].
    pub async fn write(
        &self,
        shard: ShardId,
        checked_under: u64,
        command: &[u8],
    ) -> Result<Result<Bytes, Outdated>, Refusal> {
        await_life(self.identity()).await?;
        self.submit(shard, machine::execute(checked_under, command)).await
    }

    /// Like [`Host::write`], without a copy of the command. The caller has checked rights, so this
    /// keeper has a configuration.
    pub async fn execute(
        &self,
        shard: ShardId,
        command: &Command,
    ) -> Result<Result<Bytes, Outdated>, Refusal> {
        self.submit(shard, command.0.clone()).await
    }

    /// Returns once this keeper has every configuration that was in the log of `shard` before the
    /// call. Shard 0 has each first.
    pub async fn confirm_configuration(&self, shard: ShardId) -> Result<(), Refusal> {
        let confirm = || {
            let host = self.clone();
            async move {
                match host.read(shard).await {
                    Some(snapshot) => snapshot.map(drop),
                    None => host.0.forwarder.confirm(shard).await,
                }
            }
        };
        self.0.confirmations.join(shard, confirm).await
    }

    /// Returns once this keeper has every change of rights whose command had returned before the
    /// call. A command waits for every shard, so any that has a quorum can tell. Its own are asked at
    /// once, and a few others one by one, since they may have to be dialed.
    pub async fn confirm_rights(&self) -> Result<(), Refusal> {
        let file = self.identity().view().file().clone();
        let (own, others): (Vec<_>, Vec<_>) =
            file.shards().iter().map(|it| it.id).partition(|&it| !self.0.forwarder.is_distant(it));
        let turns = (u32::from(!own.is_empty())..=OTHER_SHARDS_ASKED).zip(others);
        let each = own.into_iter().map(|it| (0, it)).chain(turns).map(|(turn, shard)| {
            Box::pin(async move {
                if turn > 0 {
                    tokio::time::sleep(OTHER_SHARD_INTERVAL * turn).await;
                }
                self.confirm_configuration(shard).await
            })
        });
        select_ok(each).await.map(drop)
    }

    /// Returns once a keeper of `shard` runs here.
    pub async fn until_held(&self, shard: ShardId) {
        let mut changes = self.0.shards_changed.subscribe();
        while !self.0.shards.read().contains_key(&shard) {
            changes.changed().await.expect("the sender is ours");
        }
    }

    /// The keeper here that can answer reads of `shard`. If there is none, [`Host::ask`] another.
    pub fn shard(&self, shard: ShardId) -> Option<Handle> {
        self.keeper(shard).filter(|keeper| {
            let status = keeper.status();
            status.state != State::CatchingUp || !self.is_led_elsewhere(shard, &status)
        })
    }

    /// A snapshot for a linearizable read, or `None` if it is better to [`Host::ask`] the leader.
    /// That can come about while the read waits, as when a partition heals and shows how far behind
    /// this keeper is.
    pub async fn read(&self, shard: ShardId) -> Option<Result<Snapshot, Refusal>> {
        let keeper = self.keeper(shard).filter(|keeper| !self.is_outpaced(shard, keeper))?;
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

    /// For [`Host::status`] to pass on.
    pub fn note_history(&self, shard: ShardId, history: serde_json::Value) {
        self.0.histories.lock().insert(shard, history);
    }

    /// Whether it has caught up in its own shards, and can forward the calls of all others.
    pub fn is_ready(&self) -> bool {
        self.identity().view().file().shards().iter().all(|shard| match self.keeper(shard.id) {
            Some(keeper) => keeper.status().state != State::CatchingUp,
            None => self.0.forwarder.reaches(shard.id),
        })
    }

    /// Puts `question`, which must change nothing, to the leader of `shard`. Rights that are checked
    /// afterwards are no older than the answer.
    pub async fn ask(&self, shard: ShardId, client: ClientId, question: Bytes) -> WriteResult {
        self.0.forwarder.ask(shard, client, question).await
    }

    /// Like [`Host::ask`], of every other keeper of `shard`, for a question whose answers are not needed.
    pub async fn ask_all(&self, shard: ShardId, question: Bytes) {
        self.0.forwarder.ask_all(shard, question).await;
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

    /// Whether this machine's link is congested or cut, going by its pings to the acceptors.
    pub fn link_is_congested(&self) -> bool {
        self.0.shards.read().values().any(|keeper| keeper.status().link_is_congested)
    }

    /// Whether other keepers would serve this one's clients far sooner, in each of its shards.
    pub fn sheds_clients(&self) -> bool {
        let shards = self.0.shards.read();
        !shards.is_empty() && shards.values().all(|keeper| keeper.status().sheds_clients)
    }

    /// Asks the keepers of `shard`, and its own neighbours.
    pub async fn answers_at_another_keeper(&self, shard: ShardId) -> bool {
        let probe = || {
            let host = self.clone();
            async move { host.0.forwarder.probe(shard).await }
        };
        self.0.probes.join(shard, probe).await.is_ok()
    }

    /// Whether `shard` has keepers that are dialed only when it is called.
    pub fn is_distant(&self, shard: ShardId) -> bool {
        self.0.forwarder.is_distant(shard)
    }

    pub fn reaches_another_keeper(&self) -> bool {
        !self.0.forwarder.steady_keepers().is_empty()
    }

    /// It holds administrators' changes. The embedder may add to those, and must store them.
    pub fn recorder(&self) -> &trail::Recorder {
        &self.0.recorder
    }

    /// For the embedder's own files in the data folder.
    pub fn keyring(&self) -> &store::Keyring {
        &self.0.keyring
    }

    pub fn account(&self) -> &store::Account {
        &self.0.account
    }

    pub fn book_of(&self, cert: &net::CertIdentity) -> Arc<trail::Book> {
        self.recorder()
            .book(trail::Who { client: cert.bearer.name().to_owned(), key_id: cert.key.0 })
    }

    pub fn identity(&self) -> &Identity {
        &self.0.identity
    }

    /// Says that a write was refused before it reached a keeper here, so that `status` tells of it.
    pub fn note_refusal(&self, shard: ShardId, trouble: Trouble) {
        self.0.refusals.lock().insert(shard, (trouble, Instant::now()));
    }

    /// `refusing` also covers the shards that it is no member of.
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
            let mut status = serde_json::json!(status);
            status["configuration_version"] = keeper.0.applied.borrow().configuration.into();
            status["history"] = self.0.histories.lock().get(&id).cloned().into();
            shards.insert(id, status);
        }
        let (cluster, own) = (self.identity().cluster(), self.identity().node());
        let others = cluster.shards().iter().map(|it| it.id).filter(|id| !shards.contains_key(id));
        let left_over =
            others.filter(|&id| crate::manager::may_be_stored(&cluster.shard_dir(&own.name, id)));
        serde_json::json!({
            "shards": shards,
            "left_over_shards": Vec::from_iter(left_over),
            "refusing": refusing,
            "free_bytes": self.0.account.free_bytes(&cluster.data_dir(&own.name)).ok(),
            "room_to_join_bytes": self.room_to_join_bytes(),
            "site_key_files": self.0.site_keys.borrow().in_files,
            "stopping": self.0.is_retired.load(Ordering::Relaxed),
            "traffic": meters::Traffic::so_far(),
        })
    }

    fn room_to_join_bytes(&self) -> Option<u64> {
        let (cluster, own) = (self.identity().cluster(), self.identity().node());
        let tuning = self.identity().tuning();
        store::room_to_join_bytes(&cluster.data_dir(&own.name), &tuning, &self.0.account).ok()
    }

    /// [Retires](Handle::retire) from every shard, and returns once the other keepers no longer
    /// turn to this one. Its own clients are still served.
    pub async fn retire(&self) {
        self.0.is_retired.store(true, Ordering::Relaxed);
        let each = self.shards().into_values().map(|keeper| async move { keeper.retire().await });
        JoinSet::from_iter(each).join_all().await;
        self.0.forwarder.let_callers_leave().await;
    }

    /// Refuses the writes that no leader has been sent yet, while that still means "not done".
    pub fn refuse_queued_writes(&self) {
        self.shards().values().for_each(|it| it.deliver(Input::RefuseQueuedWrites));
    }

    /// After [`Host::retire`], returns once no other keeper waits for the outcome of a write that it
    /// forwarded here. The caller limits the wait.
    pub async fn bid_farewell(&self) {
        self.0.forwarder.bid_farewell().await;
    }

    /// [`Host::retire`] and [`Host::bid_farewell`] for a host whose shards are not all open. The caller
    /// keeps the future of [`prepare`], no longer polls it, and limits the wait.
    pub async fn leave_while_opening(&self) {
        if self.shards().is_empty() {
            return;
        }
        let leave = async {
            self.retire().await;
            self.bid_farewell().await;
        };
        tokio::select! {
            // Both steps need the links to the other keepers, which nothing has made yet.
            biased;
            never = self.0.forwarder.keep_in_touch(self) => match never {},
            () = leave => {}
        }
    }

    /// Returns when the keeper cannot go on, and the process should end.
    pub async fn stopped(&self) -> anyhow::Error {
        let mut stopped = self.0.stop.subscribe();
        let reason = stopped.wait_for(Option::is_some).await.expect("the sender is ours").clone();
        anyhow!(reason.unwrap_or_default())
    }

    /// A keeper that is leaving takes no new requests, so that it has none when it goes, unless
    /// no other is fit to.
    pub fn keeper(&self, shard: ShardId) -> Option<Handle> {
        let keeper = self.0.shards.read().get(&shard).cloned()?;
        let is_relieved = self.is_leaving(shard) && self.0.forwarder.has_fit_keeper(shard);
        (!is_relieved).then_some(keeper)
    }

    /// `command` is as in [`machine`].
    pub(crate) async fn submit(
        &self,
        shard: ShardId,
        command: Bytes,
    ) -> Result<Result<Bytes, Outdated>, Refusal> {
        let reply = machine::open_reply(match self.keeper(shard) {
            Some(keeper) => keeper.submit(command).await?,
            // Boxed, so that every write's task need not have room for it.
            None => {
                Box::pin(self.0.forwarder.write(shard, command)).await.inspect_err(|&refusal| {
                    refusal.trouble().into_iter().for_each(|it| self.note_refusal(shard, it))
                })?
            }
        });
        if let Err(Outdated(version)) = reply {
            await_configuration(self.identity(), Some(version)).await?;
        }
        Ok(reply)
    }

    /// Whether the committed table of `shard` wants other keepers than this one.
    pub(crate) fn is_leaving(&self, shard: ShardId) -> bool {
        let name = &self.identity().node().name;
        self.identity().view().committed().is_some_and(|it| !it.shard(shard).keepers.contains(name))
    }

    pub(crate) fn keeper_for_others(&self, shard: ShardId) -> Option<Handle> {
        let keeper = self.0.shards.read().get(&shard).cloned();
        keeper.filter(|_| !self.0.is_retired.load(Ordering::Relaxed))
    }

    pub(crate) fn set_keeper(&self, shard: ShardId, keeper: Option<Handle>) {
        match keeper {
            Some(keeper) => self.0.shards.write().insert(shard, keeper),
            None => self.0.shards.write().remove(&shard),
        };
        self.0.shards_changed.send_replace(());
    }

    pub(crate) fn site_keys(&self) -> watch::Receiver<site_key::Held> {
        self.0.site_keys.subscribe()
    }

    pub(crate) fn forwarder(&self) -> &Forwarder {
        &self.0.forwarder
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
        self.0.forwarder.leading_ballot(shard)
    }

    fn stop(&self, reason: String) {
        self.0.stop.send_modify(|first| _ = first.get_or_insert(reason));
    }
}
