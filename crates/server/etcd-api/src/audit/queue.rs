//! Makes pages of the events that saved writes have left in a shard's [`Queue`].

use std::sync::Arc;

use keeper::State;
use keeper_server::{Command, Host};
use parking_lot::Mutex;
use paxos::ShardId;
use store::{ClientId, Reader};
use tokio::time::{Instant, sleep};
use trail::Queue;

use super::scribe::{GATHERING_TIME, POLL_INTERVAL, execute, is_writable};
use crate::readers::off_thread;

/// So many rows are folded before their time.
const EARLY_ROWS: u64 = 2048;

/// When a backup last asked this keeper for pages.
#[derive(Clone, Default)]
pub struct Copies(Arc<Mutex<Option<Instant>>>);

impl Copies {
    pub fn note(&self) {
        *self.0.lock() = Some(Instant::now());
    }

    fn go_on(&self) -> bool {
        self.0.lock().is_some_and(|it| it.elapsed() < GATHERING_TIME)
    }
}

/// Whenever this keeper leads `shard`. On low disks only if that saves room, or a backup waits for them.
pub async fn fold_in_time(host: Host, shard: ShardId, copies: Copies) {
    host.until_held(shard).await;
    let mut empty_at = Instant::now();
    loop {
        match as_leader(&host, shard).await {
            Some((store, queue)) if queue.first < queue.end => {
                let rows = queue.end - queue.first;
                let is_due = match host.shards().get(&shard).is_some_and(is_writable) {
                    true => empty_at.elapsed() >= GATHERING_TIME || rows >= EARLY_ROWS,
                    false if empty_at.elapsed() >= GATHERING_TIME && copies.go_on() => {
                        // A refusal is not repeated sooner.
                        empty_at = Instant::now();
                        true
                    }
                    false => {
                        let store = store.clone();
                        off_thread(move || queue.would_shrink(&store.snapshot()))
                            .await
                            .unwrap_or(false)
                    }
                };
                if is_due
                    && let began = Instant::now()
                    && fold(&host, shard, store, queue.end).await
                {
                    empty_at = began;
                    continue;
                }
            }
            _ => empty_at = Instant::now(),
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Returns once every write that was saved before the call is in a page, unless this keeper is too
/// far behind to tell. A leader never is.
pub async fn fold_all(host: &Host, shard: ShardId) {
    while !try_to_fold_all(host, shard).await {
        sleep(POLL_INTERVAL).await;
    }
}

pub async fn try_to_fold_all(host: &Host, shard: ShardId) -> bool {
    let Some(read) = host.read(shard).await else { return true };
    let Ok(store) = read.map(|it| it.into_reader()) else { return false };
    let Some(queue) = queue_in(&store).await else { return false };
    fold(host, shard, store, queue.end).await
}

async fn as_leader(host: &Host, shard: ShardId) -> Option<(Reader, Queue)> {
    let keeper = host.shards().remove(&shard).filter(|it| it.status().state == State::Leader)?;
    let store = keeper.look().await.filter(|it| it.has_all_rows())?;
    queue_in(&store).await.map(|queue| (store, queue))
}

async fn queue_in(store: &Reader) -> Option<Queue> {
    let store = store.clone();
    off_thread(move || Queue::of(&store.snapshot()).ok()).await
}

/// Returns whether it has got through the rows before `end`.
async fn fold(host: &Host, shard: ShardId, mut store: Reader, end: u64) -> bool {
    loop {
        let compose = move || {
            let view = store.snapshot();
            let queue = Some(Queue::of(&view)?).filter(|it| it.first < end);
            queue.map(|it| it.fold_command(&view, rand::random)).transpose()
        };
        let body = match off_thread(compose).await {
            Ok(Some(body)) => body,
            outcome => return matches!(outcome, Ok(None)),
        };
        let command = Command::new(ClientId::default(), u64::MAX, |to| to.extend(body));
        if execute(host, shard, &command).await.is_err() {
            return false;
        }
        let Some(Ok(snapshot)) = host.read(shard).await else { return false };
        store = snapshot.into_reader();
    }
}
