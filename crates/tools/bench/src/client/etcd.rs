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
use prost::Message;
use uuid::Uuid;

use super::call::{self, Connection};
use crate::operation::{Answer, Failure, Operation, Outcome, Revision, Version};
use crate::record::{Key, OperationId, RECORDS_PER_PATIENT};

const RANGE: &str = "/etcdserverpb.KV/Range";
const PUT: &str = "/etcdserverpb.KV/Put";
const DELETE_RANGE: &str = "/etcdserverpb.KV/DeleteRange";
const TXN: &str = "/etcdserverpb.KV/Txn";

#[derive(Default)]
struct Seen {
    records: Vec<(Key, Option<Version>)>,
    bytes: usize,
}

/// Asks for the empty key, which a server that is running rejects at once, quorum or not.
/// HTTP/2 pings would not do: etcd hangs up on clients that send them often.
pub async fn probe(connection: &Connection) -> Result<(), call::Error> {
    match connection.call::<RangeResponse>(RANGE, None, RangeRequest::default()).await {
        Ok(_) | Err(call::Error::Status(_)) => Ok(()),
        Err(error) => Err(error),
    }
}

/// Whether the server is level with its cluster in this patient's shard, which a read shows.
pub async fn is_level(connection: &Connection, prefix: &str, patient: u64) -> bool {
    let (key, range_end) = patient_range(patient, prefix);
    let request = RangeRequest { key, range_end, count_only: true, ..Default::default() };
    connection.without_retries().call::<RangeResponse>(RANGE, None, request).await.is_ok()
}

/// Serializable, since no other range may span shards.
pub async fn count(
    connection: &Connection,
    prefix: &str,
    from: u64,
    to: Option<u64>,
) -> Result<u64, call::Error> {
    let end = to.map_or("g".to_owned(), |to| format!("{to:016x}"));
    let (key, range_end) = (format!("{prefix}{from:016x}").into(), format!("{prefix}{end}").into());
    let request =
        RangeRequest { key, range_end, count_only: true, serializable: true, ..Default::default() };
    Ok(connection.without_retries().call::<RangeResponse>(RANGE, None, request).await?.count as u64)
}

pub struct Exchange<'a> {
    pub connection: &'a Connection,
    pub prefix: &'a str,
    pub id: OperationId,
    pub sends_ids: bool,
}

