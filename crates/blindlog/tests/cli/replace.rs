//! `replace`, with the cluster running.

use std::fs;

use rustix::process::{Signal, kill_process};

use crate::harness::{Site, assert_refused, eventually, is_gone};

#[test]
fn replacements_take_over_and_hold_the_records() {
    let site = Site::new();
    let _dev = site.dev("");
    site.etcdctl("put patient/7 penicillin").unwrap();

    let mut replacements = Vec::new();
    for (name, port) in [("acceptor-3", 30), ("keeper-a1", 31)] {
        let address = format!("127.0.0.1:{}", site.base_port + port);
        site.run(&format!("replace --node {name} --address {address}")).unwrap();
        eventually("the old process to end by itself", || is_gone(site.pid(name)));
        fs::remove_dir_all(site.path(&format!("data/{name}"))).unwrap();
        replacements.push(site.serve(name));
        site.await_state(name, &["voting", "standby", "leader"]);
    }
    assert!(site.config().contains("threshold = 3  # shares that rebuild a record"));
    let bundled = fs::read_to_string(site.path("bundles/keeper-a1/cluster.toml")).unwrap();
    assert_eq!(bundled, site.config(), "a bundle has the latest edition");

    // Now nothing can be done without both of the newcomers.
    for name in ["acceptor-1", "acceptor-2", "keeper-a2", "keeper-b1"] {
        kill_process(site.pid(name), Signal::KILL).unwrap();
    }
    site.await_state("keeper-a1", &["leader"]);
    site.etcdctl("put patient/8 none").unwrap();
    assert_eq!(site.etcdctl("get patient/7").unwrap(), "patient/7\npenicillin\n");
}

#[test]
fn no_certificate_is_issued_while_a_keeper_might_still_trust_the_old_one() {
    let site = Site::new();
    let _dev = site.dev("");
    let stale = site.config();
    kill_process(site.pid("keeper-b1"), Signal::STOP).unwrap();
    assert_refused(site.run("replace --node acceptor-7 --timeout 1s"), "keeper-b1 did not confirm");
    assert_refused(site.run("serve --node acceptor-7"), "admits only generation 1");

    kill_process(site.pid("keeper-b1"), Signal::CONT).unwrap();
    site.run("replace --node acceptor-7").unwrap();
    eventually("the old process to end", || is_gone(site.pid("acceptor-7")));
    let _replacement = site.serve("acceptor-7");
    site.await_state("acceptor-7", &["voting"]);

    site.configure(|_| stale);
    assert_refused(site.run("replace --node acceptor-6"), "start from its copy");
}

#[test]
fn a_share_that_left_a_provider_counts_until_its_slots_are_trimmed() {
    let site = Site::new();
    let small = "[tuning]\nwindow_slots = 16\nlog_bytes_floor = \"4MiB\"\nsegment_bytes = \"1MiB\"";
    site.configure(|text| text.replace("[tuning]", small).replace("\"128MiB\"", "\"100KiB\""));
    let _dev = site.dev("");
    assert_refused(site.run("replace --node acceptor-7 --zone provider-a"), "could read records");

    site.run("replace --node acceptor-3 --zone provider-c").unwrap();
    let moved = site.config();
    let swap = "replace --node acceptor-5 --zone provider-a";
    assert_refused(site.run(swap), "share 3 (formerly in provider-a)");
    assert_eq!(site.config(), moved);

    eventually("overwrites to carry the trim point past the move", || {
        let load = "--mix overwrite=1 --records 10 --connections 3 --rate 500";
        site.run(&format!("bench {load} --warm-up 0s --duration 1s")).unwrap();
        site.run(swap).is_ok()
    });
    assert!(site.config().contains("\nformer_shares = [5]"));
    assert!(!site.config().contains("\nformer_shares = [3]"));
}

#[test]
fn a_former_share_counts_while_a_silent_keeper_may_still_hold_its_slots() {
    let site = Site::new();
    let former = "name = \"provider-c\"\nformer_shares = [3]\nformer_until = 0";
    site.configure(|text| text.replace("name = \"provider-c\"", former));
    let _dev = site.dev("");
    let swap = "replace --node acceptor-5 --zone provider-c --old-is-dead";

    kill_process(site.pid("keeper-b1"), Signal::STOP).unwrap();
    eventually("a leader", || site.status()["serving"] == true);
    assert_refused(site.run(swap), "share 3 (formerly in provider-c)");
    kill_process(site.pid("keeper-b1"), Signal::CONT).unwrap();
    eventually("the move to be allowed", || site.run(swap).is_ok());
}
