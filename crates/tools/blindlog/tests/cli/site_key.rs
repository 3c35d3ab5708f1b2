use std::fs;

use config::Cluster;
use rustix::process::Signal;

use crate::harness::{Site, assert_refused, eventually};

const FOLDERS: &str =
    "data/acceptor-1 data/acceptor-2 data/acceptor-3 data/acceptor-4 data/acceptor-5";
const RECORD: &str = "get patient/7 --print-value-only";

#[test]
fn a_cluster_with_a_site_key_runs_and_is_salvaged_with_that_key_alone() {
    let site = Site::new();
    let mut dev = site.dev("--site-key");
    site.etcdctl("put patient/7 penicillin").unwrap();
    let cluster = Cluster::load(site.path("cluster.toml")).unwrap();
    eventually("its directory", || {
        net::load_view(&cluster, "keeper-a1").unwrap().committed().is_some()
    });
    dev.stop(Signal::TERM);
    let (config, key) = (site.config(), site.path("pki/site.key"));
    assert!(!config.contains(fs::read_to_string(&key).unwrap().trim()));

    let (kept, rotated) = (site.successor(), site.successor());
    let recover = |into: &Site, flags: &str| {
        site.run(&format!("recover --into {} {flags} {FOLDERS}", into.path("").display()))
    };
    let all_refuse = |reason| {
        assert_refused(site.run("serve --node keeper-a1"), reason);
        assert_refused(recover(&kept, ""), reason);
    };
    fs::rename(&key, site.path("escrow")).unwrap();
    all_refuse("is missing from");
    fs::write(&key, "correct horse battery staple").unwrap();
    all_refuse("64 hexadecimal digits");
    fs::write(&key, "ab".repeat(32)).unwrap();
    all_refuse("site.key holds another");

    // Whoever has lost the key is likely to try this.
    fs::write(site.path("cluster.toml"), without_check(&config)).unwrap();
    fs::remove_file(&key).unwrap();
    all_refuse("is missing from");
    fs::write(site.path("cluster.toml"), config).unwrap();

    recover(&kept, "--site-key escrow").unwrap();
    recover(&rotated, "--site-key escrow --new-site-key").unwrap();
    let escrow = fs::read(site.path("escrow")).unwrap();
    assert_eq!(fs::read(kept.path("pki/site.key")).unwrap(), escrow);
    assert_ne!(fs::read(rotated.path("pki/site.key")).unwrap(), escrow);
    for new in [kept, rotated] {
        let _dev = new.dev("");
        assert_eq!(new.etcdctl(RECORD).unwrap().trim(), "penicillin");
    }
}

#[test]
fn a_site_key_is_added_changed_and_removed_while_the_cluster_runs() {
    let site = Site::new();
    let mut dev = site.dev("");
    site.etcdctl("put patient/7 penicillin").unwrap();
    let key_file = || {
        let check = Cluster::load(site.path("cluster.toml")).unwrap().site_key_check.unwrap();
        format!("pki/site-{check}.key")
    };
    assert!(!site.run("site-key add").unwrap().contains("destroyed"));
    let first = key_file();

    // Losing the line must not be a way to lose the key's protection.
    let config = site.config();
    fs::write(site.path("cluster.toml"), without_check(&config)).unwrap();
    assert_refused(site.run("apply"), "site_key_check is missing");
    fs::write(site.path("cluster.toml"), &config).unwrap();

    // A key that no keeper has is never used.
    let unknown = format!("site_key_check = \"0123456789abcdef\"\n{}", without_check(&config));
    fs::write(site.path("cluster.toml"), unknown).unwrap();
    site.run("apply").unwrap();
    assert!(site.run("status").unwrap().contains("0123456789abcdef, once it is at keeper-a1"));
    // The second only waits for the first.
    for _ in 0..2 {
        assert!(!site.run("site-key cancel").unwrap().contains("destroyed"));
        assert_eq!(key_file(), first);
    }

    assert!(site.run("site-key change").unwrap().contains(&format!("destroyed: {first}")));
    fs::remove_file(site.path(&first)).unwrap();
    let second = key_file();
    fs::rename(site.path(&second), site.path("escrow")).unwrap();
    eventually("a warning", || site.run("status").unwrap().contains("is gone from its pki/"));
    dev.stop(Signal::TERM);
    assert_refused(site.run("dev"), "is missing from");
    fs::rename(site.path("escrow"), site.path(&second)).unwrap();

    dev = site.dev("--site-key");
    assert!(site.run("site-key remove").unwrap().contains(&format!("destroyed: {second}")));
    dev.stop(Signal::TERM);
    fs::remove_file(site.path(&second)).unwrap();
    for keeper in ["keeper-a1", "keeper-a2", "keeper-b1"] {
        fs::remove_dir_all(site.path("data").join(keeper)).unwrap();
    }
    let _dev = site.dev("");
    assert_eq!(site.etcdctl(RECORD).unwrap().trim(), "penicillin");
}

