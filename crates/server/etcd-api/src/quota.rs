//! What a keeper sets aside for its clients, and how much of it one client or connection may hold.
//!
//! Each is a [`Pool`]. A call first waits behind its own connection's, and then takes from the part
//! of its client's name, so more connections buy nothing. Room for a response is taken before that
//! is made, shrinks to its real size, and comes back when its last byte has been written.
//!
//! A call that holds room in one pool waits only for a later one, and never for the same again.

use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use parking_lot::Mutex;
use paxos::ShardId;
use records::WRITE_RESPONSE_BYTES_MAX;
use store::ClientId;
use tokio::sync::Semaphore;
use tonic::Status;

use crate::admission::{Admission, ConnectionLoad};
use crate::answer::{LONG_READ, SHORT_READ};
use crate::errors;
use crate::importer::Importer;
use crate::pool::{Grant, Pool, Room};

const MIB: usize = 1 << 20;

/// Further calls wait in the client. This is Larkspur's peak of 40,000 a second, at 50 ms each.
pub const CONNECTION_CALLS: usize = 2048;
/// How much of a message a client may send before there is room for it.
pub const CALL_WINDOW_BYTES: usize = 128 << 10;
/// What a call takes besides its headers and messages: 5 KiB for its task, and its stream.
pub const CALL_BYTES: usize = 6 << 10;
/// Some 60,000 calls, which is a second of Larkspur's peak.
const CLIENT_CALL_BYTES: usize = 384 * MIB;

/// For [`crate::tables`]: 300 connections that have each had all their calls under way.
const CLIENT_TABLE_BYTES: usize = 768 * MIB;

const CLIENT_REQUEST_BYTES: usize = 512 * MIB;
/// For its messages: 1,900 records of 8 KB. Four such connections cannot overflow the leader's queue.
const CONNECTION_REQUEST_BYTES: usize = 15 * MIB;
/// Large messages get only this part of it, so that small ones never queue behind them.
const CONNECTION_LARGE_BYTES: usize = 8 * MIB;
/// For what a transaction has beyond that: ten of the largest.
const CLIENT_BUNDLE_BYTES: usize = 256 * MIB;
pub const SMALL_BYTES_MAX: usize = 64 << 10;
/// For what has arrived of the calls that wait for room: all that four connections can send.
const CLIENT_WAITING_BYTES: usize = 4 * CONNECTION_CALLS * CALL_WINDOW_BYTES;

/// Transactions with more operations than the first of these need room. A client's get room
/// for the second, which is some 200 MB once decoded.
const FEW_OPERATIONS: usize = 512;
const CLIENT_OPERATIONS: usize = 512 << 10;

/// For responses of one kind: 16 short reads, or 32 KiB for every call.
const CONNECTION_RESPONSE_BYTES: usize = 64 * MIB;
/// Enough for one connection with its elbow room, and many modest ones.
const CLIENT_RESPONSE_BYTES: usize = 6 * CONNECTION_RESPONSE_BYTES;
/// The same for small reads, of up to 256 KiB each.
const CONNECTION_SMALL_READ_BYTES: usize = 32 * MIB;
const CLIENT_SMALL_READ_BYTES: usize = 6 * CONNECTION_SMALL_READ_BYTES;
/// A connection makes one long response at a time, a client three, and a keeper four.
const CONNECTION_LONG_READ_BYTES: usize = LONG_READ.response_bytes + CONNECTION_RESPONSE_BYTES;
const CLIENT_LONG_READ_BYTES: usize = 3 * LONG_READ.response_bytes;
/// For the long responses of writes. A keeper's 192 MiB must fit in the 256 MiB queue of its link
/// from the leader.
const CLIENT_WRITE_RESPONSE_BYTES: usize = 144 * MIB;

/// For the gateway's responses: the longest, beside its JSON.
pub const CLIENT_JSON_BYTES: usize = 3 * LONG_READ.response_bytes;

/// Threads that may wait for the disk, by the size of the read.
const CLIENT_COLD_THREADS: usize = 128;
const CLIENT_SHORT_THREADS: usize = 64;
const CLIENT_LONG_THREADS: usize = 3;

