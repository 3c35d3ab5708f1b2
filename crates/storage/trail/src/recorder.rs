//! A keeper's [`Recorder`] holds events until they are in the log. Each certificate has a [`Book`].
//!
//! While the log takes pages, no event is dropped: a client that makes them faster is [slowed](Recorder::is_crowded_by).
//! While it is stalled, memory is bounded by counting events instead of keeping them, first those of the
//! clients that have made the most.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::UNIX_EPOCH;

use parking_lot::Mutex;

use crate::{Call, Ending, Event, Outcome, Who, encode};

/// Over a million events: a minute and a half of a keeper's part of the peak.
const BYTES_MAX: usize = 64 << 20;
/// What one book may hold of the second half.
const SHARE_BYTES: usize = BYTES_MAX / 64;
const SHEET_BYTES: usize = 256 << 10;
/// So many of the longest ranges fill a sheet.
const PART_TOUCHES: usize = 500;
/// Most events fit.
const EVENT_BYTES: usize = 128;

#[derive(Default)]
pub struct Recorder {
    books: Mutex<HashMap<Who, Arc<Book>>>,
    all: Arc<Totals>,
}

#[derive(Default)]
struct Totals {
    held_bytes: AtomicUsize,
    unrecorded: AtomicU64,
    is_stalled: AtomicBool,
}

pub struct Book {
    who: Who,
    open: Mutex<Open>,
    held_bytes: AtomicUsize,
    all: Arc<Totals>,
}

#[derive(Default)]
struct Open {
    sheets: Vec<Vec<u8>>,
    unrecorded: u64,
}

/// Some events of one book. They count against its memory until this is dropped.
pub struct Sheet {
    book: Arc<Book>,
    pub events: Vec<u8>,
}

/// A call that is under way. If it is dropped, it is recorded with an unknown outcome.
pub struct Entry<'a> {
    book: &'a Book,
    /// Empty once it has been recorded.
    encoded: Vec<u8>,
}

impl Recorder {
    pub fn book(&self, who: Who) -> Arc<Book> {
        let new = |who: &Who| {
            let (open, held_bytes) = Default::default();
            Arc::new(Book { who: who.clone(), open, held_bytes, all: self.all.clone() })
        };
        self.books.lock().entry(who).or_insert_with_key(new).clone()
    }

    /// The new events of each book that holds at least `bytes_min`. One that had no room for some
    /// says so in an event.
    pub fn take(&self, bytes_min: usize) -> Vec<Sheet> {
        let mut all = Vec::new();
        self.books.lock().retain(|_, book| {
            if book.held_bytes() < bytes_min {
                return true;
            }
            let is_in_use = Arc::strong_count(book) > 1;
            let Open { mut sheets, unrecorded } = std::mem::take(&mut *book.open.lock());
            if unrecorded > 0 {
                let call = Call { method: "Unrecorded", ..Call::default() };
                let (time_ms, records) = (now_ms(), Some(unrecorded));
                let note = encode(&Event {
                    call,
                    ending: Ending { time_ms, records, ..Ending::default() },
                });
                book.hold(note.len());
                sheets.push(note);
            }
            all.extend(sheets.into_iter().map(|events| Sheet { book: book.clone(), events }));
            is_in_use || Arc::strong_count(book) > 1
        });
        all
    }

    pub fn held_bytes(&self) -> usize {
        self.all.held_bytes.load(Relaxed)
    }

    /// How many events were only counted, since the last call.
    pub fn newly_unrecorded(&self) -> u64 {
        self.all.unrecorded.swap(0, Relaxed)
    }

    /// Says whether the log has stopped taking pages.
    pub fn set_stalled(&self, is_stalled: bool) {
        self.all.is_stalled.store(is_stalled, Relaxed);
    }

    /// Whether the next call for `book` must wait until some of its events are in the log.
    pub fn is_crowded_by(&self, book: &Book) -> bool {
        book.held_bytes() > SHARE_BYTES
            && self.held_bytes() > BYTES_MAX / 4
            && !self.all.is_stalled.load(Relaxed)
    }
}

impl Book {
    pub fn held_bytes(&self) -> usize {
        self.held_bytes.load(Relaxed)
    }

