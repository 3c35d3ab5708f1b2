use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::fd::OwnedFd;
use std::process::Command;

use rustix::process::{Signal, kill_process};
use serde_json::Value;

use crate::harness::{Site, eventually};

/// `dev`'s monitor ports, above its base.
pub const KEEPERS: [u16; 3] = [20, 21, 22];
const ACCEPTOR_1: u16 = 23;

/// The status code, and the body.
pub fn get(site: &Site, port: u16, path: &str) -> (u16, String) {
    let mut tcp = TcpStream::connect(("127.0.0.1", site.base_port + port)).unwrap();
    write!(tcp, "GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n").unwrap();
    let mut response = String::new();
    tcp.read_to_string(&mut response).unwrap();
    let (head, body) = response.split_once("\r\n\r\n").unwrap();
    (head.split(' ').nth(1).unwrap().parse().unwrap(), body.to_owned())
}

/// Adds up, over the keepers, the series that start like this.
pub fn total(site: &Site, series: &str) -> f64 {
    let text = KEEPERS.map(|port| get(site, port, "/metrics").1).concat();
    let lines = text.lines().filter(|line| line.starts_with(&format!("blindlog_{series}")));
    lines.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).sum()
}

fn kill(site: &Site, names: &[&str]) {
    names.iter().for_each(|name| kill_process(site.pid(name), Signal::KILL).unwrap());
}