/// Room for some 30,000 watches on a connection, and about what one takes besides its keys.
const CONNECTION_WATCH_BYTES: usize = 128 * MIB;
const CLIENT_WATCH_BYTES: usize = 6 * CONNECTION_WATCH_BYTES;
const WATCH_BYTES: usize = 4 << 10;
/// What a call that carries watches may hold: a window of requests, and as much half read.
const WATCH_CALL_BYTES: usize = 2 * CALL_WINDOW_BYTES;
/// Of a client's room for pages, so much is only for small ones. Calls that stall with full pages
/// cannot take it.
const CLIENT_SMALL_PAGE_BYTES: usize = 64 * MIB;
/// What the idle watches of a client may put on the links to other keepers each second. That is
/// enough for 90,000, and leaves room in the link's queue for the client's reads.
const CLIENT_FORWARDED_WAIT_BYTES: usize = 16 * MIB;

pub struct KeeperQuota {
    calls: Pool,
    pub tables: Pool,
    waiting: Pool,
    requests: Pool,
    bundles: Pool,
    operations: Pool,
    /// By shard, so that one that is stuck does not close the door on the others.
    pub reads: Vec<Admission>,
    watches: Pool,
    pub pages: Pool,
    small_pages: Pool,
    pub forwarded_waits: Pool,
    scatters: Pool,
    tiny_responses: Pool,
    roomy_responses: Pool,
    write_responses: Pool,
    remote_reads: Pool,
    instant_reads: Pool,
    cold_reads: Pool,
    short_reads: Pool,
    long_reads: Pool,
    chunks: Pool,
    json: Pool,
    small_json: Pool,
    pub cold_threads: Pool,
    pub short_threads: Pool,
    /// For other keepers' long reads, whose responses they have set room aside for.
    pub long_threads: Pool,
}

pub struct ConnectionQuota {
    pub client: ClientId,
    pub calls: Room,
    waiting: Room,
    large_bytes: Semaphore,
    requests: Room,
    bundles: Room,
    operations: Room,
    pub load: ConnectionLoad,
    /// Tells it from the other connections of its client.
    pub number: u32,
    pub importer: Importer,
    watches: Room,
    first_watch_call: Room,
    pub pages: Room,
    backlog_turn: Semaphore,
    pub small_pages: Room,
    /// Reads of all shards, each of which is made of other reads.
    pub scatters: Room,
    /// A response that comes from the log or another keeper cannot be paced. It gets much room if
    /// that is at hand, and else waits for a little.
    pub tiny_responses: Room,
    pub roomy_responses: Room,
    pub write_responses: Room,
    remote_reads: Mutex<HashMap<ShardId, Room>>,
    /// Apart from the next, so that what is in memory never queues behind what is on the disk.
    pub instant_reads: Room,
    pub cold_reads: Room,
    pub short_reads: Room,
    pub long_reads: Room,
    /// Of ranges that are streamed, two for each.
    pub chunks: Room,
    pub json: Room,
    pub small_json: Room,
}

/// A certificate that is not admitted, such as a revoked one, takes nothing from those of its name that are.
pub fn client_id(name: &str, is_admitted: bool) -> ClientId {
    let mut hasher = DefaultHasher::new();
    (name, is_admitted).hash(&mut hasher);
    ClientId(hasher.finish())
}

/// For a pool of many small things. It has its full size with 8 GiB of memory, and a quarter with 2 GiB or less.
fn fitted(bytes: usize) -> usize {
    bytes / 32 * (resources::memory::limit() >> 28).clamp(8, 32) as usize
}

