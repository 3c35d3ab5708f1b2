//! Decides when the new cluster opens. A write that the source takes after that is not copied.

use std::collections::BTreeMap;
use std::io::stdin;
use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::task::{JoinHandle, spawn_blocking};
use transfer::Source;

use crate::output::say;

/// The source must have had no write for so long.
pub const QUIET: Duration = Duration::from_secs(3);

pub const WRITTEN_MEANWHILE: &str =
    "The source was written to meanwhile, so the new cluster stays closed.";

/// Of each of the source's shards.
pub type Revisions = BTreeMap<u64, i64>;

pub struct SwitchOver {
    is_allowed: bool,
    /// Whether to go on following if no answer can come.
    follows: bool,
    /// A source that is still at these has been stopped, as the operator has said.
    stopped_at: Option<Revisions>,
    /// Reads stdin until `yes` or its end. It outlives an attempt that is given up.
    answer: Option<JoinHandle<bool>>,
}

impl SwitchOver {
    pub fn new(is_allowed: bool, follows: bool) -> Self {
        Self { is_allowed, follows, stopped_at: None, answer: None }
    }

    /// Whether it is sure to ask the operator, given where the source stands `now`.
    pub fn will_ask(&self, now: &Revisions) -> bool {
        !self.is_allowed && self.stopped_at.as_ref() != Some(now)
    }

    /// Returns the revisions at which the source stands still.
    pub async fn until_due(&mut self, source: &Source) -> Result<Revisions> {
        loop {
            let before = match self.stopped_at.take() {
                Some(revisions) => revisions,
                None => {
                    self.ask().await?;
                    source.shard_revisions().await?
                }
            };
            tokio::time::sleep(QUIET).await;
            if source.shard_revisions().await? == before {
                self.stopped_at = Some(before.clone());
                return Ok(before);
            }
            say("The source is being written to, so the new cluster stays closed.");
        }
    }

    async fn ask(&mut self) -> Result<()> {
        if self.is_allowed {
            return Ok(());
        }
        say(
            "Ready to switch over. Stop every client that writes to the source. Then type yes here, \
             or run this command again with --yes.",
        );
        let is_yes = |line: String| ["yes", "y"].contains(&line.trim().to_lowercase().as_str());
        let read = move || stdin().lines().map_while(Result::ok).any(is_yes);
        let has_agreed = self.answer.get_or_insert_with(|| spawn_blocking(read)).await?;
        self.answer = None;
        if !has_agreed {
            ensure!(
                self.follows,
                "the copy is complete, but nobody said that the source has been stopped, so the new \
                 cluster stays closed. Run this again with --yes once it has, or with --follow until then"
            );
            std::future::pending::<()>().await;
        }
        Ok(())
    }
}
