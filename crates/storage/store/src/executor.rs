//! The [`Executor`] runs the state machine ahead of commit, and cuts what it writes into batches.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use paxos::{Room, Slot};
use rand::rngs::StdRng;

use crate::draft::Draft;
use crate::gc::{Chunk, Rewriter, Run};
use crate::in_flight::Batches;
use crate::meter::work_of;
use crate::pass_budget::{PassBudget, Writer};
use crate::prefetched::Prefetched;
use crate::receipts::{CommandId, Receipts};
use crate::transaction::{Allowance, Leftovers};
use crate::{
    Error, Options, Progress, Proposal, Reader, Result, Snapshot, StateMachine, Transaction, Wait,
    Wanted,
};

/// The most that one command may write, and the most that its reply may hold. With what shares its
/// batch and its message, that is well within the 128 MiB of a link's frame and an acceptor's queue.
/// A batch that could not be sent would stop the log for good.
pub const COMMAND_BYTES_MAX: usize = 40 << 20;

/// While clients have only a budget, a command that writes more than this waits for the pass to end.
const ORDINARY_COMMAND_BYTES: usize = 2 << 20;

/// A run takes no further command once it has read this much: some tens of milliseconds' worth.
const RUN_READ_BYTES_MAX: usize = 64 << 20;
/// Nor once it has done the work of visiting this many keys, which is that of 50,000 puts.
const RUN_KEYS_MAX: usize = 512 << 10;

/// Some 5 ms of work. Only a failing disk makes that last as long as a job that has hung.
const STEP_KEYS: usize = 16 << 10;

/// Lives for one term of leadership. Its batches must take consecutive slots, starting with the
/// first one that was not applied when it was made; if one of them is lost, so is the executor.
///
/// It holds a snapshot from one run to the next, so run it several times a second even if idle.
pub struct Executor {
    pub(crate) reader: Reader,
    pub(crate) machine: Arc<dyn StateMachine>,
    pub(crate) options: Options,
    tx: Transaction,
    pub(crate) rewriter: Rewriter,
    passed_over: Vec<usize>,
    lacking: Vec<(usize, Wanted)>,
    /// What housekeeping lacked at its last turns.
    wanted: Wanted,
    work_done: Vec<u64>,
    run_keys_max: usize,
    progress: Progress,
    refused: Vec<(usize, Lack)>,
    budget: PassBudget,
    history_bytes: u64,
    /// Whether the last run got to its housekeeping.
    has_kept_house: bool,
    history_due_bytes: u64,
    dropped_history_bytes: u64,
}

pub struct Work {
    /// Taken while the term still lasted. A later one might show another leader's batches in the
    /// slots that the executor takes for its own.
    pub committed: Snapshot,
    pub commands: Vec<Bytes>,
    /// By position, those that are [passed over](Executor::passed_over) if they would wait for the disk.
    pub must_not_wait: Vec<bool>,
    /// By position, those whose values a former leader may have dealt. They are sealed afresh.
    pub resent: Vec<bool>,
    /// The positions of those that may keep the executor busy. Any other that would is passed over too.
    pub costly: Range<usize>,
    /// One for each command, to go in its batch's receipts. None at all if nobody will ask.
    pub ids: Vec<CommandId>,
    /// The run takes no further command once its batches and replies hold this much.
    pub bytes_max: usize,
    /// From this executor's [`Scanner`](crate::gc::Scanner).
    pub chunk: Option<Chunk>,
    pub now: SystemTime,
    /// Since this executor's last run. For its first, see [`Transaction::since_last_run`].
    pub since_last_run: Option<Duration>,
    /// Whether any disk that the log depends on is nearly full.
    pub low_on_space: bool,
    /// How much history is to go for lack of space, in all, since the last run that had none due.
    pub history_due_bytes: u64,
    /// The log can do without a standby, so one that is nearly full gets cleaning, but stops no
    /// write and costs no history. So does a disk that a pass has made low.
    pub standby_low_on_space: bool,
    /// An acceptor that the others outvote gets cleaning too. It may lie, so it pauses no pass.
    pub is_acceptor_cramped: bool,
    /// Whether commands are kept from this run, since they wait for cleaning.
    pub holds_clients: bool,
    /// On the disks that the log depends on. If there is none, `chunk` must be None.
    pub room: Room,
}

