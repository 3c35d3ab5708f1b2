//! [`Keepalive`] notices a client's connection that has stalled, or whose client has vanished.
//!
//! When a link is overloaded, the client's TCP loses the same packet again and again, and doubles
//! its pause each time. It can then stay silent for 15 s after the link has recovered, or go on at
//! a trickle, and every new call queues behind the old ones. The cure is a new connection, which
//! GOAWAY asks for. Open calls and watches go on, so a client that had merely paused loses nothing.
//!
//! A connection with calls is pinged twice a second. Once it is quiet the pauses grow, unless our
//! own link is congested. The time that it waits for our own thread never counts against it,
//! nor does the time in which a flood of its requests keeps arriving.
//!
//! A watch keeps the old connection open for ever, though. So once its room is wanted, its watches
//! are sent away too. That waits for a prompt ping, or a client whose link is busy with events would
//! have to reconnect after each page.
//!
//! While the overloaded link is our own, that must wait. A new connection would lose its SYNs and
//! back off in the same way, where we cannot reach it. And a client that has long been unable to
//! write stops reading, so it never sees GOAWAY. Once our link has recovered, it gets a reset.
//! One that is taking its responses gets none, however slowly they go: our ping waits behind them.
//! If our own TCP holds them back for a loss that is over, a [`net::LossMonitor`] has it forget that.

use std::fmt;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, ensure};
use futures_util::FutureExt;
use futures_util::future::FusedFuture;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};

pub const INTERVAL: Duration = Duration::from_millis(500);
/// A connection has stalled if a ping takes this long. That leaves TCP time to send a packet again
/// twice, and a client time to reconnect within 2 s. A client that is far away gets longer.
const STALL: Duration = Duration::from_millis(750);
/// How often a connection's loss is sampled while a ping is out: as often as that of a link.
const LOSS_INTERVAL: Duration = Duration::from_millis(250);
/// How often a connection whose ping is out looks at our own thread and link.
const TICK: Duration = Duration::from_millis(50);
/// Our link is to blame for a stall if it was slow for a second of it. Counted rather than timed,
/// so that a keeper which was itself frozen resets nobody.
const SLOW_TICKS_MIN: u32 = 20;
/// How long our link must be well again before GOAWAY, and before the reset.
const GOAWAY_TICKS: u32 = 2;
const RESET_TICKS: u32 = 5;
/// A quiet connection rests for so many times as long as it has been quiet. After its last call it
/// is thus pinged at about 0.5, 1, 2.5, 8.5 and 32 s.
const BACKOFF: u32 = 3;
/// With no call for this long, nobody is likely to be waiting, and pings become rare.
const IDLE: Duration = Duration::from_secs(30);
/// How rare. A client that leaves one unanswered this long has vanished.
pub const VANISHED: Duration = Duration::from_secs(120);

/// The error that calls for a reset.
#[derive(Debug)]
pub struct Stalled;

impl fmt::Display for Stalled {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("still stalled after our link has recovered")
    }
}

/// What a connection can tell about itself and its keeper.
pub trait Signs {
    fn link_is_congested(&self) -> bool;

    /// Whether responses wait in the socket, and the client is taking them.
    fn is_draining(&self) -> bool;

    /// Whether it has something to read or write, and only waits for our thread.
    fn is_behind(&self) -> bool;

    /// Whether the client's requests have lately arrived at more than a trickle.
    fn has_sent_much_within(&self, time: Duration) -> bool;

    /// `None` until it has been sent GOAWAY. Then whether its room is wanted.
    fn is_in_the_way(&self) -> Option<bool>;

    fn sample_loss(&self);
}

#[derive(Default)]
pub struct Keepalive {
    has_called: AtomicBool,
    roused: Notify,
    stall: Notify,
    is_making_way: watch::Sender<bool>,
}

impl Keepalive {
    pub fn note_call(&self) {
        if !self.has_called.load(Relaxed) {
            self.has_called.store(true, Relaxed);
            self.rouse();
        }
    }

