//! From a description to machines that have only their bundles, and on through new certificates.

use std::collections::BTreeSet;
use std::fs;
use std::net::TcpStream;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use config::Cluster;
use rustix::process::Signal;

use crate::harness::{Running, Site, assert_refused, eventually};

/// The example, with a loopback address for each host.
fn describe(site: &Site) {
    let mut text = site.run("init --example").unwrap();
    let port = site.base_port;
    let sites = ["10.1.0.11", "10.1.0.12", "10.1.0.21", "10.2.0.11", "10.2.0.21"];
    let named = ["b1.example.net", "b2.example.net", "c1.example.net"];
    for (number, host) in (1..).zip(sites.iter().chain(&named)) {
        text = text.replace(host, &format!("127.0.1.{number}"));
    }
    // These listen on every address, and so need ports of their own.
    text = text.replace("203.0.113.1", &format!("127.0.2.1:{}", port + 3));
    text = text.replace("203.0.113.2", &format!("127.0.2.2:{}", port + 4));
    let ports = format!("client = {port}, peer = {}, monitor = {}", port + 1, port + 2);
    fs::write(site.path("hospital.toml"), format!("ports = {{ {ports} }}\n{text}")).unwrap();
}

fn node_names(site: &Site) -> Vec<String> {
    let cluster = Cluster::load(site.path("admin/cluster.toml")).unwrap();
    cluster.nodes().iter().map(|node| node.name.clone()).collect()
}

fn admin(site: &Site, words: &str) -> Result<String, String> {
    site.run(&format!("{words} --config=admin/cluster.toml"))
}

