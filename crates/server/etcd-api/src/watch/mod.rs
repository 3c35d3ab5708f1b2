//! etcd's Watch service. One call carries any number of watches, each a task of its own.
//!
//! ```text
//!  log ─▶ Tail ─wakes─▶ Watcher ─page─▶ outbox ─▶ client
//!  store ──history──────▶ │
//! ```
//!
//! A watch is only a range and the next revision that it needs. It waits for news, then for room
//! to send a page, and only then reads that page and has its rights confirmed.
//! So nothing queues up for a slow client: its
//! watches just fall behind, and are cancelled as compacted if history overtakes them.
//!
//! Calls that stall can use up the room for full pages. A watch then goes on in small ones, until
//! those calls have [given their room back](parcel).
//!
//! The watches that a change of rights denies end together, in the order of their ids. So neither
//! the time nor the order tells which of them had news.

mod backlog;
mod library;
mod parcel;
mod progress;
mod proxy;
mod resumption;
mod sleepers;
mod source;
mod tail;
mod watcher;

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use etcd_proto::watch_create_request::FilterType;
use etcd_proto::watch_request::RequestUnion::{CancelRequest, CreateRequest, ProgressRequest};
use etcd_proto::{WatchCreateRequest, WatchRequest, WatchResponse};
use futures_util::FutureExt;
use h2::RecvStream;
use http::header::USER_AGENT;
use keeper::Refusal;
use paxos::ShardId;
use prost::Message;
use tokio::sync::{Notify, mpsc, oneshot, watch};
use tokio::task::{self, AbortHandle, JoinError, JoinSet};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tonic::{Code, Status};
use trail::{Action, Keys, Outcome, Touch};

use crate::answer::SHORT_READ;
use crate::audit::User;
use crate::connection::Connection;
use crate::errors;
use crate::grpc::{self, Outgoing, Requests, Responder};
use crate::inflow::Inflow;
use crate::metadata::NamedShard;
use crate::not_grpc::Fault;
use crate::pool::{Grant, Pool, Room};
use crate::receipt::Receipt;
use crate::remote::TELLING_INTERVAL;
use crate::rights::Need;
use backlog::Backlog;
pub use library::{GATEWAY_AGENT, Library};
use parcel::{Parcel, Parcels};
pub use proxy::Proxies;
use resumption::Resumption;
pub use source::{Ask, Source, Tails};
use source::{SMALL_PAGE, may_span_shards};
pub use watcher::OUTAGE;
use watcher::{RETRY_PAUSE, Start, Watcher};

/// The id in the answer to a request that made no watch.
const NO_WATCH: i64 = -1;
const SPANS_SHARDS: &str = "blindlog: the watch spans shards, whose changes are in no common order; \
                            watch each partition by itself, or each shard with the metadata \
                            `blindlog-shard`";
const SHARD_IS_STUCK: &str = "etcdserver: no leader";
const GIVEN_UP: &str =
    "blindlog: a Python client asked for a watch before its last one was created";
const TOO_MANY: &str = "etcdserver: too many requests";

/// Requests that Python queued while it was connecting follow one by one, as its threads take turns.
const SETTLING: Duration = Duration::from_millis(250);
/// A call that takes nothing for this long gives up its pages, if their room is wanted.
const BRIEF_STALL: Duration = Duration::from_millis(500);
const PERMISSION_DENIED: &str =
    "rpc error: code = PermissionDenied desc = etcdserver: permission denied";
/// For the pages that one call has in hand. A stalled call leaves room for its connection's others.
const CALL_PAGE_BYTES: usize = 4 * SHORT_READ.response_bytes;
const CALL_SMALL_PAGE_BYTES: usize = 2 * SMALL_PAGE.response_bytes;

/// What the watches of one call share.
struct Call {
    connection: Arc<Connection>,
    /// Whether the client wants to be told that there is no leader.
    requires_leader: bool,
    library: Library,
    /// Whether `etcd grpc-proxy` would have made this call, and each of its watches so far.
    may_be_proxy: AtomicBool,
    user: User,
    /// If the call names one, its watches concern only that shard's keys.
    shard: Option<ShardId>,
    outbox: mpsc::Sender<Letter>,
    page_bytes: Room,
    small_page_bytes: Room,
    parcels: Arc<Parcels>,
    progress_requests: watch::Sender<Arc<progress::ProgressRequest>>,
    /// Each watch holds a copy while its shard answers.
    served: Arc<()>,
    /// Each long page holds a copy until it is sent. Other connections may be waiting for its
    /// room, so meanwhile the client must not stall, even on an earlier response.
    long_pages: Arc<()>,
}

