//! Finds the present records of a range, behind any number of deleted keys that are still in the history.

use bytes::Bytes;
use store::{Error, View};

use super::{Counter, Uncounted};
use crate::rows::{Counters, Latest, Record, open_end, successor};

/// The counts are asked for the next record only after so many deleted keys in a row, since a
/// transaction must then look through all that is not yet committed.
const DELETED_BEFORE_SKIP: usize = 512;

/// In the order of their keys. `range_end` is as in etcd.
pub fn present_records<'a>(
    view: &'a impl View,
    counters: &'a Counters,
    uncounted: &'a Uncounted,
    key: &Bytes,
    range_end: &'a [u8],
) -> impl Iterator<Item = Result<(Bytes, Latest, Record), Error>> {
    let mut rows = Latest::scan(view, key, range_end);
    let mut next = move || {
        let mut deleted = 0;
        while let Some((key, latest)) = rows.next().transpose()? {
            if let Some(record) = latest.record() {
                return Ok(Some((key, latest, record)));
            }
            deleted += 1;
            if deleted == DELETED_BEFORE_SKIP {
                let counter = Counter::new(view, counters, counters.revision).sharing(uncounted);
                let Some(from) = counter.skip_empty(successor(&key), open_end(range_end))? else {
                    break;
                };
                (rows, deleted) = (Latest::scan(view, &from, range_end), 0);
            }
        }
        Ok(None)
    };
    std::iter::from_fn(move || next().transpose()).fuse()
}
