//! Lists a source's keys without making it count them over and over.
//!
//! For each page, etcd and blindlog 0.1.0 visit every key up to the end of the range, to give its
//! `count`. Pages with no end would thus take quadratic time. So each range ends where the keys stop
//! sharing the prefix that those of the last page shared, and is widened once that runs out.

use bytes::Bytes;
use etcd_proto::RangeRequest;

use crate::rows::read_ahead;
use crate::source::{ZERO, is_too_large, range};
use crate::{KeyValue, Rows, Source};

const PAGE_KEYS: i64 = 8192;
const READ_AHEAD_BYTES: usize = 4 << 20;

/// The next range to ask for.
struct Cursor {
    /// All keys up to this one have been listed, and it may be one that `from` lies far beyond.
    last: Bytes,
    from: Bytes,
    /// The range ends after the keys that begin with so many bytes of `last`.
    shared: usize,
    /// By how many bytes to widen it next.
    widening: usize,
}

impl Source {
    /// The records from the key `from` on, in order and without their values.
    pub fn keys(&self, from: Bytes, revision: i64) -> Rows {
        let source = self.clone();
        let pages = async_stream::try_stream! {
            let (mut next, mut limit) = (Some(Cursor::at(from)), PAGE_KEYS);
            while let Some(cursor) = &next {
                let all = range(cursor.from.clone(), cursor.end().unwrap_or(ZERO), revision);
                let page = source.range(RangeRequest { limit, keys_only: true, ..all }).await;
                if limit > 1 && page.as_ref().is_err_and(is_too_large) {
                    limit /= 2;
                    continue;
                }
                let page = page?;
                next = cursor.after(&page.kvs, page.more);
                if !page.kvs.is_empty() {
                    yield page.kvs;
                }
            }
        };
        read_ahead(Box::pin(pages), READ_AHEAD_BYTES)
    }
}

impl Cursor {
    fn at(from: Bytes) -> Self {
        Self { last: from.clone(), from, shared: 0, widening: 1 }
    }

    fn end(&self) -> Option<Bytes> {
        let raised = self.last[..self.shared].iter().rposition(|&byte| byte < u8::MAX)?;
        Some([&self.last[..raised], &[self.last[raised] + 1]].concat().into())
    }

    fn after(&self, page: &[KeyValue], has_more: bool) -> Option<Self> {
        if let Some((first, last)) = page.first().zip(page.last()).filter(|_| has_more) {
            let shared = first.key.iter().zip(&last.key).take_while(|(a, b)| a == b).count();
            return Some(Self { shared, ..Self::at(successor(&last.key)) });
        }
        let from = self.end()?;
        let shared = from.len().saturating_sub(self.widening);
        let widening = if page.is_empty() { 2 * self.widening } else { 1 };
        Some(Self { last: self.last.clone(), from, shared, widening })
    }
}

/// The least key after `key`.
pub(crate) fn successor(key: &[u8]) -> Bytes {
    [key, &[0]].concat().into()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::prelude::*;

    use super::*;

    /// Returns how many keys the source had to count.
    fn list(keys: BTreeSet<Bytes>, limit: usize) -> usize {
        let all =
            Vec::from_iter(keys.into_iter().map(|key| KeyValue { key, ..Default::default() }));
        let (mut next, mut listed, mut counted) = (Some(Cursor::at(ZERO)), Vec::new(), 0);
        while let Some(cursor) = next {
            let place = |key: Bytes| all.partition_point(|it| it.key < key);
            let range = &all[place(cursor.from.clone())..cursor.end().map_or(all.len(), place)];
            let page = &range[..range.len().min(limit)];
            listed.extend_from_slice(page);
            counted += range.len();
            next = cursor.after(page, range.len() > limit);
        }
        assert!(listed == all);
        counted
    }

    #[test]
    fn every_key_is_listed_once() {
        for seed in 0..300 {
            let rng = &mut StdRng::seed_from_u64(seed);
            let mut key = || {
                let length = rng.random_range(1..7);
                Bytes::from_iter((0..length).map(|_| *[0, 1, 254, 255].choose(rng).unwrap()))
            };
            list((0..seed).map(|_| key()).collect(), 1 + seed as usize % 9);
        }
    }

    /// With no end to the ranges, each key would be counted 1,000 times.
    #[test]
    fn the_source_counts_each_key_a_few_dozen_times() {
        let numbered = (0..200_000).map(|n| format!("patient/{n}/notes").into());
        let random =
            (0..200_000u32).map(|n| format!("{:08x}", n.wrapping_mul(2_654_435_761)).into());
        for keys in [numbered.collect(), random.collect()] {
            let times = list(keys, 100) / 200_000;
            assert!(times < 50, "{times} times");
        }
    }
}
