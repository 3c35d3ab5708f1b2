//! [`Sightings`] are the openings that acceptors have shown to a keeper outside a term.
//!
//! A keeper follows the membership of the latest opening that it believes. One of an earlier
//! [`Life`] verifies too, so a life that it does not know takes more share numbers' word than may lie.

use std::collections::BTreeMap;

use crate::{Life, Member, MemberId, Membership, Opening, Quorums, Rank, Signed};

#[derive(Clone, Debug, Default)]
pub struct Sightings(BTreeMap<MemberId, Signed<Opening>>);

impl Sightings {
    /// `opening` must be verified.
    pub fn add(&mut self, from: MemberId, opening: Signed<Opening>) {
        self.0.insert(from, opening);
    }

    /// Of the last that `acceptor` has shown, believed or not.
    pub fn rank(&self, acceptor: MemberId) -> Rank {
        self.0.get(&acceptor).map(|it| it.unverified().rank()).unwrap_or_default()
    }

    /// Where else to ask: the last acceptor of an old table may be the only one that names the new.
    pub fn listed(&self) -> impl Iterator<Item = &Member> {
        self.0.values().flat_map(|it| &it.unverified().membership.acceptors)
    }

    /// The latest of those whose life is `known`, or began on the present disks.
    ///
    /// Witnesses count within one table, the keeper's `own` or one that was shown. A provider has at
    /// most two numbers in each, however many machines and numbers it has had over time.
    pub fn believed(
        &self,
        own: &Membership,
        known: Option<Life>,
        quorums: Quorums,
    ) -> Option<&Signed<Opening>> {
        let showing_in = |table: &Membership, life| {
            let witnesses = self.0.iter().filter(|(_, it)| it.unverified().life == life);
            table.numbers_among(witnesses.filter_map(|(&id, _)| table.position_of(id)))
        };
        let tables = || self.0.values().map(|it| &it.unverified().membership).chain([own]);
        let showing = |life| tables().map(|it| showing_in(it, life)).max().unwrap_or(0);
        let is_genuine = |life| Some(life) == known || showing(life) > quorums.losses_tolerated();
        let genuine = self.0.values().filter(|it| is_genuine(it.unverified().life));
        genuine.max_by_key(|it| it.unverified().rank())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::signed::TestKey;
    use crate::statements::tests::opening;
    use crate::{AcceptorId, Incoming, ShardId};

    fn member(machine: u8) -> Member {
        Member::new(format!("acceptor-{machine}"), 0, "")
    }

    fn table(machines: [u8; 7]) -> Membership {
        Membership::founders(machines.map(member).into(), Vec::new())
    }

    #[test]
    fn an_unknown_life_takes_three_acceptors_word() {
        let (mut sightings, own) = (Sightings::default(), table([1, 2, 3, 4, 5, 6, 7]));
        let mut show = |from, term, life, known: Option<u64>| {
            let opening = Opening { life: Life(life), ..opening("", term) };
            sightings.add(member(from).id, TestKey(1).signer(ShardId(0)).sign(opening));
            let believed =
                sightings.believed(&own, known.map(Life), Quorums::new(7, 3, 5, 5).unwrap());
            believed.map(|it| it.unverified().ballot.number)
        };
        assert_eq!([1, 2, 2].map(|liar| show(liar, 9, 1, None)), [None; 3]);
        assert_eq!(show(3, 4, 2, Some(2)), Some(4));
        assert_eq!([4, 5].map(|honest| show(honest, 3, 2, None)), [None, Some(4)]);
    }

    #[test]
    fn a_providers_three_machines_are_not_three_witnesses() {
        let founders = table([1, 2, 3, 4, 5, 6, 7]);
        let is_believed = |membership: &Membership, machines: [u8; 3]| {
            let opening =
                Opening { life: Life(1), membership: membership.clone(), ..opening("", 9) };
            let signed = TestKey(1).signer(ShardId(0)).sign(opening);
            let mut sightings = Sightings::default();
            machines.into_iter().for_each(|it| sightings.add(member(it).id, signed.clone()));
            sightings.believed(&founders, None, Quorums::new(7, 3, 5, 5).unwrap()).is_some()
        };
        let incoming = Some(Incoming { number: AcceptorId(3), member: member(8), is_joint: true });
        let moving = Membership { incoming, ..founders.clone() };
        // In the last, the provider has given up number 4, and has been given 5.
        for shown in [moving, table([1, 2, 8, 4, 5, 6, 7]), table([1, 2, 3, 9, 8, 6, 7])] {
            assert!(!is_believed(&shown, [3, 4, 8]), "{shown:?}");
            assert!(is_believed(&shown, [1, 2, 8]), "{shown:?}");
        }
        // Founders that have left still send a keeper onward.
        assert!(is_believed(&table([8, 9, 10, 4, 5, 6, 7]), [1, 2, 3]));
    }
}
