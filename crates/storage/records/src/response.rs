//! Responses whose records are encoded as they are read. A decoded record takes 88 bytes besides
//! its key and value, which would be most of a response of short ones.

use bytes::{Buf, Bytes};
use etcd_proto::{KeyValue, PutResponse, RangeResponse, ResponseHeader};
use prost::encoding::encode_varint;
use prost::{Message, length_delimiter_len};
use store::Payload;

use crate::Rejection;
use crate::rows::{Facts, Record, Stamp};

/// How protobuf opens field 1 of any response, 2 of a range's, 3 of a delete's and 11 of a watch's.
const HEADER: u8 = 1 << 3 | 2;
pub const KVS: u8 = 2 << 3 | 2;
pub const PREV_KVS: u8 = 3 << 3 | 2;
pub const EVENTS: u8 = 11 << 3 | 2;
/// And the value of a record.
const VALUE: u8 = 5 << 3 | 2;

/// Encoded like etcd's `TxnResponse`.
#[derive(Message)]
#[prost(skip_debug)]
pub struct TxnResponse {
    #[prost(message, optional, tag = "1")]
    pub header: Option<ResponseHeader>,
    #[prost(bool, tag = "2")]
    pub succeeded: bool,
    #[prost(message, repeated, tag = "3")]
    pub responses: Vec<ResponseOp>,
}

#[derive(Message)]
#[prost(skip_debug)]
pub struct ResponseOp {
    #[prost(oneof = "Response", tags = "1, 2, 3, 4")]
    pub response: Option<Response>,
}

#[derive(prost::Oneof)]
#[prost(skip_debug)]
pub enum Response {
    #[prost(bytes = "bytes", tag = "1")]
    Range(Bytes),
    #[prost(message, tag = "2")]
    Put(PutResponse),
    #[prost(bytes = "bytes", tag = "3")]
    DeleteRange(Bytes),
    #[prost(message, tag = "4")]
    Txn(TxnResponse),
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
        lease: record.facts.lease,
        ..Default::default()
    }
}

/// What a record adds to a response.
pub fn record_bytes(key: &[u8], record: &Record, with_value: bool) -> usize {
    let numbers = key_value(Bytes::new(), record, Bytes::new()).encoded_len();
    let value_bytes = usize::from(with_value) * record.facts.value_bytes as usize;
    field_bytes(numbers + field_bytes(key.len()) + field_bytes(value_bytes))
}

/// With its number and length. An empty one is left out.
pub fn field_bytes(bytes: usize) -> usize {
    if bytes == 0 { 0 } else { 1 + length_delimiter_len(bytes) + bytes }
}

/// Begins a response with the fields that come before `records_bytes` of records.
pub fn open(before: &impl Message, records_bytes: usize) -> Vec<u8> {
    // A range's `more` and `count` come after them.
    let spare_bytes = Payload::scratch_bytes(records_bytes).max(2 + 11);
    let mut response = Vec::with_capacity(before.encoded_len() + records_bytes + spare_bytes);
    before.encode_raw(&mut response);
    response
}

pub fn append(response: &mut Vec<u8>, field: u8, message: &impl Message) {
    response.push(field);
    message.encode_length_delimited(response).expect("a Vec has room");
}

/// Like [`append`] for a record, whose value it opens in its place.
pub fn append_record(
    response: &mut Vec<u8>,
    field: u8,
    key: Bytes,
    record: &Record,
    value: &Payload,
) -> store::Result<()> {
    let rest = key_value(key, record, Bytes::new());
    response.push(field);
    encode_varint((rest.encoded_len() + field_bytes(value.len())) as u64, response);
    rest.encode_raw(response);
    if !value.is_empty() {
        response.push(VALUE);
        encode_varint(value.len() as u64, response);
    }
    value.append_to(response)
}

pub fn close_range(mut response: Vec<u8>, more: bool, count: i64) -> Bytes {
    RangeResponse { more, count, ..Default::default() }.encode_raw(&mut response);
    response.into()
}

/// As much of a record as a response tells.
pub fn record_of(kv: &KeyValue) -> Record {
    let KeyValue { create_revision, mod_revision, version, lease, .. } = *kv;
    let facts = Facts { create_revision, version, value_bytes: kv.value.len() as u32, lease };
    Record { stamp: Stamp { revision: mod_revision, change: 0 }, facts }
}

/// Visits the records in a range's response, and returns its `more` and `count`.
pub fn visit_range(
    mut response: Bytes,
    mut visit: impl FnMut(KeyValue) -> Result<(), Rejection>,
) -> Result<(bool, i64), Rejection> {
    let malformed = |_| Rejection::Malformed;
    while let Some(&field @ (HEADER | KVS)) = response.first() {
        response.advance(1);
        match field {
            KVS => visit(KeyValue::decode_length_delimited(&mut response).map_err(malformed)?)?,
            _ => _ = ResponseHeader::decode_length_delimited(&mut response).map_err(malformed)?,
        }
    }
    let rest = RangeResponse::decode(response).map_err(malformed)?;
    Ok((rest.more, rest.count))
}
