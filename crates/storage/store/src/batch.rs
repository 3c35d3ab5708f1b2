//! The format of a batch, which is a slot's header: the rows that it writes, less their values.
//!
//! ```text
//! preamble receipts | lengths key head body checksum | lengths address key head value's key | lengths key
//!                     a put                            a put with a value                     a delete
//! ```
//!
//! Keys are in order and appear at most once, so a key and a slot name one write. The leader sums
//! each body that is not empty while copying it, so appliers need not read bodies at all.
//! No bytes at all are a valid batch too, which changes nothing.

use std::sync::Arc;

use bytes::Bytes;
use dealing::{Entry, Plaintext, Rekeying, Sealer, Value, ValueKey, ValueRef};
use paxos::{Address, Addresses, Slot};
use serde::{Deserialize, Serialize};

use crate::entries::ENTRY_OVERHEAD_BYTES;
use crate::receipts::{self, Receipt};
use crate::row::{Body, Place};
use crate::totals::Totals;
use crate::{COMMAND_BYTES_MAX, Error, Payload, Result, Row, View};

/// Also raised when the state machine spells its rows in a new way. Batches outlive the folder of
/// any one keeper, and a row that is misread would pass for damage, or for a record.
const FORMAT: u8 = 5;
/// The same, without [`receipts`]. It is still read.
const FORMAT_WITHOUT_RECEIPTS: u8 = 4;

/// The index takes keys of up to 64 KiB, less its own prefix.
pub const KEY_BYTES_MAX: usize = 60 << 10;

/// The row that holds the cluster's configuration. Keys that begin with 0xff are not for state machines.
pub(crate) const CONFIGURATION_KEY: &[u8] = b"\xffconfiguration";

/// What comes before the rows, after the format's number.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Preamble {
    pub totals: Totals,
    /// What disks may waste after the entry. It is counted, not written.
    pub padding: u32,
    /// How many values the batch creates.
    pub created: usize,
    /// The values that no row refers to from now on.
    pub died: Addresses,
}

pub(crate) struct Batch<'a> {
    /// None in the empty batch.
    pub totals: Option<Totals>,
    /// What its entry adds to the log's bytes.
    pub log_bytes: u64,
    pub died: Addresses,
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

/// Of the key, and of the head and the body if there are any. A value's address follows them.
type Lengths = (usize, Option<(usize, usize, Option<Address>)>);

impl Batch<'_> {
    /// The values that it creates as the header of `slot`, ascending, each with its key's fingerprint.
    pub fn created(&self, slot: Slot) -> Vec<(Address, u32)> {
        let places = self.writes.iter().filter_map(|write| Some(write.put.as_ref()?.place));
        let values = places.filter_map(|place| Some((place.value?, place.check)));
        let mut created = Vec::from_iter(values.filter(|(address, _)| address.slot == slot));
        created.sort_unstable();
        created
    }

    /// The first of `values` that it does not create as the header of `slot`.
    pub fn stranger_among(&self, slot: Slot, values: &[Value]) -> Option<Address> {
        let created = if values.is_empty() { Vec::new() } else { self.created(slot) };
        let is_created = |value: &Value| {
            value
                .body
                .fingerprint()
                .is_some_and(|it| created.binary_search(&(value.address, it)).is_ok())
        };
        values.iter().find(|value| !is_created(value)).map(|value| value.address)
    }
}

/// The trim point in force after `entry`, if it says.
pub fn trim_point(entry: &Entry) -> Option<Slot> {
    Some(parse_preamble(entry.tag.slot, entry.batch.expose())?.0.totals.trim)
}

/// Whether `entry` comes with every value that it creates.
pub fn has_all_values(entry: &Entry) -> bool {
    let preamble = parse_preamble(entry.tag.slot, entry.batch.expose());
    preamble.is_none_or(|(preamble, ..)| preamble.created == entry.values.len())
}

/// The commands of `origin` that `entry` executed. None if it cannot be read.
pub fn receipts(entry: &Entry, origin: u64) -> Option<Vec<Receipt<'_>>> {
    match &entry.batch.expose()[..] {
        [] => Some(Vec::new()),
        batch => receipts::decode(parse_preamble(entry.tag.slot, batch)?.1, origin),
    }
}

/// The values that `entry` creates, ascending.
pub fn created_values(entry: &Entry) -> Result<Vec<ValueRef>> {
    let mut values = referred_values(entry)?;
    values.retain(|value| value.address.slot == entry.tag.slot);
    values.sort_unstable_by_key(|value| value.address);
    Ok(values)
}