fn shell(site: &Site, script: &str) -> String {
    let output =
        Command::new("sh").current_dir(site.path("")).args(["-ec", script]).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// Gives each machine a folder, and runs there what its unit says to.
fn start_from_bundles(site: &Site) -> Vec<Running> {
    shell(site, "cp -r admin/bundles machines");
    let start = |name: &String| {
        let unit =
            fs::read_to_string(site.path(&format!("machines/{name}/blindlog.service"))).unwrap();
        let words =
            unit.lines().find_map(|it| it.strip_prefix("ExecStart=/usr/local/bin/blindlog "));
        site.spawn(&words.unwrap().replace("/var/lib/blindlog", &format!("machines/{name}")))
    };
    let running = node_names(site).iter().map(start).collect();
    await_health(site);
    running
}

fn await_health(site: &Site) {
    eventually("full health", || admin(site, "status").unwrap().contains("2 more failures"));
}

/// Copies each bundle's certificates to its machine, and waits until every node shows them.
fn hand_out(site: &Site) {
    shell(site, "for it in $(ls machines); do cp admin/bundles/$it/pki/* machines/$it/pki; done");
    eventually("the nodes to reload", || {
        let list = admin(site, "cert list").unwrap();
        !list.contains("lacks") && !list.contains("does not answer")
    });
}

/// `etcdctl`, with the files in a client's folder.
fn call(site: &Site, folder: &str, words: &str) -> bool {
    let mut etcdctl = Command::new("etcdctl");
    etcdctl.current_dir(site.path(folder).join("pki")).args(words.split(' '));
    etcdctl.args(["--cacert=ca.pem", "--cert=client.pem", "--key=client-key.pem"]);
    etcdctl.arg(format!("--endpoints=https://127.0.1.1:{}", site.base_port));
    etcdctl.output().unwrap().status.success()
}

fn files_under(folder: &Path) -> BTreeSet<String> {
    let listing = Command::new("find").arg(folder).args(["-type", "f", "-printf", "%P\n"]).output();
    String::from_utf8(listing.unwrap().stdout).unwrap().lines().map(str::to_owned).collect()
}

#[test]
fn a_bundle_holds_no_secret_but_its_own() {
    let site = Site::new();
    describe(&site);
    shell(&site, "sed -i 's/^# shards = .*/shards = 2/' hospital.toml");
    site.run("init hospital.toml --dir admin --site-key").unwrap();
    assert_refused(site.run("init hospital.toml --dir admin"), "not empty");
    admin(&site, "plan").unwrap();

    for name in node_names(&site) {
        let bundle = site.path(&format!("admin/bundles/{name}"));
        let expected =
            format!("blindlog.service cluster.toml pki/ca.pem pki/{name}.pem pki/{name}-key.pem");
        let keys = " pki/site.key pki/signing.key pki/shard.key";
        let expected = expected + if name.starts_with("keeper") { keys } else { "" };
        assert_eq!(files_under(&bundle), expected.split(' ').map(str::to_owned).collect());
        let all = shell(&site, &format!("cd {bundle:?}; cat *.* pki/*"));
        assert_eq!(all.matches("BEGIN PRIVATE KEY").count(), 1);
        assert!(all.contains(&shell(&site, &format!("cat admin/pki/{name}-key.pem"))));
        let keys = shell(&site, &format!("cd admin; cat {keys}"));
        for secret in keys.lines().chain(["prescription/", "pharmacy"]) {
            assert_eq!(all.contains(secret), name.starts_with("keeper"), "{name}");
        }
    }
    let expected = ["pki/ca.pem", "pki/client.pem", "pki/client-key.pem"].map(str::to_owned);
    assert_eq!(files_under(&site.path("admin/bundles/pharmacy")), expected.into());
}

#[test]
fn a_bundle_keeps_nothing_of_an_earlier_role() {
    let site = Site::new();
    describe(&site);
    site.run("init hospital.toml --dir admin --site-key").unwrap();
    let swap =
        "s/\"keeper-3\"/\"both\"/; s/\"acceptor-7\"/\"keeper-3\"/; s/\"both\"/\"acceptor-7\"/";
    shell(&site, &format!("sed -i '{swap}' admin/cluster.toml"));
    let secrets = || files_under(&site.path("admin/bundles/keeper-3/pki"));

    assert!(admin(&site, "cert issue pharmacy").unwrap().contains("for another role"));
    assert_eq!(secrets(), [].into());
    shell(&site, "cp admin/pki/*.key admin/bundles/keeper-3/pki");
    admin(&site, "cert issue keeper-3").unwrap();
    assert_eq!(secrets(), ["ca.pem", "keeper-3.pem", "keeper-3-key.pem"].map(str::to_owned).into());
}

#[test]
fn with_no_keeper_nothing_is_issued_in_a_series_beyond_the_version() {
    let site = Site::new();
    describe(&site);
    site.run("init hospital.toml --dir admin").unwrap();
    shell(&site, "printf '[revocations]\\npharmacy = { below_series = 1 }' >> admin/cluster.toml");
    assert_refused(admin(&site, "cert issue pharmacy"), "is not committed");
}

#[test]
fn every_certificate_and_the_authority_are_changed_under_load() {
    let site = Site::new();
    describe(&site);
    shell(&site, "sed -i 's/^# shards = .*/shards = 2/' hospital.toml");
    site.run("init hospital.toml --dir admin --valid-for 10days --site-key").unwrap();
    let mut nodes = start_from_bundles(&site);
    TcpStream::connect(("127.0.3.3", site.base_port + 3)).expect("it should listen behind NAT");
    assert!(call(&site, "machines/pharmacy", "put prescription/1 aspirin"));
    assert!(!call(&site, "machines/pharmacy", "put patient/1 forged"));
    shell(&site, "cp admin/cluster.toml machines/pharmacy");
    let status = site.run("status --config=machines/pharmacy/cluster.toml").unwrap();
    assert!(status.contains("pharmacy may not administer"), "{status}");
    assert!(admin(&site, "cert list").unwrap().contains("EXPIRES SOON"));

    admin(&site, "cert new-authority").unwrap();
    hand_out(&site);
    shell(&site, "cp -r machines/pharmacy old-pharmacy");
    admin(&site, "cert issue client pharmacy").unwrap();

    let is_done = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            // It fails if any answer is wrong, or any acknowledged write is missing.
            let bench = "bench --rate=500 --connections=6 --warm-up=0s --duration=3s --read-back";
            for run in (0..40).take_while(|_| !is_done.load(Relaxed)) {
                let report = admin(&site, &format!("{bench} --json --prefix={run}")).unwrap();
                let report: serde_json::Value = serde_json::from_str(&report).unwrap();
                assert!(report["writes_per_second"].as_f64() > Some(0.0), "{report}");
            }
        });
        let names = node_names(&site).join(" ");
        admin(&site, &format!("cert issue {names}")).unwrap();
        assert_refused(admin(&site, &format!("cert revoke --earlier {names}")), "may still use");
        assert_refused(admin(&site, "cert retire-authorities"), "may still use");
        hand_out(&site);
        admin(&site, &format!("cert revoke --earlier {names}")).unwrap();
        let finds = |word: &str, files: &str| {
            !shell(&site, &format!("grep -la {word} machines/{files} || true")).is_empty()
        };
        eventually("acceptors to hear", || finds("below_series", "acceptor-7/data/*/directory"));
        assert!(!finds("prescription", "acceptor-*/data/*/directory machines/acceptor-*/*.toml"));
        eventually("a read", || call(&site, "old-pharmacy", "get prescription/1"));
        admin(&site, "cert retire-authorities").unwrap();
        hand_out(&site);
        await_health(&site);
        is_done.store(true, Relaxed);
    });

    assert!(call(&site, "machines/pharmacy", "get prescription/1"));
    assert!(!call(&site, "old-pharmacy", "get prescription/1 --command-timeout=1s"));
    assert!(!admin(&site, "cert list").unwrap().contains("EXPIRES SOON"));
    assert!(nodes.iter_mut().all(Running::is_alive));
}

