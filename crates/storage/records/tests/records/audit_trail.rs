//! The audit trail's pages, in the real store.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use records::{Records, Rejection};
use store::{Row, Scan, Snapshot, View};
use trail::{Action, Call, Ending, Event, Found, Keys, Ledger, Outcome, Page, Query, Recorder};
use trail::{Retention, Search, Touch, Who};

use crate::rig::*;

/// One client reads these patients.
fn page(patients: std::ops::Range<u32>) -> Bytes {
    page_of(&format!("ward-{}", patients.start), patients)
}

fn page_of(client: &str, patients: std::ops::Range<u32>) -> Bytes {
    let (recorder, mut command) = (Recorder::default(), Vec::new());
    let book = recorder.book(Who { client: client.into(), key_id: 1 });
    for key in patients.map(|it| format!("patient/{it}/notes")) {
        let touches = [Touch::new(Action::Read, Keys::One(key.as_bytes()))].into_iter().collect();
        book.begin(&Call { touches, ..Call::default() }).end(Ending::of(Outcome::Ok));
    }
    Page::command("keeper", 0, &recorder.take(0), &mut command);
    command.into()
}

fn filled(rig: &mut Rig) -> Snapshot {
    let outcomes = rig.execute((0..10).map(|it| page(1000 * it..1000 * (it + 1))).collect());
    assert!(outcomes.iter().all(Result::is_ok));
    rig.commit();
    rig.reader.snapshot()
}

fn search(view: &impl View, query: Query) -> Found {
    Search { query, pages: 0..u64::MAX }.run(view).unwrap()
}

fn verify(view: &impl View) -> Found {
    search(view, Query::to(trail::Purpose::Verify))
}

#[test]
fn a_search_finds_just_what_matches_and_no_page_takes_a_revision_or_scarce_room() {
    let mut rig = Rig::new(FOREVER);
    let view = filled(&mut rig);
    let count = |query| {
        let sheets = search(&view, query).pages.into_iter().flat_map(|it| it.sheets);
        sheets.map(|(_, events)| Event::all(&events).count()).sum::<usize>()
    };
    let under = |prefix: &str| Query { prefix: prefix.into(), ..Query::default() };
    assert_eq!(
        ["patient/77/", "patient/77", "patient/", "p/"].map(under).map(count),
        [1, 111, 10_000, 0]
    );
    assert_eq!(count(Query { client: Some("ward-3000".into()), ..under("") }), 1000);
    assert_eq!(count(Query { user: Some("nobody".into()), ..under("") }), 0);
    assert_eq!(count(Query { since_ms: u64::MAX, ..under("") }), 0);
    assert_eq!(count(Query { since_ms: 1, ..under("") }), 10_000);
    assert_eq!(count(Query { until_ms: Some(1), ..under("") }), 0);
    assert_eq!(rig.revision(), 1);
    rig.low_on_space = true;
    assert_eq!(rig.execute(vec![page(0..1)]), [Err(Rejection::NoSpace)]);
}

#[test]
fn the_oldest_pages_go_by_size_or_by_time_served_and_never_by_the_clock() {
    let mut rig = Rig::new(FOREVER);
    let lead = |rig: &mut Rig, bytes, seconds| {
        let retention = Retention { age: Duration::from_secs(100), bytes, grows: false };
        rig.lead_with(Records::new(FOREVER).with_trail(Ledger::following(move || retention)));
        rig.since_last_run = Some(Duration::from_secs(1));
        (0..seconds).for_each(|_| rig.settle());
        let found = verify(&rig.reader.snapshot());
        assert!(!found.is_broken);
        found.kept
    };
    filled(&mut rig);
    let all_bytes = rig.reader.usage().live_bytes;
    rig.now += Duration::from_hours(100_000);
    assert_eq!(lead(&mut rig, all_bytes, 50), 0..10);
    assert_eq!(lead(&mut rig, all_bytes * 45 / 100, 2), 6..10);
    assert_eq!(lead(&mut rig, all_bytes, 110), 10..10);
    assert_eq!(rig.rows(), 1);
}

/// The methods of each client's calls that concern patient 7, after `flood` has overfilled the trail.
fn left_after(flood: impl Iterator<Item = Bytes>) -> BTreeSet<(String, String)> {
    let mut rig = Rig::new(FOREVER);
    let retention = Retention { age: Duration::MAX, bytes: 200_000, grows: false };
    rig.lead_with(Records::new(FOREVER).with_trail(Ledger::following(move || retention)));
    rig.since_last_run = Some(Duration::from_secs(1));
    for page in [page_of("ward", 7..8), page_of("lab", 0..1000), page_of("kiosk", 7..8)]
        .into_iter()
        .chain(flood)
    {
        assert!(rig.execute(vec![page])[0].is_ok());
        rig.settle();
    }
    let view = rig.reader.snapshot();
    assert!(Ledger::reach(&view).unwrap().0 <= retention.bytes && !verify(&view).is_broken);

    let mut restored = Rig::new(FOREVER);
    let copies = search(&view, Query::to(trail::Purpose::Copy)).copies;
    restored.execute(copies.into_iter().map(|it| it.command).collect());
    restored.commit();
    let [left, copied] = [view, restored.reader.snapshot()].map(|view| {
        // TK2
        let nothing = Query { user: Some("nobody".into()), until_ms: Some(1), ..Query::default() };
        assert_eq!(search(&view, nothing).pages.len(), verify(&view).pages.len());
        assert!(!verify(&view).pages.is_empty());
        let found = search(&view, Query { prefix: "patient/7/".into(), ..Query::default() });
        let sheets = found.pages.iter().flat_map(|it| &it.sheets);
        BTreeSet::from_iter(sheets.flat_map(|(who, events)| {
            Event::all(events).map(|it| (who.client.clone(), it.unwrap().call.method.into()))
        }))
    });
    assert_eq!(left, copied);
    left
}

