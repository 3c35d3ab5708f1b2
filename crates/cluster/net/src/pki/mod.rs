//! The files in a cluster's `pki/` folder.
//!
//! `ca.pem` holds the authorities that are trusted: one, or two while one takes over from another.
//! Each holder has `NAME.pem` and `NAME-key.pem`. Only the administrator's folder has `ca-key.pem`,
//! and `issued/`, with every certificate that it has issued.

mod authority;
mod profile;
mod requests;
mod summary;
mod trusted;

use std::fs::{self, Permissions};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use config::{Cluster, KeyId};
use rcgen::{KeyPair, PublicKeyData};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

pub use authority::{Authority, LIFETIME};
pub use profile::{LOOPBACK, lacks_a_host, with_new_hosts};
pub use requests::{accept, is_requested, request};
pub use summary::Summary;
pub use trusted::{authorities_for_openssl, has_outside_authority, issuing_authority};
pub use trusted::{retire_earlier_authorities, trust_outside_authority};

use crate::cert_identity::{CertIdentity, key_id};
use crate::{Error, Result};

pub(crate) use summary::parse;

pub const AUTHORITY: &str = "ca";
pub const CLIENT: &str = config::ADMINISTRATOR;

pub fn certificate_path(cluster: &Cluster, holder: &str) -> PathBuf {
    cluster.pki_dir().join(format!("{holder}.pem"))
}

pub fn key_path(cluster: &Cluster, holder: &str) -> PathBuf {
    cluster.pki_dir().join(format!("{holder}-key.pem"))
}

/// All that `holder` needs: whom to trust, its key, and its certificate.
pub fn files_of(cluster: &Cluster, holder: &str) -> [PathBuf; 3] {
    let trusted = certificate_path(cluster, AUTHORITY);
    [trusted, key_path(cluster, holder), certificate_path(cluster, holder)]
}

/// The names of all nodes and clients.
pub fn holders(cluster: &Cluster) -> impl Iterator<Item = &str> {
    let nodes = cluster.nodes().iter().map(|node| node.name.as_str());
    nodes.chain(cluster.clients().map(|client| client.name.as_str()))
}

/// Makes a first authority, and certificates that last as long as it for every node and client.
pub fn create(cluster: &Cluster) -> Result<()> {
    let authority_path = certificate_path(cluster, AUTHORITY);
    if folders::exists(&authority_path)? {
        return Err(Error::file(&authority_path, "the cluster already has an authority"));
    }
    let authority = Authority::generate(cluster)?;
    for holder in holders(cluster) {
        authority.issue(cluster, holder, authority::AUTHORITY_LIFETIME)?;
    }
    // Last, so that an interrupted run can simply be repeated.
    authority.take_over(cluster)
}

/// Returns once the holder's certificate has begun to be valid, if that is soon: the clock of its
/// authority may be ahead of ours. Whatever else is wrong with it, loading it will say.
pub fn await_validity(cluster: &Cluster, holder: &str) {
    const SOON_SECONDS: i64 = 600;
    let seconds_left = || {
        let chain = read_certificates(&certificate_path(cluster, holder)).ok()?;
        let starts = chain.iter().filter_map(|it| Some(parse(it).ok()?.validity().not_before));
        let left = starts.max()?.timestamp() - time::OffsetDateTime::now_utc().unix_timestamp();
        (1..=SOON_SECONDS).contains(&left).then_some(left)
    };
    if let Some(left) = seconds_left() {
        tracing::warn!("waiting {left} s for the certificate of {holder} to become valid");
    }
    while seconds_left().is_some() {
        std::thread::sleep(std::time::Duration::from_millis(250));
    }
}

/// What the certificate that is filed under `holder` says. In a bundle, it may name another.
pub fn identity_of(cluster: &Cluster, holder: &str) -> Result<CertIdentity> {
    CertIdentity::read(&read_certificates(&certificate_path(cluster, holder))?[0])
}

