//! A [`Row`] is the value of one key: a small head, and a body that stays on the disk.

use std::borrow::Borrow;
use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::ops::{Deref, Range};
use std::sync::Arc;

use bytes::Bytes;
use dealing::{Sealed, ValueKey, ValueRef};
use paxos::{Address, Slot};
use serde::{Deserialize, Serialize};

use crate::Payload;
use crate::batch::write_bytes;

/// Lacks `Debug` on purpose.
#[derive(Clone)]
pub struct Row {
    pub(crate) head: Short,
    pub(crate) body: Body,
}

#[derive(Clone)]
pub(crate) enum Body {
    /// A small body that is not yet in a batch.
    InMemory(Bytes),
    /// A value whose row is not yet in a batch. With its bytes, unless an earlier slot created it.
    Separate(Arc<ValueRef>, Option<Sealed>),
    Logged(Place),
}

/// Which batch wrote a row, and where its body lies.
#[derive(Clone, Copy)]
pub(crate) struct Place {
    pub slot: Slot,
    /// In the batch: of a small body, or of a value's key.
    pub offset: u32,
    pub len: u32,
    /// The checksum of what lies at `offset`. For a key, that is its fingerprint.
    pub check: u32,
    pub value: Option<Address>,
    /// The value's. A row that format v8 wrote has none, until cleaning writes it again.
    pub key: Option<[u8; ValueKey::BYTES]>,
}

/// A [`Place`] as the index keeps it. The key follows it, if it has one.
#[derive(Serialize, Deserialize)]
struct PackedPlace {
    slot: Slot,
    offset: u32,
    len: u32,
    check: [u8; 4],
    kind: PackedKind,
}

#[derive(Serialize, Deserialize)]
enum PackedKind {
    Small,
    ValueWithoutKey(Address),
    Value(Address),
}

/// What replacing a row frees. The default is that of a key without a row.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Footprint {
    pub(crate) header_bytes: usize,
    /// With its length.
    pub(crate) value: Option<(Address, u32)>,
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
            Body::InMemory(bytes) => bytes.len(),
            Body::Separate(value, _) => value.len as usize,
            Body::Logged(place) => place.len as usize,
        }
    }

    /// `key` is the row's own.
    pub fn footprint(&self, key: &[u8]) -> Footprint {
        let value = self.address().map(|address| (address, self.body_len() as u32));
        Footprint { header_bytes: write_bytes(key, Some(self)), value }
    }

    /// Of its value, if it has one.
    pub(crate) fn address(&self) -> Option<Address> {
        match &self.body {
            Body::InMemory(_) => None,
            Body::Separate(value, _) => Some(value.address),
            Body::Logged(place) => place.value,
        }
    }

    /// The address of its value, if it has one, and the fingerprint of that value's key.
    pub(crate) fn fingerprinted(&self) -> Option<(Address, u32)> {
        match &self.body {
            Body::InMemory(_) => None,
            Body::Separate(value, _) => Some((value.address, value.key.fingerprint())),
            Body::Logged(place) => Some((place.value?, place.check)),
        }
    }

    /// Its body, if the row carries that, or else where it lies.
    pub(crate) fn body_or_place(&self) -> Result<Payload, Place> {
        match &self.body {
            Body::InMemory(bytes) => Ok(bytes.clone().into()),
            Body::Separate(value, Some(sealed)) => {
                Ok(Payload::Sealed(value.key.clone(), sealed.clone()))
            }
            Body::Separate(value, None) => Err(Place {
                slot: value.address.slot,
                offset: 0,
                len: value.len,
                check: value.key.fingerprint(),
                value: Some(value.address),
                key: Some(*value.key.expose()),
            }),
            Body::Logged(place) => Err(*place),
        }
    }

    /// A row that keeps a value which an earlier slot created.
    pub(crate) fn referring(head: &[u8], value: ValueRef) -> Self {
        Self { head: head.into(), body: Body::Separate(Arc::new(value), None) }
    }

    pub(crate) fn in_memory(head: &[u8], body: Bytes) -> Self {
        Self { head: head.into(), body: Body::InMemory(body) }
    }

    /// Undoes [`Place::pack`]. No bytes at all stand for a row that was deleted.
    pub(crate) fn unpack(packed: &[u8]) -> postcard::Result<Option<Self>> {
        if packed.is_empty() {
            return Ok(None);
        }
        let (PackedPlace { slot, offset, len, check, kind }, rest) =
            postcard::take_from_bytes(packed)?;
        let (value, key, head) = match kind {
            PackedKind::Small => (None, None, rest),
            PackedKind::ValueWithoutKey(address) => (Some(address), None, rest),
            PackedKind::Value(address) => {
                let parts = rest.split_first_chunk();
                let (key, head) = parts.ok_or(postcard::Error::DeserializeUnexpectedEnd)?;
                (Some(address), Some(*key), head)
            }
        };
        let place = Place { slot, offset, len, check: u32::from_le_bytes(check), value, key };
        Ok(Some(Self { head: head.into(), body: Body::Logged(place) }))
    }

    /// Whether this is the very row that `slot` wrote to its key.
    pub(crate) fn is_from(&self, slot: Slot) -> bool {
        matches!(self.body, Body::Logged(place) if place.slot == slot)
    }

    pub(crate) fn is_before(&self, slot: Slot) -> bool {
        matches!(self.body, Body::Logged(place) if place.slot < slot)
    }
}

