//! The operator runs `declare-lost`, but only where the design allows a stall: keepers that may
//! have had the only copies of a slot in flight have lost them.

use keeper::Input;

use crate::context::Node;
use crate::world::World;

impl World {
    pub fn declare_lost_if_asked(&mut self) {
        let may_lack_a_copy = self.cx.oracle.votes.may_lack_a_copy();
        let mut statuses = self.keepers.iter().filter_map(|host| host.status(&self.cx));
        let asking = statuses.find(|status| !status.declare_lost.is_empty());
        let Some(asking) = asking.filter(|_| may_lack_a_copy && !self.is_operator_away) else {
            return;
        };
        // The operator is never wrong: no acceptor outside the declaration exceeds the budget.
        let (mut lost, mut lossy) = (Vec::new(), 0);
        for host in &mut self.acceptors {
            let node = Node::Acceptor(host.id);
            if asking.membership.acceptors.iter().all(|it| it.id != node.id()) {
                continue;
            }
            if self.condemned.contains(&node) || host.is_liar() {
                lost.push(node.id());
            } else {
                lossy += usize::from(host.is_lossy() && !host.is_whole());
            }
        }
        let room = self.cx.scenario.quorums.losses_tolerated().saturating_sub(lossy);
        let lost = Vec::from_iter(lost.into_iter().take(room));
        tracing::info!("story: the operator declares acceptors lost");
        self.keepers
            .iter_mut()
            .for_each(|it| it.deliver(Input::DeclareLost(lost.clone()), &mut self.cx));
    }
}
