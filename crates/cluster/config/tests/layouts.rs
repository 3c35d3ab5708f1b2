//! Starts from the `dev` cluster, breaks one thing at a time, and reads the complaint.

use std::path::Path;
use std::time::Duration;

use config::{Cluster, DevCluster, Load, Plan, Tuning};
use paxos::{ClusterId, Quorums, Sharing};

const DEV: DevCluster =
    DevCluster { id: ClusterId(u64::MAX - 1), base_port: 4000, sharing: Sharing::Ssms, wan: true };

fn parse(text: &str) -> Cluster {
    Cluster::parse(text, "here/cluster.toml").unwrap_or_else(|error| panic!("{error}"))
}

/// The `dev` file, with the first occurrence of each text replaced. Comments are left out, so
/// that their examples match nothing.
fn edited(edits: &[(&str, &str)]) -> String {
    let text = DEV.to_toml();
    let mut text =
        text.lines().filter(|line| !line.starts_with('#')).collect::<Vec<_>>().join("\n");
    for (old, new) in edits {
        assert!(text.contains(old), "{old}");
        text = text.replacen(old, new, 1);
    }
    text
}

#[track_caller]
fn assert_refused(edits: &[(&str, &str)], phrases: &[&str]) {
    let error = Cluster::parse(&edited(edits), "cluster.toml").expect_err("accepted").to_string();
    assert_says(&error, phrases);
}

#[track_caller]
fn assert_says(text: &str, phrases: &[&str]) {
    for phrase in phrases {
        assert!(text.contains(phrase), "{phrase:?} is not in:\n{text}");
    }
}

fn plan(edits: &[(&str, &str)]) -> String {
    Plan::new(&parse(&edited(edits)), Load::default()).to_string()
}

#[test]
fn a_reserve_too_small_for_a_batch_is_raised() {
    let knobs = "[tuning]\nreserve_bytes = '1KiB'\nsegment_bytes = '1MiB'";
    let cluster = parse(&edited(&[("[tuning]", knobs)]));
    assert_eq!(cluster.tuning_of(&cluster.nodes()[0]).reserve_bytes, 8 << 20);
}

#[test]
fn a_batch_is_closed_before_it_outgrows_a_frame() {
    let cluster = parse(&edited(&[("[tuning]", "[tuning]\nbatch_bytes_max = '256MiB'")]));
    assert_eq!(cluster.tuning.batch_bytes_max, 32 << 20);
}

#[test]
fn an_enormous_size_or_time_can_still_be_added_to() {
    let knobs = "[tuning]\nreserve_bytes = '15EiB'\nscrub_interval = '500000000000years'";
    let tuning = parse(&edited(&[("[tuning]", knobs)])).tuning.clone();
    assert!(tuning.reserve_bytes.checked_mul(16).is_some());
    assert!(std::time::Instant::now().checked_add(16 * tuning.scrub_interval).is_some());
}

#[test]
fn the_dev_cluster_is_larkspur() {
    let cluster = parse(&DEV.to_toml());
    assert_eq!((cluster.id, cluster.sharing), (DEV.id, Sharing::Ssms));
    assert_eq!(cluster.quorums(), Quorums::new(7, 3, 5, 5).unwrap());
    assert_eq!(cluster.tuning.election_timeout, Tuning::default().election_timeout);
    let clients: Vec<_> = cluster.keepers().filter_map(|k| k.client.as_deref()).collect();
    assert_eq!(clients, ["127.0.0.1:4000", "127.0.0.1:4001", "127.0.0.1:4002"]);
    let [shard] = cluster.shards() else { panic!("not one shard") };
    assert_eq!(shard.keepers[2], "keeper-b1");
    assert_eq!(shard.acceptors[6], "acceptor-7");
    assert_eq!(cluster.data_dir("keeper-a1"), Path::new("here/data/keeper-a1"));
    assert_eq!(cluster.pki_dir(), Path::new("here/pki"));

    let leader = cluster.node("keeper-b1").unwrap();
    let delays = cluster.members(shard).skip(3).map(|to| cluster.injected_delay(leader, to));
    let expected = [1000, 0, 5000, 5000, 10_000, 10_000, 17_500].map(Duration::from_micros);
    assert_eq!(delays.collect::<Vec<_>>(), expected);
}

