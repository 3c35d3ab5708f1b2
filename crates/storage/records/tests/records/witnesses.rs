//! The events that writes take into their own slots (K109a, BK20).

use bytes::Bytes;
use etcd_proto::{DeleteRangeRequest, PutRequest};
use records::leases::{Actor, Call as LeaseCall};
use records::{Request, RequestId};
use store::ClientId;
use trail::{Action, Call, Ending, Event, Keys, Outcome, Query, Queue, Recorder, Search, Who};

use crate::rig::*;

fn put(key: &str, lease: i64) -> Request {
    Request::Put(PutRequest { key: bytes(key), lease, ..Default::default() })
}

/// Sends `requests` in one batch, each with the id that is its key. Returns how many the keeper
/// has had to record itself.
fn send(rig: &mut Rig, requests: Vec<(&str, Request)>) -> usize {
    let recorder = Recorder::default();
    let book = recorder.book(Who { client: "ward".into(), key_id: 1 });
    let (mut commands, mut calls) = (Vec::new(), Vec::new());
    for (key, request) in requests {
        let keys = Vec::from_iter(key.split(',').map(bytes));
        let mut entry = book.begin(&Call::default().touching(Action::Write, &keys));
        let (witness, mut command) = (entry.witness("keeper"), Vec::new());
        witness.encode(&mut command);
        let id = RequestId::new(("ward", ClientId(1)), &keys[0][..1], &request, &request.message());
        id.unwrap().encode(&mut command);
        commands.push([&command[..], &request.encode()].concat().into());
        calls.push((entry, witness));
    }
    for (reply, (mut entry, witness)) in rig.replies(commands).into_iter().zip(calls) {
        records::decode_reply(witness.open(reply)).unwrap().unwrap();
        entry.end(Ending::of(Outcome::Ok));
    }
    rig.commit();
    recorder.take(0).iter().map(|it| Event::all(&it.events).count()).sum()
}

fn fold_command(rig: &Rig) -> Bytes {
    let view = rig.reader.snapshot();
    Queue::of(&view).unwrap().fold_command(&view, rand::random).unwrap().into()
}

/// Each key in the trail with its revision, after those commands.
fn trail_after(rig: &mut Rig, folds: Vec<Bytes>) -> Vec<(String, i64)> {
    assert!(rig.execute(folds).iter().all(Result::is_ok));
    rig.commit();
    let search = Search { query: Query::default(), pages: 0..u64::MAX };
    let mut all = Vec::new();
    for page in search.run(&rig.reader.snapshot()).unwrap().pages {
        let who = &page.sheets[0].0;
        assert_eq!((&page.keeper[..], &who.client[..]), ("keeper", "ward"));
        let events = page.sheets.iter().flat_map(|it| Event::all(&it.1));
        for Event { call, ending } in events.map(Result::unwrap) {
            assert_eq!(ending.outcome, Outcome::Ok);
            for touch in call.touches {
                let Keys::One(key) = touch.keys else { panic!("each is one key") };
                all.push((String::from_utf8(key.to_vec()).unwrap(), ending.revision));
            }
        }
    }
    all
}

#[test]
fn a_write_is_recorded_once_by_its_own_slot_and_a_call_that_changes_nothing_by_its_keeper() {
    let mut rig = Rig::new(FOREVER);
    assert_eq!(send(&mut rig, vec![("a", put("a", 0)), ("b", put("b", 0))]), 0);
    let early = fold_command(&rig);
    let nothing = DeleteRangeRequest { key: bytes("x"), ..Default::default() };
    let second = vec![("a", put("a", 0)), ("x", Request::DeleteRange(nothing)), ("c", put("c", 0))];
    assert_eq!(send(&mut rig, second), 2);

    let (first_two, stale) = ([("a".into(), 2), ("b".into(), 3)], fold_command(&rig));
    assert_eq!(trail_after(&mut rig, vec![early.clone(), early, stale]), first_two);
    let rest = fold_command(&rig);
    assert_eq!(trail_after(&mut rig, vec![rest]), [&first_two[..], &[("c".into(), 4)]].concat());
}

