//! A [`Follower`] reads one shard, stores what it finds in packs, and reports each [`Step`].

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures_util::stream::{self, BoxStream};
use futures_util::{StreamExt, TryStreamExt};
use tokio::sync::{Mutex, mpsc};
use tokio::time::{Instant, sleep, timeout_at};
use transfer::{Erasures, KeyValue, Source};

use crate::clock::{Clock, DATE_ERROR_MAX};
use crate::entry::{Moment, Progress, Scan};
use crate::lineage::Lineage;
use crate::pack::{Contents, Pack, Row};
use crate::{Archive, Time, spawn};

/// Large enough that S3's time and price for a request hardly count.
const PACK_BYTES: usize = 8 << 20;
/// How long a row waits for others to fill its pack.
const PACK_TIME: Duration = Duration::from_millis(500);
/// S3 takes some 50 MB/s on each connection.
const PACKS_AT_ONCE: usize = 12;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);

type Batches = BoxStream<'static, Result<Vec<Row>>>;

#[derive(Debug, thiserror::Error)]
#[error("the shard has been filled by an import or a restore")]
pub struct Loaded;

pub enum Step {
    Stored(Pack),
    ScanEnded(Moment),
    /// All that are known.
    Erased(Erasures),
    /// For [`Entry::reach`](crate::Entry::reach).
    Seen(Moment),
}

#[derive(Clone)]
pub struct Follower {
    pub archive: Archive,
    /// Of this shard alone.
    pub source: Source,
    pub generation: u64,
    pub shard: usize,
    pub clock: Arc<Clock>,
    /// By shard.
    pub lineages: Arc<[Lineage]>,
    /// Of all shards, with a source for each.
    pub erasures: Arc<(Mutex<Erasures>, Vec<Source>)>,
    pub steps: mpsc::Sender<(usize, Step)>,
}

impl Follower {
    /// Ends only by failing.
    pub async fn run(self, progress: Progress) -> Result<()> {
        let Progress { revision, dated, through, scan, next_page, .. } = progress;
        let lineage = &self.lineages[self.shard];
        if revision > lineage.proven().max(1) {
            self.source.check_kept(revision).await?;
            lineage.trust_unless_counted(revision);
            self.source.check_evidence(revision, &lineage.trusted).await?;
        }
        let changes = spawn(self.clone().follow(revision, dated.max(through.next())));
        tokio::try_join!(
            changes,
            spawn(self.clone().scan(scan)),
            self.sample(next_page, revision > 1)
        )
        .map(drop)
    }

    /// A backup reaches a time only with all the erasures and pages of the trail that came before it.
    async fn sample(&self, mut next_page: u64, mut is_in_use: bool) -> Result<()> {
        let counts = |all: &Erasures| (all.done_in(self.shard), all.begun_in(self.shard));
        let (mut done, mut begun) = counts(&*self.erasures.0.lock().await);
        loop {
            let time = self.clock.tick();
            let pages = self.store_trail(next_page..u64::MAX);
            let (listed, last) =
                tokio::try_join!(self.clock.list_erasures(&self.source, done), pages)?;
            if let Some(Contents::Trail { last, .. }) = last {
                next_page = last + 1;
            }
            // All shards are asked, so that no entry knows of one part and not of the others.
            if listed.begun != begun || !listed.erasures.is_empty() {
                let mut all = self.erasures.0.lock().await;
                if all.refresh(&self.erasures.1).await? {
                    self.report(Step::Erased(all.clone())).await?;
                }
                (done, begun) = counts(&all);
            }
            let mut revision = listed.header.context("the answer has no header")?.revision;
            // It may be of a load that is yet to be abandoned. A read waits until the shard is open.
            if revision > 1 && !is_in_use {
                revision = self.source.revision().await?;
                is_in_use = revision > 1;
            }
            self.report(Step::Seen(Moment { time, revision })).await?;
            sleep(SAMPLE_INTERVAL).await;
        }
    }

    /// An empty shard may get its first records by a load, whose history cannot be followed.
    async fn await_first_change(&self) -> Result<()> {
        loop {
            // Unlike a read, this call leaves no line in the audit trail.
            let header = self.source.list_erasures(u64::MAX).await?.header;
            if header.is_some_and(|it| it.revision > 1) && self.source.revision().await? > 1 {
                ensure!(self.source.loaded_revision().await? == 1, Loaded);
                return Ok(());
            }
            sleep(SAMPLE_INTERVAL / 4).await;
        }
    }

    /// A change was written before it arrived here, and before the second that the keeper names.
    async fn follow(self, revision: i64, mut dated: Time) -> Result<()> {
        if revision <= 1 {
            self.await_first_change().await?;
        }
        let Self { clock, lineages, shard, .. } = self.clone();
        let landmark = lineages[shard].landmark.lock().clone();
        assert_eq!(landmark.revision(), revision);
        let trusted = lineages[shard].trusted.clone();
        let changes = self.source.changes_in_stretches(landmark, trusted).map_ok(move |changes| {
            lineages[shard].landmark.lock().pass(&changes);
            lineages[shard].trust_unless_counted(changes.last().map_or(0, |it| it.mod_revision));
            let (arrived, expected) = (clock.now().next(), clock.expected());
            Vec::from_iter(changes.into_iter().map(|change| {
                let written = Time::default() + Duration::from_secs(change.written_before);
                let written = clock.date_of(written);
                // What stands in for an erased revision has no date.
                if change.written_before > 0 {
                    clock.note_change(written);
                }
                // A clock that is behind an earlier date says nothing of this one.
                let is_behind = arrived + DATE_ERROR_MAX < dated.max(expected);
                dated = dated.max(if is_behind { written } else { arrived.min(written) });
                Row::new(change, dated)
            }))
        });
        self.store(changes.boxed(), |_, last| Contents::Changes {
            last: Moment { time: last.dated, revision: last.mod_revision },
        })
        .await
        .map(drop)
    }