/// Each key that `entry` writes, and the value that its row then refers to, new or old.
pub fn references(entry: &Entry) -> Result<impl Iterator<Item = (&[u8], Option<ValueRef>)>> {
    let writes = decode(entry.tag.slot, entry.batch.expose())?.writes.into_iter();
    Ok(writes.map(|write| (write.key, write.put.and_then(|put| put.place.value_ref()))))
}

pub(crate) fn referred_values(entry: &Entry) -> Result<Vec<ValueRef>> {
    Ok(references(entry)?.filter_map(|(_, value)| value).collect())
}

/// Switches the key of every value that `entry` refers to, and has `sealer` seal those that it comes
/// with under their new keys.
pub fn rekey_values(entry: &mut Entry, rekeying: &Rekeying, sealer: Sealer) -> Result<()> {
    let (old, mut new) = (entry.batch.expose(), entry.batch.expose().to_vec());
    let mut values = Vec::new();
    for put in decode(entry.tag.slot, old)?.writes.into_iter().filter_map(|write| write.put) {
        let Some(ValueRef { address, key, .. }) = put.place.value_ref() else { continue };
        let new_key = rekeying.switch(address, &key);
        new[put.place.offset as usize..][..ValueKey::BYTES].copy_from_slice(new_key.expose());
        if let Some(value) = entry.value(address) {
            let opened = Payload::Sealed(key, value.body.clone()).open()?;
            values.push(Value { address, body: sealer.seal(&new_key, &opened) });
        }
    }
    values.sort_unstable_by_key(|value| value.address);
    (entry.batch, entry.values) = (Plaintext::new(new), Arc::new(values));
    Ok(())
}

/// A key, with the head and the body of its new row unless it was deleted. A value that does not
/// come with the entry is left out.
pub type Written<'a> = (&'a [u8], Option<(&'a [u8], Option<Payload>)>);

/// What `entry` writes, in the order of the keys. That includes the old rows that cleaning moves.
pub fn writes(entry: &Entry) -> Result<impl Iterator<Item = Written<'_>>> {
    let writes = decode(entry.tag.slot, entry.batch.expose())?.writes.into_iter();
    let body = |place: Place| match place.value_ref() {
        Some(it) => {
            entry.value(it.address).map(|value| Payload::Sealed(it.key, value.body.clone()))
        }
        None => Some(entry.batch.expose().slice(place.span()).into()),
    };
    Ok(writes.map(move |Write { key, put }| (key, put.map(|put| (put.head, body(put.place))))))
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
    let body_bytes = |row: &Row| match row.address() {
        Some(_) => ValueKey::BYTES,
        None => row.body_len() + checksum_bytes(row.body_len()),
    };
    prefix.expect("lengths serialize")
        + key.len()
        + row.map_or(0, |it| it.head.len() + body_bytes(it))
}

/// What comes before the rows.
pub(crate) fn opening(preamble: &Preamble, receipts: &[u8]) -> Vec<u8> {
    postcard::to_stdvec(&(FORMAT, preamble, receipts)).expect("a Vec has room")
}

/// `writes_bytes` is the sum of [`write_bytes`], so that each body is copied only once.
pub(crate) fn encode<'a>(
    opening: Vec<u8>,
    writes: impl Iterator<Item = (&'a [u8], Option<&'a Row>)>,
    writes_bytes: usize,
) -> Vec<u8> {
    let mut batch = opening;
    batch.reserve_exact(writes_bytes);
    for (key, row) in writes {
        batch = postcard::to_extend(&lengths(key, row), batch).expect("a Vec has room");
        batch.extend_from_slice(key);
        let Some(Row { head, body }) = row else { continue };
        batch.extend_from_slice(head);
        match body {
            Body::InMemory(body) if body.is_empty() => {}
            Body::InMemory(body) => {
                batch.extend_from_slice(body);
                batch.extend_from_slice(&crc32fast::hash(body).to_le_bytes());
            }
            Body::Separate(value, _) => batch.extend_from_slice(value.key.expose()),
            Body::Logged(_) => unreachable!("a transaction holds its bodies"),
        }
    }
    batch
}

pub(crate) fn decode(slot: Slot, bytes: &[u8]) -> Result<Batch<'_>> {
    if bytes.is_empty() {
        let (died, writes) = Default::default();
        return Ok(Batch { totals: None, log_bytes: entry_bytes(0), died, writes });
    }
    parse(slot, bytes).ok_or(Error::UnknownFormat(slot))
}

