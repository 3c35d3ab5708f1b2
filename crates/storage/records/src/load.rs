//! Fills an empty store with records and history that bring their own revisions and versions.
//!
//! ```text
//! EMPTY ── begin ──▶ RECORDS ── advance ──▶ CHANGES ── finish ──▶ FINISHED
//!                       ▲ begin                │ clear
//!                    CLEARED ◀── clear ──── CLEARING
//! ```
//!
//! From `begin` until `finish`, every client's read, write and watch is rejected. Each step may be
//! sent again, and may arrive late: one of an earlier run, or of an earlier phase, changes nothing.
//! The steps are described in `etcd-proto`'s `load.proto`.

use std::time::Duration;

use bytes::Bytes;
use etcd_proto::load_request::Step;
use etcd_proto::load_state::Phase;
use etcd_proto::{KeyValue, LoadBegin, LoadRequest, LoadResponse, LoadRows, LoadState};
use prost::Message;
use store::{Row, Transaction, View};

use crate::clock::Clock;
use crate::erasure::{Queue, inherited};
use crate::leases::{self, LeaseClock};
use crate::rows::{CLOCK, Counters, Facts, KEY_BYTES_MAX, Latest, Stamp, Version, inconsistent};
use crate::{Failure, Rejection, branch, rejection};

/// Opens the command, and is the key of the row that holds the [`LoadState`].
pub(crate) const LOAD: u8 = b'l';

/// In one step, counting branches too. So many take a few milliseconds.
pub const LOAD_ROWS_MAX: usize = 1024;
const ORIGIN_BYTES_MAX: usize = 1024;
/// Leaves room to count on, and for the doubled distances in a timeline.
pub(crate) const REVISION_MAX: i64 = 1 << 61;

/// The reply holds a [`LoadResponse`].
pub fn load_command(request: &LoadRequest, to: &mut Vec<u8>) {
    to.reserve_exact(1 + request.encoded_len());
    to.push(LOAD);
    request.encode_raw(to);
}

struct Loading<'a> {
    tx: &'a mut Transaction,
    counters: Counters,
    state: LoadState,
    history_age: Duration,
    lease_clock: &'a LeaseClock,
    trail: &'a trail::Ledger,
}

pub(crate) fn execute(
    command: Bytes,
    tx: &mut Transaction,
    history_age: Duration,
    lease_clock: &LeaseClock,
    trail: &trail::Ledger,
) -> Result<Bytes, Failure> {
    let request = LoadRequest::decode(command.slice(1..)).or(Err(Rejection::Malformed))?;
    let (counters, stored) = (Counters::load(tx)?, decode(tx.get(&[LOAD])?)?);
    let mut state = stored.clone();
    match state.phase() {
        Phase::Finished if counters.revision == 1 => state.set_phase(Phase::Empty),
        Phase::Empty | Phase::Finished if state.revision <= 1 && counters.revision > 1 => {
            state.set_phase(Phase::InUse)
        }
        _ => {}
    }
    // A load could take over a client's lease by its id, and clearing the load would end it.
    if state.phase() == Phase::Empty && leases::has_any(tx)? {
        state.set_phase(Phase::InUse);
    }
    if let Some(step) = request.step {
        if tx.is_held() {
            return Err(store::Error::Refused(store::Lack::Cleaning).into());
        }
        // The sweep and the counts see only whole batches, so each phase must show in one.
        if decode(tx.under_open(&[LOAD])?)?.phase != stored.phase {
            return Err(Rejection::Unfinished.into());
        }
        let mut loading =
            Loading { tx, counters, state: state.clone(), history_age, lease_clock, trail };
        loading.take(request.run, step)?;
        if counters.is_loading || loading.counters.is_loading {
            loading.counters.save(loading.tx);
            state = loading.state;
            tx.put(&[LOAD], &state.encode_to_vec(), Bytes::new());
        }
    }
    Ok(rejection::accept(&LoadResponse { state: Some(state), ..Default::default() }))
}

