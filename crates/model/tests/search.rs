//! The sizes that are searched on every run of the tests, and proof that the search can fail.

use model::{Check, Rule, Size, Walker, properties};
use stateright::{Checker, HasDiscoveries, Model};

/// The smallest cluster that survives both a crash and a liar, or a lost disk.
const FOUR: Size = Size {
    acceptors: 4,
    threshold: 2,
    prepare_quorum: 3,
    accept_quorum: 3,
    liars: 0,
    terms: 2,
    writes: 1,
    restores: 0,
    restarts: 0,
    trims: 0,
    aided: false,
    cold: false,
};
const SEVEN: Size =
    Size { acceptors: 7, threshold: 3, prepare_quorum: 5, accept_quorum: 5, ..FOUR };

const ONE_LIAR: Size = Size { liars: 1, ..FOUR };
const TWO_LIARS: Size = Size { liars: 2, ..SEVEN };
const ONE_LOST_DISK: Size = Size { restores: 1, ..FOUR };
/// One lost disk does no more harm than a liar. Admission is what lets another follow it.
const IN_TURN: Size = Size { restores: 2, ..FOUR };

const THREADS: usize = 2;

#[test]
fn four_acceptors_and_any_lost_disk() {
    assert_holds(ONE_LOST_DISK);
}

#[test]
fn four_acceptors_and_a_liar_over_three_terms() {
    assert_holds(Size { terms: 3, ..ONE_LIAR });
}

#[test]
fn four_acceptors_a_liar_and_a_trim() {
    assert_holds(Size { trims: 1, aided: true, ..ONE_LIAR });
}

#[test]
fn seven_acceptors_and_no_lost_disk() {
    assert_holds(Size { aided: true, ..SEVEN });
}

#[test]
fn seven_acceptors_and_two_liars() {
    assert_holds(TWO_LIARS);
}

#[test]
fn without_admission_recovery_misses_a_slot() {
    assert_broken(ONE_LOST_DISK, Rule::Admission, properties::RECOVERY);
}

#[test]
fn without_admission_a_slot_is_committed_twice() {
    assert_broken_on_a_walk(IN_TURN, Rule::Admission, properties::AGREEMENT);
}

#[test]
fn without_admission_a_read_is_stale() {
    assert_broken_on_a_walk(IN_TURN, Rule::Admission, properties::READS);
}

#[test]
fn with_one_answer_fewer_to_admit_recovery_misses_a_slot() {
    assert_broken(ONE_LOST_DISK, Rule::FullAdmission, properties::RECOVERY);
}

#[test]
fn without_the_second_round_recovery_misses_a_slot() {
    let three = Size { acceptors: 3, prepare_quorum: 2, ..IN_TURN };
    assert_broken(three, Rule::SecondRound, properties::RECOVERY);
}

#[test]
fn without_confirmation_a_read_is_stale() {
    assert_broken(FOUR, Rule::ConfirmedReads, properties::READS);
}

#[test]
fn with_four_confirmations_of_seven_a_read_is_stale() {
    assert_broken(TWO_LIARS, Rule::FullConfirmation, properties::READS);
}

#[test]
fn beyond_the_budget_shares_run_out() {
    assert_broken(IN_TURN, Rule::Budget, properties::SHARES);
}

#[test]
fn beyond_the_budget_recovery_misses_a_slot() {
    assert_broken(IN_TURN, Rule::Budget, properties::RECOVERY);
}

#[test]
fn liars_and_lost_disks_share_one_budget() {
    assert_broken(Size { restores: 1, ..ONE_LIAR }, Rule::Budget, properties::SHARES);
}

#[test]
fn with_a_forged_opening_a_slot_is_committed_twice() {
    assert_broken(ONE_LIAR, Rule::SignedOpenings, properties::AGREEMENT);
}

#[test]
fn with_forged_watermarks_a_keeper_starts_over() {
    assert_broken(ONE_LIAR, Rule::SignedWatermarks, properties::TRIMS);
}

#[test]
fn with_a_forged_ballot_a_leader_gives_way() {
    assert_broken(ONE_LIAR, Rule::SignedBallots, properties::BALLOTS);
}

#[test]
fn with_a_key_for_each_keeper_an_honest_acceptor_is_named() {
    assert_broken(FOUR, Rule::OneKey, properties::FORGERS);
}

#[test]
fn if_an_old_opening_can_win_recovery_misses_a_slot() {
    assert_broken(ONE_LIAR, Rule::LatestOpening, properties::RECOVERY);
}

#[test]
fn with_a_later_terms_commit_point_a_slot_is_committed_twice() {
    assert_broken(Size { terms: 3, ..ONE_LIAR }, Rule::LaterTerms, properties::AGREEMENT);
}

#[test]
fn if_denials_are_believed_a_slot_is_committed_twice() {
    assert_broken(Size { aided: true, ..ONE_LIAR }, Rule::DoubtedDenials, properties::AGREEMENT);
}

#[test]
fn without_the_seal_a_slot_is_committed_twice() {
    assert_broken(ONE_LIAR, Rule::Seal, properties::AGREEMENT);
}

#[test]
fn without_copies_one_crash_or_one_liar_stops_the_log() {
    assert_broken(FOUR, Rule::Copies, properties::COPIES);
    assert_broken(ONE_LIAR, Rule::Copies, properties::COPIES);
}

#[test]
fn if_copies_are_dropped_before_a_term_is_established_the_log_stops() {
    assert_broken(FOUR, Rule::Establishment, properties::COPIES);
}

fn assert_holds(size: Size) {
    let search = Check::new(size, None).unwrap().checker().threads(THREADS);
    search.finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join().assert_properties();
}

fn assert_broken(size: Size, without: Rule, property: &'static str) {
    let search = Check::new(size, Some(without)).unwrap().checker();
    let search = search.finish_when(HasDiscoveries::AnyOf([property].into())).spawn_bfs().join();
    search.assert_any_discovery(property);
}

/// For a run so long that a search would take minutes to reach it.
fn assert_broken_on_a_walk(size: Size, without: Rule, property: &'static str) {
    let walker = Walker::new(Check::new(size, Some(without)).unwrap());
    assert!((0..1_000_000).any(|seed| walker.walk(seed, |name| name == property).is_some()));
}
