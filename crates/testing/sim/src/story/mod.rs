//! The course of every run: a storm, and then demands that only a live cluster can meet.

#[cfg(test)]
mod backups;
mod cancelling;
#[cfg(test)]
mod capacities;
#[cfg(test)]
mod challenges;
mod conversation;
mod crashes;
#[cfg(test)]
mod fitness_scripts;
#[cfg(test)]
mod flow;
#[cfg(test)]
mod full_disks;
#[cfg(test)]
mod latency;
#[cfg(test)]
mod leader_transfers;
#[cfg(test)]
mod liars;
#[cfg(test)]
mod loads;
#[cfg(test)]
mod moves;
#[cfg(test)]
mod neighbours;
mod operator;
#[cfg(test)]
mod ranking;
#[cfg(test)]
mod reads;
#[cfg(test)]
mod resending;
#[cfg(test)]
mod scripts;
#[cfg(test)]
mod serve_first;
#[cfg(test)]
mod slow_machines;
#[cfg(test)]
mod slow_refills;
#[cfg(test)]
mod spreading;
#[cfg(test)]
mod stalls;
#[cfg(test)]
mod takeovers;
mod unfit_leaders;
#[cfg(test)]
mod value_scripts;
mod values;

use std::time::Duration;

use keeper::Input;
use liar::{Act, Cue, Lie, Loot, Plot};
use paxos::AcceptorId;
use rand::RngExt;
use rand::seq::SliceRandom;

use crate::context::{Dice, Node};
use crate::nemesis::choose_liars;
use crate::oracle::accused;
use crate::recorder;
use crate::scenario::{Mode, Scenario, Seating};
use crate::world::World;
pub use conversation::converse;

/// In election timeouts. The slowest recovery that the design allows is a stuck term, which is
/// given up after 15, and then a stalled session, after 5; this is three times their sum.
const PATIENCE: u32 = 60;

/// A run that needs more events than this is spinning.
const EVENTS_MAX: u32 = 3_000_000;

/// Work that is slowed on purpose may last for minutes, and clients call all that while. So many
/// events for each of those calls are not spinning. The busiest runs take about 170 for each.
const EVENTS_PER_PACED_CALL: u32 = 100;

struct Story {
    world: World,
    events: u32,
}

/// Returns the run's fingerprint.
pub fn play(seed: u64, mode: Mode) -> u64 {
    let mut dice = Dice::new(seed);
    let scenario = Scenario::draw(mode, seed.is_multiple_of(2), &mut dice);
    // The same machines lie in both shards, and pool what they are sent.
    let liars = mode.liars.then(|| (choose_liars(&scenario, &mut dice), Loot::default()));
    let begin = |scenario, dice| {
        let mut world = World::new(scenario, dice);
        liars.iter().for_each(|(liars, loot)| world.enlist(liars, loot));
        Story { world, events: 0 }
    };
    let mut story = begin(scenario, dice);
    if mode.seating == Seating::Moving && seed % 4 == 3 {
        let neighbour = begin(story.world.cx.scenario.neighbour(), Dice::new(!seed));
        let mut stories = [story, neighbour];
        share_the_storm(&mut stories);
        return stories.map(end).into_iter().fold(0, u64::wrapping_add);
    }
    story.wait(story.world.cx.scenario.storm);
    end(story)
}

/// The shard whose clock is behind takes the next step.
fn share_the_storm(stories: &mut [Story; 2]) {
    stories.iter_mut().for_each(|story| story.world.spills = Some(Vec::new()));
    loop {
        let [behind, ahead] = &mut *stories;
        let (behind, ahead) = if behind.world.cx.now <= ahead.world.cx.now {
            (behind, ahead)
        } else {
            (ahead, behind)
        };
        if !behind.world.cx.is_stormy() {
            break;
        }
        behind.wait(Duration::from_nanos(1));
        behind.world.spills.iter_mut().flat_map(std::mem::take).for_each(|it| ahead.world.feel(it));
    }
    stories.iter_mut().for_each(|story| story.world.spills = None);
}

