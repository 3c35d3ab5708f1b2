//! The members of the model's one shard. They have no names, since every state copies them.

use paxos::{AcceptorId, Member, MemberId, Membership, Opening, Quorums};

/// Machines are numbered from 1, the founders first, each of which holds the share of that number.
pub fn member(machine: AcceptorId) -> Member {
    let id = MemberId(machine.0.into());
    Member { id, name: String::new(), generation: 0, address: String::new(), zone: String::new() }
}

/// What a keeper knows before it has seen any opening.
pub fn founders(quorums: Quorums) -> Opening {
    let acceptors = quorums.acceptor_ids().map(member).collect();
    Opening { membership: Membership { acceptors, ..Membership::default() }, ..Opening::default() }
}
