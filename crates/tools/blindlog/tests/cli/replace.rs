//! `replace`, with the cluster running.

use std::fs;

use config::Cluster;
use rustix::process::Signal;
use serde_json::json;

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
        if name == "keeper-a1" {
            eventually("the old keeper to end by itself", || is_gone(site.pid(name)));
        }
        replacements.push(site.serve_bundle(name, name));
        site.await_state(name, &["voting", "standby", "leader"]);
    }
    assert_eq!(site.status_without(&[])["leaving"], json!([]));
    assert!(site.config().contains("threshold = 3  # shares that rebuild a record"));
    let bundled = fs::read_to_string(site.path("bundles/keeper-a1/cluster.toml")).unwrap();
    assert_eq!(bundled, site.config(), "a bundle has the latest version");

    // Now nothing can be done without both of the newcomers.
    site.signal(
        &["acceptor-1", "acceptor-2", "acceptor-3", "keeper-a2", "keeper-b1"],
        Signal::KILL,
    );
    site.await_state("keeper-a1", &["leader"]);
    site.etcdctl("put patient/8 none").unwrap();
    assert_eq!(site.etcdctl("get patient/7").unwrap(), "patient/7\npenicillin\n");
}

#[test]
fn the_old_acceptor_votes_until_its_replacement_has_taken_over_or_is_cancelled() {
    let site = Site::new();
    let _dev = site.dev("");
    let acceptor = || Cluster::load(site.path("cluster.toml")).unwrap().node("acceptor-7").cloned();
    let (first, stale) = (acceptor(), site.config());
    assert_refused(site.run("replace --node acceptor-7 --cancel"), "no replacement");
    let address = format!("127.0.0.1:{}", site.base_port + 30);
    let replace = format!("replace --node acceptor-7 --address {address} --machine other");
    (0..2).for_each(|_| drop(site.run(&replace).unwrap()));

    let status = site.status_without(&["acceptor-7"]);
    assert_eq!(status["failures_to_spare"], 2);
    assert_eq!([&status["nodes"][9]["state"], &status["leaving"][0]["state"]], ["down", "voting"]);
    assert_eq!(status["shards"][0]["moving"], json!({ "from": "acceptor-7", "to": "acceptor-7" }));
    site.run("replace --node acceptor-7 --cancel").unwrap();
    assert_eq!(acceptor(), first);
    site.await_state("acceptor-7", &["voting"]);

    site.run(&replace).unwrap();
    assert_eq!(acceptor().unwrap().generation, 3, "no generation is used twice");
    let _replacement = site.serve_bundle("acceptor-7", "new");
    site.await_state("acceptor-7", &["voting"]);
    assert_refused(site.run("replace --node acceptor-7 --cancel"), "no replacement");

    // The old holder has no shares, and would count once with the new one anyway.
    let old = "data/acceptor-7";
    eventually("it to erase", || {
        site.run(&format!("inspect {old}")).unwrap().contains("no shares")
    });
    let recover = format!("recover --into salvaged {old} new/{old} data/acceptor-1");
    assert_refused(site.run(&recover), "not 2");

    fs::write(site.path("cluster.toml"), stale).unwrap();
    assert_refused(site.run("replace --node acceptor-6"), "blindlog fetch");
}

/// By the runbook, and from a file that had missed a change.
#[test]
fn new_keepers_take_over_when_both_sites_are_lost() {
    let site = Site::new();
    let _dev = site.dev("");
    site.etcdctl("put patient/7 penicillin").unwrap();
    let stale = site.config();
    fs::write(site.path("cluster.toml"), format!("{stale}# Edited.\n")).unwrap();
    site.run("apply").unwrap();
    fs::write(site.path("cluster.toml"), stale).unwrap();
    let (keepers, acceptors) =
        (["keeper-a1", "keeper-a2", "keeper-b1"], ["acceptor-1", "acceptor-2"]);
    site.signal(&[&keepers[..], &acceptors].concat(), Signal::KILL);

    for (name, port) in keepers.iter().zip(30..) {
        let address = format!("127.0.0.1:{}", site.base_port + port);
        let words = format!("replace --node {name} --address {address} --old-is-dead --timeout 1s");
        assert!(site.run(&words).unwrap().contains("blindlog apply"));
    }
    let _keepers = keepers.map(|name| site.serve_bundle(name, name));
    assert_refused(site.run("apply"), "blindlog fetch");
    site.run("fetch").unwrap();
    site.run("apply").unwrap();
    let _acceptors = acceptors.map(|name| {
        site.run(&format!("replace --node {name}")).unwrap();
        site.serve_bundle(name, name)
    });
    eventually("full health", || site.status()["failures_to_spare"] == 2);
    assert_eq!(site.etcdctl("get patient/7").unwrap(), "patient/7\npenicillin\n");
}

const KEEPERS: [&str; 3] = ["keeper-a1", "keeper-a2", "keeper-b1"];

