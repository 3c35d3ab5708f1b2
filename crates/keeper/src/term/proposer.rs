//! The leader's [`Proposer`]: commands queue, are executed in batches ahead of commit, and are
//! answered in slot order once their slot commits.

use std::collections::VecDeque;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use paxos::{Ballot, KeeperId, Leader, Slot};
use rand::SeedableRng;
use rand::rngs::StdRng;
use store::gc::{Scanned, Scanner};
use store::{Executed, Executor, Prefetched, Prefetcher, Proposal, Reply, TooLarge, Work};

use super::backpressure::Backpressure;
use super::context::Context;
use super::throttle::{CatchUpThrottle, Laggards};
use crate::job::{Lane, TermResult};
use crate::log::ENTRY_BYTES;
use crate::messages::{MESSAGE_BYTES, Message, Outcome, Refusal, RequestId, Write, fill};
use crate::outbox::Outbox;

/// How often an idle leader offers the state machine a turn at housekeeping.
const HOUSEKEEPING_INTERVAL: Duration = Duration::from_millis(200);

/// A slot costs the cluster about a millisecond of CPU, whatever it holds. So each batch gathers
/// for this long per command in the last one: no wait when commands come more rarely than that,
/// and soon the whole `batch_interval` when they come more often.
const GATHERING_PER_COMMAND: Duration = Duration::from_micros(500);

/// However few commands fitted in the last run, this many are offered to the next.
const RUN_COMMANDS_MIN: usize = 64;

/// The keeper where a client waits, and its request id there.
type Client = (KeeperId, RequestId);

pub(super) struct Proposer {
    queue: VecDeque<Queued>,
    queue_bytes: usize,
    closed: bool,
    had_quorum_at: Duration,
    /// None while a job has it.
    executor: Option<Box<Executor>>,
    /// The executor may leave some of these for a later run.
    executing: Vec<Queued>,
    /// Follows how many commands fit in a run, so that the rest are not prefetched over and over.
    run_commands_max: usize,
    executed_at: Duration,
    last_batch_commands: u32,
    /// The last run made slots, so housekeeping may have more to do.
    was_productive: bool,
    prefetcher: Prefetcher,
    gc_scanner: Scanner,
    throttle: CatchUpThrottle,
    backpressure: Backpressure,
    /// Even a failed compare waits here, since it has read uncommitted state.
    replies: VecDeque<(Slot, Client, Reply)>,
    reply_bytes: usize,
}

struct Queued {
    from: KeeperId,
    write: Write,
    deadline: Duration,
}

impl Queued {
    fn client(&self) -> Client {
        (self.from, self.write.request_id)
    }
}

impl Proposer {
    pub fn new(cx: &mut Context) -> Self {
        let (machine, options) = (cx.settings.machine.clone(), cx.settings.store.clone());
        let executor = Box::new(Executor::new(
            cx.log.reader().clone(),
            machine,
            options,
            StdRng::from_rng(cx.rng),
        ));
        Self {
            queue: VecDeque::new(),
            queue_bytes: 0,
            closed: false,
            had_quorum_at: cx.now,
            prefetcher: Prefetcher::new(&executor),
            gc_scanner: Scanner::new(&executor),
            executor: Some(executor),
            executing: Vec::new(),
            run_commands_max: usize::MAX,
            executed_at: Duration::ZERO,
            last_batch_commands: 0,
            was_productive: false,
            throttle: CatchUpThrottle::new(cx.settings.timing().stall, cx.now),
            backpressure: Backpressure::new(cx.now),
            replies: VecDeque::new(),
            reply_bytes: 0,
        }
    }

    pub fn enqueue(&mut self, from: KeeperId, writes: Vec<Write>, cx: &mut Context) {
        // Early enough that the client hears "certainly not done", not "unknown". Under overload
        // every write waits this long, and must still commit before another machine's clock ends it.
        let deadline = cx.now + cx.settings.tuning.request_timeout / 4;
        let mut refused = Vec::new();
        for write in writes {
            if self.queue_bytes < cx.settings.tuning.queue_bytes {
                self.queue_bytes += write.weight();
                self.queue.push_back(Queued { from, write, deadline });
            } else {
                refused.push(((from, write.request_id), Outcome::Refused(Refusal::Busy)));
            }
        }
        tell(refused, cx.out);
    }

    /// Hands back the commands that wait, and executes nothing more.
    pub fn close(&mut self, ballot: Ballot, out: &mut Outbox) {
        self.closed = true;
        let untouched = (0..self.queue.len()).map(|_| self.dequeue().client());
        tell(untouched.map(|client| (client, Outcome::Returned(ballot))).collect(), out);
    }

