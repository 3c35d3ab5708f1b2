//! A [`Share`] is all that an acceptor ever sees of a slot, and a [`Fragment`] of a value.

use std::fmt;
use std::str::FromStr;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{AcceptorId, Address, ClusterId, DealingId, ShardId, Slot};

/// How a sealed batch is spread over the acceptors. Fixed when a cluster is created.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Sharing {
    /// Every share is as large as the batch, and fewer than t of them show no ciphertext.
    Shamir,
    /// Krawczyk's "secret sharing made short": every share is 1/t of the batch.
    Ssms,
}

/// Says which dealing a share belongs to. Only shares with equal tags are ever combined.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tag {
    pub cluster: ClusterId,
    pub shard: ShardId,
    pub slot: Slot,
    pub dealing: DealingId,
    /// The dealing of the slot before. A batch was executed on top of that one, and means
    /// nothing after any other.
    pub previous: DealingId,
}

#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Share {
    pub tag: Tag,
    pub number: AcceptorId,
    /// Catches accidents only. Anyone can forge it; the seal inside the dealing catches that.
    pub checksum: u32,
    #[serde(skip)]
    pub body: Bytes,
    /// Of the values that the slot creates, ascending. A vote for the slot is a vote for them too.
    /// Those that have been released may be left out, and the checksum covers none.
    pub fragments: Vec<Fragment>,
}

/// One acceptor's part of a value. It is of no use without the key in the value's header.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fragment {
    pub address: Address,
    /// In place of a body that was [spread](crate::spread). No share is stored with one.
    pub handle: Option<Handle>,
    #[serde(skip)]
    pub body: Bytes,
}

/// Names one sealed value before it has an address. It looks random, and no two values have the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Handle(pub [u8; 16]);

/// A fragment on its way to an acceptor, or a sealed value on its way to a keeper. It has no address yet.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Piece {
    pub handle: Handle,
    #[serde(skip)]
    pub body: Bytes,
}

impl wire::Message for Piece {
    fn visit_bulk(&mut self, visit: &mut dyn FnMut(&mut Bytes)) {
        visit(&mut self.body);
    }
}

impl fmt::Debug for Piece {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "piece of {} bytes", self.body.len())
    }
}

impl FromStr for Sharing {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        match name {
            "shamir" => Ok(Self::Shamir),
            "ssms" => Ok(Self::Ssms),
            _ => Err("expected `ssms` or `shamir`"),
        }
    }
}

impl fmt::Display for Sharing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Shamir => "shamir",
            Self::Ssms => "ssms",
        })
    }
}

impl Tag {
    /// A fixed encoding, for checksums and seals to cover.
    pub fn to_bytes(&self) -> [u8; 34] {
        let mut bytes = [0; 34];
        bytes[..8].copy_from_slice(&self.cluster.0.to_be_bytes());
        bytes[8..10].copy_from_slice(&self.shard.0.to_be_bytes());
        bytes[10..18].copy_from_slice(&self.slot.0.to_be_bytes());
        bytes[18..26].copy_from_slice(&self.dealing.0.to_be_bytes());
        bytes[26..].copy_from_slice(&self.previous.0.to_be_bytes());
        bytes
    }
}

impl Share {
    pub fn new(tag: Tag, number: AcceptorId, body: Bytes) -> Self {
        Self { tag, number, checksum: checksum(&tag, number, &body), body, fragments: Vec::new() }
    }

    /// About what it takes in memory, in a message or on a disk, apart from its tag.
    pub fn weight(&self) -> usize {
        self.body.len() + self.fragments.iter().map(Fragment::weight).sum::<usize>()
    }

    pub fn is_intact(&self) -> bool {
        self.checksum == checksum(&self.tag, self.number, &self.body)
    }
}

impl Fragment {
    /// What it takes besides its body, at most.
    pub const OVERHEAD_BYTES: usize = 64;

    pub fn new(address: Address, body: Bytes) -> Self {
        Self { address, handle: None, body }
    }

    pub fn named(address: Address, handle: Handle) -> Self {
        Self { address, handle: Some(handle), body: Bytes::new() }
    }

    pub fn weight(&self) -> usize {
        self.body.len() + Self::OVERHEAD_BYTES
    }
}

impl wire::Message for Share {
    fn visit_bulk(&mut self, visit: &mut dyn FnMut(&mut Bytes)) {
        visit(&mut self.body);
        self.fragments.visit_bulk(visit);
    }
}

impl wire::Message for Fragment {
    fn visit_bulk(&mut self, visit: &mut dyn FnMut(&mut Bytes)) {
        visit(&mut self.body);
    }
}

impl fmt::Debug for Fragment {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "fragment of {} ({} bytes)", self.address, self.body.len())
    }
}

/// Leaves the body out: a log that collected shares could be used to rebuild records.
impl fmt::Debug for Share {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Tag { slot, dealing, .. } = self.tag;
        write!(f, "share {} of {slot}/{dealing} ({} bytes)", self.number, self.body.len())
    }
}

fn checksum(tag: &Tag, number: AcceptorId, body: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&tag.to_bytes());
    hasher.update(&[number.0]);
    hasher.update(body);
    hasher.finalize()
}