#[test]
fn no_shard_goes_back_to_a_key_that_keepers_have_only_in_memory() {
    let site = Site::new();
    let _dev = site.dev("--site-key");
    let check = || Cluster::load(site.path("cluster.toml")).unwrap().site_key_check.unwrap();
    let first = check().to_string();
    site.run("site-key change").unwrap();
    let second = check().to_string();
    fs::remove_file(site.path("pki/site.key")).unwrap();
    eventually("the keepers to miss the file", || {
        let status = site.status();
        let files = |keeper: usize| status["nodes"][keeper]["details"]["site_key_files"].as_array();
        (0..3).all(|keeper| files(keeper).is_some_and(|it| it.len() == 1))
    });

    fs::write(site.path("cluster.toml"), site.config().replace(&second, &first)).unwrap();
    let said = site.run("apply").unwrap();
    // Many times what a change takes to begin. Only one that still waits can be cancelled.
    std::thread::sleep(std::time::Duration::from_secs(2));
    site.run("site-key cancel").unwrap();
    assert_eq!(check().to_string(), second);
    assert!(said.contains("changes the site key"), "{said}");
}

#[test]
fn every_command_warns_when_the_file_changes_the_site_key() {
    let site = Site::new();
    let _dev = site.dev("--site-key");
    for (command, check) in [("rebalance", '1'), ("replace --node acceptor-7", '2')] {
        let line = format!("site_key_check = \"{}\"\n", check.to_string().repeat(16));
        fs::write(site.path("cluster.toml"), line + &without_check(&site.config())).unwrap();
        let said = site.run(command).unwrap();
        assert!(said.contains("changes the site key"), "{command}: {said}");
    }
    assert!(!site.run("site-key cancel").unwrap().contains("changes the site key"));
}

#[test]
fn a_change_that_is_run_again_puts_the_key_in_every_keepers_bundle() {
    let site = Site::new();
    let _dev = site.dev("");
    site.run("cert issue keeper-b1").unwrap();
    site.signal(&["keeper-b1"], Signal::KILL);
    let mut interrupted = site.spawn("site-key change");
    let check = || Cluster::load(site.path("cluster.toml")).unwrap().site_key_check;
    eventually("the commit", || check().is_some());
    interrupted.stop(Signal::KILL);
    // It may have got that far.
    let in_bundle = site.path(&format!("bundles/keeper-b1/pki/site-{}.key", check().unwrap()));
    _ = fs::remove_file(&in_bundle);

    let _keeper = site.serve("keeper-b1");
    site.run("site-key wait").unwrap();
    assert!(in_bundle.exists());
}

#[test]
fn recover_keeps_the_later_key_though_the_first_shard_has_not_begun_to_change() {
    let site = Site::new();
    let mut dev = site.dev("--site-key --shards 2");
    site.etcdctl("put patient/7 penicillin").unwrap();
    let check = |site: &Site| Cluster::load(site.path("cluster.toml")).unwrap().site_key_check;
    let (earlier, old_file) = (check(&site), site.config());
    site.signal(&["keeper-b1"], Signal::KILL);
    let mut change = site.spawn("site-key change");
    eventually("the commit", || check(&site) != earlier);
    change.stop(Signal::KILL);
    dev.stop(Signal::TERM);
    let later = check(&site);
    // Shard 0 stays as it is now, as if a keeper that it alone has had never got the key.
    let first_shard = |acceptor| {
        config::shard_folder(&site.path(&format!("data/acceptor-{acceptor}")), paxos::ShardId(0))
    };
    let kept = |acceptor| site.path(&format!("kept-{acceptor}"));
    for acceptor in 1..=7 {
        let mut copy = std::process::Command::new("cp");
        assert!(
            copy.arg("-a")
                .arg(first_shard(acceptor))
                .arg(kept(acceptor))
                .status()
                .unwrap()
                .success()
        );
    }
    dev = site.dev("");
    site.run("site-key wait").unwrap();
    dev.stop(Signal::TERM);
    for acceptor in 1..=7 {
        fs::remove_dir_all(first_shard(acceptor)).unwrap();
        fs::rename(kept(acceptor), first_shard(acceptor)).unwrap();
    }

    fs::write(site.path("cluster.toml"), old_file).unwrap();
    let new = site.successor();
    let folders = format!("{FOLDERS} data/acceptor-6 data/acceptor-7");
    site.run(&format!("recover --into {} {folders}", new.path("").display())).unwrap();
    assert_eq!(check(&new), later);
    let _dev = new.dev("");
    assert_eq!(new.etcdctl(RECORD).unwrap().trim(), "penicillin");
}

#[test]
fn a_cluster_without_a_site_key_can_get_one_by_being_salvaged() {
    let site = Site::new();
    let mut dev = site.dev("");
    site.etcdctl("put patient/7 penicillin").unwrap();
    dev.stop(Signal::TERM);
    assert_refused(site.run("dev --site-key"), "this cluster has none");

    let new = site.successor();
    site.run(&format!("recover --into {} --new-site-key {FOLDERS}", new.path("").display()))
        .unwrap();
    let _dev = new.dev("--site-key");
    assert_eq!(new.etcdctl(RECORD).unwrap().trim(), "penicillin");
}

fn without_check(config: &str) -> String {
    String::from_iter(config.split_inclusive('\n').filter(|it| !it.starts_with("site_key_check")))
}
