//! Clients' [`Request`]s reach the keeper's thread in batches, as packets reach a kernel.
//!
//! An idle keeper is woken for the first. A busy one is not woken at all, and looks for more at
//! short intervals. Waking it costs as much as a request does, and each look also costs a standby
//! a message to the leader.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use bytes::Bytes;
use keeper::Refusal;
use tokio::sync::oneshot;

use crate::{ReadResult, WriteResult};

/// The interval between looks grows with the requests under way, so that it stays a small part of
/// the time that each takes. At Larkspur's peak, 500 are under way for 25 ms.
const INTERVAL_PER_REQUEST: Duration = Duration::from_micros(2);
const INTERVAL_MAX: Duration = Duration::from_millis(1);
/// A shorter sleep would overrun by more than its length.
const INTERVAL_MIN: Duration = Duration::from_micros(100);

/// So that a flood of requests cannot delay heartbeats.
const BATCH_MAX: usize = 1024;

pub(crate) enum Request {
    Write(Bytes, oneshot::Sender<WriteResult>),
    Read(oneshot::Sender<ReadResult>),
}

#[derive(Clone)]
pub(crate) struct Sender {
    queue: mpsc::Sender<Request>,
    is_idle: Arc<AtomicBool>,
    wake: Arc<dyn Fn() + Send + Sync>,
}

pub(crate) struct Receiver {
    queue: mpsc::Receiver<Request>,
    is_idle: Arc<AtomicBool>,
    look_at: Option<Duration>,
}

/// `wake` must lead to a call of [`Receiver::take`].
pub(crate) fn channel(wake: impl Fn() + Send + Sync + 'static) -> (Sender, Receiver) {
    let ((sender, queue), is_idle) = (mpsc::channel(), Arc::new(AtomicBool::new(true)));
    let sender = Sender { queue: sender, is_idle: is_idle.clone(), wake: Arc::new(wake) };
    (sender, Receiver { queue, is_idle, look_at: None })
}

impl Sender {
    /// Fails if the keeper has stopped.
    pub fn send(&self, request: Request) -> Result<(), Refusal> {
        self.queue.send(request).map_err(|_| Refusal::NoLeader)?;
        if self.is_idle.swap(false, SeqCst) {
            (self.wake)();
        }
        Ok(())
    }
}

impl Receiver {
    /// When [`Receiver::take`] must be called, even if nobody wakes the thread.
    pub fn look_at(&self) -> Option<Duration> {
        self.look_at
    }

    /// The next batch, if it is due. `under_way` requests were taken before, and have no answer yet.
    pub fn take(&mut self, under_way: usize, now: Duration) -> Vec<Request> {
        if self.look_at.is_some_and(|at| at > now) {
            return Vec::new();
        }
        // Set first: a request that this look misses then wakes the thread.
        self.is_idle.swap(true, SeqCst);
        let batch = Vec::from_iter(self.queue.try_iter().take(BATCH_MAX));
        let interval = INTERVAL_MAX.min(INTERVAL_PER_REQUEST * under_way as u32);
        self.look_at = match batch.len() {
            BATCH_MAX => Some(now),
            1.. if interval >= INTERVAL_MIN => Some(now + interval),
            _ => None,
        };
        if self.look_at.is_some() {
            self.is_idle.store(false, SeqCst);
        }
        batch
    }

    /// All that wait, due or not.
    pub fn drain(&mut self) -> Vec<Request> {
        self.look_at = Some(Duration::ZERO);
        self.queue.try_iter().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_idle_keeper_is_woken() {
        let (wake, wakes) = mpsc::channel();
        let (sender, mut receiver) = channel(move || wake.send(()).unwrap());
        let wakes_for = |count| {
            (0..count).for_each(|_| sender.send(Request::Read(oneshot::channel().0)).unwrap());
            wakes.try_iter().count()
        };
        assert_eq!(wakes_for(3), 1);
        assert_eq!((receiver.take(0, Duration::ZERO).len(), receiver.look_at()), (3, None));

        assert_eq!(wakes_for(1), 1);
        assert_eq!(receiver.take(1000, Duration::ZERO).len(), 1);
        assert_eq!(wakes_for(BATCH_MAX + 5), 0);
        assert_eq!(receiver.take(1000, INTERVAL_MAX / 2).len(), 0);
        assert_eq!(receiver.take(1000, INTERVAL_MAX).len(), BATCH_MAX);
        assert_eq!(receiver.take(1000, INTERVAL_MAX).len(), 5);

        assert_eq!((receiver.take(1000, INTERVAL_MAX * 2).len(), receiver.look_at()), (0, None));
        assert_eq!(wakes_for(1), 1);
    }
}
