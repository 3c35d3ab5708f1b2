//! The format of a batch: the rows that one slot writes.
//!
//! ```text
//! format | totals | padding | lengths key head body checksum | lengths key | ...
//!                             a put                            a delete
//! ```
//!
//! Keys are in order and appear at most once, so a key and a slot name one write. The leader sums
//! each body that is not empty while copying it, so appliers need not read bodies at all.
//! No bytes at all are a valid batch too, which changes nothing.

use bytes::Bytes;
use paxos::{ClusterId, Slot};
use serde::{Deserialize, Serialize};

use crate::entries::ENTRY_OVERHEAD_BYTES;
use crate::row::{Body, Place};
use crate::{Error, Result, Row, View};

/// Also raised when the state machine spells its rows in a new way. Batches outlive the folder of
/// any one keeper, and a row that is misread would pass for damage, or for a record.
const FORMAT: u8 = 3;

/// The index takes keys of up to 64 KiB, less its own prefix.
pub const KEY_BYTES_MAX: usize = 60 << 10;

/// The row that holds the cluster's configuration. Keys that begin with 0xff are not for state machines.
pub(crate) const CONFIGURATION_KEY: &[u8] = b"\xffconfiguration";

/// The leader's account of the log, as it stands after a batch. Stating the totals spares every
/// applier a lookup per row, and keeps them exact on one that began at the trim point.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Totals {
    pub trim: Slot,
    /// The bytes of all entries from `trim` on, not counting this batch's own.
    pub log_bytes: u64,
    /// The bytes that the rows of the map take up in their batches.
    pub live_bytes: u64,
    /// Whose configuration is in [`CONFIGURATION_KEY`], and its version. Every request asks for
    /// that, and here it costs no lookup.
    pub configuration: Option<(ClusterId, u64)>,
}

pub(crate) struct Batch<'a> {
    /// None in the empty batch.
    pub totals: Option<Totals>,
    /// What its entry adds to the log's bytes.
    pub log_bytes: u64,
    pub writes: Vec<Write<'a>>,
}

pub(crate) struct Write<'a> {
    pub key: &'a [u8],
    /// None for a delete.
    pub put: Option<Put<'a>>,
}

pub(crate) struct Put<'a> {
    pub head: &'a [u8],
    pub place: Place,
}

/// Of the key, and of the head and the body if there are any.
type Lengths = (usize, Option<(usize, usize)>);

impl Totals {
    /// None too in a log that was salvaged from another cluster, until its own is set.
    pub fn configuration_version(&self, cluster: ClusterId) -> Option<u64> {
        self.configuration.filter(|&(owner, _)| owner == cluster).map(|(_, version)| version)
    }

    /// False only for totals that were decoded from bad bytes. The trim point must not pass `slot`.
    pub fn are_plausible(&self, slot: Slot) -> bool {
        self.trim <= slot && self.log_bytes.max(self.live_bytes) < 1 << 60
    }
}

/// The trim point in force after `entry`, if it says.
pub fn trim_point(entry: &dealing::Entry) -> Option<Slot> {
    Some(decode(entry.tag.slot, entry.batch.expose()).ok()?.totals?.trim)
}

/// A key, with the head and the body of its new row unless it was deleted.
pub type Written<'a> = (&'a [u8], Option<(&'a [u8], Bytes)>);

/// What `entry` writes, in the order of the keys. That includes the old rows that cleaning moves.
pub fn writes(entry: &dealing::Entry) -> Result<impl Iterator<Item = Written<'_>>> {
    let batch = entry.batch.expose();
    let writes = decode(entry.tag.slot, batch)?.writes.into_iter();
    Ok(writes
        .map(|Write { key, put }| (key, put.map(|put| (put.head, batch.slice(put.place.span()))))))
}

/// The body of the row that the totals of `view` say exists.
pub(crate) fn configuration(view: &impl View) -> Result<Bytes> {
    let row = view.get(CONFIGURATION_KEY)?;
    view.body(&row.ok_or_else(|| Error::Damaged("the configuration's row is missing".into()))?)
}

pub(crate) fn entry_bytes(batch_bytes: usize) -> u64 {
    (ENTRY_OVERHEAD_BYTES + batch_bytes) as u64
}

