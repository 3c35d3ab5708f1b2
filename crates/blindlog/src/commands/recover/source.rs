//! A [`Source`] is one acceptor's folder of one shard: the statements in it that a keeper signed,
//! and its shares, which count for nothing until they rebuild.

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use acceptor::Entry;
use anyhow::{Context, Result, ensure};
use config::Cluster;
use dealing::VerifyingKey;
use paxos::acceptor::Seat;
use paxos::{Opening, ShardId, Share, Slot, Unverified, Watermarks};
use segments::{Found, Reader};

use super::untrusted_disk::UntrustedDisk;

/// Bound what is read ahead.
const READ_BYTES: usize = 4 << 20;
const READ_SLOTS: u64 = 1024;
/// How far from the end of the log an intact entry is looked for.
const LAST_SLOTS: usize = 64;

pub struct Source {
    pub path: PathBuf,
    /// The folder's own claim. It gets only one, so that a liar cannot supply a threshold alone.
    pub seat: Seat,
    pub opening: Opening,
    /// An acceptor that has been retired keeps only the opening that retired it.
    pub has_shares: bool,
    /// Those of the hard state, and those beside the last share.
    pub watermarks: Vec<Watermarks>,
}

/// One pass over a source's shares, in slot order.
pub struct Shares {
    seat: Seat,
    log: Reader,
    ahead: VecDeque<Share>,
    read_to: u64,
}

impl Source {
    /// The error says what is wrong with the folder.
    pub fn open(path: &Path, cluster: &Cluster, shard: ShardId) -> Result<Self> {
        let read = || {
            let disk = Arc::new(UntrustedDisk::open(path)?);
            let (seat, hard_state) = acceptor::read_hard_state(&*disk)?;
            anyhow::Ok((seat, hard_state, last_entry(&Reader::open(disk)?)?))
        };
        let (seat, hard_state, last) = read().context("it cannot be read")?;
        let is_ours = (seat.cluster, seat.shard) == (cluster.id, shard)
            && cluster.quorums().acceptor_ids().any(|id| id == seat.number);
        ensure!(
            is_ours,
            "it belongs to share {} of shard {} of cluster {}",
            seat.number,
            seat.shard,
            seat.cluster
        );

        let key = VerifyingKey(cluster.public_key()?.0);
        let verified = || {
            hard_state.promised.verify(shard, &key)?;
            let signed = last.iter().map(|it| &it.watermarks).chain([&hard_state.watermarks]);
            let watermarks = signed.map(|it| it.verify(shard, &key).copied());
            let opening = hard_state.opening.verify(shard, &key)?.clone();
            Ok::<_, Unverified>((opening, watermarks.collect::<Result<_, _>>()?))
        };
        let (opening, watermarks) =
            verified().ok().context("it lies: it forged a keeper's signature")?;
        Ok(Self { path: path.into(), seat, opening, has_shares: last.is_some(), watermarks })
    }

    pub fn shares(&self) -> Result<Shares> {
        let log = Reader::open(Arc::new(UntrustedDisk::open(&self.path)?))?;
        Ok(Shares { seat: self.seat, read_to: log.span().start, log, ahead: VecDeque::new() })
    }
}

impl Shares {
    /// Each call must be for a later slot than the one before.
    pub fn take(&mut self, slot: Slot) -> Result<Option<Share>> {
        if (self.read_to..self.log.span().end).contains(&slot.0) {
            let entries = slot.0..self.log.span().end.min(slot.0 + READ_SLOTS);
            for found in self.log.salvage(entries, READ_BYTES)? {
                self.read_to = found.entries().end;
                let share = decode(found).map(|entry| entry.share);
                self.ahead.extend(share.filter(|share| self.seat.owns(share)));
            }
        }
        Ok(self.ahead.pop_front_if(|share| share.tag.slot == slot))
    }
}

fn last_entry(log: &Reader) -> Result<Option<Entry>> {
    for number in log.span().rev().take(LAST_SLOTS) {
        if let Some(entry) = log.salvage(number..number + 1, 0)?.pop().and_then(decode) {
            return Ok(Some(entry));
        }
    }
    Ok(None)
}

fn decode(found: Found) -> Option<Entry> {
    let Found::Intact(slot, payload) = found else { return None };
    Entry::decode(slot, payload)
}
