//! Going once through many records, as fast as the store allows: to load them, to verify an
//! earlier load, or to read back what the timed run wrote. Sweeps outlast faults by trying again.

use std::collections::BTreeSet;
use std::num::NonZero;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::TryFutureExt;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use tokio::task::JoinSet;

use crate::Args;
use crate::bookmark::Bookmark;
use crate::checker::{Checker, Wrong};
use crate::client::Client;
use crate::operation::{Failure, Operation, Outcome};
use crate::progress::Progress;
use crate::record::{Key, OperationId, RECORDS_PER_PATIENT, patients_for};
use crate::report::Sweep;
use crate::selection::Selection;
use crate::window::Window;

/// A sweep keeps at most this much in flight: enough for 1 GB/s at a round trip of 30 ms.
const IN_FLIGHT_BYTES: u64 = 32 << 20;
const IN_FLIGHT_MAX: usize = 1024;
/// Up to this size, a patient's records are loaded in one transaction.
const SMALL_VALUE_BYTES: usize = 64 << 10;
/// A request's pause doubles with each failure, so that an overloaded store is offered less.
const FIRST_PAUSE: Duration = Duration::from_millis(200);
const PAUSE_MAX: Duration = Duration::from_secs(3);
/// A sweep gives up once no request at all has been answered for this long.
pub const PATIENCE: Duration = Duration::from_secs(60);

/// Writes whole patients until there are `records`. The checker keeps nothing about them, so that
/// memory does not grow, and later takes them for an earlier run's.
pub async fn load(sweeper: Sweeper<'_>, records: NonZero<u64>) -> Result<Sweep> {
    let (size, patients) =
        (sweeper.args.value_size, sweeper.selection.among(patients_for(records)));
    let count = if size.bytes_max() <= SMALL_VALUE_BYTES { RECORDS_PER_PATIENT } else { 1 };
    let per_patient = u64::from(RECORDS_PER_PATIENT / count);
    let total = patients.count() * per_patient;
    let load = format!("{records} records in {total} requests, {}", sweeper.selection.describe());
    let bookmark = sweeper.args.resume.as_ref().map(|it| Bookmark::open(it, load)).transpose()?;
    let left = bookmark.as_ref().map_or(0, |it| it.done.min(total))..total;
    let mut rng: SmallRng = rand::make_rng();
    let operations = left.clone().map(|number| Operation::Txn {
        first: Key {
            patient: patients.nth(number / per_patient),
            record: (number % per_patient) as u8,
        },
        count,
        bytes: size.draw(&mut rng),
    });
    sweeper.sweep(Purpose::Load, left.end - left.start, operations, bookmark).await
}

pub async fn verify(sweeper: Sweeper<'_>, records: NonZero<u64>) -> Result<Sweep> {
    let patients = sweeper.selection.among(patients_for(records));
    let (all, wanted) = (patients.count(), sweeper.args.sample.map(patients_for));
    let read = |patient| Operation::Patient { patient };
    match wanted.filter(|&wanted| wanted < all) {
        None => sweeper.sweep(Purpose::Verify, all, patients.iter().map(read), None).await,
        Some(wanted) => {
            let chosen = rand::seq::index::sample(&mut rand::rng(), all as usize, wanted as usize);
            let operations = chosen.into_iter().map(|index| read(patients.nth(index as u64)));
            sweeper.sweep(Purpose::Verify, wanted, operations, None).await
        }
    }
}

pub async fn read_back(sweeper: Sweeper<'_>) -> Result<Sweep> {
    let loaded = sweeper.selection.among(sweeper.args.load.map_or(0, patients_for));
    let mut patients = BTreeSet::from_iter(loaded.iter());
    patients.extend(sweeper.checker.patients());
    let operations = patients.iter().map(|&patient| Operation::Patient { patient });
    sweeper.sweep(Purpose::ReadBack, patients.len() as u64, operations, None).await
}

pub struct Sweeper<'a> {
    pub client: &'a Arc<Client>,
    pub checker: &'a mut Checker,
    pub args: &'a Args,
    pub selection: &'a Selection,
}

#[derive(Clone, Copy)]
enum Purpose {
    Load,
    Verify,
    ReadBack,
}

