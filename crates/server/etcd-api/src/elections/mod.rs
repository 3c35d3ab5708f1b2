//! etcd's Lock and Election services, for libraries that leave those to the server.
//!
//! Each candidate puts a key under the election's name and its own lease, and the oldest key leads. A
//! lock is an election without values. Go's `concurrency` uses the same keys, so the two can be mixed.
//! Every step is an ordinary request of the client, with its rights, but for leaving the queue.

mod candidacy;
mod observer;
mod queues;
mod rounds;

use std::future::pending;
use std::pin::pin;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use etcd_proto::compare::{CompareTarget, TargetUnion};
use etcd_proto::range_request::{SortOrder, SortTarget};
use etcd_proto::request_op::Request::{self, RequestDeleteRange, RequestPut, RequestRange};
use etcd_proto::response_op::Response;
use etcd_proto::*;
use prost::Message;
use records::{Rejection, RequestId};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tonic::{Code, Status};
use trail::{Action, Ending, Keys, Outcome, Touch, Witness};

use crate::answer::Answer;
use crate::connection::Connection;
use crate::grpc::decode;
use crate::metadata::{Metadata, Terms};
use crate::rights::{Need, Permit};
use crate::watch::{OUTAGE, Source};
use crate::{audit, errors};
pub use queues::Queues;

/// A keeper that is cut off hears no news, so it asks again this often.
const PATIENCE: Duration = Duration::from_secs(2);
/// Waiters ask at multiples of this, so that they share a read index however many they are.
const CHECK_GRID: Duration = Duration::from_millis(100);
/// Between the tries of a step that cannot be served for now.
const PAUSE: Duration = Duration::from_millis(250);

/// The audit trail has these names.
#[derive(Clone, Copy, Debug)]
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
    method: String,
    id: Option<RequestId>,
}

/// What a transaction answered.
#[derive(Default)]
struct Found {
    succeeded: bool,
    revision: i64,
    /// Of the try that this answer was first given to. One that 0.2.0 stored names none.
    claimant: u64,
    responses: Vec<Response>,
}

impl Election {
    pub fn new(connection: Arc<Connection>, metadata: Metadata) -> Self {
        Self { connection, metadata: Arc::new(metadata), method: "Observe".into(), id: None }
    }

    pub async fn answer(
        mut self,
        method: ElectionMethod,
        message: Bytes,
    ) -> Result<Answer, Status> {
        self.method = format!("{method:?}");
        let answer = self.try_answer(method, message).await;
        let (key, revision, response) = match (method, self.id) {
            (ElectionMethod::Leader, _) | (_, Some(_)) => answer?,
            _ => answer.map_err(|it| self.metadata.library.error_of_write(it))?,
        };
        let shard = self.connection.api.shard_map.shard_of(&key);
        Ok(Answer { shard, response: with_header(revision, response), room: None })
    }

