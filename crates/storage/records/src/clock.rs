//! The [`Clock`] that history is dated and aged by: the leader's, less the times that it was set.
//!
//! A clock that is set forward would age history early, and erasing cannot be undone. One that is
//! set back would leave versions dated in the future, and the sweep stops at the first that is not
//! due. So a row keeps a recent reading of the leader's clock, and each later one is judged by it.
//!
//! A fall is never time. A leap is an outage, or a clock that is set, or the lead passing to a
//! keeper whose clock differs, and only the first may count. The monotonic clock tells them apart,
//! unless the leader has just started or was cut off. Then a leap counts, except for the part that
//! may undo an earlier fall.
//!
//! A leap that no keeper has seen pass counts for dates, and ages no history: after a start of all
//! keepers, only the uptime of the machine that took the reading tells an outage from clocks that
//! are ahead.

use std::ops::Range;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};
use store::{Error, Row, Transaction, Uptime, View};

use crate::rows::{CLOCK, Counters, Stamp, Version, encode, inconsistent};

/// A reading is saved this many times in one age.
const STEPS_PER_AGE: u64 = 64;

/// A clock that moves by more steps than this at once has leapt or fallen. The same number for both,
/// so that leaders who take turns cannot have their falls undone and their leaps counted.
const STEPS_AT_ONCE_MAX: u64 = 2;

/// A leap that makes up for more than this part of a fall may be the clock being put right.
const FALL_DIVISOR: u64 = 16;

/// By this much a leap may exceed what the uptime shows of the same outage.
const ROUNDING_SECONDS: u64 = 2;

/// Further gaps are added to the newest, so the history from between them stays longer.
const GAPS_MAX: usize = 64;

/// Its row exists only while the sweep has versions to pass. All fields are in seconds.
#[derive(Default, Serialize, Deserialize)]
pub struct Clock {
    /// What the leader's clock last read.
    reading: u64,
    /// Added to a reading to give a date.
    offset: i64,
    /// How far the leader's clock has fallen, less what it may have made up for.
    fall: u64,
    /// How soon the next reading is due, by the `history_age` of the leader that took this one.
    step: u64,
    /// The dates that no keeper has seen pass, ascending. This field and the next follow the others
    /// in the row, where release 0.2.0 ignores them, and drops them with its next reading.
    #[serde(skip)]
    gaps: Vec<Range<u64>>,
    /// When the reading was taken.
    #[serde(skip)]
    taken_at: Option<Uptime>,
}

impl Clock {
    /// The date for a version that is written now.
    pub fn date_for_writing(tx: &mut Transaction, age: Duration) -> Result<u64, Error> {
        let now = seconds(tx.now());
        let Some(mut clock) = Self::load(tx)? else {
            Self { reading: now, step: step(age), ..Self::default() }.save(tx);
            return Ok(now);
        };
        clock.advance(tx, age)
    }

    /// The present date, less the gaps within the last `age`. Must be called for every batch, so that
    /// the saved reading stays recent.
    pub fn tick(tx: &mut Transaction, age: Duration) -> Result<u64, Error> {
        let (counters, now) = (Counters::load(tx)?, seconds(tx.now()));
        match Self::load(tx)? {
            Some(mut clock) if newest_stamp(&counters) >= counters.swept => {
                let date = clock.advance(tx, age)?;
                Ok(clock.less_gaps(date, age))
            }
            Some(_) => {
                tx.delete(CLOCK);
                Ok(now)
            }
            None => Ok(now),
        }
    }

    /// What the leader's clock would have read at `date`, had it always been set as it is now.
    pub fn reading_at(view: &impl View, date: u64) -> Result<u64, Error> {
        Ok(Self::readings(view)?(date))
    }

    /// [`Self::reading_at`], for many dates.
    pub fn readings(view: &impl View) -> Result<impl Fn(u64) -> u64, Error> {
        let offset = Self::decode(view.get(CLOCK)?)?.map_or(0, |clock| clock.offset);
        Ok(move |date: u64| date.saturating_add_signed(-offset))
    }

    fn less_gaps(&self, date: u64, age: Duration) -> u64 {
        self.gaps.iter().rev().fold(date, |date, gap| {
            let is_within_age = date.saturating_sub(gap.end) <= age.as_secs();
            if is_within_age { date.saturating_sub(gap.end - gap.start) } else { date }
        })
    }

