//! `rebalance`, on two shards and a few spare machines.

use std::fs;
use std::net::TcpStream;

use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{Site, assert_refused, eventually, paste};

fn add_node(site: &Site, name: &str, port: u16, rest: &str) {
    let address = format!("127.0.0.1:{}", site.base_port + port);
    let table = format!("name = {name:?}\naddress = {address:?}\nmachine = {name:?}\n{rest}");
    fs::write(site.path("cluster.toml"), format!("{}\n[[node]]\n{table}\n", site.config()))
        .unwrap();
    site.run("apply").unwrap();
    site.run("cert issue").unwrap();
}

fn add_keeper(site: &Site) {
    let client = format!("127.0.0.1:{}", site.base_port + 31);
    add_node(site, "spare", 30, &format!("role = 'keeper'\nzone = 'site-a'\nclient = {client:?}"));
}

fn shards(site: &Site, is_counted: impl Fn(&Value) -> bool) -> usize {
    // If no keeper answers in time, `status` has only the file to go by.
    let mut status = Value::Null;
    eventually("every leader to answer", || {
        status = site.status();
        status["shards"].as_array().unwrap().iter().all(|shard| shard["leader"].is_string())
    });
    status["shards"].as_array().unwrap().iter().filter(|it| is_counted(it)).count()
}

fn moving(site: &Site) -> usize {
    shards(site, |shard| !shard["moving"].is_null())
}

fn held_by(site: &Site, name: &str) -> usize {
    shards(site, |shard| shard["nodes"].as_array().unwrap().iter().any(|it| it["name"] == name))
}

#[test]
fn a_keeper_is_added_alone_while_two_acceptors_are_down() {
    let site = Site::new();
    let _dev = site.dev("--shards 2");
    site.etcdctl("put patient/7 penicillin").unwrap();
    assert_refused(site.run("rebalance --drain keeper-a1"), "Nothing was moved");
    add_keeper(&site);
    site.signal(&["acceptor-1", "acceptor-7"], Signal::KILL);
    let _spare = site.serve("spare");
    site.run("rebalance --drain keeper-a1").unwrap();
    assert_eq!([held_by(&site, "spare"), held_by(&site, "keeper-a1"), moving(&site)], [2, 0, 0]);
    assert_eq!(site.etcdctl("get patient/7").unwrap(), "patient/7\npenicillin\n");
}

#[test]
fn moves_are_limited_can_be_cancelled_and_outlive_the_command() {
    let site = Site::new();
    let _dev = site.dev("--shards 2");
    let tables = || config::Cluster::load(site.path("cluster.toml")).unwrap().shards().to_vec();
    let first = tables();
    add_keeper(&site);
    add_node(&site, "acceptor-7x", 32, "role = 'acceptor'\nzone = 'provider-c'\nshare = 7");

    // Neither newcomer runs yet, so no move can end.
    let begin = |drained: &str, at_once: usize, newcomer: &str| {
        let mut command = site.spawn(&format!("rebalance --drain {drained} --at-once {at_once}"));
        // A shard that is late with the last version begins its move a moment after the other.
        eventually("the moves", || held_by(&site, newcomer) >= at_once);
        assert_refused(site.run("apply"), "another command");
        command.stop(Signal::KILL);
        assert_eq!(moving(&site), at_once);
        assert_eq!(site.status_without(&["spare", "acceptor-7x"])["failures_to_spare"], 2);
    };
    for (drained, at_once, newcomer) in
        [("keeper-a1", 1, "spare"), ("acceptor-7", 2, "acceptor-7x")]
    {
        begin(drained, at_once, newcomer);
        site.run("rebalance --cancel").unwrap();
        assert_eq!((held_by(&site, newcomer), moving(&site), tables()), (0, 0, first.clone()));
    }

    begin("keeper-a1", 1, "spare");
    let _newcomers = ["spare", "acceptor-7x"].map(|name| site.serve(name));
    eventually("the move to end by itself", || moving(&site) == 0);
    assert_eq!(held_by(&site, "spare"), 1);
    site.run("rebalance --drain acceptor-7").unwrap();
    assert_eq!([held_by(&site, "acceptor-7x"), held_by(&site, "acceptor-7")], [2, 0]);

    let retired = site.run("inspect data/acceptor-7").unwrap();
    assert!(retired.contains("no shares"), "{retired}");
}

/// UH8
#[test]
fn a_drained_acceptor_has_no_shares_when_it_may_be_stopped() {
    let site = Site::new();
    let _dev = site.dev("--shards 2");
    site.run("bench --load=200 --value-size=9000 --duration=0s --connections=3").unwrap();
    add_node(&site, "acceptor-7x", 32, "role = 'acceptor'\nzone = 'provider-c'\nshare = 7");
    let _newcomer = site.serve("acceptor-7x");
    let said = site.run("rebalance --drain acceptor-7").unwrap();
    site.signal(&["acceptor-7"], Signal::KILL);
    // Files that wait to be recycled count too.
    let folder = site.path("data/acceptor-7");
    let spares = paste(&format!("find {folder:?} -path '*/shard-*/*.spare' -size +0")).unwrap();
    let left = site.run("inspect data/acceptor-7").unwrap();
    // On a busy machine it may miss its second to answer.
    let is_empty = spares.is_empty() && left.contains("no shares");
    assert!(is_empty || said.contains("has not shown"), "{said}{spares}{left}");
}

