//! The [`Examiner`] is the leader's side of a link test.
//!
//! A link that is idle looks fast, so a standby's must be tested before it can be compared with the
//! leader's. A leader whose link seems slow calls for a test, with its own rate:
//!
//! ```text
//!   standby   pads its pings to 4 x that rate   answered promptly?  passed
//!   leader    pads its pings by 1 x that rate   answered slowly?    gives way to one that passed
//! ```
//!
//! With equal links the standby fails. If it is the standbys that are slow, the leader passes too.
//!
//! The call, the result and the order to take over all cross the slow link, and may be held up there
//! for seconds. So a standby can do without the first (`witnesses.rs`) and the others: it applies
//! the same rule, in `comparison.rs`, to the last that it knows of the leader.

use std::time::Duration;

use paxos::{Leader, Slot};

use super::gauges::{Backlog, Persistence};
use super::limits::Limits;
use super::link::LinkMonitor;
use super::loss::Loss;
use super::throughput::Throughput;
use crate::log::Log;
use crate::messages::LinkTest;
use crate::peers::Peers;
use crate::settings::Settings;

/// To each acceptor. A leader that sends more has a working link, and a test would cost too much.
pub(super) const BYTES_PER_SECOND_MAX: u64 = 8 << 20;

/// On a link of 50 Mbit/s, the window holds only one such at a time.
const LARGE_ENTRY_BYTES: u64 = 256 << 10;

/// An overloaded link that drops packets may get through a third of what it could carry, so an
/// equal standby would pass at the usual rate. The bounds make tests of about 120 Mbit/s and 1 Gbit/s.
pub(super) fn rate_under_loss(bytes_per_second: u64) -> u64 {
    bytes_per_second.saturating_mul(3).clamp(BYTES_PER_SECOND_MAX / 16, BYTES_PER_SECOND_MAX / 2)
}

#[derive(Default)]
pub(super) struct Examiner {
    uncommitted: Backlog,
    commit_delay: Duration,
    unheld: Backlog,
    /// How long the oldest entry has waited for a standby to have it.
    backup_delay: Duration,
    slowness: Persistence,
    /// Since the link began to seem slow.
    throughput: Throughput,
    open: Option<LinkTest>,
    last: Option<Ended>,
    is_window_full: bool,
}

/// A test that found no better link.
struct Ended {
    test: LinkTest,
    delay: Duration,
    at: Duration,
    pause: Duration,
    had_loss: bool,
    had_large_entries: bool,
}

impl Examiner {
    pub fn open(&self) -> Option<LinkTest> {
        self.open
    }

    pub fn commit_delay(&self) -> Duration {
        self.commit_delay
    }

    pub fn backup_delay(&self) -> Duration {
        self.backup_delay
    }

    pub fn largest_entry_bytes(&self) -> u64 {
        self.throughput.largest_entry_bytes()
    }

    /// Whether the load makes this link drop packets, and the last test found no better one. Until
    /// the next test is due, nothing is to be learnt from a queue on it.
    pub fn link_is_full(&self, now: Duration) -> bool {
        self.is_window_full
            && self.open.is_none()
            && self.last.as_ref().is_some_and(|last| last.had_loss && now < last.at + last.pause)
    }

    pub fn is_calm(&self) -> bool {
        self.slowness.is_empty()
    }

    pub fn sample(
        &mut self,
        (leader, log, peers): (&Leader, &Log, &Peers),
        (held, is_window_full): (Option<Slot>, bool),
        (link, loss): (&LinkMonitor, &Loss),
        settings: &Settings,
        elapsed: Duration,
        now: Duration,
    ) {
        let limits = Limits::new(settings);
        self.commit_delay = self.uncommitted.age(log.committed().end(), log.end(), now);
        self.backup_delay = self.unheld.age(held.unwrap_or(log.end()), log.end(), now);
        // A slow link has its queue on the way to the acceptors, or on the way to the standby.
        let is_slow = self.backup_delay.max(link.present_delay(now)) > limits.slow_network;
        let is_lasting = self.slowness.add(is_slow || loss.is_lasting(), elapsed, limits.tick * 4);
        self.is_window_full = is_window_full;
        if self.is_calm() {
            (self.throughput, self.open) = Default::default();
            // A full link is calm only because the window keeps it so, or between two large entries.
            self.last.take_if(|last| {
                let is_full = is_window_full && (last.had_loss || last.had_large_entries);
                let kept_calm = if is_full { last.pause } else { Duration::ZERO };
                now - last.at > kept_calm + limits.probation
            });
        }
        self.throughput.sample((leader, log, peers), settings, self.commit_delay, now);
        let mut bytes_per_second = self.throughput.bytes_per_second();
        if !loss.has_clean_quorum() {
            bytes_per_second = bytes_per_second.max(rate_under_loss(bytes_per_second));
        }

        let is_due = !self.link_is_full(now)
            && self.last.as_ref().is_none_or(|last| {
                // Both figures swing with each large entry.
                let factor = if last.had_large_entries && is_window_full { 4 } else { 2 };
                let is_worse = bytes_per_second < last.test.bytes_per_second / u64::from(factor)
                    || link.delay() > last.delay * factor + limits.slow_network;
                now - last.at > if is_worse { limits.test } else { last.pause }
            });
        // Loss need not lower its rate. Up to this one, the longest test is still more than it sends.
        if bytes_per_second > BYTES_PER_SECOND_MAX * if loss.is_lasting() { 2 } else { 1 } {
            self.open = None;
        } else if let Some(test) = &mut self.open {
            test.bytes_per_second = bytes_per_second;
        } else if is_lasting && is_due {
            // Under lasting overload the leader's rate has dips, which one of many tests would meet.
            let duration = limits.test * if self.last.is_some() { 2 } else { 1 };
            self.open = Some(LinkTest { id: now, duration, bytes_per_second });
        }
    }

    /// No standby has done better. The pause before the next test doubles, and twice on a full link, where tests cost writes.
    pub fn close(&mut self, link: &LinkMonitor, loss: &Loss, limits: &Limits, now: Duration) {
        if let Some(test) = self.open.take() {
            tracing::debug!(test.bytes_per_second, "no standby has a much better link");
            let had_loss = !loss.has_clean_quorum();
            let had_large_entries = self.largest_entry_bytes() > LARGE_ENTRY_BYTES;
            let was_full =
                self.is_window_full && (had_loss || had_large_entries || link.is_congested(now));
            let growth = if was_full { 4 } else { 2 };
            let pause =
                self.last.as_ref().map_or(limits.hung, |it| it.pause * growth).min(limits.long);
            self.last = Some(Ended {
                test,
                delay: link.delay(),
                at: now,
                pause,
                had_loss,
                had_large_entries,
            });
        }
    }
}