    /// The least time since the newest version, by the uptime. Leaders whose clocks are a little
    /// behind go on writing for some steps without a new reading.
    fn passed_at_least(&self, tx: &Transaction) -> u64 {
        let passed = self.taken_at.and_then(|then| tx.uptime()?.since(then)).unwrap_or_default();
        (passed.as_secs() + ROUNDING_SECONDS).saturating_sub(self.at_once_max() + self.step)
    }

    /// Takes note that the date has gone on over `dates` at once, of which so much was `seen`.
    fn note_leap(&mut self, dates: Range<u64>, seen: u64, age: Duration) {
        let mut gap = dates.start.saturating_add(seen)..dates.end;
        if gap.end.saturating_sub(gap.start) > self.at_once_max() + self.step {
            let is_full = self.gaps.len() >= GAPS_MAX;
            gap.start -= self.gaps.pop_if(|_| is_full).map_or(0, |it| it.end - it.start);
            self.gaps.push(gap);
        }
        let expiry = self.less_gaps(dates.end, age).saturating_sub(age.as_secs());
        self.gaps.retain(|gap| gap.end >= expiry);
    }

    fn advance(&mut self, tx: &mut Transaction, age: Duration) -> Result<u64, Error> {
        let now = seconds(tx.now());
        let is_due = now >= self.reading + self.step.min(step(age));
        if is_due || self.reading > now + self.at_once_max() {
            // The newest version's date may be a later reading than the row's.
            if let Some(newest) = Version::load(tx, newest_stamp(&Counters::load(tx)?))? {
                let reading = newest.written_at_seconds.saturating_add_signed(-self.offset);
                self.reading = self.reading.max(reading);
            }
            let last_date = self.reading.saturating_add_signed(self.offset);
            let seen = match tx.since_last_run() {
                // The last run was less than a step after the reading.
                Some(since) => since.as_secs().saturating_add(self.step),
                None => self.passed_at_least(tx),
            };
            self.take_reading(now, tx.since_last_run(), seen);
            self.note_leap(last_date..now.saturating_add_signed(self.offset), seen, age);
            self.step = step(age);
            self.save(tx);
        }
        Ok(now.saturating_add_signed(self.offset))
    }

    fn take_reading(&mut self, now: u64, since_last_run: Option<Duration>, seen: u64) {
        if self.reading > now + self.at_once_max() {
            let fall = self.reading - now;
            self.fall += fall;
            self.offset += fall as i64;
        } else {
            let leap = now.saturating_sub(self.reading);
            let set_by = match since_last_run.map(|since| since.as_secs()) {
                _ if leap <= self.at_once_max() => 0,
                // The last run was less than a step after the reading. A second is for rounding.
                Some(since) if since.abs_diff(leap) <= self.step + 1 => 0,
                Some(since) if since < leap / 2 => leap - since,
                _ if leap <= self.fall / FALL_DIVISOR => 0,
                None => leap.saturating_sub(seen).min(self.fall),
                _ => leap.min(self.fall),
            };
            self.fall = self.fall.saturating_sub(set_by);
            self.offset -= set_by as i64;
        }
        self.reading = now;
    }

    fn at_once_max(&self) -> u64 {
        STEPS_AT_ONCE_MAX * self.step
    }

    fn load(tx: &Transaction) -> Result<Option<Self>, Error> {
        Self::decode(tx.get_uncharged(CLOCK)?)
    }

    fn decode(row: Option<Row>) -> Result<Option<Self>, Error> {
        let decode = |head: &[u8]| match postcard::take_from_bytes(head)? {
            (clock, []) => Ok(clock),
            (clock, rest) => {
                postcard::from_bytes(rest).map(|(gaps, taken_at)| Self { gaps, taken_at, ..clock })
            }
        };
        row.map(|row| decode(row.head()).map_err(|_| inconsistent())).transpose()
    }

    fn save(&self, tx: &mut Transaction) {
        let head = match tx.uptime() {
            None if self.gaps.is_empty() => encode(self),
            taken_at => encode(&(self, &self.gaps, taken_at)),
        };
        tx.put(CLOCK, &head, Default::default());
    }
}

fn newest_stamp(counters: &Counters) -> Stamp {
    Stamp { revision: counters.revision, change: 0 }
}

fn step(age: Duration) -> u64 {
    (age.as_secs() / STEPS_PER_AGE).max(1)
}

fn seconds(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs()
}
