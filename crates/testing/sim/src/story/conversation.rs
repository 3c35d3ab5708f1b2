//! A storm that a fuzzer writes, step by step: what each liar says, and what else goes wrong. The
//! oracle and the story's end are those of any seed.
//!
//! ```text
//! scenario | step | step | ...
//!            fault, victim, length, dice, 4 lies of the first liar, 4 of the second
//! ```

use std::time::Duration;

use liar::{Act, Audience, Cue, Lie, Loot, Plot};
use paxos::{AcceptorId, KeeperId, Quorums};

use super::{Story, end};
use crate::context::Dice;
use crate::nemesis::Fault;
use crate::scenario::{Mode, Scenario, Seating, Weather};
use crate::world::World;

const LIARS: [AcceptorId; 2] = [AcceptorId(3), AcceptorId(4)];
const STEPS_MAX: usize = 12;

/// The liars take the whole budget, so only keepers lose their disks.
const FAULTS: [Fault; 16] = {
    use Fault::*;
    [
        Kill,
        PowerLoss,
        Wipe,
        RollBack,
        Pause,
        StalledDisk,
        Isolation,
        CutFromSome,
        Partition,
        Duel,
        Stranding,
        Schism,
        ColdStart,
        TransferLeadership,
        Ambush,
        ClockJump,
    ]
};

/// Panics if any check fails. Returns whether the input had a step in it.
pub fn converse(input: &[u8]) -> bool {
    let Some((&seed, steps)) = input.split_first() else { return false };
    let (steps, _) = steps.as_chunks::<12>();
    let steps = &steps[..steps.len().min(STEPS_MAX)];
    let mut dice = Dice::new(seed.into());
    let drawn = Scenario::draw(Mode { liars: true, ..Seating::Fixed.into() }, true, &mut dice);
    let timeout = drawn.timeout();
    let length = |step: &[u8; 12]| timeout * u32::from(step[2]) / 128;
    let scenario = Scenario {
        quorums: Quorums::new(7, 3, 5, 5).expect("the usual sizes"),
        storm: timeout * 3 + steps.iter().map(length).sum::<Duration>(),
        weather: Weather::default(),
        ..drawn
    };
    let mut story = Story { world: World::new(scenario, dice), events: 0 };
    story.world.enlist(&LIARS, &Loot::default());
    story.world.nemesis.stand_down();
    story.wait(timeout * 3);

    for step @ &[fault, victim, _, dice, ref lies @ ..] in steps {
        let world = &mut story.world;
        world.cx.dice = Dice::new(u64::from(dice) ^ world.cx.fingerprint());
        if let Some(&fault) = FAULTS.get(usize::from(fault) % (FAULTS.len() + 4)) {
            let nodes = world.nodes();
            let until = world.cx.now + timeout * u32::from(victim / 16) / 4;
            let victim = nodes[usize::from(victim % 16) % nodes.len()];
            world.inflict(fault, victim, until.min(world.cx.scenario.storm).max(world.cx.now));
        }
        for (id, lies) in LIARS.into_iter().zip(lies.chunks(4)) {
            let act = Act { lies: lies.iter().filter_map(lie).collect(), until: Cue::Never };
            world.acceptors[id.index()].follow(Plot { acts: vec![act], flood: 4 });
        }
        story.wait(length(step));
    }
    end(story);
    !steps.is_empty()
}

/// The low six bits choose the lie, if any, and the high two who hears it.
fn lie(&byte: &u8) -> Option<(Lie, Audience)> {
    let audiences =
        [Audience::All, Audience::Latest, Audience::OneIn(2), Audience::Only(KeeperId(0))];
    Some((*Lie::ALL.get(usize::from(byte % 64))?, audiences[usize::from(byte / 64)]))
}
