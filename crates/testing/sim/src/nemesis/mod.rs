//! The [`Nemesis`] strikes at random times, and at the moments when a fault does most harm.
//!
//! It may crash, pause and cut off any number of nodes, and do what it likes to keepers' disks.
//! It keeps one rule: no more acceptors than the quorums allow may lie, or lack something
//! they once had.

mod liars;
mod marooning;
mod neighbours;
mod plots;
mod relapse;

use std::time::Duration;

use paxos::{AcceptorId, AcceptorSet, KeeperId};
use rand::RngExt;
use store::Pass;

use crate::context::{Context, Event, Node};
use crate::hosts::Doom;
use crate::network::Cut;
use crate::scenario::Seating;
use crate::world::World;
pub use liars::choose_liars;
pub use neighbours::Spill;
pub use plots::Twist;

/// Reading every disk back costs as much as several slots, so only some strikes begin with it.
const AUDITED_STRIKES: f64 = 0.2;

#[derive(Debug)]
pub struct Nemesis {
    /// Some appear several times, and many not at all.
    faults: Vec<Fault>,
    /// The chance of striking at each kind of moment.
    temptations: Vec<(Moment, f64)>,
    pause_max: Duration,
    /// The longest that one fault lasts.
    outage_max: Duration,
    /// Without a rest, the cluster would never get far enough to have something to lose.
    rest: Duration,
    resting_until: Duration,
    /// A second schism, or marooning, would only undo the first.
    schism_until: Duration,
    marooned_until: Duration,
    ambush: Option<liars::Ambush>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Moment {
    Campaign,
    /// A promise has just reached its candidate.
    Promise,
    /// The same, from an incarnation that is not yet admitted.
    Return,
    Fetch,
    FirstAccept,
    Proposal,
    Commit,
    Admission,
    Truncation,
    Trim,
    Repair,
    Backfill,
    Release,
    /// A node has written a part of a new file of values.
    Compaction,
    /// A leader has just told its successor to campaign.
    LeaderTransfer,
    /// A leader has just signed a step of a change of membership.
    Step,
    Establishment,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    Kill,
    PowerLoss,
    PowerCutInMidWrite,
    FailedSync,
    Wipe,
    RollBack,
    LostFile,
    Rot,
    Forgery,
    Pause,
    StalledDisk,
    Isolation,
    CutFromSome,
    Partition,
    ClockJump,
    Duel,
    Stranding,
    Schism,
    ColdStart,
    TransferLeadership,
    Retirement,
    FullDisk,
    /// An administrator has everything dealt afresh.
    Redeal,
    Marooning,
    /// The leader cannot reach the keepers of other zones, and then is stranded.
    LocalSecuring,
    // Only in a run with liars.
    NewPlots,
    Betrayal,
    Ambush,
    // Only while the membership changes.
    Relapse,
}

impl Nemesis {
    pub fn new(cx: &mut Context) -> Self {
        use {Fault::*, Moment::*};
        let (dice, timeout) = (&mut cx.dice, cx.scenario.timeout());
        let (mut faults, variety) = (Vec::new(), dice.pick(&[0.15, 0.5]));
        for (fault, weight) in [
            (Kill, 2),
            (PowerLoss, 2),
            (PowerCutInMidWrite, 2),
            (FailedSync, 1),
            (Wipe, 2),
            (RollBack, 4),
            (LostFile, 1),
            (Rot, 3),
            (Forgery, 1),
            (Pause, 2),
            (StalledDisk, 2),
            (Isolation, 3),
            (CutFromSome, 5),
            (Partition, 3),
            (ClockJump, 1),
            (Duel, 5),
            (Stranding, 5),
            (Schism, 5),
            (ColdStart, 1),
            (TransferLeadership, 4),
            (Retirement, 2),
            (FullDisk, 2),
            (Redeal, 3),
            (Marooning, 5),
            (LocalSecuring, 8),
        ] {
            if dice.random_bool(variety) {
                faults.extend(vec![fault; weight * dice.pick(&[1, 3])]);
            }
        }
        faults.extend([dice.pick(&[Duel, Stranding, Schism]); 3]);
        let mut temptations = vec![
            (Campaign, 0.8),
            (Promise, 0.3),
            (Return, 0.3),
            (Fetch, 0.2),
            (FirstAccept, 0.8),
            (Proposal, 0.1),
            (Commit, 0.1),
            (Admission, 0.5),
            (Truncation, 0.5),
            (Trim, 0.1),
            (Repair, 0.8),
            (Backfill, 0.3),
            (Release, 0.05),
            (Compaction, 0.3),
            (LeaderTransfer, 0.8),
        ];
        if cx.scenario.seating == Seating::Moving {
            faults.extend(vec![Relapse; dice.pick(&[0, 2, 6])]);
            faults.extend(vec![Redeal; dice.pick(&[0, 2, 6])]);
            temptations.extend([(Step, 0.8), (Establishment, 0.4)]);
        }
        let nemesis = Self {
            faults,
            temptations: temptations
                .into_iter()
                .map(|(it, max)| (it, max * dice.pick(&[0.0, 0.3, 1.0])))
                .collect(),
            pause_max: timeout * dice.pick(&[1, 2, 6]) / 2,
            outage_max: timeout * dice.pick(&[1, 3, 8]),
            rest: timeout / dice.pick(&[1, 4, 30]),
            resting_until: Duration::ZERO,
            schism_until: Duration::ZERO,
            marooned_until: Duration::ZERO,
            ambush: None,
        };
        cx.has_power_cuts = nemesis.faults.contains(&PowerCutInMidWrite);
        tracing::debug!("{nemesis:?}");
        nemesis
    }

