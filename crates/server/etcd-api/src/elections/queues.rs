//! A waiter finds the key ahead of its own by a pass over the whole queue. A crowd that arrives or leaves
//! together would take the square of its size. So while one waiter of a client looks, that client's other
//! waiters for the lock wait, and then share one [`Listing`].
//!
//! A listing only tells a waiter what to wait for. It takes the lead only by a look of its own.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use etcd_proto::KeyValue;
use parking_lot::Mutex;
use store::ClientId;

type Name = (ClientId, Bytes);
type Turn = tokio::sync::Mutex<Listing>;

/// Those that someone is looking at.
#[derive(Default)]
pub struct Queues(Mutex<HashMap<Name, (usize, Arc<Turn>)>>);

/// One waiter's part in a queue, for the time of one look.
pub(super) struct Visit<'a> {
    queues: &'a Queues,
    name: Name,
    pub turn: Arc<Turn>,
}

/// A queue as it was at a revision.
#[derive(Default)]
pub(super) struct Listing {
    pub revision: i64,
    /// The oldest first.
    pub candidates: Vec<KeyValue>,
}

impl Queues {
    pub(super) fn visit(&self, client: ClientId, name: &[u8]) -> Visit<'_> {
        let (name, mut queues) = ((client, Bytes::copy_from_slice(name)), self.0.lock());
        let (visits, turn) = queues.entry(name.clone()).or_default();
        *visits += 1;
        Visit { queues: self, name, turn: turn.clone() }
    }
}

impl Drop for Visit<'_> {
    fn drop(&mut self) {
        let mut queues = self.queues.0.lock();
        let (visits, _) = queues.get_mut(&self.name).expect("it outlasts its visits");
        *visits -= 1;
        if *visits == 0 {
            queues.remove(&self.name);
        }
    }
}

impl Listing {
    /// The key just ahead of `own`. `None` if there is none, or `own` is not in the queue.
    pub fn ahead_of(&self, own: &KeyValue) -> Option<Bytes> {
        let place = self.candidates.partition_point(|it| it.create_revision < own.create_revision);
        let (ahead, rest) = self.candidates.split_at(place);
        let mut coevals = rest.iter().take_while(|it| it.create_revision == own.create_revision);
        let ahead = ahead.last().filter(|_| coevals.any(|it| it.key == own.key))?;
        // A slice would keep the whole listing in memory.
        Some(Bytes::copy_from_slice(&ahead.key))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_candidate_that_is_listed_behind_an_older_one_is_told_to_wait() {
        let candidate = |(key, create_revision): (&'static str, i64)| KeyValue {
            key: key.into(),
            create_revision,
            ..Default::default()
        };
        let candidates = [("c", 3), ("a", 5), ("b", 5), ("d", 8)].map(candidate).into();
        let listing = Listing { revision: 9, candidates };
        let ahead = |own| listing.ahead_of(&candidate(own));
        assert_eq!([("b", 5), ("d", 8)].map(ahead), [Some("c".into()), Some("b".into())]);
        assert_eq!([("c", 3), ("d", 6), ("e", 8)].map(ahead), [None, None, None]);
    }

    #[test]
    fn a_queue_is_shared_by_one_client_and_forgotten_after_its_last_visit() {
        let queues = Queues::default();
        let visits = [1, 1, 2].map(|client| queues.visit(ClientId(client), b"lock"));
        assert!(Arc::ptr_eq(&visits[0].turn, &visits[1].turn));
        assert!(!Arc::ptr_eq(&visits[0].turn, &visits[2].turn));
        drop(visits);
        assert!(queues.0.lock().is_empty());
    }
}
