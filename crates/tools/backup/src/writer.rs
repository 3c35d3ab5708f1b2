//! Brings a backup up to date, or keeps it so. It runs a follower for each shard, and stores an
//! entry each second. A run that is killed loses only the packs that no entry lists yet.

use std::collections::VecDeque;
use std::io;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Error, Result, bail, ensure};
use bytesize::ByteSize;
use config::Cluster;
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, join_all, select_all, try_join_all};
use paxos::ClusterId;
use records::Uptime;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout};
use tokio_util::sync::CancellationToken;
use transfer::{Erasures, OtherHistory, Source, Tls, flush_trail};

use crate::chain::End;
use crate::clock::{Clock, DATE_ERROR_MAX, READINGS};
use crate::configuration::LatestConfiguration;
use crate::entry::Id;
use crate::follower::{Follower, Loaded, Step};
use crate::lineage::Lineage;
use crate::notes::Notifier;
use crate::place::NoFolder;
use crate::prune::prune;
use crate::{Archive, Entry, Owners, Place, Refusal, Say, Spans, Time, spawn};

const ENTRY_INTERVAL: Duration = Duration::from_secs(1);
/// Without new packs, every second entry is left out.
const IDLE_TIME: Duration = Duration::from_millis(1500);
/// A writer that has stored no entry for so long is taken to be dead. If it is not, it stops at its next.
const WRITER_SILENCE: Duration = Duration::from_secs(5);
const NOTE_INTERVAL: Duration = Duration::from_secs(2);
/// More than an election takes.
const NOTE_PATIENCE: Duration = Duration::from_secs(10);
const REPORT_INTERVAL: Duration = Duration::from_secs(5);
const FOLLOWING_REPORT_INTERVAL: Duration = Duration::from_secs(60);
const RETRY_PAUSE: Duration = Duration::from_secs(2);
/// After a signal, it has this long to catch up,
const CATCH_UP_TIME: Duration = Duration::from_secs(5);
/// and this long to end.
const STOP_TIME: Duration = Duration::from_secs(20);
/// A single run gives up after falling behind so often in each shard.
const GAPS_MAX: usize = 8;
/// The place is searched for losses at least this far apart,
const CHECK_PAUSE_MIN: Duration = Duration::from_secs(5);
/// and for at most this part of the time.
const CHECK_DIVISOR: u32 = 100;
/// A run that has searched it once gives the search at its end this long.
const LAST_CHECK_TIME: Duration = Duration::from_secs(5);
/// Between two full copies of a follower, so that it can report that it is up to date.
const COPY_PAUSE_MIN: Duration = Duration::from_secs(3);
const STEPS_MAX: usize = 1024;

pub struct Options {
    pub follows: bool,
    /// Whether to begin a new generation at once.
    pub is_full: bool,
    /// How far back it must be able to restore. With `None`, nothing is pruned.
    pub keep: Option<Duration>,
    /// The age from which the cluster is to call the backup stale.
    pub stale_after: Duration,
    pub owners: Owners,
    pub say: Say,
}

struct Writer {
    archive: Archive,
    options: Options,
    cluster: u64,
    config: LatestConfiguration,
    /// By shard.
    sources: Vec<Source>,
    /// With which those connect.
    certificates: Vec<Vec<u8>>,
    lineages: Arc<[Lineage]>,
    id: Id,
    clock: Arc<Clock>,
    /// A tick, so only samples that this run took are later.
    began: Time,
    stop: CancellationToken,
    /// The next entry.
    draft: Entry,
    erasures: Erasures,
    /// Whether this try has found all that a restore needs in the place.
    is_whole: bool,
    /// Of the last entry that this run stored.
    stored: watch::Sender<Option<Stored>>,
    bytes: u64,
    gaps: usize,
    /// When it last told the operator, and whether it was up to date then.
    reported: (Instant, bool),
}

#[derive(Clone)]
struct Stored {
    entry: Arc<Entry>,
    /// What the cluster may be told: the backup's end, and when it will be stale.
    reach: Option<(Time, Time)>,
}

/// Why the followers must stop.
enum Turn {
    Done,
    Interrupted,
    GenerationDue,
    Behind(usize),
    Damaged(Error),
}

