//! Chooses which nodes hold which shard: at first, and when the pool changes.
//!
//! An acceptor has one share number for all its shards, so no choice made here can show a provider
//! more than the rules have already allowed it.

use std::cmp::Reverse;

use itertools::Itertools;
use paxos::ShardId;

use crate::layout::Layout;
use crate::{Cluster, Move, Node, Role, Shard};

const PREAMBLE: &str = "
# Keys are spread over these shards, each a log of its own. Their number is fixed for life. To move
# one, edit its table and run `blindlog apply`, or have `blindlog rebalance` choose.";

/// Adds the tables of `count` shards to `text`, a `cluster.toml` that has none and has never run.
pub fn with_shards(text: &str, count: usize) -> Result<String, toml::de::Error> {
    let Layout { nodes, quorums, .. } = toml::from_str(text)?;
    let crashes = quorums.acceptors.saturating_sub(quorums.prepare.max(quorums.accept));
    let shards = place(&nodes, usize::from(crashes) + 1, count);
    let tables = shards.iter().map(|Shard { id, keepers, acceptors, .. }| {
        format!("\n[[shard]]  # {id}\nkeepers = {keepers:?}\nacceptors = {acceptors:?}\n")
    });
    Ok(format!("{text}{PREAMBLE}{}", tables.format("")))
}

/// Places `count` shards evenly on the nodes of `pool`, with their first keepers spread evenly too.
///
/// Machines are used in fixed groups where their number allows. Were every shard placed at random,
/// almost any three failures would stop some shard.
fn place(pool: &[Node], keepers_per_shard: usize, count: usize) -> Vec<Shard> {
    let ring = interleave_zones(pool.iter().filter(|node| node.role == Role::Keeper));
    let by_share = pool.iter().filter_map(|node| Some((node.share?, node))).into_group_map();
    let mut shards: Vec<Shard> = Vec::new();
    for index in 0..count {
        let next = ring.iter().cycle().skip(index * keepers_per_shard);
        let mut keepers = next.take(keepers_per_shard.min(ring.len())).copied().collect_vec();
        let elsewhere = ring.iter().filter(|other| keepers.iter().all(|it| it.zone != other.zone));
        if keepers.iter().map(|keeper| &keeper.zone).all_equal()
            && let Some(other) = elsewhere.min_by_key(|other| shards_held(&shards, other))
        {
            keepers.pop();
            keepers.push(other);
        }
        keepers
            .sort_by_key(|keeper| shards.iter().filter(|it| it.keepers[0] == keeper.name).count());
        let acceptors = by_share.iter().sorted_by_key(|(share, _)| **share);
        shards.push(Shard {
            id: ShardId(index as u16),
            keepers: keepers.iter().map(|keeper| keeper.name.clone()).collect(),
            acceptors: acceptors.map(|(_, all)| all[index % all.len()].name.clone()).collect(),
        });
    }
    shards
}

/// The moves, in order, that empty the `drained` nodes as far as possible and even out the rest.
pub fn rebalance(cluster: &Cluster, drained: &[String]) -> Vec<(ShardId, Move)> {
    let mut shards = cluster.shards().to_vec();
    let mut moves: Vec<(ShardId, Move)> = Vec::new();
    while let Some((id, moving)) = best_move(cluster, &shards, drained, &moves) {
        shards[usize::from(id.0)].apply(&moving);
        moves.push((id, moving));
    }
    moves
}

/// Each move either drains a node or narrows a gap of two shards or more, so they come to an end.
fn best_move(
    cluster: &Cluster,
    shards: &[Shard],
    drained: &[String],
    earlier: &[(ShardId, Move)],
) -> Option<(ShardId, Move)> {
    let loads = cluster.nodes().iter().map(|node| (node, shards_held(shards, node))).collect_vec();
    let pairs = itertools::iproduct!(&loads, &loads).filter(|((from, busy), (to, idle))| {
        (from.role, from.share) == (to.role, to.share)
            && !drained.contains(&to.name)
            && (drained.contains(&from.name) || *busy >= idle + 2)
    });
    let mut pairs = pairs.sorted_by_key(|((from, busy), (to, idle))| {
        (!drained.contains(&from.name), *idle, Reverse(*busy), from.zone != to.zone)
    });
    pairs.find_map(|((from, _), (to, _))| {
        let movable = shards.iter().filter(|shard| may_move(cluster, shard, from, to));
        // Following a shard's earlier moves keeps the machines in groups.
        let moved = |shard: &Shard| earlier.iter().filter(|(id, _)| *id == shard.id).count();
        let shard = movable.max_by_key(|shard| moved(shard))?;
        Some((shard.id, Move { from: from.name.clone(), to: to.name.clone() }))
    })
}

/// A shard whose keepers are at two sites must not end up with all at one.
fn may_move(cluster: &Cluster, shard: &Shard, from: &Node, to: &Node) -> bool {
    let staying = shard.keepers.iter().filter(|name| **name != from.name);
    let mut zones = staying.filter_map(|name| cluster.node(name)).map(|node| &node.zone);
    shard.members().contains(from.name.as_str())
        && !shard.members().contains(to.name.as_str())
        && (from.role == Role::Acceptor || from.zone == to.zone || zones.any(|it| *it != to.zone))
}

fn shards_held(shards: &[Shard], node: &Node) -> usize {
    shards.iter().filter(|shard| shard.members().contains(node.name.as_str())).count()
}

/// Spaces each zone's keepers evenly, so that neighbours in the result are in different zones.
fn interleave_zones<'a>(keepers: impl Iterator<Item = &'a Node> + Clone) -> Vec<&'a Node> {
    let position = |keeper: &Node| {
        let zone = keepers.clone().filter(|other| other.zone == keeper.zone).collect_vec();
        let rank = zone.iter().position(|other| *other == keeper).expect("it is in its own zone");
        (rank as f64 + 0.5) / zone.len() as f64
    };
    keepers.clone().sorted_by(|a, b| position(a).total_cmp(&position(b))).collect()
}
