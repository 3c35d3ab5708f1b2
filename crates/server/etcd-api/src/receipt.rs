//! A [`Receipt`] tells which of a call's requests left the client before a response reached it.
//!
//! A ping goes out just ahead of the response. The client answers the ping before it can act on the
//! response, so whatever arrives ahead of that answer was sent without it.
//!
//! HTTP/2 takes one ping at a time, so the [`Keepalive`](crate::keepalive::Keepalive) sends these
//! as its own. It runs in the connection's task, which thus finds the ping before the response.

use std::future::poll_fn;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::task::{Context, Wake, Waker};

use h2::{FlowControl, Ping, PingPong};
use parking_lot::Mutex;
use tokio::sync::{Notify, SetOnce};

use crate::keepalive::Pings;

pub struct Receipt {
    window: Option<FlowControl>,
    pinged: Notify,
    unread_bytes: SetOnce<usize>,
}

/// Those of one connection that wait for its next ping.
#[derive(Default)]
pub struct Receipts {
    waiting: Mutex<Vec<Weak<Receipt>>>,
    wanted: Notify,
}

pub struct Pinger<'a> {
    pings: PingPong,
    receipts: &'a Receipts,
    /// False once GOAWAY has been sent. That has a ping of its own, which holds up our next.
    is_open: &'a AtomicBool,
    has_pinged_since_goaway: bool,
}

/// HTTP/2 wakes this at the answer to a ping, before it reads the next frame. By the time that a
/// task runs, requests that came after the answer could no longer be told apart.
struct Pong {
    receipts: Vec<Weak<Receipt>>,
    task: Waker,
}

impl Receipt {
    pub fn new(window: impl Into<Option<FlowControl>>) -> Arc<Self> {
        let window = window.into();
        Arc::new(Self { window, pinged: Notify::new(), unread_bytes: SetOnce::new() })
    }

    /// How much was unread when the ping was answered. The call must read nothing meanwhile.
    pub async fn unread_bytes(&self) -> usize {
        *self.unread_bytes.wait().await
    }
}

impl Receipts {
    /// Returns once the response may follow.
    pub async fn ping(&self, receipt: &Arc<Receipt>) {
        {
            let mut waiting = self.waiting.lock();
            // A client may give up any number of calls while it answers no ping.
            waiting.retain(|it| it.strong_count() > 0);
            waiting.push(Arc::downgrade(receipt));
        }
        self.wanted.notify_one();
        receipt.pinged.notified().await;
    }

    /// Returns once the client has answered a ping that has yet to be sent.
    pub async fn round_trip(&self) {
        let receipt = Receipt::new(None);
        self.ping(&receipt).await;
        receipt.unread_bytes().await;
    }
}

impl<'a> Pinger<'a> {
    pub fn new(pings: PingPong, receipts: &'a Receipts, is_open: &'a AtomicBool) -> Self {
        Self { pings, receipts, is_open, has_pinged_since_goaway: false }
    }
}

impl<'a> Pings for Pinger<'a> {
    fn demand(&self) -> impl Fn() -> bool + Send + use<'a> {
        let receipts = self.receipts;
        || !receipts.waiting.lock().is_empty()
    }

    async fn until_wanted(&self) {
        while self.receipts.waiting.lock().is_empty() {
            self.receipts.wanted.notified().await;
        }
    }

    async fn round_trip(&mut self) -> anyhow::Result<()> {
        self.pings.send_ping(Ping::opaque())?;
        let may_be_held_up = !self.is_open.load(Relaxed)
            && !std::mem::replace(&mut self.has_pinged_since_goaway, true);
        let receipts = match may_be_held_up {
            true => Vec::new(),
            false => std::mem::take(&mut *self.receipts.waiting.lock()),
        };
        for receipt in receipts.iter().filter_map(Weak::upgrade) {
            receipt.pinged.notify_one();
        }
        poll_fn(|context| {
            let pong = Pong { receipts: receipts.clone(), task: context.waker().clone() };
            self.pings.poll_pong(&mut Context::from_waker(&Arc::new(pong).into()))
        })
        .await?;
        Ok(())
    }
}

impl Wake for Pong {
    fn wake(self: Arc<Self>) {
        for receipt in self.receipts.iter().filter_map(Weak::upgrade) {
            _ = receipt
                .unread_bytes
                .set(receipt.window.as_ref().map_or(0, FlowControl::used_capacity));
        }
        self.task.wake_by_ref();
    }
}
