//! A [`Record`] is an entry as it lies in the segments, without its values.
//!
//! ```text
//! tag | seed | zeros | lag | batch
//! 0                  86    90
//! ```
//!
//! The lag says how many entries, up to and including this one, were not known to be committed
//! when it was written. So a busy log records its commit point at no cost.

use bytes::Bytes;
use dealing::{Entry, Plaintext};
use paxos::{Slot, Tag};

use crate::{Error, Result};

pub(crate) const PREFIX_BYTES: usize = 90;

/// A tag and a seed take at most 86 bytes.
const LAG_OFFSET: usize = PREFIX_BYTES - size_of::<u32>();

pub(crate) struct Record {
    pub entry: Entry,
    /// A commit point, at most just past the entry.
    pub committed: Slot,
}

pub(crate) fn prefix(entry: &Entry, committed: Slot) -> [u8; PREFIX_BYTES] {
    let lag = (entry.tag.slot.0 + 1).saturating_sub(committed.0);
    let lag = u32::try_from(lag).expect("the uncommitted entries are all in memory");
    let mut prefix = [0; PREFIX_BYTES];
    postcard::to_slice(&(entry.tag, &entry.seed), &mut prefix[..LAG_OFFSET])
        .expect("a tag and a seed fit");
    prefix[LAG_OFFSET..].copy_from_slice(&lag.to_le_bytes());
    prefix
}

/// A prefix of the records from `first` up to `end`, of about `bytes_max`.
pub(crate) fn read(
    log: &segments::Reader,
    first: Slot,
    end: Slot,
    bytes_max: usize,
) -> Result<impl Iterator<Item = Result<Record>>> {
    let run = log.read_run(first.0..end.0, bytes_max)?;
    Ok((first.0..).map(Slot).zip(run).map(|(slot, bytes)| decode(slot, bytes)))
}

pub(crate) fn decode(slot: Slot, bytes: Bytes) -> Result<Record> {
    parse(slot, bytes).ok_or_else(|| Error::damaged(format!("slot {slot} holds something else")))
}

fn parse(slot: Slot, bytes: Bytes) -> Option<Record> {
    let (head, lag) = bytes.get(..PREFIX_BYTES)?.split_last_chunk()?;
    let (tag, seed) =
        postcard::from_bytes(head).ok().filter(|(tag, _): &(Tag, _)| tag.slot == slot)?;
    let committed = Slot((slot.0 + 1).checked_sub(u32::from_le_bytes(*lag).into())?);
    let batch = Plaintext::new(bytes.slice(PREFIX_BYTES..));
    Some(Record { entry: Entry { tag, seed, batch, values: Default::default() }, committed })
}
