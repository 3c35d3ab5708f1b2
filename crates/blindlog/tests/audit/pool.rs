//! Two shards on a pool of machines, whose seats `blindlog rebalance` moves while clients write.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use config::{Cluster, Shard};
use keeper_server::shard_key::ShardMap;
use paxos::{ShardId, Sharing};
use serde_json::{Value, json};

use crate::checks::{self, Evidence, holds};
use crate::stage::{Stage, private_address};
use crate::tap::{Recording, purpose, shares_in, with_purpose};
use crate::{intruder, leaks, text};

/// One acceptor's seat moves within its provider, both of another's go to another provider, and a
/// keeper's goes to a spare. From then on two keepers each forward the calls of one shard.
#[test]
fn providers_learn_nothing_while_the_seats_of_several_shards_move() {
    let stage = Stage::start_edited(Sharing::Ssms, false, with_spares);
    let (first, twin) = (stage.cluster(), text(3000));
    let write = |shard| stage.put(&key_in(&first, ShardId(shard)), &text(1000));
    let twin_key = key_in(&first, ShardId(0));
    (0..2).for_each(|_| stage.put(&twin_key, &twin));
    std::thread::scope(|scope| {
        let moves = scope.spawn(|| stage.run("rebalance --drain acceptor-5").unwrap());
        while !moves.is_finished() {
            (0..2).for_each(write);
            std::thread::sleep(std::time::Duration::from_millis(200));
        }
    });
    let moved_at = stage.saved_count();
    (0..2).for_each(write);
    stage.await_everyone();
    stage.assert_all_reads_back();
    intruder::try_the_doors_of_a_pool(&stage);

    let evidence = Evidence::gather(&stage, twin);
    drop(stage);
    println!("{}: {evidence}", first.charter());
    let seats = |name| evidence.cluster.shards().iter().filter_map(|it| it.seat_of(name)).count();
    assert_eq!(["keeper-spare", "acceptor-3x", "acceptor-5x"].map(seats), [1, 1, 2]);
    checks::ALL.iter().for_each(|check| check(&evidence).unwrap());
    leaks::each_is_caught(&evidence);
    only_its_own_seats_are_spoken_of(&evidence, &first).unwrap();
    no_share_follows_a_move(&evidence, moved_at).unwrap();
    each_stray_is_caught(&evidence, &first, moved_at);
    leaks::each_of_the_keepers_keys_is_caught(&evidence);
}

/// Each link is for a shard in which the machine had a seat, and carries that shard's shares alone.
/// A line for calls between keepers names no shard.
fn only_its_own_seats_are_spoken_of(evidence: &Evidence, first: &Cluster) -> Result<()> {
    let tables = tables(evidence, first)?;
    let shard_of = |hello: &[u8]| -> Result<(ShardId, u64)> {
        serde_json::from_value(purpose(hello)["link"]["shard"].take()).context("no shard is named")
    };
    for Recording { name, hellos, messages, came_after, .. } in &evidence.recordings {
        for hello in hellos.iter().filter(|hello| purpose(hello)["link"].is_object()) {
            let table = tables.get(&shard_of(hello)?).context("no provider was sent that table")?;
            ensure!(table.seat_of(name).is_some(), "{name} was called about shard {}", table.id);
        }
        for (message, hello) in messages.iter().zip(came_after) {
            let (shard, _) = shard_of(hello)?;
            ensure!(
                shares_in(message).iter().all(|it| it.tag.shard == shard),
                "{name} got a stray share"
            );
        }
    }
    Ok(())
}

/// Of what was saved after the moves, a machine has nothing unless it still has the seat.
fn no_share_follows_a_move(evidence: &Evidence, moved_at: usize) -> Result<()> {
    let mut entries = evidence.pool(&evidence.recordings);
    entries.retain(|(it, _)| evidence.saved[moved_at..].iter().any(|(key, _)| holds(it, key)));
    ensure!(!entries.is_empty(), "nothing was saved after the moves");
    for machine @ Recording { name, .. } in &evidence.recordings {
        for share in
            machine.shares().filter(|it| entries.iter().any(|(entry, _)| entry.tag == it.tag))
        {
            let is_seated = evidence.cluster.shard(share.tag.shard).seat_of(name).is_some();
            ensure!(is_seated, "{name} got {share:?} after losing the seat");
        }
    }
    Ok(())
}

fn each_stray_is_caught(clean: &Evidence, first: &Cluster, moved_at: usize) {
    let at = |name| clean.recordings.iter().position(|it| it.name == name).unwrap();
    let (spare, drained) = (at("acceptor-3x"), at("acceptor-5"));
    let other =
        clean.cluster.shards().iter().find(|it| it.seat_of("acceptor-3x").is_none()).unwrap();
    for shard in [Value::Null, json!([other.id, other.epoch])] {
        let mut evidence = clean.clone();
        let hellos = &mut evidence.recordings[spare].hellos;
        hellos.push(with_purpose(&hellos[0], json!({ "link": { "shard": shard } })));
        assert!(only_its_own_seats_are_spoken_of(&evidence, first).is_err(), "missed {shard}");
    }

    let entries = clean.pool(&clean.recordings);
    let is_late = |entry| clean.saved[moved_at..].iter().any(|(key, _)| holds(entry, key));
    let (late, _) = entries.iter().find(|(it, _)| it.tag.shard == other.id && is_late(it)).unwrap();
    let plant = |machine: usize| {
        let mut evidence = clean.clone();
        leaks::send(
            &mut evidence,
            machine,
            clean.dealer.deal_one(late, clean.recordings[machine].number),
        );
        let came_after = &mut evidence.recordings[machine].came_after;
        came_after.push(came_after[0].clone());
        evidence
    };
    assert!(only_its_own_seats_are_spoken_of(&plant(spare), first).is_err(), "missed a stray");
    assert!(no_share_follows_a_move(&plant(drained), moved_at).is_err(), "missed a late share");
}

/// Every table that there ever was, by shard and epoch, from the layouts that providers were sent.
fn tables(evidence: &Evidence, first: &Cluster) -> Result<BTreeMap<(ShardId, u64), Shard>> {
    let mut tables = first.shards().to_vec();
    for hello in evidence.recordings.iter().flat_map(|it| &it.hellos) {
        if let Some(text) = purpose(hello)["layout"].as_str() {
            tables.extend_from_slice(Cluster::parse(text, first.path())?.shards());
        }
    }
    Ok(tables.into_iter().map(|table| ((table.id, table.epoch), table)).collect())
}

fn with_spares(ten: String) -> String {
    let mut text = config::with_shards(&ten, 2).unwrap();
    for (name, zone, role, more) in [
        ("keeper-spare", "site-a", "keeper", format!("client = {:?}", private_address())),
        ("acceptor-3x", "provider-a", "acceptor", "share = 3".into()),
        ("acceptor-5x", "provider-c", "acceptor", "share = 5".into()),
    ] {
        let address = private_address();
        text += &format!("\n[[node]]\nname = {name:?}\nrole = {role:?}\nzone = {zone:?}\n");
        text += &format!("address = {address:?}\n{more}\n");
    }
    text
}

fn key_in(cluster: &Cluster, shard: ShardId) -> String {
    let mut keys = std::iter::repeat_with(|| format!("patient/{}/chart", text(24)));
    let map = ShardMap::load(cluster).unwrap();
    keys.find(|key| map.shard_of(key.as_bytes()) == shard).unwrap()
}
