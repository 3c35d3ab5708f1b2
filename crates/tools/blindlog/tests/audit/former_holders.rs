//! Three ways in which stock commands once gave a provider or a machine one share number too many.

use std::fs;

use paxos::Sharing;

use crate::checks::{self, Evidence};
use crate::stage::{KEEPERS, Stage, eventually};
use crate::{new_key, swap_shares_between_providers, text, values};

/// Provider-a has the numbers 4 and 5 now. Its former acceptor-3 still runs, and would take more.
#[test]
fn a_restored_keeper_sends_no_share_to_a_former_holder() {
    let mut stage = Stage::start(Sharing::Ssms, false);
    stage.put(&new_key(), &text(2000));
    stage.kill("keeper-b1");
    let backup = stage.back_up("keeper-b1");
    stage.serve("keeper-b1");
    let former = ["acceptor-3", "acceptor-5"].map(|name| {
        stage.tap(name).ignore_retirement();
        stage.taps.iter().find(|tap| tap.name() == name).unwrap().clone()
    });
    swap_shares_between_providers(&mut stage);

    // At first it can reach the former holders, and nobody who knows better.
    let others = ["acceptor-1", "acceptor-2", "acceptor-4", "acceptor-6", "acceptor-7"];
    KEEPERS.iter().chain(&others).for_each(|name| stage.kill(name));
    let before = former.each_ref().map(|tap| tap.recording());
    stage.serve_from(&backup, "keeper-b1");
    // The first to answer may send it onward, before it has said anything to the other.
    eventually("a former holder to be called", || {
        let mut both = former.iter().zip(&before);
        both.any(|(tap, before)| tap.recording().messages.len() > before.messages.len())
    });
    others.iter().for_each(|name| stage.serve(name));
    (0..3).for_each(|_| stage.put(&new_key(), &text(2000)));
    stage.assert_all_reads_back();

    for (before, after) in before.iter().zip(former.map(|tap| tap.recording())) {
        assert_eq!(after.shares().count(), before.shares().count(), "{}", after.name);
        assert_eq!(after.fragments().count(), before.fragments().count(), "{}", after.name);
    }
    judge(&stage);
}

#[test]
fn no_edit_or_replacement_gives_a_place_a_share_number_too_many() {
    let mut stage = Stage::start(Sharing::Ssms, false);
    stage.put(&new_key(), &text(2000));
    let first = stage.cluster();
    let assert_refused = |outcome: Result<String, String>, reason: &str| {
        let complaint = outcome.unwrap_err();
        assert!(complaint.contains(reason), "{complaint}");
    };

    // The file by itself breaks no rule: each provider has two numbers, as before.
    let mut swapped: toml_edit::DocumentMut = first.text().parse().unwrap();
    for node in swapped["node"].as_array_of_tables_mut().unwrap().iter_mut() {
        match node["name"].as_str().unwrap() {
            "acceptor-3" => node["zone"] = toml_edit::value("provider-b"),
            "acceptor-5" => node["zone"] = toml_edit::value("provider-a"),
            _ => {}
        }
    }
    fs::write(first.path(), swapped.to_string()).unwrap();
    stage.run("plan").unwrap();
    assert_refused(stage.run("apply"), "could read records");
    for name in ["acceptor-3", "acceptor-5"] {
        assert_refused(stage.run(&format!("replace --node {name}")), "could read records");
    }
    fs::write(first.path(), first.text()).unwrap();

    stage.replace("acceptor-3", "provider-a").unwrap();
    stage.await_everyone();
    let former = first.node("acceptor-3").unwrap();
    for place in
        [format!("--machine {}", former.machine()), format!("--address {}", former.address)]
    {
        let outcome = stage.run(&format!("replace --node acceptor-4 {place}"));
        assert_refused(outcome, "has been given share 3");
    }
    stage.put(&new_key(), &text(2000));
    stage.await_everyone();
    judge(&stage);
}

fn judge(stage: &Stage) {
    let evidence = Evidence::gather(stage, String::new());
    for check in [
        checks::only_its_own_share_number,
        checks::no_pair_or_provider_rebuilds,
        checks::no_secret_appears,
        values::only_its_own_fragments,
        values::no_pair_or_provider_has_enough_fragments,
    ] {
        check(&evidence).unwrap();
    }
    assert!(!evidence.pool(&evidence.recordings).is_empty(), "nothing was recorded");
}
