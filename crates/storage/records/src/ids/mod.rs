//! Applies a write that has a [`RequestId`] once, and gives every later try the first answer.
//!
//! The id and the [`answer`] go into the [`ledger`] with the write itself, so they are wherever the
//! write is: on every keeper, after a restart, and in the shares. [`hints`] find an id there
//! without a lookup. Every keeper keeps them up to date, so that a new leader has nothing to load.
//!
//! Ids age by the time for which leaders have taken writes, so neither a wrong clock nor an outage
//! shortens their life. A UUIDv7 whose time is among the forgotten [`times`] is always refused, so no
//! clock can have it applied twice. The keepers' clocks only keep the present out of those times.
//! `journal/request-ids.md` has the designs that this was weighed against.

mod answer;
mod hints;
mod id;
mod ledger;
mod minutes;
mod times;

use std::collections::HashMap;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, UNIX_EPOCH};

use bytes::Bytes;
use parking_lot::Mutex;
use store::{Error, Lack, Row, Snapshot, Tenure, Transaction, View};

pub use id::{ID_BYTES_MAX, RequestId};

use crate::rejection::{into_reply, reject};
use crate::rows::inconsistent;
use crate::{Rejection, ResponseLimit, leases};
use hints::Hints;
use ledger::{Entry, LEDGER, Ledger, Page, page_key};

/// Some 8 ms of work, for a command or for an applier. Seldom is more than one page new.
const PAGES_AT_ONCE: u64 = 512;
/// Some 60 ms with each batch, for a leader that has only just started. Writes with ids wait until
/// it has all, and others go on.
const PAGES_WHILE_LOADING: u64 = 4096;
/// More are scanned. A scan reads ahead on a cold disk, and its meter shows that the leader gets on.
const PAGES_LOOKED_UP_MAX: u64 = 32;
/// With each batch. An idle leader makes thirty a second, which still frees 200,000 ids.
const PAGES_FORGOTTEN_AT_ONCE: usize = 256;

/// An id is kept until its time has passed, so one from further ahead would hold its room too long.
const AHEAD_MAX_MS: u64 = 183 * DAY_MS;
const DAY_MS: u64 = Duration::from_hours(24).as_millis() as u64;

/// The last eighth of the room is shared out, so that no one client can keep the others from writing.
const RESERVE_DIVISOR: u64 = 8;
const RESERVE_SHARES: u64 = 64;
/// For the ids of writes that change nothing, while disks are nearly full: some 7,000. No cleaning
/// frees an id, so more would take the room that cleaning needs.
const LOW_ON_SPACE_BYTES: u64 = 256 << 10;

#[derive(Clone, Copy, Debug)]
pub struct IdLimits {
    pub kept_for: Duration,
    /// In one shard. A put takes 34 of them, and 12 to 20 bytes of memory.
    pub bytes: u64,
    /// Nothing tells a forgotten id without a time from a new one. So it stays until all take this much.
    pub spare_bytes: u64,
}

impl Default for IdLimits {
    /// A minute more than is promised, and room for 125,000 puts a second before the reserve.
    /// The spare room has a million ids.
    fn default() -> Self {
        Self { kept_for: Duration::from_mins(11), bytes: 3 << 30, spare_bytes: 34 << 20 }
    }
}

pub(crate) struct Ids {
    pub limits: IdLimits,
    /// Gives the time since 1970 by all keepers, from that by the leader's clock.
    pub clock: Box<dyn Fn(Duration) -> Duration + Send + Sync>,
    memory: Mutex<Memory>,
    is_loading: AtomicBool,
}

struct Memory {
    hints: Hints,
    /// The committed pages before this have their hints.
    followed: u64,
    leading: Option<Leading>,
}

/// What holds for one executor only.
struct Leading {
    tenure: u64,
    /// The pages before this have their hints, as this executor sees them.
    hinted: u64,
    /// The ledger's time and the tenure's, at one moment.
    began: (u64, Duration),
    /// The bytes that have been asked for. They are renewed as often as ids are.
    rations: HashMap<Ration, u64>,
    rations_since_ms: u64,
}

