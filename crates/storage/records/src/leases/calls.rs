//! The commands about leases, and their replies.

use bytes::Bytes;
use paxos::ShardId;
use serde::{Deserialize, Serialize};

use super::{LEASE, clock};
use crate::{Rejection, rejection};

#[derive(Clone, Serialize, Deserialize)]
pub enum Call {
    Grant {
        id: i64,
        ttl: i64,
        owner: String,
        /// Whether the next free id will do.
        takes_any_id: bool,
        /// Whether every shard is known to have protocol 13. Only a keeper of 0.3.0 can doubt that.
        is_upgraded_everywhere: bool,
    },
    Renew {
        ids: Vec<i64>,
        by: Actor,
    },
    /// Ends the lease, or else closes it and gives a [`Task`].
    Revoke {
        id: i64,
        by: Actor,
        /// What the audit trail is to say of the caller. It must not be empty.
        revoker: Bytes,
    },
    Inspect {
        id: i64,
        with_keys: bool,
    },
    List,
    /// For the home: like `Inspect`, and notes that the shard is to have a copy.
    Share {
        id: i64,
        with: ShardId,
    },
    /// For another shard: what the home said after the copy had got that ticket.
    Copy {
        id: i64,
        /// `None` if the lease is gone.
        left_ms: Option<u64>,
        grant: u64,
        ticket: u64,
    },
    /// For another shard: makes a copy in doubt if there is none, and gives its [`Task`].
    Ask {
        id: i64,
    },
    /// For another shard: puts its copy in doubt, with a new ticket.
    Doubt {
        id: i64,
        revoker: Bytes,
    },
    /// Deletes that grant's keys, or the next piece of them. The home also requires the ticket.
    End {
        id: i64,
        grant: u64,
        ticket: u64,
    },
    /// Only asks whether its request id is known. It is rejected in a way that is not kept under that.
    Probe,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Actor {
    Client(String),
    Administrator,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Reply {
    pub revision: i64,
    /// Those that were asked for and exist, or that this call ended.
    pub leases: Vec<Standing>,
    /// Those that were asked for, or that this call deleted.
    pub keys: Vec<Bytes>,
    /// Of the lease that was inspected or shared.
    pub grant: u64,
    /// Of the lease whose keys were deleted. It is empty after an expiry.
    pub revoker: Bytes,
    pub task: Option<Task>,
    /// Always true. A keeper of 0.3.0 asks every shard for it.
    pub is_upgraded: bool,
}

/// What is left to do for a lease that is closing, a copy in doubt, or either if it is over.
#[derive(Clone, Serialize, Deserialize)]
pub struct Task {
    pub id: i64,
    pub(super) grant: u64,
    pub(super) ticket: u64,
    pub(super) is_over: bool,
    pub(super) copies: Option<Vec<ShardId>>,
    pub(super) revoker: Bytes,
}

#[derive(Serialize, Deserialize)]
pub struct Standing {
    pub id: i64,
    pub ttl: i64,
    pub left_ms: u64,
    /// `None` if any shard may have one, as after a load.
    pub copies: Option<Vec<ShardId>>,
}

impl Call {
    /// Changes nothing, and is rejected as [`Rejection::LeaseNotFound`], since no lease has that id.
    pub const NOT_FOUND: Self =
        Self::Revoke { id: 0, by: Actor::Administrator, revoker: Bytes::new() };

    /// The response in its reply goes to [`Reply::decode`].
    pub fn encode(&self, to: &mut Vec<u8>) {
        postcard::to_io(&(LEASE, self), to).expect("a Vec has room");
    }

    pub(super) fn decode(command: &[u8]) -> Result<Self, Rejection> {
        postcard::from_bytes(&command[1..]).or(Err(Rejection::Malformed))
    }
}

impl Reply {
    pub fn decode(response: &[u8]) -> Result<Self, Rejection> {
        postcard::from_bytes(response).or(Err(Rejection::Malformed))
    }

    /// Takes in a copy's reply to [`Call::Inspect`], unless that is left of an earlier lease.
    pub fn add_keys_of(&mut self, copy: Self, is_wanted: impl Fn(&Bytes) -> bool) {
        if !super::differ(copy.grant, self.grant) {
            self.keys.extend(copy.keys.into_iter().filter(is_wanted));
        }
    }

    /// What is kept of a reply under a request id.
    pub(crate) fn without_keys(reply: &Bytes) -> Bytes {
        match rejection::decode_reply(reply.clone()).map(|it| Self::decode(&it?)) {
            Some(Ok(reply)) => Self { keys: Vec::new(), ..reply }.accept(),
            _ => reply.clone(),
        }
    }

    pub(super) fn accept(&self) -> Bytes {
        rejection::accept_encoded(&postcard::to_stdvec(self).expect("a Vec has room"))
    }
}

impl Standing {
    /// In whole seconds that its holder can count on.
    pub fn left(&self) -> i64 {
        (self.left_ms.saturating_sub(clock::SLACK_MS) / 1000).cast_signed()
    }
}
