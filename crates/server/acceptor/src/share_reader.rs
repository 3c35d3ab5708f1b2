//! The [`ShareReader`] is the reading side of an acceptor's storage. Any thread may use it while
//! another writes, and whatever damage a read meets is remembered until it is repaired.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use paxos::acceptor::{DiskHealth, Read, Seat};
use paxos::messages::{Accept, Fetched, Fragments};
use paxos::{Acceptor, Address, Chain, Fragment, PageSize, Reply, Request, Session, Share, Slot};
use rangemap::RangeSet;
use segments::{Claim, Found, Reader};
use values::Values;

use crate::Result;
use crate::entry::Entry;

const FETCH_BYTES: usize = PageSize::BYTES_MAX as usize;

/// Bounds memory. The next scrub finds whatever is left out.
const DAMAGED_RANGES_MAX: usize = 1 << 16;

/// Bounds the size of a heartbeat's answer. Repairing these brings the next into view.
const REPORTED_RANGES_MAX: usize = 64;

/// More than what the log adds to a share on average, padding included.
const SHARE_OVERHEAD_BYTES: u64 = 256;

/// With less room than a leader may have in flight, some of its shares may be turned away.
const FULL_ROOM_BYTES: u64 = 32 << 20;

/// Disks that fill together stop within a moment of each other. An acceptor that is further behind
/// is one that the log went on without, and it keeps its last room for compaction.
const NEAR_SLOTS: u64 = 64;

/// This part of the reserve, a quarter of the last room, is all that reads may have. Changes of the
/// configuration may have as much, and the rest is for compaction.
const LAST_ROOM_DIVISOR: u64 = 32;

/// One such change may take this part of what is free.
const NEWEST_ROOM_DIVISOR: u64 = 16;

#[derive(Clone)]
pub struct ShareReader {
    seat: Seat,
    log: Reader,
    pub(crate) fragments: Values,
    state: Arc<Mutex<State>>,
}

struct State {
    /// Runs ahead of the log while a write is under way.
    chain: Chain,
    /// Within the chain.
    damaged: RangeSet<Slot>,
    /// The slots, trimmed or not, of which a fragment is damaged or missing.
    incomplete: RangeSet<Slot>,
    /// Whether damage has been found since the device was last seen to serve a read.
    doubts_device: bool,
    space: Space,
    is_learner: bool,
    /// The latest commit point that has come with a share or a hard state.
    committed: Slot,
    /// What has been let into the last room since there was other room.
    last_taken_bytes: u64,
    /// The same for the slots that no read waits for.
    newest_taken_bytes: u64,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Space {
    pub is_low: bool,
    /// What the leader is told.
    pub room: paxos::Room,
    /// How much more may be written before the disk counts as full.
    pub room_bytes: u64,
    /// The same for a shard that is only joining. It must not make the disk low for the others.
    pub learner_room_bytes: u64,
    /// All that the real disk could take, for shares that reads wait for.
    pub last_bytes: u64,
    /// How much of that they may have in all.
    pub last_bytes_max: u64,
    /// On the real disk, without the ballast.
    pub free_bytes: u64,
}

impl Space {
    /// `total` is that of all shards on the disk.
    pub fn new(reserve_bytes: u64, quota: Option<u64>, free_bytes: u64, total: Claim) -> Self {
        let free_under = |quota: u64| {
            free_bytes.min(quota.saturating_add(reserve_bytes).saturating_sub(total.used_bytes))
        };
        let quota = quota.unwrap_or(u64::MAX);
        let spare_bytes = free_under(quota).saturating_sub(total.owed_bytes);
        // A quota below what was already stored must leave the reserve, or nothing could be deleted.
        let free_bytes = free_under(quota.max(total.opened_bytes));
        Self {
            is_low: spare_bytes + total.doubled_bytes.min(reserve_bytes / 2) < reserve_bytes,
            room: paxos::Room {
                is_critical: spare_bytes < reserve_bytes / 2,
                bytes: free_bytes.saturating_sub(reserve_bytes / 4),
                is_self_imposed: false,
            },
            room_bytes: free_bytes.saturating_sub(reserve_bytes / 8),
            learner_room_bytes: spare_bytes.saturating_sub(reserve_bytes + reserve_bytes / 4),
            last_bytes: 0,
            free_bytes: 0,
            last_bytes_max: reserve_bytes / LAST_ROOM_DIVISOR,
        }
    }
}

impl State {
    fn room_bytes(&self) -> u64 {
        if self.is_learner { self.space.learner_room_bytes } else { self.space.room_bytes }
    }

