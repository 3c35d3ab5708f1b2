//! An [`Entry`] is a slot as keepers know it: all that is needed to deal the same shares again.

use bytes::Bytes;
use paxos::Tag;
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use zeroize::ZeroizeOnDrop;

pub const SEED_BYTES: usize = 32;

/// Cheap to clone. Lacks `Debug` on purpose, as do its secret parts.
#[derive(Clone, Serialize, Deserialize)]
pub struct Entry {
    pub tag: Tag,
    pub seed: Seed,
    #[serde(skip)]
    pub batch: Plaintext,
}

/// The secret from which a dealing's key and all its polynomials derive. Draw one for each
/// entry: two batches under one seed and one tag would reveal their difference.
#[derive(Clone, Serialize, Deserialize, ZeroizeOnDrop)]
pub struct Seed(pub(crate) [u8; SEED_BYTES]);

/// Client bytes, which must never reach an acceptor or a log line.
#[derive(Clone, Default)]
pub struct Plaintext(Bytes);

impl Seed {
    pub fn random(rng: &mut impl CryptoRng) -> Self {
        let mut seed = Self([0; SEED_BYTES]);
        rng.fill_bytes(&mut seed.0);
        seed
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
    }
}
