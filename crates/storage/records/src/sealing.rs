//! Values are sealed on arrival, while their bytes are in the cache of the thread that read them, so
//! that the executor only passes a handle on.
//!
//! ```text
//! command:      limit | SEALED | the least length that is sealed | kind | etcd's encoding
//! a put's value of that length or more:   key | sealed value
//! ```
//!
//! Sealing only lengthens a value, so its length tells the two sorts apart.

use bytes::{Buf, BufMut, Bytes};
use config::{Cluster, Tuning};
use dealing::{Sealed, Sealer, ValueKey};
use etcd_proto::request_op::Request as Operation;
use etcd_proto::{PutRequest, TxnRequest};
use prost::encoding::{WireType, encode_key, encode_varint};
use rand::CryptoRng;
use store::Payload;

use crate::{Rejection, Request, ResponseLimit};

const SEALED: u8 = b's';
/// The number of [`PutRequest::value`] in etcd's encoding.
const VALUE_FIELD: u32 = 2;

/// How a cluster seals values.
#[derive(Clone, Copy)]
pub struct Sealing {
    pub sealer: Sealer,
    /// Shorter ones stay in their batch's header.
    pub value_bytes_min: usize,
}

/// The length from which the values in one command are sealed, if any are.
#[derive(Clone, Copy, Default)]
pub(crate) struct SealedFrom(Option<u32>);

impl Sealing {
    pub fn of(cluster: &Cluster, tuning: &Tuning) -> Self {
        let sealer = Sealer::new(cluster.sharing, cluster.quorums());
        Self { sealer, value_bytes_min: tuning.separate_value_bytes }
    }
}

impl Request {
    /// Like [`Request::encode_within`], but it seals each large value under a fresh key.
    pub fn seal_within(
        mut self,
        limit: ResponseLimit,
        sealing: Sealing,
        rng: &mut impl CryptoRng,
        to: &mut Vec<u8>,
    ) {
        let from = u32::try_from(sealing.value_bytes_min.max(1)).unwrap_or(u32::MAX);
        let (sealed_from, sealer) = (SealedFrom(Some(from)), sealing.sealer);
        let sealed_bytes = |value: &Bytes| ValueKey::BYTES + sealer.sealed_bytes(value.len());
        let mut seal = |value: &Bytes, to: &mut Vec<u8>| {
            let key = ValueKey::random(rng);
            to.put_slice(key.expose());
            sealer.seal_into(&key, value, to);
        };
        // A lone put is sealed straight into the command. Fields may come in any order.
        let mut last = None;
        match &mut self {
            Self::Put(put) if sealed_from.covers(put) => {
                last = Some(std::mem::take(&mut put.value))
            }
            request => request.visit_puts(&mut |put| {
                if sealed_from.covers(put) {
                    let mut sealed = Vec::with_capacity(sealed_bytes(&put.value));
                    seal(&put.value, &mut sealed);
                    put.value = sealed.into();
                }
            }),
        }
        // The three fixed fields, the kind, and the last field's number and length take up to 13 bytes.
        to.reserve_exact(13 + self.encoded_len() + last.as_ref().map_or(0, sealed_bytes));
        to.put_slice(&[limit as u8, SEALED]);
        to.put_u32_le(from);
        self.append(to);
        if let Some(value) = last {
            encode_key(VALUE_FIELD, WireType::LengthDelimited, to);
            encode_varint(sealed_bytes(&value) as u64, to);
            seal(&value, to);
        }
    }

    /// Gives each put the value that its client sent.
    pub(crate) fn open_values(&mut self, sealed_from: SealedFrom) -> Result<(), Rejection> {
        let mut outcome = Ok(());
        self.visit_puts(&mut |put| match sealed_from
            .value_of(put)
            .and_then(|it| it.open().or(Err(Rejection::Malformed)))
        {
            Ok(value) => put.value = value,
            Err(rejection) => outcome = Err(rejection),
        });
        outcome
    }

    /// Of both branches, at any depth.
    pub fn visit_puts(&mut self, visit: &mut impl FnMut(&mut PutRequest)) {
        match self {
            Self::Put(put) => visit(put),
            Self::Txn(txn) => visit_puts_of(txn, visit),
            Self::Range(_) | Self::DeleteRange(_) | Self::Compact(_) => {}
        }
    }
}

impl SealedFrom {
    /// Leaves `command` at its kind.
    pub fn take(command: &mut Bytes) -> Result<Self, Rejection> {
        if command.first() != Some(&SEALED) {
            return Ok(Self(None));
        }
        command.advance(1);
        Ok(Self(Some(command.try_get_u32_le().or(Err(Rejection::Malformed))?)))
    }

    /// Reads only the few bytes in front of a sealed value.
    pub fn value_of(self, put: &PutRequest) -> Result<Payload, Rejection> {
        if !self.covers(put) {
            return Ok(Payload::Plain(put.value.clone()));
        }
        let key = put.value.first_chunk().ok_or(Rejection::Malformed)?;
        let sealed = Sealed::parse(put.value.slice(key.len()..)).ok_or(Rejection::Malformed)?;
        Ok(Payload::Sealed(ValueKey::from_bytes(key), sealed))
    }

    fn covers(self, put: &PutRequest) -> bool {
        self.0.is_some_and(|from| put.value.len() >= from as usize)
    }
}

/// Of a transaction, only those that it stores if its comparisons hold.
pub(crate) fn visit_likely_values(command: Bytes, visit: &mut dyn FnMut(Sealed)) {
    let Ok((mut request, sealed_from)) = Request::parse(command) else { return };
    if let Request::Txn(txn) = &mut request {
        txn.failure.clear();
    }
    request.visit_puts(&mut |put| {
        if let Ok(Payload::Sealed(_, sealed)) = sealed_from.value_of(put) {
            visit(sealed);
        }
    });
}

fn visit_puts_of(txn: &mut TxnRequest, visit: &mut impl FnMut(&mut PutRequest)) {
    for operation in txn.success.iter_mut().chain(&mut txn.failure).flat_map(|it| &mut it.request) {
        match operation {
            Operation::RequestPut(put) => visit(put),
            Operation::RequestTxn(inner) => visit_puts_of(inner, visit),
            Operation::RequestRange(_) | Operation::RequestDeleteRange(_) => {}
        }
    }
}
