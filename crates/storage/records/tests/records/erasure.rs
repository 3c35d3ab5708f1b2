//! An erasure takes one prefix out of every revision, and leaves all else as it was.

use std::time::Duration;

use etcd_proto::{
    EraseRequest, Erasure, KeyValue, RangeRequest, RangeResponse, WatchCreateRequest,
};
use prost::Message;
use rand::prelude::*;
use records::watch::{PAGE_BYTES, Recent, Run};
use records::{Request, Retention};
use tempfile::TempDir;

use crate::counts::{open, options};
use crate::rig::*;
use crate::watch::{page, pages, told, watch};

pub fn begin(rig: &mut Rig, id: u64, prefix: &str) {
    let mut command = Vec::new();
    records::erase_command(&EraseRequest { shard: 0, id, prefix: bytes(prefix) }, &mut command);
    rig.execute(vec![command.into()]).remove(0).unwrap();
}

pub fn done(rig: &Rig) -> Vec<Erasure> {
    records::list_erasures(&rig.reader.snapshot(), 0).unwrap().erasures
}

fn erase(rig: &mut Rig, prefix: &str) -> Erasure {
    begin(rig, rand::random(), prefix);
    rig.settle();
    rig.now += Duration::from_secs(1);
    rig.settle();
    done(rig).pop().unwrap()
}

/// Also checks that they are counted as they are listed.
fn records_at(rig: &Rig, revision: i64) -> Vec<KeyValue> {
    let [listed, counted] = [false, true].map(|count_only| {
        let range = Request::Range(RangeRequest { revision, count_only, ..everything() });
        RangeResponse::decode(rig.read(&range, UNLIMITED).unwrap()).unwrap()
    });
    assert_eq!(listed.kvs.len() as i64, counted.count, "at revision {revision}");
    listed.kvs
}

/// Each batch ends with a transaction that both lists and counts.
fn churn(rig: &mut Rig, rng: &mut StdRng) {
    let write = |_| match (rng.random_range(0..4), rng.random_range(100..140)) {
        (0, key) => delete(key, ""),
        (1, key) => txn([put(key, "a"), put(key + 7, vec![1; 3000])]),
        (_, key) => put(key, "b"),
    };
    let mut commands = Vec::from_iter((0..4).map(write));
    let revision = rig.revision() * rng.random_range(0..2);
    let range = |count_only| Request::Range(RangeRequest { revision, count_only, ..everything() });
    commands.push(txn([range(false), range(true)]));
    if let Some(Ok(both)) = rig.execute(commands.iter().map(Request::encode).collect()).pop() {
        use etcd_proto::response_op::Response::ResponseRange;
        let both = etcd_proto::TxnResponse::decode(both).unwrap().responses;
        let [Some(ResponseRange(a)), Some(ResponseRange(b))] =
            [&both[0].response, &both[1].response]
        else {
            panic!("they are ranges")
        };
        assert_eq!(a.kvs.len() as i64, b.count);
    }
    rig.now += Duration::from_millis(300);
    if rng.random_bool(0.4) {
        rig.commit();
        rig.maintain();
    }
}

fn erase_under_load(rig: &mut Rig, rng: &mut StdRng) -> Erasure {
    let before = done(rig).len();
    begin(rig, rng.random(), "11");
    rig.commit();
    while done(rig).len() == before {
        churn(rig, rng);
    }
    done(rig).pop().unwrap()
}

#[test]
fn every_revision_loses_the_prefix_and_nothing_else() {
    for seed in 0..12 {
        let (mut rig, rng) = (open(options(4)), &mut StdRng::seed_from_u64(seed));
        (0..40).for_each(|_| churn(&mut rig, rng));
        rig.commit();
        let before = Vec::from_iter((1..=rig.revision()).map(|it| records_at(&rig, it)));
        let erasure = erase_under_load(&mut rig, rng);
        (0..20).for_each(|_| churn(&mut rig, rng));
        rig.commit();
        let is_under = |it: &KeyValue| it.key.starts_with(b"11");
        for (revision, mut right) in (1..).zip(before) {
            right.retain(|it| !is_under(it));
            assert!(records_at(&rig, revision) == right, "seed {seed}, revision {revision}");
        }
        let later = (1..=rig.revision()).flat_map(|it| records_at(&rig, it)).filter(is_under);
        assert!(later.map(|it| it.create_revision).min().unwrap() > erasure.revision);
    }
}

