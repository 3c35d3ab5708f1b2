//! Reads wait for a [large delete](crate::deletion) only while it gets on. On full disks it cannot, so
//! they are then answered as if it had ended: nothing can stop it, or write into its range before that.

use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use store::{Derived, Error, Row, Scan, View, Visit};

use crate::counts::Counts;
use crate::deletion::Deletion;
use crate::rows::{Buffer, Counters, latest_range, open_end};
use crate::{Failure, Rejection, Request};

const PATIENCE: Duration = Duration::from_secs(5);

/// The deletion and the piece that a read last had to wait for, and when one first did.
#[derive(Default)]
pub struct Stall(Mutex<Option<(i64, Bytes, Instant)>>);

/// A view without the keys that a stalled deletion is to take.
pub struct Readable<'a, V> {
    view: &'a V,
    hidden_rows: Option<(Buffer, Buffer)>,
}

impl Stall {
    fn has_lasted(&self, deletion: &Deletion) -> bool {
        let mut seen = self.0.lock();
        seen.take_if(|it| (it.0, &it.1) != (deletion.revision, &deletion.next));
        let now = || (deletion.revision, deletion.next.clone(), Instant::now());
        seen.get_or_insert_with(now).2.elapsed() >= PATIENCE
    }
}

impl<'a, V: View> Readable<'a, V> {
    /// Fails if `request` is to wait.
    pub fn by(request: &Request, view: &'a V, counters: &Counters) -> Result<Self, Failure> {
        let checked = request.check_deletion(view, counters);
        if let Err(Failure::Rejected(Rejection::Deleting)) = checked {
            let deletion = Deletion::under_way(view)?;
            if Counts::of(view).is_some_and(|it| it.stall.has_lasted(&deletion))
                && !matches!(request, Request::Txn(txn) if reads_up_to(txn, deletion.revision))
            {
                let rows = latest_range(&deletion.start, open_end(&deletion.end));
                return Ok(Self { view, hidden_rows: Some(rows) });
            }
        }
        checked.map(|()| Self { view, hidden_rows: None })
    }
}

/// Whether it names `revision` or an earlier one, at which the keys must still show.
fn reads_up_to(txn: &etcd_proto::TxnRequest, revision: i64) -> bool {
    use etcd_proto::request_op::Request::{RequestRange, RequestTxn};
    txn.success.iter().chain(&txn.failure).any(|operation| match &operation.request {
        Some(RequestRange(range)) => (1..=revision).contains(&range.revision),
        Some(RequestTxn(inner)) => reads_up_to(inner, revision),
        _ => false,
    })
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
