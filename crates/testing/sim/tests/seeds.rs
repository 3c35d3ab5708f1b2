//! A short run of the simulator. The binary makes the long ones.

use sim::{Coverage, Detail, Mode, Seating};

#[test]
fn the_first_seeds_keep_every_promise_and_reach_the_rare_paths() {
    let coverage = sim::run_many(0..500, Seating::Fixed, threads(), drop);
    let paths = [
        "keeper: an acceptor returned a forged share",
        "keeper: repairing",
        "keeper: sending writes again that a former leader never applied",
        "keeper: taking over",
        "sim: a keeper started over behind the trim point",
        "sim: a slot in flight was proposed again by a later leader",
        "sim: a value that was spread committed",
        "sim: an acceptor asked for a fragment that was spread",
        "sim: an acceptor replaced a dealing that lost",
        "sim: an acceptor trimmed past its end",
        "sim: an acceptor was admitted after a loss",
        "sim: keepers were asked to confirm a read",
        "sim: an acceptor was the fifth holder",
        "sim: power failed in the middle of a write",
        "sim: a full disk stopped a node",
        "sim: struck at: Backfill",
        "sim: struck at: Compaction",
        "sim: story: every value is dealt afresh",
        "store: some values are missing or damaged, and will be fetched again",
    ];
    require_paths(&paths, coverage, Seating::Fixed.into(), 500);
}

#[test]
fn the_membership_changes_and_every_promise_is_kept() {
    let coverage = sim::run_many(0..100, Seating::Moving, threads(), drop);
    let paths = [
        "sim: a keeper left",
        "sim: a keeper that had left erased its store",
        "sim: a share number changed hands",
        "sim: a learner was dropped",
        "sim: a joint step was taken back",
        "sim: an acceptor took the opening that retires it",
        "sim: the log was trimmed past all that a former holder has",
        "sim: a change of the site key ended",
        "sim: struck at: Step",
        "sim: a fault struck both shards of a machine",
        "sim: a message went to the wrong shard",
        "sim: a machine got an old directory back",
        "sim: story: a change goes on with acceptors down",
    ];
    require_paths(&paths, coverage, Seating::Moving.into(), 100);
}

#[test]
fn acceptors_lie_and_every_promise_is_kept() {
    let lying = |seating| Mode { liars: true, ..Mode::from(seating) };
    let mut coverage = sim::run_many(0..700, lying(Seating::Fixed), threads(), drop);
    coverage.add(sim::run_many(0..40, lying(Seating::Moving), threads(), drop));
    let paths = [
        "keeper: an acceptor forged a keeper's signature",
        "keeper: an acceptor lacks shares that it acknowledged",
        "keeper: an acceptor does not return a share that it acknowledged",
        "keeper: an acceptor returned a forged share",
        "sim: fault: a leader was cut off as it committed on the liars' votes",
        "sim: fault: Betrayal",
        "sim: story: the operator declares acceptors lost",
    ];
    require_paths(&paths, coverage, lying(Seating::Fixed), 700);
}

#[test]
fn liars_remember_an_earlier_life_and_every_promise_is_kept() {
    let reliving = |seating| Mode { liars: true, second_life: true, ..Mode::from(seating) };
    let mut coverage = sim::run_many(0..40, reliving(Seating::Fixed), threads(), drop);
    coverage.add(sim::run_many(0..10, reliving(Seating::Moving), threads(), drop));
    assert!(coverage.has_reached("sim: a liar promised with what was signed in an earlier life"));
}

#[test]
fn writes_with_ids_are_sent_again_and_every_promise_is_kept() {
    let with_ids = |seating| Mode { ids: true, ..Mode::from(seating) };
    let mut coverage = sim::run_many(0..150, with_ids(Seating::Fixed), threads(), drop);
    coverage.add(sim::run_many(0..20, with_ids(Seating::Moving), threads(), drop));
    let paths = [
        "sim: a write with an id got its first answer again",
        "sim: a write's first answer had been compacted",
        "sim: a write's id was too old",
        "sim: a keeper started over behind the trim point",
    ];
    require_paths(&paths, coverage, with_ids(Seating::Fixed), 150);
}

#[test]
fn a_seed_always_takes_the_same_course() {
    let lying = Mode { liars: true, ..Seating::Fixed.into() };
    for mode in [Seating::Fixed.into(), Seating::Moving.into(), lying] {
        let run = move |seed| sim::run(seed, mode, Detail::Silent);
        for seed in 0..20 {
            let elsewhere = std::thread::spawn(move || run(seed)).join().unwrap();
            assert_eq!(run(seed), elsewhere);
        }
        assert_ne!(run(0).fingerprint, run(1).fingerprint);
    }
}

fn threads() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from).min(8)
}

/// `coverage` is that of the first `seeds`. Any change to the code gives each seed another course, so
/// they may miss a rare path by chance. More are then run, up to ten times as many.
fn require_paths(paths: &[&str], mut coverage: Coverage, mode: Mode, seeds: u64) {
    let mut more = (seeds..seeds * 10).step_by(50);
    while let Some(path) = paths.iter().find(|path| !coverage.has_reached(path)) {
        let Some(first) = more.next() else { panic!("no seed reached \"{path}\":\n{coverage}") };
        coverage.add(sim::run_many(first..first + 50, mode, threads(), drop));
    }
}
