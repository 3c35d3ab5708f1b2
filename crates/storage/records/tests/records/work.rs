//! One budget covers all the work of a request, and deleted rows do not use it up for good.

use std::collections::BTreeSet;

use etcd_proto::{DeleteRangeResponse, PutRequest, RangeRequest, RangeResponse};
use prost::Message;
use rand::prelude::*;
use records::{Budget, Failure, Rejection, Request};
use store::Progress;

use crate::rig::*;

fn key(number: usize) -> String {
    format!("k{number:07}")
}

fn count(from: impl ToString, to: impl ToString, revision: i64) -> Request {
    let (key, range_end) = (bytes(from), bytes(to));
    Request::Range(RangeRequest { key, range_end, revision, count_only: true, ..everything() })
}

/// Writes `keys`, and deletes all but each `kept`th. Nothing is saved, so every mark stays.
fn thinned(keys: &[String], kept: usize) -> Rig {
    let mut rig = Rig::new(FOREVER);
    for piece in keys.chunks(50_000) {
        rig.write_all([txn(piece.iter().map(|key| put(key, "")))]);
    }
    for group in Vec::from_iter(keys.chunks(kept)).chunks(50_000 / kept + 1) {
        let doomed = group.iter().map(|it| delete(&it[1], &format!("{}\0", it[it.len() - 1])));
        rig.write_all([txn(doomed)]);
    }
    rig.write_all([compact(rig.revision())]);
    rig.settle();
    rig
}

#[test]
fn scans_deleted_rows_versions_and_long_keys_are_all_charged() {
    let budget = Budget { keys: 1000, ..UNLIMITED };
    let is_refused = |rig: &Rig, request| rig.read(&request, budget) == Err(Rejection::TooManyKeys);

    let mut rig = thinned(&Vec::from_iter((0..4000).map(key)), 4000);
    assert!(is_refused(&rig, count("k", "l", 0)));
    assert!(is_refused(&rig, txn(vec![count("x", "y", 0); 100])));
    assert!(!is_refused(&rig, txn(vec![count("x", "y", 0); 10])));

    rig.write_all((0..50).map(|n| put(format!("long{n:030000}"), "")));
    assert!(is_refused(&rig, count("long", "m", 0)));

    let mut write_each = || {
        rig.write_all([txn((0..50).map(|n| put(format!("old{n}"), "")))]);
        rig.revision()
    };
    let first = write_each();
    (0..510).for_each(|_| _ = write_each());
    let keys = |revision| {
        let (key, range_end) = (bytes("old"), bytes("p"));
        Request::Range(RangeRequest { key, range_end, revision, keys_only: true, ..everything() })
    };
    assert!(is_refused(&rig, keys(first)));
    assert!(!is_refused(&rig, keys(0)));
}

#[test]
fn a_write_past_its_budget_is_refused_for_good_and_changes_nothing() {
    let mut rig = thinned(&Vec::from_iter((0..4000).map(key)), 4000);
    let before = (rig.revision(), rig.rows());
    let costly = txn([put("a", ""), txn(vec![count("k", "l", 0); 74_000])]);
    assert_eq!(rig.write(costly), Err(Rejection::TooManyKeys));
    assert_eq!((rig.revision(), rig.rows()), before);
}

#[test]
fn a_read_that_is_cancelled_stops() {
    let mut rig = Rig::new(FOREVER);
    rig.write_all((0..100).map(|n| put(n, "")));
    let (view, all) = (rig.reader.snapshot(), Request::Range(everything()));
    let progress = Progress::in_steps_of(10);
    let read = || records::read_until_cancelled(&view, &all, UNLIMITED, Some(progress.clone()));
    assert!(read().is_ok());
    progress.cancel();
    assert!(matches!(read(), Err(Failure::Rejected(_))));
}

/// Long keys make a few deleted rows as much work as millions.
#[test]
fn a_delete_crosses_deleted_rows_in_steps_and_misses_no_write_between_them() {
    let keys = Vec::from_iter((0..40_000).map(|n| key(n) + &"-".repeat(4000)));
    let mut rig = Rig::new(FOREVER);
    for piece in keys.chunks(2000) {
        rig.write_all([txn(piece.iter().map(|key| put(key, "")))]);
        rig.write_all([delete(&piece[1], &format!("{}\0", piece[1999]))]);
    }
    rig.write_all([compact(rig.revision())]);
    rig.settle();
    let (before, all) = (rig.revision(), delete("k", "l"));
    assert_eq!(rig.write(all.clone()), Err(Rejection::Unfinished));
    assert_eq!(rig.revision(), before);

    rig.write_all([put(key(5), ""), delete(&keys[2000], "")]);
    let outcomes = rig.execute(vec![put(key(7), "").encode(), all.encode()]);
    assert_eq!(DeleteRangeResponse::decode(outcomes[1].clone().unwrap()).unwrap().deleted, 21);
}

