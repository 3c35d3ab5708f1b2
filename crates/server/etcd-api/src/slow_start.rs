//! [`SlowStart`] lets in a connection's large writes no faster than they are being answered.
//!
//! Further on, a write that waits for a quarter of `request_timeout` is refused. An import would put
//! more than that there at once, before any delay could show. So it gets room for what was lately
//! answered and a little more, which doubles with each round trip. The rest waits here.
//! In an outage nothing is answered, so after any other failure all are let in, until one succeeds.
//!
//! If the log slows down for a moment, even that much may be refused. It was let in here, and refusing
//! it sheds no load while more waits behind it. So for a short while it is sent again, and the rest
//! go in single file. But only if its caller has time to spare: one with a short deadline is better off told.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, Sleep, sleep};
use tonic::Status;

use crate::errors;
use crate::quota::SMALL_BYTES_MAX;

const BYTES_AT_FIRST: usize = 2 << 20;
/// For about this long an answer makes room, and so this long a queue can grow.
const MEMORY: Duration = Duration::from_millis(300);

/// Refused writes are sent again at this interval, for so long after the first refusal.
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const RETRY_TIME: Duration = Duration::from_millis(2500);
/// What must be left of a call's deadline: enough for it, and for those that it holds up.
const TIME_TO_SPARE: Duration = Duration::from_secs(12);
/// For so long after one of those refusals, the log may refuse any burst.
const SINGLE_FILE_TIME: Duration = Duration::from_millis(2500);
/// An overload is over once so much is answered without a refusal, or after so long. A link that
/// is too slow for [`BYTES_AT_FIRST`] does not carry that much in single file.
const BYTES_TO_RECOVER: usize = 8 << 20;
const OVERLOAD_GAP: Duration = Duration::from_secs(30);
/// For so long after a write was held back, its connection counts as an import.
const IMPORT_GAP: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct SlowStart {
    /// Held by the first of those that wait.
    turn: tokio::sync::Mutex<()>,
    one_has_left: Notify,
    load: Mutex<Load>,
}

#[derive(Default)]
struct Load {
    bytes: usize,
    /// It fades with time.
    answered_bytes: f64,
    faded_at: Option<Instant>,
    is_failing: bool,
    held_back_at: Option<Instant>,
    overload: Option<Overload>,
    retried_at: Option<Instant>,
}

struct Overload {
    began_at: Instant,
    refused_at: Instant,
    answered_bytes: usize,
}

struct Inside<'a>(&'a SlowStart, usize);

impl SlowStart {
    /// Runs `write`, whose request is `bytes` long, once there is room.
    pub async fn pass<T>(
        &self,
        bytes: usize,
        write: impl Future<Output = Result<T, Status>>,
    ) -> Result<T, Status> {
        if bytes <= SMALL_BYTES_MAX {
            return write.await;
        }
        let _inside = Box::pin(self.enter(bytes)).await;
        let outcome = write.await;
        let mut load = self.load.lock();
        match &outcome {
            Ok(_) => load.note_answer(bytes),
            Err(error) => load.is_failing |= !errors::is_busy(error),
        }
        outcome
    }

    /// The log has refused a write that is inside, as too much. Returns the wait before sending it again, if it should be.
    pub fn retry(&self, bytes: usize, deadline: Option<Instant>) -> Option<Sleep> {
        let mut load = (bytes > SMALL_BYTES_MAX).then(|| self.load.lock())?;
        let now = Instant::now();
        let is_retried = load.note_refusal() && deadline.is_none_or(|at| at > now + TIME_TO_SPARE);
        load.retried_at = is_retried.then_some(now);
        is_retried.then(|| sleep(RETRY_INTERVAL))
    }

    async fn enter(&self, bytes: usize) -> Inside<'_> {
        let _turn = self.turn.lock().await;
        while !self.load.lock().admit(bytes) {
            self.one_has_left.notified().await;
        }
        Inside(self, bytes)
    }
}

