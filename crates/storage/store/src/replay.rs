//! Rebuilds the state from the last checkpoint and the entries after it, when a store is opened.
//!
//! An entry is applied only if the commit file or a record says that it was committed. The rest
//! are handed back. They were all in memory together once, so they fit again.

use std::collections::VecDeque;
use std::sync::Arc;

use dealing::Entry;
use paxos::{Slot, Tag};
use segments::Log;

use crate::applier::apply;
use crate::commit_file::CommitFile;
use crate::index::{Checkpoint, Mark, Memtable};
use crate::record::{self, Record};
use crate::snapshot::{Pin, State};
use crate::value_files::ValueFiles;
use crate::{Error, Result};

const STEP_BYTES: usize = 4 << 20;

pub(crate) struct Replayed {
    pub state: State,
    /// They follow the state's last entry, and end before the first that is damaged.
    pub uncommitted: VecDeque<Entry>,
}

pub(crate) fn replay(
    checkpoint: Arc<dyn Checkpoint>,
    log: &Log,
    values: &ValueFiles,
    commit_file: Option<CommitFile>,
    options: &crate::Options,
) -> Result<Replayed> {
    let (start, end) = (Slot(log.span().start), Slot(log.span().end));
    let mark = checkpoint.mark().clone();
    if !mark.chain.is_well_formed() || !mark.totals.are_plausible(mark.chain.start()) {
        return Err(Error::damaged("the index's mark makes no sense"));
    }
    let saved = mark.chain.end();
    if saved < start || saved > end {
        return Err(Error::damaged(format!(
            "the index ends at slot {saved}, outside the log's {start} to {end}"
        )));
    }
    let mut committed = saved;
    if let Some(file) = commit_file.filter(|file| (saved..end).contains(&file.slot))
        && file.names(&tag_at(&log.reader(), file.slot)?)
    {
        committed = file.slot + 1;
    }

    let (recent, saving) = (Memtable::default(), Memtable::default());
    let derived =
        options.derive.map(|derive| Ok::<_, Error>(derive(options, &checkpoint.derived()?)));
    let state = State {
        derived: derived.transpose()?,
        recent,
        saving,
        checkpoint,
        mark,
        replay_cost: 0,
        pin: Arc::default(),
        lacks_values: false,
        complete_from: Slot(0),
    };
    let mut replayed = Replayed { state, uncommitted: VecDeque::new() };
    match replayed.read_on(log, &mut committed) {
        Err(Error::Damaged(_)) if replayed.state.mark.chain.end() >= committed => {}
        result => result?,
    }

    let Mark { cluster, chain, .. } = &replayed.state.mark;
    let trim = chain.start();
    let is_needed = |lost: &std::ops::Range<u64>| lost.end > trim.0 && lost.start < chain.end().0;
    if trim < start || log.damage_at_open().iter().any(is_needed) {
        return Err(Error::damaged("a part of the log is missing or unreadable"));
    }
    if saved > trim {
        let tag = tag_at(&log.reader(), Slot(saved.0 - 1))?;
        if tag.cluster != *cluster || Some(tag.dealing) != chain.dealing(tag.slot) {
            return Err(Error::damaged("the index was made from another log"));
        }
    }
    replayed.state.pin = Arc::new(Pin { trim, live: None });
    replayed.check_values(log, values)?;
    Ok(replayed)
}

impl Replayed {
    /// Compares the values that the files do not vouch for with their headers. The two are written
    /// and truncated one after the other, so a crash can leave them at odds.
    fn check_values(&mut self, log: &Log, values: &ValueFiles) -> Result<()> {
        let (state, mark) = (&mut self.state, values.mark());
        let applied = state.mark.chain.end();
        let mut is_complete = mark.is_complete && mark.end <= applied;
        let mut slot = mark.end;
        // A crash in mid-trim can leave a hole below the trim point, and a mark that was lost is 0.
        let holes = log.damage_at_open().into_iter().filter(|lost| lost.start < applied.0);
        if slot.0 < holes.map(|lost| lost.end).fold(log.span().start, u64::max) {
            values.truncate(slot, &mut values.files.appender())?;
            (slot, is_complete) = (applied, false);
        }
        while slot < applied {
            for record in record::read(&log.reader(), slot, applied, STEP_BYTES)? {
                is_complete &= values.verify(&mut record?.entry)?;
                slot = slot + 1;
            }
        }
        // Only a committed entry may lack values, and the log will bring that again.
        for index in 0..self.uncommitted.len() {
            if !values.verify(&mut self.uncommitted[index])? {
                self.uncommitted.truncate(index);
                break;
            }
        }
        let has_no_values = state.has_all_rows() && state.mark.totals.value_bytes == 0;
        state.lacks_values = !(is_complete || has_no_values);
        Ok(())
    }

    /// Raises `committed` as records vouch for more.
    fn read_on(&mut self, log: &Log, committed: &mut Slot) -> Result<()> {
        let (reader, end) = (log.reader(), Slot(log.span().end));
        let mut chain = self.state.mark.chain.clone();
        while chain.end() < end {
            for record in record::read(&reader, chain.end(), end, STEP_BYTES)? {
                let Record { entry, committed: vouched } = record?;
                let (tag, mark) = (entry.tag, &self.state.mark);
                if !mark.is_own(&tag) || !chain.is_continued_by(&tag) {
                    return Err(Error::damaged(format!("slot {} is another log's", tag.slot)));
                }
                chain.push(&tag);
                self.uncommitted.push_back(entry);
                *committed = vouched.max(*committed);
                while let Some(entry) = self.uncommitted.pop_front_if(|it| it.tag.slot < *committed)
                {
                    apply(&mut self.state, &entry)?;
                }
            }
        }
        Ok(())
    }
}

pub(crate) fn tag_at(log: &segments::Reader, slot: Slot) -> Result<Tag> {
    let record = record::read(log, slot, slot + 1, 0)?.next();
    Ok(record.expect("a read yields its first entry or fails")?.entry.tag)
}
