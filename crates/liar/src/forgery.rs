//! Makes values that the protocol's own types refuse to make, by way of their encoding.

use paxos::{AcceptorSet, Ballot, DealingId, HardState, Slot};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// Encodes like a [`HardState`].
#[derive(Serialize, Deserialize)]
pub struct RawHardState {
    pub promised: Ballot,
    pub dealings: RawRuns<DealingId>,
    pub before_start: DealingId,
    pub accepted: RawRuns<Ballot>,
    pub veterans: AcceptorSet,
}

#[derive(Serialize, Deserialize)]
pub struct RawRuns<T> {
    pub runs: Vec<(Slot, T)>,
    pub end: Slot,
}

pub fn edit(hard_state: &mut HardState, change: impl FnOnce(&mut RawHardState)) {
    let mut raw = transcode(hard_state);
    change(&mut raw);
    *hard_state = transcode(&raw);
}

impl<T: Copy> RawRuns<T> {
    pub fn trim(&mut self, to: Slot) {
        let begun = self.runs.partition_point(|&(first, _)| first <= to);
        if to >= self.end {
            (self.runs, self.end) = (Vec::new(), to);
        } else if begun > 0 {
            self.runs.drain(..begun - 1);
            self.runs[0].0 = to;
        }
    }

    pub fn fill(&mut self, value: T) {
        self.runs.truncate(1);
        self.runs.iter_mut().for_each(|run| run.1 = value);
    }
}

fn transcode<T: DeserializeOwned>(value: &impl Serialize) -> T {
    let bytes = postcard::to_stdvec(value).expect("a Vec has room");
    postcard::from_bytes(&bytes).expect("the raw type mirrors the real one")
}
