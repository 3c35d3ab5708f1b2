//! Says every few seconds how far a long step has come.

use std::time::{Duration, Instant};

use bytesize::ByteSize;
use transfer::{KeyValue, bytes_of};

use crate::output::say;

const REPORT_INTERVAL: Duration = Duration::from_secs(2);

pub struct Progress {
    done: &'static str,
    began: Instant,
    reported: Instant,
    rows: usize,
    bytes: usize,
}

impl Progress {
    /// `done` follows the number of rows, as in "records copied".
    pub fn new(done: &'static str) -> Self {
        Self { done, began: Instant::now(), reported: Instant::now(), rows: 0, bytes: 0 }
    }

    pub fn count(&mut self, rows: &[KeyValue]) {
        self.rows += rows.len();
        self.bytes += bytes_of(rows);
    }

    pub fn report_if_due(&mut self, remark: impl FnOnce() -> String) {
        if self.reported.elapsed() >= REPORT_INTERVAL {
            self.report(&remark());
        }
    }

    pub fn report(&mut self, remark: &str) {
        self.reported = Instant::now();
        let Self { done, rows, .. } = *self;
        let (size, rate) =
            (ByteSize(self.bytes as u64), rows as f64 / self.began.elapsed().as_secs_f64());
        say(format!("  {rows} {done}, {size}, {rate:.0} a second{remark}"));
    }
}
