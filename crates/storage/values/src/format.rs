//! The bytes of a file: frames, and then a table of where they lie.
//!
//! ```text
//! frame     magic 4 | slot 8 | index 4 | length 4 | payload's checksum 4 | MAC 8 | payload
//! table     block | block | ... | zeros | offset of the first block 4 | cells 4 | MAC 8
//! block     cell | cell | ... | MAC 8
//! cell      slot 8 | index 4 | offset 4 | length 4
//! ```
//!
//! Every MAC also covers the [`FileId`] and its own offset, so nothing that was written for another
//! place can pass, and nothing that a payload holds.

use std::io::{self, ErrorKind};
use std::ops::Range;

use bytes::{Buf, BufMut};
use paxos::{Address, Slot};
use segments::{Disk, FileWriter, MAC_BYTES, Salt, Search, Unreadable};

const MAGIC: [u8; 4] = [0xb1, 0x1d, 0x7a, 0x1e];
pub const HEADER_BYTES: usize = 32;
pub const CELL_BYTES: usize = 20;
pub const TRAILER_BYTES: usize = 16;

/// A block is read whole to find one cell, and fits in a page.
pub const BLOCK_CELLS: usize = 128;
pub const BLOCK_BYTES: usize = BLOCK_CELLS * CELL_BYTES + MAC_BYTES;

/// A recycled file that is too long by no more than this part is filled with zeros instead of cut:
/// freeing even a few blocks can hold up the whole device.
const PADDING_MAX_DIVISOR: u64 = 32;

/// Tells one file from all others.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct FileId {
    pub owner: u64,
    pub serial: u64,
    pub salt: Salt,
}

/// Where one frame lies.
#[derive(Clone, Copy)]
pub struct Cell {
    pub address: Address,
    pub offset: u32,
    /// Of the payload.
    pub len: u32,
}

/// A frame that has yet to be written.
pub struct Frame<'a> {
    pub address: Address,
    pub payload: &'a [u8],
    pub checksum: u32,
}

/// Where a table lies.
#[derive(Clone, Copy)]
pub struct Trailer {
    offset: u32,
    pub cells: usize,
}

impl FileId {
    /// `bytes` without the MAC that ends them, if that is right.
    fn verify(self, offset: u64, bytes: &[u8]) -> Option<&[u8]> {
        self.salt.verify(&[self.owner, self.serial, offset], bytes)
    }

    fn mac(self, offset: u64, bytes: &[u8]) -> [u8; MAC_BYTES] {
        self.salt.mac(&[self.owner, self.serial, offset], bytes)
    }
}

impl Cell {
    #[inline]
    pub fn decode(bytes: &[u8; CELL_BYTES]) -> Self {
        let mut fields = &bytes[..];
        let address = Address { slot: Slot(fields.get_u64_le()), index: fields.get_u32_le() };
        Self { address, offset: fields.get_u32_le(), len: fields.get_u32_le() }
    }

    pub fn frame(&self) -> Range<u64> {
        let start = u64::from(self.offset);
        start..start + HEADER_BYTES as u64 + u64::from(self.len)
    }

    /// What it takes of a file.
    pub fn stored_bytes(&self) -> u64 {
        (HEADER_BYTES + CELL_BYTES) as u64 + u64::from(self.len)
    }

    /// The payload, if `frame` starts with this cell's, intact.
    pub fn payload<'a>(&self, frame: &'a [u8], id: FileId) -> Option<&'a [u8]> {
        Some(self.summed_payload(frame, id)?.0)
    }

    /// With its checksum.
    pub fn summed_payload<'a>(&self, frame: &'a [u8], id: FileId) -> Option<(&'a [u8], u32)> {
        let (found, checksum) = parse_header(frame, self.offset, id)?;
        let payload = checked_payload(frame, found, checksum)?;
        ((found.address, found.len) == (self.address, self.len)).then_some((payload, checksum))
    }
}

impl Trailer {
    /// `bytes` end a file of `file_bytes`.
    pub fn parse(bytes: &[u8], file_bytes: u64, id: FileId) -> Option<Self> {
        let mut fields = id.verify(file_bytes.checked_sub(TRAILER_BYTES as u64)?, bytes)?;
        let trailer = Self {
            offset: fields.try_get_u32_le().ok()?,
            cells: fields.try_get_u32_le().ok()? as usize,
        };
        (trailer.place_of(0..trailer.cells.div_ceil(BLOCK_CELLS)).end <= file_bytes)
            .then_some(trailer)
    }