/// A liar can go on showing its old certificate, whatever it is handed.
#[test]
fn two_acceptors_cannot_keep_an_earlier_authority_or_others_keys_in_force() {
    let site = Site::new();
    describe(&site);
    site.run("init hospital.toml --dir admin").unwrap();
    let _nodes = start_from_bundles(&site);
    admin(&site, "cert new-authority").unwrap();
    hand_out(&site);
    admin(&site, "cert issue --all").unwrap();
    let hand_out_to = |names: &str, lacking: usize| {
        shell(
            &site,
            &format!("for it in {names}; do cp admin/bundles/$it/pki/* machines/$it/pki; done"),
        );
        eventually("the nodes to reload", || {
            let list = admin(&site, "cert list").unwrap();
            list.matches("lacks its latest").count() == lacking && !list.contains("does not answer")
        });
    };
    hand_out_to("keeper-1 keeper-2 keeper-3 acceptor-1 acceptor-2 acceptor-3 acceptor-4", 3);
    assert_refused(admin(&site, "cert retire-authorities"), "acceptor-5, acceptor-6, acceptor-7");

    hand_out_to("acceptor-7", 2);
    assert_refused(admin(&site, "cert revoke --earlier --all"), "acceptor-5, acceptor-6 may still");
    let revoked = Cluster::load(site.path("admin/cluster.toml")).unwrap().revocations;
    assert_eq!(revoked.len(), 10, "of eight nodes and two clients");
    let report = admin(&site, "cert retire-authorities").unwrap();
    assert!(report.contains("acceptor-5, acceptor-6 may still use"), "{report}");
    assert_eq!(shell(&site, "grep -c BEGIN admin/bundles/keeper-1/pki/ca.pem").trim(), "1");
    hand_out_to("keeper-1 keeper-2 keeper-3 acceptor-5 acceptor-6", 0);
    await_health(&site);
}

#[test]
fn acceptors_that_are_silent_count_as_those_that_lag() {
    let site = Site::new();
    describe(&site);
    site.run("init hospital.toml --dir admin").unwrap();
    let mut nodes = start_from_bundles(&site);
    admin(&site, "cert new-authority").unwrap();
    hand_out(&site);
    admin(&site, "cert issue --all").unwrap();
    hand_out(&site);
    let mut stop = |name: &str| {
        nodes[node_names(&site).iter().position(|it| it == name).unwrap()].stop(Signal::KILL);
    };

    // It is down by the leader's word, and so depends on nothing.
    stop("acceptor-7");
    admin(&site, "cert revoke --earlier acceptor-7").unwrap();
    ["acceptor-5", "acceptor-6"].into_iter().for_each(stop);
    assert_refused(admin(&site, "cert retire-authorities"), "acceptor-5, acceptor-6, acceptor-7");
}

