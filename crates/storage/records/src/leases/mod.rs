//! etcd's leases. Every call is a command, and expiry is a delete by the leader's housekeeping. So
//! the log alone says whether a lease or a key exists, and a deposed leader can renew nothing.
//!
//! A lease lives in the shard [`HOME`]. Any other shard that has keys under it holds a **copy**. Both
//! have the number of the **grant**, which no later lease with that id has.
//!
//! - A copy begins **in doubt**, and is so again when its time is up. It then takes no keys, and has a
//!   **ticket**. It believes only what the home said after it got that ticket.
//! - A lease with copies that is revoked or due is first **closing**: it still exists, but the home
//!   tells no copy so. It ends once all its copies have been put in doubt.
//! - One whose keys do not fit in a slot is **over** when it ends, and they go in pieces.
//!
//! Each of these states is a stored [`Task`], which [`steps`] finish.

mod calls;
mod claims;
mod clock;
mod copies;
mod ending;
mod rows;
pub mod steps;

use std::time::Duration;

use bytes::Bytes;
use itertools::Itertools;
use paxos::ShardId;
use store::{Error, Lack, Transaction, View};

use crate::rows::{Counters, Facts, inconsistent};
use crate::sweep::Pace;
use crate::{Failure, Rejection};
pub use calls::{Actor, Call, Reply, Standing, Task};
pub(crate) use clock::LeaseClock;
pub use rows::tasks;
use rows::{IN_DOUBT, Lease, Progress};

/// Opens the command, and the keys of all rows.
pub(crate) const LEASE: u8 = b'x';

pub const HOME: ShardId = ShardId(0);

/// In seconds, as in etcd. A shorter one is raised, and a longer one refused.
const TTL_MIN: i64 = 2;
const TTL_MAX: i64 = 9_000_000_000;

/// What deleting a lease's keys may write. It fits in one slot with the rest of housekeeping.
const LEASE_WEIGHT_MAX: u64 = 24 << 20;

/// The grant of every lease that a load brings. Those from before protocol 13 have 0.
const LOADED: u64 = 1;

/// One command, or one turn of housekeeping.
pub(crate) struct Leasing<'a> {
    pub tx: &'a mut Transaction,
    pub clock: &'a LeaseClock,
    pub pace: &'a Pace,
    pub history_age: Duration,
}

