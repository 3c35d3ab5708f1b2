//! Shares a keeper's memory and threads among its clients.
//!
//! A call first waits for its connection's quota, behind that connection's own calls. So a greedy
//! client queues behind itself, and holds only a small part of the keeper's quota at any time.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use config::Cluster;
use parking_lot::Mutex;
use paxos::ShardId;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};
use tonic::Status;

use crate::answer::SHORT_READ;
use crate::errors;
use crate::throttle::{Party, Throttle};

const KEEPER_REQUEST_BYTES: usize = 512 << 20;
const CONNECTION_REQUEST_BYTES: usize = 8 << 20;
/// About what a call takes besides its message.
const CALL_BYTES: usize = 2 << 10;

/// Only nested transactions can have more operations than the first of these. Together they get
/// room for the second, which is some 200 MB once decoded.
const FEW_OPERATIONS: usize = 512;
const KEEPER_OPERATIONS: usize = 512 << 10;

/// For the long responses of writes, from before they are executed until they are sent. A keeper's
/// must fit in the 256 MiB queue of its link from the leader.
const KEEPER_RESPONSE_BYTES: usize = 6 * records::WRITE_RESPONSE_BYTES_MAX;
const CONNECTION_RESPONSE_BYTES: usize = records::WRITE_RESPONSE_BYTES_MAX;

/// Threads that may wait for the disk on behalf of short reads.
const KEEPER_SHORT_READS: usize = 64;
const CONNECTION_SHORT_READS: usize = 16;
const KEEPER_LONG_READS: usize = 4;

/// Room for some 30,000 watches, and about what one takes besides its request.
const CONNECTION_WATCH_BYTES: usize = 128 << 20;
const WATCH_BYTES: usize = 4 << 10;
const CONNECTION_PAGE_BYTES: usize = 16 * SHORT_READ.response_bytes;

/// With this many calls under way, a short pause adds little to the time that each takes.
const BUSY_CALLS: usize = 128;

/// A call that finds no room for this long is refused.
const PATIENCE: Duration = Duration::from_secs(10);

/// A place among the calls that may hold a response, or a thread to prepare one.
pub type Lane = OwnedSemaphorePermit;

pub struct KeeperQuota {
    request_bytes: Semaphore,
    pub response_bytes: Lanes,
    operations: Lanes,
    /// By shard, so that one that is stuck does not close the door on the others.
    pub writes: Vec<Throttle>,
    pub reads: Vec<Throttle>,
    pub short_reads: Lanes,
    pub long_reads: Lanes,
    /// Reads of all shards, each of which is made of short or long ones.
    pub scatters: Lanes,
}

pub struct ConnectionQuota {
    request_bytes: Semaphore,
    pub response_bytes: Lanes,
    pub party: Party,
    pub short_reads: Lanes,
    pub long_reads: Lanes,
    watch_bytes: Arc<Semaphore>,
    pub page_bytes: Lanes,
    pub scatters: Lanes,
    remote_reads: Mutex<HashMap<ShardId, Lanes>>,
}

#[derive(Clone)]
pub struct Lanes(Arc<Semaphore>);

impl KeeperQuota {
    pub fn new(cluster: &Cluster) -> Self {
        let throttle = |_| Throttle::new(cluster.tuning.request_timeout);
        let throttles = || (0..cluster.shards().len()).map(throttle).collect();
        Self {
            request_bytes: Semaphore::new(KEEPER_REQUEST_BYTES),
            response_bytes: Lanes::new(KEEPER_RESPONSE_BYTES),
            operations: Lanes::new(KEEPER_OPERATIONS),
            writes: throttles(),
            reads: throttles(),
            short_reads: Lanes::new(KEEPER_SHORT_READS),
            long_reads: Lanes::new(KEEPER_LONG_READS),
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
        self.writes.iter().chain(&self.reads).map(Throttle::calls).sum::<usize>() >= BUSY_CALLS
    }
}

impl ConnectionQuota {
    pub fn new() -> Self {
        Self {
            request_bytes: Semaphore::new(CONNECTION_REQUEST_BYTES),
            response_bytes: Lanes::new(CONNECTION_RESPONSE_BYTES),
            party: Party::default(),
            short_reads: Lanes::new(CONNECTION_SHORT_READS),
            long_reads: Lanes::new(1),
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

    /// Room for one more watch, until the result is dropped.
    pub fn watch(&self, request_bytes: usize) -> Option<Lane> {
        let bytes = u32::try_from(WATCH_BYTES + request_bytes).expect("messages are bounded");
        self.watch_bytes.clone().try_acquire_many_owned(bytes).ok()
    }

    /// Room for a request's message, until the result is dropped. If all connections together
    /// have used up the keeper's, it is overloaded and waiting would only add to that.
    pub async fn memory<'a>(
        &'a self,
        keeper: &'a KeeperQuota,
        message_bytes: usize,
    ) -> Result<[SemaphorePermit<'a>; 2], Status> {
        let bytes = u32::try_from(CALL_BYTES + message_bytes).expect("messages are bounded");
        let ours = patiently(self.request_bytes.acquire_many(bytes)).await?;
        let shared = keeper.request_bytes.try_acquire_many(bytes).map_err(|_| errors::busy())?;
        Ok([ours, shared])
    }
}

impl Lanes {
    pub fn new(count: usize) -> Self {
        Self(Arc::new(Semaphore::new(count)))
    }

    pub async fn enter(&self) -> Result<Lane, Status> {
        patiently(self.0.clone().acquire_owned()).await
    }

    pub async fn enter_many(&self, count: usize) -> Result<Lane, Status> {
        let count = u32::try_from(count).expect("the callers bound it");
        patiently(self.0.clone().acquire_many_owned(count)).await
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

async fn patiently<T, E>(permit: impl Future<Output = Result<T, E>>) -> Result<T, Status> {
    tokio::time::timeout(PATIENCE, permit).await.ok().and_then(Result::ok).ok_or_else(errors::busy)
}
