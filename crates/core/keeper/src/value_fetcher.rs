//! Values flow from keeper to keeper: a [`ValueFetcher`] asks for those that its store lacks, and a
//! [`ValueServer`] reads them. A keeper that started over is so sent only what it missed.
//!
//! A committed value is the same everywhere, so no ballot is involved. If no keeper has one, a
//! leader rebuilds it from fragments: see `term/value_rebuilder.rs`.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use dealing::Value;
use paxos::leader::Timing;
use paxos::{Address, Addresses, KeeperId};

use crate::job::{Finished, Lane};
use crate::log::Log;
use crate::messages::{Ask, MESSAGE_BYTES, Message};
use crate::outbox::Outbox;
use crate::pace::{Allowance, Pace};
use crate::peers::Peers;
use crate::progress::Backlog;
use crate::settings::Settings;

/// A message's worth of the smallest values.
const ASKED_MAX: usize = 4096;
/// Answers begin small and double, so that each shows how long to wait for the next.
const PAGE_BYTES_MIN: usize = 128 << 10;
const PAGE_BYTES_MAX: usize = MESSAGE_BYTES / 2;
/// In stalls: the longest that one keeper is waited for while there is another.
const PATIENCE_STALLS_MAX: u32 = 16;

#[derive(Default)]
pub(crate) struct ValueFetcher {
    cursor: Cursor,
    asked: Option<Asked>,
    /// Each keeper's unanswered request, also if it was given up on: its answer may be on its way.
    open: BTreeMap<KeeperId, Ask>,
    /// Of the last answer that had any values.
    page_bytes: usize,
    /// Four times what that one took, and twice as much for each keeper that was since given up on.
    patience: Duration,
    resume_at: Duration,
    received_bytes: u64,
    pub backlog: Backlog,
}

/// It goes through the missing values in order, and then begins again.
#[derive(Default)]
struct Cursor {
    address: Address,
    /// Counts the times that a keeper was slow or had nothing, so that the next one is tried.
    failures: usize,
    /// The keepers that have yet to say that they have none of this page, the one asked included.
    untried: usize,
}

struct Asked {
    source: KeeperId,
    addresses: Addresses,
    /// How much of them the disk can take.
    room_bytes: u64,
    since: Duration,
    repeated_at: Duration,
}

#[derive(Default)]
pub(crate) struct ValueServer(BTreeMap<KeeperId, Client>);

#[derive(Default)]
struct Client {
    last: Option<Ask>,
    /// What that one asks for, until it is read.
    asked: Option<(u32, Addresses)>,
    is_loading: bool,
    pace: Pace,
}

impl ValueFetcher {
    pub fn received_bytes(&self) -> u64 {
        self.received_bytes
    }

    pub fn poll(
        &mut self,
        log: &Log,
        peers: &Peers,
        settings: &Settings,
        now: Duration,
        out: &mut Outbox,
    ) {
        let (reader, timing) = (log.reader(), settings.timing());
        self.backlog.observe(reader.missing_count() as u64, now);
        self.asked.take_if(|_| reader.is_whole());
        self.follow_up(peers, timing, now, out);
        if self.asked.is_some()
            || now < self.resume_at
            || reader.is_whole()
            || !log.has_space_for(MESSAGE_BYTES)
            || log.is_at_bound()
            || reader.supplied_bytes() > settings.tuning.window_bytes / 2
        {
            return;
        }
        // Only half, since values take more room in their files, and a page may be one value over.
        let room_bytes = reader.usage().room.bytes.saturating_sub(reader.supplied_bytes() as u64);
        let room_bytes = room_bytes.div_ceil(2);
        if room_bytes == 0 {
            return;
        }
        let missing = reader.missing(self.cursor.address, ASKED_MAX);
        let mut sources = Vec::from_iter(peers.others(now));
        sources.sort_by_key(|(_, it)| (it.lacks_values, it.lead.is_some()));
        match self.cursor.choose(&sources).filter(|_| !missing.is_empty()) {
            Some(&(source, _)) => {
                let addresses = missing.into_iter().collect();
                self.asked =
                    Some(Asked { source, addresses, room_bytes, since: now, repeated_at: now });
                self.send(now, out);
            }
            // Those that have come may not be written yet.
            None => {
                self.cursor.move_to(Address::default());
                self.resume_at = now + timing.heartbeat / 5;
            }
        }
    }

    /// `values` are those that the sender has of the ones in `range` that it was asked for.
    pub fn handle_values(
        &mut self,
        from: KeeperId,
        ask: Ask,
        (range, values): (Range<Address>, Vec<Value>),
        log: &Log,
        timing: Timing,
        now: Duration,
    ) {
        let bytes = values.iter().map(Value::weight).sum();
        if self.open.get(&from) == Some(&ask) {
            self.open.remove(&from);
            if !values.is_empty() {
                (self.page_bytes, self.patience) = (bytes, (now - ask) * 4);
            }
            if self.asked.take_if(|it| it.source == from).is_some() {
                self.cursor.note_answer(range.end, values.is_empty(), now - ask > timing.silence);
            }
        }
        // Entries, or another shard, may have taken the room since. The values then stay missing.
        if bytes == 0 || log.reader().can_take_values(bytes as u64) {
            self.received_bytes += bytes as u64;
            log.reader().supply(values);
        } else {
            self.resume_at = now + timing.silence;
        }
    }

