//! What another release wrote is refused, and left as it is. The protocol's version is tested in
//! `net`, and the hard state's, the segments' and the batches' own versions in their crates.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use rustix::process::Signal;

use crate::harness::{Site, assert_refused, eventually};

#[test]
fn a_folder_of_a_later_format_is_refused_and_not_taken_for_damaged() {
    let site = Site::new();
    let mut dev = site.dev("");
    site.etcdctl("put patient/7 penicillin").unwrap();
    dev.stop(Signal::TERM);

    for node in ["keeper-a1", "acceptor-3"] {
        let folder = site.path(&format!("data/{node}"));
        for (path, bytes) in contents(&folder) {
            // As unreadable as a later format may be.
            fs::write(&path, bytes.iter().map(|byte| !byte).collect::<Vec<u8>>()).unwrap();
            let name = path.file_name().unwrap().to_str().unwrap();
            if let Some(rest) = name.strip_prefix("v11.").filter(|_| name.ends_with(".stamp")) {
                fs::rename(&path, folder.join(format!("v99.{rest}"))).unwrap();
            }
        }
        let before = contents(&folder);
        assert_refused(site.run(&format!("serve --node {node}")), "is in data format v99");
        assert!(contents(&folder) == before, "{node} changed its folder");
    }
    let recover = "recover --into new data/acceptor-3 data/acceptor-4 data/acceptor-5";
    assert_refused(site.run(recover), "is in data format v99");

    fs::write(site.path("cluster.toml"), site.config().replace("= \"ssms\"", "= \"shamir\""))
        .unwrap();
    assert_refused(site.run("serve --node keeper-a2"), "was written as ssms");
}

#[test]
fn a_folder_keeps_its_format_until_the_upgrade() {
    let site = Site::new();
    site.configure(|text| text.replace("protocol = 14", "protocol = 13"));
    let all_have = |format: &str| {
        ["keeper-a1", "keeper-b1", "acceptor-3"].into_iter().all(|node| {
            let mut files = fs::read_dir(site.path(&format!("data/{node}"))).unwrap().flatten();
            files.any(|it| it.file_name().to_str().unwrap().starts_with(format))
        })
    };
    site.dev("").stop(Signal::TERM);
    let _dev = site.dev("");
    site.etcdctl("put patient/7 penicillin").unwrap();
    assert!(all_have("v10."));
    site.run("upgrade").unwrap();
    eventually("the new format", || all_have("v11."));
}

/// Data format v4 had no salts, so all its frames would look damaged.
#[test]
fn a_folder_of_an_earlier_format_is_refused_even_if_it_has_lost_its_stamp() {
    let site = Site::new();
    let mut dev = site.dev("");
    site.etcdctl(&format!("put patient/7 {}", "x".repeat(2000))).unwrap();
    dev.stop(Signal::TERM);

    for (node, extension) in [
        ("keeper-a1", "v1.segment"),
        ("keeper-a2", "values"),
        ("acceptor-3", "v1.segment"),
        ("acceptor-4", "values"),
    ] {
        let folder = site.path(&format!("data/{node}"));
        let paths = Vec::from_iter(contents(&folder).into_keys());
        let log = paths.iter().find(|it| it.extension().is_some_and(|it| it == "segment")).unwrap();
        let old = log.with_file_name(format!("0000000000000000-open.0.{extension}"));
        fs::write(old, "without a salt").unwrap();
        let stamp = paths.iter().find(|it| it.extension().is_some_and(|it| it == "stamp")).unwrap();
        let old_stamp = stamp.to_str().unwrap().replace("/v11.", "/v4.");
        let assert_left_alone = |reason| {
            let before = contents(&folder);
            assert_refused(site.run(&format!("serve --node {node}")), reason);
            assert!(contents(&folder) == before, "{node} changed its folder");
        };
        // Its frames would read, and its hard state would not.
        let v5_stamp = old_stamp.replace("/v4.", "/v5.");
        fs::rename(stamp, &v5_stamp).unwrap();
        assert_left_alone("is in data format v5");
        fs::rename(v5_stamp, &old_stamp).unwrap();
        assert_left_alone("is in data format v4");
        fs::remove_file(old_stamp).unwrap();
        assert_left_alone("is not in the format that this version of blindlog reads");
    }
}

