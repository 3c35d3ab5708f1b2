//! [`Memberships`] knows every opening that was signed, which were established, and what each
//! machine was sent. It counts quorums in its own way, by listing the sets of voters.

use std::collections::{BTreeMap, BTreeSet};

use membership::Desired;
use paxos::{AcceptorId, Ballot, DealingId, Member, MemberId, Membership, Opening, Rank};
use paxos::{Signed, Slot};

use super::values::Values;
use super::votes::Votes;
use crate::context::Node;
use crate::scenario::Scenario;

pub struct Memberships {
    /// The latest version of the configuration that any keeper has applied.
    pub applied: usize,
    /// The version that the keeper which is being polled has been told of. It may be below `applied`.
    pub acted_on: usize,
    /// What `acted_on` was when a step without each keeper was last signed.
    pub dropped_under: BTreeMap<MemberId, usize>,
    configurations: Vec<Desired>,
    /// The founders come first, with no ballot.
    signed: BTreeMap<Rank, Membership>,
    established: BTreeMap<Rank, Signed<Opening>>,
    /// What `applied` was when each term's recovery ended.
    applied_before: BTreeMap<Ballot, usize>,
    /// By machine.
    received: Vec<(Member, BTreeSet<(Slot, DealingId)>)>,
    /// For each `clean_since`, the slot from which its former holders were sent nothing.
    clean_from: BTreeMap<u64, Slot>,
    /// The least of those under which each newcomer was taken in.
    joined_after: BTreeMap<MemberId, Slot>,
}

/// The holders, and in a joint step also the holders to be. A quorum is one of each set.
pub fn voters(membership: &Membership) -> Vec<Vec<MemberId>> {
    let mut sets = vec![Vec::from_iter(membership.acceptors.iter().map(|it| it.id))];
    if let Some(incoming) = membership.incoming.as_ref().filter(|it| it.is_joint) {
        sets.push(sets[0].clone());
        sets[1][incoming.number.index()] = incoming.member.id;
    }
    sets
}

impl Memberships {
    pub fn new(scenario: &Scenario, first: Desired) -> Self {
        let machines =
            scenario.acceptors().map(|id| (scenario.member(Node::Acceptor(id)), BTreeSet::new()));
        Self {
            applied: 0,
            acted_on: 0,
            dropped_under: BTreeMap::new(),
            configurations: vec![first],
            signed: [(Rank::default(), scenario.founders())].into(),
            established: BTreeMap::new(),
            applied_before: BTreeMap::new(),
            received: machines.collect(),
            clean_from: BTreeMap::new(),
            joined_after: scenario.founders().acceptors.iter().map(|it| (it.id, Slot(0))).collect(),
        }
    }

    /// The latest that is established, or the founders.
    pub fn latest(&self) -> &Membership {
        &self.signed[&self.latest_rank()]
    }

    /// Whether no other has been signed since.
    pub fn is_at_rest(&self) -> bool {
        self.signed.range(self.latest_rank()..).all(|(_, it)| it == self.latest())
    }

    /// Whether the acceptors of `table` have ever been the shard's.
    pub fn has_had(&self, table: &Desired) -> bool {
        let mut ranks = self.established.keys().copied().chain([Rank::default()]);
        ranks.any(|rank| self.signed[&rank].acceptors == table.acceptors)
    }

    pub fn established_up_to(
        &self,
        rank: Rank,
    ) -> impl DoubleEndedIterator<Item = &Signed<Opening>> {
        self.established.range(..=rank).map(|(_, opening)| opening)
    }

    #[cfg(test)]
    pub fn shares_sent_to(&self, id: AcceptorId) -> usize {
        self.received[id.index()].1.len()
    }

    pub fn proposed(&mut self, configuration: Desired) {
        self.configurations.push(configuration);
    }

    /// A keeper has signed `opening`. It may have been seen before.
    pub fn signed(&mut self, opening: &Opening) {
        let (rank @ Rank(ballot, _), next) = (opening.rank(), &opening.membership);
        if self.signed.contains_key(&rank) {
            return;
        }
        let witnesses = opening.witnesses.keepers.len();
        assert!([0, next.places().count()].contains(&witnesses), "P2: a keeper is no witness");
        let floor = *self.applied_before.entry(ballot).or_insert(self.applied);
        let last = self.signed.range(Rank(ballot, 0)..rank).next_back().map(|(_, it)| it);
        if let Some(last) = last {
            let (old, new) = (voters(last), voters(next));
            let overlaps = old.iter().any(|set| new.contains(set));
            assert!(overlaps, "P1: {ballot} takes a step to quorums that may miss the last");
            let is_wanted = |member| {
                self.configurations[floor..].iter().any(|it| it.acceptors.contains(member))
            };
            for (_, member) in next.positions().filter(|(_, it)| last.position_of(it.id).is_none())
            {
                let name = &member.name;
                assert!(is_wanted(member), "P3: {ballot} brings back {name}, which had left");
                let clean_from =
                    self.clean_from.get(&last.clean_since).copied().unwrap_or_default();
                let floor = self.joined_after.entry(member.id).or_insert(clean_from);
                *floor = clean_from.min(*floor);
            }
            if let Some((version, slot)) = last.settled.filter(|it| it.0 == next.clean_since) {
                let floor = self.clean_from.entry(version).or_insert(slot);
                *floor = slot.min(*floor);
            }
            for (_, keeper) in last.places().filter(|(_, it)| next.place_of(&it.name).is_none()) {
                self.dropped_under.insert(keeper.id, self.acted_on);
            }
            describe(last, next);
        }
        self.signed.insert(rank, next.clone());
        self.check_descent(ballot);
    }