impl Loading<'_> {
    fn take(&mut self, run: u64, step: Step) -> Result<(), Failure> {
        match (step, self.state.phase()) {
            _ if run == 0 => return Err(Rejection::Malformed.into()),
            // An erasure cannot go on during a load, and would take loaded rows afterwards.
            (Step::Begin(_), Phase::Empty) if Queue::load(self.tx)?.is_busy() => {
                return Err(Rejection::Unfinished.into());
            }
            (Step::Begin(begin), _) if run != self.state.run => self.begin(run, begin)?,
            _ if run != self.state.run => return Err(Rejection::LoadTakenOver.into()),
            (Step::Records(rows), Phase::Records) => self.add(rows, Self::set_record)?,
            (Step::Changes(rows), Phase::Changes) => self.add(rows, Self::add_change)?,
            (Step::Advance(revision @ 1..=REVISION_MAX), Phase::Records)
                if revision >= self.state.newest =>
            {
                self.begin_history_at(revision);
                (self.state.base, self.state.revision) = (revision, revision);
                self.state.set_phase(Phase::Changes);
            }
            (Step::Advance(revision @ 1..=REVISION_MAX), Phase::Changes) => {
                self.state.revision = self.state.revision.max(revision);
                self.counters.revision = self.state.revision;
            }
            (Step::Leases(it), Phase::Records | Phase::Changes)
                if it.leases.len() <= LOAD_ROWS_MAX =>
            {
                for lease in it.leases {
                    leases::load(self.tx, self.lease_clock, lease.id, Some(lease.ttl))?;
                }
            }
            (Step::Trail(it), Phase::Records | Phase::Changes)
                if it.pages.len() <= LOAD_ROWS_MAX =>
            {
                for page in it.pages {
                    if !self.trail.append(&page, run, self.tx)? {
                        return Err(Rejection::Malformed.into());
                    }
                }
            }
            (Step::Erasures(it), Phase::Records | Phase::Changes) => {
                inherited::add(self.tx, it, &mut self.state.erasures)?
            }
            (Step::Compact(revision), Phase::Changes) if revision <= self.state.revision => {
                self.counters.compacted = self.counters.compacted.max(revision);
            }
            (Step::Checked(_), Phase::Changes) => self.state.is_checked = true,
            (Step::Clear(_), Phase::Records | Phase::Changes) => {
                let swept = Stamp { revision: i64::MAX, change: 0 };
                self.counters = Counters { is_loading: true, swept, ..Counters::FIRST };
                self.trail.clear_load(self.tx)?;
                self.state.set_phase(Phase::Clearing);
            }
            (Step::Clear(_), Phase::Clearing) if self.state.erasures > 0 => {
                inherited::clear_some(self.tx, &mut self.state.erasures)?
            }
            (Step::Clear(_), Phase::Clearing) => self.clear_some()?,
            (Step::Finish(_), Phase::Changes) if self.state.newest <= self.state.revision => {
                inherited::finish(self.tx, self.state.erasures)?;
                self.counters.is_loading = false;
                self.state.set_phase(Phase::Finished);
            }
            (Step::Begin(_), _)
            | (Step::Clear(_), Phase::Cleared)
            | (Step::Finish(_), Phase::Finished | Phase::Empty | Phase::InUse) => {}
            _ => return Err(Rejection::LoadOutOfOrder.into()),
        }
        Ok(())
    }

    fn begin(&mut self, run: u64, begin: LoadBegin) -> Result<(), Rejection> {
        let LoadBegin { origin, previous_run } = begin;
        match self.state.phase() {
            Phase::InUse | Phase::Finished => return Err(Rejection::NotEmpty),
            _ if previous_run != self.state.run => return Err(Rejection::LoadTakenOver),
            _ if origin.len() > ORIGIN_BYTES_MAX => return Err(Rejection::Malformed),
            Phase::Empty | Phase::Cleared => {
                let phase = Phase::Records.into();
                self.state = LoadState { phase, origin, ..Default::default() };
                self.counters = Counters { is_loading: true, ..Counters::FIRST };
            }
            _ if origin != self.state.origin => return Err(Rejection::NotEmpty),
            _ => {}
        }
        self.state.run = run;
        Ok(())
    }

    fn add(
        &mut self,
        LoadRows { rows, branches }: LoadRows,
        add_row: fn(&mut Self, KeyValue, u32, Latest) -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        if rows.len() + branches.len() > LOAD_ROWS_MAX {
            return Err(Rejection::TooManyOperations.into());
        }
        for partition in branches {
            if partition.len() >= KEY_BYTES_MAX {
                return Err(Rejection::KeyTooLong.into());
            }
            branch::mark(&branch::mark_branch(&partition), self.tx)?;
        }
        Latest::prefetch(self.tx, rows.iter().flat_map(|row| &row.kv).map(|kv| &kv.key))?;
        for row in rows {
            let kv = row.kv.ok_or(Rejection::Malformed)?;
            check(&kv)?;
            let latest = Latest::load(self.tx, &kv.key)?.unwrap_or_default();
            add_row(self, kv, row.place, latest)?;
        }
        if self.tx.low_on_space() || !self.tx.fits() {
            return Err(Rejection::NoSpace.into());
        }
        Ok(())
    }

    /// Leaves no trace of what the key had before.
    fn set_record(&mut self, kv: KeyValue, _: u32, mut latest: Latest) -> Result<(), Failure> {
        if let Some(old) = latest.record() {
            Version::delete(self.tx, old.stamp, latest.newest);
            leases::reattach(self.tx, &kv.key, latest.facts, None)?;
            self.state.records -= 1;
            if kv.version == 0 {
                latest.delete(self.tx, &kv.key);
            }
        }
        if kv.version > 0 {
            let stamp = Stamp { revision: kv.mod_revision, change: self.state.places };
            self.state.places = stamp.change.checked_add(1).ok_or(Rejection::TooManyKeys)?;
            (latest.facts, latest.writes, latest.trail) = Default::default();
            // The sweep never passes it, so it needs no date.
            self.append(kv, stamp, latest, 0)?;
            self.begin_history_at(self.state.newest);
        }
        Ok(())
    }

    fn add_change(&mut self, kv: KeyValue, place: u32, latest: Latest) -> Result<(), Failure> {
        let stamp = Stamp { revision: kv.mod_revision, change: place };
        // Up to `revision`, the sweep may have left no trace of the key.
        if stamp.revision <= self.state.revision || Some(stamp) <= latest.trail.newest() {
            return Ok(());
        }
        let follows = match latest.facts {
            Some(_) if kv.version == 0 => true,
            Some(old) => (kv.create_revision, kv.version) == (old.create_revision, old.version + 1),
            None => (kv.create_revision, kv.version) == (kv.mod_revision, 1),
        };
        if !follows || place == u32::MAX || Version::load(self.tx, stamp)?.is_some() {
            return Err(Rejection::LoadOutOfOrder.into());
        }
        let date_seconds = Clock::date_for_writing(self.tx, self.history_age)?;
        self.append(kv, stamp, latest, date_seconds)
    }

    fn append(
        &mut self,
        kv: KeyValue,
        stamp: Stamp,
        latest: Latest,
        date_seconds: u64,
    ) -> Result<(), Failure> {
        let KeyValue { key, create_revision, version, value, lease, .. } = kv;
        let facts = Facts { create_revision, version, value_bytes: value.len() as u32, lease };
        let facts = (version > 0).then_some(facts);
        if lease != 0 {
            leases::load(self.tx, self.lease_clock, lease, None)?;
        }
        leases::reattach(self.tx, &key, latest.facts, facts)?;
        self.state.records += i64::from(facts.is_some()) - i64::from(latest.facts.is_some());
        self.state.newest = self.state.newest.max(stamp.revision);
        self.counters.history_bytes +=
            latest.append(self.tx, key, stamp, facts, value.into(), date_seconds);
        Ok(())
    }

    /// Of that revision's own changes some are missing, so a watch can start only after it.
    fn begin_history_at(&mut self, revision: i64) {
        if revision > 1 {
            let swept = Stamp { revision, change: u32::MAX };
            self.counters = Counters { revision, compacted: revision, swept, ..self.counters };
        }
    }

    /// Marks of branches stay, since keepers may remember them.
    fn clear_some(&mut self) -> Result<(), Failure> {
        let from =
            Stamp { revision: self.state.cleared_revision, change: self.state.cleared_place };
        let versions = Version::scan(self.tx, from).take(LOAD_ROWS_MAX);
        let versions = versions.collect::<Result<Vec<_>, _>>()?;
        if versions.is_empty() && !leases::clear_some(self.tx, LOAD_ROWS_MAX)? {
            self.tx.delete(CLOCK);
            self.state.set_phase(Phase::Cleared);
        }
        Latest::prefetch(self.tx, versions.iter().map(|(.., version)| &version.key))?;
        for (stamp, footprint, version) in versions {
            Version::delete(self.tx, stamp, footprint);
            if let Some(latest) = Latest::load(self.tx, &version.key)? {
                self.state.records -= i64::from(latest.facts.is_some());
                latest.delete(self.tx, &version.key);
            }
            (self.state.cleared_revision, self.state.cleared_place) =
                (stamp.revision, stamp.change);
        }
        Ok(())
    }
}

fn check(kv: &KeyValue) -> Result<(), Rejection> {
    let is_sound = match kv.version {
        0 => kv.value.is_empty(),
        1 => kv.create_revision == kv.mod_revision && kv.create_revision > 1,
        2..=REVISION_MAX => (2..=kv.mod_revision).contains(&kv.create_revision),
        _ => false,
    };
    match kv.key.len() {
        0 => Err(Rejection::EmptyKey),
        bytes if bytes > KEY_BYTES_MAX => Err(Rejection::KeyTooLong),
        _ if !is_sound || kv.mod_revision > REVISION_MAX => Err(Rejection::LoadOutOfOrder),
        _ => Ok(()),
    }
}

/// Up to which a load has filled the store, or 1.
pub(crate) fn loaded_revision(view: &impl View) -> Result<i64, store::Error> {
    Ok(decode(view.get(&[LOAD])?)?.revision.max(1))
}

fn decode(row: Option<Row>) -> Result<LoadState, store::Error> {
    LoadState::decode(row.as_ref().map_or(&[][..], Row::head)).map_err(|_| inconsistent())
}
