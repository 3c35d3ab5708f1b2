//! The site keys' files: `pki/site.key` if the cluster was made with one, and `pki/site-CHECK.key`
//! for each later one. A key is known by its check, so any `site*.key` will do for any of them.

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail};
use config::Cluster;
use dealing::{Dealer, SiteKey};
use membership::View;
use net::Identity;
use parking_lot::Mutex;
use paxos::{KeyCheck, SiteKeys};
use tokio::sync::watch;

use crate::key_command::KeyCommand;
use crate::key_file;

/// How soon a running keeper finds a key that has been copied to it.
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// How soon it finds a key that its command has begun to print. A key service may charge for each call.
const COMMAND_INTERVAL: Duration = Duration::from_secs(60);
const COMMAND_INTERVAL_IF_MISSING: Duration = Duration::from_secs(2);

/// Enough to be dialled by another keeper, or to be shown an opening by an acceptor after one round
/// of an inquiry.
const NEWS_PATIENCE: Duration = Duration::from_secs(4);

/// What some files hold. One that holds no key matters only to whoever misses a key.
pub struct KeyFiles {
    folder: PathBuf,
    keys: Vec<(KeyCheck, SiteKey, PathBuf)>,
    complaints: Vec<String>,
}

/// What a keeper's command printed when it last succeeded.
#[derive(Clone, Default)]
pub struct Supplied(Option<KeyCommand>, Arc<Mutex<Vec<SiteKey>>>);

/// What a running keeper has.
#[derive(Clone)]
pub(crate) struct Held {
    /// It has every key that was ever in the files, so that deleting one stops no leader.
    pub dealer: Arc<Dealer>,
    pub in_files: Vec<KeyCheck>,
}

pub fn first_path(cluster: &Cluster) -> PathBuf {
    cluster.pki_dir().join("site.key")
}

pub fn later_path(cluster: &Cluster, check: KeyCheck) -> PathBuf {
    cluster.pki_dir().join(format!("site-{check}.key"))
}

/// Returns what `cluster.toml` must give as `site_key_check`.
pub fn create(path: &Path, key: &SiteKey) -> Result<KeyCheck> {
    key_file::create(path, key.expose())?;
    Ok(KeyCheck(key.check()))
}

/// Fails if a keeper lacks the key that it expects, and nothing in `view` or `heard` tells of
/// another. Only the latest opening can say for certain, and a keeper that lacks a key of that one
/// does not lead.
pub fn check_expected(view: &View, heard: &[SiteKeys], supplied: &Supplied) -> Result<()> {
    let file = view.file();
    let latest = view.committed().filter(|it| it.version >= file.version).unwrap_or(file);
    let (files, expected) = (supplied.with_files_of(file), latest.site_key_check);
    let known = view.directory().memberships().into_values().map(|it| it.site_keys);
    let may_have_changed = known.chain(heard.to_vec()).any(|it| it != SiteKeys::only(expected))
        || files.paths().any(|(check, path)| path == later_path(file, check));
    match expected.filter(|&check| files.key(check).is_none() && !may_have_changed) {
        Some(check) => Err(files.explain_missing(check)),
        None => Ok(()),
    }
}

