//! [`Peers`] is what the keepers last said about themselves, this one included.

use std::cmp::Reverse;
use std::time::Duration;

use paxos::{KeeperId, Slot};

use crate::Settings;
use crate::messages::{Beacon, Lead};

pub(crate) struct Peers {
    id: KeeperId,
    shelf_life: Duration,
    beacons: Vec<Option<(Beacon, Duration)>>,
}

impl Peers {
    pub fn new(settings: &Settings) -> Self {
        let shelf_life = settings.tuning.election_timeout / 2;
        Self { id: settings.id, shelf_life, beacons: vec![None; settings.keepers] }
    }

    pub fn hear(&mut self, from: KeeperId, beacon: Beacon, now: Duration) {
        self.beacons[usize::from(from.0)] = Some((beacon, now));
    }

    pub fn own_beacon(&self) -> Option<(Beacon, Duration)> {
        self.beacons[usize::from(self.id.0)]
    }

    pub fn leader(&self, now: Duration) -> Option<(KeeperId, Lead)> {
        let leads = self.alive(now).filter_map(|(id, beacon)| Some((id, beacon.lead?)));
        leads.max_by_key(|(_, lead)| lead.ballot)
    }

    /// The standby just before this one. Chaining them, the leader sends its feed only once.
    pub fn relay(&self, now: Duration) -> Option<KeeperId> {
        self.standbys(now).map(|(id, _)| id).take_while(|&id| id < self.id).last()
    }

    /// The other keepers that are fit to take over, the best informed first.
    pub fn successors(&self, now: Duration) -> Vec<KeeperId> {
        let mut fit: Vec<_> =
            self.standbys(now).filter(|&(id, beacon)| id != self.id && beacon.eligible).collect();
        fit.sort_by_key(|(_, beacon)| Reverse(beacon.committed));
        fit.into_iter().map(|(id, _)| id).collect()
    }

    /// The standbys that are not keeping up, and the bytes that each has taken.
    pub fn laggards(&self, now: Duration) -> impl Iterator<Item = (KeeperId, u64)> {
        let behind = self.alive(now).filter(|(_, beacon)| beacon.lead.is_none() && !beacon.current);
        behind.map(|(id, beacon)| (id, beacon.committed_bytes))
    }

    pub fn any_is_low_on_space(&self, now: Duration) -> bool {
        self.alive(now).any(|(_, beacon)| beacon.low_on_space)
    }

    /// The furthest commit point that any keeper has told of, however long ago.
    pub fn committed(&self) -> Slot {
        self.beacons.iter().flatten().map(|(beacon, _)| beacon.committed).max().unwrap_or_default()
    }

    /// How many standbys should get their chance to lead before one that is at `committed`.
    pub fn better_candidates(&self, committed: Slot, now: Duration) -> usize {
        let own = (committed, Reverse(self.id));
        self.alive(now)
            .filter(|&(id, beacon)| id != self.id && beacon.eligible && beacon.lead.is_none())
            .filter(|&(id, beacon)| (beacon.committed, Reverse(id)) > own)
            .count()
    }

    pub fn alive(&self, now: Duration) -> impl Iterator<Item = (KeeperId, Beacon)> {
        (0..).map(KeeperId).zip(&self.beacons).filter_map(move |(id, heard)| {
            heard.filter(|&(_, at)| now - at <= self.shelf_life).map(|(beacon, _)| (id, beacon))
        })
    }

    fn standbys(&self, now: Duration) -> impl Iterator<Item = (KeeperId, Beacon)> {
        self.alive(now)
            .filter(|(_, beacon)| beacon.lead.is_none() && beacon.current && !beacon.retired)
    }
}
