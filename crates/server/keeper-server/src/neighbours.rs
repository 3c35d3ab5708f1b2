//! Chooses the few nodes that a keeper speaks to all the time, however large the cluster is.
//!
//! They are the members of its own shards, and some others that tie all shards together. Up to six
//! keepers, that is every node.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use membership::View;
use paxos::{Member, ShardId};
use xxhash_rust::xxh3::xxh3_64;

/// The least number of other keepers that a keeper speaks to, if there are so many.
pub const NEAR_KEEPERS: usize = 5;
/// Leaders are evened out among so many keepers that are linked by shards.
const LINKED_KEEPERS_MAX: usize = 12;
/// With these steps along the ring, news reaches a thousand keepers in about ten hops.
const LONG_STEPS: [usize; 3] = [16, 64, 256];

pub struct Neighbours<'a> {
    view: &'a View,
    own: &'a str,
    /// The other keepers, from the next one on. All keepers share one order, which mixes the sites.
    ring: Vec<Member>,
    /// This keeper's place in that order.
    place: usize,
}

impl<'a> Neighbours<'a> {
    pub fn of(own: &'a str, view: &'a View) -> Self {
        let rank = |name: &str| xxh3_64(name.as_bytes());
        let mut ring = view.keepers();
        ring.retain(|it| it.name != own);
        ring.sort_by_cached_key(|it| rank(&it.name));
        let place = ring.partition_point(|it| rank(&it.name) < rank(own));
        ring.rotate_left(place);
        Self { view, own, ring, place }
    }

    /// Every other keeper.
    pub fn ring(&self) -> &[Member] {
        &self.ring
    }

    /// The keepers whose standings it follows. It has also `held` shards, whatever the view says.
    pub fn keepers_to_follow(&self, held: &[ShardId]) -> BTreeSet<&str> {
        let mut shards_of = BTreeMap::from([(self.own, held.to_vec())]);
        for shard in self.view.file().shards() {
            for name in keepers_of(self.view, shard.id) {
                shards_of.entry(name).or_default().push(shard.id);
            }
        }
        let (mut found, mut next) = (vec![self.own], 0);
        while next < found.len() && found.len() <= LINKED_KEEPERS_MAX {
            let linked = shards_of[found[next]].iter().flat_map(|&it| keepers_of(self.view, it));
            found = found.into_iter().chain(linked).unique().collect();
            next += 1;
        }
        let mut found = BTreeSet::from_iter(found.into_iter().skip(1));
        for keeper in &self.ring {
            if found.len() < NEAR_KEEPERS {
                found.insert(&keeper.name);
            }
        }
        found
    }

    /// The keepers that it passes news on to. The `next` so many in the ring are among them.
    pub fn keepers_to_tell(&self, next: usize) -> Vec<Member> {
        let fellows =
            BTreeSet::from_iter(self.own_shards().flat_map(|it| keepers_of(self.view, it)));
        let is_told = |&(at, it): &(usize, &Member)| {
            at < next || LONG_STEPS.contains(&(at + 1)) || fellows.contains(&*it.name)
        };
        self.ring.iter().enumerate().filter(is_told).map(|(_, it)| it.clone()).collect()
    }

    /// Those of its own shards, and its share of all. So an acceptor has news from about six more
    /// keepers, even if it is in no shard or its own keepers are down.
    pub fn acceptors_to_tell(&self) -> Vec<Member> {
        let mut own = BTreeSet::new();
        for shard in self.own_shards() {
            let members = self.view.directory().membership(shard).into_iter();
            own.extend(members.flat_map(|it| &it.acceptors).map(|it| &it.name));
            own.extend(&self.view.latest().shard(shard).acceptors);
        }
        let stride = (self.ring.len() + 1).div_ceil(NEAR_KEEPERS + 1);
        let is_told = |it: &Member| {
            xxh3_64(it.name.as_bytes()) % stride as u64 == (self.place % stride) as u64
                || own.contains(&it.name)
        };
        self.view.acceptors().into_iter().filter(is_told).collect()
    }

    fn own_shards(&self) -> impl Iterator<Item = ShardId> {
        let all = self.view.file().shards().iter().map(|it| it.id);
        all.filter(|&shard| keepers_of(self.view, shard).contains(self.own))
    }
}

/// Those that the shard's table wants, and then the members that are leaving.
pub fn keepers_of(view: &View, shard: ShardId) -> impl Iterator<Item = &str> {
    let wanted = &view.latest().shard(shard).keepers;
    let members = view.directory().membership(shard).into_iter().flat_map(|it| it.places());
    let leaving = members.map(|(_, it)| &it.name).filter(|name| !wanted.contains(name));
    wanted.iter().chain(leaving).map(String::as_str)
}

#[cfg(test)]
mod tests {
    use config::{Cluster, DevCluster};
    use paxos::{ClusterId, Sharing};

    use super::*;

    /// Each shard has three keepers to itself.
    fn view_of(shards: usize) -> View {
        let dev =
            DevCluster { id: ClusterId(7), base_port: 22000, sharing: Sharing::Ssms, wan: false };
        let mut text = dev.to_toml();
        let first = Cluster::parse(&text, "cluster.toml").unwrap();
        let zones = Vec::from_iter(first.keepers().map(|it| &it.zone));
        for n in 3..3 * shards {
            let (zone, host) = (zones[n % 3], format!("127.1.{}.{}", n / 200, n % 200 + 1));
            text += &format!(
                "\n[[node]]\nname = 'k{n}'\nrole = 'keeper'\nzone = '{zone}'\n\
                 address = '{host}:1'\nclient = '{host}:2'\n"
            );
        }
        let text = config::with_shards(&text, shards).unwrap();
        View::new(Cluster::parse(&text, "cluster.toml").unwrap())
    }

    #[test]
    fn six_keepers_speak_to_every_node() {
        let view = view_of(2);
        for keeper in view.keepers() {
            let own = Neighbours::of(&keeper.name, &view);
            assert_eq!(own.keepers_to_follow(&[]).len(), 5);
            assert_eq!(own.keepers_to_tell(NEAR_KEEPERS).len(), 5);
            assert_eq!(own.acceptors_to_tell().len(), 7);
        }
    }

    #[test]
    fn among_hundreds_a_keeper_has_few_neighbours_and_news_reaches_all() {
        let view = view_of(110);
        let keepers = view.keepers();
        let told = BTreeMap::from_iter(keepers.iter().map(|keeper| {
            let own = Neighbours::of(&keeper.name, &view);
            assert_eq!(own.keepers_to_follow(&[]).len(), NEAR_KEEPERS);
            (&keeper.name, own.keepers_to_tell(NEAR_KEEPERS))
        }));
        assert!(told.values().all(|it| it.len() <= 10));
        let mut reached = BTreeSet::from([&keepers[0].name]);
        for _ in 0..6 {
            let news = Vec::from_iter(reached.iter().flat_map(|it| &told[it]));
            reached.extend(news.into_iter().map(|it| &it.name));
        }
        assert_eq!(reached.len(), 330);
    }
}
