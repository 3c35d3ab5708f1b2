//! What a certificate says about its holder.
//!
//! The identity is a URI among the certificate's alternative names, such as
//! `blindlog://CLUSTER/acceptor/acceptor-3/1` (role, name, generation) or
//! `blindlog://CLUSTER/client/pharmacy`. It names the cluster because one authority may serve
//! several, and a test cluster's keeper must not pass for the real one's. After a revocation it ends
//! in its [series](config::Revocation), as in `?series=2`.

use std::borrow::Cow;
use std::fmt;

use aws_lc_rs::digest::{SHA256, digest};
use config::{Client, Cluster, KeyId, Node, Role};
use membership::View;
use paxos::{ClusterId, Member};
use rustls::pki_types::CertificateDer;
use x509_parser::extensions::GeneralName;

use crate::{Error, Result};

const SCHEME: &str = "blindlog://";
const SERIES: &str = "?series=";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CertIdentity {
    pub bearer: Bearer,
    pub key: KeyId,
    pub series: u64,
    /// The second from which it is valid, and the start of its serial number, in which blindlog's
    /// own authority has the fraction of that second.
    pub(crate) issued: (i64, u64),
    cluster: ClusterId,
}

/// Whom a certificate is for. It stays the same when the certificate is renewed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Bearer {
    Client { name: String },
    Node { role: Role, name: String, generation: u32 },
}

impl CertIdentity {
    /// The identity of the other end of a finished handshake.
    pub fn of_peer(connection: &rustls::CommonState) -> Result<Self> {
        Self::read(connection.peer_certificates().and_then(<[_]>::first).ok_or(Error::NoIdentity)?)
    }

    /// Does not check the certificate's signature: TLS does.
    pub fn read(certificate: &CertificateDer) -> Result<Self> {
        let (_, parsed) =
            x509_parser::parse_x509_certificate(certificate).map_err(|_| Error::NoIdentity)?;
        let names = parsed.subject_alternative_name().ok().flatten().ok_or(Error::NoIdentity)?;
        let found = names.value.general_names.iter().find_map(|name| match name {
            GeneralName::URI(uri) => Bearer::from_uri(uri),
            _ => None,
        });
        let (cluster, bearer, series) = found.ok_or(Error::NoIdentity)?;
        let serial = parsed.raw_serial().first_chunk().copied().map_or(0, u64::from_be_bytes);
        let issued = (parsed.validity().not_before.timestamp(), serial);
        Ok(Self { bearer, key: key_id(parsed.public_key().raw), series, issued, cluster })
    }

    pub fn is_revoked(&self, cluster: &Cluster) -> bool {
        cluster.is_revoked(&self.bearer.subject(), self.series, self.key)
    }

    /// Checks that this is a node's identity, and that `view` knows nothing against it.
    pub(crate) fn check_node(&self, view: &View) -> Result<()> {
        self.check_standing_in(view)?;
        match &self.bearer {
            Bearer::Client { .. } => Err(self.bearer.may_not("act as a node")),
            Bearer::Node { role: Role::Acceptor, .. } => Ok(()),
            Bearer::Node { name, generation, .. } => Ok(view.check_peer_keeper(name, *generation)?),
        }
    }

    /// Returns the name of a keeper that may do `what`.
    pub(crate) fn keeper(&self, view: &View, what: &'static str) -> Result<&str> {
        self.check_node(view)?;
        match &self.bearer {
            Bearer::Node { role: Role::Keeper, name, .. } => Ok(name),
            _ => Err(self.bearer.may_not(what)),
        }
    }