    pub fn place_of(&self, blocks: Range<usize>) -> Range<u64> {
        let at = |block| u64::from(self.offset) + table_bytes(self.cells.min(block * BLOCK_CELLS));
        at(blocks.start)..at(blocks.end)
    }
}

impl<'a> Frame<'a> {
    pub fn new(address: Address, payload: &'a [u8]) -> Self {
        Self { address, payload, checksum: crc32fast::hash(payload) }
    }

    fn header(&self, cell: Cell, id: FileId) -> [u8; HEADER_BYTES] {
        let mut header = [0; HEADER_BYTES];
        let (covered, mac) = header.split_at_mut(HEADER_BYTES - MAC_BYTES);
        let mut fields = &mut *covered;
        fields.put_slice(&MAGIC);
        put_address(cell.address, &mut fields);
        fields.put_u32_le(cell.len);
        fields.put_u32_le(self.checksum);
        mac.copy_from_slice(&id.mac(cell.offset.into(), covered));
        header
    }
}

/// Writes them in one go, and adds where they lie to `cells`.
pub fn put_frames(
    frames: &[Frame],
    id: FileId,
    to: &mut FileWriter,
    cells: &mut Vec<Cell>,
) -> io::Result<()> {
    let (mut offset, mut headers) = (to.offset(), Vec::with_capacity(frames.len()));
    for frame in frames {
        let len = frame.payload.len().try_into().expect("below 4 GiB");
        let cell = Cell { address: frame.address, offset, len };
        headers.push(frame.header(cell, id));
        cells.push(cell);
        offset += HEADER_BYTES as u32 + len;
    }
    let pieces = headers.iter().zip(frames).flat_map(|(header, it)| [&header[..], it.payload]);
    to.put_all(&Vec::from_iter(pieces))
}

/// The intact frames of a whole file, ascending.
pub fn scan(mut file: Search, id: FileId) -> Result<Vec<Cell>, Unreadable> {
    let (mut cells, mut at) = (Vec::<Cell>::new(), 0);
    let parse = |offset: usize, header: &[u8]| parse_header(header, offset as u32, id);
    while let Some((cell, checksum)) = file.find(at, &MAGIC, HEADER_BYTES, parse)? {
        // A damaged payload is skipped too, or forged headers could have each byte summed again and again.
        at = cell.frame().end as usize;
        if file.sums_to(cell.offset as usize + HEADER_BYTES..at, checksum)?
            && cells.last().is_none_or(|last| last.address < cell.address)
        {
            cells.push(cell);
        }
    }
    Ok(cells)
}

/// Every frame with an intact payload, whoever wrote it and for whichever file.
pub fn scan_unsalted(file: &[u8]) -> Vec<Cell> {
    // A file full of headers that each claim the rest of it would otherwise take quadratic time.
    let (mut cells, mut end, mut patience_bytes) = (Vec::new(), 0, 8 * file.len());
    for at in memchr::memmem::find_iter(file, &MAGIC) {
        let header =
            file.get(at..at + HEADER_BYTES).zip(u32::try_from(at).ok()).filter(|_| at >= end);
        if let Some((cell, checksum)) = header.and_then(|(it, offset)| parse_fields(it, offset))
            && cell.frame().end <= file.len() as u64
            && let Some(left) = patience_bytes.checked_sub(cell.len as usize)
        {
            patience_bytes = left;
            if checked_payload(&file[at..], cell, checksum).is_some() {
                end = cell.frame().end as usize;
                cells.push(cell);
            }
        }
    }
    cells
}

/// Where the blocks lie, if the file ends with a table of exactly `cells`. MACs are passed over.
pub fn table_of(file: &[u8], cells: &[Cell]) -> Option<Range<usize>> {
    let (before, trailer) = file.split_last_chunk::<TRAILER_BYTES>()?;
    let mut fields = &trailer[..];
    let (start, count) = (fields.get_u32_le() as usize, fields.get_u32_le() as usize);
    let place = start..start + table_bytes(count) as usize;
    let mut blocks = before.get(place.clone())?.chunks(BLOCK_BYTES).zip(cells.chunks(BLOCK_CELLS));
    (count == cells.len()
        && cells.last()?.frame().end <= start as u64
        && blocks.all(|(block, cells)| block.starts_with(&encode_block(cells))))
    .then_some(place)
}

