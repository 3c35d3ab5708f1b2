//! A short, repeatable run of every target, on blind mutations of its seeds.

use std::panic::catch_unwind;
use std::thread;

use fuzz_targets::{TARGETS, Target};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

const INPUTS_EACH: u64 = 5000;
const SLOW_INPUTS_EACH: u64 = 200;

#[test]
fn no_mutation_of_a_seed_causes_a_panic_or_a_large_allocation() {
    // Memory and time are measured by thread, so the targets can run side by side.
    let runs = TARGETS.each_ref().map(|target| thread::spawn(|| first_failure(target)));
    let failures: Vec<_> = runs.into_iter().filter_map(|run| run.join().unwrap()).collect();
    assert!(failures.is_empty(), "{failures:#?}");
}

/// A target that refuses its own seeds is fuzzing nothing but the first check.
#[test]
fn every_seed_is_well_formed() {
    for target in &TARGETS {
        assert!((target.seeds)().iter().all(|seed| target.check(seed)), "{}", target.name);
    }
}

#[test]
fn a_decoder_that_believes_a_length_is_caught() {
    let credulous = Target {
        name: "credulous",
        seeds: || vec![vec![1, 0, 0, 0, 7]],
        feed: |input| {
            let length = input.first_chunk().map_or(0, |bytes| u32::from_le_bytes(*bytes) >> 4);
            std::hint::black_box(Vec::<u8>::with_capacity(length as usize)).is_empty()
        },
    };
    assert!(first_failure(&credulous).is_some());
}

fn first_failure(target: &Target) -> Option<String> {
    let seeds = (target.seeds)();
    let inputs = if target.is_slow() { SLOW_INPUTS_EACH } else { INPUTS_EACH };
    let failed = (0..inputs).find(|&number| {
        let rng = &mut StdRng::seed_from_u64(number);
        let mut input = seeds.choose(rng).unwrap().clone();
        (0..rng.random_range(1..4)).for_each(|_| mutate(&mut input, rng));
        catch_unwind(|| target.check(&input)).is_err()
    });
    failed.map(|number| format!("{}, mutation {number}", target.name))
}

fn mutate(input: &mut Vec<u8>, rng: &mut StdRng) {
    let mut span = |length: usize| {
        let start = rng.random_range(0..=input.len());
        start..input.len().min(start + length)
    };
    let (byte, word, run, other_run) = (span(1), span(4), span(40), span(40));
    let extreme =
        (u64::MAX >> [0, 0, 1, 1, 32, 36, 56][rng.random_range(0..7)]) - rng.random_range(0..2);
    let (replaced, with) = match rng.random_range(0..8) {
        0 => (byte, vec![rng.random()]),
        1 | 2 => (byte, vec![rng.random_range(0..8)]),
        3 | 4 => (byte, postcard::to_stdvec(&extreme).unwrap()),
        5 => (word, (extreme as u32).to_le_bytes().into()),
        6 => (byte, extreme.to_string().into()),
        _ => (run, input[other_run].to_vec()),
    };
    input.splice(replaced, with);
}