struct Letter {
    shard: ShardId,
    contents: Contents,
    receipt: Option<Arc<Receipt>>,
    _long_page: Option<Arc<()>>,
    _unsent: Option<oneshot::Sender<()>>,
}

enum Contents {
    WithoutEvents(Bytes),
    Page(Arc<Parcel>),
}

/// A watch's last response, or a reason to end the whole call.
type Ending = Result<WatchResponse, Status>;

/// Creates and ends the watches of one call.
struct Watches {
    call: Arc<Call>,
    tasks: JoinSet<Ending>,
    by_id: HashMap<i64, Open>,
    /// The watches that the client has cancelled, until their tasks have ended.
    cancelled: HashMap<task::Id, i64>,
    /// The tasks of watches that have been denied, until they have ended.
    denied: HashSet<task::Id>,
    next_id: i64,
    /// When each shard was last found to be stuck, so that further watches need not wait as long.
    stuck_at: HashMap<ShardId, Instant>,
    resumption: Resumption,
    backlog: Backlog,
    /// Has a task if this call has the proxy's probe.
    probe: JoinSet<()>,
    /// It tells the number of shards, so a call that began denied gets it only once a watch is allowed.
    shard_error: Option<Status>,
}

/// A watch of which its client is yet to be told.
struct Begun {
    shard: ShardId,
    watch: WatchCreateRequest,
    room: Grant,
    response: WatchResponse,
    start: Start,
}

/// A watch that has been sent `created`, and nothing else.
struct Announced {
    shard: ShardId,
    watch: WatchCreateRequest,
    room: Grant,
    begun: WatchResponse,
    start: Start,
}

struct Open {
    shard: ShardId,
    /// Only its key and range end.
    range: Arc<WatchCreateRequest>,
    task: AbortHandle,
}

pub async fn serve(
    connection: Arc<Connection>,
    request: http::Request<RecvStream>,
    to: Responder,
    room: Grant,
) {
    let Connection { api, caller, quota, .. } = &*connection;
    let requires_leader = request.headers().get("hasleader").is_some_and(|value| value == "true");
    let library = Library::of(request.headers());
    let is_json = request.headers().get(USER_AGENT).is_some_and(|agent| agent == GATEWAY_AGENT);
    let user = User::of(request.headers());
    let reads_status = Fault::reads_status(&request);
    let shard = NamedShard::of(request.headers());
    let mut stream = Inflow::new(request.into_body());
    let admit = async {
        connection.await_room_in_trail().await;
        api.flushes.mark_start(Duration::ZERO).await;
        api.gate.check(caller, Need::Admission).await
    };
    let checked = stream.gather_during(admit).await;
    let is_admitted = checked.is_ok();
    let mut requests = Requests::new(stream);
    match connection.audit_denial("Watch", &user, checked) {
        Ok(_) => {}
        Err(status) if status.code() == Code::PermissionDenied => {
            // The proxy would tell nobody. Each of its watches is denied by itself.
            if is_json
                || !(library.may_be_proxy() && connection.is_call_of_proxy(&mut requests).await)
            {
                return grpc::fail(to, status);
            }
        }
        Err(_) => return grpc::fail(to, unavailable(requires_leader)),
    }
    // Once the response has begun, its HTTP status is 200.
    if !reads_status {
        tokio::select! {
            checked = requests.check_first() => if let Err(status) = checked {
                return Fault::Body.answer(to, Some(status), Some(room), &connection.tables);
            },
            () = api.until_closing() => {}
            () = connection.keepalive.until_making_way() => {}
        }
    }
    let (shard, shard_error) = match shard.in_cluster(&api.cluster) {
        Ok(shard) => (shard, None),
        Err(status) if is_admitted => return grpc::fail(to, status),
        Err(status) => (None, Some(status)),
    };
    let Some(mut outgoing) = Outgoing::begin(to, &connection.tables) else { return };
    let (outbox, letters) = mpsc::channel(1);
    let call = Arc::new(Call {
        connection: connection.clone(),
        requires_leader,
        library,
        may_be_proxy: AtomicBool::new(library.may_be_proxy() && !requires_leader),
        user,
        shard,
        outbox,
        page_bytes: Pool::new(CALL_PAGE_BYTES).room(quota.client),
        small_page_bytes: Pool::new(CALL_SMALL_PAGE_BYTES).room(quota.client),
        parcels: Arc::default(),
        progress_requests: watch::Sender::default(),
        served: Arc::new(()),
        long_pages: Arc::new(()),
    });
    let long_pages = Arc::downgrade(&call.long_pages);
    let (page_bytes, small_page_bytes) = (call.page_bytes.clone(), call.small_page_bytes.clone());
    // A watch that makes do with small pages wants the room too, though it does not wait for it.
    let is_used_up =
        || quota.pages.is_wanted() || quota.pages.try_take(SHORT_READ.response_bytes).is_none();
    // Many stalled watchers together would otherwise keep all the room for pages that their connection or name has.
    let is_in_the_way = || (page_bytes.is_in_use() || small_page_bytes.is_in_use()) && is_used_up();
    let may_stall = || long_pages.strong_count() == 1 && !is_in_the_way();
    let parcels = call.parcels.clone();
    let make_room = || {
        if is_used_up() || quota.small_pages.is_wanted() {
            parcels.empty();
        }
    };
    let watches = Watches {
        call,
        tasks: JoinSet::new(),
        by_id: HashMap::new(),
        cancelled: HashMap::new(),
        denied: HashSet::new(),
        next_id: library.first_watch_id(),
        stuck_at: HashMap::new(),
        resumption: Resumption::default(),
        backlog: Backlog::default(),
        probe: JoinSet::new(),
        shard_error,
    };
    // The outbox closes with the last watch, so the status never cuts a response short.
    let ended = tokio::try_join!(async { Ok(watches.run(requests).await) }, async {
        deliver(&connection, letters, &mut outgoing, Arc::new(room), may_stall, make_room)
            .await
            .ok_or(())
    },);
    if let Ok((status, ())) = ended {
        outgoing.end(status);
    }
}