/// Why a command was turned down.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lack {
    /// It would make the map larger, or does not fit.
    Space,
    /// It may be sent again, and will find room once cleaning has made some.
    Cleaning,
}

/// One slot's batch, and the replies that may leave once it is committed.
pub struct Executed {
    pub proposal: Proposal,
    pub replies: Vec<Reply>,
}

/// How cleaning stood after a run.
pub struct Standing {
    reader: Reader,
    is_log_full: bool,
    is_pass_at_leisure: bool,
    /// Whether low space has a pass under way.
    pub is_squeezing: bool,
    /// Whether a pass would free a good part of what it rewrites.
    pub has_much_garbage: bool,
    /// Whether the run got to its housekeeping, which a full disk holds up.
    pub has_kept_house: bool,
    pub history_bytes: u64,
    /// Toward [`Work::history_due_bytes`].
    pub dropped_history_bytes: u64,
    pub(crate) owed_bytes: u64,
    pub(crate) wanted_below: Slot,
    /// The chunks below this slot are finished.
    pub(crate) cursor: Slot,
}

/// A run's batches and their replies, before they are encoded.
pub(crate) struct Drafts {
    batches: Vec<(Draft, Vec<Reply>)>,
    _leftovers: Leftovers,
}

/// The batch that is being written, besides its rows.
#[derive(Default)]
struct OpenBatch {
    replies: Vec<Reply>,
    receipts: Receipts,
    /// Of the commands that were run for it.
    commands_bytes: usize,
}

pub type Reply = Result<Bytes, TooLarge>;

/// The command went past [`COMMAND_BYTES_MAX`], its limit of work or the disks' room, and was undone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TooLarge;

impl Executor {
    /// `rng` draws the keys of values, so outside tests it must stem from the operating system.
    pub fn new(
        reader: Reader,
        machine: Arc<dyn StateMachine>,
        options: Options,
        rng: StdRng,
    ) -> Self {
        let progress = Progress::in_steps_of(STEP_KEYS);
        let mut tx = Transaction::new(reader.snapshot(), Some(rng)).reporting_to(&progress);
        tx.uptime = options.uptime;
        let rewriter = Rewriter::new(options.clone(), tx.totals());
        Self {
            reader,
            machine,
            budget: PassBudget::new(options.reserve_bytes, options.shards),
            options,
            tx,
            rewriter,
            passed_over: Vec::new(),
            lacking: Vec::new(),
            wanted: Wanted::default(),
            work_done: Vec::new(),
            run_keys_max: RUN_KEYS_MAX,
            progress,
            refused: Vec::new(),
            history_bytes: 0,
            has_kept_house: true,
            history_due_bytes: 0,
            dropped_history_bytes: 0,
        }
    }

    /// A run then takes no further command once it has done the work of visiting so many keys.
    pub fn with_runs_of(self, run_keys_max: usize) -> Self {
        Self { run_keys_max, ..self }
    }

    /// Tells a long run from one that has hung.
    pub fn progress(&self) -> Progress {
        self.progress.clone()
    }

    /// Runs the first command, and as many after it as fit: a small command may write, return or
    /// read a great deal. Those that got no reply were not executed.
    ///
    /// Each one executed gets a slot, even if it wrote nothing: it may have read what is not yet
    /// committed. After an error the store is at fault, and runs nothing more.
    pub fn run(&mut self, work: Work) -> Result<Vec<Executed>> {
        let rows = work.look_up(&*self.machine, self.in_flight())?;
        Ok(self.run_in_order(work, rows)?.encode())
    }

    /// The part of a run that needs the executor. `rows` are from [`Work::look_up`].
    pub(crate) fn run_in_order(&mut self, work: Work, rows: Prefetched) -> Result<Drafts> {
        self.reader.shared.check()?;
        let drafts = self.try_run(work, rows);
        self.reader.shared.watch(drafts)
    }

    pub(crate) fn in_flight(&self) -> Batches {
        self.tx.in_flight.batches().clone()
    }

