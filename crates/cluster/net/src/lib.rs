//! Authenticated, ordered links between the nodes of a cluster.
//!
//! Keepers [`dial`]; every node [`listen`]s. Both ends prove who they are with mutual TLS, and
//! each checks the other's certificate against its [view](membership::View) as it stands *now*, so:
//!
//! - a message goes only to the very node that it was meant for, whoever answers at its address;
//! - only a keeper can make a node hear a message; an administrator can [`ask_status`] of an acceptor,
//!   and make a [`request`] of a keeper;
//! - each [`Topic`] has connections of its own;
//! - a keeper that was replaced or removed, and any key that was revoked, is cut off as soon as the
//!   node hears of it.
//!
//! A link loses messages when its connection breaks, and never duplicates or reorders them.
//! It takes on more TCP connections when one cannot carry its load.

mod allowance;
mod backlog;
mod backoff;
mod cancellations;
mod cert_identity;
mod congestion;
mod dial;
mod dismissal;
mod error;
mod frame;
mod growth;
mod hedge;
mod hello;
mod identity;
mod keyring;
mod link;
mod listen;
mod lives;
mod loss;
mod node_verifier;
mod outbox;
mod peer;
pub mod pki;
mod port;
mod pump;
mod read_ahead;
mod release;
mod renewal;
mod resolver;
mod session;
mod short_chains;
mod sightings;
mod silence;
pub mod stamp;
mod stripes;
mod tls;
mod upkeep;
mod view;
mod width;

pub use allowance::{is_turn_over, read_until};
pub use backlog::{is_draining, leave_to_kernel, limit_backlog};
pub use backoff::{limit_backoff, reset_on_close};
pub use cert_identity::CertIdentity;
pub use dial::{Event, ask_status, dial, request, streams_of_link};
pub use error::{Error, Result};
pub use hello::Topic;
pub use identity::Identity;
pub use keyring::Proof;
pub use link::Socket;
pub use link::notice_vanishing;
pub use listen::{Listener, Service, listen};
pub use lives::life_named_by;
pub use loss::{LossMonitor, Segments};
pub use node_verifier::NodeVerifier;
pub use outbox::Sender;
pub use peer::Peer;
pub use port::{Occupant, Port, PortRules, Room, Visit, accept_tls, own_addresses};
pub use release::Release;
pub use sightings::Sighting;
pub use silence::unless_silent;
pub use view::{DIRECTORY_FILE, decode_directory, intact_directory, load_view};

/// All that reads a peer's bytes before they are a message.
#[cfg(feature = "fuzz")]
pub mod decoders {
    pub use crate::cert_identity::CertIdentity;
    pub use crate::frame::{Frame, Partial, read as read_frame};
    pub use crate::hello::{Purpose, greet, hear};
    pub use crate::renewal::Challenge;
    pub use crate::tls::Credentials;
}
