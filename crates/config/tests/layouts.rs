//! Starts from the `dev` cluster, breaks one thing at a time, and reads the complaint.

use std::path::Path;
use std::time::Duration;

use config::{Cluster, DevCluster, Tuning};
use paxos::{AcceptorId, ClusterId, KeeperId, Quorums, Sharing};

const DEV: DevCluster =
    DevCluster { id: ClusterId(u64::MAX - 1), base_port: 4000, sharing: Sharing::Ssms, wan: true };

fn parse(text: &str) -> Cluster {
    Cluster::parse(text, "here/cluster.toml").unwrap_or_else(|error| panic!("{error}"))
}

#[test]
fn the_dev_cluster_is_larkspur() {
    let cluster = parse(&DEV.to_toml());
    assert_eq!((cluster.id, cluster.sharing), (DEV.id, Sharing::Ssms));
    assert_eq!(cluster.quorums(), Quorums::new(7, 3, 5, 5).unwrap());
    assert_eq!(cluster.tuning.election_timeout, Tuning::default().election_timeout);
    let clients: Vec<_> = cluster.keepers().filter_map(|(_, k)| k.client.as_deref()).collect();
    assert_eq!(clients, ["127.0.0.1:4000", "127.0.0.1:4001", "127.0.0.1:4002"]);
    assert_eq!(cluster.keeper_id("keeper-b1"), Some(KeeperId(2)));
    assert_eq!(cluster.acceptor_id("acceptor-7"), Some(AcceptorId(7)));
    assert_eq!((cluster.keeper_id("acceptor-7"), cluster.acceptor_id("keeper-b1")), (None, None));
    assert_eq!(cluster.data_dir("keeper-a1"), Path::new("here/data/keeper-a1"));
    assert_eq!(cluster.pki_dir(), Path::new("here/pki"));

    let leader = cluster.node("keeper-b1").unwrap();
    let delays = cluster.acceptors().map(|(_, to)| cluster.injected_delay(leader, to));
    let expected = [1000, 0, 5000, 5000, 10_000, 10_000, 17_500].map(Duration::from_micros);
    assert_eq!(delays.collect::<Vec<_>>(), expected);
}
