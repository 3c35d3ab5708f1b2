//! etcd's versioned key-value store, as one state machine over the replicated map.
//!
//! A [`Request`] that may write is encoded as a command and executed on the leader by
//! [`Records`]. One that cannot is answered by [`read`] from a snapshot, outside the log. Both
//! give etcd's answers, revisions and errors, and a rejected request changes nothing. [`watch`]
//! tells what changed since some revision.
//!
//! This is trusted code: it sees keys and values. It trusts the store, and no request.

mod audit;
mod backup_note;
mod branch;
mod choice;
mod chunk;
mod clock;
mod counts;
mod deletion;
mod erasure;
mod history;
mod ids;
mod keys_by_value;
pub mod leases;
mod load;
mod lost;
mod merge;
mod range;
mod rejection;
mod request;
mod response;
mod rows;
mod salvage;
mod sealing;
mod shard_key;
mod stalled;
mod sweep;
mod txn;
mod upcoming;
mod validate;
pub mod watch;
mod write;

use std::time::Duration;

use bytes::Bytes;
use dealing::ShardKey;
use parking_lot::Mutex;
use prost::Message;
use store::{KEY_WORK, Lack, Meter, Metered, Progress, StateMachine, Transaction, View};
use trail::Outcome;

pub use backup_note::{backup_note, note_backup};
pub use branch::{
    SEPARATORS_MAX, check_range, find_below, guard, is_found_below, is_marked, keys_with_history,
    mark_branch, puts_to_mark,
};
pub use chunk::{Chunk, last_chunk, read_chunk, read_loaded};
pub use counts::derive;
pub use deletion::{finish_delete, is_unfinished_delete};
pub use erasure::{ERASED_PREFIX_BYTES_MAX, erase_command, list_erasures, prefix_end};
pub use history::History;
pub use ids::{ID_BYTES_MAX, IdLimits, RequestId};
pub use keys_by_value::KeysByValue;
pub use load::{LOAD_ROWS_MAX, load_command};
pub use lost::{LostVersion, lost_versions};
pub use merge::Merge;
pub use range::{Budget, is_filtered, is_in_order, names_a_revision};
pub use rejection::{Failure, Rejection, decode_reply};
pub use request::{Request, ResponseLimit, Span, WRITE_RESPONSE_BYTES_MAX};
pub use rows::KEY_BYTES_MAX;
pub use salvage::{LEAP_END_MIN, leap_over};
pub use sealing::Sealing;
pub use shard_key::shard_key;
pub use store::Uptime;
pub use sweep::Retention;
pub use validate::WRITE_BYTES_MAX;

use audit::Witnessed;
use ids::Ids;
use leases::{LeaseClock, Leasing};
use range::Reading;
use rows::{Counters, Latest};
use sweep::Pace;
use upcoming::Upcoming;
use write::Writing;

/// Two for each put of the longest run. A key takes 7 bytes to name and some 500 to prefetch.
const PREFETCHED_KEYS_MAX: usize = 8192;

/// A transaction that only reads gets the work of visiting this many keys: some five seconds'. A
/// lone range needs no such limit, since it visits each key once.
const READ_TXN_KEYS_MAX: usize = 16 << 20;

/// The record store's state machine. All that bears on its answers is in the store's rows.
pub struct Records {
    retention: Box<dyn Fn() -> Retention + Send + Sync>,
    /// The age that it last asked for. Asking takes a tenth of a put's time.
    history_age: Mutex<Duration>,
    pace: Pace,
    upcoming: Upcoming,
    ids: Ids,
    lease_clock: LeaseClock,
    trail: trail::Ledger,
    has_branches: bool,
    shard_key: Option<ShardKey>,
}

impl Records {
    pub fn new(retention: Retention) -> Self {
        Self::following(move || retention)
    }

    /// Asks for the retention once for each batch.
    pub fn following(retention: impl Fn() -> Retention + Send + Sync + 'static) -> Self {
        let (history_age, retention) = (Mutex::new(retention().age), Box::new(retention));
        let ids = Ids::new(IdLimits::default());
        Self {
            retention,
            history_age,
            pace: Pace::default(),
            upcoming: Upcoming::default(),
            ids,
            lease_clock: LeaseClock::default(),
            trail: trail::Ledger::default(),
            has_branches: true,
            shard_key: None,
        }
    }

