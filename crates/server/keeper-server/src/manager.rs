//! A [`ShardManager`] runs one shard's keeper while the latest membership that it knows of lists
//! this node, and erases the folder once the shard has moved away.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use anyhow::Result;
use dealing::SigningKey;
use keeper::{Bootstrap, Settings};
use membership::View;
use paxos::{KeeperId, Opening, ShardId, Signed};
use store::StateMachine;

use crate::cold::Cold;
use crate::shard::Running;
use crate::{Host, inquiry};

/// The extension of a folder that is being erased.
const ERASING: &str = "erasing";

/// A shard's objects cannot be deleted while its bucket is away.
const ERASE_RETRY: Duration = Duration::from_secs(5);

/// What all of a host's shards are made from.
pub(crate) struct ShardFactory {
    pub host: Host,
    pub listener: net::Listener,
    pub signing_key: Arc<SigningKey>,
    pub keyring: store::Keyring,
    pub cache: store::Cache,
    pub account: store::Account,
    pub machine: Box<dyn Fn() -> Arc<dyn StateMachine> + Send + Sync>,
}

pub(crate) struct ShardManager {
    factory: Arc<ShardFactory>,
    shard: ShardId,
    running: Option<Running>,
    /// Kept until it is erased. A client's read may hold its lock long after the keeper has ended.
    folder: Option<store::Folder>,
    /// The opening that last displaced the keeper, or that an acceptor has shown since. It may never
    /// be established.
    shown: Option<Signed<Opening>>,
    is_erased: bool,
    has_failed_to_erase: bool,
    cold: Cold,
}

impl ShardFactory {
    pub async fn keep_cache_fresh(&self) -> std::convert::Infallible {
        loop {
            tokio::time::sleep(store::EXPIRY_INTERVAL).await;
            let cache = self.cache.clone();
            _ = tokio::task::spawn_blocking(move || cache.expire()).await;
        }
    }

    pub async fn follow_quota(&self) -> std::convert::Infallible {
        let mut views = self.host.identity().views();
        loop {
            self.account.raise_quota(self.host.identity().tuning().quota_bytes);
            if let Some(bytes) = self.host.identity().confirmed_reserve_bytes() {
                self.account.settle_reserve(bytes);
            }
            self.account.note_committed_limits(self.host.identity().committed_limits());
            views.changed().await.expect("the identity has the sender");
        }
    }
}

impl ShardManager {
    /// Returns once the shard is open, if this node is a member.
    pub async fn start(factory: Arc<ShardFactory>, shard: ShardId) -> Result<Self> {
        let cold = Cold::new(factory.host.identity(), shard);
        let mut manager = Self {
            factory,
            shard,
            running: None,
            folder: None,
            shown: None,
            is_erased: false,
            has_failed_to_erase: false,
            cold,
        };
        manager.settle().await?;
        Ok(manager)
    }

    /// Returns only if the store fails.
    pub async fn run(mut self) -> Result<std::convert::Infallible> {
        let host = self.factory.host.clone();
        let mut views = host.identity().views();
        loop {
            views.mark_unchanged();
            self.settle().await?;
            let (known, key) = (self.bootstrap(&views.borrow()), &self.factory.signing_key);
            if let Some(running) = self.running.take() {
                let guide = inquiry::guide(running.handle.clone(), &host, key, self.shard, &known);
                let ended = tokio::select! {
                    ended = running.until_displaced(host.site_keys(), &self.cold) => ended,
                    never = guide => match never {},
                };
                host.set_keeper(self.shard, None);
                self.shown = Some(ended?);
                tracing::info!("this keeper has given up its place");
            } else {
                tokio::select! {
                    changed = views.changed() => changed?,
                    () = tokio::time::sleep(ERASE_RETRY), if self.has_failed_to_erase => {}
                    later = inquiry::later_opening(&host, key, self.shard, &known) => {
                        self.shown = Some(later);
                    }
                }
            }
        }
    }