/// `None` if the client has gone.
async fn deliver(
    connection: &Connection,
    mut letters: mpsc::Receiver<Letter>,
    to: &mut Outgoing,
    call_room: Arc<Grant>,
    may_stall: impl Fn() -> bool,
    make_room: impl Fn(),
) -> Option<()> {
    loop {
        let letter = tokio::select! {
            letter = letters.recv() => letter,
            () = to.abandoned() => return None,
        };
        let Some(letter) = letter else { return Some(()) };
        if let Some(receipt) = &letter.receipt {
            tokio::select! {
                () = connection.receipts.ping(receipt) => {}
                () = to.abandoned() => return None,
            }
        }
        let progress = Notify::new();
        let sending = async {
            match letter.contents {
                Contents::WithoutEvents(response) => {
                    let response = grpc::holding(response, call_room.clone());
                    // Any revoked certificate can pass for a proxy's, and must learn nothing by that.
                    let header =
                        match connection.api.gate.denies(&connection.caller, Need::Admission) {
                            true => Default::default(),
                            false => connection.api.header(letter.shard),
                        };
                    to.send(&header, response, &may_stall).await
                }
                Contents::Page(parcel) => {
                    parcel.send(connection, to, &call_room, &may_stall, &progress).await
                }
            }
        };
        let stalling = async {
            loop {
                if timeout(BRIEF_STALL, progress.notified()).await.is_err() {
                    make_room();
                }
            }
        };
        tokio::select! {
            biased;
            sent = sending => sent?,
            () = stalling => {}
        }
    }
}

impl Contents {
    fn of(response: &WatchResponse) -> Self {
        Self::WithoutEvents(response.encode_to_vec().into())
    }
}

impl Watches {
    /// As in etcd, the watches go on after the client's last request. But the call then ends with the
    /// last of them, or it would keep its room for as long as its connection lasts.
    async fn run(mut self, mut requests: Requests) -> Status {
        let mut takes_requests = true;
        while takes_requests || !self.by_id.is_empty() {
            // A request waits for earlier cancellations, since it may use their ids again.
            let step = tokio::select! {
                Some(ended) = self.tasks.join_next_with_id() => {
                    requests.stream.gather_during(self.bury(ended)).await
                }
                request = requests.next(), if takes_requests && self.cancelled.is_empty() => {
                    match request {
                        Ok(Some(request)) => self.obey(request, &mut requests).await,
                        Ok(None) => {
                            takes_requests = false;
                            self.call.library.check_end_of_requests()
                        }
                        Err(status) => Err(status),
                    }
                }
                // With any text but `no leader`, stock clients resume at another keeper.
                () = self.call.connection.api.until_closing() => {
                    Err(Status::unavailable("blindlog: this keeper is stopping; watch at another"))
                }
                () = self.call.connection.keepalive.until_making_way() => {
                    Err(Status::unavailable("blindlog: this connection is closing; watch on another"))
                }
            };
            if let Err(status) = step {
                return status;
            }
        }
        Status::ok("")
    }

