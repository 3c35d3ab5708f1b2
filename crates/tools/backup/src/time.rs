//! A [`Time`] on the wall clock, as backups store it and operators type it.

use std::ops::{Add, Sub};
use std::time::{Duration, UNIX_EPOCH};

use chrono::{DateTime, SecondsFormat};
use serde::{Deserialize, Serialize};

/// In milliseconds since 1970.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Time(pub u64);

impl Time {
    pub fn now() -> Self {
        Self::default() + UNIX_EPOCH.elapsed().unwrap_or_default()
    }

    /// Zero if it is still to come.
    pub fn elapsed(self) -> Duration {
        Self::now().since(self)
    }

    /// Zero unless `earlier` is so.
    pub(crate) fn since(self, earlier: Self) -> Duration {
        Duration::from_millis(self.0.saturating_sub(earlier.0))
    }

    pub(crate) fn past_whole_second(self) -> Duration {
        Duration::from_millis(self.0 % 1000)
    }

    pub(crate) fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

fn milliseconds(span: Duration) -> u64 {
    span.as_millis().try_into().unwrap_or(u64::MAX)
}

impl Add<Duration> for Time {
    type Output = Self;

    fn add(self, span: Duration) -> Self {
        Self(self.0.saturating_add(milliseconds(span)))
    }
}

impl Sub<Duration> for Time {
    type Output = Self;

    fn sub(self, span: Duration) -> Self {
        Self(self.0.saturating_sub(milliseconds(span)))
    }
}

impl std::str::FromStr for Time {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let time = DateTime::parse_from_rfc3339(text.trim()).ok();
        time.and_then(|it| it.timestamp_millis().try_into().ok()).map(Self).ok_or(
            "give a date, a time with seconds, and a zone, such as 2027-01-08T14:30:00Z or \
             2027-01-08T09:30:00-05:00",
        )
    }
}

impl std::fmt::Display for Time {
    fn fmt(&self, to: &mut std::fmt::Formatter) -> std::fmt::Result {
        let time = DateTime::from_timestamp_millis(self.0 as i64).unwrap_or_default();
        to.write_str(&time.to_rfc3339_opts(SecondsFormat::Millis, true))
    }
}
