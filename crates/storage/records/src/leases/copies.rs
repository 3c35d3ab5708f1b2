//! What a shard other than the home does with its copy of a lease.

use bytes::Bytes;
use store::Error;

use super::rows::Lease;
use super::{LOADED, Leasing, Reply, differ};
use crate::{Failure, Rejection};

impl Leasing<'_> {
    pub(super) fn ask(&mut self, id: i64, now_ms: u64) -> Result<Reply, Failure> {
        let mut copy = match Lease::load(self.tx, id)? {
            Some(copy) if copy.task().is_none() && copy.is_outdated(self.is_upgraded) => copy,
            Some(copy) => return Ok(Reply { task: copy.task(), ..Reply::default() }),
            None => self.create(id, now_ms)?,
        };
        self.queue(&mut copy);
        Ok(Reply { task: copy.task(), ..Reply::default() })
    }

    pub(super) fn doubt(&mut self, id: i64, revoker: Bytes) -> Result<Reply, Error> {
        if let Some(mut copy) = Lease::load(self.tx, id)?.filter(|it| it.next_key.is_none()) {
            // One from before the upgrade is of the lease that is closing, and so of no later one.
            copy.grant = copy.grant.max(LOADED);
            if !revoker.is_empty() {
                copy.revoker = revoker;
            }
            self.queue(&mut copy);
        }
        Ok(Reply::default())
    }

    /// A copy that has had this ticket all along has taken no key since before the home was asked.
    pub(super) fn copy(
        &mut self,
        id: i64,
        left_ms: Option<u64>,
        [grant, ticket]: [u64; 2],
        now_ms: u64,
    ) -> Result<Reply, Failure> {
        let (mut copy, mut reply) = (Lease::load(self.tx, id)?, Reply::default());
        let is_awaited = copy
            .as_ref()
            .and_then(Lease::task)
            .is_some_and(|it| it.ticket == ticket && !it.is_over);
        let has_tickets = (self.is_upgraded)()
            || ticket != 0
            || copy.as_ref().is_some_and(|it| self.has_tickets(it));
        if !is_awaited && (has_tickets || left_ms.is_none()) {
            return Ok(reply);
        }
        if let Some(ended) = copy.take_if(|it| left_ms.is_none() || differ(it.grant, grant)) {
            reply = self.end(ended)?;
        }
        if let Some(left_ms) = left_ms.filter(|_| reply.task.is_none()) {
            let copy = match copy {
                Some(copy) => copy,
                None if is_awaited => Lease::create(self.tx, id, now_ms)?,
                None => self.create(id, now_ms)?,
            };
            // A lease that lives after the upgrade closes before it ends, so this copy will hear of that.
            let grant = if ticket == 0 { grant } else { grant.max(LOADED) };
            Lease { grant, ticket: 0, revoker: Bytes::new(), ..copy }
                .save_ending(self.tx, now_ms.saturating_add(left_ms));
        }
        Ok(reply)
    }

    /// For protocol 12, whose revokes name no grant.
    pub(super) fn revoke_unnumbered(&mut self, id: i64) -> Result<Reply, Failure> {
        let copy = Lease::load(self.tx, id)?.filter(|it| it.grant == 0);
        self.end(copy.ok_or(Rejection::LeaseNotFound)?)
    }
}
