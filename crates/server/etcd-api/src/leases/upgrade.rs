//! Until its shard hears of the upgrade, a copy from protocol 12 takes keys under any lease with its
//! id. So a grant says whether that [`Upgrade`] is known to have reached every shard.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures_util::future::join_all;
use records::leases::Call;
use records::leases::steps::Shards;
use store::ClientId;
use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep, timeout_at};

use super::shards::{Courier, INTERVAL};
use crate::Api;

/// A shard without a quorum delays this keeper's grants once, and by no more than this.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Upgrade {
    asked_at: OnceLock<Instant>,
    is_everywhere: SetOnce<()>,
}

impl Api {
    /// The first call asks the shards.
    pub(super) async fn is_upgraded_everywhere(self: &Arc<Self>) -> bool {
        if !self.is_upgraded() {
            return false;
        }
        let asked_at = self.upgrade.asked_at.get_or_init(|| {
            tokio::spawn(self.clone().await_upgrade());
            Instant::now()
        });
        timeout_at(*asked_at + PATIENCE, self.upgrade.is_everywhere.wait()).await.is_ok()
    }

    async fn await_upgrade(self: Arc<Self>) {
        let courier = Courier { api: &self, client: ClientId::default() };
        let inspect = Call::Inspect { id: 0, with_keys: false };
        let await_shard = async |shard| {
            while !courier.call(shard, inspect.clone()).await.is_ok_and(|it| it.is_upgraded) {
                sleep(INTERVAL).await;
            }
        };
        tokio::select! {
            _ = join_all(courier.others().into_iter().map(await_shard)) => {
                _ = self.upgrade.is_everywhere.set(());
            }
            () = self.until_closing() => {}
        }
    }
}
