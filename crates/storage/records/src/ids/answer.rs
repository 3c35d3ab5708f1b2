//! What is kept of a write's answer: the reply, with a stub in place of each record in it.
//!
//! A stub has the record's revision and a hash of its key. A repeated answer reads the record from
//! the history. So no key or value is stored twice, or stays readable after its history has gone.

use bytes::Bytes;
use etcd_proto::response_op::Response;
use etcd_proto::{DeleteRangeResponse, KeyValue, PutResponse, ResponseHeader, TxnResponse};
use prost::Message;
use store::Transaction;

use super::id::{Kind, RequestId};
use crate::range::{Budget, Reading};
use crate::rejection::{accept, decode_reply, reject};
use crate::response::key_value;
use crate::rows::{Counters, Latest, Record, Stamp, Version, inconsistent};
use crate::{Failure, Rejection};

/// Some 1,400 puts, or 800 stubs.
const KEPT_BYTES_MAX: usize = 16 << 10;
/// A longer reply is not searched for its records.
const REPLY_BYTES_MAX: usize = 4 << 20;

/// How a transaction's response begins.
#[derive(Message)]
struct TxnOpening {
    #[prost(bool, tag = "2")]
    succeeded: bool,
}

/// How every response begins.
#[derive(Message)]
#[prost(skip_debug)]
struct Opening {
    #[prost(message, optional, tag = "1")]
    header: Option<ResponseHeader>,
}

type Visit<'a> = &'a mut dyn FnMut(&mut KeyValue) -> Result<(), Failure>;

/// None if `reply` says only that this try did nothing, and another may.
pub fn to_keep(id: &RequestId, reply: &Bytes) -> Option<Bytes> {
    let response = match decode_reply(reply.clone())? {
        Ok(response) => response,
        Err(rejection) => return (!rejection.is_lack()).then(|| reply.clone()),
    };
    let kept = match id.returns_records {
        false => Some(reply.clone()),
        true if reply.len() > REPLY_BYTES_MAX => None,
        true => rewrite(id, response.clone(), &mut |record| {
            *record = KeyValue {
                key: Bytes::copy_from_slice(&id.hash(&record.key)),
                mod_revision: record.mod_revision,
                // A range may have asked for keys only.
                version: (!record.value.is_empty()).into(),
                ..Default::default()
            };
            Ok(())
        })
        .ok(),
    };
    Some(kept.filter(|it| it.len() <= KEPT_BYTES_MAX).unwrap_or_else(|| summary(id, response)))
}

/// The first reply again, or else what can still be said of it.
pub fn repeat(
    id: &RequestId,
    kept: Bytes,
    response_bytes: usize,
    tx: &Transaction,
) -> Result<Bytes, Failure> {
    let response = match decode_reply(kept.clone()).ok_or_else(inconsistent)? {
        Ok(response) if id.returns_records => response,
        _ => return Ok(kept),
    };
    let mut budget = Budget { keys: usize::MAX, response_bytes };
    let counters = Counters::load(tx)?;
    let mut reading = Reading { view: tx, counters, budget: &mut budget, sort_bytes: 0 };
    let restored = rewrite(id, response.clone(), &mut |stub| {
        let (key, record) = find(id, stub, counters, tx)?.ok_or(Rejection::Compacted)?;
        *stub = match stub.version {
            0 => key_value(key, &record, Bytes::new()),
            _ => reading.fetch(key, &record)?,
        };
        Ok(())
    });
    match restored {
        Err(Failure::Rejected(rejection)) if rejection != Rejection::ResponseTooLarge => {
            Ok(summary(id, response))
        }
        restored => restored,
    }
}

/// None unless a range at some revision would still return it.
fn find(
    id: &RequestId,
    stub: &KeyValue,
    counters: Counters,
    tx: &Transaction,
) -> Result<Option<(Bytes, Record)>, Failure> {
    let revision = stub.mod_revision;
    for found in Version::scan(tx, Stamp { revision, change: 0 }) {
        let (stamp, _, Version { key, .. }) = found?;
        if stamp.revision != revision {
            break;
        }
        if id.hash(&key) == *stub.key {
            let latest = Latest::load(tx, &key)?.unwrap_or_default();
            let record = latest.record_at(tx, revision.max(counters.compacted))?;
            return Ok(record.filter(|it| it.stamp == stamp).map(|record| (key, record)));
        }
    }
    Ok(None)
}

fn summary(id: &RequestId, response: Bytes) -> Bytes {
    let header = Opening::decode(response.clone()).ok().and_then(|it| it.header);
    let succeeded =
        id.kind != Kind::Txn || TxnOpening::decode(response).is_ok_and(|it| it.succeeded);
    reject(Rejection::AnswerGone { revision: header.map_or(0, |it| it.revision), succeeded })
}

/// The reply that `response` makes once `visit` has had each of its records.
fn rewrite(id: &RequestId, response: Bytes, visit: Visit) -> Result<Bytes, Failure> {
    let mut response = match id.kind {
        Kind::Put => PutResponse::decode(response).map(Response::ResponsePut),
        Kind::DeleteRange => {
            DeleteRangeResponse::decode(response).map(Response::ResponseDeleteRange)
        }
        Kind::Txn | Kind::Other => TxnResponse::decode(response).map(Response::ResponseTxn),
    }
    .map_err(|_| Rejection::Malformed)?;
    visit_records(&mut response, visit)?;
    Ok(match response {
        Response::ResponseRange(range) => accept(&range),
        Response::ResponsePut(put) => accept(&put),
        Response::ResponseDeleteRange(delete) => accept(&delete),
        Response::ResponseTxn(txn) => accept(&txn),
    })
}

fn visit_records(response: &mut Response, visit: Visit) -> Result<(), Failure> {
    match response {
        Response::ResponseRange(range) => range.kvs.iter_mut().try_for_each(visit),
        Response::ResponsePut(put) => put.prev_kv.iter_mut().try_for_each(visit),
        Response::ResponseDeleteRange(delete) => delete.prev_kvs.iter_mut().try_for_each(visit),
        Response::ResponseTxn(txn) => (txn.responses.iter_mut().flat_map(|it| &mut it.response))
            .try_for_each(|inner| visit_records(inner, visit)),
    }
}
