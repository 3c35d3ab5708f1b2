//! A keeper's [`Recorder`] holds events until they are in the log. Each certificate has a [`Book`].
//!
//! While the log takes pages, no event is dropped: a client that makes them faster is [slowed](Recorder::is_crowded_by).
//! While it is stalled, memory is bounded by counting events instead of keeping them, first those of the
//! clients that have made the most.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::UNIX_EPOCH;

use parking_lot::Mutex;

use crate::{
    Call, Ending, Event, Note, Notes, Outcome, Statement, Tally, Unstored, Who, Witness, encode,
};

/// Over a million events: a minute and a half of a keeper's part of the peak.
const BYTES_MAX: usize = 64 << 20;
/// What one book may hold of the second half.
const SHARE_BYTES: usize = BYTES_MAX / 64;
const SHEET_BYTES: usize = 256 << 10;
/// So many of the longest ranges fill a sheet.
const PART_TOUCHES: usize = 500;
/// Most events fit.
const EVENT_BYTES: usize = 128;
/// More than a keeper takes in a millisecond, and two bytes in an event.
const SERIALS: u16 = 1 << 14;
/// How far an event may be dated ahead of the clock, to keep its order.
const AHEAD_MS_MAX: u64 = 8;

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
    /// Unless it is zero, calls that got no answer are only counted while more than this is held.
    unanswered_bytes_max: AtomicUsize,
    serial: AtomicU16,
    notes: Notes,
}

pub struct Book {
    who: Who,
    open: Mutex<Open>,
    held_bytes: AtomicUsize,
    is_used: AtomicBool,
    /// The time of the last witnessed call that has ended.
    witnessed_ms: AtomicU64,
    last_note: AtomicU64,
    all: Arc<Totals>,
}

#[derive(Default)]
struct Open {
    /// Each with its number.
    sheets: Vec<(u64, Vec<u8>)>,
    unrecorded: u64,
}

/// Some events of one book. They count against its memory until this is dropped.
pub struct Sheet {
    book: Arc<Book>,
    /// By which [notes](Note) name it.
    pub number: u64,
    pub events: Vec<u8>,
}

/// A call that is under way. If it is dropped, it is recorded with an unknown outcome.
pub struct Entry<'a> {
    book: &'a Book,
    /// Empty once it has been recorded.
    encoded: Vec<u8>,
    /// With the time and the serial that it has been given.
    witness: Option<(Witness, u64, Tally)>,
}

impl Recorder {
    pub fn book(&self, who: Who) -> Arc<Book> {
        let new = |who: &Who| {
            let (open, held_bytes, is_used, witnessed_ms, last_note) = Default::default();
            Arc::new(Book {
                who: who.clone(),
                open,
                held_bytes,
                is_used,
                witnessed_ms,
                last_note,
                all: self.all.clone(),
            })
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
                let (time_ms, tally) = (now_ms(), Tally::Count(unrecorded));
                let note =
                    encode(&Event { call, ending: Ending { time_ms, tally, ..Ending::default() } });
                sheets.push((book.hold(None, &note), note));
            }
            all.extend(sheets.into_iter().map(|(number, events)| Sheet {
                book: book.clone(),
                number,
                events,
            }));
            is_in_use || Arc::strong_count(book) > 1
        });
        all
    }

    pub fn notes(&self) -> &Notes {
        &self.all.notes
    }

    /// Takes on what an earlier run has left: the pages that it has sent, and its other sheets.
    pub fn adopt(&self, earlier: &Unstored) -> (Vec<(u128, Vec<Sheet>)>, Vec<Sheet>) {
        let mut sheets =
            BTreeMap::from_iter(earlier.sheets.iter().map(|(&number, (who, events))| {
                let book = self.book(who.clone());
                book.count(events.len());
                (number, Sheet { book, number, events: events.clone() })
            }));
        let pages = earlier.pages.iter().map(|(&page, numbers)| {
            (page, numbers.iter().filter_map(|it| sheets.remove(it)).collect())
        });
        (pages.collect(), sheets.into_values().collect())
    }

    /// It keeps its time.
    pub fn record(&self, statement: &Statement) {
        self.book(statement.who.clone()).add_any(&encode(&statement.event));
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

    /// Keeps room for calls that are answered, while most are not.
    pub fn limit_unanswered(&self, bytes_max: Option<usize>) {
        self.all.unanswered_bytes_max.store(bytes_max.unwrap_or(0), Relaxed);
    }

    pub fn is_crowded(&self) -> bool {
        self.held_bytes() > BYTES_MAX / 4
    }

    /// Whether the next call for `book` must wait until some of its events are in the log.
    pub fn is_crowded_by(&self, book: &Book) -> bool {
        book.held_bytes() > SHARE_BYTES && self.is_crowded() && !self.all.is_stalled.load(Relaxed)
    }
}

impl Book {
    pub fn held_bytes(&self) -> usize {
        self.held_bytes.load(Relaxed)
    }

    /// The number of the [note](Note) of its latest event.
    pub fn last_note(&self) -> u64 {
        self.last_note.load(Relaxed)
    }

    /// The number of the sheet that its next event goes to, unless that opens a later one.
    pub fn open_sheet(&self) -> Option<u64> {
        self.open.lock().sheets.last().map(|it| it.0)
    }