/// As [`Archive::open_or_begin`], but a follower waits for a folder that is away or has no room.
pub async fn open_for_writing(
    cluster: &Cluster,
    place: Place,
    key_file: &Path,
    options: &Options,
) -> Result<Archive> {
    loop {
        match Archive::open_or_begin(place.clone(), key_file, options.say).await {
            Err(error) if error.is::<NoFolder>() && options.waits_after(&error, cluster.id) => {
                (options.say)(format!("Trying again: {error:#}"));
                sleep(RETRY_PAUSE).await;
            }
            opened => return opened,
        }
    }
}

impl Options {
    /// In a place that has never had this backup, a failure may come of a mistake in the command.
    /// There a follower waits only for room.
    fn waits_after(&self, error: &Error, cluster: ClusterId) -> bool {
        self.follows && (is_lack_of_room(error) || self.owners.has_served(cluster))
    }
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
        config: LatestConfiguration::new(cluster),
        sources: Vec::new(),
        certificates: Vec::new(),
        lineages: Arc::default(),
        id: rand::random(),
        clock: Arc::default(),
        began: Time::default(),
        stop: stop.clone(),
        draft: Entry::default(),
        erasures: Erasures::default(),
        is_whole: false,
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
    Ok((writer.bytes, writer.draft.times(Time::now())))
}

const INTERRUPTED: &str = "interrupted before the backup was up to date; run it again to go on";

/// Never ends if `stop` comes first, however shortly. A follower that is stopping gets no further
/// try, so it must catch up on the connections that it has.
async fn unless_stopped<T>(change: impl Future<Output = T>, stop: &CancellationToken) -> T {
    let change = change.await;
    if stop.is_cancelled() { std::future::pending().await } else { change }
}

