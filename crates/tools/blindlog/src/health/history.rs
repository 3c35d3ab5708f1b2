//! How far back each shard's history reaches: a keeper finds that out, and `status` says it.

use std::time::{Duration, SystemTime};

use bytesize::ByteSize;
use keeper_server::Host;
use records::History;
use serde_json::json;

use crate::health::backups::BackupReport;

const INTERVAL: Duration = Duration::from_millis(500);

/// Keeps the keeper's status up to date. It may read the disk, which a call for status must not.
pub async fn follow(host: Host) {
    loop {
        for (shard, keeper) in host.shards() {
            let store = keeper.look().await.filter(|it| it.has_all_rows());
            let reading = tokio::task::spawn_blocking(|| {
                let snapshot = store?.snapshot();
                let mut history = json!(History::of(&snapshot).ok()?);
                history["backup"] = json!(BackupReport::of(&snapshot));
                Some(history)
            });
            host.note_history(shard, json!(reading.await.ok().flatten()));
        }
        tokio::time::sleep(INTERVAL).await;
    }
}

/// In whole seconds.
pub fn reach(history: &History) -> Duration {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    Duration::from_secs(history.since.map_or(0, |since| now.saturating_sub(since)))
}

pub fn describe(history: &History) -> String {
    let (reach, bytes) = (humantime::format_duration(reach(history)), ByteSize(history.bytes));
    format!("{reach}, to revision {} ({bytes})", history.oldest_revision)
}
