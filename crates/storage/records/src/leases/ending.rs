//! How a lease or a copy ends, and its keys are deleted.

use bytes::Bytes;
use trail::{Queue, Statement};

use super::rows::{self, Lease, Progress};
use super::{Actor, HOME, LEASE_WEIGHT_MAX, LOADED, Leasing, Reply, clock};
use crate::rows::{Counters, KEY_BYTES_MAX, Latest, inconsistent};
use crate::write::Writing;
use crate::{Failure, Rejection};

/// With one batch, leases are expired until either of these is reached: a few milliseconds' work.
const EXPIRED_AT_ONCE: usize = 256;
const EXPIRED_BYTES: usize = 128 << 10;

/// A piece fits on a nearly full disk, as that of a large delete does.
const PIECE_WEIGHT: u64 = 10 * KEY_BYTES_MAX as u64;

impl Leasing<'_> {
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
            if self.tx.shard() != HOME || lease.must_close() {
                self.queue(&mut lease);
            } else if self.end(lease)?.task.is_some() {
                // That may have undone the ends before it.
                self.clock.stay_due();
                return Ok(());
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

    /// A second revoke of a closing lease gets its task, and not the lease.
    pub(super) fn revoke(&mut self, id: i64, by: &Actor, revoker: Bytes) -> Result<Reply, Failure> {
        let lease = Lease::load_living(self.tx, id)?.ok_or(Rejection::LeaseNotFound)?;
        by.check(&lease)?;
        if !lease.revoker.is_empty() {
            return Ok(Reply { task: lease.task(), ..Reply::default() });
        }
        let mut lease = Lease { revoker, ..lease };
        if !lease.must_close() {
            return self.end(lease);
        }
        self.queue(&mut lease);
        Ok(Reply { leases: vec![lease.standing(0)], task: lease.task(), ..Reply::default() })
    }

    pub(super) fn end_grant(&mut self, id: i64, grant: u64, ticket: u64) -> Result<Reply, Failure> {
        let lease =
            Lease::load(self.tx, id)?.filter(|it| it.grant.max(LOADED) == grant.max(LOADED));
        match lease.filter(|it| self.tx.shard() != HOME || it.ticket == ticket) {
            Some(lease) => self.end(lease),
            None => Ok(Reply::default()),
        }
    }

    /// As in etcd, its keys go at one revision and in order. If they do not fit, all that the command
    /// has written is undone, the lease is over, and the reply has the task of deleting them in pieces.
    pub(super) fn end(&mut self, mut lease: Lease) -> Result<Reply, Failure> {
        let leases = vec![lease.standing(u64::MAX)];
        let reply = Reply { leases, revoker: lease.revoker.clone(), ..Reply::default() };
        if let Some(from) = lease.next_key.take() {
            let keys;
            (keys, lease.next_key) = rows::piece_of(self.tx, lease.id, &from, PIECE_WEIGHT)?;
            let keys = self.delete_keys(&lease, keys)?;
            let task = lease.task().filter(|it| it.is_over);
            return Ok(Reply { keys, task, ..reply });
        }
        if lease.weight <= LEASE_WEIGHT_MAX {
            let keys = self.delete_keys(&lease, rows::keys_of(self.tx, lease.id)?)?;
            if self.tx.fits() {
                return Ok(Reply { keys, ..reply });
            }
            self.tx.discard();
        }
        lease.next_key = Some(Bytes::new());
        // Whoever is closing it goes on with the same ticket.
        if lease.ticket == 0 {
            self.queue(&mut lease)
        } else {
            lease.save(self.tx)
        }
        Ok(Reply { task: lease.task(), ..reply })
    }

    /// The lease's row goes too, unless it has a next key. Returns the keys, unless it has told the
    /// audit trail who revoked them.
    fn delete_keys(&mut self, lease: &Lease, keys: Vec<Bytes>) -> Result<Vec<Bytes>, Failure> {
        match lease.next_key {
            Some(_) => lease.save(self.tx),
            None => lease.delete(self.tx)?,
        }
        let mut writing = Writing::begin(self.tx, 0, self.history_age)?;
        for key in &keys {
            let mut latest = Latest::load(writing.tx, key)?.ok_or_else(inconsistent)?;
            let facts = latest.facts.as_mut().filter(|it| it.lease == lease.id);
            // The lease has ended, and needs no count of what it still has.
            facts.ok_or_else(inconsistent)?.lease = 0;
            rows::detach(writing.tx, lease.id, key);
            writing.delete(key.clone(), latest)?;
        }
        self.pace.count(writing.finish());
        if let Some(statement) = Statement::of_revoke(&lease.revoker, &keys) {
            Queue::add(self.tx, &statement.encode())?;
            return Ok(Vec::new());
        }
        Ok(keys)
    }
}
