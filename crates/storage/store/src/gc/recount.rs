//! A [`Recount`] makes an [`Inventory`] after each opening: first from the saved list, if there is one,
//! and then in any case from a [`Census`]. So a wrong list does not outlive the next start.
//!
//! With that list and room on the disk, little waits for the census. It then keeps one snapshot and
//! looks nothing up. While clients write, it and the state machine's own check use one core.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use paxos::Slot;

use super::census::Census;
use super::inventory::Inventory;
use super::live_file::Loader;
use crate::reader::Shared;
use crate::totals::Totals;
use crate::{PARTS_PER_STEP, Result, Snapshot};

pub(super) struct Recount {
    shared: Arc<Shared>,
    stage: Stage,
    /// The log's end and totals when it began. The files may lack any value below that.
    began_at: (Slot, Totals),
    has_given_inventory: bool,
    /// The log's end at the last step.
    seen_end: Slot,
}

enum Stage {
    Loading(Box<Loader>),
    Counting(Box<Census>),
    /// It follows the headers until it is no older than the inventory that it is to replace.
    CatchingUp {
        inventory: Box<Inventory>,
        is_counted: bool,
    },
    Done,
}

impl Recount {
    /// The store must have all rows.
    pub fn new(shared: Arc<Shared>) -> Self {
        let mark = &shared.state().mark;
        let is_large = mark.totals.live_bytes >= shared.options.unsaved_header_bytes;
        let stage = match Loader::begin(&*shared.disk, mark).filter(|_| is_large) {
            Some(loader) => Stage::Loading(loader.into()),
            None => counting(&shared),
        };
        let (began_at, seen_end) = ((mark.chain.end(), mark.totals), mark.chain.end());
        Self { stage, began_at, has_given_inventory: false, seen_end, shared }
    }

    /// The headers from here on must not be trimmed.
    pub fn needs_log_from(&self) -> Slot {
        match &self.stage {
            Stage::Loading(loader) => loader.end(),
            Stage::CatchingUp { inventory, .. } => inventory.live.end,
            Stage::Counting(census) => census.needs_log_from(),
            Stage::Done => Slot::LIMIT,
        }
    }

    /// `end` is the log's durable end.
    pub fn has_work(&self, end: Slot) -> bool {
        match &self.stage {
            Stage::Loading(_) | Stage::Counting(_) => true,
            Stage::CatchingUp { inventory, .. } => inventory.live.end < end,
            Stage::Done => false,
        }
    }

    /// Takes a step. An inventory that it returns ends at `least_end` or later.
    pub fn step(&mut self, least_end: Slot, end: Slot) -> Result<Option<Box<Inventory>>> {
        let is_urgent = self.is_urgent();
        let (parts, shared) = (self.choose_parts(is_urgent), &self.shared);
        match &mut self.stage {
            Stage::Loading(loader) => match loader.step(&*shared.disk) {
                Some(false) => {}
                Some(true) => {
                    let set = std::mem::take(&mut loader.set);
                    let inventory = Inventory::new(set, loader.end(), self.began_at.1).into();
                    self.stage = Stage::CatchingUp { inventory, is_counted: false };
                }
                None => {
                    tracing::warn!("the saved list of live values is damaged, and is ignored");
                    self.stage = counting(shared);
                }
            },
            Stage::Counting(census) => {
                if is_urgent {
                    census.move_on();
                }
                if let Some(inventory) = count(census, parts, shared)? {
                    self.stage = Stage::CatchingUp { inventory, is_counted: true };
                }
            }
            Stage::CatchingUp { .. } | Stage::Done => {}
        }
        let Stage::CatchingUp { inventory, is_counted } = &mut self.stage else { return Ok(None) };
        let least_end = least_end.max(self.began_at.0);
        if inventory.live.end < least_end {
            inventory.follow(shared, end)?;
        }
        inventory.release();
        if inventory.live.end < least_end {
            return Ok(None);
        }
        let from = if *is_counted { "the index" } else { "the saved list" };
        tracing::info!(values = inventory.live.count(), from, "counted the live values");
        let next = if *is_counted { Stage::Done } else { counting(shared) };
        let Stage::CatchingUp { inventory, .. } = std::mem::replace(&mut self.stage, next) else {
            unreachable!("matched above")
        };
        self.has_given_inventory = true;
        Ok(Some(inventory))
    }

    /// Until it has an inventory, no value is freed or found missing.
    fn is_urgent(&self) -> bool {
        matches!(&self.stage, Stage::Counting(census) if !self.has_given_inventory
            || self.shared.state().lacks_values
            || !census.snapshot.has_room_to_linger())
    }

    /// One part after a step during which the log grew, and twice the last number after any other.
    fn choose_parts(&mut self, is_urgent: bool) -> usize {
        let (end, chosen) = (self.shared.state().mark.chain.end(), &self.shared.parts_per_check);
        let parts = match std::mem::replace(&mut self.seen_end, end) < end {
            _ if is_urgent => PARTS_PER_STEP,
            true => 1,
            false => PARTS_PER_STEP.min(2 * chosen.load(Ordering::Relaxed)),
        };
        chosen.store(parts, Ordering::Relaxed);
        parts
    }
}

fn counting(shared: &Arc<Shared>) -> Stage {
    Stage::Counting(Census::new(Snapshot { state: shared.state(), shared: shared.clone() }).into())
}

fn count(census: &mut Census, parts: usize, shared: &Shared) -> Result<Option<Box<Inventory>>> {
    if !census.step(parts)? {
        return Ok(None);
    }
    match census.check() {
        // Starting over again would only give the same rows, on every keeper and for ever.
        Err(error) if shared.is_index_new => {
            tracing::error!(%error, "the log's totals are wrong: this index was just made from it");
        }
        checked => checked?,
    }
    shared.has_passed_census.store(true, Ordering::Relaxed);
    let (set, snapshot) = (std::mem::take(&mut census.values), &census.snapshot);
    Ok(Some(Inventory::new(set, snapshot.applied(), snapshot.state.mark.totals).into()))
}