impl Leasing<'_> {
    pub fn execute(mut self, command: &[u8]) -> Result<Bytes, Failure> {
        let call = Call::decode(command)?;
        if self.tx.is_held() {
            self.clock.pause();
            return Err(Error::Refused(Lack::Cleaning).into());
        }
        Counters::for_client(self.tx)?;
        let now_ms = self.clock.read(self.tx)?;
        let reply = match (call, self.tx.shard() == HOME) {
            (Call::Grant { id, ttl, owner, takes_any_id, is_upgraded_everywhere }, true) => {
                self.grant(id, ttl, owner, [takes_any_id, is_upgraded_everywhere], now_ms)?
            }
            (Call::Renew { ids, by }, true) => self.renew(&ids, &by, now_ms)?,
            (Call::Revoke { id, by, revoker }, true) => self.revoke(id, &by, revoker)?,
            (Call::List, true) => self.list(now_ms)?,
            (Call::Share { id, with }, true) => self.share(id, with, now_ms)?,
            (Call::Inspect { id, with_keys }, _) => self.inspect(id, with_keys, now_ms)?,
            (Call::End { id, grant, ticket }, _) => self.end_grant(id, grant, ticket)?,
            (Call::Revoke { .. }, false) => return Err(Rejection::LeaseNotFound.into()),
            (Call::Copy { id, left_ms, grant, ticket }, false) => {
                self.copy(id, left_ms, [grant, ticket], now_ms)?
            }
            (Call::Ask { id }, false) => self.ask(id, now_ms)?,
            (Call::Doubt { id, revoker }, false) => self.doubt(id, revoker)?,
            (Call::Probe, _) => return Err(Rejection::LeaseNotCopied(0).into()),
            _ => return Err(Rejection::Malformed.into()),
        };
        let revision = Counters::load(self.tx)?.revision;
        Ok(Reply { revision, is_upgraded: true, ..reply }.accept())
    }

    fn grant(
        &mut self,
        mut id: i64,
        ttl: i64,
        owner: String,
        [takes_any_id, is_upgraded_everywhere]: [bool; 2],
        now_ms: u64,
    ) -> Result<Reply, Failure> {
        while takes_any_id && Lease::load(self.tx, id)?.is_some() {
            id = id.wrapping_add(1);
        }
        let ttl = checked(id, ttl)?;
        if let Some(earlier) = Lease::load(self.tx, id)?.filter(|_| !self.tx.low_on_space()) {
            if earlier.is_living() {
                return Err(Rejection::LeaseExists.into());
            } else if earlier.next_key.is_some() || self.end(earlier)?.task.is_some() {
                return Err(Rejection::Deleting.into());
            }
        }
        let grant = 2 * self.number() + u64::from(!is_upgraded_everywhere);
        let mut lease = Lease { ttl, owner: Some(owner), grant, ..self.create(id, now_ms)? };
        lease.save_ending(self.tx, end_of(ttl, now_ms));
        Ok(Reply { leases: vec![lease.standing(now_ms)], ..Reply::default() })
    }

    /// A lease from another cluster has no owner, so any client may renew it. One that is closing
    /// because it was due lives on, since nobody has seen it end.
    fn renew(&mut self, ids: &[i64], by: &Actor, now_ms: u64) -> Result<Reply, Failure> {
        let mut leases = Vec::new();
        for &id in ids {
            let Some(mut lease) = Lease::load_living(self.tx, id)? else { continue };
            if lease.owner.is_some() {
                by.check(&lease)?;
            }
            if lease.revoker.is_empty() {
                lease.ticket = 0;
                lease.save_ending(self.tx, end_of(lease.ttl, now_ms));
            }
            leases.push(lease.standing(now_ms));
        }
        if !leases.is_empty() {
            Progress::update(self.tx, now_ms, |_| ())?;
        }
        Ok(Reply { leases, ..Reply::default() })
    }

    fn list(&self, now_ms: u64) -> Result<Reply, Error> {
        let living = Lease::all(self.tx).filter_ok(Lease::is_living);
        let leases = living.map_ok(|it| it.standing(now_ms)).try_collect()?;
        Ok(Reply { leases, ..Reply::default() })
    }

    fn inspect(&self, id: i64, with_keys: bool, now_ms: u64) -> Result<Reply, Error> {
        let Some(lease) = Lease::load(self.tx, id)? else { return Ok(Reply::default()) };
        let mut keys = Vec::new();
        if with_keys && lease.next_key.is_none() {
            keys = rows::keys_of(self.tx, id)?;
            crate::deletion::hide_doomed(self.tx, &mut keys)?;
        }
        let leases = Vec::from_iter(lease.is_living().then(|| lease.standing(now_ms)));
        Ok(Reply { leases, keys, grant: lease.grant, ..Reply::default() })
    }

    fn share(&mut self, id: i64, with: ShardId, now_ms: u64) -> Result<Reply, Failure> {
        let Some(mut lease) = Lease::load_living(self.tx, id)? else { return Ok(Reply::default()) };
        if lease.ends_ms == IN_DOUBT {
            return Err(Rejection::Deleting.into());
        }
        if !lease.copies.contains(&with) {
            lease.copies.push(with);
            lease.save(self.tx);
        }
        Ok(Reply { leases: vec![lease.standing(now_ms)], grant: lease.grant, ..Reply::default() })
    }

    fn create(&mut self, id: i64, now_ms: u64) -> Result<Lease, Failure> {
        if self.tx.low_on_space() {
            return Err(Rejection::NoSpace.into());
        }
        Ok(Lease::create(self.tx, id, now_ms)?)
    }

    /// Stores it as a [`Task`], with a new ticket.
    fn queue(&mut self, lease: &mut Lease) {
        lease.ticket = self.number();
        lease.save_ending(self.tx, IN_DOUBT);
    }

    /// For a grant or a ticket. Nobody learns it before its slot has committed, and whatever is done
    /// after that gets a higher one.
    fn number(&self) -> u64 {
        self.tx.slot().0 + LOADED + 1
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

/// In a view of the [`HOME`]. It is zero if there is no such lease.
pub fn granted_ttl(view: &impl View, id: i64) -> Result<i64, Failure> {
    Counters::for_client(view)?;
    Ok(Lease::load_living(view, id)?.map_or(0, |it| it.ttl))
}

/// Whether a key may be put under the lease.
pub(crate) fn check(tx: &Transaction, id: i64) -> Result<(), Failure> {
    match (Lease::load(tx, id)?, tx.shard()) {
        (Some(lease), HOME) if lease.is_living() => Ok(()),
        (_, HOME) => Err(Rejection::LeaseNotFound.into()),
        (Some(copy), _) if copy.ends_ms != IN_DOUBT && !copy.is_outdated() => Ok(()),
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
    let weight = rows::weight_of(key);
    // A put with `ignore_lease` names no lease, so nothing has checked it yet.
    if old == new && new != 0 && Lease::load(tx, new)?.is_some_and(|it| it.ticket != 0) {
        check(tx, new)?;
    }
    if old != new && old != 0 {
        let lease = Lease::load(tx, old)?.ok_or_else(inconsistent)?;
        Lease { weight: lease.weight.saturating_sub(weight), ..lease }.save(tx);
        rows::detach(tx, old, key);
    }
    if old != new && new != 0 {
        let lease = Lease::load(tx, new)?.ok_or_else(inconsistent)?;
        if lease.weight + weight > LEASE_WEIGHT_MAX
            && !(lease.grant == LOADED && Counters::load(tx)?.is_loading)
        {
            return Err(Rejection::LeaseFull.into());
        }
        Lease { weight: lease.weight + weight, ..lease }.save(tx);
        rows::attach(tx, new, key);
    }
    Ok(())
}

/// For a load, during which the clock stands still. Without a `ttl` it only makes a row for keys to
/// be attached to. To clients that is no lease, and the keys go once the cluster is open.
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
        let ends_ms = if tx.shard() == HOME { end_of(ttl, now_ms) } else { IN_DOUBT };
        Lease { ttl, grant: LOADED, ..lease }.save_ending(tx, ends_ms);
    }
    Ok(())
}

pub(crate) fn has_any(tx: &Transaction) -> Result<bool, Error> {
    Ok(Lease::all(tx).next().transpose()?.is_some())
}

/// For a load that is given up: deletes up to so many rows, and returns whether there were any.
pub(crate) fn clear_some(tx: &mut Transaction, rows_max: usize) -> Result<bool, Error> {
    let rows = tx.scan(&[LEASE], Some(&[LEASE + 1])).take(rows_max);
    let rows = rows.collect::<Result<Vec<_>, _>>()?;
    rows.iter().for_each(|(key, _)| tx.delete(key));
    Ok(!rows.is_empty())
}

/// Whether none of a copy's keys is of the home's lease. A copy without a number may have taken keys
/// of any lease that was granted before its shard had protocol 13. Those have zero or an odd number.
fn differ(copy: u64, home: u64) -> bool {
    copy != home && home != 0 && (copy != 0 || home.is_multiple_of(2))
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
