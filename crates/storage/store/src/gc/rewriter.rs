//! The [`Rewriter`] is the executor's part of garbage collection. It writes the rows of old headers
//! again, and moves the trim point past them. A value stays where it is, unless a
//! [`Pass::Values`](crate::Pass::Values) wants it dealt afresh.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use paxos::Slot;

use super::job::{CHUNKS_OUT_MAX, Chunk};
use super::live_rows::RewrittenSlots;
use super::pacer::{Pacer, Run};
use crate::cold_rows::ColdRows;
use crate::draft::Draft;
use crate::totals::Totals;
use crate::{Options, Result, Transaction};

/// What a pause saves up for dealing values afresh, in batches.
const CREDIT_BATCHES_MAX: i64 = 2;

/// Once a disk is low, no value is dealt afresh for up to this long, while the old copies are freed.
const PAUSE_FOR_ROOM_MAX: Duration = Duration::from_secs(30);

/// About as many reads as a solid-state disk serves at once.
const READ_AHEAD_ROWS: usize = 32;

/// A whole chunk holds the executor for some 10 ms. So once runs have this many commands, each takes
/// only a piece: about a millisecond's rows, or more in step with the commands.
const BUSY_COMMANDS: usize = 32;
const PIECE_ROWS_MIN: usize = 512;
const PIECE_ROWS_PER_COMMAND: usize = 3;

pub(crate) struct Rewriter {
    pub pacer: Pacer,
    pub rewritten: RewrittenSlots,
    options: Options,
    /// By first slot: the rest of a chunk that is taken in pieces or whose values are being dealt afresh,
    /// and chunks that came before an earlier one was finished.
    waiting: BTreeMap<Slot, Chunk>,
    /// The most of a recent run.
    commands: usize,
    cold: ColdRows,
    redeal_credit_bytes: i64,
    last_run: Option<SystemTime>,
    /// How long a disk has been low.
    tight_for: Duration,
}

impl Rewriter {
    pub fn new(options: Options, totals: Totals) -> Self {
        let pacer = Pacer::new(options.clone(), totals);
        Self {
            pacer,
            rewritten: RewrittenSlots::default(),
            options,
            waiting: BTreeMap::new(),
            commands: 0,
            cold: ColdRows::default(),
            redeal_credit_bytes: 0,
            last_run: None,
            tight_for: Duration::ZERO,
        }
    }

    /// Follows each run of clients' commands. Returns the batches that it has added to `tx`.
    pub fn rewrite(
        &mut self,
        run: Run,
        chunk: Option<Chunk>,
        has_room: bool,
        tx: &mut Transaction,
    ) -> Result<Vec<Draft>> {
        self.waiting.extend(chunk.map(|it| (it.slots.start, it)));
        assert!(self.waiting.len() <= CHUNKS_OUT_MAX);
        self.commands = run.commands.max(self.commands * 7 / 8);
        self.pacer.count(run);
        self.earn_credit(run);
        tx.allow_garbage(self.pacer.budget(run.after).garbage_bytes_max);
        let mut batches = Vec::new();
        while has_room && let Some(mut chunk) = self.waiting.remove(&self.pacer.cursor()) {
            let (first_own, earlier) = (tx.slot() + u64::from(tx.open_bytes() > 0), batches.len());
            self.rewrite_chunk(&mut chunk, run, tx, &mut batches)?;
            (first_own.0..tx.slot().0).for_each(|slot| self.rewritten.note(Slot(slot)));
            meters::cleaned_bytes(self.options.shard.0)
                .inc_by(batches[earlier..].iter().map(|it| it.bytes() as u64).sum());
            if !chunk.rows.is_empty() {
                self.waiting.insert(chunk.slots.start, chunk);
                break;
            }
        }
        self.pacer.squeeze(run, tx.totals(), tx.slot());
        Ok(batches)
    }

    fn earn_credit(&mut self, Run { now, after, pauses_redeal, .. }: Run) {
        let elapsed = self.last_run.replace(now).and_then(|last| now.duration_since(last).ok());
        self.tight_for = if pauses_redeal {
            self.tight_for + elapsed.unwrap_or_default()
        } else {
            Duration::ZERO
        };
        if pauses_redeal && self.tight_for < PAUSE_FOR_ROOM_MAX {
            return;
        }
        let rate = self.options.redeal_pace.bytes_per_second(after.value_bytes + after.log_bytes);
        let earned = rate as f64 * elapsed.unwrap_or_default().as_secs_f64();
        let most = CREDIT_BATCHES_MAX * self.options.batch_bytes_max as i64;
        self.redeal_credit_bytes = self.redeal_credit_bytes.saturating_add(earned as i64).min(most);
    }

    /// Leaves in `chunk` the rows that must wait for a later run.
    fn rewrite_chunk(
        &mut self,
        chunk: &mut Chunk,
        run: Run,
        tx: &mut Transaction,
        batches: &mut Vec<Draft>,
    ) -> Result<()> {
        let (before, block_bytes) = (tx.totals(), self.options.block_bytes);
        // In smaller batches the entries' own overhead would be garbage enough to clean for ever.
        let bytes_max = self.options.batch_bytes_max.max(4096 + 32 * block_bytes as usize);
        // Clients must not wait for values to be dealt afresh. Those passed over get another lap.
        let may_pause = !self.pacer.is_near_limit(before);
        let is_wanted =
            |old: &super::OldRow| old.row.address().is_some_and(|it| before.is_to_be_redealt(it));
        let mut announced = 0;
        let mut rows_left = match may_pause && !run.is_tight && self.commands >= BUSY_COMMANDS {
            true => PIECE_ROWS_MIN.max(PIECE_ROWS_PER_COMMAND * self.commands),
            false => usize::MAX,
        };
        while rows_left > 0
            && let Some(old) = chunk
                .rows
                .pop_front_if(|old| !(may_pause && is_wanted(old) && self.redeal_credit_bytes <= 0))
        {
            rows_left -= 1;
            let is_redealt = is_wanted(&old) && self.redeal_credit_bytes > 0;
            if is_redealt {
                let next = chunk.rows.iter().filter(|it| is_wanted(it)).map(|it| &it.row);
                if self.cold.awaits(&old.row, next, tx.store())? && may_pause {
                    chunk.rows.push_front(old);
                    break;
                }
                self.redeal_credit_bytes -= old.row.body_len() as i64;
                if announced == 0 {
                    let next = chunk.rows.iter().filter(|it| is_wanted(it)).take(READ_AHEAD_ROWS);
                    announced = 1 + next.inspect(|it| tx.announce(&it.row)).count();
                }
                announced -= 1;
            }
            if tx.open_bytes() >= bytes_max {
                batches.push(tx.seal(&[], block_bytes)?);
            }
            // Each keeper would store the new copy, also of a value that it had no room for.
            tx.rewrite(old, is_redealt && !run.lacks_room_for_values)?;
        }
        let trim = if chunk.rows.is_empty() { self.pacer.advance(chunk) } else { None };
        if let Some((to, bytes)) = trim {
            tx.trim(to, bytes);
        }
        if trim.is_some() || tx.open_bytes() > 0 {
            batches.push(tx.seal(&[], block_bytes)?);
        }
        let (after, trimmed) = (tx.totals(), trim.map_or(0, |(_, bytes)| bytes));
        self.pacer
            .count_rewritten((after.log_bytes + trimmed).saturating_sub(before.log_bytes), after);
        if chunk.rows.is_empty() {
            self.cold = ColdRows::default();
        }
        Ok(())
    }
}
