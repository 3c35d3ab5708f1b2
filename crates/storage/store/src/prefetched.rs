//! [`Prefetched`] rows are answers of one snapshot that were asked for ahead of time.

use hashbrown::HashTable;

use crate::row::{Row, Short};
use crate::write_set::Hashed;

#[derive(Default)]
pub(crate) struct Prefetched(HashTable<(u64, Short, Option<Row>)>);

impl Prefetched {
    pub fn reserve(&mut self, rows: usize) {
        self.0.reserve(rows, |it| it.0);
    }

    pub fn insert(&mut self, Hashed { key, hash }: Hashed, row: Option<Row>) {
        self.0.entry(hash, |it| *it.1 == *key, |it| it.0).insert((hash, key.into(), row));
    }

    pub fn get(&self, Hashed { key, hash }: Hashed) -> Option<&Option<Row>> {
        self.0.find(hash, |it| *it.1 == *key).map(|it| &it.2)
    }
}
