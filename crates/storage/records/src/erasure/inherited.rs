//! The erasures that [a load](crate::load) brings from its origin, so that no older backup undoes
//! them here. Their rows lie past the end of the queue, unseen, until the load finishes.

use std::ops::Range;

use etcd_proto::{Erasure, LoadErasures};
use store::{Error, Transaction};

use super::{ERASED_PREFIX_BYTES_MAX, Queue, load, row_key, save};
use crate::{Failure, LOAD_ROWS_MAX, Rejection};

/// `count` is how many the load has brought so far.
pub fn add(tx: &mut Transaction, step: LoadErasures, count: &mut u64) -> Result<(), Failure> {
    let queue = Queue::load(tx)?;
    if step.first > *count || step.erasures.len() > LOAD_ROWS_MAX || queue.is_busy() {
        return Err(Rejection::LoadOutOfOrder.into());
    }
    for (place, erasure) in (step.first..).zip(step.erasures) {
        let Erasure { id, prefix, oldest, newest, revision, .. } = erasure;
        if !(1..=ERASED_PREFIX_BYTES_MAX).contains(&prefix.len()) {
            return Err(Rejection::Malformed.into());
        }
        let time_ms = tx.now().duration_since(std::time::UNIX_EPOCH).unwrap_or_default();
        let (number, time_ms) = (queue.begun + place, time_ms.as_millis() as u64);
        let taken = match revision {
            ..=1 => Erasure { oldest: i64::MAX, revision: 1, ..Default::default() },
            _ => Erasure { oldest, newest, revision, ..Default::default() },
        };
        save(&Erasure { number, id, prefix, time_ms, ..taken }, tx);
        *count = (*count).max(place + 1);
    }
    Ok(())
}

pub fn clear_some(tx: &mut Transaction, count: &mut u64) -> Result<(), Error> {
    let (begun, kept) = (Queue::load(tx)?.begun, count.saturating_sub(LOAD_ROWS_MAX as u64));
    (kept..std::mem::replace(count, kept)).for_each(|place| tx.delete(&row_key(begun + place)));
    Ok(())
}

/// A pass follows, which takes the rows of any earlier try off the disks. The last erasure gets this
/// slot, which tells when that has happened.
pub fn finish(tx: &mut Transaction, count: u64) -> Result<(), Error> {
    if count > 0 {
        let queue = Queue::load(tx)?;
        let begun = queue.begun + count;
        let newest = reach(tx, queue.begun..begun)?.max(queue.newest);
        save(&Erasure { slot: tx.slot().0, ..load(tx, begun - 1)? }, tx);
        Queue { begun, newest, deleted: begun, done: begun, ..queue }.save(tx);
    }
    Ok(())
}

/// The last revision from which any of them has taken a change. Their revisions ascend.
fn reach(tx: &Transaction, numbers: Range<u64>) -> Result<i64, Error> {
    let mut newest = 0;
    for number in numbers.rev() {
        let erasure = load(tx, number)?;
        if erasure.revision <= newest.max(1) {
            break;
        }
        newest = erasure.newest.max(newest);
    }
    Ok(newest)
}
