//! The [`Probe`] keeps timing a sync of this keeper's disk, and a round trip to each acceptor.
//!
//! It needs no ballot, so leaders and standbys are measured alike. Every figure for the link is that
//! of a quorum, so two acceptors can neither spoil it nor flatter it.

use std::time::Duration;

use bytes::Bytes;
use paxos::messages::Probed;
use paxos::{AcceptorId, AcceptorSet, Slot};

use super::gauge::Gauge;
use super::jobs::Jobs;
use super::limits::Limits;
use crate::job::{Done, Finished, Job, Lane};
use crate::log::Log;
use crate::messages::MESSAGE_BYTES;
use crate::outbox::{Outbox, Output};

/// Between two syncs while the log grows, unless they are padded or slow.
const SYNC_TICKS: u32 = 4;
/// TCP repairs most losses too soon for a probe to show them, yet with 2% lost the 99th
/// percentile of writes grows tenfold. So this part of the segments counts as a slow round trip.
const SLOW_LOSS: f64 = 0.015;
/// Nothing to a sound disk, and 400 ms at 5 MiB/s. A rival has just synced twice this in 200 ms.
const LEADER_WINDOW_BYTES_MIN: f64 = (2 << 20) as f64;

pub(crate) struct Probe {
    limits: Limits,
    /// The time for which this keeper has been running. If its thread waits for a core or is busy,
    /// that says nothing about its disk or its link. So a gap counts as one tick at most, which is too
    /// little to make either seem slow. All times here go by it.
    clock: Duration,
    clock_set_at: Duration,
    sampled_at: Duration,
    disk: Gauge,
    /// When the last sync began, and where the log then ended, as far as this keeper knew.
    synced: (Duration, Slot),
    jobs: Jobs,
    stalled_for: Duration,
    /// By position.
    routes: Vec<Route>,
    /// Answered once a quorum has answered. The acceptors share one link, so their padding is sized together.
    link: Gauge,
    congested_until: Duration,
}

#[derive(Clone, Default)]
struct Route {
    gauge: Gauge,
    /// When the latest probe that it has answered was sent.
    answered: Duration,
    /// Over about the last four ticks.
    smoothed: Duration,
    quickest: Option<Duration>,
    /// What its lost packets count as.
    loss: Duration,
    heard_at: Option<Duration>,
    /// When it last heard a leader that could make progress.
    led_at: Option<Duration>,
    is_connected: bool,
    votes: bool,
    has_space: bool,
}

impl Probe {
    pub fn new(limits: Limits, now: Duration) -> Self {
        Self {
            limits,
            clock: limits.tick,
            clock_set_at: now,
            sampled_at: Duration::ZERO,
            disk: Gauge::default(),
            synced: Default::default(),
            jobs: Jobs::default(),
            stalled_for: Duration::ZERO,
            routes: vec![Route::default(); limits.quorums.positions().count()],
            link: Gauge::default(),
            congested_until: Duration::ZERO,
        }
    }

    pub fn clock(&self) -> Duration {
        self.clock
    }

    pub fn begin_job(&mut self, job: &mut Job) {
        self.jobs.begin(job, self.clock);
    }

    pub fn end_job(&mut self, done: &Done, now: Duration) {
        self.set_clock(now);
        self.jobs.end(done);
        if done.lane == Lane::Probe {
            self.disk.answer(done.begun_at, &self.limits, self.clock);
        }
    }

    pub fn handle_probed(&mut self, from: AcceptorId, probed: &Probed, now: Duration) {
        self.set_clock(now);
        let (route, now) = (&mut self.routes[from.index()], self.clock);
        route.gauge.answer(probed.sent_at, &self.limits, now);
        route.quickest = Some(route.quickest.unwrap_or(Duration::MAX).min(route.gauge.last_time));
        (route.heard_at, route.led_at) = (Some(now), now.checked_sub(probed.leaderless_for));
        route.votes = probed.may_vote && probed.stalled_for < self.limits.silence;
        (route.is_connected, route.has_space) = (true, !probed.low_on_space);
        route.answered = route.answered.max(probed.sent_at.min(now));
        self.link.answer(now - self.of_quorum(|it| now - it.answered), &self.limits, now);
    }

    pub fn handle_reconnection(&mut self, id: AcceptorId) {
        self.routes[id.index()].is_connected = false;
    }

    pub fn handle_segments(&mut self, to: AcceptorId, sent: u32, resent: u32) {
        // Under a light load, a single loss would pass for a high rate.
        let lost = f64::from(resent.min(sent).saturating_sub(1)) / f64::from(sent.max(1));
        self.routes[to.index()].loss = self.limits.slow_link.mul_f64(lost / SLOW_LOSS);
    }

