//! An acceptor's [`Allowance`] is the processor time that reading from it may take.
//!
//! Links share their threads, and an acceptor chooses what its bytes cost: in TLS records, in
//! renewals and in decoding. So all links to one acceptor are charged for the time that they really
//! take, and are not read while it is in debt. What it is asked for is paid for in advance.

use std::cell::Cell;
use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::os::fd::{AsFd, BorrowedFd};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// What a frame that we send pays for. An ordinary reply takes about a fifth of it.
pub const REPLY_TIME: Duration = Duration::from_micros(100);
/// For a page of 4 MiB of shares or fragments, which takes about a quarter of it.
pub const PAGE_TIME: Duration = Duration::from_millis(20);
/// An honest handshake takes about one millisecond, and a few with a company's authorities.
const HANDSHAKE_TIME: Duration = Duration::from_millis(10);
/// A call that nobody answers takes less, so a machine that is down is called as often as ever.
const UNANSWERED_TIME: Duration = Duration::from_micros(500);
/// Charged for each message, for what its receiver then does with it on another thread.
pub const DELIVERY_TIME: Duration = Duration::from_micros(10);

/// Unasked, an acceptor gets this part of one thread.
const SHARE: f64 = 0.02;
/// The most that it can save up: enough for the largest frame.
const SAVINGS_MAX: Duration = Duration::from_millis(250);
/// So that a thousand links that wait for one debt do not wake every millisecond.
pub const PAUSE_MIN: Duration = Duration::from_millis(10);
/// After this long, a link lets the others on its thread run.
pub const TURN: Duration = Duration::from_micros(250);

/// Twice a page. Only a single slot or value that is larger makes a larger frame.
const LARGE_FRAME_BYTES: usize = 8 << 20;
/// How many of those may be on their way in from one acceptor, in all shards together.
const LARGE_FRAMES_MAX: usize = 2;

thread_local! {
    /// Set while metered work is polled.
    static TURN_ENDS: Cell<Option<Instant>> = const { Cell::new(None) };
}

pub struct Allowance {
    account: Mutex<Account>,
    /// For handshakes. It is apart, so that one shard's refusals do not pause another's link.
    calls: Mutex<Account>,
    large_frames: Arc<Semaphore>,
}

/// To be held while a frame is read.
pub struct FrameRoom {
    _permit: Option<OwnedSemaphorePermit>,
}

struct Account {
    /// Negative for a debt.
    seconds: f64,
    as_of: Instant,
}

/// A socket that stops giving bytes when a metered turn is over. It lies below TLS, which would
/// otherwise go on for as long as records come that hold no data.
pub struct TakingTurns<S>(pub S);

impl Default for Allowance {
    fn default() -> Self {
        let full =
            || Mutex::new(Account { seconds: SAVINGS_MAX.as_secs_f64(), as_of: Instant::now() });
        Self {
            account: full(),
            calls: full(),
            large_frames: Semaphore::new(LARGE_FRAMES_MAX).into(),
        }
    }
}

impl Allowance {
    pub fn credit(&self, time: Duration) {
        self.account.lock().seconds += time.as_secs_f64();
    }

    pub fn charge(&self, time: Duration) {
        self.account.lock().seconds -= time.as_secs_f64();
    }

    /// Runs `work` and charges for it, or else returns how long the debt makes it wait.
    pub fn spend<T>(&self, now: Instant, work: impl FnOnce() -> T) -> Result<T, Duration> {
        self.account.lock().pause(now).map_or(Ok(()), Err)?;
        let (output, taken) = timed(work);
        self.charge(taken);
        Ok(output)
    }

    /// Runs `work` in short turns, and charges for all of it but the first `free`.
    async fn meter<T>(&self, mut free: Duration, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        loop {
            let turns = poll_fn(|cx| {
                let now = Instant::now();
                if let Some(pause) = self.account.lock().pause(now).filter(|_| free.is_zero()) {
                    return Poll::Ready(Err(pause));
                }
                let (polled, taken) = timed(|| read_until(now + TURN, || work.as_mut().poll(cx)));
                self.charge(taken.saturating_sub(free));
                free = free.saturating_sub(taken);
                polled.map(Ok)
            });
            match turns.await {
                Ok(output) => return output,
                Err(pause) => tokio::time::sleep(pause).await,
            }
        }
    }

    /// Like [`Self::meter`], for a handshake. The part that is free there counts towards
    /// [`Self::are_calls_costly`], since an acceptor can make us call again and again.
    pub async fn meter_call<T>(&self, call: impl Future<Output = T>) -> T {
        let (mut call, mut free) = (pin!(self.meter(HANDSHAKE_TIME, call)), UNANSWERED_TIME);
        poll_fn(|cx| {
            let (polled, taken) = timed(|| call.as_mut().poll(cx));
            let mut calls = self.calls.lock();
            let left = calls.seconds - taken.saturating_sub(free).as_secs_f64();
            // Calls go on during a debt, so it must not grow without end.
            calls.seconds = left.max(-SAVINGS_MAX.as_secs_f64());
            free = free.saturating_sub(taken);
            polled
        })
        .await
    }

