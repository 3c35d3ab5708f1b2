//! Reads records: etcd's Range, with its filters, orders and limit, within a [`Budget`].
//!
//! Records are chosen by their heads, and only the values that are returned come from the disk.

use std::cmp::Ordering;

use bytes::Bytes;
use etcd_proto::range_request::{SortOrder, SortTarget};
use etcd_proto::{KeyValue, RangeRequest, RangeResponse, ResponseHeader};
use store::View;

use crate::rows::{Counters, Latest, Record};
use crate::{Failure, Rejection};

/// What a returned record takes in memory besides its key and value.
const RECORD_BYTES: usize = size_of::<Chosen>() + size_of::<KeyValue>();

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
    pub fn range(&mut self, request: &RangeRequest) -> Result<RangeResponse, Failure> {
        let revision = if request.revision > 0 { request.revision } else { self.counters.revision };
        self.check_revision(revision)?;
        let mut choice = Choice::new(request);
        let mut count = 0;
        for found in Latest::scan(self.view, &request.key, &request.range_end) {
            let (key, latest) = found?;
            let Some(record) = latest.record_at(self.view, revision)? else { continue };
            count += 1;
            if choice.considers(&record) {
                let value = needs_values(request).then(|| record.value(self.view)).transpose()?;
                let shown = key_value(key, &record, value.unwrap_or_default());
                choice.add(Chosen { shown, record }, self.budget.response_bytes)?;
            }
        }
        choice.settle();
        self.budget.respond(choice.bytes)?;
        let more = choice.considered > choice.limit;
        let (mut kvs, records): (Vec<_>, Vec<_>) =
            choice.chosen.into_iter().map(|it| (it.shown, it.record)).unzip();
        if request.keys_only {
            kvs.iter_mut().for_each(|kv| kv.value = Bytes::new());
        } else if !needs_values(request) {
            let values = Record::values(self.view, &records)?;
            kvs.iter_mut().zip(values).for_each(|(kv, value)| kv.value = value);
        }
        Ok(RangeResponse { header: header(self.counters.revision), kvs, more, count })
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

    /// Reads whole records for the response.
    pub fn fetch(&mut self, found: Vec<(Bytes, Record)>) -> Result<Vec<KeyValue>, Failure> {
        let (keys, records): (Vec<_>, Vec<_>) = found.into_iter().unzip();
        for (key, record) in keys.iter().zip(&records) {
            self.budget.respond(RECORD_BYTES + key.len() + record.facts.value_bytes as usize)?;
        }
        let values = Record::values(self.view, &records)?;
        let whole = keys.into_iter().zip(&records).zip(values);
        Ok(whole.map(|((key, record), value)| key_value(key, record, value)).collect())
    }
}

/// Whether it asks for a past revision, or filters by revisions.
pub fn names_a_revision(request: &RangeRequest) -> bool {
    request.revision > 0 || is_filtered(request)
}

/// Adds to `whole` the answer that some other keys gave to the same request.
pub fn merge_range(whole: &mut RangeResponse, part: RangeResponse, request: &RangeRequest) {
    whole.count += part.count;
    whole.kvs.extend(part.kvs);
    whole.kvs.sort_by(|a, b| order(a, b, request));
    whole.more |= part.more || whole.kvs.len() > limit(request);
    whole.kvs.truncate(limit(request));
}

pub fn header(revision: i64) -> Option<ResponseHeader> {
    Some(ResponseHeader { revision, ..Default::default() })
}

pub fn key_value(key: Bytes, record: &Record, value: Bytes) -> KeyValue {
    KeyValue {
        key,
        create_revision: record.facts.create_revision,
        mod_revision: record.stamp.revision,
        version: record.facts.version,
        value,
    }
}

/// The best records so far for one request. With a limit, it holds little more than that many.
struct Choice<'a> {
    request: &'a RangeRequest,
    limit: usize,
    considered: usize,
    considered_max: usize,
    chosen: Vec<Chosen>,
    /// What `chosen` takes once its values are read.
    bytes: usize,
}

struct Chosen {
    /// Its value is read early only to sort by it.
    shown: KeyValue,
    record: Record,
}

impl<'a> Choice<'a> {
    fn new(request: &'a RangeRequest) -> Self {
        let limit = limit(request);
        let considered_max = match (request.sort_order(), request.sort_target()) {
            _ if request.count_only => 0,
            (SortOrder::None | SortOrder::Ascend, SortTarget::Key) => limit.saturating_add(1),
            // Given a target but no order, etcd sorts only the first keys. So do we.
            (SortOrder::None, _) if !is_filtered(request) => limit.saturating_add(1),
            _ => usize::MAX,
        };
        Self { request, limit, considered: 0, considered_max, chosen: Vec::new(), bytes: 0 }
    }

    fn considers(&self, record: &Record) -> bool {
        let revisions = [record.stamp.revision, record.facts.create_revision];
        let mut bounds = filters(self.request).into_iter().zip(revisions);
        self.considered < self.considered_max
            && bounds.all(|((min, max), revision)| min <= revision && (max == 0 || revision <= max))
    }

    /// Sorts only when it holds twice what it may keep, so that each sort pays for itself.
    fn add(&mut self, chosen: Chosen, bytes_max: usize) -> Result<(), Rejection> {
        self.considered += 1;
        self.bytes += self.bytes_of(&chosen);
        self.chosen.push(chosen);
        if self.chosen.len() / 2 > self.limit || self.bytes / 2 > bytes_max {
            self.settle();
            if self.bytes > bytes_max {
                return Err(Rejection::ResponseTooLarge);
            }
        }
        Ok(())
    }

    fn settle(&mut self) {
        self.chosen.sort_by(|a, b| order(&a.shown, &b.shown, self.request));
        self.chosen.truncate(self.limit);
        self.bytes = self.chosen.iter().map(|chosen| self.bytes_of(chosen)).sum();
    }

    fn bytes_of(&self, chosen: &Chosen) -> usize {
        let has_value = needs_values(self.request) || !self.request.keys_only;
        RECORD_BYTES
            + chosen.shown.key.len()
            + usize::from(has_value) * chosen.record.facts.value_bytes as usize
    }
}

/// Ties are in the order of their keys, whichever way the rest goes.
fn order(a: &KeyValue, b: &KeyValue, request: &RangeRequest) -> Ordering {
    let ascending = match request.sort_target() {
        SortTarget::Key => a.key.cmp(&b.key),
        SortTarget::Version => a.version.cmp(&b.version),
        SortTarget::Create => a.create_revision.cmp(&b.create_revision),
        SortTarget::Mod => a.mod_revision.cmp(&b.mod_revision),
        SortTarget::Value => a.value.cmp(&b.value),
    };
    let wanted =
        if request.sort_order() == SortOrder::Descend { ascending.reverse() } else { ascending };
    wanted.then_with(|| a.key.cmp(&b.key))
}

fn needs_values(request: &RangeRequest) -> bool {
    request.sort_target() == SortTarget::Value
}

fn limit(request: &RangeRequest) -> usize {
    usize::try_from(request.limit).ok().filter(|&limit| limit > 0).unwrap_or(usize::MAX)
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
