//! The secrecy audit. Real processes live through everything that makes a keeper send shares,
//! while each cloud provider records all that reaches its acceptors. Needs `etcdctl`.
//!
//! `tap` records, `checks` judges the record, and `leaks` shows that each check can fail.
//! `values` does both for fragments, `spreading` for those that standbys send, and
//! `releases` for what is told of their deaths.
//! `pool` does the same for several shards whose members move, and `former_holders` tries to
//! have a provider or a machine sent one share number too many.

mod checks;
mod former_holders;
mod intruder;
mod leaks;
mod pool;
mod releases;
mod spreading;
mod stage;
mod tap;
mod tls;
mod values;

use std::fs;

use paxos::{Request, Sharing};
use rand::RngExt;

use checks::Evidence;
use stage::{KEEPERS, Stage, eventually};

/// A record of this size stays in its header. Those of 2000 bytes and more become values.
const SMALL_BYTES: usize = 1000;

#[test]
fn providers_learn_nothing_under_ssms() {
    audit(Stage::start(Sharing::Ssms, false));
}

#[test]
fn providers_learn_nothing_under_shamir() {
    audit(Stage::start(Sharing::Shamir, false));
}

#[test]
fn providers_learn_nothing_even_all_together_under_a_site_key() {
    let evidence = audit(Stage::start(Sharing::Ssms, true));
    checks::all_shares_together_reveal_nothing(&evidence).unwrap();
    leaks::each_of_a_site_key_is_caught(&evidence);
}

#[test]
fn a_forger_is_named_and_is_no_spare_until_it_is_replaced() {
    let mut stage = Stage::start(Sharing::Ssms, false);
    stage.tap("acceptor-7").forge_shares();
    stage.put(&new_key(), &text(2000));
    let says = |stage: &Stage, words| stage.run("status").unwrap().contains(words);
    eventually("a challenge to catch it", || says(&stage, "it returned a forged share"));
    eventually("one to spare", || says(&stage, "1 acceptor and 2 keepers to spare). acceptor-7"));

    stage.replace("acceptor-7", "provider-c").unwrap();
    eventually("two to spare", || says(&stage, "it can take 2 more failures"));
    assert!(!says(&stage, "forged"));
}

fn audit(mut stage: Stage) -> Evidence {
    let charter = stage.cluster().charter();
    let twin = text(3000);
    for _ in 0..2 {
        stage.put("patient/saved-twice", &twin);
    }
    let small_twin = text(SMALL_BYTES);
    for _ in 0..2 {
        stage.put("patient/small-and-saved-twice", &small_twin);
    }
    stage.erase_beside(&new_key(), &text(2000));
    stage.run("audit --verify").unwrap();
    fail_over_while_writing(&mut stage);
    catch_up_from_behind_the_trim_point(&mut stage);
    repair_rot(&mut stage);
    swap_shares_between_providers(&mut stage);
    rebuild_past_a_forger(&mut stage);
    // Every keeper has been wiped, so these names came back from the shares.
    assert!(stage.run("audit").unwrap().contains("patient/saved-twice"));
    intruder::try_every_door(&stage);

    let evidence = Evidence::gather(&stage, twin);
    drop(stage);
    println!("{charter}: {evidence}");
    checks::ALL.iter().chain(&values::CHECKS).for_each(|check| check(&evidence).unwrap());
    leaks::each_is_caught(&evidence);
    checks::the_same_record_gives_unrelated_shares(&Evidence {
        twin: small_twin,
        ..evidence.clone()
    })
    .unwrap();
    evidence
}

fn fail_over_while_writing(stage: &mut Stage) {
    let leader = stage.leader().0;
    std::thread::scope(|scope| {
        let before = stage.saved_count();
        scope.spawn(|| (0..6).for_each(|_| stage.put(&new_key(), &text(2000))));
        eventually("writes to flow", || stage.saved_count() >= before + 2);
        stage.kill(leader);
    });
    stage.serve(leader);
}

