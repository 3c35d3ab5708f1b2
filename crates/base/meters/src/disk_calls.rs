//! The calls to the disk that are under way. One that never returns is in no histogram.

use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

use prometheus::{Histogram, HistogramTimer, exponential_buckets, register_histogram};

/// When a thread's present call began.
type Began = Mutex<Option<Instant>>;

const UNPOISONED: &str = "nothing panics with it";

static THREADS: Mutex<Vec<Weak<Began>>> = Mutex::new(Vec::new());

thread_local! {
    static OWN: Arc<Began> = {
        let (own, mut all) = (Arc::default(), THREADS.lock().expect(UNPOISONED));
        all.retain(|it| it.strong_count() > 0);
        all.push(Arc::downgrade(&own));
        own
    };
}

/// How long one kind of call takes.
pub struct DiskSeconds(Histogram);

/// Until it is dropped, on the same thread, it counts for [`longest_disk_call`].
pub struct DiskCall {
    _timer: HistogramTimer,
}

impl DiskSeconds {
    pub(crate) fn register(name: &str, help: &str) -> Self {
        let bounds = exponential_buckets(0.000_125, 2.0, 16).expect("they rise");
        Self(register_histogram!(name, help, bounds).expect(crate::UNIQUE))
    }

    pub fn start_timer(&self) -> DiskCall {
        note(Some(Instant::now()));
        DiskCall { _timer: self.0.start_timer() }
    }
}

impl Drop for DiskCall {
    fn drop(&mut self) {
        note(None);
    }
}

fn note(began: Option<Instant>) {
    OWN.with(|own| *own.lock().expect(UNPOISONED) = began);
}

/// Of those that have not returned.
pub fn longest_disk_call() -> Duration {
    let all = THREADS.lock().expect(UNPOISONED);
    let starts = all.iter().filter_map(|it| *it.upgrade()?.lock().expect(UNPOISONED));
    starts.min().map_or(Duration::ZERO, |began| began.elapsed())
}
