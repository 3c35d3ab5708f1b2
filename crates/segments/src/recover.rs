//! Works out what a folder holds, without changing it. The crate's table lists the cases.

use std::ops::Range;

use crate::catalog::{Catalog, Segment};
use crate::name::Name;
use crate::table::{Scan, Table};
use crate::{Disk, Error, Result};

pub struct Recovered {
    /// Has the old tail among its sealed segments, under its old name.
    pub catalog: Catalog,
    /// Files that hold nothing below the end of the log.
    pub useless: Vec<Name>,
    pub old_tail: Option<(Name, Table)>,
    pub damaged: Vec<Range<u64>>,
    pub next_serial: u64,
}

/// Lists the folder's segments, oldest first, each with its length.
pub fn list(disk: &dyn Disk) -> Result<Vec<(Name, u64)>> {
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

pub fn recover(disk: &dyn Disk, files: &[(Name, u64)]) -> Result<Recovered> {
    // A crash while moving to a new tail can leave the one before it unsealed, but complete.
    let tail = files.iter().map(|&(name, _)| name).rfind(|name| name.end.is_none());
    let sealed_end = match tail {
        Some(tail) => tail.first,
        None => files.iter().filter_map(|(name, _)| name.end).max().unwrap_or(0),
    };
    let (mut end, mut damaged, mut old_tail) = (sealed_end, Vec::new(), None);
    if let Some(name) = tail {
        let scan = Scan::of(&*disk.open(&name.to_string())?, name.first, disk.block_bytes())?;
        let (rotten, torn) =
            scan.damaged.split_at(scan.damaged.partition_point(|&n| n < scan.synced));
        end = torn.first().copied().unwrap_or(scan.table.end());
        let runs = rotten.chunk_by(|a, b| a + 1 == *b);
        damaged = runs.map(|run| run[0]..run[0] + run.len() as u64).collect();
        old_tail = Some((name, scan.table));
    }

    let segments = files.iter().map(|&(name, bytes)| {
        let end = if Some(name) == tail { end } else { sealed_end.min(name.end.unwrap_or(end)) };
        Segment { name, end, bytes }
    });
    let (useful, useless): (Vec<_>, Vec<_>) = segments.partition(|it| it.name.first < it.end);
    let catalog = Catalog::new(useful, end);
    Ok(Recovered {
        damaged,
        catalog,
        useless: useless.iter().map(|segment| segment.name).collect(),
        old_tail,
        next_serial: files.last().map_or(0, |(name, _)| name.serial + 1),
    })
}
