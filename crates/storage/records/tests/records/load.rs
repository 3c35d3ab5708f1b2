//! A store that was loaded answers as the one that its rows came from, and until then not at all.

use std::collections::VecDeque;

use bytes::Bytes;
use etcd_proto::load_request::Step;
use etcd_proto::load_state::Phase;
use etcd_proto::*;
use prost::Message;
use rand::prelude::*;
use records::watch::{self, Run};
use records::{Failure, Rejection, Request, Retention};

use crate::counts::{open, options};
use crate::rig::*;

const BUCKET_ROWS: usize = 8;

fn command(run: u64, step: Step) -> Bytes {
    let mut command = Vec::new();
    records::load_command(&LoadRequest { shard: 0, run, step: Some(step) }, &mut command);
    command.into()
}

fn take(rig: &mut Rig, run: u64, step: Step) -> Result<LoadState, Rejection> {
    let outcome = rig.execute(vec![command(run, step)]).remove(0);
    rig.commit();
    Ok(LoadResponse::decode(outcome?).unwrap().state.unwrap())
}

fn begin(previous_run: u64) -> Step {
    Step::Begin(LoadBegin { origin: "test".into(), previous_run })
}

fn rows(rows: impl IntoIterator<Item = LoadRow>) -> LoadRows {
    LoadRows { rows: rows.into_iter().collect(), branches: Vec::new() }
}

fn row(key: &str, [create_revision, mod_revision, version]: [i64; 3]) -> LoadRows {
    let kv =
        KeyValue { key: bytes(key), create_revision, mod_revision, version, ..Default::default() };
    rows([LoadRow { kv: Some(kv), place: 0 }])
}

fn records_at(rig: &Rig, revision: i64) -> Vec<KeyValue> {
    let all = Request::Range(RangeRequest { revision, ..everything() });
    RangeResponse::decode(rig.read(&all, UNLIMITED).unwrap()).unwrap().kvs
}

fn events_from(rig: &Rig, start_revision: i64) -> Result<WatchResponse, Failure> {
    let (key, range_end) = (bytes("\0"), bytes("\0"));
    let all =
        WatchCreateRequest { key, range_end, start_revision, prev_kv: true, ..Default::default() };
    crate::watch::page(&rig.reader.snapshot(), None, &all, usize::MAX, UNLIMITED)
}

fn any_write(rng: &mut StdRng) -> Request {
    let keys = rand::seq::index::sample(rng, 60, 4).into_iter().take(rng.random_range(1..5));
    txn(Vec::from_iter(keys.map(|key| match rng.random_range(0..40) {
        0 => delete(key, &format!("{key}~")),
        1..12 => delete(key, ""),
        _ => put(key, vec![rng.random(); *[0, 9, 5000].choose(rng).unwrap()]),
    })))
}

/// Sends each step until it has committed, among late copies of earlier ones, lost terms and restarts.
struct Sender {
    rig: Option<Rig>,
    retention: Retention,
    rng: StdRng,
    run: u64,
    sent: Vec<Bytes>,
}

impl Sender {
    fn send(&mut self, step: Step) -> LoadState {
        let (mut rig, command) = (self.rig.take().unwrap(), command(self.run, step));
        self.sent.push(command.clone());
        let state = loop {
            let late = self.sent.sample(&mut self.rng, 2).cloned();
            let outcome =
                rig.execute([command.clone()].into_iter().chain(late).collect()).remove(0);
            match self.rng.random_range(0..20) {
                0..4 => {
                    rig.begin_term(self.retention);
                    continue;
                }
                4 => rig = rig.restart(self.retention, options(BUCKET_ROWS)),
                5..10 => rig.maintain(),
                _ => {}
            }
            rig.commit();
            break LoadResponse::decode(outcome.unwrap()).unwrap().state.unwrap();
        };
        if state.phase() != Phase::Finished {
            let read = rig.read(&Request::Range(everything()), UNLIMITED);
            assert_eq!([read, rig.write(put(1, "x"))], [const { Err(Rejection::Loading) }; 2]);
            assert!(
                events_from(&rig, 1).is_err() && watch::revision(&rig.reader.snapshot()).is_err()
            );
        }
        self.rig = Some(rig);
        state
    }

    fn begin(&mut self) -> LoadState {
        self.run += 1;
        self.send(begin(self.run - 1))
    }

