//! [`Keepalive`] notices a client's connection that has stalled, or whose client has vanished.
//!
//! When a link is overloaded, the client's TCP loses the same packet again and again, and doubles
//! its pause each time. It can then stay silent for 15 s after the link has recovered, or go on at
//! a trickle, and every new call queues behind the old ones. The cure is a new connection, which
//! GOAWAY asks for. Open calls and watches go on, so a client that had merely paused loses nothing.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Context;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

const INTERVAL: Duration = Duration::from_millis(500);
/// A connection has stalled if a ping takes this long. That leaves TCP time to send a packet again
/// twice, and a client time to reconnect within 2 s.
const STALL: Duration = Duration::from_millis(750);
/// With no call for this long, nobody is likely to be waiting, and pings become rare.
const IDLE: Duration = Duration::from_secs(30);
/// How rare. A client that leaves one unanswered this long has vanished.
pub const VANISHED: Duration = Duration::from_secs(120);

#[derive(Default)]
pub struct Keepalive {
    has_called: AtomicBool,
    stall: Notify,
}

impl Keepalive {
    pub fn note_call(&self) {
        self.has_called.store(true, Relaxed);
    }

    pub async fn until_stalled(&self) {
        self.stall.notified().await;
    }

    /// Returns an error once the client has vanished.
    pub async fn watch(&self, mut pings: h2::PingPong) -> anyhow::Result<()> {
        let (mut called_at, mut pinged_at) = (Instant::now(), Instant::now());
        loop {
            sleep(INTERVAL).await;
            if self.has_called.swap(false, Relaxed) {
                called_at = Instant::now();
            }
            if called_at.elapsed() < IDLE || pinged_at.elapsed() > VANISHED {
                pinged_at = Instant::now();
                let mut pong = std::pin::pin!(pings.ping(h2::Ping::opaque()));
                if timeout(STALL, &mut pong).await.ok().transpose()?.is_none() {
                    self.stall.notify_one();
                    timeout(VANISHED, pong).await.context("no pong")??;
                }
            }
        }
    }
}