    /// Leaves the choice of faults to the caller of [`World::inflict`].
    pub fn stand_down(&mut self) {
        self.faults.clear();
    }
}

impl World {
    pub fn strike_at_random(&mut self) {
        if !self.cx.is_stormy() {
            return;
        }
        let at = self.cx.now + self.cx.dice.up_to(self.nemesis.pause_max);
        self.cx.schedule(at, Event::Nemesis);
        if self.cx.dice.random_bool(AUDITED_STRIKES) {
            self.audit_values();
        }
        let mut nodes = self.nodes();
        // Most spares have nothing to lose.
        if self.cx.scenario.seating == Seating::Moving && self.cx.dice.random_bool(0.7) {
            nodes.retain(|node| node.is_in(self.cx.oracle.memberships.latest()));
        }
        match self.cx.dice.pick(&nodes) {
            Node::Keeper(id) => self.keepers[usize::from(id.0)].back_up(),
            Node::Acceptor(id) => self.acceptors[id.index()].back_up(),
        }
        let [one, other] = [(); 2].map(|()| self.cx.dice.pick(&nodes));
        let leader = self.leader().map_or(one, Node::Keeper);
        let victim = self.cx.dice.pick(&[leader, one, other]);
        self.strike(victim);
    }

    /// `keeper` and `acceptor` are the two that the moment is about.
    pub fn strike_at(&mut self, moment: Moment, keeper: KeeperId, acceptor: AcceptorId) {
        if moment == Moment::Commit {
            self.spring_the_ambush(keeper);
        }
        let (cx, nemesis) = (&mut self.cx, &mut self.nemesis);
        let is_tempted = |&(it, chance): &_| it == moment && cx.dice.random_bool(chance);
        if (nemesis.resting_until..cx.scenario.storm).contains(&cx.now)
            && nemesis.temptations.iter().any(is_tempted)
        {
            tracing::info!("struck at: {moment:?}");
            nemesis.resting_until = cx.now + cx.dice.up_to(nemesis.rest * 2);
            let (keeper, acceptor) = (Node::Keeper(keeper), Node::Acceptor(acceptor));
            let both = [keeper, acceptor, keeper];
            let victims = cx.dice.pick(&[&both[..1], &both[1..2], &both[..2], &both]);
            victims.iter().for_each(|&victim| self.strike(victim));
        }
    }

