//! [`Unsent`] holds the writes that no leader has yet, in order of deadline and by client.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use store::ClientId;

use crate::held_bytes::HeldBytes;
use crate::messages::{RequestId, Write};

pub(super) struct Waiting {
    pub write: Write,
    pub client: ClientId,
    pub arrived_at: Duration,
    pub deadline: Duration,
}

#[derive(Default)]
pub(super) struct Unsent {
    writes: BTreeMap<RequestId, Waiting>,
    /// None of these is empty.
    by_client: BTreeMap<ClientId, BTreeSet<RequestId>>,
    bytes: HeldBytes,
}

impl Unsent {
    pub fn len(&self) -> usize {
        self.writes.len()
    }

    pub fn bytes(&self) -> usize {
        self.bytes.total()
    }

    pub fn is_full_for(&self, client: ClientId, bytes_max: usize) -> bool {
        self.bytes.has_no_part_for(client, bytes_max)
    }

    pub fn oldest(&self) -> Option<&Waiting> {
        self.writes.values().next()
    }

    pub fn oldest_of(&self, client: ClientId) -> Option<(RequestId, ClientId)> {
        Some((*self.by_client.get(&client)?.first()?, client))
    }

    pub fn oldest_of_each(&self) -> BTreeSet<(RequestId, ClientId)> {
        self.by_client.keys().filter_map(|&client| self.oldest_of(client)).collect()
    }

    pub fn insert(&mut self, waiting: Waiting) {
        self.bytes.add(waiting.client, waiting.write.weight());
        self.by_client.entry(waiting.client).or_default().insert(waiting.write.request_id);
        self.writes.insert(waiting.write.request_id, waiting);
    }

    pub fn remove(&mut self, id: RequestId) -> Waiting {
        let waiting = self.writes.remove(&id).expect("the caller has looked");
        self.bytes.remove(waiting.client, waiting.write.weight());
        let own = self.by_client.get_mut(&waiting.client).expect("it had this write");
        own.remove(&id);
        if own.is_empty() {
            self.by_client.remove(&waiting.client);
        }
        waiting
    }
}