    /// The positions of the commands that the last run undid because they would have waited for the
    /// disk, or are costly. The replies are those of the others. A [`Warmer`](crate::Warmer) should see to them.
    pub fn passed_over(&self) -> &[usize] {
        &self.passed_over
    }

    /// The ones among those that were undone because they read missing values.
    pub fn take_lacking(&mut self) -> Vec<(usize, Wanted)> {
        std::mem::take(&mut self.lacking)
    }

    /// For each command that the last run reached, its work as a [`Meter`](crate::Meter) counts it.
    pub fn work_done(&self) -> &[u64] {
        &self.work_done
    }

    /// The commands that the last run [refused](Error::Refused), by their positions among those that
    /// it did not pass over. They have no replies, and took no slot.
    pub fn refused(&self) -> &[(usize, Lack)] {
        &self.refused
    }

    pub fn standing(&self) -> Standing {
        let (totals, pacer) = (self.tx.totals(), &self.rewriter.pacer);
        Standing {
            reader: self.reader.clone(),
            is_log_full: pacer.clients_must_wait(totals),
            is_pass_at_leisure: totals.pass().is_some()
                && !pacer.is_near_limit(totals)
                && pacer.squeeze_progress().is_none(),
            is_squeezing: pacer.squeeze_progress().is_some(),
            has_much_garbage: pacer.has_much_garbage(totals),
            has_kept_house: self.has_kept_house,
            history_bytes: self.history_bytes,
            dropped_history_bytes: self.dropped_history_bytes,
            owed_bytes: pacer.owed_bytes(),
            wanted_below: pacer.wanted_below(),
            cursor: pacer.cursor(),
        }
    }

    /// See [`Standing::clients_must_wait`].
    pub fn clients_must_wait(&self, unapplied_bytes: usize) -> bool {
        self.standing().clients_must_wait(unapplied_bytes)
    }

    fn try_run(&mut self, work: Work, rows: Prefetched) -> Result<Drafts> {
        assert!(work.ids.is_empty() || work.ids.len() == work.commands.len());
        let leftovers = self.tx.refresh((work.committed, rows), work.now, work.low_on_space);
        let has_kept_house = std::mem::take(&mut self.has_kept_house);
        let earlier = if has_kept_house { Some(Duration::ZERO) } else { self.tx.since_last_run };
        self.tx.since_last_run = earlier.zip(work.since_last_run).map(|(a, b)| a.saturating_add(b));
        self.tx
            .tenure
            .get_or_insert_with(crate::Tenure::begin)
            .begin_run(work.since_last_run, work.holds_clients);
        self.history_due_bytes = work.history_due_bytes;
        self.dropped_history_bytes *= u64::from(work.history_due_bytes > 0);
        self.passed_over.clear();
        self.lacking.clear();
        self.work_done.clear();
        self.refused.clear();
        self.share_out(work.room);
        let before = self.tx.totals();
        let mut executed = self.execute(
            work.commands,
            &work.ids,
            &work.must_not_wait,
            &work.resent,
            work.costly,
            work.bytes_max,
        )?;
        if self.tx.totals().pass().is_none() && self.tx.terms() > self.options.terms_max {
            tracing::info!("the log has slots of too many terms, and will be cleaned");
            self.tx.begin_pass(crate::Pass::Headers);
        }
        if self.reader.shared.old_rows.need_pass(&self.tx.totals()) {
            tracing::info!("the index has rows of format v8, which will be written again");
            self.tx.begin_pass(crate::Pass::Headers);
        }
        self.history_bytes = self.machine.history_bytes(&self.tx)?;
        let run = Run {
            now: work.now,
            commands: self.work_done.len(),
            before,
            after: self.tx.totals(),
            history_bytes: self.history_bytes,
            is_tight: work.low_on_space || work.standby_low_on_space || work.is_acceptor_cramped,
            pauses_redeal: work.low_on_space || work.standby_low_on_space,
            lacks_room_for_values: self.tx.totals().pass().is_some()
                && self.reader.lacks_room_for_values(),
            is_room_wanted: !self.refused.is_empty() && !work.room.is_critical,
        };
        // In slots after the commands', so that no reply waits for a chunk's bytes.
        let rewritten =
            self.rewriter.rewrite(run, work.chunk, work.room.bytes > 0, &mut self.tx)?;
        executed.extend(rewritten.into_iter().map(|draft| (draft, Vec::new())));
        Ok(Drafts { batches: executed, _leftovers: leftovers })
    }

