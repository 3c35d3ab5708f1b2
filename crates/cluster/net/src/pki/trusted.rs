//! Changes to `ca.pem`. The last authority in it is the one that issues.

use std::io::ErrorKind;
use std::path::Path;

use config::Cluster;
use rustls::pki_types::CertificateDer;

use super::{AUTHORITY, certificate_path, key_path, read_certificates};
use super::{pem_block, requests, summary, to_pem, write_whole};
use crate::{Error, Result};

/// Lets the first authority in `file` take over, without its key. Earlier ones stay trusted.
pub fn trust_outside_authority(cluster: &Cluster, file: &Path) -> Result<()> {
    let certificate = read_certificates(file)?.remove(0);
    if !summary::parse(&certificate)?.is_ca() {
        return Err(Error::file(file, "its first certificate is not a CA's"));
    }
    check_has_not_expired(&certificate, file)?;
    let requests = requests::folder(cluster);
    folders::create(&requests, folders::ORDINARY).map_err(|error| Error::file(&requests, error))?;
    add(cluster, certificate)?;
    let key = key_path(cluster, AUTHORITY);
    match std::fs::remove_file(&key) {
        Err(error) if error.kind() != ErrorKind::NotFound => Err(Error::file(&key, error)),
        _ => Ok(()),
    }
}

/// Nodes do not look at the dates of an authority, but stock clients do.
pub(super) fn check_has_not_expired(authority: &CertificateDer, file: &Path) -> Result<()> {
    let end = summary::parse(authority)?.validity().not_after;
    if end.to_datetime() < time::OffsetDateTime::now_utc() {
        return Err(Error::file(
            file,
            format!("this CA expired on {end}, so clients would refuse it"),
        ));
    }
    Ok(())
}

/// Otherwise the authority's key is in this folder, or has gone missing.
pub fn has_outside_authority(cluster: &Cluster) -> bool {
    requests::folder(cluster).exists() && !key_path(cluster, AUTHORITY).exists()
}

pub fn issuing_authority(cluster: &Cluster) -> Result<summary::AuthorityId> {
    summary::AuthorityId::of(&last(cluster)?)
}

/// `ca.pem` for clients on OpenSSL, if they need one of their own: they follow a chain to its root,
/// unless a certificate is marked as trusted. Giving them the root would trust all that it signs.
pub fn authorities_for_openssl(cluster: &Cluster) -> Result<Option<String>> {
    /// OpenSSL's `X509_CERT_AUX`, with the one purpose `serverAuth`.
    const TRUSTED_FOR_SERVERS: [u8; 14] = [0x30, 12, 0x30, 10, 6, 8, 0x2b, 6, 1, 5, 5, 7, 3, 1];
    let trusted = read_certificates(&certificate_path(cluster, AUTHORITY))?;
    let is_root = |der| summary::parse(der).is_ok_and(|it| it.issuer() == it.subject());
    let mark = |der: &CertificateDer| {
        pem_block("TRUSTED CERTIFICATE", [der.as_ref(), &TRUSTED_FOR_SERVERS].concat())
    };
    Ok((!trusted.iter().all(is_root)).then(|| trusted.iter().map(mark).collect()))
}

pub fn retire_earlier_authorities(cluster: &Cluster) -> Result<()> {
    write(cluster, &[last(cluster)?])
}

pub(super) fn add(cluster: &Cluster, certificate: CertificateDer<'static>) -> Result<()> {
    let path = certificate_path(cluster, AUTHORITY);
    let mut trusted = if folders::exists(&path)? { read_certificates(&path)? } else { Vec::new() };
    trusted.retain(|earlier| *earlier != certificate);
    trusted.push(certificate);
    write(cluster, &trusted)
}

fn last(cluster: &Cluster) -> Result<CertificateDer<'static>> {
    Ok(read_certificates(&certificate_path(cluster, AUTHORITY))?.pop().expect("there is one"))
}

fn write(cluster: &Cluster, trusted: &[CertificateDer]) -> Result<()> {
    write_whole(&certificate_path(cluster, AUTHORITY), &to_pem(trusted), 0o644)
}
