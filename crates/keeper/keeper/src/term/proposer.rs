//! The leader's [`Proposer`] decides when the executor runs, and on how many of the queued writes.
//!
//! ```text
//!   FairQueue ──▶ Runs ──▶ Window ──▶ Replies
//! ```
//!
//! Whatever is slow further on, be it a disk, a link or garbage collection, has one effect here:
//! the next run waits, and the queue grows. See `docs/flow-control.md`.

use std::time::{Duration, SystemTime};

use meters::{Awaited, LeaderWaits};
use paxos::{Ballot, KeeperId, Leader, Slot};
use rand::SeedableRng;
use rand::rngs::StdRng;
use store::gc::{Scanned, Scanner};
use store::{Executed, Executor, Lack, Proposal, Ran, Standing, Work};

use super::cold_writes::ColdWrites;
use super::context::Context;
use super::fair_queue::FairQueue;
use super::pass_limit::PassLimit;
use super::ration::Ration;
use super::replies::{Replies, tell};
use super::runs::{Run, Runs};
use super::shortage::Shortage;
use super::taken::Taken;
use super::write_queue::{Queued, Stage};
use crate::flow::{CatchUpThrottle, Laggards, Window, is_full};
use crate::job::{Lane, RUNS_MAX, TermResult};
use crate::log::ENTRY_BYTES;
use crate::messages::{MESSAGE_BYTES, Outcome, Refusal, Write};
use crate::outbox::Outbox;
use crate::status::Brake;

/// How often an idle leader offers the state machine a turn at housekeeping.
const HOUSEKEEPING_INTERVAL: Duration = Duration::from_millis(200);

/// A slot costs the cluster about a millisecond of CPU, whatever it holds. So each batch gathers
/// for this long per command in the last one: no wait when commands come more rarely than that,
/// and soon the whole `batch_interval` when they come more often.
const GATHERING_PER_COMMAND: Duration = Duration::from_micros(500);

/// Under any load, a batch also gathers for this part of the quickest commit. Across a WAN that adds
/// a sixteenth to the usual write's time, and halves the slots of 1,000 writes a second.
const BATCHES_PER_COMMIT: u32 = 8;

/// However few commands fitted in the last run, this many are offered to the next.
const RUN_COMMANDS_MIN: usize = 64;

/// A slot is worth its cost with this many commands, however small they are.
const WORTHWHILE_COMMANDS: usize = 128;

/// All the runs that are out take some 40 ms, or 12,000 puts. That long, one client's flood can keep
/// another's write waiting.
const RUN_KEYS: usize = (128 << 10) / RUNS_MAX;

pub(super) struct Proposer {
    queue: FairQueue,
    cold: ColdWrites,
    pub taken: Taken,
    closed: bool,
    had_quorum_at: Duration,
    /// What last kept writes waiting, and until when that counts.
    brake: Option<(Brake, Duration)>,
    runs: Runs,
    /// After the last run that has come back.
    standing: Standing,
    /// Follows how many commands fit in a run, so that the rest are not looked up over and over.
    run_commands_max: usize,
    executed_at: Duration,
    /// A moment, and how long before it the last run was: of this term, or else of any leader.
    last_run: Option<(Duration, Duration)>,
    /// A run that did the housekeeping and may not be committed yet: its end, and when it began.
    open_run: Option<(Slot, Duration)>,
    /// When the last such run began that is.
    settled_at: Option<Duration>,
    last_batch_commands: u32,
    /// The last run made slots, so housekeeping may have more to do.
    was_productive: bool,
    gc_scanner: Scanner,
    pass_limit: PassLimit,
    window: Window,
    ration: Ration,
    shortage: Shortage,
    throttle: CatchUpThrottle,
    replies: Replies,
    waits: LeaderWaits,
}

