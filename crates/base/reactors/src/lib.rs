//! [`Reactors`] run long-lived network tasks on as few threads as the load needs.
//!
//! Waking an idle thread costs more than a request does. A work-stealing runtime wakes one whenever
//! it has two things to do, and a fixed set of threads each wake for their own part of every burst.
//! Here all tasks share one thread until that is busy, then spread out, and later gather again.
//! See `journal/write-path.md`.
//!
//! Each thread has a runtime of its own. What a task spawns stays on the thread where it began, and
//! so does a socket, unless it is a [`Socket`]. [`Pollers`] have no runtime, and cost less for each event.

mod batches;
mod pollers;
mod runtime;
mod socket;
mod width;

use std::cell::Cell;
use std::future::poll_fn;
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::task::Poll;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;
use tokio::task::JoinSet;

pub use batches::{Answers, Asker, ask, wake_soon};
pub use pollers::{Job, Pollers, Seat, Watched};
pub use runtime::build_runtime;
pub use socket::Socket;
use width::{SAMPLE_INTERVAL, Width};

/// All that the process has started.
static STARTED: Mutex<Vec<Weak<Shared>>> = Mutex::new(Vec::new());

thread_local! {
    /// When this thread last reported its load, and how long it has slept since.
    static SAMPLED: Cell<(Instant, Duration)> = Cell::new((Instant::now(), Duration::ZERO));
    static FELL_ASLEEP: Cell<Instant> = Cell::new(Instant::now());
}

/// The threads end once all clones and places have been dropped.
#[derive(Clone)]
pub struct Reactors(Arc<Shared>);

struct Shared {
    threads: Vec<Handle>,
    /// Each thread ends when its sender is dropped.
    _running: Vec<oneshot::Sender<()>>,
    width: Width,
    next_place: AtomicUsize,
}

/// Tasks with the same place share a thread, and neighbouring places are the first to part.
#[derive(Clone)]
pub struct Place {
    shared: Arc<Shared>,
    number: usize,
}

/// Returns once every reactor and every poller has come round, and so never if one is stuck.
pub async fn ask_all() {
    let all = Vec::from_iter(STARTED.lock().iter().filter_map(Weak::upgrade));
    let threads = all.iter().flat_map(|it| &it.threads);
    let answers = Vec::from_iter(threads.map(|thread| thread.spawn(async {})));
    drop(all);
    for answer in answers {
        // A thread that has ended is not stuck.
        _ = answer.await;
    }
    for answer in pollers::ask_all() {
        _ = answer.await;
    }
}

impl Reactors {
    /// Each of the `count` threads calls `before_sleep` when it has run out of work. If that parks
    /// the thread, [`Answers`] unpark it.
    pub fn start(
        name: &str,
        count: usize,
        before_sleep: impl Fn() + Clone + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let start = |_| {
            let before_sleep = before_sleep.clone();
            let mut builder = Builder::new_current_thread();
            builder
                .thread_name(format!("{name}-jobs"))
                // Tasks that other threads wake would else get one turn in 31 while this one is busy.
                .global_queue_interval(2)
                .on_thread_park(move || {
                    FELL_ASLEEP.set(Instant::now());
                    before_sleep();
                })
                .on_thread_unpark(|| {
                    let (at, slept) = SAMPLED.get();
                    SAMPLED.set((at, slept + FELL_ASLEEP.get().elapsed()));
                });
            let runtime = build_runtime(&mut builder)?;
            let (handle, (stop, stopped)) = (runtime.handle().clone(), oneshot::channel());
            resources::threads::spawn(name, move || {
                batches::settle(runtime.handle().clone());
                _ = runtime.block_on(stopped);
                runtime.shutdown_background();
            })?;
            Ok((handle, stop))
        };
        let (threads, running) = (0..count).map(start).collect::<io::Result<_>>()?;
        let (own, mut started) = (Self::of(threads, running), STARTED.lock());
        started.retain(|it| it.strong_count() > 0);
        started.push(Arc::downgrade(&own.0));
        Ok(own)
    }

