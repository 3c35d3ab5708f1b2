//! [`Storage`] carries out an acceptor's effects on a disk. It is synchronous, and the same in
//! the server and the simulator.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use paxos::acceptor::{Effect, Seat, Write};
use paxos::{Fragment, HardState, Reply, ShardId, Share, Signed, Slot, Watermarks};
use segments::{Account, Claim, Disk, Log, Reader};
use values::{Appender, Values};

use crate::contents::{self, Contents};
use crate::entry::Entry;
use crate::hard_state_file::{Copies, HardStateFile};
use crate::share_reader::{Space, stored_bytes};
use crate::{Collector, Error, Result, ShareReader};

/// A pass over the headers packs them anew, with half a block of padding for each 2,048 rows. That
/// can make the log longer by 4%, before the pass comes to any garbage.
const PASS_GROWTH_DIVISOR: u64 = 16;

#[derive(Clone, Copy, Debug)]
pub struct Options {
    pub segment_bytes: u64,
    pub value_file_bytes: u64,
    /// With less free space than this the disk is reported as low, with half of it as critical, and
    /// with a quarter as having no room. With an eighth it takes only the shares that reads wait for.
    pub reserve_bytes: u64,
    /// Pretends that the disk has room for no more than this, and the reserve. If more is stored
    /// at the start, the disk is low, and the reserve comes on top of that.
    pub quota_bytes: Option<u64>,
}

/// After any error it must be dropped: nobody knows what the disk holds until it is opened again.
pub struct Storage {
    disk: Arc<dyn Disk>,
    options: Options,
    shard: ShardId,
    account: Account,
    /// See [`Claim::opened_bytes`].
    opened_bytes: u64,
    hard_state_file: HardStateFile,
    log: Log,
    /// Shares that join the log at the next sync.
    unwritten: Vec<Vec<Bytes>>,
    /// What those take, with their fragments.
    unsynced_bytes: u64,
    new_fragments: Appender,
    /// Of new fragments, since the opening.
    appended_bytes: u64,
    /// For backfill and repair.
    old_fragments: Appender,
    gap: Range<Slot>,
    share_reader: ShareReader,
    collector: Collector,
}

impl Storage {
    /// Also returns the hard state and the watermarks for [`paxos::Acceptor::new`], both durable.
    pub fn open(
        disk: Arc<dyn Disk>,
        seat: Seat,
        options: Options,
    ) -> Result<(Self, HardState, Signed<Watermarks>)> {
        let copies = Copies::read(&*disk)?;
        let hard_state = match copies.newest() {
            Some((found, hard_state)) => check_seat(*found, seat).map(|()| hard_state.clone())?,
            None => check_orphans(&disk, seat).map(|()| HardState::default())?,
        };
        if copies.intact() == 1 {
            tracing::warn!("one copy of the hard state is damaged, and is restored from the other");
        }
        let segment_bytes = options.segment_bytes;
        let mut log = Log::open(disk.clone(), segments::Options { segment_bytes })?;
        let fragments =
            Values::open(disk.clone(), contents::fragment_options(seat, options.value_file_bytes))?;
        let Contents { hard_state, watermarks, share_reader, .. } =
            Contents::reconcile(seat, hard_state, log.reader(), fragments.clone())?;

        // What was read may not be synced yet, and no share goes before the opening that drops it is.
        let hard_state_file = HardStateFile::create(&*disk, &copies, seat, &hard_state)?;
        let span = hard_state.stored_span();
        log.expect_from(span.start.0);
        log.truncate(span.end.0)?;
        fragments.truncate(span.end)?;
        // With no share past a gap, a crash may have come before the fragments in it were dropped.
        // They go only now that the gap is durable: an older hard state would claim them.
        let gap = hard_state.gap.clone();
        if span.end == gap.end {
            fragments.truncate(gap.start)?;
        }
        log.trim(span.start.0)?;
        log.damage_at_open().into_iter().for_each(|entries| share_reader.note_damaged(entries));
        share_reader
            .count_fragments(span.start.max(watermarks.unverified().committed)..span.end)?;
        share_reader.note_committed(watermarks.unverified().committed);
        let storage = Self {
            disk,
            options,
            shard: seat.shard,
            account: Account::default(),
            opened_bytes: share_reader.bytes_on_disk() + owed_bytes(&log),
            hard_state_file,
            log,
            unwritten: Vec::new(),
            unsynced_bytes: 0,
            new_fragments: fragments.appender(),
            appended_bytes: 0,
            old_fragments: fragments.appender(),
            gap,
            collector: Collector::new(share_reader.clone()),
            share_reader,
        };
        storage.measure_space()?;
        Ok((storage, hard_state, watermarks))
    }

    /// From now on the quota is for all shards that have this account.
    pub fn share_disk(&mut self, account: Account) -> Result<()> {
        self.account = account;
        self.measure_space()
    }

    pub fn share_reader(&self) -> &ShareReader {
        &self.share_reader
    }

    pub fn collector(&self) -> &Collector {
        &self.collector
    }

