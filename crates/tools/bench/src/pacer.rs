//! The timed run: starts each operation when it is due, however many are still unanswered.

use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread;
use std::time::{Duration, Instant};

use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use crate::Args;
use crate::arrivals::Arrivals;
use crate::checker::Checker;
use crate::client::Client;
use crate::operation::{Failure, Operation};
use crate::record::OperationId;
use crate::referee::{self, Event};
use crate::report::Run;
use crate::selection::Selection;
use crate::tally::{Tally, Timing};
use crate::watchers::Watchers;
use crate::workload::{Feedback, Workload};

/// What an unanswered request holds besides values: its task, its stream and the checker's notes.
const REQUEST_OVERHEAD_BYTES: usize = 4096;
/// About half a second of events at 120,000 requests a second.
const EVENTS_MAX: usize = 1 << 17;
/// Requests that are due within this time start together, on one wake-up of the senders.
const SLEEP_MIN: Duration = Duration::from_micros(250);

pub fn run(
    args: &Args,
    selection: &Selection,
    runtime: &Handle,
    client: &Arc<Client>,
    checker: &mut Checker,
) -> anyhow::Result<Run> {
    let feedback = Feedback::new(args.hot_keys.get(), selection);
    let workload = Workload::new(args, selection, &feedback)?;
    let watchers = runtime.block_on(Watchers::start(args, client))?;
    let (events, inbox) = sync_channel(EVENTS_MAX);
    let pacer = Pacer { args, runtime, client, workload, events, start: Instant::now() };
    let first_id = checker.next_id();
    let mut tally = Tally::new(args.warm_up, args.duration);
    let start = pacer.start;
    thread::scope(|scope| {
        scope.spawn(|| referee::watch(inbox, start, checker, &mut tally, &feedback, &watchers));
        pacer.pace(first_id);
    });
    runtime.block_on(watchers.note_cuts(client));
    Ok(tally.summarize(watchers.finish(args.timeout, checker)))
}

struct Pacer<'a> {
    args: &'a Args,
    runtime: &'a Handle,
    client: &'a Arc<Client>,
    workload: Workload<'a>,
    events: SyncSender<Event>,
    start: Instant,
}

impl Pacer<'_> {
    /// Sleeps in the kernel, because tokio's timers round up to a whole millisecond, and that
    /// would be charged to the store.
    fn pace(mut self, first_id: OperationId) {
        let memory_bytes = (self.args.memory.0 as usize).min(Semaphore::MAX_PERMITS);
        let memory = Arc::new(Semaphore::new(memory_bytes));
        for (id, due) in (first_id..).zip(Arrivals::new(self.args, rand::make_rng())) {
            let operation = self.workload.draw();
            if let Some(wait) = due.checked_sub(self.start.elapsed()) {
                thread::sleep(wait.max(SLEEP_MIN));
            }
            self.launch(id, operation, due, &memory);
        }
    }

    fn launch(
        &self,
        id: OperationId,
        operation: Operation,
        due: Duration,
        memory: &Arc<Semaphore>,
    ) {
        // A read is charged the mean size: its real one comes only with its answer.
        let value_bytes = operation.value_bytes().unwrap_or(self.args.value_size.bytes_mean());
        let bytes = REQUEST_OVERHEAD_BYTES + operation.values_max() * value_bytes;
        let room = Arc::clone(memory).try_acquire_many_owned(bytes as u32);
        let (client, events, start) = (Arc::clone(self.client), self.events.clone(), self.start);
        events.send(Event::Began(operation)).expect("the referee outlives every sender");
        self.runtime.spawn(async move {
            let began = start.elapsed();
            let outcome = match &room {
                Ok(_) => client.perform(id, operation).await,
                Err(_) => {
                    Err(Failure::Refused("not sent: unanswered requests fill --memory".into()))
                }
            };
            let timing = Timing { due, began, ended: start.elapsed() };
            let ended = Event::Ended { id, operation, outcome, timing };
            events.send(ended).expect("the referee outlives every sender");
        });
    }
}
