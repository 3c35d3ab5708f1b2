//! What operators are told while a node is sent the values of slots that have been trimmed.

use std::fs;
use std::net::TcpStream;

use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{Site, eventually};
use crate::monitor::{KEEPERS, total};

/// Of 8 KiB: more than the 32 MiB that are sent without pacing.
const RECORDS: u64 = 8000;

fn node(site: &Site, name: &str) -> Value {
    let nodes = site.status()["nodes"].take();
    nodes.as_array().unwrap().iter().find(|node| node["name"] == name).unwrap().clone()
}

#[test]
fn a_node_that_lacks_old_values_is_catching_up_and_says_how_many() {
    let site = Site::new();
    let slow = "[tuning]\nsegment_bytes = \"1MiB\"\ncatch_up_bytes_per_second = \"4MiB\"";
    site.configure(|text| text.replace("[tuning]", slow));
    let _dev = site.dev("");
    site.run(&format!("bench --load {RECORDS} --duration 0s --connections 6")).unwrap();
    // That trims the slots of all the values, and does not send them again.
    site.run("site-key change").unwrap();

    let standby = site.status()["nodes"]
        .as_array()
        .unwrap()
        .iter()
        .find(|it| it["state"] == "standby")
        .cloned();
    let standby = standby.unwrap()["name"].as_str().unwrap().to_owned();
    for (name, gauge, done) in [
        ("acceptor-7", "acceptor_missing_values", "voting"),
        (&standby, "missing_values", "standby"),
    ] {
        site.signal(&[name], Signal::KILL);
        site.await_state(name, &["down"]);
        fs::remove_dir_all(site.path(&format!("data/{name}"))).unwrap();
        let _running = site.serve(name);
        eventually("an estimate", || {
            let node = node(&site, name);
            let values = node["values_missing"].as_u64().unwrap_or(0);
            let remarks = node["warnings"].to_string();
            assert!(
                values < 2 * RECORDS && (values == 0 || node["state"] == "catching-up"),
                "{node}"
            );
            values > 0
                && (1..100).contains(&node["percent_done"].as_u64().unwrap())
                && remarks.contains(&format!("{values} values to go, about"))
                && KEEPERS
                    .iter()
                    .all(|port| TcpStream::connect(("127.0.0.1", site.base_port + port)).is_ok())
                && total(&site, gauge) > 0.0
        });
        site.await_state(name, &[done]);
        eventually("its figures to be right", || {
            let (node, folder) = (node(&site, name), site.path(&format!("data/{name}/shard-0")));
            let folder = if done == "standby" { folder.join("log") } else { folder };
            let sizes = fs::read_dir(folder).unwrap().flatten().flat_map(|it| it.metadata());
            let on_disk: u64 = sizes.map(|it| it.len()).sum();
            let reported = node["log_bytes"].as_u64().unwrap();
            node["values_missing"] == 0 && reported.abs_diff(on_disk) < on_disk / 10
        });
    }
}
