//! Counts are exact whatever state their buckets are in, and spare the work that they should.

use bytes::Bytes;
use config::Tuning;
use etcd_proto::range_request::SortOrder;
use etcd_proto::{DeleteRangeRequest, RangeRequest, RangeResponse};
use paxos::{ClusterId, ShardId};
use prost::Message;
use rand::prelude::*;
use records::{Budget, Rejection, Request};
use store::Options;
use tempfile::TempDir;

use crate::model::Model;
use crate::rig::*;

const KEYS: u32 = 700;

pub fn options(counted_rows_max: usize) -> Options {
    let tuning = Tuning {
        segment_bytes: 64 << 10,
        log_bytes_floor: 1,
        reserve_bytes: 1,
        ..Tuning::default()
    };
    let options = Options::new(ClusterId(1), ShardId(0), &tuning);
    Options {
        derive: Some(records::derive),
        counted_rows_max,
        // A part of a pass is one block of the index.
        census_step_rows: 256,
        checkpoint_bytes: 100_000,
        ..options
    }
}

pub fn open(options: Options) -> Rig {
    Rig::in_folder(TempDir::new().unwrap(), FOREVER, options)
}

struct Generator {
    rng: StdRng,
    revision: i64,
}

impl Generator {
    /// A few keys are created and deleted over and over, and some are the start of others.
    fn key(&mut self) -> Bytes {
        let keys = *[3, KEYS, KEYS, KEYS].choose(&mut self.rng).unwrap();
        match self.rng.random_range(0..keys) {
            0 => bytes("\0"),
            number => bytes(number),
        }
    }

    fn past_revision(&mut self) -> i64 {
        let reach = *[3, 60, 2000].choose(&mut self.rng).unwrap();
        (self.revision - self.rng.random_range(0..reach)).max(1)
    }

    fn range(&mut self) -> Request {
        Request::Range(RangeRequest {
            key: self.key(),
            range_end: if self.rng.random_bool(0.3) { bytes("\0") } else { self.key() },
            limit: *[1, 2, 5, 40].choose(&mut self.rng).unwrap(),
            revision: if self.rng.random() { self.past_revision() } else { 0 },
            min_mod_revision: if self.rng.random_bool(0.1) { self.past_revision() } else { 0 },
            sort_order: self.rng.random_range(0..3),
            count_only: self.rng.random_bool(0.2),
            ..Default::default()
        })
    }

    fn operation(&mut self) -> Request {
        let key = self.key();
        match self.rng.random_range(0..200) {
            0..20 => self.range(),
            20 => {
                let range_end = [&key[..key.len() - 1], b"~"].concat().into();
                Request::DeleteRange(DeleteRangeRequest { key, range_end, prev_kv: true })
            }
            21..70 => Request::DeleteRange(DeleteRangeRequest {
                key,
                prev_kv: true,
                ..Default::default()
            }),
            _ => Request::Put(etcd_proto::PutRequest { key, prev_kv: true, ..Default::default() }),
        }
    }

    fn command(&mut self, compactions: f64) -> Request {
        if self.rng.random_bool(compactions) {
            compact(self.past_revision())
        } else if self.rng.random_bool(0.3) {
            txn((0..6).map(|_| self.operation()))
        } else {
            self.operation()
        }
    }
}

