//! What the calls of one client's [`Connection`] share, and the way of each from request to response.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use h2::RecvStream;
use keeper_server::Confirmation;
use parking_lot::Mutex;
use reactors::Place;
use tokio::time::{Instant, sleep, timeout};
use tonic::{Code, Status};
use trail::{Action, Keys, Touch, Witness};

use crate::answer::Answer;
use crate::audit::{self, User};
use crate::calls::Agenda;
use crate::cork::Progress;
use crate::elections::Election;
use crate::grpc::{self, Incoming, MESSAGE_BYTES_MAX, Responder, decode};
use crate::head::{Head, KvMethod, Method, Question, Route};
use crate::inflow::Inflow;
use crate::keepalive::Keepalive;
use crate::leases::LeaseMethod;
use crate::metadata::{Metadata, Terms};
use crate::metering;
use crate::not_grpc::{self, Fault};
use crate::pool::Grant;
use crate::quota::{CALL_WINDOW_BYTES, ConnectionQuota, client_id};
use crate::readers::off_thread;
use crate::receipt::Receipts;
use crate::rights::{Caller, Need};
use crate::shedding::{Arrival, Inquiry};
use crate::tables::{self, Tables};
use crate::{Api, errors, gateway, gets, gzip, operations, stale, thread_share, turns, watch};

/// A call that its client gives up may still be in the keeper's queues, so it goes on taking room.
/// A name can thus give up some 16,000 calls at once, and twice as many each second.
const ABANDONED_BYTES: usize = 18 << 10;
const ABANDONED_TIME: Duration = Duration::from_millis(500);
/// How long a get may take to send its message after its headers, and still join a turn.
const MESSAGE_PATIENCE: Duration = Duration::from_millis(100);

pub struct Connection {
    pub api: Arc<Api>,
    pub place: Place,
    pub caller: Caller,
    pub book: Arc<trail::Book>,
    pub meters: &'static meters::Client,
    pub quota: ConnectionQuota,
    pub tables: Arc<Tables>,
    pub keepalive: Keepalive,
    pub receipts: Receipts,
    pub inquiry: Arc<Inquiry>,
    /// False once GOAWAY has been sent.
    pub is_open: AtomicBool,
    pub has_copied_trail: Arc<AtomicBool>,
    /// Of its session's task. The gateway's connections have none.
    pub agenda: OnceLock<Arc<Agenda>>,
    /// How many of its calls are in [turns](gets).
    pub gets: AtomicUsize,
    first_call_at: OnceLock<Instant>,
    was_admitted: AtomicBool,
    pub sending: Progress,
    pub receiving: Progress,
    /// Opened by the first call in JSON.
    pub gateway: tokio::sync::OnceCell<Arc<gateway::Gateway>>,
}

/// A call with one request and one response, which has been given room.
pub struct Unary {
    pub asked: Asked,
    pub body: Inflow,
    pub to: Responder,
    pub meter: meters::Request,
    pub room: Grant,
    reads_status: bool,
    _entry: tables::Entry,
}

/// What is known of a [`Unary`] apart from its body.
pub struct Asked {
    method: Method,
    pub metadata: Metadata,
    /// See [`Terms::confirmation`].
    pub confirmation: Mutex<Option<Confirmation>>,
    stranger: Option<Stranger>,
    /// If it has this, it must be screened, and so takes no shorter way.
    arrival: Option<Arrival>,
    /// Whether the log has its event, since that went along with its write.
    is_in_log: bool,
}

/// The method and the user of a caller that may not be admitted, for the audit trail.
type Stranger = Box<(String, User)>;

impl Connection {
    pub fn new(
        api: Arc<Api>,
        place: Place,
        caller: Caller,
        sending: Progress,
        receiving: Progress,
    ) -> Arc<Self> {
        let name = caller.proof.cert.bearer.name();
        let is_admitted = !api.gate.denies(&caller, Need::Admission);
        let client = client_id(name, is_admitted);
        let quota = ConnectionQuota::new(&api.quota, client);
        Arc::new(Self {
            tables: Tables::new(api.quota.tables.room(client), quota.calls.clone()),
            meters: meters::Client::named(if is_admitted { name } else { "" }),
            book: api.host.book_of(&caller.proof.cert),
            quota,
            api,
            place,
            caller,
            keepalive: Keepalive::default(),
            receipts: Receipts::default(),
            inquiry: Arc::default(),
            is_open: AtomicBool::new(true),
            has_copied_trail: Arc::default(),
            agenda: OnceLock::new(),
            gets: AtomicUsize::new(0),
            first_call_at: OnceLock::new(),
            was_admitted: AtomicBool::new(false),
            sending,
            receiving,
            gateway: Default::default(),
        })
    }

