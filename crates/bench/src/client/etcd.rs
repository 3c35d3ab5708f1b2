//! Turns operations into etcd's requests, and its responses into answers. Whatever can be checked
//! without knowing the history is checked here: the shape of the response and each value's bytes.

use bytes::Bytes;
use etcd_proto::compare::{CompareResult, CompareTarget, TargetUnion};
use etcd_proto::request_op::Request;
use etcd_proto::response_op::Response;
use etcd_proto::{
    Compare, DeleteRangeRequest, DeleteRangeResponse, KeyValue, PutRequest, PutResponse,
    RangeRequest, RangeResponse, RequestOp, ResponseHeader, ResponseOp, TxnRequest, TxnResponse,
};

use super::call::{self, Connection};
use crate::operation::{Answer, Failure, Operation, Outcome, Revision, Version};
use crate::record::{Key, OperationId, RECORDS_PER_PATIENT};

const RANGE: &str = "/etcdserverpb.KV/Range";
const PUT: &str = "/etcdserverpb.KV/Put";
const DELETE_RANGE: &str = "/etcdserverpb.KV/DeleteRange";
const TXN: &str = "/etcdserverpb.KV/Txn";

type Seen = Vec<(Key, Option<Version>)>;

/// Asks for the empty key, which a server that is running rejects at once, quorum or not.
/// HTTP/2 pings would not do: etcd hangs up on clients that send them often.
pub async fn probe(connection: &Connection) -> Result<(), call::Error> {
    match connection.call::<RangeResponse>(RANGE, RangeRequest::default()).await {
        Ok(_) | Err(call::Error::Status(_)) => Ok(()),
        Err(error) => Err(error),
    }
}

pub struct Exchange<'a> {
    pub connection: &'a Connection,
    pub prefix: &'a str,
    pub id: OperationId,
}