    /// The part of the last room for [the newest slots](is_newest). They leave reads the ballast.
    fn newest_room_bytes(&self) -> u64 {
        let Space { last_bytes_max, last_bytes, free_bytes, .. } = self.space;
        let left_bytes = last_bytes_max.saturating_sub(self.newest_taken_bytes);
        if self.is_learner {
            0
        } else {
            left_bytes.min(free_bytes.min(last_bytes) / NEWEST_ROOM_DIVISOR)
        }
    }
}

impl ShareReader {
    pub(crate) fn new(seat: Seat, chain: Chain, log: Reader, fragments: Values) -> Self {
        let (damaged, incomplete) = Default::default();
        let state = State {
            chain,
            damaged,
            incomplete,
            doubts_device: false,
            space: Space::default(),
            is_learner: false,
            committed: Slot(0),
            last_taken_bytes: 0,
            newest_taken_bytes: 0,
        };
        Self { seat, log, fragments, state: Arc::new(Mutex::new(state)) }
    }

    /// False while the device serves no read at all. An answer or a scrub would then call sound
    /// shares missing, and the leader would name this acceptor for good.
    pub fn can_read(&self) -> bool {
        if !std::mem::take(&mut self.state_with_news().doubts_device) {
            return true;
        }
        let can_read = self.log.check_readable().is_ok();
        self.state.lock().doubts_device |= !can_read;
        can_read
    }

    pub fn answer(&self, session: Session, read: Read) -> Result<Reply> {
        Ok(match read {
            Read::Shares { slots, bytes_max, with_fragments } => {
                let fetch =
                    if with_fragments { Self::fetch_with_fragments } else { Self::fetch_page };
                Reply::Fetched(
                    session,
                    fetch(self, slots, (bytes_max as usize).clamp(1, FETCH_BYTES))?,
                )
            }
            Read::Fragments { addresses, end } => {
                let addresses = Vec::from_iter(addresses.iter());
                let mut fetched = match self.fetch_fragments(&addresses) {
                    Err(error) if error.is_bucket_away() => Fragments::away(addresses[0]),
                    fetched => fetched?,
                };
                fetched.fragments.retain(|fragment| fragment.address.slot < end);
                Reply::Fragments(session, fetched)
            }
        })
    }

    /// Like [`ShareReader::fetch`], and each share comes with the fragments that are still there.
    fn fetch_with_fragments(&self, slots: Range<Slot>, bytes_max: usize) -> Result<Fetched> {
        // These are read first. If a share is then still of the same dealing, they are its own.
        let stored = slots.start.max(self.span().start)..slots.end;
        let page = self.fragments.read(Address::all_of(stored), |_| true, bytes_max)?;
        let mut fetched = self.fetch_page(slots.start..slots.end.min(page.end.slot), bytes_max)?;
        let mut fragments = page.values.into_iter().map(fragment).peekable();
        for Share { tag, fragments: own, .. } in &mut fetched.shares {
            let reached =
                std::iter::from_fn(|| fragments.next_if(|it| it.address.slot <= tag.slot));
            own.extend(reached.filter(|it| it.address.slot == tag.slot));
        }
        Ok(fetched)
    }

    /// The fragments of a prefix of the ascending `addresses`.
    pub fn fetch_fragments(&self, addresses: &[Address]) -> Result<Fragments> {
        let page = self.fragments.read_listed(addresses, FETCH_BYTES)?;
        let range = addresses.first().copied().unwrap_or_default()..page.end;
        Ok(Fragments { range, fragments: page.values.into_iter().map(fragment).collect() })
    }

