//! A [`Watcher`] is one watch, from its creation to its last response.

use std::sync::Arc;
use std::time::Duration;

use etcd_proto::{ResponseHeader, WatchCreateRequest, WatchResponse};
use futures_util::FutureExt;
use paxos::ShardId;
use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, sleep};
use tonic::Status;

use super::progress::ProgressRequest;
use super::source::{Page, Source};
use super::tail::Lull;
use super::{Call, Contents, cancelled, revision};
use crate::pool::Grant;

/// etcd waits ten minutes. Under a heavy load our history may be far shorter than that, and a quiet
/// watch can be resumed only from a revision that its client has heard of.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);
/// The tail is seldom further behind a confirmed read than this.
const GOAL_PAUSE: Duration = Duration::from_millis(2);
/// A shard that gives no answer for this long is not just changing its leader.
pub const OUTAGE: Duration = Duration::from_secs(3);
pub const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// A watch may last for months, so the audit trail is told this often that it still gets events.
const AUDIT_INTERVAL: Duration = Duration::from_secs(60);

/// What its shard had said of a watch when its client was sent `created`.
#[derive(Clone, Copy, PartialEq)]
pub enum Start {
    Begun,
    /// It had not been asked.
    Unconfirmed,
    /// It had not answered.
    Stuck,
}

pub struct Watcher {
    call: Arc<Call>,
    shard: ShardId,
    /// Its start revision moves on, and is always the first that the client has not been told of.
    watch: WatchCreateRequest,
    progress_requests: watch::Receiver<Arc<ProgressRequest>>,
    /// Progress is to be reported on reaching this revision.
    progress_goal: Option<i64>,
    spoke_at: Instant,
    audited_at: Instant,
    /// See [`records::watch::page`].
    nears_erasure: bool,
    /// Whether its last page was full.
    is_behind: bool,
    /// Ends once it has been sent.
    last_page: Option<oneshot::Receiver<()>>,
    meter: meters::Watch,
    _room: Grant,
}

impl Watcher {
    pub fn new(
        call: Arc<Call>,
        shard: ShardId,
        mut watch: WatchCreateRequest,
        room: Grant,
    ) -> Self {
        watch.start_revision = watch.start_revision.max(1);
        let progress_requests = call.progress_requests.subscribe();
        Self {
            call,
            shard,
            watch,
            progress_requests,
            progress_goal: None,
            spoke_at: Instant::now(),
            audited_at: Instant::now(),
            nears_erasure: false,
            is_behind: false,
            last_page: None,
            meter: meters::Watch::begin(shard.0),
            _room: room,
        }
    }