    fn share_out(&mut self, room: Room) {
        self.budget.reserve_bytes = self.options.reserve_bytes();
        self.budget.begin_run(room, self.rewriter.pacer.squeeze_progress());
        // A batch that the acceptors had to turn away would stop the log.
        let fitting = (room.bytes / 2).max(self.options.reserve_bytes() / 8) / self.options.shards;
        self.tx.fitting_bytes = fitting as usize;
    }

    fn execute(
        &mut self,
        commands: Vec<Bytes>,
        ids: &[CommandId],
        must_not_wait: &[bool],
        resent: &[bool],
        costly: Range<usize>,
        bytes_max: usize,
    ) -> Result<Vec<(Draft, Vec<Reply>)>> {
        let (mut executed, mut open) = (Vec::new(), OpenBatch::default());
        // The sealed batches, and all replies.
        let mut held_bytes = 0;
        let spent_max = self.tx.meter().spent() + work_of(self.run_keys_max);
        for (position, command) in commands.into_iter().enumerate() {
            if open.replies.len() >= self.options.batch_commands_max
                || self.tx.open_bytes() >= self.options.batch_bytes_max
            {
                self.housekeep()?;
                held_bytes += self.tx.open_bytes();
                executed.push(self.seal(std::mem::take(&mut open))?);
            }
            let wait = if must_not_wait.get(position) == Some(&true) {
                Wait::Never
            } else {
                Wait::ForDisk
            };
            let allowance =
                if costly.contains(&position) { Allowance::FULL } else { Allowance::LIGHT };
            self.tx.seals_afresh = resent.get(position) == Some(&true);
            open.commands_bytes += command.len();
            let reply = match self.execute_one(command, wait, allowance) {
                Err(Error::Refused(lack)) => {
                    self.tx.discard();
                    self.refused.push((position - self.passed_over.len(), lack));
                    if self.tx.read_bytes() >= RUN_READ_BYTES_MAX
                        || self.tx.meter().spent() >= spent_max
                    {
                        break;
                    }
                    continue;
                }
                Err(Error::Missing(wanted)) => {
                    self.tx.discard();
                    self.lacking.push((position, wanted));
                    None
                }
                reply => reply?,
            };
            held_bytes += reply.iter().flatten().map(Bytes::len).sum::<usize>();
            let is_full = matches!(reply, Some(Err(TooLarge)))
                || held_bytes + self.tx.open_bytes() >= bytes_max
                || self.tx.read_bytes() >= RUN_READ_BYTES_MAX
                || self.tx.meter().spent() >= spent_max;
            if let (Some(Ok(reply)), Some(&id)) = (&reply, ids.get(position)) {
                open.receipts.add(id, reply);
            }
            match reply {
                Some(reply) => open.replies.push(reply),
                None => self.passed_over.push(position),
            }
            if is_full {
                break;
            }
        }
        self.housekeep()?;
        if !open.replies.is_empty() || self.tx.open_bytes() > 0 {
            executed.push(self.seal(open)?);
        }
        Ok(executed)
    }

    /// None if it is passed over.
    fn execute_one(
        &mut self,
        command: Bytes,
        wait: Wait,
        allowance: Allowance,
    ) -> Result<Option<Reply>> {
        self.tx.wait = wait;
        self.tx.is_held = self.budget.holds(Writer::Clients);
        self.tx.heeds_hold = false.into();
        self.tx.allow(allowance);
        let spent = self.tx.meter().spent();
        let reply = self.machine.execute(command, &mut self.tx);
        self.work_done.push(self.tx.meter().spent() - spent);
        self.tx.wait = Wait::ForDisk;
        self.tx.allow(Allowance::UNLIMITED);
        if let Err(Error::WouldBlock) = reply {
            self.tx.discard();
            meters::COLD_WRITES.inc();
            return Ok(None);
        }
        if let Err(Error::TooMuchWork | Error::Unfinished) = reply {
            self.tx.discard();
            return Ok(Some(Err(TooLarge)));
        }
        let reply = reply?;
        // No cleaning need come that would make it fit, so it must not be told to try again.
        if !self.tx.fits() {
            self.tx.discard();
            return Ok(Some(Err(TooLarge)));
        }
        let bytes = self.tx.written_bytes();
        if self.budget.is_binding() && bytes > ORDINARY_COMMAND_BYTES
            || *self.tx.heeds_hold.get_mut() && self.budget.holds_command_of(bytes)
        {
            return Err(Error::Refused(Lack::Cleaning));
        }
        self.budget.spend(Writer::Clients, bytes);
        Ok(Some(self.end_command(reply.len()).map(|()| reply)))
    }