    /// Removes those of `before` that are not among `records`.
    fn set_records(&mut self, before: &[KeyValue], mut records: Vec<KeyValue>) {
        let gone = before.iter().filter(|old| records.iter().all(|it| it.key != old.key));
        let gone =
            Vec::from_iter(gone.map(|it| KeyValue { key: it.key.clone(), ..Default::default() }));
        records.extend(gone);
        records.shuffle(&mut self.rng);
        for some in records.chunks(7) {
            let some = some.iter().map(|kv| LoadRow { kv: Some(kv.clone()), place: 0 });
            self.send(Step::Records(rows(some)));
        }
    }

    /// In three lanes that overtake each other.
    fn add_changes(&mut self, source: &Rig, after: i64, last: i64) {
        let events = events_from(source, after + 1).unwrap().events.into_iter();
        let changes =
            Vec::from_iter(events.flat_map(|it| it.kv).filter(|it| it.mod_revision <= last));
        let mut lanes = [const { VecDeque::new() }; 3];
        for revision in changes.chunk_by(|a, b| a.mod_revision == b.mod_revision) {
            for (place, kv) in (0..).zip(revision) {
                lanes[usize::from(kv.key[0]) % 3]
                    .push_back(LoadRow { kv: Some(kv.clone()), place });
            }
        }
        while let Some(lane) = lanes.iter_mut().filter(|it| !it.is_empty()).choose(&mut self.rng) {
            self.send(Step::Changes(rows(lane.drain(..lane.len().min(12)))));
        }
    }
}

#[test]
fn a_loaded_store_answers_as_its_source_whatever_befell_the_load() {
    for seed in 0..std::env::var("SEEDS").map_or(12, |seeds| seeds.parse().unwrap()) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut source = open(options(BUCKET_ROWS));
        source.write_all((0..200).map(|_| any_write(rng)));
        let (last, base) =
            (source.revision(), if seed % 4 == 0 { 1 } else { rng.random_range(30..90) });
        let retention =
            Retention { bytes: if seed % 3 == 0 { 20_000 } else { u64::MAX }, ..FOREVER };
        let mut rig = open(options(BUCKET_ROWS));
        rig.begin_term(retention);
        rig.maintain();
        let mut sender =
            Sender { rig: Some(rig), retention, rng: rng.fork(), run: 0, sent: Vec::new() };

        // A first attempt, from an earlier revision, which is either corrected or cleared.
        let mut earlier = records_at(&source, (base + 1) / 2);
        sender.begin();
        sender.set_records(&[], earlier.clone());
        if seed % 2 == 0 {
            sender.send(Step::Advance((base + 1) / 2));
            sender.add_changes(&source, (base + 1) / 2, 120);
            sender.send(Step::Advance(100));
            while sender.send(Step::Clear(true)).phase() != Phase::Cleared {}
            earlier.clear();
        }
        sender.begin();
        sender.set_records(&earlier, records_at(&source, base));
        let mut state = sender.send(Step::Advance(base));
        while state.revision < last {
            let next = last.min(state.revision + rng.random_range(1..60));
            sender.add_changes(&source, state.revision, next);
            state = if rng.random_bool(0.3) {
                sender.begin()
            } else {
                sender.send(Step::Advance(next))
            };
        }
        assert_eq!(sender.send(Step::Finish(true)).records, records_at(&source, 0).len() as i64);

        let mut target = sender.rig.unwrap();
        target.begin_term(FOREVER);
        assert!(retention.bytes < u64::MAX || target.history().oldest_revision == base);
        assert!(base == 1 || events_from(&target, base).unwrap().canceled);
        for round in 0..4 {
            let oldest = target.history().oldest_revision;
            for revision in oldest..=source.revision() {
                let page =
                    RangeRequest { key: bytes(revision % 7), limit: 2, revision, ..everything() };
                for range in [page, RangeRequest { revision, ..everything() }].map(Request::Range) {
                    let [ours, theirs] = [&target, &source].map(|it| it.read(&range, UNLIMITED));
                    assert!(ours == theirs, "seed {seed}, round {round}, revision {revision}");
                }
            }
            let [ours, theirs] = [&target, &source].map(|it| events_from(it, oldest + 1).unwrap());
            assert!(ours == theirs, "seed {seed}, round {round}");
            target.execute(sender.sent.sample(rng, 20).cloned().collect());
            let compaction = compact(i64::midpoint(oldest + 2, source.revision()));
            for write in (0..20).map(|_| any_write(rng)).chain([compaction]) {
                assert!(target.write(write.clone()) == source.write(write), "seed {seed}");
                target.maintain();
            }
        }
        for rig in [&mut target, &mut source] {
            rig.write(compact(rig.revision())).unwrap();
            rig.settle();
        }
        assert_eq!((target.rows(), target.history().bytes), (source.rows() + 1, 0), "seed {seed}");
    }
}

