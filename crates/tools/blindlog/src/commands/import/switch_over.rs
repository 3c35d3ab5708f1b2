//! Decides when the new cluster opens. A write that the source takes after that is not copied.

use std::collections::BTreeMap;
use std::io::{IsTerminal, stdin};
use std::time::Duration;

use anyhow::Result;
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
    /// A source that is still at these has been stopped: the operator has said so, or there is nobody to
    /// ask and it has not changed in the whole run.
    stopped_at: Option<Revisions>,
    /// Reads stdin until `yes` or its end. It outlives an attempt that is given up.
    answer: Option<JoinHandle<bool>>,
}

impl SwitchOver {
    pub fn new(is_allowed: bool, must_ask: bool, at_first: Revisions) -> Self {
        let stopped_at = Some(at_first).filter(|_| !must_ask && !stdin().is_terminal());
        Self { is_allowed, stopped_at, answer: None }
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
            std::future::pending::<()>().await;
        }
        Ok(())
    }
}
