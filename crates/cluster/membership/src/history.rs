//! The [`History`] of where each share number has been, and the secrecy rule over it.
//!
//! A provider is assumed to keep whatever it was sent. So a number counts against a place from the
//! version that first lists it there, until nothing that was dealt to it is left in any log.
//! Values stay where they are, so as a rule that takes `blindlog redeal`.
//!
//! Editing a node's zone, machine or address moves no process, and we cannot tell when or whether
//! someone else has. It may still be at the old place, and be sent shares there. So an acceptor
//! counts at every place at which it was ever listed, for as long as that generation is.

use std::collections::BTreeMap;

use config::{Cluster, Spelling, Zone};
use itertools::Itertools;
use paxos::{AcceptorId, Member};
use serde::{Deserialize, Serialize};

use crate::refusal::Refusal;

/// In place of the version in which an acceptor left, once it no longer counts. It may have been away
/// all along, so the latest few are kept to be told that they are to erase their shares.
const NO_LONGER_COUNTS: Option<u64> = Some(0);
const STILL_TOLD_MAX: usize = 8;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct History {
    /// The oldest first.
    placements: Vec<Placement>,
    /// The latest version in which an acceptor left.
    pub last_departure: u64,
}

/// One place at which one acceptor has been listed.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Placement {
    acceptor: Member,
    share: AcceptorId,
    machine: String,
    zone: String,
    provider: String,
    is_trusted: bool,
    /// The first version that did not list this name and generation.
    left_in: Option<u64>,
}

impl History {
    /// Adds what `cluster` lists. `clean_since` is the least of all shards'.
    pub fn record(&mut self, cluster: &Cluster, version: u64, clean_since: u64) {
        let zone = |name: &str| cluster.zones().iter().find(|zone| zone.name == name);
        for it in &mut self.placements {
            let node = cluster.node(&it.acceptor.name);
            if node.is_some_and(|node| node.generation == it.acceptor.generation) {
                it.left_in = None;
            } else if it.left_in.is_none() {
                (it.left_in, self.last_departure) = (Some(version), version);
            }
        }
        let is_clean = |it: &mut Placement| it.left_in.is_some_and(|it| it <= clean_since);
        let mut clean = Vec::from_iter(self.placements.extract_if(.., is_clean));
        clean.sort_by_key(|it| it.left_in);
        let still_told = clean
            .into_iter()
            .tail(STILL_TOLD_MAX)
            .map(|it| Placement { left_in: NO_LONGER_COUNTS, ..it });

        // Whoever runs a zone now has the disks that were there before.
        // A zone that is gone while one of its acceptors stays has only been renamed.
        let renamed = |old: &str| {
            let mut stayed =
                self.placements.iter().filter(|it| it.zone == old && it.left_in.is_none());
            stayed.find_map(|it| zone(&cluster.node(&it.acceptor.name)?.zone))
        };
        let taken_over = (self.placements.iter())
            .filter_map(|it| Some(it.run_by(zone(&it.zone).or_else(|| renamed(&it.zone))?)));
        let listed = cluster.nodes().iter().filter_map(|node| {
            let zone = zone(&node.zone)?;
            Some(Placement {
                acceptor: node.member(),
                share: node.share?,
                machine: node.machine().to_owned(),
                zone: zone.name.clone(),
                provider: zone.provider().to_owned(),
                is_trusted: zone.trusted,
                left_in: None,
            })
        });
        let all = self.placements.iter().cloned().chain(taken_over).chain(listed);
        self.placements = still_told.chain(all).unique().collect();
    }

    pub fn check(&self, threshold: usize, spelling: Spelling) -> Result<(), Refusal> {
        let untrusted = self.counting().filter(|it| !it.is_trusted);
        for provider in untrusted.map(|it| &it.provider).unique() {
            let company = spelling.company(provider);
            let there = self.counting().filter(|it| spelling.company(&it.provider) == company);
            let shares = BTreeMap::from_iter(there.map(|it| (it.share, it.describe())));
            if shares.len() >= threshold {
                let shares = shares.iter().map(|(share, at)| format!("share {share} ({at})"));
                let (provider, shares) = (provider.clone(), shares.collect());
                return Err(Refusal::ProviderCanRead { provider, threshold, shares });
            }
        }
        let spelled =
            Vec::from_iter(self.counting().map(|it| {
                (it, [spelling.host(&it.machine), spelling.address(&it.acceptor.address)])
            }));
        for (&(first, ref places), &(second, ref others)) in spelled.iter().tuple_combinations() {
            if first.share != second.share
                && !(first.is_trusted && second.is_trusted)
                && let Some((machine, _)) =
                    places.iter().zip(others).find(|(one, other)| one == other)
            {
                let [first, second] = [first, second].map(|it| (it.share, it.describe()));
                return Err(Refusal::MachineHasTwo { machine: machine.to_owned(), first, second });
            }
        }
        Ok(())
    }

    fn counting(&self) -> impl Iterator<Item = &Placement> {
        self.placements.iter().filter(|it| it.left_in != NO_LONGER_COUNTS)
    }

    /// The acceptors that have left, and may still hold shares. The latest address comes first.
    pub fn departed(&self) -> impl Iterator<Item = &Member> {
        self.placements.iter().rev().filter(|it| it.left_in.is_some()).map(|it| &it.acceptor)
    }
}

impl Placement {
    fn run_by(&self, zone: &Zone) -> Self {
        let (provider, is_trusted) = (zone.provider().to_owned(), zone.trusted);
        Self { zone: zone.name.clone(), provider, is_trusted, ..self.clone() }
    }

    fn describe(&self) -> String {
        let Self { acceptor: Member { name, .. }, zone, .. } = self;
        match self.left_in {
            Some(version) => format!("{name} in {zone}, until version {version}"),
            None => format!("{name} in {zone}"),
        }
    }
}
