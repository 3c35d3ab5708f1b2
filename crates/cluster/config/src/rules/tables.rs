//! The rules for `[[shard]]` tables: each lists enough distinct nodes, of the right roles and numbers.

use itertools::Itertools;
use paxos::Quorums;

use super::{SHARDS_MAX, Violation};
use crate::layout::Layout;
use crate::{Node, Role, Shard};

pub fn shards_are_complete(layout: &Layout, quorums: Quorums, found: &mut Vec<Violation>) {
    let shards = layout.shards.len().max(1);
    if shards > SHARDS_MAX {
        return found.push(Violation::TooManyShards(shards));
    }
    for shard in &layout.shards {
        let problem = table_problem(shard, &layout.nodes, quorums);
        found.extend(problem.map(|problem| Violation::BadTable { shard: shard.id, problem }));
    }
    let inherited = layout.inherited_slots.len();
    if inherited != 0 && inherited != shards {
        found.push(Violation::InheritedSlots { found: inherited, shards });
    }
}

fn table_problem(shard: &Shard, nodes: &[Node], quorums: Quorums) -> Option<String> {
    let part = |name: &str| nodes.iter().find(|n| n.name == name).map(|n| (n.role, n.share));
    let (keepers, acceptors) = (quorums.crashes_tolerated() + 1, quorums.acceptors());
    if shard.keepers.len() < keepers || shard.acceptors.len() != acceptors {
        return Some(format!("must list at least {keepers} keepers, and {acceptors} acceptors"));
    }
    if let Some(name) = shard.members().duplicates().next() {
        return Some(format!("lists {name} twice; name another node"));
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
    None
}
