//! Shares a keeper's memory and threads among its clients.
//!
//! A call first waits for its connection's quota, behind that connection's own calls. So a greedy
//! client queues behind itself, and holds only a small part of the keeper's quota at any time.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use paxos::ShardId;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;
use tonic::Status;

use crate::admission::{Admission, ConnectionLoad};
use crate::answer::SHORT_READ;
use crate::bulk::{BulkWindow, FreePlace};
use crate::errors;

/// Further calls wait in the client. This is Larkspur's peak of 40,000 a second, at 50 ms each.
pub const CONNECTION_CALLS: usize = 2048;
/// How much of a message a client may send before there is room for it.
pub const CALL_WINDOW_BYTES: usize = 128 << 10;

const KEEPER_REQUEST_BYTES: usize = 512 << 20;
/// For its messages: 1,900 records of 8 KB. Four such connections cannot overflow the leader's queue.
const CONNECTION_REQUEST_BYTES: usize = 15 << 20;
/// Large messages get only this part of it, so that small ones never queue behind them.
const CONNECTION_LARGE_BYTES: usize = 8 << 20;
pub const SMALL_BYTES_MAX: usize = 64 << 10;
/// About what a call takes besides its message.
const CALL_BYTES: usize = 2 << 10;
/// For what has arrived of the calls that wait for room: all that four connections can send.
const KEEPER_WAITING_BYTES: usize = 4 * CONNECTION_CALLS * (CALL_WINDOW_BYTES + CALL_BYTES);

/// A response that comes from another keeper cannot be paced, so room for it is set aside first.
/// Every call has a little, 64 MiB in all. This many may have 256 KiB, which is as much again.
const CONNECTION_ROOMY_CALLS: usize = 256;

/// Only nested transactions can have more operations than the first of these. Together they get
/// room for the second, which is some 200 MB once decoded.
const FEW_OPERATIONS: usize = 512;
const KEEPER_OPERATIONS: usize = 512 << 10;

/// For the long responses of writes, from before they are executed until they are sent. A keeper's
/// must fit in the 256 MiB queue of its link from the leader.
const KEEPER_RESPONSE_BYTES: usize = 6 * records::WRITE_RESPONSE_BYTES_MAX;
const CONNECTION_RESPONSE_BYTES: usize = records::WRITE_RESPONSE_BYTES_MAX;

/// For responses that HTTP/2 has been handed, and has not yet written.
const CONNECTION_UNSENT_BYTES: usize = 16 << 20;

/// Small reads, with 16 MiB of responses of each kind. Those that find all in memory need no thread.
const CONNECTION_INSTANT_READS: usize = 64;
const CONNECTION_COLD_READS: usize = 64;

/// Threads that may wait for the disk, by the size of the read.
const KEEPER_COLD_READS: usize = 128;
const KEEPER_SHORT_READS: usize = 64;
const CONNECTION_SHORT_READS: usize = 16;
const KEEPER_LONG_READS: usize = 4;
/// For the responses of long reads that have given their lanes back.
const KEEPER_LONG_RESPONSE_BYTES: usize = 512 << 20;
const CONNECTION_LONG_RESPONSE_BYTES: usize = 64 << 20;

/// Room for some 30,000 watches, and about what one takes besides its request.
const CONNECTION_WATCH_BYTES: usize = 128 << 20;
const WATCH_BYTES: usize = 4 << 10;
/// What a call that carries watches may hold: a window of requests, and as much half read.
pub const WATCH_CALL_BYTES: usize = 2 * CALL_WINDOW_BYTES;
const CONNECTION_PAGE_BYTES: usize = 16 * SHORT_READ.response_bytes;

/// With this many calls under way, a short pause adds little to the time that each takes.
const BUSY_CALLS: usize = 128;

/// A call that finds no room for this long is refused.
const PATIENCE: Duration = Duration::from_secs(10);

/// A place among the calls that may hold a response, or a thread to prepare one.
pub type Lane = OwnedSemaphorePermit;

pub struct KeeperQuota {
    request_bytes: Semaphore,
    waiting_bytes: Semaphore,
    pub response_bytes: Lanes,
    operations: Lanes,
    /// By shard, so that one that is stuck does not close the door on the others.
    pub writes: Vec<Admission>,
    pub reads: Vec<Admission>,
    pub bulk: Vec<BulkWindow>,
    pub cold_reads: Lanes,
    pub short_reads: Lanes,
    pub long_reads: Lanes,
    long_response_bytes: Lanes,
    /// Reads of all shards, each of which is made of short or long ones.
    pub scatters: Lanes,
}

