//! [`Live`] says which values may still be needed, and a [`Releaser`] decides when to tell a node.
//!
//! Deaths are taken in a batch at a time, and nothing that leaves a keeper is based on anything
//! finer. So a provider learns which batch a value died in, and not which write killed it.

use std::ops::Range;
use std::time::Duration;

use dealing::Value;
use paxos::{Address, Addresses, Slot};

use super::address_set::{AddressSet, Lookup};
use crate::Options;

/// A node is told of every live value this many times while as many bytes die as live. Each time
/// costs about a byte a value, and the dead that it has not heard of take this part of its disk.
pub(super) const LAPS_PER_TURN: u64 = 16;

/// Up to 65,536 addresses.
const STATEMENT_BLOCKS_MAX: usize = 256;

/// An acceptor is sent a statement for each such part of a heartbeat, at most. It is answered within
/// two heartbeats, and the smallest statement has 16,384 addresses. So that is 655,000 a second or
/// more, and 40,000 deaths a second take 640,000.
const STATEMENT_INTERVAL: Duration = Duration::from_micros(12_500);

/// An acceptor keeps no more waiting.
const STATEMENTS_AT_ONCE_MAX: usize = 64;

#[derive(Clone, Default)]
pub struct Live {
    /// The values created below `end`, less those that died below `as_of`. Each has the fingerprint
    /// of the key that its header gave it, since that header may have been trimmed.
    pub(super) set: AddressSet<u32>,
    pub(super) end: Slot,
    pub(super) as_of: Slot,
    /// These three are the totals at `as_of`.
    pub(super) value_bytes: u64,
    pub(super) dead_value_bytes: u64,
    pub(super) garbage_bytes_max: u64,
}

/// Of the values in this range, only these live. The first list may begin before the range.
pub type Statement = (Range<Address>, Vec<Addresses>);

/// Goes round and round the live values, as fast as others die. It keeps no account of what the
/// node has heard, so a statement that is lost is made again on the next lap.
pub struct Releaser {
    cursor: Address,
    /// The part of a lap that is due.
    owed_laps: f64,
    /// Whether the rest of this lap is due in any case.
    is_forced: bool,
    dead_value_bytes: Option<u64>,
}

impl Live {
    /// It says nothing about the values of this slot and later ones.
    pub fn end(&self) -> Slot {
        self.end
    }

    /// Every value that it leaves out died in a slot below this.
    pub fn as_of(&self) -> Slot {
        self.as_of
    }

    /// How much that is released may stay in a keeper's files.
    pub fn garbage_bytes_max(&self) -> u64 {
        self.garbage_bytes_max
    }

    pub fn count(&self) -> usize {
        self.set.len()
    }

    pub fn iter_from(&self, from: Address) -> impl Iterator<Item = Address> {
        self.set.iter_from(from)
    }

    /// A random one, old or new. It takes some milliseconds among hundreds of millions.
    pub fn choose(&self, rng: &mut impl rand::Rng) -> Option<Address> {
        self.set.choose(rng)
    }

    pub fn newest(&self) -> Option<Address> {
        self.set.last()
    }

    /// About how many values live in `slots`. It can take some milliseconds.
    pub fn estimate(&self, slots: Range<Slot>) -> usize {
        self.set.estimate(Address::all_of(slots))
    }

    pub fn contains(&self, address: Address) -> bool {
        address.slot >= self.end || self.set.contains(address)
    }

    pub(crate) fn fingerprints(&self) -> Lookup<u32> {
        self.set.lookup()
    }

    /// The statement that begins at `from`, and whether it is the last.
    pub(super) fn statement(&self, from: Address) -> (Statement, bool) {
        let mut blocks = self.set.blocks_from(from);
        let lists = blocks.by_ref().take(STATEMENT_BLOCKS_MAX).map(|(_, it)| it.clone()).collect();
        let next = blocks.next().map(|(&first, _)| first);
        ((from..next.unwrap_or(Address::first_of(self.end)), lists), next.is_none())
    }
}

impl Lookup<u32> {
    /// Whether the value is listed, with the key that it is sealed under.
    pub fn vouches_for(&mut self, value: &Value) -> bool {
        self.note(value.address).is_some_and(|it| Some(it) == value.body.fingerprint())
    }
}

