//! [`Admission`] refuses, on arrival, the reads that a shard could only keep waiting.
//!
//! It has room for so many calls at once. Slow answers take room away and prompt ones give it
//! back, so a burst is queued whole, while lasting overload is cut down to what can be answered
//! promptly. A connection may add a call only while it holds little beside the room that is left.
//! Greedy connections therefore stop short of filling it, and modest ones still find a place.
//!
//! Many modest connections can fill it all the same. So while several clients have calls inside, each
//! has an equal part of the room to itself, whatever the others hold. And while its own answers are
//! prompt, the others' slow ones do not make that part smaller.
//!
//! A connection that has many calls inside is not refused. Its next call waits for one of those.
//! Nor is a pause overload: the calls that it kept waiting, as for an election, get time to drain.

use std::collections::HashMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use store::ClientId;
use tokio::sync::Notify;
use tokio::time::Instant;
use tonic::Status;

use crate::errors;

/// Clients that wait for their answers slow down by themselves, and need no refusals. This is
/// room for a thousand or so of them, however slow the shard is.
const ROOM_MIN: f64 = 2048.0;
/// About a second's work for a keeper.
const ROOM_MAX: f64 = 65_536.0;
/// What one answer changes, so that a burst which fits takes only a quarter of its size away.
const STEP: f64 = 0.25;
/// How much room a connection must leave free for each call of its own.
const ELBOW_ROOM: usize = 4;
const ROOM_FOR_THE_MODEST: f64 = 128.0;
/// With this many calls inside, a connection's next one waits for room. A dozen such fit in the least.
const BULK_CALLS: usize = 128;

pub struct Admission {
    /// By default 100 ms: twice what Larkspur allows at its peak.
    prompt: Duration,
    load: Mutex<Load>,
}

struct Load {
    calls: usize,
    room: f64,
    /// The calls of each client that has any inside.
    by_client: HashMap<ClientId, usize>,
    /// When the room opens fully again, unless there is another slow answer first.
    calm_at: Instant,
    /// The same, by each client's own answers. Only an authority can add a name.
    client_calm_at: HashMap<ClientId, Instant>,
    answered_at: Instant,
    /// Until then, slow answers are put down to a pause in which there were none at all.
    draining_until: Instant,
}

/// The calls of one connection.
#[derive(Default)]
pub struct ConnectionLoad {
    client: ClientId,
    /// In any shard.
    inside: AtomicUsize,
    one_has_left: Notify,
    /// Held by the first of those that wait.
    turn: tokio::sync::Mutex<()>,
}

/// Counts one call until it is dropped, which is also how a call that is given up ends.
pub struct Admitted<'a> {
    admission: &'a Admission,
    connection: &'a ConnectionLoad,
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

impl ConnectionLoad {
    pub fn of(client: ClientId) -> Self {
        Self { client, ..Self::default() }
    }
}

impl Load {
    fn admits(&self, client: ClientId, claim: usize) -> bool {
        if self.calls + claim <= self.room as usize {
            return true;
        }
        let Some(&own) = self.by_client.get(&client) else { return true };
        let (now, parts) = (Instant::now(), self.by_client.len());
        let is_calm = self.client_calm_at.get(&client).is_none_or(|&at| at < now);
        let room = if is_calm && now < self.calm_at { ROOM_MAX } else { self.room };
        own + claim <= room as usize / parts
    }
}

impl Admission {
    pub fn new(request_timeout: Duration) -> Self {
        let now = Instant::now();
        let load = Load {
            calls: 0,
            room: ROOM_MAX,
            by_client: HashMap::new(),
            calm_at: now,
            client_calm_at: HashMap::new(),
            answered_at: now,
            draining_until: now,
        };
        Self { prompt: request_timeout / 50, load: Mutex::new(load) }
    }

    /// Runs `call`, unless it is refused.
    pub async fn pass<T>(
        &self,
        connection: &ConnectionLoad,
        call: impl Future<Output = Result<T, Status>>,
    ) -> Result<T, Status> {
        let mut admitted = match self.enter(connection) {
            Some(admitted) => admitted,
            None => Box::pin(self.wait_for_room(connection)).await.ok_or_else(errors::busy)?,
        };
        let outcome = call.await;
        let is_refused = outcome.as_ref().is_err_and(errors::is_busy);
        admitted.end = if is_refused { End::Refused } else { End::Answered };
        outcome
    }

