//! What the servers do on a real machine: pass directories on, and act on them.

use paxos::KeeperId;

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