fn end(mut story: Story) -> u64 {
    story.world.audit_values();
    if story.world.cx.scenario.seating == Seating::Moving {
        story.finish_the_change();
    }
    story.heal();
    story.converge();
    if story.world.cx.dice.random_bool(0.2) {
        story.deal_all_afresh();
    }
    story.require_compaction();
    if story.world.cx.dice.random_bool(0.2) {
        story.make_a_leader_unfit();
    }
    if !story.world.liars().is_empty() && story.world.cx.dice.random_bool(0.2) {
        story.unmask_the_liars();
    }
    if story.world.cx.dice.random() {
        story.crash_with_slots_in_flight();
    }
    if story.world.cx.dice.random() {
        story.lose_the_leader_and_acceptors();
    }
    story.lose_every_keeper();
    if story.world.cx.scenario.seating == Seating::Moving && story.world.cx.dice.random_bool(0.4) {
        story.move_despite_faults();
    }
    story.world.cx.oracle.check_clean();
    story.world.acceptors.iter().for_each(|host| host.check_files_are_blind());
    story.world.cx.fingerprint()
}

impl Story {
    /// The shard must serve at any step of a change, with as many of its acceptors down as ever, the
    /// old holder and the new included. Then whoever leads must finish it.
    fn finish_the_change(&mut self) {
        let world = &mut self.world;
        let (mut down, mut up) = (Vec::new(), Vec::new());
        for host in &mut world.acceptors {
            let node = Node::Acceptor(host.id);
            let is_in_doubt = host.is_lossy(&world.cx) || host.machine.doom.is_some();
            if is_in_doubt || world.cx.is_seated(node) && host.votes_to().is_none() {
                down.push(node);
            } else if node.is_in(world.cx.oracle.memberships.latest()) {
                up.push(node);
            }
        }
        let room = world.cx.scenario.quorums.crashes_tolerated().checked_sub(down.len());
        if let Some(room) = room.filter(|_| world.cx.dice.random()) {
            up.shuffle(&mut *world.cx.dice);
            down.extend(&up[..room]);
            down.retain(|node| !matches!(node, Node::Acceptor(id) if world.acceptors[id.index()].has_plot()));
            tracing::info!(?down, "story: a change goes on with acceptors down");
            self.crash_for_good(&down);
        }
        self.require_service("the storm, with the administrator away");
        for node in std::mem::take(&mut self.world.condemned) {
            self.world.start(node);
        }
        self.settle();
    }

    fn settle(&mut self) {
        while !self.world.is_settled() {
            self.require_a_step();
        }
    }

    fn require_a_step(&mut self) {
        self.require_a_step_while(|_| {});
    }

    /// Each member that is replaced may take as long as any recovery.
    fn require_a_step_while(&mut self, mut operate: impl FnMut(&mut World)) {
        let before = self.world.seated();
        self.require("the change to go on", |world| {
            operate(world);
            world.give_up_on_lying_newcomers();
            world.repeat_the_proposal();
            world.is_settled() || world.seated() != before
        });
    }

    /// If the acceptors in doubt fit in the budget, they may stay down, with others to fill it.
    fn heal(&mut self) {
        let world = &mut self.world;
        let mut acceptors = Vec::new();
        for host in
            world.acceptors.iter_mut().filter(|it| world.cx.is_seated(Node::Acceptor(it.id)))
        {
            let is_sound = !host.is_lossy(&world.cx) && host.machine.doom.is_none();
            acceptors.push((is_sound && host.votes_to().is_some(), Node::Acceptor(host.id)));
        }
        acceptors.shuffle(&mut *world.cx.dice);
        acceptors.sort_by_key(|&(is_sound, _)| is_sound);
        let (down, up) = acceptors.split_at(world.cx.scenario.quorums.crashes_tolerated());
        if up.iter().all(|&(is_sound, _)| is_sound) && world.cx.dice.random() {
            world.condemned = down.iter().map(|&(_, node)| node).collect();
            tracing::info!(down = ?world.condemned, "story: the storm ends with acceptors down");
            down.iter().for_each(|&(_, node)| world.kill(node));
        }
        self.require_service("the storm");
    }

