//! A keeper: the trusted node that holds the records, serves clients, and may lead.
//!
//! It trusts the other keepers, and its own disk only as a cache. It guarantees that a write is
//! acknowledged only once a quorum of acceptors has it on disk, and that a read sees every write
//! acknowledged before it began.
//!
//! [`Keeper`] is the whole behaviour, without sockets, clocks or threads: inputs go in, and
//! [`Output`]s come out. The `keeper-server` crate drives it on a real machine, and the
//! simulator drives it too.
//!
//! ```text
//!  client ─▶ pending ─▶ (to the leader, which may be this keeper)
//!                term::proposer ─▶ log ─▶ store
//!                                   ├─ first ─▶ term::backup ─▶ standby ─ feed ─▶ standby
//!                                   └─ then ──▶ term::replicator ─▶ acceptors
//! ```

mod bottleneck;
mod copies;
mod feed;
mod flow;
mod job;
mod keeper;
mod liars;
mod log;
mod lost_acceptors;
mod members;
pub mod messages;
mod outbox;
mod peers;
mod pending;
mod progress;
mod ranking;
mod repair;
mod retained_log;
mod settings;
mod spread;
mod status;
mod streak;
mod term;
mod witness;

pub use flow::HeldBytes;
pub use job::{Done, Job, Lane, RUNS_MAX};
pub use keeper::{Input, Keeper, OUTAGE_REQUESTS_MAX, restart_point};
pub use messages::{Refusal, RequestId};
pub use outbox::Output;
pub use pending::REFUSAL_MEMORY;
pub use settings::{Bootstrap, Settings};
pub use status::{
    AcceptorState, AcceptorStatus, Brake, Flow, Lag, Liar, Offence, State, Status, Trouble,
};