    /// Returns its last response. A shard that does not answer ends the whole call, so that the
    /// client tries another keeper, unless that would only break off watches that are doing well.
    pub async fn run(mut self, start: Start) -> Result<WatchResponse, Status> {
        let call = self.call.clone();
        let source = call.source(self.shard);
        if start != Start::Begun {
            let (asked_at, mut prompt) = (Instant::now(), None);
            if start == Start::Unconfirmed {
                let _served = call.served.clone();
                prompt = source.begin(&self.watch).await.ok();
            }
            let begun = match prompt {
                Some(begun) => begun,
                None => self.until_answered(source, asked_at).await?,
            };
            if begun.canceled {
                let last = call.check_rights(&self.watch).map_or_else(cancelled, |()| begun);
                return Ok(WatchResponse { watch_id: self.watch.watch_id, ..last });
            }
        }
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
            self.until_answered(source, asked_at).await?;
        }
    }

    async fn until_answered(
        &self,
        source: Source<'_>,
        asked_at: Instant,
    ) -> Result<WatchResponse, Status> {
        let failed_at = Instant::now();
        loop {
            let is_alone = Arc::strong_count(&self.call.served) == 1;
            if asked_at.elapsed() > OUTAGE && (self.call.requires_leader || is_alone)
                || failed_at.elapsed() > OUTAGE && source.may_answer_elsewhere(&self.watch).await
            {
                return Err(self.call.unavailable());
            }
            sleep(RETRY_PAUSE).await;
            if let Ok(begun) = source.begin(&self.watch).await {
                return Ok(begun);
            }
        }
    }

    /// Waits for news and sends some pages of it. Returns the watch's last response, if it has ended.
    async fn step(&mut self, source: Source<'_>) -> Result<Option<WatchResponse>, Status> {
        // A request counts as seen only once it has a goal, since the shard may fail to give one.
        let mut requests = self.progress_requests.clone();
        let request =
            Some(requests.borrow_and_update()).filter(|it| it.has_changed()).map(|it| it.clone());
        if let Some(request) = request {
            let begun = request.confirm(source, &self.watch).await?;
            // A refusal names no revision, and a tail that is behind would still give pages. A watch
            // that is only compacted has its goal, and the tail may have all that it needs.
            if !begun.cancel_reason.is_empty() {
                source.confirm_rights().await?;
                let last = self.call.check_rights(&self.watch).map_or_else(cancelled, |()| begun);
                return Ok(Some(WatchResponse { watch_id: self.watch.watch_id, ..last }));
            }
            self.progress_goal = Some(revision(&begun));
            self.progress_requests = requests.clone();
        }
        let nudge = async { _ = requests.changed().await };
        let lull = match self.nears_erasure {
            true => Lull { quiet_until: self.watch.start_revision - 1, has_news: true },
            false => source.wait(&self.watch, self.patience(), nudge).await?,
        };
        self.watch.start_revision = self.watch.start_revision.max(lull.quiet_until + 1);
        let mut pages = if lull.has_news { self.read_pages(source).await? } else { Vec::new() };
        let through = covered_by(&pages).unwrap_or(lull.quiet_until);
        for page in pages.iter_mut().filter(|page| !page.response.rest.canceled) {
            self.nears_erasure = std::mem::take(&mut page.response.rest.compact_revision) > 0;
        }
        pages.retain(|page| page.response.rest.canceled || page.response.event_count() > 0);
        if pages.is_empty() && !self.owes_progress(through) {
            self.watch.start_revision = self.watch.start_revision.max(through + 1);
            return Ok(None);
        }

        // This keeper may be far behind. The pages are in hand first, so that however long they
        // took to come, the client still had its rights after that.
        source.confirm_rights().await?;
        let last = self.tell(pages, through).await.unwrap_or_else(|reason| Some(cancelled(reason)));
        Ok(last.map(|last| WatchResponse { watch_id: self.watch.watch_id, ..last }))
    }

    /// Reads on while pages are full and there is room, so that they share one confirmation. It
    /// waits for room only while it holds none, since other watches may be doing the same.
    async fn read_pages(&mut self, source: Source<'_>) -> Result<Vec<Page>, Status> {
        if let Some(sent) = self.last_page.take().filter(|_| !self.call.may_read_ahead()) {
            _ = sent.await;
        }
        let (mut watch, mut pages) = (self.watch.clone(), Vec::new());
        let mut page = self.first_page(source).await?;
        loop {
            let bytes = page.response.weight();
            page.shrink_room();
            watch.start_revision = revision(&page.response.rest) + 1;
            self.is_behind = bytes >= records::watch::PAGE_BYTES;
            let reads_on = self.is_behind && !page.is_long && self.call.may_read_ahead();
            pages.push(page);
            let room = reads_on.then(|| self.call.room_for_page(true).now_or_never()).flatten();
            let Some(room) = room else { return Ok(pages) };
            page = source.page(&watch, &self.call.connection.quota, room).await?;
        }
    }

    /// A small one, if there is room for that sooner and the next events fit.
    async fn first_page(&self, source: Source<'_>) -> Result<Page, Status> {
        let (room, is_small) = tokio::select! {
            biased;
            room = self.call.room_for_page(self.is_behind) => (room, false),
            room = self.call.room_for_small_page() => (room, true),
        };
        let room = match is_small {
            true => match source.small_page(&self.watch, room).await? {
                Some(page) => return Ok(page),
                None => self.call.room_for_page(self.is_behind).await,
            },
            false => room,
        };
        source.page(&self.watch, &self.call.connection.quota, room).await
    }

    /// Sends what has been confirmed. Returns the watch's last response, or why it may have none.
    async fn tell(
        &mut self,
        pages: Vec<Page>,
        through: i64,
    ) -> Result<Option<WatchResponse>, &'static str> {
        // A long page's room is held while those before it are sent.
        let is_long = pages.iter().any(|page| page.is_long);
        // All are packed before the first waits for the client.
        let (mut parcels, mut last) = (Vec::new(), None);
        for mut page in pages {
            if page.response.rest.canceled {
                last = Some(page.response.rest);
                break;
            }
            page.response.rest.watch_id = self.watch.watch_id;
            parcels.push((page.response.event_count(), self.call.parcels.pack(self.shard, page)));
        }
        for (events, parcel) in parcels {
            if self.audited_at.elapsed() >= AUDIT_INTERVAL {
                self.call.audit("WatchGoesOn", &self.watch, trail::Outcome::Ok);
                self.audited_at = Instant::now();
            }
            self.meter.sent(events);
            let sent =
                self.call.send(self.shard, &self.watch, Contents::Page(parcel), is_long).await?;
            self.last_page = Some(sent);
            self.spoke_at = Instant::now();
        }
        if last.is_some() {
            return self.call.check_rights(&self.watch).map(|()| last);
        }
        // Each watch answers for itself, since revisions differ from shard to shard.
        if self.owes_progress(through) {
            self.progress_goal.take_if(|goal| *goal <= through);
            self.spoke_at = Instant::now();
            // A client resumes after the revision it was last told, even if it had asked for a
            // later one.
            if through + 1 >= self.watch.start_revision {
                let header = Some(ResponseHeader { revision: through, ..Default::default() });
                let progress =
                    WatchResponse { header, watch_id: self.watch.watch_id, ..Default::default() };
                self.call.send(self.shard, &self.watch, Contents::of(&progress), false).await?;
            }
        }
        self.watch.start_revision = self.watch.start_revision.max(through + 1);
        Ok(None)
    }

    /// For a client that has all events up to `revision`.
    fn owes_progress(&self, revision: i64) -> bool {
        self.progress_goal.is_some_and(|goal| goal <= revision)
            || self.watch.progress_notify && self.spoke_at.elapsed() >= PROGRESS_INTERVAL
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
}

/// The revision up to which the pages have every event. The last need not reach furthest: it may
/// come from this keeper, and the one before from the leader.
fn covered_by(pages: &[Page]) -> Option<i64> {
    pages.iter().map(|page| revision(&page.response.rest)).max()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_empty_page_from_a_keeper_that_is_behind_does_not_rewind_the_watch() {
        let page = |revision| {
            let header = Some(ResponseHeader { revision, ..Default::default() });
            let rest = WatchResponse { header, ..Default::default() };
            let response = records::watch::EncodedPage::without_events(rest);
            Page { response, watch: Default::default(), room: Vec::new(), is_long: false }
        };
        assert_eq!(covered_by(&[page(2835), page(2790)]), Some(2835));
    }
}
