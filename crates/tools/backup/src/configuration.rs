//! Each generation has the latest `cluster.toml`, so that the layout, tuning and rights
//! outlive the administrator's folder. The file holds no key.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result};
use config::{Cluster, Shard};
use futures_util::future::join_all;
use keeper_server::admin;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use transfer::{KeyValue, Source, Tls};

use crate::pack::{Contents, Pack, Row};
use crate::selection::fingerprint;
use crate::{Archive, Entry, Plan, Say};

const FETCH_INTERVAL: Duration = Duration::from_secs(5);
const MOVE_INTERVAL: Duration = Duration::from_secs(1);
const ANSWER_PATIENCE: Duration = Duration::from_secs(5);
const FETCH_PATIENCE: Duration = Duration::from_secs(5);

/// The one that is committed. The writer's own file may be older, or have edits that are not.
#[derive(Clone)]
pub struct LatestConfiguration {
    /// The last that was valid.
    pub file: Cluster,
    /// Its version and text.
    committed: watch::Sender<(u64, String)>,
}

impl LatestConfiguration {
    pub fn new(file: &Cluster) -> Self {
        Self { file: file.clone(), committed: watch::Sender::default() }
    }

    pub fn text(&self) -> String {
        let (version, text) = &*self.committed.borrow();
        if !text.is_empty() && *version >= self.file.version { text } else { self.file.text() }
            .to_owned()
    }

    /// The file, unless the cluster has gone on from it. Its keepers may have moved since.
    pub fn cluster(&self) -> Cluster {
        let (version, text) = &*self.committed.borrow();
        let newer = (*version > self.file.version).then(|| Cluster::parse(text, self.file.path()));
        newer.and_then(Result::ok).unwrap_or_else(|| self.file.clone())
    }

    /// Says what has changed since connections were made to `earlier` with these `certificates`, once
    /// each shard has as many keepers that answer new ones. A keeper takes a new address only when it is restarted.
    pub async fn await_change(
        &self,
        earlier: &Cluster,
        certificates: Vec<Vec<u8>>,
    ) -> &'static str {
        let mut latest = self.clone();
        loop {
            sleep(MOVE_INTERVAL).await;
            latest.reread().await;
            let change = if latest.have_keepers_moved_from(earlier) {
                "a keeper has moved"
            } else if Tls::of(earlier).certificates() != certificates {
                "the certificates have changed"
            } else {
                continue;
            };
            let cluster = latest.cluster();
            if let Ok((old, new)) = tokio::try_join!(answering(earlier), answering(&cluster))
                && old.into_iter().zip(new).all(|(old, new)| new >= old.max(1))
            {
                return change;
            }
        }
    }

    fn have_keepers_moved_from(&self, earlier: &Cluster) -> bool {
        let addresses = |cluster: &Cluster| {
            let address = |name: &String| cluster.node(name)?.client.clone();
            let of_shard = |it: &Shard| BTreeSet::from_iter(it.keepers.iter().map(address));
            Vec::from_iter(cluster.shards().iter().map(of_shard))
        };
        addresses(&self.cluster()) != addresses(earlier)
    }

    /// An editor may be saving the file just now, so one that is not valid is passed over. So is one
    /// of the same version, whose edits are not applied.
    pub async fn reread(&mut self) {
        if let Ok(text) = tokio::fs::read_to_string(self.file.path()).await
            && text != self.file.text()
            && let Ok(file) = Cluster::parse(&text, self.file.path())
            && file.id == self.file.id
            && file.version > self.file.version
        {
            self.file = file;
        }
    }

    pub async fn fetch(&self) -> Result<()> {
        let fetched = admin::fetch(&self.cluster(), FETCH_PATIENCE).await?;
        self.committed
            .send_modify(|it| *it = std::mem::take(it).max((fetched.version, fetched.text)));
        Ok(())
    }

    pub fn keep_fetching(&self) -> impl Future<Output = Result<()>> + use<> {
        let mut latest = self.clone();
        async move {
            loop {
                sleep(FETCH_INTERVAL).await;
                latest.reread().await;
                // The followers report an outage, and each run ends with a fetch of its own.
                _ = latest.fetch().await;
            }
        }
    }
}

/// By shard, how many of its keepers answer.
async fn answering(cluster: &Cluster) -> Result<Vec<usize>> {
    let answers = async |keeper: Source| {
        matches!(timeout(ANSWER_PATIENCE, keeper.list_erasures(u64::MAX)).await, Ok(Ok(_)))
    };
    let count = async |shard: Source| {
        join_all(shard.each().map(answers)).await.into_iter().filter(|&it| it).count()
    };
    Ok(join_all(Source::of_each_shard(cluster)?.into_iter().map(count)).await)
}

impl Archive {
    /// Stores `text`, unless it is the last that the draft's generation has.
    pub(crate) async fn save_configuration(&self, text: &str, draft: &mut Entry) -> Result<()> {
        let (generation, digest) = (draft.generation().first, fingerprint(text.as_bytes()));
        let is_same =
            |it: &Pack| matches!(it.contents, Contents::Configuration(own) if own == digest);
        if !draft
            .configuration
            .as_ref()
            .is_some_and(|it| it.generation == generation && is_same(it))
        {
            let rows =
                vec![Row::record(KeyValue { value: text.to_owned().into(), ..Default::default() })];
            let contents = Contents::Configuration(digest);
            draft.add(Pack::write(self.clone(), (generation, 0), contents, rows).await?);
        }
        Ok(())
    }

    /// The last that was stored.
    pub async fn configuration(&self) -> Result<String> {
        self.configuration_in(&self.newest().await?).await
    }

    async fn configuration_in(&self, entry: &Entry) -> Result<String> {
        let pack = entry.configuration.as_ref().context("the backup has no cluster.toml yet")?;
        Ok(String::from_utf8(pack.read(self).await?.pop().unwrap_or_default().value.into())?)
    }
}

impl Plan {
    /// The names of the clients that the backed-up cluster had, and `cluster` has not.
    pub async fn clients_missing_in(&self, cluster: &Cluster, say: Say) -> Result<Vec<String>> {
        let old = self.old_cluster(cluster, say).await?;
        let names = old.iter().flat_map(Cluster::clients).map(|it| it.name.clone());
        Ok(names.filter(|name| cluster.client(name).is_none()).collect())
    }

    /// As if its file lay where that of `cluster` does.
    pub(crate) async fn old_cluster(&self, cluster: &Cluster, say: Say) -> Result<Option<Cluster>> {
        let text = self.unless_damaged(
            self.archive.configuration_in(&self.newest).await,
            "cluster.toml",
            say,
        )?;
        Ok(text.and_then(|text| Cluster::parse(&text, cluster.path()).ok()))
    }
}

#[cfg(test)]
mod tests {
    use config::DevCluster;
    use paxos::{ClusterId, Sharing};

    use super::*;

    /// TU1
    #[tokio::test]
    async fn an_edit_of_the_file_moves_no_keeper_until_it_is_applied() {
        let text = |base_port| {
            DevCluster { id: ClusterId(1), base_port, sharing: Sharing::Ssms, wan: false }.to_toml()
        };
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("cluster.toml");
        let first = Cluster::parse(&text(1000), &path).unwrap();
        let mut latest = LatestConfiguration::new(&first);
        let applied = text(2000).replace("version = 0", "version = 1");
        for (edited, has_moved) in [(text(2000), false), (applied, true)] {
            std::fs::write(&path, edited).unwrap();
            latest.reread().await;
            assert_eq!(latest.have_keepers_moved_from(&first), has_moved);
        }
    }
}
