//! [`Remains`] are the folders of a lost cluster's acceptors, read as one log.
//!
//! This is recovery without a quorum. It finds all that these folders can rebuild, but unlike a
//! leader it cannot know that nothing came after.
//!
//! Like a leader, it believes only what a keeper signed and what opens under the seal. A folder
//! that lies can then leave things out, or show statements that are true and old or true and newer
//! than the others'. Neither hides an acknowledged write that the honest folders hold, because
//! every opening includes all that was committed before it.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Result, ensure};
use config::Cluster;
use dealing::{Dealer, Entry, Rebuilt};
use keeper_server::site_key::KeyFiles;
use paxos::{ClusterId, DealingId, KeyCheck, Opening, ShardId, Share, Slot, Watermarks};

use super::complaints::Complaints;
use super::folders::NamedFolder;
use super::fragments::FragmentPass;
use super::source::{Shares, Source};
use super::{holders, lives};
use crate::output::counted;

pub const NO_SHARES: &str =
    "it lacks every share. It was retired, is new or damaged, or has discarded them";

pub struct Remains<'a> {
    /// The latest opening first.
    sources: Vec<Source>,
    keys: &'a KeyFiles,
    dealer: Dealer,
}

/// One pass over the remains, in slot order.
pub struct Replay<'a> {
    remains: &'a Remains<'a>,
    next: Slot,
    previous: Option<DealingId>,
    readers: Vec<SourceReader<'a>>,
}

struct SourceReader<'a> {
    source: &'a Source,
    /// After an error it yields no more.
    shares: Result<Shares>,
    forged: usize,
    /// Of slots that are known to be committed.
    lacking: usize,
}

impl<'a> Remains<'a> {
    /// Leaves out the folders that cannot be used, so that two liars cannot stop it.
    pub fn open(
        cluster: &Cluster,
        shard: ShardId,
        keys: &'a KeyFiles,
        folders: &[NamedFolder],
        complaints: &mut Complaints,
    ) -> Result<Self> {
        let mut sources: Vec<Source> = Vec::new();
        for folder in folders {
            let path = config::shard_folder(&folder.path, shard);
            // A machine holds only some of the shards, unless there is but one.
            if cluster.shards().len() > 1 && !path.exists() {
                continue;
            }
            match Source::open(folder, &path, cluster, shard) {
                Ok(source) => sources.push(source),
                Err(error) => complaints.add(&path, error),
            }
        }
        lives::keep_present(&mut sources, cluster.quorums(), complaints);
        sources.sort_by_key(|source| Reverse(source.opening.rank()));
        holders::admit(&mut sources, cluster, complaints)?;
        let dealer = keys.give_to(Dealer::new(cluster.sharing, cluster.quorums()));
        let remains = Self { sources, keys, dealer };
        let (given, needed) = (remains.count(), cluster.quorums().threshold());
        // Otherwise both copies are used without comment, since either may be the impostor.
        for (index, source) in remains.sources.iter().enumerate() {
            if given >= needed || !source.is_holder() {
                continue;
            }
            if !source.has_shares {
                complaints.add(&source.path, NO_SHARES);
            } else if remains.sources[..index]
                .iter()
                .any(|it| it.has_shares && it.seat == source.seat)
            {
                let number = source.seat.number;
                complaints.add(&source.path, format!("it is a second copy of share {number}"));
            }
        }
        ensure!(
            given >= needed,
            "it takes {needed} acceptors' folders to read anything of shard {shard}, not {given}; \
             give each one's data/NAME/, which has {} in it",
            config::shard_folder(Path::new(""), shard).display()
        );
        remains.dealer_for(&remains.sources[0].opening)?;
        Ok(remains)
    }

    /// The one that the shard was dealing under, or was about to.
    pub fn site_key(&self) -> Option<KeyCheck> {
        self.sources[0].opening.membership.site_keys.target()
    }

    /// How many different share numbers there are. An old and a new holder of one count once.
    pub fn cluster_id(&self) -> ClusterId {
        self.sources[0].seat.cluster
    }

    pub fn count(&self) -> usize {
        self.count_where(|_| true)
    }

    /// The same, of the folders whose every read has worked.
    pub fn count_read_whole(&self) -> usize {
        self.count_where(|source| source.failed_reads.first().is_none())
    }

    fn count_where(&self, counts: impl Fn(&Source) -> bool) -> usize {
        let holders = self.sources.iter().filter(|source| source.has_shares && counts(source));
        BTreeSet::from_iter(holders.map(|source| source.seat.number)).len()
    }