    /// Repeats the request, in case it or its answer was lost. Another keeper would send the same
    /// values again, so that one is asked only if this one is dead, or far slower than it was.
    fn follow_up(&mut self, peers: &Peers, timing: Timing, now: Duration, out: &mut Outbox) {
        let Some(Asked { source, since, repeated_at, .. }) = self.asked else { return };
        let patience = self.patience.clamp(timing.silence, timing.stall * PATIENCE_STALLS_MAX);
        let is_dead = peers.silent_since(source, now).is_some_and(|at| now - at > timing.silence);
        if (is_dead || now - since > patience) && peers.others(now).any(|(id, _)| id != source) {
            (self.asked, self.patience) = (None, patience * 2);
            self.cursor.failures += 1;
        } else if now - repeated_at > timing.silence {
            self.send(now, out);
        }
    }

    fn send(&mut self, now: Duration, out: &mut Outbox) {
        let Some(asked) = &mut self.asked else { return };
        let bytes_max = (self.page_bytes * 2).clamp(PAGE_BYTES_MIN, PAGE_BYTES_MAX);
        let bytes_max = asked.room_bytes.min(bytes_max as u64) as u32;
        asked.repeated_at = now;
        let ask = *self.open.entry(asked.source).or_insert(now);
        out.send(asked.source, Message::AskValues(ask, bytes_max, asked.addresses.clone()));
    }
}

impl Cursor {
    fn choose<'a, T>(&mut self, sources: &'a [T]) -> Option<&'a T> {
        if self.untried == 0 {
            self.untried = sources.len();
        }
        sources.get(self.failures % sources.len().max(1))
    }

    /// A page is passed over only once every keeper has been asked for it. If both the page and the
    /// keeper changed, each pass might ask the same keeper for the same page.
    fn note_answer(&mut self, end: Address, is_empty: bool, was_slow: bool) {
        self.failures += usize::from(is_empty || was_slow);
        self.untried -= 1;
        if !is_empty || self.untried == 0 {
            self.move_to(end);
        }
    }

    fn move_to(&mut self, address: Address) {
        (self.address, self.untried) = (address, 0);
    }
}

impl ValueServer {
    pub fn handle_ask(
        &mut self,
        from: KeeperId,
        ask: Ask,
        wanted: (u32, Addresses),
        out: &mut Outbox,
    ) {
        let client = self.0.entry(from).or_default();
        if client.last.replace(ask) != Some(ask) {
            client.asked = Some(wanted);
        } else if client.asked.is_none() && !client.is_loading {
            let first = wanted.1.iter().next().unwrap_or_default();
            out.send(from, Message::Values(ask, first..first, Vec::new()));
        }
    }

    pub fn poll(
        &mut self,
        log: &Log,
        peers: &Peers,
        allowance: Allowance,
        now: Duration,
        out: &mut Outbox,
    ) {
        for (&to, client) in &mut self.0 {
            // Pacing protects clients, so it is off when they are waiting for this very keeper.
            let is_awaited = || peers.leader(now).is_none_or(|(leader, _)| leader == to);
            let may_load = !client.is_loading && (client.pace.permits(allowance) || is_awaited());
            if let Some(((bytes_max, addresses), ask)) =
                client.asked.take_if(|_| may_load).zip(client.last)
            {
                client.is_loading = true;
                let reader = log.reader().clone();
                out.run(Lane::Any, move || {
                    let addresses = Vec::from_iter(addresses.iter());
                    let (values, end) =
                        reader.values(&addresses, PAGE_BYTES_MAX.min(bytes_max as usize))?;
                    let range = addresses.first().copied().unwrap_or(end)..end;
                    Ok(Finished::Values(to, ask, range, values))
                });
            }
        }
    }

    pub fn finish(
        &mut self,
        to: KeeperId,
        ask: Ask,
        (range, values): (Range<Address>, Vec<Value>),
        allowance: Allowance,
        out: &mut Outbox,
    ) {
        let client = self.0.entry(to).or_default();
        client.is_loading = false;
        client.pace.spend(values.iter().map(Value::weight).sum(), allowance);
        out.send(to, Message::Values(ask, range, values));
    }
}

#[cfg(test)]
mod tests {
    use paxos::Slot;

    use super::*;

    #[test]
    fn every_keeper_is_asked_for_a_page_that_the_others_lack() {
        let mut cursor = Cursor::default();
        let asks = [(); 4].map(|()| {
            let (page, keeper) = (cursor.address.slot, *cursor.choose(&['a', 'b']).unwrap());
            cursor.note_answer(Address::first_of(page + 1), true, false);
            (page, keeper)
        });
        assert_eq!(asks, [(Slot(0), 'a'), (Slot(0), 'b'), (Slot(1), 'a'), (Slot(1), 'b')]);
    }
}
