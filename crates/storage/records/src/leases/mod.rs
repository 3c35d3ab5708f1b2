//! etcd's leases. Every call is a command, and expiry is a delete by the leader's housekeeping. So
//! the log alone says whether a lease or a key exists, and a deposed leader can renew nothing.
//!
//! A lease lives in the shard [`HOME`]. Any other shard that has keys under it holds a **copy**. A copy
//! never expires: once its time is up it is **in doubt**, takes no more keys, and waits until a keeper
//! has asked the home and [told it](Call::Copy) what became of the lease.

mod clock;
mod rows;

use std::time::Duration;

use bytes::Bytes;
use paxos::ShardId;
use serde::{Deserialize, Serialize};
use store::{Error, Lack, Transaction, View};

use crate::rows::{Counters, Facts, Latest, inconsistent};
use crate::sweep::Pace;
use crate::write::Writing;
use crate::{Failure, Rejection, rejection};
pub(crate) use clock::LeaseClock;
pub use rows::in_doubt;
use rows::{IN_DOUBT, Lease, Progress};

/// Opens the command, and the keys of all rows.
pub(crate) const LEASE: u8 = b'x';

pub const HOME: ShardId = ShardId(0);

/// In seconds, as in etcd. A shorter one is raised, and a longer one refused.
const TTL_MIN: i64 = 2;
const TTL_MAX: i64 = 9_000_000_000;

/// What deleting a lease's keys may write. It fits in one slot with the rest of housekeeping.
const LEASE_WEIGHT_MAX: u64 = 24 << 20;
/// With one batch, leases are expired until either of these is reached: a few milliseconds' work.
const EXPIRED_AT_ONCE: usize = 256;
const EXPIRED_BYTES: usize = 128 << 10;

#[derive(Serialize, Deserialize)]
pub enum Call {
    Grant {
        id: i64,
        ttl: i64,
        owner: String,
    },
    Renew {
        ids: Vec<i64>,
        by: Actor,
    },
    Revoke {
        id: i64,
        by: Actor,
    },
    Inspect {
        id: i64,
        with_keys: bool,
    },
    List,
    /// For the home: like `Inspect`, and notes that the shard is to have a copy.
    Share {
        id: i64,
        with: ShardId,
    },
    /// For another shard: what the home has just said is left of the lease. If it is gone, so is a
    /// copy that is in doubt.
    Copy {
        id: i64,
        left_ms: Option<u64>,
    },
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Actor {
    Client(String),
    Administrator,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Reply {
    pub revision: i64,
    /// Those that were asked for and exist, or did until this call revoked them.
    pub leases: Vec<Standing>,
    pub keys: Vec<Bytes>,
}

#[derive(Serialize, Deserialize)]
pub struct Standing {
    pub id: i64,
    pub ttl: i64,
    pub left_ms: u64,
    /// `None` if any shard may have one, as after a load.
    pub copies: Option<Vec<ShardId>>,
}

/// One command, or one turn of housekeeping.
pub(crate) struct Leasing<'a> {
    pub tx: &'a mut Transaction,
    pub clock: &'a LeaseClock,
    pub pace: &'a Pace,
    pub history_age: Duration,
}

impl Call {
    /// The response in its reply goes to [`Reply::decode`].
    pub fn encode(&self, to: &mut Vec<u8>) {
        postcard::to_io(&(LEASE, self), to).expect("a Vec has room");
    }
}

impl Reply {
    pub fn decode(response: &[u8]) -> Result<Self, Rejection> {
        postcard::from_bytes(response).or(Err(Rejection::Malformed))
    }
}

impl Standing {
    /// In whole seconds that its holder can count on.
    pub fn left(&self) -> i64 {
        (self.left_ms.saturating_sub(clock::SLACK_MS) / 1000).cast_signed()
    }
}

impl Leasing<'_> {
    pub fn execute(mut self, command: &[u8]) -> Result<Bytes, Failure> {
        let call = postcard::from_bytes(&command[1..]).or(Err(Rejection::Malformed))?;
        if self.tx.is_held() {
            self.clock.pause();
            return Err(Error::Refused(Lack::Cleaning).into());
        }
        Counters::for_client(self.tx)?;
        let (now_ms, mut keys) = (self.clock.read(self.tx)?, Vec::new());
        let leases = match call {
            Call::Grant { id, ttl, owner } => vec![self.grant(id, ttl, owner, now_ms)?],
            Call::Renew { ids, by } => self.renew(&ids, &by, now_ms)?,
            Call::Revoke { id, by } => {
                let lease = Lease::load(self.tx, id)?.ok_or(Rejection::LeaseNotFound)?;
                by.check(&lease)?;
                keys = self.end(&lease)?;
                vec![lease]
            }
            Call::Inspect { id, with_keys } => {
                if with_keys {
                    keys = rows::keys_of(self.tx, id)?;
                    crate::deletion::hide_doomed(self.tx, &mut keys)?;
                }
                Vec::from_iter(Lease::load(self.tx, id)?)
            }
            Call::List => Lease::all(self.tx).collect::<Result<_, _>>()?,
            Call::Share { id, with } => Vec::from_iter(self.share(id, with)?),
            Call::Copy { id, left_ms } => self.copy(id, left_ms, now_ms).map(|()| Vec::new())?,
        };
        let standing = |Lease { id, ttl, ends_ms, copies, owner, .. }| Standing {
            id,
            ttl,
            left_ms: ends_ms.saturating_sub(now_ms),
            copies: owner.map(|_| copies),
        };
        let leases = leases.into_iter().map(standing).collect();
        let reply = Reply { revision: Counters::load(self.tx)?.revision, leases, keys };
        Ok(rejection::accept_encoded(&postcard::to_stdvec(&reply).expect("a Vec has room")))
    }

