//! The audit trail: who did what with which keys, and when. It never holds a value.
//!
//! ```text
//! a call ─▶ Event ─▶ its client's Book ─▶ Page ─▶ a shard's log ─▶ search
//!             │      in a keeper's memory   ▲      chained, and aged
//!             └────▶ a write's Witness ─▶ Queue, in that write's slot
//! ```
//!
//! A page is a row like a record's, so it is as secret and as durable. It takes no revision.
//! This is trusted code: it sees keys. It has no thread or socket.

mod account;
mod event;
mod filter;
mod growth;
mod ledger;
mod page;
mod queue;
mod recorder;
mod room;
mod search;
mod unstored;
mod witness;

pub use event::{
    Action, Branch, Call, Ending, Event, Keys, Outcome, Tally, Touch, Touches, prefix_end,
};
pub use growth::bytes_per_second;
pub use ledger::{APPEND, GIVE_UP, Ledger, Link, Retention, SEAL};
pub use page::{PAGE_BYTES, Page, Who};
pub use queue::{FOLD, QUEUE, Queue};
pub use recorder::{Book, Entry, Recorder, Sheet};
pub use search::{Copied, DISCARDED, Found, Purpose, Query, Search};
pub use unstored::{Note, Notes, Unstored};
pub use witness::{Statement, Witness};

use serde::Serialize;

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("a Vec has room")
}
