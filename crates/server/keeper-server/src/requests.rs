//! Clients' [`Request`]s reach the keeper's thread in batches. A thread that serves clients wakes it
//! once, when it has queued all that it has. Each batch costs a standby a message to the leader.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, mpsc};
use std::task::{Wake, Waker};

use bytes::Bytes;
use keeper::Refusal;
use reactors::Asker;

use crate::{ReadResult, WriteResult};

/// So that a flood of requests cannot delay heartbeats.
const BATCH_MAX: usize = 1024;

pub(crate) enum Request {
    Write(Bytes, Asker<WriteResult>),
    Read(Asker<ReadResult>),
}

#[derive(Clone)]
pub(crate) struct Sender {
    queue: mpsc::Sender<Request>,
    bell: Waker,
}

pub(crate) struct Receiver {
    queue: mpsc::Receiver<Request>,
    bell: Arc<Bell>,
}

struct Bell {
    has_rung: AtomicBool,
    wake: Box<dyn Fn() + Send + Sync>,
}

/// `wake` must lead to a call of [`Receiver::take`].
pub(crate) fn channel(wake: impl Fn() + Send + Sync + 'static) -> (Sender, Receiver) {
    let (sender, queue) = mpsc::channel();
    let bell = Arc::new(Bell { has_rung: false.into(), wake: Box::new(wake) });
    (Sender { queue: sender, bell: bell.clone().into() }, Receiver { queue, bell })
}

impl Sender {
    /// Fails if the keeper has stopped.
    pub fn send(&self, request: Request) -> Result<(), Refusal> {
        self.queue.send(request).map_err(|_| Refusal::NoLeader)?;
        reactors::wake_soon(&self.bell);
        Ok(())
    }
}

impl Receiver {
    /// If so, the thread must not sleep: its wake may have been used up.
    pub fn is_due(&self) -> bool {
        self.bell.has_rung.load(SeqCst)
    }

    /// The next batch, if it is due.
    pub fn take(&mut self) -> Vec<Request> {
        // Cleared first: a request that this look misses then wakes the thread.
        if !self.bell.has_rung.swap(false, SeqCst) {
            return Vec::new();
        }
        let batch = Vec::from_iter(self.queue.try_iter().take(BATCH_MAX));
        self.bell.has_rung.fetch_or(batch.len() == BATCH_MAX, SeqCst);
        batch
    }

    /// All that wait, due or not.
    pub fn drain(&mut self) -> Vec<Request> {
        self.queue.try_iter().collect()
    }
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        if !self.has_rung.swap(true, SeqCst) {
            (self.wake)();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_keeper_is_woken_once_until_it_has_taken_all() {
        let (wake, wakes) = mpsc::channel();
        let (sender, mut receiver) = channel(move || wake.send(()).unwrap());
        let wakes_for = |count| {
            (0..count).for_each(|_| sender.send(Request::Read(reactors::ask().0)).unwrap());
            wakes.try_iter().count()
        };
        let mut take = || (receiver.take().len(), receiver.is_due());
        assert_eq!((wakes_for(3), take()), (1, (3, false)));
        assert_eq!((wakes_for(BATCH_MAX + 5), take()), (1, (BATCH_MAX, true)));
        assert_eq!((wakes_for(1), take()), (0, (6, false)));
        assert_eq!((take(), wakes_for(1)), ((0, false), 1));
    }
}
