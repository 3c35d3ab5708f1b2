//! How a [`Record`] lies in the journal. Each begins on a fresh block.
//!
//! ```text
//! record    magic 4 | number 8 | part | part | are the values copied 4 | MAC 8 | entries | values | zeros
//! part      file 8 | offset 4 | length 4 | checksum 4
//! ```
//!
//! The MAC also covers the record's offset, so a payload that is laid bare cannot pass for a record.

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};

use crate::frame::Blocks;
use crate::{MAC_BYTES, Salt};

const EXTENSION: &str = ".v1.journal";
const MAGIC: [u8; 4] = [0xb1, 0x1d, 0x10, 0x4a];
pub const HEADER_BYTES: usize = 64;

pub struct Record {
    /// Counts the records of one journal.
    pub number: u64,
    pub entries: Part,
    pub values: Option<Part>,
    /// If not, the values went straight to their file.
    pub is_copied: bool,
}

/// What a batch adds to one file.
#[derive(Default)]
pub struct Part {
    pub file: FileId,
    pub place: Range<u32>,
    pub checksum: u32,
}

/// Stands for a file's name, which holds a salt and so must not be stored.
pub type FileId = [u8; MAC_BYTES];

pub fn file_id(journal: Salt, name: &str) -> FileId {
    journal.mac(&[u64::MAX], name.as_bytes())
}

pub fn journal_name(salt: Salt) -> String {
    salt.to_hex() + EXTENSION
}

pub fn salt_of(name: &str) -> Option<Salt> {
    Salt::from_hex(name.strip_suffix(EXTENSION)?)
}

pub fn is_journal(name: &str) -> bool {
    salt_of(name).is_some()
}

/// The length of the record's header that `bytes` end with, whichever journal it was written for.
pub fn header_bytes_ending(bytes: &[u8]) -> Option<usize> {
    let header = bytes.last_chunk::<HEADER_BYTES>().filter(|it| it.starts_with(&MAGIC))?;
    Record::parse(header).map(|_| HEADER_BYTES)
}

impl Record {
    /// `bytes` are the entries, and the values if they are copied.
    pub fn encode(&self, bytes: [&[u8]; 2], salt: Salt, offset: u64, block_bytes: usize) -> Blocks {
        let mut header = [0; HEADER_BYTES - MAC_BYTES];
        let mut fields = &mut header[..];
        fields.put_slice(&MAGIC);
        fields.put_u64_le(self.number);
        for part in [&self.entries, self.values.as_ref().unwrap_or(&Part::default())] {
            fields.put_slice(&part.file);
            fields.put_u32_le(part.place.start);
            fields.put_u32_le(part.place.len() as u32);
            fields.put_u32_le(part.checksum);
        }
        fields.put_u32_le(self.is_copied.into());

        let length = (HEADER_BYTES + bytes[0].len() + bytes[1].len()).next_multiple_of(block_bytes);
        let mut blocks = Blocks::with_capacity(block_bytes, length);
        for piece in [&header[..], &salt.mac(&[offset], &header), bytes[0], bytes[1]] {
            blocks.extend_from_slice(piece);
        }
        blocks.resize(length, 0);
        blocks
    }

    /// The intact records of a whole journal, each with its entries and any copied values.
    pub fn scan(journal: &Bytes, salt: Salt, block_bytes: usize) -> Vec<(Self, [Bytes; 2])> {
        let (mut records, mut end) = (Vec::new(), 0);
        for at in (0..journal.len()).step_by(block_bytes) {
            let header =
                journal.get(at..at + HEADER_BYTES).filter(|it| at >= end && it.starts_with(&MAGIC));
            let Some(record) = header.and_then(|it| Self::parse(salt.verify(&[at as u64], it)?))
            else {
                continue;
            };
            end = at + HEADER_BYTES;
            let copied = record.values.as_ref().filter(|_| record.is_copied);
            let bytes = [&record.entries, copied.unwrap_or(&Part::default())].map(|part| {
                let start = end;
                end += part.place.len();
                Some(journal.slice_ref(journal.get(start..end).filter(|it| part.is(it))?))
            });
            if let [Some(entries), Some(values)] = bytes {
                records.push((record, [entries, values]));
            }
        }
        records
    }

    fn parse(header: &[u8]) -> Option<Self> {
        let mut fields = &header[MAGIC.len()..];
        let number = fields.get_u64_le();
        let (entries, values) = (Part::parse(&mut fields)?, Part::parse(&mut fields)?);
        let values = Some(values).filter(|it| !it.place.is_empty());
        Some(Self { number, entries, values, is_copied: fields.get_u32_le() != 0 })
    }
}

impl Part {
    pub fn is(&self, bytes: &[u8]) -> bool {
        bytes.len() == self.place.len() && crc32fast::hash(bytes) == self.checksum
    }

    fn parse(fields: &mut &[u8]) -> Option<Self> {
        let (file, start) = (fields.get_u64_le().to_le_bytes(), fields.get_u32_le());
        let end = start.checked_add(fields.get_u32_le())?;
        Some(Self { file, place: start..end, checksum: fields.get_u32_le() })
    }
}
