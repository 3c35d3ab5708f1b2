//! [`Values`] knows every fragment that was ever sent, and when each committed value was born and
//! died. It follows the rows of the committed headers, and ignores what they say has died.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use bytes::Bytes;
use dealing::{Dealer, Entry, Sealed};
use paxos::messages::{Backfill, Release};
use paxos::{AcceptorId, Address, Addresses, DealingId, Fragment, Share, Slot};

use super::shows_a_record;

#[derive(Default)]
pub struct Values {
    /// For each dealing, the fragments of each share number.
    sent: BTreeMap<(Slot, DealingId), BTreeMap<AcceptorId, Vec<Fragment>>>,
    /// Where each fragment was first dealt.
    dealt_at: HashMap<Bytes, Address>,
    /// The dealing in each committed slot.
    log: Vec<DealingId>,
    committed: BTreeMap<Address, Life>,
    /// The rows that have a value now.
    rows: BTreeMap<Vec<u8>, Address>,
}

pub struct Life {
    pub body: Sealed,
    /// By share number.
    pub fragments: Vec<Fragment>,
    pub died: Option<Slot>,
}

impl Life {
    /// Whether it lives once the slots below `end` have been applied, or is yet to be born.
    pub fn outlives(&self, end: Slot) -> bool {
        self.died.is_none_or(|died| died >= end)
    }
}

impl Values {
    pub fn end(&self) -> Slot {
        Slot(self.log.len() as u64)
    }

    pub fn all(&self) -> impl Iterator<Item = (Address, &Life)> + Clone {
        self.of(Slot(0)..Slot::LIMIT)
    }

    pub fn of(&self, slots: Range<Slot>) -> impl Iterator<Item = (Address, &Life)> + Clone {
        self.committed.range(Address::all_of(slots)).map(|(&address, life)| (address, life))
    }

    pub fn live(&self) -> impl Iterator<Item = (Address, &Life)> {
        self.all().filter(|(_, life)| life.died.is_none())
    }

    /// The fragments that a vote for `dealing` in `slot` stands for, less those that have died.
    pub fn owed(&self, slot: Slot, dealing: DealingId, number: AcceptorId) -> Vec<Fragment> {
        if self.log.get(slot.0 as usize) == Some(&dealing) {
            return self.owed_of(slot..slot + 1, number);
        }
        self.sent.get(&(slot, dealing)).and_then(|it| it.get(&number)).cloned().unwrap_or_default()
    }

    /// The same for committed slots.
    pub fn owed_of(&self, slots: Range<Slot>, number: AcceptorId) -> Vec<Fragment> {
        let live = self.of(slots).filter(|(_, life)| life.died.is_none());
        live.map(|(_, life)| life.fragments[number.index()].clone()).collect()
    }

    /// Whether `fragment` was dealt to `number`: in `dealing`, or else in the committed one.
    pub fn is_genuine(
        &self,
        fragment: &Fragment,
        dealing: Option<DealingId>,
        number: AcceptorId,
    ) -> bool {
        let slot = fragment.address.slot;
        match dealing.filter(|it| self.log.get(slot.0 as usize) != Some(it)) {
            Some(dealing) => self.owed(slot, dealing, number).contains(fragment),
            None => self
                .committed
                .get(&fragment.address)
                .is_some_and(|it| it.fragments[number.index()] == *fragment),
        }
    }

    /// The header of the next slot has been committed.
    pub fn commit(&mut self, entry: &Entry, dealer: &Dealer, numbers: &[AcceptorId]) {
        let slot = entry.tag.slot;
        let sent = self.sent.remove(&(slot, entry.tag.dealing)).unwrap_or_default();
        let sources = Vec::from_iter(sent.iter().map(|(&number, it)| (number, &it[..])));
        for (key, reference) in store::references(entry).expect("a committed header decodes") {
            let new = reference.as_ref().map(|it| it.address);
            let old = match new {
                Some(address) => self.rows.insert(key.to_vec(), address),
                None => self.rows.remove(key),
            };
            if let Some(old) = old.filter(|_| old != new) {
                self.committed.get_mut(&old).expect("it was born").died = Some(slot);
            }
            let Some(reference) = reference.filter(|_| old != new) else { continue };
            let address = reference.address;
            let is_new = address.slot == slot && !self.committed.contains_key(&address);
            assert!(is_new, "P4: a row of slot {slot} takes over the value {address}");
            let rebuilt = dealer.rebuild_value(&reference, &sources);
            let value = rebuilt.expect("P1: a committed value has too few fragments").value;
            let body = value.body.clone();
            let fragments = dealer.deal_values(&[value], numbers).concat();
            self.committed.insert(address, Life { body, fragments, died: None });
        }
        self.log.push(entry.tag.dealing);
        for (number, fragments) in sources {
            self.check_fragments(number, slot..slot + 1, fragments, slot);
        }
    }

