//! A watch gets every event of its range, in whole revisions, or is told that it cannot.

use std::cell::Cell;
use std::collections::BTreeMap;

use config::Tuning;
use etcd_proto::{WatchCreateRequest, WatchResponse};
use prost::Message;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use records::watch::{EncodedPage, History, PAGE_BYTES, Recent, Run, Shared, begin};
use records::{Budget, Failure, Request, Retention};
use store::{Meter, Metered, Snapshot, View};

use crate::history::Counting;
use crate::rig::*;

/// A revision, a key, and its version, which is zero for a delete.
type Told = (i64, String, i64);

pub fn watch(key: &str, range_end: &str, start_revision: i64) -> WatchCreateRequest {
    let (key, range_end) = (bytes(key), bytes(range_end));
    WatchCreateRequest { key, range_end, start_revision, ..Default::default() }
}

pub fn page(
    view: &impl View,
    recent: Option<&Recent>,
    watch: &WatchCreateRequest,
    page_bytes: usize,
    budget: Budget,
) -> Result<WatchResponse, Failure> {
    let history = History::new(0);
    let page =
        records::watch::page(view, Shared { recent, ..only(&history) }, watch, page_bytes, budget)?;
    Ok(WatchResponse::decode(page).unwrap())
}

/// For pages that all come from one view.
pub fn only(history: &History) -> Shared<'_> {
    Shared { recent: None, history: Some(history), applied: Default::default() }
}

pub fn told(page: &WatchResponse) -> Vec<Told> {
    let records = page.events.iter().map(|event| event.kv.clone().unwrap());
    records
        .map(|kv| (kv.mod_revision, String::from_utf8(kv.key.into()).unwrap(), kv.version))
        .collect()
}

/// Every page up to the view's revision.
pub fn pages(
    view: &impl View,
    recent: Option<&Recent>,
    mut watch: WatchCreateRequest,
) -> Vec<Vec<Told>> {
    let mut pages = Vec::new();
    while watch.start_revision <= records::revision(view).unwrap() {
        let part = recent.map(|recent| recent.since(watch.start_revision).unwrap());
        let page = page(view, part.as_ref(), &watch, PAGE_BYTES, UNLIMITED).unwrap();
        assert!(!page.canceled);
        watch.start_revision = page.header.unwrap().revision + 1;
        pages.push(told(&page));
    }
    pages
}

/// Commits `requests` in one go, and adds what they did to `recent`.
fn write(
    rig: &mut Rig,
    recent: &mut Recent,
    requests: impl IntoIterator<Item = Request>,
) -> Snapshot {
    let before = rig.reader.snapshot();
    rig.write_all(requests);
    for entry in before.entries(before.applied(), usize::MAX).unwrap() {
        if let Some(run) = Run::read(&entry, recent.revision()).unwrap() {
            recent.push(run);
        }
    }
    rig.reader.snapshot()
}

#[test]
fn the_log_tells_what_history_would_have_though_it_is_swept_and_cleaned() {
    let tuning =
        Tuning { segment_bytes: 16 << 10, log_bytes_floor: 64 << 10, ..Default::default() };
    let mut forgetful = Rig::tuned(Retention { bytes: 8 << 10, ..FOREVER }, tuning);
    let (mut faithful, mut recent) = (Rig::new(FOREVER), Recent::after(1));
    let mut rng = StdRng::seed_from_u64(0);
    for _ in 0..1500 {
        let request = |_| match (rng.random_range(0..10), rng.random_range(100..400)) {
            (0, key) => delete(key, &(key + 5).to_string()),
            (1, key) => txn([put(key, "a"), delete(key + 1, ""), put(key + 2, "b")]),
            (_, key) => put(key, vec![0; 100]),
        };
        let requests: Vec<_> = (0..4).map(request).collect();
        faithful.write_all(requests.clone());
        write(&mut forgetful, &mut recent, requests);
    }
    let (history, swept) = (faithful.reader.snapshot(), forgetful.reader.snapshot());
    assert!(swept.trim().0 > 0 && begin(&swept, &watch("1", "", 5000)).unwrap().canceled);
    for (key, end, start) in [("\0", "\0", 2), ("2", "3", 700), ("250", "", 2), ("3", "\0", 5000)] {
        let watch = watch(key, end, start);
        let expected = pages(&history, None, watch.clone()).concat();
        assert_eq!(pages(&swept, Some(&recent), watch.clone()).concat(), expected);
        assert_eq!(recent.quiet_until(&watch), expected[0].0 - 1);
    }
}

