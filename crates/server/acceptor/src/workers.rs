//! The server's threads that wait for the disk. Each ends when its channel closes.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender, TryRecvError, sync_channel};
use std::time::{Duration, Instant};

use config::Tuning;
use paxos::acceptor::{Effect, Read, Write};
use paxos::{Address, Reply, Session, Slot};
use segments::{Bookmark, Disk, ScrubPace, Unscrubbed};

use crate::damage_notes::DamageNotes;
use crate::share_reader::{fragment_bytes, stored_bytes};
use crate::{Collector, Result, ShareReader, Storage};

/// A leader asks for one range at a time.
pub const FETCHES_MAX: usize = 16;

/// A backlog is acknowledged in steps of this size, which a disk writes in a few milliseconds.
const GROUP_BYTES_MAX: u64 = 8 << 20;

/// What a job counts for apart from its shares, so that the bound on bytes also bounds jobs.
const JOB_BYTES: u64 = 1 << 10;

/// How often an idle writer looks at the free space, and any writer takes a step of purging.
const TICK: Duration = Duration::from_millis(100);

/// How long the trim point must have stood still before trimmed shares are purged.
const PURGE_AFTER: Duration = Duration::from_secs(10);

/// The hard state is two small reads, but only the writer can tell what they should hold.
const HARD_STATE_SCRUB_INTERVAL: Duration = Duration::from_secs(30);

/// After a delay, the scrub makes up for this much of it.
const SCRUB_LAG_MAX: Duration = Duration::from_secs(1);

/// When the writer began its present group, while it is at one.
pub type BusySince = Arc<parking_lot::Mutex<Option<Instant>>>;

pub struct Job {
    effect: Effect,
    replies: net::Sender<Reply>,
    weight: Weight,
}

/// A job's part of the queued bytes, for as long as it lives.
struct Weight {
    bytes: u64,
    queued_bytes: Arc<AtomicU64>,
}

pub struct Fetch {
    session: Session,
    read: Read,
    replies: net::Sender<Reply>,
}

impl Job {
    pub fn new(effect: Effect, replies: net::Sender<Reply>, queued_bytes: &Arc<AtomicU64>) -> Self {
        let appended = |write: &Write| match write {
            Write::Append { shares, .. } => stored_bytes(shares),
            Write::Backfill { fragments, .. } => fragment_bytes(fragments),
            Write::Release(release) => {
                release.live.iter().map(|it| it.encoded_bytes() as u64).sum()
            }
            Write::Truncate(_) | Write::HardState(_) => 0,
        };
        let bytes = JOB_BYTES
            + match &effect {
                Effect::SyncThenSend { writes, .. } => writes.iter().map(appended).sum(),
                Effect::Repair { shares, .. } => stored_bytes(shares),
                Effect::Send(_) | Effect::ReadThenSend { .. } => 0,
            };
        queued_bytes.fetch_add(bytes, Ordering::Relaxed);
        Self { effect, replies, weight: Weight { bytes, queued_bytes: queued_bytes.clone() } }
    }
}

impl Drop for Weight {
    fn drop(&mut self) {
        self.queued_bytes.fetch_sub(self.bytes, Ordering::Relaxed);
    }
}

/// Group commit: whatever arrived during one sync shares the next.
pub fn write(
    mut storage: Storage,
    jobs: Receiver<Job>,
    fetcher: SyncSender<Fetch>,
    busy_since: BusySince,
) -> Result<()> {
    let mut trim_point = storage.share_reader().span().start;
    let mut purge_at = Instant::now() + PURGE_AFTER;
    let mut scrub_at = Instant::now() + HARD_STATE_SCRUB_INTERVAL;
    while let Some(group) = next_group(&jobs) {
        *busy_since.lock() = Some(Instant::now());
        let (mut effects, mut fetches, mut weights) = (Vec::new(), Vec::new(), Vec::new());
        for Job { effect, replies, weight } in group {
            weights.push(weight);
            match effect {
                Effect::ReadThenSend { session, read } => {
                    fetches.push(Fetch { session, read, replies });
                }
                effect => effects.push((replies, effect)),
            }
        }
        let answers = storage.carry_out(effects)?;
        drop(weights);
        answers.into_iter().for_each(|(replies, reply)| replies.send_directly(reply));
        // One too many is lost, like any message.
        fetches.into_iter().for_each(|fetch| drop(fetcher.try_send(fetch)));

        let (now, start) = (Instant::now(), storage.share_reader().span().start);
        if start != trim_point {
            (trim_point, purge_at) = (start, now + PURGE_AFTER);
        } else if now >= purge_at {
            storage.purge()?;
            purge_at = now + TICK;
        }
        storage.take_stock();
        if now >= scrub_at {
            storage.scrub_hard_state()?;
            scrub_at = now + HARD_STATE_SCRUB_INTERVAL;
        }
        *busy_since.lock() = None;
    }
    Ok(())
}

