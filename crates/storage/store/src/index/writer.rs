//! Writes one table. Every block is encrypted under the table's own key, with its offset as the nonce.
//!
//! ```text
//! rows | rows | ... | filter | fences
//! ```
//!
//! The `lsm-tree` library encodes the rows and the filter. The tree's manifest has the [`Listing`],
//! without which the file says nothing, so no other table's file or block can pass for one of these.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use lsm_tree::InternalValue;
use lsm_tree::table::DataBlock;
use lsm_tree::table::filter::standard_bloom::Builder as Bloom;
use segments::Cipher;

use super::fences::Fences;
use super::table::{Form, Listing, Span};
use crate::{Keyring, Result};

/// Of keys and rows, at least.
const BLOCK_BYTES: usize = 4096;
const WRITE_BYTES: usize = 256 << 10;

/// Nearly all reads are of one key. These spare them a search through each block.
const HASH_RATIO: f32 = 1.33;
const RESTART_INTERVAL: u8 = 8;

/// One lookup in a hundred reads a block in vain.
const FILTER_BITS_PER_KEY: f32 = 10.0;

struct Output {
    file: File,
    cipher: Cipher,
    unwritten: Vec<u8>,
    offset: u64,
}

/// Takes ascending `items`, at least one, until the table has `bytes_max`. The file is synced, but not its name.
pub fn write_table(
    (path, id): (&Path, u64),
    keyring: &Keyring,
    items: &mut impl Iterator<Item = Result<InternalValue>>,
    bytes_max: u64,
) -> Result<Listing> {
    let create = || File::options().write(true).create(true).truncate(true).mode(0o600).open(path);
    // A tree whose folder has gone is damaged.
    let file = descriptors::wait_for(create).map_err(lsm_tree::Error::Io)?;
    let cipher = keyring.draw_from_system()?;
    let mut output = Output { file, cipher, unwritten: Vec::new(), offset: 0 };
    let (mut hashes, mut fences, mut encoded) = (Vec::new(), Fences::default(), Vec::new());
    let (mut block, mut first_key, mut last_key) = (Vec::new(), None, None);
    while output.offset < bytes_max
        && let block @ [first, ..] = next_block(items, &mut block)?
    {
        encoded.clear();
        DataBlock::encode_into(&mut encoded, block, RESTART_INTERVAL, HASH_RATIO)?;
        let (offset, size) = output.put(&encoded)?;
        first_key.get_or_insert_with(|| first.key.user_key.to_vec());
        let last_key = last_key.insert(block[block.len() - 1].key.user_key.to_vec());
        fences.push(last_key, offset, size.into())?;
        hashes.extend(block.iter().map(|item| Bloom::get_hash(&item.key.user_key)));
    }
    let (first_key, last_key) = first_key.zip(last_key).expect("there is an item");
    let mut filter = Bloom::with_bpk(hashes.len(), FILTER_BITS_PER_KEY);
    hashes.into_iter().for_each(|hash| filter.set_with_hash(hash));
    let filter = Some(output.put(&filter.build())?);
    let fences = output.put(&postcard::to_stdvec(&fences).expect("a Vec has room"))?;
    output.file.write_all(&output.unwritten)?;
    output.file.sync_all()?;
    let form = Form::Encrypted(output.cipher.id());
    Ok(Listing { id, first_key, last_key, bytes: output.offset, filter, fences, form })
}

fn next_block<'a>(
    items: &mut impl Iterator<Item = Result<InternalValue>>,
    block: &'a mut Vec<InternalValue>,
) -> Result<&'a [InternalValue]> {
    let mut bytes = 0;
    block.clear();
    while bytes < BLOCK_BYTES
        && let Some(item) = items.next().transpose()?
    {
        bytes += item.key.user_key.len() + item.value.len();
        block.push(item);
    }
    Ok(block)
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
