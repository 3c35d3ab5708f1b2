//! Placing shards on a pool of machines, and the signature on their first tables.

use config::{Cluster, DevCluster, Move, Role, rebalance, with_shards};
use itertools::Itertools;
use paxos::{ClusterId, ShardId, Sharing, TestKey};

const DEV: DevCluster =
    DevCluster { id: ClusterId(1), base_port: 4000, sharing: Sharing::Ssms, wan: false };

/// The nodes of `dev` again, under other names.
fn more_nodes(copies: std::ops::Range<usize>) -> String {
    let dev = parse(&DEV.to_toml());
    let nodes = copies.cartesian_product(dev.nodes()).map(|(copy, node)| {
        let (name, role, zone) = (format!("{}-{copy}", node.name), node.role, &node.zone);
        let own = node.share.map_or(format!("client = \"{name}:2\""), |it| format!("share = {it}"));
        format!("\n[[node]]\nname = {name:?}\nrole = \"{role}\"\nzone = {zone:?}\naddress = \"{name}:1\"\n{own}\n")
    });
    nodes.collect()
}

fn pool(tens: usize, shards: usize) -> String {
    with_shards(&(DEV.to_toml() + &more_nodes(1..tens)), shards).unwrap()
}

fn parse(text: &str) -> Cluster {
    Cluster::parse(text, "cluster.toml").unwrap()
}

fn assert_even_and_at_both_sites(cluster: &Cluster, moves: &[(ShardId, Move)]) {
    let mut shards = cluster.shards().to_vec();
    moves.iter().for_each(|(id, moving)| shards[usize::from(id.0)].apply(moving));
    let seats = shards.iter().flat_map(|shard| shard.members()).counts();
    for role in [Role::Keeper, Role::Acceptor] {
        let nodes = cluster.nodes().iter().filter(|node| node.role == role);
        let loads = nodes.map(|node| seats.get(&*node.name).copied().unwrap_or(0));
        let (least, most) = loads.minmax().into_option().unwrap();
        assert!(most - least <= 1, "{role}s hold {least} to {most} of {} shards", shards.len());
    }
    for shard in &shards {
        assert!(shard.members().all_unique());
        assert!(!cluster.members(shard).take(3).map(|keeper| &keeper.zone).all_equal());
    }
}

#[test]
fn seats_and_first_keepers_are_spread_evenly() {
    for (tens, shards) in [1, 2, 3, 8].into_iter().cartesian_product([2, 3, 7, 24, 48]) {
        let cluster = parse(&pool(tens, shards));
        assert_even_and_at_both_sites(&cluster, &[]);
        let leads = cluster.shards().iter().map(|shard| &shard.keepers[0]).counts();
        assert_eq!(leads.values().max(), Some(&shards.div_ceil(3 * tens)));
        assert_eq!(rebalance(&cluster, &[]), []);
    }
}

#[test]
fn growing_moves_no_more_seats_than_the_new_machines_take() {
    for (before, after, shards) in [(1, 2, 6), (2, 3, 12), (4, 8, 24)] {
        let cluster = parse(&(pool(before, shards) + &more_nodes(before..after)));
        let moves = rebalance(&cluster, &[]);
        assert_even_and_at_both_sites(&cluster, &moves);
        assert_eq!(moves.len(), 10 * (after - before) * shards / after);
    }
}

#[test]
fn draining_empties_a_node() {
    let drained = ["keeper-b1".to_owned(), "acceptor-3".to_owned()];
    let moves = rebalance(&parse(&pool(2, 4)), &drained);
    for name in &drained {
        assert_eq!(moves.iter().filter(|(_, moving)| moving.from == *name).count(), 2);
        assert!(moves.iter().all(|(_, moving)| moving.to != *name));
    }
}

#[test]
fn a_bad_table_is_refused_with_its_shard() {
    let edits = [
        (
            "\"acceptor-3\", \"acceptor-4\"",
            "\"acceptor-4\", \"acceptor-3\"",
            "shard 0 gives share 3",
        ),
        ("keepers = [\"keeper-a1\", ", "keepers = [", "shard 0 must list at least 3"),
        ("keepers = [\"keeper-a1\"", "keepers = [\"keeper-a2\"", "lists keeper-a2 twice"),
        ("keepers = [\"keeper-a1\"", "keepers = [\"nobody\"", "lists nobody as a keeper"),
        // In no one shard would provider-a have three numbers, but one rule covers them all.
        (
            "\"acceptor-7-1\"\nrole = \"acceptor\"\nzone = \"provider-c",
            "\"acceptor-7-1\"\nrole = \"acceptor\"\nzone = \"provider-a",
            "could read",
        ),
    ];
    for (old, new, complaint) in edits {
        let error = Cluster::parse(&pool(2, 2).replacen(old, new, 1), "cluster.toml").unwrap_err();
        assert!(error.to_string().contains(complaint), "{error}");
    }
}

#[test]
fn keepers_can_be_added_without_acceptors() {
    let nodes = more_nodes(1..2);
    let keepers = nodes.split_inclusive("\n\n").filter(|table| table.contains("client ="));
    let cluster = parse(&(pool(1, 6) + &keepers.collect::<String>()));
    assert_eq!((cluster.keepers().count(), cluster.nodes().len()), (6, 13));
    let moves = rebalance(&cluster, &[]);
    assert_even_and_at_both_sites(&cluster, &moves);
    assert_eq!(moves.len(), 9);
}

#[test]
fn the_founders_signature_covers_the_tables_and_not_the_addresses() {
    let (text, key) = (pool(2, 2), TestKey(1));
    let signed = format!("founders = \"{}\"\n{text}", parse(&text).sign_founders(&key));
    assert!(!parse(&text).lists_founders(&key));
    assert!(!parse(&signed).lists_founders(&TestKey(2)));
    for (old, new, still_holds) in [
        ("127.0.0.1:4015", "10.0.0.1:2380", true),
        ("provider-c", "provider-z", true),
        ("[\"acceptor-1\", ", "[\"acceptor-1-1\", ", false),
        ("share = 7", "share = 7\ngeneration = 1", false),
        ("keeper-a2", "keeper-a3", false),
        ("0000000000000001", "0000000000000002", false),
    ] {
        assert!(signed.contains(old));
        assert_eq!(parse(&signed.replace(old, new)).lists_founders(&key), still_holds, "{new}");
    }
}

/// DK9
#[test]
fn the_trails_of_a_machines_shards_fit_its_quota() {
    for (place, shards) in ["[tuning]\n", "share = 7\n"].into_iter().cartesian_product([2, 32]) {
        let text = pool(1, shards).replace(place, &format!("{place}quota_bytes = '1GiB'\n"));
        assert!(parse(&text).audit_bytes_floor() * shards as u64 <= 1 << 28);
    }
}
