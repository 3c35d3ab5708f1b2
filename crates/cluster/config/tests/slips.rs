//! Values that cannot be meant are refused in new files and in changes, and open where they are stored.

use config::{Change, Cluster, DevCluster};
use paxos::{ClusterId, Sharing};

type Edits<'a> = &'a [(&'a str, &'a str)];

const HISTORY: &str = "history_bytes = \"128MiB\"";
const ZONE_B: &str = "name = \"provider-b\"";
const ZONE_C: &str = "name = \"provider-c\"";

fn parse(format: &str, edits: Edits) -> Result<Cluster, String> {
    let dev = DevCluster { id: ClusterId(1), base_port: 4000, sharing: Sharing::Ssms, wan: false };
    let text =
        edits.iter().fold(dev.to_toml().replace("format = 3", format), |text, (old, new)| {
            assert!(text.contains(old), "{old}");
            text.replacen(old, new, 1)
        });
    Cluster::parse(&text, "cluster.toml").map_err(|error| error.to_string())
}

#[track_caller]
fn assert_slip(edits: Edits, cause: &str) {
    let error = parse("format = 3", edits).map(drop).expect_err(cause);
    assert!(error.contains(cause) && error.contains("line"), "{cause}:\n{error}");
    for format in ["format = 2", ""] {
        let (clean, stored) = (parse(format, &[]).unwrap(), parse(format, edits).unwrap());
        assert!(Change { old: &clean, new: &stored }.check().is_err());
        Change { old: &stored, new: &stored }.check().unwrap();
        Change { old: &stored, new: &clean }.check().unwrap();
    }
}

#[test]
fn a_size_or_time_that_cannot_be_meant() {
    for (line, cause) in [
        ("quota_bytes = 500", "without a unit that is 500 bytes"),
        ("quota_bytes = '500'", "without a unit"),
        ("quota_bytes = 1.5", "without a unit"),
        ("quota_bytes = '500B'", "no room for a record"),
        ("history_bytes = 100_000", "without a unit"),
        ("catch_up_bytes_per_second = 200", "without a unit"),
        ("history_age = '6m'", "minutes or months"),
        ("history_age = '1y 6 m'", "minutes or months"),
        ("history_age = '6ms'", "only 6ms"),
        ("request_timeout = '5ms'", "only 5ms"),
        ("election_timeout = '700s'", "that is 11m 40s"),
        ("batch_interval = '3s'", "at most 1s"),
        ("log_to_live_ratio = 0.5", "1.0 or more"),
        ("log_to_live_ratio = nan", "1.0 or more"),
        ("index_cache_bytes = '1GiB'", "`cache_bytes`"),
    ] {
        assert_slip(&[(HISTORY, line)], cause);
    }
    assert_slip(&[("share = 7", "share = 7\nquota_bytes = 500")], "acceptor-7 has quota_bytes");
    let meant =
        "quota_bytes = 500_000_000_000\nhistory_age = '6months'\nseparate_value_bytes = 256";
    parse("format = 3", &[(HISTORY, meant)]).unwrap();
    let stored = parse("format = 2", &[(HISTORY, "index_cache_bytes = '3MiB'")]).unwrap();
    assert_eq!(stored.tuning.cache_bytes, 3 << 20);
}

#[test]
fn a_right_that_looks_like_a_pattern() {
    for prefix in [
        "*", "p/*", "p/**/o/", "p/*/{o}/", "p/?", "p/{id}/", "p/<id>", "p/:id/", "^p/", "p/%",
        "!p/vip/", "p/.+", r"p/\d+", "p/(a|b)/", "p/,q/", "p/ ",
    ] {
        let (plain, literal) = (format!("['{prefix}']"), format!("[{{ literal = '{prefix}' }}]"));
        assert_slip(&[("[\"\"]", &plain)], "one plain prefix");
        for (format, right) in [("format = 2", plain), ("format = 3", literal)] {
            let cluster = parse(format, &[("[\"\"]", &right)]).unwrap();
            let read = &cluster.client("client").unwrap().read;
            assert!(read.cover(prefix.as_bytes(), b"") && !read.cover(b"p/7/o/", b""));
        }
    }
}

#[test]
fn a_star_becomes_a_wildcard_only_when_it_is_written_anew() {
    let with = |format, right| parse(format, &[("[\"\"]", right)]).unwrap();
    let (old, new) = (with("format = 2", "['p/*/o/']"), with("format = 3", "['p/*/o/']"));
    let kept = with("format = 3", "[{ literal = 'p/*/o/' }]");
    let reads = |it: &Cluster| it.client("client").unwrap().read.cover(b"p/7/o/1", b"");
    assert_eq!([&old, &new, &kept].map(reads), [false, true, false]);
    let refusal = Change { old: &old, new: &new }.check().unwrap_err();
    assert!(refusal.to_string().contains("has stood for itself"));
    Change { old: &old, new: &kept }.check().unwrap();
    Change { old: &kept, new: &new }.check().unwrap();
}