    /// Takes a sample, if one is due. Returns the time since the last.
    pub fn sample(&mut self, log: &Log, now: Duration, out: &mut Outbox) -> Option<Duration> {
        self.set_clock(now);
        let (limits, elapsed) = (self.limits, self.clock - self.sampled_at);
        if !out.is_due(now + limits.tick.saturating_sub(elapsed), now) {
            return None;
        }
        let jammed_for = log.jammed_for(now);
        let now = self.clock;
        self.sampled_at = now;
        self.stalled_for = self.jobs.stalled_for(log.synced(), now).max(jammed_for);
        for route in &mut self.routes {
            // Capped, so that one long silence is soon forgotten.
            route.smoothed = (route.smoothed * 3 + route.gauge.time(now).min(limits.grace)) / 4;
        }
        let excess =
            |it: &Route| it.gauge.time(now).saturating_sub(it.quickest.unwrap_or_default());
        if self.of_quorum(excess) > limits.slow_link {
            // An overloaded link has quiet moments, while every sender backs off.
            self.congested_until = now + limits.tick * 5;
        }
        Some(elapsed)
    }

    /// A leader's syncs queue behind its real work, so their padding would take seconds to grow.
    /// It pads only once a rival has carried far more, so it need not start small.
    pub fn hasten_disk_padding(&mut self) {
        if self.disk_time() <= self.limits.wait {
            self.disk.hasten(LEADER_WINDOW_BYTES_MIN, self.limits.tick * SYNC_TICKS);
        }
    }

    /// An idle shard syncs seldom, as long as that is quick. Its first write ends the pause.
    pub fn sync(
        &mut self,
        bytes_per_second: u32,
        elapsed: Duration,
        (log, end): (&Log, Slot),
        out: &mut Outbox,
    ) {
        let (limits, now, is_padded) = (&self.limits, self.clock, bytes_per_second > 0);
        self.disk.owe(is_padded.then_some(elapsed), limits);
        let is_quiet = end == self.synced.1 && self.disk.last_time <= limits.slow_disk;
        let pause = if is_quiet { limits.memory } else { limits.tick * SYNC_TICKS };
        if self.disk.is_idle() && (is_padded || now - self.synced.0 >= pause) {
            self.synced = (now, end);
            let (reader, bytes) =
                (log.reader().clone(), self.disk.send(bytes_per_second, limits, now));
            let mut job =
                Job::new(Lane::Probe, move || reader.probe(bytes).map(|()| Finished::Probe));
            job.padding_bytes = bytes;
            out.push(Output::Run(job));
        }
    }

    /// A probe leaves for each acceptor. Returns their padding, by position.
    pub fn send(&mut self, bytes_per_second: u32, elapsed: Duration) -> Vec<Bytes> {
        let (limits, now) = (&self.limits, self.clock);
        self.link.owe((bytes_per_second > 0).then_some(elapsed), limits);
        let bytes = self.link.send(bytes_per_second, limits, now) / limits.quorums.acceptors();
        let padding = Bytes::from(vec![0; bytes]);
        let far = self.link.time(now) + limits.slow_link;
        let send = |route: &mut Route| {
            route.gauge.send(0, limits, now);
            // One that is far behind the quorum would only gain a long queue.
            if route.gauge.time(now) < far { padding.clone() } else { Bytes::new() }
        };
        self.routes.iter_mut().map(send).collect()
    }

    /// A full message for each acceptor at each tick: 590 MB/s by default.
    pub(super) fn padding_bytes_per_second_max(&self) -> f64 {
        (MESSAGE_BYTES * self.limits.quorums.acceptors()) as f64 / self.limits.tick.as_secs_f64()
    }

    /// A job that has stalled counts as a sync that takes so long.
    pub fn disk_time(&self) -> Duration {
        let has_stalled = self.stalled_for > self.limits.stalled_job;
        self.disk.time(self.clock).max(self.stalled_for * u32::from(has_stalled))
    }

    pub fn is_hung(&self) -> bool {
        self.disk_time() > self.limits.hung
    }

    pub fn link_time(&self) -> Duration {
        self.of_quorum(Route::time)
    }

    /// How far the disk and the link are behind their padding.
    pub(super) fn lags(&self) -> [Duration; 2] {
        [self.disk.lag(self.clock), self.link.lag(self.clock) + self.of_quorum(|it| it.loss)]
    }

    /// All the padding that each has carried.
    pub(super) fn carried_bytes(&self) -> [u64; 2] {
        [self.disk.carried_bytes, self.link.carried_bytes]
    }

