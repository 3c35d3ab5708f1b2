//! What a certificate says about its holder.
//!
//! The badge is a URI among the certificate's alternative names, such as
//! `blindlog://CLUSTER/acceptor/acceptor-3/1` (role, name, generation) or
//! `blindlog://CLUSTER/client/pharmacy`. It names the cluster because one authority may serve
//! several, and a test cluster's keeper must not pass for the real one's.

use std::fmt;

use aws_lc_rs::digest::{SHA256, digest};
use config::{Client, Cluster, KeyId, Node, Role};
use paxos::ClusterId;
use rustls::pki_types::CertificateDer;
use x509_parser::extensions::GeneralName;

use crate::{Error, Result};

const SCHEME: &str = "blindlog://";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Badge {
    pub bearer: Bearer,
    pub key: KeyId,
    cluster: ClusterId,
}

/// Whom a certificate is for. It stays the same when the certificate is renewed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Bearer {
    Client { name: String },
    Node { role: Role, name: String, generation: u32 },
}

impl Badge {
    /// The badge of the other end of a finished handshake.
    pub fn of_peer(connection: &rustls::CommonState) -> Result<Self> {
        Self::read(connection.peer_certificates().and_then(<[_]>::first).ok_or(Error::NoBadge)?)
    }

    /// Does not check the certificate's signature: TLS does.
    pub fn read(certificate: &CertificateDer) -> Result<Self> {
        let (_, parsed) =
            x509_parser::parse_x509_certificate(certificate).map_err(|_| Error::NoBadge)?;
        let names = parsed.subject_alternative_name().ok().flatten().ok_or(Error::NoBadge)?;
        let found = names.value.general_names.iter().find_map(|name| match name {
            GeneralName::URI(uri) => Bearer::from_uri(uri),
            _ => None,
        });
        let (cluster, bearer) = found.ok_or(Error::NoBadge)?;
        Ok(Self { bearer, key: key_id(parsed.public_key().raw), cluster })
    }

    /// Finds the node in the configuration, unless it has been replaced or revoked.
    pub fn holder<'a>(&self, cluster: &'a Cluster) -> Result<&'a Node> {
        self.check_standing(cluster)?;
        self.bearer.node(cluster)
    }

    /// Finds the client's rights in the configuration, unless it has been removed or revoked.
    pub fn client<'a>(&self, cluster: &'a Cluster) -> Result<&'a Client> {
        self.check_standing(cluster)?;
        match &self.bearer {
            Bearer::Client { name } => {
                cluster.client(name).ok_or_else(|| Error::UnknownClient(name.clone()))
            }
            Bearer::Node { .. } => Err(self.bearer.may_not("act as a client")),
        }
    }

    /// Checks that this is a client with the right of administration.
    pub fn administrator(&self, cluster: &Cluster) -> Result<()> {
        if self.client(cluster)?.admin { Ok(()) } else { Err(self.bearer.may_not("administer")) }
    }

    /// Checks that this is a present badge of the node called `name`.
    pub fn expect(&self, cluster: &Cluster, name: &str) -> Result<()> {
        let expected = cluster.node(name).ok_or_else(|| Error::UnknownNode(name.to_owned()))?;
        let is_it = self.holder(cluster)?.name == name;
        if is_it { Ok(()) } else { Err(self.bearer.mistaken_for(expected)) }
    }

    /// Checks that this is a present badge of some node or client.
    pub fn check(&self, cluster: &Cluster) -> Result<()> {
        match self.bearer {
            Bearer::Client { .. } => self.client(cluster).map(drop),
            Bearer::Node { .. } => self.holder(cluster).map(drop),
        }
    }

    fn check_standing(&self, cluster: &Cluster) -> Result<()> {
        if self.cluster != cluster.id {
            Err(Error::OtherCluster { who: self.to_string(), cluster: self.cluster })
        } else if cluster.revoked_keys.contains(&self.key) {
            Err(Error::RevokedKey { who: self.to_string(), key: self.key })
        } else {
            Ok(())
        }
    }
}

impl Bearer {
    pub fn of(node: &Node) -> Self {
        Self::Node { role: node.role, name: node.name.clone(), generation: node.generation }
    }

    pub fn name(&self) -> &str {
        let (Self::Client { name } | Self::Node { name, .. }) = self;
        name
    }

    /// Finds the node in the configuration, unless it has been replaced.
    pub(crate) fn node<'a>(&self, cluster: &'a Cluster) -> Result<&'a Node> {
        let Self::Node { role, name, generation } = self else {
            return Err(self.may_not("act as a node"));
        };
        let node = cluster.node(name).ok_or_else(|| Error::UnknownNode(name.clone()))?;
        if node.role != *role {
            Err(self.mistaken_for(node))
        } else if node.generation != *generation {
            Err(Error::Revoked { name: name.clone(), found: *generation, current: node.generation })
        } else {
            Ok(node)
        }
    }

    pub(crate) fn to_uri(&self, cluster: ClusterId) -> String {
        match self {
            Self::Client { name } => format!("{SCHEME}{cluster}/client/{name}"),
            Self::Node { role, name, generation } => {
                format!("{SCHEME}{cluster}/{role}/{name}/{generation}")
            }
        }
    }

    fn from_uri(uri: &str) -> Option<(ClusterId, Self)> {
        let (cluster, path) = uri.strip_prefix(SCHEME)?.split_once('/')?;
        let bearer = match path.split('/').collect::<Vec<_>>()[..] {
            ["client", name] => Self::Client { name: name.to_owned() },
            [role, name, generation] => Self::Node {
                role: [Role::Keeper, Role::Acceptor].into_iter().find(|r| r.to_string() == role)?,
                name: name.to_owned(),
                generation: generation.parse().ok()?,
            },
            _ => return None,
        };
        Some((ClusterId(u64::from_str_radix(cluster, 16).ok()?), bearer))
    }

    fn may_not(&self, what: &'static str) -> Error {
        Error::Forbidden { who: self.to_string(), what }
    }

    pub(crate) fn mistaken_for(&self, expected: &Node) -> Error {
        Error::Impostor { expected: Self::of(expected).to_string(), found: self.to_string() }
    }
}

/// `public_key` is a whole SubjectPublicKeyInfo.
pub fn key_id(public_key: &[u8]) -> KeyId {
    let hash = digest(&SHA256, public_key);
    KeyId(u64::from_be_bytes(*hash.as_ref().first_chunk().expect("it has 32 bytes")))
}

impl fmt::Display for Badge {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.bearer.fmt(f)
    }
}

impl fmt::Display for Bearer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Client { name } => write!(f, "the client {name}"),
            Self::Node { role, name, .. } => write!(f, "the {role} {name}"),
        }
    }
}
