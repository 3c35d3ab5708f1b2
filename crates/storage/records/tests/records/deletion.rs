//! A DeleteRange that is too large for one slot. Long keys make one of few records.

use etcd_proto::{DeleteRangeResponse, RangeRequest, RangeResponse, WatchCreateRequest};
use prost::Message;
use records::{Rejection, Request};

use crate::rig::*;
use crate::watch::{page, watch};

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
