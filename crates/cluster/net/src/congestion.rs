//! Chooses the congestion control of a link's streams.
//!
//! Every ten seconds BBR sends next to nothing for 200 ms, to time the path, and a link waits for
//! each of its streams. CUBIC and Reno never pause, but carry a hundredth as much on a path that loses
//! packets for another reason than being full. So BBR is used on such a path, and only there.
//! See `journal/links.md`.

use std::io;
use std::os::fd::AsFd;
use std::time::Duration;

use rustix::net::sockopt::{set_tcp_congestion, tcp_congestion};

use crate::loss::Flow;

/// Within a site, BBR's pause and CUBIC's recovery both cost little, so the system's choice stays.
const ROUND_TRIP_MIN: Duration = Duration::from_micros(500);
/// In a row. One loss of a burst is not a lossy path.
const LOSSY_SAMPLES_MIN: u32 = 2;
/// A path counts as lossy for this long after it last showed it.
const LOSS_MEMORY: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Algorithm {
    LossBased,
    Bbr,
}

#[derive(Default)]
pub struct Chooser {
    lossy_samples: u32,
    bbr_left: Duration,
}

impl Chooser {
    /// Takes what each stream in use has done in the last `elapsed`.
    pub fn observe(&mut self, flows: &[Flow], elapsed: Duration) -> Option<Algorithm> {
        let is_lossy = flows.iter().any(|it| it.segments.resent > 0 && !it.is_queued());
        self.lossy_samples = if is_lossy { self.lossy_samples.saturating_add(1) } else { 0 };
        self.bbr_left = match self.lossy_samples {
            LOSSY_SAMPLES_MIN.. => LOSS_MEMORY,
            _ => self.bbr_left.saturating_sub(elapsed),
        };
        let is_far = flows.iter().all(|it| it.round_trip_min >= ROUND_TRIP_MIN);
        is_far.then_some(if self.bbr_left.is_zero() {
            Algorithm::LossBased
        } else {
            Algorithm::Bbr
        })
    }
}

impl Algorithm {
    /// Every process may choose Reno, the system's default, and BBR if its module is loaded.
    pub fn apply(self, socket: &impl AsFd) -> io::Result<()> {
        let set = |name| set_tcp_congestion(socket, name);
        match (self, tcp_congestion(socket)? == "bbr") {
            (Self::Bbr, false) => Ok(set("bbr")?),
            (Self::LossBased, true) => Ok(set("cubic").or_else(|_| set("reno"))?),
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Algorithm::*;
    use super::*;
    use crate::Segments;

    #[test]
    fn bbr_is_for_far_paths_that_keep_losing_packets_without_a_queue() {
        let mut chooser = Chooser::default();
        let mut after = |samples, resent, round_trip_us, least_us| {
            let flow = Flow {
                segments: Segments { sent: 100, resent },
                round_trip: Duration::from_micros(round_trip_us),
                round_trip_min: Duration::from_micros(least_us),
                ..Flow::default()
            };
            (0..samples).fold(None, |_, _| chooser.observe(&[flow], Duration::from_millis(250)))
        };
        assert_eq!(after(1, 1, 21_000, 20_000), Some(LossBased));
        assert_eq!(after(9, 1, 40_000, 20_000), Some(LossBased));
        assert_eq!(after(2, 1, 21_000, 20_000), Some(Bbr));
        assert_eq!(after(119, 0, 21_000, 20_000), Some(Bbr));
        assert_eq!(after(1, 0, 21_000, 20_000), Some(LossBased));
        assert_eq!(after(9, 1, 100, 100), None);
    }
}
