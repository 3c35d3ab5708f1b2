//! How far the newest backup reaches, as it last told a shard.

use std::time::Duration;

use backup::Time;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct BackupReport {
    /// It has all that was acknowledged before this time, in milliseconds since 1970.
    pub through_ms: Time,
    pub stale: bool,
}

impl BackupReport {
    /// `None` until a backup has finished its first copy.
    pub fn of(view: &impl store::View) -> Option<Self> {
        let note = records::backup_note(view, None).ok().filter(|it| it.through_ms > 0)?;
        Some(Self { through_ms: Time(note.through_ms), stale: Time::now() > Time(note.stale_ms) })
    }

    pub fn describe(&self) -> String {
        let age =
            humantime::format_duration(Duration::from_secs(self.through_ms.elapsed().as_secs()));
        let reach = format!("reaches {}, {age} ago", self.through_ms);
        match self.stale {
            true => format!("The backup is stale: it {reach}. Check that `blindlog backup` runs."),
            false => format!("The backup {reach}."),
        }
    }
}
