//! Changes records. A [`Writing`] is one command, and all that it changes gets one revision.

use std::collections::HashSet;
use std::time::Duration;

use bytes::Bytes;
use etcd_proto::{CompactionRequest, CompactionResponse, DeleteRangeRequest, DeleteRangeResponse};
use etcd_proto::{PutRequest, PutResponse, RangeRequest, TxnRequest};
use store::{KEY_WORK, Payload, Transaction};

use crate::clock::Clock;
use crate::counts::{Uncounted, present_records};
use crate::range::{Budget, Reading};
use crate::response::{Response, TxnResponse, header};
use crate::rows::{Counters, Facts, KEY_BYTES_MAX, Latest, Stamp, VERSION_BYTES};
use crate::sealing::SealedFrom;
use crate::txn::Action;
use crate::{Failure, Rejection, erasure, leases};

/// A write's changes must fit in one slot, with its request id. The transaction bounds its work.
const WRITTEN_BYTES_MAX: usize = store::COMMAND_BYTES_MAX - (1 << 20);

/// Finding a record takes up to this much where deleted rows lie around it. A delete is excused
/// that, or it could not take as many records from such a range as from any other.
const FINDING_WORK_MAX: u64 = 8 * KEY_WORK;

pub struct Writing<'a> {
    pub tx: &'a mut Transaction,
    before: Counters,
    pub counters: Counters,
    /// For the next change.
    stamp: Stamp,
    uncounted: Uncounted,
    budget: Budget,
    sort_bytes: usize,
    history_age: Duration,
    /// Of its versions, once there is one.
    date_seconds: Option<u64>,
    /// The keys that were put, if anyone wants to know.
    pub put_keys: Option<HashSet<Bytes>>,
    pub sealed_from: SealedFrom,
}

impl<'a> Writing<'a> {
    pub fn begin(
        tx: &'a mut Transaction,
        response_bytes: usize,
        history_age: Duration,
    ) -> Result<Self, Failure> {
        let counters = Counters::for_client(tx)?;
        let stamp = Stamp { revision: counters.revision + 1, change: 0 };
        let budget = Budget { keys: usize::MAX, response_bytes };
        Ok(Self {
            tx,
            before: counters,
            counters,
            stamp,
            uncounted: Uncounted::default(),
            budget,
            sort_bytes: response_bytes,
            history_age,
            date_seconds: None,
            put_keys: None,
            sealed_from: SealedFrom::default(),
        })
    }

    /// Whether it has made the first change that this store ever had. An empty one is at 1.
    pub fn makes_first_revision(&self) -> bool {
        self.before.revision == 1 && self.counters.revision > 1
    }

    /// Returns how many versions were written.
    pub fn finish(self) -> usize {
        if self.counters != self.before {
            self.counters.save(self.tx);
        }
        self.stamp.change as usize
    }

    pub fn range(&mut self, range: &RangeRequest) -> Result<Bytes, Failure> {
        self.reading().range(range)
    }

    pub fn put(&mut self, put: &PutRequest) -> Result<PutResponse, Failure> {
        self.check_put(put)?;
        let latest = Latest::load(self.tx, &put.key)?.unwrap_or_default();
        let previous = latest.record();
        let value = match previous {
            None if needs_record(put) => return Err(Rejection::KeyNotFound.into()),
            Some(record) if put.ignore_value => record.value(self.tx)?.into(),
            _ => self.sealed_from.value_of(put)?,
        };
        if !self.tx.takes(&value) {
            return Err(Rejection::Malformed.into());
        }
        let prev_kv = match previous.filter(|_| put.prev_kv) {
            Some(record) => Some(self.reading().fetch(put.key.clone(), &record)?),
            None => None,
        };
        let unborn = Facts { create_revision: self.stamp.revision, ..Facts::default() };
        let old = latest.facts.unwrap_or(unborn);
        let lease = if put.ignore_lease { old.lease } else { put.lease };
        if put.may_not_detach && lease != old.lease {
            return Err(Rejection::LeaseOfAnother.into());
        }
        let facts =
            Facts { version: old.version + 1, value_bytes: value.len() as u32, lease, ..old };
        self.add_version(put.key.clone(), latest, Some(facts), value)?;
        if let Some(keys) = &mut self.put_keys {
            keys.insert(put.key.clone());
        }
        Ok(PutResponse { header: header(self.counters.revision), prev_kv })
    }

