//! One probe and one ranking decide who should lead. Nothing here bears on safety.
//!
//! ```text
//!   probe ─▶ scorer ─▶ Score ─▶ heartbeats, or acceptors (relay) ─▶ order ─▶ keeper/leadership
//!     ▲         │
//!     └─ trial ─┘  pads the probe to more than the leader's load
//! ```
//!
//! The probe times disks and links. `health` times the keepers' own threads. `docs/leadership.md` explains the whole.

mod gauge;
mod health;
mod jobs;
mod limits;
mod order;
mod probe;
mod relay;
mod scorer;
mod trial;

pub(crate) use health::Health;
pub(crate) use limits::Limits;
pub(crate) use order::{
    Lack, Resource, is_far_slower, lack_across_a_cut, lack_of, sort_best_first,
};
pub(crate) use probe::Probe;
pub(crate) use relay::Relay;
pub(crate) use scorer::{Scene, Scorer};
