//! How many descriptors a node cannot do without. [`descriptors`] divides the rest.

use config::{Cluster, Node, Role, Shard};
use descriptors::{Layout, TooFew};
use net::{Identity, Topic, streams_of_link};

/// The standard streams, the ports, and the threads that every node has.
const BASE: usize = 48;
/// A runtime takes up to four, and a keeper has two for each of its `--threads`.
const PER_THREAD: usize = 8;
/// A shard's folders, the files that are being written, each twice, and those of a compaction.
const SHARD_FILES: usize = 24;
/// The log and the values.
const FOLDERS_PER_SHARD: usize = 2;
/// One keeper has so many links to another for each shard, and so many for forwarded calls.
const SHARD_LINKS: usize = 3;
const CALL_LINKS: usize = 2;

/// Fails if the limit is too low for what `cluster` asks of `node`.
pub fn plan(cluster: &Cluster, node: &Node, threads: usize) -> Result<(), TooFew> {
    descriptors::plan(layout(cluster, cluster.shards(), node, threads))
}

/// What `node` needs if these are the cluster's `shards`.
pub fn layout(cluster: &Cluster, shards: &[Shard], node: &Node, threads: usize) -> Layout {
    // At either end: one for each stream, and room for the link to grow.
    let link = |to, topic| 2 * usize::from(streams_of_link(cluster, to, topic)) + 1;
    let (mut needed, mut folders) = (BASE + PER_THREAD * threads, 0);
    for shard in shards.iter().filter(|shard| shard.lists(&node.name)) {
        let members = shard.members().filter_map(|name| cluster.node(name));
        let links =
            members.filter(|it| it.name != node.name).map(|peer| match (node.role, peer.role) {
                (Role::Keeper, Role::Keeper) => {
                    2 * SHARD_LINKS * link(Role::Keeper, Topic::Shard(shard.id))
                }
                (Role::Acceptor, Role::Acceptor) => 0,
                _ => link(Role::Acceptor, Topic::Shard(shard.id)),
            });
        needed += SHARD_FILES + links.sum::<usize>();
        folders += FOLDERS_PER_SHARD;
    }
    for peer in cluster.nodes().iter().filter(|it| it.name != node.name) {
        // Each keeper tells every node the directory, and asks for its status.
        let keepers = [node, peer].iter().filter(|it| it.role == Role::Keeper).count();
        needed += keepers * (link(peer.role, Topic::Directory) + 1);
        if keepers == 2 {
            needed += 2 * CALL_LINKS * link(Role::Keeper, Topic::Calls);
        }
    }
    Layout { needed, folders, has_clients: node.role == Role::Keeper }
}

/// Plans again whenever shards move.
pub fn follow(identity: &Identity, threads: usize) {
    let (node, mut views) = (identity.node().clone(), identity.views());
    views.mark_changed();
    tokio::spawn(async move {
        while views.changed().await.is_ok() {
            let cluster = views.borrow_and_update().latest().clone();
            if let Err(error) = plan(&cluster, &node, threads) {
                tracing::warn!("{error}");
            }
        }
    });
}
