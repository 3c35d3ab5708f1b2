//! etcd 3.7's RangeStream: a range of any size, at one revision, in chunks.
//!
//! Each chunk waits for a confirmed read, so that it obeys every erasure and revocation before it. It
//! comes from a fresh snapshot, at the first one's revision, so a slow client keeps no garbage on the
//! disk. As in etcd, the stream fails if that revision is compacted. One chunk is read while the one
//! before is sent.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes};
use etcd_proto::range_request::SortOrder;
use etcd_proto::{RangeRequest, RangeResponse};
use futures_util::future::{Either, select};
use h2::RecvStream;
use paxos::ShardId;
use records::{Chunk, Rejection, Request};
use tokio::time::{Instant, sleep};
use tonic::Status;
use trail::{Action, Ending, Keys, Touch};

use crate::answer::{CHUNK, LONG_READ, Outcome, ReadGuard, sorted_out};
use crate::audit::{User, unless_failed};
use crate::connection::Connection;
use crate::grpc::{self, Outgoing, Responder, decode};
use crate::metadata::{NamedShard, Terms};
use crate::pool::Grant;
use crate::quota::ConnectionQuota;
use crate::remote::{Question, Size};
use crate::rights::Need;
use crate::{Api, errors, metering};

/// A stream that has begun outlasts an election, or a keeper's starting over.
const OUTAGE: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// Where a stream has got to in one shard.
struct Cursor {
    shard: ShardId,
    /// For the next chunk.
    range: RangeRequest,
    /// What is yet to be sent of the last chunk. Its revision is the first chunk's.
    chunk: Chunk,
}

/// The responses of one call.
pub struct Stream<'a> {
    api: &'a Api,
    quota: &'a ConnectionQuota,
    range: &'a RangeRequest,
    /// One, or one for each shard.
    cursors: Vec<Cursor>,
    sent: i64,
    /// For the chunks that wait to be merged.
    pub room: Option<Grant>,
}

/// An encoded `RangeResponse`. The last one has the shard that its header is to name.
pub struct Response(pub Bytes, pub Option<ShardId>);

impl Connection {
    pub async fn stream_range(
        self: Arc<Self>,
        call: http::Request<RecvStream>,
        to: Responder,
        mut meter: meters::Request,
    ) {
        let Some(mut outgoing) = Outgoing::begin(to, &self.tables) else { return };
        let streamed = {
            let streaming = pin!(self.try_stream_range(call, &mut outgoing, &mut meter));
            self.api.closing.unless_late(streaming, || false).await
        };
        if let Some(ended) = streamed.transpose() {
            meter.end(metering::outcome(&ended));
            outgoing.end(ended.err().unwrap_or_else(|| Status::ok("")));
        }
    }

    /// None if the client has gone or stalled.
    async fn try_stream_range(
        &self,
        call: http::Request<RecvStream>,
        outgoing: &mut Outgoing,
        meter: &mut meters::Request,
    ) -> Result<Option<()>, Status> {
        let Self { api, caller, quota, .. } = self;
        let terms = Terms {
            confirmation: &Default::default(),
            deadline: None,
            ids: &[],
            shard: NamedShard::of(call.headers()),
            witness: &trail::Witness::default(),
        };
        let user = User::of(call.headers());
        let (message, _memory) = self.receive(call, crate::grpc::MESSAGE_BYTES_MAX).await?;
        let range: RangeRequest = decode(message)?;
        let request = Request::Range(range.clone());
        let need = Need::Request(&request);
        let touch = Touch::new(Action::Read, Keys::of(&range.key, &range.range_end));
        api.flushes.mark_start(meter.elapsed()).await;
        let mut entry = self.audit("RangeStream", &user, [touch]);
        let permit = unless_failed(api.gate.check(caller, need).await, &mut entry)?;
        unless_failed(check(&request, &range), &mut entry)?;
        let may_stall = || self.sending.is_recent() || !quota.chunks.is_wanted();

        let mut stream = Stream::new(api, quota, &range);
        let first = async {
            if range.count_only || range.range_end.is_empty() || !records::is_in_order(&range) {
                let answer = loop {
                    match api.kv(request.clone(), permit, quota, terms, meter).await {
                        Err(error) if errors::is_deleting(&error) => {
                            api.pause_for_deletion().await?
                        }
                        answer => break answer?,
                    }
                };
                let shard = answer.shard;
                return Ok(Response(answer.into_response(quota.calls.empty_grant()), Some(shard)));
            }
            stream.open(terms.shard).await?;
            stream.next().await
        };
        let mut response = tokio::select! {
            first = first => unless_failed(first, &mut entry)?,
            () = outgoing.abandoned() => return Ok(None),
        };
        loop {
            unless_failed(api.gate.check_again(caller, need), &mut entry)?;
            // At the first chunk, since the rest may take hours.
            entry.end(Ending::of(trail::Outcome::Ok));
            let Response(encoded, last) = response;
            if let Some(shard) = last {
                return Ok(outgoing
                    .send_nested(Some(&api.header(shard)), encoded, may_stall)
                    .await);
            }
            let mut next = pin!(stream.next());
            let early = {
                let sending = pin!(outgoing.send_nested(None, encoded, may_stall));
                match select(sending, next.as_mut()).await {
                    Either::Left((sent, _)) => sent.map(|()| None),
                    Either::Right((next, sending)) => sending.await.map(|()| Some(next)),
                }
            };
            response = match early {
                None => return Ok(None),
                Some(Some(next)) => next?,
                Some(None) => tokio::select! {
                    next = next => next?,
                    () = outgoing.abandoned() => return Ok(None),
                },
            };
        }
    }
}

