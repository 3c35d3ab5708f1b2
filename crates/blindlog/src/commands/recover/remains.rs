//! [`Remains`] are the folders of a lost cluster's acceptors, read as one log.
//!
//! This is recovery without a quorum. It finds all that these folders can rebuild, but unlike a
//! leader it cannot know that nothing came after.

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use acceptor::Contents;
use anyhow::{Context, Result, ensure};
use config::Cluster;
use dealing::{Dealer, Entry};
use paxos::{DealingId, ShardId, Share, Slot};
use segments::RealDisk;

pub struct Remains {
    folders: Vec<Contents>,
    dealer: Dealer,
}

/// One pass over the remains, in slot order.
pub struct Replay<'a> {
    remains: &'a Remains,
    next: Slot,
    previous: Option<DealingId>,
    /// For each folder, shares that were read ahead, and the slot where that reading ended.
    read_ahead: Vec<(VecDeque<Share>, Slot)>,
}

impl Remains {
    pub fn open(
        cluster: &Cluster,
        shard: ShardId,
        dealer: Dealer,
        paths: &[PathBuf],
    ) -> Result<Self> {
        let mut folders: Vec<Contents> = Vec::new();
        for path in paths {
            let path = &config::shard_folder(path, shard);
            // A machine holds only some of the shards, unless there is but one.
            if cluster.shards().len() > 1
                && !path.exists()
                && path.parent().is_some_and(Path::is_dir)
            {
                continue;
            }
            let folder = read(path).with_context(|| format!("cannot read {}", path.display()))?;
            let (seat, path) = (folder.seat, path.display());
            let id = cluster.id;
            ensure!(seat.cluster == id, "{path} belongs to cluster {}, not {id}", seat.cluster);
            let repeated = folders.iter().any(|other| other.seat == seat);
            ensure!(
                !repeated,
                "{path} is a second copy of share {}; give one of each, the more complete",
                seat.number
            );
            folders.push(folder);
        }
        let (given, needed) = (folders.len(), cluster.quorums().threshold());
        ensure!(
            given >= needed,
            "it takes {needed} acceptors' folders to read anything of shard {shard}, not {given}; \
             give each one's data/NAME/, which has {} in it",
            config::shard_folder(Path::new(""), shard).display()
        );
        Ok(Self { folders, dealer })
    }

    pub fn count(&self) -> usize {
        self.folders.len()
    }

    /// The slots from which a replay could yield the whole state, the latest first.
    pub fn trim_points(&self) -> Vec<Slot> {
        let mut points: Vec<Slot> =
            self.folders.iter().map(|it| it.hard_state.chain().start()).collect();
        points.sort_unstable_by(|a, b| b.cmp(a));
        points.dedup();
        points
    }

    /// Every slot below this was committed.
    pub fn committed(&self) -> Slot {
        self.folders
            .iter()
            .map(|folder| folder.watermarks.unverified().committed.min(folder.hard_state.end))
            .max()
            .unwrap_or_default()
    }

    /// No folder has heard of this slot, or any after it.
    pub fn end(&self) -> Slot {
        self.folders.iter().map(|folder| folder.hard_state.chain().end()).max().unwrap_or_default()
    }

    pub fn replay(&self, start: Slot) -> Replay<'_> {
        let read_ahead = vec![(VecDeque::new(), start); self.folders.len()];
        Replay { remains: self, next: start, previous: None, read_ahead }
    }
}

impl Replay<'_> {
    /// None at the first slot that does not rebuild, or does not follow the one before.
    pub fn next_entry(&mut self) -> Result<Option<Entry>> {
        let (slot, folders) = (self.next, &self.remains.folders);
        let openings = folders.iter().map(|folder| folder.hard_state.opening.unverified());
        let dealing = openings.max_by_key(|it| it.ballot).and_then(|it| it.dealing(slot));

        let mut shares = Vec::new();
        for (folder, (ahead, read_to)) in folders.iter().zip(&mut self.read_ahead) {
            if *read_to <= slot {
                let fetched = folder.share_reader.fetch(slot..self.remains.end().max(slot))?;
                (*ahead, *read_to) = (fetched.shares.into(), fetched.slots.end);
            }
            shares.extend(ahead.pop_front_if(|share| share.tag.slot == slot));
        }
        shares.retain(|Share { tag, .. }| {
            Some(tag.dealing) == dealing && self.previous.is_none_or(|it| it == tag.previous)
        });
        let Ok(rebuilt) = self.remains.dealer.rebuild(&shares) else { return Ok(None) };
        for acceptor in rebuilt.forged {
            tracing::error!(%acceptor, %slot, "a folder holds a forged share");
        }
        (self.next, self.previous) = (slot + 1, dealing);
        Ok(Some(rebuilt.entry))
    }
}

fn read(path: &Path) -> Result<Contents> {
    let disk = RealDisk::open_read_only(path)?;
    Ok(Contents::read(Arc::new(disk))?)
}
