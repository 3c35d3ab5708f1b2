//! A [`Request`] is one call of etcd's KV service. As a command it is a byte for its kind,
//! followed by etcd's own encoding. One more byte in front gives its [`ResponseLimit`].

use std::collections::BTreeSet;

use bytes::{Buf, Bytes};
use etcd_proto::RequestOp;
use etcd_proto::request_op::Request as Operation;
use etcd_proto::{CompactionRequest, DeleteRangeRequest, PutRequest, RangeRequest, TxnRequest};
use prost::Message;

use crate::Rejection;
use crate::sealing::SealedFrom;
use crate::validate::WRITE_BYTES_MAX;

/// The most bytes of records that a write may return.
pub const WRITE_RESPONSE_BYTES_MAX: usize = 32 << 20;

/// A command is rejected, and changes nothing, if it would return more records than this.
#[derive(Clone, Copy, PartialEq)]
#[repr(u8)]
pub enum ResponseLimit {
    Tiny = b'1',
    Short = b'2',
    Full = b'3',
}

#[derive(Clone)]
pub enum Request {
    Range(RangeRequest),
    Put(PutRequest),
    DeleteRange(DeleteRangeRequest),
    Txn(TxnRequest),
    Compact(CompactionRequest),
}

/// One key, or with an `end` a range of them, that a request names.
pub struct Span<'a> {
    pub key: &'a Bytes,
    pub end: &'a [u8],
    pub is_put: bool,
}

impl Request {
    /// Of both branches and all comparisons, at any depth.
    pub fn spans(&self) -> Vec<Span<'_>> {
        let mut spans = Vec::new();
        self.visit_spans(&mut |span| spans.push(span));
        spans
    }

    /// The same, without allocating.
    pub(crate) fn visit_spans<'a>(&'a self, visit: &mut impl FnMut(Span<'a>)) {
        match self {
            Self::Range(range) => visit(Span::of(&range.key, &range.range_end)),
            Self::Put(put) => visit(Span::put(put)),
            Self::DeleteRange(delete) => visit(Span::of(&delete.key, &delete.range_end)),
            Self::Txn(txn) => visit_spans_of(txn, visit),
            Self::Compact(_) => {}
        }
    }

    /// Of both branches, at any depth.
    pub fn put_keys(&self) -> Vec<&Bytes> {
        let mut keys = Vec::new();
        self.visit_spans(&mut |span| keys.extend(span.is_put.then_some(span.key)));
        keys
    }

    /// Those that its puts name, in both branches and at any depth.
    pub fn leases(&self) -> BTreeSet<i64> {
        let lease = |leaf: &_| if let Operation::RequestPut(put) = leaf { put.lease } else { 0 };
        let mut leases = match self {
            Self::Put(put) => [put.lease].into(),
            Self::Txn(txn) => leaves(txn).map(lease).collect(),
            _ => BTreeSet::new(),
        };
        leases.remove(&0);
        leases
    }

    /// The comparisons and operations of a transaction, in both branches and at any depth.
    pub(crate) fn operations(&self) -> usize {
        if let Self::Txn(txn) = self { operations_of(txn) } else { 0 }
    }

    /// Whether it leaves the records alone, whichever way its comparisons go.
    pub fn is_read_only(&self) -> bool {
        match self {
            Self::Range(_) => true,
            Self::Txn(txn) => leaves(txn).all(|leaf| matches!(leaf, Operation::RequestRange(_))),
            Self::Put(_) | Self::DeleteRange(_) | Self::Compact(_) => false,
        }
    }

    /// About the most bytes of records that a write can return.
    pub fn response_bytes_max(&self) -> usize {
        self.returned_records_max().saturating_mul(WRITE_BYTES_MAX).min(WRITE_RESPONSE_BYTES_MAX)
    }

    fn returned_records_max(&self) -> usize {
        match self {
            Self::Range(range) => returned(!range.count_only, &range.range_end),
            Self::Put(put) => usize::from(put.prev_kv),
            Self::DeleteRange(delete) => returned(delete.prev_kv, &delete.range_end),
            Self::Txn(txn) => leaves(txn).map(returned_by).fold(0, usize::saturating_add),
            Self::Compact(_) => 0,
        }
    }

    /// As the client sent it.
    pub fn encoded_len(&self) -> usize {
        match self {
            Self::Range(range) => range.encoded_len(),
            Self::Put(put) => put.encoded_len(),
            Self::DeleteRange(delete) => delete.encoded_len(),
            Self::Txn(txn) => txn.encoded_len(),
            Self::Compact(compact) => compact.encoded_len(),
        }
    }

    pub fn encode(&self) -> Bytes {
        let mut command = Vec::new();
        self.encode_within(ResponseLimit::Full, &mut command);
        command.into()
    }

    /// etcd's encoding, with the fields in one fixed order.
    pub fn message(&self) -> Bytes {
        let mut with_kind = Vec::with_capacity(1 + self.encoded_len());
        self.append(&mut with_kind);
        Bytes::from(with_kind).slice(1..)
    }

    /// Appends the command to `to`.
    pub fn encode_within(&self, limit: ResponseLimit, to: &mut Vec<u8>) {
        to.reserve_exact(2 + self.encoded_len());
        to.push(limit as u8);
        self.append(to);
    }

    /// Appends its kind, and etcd's encoding.
    pub(crate) fn append(&self, to: &mut Vec<u8>) {
        match self {
            Self::Range(range) => append_kind(b'r', range, to),
            Self::Put(put) => append_kind(b'p', put, to),
            Self::DeleteRange(delete) => append_kind(b'd', delete, to),
            Self::Txn(txn) => append_kind(b't', txn, to),
            Self::Compact(compact) => append_kind(b'c', compact, to),
        }
    }

    /// Gives back the request that was encoded or [sealed](Self::seal_within).
    pub fn decode(command: Bytes) -> Result<Self, Rejection> {
        let (mut request, sealed_from) = Self::parse(command)?;
        request.open_values(sealed_from).map(|()| request)
    }

    /// Keys and values are slices of `command`, so sealed ones stay sealed.
    pub(crate) fn parse(mut command: Bytes) -> Result<(Self, SealedFrom), Rejection> {
        trail::Witness::take(&mut command);
        crate::RequestId::take(&mut command)?;
        crate::branch::take_guard(&mut command)?;
        ResponseLimit::of(&command)?;
        command.advance(1);
        let sealed_from = SealedFrom::take(&mut command)?;
        let request = match command.try_get_u8() {
            Ok(b'r') => Message::decode(command).map(Self::Range),
            Ok(b'p') => Message::decode(command).map(Self::Put),
            Ok(b'd') => Message::decode(command).map(Self::DeleteRange),
            Ok(b't') => Message::decode(command).map(Self::Txn),
            Ok(b'c') => Message::decode(command).map(Self::Compact),
            _ => return Err(Rejection::Malformed),
        };
        Ok((request.map_err(|_| Rejection::Malformed)?, sealed_from))
    }
}