/// TO8
#[test]
fn the_mark_of_discarded_calls_covers_those_before_a_page_that_came_late() {
    let late = page_of("kiosk", 0..2000);
    std::thread::sleep(Duration::from_millis(3));
    let begun_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let [first, kept] = [(); 2].map(|()| page_of("kiosk", 0..2000));
    let mut rig = Rig::new(FOREVER);
    let retention =
        Retention { age: Duration::MAX, bytes: kept.len() as u64 * 3 / 2, grows: false };
    rig.lead_with(Records::new(FOREVER).with_trail(Ledger::following(move || retention)));
    rig.since_last_run = Some(Duration::from_secs(1));
    rig.execute(vec![page_of("ward", 7..8), first, late, kept]);
    (0..3).for_each(|_| rig.settle());
    let marks = verify(&rig.reader.snapshot()).pages;
    let mark = Event::all(&marks[0].sheets[0].1).next().unwrap().unwrap();
    assert!(mark.call.method == trail::DISCARDED && mark.ending.time_ms >= begun_ms);
}

/// K127
#[test]
fn a_flood_pushes_out_only_itself_and_that_is_marked() {
    let left = left_after((1..100).map(|it| page_of("kiosk", 2000 * it..2000 * (it + 1))));
    let wanted = [("ward", ""), ("lab", ""), ("kiosk", ""), ("kiosk", trail::DISCARDED)];
    assert_eq!(left, wanted.map(|(client, method)| (client.into(), method.into())).into());
}

/// K127b. Pages of two clients alternate, so no run of one client's could be cut out of a common chain.
#[test]
fn a_long_trickle_pushes_out_no_other_client() {
    let left = left_after((0..4000).map(|it| page_of(["kiosk", "monitor"][it % 2], 8..9)));
    let discarded = ["kiosk", "monitor"].map(|it| (it, trail::DISCARDED));
    let wanted = [("ward", ""), ("lab", "")].into_iter().chain(discarded);
    assert_eq!(left, wanted.map(|(client, method)| (client.into(), method.into())).collect());
}

/// K127b. The heads of its emptied pages alone would fill the trail several times.
#[test]
fn a_huge_flood_pushes_out_no_other_client() {
    let flood = page_of("kiosk", 1000..1500);
    let left = left_after(std::iter::repeat_n(flood, 3000));
    assert!(["ward", "lab", "kiosk"].iter().all(|&it| left.contains(&(it.into(), String::new()))));
}

/// TK1. Each check seals every chain, which soon outweighs any one client.
#[test]
fn repeated_checks_push_out_no_client() {
    let mut rig = Rig::new(FOREVER);
    let retention = Retention { age: Duration::MAX, bytes: 50_000, grows: false };
    rig.lead_with(Records::new(FOREVER).with_trail(Ledger::following(move || retention)));
    rig.since_last_run = Some(Duration::from_secs(1));
    rig.execute((0..20).map(|it| page(it..it + 1)).collect());
    let mut seals = Vec::new();
    for _ in 0..100 {
        rig.execute(vec![page_of("monitor", 99..100)]);
        seals.push(seal(&mut rig));
        rig.settle();
    }
    let view = rig.reader.snapshot();
    let quiet = Query { client: Some("ward-0".into()), ..Query::default() };
    assert!(search(&view, quiet).pages.len() == 1 && !verify(&view).is_broken);
    let are_kept = Vec::from_iter(seals.iter().map(|&it| link_at(&view, it).is_some()));
    assert!(are_kept.is_sorted() && !are_kept[0] && are_kept[98]);
}

#[test]
fn no_two_clients_share_a_page() {
    let recorder = Recorder::default();
    for client in ["ward", "kiosk"] {
        recorder.book(Who { client: client.into(), key_id: 1 }).note("Range", Outcome::Ok);
    }
    assert_eq!(Page::lay_out(recorder.take(0)).len(), 2);
}

/// Returns the number of pages that the seal is for.
fn seal(rig: &mut Rig) -> u64 {
    let response = rig.execute(vec![vec![trail::SEAL].into()]).remove(0).unwrap();
    rig.commit();
    u64::from_be_bytes(response[..].try_into().unwrap())
}

fn link_at(view: &impl View, pages: u64) -> Option<trail::Link> {
    let query = Query::to(trail::Purpose::Verify);
    Search { query, pages: pages - 1..pages }.run(view).unwrap().link
}