impl Exchange<'_> {
    pub async fn perform(&self, operation: Operation) -> Outcome {
        match operation {
            Operation::Get(key) => self.range(self.get_request(key), [key].into_iter()).await,
            Operation::Scan { patient } => {
                self.range(self.scan_request(patient), Key::all_of(patient)).await
            }
            Operation::Put { key, bytes } => self.put(key, bytes).await,
            Operation::Swap { key, expected, bytes } => self.swap(key, expected, bytes).await,
            Operation::Txn { first, count, bytes } => self.txn(first, count, bytes).await,
            Operation::Delete(key) => self.delete(key).await,
        }
    }

    async fn range(&self, request: RangeRequest, keys: impl Iterator<Item = Key>) -> Outcome {
        let response: RangeResponse = self.connection.call(RANGE, request).await?;
        answer(response.header, false, self.verify(keys, &response.kvs, response.count)?)
    }

    async fn put(&self, key: Key, bytes: usize) -> Outcome {
        let response: PutResponse = self.connection.call(PUT, self.put_request(key, bytes)).await?;
        answer(response.header, true, Vec::new())
    }

    async fn swap(&self, key: Key, expected: Revision, bytes: usize) -> Outcome {
        let request = TxnRequest {
            compare: vec![Compare {
                key: key.name(self.prefix),
                target: CompareTarget::Mod.into(),
                result: CompareResult::Equal.into(),
                target_union: Some(TargetUnion::ModRevision(expected)),
                range_end: Bytes::new(),
            }],
            success: vec![step(Request::RequestPut(self.put_request(key, bytes)))],
            failure: vec![step(Request::RequestRange(self.get_request(key)))],
        };
        let response: TxnResponse = self.connection.call(TXN, request).await?;
        if response.succeeded {
            return answer(response.header, true, Vec::new());
        }
        let seen = self.verify_last_step(key, &response)?;
        if seen[0].1.map_or(0, |version| version.written_at) == expected {
            return Err(Failure::Garbled(format!("{key}: a compare that holds was said to fail")));
        }
        answer(response.header, false, seen)
    }

    async fn txn(&self, first: Key, count: u8, bytes: usize) -> Outcome {
        let read = (count < RECORDS_PER_PATIENT).then(|| first.sibling(count));
        let puts = (0..count).map(|steps| self.put_request(first.sibling(steps), bytes));
        let gets = read.map(|key| Request::RequestRange(self.get_request(key)));
        let success = puts.map(Request::RequestPut).chain(gets).map(step).collect();
        let request = TxnRequest { success, ..Default::default() };
        let response: TxnResponse = self.connection.call(TXN, request).await?;
        if !response.succeeded {
            return Err(Failure::Garbled("a transaction with no compare was said to fail".into()));
        }
        let seen = read.map(|key| self.verify_last_step(key, &response)).transpose()?;
        answer(response.header, true, seen.unwrap_or_default())
    }

    async fn delete(&self, key: Key) -> Outcome {
        let request =
            DeleteRangeRequest { key: key.name(self.prefix), prev_kv: true, ..Default::default() };
        let response: DeleteRangeResponse = self.connection.call(DELETE_RANGE, request).await?;
        let seen = self.verify([key].into_iter(), &response.prev_kvs, response.deleted)?;
        answer(response.header, response.deleted > 0, seen)
    }

    fn put_request(&self, key: Key, bytes: usize) -> PutRequest {
        let value = key.value(self.id, bytes);
        PutRequest { key: key.name(self.prefix), value, ..Default::default() }
    }

    fn get_request(&self, key: Key) -> RangeRequest {
        RangeRequest { key: key.name(self.prefix), ..Default::default() }
    }

    /// The usual prefix range: from `patient/<id>/` up to `patient/<id>0`.
    fn scan_request(&self, patient: u64) -> RangeRequest {
        let name = Key { patient, record: 0 }.name(self.prefix);
        let slash = name.len() - 2;
        let range_end = [&name[..slash], b"0"].concat().into();
        RangeRequest { key: name.slice(..=slash), range_end, ..Default::default() }
    }

    fn verify_last_step(&self, key: Key, response: &TxnResponse) -> Result<Seen, Failure> {
        match response.responses.last() {
            Some(ResponseOp { response: Some(Response::ResponseRange(range)) }) => {
                self.verify([key].into_iter(), &range.kvs, range.count)
            }
            _ => Err(Failure::Garbled(format!("{key}: a transaction left out its read"))),
        }
    }

    /// `rows` must be some of `keys`, in order and intact. The other keys were absent.
    fn verify(
        &self,
        keys: impl Iterator<Item = Key>,
        rows: &[KeyValue],
        count: i64,
    ) -> Result<Seen, Failure> {
        if count != rows.len() as i64 {
            return Err(Failure::Garbled(format!(
                "{} records were counted as {count}",
                rows.len()
            )));
        }
        let mut rows = rows.iter().peekable();
        let mut seen = Vec::new();
        for key in keys {
            let row = rows.next_if(|row| row.key == key.name(self.prefix));
            seen.push((key, row.map(|row| version(key, row)).transpose()?));
        }
        match rows.next() {
            None => Ok(seen),
            Some(_) => Err(Failure::Garbled("a record came unasked or out of order".into())),
        }
    }
}

fn version(key: Key, row: &KeyValue) -> Result<Version, Failure> {
    let written_at = row.mod_revision;
    let corrupt =
        || Failure::Garbled(format!("{key}: its value of revision {written_at} is corrupt"));
    Ok(Version { written_at, writer: key.writer_of(&row.value).ok_or_else(corrupt)? })
}

fn answer(header: Option<ResponseHeader>, changed: bool, seen: Seen) -> Outcome {
    let header = header.ok_or_else(|| Failure::Garbled("an answer has no header".into()))?;
    Ok(Answer { shard: header.cluster_id, revision: header.revision, changed, seen })
}

fn step(request: Request) -> RequestOp {
    RequestOp { request: Some(request) }
}
