//! The [`RefillWriter`] stores the values that others supply, on as many threads as their rate needs.
//! One writes about 1 GB/s. See `journal/a-quicker-rebuild.md`.

use std::time::Duration;

use dealing::Value;
use values::{Appender, Values};

use crate::Result;
use crate::reader::Shared;

const THREADS_MAX: usize = 4;

/// Each part but the first begins a file.
const PART_BYTES_MIN: usize = 12 << 20;

/// The maintainer's other work waits for a step, which takes about this long on a fast disk.
const STEP_TIME: Duration = Duration::from_millis(100);
const STEP_BYTES_MIN: usize = THREADS_MAX * PART_BYTES_MIN;
const STEP_BYTES_MAX: usize = 128 << 20;

pub(super) struct RefillWriter {
    /// Only the first stays open between steps.
    appenders: [Appender; THREADS_MAX],
    /// What it has lately written in [`STEP_TIME`].
    pub quick_bytes: usize,
}

impl RefillWriter {
    pub fn new(files: &Values) -> Self {
        Self { appenders: std::array::from_fn(|_| files.appender()), quick_bytes: 0 }
    }

    /// Takes the first of `values`, as many as make a step.
    pub fn take_step(&self, values: &mut Vec<Value>) -> Vec<Value> {
        values.drain(..count_within(values, self.quick_bytes.max(STEP_BYTES_MIN))).collect()
    }

    /// Durably appends the ascending `values`.
    pub fn write(&mut self, shared: &Shared, values: &[Value]) -> Result<()> {
        let (files, began) = (&shared.entries.values, shared.disk.now());
        let bytes: usize = values.iter().map(Value::weight).sum();
        let parts = split(values, bytes.div_ceil((bytes / PART_BYTES_MIN).clamp(1, THREADS_MAX)));
        let Some(last) = parts.len().checked_sub(1) else { return Ok(()) };
        let write = |(at, appender): (usize, &mut Appender)| -> Result<()> {
            files.write(parts[at].iter(), appender)?;
            if at < last { Ok(appender.close()?) } else { Ok(()) }
        };
        let mut jobs = self.appenders[..=last].iter_mut().enumerate();
        let own = jobs.next().expect("there is a part");
        std::thread::scope(|scope| {
            let helpers =
                Vec::from_iter(jobs.map(|job| resources::threads::try_spawn(scope, || write(job))));
            write(own)?;
            helpers.into_iter().try_for_each(|it| match it {
                Ok(helper) => helper.join().expect("a panic ends the process"),
                Err(write) => write(),
            })
        })?;
        // The next values go on in the last part's file.
        self.appenders.swap(0, last);
        if let Some((began, now)) = began.zip(shared.disk.now()).filter(|_| bytes >= PART_BYTES_MIN)
        {
            let quick_bytes = bytes as f64 * STEP_TIME.div_duration_f64(now - began);
            self.quick_bytes = (quick_bytes as usize).min(STEP_BYTES_MAX);
        }
        Ok(())
    }

    pub fn close(&mut self) -> Result<()> {
        Ok(self.appenders[0].close()?)
    }
}

/// How many of `values` it takes to reach `bytes`.
fn count_within(values: &[Value], bytes: usize) -> usize {
    let mut sum = 0;
    let reaches = |value: &Value| {
        sum += value.weight();
        sum >= bytes
    };
    values.iter().position(reaches).map_or(values.len(), |last| last + 1)
}

/// Between slots, into parts of which only the last has less than `part_bytes`.
fn split(mut values: &[Value], part_bytes: usize) -> Vec<&[Value]> {
    let mut parts = Vec::new();
    while !values.is_empty() {
        let slot = values[count_within(values, part_bytes) - 1].address.slot;
        parts.extend(values.split_off(..values.partition_point(|it| it.address.slot <= slot)));
    }
    parts
}