    /// Finds the client's rights in the configuration, unless it has been removed or revoked, or is
    /// of a series that has not begun.
    pub fn client<'a>(&self, committed: &'a Cluster) -> Result<&'a Client> {
        let client = self.listed_client(committed)?;
        if self.series > committed.series_of(&client.name) {
            return Err(Error::UnknownSeries { who: self.to_string(), series: self.series });
        }
        Ok(client)
    }

    /// For a file, which may be older than the certificate's series.
    fn listed_client<'a>(&self, cluster: &'a Cluster) -> Result<&'a Client> {
        self.check_standing(cluster.id, self.is_revoked(cluster))?;
        match &self.bearer {
            Bearer::Client { name } => {
                cluster.client(name).ok_or_else(|| Error::UnknownClient(name.clone()))
            }
            Bearer::Node { .. } => Err(self.bearer.may_not("act as a client")),
        }
    }

    /// Checks that this is a client with the right of administration.
    pub fn administrator(&self, view: &View) -> Result<()> {
        let client = match view.committed() {
            Some(committed) => self.client(committed)?,
            None => self.listed_client(view.file())?,
        };
        if client.admin { Ok(()) } else { Err(self.bearer.may_not("administer")) }
    }

    /// Checks that this is a present identity of `member`, or for a keeper, of a later generation.
    pub(crate) fn expect(&self, view: &View, role: Role, member: &Member) -> Result<()> {
        let (name, generation) = (member.name.clone(), member.generation);
        let generation = match self.bearer {
            Bearer::Node { generation: found, .. } if role == Role::Keeper => found.max(generation),
            _ => generation,
        };
        self.bearer.expect(&Bearer::Node { role, name, generation })?;
        self.check_node(view)
    }

    /// Checks that this is an identity of some node or client, just as `cluster` lists it.
    pub fn check(&self, cluster: &Cluster) -> Result<()> {
        let Bearer::Node { name, .. } = &self.bearer else {
            return self.listed_client(cluster).map(drop);
        };
        self.check_standing(cluster.id, self.is_revoked(cluster))?;
        let node = cluster.node(name).ok_or_else(|| Error::UnknownNode(name.clone()))?;
        self.bearer.expect(&Bearer::of(node))
    }

    pub(crate) fn check_standing_in(&self, view: &View) -> Result<()> {
        let is_revoked = view.is_revoked(&self.bearer.subject(), self.series, self.key);
        self.check_standing(view.file().id, is_revoked)
    }

    fn check_standing(&self, cluster: ClusterId, is_revoked: bool) -> Result<()> {
        if self.cluster != cluster {
            Err(Error::OtherCluster { who: self.to_string(), cluster: self.cluster })
        } else if is_revoked {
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

    /// `None` for a client.
    pub fn role(&self) -> Option<Role> {
        match self {
            Self::Client { .. } => None,
            Self::Node { role, .. } => Some(*role),
        }
    }

    /// What `[revocations]` calls it.
    pub fn subject(&self) -> Cow<'_, str> {
        match self {
            Self::Client { name } => name.into(),
            Self::Node { name, generation, .. } => config::node_subject(name, *generation).into(),
        }
    }

    pub(crate) fn expect(&self, expected: &Self) -> Result<()> {
        match (self, expected) {
            _ if self == expected => Ok(()),
            (&Self::Node { generation: found, .. }, &Self::Node { generation: current, .. })
                if self.to_string() == expected.to_string() =>
            {
                Err(Error::Generation { name: self.name().to_owned(), found, current })
            }
            _ => Err(Error::Impostor { expected: expected.to_string(), found: self.to_string() }),
        }
    }

    pub(crate) fn to_uri(&self, cluster: &Cluster) -> String {
        let path = match self {
            Self::Client { name } => format!("client/{name}"),
            Self::Node { role, name, generation } => format!("{role}/{name}/{generation}"),
        };
        match cluster.series_of(&self.subject()) {
            0 => format!("{SCHEME}{}/{path}", cluster.id),
            series => format!("{SCHEME}{}/{path}{SERIES}{series}", cluster.id),
        }
    }

    fn from_uri(uri: &str) -> Option<(ClusterId, Self, u64)> {
        let (uri, series) = uri.split_once(SERIES).unwrap_or((uri, "0"));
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
        Some((ClusterId(u64::from_str_radix(cluster, 16).ok()?), bearer, series.parse().ok()?))
    }

    fn may_not(&self, what: &'static str) -> Error {
        Error::Forbidden { who: self.to_string(), what }
    }
}

/// `public_key` is a whole SubjectPublicKeyInfo.
pub fn key_id(public_key: &[u8]) -> KeyId {
    let hash = digest(&SHA256, public_key);
    KeyId(u64::from_be_bytes(*hash.as_ref().first_chunk().expect("it has 32 bytes")))
}

impl fmt::Display for CertIdentity {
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
