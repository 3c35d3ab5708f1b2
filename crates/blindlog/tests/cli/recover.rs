use std::fs;

use rustix::process::Signal;

use crate::harness::{Site, assert_refused, eventually};

fn recover(site: &Site, into: &Site, acceptors: &[u8]) -> Result<String, String> {
    let folders: Vec<String> = acceptors.iter().map(|n| format!("data/acceptor-{n}")).collect();
    site.run(&format!("recover --into {} {}", into.path("").display(), folders.join(" ")))
}

pub fn await_trim_and_calm(site: &Site) {
    eventually("a trimmed log that every acceptor holds in full", || {
        let status = site.status();
        let nodes = status["nodes"].as_array().unwrap();
        let Some(leader) = nodes.iter().find(|node| node["state"] == "leader") else {
            return false;
        };
        let mut acceptors = nodes.iter().filter(|node| node["role"] == "acceptor");
        leader["details"]["trim"] != 0
            && acceptors.all(|node| node["details"]["end"] == leader["details"]["committed"])
    });
}

#[test]
fn three_folders_become_a_new_cluster_with_the_same_records_and_revisions() {
    let lost = Site::new();
    let small = "[tuning]\nlog_bytes_floor = \"1MiB\"\nsegment_bytes = \"64KiB\"";
    lost.configure(|text| text.replace("[tuning]", small).replace("\"128MiB\"", "\"64KiB\""));
    let mut dev = lost.dev("");
    lost.etcdctl("put cold untouched").unwrap();
    lost.etcdctl("put gone soon").unwrap();
    lost.run("bench --rate 300 --duration 4s --warm-up 0s --records 30 --connections 6").unwrap();
    lost.etcdctl("del gone").unwrap();
    await_trim_and_calm(&lost);
    let everything = |site: &Site| {
        let answer = site.etcdctl("get --from-key a -w json").unwrap();
        let answer: serde_json::Value = serde_json::from_str(&answer).unwrap();
        (answer["header"]["revision"].clone(), answer["kvs"].clone())
    };
    let before = everything(&lost);
    dev.stop(Signal::TERM);

    let new = lost.successor();
    assert_refused(recover(&lost, &new, &[3, 5]), "it takes 3 acceptors' folders");
    assert_refused(recover(&lost, &new, &[3, 5, 5]), "a second copy of share 5");
    let report = recover(&lost, &new, &[3, 5, 7]).unwrap();
    assert!(report.contains(&format!("Cannot vouch for any write after revision {}", before.0)));
    assert!(!report.contains("MISSING"), "{report}");
    assert_refused(recover(&lost, &new, &[3, 5, 7]), "is not empty");

    let mut dev = new.dev("");
    assert_eq!(everything(&new), before);
    new.etcdctl("put after salvage").unwrap();
    let before = everything(&new);
    dev.stop(Signal::TERM);

    // The new acceptors, too, can do without any keeper's disk.
    for keeper in ["a1", "a2", "b1"] {
        fs::remove_dir_all(new.path(&format!("data/keeper-{keeper}"))).unwrap();
    }
    let _dev = new.dev("");
    assert_eq!(everything(&new), before);
}

#[test]
fn a_folder_that_lags_is_reported_as_a_loss_and_another_makes_it_good() {
    let lost = Site::new();
    let mut dev = lost.dev("");
    lost.etcdctl("put early 1").unwrap();
    eventually("acceptor-7 to hold the write", || {
        let status = lost.status();
        let end = |at: usize| status["nodes"][at]["details"]["end"].as_u64();
        (3..9).all(|other| end(other).is_some() && end(other) <= end(9))
    });
    rustix::process::kill_process(lost.pid("acceptor-7"), Signal::KILL).unwrap();
    rustix::process::kill_process(lost.pid("acceptor-1"), Signal::KILL).unwrap();
    lost.etcdctl("put late 2").unwrap();
    lost.etcdctl("put later 3").unwrap();
    dev.stop(Signal::TERM);

    let report = recover(&lost, &lost.successor(), &[3, 5, 7]).unwrap();
    assert!(report.contains("up to revision 2."), "{report}");
    assert!(report.contains("ACKNOWLEDGED WRITES ARE MISSING"), "{report}");

    let report = recover(&lost, &lost.successor(), &[3, 4, 5, 7]).unwrap();
    assert!(report.contains("up to revision 4."), "{report}");
    assert!(report.contains("Revisions 4 to 4 are intact"), "{report}");
}

#[test]
fn three_providers_folders_bring_back_every_shard_with_or_without_a_site_key() {
    for flags in ["--shards 3", "--shards 3 --site-key"] {
        let lost = Site::new();
        let mut dev = lost.dev(flags);
        // With these two gone, every acknowledged write is at each of the other five.
        for name in ["acceptor-1", "acceptor-2"] {
            rustix::process::kill_process(lost.pid(name), Signal::KILL).unwrap();
        }
        let keys = Vec::from_iter((0..8).map(|patient| format!("patient/{patient}/allergy")));
        keys.iter().for_each(|key| drop(lost.etcdctl(&format!("put {key} nuts")).unwrap()));
        let records = |site: &Site| {
            Vec::from_iter(keys.iter().map(|key| {
                let answer = site.etcdctl(&format!("get {key} -w json")).unwrap();
                answer.parse::<serde_json::Value>().unwrap()["kvs"].take()
            }))
        };
        let before = records(&lost);
        dev.stop(Signal::TERM);

        let new = lost.successor();
        let report = recover(&lost, &new, &[3, 5, 7]).unwrap();
        assert_eq!(report.matches("Salvaged every write").count(), 3, "{report}");
        assert!(!report.contains("MISSING") && !report.contains("No client"), "{report}");
        let mut dev = new.dev("");
        assert_eq!(records(&new), before);
        keys.iter().for_each(|key| drop(new.etcdctl(&format!("put {key} none")).unwrap()));
        dev.stop(Signal::TERM);

        let cluster = config::Cluster::load(lost.path("cluster.toml")).unwrap();
        fs::write(lost.path("cluster.toml"), cluster.text_for(config::Role::Acceptor)).unwrap();
        let report = recover(&lost, &lost.successor(), &[3, 5, 7]).unwrap();
        assert!(report.contains("No client may read anything yet"), "{report}");
    }
}
