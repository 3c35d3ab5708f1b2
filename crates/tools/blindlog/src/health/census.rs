//! A [`Census`] is what every node says about itself.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::time::Duration;

use config::{Cluster, Node, Role};
use futures_util::future::join_all;
use keeper_server::admin;
use net::pki;
use paxos::{AcceptorId, Member, Membership, ShardId};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::sync::Semaphore;

use crate::health::survey::Survey;

/// For each of a call's three round trips.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// One core shakes hands with so many in a small part of that time. With hundreds at once, it would
/// take its own delay for their silence.
const CALLS_AT_ONCE: usize = 64;
/// After this long a call no longer counts among those, so silent nodes hold up the others little.
const PLACE_TIME: Duration = Duration::from_millis(250);
/// More than any `ca.pem` should hold, even a company's.
const AUTHORITIES_MAX: usize = 256;

pub struct Census<'a> {
    /// Says whom to ask, and where.
    pub cluster: &'a Cluster,
    /// Says which members each shard should have.
    pub desired: &'a Cluster,
    /// The file's nodes in its order, and then the members that it does not list.
    pub answers: Vec<Answer>,
    /// By shard: as its keepers report it, or failing that as the file has it.
    memberships: Vec<Membership>,
}

pub struct Answer {
    pub node: Node,
    /// False for one that has been replaced or removed, and that some shard still has.
    pub is_listed: bool,
    /// All that the node said, or why it said nothing.
    pub said: net::Result<Value>,
}

impl<'a> Census<'a> {
    pub async fn take(cluster: &'a Cluster) -> Self {
        let ask = |node: Node| async move {
            match node.role {
                Role::Keeper => admin::status(cluster, &node).await,
                Role::Acceptor => net::ask_status(cluster, &node).await,
            }
        };
        Self::gather(cluster, ask).await
    }

    pub async fn take_as(keeper: &'a net::Identity, cluster: &'a Cluster) -> Self {
        Self::gather(cluster, |node| async move { keeper.ask_status(cluster, &node).await }).await
    }

    /// Acceptors are not asked, and count as silent.
    pub async fn of_keepers(cluster: &'a Cluster) -> Self {
        let ask = |node: Node| async move {
            match node.role {
                Role::Keeper => admin::status(cluster, &node).await,
                Role::Acceptor => Err(net::Error::Silent),
            }
        };
        Self::gather(cluster, ask).await
    }

