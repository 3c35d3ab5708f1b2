//! A [`Merge`] makes one response of those that several shards gave to the same range.

use bytes::Bytes;
use etcd_proto::{KeyValue, RangeRequest};

use crate::Rejection;
use crate::choice::Choice;
use crate::response::{self, KVS, key_value};
use crate::rows::{Facts, Record, Stamp};

pub struct Merge {
    keys_only: bool,
    choice: Choice,
    more: bool,
    count: i64,
}

impl Merge {
    pub fn new(request: &RangeRequest, bytes_max: usize) -> Self {
        let choice = Choice::new(request, false, bytes_max).holding_values();
        Self { keys_only: request.keys_only, choice, more: false, count: 0 }
    }

    pub fn add(&mut self, response: Bytes) -> Result<(), Rejection> {
        let (more, count) = response::visit_range(response, |it| {
            let KeyValue { key, create_revision, mod_revision, version, value } = it;
            let facts = Facts { create_revision, version, value_bytes: value.len() as u32 };
            let stamp = Stamp { revision: mod_revision, change: 0 };
            self.choice.add(&key, Record { stamp, facts }, &value)
        })?;
        self.more |= more;
        self.count += count;
        Ok(())
    }

    /// The response has no header.
    pub fn finish(self) -> Result<Bytes, Rejection> {
        let more = self.more || self.choice.has_more();
        let (bytes, chosen) = self.choice.finish()?;
        let mut whole = response::open(&(), bytes);
        for (key, record, value) in chosen {
            let value = if self.keys_only { Bytes::new() } else { value };
            response::append(&mut whole, KVS, &key_value(key, &record, value));
        }
        Ok(response::close_range(whole, more, self.count))
    }
}