#[test]
fn one_company_or_host_in_two_spellings() {
    let run_by = |zone: &str, company: &str| format!("{zone}\nprovider = '{company}'");
    for (one, other) in [
        ("aws", "AWS"),
        ("Big Cloud", "big-cloud"),
        ("OVH S.A.S.", "ovh"),
        ("AWS us-east-1", "Amazon Web Services"),
        ("nimbus-eu-west-1", "Nimbus (europe-north2)"),
        ("The Cumulus", "Cumulus GmbH & Co. KG"),
        ("Telefónica", "Ｔelefonica"),
    ] {
        let edits = [(ZONE_B, &*run_by(ZONE_B, one)), (ZONE_C, &run_by(ZONE_C, other))];
        assert_slip(&edits, "could read records");
    }
    let [sixth, seventh] = [(6, 4018), (7, 4019)].map(|(number, port)| {
        format!("machine = \"pretend-acceptor-{number}\"\naddress = \"127.0.0.1:{port}\"")
    });
    for (one, other) in [
        ("b1.example.net", "B1.example.net."),
        ("[2001:db8::1]", "[2001:DB8:0:0:0:0:0:01]"),
        ("10.0.0.1", "[::ffff:10.0.0.1]"),
        ("localhost", "[::1]"),
    ] {
        let (one, other) = (format!("address = '{one}:1'"), format!("address = '{other}:2'"));
        assert_slip(&[(&sixth, &one), (&seventh, &other)], "share the machine");
    }
    for host in ["10.1", "010.0.0.1", "0xA000001", "167772161"] {
        assert_slip(&[(&sixth, &format!("address = '{host}:1'"))], "four decimal numbers");
    }
}

#[test]
fn once_every_provider_is_named_a_new_zone_must_name_its_own() {
    let zones = ["a", "b", "c"].map(|it| format!("name = \"provider-{it}\""));
    let named = zones.clone().map(|it| format!("{it}\n{}", it.replace("name", "provider")));
    let mut edits = Vec::from_iter(zones.iter().zip(&named).map(|(old, new)| (&**old, &**new)));
    let old = parse("format = 3", &edits).unwrap();
    edits.push(("[tuning]", "[[zone]]\nname = 'aws-2'\ntrusted = false\n[tuning]"));
    let error = Change { old: &old, new: &parse("format = 3", &edits).unwrap() }.check();
    assert!(error.unwrap_err().to_string().contains("aws-2 does not say which company"));
}

/// UP8
#[test]
fn every_setting_that_shortens_the_audit_trail_is_dangerous() {
    let with = |line| parse("format = 3", &[(HISTORY, line)]).unwrap();
    let at_one_node = [("\"acceptor-7\"", "'acceptor-7'\nquota_bytes = '500MB'")];
    for new in [
        with("log_bytes_floor = '500MB'"),
        with("quota_bytes = '500MB'"),
        parse("format = 3", &at_one_node).unwrap(),
    ] {
        let dangers = Change { old: &with(""), new: &new }.dangers();
        assert!(dangers.iter().any(|it| it.contains("audit trail")), "{dangers:?}");
    }
}

#[test]
fn a_change_is_dangerous_if_it_could_discard_history_or_refuse_writes() {
    let with = |line| parse("format = 3", &[(HISTORY, line)]).unwrap();
    for (generous, tight) in [
        ("", "history_age = '6days'"),
        ("", "history_bytes = '1TB'"),
        ("history_bytes = '2GB'", "history_bytes = '1GB'"),
        ("", "quota_bytes = '500GB'"),
        ("quota_bytes = '2TB'", "quota_bytes = '1TB'"),
        ("", "reserve_bytes = '1TB'"),
        ("txn_operations_max = 1000", "txn_operations_max = 200"),
        ("txn_bytes_max = '4MiB'", "txn_bytes_max = '2MiB'"),
        ("reserve_bytes = '64MiB'", "reserve_bytes = '64MiB'\nbatch_bytes_max = '1TB'"),
    ] {
        let dangers = |old, new| Change { old: &with(old), new: &with(new) }.dangers().len();
        assert_eq!(dangers(generous, tight), 1, "{tight}");
        // A fixed size may be more than the default gives.
        assert_eq!(dangers(tight, generous), usize::from(tight == "history_bytes = '1TB'"));
    }
    let added = [("\"acceptor-7\"", "'acceptor-8'\nquota_bytes = '500MB'")];
    let (old, new) = (with(HISTORY), parse("format = 3", &added).unwrap());
    assert!(Change { old: &old, new: &new }.dangers()[0].contains("acceptor-8"));
    let new = parse("format = 3", &[(HISTORY, "history_bytes = '1GB'"), ("[\"\"]", "['', 'a/']")]);
    assert_eq!(
        Change { old: &with(HISTORY), new: &new.unwrap() }.lines(),
        [
            r#"+ client.client.read = "a/""#,
            r#"- tuning.history_bytes = "128MiB""#,
            r#"+ tuning.history_bytes = "1GB""#
        ]
    );
}

#[test]
fn an_integer_beyond_what_toml_allows_is_refused_at_its_line() {
    for format in ["format = 2", "format = 3"] {
        let error = parse(format, &[("version = 0", "version = 18446744073709551615")]);
        assert!(error.unwrap_err().contains("line 7"));
    }
}
