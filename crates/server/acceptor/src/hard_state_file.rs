//! The [`HardStateFile`] keeps the hard state, and the seat that it belongs to, in two copies:
//!
//! ```text
//! checksum 4 | length 4 | format version 4 | seat and hard state | padding
//! ```
//!
//! They are overwritten one after the other, so a crash tears at most one, and rot in one loses
//! nothing. A full disk can still take a promise: they are overwritten in place, or at the ballast's cost.

use std::io::ErrorKind;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use paxos::acceptor::Seat;
use paxos::{AcceptorId, ClusterId, HardState, ShardId};
use segments::{Disk, File};
use serde::{Deserialize, Serialize};
use wire::Message;

use crate::{Error, Result};

pub const NAMES: [&str; 2] = ["ledger.a", "ledger.b"];

/// Also the version of the entries in the log.
const VERSION: u32 = 4;

/// The checksum, the length and the version.
const HEADER_BYTES: usize = 12;

/// 64 KiB on a real disk: room for the runs of more than a thousand leaders.
const RESERVED_BLOCKS: usize = 16;

pub struct HardStateFile {
    seat: Seat,
    copies: [Arc<dyn File>; 2],
    block_bytes: usize,
    /// What both copies should start with.
    saved: Vec<u8>,
}

/// The two copies as they were found. `None` stands for one that is missing or damaged.
pub struct Copies([Option<(Seat, HardState)>; 2]);

#[derive(Serialize, Deserialize)]
struct Stored(ClusterId, ShardId, AcceptorId, HardState);

impl Message for Stored {
    /// More than a promise can repeat of it.
    const HEAD_BYTES_MAX: usize = 2 * paxos::Reply::HEAD_BYTES_MAX;
}

impl Copies {
    /// One that cannot be read is passed over only beside an intact one. Nothing rests on a hard
    /// state until both have it.
    pub fn read(disk: &dyn Disk) -> Result<Self> {
        let copies = NAMES.map(|name| read_copy(disk, name));
        let has_intact = copies.iter().any(|it| matches!(it, Ok(Some(_))));
        let [first, second] = copies.map(|copy| match copy {
            Err(Error::Disk(segments::Error::Unreadable(_))) if has_intact => Ok(None),
            copy => copy,
        });
        Ok(Self([first?, second?]))
    }

    /// The first copy is written first, so it is never the older.
    pub fn newest(&self) -> Option<&(Seat, HardState)> {
        self.0.iter().flatten().next()
    }

    pub fn intact(&self) -> usize {
        self.0.iter().flatten().count()
    }
}

impl HardStateFile {
    /// Makes both copies say `hard_state`, which must be as good as the newest of those `found`.
    pub fn create(
        disk: &dyn Disk,
        found: &Copies,
        seat: Seat,
        hard_state: &HardState,
    ) -> Result<Self> {
        let copies = [disk.open_to_write(NAMES[0])?, disk.open_to_write(NAMES[1])?];
        disk.sync_names()?;
        let mut file = Self { seat, copies, block_bytes: disk.block_bytes(), saved: Vec::new() };
        // The copy that was believed must not be at risk until the other is whole.
        let order = if found.0[0].is_some() { [1, 0] } else { [0, 1] };
        file.write(hard_state, order, RESERVED_BLOCKS)?;
        Ok(file)
    }

    pub fn save(&mut self, hard_state: &HardState) -> Result<()> {
        self.write(hard_state, [0, 1], 1)
    }

    /// Writes again any copy that the device no longer holds. A sound one is never put at risk.
    pub fn scrub(&mut self, disk: &dyn Disk) -> Result<()> {
        for (copy, name) in NAMES.into_iter().enumerate() {
            // By name, since an open file goes on reading well after someone has deleted it.
            let found = disk.open(name).map(|file| file.read_from_device(0, self.saved.len()));
            if !matches!(found, Ok(Ok(found)) if found == self.saved) {
                tracing::warn!("{name} is damaged, and is written again");
                self.copies[copy] = disk.open_to_write(name)?;
                self.write_copy(copy)?;
                disk.sync_names()?;
            }
        }
        Ok(())
    }

    fn write(
        &mut self,
        hard_state: &HardState,
        order: [usize; 2],
        blocks_min: usize,
    ) -> Result<()> {
        let Seat { cluster, shard, number } = self.seat;
        let stored = wire::encode(Stored(cluster, shard, number, hard_state.clone())).concat();
        let covered = [&VERSION.to_le_bytes()[..], &stored].concat();
        let mut bytes = Vec::new();
        bytes.put_u32_le(crc32fast::hash(&covered));
        bytes.put_u32_le(u32::try_from(covered.len()).expect("a hard state is small"));
        bytes.put_slice(&covered);
        bytes.resize(bytes.len().div_ceil(self.block_bytes).max(blocks_min) * self.block_bytes, 0);
        self.saved = bytes;
        order.into_iter().try_for_each(|copy| self.write_copy(copy))
    }

    fn write_copy(&self, copy: usize) -> Result<()> {
        self.copies[copy].write_at(0, &self.saved)?;
        Ok(self.copies[copy].sync()?)
    }
}

fn read_copy(disk: &dyn Disk, name: &str) -> Result<Option<(Seat, HardState)>> {
    let file = match disk.open(name) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        file => file?,
    };
    let length = file.length()?.min((HEADER_BYTES + Stored::HEAD_BYTES_MAX) as u64);
    let bytes = file.read_at(0, length as usize).map_err(segments::Error::from)?;
    Ok(decode(bytes.into())?.map(|(_, seat, hard_state)| (seat, hard_state)))
}

/// Also returns how much of `bytes` that took.
pub fn decode(bytes: Bytes) -> Result<Option<(usize, Seat, HardState)>> {
    let Some((version, stored)) = unwrap(bytes) else { return Ok(None) };
    let length = HEADER_BYTES + stored.len();
    if version != VERSION {
        return Err(Error::Version(version));
    }
    // Its checksum holds, so it is as some build wrote it, and is no damage.
    let Stored(cluster, shard, number, hard_state) =
        wire::decode(stored).map_err(|_| Error::Encoding)?;
    if !hard_state.is_well_formed() {
        return Err(Error::Encoding);
    }
    Ok(Some((length, Seat { cluster, shard, number }, hard_state)))
}

/// The version and what follows it, if the checksum holds.
fn unwrap(mut bytes: Bytes) -> Option<(u32, Bytes)> {
    let (checksum, length) = (bytes.try_get_u32_le().ok()?, bytes.try_get_u32_le().ok()?);
    bytes.truncate(length as usize);
    (crc32fast::hash(&bytes) == checksum).then_some(())?;
    Some((bytes.try_get_u32_le().ok()?, bytes))
}
