//! A [`Row`] is the value of one key: a small head, and a body that stays in the log.

use std::borrow::Borrow;
use std::cmp::Ordering;
use std::ops::Deref;
use std::sync::Arc;

use bytes::Bytes;
use paxos::Slot;
use serde::{Deserialize, Serialize};

/// Lacks `Debug` on purpose.
#[derive(Clone)]
pub struct Row {
    pub(crate) head: Short,
    pub(crate) body: Body,
}

#[derive(Clone)]
pub(crate) enum Body {
    /// Executed, but not yet applied.
    Drafted(Bytes),
    Logged(Place),
}

/// Where in which batch a body lies. The checksum lets it be read without the rest of the batch.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Place {
    pub slot: Slot,
    pub offset: u32,
    pub len: u32,
    pub checksum: u32,
}

/// A key or a head. Most are short enough to lie inline, so that a map of them can be searched
/// and copied without following pointers.
#[derive(Clone)]
pub enum Short {
    Inline(u8, [u8; INLINE_BYTES]),
    Spilled(Arc<[u8]>),
}

/// With the length and the variant, one cache line.
const INLINE_BYTES: usize = 62;

impl Row {
    pub fn head(&self) -> &[u8] {
        &self.head
    }

    pub fn body_len(&self) -> usize {
        match &self.body {
            Body::Drafted(bytes) => bytes.len(),
            Body::Logged(place) => place.len as usize,
        }
    }

    /// Whether this is the very row that the committed `slot` wrote to its key.
    pub(crate) fn is_from(&self, slot: Slot) -> bool {
        self.place().is_some_and(|place| place.slot == slot)
    }

    pub(crate) fn place(&self) -> Option<Place> {
        match self.body {
            Body::Drafted(_) => None,
            Body::Logged(place) => Some(place),
        }
    }
}

impl From<&[u8]> for Short {
    fn from(bytes: &[u8]) -> Self {
        if bytes.len() > INLINE_BYTES {
            return Self::Spilled(bytes.into());
        }
        let mut inline = [0; INLINE_BYTES];
        inline[..bytes.len()].copy_from_slice(bytes);
        Self::Inline(bytes.len() as u8, inline)
    }
}

impl Deref for Short {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match self {
            Self::Inline(len, bytes) => &bytes[..usize::from(*len)],
            Self::Spilled(bytes) => bytes,
        }
    }
}

impl Borrow<[u8]> for Short {
    fn borrow(&self) -> &[u8] {
        self
    }
}

impl PartialEq for Short {
    fn eq(&self, other: &Self) -> bool {
        **self == **other
    }
}

impl Eq for Short {}

impl PartialOrd for Short {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for Short {
    fn cmp(&self, other: &Self) -> Ordering {
        (**self).cmp(other)
    }
}
