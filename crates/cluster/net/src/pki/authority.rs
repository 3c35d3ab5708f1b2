//! An [`Authority`] issues certificates. It is blindlog's own, or one that already existed.

use std::fs;
use std::path::Path;
use std::time::Duration;

use config::Cluster;
use rcgen::PublicKeyData;
use rcgen::{BasicConstraints, CertificateParams, IsCa, Issuer, KeyPair, KeyUsagePurpose};
use rustls::pki_types::CertificateDer;
use time::OffsetDateTime;

use super::{AUTHORITY, certificate_path, holders, key_path, profile, read_certificates};
use super::{save, summary, trusted, write_whole};
use crate::cert_identity::key_id;
use crate::{Error, Result, tls};

const DAY: Duration = Duration::from_secs(24 * 3600);
/// Stock clients trust a keeper's stolen certificate until it expires, so it is not for ever.
pub const LIFETIME: Duration = DAY.saturating_mul(2 * 365);
pub const AUTHORITY_LIFETIME: Duration = DAY.saturating_mul(10 * 365);
/// A new certificate must work on a machine whose clock is behind.
const CLOCK_SKEW: Duration = DAY;

pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    certificate: CertificateDer<'static>,
}

impl Authority {
    /// The one that issues for the cluster.
    pub fn load(cluster: &Cluster) -> Result<Self> {
        Self::read(&certificate_path(cluster, AUTHORITY), &key_path(cluster, AUTHORITY))
    }

    /// Picks the last certificate that goes with the key, and ignores any others.
    pub fn read(certificates: &Path, key: &Path) -> Result<Self> {
        let pem = fs::read_to_string(key).map_err(|error| Error::file(key, error))?;
        let pair = KeyPair::from_pem(&pem).map_err(|_| {
            Error::file(key, "expected an RSA, ECDSA or Ed25519 key in PEM form, not encrypted")
        })?;
        let id = key_id(&pair.subject_public_key_info());
        let is_its = |der: &CertificateDer| {
            summary::parse(der).is_ok_and(|it| it.is_ca() && key_id(it.public_key().raw) == id)
        };
        let certificate = read_certificates(certificates)?.into_iter().rfind(is_its);
        let certificate = certificate.ok_or_else(|| {
            Error::file(certificates, format!("it has no CA certificate for {}", key.display()))
        })?;
        Ok(Self { issuer: Issuer::from_ca_cert_der(&certificate, pair)?, certificate })
    }

    /// A new one, which nobody trusts until it takes over.
    pub fn generate(cluster: &Cluster) -> Result<Self> {
        let key = profile::new_key()?;
        // Some clients try only the first authority of a name.
        let id = key_id(&key.subject_public_key_info());
        let mut params = profile::named(&format!("blindlog {} authority {id}", cluster.id), &[])?;
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        make_valid(&mut params, AUTHORITY_LIFETIME);
        let certificate = params.self_signed(&key)?.into();
        Ok(Self { issuer: Issuer::new(params, key), certificate })
    }

    /// `file` is where it was read.
    pub fn check_has_not_expired(&self, file: &Path) -> Result<()> {
        trusted::check_has_not_expired(&self.certificate, file)
    }

    /// Becomes the one that issues for the cluster. Earlier ones stay trusted.
    pub fn take_over(&self, cluster: &Cluster) -> Result<()> {
        holders(cluster).try_for_each(|holder| self.rehearse(cluster, holder))?;
        write_whole(&key_path(cluster, AUTHORITY), &self.issuer.key().serialize_pem(), 0o600)?;
        trusted::add(cluster, self.certificate.clone())
    }

    /// Gives a node or a client a new key and a certificate, which for a node is of its present
    /// generation. Its earlier certificates stay valid.
    pub fn issue(&self, cluster: &Cluster, holder: &str, lifetime: Duration) -> Result<()> {
        self.rehearse(cluster, holder)?;
        let (certificate, key) = self.sign(cluster, holder, lifetime)?;
        save(cluster, &[certificate], &key.serialize_pem())
    }

    /// Fails if nodes would refuse what it signs for `holder`. An existing CA may have name
    /// constraints, or a name that rcgen cannot copy.
    fn rehearse(&self, cluster: &Cluster, holder: &str) -> Result<()> {
        let (certificate, _) = self.sign(cluster, holder, LIFETIME)?;
        tls::check_issued_by(&self.certificate, certificate)
            .map_err(|cause| Error::UnfitAuthority { holder: holder.to_owned(), cause })
    }

    fn sign(
        &self,
        cluster: &Cluster,
        holder: &str,
        lifetime: Duration,
    ) -> Result<(CertificateDer<'static>, KeyPair)> {
        let mut params = profile::of(cluster, holder)?;
        // etcd's proxy refuses a client's certificate that has a common name. Other authorities want one.
        if cluster.node(holder).is_none() {
            params.distinguished_name.remove(rcgen::DnType::CommonName);
            params.distinguished_name.push(rcgen::DnType::OrganizationalUnitName, holder);
        }
        params.use_authority_key_identifier_extension = true;
        make_valid(&mut params, lifetime.min(AUTHORITY_LIFETIME));
        let key = profile::new_key()?;
        // It orders the certificates of one second. The first byte keeps it positive and whole.
        let fraction = params.not_before.nanosecond().to_be_bytes();
        let id = key_id(&key.subject_public_key_info()).0.to_be_bytes();
        params.serial_number = Some([&[1][..], &fraction, &id].concat().into());
        Ok((params.signed_by(&key, &self.issuer)?.into(), key))
    }
}

fn make_valid(params: &mut CertificateParams, lifetime: Duration) {
    let now = OffsetDateTime::now_utc();
    (params.not_before, params.not_after) = (now - CLOCK_SKEW, now + lifetime);
}