    async fn obey(&mut self, request: Bytes, requests: &mut Requests) -> Result<(), Status> {
        self.backlog.advance(requests).await;
        match grpc::decode::<WatchRequest>(request)?.request_union {
            Some(CreateRequest(watch)) => {
                let room = self.call.connection.await_room_in_trail();
                requests.stream.gather_during(room).await;
                self.create(watch, requests).await?
            }
            Some(CancelRequest(cancel)) => {
                if let Some(Open { task, .. }) = self.by_id.get(&cancel.watch_id) {
                    task.abort();
                    self.cancelled.insert(task.id(), cancel.watch_id);
                }
            }
            Some(ProgressRequest(_)) => {
                _ = self.call.progress_requests.send_replace(Arc::default())
            }
            None => {}
        }
        Ok(())
    }

    /// Clients match these answers to their requests by order, so they go one at a time.
    async fn create(
        &mut self,
        watch: WatchCreateRequest,
        requests: &mut Requests,
    ) -> Result<(), Status> {
        if let Some(begun) = requests.stream.gather_during(self.prepare(watch)).await? {
            let may_give_up = self.call.library.may_give_up();
            if may_give_up {
                let settled = sleep_until(self.call.connection.first_call_at() + SETTLING);
                requests.stream.gather_during(settled).await;
                if requests.any_waits(usize::MAX, is_create).await {
                    return Err(Status::unavailable(GIVEN_UP));
                }
            }
            // It may also do so while `created`, or its next request, is on the link.
            let receipt = may_give_up.then(|| Receipt::new(requests.stream.window()));
            let told = requests.stream.gather_during(self.announce(begun, receipt.clone())).await?;
            if let Some(told) = told {
                if let Some(receipt) = receipt {
                    let sent_before = requests.stream.gather_during(receipt.unread_bytes()).await;
                    if requests.any_waits(sent_before, is_create).await {
                        return Err(Status::unavailable(GIVEN_UP));
                    }
                }
                requests.stream.gather_during(self.start(told)).await?;
            }
        }
        Ok(())
    }

    /// `None` if the watch has been refused.
    async fn prepare(&mut self, mut watch: WatchCreateRequest) -> Result<Option<Begun>, Status> {
        let call = self.call.clone();
        call.may_be_proxy.fetch_and(proxy::may_have_sent(&watch), Relaxed);
        if proxy::is_its_probe(&watch) && self.probe.is_empty() {
            self.probe.spawn(call.connection.api.clone().make_proxy_known(call.key()));
        }
        watch.names_shard = call.shard.is_some();
        // Every change is held against these, and the message may have any number.
        let is_set = |filter: &i32| watch.filters.contains(filter);
        watch.filters = [FilterType::Noput, FilterType::Nodelete]
            .map(i32::from)
            .into_iter()
            .filter(is_set)
            .collect();
        // As decoded they are slices, which would keep the whole message in memory.
        watch.key = Bytes::copy_from_slice(if watch.key.is_empty() { &[0] } else { &watch.key });
        watch.range_end = Bytes::copy_from_slice(&watch.range_end);
        let Connection { api, caller, .. } = &*call.connection;
        let admitted = match api.gate.check(caller, Need::Watch(&watch)).await {
            Ok(_) => self.shard_error.take().map_or_else(|| Ok(self.admit(&watch)), Err)?,
            Err(status) if status.code() == Code::PermissionDenied => Err(PERMISSION_DENIED),
            Err(_) => return Err(call.unavailable()),
        };
        let outcome = match admitted {
            Ok(_) => Outcome::Ok,
            Err(PERMISSION_DENIED) => Outcome::Denied,
            Err(_) => Outcome::Failed,
        };
        call.audit("Watch", &watch, outcome);
        let (shard, room) = match admitted {
            Ok(admitted) => admitted,
            Err(reason) => return call.tell_last(ShardId(0), refusal(reason)).await.map(|()| None),
        };
        let stand_in = self.resumption.stand_in(shard, watch.start_revision);
        let stand_in = stand_in.filter(|_| !call.library().is_told_the_present(&watch));
        let shared = self.backlog.answer(shard).filter(|_| !may_span_shards(api, &watch));
        let (response, start) = match (stand_in, shared) {
            (_, Some(response))
                if watch.start_revision == 0 || watch.start_revision > revision(&response) =>
            {
                (response, Start::Begun)
            }
            // Only the shard knows whether its start is compacted, so it asks that before its first page.
            (Some(response), _) => (response, Start::Unconfirmed),
            (_, Some(response)) if watch.start_revision > 0 => (response, Start::Unconfirmed),
            _ => match self.begin(shard, &watch).await? {
                Some(begun) => (begun, Start::Begun),
                // Only the shard can tell where a watch from now on begins.
                None if watch.start_revision <= 0 => (cancelled(SHARD_IS_STUCK), Start::Stuck),
                None => (WatchResponse::default(), Start::Stuck),
            },
        };
        Ok(Some(Begun { shard, watch, room, response, start }))
    }