/// With etcd's errors.
fn check(request: &Request, range: &RangeRequest) -> Result<(), Status> {
    request.validate(|| config::TxnLimits::ETCD).map_err(errors::rejected)?;
    if !records::is_in_order(range) && range.sort_order() != SortOrder::None {
        return Err(Status::unimplemented("RangeStream does not support custom sort orders"));
    }
    if records::is_filtered(range) {
        return Err(Status::unimplemented("RangeStream does not support revision filters"));
    }
    Ok(())
}

impl<'a> Stream<'a> {
    pub fn new(api: &'a Api, quota: &'a ConnectionQuota, range: &'a RangeRequest) -> Self {
        Self { api, quota, range, cursors: Vec::new(), sent: 0, room: None }
    }

    /// Reads the first chunk of each shard. As with Range, only a `serializable` one may span shards.
    async fn open(&mut self, named: NamedShard) -> Result<(), Status> {
        if let Some(shard) = named.in_cluster(&self.api.cluster)? {
            let part = RangeRequest { serializable: true, ..self.range.clone() };
            return self.add_cursor(shard, part).await?.map_err(errors::rejected);
        }
        let atomic = RangeRequest { serializable: false, ..self.range.clone() };
        let opened = match self.api.shard_of(&Request::Range(atomic.clone())) {
            Ok(shard) => self.add_cursor(shard, atomic).await?,
            Err(rejection) => Err(rejection),
        };
        if opened != Err(Rejection::SpansShards)
            || !self.range.serializable
            || self.range.revision > 0
        {
            return opened.map_err(errors::rejected);
        }
        let bytes = self.api.cluster.shards().len() * CHUNK.response_bytes;
        self.open_all(self.quota.scatters.take(bytes.min(LONG_READ.response_bytes)).await?).await
    }

    /// Reads the first chunk of every shard.
    pub async fn open_all(&mut self, room: Grant) -> Result<(), Status> {
        self.room = Some(room);
        for shard in self.api.cluster.shards() {
            self.add_cursor(shard.id, self.range.clone()).await?.map_err(errors::rejected)?;
        }
        Ok(())
    }

    /// Starts over, at the same revisions.
    pub fn rewind(&mut self) {
        self.sent = 0;
        for Cursor { range, chunk, .. } in &mut self.cursors {
            range.key = self.range.key.clone();
            *chunk = Chunk {
                revision: chunk.revision,
                next: Some(range.key.clone()),
                ..Chunk::default()
            };
        }
    }

    async fn add_cursor(&mut self, shard: ShardId, range: RangeRequest) -> Outcome<()> {
        let mut cursor = Cursor { shard, range, chunk: Chunk::default() };
        loop {
            match cursor.advance(self.api, self.quota, self.room.is_some()).await? {
                Err(Rejection::Deleting) => self.api.pause_for_deletion().await?,
                read => return Ok(read.map(|()| self.cursors.push(cursor))),
            }
        }
    }

    pub async fn next(&mut self) -> Result<Response, Status> {
        let (is_merged, left) = (self.room.is_some(), self.left());
        for cursor in self.cursors.iter_mut().filter(|cursor| cursor.is_drained()) {
            cursor.range.limit = left;
            cursor.advance(self.api, self.quota, is_merged).await?.map_err(errors::rejected)?;
        }
        let kvs = match &mut self.cursors[..] {
            [Cursor { chunk, .. }] => {
                self.sent += std::mem::take(&mut chunk.records) as i64;
                std::mem::take(&mut chunk.kvs)
            }
            _ => {
                let room = self.quota.chunks.wait(CHUNK.response_bytes).await;
                holding(self.merge().map_err(errors::rejected)?, room)
            }
        };
        let more = self.cursors.iter().any(|it| it.chunk.records > 0 || it.chunk.next.is_some());
        if more && self.left() > 0 {
            return Ok(Response(kvs, None));
        }
        let count = if more { self.count().await? } else { self.sent };
        let (shard, revision) = match &self.cursors[..] {
            [cursor] => (cursor.shard, cursor.chunk.revision),
            _ => (ShardId(0), 0),
        };
        // The copy takes over the room of the original.
        let last = records::last_chunk(&kvs, revision, more, count);
        Ok(Response(grpc::holding(last, kvs), Some(shard)))
    }

