//! Two administrators, each with a copy of `cluster.toml`, and commands that are cut short.

use std::fs;
use std::sync::Mutex;

use config::Cluster;
use keeper_server::admin;
use membership::{Configuration, Proposal};
use rustix::process::Signal;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::harness::{Site, assert_refused, eventually};

/// Another folder with the same file and certificates.
fn colleague(site: &Site) -> Site {
    let other = site.successor();
    fs::create_dir(other.path("pki")).unwrap();
    for name in ["cluster.toml", "pki/ca.pem", "pki/client.pem", "pki/client-key.pem"] {
        fs::copy(site.path(name), other.path(name)).unwrap();
    }
    other
}

fn write(site: &Site, text: String) {
    fs::write(site.path("cluster.toml"), text).unwrap();
}

#[test]
fn no_copy_of_the_file_can_undo_another_in_silence() {
    let site = Site::new();
    let _dev = site.dev("--shards 2");
    let other = colleague(&site);
    let admins = [&site, &other];
    for round in 0..3 {
        let outcomes = std::thread::scope(|scope| {
            let racing = [0, 1].map(|at| {
                write(admins[at], admins[at].config() + &format!("# Round {round}, by {at}.\n"));
                scope.spawn(move || admins[at].run("apply"))
            });
            racing.map(|it| it.join().unwrap())
        });
        let loser = outcomes.iter().position(Result::is_err).expect("both won");
        outcomes[1 - loser].as_ref().unwrap();
        assert_refused(outcomes[loser].clone(), "blindlog fetch");
        let (winner, loser) = (admins[1 - loser], admins[loser]);
        assert_eq!(loser.status_without(&[])["file"], "behind");
        let lost = loser.config();
        loser.run("fetch").unwrap();
        assert_eq!(loser.config(), winner.config());
        assert_eq!(fs::read_to_string(loser.path("cluster.toml.old")).unwrap(), lost);
    }

    let latest = other.config();
    write(&other, latest.replace("version = 3", "version = 9"));
    assert_refused(other.run("apply"), "made from version 9");
    write(&other, latest + "# Not yet applied.\n");
    assert_eq!(
        [site.status_without(&[])["file"].clone(), other.status_without(&[])["file"].clone()],
        ["current", "edited"]
    );
}

#[test]
fn a_change_needs_a_quorum_and_one_keeper() {
    let site = Site::new();
    let _dev = site.dev("");
    let edited = site.config() + "# Edited.\n";
    write(&site, edited.clone());
    let three = ["acceptor-1", "acceptor-2", "acceptor-3"];
    site.signal(&three, Signal::STOP);
    std::thread::sleep(paxos::witness::LEASE);
    let outcomes = ["apply", "replace --node acceptor-1 --old-is-dead"]
        .map(|words| site.run(&format!("{words} --timeout 1s")));
    site.signal(&three, Signal::CONT);
    let [apply, replace] = outcomes;
    assert_refused(apply, "nothing was changed");
    assert_refused(replace, "declare-lost");
    assert_eq!(site.config(), edited);

    site.signal(&["keeper-a1", "keeper-b1"], Signal::KILL);
    site.run("apply").unwrap();
    assert_eq!(site.status_without(&["keeper-a1", "keeper-b1"])["configuration_version"], 1);
}

#[test]
fn a_command_that_died_before_it_saved_the_file_can_be_run_again() {
    let site = Site::new();
    let _dev = site.dev("");
    let edited = site.config() + "# Edited.\n";
    write(&site, edited.clone());
    site.run("apply").unwrap();
    let saved = site.config();

    write(&site, edited);
    assert_refused(colleague(&site).run("apply"), "blindlog fetch");
    site.run("apply").unwrap();
    assert_eq!(site.config(), saved);
}

#[test]
fn a_name_that_is_used_again_does_not_revive_its_certificate() {
    let site = Site::new();
    let table = |name| format!("\n[[client]]\nname = \"{name}\"\nadmin = true\n");
    site.configure(|text| text + &table("auditor"));
    let _dev = site.dev("");
    let apply = |text: String| {
        write(&site, text);
        site.run("apply").unwrap();
    };
    let ask = || site.etcdctl("--cert=auditor.pem --key=auditor-key.pem endpoint status");
    ask().unwrap();

    apply(site.config().replace(&table("auditor"), ""));
    apply(site.config() + &table("auditor"));
    assert_eq!(site.status_without(&[])["configuration_version"], 2);
    assert!(ask().is_err());
}

/// A backup of the administrator's folder, which has issued nothing that is issued from now on.
fn backup(site: &Site) -> Site {
    let other = colleague(site);
    fs::copy(site.path("pki/ca-key.pem"), other.path("pki/ca-key.pem")).unwrap();
    other
}

