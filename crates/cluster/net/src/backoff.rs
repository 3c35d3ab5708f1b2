//! Keeps TCP from pausing for long before it sends a lost packet again.

use std::io;
use std::os::fd::AsFd;
use std::time::Duration;

use nix::sys::socket::setsockopt;
use nix::{libc, setsockopt_impl, sockopt_impl};
use rustix::net::sockopt;

/// From `linux/tcp.h`, since Linux 6.15.
const TCP_RTO_MAX_MS: libc::c_int = 44;
/// The least that the kernel allows.
const PAUSE_MAX: Duration = Duration::from_secs(1);
const KERNELS_PAUSE_MAX: Duration = Duration::from_secs(120);

sockopt_impl!(RtoMaxMs, SetOnly, libc::IPPROTO_TCP, TCP_RTO_MAX_MS, usize);

/// Unlike a FIN, a reset also wakes a peer that is waiting to write.
pub fn reset_on_close(tcp: &impl AsFd) -> io::Result<()> {
    Ok(sockopt::set_socket_linger(tcp, Some(Duration::ZERO))?)
}

/// Undoes [`limit_backoff`]. The kernel gives up on a closed socket once its pauses are at their limit.
pub(crate) fn restore_backoff(tcp: &impl AsFd) -> io::Result<()> {
    match setsockopt(tcp, RtoMaxMs, &(KERNELS_PAUSE_MAX.as_millis() as usize)) {
        Ok(()) | Err(nix::Error::ENOPROTOOPT) => Ok(()),
        Err(error) => Err(error.into()),
    }
}

/// Has the kernel try every second until `patience` runs out, so that what we send arrives within
/// a second of the network's recovery. An older kernel goes on doubling its pauses.
pub fn limit_backoff(tcp: &impl AsFd, patience: Duration) -> io::Result<()> {
    match setsockopt(tcp, RtoMaxMs, &(PAUSE_MAX.as_millis() as usize)) {
        Err(nix::Error::ENOPROTOOPT) => Ok(()),
        Err(error) => Err(error.into()),
        // Otherwise it would give up after 15 tries, as ever, which now take only 15 s.
        Ok(()) => Ok(sockopt::set_tcp_user_timeout(tcp, patience.as_millis() as u32)?),
    }
}
