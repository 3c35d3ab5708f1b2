//! etcd's Watch service. One call carries any number of watches, each a task of its own.
//!
//! ```text
//!  log ─▶ Tail ─wakes─▶ Watcher ─page─▶ outbox ─▶ client
//!  store ──history──────▶ │
//! ```
//!
//! A watch is only a range and the next revision that it needs. It waits for news, then for room
//! to send a page, and only then reads that page. So nothing queues up for a slow client: its
//! watches just fall behind, and are cancelled as compacted if history overtakes them.

mod sleepers;
mod source;
mod tail;
mod watcher;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use etcd_proto::watch_request::RequestUnion::{CancelRequest, CreateRequest, ProgressRequest};
use etcd_proto::{WatchCreateRequest, WatchRequest, WatchResponse};
use h2::RecvStream;
use keeper::Refusal;
use prost::Message;
use tokio::sync::{mpsc, watch};
use tokio::task::{AbortHandle, JoinSet};
use tonic::Status;

use crate::connection::Connection;
use crate::grpc::{self, Outgoing, Requests, Responder};
use crate::quota::{Lane, Lanes};
use crate::rights::Need;
use crate::{Api, errors};
pub use source::Tails;
use watcher::Watcher;

/// The id in the answer to a request that made no watch.
const NO_WATCH: i64 = -1;
/// Pages that one call may have in hand. A stalled call leaves room for its connection's others.
const CALL_PAGES: usize = 4;

/// What the watches of one call share.
struct Call {
    connection: Arc<Connection>,
    /// Whether the client wants to be told that there is no leader.
    requires_leader: bool,
    outbox: mpsc::Sender<Letter>,
    pages: Lanes,
    progress_requests: watch::Sender<()>,
    /// Each watch holds a copy while its shard answers.
    served: Arc<()>,
}

/// Responses that go out back to back, and the room that they take.
struct Letter {
    responses: Vec<Bytes>,
    /// How long the client may leave them unread.
    patience: Duration,
    _lanes: Vec<Lane>,
}

/// Creates and ends the watches of one call.
struct Watches {
    call: Arc<Call>,
    /// Each ends with its watch's last response, or with a reason to end the call.
    tasks: JoinSet<Result<WatchResponse, Status>>,
    by_id: HashMap<i64, AbortHandle>,
    /// The watches that the client has cancelled, until their tasks have ended.
    cancelled: HashMap<tokio::task::Id, i64>,
    next_id: i64,
}

pub async fn serve(connection: Arc<Connection>, request: http::Request<RecvStream>, to: Responder) {
    let Connection { api, caller, .. } = &*connection;
    if let Err(status) = api.gate.check(caller, Need::Admission) {
        return grpc::fail(to, status);
    }
    let Some(mut outgoing) = Outgoing::begin(to) else { return };
    let requires_leader = request.headers().get("hasleader").is_some_and(|value| value == "true");
    let (outbox, letters) = mpsc::channel(1);
    let call = Arc::new(Call {
        connection: connection.clone(),
        requires_leader,
        outbox,
        pages: Lanes::new(CALL_PAGES),
        progress_requests: watch::Sender::new(()),
        served: Arc::new(()),
    });
    let watches = Watches {
        call,
        tasks: JoinSet::new(),
        by_id: HashMap::new(),
        cancelled: HashMap::new(),
        next_id: 0,
    };
    // The outbox closes with the last watch, so the status never cuts a response short.
    let ended = tokio::try_join!(
        async { Ok(watches.run(Requests::new(request.into_body())).await) },
        async { deliver(api, letters, &mut outgoing).await.ok_or(()) },
    );
    if let Ok((status, ())) = ended {
        outgoing.end(status);
    }
}

/// `None` if the client has gone.
async fn deliver(api: &Api, mut letters: mpsc::Receiver<Letter>, to: &mut Outgoing) -> Option<()> {
    loop {
        let letter = tokio::select! {
            letter = letters.recv() => letter,
            () = to.abandoned() => return None,
        };
        let Some(letter) = letter else { return Some(()) };
        for response in &letter.responses {
            to.send(&api.header(paxos::ShardId(0)), response.clone(), letter.patience).await?;
        }
    }
}

impl Watches {
    /// As in etcd, the watches go on after the client's last request.
    async fn run(mut self, mut requests: Requests) -> Status {
        loop {
            // A request waits for earlier cancellations, since it may use their ids again.
            let step = tokio::select! {
                Some(ended) = self.tasks.join_next() => self.bury(ended).await,
                request = requests.next(), if self.cancelled.is_empty() => self.obey(request).await,
                // With any text but `no leader`, stock clients resume at another keeper.
                () = self.call.connection.api.until_closing() => {
                    Err(Status::unavailable("blindlog: this keeper is stopping; watch at another"))
                }
            };
            if let Err(status) = step {
                return status;
            }
        }
    }

