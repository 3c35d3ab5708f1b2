//! A cluster's certificate authority, and the files in its `pki/` folder.
//!
//! Each holder has `NAME.pem` and `NAME-key.pem`. A certificate allows no more than its role needs:
//!
//! | holder | may call | may answer as |
//! |---|---|---|
//! | client | yes | nothing |
//! | keeper | yes | a node, and its client host |
//! | acceptor | no | a node |
//!
//! Stock clients check only the host name, so an acceptor's certificate names no real host: with
//! one, it could pose as a keeper and be sent records in the clear.

use std::fs::{self, File, Permissions};
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use config::{Cluster, Node, Role};
use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{BasicConstraints, CertificateParams, DistinguishedName, DnType, IsCa, Issuer};
use rcgen::{KeyPair, KeyUsagePurpose, SanType};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use time::{Duration, OffsetDateTime};

use crate::badge::Badge;
use crate::{Error, Result};

pub const AUTHORITY: &str = "ca";
pub const CLIENT: &str = "client";

/// The host name in every node's certificate. Nodes tell each other apart by badge.
pub(crate) const ANY_NODE: &str = "node.blindlog.invalid";
/// The names by which a machine knows itself.
pub const LOOPBACK: [&str; 3] = ["localhost", "127.0.0.1", "::1"];

const LIFETIME: Duration = Duration::days(10 * 365);
/// A new certificate must work on a machine whose clock is behind.
const CLOCK_SKEW: Duration = Duration::days(1);

pub fn certificate_path(cluster: &Cluster, holder: &str) -> PathBuf {
    cluster.pki_dir().join(format!("{holder}.pem"))
}

pub fn key_path(cluster: &Cluster, holder: &str) -> PathBuf {
    cluster.pki_dir().join(format!("{holder}-key.pem"))
}

/// Makes a new authority, and certificates for clients and for every node.
pub fn create(cluster: &Cluster) -> Result<()> {
    let authority_path = certificate_path(cluster, AUTHORITY);
    if authority_path.exists() {
        return Err(Error::file(&authority_path, "the cluster already has an authority"));
    }
    let folder = cluster.pki_dir();
    fs::create_dir_all(&folder).map_err(|error| Error::file(&folder, error))?;

    let mut params = named(&format!("blindlog cluster {}", cluster.id), Vec::new())?;
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    let key = KeyPair::generate()?;
    let authority = Issuer::from_params(&params, &key);

    let mut client = leaf(CLIENT, &Badge::Client, Vec::new())?;
    client.extended_key_usages = vec![ClientAuth];
    sign(cluster, CLIENT, &client, &authority)?;
    for node in cluster.nodes() {
        sign(cluster, &node.name, &for_node(node)?, &authority)?;
    }
    // Last, so that an interrupted run can simply be repeated.
    save(cluster, AUTHORITY, &params.self_signed(&key)?, &key)
}

/// The cluster's authority, with its key.
pub struct Authority(Issuer<'static, KeyPair>);

impl Authority {
    pub fn load(cluster: &Cluster) -> Result<Self> {
        let path = key_path(cluster, AUTHORITY);
        let pem = fs::read_to_string(&path).map_err(|error| Error::file(&path, error))?;
        let key = KeyPair::from_pem(&pem).map_err(|error| Error::file(&path, error))?;
        Ok(Self(Issuer::from_ca_cert_der(&read_certificate(cluster, AUTHORITY)?, key)?))
    }

    /// Gives `node` a new key, and a certificate of its present generation.
    pub fn issue(&self, cluster: &Cluster, node: &Node) -> Result<()> {
        sign(cluster, &node.name, &for_node(node)?, &self.0)
    }
}

pub(crate) fn read_certificate(cluster: &Cluster, holder: &str) -> Result<CertificateDer<'static>> {
    let path = certificate_path(cluster, holder);
    CertificateDer::from_pem_file(&path).map_err(|error| Error::file(&path, error))
}

fn for_node(node: &Node) -> Result<CertificateParams> {
    let mut hosts = vec![ANY_NODE];
    match node.client_host() {
        Some(host) if LOOPBACK.contains(&host) => hosts.extend(LOOPBACK),
        host => hosts.extend(host),
    }
    let hosts = hosts.into_iter().map(str::to_owned).collect();
    let mut params = leaf(&node.name, &Badge::of(node), hosts)?;
    params.extended_key_usages = match node.role {
        Role::Keeper => vec![ServerAuth, ClientAuth],
        Role::Acceptor => vec![ServerAuth],
    };
    Ok(params)
}

fn leaf(name: &str, badge: &Badge, hosts: Vec<String>) -> Result<CertificateParams> {
    let mut params = named(name, hosts)?;
    params.subject_alt_names.push(SanType::URI(badge.to_uri().try_into()?));
    params.is_ca = IsCa::ExplicitNoCa;
    params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    params.use_authority_key_identifier_extension = true;
    Ok(params)
}

fn named(name: &str, hosts: Vec<String>) -> Result<CertificateParams> {
    let mut params = CertificateParams::new(hosts)?;
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, name);
    let now = OffsetDateTime::now_utc();
    (params.not_before, params.not_after) = (now - CLOCK_SKEW, now + LIFETIME);
    Ok(params)
}

fn sign(
    cluster: &Cluster,
    holder: &str,
    params: &CertificateParams,
    authority: &Issuer<impl rcgen::SigningKey>,
) -> Result<()> {
    let key = KeyPair::generate()?;
    save(cluster, holder, &params.signed_by(&key, authority)?, &key)
}

fn save(
    cluster: &Cluster,
    holder: &str,
    certificate: &rcgen::Certificate,
    key: &KeyPair,
) -> Result<()> {
    write_whole(&key_path(cluster, holder), &key.serialize_pem(), 0o600)?;
    write_whole(&certificate_path(cluster, holder), &certificate.pem(), 0o644)
}

/// Replaces a file so that a reader, or a power cut, finds all of the old text or all of the new.
pub fn write_whole(path: &Path, text: &str, mode: u32) -> Result<()> {
    let write = || -> std::io::Result<()> {
        let path = std::path::absolute(path)?;
        let folder = path.parent().unwrap_or(&path);
        // Readable by the owner alone from the moment it exists.
        let mut file = tempfile::NamedTempFile::new_in(folder)?;
        file.write_all(text.as_bytes())?;
        file.as_file().set_permissions(Permissions::from_mode(mode))?;
        file.as_file().sync_all()?;
        file.persist(&path)?;
        File::open(folder)?.sync_all()
    };
    write().map_err(|error| Error::file(path, error))
}
