//! A keeper that is cut off gives [stale reads](paxos::stale) by the rights and records that it has. So
//! while any client may be given those, a command that takes either away waits for every keeper.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use config::{Cluster, Role};
use futures_util::future::join_all;
use keeper_server::admin;
use paxos::Slot;
use paxos::stale::has_applied;
use serde_json::Value;
use tokio::time::{sleep, timeout};

use crate::health::census::Census;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const SILENCE_PATIENCE: Duration = Duration::from_secs(2);

/// What every keeper must have applied.
#[derive(Clone, Copy)]
pub enum Change<'a> {
    /// Of the configuration.
    Version(u64),
    /// A slot of each shard that has one.
    Erasure(&'a [Option<Slot>]),
}

/// Whether stale reads may be given, by the latest version that any keeper in reach has heard of.
pub async fn may_read_stale(cluster: &Cluster) -> bool {
    let ask = async |keeper| timeout(SILENCE_PATIENCE, admin::last_heard(cluster, keeper)).await;
    let heard = join_all(cluster.keepers().map(ask)).await.into_iter().flatten().flatten();
    let latest = heard.max_by_key(|it| it.version).map(|it| it.cluster(cluster.path()));
    latest.as_ref().unwrap_or(cluster).stale_readers().may_exist()
}

/// Fails, and names them, unless all keepers have applied the change within `patience`.
pub async fn await_keepers(
    cluster: &Cluster,
    change: Change<'_>,
    exempt: &[String],
    patience: Duration,
) -> Result<()> {
    let (began, mut behind) = (Instant::now(), keepers_behind(cluster, change).await);
    behind.retain(|it| !exempt.contains(it));
    while !behind.is_empty() && began.elapsed() < patience {
        sleep(POLL_INTERVAL).await;
        let still = keepers_behind(cluster, change).await;
        behind.retain(|it| still.contains(it));
    }
    let (what, risk, check) = match change {
        Change::Version(version) => {
            (format!("version {version}"), "by the earlier rights", "apply")
        }
        Change::Erasure(_) => ("the erasure".into(), "of what was erased", "erase --status"),
    };
    ensure!(
        behind.is_empty(),
        "{what} is committed, but these keepers have not confirmed that they have applied it: {}. \
         If one is cut off and still runs, it may give stale reads {risk}, for up to stale_reads_age. \
         Stop it, or reconnect it and check with `blindlog {check}`",
        behind.join(", ")
    );
    Ok(())
}

pub async fn keepers_behind(cluster: &Cluster, change: Change<'_>) -> Vec<String> {
    let census = Census::of_keepers(cluster).await;
    let keepers = census.of_role(Role::Keeper);
    let behind = keepers.filter(|it| !change.is_applied_by(it.said.as_ref().ok()));
    behind.map(|it| it.node.name.clone()).collect()
}

impl Change<'_> {
    /// A keeper gives stale reads only of the shards that it holds.
    fn is_applied_by(self, said: Option<&Value>) -> bool {
        let Some(said) = said.filter(|it| it["unconfirmed"].is_null()) else { return false };
        let mut shards = said["shards"].as_object().into_iter().flatten();
        shards.all(|(shard, status)| match self {
            Self::Version(version) => {
                has_applied(status["configuration_version"].as_u64(), version)
            }
            Self::Erasure(slots) => {
                let slot = shard.parse().ok().and_then(|it: usize| *slots.get(it)?);
                slot.is_none_or(|slot| has_applied(status["applied"].as_u64(), slot.0 + 1))
            }
        })
    }
}
