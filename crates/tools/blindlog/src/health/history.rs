//! How far back each shard's history reaches: a keeper finds that out, and `status` says it.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use bytesize::ByteSize;
use keeper_server::Host;
use records::History;
use serde_json::json;

use crate::health::backups::BackupReport;
use crate::health::forecast::Forecast;

const INTERVAL: Duration = Duration::from_millis(500);
/// A forecast takes some 500 lookups, so it is renewed only in one of so many rounds.
const FORECAST_ROUNDS: u64 = 10;

/// Keeps the keeper's status up to date. It may read the disk, which a call for status must not.
pub async fn follow(host: Host, retentions: impl Fn() -> (records::Retention, trail::Retention)) {
    let mut forecasts = BTreeMap::new();
    for round in 0u64.. {
        for (shard, keeper) in host.shards() {
            let known = forecasts.remove(&shard).flatten().filter(|_| round % FORECAST_ROUNDS != 0);
            let (live_bytes, retentions) = (keeper.status().live_bytes, retentions());
            let store = keeper.look().await.filter(|it| it.has_all_rows());
            let reading = tokio::task::spawn_blocking(move || {
                let snapshot = store?.snapshot();
                let history = History::of(&snapshot).ok()?;
                let forecast =
                    known.or_else(|| Forecast::of(&snapshot, &history, live_bytes, retentions));
                let mut history = json!(history);
                history["forecast"] = json!(forecast);
                history["backup"] = json!(BackupReport::of(&snapshot));
                Some((history, forecast))
            });
            let (history, forecast) = reading.await.ok().flatten().unzip();
            forecasts.insert(shard, forecast.flatten());
            host.note_history(shard, json!(history));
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
