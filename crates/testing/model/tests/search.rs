//! The sizes that are searched on every run of the tests, and proof that the search can fail.
//! `docs/promises.md` has the commands for the searches that take too long for that.

use model::{Check, Role, Rule, Size, Walker, properties};
use stateright::{Checker, HasDiscoveries, Model};

/// The smallest cluster that survives both a crash and a liar, or a lost disk.
const FOUR: Size = Size {
    acceptors: 4,
    threshold: 2,
    prepare_quorum: 3,
    accept_quorum: 3,
    liars: 0,
    terms: 2,
    lone_terms: 0,
    local_terms: 0,
    unanswered: 0,
    writes: 1,
    restores: 0,
    wipes: 0,
    restarts: 0,
    repairs: 0,
    trims: 0,
    spares: 0,
    steps: 0,
    namings: 0,
    liar_is: Role::Bystander,
    aided: false,
    cold: false,
    patient: false,
    second_life: false,
};
const SEVEN: Size =
    Size { acceptors: 7, threshold: 3, prepare_quorum: 5, accept_quorum: 5, ..FOUR };

const ONE_LIAR: Size = Size { liars: 1, ..FOUR };
const TWO_LIARS: Size = Size { liars: 2, ..SEVEN };
const ONE_LOST_DISK: Size = Size { restores: 1, ..FOUR };
/// One lost disk does no more harm than a liar. Admission is what lets another follow it.
const IN_TURN: Size = Size { restores: 2, ..FOUR };

/// One more than the budget.
const TWO_WIPES: Size = Size { wipes: 2, terms: 3, writes: 2, aided: true, ..FOUR };

const MANY_TRIMS: Size = Size { terms: 3, writes: 2, trims: 2, aided: true, ..FOUR };

/// One leader moves a share, or begins to and turns back. The next is tried from every state.
const MOVE: Size = Size { spares: 1, steps: 3, terms: 1, ..FOUR };
const MOVE_WITH_A_LIAR: Size = Size { liars: 1, ..MOVE };
const MANY_MOVES: Size =
    Size { spares: 2, steps: 8, terms: 4, writes: 2, trims: 1, aided: true, ..FOUR };
const MOVE_OVER_THREE_TERMS: Size = Size { steps: 5, terms: 3, ..MOVE_WITH_A_LIAR };

const THREADS: usize = 2;
const LONG_SEARCH_THREADS: usize = 8;

#[test]
fn four_acceptors_and_any_lost_disk() {
    assert_holds(ONE_LOST_DISK);
}

/// A wiped disk, and a restarted one that never had a share, look like two wiped disks. If a third
/// acceptor is down as well, recovery waits for it. See `journal/bugs/a-wiped-latecomer.md`.
#[test]
fn a_lost_disk_beside_a_restart_can_only_make_recovery_wait() {
    let size = Size { terms: 1, restarts: 1, ..ONE_LOST_DISK };
    let search = |is_the_wait| {
        let check = Check::new(size, None).unwrap();
        check.only(|name| (name == properties::COPIES) == is_the_wait).checker().spawn_dfs().join()
    };
    search(true).assert_any_discovery(properties::COPIES);
    search(false).assert_properties();
}

#[test]
fn four_acceptors_and_a_liar_over_three_terms() {
    assert_holds_with(Size { terms: 3, ..ONE_LIAR }, LONG_SEARCH_THREADS);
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
    assert_holds_with(TWO_LIARS, LONG_SEARCH_THREADS);
    assert_holds(Size { terms: 1, lone_terms: 1, ..TWO_LIARS });
    assert_safe_on_walks(Size { terms: 3, ..TWO_LIARS }, 2000);
}

#[test]
fn a_leader_with_no_standby_a_liar_and_a_trim() {
    assert_holds(Size { lone_terms: 1, trims: 1, aided: true, ..ONE_LIAR });
}

#[test]
fn leaders_with_no_standby_that_propose_only_once_they_are_established() {
    assert_holds(Size { lone_terms: 2, patient: true, ..ONE_LIAR });
}

#[test]
fn torn_writes_and_repairs_under_leaders_with_no_standby() {
    assert_safe_on_walks(Size { terms: 3, writes: 2, restarts: 2, repairs: 2, ..ONE_LIAR }, 5000);
}

#[test]
fn if_a_share_alone_is_a_vote_recovery_misses_a_slot() {
    assert_broken(Size { lone_terms: 1, ..FOUR }, Rule::StoredWatermarks, properties::RECOVERY);
}

