//! A [`Choice`] holds the best records so far for one range, in no more room than they take in its
//! response, give or take a byte or two each.

use std::cmp::Ordering;

use bytes::Bytes;
use etcd_proto::RangeRequest;
use etcd_proto::range_request::{SortOrder, SortTarget};

use crate::Rejection;
use crate::response::record_bytes;
use crate::rows::{Facts, Record, Stamp};

/// What its three numbers and its own length take in a response.
const RECORD_BYTES_MIN: usize = 8;
/// A buffer that grows by doubling leaves as much again in the allocator for a while. So a larger one
/// is given all that it may need at once, which takes no memory until it is written.
const DOUBLED_BYTES_MAX: usize = 1 << 20;
const RESERVED_BYTES_MAX: usize = 256 << 20;

pub struct Choice {
    layout: Layout,
    is_descending: bool,
    counts_values: bool,
    limit: usize,
    /// Whether a record that is added will be returned, whatever comes after it.
    keeps_all: bool,
    /// Whether it ends with the first record that does not fit, where it would otherwise refuse.
    may_cut: bool,
    bytes_max: usize,
    packed: Vec<u8>,
    /// Where in `packed` each record begins.
    starts: Vec<u32>,
    /// The length of `packed` when records were last dropped.
    pruned_len: usize,
    added: usize,
    /// What the records take in a response.
    bytes: usize,
}

/// How a record is packed: the number to sort by, its key, its other numbers, and perhaps its value.
#[derive(Clone, Copy)]
struct Layout {
    target: SortTarget,
    has_value: bool,
}

struct Unpacked<'a> {
    key: &'a [u8],
    record: Record,
    value: &'a [u8],
    end: usize,
}

impl Choice {
    /// With `is_in_order`, the caller adds records in the request's order, and only up to its limit.
    pub fn new(request: &RangeRequest, is_in_order: bool, bytes_max: usize) -> Self {
        Self {
            layout: Layout { target: request.sort_target(), has_value: needs_values(request) },
            is_descending: request.sort_order() == SortOrder::Descend,
            counts_values: needs_values(request) || !request.keys_only,
            limit: limit(request),
            keeps_all: is_in_order || limit(request) == usize::MAX,
            may_cut: false,
            bytes_max,
            packed: Vec::new(),
            starts: Vec::new(),
            pruned_len: 0,
            added: 0,
            bytes: 0,
        }
    }

    /// Never refuses. If the records do not fit, it gives the best up to the first that does not.
    pub fn cutting(self) -> Self {
        Self { may_cut: true, keeps_all: false, ..self }
    }

    /// For records whose values cannot be read later.
    pub fn holding_values(self) -> Self {
        Self { layout: Layout { has_value: self.counts_values, ..self.layout }, ..self }
    }

    /// `value` is empty unless values are [needed](needs_values) or [held](Self::holding_values).
    pub fn add(&mut self, key: &Bytes, mut record: Record, value: &[u8]) -> Result<(), Rejection> {
        self.added += 1;
        self.bytes += record_bytes(key, &record, self.counts_values);
        let bytes_min = match self.keeps_all {
            true => self.bytes,
            false => self.added.min(self.limit) * RECORD_BYTES_MIN,
        };
        if bytes_min > self.bytes_max && !self.may_cut {
            return Err(Rejection::ResponseTooLarge);
        }
        if !self.counts_values {
            // They serve only to read the value.
            (record.stamp.change, record.facts.value_bytes) = (0, 0);
        }
        self.starts.push(self.packed.len().try_into().map_err(|_| Rejection::ResponseTooLarge)?);
        self.layout.pack(key, record, value, &mut self.packed);
        if self.packed.len() > DOUBLED_BYTES_MAX {
            let all = self.bytes_max.min(RESERVED_BYTES_MAX) / 4 * 5;
            self.packed.reserve_exact(all.saturating_sub(self.packed.len()));
        }
        // Seldom enough that each sort pays for itself.
        let has_grown = self.packed.len() - self.pruned_len > self.bytes_max / 4;
        if !self.keeps_all && (self.starts.len() / 2 > self.limit || has_grown) {
            self.prune();
        }
        Ok(())
    }

    /// Whether more records were added than the limit allows.
    pub fn has_more(&self) -> bool {
        self.added > self.limit
    }

    /// The order of two records whose targets are in the order `ascending`. Ties are in the order of
    /// their keys, whichever way the rest goes.
    pub fn directed(&self, ascending: Ordering, a_key: &[u8], b_key: &[u8]) -> Ordering {
        let wanted = if self.is_descending { ascending.reverse() } else { ascending };
        wanted.then_with(|| a_key.cmp(b_key))
    }

