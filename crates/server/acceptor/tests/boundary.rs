//! An acceptor cannot leak what it has no code to read.

use std::process::Command;

#[test]
fn an_acceptor_links_nothing_that_rebuilds_or_holds_records() {
    let tree = Command::new(env!("CARGO"))
        .args(["tree", "--offline", "--package=acceptor", "--edges=normal", "--all-features"])
        .args(["--prefix=none", "--format={p}"])
        .output()
        .unwrap();
    assert!(tree.status.success(), "{}", String::from_utf8_lossy(&tree.stderr));
    let tree = String::from_utf8(tree.stdout).unwrap();
    let crates: Vec<_> = tree.lines().filter_map(|line| line.split(' ').next()).collect();
    assert!(crates.contains(&"paxos"));
    for trusted in ["dealing", "store", "records", "keeper", "keeper-server", "etcd-api"] {
        assert!(!crates.contains(&trusted), "the acceptor depends on {trusted}");
    }
}