    fn converge(&mut self) {
        for node in std::mem::take(&mut self.world.condemned) {
            self.world.start(node);
        }
        let end = self.world.cx.oracle.votes.end();
        self.require("every acceptor to catch up and be repaired", |world| {
            let mut acceptors = world.seated_acceptors().filter(|host| !host.has_plot());
            acceptors
                .clone()
                .all(|host| host.votes_to() >= Some(end) && host.machine.doom.is_none())
                && acceptors.all(|host| host.is_whole(&world.cx))
        });
        self.require("every keeper to reach the same state", |world| {
            let seated = Vec::from_iter(world.seated_keepers().map(|host| host.id));
            world.keepers.iter().filter(|host| seated.contains(&host.id)).all(|host| {
                host.snapshot().filter(|it| it.applied() >= end).is_some_and(|snapshot| {
                    let checked = world.cx.oracle.history.check_state(&snapshot);
                    let (cx, disk) = (&world.cx, host.machine.disk.clone());
                    checked.inspect_err(|error| host.excuse(error)).is_ok()
                        && cx.oracle.values.are_kept_by(
                            disk,
                            end,
                            cx.oracle.values.end(),
                            &cx.scenario,
                        )
                })
            })
        });
        self.world.cx.oracle.votes.keepers_caught_up();
    }

    /// Whoever goes on discarding or forging must be named by a keeper.
    fn unmask_the_liars(&mut self) {
        use Lie::*;
        let mut lies =
            vec![Withhold, AgreeWithoutStoring, ForgedShares, StolenShares, Outbid, IgnoreFetches];
        // Only if every record is a value are there sure to be some.
        if self.world.cx.scenario.tuning.separate_value_bytes == 1 {
            lies.extend([
                WithholdFragments,
                DiscardFragments,
                ForgedFragments,
                IgnoreFragmentFetches,
            ]);
        }
        let lie = self.world.cx.dice.pick(&lies);
        self.begin_to_lie(lie);
        // A promise from an earlier life can leave one with nothing to answer for. Only then is it
        // given another session, without that life.
        if self.world.cx.scenario.second_life && !self.require_liars_named_or_left_out() {
            tracing::info!("story: a liar from an earlier life was sent nothing");
            self.world.cx.scenario.second_life = false;
            self.begin_to_lie(lie);
            self.require_liars_named();
            self.world.cx.scenario.second_life = true;
        } else {
            self.require_liars_named();
        }
        self.world.change_plots();
    }

    fn begin_to_lie(&mut self, lie: Lie) {
        // A promise that makes no sense leaves it out of replication, with nothing to answer for.
        let honest = [Cue::Campaign, Cue::Proposals(2)].map(|cue| Act::new(&[], cue));
        let acts = Vec::from_iter(honest.into_iter().chain([Act::new(&[lie], Cue::Never)]));
        for id in self.world.liars() {
            self.world.acceptors[id.index()].follow(Plot::of(acts.clone()));
            let hosts = self.world.keepers.iter_mut();
            hosts.for_each(|it| {
                it.deliver(Input::AcceptorReconnected(Node::Acceptor(id).id()), &mut self.world.cx)
            });
        }
    }

    fn require_liars_named(&mut self) {
        self.require("the liars to be named", |world| unnamed_liars(world).is_empty());
    }

    /// Returns whether all are named. Any other has been sent no share for a third of the patience.
    fn require_liars_named_or_left_out(&mut self) -> bool {
        let (mut sent, mut sent_at) = (Vec::new(), self.world.cx.now);
        self.require("the liars to be named", |world| {
            let accepts = |id| world.cx.network.accepts.get(&id).copied();
            let latest = Vec::from_iter(unnamed_liars(world).into_iter().map(accepts));
            if sent != latest {
                (sent, sent_at) = (latest, world.cx.now);
            }
            sent.is_empty() || world.cx.now - sent_at > world.cx.scenario.timeout() * PATIENCE / 3
        });
        sent.is_empty()
    }

    fn lose_the_leader_and_acceptors(&mut self) {
        let world = &mut self.world;
        let mut acceptors: Vec<_> = world.acceptors.iter().collect();
        acceptors.retain(|host| world.cx.is_seated(Node::Acceptor(host.id)));
        acceptors.shuffle(&mut *world.cx.dice);
        acceptors.sort_by_key(|host| (!host.has_plot(), !host.forges));
        acceptors.truncate(world.cx.scenario.quorums.crashes_tolerated());
        // A liar that stays up can do all that a dead one does, and more.
        acceptors.retain(|host| !host.has_plot());
        let mut victims: Vec<_> = acceptors.iter().map(|host| Node::Acceptor(host.id)).collect();
        victims.extend(world.leader().map(Node::Keeper));
        tracing::info!(?victims, "story: the leader is lost, with as many acceptors as may be");
        victims.iter().for_each(|&node| world.kill(node));
        world.condemned = victims;
        self.require_service("losing the leader and acceptors");
    }

