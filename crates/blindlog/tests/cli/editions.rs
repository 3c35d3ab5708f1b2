//! Two administrators, each with a copy of `cluster.toml`.

use std::fs;
use std::time::Duration;

use rustix::process::{Signal, kill_process};

use crate::harness::{Site, assert_refused, eventually};

#[test]
fn no_copy_of_the_file_can_undo_another_in_silence() {
    let (site, other) = (Site::new(), Site::new());
    let _dev = site.dev("");
    std::os::unix::fs::symlink(site.path("pki"), other.path("pki")).unwrap();
    let give_other = |text: String| fs::write(other.path("cluster.toml"), text).unwrap();
    let await_edition = |edition: u64| {
        eventually("all keepers to follow", || {
            (0..3).all(|at| site.status()["nodes"][at]["details"]["edition"] == edition)
        });
    };
    let first = site.config();
    site.run("apply").unwrap();
    await_edition(1);

    give_other(first.clone());
    assert_refused(other.run("apply"), "follows edition 1, and this is 0");
    give_other(format!("edition = 1\nedition_id = 0\n{first}"));
    assert_refused(other.run("apply"), "follows another edition 1");
    assert!(other.run("status").unwrap().contains("it follows another edition 1"));

    other.run("fetch").unwrap();
    assert_eq!(other.config(), site.config());
    give_other(other.config() + "\n# Seen by the other.\n");
    let frozen = ["keeper-a1", "keeper-b1"].map(|name| site.pid(name));
    frozen.iter().for_each(|&pid| kill_process(pid, Signal::STOP).unwrap());
    let outcome = other.run("apply");
    frozen.iter().for_each(|&pid| kill_process(pid, Signal::CONT).unwrap());
    assert_refused(outcome, "of 3 keepers answer");

    other.run("apply").unwrap();
    await_edition(2);
    assert!(site.config().contains("Seen by the other"));
}

#[test]
fn raising_the_edition_by_hand_lets_no_table_through() {
    let (site, admin) = (Site::new(), Site::new());
    let _dev = site.dev("--shards 2");
    std::os::unix::fs::symlink(site.path("pki"), admin.path("pki")).unwrap();
    let edited = site.config().replacen("[[shard]]", "[[shard]]\nepoch = 1", 1);
    let edited = edited.replacen(r#"["keeper-a1", "keeper-b1""#, r#"["keeper-b1", "keeper-a1""#, 1);
    fs::write(admin.path("cluster.toml"), format!("edition = 5\n{edited}")).unwrap();
    assert_refused(admin.run("apply"), "only `blindlog rebalance` may change it");
}

#[test]
fn a_name_that_is_used_again_does_not_revive_its_certificate() {
    let (site, admin) = (Site::new(), Site::new());
    let table = |name| format!("\n[[client]]\nname = \"{name}\"\nadmin = true\n");
    site.configure(|text| text + &table("auditor"));
    let _dev = site.dev("");
    std::os::unix::fs::symlink(site.path("pki"), admin.path("pki")).unwrap();
    let apply = |text: String| {
        fs::write(admin.path("cluster.toml"), text).unwrap();
        admin.run("apply").unwrap();
    };
    let ask = || site.etcdctl("--cert=auditor.pem --key=auditor-key.pem endpoint status");
    ask().unwrap();

    apply(site.config().replace(&table("auditor"), ""));
    apply(admin.config() + &table("auditor"));
    eventually("the name to be back", || site.status()["nodes"][0]["details"]["edition"] == 2);
    assert!(ask().is_err());
}

#[test]
fn nothing_is_published_while_the_file_in_force_cannot_be_fetched() {
    let (site, admin) = (Site::new(), Site::new());
    let _dev = site.dev("");
    fs::write(admin.path("cluster.toml"), site.config()).unwrap();
    fs::create_dir(admin.path("pki")).unwrap();
    let copy = |from: &str, to: &str| fs::copy(site.path(from), admin.path(to)).unwrap();
    copy("pki/ca.pem", "pki/ca.pem");
    // A keeper may ask for status and offer an edition, but not fetch one.
    copy("pki/keeper-a1.pem", "pki/client.pem");
    copy("pki/keeper-a1-key.pem", "pki/client-key.pem");

    assert_refused(admin.run("apply"), "cannot get the file in force");
    assert_eq!(admin.config(), site.config());
    assert_eq!(site.status()["nodes"][0]["details"]["edition"], 0);

    let mut rebalance = admin.spawn_into("rebalance", "said");
    let said = || fs::read_to_string(admin.path("said")).unwrap();
    eventually("a complaint", || said().contains("may not act as a client"));
    // Time for several more attempts.
    std::thread::sleep(Duration::from_secs(1));
    assert!(rebalance.is_alive());
    assert_eq!(said().matches("may not act as a client").count(), 1);
}
