//! A link that is idle looks fast, so a standby's must be tested before it can be compared with the
//! leader's. A leader whose link seems slow calls for a test, with its own rate:
//!
//! ```text
//!   standby   pads its pings to 4 x that rate   answered promptly?  passed
//!   leader    pads its pings by 1 x that rate   answered slowly?    gives way to one that passed
//! ```
//!
//! With equal links the standby fails. If it is the standbys that are slow, the leader passes too.

use std::time::Duration;

use paxos::{AcceptorSet, Slot};

use super::gauges::{Backlog, Persistence, Rate};
use super::limits::Limits;
use super::link::LinkMonitor;
use crate::log::{Log, weight};
use crate::messages::{LinkTest, LinkTestResult, MESSAGE_BYTES, fill};
use crate::settings::Settings;

/// In `ssms` a leader sends seven thirds of its log to acceptors, and up to twice the log to
/// standbys. So four times its shares is a little over twice all that it sends.
const STANDBY_FACTOR: u64 = 4;

/// To each acceptor. A leader that sends more has a working link, and a test would cost too much.
const BYTES_PER_SECOND_MAX: u64 = 8 << 20;

/// Votes come for about this much at a time, so a slow link may seem to carry nothing for a second.
const UNSEEN_BYTES_MAX: u64 = 1 << 20;

/// The leader's side: when to call for a test.
#[derive(Default)]
pub(super) struct Examiner {
    uncommitted: Backlog,
    commit_delay: Duration,
    unreleased: Backlog,
    /// How long the oldest entry has waited for a standby to have it.
    backup_delay: Duration,
    /// The largest of the entries that are next to commit.
    blocking_bytes: u64,
    slowness: Persistence,
    /// Since the link began to seem slow.
    committed: Rate,
    open: Option<LinkTest>,
    last: Option<Ended>,
}

/// A test that found no better link.
struct Ended {
    test: LinkTest,
    delay: Duration,
    at: Duration,
    pause: Duration,
}

/// The side of a keeper whose link is being tested.
pub(super) struct Candidate {
    pub id: Duration,
    begun_at: Duration,
    pub result: Option<LinkTestResult>,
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

    pub fn blocking_bytes(&self) -> u64 {
        self.blocking_bytes
    }

    pub fn is_calm(&self) -> bool {
        self.slowness.is_empty()
    }

    pub fn sample(
        &mut self,
        (log, released): (&Log, Option<Slot>),
        link: &LinkMonitor,
        settings: &Settings,
        elapsed: Duration,
        now: Duration,
    ) {
        let limits = Limits::new(settings);
        self.commit_delay = self.uncommitted.age(log.committed().end(), log.end(), now);
        self.backup_delay = self.unreleased.age(released.unwrap_or(log.end()), log.end(), now);
        // A slow link has its queue on the way to the acceptors, or on the way to the standby.
        let is_slow = self.backup_delay.max(link.present_delay(now)) > limits.slow_network;
        let is_lasting = self.slowness.add(is_slow, elapsed, limits.tick * 6);
        if self.is_calm() {
            (self.committed, self.open) = (Rate::default(), None);
            self.last.take_if(|last| now - last.at > limits.probation);
        }
        self.committed.add(log.committed_bytes(), limits.lasting, now);
        let unseen = UNSEEN_BYTES_MAX.min((log.tail_bytes() - log.backlog_bytes()) as u64);
        // All of a large entry may be through but its last byte. A standby must do better than that.
        let next = || log.uncommitted().map(weight);
        self.blocking_bytes = next().take(fill(next(), MESSAGE_BYTES)).max().unwrap_or(0) as u64;
        let crossing =
            self.blocking_bytes as f64 / self.commit_delay.max(limits.test).as_secs_f64();
        let bytes_per_second = self.committed.bytes_per_second(unseen).max(crossing as u64)
            / settings.dealer.batch_to_share_ratio();

        let is_due = self.last.as_ref().is_none_or(|last| {
            let is_worse = bytes_per_second < last.test.bytes_per_second / 2
                || link.delay() > last.delay * 2 + limits.slow_network;
            now - last.at > if is_worse { limits.test } else { last.pause }
        });
        if bytes_per_second > BYTES_PER_SECOND_MAX {
            self.open = None;
        } else if let Some(test) = &mut self.open {
            test.bytes_per_second = bytes_per_second;
        } else if is_lasting && is_due {
            self.open = Some(LinkTest { id: now, bytes_per_second });
        }
    }

    /// No standby has done better. The pause before the next test doubles.
    pub fn close(&mut self, link: &LinkMonitor, limits: &Limits, now: Duration) {
        if let Some(test) = self.open.take() {
            let pause = self.last.as_ref().map_or(limits.hung, |it| it.pause * 2).min(limits.long);
            self.last = Some(Ended { test, delay: link.delay(), at: now, pause });
        }
    }
}

impl Candidate {
    pub fn new(id: Duration, now: Duration) -> Self {
        Self { id, begun_at: now, result: None }
    }

    /// `rivals_delay` is that of the link with which this one is compared.
    pub fn sample(
        &mut self,
        link: &LinkMonitor,
        rivals_delay: Duration,
        limits: &Limits,
        now: Duration,
    ) {
        let delay = link.present_delay(now);
        // The first round trips are slow in any case, while TCP opens its window.
        let has_failed = delay > limits.slow_network * 3;
        if self.result.is_none() && (has_failed || now - self.begun_at >= limits.test) {
            let passed = delay < limits.slow_network * 3 / 2;
            self.result =
                Some(LinkTestResult { id: self.id, passed, slow: AcceptorSet::default() });
        }
        if let Some(result) = &mut self.result {
            result.slow = link.slow_acceptors(rivals_delay / 3, limits, now);
        }
    }
}

pub(super) fn standby_rate(test: LinkTest) -> u64 {
    test.bytes_per_second.min(BYTES_PER_SECOND_MAX) * STANDBY_FACTOR
}

/// What a keeper that gave way must carry to be cleared. The rate at which it failed may have been
/// one shard's part of its link, so it must also manage what the present leader does.
pub(super) fn retest_rate(failed_at: u64, present: u64) -> u64 {
    (failed_at * STANDBY_FACTOR).max(present * 2).min(BYTES_PER_SECOND_MAX * STANDBY_FACTOR)
}
