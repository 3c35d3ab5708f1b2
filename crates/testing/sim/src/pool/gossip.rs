//! What the servers do on a real machine: pass directories on, and act on them.

use keeper::{Bootstrap, Input};
use paxos::{KeeperId, Rank, Sightings};

use super::Directory;
use crate::context::{Event, Node};
use crate::world::World;

impl World {
    pub fn gossip(&mut self, id: KeeperId) {
        let (keeper, pause) = (Node::Keeper(id), self.cx.dice.up_to(self.cx.scenario.timeout()));
        self.cx.schedule(self.cx.now + pause, Event::Gossip(id));
        if self.answers(keeper) {
            let news = self.cx.pool.directory(keeper).clone();
            for node in self.nodes() {
                if !self.cx.is_cut(keeper, node) {
                    self.tell(node, &news);
                }
            }
            self.inquire(id);
        }
    }

    /// A keeper that has no place or no opening, and hears of no leader, asks the acceptors for a
    /// later opening.
    fn inquire(&mut self, id: KeeperId) {
        let (keeper, host) = (Node::Keeper(id), &self.keepers[usize::from(id.0)]);
        let hears_a_leader =
            self.leader().is_some_and(|it| !self.cx.is_cut(keeper, Node::Keeper(it)));
        let has_place = host.place_of(id).is_some();
        if has_place && self.cx.pool.directory(keeper).established.is_some() || hears_a_leader {
            return;
        }
        let known = self.cx.pool.bootstrap(id, host.shown.as_ref());
        let (floor, life) = match &known {
            Bootstrap::Known(it) => (it.unverified().rank(), it.unverified().life()),
            Bootstrap::Founders(_) | Bootstrap::Hint(_) => (Rank::default(), None),
        };
        let version = self.cx.pool.directory(keeper).latest();
        let listed = self.cx.pool.configurations[version].clone();
        let mut sightings = Sightings::default();
        // Each round may name acceptors for the next.
        for _ in self.cx.scenario.acceptors() {
            for id in self.cx.scenario.acceptors() {
                let node = Node::Acceptor(id);
                let is_asked = node.is_in(known.membership())
                    || node.is_wanted_by(&listed)
                    || sightings.listed().any(|it| it.id == node.id());
                if is_asked && self.answers(node) && !self.cx.is_cut(keeper, node) {
                    // The worst that a liar can do here is to say nothing, or to show a relic.
                    let host = &self.acceptors[id.index()];
                    let shown = if host.has_plot() {
                        host.relic(&self.cx)
                    } else {
                        host.opening().cloned()
                    };
                    let later = shown.filter(|it| it.unverified().rank() > floor);
                    later.into_iter().for_each(|it| sightings.add(node.id(), it));
                }
            }
            let believed = sightings.believed(known.membership(), life, self.cx.scenario.quorums);
            if let Some(later) = believed.cloned() {
                let host = &mut self.keepers[usize::from(id.0)];
                if has_place {
                    return host.deliver(Input::Learn(later.into()), &mut self.cx);
                }
                tracing::info!("a keeper with no place was shown a later opening");
                host.shown = Some(later);
                return host.follow_directory(&mut self.cx);
            }
        }
    }

    pub fn tell(&mut self, node: Node, news: &Directory) {
        let is_deaf = self.cx.pool.deaf_until.get(&node).is_some_and(|&until| until > self.cx.now);
        if is_deaf || !self.answers(node) {
            return;
        }
        let directory = self.cx.pool.directory(node);
        let before = (directory.configuration, directory.rank());
        directory.configuration = directory.configuration.max(news.configuration);
        news.established.iter().for_each(|opening| directory.learn(opening));
        if before != (directory.configuration, directory.rank()) {
            tracing::debug!(%node, rank = ?directory.rank(), "has a later directory");
            match node {
                Node::Keeper(id) => self.keepers[usize::from(id.0)].follow_directory(&mut self.cx),
                Node::Acceptor(id) => self.acceptors[id.index()].retire_if_unlisted(&mut self.cx),
            }
        }
    }

    fn answers(&mut self, node: Node) -> bool {
        let (machine, cx) = self.machine(node);
        machine.paused_until <= cx.now
            && match node {
                Node::Keeper(id) => self.keepers[usize::from(id.0)].machine.is_up,
                Node::Acceptor(id) => self.acceptors[id.index()].is_running(),
            }
    }
}
