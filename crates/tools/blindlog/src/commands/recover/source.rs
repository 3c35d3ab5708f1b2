//! A [`Source`] is one acceptor's folder of one shard: the statements in it that a keeper signed,
//! and its shares and fragments, which count for nothing until they rebuild.

use std::collections::VecDeque;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use acceptor::Entry;
use anyhow::{Context, Result, ensure};
use buckets::{Binding, ObjectBucket, Owner};
use bytes::Bytes;
use config::{Cluster, Place};
use dealing::VerifyingKey;
use paxos::acceptor::Seat;
use paxos::{Address, Fragment, Opening, ShardId, Share, Slot, Unverified, Watermarks};
use segments::{Found, Reader};
use values::Values;

use super::folders::NamedFolder;
use super::untrusted_bucket::UntrustedBucket;
use super::untrusted_disk::{FailedReads, UntrustedDisk};

/// Bound what is read ahead.
const READ_BYTES: usize = 4 << 20;
const READ_SLOTS: u64 = 1024;
/// How far from the end of the log an intact entry is looked for.
const LAST_SLOTS: usize = 64;

pub struct Source {
    pub path: PathBuf,
    /// The acceptor that the operator says it came from.
    pub name: String,
    /// The folder's own claim, which [`holders::admit`](super::holders::admit) checks.
    pub seat: Seat,
    pub opening: Opening,
    /// An acceptor that has been retired keeps only the opening that retired it.
    pub has_shares: bool,
    /// Whether its shares and fragments are read. Its signed statements count in any case.
    is_holder: bool,
    /// Those of the hard state, and those beside the last share.
    pub watermarks: Vec<Watermarks>,
    /// The slots whose values it says it was still to be sent.
    pub gap: Range<Slot>,
    /// The end of its log.
    end: Slot,
    pub failed_reads: FailedReads,
    /// As the operator's file has it.
    cold_storage: Option<Place>,
}

/// One pass over a source's fragments.
pub struct Fragments(Values);

/// One pass over a source's shares, in slot order.
pub struct Shares {
    seat: Seat,
    log: Reader,
    ahead: VecDeque<Share>,
    read_to: u64,
}

impl Source {
    /// The error says what is wrong with the folder.
    pub fn open(
        folder: &NamedFolder,
        path: &Path,
        cluster: &Cluster,
        shard: ShardId,
    ) -> Result<Self> {
        let failed_reads = folder.failed_reads.clone();
        let read = || {
            let disk = Arc::new(UntrustedDisk::open(path, &failed_reads)?);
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
        // After a crash its log may still end in slots that the opening has displaced.
        let end = last.as_ref().map(|entry| &entry.share.tag).map(|tag| {
            if hard_state.expects(tag) { tag.slot + 1 } else { hard_state.end.min(tag.slot + 1) }
        });
        let (has_shares, end, gap) = (end.is_some(), end.unwrap_or_default(), hard_state.gap);
        let (path, name) = (path.into(), folder.name.clone());
        Ok(Self {
            path,
            name,
            seat,
            opening,
            has_shares,
            is_holder: true,
            watermarks,
            gap,
            end,
            failed_reads,
            cold_storage: cluster.node(&folder.name).and_then(|it| it.cold_storage.clone()),
        })
    }

    pub fn is_holder(&self) -> bool {
        self.is_holder
    }

    pub fn disregard_shares(&mut self) {
        (self.is_holder, self.has_shares) = (false, false);
    }

    /// Whether it claims to hold the committed dealing of `slot`. If not, an honest folder may have
    /// the fragments of one that lost.
    pub fn vouches_for(&self, slot: Slot) -> bool {
        slot < self.end
            && !self.gap.contains(&slot)
            && self.watermarks.iter().any(|it| slot < it.committed)
    }

    pub fn fragments(&self) -> Result<Fragments> {
        let disk = Arc::new(UntrustedDisk::open(&self.path, &self.failed_reads)?);
        let values = acceptor::read_fragments(disk.clone(), self.seat)?;
        if values.has_cold_files() {
            let place = self
                .cold_storage
                .clone()
                .ok_or("it has cold files, and no `cold_storage` in cluster.toml");
            let place = self.failed_reads.note(place).map_err(anyhow::Error::msg)?;
            let binding =
                Binding::find(&*disk)?.ok_or("it has cold files, and has lost its .bucket file");
            let binding = self.failed_reads.note(binding).map_err(anyhow::Error::msg)?;
            let owner = Owner {
                cluster: self.seat.cluster,
                node: self.name.clone(),
                shard: self.seat.shard,
            };
            let (bucket, failed_reads) =
                (ObjectBucket::new(place, &owner).patient(), self.failed_reads.clone());
            values.read_from(Arc::new(UntrustedBucket { bucket, failed_reads }), binding.folder);
        }
        Ok(Fragments(values))
    }

    pub fn shares(&self) -> Result<Shares> {
        let log = Reader::open(Arc::new(UntrustedDisk::open(&self.path, &self.failed_reads)?))?;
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

impl Fragments {
    /// Those that it has of the ascending `addresses`. One that is not of `length` is left empty,
    /// so that a liar's cost no more memory than honest ones.
    pub fn read(
        &self,
        addresses: &[Address],
        length: impl Fn(Address) -> usize,
    ) -> Result<Vec<Fragment>> {
        let (mut fragments, mut rest) = (Vec::new(), addresses);
        while !rest.is_empty() {
            let page = self.0.read_listed(rest, READ_BYTES)?;
            rest = &rest[rest.partition_point(|&address| address < page.end).max(1)..];
            fragments.extend(page.values.into_iter().map(|(address, body)| {
                let body = if body.len() == length(address) { &body[..] } else { &[] };
                Fragment::new(address, Bytes::copy_from_slice(body))
            }));
        }
        Ok(fragments)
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
