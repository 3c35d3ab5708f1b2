//! The [`ValueFetcher`] asks the other keepers for the values that this store lacks, in sweeps over
//! their addresses. A keeper that started over is so sent only what it missed.
//!
//! A committed value is the same everywhere, so no ballot is involved. If no keeper has one, a
//! leader rebuilds it from fragments: see `term/value_rebuilder.rs`.

use std::ops::Range;
use std::time::Duration;

use dealing::Value;
use paxos::leader::Timing;
use paxos::{Address, KeeperId};

use super::pace::{CatchUpRate, Pace};
use super::pull::{Kind, Offer, Plan, Pull, Ripe};
use crate::log::Log;
use crate::messages::{Ask, MESSAGE_BYTES, Message};
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::progress::Backlog;
use crate::settings::Settings;

/// A message's worth of the smallest values.
const PAGE_VALUES_MAX: usize = 4096;
/// The sizes of missing values are not known. So a page is planned to be this full, and seldom overflows.
const PAGE_FILL: f64 = 0.7;
const VALUE_BYTES_AT_FIRST: f64 = 4096.0;

#[derive(Default)]
pub(crate) struct ValueFetcher {
    pull: Pull<WholeValues>,
    /// Where the next page begins.
    cursor: Address,
    /// How much has lately come for each value that was asked for.
    bytes_per_value: Option<f64>,
    pace: Pace,
    resume_at: Duration,
    received_bytes: u64,
    pub backlog: Backlog,
}

struct WholeValues;

impl Kind for WholeValues {
    type Node = KeeperId;
    type Wanted = Address;
    type Piece = Value;
    /// 22 MB of values, which is 1 GB/s at 20 ms.
    const REQUESTS_MAX: usize = 16;
    const ARE_KEEPERS: bool = true;

    fn address(wanted: &Address) -> Address {
        *wanted
    }

    fn weight(piece: &Value) -> usize {
        piece.weight()
    }
}

impl ValueFetcher {
    pub fn received_bytes(&self) -> u64 {
        self.received_bytes
    }

    pub fn poll(
        &mut self,
        log: &Log,
        peers: &Peers,
        rate: &CatchUpRate,
        settings: &Settings,
        now: Duration,
        out: &mut Outbox,
    ) {
        let (reader, timing) = (log.reader(), settings.timing());
        self.backlog.observe(reader.missing_count() as u64, now);
        if reader.is_whole() {
            return (self.pull, self.cursor) = Default::default();
        }
        let waiting_bytes = reader.supplied_bytes();
        let may_ask = now >= self.resume_at
            && log.has_space_for(MESSAGE_BYTES)
            && !log.is_at_bound()
            && reader.supply_backlog_bytes() <= settings.tuning.window_bytes / 2;
        // Only half, since values take more room in their files, and a page may be one value over.
        let room_bytes = reader.usage().room.bytes.saturating_sub(waiting_bytes as u64).div_ceil(2);
        let room_bytes = room_bytes.min(reader.bytes_to_bound()).min(reader.refill_bytes_max() / 2);
        let bytes_max = room_bytes.min(settings.tuning.window_bytes as u64) as usize;
        let plan =
            Plan { threshold: 1, bytes_max: if may_ask { bytes_max } else { 0 }, timing, now };
        let offers = Vec::from_iter(peers.others(now).map(|(node, heartbeat)| Offer {
            node,
            // Every write passes through the leader's links.
            is_last_resort: heartbeat.lacks_values
                || heartbeat.lead.is_some() && rate.is_yielding(),
            idle_max: Duration::MAX,
        }));
        // Pacing protects clients, so it is off while nobody serves them.
        let is_paced = peers.leader(now).is_some_and(|(_, lead)| lead.serving);
        let bytes_per_value = self.bytes_per_value.unwrap_or(VALUE_BYTES_AT_FIRST);
        let mut is_swept = false;
        let requests = self.pull.poll(&offers, &plan, |bytes| {
            if is_paced && !self.pace.permits(rate) {
                return None;
            }
            let count = (bytes as f64 * PAGE_FILL / bytes_per_value) as usize;
            let missing = reader.missing(self.cursor, count.clamp(1, PAGE_VALUES_MAX));
            is_swept = missing.is_empty();
            self.cursor = missing.last()?.next();
            self.pace.spend((missing.len() as f64 * bytes_per_value) as usize, rate);
            Some((missing, bytes))
        });
        for (to, it, _) in requests {
            out.send(to, Message::AskValues(it.ask, it.bytes_max as u32, it.addresses));
        }
        // Those that have come count as missing until they are written.
        if is_swept && self.pull.is_idle() && waiting_bytes == 0 {
            (self.cursor, self.resume_at) = (Address::default(), now + timing.heartbeat / 5);
        }
        self.hand_over(Vec::new(), log, timing, now);
    }

    /// `values` are those that the sender has of the ones in `range` that it was asked for.
    pub fn handle_values(
        &mut self,
        (from, ask): (KeeperId, Ask),
        (range, values): (Range<Address>, Vec<Value>),
        log: &Log,
        timing: Timing,
        now: Duration,
    ) {
        let bytes: usize = values.iter().map(Value::weight).sum();
        if !range.is_empty() {
            // Pages grow where nobody has the values, so that a sweep gets past those soon.
            let seen = bytes as f64 / values.len().max(1) as f64;
            let usual = self.bytes_per_value.unwrap_or(seen);
            self.bytes_per_value = Some(seen.max((usual + seen) / 2.0).max(1.0));
        }
        let late = self.pull.handle_answer((from, ask), (range.end, values), timing, now);
        while let Some(Ripe { page, answers, .. }) = self.pull.take_ripe(1) {
            let mut values = Vec::from_iter(answers.into_iter().flat_map(|(_, values)| values));
            values.sort_by_key(|it| it.address);
            self.pull.finish(page, values);
        }
        self.hand_over(late, log, timing, now);
    }

    fn hand_over(&mut self, mut values: Vec<Value>, log: &Log, timing: Timing, now: Duration) {
        values.append(&mut self.pull.take_values());
        // Values may be far larger than their pages were planned for. The last may exceed the limit,
        // or it would be asked for again and again.
        let mut left = log.reader().refill_bytes_max();
        values.retain(|it| {
            let fits = left > 0;
            left = left.saturating_sub(it.weight() as u64);
            fits
        });
        let bytes = values.iter().map(|it| it.weight() as u64).sum();
        // Entries, or another shard, may have taken the room since. The values then stay missing.
        if bytes == 0 || log.reader().can_take_values(bytes) {
            self.received_bytes += bytes;
            log.reader().supply(values);
        } else {
            self.resume_at = now + timing.silence;
        }
    }
}