impl Proposer {
    pub fn new(cx: &mut Context) -> Self {
        let (machine, options) = (cx.settings.machine.clone(), cx.settings.store.clone());
        let executor =
            Executor::new(cx.log.reader().clone(), machine, options, StdRng::from_rng(cx.rng));
        let executor = executor.with_runs_of(RUN_KEYS);
        Self {
            queue: FairQueue::default(),
            cold: ColdWrites::new(&executor),
            taken: Taken::default(),
            closed: false,
            had_quorum_at: cx.now,
            brake: None,
            gc_scanner: Scanner::new(&executor),
            pass_limit: PassLimit::default(),
            standing: executor.standing(),
            runs: Runs::new(executor),
            run_commands_max: usize::MAX,
            executed_at: Duration::ZERO,
            last_run: cx.peers.unserved_for_by_any(cx.now).map(|before| (cx.now, before)),
            open_run: None,
            settled_at: None,
            last_batch_commands: 0,
            was_productive: false,
            window: Window::new(&cx.settings.tuning),
            ration: Ration::default(),
            shortage: Shortage::default(),
            throttle: CatchUpThrottle::new(cx.settings.timing().stall, cx.now),
            replies: Replies::default(),
            waits: LeaderWaits::new(cx.settings.shard.0, cx.now),
        }
    }

    pub fn enqueue(
        &mut self,
        ballot: Ballot,
        from: KeeperId,
        writes: Vec<Write>,
        cx: &mut Context,
    ) {
        // Early enough that the client hears "certainly not done", not "unknown". Under overload
        // every write waits this long, and must still commit before another machine's clock ends it.
        let wait = cx.settings.tuning.request_timeout / 4;
        let deadline = cx.now + wait;
        let mut refused = Vec::new();
        let mut bytes = self.queue.bytes() + self.cold.bytes();
        for write in writes {
            let client_id = cx.settings.machine.client_of(&write.command);
            let own = || self.queue.bytes_of(client_id) + self.cold.bytes_of(client_id);
            if !is_full(bytes, own, cx.settings.tuning.queue_bytes) {
                bytes += write.weight();
                self.queue.push(Queued {
                    from,
                    write,
                    client_id,
                    arrived_at: cx.now,
                    deadline,
                    stage: Stage::Untried,
                    wanted: Default::default(),
                });
            } else {
                refused.push(((from, write.request_id), Outcome::Refused(Refusal::Busy)));
            }
        }
        tell(ballot, refused, cx.out);
    }

    /// Hands back the commands that wait, and executes nothing more.
    pub fn close(&mut self, ballot: Ballot, out: &mut Outbox) {
        self.closed = true;
        let untouched = self.take_unexecuted().into_iter().map(|queued| queued.client());
        tell(ballot, untouched.map(|client| (client, Outcome::Returned)).collect(), out);
    }

    /// Whether every command that was executed has been answered.
    pub fn is_idle(&self) -> bool {
        self.runs.is_empty()
            && self.replies.is_empty()
            && self.queue.is_empty()
            && self.cold.bytes() == 0
    }

    /// Whether a run is out that began under an earlier `version` of the membership.
    pub fn has_run_from_before(&self, version: u64) -> bool {
        self.runs.versions().any(|it| it < version)
    }

    pub fn observe(&mut self, leader: &Leader, laggards: impl FnOnce() -> Laggards, cx: &Context) {
        let writes_held = self.writes_queued(cx) + self.runs.writes_len() + self.replies.len();
        self.window.observe(leader.committed(), cx.log.synced(), cx.now);
        self.throttle.observe(self.window.quickest_commit(), writes_held, laggards, cx.now);
    }

    pub fn budget(&self, now: Duration) -> (usize, Option<Brake>) {
        let brake = self.brake.filter(|&(_, until)| now < until);
        (self.window.budget_bytes(), brake.map(|(brake, _)| brake))
    }

    pub fn is_slowing_writes(&self) -> bool {
        self.throttle.is_on()
    }

