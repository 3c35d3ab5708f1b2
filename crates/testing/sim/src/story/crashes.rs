//! P5 at its hardest: machines crash for good while slots are on only some acceptors, and no
//! operator comes to help.

use paxos::KeeperId;
use rand::RngExt;
use rand::seq::SliceRandom;

use super::Story;
use crate::context::Node;
use crate::network::Cut;

impl Story {
    /// The cluster must be whole. It is whole again afterwards.
    pub(super) fn crash_with_slots_in_flight(&mut self) {
        // The leader needs a moment to notice a standby that has only just come back.
        self.require_service("converging");
        self.wait(self.world.cx.scenario.timeout());
        let world = &mut self.world;
        let is_sound = world.seated_keepers().all(|host| host.has_sound_disk());
        let Some(leader) = world.leader().filter(|_| is_sound) else { return };
        self.lose_the_last_packets_of(leader);
        let leader = Node::Keeper(leader);

        let world = &mut self.world;
        let mut acceptors = Vec::from_iter(world.seated_acceptors());
        acceptors.retain(|host| !host.has_plot() && !host.forges);
        // Liars and forgers stay up, and take their part of the budget.
        let quorums = world.cx.scenario.quorums;
        let dishonest = quorums.acceptors() - acceptors.len();
        let mut acceptors = Vec::from_iter(acceptors.iter().map(|it| Node::Acceptor(it.id)));
        acceptors.shuffle(&mut *world.cx.dice);
        let down = acceptors[..quorums.crashes_tolerated().saturating_sub(dishonest)].to_vec();
        let mut standbys = Vec::from_iter(world.seated_keepers().map(|it| Node::Keeper(it.id)));
        standbys.retain(|&node| node != leader);

        let mut site = world.seated();
        site.retain(|node| world.cx.scenario.site.contains(node));
        let (inside, outside): (Vec<Node>, Vec<Node>) =
            acceptors.iter().partition(|it| site.contains(it));
        let may_lose_site = site.contains(&leader)
            && dishonest == 0
            && standbys.iter().any(|node| !site.contains(node))
            && inside.len() <= quorums.crashes_tolerated();

        world.is_operator_away = true;
        match world.cx.dice.random_range(0..if may_lose_site { 6 } else { 4 }) {
            4.. => {
                let others = &outside[..quorums.crashes_tolerated() - inside.len()];
                tracing::info!(?site, ?others, "story: the leader's site is lost");
                self.crash_for_good(&[&site, others].concat());
            }
            0 => {
                tracing::info!(?down, "story: all lose power, and some acceptors stay down");
                self.cut_all_power(down);
            }
            1 if standbys.len() > 1 && dishonest == 0 => {
                let standby = world.cx.dice.pick(&standbys);
                tracing::info!(%standby, "story: the leader and a standby crash");
                self.crash_for_good(&[leader, standby]);
            }
            2 => {
                tracing::info!(?down, "story: acceptors crash, and the leader restarts");
                let restarting = world.cx.dice.pick(&acceptors);
                for node in [leader, restarting] {
                    let back_at = world.cx.now + world.cx.dice.skewed(world.cx.scenario.timeout());
                    world.cut_power(node, back_at);
                }
                self.crash_for_good(&down);
            }
            _ => {
                tracing::info!(?down, "story: the leader and acceptors crash");
                self.crash_for_good(&[&[leader], &down[..]].concat());
            }
        }
        self.require_service("crashes with slots in flight");
        self.world.is_operator_away = false;
        self.converge();
    }

    pub(super) fn crash_for_good(&mut self, nodes: &[Node]) {
        nodes.iter().for_each(|&node| self.world.kill(node));
        self.world.condemned.extend(nodes);
    }

    /// Every machine loses what it had not synced, and all but `staying_down` start again.
    pub(super) fn cut_all_power(&mut self, staying_down: Vec<Node>) {
        let world = &mut self.world;
        world.condemned = staying_down;
        for node in world.nodes() {
            let back_at = world.cx.now + world.cx.dice.skewed(world.cx.scenario.timeout());
            world.cut_power(node, back_at);
        }
    }

    /// Too briefly for the leader to give up on its standbys.
    fn lose_the_last_packets_of(&mut self, leader: KeeperId) {
        let world = &mut self.world;
        let (time, share) = (world.cx.scenario.timeout() / 6, world.cx.dice.pick(&[0.0, 0.7]));
        let cut = Cut { until: world.cx.now + time * 2, holds: false };
        for node in world.nodes() {
            if world.cx.dice.random_bool(share) {
                world.cx.cut(Node::Keeper(leader), node, cut);
            }
        }
        for host in &mut world.keepers {
            host.machine.syncs_stalled_until = world.cx.now + world.cx.dice.skewed(time * 2);
        }
        (0..3).for_each(|_| world.call(usize::from(leader.0), true));
        let pause = world.cx.dice.up_to(time);
        self.wait(pause);
    }
}
