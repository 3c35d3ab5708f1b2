//! Two shards on a pool of machines, which `blindlog rebalance` moves while clients write.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use config::{Cluster, Shard};
use keeper_server::shard_key::ShardMap;
use paxos::{ShardId, Sharing};
use serde_json::{Value, json};

use crate::checks::{self, Evidence, holds};
use crate::stage::{Stage, eventually, private_address};
use crate::tap::{Recording, purpose, shares_in, with_purpose};
use crate::{intruder, leaks, text, values};

/// One acceptor's shard moves within its provider, both of another's go to another provider, and a
/// keeper's goes to a spare. From then on two keepers each forward the calls of one shard.
#[test]
fn providers_learn_nothing_while_several_shards_move() {
    let stage = Stage::start_edited(Sharing::Ssms, false, with_spares);
    let (first, twin) = (stage.cluster(), text(3000));
    let write =
        |shard| stage.put(&key_in(&first, ShardId(shard)), &text(1000 + 1000 * usize::from(shard)));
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
    let held = |name| evidence.cluster.shards().iter().filter(|it| it.lists(name)).count();
    assert_eq!(["keeper-spare", "acceptor-3x", "acceptor-5x"].map(held), [1, 1, 2]);
    checks::ALL.iter().chain(&values::CHECKS).for_each(|check| check(&evidence).unwrap());
    leaks::each_is_caught(&evidence);
    only_its_own_shards_are_spoken_of(&evidence, &first).unwrap();
    no_share_follows_a_move(&evidence, moved_at).unwrap();
    each_stray_is_caught(&evidence, &first, moved_at);
    leaks::each_of_the_keepers_keys_is_caught(&evidence);
}

/// One acceptor has been caught lying, and the one that is to go never admits that it has.
#[test]
fn two_liars_keep_no_move_from_beginning_or_ending() {
    let stage = Stage::start_edited(Sharing::Ssms, false, with_spares);
    stage.tap("acceptor-7").forge_shares();
    stage.tap("acceptor-5").ignore_retirement();
    stage.put(&key_in(&stage.cluster(), ShardId(0)), &text(1000));
    eventually("a challenge to catch it", || stage.run("status").unwrap().contains("forged"));
    stage.run("rebalance --drain acceptor-5").unwrap();
    let status: Value = stage.run("status --json").unwrap().parse().unwrap();
    for shard in status["shards"].as_array().unwrap() {
        assert!(shard["moving"].is_null() && shard["nodes"][7]["name"] == "acceptor-5x", "{shard}");
    }
    stage.assert_all_reads_back();
}

/// Each link is for a shard that has listed the machine, and carries that shard's shares alone.
/// A line for calls between keepers names no shard.
fn only_its_own_shards_are_spoken_of(evidence: &Evidence, first: &Cluster) -> Result<()> {
    let tables = tables(evidence, first);
    let shard_of = |hello: &[u8]| -> Result<ShardId> {
        let shard = purpose(hello)["link"]["topic"]["shard"].clone();
        serde_json::from_value(shard).context("no shard is named")
    };
    let is_about_records = |hello: &&Bytes| {
        let link = &purpose(hello)["link"];
        link.is_object() && link["topic"] != "directory"
    };
    for Recording { name, hellos, messages, came_after, .. } in &evidence.recordings {
        for hello in hellos.iter().filter(is_about_records) {
            let shard = shard_of(hello)?;
            let was_listed = tables.iter().any(|table| table.id == shard && table.lists(name));
            ensure!(was_listed, "{name} was called about shard {shard}");
        }
        for (message, hello) in messages.iter().zip(came_after) {
            let shard = shard_of(hello)?;
            ensure!(
                shares_in(message).iter().all(|it| it.tag.shard == shard),
                "{name} got a stray share"
            );
        }
    }
    Ok(())
}

/// Of what was saved after the moves, a machine has nothing unless it is still a member.
fn no_share_follows_a_move(evidence: &Evidence, moved_at: usize) -> Result<()> {
    let mut entries = evidence.pool(&evidence.recordings);
    entries.retain(|(it, _)| evidence.saved[moved_at..].iter().any(|(key, _)| holds(it, key)));
    ensure!(!entries.is_empty(), "nothing was saved after the moves");
    for machine @ Recording { name, .. } in &evidence.recordings {
        for share in
            machine.shares().filter(|it| entries.iter().any(|(entry, _)| entry.tag == it.tag))
        {
            let is_member = evidence.cluster.shard(share.tag.shard).lists(name);
            ensure!(is_member, "{name} got {share:?} after it had left");
        }
        for (entry, _) in
            entries.iter().filter(|(it, _)| !evidence.cluster.shard(it.tag.shard).lists(name))
        {
            let dealt = evidence.dealer.deal_values(&entry.values, &[machine.number]).remove(0);
            let has_one = machine.fragments().any(|it| dealt.contains(&it.fragment));
            ensure!(!has_one, "{name} got a fragment after it had left");
        }
    }
    Ok(())
}

fn each_stray_is_caught(clean: &Evidence, first: &Cluster, moved_at: usize) {
    let at = |name| clean.recordings.iter().position(|it| it.name == name).unwrap();
    let (spare, drained) = (at("acceptor-3x"), at("acceptor-5"));
    let other = clean.cluster.shards().iter().find(|it| !it.lists("acceptor-3x")).unwrap();
    for topic in [json!("calls"), json!({ "shard": other.id })] {
        let mut evidence = clean.clone();
        let hellos = &mut evidence.recordings[spare].hellos;
        hellos.push(with_purpose(&hellos[0], json!({ "link": { "topic": topic } })));
        assert!(only_its_own_shards_are_spoken_of(&evidence, first).is_err(), "missed {topic}");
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
    assert!(only_its_own_shards_are_spoken_of(&plant(spare), first).is_err(), "missed a stray");
    assert!(no_share_follows_a_move(&plant(drained), moved_at).is_err(), "missed a late share");
}

/// Every table that there ever was, from the directories that providers were sent.
fn tables(evidence: &Evidence, first: &Cluster) -> Vec<Shard> {
    let directories = evidence.recordings.iter().flat_map(Recording::directories);
    let later = directories.filter_map(|it| Some(it.configuration()?.cluster(first.path())));
    later.chain([first.clone()]).flat_map(|it| it.shards().to_vec()).collect()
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