    /// Has a quiet connection look again at whether a ping is due.
    pub fn rouse(&self) {
        self.roused.notify_waiters();
    }

    pub async fn until_stalled(&self) {
        self.stall.notified().await;
    }

    /// Returns once watches should move to the client's next connection.
    pub async fn until_making_way(&self) {
        _ = self.is_making_way.subscribe().wait_for(|&is| is).await;
    }

    /// Returns an error once the client has vanished, or is [`Stalled`]. `round_trip` is a first
    /// measure of how far away it is, which may be too long.
    pub async fn watch(
        &self,
        mut pings: impl Pings,
        mut round_trip: Duration,
        signs: &impl Signs,
    ) -> anyhow::Result<()> {
        let (mut called_at, mut due_at) = (Instant::now(), Instant::now());
        // A new connection counts as a call.
        self.note_call();
        loop {
            let may_rest = signs.is_in_the_way().is_none() && !self.has_called.load(Relaxed);
            let is_wanted = tokio::select! {
                biased;
                () = pings.until_wanted() => true,
                () = self.pause(may_rest.then_some(due_at)) => false,
            };
            let now = Instant::now();
            if self.has_called.swap(false, Relaxed) {
                (called_at, due_at) = (now, now);
            }
            let should_make_way =
                signs.is_in_the_way() == Some(true) && !*self.is_making_way.borrow();
            let is_due = due_at <= now || now - called_at < IDLE && signs.link_is_congested();
            if should_make_way || is_wanted || is_due {
                let (pinged_at, usual) = (now, round_trip * 3 / 2);
                sampling(self.check(&mut pings, usual, signs), signs).await?;
                round_trip = round_trip.min(pinged_at.elapsed());
                if should_make_way && pinged_at.elapsed() < STALL.max(usual) {
                    self.is_making_way.send_replace(true);
                }
                let quiet = pinged_at - called_at;
                due_at = pinged_at + if quiet < IDLE { quiet * BACKOFF } else { VANISHED };
            }
        }
    }

    /// Takes an interval. With `rest_until`, that begins only when the connection is roused.
    async fn pause(&self, rest_until: Option<Instant>) {
        if let Some(end) = rest_until.filter(|&end| end > Instant::now() + INTERVAL) {
            tokio::select! {
                biased;
                () = self.roused.notified() => {}
                () = sleep_until(end) => return,
            }
        }
        sleep(INTERVAL).await;
    }

    /// A ping that takes no more than `usual` would be no quicker on a new connection.
    async fn check(
        &self,
        pings: &mut impl Pings,
        usual: Duration,
        signs: &impl Signs,
    ) -> anyhow::Result<()> {
        {
            let is_wanted = pings.demand();
            let mut pong = pin!(timeout(VANISHED, pings.round_trip()).fuse());
            let mut patience = STALL.max(usual);
            while !patience.is_zero() {
                if let Ok(answer) = timeout(TICK, &mut pong).await {
                    return answer?;
                }
                // The answer waits behind requests that are getting through.
                let is_busy = signs.has_sent_much_within(STALL) && !signs.link_is_congested();
                if !signs.is_behind() && !is_busy {
                    patience = patience.saturating_sub(TICK);
                }
            }
            let (mut slow_ticks, mut well_ticks) = (0, 0);
            while well_ticks < RESET_TICKS || slow_ticks < SLOW_TICKS_MIN && !pong.is_terminated() {
                // The events of a whole call wait for that ping. If it is slow too, we come back here.
                if pong.is_terminated() && is_wanted() {
                    return Ok(());
                }
                (slow_ticks, well_ticks) = if signs.link_is_congested() {
                    (slow_ticks + 1, 0)
                } else {
                    (slow_ticks, well_ticks + 1)
                };
                if well_ticks == GOAWAY_TICKS {
                    self.stall.notify_one();
                }
                // The client is slow by itself, so our link is not to blame.
                if well_ticks >= RESET_TICKS && signs.is_draining() {
                    slow_ticks = 0;
                }
                tokio::select! {
                    answer = &mut pong => answer.context("no pong")??,
                    () = sleep(TICK) => {}
                }
            }
            ensure!(pong.is_terminated(), Stalled);
            if slow_ticks < SLOW_TICKS_MIN {
                return Ok(());
            }
        }
        // That answer may be many seconds old, and the connection stalled again since.
        timeout((STALL / 2).max(usual), pings.round_trip()).await.context(Stalled)?
    }
}

