//! [`Unstored`] mirrors the events that a keeper holds and the log lacks, so that a file can keep them
//! through a crash. A [`Recorder`](crate::Recorder) reports each change as a [`Note`] in its [`Notes`].

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Wake, Waker};

use parking_lot::{Condvar, Mutex};
use serde::{Deserialize, Serialize};

use crate::Who;

/// These are a file's format.
#[derive(Serialize, Deserialize)]
pub enum Note<'a> {
    /// For the end of a sheet. Its first ones say whose it is.
    Events {
        sheet: u64,
        who: Option<Who>,
        #[serde(serialize_with = "in_one_piece")]
        events: &'a [u8],
    },
    /// These sheets go to the log as this page. If it is sent again, it must keep its id.
    /// It replaces a whole page of the same [origin](crate::Page::origin_and_rank), which was never sent.
    Sent {
        page: u128,
        sheets: Vec<u64>,
    },
    Stored {
        page: u128,
    },
    /// There was no room for all that is unstored.
    Overflow,
    /// Nothing follows. It says whether the log has every event.
    End {
        is_all_stored: bool,
    },
}

/// The notes that nobody has taken yet. There are none until it is [begun](Self::begin).
pub struct Notes {
    is_begun: AtomicBool,
    pending: Mutex<Pending>,
    arrival: Arc<Arrival>,
    /// Wakes whoever waits for `arrival`.
    bell: Waker,
}

#[derive(Default)]
struct Arrival(Condvar);

#[derive(Default)]
struct Pending {
    encoded: Vec<u8>,
    bytes_max: usize,
    /// Of all notes so far. A sheet has the number of its first.
    count: u64,
}

#[derive(Default)]
pub struct Unstored {
    pub sheets: BTreeMap<u64, (Who, Vec<u8>)>,
    pub pages: BTreeMap<u128, Vec<u64>>,
    pub bytes: usize,
    /// Whether it has given up some events.
    pub has_overflowed: bool,
}

impl Default for Notes {
    fn default() -> Self {
        let (is_begun, pending, arrival): (_, _, Arc<Arrival>) = Default::default();
        Self { is_begun, pending, bell: arrival.clone().into(), arrival }
    }
}

impl Wake for Arrival {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}

impl Notes {
    /// New sheets get other numbers than those of `earlier`.
    pub fn begin(&self, earlier: &Unstored, bytes_max: usize) {
        let count = earlier.newest();
        *self.pending.lock() = Pending { encoded: Vec::new(), bytes_max, count };
        self.is_begun.store(true, Relaxed);
    }

    /// `note` is given its number, which is also returned. A thread that serves clients wakes the
    /// taker once for all the notes of its turn.
    pub fn add<'a>(&self, note: impl FnOnce(u64) -> Note<'a>) -> u64 {
        if !self.is_begun.load(Relaxed) {
            return 0;
        }
        let Pending { encoded, bytes_max, count } = &mut *self.pending.lock();
        if encoded.len() > *bytes_max {
            encoded.clear();
            Note::Overflow.encode(encoded);
        }
        *count += 1;
        note(*count).encode(encoded);
        reactors::wake_soon(&self.bell);
        *count
    }

    /// Blocks until there are some. Returns them, and the number of the last.
    pub fn take(&self) -> (Vec<u8>, u64) {
        let mut pending = self.pending.lock();
        self.arrival.0.wait_while(&mut pending, |it| it.encoded.is_empty());
        (std::mem::take(&mut pending.encoded), pending.count)
    }
}

impl<'a> Note<'a> {
    /// Those that lie end to end in `encoded`.
    pub fn all(mut encoded: &'a [u8]) -> impl Iterator<Item = Self> {
        std::iter::from_fn(move || {
            let note;
            (note, encoded) = postcard::take_from_bytes(encoded).ok()?;
            Some(note)
        })
    }

    fn encode(&self, to: &mut Vec<u8>) {
        postcard::to_io(self, to).expect("a Vec has room");
    }
}

