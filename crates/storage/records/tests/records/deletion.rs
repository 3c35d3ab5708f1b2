//! A DeleteRange that is too large for one slot. Long keys make one of few records.

use std::time::Duration;

use etcd_proto::response_op::Response;
use etcd_proto::{Compare, TxnResponse};
use etcd_proto::{DeleteRangeResponse, RangeRequest, RangeResponse, WatchCreateRequest};
use prost::Message;
use records::{Chunk, Rejection, Request};

use crate::rig::*;
use crate::watch::{page, watch};
use crate::{erasure, leases};

fn key(number: usize) -> String {
    format!("long{number:030000}")
}

#[test]
fn no_part_of_a_large_delete_shows_and_any_leader_finishes_it() {
    let mut rig = Rig::new(FOREVER);
    rig.write_all((0..700).map(key).chain(["k", "m"].map(String::from)).map(|it| put(it, "1")));
    let before = rig.revision();
    let response = rig.write(delete("l", "m")).unwrap();
    assert!(records::is_unfinished_delete(&response));
    let mut finish = Vec::new();
    records::finish_delete(&response, &mut finish);
    assert_eq!(rig.execute(vec![finish.clone().into()]), [Err(Rejection::Deleting)]);

    let all = Request::Range(RangeRequest { count_only: true, ..everything() });
    assert_eq!(rig.read(&all, UNLIMITED), Err(Rejection::Deleting));
    assert_eq!(rig.value_at(&key(699), 0), Err(Rejection::Deleting));
    assert_eq!(rig.write(put("lz", "would be lost")), Err(Rejection::Deleting));
    assert_eq!(rig.write(txn([put("a", ""), delete("k", "la")])), Err(Rejection::Deleting));
    assert_eq!(rig.value_at(&key(0), before), Ok(Some(bytes(1))));
    assert!(!records::is_unfinished_delete(&rig.write(delete("a", "k")).unwrap()));
    rig.write_all([put("k", "2"), put("m", "2")]);

    rig.execute(Vec::new());
    rig.begin_term(FOREVER);
    rig.settle();
    assert_eq!(RangeResponse::decode(rig.read(&all, UNLIMITED).unwrap()).unwrap().count, 2);
    rig.write(put("lz", "new")).unwrap();
    let answer =
        DeleteRangeResponse::decode(rig.execute(vec![finish.into()]).remove(0).unwrap()).unwrap();
    assert_eq!((answer.deleted, answer.header.unwrap().revision), (700, rig.revision() - 1));
    rig.commit();
    let ranges_told = |start_revision, last_revision| {
        let watch = WatchCreateRequest { last_revision, ..watch("\0", "\0", start_revision) };
        let page = page(&rig.reader.snapshot(), None, &watch, 1, UNLIMITED).unwrap();
        let told = page.events.into_iter().flat_map(|it| it.kv);
        let ranges = Vec::from_iter(told.filter(|it| !it.range_end.is_empty()));
        assert!(ranges.iter().all(|it| it.written_before > 0));
        Vec::from_iter(ranges.into_iter().map(|it| (it.key, it.range_end, it.mod_revision)))
    };
    assert_eq!(ranges_told(before + 1, i64::MAX), [(bytes("l"), bytes("m"), before + 1)]);
    assert_eq!([ranges_told(before + 2, i64::MAX), ranges_told(before + 1, 0)], [[], []]);

    let last = answer.header.unwrap().revision;
    let count_at = |revision| {
        let all = Request::Range(RangeRequest { count_only: true, revision, ..everything() });
        rig.read(&all, UNLIMITED).map(|it| RangeResponse::decode(it).unwrap().count)
    };
    assert_eq!([before, last].map(count_at), [Ok(702), Ok(2)]);
    let refusal = Rejection::WithinDelete { before, last };
    for revision in before + 1..last {
        assert_eq!(count_at(revision), Err(refusal));
    }
    assert_eq!(rig.value_at(&key(0), last - 1), Err(refusal));
    assert_eq!(rig.value_at(&key(699), last - 1), Ok(Some(bytes(1))));
    assert_eq!(rig.value_at("m", last - 1), Ok(Some(bytes(2))));

    rig.write_all([delete("a", "z"), compact(rig.revision() + 1)]);
    rig.settle();
    assert_eq!(rig.rows(), 2);
}

fn deleted(response: bytes::Bytes) -> i64 {
    assert!(!records::is_unfinished_delete(&response));
    DeleteRangeResponse::decode(response).unwrap().deleted
}

/// Begins a large delete whose first piece finds only deleted keys, and then fills the disks.
fn stalled() -> (Rig, i64) {
    let mut rig = Rig::new(FOREVER);
    rig.write_all((0..4000).map(|it| put(format!("la{it:04}"), "")));
    rig.write(delete("la", "lb")).unwrap();
    rig.write_all((0..700).map(key).chain(["k", "m"].map(String::from)).map(|it| put(it, "1")));
    rig.save();
    let before = rig.revision();
    rig.write(delete("l", "m")).unwrap();
    assert_eq!(rig.revision(), before);
    assert_eq!(count(&rig, 0), Err(Rejection::Deleting));
    rig.room.bytes = 0;
    rig.settle();
    (rig, before)
}

