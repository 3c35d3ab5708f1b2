//! How far a shard's membership is from its table. All of it goes by what keepers say.

use config::Role;
use paxos::Member;
use serde::Serialize;

use crate::health::report::Progress;
use crate::health::survey::{Seen, Survey};

/// A member that the table no longer wants. For a replacement, both names are the same.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct MoveUnderWay {
    pub from: String,
    /// `None` for a keeper whose own move has been cancelled or sent elsewhere.
    pub to: Option<String>,
}

impl Survey<'_> {
    /// The one that the leader is working on comes first.
    pub fn moves(&self) -> Vec<MoveUnderWay> {
        let (now, wanted) = (self.membership, self.desired.membership(self.shard.id));
        let is_incoming = |it: &Member| now.incoming.as_ref().is_some_and(|i| i.member.id == it.id);
        let mut acceptors = Vec::from_iter(now.acceptors.iter().zip(&wanted.acceptors));
        acceptors.retain(|(old, new)| old.id != new.id);
        acceptors.sort_by_key(|(_, new)| !is_incoming(new));
        let acceptors = acceptors.into_iter().map(|(old, new)| (old, Some(new)));

        let newcomer = now.newcomer.and_then(|place| now.keeper(place));
        let is_wanted = |it: &&Member| wanted.place_of(&it.name).is_some();
        let missing = wanted.places().map(|it| it.1).filter(|it| now.place_of(&it.name).is_none());
        let arriving = newcomer.filter(is_wanted).into_iter().chain(missing);
        let leaving =
            now.places().map(|it| it.1).filter(|it| !is_wanted(it) && Some(*it) != newcomer);
        let given_up = newcomer.filter(|it| !is_wanted(it)).map(|it| (it, None));
        let keepers = leaving.zip(arriving.map(Some)).chain(given_up);
        let name = |member: &Member| member.name.clone();
        let all = acceptors.chain(keepers);
        all.map(|(old, new)| MoveUnderWay { from: name(old), to: new.map(name) }).collect()
    }

    /// Whether it has the nodes that its table names, in whichever generation.
    pub fn matches_table(&self) -> bool {
        self.moves().iter().all(|it| it.to.as_ref() == Some(&it.from))
    }

    /// Whether it [matches](Self::matches_table), and no leader can go back on that.
    pub fn has_arrived(&self) -> bool {
        let Some((node, leader)) = self.serving_leader() else { return false };
        let answer = self.nodes.iter().find(|seen| seen.node == node).map(|seen| seen.answer);
        // A step begins only once the one before is established.
        let is_replacing = leader.membership.incoming.as_ref().is_some_and(|incoming| {
            leader.membership.acceptors[incoming.number.index()].name == incoming.member.name
        });
        self.matches_table()
            && leader.membership == *self.membership
            && answer.and_then(|it| it.version_in(self.shard.id)) >= Some(self.desired.version)
            && (leader.moving.is_none() && leader.membership.incoming.is_none() || is_replacing)
    }

    /// Whether a move is held up until the node of this name has caught up.
    pub fn is_waiting_for(&self, name: &str) -> bool {
        self.moves().iter().any(|it| it.to.as_deref() == Some(name))
    }

    /// Each move, and what the leader waits for.
    pub fn describe_move(&self) -> String {
        let moves = self.moves().into_iter().map(|MoveUnderWay { from, to }| match to {
            Some(to) if to == from => format!("replacing {from}"),
            Some(to) => format!("moving from {from} to {to}"),
            None => format!("moving off {from}"),
        });
        let awaited = match self.serving_leader() {
            Some((_, leader)) => leader.moving.as_deref().unwrap_or("the leader's next step"),
            None => "a leader that can write",
        };
        let behind = self.nodes.iter().filter(|seen| is_joining(seen));
        let progress = Progress::of(behind.map(|seen| (self, seen))).map(|it| it.describe());
        let short = self.nodes.iter().filter(|seen| is_joining(seen) && seen.awaits_room());
        let short = short.map(|seen| format!("{} has no room for more", seen.node.name));
        let parts = moves.chain([format!("waiting for {awaited}")]).chain(progress).chain(short);
        Vec::from_iter(parts).join("; ")
    }
}

fn is_joining(seen: &Seen) -> bool {
    seen.is_incoming || seen.node.role == Role::Keeper && !seen.state.is_sound()
}
