//! How request ids lie in the store's ordered map: some thirty to a row, in the order they came.
//!
//! | row key      | head                                   |
//! |--------------|----------------------------------------|
//! | `i`          | [`Ledger`], and the page that is open  |
//! | `i` + number | a [`Page`] that is closed              |
//! | `iu`         | the key of the last page with an id that has no time |
//!
//! A page is its [`Dates`] and then its entries. None of it is a body, which a keeper might lack.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use store::{Error, Footprint, Row, Transaction};

use super::id::Digest;
use super::minutes;
use super::times::{Forgotten, Span};
use crate::rows::inconsistent;

pub const LEDGER: &[u8] = b"i";
const TIMELESS: &[u8] = b"iu";

/// Each write copies the open page, and each page costs every keeper a row and a delete.
const PAGE_BYTES: usize = 1024;

#[derive(Default, Serialize, Deserialize)]
pub struct Ledger {
    /// The closed pages that are still kept.
    pub first: u64,
    pub end: u64,
    /// Of their rows.
    pub bytes: u64,
    pub forgotten: Forgotten,
    /// Of the open page.
    pub dates: Dates,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Dates {
    /// How long leaders had taken writes when the page was last written.
    pub served_ms: u64,
    /// The times that its ids carry, if any does.
    pub made: Option<Span>,
}

#[derive(Serialize, Deserialize)]
pub struct Entry<'a> {
    pub digest: Digest,
    pub request_hash: [u8; 8],
    /// See [`super::answer`].
    pub answer: &'a [u8],
}

/// A page's entries, not yet decoded.
#[derive(Clone, Copy)]
pub struct Page<'a>(&'a [u8]);

impl Ledger {
    pub fn decode(row: Option<&Row>) -> Result<(Self, Page<'_>), Error> {
        row.map_or(Ok((Self::default(), Page(&[]))), split)
    }

    /// Notes the time of the id that is about to be added, and returns the page that is then open.
    /// A page's ids are at most `span_ms` apart, so that one from a wrong clock drags no others along.
    pub fn note_time<'a>(
        &mut self,
        tx: &mut Transaction,
        mut open: Page<'a>,
        made_ms: u64,
        span_ms: u64,
    ) -> Page<'a> {
        let mut made = self.dates.made.map_or(Span::at(made_ms), |it| it.join(Span::at(made_ms)));
        if made.to - made.from > span_ms {
            self.close(tx, open, None);
            (open, made) = (Page(&[]), Span::at(made_ms));
        }
        self.dates.made = Some(made);
        open
    }

    /// Notes that the id which is about to be added has no time.
    pub fn note_timeless(&self, tx: &mut Transaction) -> Result<(), Error> {
        let page = page_key(self.end);
        if tx.get_uncharged(TIMELESS)?.is_none_or(|it| it.head() != page) {
            tx.put(TIMELESS, &page, Bytes::new());
        }
        Ok(())
    }

    pub fn has_timeless(&self, tx: &Transaction) -> Result<bool, Error> {
        Ok(tx.get_uncharged(TIMELESS)?.is_some_and(|it| it.head() >= &page_key(self.first)[..]))
    }

    /// Saves it, with one more entry in its `open` page.
    pub fn add(mut self, tx: &mut Transaction, open: Page, entry: &Entry) {
        let head = join(&self, open, Some(entry));
        if head.len() < PAGE_BYTES {
            return tx.put(LEDGER, &head, Bytes::new());
        }
        self.close(tx, open, Some(entry));
        self.save(tx);
    }

    /// It must be saved afterwards.
    pub fn close(&mut self, tx: &mut Transaction, open: Page, last: Option<&Entry>) {
        self.append(tx, &join(&self.dates, open, last));
        self.dates.made = None;
    }

    /// Deletes the first page if it was written at `served_ms` or before. If one of its ids was made
    /// after `passed_ms`, the page goes to the end for another round. It must be saved afterwards.
    pub fn forget_first(
        &mut self,
        tx: &mut Transaction,
        served_ms: u64,
        passed_ms: u64,
    ) -> Result<bool, Error> {
        if self.first == self.end {
            return Ok(false);
        }
        let key = page_key(self.first);
        let row = tx.get_uncharged(&key)?.ok_or_else(inconsistent)?;
        let (dates, page) = Page::decode(&row)?;
        if dates.served_ms > served_ms {
            return Ok(false);
        }
        let footprint = row.footprint(&key);
        tx.remove(&key, footprint);
        self.bytes = self.bytes.checked_sub(footprint.bytes() as u64).ok_or_else(inconsistent)?;
        match dates.made {
            Some(made) if made.to > passed_ms => {
                let dates = Dates { served_ms: self.dates.served_ms, ..dates };
                self.append(tx, &join(&dates, page, None));
            }
            Some(made) => {
                minutes::note(tx, made, &self.forgotten)?;
                self.forgotten.add(made);
            }
            None => {}
        }
        self.first += 1;
        Ok(true)
    }

    /// With an empty open page.
    pub fn save(&self, tx: &mut Transaction) {
        tx.put(LEDGER, &join(self, Page(&[]), None), Bytes::new());
    }

    fn append(&mut self, tx: &mut Transaction, head: &[u8]) {
        let footprint = tx.replace(&page_key(self.end), Footprint::default(), head, Bytes::new());
        self.bytes += footprint.bytes() as u64;
        self.end += 1;
    }
}