    async fn settle(&mut self) -> Result<()> {
        if self.running.is_some() {
            return Ok(());
        }
        let (ShardFactory { host, listener, .. }, shard) = (&*self.factory, self.shard);
        self.has_failed_to_erase = false;
        let (view, name) = (host.identity().view(), &host.identity().node().name);
        let (folder, bootstrap) = (view.file().shard_dir(name, shard), self.bootstrap(&view));
        if let Some(place) = bootstrap.membership().place_of(name) {
            let settings = self.settings(&view, bootstrap, place);
            let running =
                Running::start(settings, self.folder.take(), host.identity(), listener).await?;
            host.set_keeper(shard, Some(running.handle.clone()));
            self.folder = Some(running.folder.clone());
            (self.running, self.is_erased) = (Some(running), false);
        } else if !self.is_erased
            && view.directory().membership(shard).is_some_and(|it| it.place_of(name).is_none())
            // Otherwise the directory may merely be from before this keeper joined.
            && !view.latest().shard(shard).keepers.contains(name)
        {
            // A folder that is left behind holds up `blindlog erase`.
            if let Err(error) = self.cold.erase(&folder, self.folder.take(), erase).await {
                tracing::warn!("cannot erase a shard that has moved away: {error}");
                self.has_failed_to_erase = true;
            }
            self.is_erased = !self.has_failed_to_erase;
        }
        Ok(())
    }

    fn bootstrap(&self, view: &View) -> Bootstrap {
        let known = view.directory().opening(self.shard).into_iter().chain(&self.shown);
        if let Some(opening) = known.max_by_key(|it| it.unverified().rank()) {
            return Bootstrap::Known(opening.clone());
        }
        let (node, founders) =
            (self.factory.host.identity().node(), view.file().membership(self.shard));
        if founders.place_of(&node.name).is_some()
            && view.file().lists_founders(&*self.factory.signing_key)
        {
            return Bootstrap::Founders(founders);
        }
        Bootstrap::Hint(view.latest().membership(self.shard))
    }

    fn settings(&self, view: &View, bootstrap: Bootstrap, id: KeeperId) -> Settings {
        let (cluster, shard, own) =
            (view.latest(), self.shard, self.factory.host.identity().node());
        let node = cluster.node(&own.name).unwrap_or(own);
        let (tuning, shards) =
            (self.factory.host.identity().tuning_in(cluster), cluster.shards().len() as u64);
        let cold = buckets::Setting::of(self.factory.host.identity());
        let machine = (self.factory.machine)();
        let views = self.factory.host.identity().views();
        Settings {
            name: node.name.clone(),
            id,
            bootstrap,
            cluster: cluster.id,
            shard,
            is_only_shard: cluster.shards().len() == 1,
            // An edit of the node's own file counts for nothing beside what is committed.
            inherited_slots: view.committed().unwrap_or(cluster).inherited_slots(shard),
            quorums: cluster.quorums(),
            dealer: self.factory.host.site_keys().borrow().dealer.clone(),
            signing_key: self.factory.signing_key.clone(),
            is_upgraded: Arc::new(move || config::is_upgraded(views.borrow().protocol())),
            store: store::Options {
                shards,
                sealer: dealing::Sealer::new(cluster.sharing, cluster.quorums()),
                keyring: self.factory.keyring.clone(),
                value_file_bytes: tuning.segment_bytes.min(cold.file_bytes_max()),
                derive: machine.derive(),
                uptime: store::Uptime::now,
                ..store::Options::new(cluster.id, shard, &tuning)
            }
            .among(
                cluster.tenants_of(node),
                self.factory.cache.clone(),
                self.factory.account.clone(),
            ),
            machine,
            tuning,
        }
    }
}

/// Whether a shard's folder, or what an erasure has left of it, may be there.
pub(crate) fn may_be_stored(folder: &Path) -> bool {
    [folder, &folder.with_extension(ERASING)].iter().any(|it| it.try_exists().unwrap_or(true))
}

/// Renames first, so that a crash cannot leave half a folder to be opened if the shard comes back.
fn erase(folder: &Path) -> io::Result<()> {
    let unless_absent = |done: io::Result<()>| match done {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        done => done,
    };
    let doomed = folder.with_extension(ERASING);
    let remove = || descriptors::wait_for(|| fs::remove_dir_all(&doomed));
    unless_absent(remove())?;
    unless_absent(fs::rename(folder, &doomed))?;
    unless_absent(remove())
}