/// Ends the file with its table, and syncs it. Returns None if the disk has no room for that.
pub fn put_table(
    cells: &[Cell],
    id: FileId,
    disk: &dyn Disk,
    to: &mut FileWriter,
) -> io::Result<Option<Trailer>> {
    let needed = u64::from(to.offset()) + table_bytes(cells.len()) + TRAILER_BYTES as u64;
    let length = to.file().length()?;
    let least = if length <= needed + needed / PADDING_MAX_DIVISOR { length } else { 0 };
    let (trailer, table) = encode_table(cells, id, to.offset(), least, disk.block_bytes());
    let end = u64::from(to.offset()) + table.len() as u64;
    if length > end {
        to.file().shorten(end)?;
    }
    match to.put(&table).and_then(|()| to.sync()) {
        Ok(()) => Ok(Some(trailer)),
        Err(error) if matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) => {
            Ok(None)
        }
        Err(error) => Err(error),
    }
}

/// All that follows the frames, from `offset`, in a file of whole blocks and at least `least_bytes`.
pub fn encode_table(
    cells: &[Cell],
    id: FileId,
    offset: u32,
    least_bytes: u64,
    block_bytes: usize,
) -> (Trailer, Vec<u8>) {
    let needed = u64::from(offset) + table_bytes(cells.len()) + TRAILER_BYTES as u64;
    let length = needed.max(least_bytes).next_multiple_of(block_bytes as u64) - u64::from(offset);
    let put_checked = |bytes: &[u8], to: &mut Vec<u8>| {
        let mac = id.mac(u64::from(offset) + to.len() as u64, bytes);
        to.extend_from_slice(bytes);
        to.extend_from_slice(&mac);
    };
    let mut table = Vec::with_capacity(length as usize);
    cells.chunks(BLOCK_CELLS).for_each(|block| put_checked(&encode_block(block), &mut table));
    table.resize(length as usize - TRAILER_BYTES, 0);
    put_checked([offset, cells.len() as u32].map(u32::to_le_bytes).as_flattened(), &mut table);
    (Trailer { offset, cells: cells.len() }, table)
}

/// The cells of the blocks that were read from `place`. None if any is damaged.
pub fn parse_blocks(bytes: &[u8], place: Range<u64>, id: FileId) -> Option<Vec<Cell>> {
    let mut cells = Vec::with_capacity(bytes.len() / CELL_BYTES);
    for (block, offset) in bytes.chunks(BLOCK_BYTES).zip(place.clone().step_by(BLOCK_BYTES)) {
        cells.extend(id.verify(offset, block)?.as_chunks().0.iter().map(Cell::decode));
    }
    let is_whole = bytes.len() as u64 == place.end - place.start;
    (is_whole && cells.iter().all(|cell| cell.address < Address::END)).then_some(cells)
}

/// The cell that the header at the start of `frame` describes, and the checksum of its payload.
pub fn parse_header(frame: &[u8], offset: u32, id: FileId) -> Option<(Cell, u32)> {
    parse_fields(id.verify(offset.into(), frame.get(..HEADER_BYTES)?)?, offset)
}

fn parse_fields(header: &[u8], offset: u32) -> Option<(Cell, u32)> {
    let mut fields = header.strip_prefix(&MAGIC)?;
    let cell = Cell { address: take_address(&mut fields)?, offset, len: fields.get_u32_le() };
    Some((cell, fields.get_u32_le()))
}

fn checked_payload(frame: &[u8], cell: Cell, checksum: u32) -> Option<&[u8]> {
    frame[HEADER_BYTES..].get(..cell.len as usize).filter(|it| crc32fast::hash(it) == checksum)
}

pub fn encode_block(cells: &[Cell]) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(BLOCK_BYTES);
    for cell in cells {
        put_address(cell.address, &mut bytes);
        bytes.put_u32_le(cell.offset);
        bytes.put_u32_le(cell.len);
    }
    bytes
}

pub fn table_bytes(cells: usize) -> u64 {
    (cells * CELL_BYTES + cells.div_ceil(BLOCK_CELLS) * MAC_BYTES) as u64
}

fn put_address(address: Address, to: &mut impl BufMut) {
    to.put_u64_le(address.slot.0);
    to.put_u32_le(address.index);
}

fn take_address(from: &mut &[u8]) -> Option<Address> {
    Some(Address { slot: Slot(from.get_u64_le()), index: from.get_u32_le() })
        .filter(|&address| address < Address::END)
}