#[test]
fn a_broken_rule_is_reported_at_its_lines() {
    for (old, new, mark) in [
        ("accept = 5", "accept = 4", "[quorums]"),
        ("zone = \"provider-c\"", "zone = \"nowhere\"", "nowhere"),
        ("share = 7", "share = 9", "share = 9"),
        ("4019", "4018", "4018"),
        ("pretend-acceptor-1", "pretend-keeper-a1", "pretend-keeper-a1"),
        ("zone = \"provider-c\"", "zone = \"provider-b\"", "zone = \"provider-b\""),
        ("admin = true", "", "[[client]]"),
    ] {
        let text = edited(&[(old, new)]);
        let lines = (1..).zip(text.lines()).filter(|(_, line)| line.contains(mark));
        let lines = Vec::from_iter(lines.map(|(number, _): (usize, _)| number.to_string()));
        let label = if lines.len() == 1 { "line" } else { "lines" };
        assert_refused(&[(old, new)], &[&format!("- {label} {}: ", lines.join(", "))]);
    }
}

#[test]
fn nothing_is_delayed_unless_asked_for() {
    for text in
        [DevCluster { wan: false, ..DEV }.to_toml(), edited(&[("inject = true", "inject = false")])]
    {
        let cluster = parse(&text);
        let [from, to] = ["keeper-a1", "acceptor-7"].map(|name| cluster.node(name).unwrap());
        assert_eq!(cluster.injected_delay(from, to), Duration::ZERO);
    }
}

#[test]
fn the_defaults_that_the_dev_file_shows_are_the_real_ones() {
    let text = DEV.to_toml();
    let (head, tuning) = text.split_once("\n[tuning]\n").unwrap();
    let shown = tuning.lines().filter_map(|line| line.strip_prefix("# "));
    let shown: Vec<_> = shown.filter(|line| line.contains(" = ")).collect();
    assert!(!shown.is_empty());
    assert_eq!(parse(&format!("{head}\n[tuning]\n{}", shown.join("\n"))).tuning, Tuning::default());
}

#[test]
fn tuning_takes_human_units() {
    let knobs =
        "[tuning]\nelection_timeout = '1s 500ms'\nbatch_interval = '0ms'\nwindow_bytes = '1.5GiB'";
    let tuning = parse(&edited(&[("[tuning]", knobs)])).tuning;
    assert_eq!(tuning.election_timeout, Duration::from_millis(1500));
    assert_eq!((tuning.batch_interval, tuning.window_bytes), (Duration::ZERO, 3 << 29));
}

#[test]
fn a_share_number_is_what_the_file_says_not_a_position() {
    let cluster = parse(&edited(&[("share = 2", "share = 1"), ("share = 1", "share = 2")]));
    assert_eq!(cluster.shards()[0].acceptors[0], "acceptor-2");
}

#[test]
fn a_bad_value_or_unknown_key_is_refused_with_its_line() {
    for (old, new, fix) in [
        ("[tuning]", "[tuning]\nelection_timeout = 700", "with its unit"),
        ("[tuning]", "[tuning]\nrequest_timeout = '0s'", "above zero"),
        ("[tuning]", "[tuning]\nwindow_bytes = 'lots'", "64MiB"),
        ("[tuning]", "[tuning]\nsegment_bytes = '1025MiB'", "at most \"1GiB\""),
        ("[tuning]", "[tuning]\nwindow_slots = 0", "above zero"),
        ("[tuning]", "[tuning]\nwindow_slot = 9", "`window_slots`"),
        ("[tuning]", "[tunning]", "`tuning`"),
        ("trusted = false", "trustd = false", "`trusted`"),
        ("share = 3", "shares = 3", "`share`"),
        ("\"ssms\"", "\"rot13\"", "`shamir` or `ssms`"),
        ("fffffffffffffffe", "larkspur", "16 hexadecimal digits"),
        ("\"acceptor-1\"", "\"../acceptor-1\"", "a-z, 0-9"),
        ("127.0.0.1:4013", "nowhere", "host:port"),
        ("127.0.0.1:4013", "127.0.0.1:65536", "host:port"),
    ] {
        let culprit = new.lines().last().unwrap();
        let line = 1 + edited(&[(old, new)]).lines().position(|l| l.contains(culprit)).unwrap();
        assert_refused(&[(old, new)], &[&format!("line {line},"), fix]);
    }
}

#[test]
fn broken_arithmetic_is_refused() {
    assert_refused(
        &[("accept = 5", "accept = 4")],
        &["[quorums]", "at least acceptors + threshold"],
    );
    assert_refused(&[("threshold = 3", "threshold = 1")], &["at least 2"]);
    assert_refused(&[("prepare = 5", "prepare = 8")], &["can never be met"]);
}

