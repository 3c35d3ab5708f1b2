//! The [`Window`] bounds what the leader has under way. It is the one way in which anything slow
//! further on holds up writes.
//!
//! `window_bytes` and `window_slots` bound memory. On a slow link that much would take seconds to
//! commit, so peers would seem stalled and be sent it all again. So the window also follows the
//! rate of commits, as BBR's does: it holds what commits in the quickest time seen and a set
//! margin. The excess waits in the queue, where it costs nothing to refuse.
//!
//! A `window_bytes` above the default is taken as given, as a socket's buffer is once it has been set.

use std::collections::VecDeque;
use std::time::Duration;

use config::Tuning;
use paxos::Slot;

use crate::log::Log;
use crate::settings::Settings;

/// It never follows the rate below this: a couple of full batches.
const BYTES_MIN: usize = 2 << 20;
/// A run that is slow with no more than this under way has met a longer way, and not a queue.
const SHORT_QUEUE_BYTES: usize = 2 * BYTES_MIN;

pub(super) struct Window {
    /// Long enough that a queue on our own link still shows in pings. See [`crate::health`].
    margin: Duration,
    quickest: Duration,
    uncommitted_bytes_max: usize,
    /// Oldest first.
    runs: VecDeque<Run>,
}

struct Run {
    end: Slot,
    proposed_at: Duration,
    /// Its own, and all that were uncommitted before it.
    bytes_ahead: usize,
}

impl Window {
    pub fn new(margin: Duration) -> Self {
        let (quickest, uncommitted_bytes_max) = (margin, usize::MAX);
        Self { margin, quickest, uncommitted_bytes_max, runs: VecDeque::new() }
    }

    /// The slots and the bytes that may still be proposed, beside `reply_bytes` that wait to be sent.
    pub fn room(&self, log: &Log, reply_bytes: usize, settings: &Settings) -> (usize, usize) {
        let (tuning, slots) = (&settings.tuning, (log.end() - log.committed().end()) as usize);
        let in_memory = tuning.window_bytes.saturating_sub(log.tail_bytes() + reply_bytes);
        let in_time = match tuning.window_bytes > Tuning::default().window_bytes {
            true => usize::MAX,
            false => self.uncommitted_bytes_max.saturating_sub(log.uncommitted_bytes()),
        };
        (tuning.window_slots.saturating_sub(slots), in_memory.min(in_time))
    }

    /// The slots up to `end` have just been proposed, which leaves so many bytes uncommitted.
    pub fn count_run(&mut self, end: Slot, uncommitted_bytes: usize, now: Duration) {
        self.runs.push_back(Run { end, proposed_at: now, bytes_ahead: uncommitted_bytes });
    }

    pub fn observe(&mut self, committed: Slot, now: Duration) {
        while let Some(run) = self.runs.pop_front_if(|run| run.end <= committed) {
            let took = now - run.proposed_at;
            let is_slow = took > self.quickest + self.margin;
            if took < self.quickest || is_slow && run.bytes_ahead <= SHORT_QUEUE_BYTES {
                self.quickest = took;
            }
            let aim = self.quickest + self.margin;
            let fitting = (run.bytes_ahead as f64 * aim.div_duration_f64(took)) as usize;
            self.uncommitted_bytes_max = if took > aim {
                self.uncommitted_bytes_max.min(fitting).max(BYTES_MIN)
            } else {
                self.uncommitted_bytes_max.max(fitting)
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn it_shrinks_for_a_slow_link_but_not_for_a_long_one() {
        let (mut window, mut now, mut end) = (Window::new(350 * MS), Duration::ZERO, Slot(0));
        // Clients keep it full, and it holds 64 MB at most.
        let mut megabytes_after = |runs, delay: Duration, megabytes_per_second: f64| {
            for _ in 0..runs {
                let bytes = window.uncommitted_bytes_max.min(64_000_000);
                end = end + 1;
                window.count_run(end, bytes, now);
                now +=
                    delay.max(Duration::from_secs_f64(bytes as f64 / 1e6 / megabytes_per_second));
                window.observe(end, now);
            }
            (window.uncommitted_bytes_max.min(64_000_000) + 500_000) / 1_000_000
        };
        assert_eq!(megabytes_after(5, 50 * MS, 5000.0), 64);
        assert_eq!(megabytes_after(1, 50 * MS, 20.0), 8);
        assert_eq!(megabytes_after(100, 50 * MS, 20.0), 8);
        assert_eq!(megabytes_after(1, 50 * MS, 5000.0), 64);
        assert_eq!(megabytes_after(20, 1000 * MS, 5000.0), 64);
    }
}
