//! What is too large is rejected, and changes nothing.

use bytes::Bytes;
use etcd_proto::range_request::{SortOrder, SortTarget};
use etcd_proto::{DeleteRangeRequest, PutRequest, RangeRequest, RangeResponse};
use prost::Message;
use rand::prelude::*;
use records::{Budget, KEY_BYTES_MAX, Merge, Rejection, Request, ResponseLimit};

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
fn a_descending_range_is_not_refused_for_records_that_it_drops() {
    let mut rig = Rig::new(FOREVER);
    rig.write_all((0..9).map(|n| put(format!("a{n}"), vec![0; 50_000])));
    rig.write_all((0..9).map(|n| put(format!("b{n}"), "small")));
    let budget = Budget { response_bytes: 100_000, ..UNLIMITED };
    let last = |limit| {
        let range = RangeRequest { limit, sort_order: SortOrder::Descend.into(), ..everything() };
        rig.read(&Request::Range(range), budget).map(|it| decoded(it).kvs.len())
    };
    assert_eq!(last(10), Ok(10));
    assert_eq!(last(11), Err(Rejection::ResponseTooLarge));
}

#[test]
fn a_range_in_any_order_needs_just_the_room_that_its_records_take() {
    let (mut rig, mut rng) = (Rig::new(FOREVER), StdRng::seed_from_u64(0));
    for _ in 0..400 {
        let value_bytes = [0, 1, 120, 3000].choose(&mut rng).unwrap();
        rig.write_all([put(rng.random_range(0..200), vec![rng.random(); *value_bytes])]);
    }
    let orders = [SortOrder::None, SortOrder::Ascend, SortOrder::Descend];
    for (order, target, limit, keys_only) in
        itertools::iproduct!(orders, 0..=4, [0, 1, 3, 40, 1000], [false, true])
    {
        let (sort_order, sort_target) = (order.into(), target);
        let range = RangeRequest { sort_order, sort_target, limit, keys_only, ..everything() };
        // With this little room they count their values, and the request is tried again with more.
        if keys_only && range.sort_target() == SortTarget::Value {
            continue;
        }
        let request = Request::Range(range);
        let read = |response_bytes| rig.read(&request, Budget { response_bytes, ..UNLIMITED });
        let whole = read(usize::MAX).unwrap();
        let bytes = records_bytes(&whole);
        assert!(read(bytes) == Ok(whole), "order {sort_order} by {target}, limit {limit}");
        assert_eq!(read(bytes - 1), Err(Rejection::ResponseTooLarge));
    }
}

#[test]
fn ties_stay_in_the_order_of_their_keys() {
    let mut rig = Rig::new(FOREVER);
    rig.write_all((0..300).rev().map(|n| put(format!("{n:03}"), vec![(n % 3) as u8])));
    for (order, values) in [(SortOrder::Ascend, [0, 1, 2]), (SortOrder::Descend, [2, 1, 0])] {
        let (sort_order, sort_target) = (order.into(), SortTarget::Value.into());
        let range = Request::Range(RangeRequest { sort_order, sort_target, ..everything() });
        let found = decoded(rig.read(&range, UNLIMITED).unwrap()).kvs.into_iter().map(|it| it.key);
        let right = values.iter().flat_map(|it| (*it..300).step_by(3)).map(|n| format!("{n:03}"));
        assert_eq!(Vec::from_iter(found), Vec::from_iter(right), "order {sort_order}");
    }
}

#[test]
fn a_delete_returns_as_many_short_records_as_its_limit_holds() {
    let mut rig = Rig::new(FOREVER);
    rig.write_all((0..1500).map(|n| put(format!("{n:04}"), "v")));
    let RangeRequest { key, range_end, .. } = everything();
    let mut command = Vec::new();
    Request::DeleteRange(DeleteRangeRequest { key, range_end, prev_kv: true })
        .encode_within(ResponseLimit::Tiny, &mut command);
    let response = rig.execute(vec![command.into()]).remove(0).unwrap();
    assert!(response.len() > ResponseLimit::Tiny.bytes() * 3 / 4);
}

#[test]
fn merged_ranges_need_just_the_room_that_their_records_take() {
    let mut rig = Rig::new(FOREVER);
    rig.write_all((0..300).map(|n| put(n * 7 % 200, vec![n as u8; n])));
    for (target, limit) in itertools::iproduct!(0..=4, [0, 1, 40, 150, 200]) {
        let (sort_order, sort_target) = (SortOrder::Descend.into(), target);
        let range = RangeRequest { sort_order, sort_target, limit, ..everything() };
        let read = |range| rig.read(&Request::Range(range), UNLIMITED).unwrap();
        let merged = |bytes_max| {
            let mut merge = Merge::new(&range, bytes_max);
            merge.add(read(RangeRequest { range_end: "2".into(), ..range.clone() }))?;
            merge.add(read(RangeRequest { key: "2".into(), ..range.clone() }))?;
            merge.finish()
        };
        let whole = read(range.clone());
        let bytes = records_bytes(&whole);
        let whole = RangeResponse { header: None, ..decoded(whole) }.encode_to_vec();
        assert!(merged(bytes) == Ok(whole.into()), "by {target}, limit {limit}");
        assert_eq!(merged(bytes - 1), Err(Rejection::ResponseTooLarge));
    }
}