/// Data formats v5 to v8 give their files the same names, and a keeper's rows carry no version.
#[test]
fn a_folder_with_data_and_no_stamp_is_refused_until_the_stamp_is_back() {
    let site = Site::new();
    let mut dev = site.dev("");
    site.etcdctl("put patient/7 penicillin").unwrap();
    dev.stop(Signal::TERM);

    for node in ["keeper-a1", "acceptor-3"] {
        let folder = site.path(&format!("data/{node}"));
        let mut paths = contents(&folder).into_keys();
        let stamp = paths.find(|it| it.extension().is_some_and(|it| it == "stamp")).unwrap();
        fs::remove_file(&stamp).unwrap();
        let before = contents(&folder);
        let refusal = site.run(&format!("serve --node {node}")).unwrap_err();
        assert!(refusal.contains("holds data and has no stamp"), "{refusal}");
        assert!(refusal.contains(stamp.file_name().unwrap().to_str().unwrap()), "{refusal}");
        assert!(contents(&folder) == before, "{node} changed its folder");
        fs::write(stamp, "").unwrap();
    }
    let _dev = site.dev("");
    assert!(site.etcdctl("get patient/7").unwrap().contains("penicillin"));
}

#[test]
fn a_folder_of_the_other_role_is_refused_and_left_as_it_is() {
    let site = Site::new();
    let mut dev = site.dev("");
    site.etcdctl("put patient/7 penicillin").unwrap();
    let nodes = ["keeper-a1", "acceptor-3"];
    let [keeper, acceptor] = nodes.map(|node| site.path(&format!("data/{node}")));
    eventually("a directory", || acceptor.join(net::DIRECTORY_FILE).exists());
    dev.stop(Signal::TERM);
    let aside = site.path("data/aside");
    for (from, to) in [(&keeper, &aside), (&acceptor, &keeper), (&aside, &acceptor)] {
        fs::rename(from, to).unwrap();
    }

    for (node, folder) in nodes.into_iter().zip([keeper, acceptor]) {
        for _with_and_without_its_stamp in 0..2 {
            let before = contents(&folder);
            assert_refused(site.run(&format!("serve --node {node}")), "was written in the role of");
            assert!(contents(&folder) == before, "{node} changed its folder");
            let stamps = before.keys().filter(|it| it.extension().is_some_and(|it| it == "stamp"));
            stamps.for_each(|stamp| fs::remove_file(stamp).unwrap());
        }
    }
    let file = config::Cluster::load(site.path("cluster.toml")).unwrap();
    assert!(net::load_view(&file, "keeper-a1").unwrap().directory().is_empty());
}

#[test]
fn a_configuration_of_a_later_format_says_so_before_any_other_complaint() {
    let site = Site::new();
    site.configure(|text| text.replace("format = 3", "format = 4\nnovelty = true"));
    assert_refused(site.run("serve --node keeper-a1"), "has format = 4");
    assert!(!site.path("data").exists());
}

#[test]
fn a_later_protocol_keeps_a_new_node_from_starting() {
    let site = Site::new();
    site.configure(|text| text.replace("protocol = ", "protocol = 9"));
    assert_refused(site.run("serve --node acceptor-3"), "has gone on to protocol 9");
    assert!(!site.path("data").exists());
}

#[test]
fn releases_are_shown_and_only_upgrade_changes_the_protocol() {
    let site = Site::new();
    let _dev = site.dev("");
    eventually("every node's release", || {
        let status = site.status();
        status["nodes"]
            .as_array()
            .unwrap()
            .iter()
            .all(|it| it["release"] == env!("CARGO_PKG_VERSION"))
    });
    assert!(site.run("upgrade").unwrap().contains("has no later one"));
    assert_refused(site.run("upgrade --without acceptor-3 acceptor-4,keeper-a1"), "at most 2");
    assert_refused(site.run("upgrade --without acceptor-33"), "acceptor-33");
    fs::write(site.path("cluster.toml"), site.config().replace("protocol = ", "protocol = 9"))
        .unwrap();
    assert_refused(site.run("apply --yes"), "Only `blindlog upgrade`");
    site.etcdctl("put still serving").unwrap();
}

fn contents(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let each = |path: PathBuf| match fs::read(&path) {
        Ok(bytes) => BTreeMap::from([(path, bytes)]),
        Err(_) => contents(&path),
    };
    paths.flat_map(each).collect()
}
