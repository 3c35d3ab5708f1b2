//! A [`Membership`] says who votes in one shard. The `membership` crate decides how it changes.
//!
//! Inside this crate an acceptor is known by its *position*, an [`AcceptorId`]. That is its share
//! number, or n + 1 for the one that is about to take over a number.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::acceptor_set::AcceptorSet;
use crate::ids::{AcceptorId, KeeperId, MemberId, Slot};
use crate::site_keys::SiteKeys;

/// One for each [`KeeperId`], and the spare. A vacant place takes one byte to claim, and 88 to hold.
const PLACES_MAX: usize = 257;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Membership {
    /// Counts the changes since the founders.
    pub version: u64,
    /// By share number.
    #[serde(deserialize_with = "wire::at_most::<{ u8::MAX as usize }, _, _>")]
    pub acceptors: Vec<Member>,
    pub incoming: Option<Incoming>,
    /// By place. One place is spare, for a keeper that is about to replace another.
    #[serde(deserialize_with = "wire::at_most::<PLACES_MAX, _, _>")]
    pub keepers: Vec<Option<Member>>,
    /// The keeper that took the spare place, for as long as no place is vacant.
    pub newcomer: Option<KeeperId>,
    /// From this slot on, shares have gone only to acceptors of this configuration version or later.
    pub settled: Option<(u64, Slot)>,
    /// The same holds for the whole log, since all before that slot has been trimmed.
    pub clean_since: u64,
    /// A keeper leads only if it has them all.
    pub site_keys: SiteKeys,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Member {
    pub id: MemberId,
    pub name: String,
    pub generation: u32,
    /// So that a keeper which hears of this member only from an acceptor can reach it.
    pub address: String,
    /// Members of one zone may fail together. Empty if it is not known.
    pub zone: String,
}

/// An acceptor that is sent the shares of `number`, beside their present holder.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Incoming {
    pub number: AcceptorId,
    pub member: Member,
    /// False for a learner, which has no vote. Otherwise every quorum must be one both with the
    /// present holder and with this one in its place (Ongaro's thesis, section 4.3).
    pub is_joint: bool,
}

impl Member {
    pub fn new(name: impl Into<String>, generation: u32, address: impl Into<String>) -> Self {
        let name = name.into();
        let id = MemberId(xxh3_64_with_seed(name.as_bytes(), generation.into()));
        Self { id, name, generation, address: address.into(), zone: String::new() }
    }
}

impl Membership {
    pub fn founders(acceptors: Vec<Member>, keepers: Vec<Member>) -> Self {
        let keepers = keepers.into_iter().map(Some).chain([None]).collect();
        Self { acceptors, keepers, ..Self::default() }
    }

    /// Every acceptor, the incoming one last, with its position.
    pub fn positions(&self) -> impl Iterator<Item = (AcceptorId, &Member)> {
        let members = self.acceptors.iter().chain(self.incoming.iter().map(|it| &it.member));
        members.enumerate().map(|(index, member)| (AcceptorId::from_index(index), member))
    }

    pub fn acceptor(&self, position: AcceptorId) -> Option<&Member> {
        self.positions().find(|&(it, _)| it == position).map(|(_, member)| member)
    }

    pub fn position_of(&self, id: MemberId) -> Option<AcceptorId> {
        self.positions().find(|(_, member)| member.id == id).map(|(position, _)| position)
    }

    pub fn incoming_position(&self) -> AcceptorId {
        AcceptorId::from_index(self.acceptors.len())
    }

    /// The number of the shares that `position` may be sent.
    pub fn share_number(&self, position: AcceptorId) -> Option<AcceptorId> {
        if position == self.incoming_position() {
            self.incoming.as_ref().map(|incoming| incoming.number)
        } else {
            self.acceptor(position).map(|_| position)
        }
    }

    /// How many share numbers these positions hold. A provider may have more machines than two,
    /// but not more numbers.
    pub fn numbers_among(&self, positions: impl IntoIterator<Item = AcceptorId>) -> usize {
        AcceptorSet::from_iter(positions.into_iter().filter_map(|it| self.share_number(it))).len()
    }

    /// Who has `position`, and the number of its shares.
    pub fn holder(&self, position: AcceptorId) -> Option<(MemberId, AcceptorId)> {
        self.acceptor(position).map(|member| member.id).zip(self.share_number(position))
    }