#[derive(PartialEq, Eq, Hash)]
enum Ration {
    /// One client's share.
    Reserve(u64),
    LowOnSpace,
}

impl Ids {
    pub fn new(limits: IdLimits) -> Self {
        let memory = Memory { hints: Hints::new(), followed: 0, leading: None };
        let is_loading = AtomicBool::new(true);
        Self { limits, clock: Box::new(|own| own), memory: Mutex::new(memory), is_loading }
    }

    /// Whether [`Self::follow`] has more left than a new leader takes in without a wait.
    pub fn is_loading(&self) -> bool {
        self.is_loading.load(Relaxed)
    }

    /// Gives `command` to `execute`, unless that has been done before.
    pub fn once(
        &self,
        id: &RequestId,
        command: Bytes,
        tx: &mut Transaction,
        execute: impl FnOnce(Bytes, &mut Transaction) -> Result<Bytes, Error>,
    ) -> Result<Bytes, Error> {
        let row = tx.get_uncharged(LEDGER)?;
        let (mut ledger, open) = Ledger::decode(row.as_ref())?;
        // A rehearsal's answer counts for nothing.
        if let Some(tenure) = tx.tenure() {
            // If each command of a run took in a piece, the run would pass for one that has hung.
            let unhinted = self.unhinted(&ledger, tenure);
            if unhinted.end - unhinted.start > PAGES_AT_ONCE {
                return Err(Error::WouldBlock);
            }
            self.catch_up(unhinted, &ledger, tenure, tx)?;
            ledger.dates.served_ms = self.served_ms(&ledger, tenure);
        }
        if let Some(reply) = self.earlier_reply(id, &command, (&ledger, open), tx)? {
            // Even a reply takes a slot, and the room that is left is the cleaning's.
            return if tx.is_held() { Err(Error::Refused(Lack::Cleaning)) } else { Ok(reply) };
        }
        let now_ms = self.now_ms(tx);
        if let Some(made_ms) = id.made_at_ms {
            if ledger.forgotten.contains(made_ms) && minutes::contain(tx, made_ms)? {
                return Ok(reject(Rejection::IdTooOld));
            }
            if made_ms > known_ms(&ledger, now_ms) + AHEAD_MAX_MS {
                return Ok(reject(Rejection::IdAhead));
            }
        }
        let is_of_leases = command.first() == Some(&leases::LEASE);
        let reply = execute(command, tx)?;
        let kept = if is_of_leases { &leases::Reply::without_keys(&reply) } else { &reply };
        let Some(answer) = answer::to_keep(id, kept, tx) else { return Ok(reply) };
        let entry = Entry { digest: id.digest, request_hash: id.request_hash, answer: &answer };
        if let Err(lack) = self.take_room(id, &entry, &ledger, now_ms, tx) {
            tx.discard();
            return into_reply(Err(lack.into()));
        }
        let open = id.made_at_ms.map_or(open, |it| ledger.note_time(tx, open, it, self.skew_ms()));
        if id.made_at_ms.is_none() {
            ledger.note_timeless(tx)?;
        }
        ledger.add(tx, open, &entry);
        Ok(reply)
    }