    /// Checks about `bytes_max` of fragments. Returns where to go on from, or None after the last.
    pub fn scrub_fragments(&self, from: Address, bytes_max: usize) -> Result<Option<Address>> {
        Ok(Some(self.fragments.scrub(from, bytes_max)?.end).filter(|&next| next < Address::END))
    }

    /// The usable shares of a prefix of `slots`, which is empty only if `slots` is.
    pub fn fetch(&self, slots: Range<Slot>) -> Result<Fetched> {
        self.fetch_page(slots, FETCH_BYTES)
    }

    fn fetch_page(&self, slots: Range<Slot>, bytes_max: usize) -> Result<Fetched> {
        self.read(slots, |entries| self.log.salvage(entries, bytes_max))
    }

    /// Checks about `bytes_max` from the start of `slots`, and returns where to go on from.
    pub fn scrub(&self, slots: Range<Slot>, bytes_max: usize) -> Result<Slot> {
        Ok(self.read(slots, |entries| self.log.scrub(entries, bytes_max))?.slots.end)
    }

    /// The slots whose shares are on disk, or should be.
    pub fn span(&self) -> Range<Slot> {
        let chain = &self.state.lock().chain;
        chain.start()..Slot(self.log.span().end).clamp(chain.start(), chain.end())
    }

    /// What to tell [`paxos::Acceptor::set_disk_health`] before each request.
    pub fn health(&self) -> DiskHealth {
        let state = self.state_with_news();
        let damaged = state.damaged.union(&state.incomplete).take(REPORTED_RANGES_MAX).collect();
        let Space { is_low, room, .. } = state.space;
        let full = (is_low || state.is_learner) && state.room_bytes() < FULL_ROOM_BYTES;
        DiskHealth { damaged, low_on_space: is_low, room, full, ..DiskHealth::default() }
    }

    pub(crate) fn is_low_on_space(&self) -> bool {
        self.state.lock().space.is_low
    }

    pub fn damaged_slots(&self) -> u64 {
        let state = self.state_with_news();
        state.damaged.union(&state.incomplete).map(|slots| slots.end - slots.start).sum()
    }

    /// All that is known to be damaged, and `suspects`, in order.
    pub(crate) fn damage_with(
        &self,
        suspects: impl Iterator<Item = Range<Slot>>,
    ) -> Vec<Range<Slot>> {
        let mut damage = {
            let state = self.state_with_news();
            RangeSet::from_iter(state.damaged.union(&state.incomplete))
        };
        damage.extend(suspects);
        damage.into_iter().collect()
    }

    pub fn purged_below(&self) -> Slot {
        Slot(self.log.purged_below())
    }

    pub fn bytes_on_disk(&self) -> u64 {
        self.log.bytes_on_disk() + self.fragments.local_bytes()
    }

    /// On the disk and in cold storage.
    pub(crate) fn stored_bytes(&self) -> u64 {
        self.log.bytes_on_disk() + self.fragments.bytes_on_disk()
    }

    /// What may be added without making the disk low.
    pub(crate) fn spare_bytes(&self) -> u64 {
        self.state.lock().space.learner_room_bytes
    }

    pub(crate) fn committed(&self) -> Slot {
        self.state.lock().committed
    }

    pub(crate) fn note_committed(&self, committed: Slot) {
        self.state.lock().committed = committed;
    }

