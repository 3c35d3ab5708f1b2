//! What goes into a holder's certificate. It allows no more than the role needs:
//!
//! | holder | may call | may answer as |
//! |---|---|---|
//! | client | yes | nothing |
//! | keeper | yes | a node, its client host, and the `shared_names` |
//! | acceptor | no | a node |
//!
//! Stock clients check only the host name, so an acceptor's certificate names no host at all: with
//! one, it could pose as a keeper and be sent records in the clear. Nodes check only identities.

use config::{Cluster, Node, Role};
use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{
    CertificateParams, DistinguishedName, DnType, IsCa, KeyPair, KeyUsagePurpose, SanType,
};
use rustls::client::verify_server_name;
use rustls::pki_types::ServerName;
use rustls::server::ParsedCertificate;

use super::{certificate_path, read_certificates};
use crate::cert_identity::Bearer;
use crate::{Error, Result};

/// The names by which a machine knows itself.
pub const LOOPBACK: [&str; 3] = ["localhost", "127.0.0.1", "::1"];

pub fn of(cluster: &Cluster, holder: &str) -> Result<CertificateParams> {
    let (bearer, uses, hosts) = match (cluster.node(holder), cluster.client(holder)) {
        (Some(node), _) => {
            let uses = match node.role {
                Role::Keeper => vec![ServerAuth, ClientAuth],
                Role::Acceptor => vec![ServerAuth],
            };
            (Bearer::of(node), uses, hosts_of(cluster, node))
        }
        (_, Some(_)) => (Bearer::Client { name: holder.to_owned() }, vec![ClientAuth], Vec::new()),
        _ => return Err(Error::UnknownClient(holder.to_owned())),
    };
    // If a certificate names no host, many clients take its common name for one.
    let common_name = match bearer.role() {
        Some(Role::Acceptor) => format!("{holder} (no host)"),
        _ => holder.to_owned(),
    };
    let mut params = named(&common_name, &hosts)?;
    params.subject_alt_names.push(SanType::URI(bearer.to_uri(cluster).try_into()?));
    params.is_ca = IsCa::ExplicitNoCa;
    params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    params.extended_key_usages = uses;
    Ok(params)
}

/// Every stock client has this curve, and a renewal on an open link relies on it.
pub fn new_key() -> Result<KeyPair> {
    Ok(KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?)
}

/// The keepers that must be known by a host which their certificates under `old` lack.
pub fn with_new_hosts<'a>(old: &Cluster, new: &'a Cluster) -> Vec<&'a str> {
    let has_new_host = |node: &&Node| {
        let before = old.node(&node.name).filter(|it| it.generation == node.generation);
        let known = before.map(|it| hosts_of(old, it));
        known.is_some_and(|known| hosts_of(new, node).iter().any(|it| !known.contains(it)))
    };
    new.keepers().filter(has_new_host).map(|it| it.name.as_str()).collect()
}

/// Whether a client would refuse this folder's certificate of the keeper at one of its hosts.
pub fn lacks_a_host(cluster: &Cluster, keeper: &Node) -> Result<bool> {
    let chain = read_certificates(&certificate_path(cluster, &keeper.name))?;
    let parsed = ParsedCertificate::try_from(&chain[0])?;
    let is_named = |host: &str| {
        ServerName::try_from(host).is_ok_and(|it| verify_server_name(&parsed, &it).is_ok())
    };
    // A shared name may be a wildcard, which is no host that a client could dial.
    let shared = cluster.shared_names.iter().map(String::as_str).filter(|it| !it.contains('*'));
    Ok(!keeper.client_host().into_iter().chain(shared).all(is_named))
}

fn hosts_of<'a>(cluster: &'a Cluster, node: &'a Node) -> Vec<&'a str> {
    let mut hosts = match node.client_host() {
        Some(host) if LOOPBACK.contains(&host) => LOOPBACK.to_vec(),
        host => Vec::from_iter(host),
    };
    if node.role == Role::Keeper {
        hosts.extend(cluster.shared_names.iter().map(String::as_str));
    }
    hosts
}

pub fn named(name: &str, hosts: &[&str]) -> Result<CertificateParams> {
    let hosts = hosts.iter().map(|host| host.trim_end_matches('.').into());
    let mut params = CertificateParams::new(Vec::from_iter(hosts))?;
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, name);
    Ok(params)
}
