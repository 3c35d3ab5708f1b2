//! A short run of the simulator. The binary makes the long ones.

use sim::Detail;

#[test]
fn the_first_seeds_keep_every_promise_and_reach_the_rare_paths() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let coverage = sim::run_many(0..500, threads, drop);
    for path in [
        "keeper: an acceptor returned a forged share",
        "keeper: mending",
        "keeper: taking over",
        "sim: a keeper started over behind the trim point",
        "sim: a slot in flight was proposed again by a later leader",
        "sim: an acceptor replaced a dealing that lost",
        "sim: an acceptor trimmed past its end",
        "sim: an acceptor was admitted after a loss",
        "sim: power failed in the middle of a write",
    ] {
        assert!(coverage.has_reached(path), "no seed reached \"{path}\":\n{coverage}");
    }
}

#[test]
fn a_seed_always_takes_the_same_course() {
    let run = |seed| sim::run(seed, Detail::Silent);
    for seed in 0..20 {
        let elsewhere = std::thread::spawn(move || run(seed)).join().unwrap();
        assert_eq!(run(seed), elsewhere);
    }
    assert_ne!(run(0).fingerprint, run(1).fingerprint);
}
