//! What a certificate says about its holder.
//!
//! The badge is a URI among the certificate's alternative names, such as
//! `blindlog://acceptor/acceptor-3/1` (role, name, generation) or `blindlog://client`.

use std::fmt;

use config::{Cluster, Node, Role};
use rustls::pki_types::CertificateDer;
use x509_parser::extensions::GeneralName;

use crate::{Error, Result};

const SCHEME: &str = "blindlog://";

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Badge {
    Client,
    Node { role: Role, name: String, generation: u32 },
}

impl Badge {
    pub fn of(node: &Node) -> Self {
        Self::Node { role: node.role, name: node.name.clone(), generation: node.generation }
    }

    /// The badge of the other end of a finished handshake.
    pub fn of_peer(connection: &rustls::CommonState) -> Result<Self> {
        Self::read(connection.peer_certificates().and_then(<[_]>::first).ok_or(Error::NoBadge)?)
    }

    /// Does not check the certificate's signature: TLS does.
    pub fn read(certificate: &CertificateDer) -> Result<Self> {
        let (_, parsed) =
            x509_parser::parse_x509_certificate(certificate).map_err(|_| Error::NoBadge)?;
        let names = parsed.subject_alternative_name().ok().flatten().ok_or(Error::NoBadge)?;
        let badge = names.value.general_names.iter().find_map(|name| match name {
            GeneralName::URI(uri) => Self::from_uri(uri),
            _ => None,
        });
        badge.ok_or(Error::NoBadge)
    }

    /// Finds the holder in the configuration, unless it has been replaced.
    pub fn holder<'a>(&self, cluster: &'a Cluster) -> Result<&'a Node> {
        let Self::Node { role, name, generation } = self else {
            return Err(Error::Forbidden { who: self.to_string(), what: "act as a node" });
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

    /// Checks that this is the present badge of the node called `name`.
    pub fn expect(&self, cluster: &Cluster, name: &str) -> Result<()> {
        let expected = cluster.node(name).ok_or_else(|| Error::UnknownNode(name.to_owned()))?;
        if self.holder(cluster)?.name == name { Ok(()) } else { Err(self.mistaken_for(expected)) }
    }

    pub fn to_uri(&self) -> String {
        match self {
            Self::Client => format!("{SCHEME}client"),
            Self::Node { role, name, generation } => {
                format!("{SCHEME}{role}/{name}/{generation}")
            }
        }
    }

    fn from_uri(uri: &str) -> Option<Self> {
        match uri.strip_prefix(SCHEME)?.split('/').collect::<Vec<_>>()[..] {
            ["client"] => Some(Self::Client),
            [role, name, generation] => Some(Self::Node {
                role: [Role::Keeper, Role::Acceptor].into_iter().find(|r| r.to_string() == role)?,
                name: name.to_owned(),
                generation: generation.parse().ok()?,
            }),
            _ => None,
        }
    }

    fn mistaken_for(&self, expected: &Node) -> Error {
        Error::Impostor { expected: Self::of(expected).to_string(), found: self.to_string() }
    }
}

impl fmt::Display for Badge {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Client => f.write_str("a client"),
            Self::Node { role, name, .. } => write!(f, "the {role} {name}"),
        }
    }
}
