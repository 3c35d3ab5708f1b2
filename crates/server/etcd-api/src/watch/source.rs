//! The questions that a watch asks of its shard: here if this keeper holds the shard, and
//! else at its leader. No answer depends on an earlier one, since all that a watch has seen is in
//! its start revision. So each may come from another keeper.

use std::future::ready;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use etcd_proto::{WatchCreateRequest, WatchResponse};
use futures_util::stream::{FuturesUnordered, StreamExt};
use keeper::Refusal;
use keeper_server::Handle;
use parking_lot::Mutex;
use paxos::ShardId;
use prost::Message;
use records::watch::{EncodedPage, History, Shared};
use records::{Budget, Rejection};
use serde::{Deserialize, Serialize};
use store::{ClientId, Meter, Metered};
use tokio::time::{sleep, timeout};
use tonic::Status;

use super::tail::{LINGER, Lull, Tail};
use super::{SPANS_SHARDS, cancelled};
use crate::answer::{LONG_READ, LONG_REMOTE_READ, Outcome, SHORT_READ, SMALL_READ};
use crate::answer::{ReadGuard, is_cold, is_over_budget, sorted_out};
use crate::fetching::has_fetched;
use crate::pool::{Grant, Pool};
use crate::quota::ConnectionQuota;
use crate::remote::Question;
use crate::{Api, errors, grpc};

/// The longest wait for something that cannot wake a watch.
const POLL: Duration = Duration::from_secs(1);

/// About what a question takes on a link, besides its watch.
const QUESTION_BYTES: usize = 128;

/// A small page ends once it is past the first of these, so any revision of 96 KiB fits in the second.
const SMALL_PAGE_BYTES: usize = 32 << 10;
pub const SMALL_PAGE: Budget = Budget { response_bytes: 128 << 10, ..SHORT_READ };

/// For the [`History`] of all shards together. With one shard, it holds the largest revision.
const HISTORY_BYTES: usize = 64 << 20;

pub struct Tails(Vec<ShardTails>);

#[derive(Default)]
struct ShardTails {
    /// While anyone watches the shard here.
    here: Mutex<Option<Arc<Tail>>>,
    /// When this keeper last had the shard's members keep theirs running.
    renewed_elsewhere_at: Mutex<Option<Instant>>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Ask {
    Begin,
    Wait(Duration),
    Page(PageSize),
    HasOtherLeader,
}

/// What a page has room for.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum PageSize {
    Small,
    Short,
    Long,
}

/// A shard, wherever it is.
#[derive(Clone, Copy)]
pub struct Source<'a> {
    pub api: &'a Api,
    pub shard: ShardId,
    pub client: ClientId,
}

/// A shard that this keeper holds.
struct Local<'a> {
    api: &'a Api,
    shard: ShardId,
    client: ClientId,
    keeper: Handle,
}

/// Some events, and the room that they take.
pub struct Page {
    pub response: EncodedPage,
    /// What it was read for.
    pub watch: WatchCreateRequest,
    pub room: Vec<Grant>,
    /// Whether other connections may be waiting for its room.
    pub is_long: bool,
}

impl Page {
    /// Gives back the room that it does not need.
    pub fn shrink_room(&mut self) {
        let bytes = self.response.weight();
        self.room.iter_mut().for_each(|grant| _ = grant.shrink_to(bytes));
    }
}

impl PageSize {
    fn page_bytes(self) -> usize {
        if self == Self::Small { SMALL_PAGE_BYTES } else { records::watch::PAGE_BYTES }
    }

    fn budget(self) -> Budget {
        match self {
            Self::Small => SMALL_PAGE,
            Self::Short => SHORT_READ,
            Self::Long => LONG_READ,
        }
    }
}

impl Tails {
    pub fn new(shards: usize) -> Self {
        Self((0..shards).map(|_| ShardTails::default()).collect())
    }
}

impl<'a> Source<'a> {
    /// As [`records::watch::begin`], after every write that was acknowledged before the call.
    pub async fn begin(self, watch: &WatchCreateRequest) -> Result<WatchResponse, Status> {
        let begun = match self.local() {
            Some(local) => local.begin(watch).await?,
            None => match self.ask(Ask::Begin, watch).await? {
                Ok(begun) => Ok(grpc::decode(begun)?),
                Err(rejection) => Err(rejection),
            },
        };
        begun.or_else(refusal)
    }

