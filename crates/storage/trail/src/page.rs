//! A [`Page`] is what one keeper recorded in a few seconds. These types are part of the data format.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use aws_lc_rs::digest::{SHA256, digest};
use bytes::Bytes;
use miniz_oxide::deflate::compress_to_vec;
use serde::{Deserialize, Serialize};

use crate::filter::Terms;
use crate::{APPEND, Event, Sheet, encode};

/// A smaller page is read as quickly as its filter would be.
const FILTERED_BYTES_MIN: usize = 512;
/// Before they are deflated, as is the next.
pub const PAGE_BYTES: usize = 1 << 20;

pub type Digest = [u8; 32];

#[derive(Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Who {
    /// Empty for the keeper itself.
    pub client: String,
    /// The id of the certificate's key.
    pub key_id: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Page {
    pub keeper: String,
    /// Unique. A page whose outcome was unknown is sent again, and may then be stored twice.
    /// See also [`Page::id_of`].
    pub id: u128,
    /// Each client's [events](Event::all). In the store they are deflated, each client's apart, so
    /// that none can learn another's keys from the size of a page.
    pub sheets: Vec<(Who, Bytes)>,
}

/// All that the leader needs to know of a page.
#[derive(Serialize, Deserialize)]
pub struct Label {
    pub times_ms: RangeInclusive<u64>,
    pub page: Digest,
    pub filter: Option<Digest>,
}

impl Page {
    /// The sheets of each page. No two clients share one.
    pub fn lay_out(sheets: Vec<Sheet>) -> Vec<Vec<Sheet>> {
        let mut by_client = BTreeMap::<_, Vec<_>>::new();
        for sheet in sheets {
            by_client.entry(sheet.who().client.clone()).or_default().push(sheet);
        }
        let mut pages = Vec::<Vec<_>>::new();
        for sheets in by_client.into_values() {
            let mut bytes = PAGE_BYTES;
            for sheet in sheets {
                bytes += sheet.events.len();
                match pages.last_mut().filter(|_| bytes <= PAGE_BYTES) {
                    Some(page) => page.push(sheet),
                    None => {
                        bytes = sheet.events.len();
                        pages.push(vec![sheet]);
                    }
                }
            }
        }
        pages
    }

    /// Its high bits are a hash of the oldest sheet's number and first event, which never change. Sheets that
    /// are `adopted` from a file may be the beginnings of some that have been stored since, so the
    /// low bits rank such pages by their size, and below the whole.
    pub fn id_of(keeper: &str, sheets: &[Sheet], are_adopted: bool) -> u128 {
        let oldest = sheets.iter().min_by_key(|it| it.number).expect("no page is empty");
        let first = Event::all(&oldest.events).next().and_then(Result::ok);
        let digest = digest_of(&encode(&(keeper, oldest.who(), oldest.number, first)));
        let hash = u128::from_le_bytes(*digest.first_chunk().expect("it has 32 bytes"));
        let bytes = sheets.iter().map(|it| it.events.len()).sum::<usize>();
        hash << u32::BITS | u128::from(if are_adopted { bytes as u32 } else { u32::MAX })
    }

    /// Of pages with the same first part, only the one with the highest second part counts.
    pub fn origin_and_rank(&self) -> (u128, u32) {
        (self.id >> u32::BITS, self.id as u32)
    }

    /// Appends the command that stores `sheets`. It takes about a microsecond for each event.
    pub fn command(keeper: &str, id: u128, sheets: &[Sheet], to: &mut Vec<u8>) {
        let sheets = Vec::from_iter(sheets.iter().map(|it| (it.who(), &it.events[..])));
        let (label, filter, page) = Self::compose(keeper, id, &sheets);
        to.extend(label.command(&filter, &page));
    }

    /// The label, the filter and the encoded page.
    pub(crate) fn compose(
        keeper: &str,
        id: u128,
        sheets: &[(&Who, &[u8])],
    ) -> (Label, Bytes, Vec<u8>) {
        let (mut terms, mut first_ms, mut last_ms) = (Terms::default(), u64::MAX, 0);
        for (who, events) in sheets {
            terms.add_client(&who.client);
            for event in Event::all(events).map(|it| it.expect("a book encoded it")) {
                terms.add(&event);
                first_ms = first_ms.min(event.ending.time_ms);
                last_ms = last_ms.max(event.ending.time_ms);
            }
        }
        let sheets =
            sheets.iter().map(|&(who, events)| (who.clone(), compress_to_vec(events, 1).into()));
        let page = encode(&Self { keeper: keeper.to_owned(), id, sheets: sheets.collect() });
        let filter = (page.len() >= FILTERED_BYTES_MIN).then(|| terms.into_filter());
        let label = Label {
            times_ms: first_ms..=last_ms,
            page: digest_of(&page),
            filter: filter.as_deref().map(digest_of),
        };
        (label, filter.unwrap_or_default(), page)
    }
}

impl Label {
    pub fn command(&self, filter: &[u8], page: &[u8]) -> Vec<u8> {
        [&encode(&(APPEND, self, filter)), page].concat()
    }
}

/// The client whose calls alone fill an encoded page.
pub fn client_of(page: &[u8]) -> Option<&str> {
    // A `Page`, read without a copy.
    type Borrowed<'a> = (&'a str, u128, Vec<((&'a str, u64), &'a [u8])>);
    let (_, _, sheets): Borrowed = postcard::from_bytes(page).ok()?;
    let mut clients = sheets.iter().map(|&((client, _), _)| client);
    clients.next().filter(|&first| clients.all(|it| it == first))
}

pub fn digest_of(bytes: &[u8]) -> Digest {
    digest(&SHA256, bytes).as_ref().try_into().expect("256 bits")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Outcome, Recorder};

    /// Of one client with so many certificates. Each adopted sheet has a page of its own.
    fn are_adopted_sheets_outranked(certificates: u64) -> bool {
        let recorder = Recorder::default();
        for key_id in 0..certificates {
            recorder.book(Who { client: "ward".into(), key_id }).note("Range", Outcome::Ok);
        }
        let sheets = Page::lay_out(recorder.take(0)).remove(0);
        let whole = Page::id_of("keeper", &sheets, false);
        let mut adopted = sheets.chunks(1).map(|it| Page::id_of("keeper", it, true));
        adopted.all(|it| it >> u32::BITS == whole >> u32::BITS && it < whole)
    }

    /// Open bug TR4.
    #[test]
    #[should_panic(expected = "is listed twice")]
    fn a_stored_page_outranks_each_of_its_sheets_from_an_image() {
        assert!(are_adopted_sheets_outranked(1));
        assert!(are_adopted_sheets_outranked(2), "the second certificate's call is listed twice");
    }
}
