//! A [`Shard`] is the table of the nodes that one log should have. Its leader moves toward it.

use paxos::ShardId;
use serde::Deserialize;

use crate::{Node, Role};

#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Shard {
    /// Its place in the file.
    #[serde(skip)]
    pub id: ShardId,
    /// Other things being equal, the first leads.
    pub keepers: Vec<String>,
    /// By share number.
    pub acceptors: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Move {
    pub from: String,
    pub to: String,
}

impl Shard {
    /// The one shard of a file that lists none.
    pub(crate) fn of_all(nodes: &[Node]) -> Self {
        let mut nodes = Vec::from_iter(nodes);
        nodes.sort_by_key(|node| node.share);
        let names = |role| nodes.iter().filter(move |n| n.role == role).map(|n| n.name.clone());
        let (keepers, acceptors) = (names(Role::Keeper).collect(), names(Role::Acceptor).collect());
        Self { keepers, acceptors, ..Self::default() }
    }

    /// Everyone whom the table lists, keepers first.
    pub fn members(&self) -> impl Iterator<Item = &str> {
        self.keepers.iter().chain(&self.acceptors).map(String::as_str)
    }

    pub fn lists(&self, name: &str) -> bool {
        self.members().any(|member| member == name)
    }

    /// Puts `to` in the place of `from`.
    pub fn apply(&mut self, Move { from, to }: &Move) {
        let names = self.keepers.iter_mut().chain(&mut self.acceptors);
        names.filter(|name| *name == from).for_each(|name| name.clone_from(to));
    }
}
