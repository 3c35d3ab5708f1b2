//! A [`Pool`] has more machines than the shard has members. Each keeps a directory, which keepers
//! pass on when they can, and which is restored with its disk.

mod administrator;
mod gossip;

use std::collections::BTreeMap;
use std::time::Duration;

use config::ConfirmReads;
use keeper::Bootstrap;
use membership::Desired;
use paxos::{KeeperId, Membership, Opening, Rank, Signed};
use rand::RngExt;

use crate::context::{Context, Node};
use crate::scenario::{Scenario, Seating};

pub struct Pool {
    /// Every configuration that the administrator has proposed, by version.
    pub configurations: Vec<Desired>,
    directories: BTreeMap<Node, Directory>,
    /// These take in no news until then, as if their data folder were full.
    deaf_until: BTreeMap<Node, Duration>,
}

#[derive(Clone, Default)]
pub struct Directory {
    /// The version of the node's own `cluster.toml`.
    pub file: usize,
    /// The latest committed version that it has heard of.
    pub configuration: usize,
    pub established: Option<Signed<Opening>>,
}

impl Pool {
    pub fn new(scenario: &Scenario) -> Self {
        let Membership { acceptors, keepers, .. } = scenario.founders();
        let keepers = keepers.into_iter().flatten().collect();
        let keepers_confirm_reads = scenario.tuning.confirm_reads != Some(ConfirmReads::Acceptors);
        let configurations =
            vec![Desired { version: 0, acceptors, keepers, site_key: None, keepers_confirm_reads }];
        Self { configurations, directories: BTreeMap::new(), deaf_until: BTreeMap::new() }
    }

    pub fn wanted(&self) -> &Desired {
        self.configurations.last().expect("there is a first")
    }

    pub fn directory(&mut self, node: Node) -> &mut Directory {
        self.directories.entry(node).or_default()
    }

    pub fn deafen(&mut self, node: Node, until: Duration) {
        self.deaf_until.insert(node, until);
    }

    /// What the server starts a keeper with. `shown` need not be established.
    pub fn bootstrap(&mut self, id: KeeperId, shown: Option<&Signed<Opening>>) -> Bootstrap {
        let (node, directory) = (Node::Keeper(id), self.directory(Node::Keeper(id)).clone());
        let known = directory.established.iter().chain(shown);
        if let Some(opening) = known.max_by_key(|it| it.unverified().rank()) {
            return Bootstrap::Known(opening.clone());
        }
        let table = |version: usize| {
            let Desired { acceptors, keepers, .. } = self.configurations[version].clone();
            Membership::founders(acceptors, keepers)
        };
        if table(directory.file) == table(0) && node.is_in(&table(0)) {
            return Bootstrap::Founders(table(0));
        }
        Bootstrap::Hint(table(directory.latest()))
    }

    /// Whether a keeper that has no place may erase its store.
    pub fn may_erase(&mut self, id: KeeperId) -> bool {
        let (node, directory) = (Node::Keeper(id), self.directory(Node::Keeper(id)).clone());
        !node.is_wanted_by(&self.configurations[directory.latest()])
            && directory.established.is_some_and(|it| !node.is_in(&it.unverified().membership))
    }
}

impl Directory {
    pub fn rank(&self) -> Rank {
        self.established.as_ref().map(|it| it.unverified().rank()).unwrap_or_default()
    }

    pub fn learn(&mut self, established: &Signed<Opening>) {
        if established.unverified().rank() > self.rank() {
            self.established = Some(established.clone());
        }
    }

    fn latest(&self) -> usize {
        self.file.max(self.configuration)
    }
}

impl Context {
    /// Whether it is a keeper, or the holder of a share number, in the latest established opening.
    pub fn is_seated(&self, node: Node) -> bool {
        let membership = self.oracle.memberships.latest();
        match node {
            Node::Keeper(_) => node.is_in(membership),
            Node::Acceptor(_) => membership.acceptors.iter().any(|it| it.id == node.id()),
        }
    }

    /// A backup may bring back any earlier directory, and an installer any file that lists the node.
    pub fn restore_directory(&mut self, node: Node, is_wiped: bool) {
        let old = std::mem::take(self.pool.directory(node));
        if self.scenario.seating == Seating::Fixed {
            return;
        }
        tracing::info!(%node, "a machine got an old directory back");
        let (memberships, dice) = (&self.oracle.memberships, &mut self.dice);
        let versions = self.pool.configurations.iter().enumerate();
        // A table of machines that never joined would lead nowhere.
        let usable = versions.filter(|(_, it)| node.is_wanted_by(it) && memberships.has_had(it));
        let files = Vec::from_iter(usable.map(|(version, _)| version).chain([old.file]));
        let earlier = Vec::from_iter(memberships.established_up_to(old.rank()).rev());
        let any = dice.random_range(0..=earlier.len());
        let established = earlier.get(dice.pick(&[1, 3, any, any, usize::MAX])).copied();
        *self.pool.directory(node) = Directory {
            file: dice.pick(&files),
            configuration: if is_wiped { 0 } else { dice.random_range(0..=old.configuration) },
            established: established.filter(|_| !is_wiped).cloned(),
        };
    }
}
