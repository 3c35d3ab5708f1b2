//! The checks that need no records, made before a request takes up room in the log.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Included, Unbounded};

use config::TxnLimits;
use etcd_proto::range_request::{SortOrder, SortTarget};
use etcd_proto::request_op::Request as Operation;
use etcd_proto::{PutRequest, RangeRequest, RequestOp, TxnRequest};
use prost::Message;

use crate::request::leaves;
use crate::{Rejection, Request};

/// Of one put or delete. Chunks, pages and steps of a load count on this.
pub const WRITE_BYTES_MAX: usize = TxnLimits::ETCD.bytes;
const GUARD_BYTES_MAX: usize = 4 << 10;

impl Request {
    /// Of several faults, this names the one that etcd would.
    pub fn validate(&self, limits: impl FnOnce() -> TxnLimits) -> Result<(), Rejection> {
        let bytes = match self {
            Self::Range(range) => return check_range(range),
            Self::Compact(_) => return Ok(()),
            Self::Put(put) => check_put(put).map(|()| put.encoded_len())?,
            Self::DeleteRange(delete) => check_key(&delete.key).map(|()| delete.encoded_len())?,
            Self::Txn(txn) => {
                let limits = limits();
                check_txn(txn, limits.operations)?;
                Footprint::of(&txn.success)?;
                Footprint::of(&txn.failure)?;
                let whole =
                    guarded_put(txn).map_or_else(|| txn.encoded_len(), Message::encoded_len);
                require(whole <= limits.bytes || self.is_read_only(), Rejection::RequestTooLarge)?;
                leaves(txn).map(put_bytes).max().unwrap_or(0)
            }
        };
        require(bytes <= WRITE_BYTES_MAX, Rejection::RequestTooLarge)
    }
}

fn put_bytes(leaf: &Operation) -> usize {
    if let Operation::RequestPut(put) = leaf { put.encoded_len() } else { 0 }
}

/// One put behind one comparison, which is short but for the put's own key, counts as the put alone.
/// Otherwise a record at the limit could only be written blindly.
fn guarded_put(txn: &TxnRequest) -> Option<&PutRequest> {
    match (&txn.compare[..], &txn.success[..], &txn.failure[..]) {
        ([guard], [RequestOp { request: Some(Operation::RequestPut(put)) }], []) => {
            let own_key_bytes = if guard.key == put.key { put.key.len() } else { 0 };
            (guard.encoded_len() <= GUARD_BYTES_MAX + own_key_bytes).then_some(put)
        }
        _ => None,
    }
}

fn require(holds: bool, otherwise: Rejection) -> Result<(), Rejection> {
    if holds { Ok(()) } else { Err(otherwise) }
}

fn check_key(key: &[u8]) -> Result<(), Rejection> {
    require(!key.is_empty(), Rejection::EmptyKey)
}

fn check_range(range: &RangeRequest) -> Result<(), Rejection> {
    check_key(&range.key)?;
    require(SortOrder::try_from(range.sort_order).is_ok(), Rejection::InvalidSort)?;
    require(SortTarget::try_from(range.sort_target).is_ok(), Rejection::InvalidSort)
}

fn check_put(put: &PutRequest) -> Result<(), Rejection> {
    check_key(&put.key)?;
    require(!put.ignore_value || put.value.is_empty(), Rejection::ValueProvided)?;
    require(!put.ignore_lease || put.lease == 0, Rejection::LeaseProvided)
}

/// A nested transaction may have as many operations as its parent left unused.
fn check_txn(txn: &TxnRequest, operations_max: usize) -> Result<(), Rejection> {
    let operations = txn.compare.len().max(txn.success.len()).max(txn.failure.len());
    let unused = operations_max.checked_sub(operations).ok_or(Rejection::TooManyOperations)?;
    txn.compare.iter().try_for_each(|compare| check_key(&compare.key))?;
    txn.success.iter().chain(&txn.failure).try_for_each(|operation| match &operation.request {
        Some(Operation::RequestRange(range)) => check_range(range),
        Some(Operation::RequestPut(put)) => check_put(put),
        Some(Operation::RequestDeleteRange(delete)) => check_key(&delete.key),
        Some(Operation::RequestTxn(inner)) => check_txn(inner, unused),
        None => Err(Rejection::KeyNotFound),
    })
}

