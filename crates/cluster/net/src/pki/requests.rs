//! Certificates from an authority that keeps its key to itself: a request out, a certificate back.
//!
//! The new key waits in `pki/requests/`, so the holder's files stay whole until the answer comes.

use std::fs;
use std::path::{Path, PathBuf};

use config::{Cluster, Role};
use rcgen::KeyPair;
use x509_parser::extensions::GeneralName;

use super::{AUTHORITY, certificate_path, profile, read_certificates};
use super::{save, summary, write_whole};
use crate::cert_identity::CertIdentity;
use crate::tls::Credentials;
use crate::{Error, Result};

/// Writes a signing request for a new key, and returns where. Asking again keeps the key, so that
/// an answer already on its way is not wasted.
pub fn request(cluster: &Cluster, holder: &str) -> Result<PathBuf> {
    let [request_path, key_path] = paths(cluster, holder);
    let waiting = folders::if_present(fs::read_to_string(&key_path));
    let waiting = waiting.map_err(|error| Error::file(&key_path, error))?;
    let key = waiting.map_or_else(profile::new_key, |pem| Ok(KeyPair::from_pem(&pem)?))?;
    let request = profile::of(cluster, holder)?.serialize_request(&key)?;
    write_whole(&key_path, &key.serialize_pem(), 0o600)?;
    write_whole(&request_path, &request.pem()?, 0o644)?;
    Ok(request_path)
}

/// Checks the answer to a request as a node would, files it, and returns its holder's name.
/// Any intermediate authorities must follow the certificate in the same file.
pub fn accept(cluster: &Cluster, signed: &Path) -> Result<String> {
    let chain = read_certificates(signed)?;
    let cert = CertIdentity::read(&chain[0]).map_err(|_| {
        Error::file(signed, "it lacks the request's alternative names; have them copied into it")
    })?;
    cert.check(cluster).map_err(|error| Error::file(signed, error))?;
    let holder = cert.bearer.name();
    if cert.bearer.role() != Some(Role::Keeper) && names_a_host(&chain[0])? {
        let problem =
            "it names a host, so clients could take it for a keeper's; have that left out";
        return Err(Error::file(signed, problem));
    }
    let [request_path, key_path] = paths(cluster, holder);
    // A command that stopped at a later file is run again with the same files.
    let present = read_certificates(&certificate_path(cluster, holder));
    if present.is_ok_and(|it| it == chain) && !is_requested(cluster, holder) {
        return Ok(holder.to_owned());
    }
    let key = fs::read_to_string(&key_path)
        .map_err(|_| Error::file(signed, format!("no request for {holder} is waiting")))?;
    Credentials::read(&certificate_path(cluster, AUTHORITY), &key_path, signed)?;
    save(cluster, &chain, &key)?;
    for path in [request_path, key_path] {
        fs::remove_file(&path).map_err(|error| Error::file(&path, error))?;
    }
    Ok(holder.to_owned())
}

pub fn is_requested(cluster: &Cluster, holder: &str) -> bool {
    paths(cluster, holder)[1].exists()
}

pub(super) fn folder(cluster: &Cluster) -> PathBuf {
    cluster.pki_dir().join("requests")
}

fn paths(cluster: &Cluster, holder: &str) -> [PathBuf; 2] {
    let folder = folder(cluster);
    [folder.join(format!("{holder}.csr")), folder.join(format!("{holder}-key.pem"))]
}

fn names_a_host(certificate: &rustls::pki_types::CertificateDer) -> Result<bool> {
    let parsed = summary::parse(certificate)?;
    let names = parsed.subject_alternative_name().ok().flatten();
    let mut names = names.iter().flat_map(|names| &names.value.general_names);
    // Only a certificate that may answer calls is a danger by its common name.
    let uses = parsed.extended_key_usage().ok().flatten();
    let may_answer = uses.is_none_or(|it| it.value.server_auth || it.value.any);
    let mut common_names = parsed.subject().iter_common_name();
    Ok(names.any(|name| matches!(name, GeneralName::DNSName(_) | GeneralName::IPAddress(_)))
        || may_answer && common_names.any(|it| !it.as_str().is_ok_and(|it| it.contains(' '))))
}