    async fn scan(self, scan: Option<Scan>) -> Result<()> {
        let Some(scan) = scan else { return Ok(()) };
        let entry = scan.start.entry;
        if !scan.pages.is_empty() {
            self.store_trail(scan.pages.clone()).await?;
        }
        let records = match scan.held_revision(&scan.next) {
            0 => self.source.records(scan.next, 0).map_ok(rows).boxed(),
            _ => difference(self.source.clone(), scan),
        };
        // A slice would keep its whole response in memory.
        let key = |row: &Row| Bytes::copy_from_slice(&row.key);
        self.store(records, |first, last| Contents::Records {
            scan: entry,
            first: key(first),
            last: key(last),
        })
        .await?;
        let revision = self.source.revision().await?;
        self.report(Step::ScanEnded(Moment { time: self.clock.tick().next(), revision })).await
    }

    async fn store_trail(&self, pages: Range<u64>) -> Result<Option<Contents>> {
        let pages = self.source.copy_trail(pages).map_ok(|pages| {
            Vec::from_iter(pages.into_iter().map(|it| {
                let (mod_revision, value) = (it.number as i64, it.command);
                Row::new(KeyValue { mod_revision, value, ..Default::default() }, Time(it.last_ms))
            }))
        });
        let describe = |first: &Row, last: &Row| Contents::Trail {
            first: first.mod_revision as u64,
            last: last.mod_revision as u64,
            dated: first.dated,
        };
        self.store(pages.boxed(), describe).await
    }

    /// `describe` is given a pack's first and last row. Returns what it made of the last pack.
    async fn store(
        &self,
        rows: Batches,
        describe: impl Fn(&Row, &Row) -> Contents,
    ) -> Result<Option<Contents>> {
        let write = |mut rows: Vec<Row>| {
            let contents = describe(&rows[0], &rows[rows.len() - 1]);
            let Self { archive, erasures, generation, shard, .. } = self.clone();
            spawn(async move {
                let ids = rows.iter().map(|it| it.lease).filter(|&it| it != 0).collect();
                let home = &erasures.1[usize::from(records::leases::HOME.0)];
                let leases = home.leases_among(ids).await?;
                rows.iter_mut().for_each(|it| it.lease_ttl = *leases.get(&it.lease).unwrap_or(&0));
                Pack::write(archive, (generation, shard), contents, rows).await
            })
        };
        let mut packs = in_packs(rows).map_ok(write).try_buffered(PACKS_AT_ONCE);
        let mut last = None;
        while let Some(pack) = packs.try_next().await? {
            last = Some(pack.contents.clone());
            self.report(Step::Stored(pack)).await?;
        }
        Ok(last)
    }

    async fn report(&self, step: Step) -> Result<()> {
        Ok(self.steps.send((self.shard, step)).await?)
    }
}

fn rows(records: Vec<KeyValue>) -> Vec<Row> {
    records.into_iter().map(Row::record).collect()
}

/// Every key in order, but only the values that the generation lacks.
fn difference(source: Source, scan: Scan) -> Batches {
    Box::pin(async_stream::try_stream! {
        let mut listing = source.keys(scan.next.clone(), 0);
        while let Some(keys) = listing.try_next().await? {
            let revision = scan.held_revision(&keys[keys.len() - 1].key);
            let (held, lacking): (Vec<_>, Vec<_>) =
                keys.into_iter().partition(|it| it.mod_revision <= revision);
            let mut held = held.into_iter().map(Row::without_value).peekable();
            let mut pages = source.newer_than(revision).fetch(stream::iter([Ok(lacking)]).boxed(), 0);
            while let Some(mut page) = pages.try_next().await?.map(rows) {
                let last = page[page.len() - 1].key.clone();
                page.extend(std::iter::from_fn(|| held.next_if(|it| it.key <= last)));
                page.sort_by(|a, b| a.key.cmp(&b.key));
                yield page;
            }
            yield held.collect();
        }
    })
}

/// Regroups rows into packs, none of them empty. A pack ends only between two revisions.
fn in_packs(mut batches: Batches) -> Batches {
    Box::pin(async_stream::try_stream! {
        let (mut pack, mut bytes, mut due) = (Vec::<Row>::new(), 0, Instant::now());
        loop {
            let batch = match pack.is_empty() {
                true => Ok(batches.try_next().await),
                false => timeout_at(due, batches.try_next()).await,
            };
            let Some(batch) = batch.unwrap_or(Ok(Some(Vec::new())))? else { break };
            for row in batch {
                if bytes >= PACK_BYTES && pack[pack.len() - 1].mod_revision != row.mod_revision {
                    yield std::mem::take(&mut pack);
                }
                if pack.is_empty() {
                    (bytes, due) = (0, Instant::now() + PACK_TIME);
                }
                bytes += row.bytes();
                pack.push(row);
            }
            if !pack.is_empty() && due <= Instant::now() {
                bytes = 0;
                yield std::mem::take(&mut pack);
            }
        }
        if !pack.is_empty() {
            yield pack;
        }
    })
}