    /// Runs everything on the caller's runtime.
    pub fn none() -> Self {
        Self::of(vec![Handle::current()], Vec::new())
    }

    fn of(threads: Vec<Handle>, _running: Vec<oneshot::Sender<()>>) -> Self {
        let width = Width::new(threads.len(), Instant::now());
        Self(Arc::new(Shared { threads, _running, width, next_place: AtomicUsize::new(0) }))
    }

    pub fn next_place(&self) -> Place {
        Place { shared: self.0.clone(), number: self.0.next_place.fetch_add(1, Relaxed) }
    }
}

impl Place {
    /// Runs `task` until it ends, or the result is dropped. The caller wakes only when it moves.
    pub async fn run<T: Send + 'static>(self, task: impl Future<Output = T> + Send + 'static) -> T {
        let mut task = Box::pin(task);
        loop {
            let (place, home, mut held) = (self.clone(), self.thread(), Some(task));
            let stay = poll_fn(move |cx| {
                place.shared.sample(home);
                if place.thread() != home {
                    return Poll::Ready(Err(held.take().expect("it moves once")));
                }
                held.as_mut().expect("it has not moved").as_mut().poll(cx).map(Ok)
            });
            let mut running = JoinSet::new();
            running.spawn_on(stay, &self.shared.threads[home]);
            match running.join_next().await.expect("one was spawned") {
                Ok(Ok(output)) => return output,
                Ok(Err(moving)) => task = moving,
                Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
                // The runtime is shutting down, and the caller with it.
                Err(_) => return std::future::pending().await,
            }
        }
    }

    /// Where its tasks run when all threads are in use. Work that cannot move belongs there.
    pub fn own_thread(&self) -> &Handle {
        &self.shared.threads[self.number % self.shared.threads.len()]
    }

    fn thread(&self) -> usize {
        self.number % self.shared.width.get()
    }
}

impl Shared {
    /// Called for each poll, since a thread that is too busy never sleeps. Time spent waiting for
    /// a core counts as work: on a crowded machine, more threads get more of it.
    fn sample(&self, thread: usize) {
        let (now, (then, slept)) = (Instant::now(), SAMPLED.get());
        let elapsed = now.saturating_duration_since(then);
        if elapsed >= SAMPLE_INTERVAL {
            SAMPLED.set((now, Duration::ZERO));
            self.width.observe(thread, elapsed.saturating_sub(slept), elapsed, now);
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};

    use super::*;

    /// The writer is a task of its own, and is often waiting for room when the reader moves the socket.
    #[tokio::test]
    async fn tasks_and_their_socket_move_without_losing_a_byte_or_a_wake_up() {
        const BYTES: usize = 32 << 20;
        let reactors = Reactors::start("test", 2, || ()).unwrap();
        let port = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (near, far) =
            tokio::join!(TcpStream::connect(port.local_addr().unwrap()), port.accept());
        let (mut reading, mut writing) = tokio::io::split(Socket::new(near.unwrap()));
        let (even, odd) = (reactors.next_place(), reactors.next_place());
        let read = odd.run(async move {
            let mut threads = Vec::new();
            while reading.read_u8().await.unwrap() != 0 {
                threads.push(std::thread::current().id());
            }
            threads.dedup();
            threads.len()
        });
        let write = even.run(async move {
            writing.write_all(&vec![7; BYTES]).await.unwrap();
        });
        let peer = async {
            let (mut far, mut piece) = (far.unwrap().0, vec![0; BYTES / 8]);
            far.set_nodelay(true).unwrap();
            for step in 0..8 {
                reactors.0.width.set(1 + step % 2);
                far.write_u8(1).await.unwrap();
                tokio::time::sleep(Duration::from_millis(20)).await;
                far.read_exact(&mut piece).await.unwrap();
                assert!(piece.iter().all(|&byte| byte == 7));
            }
            far.write_u8(0).await.unwrap();
        };
        let (stays, (), ()) = tokio::join!(read, write, peer);
        assert!(stays > 1, "the reader never moved");
    }
}