    /// A leader that has committed the slots below `committed` sends `share`.
    pub fn sent(&mut self, share: &Share, committed: Slot) {
        let Share { tag, number, fragments, .. } = share;
        if self.log.get(tag.slot.0 as usize) == Some(&tag.dealing) {
            return self.check_fragments(*number, tag.slot..tag.slot + 1, fragments, committed);
        }
        let known = self.sent.entry((tag.slot, tag.dealing)).or_default();
        if let Some(earlier) = known.get(number) {
            return assert!(earlier == fragments, "P1: {share:?} came with other fragments before");
        }
        for fragment in fragments {
            assert!(!shows_a_record(&fragment.body), "P3: a fragment shows a record");
            let first = *self.dealt_at.entry(fragment.body.clone()).or_insert(fragment.address);
            assert!(first == fragment.address, "P3: {fragment:?} has the key of the value {first}");
            let is_anothers = known.values().any(|it| it.contains(fragment));
            assert!(!is_anothers, "P3: acceptor {number} was sent another's {fragment:?}");
        }
        known.insert(*number, fragments.clone());
    }

    /// `to` is the share number of the machine that it goes to.
    pub fn check_backfill(&self, to: AcceptorId, backfill: &Backfill) {
        let Backfill { watermarks, slots, fragments, .. } = backfill;
        let committed = watermarks.unverified().committed;
        assert!(slots.end <= committed, "P1: uncommitted slots are backfilled");
        self.check_fragments(to, slots.clone(), fragments, committed);
    }

    pub fn check_release(&self, Release { watermarks, as_of, range, live, .. }: &Release) {
        let committed = watermarks.unverified().committed;
        let is_covered = *as_of <= committed && range.end <= Address::first_of(committed);
        assert!(is_covered, "P1: a release outruns the commit point that comes with it");
        let kept = Vec::from_iter(live.iter().flat_map(Addresses::iter));
        for (address, life) in self.committed.range(range.clone()) {
            let is_kept = kept.binary_search(address).is_ok();
            assert!(is_kept || !life.outlives(*as_of), "P1: {address} is released while it lives");
            // Otherwise a provider could tell, from two lists, more than which batch it died in.
            assert!(!is_kept || life.outlives(*as_of), "P3: a release keeps the dead {address}");
        }
        let stranger = kept.iter().find(|it| !self.committed.contains_key(it));
        assert!(stranger.is_none(), "P4: a release keeps {stranger:?}, which never lived");
    }

    /// A store that has applied the slots below `applied` says that nothing older lives.
    pub fn check_dealt_from(&self, dealt_from: Slot, applied: Slot) {
        let old = self.of(Slot(0)..dealt_from).find(|(_, life)| life.outlives(applied));
        let old = old.map(|(address, _)| address);
        assert!(old.is_none(), "P3: all is said to be dealt from {dealt_from}, but {old:?} lives");
    }

    /// They must be the right ones, and all that outlive the slots below `committed`.
    fn check_fragments(
        &self,
        number: AcceptorId,
        slots: Range<Slot>,
        fragments: &[Fragment],
        committed: Slot,
    ) {
        let mut sent = fragments.iter().peekable();
        for (address, life) in self.of(slots) {
            match sent.next_if(|it| it.address == address) {
                Some(fragment) => assert!(
                    *fragment == life.fragments[number.index()],
                    "P3: acceptor {number} was sent a {fragment:?} that is not its own"
                ),
                None => assert!(
                    !life.outlives(committed),
                    "P1: acceptor {number} is not sent {address}, which lives"
                ),
            }
        }
        assert!(sent.peek().is_none(), "P4: the {:?} is of no committed value", sent.peek());
    }
}