    async fn gather<Asking>(cluster: &'a Cluster, ask: impl Fn(Node) -> Asking) -> Self
    where
        Asking: Future<Output = net::Result<Value>>,
    {
        let places = Semaphore::new(CALLS_AT_ONCE);
        let ask = |node: Node| in_turn(&places, ask(node));
        let mut census =
            Self::of(cluster, join_all(cluster.nodes().to_vec().into_iter().map(&ask)).await);
        let unlisted = &mut census.answers[cluster.nodes().len()..];
        let nodes = Vec::from_iter(unlisted.iter().map(|it| it.node.clone()));
        for (answer, said) in unlisted.iter_mut().zip(join_all(nodes.into_iter().map(&ask)).await) {
            answer.said = checked(cluster, answer.node.role, said);
        }
        census
    }

    /// From the answers of the file's nodes. Any other member counts as silent.
    pub fn of(cluster: &'a Cluster, answers: Vec<net::Result<Value>>) -> Self {
        let answers = cluster.nodes().iter().zip(answers).map(|(node, said)| Answer {
            node: node.clone(),
            is_listed: true,
            said: checked(cluster, node.role, said),
        });
        let mut census =
            Self { cluster, desired: cluster, answers: answers.collect(), memberships: Vec::new() };
        for shard in cluster.shards() {
            let membership = census.reported(shard.id).unwrap_or(cluster.membership(shard.id));
            for (_, member) in membership.places() {
                census.include(Role::Keeper, member, None);
            }
            for (position, member) in membership.positions() {
                census.include(Role::Acceptor, member, membership.share_number(position));
            }
            census.memberships.push(membership);
        }
        census
    }

    /// For a file that may have edits which are not committed.
    pub fn against(self, committed: &'a Cluster) -> Self {
        Self { desired: committed, ..self }
    }

    /// A certificate missing here says nothing about the nodes, so they must not be called down.
    pub fn check_own_certificate(&self) -> anyhow::Result<()> {
        match &self.answers[0].said {
            Err(error @ net::Error::File { .. }) => anyhow::bail!("{error}"),
            _ => Ok(()),
        }
    }

    pub fn membership(&self, shard: ShardId) -> &Membership {
        &self.memberships[usize::from(shard.0)]
    }

    /// A keeper is a member by its name, and an acceptor by its name and generation.
    pub fn answer_of(&self, role: Role, member: &Member) -> Option<&Answer> {
        self.of_role(role).find(|Answer { node, .. }| {
            node.name == member.name
                && (role == Role::Keeper || node.generation == member.generation)
        })
    }

    /// The generation in which `keeper` runs, if its certificate bears that out. One that is being
    /// replaced may be in other hands, and could use up the numbers.
    pub async fn proven_generation(&self, keeper: &Node) -> Option<u32> {
        let mut claimed = keeper.clone();
        claimed.generation = self.answer_of(Role::Keeper, &keeper.member())?.generation()?;
        // A call fails if the certificate is of an earlier generation than the one asked for.
        let asking = net::unless_silent(ANSWER_TIMEOUT, admin::status(self.cluster, &claimed));
        (claimed.generation <= keeper.generation || asking.await.is_ok())
            .then_some(claimed.generation)
    }

    pub fn of_role(&self, role: Role) -> impl Iterator<Item = &Answer> {
        self.answers.iter().filter(move |answer| answer.node.role == role)
    }

    /// The latest version of the configuration that is known to be in the log of `shard`.
    pub fn version_in(&self, shard: ShardId) -> Option<u64> {
        self.of_role(Role::Keeper).filter_map(|keeper| keeper.version_in(shard)).max()
    }

    /// The generations of this acceptor that vote in any shard.
    pub fn voting_generations(&self, name: &str) -> BTreeSet<u32> {
        let voters = self.memberships.iter().flat_map(|membership| &membership.acceptors);
        voters.filter(|it| it.name == name).map(|it| it.generation).collect()
    }

    /// Whether every shard is known to be where its table says, and none lists this node.
    pub fn can_do_without(&self, name: &str) -> bool {
        self.desired.shards().iter().all(|table| {
            table.members().all(|it| it != name) && Survey::of(self, table).has_arrived()
        })
    }

    /// Whether any shard [may use](Survey::may_use) it.
    pub fn may_use(&self, node: &Node) -> bool {
        self.cluster.shards().iter().any(|shard| Survey::of(self, shard).may_use(node))
    }

    /// The latest configuration that any keeper has heard of. An acceptor could claim any.
    pub async fn last_committed(&self) -> Option<Cluster> {
        let versions = self.of_role(Role::Keeper).filter_map(|keeper| {
            Some((keeper.said.as_ref().ok()?["configuration_version"].as_u64()?, &keeper.node))
        });
        let (_, keeper) = versions.max_by_key(|(version, _)| *version)?;
        let asking = async { Ok(admin::last_heard(self.cluster, keeper).await) };
        let asking = net::unless_silent(ANSWER_TIMEOUT, asking);
        Some(asking.await.ok()?.ok()?.cluster(self.cluster.path()))
    }

    /// The committed configuration, if that is a better guide to the nodes than this census's file.
    pub async fn later_guide(&self) -> Option<Cluster> {
        let later = self.last_committed().await.filter(|it| it.version > self.cluster.version);
        later.filter(|it| !self.has_new_keepers(it))
    }

    /// After `replace --old-is-dead`, only this census's file says where the new keepers are.
    pub fn has_new_keepers(&self, committed: &Cluster) -> bool {
        let generation = |name| committed.node(name).map(|it| it.generation);
        self.cluster.keepers().any(|it| generation(&it.name).is_some_and(|old| old < it.generation))
    }

    /// The present leader's, or else the latest.
    fn reported(&self, shard: ShardId) -> Option<Membership> {
        let said = self.of_role(Role::Keeper).filter_map(|keeper| keeper.about(shard));
        let said = said.filter_map(|it| keeper::Status::deserialize(it).ok());
        let said = Vec::from_iter(said.filter(|it| !is_blank(it)));
        let ballot = said.iter().map(|it| it.ballot).max()?;
        let leads = |it: &keeper::Status| it.state == keeper::State::Leader && it.ballot == ballot;
        let best = said.into_iter().max_by_key(|it| (leads(it), it.membership.version, it.ballot));
        best.map(|it| it.membership)
    }

    fn include(&mut self, role: Role, member: &Member, share: Option<AcceptorId>) {
        if self.answer_of(role, member).is_none() {
            let node = Node::unlisted(role, member, share);
            self.answers.push(Answer { node, is_listed: false, said: Err(net::Error::Silent) });
        }
    }
}

/// A keeper that has no store open, or whose thread is held up, knows of no member.
pub fn is_blank(said: &keeper::Status) -> bool {
    said.membership.places().next().is_none()
}

impl Answer {
    /// A node that refuses us, or our certificate, is at least running.
    pub fn is_silent(&self) -> bool {
        match &self.said {
            Err(net::Error::Silent) => true,
            Err(net::Error::Io(error)) => error.kind() != ErrorKind::InvalidData,
            _ => false,
        }
    }