#[test]
fn no_untrusted_party_may_have_three_shares() {
    let moved = ("zone = \"provider-c\"", "zone = \"provider-a\"");
    assert_refused(&[moved], &["provider-a is untrusted", "share 7 (acceptor-7 in provider-a)"]);

    let (b, c) = ("name = \"provider-b\"", "name = \"provider-c\"");
    let owned = |zone| format!("{zone}\nprovider = 'nimbus'");
    assert_refused(&[(b, &owned(b)), (c, &owned(c))], &["nimbus is untrusted", "2 at most"]);

    let site = "name = \"site-a\"";
    assert_refused(&[(site, &owned(site)), (c, &owned(c))], &["nimbus runs both"]);
    // A trusted zone holds the records anyway.
    parse(&edited(&[("zone = \"provider-a\"", "zone = \"site-a\""); 2]));
}

#[test]
fn keepers_must_be_trusted_and_outnumber_the_crashes() {
    let moved = ("zone = \"site-b\"", "zone = \"provider-c\"");
    assert_refused(&[moved], &["keeper-b1 holds readable records", "move it to a trusted zone"]);

    let text = edited(&[]);
    let keeper = text.split("[[node]]").find(|table| table.contains("keeper-a2")).unwrap();
    let removed = (&*format!("[[node]]{keeper}"), "");
    assert_refused(&[removed], &["too few keepers: with 2", "run at least 3"]);
    parse(&edited(&[removed, ("accept = 5", "accept = 6")]));
}

#[test]
fn every_node_needs_its_own_machine() {
    let shared = ("pretend-acceptor-1", "pretend-keeper-a1");
    assert_refused(&[shared], &["keeper-a1 and acceptor-1 share the machine pretend-keeper-a1"]);

    let unsaid =
        [("machine = \"pretend-acceptor-3\"", ""), ("machine = \"pretend-acceptor-4\"", "")];
    assert_refused(&unsaid, &["acceptor-3 and acceptor-4 share the machine 127.0.0.1"]);
    let apart = parse(&edited(&[unsaid[0], unsaid[1], ("127.0.0.1:4015", "[2001:db8::1]:4015")]));
    assert_eq!(apart.node("acceptor-3").unwrap().machine(), "2001:db8::1");
}

#[test]
fn duplicates_gaps_and_dangling_names_are_refused() {
    for (old, new, phrase) in [
        ("\"acceptor-2\"", "\"acceptor-1\"", "the node name acceptor-1 appears more than once"),
        ("name = \"site-b\"", "name = \"site-a\"", "the zone name site-a appears"),
        (":4013", ":4000", "the address 127.0.0.1:4000 appears"),
        ("share = 2", "share = 1", "the share number 1 appears"),
        ("share = 2", "share = 1", "no acceptor holds share 2"),
        ("share = 2", "share = 0", "acceptor-2 names share 0; use a number from 1 to 7"),
        ("share = 2", "", "acceptor-2 lacks `share`"),
        ("share = 2", "share = 2\nclient = 'host:1'", "acceptor-2 has `client`"),
        ("client = \"127.0.0.1:4000\"", "", "keeper-a1 lacks `client`"),
        ("zone = \"provider-c\"", "zone = \"mars\"", "acceptor-7 names the zone mars"),
        ("[\"site-a\", \"site-b\"]", "[\"site-a\", \"mars\"]", "[wan] names the zone mars"),
        (
            "[\"site-a\", \"site-b\"]",
            "[\"provider-a\", \"site-a\"]",
            "provider-a and site-a appears",
        ),
        ("\"acceptor-2\"", "\"ca\"", "the name ca would clash"),
    ] {
        assert_refused(&[(old, new)], &[phrase]);
    }
}

#[test]
fn the_plan_for_larkspur() {
    assert_eq!(plan(&[]), include_str!("larkspur-plan.txt"));
}

#[test]
fn a_plan_warns_of_a_thin_link_and_of_a_trail_that_is_too_small() {
    let plan = |load| Plan::new(&parse(&edited(&[])), load).to_string();
    let busy = plan(Load { link_megabits: 1000, reads_per_write: 3.0, ..Load::default() });
    assert_says(&busy, &["1000 Mbit/s is too thin a link. A keeper needs", "It lasts 10.4 days"]);
    let quiet = plan(Load { writes_per_second: 100, link_megabits: 1000, ..Load::default() });
    assert!(!quiet.contains("WARNING"), "{quiet}");
}

/// Ten machines took 31, 10, 2 and 56 s. See `journal/plan.md`.
#[test]
fn a_plan_foretells_the_repairs_that_were_measured() {
    let load = Load { live_bytes: 200_000 * 8192, link_megabits: 500, ..Load::default() };
    let load = Load { mean_writes_per_second: Some(0), ..load };
    assert_says(
        &Plan::new(&parse(&edited(&[])), load).to_string(),
        &["keeper is refilled in 31 s", "acceptor is refilled in 11 s", "whole after 61 s"],
    );
}

