//! What a shard other than the home does with its copy of a lease.

use bytes::Bytes;
use store::Error;

use super::rows::Lease;
use super::{LOADED, Leasing, Reply, differ};
use crate::Failure;

impl Leasing<'_> {
    pub(super) fn ask(&mut self, id: i64, now_ms: u64) -> Result<Reply, Failure> {
        let mut copy = match Lease::load(self.tx, id)? {
            Some(copy) if copy.task().is_none() && copy.is_outdated() => copy,
            Some(copy) => return Ok(Reply { task: copy.task(), ..Reply::default() }),
            None => self.create(id, now_ms)?,
        };
        self.queue(&mut copy);
        Ok(Reply { task: copy.task(), ..Reply::default() })
    }

    pub(super) fn doubt(&mut self, id: i64, revoker: Bytes) -> Result<Reply, Error> {
        if let Some(mut copy) = Lease::load(self.tx, id)?.filter(|it| it.next_key.is_none()) {
            // One from before protocol 13 is of the lease that is closing, and so of no later one.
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
        if !is_awaited {
            return Ok(reply);
        }
        if let Some(ended) = copy.take_if(|it| left_ms.is_none() || differ(it.grant, grant)) {
            reply = self.end(ended)?;
        }
        if let Some(left_ms) = left_ms.filter(|_| reply.task.is_none()) {
            let copy = match copy {
                Some(copy) => copy,
                None => Lease::create(self.tx, id, now_ms)?,
            };
            // Even a lease without a number closes before it ends, so this copy will hear of that.
            Lease { grant: grant.max(LOADED), ticket: 0, revoker: Bytes::new(), ..copy }
                .save_ending(self.tx, now_ms.saturating_add(left_ms));
        }
        Ok(reply)
    }
}