    /// Returns as soon as there may be news for `watch`, and at the latest after `patience`, or
    /// within a second of `nudge`.
    pub async fn wait(
        self,
        watch: &WatchCreateRequest,
        patience: Duration,
        nudge: impl Future<Output = ()>,
    ) -> Result<Lull, Status> {
        match self.local() {
            Some(local) => local.wait(watch, patience, nudge).await,
            None => {
                let bytes = QUESTION_BYTES + watch.encoded_len();
                let _room = self.api.quota.forwarded_waits.room(self.client).wait(bytes).await;
                let lull = self
                    .ask(Ask::Wait(patience.min(POLL)), watch)
                    .await?
                    .map_err(errors::rejected)?;
                postcard::from_bytes(&lull).map_err(|_| errors::rejected(Rejection::Malformed))
            }
        }
    }

    /// As [`records::watch::page`]. Like a read, it is first tried as a short one, for which `room` is enough.
    pub async fn page(
        self,
        watch: &WatchCreateRequest,
        quota: &ConnectionQuota,
        mut room: Vec<Grant>,
    ) -> Result<Page, Status> {
        let mut page = self.read_page(watch, PageSize::Short, &mut room).await?;
        let is_long = matches!(page, Err(Rejection::ResponseTooLarge));
        if is_long {
            room.push(quota.long_reads.wait(LONG_READ.response_bytes).await);
            page = self.read_page(watch, PageSize::Long, &mut room).await?;
        }
        // Go's client tells nobody of a cancellation that has no such revision.
        let is_too_large = matches!(page, Err(Rejection::ResponseTooLarge));
        let mut response = split(page)?;
        if is_too_large {
            response.rest.compact_revision = watch.start_revision + 1;
        }
        Ok(Page { response, watch: watch.clone(), room, is_long })
    }

    /// `None` if the next events do not fit in a [`SMALL_PAGE`].
    pub async fn small_page(
        self,
        watch: &WatchCreateRequest,
        mut room: Vec<Grant>,
    ) -> Result<Option<Page>, Status> {
        Ok(match self.read_page(watch, PageSize::Small, &mut room).await? {
            Err(Rejection::ResponseTooLarge) => None,
            page => {
                Some(Page { response: split(page)?, watch: watch.clone(), room, is_long: false })
            }
        })
    }

    /// Returns once this keeper has the rights that were in the shard's log before the call.
    pub async fn confirm_rights(self) -> Result<(), Status> {
        self.api.host.confirm_configuration(self.shard).await.map_err(errors::refused)
    }

    /// For a shard that does not answer here: whether it may at another keeper. Its acceptors can
    /// tell, and so can a keeper at which it does. Without the acceptors' word, a keeper that reaches
    /// no other takes itself to be cut off.
    pub async fn may_answer_elsewhere(self, watch: &WatchCreateRequest) -> bool {
        let has_other_leader = match self.api.host.keeper(self.shard) {
            Some(keeper) => keeper.status().has_other_leader,
            None => match self.ask(Ask::HasOtherLeader, &WatchCreateRequest::default()).await {
                Ok(Ok(answer)) => postcard::from_bytes(&answer).ok().flatten(),
                _ => None,
            },
        };
        if has_other_leader.unwrap_or_else(|| !self.api.host.reaches_another_keeper()) {
            return true;
        }
        // The other keeper may have waited for a quorum, which is then back here too.
        timeout(POLL, self.api.host.answers_at_another_keeper(self.shard)).await == Ok(true)
            && !matches!(timeout(POLL, self.begin(watch)).await, Ok(Ok(_)))
    }

    pub async fn another_shard_answers(self) -> bool {
        let others = self.api.cluster.shards().iter().filter(|other| other.id != self.shard);
        let asked = others.map(|other| self.api.host.confirm_configuration(other.id));
        let any = FuturesUnordered::from_iter(asked).any(|answer| ready(answer.is_ok()));
        timeout(POLL, any).await.unwrap_or(false)
    }

