//! Turns a message into bytes and back, without copying its bulk.
//!
//! A message is a small head, which serde encodes, and any number of bulk byte strings, which
//! travel beside it by reference:
//!
//! ```text
//! head | length of each bulk string | bulk | bulk | ...
//! ```
//!
//! Decoding trusts nothing: it allocates in proportion to the input, whatever lengths that claims.

mod bounded;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use bounded::at_most;

/// Room for most heads, so that they need not grow while they are written.
const HEAD_BYTES_USUAL: usize = 256;
const BULK_HEAD_BYTES_USUAL: usize = 24;

/// A value that can cross the network or rest on a disk.
pub trait Message: Serialize + DeserializeOwned {
    /// A head can take 24 times its size once decoded, and twice that while its lists grow. So one
    /// from an untrusted peer or disk has a limit.
    const HEAD_BYTES_MAX: usize = usize::MAX;

    /// Visits every `#[serde(skip)]` byte string of the value, always in the same order.
    fn visit_bulk(&mut self, _visit: &mut dyn FnMut(&mut Bytes)) {}
}

impl<M: Message> Message for Vec<M> {
    fn visit_bulk(&mut self, visit: &mut dyn FnMut(&mut Bytes)) {
        self.iter_mut().for_each(|message| message.visit_bulk(visit));
    }
}

/// What comes back on a link that carries messages only one way. No bytes decode as this.
#[derive(Debug, Serialize, Deserialize)]
pub enum Nothing {}

impl Message for Nothing {}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed message")]
pub struct Malformed;

/// Returns the pieces whose concatenation [`decode`] accepts.
pub fn encode(message: impl Message) -> Vec<Bytes> {
    let (head, bulk) = encode_after(&[], message);
    [head.into()].into_iter().chain(bulk).collect()
}

/// Returns `prefix` with the message's head behind it, and the bulk strings that follow them.
pub fn encode_after(prefix: &[u8], mut message: impl Message) -> (Vec<u8>, Vec<Bytes>) {
    let mut count = 0;
    message.visit_bulk(&mut |_| count += 1);
    let mut bulk = Vec::with_capacity(count);
    message.visit_bulk(&mut |bytes| bulk.push(std::mem::take(bytes)));
    let lengths: Vec<usize> = bulk.iter().map(Bytes::len).collect();
    let mut head = Vec::with_capacity(HEAD_BYTES_USUAL + count * BULK_HEAD_BYTES_USUAL);
    head.extend_from_slice(prefix);
    (postcard::to_extend(&(message, lengths), head).expect("a Vec has room"), bulk)
}

/// The bulk strings of the result are slices of `bytes`, and keep all of it alive.
pub fn decode<M: Message>(bytes: Bytes) -> Result<M, Malformed> {
    let head = &bytes[..bytes.len().min(M::HEAD_BYTES_MAX)];
    let ((mut message, lengths), unread) =
        postcard::take_from_bytes::<(M, Vec<usize>)>(head).map_err(|_| Malformed)?;
    let mut rest = bytes.slice(head.len() - unread.len()..);
    let mut lengths = lengths.into_iter();
    let mut fits = true;
    message.visit_bulk(&mut |bulk| match lengths.next() {
        Some(length) if length <= rest.len() => *bulk = rest.split_to(length),
        _ => fits = false,
    });
    if fits && rest.is_empty() && lengths.next().is_none() { Ok(message) } else { Err(Malformed) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
    struct Parcel {
        label: u32,
        #[serde(skip)]
        contents: Bytes,
    }

    impl Message for Parcel {
        const HEAD_BYTES_MAX: usize = 4;

        fn visit_bulk(&mut self, visit: &mut dyn FnMut(&mut Bytes)) {
            visit(&mut self.contents);
        }
    }

    #[test]
    fn the_limit_is_on_the_head_and_not_on_the_bulk() {
        let decoded = |label| {
            let parcel = Parcel { label, contents: vec![7; 100].into() };
            decode::<Parcel>(encode(parcel).concat().into()).map(|parcel| parcel.label)
        };
        assert_eq!([900, 90_000].map(decoded), [Ok(900), Err(Malformed)]);
    }

    #[test]
    fn only_the_whole_encoding_decodes() {
        let parcels = vec![
            Parcel { label: 1, contents: "first".into() },
            Parcel { label: 900, contents: Bytes::new() },
            Parcel { label: 3, contents: "third".into() },
        ];
        let bytes = Bytes::from(encode(parcels.clone()).concat());
        assert_eq!(decode(bytes.clone()), Ok(parcels));
        for cut in 0..bytes.len() {
            assert_eq!(decode::<Vec<Parcel>>(bytes.slice(..cut)), Err(Malformed));
        }
        assert_eq!(decode::<Vec<Parcel>>([&bytes[..], b"!"].concat().into()), Err(Malformed));
    }
}
