//! Shares each thread that serves connections among the clients' names.
//!
//! A client chooses what its bytes cost, in TLS records and in frames of HTTP/2 that no call ever
//! sees. So they are not counted but timed: once a name has had a turn, its connections wait in
//! line, and the thread runs all else that is ready before each further turn.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::Poll;
use std::time::{Duration, Instant};

use store::ClientId;

const TURN: Duration = Duration::from_millis(1);

thread_local! {
    /// Only an authority can add a name.
    static SHARES: RefCell<BTreeMap<ClientId, Arc<Share>>> = RefCell::default();
    /// How often the thread has run out of work.
    static RESTS: Cell<u64> = const { Cell::new(0) };
}

#[derive(Default)]
struct Share {
    /// Of the present turn.
    spent_nanos: AtomicU64,
    /// The thread's count when that turn began.
    rests: AtomicU64,
    line: tokio::sync::Mutex<()>,
}

/// For a thread that has run out of work, so that no name has kept another waiting.
pub fn forget_turns() {
    RESTS.set(RESTS.get() + 1);
}

/// Runs a connection of `client`, with its calls.
pub async fn in_turns<T>(client: ClientId, work: impl Future<Output = T>) -> T {
    let (mut work, mut has_waited) = (pin!(work), false);
    loop {
        let turns = poll_fn(|cx| {
            let share = Share::of(client);
            if !std::mem::take(&mut has_waited) && share.is_spent() {
                return Poll::Ready(Err(share));
            }
            let began = Instant::now();
            let polled = net::read_until(began + TURN, || work.as_mut().poll(cx));
            share.spent_nanos.fetch_add(began.elapsed().as_nanos() as u64, Relaxed);
            polled.map(Ok)
        });
        let share = match turns.await {
            Ok(output) => return output,
            Err(share) => share,
        };
        let _first = share.line.lock().await;
        if share.is_spent() {
            tokio::task::yield_now().await;
            share.spent_nanos.store(0, Relaxed);
        }
        has_waited = true;
    }
}

impl Share {
    fn of(client: ClientId) -> Arc<Self> {
        let share = SHARES.with_borrow_mut(|shares| shares.entry(client).or_default().clone());
        if share.rests.load(Relaxed) != RESTS.get() {
            share.rests.store(RESTS.get(), Relaxed);
            share.spent_nanos.store(0, Relaxed);
        }
        share
    }

    fn is_spent(&self) -> bool {
        Duration::from_nanos(self.spent_nanos.load(Relaxed)) >= TURN
    }
}
