//! What the calls of one client's [`Connection`] share, and the way of each from request to response.

use std::future::poll_fn;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use h2::RecvStream;
use reactors::Place;
use records::Request::{Compact, DeleteRange, Put, Range, Txn};
use tokio::time::{Instant, sleep};
use tonic::{Code, Status};
use trail::{Action, Keys, Touch, Witness};

use crate::answer::Answer;
use crate::audit::{self, User};
use crate::cork::Progress;
use crate::elections::{Election, ElectionMethod};
use crate::grpc::{self, Incoming, MESSAGE_BYTES_MAX, Responder, decode};
use crate::inflow::Inflow;
use crate::keepalive::Keepalive;
use crate::leases::LeaseMethod;
use crate::metadata::{Metadata, Terms};
use crate::metering;
use crate::not_grpc::{self, Fault};
use crate::quota::{CALL_WINDOW_BYTES, ConnectionQuota, client_id};
use crate::readers::off_thread;
use crate::receipt::Receipts;
use crate::rights::{Caller, Need};
use crate::tables::Tables;
use crate::{Api, errors, gateway, gzip, operations, turns, watch};

/// Room for a large token. As HTTP/2 counts them, with 32 bytes for each field.
const METADATA_BYTES_MAX: usize = 32 << 10;
/// However short, each takes memory before the call has been charged for any.
const METADATA_FIELDS_MAX: usize = 512;

/// A call that its client gives up may still be in the keeper's queues, so it goes on taking room.
/// A name can thus give up some 16,000 calls at once, and twice as many each second.
const ABANDONED_BYTES: usize = 18 << 10;
const ABANDONED_TIME: Duration = Duration::from_millis(500);

pub struct Connection {
    pub api: Arc<Api>,
    pub place: Place,
    pub caller: Caller,
    pub book: Arc<trail::Book>,
    pub quota: ConnectionQuota,
    pub tables: Arc<Tables>,
    pub keepalive: Keepalive,
    pub receipts: Receipts,
    /// False once GOAWAY has been sent.
    pub is_open: AtomicBool,
    pub has_copied_trail: Arc<AtomicBool>,
    first_call_at: OnceLock<Instant>,
    pub sending: Progress,
    receiving: Progress,
    /// Opened by the first call in JSON.
    pub gateway: tokio::sync::OnceCell<Arc<gateway::Gateway>>,
}

type Decoder = fn(Bytes) -> Result<records::Request, Status>;

enum Method {
    Kv(Decoder),
    Cluster(Question),
    Election(ElectionMethod),
}

/// The audit trail has these names.
#[derive(Debug)]
enum Question {
    MemberList,
    Alarm,
    Status,
    MoveLeader,
    Load,
    Lease(LeaseMethod),
    Erase,
    Erasures,
    Flush,
    Search,
}

impl Connection {
    pub fn new(
        api: Arc<Api>,
        place: Place,
        caller: Caller,
        sending: Progress,
        receiving: Progress,
    ) -> Arc<Self> {
        let name = caller.proof.cert.bearer.name();
        let client = client_id(name, !api.gate.denies(&caller, Need::Admission));
        let quota = ConnectionQuota::new(&api.quota, client);
        Arc::new(Self {
            tables: Tables::new(api.quota.tables.room(client), quota.calls.clone()),
            book: api.host.book_of(&caller.proof.cert),
            quota,
            api,
            place,
            caller,
            keepalive: Keepalive::default(),
            receipts: Receipts::default(),
            is_open: AtomicBool::new(true),
            has_copied_trail: Arc::default(),
            first_call_at: OnceLock::new(),
            sending,
            receiving,
            gateway: Default::default(),
        })
    }

    /// Only then is the client known to have finished connecting.
    pub fn first_call_at(&self) -> Instant {
        *self.first_call_at.get_or_init(Instant::now)
    }

    /// `None` if the call has been given up already, or is refused for its metadata.
    pub fn screen(&self, call: &http::Request<RecvStream>, mut to: Responder) -> Option<Responder> {
        self.first_call_at();
        self.keepalive.note_call();
        if poll_fn(|context| to.poll_reset(context)).now_or_never().is_some() {
            return None;
        }
        let Err(refusal) = check_metadata(call) else { return Some(to) };
        match Fault::of(call) {
            Some(fault) => fault.answer(to, None, None, &self.tables),
            None => grpc::fail(to, refusal),
        }
        None
    }