    /// The other end of [`Self::ask`].
    pub async fn answer(self, keeper: Handle, ask: Ask, watch: Bytes) -> Outcome<Bytes> {
        let Self { api, shard, client } = self;
        let (local, watch) = (Local { api, shard, client, keeper }, grpc::decode(watch)?);
        match ask {
            Ask::Begin => Ok(local.begin(&watch).await?.map(|begun| begun.encode_to_vec().into())),
            Ask::Wait(patience) => {
                let lull = local.wait(&watch, patience, std::future::pending()).await?;
                Ok(Ok(postcard::to_stdvec(&lull).expect("a Vec has room").into()))
            }
            Ask::HasOtherLeader => {
                let has = local.keeper.status().has_other_leader;
                Ok(Ok(postcard::to_stdvec(&has).expect("a Vec has room").into()))
            }
            Ask::Page(size) => {
                let (budget, threads) = match size {
                    PageSize::Long => (LONG_REMOTE_READ, &api.quota.long_threads),
                    _ => (size.budget(), &api.quota.short_threads),
                };
                local.page(&watch, size.page_bytes(), budget, threads, &mut Vec::new()).await
            }
        }
    }

    async fn read_page(
        self,
        watch: &WatchCreateRequest,
        size: PageSize,
        room: &mut Vec<Grant>,
    ) -> Outcome<Bytes> {
        if let Some(local) = self.local() {
            let threads = &self.api.quota.short_threads;
            return local.page(watch, size.page_bytes(), size.budget(), threads, room).await;
        }
        match self.ask(Ask::Page(size), watch).await? {
            // The watch asks again, until our own keeper has caught up and may send more.
            Err(Rejection::ResponseTooLarge)
                if size == PageSize::Long && self.api.host.keeper(self.shard).is_some() =>
            {
                Err(errors::refused(Refusal::NoLeader))
            }
            page => Ok(page),
        }
    }

    fn local(self) -> Option<Local<'a>> {
        let Self { api, shard, client } = self;
        api.host.shard(shard).map(|keeper| Local { api, shard, client, keeper })
    }

    async fn ask(self, ask: Ask, watch: &WatchCreateRequest) -> Outcome<Bytes> {
        self.renew_tails();
        let (shard, watch) = (self.shard, watch.encode_to_vec().into());
        self.api.ask(shard, self.client, Question::Watch { shard, ask, watch }).await
    }

    /// Keeps a tail running at every member. The next leader then has the last changes in its own,
    /// even if they have left the history.
    fn renew_tails(self) {
        let Self { api, shard, client } = self;
        let mut renewed_at = api.tails.0[usize::from(shard.0)].renewed_elsewhere_at.lock();
        if renewed_at.is_none_or(|at| at.elapsed() >= POLL) {
            *renewed_at = Some(Instant::now());
            let begin = Question::Watch { shard, ask: Ask::Begin, watch: Bytes::new() };
            tokio::spawn(timeout(LINGER, api.ask_all(shard, client, begin)));
        }
    }
}