    async fn obey(&mut self, request: Result<Bytes, Status>) -> Result<(), Status> {
        match grpc::decode::<WatchRequest>(request?)?.request_union {
            Some(CreateRequest(watch)) => self.create(watch).await?,
            Some(CancelRequest(cancel)) => {
                if let Some(task) = self.by_id.get(&cancel.watch_id) {
                    task.abort();
                    self.cancelled.insert(task.id(), cancel.watch_id);
                }
            }
            Some(ProgressRequest(_)) => self.call.progress_requests.send_replace(()),
            None => {}
        }
        Ok(())
    }

    /// Clients match these answers to their requests by order, so they go one at a time.
    async fn create(&mut self, mut watch: WatchCreateRequest) -> Result<(), Status> {
        let call = self.call.clone();
        if watch.key.is_empty() {
            watch.key = Bytes::from_static(&[0]);
        }
        let room = match self.admit(&watch) {
            Ok(room) => room,
            Err(reason) => {
                call.tell(WatchResponse { watch_id: NO_WATCH, created: true, ..cancelled(reason) })
                    .await;
                return Ok(());
            }
        };
        if watch.watch_id == 0 {
            let mut ids = self.next_id..;
            watch.watch_id = ids.find(|id| !self.by_id.contains_key(id)).expect("few are in use");
            self.next_id = ids.start;
        }
        let watch_id = watch.watch_id;
        let begun =
            call.connection.api.begin_watch(&watch).await.map_err(|_| call.unavailable())?;
        call.tell(WatchResponse {
            header: begun.header,
            watch_id,
            created: true,
            ..Default::default()
        })
        .await;
        if begun.canceled {
            call.tell(WatchResponse { watch_id, ..begun }).await;
            return Ok(());
        }
        if watch.start_revision == 0 {
            watch.start_revision = revision(&begun) + 1;
        }
        self.by_id.insert(watch_id, self.tasks.spawn(Watcher::new(call, watch, room).run()));
        Ok(())
    }

    /// The texts are etcd's.
    fn admit(&self, watch: &WatchCreateRequest) -> Result<Lane, &'static str> {
        self.call.check_rights(watch)?;
        if !matches!(watch.range_end[..], [] | [0]) && watch.key >= watch.range_end {
            Err("mvcc: watcher range is empty")
        } else if watch.watch_id != 0 && self.by_id.contains_key(&watch.watch_id) {
            Err("mvcc: duplicate watch ID provided on the WatchStream")
        } else {
            self.call
                .connection
                .quota
                .watch(watch.encoded_len())
                .ok_or("etcdserver: too many requests")
        }
    }

    async fn bury(
        &mut self,
        ended: Result<Result<WatchResponse, Status>, tokio::task::JoinError>,
    ) -> Result<(), Status> {
        let last = match ended {
            Ok(last) => last?,
            Err(aborted) => {
                let watch_id = self.cancelled[&aborted.id()];
                WatchResponse { watch_id, ..cancelled("") }
            }
        };
        let task = self.by_id.remove(&last.watch_id).expect("a task has its id until it ends");
        self.cancelled.remove(&task.id());
        self.call.tell(last).await;
        Ok(())
    }
}

impl Call {
    /// Rights can be taken away, so they are checked again for each page.
    fn check_rights(&self, watch: &WatchCreateRequest) -> Result<(), &'static str> {
        let verdict = self.connection.api.gate.check(&self.connection.caller, Need::Watch(watch));
        verdict
            .map_err(|_| "rpc error: code = PermissionDenied desc = etcdserver: permission denied")
    }

    async fn tell(&self, response: WatchResponse) {
        self.send(vec![response], Duration::MAX, Vec::new()).await;
    }

    async fn send(&self, responses: Vec<WatchResponse>, patience: Duration, lanes: Vec<Lane>) {
        let responses = responses.into_iter().map(|it| it.encode_to_vec().into()).collect();
        // If the client has gone, the call is about to be dropped.
        _ = self.outbox.send(Letter { responses, patience, _lanes: lanes }).await;
    }

    /// Stock clients pass `no leader` on to their caller. On any other text they resume their
    /// watches by themselves, at the next keeper.
    fn unavailable(&self) -> Status {
        if self.requires_leader {
            errors::refused(Refusal::NoLeader)
        } else {
            Status::unavailable("blindlog: this keeper is not following the log; watch at another")
        }
    }
}

fn cancelled(reason: &str) -> WatchResponse {
    WatchResponse { canceled: true, cancel_reason: reason.into(), ..Default::default() }
}

fn revision(response: &WatchResponse) -> i64 {
    response.header.as_ref().map_or(0, |header| header.revision)
}
