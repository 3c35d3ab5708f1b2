//! An [`Importer`] is a connection that sends as much as it may, and so slows down if it is kept waiting.
//!
//! Refusing its writes would shed no load, since more wait behind them. So those that the keeper has no
//! room for wait here, and are offered again as its others are answered. If one waits in vain, the
//! connection does not slow down enough, and its caller is better off told at once.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use keeper::Refusal;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use crate::quota::SMALL_BYTES_MAX;

/// A connection imports if the keeper holds this many of its writes, or it has this much in large ones.
const WRITES_MIN: usize = 128;
const LARGE_BYTES_MIN: usize = 2 << 20;
/// A write is offered again at least this often. That ends after this long, or sooner: see [`Patience`].
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const RETRY_TIME_MAX: Duration = Duration::from_secs(60);
/// A connection that did not slow down is believed again after this long without a refusal.
const CALM_TIME: Duration = Duration::from_millis(2500);

#[derive(Default)]
pub struct Importer {
    /// The writes that wait here, or are at the keeper.
    writes: AtomicUsize,
    at_keeper: AtomicUsize,
    large_bytes: AtomicUsize,
    answered: Notify,
    /// When the keeper was offered the last write that it did not refuse, and when it answered.
    last_answer: Mutex<Option<Range<Instant>>>,
    /// The longest [`Patience::least`] of a write that has lately waited in vain, and the last refusal since.
    in_vain: Mutex<Option<(Duration, Instant)>>,
}

/// A write waits for half its deadline. It goes on waiting only if its connection has slowed down
/// and is being served, and only while an outcome would still come in time.
struct Patience {
    began: Instant,
    /// Until the deadline.
    whole: Duration,
    /// How many writes the connection had when this one had waited for a quarter of that.
    writes_before: Option<usize>,
}

impl Patience {
    fn least(&self) -> Duration {
        RETRY_TIME_MAX.min(self.whole / 2)
    }

    /// The offer that began at `offered_at` has just been refused.
    fn left(&mut self, importer: &Importer, offered_at: Instant) -> Duration {
        let (waited, writes) = (self.began.elapsed(), importer.writes.load(Relaxed));
        let before = (waited >= self.whole / 4).then(|| *self.writes_before.get_or_insert(writes));
        let has_slowed = before.is_some_and(|it| writes <= it + it / 8);
        let answer = importer.last_answer.lock().clone();
        let most = answer.filter(|it| has_slowed && it.end.elapsed() < self.whole / 4).map(|it| {
            let offer_time = offered_at.elapsed().max(it.end - it.start);
            RETRY_TIME_MAX.min(self.whole.saturating_sub(offer_time * 2 + RETRY_INTERVAL))
        });
        self.least().max(most.unwrap_or_default()).saturating_sub(waited)
    }
}

/// Adds to a count until it is dropped.
struct Counted<'a>(&'a AtomicUsize, usize);

impl<'a> Counted<'a> {
    fn new(count: &'a AtomicUsize, amount: usize) -> Self {
        count.fetch_add(amount, Relaxed);
        Self(count, amount)
    }
}

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Relaxed);
    }
}

impl Importer {
    /// Offers a write of so many `bytes`. `has_begun` is false while it waits here.
    pub async fn offer<T, Write: Future<Output = Result<T, Refusal>>>(
        &self,
        bytes: usize,
        deadline: Option<Instant>,
        has_begun: &AtomicBool,
        mut write: impl FnMut() -> Write,
    ) -> Result<T, Refusal> {
        let large = (bytes > SMALL_BYTES_MAX).then(|| Counted::new(&self.large_bytes, bytes));
        let is_bulk = || large.is_some() && self.large_bytes.load(Relaxed) >= LARGE_BYTES_MIN;
        let (mut was_bulk, began) = (is_bulk(), Instant::now());
        let whole = deadline.map_or(Duration::MAX, |at| at - began);
        let mut patience = Patience { began, whole, writes_before: None };
        let _counted = Counted::new(&self.writes, 1);
        loop {
            let (at_keeper, offered_at) = (Counted::new(&self.at_keeper, 1), Instant::now());
            match write().await {
                Err(Refusal::Busy) => drop(at_keeper),
                outcome => {
                    *self.last_answer.lock() = Some(offered_at..Instant::now());
                    // One takes its place, and another tries for more room.
                    self.answered.notify_one();
                    self.answered.notify_one();
                    return outcome;
                }
            }
            was_bulk |= is_bulk();
            let imports = was_bulk || self.at_keeper.load(Relaxed) >= WRITES_MIN;
            let left = patience.left(self, offered_at);
            if !imports || self.is_refusing(left.is_zero(), patience.least()) {
                return Err(Refusal::Busy);
            }
            has_begun.store(false, Relaxed);
            _ = Box::pin(timeout(RETRY_INTERVAL.min(left), self.answered.notified())).await;
            has_begun.store(true, Relaxed);
        }
    }

