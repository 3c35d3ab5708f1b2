//! An [`Importer`] is a connection that sends as much as it may, and so slows down if it is kept waiting.
//!
//! Refusing its writes would shed no load, since more wait behind them. So those that the keeper has no
//! room for wait here, and are offered again as its others are answered. If one waits in vain, the
//! connection does not slow down enough, and its caller is better off told at once.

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
/// A write is offered again at least this often. That ends after this long, or half its deadline.
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const RETRY_TIME_MAX: Duration = Duration::from_secs(60);
/// A connection that did not slow down is believed again after this long without a refusal.
const CALM_TIME: Duration = Duration::from_millis(2500);

#[derive(Default)]
pub struct Importer {
    at_keeper: AtomicUsize,
    large_bytes: AtomicUsize,
    answered: Notify,
    /// The longest that a write has lately waited in vain, and the last refusal since.
    in_vain: Mutex<Option<(Duration, Instant)>>,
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
        let patience = deadline.map_or(RETRY_TIME_MAX, |at| RETRY_TIME_MAX.min((at - began) / 2));
        loop {
            let at_keeper = Counted::new(&self.at_keeper, 1);
            match write().await {
                Err(Refusal::Busy) => drop(at_keeper),
                outcome => {
                    // One takes its place, and another tries for more room.
                    self.answered.notify_one();
                    self.answered.notify_one();
                    return outcome;
                }
            }
            was_bulk |= is_bulk();
            let imports = was_bulk || self.at_keeper.load(Relaxed) >= WRITES_MIN;
            if !imports || self.is_refusing(began.elapsed(), patience) {
                return Err(Refusal::Busy);
            }
            has_begun.store(false, Relaxed);
            let pause = RETRY_INTERVAL.min(patience.saturating_sub(began.elapsed()));
            _ = Box::pin(timeout(pause, self.answered.notified())).await;
            has_begun.store(true, Relaxed);
        }
    }

    fn is_refusing(&self, waited: Duration, patience: Duration) -> bool {
        let (mut in_vain, now) = (self.in_vain.lock(), Instant::now());
        let earlier = in_vain.filter(|&(_, at)| now - at < CALM_TIME).map(|(wait, _)| wait);
        let longest = earlier.max((waited >= patience).then_some(waited));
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

    /// How many of `count` writes are refused, by a keeper that has `room` for so many.
    async fn refused(count: usize, bytes: usize, room: usize, deadline_seconds: u64) -> usize {
        let (importer, room) = (Importer::default(), Semaphore::new(room));
        let deadline = Some(Instant::now() + Duration::from_secs(deadline_seconds));
        let write = || async {
            let _place = room.try_acquire().map_err(|_| Refusal::Busy)?;
            tokio::time::sleep(Duration::from_millis(300)).await;
            Ok(())
        };
        let has_begun = AtomicBool::new(true);
        let offers = (0..count).map(|_| importer.offer(bytes, deadline, &has_begun, write));
        join_all(offers).await.iter().filter(|it| it.is_err()).count()
    }

    #[tokio::test(start_paused = true)]
    async fn only_an_import_waits_and_only_for_half_its_deadline() {
        assert_eq!(refused(100, 8 << 10, 50, 60).await, 50);
        assert_eq!(refused(2000, 8 << 10, 200, 60).await, 0);
        assert_eq!(refused(800, 8 << 10, 200, 5).await, 0);
        assert!(refused(2000, 8 << 10, 200, 5).await > 0);
        assert_eq!(refused(8, 1 << 20, 1, 60).await, 0);
        assert_eq!(refused(8, 1 << 20, 1, 5).await, 0);
        assert_eq!(refused(8, 1 << 20, 1, 1).await, 6);
    }

    /// K185. The last would be saved after 3 s of its 5.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "an import was refused")]
    async fn an_import_that_fits_its_deadline_is_never_refused() {
        assert!(refused(2000, 8 << 10, 200, 5).await == 0, "an import was refused");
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