fn catch_up_from_behind_the_trim_point(stage: &mut Stage) {
    stage.kill("acceptor-6");
    stage.put(&new_key(), &text(2000));
    let left_at = stage.leader().1.committed;
    churn_until(stage, "the trim point to pass acceptor-6", |stage| {
        stage.leader().1.trim > left_at + 4
    });
    stage.serve("acceptor-6");
    stage.await_everyone();
    let jumps = |request| matches!(request, Request::Accept(_, it) if it.first == it.watermarks.unverified().trim && it.first > left_at);
    assert!(stage.tap("acceptor-6").recording().requests().any(jumps));
    assert!(stage.tap("acceptor-6").recording().fragments().any(|it| it.with.is_none()));
}

/// Cleaning may trim the rotten share before the scrub gets to it, so each try spoils a new one.
fn repair_rot(stage: &mut Stage) {
    eventually("a repair", || {
        stage.put(&new_key(), &text(SMALL_BYTES));
        let recording = stage.tap("acceptor-4").recording();
        let body = recording.shares().filter(|it| it.body.len() > 300).last().unwrap().body;
        stage.flip_bit("acceptor-4", &body[200..232]);
        recording.requests().any(|request| matches!(request, Request::Repair(..)))
    });

    // The second value still lives, and its slot has been trimmed.
    let sent = || Vec::from_iter(stage.tap("acceptor-4").recording().fragments());
    let oldest = sent().remove(1).fragment;
    let copies = || sent().iter().filter(|it| it.fragment == oldest).count();
    let before = copies();
    eventually("a fragment's repair", || {
        stage.flip_bit("acceptor-4", &oldest.body[200..232]);
        copies() > before
    });
}

/// Provider-a ends up having seen the numbers 3, 4 and 5, though never all of one dealing or value.
fn swap_shares_between_providers(stage: &mut Stage) {
    stage.replace("acceptor-3", "provider-c").unwrap();
    stage.await_everyone();
    let moved_at = stage.leader().1.committed;
    churn_until(stage, "provider-a's former shares to be trimmed", |stage| {
        stage.leader().1.trim > moved_at
    });
    // It has kept fragments of values that still live.
    let complaint = stage.replace("acceptor-5", "provider-a").unwrap_err();
    assert!(complaint.contains("until version"), "{complaint}");
    stage.run("redeal").unwrap();
    stage.replace("acceptor-5", "provider-a").unwrap();
    stage.await_everyone();
}

/// Only two honest acceptors may answer at first, so the forgeries are certain to be tried.
fn rebuild_past_a_forger(stage: &mut Stage) {
    for name in KEEPERS.into_iter().chain(["acceptor-1", "acceptor-2"]) {
        stage.kill(name);
    }
    stage.tap("acceptor-7").forge_shares();
    let slow = ["acceptor-3", "acceptor-4"].map(|name| stage.tap(name).hold_back_shares());
    for name in KEEPERS {
        fs::remove_dir_all(stage.cluster().data_dir(name)).unwrap();
        stage.serve(name);
    }
    let logs = |stage: &Stage| KEEPERS.map(|name| stage.log(name)).concat();
    eventually("a forged share to be tried", || logs(stage).contains("do not rebuild"));
    drop(slow);

    stage.assert_all_reads_back();
    let logs = logs(stage);
    let accusations: Vec<_> = logs.lines().filter(|line| line.contains("a forged share")).collect();
    assert!(!accusations.is_empty() && accusations.iter().all(|line| line.contains("acceptor=7")));
    let status = stage.run("status").unwrap();
    let accused: Vec<_> = status.lines().filter(|line| line.contains("forged")).collect();
    assert!(accused.len() == 1 && accused[0].contains("acceptor-7"), "{status}");

    stage.serve("acceptor-1");
    stage.serve("acceptor-2");
    stage.await_everyone();
}

fn churn_until(stage: &mut Stage, what: &str, mut is_done: impl FnMut(&mut Stage) -> bool) {
    // Only headers move the trim point, and a key lies in a header.
    let key = format!("patient/{}", text(8000));
    eventually(what, || {
        let done = is_done(stage);
        (0..if done { 0 } else { 3 }).for_each(|_| stage.put(&key, &text(24_000)));
        done
    });
}

fn new_key() -> String {
    format!("patient/{}", text(24))
}

fn text(length: usize) -> String {
    rand::rng().sample_iter(rand::distr::Alphanumeric).take(length).map(char::from).collect()
}
