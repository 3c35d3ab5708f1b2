//! The [`Scribe`] takes what a keeper has recorded to the log, within a few seconds, and to its shards
//! in turn. A keeper that gets no calls writes nothing.

use std::sync::Arc;
use std::time::Duration;

use keeper::{State, Trouble};
use keeper_server::{Command, Host};
use paxos::ShardId;
use store::ClientId;
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};
use trail::{Outcome, Page, Recorder, Sheet, Who};

use crate::readers::off_thread;

/// How long an event waits for others. A page takes 200 bytes of its own, and a search must visit each.
const GATHERING_TIME: Duration = Duration::from_secs(4);
const POLL_INTERVAL: Duration = Duration::from_millis(250);
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// A keeper has five seconds to stop, and its clients get 3.75 of them.
const STOP_TIME: Duration = Duration::from_millis(500);
/// Before they are deflated.
const PAGE_BYTES: usize = 1 << 20;

pub struct Scribe {
    flushes: Flushes,
    task: JoinHandle<()>,
}

#[derive(Clone, Default)]
pub struct Flushes {
    asked: watch::Sender<Asked>,
    /// The last that has been carried out.
    done: watch::Sender<u64>,
}

#[derive(Clone, Copy, Default)]
struct Asked {
    flush: u64,
    is_last: bool,
}

impl Scribe {
    pub fn start(host: Host, flushes: Flushes) -> Self {
        Self { task: tokio::spawn(run(host, flushes.clone())), flushes }
    }

    /// Once no more calls are answered.
    pub async fn stop(self) {
        self.flushes.asked.send_modify(|it| it.is_last = true);
        if timeout(STOP_TIME, self.task).await.is_err() {
            tracing::warn!("stopping before the end of the audit trail is in the log");
        }
    }
}

impl Flushes {
    /// Returns once all that has been recorded is in the log.
    pub async fn flush(&self) {
        self.asked.send_modify(|it| it.flush += 1);
        let flush = self.asked.borrow().flush;
        _ = self.done.subscribe().wait_for(|&done| done >= flush).await;
    }
}

/// A start that no stop precedes shows where a crash may have dropped events.
async fn run(host: Host, flushes: Flushes) {
    let (own, mut asked) = (host.recorder().book(Who::default()), flushes.asked.subscribe());
    own.note("KeeperStarted", Outcome::Ok);
    let (mut waiting, mut pages) = (Vec::<Sheet>::new(), 0);
    loop {
        let Asked { flush, is_last } = *asked.borrow_and_update();
        if is_last {
            own.note("KeeperStopped", Outcome::Ok);
        }
        let (sheets, unrecorded) = host.recorder().take();
        meters::UNRECORDED_CALLS.inc_by(unrecorded);
        waiting.extend(sheets);
        while waiting.iter().any(|it| pages > 0 || *it.who() != Who::default()) {
            let mut bytes = 0;
            let fits = |it: &&Sheet| {
                bytes += it.events.len();
                bytes <= PAGE_BYTES
            };
            let count = waiting.iter().take_while(fits).count().max(1);
            store(&host, waiting.drain(..count).collect(), pages).await;
            pages += 1;
        }
        flushes.done.send_replace(flush);
        if is_last {
            return;
        }
        tokio::select! {
            _ = asked.changed() => {}
            () = gather(host.recorder(), waiting.iter().map(|it| it.events.len()).sum()) => {}
        }
    }
}

/// Returns once there is half a page, or what is beyond `taken_bytes` has waited long enough.
async fn gather(recorder: &Recorder, taken_bytes: usize) {
    let mut empty_at = Instant::now();
    while empty_at.elapsed() < GATHERING_TIME && recorder.held_bytes() < PAGE_BYTES / 2 {
        if recorder.held_bytes() == taken_bytes {
            empty_at = Instant::now();
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Tries until some shard has committed the page.
async fn store(host: &Host, sheets: Arc<[Sheet]>, first_turn: usize) {
    let (keeper, encoded) = (host.identity().node().name.clone(), sheets.clone());
    let append = move |to: &mut _| Page::command(&keeper, rand::random(), &encoded, to);
    let command = off_thread(|| Command::new(ClientId::default(), u64::MAX, append)).await;
    let mut pause = RETRY_PAUSE;
    for turn in first_turn.. {
        let shards = writable_shards(host);
        let Some(&shard) = turn.checked_rem(shards.len()).map(|at| &shards[at]) else {
            sleep(RETRY_PAUSE).await;
            continue;
        };
        if let Ok(Ok(reply)) = host.execute(shard, &command).await
            && matches!(records::decode_reply(reply), Some(Ok(_)))
        {
            return;
        }
        sleep(pause).await;
        pause = RETRY_PAUSE_MAX.min(2 * pause);
    }
}

/// A write that is refused, or times out, would show in `status` as if it were a client's.
fn writable_shards(host: &Host) -> Vec<ShardId> {
    let mut own = host.shards();
    if own.is_empty() {
        return host.identity().cluster().shards().iter().map(|it| it.id).collect();
    }
    own.retain(|_, keeper| {
        let status = keeper.status();
        let is_full = status.refusing == Some(Trouble::LowOnSpace)
            || status.state == State::Leader && status.low_on_space;
        status.waiting_for.is_none() && !is_full
    });
    own.into_keys().collect()
}
