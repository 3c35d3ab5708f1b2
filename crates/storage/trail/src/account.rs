//! An [`Account`] lists one chain of pages. A full trail takes the room from the largest, and that
//! chain loses its oldest pages without a break in any other.
//!
//! | row key                 | head        |
//! |-------------------------|-------------|
//! | `o` + owner             | [`Account`] |
//! | `O` + its place + owner | [`Listed`]  |

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use store::{Footprint, Result, Row, Transaction, View};

use crate::encode;
use crate::ledger::{Link, decode, row_key};

const ACCOUNT: u8 = b'o';
const LISTED: u8 = b'O';

/// A client's pages from this size on have an account of their own, so that its flood does not take
/// its earlier calls along.
const LARGE_BYTES_MIN: usize = 512;

/// Whose account it is.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Owner {
    Seals,
    Client {
        /// Empty for keepers, and for pages that several clients share.
        name: String,
        is_large: bool,
        /// The run of the restore that brought the pages, or zero.
        load: u64,
    },
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Account {
    /// The places of the pages that are whole, and what those take.
    first: u64,
    end: u64,
    pub bytes: u64,
    /// The number of the oldest of them.
    oldest_whole: u64,
    /// The last page that has lost its events. Its head stays to say so.
    pub emptied: Option<u64>,
    /// The number and the link of its newest page.
    pub last: Option<(u64, Link)>,
}

pub type Accounts = BTreeMap<Owner, Account>;

#[derive(Serialize, Deserialize)]
struct Listed {
    number: u64,
    bytes: u64,
}

impl Owner {
    pub fn of(page: &[u8], load: u64) -> Self {
        let name = crate::page::client_of(page).unwrap_or_default().to_owned();
        Self::Client { name, is_large: page.len() >= LARGE_BYTES_MIN, load }
    }

    pub fn name(&self) -> &str {
        if let Self::Client { name, .. } = self { name } else { "" }
    }

    pub fn load(&self) -> u64 {
        if let Self::Client { load, .. } = self { *load } else { 0 }
    }

    pub fn key(&self) -> Vec<u8> {
        encode(&(ACCOUNT, self))
    }

    fn key_at(&self, place: u64) -> Vec<u8> {
        [row_key(LISTED, place), encode(self)].concat()
    }
}

impl Account {
    pub fn in_row(row: Option<Row>) -> Result<Self> {
        if row.is_some() { decode(row.as_ref()) } else { Ok(Self::default()) }
    }

    pub fn all(view: &impl View) -> Result<Accounts> {
        let account = |(key, row): (Bytes, Row)| {
            let owner = postcard::from_bytes(&key[1..]).map_err(|_| crate::ledger::malformed())?;
            Ok((owner, Self::in_row(Some(row))?))
        };
        view.scan(&[ACCOUNT], Some(&[ACCOUNT + 1])).map(|found| found.and_then(account)).collect()
    }

    /// That are whole.
    pub fn pages(&self) -> u64 {
        self.end - self.first
    }

    /// The number of its oldest page, whole or not.
    pub fn oldest(&self) -> Option<u64> {
        self.emptied.or((self.first < self.end).then_some(self.oldest_whole))
    }

    /// Returns what the page takes with its row in the list.
    pub fn add_page(
        &mut self,
        tx: &mut Transaction,
        owner: &Owner,
        (number, link): (u64, Link),
        page_bytes: u64,
    ) -> u64 {
        let (key, head) = (owner.key_at(self.end), encode(&Listed { number, bytes: page_bytes }));
        let listed = tx.replace(&key, Footprint::default(), &head, Bytes::new());
        if self.first == self.end {
            self.oldest_whole = number;
        }
        let bytes = page_bytes + listed.bytes() as u64;
        (self.end, self.bytes, self.last) =
            (self.end + 1, self.bytes + bytes, Some((number, link)));
        bytes
    }

    /// Takes its oldest whole page off the list. Returns that page's number, and what the list has shrunk.
    pub fn take_page(&mut self, tx: &mut Transaction, owner: &Owner) -> Result<(u64, u64)> {
        let key = owner.key_at(self.first);
        let row = tx.get_uncharged(&key)?;
        let Listed { number, bytes } = decode(row.as_ref())?;
        let listed = row.map(|it| it.footprint(&key)).unwrap_or_default();
        tx.remove(&key, listed);
        self.first += 1;
        self.bytes -= bytes + listed.bytes() as u64;
        if self.first < self.end {
            let next = tx.get_uncharged(&owner.key_at(self.first))?;
            self.oldest_whole = decode::<Listed>(next.as_ref())?.number;
        }
        Ok((number, listed.bytes() as u64))
    }

    /// One without pages is deleted.
    pub fn save(&self, tx: &mut Transaction, owner: &Owner) {
        match self.oldest() {
            Some(_) => tx.put(&owner.key(), &encode(self), Bytes::new()),
            None => tx.delete(&owner.key()),
        }
    }
}