/// The file lacks the keeper `spare`, which is committed and away. `edit` is given the file as it was
/// before that keeper was added, and after. Returns all that `words` prints there, once it names it.
fn await_mention_of_a_keeper_that_the_file_lacks(
    words: &str,
    edit: fn(String, String) -> String,
) -> String {
    let site = Site::new();
    let _dev = site.dev("--shards 2");
    let before = site.config();
    add_keeper(&site);
    let (config, mut said) = (site.path("cluster.toml"), String::new());
    fs::write(&config, edit(before, site.config())).unwrap();
    // On a busy machine, a node that misses its second to answer may be named instead.
    eventually("the keeper to be named", || {
        let program = env!("CARGO_BIN_EXE_blindlog");
        said = paste(&format!("'{program}' {words} --config {config:?} 2>&1 || true")).unwrap();
        assert!(!said.contains("No node's disk can yield"), "{said}");
        said.replace("less to spare", "").contains("spare")
    });
    said
}

/// UH1
#[test]
fn erase_waits_for_a_node_that_the_file_lacks() {
    let words = "erase --prefix patient/7/ --yes";
    let removed = |_, after: String| after[..after.rfind("[[node]]").unwrap()].to_owned();
    for edit in [|before, _| before, removed] {
        let said = await_mention_of_a_keeper_that_the_file_lacks(words, edit);
        assert!(said.contains("may still hold what was erased"), "{said}");
    }
}

/// UH3
#[test]
fn audit_asks_a_keeper_that_the_file_lacks() {
    let said = await_mention_of_a_keeper_that_the_file_lacks("audit --verify", |before, _| before);
    assert!(said.contains("calls to spare may be missing"), "{said}");
}

/// UH5
#[test]
fn certificates_are_judged_at_a_node_that_the_file_lacks() {
    for (words, note) in [("cert retire-authorities", "may still use"), ("cert list", "not answer")]
    {
        let said = await_mention_of_a_keeper_that_the_file_lacks(words, |before, _| before);
        assert!(said.contains(note), "{said}");
    }
}

#[test]
fn erase_counts_on_no_drained_node_until_it_has_dropped_its_shards() {
    let site = Site::new();
    let _dev = site.dev("--shards 2");
    site.etcdctl("put patient/7/allergy penicillin").unwrap();
    add_keeper(&site);
    add_node(&site, "acceptor-7x", 32, "role = 'acceptor'\nzone = 'provider-c'\nshare = 7");
    let _newcomers = ["spare", "acceptor-7x"].map(|name| site.serve(name));
    let drained = ["acceptor-7", "keeper-a2"];
    site.signal(&drained, Signal::KILL);
    site.run("rebalance --drain acceptor-7 --drain keeper-a2").unwrap();

    let complaint = site.run("erase --prefix patient/7/ --yes").unwrap_err();
    assert!(drained.iter().all(|name| complaint.contains(name)), "{complaint}");
    let _returned = drained.map(|name| site.serve(name));
    eventually("an all-clear", || site.run("erase --status").is_ok());
    assert!(!site.path("data/keeper-a2/shard-0").exists());
    assert!(site.run("inspect data/acceptor-7").unwrap().contains("no shares"));

    // A node answers `erase` before it opens that port.
    let is_open = |port| TcpStream::connect(("127.0.0.1", site.base_port + port)).is_ok();
    eventually("their monitors to listen", || [21, 29].into_iter().all(is_open));
    // TJ4, TJ6: neither votes, but the keeper passes calls on while it reaches a leader.
    let readiness = |port| crate::monitor::get(&site, port, "/ready").0;
    eventually("only the keeper to be ready", || [21, 29].map(readiness) == [200, 503]);
    site.signal(&["acceptor-1", "acceptor-2", "acceptor-3"], Signal::KILL);
    eventually("the keeper to be unready", || readiness(21) == 503);
}

#[test]
fn moves_that_would_shorten_the_audit_trail_are_asked_about() {
    let site = Site::new();
    let _dev = site.dev("--shards 6");
    add_keeper(&site);
    let client = format!("127.0.0.1:{}", site.base_port + 33);
    add_node(&site, "far", 32, &format!("role = 'keeper'\nzone = 'site-b'\nclient = {client:?}"));
    let name = "name = \"spare\"";
    let limited = site.config().replace(name, &format!("{name}\nquota_bytes = '1GiB'"));
    fs::write(site.path("cluster.toml"), limited).unwrap();
    site.run("apply --yes --timeout 500000000000years").unwrap();
    let _spares = ["spare", "far"].map(|name| site.serve(name));
    site.run("rebalance").unwrap();
    let before = site.config();
    assert_refused(site.run("rebalance --drain far"), "The audit trail beyond");
    assert_eq!(site.config(), before);
}
