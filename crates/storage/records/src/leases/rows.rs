//! How leases lie in the store's ordered map. Times are by the [`LeaseClock`](super::LeaseClock).
//!
//! | row key              | head         |
//! |----------------------|--------------|
//! | `x`                  | [`Progress`], while there is any lease |
//! | `xe` + its end + id  |              |
//! | `xk` + id + key      |              |
//! | `xl` + id            | [`Lease`]    |

use std::ops::Range;

use bytes::{Buf, Bytes};
use paxos::ShardId;
use serde::{Deserialize, Serialize};
use store::{Error, Footprint, Row, Transaction, View};

use crate::rows::{decode, encode, inconsistent};

const PROGRESS: &[u8] = &[super::LEASE];
const ENDS: &[u8] = b"xe";
const KEYS: &[u8] = b"xk";
const LEASES: &[u8] = b"xl";
const AFTER_LEASES: &[u8] = b"xm";

/// Stands for the end of a copy whose time is up. The clock begins after it.
pub const IN_DOUBT: u64 = 0;

#[derive(Serialize, Deserialize)]
pub struct Progress {
    /// A recent one, from which the next leader goes on.
    pub reading_ms: u64,
    /// No lease ends earlier. Scans begin here, past the rows that renewals have deleted.
    pub expired_below_ms: u64,
    leases: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Lease {
    #[serde(skip)]
    pub id: i64,
    /// In seconds. A copy has none.
    pub ttl: i64,
    pub ends_ms: u64,
    /// The client that was granted it, unless it was loaded or is a copy.
    pub owner: Option<String>,
    /// No less than deleting its keys writes.
    pub weight: u64,
    pub copies: Vec<ShardId>,
}

impl Progress {
    pub fn load(tx: &Transaction) -> Result<Option<Self>, Error> {
        tx.get_uncharged(PROGRESS)?.as_ref().map(decode).transpose()
    }

    pub fn update(
        tx: &mut Transaction,
        now_ms: u64,
        change: impl FnOnce(&mut Self),
    ) -> Result<(), Error> {
        let first = Self { reading_ms: now_ms, expired_below_ms: now_ms, leases: 0 };
        let mut progress = Self::load(tx)?.unwrap_or(first);
        progress.reading_ms = progress.reading_ms.max(now_ms);
        change(&mut progress);
        match progress.leases {
            0 => tx.delete(PROGRESS),
            _ => tx.put(PROGRESS, &encode(&progress), Bytes::new()),
        }
        Ok(())
    }
}

impl Lease {
    pub fn load(view: &impl View, id: i64) -> Result<Option<Self>, Error> {
        view.get(&lease_row(id))?.map(|row| Self::decode(id, &row)).transpose()
    }

    pub fn all(view: &impl View) -> impl Iterator<Item = Result<Self, Error>> {
        view.scan(LEASES, Some(AFTER_LEASES)).map(|found| {
            let (row_key, row) = found?;
            Self::decode(id_in(&row_key)?, &row)
        })
    }

    /// It must be [given an end](Self::save_ending) afterwards.
    pub fn create(tx: &mut Transaction, id: i64, now_ms: u64) -> Result<Self, Error> {
        Progress::update(tx, now_ms, |it| it.leases += 1)?;
        Ok(Self { id, ..Self::default() })
    }

    pub fn save(&self, tx: &mut Transaction) {
        tx.put(&lease_row(self.id), &encode(self), Bytes::new());
    }

    pub fn save_ending(&mut self, tx: &mut Transaction, ends_ms: u64) {
        tx.delete(&end_row(self.ends_ms, self.id));
        self.ends_ms = ends_ms;
        tx.replace(&end_row(ends_ms, self.id), Footprint::default(), &[], Bytes::new());
        self.save(tx);
    }

    /// Its keys must be [detached](detach) too.
    pub fn delete(&self, tx: &mut Transaction) -> Result<(), Error> {
        tx.delete(&end_row(self.ends_ms, self.id));
        tx.delete(&lease_row(self.id));
        Progress::update(tx, 0, |it| it.leases = it.leases.saturating_sub(1))
    }

    fn decode(id: i64, row: &Row) -> Result<Self, Error> {
        Ok(Self { id, ..decode(row)? })
    }
}

pub fn attach(tx: &mut Transaction, id: i64, key: &[u8]) {
    tx.replace(&key_row(id, key), Footprint::default(), &[], Bytes::new());
}

pub fn detach(tx: &mut Transaction, id: i64, key: &[u8]) {
    tx.delete(&key_row(id, key));
}

pub fn keys_of(view: &impl View, id: i64) -> Result<Vec<Bytes>, Error> {
    // Spelled without its sign, -1 is the last id.
    let end = if id == -1 { LEASES.to_vec() } else { key_row(id.wrapping_add(1), &[]) };
    let start = key_row(id, &[]);
    view.scan(&start, Some(&end)).map(|found| Ok(found?.0.slice(start.len()..))).collect()
}

/// The ends and ids of the first so many leases that end in these times.
pub fn ending(view: &impl View, times: Range<u64>, count: usize) -> Result<Vec<(u64, i64)>, Error> {
    if times.is_empty() {
        return Ok(Vec::new());
    }
    let rows = view.scan(&end_row(times.start, 0), Some(&end_row(times.end, 0))).take(count);
    let parts = |row_key: Bytes| {
        let ends_ms = (&row_key[ENDS.len()..]).try_get_u64().map_err(|_| inconsistent())?;
        Ok((ends_ms, id_in(&row_key)?))
    };
    rows.map(|found| parts(found?.0)).collect()
}

/// The ids of up to so many copies that wait to be told what became of their leases.
pub fn in_doubt(view: &impl View, count: usize) -> Result<Vec<i64>, Error> {
    if view.get(PROGRESS)?.is_none() {
        return Ok(Vec::new());
    }
    Ok(ending(view, IN_DOUBT..IN_DOUBT + 1, count)?.into_iter().map(|(_, id)| id).collect())
}

fn id_in(row_key: &[u8]) -> Result<i64, Error> {
    row_key.last_chunk().copied().map(i64::from_be_bytes).ok_or_else(inconsistent)
}

fn lease_row(id: i64) -> Vec<u8> {
    [LEASES, &id.to_be_bytes()].concat()
}

fn end_row(ends_ms: u64, id: i64) -> Vec<u8> {
    [ENDS, &ends_ms.to_be_bytes(), &id.to_be_bytes()].concat()
}

fn key_row(id: i64, key: &[u8]) -> Vec<u8> {
    [KEYS, &id.to_be_bytes(), key].concat()
}