#[test]
fn a_keeper_whose_generation_is_in_no_commit_is_shut_out_by_a_replacement_from_another_folder() {
    let site = Site::new();
    let _dev = site.dev("");
    let unaware = site.config();
    site.signal(&KEEPERS, Signal::KILL);
    for name in KEEPERS {
        site.run(&format!("replace --node {name} --old-is-dead --timeout 100ms")).unwrap();
    }
    let [mut running, mut stopped, _third] = KEEPERS.map(|name| site.serve_bundle(name, name));
    eventually("full health", || site.status()["failures_to_spare"] == 2);
    stopped.stop(Signal::TERM);
    // Generations count seconds, and the one that is stopped cannot be asked for its own.
    std::thread::sleep(std::time::Duration::from_secs(1));

    let aware = site.config();
    fs::write(site.path("cluster.toml"), unaware).unwrap();
    for name in &KEEPERS[..2] {
        site.run(&format!("replace --node {name}")).unwrap();
    }
    let generations = |text: &str| {
        let cluster = Cluster::parse(text, "cluster.toml").unwrap();
        KEEPERS.map(|name| cluster.node(name).unwrap().generation)
    };
    let (uncommitted, committed) = (generations(&aware), generations(&site.config()));
    assert!((0..2).all(|at| committed[at] > uncommitted[at]), "{committed:?}, {uncommitted:?}");
    running.stop(Signal::KILL);
    let _successor = site.serve_bundle("keeper-a1", "successor");
    site.await_state("keeper-a1", &["standby", "leader"]);

    // The first folder's last step undoes neither.
    fs::write(site.path("cluster.toml"), aware).unwrap();
    site.run("fetch").unwrap();
    site.status_without(&["keeper-a2"]);
    assert_refused(site.run("replace --node keeper-b1 --cancel"), "runs already");
    site.run("apply").unwrap();
    assert_eq!(generations(&site.config()), [committed[0], committed[1], uncommitted[2]]);
    assert_refused(site.run("replace --node keeper-b1 --cancel"), "is final");
}

#[test]
fn keepers_that_return_before_their_successors_start_can_be_kept() {
    let machines = Site::new();
    let _dev = machines.dev("");
    // The nodes of `dev` would take the new certificates from its folder.
    let (site, mut copy) = (machines.successor(), std::process::Command::new("cp"));
    copy.arg("-r").args(["cluster.toml", "pki"].map(|it| machines.path(it))).arg(site.path(""));
    assert!(copy.status().unwrap().success());
    let before = site.config();
    machines.signal(&KEEPERS, Signal::STOP);
    let address = format!("--address 127.0.0.1:{}", site.base_port + 30);
    for (name, flags) in KEEPERS.into_iter().map(|it| (it, "")).chain([(KEEPERS[0], &*address)]) {
        site.run(&format!("replace --node {name} {flags} --old-is-dead --timeout 100ms")).unwrap();
    }
    machines.signal(&KEEPERS, Signal::CONT);
    eventually("status to find the old keepers", || site.status()["failures_to_spare"] == 2);

    site.run("replace --node keeper-a2 --cancel").unwrap();
    assert!(site.run("fetch").unwrap().contains("replace --node keeper-a1 --cancel"));
    for name in ["keeper-a1", "keeper-b1"] {
        site.run(&format!("replace --node {name} --cancel")).unwrap();
    }
    let nodes = |text: &str| Cluster::parse(text, "cluster.toml").unwrap().nodes().to_vec();
    assert_eq!(nodes(&site.config()), nodes(&before));
    site.run("apply").unwrap();
    eventually("full health", || site.status()["failures_to_spare"] == 2);
}

#[test]
fn a_share_that_left_a_provider_counts_until_its_slots_are_trimmed() {
    let site = Site::new();
    let small = "[tuning]\nwindow_slots = 16\nlog_bytes_floor = \"4MiB\"\nsegment_bytes = \"1MiB\"";
    site.configure(|text| text.replace("[tuning]", small).replace("\"128MiB\"", "\"100KiB\""));
    let _dev = site.dev("");
    assert_refused(site.run("replace --node acceptor-7 --zone provider-a"), "could read records");

    let address = format!("127.0.0.1:{}", site.base_port + 30);
    site.run(&format!("replace --node acceptor-3 --zone provider-c --address {address}")).unwrap();
    let moved = site.config();
    let swap = "replace --node acceptor-5 --zone provider-a";
    assert_refused(site.run(swap), "share 3 (acceptor-3 in provider-a, until version 1)");
    assert_eq!(site.config(), moved);
    let overwrite = || {
        let load = "--mix overwrite=1 --records 10 --connections 3 --rate 500";
        site.run(&format!("bench {load} --warm-up 0s --duration 1s")).unwrap();
    };

    // The old holder is still sent shares, so no trim helps yet.
    let trim = || site.status()["nodes"][0]["details"]["trim"].as_u64();
    let end = site.status()["nodes"][0]["details"]["committed"].as_u64();
    eventually("a trim", || {
        overwrite();
        trim() > end
    });
    assert_refused(site.run(swap), "could read records");

    let _replacement = site.serve_bundle("acceptor-3", "new");
    eventually("overwrites to carry the trim point past the move", || {
        overwrite();
        site.run(swap).is_ok()
    });
}

/// TN2
#[test]
fn the_trail_has_every_read_that_a_replaced_keeper_answered() {
    let site = Site::new();
    let _dev = site.dev("");
    site.etcdctl("put patient/7 penicillin").unwrap();
    let read = || usize::from(site.etcdctl("get patient/7").is_ok());
    let mut answered = (0..20).map(|_| read()).sum::<usize>();
    std::thread::scope(|scope| {
        let replacing = scope.spawn(|| site.run("replace --node keeper-a2").unwrap());
        while !replacing.is_finished() {
            answered += read();
        }
    });
    let trail = site.run("audit").unwrap();
    let recorded = trail.lines().filter(|it| it.contains(r#""method":"Range""#)).count();
    assert!(answered > 10 && recorded >= answered, "the trail has {recorded} of {answered} reads");
}
