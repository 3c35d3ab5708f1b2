//! Stale reads in an outage.

use model::stale::Outage;
use stateright::{Checker, HasDiscoveries, Model};

#[test]
fn a_stale_answer_is_as_fresh_as_it_says_and_heeds_what_was_reported() {
    let checker = Outage { slots: 3, ticks: 3 }.checker();
    let search = checker.finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    println!("{} states", search.unique_state_count());
    search.assert_properties();
}