pub struct ConnectionQuota {
    request_bytes: Semaphore,
    large_bytes: Semaphore,
    pub roomy_calls: Lanes,
    pub response_bytes: Lanes,
    pub load: ConnectionLoad,
    pub unsent_bytes: Lanes,
    pub free_place: FreePlace,
    /// Apart from the next, so that what is in memory never queues behind what is on the disk.
    pub instant_reads: Lanes,
    pub cold_reads: Lanes,
    pub short_reads: Lanes,
    pub long_reads: Lanes,
    long_response_bytes: Lanes,
    watch_bytes: Arc<Semaphore>,
    pub page_bytes: Lanes,
    pub scatters: Lanes,
    remote_reads: Mutex<HashMap<ShardId, Lanes>>,
}

#[derive(Clone)]
pub struct Lanes(Arc<Semaphore>);

impl KeeperQuota {
    pub fn new(shards: usize, request_timeout: Duration) -> Self {
        let admission = |_| Admission::new(request_timeout);
        let for_each_shard = || (0..shards).map(admission).collect();
        Self {
            request_bytes: Semaphore::new(KEEPER_REQUEST_BYTES),
            waiting_bytes: Semaphore::new(KEEPER_WAITING_BYTES),
            response_bytes: Lanes::new(KEEPER_RESPONSE_BYTES),
            operations: Lanes::new(KEEPER_OPERATIONS),
            writes: for_each_shard(),
            reads: for_each_shard(),
            bulk: (0..shards).map(|_| BulkWindow::new()).collect(),
            cold_reads: Lanes::new(KEEPER_COLD_READS),
            short_reads: Lanes::new(KEEPER_SHORT_READS),
            long_reads: Lanes::new(KEEPER_LONG_READS),
            long_response_bytes: Lanes::new(KEEPER_LONG_RESPONSE_BYTES),
            scatters: Lanes::new(KEEPER_LONG_READS),
        }
    }

    /// Room to decode a transaction of `count` operations, until the result is dropped.
    pub async fn operations(&self, count: usize) -> Result<Option<Lane>, Status> {
        if count <= FEW_OPERATIONS {
            return Ok(None);
        }
        self.operations.enter_many(count.min(KEEPER_OPERATIONS)).await.map(Some)
    }

    pub fn is_busy(&self) -> bool {
        self.writes.iter().chain(&self.reads).map(Admission::calls).sum::<usize>() >= BUSY_CALLS
    }
}

impl ConnectionQuota {
    pub fn new() -> Self {
        Self {
            request_bytes: Semaphore::new(CONNECTION_REQUEST_BYTES),
            large_bytes: Semaphore::new(CONNECTION_LARGE_BYTES),
            roomy_calls: Lanes::new(CONNECTION_ROOMY_CALLS),
            response_bytes: Lanes::new(CONNECTION_RESPONSE_BYTES),
            load: ConnectionLoad::default(),
            unsent_bytes: Lanes::new(CONNECTION_UNSENT_BYTES),
            free_place: FreePlace::default(),
            instant_reads: Lanes::new(CONNECTION_INSTANT_READS),
            cold_reads: Lanes::new(CONNECTION_COLD_READS),
            short_reads: Lanes::new(CONNECTION_SHORT_READS),
            long_reads: Lanes::new(1),
            long_response_bytes: Lanes::new(CONNECTION_LONG_RESPONSE_BYTES),
            watch_bytes: Arc::new(Semaphore::new(CONNECTION_WATCH_BYTES)),
            page_bytes: Lanes::new(CONNECTION_PAGE_BYTES),
            scatters: Lanes::new(1),
            remote_reads: Mutex::default(),
        }
    }

    /// These are held while another keeper answers, so a shard that is stuck must have its own.
    pub fn remote_reads(&self, shard: ShardId) -> Lanes {
        let new = || Lanes::new(CONNECTION_SHORT_READS);
        self.remote_reads.lock().entry(shard).or_insert_with(new).clone()
    }

    /// Trades the `lanes` of a long read for room for its response, if there is any. A slow client
    /// then keeps no other long read waiting.
    pub fn trade_for_room(&self, keeper: &KeeperQuota, lanes: &mut Vec<Lane>, bytes: usize) {
        let pools = [&self.long_response_bytes, &keeper.long_response_bytes];
        if let Some(room) = pools.into_iter().map(|pool| pool.try_enter_many(bytes)).collect() {
            *lanes = room;
        }
    }

