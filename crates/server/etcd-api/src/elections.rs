//! etcd's Lock and Election services, for libraries that leave those to the server.
//!
//! Each candidate puts a key under the election's name and its own lease, and the oldest key leads. A
//! lock is an election without values. Go's `concurrency` uses the same keys, so the two can be mixed.
//! Every step is an ordinary request of the client, with its rights.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use etcd_proto::compare::{CompareTarget, TargetUnion};
use etcd_proto::range_request::{SortOrder, SortTarget};
use etcd_proto::request_op::Request::{self, RequestDeleteRange, RequestPut, RequestRange};
use etcd_proto::response_op::Response::ResponseRange;
use etcd_proto::*;
use h2::RecvStream;
use prost::Message;
use tonic::Status;

use crate::answer::Answer;
use crate::connection::Connection;
use crate::errors;
use crate::grpc::{self, Outgoing, Responder, decode};
use crate::metadata::Metadata;
use crate::watch::Source;

/// For a candidate that names no lease, as in etcd.
const DEFAULT_TTL: i64 = 60;
/// A keeper that is cut off hears no news, so it asks again this often.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
pub enum ElectionMethod {
    Lock,
    Unlock,
    Campaign,
    Proclaim,
    Leader,
    Resign,
}

/// One call.
#[derive(Clone)]
pub struct Election {
    connection: Arc<Connection>,
    metadata: Arc<Metadata>,
}

/// What a transaction answered.
struct Found {
    succeeded: bool,
    revision: i64,
    /// The first record of each range.
    records: Vec<Option<KeyValue>>,
}

/// Takes a candidate out of the queue if its call ends while it waits. A later call with the same
/// lease puts the key again, and is then safe from this.
struct Waiting(Option<(Election, KeyValue)>);

impl Election {
    /// Its steps cannot share a request id, and each is safe to repeat.
    pub fn new(connection: Arc<Connection>, metadata: Metadata) -> Self {
        Self { connection, metadata: Arc::new(metadata.without_id()) }
    }