/// Like [`decode`], but it leaves out the rows of a batch that creates no value.
pub(crate) fn decode_for_values(slot: Slot, bytes: &[u8]) -> Result<Batch<'_>> {
    match parse_preamble(slot, bytes) {
        Some((Preamble { totals, padding, died, created: 0 }, ..)) => {
            let log_bytes = entry_bytes(bytes.len()) + u64::from(padding);
            Ok(Batch { totals: Some(totals), log_bytes, died, writes: Vec::new() })
        }
        _ => decode(slot, bytes),
    }
}

/// Also gives the receipts, and the rows.
fn parse_preamble(slot: Slot, bytes: &[u8]) -> Option<(Preamble, &[u8], &[u8])> {
    let ((format, preamble), rest) = postcard::take_from_bytes::<(u8, Preamble)>(bytes).ok()?;
    let (receipts, rows) = match format {
        FORMAT => postcard::take_from_bytes(rest).ok()?,
        FORMAT_WITHOUT_RECEIPTS => (&[][..], rest),
        _ => return None,
    };
    (preamble.totals.are_plausible(slot) && u32::try_from(bytes.len()).is_ok())
        .then_some((preamble, receipts, rows))
}

fn parse(slot: Slot, bytes: &[u8]) -> Option<Batch<'_>> {
    let (Preamble { totals, padding, died, created }, _, mut rest) = parse_preamble(slot, bytes)?;
    // A new value's row takes more bytes than its key, and mostly comes with two others.
    let mut writes = Vec::<Write>::with_capacity(4 * created.min(rest.len() / ValueKey::BYTES));
    while !rest.is_empty() {
        let (key_len, put_lens);
        ((key_len, put_lens), rest) = postcard::take_from_bytes::<Lengths>(rest).ok()?;
        let key = rest.split_off(..key_len).filter(|key| key.len() <= KEY_BYTES_MAX)?;
        if writes.last().is_some_and(|last| last.key >= key) {
            return None;
        }
        let mut put = None;
        if let Some((head_len, body_len, value)) = put_lens {
            let head = rest.split_off(..head_len)?;
            let (offset, len) = ((bytes.len() - rest.len()) as u32, body_len.try_into().ok()?);
            let mut key = None;
            let check = match value {
                Some(address) if address.slot > slot || body_len > COMMAND_BYTES_MAX => {
                    return None;
                }
                Some(_) => {
                    key = Some(rest.split_off(..ValueKey::BYTES)?.try_into().ok()?);
                    ValueKey::from_bytes(key.as_ref()?).fingerprint()
                }
                None => {
                    rest.split_off(..body_len)?;
                    rest.split_off(..checksum_bytes(body_len))?
                        .try_into()
                        .map_or(0, u32::from_le_bytes)
                }
            };
            put = Some(Put { head, place: Place { slot, offset, len, check, value, key } });
        }
        writes.push(Write { key, put });
    }
    let log_bytes = entry_bytes(bytes.len()) + u64::from(padding);
    Some(Batch { totals: Some(totals), log_bytes, died, writes })
}

fn checksum_bytes(body_len: usize) -> usize {
    if body_len == 0 { 0 } else { size_of::<u32>() }
}

fn lengths(key: &[u8], row: Option<&Row>) -> Lengths {
    (key.len(), row.map(|row| (row.head.len(), row.body_len(), row.address())))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_from_before_receipts_is_still_read() {
        let old = (FORMAT_WITHOUT_RECEIPTS, Preamble::default(), lengths(b"k", None), b'k');
        let batch = postcard::to_stdvec(&old).unwrap();
        assert_eq!(decode(Slot(0), &batch).unwrap().writes[0].key, b"k");
    }

    #[test]
    fn a_batch_cut_inside_a_write_is_refused() {
        let (key, row) = (&b"key"[..], Row::in_memory(b"head", vec![7; 8192].into()));
        let bytes = write_bytes(key, Some(&row));
        assert_eq!(bytes, 3 + 4 + 8192 + 10, "a row costs ten bytes beyond its own");

        let batch =
            encode(opening(&Preamble::default(), b""), [(key, Some(&row))].into_iter(), bytes);
        let put = decode(Slot(0), &batch).unwrap().writes.remove(0).put.unwrap();
        assert_eq!((put.head, &batch[put.place.span()]), (&b"head"[..], &[7; 8192][..]));
        for cut in batch.len() - bytes + 1..batch.len() {
            assert!(matches!(decode(Slot(0), &batch[..cut]), Err(Error::UnknownFormat(_))));
        }
    }
}