async fn sampling<T>(check: impl Future<Output = T>, signs: &impl Signs) -> T {
    let mut check = pin!(check);
    loop {
        signs.sample_loss();
        if let Ok(result) = timeout(LOSS_INTERVAL, &mut check).await {
            return result;
        }
    }
}

pub trait Pings {
    async fn round_trip(&mut self) -> anyhow::Result<()>;

    /// Returns once a call waits for the next ping.
    async fn until_wanted(&self) {
        std::future::pending().await
    }

    /// Tells whether one waits, also while a ping is out.
    fn demand(&self) -> impl Fn() -> bool + Send + use<Self> {
        || false
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::ops::Range;

    use super::*;

    const NEVER: u64 = 60_000;

    /// How long each ping takes, in milliseconds.
    impl Pings for std::slice::Iter<'_, u64> {
        async fn round_trip(&mut self) -> anyhow::Result<()> {
            sleep(Duration::from_millis(*self.next().expect("too many pings"))).await;
            Ok(())
        }
    }

    /// Times are in milliseconds from its making.
    struct Fake {
        began: Instant,
        congested: Range<u64>,
        behind_until: u64,
        sending_until: u64,
        is_draining: bool,
        samples: RefCell<Vec<u64>>,
    }

    impl Fake {
        fn new(congested: Range<u64>, is_draining: bool) -> Self {
            let (began, samples) = (Instant::now(), RefCell::default());
            Self { began, congested, behind_until: 0, sending_until: 0, is_draining, samples }
        }

        fn now(&self) -> u64 {
            self.began.elapsed().as_millis() as u64
        }
    }

    impl Signs for Fake {
        fn link_is_congested(&self) -> bool {
            self.congested.contains(&self.now())
        }

        fn is_draining(&self) -> bool {
            self.is_draining
        }

        fn is_behind(&self) -> bool {
            self.now() < self.behind_until
        }

        fn has_sent_much_within(&self, _: Duration) -> bool {
            self.now() < self.sending_until
        }

        fn is_in_the_way(&self) -> Option<bool> {
            None
        }

        fn sample_loss(&self) {
            self.samples.borrow_mut().push(self.now());
        }
    }

    /// When GOAWAY and the reset come, in milliseconds from the first ping.
    async fn stall(link_recovers_at: u64, pings: &[u64]) -> (u64, Option<u64>) {
        stall_while(false, link_recovers_at, pings).await
    }

    async fn stall_while(
        is_draining: bool,
        link_recovers_at: u64,
        pings: &[u64],
    ) -> (u64, Option<u64>) {
        let (keepalive, mut pings) = (Keepalive::default(), pings.iter());
        let signs = Fake::new(0..link_recovers_at, is_draining);
        let now = || signs.now();
        let end = keepalive.check(&mut pings, Duration::ZERO, &signs);
        let reset = end.map(|end| end.err().filter(|error| error.is::<Stalled>()).map(|_| now()));
        tokio::join!(keepalive.until_stalled().map(|()| now()), reset)
    }

    #[tokio::test(start_paused = true)]
    async fn a_client_that_has_only_paused_is_never_reset() {
        assert!(matches!(stall(0, &[NEVER]).await, (750..=850, None)));
        assert!(matches!(stall(1250, &[NEVER]).await, (1250..=1350, None)));
    }

    #[tokio::test(start_paused = true)]
    async fn a_client_that_is_taking_its_responses_is_never_reset() {
        assert!(matches!(stall_while(true, 5000, &[NEVER]).await, (_, None)));
        assert!(matches!(stall_while(true, 5000, &[1000, NEVER]).await, (_, None)));
    }