    pub async fn serve_call(self: Arc<Self>, call: http::Request<RecvStream>, mut to: Responder) {
        if gateway::serves(&call) {
            return gateway::http2::serve(self, call, to).await;
        }
        let _entry = self.tables.entry();
        let is_watch = call.uri().path() == "/etcdserverpb.Watch/Watch";
        let is_renewal = call.uri().path() == "/etcdserverpb.Lease/LeaseKeepAlive";
        let reads_status = Fault::reads_status(&call);
        let unknown = (!reads_status && !is_watch && !is_renewal)
            .then(|| Method::at(call.uri().path()).err());
        let unknown = unknown.flatten();
        if let Some(fault) = Fault::of(&call).or(unknown.as_ref().map(|_| Fault::Path)) {
            let room = self.quota.call(0).filter(|_| call.method() != http::Method::HEAD);
            fault.answer(to, unknown, room, &self.tables);
            let Some(_room) = self.quota.call(header_bytes(&call)) else { return };
            return Box::pin(not_grpc::drain(Inflow::new(call.into_body()))).await;
        }
        if is_watch || is_renewal {
            // Here, so that calls which are reset at once cannot pile up for another thread.
            let Some(room) = self.quota.watch_call() else {
                // With any other code, a stock client would end its watches for good.
                let refusal = "blindlog: this keeper has no room for more calls with watches";
                return grpc::fail(to, Status::unavailable(refusal));
            };
            if is_renewal {
                return Box::pin(self.keep_leases_alive(call.into_body(), to, room)).await;
            }
            // Its watches are tasks of their own, and would not follow it to another thread.
            let thread = self.place.own_thread().clone();
            return drop(thread.spawn(Box::pin(watch::serve(self, call, to, room))));
        }
        let mut meter = meters::Request::begin(metering::method(call.uri().path()));
        let Some(mut room) = self.quota.call(header_bytes(&call)) else {
            let refusal = errors::busy();
            meter.end(metering::outcome(&Err::<Answer, _>(refusal.clone())));
            return grpc::fail(to, refusal);
        };
        if call.uri().path() == "/etcdserverpb.KV/RangeStream" {
            return Box::pin(self.clone().stream_range(call, to, meter)).await;
        }
        if call.uri().path() == "/v3electionpb.Election/Observe" {
            let election = Election::new(self.clone(), Metadata::of(call.headers()));
            return Box::pin(election.observe(call, to)).await;
        }
        let answer = tokio::select! {
            biased;
            answer = self.answer(call, &mut meter) => {
                Some(answer.map_err(|it| self.api.closing.redirect(it)))
            }
            _ = poll_fn(|context| to.poll_reset(context)) => None,
        };
        let Some(answer) = answer else {
            drop((to, meter));
            room.overdraw(ABANDONED_BYTES);
            return Box::pin(sleep(ABANDONED_TIME)).await;
        };
        turns::note_call(meter.elapsed());
        self.await_mark_in_trail(meter.elapsed()).await;
        meter.end(metering::outcome(&answer));
        match answer {
            Ok(answer) => {
                let header = self.api.header(answer.shard);
                let response = answer.into_response(room);
                grpc::respond(to, &header, response, &self.sending, &self.tables).await;
            }
            // Its message could not be read. To gRPC, HTTP's 400 is INTERNAL too.
            Err(status) if !reads_status && status.code() == Code::Internal => {
                Fault::Body.answer(to, Some(status), Some(room), &self.tables);
            }
            Err(status) => grpc::fail(to, status),
        }
    }