pub fn fetch(share_reader: ShareReader, fetches: Receiver<Fetch>) -> Result<()> {
    // An election waits for shares, and those must not wait for a slow bucket.
    std::thread::scope(|scope| {
        let (mut cold_fetcher, reader) = (None, &share_reader);
        for fetch in fetches {
            let is_cold =
                matches!(fetch.read, Read::Fragments { .. }) && reader.fragments.cold_bytes() > 0;
            if is_cold && cold_fetcher.is_none() {
                let (queue, fetches) = sync_channel(FETCHES_MAX);
                let work = move || fetches.into_iter().try_for_each(|it| answer(reader, it));
                cold_fetcher =
                    resources::threads::try_spawn(scope, work).ok().map(|it| (queue, it));
            }
            match cold_fetcher.as_ref().filter(|_| is_cold) {
                Some((_, thread)) if thread.is_finished() => break,
                Some((queue, _)) => drop(queue.try_send(fetch)),
                None => answer(reader, fetch)?,
            }
        }
        let thread = cold_fetcher.map(|(_, thread)| thread);
        thread.map_or(Ok(()), |it| it.join().expect("it does not panic"))
    })
}

/// Where it sends nothing the leader asks again, as for any message that is lost.
fn answer(share_reader: &ShareReader, Fetch { session, read, replies }: Fetch) -> Result<()> {
    if share_reader.can_read() {
        let damaged_before = share_reader.damaged_slots();
        match share_reader.answer(session, read) {
            Err(error) if error.is_bucket_away() => {}
            reply => replies.send(reply?),
        }
        report_damage(share_reader, damaged_before);
    }
    Ok(())
}

pub fn collect(collector: Collector, stopped: Receiver<()>) -> Result<()> {
    collector.run(|| stopped.try_recv() != Err(TryRecvError::Empty))
}

/// Reads all shares and then all fragments back, again and again. The first pass starts at once,
/// or goes on from before a restart. Each ends where the log did when it began, or it would follow
/// fast writes for ever.
pub fn scrub(
    share_reader: ShareReader,
    disk: Arc<dyn Disk>,
    tuning: &Tuning,
    stopped: Receiver<()>,
) -> Result<()> {
    let mut pace = ScrubPace::default();
    let (mut slots, mut address) = (share_reader.span(), Some(Address::default()));
    let mut notes = DamageNotes::find(disk.clone());
    let (mut bookmark, rest) = Bookmark::find(disk, slots.end.0);
    if let Some(Unscrubbed { entries, values_from }) = rest {
        slots = Slot(entries.start)..Slot(entries.end);
        address = Some(Address::first_of(Slot(values_from)));
    }
    let mut due_at = Instant::now();
    report_damage(&share_reader, 0);
    loop {
        let (damaged_before, began_at) = (share_reader.damaged_slots(), Instant::now());
        let bytes = pace.step_bytes();
        if share_reader.can_read() {
            notes.check(&share_reader, bytes)?;
            slots.start = share_reader.scrub(slots.clone(), bytes)?;
        }
        if let Some(from) = address.filter(|_| slots.is_empty() && share_reader.can_read()) {
            let next = share_reader.scrub_fragments(from, bytes)?;
            address = next.filter(|next| next.slot < slots.end);
        }
        notes.save(&share_reader);
        report_damage(&share_reader, damaged_before);
        let entries = slots.start.0..slots.end.0;
        match address {
            Some(from) => bookmark.advance(Unscrubbed { entries, values_from: from.slot.0 }),
            None => bookmark.end_pass(),
        }
        // The time that a step takes counts toward the pace.
        let now = Instant::now();
        let rate = tuning.scrub_pace().bytes_per_second(share_reader.stored_bytes());
        let interval = Duration::from_secs_f64(bytes as f64 / rate as f64);
        let rested_at = began_at + pace.count_step(now - began_at, share_reader.span().end.0);
        due_at = match address {
            Some(_) => due_at.max(now - SCRUB_LAG_MAX) + interval,
            None => now + tuning.scrub_interval,
        };
        let pause = due_at.max(rested_at).saturating_duration_since(now);
        if stopped.recv_timeout(pause) != Err(RecvTimeoutError::Timeout) {
            return Ok(());
        }
        if address.is_none() {
            (slots, address) = (share_reader.span(), Some(Address::default()));
        } else {
            bookmark.tick(began_at.elapsed());
        }
    }
}

/// Empty if a tick passed without a job, and `None` once there can be no more.
fn next_group(jobs: &Receiver<Job>) -> Option<Vec<Job>> {
    let first = match jobs.recv_timeout(TICK) {
        Ok(job) => job,
        Err(RecvTimeoutError::Timeout) => return Some(Vec::new()),
        Err(RecvTimeoutError::Disconnected) => return None,
    };
    let mut bytes = first.weight.bytes;
    let mut group = vec![first];
    while bytes < GROUP_BYTES_MAX
        && let Ok(job) = jobs.try_recv()
    {
        bytes += job.weight.bytes;
        group.push(job);
    }
    Some(group)
}

fn report_damage(share_reader: &ShareReader, damaged_before: u64) {
    let damaged = share_reader.damaged_slots();
    if damaged > damaged_before {
        tracing::warn!(
            "the shares of {damaged} slots are damaged; the leader will send them again"
        );
    }
}
