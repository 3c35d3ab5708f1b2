//! A [`Page`] is what one keeper recorded in a few seconds. These types are part of the data format.

use std::ops::RangeInclusive;

use aws_lc_rs::digest::{SHA256, digest};
use bytes::Bytes;
use miniz_oxide::deflate::compress_to_vec;
use serde::{Deserialize, Serialize};

use crate::filter::Terms;
use crate::{APPEND, Event, Sheet, encode};

/// A smaller page is read as quickly as its filter would be.
const FILTERED_BYTES_MIN: usize = 512;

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
    /// Random. A page whose outcome was unknown is sent again, and may then be stored twice.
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
    /// Appends the command that stores `sheets`. It takes about a microsecond for each event.
    pub fn command(keeper: &str, id: u128, sheets: &[Sheet], to: &mut Vec<u8>) {
        let (mut terms, mut first_ms, mut last_ms) = (Terms::default(), u64::MAX, 0);
        for sheet in sheets {
            terms.add_client(&sheet.who().client);
            for event in Event::all(&sheet.events).map(|it| it.expect("a book encoded it")) {
                terms.add(&event);
                first_ms = first_ms.min(event.ending.time_ms);
                last_ms = last_ms.max(event.ending.time_ms);
            }
        }
        let sheets =
            sheets.iter().map(|it| (it.who().clone(), compress_to_vec(&it.events, 1).into()));
        let page = encode(&Self { keeper: keeper.to_owned(), id, sheets: sheets.collect() });
        let filter = (page.len() >= FILTERED_BYTES_MIN).then(|| terms.into_filter());
        let label = Label {
            times_ms: first_ms..=last_ms,
            page: digest_of(&page),
            filter: filter.as_deref().map(digest_of),
        };
        to.extend(label.command(&filter.unwrap_or_default(), &page));
    }
}

impl Label {
    pub fn command(&self, filter: &[u8], page: &[u8]) -> Vec<u8> {
        [&encode(&(APPEND, self, filter)), page].concat()
    }
}

pub fn digest_of(bytes: &[u8]) -> Digest {
    digest(&SHA256, bytes).as_ref().try_into().expect("256 bits")
}