/// The keys of all the certificates that this folder has given `holder`.
pub fn issued_keys(cluster: &Cluster, holder: &str) -> Result<Vec<KeyId>> {
    let folder = issued_path(cluster, holder);
    let files = fs::read_dir(&folder).and_then(Iterator::collect::<std::io::Result<Vec<_>>>);
    let key_in =
        |file: &fs::DirEntry| Ok(CertIdentity::read(&read_certificates(&file.path())?[0])?.key);
    // A command that was killed may have left a temporary file.
    let is_record = |file: &&fs::DirEntry| file.path().extension().is_some_and(|it| it == "pem");
    match files {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        files => files
            .map_err(|error| Error::file(&folder, error))?
            .iter()
            .filter(is_record)
            .map(key_in)
            .collect(),
    }
}

/// Whether `key`, in PEM form, is one for which this folder has given `holder` a certificate.
pub fn has_issued(cluster: &Cluster, holder: &str, key: &str) -> Result<bool> {
    let Ok(pair) = KeyPair::from_pem(key) else { return Ok(false) };
    Ok(issued_keys(cluster, holder)?.contains(&key_id(&pair.subject_public_key_info())))
}

fn issued_path(cluster: &Cluster, holder: &str) -> PathBuf {
    cluster.pki_dir().join("issued").join(holder)
}

/// Files a certificate and its key, in place of the holder's last.
fn save(cluster: &Cluster, chain: &[CertificateDer], key: &str) -> Result<()> {
    let (cert, text) = (CertIdentity::read(&chain[0])?, to_pem(chain));
    let holder = cert.bearer.name();
    let record = |key: KeyId| issued_path(cluster, holder).join(format!("{key}.pem"));
    // A folder may have been copied without its records. The last key would then pass for a stranger's.
    if let Ok(last) = read_certificates(&certificate_path(cluster, holder))
        && let Ok(it) = CertIdentity::read(&last[0])
        && it.bearer.name() == holder
        && !record(it.key).exists()
    {
        write_whole(&record(it.key), &to_pem(&last), 0o644)?;
    }
    write_whole(&record(cert.key), &text, 0o644)?;
    write_whole(&key_path(cluster, holder), key, 0o600)?;
    write_whole(&certificate_path(cluster, holder), &text, 0o644)
}

/// All the certificates in a PEM file: at least one.
pub fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let read = CertificateDer::pem_file_iter(path).and_then(Iterator::collect);
    let certificates: Vec<_> = read.map_err(|error| Error::file(path, error))?;
    if certificates.is_empty() {
        return Err(Error::file(path, "it holds no certificate in PEM form"));
    }
    Ok(certificates)
}

fn to_pem(certificates: &[CertificateDer]) -> String {
    certificates.iter().map(|der| pem_block("CERTIFICATE", der.to_vec())).collect()
}

fn pem_block(label: &str, der: Vec<u8>) -> String {
    let style = pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF);
    pem::encode_config(&pem::Pem::new(label, der), style)
}

/// Replaces a file so that a reader, or a power cut, finds all of the old text or all of the new.
pub fn write_whole(path: &Path, text: &str, mode: u32) -> Result<()> {
    write_file(path, text, mode, true)
}

/// Like [`write_whole`], but it fails if the file exists, even one that is made at the same moment.
pub fn write_new(path: &Path, text: &str, mode: u32) -> Result<()> {
    write_file(path, text, mode, false)
}

fn write_file(path: &Path, text: &str, mode: u32, replaces: bool) -> Result<()> {
    let write = || -> std::io::Result<()> {
        let path = std::path::absolute(path)?;
        let folder = path.parent().unwrap_or(&path);
        folders::create(folder, folders::ORDINARY)?;
        // Readable by the owner alone from the moment it exists.
        let mut file = tempfile::NamedTempFile::new_in(folder)?;
        file.write_all(text.as_bytes())?;
        file.as_file().set_permissions(Permissions::from_mode(mode))?;
        file.as_file().sync_all()?;
        if replaces { file.persist(&path) } else { file.persist_noclobber(&path) }?;
        folders::sync(folder)
    };
    write().map_err(|error| Error::file(path, error))
}