    fn strike(&mut self, victim: Node) {
        if !self.nemesis.faults.is_empty() {
            let fault = self.cx.dice.pick(&self.nemesis.faults);
            let until = self.end_of_outage();
            self.inflict(fault, victim, until);
        }
    }

    /// Does nothing if the budget has no room for it.
    pub fn inflict(&mut self, fault: Fault, victim: Node, until: Duration) {
        if !self.may_suffer(victim, fault) {
            return;
        }
        tracing::info!(%victim, ?until, "fault: {fault:?}");
        self.spill(|| Spill::Fault(victim, fault, until));
        self.suffer(victim, fault, until);
    }

    fn suffer(&mut self, victim: Node, fault: Fault, until: Duration) {
        let (machine, cx) = self.machine(victim);
        match fault {
            Fault::Kill => self.restart(victim, until),
            Fault::PowerLoss => self.cut_power(victim, until),
            Fault::PowerCutInMidWrite => machine.doom(Doom::PowerCut, cx),
            Fault::FailedSync => machine.doom(Doom::FailedSync, cx),
            Fault::Pause => machine.paused_until = until,
            Fault::StalledDisk => machine.disk_stalled_until = until,
            Fault::ClockJump => {
                machine.clock.jump(cx.dice.skewed(cx.scenario.timeout() * 20));
                machine.clock.wall += cx.dice.skewed(Duration::from_hours(2));
                machine.clock.wall -= cx.dice.skewed(Duration::from_hours(2));
            }
            Fault::Wipe | Fault::RollBack | Fault::LostFile => {
                // Mostly back at once, while those who knew it still remember.
                let soon = cx.now + cx.dice.skewed(until - cx.now);
                self.restart(victim, soon);
                self.harm(victim, fault);
            }
            Fault::Rot | Fault::Forgery => self.harm(victim, fault),
            Fault::Isolation => self.sever(&[victim], &self.nodes(), until),
            Fault::CutFromSome => {
                let others = self.some_nodes();
                self.sever(&[victim], &others, until);
            }
            Fault::Partition => {
                let (side, mut rest) = (self.some_nodes(), self.nodes());
                rest.retain(|node| !side.contains(node));
                self.sever(&side, &rest, until);
            }
            Fault::Duel => self.provoke_a_duel(),
            Fault::Stranding => self.strand_the_leader(until),
            Fault::Schism => self.begin_a_schism(),
            Fault::TransferLeadership => self.ask_for_a_leader_transfer(),
            Fault::Retirement => self.retire(victim, until),
            Fault::FullDisk => {
                machine.fill_disk(cx.dice.random_range(0..cx.scenario.tuning.segment_bytes * 4));
                cx.oracle.history.may_lack_space = true;
                cx.schedule(until, Event::Twist(Twist::FreeSpace(victim)));
            }
            Fault::Redeal => {
                let pass = cx.dice.pick(&[Pass::Values, Pass::Values, Pass::Headers]);
                self.ask_for_a_pass(pass);
            }
            Fault::Marooning => self.maroon_the_leader(),
            Fault::LocalSecuring => self.leave_the_leader_its_neighbours(),
            Fault::NewPlots => self.change_plots(),
            Fault::Betrayal => self.betray_the_leader(),
            Fault::Ambush => self.lay_an_ambush(),
            Fault::Relapse => self.relapse(),
            Fault::ColdStart => {
                let all = self.nodes();
                let spared = self.cx.dice.pick(&[0, self.keepers.len()]);
                for &node in &all[spared..] {
                    let until = self.end_of_outage();
                    self.cut_power(node, until);
                }
            }
        }
    }