#[test]
fn parts_that_were_cut_short_are_merged_if_what_they_give_fits() {
    let (mut rig, mut rng) = (Rig::new(FOREVER), StdRng::seed_from_u64(0));
    for _ in 0..400 {
        let value_bytes = [0, 1, 120, 3000].choose(&mut rng).unwrap();
        rig.write_all([put(rng.random_range(100..300), vec![rng.random(); *value_bytes])]);
    }
    let (view, mut merged_cuts) = (rig.reader.snapshot(), 0);
    let orders = [SortOrder::Ascend, SortOrder::Descend];
    for (order, target, limit, keys_only) in
        itertools::iproduct!(orders, 0..=4, [1, 3, 40, 150, 1000], [false, true])
    {
        let (sort_order, sort_target) = (order.into(), target);
        let range = RangeRequest { sort_order, sort_target, limit, keys_only, ..everything() };
        let keys_only = keys_only && range.sort_target() != SortTarget::Value;
        let asked = RangeRequest { keys_only, ..range.clone() };
        let read = |range| decoded(rig.read(&Request::Range(range), UNLIMITED).unwrap());
        let whole = RangeResponse { header: None, ..read(range.clone()) }.encode_to_vec();
        let sides = read(asked.clone()).kvs.into_iter().partition(|it| it.key < "2");
        let bytes_of = |kvs| RangeResponse { kvs, ..Default::default() }.encoded_len();
        let needed = <[_; 2]>::from(sides).map(bytes_of).into_iter().max().unwrap();
        for response_bytes in [0, needed / 2, needed - 1, needed, needed + 500] {
            let (mut merge, mut cuts) = (Merge::new(&range, usize::MAX), 0);
            for part in [
                RangeRequest { range_end: "2".into(), ..asked.clone() },
                RangeRequest { key: "2".into(), ..asked.clone() },
            ] {
                let budget = Budget { response_bytes, ..UNLIMITED };
                let request = Request::Range(part.clone());
                let response = records::read_part(&view, &request, budget, None).unwrap();
                assert!(records_bytes(&response) < response_bytes + 3100);
                cuts += usize::from(decoded(response.clone()) != read(part));
                merge.add(response).unwrap();
            }
            match merge.finish() {
                Ok(merged) => assert!(merged == whole, "by {target}, limit {limit}"),
                Err(_) => assert!(response_bytes < needed, "by {target}, limit {limit}"),
            }
            merged_cuts += if response_bytes >= needed { cuts } else { 0 };
        }
    }
    assert!(merged_cuts > 50, "{merged_cuts}");
}

#[test]
fn keys_are_sorted_by_values_of_several_times_the_room() {
    let mut rig = Rig::new(FOREVER);
    let value = |n: usize| [vec![0; 600_000], vec![(n * 7 % 5) as u8; n % 2]].concat();
    rig.write_all((10..50).map(|n| put(n, value(n))));
    rig.write_all([put(20, "small")]);
    let budget = Budget { response_bytes: 5 << 20, ..UNLIMITED };
    let orders = [SortOrder::None, SortOrder::Ascend, SortOrder::Descend];
    for (order, limit, min_mod_revision, count_only) in
        itertools::iproduct!(orders, [0, 3, 9, 25, 40], [0, 10, 99], [false, true])
    {
        let (sort_order, sort_target) = (order.into(), SortTarget::Value.into());
        let range = RangeRequest { sort_order, sort_target, limit, count_only, ..everything() };
        let range = RangeRequest { min_mod_revision, ..range };
        let mut expected = decoded(rig.read(&Request::Range(range.clone()), UNLIMITED).unwrap());
        expected.kvs.iter_mut().for_each(|it| it.value.clear());
        let keys = rig.read(&Request::Range(RangeRequest { keys_only: true, ..range }), budget);
        assert!(keys.map(decoded) == Ok(expected), "order {sort_order}, limit {limit}");
    }
}

fn decoded(response: Bytes) -> RangeResponse {
    RangeResponse::decode(response).unwrap()
}

fn records_bytes(response: &Bytes) -> usize {
    RangeResponse { kvs: decoded(response.clone()).kvs, ..Default::default() }.encoded_len()
}

#[test]
fn an_enormous_command_changes_nothing() {
    let mut rig = Rig::new(FOREVER);
    rig.write_all((0..40).map(|n| put(n, vec![0; 1 << 20])));
    rig.write_all((0..700).map(|n| put(format!("long{n:030000}"), "")));
    let before = (rig.revision(), rig.rows());

    let rewrite =
        |n| Request::Put(PutRequest { key: bytes(n), ignore_value: true, ..Default::default() });
    assert_eq!(rig.write(txn((0..40).map(rewrite))), Err(Rejection::TooManyKeys));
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
