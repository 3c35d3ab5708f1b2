//! Reports [`SlowRequest`]s, at a bounded rate. A fast request costs one comparison here.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{LazyLock, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use prometheus::{IntCounter, register_int_counter};

const WINDOW: Duration = Duration::from_secs(1);
/// In one window. A client gets only a part, so that it cannot hide all the others.
const REPORTS_MAX: usize = 5;
const CLIENT_REPORTS_MAX: usize = 2;

static THRESHOLD_MICROS: AtomicU64 = AtomicU64::new(u64::MAX);
static REPORT: OnceLock<Report> = OnceLock::new();
static LIMITER: Mutex<Limiter> = Mutex::new(Limiter::new());

static SLOW_REQUESTS: LazyLock<IntCounter> = LazyLock::new(|| {
    let help =
        "Requests that took longer than slow_request, whether or not they got a line in the log.";
    register_int_counter!("blindlog_slow_requests_total", help).expect(crate::UNIQUE)
});

type Report = Box<dyn Fn(SlowRequest) + Send + Sync>;

/// It has no part of a key or a value.
pub struct SlowRequest {
    pub client: &'static str,
    pub method: &'static str,
    pub shard: Option<u16>,
    pub outcome: &'static str,
    pub request_bytes: u32,
    pub response_bytes: u32,
    /// Until its message had arrived, until it was checked and routed, until it had its answer, and
    /// until the audit trail had its event.
    pub stages: [Duration; 4],
    /// How many slow requests have not been reported since the last that was.
    pub omitted: u64,
}

struct Limiter {
    window_ends: Option<Instant>,
    /// The client of each report in the window.
    reported: Vec<&'static str>,
    omitted: u64,
}

impl SlowRequest {
    /// Only the first call counts.
    pub fn report_to(report: impl Fn(Self) + Send + Sync + 'static) {
        LazyLock::force(&SLOW_REQUESTS);
        _ = REPORT.set(Box::new(report));
    }

    pub fn set_threshold(threshold: Duration) {
        THRESHOLD_MICROS.store(threshold.as_micros().try_into().unwrap_or(u64::MAX), Relaxed);
    }

    pub(crate) fn is_slow(micros: u64) -> bool {
        micros > THRESHOLD_MICROS.load(Relaxed)
    }

    pub(crate) fn report(self) {
        SLOW_REQUESTS.inc();
        let omitted = LIMITER.lock().admit(self.client, Instant::now());
        if let Some((omitted, report)) = omitted.zip(REPORT.get()) {
            report(Self { omitted, ..self });
        }
    }
}

impl Limiter {
    const fn new() -> Self {
        Self { window_ends: None, reported: Vec::new(), omitted: 0 }
    }

    /// If it may be reported, returns how many were omitted before it.
    fn admit(&mut self, client: &'static str, now: Instant) -> Option<u64> {
        if self.window_ends.is_none_or(|end| end <= now) {
            self.window_ends = Some(now + WINDOW);
            self.reported.clear();
        }
        let own = self.reported.iter().filter(|&&it| it == client).count();
        if self.reported.len() == REPORTS_MAX || own == CLIENT_REPORTS_MAX {
            self.omitted += 1;
            return None;
        }
        self.reported.push(client);
        Some(std::mem::take(&mut self.omitted))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_gets_few_lines_and_hides_no_other_client() {
        let (mut limiter, now) = (Limiter::new(), Instant::now());
        assert_eq!((0..1000).filter_map(|_| limiter.admit("flood", now)).count(), 2);
        assert_eq!(
            ["a", "b", "c", "d"].map(|it| limiter.admit(it, now)),
            [Some(998), Some(0), Some(0), None]
        );
        assert_eq!(limiter.admit("flood", now + WINDOW), Some(1));
    }
}
