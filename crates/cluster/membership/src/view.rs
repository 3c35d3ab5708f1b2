//! A [`View`] is all that one node knows of the cluster: its own `cluster.toml`, which may be of
//! any age, and its [`Directory`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use config::{Cluster, KeyId, Node, Role};
use itertools::Itertools;
use paxos::Member;

use crate::directory::Directory;

#[derive(Clone)]
pub struct View {
    file: Arc<Cluster>,
    directory: Directory,
    /// It may be known before the directory has a configuration, and never changes.
    life: Option<u64>,
    /// The directory's configuration, read as if it were at the file's path.
    committed: Option<Arc<Cluster>>,
    /// By name, the keepers that have called with a later generation than the committed one.
    successors: BTreeMap<String, Successor>,
    /// Only a keeper's has [uncommitted replacements](Self::uncommitted_replacements).
    is_a_keepers: bool,
    /// Those of which acceptors have said that a commit has abandoned them.
    cancelled: BTreeSet<Replacement>,
}

/// A keeper's name, and the generation that takes its place.
pub type Replacement = (String, u32);

#[derive(Clone, Copy)]
struct Successor {
    generation: u32,
    /// The committed generation when it called. A commit that replaces that one has the last word.
    of: Option<u32>,
}

/// Why a keeper's certificate no longer counts.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Dismissal {
    #[error("generation {found} of {name} has been replaced by generation {current}")]
    Replaced { name: String, found: u32, current: u32 },
    #[error("the keeper {0} has been removed from the configuration")]
    Removed(String),
}

impl Dismissal {
    /// The `current` generation, if a peer's refusal is [`Self::Replaced`] in words.
    pub fn successor_in(words: &str) -> Option<u32> {
        words.rsplit_once(" has been replaced by generation ")?.1.parse().ok()
    }
}

impl View {
    pub fn new(file: Cluster) -> Self {
        Self {
            file: Arc::new(file),
            directory: Directory::default(),
            life: None,
            committed: None,
            successors: BTreeMap::new(),
            is_a_keepers: false,
            cancelled: BTreeSet::new(),
        }
    }

    pub fn of_role(self, role: Role) -> Self {
        Self { is_a_keepers: role == Role::Keeper, ..self }
    }

    pub fn with_cancelled(&self, replacement: Replacement) -> Self {
        let mut view = self.clone();
        view.cancelled.insert(replacement);
        view
    }

    pub fn with_file(&self, file: Cluster) -> Self {
        Self { file: Arc::new(file.in_place_of(&self.file)), ..self.clone() }
    }

    /// Changes nothing if it has a life already.
    pub fn with_life(&self, life: Option<u64>) -> Self {
        Self { life: self.life.or(life), ..self.clone() }
    }

    /// `None` if `heard` has nothing new, or is of another life.
    pub fn merged(&self, heard: &Directory) -> Option<Self> {
        if self.is_of_another_life(heard.life()) {
            return None;
        }
        let news = Some(heard.since(&self.directory)).filter(|news| !news.is_empty())?;
        let mut view = self.with_life(heard.life());
        view.directory.merge(&news);
        if let Some(configuration) = news.configuration() {
            view.committed =
                Some(Arc::new(configuration.cluster(self.file.path()).in_place_of(&self.file)));
        }
        Some(view)
    }

    /// Shuts out the earlier generations of a keeper that has called. With every keeper lost, no
    /// commit can. `None` if that is nothing new.
    pub fn with_caller(&self, name: &str, generation: u32) -> Option<Self> {
        let of = self.committed_generation(name);
        (generation > of.max(self.successor(name)).unwrap_or(0)).then(|| {
            let mut view = self.clone();
            view.successors.insert(name.to_owned(), Successor { generation, of });
            view
        })
    }

    pub fn file(&self) -> &Arc<Cluster> {
        &self.file
    }

    pub fn directory(&self) -> &Directory {
        &self.directory
    }

    /// See [`Configuration::life`](crate::Configuration::life).
    pub fn life(&self) -> Option<u64> {
        self.life
    }

    /// False unless both are known.
    pub fn is_of_another_life(&self, than: Option<u64>) -> bool {
        self.life.zip(than).is_some_and(|(own, other)| own != other)
    }

    /// The only source of clients' rights to records.
    pub fn committed(&self) -> Option<&Arc<Cluster>> {
        self.committed.as_ref()
    }

    /// Says who administers. Until anything is committed, `status` must work all the same.
    pub fn committed_or_file(&self) -> &Arc<Cluster> {
        self.committed().unwrap_or(&self.file)
    }

    /// For addresses and tuning. The file wins unless it is older, so that an operator can correct
    /// an address by hand when there is no quorum to commit that.
    pub fn latest(&self) -> &Arc<Cluster> {
        self.committed().filter(|it| it.version > self.file.version).unwrap_or(&self.file)
    }

    /// The version in force, as far as this node knows. Anything that a version adds must ask here.
    /// The file counts only if the directory is empty. A cluster that an older release left with an
    /// earlier version goes on with the oldest that this release speaks.
    pub fn protocol(&self) -> u32 {
        self.committed_or_file().protocol.max(*config::PROTOCOLS.start())
    }

    /// The file counts too, so that a node can be shut out by hand when there is no quorum.
    pub fn is_revoked(&self, subject: &str, series: u64, key: KeyId) -> bool {
        self.committed.iter().chain([&self.file]).any(|it| it.is_revoked(subject, series, key))
    }

