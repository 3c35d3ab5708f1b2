use std::fs;
use std::sync::Arc;

use acceptor::Contents;
use rustix::process::{Signal, kill_process};
use segments::RealDisk;

use crate::harness::{Site, assert_refused, eventually};

const KEEPERS: [&str; 3] = ["keeper-a1", "keeper-a2", "keeper-b1"];

fn signal(site: &Site, acceptors: &[u8], signal: Signal) {
    for number in acceptors {
        kill_process(site.pid(&format!("acceptor-{number}")), signal).unwrap();
    }
}

/// Leaves a write that was never acknowledged with acceptors 3 and 4 alone, of the providers'.
fn leave_a_write_in_doubt(site: &Site) {
    eventually("a write to reach only two providers' acceptors", || {
        signal(site, &[5, 6, 7], Signal::CONT);
        eventually("a write", || site.etcdctl("put warm up").is_ok());
        signal(site, &[5, 6, 7], Signal::STOP);
        site.etcdctl("put in doubt --command-timeout 1s").unwrap_err();
        let status = site.status();
        let figure = |node: usize, name: &str| status["nodes"][node]["details"][name].as_u64();
        let committed = (0..3).map(|keeper| figure(keeper, "committed")).max().unwrap();
        figure(5, "end") > committed
            && figure(6, "end") > committed
            && is_secured_and_with_two(site) == Some(true)
    });
    signal(site, &[5, 6, 7], Signal::KILL);
}

/// Recovery drops a slot without doubt unless it was secured, and it is not secured while the
/// leader's backup is the standby at its own site.
fn is_secured_and_with_two(site: &Site) -> Option<bool> {
    let read = |number: u8| {
        let folder = site.path(&format!("data/acceptor-{number}/shard-0"));
        let contents = Contents::read(Arc::new(RealDisk::open_read_only(folder).ok()?)).ok()?;
        Some((contents.hard_state.end, contents.watermarks.unverified().secured.firm_end))
    };
    let lacking = read(5)?.0.max(read(6)?.0).max(read(7)?.0);
    Some([read(3)?, read(4)?].iter().all(|&(end, secured)| end.min(secured) > lacking))
}

#[test]
fn with_both_sites_lost_the_command_that_status_prints_ends_the_wait() {
    let site = Site::new();
    site.configure(|text| text + "\n[[client]]\nname = \"pharmacy\"\n");
    let mut dev = site.dev("");
    let put = |patient| site.etcdctl(&format!("put patient/{patient} saved-{patient}")).unwrap();
    (0..10).for_each(|patient| drop(put(patient)));
    let before = site.etcdctl("get --prefix patient/").unwrap();
    let idle = site.run("declare-lost acceptor-1 acceptor-2").unwrap();
    assert!(idle.starts_with("Nothing was declared"), "{idle}");

    leave_a_write_in_doubt(&site);
    dev.stop(Signal::TERM);
    for name in KEEPERS.iter().chain(&["acceptor-1", "acceptor-2"]) {
        fs::remove_dir_all(site.path(&format!("data/{name}"))).unwrap();
    }
    let _acceptors = Vec::from_iter((3..=7).map(|it| site.serve(&format!("acceptor-{it}"))));
    let _keepers = KEEPERS.map(|name| site.serve(name));
    let mut command = String::new();
    eventually("status to print a command", || {
        let status = site.run("status").unwrap();
        let line = status.lines().find_map(|line| line.trim().strip_prefix("blindlog "));
        line.map(|line| command = line.to_owned()).is_some()
    });
    assert_eq!(command, "declare-lost --config cluster.toml acceptor-1 acceptor-2");
    assert_eq!(site.status()["shards"][0]["command"], format!("blindlog {command}"));

    assert_refused(site.run("declare-lost acceptor-1 acceptor-2 acceptor-3"), "at most 2");
    assert_refused(site.run("declare-lost keeper-a1"), "keeper-a1 is a keeper");
    assert_refused(site.run("declare-lost acceptor-9"), "no node named acceptor-9");
    assert_refused(site.run("declare-lost acceptor-3 acceptor-4"), "acceptor-3 is running");
    assert_refused(site.run("declare-lost acceptor-1 --timeout 2s"), "still waiting");
    only_an_administrator_is_heard(&site);
    site.etcdctl("get patient/0 --command-timeout 2s").unwrap_err();

    let report = site.run(&command).unwrap();
    assert!(report.contains("may be dropped") && report.contains("Shard 0 is serving"), "{report}");
    eventually("a read", || site.etcdctl("get warm").is_ok());
    assert_eq!(site.etcdctl("get --prefix patient/").unwrap(), before);
    put(10);
    assert!(!site.run("status").unwrap().contains("declare-lost"));
}

