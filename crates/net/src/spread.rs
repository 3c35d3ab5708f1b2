//! Carries each new edition of `cluster.toml` to every node, those that were away included.
//!
//! An administrator offers it to all who are in reach, and keepers go on offering it to the rest.

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use config::{Cluster, Node, Shard};
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::Value;
use tokio::task::JoinSet;

use crate::dial::call;
use crate::hello::Purpose;
use crate::tls::Credentials;
use crate::{Error, Identity, Result, pki};

const OFFER_INTERVAL: Duration = Duration::from_millis(500);

/// What came of this keeper's offers, by node.
#[derive(Clone, Default)]
pub(crate) struct Offered(Arc<Mutex<HashMap<String, Offer>>>);

#[derive(Default)]
struct Offer {
    /// The last edition that it took or refused.
    answered: u64,
    /// Of the tables that it has.
    epochs: Vec<u64>,
}

impl Offered {
    /// For a node that may have restarted with an old copy.
    pub fn forget(&self, name: &str) {
        self.0.lock().remove(name);
    }

    /// Whether the node has stored `table`, or a later one.
    pub fn has_taken(&self, name: &str, table: &Shard) -> bool {
        let epoch = |offer: &Offer| offer.epochs.get(usize::from(table.id.0)).copied();
        self.0.lock().get(name).and_then(epoch) >= Some(table.epoch)
    }
}

/// Has `node` store the file of `cluster`. It acts on it within a second.
pub async fn offer_layout(cluster: &Cluster, node: &Node) -> Result<()> {
    let tls = Credentials::load(cluster, pki::CLIENT)?.for_dialing()?;
    call(tls, cluster, node, Purpose::Layout(cluster.text_for(node.role))).await.map(drop)
}

/// The file that `node` follows, as if it were at the path of `cluster`.
pub async fn fetch_layout(cluster: &Cluster, node: &Node) -> Result<Cluster> {
    let tls = Credentials::load(cluster, pki::CLIENT)?.for_dialing()?;
    let (_, text) = call(tls, cluster, node, Purpose::Fetch).await?;
    Cluster::parse(text.as_str().ok_or(wire::Malformed)?, cluster.path())
        .map_err(|error| Error::Layout(error.to_string()))
}

impl Identity {
    /// For a keeper, for as long as it runs.
    pub async fn spread_layout(&self) -> Infallible {
        // Each offer is a task of its own, so that a silent node does not delay the next edition.
        let (mut offers, mut awaited) = (JoinSet::new(), HashSet::new());
        loop {
            tokio::time::sleep(OFFER_INTERVAL).await;
            while let Some(Ok(name)) = offers.try_join_next() {
                awaited.remove(&name);
            }
            let cluster = self.directory.now();
            let offered = |node: &Node| self.offered.0.lock().get(&node.name).map(|it| it.answered);
            let behind = cluster.nodes().iter().filter(|node| {
                node.name != self.node.name && offered(node).unwrap_or(0) < cluster.edition
            });
            for node in behind.filter(|node| awaited.insert(node.name.clone())) {
                let (identity, cluster, node) = (self.clone(), cluster.clone(), node.clone());
                offers.spawn(async move {
                    _ = identity.offer(&cluster, &node).await;
                    node.name
                });
            }
        }
    }

    async fn offer(&self, cluster: &Cluster, node: &Node) -> Result<()> {
        let purpose = Purpose::Layout(cluster.text_for(node.role));
        let epochs = match call(self.keyring.now().dialing.clone(), cluster, node, purpose).await {
            Ok(_) => cluster.epochs(),
            // It may have a later edition, and no keeper be left that could bring us that.
            Err(error @ Error::Refused(_)) => {
                tracing::debug!("{} keeps its own cluster.toml: {error}", node.name);
                let status = match self.ask_status(cluster, node).await {
                    Err(Error::Refused(_)) => Value::Null,
                    status => status?,
                };
                Vec::deserialize(&status["epochs"]).unwrap_or_default()
            }
            Err(error) => return Err(error),
        };
        self.offered
            .0
            .lock()
            .insert(node.name.clone(), Offer { answered: cluster.edition, epochs });
        Ok(())
    }
}
