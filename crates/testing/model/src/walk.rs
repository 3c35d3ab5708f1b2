//! Random walks, for sizes that are too large to search to the end. `stateright` has its own, but
//! they end at the first step that changes nothing, and most lies change nothing.

use std::mem::{Discriminant, discriminant};

use itertools::Itertools;
use stateright::{Expectation, Model};

use crate::check::Check;
use crate::world::{Step, digest};

/// Three terms of seven acceptors take about a hundred steps to commit and catch everyone up.
const STEPS_MAX: usize = 150;

/// Walks on the model of a [`Check`], with messages that leave nothing out.
pub struct Walker(Check);

impl Walker {
    pub fn new(check: Check) -> Self {
        Self(check.for_walks())
    }

    /// Takes the walk that `seed` names. Returns the first property that it breaks, and the
    /// steps up to there.
    pub fn walk(&self, seed: u64) -> Option<(&'static str, Vec<Step>)> {
        let Self(check) = self;
        let mut properties = check.properties();
        properties.retain(|it| it.expectation == Expectation::Always);
        let (mut world, mut run) = (check.init_states().remove(0), Vec::new());
        let mut draws = (0u64..).map(|count| digest((seed, count)) as usize);
        while run.len() < STEPS_MAX {
            let mut steps = Vec::new();
            check.actions(&world, &mut steps);
            let before = digest(&world);
            world = loop {
                let step = steps.swap_remove(choose(&steps, &mut draws)?);
                if let Some(next) = check.next_state(&world, step).filter(|it| digest(it) != before)
                {
                    run.push(step);
                    break next;
                }
            };
            if let Some(broken) = properties.iter().find(|it| !(it.condition)(check, &world)) {
                return Some((broken.name, run));
            }
        }
        None
    }
}

/// Draws a kind of step first. Drawn evenly, nearly every step would be a lie or a lost disk.
fn choose(steps: &[Step], draws: &mut impl Iterator<Item = usize>) -> Option<usize> {
    let kinds = steps.iter().unique_by(|&step| kind_of(step));
    let kinds = kinds.flat_map(|step| std::iter::repeat_n(step, weight(step))).collect_vec();
    let kind = kind_of(kinds[draws.next()?.checked_rem(kinds.len())?]);
    let choices = steps.iter().positions(|step| kind_of(step) == kind).collect_vec();
    Some(choices[draws.next()? % choices.len()])
}

fn kind_of(step: &Step) -> (Discriminant<Step>, usize) {
    (discriminant(step), weight(step))
}

/// A term needs about ten exchanges to commit, and the faults are soon used up.
fn weight(step: &Step) -> usize {
    match step {
        Step::Unanswered(..) => 8,
        // Or few moves would get past the learner.
        Step::Reconfigure(_, spares, trouble) if spares.count() == 0 || trouble.is_some() => 1,
        Step::Campaign(_) | Step::Restart(_) | Step::Restore(..) => 1,
        Step::Wipe(_) => 8,
        Step::Hear(..) | Step::Trim(_) | Step::Impersonate(..) => 3,
        Step::Write(_) | Step::Learn(..) | Step::Retire(..) => 3,
        Step::Prepare(..)
        | Step::Recover(..)
        | Step::Round(_)
        | Step::Reconfigure(..)
        | Step::NameWitnesses(_) => 8,
        Step::Tear(..) | Step::Repair(..) => 1,
        Step::BackUp(..) => 5,
        Step::Confirm(..) | Step::Accept(..) | Step::Announce(..) | Step::Backfill(..) => 16,
        Step::Replicate(..) | Step::Elect(..) => unreachable!("no walk is coarse"),
    }
}