#[test]
fn if_every_slot_passes_for_secured_a_leader_and_one_acceptor_stop_the_log() {
    assert_broken(Size { lone_terms: 1, ..FOUR }, Rule::Securing, properties::BACKUPS);
}

#[test]
fn a_fifth_holder_among_seven_acceptors_and_two_liars() {
    assert_holds(Size { terms: 1, lone_terms: 1, unanswered: 2, ..TWO_LIARS });
    assert_safe_on_walks(Size { unanswered: 4, restarts: 1, liars: 1, ..MANY_TRIMS }, 1000);
}

#[test]
fn if_a_fifth_holder_needs_no_share_two_liars_stop_the_log() {
    let size = Size { terms: 1, lone_terms: 1, unanswered: 1, ..TWO_LIARS };
    assert_broken(size, Rule::OwnShare, properties::BACKUPS);
}

#[test]
fn slots_that_only_a_standby_in_the_leaders_zone_has() {
    assert_holds(Size { local_terms: 1, aided: true, ..FOUR });
    assert_holds(Size { terms: 1, local_terms: 1, ..TWO_LIARS });
}

#[test]
fn if_such_a_slot_needs_no_extra_vote_recovery_misses_it() {
    assert_broken(Size { local_terms: 1, ..ONE_LIAR }, Rule::ExtraVote, properties::RECOVERY);
}