    /// Sends `created`. `None` if the watch has been refused.
    async fn announce(
        &mut self,
        begun: Begun,
        receipt: Option<Arc<Receipt>>,
    ) -> Result<Option<Announced>, Status> {
        let (Begun { shard, mut watch, room, response: begun, start }, call) =
            (begun, self.call.clone());
        if let Err(reason) = call.check_rights(&watch) {
            return call.tell_last(shard, refusal(reason)).await.map(|()| None);
        }
        if !begun.cancel_reason.is_empty() {
            return call.tell_last(shard, refusal(&begun.cancel_reason)).await.map(|()| None);
        }
        if start == Start::Begun {
            self.resumption.note_confirmed(shard, revision(&begun));
        }
        if watch.watch_id == 0 {
            let mut ids = self.next_id..;
            watch.watch_id = ids.find(|id| !self.by_id.contains_key(id)).expect("few are in use");
            self.next_id = ids.start;
        }
        let (mut header, watch_id) = (begun.header.unwrap_or_default(), watch.watch_id);
        header.revision = call.library().created_at(&watch, header.revision);
        if call.library.may_skip_backlog(&watch) && header.revision >= watch.start_revision {
            header.revision = header.revision.min(call.quiet_until(shard, &watch).await);
        }
        let header = Some(header);
        let created = WatchResponse { header, watch_id, created: true, ..Default::default() };
        call.tell(shard, created, receipt).await;
        Ok(Some(Announced { shard, watch, room, begun, start }))
    }

    async fn start(&mut self, announced: Announced) -> Result<(), Status> {
        let Announced { shard, mut watch, room, begun, start } = announced;
        if begun.canceled {
            let last = WatchResponse { watch_id: watch.watch_id, ..begun };
            return self.call.tell_last(shard, last).await;
        }
        if watch.start_revision == 0 {
            watch.start_revision = revision(&begun) + 1;
        }
        self.open(shard, watch, room, start);
        Ok(())
    }