    /// Carries out `effects` in order, with as few syncs as they allow, and returns the replies
    /// that may now leave. `To` is whatever the caller needs to address one.
    pub fn carry_out<To>(
        &mut self,
        effects: impl IntoIterator<Item = (To, Effect)>,
    ) -> Result<Vec<(To, Reply)>> {
        let a_file_ago = self.appended_bytes.saturating_sub(self.options.value_file_bytes);
        self.collector.hold_writer(a_file_ago)?;
        let mut replies = Vec::new();
        let mut effects = effects.into_iter().peekable();
        while let Some((to, effect)) = effects.next() {
            let reply = match effect {
                Effect::Send(reply) => reply,
                Effect::SyncThenSend { mut writes, reply } => {
                    // The next one's hard state says as much, so a run of them shares its syncs.
                    if let Some((_, Effect::SyncThenSend { writes: next, .. })) = effects.peek()
                        && self.only_fills_gap(&writes)
                        && self.only_fills_gap(next)
                    {
                        writes.pop();
                    }
                    writes.into_iter().try_for_each(|write| self.write(write))?;
                    reply
                }
                Effect::ReadThenSend { session, read } => {
                    self.sync()?;
                    self.share_reader.answer(session, read)?
                }
                Effect::Repair { shares, watermarks } => {
                    self.repair(shares, watermarks)?;
                    continue;
                }
            };
            replies.pop_if(|(_, earlier)| supersedes(&reply, earlier));
            replies.push((to, reply));
        }
        self.sync()?;
        if self.gap.is_empty() {
            self.old_fragments.close()?;
        }
        if self.share_reader.is_low_on_space() {
            self.new_fragments.close_if_wasteful()?;
        }
        self.measure_space()?;
        Ok(replies)
    }

    /// Restores a damaged copy of the hard state, which an idle acceptor would never write again.
    pub fn scrub_hard_state(&mut self) -> Result<()> {
        self.hard_state_file.scrub(&*self.disk)
    }

    /// Brings [`ShareReader::purged_below`] up to date.
    pub fn take_stock(&self) {
        self.log.reclaimer().take_stock();
    }

    /// See [`Log::purge`].
    pub fn purge(&mut self) -> Result<bool> {
        Ok(self.log.purge()?)
    }

    fn write(&mut self, write: Write) -> Result<()> {
        match write {
            Write::Truncate(from) => {
                self.sync()?;
                let start = self.share_reader.span().start;
                self.share_reader.change_chain(|chain| chain.truncate(from));
                self.log.truncate(from.0)?;
                self.truncate_fragments(from.max(start))?;
                // The shard may have moved away, and the node is then about to be stopped.
                if from == Slot(0) {
                    self.disk.limit_retired(0);
                }
            }
            Write::HardState(hard_state) => {
                self.sync()?;
                self.hard_state_file.save(&hard_state)?;
                self.share_reader.note_committed(hard_state.watermarks.unverified().committed);
                let earlier = std::mem::replace(&mut self.gap, hard_state.gap.clone());
                if hard_state.gap_exceeds(&earlier) {
                    self.truncate_fragments(self.gap.start)?;
                    self.share_reader.note_complete(self.gap.clone());
                }
                self.share_reader.change_chain(|chain| *chain = hard_state.stored_chain());
                self.log.trim(hard_state.span().start.0)?;
                // Of a shard that has moved away, the fragments below the trim point go only now.
                if hard_state.gap_exceeds(&earlier) && self.gap.start == Slot(0) {
                    self.disk.limit_retired(0);
                }
            }
            Write::Append { shares, watermarks } => {
                self.share_reader.note_committed(watermarks.unverified().committed);
                // They were let in, but the room may be the ballast's, or may have gone since.
                self.unsynced_bytes += stored_bytes(&shares);
                let needed_bytes = self.unsynced_bytes + self.padding_bytes();
                self.account.ballast().make_room(needed_bytes, self.disk.free_bytes()?);
                self.share_reader.change_chain(|chain| {
                    let end = chain.end();
                    let tags = shares.iter().map(|share| &share.tag);
                    tags.filter(|tag| tag.slot >= end).for_each(|tag| chain.push(tag));
                });
                for share in shares {
                    let end = self.log.span().end + self.unwritten.len() as u64;
                    assert_eq!(share.tag.slot.0, end, "the log is contiguous");
                    let fragments = share.fragments.iter().map(|it| (it.address, &it.body[..]));
                    self.appended_bytes +=
                        fragments.clone().map(|it| it.1.len() as u64).sum::<u64>();
                    self.new_fragments.append_all(fragments)?;
                    self.unwritten.push(Entry::encode(share, watermarks));
                }
            }
            Write::Backfill { slots, fragments } => self.restore(slots, &fragments)?,
            Write::Release(release) => {
                self.sync()?;
                let end = Slot(self.log.span().end);
                self.collector.enqueue(*release, self.gap.clone(), end, self.appended_bytes);
            }
        }
        Ok(())
    }

    /// A share that is found after a crash is a vote, so its fragments must be there with it.
    fn sync(&mut self) -> Result<()> {
        self.unsynced_bytes = 0;
        self.new_fragments.commit(&mut self.log, &self.unwritten)?;
        self.unwritten.clear();
        Ok(self.old_fragments.sync()?)
    }