    fn is_refusing(&self, has_run_out: bool, patience: Duration) -> bool {
        let (mut in_vain, now) = (self.in_vain.lock(), Instant::now());
        let earlier = in_vain.filter(|&(_, at)| now - at < CALM_TIME).map(|(wait, _)| wait);
        let longest = earlier.max(has_run_out.then_some(patience));
        // A hasty call must not get the patient ones of its connection refused.
        let Some(longest) = longest.filter(|&it| patience <= it * 2) else { return false };
        *in_vain = Some((longest, now));
        true
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use tokio::sync::Semaphore;

    use super::*;

    async fn write(room: &Semaphore) -> Result<(), Refusal> {
        let _place = room.try_acquire().map_err(|_| Refusal::Busy)?;
        tokio::time::sleep(Duration::from_millis(300)).await;
        Ok(())
    }

    /// How many of `count` writes are refused, by a keeper that has `room` for so many.
    async fn refused(count: usize, bytes: usize, room: usize, deadline_seconds: u64) -> usize {
        let (importer, room) = (Importer::default(), Semaphore::new(room));
        let deadline = Some(Instant::now() + Duration::from_secs(deadline_seconds));
        let has_begun = AtomicBool::new(true);
        let offers =
            (0..count).map(|_| importer.offer(bytes, deadline, &has_begun, || write(&room)));
        join_all(offers).await.iter().filter(|it| it.is_err()).count()
    }

    #[tokio::test(start_paused = true)]
    async fn only_an_import_waits_and_only_while_its_deadline_allows() {
        assert_eq!(refused(100, 8 << 10, 50, 60).await, 50);
        assert_eq!(refused(2000, 8 << 10, 200, 60).await, 0);
        assert_eq!(refused(800, 8 << 10, 200, 5).await, 0);
        assert!(refused(4000, 8 << 10, 200, 5).await > 0);
        assert_eq!(refused(8, 1 << 20, 1, 60).await, 0);
        assert_eq!(refused(8, 1 << 20, 1, 5).await, 0);
        assert_eq!(refused(8, 1 << 20, 1, 1).await, 6);
    }

    /// K185. The last would be saved after 3 s of its 5.
    #[tokio::test(start_paused = true)]
    async fn an_import_that_fits_its_deadline_is_never_refused() {
        assert!(refused(2000, 8 << 10, 200, 5).await == 0, "an import was refused");
    }

    /// The keeper saves 667 writes a second, and is offered a thousand whatever it answers.
    #[tokio::test(start_paused = true)]
    async fn a_connection_that_does_not_slow_down_is_refused_after_half_its_deadline() {
        let (importer, room, has_begun) = (Importer::default(), Semaphore::new(200), true.into());
        let wait_for_refusal = async |millis| {
            tokio::time::sleep(Duration::from_millis(millis)).await;
            let began = Instant::now();
            let deadline = Some(began + Duration::from_secs(2));
            let result = importer.offer(8 << 10, deadline, &has_begun, || write(&room)).await;
            result.err().map(|_| began.elapsed())
        };
        let longest = join_all((0..3000).map(wait_for_refusal)).await.into_iter().flatten().max();
        assert!(longest.is_some_and(|it| it < Duration::from_millis(1100)), "{longest:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn once_a_write_has_waited_in_vain_the_next_are_refused_at_once() {
        let (importer, has_begun) = (Importer::default(), AtomicBool::new(true));
        let seconds_to_refusal = async |pause_seconds| {
            tokio::time::sleep(Duration::from_secs(pause_seconds)).await;
            let (began, write) = (Instant::now(), || async { Err::<(), _>(Refusal::Busy) });
            let deadline = Some(began + Duration::from_secs(5));
            importer.offer(LARGE_BYTES_MIN, deadline, &has_begun, write).await.unwrap_err();
            began.elapsed().as_secs()
        };
        for (pause_seconds, seconds) in [(0, 2), (2, 0), (2, 0), (3, 2)] {
            assert_eq!(seconds_to_refusal(pause_seconds).await, seconds);
        }
    }
}
