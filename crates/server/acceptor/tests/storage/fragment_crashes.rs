//! The power fails at every step of random histories in which values are created, displaced, skipped,
//! backfilled, released and compacted.

use std::collections::BTreeSet;

use acceptor::{Contents, Options, Result};
use paxos::{HardState, Slot};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::crashes::restart;
use crate::history::History;
use crate::node::{Node, OPTIONS, SEAT};

const HISTORIES: u64 = 12;
const STEPS: usize = 24;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    Append,
    Truncate,
    Skip,
    Backfill,
    Release,
    Compact,
    Retire,
}

#[test]
fn no_crash_leaves_a_vote_without_its_fragments_or_with_those_of_another_dealing() {
    let cuts = |seed| (0..).map_while(move |changes| run(seed, changes));
    let interrupted = BTreeSet::from_iter((0..HISTORIES).flat_map(cuts));
    assert_eq!(interrupted.len(), 7, "only {interrupted:?} were interrupted");
}

/// The node holds slots that have lost, and the log is trimmed past them before it hears of that.
#[test]
fn no_crash_in_a_skip_keeps_fragments_that_lost() {
    for changes in 0.. {
        let mut history = History::new(OPTIONS);
        history.deal(6);
        history.send(6).unwrap();
        history.leader.succeed(2);
        history.deal(10);
        (history.leader.committed, history.leader.trim) = (Slot(12), Slot(9));
        history.disk.cut_power_after(changes);
        if history.send(12).is_ok() {
            return assert!(changes > 0);
        }
        history.node = restart(&history.disk, &mut SmallRng::seed_from_u64(changes.into()));
        history.disk.cut_power_after(u32::MAX);
        history.catch_up();
        assert_eq!(history.held(), history.live(Slot(0)..Slot(12)), "after {changes} changes");
    }
}

/// One term drops slots and releases values, and the next recovers some of those slots by tag alone.
#[test]
fn no_crash_parts_a_displaced_share_from_its_fragments() {
    for changes in 0.. {
        let mut history = History::new(OPTIONS);
        history.deal(8);
        history.leader.committed = Slot(2);
        history.send(8).unwrap();
        history.kill(|it| it.index == 0);
        let dealt = history.leader.shares.clone();
        history.leader.succeed(2);
        history.disk.cut_power_after(changes);
        let result =
            history.send(0).and_then(|_| history.release()).and_then(|_| history.collect());
        history.leader.shares = dealt;
        history.leader.succeed(6);
        if result.and_then(|()| history.send(0)).is_ok() {
            return assert!(changes > 0);
        }
        history.node = restart(&history.disk, &mut SmallRng::seed_from_u64(changes.into()));
        history.disk.cut_power_after(u32::MAX);
        history.send(0).unwrap();
        assert_eq!(history.node.rules.hard_state().end, Slot(6), "after {changes} changes");
        assert_eq!(history.node.damaged(), [0; 0]);
        history.check(Slot(2));
    }
}

#[test]
fn backfills_that_come_together_share_their_syncs_and_no_crash_shrinks_the_gap_too_soon() {
    for changes in 0.. {
        let mut history = History::new(Options { value_file_bytes: 1 << 20, ..OPTIONS });
        history.deal(12);
        (history.leader.committed, history.leader.trim) = (Slot(12), Slot(9));
        history.send(12).unwrap();
        let backfills = [0, 2, 4, 6].map(|it| history.backfill_of(Slot(it)..Slot(it + 2)));
        let syncs = history.disk.syncs();
        history.disk.cut_power_after(changes);
        let is_done = history.node.handle(backfills).is_ok();
        // The fragments, and two copies of the hard state.
        assert!(!is_done || history.disk.syncs() == syncs + 3);
        history.node = restart(&history.disk, &mut SmallRng::seed_from_u64(changes.into()));
        history.check(Slot(12));
        if is_done {
            return assert_eq!(history.node.rules.hard_state().gap, Slot(8)..Slot(9));
        }
    }
}

