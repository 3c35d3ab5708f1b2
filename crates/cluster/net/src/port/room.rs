//! A [`Room`] lists connections by who made them, and sends away those of whoever has the most.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;

#[derive(Clone)]
pub struct Room<K: Ord + Clone>(Arc<Mutex<Groups<K>>>);

/// One connection's place, until this is dropped.
pub struct Occupant<K: Ord + Clone> {
    room: Room<K>,
    number: u64,
    eviction: Arc<Notify>,
}

struct Groups<K> {
    /// Occupants are numbered as they enter.
    keys: BTreeMap<u64, K>,
    groups: BTreeMap<K, Group>,
    /// Each group's size and oldest occupant. The last is the next to go.
    ranking: BTreeSet<(usize, Reverse<u64>)>,
    next_number: u64,
}

#[derive(Default)]
struct Group {
    occupants: BTreeMap<u64, Arc<Notify>>,
    turn: Arc<tokio::sync::Mutex<()>>,
}

impl<K: Ord + Clone> Default for Room<K> {
    fn default() -> Self {
        let (keys, groups, ranking, next_number) = Default::default();
        Self(Arc::new(Mutex::new(Groups { keys, groups, ranking, next_number })))
    }
}

impl<K: Ord + Clone> Room<K> {
    pub fn occupants(&self) -> usize {
        self.0.lock().keys.len()
    }

    /// Evicts all but `places`, each time the oldest of the largest group.
    pub fn shrink_to(&self, places: usize) {
        self.0.lock().shrink_to(places);
    }

    /// If the room is full, someone is evicted.
    pub(super) fn enter(&self, key: K, places: usize) -> Occupant<K> {
        self.enter_locked(&mut self.0.lock(), key, places)
    }

    /// If the room is full, it enters only in place of someone whose group is larger by two.
    pub fn try_enter(&self, key: K, places: usize) -> Option<Occupant<K>> {
        let mut groups = self.0.lock();
        let own = groups.groups.get(&key).map_or(0, |group| group.occupants.len());
        let largest = groups.ranking.last().map_or(0, |&(size, _)| size);
        (groups.keys.len() < places || own + 1 < largest)
            .then(|| self.enter_locked(&mut groups, key, places))
    }

    fn enter_locked(&self, groups: &mut Groups<K>, key: K, places: usize) -> Occupant<K> {
        groups.shrink_to(places.saturating_sub(1));
        let (number, eviction) = (groups.next_number, Arc::<Notify>::default());
        groups.next_number += 1;
        groups.insert(key, number, eviction.clone());
        Occupant { room: self.clone(), number, eviction }
    }
}

impl<K: Ord + Clone> Occupant<K> {
    /// Returns once its connection is to be closed.
    pub async fn evicted(&self) {
        self.eviction.notified().await;
    }

    pub(super) fn move_to(&self, key: K) {
        let mut groups = self.room.0.lock();
        if let Some(eviction) = groups.remove(self.number) {
            groups.insert(key, self.number, eviction);
        }
    }

    /// A lock that its group shares. None once it has been evicted.
    pub(super) fn turn(&self) -> Option<Arc<tokio::sync::Mutex<()>>> {
        let groups = self.room.0.lock();
        Some(groups.groups[groups.keys.get(&self.number)?].turn.clone())
    }
}

impl<K: Ord + Clone> Drop for Occupant<K> {
    fn drop(&mut self) {
        self.room.0.lock().remove(self.number);
    }
}

impl<K: Ord + Clone> Groups<K> {
    fn shrink_to(&mut self, places: usize) {
        while self.keys.len() > places {
            let &(_, Reverse(oldest)) = self.ranking.last().expect("someone is here");
            self.remove(oldest).expect("it is ranked").notify_one();
        }
    }

    fn insert(&mut self, key: K, number: u64, eviction: Arc<Notify>) {
        self.keys.insert(number, key.clone());
        self.change(key, |group| group.occupants.insert(number, eviction));
    }

    fn remove(&mut self, number: u64) -> Option<Arc<Notify>> {
        let key = self.keys.remove(&number)?;
        self.change(key, |group| group.occupants.remove(&number))
    }

    fn change<T>(&mut self, key: K, change: impl FnOnce(&mut Group) -> T) -> T {
        let group = self.groups.entry(key.clone()).or_default();
        if let Some(rank) = group.rank() {
            self.ranking.remove(&rank);
        }
        let outcome = change(group);
        match group.rank() {
            Some(rank) => _ = self.ranking.insert(rank),
            None => _ = self.groups.remove(&key),
        }
        outcome
    }
}

impl Group {
    fn rank(&self) -> Option<(usize, Reverse<u64>)> {
        Some((self.occupants.len(), Reverse(*self.occupants.keys().next()?)))
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    fn evicted(occupants: &[Occupant<char>]) -> Vec<bool> {
        occupants.iter().map(|it| it.evicted().now_or_never().is_some()).collect()
    }

    #[test]
    fn the_oldest_of_the_largest_group_goes() {
        let room = Room::default();
        let occupants = ['a', 'b', 'b', 'b', 'c'].map(|key| room.enter(key, 3));
        assert_eq!(evicted(&occupants), [false, true, true, false, false]);
        room.shrink_to(2);
        assert_eq!(evicted(&occupants), [true, false, false, false, false]);
        drop(occupants);
        assert!(room.0.lock().groups.is_empty() && room.0.lock().ranking.is_empty());
    }

    #[test]
    fn a_full_room_is_shared_evenly_and_then_stays_as_it_is() {
        let room = Room::default();
        let enter = |key| Vec::from_iter((0..9).filter_map(|_| room.try_enter(key, 5)));
        let (first, second) = (enter('a'), enter('b'));
        assert_eq!(evicted(&first), [true, true, false, false, false]);
        assert_eq!(evicted(&second), [false, false]);
        assert!(enter('a').is_empty());
    }
}
