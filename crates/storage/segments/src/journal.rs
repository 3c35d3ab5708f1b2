//! The [`Journal`] makes what a batch adds to two files durable in one step: its entries in the log's
//! tail, and its values in a [`Companion`] file. See `journal/one-sync.md`.
//!
//! It is a small file of [`Record`]s, which say which bytes belong where in those two. Only the
//! record is synced. The files get the same bytes through the page cache, with no padding. Many
//! values are not copied: their file is synced side by side with a record that has their checksum.
//!
//! When the journal is full, both files are synced, and it is written over from its start. After a
//! crash, [`replay`] puts back what the files have lost, so no other recovery knows of the journal.
//! A record names its files as they are called while they grow. A file is synced before it is
//! renamed, and what lies at an offset never changes, so an old record can bring nothing back.

mod record;
mod recovery;

use std::sync::{Arc, mpsc};

pub(crate) use self::record::header_bytes_ending;
pub use self::record::is_journal;
use self::record::{Part, Record};
pub use self::recovery::{as_replayed, replay};
use crate::{Disk, Error, File, FileWriter, Result, Salt};

/// At the peak a keeper's headers fill this in a hundred batches.
const BYTES_MAX: u64 = 2 << 20;

/// Above this, half a block of padding is under 7%. It is well below the leader's least window of
/// 128 KiB, so the batches that an overloaded disk gets are not written twice.
const COPIED_BYTES_MAX: u64 = 32 << 10;

/// Space is taken ahead of need only on a disk that has room for so many journals.
const ROOM_FACTOR: u64 = 32;

/// A growing file whose new bytes must be durable no later than the log's new entries.
pub struct Companion<'a> {
    pub name: &'a str,
    /// It must [keep a checksum](FileWriter::keep_checksum).
    pub writer: &'a mut FileWriter,
    /// About how long the file will get.
    pub full_bytes: u64,
}

/// The sizes that follow from that of a segment.
#[derive(Clone, Copy)]
pub struct Sizes {
    pub journal_bytes: u64,
    /// With more than this for one file, padding costs less than writing the bytes twice.
    pub copied_bytes_max: usize,
}

pub struct Journal {
    name: String,
    salt: Salt,
    file: Arc<dyn File>,
    sizes: Sizes,
    /// Where the next record will lie.
    offset: u64,
    records: u64,
    /// No record in the file, written over or not, has an earlier entry.
    pub first_entry: u64,
}

impl Sizes {
    pub fn new(segment_bytes: u64, block_bytes: usize) -> Self {
        let block_bytes = block_bytes as u64;
        let least_bytes = segment_bytes.min(64 * block_bytes);
        let journal_bytes =
            (segment_bytes / 4).clamp(least_bytes, BYTES_MAX).next_multiple_of(block_bytes);
        let copied_bytes_max = (journal_bytes / 2).min(16 * block_bytes).min(COPIED_BYTES_MAX);
        Self { journal_bytes, copied_bytes_max: copied_bytes_max as usize }
    }

    /// If not, the journal gives its space back, and each batch takes a sync of both files.
    pub fn has_room_on(self, disk: &dyn Disk) -> Result<bool> {
        Ok(disk.free_bytes()? / ROOM_FACTOR >= self.journal_bytes)
    }

    /// Lengthens a file that is about to be synced, and returns whether it could. Records are only
    /// written for bytes within a file's durable length, so replaying them needs no space.
    pub fn reserve(self, writer: &mut FileWriter, full_bytes: u64) -> Result<bool> {
        let wanted = u64::from(writer.offset()) + self.journal_bytes / 2;
        Ok(writer.reserve(wanted.min(full_bytes + self.copied_bytes_max as u64))?)
    }
}

