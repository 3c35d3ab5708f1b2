//! A timer fine enough to imitate a WAN.
//!
//! tokio's own rounds up to whole milliseconds, which turns a round trip of 2 ms into one of 4.4.
//! Whoever sends a frame sets this one, so a delayed frame wakes its link only once.

use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;

use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use tokio::net::unix::pipe;
use tokio::runtime::{self, Handle};

/// A timerfd, which reads like a pipe that is sent a count each time the timer fires.
#[derive(Clone)]
pub struct FineTimer(Arc<pipe::Receiver>, runtime::Id);

impl FineTimer {
    pub fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        Self::register(rustix::time::timerfd_create(TimerfdClockId::Monotonic, flags)?)
    }

    fn register(timer: OwnedFd) -> io::Result<Self> {
        Ok(Self(pipe::Receiver::from_owned_fd_unchecked(timer)?.into(), Handle::current().id()))
    }

    /// Replaces the last setting, from any thread. `wait` must not be zero.
    pub fn set(&self, wait: Duration) {
        let it_value = wait.try_into().expect("it fits in an Instant");
        let once = Itimerspec { it_value, it_interval: Timespec::default() };
        rustix::time::timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &once)
            .expect("the timer and its setting are valid");
    }

    /// Moves it to the caller's runtime. Without a descriptor to spare it stays, which is only slower.
    pub fn follow_task(&mut self) {
        if self.1 != Handle::current().id()
            && let Ok(moved) = self.0.as_fd().try_clone_to_owned().and_then(Self::register)
        {
            *self = moved;
        }
    }

    /// May also return for a firing that it has already reported.
    pub async fn fired(&self) -> io::Result<()> {
        self.0.readable().await?;
        // Clears the readiness. Each firing is a new edge, so the count need not be read.
        _ = self.0.try_io::<()>(|| Err(ErrorKind::WouldBlock.into()));
        Ok(())
    }
}