/// Some openings keep no counts, like those of a release that had none.
#[test]
fn answers_match_the_model_through_splits_compaction_cleaning_and_restarts() {
    let seeds = std::env::var("SEEDS").map_or(4, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        let (rows_max, compactions) =
            ([4, 40][seed as usize % 2], [0.01, 0.001][seed as usize / 2 % 2]);
        let (mut rig, mut model) = (open(options(rows_max)), Model::new());
        let mut random = Generator { rng: StdRng::seed_from_u64(seed), revision: 1 };
        let mut old: Option<(store::Snapshot, Vec<_>)> = None;
        for round in 0..500 {
            let commands = Vec::from_iter((0..round % 12).map(|_| random.command(compactions)));
            let outcomes = rig.execute(commands.iter().map(Request::encode).collect());
            let expected = Vec::from_iter(commands.iter().map(|command| model.answer(command)));
            assert!(outcomes == expected, "seed {seed}, round {round}");
            random.revision = model.revision();
            match random.rng.random_range(0..100) {
                0..40 => continue,
                40..70 => rig.maintain(),
                70..75 => rig.save(),
                dice @ 75..80 => {
                    let derive = options(rows_max).derive.filter(|_| dice > 75);
                    old = None;
                    rig = rig.restart(FOREVER, Options { derive, ..options(rows_max) });
                }
                _ => {}
            }
            rig.commit();
            // Fences have moved since this was taken, and its revisions may have been compacted.
            if let Some((snapshot, reads)) = old.take_if(|_| random.rng.random_bool(0.2)) {
                for (read, expected) in reads {
                    let found = records::read(&snapshot, &read, UNLIMITED).ok();
                    assert!(found == expected, "seed {seed}, round {round}");
                }
            }
            old.get_or_insert_with(|| {
                let reads = (0..20).map(|_| random.range());
                (
                    rig.reader.snapshot(),
                    Vec::from_iter(reads.map(|it| (it.clone(), model.answer(&it).ok()))),
                )
            });
            for read in (0..10).map(|_| random.range()) {
                assert!(
                    rig.read(&read, UNLIMITED) == model.answer(&read),
                    "seed {seed}, round {round}"
                );
            }
        }
        assert!(rig.reader.chain().start().0 > 0, "the log was never trimmed");
    }
}

/// The maintainer splits buckets while the applier adds to them, and old snapshots are read meanwhile.
#[test]
fn counts_are_exact_while_the_maintainer_runs_beside_writes() {
    let mut rig = open(options(16));
    let (reader, done) = (rig.reader.clone(), std::sync::atomic::AtomicBool::new(false));
    let key = |n: u32| n.wrapping_mul(2_654_435_761);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !done.load(std::sync::atomic::Ordering::Relaxed) {
                store::View::derived(&reader.snapshot()).unwrap().work(&reader).unwrap();
            }
        });
        let writing = scope.spawn(|| {
            let mut model = std::collections::BTreeSet::new();
            for round in 1..600 {
                model.extend((0..20).map(|n| key(20 * round + n).to_string()));
                (0..10).for_each(|n| _ = model.remove(&key(20 * round - 20 + n).to_string()));
                let before = rig.reader.snapshot();
                let puts = (0..20).map(|n| put(key(20 * round + n), ""));
                let deletes = (0..10).map(|n| delete(key(20 * round - 20 + n), ""));
                rig.write_all([txn(puts.chain(deletes)), compact(round.into())]);
                let count = Request::Range(RangeRequest { count_only: true, ..everything() });
                for (view, round) in [(before, round - 1), (rig.reader.snapshot(), round)] {
                    let found =
                        RangeResponse::decode(records::read(&view, &count, UNLIMITED).unwrap());
                    assert_eq!(found.unwrap().count, i64::from(10 * round + 10 * round.min(1)));
                }
                let end = key(round).to_string();
                assert_eq!(
                    count_below(&rig.reader.snapshot(), &end),
                    model.range(..end).count() as i64
                );
            }
        });
        let outcome = writing.join();
        done.store(true, std::sync::atomic::Ordering::Relaxed);
        outcome.unwrap();
    });
}

const LOADED: i64 = 40_000;
/// A twentieth of what a scan would take.
const PAGE: Budget = Budget { keys: 2000, response_bytes: usize::MAX };

/// Revision `n + 1` has the first `100 * n` keys.
fn loaded(options: Options, order: impl Fn(i64) -> i64) -> Rig {
    let mut rig = open(options);
    for first in (0..LOADED).step_by(100) {
        rig.write_all([txn((first..first + 100).map(|n| put(format!("{:05}", order(n)), "")))]);
        rig.maintain();
    }
    rig.save();
    rig
}

