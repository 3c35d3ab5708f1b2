//! [`KeysByValue`] answers a `keys_only` range that is sorted by value.
//!
//! The keys may fit where their values do not. So its caller passes over the same records again and
//! again, and each pass finds the next keys whose values do.

use bytes::Bytes;
use etcd_proto::RangeRequest;

use crate::choice::{Choice, limit};
use crate::response::{self, KVS, key_value, record_bytes};
use crate::rows::Record;
use crate::{Budget, Rejection};

pub struct KeysByValue {
    request: RangeRequest,
    sort_bytes: usize,
    encoded: Vec<u8>,
    pub(crate) returned: usize,
    /// What the returned keys have left of it.
    pub(crate) budget: Budget,
    /// The key and the value of the last that was returned.
    last: Option<(Vec<u8>, Vec<u8>)>,
    pass: Pass,
}

/// The records that come after those returned so far.
struct Pass {
    choice: Choice,
    records: usize,
    key_bytes: usize,
}

impl KeysByValue {
    /// The response has no header.
    pub fn new(request: &RangeRequest, budget: Budget) -> Self {
        Self::after(Vec::new(), request, budget.response_bytes, budget)
    }

    /// The response begins with `encoded`. One pass holds values of `sort_bytes`.
    pub(crate) fn after(
        encoded: Vec<u8>,
        request: &RangeRequest,
        sort_bytes: usize,
        budget: Budget,
    ) -> Self {
        let (pass, request) = (Pass::new(request, sort_bytes), request.clone());
        Self { request, sort_bytes, encoded, returned: 0, budget, last: None, pass }
    }

    /// Adds the records of an encoded response to this pass, and returns its `more` and `count`.
    pub fn add_response(&mut self, response: Bytes) -> Result<(bool, i64), Rejection> {
        response::visit_range(response, |it| self.add(&it.key, response::record_of(&it), &it.value))
    }

    pub(crate) fn add(
        &mut self,
        key: &Bytes,
        record: Record,
        value: &[u8],
    ) -> Result<(), Rejection> {
        let Pass { choice, records, key_bytes } = &mut self.pass;
        if self.last.as_ref().is_some_and(|(last_key, last_value)| {
            choice.directed(value.cmp(last_value), key, last_key).is_le()
        }) {
            return Ok(());
        }
        *records += 1;
        *key_bytes += record_bytes(key, &record, false);
        // Keys that cannot fit are refused in the first pass.
        if limit(&self.request) == usize::MAX && *key_bytes > self.budget.response_bytes {
            return Err(Rejection::ResponseTooLarge);
        }
        choice.add(key, record, value)
    }

    /// Returns whether it was the last.
    pub fn end_pass(&mut self) -> Result<bool, Rejection> {
        let pass = std::mem::replace(&mut self.pass, Pass::new(&self.request, self.sort_bytes));
        let wanted = limit(&self.request).min(self.returned + pass.records);
        let mut newest = None;
        for (key, record, value) in pass.choice.finish()?.1.take(wanted - self.returned) {
            self.budget.respond(record_bytes(&key, &record, false))?;
            response::append(
                &mut self.encoded,
                KVS,
                &key_value(key.clone(), &record, Bytes::new()),
            );
            self.returned += 1;
            newest = Some((key, value));
        }
        // Copies, since these are slices of all that the pass chose.
        self.last = newest.map(|(key, value)| (key.to_vec(), value.to_vec()));
        Ok(self.returned == wanted)
    }

    pub fn finish(self, more: bool, count: i64) -> Bytes {
        // Its room is judged by its length.
        Bytes::copy_from_slice(&response::close_range(self.encoded, more, count))
    }
}

impl Pass {
    fn new(request: &RangeRequest, sort_bytes: usize) -> Self {
        Self { choice: Choice::new(request, false, sort_bytes).cutting(), records: 0, key_bytes: 0 }
    }
}
