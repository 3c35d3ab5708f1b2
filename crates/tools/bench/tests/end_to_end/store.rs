//! A tiny in-memory store behind etcd's API, which can be told to misbehave.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use etcd_proto::compare::TargetUnion;
use etcd_proto::kv_server::Kv;
use etcd_proto::watch_server::Watch;
use etcd_proto::*;
use futures_util::FutureExt;
use futures_util::StreamExt;
use futures_util::stream::{BoxStream, poll_fn};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tonic::{Request, Response, Status, Streaming};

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
    /// A range with a limit leaves out its first patient.
    ShortScan,
    /// A range delete is counted, and not done.
    IdleRangeDelete,
    /// Watchers do not hear of every tenth Put.
    LostEvent,
    /// Watchers hear nothing and reads are refused, as at a keeper that is cut off.
    CutOff,
}

#[derive(Clone, Default)]
pub struct Store {
    pub state: Arc<Mutex<State>>,
    /// Requests and events wait while a test holds this for writing.
    pub gate: Arc<tokio::sync::RwLock<()>>,
}

#[derive(Default)]
pub struct State {
    pub bug: Option<Bug>,
    pub rows: BTreeMap<Bytes, KeyValue>,
    pub puts: u64,
    replaced: BTreeMap<Bytes, KeyValue>,
    revision: i64,
    watches: Vec<(Range<Bytes>, UnboundedSender<WatchResponse>)>,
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
        for (_, watcher) in self.watches.iter().filter(|(range, _)| range.contains(&key)) {
            if !self.strikes(Bug::LostEvent) && self.bug != Some(Bug::CutOff) {
                let events = vec![Event { kv: Some(row.clone()), ..Default::default() }];
                let _ = watcher.send(WatchResponse { events, ..Default::default() });
            }
        }
        self.replaced.extend(self.rows.insert(key.clone(), row).map(|old| (key, old)));
    }

    fn read(&self, RangeRequest { key, range_end, limit, .. }: RangeRequest) -> RangeResponse {
        let rows = if self.bug == Some(Bug::StaleRead) { &self.replaced } else { &self.rows };
        let wanted = |found: &Bytes| *found == key || *found < range_end;
        let rows = rows.range(key.clone()..).map(|(_, row)| row);
        let mut kvs: Vec<_> = rows.take_while(|row| wanted(&row.key)).cloned().collect();
        if let (Some(Bug::CorruptByte), Some(row)) = (self.bug, kvs.last_mut()) {
            let mut value = row.value.to_vec();
            value[row.value.len() / 2] ^= 1;
            row.value = value.into();
        }
        if self.bug == Some(Bug::ShortScan) && limit > 0 {
            kvs.drain(..kvs.len().min(10));
        }
        let count = kvs.len() as i64;
        kvs.truncate(if limit > 0 { limit } else { count } as usize);
        RangeResponse { header: self.header(), more: count > kvs.len() as i64, count, kvs }
    }

    fn delete(&mut self, DeleteRangeRequest { key, range_end, .. }: DeleteRangeRequest) -> i64 {
        let found = self.read(RangeRequest { key, range_end, ..Default::default() });
        if self.bug != Some(Bug::IdleRangeDelete) {
            found.kvs.iter().for_each(|row| drop(self.rows.remove(&row.key)));
        }
        found.count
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
    type RangeStreamStream = tonic::codegen::BoxStream<etcd_proto::RangeStreamResponse>;

    async fn range_stream(&self, _: Request<RangeRequest>) -> Reply<Self::RangeStreamStream> {
        Err(Status::unimplemented("the benchmark does not stream"))
    }

    async fn range(&self, request: Request<RangeRequest>) -> Reply<RangeResponse> {
        let state = self.enter().await;
        if state.bug == Some(Bug::CutOff) {
            return Err(Status::unavailable("etcdserver: no leader"));
        }
        Ok(state.read(request.into_inner()).into())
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
            Some(request_op::Request::RequestDeleteRange(range)) => {
                let deleted = state.delete(range);
                response_op::Response::ResponseDeleteRange(DeleteRangeResponse {
                    deleted,
                    ..Default::default()
                })
            }
            _ => unreachable!("the benchmark's transactions do not nest"),
        });
        let responses = responses.map(|response| ResponseOp { response: Some(response) }).collect();
        Ok(TxnResponse { header: state.header(), succeeded, responses }.into())
    }

    async fn compact(&self, _: Request<CompactionRequest>) -> Reply<CompactionResponse> {
        Err(Status::unimplemented("the benchmark never compacts"))
    }
}

#[tonic::async_trait]
impl Watch for Store {
    type WatchStream = BoxStream<'static, Result<WatchResponse, Status>>;

    async fn watch(&self, request: Request<Streaming<WatchRequest>>) -> Reply<Self::WatchStream> {
        let first = request.into_inner().message().await?.and_then(|it| it.request_union);
        let Some(watch_request::RequestUnion::CreateRequest(create)) = first else {
            unreachable!("the benchmark only creates watches");
        };
        let (watcher, mut responses) = unbounded_channel();
        watcher.send(WatchResponse { created: true, ..Default::default() }).unwrap();
        self.enter().await.watches.push((create.key..create.range_end, watcher));
        let gate = self.gate.clone();
        let pass = move |response| gate.clone().read_owned().map(|_| Ok(response));
        Ok(poll_fn(move |context| responses.poll_recv(context)).then(pass).boxed().into())
    }
}
