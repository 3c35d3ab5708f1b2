//! The rules for `[[shard]]` tables: every seat has a node of its own that fits it.

use itertools::Itertools;
use paxos::Quorums;

use super::{SHARDS_MAX, Violation};
use crate::layout::Layout;
use crate::{Move, Node, Role, Shard};

pub fn shards_are_seated(layout: &Layout, quorums: Quorums, found: &mut Vec<Violation>) {
    let shards = layout.shards.len().max(1);
    if shards > SHARDS_MAX {
        return found.push(Violation::TooManyShards(shards));
    }
    for shard in &layout.shards {
        let problem = seating_problem(shard, &layout.nodes, quorums);
        found.extend(problem.map(|problem| Violation::Seating { shard: shard.id, problem }));
    }
    let former = layout.zones.iter().map(|zone| ("former_until", zone.former_until.len()));
    for (key, count) in former.chain([("inherited_slots", layout.inherited_slots.len())]) {
        if count != 0 && count != shards {
            found.push(Violation::NotOnePerShard { key, found: count, shards });
        }
    }
}

fn seating_problem(shard: &Shard, nodes: &[Node], quorums: Quorums) -> Option<String> {
    let part = |name: &str| nodes.iter().find(|n| n.name == name).map(|n| (n.role, n.share));
    let (keepers, acceptors) = (quorums.crashes_tolerated() + 1, quorums.acceptors());
    if shard.keepers.len() < keepers || shard.acceptors.len() != acceptors {
        return Some(format!("must list at least {keepers} keepers, and {acceptors} acceptors"));
    }
    if let Some(name) = shard.members().duplicates().next() {
        return Some(format!("lists {name} twice; give each seat a node of its own"));
    }
    if let Some(name) = shard.keepers.iter().find(|name| part(name) != Some((Role::Keeper, None))) {
        return Some(format!("lists {name} as a keeper; name a [[node]] that is one"));
    }
    for (share, name) in quorums.acceptor_ids().zip(&shard.acceptors) {
        if part(name) != Some((Role::Acceptor, Some(share))) {
            return Some(format!(
                "gives share {share} to {name}; name a [[node]] with `share = {share}`"
            ));
        }
    }
    let Move { from, to } = shard.moving.as_ref()?;
    let is_listed = |name: &str| shard.members().contains(name);
    (part(from) != part(to) || is_listed(from) == is_listed(to)).then(|| {
        format!("cannot move from {from} to {to}; they must be alike, and one of them listed")
    })
}
