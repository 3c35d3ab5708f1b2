//! A [`Throttle`] refuses, on arrival, the calls that a shard could only keep waiting.
//!
//! It has room for so many calls at once. Slow answers take room away and prompt ones give it
//! back, so a burst is queued whole, while lasting overload is cut down to what can be answered
//! promptly. A connection may add a call only while it holds little beside the room that is left.
//! Greedy connections therefore stop short of filling it, and modest ones still find a place.
//! Once a queue further on has overflowed, the same rule holds for bytes as well as for calls.
//!
//! A connection that has many calls inside is not refused. Its next call waits for one of those.
//! Nor is a pause overload: the calls that it kept waiting, as for an election, get time to drain.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;
use tonic::Status;

use crate::errors;

/// Clients that wait for their answers slow down by themselves, and need no refusals. This is
/// room for a thousand or so of them, however slow the shard is.
const ROOM_MIN: f64 = 2048.0;
/// About a second's work for a leader. With large calls, its queue is full before this.
const ROOM_MAX: f64 = 65_536.0;
/// What one answer changes, so that a burst which fits takes only a quarter of its size away.
const STEP: f64 = 0.25;
/// How much room a connection must leave free for each call of its own.
const ELBOW_ROOM: usize = 4;
const ROOM_FOR_THE_MODEST: f64 = 128.0;
/// With this many calls inside, a connection's next one waits for room. A dozen such fit in the least.
const BULK_CALLS: usize = 128;
/// Enough for two of the largest calls, with their elbow room.
const BYTES_ROOM_MIN: usize = 16 << 20;

pub struct Throttle {
    /// By default 100 ms: twice what Larkspur allows at its peak.
    prompt: Duration,
    crowd: Mutex<Crowd>,
}

struct Crowd {
    calls: usize,
    room: f64,
    bytes: usize,
    bytes_room: usize,
    /// When the room opens fully again, unless there is another slow answer first.
    calm_at: Instant,
    answered_at: Instant,
    /// Until then, slow answers are put down to a pause in which there were none at all.
    draining_until: Instant,
}

/// The calls of one connection.
#[derive(Default)]
pub struct Party {
    /// In any throttle.
    inside: AtomicUsize,
    one_has_left: Notify,
    /// Held by the first of those that wait.
    turn: tokio::sync::Mutex<()>,
}

/// Counts one call until it is dropped, which is also how a call that is given up ends.
struct Visit<'a> {
    throttle: &'a Throttle,
    party: &'a Party,
    bytes: usize,
    began: Instant,
    end: End,
}

#[derive(PartialEq)]
enum End {
    GivenUp,
    Answered,
    /// By a queue further on, which refuses at a greater cost and without regard to who asks.
    Refused,
}

impl Throttle {
    pub fn new(request_timeout: Duration) -> Self {
        let now = Instant::now();
        let crowd = Crowd {
            calls: 0,
            room: ROOM_MAX,
            bytes: 0,
            bytes_room: usize::MAX,
            calm_at: now,
            answered_at: now,
            draining_until: now,
        };
        Self { prompt: request_timeout / 50, crowd: Mutex::new(crowd) }
    }

    /// Runs `call`, whose request is `bytes` long, unless it is refused.
    pub async fn pass<T>(
        &self,
        party: &Party,
        bytes: usize,
        call: impl Future<Output = Result<T, Status>>,
    ) -> Result<T, Status> {
        let mut visit = match self.enter(party, bytes) {
            Some(visit) => visit,
            None => Box::pin(self.wait_for_room(party, bytes)).await.ok_or_else(errors::busy)?,
        };
        let outcome = call.await;
        let is_refused = outcome.as_ref().is_err_and(errors::is_busy);
        visit.end = if is_refused { End::Refused } else { End::Answered };
        outcome
    }

    pub fn calls(&self) -> usize {
        self.crowd.lock().calls
    }

