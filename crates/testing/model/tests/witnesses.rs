//! Reads that keepers confirm: what the rule outlasts, and the two things that it does not.

use model::witnesses::{FRESH, Keepers};
use stateright::{Checker, HasDiscoveries, Model};

const RESTARTS: Keepers =
    Keepers { terms: 2, starts: 2, changes: 1, twins: false, clones: 0, stopped_clocks: false };
const TWINS: Keepers = Keepers { twins: true, ..RESTARTS };

#[test]
fn restarts_and_changes_of_keepers_need_no_clock() {
    let two_terms = Keepers { stopped_clocks: true, changes: 2, ..RESTARTS };
    search(two_terms).assert_properties();
    search(Keepers { terms: 3, starts: 1, changes: 1, ..two_terms }).assert_properties();
}

#[test]
fn twins_and_a_clone_are_harmless_while_clocks_run() {
    search(Keepers { clones: 1, ..TWINS }).assert_properties();
    search(Keepers { terms: 3, starts: 1, changes: 0, ..TWINS }).assert_properties();
}

#[test]
fn a_twin_and_stopped_clocks_together_give_a_stale_read() {
    search(Keepers { starts: 1, stopped_clocks: true, ..TWINS }).assert_any_discovery(FRESH);
}

#[test]
fn two_standbys_that_are_cloned_with_their_memory_give_a_stale_read() {
    search(Keepers { changes: 0, clones: 2, ..TWINS }).assert_any_discovery(FRESH);
}

fn search(keepers: Keepers) -> impl Checker<Keepers> {
    let search = keepers.checker().finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    println!("{} states", search.unique_state_count());
    search
}
