//! A [`Bookmark`] lets a scrub go on after a restart. A pass can take days, and a node that began a
//! new one at each start might never read its newest data.
//!
//! It is the name of an empty file, and only a hint: it needs no sync, and any change may fail.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use crate::Disk;

const EXTENSION: &str = ".scrub";

/// A pass that is shorter than this leaves no file.
const SAVE_INTERVAL: Duration = Duration::from_secs(60);

/// What a pass has yet to read.
pub struct Unscrubbed {
    pub entries: Range<u64>,
    /// The values from this entry on, up to the end of `entries`.
    pub values_from: u64,
}

pub struct Bookmark {
    disk: Arc<dyn Disk>,
    name: Option<String>,
    unsaved: Duration,
}

impl Bookmark {
    /// Also returns the rest of the pass that was under way, as far as it lies below `end`.
    pub fn find(disk: Arc<dyn Disk>, end: u64) -> (Self, Option<Unscrubbed>) {
        let mut files = disk.list().unwrap_or_default().into_iter();
        let (rest, name) = files.find_map(|(name, _)| Some((parse(&name, end)?, name))).unzip();
        (Self { disk, name, unsaved: Duration::ZERO }, rest)
    }

    pub fn tick(&mut self, elapsed: Duration) {
        self.unsaved += elapsed;
    }

    /// Saves `rest`, if that is due.
    pub fn advance(&mut self, rest: Unscrubbed) {
        if self.unsaved < SAVE_INTERVAL {
            return;
        }
        let Unscrubbed { entries: Range { start, end }, values_from } = rest;
        let name = format!("{start}-{end}.{values_from}{EXTENSION}");
        if self.name.as_ref().is_none_or(|old| self.disk.rename(old, &name).is_err()) {
            _ = self.disk.open_to_write(&name);
        }
        (self.name, self.unsaved) = (Some(name), Duration::ZERO);
    }

    pub fn end_pass(&mut self) {
        if let Some(name) = self.name.take() {
            _ = self.disk.remove(&name);
        }
        self.unsaved = Duration::ZERO;
    }
}

fn parse(name: &str, end_max: u64) -> Option<Unscrubbed> {
    let (entries, values_from) = name.strip_suffix(EXTENSION)?.split_once('.')?;
    let (start, end) = entries.split_once('-')?;
    let number = |digits: &str| digits.parse().ok().map(|it: u64| it.min(end_max));
    let end = number(end)?;
    Some(Unscrubbed { entries: number(start)?.min(end)..end, values_from: number(values_from)? })
}