fn page(rig: &Rig, revision: i64, order: SortOrder) -> Result<(i64, Bytes), Rejection> {
    let range = RangeRequest { limit: 3, revision, sort_order: order.into(), ..everything() };
    let response = RangeResponse::decode(rig.read(&Request::Range(range), PAGE)?).unwrap();
    assert!(response.more && response.kvs.len() == 3);
    Ok((response.count, response.kvs[0].key.clone()))
}

#[test]
fn a_page_visits_few_keys_at_any_revision_and_from_either_end() {
    let rig = loaded(options(256), |n| LOADED - 1 - n);
    assert_eq!(page(&rig, 0, SortOrder::None), Ok((LOADED, bytes("00000"))));
    assert_eq!(page(&rig, 0, SortOrder::Descend), Ok((LOADED, bytes("39999"))));
    assert_eq!(page(&rig, 11, SortOrder::None), Ok((1000, bytes("39000"))));

    let rig = loaded(options(256), |n| n * 7919 % LOADED);
    assert_eq!(page(&rig, 201, SortOrder::None), Ok((LOADED / 2, bytes("00000"))));
}

/// As in a queue, or after a purge. The rows are swept, but their marks are still in the index.
#[test]
fn a_page_skips_the_rows_of_keys_that_were_deleted_together() {
    for (from, to, first) in [("00000", "30000", "30000"), ("00002", "30002", "00000")] {
        let mut rig = loaded(
            Options { checkpoint_bytes: 1 << 40, log_bytes_floor: 1 << 30, ..options(256) },
            |n| n,
        );
        rig.write_all([delete(from, to), compact(LOADED / 100 + 2)]);
        for _ in 0..20 {
            assert_eq!(page(&rig, 0, SortOrder::None), Ok((LOADED - 30_000, bytes(first))));
            rig.write_all([]);
            rig.save();
        }
        assert_eq!(rig.rows() as i64, 1 + 2 * (LOADED - 30_000));
    }
}

#[test]
fn a_page_in_a_transaction_visits_few_keys_and_counts_what_is_not_committed() {
    let mut rig = loaded(options(256), |n| n);
    rig.is_first_try = true;
    rig.execute(vec![delete("00010", "00020").encode()]);
    let range = Request::Range(RangeRequest { limit: 1, ..everything() });
    let reply = rig.write(txn([put("new", ""), range])).unwrap();
    let response = etcd_proto::TxnResponse::decode(reply).unwrap().responses.pop().unwrap();
    let Some(etcd_proto::response_op::Response::ResponseRange(range)) = response.response else {
        panic!("it is a range")
    };
    assert_eq!(range.count, LOADED - 9);
}

#[test]
fn saved_counts_serve_at_once_after_a_start_and_missing_ones_are_built() {
    let eager = || Options { checkpoint_bytes: 1, ..options(256) };
    let mut rig = loaded(Options { derive: None, ..eager() }, |n| n).restart(FOREVER, eager());
    assert_eq!(page(&rig, 0, SortOrder::None), Err(Rejection::TooManyKeys));
    rig.save();
    assert_eq!(page(&rig, 201, SortOrder::None), Ok((LOADED / 2, bytes("00000"))));

    rig.write_all([put("new", "")]);
    rig.await_checkpoint();
    let rig = rig.restart(FOREVER, eager());
    assert_eq!(page(&rig, 0, SortOrder::None), Ok((LOADED + 1, bytes("00000"))));
}

#[test]
fn missing_counts_are_built_many_buckets_at_a_time() {
    let mut rig = open(Options { derive: None, checkpoint_bytes: 1, ..options(16) });
    let key = |n| format!("{n:05}");
    (0..50).for_each(|round| rig.write_all([txn((0..100).map(|n| put(key(n * 50 + round), "")))]));
    rig.await_checkpoint();
    let (counts, mut turns) = (records::derive(&options(16), &[]), 0);
    while counts.has_work() {
        counts.work(&rig.reader).unwrap();
        turns += 1;
    }
    // A turn that cuts buckets off one by one takes some 30 rows.
    assert!(turns < 20, "{turns} turns");

    let mut rig = rig.restart(FOREVER, options(16));
    rig.save();
    assert!((1..5000).step_by(7).all(|n| count_below(&rig.reader.snapshot(), key(n)) == n));
    assert_eq!(page(&rig, 26, SortOrder::None), Ok((2500, bytes("00000"))));
}