impl KeeperQuota {
    pub fn new(shards: usize, request_timeout: Duration) -> Self {
        Self {
            calls: Pool::new(fitted(CLIENT_CALL_BYTES)),
            tables: Pool::new(fitted(CLIENT_TABLE_BYTES)),
            waiting: Pool::new(fitted(CLIENT_WAITING_BYTES)),
            requests: Pool::new(fitted(CLIENT_REQUEST_BYTES)),
            bundles: Pool::new(CLIENT_BUNDLE_BYTES),
            operations: Pool::new(CLIENT_OPERATIONS),
            reads: (0..shards).map(|_| Admission::new(request_timeout)).collect(),
            watches: Pool::new(fitted(CLIENT_WATCH_BYTES)),
            pages: Pool::new(CLIENT_RESPONSE_BYTES - CLIENT_SMALL_PAGE_BYTES),
            small_pages: Pool::new(CLIENT_SMALL_PAGE_BYTES),
            forwarded_waits: Pool::new(CLIENT_FORWARDED_WAIT_BYTES),
            scatters: Pool::new(CLIENT_LONG_READ_BYTES),
            tiny_responses: Pool::new(CLIENT_RESPONSE_BYTES),
            roomy_responses: Pool::new(CLIENT_RESPONSE_BYTES),
            write_responses: Pool::new(CLIENT_WRITE_RESPONSE_BYTES),
            remote_reads: Pool::new(CLIENT_RESPONSE_BYTES),
            instant_reads: Pool::new(CLIENT_SMALL_READ_BYTES),
            cold_reads: Pool::new(CLIENT_SMALL_READ_BYTES),
            short_reads: Pool::new(CLIENT_RESPONSE_BYTES),
            long_reads: Pool::new(CLIENT_LONG_READ_BYTES),
            chunks: Pool::new(CLIENT_RESPONSE_BYTES),
            json: Pool::new(CLIENT_JSON_BYTES),
            small_json: Pool::new(CLIENT_SMALL_READ_BYTES),
            cold_threads: Pool::new(CLIENT_COLD_THREADS),
            short_threads: Pool::new(CLIENT_SHORT_THREADS),
            long_threads: Pool::new(CLIENT_LONG_THREADS),
        }
    }
}

impl ConnectionQuota {
    pub fn new(keeper: &KeeperQuota, client: ClientId) -> Self {
        let responses = |pool: &Pool| pool.room_up_to(client, CONNECTION_RESPONSE_BYTES);
        Self {
            client,
            calls: keeper.calls.room(client),
            waiting: keeper.waiting.room(client),
            large_bytes: Semaphore::new(CONNECTION_LARGE_BYTES),
            requests: keeper.requests.room_up_to(client, CONNECTION_REQUEST_BYTES),
            bundles: keeper.bundles.room(client),
            operations: keeper.operations.room(client),
            load: ConnectionLoad::of(client),
            number: rand::random(),
            importer: Importer::default(),
            watches: keeper.watches.room_up_to(client, CONNECTION_WATCH_BYTES),
            first_watch_call: Pool::new(1).room(client),
            pages: responses(&keeper.pages),
            backlog_turn: Semaphore::new(1),
            small_pages: keeper.small_pages.room(client),
            scatters: keeper.scatters.room_up_to(client, CONNECTION_LONG_READ_BYTES),
            tiny_responses: responses(&keeper.tiny_responses),
            roomy_responses: responses(&keeper.roomy_responses),
            write_responses: keeper.write_responses.room_up_to(client, WRITE_RESPONSE_BYTES_MAX),
            remote_reads: Mutex::default(),
            instant_reads: keeper.instant_reads.room_up_to(client, CONNECTION_SMALL_READ_BYTES),
            cold_reads: keeper.cold_reads.room_up_to(client, CONNECTION_SMALL_READ_BYTES),
            short_reads: responses(&keeper.short_reads),
            long_reads: keeper.long_reads.room_up_to(client, CONNECTION_LONG_READ_BYTES),
            chunks: responses(&keeper.chunks),
            json: keeper.json.room(client),
            small_json: keeper.small_json.room(client),
        }
    }

    /// Room for a call itself, until the result is dropped.
    pub fn call(&self, header_bytes: usize) -> Option<Grant> {
        self.calls.try_take(CALL_BYTES + header_bytes)
    }

    /// Room for what may arrive while a call is not being read.
    pub fn unread(&self, bytes: usize) -> Result<Grant, Status> {
        self.waiting.try_take(bytes).ok_or_else(errors::busy)
    }