    /// Returns what the chosen take in a response, and each one's key, record and value, in order.
    pub fn finish(
        mut self,
    ) -> Result<(usize, impl ExactSizeIterator<Item = (Bytes, Record, Bytes)>), Rejection> {
        self.sort();
        if self.bytes > self.bytes_max && !self.may_cut {
            return Err(Rejection::ResponseTooLarge);
        }
        let (layout, packed) = (self.layout, Bytes::from(self.packed));
        let chosen = self.starts.into_iter().map(move |start| {
            let Unpacked { key, record, value, .. } = layout.unpack(&packed, start);
            (packed.slice_ref(key), record, packed.slice_ref(value))
        });
        Ok((self.bytes, chosen))
    }

    /// Keeps those within the limit, up to and including the first that does not fit. Better
    /// records may yet push that one past the limit. Unless they do, the response is too large, so
    /// those behind it are never returned.
    fn sort(&mut self) {
        let mut starts = std::mem::take(&mut self.starts);
        starts.sort_by(|&a, &b| self.order(a, b));
        if !self.keeps_all {
            starts.truncate(self.limit);
            self.bytes = 0;
            let unfit = starts.iter().position(|&start| {
                let Unpacked { key, record, .. } = self.layout.unpack(&self.packed, start);
                self.bytes += record_bytes(key, &record, self.counts_values);
                self.bytes > self.bytes_max
            });
            starts.truncate(unfit.map_or(self.limit, |at| at + 1));
        }
        self.starts = starts;
    }

    /// Frees the room of those that [`Self::sort`] drops.
    fn prune(&mut self) {
        self.sort();
        self.starts.sort_unstable();
        self.pruned_len = 0;
        for start in &mut self.starts {
            let place = *start as usize..self.layout.unpack(&self.packed, *start).end;
            self.packed.copy_within(place.clone(), self.pruned_len);
            *start = self.pruned_len as u32;
            self.pruned_len += place.len();
        }
        self.packed.truncate(self.pruned_len);
    }

    fn order(&self, a: u32, b: u32) -> Ordering {
        let front = |start: u32| -> (u64, &[u8]) {
            postcard::from_bytes(&self.packed[start as usize..]).expect("we packed it")
        };
        let value = |start| self.layout.unpack(&self.packed, start).value;
        let ((a_number, a_key), (b_number, b_key)) = (front(a), front(b));
        let ascending = match self.layout.target {
            SortTarget::Key => a_key.cmp(b_key),
            SortTarget::Value => value(a).cmp(value(b)),
            _ => a_number.cmp(&b_number),
        };
        self.directed(ascending, a_key, b_key)
    }
}

impl Layout {
    fn pack(self, key: &Bytes, Record { stamp, facts }: Record, value: &[u8], to: &mut Vec<u8>) {
        let numbers = [stamp.revision, facts.create_revision, facts.version];
        let [first, second, third] = self.swap(numbers.map(i64::cast_unsigned));
        let value_bytes = if self.has_value { value.len() as u32 } else { facts.value_bytes };
        postcard::to_io(
            &(first, key, second, third, stamp.change, value_bytes, facts.lease),
            &mut *to,
        )
        .expect("a Vec has room");
        if self.has_value {
            to.extend_from_slice(value);
        }
    }

    fn unpack(self, packed: &[u8], start: u32) -> Unpacked<'_> {
        let ((first, key, second, third, change, value_bytes, lease), rest) =
            postcard::take_from_bytes(&packed[start as usize..]).expect("we packed it");
        let [revision, create_revision, version] =
            self.swap([first, second, third]).map(u64::cast_signed);
        let facts = Facts { create_revision, version, value_bytes, lease };
        let record = Record { stamp: Stamp { revision, change }, facts };
        let (value, rest) = rest.split_at(usize::from(self.has_value) * value_bytes as usize);
        Unpacked { key, record, value, end: packed.len() - rest.len() }
    }

    /// Brings the one to sort by to the front, or takes it back.
    fn swap(self, mut numbers: [u64; 3]) -> [u64; 3] {
        match self.target {
            SortTarget::Create => numbers.swap(0, 1),
            SortTarget::Version => numbers.swap(0, 2),
            _ => {}
        }
        numbers
    }
}

/// Whether values must be read to sort by them.
pub fn needs_values(request: &RangeRequest) -> bool {
    request.sort_target() == SortTarget::Value
}

pub fn limit(request: &RangeRequest) -> usize {
    usize::try_from(request.limit).ok().filter(|&limit| limit > 0).unwrap_or(usize::MAX)
}
