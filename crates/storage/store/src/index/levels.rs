//! [`Levels`] say how a tree's tables lie on top of each other, and which to merge next.

use std::sync::Arc;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::table::TableReader;
use super::tables::Run;
use crate::Result;
use crate::merge::KeyRange;
use crate::space::MERGE_BYTES_MAX;

const ADDED_RUNS_PER_MERGE: usize = 4;

/// The first level holds so many full tables, and each later one so many times the one before.
const FIRST_LEVEL_TABLES: u64 = 2;
const LEVEL_FACTOR: u64 = 10;

/// Both lists of runs are newest first.
#[derive(Clone, Serialize, Deserialize)]
pub struct Levels<Table = Arc<TableReader>> {
    /// A run for each checkpoint.
    pub added: Vec<Vec<Table>>,
    /// One for each level. It may be empty.
    pub merged: Vec<Vec<Table>>,
}

pub struct Merge {
    /// Newest first.
    pub inputs: Vec<Run>,
    /// Where the output goes. None for the place of its only input.
    pub level: Option<usize>,
}

impl<Table> Levels<Table> {
    pub fn new() -> Self {
        Self { added: Vec::new(), merged: Vec::new() }
    }

    /// Newest first, and none empty.
    pub fn runs(&self) -> impl Iterator<Item = &Vec<Table>> {
        self.added.iter().chain(&self.merged).filter(|run| !run.is_empty())
    }

    pub fn try_map<T>(&self, map: impl Fn(&Table) -> Result<T>) -> Result<Levels<T>> {
        let map = |runs: &[Vec<Table>]| -> Result<_> {
            runs.iter().map(|run| run.iter().map(&map).collect()).collect()
        };
        Ok(Levels { added: map(&self.added)?, merged: map(&self.merged)? })
    }
}

impl Levels {
    /// Deeper levels go first. So none that is merged into is over its size, which bounds a merge.
    pub fn due(&self, table_bytes: u64) -> Option<Merge> {
        let is_over = |&level: &usize| self.excess_bytes(level, table_bytes) > 0;
        if let Some(level) = (0..self.merged.len()).rfind(is_over) {
            let merges =
                self.merged[level].iter().map(|it| self.onto(level + 1, vec![vec![it.clone()]]));
            // The one that rewrites least for each byte that it moves down.
            return merges.min_by_key(|it| (bytes(&it.inputs[1]) << 10) / bytes(&it.inputs[0]));
        }
        if self.added.len() < ADDED_RUNS_PER_MERGE {
            return None;
        }
        let mut oldest = &self.added[..];
        while oldest.len() > 1 && oldest.iter().map(bytes).sum::<u64>() > MERGE_BYTES_MAX / 2 {
            oldest = &oldest[1..];
        }
        Some(self.onto(0, oldest.to_vec()))
    }

    /// How many checkpoints wait to be merged, or have only been merged into a level that has no
    /// room for them. So it falls a little with each merge, and not all at once after many.
    pub fn backlog(&self, table_bytes: u64) -> usize {
        let excess = (0..self.merged.len()).map(|level| self.excess_bytes(level, table_bytes));
        let (runs, added_bytes) = (self.added.len() as u64, self.added.iter().map(bytes).sum());
        let in_levels = (runs * excess.sum::<u64>()).checked_div(added_bytes).unwrap_or(0);
        // A level that is far over its size must not hold up the first few checkpoints.
        (runs + in_levels.min(3 * runs)) as usize
    }

    /// Of one table of format v8, if any is left.
    pub fn conversion(&self) -> Option<Merge> {
        let clear = self.runs().flatten().find(|table| table.is_clear())?;
        Some(Merge { inputs: vec![vec![clear.clone()]], level: None })
    }

    pub fn merge_of_all(&self) -> Merge {
        let level = Some(self.merged.len().saturating_sub(1));
        Merge { inputs: self.runs().cloned().collect(), level }
    }

    /// Whether nothing lies beneath its output that a tombstone would have to hide.
    pub fn is_deepest(&self, merge: &Merge) -> bool {
        merge.level.is_some_and(|level| self.merged.iter().skip(level + 1).all(Vec::is_empty))
    }

    pub fn apply(&mut self, merge: &Merge, output: &Run) {
        let is_input = |table: &Arc<TableReader>| {
            merge.inputs.iter().flatten().any(|it| Arc::ptr_eq(it, table))
        };
        let length = merge.level.map_or(0, |level| level + 1).max(self.merged.len());
        self.merged.resize_with(length, Vec::new);
        let added = self.added.iter_mut().map(|run| (None, run));
        for (level, run) in added.chain((0..).map(Some).zip(&mut self.merged)) {
            let had_input = run.extract_if(.., |table| is_input(table)).count() > 0;
            if merge.level.map_or(had_input, |wanted| level == Some(wanted)) {
                run.extend_from_slice(output);
                run.sort_by(|a, b| a.first_key().cmp(b.first_key()));
            }
        }
        self.added.retain(|run| !run.is_empty());
    }

    fn excess_bytes(&self, level: usize, table_bytes: u64) -> u64 {
        let factor = LEVEL_FACTOR.saturating_pow(level as u32);
        let size = factor.saturating_mul(FIRST_LEVEL_TABLES * table_bytes);
        bytes(&self.merged[level]).saturating_sub(size)
    }

    /// Merges `inputs` with the tables of `level` that they overlap.
    fn onto(&self, level: usize, mut inputs: Vec<Run>) -> Merge {
        let first = inputs.iter().flatten().map(|it| it.first_key()).min();
        let last = inputs.iter().flatten().map(|it| it.last_key()).max();
        let tables = self.merged.get(level).into_iter().flatten();
        let beneath =
            tables.filter(|it| Some(it.last_key()) >= first && Some(it.first_key()) <= last);
        let beneath = beneath.cloned().collect();
        inputs.push(beneath);
        Merge { inputs, level: Some(level) }
    }
}

impl Merge {
    /// Divides all keys into ranges, in order, whose inputs take about `bytes_max` or less.
    pub fn parts(&self, bytes_max: u64) -> Vec<KeyRange<'_>> {
        let total = self.inputs.iter().map(bytes).sum::<u64>();
        let part_bytes = total / total.div_ceil(bytes_max).max(1);
        let runs = self.inputs.iter().map(|run| run.iter().flat_map(|table| table.block_ends(&[])));
        let (mut parts, mut from, mut taken) = (Vec::new(), &[][..], 0);
        for (key, block_bytes) in runs.kmerge() {
            if taken >= part_bytes && key > from {
                parts.push((std::mem::replace(&mut from, key), Some(key)));
                taken = 0;
            }
            taken += block_bytes;
        }
        parts.push((from, None));
        parts
    }
}

pub fn bytes(run: &Run) -> u64 {
    run.iter().map(|table| table.bytes_on_disk()).sum()
}
