//! A timer fine enough to imitate a WAN.
//!
//! tokio's own rounds up to whole milliseconds, which turns a round trip of 2 ms into one of 4.4.

use std::io;
use std::time::Instant;

use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use tokio::io::AsyncReadExt;
use tokio::net::unix::pipe;
use tokio::runtime::{self, Handle};

/// A timerfd, which reads like a pipe that is sent a count each time the timer fires.
pub struct FineTimer(pipe::Receiver, runtime::Id);

impl FineTimer {
    pub fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = rustix::time::timerfd_create(TimerfdClockId::Monotonic, flags)?;
        Ok(Self(pipe::Receiver::from_owned_fd_unchecked(timer)?, Handle::current().id()))
    }

    pub async fn sleep_until(&mut self, deadline: Instant) -> io::Result<()> {
        while let Some(left) = deadline.checked_duration_since(Instant::now())
            && !left.is_zero()
        {
            // The link has moved to another thread. Without a descriptor to spare, the old timer will do.
            if self.1 != Handle::current().id()
                && let Ok(moved) = Self::new()
            {
                *self = moved;
            }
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