    pub async fn answer(self, method: ElectionMethod, message: Bytes) -> Result<Answer, Status> {
        use ElectionMethod::*;
        let (key, revision, response) = match method {
            Lock | Campaign => {
                let (leader, revision) = self.campaign(decode(message)?).await?;
                let key = leader.key.clone();
                // As in etcd, a campaign is dated from its entry.
                let revision = if let Lock = method { revision } else { leader.rev };
                let response = match method {
                    Lock => LockResponse { header: None, key: key.clone() }.encode_to_vec(),
                    _ => CampaignResponse { header: None, leader: Some(leader) }.encode_to_vec(),
                };
                (key, revision, response)
            }
            Unlock => {
                let UnlockRequest { key } = decode(message)?;
                (key.clone(), self.transact(None, [delete(key)]).await?.revision, Vec::new())
            }
            Proclaim | Resign => {
                let ProclaimRequest { leader, value } = decode(message)?;
                let LeaderKey { key, rev, lease, .. } =
                    leader.ok_or_else(|| Status::unknown(r#""leader" field must be provided"#))?;
                let guard = guard(&key, CompareTarget::Create, TargetUnion::CreateRevision(rev));
                let step = if let Proclaim = method {
                    put(key.clone(), value, lease)
                } else {
                    delete(key.clone())
                };
                match self.transact(Some(guard), [step]).await? {
                    Found { succeeded: false, .. } if matches!(method, Proclaim) => {
                        return Err(Status::unknown("election: not leader"));
                    }
                    found => (key, found.revision, Vec::new()),
                }
            }
            Leader => {
                let LeaderRequest { name } = decode(message)?;
                let (leader, revision) = self.leader(&name).await?;
                let kv = leader.ok_or_else(|| Status::unknown("election: no leader"))?;
                (
                    kv.key.clone(),
                    revision,
                    LeaderResponse { header: None, kv: Some(kv) }.encode_to_vec(),
                )
            }
        };
        let shard = self.connection.api.shard_map.shard_of(&key);
        Ok(Answer { shard, response: with_header(revision, response), room: None })
    }

    /// Tells who leads, and again whenever that or its value has changed.
    pub async fn observe(self, call: http::Request<RecvStream>, to: Responder) {
        let Some(mut outgoing) = Outgoing::begin(to, &self.connection.tables) else { return };
        if let Err(status) = self.tell_leaders(call, &mut outgoing).await {
            outgoing.end(status);
        }
    }

    async fn tell_leaders(
        &self,
        call: http::Request<RecvStream>,
        to: &mut Outgoing,
    ) -> Result<(), Status> {
        let Connection { api, quota, .. } = &*self.connection;
        let (message, _memory) = self.connection.receive(call, grpc::MESSAGE_BYTES_MAX).await?;
        let (LeaderRequest { name }, mut told) = (decode(message)?, 0);
        loop {
            let change = async {
                loop {
                    match self.leader(&name).await? {
                        (Some(kv), revision) if kv.mod_revision != told => {
                            return Ok::<_, Status>((kv, revision));
                        }
                        (_, revision) => self.await_change(candidates(&name), revision).await?,
                    }
                }
            };
            let (kv, revision) = tokio::select! {
                change = change => change?,
                () = to.abandoned() => return Ok(()),
            };
            let header = api.header(api.shard_map.shard_of(&kv.key));
            told = kv.mod_revision;
            let response = LeaderResponse { header: None, kv: Some(kv) }.encode_to_vec();
            let room = quota.pages.take(response.len()).await?;
            let response = grpc::holding(with_header(revision, response), room);
            let Some(()) = to.send(&header, response, || false).await else { return Ok(()) };
        }
    }

    /// Returns once it leads, with a revision at which it does.
    async fn campaign(&self, request: CampaignRequest) -> Result<(LeaderKey, i64), Status> {
        let CampaignRequest { name, mut lease, value } = request;
        if lease == 0 {
            lease = self.connection.grant(LeaseGrantRequest { ttl: DEFAULT_TTL, id: 0 }).await?.id;
        }
        let suffix = format!("/{}{:x}", if lease < 0 { "-" } else { "" }, lease.unsigned_abs());
        let key = Bytes::from([&name, suffix.as_bytes()].concat());
        let own = || {
            RequestRange(RangeRequest { key: key.clone(), keys_only: true, ..Default::default() })
        };
        let first = |order, max_create_revision| {
            RequestRange(RangeRequest {
                max_create_revision,
                keys_only: true,
                ..by_age(&name, order)
            })
        };
        let enter = [put(key.clone(), value, lease), own(), first(SortOrder::Ascend, 0)];
        let mut found = self.transact(None, enter).await?;
        let entered = found.records[0].clone().ok_or_else(errors::unknown_outcome)?;
        let (rev, mut waiting) = (entered.create_revision, Waiting(None));
        while let Some(ahead) = found.records[1].take().filter(|it| it.key != key) {
            if waiting.0.replace((self.clone(), entered.clone())).is_some() {
                self.await_change((ahead.key, Bytes::new()), found.revision).await?;
            }
            found = self.transact(None, [own(), first(SortOrder::Descend, rev - 1)]).await?;
            if found.records[0].as_ref().is_none_or(|it| it.create_revision != rev) {
                return Err(Status::unknown("mutex: session is expired"));
            }
        }
        waiting.0 = None;
        Ok((LeaderKey { name, key, rev, lease }, found.revision))
    }

    async fn leader(&self, name: &[u8]) -> Result<(Option<KeyValue>, i64), Status> {
        let mut found =
            self.transact(None, [RequestRange(by_age(name, SortOrder::Ascend))]).await?;
        Ok((found.records.pop().flatten(), found.revision))
    }

    /// Returns when the range may have changed since `revision`.
    async fn await_change(
        &self,
        (key, range_end): (Bytes, Bytes),
        revision: i64,
    ) -> Result<(), Status> {
        let Connection { api, quota, keepalive, .. } = &*self.connection;
        let source = Source { api, shard: api.shard_map.shard_of(&key), client: quota.client };
        let watch = WatchCreateRequest {
            key,
            range_end,
            start_revision: revision + 1,
            ..Default::default()
        };
        tokio::select! {
            // The next step says whether the shard has failed for long.
            _ = source.wait(&watch, PATIENCE, pending()) => Ok(()),
            () = api.until_closing() => Err(errors::not_begun()),
            () = keepalive.until_making_way() => Err(errors::not_begun()),
        }
    }

    async fn transact<const STEPS: usize>(
        &self,
        guard: Option<Compare>,
        steps: [Request; STEPS],
    ) -> Result<Found, Status> {
        let success = steps.map(|step| RequestOp { request: Some(step) }).into();
        let txn = TxnRequest { compare: Vec::from_iter(guard), success, failure: Vec::new() };
        let (message, meter) = (txn.encode_to_vec().into(), &mut meters::Request::begin("txn"));
        let as_txn = |message| decode(message).map(records::Request::Txn);
        let answer = Box::pin(self.connection.kv(as_txn, message, &self.metadata, meter)).await;
        meter.take().end(crate::metering::outcome(&answer));
        let TxnResponse { header, succeeded, responses } = decode(answer?.response)?;
        let records = responses.into_iter().filter_map(|it| match it.response {
            Some(ResponseRange(mut range)) => Some(range.kvs.pop()),
            _ => None,
        });
        Ok(Found {
            succeeded,
            revision: header.unwrap_or_default().revision,
            records: records.collect(),
        })
    }
}

impl Drop for Waiting {
    fn drop(&mut self) {
        let Some((election, KeyValue { key, mod_revision, .. })) = self.0.take() else { return };
        let guard = guard(&key, CompareTarget::Mod, TargetUnion::ModRevision(mod_revision));
        // If this fails, the key goes with its lease.
        tokio::spawn(async move { election.transact(Some(guard), [delete(key)]).await });
    }
}

fn candidates(name: &[u8]) -> (Bytes, Bytes) {
    ([name, b"/"].concat().into(), [name, b"0"].concat().into())
}

/// The first candidate in that order.
fn by_age(name: &[u8], order: SortOrder) -> RangeRequest {
    let (key, range_end) = candidates(name);
    let (sort_order, sort_target) = (order.into(), SortTarget::Create.into());
    RangeRequest { key, range_end, limit: 1, sort_order, sort_target, ..Default::default() }
}

fn guard(key: &Bytes, target: CompareTarget, equals: TargetUnion) -> Compare {
    Compare {
        key: key.clone(),
        target: target.into(),
        target_union: Some(equals),
        ..Default::default()
    }
}

fn put(key: Bytes, value: Bytes, lease: i64) -> Request {
    RequestPut(PutRequest { key, value, lease, ..Default::default() })
}

fn delete(key: Bytes) -> Request {
    RequestDeleteRange(DeleteRangeRequest { key, ..Default::default() })
}

fn with_header(revision: i64, rest: Vec<u8>) -> Bytes {
    let header = Some(ResponseHeader { revision, ..Default::default() });
    [CampaignResponse { header, leader: None }.encode_to_vec(), rest].concat().into()
}
