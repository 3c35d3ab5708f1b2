//! Turns the salvaged store of a lost cluster into that of a new one.
//!
//! The lost cluster may have used revisions after the last that was salvaged, so the store leaps over
//! them. A read within a leap is answered as compacted, and so is a watch that starts before its end.

use std::ops::Range;

use bytes::Bytes;
use store::{Error, Transaction, View};

use crate::backup_note::BACKUP;
use crate::load::REVISION_MAX;
use crate::rows::{Counters, decode, encode};
use crate::{Failure, Rejection, rejection};

/// The key of the row that lists the leaps. It also opens the command, which only `recover` executes.
pub(crate) const GO_ON: u8 = b'J';

/// No leap ends lower, so a store below this need not look for one. It is ten months at 40,000
/// writes a second.
pub const LEAP_END_MIN: i64 = 1 << 40;

/// The store goes on from the end of `leap`, and forgets the lost cluster's backup.
pub fn leap_over(leap: Range<i64>) -> Bytes {
    [&[GO_ON][..], &encode(&leap)].concat().into()
}

pub(crate) fn execute(command: &[u8], tx: &mut Transaction) -> Result<Bytes, Failure> {
    let leap: Range<i64> = postcard::from_bytes(&command[1..]).or(Err(Rejection::Malformed))?;
    let counters = Counters::load(tx)?;
    if !(LEAP_END_MIN.max(counters.revision + 1)..=REVISION_MAX).contains(&leap.end) {
        return Err(Rejection::Malformed.into());
    }
    // No client has seen an unfinished load, and it must go on with its origin's revisions.
    if !counters.is_loading {
        let mut all = leaps(tx, &counters)?;
        Counters { revision: leap.end, ..counters }.save(tx);
        all.push(leap);
        tx.put(&[GO_ON], &encode(&all), Bytes::new());
    }
    tx.delete(&[BACKUP]);
    Ok(rejection::accept(&()))
}

/// In order.
pub(crate) fn leaps(view: &impl View, counters: &Counters) -> Result<Vec<Range<i64>>, Error> {
    let row = if counters.revision < LEAP_END_MIN { None } else { view.get(&[GO_ON])? };
    row.map_or(Ok(Vec::new()), |row| decode(&row))
}
