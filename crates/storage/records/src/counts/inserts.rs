//! [`InsertRuns`] are the long runs of versions that only create keys. The sweep jumps over them.

use std::collections::BTreeMap;

use crate::rows::Stamp;

pub struct InsertRuns {
    /// The first version of each run, by its last.
    closed: BTreeMap<Stamp, Stamp>,
    /// The first and the last of the inserts since any other version.
    open: Option<(Stamp, Stamp)>,
    open_len: usize,
    len_min: usize,
}

impl InsertRuns {
    pub fn new(len_min: usize, saved: Vec<(Stamp, Stamp)>) -> Self {
        let closed = saved.into_iter().map(|(first, last)| (last, first)).collect();
        Self { closed, open: None, open_len: 0, len_min }
    }

    /// Must be given every new version, in order.
    pub fn note(&mut self, stamp: Stamp, is_insert: bool) {
        if is_insert {
            self.open.get_or_insert((stamp, stamp)).1 = stamp;
            self.open_len += 1;
        } else {
            self.closed.extend(self.long_open().map(|(first, last)| (last, first)));
            (self.open, self.open_len) = (None, 0);
        }
    }

    /// The first and the last version of each run that ends at `from` or later, in order.
    pub fn from(&self, from: Stamp) -> impl Iterator<Item = (Stamp, Stamp)> {
        let closed = self.closed.range(from..).map(|(&last, &first)| (first, last));
        closed.chain(self.long_open().filter(|&(_, last)| last >= from))
    }

    /// Cut off at `revision`.
    pub fn up_to(&self, revision: i64) -> Vec<(Stamp, Stamp)> {
        let end = Stamp { revision, change: 0 };
        let runs = self.from(Stamp::default()).take_while(|&(first, _)| first < end);
        runs.map(|(first, last)| (first, last.min(end))).collect()
    }

    pub fn forget_before(&mut self, stamp: Stamp) {
        self.closed = self.closed.split_off(&stamp);
    }

    fn long_open(&self) -> Option<(Stamp, Stamp)> {
        self.open.filter(|_| self.open_len >= self.len_min)
    }
}
