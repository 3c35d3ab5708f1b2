//! A [`Source`] is what a [`Pull`](super::Pull) knows of one node: what it owes, and how much it may.
//!
//! Heartbeats and the feed queue behind its answers, and a request cannot be called back. So it is
//! asked for no more than it has lately sent in a little over one round trip.

use std::time::Duration;

use paxos::leader::Timing;
use paxos::{Address, Addresses};

use crate::messages::{Ask, MESSAGE_BYTES};

const PAGE_BYTES_MIN: usize = 64 << 10;
const PAGE_BYTES_MAX: usize = MESSAGE_BYTES / 2;
/// One is being read, one is on the link, and one has just come.
const PAGES_PER_WINDOW: usize = 3;
/// Four round trips from the smallest window to 16 MiB.
const GROWTH_MAX: f64 = 4.0;
/// In heartbeats: how long an answer may queue behind others.
pub(super) const QUEUE_HEARTBEATS: u32 = 2;
/// A link may have several streams, which take a quarter of a mebibyte in turn. So a window may
/// queue for longer while it is below this.
const STREAMS_BYTES: usize = 2 << 20;
/// In stalls: how long a slow answer is held against a node.
const MEMORY_STALLS: u32 = 4;

#[derive(Clone)]
pub(crate) struct Request {
    pub ask: Ask,
    pub addresses: Addresses,
    pub bytes_max: usize,
}

pub(super) struct Open {
    pub request: Request,
    /// The first address of the page that it is for.
    pub page: Address,
    /// The first and the last that it asks for.
    pub bounds: (Address, Address),
    /// All that the source owed once this was asked.
    pub bytes_ahead: usize,
}

#[derive(Default)]
pub(super) struct Source {
    pub open: Vec<Open>,
    window_bytes: usize,
    /// It stands for the distance and the disk, which block no link.
    fastest: Option<Duration>,
    /// What the last answer took.
    took: Option<Duration>,
    /// When it last answered, or was asked while it owed nothing.
    progress_at: Duration,
    /// How long it had been waited for when its requests were last repeated.
    pub repeated_after: Duration,
}

impl Source {
    pub fn page_bytes(&self) -> usize {
        (self.window_bytes / PAGES_PER_WINDOW).clamp(PAGE_BYTES_MIN, PAGE_BYTES_MAX)
    }

    pub fn owed_bytes(&self) -> usize {
        self.open.iter().map(|it| it.request.bytes_max).sum()
    }

    pub fn has_room(&self, requests_max: usize) -> bool {
        let owed_bytes = self.owed_bytes();
        self.open.len() < requests_max
            && (owed_bytes < PAGE_BYTES_MIN / 2
                || owed_bytes + self.page_bytes() <= self.window_bytes)
    }

    pub fn took(&self, timing: Timing, now: Duration) -> Option<Duration> {
        let is_recent = now - self.progress_at < timing.stall * MEMORY_STALLS;
        self.took.filter(|_| is_recent || !self.open.is_empty())
    }

    pub fn waited(&self, now: Duration) -> Duration {
        if self.open.is_empty() { Duration::ZERO } else { now - self.progress_at }
    }

    pub fn ask(&mut self, open: Open, now: Duration) {
        if self.open.is_empty() {
            self.progress_at = now;
        }
        self.open.push(open);
    }

    pub fn close(&mut self, ask: Ask, now: Duration) -> Option<Open> {
        let index = self.open.iter().position(|it| it.request.ask == ask)?;
        (self.progress_at, self.repeated_after) = (now, Duration::ZERO);
        Some(self.open.remove(index))
    }

    /// `open` was answered with so many `bytes`. No answer should queue for more than `queue_max`.
    pub fn observe(
        &mut self,
        open: &Open,
        bytes: usize,
        queue_max: Duration,
        timing: Timing,
        now: Duration,
    ) {
        let took = now.saturating_sub(open.request.ask);
        let fastest = self.fastest.map_or(took, |it| it.min(took));
        (self.took, self.fastest) = (Some(took), Some(fastest));
        let carried = |queue| {
            (open.bytes_ahead as f64 * (fastest + queue).div_duration_f64(took).min(GROWTH_MAX))
                as usize
        };
        let fitting =
            carried(timing.heartbeat * QUEUE_HEARTBEATS).max(carried(queue_max).min(STREAMS_BYTES));
        if fitting < open.bytes_ahead {
            self.window_bytes = self.window_bytes.min(fitting);
        } else if bytes >= open.request.bytes_max / 4 {
            // A shorter answer shows nothing of what more the link would carry.
            self.window_bytes = self.window_bytes.max(fitting);
        }
    }
}