impl<'a> Page<'a> {
    pub fn decode(row: &'a Row) -> Result<(Dates, Self), Error> {
        split(row)
    }

    pub fn is_empty(self) -> bool {
        self.0.is_empty()
    }

    /// Visits the entries until `is_wanted` says yes.
    pub fn find(
        self,
        mut is_wanted: impl FnMut(&Digest) -> bool,
    ) -> Result<Option<Entry<'a>>, Error> {
        let mut rest = self.0;
        while let Some((digest, after)) = rest.split_first_chunk() {
            let (&request_hash, after) = after.split_first_chunk().ok_or_else(inconsistent)?;
            let answer;
            (answer, rest) = postcard::take_from_bytes(after).map_err(|_| inconsistent())?;
            if is_wanted(digest) {
                return Ok(Some(Entry { digest: *digest, request_hash, answer }));
            }
        }
        if rest.is_empty() { Ok(None) } else { Err(inconsistent()) }
    }
}

pub fn page_key(number: u64) -> [u8; 9] {
    let mut key = [LEDGER[0]; 9];
    key[1..].copy_from_slice(&number.to_be_bytes());
    key
}

fn split<'a, T: Deserialize<'a>>(row: &'a Row) -> Result<(T, Page<'a>), Error> {
    let (front, entries) = postcard::take_from_bytes(row.head()).map_err(|_| inconsistent())?;
    Ok((front, Page(entries)))
}

fn join(front: &impl Serialize, page: Page, last: Option<&Entry>) -> Vec<u8> {
    let head = Vec::with_capacity(page.0.len() + 128);
    let mut head = postcard::to_extend(front, head).expect("a Vec has room");
    head.extend_from_slice(page.0);
    match last {
        Some(entry) => postcard::to_extend(entry, head).expect("a Vec has room"),
        None => head,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// If this fails, the ids that earlier releases stored are misread.
    #[test]
    fn rows_are_spelled_as_those_already_on_disks() {
        let dates = Dates { served_ms: 5, made: Some(Span { from: 6, to: 7 }) };
        let mut ledger = Ledger { first: 1, end: 2, bytes: 3, dates, ..Default::default() };
        ledger.forgotten.add(Span::at(4));
        let entry = Entry { digest: [7; 16], request_hash: [8; 8], answer: &[9] };
        let spelled = [&[1, 2, 3, 1, 4, 4, 5, 1, 6, 7][..], &[7; 16], &[8; 8], &[1, 9]].concat();
        assert_eq!(join(&ledger, Page(&[]), Some(&entry)), spelled);
        assert_eq!(page_key(1), *b"i\0\0\0\0\0\0\0\x01");
    }
}