impl Default for Releaser {
    fn default() -> Self {
        Self { cursor: Address::default(), owed_laps: 0.0, is_forced: true, dead_value_bytes: None }
    }
}

impl Releaser {
    /// Has it go through all values again, although none may have died.
    pub fn repeat(&mut self) {
        self.is_forced = true;
    }

    /// Whether a statement is due. If `is_urgent`, any death is worth a lap.
    pub fn is_due(&self, live: &Live, is_urgent: bool) -> bool {
        let has_had_values = live.dead_value_bytes > 0 || !live.set.is_empty();
        has_had_values && (self.is_forced || self.owed(live, is_urgent) >= cost(live))
    }

    pub fn next(&mut self, live: &Live, is_urgent: bool) -> Option<Statement> {
        if !self.is_due(live, is_urgent) {
            return None;
        }
        self.owed_laps = (self.owed(live, is_urgent) - cost(live)).max(0.0);
        self.dead_value_bytes = Some(live.dead_value_bytes);
        let (statement, is_last) = live.statement(self.cursor);
        self.cursor = if is_last { Address::default() } else { statement.0.end };
        self.is_forced &= !is_last;
        Some(statement)
    }

    /// The statements that are due, as many as may be sent before waiting for an answer.
    pub fn next_few(
        &mut self,
        live: &Live,
        is_urgent: bool,
        heartbeat: Duration,
    ) -> Vec<Statement> {
        let count = heartbeat.div_duration_f64(STATEMENT_INTERVAL).round() as usize;
        let due = std::iter::from_fn(|| self.next(live, is_urgent));
        due.take(count.clamp(1, STATEMENTS_AT_ONCE_MAX)).collect()
    }

    fn owed(&self, live: &Live, is_urgent: bool) -> f64 {
        let died = live.dead_value_bytes.saturating_sub(self.dead_value_bytes.unwrap_or(u64::MAX));
        let laps = LAPS_PER_TURN as f64 * died as f64 / live.value_bytes.max(1) as f64;
        (self.owed_laps + if is_urgent && died > 0 { f64::INFINITY } else { laps })
            .min(1.0 + cost(live) / 2.0)
    }
}

/// The part of a lap that one statement covers.
fn cost(live: &Live) -> f64 {
    1.0 / live.set.block_count().div_ceil(STATEMENT_BLOCKS_MAX).max(1) as f64
}

/// So many bytes of values die before any of them is released.
pub(super) fn release_batch_bytes(options: &Options) -> u64 {
    options.value_file_bytes / 2
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A lap takes as long for each value, however many there are.
    #[test]
    fn an_acceptor_hears_of_deaths_as_fast_as_the_peak_makes_them() {
        const DEATHS_PER_SECOND: f64 = 40_000.0;
        let address = |n: u64| Address { slot: Slot(n / 64), index: (n % 64) as u32 };
        let mut live = Live { end: Slot(1 << 20), ..Live::default() };
        for first in (0..8_000_000).step_by(80_000) {
            let new = Vec::from_iter((first..first + 80_000).map(|n| (address(n), 0)));
            live.set.insert_noted(&new);
            // Blocks shrink as their values die.
            live.set.remove(&Vec::from_iter(new.iter().map(|it| it.0).filter(|it| it.index >= 17)));
        }
        live.value_bytes = live.set.len() as u64;
        for heartbeat in [50, 350].map(Duration::from_millis) {
            let deaths_per_round = (DEATHS_PER_SECOND * 2.0 * heartbeat.as_secs_f64()) as u64;
            let (mut releaser, mut laps) = (Releaser::default(), 0);
            live.dead_value_bytes = 0;
            while live.dead_value_bytes < live.value_bytes {
                live.dead_value_bytes += deaths_per_round;
                let statements = releaser.next_few(&live, false, heartbeat);
                laps += statements.iter().filter(|it| it.0.start == Address::default()).count();
            }
            assert!(laps as u64 >= LAPS_PER_TURN, "{laps} laps with a heartbeat of {heartbeat:?}");
        }
    }
}