    /// A name or generation that we have never heard of passes. The authority has signed it, and
    /// that is how new keepers take over when no old one is left to commit the change.
    pub fn check_keeper(&self, name: &str, generation: u32) -> Result<(), Dismissal> {
        let current = self.keeper_generation(name);
        let known = self.directory.configuration().and_then(|it| it.names.get(name));
        let (name, found) = (name.to_owned(), generation);
        match (current, known) {
            (_, Some(known)) if known.role != Role::Keeper => Err(Dismissal::Removed(name)),
            (Some(current), _) if found < current => {
                Err(Dismissal::Replaced { name, found, current })
            }
            (None, Some(known)) if found <= known.highest_generation => {
                Err(Dismissal::Removed(name))
            }
            _ => Ok(()),
        }
    }

    /// Like [`Self::check_keeper`], for the other end of a connection. A keeper takes another's word
    /// for what is committed, so it does not wait for a commit to shut out one that was taken for dead.
    pub fn check_peer_keeper(&self, name: &str, found: u32) -> Result<(), Dismissal> {
        self.check_keeper(name, found)?;
        match self.uncommitted_replacements().find(|it| it.0 == name && found < it.1) {
            Some((name, current)) => Err(Dismissal::Replaced { name, found, current }),
            None => Ok(()),
        }
    }

    /// What `replace --old-is-dead` has written into a keeper's file, of whatever version, and is not
    /// known to be committed or cancelled. An acceptor has none: it could not ask about them.
    pub fn uncommitted_replacements(&self) -> impl Iterator<Item = Replacement> {
        let is_open = |node: &&Node| {
            self.is_a_keepers
                && node.former_generation.is_some()
                && (self.directory.configuration())
                    .is_none_or(|it| it.next_generation(&node.name) <= node.generation)
                && !self.is_abandoned(&node.name, node.generation)
                && !self.is_overruled(node)
        };
        let open = self.file.keepers().filter(is_open).map(|it| (it.name.clone(), it.generation));
        open.filter(|it| !self.cancelled.contains(it))
    }

    /// A commit that has one of the file's replacements is later than them all. It has the last word
    /// on a keeper that it does not leave as it was, such as one that was removed instead.
    fn is_overruled(&self, node: &Node) -> bool {
        let committed = |it: &Node| Some(self.committed()?.node(&it.name)?.generation);
        let mut replaced = self.file.keepers().filter(|it| it.former_generation.is_some());
        committed(node) != node.former_generation
            && replaced.any(|it| committed(it) >= Some(it.generation))
    }

    /// Whether a commit has given up this generation, as after `replace --cancel`.
    pub fn is_abandoned(&self, name: &str, generation: u32) -> bool {
        self.committed().is_some_and(|it| it.has_abandoned(name, generation))
    }

    /// The generation below which a keeper of this name is dismissed. A replacement that is only in
    /// the file may have been cancelled since, so it counts here only after a call or a commit.
    pub fn keeper_generation(&self, name: &str) -> Option<u32> {
        let is_file_ahead = Some(self.file.version) > self.directory.version();
        let listings = self.committed.iter().chain(is_file_ahead.then_some(&self.file));
        let settled = |node: &Node| node.former_generation.unwrap_or(u32::MAX).min(node.generation);
        let current = listings.filter_map(|it| it.node(name).map(settled)).max();
        current.max(self.successor(name))
    }

    /// Where to dial `member`. A keeper is found by name, at its highest generation that no
    /// commit has abandoned. An acceptor that is being replaced still votes, so it is found by its own.
    pub fn address_of<'a>(&'a self, role: Role, member: &'a Member) -> &'a str {
        let listed = |cluster: &'a Arc<Cluster>| {
            cluster.node(&member.name).map(|node| (node.generation, node.address.as_str()))
        };
        let own = Some((member.generation, member.address.as_str()));
        let best_first =
            [listed(self.latest()), self.committed().and_then(listed), own, listed(&self.file)];
        let fits = |&(found, _): &(u32, _)| role == Role::Keeper || found == member.generation;
        let rank = |&(found, _): &(u32, _)| (!self.is_abandoned(&member.name, found), found);
        // Of equals, `max_by_key` takes the last.
        let found = best_first.into_iter().flatten().filter(fits).rev().max_by_key(rank);
        found.expect("the member's own fits").1
    }

    /// Every keeper that is listed anywhere, and not dismissed.
    pub fn keepers(&self) -> Vec<Member> {
        let memberships = self.directory.memberships().into_values();
        let members = memberships.flat_map(|it| it.keepers).flatten();
        let all = self.listed(Role::Keeper).chain(members);
        let admitted = all.filter(|it| self.check_keeper(&it.name, it.generation).is_ok());
        admitted.unique_by(|it| it.name.clone()).collect()
    }

    /// Every acceptor that may hold shares, former ones too unless another has their address.
    pub fn acceptors(&self) -> Vec<Member> {
        let memberships = self.directory.memberships().into_values();
        let members = memberships.flat_map(|it| it.acceptors);
        let configuration = self.directory.configuration().into_iter();
        let departed = configuration.flat_map(|it| it.history.departed()).cloned();
        let all = self.listed(Role::Acceptor).chain(members).chain(departed).unique_by(|it| it.id);
        all.unique_by(|it| self.address_of(Role::Acceptor, it).to_owned()).collect()
    }

    fn committed_generation(&self, name: &str) -> Option<u32> {
        Some(self.committed()?.node(name)?.generation)
    }

    fn successor(&self, name: &str) -> Option<u32> {
        let Successor { generation, of } = *self.successors.get(name)?;
        let stands = of.is_none() || of == self.committed_generation(name);
        (stands && !self.is_abandoned(name, generation)).then_some(generation)
    }

    fn listed(&self, role: Role) -> impl Iterator<Item = Member> {
        let nodes = self.committed.iter().chain([self.latest()]).flat_map(|it| it.nodes());
        nodes.filter(move |node| node.role == role).map(Node::member)
    }
}