    pub(super) fn loses_packets(&self) -> bool {
        self.of_quorum(|it| it.loss) > self.limits.slow_link * 2
    }

    /// Whether a quorum has just taken much longer than it can.
    pub fn link_is_congested(&self) -> bool {
        self.clock < self.congested_until
    }

    /// How long ago a quorum was heard.
    pub fn silence(&self) -> Duration {
        self.of_quorum(|it| it.heard_at.map_or(Duration::MAX, |at| self.clock - at))
    }

    /// Whether every quorum has a connection that broke since its last answer.
    pub fn is_disconnected(&self) -> bool {
        self.limits.spoil_quorum(self.those(|_, it| !it.is_connected).len())
    }

    /// Whether a quorum last said that it would vote, on connections that still stand. Its answers may
    /// be long overdue, since probes queue behind shares.
    pub fn has_connected_voters(&self) -> bool {
        !self.limits.spoil_quorum(self.those(|_, it| !(it.is_connected && it.votes)).len())
    }

    pub fn has_pool_job_from_before(&self, clock: Duration) -> bool {
        self.jobs.has_pool_job_from_before(clock)
    }

    pub fn is_answering(&self, id: AcceptorId) -> bool {
        self.routes[id.index()].heard_at.is_some_and(|at| self.clock - at < self.limits.silence)
    }

    /// The positions that would vote, for any slot or only for one that `needs_space`.
    pub fn voters(&self, needs_space: bool) -> impl Iterator<Item = AcceptorId> {
        self.limits.quorums.positions().filter(move |&id| {
            let route = &self.routes[id.index()];
            self.is_answering(id) && route.votes && (route.has_space || !needs_space)
        })
    }

    /// Those that have just heard a leader which could make progress.
    pub fn witnesses_of_a_leader(&self) -> AcceptorSet {
        self.those(|_, it| it.led_at.is_some_and(|at| self.clock - at < self.limits.grace))
    }

    /// See [`Score::late`](paxos::Score::late).
    pub(super) fn late(&self) -> AcceptorSet {
        self.those(|_, it| it.time() > self.limits.slow_link)
    }

    /// See [`Score::distant`](paxos::Score::distant).
    pub(super) fn distant(&self) -> AcceptorSet {
        let far = self.limits.slow_link.max(self.link_time() * 2);
        self.those(|id, it| self.is_answering(id) && it.time() > far)
    }

    fn set_clock(&mut self, now: Duration) {
        self.clock += (now - std::mem::replace(&mut self.clock_set_at, now)).min(self.limits.tick);
    }

    fn those(&self, holds: impl Fn(AcceptorId, &Route) -> bool) -> AcceptorSet {
        self.limits
            .quorums
            .acceptor_ids()
            .filter(|&id| holds(id, &self.routes[id.index()]))
            .collect()
    }

    fn of_quorum(&self, figure: impl Fn(&Route) -> Duration) -> Duration {
        let quorums = self.limits.quorums;
        let mut figures = Vec::from_iter(self.routes[..quorums.acceptors()].iter().map(figure));
        *figures.select_nth_unstable(quorums.accept() - 1).1
    }
}

impl Route {
    fn time(&self) -> Duration {
        self.smoothed + self.loss
    }
}

#[cfg(test)]
mod tests {
    use paxos::Quorums;

    use super::*;

    #[test]
    fn a_leaders_first_padded_sync_is_large_and_the_next_is_not() {
        let limits = Limits::of(Quorums::new(7, 3, 5, 5).unwrap(), Duration::from_millis(700));
        let mut probe = Probe::new(limits, Duration::ZERO);
        let sizes = [1, 2].map(|ticks| {
            let now = limits.tick * ticks;
            probe.hasten_disk_padding();
            probe.disk.owe(Some(limits.tick), &limits);
            let bytes = probe.disk.send(10 << 20, &limits, now);
            probe.disk.answer(now, &limits, now + limits.tick);
            bytes
        });
        assert_eq!(sizes[0], 2 << 20);
        assert!(sizes[1] < 3 << 19, "{sizes:?}");
    }

    #[test]
    fn a_wait_for_a_core_does_not_make_the_farthest_link_seem_slow() {
        let limits = Limits::of(Quorums::new(7, 3, 5, 5).unwrap(), Duration::from_millis(700));
        let mut probe = Probe::new(limits, Duration::ZERO);
        probe.send(0, limits.tick);
        probe.set_clock(Duration::from_millis(35));
        probe.set_clock(Duration::from_secs(2));
        let time = probe.routes[6].gauge.time(probe.clock());
        assert!((Duration::from_millis(35)..limits.slow_link).contains(&time), "{time:?}");
    }
}
