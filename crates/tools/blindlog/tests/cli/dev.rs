//! `dev`, `serve`, `put`, `get`, `status` and `plan`.

use std::net::TcpListener;

use rustix::process::{Signal, kill_process};

use crate::harness::{Site, assert_refused, eventually, is_gone, paste};

#[test]
fn the_lines_that_dev_prints_save_a_record_and_read_it_back_without_two_machines() {
    let site = Site::new();
    let (_dev, output) = site.dev_with_output("--shards 2");
    let run = |part| {
        paste(output.iter().find(|it| it.starts_with("  ") && it.contains(part)).unwrap()).unwrap()
    };
    assert_refused(site.run("get patient/7/allergy"), "there is no record");
    assert!(run(" put --config ").starts_with("Saved at revision"));
    assert_eq!(run(" grep "), "no acceptor has it\n");
    assert!(run(" inspect ").contains("share"));
    run(" kill ");
    for name in ["keeper-a1", "acceptor-3"] {
        eventually("the node to be reaped", || is_gone(site.pid(name)));
    }
    assert_eq!(run(" get --config "), "penicillin\n");
    assert!(run(" status ").contains("down"));

    std::fs::write(site.path("data/acceptor-3/leak"), "penicillin").unwrap();
    assert!(run(" grep ").ends_with("acceptor-3/leak\n"));
}

#[test]
fn the_search_that_dev_prints_is_right_beside_a_vanished_file_and_fails_without_folders() {
    let site = Site::new();
    let (mut dev, output) = site.dev_with_output("");
    let search = || paste(output.iter().find(|it| it.contains(" grep ")).unwrap());
    assert!(dev.stop(Signal::INT).success());

    // Like a file that is deleted in mid-search, it is listed and cannot be opened.
    std::os::unix::fs::symlink("nothing", site.path("data/acceptor-1/vanished")).unwrap();
    assert_eq!(search().unwrap(), "no acceptor has it\n");
    std::fs::write(site.path("data/acceptor-3/leak"), "penicillin").unwrap();
    assert!(search().unwrap().ends_with("acceptor-3/leak\n"));

    std::fs::rename(site.path("data"), site.path("moved")).unwrap();
    assert!(!search().unwrap_err().contains("no acceptor has it"));
}

#[test]
fn a_cluster_is_created_stopped_and_resumed_with_its_records() {
    let site = Site::new();
    let mut dev = site.dev("--sharing shamir");
    site.etcdctl("put patient/7 penicillin").unwrap();
    assert_refused(site.run("dev"), "already running");

    let status = site.status();
    let names = status["nodes"].as_array().unwrap().iter().map(|node| node["name"].as_str());
    let pids: Vec<_> = names.map(|name| site.pid(name.unwrap())).collect();
    assert_eq!(pids.len(), 10);
    kill_process(site.pid("acceptor-2"), Signal::STOP).unwrap();
    site.await_state("acceptor-2", &["down"]);
    assert!(dev.stop(Signal::INT).success());
    assert!(pids.into_iter().all(is_gone));
    assert!(site.run("status").unwrap().contains("Waiting for a keeper"));

    assert_refused(site.run("dev --sharing ssms"), "uses shamir for life");
    assert_refused(site.run("dev --base-port 9"), "this cluster's ports start at");
    for (flags, inject) in [("--wan larkspur", "inject = true\n"), ("", "inject = false\n")] {
        let _dev = site.dev(flags);
        assert!(site.config().split("[tuning]").next().unwrap().contains(inject));
        assert_eq!(site.etcdctl("get patient/7").unwrap(), "patient/7\npenicillin\n");
    }
}

#[test]
fn a_dead_node_stays_dead_until_served_and_then_outlives_dev() {
    let site = Site::new();
    let dev = site.dev("");
    site.etcdctl("put patient/7 penicillin").unwrap();
    let pid = site.pid("acceptor-5");
    kill_process(pid, Signal::KILL).unwrap();
    eventually("the node to be reaped", || is_gone(pid));
    site.await_state("acceptor-5", &["down"]);

    std::fs::remove_dir_all(site.path("data/acceptor-5")).unwrap();
    let _revived = site.serve("acceptor-5");
    site.await_state("acceptor-5", &["voting"]);
    drop(dev);
    site.await_state("acceptor-5", &["voting"]);
    assert_refused(site.run("dev"), "acceptor-5 cannot listen");
}

#[test]
fn a_taken_port_is_reported_before_a_cluster_is_made() {
    let site = Site::new();
    let _squatter = TcpListener::bind(("127.0.0.1", site.base_port + 1)).unwrap();
    assert_refused(site.run(&format!("dev --base-port {}", site.base_port)), "--base-port");
    assert!(!site.path("cluster.toml").exists());
}

#[test]
fn plan_fails_on_a_layout_that_breaks_a_promise() {
    let site = Site::new();
    site.configure(|text| text);
    site.run("plan").unwrap();
    assert_refused(site.run("serve --node keeper-z"), "choose one of keeper-a1");
    assert_refused(site.run("status"), "ca.pem");

    site.configure(|text| text.replace("zone = \"provider-c\"", "zone = \"provider-a\""));
    assert_refused(site.run("plan"), "provider-a is untrusted and could read records");
}
