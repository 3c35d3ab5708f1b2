//! Brings a backup up to date, or keeps it so. It runs a follower for each shard, and stores an
//! entry each second. A run that is killed loses only the packs that no entry lists yet.

use std::collections::VecDeque;
use std::io;
use std::path::PathBuf;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use bytesize::ByteSize;
use config::Cluster;
use etcd_proto::BackupNote;
use futures_util::FutureExt;
use futures_util::future::{join_all, select_all, try_join_all};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout};
use tokio_util::sync::CancellationToken;
use transfer::{Source, flush_trail};

use crate::entry::Id;
use crate::erasures::Erasure;
use crate::follower::{Follower, Step};
use crate::prune::prune;
use crate::{Archive, Entry, Refusal, Say, Spans, Time, spawn};

const ENTRY_INTERVAL: Duration = Duration::from_secs(1);
/// Without new packs, every second entry is left out.
const IDLE_TIME: Duration = Duration::from_millis(1500);
/// A writer that has stored no entry for so long is taken to be dead. If it is not, it stops at its next.
const WRITER_SILENCE: Duration = Duration::from_secs(5);
const NOTE_INTERVAL: Duration = Duration::from_secs(2);
const REPORT_INTERVAL: Duration = Duration::from_secs(5);
const FOLLOWING_REPORT_INTERVAL: Duration = Duration::from_secs(60);
const RETRY_PAUSE: Duration = Duration::from_secs(2);
/// After a signal, it has this long to catch up,
const CATCH_UP_TIME: Duration = Duration::from_secs(5);
/// and this long to end.
const STOP_TIME: Duration = Duration::from_secs(20);
/// A single run gives up after falling behind so often in each shard.
const GAPS_MAX: usize = 8;
const ENTRIES_PER_CHECK: u64 = 4;
const STEPS_MAX: usize = 1024;

pub struct Options {
    pub follows: bool,
    /// Whether to begin a new generation at once.
    pub is_full: bool,
    /// How far back it must be able to restore. With `None`, nothing is pruned.
    pub keep: Option<Duration>,
    /// The age from which the cluster is to call the backup stale.
    pub stale_after: Duration,
    pub say: Say,
}

struct Writer {
    archive: Archive,
    options: Options,
    cluster: u64,
    config: PathBuf,
    /// The last that was valid.
    config_text: String,
    /// By shard.
    sources: Vec<Source>,
    id: Id,
    began: Time,
    stop: CancellationToken,
    /// The next entry.
    draft: Entry,
    erasures: Vec<Erasure>,
    /// Of the last entry that this run stored.
    stored: watch::Sender<Option<Stored>>,
    bytes: u64,
    gaps: usize,
    /// When it last told the operator, and whether it was up to date then.
    reported: (Instant, bool),
}

#[derive(Clone, Copy)]
struct Stored {
    through: Option<Time>,
    oldest: u64,
}

/// Why the followers must stop.
enum Turn {
    Done,
    Interrupted,
    GenerationDue,
    Behind(usize),
}

/// Returns the bytes that it stored, and what the backup can then restore.
pub async fn back_up(
    cluster: &Cluster,
    archive: Archive,
    options: Options,
    stop_request: impl Future<Output = ()>,
) -> Result<(u64, Spans)> {
    let stop = CancellationToken::new();
    let mut writer = Writer {
        archive,
        options,
        cluster: cluster.id.0,
        config: cluster.path().to_owned(),
        config_text: cluster.text().to_owned(),
        sources: Vec::new(),
        id: rand::random(),
        began: Time::now().next(),
        stop: stop.clone(),
        draft: Entry::default(),
        erasures: Vec::new(),
        stored: watch::Sender::new(None),
        bytes: 0,
        gaps: 0,
        reported: (Instant::now(), false),
    };
    let overdue = async {
        stop_request.await;
        stop.cancel();
        sleep(STOP_TIME).await
    };
    tokio::select! {
        outcome = writer.persist() => outcome?,
        () = overdue => bail!(INTERRUPTED),
    }
    Ok((writer.bytes, writer.draft.spans))
}

const INTERRUPTED: &str = "interrupted before the backup was up to date; run it again to go on";

