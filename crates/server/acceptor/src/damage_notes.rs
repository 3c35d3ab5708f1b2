//! [`DamageNotes`] carries the damage that is known and not yet repaired across a restart. The scrub
//! goes on where it was, and would else meet that damage again only a whole pass later.
//!
//! Like the scrub's bookmark, a note is the name of an empty file, and only a hint: it needs no sync,
//! any change may fail, and the slots that it names are read again before they count as damaged.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use paxos::{Address, Slot};
use segments::Disk;

use crate::{Result, ShareReader};

const EXTENSION: &str = ".damaged";

/// The last one covers all further damage.
const NOTES_MAX: usize = 64;

pub(crate) struct DamageNotes {
    disk: Arc<dyn Disk>,
    names: BTreeSet<String>,
    /// The notes from before the restart that have yet to be checked.
    suspects: Vec<Suspect>,
}

struct Suspect {
    slots: Range<Slot>,
    shares_from: Slot,
    fragments_from: Address,
}

impl DamageNotes {
    pub fn find(disk: Arc<dyn Disk>) -> Self {
        let files = disk.list().unwrap_or_default().into_iter();
        let (suspects, names) = files.filter_map(|(name, _)| Some((parse(&name)?, name))).unzip();
        Self { disk, names, suspects }
    }

    /// Reads about `bytes_max` of each kind, of the slots that were damaged before the restart.
    pub fn check(&mut self, share_reader: &ShareReader, bytes_max: usize) -> Result<()> {
        let Some(it) = self.suspects.last_mut() else { return Ok(()) };
        if it.shares_from < it.slots.end {
            it.shares_from = share_reader.scrub(it.shares_from..it.slots.end, bytes_max)?;
        }
        if it.fragments_from.slot < it.slots.end {
            let next = share_reader.scrub_fragments(it.fragments_from, bytes_max)?;
            it.fragments_from = next.unwrap_or(Address::END);
        }
        self.suspects.pop_if(|it| it.shares_from.min(it.fragments_from.slot) >= it.slots.end);
        Ok(())
    }

    pub fn save(&mut self, share_reader: &ShareReader) {
        let suspects = self.suspects.iter().map(|it| it.slots.clone());
        let mut damage = share_reader.damage_with(suspects);
        if damage.len() > NOTES_MAX {
            damage[NOTES_MAX - 1].end = damage[damage.len() - 1].end;
            damage.truncate(NOTES_MAX);
        }
        let name = |slots: &Range<Slot>| format!("{}-{}{EXTENSION}", slots.start.0, slots.end.0);
        let mut names = BTreeSet::from_iter(damage.iter().map(name));
        names.retain(|name| self.names.contains(name) || self.disk.open_to_write(name).is_ok());
        self.names.difference(&names).for_each(|name| _ = self.disk.remove(name));
        self.names = names;
    }
}

fn parse(name: &str) -> Option<Suspect> {
    let (start, end) = name.strip_suffix(EXTENSION)?.split_once('-')?;
    let slot = |digits: &str| digits.parse().ok().map(Slot).filter(|&it| it < Slot::LIMIT);
    let slots = Some(slot(start)?..slot(end)?).filter(|slots| !slots.is_empty())?;
    Some(Suspect {
        shares_from: slots.start,
        fragments_from: Address::first_of(slots.start),
        slots,
    })
}
