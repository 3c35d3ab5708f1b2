//! The operator steps in, but only where the design allows a stall.

use std::time::Duration;

use keeper::Input;
use paxos::Rank;

use crate::context::Node;
use crate::world::World;

impl World {
    /// The last keeper gets the current `cluster.toml` if its own lists nobody that it could ask.
    pub fn replace_useless_file(&mut self, keeper: Node) {
        let pool = &mut self.cx.pool;
        let (file, current) = (pool.directory(keeper).file, pool.configurations.len() - 1);
        let mut listed = self.acceptors.iter().filter(|host| {
            let node = Node::Acceptor(host.id);
            node.is_wanted_by(&pool.configurations[file]) && !self.condemned.contains(&node)
        });
        if listed.all(|host| host.has_plot() || host.is_running() && host.rank() == Rank::default())
        {
            tracing::info!("story: the operator fetches the current cluster.toml");
            pool.directory(keeper).file = current;
        }
    }

    /// Only if keepers that may have had the only copies of a slot in flight have lost them.
    pub fn declare_lost_if_asked(&mut self) {
        let may_lack_a_copy = self.cx.oracle.votes.may_lack_a_copy();
        let mut statuses = self.keepers.iter().filter_map(|host| host.status(&self.cx));
        let asking = statuses.find(|status| !status.declare_lost.is_empty());
        let Some(asking) = asking.filter(|_| may_lack_a_copy && !self.is_operator_away) else {
            return;
        };
        // The operator is never wrong: no acceptor outside the declaration exceeds the budget.
        let (mut liars, mut down, mut lossy) = (Vec::new(), Vec::new(), 0);
        for host in &mut self.acceptors {
            let node = Node::Acceptor(host.id);
            if asking.membership.acceptors.iter().all(|it| it.id != node.id()) {
                continue;
            }
            if host.is_liar() {
                liars.push(node.id());
            } else if self.condemned.contains(&node) {
                down.push(node.id());
            } else {
                lossy += usize::from(host.is_lossy(&self.cx) && !host.is_whole(&self.cx));
            }
        }
        let room = self.cx.scenario.quorums.losses_tolerated().saturating_sub(lossy);
        // If there is no room for all, a liar must not be the one left out.
        let lost = Vec::from_iter(liars.into_iter().chain(down).take(room));
        tracing::info!("story: the operator declares acceptors lost");
        // The worst case: a declaration that outlasts the outage.
        let declaration =
            || Input::DeclareLost { lost: lost.clone(), validity: Duration::from_hours(24) };
        self.keepers.iter_mut().for_each(|it| it.deliver(declaration(), &mut self.cx));
    }
}