    /// Closes the open page, so that no later batch repeats it, and forgets the pages that are due.
    pub fn housekeep(&self, tx: &mut Transaction) -> Result<(), Error> {
        let (Some(tenure), Some(row)) = (tx.tenure(), tx.get_uncharged(LEDGER)?) else {
            return Ok(());
        };
        let (mut ledger, open) = Ledger::decode(Some(&row))?;
        let Range { start, end } = self.unhinted(&ledger, tenure);
        self.catch_up(start..end.min(start + PAGES_WHILE_LOADING), &ledger, tenure, tx)?;
        let before = (ledger.first, ledger.end);
        ledger.dates.served_ms = self.served_ms(&ledger, tenure);
        if !open.is_empty() {
            ledger.close(tx, open, None);
        }
        if let Some(due_ms) = ledger.dates.served_ms.checked_sub(self.kept_ms()) {
            let passed_ms = self.now_ms(tx).saturating_sub(self.skew_ms());
            let is_sparing = !tx.low_on_space() && ledger.has_timeless(tx)?;
            for _ in 0..PAGES_FORGOTTEN_AT_ONCE {
                let has_room = is_sparing && ledger.bytes < self.limits.spare_bytes;
                if has_room || !ledger.forget_first(tx, due_ms, passed_ms)? {
                    break;
                }
            }
        }
        if (ledger.first, ledger.end) != before {
            ledger.save(tx);
        }
        Ok(())
    }

    /// Takes in some more of the committed pages.
    pub fn follow(&self, committed: &Snapshot) -> Result<(), Error> {
        let (ledger, _) = Ledger::decode(committed.get(LEDGER)?.as_ref())?;
        let from = {
            let mut memory = self.memory.lock();
            memory.hints.forget_before(ledger.first, ledger.first == ledger.end);
            memory.followed.max(ledger.first)
        };
        let to = ledger.end.min(from + PAGES_AT_ONCE);
        self.add_hints(from..to, committed, |key| committed.get(key))?;
        let followed = &mut self.memory.lock().followed;
        *followed = to.max(*followed);
        self.is_loading.store(ledger.end > *followed + PAGES_AT_ONCE, Relaxed);
        Ok(())
    }

    fn unhinted(&self, ledger: &Ledger, tenure: Tenure) -> Range<u64> {
        let mut memory = self.memory.lock();
        let hinted = memory.followed.max(memory.leading(ledger, tenure).hinted);
        hinted.max(ledger.first).min(ledger.end)..ledger.end
    }

    /// Call it before the command writes: a page that is undone afterwards would pass for the one
    /// that then takes its number.
    fn catch_up(
        &self,
        pages: Range<u64>,
        ledger: &Ledger,
        tenure: Tenure,
        tx: &Transaction,
    ) -> Result<(), Error> {
        if !pages.is_empty() {
            self.add_hints(pages.clone(), tx, |key| tx.get_uncharged(key))?;
            self.memory.lock().leading(ledger, tenure).hinted = pages.end;
        }
        Ok(())
    }

    fn add_hints(
        &self,
        pages: Range<u64>,
        view: &impl View,
        get: impl Fn(&[u8]) -> Result<Option<Row>, Error>,
    ) -> Result<(), Error> {
        let mut scan = (pages.end > pages.start + PAGES_LOOKED_UP_MAX)
            .then(|| view.scan(&page_key(pages.start), Some(&page_key(pages.end))));
        for number in pages {
            let key = page_key(number);
            let row = match &mut scan {
                Some(scan) => scan.next().transpose()?.filter(|it| *it.0 == key).map(|it| it.1),
                None => get(&key)?,
            };
            let (row, hints) = (row.ok_or_else(inconsistent)?, &mut self.memory.lock().hints);
            Page::decode(&row)?.1.find(|digest| {
                hints.add(digest, number);
                false
            })?;
        }
        Ok(())
    }

    fn earlier_reply(
        &self,
        id: &RequestId,
        command: &Bytes,
        (ledger, open): (&Ledger, Page),
        tx: &Transaction,
    ) -> Result<Option<Bytes>, Error> {
        let reply_in = |page: Page| {
            let Some(entry) = page.find(|digest| *digest == id.digest)? else { return Ok(None) };
            if entry.request_hash != id.request_hash {
                return Ok(Some(reject(Rejection::IdReused)));
            }
            let repeat = || {
                // A lease's command has no limit, and returns no records.
                let response_bytes =
                    ResponseLimit::after_guard(command.clone()).map_or(0, ResponseLimit::bytes);
                answer::repeat(id, Bytes::copy_from_slice(entry.answer), response_bytes, tx)
            };
            into_reply(repeat()).map(Some)
        };
        let hinted = self.memory.lock().hints.pages(&id.digest, ledger.first);
        for number in hinted.into_iter().filter(|&number| number < ledger.end) {
            let row = tx.get_uncharged(&page_key(number))?.ok_or_else(inconsistent)?;
            if let Some(reply) = reply_in(Page::decode(&row)?.1)? {
                return Ok(Some(reply));
            }
        }
        reply_in(open)
    }