impl Exchange<'_> {
    pub async fn perform(&self, operation: Operation) -> Outcome {
        match operation {
            Operation::Get(key) => self.range(self.get_request(key), [key].into_iter()).await,
            Operation::Patient { patient } => {
                let (key, range_end) = patient_range(patient, self.prefix);
                let request = RangeRequest { key, range_end, ..Default::default() };
                self.range(request, Key::all_of(patient)).await
            }
            Operation::Scan { from, to, limit } => self.scan(from, to, limit).await,
            Operation::Put { key, bytes } => self.put(key, bytes).await,
            Operation::Swap { key, expected, bytes } => self.swap(key, expected, bytes).await,
            Operation::Txn { first, count, bytes } => self.txn(first, count, bytes).await,
            Operation::Replace { first, bytes } => self.replace(first, bytes).await,
            Operation::Delete(key) => self.delete(key).await,
        }
    }

    async fn range(&self, request: RangeRequest, keys: impl Iterator<Item = Key>) -> Outcome {
        let response: RangeResponse = self.connection.call(RANGE, None, request).await?;
        answer(response.header, false, self.verify(keys, &response.kvs, response.count)?)
    }

    async fn scan(&self, from: u64, to: u64, limit: u32) -> Outcome {
        let [key, range_end] = [from, to].map(|it| format!("{}{it:016x}", self.prefix).into());
        let request = RangeRequest { key, range_end, limit: limit.into(), ..Default::default() };
        let RangeResponse { header, kvs, more, count } =
            self.connection.call(RANGE, None, request).await?;
        if kvs.len() as i64 != count.min(limit.into()) || more != (count > limit.into()) {
            return Err(Failure::Garbled(format!("a scan of {count} records gave {}", kvs.len())));
        }
        let mut earliest = (from, 0);
        let mut records = Vec::with_capacity(kvs.len());
        for row in &kvs {
            let key = Key::named(&row.key, self.prefix)
                .filter(|key| (earliest..(to, 0)).contains(&key.place()))
                .ok_or_else(unasked)?;
            earliest = (key.place().0, key.record + 1);
            records.push((key, Some(version(key, row)?)));
        }
        answer(header, false, Seen { records, bytes: value_bytes(&kvs) })
    }

    async fn put(&self, key: Key, bytes: usize) -> Outcome {
        let response: PutResponse = self.write(PUT, self.put_request(key, bytes)).await?;
        answer(response.header, true, Seen::default())
    }

    async fn swap(&self, key: Key, expected: Revision, bytes: usize) -> Outcome {
        let request = TxnRequest {
            compare: vec![Compare {
                key: key.name(self.prefix),
                target: CompareTarget::Mod.into(),
                result: CompareResult::Equal.into(),
                target_union: Some(TargetUnion::ModRevision(expected)),
                ..Default::default()
            }],
            success: vec![step(Request::RequestPut(self.put_request(key, bytes)))],
            failure: vec![step(Request::RequestRange(self.get_request(key)))],
        };
        let response: TxnResponse = self.write(TXN, request).await?;
        if response.succeeded {
            return answer(response.header, true, Seen::default());
        }
        let seen = self.verify_last_step(key, &response)?;
        if seen.records[0].1.map_or(0, |version| version.written_at) == expected {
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
        let response: TxnResponse = self.write(TXN, request).await?;
        if !response.succeeded {
            return Err(Failure::Garbled("a transaction with no compare was said to fail".into()));
        }
        let seen = read.map(|key| self.verify_last_step(key, &response)).transpose()?;
        answer(response.header, true, seen.unwrap_or_default())
    }

    /// Counts the range first, which checks the delete without making it return values.
    async fn replace(&self, first: Key, bytes: usize) -> Outcome {
        let key = first.sibling(2).name(self.prefix);
        let range_end = Bytes::from([&first.sibling(3).name(self.prefix)[..], b"\0"].concat());
        let count = RangeRequest {
            key: key.clone(),
            range_end: range_end.clone(),
            count_only: true,
            ..Default::default()
        };
        let steps = [
            Request::RequestRange(count),
            Request::RequestDeleteRange(DeleteRangeRequest { key, range_end, prev_kv: false }),
            Request::RequestPut(self.put_request(first, bytes)),
            Request::RequestPut(self.put_request(first.sibling(1), bytes)),
        ];
        let request = TxnRequest { success: steps.map(step).into(), ..Default::default() };
        let response: TxnResponse = self.write(TXN, request).await?;
        let mut steps = response.responses.iter().filter_map(|step| step.response.as_ref());
        match (steps.next(), steps.next()) {
            (Some(Response::ResponseRange(range)), Some(Response::ResponseDeleteRange(delete)))
                if response.succeeded && range.count == delete.deleted && range.count <= 2 =>
            {
                answer(response.header, true, Seen::default())
            }
            _ => Err(Failure::Garbled(format!("{first}: a range delete was miscounted"))),
        }
    }

    async fn delete(&self, key: Key) -> Outcome {
        let request =
            DeleteRangeRequest { key: key.name(self.prefix), prev_kv: true, ..Default::default() };
        let response: DeleteRangeResponse = self.write(DELETE_RANGE, request).await?;
        let seen = self.verify([key].into_iter(), &response.prev_kvs, response.deleted)?;
        answer(response.header, response.deleted > 0, seen)
    }

    async fn write<Response: Message + Default>(
        &self,
        method: &'static str,
        request: impl Message,
    ) -> Result<Response, call::Error> {
        self.connection.call(method, self.sends_ids.then(Uuid::now_v7), request).await
    }

    fn put_request(&self, key: Key, bytes: usize) -> PutRequest {
        let value = key.value(self.id, bytes);
        PutRequest { key: key.name(self.prefix), value, ..Default::default() }
    }

    fn get_request(&self, key: Key) -> RangeRequest {
        RangeRequest { key: key.name(self.prefix), ..Default::default() }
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
        let bytes = value_bytes(rows);
        let mut rows = rows.iter().peekable();
        let mut records = Vec::new();
        for key in keys {
            let row = rows.next_if(|row| row.key == key.name(self.prefix));
            records.push((key, row.map(|row| version(key, row)).transpose()?));
        }
        if rows.next().is_none() { Ok(Seen { records, bytes }) } else { Err(unasked()) }
    }
}

/// The usual prefix range: from `patient/<id>/` up to `patient/<id>0`.
pub fn patient_range(patient: u64, prefix: &str) -> (Bytes, Bytes) {
    let name = Key { patient, record: 0 }.name(prefix);
    let slash = name.len() - 2;
    (name.slice(..=slash), [&name[..slash], b"0"].concat().into())
}

fn value_bytes(rows: &[KeyValue]) -> usize {
    rows.iter().map(|row| row.value.len()).sum()
}

pub fn unasked() -> Failure {
    Failure::Garbled("a record came unasked or out of order".into())
}

pub fn version(key: Key, row: &KeyValue) -> Result<Version, Failure> {
    let written_at = row.mod_revision;
    let corrupt =
        || Failure::Garbled(format!("{key}: its value of revision {written_at} is corrupt"));
    Ok(Version { written_at, writer: key.writer_of(&row.value).ok_or_else(corrupt)? })
}

fn answer(header: Option<ResponseHeader>, changed: bool, seen: Seen) -> Outcome {
    let header = header.ok_or_else(|| Failure::Garbled("an answer has no header".into()))?;
    Ok(Answer {
        shard: header.cluster_id,
        revision: header.revision,
        changed,
        seen: seen.records,
        seen_bytes: seen.bytes,
    })
}

fn step(request: Request) -> RequestOp {
    RequestOp { request: Some(request) }
}
