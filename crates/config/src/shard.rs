//! A [`Shard`] is the table of the nodes that one log should have. Its leader moves toward it.

use std::fmt;

use paxos::{AcceptorId, KeeperId, ShardId};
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

/// A place in a shard. The protocol knows only seats, and never who holds one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Seat {
    Keeper(KeeperId),
    Acceptor(AcceptorId),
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

    /// `None` if there is no such seat.
    pub fn holder(&self, seat: Seat) -> Option<&str> {
        match seat {
            Seat::Keeper(id) => self.keepers.get(usize::from(id.0)),
            Seat::Acceptor(id) => self.acceptors.get(id.index()),
        }
        .map(String::as_str)
    }

    pub fn seat_of(&self, name: &str) -> Option<Seat> {
        let keepers = (0..self.keepers.len()).map(|index| Seat::Keeper(KeeperId(index as u8)));
        let acceptors = (0..self.acceptors.len()).map(AcceptorId::from_index).map(Seat::Acceptor);
        keepers.chain(acceptors).find(|&seat| self.holder(seat) == Some(name))
    }

    /// Puts `to` in the place of `from`.
    pub fn reseat(&mut self, Move { from, to }: &Move) {
        let names = self.keepers.iter_mut().chain(&mut self.acceptors);
        names.filter(|name| *name == from).for_each(|name| name.clone_from(to));
    }
}

impl fmt::Display for Seat {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Keeper(id) => write!(f, "keeper's seat {id}"),
            Self::Acceptor(id) => write!(f, "share {id}"),
        }
    }
}
