use std::fs;

use config::{Cluster, Role};
use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{Site, assert_refused, eventually};

const PATIENTS: usize = 32;

/// For each patient, the header's `cluster_id`, which differs by shard, and the records.
fn look_up(site: &Site) -> Vec<(u64, Value)> {
    let get = |patient| {
        let answer = site.etcdctl(&format!("get patient/{patient}/allergy -w json")).unwrap();
        let mut answer: Value = answer.parse().unwrap();
        (answer["header"]["cluster_id"].as_u64().unwrap(), answer["kvs"].take())
    };
    (0..PATIENTS).map(get).collect()
}

/// Which patients share a shard with the first.
fn grouping(found: &[(u64, Value)]) -> Vec<bool> {
    found.iter().map(|(shard, _)| *shard == found[0].0).collect()
}

#[test]
fn each_cluster_places_partitions_in_its_own_way() {
    let [one, other] = [(); 2].map(|()| {
        let site = Site::new();
        let _dev = site.dev("--shards 2");
        grouping(&look_up(&site))
    });
    assert_ne!(one, other, "this happens by chance once in 2^31 runs");
}

#[test]
fn a_keeper_needs_the_shard_key_and_recover_finds_it_in_a_trimmed_log() {
    let lost = Site::new();
    lost.dev("--shards 2").stop(Signal::TERM);
    let small = "[tuning]\nlog_bytes_floor = \"1MiB\"\nsegment_bytes = \"64KiB\"";
    let config = lost.config().replace("[tuning]", small).replace("\"128MiB\"", "\"64KiB\"");
    fs::write(lost.path("cluster.toml"), &config).unwrap();
    let mut dev = lost.dev("");
    // Only this shortens the history.
    lost.run("apply --yes").unwrap();
    let config = lost.config();
    for patient in 0..PATIENTS {
        lost.etcdctl(&format!("put patient/{patient}/allergy nuts")).unwrap();
    }
    // Once in 32 times, the six patients of a prefix are all in one shard, and the other has no garbage.
    let mut prefixes = (0..).flat_map(|prefix| [prefix; 5]);
    eventually("both logs to be trimmed", || {
        let bench = "bench --rate 300 --duration 2s --warm-up 0s --records 60 --connections 6";
        lost.run(&format!("{bench} --prefix {}", prefixes.next().unwrap())).unwrap();
        let status = lost.status();
        let acceptors = &status["nodes"].as_array().unwrap()[3..];
        let logs =
            acceptors.iter().flat_map(|it| ["0", "1"].map(|id| &it["details"]["shards"][id]));
        logs.map(|log| log["start"].as_u64().unwrap_or(0)).all(|trim| trim > 2 * PATIENTS as u64)
    });
    let before = look_up(&lost);
    dev.stop(Signal::TERM);

    let (file, keeper) = (lost.path("pki/shard.key"), "serve --node keeper-a1");
    let key = fs::read_to_string(&file).unwrap();
    fs::write(&file, "ab".repeat(32)).unwrap();
    assert_refused(lost.run(keeper), "is not this cluster's shard key");
    fs::remove_file(&file).unwrap();
    assert_refused(lost.run(keeper), "shard.key is missing");
    let lines = config.lines().filter(|line| !line.starts_with("shard_key_check"));
    fs::write(lost.path("cluster.toml"), Vec::from_iter(lines).join("\n")).unwrap();
    assert_refused(lost.run(keeper), "fixed for a cluster's life");
    fs::remove_dir_all(lost.path("data/keeper-a1")).unwrap();
    assert_refused(lost.run(keeper), "no shard_key_check");

    // All that is left is what the providers have.
    fs::remove_dir_all(lost.path("pki")).unwrap();
    let providers_copy = Cluster::parse(&config, "cluster.toml").unwrap().text_for(Role::Acceptor);
    assert!(!providers_copy.contains(key.trim()));
    assert_recovered(&lost, providers_copy, &before);
}

fn assert_recovered(lost: &Site, providers_copy: String, before: &[(u64, Value)]) {
    fs::write(lost.path("cluster.toml"), providers_copy).unwrap();
    let (new, folders) = (lost.successor(), (3..=7).map(|it| format!(" data/acceptor-{it}")));
    let folders = String::from_iter(folders);
    lost.run(&format!("recover --into {}{folders}", new.path("").display())).unwrap();
    let rights = new.config().replace("admin = true", "admin = true\nread = [\"\"]");
    fs::write(new.path("cluster.toml"), rights).unwrap();
    let _dev = new.dev("");
    let after = look_up(&new);
    assert!(after.iter().map(|it| &it.1).eq(before.iter().map(|it| &it.1)), "{after:?}");
    assert!(after.iter().all(|(_, records)| records.is_array()));
}

#[test]
fn the_spread_cannot_change_and_recover_finds_it_in_the_log() {
    let lost = Site::new();
    let mut dev = lost.dev("--shards 2 --as-init");
    for patient in 0..PATIENTS {
        lost.etcdctl(&format!("put patient/{patient}/allergy nuts")).unwrap();
    }
    let (before, config) = (look_up(&lost), lost.config());
    fs::write(lost.path("cluster.toml"), config.replace("\"patient/\"", "\"ward/\"")).unwrap();
    assert_refused(lost.run("apply --yes"), "`spread`");
    dev.stop(Signal::TERM);
    assert_refused(lost.run("serve --node keeper-a1"), "If `spread` was edited");

    let providers_copy = Cluster::parse(&config, "cluster.toml").unwrap().text_for(Role::Acceptor);
    assert!(!providers_copy.contains("patient"));
    assert_recovered(&lost, providers_copy, &before);
}