impl Writer {
    /// Once it is following, it outlasts any outage of the cluster or of the place. Until then a
    /// failure may come of a mistake in the command, so it waits only for room.
    async fn persist(&mut self) -> Result<()> {
        loop {
            let Err(error) = self.run().await else { return Ok(()) };
            let may_pass = self.stored.borrow().is_some() || is_lack_of_room(&error);
            if !(self.options.follows && may_pass)
                || error.is::<Refusal>()
                || self.stop.is_cancelled()
            {
                return Err(error);
            }
            (self.options.say)(format!("Trying again: {error:#}"));
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn run(&mut self) -> Result<()> {
        // Keepers may have been replaced since the last try, or the certificate renewed.
        let cluster = Cluster::load(&self.config)?;
        self.sources = Source::of_each_shard(&cluster)?;
        self.begin().await?;
        flush_trail(&cluster, self.options.say).await;
        let mut chores = (spawn(self.keep_noting()).boxed(), spawn(self.keep_pruning()));
        let is_done = loop {
            let turn = tokio::select! {
                turn = self.follow(&cluster) => turn?,
                failure = &mut chores.0 => return failure,
            };
            let has_ended = matches!(turn, Turn::Done | Turn::Interrupted);
            self.draft.writer = (!has_ended).then_some(self.id);
            self.commit().await?;
            match turn {
                Turn::Done => break true,
                Turn::Interrupted => break false,
                Turn::GenerationDue => self.draft.begin_generation(),
                Turn::Behind(shard) => self.skip(shard).await?,
            }
            // A restore finds the start of each scan in an entry of its own.
            self.commit().await?;
        };
        drop(chores);
        ensure!(is_done, INTERRUPTED);
        let note = self.note(self.draft.spans.end());
        try_join_all(self.sources.iter().map(|it| it.note_backup(note))).await?;
        prune(&self.archive, self.draft.oldest()).await
    }

    /// Takes the backup over, or stores its first entry.
    async fn begin(&mut self) -> Result<()> {
        let is_first_try = self.stored.borrow().is_none();
        self.draft = match is_first_try && self.archive.is_unused().await? {
            true => {
                (self.options.say)(format!("Beginning a new backup in {}.", self.archive.place));
                Entry::first(self.cluster, self.revisions().await?)
            }
            false => self.take_over().await?,
        };
        self.check_logs().await?;
        self.erasures = self.archive.erasures(&self.draft).await?;
        if self.options.is_full && self.draft.is_generation_whole() {
            self.draft.begin_generation();
        }
        (self.draft.writer, self.draft.written) = (Some(self.id), Time::now());
        self.archive.append(&self.draft).await?;
        ensure!(
            !self.archive.create(&self.draft).await?,
            "{} ignores If-None-Match, so two backups could overwrite each other there",
            self.archive.place
        );
        self.options.is_full = false;
        self.move_on();
        Ok(())
    }

    /// Refuses a cluster that has begun again under the same configuration.
    async fn check_logs(&mut self) -> Result<()> {
        let note = self.note(None);
        let notes = try_join_all(self.sources.iter().map(|it| it.note_backup(note))).await?;
        let ours = notes.iter().filter(|it| it.backup_id == note.backup_id);
        let noted = ours.map(|it| Time(it.through_ms)).max();
        let revisions = self.revisions().await?;
        for ((shard, note), revision) in self.draft.shards.iter_mut().zip(notes).zip(revisions) {
            if is_of_another_log(note, shard.log_id) || revision < shard.revision {
                bail!(Refusal::OtherCluster(self.archive.place.to_string()));
            }
            shard.log_id = note.log_id;
        }
        if let Some(time) = noted.filter(|&it| Some(it) > self.draft.spans.end()) {
            (self.options.say)(format!(
                "{} has gone back to an older state: it had reached {time}. Making up for that.",
                self.archive.place
            ));
        }
        Ok(())
    }

    async fn revisions(&self) -> Result<Vec<i64>> {
        try_join_all(self.sources.iter().map(Source::revision)).await
    }

    async fn take_over(&self) -> Result<Entry> {
        let (mut newest, place) = (self.archive.newest().await?, self.archive.place.to_string());
        if (newest.cluster, newest.shards.len()) != (self.cluster, self.sources.len()) {
            bail!(Refusal::OtherCluster(place));
        }
        if newest.writer.is_some_and(|writer| writer != self.id) {
            sleep(WRITER_SILENCE.saturating_sub(newest.written.elapsed())).await;
            if self.archive.newest().await?.id != newest.id {
                bail!(Refusal::OtherWriter(place));
            }
        }
        self.archive.entry(newest.generation().first).await?;
        newest.move_on();
        Ok(newest)
    }

    async fn follow(&mut self, cluster: &Cluster) -> Result<Turn> {
        let (steps, mut taken) = mpsc::channel(STEPS_MAX);
        let mut followers = select_all(self.sources.iter().enumerate().map(|(shard, source)| {
            let (archive, generation) = (self.archive.clone(), self.draft.generation().first);
            let follower = Follower {
                archive,
                source: source.clone(),
                generation,
                shard,
                erasures: self.erasures.iter().filter(|it| it.shard == shard).count() as u64,
                steps: steps.clone(),
            };
            spawn(follower.run(self.draft.shards[shard].clone())).boxed()
        }));
        let mut seen = vec![VecDeque::new(); self.sources.len()];
        let mut ticks = interval(ENTRY_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (stop, say) = (self.stop.clone(), self.options.say);
        let flushed = stop.cancelled().then(|()| flush_trail(cluster, say)).shared();
        let mut stopping = pin!(flushed.clone().fuse());
        let mut stopped = pin!(flushed.then(|()| sleep(CATCH_UP_TIME)));
        let mut goal = (!self.options.follows).then_some(self.began);
        while !goal.is_some_and(|goal| self.draft.has_reached(goal)) {
            tokio::select! {
                Some((shard, step)) = taken.recv() => {
                    match step {
                        Step::Stored(pack) => self.draft.add(pack),
                        Step::ScanEnded(end) => self.draft.end_scan(shard, end),
                        Step::Erased(erasure) => self.erasures.push(erasure),
                        Step::Seen(moment) => seen[shard].push_back(moment),
                    }
                    while seen[shard].pop_front_if(|it| self.draft.reach(shard, *it)).is_some() {}
                }
                _ = ticks.tick() => {
                    if self.draft.is_generation_due(self.options.keep, Time::now()) {
                        return Ok(Turn::GenerationDue);
                    }
                    let written = self.draft.written;
                    let is_recent = (written..written + IDLE_TIME).contains(&Time::now());
                    if !(self.draft.packs.is_empty() && is_recent) {
                        self.commit().await?;
                        self.report();
                    }
                }
                (ended, shard, _) = &mut followers => {
                    let error = ended.expect_err("a follower ends only by failing");
                    return if transfer::is_compacted(&error) { Ok(Turn::Behind(shard)) } else { Err(error) };
                }
                () = &mut stopping => match self.draft.has_reached(self.began) {
                    true => goal = Some(Time::now().next()),
                    false => return Ok(Turn::Interrupted),
                },
                () = &mut stopped => return Ok(Turn::Interrupted),
            }
        }
        Ok(Turn::Done)
    }

    async fn skip(&mut self, shard: usize) -> Result<()> {
        self.check_logs().await?;
        self.gaps += 1;
        ensure!(
            self.options.follows || self.gaps <= GAPS_MAX * self.sources.len(),
            "the cluster changes faster than the backup can follow; give it a faster link or disk, \
             or raise history_bytes"
        );
        let since = self.draft.spans.end().map_or("its start".to_owned(), |it| it.to_string());
        (self.options.say)(format!(
            "Shard {shard} has dropped history that the backup lacks. Taking a difference: the \
             times from {since} until that is finished cannot be restored."
        ));
        self.draft.skip_to(shard, self.sources[shard].revision().await?);
        Ok(())
    }

    async fn commit(&mut self) -> Result<()> {
        // A place that was emptied would otherwise go on taking entries, and look fresh.
        let (number, first) = (self.draft.number, self.draft.generation().first);
        if number > first && number.is_multiple_of(ENTRIES_PER_CHECK) {
            self.archive.entry(first).await?;
        }
        self.draft.written = Time::now();
        if let Some(keep) = self.options.keep {
            self.draft.forget_before(self.draft.written - keep);
        }
        // An editor may be saving it just now.
        if let Ok(text) = tokio::fs::read_to_string(&self.config).await
            && text != self.config_text
            && Cluster::parse(&text, &self.config).is_ok_and(|it| it.id.0 == self.cluster)
        {
            self.config_text = text;
        }
        self.archive.save_configuration(&self.config_text, &mut self.draft).await?;
        self.archive.save_erasures(&self.erasures, &mut self.draft).await?;
        self.archive.append(&self.draft).await?;
        self.move_on();
        Ok(())
    }

    fn move_on(&mut self) {
        let (through, oldest) = (self.draft.spans.end(), self.draft.oldest());
        self.stored.send_replace(Some(Stored { through, oldest }));
        self.bytes += self.draft.packs.iter().map(|it| it.bytes).sum::<u64>();
        self.draft.move_on();
    }

    fn report(&mut self) {
        let end = self.draft.spans.end().filter(|_| self.draft.has_reached(self.began));
        let pause = if end.is_some() { FOLLOWING_REPORT_INTERVAL } else { REPORT_INTERVAL };
        if self.reported.1 != end.is_some() || self.reported.0.elapsed() >= pause {
            self.reported = (Instant::now(), end.is_some());
            let bytes = ByteSize(self.bytes);
            (self.options.say)(match end.map(|it| it.elapsed().as_secs_f64()) {
                Some(behind) => format!("Following, {behind:.1} s behind. Stored {bytes} so far."),
                None => format!("Copying. Stored {bytes} so far."),
            });
        }
    }

    fn note(&self, through: Option<Time>) -> BackupNote {
        note(self.draft.backup, through, self.options.stale_after)
    }

    /// Tells the shards how far the backup reaches. One that does not hear shows it as stale.
    fn keep_noting(&self) -> impl Future<Output = Result<()>> + use<> {
        let (mut stored, sources) = (self.stored.subscribe(), self.sources.clone());
        let (stale_after, place) = (self.options.stale_after, self.archive.place.to_string());
        let backup = self.draft.backup;
        let log_ids = Vec::from_iter(self.draft.shards.iter().map(|it| it.log_id));
        async move {
            loop {
                stored.changed().await?;
                let note = note(backup, stored.borrow().and_then(|it| it.through), stale_after);
                let told = join_all(sources.iter().map(|it| it.note_backup(note)));
                let notes = timeout(WRITER_SILENCE, told).await.unwrap_or_default();
                for (note, &log_id) in notes.into_iter().zip(&log_ids) {
                    if note.is_ok_and(|it| is_of_another_log(it, log_id)) {
                        bail!(Refusal::OtherCluster(place));
                    }
                }
                sleep(NOTE_INTERVAL).await;
            }
        }
    }

    fn keep_pruning(&self) -> impl Future<Output = Result<()>> + use<> {
        let (mut stored, archive) = (self.stored.subscribe(), self.archive.clone());
        let (say, mut pruned) = (self.options.say, 0);
        async move {
            loop {
                let oldest = |it: &Option<Stored>| it.map_or(0, |it| it.oldest);
                let oldest = oldest(&*stored.wait_for(|it| oldest(it) > pruned).await?);
                match prune(&archive, oldest).await {
                    Ok(()) => pruned = oldest,
                    Err(error) => {
                        say(format!("Trying again in a minute: {error:#}"));
                        sleep(FOLLOWING_REPORT_INTERVAL).await;
                    }
                }
            }
        }
    }
}

fn is_lack_of_room(error: &anyhow::Error) -> bool {
    let mut causes = error.chain().filter_map(|it| it.downcast_ref::<io::Error>());
    causes.any(|it| matches!(it.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded))
}

fn is_of_another_log(note: BackupNote, log_id: u64) -> bool {
    log_id != 0 && note.log_id != log_id
}

/// Without `through`, it only asks for the log's id. The random one counts if the log has none.
fn note(backup: Id, through: Option<Time>, stale_after: Duration) -> BackupNote {
    let (through_ms, stale_ms) = through.map_or((0, 0), |it| (it.0, (it + stale_after).0));
    let backup_id = u128::from_be_bytes(backup) as u64;
    BackupNote { log_id: rand::random_range(1..=u64::MAX), through_ms, stale_ms, backup_id }
}
