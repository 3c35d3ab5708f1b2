//! Changes of the configuration, from the request to the last erased folder.

mod rig;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use config::Cluster;
use keeper::State;
use keeper_server::{Host, Outdated, admin};
use membership::Refusal;
use paxos::{ShardId, Signer};
use rig::{Node, PATIENCE, Rig, eventually};
use store::{StateMachine, Transaction, View};

/// Stores each command as a key, and replies with how many it has.
struct Set;

impl StateMachine for Set {
    fn execute(&self, key: Bytes, transaction: &mut Transaction) -> store::Result<Bytes> {
        transaction.put(&key, &[], vec![7; 100_000].into());
        Ok(transaction.scan(b"a", Some(b"{")).count().to_string().into())
    }
}

fn start(shards: usize) -> Rig {
    Rig::start(shards, |runtime, file, name| {
        runtime.block_on(keeper_server::start(file, name, |_| Set)).unwrap()
    })
}

impl Node {
    /// Returns how many keys the shard has.
    fn add(&self, shard: u16, key: &str) -> usize {
        let mut count = None;
        eventually(|| {
            let write = self.host().write(ShardId(shard), u64::MAX, key.as_bytes());
            count = self.runtime.block_on(write).ok();
            count.is_some()
        });
        str::from_utf8(&count.unwrap().unwrap()).unwrap().parse().unwrap()
    }
}

fn share_bytes(folder: &Path) -> u64 {
    let paths = std::fs::read_dir(folder).unwrap().flatten().map(|file| file.path());
    let segments =
        paths.filter(|path| path.extension().is_some_and(|it| it == "segment" || it == "values"));
    segments.filter_map(|path| path.metadata().ok()).map(|it| it.len()).sum()
}

#[test]
fn a_replaced_acceptor_hands_over_every_shard_and_drops_its_shares() {
    let mut rig = start(2);
    for (shard, key) in [(0, "a"), (0, "b"), (1, "c"), (1, "d")] {
        rig.node("keeper-a1").add(shard, key);
    }
    let old = rig.node("acceptor-7").file.clone();
    let held = |shard| share_bytes(&old.shard_dir("acceptor-7", ShardId(shard)));
    eventually(|| held(0).min(held(1)) > 60_000);

    rig.commit(&[("share = 7", "share = 7\ngeneration = 1"), (":20519", ":20540")]);
    rig.boot(&rig.file.clone(), "acceptor-7");
    rig.await_moves("keeper-a1");
    eventually(|| held(0).max(held(1)) == 0);

    // A keeper with the first file and an empty disk is sent onward, and needs the new holder.
    rig.lose(&["keeper-a1", "keeper-a2", "keeper-b1", "acceptor-1", "acceptor-2"]);
    rig.boot(&old, "keeper-b1");
    assert_eq!([0, 1].map(|shard| rig.node("keeper-b1").add(shard, "e")), [3, 3]);
}

#[test]
fn a_keeper_joins_without_new_acceptors_and_the_one_that_leaves_erases_the_shard() {
    let mut rig = start(2);
    assert_eq!(rig.node("keeper-a2").add(0, "a"), 1);
    let table = format!("# 0\nkeepers = {:?}", rig.file.shards()[0].keepers);
    rig.add_keeper_a3(&[(&table, &table.replace("a1", "a3"))]);
    rig.await_moves("keeper-a2");

    let leaver = rig.node("keeper-a1");
    let has = |shard| leaver.file.shard_dir("keeper-a1", ShardId(shard)).exists();
    eventually(|| !has(0));
    assert!(has(1));
    assert_eq!([leaver.add(0, "b"), rig.node("keeper-a3").add(1, "c")], [2, 1]);
    rig.lose(&["keeper-a1", "keeper-a2", "keeper-b1"]);
    assert_eq!(rig.node("keeper-a3").add(0, "d"), 3);
}

#[test]
fn a_keeper_that_is_no_neighbour_of_a_shard_follows_its_failover_and_hears_of_changes() {
    let mut rig = Rig::with_more_keepers(9, 4, |runtime, file, name| {
        runtime.block_on(keeper_server::start(file, name, |_| Set)).unwrap()
    });
    let (shard, file) = (ShardId(1), rig.file.clone());
    let (members, names) = (&file.shard(shard).keepers, || file.keepers().map(|it| &*it.name));
    assert_eq!(rig.node(&members[0]).add(1, "a"), 1);
    eventually(|| names().all(|it| rig.node(it).host().is_ready()));
    let knows_no_leader = |host: &Host| host.is_distant(shard) && host.ballot(shard) == 0;
    let distant = names().find(|it| knows_no_leader(rig.node(it).host())).unwrap();
    assert_eq!(rig.node(distant).add(1, "b"), 2);
    eventually(|| !knows_no_leader(rig.node(distant).host()));

    let leads = |name: &&String| {
        rig.node(name).host().keeper(shard).is_some_and(|it| it.status().state == State::Leader)
    };
    let mut leader = None;
    eventually(|| {
        leader = members.iter().find(leads);
        leader.is_some()
    });
    let leader = leader.unwrap();
    rig.lose(&[leader]);
    assert_eq!(rig.node(distant).add(1, "c"), 3);

    rig.commit(&[("[[shard]]  # 0", "# news\n[[shard]]  # 0")]);
    for name in names().filter(|it| it != leader) {
        let identity = rig.node(name).host().identity();
        eventually(|| identity.view().directory().version() == Some(rig.file.version));
    }
}

