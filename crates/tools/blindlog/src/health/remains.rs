//! Whether a node's disk may still yield what a shard's log had up to some slot.
//!
//! That is asked of every node, since one that has left the shard may not have dropped it yet.

use config::Role;
use paxos::{ShardId, Slot};
use serde::Deserialize;

use crate::health::census::Answer;
use crate::health::survey::Survey;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Remains {
    Purged,
    /// It has nothing of the shard, though it may yet join.
    NoFolder,
    Held,
    /// It does not say.
    Unknown,
}

impl Survey<'_> {
    pub fn remains_at(&self, answer: &Answer, slot: Slot) -> Remains {
        let Ok(said) = &answer.said else { return Remains::Unknown };
        let is_member = self.nodes.iter().any(|seen| *seen.node == answer.node);
        match (answer.node.role, answer.about(self.shard.id)) {
            (Role::Keeper, Some(status)) => match keeper::Status::deserialize(status) {
                Ok(it) if it.purged_below > slot => Remains::Purged,
                _ => Remains::Held,
            },
            (Role::Acceptor, Some(status)) => match acceptor::Status::deserialize(status) {
                Ok(it) if it.purged_below > slot => Remains::Purged,
                Ok(it) if !is_member && it.disk_bytes == 0 => Remains::NoFolder,
                _ => Remains::Held,
            },
            (_, None) if is_member => Remains::Held,
            (Role::Keeper, None) => match Vec::<ShardId>::deserialize(&said["left_over_shards"]) {
                Ok(shards) if shards.contains(&self.shard.id) => Remains::Held,
                Ok(_) => Remains::NoFolder,
                Err(_) => Remains::Unknown,
            },
            (Role::Acceptor, None) => {
                match Vec::<ShardId>::deserialize(&said["left_over_shards"]) {
                    // It is about to open the folder, unless its disk is full. That may last.
                    Ok(shards) if shards.contains(&self.shard.id) => {
                        if said["room_to_join_bytes"] == 0 {
                            Remains::Unknown
                        } else {
                            Remains::Held
                        }
                    }
                    _ => Remains::NoFolder,
                }
            }
        }
    }
}