    /// Whether calls to this acceptor have lately taken more than their share of a thread.
    pub fn are_calls_costly(&self) -> bool {
        self.calls.lock().pause(Instant::now()).is_some()
    }

    /// `None` if a frame of that length must wait.
    pub fn room_for(&self, length: usize) -> Option<FrameRoom> {
        let permit =
            (length > LARGE_FRAME_BYTES).then(|| self.large_frames.clone().try_acquire_owned());
        Some(FrameRoom { _permit: permit.transpose().ok()? })
    }
}

impl Account {
    /// How long until the debt is paid, if there is one.
    fn pause(&mut self, now: Instant) -> Option<Duration> {
        let earned = SHARE * now.saturating_duration_since(self.as_of).as_secs_f64();
        self.seconds = (self.seconds + earned).min(SAVINGS_MAX.as_secs_f64());
        self.as_of = self.as_of.max(now);
        // Requests may pay it off sooner, so it is looked at again before long.
        let pause = || Duration::from_secs_f64(-self.seconds / SHARE);
        (self.seconds < 0.0).then(|| pause().clamp(PAUSE_MIN, 4 * PAUSE_MIN))
    }
}

/// By the thread's clock, so that an honest acceptor does not pay for a busy machine.
fn timed<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let began = thread_time();
    (work(), thread_time().saturating_sub(began))
}

fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it is not negative")
}

/// From `end` on, links' and clients' sockets give `poll` no more bytes, and wake its task later.
pub fn read_until<T>(end: Instant, poll: impl FnOnce() -> T) -> T {
    TURN_ENDS.set(Some(end));
    let polled = poll();
    TURN_ENDS.set(None);
    polled
}

pub fn is_turn_over() -> bool {
    TURN_ENDS.get().is_some_and(|end| Instant::now() > end)
}

impl<S: AsFd> AsFd for TakingTurns<S> {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for TakingTurns<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        // Unlike waking at once, this lets the runtime look at the other sockets first.
        if is_turn_over() && pin!(tokio::task::yield_now()).poll(cx).is_pending() {
            return Poll::Pending;
        }
        Pin::new(&mut self.0).poll_read(cx, buf)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for TakingTurns<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.0.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tokio::io::AsyncReadExt;

    use super::*;

    #[test]
    fn a_debt_is_paid_off_by_time_or_by_requests_and_savings_are_bounded() {
        let allowance = Allowance::default();
        let began = allowance.account.lock().as_of;
        let waits_at = |millis| {
            allowance.account.lock().pause(began + Duration::from_millis(millis)).is_some()
        };
        assert!(!waits_at(60_000));
        allowance.charge(SAVINGS_MAX + Duration::from_millis(20));
        assert_eq!([60_000, 60_900, 61_100].map(waits_at), [true, true, false]);
        allowance.charge(PAGE_TIME);
        assert!(waits_at(61_100));
        allowance.credit(PAGE_TIME);
        assert!(!waits_at(61_100));
    }

    /// As TLS does with records that hold no data. Without turns, the first poll would never end.
    #[tokio::test]
    async fn work_that_reads_without_end_yields_and_is_stopped_by_its_debt() {
        let (allowance, reads) = (Allowance::default(), Cell::new(0u64));
        let mut endless = pin!(allowance.meter(Duration::ZERO, async {
            let mut socket = TakingTurns(tokio::io::repeat(0));
            while tokio::task::coop::unconstrained(socket.read_u8()).await.is_ok() {
                reads.set(reads.get() + 1);
            }
        }));
        assert!(endless.as_mut().now_or_never().is_none());
        allowance.charge(Duration::from_secs(60));
        assert!(allowance.account.lock().seconds < SAVINGS_MAX.as_secs_f64() - 60.0);
        let before = reads.get();
        assert!(tokio::time::timeout(5 * PAUSE_MIN, endless).await.is_err());
        assert_eq!(reads.get(), before);
    }

    #[tokio::test]
    async fn a_call_counts_although_it_is_free_and_pauses_no_link() {
        let allowance = Allowance::default();
        // Without savings, and earning nothing while the test runs.
        let as_of = Instant::now() + Duration::from_secs(3600);
        *allowance.calls.lock() = Account { seconds: 0.0, as_of };
        assert!(!allowance.are_calls_costly());
        let call = async {
            let began = thread_time();
            while thread_time() - began < HANDSHAKE_TIME / 2 {}
        };
        allowance.meter_call(call).await;
        assert!(allowance.are_calls_costly());
        assert!(allowance.account.lock().pause(Instant::now()).is_none());
    }

    #[test]
    fn only_large_frames_wait_for_room() {
        let allowance = Allowance::default();
        let room = |length| allowance.room_for(length);
        let _held = [room(100 << 20), room(100 << 20)];
        assert!(room(100 << 20).is_none() && room(4 << 20).is_some());
    }
}
