//! A [`Configuration`] is a committed `cluster.toml`, with what must be remembered of the earlier
//! ones to judge the next.

use std::collections::BTreeMap;
use std::path::Path;

use config::{Change, Cluster, ConfirmReads, Node, Role, Spelling};
use paxos::{AcceptorId, Member, Membership, ShardId};
use serde::{Deserialize, Serialize};

use crate::history::History;
use crate::refusal::Refusal;
use crate::steps::Desired;

/// Its text quotes prefixes of keys, so it lacks `Debug`.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Configuration {
    /// Drawn at random by the keeper that commits the first version. A cluster that is wiped, and set
    /// up again from the same bundles, differs from what it was in nothing else.
    pub life: u64,
    pub version: u64,
    /// Its `version` key says the same.
    pub text: String,
    /// See [`Proposal::origin`].
    pub origin: u64,
    nonce: u64,
    /// The latest version that asked for every record to be dealt afresh.
    pub redeal_version: Option<u64>,
    /// Every node that any version has listed.
    pub(crate) names: BTreeMap<String, Name>,
    pub(crate) history: History,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Name {
    pub role: Role,
    share: Option<AcceptorId>,
    pub highest_generation: u32,
}

/// An administrator's request for the next version.
#[derive(Clone, Serialize, Deserialize)]
pub struct Proposal {
    /// Its `version` names the one that it was made from.
    pub text: String,
    /// A digest of the file that the command started from. A command that is killed before it has
    /// saved the new file knows its own change by this.
    pub origin: u64,
    /// Random, so that a proposal whose outcome is unknown can be sent again, and yet only one of
    /// two administrators who propose the same is told that it succeeded.
    pub nonce: u64,
}

/// Established ones. They may be missing or out of date: a share then counts for longer.
pub type Memberships = BTreeMap<ShardId, Membership>;

impl Configuration {
    pub fn first(file: &Cluster) -> Self {
        let mut first = Self {
            life: 0,
            version: file.version,
            text: config::with_version(file.text(), file.version),
            origin: 0,
            nonce: 0,
            redeal_version: None,
            names: BTreeMap::new(),
            history: History::default(),
        };
        first.record(file, 0);
        first
    }

    /// Returns the next version, or this one if the proposal is already in force.
    pub fn change(&self, proposal: &Proposal, memberships: &Memberships) -> Result<Self, Refusal> {
        let new = Cluster::parse(&proposal.text, "cluster.toml")
            .map_err(|error| Refusal::Layout(error.to_string()))?;
        let text = |version| config::with_version(&proposal.text, version);
        if text(self.version) == self.text
            && (new.version == self.version || proposal.nonce == self.nonce)
        {
            return Ok(self.clone());
        }
        if new.version != self.version {
            return Err(Refusal::Conflict { base: new.version, current: self.version });
        }
        let old = self.cluster(new.path());
        check_fixed(&old, &new)?;
        check_protocol(old.protocol, new.protocol)?;
        let change = Change { old: &old, new: &new };
        change.check().map_err(|error| Refusal::Layout(error.to_string()))?;
        if old.site_key_check.is_some() && !new.has_site_key_line {
            return Err(Refusal::SiteKeyLineMissing);
        }
        check_revocations_stay(&old, &new)?;
        new.nodes().iter().try_for_each(|node| self.check_node(&old, node, memberships))?;
        check_keepers_remain(&old, &new, memberships)?;

        let (version, &Proposal { origin, nonce, .. }) = (self.version + 1, proposal);
        let mut next = Self { version, text: text(version), origin, nonce, ..self.clone() };
        if new.redeals != old.redeals {
            next.redeal_version = Some(version);
        }
        let clean_since = |shard| memberships.get(shard).map_or(0, |it| it.clean_since);
        next.record(&new, old.shards().iter().map(|it| clean_since(&it.id)).min().unwrap_or(0));
        let threshold = new.quorums().threshold();
        // A cluster that passed only by its spelling must be able to move its shares apart.
        let was_sound = self.history.check(threshold, Spelling::Canonical).is_ok();
        let spelling = if was_sound { Spelling::Canonical } else { Spelling::AsWritten };
        next.history.check(threshold, spelling)?;
        self.check_growth(&next, &old, &new)?;
        Ok(next)
    }

    /// The text, read as if it were the file at `path`.
    pub fn cluster(&self, path: &Path) -> Cluster {
        Cluster::parse(&self.text, path).expect("it was checked before it was committed")
    }

