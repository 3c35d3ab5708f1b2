//! A checkpoint on disk: sorted runs of immutable tables, and how rows are spelled in them.

use std::io::ErrorKind;
use std::mem;
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use lsm_tree::table::filter::standard_bloom::Builder as Bloom;
use lsm_tree::{InternalValue, Slice};
use paxos::Slot;
use serde::{Deserialize, Serialize};

use super::block::Item;
use super::table::TableReader;
use super::{Checkpoint, IndexScrub, Mark, lanes};
use crate::merge::{KeyRange, Keyed, Layer, merge};
use crate::{Error, IndexSize, Result, Row, Wait};

/// Rows' keys are stored after this byte, which also allows for the empty key.
const ROW: u8 = 0;

/// Sorts after every row.
pub const LABEL_KEY: &[u8] = &[ROW + 1];

/// Saved as [`DELETED`] with every run, so a tree that lacks it has forgotten all its deletes.
pub const CANARY_KEY: &[u8] = &[ROW + 2];

/// The two parts of [`Checkpoint::derived`]. The first fills the block that holds the label and the
/// last rows, so that reading those does not read megabytes.
pub const DERIVED_KEYS: [&[u8]; 2] = [&[ROW + 3], &[ROW + 4]];
pub const DERIVED_FIRST_BYTES: usize = 4096;

/// The value of a deleted row that the old tree still holds. The library's own tombstones will
/// not do for those: a tree drops them at its lowest level, not knowing what lies beneath.
pub const DELETED: &[u8] = &[];

/// Tables whose keys do not overlap, in order.
pub type Run = Vec<Arc<TableReader>>;

/// Saved in the same table as each checkpoint's rows, so the two never disagree.
#[derive(Clone, Serialize, Deserialize)]
pub struct Label {
    pub mark: Mark,
    /// The first slot that the young tree covers.
    pub young_since: Slot,
    /// Drawn when the young tree is made. Other keepers and shards use the same numbers.
    pub id: u64,
    /// The number and the id of the tree that covers the slots before `young_since`.
    pub old_tree: Option<(u64, u64)>,
}

pub struct Tables {
    /// Newest first.
    runs: Vec<Run>,
    pub label: Label,
    size: IndexSize,
    free: Box<dyn Fn(Vec<Run>) + Send + Sync>,
}

impl Tables {
    /// `trees` are young first. `free` gets their runs back when nobody reads them any more.
    pub fn new(
        trees: &[Vec<Run>],
        free: impl Fn(Vec<Run>) + Send + Sync + 'static,
    ) -> Result<Self> {
        let (runs, old) = (trees.concat(), trees.get(1).map_or(&[][..], Vec::as_slice));
        let bytes = |runs: &[Run]| runs.iter().flatten().map(|table| table.bytes_on_disk()).sum();
        let size = IndexSize {
            young_bytes: bytes(&trees[0]),
            old_bytes: bytes(old),
            old_live_bytes: read_label(old)?.map_or(0, |label| label.mark.totals.live_bytes),
            clear_bytes: runs
                .iter()
                .flatten()
                .filter(|it| it.is_clear())
                .map(|it| it.bytes_on_disk())
                .sum(),
        };
        let label = read_label(&runs)?.ok_or(Error::damaged("the index has lost its label"))?;
        Ok(Self { runs, label, size, free: Box::new(free) })
    }
}

impl Drop for Tables {
    fn drop(&mut self) {
        (self.free)(mem::take(&mut self.runs));
    }
}

impl Checkpoint for Tables {
    fn mark(&self) -> &Mark {
        &self.label.mark
    }

    fn forgotten_below(&self) -> Slot {
        self.label.young_since
    }

    fn derived(&self) -> Result<Bytes> {
        let mut whole = Vec::new();
        for key in DERIVED_KEYS {
            whole.extend(find(&self.runs, key, Wait::ForDisk)?.iter().flat_map(|it| &*it.value));
        }
        Ok(whole.into())
    }

    fn size(&self) -> IndexSize {
        self.size
    }

    fn scrub(&self) -> IndexScrub {
        IndexScrub::of(&self.runs)
    }

    fn get(&self, key: &[u8], wait: Wait) -> Result<Option<Row>> {
        find(&self.runs, &encode_key(key), wait)?.map_or(Ok(None), |item| decode_row(&item))
    }

    fn get_all(&self, keys: &[&[u8]], wait: Wait) -> Vec<Result<Option<Row>>> {
        match wait {
            Wait::ForDisk => lanes::map(keys, |key| self.get(key, wait)),
            _ => {
                // Those that are not to be asked for have been already.
                let needed_disk =
                    |it: &_| wait == Wait::Never || matches!(it, Err(Error::WouldBlock));
                lanes::map_without_waiting(keys, needed_disk, |key| self.get(key, wait))
            }
        }
    }

