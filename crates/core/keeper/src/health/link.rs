//! The [`LinkMonitor`] pings the acceptors. No disk is involved in their answers, so a delay lies
//! with the network. Padding the pings tests whether the link could carry a given load.
//!
//! Every figure is that of a quorum, so two acceptors can neither spoil it nor flatter it beyond
//! what an honest one reports.

use std::time::Duration;

use bytes::Bytes;
use paxos::{AcceptorId, AcceptorSet, Quorums, Request};

use super::gauges::Smoothed;
use super::limits::Limits;
use crate::outbox::Outbox;

pub(super) struct LinkMonitor {
    quorums: Quorums,
    routes: Vec<Route>,
    pinged_at: Duration,
    congested_until: Duration,
}

#[derive(Clone, Default)]
struct Route {
    /// When the latest ping that it answered was sent, and when the answer came.
    answered: Duration,
    heard_at: Option<Duration>,
    round_trip: Duration,
    quickest: Option<Duration>,
    /// No ping that it has yet to answer is older than this.
    owes_since: Option<Duration>,
    delay: Smoothed,
}

impl LinkMonitor {
    pub fn new(quorums: Quorums) -> Self {
        let routes = vec![Route::default(); quorums.acceptors()];
        Self { quorums, routes, pinged_at: Duration::ZERO, congested_until: Duration::ZERO }
    }

    pub fn handle_pong(
        &mut self,
        from: AcceptorId,
        sent_at: Duration,
        limits: &Limits,
        now: Duration,
    ) {
        let Some(route) = self.routes.get_mut(from.index()) else { return };
        if route.answered < sent_at && sent_at <= self.pinged_at {
            (route.answered, route.heard_at, route.round_trip) =
                (sent_at, Some(now), now - sent_at);
            route.quickest = Some(route.quickest.unwrap_or(Duration::MAX).min(route.round_trip));
            let next = (sent_at + limits.tick * 2).min(self.pinged_at);
            route.owes_since = (sent_at < self.pinged_at).then_some(next);
        }
    }

    /// Pings at every other call, or at each while it sends `bytes_per_second` to each acceptor.
    pub fn sample(
        &mut self,
        bytes_per_second: u64,
        limits: &Limits,
        now: Duration,
        out: &mut Outbox,
    ) {
        // Capped, so that one long silence is soon forgotten.
        self.routes.iter_mut().for_each(|it| it.delay.add(it.delay(now).min(limits.hung)));
        let excess = |it: &Route| it.delay(now).saturating_sub(it.quickest.unwrap_or_default());
        if self.of_quorum(excess) > limits.slow_network {
            self.congested_until = now + limits.lull;
        }
        let elapsed = now - self.pinged_at;
        if bytes_per_second == 0 && elapsed < limits.tick * 3 / 2 {
            return;
        }
        self.pinged_at = now;
        let seconds = elapsed.min(limits.tick * 2).as_secs_f64();
        let padding = Bytes::from(vec![0; (bytes_per_second as f64 * seconds) as usize]);
        for (id, route) in self.quorums.acceptor_ids().zip(&mut self.routes) {
            // Once a queue has formed, more would only hold up what is behind it.
            let has_room = route.delay(now) < limits.slow_network * 2;
            let padding = if has_room { padding.clone() } else { Bytes::new() };
            route.owes_since.get_or_insert(now);
            out.request(id, Request::Ping { sent_at: now, padding });
        }
    }

    /// How long a quorum has lately taken to answer.
    pub fn delay(&self) -> Duration {
        self.of_quorum(|route| route.delay.0)
    }

    /// The same, at this instant.
    pub fn present_delay(&self, now: Duration) -> Duration {
        self.of_quorum(|route| route.delay(now))
    }

    /// Whether a quorum has just taken much longer than it can.
    pub fn is_congested(&self, now: Duration) -> bool {
        now < self.congested_until
    }

    /// The last round trip that was completed with a quorum.
    pub fn round_trip(&self) -> Duration {
        self.of_quorum(|route| route.round_trip)
    }

    /// How long ago a quorum was heard.
    pub fn silence(&self, now: Duration) -> Duration {
        self.of_quorum(|route| route.heard_at.map_or(Duration::MAX, |at| now - at))
    }

    pub fn is_answering(&self, id: AcceptorId, limits: &Limits, now: Duration) -> bool {
        self.routes[id.index()].heard_at.is_some_and(|at| now - at < limits.lasting)
    }

    /// The acceptors that answer, but take longer than `limit`.
    pub fn slow_acceptors(&self, limit: Duration, limits: &Limits, now: Duration) -> AcceptorSet {
        let mut slow = AcceptorSet::default();
        let answering =
            self.quorums.acceptor_ids().filter(|&id| self.is_answering(id, limits, now));
        answering
            .filter(|id| self.routes[id.index()].delay.0 > limit)
            .for_each(|id| slow.insert(id));
        slow
    }

    /// The acceptors that are slow from here, or silent.
    pub fn late_acceptors(&self, limits: &Limits) -> AcceptorSet {
        let is_late = |id: &AcceptorId| self.routes[id.index()].delay.0 > limits.slow_network;
        self.quorums.acceptor_ids().filter(is_late).collect()
    }

    fn of_quorum(&self, figure: impl Fn(&Route) -> Duration) -> Duration {
        let mut figures = Vec::from_iter(self.routes.iter().map(figure));
        *figures.select_nth_unstable(self.quorums.accept() - 1).1
    }
}

impl Route {
    fn delay(&self, now: Duration) -> Duration {
        self.owes_since.map_or(Duration::ZERO, |since| now - since).max(self.round_trip)
    }
}
