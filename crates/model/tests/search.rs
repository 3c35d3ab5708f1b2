//! The sizes that are searched on every run of the tests, and proof that the search can fail.

use model::{Check, Rule, Size, properties};
use stateright::{Checker, Expectation, HasDiscoveries, Model};

/// The smallest cluster that survives both a crash and a lost disk.
const FOUR: Size = Size {
    acceptors: 4,
    threshold: 2,
    prepare_quorum: 3,
    accept_quorum: 3,
    terms: 2,
    writes: 1,
    restores: 1,
    restarts: 0,
    liars: 0,
    trims: 0,
    aided: false,
    cold: false,
};

/// One lost disk does no more harm than a liar. Admission is what lets another follow it.
const IN_TURN: Size = Size { restores: 2, ..FOUR };

const THREADS: usize = 2;

#[test]
fn four_acceptors_and_any_lost_disk() {
    let search = Check::new(FOUR, None).unwrap().checker().threads(THREADS);
    search.finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join().assert_properties();
}

#[test]
fn seven_acceptors_and_no_lost_disk() {
    let seven = Size {
        acceptors: 7,
        threshold: 3,
        prepare_quorum: 5,
        accept_quorum: 5,
        restores: 0,
        ..FOUR
    };
    let search = Check::new(seven, None).unwrap().checker().spawn_dfs().join();
    for property in search.model().properties() {
        if property.expectation == Expectation::Always {
            search.assert_no_discovery(property.name);
        }
    }
}

#[test]
fn without_admission_recovery_misses_a_slot() {
    assert_broken(IN_TURN, Rule::Admission, properties::RECOVERY);
}

#[test]
#[ignore = "two lost disks in turn make this search take minutes"]
fn without_admission_a_read_is_stale() {
    assert_broken(IN_TURN, Rule::Admission, properties::READS);
}

#[test]
fn without_the_second_round_recovery_misses_a_slot() {
    assert_broken(
        Size { acceptors: 3, prepare_quorum: 2, ..IN_TURN },
        Rule::SecondRound,
        properties::RECOVERY,
    );
}

#[test]
fn without_confirmation_a_read_is_stale() {
    assert_broken(FOUR, Rule::ConfirmedReads, properties::READS);
}

#[test]
fn beyond_the_budget_shares_run_out() {
    assert_broken(Size { restores: 2, ..FOUR }, Rule::Budget, properties::SHARES);
}

#[test]
fn beyond_the_budget_recovery_misses_a_slot() {
    assert_broken(Size { restores: 2, ..FOUR }, Rule::Budget, properties::RECOVERY);
}

fn assert_broken(size: Size, without: Rule, property: &'static str) {
    let search = Check::new(size, Some(without)).unwrap().checker();
    let search = search.finish_when(HasDiscoveries::AnyOf([property].into())).spawn_bfs().join();
    search.assert_any_discovery(property);
}