    pub fn begin(&self, call: &Call) -> Entry<'_> {
        let encoded = postcard::to_extend(call, Vec::with_capacity(EVENT_BYTES));
        Entry { book: self, encoded: encoded.expect("a Vec has room") }
    }

    /// For what concerns no key.
    pub fn note(&self, method: &str, outcome: Outcome) {
        self.begin(&Call { method, ..Call::default() }).end(Ending::of(outcome));
    }

    fn add(&self, event: &[u8]) {
        let bytes_max = if self.held_bytes() > SHARE_BYTES { BYTES_MAX / 2 } else { BYTES_MAX };
        let open = &mut *self.open.lock();
        if self.all.is_stalled.load(Relaxed) && self.all.held_bytes.load(Relaxed) > bytes_max {
            open.unrecorded += 1;
            self.all.unrecorded.fetch_add(1, Relaxed);
            return;
        }
        self.hold(event.len());
        match open.sheets.last_mut().filter(|it| it.len() < SHEET_BYTES) {
            Some(sheet) => sheet.extend_from_slice(event),
            None => open.sheets.push(event.to_vec()),
        }
    }

    /// So that any page fits in one message when it is restored.
    fn add_in_parts(&self, event: &[u8]) {
        let mut event: Event = postcard::from_bytes(event).expect("it was just encoded");
        event.narrow_to(&[]);
        let touches = std::mem::take(&mut event.call.touches);
        for first in (0..touches.len().max(1)).step_by(PART_TOUCHES) {
            event.call.touches = touches[first..].iter().copied().take(PART_TOUCHES).collect();
            self.add(&encode(&event));
        }
    }

    fn hold(&self, bytes: usize) {
        self.held_bytes.fetch_add(bytes, Relaxed);
        self.all.held_bytes.fetch_add(bytes, Relaxed);
    }
}

impl Sheet {
    pub fn who(&self) -> &Who {
        &self.book.who
    }
}

impl Drop for Sheet {
    fn drop(&mut self) {
        self.book.held_bytes.fetch_sub(self.events.len(), Relaxed);
        self.book.all.held_bytes.fetch_sub(self.events.len(), Relaxed);
    }
}

impl Entry<'_> {
    /// It gets the present time. Only the first ending counts.
    pub fn end(&mut self, ending: Ending) {
        if self.encoded.is_empty() {
            return;
        }
        let (ending, call) =
            (Ending { time_ms: now_ms(), ..ending }, std::mem::take(&mut self.encoded));
        let event = postcard::to_extend(&ending, call).expect("a Vec has room");
        if event.len() <= SHEET_BYTES {
            self.book.add(&event)
        } else {
            self.book.add_in_parts(&event)
        }
    }
}

impl Drop for Entry<'_> {
    fn drop(&mut self) {
        self.end(Ending::of(Outcome::Unknown));
    }
}

fn now_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_is_counted_and_crowds_out_no_other_client() {
        let recorder = Recorder::default();
        let [flood, quiet] = [1, 2].map(|key_id| recorder.book(Who { key_id, ..Who::default() }));
        let method = "x".repeat(4000);
        recorder.set_stalled(true);
        (0..20_000).for_each(|_| flood.note(&method, Outcome::Ok));
        drop(quiet.begin(&Call::default()));
        assert!(recorder.held_bytes() < BYTES_MAX);

        let (unrecorded, sheets) = (recorder.newly_unrecorded(), recorder.take(0));
        let events = |key_id| {
            let own = sheets.iter().filter(move |it| it.who().key_id == key_id);
            own.flat_map(|it| Event::all(&it.events)).map(|it| it.unwrap().ending)
        };
        assert!(unrecorded > 0);
        assert_eq!(events(1).map(|it| it.records.unwrap_or(1)).sum::<u64>(), 20_000);
        assert_eq!(Vec::from_iter(events(2).map(|it| it.outcome)), [Outcome::Unknown]);
        drop(sheets);
        assert_eq!(recorder.held_bytes(), 0);
    }

    /// BK14
    #[test]
    fn while_the_log_takes_pages_a_flood_is_slowed_and_nothing_is_dropped() {
        let recorder = Recorder::default();
        let [flood, quiet] = [1, 2].map(|key_id| recorder.book(Who { key_id, ..Who::default() }));
        let method = "x".repeat(4000);
        (0..20_000).for_each(|_| flood.note(&method, Outcome::Ok));
        assert_eq!(recorder.newly_unrecorded(), 0);
        let sheets = recorder.take(0);
        assert!(recorder.is_crowded_by(&flood) && !recorder.is_crowded_by(&quiet));
        assert_eq!(
            sheets.into_iter().map(|it| Event::all(&it.events).count()).sum::<usize>(),
            20_000
        );
        assert!(!recorder.is_crowded_by(&flood));
    }

    #[test]
    fn the_largest_transaction_is_spread_over_sheets() {
        let (recorder, key) = (Recorder::default(), [7; 256]);
        let touch =
            crate::Touch::new(crate::Action::Read, crate::Keys::Range(&key, Some(&[8; 256])));
        let call = Call { touches: vec![touch; 10_000].into(), ..Call::default() };
        recorder.book(Who::default()).begin(&call).end(Ending::of(Outcome::Ok));
        let sheets = recorder.take(0);
        assert!(sheets.iter().all(|it| it.events.len() <= 2 * SHEET_BYTES));
        let events = sheets.iter().flat_map(|it| Event::all(&it.events));
        assert_eq!(events.map(|it| it.unwrap().call.touches.len()).sum::<usize>(), 10_000);
    }
}