fn count(rig: &Rig, revision: i64) -> Result<i64, Rejection> {
    let page = Request::Range(RangeRequest { limit: 1, revision, ..everything() });
    rig.read(&page, UNLIMITED).map(|it| RangeResponse::decode(it).unwrap().count)
}

#[test]
fn one_that_full_disks_stop_reads_as_ended_and_each_revision_keeps_its_answer() {
    let (mut rig, before) = stalled();
    let stalled_at = rig.revision();
    assert_eq!(stalled_at, before + 1, "it went on without room");
    let at = |revision| RangeRequest { revision, ..everything() };
    let check = |rig: &Rig| {
        assert_eq!([before, stalled_at, 0].map(|it| count(rig, it)), [Ok(702), Ok(2), Ok(2)]);
        assert_eq!(rig.value_at(&key(699), stalled_at), Ok(None));
        assert_eq!(rig.value_at(&key(699), before), Ok(Some(bytes(1))));

        let ranges = [before, stalled_at, 0].map(|it| RangeRequest { count_only: true, ..at(it) });
        let Request::Txn(mut all) = txn(ranges.map(Request::Range)) else { unreachable!() };
        all.compare.push(Compare { key: bytes(key(699)), ..Default::default() });
        let answer = TxnResponse::decode(rig.read(&Request::Txn(all), UNLIMITED).unwrap()).unwrap();
        let counts = answer.responses.into_iter().map(|it| match it.response {
            Some(Response::ResponseRange(range)) => range.count,
            _ => panic!("not a range"),
        });
        assert_eq!(Vec::from_iter(counts), [702, 2, 2]);

        let stream = Request::Range(RangeRequest { key: bytes(key(600)), ..at(stalled_at) });
        let chunk = records::read_chunk(&rig.reader.snapshot(), &stream, UNLIMITED, None);
        assert_eq!(chunk.ok().map(|it| Chunk::open(it).unwrap().records), Some(1));
    };
    let as_watched = Request::Range(RangeRequest { follows_pieces: true, ..at(stalled_at) });
    check(&rig);
    assert_eq!(rig.read(&as_watched, UNLIMITED), Err(Rejection::Deleting));

    rig.room = Default::default();
    rig.begin_term(FOREVER);
    assert_eq!(rig.write(put("lz", "")), Err(Rejection::Deleting));
    check(&rig);
    rig.settle();
    check(&rig);
    let refusal = Rejection::WithinDelete { before, last: rig.revision() };
    assert_eq!(rig.read(&as_watched, UNLIMITED), Err(refusal));
}

#[test]
fn an_erasure_takes_its_keys_out_of_the_bounds() {
    let mut rig = Rig::new(FOREVER);
    rig.write_all((0..700).map(key).chain(["m/secret".to_owned()]).map(|it| put(it, "1")));
    rig.write(delete("l", "m/secret")).unwrap();
    erasure::begin(&mut rig, 1, "m/");
    while erasure::done(&rig).is_empty() {
        rig.now += Duration::from_secs(1);
        rig.execute(Vec::new());
        rig.commit();
    }
    let view = rig.reader.snapshot();
    let has_name = |row: store::Row| row.head().windows(6).any(|it| it == b"secret");
    assert!(!store::View::scan(&view, &[], None).any(|it| has_name(it.unwrap().1)));
}

#[test]
fn a_delete_skips_deleted_keys_but_none_that_is_not_yet_committed() {
    let mut rig = Rig::new(FOREVER);
    rig.write_all((0..40_010).map(|it| put(format!("a{it:05}"), "")));
    assert_eq!(deleted(rig.write(delete("a", "a40000")).unwrap()), 40_000);
    rig.save();
    rig.execute(vec![put("a20000", "back").encode()]);
    // It has the work of 16,000 keys.
    rig.is_first_try = true;
    let outcome = rig.execute(vec![delete("a", "b").encode()]).pop();
    assert_eq!(deleted(outcome.expect("it took too much work").unwrap()), 11);
}

#[test]
fn a_delete_that_has_spent_its_work_goes_on_in_pieces() {
    let mut rig = Rig::new(FOREVER);
    let name = |number: usize| format!("a{number:07}");
    for first in (0..1_300_000).step_by(50_000) {
        rig.write(txn((first..first + 50_000).map(|it| put(name(it), "")))).unwrap();
        let gaps = (first..first + 50_000).step_by(200);
        rig.write_all(gaps.map(|it| delete(name(it + 1), &name(it + 200))));
        rig.save();
    }
    assert!(records::is_unfinished_delete(&rig.write(delete("a", "b")).unwrap()));
    rig.settle();
    assert_eq!(rig.value_at(&name(1_299_800), 0), Ok(None));
    assert_eq!(deleted(rig.write(delete("a", "b")).unwrap()), 0);
}

#[test]
fn as_many_records_with_leases_go_at_one_revision_as_without() {
    let mut rig = Rig::new(FOREVER);
    for lease in 1..=5 {
        let mut command = Vec::new();
        leases::grant(lease, 3600).encode(&mut command);
        rig.execute(vec![command.into()]).remove(0).unwrap();
        rig.write(txn((0..50_000).map(|it| leases::leased(format!("a/{lease}/{it:06}"), lease))))
            .unwrap();
    }
    assert_eq!(deleted(rig.write(delete("a", "b")).unwrap()), 250_000);
}
