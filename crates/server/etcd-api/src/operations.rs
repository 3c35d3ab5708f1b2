//! Counts the operations of a transaction without decoding it. One takes as few as two bytes to
//! send and some two hundred to hold, so the message's length says little about its memory.

use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field};

/// The fields of `TxnRequest`, and the field of `RequestOp` that holds another.
const COMPARE: u32 = 1;
const SUCCESS: u32 = 2;
const FAILURE: u32 = 3;
const NESTED: u32 = 4;

/// The most that a message of etcd's largest size can have. No limit that is set admits more.
pub const COUNT_MAX: usize = crate::grpc::MESSAGE_BYTES_MAX / 2;

/// The comparisons and operations at any depth. A malformed message counts as full of them, since
/// the decoder may build a great many before it notices.
pub fn count(txn: &[u8]) -> usize {
    try_count(txn).unwrap_or(txn.len() / 2)
}

fn try_count(txn: &[u8]) -> Option<usize> {
    let (mut pending, mut count) = (vec![txn], 0);
    while let Some(mut txn) = pending.pop() {
        while !txn.is_empty() && count <= COUNT_MAX {
            let (number, mut body) = take_field(&mut txn)?;
            count += usize::from(matches!(number, COMPARE | SUCCESS | FAILURE));
            while matches!(number, SUCCESS | FAILURE) && !body.is_empty() {
                if let (NESTED, nested) = take_field(&mut body)? {
                    pending.push(nested);
                }
            }
        }
    }
    Some(count)
}

/// A field's number, and its body if it has a length.
pub fn take_field<'a>(rest: &mut &'a [u8]) -> Option<(u32, &'a [u8])> {
    let (number, kind) = decode_key(rest).ok()?;
    if kind != WireType::LengthDelimited {
        skip_field(kind, number, rest, DecodeContext::default()).ok()?;
        return Some((number, &[]));
    }
    let length = usize::try_from(decode_varint(rest).ok()?).ok()?;
    Some((number, rest.split_off(..length)?))
}

#[cfg(test)]
mod tests {
    use etcd_proto::request_op::Request::{RequestPut, RequestTxn};
    use etcd_proto::{Compare, PutRequest, RequestOp, TxnRequest};
    use prost::Message;

    use super::*;

    #[test]
    fn operations_count_at_every_depth_and_values_do_not() {
        let value = [SUCCESS as u8 * 8 + 2, 0].repeat(100).into();
        let put =
            RequestOp { request: Some(RequestPut(PutRequest { value, ..Default::default() })) };
        let txn = |operation: RequestOp| TxnRequest {
            compare: vec![Compare::default()],
            success: vec![operation.clone(); 2],
            failure: vec![operation],
        };
        let nested = txn(RequestOp { request: Some(RequestTxn(txn(put))) });
        let unknown_field = [0x78, 1];
        assert_eq!(count(&[&unknown_field[..], &nested.encode_to_vec()].concat()), 4 + 3 * 4);
        assert_eq!(count(&nested.encode_to_vec()[..100]), 50);
    }
}
