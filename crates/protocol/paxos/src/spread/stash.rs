//! A [`Stash`] keeps what was spread until it is claimed, within bounds on bytes and on age.
//!
//! Every node looks up every value, and the time for that is cache misses. So items lie in the order
//! of their arrival, and only a small index is hashed.

use std::collections::{HashMap, VecDeque};
use std::hash::{BuildHasherDefault, Hasher};
use std::time::Duration;

use crate::share::Handle;

pub struct Stash<T> {
    bytes_max: usize,
    age_max: Duration,
    /// Items' numbers, by [`key`]. Of two that have the same, the earlier is lost.
    index: HashMap<u64, u64, BuildHasherDefault<Unhashed>>,
    items: VecDeque<Option<Item<T>>>,
    first_item: u64,
    parcels: VecDeque<Parcel>,
    first_parcel: u64,
    bytes: usize,
    added_bytes: u64,
}

struct Item<T> {
    handle: Handle,
    parcel: u64,
    content: T,
}

/// Items that came in one message share its memory, so all of it counts until the last has gone.
struct Parcel {
    items: usize,
    unclaimed: usize,
    bytes: usize,
    added_before: u64,
    added_at: Duration,
}

/// Handles are random already, and only keepers add any.
#[derive(Default)]
struct Unhashed(u64);

impl<T> Stash<T> {
    pub fn new(bytes_max: usize, age_max: Duration) -> Self {
        let (index, items, first_item, parcels, first_parcel, bytes, added_bytes) =
            Default::default();
        Self {
            bytes_max,
            age_max,
            index,
            items,
            first_item,
            parcels,
            first_parcel,
            bytes,
            added_bytes,
        }
    }

    /// `items` take so many `bytes` together. The oldest make room for them.
    pub fn add(
        &mut self,
        items: impl ExactSizeIterator<Item = (Handle, T)>,
        bytes: usize,
        now: Duration,
    ) {
        let parcel = self.first_parcel + self.parcels.len() as u64;
        self.parcels.push_back(Parcel {
            items: items.len(),
            unclaimed: items.len(),
            bytes,
            added_before: self.added_bytes,
            added_at: now,
        });
        self.bytes += bytes;
        self.added_bytes += bytes as u64;
        for (handle, content) in items {
            let number = self.first_item + self.items.len() as u64;
            self.items.push_back(Some(Item { handle, parcel, content }));
            if let Some(earlier) = self.index.insert(key(handle), number) {
                self.claim((earlier - self.first_item) as usize);
            }
        }
        self.expire(now);
    }

    pub fn expire(&mut self, now: Duration) {
        while let Some(parcel) = self.parcels.pop_front_if(|it| {
            it.unclaimed == 0 || self.bytes > self.bytes_max || now > it.added_at + self.age_max
        }) {
            for item in self.items.drain(..parcel.items).flatten() {
                self.index.remove(&key(item.handle));
            }
            self.first_item += parcel.items as u64;
            self.first_parcel += 1;
            self.bytes -= parcel.bytes;
        }
    }

    pub fn take(&mut self, handle: Handle) -> Option<T> {
        let position = self.position(handle)?;
        self.index.remove(&key(handle));
        self.claim(position)
    }

    pub fn get_mut(&mut self, handle: Handle) -> Option<&mut T> {
        let position = self.position(handle)?;
        Some(&mut self.items[position].as_mut()?.content)
    }

    /// Only an item within half of both bounds, which another stash is likely to keep for a while yet.
    pub fn get_fresh(&self, handle: Handle, now: Duration) -> Option<&T> {
        let item = self.items[self.position(handle)?].as_ref()?;
        let parcel = &self.parcels[(item.parcel - self.first_parcel) as usize];
        let is_fresh = self.added_bytes - parcel.added_before <= self.bytes_max as u64 / 2
            && now <= parcel.added_at + self.age_max / 2;
        is_fresh.then_some(&item.content)
    }

    pub fn is_empty(&self) -> bool {
        self.index.is_empty()
    }

    fn position(&self, handle: Handle) -> Option<usize> {
        let position = (self.index.get(&key(handle))? - self.first_item) as usize;
        (self.items[position].as_ref()?.handle == handle).then_some(position)
    }

    fn claim(&mut self, position: usize) -> Option<T> {
        let item = self.items[position].take()?;
        let parcel = &mut self.parcels[(item.parcel - self.first_parcel) as usize];
        parcel.unclaimed -= 1;
        if parcel.unclaimed == 0 {
            self.bytes -= std::mem::take(&mut parcel.bytes);
        }
        Some(item.content)
    }
}

impl Hasher for Unhashed {
    fn write(&mut self, bytes: &[u8]) {
        self.0 = u64::from_ne_bytes(bytes.try_into().expect("only keys are hashed"));
    }

    fn finish(&self) -> u64 {
        self.0
    }
}

fn key(handle: Handle) -> u64 {
    u128::from_le_bytes(handle.0) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn add(stash: &mut Stash<u8>, names: &[u8], now: Duration) {
        stash.add(names.iter().map(|&it| (Handle([it; 16]), it)), 40, now);
    }

    fn has(stash: &mut Stash<u8>, name: u8) -> bool {
        stash.get_mut(Handle([name; 16])).is_some()
    }

    #[test]
    fn a_parcel_counts_whole_until_its_last_item_is_claimed() {
        let mut stash = Stash::new(100, SECOND);
        add(&mut stash, &[1, 2], SECOND);
        add(&mut stash, &[3], SECOND);
        assert_eq!([1, 3].map(|it| stash.take(Handle([it; 16]))), [Some(1), Some(3)]);
        add(&mut stash, &[4], SECOND);
        assert!(has(&mut stash, 2));
        add(&mut stash, &[5], SECOND);
        assert_eq!([2, 4, 5].map(|it| has(&mut stash, it)), [false, true, true]);
    }

    #[test]
    fn an_item_that_comes_again_lives_as_long_as_its_later_parcel() {
        let mut stash = Stash::new(1000, SECOND * 4);
        add(&mut stash, &[1, 2], SECOND);
        add(&mut stash, &[2], SECOND * 3);
        stash.expire(SECOND * 6);
        assert_eq!([1, 2].map(|it| has(&mut stash, it)), [false, true]);
        assert!(stash.get_fresh(Handle([2; 16]), SECOND * 6).is_none());
        stash.expire(SECOND * 8);
        assert!(stash.is_empty() && stash.bytes == 0);
    }

    #[test]
    fn handles_that_differ_only_in_their_second_half_are_not_confused() {
        let (mut stash, mut twin) = (Stash::new(100, SECOND), Handle([1; 16]));
        twin.0[15] = 2;
        stash.add([(Handle([1; 16]), 1), (twin, 2)].into_iter(), 40, SECOND);
        assert_eq!([Handle([1; 16]), twin].map(|it| stash.take(it)), [None, Some(2)]);
    }
}