#[test]
fn a_seal_outlasts_the_upgrade_and_discarded_pages() {
    let mut rig = Rig::new(FOREVER);
    let (mut seals, retention) =
        (Vec::new(), Retention { age: Duration::MAX, bytes: 50_000, grows: false });
    rig.since_last_run = Some(Duration::from_secs(1));
    // It has two pages, which have no owner.
    rig.plant_old(include_str!("protocol-12/trail.txt"));
    for pages in [0, 2, 2, 400] {
        let ledger = Ledger::following(move || retention);
        rig.lead_with(Records::new(FOREVER).with_trail(ledger));
        for _ in 0..pages {
            assert!(rig.execute(vec![page_of("kiosk", 8..9)])[0].is_ok());
            rig.settle();
        }
        let pages = seal(&mut rig);
        assert_eq!(seal(&mut rig), pages);
        seals.push((pages, link_at(&rig.reader.snapshot(), pages).unwrap()));
    }
    let view = rig.reader.snapshot();
    assert!(!verify(&view).is_broken && verify(&view).pages.len() == 1);
    assert_eq!(Vec::from_iter(seals.iter().map(|it| it.0)), [2, 5, 8, 409]);
    assert!(seals.into_iter().all(|(pages, link)| link_at(&view, pages) == Some(link)));
}

#[test]
fn a_page_that_is_missing_from_a_chain_is_noticed_and_the_last_breaks_the_seal() {
    let mut rig = Rig::new(FOREVER);
    rig.execute((0..6).map(|it| page_of(["ward", "lab"][it % 2], 7..8)).collect());
    let (pages, view) = (seal(&mut rig), rig.reader.snapshot());
    assert!(link_at(&view, pages).is_some());
    for number in 0..6_u64 {
        let key = [&b"a"[..], &number.to_be_bytes()].concat();
        let tampered = Tampered(&view, key, None, Cell::default());
        assert!(verify(&tampered).is_broken, "{number}");
        assert_eq!(link_at(&tampered, pages).is_none(), number >= 4, "{number}");
    }
}

/// One row is missing, or is that of another trail. The last field says whether it was the last one asked for.
struct Tampered<'a>(&'a Snapshot, Vec<u8>, Option<&'a Snapshot>, Cell<bool>);

impl View for Tampered<'_> {
    fn get(&self, key: &[u8]) -> store::Result<Option<Row>> {
        self.3.set(key == self.1);
        if key == self.1 { self.2.map_or(Ok(None), |it| it.get(key)) } else { self.0.get(key) }
    }

    fn scan(&self, from: &[u8], to: Option<&[u8]>) -> Scan<'_> {
        let keys = self.0.scan(from, to).map(|it| it.unwrap().0);
        Box::new(keys.filter_map(|key| Some(Ok((key.clone(), self.get(&key).unwrap()?)))))
    }

    fn bodies(&self, rows: &[Row]) -> store::Result<Vec<Bytes>> {
        let is_forged = match rows[0].head() {
            // Filters have no heads to tell them apart. Each is read as soon as it is got.
            [] => self.3.get(),
            head => self.get(&self.1)?.is_some_and(|it| it.head() == head),
        };
        self.2.filter(|_| is_forged).unwrap_or(self.0).bodies(rows)
    }
}

#[test]
fn any_page_that_is_removed_or_replaced_is_noticed() {
    let (mut ours, mut theirs) = (Rig::new(FOREVER), Rig::new(FOREVER));
    let view = filled(&mut ours);
    theirs.execute((0..10).map(|_| page(5..1005)).collect());
    theirs.commit();
    let other = theirs.reader.snapshot();
    assert_eq!((verify(&view).next, verify(&other).next), (10, 10));
    for (kind, number) in itertools::iproduct!(*b"aA", 0..10_u64) {
        for forged in [None, Some(&other)] {
            let found = verify(&Tampered(
                &view,
                [&[kind][..], &number.to_be_bytes()].concat(),
                forged,
                Cell::default(),
            ));
            assert!(found.is_broken && [number, number.max(1)].contains(&found.next), "{number}");
        }
    }
}

#[test]
fn a_copy_has_every_call_and_still_shows_a_page_that_was_altered() {
    let (mut rig, mut altered) = (Rig::new(FOREVER), page(0..10).to_vec());
    *altered.last_mut().unwrap() ^= 1;
    filled(&mut rig);
    rig.execute(vec![altered.into()]);
    rig.commit();
    let copies = search(&rig.reader.snapshot(), Query::to(trail::Purpose::Copy)).copies;

    let mut other = Rig::new(FOREVER);
    let outcomes = other.execute(copies.into_iter().map(|it| it.command).collect());
    assert!(outcomes.iter().all(Result::is_ok));
    other.commit();
    let [found, right] = [other, rig].map(|it| search(&it.reader.snapshot(), Query::default()));
    assert_eq!((found.pages.len(), found.next, found.is_broken), (10, 10, true));
    assert!(found.pages.iter().zip(&right.pages).all(|(a, b)| a.sheets == b.sheets));
}
