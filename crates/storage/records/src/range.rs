//! Reads records: etcd's Range, with its filters, orders and limit, within a [`Budget`].
//!
//! Records are chosen by their heads, and only the values that are returned come from the disk.

use bytes::Bytes;
use etcd_proto::range_request::{SortOrder, SortTarget};
use etcd_proto::{DeleteRangeResponse, KeyValue, RangeRequest, RangeResponse};
use store::View;

use crate::choice::{Choice, limit, needs_values};
use crate::counts::{Counter, Uncounted};
use crate::response::{self, KVS, PREV_KVS, header, key_value, record_bytes};
use crate::rows::{Counters, Latest, Record, open_end, successor};
use crate::stalled::Readable;
use crate::{Failure, KeysByValue, Rejection};

/// Each takes some 300 bytes while its value is read.
const RECORDS_READ_AT_ONCE: usize = 64 << 10;
/// They are in memory twice until they are encoded.
const VALUE_BYTES_READ_AT_ONCE: usize = 32 << 20;
/// A request with no more room than this is tried again with more, which takes less work than passes.
const FIRST_TRY_BYTES_MAX: usize = 4 << 20;

/// A full page goes on over this many records before it has the rest counted, which takes a new scan.
const RECORDS_COUNTED_IN_PASSING: usize = 32;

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
    pub uncounted: &'a Uncounted,
    pub budget: &'a mut Budget,
    /// For the values that one range is sorted by: all that the request had for its response.
    pub sort_bytes: usize,
}