#[test]
fn if_such_a_slot_passes_for_firmly_secured_the_loss_of_that_zone_stops_the_log() {
    assert_broken(Size { local_terms: 1, ..FOUR }, Rule::Zones, properties::ZONES);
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
    assert_broken_on_a_walk(Size { restores: 4, ..FOUR }, Rule::Admission, properties::READS);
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
fn without_the_second_round_a_slot_is_committed_twice() {
    let three = Size { acceptors: 3, prepare_quorum: 2, ..IN_TURN };
    assert_broken_in_depth(three, Rule::SecondRound, properties::AGREEMENT);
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
fn beyond_the_budget_no_wipes_make_recovery_miss_a_slot() {
    let walker = Walker::new(Check::new(TWO_WIPES, None).unwrap());
    assert_eq!((0..1500).find_map(|seed| walker.walk(seed)), None);
}

#[test]
fn if_a_half_refilled_disk_passes_for_an_old_one_recovery_misses_a_slot() {
    assert_broken_on_a_walk(TWO_WIPES, Rule::RememberedRefills, properties::RECOVERY);
}

#[test]
fn if_an_acceptor_votes_before_it_is_named_recovery_misses_a_slot() {
    assert_broken_on_a_walk(TWO_WIPES, Rule::NamedVoters, properties::RECOVERY);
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
fn a_liar_remembers_an_earlier_life() {
    assert_holds(Size { second_life: true, ..ONE_LIAR });
    assert_holds(Size { second_life: true, terms: 1, ..TWO_LIARS });
    assert_safe_on_walks(Size { second_life: true, terms: 3, trims: 1, ..TWO_LIARS }, 1000);
    assert_safe_on_walks(Size { second_life: true, liars: 1, ..MANY_MOVES }, 300);
}

#[test]
fn if_an_earlier_life_passes_for_the_present_recovery_misses_a_slot() {
    assert_broken(Size { second_life: true, ..ONE_LIAR }, Rule::Lives, properties::RECOVERY);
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

#[test]
fn a_move() {
    assert_holds(MOVE);
}

#[test]
fn a_move_while_a_bystander_lies() {
    assert_holds(MOVE_WITH_A_LIAR);
}

#[test]
fn a_move_from_a_liar() {
    assert_holds(Size { liar_is: Role::Leaver, ..MOVE_WITH_A_LIAR });
}

#[test]
fn a_move_to_a_liar() {
    assert_holds(Size { liar_is: Role::Newcomer, ..MOVE_WITH_A_LIAR });
}

#[test]
fn moves_under_overlapping_leaders() {
    for size in [Size { liars: 1, ..MANY_MOVES }, Size { restores: 3, restarts: 1, ..MANY_MOVES }] {
        assert_safe_on_walks(size, 500);
    }
}

#[test]
fn without_the_joint_step_a_slot_is_missed_or_committed_twice() {
    assert_broken_in_depth(MOVE_WITH_A_LIAR, Rule::JointStep, properties::RECOVERY);
    assert_broken_on_a_walk(MOVE_OVER_THREE_TERMS, Rule::JointStep, properties::AGREEMENT);
}

#[test]
fn if_a_new_leader_steps_at_once_the_membership_forks() {
    assert_broken_on_a_walk(MOVE_OVER_THREE_TERMS, Rule::EstablishedTerm, properties::ONE_LINE);
}

#[test]
fn if_votes_under_the_last_step_count_recovery_misses_a_slot() {
    assert_broken_in_depth(MOVE_WITH_A_LIAR, Rule::CurrentOpening, properties::RECOVERY);
}

#[test]
fn a_candidate_that_keeps_its_membership_breaks_every_promise() {
    use properties::{AGREEMENT, DEPARTED, ONE_LINE, READS};
    for property in [AGREEMENT, READS, ONE_LINE, DEPARTED] {
        assert_broken_on_a_walk(MOVE_OVER_THREE_TERMS, Rule::LaterMembership, property);
    }
}

#[test]
fn if_a_retired_acceptor_forgets_recovery_misses_a_slot() {
    assert_broken_in_depth(MOVE_WITH_A_LIAR, Rule::RetiredMemory, properties::RECOVERY);
}

#[test]
fn a_candidate_fences_the_witnesses_in_use_despite_liars_old_disks_and_moves() {
    let check = Check::new(Size { namings: 1, ..ONE_LIAR }, None).unwrap();
    let check = check.only(|name| !properties::OF_OUTLOOK.contains(&name));
    check.checker().threads(THREADS).spawn_dfs().join().assert_properties();
    for size in [MOVE_OVER_THREE_TERMS, Size { restores: 3, ..MANY_MOVES }, TWO_LIARS] {
        assert_safe_on_walks(Size { namings: 3, ..size }, 500);
    }
}

#[test]
fn if_witnesses_are_used_before_their_opening_is_established_a_candidate_misses_them() {
    assert_broken(Size { namings: 1, ..ONE_LIAR }, Rule::EstablishedWitnesses, properties::FENCES);
}

#[test]
fn trims_under_overlapping_leaders() {
    for size in [Size { liars: 1, ..MANY_TRIMS }, Size { restores: 3, restarts: 1, ..MANY_TRIMS }] {
        assert_safe_on_walks(size, 2000);
    }
}

#[test]
fn if_an_acceptor_votes_past_a_gap_a_value_loses_its_quorum() {
    assert_broken_on_a_walk(Size { restores: 1, ..MANY_TRIMS }, Rule::Gaps, properties::VALUES);
    assert_broken_on_a_walk(MANY_MOVES, Rule::Gaps, properties::VALUES);
}

#[test]
fn if_fragments_outlast_a_skip_one_of_a_dealing_that_lost_passes_for_the_value() {
    assert_broken_on_a_walk(MANY_TRIMS, Rule::DroppedFragments, properties::FRAGMENTS);
}

fn assert_holds(size: Size) {
    assert_holds_with(size, THREADS);
}

fn assert_holds_with(size: Size, threads: usize) {
    let search = Check::new(size, None).unwrap().checker().threads(threads);
    search.finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join().assert_properties();
}

/// Tries no successor from each state, and so checks no progress.
fn assert_safe_on_walks(size: Size, walks: u64) {
    let check = Check::new(size, None).unwrap();
    let walker = Walker::new(check.only(|name| !properties::OF_OUTLOOK.contains(&name)));
    assert_eq!((0..walks).find_map(|seed| walker.walk(seed)), None);
}

fn assert_broken(size: Size, without: Rule, property: &'static str) {
    let search = Check::new(size, Some(without)).unwrap().only(|name| name == property).checker();
    let search = search.finish_when(HasDiscoveries::AnyOf([property].into())).spawn_bfs().join();
    search.assert_any_discovery(property);
}

/// For a run that is too long to reach breadth first. With one thread, the order is always the same.
fn assert_broken_in_depth(size: Size, without: Rule, property: &'static str) {
    let check = Check::new(size, Some(without)).unwrap().only(|name| name == property);
    check.checker().spawn_dfs().join().assert_any_discovery(property);
}

/// For a run so long that a search would take minutes to reach it.
fn assert_broken_on_a_walk(size: Size, without: Rule, property: &'static str) {
    let walker =
        Walker::new(Check::new(size, Some(without)).unwrap().only(|name| name == property));
    assert!((0..1_000_000).any(|seed| walker.walk(seed).is_some()));
}
