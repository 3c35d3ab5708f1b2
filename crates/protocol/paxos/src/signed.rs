//! A [`Signed`] statement is one that a keeper made, and that an acceptor only stores and relays.
//!
//! The paper believes what acceptors say. Here a keeper believes only what a keeper has signed, so
//! an acceptor that lies can leave a statement out or repeat an old one, and nothing more.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::ids::ShardId;

pub type Signature = [u8; 64];

/// The public half of the cluster's signing key.
pub trait Verify {
    fn verify(&self, message: &[u8], signature: &Signature) -> bool;
}

/// The cluster's signing key, which every keeper has and no acceptor does.
pub trait Sign: Verify + Send + Sync {
    fn sign(&self, message: &[u8]) -> Signature;
}

/// The default value of a statement claims nothing, and needs no signature.
pub trait Statement: Serialize + Default + PartialEq {
    /// Signed too, so that one kind of statement cannot pass for another.
    const LABEL: &'static str;
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Signed<T> {
    shard: ShardId,
    statement: T,
    /// In halves, because serde takes arrays of at most 32.
    signature: [[u8; 32]; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unverified {
    #[error("it is about another shard")]
    OtherShard,
    #[error("its signature is forged")]
    Forged,
}

/// Signs and verifies the statements of one shard.
#[derive(Clone)]
pub struct Signer {
    shard: ShardId,
    key: Arc<dyn Sign>,
}

impl<T: Statement> Signed<T> {
    pub fn shard(&self) -> ShardId {
        self.shard
    }

    /// For acceptors, which get it straight from a keeper, and for deciding whether to verify.
    pub fn unverified(&self) -> &T {
        &self.statement
    }

    pub fn verify(&self, shard: ShardId, key: &dyn Verify) -> Result<&T, Unverified> {
        let signature = self.signature.as_flattened().try_into().expect("two halves make 64");
        if self.statement == T::default() {
            Ok(&self.statement)
        } else if !key.verify(&message(self.shard, &self.statement), signature) {
            Err(Unverified::Forged)
        } else if self.shard != shard {
            Err(Unverified::OtherShard)
        } else {
            Ok(&self.statement)
        }
    }
}

impl Signer {
    pub fn new(shard: ShardId, key: Arc<dyn Sign>) -> Self {
        Self { shard, key }
    }

    pub fn sign<T: Statement>(&self, statement: T) -> Signed<T> {
        let bytes = self.key.sign(&message(self.shard, &statement));
        let (halves, _) = bytes.as_chunks();
        Signed { shard: self.shard, statement, signature: [halves[0], halves[1]] }
    }

    pub fn verify<'a, T: Statement>(&self, signed: &'a Signed<T>) -> Result<&'a T, Unverified> {
        signed.verify(self.shard, &*self.key)
    }
}

fn message<T: Statement>(shard: ShardId, statement: &T) -> Vec<u8> {
    postcard::to_stdvec(&(T::LABEL, shard, statement)).expect("a Vec has room")
}

impl<T: fmt::Debug> fmt::Debug for Signed<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Signed").field(&self.statement).finish()
    }
}

// A cluster has one key, so the shard tells signers apart.
impl fmt::Debug for Signer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Signer").field(&self.shard).finish()
    }
}

impl PartialEq for Signer {
    fn eq(&self, other: &Self) -> bool {
        self.shard == other.shard
    }
}

impl Eq for Signer {}

impl Hash for Signer {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.shard.hash(state);
    }
}

/// Signs with a 64-bit hash. A test's forger uses another number.
#[cfg(any(test, feature = "test-key"))]
pub struct TestKey(pub u64);

#[cfg(any(test, feature = "test-key"))]
mod test_key {
    use super::*;

    impl TestKey {
        pub fn signer(self, shard: ShardId) -> Signer {
            Signer::new(shard, Arc::new(self))
        }
    }

    impl Sign for TestKey {
        fn sign(&self, message: &[u8]) -> Signature {
            let mut hasher = std::hash::DefaultHasher::new();
            (self.0, message).hash(&mut hasher);
            let mut signature = [0; 64];
            signature[..8].copy_from_slice(&hasher.finish().to_le_bytes());
            signature
        }
    }

    impl Verify for TestKey {
        fn verify(&self, message: &[u8], signature: &Signature) -> bool {
            self.sign(message) == *signature
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::Ballot;

    const BALLOT: Ballot = Ballot { number: 3, nonce: 9 };

    #[test]
    fn a_statement_verifies_only_unchanged_under_its_own_key_and_shard() {
        let signer = TestKey(1).signer(ShardId(4));
        let signed = signer.sign(BALLOT);
        assert_eq!(signer.verify(&signed), Ok(&BALLOT));

        let raised = Signed { statement: Ballot { number: 4, ..BALLOT }, ..signed };
        assert_eq!(signer.verify(&raised), Err(Unverified::Forged));
        assert_eq!(TestKey(2).signer(ShardId(4)).verify(&signed), Err(Unverified::Forged));

        let neighbour = TestKey(1).signer(ShardId(5));
        assert_eq!(neighbour.verify(&signed), Err(Unverified::OtherShard));
        assert_eq!(
            neighbour.verify(&Signed { shard: ShardId(5), ..signed }),
            Err(Unverified::Forged)
        );
    }

    #[test]
    fn an_empty_disk_needs_no_signature() {
        let signer = TestKey(1).signer(ShardId(4));
        assert_eq!(signer.verify(&Signed::default()), Ok(&Ballot::default()));
    }
}