    /// A key and a revision for the response's header, and the rest of it.
    async fn try_answer(
        &mut self,
        method: ElectionMethod,
        message: Bytes,
    ) -> Result<(Bytes, i64, Vec<u8>), Status> {
        use ElectionMethod::*;
        Ok(match method {
            Lock | Campaign => {
                let request = self.read_write(message)?;
                let (leader, revision) = candidacy::campaign(self.clone(), request).await?;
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
                let UnlockRequest { key } = self.read_write(message)?;
                let found =
                    self.write(Action::Delete, &key, txn(None, [delete(key.clone())])).await?;
                (key, found.revision, Vec::new())
            }
            Proclaim | Resign => {
                let ProclaimRequest { leader, value } = self.read_write(message)?;
                let LeaderKey { key, rev, .. } =
                    leader.ok_or_else(|| Status::unknown(r#""leader" field must be provided"#))?;
                let put = PutRequest {
                    key: key.clone(),
                    value,
                    ignore_lease: true,
                    ..Default::default()
                };
                let (action, step) = match method {
                    Proclaim => (Action::Write, RequestPut(put)),
                    _ => (Action::Delete, delete(key.clone())),
                };
                let not_leader = || Status::unknown("election: not leader");
                match self.write(action, &key, txn(Some(created_at(&key, rev)), [step])).await {
                    Err(error) if errors::is(&error, Rejection::LeaseNotFound) => {
                        return Err(not_leader());
                    }
                    Ok(found) if !found.succeeded && matches!(method, Proclaim) => {
                        return Err(not_leader());
                    }
                    found => (key, found?.revision, Vec::new()),
                }
            }
            Leader => {
                let LeaderRequest { name } = decode(message)?;
                let found = self.first_look(&name).await?;
                let kv = found.record(0).ok_or_else(|| Status::unknown("election: no leader"))?;
                let response = LeaderResponse { header: None, kv: Some(kv.clone()) };
                (kv.key.clone(), found.revision, response.encode_to_vec())
            }
        })
    }

    /// Decodes the message of a call that writes, and works out its id.
    fn read_write<M: Message + Default>(&mut self, message: Bytes) -> Result<M, Status> {
        let request = decode(message)?;
        self.id = self.metadata.id_of_call(&self.connection, &self.method, &request)?;
        Ok(request)
    }

    fn new_id(&self) -> RequestId {
        let client = ("", self.connection.quota.client);
        RequestId::of_call(client, &rand::random::<[u8; 16]>(), &[]).expect("its length is allowed")
    }

    async fn write(&self, action: Action, key: &[u8], txn: TxnRequest) -> Result<Found, Status> {
        self.audited(action, (key, &[]), |witness| async move {
            self.transact(&txn, self.id, &witness).await
        })
        .await
    }

    async fn first_look(&self, name: &[u8]) -> Result<Found, Status> {
        let (key, end) = candidates(name);
        self.audited(Action::Read, (&key, &end), |_| self.leader(name, 0)).await
    }

    async fn leader(&self, name: &[u8], revision: i64) -> Result<Found, Status> {
        let oldest = RequestRange(RangeRequest { revision, ..by_age(name, SortOrder::Ascend) });
        self.transact(&txn(None, [oldest]), None, &Witness::default()).await
    }

    fn watch(
        &self,
        (key, range_end): (Bytes, Bytes),
        after: i64,
    ) -> (Source<'_>, WatchCreateRequest) {
        let Connection { api, quota, .. } = &*self.connection;
        let source = Source { api, shard: api.shard_map.shard_of(&key), client: quota.client };
        (
            source,
            WatchCreateRequest { key, range_end, start_revision: after + 1, ..Default::default() },
        )
    }

    /// Returns when `key` may have changed since `revision`, or this keeper cannot tell. It reads nothing.
    async fn await_change(&self, key: &Bytes, mut revision: i64) -> Result<(), Status> {
        while let Some(quiet_until) = self.wait((key.clone(), Bytes::new()), revision).await? {
            revision = revision.max(quiet_until);
        }
        Ok(())
    }

    /// Returns `None` as soon as the range may have changed since `revision`. Otherwise it soon returns
    /// a revision up to which it has not.
    async fn wait(&self, range: (Bytes, Bytes), revision: i64) -> Result<Option<i64>, Status> {
        let (source, watch) = self.watch(range, revision);
        let waiting = async {
            let lull = source.wait(&watch, PATIENCE, pending()).await;
            if lull.is_err() {
                sleep(PAUSE).await;
            }
            lull.ok().filter(|it| !it.has_news).map(|it| it.quiet_until)
        };
        tokio::select! {
            quiet_until = waiting => Ok(quiet_until),
            () = source.api.until_closing() => Err(errors::not_begun()),
            () = self.connection.keepalive.until_making_way() => Err(errors::not_begun()),
        }
    }

    /// Returns once the shard of `key` has been silent here for a while, and may answer at another keeper.
    async fn until_cut_off(&self, key: &[u8]) {
        let (source, watch) = self.watch((Bytes::copy_from_slice(key), Bytes::new()), 0);
        loop {
            sleep_until(next_check()).await;
            let answered = async {
                while source.confirm_rights().await.is_err() {
                    sleep(PAUSE).await;
                }
            };
            if timeout(OUTAGE, answered).await.is_err() && source.may_answer_elsewhere(&watch).await
            {
                return;
            }
        }
    }

    /// Repeats a step through outages and overload, until this keeper stops or it is `given_up`.
    async fn persist<T, Step: Future<Output = Result<T, Status>>>(
        &self,
        step: impl Fn() -> Step,
        given_up: impl Future<Output = ()>,
    ) -> Result<T, Status> {
        let mut given_up = pin!(given_up);
        loop {
            match step().await {
                Err(error) if is_passing(&error) => tokio::select! {
                    () = sleep(PAUSE) => {}
                    () = &mut given_up => return Err(error),
                    () = self.connection.api.until_closing() => return Err(error),
                },
                answer => return answer,
            }
        }
    }

    /// Records a step under the call's name. The reads of a waiter or an observer are left out.
    async fn audited<Step: Future<Output = Result<Found, Status>>>(
        &self,
        action: Action,
        (key, end): (&[u8], &[u8]),
        step: impl FnOnce(Witness) -> Step,
    ) -> Result<Found, Status> {
        let touch = Touch::new(action, Keys::of(key, end));
        let mut entry = self.connection.audit(&self.method, &self.metadata.user, [touch]);
        let witness = (action != Action::Read).then(|| self.connection.witness(&mut entry));
        let found = step(witness.unwrap_or_default()).await;
        entry.end(match &found {
            &Ok(Found { succeeded, revision, .. }) => {
                let outcome = if succeeded { Outcome::Ok } else { Outcome::CompareFailed };
                Ending { revision, ..Ending::of(outcome) }
            }
            failed => audit::ending(failed),
        });
        found
    }

    async fn transact(
        &self,
        txn: &TxnRequest,
        id: Option<RequestId>,
        witness: &Witness,
    ) -> Result<Found, Status> {
        let Connection { api, caller, .. } = &*self.connection;
        let request = records::Request::Txn(txn.clone());
        let permit = api.gate.check(caller, Need::Request(&request)).await?;
        self.send(request, permit, id, witness).await
    }

    /// For a step that only takes back an earlier one. It needs no rights, since those may be gone.
    async fn retract(
        &self,
        txn: &TxnRequest,
        id: Option<RequestId>,
        witness: &Witness,
    ) -> Result<Found, Status> {
        let permit = Permit {
            caller: &self.connection.caller,
            version: u64::MAX,
            may_only_put: false,
            may_read_stale: false,
        };
        self.send(records::Request::Txn(txn.clone()), permit, id, witness).await
    }

    async fn send(
        &self,
        request: records::Request,
        permit: Permit<'_>,
        id: Option<RequestId>,
        witness: &Witness,
    ) -> Result<Found, Status> {
        let Connection { api, caller, quota, .. } = &*self.connection;
        let mut meter = meters::Request::begin("txn", self.connection.meters);
        meter.note_message(0);
        meter.note_dispatch();
        let id = id.map(|it| it.answered_by(&request));
        let terms = Terms {
            deadline: None,
            ids: id.as_slice(),
            shard: self.metadata.shard,
            witness,
            confirmation: &Default::default(),
        };
        let answer = Box::pin(api.kv(request.clone(), permit, quota, terms, &mut meter)).await;
        meter.end(crate::metering::outcome(&answer));
        if request.is_read_only() {
            api.gate.check_again(caller, Need::Request(&request))?;
        }
        let TxnResponse { header, succeeded, responses } = decode(answer?.response)?;
        let responses = responses.into_iter().filter_map(|it| it.response).collect();
        let ResponseHeader { revision, member_id: claimant, .. } = header.unwrap_or_default();
        Ok(Found { succeeded, revision, claimant, responses })
    }
}

impl Found {
    /// The first record of the range that is this step.
    fn record(&self, step: usize) -> Option<&KeyValue> {
        match self.responses.get(step)? {
            Response::ResponseRange(range) => range.kvs.first(),
            _ => None,
        }
    }
}

fn next_check() -> Instant {
    static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
    let steps = (ORIGIN.elapsed() + PATIENCE).div_duration_f64(CHECK_GRID);
    *ORIGIN + CHECK_GRID.mul_f64(steps.floor())
}

fn is_passing(error: &Status) -> bool {
    error.code() == Code::Unavailable
        || errors::is_busy(error)
        || [Rejection::TooManyIds, Rejection::NoSpace].into_iter().any(|it| errors::is(error, it))
}

fn txn<const STEPS: usize>(guard: Option<Compare>, steps: [Request; STEPS]) -> TxnRequest {
    TxnRequest { compare: Vec::from_iter(guard), success: operations(steps), ..Default::default() }
}

fn operations<const STEPS: usize>(steps: [Request; STEPS]) -> Vec<RequestOp> {
    steps.map(|step| RequestOp { request: Some(step) }).into()
}

fn created_at(key: &Bytes, revision: i64) -> Compare {
    guard(key, CompareTarget::Create, TargetUnion::CreateRevision(revision))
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

fn delete(key: Bytes) -> Request {
    RequestDeleteRange(DeleteRangeRequest { key, ..Default::default() })
}

fn with_header(revision: i64, rest: Vec<u8>) -> Bytes {
    let header = Some(ResponseHeader { revision, ..Default::default() });
    [CampaignResponse { header, leader: None }.encode_to_vec(), rest].concat().into()
}
