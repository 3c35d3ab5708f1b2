//! Watches how much of a link's traffic TCP has to send again, and has TCP forget a loss that is over.
//!
//! BBR takes heavy loss for a policer, and then keeps to the rate that got through for 48 round
//! trips. At a low rate and with large packets, that has lasted 7 s beyond the loss, and a link is only as
//! fast as its slowest stream. See `journal/after-a-partition.md`.

use std::io;
use std::os::fd::AsFd;
use std::time::Duration;

use nix::sys::socket::getsockopt;
use nix::{getsockopt_impl, libc, sockopt_impl};
use rustix::net::sockopt::{set_tcp_congestion, tcp_congestion};

/// The part of `struct tcp_info` that Linux has had since 4.19. nix insists on getting all that it
/// asks for, so libc's longer struct will not do.
type InfoWords = [u32; DUPLICATES + 1];
const DUPLICATES: usize = std::mem::offset_of!(libc::tcp_info, tcpi_dsack_dups) / 4;
const RESENT: usize = std::mem::offset_of!(libc::tcp_info, tcpi_total_retrans) / 4;
pub(crate) const UNSENT_BYTES: usize = std::mem::offset_of!(libc::tcp_info, tcpi_notsent_bytes) / 4;
const SENT: usize = std::mem::offset_of!(libc::tcp_info, tcpi_data_segs_out) / 4;
const IN_FLIGHT: usize = std::mem::offset_of!(libc::tcp_info, tcpi_unacked) / 4;
const ROUND_TRIP_US: usize = std::mem::offset_of!(libc::tcp_info, tcpi_rtt) / 4;
const ROUND_TRIP_MIN_US: usize = std::mem::offset_of!(libc::tcp_info, tcpi_min_rtt) / 4;
/// Its lower half.
const ACKED_BYTES: usize = std::mem::offset_of!(libc::tcp_info, tcpi_bytes_acked) / 4
    + cfg!(target_endian = "big") as usize;

sockopt_impl!(TcpInfo, GetOnly, libc::IPPROTO_TCP, libc::TCP_INFO, InfoWords);

/// One segment in this many is heavy loss: half of what BBR takes for a policer.
const HEAVY_LOSS_ONE_IN: u32 = 10;

/// TCP segments that carried data. Those that were `resent` are among those `sent`.
///
/// One that the peer says it had already does not count as resent. TCP sends the last segment again
/// whenever its acknowledgement is a little late, as it is while the peer waits for a disk or a core.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Segments {
    pub sent: u32,
    pub resent: u32,
}

/// What one socket has done since the sample before, and how it stands.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Flow {
    pub segments: Segments,
    pub acked_bytes: u64,
    pub unsent_bytes: u64,
    pub has_bytes_in_flight: bool,
    pub round_trip: Duration,
    pub round_trip_min: Duration,
}

/// For one socket.
#[derive(Default)]
pub struct LossMonitor {
    total: Segments,
    acked_bytes: u32,
    episode: LossEpisode,
}

#[derive(Default)]
struct LossEpisode {
    has_begun: bool,
}

impl Segments {
    pub(crate) fn is_heavy_loss(self) -> bool {
        self.resent > self.sent / HEAVY_LOSS_ONE_IN
    }
}

impl Flow {
    /// Whether its packets wait in the network.
    pub fn is_queued(&self) -> bool {
        self.round_trip > self.round_trip_min * 3 / 2
    }
}

impl LossMonitor {
    /// Returns the segments since the last call.
    pub fn sample(&mut self, socket: &impl AsFd) -> io::Result<Segments> {
        self.flow(socket).map(|flow| flow.segments)
    }

    pub(crate) fn flow(&mut self, socket: &impl AsFd) -> io::Result<Flow> {
        let info = getsockopt(socket, TcpInfo)?;
        let resent = info[RESENT].wrapping_sub(info[DUPLICATES]);
        let total = Segments { sent: info[SENT], resent };
        let last = std::mem::replace(&mut self.total, total);
        let new = Segments {
            sent: total.sent.wrapping_sub(last.sent),
            resent: total.resent.wrapping_sub(last.resent).cast_signed().max(0).cast_unsigned(),
        };
        if self.episode.has_ended(new, info[UNSENT_BYTES] > 0) {
            Self::restart_bbr(socket)?;
        }
        let acked_before = std::mem::replace(&mut self.acked_bytes, info[ACKED_BYTES]);
        Ok(Flow {
            segments: new,
            acked_bytes: self.acked_bytes.wrapping_sub(acked_before).into(),
            unsent_bytes: info[UNSENT_BYTES].into(),
            has_bytes_in_flight: info[IN_FLIGHT] > 0,
            round_trip: Duration::from_micros(info[ROUND_TRIP_US].into()),
            round_trip_min: Duration::from_micros(info[ROUND_TRIP_MIN_US].into()),
        })
    }

    /// Only a change of algorithm clears its state. Every process may choose Reno, and the default.
    fn restart_bbr(socket: &impl AsFd) -> io::Result<()> {
        if tcp_congestion(socket)? == "bbr" {
            set_tcp_congestion(socket, "reno")?;
            set_tcp_congestion(socket, "bbr")?;
        }
        Ok(())
    }
}

impl LossEpisode {
    /// True once after heavy loss, when segments get through again and more are being held back.
    fn has_ended(&mut self, new: Segments, has_backlog: bool) -> bool {
        self.has_begun |= new.is_heavy_loss();
        let has_ended = self.has_begun && has_backlog && new.sent > 0 && new.resent == 0;
        self.has_begun &= !has_ended;
        has_ended
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn only_the_end_of_heavy_loss_restarts_a_stream_and_only_once() {
        let mut episode = LossEpisode::default();
        let mut ends =
            |sent, resent, backlog| episode.has_ended(Segments { sent, resent }, backlog);
        assert!(!ends(100, 5, true) && !ends(100, 0, true), "light loss");
        assert!(!ends(100, 30, true) && !ends(10, 1, true), "the loss goes on");
        assert!(!ends(0, 0, true), "it waits for a timeout");
        assert!(!ends(3, 0, false), "its rate is enough");
        assert!(ends(3, 0, true));
        assert!(!ends(3, 0, true));
    }

    /// A peer that has answered before delays its acknowledgement, and TCP sends the last segment again.
    #[test]
    fn a_late_acknowledgement_is_no_loss() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut peer, _) = listener.accept().unwrap();
        stream.set_nodelay(true).unwrap();
        for _ in 0..3 {
            rustix::net::sockopt::set_tcp_quickack(&peer, false).unwrap();
            [b"a", b"b"].into_iter().for_each(|it| stream.write_all(it).unwrap());
            std::thread::sleep(Duration::from_millis(60));
            peer.read_exact(&mut [0; 2]).unwrap();
            peer.write_all(b"c").unwrap();
            stream.read_exact(&mut [0]).unwrap();
        }
        assert_eq!(LossMonitor::default().sample(&stream).unwrap().resent, 0);
    }

    #[test]
    fn segments_are_counted_and_a_restart_keeps_the_algorithm() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let mut monitor = LossMonitor::default();
        stream.write_all(b"one").unwrap();
        assert_eq!(monitor.sample(&stream).unwrap(), Segments { sent: 1, resent: 0 });
        assert_eq!(monitor.sample(&stream).unwrap(), Segments::default());
        let algorithm = tcp_congestion(&stream).unwrap();
        LossMonitor::restart_bbr(&stream).unwrap();
        assert_eq!(tcp_congestion(&stream).unwrap(), algorithm);
    }
}