    /// Ends some of the leases that are due. It must come first in housekeeping, since it may undo itself.
    pub fn expire(mut self) -> Result<(), Failure> {
        let Some(before) = Progress::load(self.tx)? else { return Ok(()) };
        if Counters::load(self.tx)?.is_loading {
            self.clock.pause();
            return Ok(());
        }
        let Some(now_ms) = self.clock.read_if_due(self.tx)? else { return Ok(()) };
        let due = rows::ending(self.tx, before.expired_below_ms..now_ms, EXPIRED_AT_ONCE + 1)?;
        let mut expired_below_ms = now_ms;
        for (count, &(ends_ms, id)) in due.iter().enumerate() {
            if count == EXPIRED_AT_ONCE || self.tx.written_bytes() >= EXPIRED_BYTES {
                expired_below_ms = ends_ms;
                self.clock.stay_due();
                break;
            }
            let mut lease = Lease::load(self.tx, id)?.ok_or_else(inconsistent)?;
            match self.tx.shard() {
                HOME => drop(self.end(&lease)?),
                _ => lease.save_ending(self.tx, IN_DOUBT),
            }
        }
        if !self.tx.fits() {
            self.tx.discard();
            self.clock.pause();
        } else if now_ms >= before.reading_ms + clock::SAVING_MS || !due.is_empty() {
            Progress::update(self.tx, now_ms, |it| it.expired_below_ms = expired_below_ms)?;
        }
        Ok(())
    }

    fn grant(&mut self, id: i64, ttl: i64, owner: String, now_ms: u64) -> Result<Lease, Failure> {
        let ttl = checked(id, ttl)?;
        if self.tx.low_on_space() {
            return Err(Rejection::NoSpace.into());
        } else if Lease::load(self.tx, id)?.is_some() {
            return Err(Rejection::LeaseExists.into());
        }
        let mut lease = Lease { ttl, owner: Some(owner), ..Lease::create(self.tx, id, now_ms)? };
        lease.save_ending(self.tx, end_of(ttl, now_ms));
        Ok(lease)
    }

    /// A lease from another cluster has no owner, so any client may renew it.
    fn renew(&mut self, ids: &[i64], by: &Actor, now_ms: u64) -> Result<Vec<Lease>, Failure> {
        let mut renewed = Vec::new();
        for &id in ids {
            let Some(mut lease) = Lease::load(self.tx, id)? else { continue };
            if lease.owner.is_some() {
                by.check(&lease)?;
            }
            lease.save_ending(self.tx, end_of(lease.ttl, now_ms));
            renewed.push(lease);
        }
        if !renewed.is_empty() {
            Progress::update(self.tx, now_ms, |_| ())?;
        }
        Ok(renewed)
    }

    fn share(&mut self, id: i64, with: ShardId) -> Result<Option<Lease>, Error> {
        let mut lease = Lease::load(self.tx, id)?;
        if let Some(lease) = lease.as_mut().filter(|it| !it.copies.contains(&with)) {
            lease.copies.push(with);
            lease.save(self.tx);
        }
        Ok(lease)
    }

    fn copy(&mut self, id: i64, left_ms: Option<u64>, now_ms: u64) -> Result<(), Failure> {
        match (Lease::load(self.tx, id)?, left_ms) {
            _ if self.tx.shard() == HOME => return Err(Rejection::Malformed.into()),
            (None, Some(_)) if self.tx.low_on_space() => return Err(Rejection::NoSpace.into()),
            (copy, Some(left_ms)) => {
                let mut copy = copy.map_or_else(|| Lease::create(self.tx, id, now_ms), Ok)?;
                copy.save_ending(self.tx, now_ms.saturating_add(left_ms));
            }
            (Some(copy), None) if copy.ends_ms == IN_DOUBT => drop(self.end(&copy)?),
            (_, None) => {}
        }
        Ok(())
    }

