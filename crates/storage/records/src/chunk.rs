//! A [`Chunk`] is the next few megabytes of a range that is streamed: etcd's RangeStream.

use bytes::{Buf, BufMut, Bytes};
use etcd_proto::{KeyValue, RangeRequest, RangeResponse};
use prost::Message;
use store::{Meter, Metered, Progress, View};

use crate::choice::limit;
use crate::counts::Counter;
use crate::range::Reading;
use crate::response::{self, KVS, header, key_value, record_bytes};
use crate::rows::{Counters, open_end};
use crate::{Budget, Failure, Rejection, Request};

/// Some tens of milliseconds' work.
const RECORDS_MAX: usize = 16 << 10;

#[derive(Default)]
pub struct Chunk {
    /// As they lie in a [`RangeResponse`].
    pub kvs: Bytes,
    pub records: usize,
    /// The store's revision, which need not be the one that was read.
    pub revision: i64,
    /// The key of the range's next record, if it has another.
    pub next: Option<Bytes>,
}

/// The first records of a range in the order of their keys: as many as its limit and the budget's
/// bytes allow, and at least one. It counts no others. The result goes to [`Chunk::open`].
pub fn read_chunk(
    view: &impl View,
    request: &Request,
    budget: Budget,
    progress: Option<Progress>,
) -> Result<Bytes, Failure> {
    let Request::Range(range) = request else { return Err(Rejection::Malformed.into()) };
    let view = &Metered { view, meter: &Meter::new(budget.keys, progress) };
    request.check_branches(view)?;
    let counters = Counters::for_client(view)?;
    view.meter.gathering(|| encode_chunk(view, counters, range, budget))
}

/// Like [`read_chunk`], of a store that is being loaded, and of no other.
pub fn read_loaded(
    view: &impl View,
    range: &RangeRequest,
    budget: Budget,
) -> Result<Bytes, Failure> {
    let counters = Some(Counters::load(view)?).filter(|it| it.is_loading);
    encode_chunk(view, counters.ok_or(Rejection::LoadTakenOver)?, range, budget)
}

fn encode_chunk(
    view: &impl View,
    counters: Counters,
    range: &RangeRequest,
    mut budget: Budget,
) -> Result<Bytes, Failure> {
    let bytes_max = budget.response_bytes;
    let uncounted = &Default::default();
    let reading = Reading { view, counters, uncounted, budget: &mut budget, sort_bytes: 0 };
    let (revision, readable) = reading.state_for(range)?;
    let counter = Counter::new(&readable, &counters, revision);
    let mut rows = counter.rows(range.key.clone(), open_end(&range.range_end));
    let (mut chosen, mut bytes, mut next) = (Vec::new(), 0, None);
    while let Some((key, latest)) = rows.next()? {
        let Some(record) = latest.record_at(view, revision)? else { continue };
        let more_bytes = record_bytes(&key, &record, !range.keys_only);
        let is_full =
            chosen.len() == limit(range).min(RECORDS_MAX) || bytes + more_bytes > bytes_max;
        if is_full && !chosen.is_empty() {
            next = Some(key);
            break;
        }
        bytes += more_bytes;
        chosen.push((key, record));
    }

    let trailer =
        postcard::to_stdvec(&(chosen.len(), counters.revision, next)).expect("a Vec has room");
    let mut encoded = Vec::with_capacity(bytes + trailer.len() + size_of::<u32>());
    if range.keys_only {
        for (key, record) in chosen {
            response::append(&mut encoded, KVS, &key_value(key, &record, Bytes::new()));
        }
    } else {
        reading.append_whole(&mut encoded, KVS, chosen.into_iter())?;
    }
    encoded.put_slice(&trailer);
    encoded.put_u32(trailer.len() as u32);
    Ok(encoded.into())
}

impl Chunk {
    pub fn open(encoded: Bytes) -> Result<Self, Rejection> {
        let open = || {
            let (rest, length) = encoded.split_last_chunk()?;
            let kvs_bytes = rest.len().checked_sub(u32::from_be_bytes(*length) as usize)?;
            let (records, revision, next) = postcard::from_bytes(&rest[kvs_bytes..]).ok()?;
            Some(Self { kvs: encoded.slice(..kvs_bytes), records, revision, next })
        };
        open().ok_or(Rejection::Malformed)
    }

    /// The key of the first record and the bytes that the record takes in `kvs`, which must have one.
    pub fn first(&self) -> Result<(Bytes, usize), Rejection> {
        let mut rest = self.kvs.clone();
        let record =
            rest.try_get_u8().ok().and_then(|_| KeyValue::decode_length_delimited(&mut rest).ok());
        Ok((record.ok_or(Rejection::Malformed)?.key, self.kvs.len() - rest.len()))
    }
}

/// The last [`RangeResponse`] of a stream, which alone has a header, `more` and `count`.
pub fn last_chunk(kvs: &[u8], revision: i64, more: bool, count: i64) -> Bytes {
    let before = RangeResponse { header: header(revision), ..Default::default() };
    let mut encoded = response::open(&before, kvs.len());
    encoded.extend_from_slice(kvs);
    response::close_range(encoded, more, count)
}