#[test]
fn a_plan_follows_the_layout() {
    assert_says(
        &plan(&[("\"ssms\"", "\"shamir\"")]),
        &["every call sends 2.7 GB/s", "An acceptor needs 4.1 TB of disk"],
    );

    let one_site = plan(&[("zone = \"site-b\"", "zone = \"site-a\"")]);
    assert_says(&one_site, &["Without site-a it WAITS: no keeper is left"]);

    let mostly_home = plan(&[
        ("zone = \"provider-a\"", "zone = \"site-b\""),
        ("zone = \"provider-a\"", "zone = \"site-b\""),
        ("zone = \"provider-c\"", "zone = \"site-a\""),
    ]);
    assert_says(&mostly_home, &["Without site-b it WAITS: too few", "together can read nothing"]);

    let unmeasured = plan(&[("[\"site-b\", \"provider-c\"]", "[\"provider-b\", \"provider-c\"]")]);
    assert_says(&unmeasured, &["Led from site-a: reads 20ms", "Led from site-b: unknown"]);
}

/// The edit that gives the node of this name these lines.
fn cold(name: &str, lines: &str) -> (String, String) {
    (format!("name = \"{name}\""), format!("name = \"{name}\"\n{lines}"))
}

fn bucket(name: &str, place: &str, company: &str) -> (String, String) {
    cold(name, &format!("cold_storage = '{place}'\ncold_storage_company = '{company}'"))
}

fn edits(all: &[(String, String)]) -> Vec<(&str, &str)> {
    all.iter().map(|(old, new)| (&**old, &**new)).collect()
}

#[test]
fn a_bucket_must_be_its_nodes_companys_alone() {
    let own = [
        bucket("acceptor-1", "s3://ours/1", "site-b"),
        bucket("acceptor-2", "s3://ours/2", "site-b"),
        bucket("acceptor-3", "s3://a", "Provider A, Inc."),
        bucket("acceptor-4", "s3://a", "provider-a"),
        cold("acceptor-5", "cold_storage = '/mnt/cold'\nhot_bytes = '2GiB'"),
    ];
    assert_says(
        &plan(&edits(&own)),
        &["acceptor-3 keeps 64.0 GiB", "2.0 GiB of values on its disk, and the rest in /mnt/cold"],
    );

    let refused = |all: &[(String, String)], phrase| assert_refused(&edits(all), &["line", phrase]);
    refused(&[bucket("acceptor-3", "s3://a", "provider-b")], "would hold a further share");
    refused(&[bucket("acceptor-3", "s3://a", "site-a")], "would hold a further share");
    refused(&[bucket("acceptor-1", "s3://a", "provider-a")], "would hold a further share");
    refused(&[cold("acceptor-3", "cold_storage = 's3://a'")], "does not say which company");
    let shared = [own[2].clone(), bucket("acceptor-5", "s3://A/5", "provider-b")];
    refused(&shared, "the same cold storage as acceptor-3");
    let nested = [own[4].clone(), cold("acceptor-7", "cold_storage = '/mnt/cold/7'")];
    refused(&nested, "the same cold storage as acceptor-5");

    let pretence = [("[quorums]".to_owned(), "pretend_buckets = true\n[quorums]".to_owned())];
    parse(&edited(&edits(&[&shared[..], &pretence].concat())));
    let apart = [("127.0.0.1:4017".to_owned(), "127.0.0.2:4017".to_owned())];
    refused(&[&shared[..], &pretence, &apart].concat(), "the same cold storage as acceptor-3");
}

#[test]
fn cold_storage_that_cannot_be_meant_is_refused() {
    let refused = |all: &[(String, String)], phrase| assert_refused(&edits(all), &["line", phrase]);
    refused(&[bucket("keeper-a1", "s3://a", "provider-a")], "would hold a further");
    refused(&[bucket("acceptor-3", "s3://id:secret@a", "provider-a")], "in the node's environment");
    refused(&[bucket("acceptor-3", "gs://a", "provider-a")], "s3://BUCKET/PREFIX");
    refused(&[cold("acceptor-3", "cold_storage = 'cold'")], "whole path");
    refused(&[cold("acceptor-3", "cold_storage = '/c'\nhot_bytes = '64KiB'")], "at least");
    refused(&[cold("acceptor-3", "cold_storage_company = 'provider-a'")], "has no `cold_storage`");
    let earlier = ("protocol = 14".to_owned(), "protocol = 13".to_owned());
    refused(&[earlier.clone(), cold("acceptor-3", "cold_storage = '/c'")], "blindlog upgrade");
    refused(&[earlier, cold("acceptor-3", "hot_bytes = '1GiB'")], "blindlog upgrade");
}