#[test]
fn ranges_that_are_skipped_show_every_write() {
    const KEYS: usize = 30_000;
    let mut rig = thinned(&Vec::from_iter((0..KEYS).map(key)), 50);
    let mut live = BTreeSet::from_iter((0..KEYS).step_by(50));
    let mut rng = StdRng::seed_from_u64(0);
    rig.write_all([put("k9", "")]);
    for _ in 0..300 {
        let (mut commands, mut counts) = (Vec::new(), Vec::new());
        for _ in 0..5 {
            let (at, other) = (rng.random_range(0..KEYS), rng.random_range(0..KEYS));
            let (from, to) = (at.min(other), at.max(other));
            // Its last step finds no record, and so it is undone.
            let ignore_value = Request::Put(PutRequest {
                key: bytes("k9"),
                ignore_value: true,
                ..Default::default()
            });
            let undone = |first| txn([first, count("k", "l", 0), delete("k9", ""), ignore_value]);
            commands.push(match rng.random_range(0..40) {
                0 => undone(delete(key(from), &key(to))),
                1..10 => {
                    live.retain(|key| !(at..at + 100).contains(key));
                    delete(key(at), &key(at + 100))
                }
                _ => {
                    live.insert(at);
                    put(key(at), "")
                }
            });
            commands.push(count(key(from), key(to), 0));
            counts.push(live.range(from..to).count() as i64);
        }
        for (pair, expected) in commands.chunks(2).zip(counts) {
            let outcomes = rig.execute(pair.iter().map(Request::encode).collect());
            assert_eq!(
                RangeResponse::decode(outcomes[1].clone().unwrap()).unwrap().count,
                expected
            );
        }
        if rng.random_bool(0.3) {
            _ = rig.write(compact(rig.revision()));
        }
    }
}

/// Keys are long, so that thirty deleted ones are a range to skip.
#[test]
fn skipped_ranges_stay_true_through_saves_undone_tries_and_new_terms() {
    const KEYS: usize = 400;
    let long = |number| key(number) + &"-".repeat(32_000);
    let mut rng = StdRng::seed_from_u64(0);
    let mut rig = Rig::new(FOREVER);
    let (mut live, mut committed) = (BTreeSet::new(), BTreeSet::new());
    for step in 0..400 {
        let from = rng.random_range(0..KEYS);
        let to = from + rng.random_range(1..150);
        let mut after = live.clone();
        let change = match rng.random_range(0..8) {
            0 => {
                after.extend(from..to);
                txn((from..to).map(|number| put(long(number), "")))
            }
            1..4 => {
                after.retain(|number| !(from..to).contains(number));
                delete(key(from), &key(to))
            }
            4..6 => compact(rig.revision()),
            _ => {
                after.insert(from);
                put(long(from), "")
            }
        };
        rig.is_first_try = rng.random_bool(0.3);
        if matches!(rig.execute(vec![change.encode()])[..], [Ok(_)]) {
            live = after;
        }
        let (from, to) = (rng.random_range(0..KEYS / 2), rng.random_range(KEYS / 2..2 * KEYS));
        if let [outcome] = &rig.execute(vec![count(long(from), long(to), 0).encode()])[..] {
            let found = RangeResponse::decode(outcome.clone().unwrap()).unwrap().count;
            assert_eq!(found as usize, live.range(from..to).count(), "at step {step}");
        }
        match rng.random_range(0..100) {
            0 => {
                rig.begin_term(FOREVER);
                live = committed.clone();
            }
            1..3 => rig.save(),
            3..40 => {
                rig.commit();
                committed = live.clone();
            }
            _ => {}
        }
    }
}

/// Too many are alive for the range to be skipped, and no more than one write may delete.
#[test]
fn a_delete_takes_what_is_left_of_a_thinned_range() {
    let mut rig = thinned(&Vec::from_iter((0..7 * 190_000).map(key)), 7);
    let response = rig.write(delete("k", "l")).unwrap();
    assert_eq!(DeleteRangeResponse::decode(response).unwrap().deleted, 190_000);
}
