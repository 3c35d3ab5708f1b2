//! Shows a new certificate on a link that is already open.
//!
//! TLS 1.3 cannot. Without this, revoking the old certificate would break every link that began
//! under it, and the writes that they were carrying would get an unknown outcome. As in RFC 9261,
//! the node signs secrets that only the two ends of these very connections have, so the signature
//! is of no use on any other.

use aws_lc_rs::signature::{ECDSA_P256_SHA256_ASN1, UnparsedPublicKey};
use bytes::Bytes;
use rustls::SignatureScheme::ECDSA_NISTP256_SHA256;
use rustls::pki_types::CertificateDer;
use serde::{Deserialize, Serialize};

use crate::keyring::Proof;
use crate::link::Stream;
use crate::short_chains::CHAIN_BYTES_MAX;
use crate::tls::Credentials;
use crate::{Error, Result, pki};

/// No message begins like this: each begins with a varint, and none is so long.
const MARK: &[u8] = &[0xff; 10];
/// A chain, and a signature.
const BYTES_MAX: usize = CHAIN_BYTES_MAX + 256;
const LABEL: &[u8] = b"EXPORTER-blindlog-renewal";

/// What a renewal on one link must sign.
pub struct Challenge(pub Vec<u8>);

#[derive(Serialize, Deserialize)]
struct Renewal {
    chain: Vec<Vec<u8>>,
    signature: Vec<u8>,
}

impl wire::Message for Renewal {}

pub fn is_renewal(frame: &[u8]) -> bool {
    frame.starts_with(MARK)
}

impl Challenge {
    pub fn of(streams: &[Stream]) -> Result<Self> {
        let mut text = LABEL.to_vec();
        for stream in streams {
            text.extend(match stream {
                Stream::Client(it) => {
                    it.get_ref().1.export_keying_material([0; 32], LABEL, None)?
                }
                Stream::Server(it) => {
                    it.get_ref().1.export_keying_material([0; 32], LABEL, None)?
                }
            });
        }
        Ok(Self(text))
    }

    /// `None` unless the key is of the kind that blindlog makes.
    pub fn answer(&self, own: &Credentials) -> Option<Vec<Bytes>> {
        let signature =
            own.certified.key.choose_scheme(&[ECDSA_NISTP256_SHA256])?.sign(&self.0).ok()?;
        let chain = own.certified.cert.iter().map(|certificate| certificate.to_vec()).collect();
        Some([vec![Bytes::from(MARK)], wire::encode(Renewal { chain, signature })].concat())
    }

    /// Checks that the sender has the key of a certificate that `own` trusts.
    pub fn check(&self, frame: &Bytes, own: &Credentials) -> Result<Proof> {
        let body = frame.strip_prefix(MARK).filter(|body| body.len() <= BYTES_MAX);
        let Renewal { chain, signature } =
            wire::decode(frame.slice_ref(body.ok_or(wire::Malformed)?))?;
        let chain = Vec::from_iter(chain.into_iter().map(CertificateDer::from));
        let proof = Proof::of(&chain)?;
        proof.check(own)?;
        let certificate = pki::parse(&chain[0])?;
        let key = &certificate.public_key().subject_public_key.data;
        UnparsedPublicKey::new(&ECDSA_P256_SHA256_ASN1, key)
            .verify(&self.0, &signature)
            .map_err(|_| Error::Tls(rustls::CertificateError::BadSignature.into()))?;
        Ok(proof)
    }
}
