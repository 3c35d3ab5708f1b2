//! Writes one table. Every block is encrypted under the table's own key, with its offset as the nonce.
//!
//! ```text
//! rows | rows | ... | filter | fences
//! ```
//!
//! The `lsm-tree` library encodes the filter. The tree's manifest has the [`Listing`],
//! without which the file says nothing, so no other table's file or block can pass for one of these.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use lsm_tree::table::filter::standard_bloom::Builder as Bloom;
use segments::Cipher;

use super::block::BlockBuilder;
use super::fences::Fences;
use super::table::{Form, Listing, Span};
use crate::{Keyring, Result};

/// Of keys and rows, at least.
const BLOCK_BYTES: usize = 4096;
const WRITE_BYTES: usize = 256 << 10;

/// One lookup in a hundred reads a block in vain.
const FILTER_BITS_PER_KEY: f32 = 10.0;

pub struct TableWriter {
    id: u64,
    output: Output,
    block: BlockBuilder,
    hashes: Vec<u64>,
    fences: Fences,
    first_key: Vec<u8>,
    /// Of the last whole block.
    last_key: Vec<u8>,
}

struct Output {
    file: File,
    cipher: Cipher,
    unwritten: Vec<u8>,
    offset: u64,
}

impl TableWriter {
    /// It must then be given at least one row.
    pub fn create(path: &Path, id: u64, keyring: &Keyring) -> Result<Self> {
        let create =
            || File::options().write(true).create(true).truncate(true).mode(0o600).open(path);
        // A tree whose folder has gone is damaged.
        let file = descriptors::wait_for(create).map_err(lsm_tree::Error::Io)?;
        let cipher = keyring.draw_from_system()?;
        let output = Output { file, cipher, unwritten: Vec::new(), offset: 0 };
        let (block, hashes, fences, first_key, last_key) = Default::default();
        Ok(Self { id, output, block, hashes, fences, first_key, last_key })
    }

    /// Of its whole blocks.
    pub fn bytes(&self) -> u64 {
        self.output.offset
    }

    /// Keys must ascend. None makes a tombstone.
    pub fn push(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<()> {
        if self.hashes.is_empty() {
            self.first_key = key.into();
        }
        self.hashes.push(Bloom::get_hash(key));
        self.block.push(key, value);
        if self.block.row_bytes >= BLOCK_BYTES {
            self.end_block()?;
        }
        Ok(())
    }

    /// The file is synced, but not its name.
    pub fn finish(mut self) -> Result<Listing> {
        if !self.block.is_empty() {
            self.end_block()?;
        }
        let Self { id, mut output, hashes, fences, first_key, last_key, .. } = self;
        let mut filter = Bloom::with_bpk(hashes.len(), FILTER_BITS_PER_KEY);
        hashes.into_iter().for_each(|hash| filter.set_with_hash(hash));
        let filter = Some(output.put(&filter.build())?);
        let fences = output.put(&postcard::to_stdvec(&fences).expect("a Vec has room"))?;
        output.file.write_all(&output.unwritten)?;
        output.file.sync_all()?;
        let form = Form::Encrypted(output.cipher.id());
        Ok(Listing { id, first_key, last_key, bytes: output.offset, filter, fences, form })
    }

    fn end_block(&mut self) -> Result<()> {
        self.last_key = self.block.last_key();
        let (offset, size) = self.output.put(self.block.finish(&self.hashes))?;
        self.block.clear();
        self.fences.push(&self.last_key, offset, size.into())
    }
}

impl Output {
    fn put(&mut self, block: &[u8]) -> Result<Span> {
        let span = (self.offset, (block.len() + Cipher::OVERHEAD_BYTES) as u32);
        self.cipher.encrypt((self.offset, 0), block, &mut self.unwritten);
        self.offset += u64::from(span.1);
        if self.unwritten.len() >= WRITE_BYTES {
            self.file.write_all(&self.unwritten)?;
            self.unwritten.clear();
        }
        Ok(span)
    }
}
