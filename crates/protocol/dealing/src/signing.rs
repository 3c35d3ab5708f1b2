//! The cluster's Ed25519 key pair. Keepers sign what they will later take back from acceptors,
//! so that an acceptor can only relay such a statement, and never make one up.

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use paxos::{Sign, Signature, Verify};
use rand::CryptoRng;
use zeroize::Zeroizing;

const KEY_BYTES: usize = 32;

/// A secret that all keepers share. Wiped when dropped; the library does so for its own copy.
pub struct SigningKey {
    seed: Zeroizing<[u8; KEY_BYTES]>,
    pair: Ed25519KeyPair,
}

/// The public half of a [`SigningKey`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VerifyingKey(pub [u8; KEY_BYTES]);

impl SigningKey {
    pub fn random(rng: &mut impl CryptoRng) -> Self {
        let mut seed = Zeroizing::new([0; KEY_BYTES]);
        rng.fill_bytes(&mut *seed);
        Self::from_seed(seed)
    }

    /// `None` unless there are 32 bytes. Any 32 are a key.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        Some(Self::from_seed(Zeroizing::new(bytes.try_into().ok()?)))
    }

    /// The only way to the bytes: each caller is a place to review.
    pub fn expose(&self) -> &[u8] {
        &*self.seed
    }

    pub fn verifying_key(&self) -> VerifyingKey {
        VerifyingKey(self.pair.public_key().as_ref().try_into().expect("it has 32 bytes"))
    }

    fn from_seed(seed: Zeroizing<[u8; KEY_BYTES]>) -> Self {
        let pair = Ed25519KeyPair::from_seed_unchecked(&*seed).expect("any 32 bytes are a seed");
        Self { seed, pair }
    }
}

impl Sign for SigningKey {
    /// The same message always gets the same signature.
    fn sign(&self, message: &[u8]) -> Signature {
        self.pair.sign(message).as_ref().try_into().expect("an Ed25519 signature has 64 bytes")
    }
}

impl Verify for SigningKey {
    fn verify(&self, message: &[u8], signature: &Signature) -> bool {
        self.verifying_key().verify(message, signature)
    }
}

impl Verify for VerifyingKey {
    fn verify(&self, message: &[u8], signature: &Signature) -> bool {
        UnparsedPublicKey::new(&ED25519, &self.0).verify(message, signature).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// RFC 8032, section 7.1, test 2.
    #[test]
    fn it_is_standard_ed25519() {
        let seed = "4ccd089b28ff96da9db6c346ec114e0f5b8a319f35aba624da8cf6ed4fb8a6fb";
        let key = SigningKey::from_bytes(&hex::decode(seed).unwrap()).unwrap();
        assert_eq!(hex::encode(key.expose()), seed);
        assert_eq!(
            hex::encode(key.verifying_key().0),
            "3d4017c3e843895a92b70aa74d1b7ebc9c982ccf2ec4968cc0cd55f12af4660c"
        );
        assert_eq!(
            hex::encode(key.sign(b"r")),
            "92a009a9f0d4cab8720e820b5f642540a2b27b5416503f8fb3762223ebdb69da\
             085ac1e43e15996e458f3613d0f11d8c387b2eaeb4302aeeb00d291612bb0c00"
        );
    }

    #[test]
    fn a_signature_fits_one_message_and_one_key() {
        let [key, other] = [(); 2].map(|()| SigningKey::random(&mut rand::rng()));
        let (public, signature) = (key.verifying_key(), key.sign(b"trim 7"));
        assert!(public.verify(b"trim 7", &signature));
        assert!(!public.verify(b"trim 8", &signature));
        assert!(!other.verifying_key().verify(b"trim 7", &signature));
        for byte in 0..signature.len() {
            let mut altered = signature;
            altered[byte] ^= 1;
            assert!(!public.verify(b"trim 7", &altered));
        }
    }
}
