//! [`ShortChains`] refuses a chain of certificates that would be costly to refute.
//!
//! Anyone who can reach a port can show a chain. The search for a path through it takes time that
//! is exponential in the number of certificates with the same subject, and holds its thread.

use std::collections::HashSet;
use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{DigitallySignedStruct, DistinguishedName, SignatureScheme};

use crate::pki;

/// No longer path would verify anyway.
const INTERMEDIATES_MAX: usize = 6;
/// Seven certificates with RSA keys of 4,096 bits take about 12 KiB.
pub const CHAIN_BYTES_MAX: usize = 16 << 10;

type Verdict<T> = Result<T, rustls::Error>;

/// Wraps a verifier of servers or of clients.
#[derive(Debug)]
pub struct ShortChains<V: ?Sized>(pub Arc<V>);

/// An authority that has changed its key appears twice, so one subject may.
fn check(own: &CertificateDer, intermediates: &[CertificateDer]) -> Verdict<()> {
    let refuse = |problem| Err(rustls::Error::General(format!("the certificate chain {problem}")));
    if intermediates.len() > INTERMEDIATES_MAX {
        return refuse(format!("has more than {INTERMEDIATES_MAX} intermediate authorities"));
    }
    if intermediates.iter().chain([own]).map(|it| it.len()).sum::<usize>() > CHAIN_BYTES_MAX {
        return refuse(format!("is larger than {CHAIN_BYTES_MAX} bytes"));
    }
    let subject = |it| pki::parse(it).map(|it| it.subject().as_raw().to_vec());
    let Ok(subjects) = intermediates.iter().map(subject).collect::<Result<HashSet<_>, _>>() else {
        return refuse("has an intermediate authority that cannot be read".into());
    };
    if subjects.len() + 1 < intermediates.len() {
        return refuse("repeats the names of its intermediate authorities".into());
    }
    Ok(())
}

impl<V: ServerCertVerifier + ?Sized> ServerCertVerifier for ShortChains<V> {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Verdict<ServerCertVerified> {
        check(certificate, intermediates)?;
        self.0.verify_server_cert(certificate, intermediates, name, ocsp, now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Verdict<HandshakeSignatureValid> {
        self.0.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Verdict<HandshakeSignatureValid> {
        self.0.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_verify_schemes()
    }
}

impl<V: ClientCertVerifier + ?Sized> ClientCertVerifier for ShortChains<V> {
    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Verdict<ClientCertVerified> {
        check(certificate, intermediates)?;
        self.0.verify_client_cert(certificate, intermediates, now)
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.0.root_hint_subjects()
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Verdict<HandshakeSignatureValid> {
        self.0.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Verdict<HandshakeSignatureValid> {
        self.0.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_verify_schemes()
    }
}
