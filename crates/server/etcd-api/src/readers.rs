//! [`Readers`] run short reads, which may wait for the disk, away from the connections' threads.
//!
//! Reads come in bursts, as each round confirms a few dozen, and waking a thread for each would cost
//! more than the read. So one thread works through a burst, and others join only if it falls behind.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::timeout;

/// Another thread joins once each has this many reads waiting, and for any that has waited this long.
const BACKLOG_PER_THREAD: usize = 8;
const WAIT_MAX: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct Readers(Arc<Mutex<Queue>>);

#[derive(Default)]
struct Queue {
    reads: VecDeque<Box<dyn FnOnce() + Send>>,
    /// How many have ever left it.
    begun: usize,
    threads: usize,
}

impl Readers {
    /// The caller bounds how many reads are under way, and so how many threads there are.
    pub async fn run<T: Send + 'static>(&self, read: impl FnOnce() -> T + Send + 'static) -> T {
        let (done, mut result) = oneshot::channel();
        let position = self.0.lock().push(Box::new(move || drop(done.send(read()))));
        self.add_thread_if(|queue| queue.reads.len() > queue.threads * BACKLOG_PER_THREAD);
        let result = loop {
            if let Ok(result) = timeout(WAIT_MAX, &mut result).await {
                break result;
            } else if !self.add_thread_if(|queue| queue.begun <= position) {
                break result.await;
            }
        };
        result.expect("every read in the queue is run")
    }

    fn add_thread_if(&self, is_needed: impl FnOnce(&Queue) -> bool) -> bool {
        let mut queue = self.0.lock();
        if !is_needed(&queue) {
            return false;
        }
        queue.threads += 1;
        drop(queue);
        let queue = self.0.clone();
        tokio::task::spawn_blocking(move || {
            std::iter::from_fn(|| next(&queue)).for_each(|it| it())
        });
        true
    }
}

impl Queue {
    /// Returns how many came before it.
    fn push(&mut self, read: Box<dyn FnOnce() + Send>) -> usize {
        self.reads.push_back(read);
        self.begun + self.reads.len() - 1
    }
}

/// Keeps work that may wait for the disk away from the threads that serve connections.
pub async fn off_thread<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await {
        Ok(result) => result,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down, and this task with it.
        Err(_) => std::future::pending().await,
    }
}

/// A thread that gets `None` is no longer counted.
fn next(queue: &Mutex<Queue>) -> Option<Box<dyn FnOnce() + Send>> {
    let mut queue = queue.lock();
    let read = queue.reads.pop_front();
    queue.begun += usize::from(read.is_some());
    queue.threads -= usize::from(read.is_none());
    read
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_read_that_is_stuck_holds_up_no_other() {
        let (readers, (free, freed)) = (Readers::default(), std::sync::mpsc::channel());
        let stuck = readers.run(move || freed.recv_timeout(Duration::from_secs(60)));
        let (stuck, _) = tokio::join!(stuck, readers.run(move || free.send(())));
        assert!(stuck.is_ok());
    }
}
