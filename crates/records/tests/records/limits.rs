//! What is too large is rejected, and changes nothing.

use bytes::Bytes;
use etcd_proto::range_request::{SortOrder, SortTarget};
use etcd_proto::{PutRequest, RangeRequest};
use records::{Budget, KEY_BYTES_MAX, Rejection, Request, ResponseLimit};

use crate::rig::*;

#[test]
fn a_range_fits_its_budget_or_asks_for_a_limit() {
    let mut rig = Rig::new(FOREVER);
    rig.write_all((0..200).map(|n| put(n, vec![n; 10_000])));
    let budget = Budget { response_bytes: 100_000, ..UNLIMITED };
    let read = |range| rig.read(&Request::Range(range), budget).map(drop);
    let by_value = RangeRequest {
        sort_target: SortTarget::Value.into(),
        sort_order: SortOrder::Descend.into(),
        ..everything()
    };
    assert_eq!(read(everything()), Err(Rejection::ResponseTooLarge));
    assert_eq!(read(by_value.clone()), Err(Rejection::ResponseTooLarge));
    assert_eq!(read(RangeRequest { limit: 10, ..everything() }), Err(Rejection::ResponseTooLarge));
    assert_eq!(read(RangeRequest { limit: 9, ..everything() }), Ok(()));
    assert_eq!(read(RangeRequest { limit: 9, ..by_value }), Ok(()));
    assert_eq!(read(RangeRequest { keys_only: true, ..everything() }), Ok(()));

    let twice = txn(vec![Request::Range(RangeRequest { limit: 9, ..everything() }); 2]);
    assert_eq!(rig.read(&twice, budget), Err(Rejection::ResponseTooLarge));
    let count = Request::Range(RangeRequest { count_only: true, ..everything() });
    assert_eq!(rig.read(&count, Budget { keys: 199, ..budget }), Err(Rejection::TooManyKeys));
}

#[test]
fn an_enormous_command_changes_nothing() {
    let mut rig = Rig::new(FOREVER);
    rig.write_all((0..33).map(|n| put(n, vec![0; 1 << 20])));
    rig.write_all((0..600).map(|n| put(format!("long{n:030000}"), "")));
    let before = (rig.revision(), rig.rows());

    let rewrite =
        |n| Request::Put(PutRequest { key: bytes(n), ignore_value: true, ..Default::default() });
    assert_eq!(rig.write(txn((0..33).map(rewrite))), Err(Rejection::TooManyKeys));
    assert_eq!(rig.write(txn([put("a", ""), delete("l", "m")])), Err(Rejection::TooManyKeys));
    let read_all = txn([put("a", ""), Request::Range(everything())]);
    assert_eq!(rig.write(read_all), Err(Rejection::ResponseTooLarge));
    assert_eq!((rig.revision(), rig.rows()), before);
}

#[test]
fn a_short_command_that_would_return_much_changes_nothing_until_its_limit_is_lifted() {
    for limit in [ResponseLimit::Tiny, ResponseLimit::Short] {
        let mut rig = Rig::new(FOREVER);
        rig.write_all([put("large", vec![0; limit.bytes()])]);
        let revision = rig.revision();
        let (request, mut short) = (txn([put("a", ""), Request::Range(everything())]), Vec::new());
        request.encode_within(limit, &mut short);
        let outcomes = rig.execute(vec![short.into(), request.encode()]);
        assert!(outcomes[0] == Err(Rejection::ResponseTooLarge) && outcomes[1].is_ok());
        rig.commit();
        assert_eq!(rig.revision(), revision + 1);
    }
}

#[test]
fn the_longest_key_is_saved_and_a_longer_one_is_not() {
    let mut rig = Rig::new(FOREVER);
    let longest = "k".repeat(KEY_BYTES_MAX);
    rig.write_all([put(&longest, "value")]);
    assert_eq!(rig.write(put(format!("{longest}k"), "")), Err(Rejection::KeyTooLong));
    rig.write_all([delete(longest.repeat(4), "\0")]);
    assert_eq!(rig.value_at(&longest.repeat(4), 0), Ok(None));
    assert_eq!(rig.value_at(&longest, 0), Ok(Some("value".into())));
}

#[test]
fn a_malformed_command_is_rejected() {
    let mut rig = Rig::new(FOREVER);
    let cut = put("key", "value").encode().slice(..9);
    let outcomes = rig.execute(vec![Bytes::new(), "?".into(), cut]);
    assert_eq!(outcomes, vec![Err(Rejection::Malformed); 3]);
}
