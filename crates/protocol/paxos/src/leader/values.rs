//! Requests about values whose slots are committed. None of them bears on what a slot holds.

use std::ops::Range;

use super::Leader;
use crate::messages::{Backfill, Release};
use crate::{AcceptorId, Address, Addresses, Fragment, Request, Session, Slot};

impl Leader {
    /// `fragments` must have the share number of `id`, and be all that live in `slots`.
    pub fn send_backfill(
        &mut self,
        id: AcceptorId,
        number: AcceptorId,
        slots: Range<Slot>,
        fragments: Vec<Fragment>,
    ) {
        assert_eq!(self.membership.share_number(id), Some(number), "foreign fragments for {id}");
        assert!(slots.end <= self.chain.start());
        if let Some(session) = self.session_with_opening(id) {
            let backfill =
                Backfill { watermarks: self.sign_watermarks_for(id), slots, number, fragments };
            self.outbox.push((id, Request::Backfill(session, backfill)));
        }
    }

    /// See [`Release`].
    pub fn send_release(
        &mut self,
        id: AcceptorId,
        as_of: Slot,
        (range, live): (Range<Address>, Vec<Addresses>),
        garbage_bytes_max: u64,
    ) {
        assert!(as_of <= self.committed && range.end <= Address::first_of(self.committed));
        let Some(session) = self.session_with_opening(id) else { return };
        let watermarks = self.sign_watermarks_for(id);
        let release = Release { watermarks, as_of, range, live, garbage_bytes_max };
        self.outbox.push((id, Request::Release(session, release)));
    }

    /// Returns the session in which the answer will come, if there is one.
    pub fn fetch_fragments(&mut self, id: AcceptorId, addresses: Addresses) -> Option<Session> {
        let session = self.peers[id.index()].link.as_ref()?.session;
        self.outbox.push((id, Request::FetchFragments(session, addresses)));
        Some(session)
    }

    fn session_with_opening(&self, id: AcceptorId) -> Option<Session> {
        let link = self.peers[id.index()].link.as_ref()?;
        link.has_opening.then_some(link.session)
    }
}
