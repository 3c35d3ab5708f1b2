//! Opens the new cluster. No shard opens before every record has been compared with the source, in
//! this run and at the revisions where the source then stands.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use config::Cluster;
use futures_util::TryStreamExt;
use keeper_server::shard_key::ShardMap;
use transfer::{Leases, OtherHistory, Phase, Source, one_by_one};

use super::Import;
use super::copy::STAYS_CLOSED;
use super::switch_over::{Revisions, SwitchOver, WRITTEN_MEANWHILE};
use crate::output::say;

impl Import {
    pub(super) async fn fill_and_open(
        &self,
        has_shards: bool,
        mut switch_over: SwitchOver,
    ) -> Result<Revisions> {
        loop {
            let filled = match has_shards {
                true => self.of_shards(&mut switch_over).await,
                false => self.of_one_log(&mut switch_over).await,
            };
            let (load, copied) = filled.map_err(|error| match error.is::<OtherHistory>() {
                true => anyhow::anyhow!("the records differ: {error}. {STAYS_CLOSED}"),
                false => error,
            })?;
            self.copy_trail(&load).await?;
            let leases = match self.drops_leases {
                true => Leases::new(),
                false => self
                    .source
                    .leases()
                    .await
                    .context("cannot list the source's leases; see --drop-leases")?,
            };
            let erasures = self.erasures().await?;
            // A copy without history has only what the source has now.
            let lacks_erased = has_shards || self.has_inherited(&erasures).await?;
            if lacks_erased && self.source.shard_revisions().await? == copied {
                if has_shards {
                    load.inherit(&erasures).await?;
                }
                load.grant(leases).await?;
                return load.finish().await.map(|()| copied);
            }
            say(WRITTEN_MEANWHILE);
        }
    }

    /// Opens the other shards, if an earlier run was interrupted when it had opened some.
    pub(super) async fn finish_opening(&self, cluster: &Cluster) -> Result<Option<Revisions>> {
        let states = self.target.states().await?;
        let has = |phase| states.iter().any(|it| it.phase() == phase && it.origin == self.origin);
        if !(has(Phase::Finished) && has(Phase::Changes)) {
            return Ok(None);
        }
        say("An earlier run opened some shards. Checking every record against the source.");
        let (now, copied) = (self.source.shard_revisions().await?, states[0].revision);
        let mut shards = Vec::new();
        for (shard, state) in cluster.shards().iter().zip(&states) {
            shards.push(one_by_one(match state.phase() {
                Phase::Finished => Source::of_shard(cluster, shard)?.records(Bytes::new(), copied),
                _ => self.target.records(shard.id, copied),
            }));
        }
        let (map, mut theirs) =
            (ShardMap::load(cluster)?, one_by_one(self.source.records(Bytes::new(), 0)));
        let mut is_same = super::shards::opening_revision(&now) == copied;
        while is_same && let Some(theirs) = theirs.try_next().await? {
            let ours = shards[usize::from(map.shard_of(&theirs.key).0)].try_next().await?;
            is_same = ours.is_some_and(|ours| self.is_same(&theirs, &ours));
        }
        for shard in &mut shards {
            is_same &= shard.try_next().await?.is_none();
        }
        ensure!(
            is_same && self.source.shard_revisions().await? == now,
            "an earlier run began to open the new cluster at revision {copied}, but the source has \
             taken writes since, which it lacks. Its other shards stay closed. Set up a new cluster, and import again"
        );
        self.target.finish_opening(&self.origin).await?;
        Ok(Some(now))
    }
}
