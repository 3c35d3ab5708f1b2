//! Going once through many records, as fast as the store allows: to load them, to verify an
//! earlier load, or to read back what the timed run wrote. Sweeps outlast faults by trying again.

use std::collections::BTreeSet;
use std::num::NonZero;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use tokio::task::JoinSet;

use crate::checker::{Checker, Wrong};
use crate::client::Client;
use crate::operation::{Failure, Operation, Outcome};
use crate::progress::Progress;
use crate::record::{Key, OperationId, RECORDS_PER_PATIENT, patients_for};
use crate::report::Sweep;
use crate::value_size::ValueSize;

/// A sweep keeps about this much in flight: enough for 1 GB/s at a round trip of 30 ms.
const IN_FLIGHT_BYTES: usize = 32 << 20;
const IN_FLIGHT_MAX: usize = 1024;
/// Up to this size, a patient's records are loaded in one transaction.
const SMALL_VALUE_BYTES: usize = 64 << 10;
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const PATIENCE: Duration = Duration::from_secs(60);

/// Writes whole patients until there are `records`. The checker keeps nothing about them, so that
/// memory does not grow, and later takes them for an earlier run's.
pub async fn load(sweeper: Sweeper<'_>, records: NonZero<u64>) -> Sweep {
    let size = sweeper.value_size;
    let count = if size.bytes_max() <= SMALL_VALUE_BYTES { RECORDS_PER_PATIENT } else { 1 };
    let total = patients_for(records) * u64::from(RECORDS_PER_PATIENT / count);
    let mut rng: SmallRng = rand::make_rng();
    let operations = (0..total).map(|number| Operation::Txn {
        first: Key::nth(number * u64::from(count)),
        count,
        bytes: size.draw(&mut rng),
    });
    sweeper.sweep(Purpose::Load, total, operations).await
}

pub async fn verify(sweeper: Sweeper<'_>, records: NonZero<u64>) -> Sweep {
    let total = patients_for(records);
    let operations = (0..total).map(|patient| Operation::Patient { patient });
    sweeper.sweep(Purpose::Verify, total, operations).await
}

pub async fn read_back(sweeper: Sweeper<'_>, loaded: Option<NonZero<u64>>) -> Sweep {
    let mut patients = BTreeSet::from_iter(0..loaded.map_or(0, patients_for));
    patients.extend(sweeper.checker.patients());
    let operations = patients.iter().map(|&patient| Operation::Patient { patient });
    sweeper.sweep(Purpose::ReadBack, patients.len() as u64, operations).await
}

pub struct Sweeper<'a> {
    pub client: &'a Arc<Client>,
    pub checker: &'a mut Checker,
    pub value_size: ValueSize,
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
        mut operations: impl Iterator<Item = Operation>,
    ) -> Sweep {
        let name = match purpose {
            Purpose::Load => "load",
            Purpose::Verify => "verify",
            Purpose::ReadBack => "read-back",
        };
        let request_bytes = self.value_size.bytes_mean() * usize::from(RECORDS_PER_PATIENT);
        let in_flight_max = (IN_FLIGHT_BYTES / request_bytes).clamp(16, IN_FLIGHT_MAX);
        let progress = Progress::new(name, total, "requests");
        let (start, mut shown) = (Instant::now(), 0);
        let (mut answered, mut records, mut records_from_run) = (0, 0, 0);
        let mut in_flight = JoinSet::new();
        loop {
            for operation in operations.by_ref().take(in_flight_max - in_flight.len()) {
                let id = match purpose {
                    Purpose::Load | Purpose::Verify => rand::random(),
                    Purpose::ReadBack => self.checker.begin(operation),
                };
                let client = Arc::clone(self.client);
                in_flight
                    .spawn(async move { (id, operation, insist(&client, id, operation).await) });
            }
            let next = tokio::time::timeout(Duration::from_secs(1), in_flight.join_next()).await;
            match next.map(|ended| ended.map(|task| task.expect("a request never panics"))) {
                Ok(None) => break,
                Ok(Some((_, _, Err(failure @ (Failure::Refused(_) | Failure::Unknown(_)))))) => {
                    eprintln!("{name} gave up after {PATIENCE:?} of: {failure}");
                    break;
                }
                Ok(Some((id, operation, outcome))) => {
                    answered += 1;
                    let found = outcome.iter().flat_map(|it| &it.seen).filter_map(|seen| seen.1);
                    records_from_run +=
                        found.filter(|it| self.checker.has_begun(it.writer)).count() as u64;
                    records += self.judge(purpose, id, operation, outcome);
                }
                Err(_) => {}
            }
            if start.elapsed().as_secs() > shown {
                shown = start.elapsed().as_secs();
                let seconds_left = shown * (total - answered) / answered.max(1);
                let news = format!("{records} records, about {seconds_left} s left");
                progress.show(answered, &news, self.checker.wrong_answers());
            }
        }
        Sweep {
            name,
            records,
            records_from_run,
            seconds: start.elapsed().as_secs_f64(),
            unanswered: total - answered,
        }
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
async fn insist(client: &Client, id: OperationId, operation: Operation) -> Outcome {
    let start = Instant::now();
    loop {
        match client.perform(id, operation).await {
            Err(Failure::Refused(_) | Failure::Unknown(_)) if start.elapsed() < PATIENCE => {
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
            outcome => return outcome,
        }
    }
}
