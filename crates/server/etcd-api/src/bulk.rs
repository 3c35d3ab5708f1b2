//! A [`BulkWindow`] keeps large writes from building a queue that small ones must stand in.
//!
//! An import sends as much as it may, so its writes fill every queue on the way to the disks. Here a
//! connection's large writes, beyond the first, need room in a window. As in LEDBAT (RFC 6817), that
//! shrinks while writes are delayed, and grows while they are not. Nothing is refused: the import
//! waits, in a queue of its own. Clients take turns at the window, however many writes each has waiting.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use store::ClientId;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;

use crate::quota::SMALL_BYTES_MAX;

/// From the largest message, to more than a keeper admits.
const WINDOW_BYTES_MIN: usize = 2 << 20;
const WINDOW_BYTES_MAX: usize = 512 << 20;

/// So many of one client's writes may be ahead of another's.
const TURN_WRITES: usize = 64;

/// Long enough for a change of the window to show.
const PERIOD: Duration = Duration::from_millis(100);
/// How much longer than the quickest write of all a period's quickest may take: half, which the
/// large batches of a busy log explain, or else a few syncs.
const TOLERATED_DIVISOR: u32 = 2;
const TOLERATED_DELAY_MIN: Duration = Duration::from_millis(12);

pub struct BulkWindow {
    room: Semaphore,
    control: Mutex<Control>,
    /// For each client's writes that wait for `room`. Only an authority can add a name.
    turns: Mutex<HashMap<ClientId, Arc<Semaphore>>>,
}

struct Control {
    window: usize,
    /// The semaphore's permits, taken or not. Those above the window are dropped as they come back.
    issued: usize,
    period_began: Instant,
    /// Of the writes in this period, and of all.
    quickest: Duration,
    base: Duration,
}

/// One connection's place for a large write that needs no room.
#[derive(Default)]
pub struct FreePlace(tokio::sync::Mutex<()>, ClientId);

impl FreePlace {
    pub fn of(client: ClientId) -> Self {
        Self(tokio::sync::Mutex::default(), client)
    }
}

struct Taken<'a>(&'a BulkWindow, SemaphorePermit<'a>);

impl BulkWindow {
    pub fn new() -> Self {
        let (window, period_began) = (WINDOW_BYTES_MAX, Instant::now());
        let control = Control {
            window,
            issued: window,
            period_began,
            quickest: Duration::MAX,
            base: Duration::MAX,
        };
        Self { room: Semaphore::new(window), control: Mutex::new(control), turns: Mutex::default() }
    }

    /// Runs `write`, whose request is `bytes` long, once there is room.
    pub async fn pass<T, E>(
        &self,
        place: &FreePlace,
        bytes: usize,
        write: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let is_large = bytes > SMALL_BYTES_MAX;
        let free = is_large.then(|| place.0.try_lock());
        let _taken =
            if let Some(Err(_)) = free { Some(self.take(place.1, bytes).await) } else { None };
        let began = Instant::now();
        write.await.inspect(|_| self.observe(began))
    }

    async fn take(&self, client: ClientId, bytes: usize) -> Taken<'_> {
        let new = || Arc::new(Semaphore::new(TURN_WRITES));
        let turn = self.turns.lock().entry(client).or_insert_with(new).clone();
        let _turn = turn.acquire().await;
        let permit = self.room.acquire_many(bytes.min(WINDOW_BYTES_MIN) as u32).await;
        Taken(self, permit.expect("it is never closed"))
    }

    fn observe(&self, began: Instant) {
        let (mut control, now) = (self.control.lock(), Instant::now());
        control.quickest = control.quickest.min(now - began);
        let periods = (now - control.period_began).div_duration_f64(PERIOD);
        if periods < 1.0 {
            return;
        }
        control.period_began = now;
        let used = control.issued - self.room.available_permits();
        let quickest = std::mem::replace(&mut control.quickest, Duration::MAX);
        control.base = control.base.min(quickest);
        if quickest - control.base <= TOLERATED_DELAY_MIN.max(control.base / TOLERATED_DIVISOR) {
            let grown = control.window as f64 * 1.1_f64.powf(periods);
            control.window = (grown as usize).min(WINDOW_BYTES_MAX);
        } else if used > WINDOW_BYTES_MIN {
            control.window = (used.min(control.window) / 4 * 3).max(WINDOW_BYTES_MIN);
        } else {
            // Imports are not the cause. Perhaps a near acceptor is down.
            control.base = quickest;
        }
        if let Some(lacking) = control.window.checked_sub(control.issued) {
            self.room.add_permits(lacking);
            control.issued += lacking;
        } else {
            control.issued -= self.room.forget_permits(control.issued - control.window);
        }
    }
}

impl Drop for Taken<'_> {
    fn drop(&mut self) {
        let mut control = self.0.control.lock();
        let surplus = (control.issued - control.window).min(self.1.num_permits());
        control.issued -= surplus;
        self.1.split(surplus).expect("it has that many").forget();
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures_util::future::join_all;
    use tokio::time::{sleep, sleep_until, timeout};

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Four connections import for 5 s, over a link that carries 400 MB/s. A write then takes 22 ms
    /// more, or from the first second on `later_delay`. Returns the MiB imported in the last two
    /// seconds, and the longest that a modest write took in them.
    async fn import(later_delay: Duration) -> (usize, Duration) {
        let (window, began) = (BulkWindow::new(), Instant::now());
        let (busy_until, imported, longest) = (Cell::new(began), Cell::new(0), Cell::new(MS));
        let write = async |bytes: usize| {
            let sent =
                busy_until.get().max(Instant::now()) + (2500 * MS).mul_f64(bytes as f64 / 1e9);
            busy_until.set(sent);
            sleep_until(sent + if began.elapsed() < 1000 * MS { 22 * MS } else { later_delay })
                .await;
            Ok::<_, ()>(began.elapsed() > 3000 * MS)
        };
        let places = [(); 5].map(|()| FreePlace::default());
        let importer = async |place| {
            sleep(200 * MS).await;
            while let Ok(counts) = window.pass(place, 1 << 20, write(1 << 20)).await {
                imported.set(imported.get() + usize::from(counts));
            }
        };
        let modest = async {
            loop {
                let asked = Instant::now();
                if window.pass(&places[4], 8192, write(8192)).await.unwrap() {
                    longest.set(longest.get().max(asked.elapsed()));
                }
            }
        };
        let importers = join_all(places[..4].iter().cycle().take(64).map(importer));
        _ = timeout(5000 * MS, async { tokio::join!(importers, modest) }).await;
        (imported.get(), longest.get())
    }

    #[tokio::test(start_paused = true)]
    async fn an_import_gives_way_and_keeps_most_of_its_speed() {
        let (imported, longest) = import(22 * MS).await;
        assert!(imported > 650 && longest < 45 * MS, "{imported} MiB, {longest:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_delay_that_the_import_does_not_cause_slows_it_only_for_a_while() {
        let (imported, _) = import(40 * MS).await;
        assert!(imported > 450, "{imported} MiB");
    }
}
