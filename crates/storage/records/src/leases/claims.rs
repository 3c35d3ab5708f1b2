//! All calls for one lock or election under one lease share a key. Its [`Claims`] say which of them
//! still count on it, so that the last to leave deletes it, and none does while another may hold it.
//!
//! A call enters with a transaction that puts the key, and leaves with one that deletes it. The tries of
//! a call share its entry, so one that takes the lead claims the key again, with a nested put. The first
//! comparison of each of its steps has a `claimant`. A key without claims goes by the comparisons, as in 0.2.0.

use etcd_proto::compare::TargetUnion;
use etcd_proto::request_op::Request::{RequestDeleteRange, RequestPut, RequestTxn};
use etcd_proto::{Compare, TxnRequest};
use serde::{Deserialize, Serialize};
use store::{Error, Transaction};

use super::rows;
use crate::Failure;
use crate::response::TxnResponse;
use crate::rows::Latest;
use crate::write::Writing;

/// A call that has won never leaves, so a key that is locked over and over gathers claims.
const CALLS_MAX: usize = 256;

#[derive(Serialize, Deserialize)]
pub struct Claims {
    /// Of the key's last put. After any later one, these claims count for nothing.
    revision: i64,
    /// The revision of each entry, and each claimant that has taken the lead.
    /// `None` if somebody counts on the key who will not say when it leaves.
    calls: Option<Vec<i64>>,
}

/// A record, as far as its claims go.
struct Claimed {
    lease: i64,
    claims: Option<Claims>,
}

impl Writing<'_> {
    /// The claimant comes back as the header's member, so a repeated answer shows which try it was for.
    pub fn txn(&mut self, txn: &TxnRequest) -> Result<TxnResponse, Failure> {
        let Some(claim) = txn.compare.first().filter(|it| it.claimant != 0) else {
            let response = self.plain_txn(txn)?;
            if !response.succeeded {
                keep_found_keys(self.tx, txn)?;
            }
            return Ok(response);
        };
        let mut response = match txn.success.first().and_then(|it| it.request.as_ref()) {
            Some(RequestPut(put)) => self.enter(txn, &put.key, put.lease),
            Some(RequestDeleteRange(delete)) => self.leave(txn, &delete.key, claim),
            Some(RequestTxn(nested)) => self.take(txn, nested, claim),
            _ => self.plain_txn(txn),
        }?;
        response.header.get_or_insert_default().member_id = claim.claimant;
        Ok(response)
    }

    fn enter(&mut self, txn: &TxnRequest, key: &[u8], lease: i64) -> Result<TxnResponse, Failure> {
        let earlier = match Claimed::load(self.tx, key)? {
            Some(found) => found.claims.and_then(|it| it.calls),
            None => Some(Vec::new()),
        };
        let response = self.plain_txn(txn)?;
        if response.succeeded {
            let revision = self.counters.revision;
            let calls = with_claim(earlier, revision);
            rows::save_claims(self.tx, lease, key, &Claims { revision, calls })?;
        }
        Ok(response)
    }

    fn take(
        &mut self,
        txn: &TxnRequest,
        nested: &TxnRequest,
        claim: &Compare,
    ) -> Result<TxnResponse, Failure> {
        let response = self.plain_txn(txn)?;
        if let Some(RequestPut(put)) = nested.success.first().and_then(|it| it.request.as_ref())
            && response.succeeded
            && let Some(Claimed { lease, claims: Some(claims) }) = Claimed::load(self.tx, &put.key)?
        {
            let calls = with_claim(claims.calls, claim.claimant.cast_signed());
            rows::save_claims(self.tx, lease, &put.key, &Claims { calls, ..claims })?;
        }
        Ok(response)
    }

    /// `claim` has the revision of the call's entry.
    fn leave(
        &mut self,
        txn: &TxnRequest,
        key: &[u8],
        claim: &Compare,
    ) -> Result<TxnResponse, Failure> {
        let Some(Claimed { lease, claims: Some(mut claims) }) = Claimed::load(self.tx, key)? else {
            return self.plain_txn(txn);
        };
        if let Some(calls) = &mut claims.calls {
            calls.retain(|&it| claim.target_union != Some(TargetUnion::ModRevision(it)));
            calls.retain(|&it| it != claim.claimant.cast_signed());
        }
        rows::save_claims(self.tx, lease, key, &claims)?;
        let succeeded = claims.calls.is_some_and(|it| it.is_empty());
        let success = if succeeded { txn.success.clone() } else { txn.failure.clone() };
        let branch = TxnRequest { success, ..TxnRequest::default() };
        Ok(TxnResponse { succeeded, ..self.plain_txn(&branch)? })
    }
}

impl Claimed {
    fn load(tx: &Transaction, key: &[u8]) -> Result<Option<Self>, Error> {
        let Some(record) = Latest::load(tx, key)?.and_then(|it| it.record()) else {
            return Ok(None);
        };
        let (lease, revision) = (record.facts.lease, record.stamp.revision);
        let claims = rows::claims(tx, lease, key)?.filter(|it| it.revision == revision);
        Ok(Some(Self { lease, claims }))
    }
}

fn with_claim(calls: Option<Vec<i64>>, claim: i64) -> Option<Vec<i64>> {
    calls.filter(|it| it.len() < CALLS_MAX).map(|it| [it, vec![claim]].concat())
}

/// For a transaction whose comparisons failed. Libraries that make their own locks, such as Go's
/// `concurrency`, put their key unless it is there, and otherwise take that one for theirs.
fn keep_found_keys(tx: &mut Transaction, txn: &TxnRequest) -> Result<(), Error> {
    for operation in txn.success.iter().flat_map(|it| &it.request) {
        if let RequestPut(put) = operation
            && put.lease != 0
            && let Some(Claimed { lease, claims: Some(claims) }) = Claimed::load(tx, &put.key)?
            && lease == put.lease
            && claims.calls.is_some()
        {
            rows::save_claims(tx, lease, &put.key, &Claims { calls: None, ..claims })?;
        }
    }
    Ok(())
}