#[test]
fn only_a_store_that_never_had_a_record_can_be_loaded() {
    let mut rig = Rig::new(FOREVER);
    rig.write_all([put("a", "x"), delete("a", "")]);
    assert!(take(&mut rig, 1, begin(0)) == Err(Rejection::NotEmpty));

    let mut rig = Rig::new(FOREVER);
    for step in [begin(0), Step::Advance(1), Step::Finish(true)] {
        take(&mut rig, 1, step).unwrap();
    }
    take(&mut rig, 2, begin(1)).unwrap();
    let other = Step::Begin(LoadBegin { origin: "other".into(), previous_run: 2 });
    assert!(take(&mut rig, 3, other) == Err(Rejection::NotEmpty));
    for step in [Step::Advance(5), Step::Finish(true)] {
        take(&mut rig, 2, step).unwrap();
    }
    assert!(take(&mut rig, 3, begin(2)) == Err(Rejection::NotEmpty));
}

/// TI5.
#[test]
fn a_store_is_not_loaded_while_a_client_holds_a_lease() {
    let mut rig = Rig::new(FOREVER);
    rig.call(crate::leases::grant(7, 3600)).unwrap();
    assert!(take(&mut rig, 1, begin(0)) == Err(Rejection::NotEmpty));
    rig.call(crate::leases::revoke(7, "ward")).unwrap();
    rig.settle();
    for step in [begin(0), Step::Advance(1), Step::Finish(true)] {
        take(&mut rig, 1, step).unwrap();
    }
    // TL5: that load was given up.
    rig.call(crate::leases::grant(8, 3600)).unwrap();
    assert!(take(&mut rig, 2, begin(1)) == Err(Rejection::NotEmpty));
}

/// TL6
#[test]
fn a_delete_that_was_compacted_fails_a_restores_comparison() {
    let mut rig = Rig::new(FOREVER);
    rig.write_all([put("other", "")]);
    let compare =
        Compare { key: bytes("a"), unchanged_since: rig.revision(), ..Default::default() };
    let txn = Request::Txn(TxnRequest { compare: vec![compare], ..Default::default() });
    let holds =
        |rig: &Rig| TxnResponse::decode(rig.read(&txn, UNLIMITED).unwrap()).unwrap().succeeded;
    assert!(holds(&rig));
    rig.write_all([put("a", "x"), delete("a", ""), put("other", "")]);
    assert!(!holds(&rig));
    rig.write_all([compact(rig.revision())]);
    rig.settle();
    assert!(!holds(&rig), "the delete went unnoticed");
}

#[test]
fn a_gap_in_the_history_is_rejected_and_a_partial_revision_is_never_shown() {
    let mut rig = Rig::new(FOREVER);
    let mut step = |step| take(&mut rig, 1, step).map(drop);
    step(begin(0)).unwrap();
    step(Step::Records(row("a", [2, 5, 3]))).unwrap();
    assert_eq!(step(Step::Advance(4)), Err(Rejection::LoadOutOfOrder));
    step(Step::Advance(5)).unwrap();
    for (key, numbers) in [("a", [2, 7, 5]), ("a", [7, 7, 1]), ("b", [6, 7, 2]), ("b", [0, 7, 0])] {
        assert_eq!(step(Step::Changes(row(key, numbers))), Err(Rejection::LoadOutOfOrder));
    }
    step(Step::Changes(row("a", [2, 6, 4]))).unwrap();
    assert_eq!(step(Step::Changes(row("b", [6, 6, 1]))), Err(Rejection::LoadOutOfOrder));
    assert_eq!(step(Step::Finish(true)), Err(Rejection::LoadOutOfOrder));
}

#[test]
fn the_first_batch_of_a_load_does_nothing_else_and_ends_the_following_of_the_log() {
    let mut rig = Rig::new(FOREVER);
    let before = rig.reader.snapshot();
    let outcomes = rig.execute(vec![command(1, begin(0)), command(1, Step::Advance(2))]);
    assert_eq!(outcomes[1], Err(Rejection::Unfinished));
    rig.commit();
    let entries = before.entries(before.applied(), usize::MAX).unwrap();
    assert!(Run::read(&entries[0], 1).is_err());
}

