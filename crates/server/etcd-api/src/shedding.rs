//! A slow keeper moves its clients to the others, if they know any. See `docs/leadership.md`.
//!
//! etcd's Go client takes its connections in turn, and leaves one out only while that is not ready.
//! So [`Shedding`] sends GOAWAY, and withholds the HTTP/2 settings from the connection that follows.
//!
//! That would shut out a client that knows only this keeper, so each connection is asked first. A few
//! of its calls are refused with the one error after which that client always sends a call again.
//! If they come back, they are served, and the connection stays.

use std::collections::{BTreeSet, HashMap};
use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, future};
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, sleep, timeout};
use tonic::Status;

use crate::errors;
use crate::rights::Caller;

/// A client of three keepers sends a third of its calls back here, so five of six do in 2% of rounds.
const CALLS_A_ROUND: usize = 6;
/// One may have been cancelled.
const CALLS_GONE_MIN: usize = 2;
/// Go's client waits 25 ms before it sends a call again.
const RETRY_TIME: Duration = Duration::from_millis(150);
/// From GOAWAY to the end of the next handshake, which takes a keeper that stalls several turns.
const RECONNECT_TIME: Duration = Duration::from_secs(3);
/// gRPC gives a connection up after 20 s, and its next could not be told from a new client's.
const HOLD_TIME: Duration = Duration::from_secs(15);
/// The key is among them. Calls that only seem to be the same make a connection stay.
const DIGEST_BYTES_MAX: usize = 1024;

#[derive(Default)]
pub struct Shedding {
    is_on: AtomicBool,
    switch: watch::Sender<bool>,
    hasher: RandomState,
    /// The calls that were refused and have not come back, by digest.
    refused: Mutex<HashMap<u64, (Instant, HasReturned)>>,
    /// When each connection was sent GOAWAY whose successor has yet to come.
    sent_away: Mutex<HashMap<Origin, Vec<Instant>>>,
}

/// Finds out whether one connection's client knows other keepers.
#[derive(Default)]
pub struct Inquiry {
    /// Each wants a call refused.
    wishes: Mutex<Vec<oneshot::Sender<HasReturned>>>,
    /// How many calls have arrived, and the numbers of those whose messages are yet to be read.
    arrivals: Mutex<(u64, BTreeSet<u64>)>,
}

/// A call that is to be [screened](Shedding::screen) once its message has been read.
pub struct Arrival(Arc<Inquiry>, u64);

type HasReturned = Arc<AtomicBool>;

/// All that a client's connections are known to have in common.
#[derive(PartialEq, Eq, Hash)]
pub struct Origin(String, IpAddr);

impl Origin {
    pub fn of(caller: &Caller) -> Self {
        Self(caller.proof.cert.bearer.name().to_owned(), caller.address.ip())
    }
}

impl Shedding {
    pub async fn follow(&self, should_shed: impl Fn() -> bool) {
        loop {
            let is_on = should_shed();
            if self.is_on.swap(is_on, Relaxed) != is_on {
                self.switch.send_replace(is_on);
                match is_on {
                    true => tracing::warn!("this keeper is slow, and moves its clients to others"),
                    false => tracing::info!("this keeper takes all clients again"),
                }
            }
            // However long a client pauses, it is not refused the same call twice.
            self.refused.lock().retain(|_, (at, _)| at.elapsed() < HOLD_TIME * 2);
            self.sent_away.lock().retain(|_, times| {
                times.retain(|at| at.elapsed() < RECONNECT_TIME);
                !times.is_empty()
            });
            sleep(RETRY_TIME / 2).await;
        }
    }

    /// For each call whose client would send it again. None unless this keeper is slow.
    pub fn arrive(&self, inquiry: &Arc<Inquiry>) -> Option<Arrival> {
        self.is_on.load(Relaxed).then(|| {
            let (count, unread) = &mut *inquiry.arrivals.lock();
            *count += 1;
            unread.insert(*count);
            Arrival(inquiry.clone(), *count)
        })
    }

    /// Fails if the call is to be refused.
    pub fn screen(&self, arrival: Option<Arrival>, message: &[u8]) -> Result<(), Status> {
        let Some(Arrival(inquiry, _)) = &arrival else { return Ok(()) };
        let digest = self.hasher.hash_one(&message[..message.len().min(DIGEST_BYTES_MAX)]);
        let mut refused = self.refused.lock();
        if let Some((_, has_returned)) = refused.remove(&digest) {
            has_returned.store(true, Relaxed);
        } else if let Some(wish) = inquiry.wishes.lock().pop()
            && let has_returned = HasReturned::default()
            && wish.send(has_returned.clone()).is_ok()
        {
            refused.insert(digest, (Instant::now(), has_returned));
            return Err(errors::not_begun());
        }
        Ok(())
    }

    /// Returns when the connection should be sent GOAWAY. `round_trip` ends once the client has read
    /// all that it was sent before, and this keeper all that the client had sent by then.
    pub async fn until_leaving<Trip: Future<Output = ()>>(
        &self,
        (inquiry, origin): (&Inquiry, Origin),
        round_trip: impl Fn() -> Trip,
    ) {
        loop {
            self.until(true).await;
            tokio::select! {
                biased;
                () = self.until(false) => {}
                () = Box::pin(inquiry.until_calls_go_elsewhere(&round_trip)) => break,
            }
        }
        self.sent_away.lock().entry(origin).or_default().push(Instant::now());
    }