    fn truncate_fragments(&mut self, from: Slot) -> Result<()> {
        self.collector.note_truncation(from);
        if self.share_reader.fragments.end() > from {
            self.new_fragments.close()?;
            self.old_fragments.close()?;
            self.share_reader.fragments.truncate(from)?;
        }
        Ok(())
    }

    /// `fragments` are all that live in `slots`.
    fn restore(&mut self, slots: Range<Slot>, fragments: &[Fragment]) -> Result<()> {
        let addresses = Vec::from_iter(fragments.iter().map(|fragment| fragment.address));
        // Damage that is found from now on is reported anew.
        self.share_reader.note_complete(slots);
        let absent = self.share_reader.fragments.absent(&addresses)?;
        let lacked = fragments.iter().filter(|it| absent.binary_search(&it.address).is_ok());
        Ok(self.old_fragments.append_all(lacked.map(|it| (it.address, &it.body[..])))?)
    }

    fn only_fills_gap(&self, writes: &[Write]) -> bool {
        matches!(writes, [Write::Backfill { .. }, Write::HardState(it)] if !it.gap_exceeds(&self.gap))
    }

    fn repair(&mut self, mut shares: Vec<Share>, watermarks: Signed<Watermarks>) -> Result<()> {
        self.sync()?;
        for Share { tag, fragments, .. } in &shares {
            self.restore(tag.slot..tag.slot + 1, fragments)?;
        }
        // A repaired share no longer shows that its slot is damaged, so its fragments go first.
        self.sync()?;
        shares.retain(|share| self.share_reader.is_repaired_by(share));
        for run in shares.chunk_by(|a, b| a.tag.slot + 1 == b.tag.slot) {
            let first = run[0].tag.slot;
            let encode = |share: &Share| Entry::encode(share.clone(), watermarks);
            self.log.repair(first.0, &run.iter().map(encode).collect::<Vec<_>>())?;
            self.share_reader.note_repaired(first..first + run.len() as u64);
        }
        if !shares.is_empty() && self.share_reader.damaged_slots() == 0 {
            tracing::info!("every share known to be damaged has been repaired");
        }
        Ok(())
    }

    /// More than a sync adds to its shares, in both kinds of file.
    fn padding_bytes(&self) -> u64 {
        8 * self.disk.block_bytes() as u64
    }

    fn measure_space(&self) -> Result<()> {
        let Options { reserve_bytes, quota_bytes, .. } = self.options;
        let reserve_bytes = self.account.settled_reserve(reserve_bytes);
        let quota_bytes = self.account.raised_quota(quota_bytes);
        let claim = Claim {
            used_bytes: self.share_reader.bytes_on_disk(),
            doubled_bytes: self.log.reader().doubled_bytes(),
            owed_bytes: owed_bytes(&self.log),
            opened_bytes: self.opened_bytes,
            ..Claim::default()
        };
        let total = self.account.post(self.shard.0, claim);
        let (free_bytes, ballast) = (self.disk.free_bytes()?, self.account.ballast());
        ballast.refill(free_bytes);
        let last_bytes = (free_bytes + ballast.bytes()).saturating_sub(self.padding_bytes());
        let mut space = Space {
            last_bytes,
            free_bytes,
            ..Space::new(reserve_bytes, quota_bytes, free_bytes, total)
        };
        space.room.is_self_imposed = space.is_low
            && self.account.committed_limits().is_some_and(|it| {
                !Space::new(it.reserve_bytes, it.quota_bytes, free_bytes, total).is_low
            });
        match (self.share_reader.set_space(space).is_low, space.is_low) {
            (false, true) => tracing::warn!("low on space: {} bytes are left", space.room_bytes),
            (true, false) => tracing::info!("no longer low on space"),
            _ => {}
        }
        Ok(())
    }
}

fn owed_bytes(log: &Log) -> u64 {
    log.reader().bytes_on_disk() / PASS_GROWTH_DIVISOR
}

/// Within a session the opening and the matched prefix only move on, so the last word on it is enough.
fn supersedes(reply: &Reply, earlier: &Reply) -> bool {
    matches!((reply, earlier), (Reply::Accepted { session: a, .. }, Reply::Accepted { session: b, .. }) if a == b)
}

fn check_seat(found: Seat, expected: Seat) -> Result<()> {
    if found == expected { Ok(()) } else { Err(Error::WrongSeat { found, expected }) }
}

/// Shares without a hard state are about to be dropped, so they had better be ours.
fn check_orphans(disk: &Arc<dyn Disk>, seat: Seat) -> Result<()> {
    let last = contents::last_entry(&Reader::open(disk.clone())?, Slot(0))?;
    if let Some(Entry { share: Share { tag, number, .. }, .. }) = last {
        check_seat(Seat { cluster: tag.cluster, shard: tag.shard, number }, seat)?;
        tracing::error!(
            "both copies of the hard state are lost, and shares without it are no votes: \
             starting empty, to be caught up by the leader"
        );
    }
    Ok(())
}
