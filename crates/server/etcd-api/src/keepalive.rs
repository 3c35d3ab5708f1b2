//! [`Keepalive`] notices a client's connection that has stalled, or whose client has vanished.
//!
//! When a link is overloaded, the client's TCP loses the same packet again and again, and doubles
//! its pause each time. It can then stay silent for 15 s after the link has recovered, or go on at
//! a trickle, and every new call queues behind the old ones. The cure is a new connection, which
//! GOAWAY asks for. Open calls and watches go on, so a client that had merely paused loses nothing.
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
use tokio::time::{Instant, sleep, timeout};

const INTERVAL: Duration = Duration::from_millis(500);
/// A connection has stalled if a ping takes this long. That leaves TCP time to send a packet again
/// twice, and a client time to reconnect within 2 s. A client that is far away gets longer.
const STALL: Duration = Duration::from_millis(750);
/// How often a connection's loss is sampled while a ping is out: as often as that of a link.
const LOSS_INTERVAL: Duration = Duration::from_millis(250);
/// How often a stalled connection looks at our own link.
const TICK: Duration = Duration::from_millis(50);
/// Our link is to blame for a stall if it was slow for a second of it. Counted rather than timed,
/// so that a keeper which was itself frozen resets nobody.
const SLOW_TICKS_MIN: u32 = 20;
/// How long our link must be well again before GOAWAY, and before the reset.
const GOAWAY_TICKS: u32 = 2;
const RESET_TICKS: u32 = 5;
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

#[derive(Default)]
pub struct Keepalive {
    has_called: AtomicBool,
    stall: Notify,
    is_making_way: watch::Sender<bool>,
}

impl Keepalive {
    pub fn note_call(&self) {
        self.has_called.store(true, Relaxed);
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
        link_is_congested: impl Fn() -> bool,
        is_draining: impl Fn() -> bool,
        is_in_the_way: impl Fn() -> bool,
        mut sample_loss: impl FnMut(),
    ) -> anyhow::Result<()> {
        let (mut called_at, mut pinged_at) = (Instant::now(), Instant::now());
        loop {
            let is_wanted = timeout(INTERVAL, pings.until_wanted()).await.is_ok();
            if self.has_called.swap(false, Relaxed) {
                called_at = Instant::now();
            }
            let should_make_way = is_in_the_way() && !*self.is_making_way.borrow();
            let is_due = called_at.elapsed() < IDLE || pinged_at.elapsed() > VANISHED;
            if should_make_way || is_wanted || is_due {
                pinged_at = Instant::now();
                let usual = round_trip * 3 / 2;
                let check = self.check(&mut pings, usual, &link_is_congested, &is_draining);
                sampling(check, &mut sample_loss).await?;
                round_trip = round_trip.min(pinged_at.elapsed());
                if should_make_way && pinged_at.elapsed() < STALL.max(usual) {
                    self.is_making_way.send_replace(true);
                }
            }
        }
    }

    /// A ping that takes no more than `usual` would be no quicker on a new connection.
    async fn check(
        &self,
        pings: &mut impl Pings,
        usual: Duration,
        link_is_congested: impl Fn() -> bool,
        is_draining: impl Fn() -> bool,
    ) -> anyhow::Result<()> {
        {
            let is_wanted = pings.demand();
            let mut pong = pin!(timeout(VANISHED, pings.round_trip()).fuse());
            if let Ok(answer) = timeout(STALL.max(usual), &mut pong).await {
                return answer?;
            }
            let (mut slow_ticks, mut well_ticks) = (0, 0);
            while well_ticks < RESET_TICKS || slow_ticks < SLOW_TICKS_MIN && !pong.is_terminated() {
                // The events of a whole call wait for that ping. If it is slow too, we come back here.
                if pong.is_terminated() && is_wanted() {
                    return Ok(());
                }
                (slow_ticks, well_ticks) = if link_is_congested() {
                    (slow_ticks + 1, 0)
                } else {
                    (slow_ticks, well_ticks + 1)
                };
                if well_ticks == GOAWAY_TICKS {
                    self.stall.notify_one();
                }
                // The client is slow by itself, so our link is not to blame.
                if well_ticks >= RESET_TICKS && is_draining() {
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

async fn sampling<T>(check: impl Future<Output = T>, mut sample_loss: impl FnMut()) -> T {
    let mut check = pin!(check);
    loop {
        sample_loss();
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
    use super::*;

    const NEVER: u64 = 60_000;

    /// How long each ping takes, in milliseconds.
    impl Pings for std::slice::Iter<'_, u64> {
        async fn round_trip(&mut self) -> anyhow::Result<()> {
            sleep(Duration::from_millis(*self.next().expect("too many pings"))).await;
            Ok(())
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
        let (keepalive, began, mut pings) = (Keepalive::default(), Instant::now(), pings.iter());
        let now = || began.elapsed().as_millis() as u64;
        let end = keepalive.check(
            &mut pings,
            Duration::ZERO,
            || now() < link_recovers_at,
            || is_draining,
        );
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
        let (keepalive, began, mut samples) = (Keepalive::default(), Instant::now(), Vec::new());
        let sample = || samples.push(began.elapsed().as_millis());
        let watch = keepalive.watch(
            [10, NEVER].iter(),
            Duration::ZERO,
            || false,
            || true,
            || false,
            sample,
        );
        assert!(timeout(Duration::from_secs(2), watch).await.is_err());
        assert_eq!(samples, [500, 1010, 1260, 1510, 1760]);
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
        let check = keepalive.check(&mut pings, Duration::ZERO, || true, || false);
        timeout(Duration::from_millis(1100), check).await.unwrap().unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn clients_are_moved_only_once_our_link_has_recovered() {
        assert!(matches!(stall(5000, &[1000, 10]).await, (5000..=5100, None)));
        assert!(matches!(stall(5000, &[NEVER]).await, (5000..=5100, Some(5100..=5300))));
        assert!(matches!(stall(5000, &[1000, NEVER]).await, (5000..=5100, Some(5500..=5700))));
    }
}