    fn housekeep(&mut self) -> Result<()> {
        if self.budget.holds(Writer::Housekeeping) {
            self.machine.stand_still(&mut self.tx)?;
        } else {
            self.tx.unwanted_history_bytes =
                self.history_due_bytes.saturating_sub(self.dropped_history_bytes);
            let before = self.watched_history_bytes()?;
            match self.machine.housekeep(&mut self.tx) {
                Err(Error::Missing(more)) => {
                    self.wanted.add(more);
                    self.tx.discard();
                }
                done => {
                    (self.wanted, self.has_kept_house) = done.map(|()| (Wanted::default(), true))?
                }
            }
            self.dropped_history_bytes += before.saturating_sub(self.watched_history_bytes()?);
            if self.tx.written_bytes() > 0 {
                self.budget.spend(Writer::Housekeeping, self.tx.written_bytes());
            }
        }
        _ = self.end_command(0);
        Ok(())
    }

    /// It takes a lookup, and so is 0 unless some is to go.
    fn watched_history_bytes(&self) -> Result<u64> {
        match self.tx.unwanted_history_bytes {
            0 => Ok(0),
            _ => self.machine.history_bytes(&self.tx),
        }
    }

    fn end_command(&mut self, reply_bytes: usize) -> Result<(), TooLarge> {
        if self.tx.written_bytes().max(reply_bytes) > COMMAND_BYTES_MAX {
            self.tx.discard();
            return Err(TooLarge);
        }
        self.tx.end_command();
        Ok(())
    }

    fn seal(&mut self, mut open: OpenBatch) -> Result<(Draft, Vec<Reply>)> {
        // Bodies are slices of their commands, and only the bodies count against the window.
        if open.commands_bytes > 2 * self.tx.open_bytes() {
            self.tx.detach_bodies();
        }
        let draft = self.tx.seal(&open.receipts.take_encoded(), self.options.block_bytes)?;
        Ok((draft, open.replies))
    }
}

impl Work {
    /// The rows that its commands will read, as far as memory has them.
    pub(crate) fn look_up(
        &self,
        machine: &dyn StateMachine,
        in_flight: Batches,
    ) -> Result<Prefetched> {
        let mut tx = Transaction::looking_ahead(self.committed.clone(), in_flight);
        match machine.prepare(&self.commands, &mut tx) {
            Err(error) if error.is_fault() => Err(error),
            // The run reads whatever is left out.
            _ => Ok(tx.into_prefetched()),
        }
    }
}

impl Drafts {
    /// With the replies.
    pub fn bytes(&self) -> u64 {
        let replies =
            self.batches.iter().flat_map(|(_, replies)| replies).flatten().map(Bytes::len);
        self.batches.iter().map(|(draft, _)| draft.bytes()).chain(replies).sum::<usize>() as u64
    }

    pub fn encode(self) -> Vec<Executed> {
        let batches = self.batches.into_iter();
        batches.map(|(draft, replies)| Executed { proposal: draft.encode(), replies }).collect()
    }
}

impl Standing {
    /// Whether the log is at its limit, so that commands must wait for garbage collection.
    /// `unapplied_bytes` of its batches are on their way to the store.
    pub fn clients_must_wait(&self, unapplied_bytes: usize) -> bool {
        self.is_log_full || self.reader.must_wait_for_compaction(unapplied_bytes)
    }

    /// Whether a pass is under way, and nobody needs the room that it frees.
    pub fn pass_can_wait(&self, unapplied_bytes: usize) -> bool {
        self.is_pass_at_leisure && !self.clients_must_wait(unapplied_bytes)
    }
}
