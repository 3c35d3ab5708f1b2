//! Which nodes must restart for a change.

use config::{Change, Cluster, DevCluster};
use paxos::{ClusterId, Sharing};

const TUNING: &str = "\n[tuning]\n";
const KEEPERS: &str = "keeper-a1 keeper-a2 keeper-b1";

/// A file in which `edit` follows `anchor`.
fn with(anchor: &str, edit: &str) -> Result<Cluster, config::Error> {
    let dev = DevCluster { id: ClusterId(1), base_port: 4000, sharing: Sharing::Ssms, wan: false };
    let text = dev.to_toml().replace("history_bytes = \"128MiB\"", "");
    assert!(text.contains(anchor));
    Cluster::parse(&text.replacen(anchor, &format!("{anchor}{edit}"), 1), "cluster.toml")
}

fn restarts(anchor: &str, old: &str, new: &str) -> Vec<String> {
    let [old, new] = [old, new].map(|it| with(anchor, it).unwrap());
    let change = Change { old: &old, new: &new };
    change
        .restarts()
        .iter()
        .map(|(setting, nodes)| format!("{setting}: {}", nodes.join(" ")))
        .collect()
}

fn of_tuning(old: &str, new: &str) -> Vec<String> {
    restarts(TUNING, &format!("{old}\n"), &format!("{new}\n"))
}

#[test]
fn only_the_nodes_that_read_a_changed_setting_restart() {
    assert_eq!(of_tuning("", "cache_bytes = '2GiB'"), [format!("cache_bytes: {KEEPERS}")]);
    assert_eq!(of_tuning("cache_bytes = '2GiB'", ""), [format!("cache_bytes: {KEEPERS}")]);
    assert!(of_tuning("", "cache_bytes = '1024MiB'").is_empty());
    assert!(!of_tuning("", "scrub_interval = '1h'")[0].contains("keeper"));

    let lowered = &of_tuning("quota_bytes = '2TB'", "quota_bytes = '1TB'")[0];
    assert!(lowered.contains(KEEPERS) && lowered.ends_with("acceptor-7"));
    assert!(of_tuning("quota_bytes = '1TB'", "quota_bytes = '2TB'").is_empty());
    assert!(of_tuning("quota_bytes = '1TB'", "").is_empty());
}

#[test]
fn a_node_restarts_for_its_own_settings_unless_it_is_replaced() {
    let of_node = |old, new| restarts("name = \"keeper-a2\"\n", old, new);
    assert_eq!(of_node("", "quota_bytes = '1TB'\n"), ["quota_bytes: keeper-a2"]);
    assert_eq!(of_node("", "listen = '127.0.0.1:5000'\n"), ["listen: keeper-a2"]);
    assert_eq!(of_node("client_listen = '127.0.0.1:5000'\n", ""), ["client_listen: keeper-a2"]);
    assert!(of_node("", "generation = 1\nquota_bytes = '1TB'\n").is_empty());
    for (setting, port) in [("address", 4011), ("client", 4001), ("monitor", 4021)] {
        let anchor = format!("{setting} = \"127.0.0.1:{port}");
        assert_eq!(restarts(&anchor, "", "0"), [format!("{setting}: keeper-a2")]);
    }
}

#[test]
fn the_manual_marks_exactly_the_settings_that_need_no_restart() {
    let manual = include_str!("../../../../docs/operations/tuning.md");
    let knobs = manual.lines().filter_map(|it| it.strip_prefix("| `")?.split('|').next());
    let mut checked = 0;
    for knob in knobs {
        for setting in knob.split('`').step_by(2) {
            let edits = ["'17GiB'", "'17MiB'", "'2KiB'", "'9days'", "'9h'", "'9s'", "'9ms'", "7"];
            let edits = edits.into_iter().chain(["'acceptors'"]);
            let edits = Vec::from_iter(edits.map(|it| format!("{setting} = {it}\n")));
            let edit = edits.iter().find(|it| with(TUNING, it).is_ok()).expect(setting);
            assert_eq!(of_tuning("", edit).is_empty(), knob.ends_with("† "), "{setting}");
            checked += 1;
        }
    }
    assert!(checked > 20);
}
