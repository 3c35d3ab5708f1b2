//! Works out what a folder holds, and then makes its names say so. The crate's documentation has
//! the table of cases.

use std::ops::Range;
use std::sync::Arc;

use crate::catalog::{Catalog, Segment, Tail};
use crate::name::Name;
use crate::seal::{add_table, settle};
use crate::table::{Scan, Table};
use crate::{Disk, Error, File, Result, Salt};

pub struct Recovered {
    /// Until the repair, it has the old tail among its sealed segments, under the old name.
    pub catalog: Catalog,
    /// In the old tail.
    pub damaged: Vec<Range<u64>>,
    /// Files that hold nothing below the end of the log.
    useless: Vec<Segment>,
    old_tail: Option<(Name, Table)>,
    next_serial: u64,
}

impl Recovered {
    /// Changes nothing.
    pub fn read(disk: &dyn Disk) -> Result<Self> {
        Self::from_files(disk, &list(disk)?)
    }

    /// First syncs what a killed process left behind, which a power loss could still take back.
    pub fn read_durably(disk: &dyn Disk) -> Result<Self> {
        disk.sync_names()?;
        let files = list(disk)?;
        for (name, _) in files.iter().filter(|(name, _)| name.end.is_none()) {
            disk.open_to_write(&name.to_string())?;
        }
        Self::from_files(disk, &files)
    }

    /// Seals every file and returns a new tail, so that nothing torn is ever written over.
    pub fn repair(&mut self, disk: &dyn Disk, is_encrypted: bool) -> Result<(Name, Arc<dyn File>)> {
        let end = self.catalog.span.end;
        let mut misnamed = self.catalog.extract(end, |it| it.name.end != Some(it.end));
        misnamed.append(&mut self.useless);
        let is_tail = |it: &mut Segment| self.old_tail.as_ref().is_some_and(|old| old.0 == it.name);
        let old_tail = misnamed.extract_if(.., is_tail).last().zip(self.old_tail.take());
        for segment in misnamed {
            self.settle(disk, segment)?;
        }
        disk.sync_names()?;

        // The old tail's name marks where the others end, so it stays until a new one does that.
        let tail = Name {
            first: end,
            end: None,
            serial: self.next_serial,
            salt: Salt::draw(disk)?,
            is_encrypted,
        };
        let file = disk.open_to_write(&tail.to_string())?;
        disk.sync_names()?;
        if let Some((mut segment, (_, table))) = old_tail {
            let file = disk.open_to_write(&segment.name.to_string())?;
            segment.bytes = add_table(disk, &*file, segment.name, &table)?;
            // If it is empty it is deleted, and only a closed file's inode can be kept.
            drop(file);
            self.settle(disk, segment)?;
            disk.sync_names()?;
        }
        self.catalog.tail = Some(Tail::empty(tail, file.clone()));
        Ok((tail, file))
    }

    fn settle(&mut self, disk: &dyn Disk, segment: Segment) -> Result<()> {
        settle(disk, segment)?.into_iter().for_each(|segment| self.catalog.insert(segment));
        Ok(())
    }

    fn from_files(disk: &dyn Disk, files: &[(Name, u64)]) -> Result<Self> {
        // A crash while moving to a new tail can leave the one before it unsealed, but complete.
        let tail = files.iter().map(|&(name, _)| name).rfind(|name| name.end.is_none());
        let sealed_end = match tail {
            Some(tail) => tail.first,
            None => files.iter().filter_map(|(name, _)| name.end).max().unwrap_or(0),
        };
        let (mut end, mut damaged, mut old_tail) = (sealed_end, Vec::new(), None);
        if let Some(name) = tail {
            let scan = Scan::of(disk, &*disk.open(&name.to_string())?, name)?;
            let (rotten, torn) =
                scan.damaged.split_at(scan.damaged.partition_point(|&n| n < scan.synced));
            end = torn.first().copied().unwrap_or(scan.table.end());
            let runs = rotten.chunk_by(|a, b| a + 1 == *b);
            damaged = runs.map(|run| run[0]..run[0] + run.len() as u64).collect();
            old_tail = Some((name, scan.table));
        }

        let segments = files.iter().map(|&(name, bytes)| {
            let end =
                if Some(name) == tail { end } else { sealed_end.min(name.end.unwrap_or(end)) };
            Segment { name, end, bytes }
        });
        let (useful, useless): (Vec<_>, Vec<_>) = segments.partition(|it| it.name.first < it.end);
        let next_serial = files.last().map_or(0, |(name, _)| name.serial + 1);
        Ok(Self { catalog: Catalog::new(useful, end), damaged, useless, old_tail, next_serial })
    }
}

/// Lists the folder's segments, oldest first, each with its length.
fn list(disk: &dyn Disk) -> Result<Vec<(Name, u64)>> {
    let mut files = Vec::new();
    for (text, bytes) in disk.list()? {
        files.extend(Name::parse(&text)?.map(|name| (name, bytes)));
    }
    files.sort_by_key(|(name, _)| (name.serial, name.first));
    // Only mixing two folders can do this, and nothing could tell which file to believe.
    match files.windows(2).find(|pair| pair[0].0.serial == pair[1].0.serial) {
        Some(pair) => Err(Error::Mixed { names: [pair[0].0.to_string(), pair[1].0.to_string()] }),
        None => Ok(files),
    }
}
