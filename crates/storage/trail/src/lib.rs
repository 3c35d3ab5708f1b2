//! The audit trail: who did what with which keys, and when. It never holds a value.
//!
//! ```text
//! a call ─▶ Event ─▶ its client's Book ─▶ Page ─▶ a shard's log ─▶ search
//!                    in a keeper's memory          chained, and aged
//! ```
//!
//! A page is a row like a record's, so it is as secret and as durable. It takes no revision.
//! This is trusted code: it sees keys. It has no thread or socket.

mod account;
mod event;
mod filter;
mod ledger;
mod page;
mod recorder;
mod search;

pub use event::{Action, Branch, Call, Ending, Event, Keys, Outcome, Touch, Touches, prefix_end};
pub use ledger::{APPEND, GIVE_UP, Ledger, Link, Retention};
pub use page::{PAGE_BYTES, Page, Who};
pub use recorder::{Book, Entry, Recorder, Sheet};
pub use search::{Copied, DISCARDED, Found, Purpose, Query, Search};

use serde::Serialize;

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("a Vec has room")
}
