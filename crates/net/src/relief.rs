//! Keeps two acceptors from ever voting for one seat, while it moves from one to the other.
//!
//! The file that makes the change reaches the nodes at different times. So:
//!
//! 1. A keeper with the new table drops the old holder at once. It calls the new one only when all
//!    but one of the other acceptors have that table too. They turn away any keeper with an older
//!    one, such as may come back from a backup.
//! 2. The new holder answers nobody until every keeper of the shard has called it.
//!
//! No operator takes part, so the seat is filled even if a power cut comes in between.

use std::collections::{BTreeSet, HashMap};

use config::{Cluster, Node, Role, Shard};
use parking_lot::Mutex;
use paxos::ShardId;

use crate::{Error, Identity, Result};

/// The keepers that have called this acceptor about a seat that it is taking, by shard and epoch.
#[derive(Default)]
pub struct Callers(Mutex<HashMap<(ShardId, u64), BTreeSet<String>>>);

/// Rule 1.
pub fn may_call(keeper: &Identity, cluster: &Cluster, shard: ShardId, peer: &Node) -> Result<()> {
    let table = cluster.shard(shard);
    if !is_relief(table, peer) {
        return Ok(());
    }
    let others = table.acceptors.iter().filter(|name| **name != peer.name);
    let unaware = Vec::from_iter(others.filter(|name| !keeper.offered.has_taken(name, table)));
    if unaware.len() <= 1 { Ok(()) } else { Err(waiting_for(shard, unaware)) }
}

impl Callers {
    /// Rule 2, for a `caller` whose table is no older than `table`.
    pub fn may_answer(&self, table: &Shard, own: &Node, caller: &Node) -> Result<()> {
        if !is_relief(table, own) {
            return Ok(());
        }
        let mut all = self.0.lock();
        let callers = all.entry((table.id, table.epoch)).or_default();
        callers.insert(caller.name.clone());
        let silent = Vec::from_iter(table.keepers.iter().filter(|name| !callers.contains(*name)));
        if silent.is_empty() { Ok(()) } else { Err(waiting_for(table.id, silent)) }
    }
}

fn is_relief(table: &Shard, node: &Node) -> bool {
    node.role == Role::Acceptor && table.moving.as_ref().is_some_and(|it| it.to == node.name)
}

fn waiting_for(shard: ShardId, names: Vec<&String>) -> Error {
    let names = Vec::from_iter(names.into_iter().cloned()).join(", ");
    Error::Layout(format!("the move in shard {shard} waits for {names} to learn of it"))
}