impl Journal {
    /// None if the disk is full. Writing it whole first spares each later sync a change of metadata.
    pub fn create(disk: &dyn Disk, sizes: Sizes, first_entry: u64) -> Result<Option<Self>> {
        let salt = Salt::draw(disk)?;
        let name = record::journal_name(salt);
        let create = || {
            let file = disk.open_to_write(&name)?;
            file.write_at(0, &vec![0; sizes.journal_bytes as usize])?;
            file.sync()?;
            disk.sync_names()?;
            Ok(file)
        };
        match create() {
            Ok(file) => {
                Ok(Some(Self { name, salt, file, sizes, offset: 0, records: 0, first_entry }))
            }
            Err(Error::Full) => Ok(crate::seal::unless_missing(disk.remove(&name)).map(|()| None)?),
            Err(error) => Err(error),
        }
    }

    /// Whether [`Journal::commit`] can take `entry_bytes` of entries.
    pub fn has_room(&self, entry_bytes: usize, companion: Option<&Companion>) -> bool {
        let copied = companion.and_then(|it| self.copy_of(it.writer)).unwrap_or_default();
        let record_bytes = record::HEADER_BYTES + entry_bytes + copied.len();
        self.offset + record_bytes as u64 <= self.sizes.journal_bytes
    }

    /// Makes durable all that has been put into the two writers. The tail's [`FileWriter::can_hold`] it.
    pub fn commit(
        &mut self,
        disk: &dyn Disk,
        (tail_name, tail): (&str, &mut FileWriter),
        companion: Option<Companion>,
    ) -> Result<()> {
        let companion = companion.filter(|it| !it.writer.uncommitted().is_empty());
        let entries = tail.held().expect("the tail can hold them");
        let copied = companion.as_ref().and_then(|it| self.copy_of(it.writer));
        let part = |name, writer: &FileWriter, checksum| Part {
            file: record::file_id(self.salt, name),
            place: writer.uncommitted(),
            checksum,
        };
        let record = Record {
            number: self.records,
            entries: part(tail_name, tail, crc32fast::hash(entries)),
            values: companion.as_ref().map(|it| part(it.name, it.writer, it.writer.checksum())),
            is_copied: copied.is_some(),
        };
        let (file, offset) = (self.file.clone(), self.offset);
        let bytes = [entries, copied.unwrap_or_default()];
        let blocks = record.encode(bytes, self.salt, offset, disk.block_bytes());
        (self.offset, self.records) = (offset + blocks.len() as u64, self.records + 1);
        let write_record = move || file.write_at(offset, &blocks).and_then(|()| file.sync());

        match companion {
            Some(Companion { writer, full_bytes, .. }) if !record.is_copied => {
                let (done, outcome) = mpsc::sync_channel(1);
                disk.start(Box::new(move || _ = done.send(write_record())));
                let synced = self.sync_companion(disk, writer, full_bytes);
                outcome.recv().expect("the disk runs every job")?;
                synced?;
            }
            Some(Companion { writer, .. }) => {
                write_record()?;
                writer.write_through()?;
            }
            None => write_record()?,
        }
        // Last, since entries that are found in the tail count without their record.
        Ok(tail.write_through()?)
    }

    /// Both files must have been synced since the last record.
    pub fn rewind(&mut self) {
        self.offset = 0;
    }

    /// The same.
    pub fn erase(self, disk: &dyn Disk) -> Result<()> {
        Ok(crate::seal::unless_missing(disk.remove(&self.name))?)
    }

    fn sync_companion(&self, disk: &dyn Disk, writer: &mut FileWriter, bytes: u64) -> Result<()> {
        if writer.uncommitted().len() <= self.sizes.copied_bytes_max
            && self.sizes.has_room_on(disk)?
        {
            self.sizes.reserve(writer, bytes)?;
        }
        Ok(writer.sync()?)
    }

    fn copy_of<'a>(&self, writer: &'a FileWriter) -> Option<&'a [u8]> {
        writer.held().filter(|bytes| bytes.len() <= self.sizes.copied_bytes_max)
    }
}