/// Returns once a keeper that has just started passes [`check_expected`]. Its file and its folder
/// may be of any age, and name a key that has been destroyed since. So it fails only once the other
/// nodes have had time to say so, and never while the file is all that it has to go by.
pub(crate) async fn await_expected(
    identity: &Identity,
    heard: impl Fn() -> Vec<SiteKeys>,
    supplied: &Supplied,
) -> Result<()> {
    let (mut deadline, mut has_warned) = (None, false);
    loop {
        let (view, heard, supplied) = (identity.view(), heard(), supplied.clone());
        if view.committed().is_some() {
            deadline.get_or_insert(Instant::now() + NEWS_PATIENCE);
        }
        let check = tokio::task::spawn_blocking(move || check_expected(&view, &heard, &supplied));
        let Err(error) = check.await? else { return Ok(()) };
        if deadline.is_some_and(|at| at < Instant::now()) {
            bail!(
                "{error}. If that key was retired, start this keeper again once it can reach the others"
            );
        }
        if !std::mem::replace(&mut has_warned, true) {
            tracing::warn!(
                "asking the other nodes whether a key has been retired; if not, {error}"
            );
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

impl KeyFiles {
    /// Those in the cluster's `pki/`.
    pub fn of(cluster: &Cluster) -> Self {
        let is_key = |name: &str| name.starts_with("site") && name.ends_with(".key");
        let files = cluster.pki_dir().read_dir().into_iter().flatten().flatten();
        let files = files.filter(|it| it.file_name().to_str().is_some_and(is_key));
        let mut paths = Vec::from_iter(files.map(|it| it.path()));
        paths.sort();
        Self { folder: cluster.pki_dir(), keys: Vec::new(), complaints: Vec::new() }.and(paths)
    }

    pub fn and(mut self, paths: Vec<PathBuf>) -> Self {
        for path in paths {
            match key_file::read(&path, SiteKey::from_bytes) {
                Ok(Some(key)) => self.keys.push((KeyCheck(key.check()), key, path)),
                Ok(None) => self.complaints.push(format!("there is no {}", path.display())),
                Err(error) => self.complaints.push(format!("{error:#}")),
            }
        }
        self
    }

    pub fn paths(&self) -> impl Iterator<Item = (KeyCheck, &Path)> {
        self.keys.iter().map(|(check, _, path)| (*check, path.as_path()))
    }

    pub fn key(&self, wanted: KeyCheck) -> Option<&SiteKey> {
        self.keys.iter().find(|(check, ..)| *check == wanted).map(|(_, key, _)| key)
    }

    pub fn give_to(&self, dealer: Dealer) -> Dealer {
        self.keys.iter().fold(dealer, |dealer, (_, key, _)| dealer.with_site_key(key.clone()))
    }

    pub fn explain_missing(&self, check: KeyCheck) -> anyhow::Error {
        let others =
            self.paths().map(|(it, path)| format!("{} holds another, {it}", path.display()));
        let findings = others.chain(self.complaints.iter().cloned());
        anyhow!(
            "the site key {check} is missing from {}{}. Copy it from another keeper, the \
             administrator's folder or escrow: no share can be read without it",
            self.folder.display(),
            String::from_iter(findings.map(|it| format!("; {it}")))
        )
    }
}

impl Supplied {
    pub(crate) fn obtain(command: Option<KeyCommand>) -> Result<Self> {
        let supplied = Self(command, Arc::default());
        supplied.0.iter().for_each(|_| tracing::info!("waiting for the site key's command"));
        supplied.renew().map(|()| supplied)
    }

    fn renew(&self) -> Result<()> {
        if let Some(command) = &self.0 {
            let keys = command.keys("site key", SiteKey::from_bytes)?;
            *self.1.lock() = keys;
        }
        Ok(())
    }

    /// `is_missing` says whether some shard needs a key that this keeper lacks.
    pub(crate) async fn keep_renewed(&self, is_missing: impl Fn() -> bool) -> Infallible {
        let mut renewed_at = Instant::now();
        while self.0.is_some() {
            tokio::time::sleep(COMMAND_INTERVAL_IF_MISSING).await;
            if is_missing() || renewed_at.elapsed() >= COMMAND_INTERVAL {
                let supplied = self.clone();
                if let Ok(Err(error)) = tokio::task::spawn_blocking(move || supplied.renew()).await
                {
                    tracing::warn!("keeping the site keys that it has: {error:#}");
                }
                renewed_at = Instant::now();
            }
        }
        std::future::pending().await
    }

    fn with_files_of(&self, cluster: &Cluster) -> KeyFiles {
        let (mut files, keys) = (KeyFiles::of(cluster), self.1.lock().clone());
        let named = |key: SiteKey| (KeyCheck(key.check()), key, "the site key's command".into());
        files.keys.extend(keys.into_iter().map(named));
        files
    }
}

impl Held {
    pub fn load(cluster: &Cluster, supplied: &Supplied) -> Self {
        Self::with(
            &Dealer::new(cluster.sharing, cluster.quorums()),
            &supplied.with_files_of(cluster),
        )
    }

    fn with(dealer: &Dealer, files: &KeyFiles) -> Self {
        let in_files = files.paths().map(|(check, _)| check).collect();
        Self {
            dealer: Arc::new(files.give_to(dealer.clone().with_keys_in_memory_only())),
            in_files,
        }
    }
}

/// Follows the files. `missing` names a key that some shard needs, if there is one, for the log.
pub(crate) async fn follow_files(
    cluster: Arc<Cluster>,
    held: &watch::Sender<Held>,
    supplied: &Supplied,
    missing: impl Fn() -> Option<KeyCheck>,
) -> Infallible {
    let mut last_missing = None;
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let (cluster, supplied) = (cluster.clone(), supplied.clone());
        let Ok(files) = tokio::task::spawn_blocking(move || supplied.with_files_of(&cluster)).await
        else {
            continue;
        };
        let now = Held::with(&held.borrow().dealer, &files);
        held.send_if_modified(|held| std::mem::replace(held, now).in_files != held.in_files);
        let missing = missing().filter(|&check| files.key(check).is_none());
        if std::mem::replace(&mut last_missing, missing) != missing
            && let Some(check) = missing
        {
            tracing::error!("this keeper cannot lead, because {}", files.explain_missing(check));
        }
    }
}