    /// Room for one more watch, until the result is dropped.
    pub fn watch(&self, request_bytes: usize) -> Option<Lane> {
        let bytes = u32::try_from(WATCH_BYTES + request_bytes).expect("messages are bounded");
        self.watch_bytes.clone().try_acquire_many_owned(bytes).ok()
    }

    /// Room for a request's message, until the result is dropped. `unread_bytes` of it may arrive
    /// in the meantime.
    ///
    /// A call waits behind its own connection's for as long as its client does. If all connections
    /// together have used up the keeper's room, it is overloaded and waiting would only add to that.
    pub async fn memory<'a>(
        &'a self,
        keeper: &'a KeeperQuota,
        message_bytes: usize,
        unread_bytes: usize,
    ) -> Result<impl Sized + 'a, Status> {
        let permits = |bytes| u32::try_from(bytes).expect("messages are bounded");
        let shared = |room: &'a Semaphore, bytes| {
            room.try_acquire_many(permits(CALL_BYTES + bytes)).map_err(|_| errors::busy())
        };
        let ours = async |room: &'a Semaphore| {
            if let Ok(permit) = room.try_acquire_many(permits(message_bytes)) {
                return Ok::<_, Status>(permit);
            }
            let _waiting = shared(&keeper.waiting_bytes, unread_bytes)?;
            Ok(room.acquire_many(permits(message_bytes)).await.expect("it is never closed"))
        };
        let is_large = message_bytes > SMALL_BYTES_MAX;
        let large = if is_large { Some(ours(&self.large_bytes).await?) } else { None };
        let ours = ours(&self.request_bytes).await?;
        Ok((large, ours, shared(&keeper.request_bytes, message_bytes)?))
    }
}

impl Lanes {
    pub fn new(count: usize) -> Self {
        Self(Arc::new(Semaphore::new(count)))
    }

    pub fn try_enter(&self) -> Option<Lane> {
        self.0.clone().try_acquire_owned().ok()
    }

    fn try_enter_many(&self, count: usize) -> Option<Lane> {
        self.0.clone().try_acquire_many_owned(count.try_into().ok()?).ok()
    }

    pub async fn enter(&self) -> Result<Lane, Status> {
        self.enter_many(1).await
    }

    pub async fn enter_many(&self, count: usize) -> Result<Lane, Status> {
        let count = u32::try_from(count).expect("the callers bound it");
        if let Ok(lane) = self.0.clone().try_acquire_many_owned(count) {
            return Ok(lane);
        }
        // Boxed, so that every call's task need not have room for it.
        let lane = Box::pin(timeout(PATIENCE, self.0.clone().acquire_many_owned(count))).await;
        lane.ok().and_then(Result::ok).ok_or_else(errors::busy)
    }

    /// For a watch, which has no deadline.
    pub async fn wait(&self) -> Lane {
        self.wait_for_many(1).await
    }

    pub async fn wait_for_many(&self, count: usize) -> Lane {
        let count = u32::try_from(count).expect("the callers bound it");
        self.0.clone().acquire_many_owned(count).await.expect("lanes are never closed")
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn floods_of_large_calls_hold_bounded_memory_and_leave_room_for_small_ones() {
        let keeper = KeeperQuota::new(1, PATIENCE);
        let greedy = Vec::from_iter((0..5).map(|_| ConnectionQuota::new()));
        let (mut admitted, mut waiting, mut refused) = (Vec::new(), Vec::new(), Vec::new());
        for (number, connection) in greedy.iter().enumerate() {
            for _ in 0..CONNECTION_CALLS {
                let mut call = Box::pin(connection.memory(&keeper, 1 << 20, CALL_WINDOW_BYTES));
                match call.as_mut().now_or_never() {
                    Some(Ok(room)) => admitted.push(room),
                    Some(Err(_)) => refused.push(number),
                    None => waiting.push(call),
                }
            }
        }
        assert_eq!((admitted.len(), waiting.len()), (5 * 8, 4 * CONNECTION_CALLS));
        assert!(refused.iter().all(|&number| number == 4));
        for connection in [&greedy[0], &ConnectionQuota::new()] {
            assert!(matches!(connection.memory(&keeper, 8192, 8192).now_or_never(), Some(Ok(_))));
        }
    }
}