impl Load {
    fn admit(&mut self, bytes: usize) -> bool {
        let is_single_file = self.retried_at.is_some_and(|at| at.elapsed() < SINGLE_FILE_TIME);
        let room = if is_single_file { 1 } else { BYTES_AT_FIRST + *self.fade() as usize };
        let has_room = self.bytes < room || self.is_failing;
        match has_room {
            true => self.bytes += bytes,
            false => self.held_back_at = Some(Instant::now()),
        }
        has_room
    }

    fn note_answer(&mut self, bytes: usize) {
        *self.fade() += bytes as f64;
        self.is_failing = false;
        self.overload.iter_mut().for_each(|it| it.answered_bytes += bytes);
        self.overload.take_if(|it| it.answered_bytes >= BYTES_TO_RECOVER);
    }

    /// Returns whether this is an import, at the start of an overload.
    fn note_refusal(&mut self) -> bool {
        let now = Instant::now();
        let lasting = self.overload.take().filter(|it| now - it.refused_at <= OVERLOAD_GAP);
        let is_import = self.held_back_at.is_some_and(|at| now - at <= IMPORT_GAP);
        let began_at = lasting.map(|it| it.began_at).or(is_import.then_some(now));
        self.overload =
            began_at.map(|began_at| Overload { began_at, refused_at: now, answered_bytes: 0 });
        began_at.is_some_and(|at| now - at < RETRY_TIME)
    }

    fn fade(&mut self) -> &mut f64 {
        let now = Instant::now();
        let elapsed = now - self.faded_at.replace(now).unwrap_or(now);
        self.answered_bytes *= (-elapsed.div_duration_f64(MEMORY)).exp();
        &mut self.answered_bytes
    }
}

impl Drop for Inside<'_> {
    fn drop(&mut self) {
        self.0.load.lock().bytes -= self.1;
        self.0.one_has_left.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures_util::future::join_all;
    use tokio::time::sleep_until;

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Begins 100 writes of 1 MiB at once, on a link that takes `each` for one and is 25 ms long.
    /// Returns the longest that one was inside, and the time for all.
    async fn import(slow_start: &SlowStart, each: Duration) -> (Duration, Duration) {
        let began = Instant::now();
        let busy_until = Cell::new(began);
        let write = async || {
            let entered = Instant::now();
            busy_until.set(busy_until.get().max(entered) + each);
            sleep_until(busy_until.get() + 25 * MS).await;
            Ok(entered.elapsed())
        };
        let times = join_all((0..100).map(|_| slow_start.pass(1 << 20, write()))).await;
        (times.into_iter().flatten().max().unwrap(), began.elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn an_import_soon_fills_a_fast_link_and_builds_no_long_queue_on_a_slow_one() {
        let slow_start = SlowStart::default();
        let (_, took) = import(&slow_start, 2 * MS).await;
        assert!(took < 350 * MS, "{took:?}");
        tokio::time::sleep(2000 * MS).await;
        let (longest, took) = import(&slow_start, 150 * MS).await;
        assert!(longest < 800 * MS && took < 15_100 * MS, "{longest:?}, {took:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_patient_import_is_sent_again_and_only_at_the_start_of_an_overload() {
        let slow_start = SlowStart::default();
        let is_sent_again = || slow_start.retry(1 << 20, None).is_some();
        assert!(!is_sent_again());
        for _ in 0..2 {
            import(&slow_start, 2 * MS).await;
            assert!(slow_start.retry(8 << 10, None).is_none());
            assert!(slow_start.retry(1 << 20, Some(Instant::now() + 10_000 * MS)).is_none());
            for second in 0..20 {
                assert_eq!(is_sent_again(), second < 3, "at {second} s");
                sleep(1000 * MS).await;
            }
        }
        sleep(OVERLOAD_GAP).await;
        assert!(!is_sent_again());
    }
}