    /// Whether every command that was executed has been answered.
    pub fn is_idle(&self) -> bool {
        self.executor.is_some() && self.replies.is_empty() && self.queue.is_empty()
    }

    pub fn observe(&mut self, leader: &Leader, laggards: impl FnOnce() -> Laggards, now: Duration) {
        let writes_held = self.queue.len() + self.executing.len() + self.replies.len();
        self.backpressure.observe(writes_held, now);
        self.throttle.observe(leader.committed(), writes_held, laggards, now);
    }

    pub fn is_slowing_writes(&self) -> bool {
        self.throttle.is_on()
    }

    pub fn poll(&mut self, leader: &Leader, wall_clock: SystemTime, cx: &mut Context) {
        if self.closed {
            // The last run may have left some.
            self.close(leader.ballot(), cx.out);
        }
        let mut outcomes = self.take_committed(leader.committed());
        if leader.has_quorum() {
            self.had_quorum_at = cx.now;
        }
        let is_outage = cx.now - self.had_quorum_at > cx.settings.patience();
        while self.queue.front().is_some_and(|queued| is_outage || queued.deadline <= cx.now) {
            let refusal = if leader.has_quorum() { Refusal::Busy } else { Refusal::NoLeader };
            outcomes.push((self.dequeue().client(), Outcome::Refused(refusal)));
        }
        tell(outcomes, cx.out);

        // Without a quorum, executing would only turn a clean refusal into an unknown outcome.
        if leader.has_quorum() && !self.closed {
            self.scan_for_gc(leader.ballot(), cx);
            self.execute(leader, wall_clock, cx);
            self.prefetch(leader.ballot(), cx);
        }
    }

    /// Returns the batches to propose, from slot `first` on.
    pub fn finish_executing(
        &mut self,
        executor: Box<Executor>,
        batches: Vec<Executed>,
        first: Slot,
    ) -> Vec<Proposal> {
        self.gc_scanner.consult(&executor);
        self.executor = Some(executor);
        self.was_productive = !batches.is_empty();
        self.requeue_after(batches.iter().map(|executed| executed.replies.len()).sum());
        if !batches.is_empty() {
            let bytes =
                batches.iter().map(|executed| executed.proposal.weight() + ENTRY_BYTES).sum();
            let end = first + batches.len() as u64;
            self.throttle.count_run(self.executed_at, end, self.executing.len(), bytes);
        }
        let mut clients = self.executing.drain(..).map(|queued| queued.client());
        let mut proposals = Vec::with_capacity(batches.len());
        for Executed { proposal, replies } in batches {
            let slot = first + proposals.len() as u64;
            for reply in replies {
                self.reply_bytes += reply.as_ref().map_or(0, Bytes::len);
                self.replies.push_back((slot, clients.next().expect("one reply each"), reply));
            }
            proposals.push(proposal);
        }
        proposals
    }

    pub fn finish_prefetching(&mut self, found: Prefetched) {
        self.prefetcher.finish(found);
    }

    pub fn finish_scanning(&mut self, scanned: Scanned) {
        self.gc_scanner.finish(scanned);
    }

    pub fn end(mut self, leader: &Leader, cx: &mut Context) {
        self.close(leader.ballot(), cx.out);
        let mut outcomes = self.take_committed(leader.committed());
        let executing = self.executing.iter().map(Queued::client);
        let unknown = self.replies.iter().map(|&(_, client, _)| client).chain(executing);
        outcomes.extend(unknown.map(|client| (client, Outcome::Refused(Refusal::TimedOut))));
        tell(outcomes, cx.out);
    }

    fn take_committed(&mut self, committed: Slot) -> Vec<(Client, Outcome)> {
        let count = self.replies.partition_point(|&(slot, ..)| slot < committed);
        let outcome = |(_, client, reply): (Slot, Client, Reply)| match reply {
            Ok(reply) => {
                self.reply_bytes -= reply.len();
                (client, Outcome::Done(reply))
            }
            Err(TooLarge) => (client, Outcome::Refused(Refusal::TooLarge)),
        };
        self.replies.drain(..count).map(outcome).collect()
    }

    fn dequeue(&mut self) -> Queued {
        let queued = self.queue.pop_front().expect("the caller counted");
        self.queue_bytes -= queued.write.weight();
        queued
    }

    /// Puts the commands that the run did not reach back at the front of the queue, in order.
    fn requeue_after(&mut self, executed: usize) {
        let fitting =
            if executed < self.executing.len() { executed } else { self.run_commands_max };
        self.run_commands_max = fitting.saturating_mul(2).max(RUN_COMMANDS_MIN);
        for queued in self.executing.drain(executed..).rev() {
            self.queue_bytes += queued.write.weight();
            self.queue.push_front(queued);
        }
    }

