//! The fifth holder: an acceptor is told that a slot is secured once four *others* have its shares.
//!
//! It takes that word only if it has its own share, and then five do. So acceptors reach no state
//! that they would not reach after five answers, and recovery is unchanged. But the word leaves at
//! the fourth answer. With round trips of 0, 2, 10, 10, 20, 20 and 35 ms, a slot that no standby
//! secures then commits after 30 ms, and not 40. See `journal/fifth-holder.md`.
//!
//! An acceptor keeps one set of watermarks, so all that it is sent in a session must be in one order.
//! Every request therefore carries the watermarks of its receiver.

use super::Leader;
use super::link::Link;
use crate::{AcceptorId, Inflights, Secured, Signed, Slot, Watermarks};

impl Leader {
    /// Call only once every acceptor knows [`Watermarks::counts_receiver`].
    pub fn count_fifth_holders(&mut self) {
        self.counts_fifth_holders = true;
    }

    /// Notes, for each acceptor, how far its own shares would complete a quorum of holders.
    pub(super) fn find_fifth_holders(&mut self) {
        if !self.counts_fifth_holders {
            return;
        }
        let vote = |link: &Link| link.has_opening.then(|| link.vote(self.committed));
        let Some(end) = self.reached_by(self.quorums.accept() - 1, vote) else { return };
        // The two holders of a number that is changing hands have one vote between them.
        let moving = self.membership.incoming.as_ref().map(|it| it.number);
        let holders = &mut self.peers[..self.quorums.acceptors()];
        for link in holders.iter_mut().filter_map(|peer| peer.link.as_mut()) {
            let is_sound = link.is_voting() && link.has_opening && link.damaged.is_empty();
            if link.matched < end && is_sound && Some(link.id) != moving {
                // It could take no watermarks at all, and so no trim point, before it had caught up.
                let sent = link.inflights.as_ref().map_or(Slot(0), Inflights::next);
                link.held_by_others = link.held_by_others.max(end.min(sent));
            }
        }
    }

    /// What `link` may be told.
    pub(super) fn secured_for(&self, link: &Link) -> Secured {
        let mut secured = self.secured();
        secured.merge(Secured::firmly(link.held_by_others));
        secured
    }

    /// Signs anew only if they have moved, which is about once a batch for each kind.
    pub(super) fn sign_watermarks_for(&mut self, id: AcceptorId) -> Signed<Watermarks> {
        let (common, link) = (self.secured(), self.peers[id.index()].link.as_ref());
        let secured = link.map_or(common, |link| self.secured_for(link));
        let latest = Watermarks {
            ballot: self.ballot(),
            life: self.life,
            committed: self.committed,
            trim: self.chain.start(),
            veterans: self.veterans,
            secured,
            counts_receiver: secured != common,
        };
        let kind = usize::from(latest.counts_receiver);
        if self.is_replicating() && latest != *self.watermarks[kind].unverified() {
            self.watermarks[kind] = self.signer.sign(latest);
        }
        self.watermarks[kind]
    }
}