    /// The slots from which a replay could yield the whole state, the latest first.
    pub fn trim_points(&self) -> Vec<Slot> {
        let points = self.sources.iter().flat_map(|source| {
            source.watermarks.iter().map(|it| it.trim.max(source.opening.recovered.start()))
        });
        BTreeSet::from_iter(points).into_iter().rev().collect()
    }

    /// Every slot below this was committed.
    pub fn committed(&self) -> Slot {
        self.watermarks().map(|it| it.committed).max().unwrap_or_default()
    }

    /// Whether the dealing that a replay takes for `slot` is known to be the committed one. The
    /// commit point of a term whose opening is not here may be about another.
    pub fn is_committed(&self, slot: Slot) -> bool {
        self.opening_for(slot).is_some_and(|opening| {
            self.watermarks().any(|it| it.ballot <= opening.ballot && slot < it.committed)
        })
    }

    pub fn replay(&self, start: Slot) -> Replay<'_> {
        let readers = self.sources.iter().filter(|it| it.is_holder()).map(|source| SourceReader {
            source,
            shares: source.shares(),
            forged: 0,
            lacking: 0,
        });
        Replay { remains: self, next: start, previous: None, readers: readers.collect() }
    }

    pub fn fragments(&self) -> FragmentPass<'_> {
        FragmentPass::new(&self.sources, &self.dealer)
    }

    fn dealer_for(&self, opening: &Opening) -> Result<Dealer> {
        let dealer = self.dealer.accepting(opening.membership.site_keys);
        dealer.map_err(|missing| self.keys.explain_missing(missing))
    }

    fn watermarks(&self) -> impl Iterator<Item = &Watermarks> {
        self.sources.iter().flat_map(|source| &source.watermarks)
    }

    /// The latest that reaches back to `slot`.
    fn opening_for(&self, slot: Slot) -> Option<&Opening> {
        self.sources.iter().map(|source| &source.opening).find(|it| it.dealing(slot).is_some())
    }
}

impl Replay<'_> {
    /// None at the first slot that does not rebuild, or does not follow the one before.
    pub fn next_entry(&mut self) -> Result<Option<Entry>> {
        let Some(opening) = self.remains.opening_for(self.next) else { return Ok(None) };
        Ok(self.rebuild_next(opening, &self.remains.dealer_for(opening)?))
    }

    fn rebuild_next(&mut self, opening: &Opening, dealer: &Dealer) -> Option<Entry> {
        let (slot, dealing) = (self.next, opening.dealing(self.next)?);
        let held: Vec<Option<Share>> = (self.readers.iter_mut())
            .map(|reader| reader.take(slot).filter(|share| share.tag.dealing == dealing))
            .collect();
        let follows = |share: &&Share| self.previous.is_none_or(|it| it == share.tag.previous);
        let usable = Vec::from_iter(held.iter().flatten().filter(follows).cloned());
        let Rebuilt { entry, forged } = dealer.rebuild(&usable).ok()?;

        let is_committed = self.remains.is_committed(slot);
        // Two folders may claim one number, so the number alone does not name the forger.
        let is_forged = |share: &Share| {
            share.tag != entry.tag
                || forged.contains(&share.number) && *share != dealer.deal_one(&entry, share.number)
        };
        for (reader, share) in self.readers.iter_mut().zip(&held) {
            reader.forged += usize::from(share.as_ref().is_some_and(is_forged));
            reader.lacking += usize::from(share.is_none() && is_committed);
        }
        (self.next, self.previous) = (slot + 1, Some(dealing));
        Some(entry)
    }

    pub fn complain(self, complaints: &mut Complaints) {
        for SourceReader { source, shares, forged, lacking } in self.readers {
            if forged > 0 {
                let shares = counted(forged, "forged share");
                complaints.add(&source.path, format!("it lies: it holds {shares}"));
            }
            if let Err(error) = shares {
                complaints.add(&source.path, error.context("it cannot be read"));
            } else if !source.has_shares {
                complaints.add(&source.path, NO_SHARES);
            } else if lacking > 0 {
                let slots = counted(lacking, "committed slot");
                let causes = "It was behind, is damaged or an old copy, or has discarded them";
                complaints.add(&source.path, format!("it lacks the shares of {slots}. {causes}"));
            }
        }
    }
}

impl SourceReader<'_> {
    fn take(&mut self, slot: Slot) -> Option<Share> {
        let taken = self.shares.as_mut().ok()?.take(slot);
        taken.map_err(|error| self.shares = Err(error)).ok()?
    }
}