    /// Keeps a new connection waiting, if it takes the place of one that was sent away.
    pub async fn hold(&self, origin: Origin) {
        let is_successor = self.sent_away.lock().get_mut(&origin).and_then(Vec::pop).is_some();
        if is_successor {
            _ = timeout(HOLD_TIME, self.until(false)).await;
        }
    }

    async fn until(&self, is_on: bool) {
        _ = self.switch.subscribe().wait_for(|&it| it == is_on).await;
    }
}

impl Inquiry {
    async fn until_calls_go_elsewhere<Trip: Future<Output = ()>>(
        &self,
        round_trip: &impl Fn() -> Trip,
    ) {
        let mut pause = RETRY_TIME;
        loop {
            self.wishes.lock().clear();
            let calls = (0..CALLS_A_ROUND).map(|_| self.goes_elsewhere(round_trip));
            let gone = FuturesUnordered::from_iter(calls).filter(|&it| future::ready(it));
            if gone.skip(CALLS_GONE_MIN - 1).next().await.is_some() {
                return;
            }
            sleep(pause).await;
            pause = (pause * 4).min(HOLD_TIME * 4);
        }
    }

    /// Has the next call refused.
    async fn goes_elsewhere<Trip: Future<Output = ()>>(
        &self,
        round_trip: &impl Fn() -> Trip,
    ) -> bool {
        let (wish, refusal) = oneshot::channel();
        self.wishes.lock().push(wish);
        let Ok(has_returned) = refusal.await else { return false };
        round_trip().await;
        // A client that has itself stood still may answer one ping before it sends the call.
        for _ in 0..2 {
            sleep(RETRY_TIME / 2).await;
            round_trip().await;
        }
        // A call's message may come long after its headers, or wait here for room.
        let (arrived, _) = *self.arrivals.lock();
        while self.arrivals.lock().1.first().is_some_and(|&it| it <= arrived) {
            sleep(RETRY_TIME / 8).await;
        }
        !has_returned.load(Relaxed)
    }
}

impl Drop for Arrival {
    fn drop(&mut self) {
        self.0.arrivals.lock().1.remove(&self.1);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn origin(name: &str) -> Origin {
        Origin(name.into(), IpAddr::from([127, 0, 0, 1]))
    }

    /// For a minute, a client makes one call after another, and sends each that is refused again if
    /// it `retries_here`. Returns when its connection was sent away, and how many were refused.
    async fn call(
        shedding: &Shedding,
        message_time: Duration,
        retries_here: impl Fn(u32) -> bool,
    ) -> (Option<Duration>, u32) {
        let (inquiry, began, refusals) = (Arc::default(), Instant::now(), Cell::new(0));
        let calls = async {
            for call in (0..6000_u32).map(u32::to_be_bytes) {
                sleep(10 * MS).await;
                if shedding.screen(shedding.arrive(&inquiry), &call).is_err()
                    && retries_here(refusals.replace(refusals.get() + 1))
                {
                    sleep(25 * MS).await;
                    let arrival = shedding.arrive(&inquiry);
                    sleep(message_time).await;
                    shedding.screen(arrival, &call).expect("no call is refused twice");
                }
            }
        };
        let leaving = shedding.until_leaving((&*inquiry, origin("app")), || sleep(20 * MS));
        let left_after = tokio::select! {
            () = leaving => Some(began.elapsed()),
            () = calls => None,
        };
        (left_after, refusals.get())
    }

    async fn while_slow<T>(until: Duration, story: impl AsyncFnOnce(&Shedding) -> T) -> T {
        let (shedding, began) = (Shedding::default(), Instant::now());
        tokio::select! {
            () = shedding.follow(|| began.elapsed() < until) => unreachable!(),
            outcome = story(&shedding) => outcome,
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_client_whose_calls_go_elsewhere_is_sent_away() {
        let outcome = async |retries_here: fn(u32) -> bool| {
            while_slow(Duration::MAX, async |it| call(it, MS, retries_here).await).await
        };
        let (left_after, _) = outcome(|nth| nth % 3 == 0).await;
        assert!(left_after.is_some_and(|it| it < 400 * MS), "{left_after:?}");
        assert_eq!(outcome(|_| true).await, (None, 36));
        assert_eq!(outcome(|nth| nth != 2).await.0, None, "one call was cancelled");
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_whose_message_is_slow_to_come_back_has_not_gone_elsewhere() {
        let outcome = while_slow(Duration::MAX, async |it| call(it, 2000 * MS, |_| true).await);
        assert_eq!(outcome.await.0, None);
    }

    #[tokio::test(start_paused = true)]
    async fn a_sound_keeper_refuses_nothing() {
        let outcome = while_slow(Duration::ZERO, async |it| call(it, MS, |_| false).await);
        assert_eq!(outcome.await, (None, 0));
    }

    #[tokio::test(start_paused = true)]
    async fn only_the_next_connection_from_the_same_origin_is_held_and_only_until_the_cure() {
        let seconds_held = async |slow_for: Duration, pause: Duration| {
            while_slow(slow_for, async |shedding| {
                call(shedding, MS, |_| false).await;
                sleep(pause).await;
                let mut times = Vec::new();
                for name in ["other", "app", "app"] {
                    let began = Instant::now();
                    shedding.hold(origin(name)).await;
                    times.push(began.elapsed().as_secs());
                }
                times
            })
            .await
        };
        assert_eq!(seconds_held(Duration::MAX, MS).await, [0, 15, 0]);
        assert_eq!(seconds_held(4900 * MS, MS).await, [0, 4, 0]);
        assert_eq!(seconds_held(Duration::MAX, 4000 * MS).await, [0, 0, 0]);
    }
}