    fn layers(&self, range: KeyRange<'_>, wait: Wait) -> Vec<Layer<'_>> {
        let (from, to) = encode_range(range);
        self.runs.iter().map(|run| layer(run, from.clone(), to.clone(), wait)).collect()
    }

    fn part_ends(&self, range: KeyRange<'_>, blocks: usize, count: usize) -> Vec<Bytes> {
        let (from, to) = encode_range(range);
        let tables = self.runs.iter().map(|run| tables_from(run, &from));
        let ends = tables.map(|run| run.iter().flat_map(|table| table.block_ends(&from))).kmerge();
        let ends = ends.map(|(key, _)| key).skip(blocks).step_by(blocks);
        // Fences keep only the start of a key. Once two are equal, any number of rows may lie before the next.
        let parts = std::iter::once(&*from).chain(ends).tuple_windows();
        let parts = parts.take_while(|&(start, end)| start < end && *end < *to);
        parts.take(count).map(|(_, end)| Bytes::copy_from_slice(&end[1..])).collect()
    }
}

fn encode_range((from, to): KeyRange) -> (Slice, Slice) {
    let from = Slice::from(encode_key(from));
    (from.clone(), Slice::from(to.map_or(LABEL_KEY.into(), encode_key)).max(from))
}

pub fn read_label(runs: &[Run]) -> Result<Option<Label>> {
    let decode = |item: InternalValue| postcard::from_bytes(&item.value).map_err(unreadable);
    find(runs, LABEL_KEY, Wait::ForDisk)?.map(decode).transpose()
}

pub fn encode_key(key: &[u8]) -> Vec<u8> {
    [&[ROW], key].concat()
}

fn decode_row(item: &InternalValue) -> Result<Option<Row>> {
    if item.is_tombstone() { Ok(None) } else { Row::unpack(&item.value).map_err(unreadable) }
}

fn unreadable(_: postcard::Error) -> Error {
    Error::damaged("the index is not in a format that this version knows")
}

pub fn find(runs: &[Run], key: &[u8], wait: Wait) -> Result<Option<InternalValue>> {
    let hash = Bloom::get_hash(key);
    for table in tables_over(runs, key) {
        if let Some(item) = table.get(key, hash, wait)? {
            return Ok(Some(item));
        }
    }
    Ok(None)
}

/// Asks only the filters, which are in memory.
pub fn may_have(runs: &[Run], key: &[u8]) -> Result<bool> {
    let hash = Bloom::get_hash(key);
    tables_over(runs, key)
        .map(|table| table.may_have(hash))
        .process_results(|mut it| it.contains(&true))
}

fn tables_over<'a>(runs: &'a [Run], key: &[u8]) -> impl Iterator<Item = &'a Arc<TableReader>> {
    runs.iter()
        .filter_map(move |run| tables_from(run, key).first().filter(|it| it.first_key() <= key))
}

/// The newest item of each key, ascending, with labels and tombstones.
pub fn items<'a>(runs: &'a [Run], (from, to): KeyRange<'a>) -> impl Iterator<Item = Result<Item>> {
    let layer = move |run: &'a Run| {
        let mut blocks =
            tables_from(run, from).iter().flat_map(move |table| table.items_by_block(from));
        let mut block = None;
        std::iter::from_fn(move || {
            loop {
                if let Some(item) = block.as_mut().and_then(Iterator::next) {
                    return Some(Ok(item));
                }
                match blocks.next()? {
                    Ok(items) => block = Some(items),
                    Err(error) => return Some(Err(error)),
                }
            }
        })
    };
    let is_past = move |item: &Item| to.is_some_and(|to| item.key() >= to);
    merge(runs.iter().map(layer)).take_while(move |item| !item.as_ref().is_ok_and(is_past))
}

fn tables_from<'a>(run: &'a Run, key: &[u8]) -> &'a [Arc<TableReader>] {
    &run[run.partition_point(|table| table.last_key() < key)..]
}

fn layer(run: &Run, from: Slice, to: Slice, wait: Wait) -> Layer<'_> {
    let tables = tables_from(run, &from);
    let tables = &tables[..tables.partition_point(|table| *table.first_key() < *to)];
    let items = tables.iter().flat_map(move |table| table.range(from.clone(), to.clone(), wait));
    Box::new(items.map(|item| {
        let item = item?;
        Ok((item.key.user_key[1..].into(), decode_row(&item)?))
    }))
}

/// A fault of the device is no damage until it has been [judged](super::failed_reads).
pub fn read_error(error: impl Into<lsm_tree::Error>) -> Error {
    error.into().into()
}

impl From<lsm_tree::Error> for Error {
    fn from(error: lsm_tree::Error) -> Self {
        use ErrorKind::*;
        match error {
            // A file that is gone, short, senseless or in the way is damage; the rest is the disk's.
            lsm_tree::Error::Io(error)
                if !matches!(
                    error.kind(),
                    NotFound
                        | UnexpectedEof
                        | InvalidData
                        | InvalidInput
                        | AlreadyExists
                        | IsADirectory
                        | NotADirectory
                ) =>
            {
                error.into()
            }
            other => Self::damaged(format!("the index is unreadable: {other}")),
        }
    }
}