#[test]
fn a_page_ends_only_between_revisions() {
    let (mut rig, mut recent) = (Rig::new(FOREVER), Recent::after(1));
    let large = || txn(["a", "b", "c"].map(|key| put(key, vec![0; 400_000])));
    let view = write(&mut rig, &mut recent, [large(), large()]);
    for recent in [None, Some(&recent)] {
        let pages = pages(&view, recent, watch("a", "z", 2));
        assert_eq!(pages.iter().map(Vec::len).collect::<Vec<_>>(), [3, 3]);
    }
}

#[test]
fn a_page_needs_just_the_room_that_its_events_take_and_is_cut_between_them() {
    let mut rig = Rig::new(FOREVER);
    rig.write_all([txn((0..100).map(|n| put(n, vec![0; n * 37 % 300])))]);
    let (view, watch) = (rig.reader.snapshot(), watch("\0", "\0", 2));
    let whole = page(&view, None, &watch, PAGE_BYTES, UNLIMITED).unwrap();
    let bytes_of = |it: &WatchResponse| {
        WatchResponse { events: it.events.clone(), ..Default::default() }.encoded_len()
    };
    let encoded = |response_bytes| {
        let budget = Budget { response_bytes, ..UNLIMITED };
        records::watch::page(&view, only(&History::new(0)), &watch, PAGE_BYTES, budget)
    };
    assert!(encoded(bytes_of(&whole) - 1).is_err());
    let encoded = encoded(bytes_of(&whole)).unwrap();
    assert!(EncodedPage::split(encoded.slice(..1000)).is_err());
    let cut = |bytes| EncodedPage::split(encoded.clone()).unwrap().into_responses(bytes);
    assert!(cut(bytes_of(&whole)) == [whole.encode_to_vec()]);
    for bytes_max in [0, 200, 1000, bytes_of(&whole) - 1] {
        let mut events = Vec::new();
        for fragment in cut(bytes_max) {
            let fragment = WatchResponse::decode(fragment).unwrap();
            assert!(fragment.events.len() == 1 || (1..=bytes_max).contains(&bytes_of(&fragment)));
            events.extend(fragment.events);
            assert!(fragment.header == whole.header);
            assert_eq!(fragment.fragment, events.len() < whole.events.len());
        }
        assert!(events == whole.events);
    }
}

#[test]
fn the_compacted_revision_is_told_whole_or_not_at_all() {
    let mut rig = Rig::new(FOREVER);
    rig.write_all([put("a", ""), put("b", ""), compact(3)]);
    rig.settle();
    assert_eq!(pages(&rig.reader.snapshot(), None, watch("a", "z", 3)), [[(3, "b".into(), 1)]]);
    assert_eq!(begin(&rig.reader.snapshot(), &watch("a", "z", 2)).unwrap().compact_revision, 3);

    rig.write_all([txn([put("b", ""), delete("a", "")]), compact(4)]);
    rig.settle();
    let (view, watch) = (rig.reader.snapshot(), watch("a", "", 4));
    assert_eq!(begin(&view, &watch).unwrap().compact_revision, 5);
    assert_eq!(page(&view, None, &watch, PAGE_BYTES, UNLIMITED).unwrap().compact_revision, 5);
}

#[test]
fn a_watch_that_keeps_up_is_told_all_though_no_history_is_kept() {
    let (mut rig, mut recent) = (Rig::new(Retention { bytes: 0, ..FOREVER }), Recent::after(1));
    write(&mut rig, &mut recent, (0..50).flat_map(|_| [put("a", "value"), delete("a", "")]));
    rig.settle();
    let view = rig.reader.snapshot();
    assert_eq!(pages(&view, Some(&recent), watch("a", "", 2)).concat().len(), 100);
    assert!(page(&view, None, &watch("a", "", 2), PAGE_BYTES, UNLIMITED).unwrap().canceled);
}

#[test]
fn a_quiet_watch_catches_up_without_passing_over_all_changes() {
    let mut rig = Rig::new(FOREVER);
    rig.write_all((0..20_000).map(|n| put(n, "")).chain([put("patient/1", "")]));
    let view = Counting(rig.reader.snapshot(), Cell::new(0));
    let pages = pages(&view, None, watch("patient/", "patient0", 1));
    assert_eq!(pages, [[(20_002, "patient/1".into(), 1)]]);
    assert!(view.1.get() < 20, "{} lookups", view.1.get());
}

