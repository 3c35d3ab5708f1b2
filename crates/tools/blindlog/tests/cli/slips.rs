//! Mistakes that users make: none may look like a success, or cost history.

use std::process::Command;

use crate::harness::{Site, assert_refused, eventually};
use crate::monitor::total;

#[test]
fn a_request_that_is_not_grpc_fails_and_is_told_why() {
    let site = Site::new();
    let _dev = site.dev("");
    let curl = |flags: &str, url: &str| {
        let mut curl = Command::new("curl");
        curl.current_dir(site.path("pki")).args(["-sS", "-w", "%{http_code}", url]);
        curl.args("--cacert ca.pem --cert client.pem --key client-key.pem".split(' '));
        String::from_utf8(curl.args(flags.split_whitespace()).output().unwrap().stdout).unwrap()
    };
    let (json, method) = (r#"-d {"key":"aw==","value":"dg=="}"#, "/etcdserverpb.KV/Put");
    let mislabelled = format!("{json} -H content-type:application/grpc");
    for (flags, path, cause, code) in [
        (json, "/v3/kv/save", "content type", "415"),
        (json, method, "content type", "415"),
        (&format!("{mislabelled}-web"), method, "content type", "415"),
        (&mislabelled, "/v3/kv/put", "path", "404"),
        (&mislabelled, method, "body", "400"),
        (&mislabelled, "/v3/put", "path", "404"),
        (&format!("{json} -X PUT"), "/v2/keys/k", "method", "405"),
        ("", "/v3/kv/put", "method", "405"),
        ("--head", "/", "", "405"),
        (&format!("{json} --http1.1"), method, "HTTP/2", "505"),
        (&format!("{json} --http1.1 --no-alpn"), "/v3/kv/save", "path", "404"),
    ] {
        let said = curl(flags, &format!("https://127.0.0.1:{}{path}", site.base_port));
        assert!(said.contains(cause) && said.ends_with(code), "{flags} {path}: {said}");
    }
    for (port, cause, code) in [(0, "without TLS", "400"), (20, "only GET", "405")] {
        let said = curl(json, &format!("http://127.0.0.1:{}/", site.base_port + port));
        assert!(said.contains(cause) && said.ends_with(code), "{said}");
    }
    assert_eq!(site.etcdctl("get k").unwrap(), "");
}

#[test]
fn history_is_shown_and_only_a_confirmed_change_shortens_it() {
    let site = Site::new();
    let _dev = site.dev("");
    for value in ["first", "second", "third"] {
        site.etcdctl(&format!("put k {value}")).unwrap();
    }
    let oldest = || site.status()["shards"][0]["history"]["oldest_revision"].as_i64();
    eventually("history to age", || total(&site, "history_seconds") >= 3.0 * 3.0);
    assert!(site.run("status").unwrap().contains("to revision 1 ("));

    let edit = |old: &str, new: &str| {
        std::fs::write(site.path("cluster.toml"), site.config().replace(old, new)).unwrap();
    };
    edit("# history_age = \"7days\"", "history_age = \"6m\"");
    assert_refused(site.run("apply --yes"), "minutes or months");
    edit("\"6m\"", "\"1s\"");
    let shown = site.run("apply --dry-run").unwrap();
    assert!(
        shown.contains("+ tuning.history_age = \"1s\"") && shown.contains("discarded for good")
    );
    for command in [
        "apply",
        "redeal",
        "rebalance",
        "site-key add",
        "replace --node acceptor-7",
        "cert revoke --earlier acceptor-7",
    ] {
        assert_refused(site.run(command), "add --yes");
    }
    assert_eq!((site.status()["configuration_version"].as_u64(), oldest()), (Some(0), Some(1)));
    assert!(site.etcdctl("get k --rev 2").unwrap().contains("first"));

    site.run("apply --yes").unwrap();
    eventually("the sweep", || oldest() == Some(4));
    edit("\"1s\"", "\"6months\"");
    assert!(site.run("apply").unwrap().contains("is in force in every shard."));
    edit("\"6months\"", "\"6months\"\ncache_bytes = \"2GiB\"");
    let restarts = "\n  cache_bytes: keeper-a1, keeper-a2, keeper-b1\n";
    assert!(site.run("apply --dry-run").unwrap().contains(restarts));
    let shown = site.run("apply").unwrap();
    assert!(shown.contains(restarts) && shown.contains("except for those settings"), "{shown}");
    edit("\"ssms\"", "\"shamir\"");
    assert!(site.run("apply --dry-run").is_err());
}

/// TJ5.
#[test]
fn no_edit_locks_its_own_folder_out() {
    let site = Site::new();
    let (_dev, text) = (site.dev(""), site.config());
    let other = "\n[[client]]\nname = \"ops\"\nadmin = true\n";
    let renamed = text.replace("name = \"client\"", "name = \"ops\"");
    for edited in [renamed, text.replace("\nadmin = true", "") + other] {
        std::fs::write(site.path("cluster.toml"), edited).unwrap();
        assert_refused(site.run("apply --yes"), "would lock this folder out");
    }
}

/// TJ3.
#[test]
fn a_keepers_new_host_calls_for_a_new_certificate() {
    let site = Site::new();
    let _dev = site.dev("");
    let moved = site.config().replacen("client = \"127.0.0.1", "client = \"127.0.0.4", 1);
    std::fs::write(site.path("cluster.toml"), moved).unwrap();
    assert!(site.run("apply").unwrap().contains("`blindlog cert issue keeper-a1`"));
    let lacking = || site.run("cert list").unwrap().matches("LACKS A HOST").count();
    assert_eq!(lacking(), 1);
    site.run("cert issue keeper-a1").unwrap();
    assert_eq!(lacking(), 0);
}

/// TJ2, TL10.
#[test]
fn a_higher_inherited_slot_is_refused_and_stops_no_keeper() {
    let site = Site::new();
    let mut dev = site.dev("");
    site.etcdctl("put k v").unwrap();
    for keeper in ["a1", "a2", "b1"] {
        let stored = site.path(&format!("data/keeper-{keeper}/directory"));
        let has_nodes = |bytes: Vec<u8>| String::from_utf8_lossy(&bytes).contains("[[node]]");
        eventually("a stored configuration", || std::fs::read(&stored).is_ok_and(has_nodes));
    }
    let raised = site.config().replacen("\nversion =", "\ninherited_slots = 1000\nversion =", 1);
    std::fs::write(site.path("cluster.toml"), raised).unwrap();
    assert_refused(site.run("apply"), "is fixed");
    dev.stop(rustix::process::Signal::TERM);
    let cluster = config::Cluster::load(site.path("cluster.toml")).unwrap();
    let _nodes = Vec::from_iter(cluster.nodes().iter().map(|it| site.serve(&it.name)));
    eventually("a read", || site.etcdctl("get k").is_ok_and(|it| it == "k\nv\n"));
}
