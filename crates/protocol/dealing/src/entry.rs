//! An [`Entry`] is a slot as keepers know it: all that is needed to deal the same shares again.

use std::sync::Arc;

use bytes::Bytes;
use paxos::{Address, KeyCheck, Tag};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use zeroize::ZeroizeOnDrop;

use crate::Value;

pub const SEED_BYTES: usize = 32;

/// Cheap to clone. Lacks `Debug` on purpose, as do its secret parts.
#[derive(Clone, Serialize, Deserialize)]
pub struct Entry {
    pub tag: Tag,
    pub seed: Seed,
    #[serde(skip)]
    pub batch: Plaintext,
    /// Those that the batch creates, ascending. Only a committed entry may lack some.
    pub values: Arc<Vec<Value>>,
}

/// The secret from which a dealing's key and all its polynomials derive. Draw one for each
/// entry: two batches under one seed and one tag would reveal their difference.
#[derive(Clone, Serialize, Deserialize, ZeroizeOnDrop)]
pub struct Seed {
    pub(crate) bytes: [u8; SEED_BYTES],
    /// The site key that goes with it, for as long as the entry lives.
    #[zeroize(skip)]
    pub(crate) site_key: Option<KeyCheck>,
}

/// Client bytes, which must never reach an acceptor or a log line.
#[derive(Clone, Default)]
pub struct Plaintext(pub(crate) Bytes);

impl Entry {
    pub fn value(&self, address: Address) -> Option<&Value> {
        self.values.binary_search_by_key(&address, |it| it.address).ok().map(|at| &self.values[at])
    }

    /// False only for an entry that was decoded from bad bytes.
    pub fn has_own_values(&self) -> bool {
        self.values.is_sorted_by(|a, b| a.address < b.address)
            && self.values.iter().all(|it| it.address.slot == self.tag.slot)
            && self.values.iter().all(|it| it.body.fingerprint().is_some())
    }

    /// About what its batch and values take in memory or in a message.
    pub fn weight(&self) -> usize {
        self.batch.len() + self.values.iter().map(Value::weight).sum::<usize>()
    }
}

impl Seed {
    pub fn random(rng: &mut impl CryptoRng) -> Self {
        let mut seed = Self { bytes: [0; SEED_BYTES], site_key: None };
        rng.fill_bytes(&mut seed.bytes);
        seed
    }

    /// Only a dealer that has this key can deal the entry, or rebuild it.
    pub fn under(mut self, site_key: Option<KeyCheck>) -> Self {
        self.site_key = site_key;
        self
    }
}

impl Plaintext {
    pub fn new(bytes: impl Into<Bytes>) -> Self {
        Self(bytes.into())
    }

    /// The only way to the bytes: each caller is a place to review.
    pub fn expose(&self) -> &Bytes {
        &self.0
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl wire::Message for Entry {
    fn visit_bulk(&mut self, visit: &mut dyn FnMut(&mut Bytes)) {
        visit(&mut self.batch.0);
        Arc::make_mut(&mut self.values).visit_bulk(visit);
    }
}