    fn prefetch(&mut self, ballot: Ballot, cx: &mut Context) {
        let mut bytes = 0;
        let writes = self.queue.iter().take(self.run_commands_max).map(|queued| &queued.write);
        let next_run = writes.take_while(|write| {
            bytes += write.weight();
            bytes <= MESSAGE_BYTES
        });
        if let Some(job) = self.prefetcher.next_job(next_run.map(|write| &write.command)) {
            cx.run(Lane::Any, ballot, move || Ok(TermResult::Prefetched(job.run()?)));
        }
    }

    fn scan_for_gc(&mut self, ballot: Ballot, cx: &mut Context) {
        while let Some(job) = self.gc_scanner.next_job() {
            cx.run(Lane::Any, ballot, move || Ok(TermResult::Scanned(job.run()?)));
        }
    }

    fn execute(&mut self, leader: &Leader, wall_clock: SystemTime, cx: &mut Context) {
        let tuning = &cx.settings.tuning;
        let Some(executor) = &self.executor else { return };
        let slots_free =
            tuning.window_slots.saturating_sub((cx.log.end() - leader.committed()) as usize);
        let bytes_free = tuning.window_bytes.saturating_sub(cx.log.tail_bytes() + self.reply_bytes);
        if slots_free == 0 || bytes_free == 0 {
            return;
        }
        let turn = self.throttle.next_turn(self.queue.len());
        let admissible = if executor.clients_must_wait() {
            0
        } else {
            slots_free.saturating_mul(tuning.batch_commands_max).min(turn.writes_max)
        };

        // A lone write goes at once. Under load, a batch gathers for one interval, or until it is
        // half full: by then its bytes cost more than its slot, and every stage waits for them.
        let has_work = admissible > 0 && !self.queue.is_empty();
        // A chunk goes along with it: a run of its own would cost every acceptor another sync.
        let pause = if admissible == 0 && self.gc_scanner.has_chunk()
            || has_work && self.queue_bytes >= tuning.batch_bytes_max / 2
        {
            Duration::ZERO
        } else if has_work {
            tuning.batch_interval.min(GATHERING_PER_COMMAND * self.last_batch_commands)
        } else if self.gc_scanner.has_chunk() {
            tuning.batch_interval
        } else if self.was_productive {
            tuning.batch_interval * 3
        } else {
            HOUSEKEEPING_INTERVAL
        };
        if !cx.out.is_due(turn.at.max(self.executed_at + pause), cx.now) {
            return;
        }

        let offered = self.queue.iter().take(admissible.min(self.run_commands_max));
        let bytes_max = bytes_free.min(MESSAGE_BYTES);
        let count = fill(offered.map(|queued| queued.write.weight()), bytes_max);
        self.executing = (0..count).map(|_| self.dequeue()).collect();
        let commands = self.executing.iter().map(|queued| queued.write.command.clone()).collect();
        self.executed_at = cx.now;
        self.last_batch_commands = count.max(1) as u32;
        let chunk = self.gc_scanner.take_chunk();
        let low_on_space = leader.is_low_on_space() || cx.log.reader().usage().low_on_space;
        let standby_low_on_space = cx.peers.any_is_low_on_space(cx.now);
        let work = Work {
            committed: self.prefetcher.take(),
            commands,
            bytes_max,
            chunk,
            now: wall_clock,
            low_on_space,
            standby_low_on_space,
            pressure: self.backpressure.pressure(),
        };
        let mut executor = self.executor.take().expect("checked above");
        cx.run(Lane::Executor, leader.ballot(), move || {
            let batches = executor.run(work)?;
            Ok(TermResult::Executed { executor, batches })
        });
    }
}

/// Answers writes that were submitted to a term that is over, or closing.
pub(crate) fn hand_back(from: KeeperId, ballot: Ballot, writes: Vec<Write>, out: &mut Outbox) {
    let outcomes = writes.iter().map(|write| (write.request_id, Outcome::Returned(ballot)));
    out.send(from, Message::Outcomes(outcomes.collect()));
}

fn tell(mut outcomes: Vec<(Client, Outcome)>, out: &mut Outbox) {
    outcomes.sort_by_key(|&((keeper, _), _)| keeper);
    let mut rest = &outcomes[..];
    while let Some(&((keeper, _), _)) = rest.first() {
        let own = rest.iter().take_while(|((to, _), _)| *to == keeper);
        let sizes = own.map(|(_, outcome)| outcome.weight());
        let now;
        (now, rest) = rest.split_at(fill(sizes, MESSAGE_BYTES));
        let message = now.iter().map(|((_, request_id), outcome)| (*request_id, outcome.clone()));
        out.send(keeper, Message::Outcomes(message.collect()));
    }
}