    /// Only then is the client known to have finished connecting.
    pub fn first_call_at(&self) -> Instant {
        *self.first_call_at.get_or_init(Instant::now)
    }

    /// Returns the rest of the call's work, unless it has ended already. That is boxed, so that each
    /// kind of call takes only the memory that it needs.
    pub fn begin_call(
        self: &Arc<Self>,
        mut call: http::Request<RecvStream>,
        mut to: Responder,
    ) -> Option<BoxFuture<'static, ()>> {
        self.first_call_at();
        self.keepalive.note_call();
        if poll_fn(|context| to.poll_reset(context)).now_or_never().is_some() {
            return None;
        }
        let Head { route, metadata, bytes, reads_status } = match Head::of(&mut call) {
            Ok(head) => head,
            Err(refusal) => {
                match Fault::of(&call) {
                    Some(fault) => fault.answer(to, None, None, &self.tables),
                    None => grpc::fail(to, refusal),
                }
                return None;
            }
        };
        let (this, label) = (self.clone(), route.label());
        let (entry, admit) = (self.tables.entry(), |to| self.admit(label, bytes, to));
        Some(match route {
            Route::Unary(method) => {
                let (to, meter, room) = admit(to)?;
                let stranger = self.stranger(&call);
                let may_shed = metadata.is_sent_again && matches!(method, Method::Kv(_));
                let arrival = may_shed.then(|| self.api.shedding.arrive(&self.inquiry)).flatten();
                let is_get = matches!(method, Method::Kv(KvMethod::Range))
                    && stranger.is_none()
                    && arrival.is_none();
                let (confirmation, body) = (Mutex::default(), Inflow::new(call.into_body()));
                let asked =
                    Asked { method, metadata, confirmation, stranger, arrival, is_in_log: false };
                let call = Unary { asked, body, to, meter, room, reads_status, _entry: entry };
                if is_get { this.begin_get(call)? } else { this.serve_unary(call).boxed() }
            }
            Route::RangeStream => {
                let (to, meter, room) = admit(to)?;
                holding((entry, room), this.stream_range(call, to, meter))
            }
            Route::Observe => {
                let (to, meter, room) = admit(to)?;
                let election = Election::new(this, metadata);
                holding((entry, meter, room), async move { election.observe(call, to).await })
            }
            Route::Health { is_watch } => {
                let (to, room) = self.admit_stream(to)?;
                holding((entry, room), this.serve_health(call, to, is_watch))
            }
            Route::Unsupported(status) => {
                let (to, meter, _room) = admit(to)?;
                meter.end(meters::Outcome::Invalid);
                grpc::fail(to, status);
                return None;
            }
            Route::Watch => {
                let (to, room) = self.admit_stream(to)?;
                // Its watches are tasks of their own, and would not follow it to another thread.
                self.place.own_thread().spawn(Box::pin(watch::serve(this, call, to, room)));
                return None;
            }
            Route::LeaseKeepAlive => {
                let (to, room) = self.admit_stream(to)?;
                let body = call.into_body();
                holding(entry, async move { this.keep_leases_alive(body, to, room).await })
            }
            Route::Gateway => gateway::http2::serve(this, call, bytes, to),
            Route::NotGrpc(fault, status) => {
                let room = self.quota.call(0).filter(|_| call.method() != http::Method::HEAD);
                fault.answer(to, status, room, &self.tables);
                let room = self.quota.call(bytes)?;
                holding((entry, room), not_grpc::drain(Inflow::new(call.into_body())))
            }
        })
    }

    /// Runs the rest of a call's work.
    pub fn start(&self, call: impl Future<Output = ()> + Send + 'static) {
        match self.agenda.get() {
            Some(agenda) => agenda.start(call),
            None => drop(tokio::spawn(thread_share::in_turns(self.quota.client, call))),
        }
    }

    fn begin_get(self: Arc<Self>, mut call: Unary) -> Option<BoxFuture<'static, ()>> {
        if call.body.poll_first(&mut Context::from_waker(Waker::noop())).is_ready() {
            return gets::join_turn(&self, call).map(|call| self.serve_unary(call).boxed());
        }
        // Go's library often sends the headers ahead.
        Some(Box::pin(async move {
            _ = timeout(MESSAGE_PATIENCE, poll_fn(|cx| call.body.poll_first(cx).map(drop))).await;
            if let Some(call) = gets::join_turn(&self, call) {
                Box::pin(self.serve_unary(call)).await;
            }
        }))
    }

    /// Takes room for a call, or refuses it.
    fn admit(
        &self,
        label: &'static str,
        header_bytes: usize,
        to: Responder,
    ) -> Option<(Responder, meters::Request, Grant)> {
        let meter = meters::Request::begin(label, self.meters);
        let Some(room) = self.quota.call(header_bytes) else {
            meter.end(meters::Outcome::Busy);
            grpc::fail(to, errors::busy());
            return None;
        };
        Some((to, meter, room))
    }

    /// For watches and renewals. It comes first, so that calls which are reset at once cannot pile
    /// up for another thread.
    fn admit_stream(&self, to: Responder) -> Option<(Responder, Grant)> {
        let Some(room) = self.quota.watch_call() else {
            // With any other code, a stock client would end its watches for good.
            let refusal = "blindlog: this keeper has no room for more calls with watches";
            grpc::fail(to, Status::unavailable(refusal));
            return None;
        };
        Some((to, room))
    }

    /// Not an `async fn`, whose future would hold `call` twice.
    pub fn serve_unary(self: Arc<Self>, call: Unary) -> impl Future<Output = ()> {
        let Unary { asked: mut call, body, mut to, mut meter, mut room, reads_status, _entry } =
            call;
        async move {
            let _entry = _entry;
            let answer = {
                let mut answer = pin!(self.answer(&mut call, body, &mut meter));
                poll_fn(|context| match answer.as_mut().poll(context) {
                    Poll::Ready(answer) => Poll::Ready(Some(answer)),
                    Poll::Pending => to.poll_reset(context).map(|_| None),
                })
                .await
            };
            let Some(answer) = answer else {
                drop((to, meter));
                room.overdraw(ABANDONED_BYTES);
                return Box::pin(sleep(ABANDONED_TIME)).await;
            };
            let (answer, took) =
                (answer.map_err(|it| self.api.closing.redirect(it)), meter.elapsed());
            turns::note_call(took);
            meter.note_answer(answer.as_ref().map_or(0, |it| it.response.len()), took);
            self.await_mark_in_trail(took, call.is_in_log).await;
            let staleness = meter.stale_seconds();
            meter.end(metering::outcome(&answer));
            match answer {
                Ok(answer) => {
                    let header = self.api.header(answer.shard);
                    let response = answer.into_response(room);
                    if let Some(seconds) = staleness {
                        return Box::pin(self.respond_stale(to, &header, response, seconds)).await;
                    }
                    grpc::respond(to, &header, response, &self.sending, &self.tables).await;
                }
                // Its message could not be read. To gRPC, HTTP's 400 is INTERNAL too.
                Err(status) if !reads_status && status.code() == Code::Internal => {
                    Fault::Body.answer(to, Some(status), Some(room), &self.tables);
                }
                Err(status) => grpc::fail(to, status),
            }
        }
    }

    async fn answer(
        self: &Arc<Self>,
        call: &mut Asked,
        body: Inflow,
        meter: &mut meters::Request,
    ) -> Result<Answer, Status> {
        let Self { api, quota, .. } = &**self;
        let Asked { method, metadata, confirmation, stranger, arrival, is_in_log } = call;
        let is_txn = matches!(method, Method::Kv(KvMethod::Txn));
        let more_bytes = if is_txn { api.txn_limits().bytes } else { 0 };
        let bytes_max = MESSAGE_BYTES_MAX + more_bytes.saturating_sub(records::WRITE_BYTES_MAX);
        let (message, _memory) = self.receive_body(body, bytes_max, stranger.take()).await?;
        meter.note_message(message.len());
        api.shedding.screen(arrival.take(), &message)?;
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
        match *method {
            Method::Kv(method) if is_long || operations.is_some() => {
                let (connection, metadata) = (self.clone(), metadata.clone());
                let mut moved = meter.take();
                let call = async move {
                    let (_operations, mut is_in_log) = (operations, false);
                    let asked = (&metadata, &Mutex::default());
                    let answer =
                        connection.kv(method, message, asked, &mut moved, &mut is_in_log).await;
                    (answer, moved, is_in_log)
                };
                let answer;
                (answer, *meter, *is_in_log) =
                    Box::pin(api.large_calls.clone().run(Box::pin(call))).await;
                answer
            }
            Method::Kv(method) => {
                self.kv(method, message, (metadata, confirmation), meter, is_in_log).await
            }
            // Boxed, so that every other call's task need not have room for it.
            Method::Election(method) => {
                Box::pin(Election::new(self.clone(), metadata.clone()).answer(method, message))
                    .await
            }
            Method::Cluster(question) => Box::pin(self.describe(question, message, metadata)).await,
        }
    }

    /// A call's one message, and the room that it takes.
    pub fn receive(
        &self,
        call: http::Request<RecvStream>,
        bytes_max: usize,
    ) -> impl Future<Output = Result<(Bytes, impl Sized), Status>> {
        let stranger = self.stranger(&call);
        self.receive_body(Inflow::new(call.into_body()), bytes_max, stranger)
    }

    /// A caller that was admitted once is not asked again before its message is read: its connection
    /// ends when it is [shut out](crate::rights::Gate::until_shut_out), and each request is checked.
    fn stranger(&self, call: &http::Request<RecvStream>) -> Option<Stranger> {
        if self.was_admitted.load(Relaxed) {
            return None;
        }
        if self.api.gate.admits(&self.caller) {
            self.was_admitted.store(true, Relaxed);
            return None;
        }
        let method = call.uri().path().rsplit('/').next().unwrap_or_default();
        Some(Box::new((method.to_owned(), User::of(call.headers()))))
    }

    async fn receive_body(
        &self,
        mut stream: Inflow,
        bytes_max: usize,
        stranger: Option<Stranger>,
    ) -> Result<(Bytes, impl Sized), Status> {
        let Self { api, caller, quota, .. } = self;
        // Before a revoked client can take up memory.
        if let Some(stranger) = stranger {
            let _unread = quota.unread(CALL_WINDOW_BYTES)?;
            let checked = stream.gather_during(api.gate.check(caller, Need::Admission)).await;
            stream.gather_during(self.await_room_in_trail()).await;
            self.audit_denial(&stranger.0, &stranger.1, checked)?;
        }
        let arrival = pin!(async {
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

    async fn kv(
        &self,
        kind: KvMethod,
        message: Bytes,
        (metadata, confirmation): (&Metadata, &Mutex<Option<Confirmation>>),
        meter: &mut meters::Request,
        is_in_log: &mut bool,
    ) -> Result<Answer, Status> {
        let Self { api, caller, quota, .. } = self;
        let request = kind.decode(message.clone())?;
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
        let Metadata { deadline, shard, .. } = *metadata;
        let terms = Terms { deadline, ids: &ids, shard, witness, confirmation };
        meter.note_dispatch();
        if stale::is_asked_for(&request, permit) {
            return Box::pin(self.read_even_if_stale(request, permit, terms, meter, entry)).await;
        }
        let mut answer = api.kv(request, permit, quota, terms, meter).await;
        let Some(read) = read else {
            *is_in_log = witness.is_in_log();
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
            answer =
                Box::pin(api.kv(kind.decode(read.clone())?, permit, quota, terms, meter)).await;
        }
        if api.gate.is_outdated(permit) {
            audit::unless_failed(
                api.gate.check_again(caller, Need::Request(&kind.decode(read)?)),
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

/// Boxes `work`, and drops `held` when that ends.
fn holding(
    held: impl Send + 'static,
    work: impl Future<Output = ()> + Send + 'static,
) -> BoxFuture<'static, ()> {
    work.map(move |()| drop(held)).boxed()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_call_is_charged_for_the_size_of_its_task() {
        fn task_bytes<A, B, Task>(_: impl Fn(A, B) -> Task) -> usize {
            size_of::<Task>()
        }
        assert!(task_bytes(Connection::serve_unary) + (1 << 10) <= crate::quota::CALL_BYTES);
    }
}
