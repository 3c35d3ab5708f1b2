//! A [`Readable`] view leaves out the range of a [large delete](crate::deletion) that full disks stopped.

use bytes::Bytes;
use etcd_proto::RangeRequest;
use store::{Derived, Error, Row, Scan, View, Visit};

use crate::rows::{Buffer, Counters, latest_range, open_end};
use crate::{Failure, deletion};

pub struct Readable<'a, V> {
    view: &'a V,
    hidden_rows: Option<(Buffer, Buffer)>,
}

impl<'a, V: View> Readable<'a, V> {
    /// Fails if `range` is to wait, or would show a part of a deletion.
    pub fn by(range: &RangeRequest, view: &'a V, counters: &Counters) -> Result<Self, Failure> {
        let stalled = deletion::check_read(view, counters, range)?;
        Ok(Self { view, hidden_rows: stalled.map(|it| latest_range(&it.start, open_end(&it.end))) })
    }
}

impl<V: View> View for Readable<'_, V> {
    fn get(&self, key: &[u8]) -> Result<Option<Row>, Error> {
        match &self.hidden_rows {
            Some((start, end)) if (&start[..]..&end[..]).contains(&key) => Ok(None),
            _ => self.view.get(key),
        }
    }

    fn scan(&self, from: &[u8], to: Option<&[u8]>) -> Scan<'_> {
        let Some((start, end)) = &self.hidden_rows else { return self.view.scan(from, to) };
        let parts = [(from, Some(to.map_or(&start[..], |to| to.min(start)))), (from.max(end), to)];
        let scans =
            parts.map(|(from, to)| to.is_none_or(|to| from < to).then(|| self.view.scan(from, to)));
        Box::new(scans.into_iter().flatten().flatten())
    }

    fn bodies(&self, rows: &[Row]) -> Result<Vec<Bytes>, Error> {
        self.view.bodies(rows)
    }

    fn visit_payloads(&self, rows: &[Row], visit: Visit) -> Result<(), Error> {
        self.view.visit_payloads(rows, visit)
    }

    /// The counts include what is hidden.
    fn derived(&self) -> Option<&dyn Derived> {
        self.view.derived().filter(|_| self.hidden_rows.is_none())
    }

    fn charge(&self, work: u64) -> Result<(), Error> {
        self.view.charge(work)
    }
}
