//! A [`Watcher`] is one watch, from its creation to its last response.

use std::sync::Arc;
use std::time::Duration;

use etcd_proto::{ResponseHeader, WatchCreateRequest, WatchResponse};
use paxos::ShardId;
use prost::Message;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use tonic::Status;

use super::source::{Page, Source};
use super::{Call, cancelled, revision};
use crate::quota::Lane;

/// etcd waits ten minutes. Under a heavy load our history may be far shorter than that, and a quiet
/// watch can be resumed only from a revision that its client has heard of.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);
/// The tail is seldom further behind a confirmed read than this.
const GOAL_PAUSE: Duration = Duration::from_millis(2);
/// A shard that gives no answer for this long is not just changing its leader.
const OUTAGE: Duration = Duration::from_secs(3);
const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// A response is cut into fragments of about this size, for a watch that asks for that.
const FRAGMENT_BYTES: usize = 2 << 20;

pub struct Watcher {
    call: Arc<Call>,
    shard: ShardId,
    /// Its start revision moves on, and is always the first that the client has not been told of.
    watch: WatchCreateRequest,
    progress_requests: watch::Receiver<()>,
    /// Progress is to be reported on reaching this revision.
    progress_goal: Option<i64>,
    spoke_at: Instant,
    meter: meters::Watch,
    _room: Lane,
}

impl Watcher {
    pub fn new(call: Arc<Call>, shard: ShardId, mut watch: WatchCreateRequest, room: Lane) -> Self {
        watch.start_revision = watch.start_revision.max(1);
        let progress_requests = call.progress_requests.subscribe();
        Self {
            call,
            shard,
            watch,
            progress_requests,
            progress_goal: None,
            spoke_at: Instant::now(),
            meter: meters::Watch::begin(shard.0),
            _room: room,
        }
    }

    /// Returns its last response. A shard that does not answer ends the whole call, so that the
    /// client tries another keeper, unless that would break off watches that are doing well.
    pub async fn run(mut self) -> Result<WatchResponse, Status> {
        let call = self.call.clone();
        let source = Source { api: &call.connection.api, shard: self.shard };
        loop {
            let served = call.served.clone();
            let asked_at = loop {
                let asked_at = Instant::now();
                match self.step(source).await {
                    Ok(None) => {}
                    Ok(Some(last)) => return Ok(last),
                    Err(_) => break asked_at,
                }
            };
            drop(served);
            loop {
                let is_alone = Arc::strong_count(&call.served) == 1;
                if asked_at.elapsed() > OUTAGE && (call.requires_leader || is_alone) {
                    return Err(call.unavailable());
                }
                sleep(RETRY_PAUSE).await;
                if source.begin(&self.watch).await.is_ok() {
                    break;
                }
            }
        }
    }

    /// Waits for news and sends a page of it. Returns the watch's last response, if it has ended.
    async fn step(&mut self, source: Source<'_>) -> Result<Option<WatchResponse>, Status> {
        if self.progress_requests.borrow_and_update().has_changed() {
            self.progress_goal = Some(revision(&source.begin(&self.watch).await?));
        }
        let mut requests = self.progress_requests.clone();
        let nudge = async { _ = requests.changed().await };
        let lull = source.wait(&self.watch, self.patience(), nudge).await?;
        let mut through = lull.quiet_until;
        self.watch.start_revision = self.watch.start_revision.max(through + 1);
        if lull.has_news {
            let turn = self.call.pages.wait().await;
            let mut page = source.page(&self.watch, &self.call.connection.quota).await?;
            if let Err(reason) = self.call.check_rights(&self.watch) {
                page.response = cancelled(reason);
            }
            page.response.watch_id = self.watch.watch_id;
            if page.response.canceled {
                return Ok(Some(page.response));
            }
            page.lanes.push(turn);
            through = revision(&page.response);
            self.send(page).await;
        }
        self.pass(through).await;
        Ok(None)
    }

    /// How long until there may be progress to report.
    fn patience(&self) -> Duration {
        match self.progress_goal {
            Some(_) => GOAL_PAUSE,
            None if self.watch.progress_notify => {
                PROGRESS_INTERVAL.saturating_sub(self.spoke_at.elapsed())
            }
            None => Duration::MAX,
        }
    }

    async fn send(&mut self, Page { response, lanes, is_long }: Page) {
        if !response.events.is_empty() {
            self.meter.sent(response.events.len());
            let responses = if self.watch.fragment { fragments(response) } else { vec![response] };
            self.call.send(self.shard, responses, lanes, is_long).await;
            self.spoke_at = Instant::now();
        }
    }

    /// Moves past `revision`, of which the client has all events, and says so if that is due.
    /// Each watch answers for itself, since revisions differ from shard to shard.
    async fn pass(&mut self, revision: i64) {
        let is_asked = self.progress_goal.take_if(|goal| *goal <= revision).is_some();
        let is_due = self.watch.progress_notify && self.spoke_at.elapsed() >= PROGRESS_INTERVAL;
        if is_asked || is_due {
            self.spoke_at = Instant::now();
        }
        // A client resumes after the revision it was last told, even if it had asked for a later one.
        if revision + 1 < self.watch.start_revision {
            return;
        }
        self.watch.start_revision = revision + 1;
        if is_asked || is_due {
            let header = Some(ResponseHeader { revision, ..Default::default() });
            let progress =
                WatchResponse { header, watch_id: self.watch.watch_id, ..Default::default() };
            self.call.tell(self.shard, progress).await;
        }
    }
}

fn fragments(mut whole: WatchResponse) -> Vec<WatchResponse> {
    let events = std::mem::take(&mut whole.events);
    let (mut fragments, mut bytes) = (Vec::new(), 0);
    let mut open = whole.clone();
    for event in events {
        bytes += event.encoded_len();
        if bytes > FRAGMENT_BYTES && !open.events.is_empty() {
            fragments.push(WatchResponse {
                fragment: true,
                ..std::mem::replace(&mut open, whole.clone())
            });
            bytes = event.encoded_len();
        }
        open.events.push(event);
    }
    fragments.push(open);
    fragments
}