#[test]
fn any_folder_revokes_what_another_has_issued_and_issues_what_counts() {
    let site = Site::new();
    let table = "\n[[client]]\nname = \"auditor\"\nadmin = true\n";
    site.configure(|text| text + table);
    let _dev = site.dev("");
    let (other, stale) = (backup(&site), backup(&site));
    let is_served = |from: &Site| {
        let files = ["pki/auditor.pem", "pki/auditor-key.pem"].map(|it| from.path(it));
        let [cert, key] = files.each_ref().map(|it| it.display());
        site.etcdctl(&format!("--cert={cert} --key={key} endpoint status")).is_ok()
    };

    other.run("cert issue auditor").unwrap();
    assert!(is_served(&site) && is_served(&other));
    other.run("cert revoke --earlier auditor").unwrap();
    assert!(!is_served(&site) && is_served(&other));
    assert_refused(site.run("cert revoke auditor"), "blindlog fetch");
    site.run("fetch").unwrap();
    assert_refused(site.run("cert revoke --earlier auditor"), "none to spare");
    site.run("cert revoke auditor").unwrap();
    assert!(!is_served(&other));

    stale.run("cert issue auditor").unwrap();
    assert!(is_served(&stale));
    write(&site, site.config().replace(table, ""));
    site.run("apply").unwrap();
    write(&site, site.config() + table);
    site.run("apply").unwrap();
    assert!(!is_served(&stale));

    assert_refused(site.run("cert revoke client"), "lock this folder out");
    site.run("cert issue client").unwrap();
    site.run("cert revoke --earlier client").unwrap();
    assert_refused(stale.run("fetch"), "has been revoked");
    stale.run("cert issue client").unwrap();
    stale.run("fetch").unwrap();
}

#[test]
fn revoking_earlier_certificates_ends_no_later_one_from_another_folder() {
    let site = Site::new();
    site.configure(|text| text + "\n[[client]]\nname = \"auditor\"\nadmin = true\n");
    let _dev = site.dev("");
    let other = backup(&site);
    let is_served = || {
        let files = ["pki/auditor.pem", "pki/auditor-key.pem"].map(|it| other.path(it));
        let [cert, key] = files.each_ref().map(|it| it.display());
        site.etcdctl(&format!("--cert={cert} --key={key} endpoint status")).is_ok()
    };
    site.run("cert issue auditor").unwrap();
    site.run("cert revoke --earlier auditor").unwrap();

    // No keeper has seen the later one yet.
    other.run("fetch").unwrap();
    other.run("cert issue auditor").unwrap();
    assert!(site.run("cert revoke --earlier auditor").unwrap().contains("are left alone"));
    assert!(is_served());

    site.run("cert issue auditor").unwrap();
    site.run("cert revoke --earlier auditor").unwrap();
    assert!(!is_served());
}

/// TC2
#[test]
fn nothing_is_issued_for_a_node_that_another_folder_has_replaced() {
    let site = Site::new();
    let _dev = site.dev("");
    let stale = backup(&site);
    let address = format!("127.0.0.1:{}", site.base_port + 30);
    site.run(&format!("replace --node acceptor-3 --address {address}")).unwrap();
    // Keepers that are slow to answer are not waited for.
    eventually("a refusal", || {
        stale.run("cert issue acceptor-3").is_err_and(|it| it.contains("has replaced acceptor-3"))
    });
    eventually("a refusal in a folder whose own certificate has expired", || {
        stale.run("cert issue client --valid-for 1s").unwrap();
        std::thread::sleep(std::time::Duration::from_millis(2100));
        stale.run("cert issue --all").is_err_and(|it| it.contains("has replaced acceptor-3"))
    });
    stale.run("cert issue acceptor-4 client").unwrap();
    stale.run("fetch").unwrap();
    stale.run("cert issue acceptor-3").unwrap();
}

/// A revocation from another folder would miss its certificates.
#[test]
fn nothing_is_issued_in_a_series_that_is_not_committed() {
    let site = Site::new();
    site.configure(|text| text + "\n[[client]]\nname = \"auditor\"\n");
    let _dev = site.dev("");
    write(&site, site.config() + "\n[revocations]\nauditor = { below_series = 1 }\n");
    // Keepers that are slow to answer are not waited for.
    eventually("a refusal", || {
        site.run("cert issue auditor").is_err_and(|it| it.contains("is not committed"))
    });
    site.run("apply").unwrap();
    site.run("cert issue auditor").unwrap();
}

#[test]
fn a_keepers_certificate_changes_nothing() {
    let site = Site::new();
    let _dev = site.dev("");
    let other = colleague(&site);
    for (from, to) in [("keeper-a1.pem", "client.pem"), ("keeper-a1-key.pem", "client-key.pem")] {
        fs::copy(site.path("pki").join(from), other.path("pki").join(to)).unwrap();
    }
    write(&other, other.config() + "# Edited.\n");
    for words in ["apply", "fetch --from keeper-a2"] {
        assert_refused(other.run(&format!("{words} --timeout 1s")), "may not");
    }
    assert_eq!(site.status_without(&[])["configuration_version"], 0);
}

/// The keeper is a stand-in: it loses our proposal, and then shows another from the same file.
#[test]
fn after_a_timeout_anothers_change_is_not_taken_for_ours() {
    let site = Site::new();
    drop(site.dev(""));
    let file = Cluster::load(site.path("cluster.toml")).unwrap();
    let latest = Mutex::new(Configuration::first(&file));
    let answer = move |request: Value| {
        let mut latest = latest.lock().unwrap();
        let Ok(ours) = Proposal::deserialize(&request["propose"]) else {
            return json!({ "Ok": *latest });
        };
        let theirs = Proposal { text: ours.text + "# Another's.\n", nonce: !ours.nonce, ..ours };
        *latest = latest.change(&theirs, &Default::default()).unwrap();
        json!({ "Err": admin::Error::Unavailable("timed out".into()) })
    };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let keeper = net::Identity::load(&file, "keeper-a1").unwrap();
    let listener = runtime.block_on(net::listen(&keeper, Value::default)).unwrap();
    listener.serve_requests(move |_, request| std::future::ready(answer(request)));

    let edited = site.config() + "# Ours.\n";
    write(&site, edited.clone());
    assert_refused(site.run("apply --timeout 0s"), "may or may not have been committed");
    assert_eq!(site.config(), edited);
}