    /// `None` if the shard is stuck at every keeper while another answers. Ending the call would
    /// then not help: a stock client would ask for the same watch first again, and never get to its
    /// others.
    async fn begin(
        &mut self,
        shard: ShardId,
        watch: &WatchCreateRequest,
    ) -> Result<Option<WatchResponse>, Status> {
        if self.stuck_at.get(&shard).is_some_and(|at| at.elapsed() < OUTAGE) {
            return Ok(None);
        }
        // Meanwhile no watch that waits for its shard may end the call.
        let (_served, asked_at) = (self.call.served.clone(), Instant::now());
        let source = self.call.source(shard);
        loop {
            if let Ok(begun) = source.begin(watch).await {
                if !begun.canceled {
                    self.backlog.note_confirmed(shard, revision(&begun));
                }
                return Ok(Some(begun));
            }
            if self.call.requires_leader || !source.another_shard_answers().await {
                return Err(self.call.unavailable());
            }
            if asked_at.elapsed() > OUTAGE {
                if source.may_answer_elsewhere(watch).await {
                    return Err(self.call.unavailable());
                }
                self.stuck_at.insert(shard, Instant::now());
                return Ok(None);
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// The task sees to its own rights, since this one may be waiting for a client that has stalled.
    fn open(&mut self, shard: ShardId, watch: WatchCreateRequest, room: Grant, start: Start) {
        let (watch_id, key, range_end) =
            (watch.watch_id, watch.key.clone(), watch.range_end.clone());
        let range = Arc::new(WatchCreateRequest { key, range_end, ..Default::default() });
        let (connection, watched) = (self.call.connection.clone(), range.clone());
        let watcher = Watcher::new(self.call.clone(), shard, watch, room);
        let task = self.tasks.spawn(async move {
            let Connection { api, caller, .. } = &*connection;
            tokio::select! {
                ending = watcher.run(start) => ending,
                () = api.gate.until_denied(caller, Need::Watch(&watched)) => Ok(denial(watch_id)),
            }
        });
        self.by_id.insert(watch_id, Open { shard, range, task });
    }

    /// The texts are etcd's, where it has one.
    fn admit(&self, watch: &WatchCreateRequest) -> Result<(ShardId, Grant), &'static str> {
        let Connection { api, quota, .. } = &*self.call.connection;
        if !matches!(watch.range_end[..], [] | [0]) && watch.key >= watch.range_end {
            return Err("mvcc: watcher range is empty");
        }
        if watch.watch_id != 0 && self.by_id.contains_key(&watch.watch_id) {
            return Err("mvcc: duplicate watch ID provided on the WatchStream");
        }
        let shard =
            self.call.shard.or_else(|| api.shard_map.shard_of_range(&watch.key, &watch.range_end));
        let room = quota.watch(watch.encoded_len());
        Ok((shard.ok_or(SPANS_SHARDS)?, room.ok_or(TOO_MANY)?))
    }

    async fn bury(&mut self, ended: Result<(task::Id, Ending), JoinError>) -> Result<(), Status> {
        let task = ended.as_ref().map_or_else(JoinError::id, |(task, _)| *task);
        if self.denied.remove(&task) {
            return Ok(());
        }
        let last = match ended {
            Ok((_, ending)) => ending?,
            Err(_) => WatchResponse { watch_id: self.cancelled[&task], ..cancelled("") },
        };
        if last.cancel_reason == PERMISSION_DENIED {
            self.end_denied(last.watch_id).await?;
            self.denied.remove(&task);
            return Ok(());
        }
        let open = self.by_id.remove(&last.watch_id).expect("an id outlasts its task");
        self.cancelled.remove(&task);
        self.call.tell_last(open.shard, last).await
    }

    /// Ends the watch that was the `first` to be denied, and all others that are.
    async fn end_denied(&mut self, first: i64) -> Result<(), Status> {
        let Connection { api, caller, .. } = &*self.call.connection;
        let is_denied = |&id: &i64, open: &mut Open| {
            id == first || api.gate.denies(caller, Need::Watch(&open.range))
        };
        let mut ended = Vec::from_iter(self.by_id.extract_if(is_denied));
        ended.sort_by_key(|(id, _)| *id);
        for (_, Open { task, .. }) in &ended {
            task.abort();
            self.cancelled.remove(&task.id());
            self.denied.insert(task.id());
        }
        for (id, open) in ended {
            self.call.tell_last(open.shard, denial(id)).await?;
        }
        Ok(())
    }
}

impl Call {
    fn key(&self) -> u64 {
        self.connection.caller.proof.cert.key.0
    }

    fn library(&self) -> Library {
        let is_proxy =
            self.may_be_proxy.load(Relaxed) && self.connection.api.proxies.has(self.key());
        if is_proxy { Library::Proxy } else { self.library }
    }

    /// A revision up to which `watch` has no events. It waits for no room to find a later one.
    async fn quiet_until(&self, shard: ShardId, watch: &WatchCreateRequest) -> i64 {
        let page = async {
            let room = self.room_for_small_page().now_or_never()?;
            self.source(shard).small_page(watch, room).await.ok()?
        };
        let page = page.await.map(|it| it.response);
        let quiet = page.filter(|it| it.event_count() == 0 && !it.rest.canceled);
        quiet.map_or(watch.start_revision - 1, |it| revision(&it.rest))
    }

    fn source(&self, shard: ShardId) -> Source<'_> {
        Source { api: &self.connection.api, shard, client: self.connection.quota.client }
    }

    fn audit(&self, method: &str, watch: &WatchCreateRequest, outcome: Outcome) {
        let touch = Touch::new(Action::Watch, Keys::of(&watch.key, &watch.range_end));
        let ending = trail::Ending { revision: watch.start_revision, ..trail::Ending::of(outcome) };
        self.connection.audit(method, &self.user, [touch]).end(ending);
    }

    /// Rights can be taken away, so they are checked again for each page.
    fn check_rights(&self, watch: &WatchCreateRequest) -> Result<(), &'static str> {
        let Connection { api, caller, .. } = &*self.connection;
        api.gate.check_again(caller, Need::Watch(watch)).map(drop).map_err(|_| PERMISSION_DENIED)
    }

