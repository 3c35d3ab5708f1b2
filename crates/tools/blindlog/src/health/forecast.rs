//! A [`Forecast`] says how far back a shard's history and audit trail will reach, if calls keep coming
//! as they do.

use std::time::UNIX_EPOCH;

use bytesize::ByteSize;
use records::History;
use serde::{Deserialize, Serialize};
use store::Snapshot;

/// Stands for "never".
const CENTURY_SECONDS: u64 = 100 * 365 * DAY_SECONDS;
const DAY_SECONDS: u64 = 24 * 3600;
/// As in `docs/alerts.yml`.
const WARNING_SECONDS: u64 = 30 * DAY_SECONDS;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Forecast {
    pub history_lasts_seconds: u64,
    pub audit_lasts_seconds: u64,
    pub audit_age_seconds: u64,
    pub audit_room_bytes: u64,
    /// Until the trail must discard a call that is younger than `audit_age`.
    pub audit_discards_in_seconds: u64,
}

/// The history or the trail. Sizes are in bytes, and times in seconds.
#[derive(Clone, Copy)]
struct Budget {
    bytes: u64,
    room: u64,
    /// The age of its oldest part, and the most that is asked for.
    reach: u64,
    age: u64,
    bytes_per_second: f64,
}

impl Forecast {
    pub fn of(
        snapshot: &Snapshot,
        history: &History,
        live_bytes: u64,
        (for_history, for_trail): (records::Retention, trail::Retention),
    ) -> Option<Self> {
        let now = UNIX_EPOCH.elapsed().unwrap_or_default();
        let reach = |since: Option<u64>| since.map_or(0, |it| now.as_secs().saturating_sub(it));
        let past = Budget {
            bytes: history.bytes,
            room: for_history.room(live_bytes.saturating_sub(history.bytes)),
            reach: reach(history.since),
            age: for_history.age.as_secs(),
            bytes_per_second: history.bytes as f64 / reach(history.since).max(1) as f64,
        };
        let trail = Budget {
            bytes: history.audit_bytes,
            room: for_trail.room(live_bytes),
            reach: reach(history.audit_since),
            age: for_trail.age.as_secs(),
            bytes_per_second: trail::bytes_per_second(snapshot, now.as_millis() as u64).ok()?,
        };
        Some(Self {
            history_lasts_seconds: past.lasts(),
            audit_lasts_seconds: trail.lasts(),
            audit_age_seconds: trail.age,
            audit_room_bytes: trail.room,
            audit_discards_in_seconds: trail.discards_in(),
        })
    }

    /// Of several shards' forecasts, the worst of each part.
    pub fn worst(self, other: Self) -> Self {
        let key = |it: &Self| (it.audit_lasts_seconds, it.audit_discards_in_seconds);
        Self {
            history_lasts_seconds: self.history_lasts_seconds.min(other.history_lasts_seconds),
            audit_discards_in_seconds: (self.audit_discards_in_seconds)
                .min(other.audit_discards_in_seconds),
            ..std::cmp::min_by_key(self, other, key)
        }
    }

    pub fn describe(&self) -> String {
        let [history, trail, age] =
            [self.history_lasts_seconds, self.audit_lasts_seconds, self.audit_age_seconds]
                .map(span);
        let mut text =
            format!("At the present rate, history lasts {history} and the audit trail {trail}.");
        if self.audit_discards_in_seconds < WARNING_SECONDS {
            text += &format!(
                "\nIn {} the trail fills its {}, and discards calls that are younger than \
                 audit_age, {age}. Raise audit_bytes.",
                span(self.audit_discards_in_seconds),
                ByteSize(self.audit_room_bytes).display().si(),
            );
        }
        text
    }
}

impl Budget {
    fn lasts(self) -> u64 {
        self.time_to_fill(self.room).min(self.age)
    }

    /// It does not count on the room that ageing frees, so it errs on the early side.
    fn discards_in(self) -> u64 {
        let full_in = self.time_to_fill(self.room.saturating_sub(self.bytes));
        let is_early = self.lasts() < self.age || self.reach.saturating_add(full_in) < self.age;
        if is_early { full_in } else { CENTURY_SECONDS }
    }

    fn time_to_fill(self, bytes: u64) -> u64 {
        // Without calls this divides by zero, and `min` passes over the NaN.
        (bytes as f64 / self.bytes_per_second).min(CENTURY_SECONDS as f64) as u64
    }
}

fn span(seconds: u64) -> String {
    config::span(seconds as f64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_trail_is_at_risk_only_if_it_fills_before_its_oldest_call_may_go() {
        let outlook = |bytes, reach, bytes_per_second| {
            let budget = Budget { bytes, room: 1000, reach, age: 500, bytes_per_second };
            (budget.lasts(), budget.discards_in())
        };
        assert_eq!(outlook(100, 10, 10.0), (100, 90));
        assert_eq!(outlook(100, 100, 1.0), (500, CENTURY_SECONDS));
        // A burst has taken most of the room.
        assert_eq!(outlook(950, 100, 1.0), (500, 50));
        assert_eq!(outlook(1200, 100, 10.0), (100, 0));
        assert_eq!(outlook(1000, 100, 0.0), (500, CENTURY_SECONDS));
    }
}
