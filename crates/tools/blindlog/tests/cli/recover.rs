use std::collections::HashSet;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Arc;

use etcd_proto::request_op::Request::RequestPut;
use etcd_proto::{PutRequest, RequestOp, TxnRequest};
use paxos::{Address, Fragment};
use rustix::process::Signal;
use segments::RealDisk;

use crate::harness::{Site, assert_refused, eventually};

fn recover(site: &Site, into: &Site, acceptors: &[u8]) -> Result<String, String> {
    recover_with(site, into, acceptors, "")
}

fn recover_with(site: &Site, into: &Site, acceptors: &[u8], flags: &str) -> Result<String, String> {
    let folders: Vec<String> = acceptors.iter().map(|n| format!("data/acceptor-{n}")).collect();
    site.run(&format!("recover {flags} --into {} {}", into.path("").display(), folders.join(" ")))
}

/// Large enough to be a value of its own.
pub fn large(word: &str) -> String {
    word.repeat(1000)
}

/// All that an acceptor's folder of one shard holds.
pub fn fragments_in(folder: &Path) -> Vec<Fragment> {
    let disk = Arc::new(RealDisk::open_read_only(folder).unwrap());
    let (seat, _) = acceptor::read_hard_state(&*disk).unwrap();
    let values = acceptor::read_fragments(disk, seat).unwrap();
    let all = values.read(Address::default()..Address::END, |_| true, usize::MAX).unwrap();
    all.values.into_iter().map(|(address, body)| Fragment::new(address, body)).collect()
}

fn fragments_of(site: &Site, acceptor: u8) -> Vec<Fragment> {
    fragments_in(&site.path(&format!("data/acceptor-{acceptor}/shard-0")))
}

/// Flips a bit in acceptor-7's fragment of its `nth` value.
fn rot_fragment(site: &Site, nth: usize) {
    let body = fragments_of(site, 7).remove(nth).body;
    for entry in fs::read_dir(site.path("data/acceptor-7/shard-0")).unwrap() {
        let path = entry.unwrap().path();
        let mut bytes = fs::read(&path).unwrap();
        if let Some(at) = memchr::memmem::find(&bytes, &body) {
            bytes[at] ^= 1;
            fs::write(path, bytes).unwrap();
        }
    }
}

/// Makes a put that is the log's last slot for some seconds. The audit trail could otherwise follow it,
/// with the mark of a keeper's first call or with a page of earlier calls.
pub fn put_last(site: &Site, key: &str, value: &str) {
    site.etcdctl("endpoint health").unwrap();
    site.flush_trail();
    site.etcdctl(&format!("put {key} {value}")).unwrap();
}

pub fn await_trim_and_calm(site: &Site) {
    eventually("a trimmed log that every acceptor holds in full", || {
        site.flush_trail();
        let status = site.status();
        let nodes = status["nodes"].as_array().unwrap();
        let Some(leader) = nodes.iter().find(|node| node["state"] == "leader") else {
            return false;
        };
        if leader["details"]["trim"] == 0 {
            // A busy machine may have saved too little for a trim, and an idle log needs none.
            site.run("bench --rate 300 --duration 1s --warm-up 0s --records 30 --connections 6")
                .ok();
            return false;
        }
        let mut acceptors = nodes.iter().filter(|node| node["role"] == "acceptor");
        acceptors.all(|node| node["details"]["end"] == leader["details"]["committed"])
    });
}

#[test]
fn three_folders_become_a_new_cluster_with_the_same_records_and_revisions() {
    ["ssms", "shamir"].into_iter().for_each(salvage_a_trimmed_log);
}

