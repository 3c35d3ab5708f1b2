//! A [`Merge`] makes one response of those that several shards gave to the same range.

use bytes::Bytes;
use etcd_proto::RangeRequest;

use crate::Rejection;
use crate::choice::{Choice, limit};
use crate::response::{self, KVS, key_value};

pub struct Merge {
    keys_only: bool,
    limit: usize,
    choice: Choice,
    /// The last keys of the parts that were [cut short](crate::read_part). What they left out comes
    /// after those, so it is not needed unless one of them is chosen.
    cut_at: Vec<Bytes>,
    more: bool,
    count: i64,
}

impl Merge {
    pub fn new(request: &RangeRequest, bytes_max: usize) -> Self {
        let choice = Choice::new(request, false, bytes_max).holding_values();
        let (keys_only, limit) = (request.keys_only, limit(request));
        Self { keys_only, limit, choice, cut_at: Vec::new(), more: false, count: 0 }
    }

    pub fn add(&mut self, response: Bytes) -> Result<(), Rejection> {
        let (mut records, mut last_key) = (0, Bytes::new());
        let (more, count) = response::visit_range(response, |it| {
            (records, last_key) = (records + 1, it.key.clone());
            self.choice.add(&it.key, response::record_of(&it), &it.value)
        })?;
        if more && records < self.limit {
            self.cut_at.push(Bytes::copy_from_slice(&last_key));
        }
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
            if self.cut_at.contains(&key) {
                return Err(Rejection::ResponseTooLarge);
            }
            let value = if self.keys_only { Bytes::new() } else { value };
            response::append(&mut whole, KVS, &key_value(key, &record, value));
        }
        Ok(response::close_range(whole, more, self.count))
    }
}
