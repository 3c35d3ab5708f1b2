//! A [`Cluster`] is a `cluster.toml` that has passed every rule, and the folder around it.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use itertools::Itertools;
use paxos::{ClusterId, KeyCheck, Quorums, ShardId, Sharing, Slot};

use crate::layout::{FORMAT, Layout, Preamble, Wan};
use crate::lines::{Finding, locate};
use crate::{Client, KeyId, Node, Partitioning, PublicKey, Role, Shard, Tuning, Zone};
use crate::{FoundersSignature, Revocation, Violation, clients, earlier, rules};

#[derive(Clone, Debug)]
pub struct Cluster {
    pub id: ClusterId,
    pub sharing: Sharing,
    /// The key that is wanted. Each shard's opening says which are in use.
    pub site_key_check: Option<KeyCheck>,
    /// Whether the file has that line at all. It may say "none".
    pub has_site_key_line: bool,
    pub shard_key_check: Option<KeyCheck>,
    /// Of the committed configuration that this file was made from.
    pub version: u64,
    /// Each version that changes this has every record dealt afresh.
    pub redeals: u32,
    /// It need not be one of [`PROTOCOLS`](crate::PROTOCOLS).
    pub protocol: u32,
    pub partitioning: Partitioning,
    pub tuning: Tuning,
    pub revoked_keys: BTreeSet<KeyId>,
    /// By subject.
    pub revocations: BTreeMap<String, Revocation>,
    /// Hosts that every keeper's certificate names, besides its own.
    pub shared_names: Vec<String>,
    pub(crate) public_key: Option<PublicKey>,
    pub(crate) founders: Option<FoundersSignature>,
    clients: BTreeMap<String, Client>,
    former_stale_reads: bool,
    inherited_slots: Vec<Slot>,
    slips: Vec<Violation>,
    quorums: Quorums,
    zones: Vec<Zone>,
    nodes: Vec<Node>,
    /// Where each name is in `nodes`.
    places: BTreeMap<String, usize>,
    shards: Vec<Shard>,
    wan: Wan,
    path: PathBuf,
    /// Where a node writes, if not beside the file.
    data_root: Option<PathBuf>,
    text: String,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot read {path}: {cause}")]
    Unreadable { path: PathBuf, cause: io::Error },
    #[error("{path}: {cause}")]
    Malformed { path: PathBuf, cause: Box<toml::de::Error> },
    #[error("{path} has format = {found}, and this blindlog reads only formats 2 and {FORMAT}")]
    Format { path: PathBuf, found: u32 },
    #[error(
        "{path} has no public_key. If that line was lost, put it back from another node's copy. \
         A cluster that was made by a release without signing keys can only be run by that release"
    )]
    NoPublicKey { path: PathBuf },
    #[error("{path} is refused:{}", bullets(findings))]
    Refused { path: PathBuf, findings: Vec<Finding> },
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
        let preamble = toml::from_str::<Preamble>(text).ok();
        let (readable, is_earlier) = match preamble.and_then(|it| it.format) {
            Some(FORMAT) => (text.into(), false),
            Some(earlier::FORMAT) | None => (earlier::with_present_names(text), true),
            Some(found) => return Err(Error::Format { path, found }),
        };
        let mut layout: Layout = match toml::from_str(&readable) {
            Ok(layout) => layout,
            Err(cause) => return Err(Error::Malformed { path, cause: Box::new(cause) }),
        };
        (0..=u16::MAX).zip(&mut layout.shards).for_each(|(id, shard)| shard.id = ShardId(id));
        if !is_earlier {
            layout.clients.iter_mut().for_each(Client::take_wildcards);
        }
        // A layout takes integers beyond TOML's 63 bits. Nothing that reads the text later does.
        let table: toml::Table = match text.parse() {
            Ok(table) => table,
            Err(cause) => return Err(Error::Malformed { path, cause: Box::new(cause) }),
        };
        let (quorums, slips) = match rules::check(&layout, &table, is_earlier) {
            Ok(checked) => checked,
            Err(violations) => {
                return Err(Error::Refused { path, findings: locate(violations, text) });
            }
        };
        if layout.shards.is_empty() {
            layout.shards.push(Shard::of_all(&layout.nodes));
        }
        Ok(Self {
            id: layout.id,
            sharing: layout.sharing,
            site_key_check: layout.site_key_check.flatten(),
            has_site_key_line: layout.site_key_check.is_some(),
            shard_key_check: layout.shard_key_check,
            public_key: layout.public_key,
            founders: layout.founders,
            version: layout.version,
            redeals: layout.redeals,
            protocol: layout.protocol,
            partitioning: Partitioning {
                shards: layout.shards.len(),
                depth: layout.partition_depth,
                spread: layout.spread,
            },
            tuning: layout.tuning,
            former_stale_reads: layout.former_stale_reads == Some(true),
            inherited_slots: layout.inherited_slots,
            shared_names: layout.shared_names.into_iter().map(|it| it.0).collect(),
            slips,
            quorums,
            zones: layout.zones,
            places: layout.nodes.iter().map(|it| it.name.clone()).zip(0..).collect(),
            nodes: layout.nodes,
            shards: layout.shards,
            wan: layout.wan,
            path,
            data_root: None,
            text: text.to_owned(),
            revoked_keys: layout.revoked_keys,
            revocations: layout.revocations,
            clients: layout.clients.into_iter().map(|it| (it.name.clone(), it)).collect(),
        })
    }

    pub fn quorums(&self) -> Quorums {
        self.quorums
    }

    pub fn stale_readers(&self) -> paxos::stale::Readers {
        let present = self.clients.values().any(Client::may_read_stale);
        paxos::stale::Readers { present, former: self.former_stale_reads }
    }

    /// The rules that it breaks, and is excused from because it is of an earlier format.
    pub fn slips(&self) -> &[Violation] {
        &self.slips
    }

    /// The untrusted zones that do not say who runs them.
    pub(crate) fn unnamed_providers(&self) -> impl Iterator<Item = &str> {
        self.zones.iter().filter(|it| !it.trusted && it.provider.is_none()).map(|it| &*it.name)
    }

    /// A file without one is only a layout: it can be planned, but no node runs from it.
    pub fn public_key(&self) -> Result<PublicKey, Error> {
        self.public_key.ok_or_else(|| Error::NoPublicKey { path: self.path.clone() })
    }

    /// All that stored shares depend on for a cluster's life, besides the id, in words that
    /// are fit for a file's name. Nodes compare it with each other's, and with their folders'.
    pub fn charter(&self) -> String {
        let Self { sharing, quorums, .. } = self;
        let (threshold, acceptors) = (quorums.threshold(), quorums.acceptors());
        let (prepare, accept) = (quorums.prepare(), quorums.accept());
        // Acceptors are not told the spread. The shard key's check covers it.
        let Partitioning { shards, depth, .. } = self.partitioning;
        let depth = depth.map(|depth| format!("-depth-{depth}")).unwrap_or_default();
        let hash = self.shard_key_check.map(|it| format!("-key-{it}")).unwrap_or_default();
        let quorums = format!("{threshold}-of-{acceptors}.quorums-{prepare}-{accept}");
        let signer = self.public_key.map(|it| format!(".public-key-{:.32}", it.to_string()));
        format!("{sharing}.{quorums}.shards-{shards}{depth}{hash}{}", signer.unwrap_or_default())
    }

    pub fn zones(&self) -> &[Zone] {
        &self.zones
    }

    /// In the order of the file.
    pub fn nodes(&self) -> &[Node] {
        &self.nodes
    }

    pub fn node(&self, name: &str) -> Option<&Node> {
        self.places.get(name).map(|&at| &self.nodes[at])
    }

    /// The whole pool, in the order of the file.
    pub fn keepers(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(|node| node.role == Role::Keeper)
    }

    /// There is at least one, and their number never changes.
    pub fn shards(&self) -> &[Shard] {
        &self.shards
    }

    pub fn shard(&self, id: ShardId) -> &Shard {
        &self.shards[usize::from(id.0)]
    }

    /// The nodes that `shard` lists: its keepers, then its acceptors by share number.
    pub fn members<'a>(&'a self, shard: &'a Shard) -> impl Iterator<Item = &'a Node> {
        shard.members().map(|name| self.node(name).expect("checked when read"))
    }

    pub fn clients(&self) -> impl Iterator<Item = &Client> {
        self.clients.values()
    }

    pub fn client(&self, name: &str) -> Option<&Client> {
        self.clients.get(name)
    }

    /// Among how many shards `node` divides its memory and its disk. It goes by the busiest node
    /// of its role, so that a new machine leaves room for the shards that it is about to be given.
    pub fn tenants_of(&self, node: &Node) -> usize {
        let counts = self.shards.iter().flat_map(Shard::members).counts();
        let peers = self.nodes.iter().filter(|other| other.role == node.role);
        peers.filter_map(|other| counts.get(other.name.as_str()).copied()).max().unwrap_or(1)
    }

    /// `[tuning]` for one of `node`'s shards, with what the node sets for itself.
    pub fn tuning_of(&self, node: &Node) -> Tuning {
        let quota_bytes = node.quota_bytes.or(self.tuning.quota_bytes);
        let reserve_bytes =
            self.tuning.reserve_bytes.max(self.tuning.reserve_bytes_min(self.shards.len()));
        let hot_bytes = node.hot_bytes.or(self.tuning.hot_bytes);
        let tuning = Tuning { quota_bytes, reserve_bytes, hot_bytes, ..self.tuning.clone() };
        tuning.divided_among(self.tenants_of(node))
    }

    /// What a shard's audit trail may take by default, however few records it has. The trails of one
    /// machine's shards together stay within a quarter of its quota.
    pub fn audit_bytes_floor(&self) -> u64 {
        let part_of_quota = |node: &Node| {
            let quota = node.quota_bytes.or(self.tuning.quota_bytes)?;
            Some(quota / (4 * self.tenants_of(node) as u64).max(16))
        };
        self.nodes.iter().filter_map(part_of_quota).fold(self.tuning.log_bytes_floor / 8, u64::min)
    }

    /// The slots that `blindlog recover` brought over from a lost cluster.
    pub fn inherited_slots(&self, shard: ShardId) -> Slot {
        self.inherited_slots.get(usize::from(shard.0)).copied().unwrap_or_default()
    }

    pub fn text(&self) -> &str {
        &self.text
    }

    /// The file, or as much of it as a node of this role may know.
    pub fn text_for(&self, role: Role) -> String {
        match role {
            Role::Keeper => self.text.clone(),
            Role::Acceptor => clients::without_rights(&self.text),
        }
    }

    /// The file that this was read from.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Has a node write to `folder` what it would write beside the file.
    pub fn with_data_root(self, folder: Option<PathBuf>) -> Self {
        Self { data_root: folder, ..self }
    }

    /// For another version of `file`, on the same machine.
    pub fn in_place_of(self, file: &Self) -> Self {
        self.with_data_root(file.data_root.clone())
    }

    /// One of the folders that a node writes to.
    pub fn own_folder(&self, name: &str) -> PathBuf {
        self.data_root.as_ref().map_or_else(|| self.path.with_file_name(name), |it| it.join(name))
    }

    /// All that the node stores.
    pub fn data_dir(&self, name: &str) -> PathBuf {
        self.own_folder("data").join(name)
    }

    /// All that the node stores of one shard.
    pub fn shard_dir(&self, name: &str, shard: ShardId) -> PathBuf {
        shard_folder(&self.data_dir(name), shard)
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

/// Where one shard is, within a node's data folder or a copy of it.
pub fn shard_folder(data_dir: &Path, shard: ShardId) -> PathBuf {
    data_dir.join(format!("shard-{shard}"))
}

/// The text of a valid `cluster.toml` with another `version`, and its comments kept.
pub fn with_version(text: &str, version: u64) -> String {
    let mut file: toml_edit::DocumentMut = text.parse().expect("it is a valid cluster.toml");
    let mut value = toml_edit::Value::from(i64::try_from(version).unwrap_or(i64::MAX));
    if let Some(old) = file.get("version").and_then(toml_edit::Item::as_value) {
        *value.decor_mut() = old.decor().clone();
    }
    file["version"] = value.into();
    file.to_string()
}

fn bullets(findings: &[Finding]) -> String {
    findings.iter().map(|finding| format!("\n  - {finding}")).collect()
}