    /// Room for the largest short page. What a page does not need of it is given back.
    async fn room_for_page(&self, is_behind: bool) -> Vec<Grant> {
        let (bytes, quota) = (SHORT_READ.response_bytes, &self.connection.quota);
        let own = self.page_bytes.wait(bytes).await;
        match is_behind {
            true => vec![own, quota.page_of_backlog().await],
            false => vec![own, quota.pages.wait(bytes).await],
        }
    }

    async fn room_for_small_page(&self) -> Vec<Grant> {
        let (bytes, shared) = (SMALL_PAGE.response_bytes, &self.connection.quota.small_pages);
        vec![self.small_page_bytes.wait(bytes).await, shared.wait(bytes).await]
    }

    /// Whether a watch may read more pages before its last are sent. Only while there is ample room,
    /// or a few calls that stall would take it all.
    fn may_read_ahead(&self) -> bool {
        self.connection.quota.pages.is_ample()
    }

    async fn tell(&self, shard: ShardId, response: WatchResponse, receipt: Option<Arc<Receipt>>) {
        let contents = Contents::of(&response);
        // If the client has gone, the call is about to be dropped.
        _ = self
            .outbox
            .send(Letter { shard, contents, receipt, _long_page: None, _unsent: None })
            .await;
    }

    /// Tells that a watch has ended or was refused. An error ends the call, in its place or after it.
    async fn tell_last(&self, shard: ShardId, last: WatchResponse) -> Result<(), Status> {
        if proxy::needs_another_form(&last)
            && self.may_be_proxy.load(Relaxed)
            && self.connection.has_key_of_proxy(TELLING_INTERVAL).await
        {
            for response in proxy::in_place_of(last) {
                self.tell(shard, response, None).await;
            }
            return Ok(());
        }
        self.library.check_last(&last)?;
        self.tell(shard, last.clone(), None).await;
        self.library.check_after_last(&last).await
    }

    /// The rights are checked last, since a client may keep us waiting as long as it likes.
    /// The result ends once the responses have been sent.
    async fn send(
        &self,
        shard: ShardId,
        watch: &WatchCreateRequest,
        contents: Contents,
        is_long: bool,
    ) -> Result<oneshot::Receiver<()>, &'static str> {
        let (unsent, sent) = oneshot::channel();
        let _long_page = is_long.then(|| self.long_pages.clone());
        if let Ok(place) = self.outbox.reserve().await {
            self.check_rights(watch)?;
            let _unsent = Some(unsent);
            place.send(Letter { shard, contents, receipt: None, _long_page, _unsent });
        }
        Ok(sent)
    }

    fn unavailable(&self) -> Status {
        unavailable(self.requires_leader)
    }
}

/// Stock clients pass `no leader` on to their caller. On any other text they resume their watches
/// by themselves, at the next keeper.
fn unavailable(requires_leader: bool) -> Status {
    if requires_leader {
        errors::refused(Refusal::NoLeader)
    } else {
        Status::unavailable("blindlog: this keeper is not following the log; watch at another")
    }
}

fn is_create(request: Bytes) -> bool {
    creates(request, |_| true)
}

fn creates(request: Bytes, is_such: fn(&WatchCreateRequest) -> bool) -> bool {
    let request = WatchRequest::decode(request).map(|it| it.request_union);
    matches!(request, Ok(Some(CreateRequest(watch))) if is_such(&watch))
}

fn refusal(reason: &str) -> WatchResponse {
    WatchResponse { watch_id: NO_WATCH, created: true, ..cancelled(reason) }
}

fn denial(watch_id: i64) -> WatchResponse {
    WatchResponse { watch_id, ..cancelled(PERMISSION_DENIED) }
}

fn cancelled(reason: &str) -> WatchResponse {
    WatchResponse { canceled: true, cancel_reason: reason.into(), ..Default::default() }
}

fn revision(response: &WatchResponse) -> i64 {
    response.header.as_ref().map_or(0, |header| header.revision)
}
