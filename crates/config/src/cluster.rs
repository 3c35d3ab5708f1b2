//! A [`Cluster`] is a `cluster.toml` that has passed every rule, and the folder around it.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use paxos::{AcceptorId, ClusterId, KeeperId, Quorums, Sharing, Slot};

use crate::layout::{Layout, Wan};
use crate::{Client, KeyId, Node, Role, Tuning, Violation, Zone, rules};

#[derive(Clone, Debug)]
pub struct Cluster {
    pub id: ClusterId,
    pub sharing: Sharing,
    /// The slots that `blindlog recover` brought over from a lost cluster.
    pub inherited_slots: Slot,
    pub tuning: Tuning,
    pub revoked_keys: BTreeSet<KeyId>,
    clients: BTreeMap<String, Client>,
    quorums: Quorums,
    zones: Vec<Zone>,
    nodes: Vec<Node>,
    wan: Wan,
    path: PathBuf,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot read {path}: {cause}")]
    Unreadable { path: PathBuf, cause: io::Error },
    #[error("{path}: {cause}")]
    Malformed { path: PathBuf, cause: Box<toml::de::Error> },
    #[error("{path} is refused:{}", bullets(violations))]
    Refused { path: PathBuf, violations: Vec<Violation> },
}

impl Cluster {
    pub fn load(path: impl AsRef<Path>) -> Result<Self, Error> {
        let path = path.as_ref();
        match fs::read_to_string(path) {
            Ok(text) => Self::parse(&text, path),
            Err(cause) => Err(Error::Unreadable { path: path.into(), cause }),
        }
    }

    /// Reads `text` as if it were the file at `path`.
    pub fn parse(text: &str, path: impl Into<PathBuf>) -> Result<Self, Error> {
        let path = path.into();
        let layout: Layout = match toml::from_str(text) {
            Ok(layout) => layout,
            Err(cause) => return Err(Error::Malformed { path, cause: Box::new(cause) }),
        };
        let quorums = match rules::check(&layout) {
            Ok(quorums) => quorums,
            Err(violations) => return Err(Error::Refused { path, violations }),
        };
        let clients = layout.clients.into_iter().map(|it| (it.name.clone(), it)).collect();
        let revoked_keys = layout.revoked_keys;
        let Layout { id, sharing, inherited_slots, zones, nodes, wan, tuning, .. } = layout;
        Ok(Self {
            id,
            sharing,
            inherited_slots,
            tuning,
            revoked_keys,
            clients,
            quorums,
            zones,
            nodes,
            wan,
            path,
        })
    }

    pub fn quorums(&self) -> Quorums {
        self.quorums
    }

    pub fn zones(&self) -> &[Zone] {
        &self.zones
    }

    /// In the order of the file.
    pub fn nodes(&self) -> &[Node] {
        &self.nodes
    }

    pub fn node(&self, name: &str) -> Option<&Node> {
        self.nodes.iter().find(|node| node.name == name)
    }

    /// In the order of the file, which gives them their ids.
    pub fn keepers(&self) -> impl Iterator<Item = (KeeperId, &Node)> {
        let ids = (0..=u8::MAX).map(KeeperId);
        ids.zip(self.nodes.iter().filter(|node| node.role == Role::Keeper))
    }

    /// In the order of their share numbers.
    pub fn acceptors(&self) -> impl Iterator<Item = (AcceptorId, &Node)> {
        self.quorums.acceptor_ids().map(|id| {
            let holder = self.nodes.iter().find(|node| node.share == Some(id));
            (id, holder.expect("every share has a holder"))
        })
    }

    /// `None` unless `name` is a keeper's.
    pub fn keeper_id(&self, name: &str) -> Option<KeeperId> {
        self.keepers().find(|(_, node)| node.name == name).map(|(id, _)| id)
    }

    /// `None` unless `name` is an acceptor's.
    pub fn acceptor_id(&self, name: &str) -> Option<AcceptorId> {
        self.node(name)?.share
    }

    pub fn clients(&self) -> impl Iterator<Item = &Client> {
        self.clients.values()
    }

    pub fn client(&self, name: &str) -> Option<&Client> {
        self.clients.get(name)
    }

    /// `[tuning]`, with what `node` sets for itself.
    pub fn tuning_of(&self, node: &Node) -> Tuning {
        Tuning { quota_bytes: node.quota_bytes.or(self.tuning.quota_bytes), ..self.tuning.clone() }
    }

    /// The file that this was read from.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// All that the node stores.
    pub fn data_dir(&self, name: &str) -> PathBuf {
        self.path.with_file_name("data").join(name)
    }

    pub fn pki_dir(&self) -> PathBuf {
        self.path.with_file_name("pki")
    }

    /// `None` if `[wan]` does not say.
    pub fn round_trip(&self, from: &Node, to: &Node) -> Option<Duration> {
        self.wan.round_trip(&from.zone, &to.zone)
    }

    /// How long `from` holds back each message to `to`, to stand in for a real distance.
    pub fn injected_delay(&self, from: &Node, to: &Node) -> Duration {
        self.round_trip(from, to).filter(|_| self.wan.inject).unwrap_or_default() / 2
    }
}

fn bullets(violations: &[Violation]) -> String {
    violations.iter().map(|violation| format!("\n  - {violation}")).collect()
}
