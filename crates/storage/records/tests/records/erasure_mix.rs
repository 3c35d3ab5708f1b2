//! Mixes erasures with writes under their prefixes, Compacts, stalled commits, old snapshots and slow
//! watchers. Each count, and each watcher's copy, must agree with a scan.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use etcd_proto::event::EventType;
use etcd_proto::range_request::SortOrder;
use etcd_proto::response_op::Response::ResponseRange;
use etcd_proto::{RangeRequest, TxnResponse};
use prost::Message;
use rand::prelude::*;
use records::Request;
use records::watch::{History, Recent, Run, Shared};
use store::Snapshot;

use crate::counts::{open, options};
use crate::erasure::{begin, done};
use crate::rig::*;
use crate::watch::watch;

const KEYS: std::ops::Range<u32> = 100..140;

/// Counts, lists and asks for the last keys, and then reads each key alone, which uses no counts.
fn survey(revision: i64) -> Request {
    let all = RangeRequest { revision, keys_only: true, ..everything() };
    let last = RangeRequest { limit: 3, sort_order: SortOrder::Descend.into(), ..all.clone() };
    let each = KEYS.map(|key| RangeRequest { key: bytes(key), revision, ..Default::default() });
    let ranges = [RangeRequest { count_only: true, ..all.clone() }, all, last];
    txn(ranges.into_iter().chain(each).map(Request::Range))
}

/// The keys in the answer to a [`survey`], all of whose parts must agree.
fn surveyed(response: Bytes) -> BTreeSet<Bytes> {
    let responses = TxnResponse::decode(response).unwrap().responses.into_iter();
    let ranges = Vec::from_iter(responses.map(|it| match it.response {
        Some(ResponseRange(it)) => (it.count, Vec::from_iter(it.kvs.into_iter().map(|it| it.key))),
        _ => panic!("they are ranges"),
    }));
    let keys = Vec::from_iter(ranges[3..].iter().flat_map(|it| it.1.clone()));
    let (count, last) = (keys.len() as i64, keys.iter().rev().take(3).cloned().collect());
    assert_eq!(ranges[..3], [(count, Vec::new()), (count, keys.clone()), (count, last)]);
    keys.into_iter().collect()
}

fn keys_in(view: &Snapshot, revision: i64) -> Option<BTreeSet<Bytes>> {
    records::read(view, &survey(revision), UNLIMITED).ok().map(surveyed)
}

/// A client that keeps a copy of the keys, and lists them again if it is cancelled.
struct Watcher {
    keys: BTreeSet<Bytes>,
    revision: i64,
}

impl Watcher {
    fn listing(view: &Snapshot) -> Self {
        Self { keys: keys_in(view, 0).unwrap(), revision: records::revision(view).unwrap() }
    }

    fn read_a_page(&mut self, view: &Snapshot, shared: Shared, page_bytes: usize) {
        let watch = watch("1", "2", self.revision + 1);
        let page = records::watch::page(view, shared, &watch, page_bytes, UNLIMITED).unwrap();
        let page = <etcd_proto::WatchResponse as prost::Message>::decode(page).unwrap();
        if page.canceled {
            return *self = Self::listing(view);
        }
        self.revision = page.header.unwrap().revision;
        for event in page.events {
            match (event.r#type(), event.kv.unwrap().key) {
                (EventType::Put, key) => self.keys.insert(key),
                (EventType::Delete, key) => self.keys.remove(&key),
            };
        }
        if self.revision == records::revision(view).unwrap() {
            assert_eq!(self.keys, Self::listing(view).keys, "a watcher's copy");
        }
    }
}

fn write(rng: &mut StdRng, revision: i64) -> Request {
    let key = rng.random_range(KEYS);
    match rng.random_range(0..40) {
        0 => compact(revision),
        1 => delete(key / 10, &(key / 10 + 1).to_string()),
        2..12 => delete(key, ""),
        _ => put(key, "x"),
    }
}

fn mix(seed: u64) {
    println!("seed {seed}");
    let (mut rig, rng) = (open(options(4)), &mut StdRng::seed_from_u64(seed));
    let history = History::new(usize::MAX);
    let (mut views, mut recent) = (VecDeque::from([rig.reader.snapshot()]), Recent::after(1));
    let mut watchers = [0.9, 0.3, 0.1, 0.1, 0.05]
        .repeat(2)
        .into_iter()
        .map(|pace| (pace, Watcher::listing(&views[0])))
        .collect::<Vec<_>>();
    for _ in 0..300 {
        if rng.random_bool(0.08) {
            begin(&mut rig, rng.random(), &rng.random_range(10..14).to_string());
        }
        let writes = (0..rng.random_range(0..8)).map(|_| write(rng, rig.revision()));
        let commands = writes.chain([survey(0)]).map(|it| it.encode()).collect();
        surveyed(rig.execute(commands).pop().unwrap().unwrap());
        rig.now += Duration::from_millis(600);
        if rng.random_bool(0.6) {
            continue;
        }
        rig.commit();
        if rng.random() {
            rig.maintain();
        }
        let (view, mut slot) = (rig.reader.snapshot(), views[0].applied());
        while slot < view.applied() {
            for entry in views[0].entries(slot, usize::MAX).unwrap() {
                let run = Run::read(&entry, recent.revision()).unwrap();
                run.into_iter().for_each(|it| recent.push(it));
                slot = slot + 1;
            }
        }
        for (number, (pace, watcher)) in watchers.iter_mut().enumerate() {
            let recent = (number % 2 == 0).then_some(&recent);
            let shared = Shared { recent, history: Some(&history), applied: view.applied() };
            if rng.random_bool(*pace) {
                watcher.read_a_page(&view, shared, *[2000, 1 << 20].choose(rng).unwrap());
            }
        }
        views.push_front(view);
        views.truncate(6);
        for view in &views {
            keys_in(view, 0).unwrap();
            keys_in(view, records::revision(view).unwrap() - rng.random_range(0..30));
        }
    }
    assert!(done(&rig).len() > 5);
}

#[test]
fn counts_and_watchers_agree_with_a_scan() {
    (0..std::env::var("SEEDS").map_or(16, |seeds| seeds.parse().unwrap())).for_each(mix);
}
