//! Authenticated, ordered links between the nodes of a cluster.
//!
//! Keepers [`dial`]; every node [`listen`]s. Both ends prove who they are with mutual TLS, and
//! each checks the other's certificate against the configuration as it stands *now*, so:
//!
//! - a message goes only to the very node that it was meant for, whoever answers at its address;
//! - only a keeper can make a node hear a message; an administrator can [`ask_status`],
//!   [`offer_layout`] and [`declare_lost`];
//! - a shard's messages pass only between nodes that hold its seats, on connections of their own;
//! - a node that `cluster.toml` says was replaced, or whose key it revokes, is cut off in a second.
//!
//! A link loses messages when its connection breaks, and never duplicates or reorders them.

mod backoff;
mod badge;
mod delay;
mod dial;
mod directory;
mod error;
mod frame;
mod hedge;
mod hello;
mod identity;
mod keyring;
mod link;
mod listen;
mod outbox;
pub mod pki;
mod renewal;
mod spread;
mod stripes;
mod tls;

pub use backoff::limit_backoff;
pub use dial::{Event, Peer, ask_status, declare_lost, dial};
pub use error::{Error, Result};
pub use hello::Declaration;
pub use identity::Identity;
pub use keyring::Proof;
pub use listen::{Listener, Service, listen};
pub use outbox::Sender;
pub use spread::{fetch_layout, offer_layout};

/// All that reads a peer's bytes before they are a message.
#[cfg(feature = "fuzz")]
pub mod decoders {
    pub use crate::badge::Badge;
    pub use crate::frame::{Frame, read as read_frame};
    pub use crate::hello::{Purpose, greet, hear};
    pub use crate::renewal::Challenge;
    pub use crate::tls::Credentials;
}
