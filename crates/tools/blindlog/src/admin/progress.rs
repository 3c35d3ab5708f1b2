//! Waits for work that the shards' leaders do by themselves, and says how far they have come.
//!
//! That may take hours, so it holds no lock, and other commands can run meanwhile.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;
use config::Cluster;

use crate::health::census::Census;
use crate::health::survey::Survey;
use crate::output::say;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const FIRST_REPORT: Duration = Duration::from_secs(1);
const REPORT_INTERVAL: Duration = Duration::from_secs(5);

/// `unfinished` is shown each shard and its leader's status, and says what is still to be done
/// there. Returns those statuses, by shard, once nothing is.
pub async fn await_leaders(
    config: &Path,
    unfinished: impl Fn(&Survey, &keeper::Status) -> Result<Option<String>>,
) -> Result<Vec<keeper::Status>> {
    let mut report_at = Instant::now() + FIRST_REPORT;
    loop {
        let file = Cluster::load(config)?;
        let census = Census::of_keepers(&file).await;
        census.check_own_certificate()?;
        let committed = census.last_committed().await.filter(|it| it.version >= file.version);
        let census = census.against(committed.as_ref().unwrap_or(&file));
        let (mut leaders, mut lines) = (Vec::new(), Vec::new());
        for shard in file.shards() {
            let survey = Survey::of(&census, shard);
            let left = match survey.serving_leader() {
                Some((_, leader)) => {
                    leaders.push(leader.clone());
                    unfinished(&survey, leader)?
                }
                None => Some("waiting for a leader; `blindlog status` says why".to_owned()),
            };
            lines.extend(left.map(|it| format!("  shard {}: {it}", shard.id)));
        }
        if lines.is_empty() {
            return Ok(leaders);
        }
        if Instant::now() >= report_at {
            say(lines.join("\n"));
            report_at = Instant::now() + REPORT_INTERVAL;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