#[test]
fn the_events_of_deletes_are_made_into_pages_on_a_full_disk() {
    let mut rig = Rig::new(FOREVER);
    rig.execute(vec![put("a", 0).encode()]);
    rig.low_on_space = true;
    let delete = DeleteRangeRequest { key: bytes("a"), ..Default::default() };
    assert_eq!(send(&mut rig, vec![("a", Request::DeleteRange(delete))]), 0);
    let fold = fold_command(&rig);
    assert_eq!(trail_after(&mut rig, vec![fold]), [("a".into(), 3)]);
}

/// TK4.
#[test]
fn a_search_opens_with_the_events_that_are_in_no_page_yet() {
    let mut rig = Rig::new(FOREVER);
    let waiting = |rig: &Rig, prefix: &str| {
        let query = Query { prefix: prefix.into(), ..Query::default() };
        let pages = Search { query, pages: 0..0 }.run(&rig.reader.snapshot()).unwrap().pages;
        pages.iter().flat_map(|it| &it.sheets).flat_map(|it| Event::all(&it.1)).count()
    };
    send(&mut rig, vec![("a", put("a", 0)), ("b", put("b", 0))]);
    assert_eq!([waiting(&rig, ""), waiting(&rig, "b")], [2, 1]);
    let fold = fold_command(&rig);
    trail_after(&mut rig, vec![fold]);
    assert_eq!(waiting(&rig, ""), 0);
}

#[test]
fn a_search_opens_with_more_events_than_one_command_folds() {
    let mut rig = Rig::new(FOREVER);
    let many = Vec::from_iter((0..2000).map(|it| format!("{it:0200}"))).join(",");
    let keys = ('a'..='h').map(|first| format!("{first},{many}"));
    keys.for_each(|key| _ = send(&mut rig, vec![(&key, put(&key[..1], 0))]));
    let waiting = |rig: &Rig| {
        let query = Query { prefix: "h".into(), ..Query::default() };
        Search { query, pages: 0..0 }.run(&rig.reader.snapshot()).unwrap().pages.len()
    };
    assert_eq!(waiting(&rig), 1);
    let fold = fold_command(&rig);
    assert!(rig.execute(vec![fold])[0].is_ok());
    rig.commit();
    assert_eq!(waiting(&rig), 1, "one command has folded them all");
}

#[test]
fn one_large_event_is_worth_a_page_on_a_full_disk() {
    let mut rig = Rig::new(FOREVER);
    let many = Vec::from_iter((0..500).map(|it| format!("b{it}"))).join(",");
    for (key, would_shrink) in [("a".to_owned(), false), (many, true)] {
        send(&mut rig, vec![(&key, put(&key, 0))]);
        rig.commit();
        let view = rig.reader.snapshot();
        assert_eq!(trail::Queue::of(&view).unwrap().would_shrink(&view).unwrap(), would_shrink);
    }
}

#[test]
fn the_keys_of_a_revoke_are_recorded_by_the_slot_that_deletes_them() {
    let mut rig = Rig::new(FOREVER);
    let command = |call: LeaseCall| {
        let mut command = Vec::new();
        call.encode(&mut command);
        Bytes::from(command)
    };
    let grant = LeaseCall::Grant {
        id: 1,
        ttl: 60,
        owner: "ward".into(),
        takes_any_id: false,
        is_upgraded_everywhere: true,
    };
    let keys = Vec::from_iter((0..2000).map(|it| format!("{it:0200}")));
    let book = Recorder::default().book(Who { client: "ward".into(), key_id: 1 });
    let revoker = book.statement("keeper", Call::default()).encode().into();
    let mut commands = vec![command(grant)];
    commands.extend(keys.iter().map(|key| put(key, 1).encode()));
    commands.push(command(LeaseCall::Revoke { id: 1, by: Actor::Administrator, revoker }));
    let reply = rig.execute(commands).pop().unwrap().unwrap();
    assert!(records::leases::Reply::decode(&reply).unwrap().keys.is_empty());
    rig.commit();
    let fold = fold_command(&rig);
    assert!(trail_after(&mut rig, vec![fold]).into_iter().map(|it| it.0).eq(keys));
}