    /// The last read must show every acknowledged write, and has only the shares to go by.
    fn lose_every_keeper(&mut self) {
        let world = &mut self.world;
        tracing::debug!("story: every keeper is lost, and a fresh one starts");
        world.condemned.retain(|node| matches!(node, Node::Acceptor(_)));
        let mut ids = Vec::from_iter(world.keepers.iter().map(|host| host.id));
        ids.sort_by_key(|&id| world.cx.is_seated(Node::Keeper(id)));
        for id in ids {
            world.kill(Node::Keeper(id));
            world.cx.restore_directory(Node::Keeper(id), true);
            world.keepers[usize::from(id.0)].wipe();
            world.cx.oracle.votes.keeper_forgot();
            world.condemned.push(Node::Keeper(id));
        }
        let fresh = world.condemned.pop().expect("there are keepers");
        world.replace_useless_file(fresh);
        world.start(fresh);
        self.require_service("losing every keeper");
    }

    /// A write and a read, both begun from now on, must succeed at every keeper that may run.
    fn require_service(&mut self, after: &str) {
        let since = self.world.cx.now;
        let mut calls_at = since;
        self.require(&format!("service after {after}"), |world| {
            let mut unserved = Vec::new();
            for host in world.seated_keepers() {
                let index = usize::from(host.id.0);
                if !world.condemned.contains(&Node::Keeper(host.id)) {
                    let kinds = [true, false].into_iter().zip(host.served);
                    unserved.extend(kinds.filter(|it| it.1 <= since).map(|it| (index, it.0)));
                }
            }
            if world.cx.now > calls_at {
                calls_at = world.cx.now + world.cx.scenario.timeout() / 2;
                unserved.iter().for_each(|&(keeper, is_write)| world.call(keeper, is_write));
            }
            unserved.is_empty()
        });
    }

    fn require(&mut self, what: &str, is_met: impl FnMut(&mut World) -> bool) {
        self.require_paced(what, Duration::ZERO, is_met);
    }

    /// For work that is slowed on purpose, so that it takes up to `pacing`.
    fn require_paced(
        &mut self,
        what: &str,
        pacing: Duration,
        mut is_met: impl FnMut(&mut World) -> bool,
    ) {
        let timeout = self.world.cx.scenario.timeout();
        let paced_until = self.world.cx.now + pacing;
        let deadline = paced_until + timeout * PATIENCE;
        while !is_met(&mut self.world) {
            let world = &self.world;
            if world.cx.now > deadline {
                recorder::set_scene(world.cx.now, None);
                let statuses = world.keepers.iter().filter_map(|host| host.status(&world.cx));
                let waits: Vec<_> =
                    statuses.map(|it| (it.state, it.applied, it.waiting_for, it.moving)).collect();
                panic!("P5: waited in vain for {what}\n  keepers: {waits:?}");
            }
            for status in world.keepers.iter().filter_map(|host| host.status(&world.cx)) {
                world.cx.oracle.accusations.check(&status, world.cx.now);
            }
            self.world.declare_lost_if_asked();
            let pause = self.world.cx.dice.up_to(timeout / 4);
            let (events, calls) = (self.events, self.world.calls);
            self.wait(pause);
            if self.world.cx.now < paced_until {
                let excused = (self.world.calls - calls) * EVENTS_PER_PACED_CALL;
                self.events -= excused.min(self.events - events);
            }
        }
    }

    fn wait(&mut self, time: Duration) {
        let until = self.world.cx.now + time;
        while self.world.cx.now < until {
            self.events += 1;
            assert!(self.events < EVENTS_MAX, "bounds: the cluster is spinning");
            self.world.step();
        }
    }
}

fn unnamed_liars(world: &World) -> Vec<AcceptorId> {
    let statuses = world.keepers.iter().filter_map(|host| host.status(&world.cx));
    let named = Vec::from_iter(statuses.flat_map(|it| Vec::from_iter(accused(&it).map(|it| it.0))));
    Vec::from_iter(world.liars().into_iter().filter(|id| !named.contains(id)))
}
