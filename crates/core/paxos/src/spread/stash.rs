//! A [`Stash`] keeps what was spread until it is claimed, within bounds on bytes and on age.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use crate::share::Handle;

pub struct Stash<T> {
    bytes_max: usize,
    age_max: Duration,
    /// Each with the number of its parcel.
    items: HashMap<Handle, (u64, T)>,
    /// Oldest first.
    parcels: VecDeque<Parcel>,
    first_parcel: u64,
    bytes: usize,
    added_bytes: u64,
}

/// Items that came in one message share its memory, so all of it counts until the last has gone.
struct Parcel {
    handles: Vec<Handle>,
    unclaimed: usize,
    bytes: usize,
    added_before: u64,
    added_at: Duration,
}

impl<T> Stash<T> {
    pub fn new(bytes_max: usize, age_max: Duration) -> Self {
        let (items, parcels) = Default::default();
        Self { bytes_max, age_max, items, parcels, first_parcel: 0, bytes: 0, added_bytes: 0 }
    }

    /// `items` take so many `bytes` together. The oldest make room for them.
    pub fn add(&mut self, items: Vec<(Handle, T)>, bytes: usize, now: Duration) {
        let number = self.first_parcel + self.parcels.len() as u64;
        self.parcels.push_back(Parcel {
            handles: items.iter().map(|(handle, _)| *handle).collect(),
            unclaimed: items.len(),
            bytes,
            added_before: self.added_bytes,
            added_at: now,
        });
        self.bytes += bytes;
        self.added_bytes += bytes as u64;
        for (handle, item) in items {
            if let Some((earlier, _)) = self.items.insert(handle, (number, item)) {
                self.count_claim(earlier);
            }
        }
        self.expire(now);
    }

    pub fn expire(&mut self, now: Duration) {
        while let Some(parcel) = self.parcels.pop_front_if(|it| {
            it.unclaimed == 0 || self.bytes > self.bytes_max || now > it.added_at + self.age_max
        }) {
            for handle in parcel.handles.iter().filter(|_| parcel.unclaimed > 0) {
                if self.items.get(handle).is_some_and(|(number, _)| *number == self.first_parcel) {
                    self.items.remove(handle);
                }
            }
            self.bytes -= parcel.bytes;
            self.first_parcel += 1;
        }
    }

    pub fn take(&mut self, handle: Handle) -> Option<T> {
        let (parcel, item) = self.items.remove(&handle)?;
        self.count_claim(parcel);
        Some(item)
    }

    pub fn get_mut(&mut self, handle: Handle) -> Option<&mut T> {
        self.items.get_mut(&handle).map(|(_, item)| item)
    }

    /// Only an item within half of both bounds, which another stash is likely to keep for a while yet.
    pub fn get_fresh(&self, handle: Handle, now: Duration) -> Option<&T> {
        let (number, item) = self.items.get(&handle)?;
        let parcel = &self.parcels[(number - self.first_parcel) as usize];
        let is_fresh = self.added_bytes - parcel.added_before <= self.bytes_max as u64 / 2
            && now <= parcel.added_at + self.age_max / 2;
        is_fresh.then_some(item)
    }

    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    fn count_claim(&mut self, number: u64) {
        let parcel = &mut self.parcels[(number - self.first_parcel) as usize];
        parcel.unclaimed -= 1;
        if parcel.unclaimed == 0 {
            self.bytes -= std::mem::take(&mut parcel.bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn add(stash: &mut Stash<u8>, names: &[u8], now: Duration) {
        stash.add(names.iter().map(|&it| (Handle([it; 16]), it)).collect(), 40, now);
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
}
