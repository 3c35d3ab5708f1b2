//! Keeps what the source has erased out of the new cluster.
//!
//! A copy with history inherits the source's erasures before its first row. If the source then has
//! more, the copy may hold what those took, and is made again.

use std::time::Duration;

use anyhow::Result;
use transfer::Erasures;

use super::Import;

const POLL_INTERVAL: Duration = Duration::from_millis(500);

impl Import {
    /// The source's, once none is under way.
    pub(super) async fn erasures(&self) -> Result<Erasures> {
        let mut erasures = Erasures::of(&self.erasing_shards).await?;
        while !erasures.under_way.is_empty() {
            tokio::time::sleep(POLL_INTERVAL).await;
            erasures.refresh(&self.erasing_shards).await?;
        }
        Ok(erasures)
    }

    pub(super) async fn has_inherited(&self, erasures: &Erasures) -> Result<bool> {
        let count = erasures.in_all_shards().count() as u64;
        Ok(self.target.states().await?.iter().all(|it| it.erasures == count))
    }

    /// Returns once the source has more than `known`.
    pub(super) async fn until_erased(&self, mut known: Erasures) -> Result<()> {
        while !known.refresh(&self.erasing_shards).await? {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }
}
