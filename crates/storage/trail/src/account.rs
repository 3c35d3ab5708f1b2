//! An [`Account`] lists the pages that one client has filled, so that a full trail takes the room
//! from the client that has the most of it.
//!
//! | row key                | head        |
//! |------------------------|-------------|
//! | `o` + name             | [`Account`] |
//! | `O` + its place + name | [`Owned`]   |

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use store::{Result, Row, Transaction, View};

use crate::encode;
use crate::ledger::{decode, row_key};

const ACCOUNT: u8 = b'o';
const OWNED: u8 = b'O';

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Account {
    /// The places of the pages that are whole, and what those take.
    first: u64,
    end: u64,
    pub bytes: u64,
    /// Its pages with lower numbers have lost their events.
    pub emptied_before: u64,
}

#[derive(Serialize, Deserialize)]
struct Owned {
    number: u64,
    bytes: u64,
}

impl Account {
    pub fn of(view: &impl View, name: &[u8]) -> Result<Self> {
        Self::in_row(view.get(&key_of(name))?)
    }

    /// The bytes of each name.
    pub fn sizes(view: &impl View) -> Result<BTreeMap<Bytes, u64>> {
        let size = |(key, row): (Bytes, Row)| Ok((key.slice(1..), Self::in_row(Some(row))?.bytes));
        view.scan(&[ACCOUNT], Some(&[ACCOUNT + 1])).map(|found| found.and_then(size)).collect()
    }

    pub fn add_page(tx: &mut Transaction, name: &[u8], number: u64, bytes: u64) -> Result<()> {
        let account = Self::in_row(tx.get_uncharged(&key_of(name))?)?;
        tx.put(&owned_key(name, account.end), &encode(&Owned { number, bytes }), Bytes::new());
        Self { end: account.end + 1, bytes: account.bytes + bytes, ..account }.save(tx, name);
        Ok(())
    }

    /// Takes its oldest page off the list, and returns that page's number.
    pub fn take_page(tx: &mut Transaction, name: &[u8]) -> Result<u64> {
        let Self { first, end, bytes, .. } = Self::of(tx, name)?;
        let page: Owned = decode(tx.get(&owned_key(name, first))?.as_ref())?;
        tx.delete(&owned_key(name, first));
        Self { first: first + 1, end, bytes: bytes - page.bytes, emptied_before: page.number + 1 }
            .save(tx, name);
        Ok(page.number)
    }

    /// Its page `number`, whole or emptied, is the trail's oldest and is being dropped.
    pub fn forget_page(tx: &mut Transaction, name: &[u8], number: u64) -> Result<()> {
        if Self::of(tx, name)?.emptied_before <= number {
            Self::take_page(tx, name)?;
        }
        let account = Self::of(tx, name)?;
        if account.first == account.end && account.emptied_before == number + 1 {
            tx.delete(&key_of(name));
        }
        Ok(())
    }

    fn in_row(row: Option<Row>) -> Result<Self> {
        if row.is_some() { decode(row.as_ref()) } else { Ok(Self::default()) }
    }

    fn save(&self, tx: &mut Transaction, name: &[u8]) {
        tx.put(&key_of(name), &encode(self), Bytes::new());
    }
}

fn key_of(name: &[u8]) -> Vec<u8> {
    [&[ACCOUNT], name].concat()
}

fn owned_key(name: &[u8], place: u64) -> Vec<u8> {
    [&row_key(OWNED, place), name].concat()
}
