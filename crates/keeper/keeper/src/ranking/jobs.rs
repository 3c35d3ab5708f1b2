//! [`Jobs`] notices work that has stalled. A sync does not show that reads hang.

use std::time::Duration;

use paxos::Slot;
use store::{BucketWaits, Progress};

use crate::job::{Done, Job, Lane};

#[derive(Default)]
pub(crate) struct Jobs {
    running: Vec<Running>,
}

struct Running {
    lane: Lane,
    begun_at: Duration,
    progress: Option<Progress>,
    waits: Option<BucketWaits>,
    /// How far it had come when it last moved.
    steps: Option<u64>,
    moved_at: Duration,
}

impl Jobs {
    pub fn begin(&mut self, job: &mut Job, now: Duration) {
        job.begun_at = now;
        let (lane, progress, waits) = (job.lane, job.progress.clone(), job.waits.clone());
        self.running.push(Running {
            lane,
            begun_at: now,
            progress,
            waits,
            steps: None,
            moved_at: now,
        });
    }

    pub fn end(&mut self, done: &Done) {
        // Jobs that began together are alike, unless they report progress.
        let is_it = |it: &Running| {
            (it.lane, it.begun_at, &it.progress) == (done.lane, done.begun_at, &done.progress)
                && it.waits == done.waits
        };
        if let Some(at) = self.running.iter().position(is_it) {
            self.running.remove(at);
        }
    }

    /// How long some job has gone without progress. The flusher's is that of `synced`. A wait for
    /// a bucket ends by itself, and says nothing of the disk.
    pub fn stalled_for(&mut self, synced: Slot, now: Duration) -> Duration {
        let still_for = |job: &mut Running| {
            let reported = job.progress.as_ref().map_or(0, Progress::steps);
            let steps = if job.lane == Lane::Flusher { synced.0 } else { reported };
            let waited = job.waits.as_ref().map_or(Some(0), BucketWaits::ended);
            let steps = steps + waited.unwrap_or(0);
            if job.steps.replace(steps).is_some_and(|before| before != steps) || waited.is_none() {
                job.moved_at = now;
            }
            now - job.moved_at
        };
        self.running.iter_mut().map(still_for).max().unwrap_or_default()
    }

    pub fn has_pool_job_from_before(&self, time: Duration) -> bool {
        self.running.iter().any(|job| job.lane == Lane::Any && job.begun_at < time)
    }
}
