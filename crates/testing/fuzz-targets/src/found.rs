//! What fuzzing, or reading the code as an attacker, has found. Each of these once failed.

use std::sync::Arc;

use dealing::Entry;
use keeper::RequestId;
use keeper::messages::{Feed, Heartbeat, Message, Write};
use paxos::messages::{Accept, Probed, Release};
use paxos::{
    Address, Ballot, Chain, Opening, Reply, Request, ShardId, Signed, Slot, Statement, TestKey,
};

use crate::acceptors::{Node, accept, prepare, session, watermarks};
use crate::cluster::{HOSTILE, STEPS, Scene};
use crate::fixture::{entry, founders, sign, value};
use crate::{encode, join, stores};

#[test]
fn an_empty_page_leaves_no_hole_in_the_audit_trail() {
    let (mut store, label) = (stores::Store::empty(), [0; 2 + 32 + 1]);
    let command = [&[trail::APPEND][..], &label, &[0]].concat();
    let reply = store.execute(stores::records(), command.into()).unwrap();
    assert!(records::decode_reply(reply).unwrap().is_err());
}

#[test]
fn an_acceptor_cannot_use_up_the_ballots() {
    for number in [u64::MAX, u64::MAX - 1] {
        let promised = forge(Ballot { number, nonce: 0 });
        let mut scene = Scene::new();
        scene.play(|reply| match reply {
            Reply::Probed(probed) => Some(Reply::Probed(Probed { promised, ..probed })),
            honest => Some(honest),
        });
        assert!(scene.wrote && scene.ballot.number < 1 << 20);
    }
}

#[test]
fn a_trim_point_that_no_batch_vouches_for_erases_nothing() {
    for trim in [1, 1000] {
        let mut scene = Scene::new();
        let lie = Accept { watermarks: forge(watermarks(2, 2, trim)), ..accept(HOSTILE, 2, 2..3) };
        scene.acceptors[HOSTILE.index()].ask(Request::Accept(session(2), lie));
        assert_eq!(scene.acceptors[HOSTILE.index()].rules.hard_state().span().start, Slot(trim));
        scene.play(Some);
        for honest in &scene.acceptors[1..] {
            assert_eq!(honest.rules.hard_state().span().start, Slot(0));
        }
        assert!(scene.wrote);
    }
}

#[test]
fn a_slot_that_an_acceptor_grafts_onto_another_branch_is_not_rebuilt() {
    let mut scene = Scene::new();
    scene.play(|mut reply| {
        if let Reply::Promise(promise) = &mut reply {
            let mut recovered = promise.opening.unverified().log(Slot(0)..Slot(3));
            recovered.push(&entry(3, 1, 2, b"").tag);
            let ballot = Ballot { nonce: 3, ..session(2).ballot };
            (promise.opening, promise.end) = (
                forge(Opening { ballot, membership: founders(), recovered, ..Opening::default() }),
                Slot(4),
            );
        }
        Some(reply)
    });
    assert!(scene.wrote);
}

#[test]
fn an_acceptor_refuses_a_slot_that_it_could_not_start_from() {
    let mut node = Node::start(Arc::default(), HOSTILE).unwrap();
    node.ask(prepare(1));
    let watermarks = sign(watermarks(1, 0, u64::MAX - 1));
    let jump = Accept { watermarks, ..accept(HOSTILE, 1, 0..1) };
    assert_eq!(node.ask(Request::Accept(session(1), jump)), Some(Reply::Lost(session(1))));
}

#[test]
fn a_write_submitted_to_a_candidate_does_not_stop_it() {
    let mut scene = Scene::new();
    scene.play(Some);
    let writes = vec![Write {
        origin: 1,
        request_id: RequestId(1),
        is_resent: false,
        spread_under: None,
        command: Default::default(),
    }];
    let submit = Message::Submit { ballot: scene.ballot, writes, audience: Box::default() };
    let mut scene = Scene::new();
    scene.mail = vec![submit; STEPS].into();
    // A commit point that is out of reach keeps it a candidate.
    let heartbeat = Heartbeat { committed: Slot(9), ..Heartbeat::default() };
    scene.mail.push_front(Message::Heartbeat(Box::new(heartbeat)));
    scene.play(Some);
    assert!(!scene.wrote);
}

