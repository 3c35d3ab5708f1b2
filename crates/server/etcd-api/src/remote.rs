//! Reads and watches of a shard that this keeper does not hold: both ends of the one extra hop.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::join_all;
use paxos::ShardId;
use reactors::Reactors;
use records::{Budget, Rejection, Request};
use serde::{Deserialize, Serialize};
use store::ClientId;
use tokio::time::timeout;
use tonic::Status;

use crate::answer::{Answer, CHUNK, Outcome, REMOTE_PART, ReadGuard, SMALL_READ};
use crate::answer::{LONG_READ, LONG_REMOTE_READ, SHORT_READ, SMALL_REMOTE_READ, TINY_REMOTE_READ};
use crate::answer::{is_cold, is_over_budget, sorted_out};
use crate::fetching::has_fetched;
use crate::quota::ConnectionQuota;
use crate::watch::{Ask, Source};
use crate::{Api, errors};

/// Decoding a question of this size can take a few milliseconds.
const SHORT_QUESTION_BYTES_MAX: usize = 64 << 10;
/// How often keepers repeat what they [tell](Api::tell_all) each other.
pub const TELLING_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
pub enum Question {
    Read {
        size: Size,
        #[serde(skip)]
        request: Bytes,
    },
    Watch {
        shard: ShardId,
        ask: Ask,
        #[serde(skip)]
        watch: Bytes,
    },
    /// This and the next are only [told](Api::tell_all).
    Time {
        keeper: String,
        since_1970: Duration,
    },
    Proxy {
        key: u64,
    },
    /// Asked only once the cluster is upgraded. The answer is one byte.
    IsProxy {
        key: u64,
    },
}

/// A question, and the [`ClientId`] whose share of the leader's threads it takes.
#[derive(Serialize, Deserialize)]
struct Asked(u64, Question);

/// How large an answer may be. A read is tried with each in turn.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Size {
    Tiny,
    Small,
    Short,
    Long,
    /// Not in turn, but for [`records::read_part`].
    Part,
    /// For [`records::read_chunk`].
    Chunk,
}

#[derive(Serialize, Deserialize)]
enum Reply {
    Answered(#[serde(skip)] Bytes),
    Rejected(Rejection),
    Failed { code: i32, message: String },
}

impl Api {
    pub async fn read_remotely(
        &self,
        shard: ShardId,
        request: &Request,
        quota: &ConnectionQuota,
    ) -> Outcome<Answer> {
        let request = request.encode();
        let read = async |size, room| {
            let question = Question::Read { size, request: request.clone() };
            let response = self.ask(shard, quota.client, question).await?;
            Ok(response.map(|response| Answer { shard, response, room: Some(room) }))
        };
        let mut outcome = match quota.roomy_responses.try_take(SMALL_REMOTE_READ.response_bytes) {
            Some(room) => read(Size::Small, room).await,
            None => {
                let room = quota.tiny_responses.take(TINY_REMOTE_READ.response_bytes).await?;
                read(Size::Tiny, room).await
            }
        };
        if matches!(outcome, Ok(Err(Rejection::ResponseTooLarge))) {
            let room = quota.remote_reads(&self.quota, shard);
            outcome = read(Size::Short, room.take(SHORT_READ.response_bytes).await?).await;
        }
        if matches!(outcome, Ok(Err(Rejection::TooManyKeys | Rejection::ResponseTooLarge))) {
            outcome =
                read(Size::Long, quota.long_reads.take(LONG_READ.response_bytes).await?).await;
        }
        outcome
    }

    /// On the threads of `clients`, since those of links carry heartbeats.
    pub fn answer_other_keepers(self: Arc<Self>, clients: Reactors) {
        self.host.clone().answer_with(Box::new(move |keeper, question| {
            let api = self.clone();
            let is_long = question.len() > SHORT_QUESTION_BYTES_MAX;
            let place = if is_long { self.large_calls.clone() } else { clients.next_place() };
            Box::pin(place.run(async move {
                encode(match api.answer_remotely(keeper, question).await {
                    Ok(Ok(response)) => Reply::Answered(response),
                    Ok(Err(rejection)) => Reply::Rejected(rejection),
                    Err(status) => Reply::Failed {
                        code: status.code().into(),
                        message: status.message().into(),
                    },
                })
            }))
        }));
    }

    pub async fn ask(
        &self,
        shard: ShardId,
        client: ClientId,
        question: Question,
    ) -> Outcome<Bytes> {
        let question = encode(Asked(client.0, question));
        let reply = self.host.ask(shard, client, question).await.map_err(errors::refused)?;
        match wire::decode(reply).unwrap_or(Reply::Rejected(Rejection::Malformed)) {
            Reply::Answered(response) => Ok(Ok(response)),
            Reply::Rejected(rejection) => Ok(Err(rejection)),
            Reply::Failed { code, message } => Err(Status::new(code.into(), message)),
        }
    }