    /// Returns an encoded [`DeleteRangeResponse`].
    pub fn delete_range(
        &mut self,
        delete: &DeleteRangeRequest,
        keys_max: usize,
    ) -> Result<Bytes, Failure> {
        let mut doomed = Vec::new();
        let mut key_bytes = 0;
        let meter = self.tx.meter();
        let (spent_before, mut excused) = (meter.spent(), 0);
        for found in present_records(
            self.tx,
            &self.counters,
            &self.uncounted,
            &delete.key,
            &delete.range_end,
        ) {
            let (key, latest, record) = found?;
            // Each key is written twice. Giving up now spares the work of finding that out.
            key_bytes += key.len();
            if 2 * key_bytes + doomed.len() * VERSION_BYTES > WRITTEN_BYTES_MAX
                || doomed.len() == keys_max
            {
                return Err(Rejection::TooManyKeys.into());
            }
            doomed.push((key, latest, record));
            let finding =
                (meter.spent() - spent_before).min(doomed.len() as u64 * FINDING_WORK_MAX);
            meter.excuse(finding - std::mem::replace(&mut excused, finding));
        }
        let revision = if doomed.is_empty() { self.counters.revision } else { self.stamp.revision };
        let (header, deleted) = (header(revision), doomed.len() as i64);
        let response = DeleteRangeResponse { header, deleted, prev_kvs: Vec::new() };
        let returned = doomed.iter().filter(|_| delete.prev_kv);
        let returned = returned.map(|(key, _, record)| (key.clone(), *record));
        let response = self.reading().with_previous(&response, returned)?;
        for (key, latest, _) in doomed {
            self.delete(key, latest)?;
        }
        Ok(response)
    }

    /// `latest` must be of a record that exists.
    pub fn delete(&mut self, key: Bytes, latest: Latest) -> Result<(), Failure> {
        self.add_version(key, latest, None, Bytes::new().into())
    }

    /// As [`Self::txn`], without the claims on the keys of locks.
    pub fn plain_txn(&mut self, txn: &TxnRequest) -> Result<TxnResponse, Failure> {
        let plan = self.reading().plan(txn)?;
        // These come first only so that, of several faults, we name the one that etcd would.
        plan.check(&mut |action| match action {
            Action::Put(put) if needs_record(put) && !self.exists(&put.key)? => {
                Err(Rejection::KeyNotFound.into())
            }
            Action::Put(put) => self.check_put(put),
            _ => Ok(()),
        })?;
        self.reading().check_revisions(&plan)?;
        let response = plan.run(&mut |action| match action {
            Action::Range(range) => self.range(range).map(Response::Range),
            Action::Put(put) => self.put(put).map(Response::Put),
            Action::DeleteRange(delete) => {
                self.delete_range(delete, usize::MAX).map(Response::DeleteRange)
            }
        })?;
        Ok(TxnResponse { header: header(self.counters.revision), ..response })
    }

    /// Takes effect at once. The sweep frees the space later.
    pub fn compact(&mut self, compact: &CompactionRequest) -> Result<CompactionResponse, Failure> {
        if compact.revision == self.counters.compacted {
            return Err(Rejection::Compacted.into());
        }
        self.reading().check_revision(compact.revision)?;
        self.counters.compacted = compact.revision;
        Ok(CompactionResponse { header: header(self.counters.revision) })
    }

    fn reading(&mut self) -> Reading<'_, Transaction> {
        let (counters, sort_bytes) = (self.counters, self.sort_bytes);
        Reading {
            view: self.tx,
            counters,
            uncounted: &self.uncounted,
            budget: &mut self.budget,
            sort_bytes,
        }
    }

    fn exists(&self, key: &[u8]) -> Result<bool, Failure> {
        Ok(Latest::load(self.tx, key)?.is_some_and(|latest| latest.facts.is_some()))
    }

    fn check_put(&self, put: &PutRequest) -> Result<(), Failure> {
        if self.tx.low_on_space() {
            return Err(Rejection::NoSpace.into());
        }
        erasure::check_put(self.tx, &put.key)?;
        if put.lease != 0 {
            leases::check(self.tx, put.lease)?;
        }
        if put.key.len() > KEY_BYTES_MAX { Err(Rejection::KeyTooLong.into()) } else { Ok(()) }
    }

    pub fn add_version(
        &mut self,
        key: Bytes,
        latest: Latest,
        facts: Option<Facts>,
        value: Payload,
    ) -> Result<(), Failure> {
        self.tx.meter().charge(2 * (KEY_WORK + key.len() as u64))?;
        let written_at_seconds = match self.date_seconds {
            Some(date) => date,
            None => *self.date_seconds.insert(Clock::date_for_writing(self.tx, self.history_age)?),
        };
        let spent = self.tx.meter().spent();
        leases::reattach(self.tx, &key, latest.facts, facts)?;
        // A delete takes as many records with leases as without.
        if facts.is_none() {
            self.tx.meter().excuse(self.tx.meter().spent() - spent);
        }
        self.counters.revision = self.stamp.revision;
        self.counters.history_bytes +=
            latest.append(self.tx, key, self.stamp, facts, value, written_at_seconds);
        self.stamp = self.stamp.next();
        if self.tx.written_bytes() > WRITTEN_BYTES_MAX {
            return Err(Rejection::TooManyKeys.into());
        }
        Ok(())
    }
}

fn needs_record(put: &PutRequest) -> bool {
    put.ignore_value || put.ignore_lease
}
