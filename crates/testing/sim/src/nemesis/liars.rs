//! Acceptors that lie from the start of a run to its end, and the plots in which the network helps
//! them. They count against the same budget as lost disks.

use std::time::Duration;

use liar::{Lie, Loot, Plot};
use paxos::{AcceptorId, KeeperId};
use rand::RngExt;
use rand::seq::SliceRandom;

use super::Fault;
use crate::context::{Dice, Node};
use crate::scenario::{Scenario, Seating};
use crate::world::World;

/// A leader is about to commit with the liars and as few honest acceptors as will do.
#[derive(Debug)]
pub struct Ambush {
    leader: KeeperId,
    voters: Vec<AcceptorId>,
    /// It is sprung by the first commit within this time.
    during: std::ops::Range<Duration>,
}

/// As many as the quorums can do without, or fewer, which leaves room for lost disks.
pub fn choose_liars(scenario: &Scenario, dice: &mut Dice) -> Vec<AcceptorId> {
    let quorums = scenario.quorums;
    let budget = quorums.crashes_tolerated().min(quorums.losses_tolerated());
    let mut ids = Vec::from_iter(quorums.acceptor_ids());
    ids.shuffle(&mut **dice);
    ids.truncate(dice.pick(&[budget, budget, budget.min(1)]));
    // A liar is a founder, or waits to take over from one.
    for id in ids.iter_mut().filter(|_| scenario.seating == Seating::Moving) {
        let spare = scenario.twins(*id).next().expect("every number has a spare");
        *id = dice.pick(&[*id, *id, spare]);
    }
    ids
}

impl World {
    pub fn enlist(&mut self, liars: &[AcceptorId], loot: &Loot) {
        for &id in liars {
            self.acceptors[id.index()].corrupt(loot, &mut self.cx);
        }
        self.change_plots();
        for fault in [Fault::NewPlots, Fault::Betrayal, Fault::Ambush] {
            self.nemesis.faults.extend(vec![fault; self.cx.dice.pick(&[0, 2, 6])]);
        }
    }

    /// Those that hold a share number.
    pub fn liars(&self) -> Vec<AcceptorId> {
        self.seated_acceptors().filter(|host| host.has_plot()).map(|host| host.id).collect()
    }

    fn all_liars(&self) -> Vec<AcceptorId> {
        self.acceptors.iter().filter(|host| host.has_plot()).map(|host| host.id).collect()
    }

    /// Half the time they all follow the same one.
    pub fn change_plots(&mut self) {
        let mut plot = Plot::draw(&mut *self.cx.dice);
        for id in self.all_liars() {
            self.acceptors[id.index()].follow(plot.clone());
            if self.cx.dice.random() {
                plot = Plot::draw(&mut *self.cx.dice);
            }
        }
    }

    fn have_liars_tell(&mut self, lies: &[Lie]) {
        for id in self.all_liars() {
            self.acceptors[id.index()].follow(Plot::always(lies));
        }
    }

    /// The liars serve both sides of a schism, and hide from each what the other has done.
    pub(super) fn betray_the_leader(&mut self) {
        self.cover_up();
        self.begin_a_schism();
    }

    pub(super) fn lay_an_ambush(&mut self) {
        let Some(leader) = self.leader() else { return };
        let (now, timeout) = (self.cx.now, self.cx.scenario.timeout());
        let during = now + timeout / 2..self.cx.scenario.storm.min(now + timeout * 2);
        if self.nemesis.ambush.as_ref().is_some_and(|it| it.during.end > now) {
            return;
        }
        self.cover_up();
        let mut voters = self.honest_acceptors();
        let needed = self.cx.scenario.quorums.accept() - self.liars().len();
        let needed = needed + self.cx.dice.pick(&[0, 0, 0, 1]);
        let left_out = voters.split_off(needed.min(voters.len())).into_iter().map(Node::Acceptor);
        // Otherwise a standby has a copy, and recovery needs no acceptor's word.
        for node in left_out.chain(self.keepers_beyond_the_zone_of(leader)) {
            self.part(Node::Keeper(leader), node, during.end);
        }
        (0..3).for_each(|_| self.call(usize::from(leader.0), true));
        self.nemesis.ambush = Some(Ambush { leader, voters, during });
    }

    /// `keeper` has just committed. Neither it nor a neighbour is heard of again, and its successor hears
    /// as few of the honest voters as a quorum allows.
    pub(super) fn spring_the_ambush(&mut self, keeper: KeeperId) {
        let now = self.cx.now;
        let is_due = |it: &mut Ambush| it.leader == keeper && it.during.contains(&now);
        let Some(Ambush { voters, .. }) = self.nemesis.ambush.take_if(is_due) else { return };
        tracing::info!("fault: a leader was cut off as it committed on the liars' votes");
        let until = self.cx.scenario.storm.min(now + self.cx.scenario.timeout() * 4);
        let (spared, nodes) = (self.keepers_beyond_the_zone_of(keeper), self.nodes());
        for &lost in nodes[..self.keepers.len()].iter().filter(|it| !spared.contains(it)) {
            nodes.iter().for_each(|&node| self.part(lost, node, until));
        }
        let quorums = self.cx.scenario.quorums;
        let hidden = self.cx.dice.random_range(0..=quorums.acceptors() - quorums.prepare());
        for rival in Vec::from_iter(self.keepers.iter().map(|host| host.id)) {
            for &voter in voters.iter().take(hidden) {
                self.part(Node::Keeper(rival), Node::Acceptor(voter), until);
            }
        }
    }

    /// In any order.
    pub(super) fn honest_acceptors(&mut self) -> Vec<AcceptorId> {
        let honest = self.seated_acceptors().filter(|host| !host.has_plot());
        let mut ids = Vec::from_iter(honest.map(|host| host.id));
        ids.shuffle(&mut *self.cx.dice);
        ids
    }

    /// They vote for anything, and then deny it in one way or another.
    fn cover_up(&mut self) {
        use Lie::*;
        let agree = self.cx.dice.pick(&[Agree, Agree, AgreeWithoutStoring]);
        let denials = [
            ShortLog,
            ShortLog,
            Wiped,
            StolenOpening,
            ForgedOpening,
            Withhold,
            WithholdFragments,
            ForgedFragments,
        ];
        let denial = self.cx.dice.pick(&denials);
        let extra = self.cx.dice.pick(&[Proven, Vacant, Vacant, ForgedShares, StolenWatermarks]);
        self.have_liars_tell(&[agree, Proven, denial, extra]);
    }
}
