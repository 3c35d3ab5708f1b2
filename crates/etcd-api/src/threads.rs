//! The [`Threads`] that serve clients, apart from those that talk to other nodes, so that no
//! flood of requests can delay a heartbeat.
//!
//! Waking a thread costs about as much as a call does. So each connection stays on one thread, and
//! while the keeper is busy a thread lets work gather between its turns.

use std::cell::Cell;
use std::io;
use std::time::{Duration, Instant};

use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

/// A busy thread begins a turn no more often than this. Twice as long saves little more.
const TURN_INTERVAL: Duration = Duration::from_micros(500);

thread_local!(static TURN_BEGAN: Cell<Instant> = Cell::new(Instant::now()));

/// Dropping it ends the threads, and their tasks.
pub struct Threads {
    each: Vec<(Handle, oneshot::Sender<()>)>,
    next: usize,
}

impl Threads {
    /// Starts as many as the caller's runtime has.
    pub fn start(is_busy: impl Fn() -> bool + Clone + Send + Sync + 'static) -> io::Result<Self> {
        let count = Handle::current().metrics().num_workers();
        let start = |_| {
            let is_busy = is_busy.clone();
            let gather = move || {
                if is_busy() {
                    std::thread::sleep(TURN_INTERVAL.saturating_sub(TURN_BEGAN.get().elapsed()));
                    TURN_BEGAN.set(Instant::now());
                }
            };
            let runtime = Builder::new_current_thread()
                .thread_name("readers")
                .enable_all()
                .on_thread_park(gather)
                .build()?;
            let (handle, (stop, stopped)) = (runtime.handle().clone(), oneshot::channel());
            std::thread::Builder::new().name("clients".into()).spawn(move || {
                _ = runtime.block_on(stopped);
                runtime.shutdown_background();
            })?;
            Ok((handle, stop))
        };
        Ok(Self { each: (0..count).map(start).collect::<io::Result<_>>()?, next: 0 })
    }

    /// Each in turn.
    pub fn pick(&mut self) -> &Handle {
        self.next = (self.next + 1) % self.each.len();
        &self.each[self.next].0
    }
}
