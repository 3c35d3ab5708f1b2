//! The versions of the protocol that this release speaks.
//!
//! A version covers all that nodes send, store and accept in `cluster.toml`. The committed
//! configuration names the one in force, and `blindlog upgrade` raises it. A release that brings a
//! new version also speaks the one before, and does nothing new until then, so a node can go back.

use std::ops::RangeInclusive;

/// At most two.
pub const PROTOCOLS: RangeInclusive<u32> = 13..=14;

/// Whether a cluster with this protocol in force may send and store what the release before cannot read.
pub fn is_upgraded(protocol: u32) -> bool {
    protocol >= *PROTOCOLS.end()
}

/// Of a file that names none.
pub(crate) fn first() -> u32 {
    12
}