/// TA4.
#[test]
fn a_keeper_takes_another_place_while_a_client_still_reads_from_its_store() {
    let (rig, name, shard) = (start(1), "keeper-b1", ShardId(0));
    let (node, host) = (rig.node(name), rig.node(name).host());
    node.add(0, "a");
    let mut reader = None;
    eventually(|| {
        reader = node.runtime.block_on(host.keeper(shard).unwrap().look());
        reader.is_some() && host.identity().view().directory().opening(shard).is_some()
    });

    // As after a move away and back that the keeper has slept through.
    let mut opening =
        host.identity().view().directory().opening(shard).unwrap().unverified().clone();
    let (place, spare) =
        (opening.membership.place_of(name).unwrap(), opening.membership.keepers.len() - 1);
    opening.membership.keepers.swap(place.0.into(), spare);
    opening.membership.version += 4;
    opening.ballot.number += 1000;
    let key = keeper_server::signing_key::load(&rig.file).unwrap();
    let moved = opening.membership.clone();
    host.identity().learn(&Signer::new(shard, Arc::new(key)).sign(opening).into());

    let stopping = host.clone();
    let stopped = node.runtime.spawn(async move { stopping.stopped().await });
    eventually(|| {
        assert!(!stopped.is_finished(), "the keeper has stopped");
        let Some(keeper) = host.keeper(shard) else { return false };
        keeper.status().membership == moved && reader.as_ref().unwrap().fault().is_some()
    });
}

#[test]
fn with_both_sites_lost_a_keeper_of_a_later_generation_takes_over() {
    let mut rig = start(1);
    rig.node("keeper-a1").add(0, "a");
    rig.commit(&[("# A blindlog", "# Our")]);
    rig.lose(&["keeper-a1", "keeper-a2", "keeper-b1", "acceptor-1", "acceptor-2"]);

    let edits =
        [("name = \"keeper-a2\"", "name = \"keeper-a2\"\ngeneration = 1"), (":20511", ":20541")];
    rig.file = Cluster::parse(&rig.edited(&edits), rig.file.path()).unwrap();
    rig.boot(&rig.file.clone(), "keeper-a2");
    assert_eq!(rig.node("keeper-a2").add(0, "b"), 2);
    assert_eq!(rig.propose(rig.file.text()).unwrap().version, 2);
}

#[test]
fn a_shard_refuses_a_write_that_was_checked_under_an_earlier_version() {
    let mut rig = start(2);
    rig.commit(&[("# A blindlog", "# Our")]);
    for (name, shard) in [("keeper-a1", 0), ("keeper-b1", 1)] {
        let (host, shard) = (rig.node(name).host(), ShardId(shard));
        eventually(|| host.status()["shards"][shard.to_string()]["configuration_version"] == 1);
        let outcome = |version, key| loop {
            if let Ok(outcome) = rig.runtime.block_on(host.write(shard, version, key)) {
                return outcome;
            }
        };
        assert_eq!([outcome(0, b"a"), outcome(1, b"b")], [Err(Outdated(1)), Ok("1".into())]);
    }
}

#[test]
fn only_a_committed_administrator_changes_the_configuration_and_only_from_the_latest_version() {
    let rig = start(1);
    let (first, second) = (rig.edited(&[("# A blindlog", "# Our")]), rig.file.text());
    let latest = rig.propose(&first).unwrap();
    assert!(admin::is_own_change(&rig.file, &latest));
    assert!(!admin::is_own_change(&Cluster::parse(second, "elsewhere").unwrap(), &latest));
    let conflict = Refusal::Conflict { base: 0, current: 1 };
    assert!(matches!(rig.propose(second), Err(admin::Error::Refused(it)) if it == conflict));

    // Every node's own file goes on saying that "client" administers.
    rig.propose(&latest.text.replace("name = \"client\"", "name = \"other\"")).unwrap();
    let fetched = rig.runtime.block_on(admin::fetch(&rig.file, PATIENCE));
    assert!(matches!(fetched, Err(admin::Error::Rejected(_))));
}

/// K143
#[test]
fn a_keeper_that_is_loading_goes_on_by_itself_and_leaves_the_lead_to_others() {
    static MAY_FINISH: AtomicBool = AtomicBool::new(false);
    struct Loader(AtomicBool);
    impl StateMachine for Loader {
        fn execute(&self, key: Bytes, transaction: &mut Transaction) -> store::Result<Bytes> {
            Set.execute(key, transaction)
        }

        fn follow(&self, _: &store::Snapshot) -> store::Result<()> {
            std::thread::sleep(Duration::from_millis(5));
            self.0.fetch_and(!MAY_FINISH.load(Relaxed), Relaxed);
            Ok(())
        }

        fn is_loading(&self) -> bool {
            self.0.load(Relaxed)
        }
    }
    // Of equals, the last keeper would be the last to lead.
    let rig = Rig::start(1, |runtime, file, name| {
        let is_loading = name != "keeper-b1";
        let starting = keeper_server::start(file, name, move |_| Loader(is_loading.into()));
        runtime.block_on(starting).unwrap()
    });
    let state = |name| rig.node(name).host().keeper(ShardId(0)).map(|it| it.status().state);
    rig.node("keeper-a1").add(0, "a");
    eventually(|| state("keeper-b1") == Some(State::Leader));
    rig.node("keeper-a1").add(0, "b");
    assert!(!rig.node("keeper-a1").host().is_ready());
    MAY_FINISH.store(true, Relaxed);
    eventually(|| state("keeper-a1") == Some(State::Standby));
}