#[test]
fn a_lost_folder_is_made_again_after_a_renewal_and_the_loss_of_every_keeper() {
    let site = Site::new();
    describe(&site);
    site.run("init hospital.toml --dir admin").unwrap();
    let (names, mut nodes) = (node_names(&site), start_from_bundles(&site));
    admin(&site, "cert issue --all").unwrap();
    hand_out(&site);
    admin(&site, "cert revoke --earlier --all").unwrap();
    assert!(call(&site, "machines/pharmacy", "put prescription/1 aspirin"));
    let (keepers, acceptors): (Vec<_>, _) = names.iter().partition(|it| it.starts_with("keeper"));
    eventually("every acceptor to store the revocation", || {
        acceptors.iter().all(|name| {
            let file = Cluster::load(site.path(&format!("machines/{name}/cluster.toml"))).unwrap();
            net::load_view(&file, name).unwrap().latest().version == 1
        })
    });
    for (_, node) in names.iter().zip(&mut nodes).filter(|(name, _)| keepers.contains(name)) {
        node.stop(Signal::KILL);
    }
    shell(
        &site,
        "mv admin lost; mkdir -p admin/pki; cp lost/pki/signing.key admin/pki
         cp machines/acceptor-7/cluster.toml admin; rm -r machines/keeper-*",
    );

    assert_refused(admin(&site, "fetch --stored hospital.toml"), "it is damaged");
    admin(&site, "fetch --stored machines/acceptor-7/data/acceptor-7/directory").unwrap();
    admin(&site, "cert new-authority").unwrap();
    admin(&site, "cert issue --all").unwrap();
    shell(
        &site,
        "for it in $(ls machines | grep acceptor); do cp admin/bundles/$it/pki/* machines/$it/pki; done",
    );
    for name in &keepers {
        admin(&site, &format!("replace --node {name} --old-is-dead --timeout 100ms")).unwrap();
    }
    shell(&site, "cp -r admin/bundles/keeper-* machines");
    let serve = |name| format!("serve --node {name} --config=machines/{name}/cluster.toml");
    nodes.extend(keepers.iter().map(|name| site.spawn(&serve(name))));
    await_health(&site);
    assert_refused(admin(&site, "apply"), "would take every client's rights away");
    for command in ["fetch", "apply", "cert issue pharmacy"] {
        admin(&site, command).unwrap();
    }
    assert!(call(&site, "admin/bundles/pharmacy", "get prescription/1"));
}

const OPENSSL_CA: &str = "
    openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=root -keyout root.key -out root.pem
    openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=issuing -keyout issuing.key \
        -out issuing.pem -CA root.pem -CAkey root.key";

#[test]
fn a_ca_whose_certificates_nodes_would_refuse_is_not_taken() {
    let site = Site::new();
    describe(&site);
    site.run("init hospital.toml --dir admin").unwrap();
    let authority = || fs::read(site.path("admin/pki/ca-key.pem")).unwrap();
    let before = authority();
    for flaw in [
        "-subj /DC=org/DC=hospital/CN=issuing",
        "-subj /CN=issuing -addext 'nameConstraints=critical,permitted;IP:192.0.2.0/255.255.255.0'",
    ] {
        let make = "openssl req -x509 -newkey rsa:2048 -nodes -keyout ca.key -out ca.pem";
        shell(&site, &format!("{make} {flaw}"));
        let flags = "--ca ca.pem --ca-key ca.key";
        let init = site.run(&format!("init hospital.toml --dir other {flags}"));
        assert_refused(init, "nodes would refuse");
        assert_refused(admin(&site, &format!("cert new-authority {flags}")), "nodes would refuse");
        assert_eq!(authority(), before);
    }
}

#[test]
fn a_ca_that_has_expired_is_not_taken() {
    let site = Site::new();
    describe(&site);
    shell(&site, OPENSSL_CA);
    shell(&site, "openssl x509 -in root.pem -key root.key -days 0 -out old.pem; sleep 1.1");
    for (dir, key) in [("one", ""), ("two", "--ca-key root.key")] {
        let init = format!("init hospital.toml --dir {dir} --ca old.pem {key}");
        assert_refused(site.run(init.trim_end()), "this CA expired");
    }
}

/// TO1
#[test]
fn openssl_believes_an_issuing_ca_and_not_its_root_until_it_is_retired() {
    let site = Site::new();
    describe(&site);
    shell(&site, OPENSSL_CA);
    site.run("init hospital.toml --dir admin --ca issuing.pem --ca-key issuing.key").unwrap();
    let keeper = node_names(&site).into_iter().find(|it| it.starts_with("keeper")).unwrap();
    shell(
        &site,
        &format!(
            "cp admin/pki/{keeper}.pem first.pem
             openssl req -x509 -new -key issuing.key -subj /CN=other -CA root.pem -CAkey root.key -out other.pem"
        ),
    );
    let believes = |file: &str| {
        let trusted = "-CAfile admin/bundles/pharmacy/pki/ca-openssl.crt";
        shell(&site, &format!("openssl verify {trusted} -purpose sslserver {file} || true"))
            .ends_with(": OK\n")
    };
    assert!(believes("first.pem") && !believes("other.pem"));

    let _nodes = start_from_bundles(&site);
    for command in ["cert new-authority", "cert issue --all", "cert retire-authorities"] {
        admin(&site, command).unwrap();
        hand_out(&site);
    }
    assert!(believes(&format!("admin/pki/{keeper}.pem")) && !believes("first.pem"));
}