impl Writer {
    /// A follower outlasts any outage of the cluster or of the place.
    async fn persist(&mut self) -> Result<()> {
        loop {
            let Err(error) = self.run().await else { return Ok(()) };
            if error.is::<OtherHistory>() {
                return Err(error.context(Refusal::OtherCluster(self.archive.place.to_string())));
            }
            let may_pass = self.options.follows && self.stored.borrow().is_some()
                || self.options.waits_after(&error, ClusterId(self.cluster));
            // In an outage, a place may call any object missing, or give another in its stead.
            let is_final = matches!(
                error.downcast_ref(),
                Some(Refusal::OtherWriter(_) | Refusal::OtherCluster(_))
            );
            if !may_pass || is_final || self.stop.is_cancelled() {
                return Err(error);
            }
            (self.options.say)(format!("Trying again: {error:#}"));
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn run(&mut self) -> Result<()> {
        // Keepers may have been replaced since the last try, or the certificate renewed.
        self.config.reread().await;
        _ = self.config.fetch().await;
        let cluster = self.config.cluster();
        self.certificates = Tls::of(&cluster).certificates();
        self.sources = Source::of_each_shard(&cluster)?;
        self.begin().await?;
        flush_trail(&cluster, self.options.say).await;
        let mut chores = (
            spawn(self.keep_noting()).boxed(),
            spawn(self.keep_pruning()),
            spawn(self.config.keep_fetching()),
        );
        let is_done = loop {
            let turn = tokio::select! {
                turn = self.follow(&cluster) => turn?,
                failure = &mut chores.0 => return failure,
            };
            self.is_whole &= !matches!(turn, Turn::Damaged(_));
            if matches!(turn, Turn::Done) {
                self.tell(self.reach()).await?;
            }
            let has_ended = matches!(turn, Turn::Done | Turn::Interrupted);
            self.draft.writer = (!has_ended).then_some(self.id);
            self.commit().await?;
            match turn {
                Turn::Done => break true,
                Turn::Interrupted => break false,
                Turn::GenerationDue => self.draft.begin_generation(),
                Turn::Behind(shard) => self.skip(shard).await?,
                Turn::Damaged(loss) => self.begin_afresh(loss)?,
            }
            // A restore finds the start of each scan in an entry of its own.
            self.commit().await?;
        };
        drop(chores);
        ensure!(is_done, INTERRUPTED);
        prune(&self.archive, self.draft.oldest()).await
    }

    /// Takes the backup over, or stores its first entry.
    async fn begin(&mut self) -> Result<()> {
        let is_first_try = self.stored.borrow().is_none();
        try_join_all((0..READINGS).map(|_| self.clock.list_erasures(&self.sources[0], u64::MAX)))
            .await?;
        self.draft = match is_first_try && self.archive.is_unused().await? {
            true => {
                (self.options.say)(format!("Beginning a new backup in {}.", self.archive.place));
                Entry::first(self.cluster, self.revisions().await?)
            }
            false => self.take_over().await?,
        };
        self.lineages = Lineage::load(&self.archive, &self.draft).await?.into();
        self.check_logs().await?;
        if self.draft.number == 0 {
            self.lineages
                .iter()
                .zip(&self.draft.shards)
                .for_each(|(it, shard)| it.begin_at(shard.revision));
            self.tell(None).await?;
        }
        self.clock.stay_after(self.draft.latest_time());
        self.clock.note_end(self.draft.reached, &self.draft.keepers_ages);
        self.allow_for_setback().await?;
        if is_first_try {
            self.began = self.clock.tick().next();
        }
        (self.erasures, self.is_whole) = (Erasures::of(&self.sources).await?, false);
        if self.erasures.done.len() < self.draft.erasures {
            bail!(Refusal::OtherCluster(self.archive.place.to_string()));
        }
        if self.options.is_full && self.draft.number > 0 {
            self.draft.begin_generation();
        }
        (self.draft.writer, self.draft.written) = (Some(self.id), self.clock.now());
        Lineage::save(&self.lineages, &mut self.draft);
        self.draft.erasures_by_shard.clear();
        if let Err(error) = self.append().await {
            // A full place cannot take the entry that gives its old copies up, so those go first.
            ensure!(is_lack_of_room(&error), error);
            prune(&self.archive, self.draft.oldest()).await?;
            self.append().await?;
        }
        ensure!(
            !self.archive.create(&self.draft).await?,
            "{} ignores If-None-Match, so two backups could overwrite each other there",
            self.archive.place
        );
        if let Err(error) = self.options.owners.add(ClusterId(self.cluster)) {
            (self.options.say)(format!(
                "Give no other cluster this key, since its place is not on record: {error:#}."
            ));
        }
        self.options.is_full = false;
        self.move_on();
        Ok(())
    }

    /// Otherwise all changes would get one date, until the clocks were back where they had been.
    async fn allow_for_setback(&mut self) -> Result<()> {
        if self.clock.set_back_from().is_none() {
            return Ok(());
        }
        let sure = self.archive.last_end_before(&self.draft, self.clock.now()).await?;
        let Some(latest) = self.clock.set_back_from() else { return Ok(()) };
        let (setbacks, present) = (&mut self.draft.setbacks, self.clock.now());
        (self.options.say)(format!(
            "The clocks have gone back from {} to {}. Going on from there.",
            setbacks.shown(latest),
            setbacks.shown(present)
        ));
        setbacks.add(sure, latest, present);
        self.clock.set_lead(setbacks.lead());
        self.draft.reached = None;
        self.clock.note_end(None, &self.draft.keepers_ages);
        Ok(())
    }

    /// Gives up the times that were still to come when the backup claimed to have reached them.
    fn review_end(&mut self) {
        let Entry { reached, keepers_ages, spans, .. } = &mut self.draft;
        if let Some(((end, _), lead)) = reached.zip(self.clock.lead_of_end()) {
            spans.leave_out(end - lead - DATE_ERROR_MAX, end);
            *reached = None;
        }
        if self.stored.borrow().as_ref().is_some_and(|it| it.entry.spans.end() < spans.end()) {
            (*reached, *keepers_ages) = (spans.end().zip(Uptime::now()), self.clock.keepers_ages());
        }
        self.clock.note_end(*reached, keepers_ages);
    }

    /// Refuses a cluster that has begun again, or gone back, under the same configuration.
    async fn check_logs(&mut self) -> Result<()> {
        let notes = try_join_all(self.notifier().read()).await?;
        let noted = self.draft.noted_end(&notes);
        for (shard, revision) in self.draft.shards.iter().zip(self.revisions().await?) {
            ensure!(revision >= shard.revision, OtherHistory(shard.revision));
        }
        let landmarks = Vec::from_iter(self.lineages.iter().map(|it| it.landmark.lock().clone()));
        try_join_all(self.sources.iter().zip(&landmarks).map(|(it, mark)| it.check_history(mark)))
            .await?;
        if let Some(time) = noted.filter(|&it| Some(it) > self.draft.end()) {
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

    /// Goes on from the newest entry that is sound. [`find_loss`] then finds any gap before it.
    async fn take_over(&self) -> Result<Entry> {
        let End { entry: mut newest, last, damage, .. } = self.archive.end().await?;
        let place = self.archive.place.to_string();
        if (newest.cluster, newest.shards.len()) != (self.cluster, self.sources.len()) {
            bail!(Refusal::OtherCluster(place));
        }
        if newest.writer.is_some_and(|writer| writer != self.id) {
            sleep(WRITER_SILENCE.saturating_sub(self.clock.now().since(newest.written))).await;
            if self.archive.end().await?.entry.id != newest.id {
                bail!(Refusal::OtherWriter(place));
            }
        }
        self.clock.set_lead(newest.setbacks.lead());
        let mut pruned = newest.clone();
        if damage.is_none()
            && pruned.expire(self.options.keep, self.clock.now())
            && self.archive.check_presence_from(&newest, newest.last_whole()).await.is_ok()
        {
            newest = pruned;
        }
        if let Some(damage) = damage {
            (self.options.say)(format!("Going on from the last sound entry, since {damage}."));
        }
        newest.number = last;
        newest.move_on();
        Ok(newest)
    }

    async fn follow(&mut self, cluster: &Cluster) -> Result<Turn> {
        let shards = self.sources.iter().zip(&self.draft.shards);
        let landmarks =
            try_join_all(shards.map(|(it, shard)| it.landmark_at(shard.revision))).await?;
        self.lineages.iter().zip(landmarks).for_each(|(it, mark)| *it.landmark.lock() = mark);
        let (steps, mut taken) = mpsc::channel(STEPS_MAX);
        let erasures = Arc::new((self.erasures.clone().into(), self.sources.clone()));
        // New packs may need the room. `keep_pruning` reports a failure, and tries again.
        _ = prune(&self.archive, self.draft.oldest()).await;
        let mut followers = select_all(self.sources.iter().enumerate().map(|(shard, source)| {
            let (archive, generation) = (self.archive.clone(), self.draft.generation().first);
            let follower = Follower {
                archive,
                source: source.clone(),
                generation,
                shard,
                clock: self.clock.clone(),
                lineages: self.lineages.clone(),
                erasures: erasures.clone(),
                steps: steps.clone(),
            };
            spawn(follower.run(self.draft.shards[shard].clone())).boxed()
        }));
        let mut seen = vec![VecDeque::new(); self.sources.len()];
        let mut ticks = interval(ENTRY_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (stop, say) = (self.stop.clone(), self.options.say);
        let config = self.config.clone();
        let flush = async |()| {
            _ = config.fetch().await;
            flush_trail(&config.cluster(), say).await
        };
        let flushed = stop.cancelled().then(flush).shared();
        let mut changed =
            pin!(unless_stopped(config.await_change(cluster, self.certificates.clone()), &stop));
        let mut stopping = pin!(flushed.clone().fuse());
        let mut stopped = pin!(flushed.then(|()| sleep(CATCH_UP_TIME)));
        let mut goal = (!self.options.follows).then_some(self.began);
        let (mut check, mut committed) = (self.check_after(Duration::ZERO), Instant::now());
        // A follower that is stopped in a later full copy catches up all the same, by the one before.
        let follows = self.options.follows;
        let has_reached = |draft: &Entry, time| {
            if follows { draft.covers(time) } else { draft.has_reached(time) }
        };
        // With shards, it then goes on until a moment that is common to them has all of that.
        let mut second = None;
        self.draft.is_end_common = true;
        loop {
            if goal.is_some_and(|goal| has_reached(&self.draft, goal)) {
                let second = *second.get_or_insert_with(|| self.draft.next_whole_second());
                if self.draft.is_level() || self.draft.covers(second) {
                    break;
                }
                if second > self.clock.now() + DATE_ERROR_MAX {
                    self.draft.is_end_common = false;
                    break;
                }
            }
            tokio::select! {
                Some((shard, step)) = taken.recv() => {
                    match step {
                        Step::Stored(pack) => self.draft.add(pack),
                        Step::ScanEnded(end) => self.draft.end_scan(shard, end),
                        Step::Erased(all) => self.erasures = all,
                        Step::Seen(moment) => seen[shard].push_back(moment),
                    }
                    while seen[shard].pop_front_if(|it| self.draft.reach(shard, *it)).is_some() {}
                }
                _ = ticks.tick() => {
                    self.allow_for_setback().await?;
                    let rest = if self.options.follows { COPY_PAUSE_MIN } else { Duration::ZERO };
                    if self.draft.is_generation_due(self.options.keep.map(|it| it.max(rest)), self.clock.now()) {
                        return Ok(Turn::GenerationDue);
                    }
                    if !self.draft.packs.is_empty() || committed.elapsed() >= IDLE_TIME {
                        committed = Instant::now();
                        self.commit().await?;
                        self.report();
                    }
                }
                change = &mut changed, if follows && !stop.is_cancelled() => bail!(change),
                checked = &mut check => match checked? {
                    (Some(loss), _) => return Ok(Turn::Damaged(loss)),
                    (None, took) => {
                        self.is_whole = true;
                        check = self.check_after(CHECK_PAUSE_MIN.max(took * CHECK_DIVISOR));
                    }
                },
                (ended, shard, _) = &mut followers => {
                    let error = ended.expect_err("a follower ends only by failing");
                    let is_behind = transfer::is_compacted(&error) || error.is::<Loaded>();
                    return if is_behind { Ok(Turn::Behind(shard)) } else { Err(error) };
                }
                () = &mut stopping => match follows && self.draft.covers(Time::default()) || self.draft.has_reached(self.began) {
                    true => (goal, second) = (Some(self.clock.tick().next()), None),
                    false => return Ok(Turn::Interrupted),
                },
                () = &mut stopped => match second {
                    None => return Ok(Turn::Interrupted),
                    Some(_) => {
                        self.draft.is_end_common = false;
                        break;
                    }
                },
            }
        }
        drop((followers, check));
        if !self.draft.is_generation_whole() {
            say("The new full copy is unfinished. The next run goes on with it.".into());
        }
        if let Err(error) = self.config.fetch().await {
            say(format!(
                "The backup's cluster.toml may be older than the committed one: {error:#}."
            ));
        }
        self.commit().await?;
        let patience = if self.is_whole { LAST_CHECK_TIME } else { Duration::MAX };
        if let Ok(checked) = timeout(patience, self.check_after(Duration::ZERO)).await
            && let (Some(loss), _) = checked?
        {
            return Ok(Turn::Damaged(loss));
        }
        self.is_whole = true;
        Ok(Turn::Done)
    }

    /// Also returns how long the search took.
    fn check_after(
        &self,
        pause: Duration,
    ) -> BoxFuture<'static, Result<(Option<Error>, Duration)>> {
        let (archive, stored) = (self.archive.clone(), self.stored.subscribe());
        Box::pin(spawn(async move {
            sleep(pause).await;
            let began = Instant::now();
            Ok((find_loss(&archive, stored).await?, began.elapsed()))
        }))
    }

    fn begin_afresh(&mut self, loss: Error) -> Result<()> {
        if !self.may_start_over() {
            return Err(loss.context(format!("{} keeps losing objects", self.archive.place)));
        }
        (self.options.say)(format!("Beginning a new full copy, since {loss}."));
        self.draft.begin_afresh();
        Ok(())
    }

    fn may_start_over(&mut self) -> bool {
        self.gaps += 1;
        self.options.follows || self.gaps <= GAPS_MAX * self.sources.len()
    }

    async fn skip(&mut self, shard: usize) -> Result<()> {
        self.check_logs().await?;
        ensure!(
            self.may_start_over(),
            "the cluster changes faster than the backup can follow; give it a faster link or disk, \
             or raise history_bytes"
        );
        let since = self.draft.end().map_or("its start".to_owned(), |it| it.to_string());
        (self.options.say)(format!(
            "Shard {shard} has dropped history that the backup lacks. Taking a difference: the \
             times from {since} until that is finished cannot be restored."
        ));
        let (revision, lineage) = (self.sources[shard].revision().await?, &self.lineages[shard]);
        self.draft.skip_to(shard, revision, lineage.proven());
        lineage.begin_at(revision);
        self.tell(None).await?;
        Ok(())
    }

    async fn commit(&mut self) -> Result<()> {
        self.draft.written = self.clock.now();
        self.review_end();
        if self.is_whole && self.draft.first_needed() <= self.draft.last_whole() {
            self.draft.expire(self.options.keep, self.draft.written);
        }
        self.config.reread().await;
        Lineage::save(&self.lineages, &mut self.draft);
        self.archive.save_configuration(&self.config.text(), &mut self.draft).await?;
        self.append().await?;
        self.move_on();
        Ok(())
    }

    async fn append(&mut self) -> Result<()> {
        self.archive.save_erasures(&self.erasures, &mut self.draft).await?;
        self.archive.append(&self.draft).await
    }

    fn move_on(&mut self) {
        let stored = Stored { entry: Arc::new(self.draft.clone()), reach: self.reach() };
        self.stored.send_replace(Some(stored));
        self.bytes += self.draft.packs.iter().map(|it| it.bytes).sum::<u64>();
        self.draft.move_on();
    }

    fn report(&mut self) {
        let end =
            self.draft.spans.end().filter(|_| self.is_whole && self.draft.has_reached(self.began));
        let pause = if end.is_some() { FOLLOWING_REPORT_INTERVAL } else { REPORT_INTERVAL };
        if self.reported.1 != end.is_some() || self.reported.0.elapsed() >= pause {
            self.reported = (Instant::now(), end.is_some());
            let bytes = ByteSize(self.bytes);
            (self.options.say)(match end.map(|it| self.clock.now().since(it).as_secs_f64()) {
                Some(behind) => format!("Following, {behind:.1} s behind. Stored {bytes} so far."),
                None => format!("Copying. Stored {bytes} so far."),
            });
        }
    }

    fn reach(&self) -> Option<(Time, Time)> {
        let end = self.draft.spans.end().filter(|&end| self.is_whole && end >= self.began)?;
        let [end, now] = [end, self.clock.now()].map(|it| self.draft.setbacks.shown(it));
        Some((end, end.min(now) + self.options.stale_after))
    }

    /// A cluster that takes no writes must not stop a backup.
    async fn tell(&self, reach: Option<(Time, Time)>) -> Result<()> {
        let notifier = self.notifier();
        match timeout(NOTE_PATIENCE, try_join_all(notifier.tell(reach))).await {
            Ok(notes) => _ = notes?,
            Err(_) => (self.options.say)("The cluster has not taken note of this run, so `status` may call the backup stale.".into()),
        }
        Ok(())
    }

    fn notifier(&self) -> Notifier {
        let (sources, lineages) = (self.sources.clone(), self.lineages.clone());
        Notifier {
            backup_id: self.draft.backup_id(),
            place: self.archive.place.to_string(),
            sources,
            lineages,
        }
    }

    /// A shard that does not hear how far the backup reaches shows it as stale.
    fn keep_noting(&self) -> impl Future<Output = Result<()>> + use<> {
        let (mut stored, notifier) = (self.stored.subscribe(), self.notifier());
        async move {
            loop {
                stored.changed().await?;
                let reach = stored.borrow().as_ref().and_then(|it| it.reach);
                let notes = timeout(WRITER_SILENCE, join_all(notifier.tell(reach))).await;
                let mut failures = notes.into_iter().flatten().filter_map(Result::err);
                if let Some(refusal) = failures.find(|it| it.is::<Refusal>()) {
                    return Err(refusal);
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
                let oldest = |it: &Option<Stored>| it.as_ref().map_or(0, |it| it.entry.oldest());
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

/// An object that a restore of the newest time needs, and that the place has lost. An outage can
/// look like that, so it must show twice, while the newest entry is there.
async fn find_loss(
    archive: &Archive,
    stored: watch::Receiver<Option<Stored>>,
) -> Result<Option<Error>> {
    let search = || async {
        let newest = stored.borrow().clone().expect("a try begins by storing an entry").entry;
        match archive.check_presence(&newest).await {
            Err(loss) if loss.is::<Refusal>() => {
                archive.check_writer(&newest).await?;
                archive.entry(newest.number).await.map(|_| Some(loss))
            }
            checked => checked.map(|()| None),
        }
    };
    if search().await?.is_none() {
        return Ok(None);
    }
    sleep(RETRY_PAUSE).await;
    search().await
}

fn is_lack_of_room(error: &Error) -> bool {
    let mut causes = error.chain().filter_map(|it| it.downcast_ref::<io::Error>());
    causes.any(|it| matches!(it.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// UH6
    #[test]
    fn a_change_that_is_noticed_just_after_a_stop_does_not_end_the_try() {
        let (stop, (notice, change)) = (CancellationToken::new(), tokio::sync::oneshot::channel());
        assert_eq!(unless_stopped(async { 1 }, &stop).now_or_never(), Some(1));
        let mut changed = pin!(unless_stopped(change, &stop));
        assert_eq!(changed.as_mut().now_or_never(), None);
        stop.cancel();
        notice.send(()).unwrap();
        assert_eq!(changed.now_or_never(), None);
    }
}