    /// As in etcd, its keys go at one revision and in order. It returns them.
    fn end(&mut self, lease: &Lease) -> Result<Vec<Bytes>, Failure> {
        let keys = rows::keys_of(self.tx, lease.id)?;
        lease.delete(self.tx)?;
        let mut writing = Writing::begin(self.tx, 0, self.history_age)?;
        for key in &keys {
            let mut latest = Latest::load(writing.tx, key)?.ok_or_else(inconsistent)?;
            let facts = latest.facts.as_mut().filter(|it| it.lease == lease.id);
            // The lease is gone, and needs no count of what it still has.
            facts.ok_or_else(inconsistent)?.lease = 0;
            rows::detach(writing.tx, lease.id, key);
            writing.delete(key.clone(), latest)?;
        }
        self.pace.count(writing.finish());
        Ok(keys)
    }
}

impl Actor {
    fn check(&self, lease: &Lease) -> Result<(), Rejection> {
        match self {
            Self::Client(name) if lease.owner.as_ref() != Some(name) => {
                Err(Rejection::LeaseOfAnother)
            }
            _ => Ok(()),
        }
    }
}

/// Whether a key may be put under the lease.
pub(crate) fn check(tx: &Transaction, id: i64) -> Result<(), Failure> {
    match Lease::load(tx, id)? {
        Some(lease) if lease.ends_ms != IN_DOUBT => Ok(()),
        _ if tx.shard() == HOME => Err(Rejection::LeaseNotFound.into()),
        _ => Err(Rejection::LeaseNotCopied(id).into()),
    }
}

/// Moves a key from the lease of its `old` version to that of its `new` one.
pub(crate) fn reattach(
    tx: &mut Transaction,
    key: &[u8],
    old: Option<Facts>,
    new: Option<Facts>,
) -> Result<(), Failure> {
    let [old, new] = [old, new].map(|facts| facts.map_or(0, |it| it.lease));
    // Deleting the key writes it three times.
    let weight = 3 * key.len() as u64 + 256;
    if old != new && old != 0 {
        let lease = Lease::load(tx, old)?.ok_or_else(inconsistent)?;
        Lease { weight: lease.weight.saturating_sub(weight), ..lease }.save(tx);
        rows::detach(tx, old, key);
    }
    if old != new && new != 0 {
        let lease = Lease::load(tx, new)?.ok_or_else(inconsistent)?;
        if lease.weight + weight > LEASE_WEIGHT_MAX {
            return Err(Rejection::LeaseFull.into());
        }
        Lease { weight: lease.weight + weight, ..lease }.save(tx);
        rows::attach(tx, new, key);
    }
    Ok(())
}

/// For a load, during which the clock stands still. Without a `ttl` it only sees to it that the lease
/// exists, and a new one is due at once.
pub(crate) fn load(
    tx: &mut Transaction,
    clock: &LeaseClock,
    id: i64,
    ttl: Option<i64>,
) -> Result<(), Failure> {
    let ttl = ttl.map_or(Ok(0), |ttl| checked(id, ttl))?;
    let known = Lease::load(tx, id)?;
    if known.as_ref().is_none_or(|it| it.ttl < ttl) {
        clock.pause();
        let now_ms = clock.read(tx)?;
        let lease = known.map_or_else(|| Lease::create(tx, id, now_ms), Ok)?;
        Lease { ttl, ..lease }.save_ending(tx, end_of(ttl, now_ms));
    }
    Ok(())
}

/// For a load that is given up: deletes up to so many rows, and returns whether there were any.
pub(crate) fn clear_some(tx: &mut Transaction, rows_max: usize) -> Result<bool, Error> {
    let rows = tx.scan(&[LEASE], Some(&[LEASE + 1])).take(rows_max);
    let rows = rows.collect::<Result<Vec<_>, _>>()?;
    rows.iter().for_each(|(key, _)| tx.delete(key));
    Ok(!rows.is_empty())
}

fn checked(id: i64, ttl: i64) -> Result<i64, Rejection> {
    match ttl {
        _ if id == 0 => Err(Rejection::Malformed),
        ..=TTL_MAX => Ok(ttl.max(TTL_MIN)),
        _ => Err(Rejection::LeaseTooLong),
    }
}

fn end_of(ttl: i64, now_ms: u64) -> u64 {
    now_ms + ttl.cast_unsigned() * 1000 + clock::SLACK_MS
}