    fn take_room(
        &self,
        id: &RequestId,
        entry: &Entry,
        ledger: &Ledger,
        now_ms: u64,
        tx: &Transaction,
    ) -> Result<(), Rejection> {
        let Some(tenure) = tx.tenure() else { return Ok(()) };
        let take = |ration: Ration, bytes_max: u64| {
            let mut memory = self.memory.lock();
            let (leading, served_ms) = (memory.leading(ledger, tenure), ledger.dates.served_ms);
            if served_ms >= leading.rations_since_ms + self.kept_ms() {
                (leading.rations, leading.rations_since_ms) = (HashMap::new(), served_ms);
            }
            let taken = leading.rations.entry(ration).or_default();
            *taken += postcard::experimental::serialized_size(entry).expect("it is plain") as u64;
            *taken <= bytes_max
        };
        // Such an id holds its room for long, so it gets no ration, and half the room for one day.
        let is_ahead = id.made_at_ms.is_some_and(|it| it > now_ms + self.kept_ms());
        let frees_nothing = tx.low_on_space() && tx.written_bytes() == 0;
        if frees_nothing && (is_ahead || !take(Ration::LowOnSpace, LOW_ON_SPACE_BYTES)) {
            return Err(Rejection::NoSpace);
        }
        let days =
            id.made_at_ms.unwrap_or(0).saturating_sub(known_ms(ledger, now_ms)).div_ceil(DAY_MS);
        if is_ahead && ledger.bytes >= self.limits.bytes / 2 / days.max(1) {
            return Err(Rejection::TooManyIds);
        }
        let reserve = self.limits.bytes / RESERVE_DIVISOR;
        let is_in_reserve = ledger.bytes >= self.limits.bytes - reserve;
        let has_share = || take(Ration::Reserve(id.client), reserve / RESERVE_SHARES);
        if is_in_reserve && (ledger.bytes >= self.limits.bytes || !has_share()) {
            return Err(Rejection::TooManyIds);
        }
        Ok(())
    }

    fn served_ms(&self, ledger: &Ledger, tenure: Tenure) -> u64 {
        let (ledgers_ms, served) = self.memory.lock().leading(ledger, tenure).began;
        ledgers_ms + (tenure.served - served).as_millis() as u64
    }

    fn now_ms(&self, tx: &Transaction) -> u64 {
        (self.clock)(tx.now().duration_since(UNIX_EPOCH).unwrap_or_default()).as_millis() as u64
    }

    fn kept_ms(&self) -> u64 {
        self.limits.kept_for.as_millis() as u64
    }

    /// By how much a client's clock may differ from the leader's at no cost.
    fn skew_ms(&self) -> u64 {
        self.kept_ms() / 2
    }
}

impl Memory {
    fn leading(&mut self, ledger: &Ledger, tenure: Tenure) -> &mut Leading {
        self.leading.take_if(|leading| leading.tenure != tenure.number);
        self.leading.get_or_insert_with(|| Leading {
            tenure: tenure.number,
            hinted: 0,
            began: (ledger.dates.served_ms, tenure.served),
            rations: HashMap::new(),
            rations_since_ms: ledger.dates.served_ms,
        })
    }
}

/// The clocks may be far behind, but they have once passed what is forgotten.
fn known_ms(ledger: &Ledger, now_ms: u64) -> u64 {
    now_ms.max(ledger.forgotten.latest_ms())
}
