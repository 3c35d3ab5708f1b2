//! The TLS settings of peer links and of the client port.

use std::sync::Arc;

use config::Cluster;
use rustls::client::Resumption;
use rustls::client::danger::HandshakeSignatureValid;
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::version::{TLS12, TLS13};
use rustls::{CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName};
use rustls::{RootCertStore, ServerConfig, SignatureScheme, SupportedProtocolVersion};

use crate::badge::Badge;
use crate::{Error, Result, pki};

/// One holder's certificate and key, and the authority that it trusts.
pub struct Credentials {
    pub badge: Badge,
    provider: Arc<CryptoProvider>,
    own: Arc<SingleCertAndKey>,
    roots: Arc<RootCertStore>,
    verifier: Arc<dyn ClientCertVerifier>,
}

impl Credentials {
    pub fn load(cluster: &Cluster, holder: &str) -> Result<Self> {
        let provider = Arc::new(provider());
        let mut roots = RootCertStore::empty();
        roots.add(pki::read_certificate(cluster, pki::AUTHORITY)?)?;
        let roots = Arc::new(roots);
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone())
            .build()
            .expect("there is a root, and no revocation list");

        let certificate = pki::read_certificate(cluster, holder)?;
        let badge = Badge::read(&certificate)
            .map_err(|error| Error::file(&pki::certificate_path(cluster, holder), error))?;
        let path = pki::key_path(cluster, holder);
        let key = PrivateKeyDer::from_pem_file(&path).map_err(|error| Error::file(&path, error))?;
        let own = CertifiedKey::from_der(vec![certificate], key, &provider)
            .map_err(|error| Error::file(&path, error))?;
        Ok(Self { badge, provider, own: Arc::new(own.into()), roots, verifier })
    }

    pub fn for_dialing(&self) -> Result<Arc<ClientConfig>> {
        let mut config = ClientConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(self.roots.clone())
            .with_client_cert_resolver(self.own.clone());
        // All nodes share one host name, so a session would be offered to the wrong one.
        config.resumption = Resumption::disabled();
        Ok(Arc::new(config))
    }

    pub fn for_peer_port(&self) -> Result<Arc<ServerConfig>> {
        let mut config = self.server(&[&TLS13], self.verifier.clone())?;
        config.send_tls13_tickets = 0;
        Ok(Arc::new(config))
    }

    pub fn for_client_port(&self) -> Result<Arc<ServerConfig>> {
        // Some stock clients offer nothing newer than TLS 1.2.
        let verifier = Arc::new(ClientsOnly(self.verifier.clone()));
        let mut config = self.server(&[&TLS13, &TLS12], verifier)?;
        config.alpn_protocols = vec![b"h2".to_vec()];
        Ok(Arc::new(config))
    }

    fn server(
        &self,
        versions: &[&'static SupportedProtocolVersion],
        verifier: Arc<dyn ClientCertVerifier>,
    ) -> Result<ServerConfig> {
        Ok(ServerConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(versions)?
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(self.own.clone()))
    }
}

fn provider() -> CryptoProvider {
    use aws_lc_rs::cipher_suite::*;
    let cipher_suites = vec![
        TLS13_AES_128_GCM_SHA256,
        TLS13_AES_256_GCM_SHA384,
        TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256,
        TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384,
    ];
    CryptoProvider { cipher_suites, ..aws_lc_rs::default_provider() }
}

/// Narrows a verifier to certificates with a client's badge.
#[derive(Debug)]
struct ClientsOnly(Arc<dyn ClientCertVerifier>);

type Verdict<T> = std::result::Result<T, rustls::Error>;

impl ClientCertVerifier for ClientsOnly {
    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Verdict<ClientCertVerified> {
        let verified = self.0.verify_client_cert(certificate, intermediates, now)?;
        match Badge::read(certificate) {
            Ok(Badge::Client) => Ok(verified),
            _ => Err(CertificateError::ApplicationVerificationFailure.into()),
        }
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
