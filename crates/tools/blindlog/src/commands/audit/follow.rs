//! `blindlog audit --follow` prints each page of the trail once it is stored.
//!
//! A shard's log numbers its pages, so a number means the same at every keeper and under every leader.
//! The [`Cursor`] moves past a page only after its lines have been written. A crash can therefore
//! repeat lines, and cannot skip any.

use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use backup::Time;
use config::Cluster;
use futures_util::stream::{self, StreamExt};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use trail::{Found, Page, Purpose, Query};
use transfer::{Source, may_recover};

use super::lines::Lines;
use crate::process::signals::stop_request;

const POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Serialize, Deserialize)]
struct Cursor {
    cluster: String,
    shards: Vec<Position>,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Position {
    next_page: u64,
    /// The digest of the page before it, if that is known. It tells this trail from a restored one.
    link: Option<String>,
}

pub async fn follow(cluster: Cluster, query: &Query, file: Option<&Path>) -> Result<()> {
    let mut stop = std::pin::pin!(stop_request()?);
    let mut cursor = Cursor::load(&cluster, file)?;
    // A file that cannot be written is refused before anything is printed.
    cursor.save(file)?;
    let feeds = cursor.shards.iter().cloned().enumerate().map(|(shard, position)| {
        let feed = Feed { cluster: cluster.clone(), shard, query, source: None, position };
        let steps = stream::unfold(feed, |mut feed| async move {
            let step = feed.next().await.map(|pages| (feed.shard, feed.position.clone(), pages));
            Some((step, feed))
        });
        steps.boxed_local()
    });
    let (mut feeds, mut lines) = (stream::select_all(feeds), Lines::new());
    loop {
        let (shard, position, pages) = tokio::select! {
            () = &mut stop => return Ok(()),
            Some(step) = feeds.next() => step?,
        };
        lines.add(&pages)?;
        lines.sync().context("cannot print the trail")?;
        cursor.shards[shard] = position;
        cursor.save(file)?;
    }
}

/// One shard's pages. A shard that is stuck holds up no other.
struct Feed<'a> {
    cluster: Cluster,
    shard: usize,
    query: &'a Query,
    /// `None` until the trail has been checked against the position.
    source: Option<Source>,
    position: Position,
}

impl Feed<'_> {
    /// Returns once the position has moved. It waits out an outage of any length.
    async fn next(&mut self) -> Result<Vec<Page>> {
        let mut has_connected = self.source.is_some();
        loop {
            match self.poll(&mut has_connected).await {
                Ok(Some(pages)) => return Ok(pages),
                Ok(None) => {}
                Err(error) if has_connected && may_recover(&error) => {
                    eprintln!("Still waiting for shard {}: {error:#}.", self.shard);
                    // The folder may have been given new keepers or certificates meanwhile.
                    self.cluster = super::with_latest_keepers(self.cluster.path()).await?;
                }
                Err(error) => return Err(error),
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn poll(&mut self, has_connected: &mut bool) -> Result<Option<Vec<Page>>> {
        let source = match self.source.take() {
            Some(source) => source,
            None => self.connect().await?,
        };
        *has_connected = true;
        // Copying is recorded once for each connection, so this does not follow its own calls.
        let copy = Query { purpose: Purpose::Copy, ..self.query.clone() };
        let from = self.position.next_page;
        let found = source.search_pages(&copy, from..u64::MAX).await?;
        self.check(from <= found.kept.end)?;
        self.source = Some(source);
        if found.resume_at() == from {
            return Ok(None);
        }
        let mut pages = Vec::from_iter(found.copies.iter().filter_map(|it| it.sift(self.query)));
        pages.extend(self.mark_of_gap(&found));
        let link = found.link.map(hex::encode);
        self.position = Position { next_page: found.resume_at(), link };
        Ok(Some(pages))
    }

    async fn connect(&self) -> Result<Source> {
        let shard = self.cluster.shards().get(self.shard).context("the shards have changed")?;
        let source = Source::of_shard(&self.cluster, shard)?;
        let Position { next_page, link } = &self.position;
        let last = next_page.saturating_sub(1)..*next_page;
        let found = source.search_pages(&Query::to(Purpose::Copy), last).await?;
        let links = found.link.map(hex::encode).zip(link.clone());
        self.check(links.is_none_or(|(theirs, ours)| theirs == ours))?;
        Ok(source)
    }

    fn check(&self, is_same_trail: bool) -> Result<()> {
        ensure!(
            is_same_trail,
            "the trail of shard {} is not the one that was followed. If the cluster was restored or \
             recovered, start again with a new cursor, and --since to skip what you have",
            self.shard
        );
        Ok(())
    }

    /// A line that tells the reader of calls which it will never get.
    fn mark_of_gap(&self, found: &Found) -> Option<Page> {
        let (shard, from) = (self.shard, self.position.next_page);
        if let Some(flaw) = super::flaw(shard, found) {
            eprintln!("{flaw}");
            return Some(Page::of_gap(Time::now().0));
        }
        let is_missed = from < found.kept.start && self.query.since_ms < found.oldest_ms;
        is_missed.then(|| {
            eprintln!(
                "Shard {shard} no longer keeps its trail from before {}.",
                Time(found.oldest_ms)
            );
            Page::of_gap(found.oldest_ms)
        })
    }
}

impl Cursor {
    fn load(cluster: &Cluster, file: Option<&Path>) -> Result<Self> {
        let shards = vec![Position::default(); cluster.shards().len()];
        let fresh = Self { cluster: cluster.id.to_string(), shards };
        let Some(file) = file else { return Ok(fresh) };
        let text = folders::if_present(fs::read(file));
        let text = text.with_context(|| format!("cannot read {}", file.display()))?;
        let Some(text) = text.filter(|it| !it.is_empty()) else { return Ok(fresh) };
        let saved: Self = serde_json::from_slice(&text)
            .with_context(|| format!("{} is not a cursor, and is left as it is", file.display()))?;
        ensure!(
            saved.cluster == fresh.cluster && saved.shards.len() == fresh.shards.len(),
            "{} is the cursor of another cluster, {}",
            file.display(),
            saved.cluster
        );
        Ok(saved)
    }

    fn save(&self, file: Option<&Path>) -> Result<()> {
        let Some(file) = file else { return Ok(()) };
        let text = serde_json::to_string(self)? + "\n";
        net::pki::write_whole(file, &text, 0o600).context("cannot save the cursor")
    }
}