/// How many records a range has, and how many of them pass its filters, or at least more than its limit.
struct Found {
    count: i64,
    admitted: usize,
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
        if request.keys_only && needs_values(request) && self.sort_bytes > FIRST_TRY_BYTES_MAX {
            return self.keys_by_value(request);
        }
        let mut choice = Choice::new(request, is_in_order(request), self.budget.response_bytes);
        let found = self.consider(request, |key, record, value| choice.add(key, record, value))?;
        let (bytes, chosen) = choice.finish()?;
        self.budget.respond(bytes)?;
        self.encode(request, &found, bytes, chosen)
    }

    /// Like [`Self::range`], but records that do not fit are [cut off](Choice::cutting).
    pub fn part(&self, request: &RangeRequest) -> Result<Bytes, Failure> {
        let mut choice = Choice::new(request, false, self.budget.response_bytes).cutting();
        let found = self.consider(request, |key, record, value| choice.add(key, record, value))?;
        let (bytes, chosen) = choice.finish()?;
        self.encode(request, &found, bytes, chosen)
    }

    fn keys_by_value(&mut self, request: &RangeRequest) -> Result<Bytes, Failure> {
        let mut keys = KeysByValue::after(self.open(0), request, self.sort_bytes, *self.budget);
        loop {
            let found =
                self.consider(request, |key, record, value| keys.add(key, record, value))?;
            if keys.end_pass()? {
                *self.budget = keys.budget;
                let more = found.has_more(request, keys.returned);
                return Ok(keys.finish(more, found.count));
            }
        }
    }

    /// Visits the records that may be returned, in the order of their keys, with their values if
    /// those are [needed](needs_values).
    fn consider(
        &self,
        request: &RangeRequest,
        mut visit: impl FnMut(&Bytes, Record, &[u8]) -> Result<(), Rejection>,
    ) -> Result<Found, Failure> {
        let (revision, view) = self.state_for(request)?;
        let limit = limit(request);
        let considered_max = match request.sort_order() {
            _ if request.count_only => 0,
            _ if is_in_order(request) => limit,
            // Given a target but no order, etcd sorts only the first keys. So do we.
            SortOrder::None if !is_filtered(request) => limit.saturating_add(1),
            _ => usize::MAX,
        };
        let mut found = Found { count: 0, admitted: 0 };
        let mut admit = |key: &Bytes, record: Record, found: &mut Found| {
            found.count += 1;
            if passes_filters(&record, request) {
                found.admitted += 1;
                if found.admitted <= considered_max {
                    let value =
                        needs_values(request).then(|| record.value(self.view)).transpose()?;
                    visit(key, record, &value.unwrap_or_default())?;
                }
            }
            Ok::<_, Failure>(())
        };
        if request.range_end.is_empty() {
            if let Some(latest) = Latest::load(&view, &request.key)?
                && let Some(record) = latest.record_at(self.view, revision)?
            {
                admit(&request.key, record, &mut found)?;
            }
            return Ok(found);
        }

        let counter = Counter::new(&view, &self.counters, revision).sharing(self.uncounted);
        let (mut from, to) = (request.key.clone(), open_end(&request.range_end));
        if request.count_only {
            return Ok(Found { count: counter.count(from, to)?, admitted: 0 });
        }
        if is_last_keys(request) {
            let start = counter.start_of_last(limit.saturating_add(1), &from, to)?;
            found.count =
                counter.count(std::mem::replace(&mut from, start.clone()), Some(&start))?;
        }
        let mut rows = counter.rows(from, to);
        while let Some((key, latest)) = rows.next()? {
            if found.admitted <= considered_max {
                if let Some(record) = latest.record_at(self.view, revision)? {
                    admit(&key, record, &mut found)?;
                }
                continue;
            }
            found.count += i64::from(latest.exists_at(self.view, revision)?);
            let mut last = key;
            for _ in 0..RECORDS_COUNTED_IN_PASSING {
                let Some((key, latest)) = rows.next()? else { return Ok(found) };
                found.count += i64::from(latest.exists_at(self.view, revision)?);
                last = key;
            }
            found.count += counter.count(successor(&last), to)?;
            break;
        }
        Ok(found)
    }

    fn encode(
        &self,
        request: &RangeRequest,
        found: &Found,
        bytes: usize,
        chosen: impl ExactSizeIterator<Item = (Bytes, Record, Bytes)>,
    ) -> Result<Bytes, Failure> {
        let (mut encoded, returned) = (self.open(bytes), chosen.len());
        if request.keys_only || needs_values(request) {
            for (key, record, value) in chosen {
                let value = if request.keys_only { Bytes::new() } else { value };
                response::append(&mut encoded, KVS, &key_value(key, &record, value));
            }
        } else {
            self.append_whole(&mut encoded, KVS, chosen.map(|(key, record, _)| (key, record)))?;
        }
        Ok(found.close(encoded, request, returned))
    }

    fn open(&self, records_bytes: usize) -> Vec<u8> {
        let before = RangeResponse { header: header(self.counters.revision), ..Default::default() };
        response::open(&before, records_bytes)
    }

    /// The revision that `request` reads, and the view in which it is to find its keys.
    pub fn state_for(&self, request: &RangeRequest) -> Result<(i64, Readable<'_, V>), Failure> {
        let revision = if request.revision > 0 { request.revision } else { self.counters.revision };
        self.check_revision(revision)?;
        Ok((revision, Readable::by(request, self.view, &self.counters)?))
    }

    pub fn check_revision(&self, revision: i64) -> Result<(), Failure> {
        if revision > self.counters.revision {
            Err(Rejection::FutureRevision.into())
        } else if revision < self.counters.compacted
            || revision < self.counters.revision
                && crate::salvage::leaps(self.view, &self.counters)?
                    .iter()
                    .any(|it| it.contains(&revision))
        {
            Err(Rejection::Compacted.into())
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

    pub fn append_whole(
        &self,
        encoded: &mut Vec<u8>,
        field: u8,
        found: impl Iterator<Item = (Bytes, Record)>,
    ) -> Result<(), Failure> {
        let mut found = found.peekable();
        while found.peek().is_some() {
            let (mut keys, mut records, mut bytes) = (Vec::new(), Vec::new(), 0);
            while records.len() < RECORDS_READ_AT_ONCE
                && bytes <= VALUE_BYTES_READ_AT_ONCE
                && let Some((key, record)) = found.next()
            {
                bytes += record.facts.value_bytes as usize;
                keys.push(key);
                records.push(record);
            }
            let mut heads = keys.into_iter().zip(&records);
            Record::visit_values(self.view, &records, &mut |value| {
                let (key, record) = heads.next().expect("one value for each record");
                response::append_record(encoded, field, key, record, &value)
            })?;
        }
        Ok(())
    }
}

impl Found {
    fn close(&self, encoded: Vec<u8>, request: &RangeRequest, returned: usize) -> Bytes {
        response::close_range(encoded, self.has_more(request, returned), self.count)
    }

    fn has_more(&self, request: &RangeRequest, returned: usize) -> bool {
        !request.count_only && self.admitted > returned
    }
}

/// Whether it asks for the order of the keys.
pub fn is_in_order(request: &RangeRequest) -> bool {
    request.sort_target() == SortTarget::Key && request.sort_order() != SortOrder::Descend
}

/// Whether it asks for so many keys from the end of its range.
fn is_last_keys(request: &RangeRequest) -> bool {
    request.sort_target() == SortTarget::Key
        && request.sort_order() == SortOrder::Descend
        && request.limit > 0
        && !is_filtered(request)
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

/// Whether it filters by revisions.
pub fn is_filtered(request: &RangeRequest) -> bool {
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
