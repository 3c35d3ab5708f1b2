//! The [`Oracle`] overhears everything, and panics at the first broken promise.
//!
//! It shares no logic with what it checks, and believes no node's account of itself beyond this:
//! a keeper that says a slot is committed is held to it. Each failure opens with the promise at
//! stake: P1 durable, P2 linearizable, P3 blind, P4 never wrong, P5 available, P6 no amnesia.

mod dealings;
mod history;
mod model;
mod votes;

use crate::scenario::Scenario;
use dealings::Dealings;
pub use history::Call;
use history::History;
pub use model::{Operation, shows_a_record};
use votes::Votes;

pub struct Oracle {
    pub dealings: Dealings,
    pub votes: Votes,
    pub history: History,
}

impl Oracle {
    pub fn new(scenario: &Scenario) -> Self {
        let (dealings, history) = (Dealings::default(), History::new());
        Self { dealings, votes: Votes::new(scenario), history }
    }
}