    /// Takes records in the order of their keys, until a chunk is full or a shard must be read again.
    fn merge(&mut self) -> Result<Bytes, Rejection> {
        let (mut merged, mut firsts) = (Vec::new(), BinaryHeap::new());
        for (index, cursor) in self.cursors.iter().enumerate().filter(|it| it.1.chunk.records > 0) {
            firsts.push(Reverse((cursor.chunk.first()?, index)));
        }
        while let Some(Reverse(((_, bytes), index))) = firsts.pop()
            && self.left() > 0
            && (merged.is_empty() || merged.len() + bytes <= CHUNK.response_bytes)
        {
            let chunk = &mut self.cursors[index].chunk;
            merged.extend_from_slice(&chunk.kvs[..bytes]);
            chunk.kvs.advance(bytes);
            chunk.records -= 1;
            self.sent += 1;
            if chunk.records > 0 {
                firsts.push(Reverse((chunk.first()?, index)));
            } else if chunk.next.is_some() {
                break;
            }
        }
        Ok(merged.into())
    }

    /// Of the whole range, at the revision that each shard was read at.
    async fn count(&self) -> Result<i64, Status> {
        let mut count = 0;
        for Cursor { shard, range, .. } in &self.cursors {
            let range =
                RangeRequest { key: self.range.key.clone(), count_only: true, ..range.clone() };
            let answer = self.api.read(*shard, Request::Range(range), self.quota).await?;
            count += decode::<RangeResponse>(answer.map_err(errors::rejected)?.response)?.count;
        }
        Ok(count)
    }

    /// How many more records the limit allows.
    fn left(&self) -> i64 {
        if self.range.limit > 0 { self.range.limit - self.sent } else { i64::MAX }
    }
}

impl Cursor {
    fn is_drained(&self) -> bool {
        self.chunk.records == 0 && self.chunk.next.is_some()
    }

    /// Reads the next chunk. It keeps room until it is sent, unless the stream `has_room` for it.
    async fn advance(&mut self, api: &Api, quota: &ConnectionQuota, has_room: bool) -> Outcome<()> {
        let room = quota.chunks.wait(CHUNK.response_bytes).await;
        let mut read = self.read_whole(api, quota).await;
        let (has_begun, failed_at) = (self.chunk.next.is_some(), Instant::now());
        while read.is_err() && has_begun && failed_at.elapsed() < OUTAGE {
            sleep(RETRY_PAUSE).await;
            read = self.read_whole(api, quota).await;
        }
        let chunk = read?.and_then(|it| Chunk::open(if has_room { it } else { holding(it, room) }));
        Ok(chunk.map(|chunk| {
            let revision =
                if self.chunk.next.is_none() { chunk.revision } else { self.chunk.revision };
            if self.range.revision <= 0 {
                self.range.revision = revision;
            }
            // The first chunk has shown that the range lay in this shard at that revision.
            self.range.serializable = true;
            self.range.key = chunk.next.clone().unwrap_or_default();
            self.chunk = Chunk { revision, ..chunk };
        }))
    }

    async fn read_whole(&mut self, api: &Api, quota: &ConnectionQuota) -> Outcome<Bytes> {
        let mut fetches = Default::default();
        loop {
            match self.read(api, quota).await {
                Err(error) if api.has_fetched(self.shard, &mut fetches, &error).await => {}
                outcome => return outcome,
            }
        }
    }

    async fn read(&mut self, api: &Api, quota: &ConnectionQuota) -> Outcome<Bytes> {
        let request = Request::Range(self.range.clone());
        let Some(confirmed) = api.host.read(self.shard).await else {
            let question = Question::Read { size: Size::Chunk, request: request.encode() };
            return api.ask(self.shard, quota.client, question).await;
        };
        let store = confirmed.map_err(errors::refused)?.into_reader();
        let thread = api.quota.short_threads.room(quota.client).wait(1).await;
        let (snapshot, guard) = (api.snapshot_of(&store).await?, ReadGuard::new());
        let progress = Some(guard.progress());
        let read = api.readers.run(move || {
            let _thread = thread;
            records::read_chunk(&snapshot, &request, CHUNK, progress)
        });
        sorted_out(read.await)
    }
}

/// The chunk keeps room of its own size for as long as any of it is in memory.
fn holding(chunk: Bytes, mut room: Grant) -> Bytes {
    let excess = room.shrink_to(chunk.len());
    room.overdraw(excess);
    grpc::holding(chunk, room)
}