/// Every event up to the view's revision, from a `history` that other watches use too.
fn caught_up(view: &impl View, history: &History, mut watch: WatchCreateRequest) -> Vec<Told> {
    let mut events = Vec::new();
    while watch.start_revision <= records::revision(view).unwrap() {
        let page = records::watch::page(view, only(history), &watch, PAGE_BYTES, UNLIMITED);
        let page = WatchResponse::decode(page.unwrap()).unwrap();
        events.extend(told(&page));
        watch.start_revision = page.header.unwrap().revision + 1;
    }
    events
}

#[test]
fn watches_that_share_the_history_are_each_told_just_their_own_changes() {
    let (mut rig, mut recent) = (Rig::new(FOREVER), Recent::after(1));
    let (mut rng, mut all, mut versions) = (StdRng::seed_from_u64(0), Vec::new(), BTreeMap::new());
    let mut revision = 1;
    // Each round's delete is one revision that takes several parts.
    for _ in 0..2 {
        let mut requests = Vec::new();
        for first in (10_000..19_000).step_by(100) {
            revision += 1;
            let keys = (first..first + 100).rev().chain([rng.random_range(20_000..20_010)]);
            let keys: Vec<i32> = keys.collect();
            for &key in &keys {
                let version = *versions.entry(key).and_modify(|it| *it += 1).or_insert(1);
                all.push((revision, key.to_string(), version));
            }
            requests.push(txn(keys.into_iter().map(|key| put(key, ""))));
        }
        revision += 1;
        all.extend(
            versions.extract_if(..20_000, |_, _| true).map(|it| (revision, it.0.to_string(), 0)),
        );
        write(&mut rig, &mut recent, requests.into_iter().chain([delete("1", "2")]));
    }
    let view = rig.reader.snapshot();
    for history in [History::new(usize::MAX), History::new(2 << 20)] {
        for _ in 0..25 {
            let key = rng.random_range(10_000..20_010);
            let end = key + [1, 300, 6000][rng.random_range(0..3)];
            let mut watch =
                watch(&key.to_string(), &end.to_string(), rng.random_range(1..=revision));
            watch.filters.extend([None, None, Some(0), Some(1)][rng.random_range(0..4)]);
            let expected = all.iter().filter(|(revision, changed, version)| {
                (key..end).contains(&changed.parse().unwrap())
                    && *revision >= watch.start_revision
                    && !watch.filters.contains(&i32::from(*version == 0))
            });
            let expected = Vec::from_iter(expected.cloned());
            assert!(caught_up(&view, &history, watch.clone()) == expected, "{key}..{end}");
            watch.start_revision = watch.start_revision.max(2);
            assert!(
                pages(&view, Some(&recent), watch.clone()).concat() == expected,
                "{key}..{end}"
            );
        }
    }
}

#[test]
fn only_the_first_watch_that_catches_up_passes_over_the_changes() {
    let mut rig = Rig::new(FOREVER);
    rig.write_all((0..90).map(|n| txn((0..100).map(|m| put(10_000 + 100 * n + m, "")))));
    rig.write_all([delete("1", "2")]);
    let (view, history) = (rig.reader.snapshot(), History::new(usize::MAX));
    let work = |key: &str| {
        let meter = &Meter::new(usize::MAX, None);
        assert_eq!(
            caught_up(&Metered { view: &view, meter }, &history, watch(key, "", 2)).len(),
            2
        );
        meter.spent()
    };
    let (first, second) = (work("10000"), work("12000"));
    assert!(second * 20 < first, "{first} and {second}");
}

#[test]
fn a_view_takes_no_history_that_was_read_from_a_later_one() {
    let (mut rig, history) = (Rig::new(FOREVER), History::new(usize::MAX));
    rig.write_all([put("a", "")]);
    let earlier = rig.reader.snapshot();
    rig.write_all([put("a", "")]);
    let events = |view: &Snapshot| {
        let shared = Shared { applied: view.applied(), ..only(&history) };
        let page = records::watch::page(view, shared, &watch("a", "", 2), PAGE_BYTES, UNLIMITED);
        WatchResponse::decode(page.unwrap()).unwrap().events.len()
    };
    assert_eq!([events(&rig.reader.snapshot()), events(&earlier)], [2, 1]);
}
