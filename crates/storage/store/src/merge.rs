//! Reads several sorted layers as one, in which a newer layer hides what older ones say of a key.

use std::cmp::Ordering;

use bytes::Bytes;

use crate::row::Short;
use crate::{Row, Scan};

/// A key and its row, or None where the layer records that the row was deleted.
pub type Change = (Short, Option<Row>);

/// Changes in the order of their keys, each key at most once.
pub type Layer<'a> = Box<dyn Iterator<Item = crate::Result<Change>> + 'a>;

/// The first key, and the key at which to stop if there is one.
pub type KeyRange<'a> = (&'a [u8], Option<&'a [u8]>);

pub(crate) trait Keyed {
    fn key(&self) -> &[u8];
}

impl Keyed for Change {
    fn key(&self) -> &[u8] {
        &self.0
    }
}

/// `layers` come newest first. Each is read on only when the next item is asked for.
pub(crate) fn merge<T, E, L>(layers: impl IntoIterator<Item = L>) -> Merge<T, L>
where
    L: Iterator<Item = Result<T, E>>,
{
    let cursor = |(at, rest): (usize, _)| Cursor { next: None, rest, hides: at.checked_sub(1) };
    let cursors = Vec::from_iter(layers.into_iter().enumerate().map(cursor));
    let (queue, spent) = (Vec::with_capacity(cursors.len()), cursors.len().checked_sub(1));
    Merge { cursors, queue, spent }
}

/// The rows of `layers` that are not deleted.
pub(crate) fn merge_rows(layers: Vec<Layer<'_>>) -> Scan<'_> {
    let row = |(key, row): Change| row.map(|row| (Bytes::copy_from_slice(&key), row));
    Box::new(merge(layers).filter_map(move |change| change.map(row).transpose()))
}

/// Keys often come in runs from one layer: versions, for example, ascend with time. Each key of a run
/// costs one comparison, where a heap takes three or more.
pub(crate) struct Merge<T, L> {
    cursors: Vec<Cursor<T, L>>,
    /// For each key that comes next in some layer, the newest such cursor. The least key is last.
    queue: Vec<usize>,
    /// The first in the chain of those whose key has been passed.
    spent: Option<usize>,
}

struct Cursor<T, L> {
    next: Option<T>,
    rest: L,
    /// The next in the chain of those that stand at one key.
    hides: Option<usize>,
}

impl<T: Keyed, L> Merge<T, L> {
    #[inline]
    fn enqueue(&mut self, new: usize) {
        let key_of = |at: usize| self.cursors[at].next.as_ref().expect("it has an item").key();
        let Some((&least, others)) = self.queue.split_last() else { return self.queue.push(new) };
        let key = key_of(new);
        let place = match key.cmp(key_of(least)) {
            Ordering::Less => return self.queue.push(new),
            Ordering::Equal => Ok(others.len()),
            Ordering::Greater => others.binary_search_by(|&it| key.cmp(key_of(it))),
        };
        match place {
            Err(place) => self.queue.insert(place, new),
            Ok(place) if new < self.queue[place] => {
                self.cursors[new].hides = Some(std::mem::replace(&mut self.queue[place], new));
            }
            Ok(place) => {
                self.cursors[new].hides = self.cursors[self.queue[place]].hides.replace(new)
            }
        }
    }
}

impl<T: Keyed, E, L: Iterator<Item = Result<T, E>>> Iterator for Merge<T, L> {
    type Item = Result<T, E>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        while let Some(at) = self.spent {
            let cursor = &mut self.cursors[at];
            self.spent = cursor.hides.take();
            match cursor.rest.next() {
                Some(Ok(item)) => {
                    cursor.next = Some(item);
                    self.enqueue(at);
                }
                // Without the layer that failed, the others would show rows that it hides.
                Some(Err(error)) => {
                    (self.queue, self.spent) = (Vec::new(), None);
                    return Some(Err(error));
                }
                None => {}
            }
        }
        self.spent = self.queue.pop();
        self.cursors[self.spent?].next.take().map(Ok)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    impl Keyed for ([u8; 1], usize) {
        fn key(&self) -> &[u8] {
            &self.0
        }
    }

    #[test]
    fn each_key_comes_once_from_its_newest_layer() {
        let mut rng = StdRng::seed_from_u64(0);
        for count in (0..12).cycle().take(600) {
            let mut layer = |age| {
                let density = rng.random();
                Vec::from_iter((0..40).filter(|_| rng.random_bool(density)).map(|it| ([it], age)))
            };
            let layers = Vec::from_iter((0..count).map(&mut layer));
            let expected = BTreeMap::from_iter(layers.iter().rev().flatten().copied());
            let merged = merge(layers.into_iter().map(|it| it.into_iter().map(Ok::<_, ()>)));
            assert!(merged.map(Result::unwrap).eq(expected));
        }
    }

    #[test]
    fn nothing_follows_an_error() {
        let layers = [vec![Ok(([1], 0)), Err(())], vec![Ok(([1], 1)), Ok(([2], 1))]];
        assert_eq!(Vec::from_iter(merge(layers.map(Vec::into_iter))), [Ok(([1], 0)), Err(())]);
    }
}