    /// Its responses trickle out at the rate of a loss that is over, so nothing else would help it.
    #[tokio::test(start_paused = true)]
    async fn loss_is_sampled_while_a_ping_waits_behind_responses() {
        let (keepalive, signs) = (Keepalive::default(), Fake::new(0..0, true));
        let watch = keepalive.watch([10, NEVER].iter(), Duration::ZERO, &signs);
        assert!(timeout(Duration::from_secs(2), watch).await.is_err());
        assert_eq!(signs.samples.take(), [500, 1010, 1260, 1510, 1760]);
    }

    /// When a connection is pinged in its first 200 s, if it is roused at those times.
    async fn pings(congested: Range<u64>, rouse: fn(&Keepalive), times: &[u64]) -> Vec<u64> {
        let (keepalive, signs) = (Keepalive::default(), Fake::new(congested, false));
        let watch = keepalive.watch([0; 99].iter(), Duration::ZERO, &signs);
        let rousing = async {
            for &time in times {
                sleep_until(signs.began + Duration::from_millis(time)).await;
                rouse(&keepalive);
            }
        };
        tokio::join!(timeout(Duration::from_secs(200), watch), rousing).0.unwrap_err();
        signs.samples.take()
    }

    #[tokio::test(start_paused = true)]
    async fn pings_grow_rare_while_a_connection_is_quiet_and_a_call_brings_them_back() {
        let quiet = pings(0..0, Keepalive::note_call, &[100]).await;
        assert_eq!(quiet, [500, 1000, 2500, 8500, 32_500, 152_500]);
        let again = pings(0..0, Keepalive::note_call, &[100, 10_000, 10_600, 11_100]).await;
        assert_eq!(again[3..9], [8500, 10_500, 11_000, 11_500, 12_000, 13_500]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_quiet_connection_is_pinged_while_our_link_is_congested() {
        let pings = pings(10_000..11_200, Keepalive::rouse, &[10_000, 10_501, 11_002]).await;
        assert_eq!(pings[3..], [8500, 10_500, 11_001, 42_504, 162_504]);
    }

    #[tokio::test(start_paused = true)]
    async fn neither_the_wait_for_our_own_thread_nor_that_behind_requests_counts_as_a_stall() {
        let stalls_at = async |ping, (behind_until, sending_until)| {
            let signs = Fake { behind_until, sending_until, ..Fake::new(0..0, false) };
            let (keepalive, ping) = (Keepalive::default(), [ping]);
            let mut pings = ping.iter();
            tokio::select! {
                ended = keepalive.check(&mut pings, Duration::ZERO, &signs) => ended.map(|()| None),
                () = keepalive.until_stalled() => Ok(Some(signs.now())),
            }
        };
        for excuse in [(5000, 0), (0, 5000)] {
            assert_eq!(stalls_at(5500, excuse).await.unwrap(), None);
            assert!(matches!(stalls_at(NEVER, excuse).await, Ok(Some(5700..=5850))));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_that_wants_a_ping_does_not_wait_for_our_link_to_recover() {
        struct Wanted;
        impl Pings for Wanted {
            async fn round_trip(&mut self) -> anyhow::Result<()> {
                sleep(Duration::from_secs(1)).await;
                Ok(())
            }

            fn demand(&self) -> impl Fn() -> bool + Send + use<> {
                || true
            }
        }
        let (keepalive, mut pings) = (Keepalive::default(), Wanted);
        let signs = Fake::new(0..NEVER, false);
        let check = keepalive.check(&mut pings, Duration::ZERO, &signs);
        timeout(Duration::from_millis(1100), check).await.unwrap().unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn clients_are_moved_only_once_our_link_has_recovered() {
        assert!(matches!(stall(5000, &[1000, 10]).await, (5000..=5100, None)));
        assert!(matches!(stall(5000, &[NEVER]).await, (5000..=5100, Some(5100..=5300))));
        assert!(matches!(stall(5000, &[1000, NEVER]).await, (5000..=5100, Some(5500..=5700))));
    }
}
