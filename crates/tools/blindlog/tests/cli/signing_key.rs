use std::fs;

use rustix::process::Signal;

use crate::harness::{Site, assert_refused};

const FOLDERS: &str =
    "data/acceptor-1 data/acceptor-2 data/acceptor-3 data/acceptor-4 data/acceptor-5";

fn public_key_line(site: &Site) -> String {
    site.config().lines().find(|line| line.starts_with("public_key")).unwrap().to_owned()
}

#[test]
fn a_keeper_needs_the_signing_key_and_recover_does_not() {
    let (site, admin) = (Site::new(), Site::new());
    let mut dev = site.dev("");
    site.etcdctl("put patient/7 penicillin").unwrap();
    let (config, line) = (site.config(), public_key_line(&site));
    let with_another = config.replace(&line, &format!("public_key = {:?}", "ab".repeat(32)));
    std::os::unix::fs::symlink(site.path("pki"), admin.path("pki")).unwrap();
    for edited in [&with_another, &config.replace(&line, "")] {
        fs::write(admin.path("cluster.toml"), edited).unwrap();
        assert_refused(admin.run("apply"), "nothing was changed");
    }
    assert_eq!(site.config(), config);
    dev.stop(Signal::TERM);

    let key = site.path("pki/signing.key");
    assert!(!config.contains(fs::read_to_string(&key).unwrap().trim()));
    fs::write(&key, "ab".repeat(32)).unwrap();
    assert_refused(site.run("serve --node keeper-a1"), "is not this cluster's signing key");
    fs::remove_file(&key).unwrap();
    assert_refused(site.run("serve --node keeper-a1"), "signing.key is missing");
    assert_refused(site.run("dev"), "signing.key is missing");
    assert!(site.run("cert issue keeper-a1").unwrap().contains("signing.key\" is missing"));

    fs::write(site.path("cluster.toml"), with_another).unwrap();
    assert_refused(site.run("serve --node keeper-a1"), "fixed for a cluster's life");
    fs::write(site.path("cluster.toml"), config.replace(&line, "")).unwrap();
    let new = site.successor();
    let recover = format!("recover --into {} {FOLDERS}", new.path("").display());
    for command in ["serve --node keeper-a1", "serve --node acceptor-3", "dev", &recover] {
        assert_refused(site.run(command), "has no public_key");
    }
    fs::write(site.path("cluster.toml"), config).unwrap();

    site.run(&recover).unwrap();
    assert_ne!(public_key_line(&new), line);
    let _dev = new.dev("");
    assert_eq!(new.etcdctl("get patient/7 --print-value-only").unwrap().trim(), "penicillin");
}