/// Returns the step in which the power failed, unless the history ended first.
fn run(seed: u64, changes: u32) -> Option<Step> {
    let (rng, mut history) = (&mut SmallRng::seed_from_u64(seed), History::new(OPTIONS));
    history.disk.cut_power_after(changes);
    let (step, before) = (0..STEPS).find_map(|_| {
        let before = history.node.rules.hard_state().clone();
        let (step, result) = take_step(&mut history, rng);
        result.is_err().then_some((step, before))
    })?;
    let after = history.node.rules.hard_state().clone();

    history.node = restart(&history.disk, &mut SmallRng::seed_from_u64(changes.into()));
    history.disk.cut_power_after(u32::MAX);
    println!("seed {seed}: the power failed in {step:?}, after {changes} changes");
    let found = Contents::read(history.disk.clone()).unwrap();
    history.check(found.watermarks.unverified().committed);
    if !matches!(step, Step::Truncate | Step::Skip | Step::Retire) {
        assert!(vote(&found.hard_state) >= vote(&before).min(vote(&after)));
    }
    assert_eq!(history.node.damaged(), [0; 0]);

    history.catch_up();
    history.release().unwrap();
    history.collect().unwrap();
    assert_eq!(history.held(), history.live(Slot(0)..Slot(history.leader.shares.len() as u64)));
    assert_eq!(history.node.damaged(), [0; 0]);
    Some(step)
}

fn take_step(history: &mut History, rng: &mut SmallRng) -> (Step, Result<()>) {
    let held = history.node.rules.hard_state().clone();
    let has_opening = held.opening.unverified().ballot == history.leader.ballot;
    match rng.random_range(0..12) {
        0..6 if has_opening && !held.gap.is_empty() => {
            let end = Slot(rng.random_range(held.gap.start.0..held.gap.end.0) + 1);
            (Step::Backfill, history.backfill(held.gap.start..end).map(drop))
        }
        0..3 | 6 if has_opening => {
            history.kill(|_| rng.random_ratio(1, 3));
            (Step::Release, history.release().map(drop))
        }
        3 | 7 => (Step::Compact, history.collect()),
        8 if rng.random_ratio(1, 3) => {
            let restart = |history: &mut History| {
                history.node = Node::start_with(&history.disk, SEAT, OPTIONS)?;
                Ok(())
            };
            (Step::Retire, history.retire().and_then(|_| restart(history)))
        }
        _ => {
            let end = go_on(history, rng);
            let result = history.send(end).map(drop);
            let now = history.node.rules.hard_state();
            let is_displaced = |slot| held.chain().dealing(slot) != now.chain().dealing(slot);
            if now.gap_exceeds(&held.gap) {
                (Step::Skip, result)
            } else if (now.span().start.0..held.end.0).map(Slot).any(is_displaced) {
                (Step::Truncate, result)
            } else {
                (Step::Append, result)
            }
        }
    }
}

/// The cluster goes on without the node. Returns how far the node is to be sent the log.
fn go_on(history: &mut History, rng: &mut SmallRng) -> usize {
    if rng.random_ratio(1, 3) {
        let leader = &mut history.leader;
        leader.succeed(rng.random_range(leader.committed.0 as usize..=leader.shares.len()));
    }
    history.deal(rng.random_range(1..8));
    let leader = &mut history.leader;
    leader.committed = Slot(rng.random_range(leader.committed.0..=leader.shares.len() as u64));
    if leader.committed > leader.trim && rng.random_ratio(1, 3) {
        leader.trim = Slot(rng.random_range(leader.trim.0..leader.committed.0));
    }
    leader.shares.len().min(rng.random_range(leader.trim.0 as usize..leader.shares.len() + 8))
}

fn vote(hard_state: &HardState) -> Slot {
    if hard_state.gap.is_empty() { hard_state.end } else { hard_state.gap.start }
}