fn salvage_a_trimmed_log(sharing: &str) {
    let lost = Site::new();
    let small = "[tuning]\nlog_bytes_floor = \"1MiB\"\nsegment_bytes = \"64KiB\"";
    lost.configure(|text| {
        let text = text.replace("sharing = \"ssms\"", &format!("sharing = {sharing:?}"));
        text.replace("[tuning]", small).replace("\"128MiB\"", "\"64KiB\"")
    });
    assert!(lost.config().contains(&format!("sharing = {sharing:?}")));
    let mut dev = lost.dev("");
    lost.etcdctl(&format!("put cold-value {}", large("cold"))).unwrap();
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
    fs::set_permissions(new.path(""), fs::Permissions::from_mode(0o755)).unwrap();
    let report = recover(&lost, &new, &[3, 5, 7]).unwrap();
    assert_eq!(fs::metadata(new.path("")).unwrap().permissions().mode() & 0o777, 0o700);
    assert!(report.contains(&format!("Cannot vouch for any write after revision {}", before.0)));
    assert!(!report.contains("MISSING"), "{report}");
    assert_refused(recover(&lost, &new, &[3, 5, 7]), "is not empty");

    let mut dev = new.dev("");
    let (after, lost_revision) = (everything(&new), before.0.as_i64().unwrap() + 1_000_000_000);
    assert_eq!(after.1, before.1);
    assert_refused(new.etcdctl(&format!("get cold --rev {lost_revision}")), "compacted");
    assert!(new.etcdctl(&format!("get cold --rev {}", before.0)).unwrap().contains("untouched"));
    assert_refused(new.etcdctl(&format!("watch cold --rev {lost_revision}")), "compacted");
    new.etcdctl("put after salvage").unwrap();
    let before = everything(&new);
    dev.stop(Signal::TERM);

    let words = |site: &Site| -> HashSet<Vec<u8>> {
        let fragments = (1..=7).flat_map(|acceptor| fragments_of(site, acceptor));
        fragments.map(|fragment| fragment.body[..16].to_vec()).collect()
    };
    let (old_words, new_words) = (words(&lost), words(&new));
    assert!(new_words.len() >= 5 * 31 && new_words.is_disjoint(&old_words));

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
    put_last(&lost, "later", "3");
    dev.stop(Signal::TERM);

    let report = recover(&lost, &lost.successor(), &[3, 5, 7]).unwrap();
    assert!(report.contains("up to revision 2."), "{report}");
    assert!(report.contains("ACKNOWLEDGED WRITES ARE MISSING"), "{report}");

    let report = recover(&lost, &lost.successor(), &[3, 4, 5, 7]).unwrap();
    assert!(report.contains("up to revision 4."), "{report}");
    assert!(report.contains("Revisions 4 to 4 are intact"), "{report}");
}

#[test]
fn a_value_that_is_beyond_saving_is_named_and_goes_only_if_the_operator_says_so() {
    let lost = Site::new();
    let mut dev = lost.dev("");
    lost.signal(&["acceptor-1", "acceptor-2"], Signal::KILL);
    for (key, word) in [("kept", "old"), ("kept", "new"), ("rotten", "lost")] {
        lost.etcdctl(&format!("put {key} {}", large(word))).unwrap();
    }
    put_last(&lost, "last", &large("tail"));
    lost.signal(&["keeper-a1", "keeper-a2", "keeper-b1"], Signal::KILL);
    dev.stop(Signal::TERM);
    let value =
        |site: &Site, key: &str| site.etcdctl(&format!("get {key} --print-value-only")).unwrap();

    // Only history is lost, which nobody need be asked about.
    rot_fragment(&lost, 0);
    let new = lost.successor();
    let report = recover(&lost, &new, &[3, 5, 7]).unwrap();
    assert!(report.contains("Salvaged every write up to revision 5"), "{report}");
    assert!(report.contains("1 overwritten or deleted version"), "{report}");
    let mut dev = new.dev("");
    assert_eq!(value(&new, "kept").trim(), large("new"));
    assert_refused(new.etcdctl("get kept --rev 2"), "compacted");
    dev.stop(Signal::TERM);

    rot_fragment(&lost, 1);
    let new = lost.successor();
    let refusal = recover(&lost, &new, &[3, 5, 7]).unwrap_err();
    assert!(refusal.contains("VALUES ARE MISSING for 1 record"), "{refusal}");
    assert!(
        refusal.contains("acceptor-7/shard-0: it lacks the fragments of 2 values"),
        "{refusal}"
    );
    assert_eq!(fs::read_to_string(new.path("lost-records.txt")).unwrap(), "4\trotten\n");
    assert!(!new.path("cluster.toml").exists());
    let report = recover(&lost, &lost.successor(), &[3, 4, 5, 7]).unwrap();
    assert!(!report.contains("MISSING") && !report.contains("compacted"), "{report}");

    let new = lost.successor();
    let report = recover_with(&lost, &new, &[3, 5, 7], "--delete-lost-records").unwrap();
    assert!(report.contains("DELETED them, in revisions 6 to 6"), "{report}");
    let mut dev = new.dev("");
    let values = ["kept", "rotten", "last"].map(|key| value(&new, key).trim().to_owned());
    assert_eq!(values, [large("new"), String::new(), large("tail")]);
    new.etcdctl("put rotten again").unwrap();
    dev.stop(Signal::TERM);

    // No folder shows that the last write was committed, so it is taken whole or not at all.
    rot_fragment(&lost, 1);
    let report =
        recover_with(&lost, &lost.successor(), &[3, 5, 7], "--delete-lost-records").unwrap();
    assert!(report.contains("up to revision 4") && report.contains("LEFT OUT"), "{report}");
}