    /// Returns whether it has counted a call that got no answer, for which there is no room.
    fn count_unanswered(&self) -> bool {
        let bytes_max = self.all.unanswered_bytes_max.load(Relaxed);
        let is_full = (1..self.all.held_bytes.load(Relaxed)).contains(&bytes_max);
        if is_full {
            self.open.lock().unrecorded += 1;
            self.all.unrecorded.fetch_add(1, Relaxed);
        }
        is_full
    }

    /// Whether any call has been begun in it.
    pub fn is_used(&self) -> bool {
        self.is_used.load(Relaxed)
    }

    /// Of what a call is about to do, and so later than any call before it.
    pub fn statement<'a>(&self, keeper: &'a str, call: Call<'a>) -> Statement<'a> {
        let ending = Ending { time_ms: self.now_ms() + 1, ..Ending::of(Outcome::Ok) };
        Statement { keeper, who: self.who.clone(), event: Event { call, ending } }
    }

    pub fn begin(&self, call: &Call) -> Entry<'_> {
        if !self.is_used() {
            self.is_used.store(true, Relaxed);
        }
        let encoded = postcard::to_extend(call, Vec::with_capacity(EVENT_BYTES));
        Entry { book: self, encoded: encoded.expect("a Vec has room"), witness: None }
    }

    /// For what concerns no key.
    pub fn note(&self, method: &str, outcome: Outcome) {
        self.begin(&Call { method, ..Call::default() }).end(Ending::of(outcome));
    }

    /// A witnessed call lies in another page, and counts as the last of its millisecond. So whatever
    /// follows it is dated later.
    fn now_ms(&self) -> u64 {
        let (now_ms, next_ms) = (now_ms(), self.witnessed_ms.load(Relaxed) + 1);
        if (now_ms..now_ms + AHEAD_MS_MAX).contains(&next_ms) { next_ms } else { now_ms }
    }

    fn add(&self, event: &[u8]) {
        let bytes_max = if self.held_bytes() > SHARE_BYTES { BYTES_MAX / 2 } else { BYTES_MAX };
        let open = &mut *self.open.lock();
        if self.all.is_stalled.load(Relaxed) && self.all.held_bytes.load(Relaxed) > bytes_max {
            open.unrecorded += 1;
            self.all.unrecorded.fetch_add(1, Relaxed);
            return;
        }
        match open.sheets.last_mut().filter(|it| it.1.len() < SHEET_BYTES) {
            Some((number, sheet)) => {
                self.hold(Some(*number), event);
                sheet.extend_from_slice(event);
            }
            None => open.sheets.push((self.hold(None, event), event.to_vec())),
        }
    }

    fn add_any(&self, event: &[u8]) {
        if event.len() <= SHEET_BYTES { self.add(event) } else { self.add_in_parts(event) }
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

    /// Accounts for `events` in that sheet, or in a new one, whose number it then returns.
    fn hold(&self, sheet: Option<u64>, events: &[u8]) -> u64 {
        self.count(events.len());
        let who = sheet.is_none().then(|| self.who.clone());
        let number =
            self.all.notes.add(|it| Note::Events { sheet: sheet.unwrap_or(it), who, events });
        self.last_note.fetch_max(number, Relaxed);
        number
    }

    fn count(&self, bytes: usize) {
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
    /// For the commands of a call that may write.
    pub fn witness(&mut self, keeper: &str) -> Witness {
        let serial = self.book.all.serial.fetch_add(1, Relaxed) % SERIALS;
        let (time_ms, tally) = (self.book.now_ms(), Tally::Serial(serial));
        let statement = Vec::with_capacity(EVENT_BYTES + self.encoded.len());
        let mut statement =
            postcard::to_extend(&(keeper, &self.book.who), statement).expect("a Vec has room");
        statement.extend_from_slice(&self.encoded);
        let ending = Ending { time_ms, tally, ..Ending::default() };
        let witness =
            Witness::new(postcard::to_extend(&ending, statement).expect("a Vec has room"));
        self.witness = Some((witness.clone(), time_ms, tally));
        witness
    }

    /// It gets the present time, or its witness's. Only the first ending counts.
    pub fn end(&mut self, ending: Ending) {
        let call = std::mem::take(&mut self.encoded);
        self.witness.iter().for_each(|it| self.book.witnessed_ms.store(it.1, Relaxed));
        let ending = match self.witness.take() {
            _ if call.is_empty() => return,
            Some((witness, ..)) if witness.is_in_log() => return,
            _ if matches!(ending.outcome, Outcome::Unknown | Outcome::Failed | Outcome::Denied)
                && self.book.count_unanswered() =>
            {
                return;
            }
            Some((_, time_ms, tally)) => Ending { time_ms, tally, ..ending },
            None => Ending { time_ms: self.book.now_ms(), ..ending },
        };
        self.book.add_any(&postcard::to_extend(&ending, call).expect("a Vec has room"));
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
        assert_eq!(events(1).map(|it| it.tally.count().unwrap_or(1)).sum::<u64>(), 20_000);
        assert_eq!(Vec::from_iter(events(2).map(|it| it.outcome)), [Outcome::Unknown]);
        drop(sheets);
        assert_eq!(recorder.held_bytes(), 0);
    }

    #[test]
    fn a_call_that_follows_a_witnessed_one_is_dated_later() {
        let recorder = Recorder::default();
        let book = recorder.book(Who::default());
        drop(book.begin(&Call::default()).witness("keeper"));
        book.note("Range", Outcome::Ok);
        let sheets = recorder.take(0);
        let times =
            Vec::from_iter(Event::all(&sheets[0].events).map(|it| it.unwrap().ending.time_ms));
        assert!(times[0] < times[1]);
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