    pub fn desired(&self, shard: ShardId) -> Desired {
        let cluster = self.cluster(Path::new(""));
        let Membership { acceptors, keepers, site_keys, .. } = cluster.membership(shard);
        let keepers = keepers.into_iter().flatten().collect();
        Desired {
            version: self.history.last_departure,
            acceptors,
            keepers,
            site_key: site_keys.current,
            keepers_confirm_reads: config::is_upgraded(cluster.protocol)
                && cluster.tuning.confirm_reads != Some(ConfirmReads::Acceptors),
        }
    }

    /// The least generation for which no certificate of this name can be in use.
    pub fn next_generation(&self, name: &str) -> u32 {
        self.names.get(name).map_or(0, |it| it.highest_generation.saturating_add(1))
    }

    /// What an acceptor may know: no rights, prefixes, comments or history.
    pub(crate) fn public(&self) -> Self {
        Self {
            life: self.life,
            version: self.version,
            text: self.cluster(Path::new("")).text_for(Role::Acceptor),
            // It is a digest of the prefixes, and could confirm a guess at them.
            origin: 0,
            nonce: 0,
            redeal_version: None,
            names: self.names.clone(),
            history: History::default(),
        }
    }

    fn record(&mut self, cluster: &Cluster, clean_since: u64) {
        for &Node { ref name, role, share, generation, .. } in cluster.nodes() {
            let first = Name { role, share, highest_generation: generation };
            let known = self.names.entry(name.clone()).or_insert(first);
            known.highest_generation = known.highest_generation.max(generation);
        }
        self.history.record(cluster, self.version, clean_since);
    }

    fn check_node(&self, old: &Cluster, node: &Node, now: &Memberships) -> Result<(), Refusal> {
        let (name, generation) = (node.name.clone(), node.generation);
        let Some(known) = self.names.get(&name) else { return Ok(()) };
        if (known.role, known.share) != (node.role, node.share) {
            return Err(Refusal::NameReused(name));
        }
        let is_unchanged = old.node(&name).is_some_and(|old| old.generation == generation);
        let is_it = |voter: &Member| voter.name == name && voter.generation == generation;
        let cancels_replacement = self.history.departed().any(is_it)
            && now.values().flat_map(|it| &it.acceptors).any(is_it);
        if is_unchanged || generation > known.highest_generation || cancels_replacement {
            return Ok(());
        }
        Err(Refusal::Generation { next: self.next_generation(&name), name, generation })
    }
}

impl wire::Message for Configuration {}

fn check_fixed(old: &Cluster, new: &Cluster) -> Result<(), Refusal> {
    let keepers = |it: &Cluster| Vec::from_iter(it.shards().iter().map(|it| it.keepers.len()));
    let checks = [
        ("the id", old.id == new.id),
        ("the sharing", old.sharing == new.sharing),
        ("the shard key", old.shard_key_check == new.shard_key_check),
        ("the public key", old.public_key().ok() == new.public_key().ok()),
        ("[quorums]", old.quorums() == new.quorums()),
        (
            "the number of shards, with `spread` or `partition_depth`,",
            old.partitioning == new.partitioning,
        ),
        ("the number of keepers in a shard", keepers(old) == keepers(new)),
        // Keepers would wait for slots that never were. A lower one only undoes that.
        (
            "`inherited_slots`",
            old.shards().iter().all(|it| new.inherited_slots(it.id) <= old.inherited_slots(it.id)),
        ),
    ];
    let broken = checks.into_iter().find(|(_, is_same)| !is_same);
    broken.map_or(Ok(()), |(what, _)| Err(Refusal::Fixed(what.to_owned())))
}

fn check_protocol(old: u32, new: u32) -> Result<(), Refusal> {
    let newest = *config::PROTOCOLS.end();
    if (old..=newest).contains(&new) { Ok(()) } else { Err(Refusal::Protocol { old, new, newest }) }
}

fn check_revocations_stay(old: &Cluster, new: &Cluster) -> Result<(), Refusal> {
    if let Some(key) = old.revoked_keys.difference(&new.revoked_keys).next() {
        return Err(Refusal::Unrevoked(key.to_string()));
    }
    for (subject, &earlier) in &old.revocations {
        if !new.revocations.get(subject).is_some_and(|it| it.upholds(earlier)) {
            return Err(Refusal::RevocationUndone(subject.clone()));
        }
    }
    Ok(())
}

/// A keeper is cut off as soon as it is removed, and only a member can bring in another.
fn check_keepers_remain(old: &Cluster, new: &Cluster, now: &Memberships) -> Result<(), Refusal> {
    for shard in old.shards().iter().map(|it| it.id) {
        let membership = now.get(&shard).cloned().unwrap_or_else(|| old.membership(shard));
        if membership.places().all(|(_, keeper)| new.node(&keeper.name).is_none()) {
            return Err(Refusal::NoKeeperLeft(shard));
        }
    }
    Ok(())
}
