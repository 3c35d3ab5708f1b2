//! Requests that a client has compressed. Responses never are, which gRPC allows.

use std::io::Read;

use bytes::Bytes;
use flate2::bufread::GzDecoder;
use tonic::Status;

const MAGIC: [u8; 2] = [0x1f, 0x8b];

/// What the message's last bytes claim, so that room can be taken before it is inflated.
pub fn inflated_length(message: &[u8], length_max: usize) -> Result<usize, Status> {
    let claim = message.strip_prefix(&MAGIC).and_then(<[u8]>::last_chunk);
    let claim = claim.ok_or_else(|| {
        Status::unimplemented("blindlog: a request may be compressed only with gzip")
    })?;
    crate::grpc::check_length(u32::from_le_bytes(*claim) as usize, length_max)
}

pub fn inflate(mut message: &[u8], length: usize) -> Result<Bytes, Status> {
    let mut whole = Vec::with_capacity(length);
    match GzDecoder::new(&mut message).take(length as u64 + 1).read_to_end(&mut whole) {
        Ok(read) if read == length && message.is_empty() => Ok(whole.into()),
        _ => Err(Status::internal("grpc: the request's gzip is damaged")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_whole_message_within_the_limit_is_inflated() {
        let (plain, mut packed) = (vec![7; 100_000], Vec::new());
        flate2::bufread::GzEncoder::new(&plain[..], Default::default())
            .read_to_end(&mut packed)
            .unwrap();
        let read = |packed: &[u8], limit| inflate(packed, inflated_length(packed, limit)?);
        assert_eq!(read(&packed, 100_000).unwrap(), plain);
        assert_eq!(read(&packed, 99_999).unwrap_err().code(), tonic::Code::ResourceExhausted);
        assert!(read(&packed.repeat(2), 1 << 20).is_err());
        assert!((0..packed.len()).all(|end| read(&packed[..end], 1 << 20).is_err()));
        *packed.last_chunk_mut().unwrap() = 10u32.to_le_bytes();
        assert!(read(&packed, 1 << 20).is_err());
    }
}
