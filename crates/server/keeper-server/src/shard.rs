//! Starts the keeper of one shard: its store, its links and its thread.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result};
use keeper::{Input, Settings, State, restart_point};
use membership::Configuration;
use net::Identity;
use paxos::{KeyChange, Opening, ShardId, Signed};
use store::{Folder, Store};
use tokio::sync::{oneshot, watch};

use crate::cold::Cold;
use crate::driver::Driver;
use crate::host::CONFIGURATION_SHARD;
use crate::links::Links;
use crate::mailbox::Inbox;
use crate::published::Published;
use crate::site_key::Held;
use crate::workers::Workers;
use crate::{Applied, Handle, Ways, cold_reads, machine};

/// How soon a new leader looks whether its log has the latest configuration.
const COPY_INTERVAL: Duration = Duration::from_millis(50);

/// Longer than a status is old, so that a pass is seen to have begun before it is asked for again.
const PASS_INTERVAL: Duration = Duration::from_millis(250);

const SPACE_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Running {
    pub handle: Handle,
    pub folder: Folder,
    shard: ShardId,
    ended: oneshot::Receiver<Result<Signed<Opening>>>,
}

impl Running {
    /// `held` is the folder, if an earlier keeper of this shard has locked it.
    pub async fn start(
        settings: Settings,
        held: Option<Folder>,
        identity: &Identity,
        listener: &net::Listener,
    ) -> Result<Self> {
        let shard = settings.shard;
        let path = identity.cluster().shard_dir(&settings.name, shard);
        let failure = format!("stopping, because {} failed", path.display());
        let options = settings.store.clone();
        let (folder, store) = tokio::task::spawn_blocking(move || {
            let open = || {
                let folder =
                    held.clone().map_or_else(|| Folder::lock(&path, options.clone()), Ok)?;
                Ok((open(&folder)?, folder))
            };
            let (store, folder) =
                await_space(open).with_context(|| format!("opening {}", path.display()))?;
            anyhow::Ok((folder, store))
        })
        .await??;

        let (mailbox, requests, mut inbox) = Inbox::open();
        let (publish, status) = watch::channel(Published::default());
        let (apply, applied) = watch::channel(Applied::default());
        let links = Links::listen(identity, listener, shard, mailbox.clone());
        let workers = Workers::start(shard.0, mailbox.clone())?;
        let ways = Ways { identity: identity.clone(), mailbox, requests, status, applied };
        let outlets = (identity.clone(), publish, apply);
        let driver = Driver::new(settings, folder.clone(), store, links, workers, outlets);
        let ((end, ended), span) = (oneshot::channel(), tracing::Span::current());
        resources::threads::spawn("keeper", move || {
            _ = end.send(span.in_scope(|| driver.run(&mut inbox)).context(failure));
        })?;
        Ok(Self { handle: Handle(ways.into()), folder, shard, ended })
    }

    /// Returns an opening that does not give this keeper its place, once its jobs have ended.
    pub async fn until_displaced(
        self,
        site_keys: watch::Receiver<Held>,
        cold: &Cold,
    ) -> Result<Signed<Opening>> {
        tokio::select! {
            ended = self.ended => ended?,
            never = pass_on_openings(&self.handle, self.shard) => match never {},
            never = pass_on_site_keys(&self.handle, site_keys) => match never {},
            never = cold.run(&self.handle) => match never {},
            never = cold_reads::serve(&self.handle) => match never {},
            never = trim_former_site_key(&self.handle) => match never {},
            never = copy_configurations(&self.handle, self.shard) => match never {},
        }
    }
}

/// Tries `open` again for as long as it fails for lack of space.
pub(crate) fn await_space<T>(open: impl Fn() -> store::Result<T>) -> store::Result<T> {
    loop {
        match open() {
            Err(error) if error.is_disk_full() => pause_for_space(),
            opened => return opened,
        }
    }
}

pub(crate) fn pause_for_space() {
    tracing::warn!(
        "the disk is full, or no more files can be opened; the store will be opened again"
    );
    std::thread::sleep(SPACE_INTERVAL);
}

pub(crate) fn open(folder: &Folder) -> store::Result<Store> {
    folder.open().or_else(|fault| folder.start_over(restart_point(fault)?))
}

async fn pass_on_openings(keeper: &Handle, shard: ShardId) -> Infallible {
    let (mut views, mut last) = (keeper.0.identity.views(), Default::default());
    loop {
        if let Some(opening) = views.borrow_and_update().directory().opening(shard)
            && std::mem::replace(&mut last, opening.unverified().rank()) != last
        {
            keeper.deliver(Input::Learn(Box::new(opening.clone())));
        }
        views.changed().await.expect("the identity has the sender");
    }
}

async fn pass_on_site_keys(keeper: &Handle, mut held: watch::Receiver<Held>) -> Infallible {
    loop {
        keeper.deliver(Input::Dealer(held.borrow_and_update().dealer.clone()));
        held.changed().await.expect("the host has the sender");
    }
}

/// While the keeper leads, it asks for a pass if its log has slots under a former site key.
async fn trim_former_site_key(keeper: &Handle) -> Infallible {
    loop {
        tokio::time::sleep(PASS_INTERVAL).await;
        let status = keeper.status();
        if let Some(KeyChange::From { until, .. }) = status.membership.site_keys.change
            && status.state == State::Leader
            && status.trim < until
            && status.pass.is_none()
        {
            // If this fails, the next turn tries again.
            _ = keeper.submit(machine::pass_over_headers()).await;
        }
    }
}

/// While the keeper leads, it commits the latest configuration that it has heard of.
async fn copy_configurations(keeper: &Handle, shard: ShardId) -> Infallible {
    let mut views = keeper.0.identity.views();
    loop {
        _ = tokio::time::timeout(COPY_INTERVAL, views.changed()).await;
        if keeper.status().state != State::Leader {
            continue;
        }
        let (view, own) = (views.borrow().clone(), keeper.0.applied.borrow().configuration);
        let command = match view.directory().configuration() {
            Some(latest) if Some(latest.version) > own => machine::copy(latest),
            None if shard == CONFIGURATION_SHARD => {
                // The file may have grown since the start.
                if let Err(refusal) = Configuration::check_size_of_first(view.file()) {
                    tracing::warn!("{}: {refusal}", view.file().path().display());
                    _ = views.changed().await;
                    continue;
                }
                let mut first = Configuration::first(view.file());
                first.life = rand::random();
                machine::found(&first)
            }
            _ => continue,
        };
        // If this fails, the next turn tries again.
        _ = keeper.submit(command).await;
    }
}
