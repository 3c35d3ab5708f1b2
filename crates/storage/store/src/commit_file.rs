//! The [`CommitFile`] records a commit point that no later entry vouches for.
//!
//! The commit points in [records](crate::record) are not enough in two cases. The last entries of
//! an idle log have no successor. And a trim must not rest on the word of an uncommitted entry,
//! which may yet be truncated or torn.
//!
//! It is an empty file whose name holds the slot and the dealing of a committed entry. A rename is
//! atomic and needs no space, and the dealing keeps the file from vouching for any other log.

use paxos::{DealingId, Slot, Tag};
use segments::Disk;

use crate::Result;

const EXTENSION: &str = ".committed";

#[derive(Clone, Copy, PartialEq)]
pub(crate) struct CommitFile {
    pub slot: Slot,
    dealing: DealingId,
}

impl CommitFile {
    pub fn find(disk: &dyn Disk) -> Result<Option<Self>> {
        let files = disk.list()?.into_iter().filter_map(|(name, _)| Self::parse(&name));
        Ok(files.max_by_key(|file| file.slot))
    }

    /// Durably records that the entry with `tag` is committed, in place of `old`.
    pub fn write(disk: &dyn Disk, old: Option<Self>, tag: &Tag) -> Result<Self> {
        let new = Self::naming(tag);
        if old.is_none_or(|old| disk.rename(&old.name(), &new.name()).is_err()) {
            disk.open_to_write(&new.name())?;
        }
        disk.sync_names()?;
        Ok(new)
    }

    pub fn names(&self, tag: &Tag) -> bool {
        *self == Self::naming(tag)
    }

    fn naming(tag: &Tag) -> Self {
        Self { slot: tag.slot, dealing: tag.dealing }
    }

    fn name(&self) -> String {
        format!("{:016}.{:016x}{EXTENSION}", self.slot.0, self.dealing.0)
    }

    fn parse(name: &str) -> Option<Self> {
        let (slot, dealing) = name.strip_suffix(EXTENSION)?.split_once('.')?;
        let dealing = DealingId(u64::from_str_radix(dealing, 16).ok()?);
        Some(Self { slot: Slot(slot.parse().ok()?), dealing })
    }
}
