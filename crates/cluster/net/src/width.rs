//! Decides how many streams one direction of a link should use, from TCP's own counts.
//!
//! A link wants twice the streams that its present rate would fill. More streams do not help when
//! the path is full or the peer is not reading, so neither counts. See `journal/links.md`.

use std::time::Duration;

use crate::loss::Flow;

/// A link grows no further by itself: 1 GB/s at 35 ms.
pub const STREAMS_MAX: u8 = 16;

/// What a stream carries in a round trip. Linux's send buffer grows to 4 MiB, overhead included.
const WINDOW_BYTES: f64 = (2 << 20) as f64;
/// With this much waiting, and as much getting through in a sample, a stream is at its limit.
const BACKLOG_BYTES: u64 = 64 << 10;
/// So many samples in a row, with the same streams, outlast a burst and TCP's slow start.
const LIMITED_SAMPLES_MIN: u32 = 3;
/// How long a limit that was found is believed. Finding it again slows the link for a second.
const LIMIT_MEMORY: Duration = Duration::from_secs(600);
/// A link narrows to the most that it needed in such a time, since idle streams start slowly.
const NARROWING_INTERVAL: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct Width {
    streams: usize,
    limited_samples: u32,
    /// What each stream carried when the network held it back, in bytes a second, and how long ago.
    limit: Option<(f64, Duration)>,
    /// The most that was needed in the last interval, and in this one so far.
    peaks: [u8; 2],
    in_interval: Duration,
}

impl Width {
    /// Takes what each stream in use has done in the last `elapsed`, and returns how many to use.
    pub fn observe(&mut self, flows: &[Flow], elapsed: Duration) -> u8 {
        let rate =
            flows.iter().map(|it| it.acked_bytes).sum::<u64>() as f64 / elapsed.as_secs_f64();
        let is_limited = flows.iter().any(is_backlogged) && !flows.iter().any(is_path_full);
        let is_unchanged = std::mem::replace(&mut self.streams, flows.len()) == flows.len();
        self.limited_samples =
            if is_limited && is_unchanged { self.limited_samples + 1 } else { 0 };
        self.limit = self.limit.map(|(each, age)| (each, age + elapsed));
        self.limit.take_if(|(_, age)| *age > LIMIT_MEMORY);
        if self.limited_samples >= LIMITED_SAMPLES_MIN {
            self.limit = Some((rate / flows.len() as f64, Duration::ZERO));
            self.limited_samples = 0;
        }

        let round_trip = flows.iter().map(|it| it.round_trip_min).min().unwrap_or_default();
        let by_window = rate * round_trip.as_secs_f64() / WINDOW_BYTES;
        let filled = self.limit.map_or(by_window, |(each, _)| by_window.max(rate / each));
        let needed = ((2.0 * filled).ceil() as u8).clamp(1, STREAMS_MAX);

        self.in_interval += elapsed;
        if self.in_interval >= NARROWING_INTERVAL {
            (self.peaks, self.in_interval) = ([self.peaks[1], 0], Duration::ZERO);
        }
        self.peaks[1] = self.peaks[1].max(needed);
        self.peaks[0].max(self.peaks[1])
    }
}

/// Nothing is in flight to a peer that is not reading.
fn is_backlogged(flow: &Flow) -> bool {
    flow.unsent_bytes.min(flow.acked_bytes) >= BACKLOG_BYTES && flow.has_bytes_in_flight
}

fn is_path_full(flow: &Flow) -> bool {
    flow.is_queued() || flow.segments.is_heavy_loss()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Segments;

    const SAMPLE: Duration = Duration::from_millis(250);

    /// A path of 35 ms, on which each stream carries at most `each` MB/s.
    struct Link {
        width: Width,
        streams: u8,
        each: f64,
        alter: fn(&mut Flow),
    }

    impl Link {
        fn new(each: f64, alter: fn(&mut Flow)) -> Self {
            Self { width: Width::default(), streams: 1, each, alter }
        }

        fn offer(&mut self, megabytes_per_second: f64, seconds: f64) -> u8 {
            for _ in 0..(seconds * 4.0) as u32 {
                let offered = megabytes_per_second / f64::from(self.streams);
                let mut flow = Flow {
                    segments: Segments { sent: 100, resent: 1 },
                    acked_bytes: (offered.min(self.each) * 250e3) as u64,
                    unsent_bytes: if offered > self.each { 1 << 20 } else { 0 },
                    has_bytes_in_flight: true,
                    round_trip: Duration::from_millis(37),
                    round_trip_min: Duration::from_millis(35),
                };
                (self.alter)(&mut flow);
                self.streams = self.width.observe(&vec![flow; self.streams.into()], SAMPLE);
            }
            self.streams
        }
    }

    #[test]
    fn a_link_widens_before_its_window_is_full_and_narrows_after_a_lull() {
        let mut link = Link::new(72.0, |_| ());
        assert_eq!(link.offer(20.0, 5.0), 1);
        assert_eq!(link.offer(50.0, 0.25), 2);
        assert_eq!(link.offer(110.0, 60.0), 4);
        assert_eq!(link.offer(0.0, 14.0), 4);
        assert_eq!(link.offer(1.0, 16.0), 1);
        assert_eq!(link.offer(5000.0, 2.0), STREAMS_MAX);
    }

    #[test]
    fn a_cap_on_each_stream_is_found_and_later_forgotten() {
        let mut link = Link::new(10.0, |_| ());
        assert_eq!(link.offer(30.0, 3.0), 6);
        assert_eq!(link.offer(30.0, 500.0), 6);
        link.each = 72.0;
        assert_eq!(link.offer(25.0, 200.0), 1);
    }

    #[test]
    fn a_backlog_that_more_streams_would_not_cure_adds_none() {
        let causes: [fn(&mut Flow); 4] = [
            |queued| queued.round_trip *= 2,
            |policed| policed.segments.resent = 20,
            |unread| unread.has_bytes_in_flight = false,
            |cut_off| cut_off.acked_bytes = 0,
        ];
        assert_eq!(causes.map(|cause| Link::new(10.0, cause).offer(110.0, 60.0)), [1; 4]);
    }
}