    /// In a cluster that never [marks a branch](mark_branch), commands need not look for one.
    pub fn with_branches(self, has_branches: bool) -> Self {
        Self { has_branches, ..self }
    }

    /// Stores the key with the first record, where [`shard_key()`] finds it.
    pub fn with_shard_key(self, shard_key: Option<ShardKey>) -> Self {
        Self { shard_key, ..self }
    }

    pub fn with_trail(self, trail: trail::Ledger) -> Self {
        Self { trail, ..self }
    }

    pub fn with_id_limits(mut self, limits: IdLimits) -> Self {
        self.ids.limits = limits;
        self
    }

    /// Request ids go by what `clock` makes of the leader's time since 1970.
    pub fn with_id_clock(
        mut self,
        clock: impl Fn(Duration) -> Duration + Send + Sync + 'static,
    ) -> Self {
        self.ids.clock = Box::new(clock);
        self
    }

    fn execute_now(
        &self,
        command: Bytes,
        call: &Witnessed,
        tx: &mut Transaction,
    ) -> Result<Bytes, store::Error> {
        rejection::into_reply(self.try_execute(command, call, tx).inspect_err(|_| tx.discard()))
    }

    fn load(&self, command: Bytes, tx: &mut Transaction) -> Result<Bytes, Failure> {
        let was_loading = Counters::load(tx)?.is_loading;
        let history_age = *self.history_age.lock();
        let reply = load::execute(command, tx, history_age, &self.lease_clock, &self.trail)?;
        let has_begun = !was_loading && Counters::load(tx)?.is_loading;
        if let Some(key) = self.shard_key.as_ref().filter(|_| has_begun) {
            shard_key::save(key, tx);
        }
        Ok(reply)
    }

    fn leasing<'a>(&'a self, tx: &'a mut Transaction) -> Leasing<'a> {
        let history_age = *self.history_age.lock();
        Leasing { tx, clock: &self.lease_clock, pace: &self.pace, history_age }
    }

    /// The deletes that no command is waiting for.
    fn delete_in_background(&self, tx: &mut Transaction) -> Result<(), Failure> {
        self.leasing(tx).expire()?;
        if Counters::load(tx)?.is_deleting {
            self.delete_large(tx, deletion::advance)?;
        }
        Ok(())
    }

    fn delete_large(
        &self,
        tx: &mut Transaction,
        step: fn(&mut Writing) -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        let mut writing = Writing::begin(tx, 0, *self.history_age.lock())?;
        step(&mut writing)?;
        self.pace.count(writing.finish());
        Ok(())
    }