#[test]
fn the_audit_trail_is_salvaged_and_a_page_that_is_beyond_saving_is_named() {
    let lost = Site::new();
    let mut dev = lost.dev("");
    lost.signal(&["acceptor-1", "acceptor-2"], Signal::KILL);
    // Its page is the first value.
    let put = |_| {
        let key = Vec::from_iter((0..250).map(|_| rand::random::<u8>())).into();
        RequestOp { request: Some(RequestPut(PutRequest { key, ..Default::default() })) }
    };
    let [success, failure] = [(); 2].map(|()| (0..100).map(put).collect());
    let saved = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let cluster =
            transfer::Source::of_cluster(&config::Cluster::load(lost.path("cluster.toml"))?)?;
        cluster
            .transact(Default::default(), TxnRequest { compare: Vec::new(), success, failure })
            .await
    });
    assert!(saved.unwrap());
    lost.run("audit --verify").unwrap();
    lost.etcdctl("put later 1").unwrap();
    lost.run("audit --verify").unwrap();
    dev.stop(Signal::TERM);

    rot_fragment(&lost, 0);
    let new = lost.successor();
    let report = recover(&lost, &new, &[3, 5, 7]).unwrap();
    assert!(report.contains("audit trail is gone") && !report.contains("compacted"), "{report}");
    let _dev = new.dev("");
    assert_refused(new.run("audit --verify"), "of shard 0 is lost");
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

#[test]
fn no_range_passes_over_a_key_whose_mark_was_in_an_older_copy_of_another_shard() {
    let (lost, patients) = (Site::new(), 0..32);
    let first_shard = |acceptor: u8| lost.path(&format!("data/acceptor-{acceptor}/shard-0"));
    let copy = |acceptor: u8| lost.path(&format!("copy-{acceptor}"));
    let mut dev = lost.dev("--shards 2");
    patients.clone().for_each(|n| drop(lost.etcdctl(&format!("put {n}/name x")).unwrap()));
    dev.stop(Signal::TERM);
    for acceptor in 1..=7 {
        let mut cp = std::process::Command::new("cp");
        assert!(
            cp.arg("-r").args([first_shard(acceptor), copy(acceptor)]).status().unwrap().success()
        );
    }
    let mut dev = lost.dev("");
    patients.clone().for_each(|n| drop(lost.etcdctl(&format!("put {n}/notes/1 x")).unwrap()));
    dev.stop(Signal::TERM);
    for acceptor in 1..=7 {
        fs::remove_dir_all(first_shard(acceptor)).unwrap();
        fs::rename(copy(acceptor), first_shard(acceptor)).unwrap();
    }

    let new = lost.successor();
    recover(&lost, &new, &[1, 2, 3, 4, 5, 6, 7]).unwrap();
    let _dev = new.dev("");
    let has_notes = |n: &u8| !new.etcdctl(&format!("get {n}/notes/1")).unwrap().trim().is_empty();
    let salvaged = Vec::from_iter(patients.filter(has_notes));
    assert!(!salvaged.is_empty());
    for n in salvaged {
        assert_refused(new.etcdctl(&format!("get {n}/ --prefix")), "shards");
    }
}

#[test]
fn an_old_file_gets_the_logs_rights_with_their_format_and_its_tuning() {
    let lost = Site::new();
    let (mut dev, first) = (lost.dev(""), lost.config());
    let lab = "\n[[client]]\nname = \"lab\"\nread = [\"patient/*/lab/\"]\n";
    let second = first.replace("[tuning]", "[tuning]\naudit_age = \"9years\"") + lab;
    fs::write(lost.path("cluster.toml"), second).unwrap();
    lost.run("apply").unwrap();
    dev.stop(Signal::TERM);
    fs::write(lost.path("cluster.toml"), first.replace("format = 3", "format = 2")).unwrap();
    let new = lost.successor();
    recover(&lost, &new, &[1, 2, 3, 4, 5, 6, 7]).unwrap();
    assert!(["patient/*/lab/", "format = 3", "9years"].iter().all(|it| new.config().contains(it)));
}

#[test]
fn an_acceptors_configuration_is_fetched_with_the_spread_that_it_lacks() {
    let site = Site::new();
    let _dev = site.dev("--shards 2 --as-init");
    fs::write(site.path("cluster.toml"), site.config().replace("\nspread = ", "\n# ")).unwrap();
    eventually("a stored configuration", || {
        site.run("fetch --stored data/acceptor-7/directory").is_ok()
    });
    assert!(site.config().contains("\nspread = "));
}
