//! A tiny in-memory store behind etcd's API, which can be told to misbehave.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use etcd_proto::compare::TargetUnion;
use etcd_proto::kv_server::Kv;
use etcd_proto::*;
use tonic::{Request, Response, Status};

const ABSENT: Option<TargetUnion> = Some(TargetUnion::ModRevision(0));

#[derive(Clone, Copy, PartialEq)]
pub enum Bug {
    /// Reads of a key get the value before its newest.
    StaleRead,
    CorruptByte,
    /// Every tenth Put is acknowledged and dropped.
    LostWrite,
    /// A compare holds against any revision that the key once had.
    StaleCompare,
    /// Every tenth Put is applied and then said to be refused.
    FalseRefusal,
}

#[derive(Clone, Default)]
pub struct Store {
    pub state: Arc<Mutex<State>>,
    /// Requests wait while a test holds this for writing.
    pub gate: Arc<tokio::sync::RwLock<()>>,
}

#[derive(Default)]
pub struct State {
    pub bug: Option<Bug>,
    pub rows: BTreeMap<Bytes, KeyValue>,
    pub puts: u64,
    replaced: BTreeMap<Bytes, KeyValue>,
    revision: i64,
}

impl State {
    fn header(&self) -> Option<ResponseHeader> {
        Some(ResponseHeader { revision: self.revision, ..Default::default() })
    }

    fn strikes(&self, bug: Bug) -> bool {
        self.bug == Some(bug) && self.puts.is_multiple_of(10)
    }

    fn write(&mut self, PutRequest { key, value, .. }: PutRequest) {
        let mod_revision = self.revision;
        let row = KeyValue { key: key.clone(), value, mod_revision, ..Default::default() };
        self.replaced.extend(self.rows.insert(key.clone(), row).map(|old| (key, old)));
    }

    fn read(&self, RangeRequest { key, range_end, .. }: RangeRequest) -> RangeResponse {
        let rows = if self.bug == Some(Bug::StaleRead) { &self.replaced } else { &self.rows };
        let wanted = |found: &Bytes| *found == key || *found < range_end;
        let rows = rows.range(key.clone()..).map(|(_, row)| row);
        let mut kvs: Vec<_> = rows.take_while(|row| wanted(&row.key)).cloned().collect();
        if let (Some(Bug::CorruptByte), Some(row)) = (self.bug, kvs.last_mut()) {
            let mut value = row.value.to_vec();
            value[row.value.len() / 2] ^= 1;
            row.value = value.into();
        }
        RangeResponse { header: self.header(), count: kvs.len() as i64, kvs, more: false }
    }

    fn holds(&self, compare: &Compare) -> bool {
        let revision = self.rows.get(&compare.key).map_or(0, |row| row.mod_revision);
        compare.target_union == Some(TargetUnion::ModRevision(revision))
            || (self.bug == Some(Bug::StaleCompare) && compare.target_union != ABSENT)
    }
}

impl Store {
    async fn enter(&self) -> std::sync::MutexGuard<'_, State> {
        let _open = self.gate.read().await;
        self.state.lock().unwrap()
    }
}

type Reply<T> = Result<Response<T>, Status>;

#[tonic::async_trait]
impl Kv for Store {
    async fn range(&self, request: Request<RangeRequest>) -> Reply<RangeResponse> {
        Ok(self.enter().await.read(request.into_inner()).into())
    }

    async fn put(&self, request: Request<PutRequest>) -> Reply<PutResponse> {
        let mut state = self.enter().await;
        state.puts += 1;
        state.revision += 1;
        if !state.strikes(Bug::LostWrite) {
            state.write(request.into_inner());
        }
        if state.strikes(Bug::FalseRefusal) {
            return Err(Status::unavailable("etcdserver: no leader"));
        }
        Ok(PutResponse { header: state.header(), prev_kv: None }.into())
    }

    async fn delete_range(
        &self,
        request: Request<DeleteRangeRequest>,
    ) -> Reply<DeleteRangeResponse> {
        let mut state = self.enter().await;
        let prev_kvs = Vec::from_iter(state.rows.remove(&request.get_ref().key));
        let deleted = prev_kvs.len() as i64;
        state.revision += deleted;
        Ok(DeleteRangeResponse { header: state.header(), deleted, prev_kvs }.into())
    }

    async fn txn(&self, request: Request<TxnRequest>) -> Reply<TxnResponse> {
        let TxnRequest { compare, success, failure } = request.into_inner();
        let mut state = self.enter().await;
        let succeeded = compare.iter().all(|compare| state.holds(compare));
        state.revision += i64::from(succeeded);
        let steps = if succeeded { success } else { failure };
        let responses = steps.into_iter().map(|step| match step.request {
            Some(request_op::Request::RequestPut(put)) => {
                state.write(put);
                response_op::Response::ResponsePut(PutResponse::default())
            }
            Some(request_op::Request::RequestRange(range)) => {
                response_op::Response::ResponseRange(state.read(range))
            }
            _ => unreachable!("the benchmark's transactions only put and read"),
        });
        let responses = responses.map(|response| ResponseOp { response: Some(response) }).collect();
        Ok(TxnResponse { header: state.header(), succeeded, responses }.into())
    }

    async fn compact(&self, _: Request<CompactionRequest>) -> Reply<CompactionResponse> {
        Err(Status::unimplemented("the benchmark never compacts"))
    }
}