    async fn answer(
        self: &Arc<Self>,
        call: http::Request<RecvStream>,
        meter: &mut meters::Request,
    ) -> Result<Answer, Status> {
        let Self { api, quota, .. } = &**self;
        let method = Method::at(call.uri().path())?;
        let is_txn = call.uri().path().ends_with("/Txn");
        let metadata = Metadata::of(call.headers());
        let more_bytes = if is_txn { api.txn_limits().bytes } else { 0 };
        let bytes_max = MESSAGE_BYTES_MAX + more_bytes.saturating_sub(records::WRITE_BYTES_MAX);
        let (message, _memory) = self.receive(call, bytes_max).await?;
        let is_long = message.len() > MESSAGE_BYTES_MAX;
        let count = match is_long.then(|| message.clone()) {
            Some(txn) => Box::pin(off_thread(move || operations::count(&txn))).await,
            None if is_txn => operations::count(&message),
            None => 0,
        };
        if count > operations::COUNT_MAX {
            return Err(errors::rejected(records::Rejection::TooManyOperations));
        }
        let operations = quota.operations(count).await?;
        match method {
            Method::Kv(decode) if is_long || operations.is_some() => {
                let (connection, mut moved) = (self.clone(), meter.take());
                let call = async move {
                    let _operations = operations;
                    (connection.kv(decode, message, &metadata, &mut moved).await, moved)
                };
                let answer;
                (answer, *meter) = Box::pin(api.large_calls.clone().run(Box::pin(call))).await;
                answer
            }
            Method::Kv(decode) => self.kv(decode, message, &metadata, meter).await,
            // Boxed, so that every other call's task need not have room for it.
            Method::Election(method) => {
                Box::pin(Election::new(self.clone(), metadata).answer(method, message)).await
            }
            Method::Cluster(question) => {
                Box::pin(self.describe(question, message, &metadata)).await
            }
        }
    }

    /// A call's one message, and the room that it takes.
    pub fn receive(
        &self,
        call: http::Request<RecvStream>,
        bytes_max: usize,
    ) -> impl Future<Output = Result<(Bytes, impl Sized), Status>> {
        let stranger = || {
            let method = call.uri().path().rsplit('/').next().unwrap_or_default();
            Box::new((method.to_owned(), User::of(call.headers())))
        };
        let stranger = (!self.api.gate.admits(&self.caller)).then(stranger);
        self.receive_body(call.into_body(), bytes_max, stranger)
    }

    /// A caller that may not be admitted comes with the method and the user, for the audit trail.
    async fn receive_body(
        &self,
        body: RecvStream,
        bytes_max: usize,
        stranger: Option<Box<(String, User)>>,
    ) -> Result<(Bytes, impl Sized), Status> {
        let Self { api, caller, quota, .. } = self;
        let mut stream = Inflow::new(body);
        // Before a revoked client can take up memory.
        if let Some(stranger) = stranger {
            let _unread = quota.unread(CALL_WINDOW_BYTES)?;
            let checked = stream.gather_during(api.gate.check(caller, Need::Admission)).await;
            stream.gather_during(self.await_room_in_trail()).await;
            self.audit_denial(&stranger.0, &stranger.1, checked)?;
        }
        let arrival = std::pin::pin!(async {
            let mut incoming = Incoming::begin(stream, bytes_max, &self.receiving).await?;
            let memory = quota.memory(incoming.length(), incoming.held_bytes_max());
            let memory = incoming.stream.gather_during(memory).await?;
            let is_compressed = incoming.is_compressed;
            let message = incoming.finish(&self.receiving).await?;
            self.await_room_in_trail().await;
            if !is_compressed {
                return Ok((message, memory));
            }
            drop(memory);
            Box::pin(async {
                let length = gzip::inflated_length(&message, bytes_max)?;
                let memory = quota.memory(length.max(message.len()), message.len()).await?;
                let inflating = async move { gzip::inflate(&message, length) };
                Ok((api.large_calls.clone().run(inflating).await?, memory))
            })
            .await
        });
        api.closing.unless_late(arrival, || false).await
    }

