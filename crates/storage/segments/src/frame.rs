//! How an entry lies in a file: a [`Header`], then the caller's bytes.
//!
//! ```text
//! magic 4 | number 8 | unsynced before it 4 | length 4 | payload's checksum 4 | header's MAC 8
//! ```
//!
//! The header's MAC also covers its [`Spot`], so neither a misdirected write, nor a payload
//! that imitates an entry, nor what a recycled file held before can pass for an entry.

use aligned_vec::{AVec, RuntimeAlign};
use bytes::{Buf, BufMut, Bytes};

use crate::name::Name;
use crate::{MAC_BYTES, Salt, Search, Unreadable};

pub const HEADER_BYTES: usize = 32;
const MAGIC: [u8; 4] = [0xb1, 0x1d, 0x10, 0x96];

/// With as much again for the rest of the segment, offsets still fit in 32 bits.
pub const PAYLOAD_BYTES_MAX: usize = 1 << 30;

/// Bytes on their way to a file, aligned for direct I/O.
pub type Blocks = AVec<u8, RuntimeAlign>;

/// Where a frame lies: in which of the log's files, and how far into it.
#[derive(Clone, Copy)]
pub struct Spot {
    pub serial: u64,
    pub salt: Salt,
    pub offset: u32,
}

pub struct Header {
    pub number: u64,
    /// All entries below this were durable when this one was written. That is how a flipped bit
    /// is told from a torn write.
    pub synced: u64,
    length: usize,
    checksum: u32,
}

impl Spot {
    fn context(self) -> [u64; 2] {
        [self.serial, self.offset.into()]
    }
}

impl Header {
    /// Reads the header that `bytes` starts with.
    pub fn parse(bytes: &[u8], spot: Spot) -> Option<Self> {
        let header = bytes.get(..HEADER_BYTES)?;
        Self::parse_unchecked(header)
            .filter(|_| spot.salt.verify(&spot.context(), header).is_some())
    }

    /// The next header whose payload is intact, whichever file it was written for. Payloads that
    /// are not use up `patience_bytes`, and it passes over those that no longer fit.
    pub fn next_intact(
        file: &[u8],
        from: usize,
        patience_bytes: &mut usize,
    ) -> Option<(usize, Self)> {
        memchr::memmem::find_iter(&file[from..], &MAGIC).map(|at| from + at).find_map(|at| {
            let header = Self::parse_unchecked(file.get(at..at + HEADER_BYTES)?)?;
            let frame = file[at..].get(..header.frame_bytes())?;
            let patience_left = patience_bytes.checked_sub(frame.len())?;
            if header.payload(frame).is_none() {
                *patience_bytes = patience_left;
                return None;
            }
            Some((at, header))
        })
    }

    fn parse_unchecked(bytes: &[u8]) -> Option<Self> {
        let mut fields = bytes.strip_prefix(&MAGIC)?;
        let number = fields.get_u64_le();
        let synced = number.checked_sub(fields.get_u32_le().into())?;
        Some(Self {
            number,
            synced,
            length: fields.get_u32_le() as usize,
            checksum: fields.get_u32_le(),
        })
    }

    /// The first header at or after `from` that `fits`, with its offset.
    pub fn search(
        file: &mut Search,
        name: Name,
        from: usize,
        fits: impl Fn(&(usize, Self)) -> bool,
    ) -> Result<Option<(usize, Self)>, Unreadable> {
        file.find(from, &MAGIC, HEADER_BYTES, |at, bytes| {
            Some((at, Self::parse(bytes, name.spot(at as u32))?)).filter(&fits)
        })
    }

    /// Whether the payload is intact, after this header at `start`.
    pub fn is_intact(&self, file: &mut Search, start: usize) -> Result<bool, Unreadable> {
        file.sums_to(start + HEADER_BYTES..start + self.frame_bytes(), self.checksum)
    }

    pub fn frame_bytes(&self) -> usize {
        HEADER_BYTES + self.length
    }

    /// The payload of the `frame` that starts with this header, if it is intact.
    pub fn payload<'a>(&self, frame: &'a [u8]) -> Option<&'a [u8]> {
        let payload = frame.get(HEADER_BYTES..self.frame_bytes())?;
        (crc32fast::hash(payload) == self.checksum).then_some(payload)
    }
}

/// The header of an entry that will lie at `spot`, and whose payload is made of `pieces`.
pub fn header(
    spot: Spot,
    number: u64,
    synced: u64,
    pieces: &[impl AsRef<[u8]>],
) -> [u8; HEADER_BYTES] {
    let length: usize = pieces.iter().map(|piece| piece.as_ref().len()).sum();
    assert!(length <= PAYLOAD_BYTES_MAX, "an entry of {length} bytes");
    let mut checksum = crc32fast::Hasher::new();
    pieces.iter().for_each(|piece| checksum.update(piece.as_ref()));

    let mut header = [0; HEADER_BYTES];
    let (covered, mac) = header.split_at_mut(HEADER_BYTES - MAC_BYTES);
    let mut fields = &mut *covered;
    fields.put_slice(&MAGIC);
    fields.put_u64_le(number);
    fields.put_u32_le(u32::try_from(number - synced).expect("a new segment starts with a sync"));
    fields.put_u32_le(length as u32);
    fields.put_u32_le(checksum.finalize());
    mac.copy_from_slice(&spot.salt.mac(&spot.context(), covered));
    header
}

/// The payload of entry `number`, if `frame`, read at `spot`, holds it intact.
pub fn decode(frame: &Bytes, spot: Spot, number: u64) -> Option<Bytes> {
    let header = Header::parse(frame, spot).filter(|header| header.number == number)?;
    Some(frame.slice_ref(header.payload(frame)?))
}
