//! The list of live values is saved in a file now and then, so that a start need not wait for a census.
//!
//! The file is of one slot, and the headers after that bring it up to date. It is written and read
//! in steps, a part at a time. Each part is its length, its checksum and a [`Part`], padded to whole
//! blocks. A file that is damaged, of another log or behind the trim point is ignored.

use std::sync::Arc;

use bytes::Bytes;
use paxos::{Address, Addresses, ClusterId, DealingId, ShardId, Slot};
use segments::{Disk, File};
use serde::{Deserialize, Serialize};

use super::address_set::AddressSet;
use crate::Result;
use crate::index::Mark;

const NAME: &str = "live-list";
const UNFINISHED_NAME: &str = "live-list.new";

/// About what a value takes in the file.
pub(super) const VALUE_BYTES: u64 = 6;
const PART_VALUES: usize = 1 << 16;
const PART_BYTES_MAX: usize = 32 * PART_VALUES;
const PREFIX_BYTES: usize = 8;
/// Some tens of milliseconds.
const PARTS_PER_STEP: usize = 16;

pub(super) struct Saver {
    file: Arc<dyn File>,
    offset: u64,
    origin: Origin,
    set: AddressSet<u32>,
    next: Option<Address>,
}

pub(super) struct Loader {
    file: Arc<dyn File>,
    offset: u64,
    origin: Origin,
    pub set: AddressSet<u32>,
    next: Option<Address>,
}

/// The log that a list is of, and where that ended.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Origin {
    cluster: ClusterId,
    shard: ShardId,
    end: Slot,
    last: DealingId,
}

/// The values from `from` up to `next`, or else all the rest.
#[derive(Serialize, Deserialize)]
struct Part {
    origin: Origin,
    from: Address,
    next: Option<Address>,
    addresses: Addresses,
    fingerprints: Bytes,
}

impl Saver {
    /// `set` is what lived at `end`. None if `mark` has trimmed that far.
    pub fn begin(
        disk: &dyn Disk,
        mark: &Mark,
        set: AddressSet<u32>,
        end: Slot,
    ) -> Result<Option<Self>> {
        let Some(origin) = Origin::of(mark, end) else { return Ok(None) };
        _ = disk.remove(UNFINISHED_NAME);
        let file = disk.open_to_write(UNFINISHED_NAME)?;
        Ok(Some(Self { file, offset: 0, origin, set, next: Some(Address::default()) }))
    }

    /// Returns true once the file is in place.
    pub fn step(&mut self, disk: &dyn Disk) -> Result<bool> {
        for _ in 0..PARTS_PER_STEP {
            let Some(from) = self.next else {
                self.file.sync()?;
                _ = disk.remove(NAME);
                disk.rename(UNFINISHED_NAME, NAME)?;
                return Ok(true);
            };
            let (mut values, mut fingerprints) = (self.set.noted_from(from), Vec::new());
            let some = values.by_ref().take(PART_VALUES);
            let addresses =
                some.inspect(|it| fingerprints.extend(it.1.to_le_bytes())).map(|it| it.0).collect();
            self.next = values.next().map(|it| it.0);
            let (origin, next, fingerprints) = (self.origin, self.next, fingerprints.into());
            let part = Part { origin, from, next, addresses, fingerprints };
            let part = postcard::to_stdvec(&part).expect("a Vec has room");
            let [length, check] = [part.len() as u32, crc32fast::hash(&part)].map(u32::to_le_bytes);
            let mut blocks = [&length, &check, &part[..]].concat();
            blocks.resize(blocks.len().next_multiple_of(disk.block_bytes()), 0);
            self.file.write_cached(self.offset, &blocks)?;
            self.offset += blocks.len() as u64;
        }
        // One sync of a whole large file would pass for a hung disk.
        self.file.sync()?;
        Ok(false)
    }
}

impl Loader {
    /// None unless there is a file that the log of `mark` can bring up to date.
    pub fn begin(disk: &dyn Disk, mark: &Mark) -> Option<Self> {
        let file = disk.open(NAME).ok()?;
        let origin = read_part(&*file, 0)?.0.origin;
        let (set, next) = (AddressSet::default(), Some(Address::default()));
        (Origin::of(mark, origin.end)? == origin).then_some(Self {
            file,
            offset: 0,
            origin,
            set,
            next,
        })
    }

    /// The set is of the values that lived once the slots below this were applied.
    pub fn end(&self) -> Slot {
        self.origin.end
    }

    /// Returns true once it has the whole set, and None if the file is damaged.
    pub fn step(&mut self, disk: &dyn Disk) -> Option<bool> {
        for _ in 0..PARTS_PER_STEP {
            let Some(from) = self.next else { break };
            let (part, bytes) = read_part(&*self.file, self.offset)?;
            if (part.origin, part.from) != (self.origin, from) {
                return None;
            }
            let fingerprints = part.fingerprints.as_chunks().0.iter().copied();
            let values = part.addresses.iter().zip(fingerprints.map(u32::from_le_bytes));
            self.set.insert_noted(&Vec::from_iter(values));
            self.next = part.next;
            self.offset += bytes.next_multiple_of(disk.block_bytes()) as u64;
        }
        let is_plausible = self.set.last().is_none_or(|it| it.slot < self.origin.end);
        is_plausible.then_some(self.next.is_none())
    }
}

impl Origin {
    fn of(mark: &Mark, end: Slot) -> Option<Self> {
        let last = mark.chain.dealing(Slot(end.0.checked_sub(1)?))?;
        Some(Self { cluster: mark.cluster, shard: mark.shard, end, last })
    }
}

/// The files need not exist.
pub(super) fn remove(disk: &dyn Disk) {
    _ = [NAME, UNFINISHED_NAME].map(|name| disk.remove(name));
}

/// Also returns how many bytes it takes.
fn read_part(file: &dyn File, offset: u64) -> Option<(Part, usize)> {
    let prefix = file.read_at(offset, PREFIX_BYTES).ok()?;
    let &[length, check] = prefix.as_chunks().0 else { return None };
    let length = (u32::from_le_bytes(length) as usize).min(PART_BYTES_MAX);
    let bytes = file.read_at(offset + PREFIX_BYTES as u64, length).ok()?;
    let is_intact = crc32fast::hash(&bytes) == u32::from_le_bytes(check);
    Some((postcard::from_bytes(&bytes).ok().filter(|_| is_intact)?, PREFIX_BYTES + length))
}
