//! The [`Compactor`] learns which values are dead, and deletes the files that hold no others.
//! It never copies anything.

use std::ops::Range;

use paxos::{Address, Slot};
use segments::Result;

use crate::Values;

/// Only one may work on a folder.
pub struct Compactor {
    values: Values,
    /// Whether there may be something to delete that there was not at the last look.
    has_news: bool,
}

impl Values {
    pub fn compactor(&self) -> Compactor {
        Compactor { values: self.clone(), has_news: false }
    }
}

impl Compactor {
    /// Of the values in `range`, only the ascending `live` ones are needed, now or ever again.
    /// Returns those of them that are absent.
    pub fn release(&mut self, range: Range<Address>, live: &[Address]) -> Result<Vec<Address>> {
        let (mut absent, mut live, mut start) =
            (Vec::new(), live.iter().copied().peekable(), range.start);
        // A file at a time, since a range may hold any number of dead values.
        while start < range.end {
            let end = range.end.min(Address::first_of(self.values.0.next_start(start.slot)));
            for copy in self.values.locate(start..end)? {
                let address = copy.cell.address;
                absent.extend(std::iter::from_fn(|| live.next_if(|&it| it < address)));
                // This also drops the older of two copies.
                if live.next_if_eq(&address).is_none() {
                    copy.mark_dead();
                }
            }
            start = end;
        }
        self.has_news = true;
        absent.extend(live);
        Ok(absent)
    }

    /// Only the leader acts on this bound.
    pub fn allow_garbage(&mut self, _bytes_max: u64) {}

    pub fn has_work(&self) -> bool {
        self.has_news
    }

    /// Whether the next step may act on all that has been released.
    pub fn is_about_to_begin(&self) -> bool {
        self.has_news
    }

    pub fn step(&mut self) -> Result<()> {
        if !std::mem::take(&mut self.has_news) {
            return Ok(());
        }
        let shared = &self.values.0;
        let _turn = shared.restructuring.lock();
        let mut dead = shared.closed();
        dead.retain(|file| file.state.read().live_bytes == 0);
        dead.iter().try_for_each(|file| file.close_at(Slot(0), &shared.folder))?;
        shared.change(|_, _| {});
        Ok(shared.folder.disk.sync_names()?)
    }
}
