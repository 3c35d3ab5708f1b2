//! [`Readers`] run the reads of watches, which may wait for the disk, away from the connections' threads.
//!
//! They come in bursts, as each batch wakes a few dozen, and most take less time than waking
//! a thread does. So one thread works through a burst, and others join only if it falls behind.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::oneshot;

/// Another thread joins once each has this many reads waiting, or one has waited this long.
const BACKLOG_PER_THREAD: usize = 8;
const WAIT_MAX: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct Readers(Arc<Mutex<Queue>>);

#[derive(Default)]
struct Queue {
    reads: VecDeque<(Instant, Box<dyn FnOnce() + Send>)>,
    threads: usize,
}

impl Readers {
    /// The caller bounds how many reads are under way, and so how many threads there are.
    pub async fn run<T: Send + 'static>(&self, read: impl FnOnce() -> T + Send + 'static) -> T {
        let (done, result) = oneshot::channel();
        if self.enqueue(Box::new(move || drop(done.send(read())))) {
            let queue = self.0.clone();
            tokio::task::spawn_blocking(move || {
                while let Some(read) = next(&queue) {
                    read();
                }
            });
        }
        result.await.expect("every read in the queue is run")
    }

    /// Returns whether the caller must start a thread.
    fn enqueue(&self, read: Box<dyn FnOnce() + Send>) -> bool {
        let (mut queue, now) = (self.0.lock(), Instant::now());
        let is_slow = queue.reads.front().is_some_and(|(since, _)| now - *since > WAIT_MAX);
        let is_behind = queue.reads.len() >= queue.threads * BACKLOG_PER_THREAD
            || is_slow && queue.reads.len() >= queue.threads;
        queue.reads.push_back((now, read));
        queue.threads += usize::from(is_behind);
        is_behind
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
    let read = queue.reads.pop_front().map(|(_, read)| read);
    queue.threads -= usize::from(read.is_none());
    read
}
