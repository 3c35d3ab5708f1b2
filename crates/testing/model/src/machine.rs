//! A [`Machine`] is a real acceptor over a pretend [`Disk`], on which every write lands at once.
//! Each slot creates one value, whose [`fragment`] names the dealing.

use std::collections::BTreeMap;
use std::hash::Hash;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use paxos::acceptor::{DiskHealth, Effect, Read, Seat, Write};
use paxos::messages::{Fetched, Fragments};
use paxos::{Acceptor, AcceptorId, ClusterId, DealingId, HardState, Incarnation, Reply, Request};
use paxos::{Address, Addresses, Fragment, Secured, ShardId, Share, Signed, Slot, Tag, Watermarks};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Machine {
    id: AcceptorId,
    incarnation: Incarnation,
    acceptor: Acceptor,
    disk: Disk,
    /// It answers an Accept that follows a share which it lacks, as it does while its disk is full.
    is_full: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Disk {
    hard_state: HardState,
    shares: BTreeMap<Slot, Stored>,
    fragments: BTreeMap<Slot, DealingId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Stored {
    tag: Tag,
    watermarks: Signed<Watermarks>,
    rotten: bool,
}

/// Of the value that `dealing` creates in `slot`.
pub fn fragment(slot: Slot, dealing: DealingId) -> Fragment {
    Fragment::new(Address::first_of(slot), dealing.0.to_le_bytes().to_vec().into())
}

pub fn dealing_of(fragment: &Fragment) -> DealingId {
    DealingId(u64::from_le_bytes(fragment.body[..].try_into().expect("made by `fragment`")))
}

impl Machine {
    /// `id` is the number of the shares that it may hold.
    pub fn new(id: AcceptorId) -> Self {
        Self::boot(id, Incarnation(1), Disk::default(), Duration::ZERO)
    }

    pub fn incarnation(&self) -> Incarnation {
        self.incarnation
    }

    pub fn acceptor(&self) -> &Acceptor {
        &self.acceptor
    }

    pub fn disk(&self) -> &Disk {
        &self.disk
    }

    /// `disk` may be the one it had, an old copy of that, or an empty one.
    pub fn restart(&mut self, disk: Disk, now: Duration) {
        *self = Self::boot(self.id, Incarnation(self.incarnation.0 + 1), disk, now);
    }

    /// It lasts until the next restart or Prepare.
    pub fn fill_disk(&mut self) {
        self.is_full = true;
    }

    pub fn rot(&mut self, slot: Slot) {
        self.disk.shares.get_mut(&slot).expect("a share to rot").rotten = true;
    }

    /// Returns what was written, and the reply that then left.
    pub fn handle(&mut self, request: Request, now: Duration) -> (Vec<Write>, Option<Reply>) {
        let damaged = self.disk.rotten().map(|slot| slot..slot + 1).collect();
        self.is_full &= !matches!(request, Request::Prepare(_));
        let full = self.is_full;
        self.acceptor.set_disk_health(DiskHealth { damaged, full, ..DiskHealth::default() });
        match self.acceptor.handle(request, now) {
            Effect::Send(reply) => (Vec::new(), Some(reply)),
            Effect::SyncThenSend { writes, reply } => {
                writes.iter().for_each(|write| self.disk.write(write));
                if let Reply::Lost(session) = reply {
                    // It was told to retire, which begins a new incarnation.
                    self.incarnation = session.incarnation;
                }
                (writes, Some(reply))
            }
            Effect::ReadThenSend { session, read: Read::Fragments { addresses, end } } => {
                (Vec::new(), Some(Reply::Fragments(session, self.fetch_fragments(&addresses, end))))
            }
            Effect::ReadThenSend { session, read: Read::Shares { slots, .. } } => {
                (Vec::new(), Some(Reply::Fetched(session, self.fetch(slots))))
            }
            Effect::Repair { shares, watermarks } => {
                for Share { tag, .. } in shares {
                    let stored = self.disk.shares.get_mut(&tag.slot).filter(|it| it.rotten);
                    if let Some(stored) = stored {
                        (stored.rotten, stored.watermarks) = (false, watermarks);
                    }
                }
                (Vec::new(), None)
            }
        }
    }

    /// The power fails after the first of the writes that `request` causes. None if there is no second.
    pub fn tear(&mut self, request: Request, now: Duration) -> Option<()> {
        let Effect::SyncThenSend { writes, .. } = self.acceptor.handle(request, now) else {
            return None;
        };
        let [first, _, ..] = &writes[..] else { return None };
        self.disk.write(first);
        self.restart(self.disk.clone(), now);
        Some(())
    }

    pub fn fetch(&self, slots: Range<Slot>) -> Fetched {
        let sound = self.disk.shares.range(slots.clone()).filter(|(_, stored)| !stored.rotten);
        let shares = sound.map(|(_, stored)| Share::new(stored.tag, self.id, Bytes::new()));
        Fetched { slots, shares: shares.collect() }
    }

    /// See [`Rule::DroppedFragments`](crate::Rule::DroppedFragments).
    pub(crate) fn keep_fragments_in_gap(&mut self, before: &Disk) {
        self.disk.fragments.extend(before.fragments.range(self.disk.hard_state.gap.clone()));
    }

    pub(crate) fn essence(&self) -> impl Hash {
        let Disk { hard_state, shares, fragments } = &self.disk;
        // Watermarks beside a share matter only while the hard state has none as late.
        let is_news = |it: &&Watermarks| !hard_state.watermarks.unverified().cover(it);
        let shares = shares.values().map(|Stored { tag, watermarks, rotten }| {
            (tag, rotten, Some(watermarks.unverified()).filter(is_news))
        });
        (self.acceptor.essence(), hard_state, Vec::from_iter(shares), fragments, self.is_full)
    }

    /// The same, less the ballot that it has promised, which a higher one replaces.
    pub(crate) fn legacy(&self) -> impl Hash {
        let HardState { opening, watermarks, end, gap, displaced, refill_end, promised: _ } =
            self.acceptor.hard_state();
        let shares: Vec<_> = self.disk.shares.values().map(|it| (it.tag, it.rotten)).collect();
        let trim = watermarks.unverified().trim;
        (
            self.acceptor.is_proven(),
            self.acceptor.watermarks(),
            opening,
            trim,
            (end, displaced, refill_end),
            gap,
            shares,
        )
    }

    fn fetch_fragments(&self, addresses: &Addresses, end: Slot) -> Fragments {
        let slots = addresses.iter().map(|address| address.slot).filter(|&slot| slot < end);
        let found = slots.filter_map(|slot| Some(fragment(slot, self.disk.value(slot)?)));
        let first = addresses.iter().next().unwrap_or_default();
        Fragments { range: first..Address::END, fragments: found.collect() }
    }

    fn boot(id: AcceptorId, incarnation: Incarnation, mut disk: Disk, now: Duration) -> Self {
        let last = disk.shares.values().last().copied();
        disk.hard_state.fit_to_log(last.as_ref().map(|stored| &stored.tag));
        // A crash may have come between an opening and its truncation.
        let end = disk.hard_state.stored_span().end;
        if last.is_some_and(|it| it.tag.slot >= end) {
            disk.write(&Write::Truncate(end));
        }
        let watermarks = disk.watermarks();
        let seat = Seat { cluster: ClusterId::default(), shard: ShardId::default(), number: id };
        let acceptor = Acceptor::new(seat, incarnation, disk.hard_state.clone(), watermarks, now);
        Self { id, incarnation, acceptor, disk, is_full: false }
    }
}

impl Disk {
    /// The dealing of the share that can be read from `slot`.
    pub fn dealing(&self, slot: Slot) -> Option<DealingId> {
        self.shares.get(&slot).filter(|stored| !stored.rotten).map(|stored| stored.tag.dealing)
    }

    /// The same, if a promise made after a restart would also show that the slot is secured.
    pub fn secured_dealing(&self, slot: Slot) -> Option<DealingId> {
        let is_vote = self.hard_state.displaced.is_none() || slot < self.hard_state.end;
        self.dealing(slot).filter(|_| slot < self.secured().end && is_vote)
    }

    /// The same, if it would show that the slot is firmly so.
    pub fn firm_dealing(&self, slot: Slot) -> Option<DealingId> {
        self.secured_dealing(slot).filter(|_| slot < self.secured().firm_end)
    }

    fn secured(&self) -> Secured {
        let (opening, watermarks) = (self.hard_state.opening.unverified(), self.watermarks());
        let Watermarks { ballot, secured, .. } = *watermarks.unverified();
        if ballot == opening.ballot { secured } else { Secured::firmly(opening.recovered.end()) }
    }

    pub fn committed(&self) -> Slot {
        self.watermarks().unverified().committed
    }

    pub fn last_share(&self) -> Option<Tag> {
        self.shares.values().last().map(|stored| stored.tag)
    }

    /// The latest that can be read back, as the real storage finds them.
    fn watermarks(&self) -> Signed<Watermarks> {
        let last = self.shares.values().rfind(|stored| !stored.rotten).map(|it| it.watermarks);
        let saved = self.hard_state.watermarks;
        last.filter(|it| it.unverified().cover(saved.unverified())).unwrap_or(saved)
    }

    /// The dealing of the fragment that it has of the value of `slot`.
    pub fn value(&self, slot: Slot) -> Option<DealingId> {
        self.fragments.get(&slot).copied()
    }

    fn store(&mut self, fragments: &[Fragment]) {
        for fragment in fragments {
            self.fragments.entry(fragment.address.slot).or_insert(dealing_of(fragment));
        }
    }

    fn rotten(&self) -> impl Iterator<Item = Slot> {
        self.shares.iter().filter(|(_, stored)| stored.rotten).map(|(&slot, _)| slot)
    }

    fn write(&mut self, write: &Write) {
        match write {
            Write::Truncate(from) => {
                self.shares.retain(|slot, _| slot < from);
                self.fragments.retain(|&slot, _| slot < self.hard_state.span().start.max(*from));
            }
            Write::HardState(hard_state) => {
                if hard_state.gap_exceeds(&self.hard_state.gap) {
                    self.fragments.retain(|&slot, _| slot < hard_state.gap.start);
                }
                self.hard_state = (**hard_state).clone();
                self.shares.retain(|&slot, _| slot >= hard_state.span().start);
            }
            Write::Backfill { fragments, .. } => self.store(fragments),
            Write::Release(release) => self.fragments.retain(|&slot, _| {
                let (address, mut live) =
                    (Address::first_of(slot), release.live.iter().flat_map(Addresses::iter));
                !release.range.contains(&address) || live.any(|it| it == address)
            }),
            &Write::Append { ref shares, watermarks } => {
                for &Share { tag, ref fragments, .. } in shares {
                    self.store(fragments);
                    let end = self.hard_state.span().start + self.shares.len() as u64;
                    assert_eq!(tag.slot, end, "the log is contiguous");
                    self.shares.insert(end, Stored { tag, watermarks, rotten: false });
                }
            }
        }
    }
}