impl<'a> Span<'a> {
    fn of(key: &'a Bytes, end: &'a [u8]) -> Self {
        Self { key, end, is_put: false }
    }

    fn put(put: &'a PutRequest) -> Self {
        Self { key: &put.key, end: &[], is_put: true }
    }
}

fn operations_of(txn: &TxnRequest) -> usize {
    let nested = |operation: &RequestOp| match &operation.request {
        Some(Operation::RequestTxn(inner)) => 1 + operations_of(inner),
        _ => 1,
    };
    txn.compare.len() + txn.success.iter().chain(&txn.failure).map(nested).sum::<usize>()
}

fn visit_spans_of<'a>(txn: &'a TxnRequest, visit: &mut impl FnMut(Span<'a>)) {
    txn.compare.iter().for_each(|compare| visit(Span::of(&compare.key, &compare.range_end)));
    for operation in txn.success.iter().chain(&txn.failure).flat_map(|it| &it.request) {
        match operation {
            Operation::RequestRange(range) => visit(Span::of(&range.key, &range.range_end)),
            Operation::RequestPut(put) => visit(Span::put(put)),
            Operation::RequestDeleteRange(it) => visit(Span::of(&it.key, &it.range_end)),
            Operation::RequestTxn(inner) => visit_spans_of(inner, visit),
        }
    }
}

impl ResponseLimit {
    pub fn bytes(self) -> usize {
        match self {
            Self::Tiny => 32 << 10,
            Self::Short => 256 << 10,
            Self::Full => WRITE_RESPONSE_BYTES_MAX,
        }
    }

    pub(crate) fn after_guard(mut command: Bytes) -> Result<Self, Rejection> {
        crate::branch::take_guard(&mut command)?;
        Self::of(&command)
    }

    pub(crate) fn of(command: &[u8]) -> Result<Self, Rejection> {
        let mut limits = [Self::Tiny, Self::Short, Self::Full].into_iter();
        limits.find(|&limit| command.first() == Some(&(limit as u8))).ok_or(Rejection::Malformed)
    }
}

fn append_kind(kind: u8, request: &impl Message, to: &mut Vec<u8>) {
    to.push(kind);
    request.encode_raw(to);
}

/// The ranges, puts and deletes of both branches, at any depth.
pub(crate) fn leaves(txn: &TxnRequest) -> impl Iterator<Item = &Operation> {
    let mut pending: Vec<_> = txn.success.iter().chain(&txn.failure).collect();
    std::iter::from_fn(move || {
        loop {
            match &pending.pop()?.request {
                Some(Operation::RequestTxn(inner)) => {
                    pending.extend(inner.success.iter().chain(&inner.failure));
                }
                Some(leaf) => return Some(leaf),
                None => {}
            }
        }
    })
}

fn returned_by(leaf: &Operation) -> usize {
    match leaf {
        Operation::RequestRange(range) => returned(!range.count_only, &range.range_end),
        Operation::RequestPut(put) => usize::from(put.prev_kv),
        Operation::RequestDeleteRange(delete) => returned(delete.prev_kv, &delete.range_end),
        Operation::RequestTxn(_) => 0,
    }
}

fn returned(wants_records: bool, range_end: &[u8]) -> usize {
    if wants_records && !range_end.is_empty() { usize::MAX } else { usize::from(wants_records) }
}