    pub fn poll(&mut self, leader: &Leader, wall_clock: SystemTime, cx: &mut Context) {
        if self.closed {
            // The last run may have left some.
            self.close(leader.ballot(), cx.out);
        }
        self.queue.put_back(self.cold.parked.take_due(cx));
        let settled = self.open_run.take_if(|(end, _)| *end <= leader.committed());
        self.settled_at = settled.map(|(_, at)| at).or(self.settled_at);
        let mut outcomes = self.replies.take_committed(leader.committed());
        if leader.has_quorum() {
            self.had_quorum_at = cx.now;
        }
        let is_outage = cx.now - self.had_quorum_at > cx.settings.patience();
        // Each keeper may send one write whatever its credit, and on a slow link three large ones are
        // too many. Under overload, such an excess is refused in half the time.
        let haste = cx.settings.tuning.request_timeout / 8 * u32::from(cx.is_overloaded());
        let budget = self.window.budget_bytes();
        let due_by = |bytes| if bytes > 2 * budget { cx.now + haste } else { cx.now };
        let refused =
            if is_outage { self.take_unexecuted() } else { self.queue.take_expired(due_by) };
        for queued in refused.into_iter().chain(self.cold.take_expired(cx.now)) {
            // A full link ends sessions, and the requests for new ones wait behind the same shares.
            let is_overload = leader.has_quorum() || !is_outage && cx.probe.has_connected_voters();
            let refusal = if is_overload { Refusal::Busy } else { Refusal::NoLeader };
            outcomes.push((queued.client(), Outcome::Refused(refusal)));
        }
        tell(leader.ballot(), outcomes, cx.out);

        // Without a quorum, executing would only turn a clean refusal into an unknown outcome.
        if leader.has_quorum() && !self.closed {
            self.scan_for_gc(leader.ballot(), cx);
            let awaited = self.execute(leader, wall_clock, cx);
            self.waits.note(awaited, cx.now);
            let brake = match awaited {
                Awaited::Window => Some(Brake::Commits),
                Awaited::Space => Some(Brake::Space),
                Awaited::Cleaning => Some(Brake::Cleaning),
                Awaited::Laggard => Some(Brake::Laggard),
                _ => None,
            };
            if let Some(brake) = brake.filter(|_| !self.queue.is_empty()) {
                self.brake = Some((brake, cx.now + cx.settings.timing().heartbeat * 2));
            }
            let has_costly = || {
                self.queue.warmed().chain(self.runs.writes()).any(|it| it.stage == Stage::Costly)
            };
            self.cold.start_jobs(leader.ballot(), has_costly, cx);
        } else {
            self.waits.note(Awaited::Quorum, cx.now);
        }
    }

    pub fn finish_executing(&mut self, job: u64, ran: Ran) {
        self.runs.finish(job, ran);
    }

    /// The batches of the next run, if that has come back. Propose them before asking again.
    pub fn take_executed(&mut self, ballot: Ballot, cx: &mut Context) -> Option<Vec<Proposal>> {
        let (Run { mut writes, began_at, .. }, ran) = self.runs.take_next()?;
        let (first, batches) = (cx.log.end(), ran.batches);
        self.standing = ran.standing;
        self.gc_scanner.consult(&self.standing);
        self.queue.charge(&writes, ran.work_done);
        self.cold.take_from(&mut writes, &ran.passed_over, ran.lacking, cx.now);
        answer_refused(&mut writes, &ran.refused, ballot, cx.out);
        self.was_productive = !batches.is_empty();
        self.requeue_after(
            &mut writes,
            batches.iter().map(|executed| executed.replies.len()).sum(),
        );
        if !batches.is_empty() {
            let bytes =
                batches.iter().map(|executed| executed.proposal.weight() + ENTRY_BYTES).sum();
            let end = first + batches.len() as u64;
            self.window.count_run(end, bytes, cx.log, cx.now);
            self.throttle.count_run(began_at, writes.len(), bytes, cx.is_overloaded());
        }
        if self.standing.has_kept_house {
            self.open_run.get_or_insert((first + batches.len() as u64, began_at));
        }
        let mut clients = writes.into_iter().map(|queued| queued.client());
        let mut proposals = Vec::with_capacity(batches.len());
        for Executed { proposal, replies } in batches {
            let slot = first + proposals.len() as u64;
            for reply in replies {
                self.replies.push(slot, clients.next().expect("one reply each"), reply);
            }
            proposals.push(proposal);
        }
        Some(proposals)
    }

    pub fn finish_warming(&mut self, job: u64, is_costly: &[bool]) {
        self.queue.put_back(self.cold.finish(job, is_costly));
    }

    pub fn finish_scanning(&mut self, scanned: Scanned) {
        self.gc_scanner.finish(scanned);
    }