#[test]
fn metrics_and_readiness_follow_the_cluster_and_show_no_record() {
    let site = Site::new();
    let _dev = site.dev("");
    eventually("all to be ready", || (20..30).all(|port| get(&site, port, "/ready").0 == 200));
    let watch = site.watch("patient/ada");
    eventually("the watch to be counted", || total(&site, "watches") == 1.0);
    site.etcdctl("put patient/ada penicillin").unwrap();
    eventually("its event to be counted", || total(&site, "watch_events_total") == 1.0);
    drop(watch);
    eventually("its end to be counted", || total(&site, "watches") == 0.0);
    site.etcdctl("get patient/ada").unwrap();
    site.etcdctl("get patient/ada --rev 99").unwrap_err();
    for series in [
        r#"requests_total{method="put",outcome="ok",shard="0"}"#,
        r#"requests_total{method="range",outcome="ok",shard="0"}"#,
        r#"requests_total{method="range",outcome="invalid",shard="0"}"#,
        r#"request_seconds_count{kind="write",shard="0"}"#,
        r#"request_seconds_count{kind="read",shard="0"}"#,
    ] {
        assert_eq!(total(&site, series), 1.0, "{series}");
    }
    for stage in ["synced", "released", "committed", "applied"] {
        let series = format!(r#"slot_stage_seconds_count{{shard="0",stage="{stage}"}}"#);
        eventually(&series, || total(&site, &series) >= 2.0);
    }
    assert!(total(&site, r#"leader_wait_seconds_total{reason="clients""#) > 0.0);
    assert!(total(&site, "elections_won_total") >= 1.0);
    eventually("two to spare at each keeper", || total(&site, "failures_to_spare") == 6.0);

    let pages =
        (20..30).flat_map(|port| ["/metrics", "/status.json"].map(|at| get(&site, port, at).1));
    let all: String = pages.collect();
    assert!(!all.contains("patient") && !all.contains("penicillin"));
    let rules = include_str!("../../../../../docs/alerts.yml");
    let words = rules.split(|letter: char| !letter.is_ascii_lowercase() && letter != '_');
    for name in words.filter(|word| word.starts_with("blindlog_")) {
        let is_exported = [' ', '{'].iter().any(|next| all.contains(&format!("\n{name}{next}")));
        // These are absent while all is well, so the most that can be seen is that they exist.
        let is_declared = ["blindlog_impaired", "blindlog_refusing_writes"].contains(&name)
            && include_str!("../../src/monitor/gauges.rs")
                .contains(&format!("(\"{}\", status.", name.trim_start_matches("blindlog_")));
        assert!(is_exported || is_declared, "the alert rules name {name}, which no node exports");
    }
    assert_eq!(get(&site, ACCEPTOR_1, "/").0, 404);

    kill(&site, &["acceptor-5", "acceptor-6", "acceptor-7"]);
    eventually("the keepers to notice", || total(&site, "serving") == 0.0);
    for port in KEEPERS {
        eventually("the keeper to be unready", || get(&site, port, "/ready").0 == 503);
        assert_eq!(get(&site, port, "/health").0, 200);
    }
    assert_eq!(total(&site, "low_on_space"), 0.0, "a lack of votes is no lack of space");
}

#[test]
fn a_keeper_that_is_stopping_is_not_ready() {
    let site = Site::new();
    let _dev = site.dev("");
    // A stopping keeper waits for this. It has accepted it once it has answered a later caller.
    let _lingerer = TcpStream::connect(("127.0.0.1", site.base_port)).unwrap();
    eventually("every keeper to answer", || site.etcdctl("endpoint health").is_ok());
    kill_process(site.pid("keeper-a1"), Signal::TERM).unwrap();
    eventually("it to say so", || get(&site, KEEPERS[0], "/ready") == (503, "stopping\n".into()));
}

#[test]
fn a_node_serves_without_its_monitor_port_and_takes_it_once_it_is_free() {
    let site = Site::new();
    let _dev = site.dev("");
    let address = ("127.0.0.1", site.base_port + ACCEPTOR_1);
    kill(&site, &["acceptor-1", "acceptor-2", "acceptor-3"]);
    let mut occupant = None;
    eventually("the port to be free", || {
        occupant = TcpListener::bind(address).ok();
        occupant.is_some()
    });
    let _acceptor = site.serve("acceptor-1");
    eventually("it to make up the quorum", || site.etcdctl("put patient/ada well").is_ok());
    // Closing is not enough: a child that another test is starting has a copy, which would go on listening.
    TcpStream::from(OwnedFd::from(occupant.unwrap())).shutdown(Shutdown::Both).unwrap();
    eventually("it to take the port", || TcpStream::connect(address).is_ok());
    assert_eq!(get(&site, ACCEPTOR_1, "/health").0, 200);
}

#[test]
fn every_line_of_a_json_log_is_an_object_that_names_the_node() {
    let site = Site::new();
    site.configure(|text| text);
    let log = site.run("serve --node acceptor-1 --log-format json").unwrap_err();
    let lines = Vec::from_iter(log.lines().map(|line| line.parse::<Value>().unwrap()));
    assert!(lines.iter().all(|line| line["node"] == "acceptor-1"), "{log}");
    assert!(lines.last().unwrap()["message"].as_str().unwrap().contains(".pem"), "{log}");
}

#[test]
#[ignore = "needs chromium"]
fn a_browser_shows_the_status_page() {
    let site = Site::new();
    let _dev = site.dev("--shards 4");
    let shown = || {
        let mut browser = Command::new("chromium");
        browser.args(["--headless", "--disable-background-networking", "--dump-dom"]);
        browser.args(rustix::process::geteuid().is_root().then_some("--no-sandbox"));
        browser.arg("--virtual-time-budget=3000");
        browser.arg(format!("--user-data-dir={}", site.path("browser").display()));
        browser.arg(format!("http://127.0.0.1:{}/", site.base_port + KEEPERS[0]));
        String::from_utf8(browser.output().expect("chromium is installed").stdout).unwrap()
    };
    let await_page = |parts: &[&str]| {
        eventually(&format!("the page to show {parts:?}"), || {
            let page = shown();
            parts.iter().all(|part| page.contains(part))
        });
    };
    await_page(&[
        r#"<body class="good">"#,
        "can take 2 more failures",
        "10 nodes · 4 shards",
        "<svg",
    ]);
    kill(&site, &["acceptor-5"]);
    await_page(&[r#"<body class="warn">"#, r#"<i class="down"></i>acceptor-5"#, "not running"]);
    kill(&site, &["acceptor-6", "acceptor-7"]);
    await_page(&[r#"<body class="bad">"#, "1 of acceptor-5, acceptor-6, acceptor-7 to come back"]);
}

/// K167a
#[test]
fn status_shows_a_restart_for_as_long_as_it_is_due() {
    let site = Site::new();
    let _dev = site.dev("");
    let due = || site.status().to_string().matches("waits for its restart").count();
    assert_eq!(due(), 0);
    let text = std::fs::read_to_string(site.path("cluster.toml")).unwrap();
    let text = text.replace("[tuning]\n", "[tuning]\nscrub_bytes_per_second = \"3MiB\"\n");
    std::fs::write(site.path("cluster.toml"), text).unwrap();
    site.run("apply --yes").unwrap();
    eventually("every node to say so", || due() == 10);
    let old = site.pid("acceptor-1");
    kill(&site, &["acceptor-1"]);
    eventually("it to end", || crate::harness::is_gone(old));
    let _restarted = site.serve("acceptor-1");
    site.await_state("acceptor-1", &["voting"]);
    eventually("the others to say so", || due() == 9);
}
