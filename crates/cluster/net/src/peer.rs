//! A [`Peer`] is the node that a link leads to.

use std::sync::Arc;

use config::Role;
use membership::View;
use parking_lot::Mutex;
use paxos::Member;

/// An acceptor must show a certificate of exactly this name and generation. A keeper's may be of a
/// later generation.
#[derive(Clone)]
pub struct Peer {
    pub(crate) role: Role,
    member: Arc<Mutex<Member>>,
}

impl Peer {
    pub fn new(role: Role, member: Member) -> Self {
        Self { role, member: Arc::new(Mutex::new(member)) }
    }

    /// Takes a later word on the same node's address, without breaking its links.
    pub fn update(&self, member: &Member) {
        self.member.lock().clone_from(member);
    }

    /// The member, with the address to dial.
    pub(crate) fn locate(&self, view: &View) -> Member {
        let member = self.member.lock().clone();
        Member { address: view.address_of(self.role, &member).to_owned(), ..member }
    }
}
