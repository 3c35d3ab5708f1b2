//! Turns the salvaged store of a lost cluster into that of a new one.

use bytes::Bytes;
use store::Transaction;

use crate::backup_note::BACKUP;
use crate::load::REVISION_MAX;
use crate::rows::Counters;
use crate::{Failure, Rejection, rejection};

/// Opens the command. Only `recover` executes it, and no keeper sends it.
pub(crate) const GO_ON: u8 = b'J';

/// The store goes on from `revision`, and all before that is compacted, so no client can take a
/// revision of the lost cluster for one of the new. It also forgets the lost cluster's backup.
pub fn go_on_from(revision: i64) -> Bytes {
    [&[GO_ON][..], &revision.to_be_bytes()].concat().into()
}

pub(crate) fn execute(command: &[u8], tx: &mut Transaction) -> Result<Bytes, Failure> {
    let revision = i64::from_be_bytes(command[1..].try_into().or(Err(Rejection::Malformed))?);
    let counters = Counters::load(tx)?;
    // No client has seen an unfinished load, and it must go on with its origin's revisions.
    if !counters.is_loading {
        if !(counters.revision + 1..=REVISION_MAX).contains(&revision) {
            return Err(Rejection::Malformed.into());
        }
        Counters { revision, compacted: revision, ..counters }.save(tx);
    }
    tx.delete(&[BACKUP]);
    Ok(rejection::accept(&()))
}