    fn may_suffer(&mut self, victim: Node, fault: Fault) -> bool {
        use Fault::{Forgery, LostFile, RollBack, Rot, Wipe};
        let Node::Acceptor(id) = victim else { return fault != Forgery };
        if !matches!(fault, Wipe | RollBack | LostFile | Rot | Forgery) {
            return true;
        }
        let forgers = self.acceptors.iter().filter(|host| host.id != id && host.forges).count();
        // A forger never repairs, so a second would leave no budget for anything else.
        self.may_lose(id) && (fault != Forgery || forgers == 0)
    }

    /// Whether the budget has room for this machine's share number. It holds for every membership
    /// that there has ever been, since a stale keeper may ask any of them.
    pub fn may_lose(&mut self, id: AcceptorId) -> bool {
        let (cx, scenario) = (&self.cx, &self.cx.scenario);
        let others = self
            .acceptors
            .iter_mut()
            .filter(|it| scenario.number_of(it.id) != scenario.number_of(id));
        let lossy =
            others.filter_map(|host| host.is_lossy(cx).then(|| scenario.number_of(host.id)));
        AcceptorSet::from_iter(lossy).len() < scenario.quorums.losses_tolerated()
    }

    fn harm(&mut self, victim: Node, fault: Fault) {
        if matches!(fault, Fault::Wipe | Fault::RollBack) {
            self.cx.restore_directory(victim, fault == Fault::Wipe);
        }
        let cx = &mut self.cx;
        match victim {
            Node::Keeper(id) => {
                let host = &mut self.keepers[usize::from(id.0)];
                cx.oracle.votes.keeper_forgot();
                match fault {
                    Fault::Wipe => host.wipe(),
                    Fault::RollBack => host.roll_back(cx),
                    Fault::LostFile => host.lose_file(cx),
                    _ => host.rot(cx),
                }
            }
            Node::Acceptor(id) => {
                let host = &mut self.acceptors[id.index()];
                if matches!(fault, Fault::Wipe | Fault::RollBack) {
                    cx.oracle.accusations.rolled_back(id);
                }
                match fault {
                    Fault::Wipe => host.wipe(),
                    Fault::RollBack => host.roll_back(cx),
                    Fault::LostFile => host.lose_file(cx),
                    Fault::Forgery => {
                        host.forges = true;
                        cx.oracle.accusations.forges_shares(id);
                    }
                    _ => host.rot(cx),
                }
            }
        }
    }

    fn restart(&mut self, node: Node, at: Duration) {
        self.kill(node);
        self.cx.schedule(at, Event::Start(node));
    }

    pub fn cut_power(&mut self, node: Node, until: Duration) {
        self.restart(node, until);
        let (machine, cx) = self.machine(node);
        machine.lose_power(cx);
    }

    /// Cuts one way, the other, or both.
    fn sever(&mut self, these: &[Node], those: &[Node], until: Duration) {
        let cut = Cut { until, holds: self.cx.dice.random() };
        let (out, back) =
            self.cx.dice.pick(&[(true, false), (false, true), (true, true), (true, true)]);
        for (&this, &that) in these.iter().flat_map(|this| those.iter().map(move |it| (this, it))) {
            if out {
                self.cx.cut(this, that, cut);
            }
            if back {
                self.cx.cut(that, this, cut);
            }
        }
    }

    fn some_nodes(&mut self) -> Vec<Node> {
        let (mut nodes, share) = (self.nodes(), self.cx.dice.pick(&[0.3, 0.5, 0.75]));
        nodes.retain(|_| self.cx.dice.random_bool(share));
        nodes
    }

    fn end_of_outage(&mut self) -> Duration {
        let (dice, max) = (&mut self.cx.dice, self.nemesis.outage_max);
        let length = if dice.random() { dice.skewed(max) } else { dice.up_to(max) };
        self.cx.scenario.storm.min(self.cx.now + length)
    }
}
