//! Starts from the example description, changes one thing at a time, and reads what comes of it.

use config::{Cluster, EXAMPLE_DESCRIPTION, Load, Plan};
use paxos::ClusterId;

fn edited(edits: &[(&str, &str)]) -> String {
    edits.iter().fold(EXAMPLE_DESCRIPTION.to_owned(), |text, (old, new)| {
        assert!(text.contains(old), "{old}");
        text.replacen(old, new, 1)
    })
}

fn lay_out(description: &str) -> Result<Cluster, String> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, description).unwrap();
    let text = config::lay_out(file.path(), ClusterId(7)).map_err(|error| error.to_string())?;
    Ok(Cluster::parse(&text, "cluster.toml").unwrap())
}

#[test]
fn addresses_and_rights_come_through() {
    let cluster = lay_out(&edited(&[("203.0.113.2", "[2001:db8::2]:443")])).unwrap();
    let addresses =
        |name| cluster.node(name).map(|it| (&*it.address, it.listen_address())).unwrap();
    assert_eq!(addresses("keeper-3"), ("10.2.0.11:2380", "10.2.0.11:2380"));
    assert_eq!(addresses("acceptor-3"), ("203.0.113.1:2380", "0.0.0.0:2380"));
    assert_eq!(addresses("acceptor-4"), ("[2001:db8::2]:443", "[::]:443"));
    let pharmacy = cluster.client("pharmacy").unwrap();
    assert!(pharmacy.read.cover(b"patient/7", b"") && !pharmacy.write.cover(b"patient/7", b""));
    assert!(!pharmacy.admin && cluster.client("client").unwrap().admin);
}

#[test]
fn with_shards_a_provider_may_have_many_hosts_and_still_two_numbers() {
    let more = [("\"b1.", "\"b3\", \"b4\", \"b5\", \"b6\", \"b1."), ("\"c1.", "\"c2\", \"c1.")];
    assert!(lay_out(&edited(&more)).unwrap_err().contains("or more and set `shards`"));
    let cluster = lay_out(&format!("shards = 6\n{}", edited(&more))).unwrap();
    assert_eq!(cluster.shards().len(), 6);
    // Six hosts share provider-b's two numbers, and the sites' two acceptors each have all shards.
    let plan = Plan::new(&cluster, Load::default()).to_string();
    for line in [
        "Stratus has seen 2 of the shares",
        "Without provider-b it keeps running.",
        "each month, and 226.5 MB/s",
        "The busiest acceptor, with 6 shards, receives 113.2 MB/s",
        "leading 2 of them, it sends 490.6 MB/s",
    ] {
        assert!(plan.contains(line), "{line}:\n{plan}");
    }
    for node in cluster.nodes() {
        assert!(cluster.shards().iter().any(|shard| shard.lists(&node.name)), "{node:?}");
    }
}

#[test]
fn a_mistake_is_reported_at_its_line_of_the_description() {
    let three_at_b = [("\"b1.", "\"c1.example.net\", \"b1."), ("[\"c1.example.net\"]", "[]")];
    let one_company = [("Cirrus", "STRATUS, Inc.")];
    for (edits, culprits, advice) in [
        (&three_at_b[..], &["b1.example"][..], "Stratus is untrusted and could read records"),
        (&one_company, &["b1.example", "c1.example"], "could read records"),
        (&[(", \"10.1.0.12\"", "")], &["10.1.0.11", "10.2.0.11"], "too few keepers"),
        (&[("10.2.0.21", "10.2.0.11:99")], &["10.2.0.11\"", "10.2.0.11:99"], "share the machine"),
        (&[("nat = true", "keepers = [\"k\"]")], &["[\"k\"]"], "keeper-4 holds readable records"),
        (&[("\"pharmacy\"", "\"keeper-1\"")], &["10.1.0.11", "keeper-1"], "would clash"),
        (&[("b2.example.net", "b2 example")], &["b2 example"], "write a host"),
        (&[("company = \"Cirrus\"", "")], &["provider-c"], "which company runs it"),
        (&[("Cirrus", " ")], &["provider-c"], "which company runs it"),
        (&[("c1.example.net", "B1.example.net.")], &["b1.example", "B1.example"], "the machine"),
        (&[("prescription/\"]", "patient/*x/\"]")], &["pharmacy"], "a `read` right with `*`"),
        (&[("# shards = 12", "shards = 99999")], &[], "use at most 1024"),
        (
            &[("# shards", "shards"), ("keepers = [", "#"), ("keepers = [", "#")],
            &[],
            "too few keepers",
        ),
        (&[("write =", "writes =")], &["writes ="], "expected one of"),
        (&[("[\"c1.example.net\"]", "[]")], &[], "6 hosts are listed under `acceptors`; list 7"),
    ] {
        let text = edited(edits);
        let line_of = |it: &&str| 1 + text.lines().position(|line| line.contains(it)).unwrap();
        let place = match culprits.iter().map(line_of).collect::<Vec<_>>()[..] {
            [one] => format!("line {one}"),
            [one, other] => format!("lines {one}, {other}:"),
            _ => String::new(),
        };
        let error = lay_out(&text).unwrap_err();
        assert!(error.contains(advice) && error.contains(&place), "{place} {advice}:\n{error}");
    }
}