#[test]
fn rot_in_the_saved_counts_is_damage() {
    let eager = Options { checkpoint_bytes: 1, log_bytes_floor: 1 << 30, ..options(8) };
    let folder = TempDir::new().unwrap();
    let index = folder.path().join("index");
    let mut rig = Rig::in_folder(folder, FOREVER, eager.clone());
    rig.write_all((0..100).map(|n| put(n, "")));
    rig.await_checkpoint();
    rig.write_all([put("last", "")]);
    rig.await_checkpoint();
    let snapshot = rig.reader.snapshot();
    let saved = store::View::derived(&snapshot).unwrap().save(&snapshot).unwrap();
    drop(snapshot);
    let folder = rig.close();

    let mut rotted = 0;
    for table in std::fs::read_dir(index.join("0/tables")).unwrap().map(|it| it.unwrap().path()) {
        let mut bytes = std::fs::read(&table).unwrap();
        let has_counts = |&end: &usize| {
            eager.keyring.reveal(&bytes[..end]).windows(saved.len()).any(|it| it == saved)
        };
        if has_counts(&bytes.len()) {
            let end = Vec::from_iter(0..bytes.len()).partition_point(|end| !has_counts(end));
            bytes[end - 100] ^= 2;
            std::fs::write(table, bytes).unwrap();
            rotted += 1;
        }
    }
    let opened = store::Folder::lock(folder.path(), eager).unwrap().open();
    assert!(rotted > 0 && matches!(opened, Err(store::Error::Damaged(_))));
}

#[test]
fn a_saved_count_that_is_wrong_is_found_after_the_start() {
    let rig = loaded(options(256), |n| n);
    let snapshot = rig.reader.snapshot();
    let right = store::View::derived(&snapshot).unwrap().save(&snapshot).unwrap();
    let mut wrong = right.to_vec();
    *wrong.last_mut().unwrap() ^= 2;
    let counts = records::derive(&options(256), &wrong);
    let last_count = || counts.save(&snapshot).unwrap().last().copied();
    assert_ne!(last_count(), right.last().copied());
    while counts.has_work() {
        counts.work(&rig.reader).unwrap();
    }
    assert_eq!(last_count(), right.last().copied());
}

#[test]
fn the_saved_counts_keep_no_deleted_key() {
    let mut rig = open(options(4));
    rig.write_all((0..200).map(|n| put(format!("secret-{n}"), "")));
    rig.save();
    let saved_secrets = |rig: &Rig| {
        let snapshot = rig.reader.snapshot();
        let saved = store::View::derived(&snapshot).unwrap().save(&snapshot).unwrap();
        saved.windows(6).filter(|it| it == b"secret").count()
    };
    assert!(saved_secrets(&rig) > 20);
    // The first leaves a fence just after the last key that it spares.
    for from in ["secret-5", "s"] {
        rig.write_all([delete(from, "t"), compact(rig.revision() + 1)]);
        rig.settle();
        rig.save();
    }
    assert_eq!(saved_secrets(&rig), 0);
}

fn count_below(view: &impl store::View, end: impl ToString) -> i64 {
    let range = RangeRequest { range_end: bytes(end), count_only: true, ..everything() };
    RangeResponse::decode(records::read(view, &Request::Range(range), UNLIMITED).unwrap())
        .unwrap()
        .count
}

fn hundred_keys() -> Rig {
    let mut rig = open(options(8));
    rig.write_all((100..200).map(|n| put(n, "")));
    rig.save();
    rig
}