    async fn wait_for_room<'a>(&'a self, connection: &'a ConnectionLoad) -> Option<Admitted<'a>> {
        let _turn = connection.turn.lock().await;
        loop {
            let admitted = self.enter(connection);
            if admitted.is_some() || connection.inside.load(Relaxed) < BULK_CALLS {
                return admitted;
            }
            connection.one_has_left.notified().await;
        }
    }

    /// `None` if there is no room now.
    pub fn enter<'a>(&'a self, connection: &'a ConnectionLoad) -> Option<Admitted<'a>> {
        let claim = ELBOW_ROOM * (connection.inside.load(Relaxed) + 1);
        let mut load = self.load.lock();
        if !load.admits(connection.client, claim) {
            return None;
        }
        load.calls += 1;
        *load.by_client.entry(connection.client).or_default() += 1;
        connection.inside.fetch_add(1, Relaxed);
        Some(Admitted { admission: self, connection, began: Instant::now(), end: End::GivenUp })
    }
}

impl Admitted<'_> {
    pub fn answered(mut self) {
        self.end = End::Answered;
    }
}

impl Drop for Admitted<'_> {
    fn drop(&mut self) {
        let (now, prompt) = (Instant::now(), self.admission.prompt);
        let (mut took, is_refused) = (now - self.began, self.end == End::Refused);
        let mut load = self.admission.load.lock();
        if self.end == End::Answered {
            let silence = now - std::mem::replace(&mut load.answered_at, now);
            // Pauses that keep coming are overload after all.
            if took.min(silence) > prompt * 3 && now > load.draining_until + prompt * 10 {
                load.draining_until = now + prompt * 50;
            }
        }
        if now < load.draining_until {
            took = Duration::ZERO;
        }
        // The queue is already so long that there is no time to close the room step by step.
        if is_refused || self.end == End::Answered && took > prompt * 5 {
            load.room = load.room.min(load.calls as f64 + ROOM_FOR_THE_MODEST);
        }
        if is_refused || took > prompt {
            load.room = (load.room - STEP).max(ROOM_MIN);
            load.calm_at = now + prompt * 10;
            load.client_calm_at.insert(self.connection.client, now + prompt * 10);
        } else if now > load.calm_at {
            load.room = ROOM_MAX;
        } else {
            load.room = (load.room + STEP).min(ROOM_MAX);
        }
        load.calls -= 1;
        let own = load.by_client.get_mut(&self.connection.client).expect("this call is inside");
        *own -= 1;
        if *own == 0 {
            load.by_client.remove(&self.connection.client);
        }
        self.connection.inside.fetch_sub(1, Relaxed);
        self.connection.one_has_left.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(5);

    fn connections(count: usize) -> Vec<ConnectionLoad> {
        (0..count).map(|_| ConnectionLoad::default()).collect()
    }

    /// Each connection in turn adds calls, until all are refused.
    fn flood<'a>(admission: &'a Admission, connections: &'a [ConnectionLoad]) -> Vec<Admitted<'a>> {
        let turns = connections.iter().cycle().take(2 * ROOM_MAX as usize);
        turns.filter_map(|connection| admission.enter(connection)).collect()
    }

    async fn answer(admission: &Admission, latency: Duration) {
        let call = async {
            tokio::time::advance(latency).await;
            Ok(())
        };
        admission.pass(&ConnectionLoad::default(), call).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn only_lasting_slowness_shortens_the_queue() {
        let (admission, clients) = (Admission::new(TIMEOUT), connections(100));
        assert!(flood(&admission, &clients).len() > 60_000);
        for _ in 0..(ROOM_MAX / STEP) as usize {
            answer(&admission, admission.prompt * 2).await;
        }
        assert!((1_900..2_048).contains(&flood(&admission, &clients).len()));
        tokio::time::advance(TIMEOUT).await;
        answer(&admission, admission.prompt / 2).await;
        assert!(flood(&admission, &clients).len() > 60_000);
    }

    #[tokio::test]
    async fn a_full_queue_further_on_closes_the_room_at_once() {
        let (admission, clients) = (Admission::new(TIMEOUT), connections(100));
        let refused = admission.pass(&clients[0], async { Err::<(), _>(errors::busy()) });
        assert!(refused.await.is_err());
        assert!(flood(&admission, &clients).len() < 2_048);
    }

    #[tokio::test(start_paused = true)]
    async fn a_very_late_answer_stops_the_greedy_at_once_and_only_them() {
        let (admission, greedy) = (Admission::new(TIMEOUT), connections(100));
        let turns = greedy.iter().cycle().take(10_000);
        let _held: Vec<_> = turns.map(|connection| admission.enter(connection).unwrap()).collect();
        let meanwhile = async {
            answer(&admission, admission.prompt * 3).await;
            answer(&admission, admission.prompt * 3).await;
            Ok(())
        };
        tokio::time::advance(TIMEOUT).await;
        admission.pass(&ConnectionLoad::default(), meanwhile).await.unwrap();
        assert!(greedy.iter().all(|connection| admission.enter(connection).is_none()));
        assert!(admission.enter(&ConnectionLoad::default()).is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn the_backlog_of_a_pause_may_drain_but_not_for_ever() {
        let (admission, clients) = (Admission::new(TIMEOUT), connections(100));
        tokio::time::advance(TIMEOUT).await;
        for _ in 0..4 {
            answer(&admission, admission.prompt * 10).await;
            assert!(flood(&admission, &clients).len() > 60_000);
        }
        for _ in 0..2 {
            answer(&admission, admission.prompt * 10).await;
        }
        assert!(flood(&admission, &clients).len() < 2_048);
    }

    #[tokio::test(start_paused = true)]
    async fn an_export_on_four_connections_is_never_refused_however_slow_its_answers() {
        let (admission, exporters) = (Admission::new(TIMEOUT), connections(4));
        let worker = async |connection| {
            for _ in 0..3 {
                let call = async {
                    tokio::time::sleep(admission.prompt * 6).await;
                    Ok(())
                };
                admission.pass(connection, call).await.unwrap();
            }
        };
        futures_util::future::join_all(exporters.iter().cycle().take(8192).map(worker)).await;
    }

    #[tokio::test(start_paused = true)]
    async fn a_client_on_many_connections_leaves_another_its_part() {
        let (admission, rogue) = (Admission::new(TIMEOUT), connections(3000));
        let refused = admission.pass(&rogue[0], async { Err::<(), _>(errors::busy()) });
        assert!(refused.await.is_err());
        let _held = flood(&admission, &rogue);
        let other = Vec::from_iter((0..300).map(|_| ConnectionLoad::of(ClientId(1))));
        let refused = admission.pass(&other[0], async { Err::<(), _>(errors::busy()) });
        assert!(refused.await.is_err());
        assert!((1_000..1_024).contains(&flood(&admission, &other).len()));
    }

    #[tokio::test(start_paused = true)]
    async fn a_client_whose_answers_are_prompt_does_not_pay_for_anothers_refusals() {
        let (admission, rogue) = (Admission::new(TIMEOUT), connections(3000));
        let refused = admission.pass(&rogue[0], async { Err::<(), _>(errors::busy()) });
        assert!(refused.await.is_err());
        let _held = flood(&admission, &rogue);
        let other = Vec::from_iter((0..300).map(|_| ConnectionLoad::of(ClientId(1))));
        assert!(flood(&admission, &other).len() > 30_000);
    }

    #[test]
    fn greedy_connections_leave_room_for_modest_ones() {
        let (admission, greedy, modest) =
            (Admission::new(TIMEOUT), connections(100), connections(100));
        let _held = flood(&admission, &greedy);
        assert!(greedy.iter().all(|connection| admission.enter(connection).is_none()));
        let admitted: Vec<_> =
            modest.iter().filter_map(|connection| admission.enter(connection)).collect();
        assert_eq!(admitted.len(), modest.len());
    }
}
