//! A [`Gauge`] times the probes of a disk, an acceptor or a quorum, and sizes their padding.

use std::collections::VecDeque;
use std::time::Duration;

use super::limits::Limits;

/// Padding starts with this much under way, and grows by at most `GROWTH_MAX` with each answer.
const WINDOW_BYTES_MIN: f64 = 16_384.0;
const GROWTH_MAX: f64 = 16.0;
/// No more padding is under way than has been seen to pass in so many ticks. So a trial that is far
/// too heavy for a machine holds up its real work for only that long.
const QUEUE_TICKS_MAX: u32 = 8;

#[derive(Clone, Default)]
pub(super) struct Gauge {
    /// The probes that await an answer, oldest first.
    flights: VecDeque<Flight>,
    /// What the last answer took.
    pub last_time: Duration,
    /// All the padding that has been answered.
    pub carried_bytes: u64,
    window_bytes: f64,
    /// Padding that is due and has not fitted, as the time in which it fell due.
    owed: Duration,
    is_padded: bool,
}

#[derive(Clone)]
struct Flight {
    sent_at: Duration,
    bytes: f64,
    /// With those that were under way before it.
    bytes_in_all: f64,
}

impl Gauge {
    /// Padding falls due for `elapsed`. None says that there is to be no more.
    pub fn owe(&mut self, elapsed: Option<Duration>, limits: &Limits) {
        let most = limits.tick * QUEUE_TICKS_MAX;
        self.owed = elapsed.map_or(Duration::ZERO, |it| (self.owed + it).min(most));
        self.is_padded = elapsed.is_some();
    }

    /// Lets so many `bytes` be under way. Padding that is about to begin does so with a `head_start`.
    pub fn hasten(&mut self, bytes: f64, head_start: Duration) {
        self.window_bytes = self.window_bytes.max(bytes);
        if !self.is_padded {
            self.owed = head_start;
        }
    }

    /// A probe leaves. Returns its padding.
    pub fn send(&mut self, bytes_per_second: u32, limits: &Limits, now: Duration) -> usize {
        let under_way: f64 = self.flights.iter().map(|it| it.bytes).sum();
        let room = (self.window_bytes.max(WINDOW_BYTES_MIN) - under_way).max(0.0);
        let due = self.owed.as_secs_f64() * f64::from(bytes_per_second);
        let bytes = due.min(room);
        self.owed = if due > room { self.owed.mul_f64(1.0 - room / due) } else { Duration::ZERO };
        // Those to a dead acceptor would pile up.
        if self.waited(now) < limits.hung {
            self.flights.push_back(Flight { sent_at: now, bytes, bytes_in_all: under_way + bytes });
        }
        bytes as usize
    }

    /// An answer also stands for the probes before it, which may have been lost.
    pub fn answer(&mut self, sent_at: Duration, limits: &Limits, now: Duration) {
        while let Some(flight) = self.flights.pop_front_if(|it| it.sent_at <= sent_at) {
            self.last_time = now.saturating_sub(sent_at);
            self.carried_bytes += flight.bytes as u64;
            let growth = (limits.tick * QUEUE_TICKS_MAX).div_duration_f64(self.last_time);
            self.window_bytes = flight.bytes_in_all * growth.min(GROWTH_MAX);
        }
    }

    pub fn is_idle(&self) -> bool {
        self.flights.is_empty()
    }

    /// What a probe takes, as far as is known now.
    pub fn time(&self, now: Duration) -> Duration {
        self.waited(now).max(self.last_time)
    }

    /// How far it is behind the padding that was asked of it.
    pub fn lag(&self, now: Duration) -> Duration {
        self.time(now).max(self.owed)
    }

    fn waited(&self, now: Duration) -> Duration {
        self.flights.front().map_or(Duration::ZERO, |it| now - it.sent_at)
    }
}
