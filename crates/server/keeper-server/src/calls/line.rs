//! A [`Line`] is one link to another keeper, and the calls that wait on it.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use net::{Event, Identity, Peer, Topic};
use parking_lot::Mutex;
use paxos::ShardId;
use store::ClientId;
use tokio::sync::oneshot;

use super::messages::{Call, Kind, Outcome, Return, Standings};
use keeper::{HeldBytes, Refusal};

/// How long calls wait for a new link. It allows for a lost packet or two.
pub const DIALING_PATIENCE: Duration = Duration::from_secs(2);

pub struct Line {
    sender: net::Sender<Call>,
    pub state: Arc<Mutex<LineState>>,
}

#[derive(Default)]
pub struct LineState {
    pub connected_at: Option<Instant>,
    pub standings: Standings,
    /// `None` once it has been connected.
    dialed_at: Option<Instant>,
    polled_at: Option<Instant>,
    last_id: u64,
    waiting: HashMap<u64, Waiter>,
    /// By shard, so that one that is stuck does not use up the others' room.
    waiting_bytes: HashMap<ShardId, HeldBytes>,
}

struct Waiter {
    shard: ShardId,
    client: ClientId,
    bytes: usize,
    outcome: oneshot::Sender<Outcome>,
}

impl Line {
    pub fn dial(identity: &Identity, peer: &Peer) -> Self {
        let state = LineState { dialed_at: Some(Instant::now()), ..LineState::default() };
        let state = Arc::new(Mutex::new(state));
        let (heard, told) = (state.clone(), identity.clone());
        let sender =
            net::dial(identity, peer, Topic::Calls, move |it| heard.lock().hear(it, &told));
        Self { sender, state }
    }

    /// Whether it is new, and has not yet had time to open.
    pub fn is_dialing(&self) -> bool {
        self.state.lock().dialed_at.is_some_and(|at| at.elapsed() < DIALING_PATIENCE)
    }

    /// Asks for the other keeper's standings, and for a configuration newer than `version`, unless
    /// this connection has done so within `interval`.
    pub fn poll(&self, version: Option<u64>, interval: Duration) {
        let mut state = self.state.lock();
        if state.connected_at.is_some() && state.polled_at.is_none_or(|at| at.elapsed() >= interval)
        {
            state.polled_at = Some(Instant::now());
            self.sender.send(Call::Poll(version));
        }
    }

    /// `None` if the link broke. It needs no timer: the other end has one, and a silent link breaks.
    pub async fn call(
        &self,
        kind: Kind,
        shard: ShardId,
        client: ClientId,
        body: Bytes,
        bytes_max: usize,
    ) -> Option<Outcome> {
        let (outcome, heard) = oneshot::channel();
        let id = {
            let state = &mut *self.state.lock();
            let (waiting_bytes, bytes) =
                (state.waiting_bytes.entry(shard).or_default(), body.len() + 512);
            if state.connected_at.is_none() {
                return Some(Outcome::NotHere);
            } else if waiting_bytes.is_full_for(client, bytes_max) {
                return Some(Outcome::Refused(Refusal::Busy));
            }
            waiting_bytes.add(client, bytes);
            state.last_id += 1;
            state.waiting.insert(state.last_id, Waiter { shard, client, bytes, outcome });
            state.last_id
        };
        self.sender.send(Call::Request { id, kind, shard, body });
        let _asking = matches!(kind, Kind::Question).then(|| Asking { line: self, id });
        heard.await.ok()
    }
}

/// Cancels a question that is dropped unanswered.
struct Asking<'a> {
    line: &'a Line,
    id: u64,
}

impl Drop for Asking<'_> {
    fn drop(&mut self) {
        if self.line.state.lock().take_waiter(self.id).is_some() {
            self.line.sender.send(Call::Cancel(self.id));
        }
    }
}

impl LineState {
    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty()
    }

    fn take_waiter(&mut self, id: u64) -> Option<Waiter> {
        let waiter = self.waiting.remove(&id)?;
        self.waiting_bytes
            .entry(waiter.shard)
            .and_modify(|all| all.remove(waiter.client, waiter.bytes));
        Some(waiter)
    }

    fn hear(&mut self, event: Event<Return>, identity: &Identity) {
        match event {
            Event::Connected => (self.connected_at, self.dialed_at) = (Some(Instant::now()), None),
            // Ids go on rising: a call that raced with the break may yet be answered.
            Event::Disconnected => *self = Self { last_id: self.last_id, ..Self::default() },
            Event::Message(Return::Standings(standings)) => self.standings = standings,
            Event::Message(Return::Directory(heard)) => identity.learn(&heard),
            Event::Message(Return::Outcome(id, outcome)) => {
                if let Some(waiter) = self.take_waiter(id) {
                    _ = waiter.outcome.send(outcome);
                }
            }
        }
    }
}
