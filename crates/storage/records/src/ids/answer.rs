//! What is kept of a write's answer: the reply, with a stub in place of each record in it.
//!
//! A stub has the record's stamp and a hash of its key. A repeated answer reads the record from
//! the history. So no key or value is stored twice, or stays readable after its history has gone.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::ops::RangeInclusive;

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

/// Any number of puts and deletes, or some 1,400 stubs.
const KEPT_BYTES_MAX: usize = 20 << 10;
/// More distinct hashes would not fit.
const PLACED_STUBS_MAX: usize = KEPT_BYTES_MAX / 8;
/// An answer of these sizes is compressed. A large transaction's says the same thousands of times.
const DEFLATED_BYTES: RangeInclusive<usize> = 1024..=256 << 10;
/// Opens a compressed answer, as no verdict does.
const DEFLATED: u8 = b'z';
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

/// The puts, by revision and by the hash of the key, so that each revision is scanned once.
type Changes = HashMap<i64, HashMap<[u8; 8], (Bytes, Record)>>;

type Visit<'a> = &'a mut dyn FnMut(&mut KeyValue) -> Result<(), Failure>;

/// None if `reply` says only that this try did nothing, and another may.
pub fn to_keep(id: &RequestId, reply: &Bytes, tx: &Transaction) -> Option<Bytes> {
    let response = match decode_reply(reply.clone())? {
        Ok(response) => response,
        Err(rejection) => return (!rejection.is_lack()).then(|| reply.clone()),
    };
    let mut lookups = 0..PLACED_STUBS_MAX;
    let kept = match id.returns_records {
        false => Some(reply.clone()),
        true if reply.len() > REPLY_BYTES_MAX => None,
        true => rewrite(id, response.clone(), &mut |record| {
            *record = KeyValue {
                key: Bytes::copy_from_slice(&id.hash(&record.key)),
                mod_revision: record.mod_revision,
                create_revision: lookups
                    .next()
                    .and_then(|_| change_of(record, tx))
                    .unwrap_or(0)
                    .into(),
                // A range may have asked for keys only.
                version: (!record.value.is_empty()).into(),
                ..Default::default()
            };
            Ok(())
        })
        .ok(),
    };
    let kept = kept.map(deflate);
    Some(kept.filter(|it| it.len() <= KEPT_BYTES_MAX).unwrap_or_else(|| summary(id, response)))
}

/// The first reply again, or else what can still be said of it.
pub fn repeat(
    id: &RequestId,
    kept: Bytes,
    response_bytes: usize,
    tx: &Transaction,
) -> Result<Bytes, Failure> {
    let kept = inflate(kept)?;
    let response = match decode_reply(kept.clone()).ok_or_else(inconsistent)? {
        Ok(response) if id.returns_records => response,
        _ => return Ok(kept),
    };
    let mut budget = Budget { keys: usize::MAX, response_bytes };
    let counters = Counters::load(tx)?;
    let uncounted = &Default::default();
    let mut reading = Reading { view: tx, counters, uncounted, budget: &mut budget, sort_bytes: 0 };
    let mut changes = Changes::new();
    let restored = rewrite(id, response.clone(), &mut |stub| {
        let (key, record) =
            find(id, stub, counters, &mut changes, tx)?.ok_or(Rejection::Compacted)?;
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

fn deflate(answer: Bytes) -> Bytes {
    if !DEFLATED_BYTES.contains(&answer.len()) {
        return answer;
    }
    [&[DEFLATED][..], &miniz_oxide::deflate::compress_to_vec(&answer, 1)].concat().into()
}

fn inflate(kept: Bytes) -> Result<Bytes, store::Error> {
    let Some(deflated) = kept.strip_prefix(&[DEFLATED]) else { return Ok(kept) };
    let answer =
        miniz_oxide::inflate::decompress_to_vec_with_limit(deflated, *DEFLATED_BYTES.end());
    answer.map(Bytes::from).map_err(|_| inconsistent())
}

/// Its place among its revision's changes. That only spares [`find`] a scan, so a lookup may fail.
fn change_of(record: &KeyValue, tx: &Transaction) -> Option<u32> {
    let latest = Latest::load(tx, &record.key).ok()??;
    Some(latest.version_at(tx, record.mod_revision).ok()??.0.change)
}

/// None unless a range or a watch at some revision would still return it.
fn find(
    id: &RequestId,
    stub: &KeyValue,
    counters: Counters,
    changes: &mut Changes,
    tx: &Transaction,
) -> Result<Option<(Bytes, Record)>, Failure> {
    let Some((key, record)) = find_put(id, stub, changes, tx)? else { return Ok(None) };
    let (latest, revision) = (Latest::load(tx, &key)?.unwrap_or_default(), stub.mod_revision);
    let last = latest.version_at(tx, revision.max(counters.compacted))?;
    // Its own revision may have deleted it again.
    let is_shown = |(stamp, _): (Stamp, _)| {
        stamp == record.stamp || stamp.revision == revision && revision > counters.compacted
    };
    Ok(last.is_some_and(is_shown).then_some((key, record)))
}

fn find_put(
    id: &RequestId,
    stub: &KeyValue,
    changes: &mut Changes,
    tx: &Transaction,
) -> Result<Option<(Bytes, Record)>, Failure> {
    let revision = stub.mod_revision;
    let stamp = Stamp { revision, change: stub.create_revision as u32 };
    if let Some(Version { key, facts: Some(facts), .. }) = Version::load(tx, stamp)?
        && stub.key[..] == id.hash(&key)
    {
        return Ok(Some((key, Record { stamp, facts })));
    }
    if let Entry::Vacant(place) = changes.entry(revision) {
        let by_hash = place.insert(HashMap::new());
        for found in Version::scan(tx, Stamp { revision, change: 0 }) {
            let (stamp, _, Version { key, facts, .. }) = found?;
            if stamp.revision != revision {
                break;
            }
            if let Some(facts) = facts {
                by_hash.insert(id.hash(&key), (key, Record { stamp, facts }));
            }
        }
    }
    Ok(changes[&revision].get(&stub.key[..]).cloned())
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
