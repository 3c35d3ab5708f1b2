//! Keeps a range from passing over keys that are in another shard.
//!
//! Where a partition runs to a key's last `/`, the prefix `a/` covers its own partition and also
//! `a/b/`, which is elsewhere. So before any key below it is written, `a/` is marked as a
//! **branch** in its own shard, for good, and from then on a range there is rejected. The mark and
//! the range are in one log, so no race can come between them.

use bytes::Bytes;
use store::{Transaction, View};

use crate::{Failure, Rejection, Request};

/// Opens the command, and the row's key.
pub(crate) const BRANCH: u8 = b'b';

/// The command that marks `partition`. It changes no record and takes no revision.
pub fn mark_branch(partition: &[u8]) -> Bytes {
    [&[BRANCH], partition].concat().into()
}

pub(crate) fn mark(command: &[u8], tx: &mut Transaction) -> Result<(), store::Error> {
    if tx.get(command)?.is_none() {
        tx.put(command, &[], Bytes::new());
    }
    Ok(())
}

/// Rejects the range from `key` to `end` if it starts in a branch.
pub fn check_range(view: &impl View, key: &[u8], end: &[u8]) -> Result<(), Failure> {
    if end.is_empty() {
        return Ok(());
    }
    let length = key.iter().rposition(|&byte| byte == b'/').map_or(0, |at| at + 1);
    // No key below a longer partition than this can have been written.
    if length < crate::KEY_BYTES_MAX && view.get(&mark_branch(&key[..length]))?.is_some() {
        return Err(Rejection::SpansShards.into());
    }
    Ok(())
}

impl Request {
    /// A range that is `serializable` is one part of a read of every shard.
    pub(crate) fn check_branches(&self, view: &impl View) -> Result<(), Failure> {
        if matches!(self, Self::Range(range) if range.serializable) {
            return Ok(());
        }
        let mut outcome = Ok(());
        self.visit_spans(&mut |span| {
            if outcome.is_ok() {
                outcome = check_range(view, span.key, span.end);
            }
        });
        outcome
    }
}
