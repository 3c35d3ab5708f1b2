use std::fs;

use rustix::process::Signal;

use crate::harness::{Site, assert_refused};

const FOLDERS: &str =
    "data/acceptor-1 data/acceptor-2 data/acceptor-3 data/acceptor-4 data/acceptor-5";
const RECORD: &str = "get patient/7 --print-value-only";

#[test]
fn a_cluster_with_a_site_key_runs_and_is_salvaged_with_that_key_alone() {
    let site = Site::new();
    let mut dev = site.dev("--site-key");
    site.etcdctl("put patient/7 penicillin").unwrap();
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
    all_refuse("site.key is missing");
    fs::write(&key, "correct horse battery staple").unwrap();
    all_refuse("64 hexadecimal digits");
    fs::write(&key, "ab".repeat(32)).unwrap();
    all_refuse("is not this cluster's site key");

    // Whoever has lost the key is likely to try this.
    let lines = config.lines().filter(|line| !line.starts_with("site_key_check"));
    fs::write(site.path("cluster.toml"), lines.collect::<Vec<_>>().join("\n")).unwrap();
    fs::remove_file(&key).unwrap();
    all_refuse("fixed for a cluster's life");
    assert_refused(site.run("serve --node acceptor-3"), "fixed for a cluster's life");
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
fn a_cluster_without_a_site_key_gets_one_only_by_being_salvaged() {
    let site = Site::new();
    let mut dev = site.dev("");
    site.etcdctl("put patient/7 penicillin").unwrap();
    dev.stop(Signal::TERM);
    assert_refused(site.run("dev --site-key"), "made without one");

    let new = site.successor();
    site.run(&format!("recover --into {} --new-site-key {FOLDERS}", new.path("").display()))
        .unwrap();
    fs::copy(new.path("pki/site.key"), site.path("pki/site.key")).unwrap();
    assert_refused(site.run("serve --node keeper-a1"), "has no site_key_check");
    let check =
        new.config().lines().find(|line| line.starts_with("site_key_check")).unwrap().to_owned();
    fs::write(site.path("cluster.toml"), check + "\n" + &site.config()).unwrap();
    assert_refused(site.run("serve --node keeper-a1"), "fixed for a cluster's life");

    let _dev = new.dev("--site-key");
    assert_eq!(new.etcdctl(RECORD).unwrap().trim(), "penicillin");
}