    /// What became of the writes that were executed and are not yet committed, the log will tell.
    pub fn end(mut self, leader: &Leader, cx: &mut Context) {
        self.close(leader.ballot(), cx.out);
        tell(leader.ballot(), self.replies.take_committed(leader.committed()), cx.out);
    }

    /// Here, and at the keepers that took them.
    fn writes_queued(&self, cx: &Context) -> usize {
        let elsewhere = cx.peers.alive(cx.now).map(|(_, it)| it.queued_writes as usize);
        self.queue.len() + elsewhere.sum::<usize>()
    }

    fn take_unexecuted(&mut self) -> Vec<Queued> {
        self.cold.take_all().into_iter().chain(self.queue.take_all()).collect()
    }

    /// Puts the commands that the run did not reach back at the front of the queue, in order.
    fn requeue_after(&mut self, run: &mut Vec<Queued>, executed: usize) {
        let fitting = if executed < run.len() { executed } else { self.run_commands_max };
        self.run_commands_max = fitting.saturating_mul(2).max(RUN_COMMANDS_MIN);
        self.queue.requeue(run.drain(executed..));
    }

    fn scan_for_gc(&mut self, ballot: Ballot, cx: &mut Context) {
        while let Some(job) = self.gc_scanner.next_job() {
            cx.run(Lane::Any, ballot, move || Ok(TermResult::Scanned(job.run()?)));
        }
    }

