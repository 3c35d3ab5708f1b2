//! A [`Purge`] takes the dead values out of a keeper's files, after each pass over the headers.
//!
//! `shamir` needs it, where a value's key lies beside the value, and so do files of format v8, whose
//! values are in the clear. It goes through those files in the order of their slots, and has each
//! rewritten that holds a dead value. The name of an empty file says which deaths the last one covered.
//! One that a restart interrupts begins again.

use paxos::{Address, Slot};
use values::Compactor;
use values::cold::Sweep;

use super::Live;
use crate::Result;
use crate::reader::Shared;

const EXTENSION: &str = ".values-purged";

pub(super) struct Purge {
    /// No file has a value that died below this slot.
    pub done_below: Slot,
    running: Option<Run>,
}

struct Run {
    goal: Slot,
    /// The files are clean below this slot. None until those that were open have been closed.
    next: Option<Slot>,
    /// Once all are clean, the objects of those that were rewritten must leave the bucket.
    sweep: Option<Sweep>,
}

impl Purge {
    pub fn is_needed(shared: &Shared) -> bool {
        shared.options.sealer.includes_key() || shared.entries.values.files.old_bytes() > 0
    }

    pub fn open(shared: &Shared) -> Result<Self> {
        let slot = |(name, _): (String, _)| name.strip_suffix(EXTENSION)?.parse().ok().map(Slot);
        let found = shared.disk.list()?.into_iter().filter_map(slot).min();
        Ok(Self { done_below: found.unwrap_or_default(), running: None })
    }

    /// Begins one if it is due. Returns true once, when the caller must close the open files.
    pub fn prepare(&mut self, shared: &Shared) -> bool {
        let state = shared.state();
        if self.running.is_none() && self.done_below < state.mark.totals.rewrite_below {
            let (goal, mut requests) = (state.mark.chain.end(), shared.requests.lock());
            requests.release_to = requests.release_to.max(goal);
            shared.entries.values.files.allow_recycling(false);
            self.running = Some(Run { goal, next: None, sweep: None });
            return false;
        }
        let Some(Run { goal, next: next @ None, .. }) = &mut self.running else { return false };
        // Until then a value that died below the goal may yet be written.
        let is_released = shared.oldest_pin().live.as_ref().is_some_and(|it| *goal <= it.as_of);
        // A spare has dead values, and would take them into the unused end of the next open file.
        let has_spare = shared.disk.lingering().iter().any(|name| values::is_value_file(name));
        *next = (is_released && !has_spare).then_some(Slot(0));
        next.is_some()
    }

    /// Whether [`Purge::step`] would get any further.
    pub fn has_work(&self, live: &Live, compactor: &Compactor) -> bool {
        self.running.as_ref().is_some_and(|run| run.next.is_some() && run.goal <= live.as_of)
            && self.running.iter().flat_map(|run| &run.sweep).all(Sweep::is_done)
            && compactor.can_purge()
    }

    /// Takes on the next file. No snapshot needs more than `live`.
    pub fn step(&mut self, live: &Live, compactor: &mut Compactor, shared: &Shared) -> Result<()> {
        let Some(Run { goal, next: Some(next), sweep }) = &mut self.running else { return Ok(()) };
        let (live, only_old_files) =
            (live.iter_from(Address::first_of(*next)), !shared.options.sealer.includes_key());
        if let Some(later) = compactor.purge(*next..*goal, live, only_old_files)? {
            (*next, *sweep) = (later, None);
            return Ok(());
        }
        if !sweep.get_or_insert_with(|| shared.entries.values.files.request_sweep()).is_done() {
            return Ok(());
        }
        let [old, new] = [self.done_below, *goal].map(|it| format!("{:016}{EXTENSION}", it.0));
        // If the name is lost, the next start only looks through the files again.
        if shared.disk.rename(&old, &new).is_err() {
            _ = shared.disk.open_to_write(&new);
        }
        (self.done_below, self.running) = (*goal, None);
        shared.entries.values.files.allow_recycling(true);
        Ok(())
    }
}
