//! A short run of the simulator. The binary makes the long ones.

use sim::{Detail, Mode, Seating};

#[test]
fn the_first_seeds_keep_every_promise_and_reach_the_rare_paths() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let coverage = sim::run_many(0..500, Seating::Fixed, threads, drop);
    for path in [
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
        "sim: power failed in the middle of a write",
        "sim: a full disk stopped a node",
        "sim: struck at: Backfill",
        "sim: struck at: Compaction",
        "sim: story: every value is dealt afresh",
        "store: some values are missing or damaged, and will be fetched again",
    ] {
        assert!(coverage.has_reached(path), "no seed reached \"{path}\":\n{coverage}");
    }
}

#[test]
fn the_membership_changes_and_every_promise_is_kept() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let coverage = sim::run_many(0..100, Seating::Moving, threads, drop);
    for path in [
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
    ] {
        assert!(coverage.has_reached(path), "no seed reached \"{path}\":\n{coverage}");
    }
}

#[test]
fn acceptors_lie_and_every_promise_is_kept() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let lying = |seating| Mode { liars: true, ..Mode::from(seating) };
    let mut coverage = sim::run_many(0..700, lying(Seating::Fixed), threads, drop);
    coverage.add(sim::run_many(0..40, lying(Seating::Moving), threads, drop));
    for path in [
        "keeper: an acceptor forged a keeper's signature",
        "keeper: an acceptor lacks shares that it acknowledged",
        "keeper: an acceptor does not return a share that it acknowledged",
        "keeper: an acceptor returned a forged share",
        "sim: fault: a leader was cut off as it committed on the liars' votes",
        "sim: fault: Betrayal",
        "sim: story: the operator declares acceptors lost",
    ] {
        assert!(coverage.has_reached(path), "no seed reached \"{path}\":\n{coverage}");
    }
}

#[test]
fn liars_remember_an_earlier_life_and_every_promise_is_kept() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let reliving = |seating| Mode { liars: true, second_life: true, ..Mode::from(seating) };
    let mut coverage = sim::run_many(0..40, reliving(Seating::Fixed), threads, drop);
    coverage.add(sim::run_many(0..10, reliving(Seating::Moving), threads, drop));
    assert!(coverage.has_reached("sim: a liar promised with what was signed in an earlier life"));
}

#[test]
fn writes_with_ids_are_sent_again_and_every_promise_is_kept() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let with_ids = |seating| Mode { ids: true, ..Mode::from(seating) };
    let mut coverage = sim::run_many(0..150, with_ids(Seating::Fixed), threads, drop);
    coverage.add(sim::run_many(0..20, with_ids(Seating::Moving), threads, drop));
    for path in [
        "sim: a write with an id got its first answer again",
        "sim: a write's first answer had been compacted",
        "sim: a write's id was too old",
        "sim: a keeper started over behind the trim point",
    ] {
        assert!(coverage.has_reached(path), "no seed reached \"{path}\":\n{coverage}");
    }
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