    fn try_execute(
        &self,
        mut command: Bytes,
        call: &Witnessed,
        tx: &mut Transaction,
    ) -> Result<Bytes, Failure> {
        // These two are only ever sent for a put.
        if tx.is_held() && matches!(command.first(), Some(&(branch::BRANCH | branch::FIND_BELOW))) {
            return Err(Rejection::NoSpace.into());
        }
        if command.first() == Some(&branch::BRANCH) {
            branch::mark(&command, tx)?;
            return Ok(rejection::accept(&()));
        }
        if command.first() == Some(&branch::FIND_BELOW) {
            return Ok(branch::find(command.slice(1..), tx)?);
        }
        if command.first() == Some(&backup_note::BACKUP) {
            return backup_note::execute(command, tx);
        }
        if command.first() == Some(&salvage::GO_ON) {
            return salvage::execute(&command, tx);
        }
        if audit::is_command(&command) {
            return audit::execute(&command, &self.trail, tx);
        }
        if command.first() == Some(&erasure::ERASE) {
            return call.passing(erasure::execute(command, tx)?, tx);
        }
        if command.first() == Some(&load::LOAD) {
            return call.passing(self.load(command, tx)?, tx);
        }
        if command.first() == Some(&deletion::DELETION) {
            return deletion::finish(&command, tx);
        }
        if command.first() == Some(&leases::LEASE) {
            return call.passing(self.leasing(tx).execute(&command)?, tx);
        }
        let is_unmarked = branch::take_guard(&mut command)?;
        let response_bytes = ResponseLimit::of(&command)?.bytes();
        let (request, sealed_from) = Request::parse(command)?;
        if tx.is_held() {
            let lack = if request.put_keys().is_empty() { Lack::Cleaning } else { Lack::Space };
            return Err(store::Error::Refused(lack).into());
        }
        tx.meter().charge(request.operations() as u64 * KEY_WORK)?;
        if self.has_branches {
            request.check_branches(tx)?;
        }
        let history_age = *self.history_age.lock();
        let mut writing = Writing::begin(tx, response_bytes, history_age)?;
        request.check_deletion(writing.tx, &writing.counters)?;
        writing.sealed_from = sealed_from;
        writing.put_keys = is_unmarked.as_ref().map(|_| Default::default());
        let mut outcome = Outcome::Ok;
        let reply = match &request {
            Request::Range(range) => rejection::accept_encoded(&writing.range(range)?),
            Request::Put(put) => rejection::accept(&writing.put(put)?),
            Request::DeleteRange(delete) if delete.prev_kv => {
                rejection::accept_encoded(&writing.delete_range(delete, usize::MAX)?)
            }
            Request::DeleteRange(delete) => {
                match writing.delete_range(delete, deletion::KEYS_AT_ONCE) {
                    Err(Failure::Rejected(Rejection::TooManyKeys)) => {
                        tx.discard();
                        let begun = deletion::begin(delete, tx)?;
                        call.note(Outcome::Ok, None, tx)?;
                        return Ok(begun);
                    }
                    response => rejection::accept_encoded(&response?),
                }
            }
            Request::Txn(txn) => {
                let response = writing.txn(txn)?;
                if !response.succeeded {
                    outcome = Outcome::CompareFailed;
                }
                rejection::accept(&response)
            }
            Request::Compact(compact) => rejection::accept(&writing.compact(compact)?),
        };
        if let Some((is_unmarked, put)) = is_unmarked.zip(writing.put_keys.take())
            && let Some(reply) = branch::check_guard(&request, &is_unmarked, &put)?
        {
            tx.discard();
            return Ok(reply);
        }
        let (is_first, revision) = (writing.makes_first_revision(), writing.counters.revision);
        self.pace.count(writing.finish());
        if let Some(key) = self.shard_key.as_ref().filter(|_| is_first) {
            shard_key::save(key, tx);
        }
        call.note(outcome, Some(revision), tx)?;
        if !tx.fits() && !request.put_keys().is_empty() {
            return Err(Rejection::NoSpace.into());
        }
        Ok(reply)
    }
}

impl StateMachine for Records {
    /// `command` comes from [`Request::encode`], and the reply goes to [`decode_reply`].
    fn execute(&self, mut command: Bytes, tx: &mut Transaction) -> Result<Bytes, store::Error> {
        let call = &Witnessed::take(&mut command);
        let reply = tx.gathering(|tx| match RequestId::take(&mut command) {
            Ok(None) => self.execute_now(command, call, tx),
            Ok(Some(id)) => {
                self.ids.once(&id, command, tx, |it, tx| self.execute_now(it, call, tx))
            }
            Err(rejection) => Ok(rejection::reject(rejection)),
        });
        Ok(call.reply(reply?))
    }

    fn visit_values(&self, command: &Bytes, visit: &mut dyn FnMut(dealing::Sealed)) {
        sealing::visit_likely_values(command.clone(), visit);
    }

    fn prepare(&self, commands: &[Bytes], tx: &mut Transaction) -> Result<(), store::Error> {
        let (mut keys, mut spans) = (Vec::new(), 0);
        for (request, _) in commands.iter().cloned().flat_map(Request::parse) {
            for span in request.spans().into_iter().take(PREFETCHED_KEYS_MAX - spans) {
                spans += 1;
                match span.end.is_empty() {
                    true => keys.push(span.key.clone()),
                    false => Latest::prefetch_range(tx, span.key, span.end)?,
                }
            }
            if spans == PREFETCHED_KEYS_MAX {
                break;
            }
        }
        // A transaction tends to compare the very key that it then writes.
        keys.dedup();
        tx.prefetch(&[rows::COUNTERS, rows::CLOCK, erasure::QUEUE, trail::QUEUE])?;
        Latest::prefetch(tx, keys.iter())?;
        self.upcoming.read_ahead(tx)
    }

