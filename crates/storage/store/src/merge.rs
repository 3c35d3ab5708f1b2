//! Reads several sorted layers as one, in which a newer layer hides what older ones say of a key.

use bytes::Bytes;

use crate::row::Short;
use crate::{Result, Row, Scan};

/// A key and its row, or None where the layer records that the row was deleted.
pub type Change = (Short, Option<Row>);

/// Changes in the order of their keys, each key at most once.
pub type Layer<'a> = Box<dyn Iterator<Item = Result<Change>> + 'a>;

/// The first key, and the key at which to stop if there is one.
pub type KeyRange<'a> = (&'a [u8], Option<&'a [u8]>);

/// `layers` come newest first.
pub(crate) fn merge(layers: Vec<Layer<'_>>) -> impl Iterator<Item = Result<Change>> {
    Merge { cursors: layers.into_iter().map(|rest| Cursor { next: None, rest }).collect() }
}

/// The rows of `layers` that are not deleted.
pub(crate) fn merge_rows(layers: Vec<Layer<'_>>) -> Scan<'_> {
    let row = |(key, row): Change| row.map(|row| (Bytes::copy_from_slice(&key), row));
    Box::new(merge(layers).filter_map(move |change| change.map(row).transpose()))
}

/// A layer leaves when it runs out. There are about ten, too few for a heap to pay.
struct Merge<'a> {
    cursors: Vec<Cursor<'a>>,
}

struct Cursor<'a> {
    next: Option<Change>,
    rest: Layer<'a>,
}

impl Merge<'_> {
    fn next_change(&mut self) -> Result<Option<Change>> {
        for cursor in self.cursors.iter_mut().filter(|cursor| cursor.next.is_none()) {
            cursor.next = cursor.rest.next().transpose()?;
        }
        self.cursors.retain(|cursor| cursor.next.is_some());
        // Of equal keys `min_by` picks the first, which is the newest.
        let least = self.cursors.iter_mut().min_by(|a, b| a.key().cmp(&b.key()));
        let Some(change) = least.and_then(|cursor| cursor.next.take()) else { return Ok(None) };
        for cursor in &mut self.cursors {
            cursor.next.take_if(|hidden| hidden.0 == change.0);
        }
        Ok(Some(change))
    }
}

impl Cursor<'_> {
    fn key(&self) -> Option<&Short> {
        self.next.as_ref().map(|(key, _)| key)
    }
}

impl Iterator for Merge<'_> {
    type Item = Result<Change>;

    fn next(&mut self) -> Option<Self::Item> {
        // Without the layer that failed, the others would show rows that it hides.
        self.next_change().inspect_err(|_| self.cursors.clear()).transpose()
    }
}