#[test]
fn a_checkpoint_saves_no_later_change() {
    let mut rig = hundred_keys();
    let snapshot = rig.reader.snapshot();
    let save = || store::View::derived(&snapshot).unwrap().save(&snapshot).unwrap();
    let before = save();
    rig.write_all([delete(150, "")]);
    assert_eq!(save(), before);
}

#[test]
fn an_old_snapshot_keeps_its_counts_when_fences_move() {
    let mut rig = hundred_keys();
    let old = rig.reader.snapshot();
    rig.write_all((100..200).step_by(8).map(|n| delete(n, "")));
    rig.write_all([compact(rig.revision())]);
    rig.settle();
    rig.save();
    assert!((101..200).all(|end| count_below(&old, end) == end - 100));
}

#[test]
fn a_transaction_counts_a_delete_that_was_swept_before_it_was_committed() {
    let mut rig = hundred_keys();
    rig.execute(vec![delete(150, "").encode(), compact(102).encode()]);
    rig.execute(Vec::new());
    let count = Request::Range(RangeRequest { count_only: true, ..everything() });
    assert_eq!(RangeResponse::decode(rig.write(count).unwrap()).unwrap().count, 99);
}

#[test]
fn the_sweep_jumps_over_no_overwrite() {
    let mut rig = hundred_keys();
    rig.write_all((150..250).map(|n| put(n, "")));
    rig.write_all([compact(rig.revision())]);
    rig.settle();
    assert_eq!(rig.rows(), 1 + 2 * 150);
}

#[test]
fn the_sweep_jumps_over_an_import_to_free_what_was_deleted() {
    let mut rig = loaded(options(256), |n| n);
    rig.write_all([delete("00000", "00100"), compact(LOADED / 100 + 2)]);
    rig.execute(Vec::new());
    rig.commit();
    assert_eq!(rig.rows() as i64, 2 + 2 * (LOADED - 100), "with the counters and the clock");
}

/// As a lock does, after many sessions have had it.
#[test]
fn a_transaction_that_puts_first_passes_over_deleted_keys() {
    let mut rig = loaded(options(256), |n| n);
    rig.write_all([delete("\0", "\0")]);
    rig.is_first_try = true;
    rig.execute(vec![put("00700a", "").encode()]);
    let lock = txn([put("09000a", ""), Request::Range(everything())]);
    let outcome =
        rig.execute(vec![lock.encode()]).pop().expect("it took more than a first try's work");
    let found =
        etcd_proto::TxnResponse::decode(outcome.unwrap()).unwrap().responses.remove(1).response;
    let Some(etcd_proto::response_op::Response::ResponseRange(found)) = found else { panic!() };
    assert_eq!(Vec::from_iter(found.kvs.into_iter().map(|it| it.key)), ["00700a", "09000a"]);
}

/// Each range holds only deleted keys and one of the puts, and the last covers all of the puts.
#[test]
fn the_reads_and_deletes_of_a_transaction_do_not_each_reread_its_puts() {
    use etcd_proto::response_op::Response;
    let mut rig = loaded(options(8), |n| n);
    rig.write_all([delete("\0", "\0")]);
    let bound = |number: i64| format!("{:05}", 20 * number);
    let read = |from, to, count_only| {
        let (key, range_end) = (bytes(bound(from)), bytes(bound(to)));
        Request::Range(RangeRequest { key, range_end, count_only, ..Default::default() })
    };
    let puts = (0..1200).map(|n| put(bound(n) + "a", ""));
    let reads = (0..1200).map(|n| read(n, n + 1, n % 2 == 0));
    let last = [put("00000b", ""), delete("30000", "40000"), read(0, 1200, true)];
    let reply = rig.write(txn(puts.chain(reads).chain(last))).unwrap();
    let responses = etcd_proto::TxnResponse::decode(reply).unwrap().responses.into_iter();
    let counts = Vec::from_iter(responses.filter_map(|it| match it.response {
        Some(Response::ResponseRange(range)) => Some(range.count),
        _ => None,
    }));
    assert_eq!(counts, [vec![1; 1200], vec![1201]].concat());
}