#[test]
fn the_sweep_and_erasures_free_each_version_once() {
    for seed in 0..12 {
        let retention = Retention { bytes: 10_000 * seed, ..FOREVER };
        let mut rig = Rig::in_folder(TempDir::new().unwrap(), retention, options(4));
        let rng = &mut StdRng::seed_from_u64(seed);
        for _ in 0..6 {
            (0..40).for_each(|_| churn(&mut rig, rng));
            erase_under_load(&mut rig, rng);
        }
        erase(&mut rig, "1");
        assert_eq!(rig.history().bytes, 0, "seed {seed}");
        // The counters, the queue, seven erasures, and perhaps the clock.
        assert!(rig.rows() <= 10, "seed {seed}");
    }
}

#[test]
fn a_large_one_goes_on_under_a_new_leader_and_is_begun_once() {
    let mut rig = Rig::new(FOREVER);
    rig.write_all((0..5000).flat_map(|number| [put(format!("a/{number}"), ""), put("a/hot", "")]));
    for _ in 0..12 {
        begin(&mut rig, 7, "a/");
        rig.commit();
        rig.execute(Vec::new());
        rig.begin_term(FOREVER);
        rig.now += Duration::from_secs(1);
    }
    assert!(done(&rig).is_empty());
    assert_eq!(rig.write(put("a/0", "behind the cursor")), Err(records::Rejection::Deleting));
    rig.settle();
    let counts = Vec::from_iter(done(&rig).iter().map(|it| (it.records, it.versions)));
    assert_eq!(counts, [(5001, 10_000)]);
    assert_eq!(records::keys_with_history(&rig.reader.snapshot()).count(), 0);
}

#[test]
fn a_second_round_takes_what_a_leader_of_the_release_before_put_behind_the_cursor() {
    let mut rig = Rig::new(FOREVER);
    rig.write_all((0..3000).map(|number| put(format!("a/{number}"), "")));
    begin(&mut rig, 1, "a/");
    rig.settle();
    rig.now += Duration::from_secs(1);
    rig.execute(Vec::new());
    rig.commit();
    assert_eq!(rig.write(put("a/0", "late")), Err(records::Rejection::Deleting));
    // That leader's puts take no notice of the queue.
    let queue = store::View::get(&rig.reader.snapshot(), b"e").unwrap().unwrap().head().to_vec();
    rig.plant(b"e", vec![0; queue.len()]);
    rig.write(put("a/0", "late")).unwrap();
    rig.plant(b"e", queue);
    rig.settle();
    assert_eq!(rig.value_at("a/0", 0), Ok(None));
    assert_eq!(done(&rig)[0].records, 3001);
}

#[test]
fn a_watch_gets_all_other_changes_and_is_cancelled_where_it_would_miss_a_delete() {
    let (mut rig, mut recent) = (Rig::new(FOREVER), Recent::after(1));
    let empty = rig.reader.snapshot();
    rig.write_all([put("a/1", "x"), txn([put("a/1", "y"), put("b", "")]), put("a/2", "z")]);
    assert_eq!(erase(&mut rig, "a/").newest, 5);
    rig.write(put("b", "")).unwrap();
    for entry in empty.entries(empty.applied(), usize::MAX).unwrap() {
        Run::read(&entry, recent.revision()).unwrap().into_iter().for_each(|it| recent.push(it));
    }
    let (view, others) = (rig.reader.snapshot(), [(3, "b".into(), 1), (6, "b".into(), 2)]);
    for recent in [None, Some(&recent)] {
        assert_eq!(pages(&view, recent, watch("a", "c", 2)).concat(), others);
        assert_eq!(pages(&view, recent, watch("b", "", 3)).concat(), others);
        assert_eq!(pages(&view, recent, watch("a", "c", 6)).concat(), others[1..]);

        let page =
            |from| page(&view, recent, &watch("a", "c", from), PAGE_BYTES, UNLIMITED).unwrap();
        assert_eq!((told(&page(3)), page(3).header.unwrap().revision), (others[..1].to_vec(), 4));
        assert!(page(5).canceled && page(5).compact_revision == 6);

        let backup = WatchCreateRequest { last_revision: 9, ..watch("\0", "\0", 3) };
        let told = pages(&view, recent, backup).concat();
        assert_eq!(
            Vec::from_iter(told.iter().map(|it| (it.0, &*it.1))),
            [(3, "b"), (4, ""), (5, ""), (6, "b")]
        );
    }
}

