//! Reads records: etcd's Range, with its filters, orders and limit, within a [`Budget`].
//!
//! Records are chosen by their heads, and only the values that are returned come from the disk.

use bytes::Bytes;
use etcd_proto::range_request::{SortOrder, SortTarget};
use etcd_proto::{DeleteRangeResponse, KeyValue, RangeRequest, RangeResponse};
use store::View;

use crate::choice::{Choice, limit, needs_values};
use crate::response::{self, KVS, PREV_KVS, header, key_value, record_bytes};
use crate::rows::{Counters, Latest, Record};
use crate::{Failure, Rejection};

/// Each takes some 300 bytes while its value is read.
const RECORDS_READ_AT_ONCE: usize = 64 << 10;

/// What one request may still spend.
#[derive(Clone, Copy, Debug)]
pub struct Budget {
    /// All its work, as a [`store::Meter`] counts it, is at most that of visiting so many keys.
    pub keys: usize,
    pub response_bytes: usize,
}

/// One request's access to the records. Its view charges for the work.
pub struct Reading<'a, V> {
    pub view: &'a V,
    pub counters: Counters,
    pub budget: &'a mut Budget,
}

impl Budget {
    pub(crate) fn respond(&mut self, bytes: usize) -> Result<(), Rejection> {
        let left = self.response_bytes.checked_sub(bytes);
        self.response_bytes = left.ok_or(Rejection::ResponseTooLarge)?;
        Ok(())
    }
}

impl<V: View> Reading<'_, V> {
    /// Returns an encoded [`RangeResponse`].
    pub fn range(&mut self, request: &RangeRequest) -> Result<Bytes, Failure> {
        let revision = if request.revision > 0 { request.revision } else { self.counters.revision };
        self.check_revision(revision)?;
        let limit = limit(request);
        let is_in_order =
            request.sort_target() == SortTarget::Key && request.sort_order() != SortOrder::Descend;
        let considered_max = match request.sort_order() {
            _ if request.count_only => 0,
            _ if is_in_order => limit,
            // Given a target but no order, etcd sorts only the first keys. So do we.
            SortOrder::None if !is_filtered(request) => limit.saturating_add(1),
            _ => usize::MAX,
        };
        let mut choice = Choice::new(request, is_in_order, self.budget.response_bytes);
        let (mut count, mut admitted) = (0, 0);
        for found in Latest::scan(self.view, &request.key, &request.range_end) {
            let (key, latest) = found?;
            let Some(record) = latest.record_at(self.view, revision)? else { continue };
            count += 1;
            if passes_filters(&record, request) {
                admitted += 1;
                if admitted <= considered_max {
                    let value =
                        needs_values(request).then(|| record.value(self.view)).transpose()?;
                    choice.add(&key, record, &value.unwrap_or_default())?;
                }
            }
        }
        let (bytes, chosen) = choice.finish()?;
        self.budget.respond(bytes)?;
        let before = RangeResponse { header: header(self.counters.revision), ..Default::default() };
        let mut encoded = response::open(&before, bytes);
        if request.keys_only || needs_values(request) {
            for (key, record, value) in chosen {
                let value = if request.keys_only { Bytes::new() } else { value };
                response::append(&mut encoded, KVS, &key_value(key, &record, value));
            }
        } else {
            self.append_whole(&mut encoded, KVS, chosen.map(|(key, record, _)| (key, record)))?;
        }
        Ok(response::close_range(encoded, !request.count_only && admitted > limit, count))
    }

    pub fn check_revision(&self, revision: i64) -> Result<(), Rejection> {
        if revision > self.counters.revision {
            Err(Rejection::FutureRevision)
        } else if revision < self.counters.compacted {
            Err(Rejection::Compacted)
        } else {
            Ok(())
        }
    }

    /// Reads a whole record for the response.
    pub fn fetch(&mut self, key: Bytes, record: &Record) -> Result<KeyValue, Failure> {
        self.budget.respond(record_bytes(&key, record, true))?;
        Ok(key_value(key, record, record.value(self.view)?))
    }

    /// Encodes `response` with these records as its `prev_kvs`.
    pub fn with_previous(
        &mut self,
        response: &DeleteRangeResponse,
        found: impl Iterator<Item = (Bytes, Record)> + Clone,
    ) -> Result<Bytes, Failure> {
        let bytes = found.clone().map(|(key, record)| record_bytes(&key, &record, true)).sum();
        self.budget.respond(bytes)?;
        let mut encoded = response::open(response, bytes);
        self.append_whole(&mut encoded, PREV_KVS, found)?;
        Ok(encoded.into())
    }

    fn append_whole(
        &self,
        encoded: &mut Vec<u8>,
        field: u8,
        mut found: impl Iterator<Item = (Bytes, Record)>,
    ) -> Result<(), Failure> {
        loop {
            let (keys, records): (Vec<_>, Vec<_>) =
                found.by_ref().take(RECORDS_READ_AT_ONCE).unzip();
            let values = Record::values(self.view, &records)?;
            for ((key, record), value) in keys.into_iter().zip(&records).zip(values) {
                response::append(encoded, field, &key_value(key, record, value));
            }
            if records.len() < RECORDS_READ_AT_ONCE {
                return Ok(());
            }
        }
    }
}

/// Whether it asks for a past revision, or filters by revisions.
pub fn names_a_revision(request: &RangeRequest) -> bool {
    request.revision > 0 || is_filtered(request)
}

fn passes_filters(record: &Record, request: &RangeRequest) -> bool {
    let revisions = [record.stamp.revision, record.facts.create_revision];
    let mut bounds = filters(request).into_iter().zip(revisions);
    bounds.all(|((min, max), revision)| min <= revision && (max == 0 || revision <= max))
}

fn is_filtered(request: &RangeRequest) -> bool {
    filters(request) != [(0, 0); 2]
}

/// Bounds on the revisions of the last change and of the creation. Zero is no bound.
fn filters(request: &RangeRequest) -> [(i64, i64); 2] {
    [
        (request.min_mod_revision, request.max_mod_revision),
        (request.min_create_revision, request.max_create_revision),
    ]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_filter_by_revision_names_one() {
        let plain = RangeRequest { revision: -1, limit: 5, ..RangeRequest::default() };
        assert!(!names_a_revision(&plain));
        assert!(names_a_revision(&RangeRequest { min_mod_revision: 7, ..plain.clone() }));
        assert!(names_a_revision(&RangeRequest { max_create_revision: 7, ..plain }));
    }
}