#[test]
fn nothing_is_declared_beside_a_named_liar() {
    let site = Site::new();
    let mut dev = site.dev("");
    leave_a_write_in_doubt(&site);
    dev.stop(Signal::TERM);
    for name in KEEPERS.iter().chain(&["acceptor-1", "acceptor-2"]) {
        fs::remove_dir_all(site.path(&format!("data/{name}"))).unwrap();
    }
    let cluster = config::Cluster::load(site.path("cluster.toml")).unwrap();
    let entry = serde_json::json!({ "name": "acceptor-5", "offence": "missing-shares" });
    let liars = std::collections::BTreeMap::from([(
        cluster.node("acceptor-5").unwrap().member().id,
        entry,
    )]);
    for keeper in KEEPERS {
        let path = site.path(&format!("data/{keeper}/liars.json"));
        net::pki::write_whole(&path, &serde_json::to_string(&liars).unwrap(), 0o600).unwrap();
    }
    let _acceptors = Vec::from_iter((3..=7).map(|it| site.serve(&format!("acceptor-{it}"))));
    let _keepers = KEEPERS.map(|name| site.serve(name));
    eventually("status to object", || {
        let status = site.run("status").unwrap();
        assert!(!status.contains("blindlog declare-lost"), "{status}");
        status.contains("lies or lost data at acceptor-5")
    });

    assert_refused(site.run("declare-lost acceptor-1 acceptor-2"), "at acceptor-5 already count");
    // One at a time, they do not add up.
    for name in ["acceptor-1", "acceptor-2"] {
        assert_refused(site.run(&format!("declare-lost {name} --timeout 3s")), "still waiting");
    }
}

/// Goes past the command, which would stop at being refused the status.
fn only_an_administrator_is_heard(site: &Site) {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let declare = |folder: &Site, acceptors: &[&str]| {
        let cluster = config::Cluster::load(folder.path("cluster.toml")).unwrap();
        let acceptors = acceptors.iter().map(|&name| name.to_owned()).collect();
        let keeper = cluster.node("keeper-a1").unwrap();
        let outcome = runtime.block_on(keeper_server::admin::declare_lost(
            &cluster,
            keeper,
            paxos::ShardId(0),
            acceptors,
        ));
        outcome.map(|()| String::new()).map_err(|error| error.to_string())
    };
    assert_refused(declare(site, &["acceptor-1", "acceptor-2", "acceptor-3"]), "at most 2");
    assert_refused(declare(site, &["keeper-a2"]), "is not an acceptor");

    let other = site.successor();
    fs::create_dir(other.path("pki")).unwrap();
    for file in ["cluster.toml", "pki/ca.pem"] {
        fs::copy(site.path(file), other.path(file)).unwrap();
    }
    for (holder, refusal) in [
        ("pharmacy", "may not administer"),
        ("keeper-a2", "may not act as a client"),
        ("acceptor-3", ""),
    ] {
        for end in [".pem", "-key.pem"] {
            let to = other.path(&format!("pki/client{end}"));
            fs::copy(site.path(&format!("pki/{holder}{end}")), to).unwrap();
        }
        assert_refused(declare(&other, &["acceptor-1", "acceptor-2"]), refusal);
    }
}
