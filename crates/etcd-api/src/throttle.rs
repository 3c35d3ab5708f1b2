//! A [`Throttle`] refuses, on arrival, the calls that a shard could only keep waiting.
//!
//! It has room for so many calls at once. Slow answers take room away and prompt ones give it
//! back, so a burst is queued whole, while lasting overload is cut down to what can be answered
//! promptly. A connection may add a call only if it has fewer inside than there is room left.
//! Greedy connections therefore stop short of filling it, and modest ones still find a place.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use tonic::Status;

use crate::errors;

/// Twice what Larkspur allows at its peak, so that a hiccup takes little room away.
const PROMPT: Duration = Duration::from_millis(100);
/// Clients that wait for their answers slow down by themselves, and need no refusals. This is
/// room for a thousand or so of them, however slow the shard is.
const ROOM_MIN: f64 = 1536.0;
/// About a second's work for a leader. With large calls, its queue is full before this.
const ROOM_MAX: f64 = 65_536.0;
/// What one answer changes, so that a burst which fits takes only a quarter of its size away.
const STEP: f64 = 0.25;

pub struct Throttle(Mutex<Crowd>);

struct Crowd {
    calls: usize,
    room: f64,
}

/// How many calls of one connection are inside any throttle.
#[derive(Default)]
pub struct Party(AtomicUsize);

/// Counts one call until it is dropped, which is also how a call that is given up ends.
struct Visit<'a> {
    throttle: &'a Throttle,
    party: &'a Party,
    began: Instant,
}

impl Default for Throttle {
    fn default() -> Self {
        Self(Mutex::new(Crowd { calls: 0, room: ROOM_MAX }))
    }
}

impl Throttle {
    /// Runs `call`, unless it is refused.
    pub async fn pass<T>(
        &self,
        party: &Party,
        call: impl Future<Output = Result<T, Status>>,
    ) -> Result<T, Status> {
        let _visit = self.enter(party).ok_or_else(errors::busy)?;
        let outcome = call.await;
        if outcome.as_ref().is_err_and(errors::is_busy) {
            // A queue further on is full, and refuses at a greater cost and without regard to who.
            let mut crowd = self.0.lock();
            crowd.room = crowd.room.min(crowd.calls as f64);
        }
        outcome
    }

    pub fn calls(&self) -> usize {
        self.0.lock().calls
    }

    fn enter<'a>(&'a self, party: &'a Party) -> Option<Visit<'a>> {
        let mut crowd = self.0.lock();
        if crowd.calls + party.0.load(Relaxed) >= crowd.room as usize {
            return None;
        }
        crowd.calls += 1;
        party.0.fetch_add(1, Relaxed);
        Some(Visit { throttle: self, party, began: Instant::now() })
    }
}

impl Drop for Visit<'_> {
    fn drop(&mut self) {
        let step = if self.began.elapsed() > PROMPT { -STEP } else { STEP };
        let mut crowd = self.throttle.0.lock();
        crowd.room = (crowd.room + step).clamp(ROOM_MIN, ROOM_MAX);
        crowd.calls -= 1;
        self.party.0.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parties(count: usize) -> Vec<Party> {
        (0..count).map(|_| Party::default()).collect()
    }

    /// Each party in turn adds calls, until all are refused.
    fn flood<'a>(throttle: &'a Throttle, parties: &'a [Party]) -> Vec<Visit<'a>> {
        let turns = parties.iter().cycle().take(2 * ROOM_MAX as usize);
        turns.filter_map(|party| throttle.enter(party)).collect()
    }

    async fn answer_many(throttle: &Throttle, latency: Duration) {
        for _ in 0..(ROOM_MAX / STEP) as usize {
            let call = async {
                tokio::time::advance(latency).await;
                Ok(())
            };
            throttle.pass(&Party::default(), call).await.unwrap();
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_lasting_slowness_shortens_the_queue() {
        let (throttle, clients) = (Throttle::default(), parties(100));
        assert!(flood(&throttle, &clients).len() > 60_000);
        answer_many(&throttle, PROMPT * 2).await;
        assert!((1_500..1_600).contains(&flood(&throttle, &clients).len()));
        answer_many(&throttle, PROMPT / 2).await;
        assert!(flood(&throttle, &clients).len() > 60_000);
    }

    #[tokio::test]
    async fn a_full_queue_further_on_closes_the_room_at_once() {
        let (throttle, clients) = (Throttle::default(), parties(100));
        let refused = throttle.pass(&clients[0], async { Err::<(), _>(errors::busy()) });
        assert!(refused.await.is_err());
        assert!(flood(&throttle, &clients).len() < 1_600);
    }

    #[test]
    fn greedy_connections_leave_room_for_modest_ones() {
        let (throttle, greedy, modest) = (Throttle::default(), parties(100), parties(100));
        let _held = flood(&throttle, &greedy);
        assert!(greedy.iter().all(|party| throttle.enter(party).is_none()));
        let admitted: Vec<_> = modest.iter().filter_map(|party| throttle.enter(party)).collect();
        assert_eq!(admitted.len(), modest.len());
    }
}
