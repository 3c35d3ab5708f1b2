//! The [`Examinee`] is a standby's side of a link test. See `examiner.rs`.

use std::time::Duration;

use paxos::AcceptorSet;

use super::examiner::BYTES_PER_SECOND_MAX;
use super::limits::Limits;
use super::link::LinkMonitor;
use crate::messages::{LinkTest, LinkTestResult, Vitals};

/// In `ssms` a leader sends seven thirds of its log to acceptors, and up to twice the log to
/// standbys. So four times its shares is a little over twice all that it sends.
const STANDBY_FACTOR: u64 = 4;

#[derive(Default)]
pub(super) struct Examinee {
    attempt: Option<Attempt>,
    retest: Option<Retest>,
}

struct Attempt {
    id: Duration,
    begun_at: Duration,
    result: Option<LinkTestResult>,
    /// When it ended, and at what rate.
    ended_at: Duration,
    bytes_per_second: u64,
}

/// This keeper gave way because of its link, and is impaired until it passes a test of its own.
struct Retest {
    failed_at_bytes_per_second: u64,
    at: Duration,
    pause: Duration,
}

impl Examinee {
    pub fn after_giving_way(
        failed_at_bytes_per_second: u64,
        limits: &Limits,
        now: Duration,
    ) -> Self {
        let retest =
            Retest { failed_at_bytes_per_second, at: now + limits.hung, pause: limits.hung };
        Self { retest: Some(retest), ..Self::default() }
    }

    pub fn is_suspect(&self) -> bool {
        self.retest.is_some()
    }

    pub fn is_idle(&self) -> bool {
        self.attempt.is_none()
    }

    pub fn result(&self) -> Option<LinkTestResult> {
        self.attempt.as_ref()?.result
    }

    /// When it passed the present test, if it has.
    pub fn passed_at(&self) -> Option<Duration> {
        let attempt = self.attempt.as_ref()?;
        attempt.result?.passed.then_some(attempt.ended_at)
    }

    /// Takes the test that `leader` calls for, or else a retest that is due. Returns the rate to pad at.
    pub fn sample(
        &mut self,
        leader: Option<Vitals>,
        is_current: bool,
        link: &LinkMonitor,
        limits: &Limits,
        now: Duration,
    ) -> u64 {
        let called = leader.and_then(|it| Some((it.test?, it.link_delay)));
        let (id, duration, rate, rivals_delay) = match (called, &self.retest) {
            (Some((test, delay)), _) => (test.id, test.duration, test.bytes_per_second, delay),
            // Its rate then may have been one shard's part of its link, so the present load counts too.
            // A retest does not begin while it catches up, which leaves clients little room as it is.
            (None, Some(retest)) if now >= retest.at && (is_current || !self.is_idle()) => {
                let load_bytes_per_second = leader.map_or(0, |it| it.load_bytes_per_second);
                let rate = retest.failed_at_bytes_per_second.max(load_bytes_per_second / 2);
                (retest.at, limits.test, rate, limits.long)
            }
            _ => {
                self.attempt = None;
                return 0;
            }
        };
        let rate = rate.min(BYTES_PER_SECOND_MAX) * STANDBY_FACTOR;
        let delay = link.present_delay(now);
        // The leader's first estimate may be far too high.
        let deserves_another = |it: &Attempt| {
            it.result.is_some_and(|result| !result.passed)
                && rate < it.bytes_per_second / 2
                && delay < limits.slow_network
        };
        // A call that comes late does not make it begin again.
        if let Some(attempt) = &mut self.attempt
            && attempt.id == LinkTest::UNASKED
            && rate <= attempt.bytes_per_second
        {
            attempt.id = id;
            attempt.result.iter_mut().for_each(|result| result.id = id);
        }
        self.attempt.take_if(|attempt| attempt.id != id || deserves_another(attempt));
        let attempt = self.attempt.get_or_insert(Attempt {
            id,
            begun_at: now,
            result: None,
            ended_at: now,
            bytes_per_second: rate,
        });

        // The first round trips are slow in any case, while TCP opens its window.
        let has_failed = delay > limits.slow_network * 3;
        if attempt.result.is_none() && (has_failed || now - attempt.begun_at >= duration) {
            let passed = delay < limits.slow_network * 3 / 2;
            attempt.result = Some(LinkTestResult { id, passed, slow: AcceptorSet::default() });
            (attempt.ended_at, attempt.bytes_per_second) = (now, rate);
            tracing::debug!(passed, bytes_per_second = rate, ?delay, "tested the link");
        }
        let Some(result) = &mut attempt.result else { return rate };
        result.slow = link.slow_acceptors(rivals_delay / 3, limits, now);
        if let (None, Some(retest)) = (called, &mut self.retest) {
            retest.pause = (retest.pause * 2).min(limits.long / 4);
            retest.at = now + retest.pause;
            self.retest.take_if(|_| result.passed);
        }
        0
    }
}