impl Sweeper<'_> {
    async fn sweep(
        mut self,
        purpose: Purpose,
        total: u64,
        operations: impl Iterator<Item = Operation>,
        mut bookmark: Option<Bookmark>,
    ) -> Result<Sweep> {
        let name = match purpose {
            Purpose::Load => "load",
            Purpose::Verify => "verify",
            Purpose::ReadBack => "read-back",
        };
        let request_bytes = self.args.value_size.bytes_mean() * usize::from(RECORDS_PER_PATIENT);
        let in_flight_bytes = IN_FLIGHT_BYTES.min(self.args.memory.0) as usize;
        let in_flight_max = (in_flight_bytes / request_bytes).clamp(16, IN_FLIGHT_MAX);
        let window = Arc::new(Window::new(in_flight_max, self.args.timeout / 10));
        let progress = Progress::new(name, total, "requests");
        let (start, mut answered_at, mut shown) = (Instant::now(), Instant::now(), 0);
        let (mut answered, mut records, mut records_from_run) = (0, 0, 0);
        let mut next_number = bookmark.as_ref().map_or(0, |it| it.done);
        let (mut operations, mut unsaved) = (operations.fuse(), BTreeSet::new());
        let (mut in_flight, last_failure) = (JoinSet::new(), Arc::new(Mutex::new(String::new())));
        loop {
            for operation in operations.by_ref().take(in_flight_max - in_flight.len()) {
                let id = match purpose {
                    Purpose::Load | Purpose::Verify => rand::random(),
                    Purpose::ReadBack => self.checker.begin(operation),
                };
                let (client, told, number) =
                    (self.client.clone(), last_failure.clone(), next_number);
                let window = window.clone();
                unsaved.insert(number);
                next_number += 1;
                in_flight.spawn(async move {
                    let note = |failure: &Failure| *told.lock() = failure.to_string();
                    let attempt = || window.pass(client.perform(id, operation)).inspect_err(note);
                    (number, id, operation, insist(attempt).await)
                });
            }
            let next = tokio::time::timeout(Duration::from_secs(1), in_flight.join_next()).await;
            match next.map(|ended| ended.map(|task| task.expect("a request never panics"))) {
                Ok(None) => break,
                Ok(Some((number, id, operation, outcome))) => {
                    (answered, answered_at) = (answered + 1, Instant::now());
                    if outcome.is_ok() {
                        unsaved.remove(&number);
                    }
                    let found = outcome.iter().flat_map(|it| &it.seen).filter_map(|seen| seen.1);
                    records_from_run +=
                        found.filter(|it| self.checker.has_begun(it.writer)).count() as u64;
                    records += self.judge(purpose, id, operation, outcome);
                }
                Err(_) if answered_at.elapsed() > PATIENCE => {
                    eprintln!("{name} gave up after {PATIENCE:?} of: {}", last_failure.lock());
                    break;
                }
                Err(_) => {}
            }
            if start.elapsed().as_secs() > shown {
                shown = start.elapsed().as_secs();
                let seconds_left = shown * (total - answered) / answered.max(1);
                let mut news = format!("{records} records, about {seconds_left} s left");
                if answered_at.elapsed() < PATIENCE / 2
                    && let failure = std::mem::take(&mut *last_failure.lock())
                    && !failure.is_empty()
                {
                    news += &format!("; trying again after: {failure}");
                }
                progress.show(answered, &news, self.checker.wrong_answers());
                if let Some(bookmark) = &mut bookmark {
                    bookmark.save(*unsaved.first().unwrap_or(&next_number))?;
                }
            }
        }
        if let Some(bookmark) = &mut bookmark {
            bookmark.save(*unsaved.first().unwrap_or(&next_number))?;
        }
        let (seconds, unanswered) = (start.elapsed().as_secs_f64(), total - answered);
        Ok(Sweep { name, records, records_from_run, seconds, unanswered })
    }

    /// Returns how many records were written or found.
    fn judge(
        &mut self,
        purpose: Purpose,
        id: OperationId,
        operation: Operation,
        outcome: Outcome,
    ) -> u64 {
        match (purpose, &outcome) {
            (Purpose::ReadBack, _) => self.checker.end(id, &outcome),
            (_, Err(Failure::Garbled(why))) => self.checker.record(Wrong::Garbled(why.clone())),
            (Purpose::Verify, Ok(answer)) => {
                for &(key, _) in answer.seen.iter().filter(|(_, version)| version.is_none()) {
                    self.checker.record(Wrong::Missing(key));
                }
            }
            _ => {}
        }
        let Ok(answer) = outcome else { return 0 };
        let found = answer.seen.iter().filter(|(_, version)| version.is_some());
        if answer.changed { operation.puts().count() as u64 } else { found.count() as u64 }
    }
}

/// Unlike the timed run, a load does send a write again: twice the same bytes do no harm to it.
pub async fn insist<T, F: Future<Output = Result<T, Failure>>>(
    attempt: impl Fn() -> F,
) -> Result<T, Failure> {
    let mut pause = FIRST_PAUSE;
    loop {
        match attempt().await {
            Err(Failure::Refused(_) | Failure::Unknown(_)) => {
                tokio::time::sleep(pause.mul_f64(rand::random_range(0.5..1.0))).await;
                pause = PAUSE_MAX.min(2 * pause);
            }
            outcome => return outcome,
        }
    }
}