    pub async fn kv(
        &self,
        decode: Decoder,
        message: Bytes,
        metadata: &Metadata,
        meter: &mut meters::Request,
    ) -> Result<Answer, Status> {
        let Self { api, caller, quota, .. } = self;
        let request = decode(message.clone())?;
        let (method, mut entry) = self.audit_kv(&request, &metadata.user);
        let permit = api.gate.check(caller, Need::Request(&request)).await;
        let permit = audit::unless_failed(permit, &mut entry)?;
        if let records::Request::Compact(_) = request {
            audit::unless_failed(Box::pin(self.check_compact(metadata)).await, &mut entry)?;
        }
        let (is_read, client) =
            (request.is_read_only(), (caller.proof.cert.bearer.name(), quota.client));
        let ids = match is_read {
            true => Ok(Vec::new()),
            false => metadata.request_ids(client, &request, &message),
        };
        let ids = audit::unless_failed(ids.map_err(errors::rejected), &mut entry)?;
        // Kept as it came: decoded, a nested transaction is thirty times the size.
        let read = is_read.then_some(message);
        let witness = &if is_read { Witness::default() } else { self.witness(&mut entry) };
        let terms =
            Terms { deadline: metadata.deadline, ids: &ids, shard: metadata.shard, witness };
        let mut answer = api.kv(request, permit, quota, terms, meter).await;
        let Some(read) = read else {
            entry.end(audit::ending_of_kv(method, &answer));
            // With an id, a library may send it again as often as it likes.
            return if !ids.is_empty() {
                answer
            } else {
                answer.map_err(|it| metadata.library.error_of_write(it))
            };
        };
        while answer.as_ref().is_err_and(errors::is_deleting) {
            api.pause_for_deletion().await?;
            answer = Box::pin(api.kv(decode(read.clone())?, permit, quota, terms, meter)).await;
        }
        if api.gate.is_outdated(permit) {
            audit::unless_failed(
                api.gate.check_again(caller, Need::Request(&decode(read)?)),
                &mut entry,
            )?;
        }
        entry.end(audit::ending_of_kv(method, &answer));
        answer
    }

    /// What tools ask over and over, and shows no key, is recorded only if it is denied.
    async fn describe(
        self: &Arc<Self>,
        question: Question,
        message: Bytes,
        metadata @ Metadata { user, .. }: &Metadata,
    ) -> Result<Answer, Status> {
        use etcd_proto::load_request::Step;
        let method = match question {
            Question::Lease(method) => format!("Lease{method:?}"),
            _ => format!("{question:?}"),
        };
        let audit = |keys: Option<Keys>| {
            self.audit(&method, user, keys.map(|it| Touch::new(Action::Administer, it)))
        };
        let mut entry = match question {
            Question::Erase => {
                let request: etcd_proto::EraseRequest = decode(message.clone())?;
                Some(audit(Some(Keys::under(&request.prefix))))
            }
            Question::MoveLeader | Question::Lease(LeaseMethod::Grant | LeaseMethod::Revoke) => {
                Some(audit(None))
            }
            Question::Load => match decode::<etcd_proto::LoadRequest>(message.clone())?.step {
                Some(Step::Begin(_) | Step::Finish(_)) => Some(audit(None)),
                Some(Step::Read(range)) => {
                    Some(audit(Some(Keys::of(&range.key, &range.range_end))))
                }
                _ => None,
            },
            _ => None,
        };
        let witness = entry.as_mut().map(|it| self.witness(it)).unwrap_or_default();
        let answer = self.answer_question(question, message, metadata, witness).await;
        let Some(mut entry) = entry else { return self.audit_denial(&method, user, answer) };
        entry.end(audit::ending(&answer));
        answer
    }

    async fn answer_question(
        self: &Arc<Self>,
        question: Question,
        message: Bytes,
        metadata @ Metadata { user, .. }: &Metadata,
        witness: Witness,
    ) -> Result<Answer, Status> {
        let Self { api, caller, quota, .. } = &**self;
        match question {
            Question::MemberList => {
                api.host.confirm_rights().await.map_err(errors::refused)?;
                api.gate.check_again(caller, Need::Admission)?;
                Ok(Answer::of(&api.member_list()))
            }
            Question::Alarm => {
                let alarms = api.alarm(decode(message)?, quota).await;
                api.gate.check_again(caller, Need::Admission).and(alarms)
            }
            Question::Lease(method) => self.lease(method, message, metadata, witness).await,
            Question::Load => {
                let request: etcd_proto::LoadRequest = decode(message)?;
                api.administer(request.shard, caller, quota).await?.load(request, &witness).await
            }
            Question::Erase => {
                let request: etcd_proto::EraseRequest = decode(message)?;
                let shard = api.administer(request.shard, caller, quota).await?;
                // Or its pass would copy the keys' names in the queue, besides those in pages.
                audit::try_to_fold_all(&api.host, shard.shard).await;
                shard.execute(&witness, |to| records::erase_command(&request, to)).await
            }
            Question::Flush => self.flush_trail(decode(message)?).await,
            Question::Search => self.search_trail(decode(message)?, user).await,
            Question::Erasures => {
                let request: etcd_proto::ErasuresRequest = decode(message)?;
                api.administer(request.shard, caller, quota)
                    .await?
                    .list_erasures(request.from)
                    .await
            }
            Question::MoveLeader => {
                api.host.confirm_rights().await.map_err(errors::refused)?;
                api.gate.check_again(caller, Need::Administration)?;
                api.move_leader(decode(message)?).await
            }
            Question::Status => {
                api.gate.check(caller, Need::Administration).await?;
                let status = api.status(quota).await;
                api.gate.check_again(caller, Need::Administration).and(status)
            }
        }
    }
}