/// What writing `row`, or deleting `key` if there is none, adds to a batch.
pub(crate) fn write_bytes(key: &[u8], row: Option<&Row>) -> usize {
    let prefix = postcard::experimental::serialized_size(&lengths(key, row));
    prefix.expect("lengths serialize")
        + key.len()
        + row.map_or(0, |row| row.head.len() + row.body_len() + checksum_bytes(row.body_len()))
}

/// `writes_bytes` is the sum of [`write_bytes`], so that each body is copied only once.
/// `padding` is what disks may waste after the entry. It is counted, not written.
pub(crate) fn encode<'a>(
    totals: Totals,
    padding: u32,
    writes: impl Iterator<Item = (&'a [u8], Option<&'a Row>)>,
    writes_bytes: usize,
) -> Vec<u8> {
    let mut batch = postcard::to_stdvec(&(FORMAT, totals, padding)).expect("a Vec has room");
    batch.reserve_exact(writes_bytes);
    for (key, row) in writes {
        batch = postcard::to_extend(&lengths(key, row), batch).expect("a Vec has room");
        batch.extend_from_slice(key);
        if let Some(Row { head, body }) = row {
            let Body::InMemory(body) = body else { unreachable!("a transaction holds its bodies") };
            batch.extend_from_slice(head);
            batch.extend_from_slice(body);
            if !body.is_empty() {
                batch.extend_from_slice(&crc32fast::hash(body).to_le_bytes());
            }
        }
    }
    batch
}

pub(crate) fn decode(slot: Slot, bytes: &[u8]) -> Result<Batch<'_>> {
    if bytes.is_empty() {
        return Ok(Batch { totals: None, log_bytes: entry_bytes(0), writes: Vec::new() });
    }
    parse(slot, bytes).ok_or(Error::UnknownFormat(slot))
}

fn parse(slot: Slot, bytes: &[u8]) -> Option<Batch<'_>> {
    let ((format, totals, padding), mut rest) =
        postcard::take_from_bytes::<(u8, Totals, u32)>(bytes).ok()?;
    if format != FORMAT || !totals.are_plausible(slot) || u32::try_from(bytes.len()).is_err() {
        return None;
    }
    let mut writes = Vec::<Write>::new();
    while !rest.is_empty() {
        let (key_len, put_lens);
        ((key_len, put_lens), rest) = postcard::take_from_bytes::<Lengths>(rest).ok()?;
        let key = rest.split_off(..key_len).filter(|key| key.len() <= KEY_BYTES_MAX)?;
        if writes.last().is_some_and(|last| last.key >= key) {
            return None;
        }
        let mut put = None;
        if let Some((head_len, body_len)) = put_lens {
            let head = rest.split_off(..head_len)?;
            let offset = (bytes.len() - rest.len()) as u32;
            let len = rest.split_off(..body_len)?.len() as u32;
            let checksum = rest.split_off(..checksum_bytes(body_len))?;
            let checksum = checksum.try_into().map_or(0, u32::from_le_bytes);
            put = Some(Put { head, place: Place { slot, offset, len, checksum } });
        }
        writes.push(Write { key, put });
    }
    let log_bytes = entry_bytes(bytes.len()) + u64::from(padding);
    Some(Batch { totals: Some(totals), log_bytes, writes })
}

fn checksum_bytes(body_len: usize) -> usize {
    if body_len == 0 { 0 } else { size_of::<u32>() }
}

fn lengths(key: &[u8], row: Option<&Row>) -> Lengths {
    (key.len(), row.map(|row| (row.head.len(), row.body_len())))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_cut_inside_a_write_is_refused() {
        let (key, row) = (&b"key"[..], Row::in_memory(b"head", vec![7; 8192].into()));
        let bytes = write_bytes(key, Some(&row));
        assert_eq!(bytes, 3 + 4 + 8192 + 9, "a row costs nine bytes beyond its own");

        let batch = encode(Totals::default(), 0, [(key, Some(&row))].into_iter(), bytes);
        let put = decode(Slot(0), &batch).unwrap().writes.remove(0).put.unwrap();
        assert_eq!((put.head, &batch[put.place.span()]), (&b"head"[..], &[7; 8192][..]));
        for cut in batch.len() - bytes + 1..batch.len() {
            assert!(matches!(decode(Slot(0), &batch[..cut]), Err(Error::UnknownFormat(_))));
        }
    }
}
