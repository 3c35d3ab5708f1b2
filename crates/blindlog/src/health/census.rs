//! A [`Census`] is what every node says about itself.

use std::collections::BTreeMap;
use std::time::Duration;

use config::{Cluster, Node, Role};
use futures_util::future::join_all;
use net::pki;
use paxos::ShardId;
use serde::Deserialize;
use serde_json::{Value, json};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// More than any `ca.pem` should hold, even a company's.
const AUTHORITIES_MAX: usize = 256;

pub struct Census<'a> {
    pub cluster: &'a Cluster,
    /// In the order of the file.
    pub answers: Vec<Answer<'a>>,
}

pub struct Answer<'a> {
    pub node: &'a Node,
    /// All that the node said, or why it said nothing.
    pub said: net::Result<Value>,
}

impl<'a> Census<'a> {
    pub async fn take(cluster: &'a Cluster) -> Self {
        Self::gather(cluster, |node| net::ask_status(cluster, node)).await
    }

    pub async fn take_as(keeper: &'a net::Identity, cluster: &'a Cluster) -> Self {
        Self::gather(cluster, |node| keeper.ask_status(cluster, node)).await
    }

    async fn gather<Asking>(cluster: &'a Cluster, ask: impl Fn(&'a Node) -> Asking) -> Self
    where
        Asking: Future<Output = net::Result<Value>>,
    {
        let mut asking = Vec::new();
        for node in cluster.nodes() {
            asking.push(tokio::time::timeout(ANSWER_TIMEOUT, ask(node)));
        }
        let answers = join_all(asking).await.into_iter();
        Self::of(cluster, answers.map(|it| it.unwrap_or(Err(net::Error::Silent))).collect())
    }

    pub fn of(cluster: &'a Cluster, answers: Vec<net::Result<Value>>) -> Self {
        let check = |node: &Node, said: Value| match node.role {
            _ if !said["shards"].is_object() => Err(wire::Malformed.into()),
            Role::Keeper => Ok(said),
            Role::Acceptor => Ok(known_figures(cluster, &said)),
        };
        let answers = cluster.nodes().iter().zip(answers);
        let answers =
            answers.map(|(node, said)| Answer { node, said: said.and_then(|it| check(node, it)) });
        Self { cluster, answers: answers.collect() }
    }

    /// A certificate missing here says nothing about the nodes, so they must not be called down.
    pub fn check_own_certificate(&self) -> anyhow::Result<()> {
        match &self.answers[0].said {
            Err(error @ net::Error::File { .. }) => anyhow::bail!("{error}"),
            _ => Ok(()),
        }
    }

    pub fn answer_of(&self, name: &str) -> &Answer<'a> {
        self.answers.iter().find(|it| it.node.name == name).expect("every node is asked")
    }

    pub fn of_role(&self, role: Role) -> impl Iterator<Item = &Answer<'a>> {
        self.answers.iter().filter(move |answer| answer.node.role == role)
    }

    /// The latest edition that a keeper follows. An acceptor could claim any.
    pub fn best_informed(&self) -> Option<(u64, &'a Node)> {
        let editions = self.of_role(Role::Keeper).filter_map(|it| Some((it.edition()?, it.node)));
        editions.max_by_key(|(edition, _)| *edition)
    }

    /// The keepers' file, if it is later than the one that this census went by.
    pub async fn later_edition(&self) -> net::Result<Option<Cluster>> {
        match self.best_informed().filter(|(edition, _)| *edition > self.cluster.edition) {
            Some((_, keeper)) => net::fetch_layout(self.cluster, keeper).await.map(Some),
            None => Ok(None),
        }
    }
}

impl Answer<'_> {
    pub fn about(&self, shard: ShardId) -> Option<&Value> {
        self.said.as_ref().ok()?["shards"].get(shard.to_string())
    }

    /// The edition of `cluster.toml` that this node follows.
    pub fn edition(&self) -> Option<u64> {
        self.said.as_ref().ok()?["edition"].as_u64()
    }

    /// Whether it follows the very edition that `cluster` is.
    pub fn follows(&self, cluster: &Cluster) -> bool {
        self.edition() == Some(cluster.edition)
            && self.said.as_ref().is_ok_and(|said| said["edition_id"] == cluster.edition_id)
    }

    /// Whether it follows an edition that was made apart from `cluster`, with the same number.
    pub fn has_forked_from(&self, cluster: &Cluster) -> bool {
        self.edition() == Some(cluster.edition) && !self.follows(cluster)
    }

    /// The generation of `node` that this one admits.
    pub fn generation_of(&self, node: &Node) -> Option<u64> {
        self.said.as_ref().ok()?["generations"][&node.name].as_u64()
    }
}

/// An acceptor's answer without any text or bulk of its own choosing, since `status --json` prints
/// it. What is malformed becomes null.
fn known_figures(cluster: &Cluster, said: &Value) -> Value {
    let shards = cluster.shards().iter().filter_map(|shard| {
        let status = said["shards"].get(shard.id.to_string())?;
        Some((shard.id, acceptor::Status::deserialize(status).ok()))
    });
    let names = cluster.nodes().iter().map(|node| &node.name);
    let generations = names.map(|name| (name, said["generations"][name].as_u64()));
    let epochs = (0..cluster.shards().len()).map(|index| said["epochs"][index].as_u64());
    let certificate = pki::Summary::deserialize(&said["certificate"]).ok();
    json!({
        "shards": BTreeMap::from_iter(shards),
        "generations": BTreeMap::from_iter(generations),
        "epochs": Vec::from_iter(epochs),
        "certificate": certificate.filter(|it| it.trusts.len() <= AUTHORITIES_MAX),
        "edition": said["edition"].as_u64(),
        "edition_id": said["edition_id"].as_u64(),
    })
}