impl Place {
    pub const PACKED_BYTES_MAX: usize = 10 + 5 + 5 + 4 + (1 + 10 + 5) + ValueKey::BYTES;

    /// Appends the row as the index keeps it.
    pub fn pack(&self, head: &[u8], to: &mut Vec<u8>) {
        let Self { slot, offset, len, check, value, key } = *self;
        let kind = if key.is_some() { PackedKind::Value } else { PackedKind::ValueWithoutKey };
        let kind = value.map_or(PackedKind::Small, kind);
        let place = PackedPlace { slot, offset, len, check: check.to_le_bytes(), kind };
        let mut packed = [0; Self::PACKED_BYTES_MAX];
        to.extend_from_slice(postcard::to_slice(&place, &mut packed).expect("a place fits"));
        key.iter().for_each(|key| to.extend_from_slice(key));
        to.extend_from_slice(head);
    }

    /// The slot that the body came with.
    pub fn origin(&self) -> Slot {
        self.value.map_or(self.slot, |address| address.slot)
    }

    /// For a value whose row lacks its key: where that lies, as if it were a small body.
    pub fn of_absent_key(&self) -> Option<Self> {
        let is_absent = self.value.is_some() && self.key.is_none();
        is_absent.then_some(Self { len: ValueKey::BYTES as u32, value: None, ..*self })
    }

    /// None too if the key is [absent](Self::of_absent_key).
    pub fn value_ref(&self) -> Option<ValueRef> {
        Some(ValueRef {
            address: self.value?,
            key: ValueKey::from_bytes(&self.key?),
            len: self.len,
        })
    }

    /// Takes the body as it is stored. None if that is not a value of this length and fingerprint.
    pub fn payload(&self, stored: Bytes) -> Option<Payload> {
        let Some(value) = self.value_ref() else {
            return self.value.is_none().then(|| stored.into());
        };
        let is_own =
            |it: &Sealed| (it.fingerprint(), it.len()) == (Some(self.check), self.len as usize);
        Some(Payload::Sealed(value.key, Sealed::parse(stored).filter(is_own)?))
    }

    pub fn span(&self) -> Range<usize> {
        self.offset as usize..self.offset as usize + self.len as usize
    }
}

impl Footprint {
    pub fn bytes(self) -> usize {
        self.header_bytes + self.value.map_or(0, |(_, len)| len as usize)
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

impl Hash for Short {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (**self).hash(hasher);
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
