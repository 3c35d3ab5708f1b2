//! Keeps the shards that a node runs in step with the seats that `cluster.toml` gives it.
//!
//! It trusts the file to say who holds what, but not to be recent: a machine may be restored with
//! an old one. So a shard's folder is erased only on a table that is later than the one which put
//! it here, and that shows the move away as finished.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use anyhow::{Context, Result};
use config::{Cluster, Seat, Shard};
use net::Identity;
use paxos::ShardId;
use tokio::sync::watch;
use tracing::Instrument;

/// What a role does with a seat.
pub trait Landlord {
    /// A running shard.
    type Tenant;

    fn open(
        &self,
        cluster: &Cluster,
        shard: ShardId,
        seat: Seat,
    ) -> impl Future<Output = Result<Self::Tenant>> + Send;

    /// Returns once nothing more will be written to the shard's folder.
    fn close(&self, shard: ShardId, tenant: Self::Tenant) -> impl Future<Output = ()> + Send;
}

pub struct Tenancy<L: Landlord> {
    landlord: L,
    name: String,
    layout: watch::Receiver<Arc<Cluster>>,
    /// Each with the last table that it ran under.
    tenants: BTreeMap<ShardId, (Shard, L::Tenant)>,
}

impl<L: Landlord> Tenancy<L> {
    /// Returns once every shard in which the node has a seat is open.
    pub async fn begin(identity: &Identity, landlord: L) -> Result<Self> {
        let (name, layout) = (identity.node().name.clone(), identity.layout());
        let mut tenancy = Self { landlord, name, layout, tenants: BTreeMap::new() };
        tenancy.settle().await?;
        Ok(tenancy)
    }

    /// Returns only if a shard cannot be opened.
    pub async fn follow(mut self) -> anyhow::Error {
        loop {
            self.layout.changed().await.expect("the file is watched while anyone follows it");
            if let Err(error) = self.settle().await {
                return error;
            }
        }
    }

    async fn settle(&mut self) -> Result<()> {
        let cluster = self.layout.borrow_and_update().clone();
        for shard in cluster.shards() {
            let span = match cluster.shards().len() {
                1 => tracing::Span::none(),
                _ => tracing::error_span!("log", shard = shard.id.0),
            };
            self.settle_shard(&cluster, shard).instrument(span).await?;
        }
        Ok(())
    }

    async fn settle_shard(&mut self, cluster: &Cluster, shard: &Shard) -> Result<()> {
        let (seat, folder) = (shard.seat_of(&self.name), cluster.shard_dir(&self.name, shard.id));
        if let Some((earlier, tenant)) = self.tenants.remove(&shard.id) {
            if shard.ends_tenure(&earlier, &self.name) {
                tracing::info!("giving up {}", earlier.seat_of(&self.name).expect("it ran"));
                self.landlord.close(shard.id, tenant).await;
            } else {
                self.tenants.insert(shard.id, (shard.clone(), tenant));
            }
        }
        if let Some(seat) = seat.filter(|_| !self.tenants.contains_key(&shard.id)) {
            note_arrival(&folder, shard.epoch)?;
            let tenant = self.landlord.open(cluster, shard.id, seat).await?;
            self.tenants.insert(shard.id, (shard.clone(), tenant));
        }
        if seat.is_none() && !shard.is_leaving(&self.name) && arrival(&folder) < shard.epoch {
            // A folder that is left behind costs only space, and the next edition tries again.
            if let Err(error) = tokio::task::spawn_blocking(move || erase(&folder)).await? {
                tracing::warn!("cannot erase a shard that has moved away: {error}");
            }
        }
        Ok(())
    }
}

/// Beside the folder, a file holds the epoch at which the shard came, unless that was the first.
fn arrival_note(folder: &Path) -> PathBuf {
    folder.with_extension("epoch")
}

/// A note that cannot be read keeps the folder.
fn arrival(folder: &Path) -> u64 {
    match fs::read_to_string(arrival_note(folder)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => 0,
        text => text.ok().and_then(|text| text.trim().parse().ok()).unwrap_or(u64::MAX),
    }
}

fn note_arrival(folder: &Path, epoch: u64) -> Result<()> {
    if arrival(folder) < epoch {
        fs::create_dir_all(folder)
            .with_context(|| format!("cannot create {}", folder.display()))?;
        net::pki::write_whole(&arrival_note(folder), &format!("{epoch}\n"), 0o644)?;
    }
    Ok(())
}

/// Renames first, so that a crash cannot leave half a folder to be opened if the shard comes back.
fn erase(folder: &Path) -> io::Result<()> {
    let unless_absent = |done: io::Result<()>| match done {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        done => done,
    };
    let doomed = folder.with_extension("erasing");
    unless_absent(fs::remove_dir_all(&doomed))?;
    unless_absent(fs::rename(folder, &doomed))?;
    unless_absent(fs::remove_dir_all(&doomed))?;
    unless_absent(fs::remove_file(arrival_note(folder)))
}
