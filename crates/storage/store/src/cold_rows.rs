//! [`ColdRows`] bring the values of a redeal out of the bucket, for which the executor must not wait.

use crate::reader::Shared;
use crate::{Result, Row, Wanted};

/// A chunk of 4096 records of 8 KiB.
const AHEAD_BYTES: u64 = 32 << 20;

#[derive(Default)]
pub(crate) struct ColdRows(Wanted);

impl ColdRows {
    /// Whether the value of `row` lies in the bucket, and has yet to come. It is then being fetched,
    /// with those of the `next` rows. One that dies meanwhile is no longer awaited.
    pub fn awaits<'a>(
        &mut self,
        row: &'a Row,
        next: impl Iterator<Item = &'a Row>,
        store: &Shared,
    ) -> Result<bool> {
        let (files, demand) = (&store.entries.values.files, &store.demand);
        let Some(address) = row.address().filter(|_| files.cold_bytes() > 0) else {
            return Ok(false);
        };
        if demand.get(address).is_some() || !files.is_cold(address)? {
            return Ok(false);
        }
        if !self.0.contains(address) {
            let (mut values, mut bytes) = (Vec::new(), 0);
            let places = std::iter::once(row).chain(next).filter_map(|it| it.body_or_place().err());
            for value in places.filter_map(|it| it.value_ref()) {
                if bytes >= AHEAD_BYTES {
                    break;
                }
                bytes += u64::from(value.len);
                values.extend(files.is_cold(value.address)?.then_some(value));
            }
            self.0 = demand.want_cold(values);
        }
        Ok(true)
    }
}
