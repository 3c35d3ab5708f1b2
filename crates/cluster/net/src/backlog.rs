//! What the kernel still has to send on a socket whose link is slow, or to hand over to a reader
//! or at a port.

use std::io::{self, ErrorKind};
use std::os::fd::AsFd;

use nix::sys::socket::{getsockopt, setsockopt};
use nix::{libc, setsockopt_impl, sockopt_impl};
use socket2::{SockFilter, SockRef};

use crate::loss::{TcpInfo, UNSENT_BYTES};

const LAST_SENT_MS: usize = std::mem::offset_of!(libc::tcp_info, tcpi_last_data_sent) / 4;
const LAST_ACK_MS: usize = std::mem::offset_of!(libc::tcp_info, tcpi_last_ack_recv) / 4;
/// What these two mean for a socket that listens.
const WAITING: usize = std::mem::offset_of!(libc::tcp_info, tcpi_unacked) / 4;
const WAITING_MAX: usize = std::mem::offset_of!(libc::tcp_info, tcpi_sacked) / 4;

/// Time for TCP to send a lost packet again twice.
const RECENT_MS: u32 = 750;

sockopt_impl!(ReceiveLowWater, SetOnly, libc::SOL_SOCKET, libc::SO_RCVLOWAT, usize);
sockopt_impl!(NotSentLowWater, SetOnly, libc::IPPROTO_TCP, libc::TCP_NOTSENT_LOWAT, usize);

/// Otherwise the kernel may take megabytes at once, which on a slow link is a minute in which the
/// writer sees no progress. What is in flight does not count, so a fast link stays full.
pub fn limit_backlog(tcp: &impl AsFd, bytes_max: usize) -> io::Result<()> {
    Ok(setsockopt(tcp, NotSentLowWater, &bytes_max)?)
}

/// The socket wakes its reader only once so many `bytes` wait, or it has ended. A read that does not
/// block still returns fewer.
pub fn wake_reader_at(tcp: &impl AsFd, bytes: usize) -> io::Result<()> {
    Ok(setsockopt(tcp, ReceiveLowWater, &bytes)?)
}

/// Closes `tcp`, which must not block, so that the kernel still sends all that it holds, even once
/// the process has ended.
///
/// A closed socket is reset if it has unread bytes or is sent any, such as a window update. So a
/// filter cuts what arrives from now on down to its TCP header, which leaves only the acknowledgement.
pub fn leave_to_kernel(mut tcp: std::net::TcpStream) -> io::Result<()> {
    crate::backoff::restore_backoff(&tcp)?;
    // TCP never lets a filter keep less than the header.
    let keep_one_byte = SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 1);
    SockRef::from(&tcp).attach_filter(&[keep_one_byte])?;
    match io::copy(&mut tcp, &mut io::sink()) {
        Err(error) if error.kind() != ErrorKind::WouldBlock => Err(error),
        _ => Ok(()),
    }
}

/// Whether more waits to be sent, and the peer is taking it.
pub fn is_draining(tcp: &impl AsFd) -> bool {
    getsockopt(tcp, TcpInfo).is_ok_and(|info| {
        info[UNSENT_BYTES] > 0 && info[LAST_SENT_MS].max(info[LAST_ACK_MS]) < RECENT_MS
    })
}

/// How many connections wait to be accepted, and how many may.
pub fn waiting_connections(listener: &impl AsFd) -> io::Result<(u32, u32)> {
    let info = getsockopt(listener, TcpInfo)?;
    Ok((info[WAITING], info[WAITING_MAX]))
}