    /// A keeper says so, and [`Votes`] has agreed.
    pub fn established(&mut self, opening: &Signed<Opening>) {
        let rank = opening.unverified().rank();
        self.established.insert(rank, opening.clone());
        self.applied_before.range(rank.0..).for_each(|(&ballot, _)| self.check_descent(ballot));
    }

    /// The leader of `ballot` sends shares or fragments of `dealings`. It had version `since` when
    /// this poll began.
    pub fn sent(
        &mut self,
        ballot: Ballot,
        since: u64,
        to: AcceptorId,
        dealings: impl Iterator<Item = (Slot, DealingId)>,
    ) {
        let term = self.signed.range(Rank(ballot, since)..=Rank(ballot, u64::MAX));
        let mut current = term.filter(|(_, it)| it.version >= since);
        let (member, received) = &mut self.received[to.index()];
        let is_listed = current.any(|(_, it)| it.positions().any(|(_, it)| it == member));
        for (slot, dealing) in dealings {
            assert!(is_listed, "P3: {ballot} deals to a{to}, which it does not list");
            // Its provider may have had another share number until then.
            let is_fresh = slot >= self.joined_after[&member.id];
            assert!(
                is_fresh,
                "P3: the newcomer a{to} is dealt slot {slot}, which a former holder has"
            );
            received.insert((slot, dealing));
        }
    }

    /// A value of this committed dealing had been spread to the machine `to`.
    pub fn was_spread(&mut self, to: AcceptorId, slot: Slot, dealing: DealingId) {
        let (member, received) = &mut self.received[to.index()];
        received.insert((slot, dealing));
        let term = self.signed.iter().filter(|(rank, _)| rank.0.dealing() == dealing);
        let is_listed = |it: &Membership| it.position_of(member.id).is_some();
        let listing = term.clone().rfind(|(_, it)| is_listed(it));
        let is_shown = listing.is_some_and(|(last, then)| {
            let mut later = term.filter(|(rank, it)| *rank > last && it.settled != then.settled);
            later.all(|(_, it)| it.settled.is_none_or(|(_, from)| from > slot))
        });
        assert!(is_shown, "P3: a{to} has a fragment of slot {slot}, and the log does not show it");
    }

    /// An acceptor drops its shares on the strength of `opening`.
    pub fn check_retirement(&self, id: AcceptorId, opening: &Opening) {
        let is_right = self.established.contains_key(&opening.rank())
            && !Node::Acceptor(id).is_in(&opening.membership);
        assert!(is_right, "P1: a{id} drops its shares, and no established opening has let it go");
    }

    /// The administrator may give a provider another share number on the strength of `clean_since`.
    pub fn check_clean(&self, votes: &Votes, values: &Values) {
        let Some((_, opening)) = self.established.last_key_value() else { return };
        let Opening { membership, recovered, .. } = opening.unverified();
        let since = &self.configurations[membership.clean_since as usize..];
        for (member, received) in &self.received {
            if since.iter().all(|it| !it.acceptors.contains(member)) {
                let mut untrimmed = received.range((recovered.start(), DealingId(0))..);
                let kept = untrimmed.find(|&&(slot, dealing)| {
                    recovered.dealing(slot).or(votes.dealing(slot)) == Some(dealing)
                });
                let name = &member.name;
                assert!(kept.is_none(), "P3: the log is said to be clean, but {name} has {kept:?}");
                let kept = values.live().map(|(address, _)| address).find(|address| {
                    votes
                        .dealing(address.slot)
                        .is_some_and(|it| received.contains(&(address.slot, it)))
                });
                assert!(
                    kept.is_none(),
                    "P3: the values are said to be clean, but {name} has {kept:?}"
                );
            }
        }
    }

    fn latest_rank(&self) -> Rank {
        self.established.last_key_value().map(|(&rank, _)| rank).unwrap_or_default()
    }

    /// A term must begin with the last membership established before it, or one signed since.
    fn check_descent(&self, ballot: Ballot) {
        let start = Rank(ballot, 0);
        let (_, first) = self.signed.range(start..).next().expect("the term has an opening");
        let base = self.established.range(..start).next_back().map(|(&rank, _)| rank);
        let mut since = self.signed.range(base.unwrap_or_default()..start);
        assert!(since.any(|(_, it)| it == first), "P1: {ballot} leads under a stale membership");
    }
}

/// For the coverage report.
fn describe(last: &Membership, next: &Membership) {
    let joint = |it: &Membership| it.incoming.as_ref().map(|it| it.is_joint);
    match (joint(last), joint(next)) {
        _ if last.acceptors != next.acceptors => tracing::info!("a share number changed hands"),
        (Some(true), Some(false) | None) => tracing::info!("a joint step was taken back"),
        (Some(false), None) => tracing::info!("a learner was dropped"),
        _ => {}
    }
    if next.places().count() < last.places().count() {
        tracing::info!("a keeper left");
    }
    if last.site_keys.change.is_some() && next.site_keys.change.is_none() {
        tracing::info!("a change of the site key ended");
    }
    if next.clean_since > last.clean_since {
        tracing::info!("the log was trimmed past all that a former holder has");
    }
}
