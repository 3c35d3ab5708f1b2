//! An acceptor that lies, for tests only. The simulator, the fuzzer and `blindlog-liar` share it.
//!
//! A [`Liar`] stands between the keepers and an honest acceptor, and follows a [`Plot`]: which
//! [`Lie`]s to tell, to whom, and at which step of the protocol to go on to the next ones. Like the
//! protocol core it owns no socket, file, clock or source of randomness.
//!
//! It has what a hostile provider has: its own share number, and whatever it or an accomplice was
//! ever sent (the [`Loot`]). It has no key.

mod forgery;
mod liar;
mod lie;
mod loot;
mod plot;
mod stage;

pub use liar::{Heard, Liar, Outgoing};
pub use lie::Lie;
pub use loot::Loot;
pub use plot::{Act, Audience, Cue, Plot};
