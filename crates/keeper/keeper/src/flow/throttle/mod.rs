//! The [`CatchUpThrottle`] slows writes for a node that keeps pace with a saturated cluster but cannot gain.
//!
//! Clients that never pause drive the log as fast as the quorum's disks or links go. A node that
//! is behind, and no faster than the others, would stay behind for ever. So the leader halves its
//! rate for a while, as long as the node uses the time to gain.
//!
//! Any acceptor can pretend to be such a node, so the harm is bounded. The throttle is not applied to
//! a cluster with headroom, gives way when writes pile up behind it, takes only a tenth while writes are
//! being refused, and is off for at least a third of the time. See `journal/catching-up-at-saturation.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use paxos::{AcceptorId, KeeperId};

/// The throttle is applied for at most this many spans on end, and then rests for half as long.
const SPANS_ON_MAX: u32 = 8;
/// The rest doubles each time that throttling did not help, up to about two minutes.
const SPANS_OFF_MAX: u32 = 32;
/// The pause after one run of the executor is never longer, however large its writes.
const PAUSE_MAX: Duration = Duration::from_millis(500);
/// A run that began late by no more than this does not delay the next.
const LATENESS_MAX: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Node {
    Acceptor(AcceptorId),
    Standby(KeeperId),
}

/// The nodes that are in touch but not keeping up, each with a running count of the log's bytes
/// that it has taken. Slots would not do: their size changes with the load.
pub(crate) type Laggards = BTreeMap<Node, u64>;

/// What the executor's next run may be.
pub(crate) struct Turn {
    pub at: Duration,
    pub writes_max: usize,
}

pub(crate) struct CatchUpThrottle {
    span_length: Duration,
    span: Span,
    observed_at: Duration,
    state: State,
    spans_off_next: u32,
}

/// What has happened since the last decision.
#[derive(Default)]
struct Span {
    began: Duration,
    laggards: Laggards,
    bytes: usize,
    writes: usize,
    runs_with_writes: usize,
    /// The time from arrival to answer, summed over all writes.
    held: Duration,
}

enum State {
    Off { spans_left: u32, last_bytes_per_second: f64 },
    On { spans: u32, usual: Usual, next_run_at: Duration },
}

/// The load just before the throttle was applied.
struct Usual {
    bytes_per_second: f64,
    writes_per_run: usize,
    writes_held: usize,
}

impl CatchUpThrottle {
    pub fn new(span_length: Duration, now: Duration) -> Self {
        Self {
            span_length,
            span: Span { began: now, ..Span::default() },
            observed_at: now,
            state: State::Off { spans_left: 0, last_bytes_per_second: 0.0 },
            spans_off_next: 1,
        }
    }

    pub fn is_on(&self) -> bool {
        matches!(self.state, State::On { .. })
    }

    pub fn next_turn(&self, writes_queued: usize) -> Turn {
        let State::On { usual, next_run_at, .. } = &self.state else {
            return Turn { at: Duration::ZERO, writes_max: usize::MAX };
        };
        // Clients that wait for their answers slow down. Others would only end up being refused.
        let excess = writes_queued.saturating_sub(2 * usual.writes_held);
        let at = if excess > 0 { Duration::ZERO } else { *next_run_at };
        // If runs grew with the queue, clients would move in one convoy.
        Turn { at, writes_max: usual.writes_per_run.max(excess) }
    }

    pub fn count_run(&mut self, began: Duration, writes: usize, bytes: usize, is_overloaded: bool) {
        self.span.bytes += bytes;
        self.span.writes += writes;
        self.span.runs_with_writes += usize::from(writes > 0);
        if let State::On { usual, next_run_at, .. } = &mut self.state {
            let rate = usual.bytes_per_second * if is_overloaded { 0.9 } else { 0.5 };
            let pause = Duration::from_secs_f64(bytes as f64 / rate);
            let due = began.saturating_sub(LATENESS_MAX).max(*next_run_at);
            *next_run_at = (due + pause).min(began + PAUSE_MAX);
        }
    }

    /// `writes_held` have arrived at the leader, and are not yet answered.
    pub fn observe(
        &mut self,
        quickest_commit: Duration,
        writes_held: usize,
        laggards: impl FnOnce() -> Laggards,
        now: Duration,
    ) {
        let elapsed = now - std::mem::replace(&mut self.observed_at, now);
        self.span.held += elapsed * writes_held as u32;
        let is_over = now - self.span.began >= self.span_length;
        let laggards = (is_over || self.is_on()).then(laggards);
        // Once all have caught up, clients need not wait for the span to end.
        if let Some(laggards) = laggards.filter(|laggards| is_over || laggards.is_empty()) {
            let span =
                std::mem::replace(&mut self.span, Span { began: now, laggards, ..Span::default() });
            self.decide(&span, quickest_commit);
        }
    }

    fn decide(&mut self, span: &Span, quickest_commit: Duration) {
        let Span { began: now, laggards, .. } = &self.span;
        let seconds = (*now - span.began).as_secs_f64();
        let bytes_per_second = span.bytes as f64 / seconds;
        // How fast each went, where 1 is as fast as the log grew.
        let mut paces = laggards.iter().filter_map(|(node, bytes)| {
            Some((node, bytes.saturating_sub(*span.laggards.get(node)?) as f64 / span.bytes as f64))
        });
        if laggards.is_empty() {
            self.spans_off_next = 1;
        }
        match &mut self.state {
            State::Off { spans_left, last_bytes_per_second } => {
                *spans_left = spans_left.saturating_sub(1);
                let before = std::mem::replace(last_bytes_per_second, bytes_per_second);
                let is_saturated =
                    span.writes > 0 && span.held > 2 * quickest_commit * span.writes as u32;
                // A slower node is past helping, and a faster one needs no help.
                let stuck = paces.find(|(_, pace)| (0.5..1.33).contains(pace));
                if let Some((node, _)) = stuck.filter(|_| *spans_left == 0 && is_saturated) {
                    tracing::info!(?node, "slowing writes, so that a node can catch up");
                    let usual = Usual {
                        // One slow span may have been an outage.
                        bytes_per_second: bytes_per_second.max(before),
                        writes_per_run: span.writes.div_ceil(span.runs_with_writes),
                        writes_held: (span.held.as_secs_f64() / seconds).ceil() as usize,
                    };
                    self.state = State::On { spans: 0, usual, next_run_at: *now };
                }
            }
            State::On { spans, usual, .. } => {
                *spans += 1;
                let has_slowed = bytes_per_second < 0.95 * usual.bytes_per_second;
                let helps = has_slowed && paces.any(|(_, pace)| pace > 1.0);
                if helps && *spans < SPANS_ON_MAX {
                    return;
                }
                let mut spans_left = spans.div_ceil(2);
                if !helps && !laggards.is_empty() {
                    self.spans_off_next = (2 * self.spans_off_next).min(SPANS_OFF_MAX);
                    spans_left = spans_left.max(self.spans_off_next);
                }
                tracing::info!(nodes_behind = laggards.len(), "no longer slowing writes");
                self.state = State::Off { spans_left, last_bytes_per_second: 0.0 };
            }
        }
    }
}

#[cfg(test)]
mod tests;