    /// Starts a run if one is due, and says what the next one waits for.
    fn execute(&mut self, leader: &Leader, wall_clock: SystemTime, cx: &mut Context) -> Awaited {
        let tuning = &cx.settings.tuning;
        // The throttle sets its pause by the run before.
        if self.runs.is_full() || !self.runs.is_empty() && self.throttle.is_on() {
            return Awaited::Executor;
        }
        let (slots_free, bytes_free) =
            self.window.room(cx.log, self.replies.bytes(), tuning, cx.now);
        if slots_free == 0 || bytes_free == 0 {
            return Awaited::Window;
        }
        // Without room a run only refuses commands, and is not rationed.
        let room = Ration::room(leader, cx);
        let credit_bytes = match room.bytes {
            0 => bytes_free,
            _ => bytes_free.min(self.ration.bytes_left(room, cx)),
        };
        if credit_bytes == 0 {
            return Awaited::Space;
        }
        // Runs share the credit, so that their lookups overlap. A narrow window gets one at a time,
        // since a second would make a slot of the few bytes left.
        let mean_bytes = self.queue.bytes() / self.queue.len().max(1);
        let worthwhile_bytes = tuning.batch_bytes_max.min(WORTHWHILE_COMMANDS * mean_bytes);
        let share_bytes = worthwhile_bytes.max(credit_bytes / RUNS_MAX);
        let has_credit = credit_bytes > self.runs.bytes() + worthwhile_bytes;
        if !self.runs.is_empty() && !has_credit || slots_free <= self.runs.len() {
            return Awaited::Executor;
        }
        let (committed, silence) = (cx.log.committed().end(), cx.settings.timing().silence);
        let standbys = cx.peers.heard_within(silence, cx.now).map(|(it, _)| it.committed);
        let slowest = standbys.min().unwrap_or(committed);
        // A standby finds out only after one `silence` that a feed was lost.
        let end = self.pass_limit.end(committed, slowest, silence * 2, cx.now);
        let can_wait = !room.is_critical && self.standing.pass_can_wait(cx.log.tail_bytes());
        self.gc_scanner.stop_at(if can_wait { end } else { Slot::LIMIT });
        // Where room is short, what one chunk has freed decides whether there is a next.
        self.gc_scanner.overlap_within(if can_wait { credit_bytes - self.runs.bytes() } else { 0 });
        let has_chunk = room.bytes > 0 && self.gc_scanner.has_chunk();
        let has_full_chunk = has_chunk && self.gc_scanner.has_full_chunk();
        let turn = self.throttle.next_turn(self.writes_queued(cx));
        let holds_clients = self.standing.clients_must_wait(cx.log.tail_bytes()) && room.bytes > 0;
        let admissible = if holds_clients {
            0
        } else {
            let commands_max = slots_free.saturating_mul(tuning.batch_commands_max);
            commands_max.saturating_sub(self.runs.writes_len()).min(turn.writes_max)
        };

        // A lone write goes at once. Under load, a batch gathers for one interval, or until it is full.
        let has_work = admissible > 0 && !self.queue.is_empty();
        // A chunk goes along with it: a run of its own would cost every acceptor another sync.
        let pause = if has_full_chunk
            || admissible == 0 && has_chunk
            || has_work && self.queue.bytes() >= tuning.batch_bytes_max.min(share_bytes)
        {
            Duration::ZERO
        } else if has_work {
            let for_load = GATHERING_PER_COMMAND * self.last_batch_commands;
            tuning
                .batch_interval
                .min(for_load.max(self.window.quickest_commit() / BATCHES_PER_COMMIT))
        } else if has_chunk {
            tuning.batch_interval
        } else if self.was_productive {
            tuning.batch_interval * 3
        } else {
            HOUSEKEEPING_INTERVAL
        };
        let is_wanted = has_work || has_full_chunk || self.runs.is_empty();
        if !is_wanted || !cx.out.is_due(turn.at.max(self.executed_at + pause), cx.now) {
            return match () {
                () if self.queue.is_empty() => Awaited::Clients,
                () if admissible == 0 => Awaited::Cleaning,
                () if turn.at > cx.now => Awaited::Laggard,
                () => Awaited::Batch,
            };
        }

        let bytes_max = (credit_bytes - self.runs.bytes()).min(MESSAGE_BYTES);
        let writes =
            self.queue.take(admissible.min(self.run_commands_max), bytes_max.min(share_bytes));
        self.taken.report(&writes, leader.ballot(), cx);
        let commands = writes.iter().map(|queued| queued.write.command.clone()).collect();
        self.executed_at = cx.now;
        self.last_batch_commands = writes.len().max(1) as u32;
        let chunk = if has_chunk { self.gc_scanner.take_chunk() } else { None };
        let shortage = self.shortage.judge(leader, &self.standing, cx);
        // It may lie, so it gets no pass that would free little.
        let is_acceptor_cramped = leader.any_is_low_on_space() && self.standing.has_much_garbage;
        let costly = writes.iter().position(|queued| queued.stage == Stage::Costly);
        let version = leader.membership().version;
        let work = Work {
            committed: cx.log.reader().snapshot(),
            commands,
            must_not_wait: writes.iter().map(|it| it.stage == Stage::Untried).collect(),
            resent: writes.iter().map(|it| it.write.needs_fresh_keys(version)).collect(),
            costly: costly.map_or(0..0, |at| at..at + 1),
            ids: writes.iter().map(Queued::id).collect(),
            bytes_max,
            chunk,
            now: wall_clock,
            since_last_run: (self.last_run.replace((cx.now, Duration::ZERO)))
                .map(|(at, before)| before.saturating_add(cx.now - at)),
            low_on_space: shortage.stops_puts,
            history_due_bytes: shortage.history_due_bytes,
            holds_clients,
            standby_low_on_space: shortage.is_low || cx.peers.any_is_low_on_space(cx.now),
            is_acceptor_cramped,
            room,
        };
        self.runs.start((writes, work), credit_bytes, leader, cx);
        match () {
            () if self.queue.is_empty() => Awaited::Clients,
            () if admissible == 0 => Awaited::Cleaning,
            () => Awaited::Executor,
        }
    }

    pub fn settled_at(&self) -> Option<Duration> {
        self.settled_at
    }
}

/// They changed nothing and their answers show nothing, so they need not wait for a slot.
fn answer_refused(
    run: &mut Vec<Queued>,
    refused: &[(usize, Lack)],
    ballot: Ballot,
    out: &mut Outbox,
) {
    let (mut outcomes, mut positions) = (Vec::new(), 0..);
    let mut refused = refused.iter().peekable();
    run.retain(|queued| {
        let position = positions.next();
        let refusal = match refused.next_if(|it| Some(it.0) == position) {
            Some((_, Lack::Space)) => Refusal::NoSpace,
            Some((_, Lack::Cleaning)) => Refusal::Busy,
            None => return true,
        };
        outcomes.push((queued.client(), Outcome::Refused(refusal)));
        false
    });
    tell(ballot, outcomes, out);
}