/// The same encoding as serde's own, which goes byte by byte.
fn in_one_piece<S: serde::Serializer>(bytes: &&[u8], to: S) -> Result<S::Ok, S::Error> {
    to.serialize_bytes(bytes)
}

impl Unstored {
    /// It keeps only whole sheets and pages, since a part of a page could hide the whole in a search.
    pub fn apply(&mut self, note: Note) {
        match note {
            Note::Events { sheet, who, events } => {
                self.sheets.extend(who.map(|who| (sheet, (who, Vec::new()))));
                if let Some((_, held)) = self.sheets.get_mut(&sheet) {
                    held.extend_from_slice(events);
                    self.bytes += events.len();
                }
            }
            Note::Sent { page, sheets } if sheets.iter().all(|it| self.sheets.contains_key(it)) => {
                self.pages.remove(&(page | u128::from(u32::MAX)));
                self.pages.insert(page, sheets);
            }
            Note::Sent { sheets, .. } => self.remove(sheets),
            Note::Stored { page } => {
                let sheets = self.pages.remove(&page).unwrap_or_default();
                self.remove(sheets);
            }
            Note::Overflow => *self = Self { has_overflowed: true, ..Self::default() },
            Note::End { .. } => {}
        }
    }

    /// The highest number of a sheet, or 0.
    pub fn newest(&self) -> u64 {
        self.sheets.last_key_value().map_or(0, |it| *it.0)
    }

    /// As the notes that give it.
    pub fn encode(&self) -> Vec<u8> {
        let mut encoded = Vec::new();
        for (&sheet, (who, events)) in &self.sheets {
            Note::Events { sheet, who: Some(who.clone()), events }.encode(&mut encoded);
        }
        for (&page, sheets) in &self.pages {
            Note::Sent { page, sheets: sheets.clone() }.encode(&mut encoded);
        }
        encoded
    }

    fn remove(&mut self, sheets: Vec<u64>) {
        for (_, events) in sheets.iter().filter_map(|it| self.sheets.remove(it)) {
            self.bytes -= events.len();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Outcome, Recorder};

    fn follow(recorder: &Recorder, unstored: &mut Unstored) {
        Note::all(&recorder.notes().take().0).for_each(|it| unstored.apply(it));
    }

    #[test]
    fn the_next_run_gets_each_unstored_sheet_with_the_id_of_its_page() {
        let (recorder, mut unstored) = (Recorder::default(), Unstored::default());
        recorder.notes().begin(&unstored, usize::MAX);
        let book = recorder.book(Who { key_id: 1, ..Who::default() });
        let sheets = [1, 2, 3].map(|_| {
            (0..2).for_each(|_| book.note("Range", Outcome::Ok));
            recorder.take(0).remove(0)
        });
        for page in [0, 1] {
            let sheets = vec![sheets[page].number];
            recorder.notes().add(|_| Note::Sent { page: page as u128, sheets });
        }
        recorder.notes().add(|_| Note::Stored { page: 0 });
        follow(&recorder, &mut unstored);

        let (next, mut read) = (Recorder::default(), Unstored::default());
        Note::all(&unstored.encode()).for_each(|it| read.apply(it));
        let (sent, unsent) = next.adopt(&read);
        assert!(sent.len() == 1 && sent[0].0 == 1 && sent[0].1[0].events == sheets[1].events);
        assert!(unsent.len() == 1 && unsent[0].events == sheets[2].events);
    }

    #[test]
    fn no_part_of_a_sheet_is_kept_after_an_overflow() {
        let (recorder, mut unstored) = (Recorder::default(), Unstored::default());
        recorder.notes().begin(&unstored, 100);
        let book = recorder.book(Who::default());
        (0..100).for_each(|_| book.note("Range", Outcome::Ok));
        follow(&recorder, &mut unstored);
        assert!(unstored.has_overflowed && unstored.sheets.is_empty());
        drop(recorder.take(0));
        book.note("Range", Outcome::Ok);
        follow(&recorder, &mut unstored);
        assert_eq!(unstored.sheets.len(), 1);
    }
}