impl Local<'_> {
    async fn begin(&self, watch: &WatchCreateRequest) -> Outcome<WatchResponse> {
        let (_, store) = self.confirm().await?;
        let watch = watch.clone();
        let begin = move || records::watch::begin(&store.snapshot(), &watch);
        sorted_out(self.read(&self.api.quota.short_threads, begin).await)
    }

    async fn wait(
        &self,
        watch: &WatchCreateRequest,
        patience: Duration,
        nudge: impl Future<Output = ()>,
    ) -> Result<Lull, Status> {
        // No change announces that a range has come to span shards. The next page will tell.
        let may_branch = may_span_shards(self.api, watch);
        let impatience = async {
            tokio::select! {
                () = nudge => {}
                () = sleep(if may_branch { patience.min(POLL) } else { patience }) => {}
            }
        };
        let lull = self.tail().await?.wait(watch, impatience).await?;
        Ok(Lull { has_news: lull.has_news || may_branch, ..lull })
    }

    async fn page(
        &self,
        watch: &WatchCreateRequest,
        page_bytes: usize,
        budget: Budget,
        threads: &Pool,
        room: &mut Vec<Grant>,
    ) -> Outcome<Bytes> {
        let mut fetches = Default::default();
        loop {
            match self.try_page(watch, page_bytes, budget, threads, room).await {
                Err(error) if has_fetched(&self.keeper, &mut fetches, &error).await => {}
                outcome => return outcome,
            }
        }
    }

    async fn try_page(
        &self,
        watch: &WatchCreateRequest,
        page_bytes: usize,
        budget: Budget,
        threads: &Pool,
        room: &mut Vec<Grant>,
    ) -> Outcome<Bytes> {
        let tail = self.tail().await?;
        // As with reads, a few recent events take less time than waking another thread does.
        if let Some(from) = Some(tail.since(watch.start_revision)?).filter(|it| it.recent.is_some())
        {
            let response_bytes = budget.response_bytes.min(SMALL_READ.response_bytes);
            let (view, budget) = (from.snapshot.in_memory(), Budget { response_bytes, ..budget });
            let page = records::watch::page(
                &view,
                Shared { history: None, ..from.shared() },
                watch,
                page_bytes,
                budget,
            );
            if !is_cold(&page) && !is_over_budget(&page) {
                return sorted_out(page);
            }
        }
        // The thread takes the room along, because it runs on for a moment if the watch is cancelled.
        let (watch, guard, taken) = (watch.clone(), ReadGuard::new(), std::mem::take(room));
        let progress = Some(guard.progress());
        let make = move || {
            let page = tail.since(watch.start_revision).map(|from| {
                let view =
                    Metered { view: &from.snapshot, meter: &Meter::new(usize::MAX, progress) };
                view.meter.gathering(|| {
                    records::watch::page(&view, from.shared(), &watch, page_bytes, budget)
                })
            });
            (page, taken)
        };
        let page;
        (page, *room) = self.read(threads, make).await;
        sorted_out(page?)
    }

    async fn tail(&self) -> Result<Arc<Tail>, Status> {
        let running = self.place().lock().clone().filter(|tail| !tail.has_ended());
        match running {
            Some(tail) => Ok(tail),
            None => Ok(self.confirm().await?.0),
        }
    }

    /// Gives a confirmed store, and a tail through which all that it applies from now on will pass.
    async fn confirm(&self) -> Result<(Arc<Tail>, store::Reader), Status> {
        let store = self.keeper.applied().borrow().store;
        let reader = self.keeper.read().await.map_err(errors::refused)?.into_reader();
        let read = self.read(&self.api.quota.short_threads, move || {
            let snapshot = reader.snapshot();
            let erased_up_to = records::watch::erased_up_to(&snapshot)?;
            records::watch::revision(&snapshot).map(|revision| (snapshot, revision, erased_up_to))
        });
        let (snapshot, revision, erased_up_to) = read.await.map_err(errors::failed)?;
        let mut tail = self.place().lock();
        tail.take_if(|tail| tail.has_ended());
        tail.iter().for_each(|tail| tail.renew(erased_up_to));
        let history = History::new(HISTORY_BYTES / self.api.tails.0.len());
        let start = || Tail::start(self.keeper.clone(), store, snapshot.clone(), revision, history);
        Ok((tail.get_or_insert_with(start).clone(), snapshot.into_reader()))
    }

    fn place(&self) -> &Mutex<Option<Arc<Tail>>> {
        &self.api.tails.0[usize::from(self.shard.0)].here
    }

    async fn read<T: Send + 'static>(
        &self,
        threads: &Pool,
        read: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let thread = threads.room(self.client).wait(1).await;
        let read = self.api.readers.run(move || {
            let _thread = thread;
            read()
        });
        read.await
    }
}

/// Whether its range may come to span shards. Only the shard can tell if it has.
pub fn may_span_shards(api: &Api, watch: &WatchCreateRequest) -> bool {
    api.cluster.partitioning.has_branches() && !watch.range_end.is_empty()
}

fn split(page: Result<Bytes, Rejection>) -> Result<EncodedPage, Status> {
    match page {
        Ok(page) => EncodedPage::split(page).map_err(errors::rejected),
        Err(rejection) => refusal(rejection).map(EncodedPage::without_events),
    }
}

/// A client gives up a watch that is cancelled, so a shard that is only closed for now counts as silent.
fn refusal(rejection: Rejection) -> Result<WatchResponse, Status> {
    Ok(match rejection {
        Rejection::Loading => return Err(errors::rejected(rejection)),
        Rejection::SpansShards => cancelled(SPANS_SHARDS),
        Rejection::ResponseTooLarge => {
            cancelled("blindlog: one revision's events are too large to send")
        }
        rejection => cancelled(&rejection.to_string()),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_that_meets_the_start_of_a_load_is_asked_for_again() {
        let failure = split(Err(Rejection::Loading)).err();
        assert_eq!(failure.map(|it| it.code()), Some(tonic::Code::Unavailable));
        assert!(split(Err(Rejection::SpansShards)).is_ok_and(|it| it.rest.canceled));
    }
}