    /// The positions in which `other` has another acceptor, or none.
    pub fn positions_changed(&self, other: &Self) -> AcceptorSet {
        let all = (0..=self.acceptors.len()).map(AcceptorId::from_index);
        all.filter(|&at| self.holder(at) != other.holder(at)).collect()
    }

    pub fn keeper(&self, place: KeeperId) -> Option<&Member> {
        self.keepers.get(usize::from(place.0))?.as_ref()
    }

    /// Keepers go by name alone: any generation that holds a certificate may lead safely.
    pub fn place_of(&self, name: &str) -> Option<KeeperId> {
        self.places().find(|(_, keeper)| keeper.name == name).map(|(place, _)| place)
    }

    pub fn places(&self) -> impl Iterator<Item = (KeeperId, &Member)> {
        (0..).map(KeeperId).zip(&self.keepers).filter_map(|(place, it)| Some((place, it.as_ref()?)))
    }

    pub fn are_in_one_zone(&self, one: KeeperId, other: KeeperId) -> bool {
        let zone = |place| self.keeper(place).map(|it| &it.zone).filter(|zone| !zone.is_empty());
        zone(one).is_some() && zone(one) == zone(other)
    }

    /// How many votes these positions make. A learner has none. In the joint step a share number
    /// that is changing hands counts only if both its holders are among them.
    pub fn votes(&self, positions: impl IntoIterator<Item = AcceptorId>) -> usize {
        let present = AcceptorSet::from_iter(positions);
        let has_incoming = present.contains(self.incoming_position());
        let is_halved = |it: &Incoming| it.is_joint && present.contains(it.number) && !has_incoming;
        present.len() - usize::from(has_incoming || self.incoming.as_ref().is_some_and(is_halved))
    }

    /// Whether `next` is one step away, so that its quorums and ours overlap as one set's do.
    pub fn is_next_to(&self, next: &Self) -> bool {
        let voters = |it: &Self| Vec::from_iter(it.acceptors.iter().map(|member| member.id));
        let mut promoted = voters(self);
        if let Some(Incoming { number, member, is_joint: true }) = &self.incoming {
            promoted[number.index()] = member.id;
        }
        let is_distinct = next.positions().all(|(at, it)| next.position_of(it.id) == Some(at));
        next.version == self.version + 1
            && is_distinct
            && (voters(next) == voters(self) || voters(next) == promoted && next.incoming.is_none())
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    fn member(number: u8) -> Member {
        Member::new(format!("acceptor-{number}"), 0, "")
    }

    /// Each step of the move of share 3 to an eighth acceptor.
    fn steps() -> [Membership; 4] {
        let old = Membership::founders((1..=7).map(member).collect(), Vec::new());
        let with = |version, is_joint| Membership {
            version,
            incoming: Some(Incoming { number: AcceptorId(3), member: member(8), is_joint }),
            ..old.clone()
        };
        let acceptors = [1, 2, 8, 4, 5, 6, 7].map(member).into();
        [old.clone(), with(1, false), with(2, true), Membership { version: 3, acceptors, ..old }]
    }

    fn is_quorum(membership: &Membership, machines: &[u8]) -> bool {
        membership.votes(machines.iter().filter_map(|&it| membership.position_of(member(it).id)))
            >= 5
    }

    #[test]
    fn any_two_of_the_eight_may_crash_at_every_step() {
        for (step, alive) in steps().iter().cartesian_product((1..=8).combinations(6)) {
            assert!(is_quorum(step, &alive), "{alive:?} in {step:?}");
        }
    }

    #[test]
    fn quorums_overlap_in_three_only_between_steps_that_are_next_to_each_other() {
        let steps = steps();
        let least_overlap = |one, other| {
            let quorums = |step| (1..=8).powerset().filter(move |set| is_quorum(step, set));
            let pairs = quorums(one).cartesian_product(quorums(other).collect_vec());
            pairs.map(|(a, b)| a.iter().filter(|it| b.contains(it)).count()).min().unwrap()
        };
        for (one, next) in steps.iter().tuple_windows() {
            assert!(one.is_next_to(next));
            assert_eq!(least_overlap(one, next), 3);
        }
        assert!(!steps[1].is_next_to(&Membership { version: 2, ..steps[3].clone() }));
        assert_eq!(least_overlap(&steps[1], &steps[3]), 2);
    }
}
