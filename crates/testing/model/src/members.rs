//! The members of the model's one shard. They have no names, since every state copies them.
//!
//! Machines are numbered from 1. Each founder holds the share of its own number. The first spare
//! comes after them and may take over share 1, and the second may take over share 2.

use membership::Desired;
use paxos::{AcceptorId, Member, MemberId, Membership, Opening, Quorums};

use crate::set::Set;

pub fn member(machine: AcceptorId) -> Member {
    let id = MemberId(machine.0.into());
    Member { id, name: String::new(), generation: 0, address: String::new(), zone: String::new() }
}

pub fn machine_of(member: &Member) -> AcceptorId {
    AcceptorId(member.id.0.try_into().expect("a machine's number"))
}

pub fn share_number(machine: AcceptorId, quorums: Quorums) -> AcceptorId {
    AcceptorId::from_index(machine.index() % quorums.acceptors())
}

/// What a keeper knows before it has seen any opening.
pub fn founders(quorums: Quorums) -> Opening {
    let acceptors = quorums.acceptor_ids().map(member).collect();
    Opening { membership: Membership { acceptors, ..Membership::default() }, ..Opening::default() }
}

/// The table in which each of `spares` has taken a founder's place.
pub fn desired(spares: impl IntoIterator<Item = AcceptorId>, quorums: Quorums) -> Desired {
    let mut acceptors = founders(quorums).membership.acceptors;
    for spare in spares {
        acceptors[share_number(spare, quorums).index()] = member(spare);
    }
    Desired {
        version: 0,
        acceptors,
        keepers: Vec::new(),
        site_key: None,
        keepers_confirm_reads: false,
    }
}

/// Those by whose shares recovery judges a slot.
pub fn holders(membership: &Membership) -> Set {
    Set::of(membership.acceptors.iter().map(machine_of))
}

/// Those, and the one that is joining.
pub fn listed(membership: &Membership) -> Set {
    Set::of(membership.positions().map(|(_, member)| machine_of(member)))
}