    /// The one that runs. A keeper's may be later than the file's.
    pub fn generation(&self) -> Option<u32> {
        self.said.as_ref().ok()?["generation"].as_u64()?.try_into().ok()
    }

    pub fn release(&self) -> Option<net::Release> {
        net::Release::deserialize(&self.said.as_ref().ok()?["release"]).ok()
    }

    pub fn about(&self, shard: ShardId) -> Option<&Value> {
        self.said.as_ref().ok()?["shards"].get(shard.to_string())
    }

    /// The version of the configuration that this keeper has applied from the log of `shard`.
    pub fn version_in(&self, shard: ShardId) -> Option<u64> {
        self.about(shard)?["configuration_version"].as_u64()
    }
}

/// The latest generation of `keeper` that acceptors obey, committed or not. So many share numbers
/// must have reached it that one of them is honest: in a pool, a provider has many machines.
pub async fn generation_known_to_acceptors(cluster: &Cluster, keeper: &str) -> Option<u32> {
    let places = &Semaphore::new(CALLS_AT_ONCE);
    let ask = async |node: &Node| {
        let said = in_turn(places, net::ask_status(cluster, node)).await.ok()?;
        Some((u32::try_from(said["keeper_generations"][keeper].as_u64()?).ok()?, node.share?))
    };
    let acceptors = cluster.nodes().iter().filter(|it| it.role == Role::Acceptor);
    let mut known = Vec::from_iter(join_all(acceptors.map(ask)).await.into_iter().flatten());
    known.sort_unstable();
    let mut numbers = BTreeSet::new();
    known.into_iter().rev().find_map(|(generation, number)| {
        numbers.insert(number);
        (numbers.len() > cluster.quorums().losses_tolerated()).then_some(generation)
    })
}

/// Begins `call` once there is a place for it, and only then begins to count its silence.
async fn in_turn<T>(
    places: &Semaphore,
    call: impl Future<Output = net::Result<T>>,
) -> net::Result<T> {
    let place = places.acquire().await;
    let mut call = std::pin::pin!(net::unless_silent(ANSWER_TIMEOUT, call));
    if let Ok(answer) = tokio::time::timeout(PLACE_TIME, &mut call).await {
        return answer;
    }
    drop(place);
    call.await
}

fn checked(cluster: &Cluster, role: Role, said: net::Result<Value>) -> net::Result<Value> {
    let said = said?;
    match role {
        _ if !said["shards"].is_object() => Err(wire::Malformed.into()),
        Role::Keeper => Ok(said),
        Role::Acceptor => Ok(known_figures(cluster, &said)),
    }
}

/// An acceptor's answer without any text or bulk of its own choosing, since `status --json` prints
/// it. What is malformed becomes null.
fn known_figures(cluster: &Cluster, said: &Value) -> Value {
    let shards = cluster.shards().iter().filter_map(|shard| {
        let status = said["shards"].get(shard.id.to_string())?;
        Some((shard.id, acceptor::Status::deserialize(status).ok()))
    });
    let claimed = BTreeSet::<ShardId>::deserialize(&said["left_over_shards"]).unwrap_or_default();
    let left_over = cluster.shards().iter().map(|it| it.id).filter(|id| claimed.contains(id));
    let certificate = pki::Summary::deserialize(&said["certificate"]).ok();
    json!({
        "shards": BTreeMap::from_iter(shards),
        "left_over_shards": Vec::from_iter(left_over),
        "free_bytes": said["free_bytes"].as_u64(),
        "room_to_join_bytes": said["room_to_join_bytes"].as_u64(),
        "release": net::Release::deserialize(&said["release"]).ok(),
        "runs_on_old_settings": said["runs_on_old_settings"].as_bool(),
        "open_files_max": said["open_files_max"].as_u64(),
        "lacks_open_files": said["lacks_open_files"].as_bool(),
        "generation": said["generation"].as_u64(),
        "certificate": certificate.filter(|it| it.trusts.len() <= AUTHORITIES_MAX),
        "configuration_version": said["configuration_version"].as_u64(),
    })
}
