//! What goes into a holder's certificate. It allows no more than the role needs:
//!
//! | holder | may call | may answer as |
//! |---|---|---|
//! | client | yes | nothing |
//! | keeper | yes | a node, and its client host |
//! | acceptor | no | a node |
//!
//! Stock clients check only the host name, so an acceptor's certificate names no real host: with
//! one, it could pose as a keeper and be sent records in the clear.

use config::{Cluster, Role};
use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{
    CertificateParams, DistinguishedName, DnType, IsCa, KeyPair, KeyUsagePurpose, SanType,
};

use crate::cert_identity::Bearer;
use crate::{Error, Result};

/// The host name in every node's certificate. Nodes tell each other apart by identity.
pub const ANY_NODE: &str = "node.blindlog.invalid";
/// The names by which a machine knows itself.
pub const LOOPBACK: [&str; 3] = ["localhost", "127.0.0.1", "::1"];

pub fn of(cluster: &Cluster, holder: &str) -> Result<CertificateParams> {
    let (bearer, uses, hosts) = match (cluster.node(holder), cluster.client(holder)) {
        (Some(node), _) => {
            let mut hosts = vec![ANY_NODE];
            match node.client_host() {
                Some(host) if LOOPBACK.contains(&host) => hosts.extend(LOOPBACK),
                host => hosts.extend(host),
            }
            let uses = match node.role {
                Role::Keeper => vec![ServerAuth, ClientAuth],
                Role::Acceptor => vec![ServerAuth],
            };
            (Bearer::of(node), uses, hosts)
        }
        (_, Some(_)) => (Bearer::Client { name: holder.to_owned() }, vec![ClientAuth], Vec::new()),
        _ => return Err(Error::UnknownClient(holder.to_owned())),
    };
    let mut params = named(holder, &hosts)?;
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

pub fn named(name: &str, hosts: &[&str]) -> Result<CertificateParams> {
    let mut params = CertificateParams::new(Vec::from_iter(hosts.iter().map(|&it| it.into())))?;
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, name);
    Ok(params)
}