    /// Room for a request's message, until the result is dropped. `unread_bytes` of it may arrive
    /// in the meantime.
    ///
    /// A call waits behind its own connection's for as long as its client does. If all connections
    /// together have used up the client's room, it is overloaded and waiting would only add to that.
    pub async fn memory(
        &self,
        message_bytes: usize,
        unread_bytes: usize,
    ) -> Result<impl Sized + '_, Status> {
        let excess_bytes = message_bytes.saturating_sub(CONNECTION_LARGE_BYTES);
        let message_bytes = message_bytes - excess_bytes;
        let large_bytes = if message_bytes > SMALL_BYTES_MAX { message_bytes } else { 0 };
        let large_bytes = u32::try_from(large_bytes).expect("messages are bounded");
        let large = match self.large_bytes.try_acquire_many(large_bytes) {
            Ok(permit) => permit,
            Err(_) => {
                let _unread = self.unread(unread_bytes)?;
                self.large_bytes.acquire_many(large_bytes).await.expect("it is never closed")
            }
        };
        if excess_bytes == 0
            && let Some(grant) = self.requests.try_take(message_bytes)
        {
            return Ok((large, grant, None));
        }
        let _unread = self.unread(unread_bytes)?;
        let grant = Box::pin(self.requests.take_in_turn(message_bytes)).await?;
        let excess = match excess_bytes {
            0 => None,
            _ => Some(Box::new(Box::pin(self.bundles.take(excess_bytes)).await?)),
        };
        Ok((large, grant, excess))
    }

    /// Room to decode a transaction of `count` operations, until the result is dropped.
    pub async fn operations(&self, count: usize) -> Result<Option<Grant>, Status> {
        if count <= FEW_OPERATIONS {
            return Ok(None);
        }
        self.operations.take(count.min(CLIENT_OPERATIONS)).await.map(Some)
    }

    /// This is held while another keeper answers, so a shard that is stuck must have its own.
    pub fn remote_reads(&self, keeper: &KeeperQuota, shard: ShardId) -> Room {
        let new = || keeper.remote_reads.room_up_to(self.client, CONNECTION_RESPONSE_BYTES);
        self.remote_reads.lock().entry(shard).or_insert_with(new).clone()
    }

    /// Room for a call that carries watches. The first is free, so that each connection can have one.
    /// A name that has no room for calls, as for its leftovers, may not begin these either.
    pub fn watch_call(&self) -> Option<Grant> {
        self.call(0)?;
        self.first_watch_call.try_take(1).or_else(|| self.watch(WATCH_CALL_BYTES))
    }

    /// Room for a page of a watch that is behind. Such watches ask one at a time, so that another
    /// does not wait until each of them has been sent a page.
    pub async fn page_of_backlog(&self) -> Grant {
        let _turn = self.backlog_turn.acquire().await.expect("it is never closed");
        self.pages.wait(SHORT_READ.response_bytes).await
    }

    /// Room for one more watch, until the result is dropped.
    pub fn watch(&self, request_bytes: usize) -> Option<Grant> {
        self.watches.try_take(WATCH_BYTES + request_bytes)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn floods_of_large_calls_hold_bounded_memory_and_leave_room_for_small_ones() {
        let keeper = KeeperQuota::new(1, Duration::from_secs(10));
        let connect = || ConnectionQuota::new(&keeper, ClientId(1));
        let greedy = Vec::from_iter((0..5).map(|_| connect()));
        let (mut admitted, mut waiting, mut refused) = (Vec::new(), Vec::new(), Vec::new());
        for (number, connection) in greedy.iter().enumerate() {
            for _ in 0..CONNECTION_CALLS {
                let mut call = Box::pin(connection.memory(1 << 20, CALL_WINDOW_BYTES));
                match call.as_mut().now_or_never() {
                    Some(Ok(room)) => admitted.push(room),
                    Some(Err(_)) => refused.push(number),
                    None => waiting.push(call),
                }
            }
        }
        assert_eq!((admitted.len(), waiting.len()), (5 * 8, 4 * CONNECTION_CALLS));
        assert!(refused.iter().all(|&number| number == 4));
        for connection in [&greedy[0], &connect()] {
            assert!(matches!(connection.memory(8192, 8192).now_or_never(), Some(Ok(_))));
        }
    }
}
