//! A [`Publisher`] makes the next editions of `cluster.toml`, and offers them to every node.

use std::collections::BTreeSet;
use std::fs::{File, TryLockError};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use config::{Cluster, Role, Shard};
use futures_util::future::join_all;
use net::pki;

use crate::admin::bundle;
use crate::admin::file::{self, ClusterFile};
use crate::health::census::Census;
use crate::output::say;

const RETRY_PAUSE: Duration = Duration::from_millis(300);

/// How many keepers must answer before a new edition is made.
pub enum Reach {
    /// Two administrators then cannot each make the next edition without one hearing of the other.
    /// It is waited for this long.
    Majority(Duration),
    /// For emergencies. If that leaves two editions of one number, `status` says so.
    Any,
}

/// The right to make the next editions, which also keeps out other commands on this machine.
pub struct Publisher {
    /// The latest edition that keepers are known to have been offered.
    in_force: Option<Cluster>,
    reach: Reach,
    _lock: File,
}

impl Reach {
    /// Also returns the file in force, without which an edit could not be checked.
    async fn await_keepers<'a>(
        &self,
        cluster: &'a Cluster,
    ) -> Result<(Census<'a>, Option<Cluster>)> {
        let seated = BTreeSet::from_iter(cluster.shards().iter().flat_map(|it| &it.keepers));
        let (began, mut said) = (Instant::now(), BTreeSet::new());
        loop {
            let census = Census::take(cluster).await;
            census.check_own_certificate()?;
            let heard = seated.iter().filter(|name| census.answer_of(name).said.is_ok()).count();
            let in_force = match census.best_informed() {
                Some((_, keeper)) => Some(net::fetch_layout(cluster, keeper).await),
                None => None,
            };
            let wait = match (self, in_force.transpose()) {
                (Self::Majority(patience), _) if 2 * heard <= seated.len() => {
                    ensure!(
                        began.elapsed() < *patience,
                        "only {heard} of {} keepers answer, and the others may follow a later \
                         edition; nothing was changed. See --help for how to go ahead anyway",
                        seated.len()
                    );
                    "Waiting for most of the keepers to answer...".to_owned()
                }
                (Self::Majority(patience), Err(error)) if began.elapsed() < *patience => {
                    format!("Cannot get the file in force, and will keep trying: {error}")
                }
                (_, in_force) => {
                    let unfetched = "cannot get the file in force; nothing was changed";
                    return Ok((census, in_force.context(unfetched)?));
                }
            };
            if said.insert(wait.clone()) {
                say(wait);
            }
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }
}

impl Publisher {
    pub async fn begin(config: &Path, reach: Reach) -> Result<Self> {
        let pki_dir = Cluster::load(config)?.pki_dir();
        let _lock = File::open(&pki_dir).with_context(|| pki_dir.display().to_string())?;
        match _lock.try_lock() {
            Err(TryLockError::WouldBlock) => {
                bail!("another command is changing this cluster; let it finish, or interrupt it")
            }
            locked => locked?,
        }

        let cluster = Cluster::load(config)?;
        let (census, in_force) = reach.await_keepers(&cluster).await?;
        let (ours, latest) = (cluster.edition, census.best_informed());
        if let Some((edition, keeper)) = latest.filter(|(edition, _)| *edition > ours) {
            bail!(
                "{} follows edition {edition}, and this is {ours}; start from its copy, which \
                 `blindlog fetch` gets",
                keeper.name
            );
        }
        if let Some(other) = census.of_role(Role::Keeper).find(|it| it.has_forked_from(&cluster)) {
            bail!(
                "{name} follows another edition {ours}. Get it with `blindlog fetch --from {name}`, \
                 merge the two, raise `edition` by hand, and run `blindlog apply`",
                name = other.node.name
            );
        }
        Ok(Self { in_force, reach, _lock })
    }

    /// Saves `file` as the next edition, and offers it around. Returns who does not have it.
    pub async fn publish(&mut self, file: ClusterFile) -> Result<(Cluster, Vec<String>)> {
        self.publish_with(file, &[], &[]).await
    }

    /// The same, with the next steps of moves. No table can change in any other way.
    /// `silent` nodes would hold up every step until the call timed out. Keepers bring them the file.
    pub async fn publish_with(
        &mut self,
        mut file: ClusterFile,
        steps: &[Shard],
        silent: &[String],
    ) -> Result<(Cluster, Vec<String>)> {
        let edited = file.parse().context("nothing was changed")?;
        if let Some(in_force) = &self.in_force {
            in_force.may_be_edited_into(&edited).context("nothing was changed")?;
            // Otherwise their certificates would count again if the names were ever reused.
            let is_gone = |name: &&str| pki::holders(&edited).all(|other| other != *name);
            for holder in pki::holders(in_force).filter(is_gone) {
                let mut keys = pki::issued_keys(&edited, holder)?;
                keys.retain(|key| !edited.revoked_keys.contains(key));
                file.revoke(&keys)?;
            }
        }
        // The file in force cannot vouch for it: a keeper may have been started with the same edit.
        edited.check_seal().context("nothing was changed")?;
        steps.iter().try_for_each(|table| file.set_shard(table))?;
        file::set(&mut file.document, "edition", i64::try_from(edited.edition + 1)?);
        file.seal()?;
        let cluster = self.in_force.insert(file.save()?).clone();
        // Keepers first: where nodes share a file, an acceptor's copy must not take its place.
        let awake = || cluster.nodes().iter().filter(|node| !silent.contains(&node.name));
        let nodes = |role| awake().filter(move |node| node.role == role);
        let offer = async |node| (node, net::offer_layout(&cluster, node).await);
        let mut outcomes = join_all(nodes(Role::Keeper).map(offer)).await;
        // A handover that only acceptors knew of would leave the seat empty until an operator acts.
        if outcomes.iter().any(|(_, outcome)| outcome.is_ok()) || matches!(self.reach, Reach::Any) {
            outcomes.extend(join_all(nodes(Role::Acceptor).map(offer)).await);
        }
        let mut absent = Vec::from_iter(cluster.nodes().iter().map(|node| node.name.clone()));
        for (node, outcome) in outcomes {
            match outcome {
                Ok(()) => absent.retain(|name| *name != node.name),
                Err(error @ net::Error::Refused(_)) if node.role == Role::Keeper => {
                    bail!("{} would not take {}: {error}", node.name, cluster.path().display())
                }
                Err(_) => {}
            }
        }
        // A keeper that starts from its bundle may have no other keeper to bring it up to date.
        if bundle::path(&cluster, "").exists() {
            bundle::refresh(&cluster)?;
        }
        Ok((cluster, absent))
    }
}