#[test]
fn a_refusal_cannot_fill_the_log() {
    assert!(net::Error::Refused("no\n".repeat(100_000)).to_string().len() < 400);
}

#[test]
fn a_keeper_does_not_start_over_at_the_last_slot_there_is() {
    let mut scene = Scene::new();
    let feed =
        Feed { subscription: 0, trim: Slot(u64::MAX), entries: Vec::new(), handles: Vec::new() };
    scene.mail.push_back(Message::Feed(feed));
    scene.play(Some);
    assert!(scene.wrote);
}

#[test]
fn totals_that_would_overflow_are_refused() {
    let totals = (Slot(0), u64::MAX, u64::MAX);
    let format = (stores::BATCHES.seeds)()[0][0];
    assert!(!stores::BATCHES.check(&bytes((format, totals, 0_u32))));
    assert!(!stores::KEEPER_FOLDER.check(&bytes((7_u64, 0_u16, Chain::default(), totals))));
}

#[test]
fn rows_with_a_vast_length_or_a_loop_are_damage() {
    let counters = [b"c".into(), bytes((9_i64, -1_i64, (0_i64, 0_u32), 0_u64))];
    let trail = vec![(5_i64, 0_u32)];
    let facts = |value_bytes: u64| Some((2_i64, 1_i64, value_bytes));
    let stamp = [&b"v"[..], &5_i64.to_be_bytes(), &[0; 4]].concat();
    let footprint = store::Footprint::default();
    let reads = |value_bytes, earlier: &[(i64, u32)]| {
        let latest = [b"ka".into(), bytes((facts(value_bytes), 1_u64, &trail, footprint))];
        let version = [stamp.clone(), bytes(("a", facts(4), earlier, footprint, 0_u64))];
        stores::ROWS.check(&join([counters.clone(), latest, version].concat()))
    };
    assert!(reads(4, &[]));
    assert!(!reads(u64::MAX, &[]));
    assert!(!reads(4, &trail));
}

#[test]
fn a_release_or_a_fetch_that_reaches_past_the_last_slot_ends() {
    let mut node = Node::start(Arc::default(), HOSTILE).unwrap();
    node.ask(prepare(1));
    node.ask(Request::Accept(session(1), accept(HOSTILE, 1, 0..1)));
    let (watermarks, range) = (sign(watermarks(1, 1, 0)), Address::all_of(Slot(0)..Slot(u64::MAX)));
    let release =
        Release { watermarks, as_of: Slot(1), range, live: Vec::new(), garbage_bytes_max: 0 };
    node.ask(Request::Release(session(1), release));
    node.ask(prepare(2));
    let reply = node.ask(Request::Fetch(session(2), Slot(0)..Slot(u64::MAX), u32::MAX, true));
    assert!(matches!(reply, Some(Reply::Fetched(_, it)) if it.shares.len() == 1));
}

#[test]
fn an_entry_with_the_values_of_another_slot_is_refused() {
    for slot in [1, u64::MAX] {
        let entry = Entry { values: Arc::new(vec![value(slot, 0)]), ..entry(0, 1, 0, b"") };
        assert!(!stores::ENTRIES.check(&encode(entry)));
    }
}

#[test]
fn a_release_cannot_move_an_acceptor_to_a_slot_that_it_could_not_start_from() {
    let mut node = Node::start(Arc::default(), HOSTILE).unwrap();
    node.ask(prepare(1));
    node.ask(Request::Accept(session(1), accept(HOSTILE, 1, 0..1)));
    let (watermarks, range) = (sign(watermarks(1, 1, u64::MAX)), Address::all_of(Slot(0)..Slot(1)));
    let release =
        Release { watermarks, as_of: Slot(1), range, live: Vec::new(), garbage_bytes_max: 0 };
    node.ask(Request::Release(session(1), release));
    assert_eq!(node.rules.hard_state().span(), Slot(0)..Slot(1));
}

fn forge<T: Statement>(statement: T) -> Signed<T> {
    TestKey(666).signer(ShardId(0)).sign(statement)
}

fn bytes(value: impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(&value).unwrap()
}