fn check_metadata(call: &http::Request<RecvStream>) -> Result<(), Status> {
    User::check(call.headers())?;
    let (bytes, fields) = (header_bytes(call), call.headers().len());
    if bytes <= METADATA_BYTES_MAX && fields <= METADATA_FIELDS_MAX {
        return Ok(());
    }
    Err(Status::invalid_argument(format!(
        "blindlog: the call's metadata has {bytes} bytes in {fields} fields, and may have \
         {METADATA_BYTES_MAX} in {METADATA_FIELDS_MAX}"
    )))
}

/// As HTTP/2 counts them.
pub fn header_bytes(call: &http::Request<RecvStream>) -> usize {
    let fields = call.headers().iter().map(|(name, value)| name.as_str().len() + value.len() + 32);
    let (path, host) = (call.uri().path_and_query(), call.uri().authority());
    fields.sum::<usize>()
        + path.map_or(0, |it| it.as_str().len())
        + host.map_or(0, |it| it.as_str().len())
}

impl Method {
    fn at(path: &str) -> Result<Self, Status> {
        Ok(match path.strip_prefix("/etcdserverpb.").unwrap_or(path) {
            "KV/Range" => Self::Kv(|message| decode(message).map(Range)),
            "KV/Put" => Self::Kv(|message| decode(message).map(Put)),
            "KV/DeleteRange" => Self::Kv(|message| decode(message).map(DeleteRange)),
            "KV/Txn" => Self::Kv(|message| decode(message).map(Txn)),
            "KV/Compact" => Self::Kv(|message| decode(message).map(Compact)),
            "Cluster/MemberList" => Self::Cluster(Question::MemberList),
            "Maintenance/Alarm" => Self::Cluster(Question::Alarm),
            "Maintenance/Status" => Self::Cluster(Question::Status),
            "Lease/LeaseGrant" => Self::Cluster(Question::Lease(LeaseMethod::Grant)),
            "Lease/LeaseRevoke" => Self::Cluster(Question::Lease(LeaseMethod::Revoke)),
            "Lease/LeaseTimeToLive" => Self::Cluster(Question::Lease(LeaseMethod::TimeToLive)),
            "Lease/LeaseLeases" => Self::Cluster(Question::Lease(LeaseMethod::Leases)),
            "Eraser/Erase" => Self::Cluster(Question::Erase),
            "Eraser/List" => Self::Cluster(Question::Erasures),
            "Maintenance/MoveLeader" => Self::Cluster(Question::MoveLeader),
            "/v3lockpb.Lock/Lock" => Self::Election(ElectionMethod::Lock),
            "/v3lockpb.Lock/Unlock" => Self::Election(ElectionMethod::Unlock),
            "/v3electionpb.Election/Campaign" => Self::Election(ElectionMethod::Campaign),
            "/v3electionpb.Election/Proclaim" => Self::Election(ElectionMethod::Proclaim),
            "/v3electionpb.Election/Leader" => Self::Election(ElectionMethod::Leader),
            "/v3electionpb.Election/Resign" => Self::Election(ElectionMethod::Resign),
            "Trail/Flush" => Self::Cluster(Question::Flush),
            "Trail/Search" => Self::Cluster(Question::Search),
            "Loader/Load" => Self::Cluster(Question::Load),
            _ => return Err(errors::unsupported(path)),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_call_is_charged_for_the_size_of_its_task() {
        fn task_bytes<A, B, C, Task>(_: impl Fn(A, B, C) -> Task) -> usize {
            size_of::<Task>()
        }
        assert!(task_bytes(Connection::serve_call) + (1 << 10) <= crate::quota::CALL_BYTES);
    }
}