    async fn wait_for_room<'a>(&'a self, party: &'a Party, bytes: usize) -> Option<Visit<'a>> {
        let _turn = party.turn.lock().await;
        loop {
            let visit = self.enter(party, bytes);
            if visit.is_some() || party.inside.load(Relaxed) < BULK_CALLS {
                return visit;
            }
            party.one_has_left.notified().await;
        }
    }

    fn enter<'a>(&'a self, party: &'a Party, bytes: usize) -> Option<Visit<'a>> {
        let claim = ELBOW_ROOM * (party.inside.load(Relaxed) + 1);
        let mut crowd = self.crowd.lock();
        // The room stays small while an outage's last calls are answered, though it is nearly empty.
        let has_bytes_to_spare = ELBOW_ROOM * (crowd.bytes + bytes) <= crowd.bytes_room;
        if crowd.calls + claim > crowd.room as usize
            || !has_bytes_to_spare && crowd.bytes + claim * bytes > crowd.bytes_room
        {
            return None;
        }
        crowd.calls += 1;
        crowd.bytes += bytes;
        party.inside.fetch_add(1, Relaxed);
        Some(Visit { throttle: self, party, bytes, began: Instant::now(), end: End::GivenUp })
    }
}

impl Drop for Visit<'_> {
    fn drop(&mut self) {
        let (now, prompt) = (Instant::now(), self.throttle.prompt);
        let (mut took, is_refused) = (now - self.began, self.end == End::Refused);
        let mut crowd = self.throttle.crowd.lock();
        if self.end == End::Answered {
            let silence = now - std::mem::replace(&mut crowd.answered_at, now);
            // Pauses that keep coming are overload after all.
            if took.min(silence) > prompt * 5 && now > crowd.draining_until + prompt * 10 {
                crowd.draining_until = now + prompt * 50;
            }
        }
        if now < crowd.draining_until {
            took = Duration::ZERO;
        }
        if is_refused {
            crowd.bytes_room = crowd.bytes_room.min(crowd.bytes).max(BYTES_ROOM_MIN);
        }
        // The queue is already so long that there is no time to close the room step by step.
        if is_refused || self.end == End::Answered && took > prompt * 5 {
            crowd.room = crowd.room.min(crowd.calls as f64 + ROOM_FOR_THE_MODEST);
        }
        if is_refused || took > prompt {
            crowd.room = (crowd.room - STEP).max(ROOM_MIN);
            crowd.calm_at = now + prompt * 10;
        } else if now > crowd.calm_at {
            (crowd.room, crowd.bytes_room) = (ROOM_MAX, usize::MAX);
        } else {
            crowd.room = (crowd.room + STEP).min(ROOM_MAX);
        }
        crowd.calls -= 1;
        crowd.bytes -= self.bytes;
        self.party.inside.fetch_sub(1, Relaxed);
        self.party.one_has_left.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(5);

    fn parties(count: usize) -> Vec<Party> {
        (0..count).map(|_| Party::default()).collect()
    }

    /// Each party in turn adds calls, until all are refused.
    fn flood<'a>(throttle: &'a Throttle, parties: &'a [Party]) -> Vec<Visit<'a>> {
        let turns = parties.iter().cycle().take(2 * ROOM_MAX as usize);
        turns.filter_map(|party| throttle.enter(party, 100)).collect()
    }

    async fn answer(throttle: &Throttle, latency: Duration) {
        let call = async {
            tokio::time::advance(latency).await;
            Ok(())
        };
        throttle.pass(&Party::default(), 100, call).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn only_lasting_slowness_shortens_the_queue() {
        let (throttle, clients) = (Throttle::new(TIMEOUT), parties(100));
        assert!(flood(&throttle, &clients).len() > 60_000);
        for _ in 0..(ROOM_MAX / STEP) as usize {
            answer(&throttle, throttle.prompt * 2).await;
        }
        assert!((1_900..2_048).contains(&flood(&throttle, &clients).len()));
        tokio::time::advance(TIMEOUT).await;
        answer(&throttle, throttle.prompt / 2).await;
        assert!(flood(&throttle, &clients).len() > 60_000);
    }

    #[tokio::test]
    async fn a_full_queue_further_on_closes_the_room_at_once() {
        let (throttle, clients) = (Throttle::new(TIMEOUT), parties(100));
        let refused = throttle.pass(&clients[0], 100, async { Err::<(), _>(errors::busy()) });
        assert!(refused.await.is_err());
        assert!(flood(&throttle, &clients).len() < 2_048);
    }

    #[tokio::test(start_paused = true)]
    async fn a_very_late_answer_stops_the_greedy_at_once_and_only_them() {
        let (throttle, greedy) = (Throttle::new(TIMEOUT), parties(100));
        let turns = greedy.iter().cycle().take(10_000);
        let _held: Vec<_> = turns.map(|party| throttle.enter(party, 100).unwrap()).collect();
        let meanwhile = async {
            answer(&throttle, throttle.prompt * 3).await;
            answer(&throttle, throttle.prompt * 3).await;
            Ok(())
        };
        tokio::time::advance(TIMEOUT).await;
        throttle.pass(&Party::default(), 100, meanwhile).await.unwrap();
        assert!(greedy.iter().all(|party| throttle.enter(party, 100).is_none()));
        assert!(throttle.enter(&Party::default(), 100).is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn the_backlog_of_a_pause_may_drain_but_not_for_ever() {
        let (throttle, clients) = (Throttle::new(TIMEOUT), parties(100));
        tokio::time::advance(TIMEOUT).await;
        for _ in 0..4 {
            answer(&throttle, throttle.prompt * 10).await;
            assert!(flood(&throttle, &clients).len() > 60_000);
        }
        for _ in 0..2 {
            answer(&throttle, throttle.prompt * 10).await;
        }
        assert!(flood(&throttle, &clients).len() < 2_048);
    }

    #[tokio::test]
    async fn large_calls_that_overflowed_a_queue_leave_room_for_small_ones() {
        let (throttle, greedy, modest) = (Throttle::new(TIMEOUT), parties(60), Party::default());
        let mut held: Vec<_> = greedy.iter().map(|party| throttle.enter(party, 1 << 20)).collect();
        let refused = throttle.pass(&greedy[0], 1 << 20, async { Err::<(), _>(errors::busy()) });
        assert!(refused.await.is_err());
        held.truncate(58);
        assert!(greedy.iter().all(|party| throttle.enter(party, 1 << 20).is_none()));
        assert!(throttle.enter(&modest, 8 << 10).is_some());
    }

    #[tokio::test]
    async fn a_large_call_is_not_refused_once_the_queue_has_drained() {
        let (throttle, party) = (Throttle::new(TIMEOUT), Party::default());
        let refused = throttle.pass(&party, 100, async { Err::<(), _>(errors::busy()) });
        assert!(refused.await.is_err());
        let _held: Vec<_> = (0..20).map(|_| throttle.enter(&party, 8 << 10).unwrap()).collect();
        assert!(throttle.enter(&party, 1 << 20).is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn an_import_on_four_connections_is_never_refused_however_slow_its_answers() {
        let (throttle, importers) = (Throttle::new(TIMEOUT), parties(4));
        let worker = async |party| {
            for _ in 0..3 {
                let call = async {
                    tokio::time::sleep(throttle.prompt * 6).await;
                    Ok(())
                };
                throttle.pass(party, 100, call).await.unwrap();
            }
        };
        futures_util::future::join_all(importers.iter().cycle().take(8192).map(worker)).await;
    }

    #[test]
    fn greedy_connections_leave_room_for_modest_ones() {
        let (throttle, greedy, modest) = (Throttle::new(TIMEOUT), parties(100), parties(100));
        let _held = flood(&throttle, &greedy);
        assert!(greedy.iter().all(|party| throttle.enter(party, 100).is_none()));
        let admitted: Vec<_> =
            modest.iter().filter_map(|party| throttle.enter(party, 100)).collect();
        assert_eq!(admitted.len(), modest.len());
    }
}