    /// Takes the shares out of a request if they would not fit after `queued_bytes` more. To be
    /// called before the acceptor sees it: a write that failed later would stop the node, whereas
    /// this way it goes on taking promises, and the trim points that free its disk.
    pub fn shed_shares_if_full(&self, request: &mut Request, rules: &Acceptor, queued_bytes: u64) {
        let mut state = self.state.lock();
        let usual_bytes = state.room_bytes().saturating_sub(queued_bytes);
        // Half, so that other shards and the next leader find some too.
        let last_bytes = match request {
            Request::Accept(_, it) if !state.is_learner && may_hold_up_reads(it, rules) => {
                let left_bytes = state.space.last_bytes_max.saturating_sub(state.last_taken_bytes);
                (state.space.last_bytes / 2).saturating_sub(queued_bytes).min(left_bytes)
            }
            _ => 0,
        };
        let room_bytes = usual_bytes.max(last_bytes);
        let newest_bytes = state.newest_room_bytes().saturating_sub(queued_bytes);
        match request {
            Request::Accept(_, it)
                if is_newest(it, rules)
                    && (room_bytes + 1..=newest_bytes).contains(&stored_bytes(&it.shares)) =>
            {
                state.newest_taken_bytes += stored_bytes(&it.shares);
            }
            Request::Accept(_, Accept { shares, .. }) | Request::Repair(_, shares)
                if stored_bytes(shares) > room_bytes =>
            {
                shares.clear();
            }
            Request::Accept(_, it) => {
                state.last_taken_bytes += stored_bytes(&it.shares).saturating_sub(usual_bytes);
            }
            Request::Backfill(_, it) if fragment_bytes(&it.fragments) > room_bytes => {
                (it.slots.end, it.fragments) = (it.slots.start, Vec::new());
            }
            _ => {}
        }
    }

    /// Says whether this acceptor has no vote yet, beside one that holds the same shares.
    pub fn set_learner(&self, is_learner: bool) {
        self.state.lock().is_learner = is_learner;
    }

    pub(crate) fn set_space(&self, space: Space) -> Space {
        let mut state = self.state.lock();
        if space.room_bytes > space.last_bytes_max {
            (state.last_taken_bytes, state.newest_taken_bytes) = (0, 0);
        }
        std::mem::replace(&mut state.space, space)
    }

    pub(crate) fn change_chain(&self, change: impl FnOnce(&mut Chain)) {
        let state = &mut *self.state.lock();
        change(&mut state.chain);
        for outside in [Slot(0)..state.chain.start(), state.chain.end()..Slot(u64::MAX)] {
            if !outside.is_empty() {
                state.damaged.remove(outside);
            }
        }
        state.incomplete.remove(state.chain.end()..Slot(u64::MAX));
    }

    pub(crate) fn is_repaired_by(&self, share: &Share) -> bool {
        let (state, tag) = (self.state.lock(), &share.tag);
        state.damaged.contains(&tag.slot) && state.chain.dealing(tag.slot) == Some(tag.dealing)
    }

    pub(crate) fn note_repaired(&self, slots: Range<Slot>) {
        self.state.lock().damaged.remove(slots);
    }

    /// Every live fragment of `slots` is there, or is in a gap that will be filled.
    pub(crate) fn note_complete(&self, slots: Range<Slot>) {
        if !slots.is_empty() {
            self.state_with_news().incomplete.remove(slots);
        }
    }

    pub(crate) fn note_incomplete(&self, ranges: impl IntoIterator<Item = Range<Slot>>) {
        self.state.lock().note_incomplete(ranges);
    }

    /// Finds out which of `slots`, none of which has been released, have lost a fragment.
    pub(crate) fn count_fragments(&self, slots: Range<Slot>) -> Result<()> {
        for slot in (slots.start.0..slots.end.0).map(Slot) {
            let entry = self.log.read(slot.0).ok().and_then(|it| Entry::decode(slot.0, it));
            if let Some(expected) = entry.map(|entry| entry.fragments).filter(|&count| count > 0) {
                let found = match self.fragments.read(
                    Address::all_of(slot..slot + 1),
                    |_| true,
                    usize::MAX,
                ) {
                    // Only committed slots are moved there, and the bucket is checked next.
                    Err(error) if values::cold::is_away(&error) => continue,
                    found => found?,
                };
                self.note_incomplete(
                    (found.values.len() < expected as usize).then_some(slot..slot + 1),
                );
            }
        }
        Ok(())
    }

