//! The TLS settings of peer links and of the client port.

use std::path::Path;
use std::sync::Arc;

use config::{Cluster, Role};
use rustls::client::Resumption;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerifier};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{NoServerSessionStorage, WebPkiClientVerifier};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::version::{TLS12, TLS13};
use rustls::{CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName};
use rustls::{RootCertStore, ServerConfig, SignatureScheme, SupportedProtocolVersion};

use crate::cert_identity::{Bearer, CertIdentity};
use crate::node_verifier::{NodeVerifier, no_name};
use crate::pki::Summary;
use crate::short_chains::ShortChains;
use crate::{Error, Result, pki};

/// One holder's certificate and key, and the authorities that it trusts.
pub struct Credentials {
    pub cert: CertIdentity,
    pub summary: Summary,
    pub certified: Arc<CertifiedKey>,
    trust: Trust,
}

struct Trust {
    provider: Arc<CryptoProvider>,
    of_servers: Arc<dyn ServerCertVerifier>,
    of_clients: Arc<dyn ClientCertVerifier>,
}

impl Credentials {
    pub fn load(cluster: &Cluster, holder: &str) -> Result<Self> {
        let [trusted, key, certificate] = pki::files_of(cluster, holder);
        Self::read(&trusted, &key, &certificate)
    }

    /// Fails unless the three files go together, and the certificate is valid now.
    pub fn read(trusted: &Path, key: &Path, certificate: &Path) -> Result<Self> {
        let authorities = pki::read_certificates(trusted)?;
        let trust = Trust::in_these(&authorities).map_err(|error| Error::file(trusted, error))?;
        let chain = pki::read_certificates(certificate)?;
        let cert =
            CertIdentity::read(&chain[0]).map_err(|error| Error::file(certificate, error))?;
        let now = UnixTime::now();
        trust.verify(&chain, now).map_err(|error| {
            let problem = format!("it is not valid under {}: {error}", trusted.display());
            Error::file(certificate, problem)
        })?;
        let vouches = |alone: &&[CertificateDer]| {
            Trust::in_these(alone).is_ok_and(|trust| trust.verify(&chain, now).is_ok())
        };
        let authority = authorities.chunks(1).rfind(vouches).expect("one of them did just now");
        let summary = Summary::of(&[&chain, authority].concat(), &authorities)?;
        let secret = PrivateKeyDer::from_pem_file(key).map_err(|error| Error::file(key, error))?;
        let certified = CertifiedKey::from_der(chain, secret, &trust.provider)
            .map_err(|error| Error::file(key, error))?;
        Ok(Self { cert, summary, certified: Arc::new(certified), trust })
    }

    /// Checks that a trusted authority vouched for the first certificate at that time.
    pub fn verify(&self, chain: &[CertificateDer], time: UnixTime) -> Result<()> {
        Ok(self.trust.verify(chain, time)?)
    }

    pub fn for_dialing(&self) -> Result<Arc<ClientConfig>> {
        let mut config = ClientConfig::builder_with_provider(self.trust.provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(self.trust.of_servers.clone())
            .with_client_cert_resolver(Arc::new(SingleCertAndKey::from(self.certified.clone())));
        // Nodes are dialled without a host name, so a session would be offered to the wrong one.
        config.resumption = Resumption::disabled();
        Ok(Arc::new(config))
    }

    pub fn for_peer_port(&self) -> Result<Arc<ServerConfig>> {
        let mut config = self.server(&[&TLS13], self.trust.of_clients.clone())?;
        config.send_tls13_tickets = 0;
        Ok(Arc::new(config))
    }

    pub fn for_client_port(&self) -> Result<Arc<ServerConfig>> {
        // Some stock clients offer nothing newer than TLS 1.2.
        let verifier = Arc::new(ClientsOnly(self.trust.of_clients.clone()));
        let mut config = self.server(&[&TLS13, &TLS12], verifier)?;
        // A resumed session would skip the verifier.
        (config.session_storage, config.send_tls13_tickets) =
            (Arc::new(NoServerSessionStorage {}), 0);
        // HTTP/1.1 only so that its callers can be told why they are refused.
        config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        Ok(Arc::new(config))
    }

    fn server(
        &self,
        versions: &[&'static SupportedProtocolVersion],
        verifier: Arc<dyn ClientCertVerifier>,
    ) -> Result<ServerConfig> {
        Ok(ServerConfig::builder_with_provider(self.trust.provider.clone())
            .with_protocol_versions(versions)?
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(Arc::new(SingleCertAndKey::from(self.certified.clone()))))
    }
}

/// Whether a node that trusts `authority` would take `certificate` now.
pub fn check_issued_by(authority: &CertificateDer, certificate: CertificateDer) -> Verdict<()> {
    Trust::in_these(std::slice::from_ref(authority))?.verify(&[certificate], UnixTime::now())
}

impl Trust {
    fn in_these(authorities: &[CertificateDer]) -> Verdict<Self> {
        const BUILDS: &str = "there is a root, and no revocation list";
        let mut roots = RootCertStore::empty();
        authorities.iter().try_for_each(|authority| roots.add(authority.clone()))?;
        let (roots, provider) = (Arc::new(roots), Arc::new(provider()));
        let algorithms = provider.signature_verification_algorithms;
        let servers = NodeVerifier { roots: roots.clone(), algorithms };
        let clients = WebPkiClientVerifier::builder_with_provider(roots, provider.clone());
        let of_servers = Arc::new(ShortChains(Arc::new(servers)));
        let of_clients = Arc::new(ShortChains(clients.build().expect(BUILDS)));
        Ok(Self { provider, of_servers, of_clients })
    }

    /// An acceptor only ever answers, a client only calls, and a keeper does both.
    fn verify(&self, chain: &[CertificateDer], time: UnixTime) -> Verdict<()> {
        let (own, rest) = chain.split_first().ok_or(rustls::Error::NoCertificatesPresented)?;
        let role = CertIdentity::read(own).ok().and_then(|cert| match cert.bearer {
            Bearer::Node { role, .. } => Some(role),
            Bearer::Client { .. } => None,
        });
        if role.is_some() {
            self.of_servers.verify_server_cert(own, rest, &no_name(), &[], time)?;
        }
        if role != Some(Role::Acceptor) {
            self.of_clients.verify_client_cert(own, rest, time)?;
        }
        Ok(())
    }
}

fn provider() -> CryptoProvider {
    use aws_lc_rs::cipher_suite::*;
    let mut cipher_suites = vec![
        TLS13_AES_128_GCM_SHA256,
        TLS13_AES_256_GCM_SHA384,
        TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256,
        TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384,
    ];
    // The same cipher. Only `ring` has code for the vector AES of processors without AVX-512.
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("vaes") && !is_x86_feature_detected!("avx512f") {
        cipher_suites[0] = rustls::crypto::ring::cipher_suite::TLS13_AES_128_GCM_SHA256;
    }
    CryptoProvider { cipher_suites, ..aws_lc_rs::default_provider() }
}

/// Narrows a verifier to certificates with a client's identity.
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
        match CertIdentity::read(certificate) {
            Ok(CertIdentity { bearer: Bearer::Client { .. }, .. }) => Ok(verified),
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