    fn housekeep(&self, tx: &mut Transaction) -> Result<(), store::Error> {
        self.delete_in_background(tx).map_err(Failure::into_fault)?;
        self.ids.housekeep(tx)?;
        self.trail.housekeep(tx)?;
        let retention = (self.retention)().at(tx)?;
        *self.history_age.lock() = retention.age;
        let date_seconds = clock::Clock::tick(tx, retention.age)?;
        let piece = self.pace.next_piece(self.history_bytes(tx)?, retention);
        piece.map_or(Ok(()), |piece| {
            sweep::sweep(tx, retention, date_seconds, piece, &self.upcoming)
        })?;
        erasure::housekeep(tx, retention.age)
    }

    fn stand_still(&self, tx: &mut Transaction) -> Result<(), store::Error> {
        if Counters::load(tx)?.is_deleting {
            self.delete_large(tx, deletion::mark_stalled).map_err(Failure::into_fault)?;
        }
        Ok(())
    }

    fn follow(&self, committed: &store::Snapshot) -> Result<(), store::Error> {
        self.upcoming.follow(committed)?;
        self.ids.follow(committed)
    }

    fn is_loading(&self) -> bool {
        self.ids.is_loading()
    }

    fn history_bytes(&self, tx: &Transaction) -> Result<u64, store::Error> {
        Ok(Counters::load(tx)?.history_bytes)
    }

    fn derive(&self) -> Option<store::Derive> {
        Some(derive)
    }
}

/// Answers a request that [is read-only](Request::is_read_only) with etcd's encoded response.
pub fn read(view: &impl View, request: &Request, budget: Budget) -> Result<Bytes, Failure> {
    read_until_cancelled(view, request, budget, None)
}

/// Like [`read`], but it gives up if `progress` is cancelled.
pub fn read_until_cancelled(
    view: &impl View,
    request: &Request,
    mut budget: Budget,
    progress: Option<Progress>,
) -> Result<Bytes, Failure> {
    if let Request::Txn(_) = request {
        budget.keys = budget.keys.min(READ_TXN_KEYS_MAX);
    }
    let meter = &Meter::new(budget.keys, progress);
    meter.charge(request.operations() as u64 * KEY_WORK)?;
    let view = &Metered { view, meter };
    request.check_branches(view)?;
    let (counters, sort_bytes) = (Counters::for_client(view)?, budget.response_bytes);
    let uncounted = &Default::default();
    let mut reading = Reading { view, counters, uncounted, budget: &mut budget, sort_bytes };
    meter.gathering(|| match request {
        Request::Range(range) => reading.range(range),
        Request::Txn(txn) if request.is_read_only() => Ok(reading.txn(txn)?.encode_to_vec().into()),
        _ => Err(Rejection::Malformed.into()),
    })
}

/// One shard's part of a range with a limit, for a [`Merge`]. If its records do not fit, it ends with
/// the first that does not, and says that there are more.
pub fn read_part(
    view: &impl View,
    request: &Request,
    mut budget: Budget,
    progress: Option<Progress>,
) -> Result<Bytes, Failure> {
    let Request::Range(range) = request else { return Err(Rejection::Malformed.into()) };
    let view = &Metered { view, meter: &Meter::new(budget.keys, progress) };
    request.check_branches(view)?;
    let counters = Counters::for_client(view)?;
    view.meter.gathering(|| {
        Reading {
            view,
            counters,
            uncounted: &Default::default(),
            budget: &mut budget,
            sort_bytes: 0,
        }
        .part(range)
    })
}

/// The revision of the last change in `view`.
pub fn revision(view: &impl View) -> Result<i64, store::Error> {
    Ok(Counters::load(view)?.revision)
}