/// What one branch of a transaction may write.
#[derive(Default)]
struct Footprint<'a> {
    puts: BTreeSet<&'a [u8]>,
    /// From the start to the end of each deleted span. No two overlap.
    deletes: BTreeMap<Vec<u8>, Vec<u8>>,
}

impl<'a> Footprint<'a> {
    /// Refuses a key that is put twice, or put and deleted. Like etcd, it overlooks a delete that
    /// is open-ended or comes in a later nested transaction, so execution must allow for both.
    fn of(branch: &'a [RequestOp]) -> Result<Self, Rejection> {
        let operations = || branch.iter().filter_map(|operation| operation.request.as_ref());
        let mut all = Self::default();
        for operation in operations() {
            if let Operation::RequestDeleteRange(delete) = operation {
                let end = match &delete.range_end[..] {
                    [] => [&delete.key[..], &[0]].concat(),
                    end => end.to_vec(),
                };
                all.add_delete(delete.key.to_vec(), end);
            }
        }
        for operation in operations() {
            if let Operation::RequestTxn(inner) = operation {
                let (success, failure) = (Self::of(&inner.success)?, Self::of(&inner.failure)?);
                success.puts.union(&failure.puts).try_for_each(|key| all.add_put(key))?;
                for (start, end) in success.deletes.into_iter().chain(failure.deletes) {
                    all.add_delete(start, end);
                }
            }
        }
        for operation in operations() {
            if let Operation::RequestPut(put) = operation {
                all.add_put(&put.key)?;
            }
        }
        Ok(all)
    }

    fn add_delete(&mut self, mut start: Vec<u8>, mut end: Vec<u8>) {
        if start >= end {
            return;
        }
        while let Some((other, _)) =
            self.deletes.range::<Vec<u8>, _>(..&end).next_back().filter(|(_, end)| start < **end)
        {
            let (other, other_end) = self.deletes.remove_entry(&other.clone()).expect("just seen");
            (start, end) = (start.min(other), end.max(other_end));
        }
        self.deletes.insert(start, end);
    }

    fn add_put(&mut self, key: &'a [u8]) -> Result<(), Rejection> {
        let nearest = self.deletes.range::<[u8], _>((Unbounded, Included(key))).next_back();
        let is_deleted = nearest.is_some_and(|(_, end)| key < &end[..]);
        require(!is_deleted && self.puts.insert(key), Rejection::DuplicateKey)
    }
}

#[cfg(test)]
mod tests {
    use etcd_proto::Compare;

    use super::*;

    #[test]
    fn the_largest_put_can_have_a_short_comparison() {
        let guarded = |value_bytes: usize, guard_bytes: usize| {
            let (key, value) = ("k".into(), vec![0; value_bytes].into());
            let put = Operation::RequestPut(PutRequest { key, value, ..Default::default() });
            let compare = vec![Compare { key: vec![1; guard_bytes].into(), ..Default::default() }];
            let success = vec![RequestOp { request: Some(put) }];
            Request::Txn(TxnRequest { compare, success, failure: Vec::new() })
                .validate(|| TxnLimits::ETCD)
        };
        // The key, two tags and two lengths.
        let largest = WRITE_BYTES_MAX - 7;
        assert_eq!(guarded(largest, 100), Ok(()));
        assert_eq!(guarded(largest + 1, 100), Err(Rejection::RequestTooLarge));
        assert_eq!(guarded(largest, GUARD_BYTES_MAX), Err(Rejection::RequestTooLarge));
    }

    #[test]
    fn the_largest_put_can_compare_its_own_long_key() {
        let key = bytes::Bytes::from(vec![1; 2 * GUARD_BYTES_MAX]);
        let value = vec![0; WRITE_BYTES_MAX - key.len() - 7].into();
        let compare = vec![Compare { key: key.clone(), ..Default::default() }];
        let put = Operation::RequestPut(PutRequest { key, value, ..Default::default() });
        let success = vec![RequestOp { request: Some(put) }];
        let txn = Request::Txn(TxnRequest { compare, success, failure: Vec::new() });
        assert_eq!(txn.validate(|| TxnLimits::ETCD), Ok(()));
    }
}
