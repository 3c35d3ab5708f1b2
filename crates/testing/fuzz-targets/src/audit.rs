//! The audit trail's events, pages and searches.

use bytes::Bytes;
use trail::{Action, Branch, Call, Ending, Event, Keys, Page, Query, Recorder, Search, Touch, Who};

use crate::stores::{Store, records};
use crate::{Target, join, split};

/// The input is the events of one page. Its filter must hide none of them from a search.
pub const EVENTS: Target = Target {
    name: "audit-events",
    seeds: || vec![events(2), events(150)],
    feed: |input| {
        let mut store = Store::empty();
        store.execute(records(), page_of(input)).unwrap();
        let events = Event::all(input).flatten().filter(|it| it.ending.last_key.is_none());
        for touch in events.flat_map(|it| it.call.touches).take(3) {
            if let (Keys::One(key) | Keys::Prefix(key), Branch::Either) = (touch.keys, touch.branch)
            {
                let found = search_for(key).run(&store.reader.snapshot()).unwrap();
                assert!(!found.is_broken && found.pages.len() == 1);
            }
        }
        Event::all(input).all(|it| it.is_ok())
    },
};

/// The input is a search, and then the commands that store the pages.
pub const PAGES: Target = Target {
    name: "audit-pages",
    seeds: || {
        let search = postcard::to_stdvec(&search_for(b"patient/")).unwrap();
        vec![join([search, page_of(&events(2)).into(), page_of(&events(150)).into()])]
    },
    feed: |input| {
        let (pieces, mut store) = (split(input), Store::empty());
        let Ok(search) = postcard::from_bytes::<Search>(&pieces[0]) else { return false };
        for page in pieces[1..].iter().filter(|it| it.starts_with(&[trail::APPEND])) {
            store.execute(records(), page.clone()).unwrap();
        }
        !search.run(&store.reader.snapshot()).unwrap().is_broken
    },
};

fn events(count: u64) -> Vec<u8> {
    let event = |number: u64| {
        let key = format!("patient/{:x}/", number.wrapping_mul(0x9e37_79b9_7f4a_7c15));
        let end: &[u8] = if number == 1 { b"patient0" } else { b"" };
        let touches = [Touch::new(Action::Read, Keys::of(key.as_bytes(), end))][..].into();
        let call = Call { method: "Range", user: b"ada", touches, ..Call::default() };
        postcard::to_stdvec(&Event { call, ending: Ending::default() }).unwrap()
    };
    (0..count).flat_map(event).collect()
}

fn page_of(events: &[u8]) -> Bytes {
    let (recorder, mut command) = (Recorder::default(), Vec::new());
    for Event { call, ending } in Event::all(events).flatten() {
        recorder.book(Who::default()).begin(&call).end(ending);
    }
    Page::command("keeper-a1", 1, &recorder.take(0), &mut command);
    command.into()
}

fn search_for(prefix: &[u8]) -> Search {
    Search { query: Query { prefix: prefix.into(), ..Query::default() }, pages: 0..u64::MAX }
}
