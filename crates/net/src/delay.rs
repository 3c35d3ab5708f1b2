//! A timer fine enough to imitate a WAN.
//!
//! tokio's own rounds up to whole milliseconds, which turns a round trip of 2 ms into one of 4.4.

use std::io;
use std::time::Instant;

use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use tokio::io::AsyncReadExt;
use tokio::net::unix::pipe;

/// A timerfd, which reads like a pipe that is sent a count each time the timer fires.
pub struct FineTimer(pipe::Receiver);

impl FineTimer {
    pub fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = rustix::time::timerfd_create(TimerfdClockId::Monotonic, flags)?;
        Ok(Self(pipe::Receiver::from_owned_fd_unchecked(timer)?))
    }

    pub async fn sleep_until(&mut self, deadline: Instant) -> io::Result<()> {
        while let Some(left) = deadline.checked_duration_since(Instant::now())
            && !left.is_zero()
        {
            let once = Itimerspec {
                it_value: left.try_into().map_err(io::Error::other)?,
                it_interval: Timespec::default(),
            };
            rustix::time::timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &once)?;
            self.0.read_u64().await?;
        }
        Ok(())
    }
}