    /// As [`keeper_server::Host::ask_all`].
    pub fn ask_all(
        &self,
        shard: ShardId,
        client: ClientId,
        question: Question,
    ) -> impl Future<Output = ()> + use<> {
        let (host, question) = (self.host.clone(), encode(Asked(client.0, question)));
        async move { host.ask_all(shard, question).await }
    }

    /// Tells the keepers of every shard.
    pub fn tell_all<Q: Fn() -> Question>(&self, news: Q) -> impl Future<Output = ()> + use<Q> {
        self.tell(self.cluster.shards().iter().map(|it| it.id).collect(), news)
    }

    pub fn tell<Q: Fn() -> Question>(
        &self,
        shards: Vec<ShardId>,
        news: Q,
    ) -> impl Future<Output = ()> + use<Q> {
        let told = shards.into_iter().map(|it| self.ask_all(it, ClientId::default(), news()));
        timeout(TELLING_INTERVAL, join_all(told)).map(drop)
    }

    async fn answer_remotely(
        &self,
        keeper: keeper_server::Handle,
        question: Bytes,
    ) -> Outcome<Bytes> {
        let malformed = || errors::rejected(Rejection::Malformed);
        let Asked(client, question) = wire::decode(question).map_err(|_| malformed())?;
        let client = ClientId(client);
        let (size, request) = match question {
            Question::Read { size, request } => (size, request),
            Question::Watch { shard, ask, watch } => {
                return Source { api: self, shard, client }.answer(keeper, ask, watch).await;
            }
            Question::Proxy { key } => {
                self.proxies.note(key);
                return Ok(Ok(Bytes::new()));
            }
            Question::IsProxy { key } => return Ok(Ok(vec![self.proxies.has(key).into()].into())),
            Question::Time { keeper, since_1970 } => {
                self.clocks.note(keeper, since_1970);
                return Ok(Ok(Bytes::new()));
            }
        };
        let mut fetches = Default::default();
        loop {
            match self.read_for_another(&keeper, client, size, request.clone()).await {
                Err(error) if has_fetched(&keeper, &mut fetches, &error).await => {}
                outcome => return outcome,
            }
        }
    }

    async fn read_for_another(
        &self,
        keeper: &keeper_server::Handle,
        client: ClientId,
        size: Size,
        request: Bytes,
    ) -> Outcome<Bytes> {
        let request = Request::decode(request).map_err(errors::rejected)?;
        let snapshot = keeper.read().await.map_err(errors::refused)?;
        let (threads, budget) = match size {
            Size::Tiny => (&self.quota.cold_threads, TINY_REMOTE_READ),
            Size::Small => (&self.quota.cold_threads, SMALL_REMOTE_READ),
            Size::Short => (&self.quota.short_threads, SHORT_READ),
            Size::Long => (&self.quota.long_threads, LONG_REMOTE_READ),
            Size::Part => (&self.quota.long_threads, REMOTE_PART),
            Size::Chunk => (&self.quota.short_threads, CHUNK),
        };
        if !matches!(size, Size::Chunk) {
            let response_bytes = budget.response_bytes.min(SMALL_READ.response_bytes);
            let found = records::read(
                &snapshot.in_memory(),
                &request,
                Budget { response_bytes, ..SMALL_READ },
            );
            if !is_cold(&found) && !is_over_budget(&found) {
                return sorted_out(found);
            }
        }
        let store = snapshot.into_reader();
        let thread = threads.room(client).take(1).await?;
        let snapshot = self.snapshot_of(&store).await?;
        let guard = ReadGuard::new();
        let progress = Some(guard.progress());
        let read = self.readers.run(move || {
            let _thread = thread;
            match size {
                Size::Part => records::read_part(&snapshot, &request, budget, progress),
                Size::Chunk => records::read_chunk(&snapshot, &request, budget, progress),
                _ => records::read_until_cancelled(&snapshot, &request, budget, progress),
            }
        });
        sorted_out(read.await)
    }
}

fn encode(message: impl wire::Message) -> Bytes {
    wire::encode(message).concat().into()
}

impl wire::Message for Asked {
    fn visit_bulk(&mut self, visit: &mut dyn FnMut(&mut Bytes)) {
        if let Question::Read { request, .. } | Question::Watch { watch: request, .. } = &mut self.1
        {
            visit(request);
        }
    }
}

impl wire::Message for Reply {
    fn visit_bulk(&mut self, visit: &mut dyn FnMut(&mut Bytes)) {
        if let Self::Answered(response) = self {
            visit(response);
        }
    }
}