    pub(crate) fn note_damaged(&self, entries: Range<u64>) {
        let mut state = self.state.lock();
        let slots =
            Slot(entries.start).max(state.chain.start())..Slot(entries.end).min(state.chain.end());
        if !slots.is_empty() && state.damaged.len() < DAMAGED_RANGES_MAX {
            state.damaged.insert(slots);
        }
        state.doubts_device = true;
    }

    fn state_with_news(&self) -> MutexGuard<'_, State> {
        let mut state = self.state.lock();
        let damaged = self.fragments.take_damaged();
        state.doubts_device |= !damaged.is_empty();
        state.note_incomplete(damaged.into_iter().map(|it| it.slot..it.slot + 1));
        state
    }

    fn read(
        &self,
        slots: Range<Slot>,
        read: impl Fn(Range<u64>) -> segments::Result<Vec<Found>>,
    ) -> Result<Fetched> {
        // Only a trim or a truncation at the same moment brings this round again.
        let (chain, found) = loop {
            let chain = self.state.lock().chain.clone();
            let span = self.log.span();
            let start = slots.start.max(chain.start()).0;
            let end = slots.end.min(chain.end()).0.min(span.end);
            match read(start.max(span.start)..end) {
                Err(segments::Error::Trimmed | segments::Error::PastEnd) => {}
                found => break (chain, found?),
            }
        };
        let end = found.last().map_or(slots.end, |found| Slot(found.entries().end));
        let is_usable = |share: &Share| {
            self.seat.owns(share) && chain.dealing(share.tag.slot) == Some(share.tag.dealing)
        };
        let mut shares = Vec::new();
        for found in found {
            let entries = found.entries();
            let entry = match found {
                Found::Intact(slot, payload) => Entry::decode(slot, payload),
                Found::Damaged(_) | Found::Unreadable(_) => None,
            };
            let slot = Slot(entries.start);
            match entry.map(|entry| entry.share).filter(is_usable) {
                Some(share) => shares.push(share),
                None if self.state.lock().chain.dealing(slot) != chain.dealing(slot) => {}
                None => self.note_damaged(entries),
            }
        }
        Ok(Fetched { slots: slots.start..end, shares })
    }
}

impl State {
    fn note_incomplete(&mut self, ranges: impl IntoIterator<Item = Range<Slot>>) {
        for slots in ranges {
            let slots = slots.start..slots.end.min(self.chain.end());
            if !slots.is_empty() && self.incomplete.len() < DAMAGED_RANGES_MAX {
                self.incomplete.insert(slots);
            }
        }
    }
}

/// A term answers no read until its first slot has committed, which follows those that it recovered.
/// And an acceptor that has restarted confirms none until it has caught up.
fn may_hold_up_reads(accept: &Accept, rules: &Acceptor) -> bool {
    let hard_state = rules.hard_state();
    let first_new = hard_state.opening.unverified().recovered.end();
    let opens_term = accept.shares.last().is_some_and(|share| share.tag.slot <= first_new);
    let is_near = accept.watermarks.unverified().committed - hard_state.end <= NEAR_SLOTS;
    // One that is being refilled has a long way to go, however near its last share is.
    (opens_term || !rules.is_proven()) && is_near && hard_state.gap.is_empty()
}

/// Whether the acceptor has all that is committed, so that the log may be waiting for it. Where the
/// quorum has no room, the leader proposes only what must not wait, such as a revocation.
fn is_newest(accept: &Accept, rules: &Acceptor) -> bool {
    let hard_state = rules.hard_state();
    accept.watermarks.unverified().committed <= hard_state.end && hard_state.gap.is_empty()
}

fn fragment((address, body): (Address, Bytes)) -> Fragment {
    Fragment::new(address, body)
}

pub(crate) fn fragment_bytes(fragments: &[Fragment]) -> u64 {
    fragments.iter().map(|fragment| fragment.weight() as u64).sum()
}

/// About how much of the disk `shares` take up.
pub(crate) fn stored_bytes(shares: &[Share]) -> u64 {
    shares.iter().map(|share| share.weight() as u64 + SHARE_OVERHEAD_BYTES).sum()
}
