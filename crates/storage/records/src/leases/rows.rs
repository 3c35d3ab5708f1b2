//! How leases lie in the store's ordered map. Times are by the [`LeaseClock`](super::LeaseClock).
//!
//! | row key              | head         |
//! |----------------------|--------------|
//! | `x`                  | [`Progress`], while there is any lease |
//! | `xe` + its end + id  |              |
//! | `xk` + id + key      | nothing, or its [`Claims`] |
//! | `xl` + id            | [`Lease`]    |

use std::ops::Range;

use bytes::{Buf, Bytes};
use paxos::ShardId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use store::{Error, Footprint, Row, Transaction, View};

use super::claims::Claims;
use super::{Standing, Task};
use crate::rows::{Counters, decode, encode, inconsistent};

const PROGRESS: &[u8] = &[super::LEASE];
const ENDS: &[u8] = b"xe";
const KEYS: &[u8] = b"xk";
const LEASES: &[u8] = b"xl";
const AFTER_LEASES: &[u8] = b"xm";

/// Stands for the end of a lease or a copy that is a [`Task`]. The clock begins after it.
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
    /// In seconds. A copy has none, and nor has a lease that only the rows of a load named.
    pub ttl: i64,
    pub ends_ms: u64,
    /// The client that was granted it, unless it was loaded or is a copy.
    pub owner: Option<String>,
    /// No less than deleting its keys writes.
    pub weight: u64,
    pub copies: Vec<ShardId>,
    /// This and the rest are zero or empty before protocol 13.
    pub grant: u64,
    /// While it is a [`Task`].
    pub ticket: u64,
    pub revoker: Bytes,
    /// If it is over: its keys before this one are deleted.
    pub next_key: Option<Bytes>,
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

    pub fn load_living(view: &impl View, id: i64) -> Result<Option<Self>, Error> {
        Ok(Self::load(view, id)?.filter(Self::is_living))
    }

    /// In the home: whether clients are to find it.
    pub fn is_living(&self) -> bool {
        self.ttl > 0 && self.next_key.is_none()
    }

    /// For a copy: whether it is from before protocol 13, and must ask which lease has its id now.
    pub fn is_outdated(&self) -> bool {
        self.grant == 0
    }

    /// In the home: whether it has copies to put in doubt before it can end.
    pub fn must_close(&self) -> bool {
        self.is_living() && self.copies().is_none_or(|it| !it.is_empty())
    }

    /// `None` if any shard may have one.
    pub fn copies(&self) -> Option<Vec<ShardId>> {
        self.owner.as_ref().map(|_| self.copies.clone())
    }

    pub fn standing(&self, now_ms: u64) -> Standing {
        let left_ms = self.ends_ms.saturating_sub(now_ms);
        Standing { id: self.id, ttl: self.ttl, left_ms, copies: self.copies() }
    }

    pub fn task(&self) -> Option<Task> {
        (self.ends_ms == IN_DOUBT).then(|| Task {
            id: self.id,
            grant: self.grant,
            ticket: self.ticket,
            is_over: self.next_key.is_some(),
            copies: self.copies(),
            revoker: self.revoker.clone(),
        })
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
        Ok(Self { id, ..decode_padded(row.head()).ok_or_else(inconsistent)? })
    }
}

pub fn attach(tx: &mut Transaction, id: i64, key: &[u8]) {
    tx.replace(&key_row(id, key), Footprint::default(), &[], Bytes::new());
}

pub fn detach(tx: &mut Transaction, id: i64, key: &[u8]) {
    tx.delete(&key_row(id, key));
}

pub fn claims(view: &impl View, id: i64, key: &[u8]) -> Result<Option<Claims>, Error> {
    view.get(&key_row(id, key))?.filter(|it| !it.head().is_empty()).as_ref().map(decode).transpose()
}

/// Does nothing unless the key is attached.
pub fn save_claims(
    tx: &mut Transaction,
    id: i64,
    key: &[u8],
    claims: &Claims,
) -> Result<(), Error> {
    let row_key = key_row(id, key);
    if tx.get(&row_key)?.is_some() {
        tx.put(&row_key, &encode(claims), Bytes::new());
    }
    Ok(())
}

/// Deleting a key writes it three times.
pub fn weight_of(key: &[u8]) -> u64 {
    3 * key.len() as u64 + 256
}

pub fn keys_of(view: &impl View, id: i64) -> Result<Vec<Bytes>, Error> {
    Ok(piece_of(view, id, &[], u64::MAX)?.0)
}

/// The keys that begin at `from` and are within that weight, and the next one.
pub fn piece_of(
    view: &impl View,
    id: i64,
    from: &[u8],
    weight_max: u64,
) -> Result<(Vec<Bytes>, Option<Bytes>), Error> {
    // Spelled without its sign, -1 is the last id.
    let end = if id == -1 { LEASES.to_vec() } else { key_row(id.wrapping_add(1), &[]) };
    let (mut keys, mut weight) = (Vec::new(), 0);
    for found in view.scan(&key_row(id, from), Some(&end)) {
        let key = found?.0.slice(KEYS.len() + size_of_val(&id)..);
        weight += weight_of(&key);
        if weight > weight_max {
            return Ok((keys, Some(key)));
        }
        keys.push(key);
    }
    Ok((keys, None))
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

/// Up to so many of a shard's tasks, in the order of their unsigned ids from `from` on.
pub fn tasks(view: &impl View, from: i64, count: usize) -> Result<Vec<Task>, Error> {
    if view.get(PROGRESS)?.is_none() || Counters::load(view)?.is_loading {
        return Ok(Vec::new());
    }
    let rows = view.scan(&end_row(IN_DOUBT, from), Some(&end_row(IN_DOUBT + 1, 0))).take(count);
    let task = |id| Lease::load(view, id)?.as_ref().and_then(Lease::task).ok_or_else(inconsistent);
    rows.map(|found| task(id_in(&found?.0)?)).collect()
}

/// Reads up to four fields that are missing at the end as zero, empty or `None`.
fn decode_padded<T: DeserializeOwned>(encoded: &[u8]) -> Option<T> {
    postcard::from_bytes(&[encoded, &[0; 4]].concat()).ok()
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
