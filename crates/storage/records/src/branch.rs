//! Keeps a range from passing over keys that are in another shard.
//!
//! Where a partition runs to a key's last `/`, the prefix `a/` covers its own partition and also
//! `a/b/`, which is elsewhere. So before any key below it is written, `a/` is marked as a
//! **branch** in its own shard, for good, and from then on a range there is rejected. The mark and
//! the range are in one log, so no race can come between them.
//!
//! Only a put that would be done deserves marks. So a command with puts that lack some goes under a
//! [`guard`]. If any of those puts runs, the command is undone, and the reply names them.

use std::collections::{BTreeSet, HashSet};
use std::ops::Bound::{Excluded, Unbounded};

use bytes::Bytes;
use store::{Transaction, View};

use crate::rows::Latest;
use crate::{Failure, Rejection, Request, rejection};

/// Opens the command, and the row's key.
pub(crate) const BRANCH: u8 = b'b';
pub(crate) const FIND_BELOW: u8 = b'f';
const GUARD: u8 = b'g';
/// Opens the reply, as no verdict does.
const UNMARKED: u8 = b'u';

/// A key has a mark for each, so their bytes would otherwise grow with the square of its length.
pub const SEPARATORS_MAX: usize = 64;

/// The command that marks `partition`. It changes no record and takes no revision.
pub fn mark_branch(partition: &[u8]) -> Bytes {
    [&[BRANCH], partition].concat().into()
}

/// The command that asks whether the shard has a key that starts with `branch`. In any shard but
/// that of `branch` such a key lies below it, and so proves that it was marked.
pub fn find_below(branch: &[u8]) -> Bytes {
    [&[FIND_BELOW], branch].concat().into()
}

/// What the reply to [`find_below`] says.
pub fn is_found_below(reply: &[u8]) -> bool {
    reply == rejection::accept(&true)
}

/// Goes in front of a command. `is_unmarked` has one flag for each of its [puts](Request::put_keys).
pub fn guard(is_unmarked: &[bool], to: &mut Vec<u8>) {
    if is_unmarked.contains(&true) {
        postcard::to_io(&(GUARD, is_unmarked), to).expect("a Vec has room");
    }
}

/// If the command was undone by its guard: for each put, whether it ran and lacks marks.
pub fn puts_to_mark(reply: &[u8]) -> Option<Vec<bool>> {
    postcard::from_bytes(reply.strip_prefix(&[UNMARKED])?).ok()
}

/// Leaves the command that was guarded, and returns the flags if there were any.
pub(crate) fn take_guard(command: &mut Bytes) -> Result<Option<Vec<bool>>, Rejection> {
    let Some(guarded) = command.strip_prefix(&[GUARD]) else { return Ok(None) };
    let (flags, rest) = postcard::take_from_bytes(guarded).map_err(|_| Rejection::Malformed)?;
    *command = command.slice_ref(rest);
    Ok(Some(flags))
}

/// The reply for [`puts_to_mark`], if any of the keys that were put lacks marks.
pub(crate) fn check_guard(
    request: &Request,
    is_unmarked: &[bool],
    put: &HashSet<Bytes>,
) -> Result<Option<Bytes>, Rejection> {
    let puts = request.put_keys().into_iter().zip(is_unmarked);
    let to_mark = Vec::from_iter(puts.map(|(key, &is_unmarked)| is_unmarked && put.contains(key)));
    if !to_mark.contains(&true) {
        return Ok(None);
    }
    // The marks would have such a range rejected at the next try, and would stay all the same.
    let partitions = BTreeSet::from_iter(put.iter().map(|key| partition_of(key)));
    let is_branch = |partition: &[u8]| {
        let next = partitions.range::<[u8], _>((Excluded(partition), Unbounded)).next();
        next.is_some_and(|next| next.starts_with(partition))
    };
    if request.spans().iter().any(|it| !it.end.is_empty() && is_branch(partition_of(it.key))) {
        return Err(Rejection::SpansShards);
    }
    Ok(Some(postcard::to_stdvec(&(UNMARKED, &to_mark)).expect("a Vec has room").into()))
}

fn partition_of(key: &[u8]) -> &[u8] {
    &key[..key.iter().rposition(|&byte| byte == b'/').map_or(0, |at| at + 1)]
}

pub(crate) fn find(branch: Bytes, view: &impl View) -> Result<Bytes, store::Error> {
    let first = Latest::scan(view, &branch, &[0]).next().transpose()?;
    Ok(rejection::accept(&first.is_some_and(|(key, _)| key.starts_with(&branch))))
}

pub(crate) fn mark(command: &[u8], tx: &mut Transaction) -> Result<(), store::Error> {
    if tx.get(command)?.is_none() {
        tx.put(command, &[], Bytes::new());
    }
    Ok(())
}

pub fn is_marked(view: &impl View, partition: &[u8]) -> Result<bool, store::Error> {
    Ok(view.get(&mark_branch(partition))?.is_some())
}

/// Every key that a range or a watch could still show, deleted ones too, in order.
pub fn keys_with_history(view: &impl View) -> impl Iterator<Item = Result<Bytes, store::Error>> {
    static FIRST: Bytes = Bytes::new();
    Latest::scan(view, &FIRST, &[0]).map(|found| Ok(found?.0))
}

/// Rejects the range from `key` to `end` if it starts in a branch.
pub fn check_range(view: &impl View, key: &[u8], end: &[u8]) -> Result<(), Failure> {
    if end.is_empty() {
        return Ok(());
    }
    let partition = partition_of(key);
    // No key below a longer partition than this can have been written.
    if partition.len() < crate::KEY_BYTES_MAX && is_marked(view, partition)? {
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