/// UH2: without one, `erase --status` sends the erasure again, and the audit trail records that.
#[test]
fn the_last_inherited_erasure_has_a_slot_and_a_pass_trims_past_that() {
    let mut rig = open(options(BUCKET_ROWS));
    let erasure = |id| etcd_proto::Erasure { id, prefix: bytes("a"), ..Default::default() };
    let inherit = Step::Erasures(LoadErasures { first: 0, erasures: vec![erasure(1), erasure(2)] });
    for step in [begin(0), inherit, Step::Records(row("b", [2, 2, 1])), Step::Advance(2)] {
        take(&mut rig, 1, step).unwrap();
    }
    let loaded_below = rig.reader.applied().0;
    take(&mut rig, 1, Step::Finish(true)).unwrap();
    rig.settle();
    let slot = records::list_erasures(&rig.reader.snapshot(), 1).unwrap().erasures[0].slot;
    assert!(slot >= loaded_below.max(1), "its slot is {slot}");
    crate::erasure::trim_past(&mut rig, slot);
}

#[test]
fn inherited_erasures_come_with_the_finish_and_go_with_the_load() {
    let mut rig = open(options(BUCKET_ROWS));
    let erasure = |id| EraseRequest { shard: 0, id, prefix: bytes("a") };
    let inherit = |ids: &[u64]| {
        let erasure = |&id| etcd_proto::Erasure { id, prefix: bytes("a"), ..Default::default() };
        let erasures = ids.iter().map(erasure).collect();
        Step::Erasures(LoadErasures { first: 0, erasures })
    };
    let listed = |rig: &Rig| {
        let list = records::list_erasures(&rig.reader.snapshot(), 0).unwrap();
        [list.erasures, list.under_way].map(|it| Vec::from_iter(it.iter().map(|it| it.id)))
    };
    let mut own = Vec::new();
    records::erase_command(&erasure(1), &mut own);
    rig.execute(vec![own.into()]).remove(0).unwrap();
    rig.settle();
    assert_eq!(listed(&rig), [vec![], vec![1]]);
    assert!(take(&mut rig, 1, begin(0)).is_err_and(|it| it == Rejection::Unfinished));
    rig.now += std::time::Duration::from_secs(1);
    rig.settle();

    take(&mut rig, 1, begin(0)).unwrap();
    take(&mut rig, 1, inherit(&[2, 3])).unwrap();
    while take(&mut rig, 1, Step::Clear(true)).unwrap().phase() != Phase::Cleared {}
    for step in [begin(1), inherit(&[4]), Step::Records(row("a", [2, 2, 1])), inherit(&[4])] {
        take(&mut rig, 2, step).unwrap();
        assert_eq!(listed(&rig), [vec![1], vec![]]);
    }
    for step in [Step::Advance(2), Step::Finish(true), Step::Finish(true)] {
        take(&mut rig, 2, step).unwrap();
    }
    rig.settle();
    assert_eq!(listed(&rig), [vec![1, 4], vec![]]);
    assert_eq!(records_at(&rig, 0).len(), 1);

    let holds = [0, 2, 3].map(|erasures_below| {
        let compare = vec![Compare { key: bytes("b"), erasures_below, ..Default::default() }];
        let txn = Request::Txn(TxnRequest { compare, ..Default::default() });
        TxnResponse::decode(rig.read(&txn, UNLIMITED).unwrap()).unwrap().succeeded
    });
    assert_eq!(holds, [true, false, true]);
}

/// K164
#[test]
fn the_audit_pages_of_a_load_that_is_repeated_or_cleared_go() {
    let (mut rig, mut page) = (Rig::new(FOREVER), Vec::new());
    trail::Page::command("keeper", 1, &[], &mut page);
    let (page, pages) = (Bytes::from(page), |count, page: &Bytes| vec![page.clone(); count]);
    let kept = |rig: &mut Rig| {
        rig.settle();
        let query = trail::Query::to(trail::Purpose::Copy);
        let view = rig.reader.snapshot();
        let found = trail::Search { query, pages: 0..u64::MAX }.run(&view).unwrap();
        assert!(!found.is_broken);
        (found.copies.len(), trail::Ledger::reach(&view).unwrap().0)
    };
    rig.execute(pages(1, &page));
    let own = kept(&mut rig);
    for run in [1, 2] {
        take(&mut rig, run, begin(run - 1)).unwrap();
        take(&mut rig, run, Step::Trail(LoadTrail { pages: pages(300, &page) })).unwrap();
        assert_eq!(kept(&mut rig).0, 301);
    }
    while take(&mut rig, 2, Step::Clear(true)).unwrap().phase() != Phase::Cleared {}
    assert_eq!(kept(&mut rig), own, "the pages of a cleared load stay");
}
