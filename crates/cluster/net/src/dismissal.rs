//! How a keeper learns that it has been replaced.
//!
//! As a rule the commit reaches it. But nodes shut it out as soon as they hear of that, which may be
//! sooner, and a replacement need not be committed at all. Then only their refusals tell it.

use std::collections::HashMap;

use config::{Node, Role};
use membership::Dismissal;
use paxos::MemberId;

use crate::{Error, Identity, Result};

/// The acceptors whose last answer was that this keeper has been replaced, and by which generation.
pub(crate) type Dismissals = HashMap<MemberId, u32>;

impl Identity {
    /// For a keeper. Returns once it has been replaced or removed.
    pub async fn dismissed(&self) -> Error {
        let Node { name, generation, .. } = &self.node;
        let refused = async {
            let mut dismissals = self.dismissals().subscribe();
            loop {
                let successor = self.successor_by(&dismissals.borrow_and_update());
                if let Some(current) = successor {
                    return Dismissal::Replaced { name: name.clone(), found: *generation, current };
                }
                dismissals.changed().await.expect("the identity has the sender");
            }
        };
        tokio::select! {
            error = self.view.until_broken(|view| Ok(view.check_keeper(name, *generation)?)) => error,
            dismissal = refused => dismissal.into(),
        }
    }

    /// Takes the outcome of each attempt at a link.
    pub(crate) fn note_outcome<T>(&self, role: Role, peer: MemberId, outcome: &Result<T>) {
        let successor = match outcome {
            Err(Error::Refused(words)) if role == Role::Acceptor => Dismissal::successor_in(words),
            _ => None,
        };
        self.dismissals().send_if_modified(|all| match successor {
            Some(generation) => all.insert(peer, generation) != Some(generation),
            None => all.remove(&peer).is_some(),
        });
    }

    /// It takes a quorum of one shard's acceptors, which liars cannot bring about.
    fn successor_by(&self, dismissals: &Dismissals) -> Option<u32> {
        let cluster = Some(self.cluster()).filter(|_| !dismissals.is_empty())?;
        cluster.shards().iter().find_map(|shard| {
            let acceptors = cluster.members(shard).map(|it| it.member().id);
            let mut said = Vec::from_iter(acceptors.filter_map(|id| dismissals.get(&id).copied()));
            said.sort_unstable();
            // Liars cannot choose the middle one.
            (said.len() >= cluster.quorums().prepare()).then(|| said[said.len() / 2])
        })
    }
}
