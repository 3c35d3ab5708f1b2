//! Scripts for two shards on the same machines.

use config::Tuning;
use paxos::messages::Prepare;
use paxos::{Reply, Request, Slot, TestKey};

use super::scripts::{MS, calm};
use crate::context::{Event, Node};
use crate::network::Packet;
use crate::scenario::{CLUSTER, SHARD};

/// Every Prepare of a campaign goes astray, and so does every answer.
#[test]
fn a_promise_from_another_shard_is_not_believed() {
    let tuning = Tuning {
        segment_bytes: 600,
        log_bytes_floor: 0,
        history_bytes: Some(0),
        ..Tuning::default()
    };
    let mut neighbour = calm(tuning.clone(), |scenario| {
        *scenario = scenario.neighbour();
        scenario.workload.pause_max = 4 * MS;
    });
    neighbour.require("a long log", |world| world.cx.oracle.votes.end() > Slot(100));

    let mut story = calm(tuning, |_| {});
    story.require_service("the first start");
    story.crash_for_good(&[Node::Keeper(story.leader())]);
    while story.world.leader().is_none() {
        story.world.step();
    }
    let candidate = story.leader();
    let ballot = story.world.keepers[usize::from(candidate.0)].ballot().expect("it campaigns");
    let prepare = Prepare { ballot: TestKey(CLUSTER.0).signer(SHARD).sign(ballot), attempt: 0 };
    let theirs = &mut neighbour.world;
    for host in &mut theirs.acceptors {
        host.handle(candidate, Request::Prepare(prepare), &mut theirs.cx);
    }
    for _ in 0..theirs.acceptors.len() {
        let answer = loop {
            match theirs.cx.next_event() {
                Event::Arrival(it @ Packet::Reply(_, _, Reply::Promise(_) | Reply::Lost(_))) => {
                    break it;
                }
                Event::Acceptor(id, life, task) => {
                    theirs.acceptors[id.index()].work(life, task, &mut theirs.cx);
                }
                _ => {}
            }
        };
        story.world.deliver(answer);
    }
    story.require_service("promises from another shard");
}