#[test]
fn a_ca_with_the_same_key_and_a_new_name_is_another_authority() {
    let site = Site::new();
    describe(&site);
    shell(
        &site,
        "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=2026 -keyout ca.key -out 2026.pem
         openssl req -x509 -new -key ca.key -subj /CN=2027 -out 2027.pem",
    );
    site.run("init hospital.toml --dir admin --ca 2026.pem --ca-key ca.key").unwrap();
    let _nodes = start_from_bundles(&site);
    admin(&site, "cert new-authority --ca 2027.pem --ca-key ca.key").unwrap();
    let retire = || admin(&site, "cert retire-authorities");
    assert_refused(retire(), "has no certificate from the new authority");
    hand_out(&site);
    admin(&site, "cert issue --all").unwrap();
    hand_out(&site);
    retire().unwrap();
    hand_out(&site);
    assert!(call(&site, "machines/pharmacy", "put prescription/1 aspirin"));
}

#[test]
fn a_folder_without_the_site_key_says_so_when_it_makes_a_keepers_bundle() {
    let site = Site::new();
    describe(&site);
    site.run("init hospital.toml --dir admin --site-key").unwrap();
    let issue = format!(
        "cert issue {}",
        node_names(&site).iter().find(|it| it.starts_with("keeper")).unwrap()
    );
    let warns = || admin(&site, &issue).unwrap().contains("does not have the site key");
    assert!(!warns());
    shell(&site, "rm admin/pki/site.key admin/bundles/*/pki/site.key");
    assert!(warns());
}

#[test]
fn an_existing_ca_signs_requests_and_later_hands_over_a_key() {
    let site = Site::new();
    describe(&site);
    shell(&site, OPENSSL_CA);
    site.run("init hospital.toml --dir admin --ca root.pem").unwrap();
    let sign = |name: &str, extensions: &str| {
        let script = format!(
            "openssl req -x509 -in admin/pki/requests/{name}.csr -CA issuing.pem -CAkey issuing.key \
             -days 20 {extensions} | cat - issuing.pem > signed.pem"
        );
        shell(&site, &format!("export OPENSSL_CONF=/dev/null; {script}"));
        admin(&site, "cert accept signed.pem")
    };
    assert_refused(sign("acceptor-3", ""), "lacks the request's alternative names");
    let id = Cluster::load(site.path("admin/cluster.toml")).unwrap().id;
    let posing =
        format!("-addext subjectAltName=IP:127.0.1.1,URI:blindlog://{id}/acceptor/acceptor-3/0");
    assert_refused(sign("acceptor-3", &posing), "names a host");
    for name in node_names(&site).iter().map(String::as_str).chain(["client", "pharmacy"]) {
        sign(name, "-copy_extensions copy").unwrap();
    }
    admin(&site, "cert accept signed.pem").expect("the same file may be given again");
    let _nodes = start_from_bundles(&site);
    assert!(call(&site, "machines/pharmacy", "put prescription/1 aspirin"));

    // TJ7: another folder revokes while a request is out.
    shell(&site, "cp -a admin second");
    admin(&site, "cert issue pharmacy").unwrap();
    site.run("cert revoke --earlier pharmacy --config second/cluster.toml").unwrap();
    assert_refused(sign("pharmacy", "-copy_extensions copy"), "revoked");
    admin(&site, "fetch").unwrap();

    assert_refused(admin(&site, "cert new-authority --ca root.pem --ca-key issuing.key"), "no CA");
    admin(&site, "cert new-authority --ca issuing.pem --ca-key issuing.key").unwrap();
    hand_out(&site);
    admin(&site, "cert issue --all").unwrap();
    hand_out(&site);
    assert!(call(&site, "machines/pharmacy", "get prescription/1"));
}