#[test]
fn its_slot_is_after_all_that_it_took_and_a_pass_trims_past_that() {
    let mut rig = Rig::new(FOREVER);
    for prefix in ["a/", "b/"] {
        rig.now += Duration::from_secs(60);
        rig.write(put(format!("{prefix}1"), "x")).unwrap();
        let written_below = rig.reader.applied().0;
        let slot = erase(&mut rig, prefix).slot;
        assert!(slot > written_below);
        trim_past(&mut rig, slot);
    }
}

#[test]
fn one_that_was_stored_without_a_slot_gets_one_and_a_pass_when_it_is_sent_again() {
    let mut rig = Rig::new(FOREVER);
    let erasure = erase(&mut rig, "a/");
    trim_past(&mut rig, erasure.slot);
    rig.plant(b"e\0\0\0\0\0\0\0\0", Erasure { slot: 0, ..erasure.clone() }.encode_to_vec());
    rig.write(put("a/1", "later")).unwrap();
    begin(&mut rig, erasure.id, "a/");
    rig.commit();
    let slot = done(&rig)[0].slot;
    assert!(slot > erasure.slot);
    trim_past(&mut rig, slot);
    assert_eq!(rig.value_at("a/1", 0), Ok(Some(bytes("later"))));
}

pub fn trim_past(rig: &mut Rig, slot: u64) {
    for _ in 0..100 {
        rig.now += Duration::from_secs(1);
        rig.settle();
        rig.save();
    }
    assert!(rig.reader.chain().start().0 > slot);
}

#[test]
fn a_watch_behind_a_delete_that_was_swept_before_the_erasure_is_cancelled() {
    let (mut rig, mut recent) = (Rig::new(FOREVER), Recent::after(1));
    let empty = rig.reader.snapshot();
    rig.write_all([put("a/1", "x"), delete("a/1", ""), put("b", ""), compact(4)]);
    rig.settle();
    rig.write(put("a/2", "y")).unwrap();
    erase(&mut rig, "a/");
    for entry in empty.entries(empty.applied(), usize::MAX).unwrap() {
        Run::read(&entry, recent.revision()).unwrap().into_iter().for_each(|it| recent.push(it));
    }
    let view = rig.reader.snapshot();
    let page = |watch| page(&view, Some(&recent), &watch, PAGE_BYTES, UNLIMITED).unwrap();
    assert!(page(watch("a", "c", 3)).canceled);
    assert_eq!(told(&page(watch("b", "c", 3))), [(4, "b".into(), 1)]);
}

#[test]
fn a_bulk_writer_under_its_prefix_does_not_hold_it_up() {
    let mut rig = Rig::new(FOREVER);
    let bundle = |round| txn((0..1100).map(|it| put(format!("a/{round:02}/{it}"), "")));
    rig.write_all([bundle(0), put("b/1", "")]);
    begin(&mut rig, 1, "a/");
    begin(&mut rig, 2, "b/");
    for round in 1..40 {
        _ = rig.write(bundle(round));
        rig.now += Duration::from_millis(500);
    }
    assert_eq!(done(&rig).len(), 2);
    assert_eq!(rig.value_at("a/39/0", 0), Ok(Some(bytes(""))));
}
