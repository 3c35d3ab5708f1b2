//! The [`Brake`] slows writes for a node that keeps pace with a saturated cluster but cannot gain.
//!
//! Clients that never pause drive the log as fast as the quorum's disks or links go. A node that
//! is behind, and no faster than the others, would stay behind for ever. So the leader halves its
//! rate for a while, as long as the node uses the time to gain.
//!
//! Any acceptor can pretend to be such a node, so the harm is bounded. The brake is never applied
//! to a cluster with headroom, lets go as soon as writes pile up behind it, and is off for at
//! least a third of the time.

use std::collections::BTreeMap;
use std::time::Duration;

use paxos::{AcceptorId, KeeperId, Slot};

/// The brake is applied for at most this many spans on end, and then rests for half as long.
const SPANS_ON_MAX: u32 = 8;
/// The rest doubles each time that braking did not help, up to about two minutes.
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

/// The nodes that are in touch but not keeping up, and how far each has come.
pub(crate) type Laggards = BTreeMap<Node, Slot>;

/// How the leader stands just now.
#[derive(Clone, Copy)]
pub(super) struct Gauges {
    pub committed: Slot,
    /// Writes that have arrived and are not yet answered,
    pub writes_held: usize,
    /// and those of them that wait to be executed.
    pub writes_queued: usize,
}

/// What the executor's next run may be.
#[derive(Clone, Copy)]
pub(super) struct Turn {
    pub at: Duration,
    /// Runs keep their usual size. If they grew with the queue, clients would move in one convoy,
    /// and a lag counted in slots would mean nothing.
    pub writes_max: usize,
}

pub(super) struct Brake {
    span_length: Duration,
    span: Span,
    observed_at: Duration,
    /// The quickest that a run has ever committed, which is what it takes with no queue anywhere.
    quickest: Duration,
    /// The end of the run that is being timed, and when it began.
    timing: Option<(Slot, Duration)>,
    state: State,
    next_rest: u32,
}

/// What has happened since the last decision.
#[derive(Default)]
struct Span {
    began: Duration,
    committed: Slot,
    laggards: Laggards,
    bytes: usize,
    writes: usize,
    runs_with_writes: usize,
    /// The time that writes have been held, summed over all of them.
    held: Duration,
}

enum State {
    Off { spans_left: u32, last_bytes_per_second: f64 },
    On { spans: u32, bytes_per_second: f64, queued_max: usize, next: Turn },
}

impl Brake {
    pub fn new(span_length: Duration, now: Duration) -> Self {
        Self {
            span_length,
            span: Span { began: now, ..Span::default() },
            observed_at: now,
            quickest: span_length,
            timing: None,
            state: State::Off { spans_left: 0, last_bytes_per_second: 0.0 },
            next_rest: 1,
        }
    }

    pub fn is_on(&self) -> bool {
        matches!(self.state, State::On { .. })
    }

    pub fn next_turn(&self) -> Turn {
        match self.state {
            State::Off { .. } => Turn { at: Duration::ZERO, writes_max: usize::MAX },
            State::On { next, .. } => next,
        }
    }

    /// Counts a run of the executor that made the slots up to `end`.
    pub fn count_run(&mut self, began: Duration, end: Slot, writes: usize, bytes: usize) {
        self.span.bytes += bytes;
        self.span.writes += writes;
        self.span.runs_with_writes += usize::from(writes > 0);
        self.timing.get_or_insert((end, began));
        if let State::On { bytes_per_second, next, .. } = &mut self.state {
            let pause = Duration::from_secs_f64(bytes as f64 / *bytes_per_second);
            next.at = next.at.max(began.saturating_sub(LATENESS_MAX)) + pause.min(PAUSE_MAX);
        }
    }

    pub fn observe(&mut self, gauges: Gauges, laggards: impl FnOnce() -> Laggards, now: Duration) {
        let elapsed = now - std::mem::replace(&mut self.observed_at, now);
        self.span.held += elapsed * gauges.writes_held as u32;
        if let Some((_, began)) = self.timing.take_if(|(end, _)| *end <= gauges.committed) {
            self.quickest = self.quickest.min(now - began);
        }
        // Clients that wait for their answers slow down. Others would only end up being refused.
        let is_piling_up =
            matches!(self.state, State::On { queued_max, .. } if gauges.writes_queued > queued_max);
        if is_piling_up || now - self.span.began >= self.span_length {
            let (committed, laggards) = (gauges.committed, laggards());
            let next = Span { began: now, committed, laggards, ..Span::default() };
            let span = std::mem::replace(&mut self.span, next);
            self.decide(&span, is_piling_up);
        }
    }

    fn decide(&mut self, span: &Span, is_piling_up: bool) {
        let Span { began: now, committed, laggards, .. } = &self.span;
        let (seconds, slots) = ((*now - span.began).as_secs_f64(), *committed - span.committed);
        let advances: Vec<(Node, u64)> = (laggards.iter())
            .filter_map(|(node, &at)| Some((*node, at - *span.laggards.get(node)?)))
            .collect();
        if laggards.is_empty() {
            self.next_rest = 1;
        }
        match &mut self.state {
            State::Off { spans_left, last_bytes_per_second } => {
                // One slow span may have been an outage, and is no measure of the cluster.
                let latest = span.bytes as f64 / seconds;
                let rate = std::mem::replace(last_bytes_per_second, latest).max(latest);
                *spans_left = spans_left.saturating_sub(1);
                let is_saturated =
                    span.writes > 0 && span.held > self.quickest * 2 * span.writes as u32;
                // At under half the pace it is past helping, and a third faster it needs no help.
                let stuck = advances.iter().find(|it| 2 * it.1 > slots && 3 * it.1 < 4 * slots);
                if let Some((node, _)) = stuck.filter(|_| *spans_left == 0 && is_saturated) {
                    tracing::info!(?node, "slowing writes, so that a node can catch up");
                    self.state = State::On {
                        spans: 0,
                        bytes_per_second: (rate / 2.0).max(1.0),
                        queued_max: (2.0 * span.held.as_secs_f64() / seconds).ceil() as usize,
                        next: Turn {
                            at: *now,
                            writes_max: span.writes.div_ceil(span.runs_with_writes),
                        },
                    };
                }
            }
            State::On { spans, .. } => {
                *spans += 1;
                let helps = !is_piling_up && advances.iter().any(|it| it.1 > slots);
                if helps && *spans < SPANS_ON_MAX {
                    return;
                }
                let mut spans_left = spans.div_ceil(2);
                if !helps && !laggards.is_empty() {
                    self.next_rest = (self.next_rest * 2).min(SPANS_OFF_MAX);
                    spans_left = spans_left.max(self.next_rest);
                }
                let behind = laggards.len();
                tracing::info!(behind, is_piling_up, "no longer slowing writes");
                self.state = State::Off { spans_left, last_bytes_per_second: 0.0 };
            }
        }
    }
}

#[cfg(test)]
mod tests;
