//! [`Jobs`] notices work that has stalled. A sync does not show that reads hang.

use std::time::Duration;

use paxos::Slot;
use store::Progress;

use crate::job::{Done, Job, Lane};

#[derive(Default)]
pub(crate) struct Jobs {
    running: Vec<Running>,
}

struct Running {
    lane: Lane,
    begun_at: Duration,
    progress: Option<Progress>,
    /// How far it had come when it last moved.
    steps: Option<u64>,
    moved_at: Duration,
}

impl Jobs {
    pub fn begin(&mut self, job: &mut Job, now: Duration) {
        job.begun_at = now;
        let (lane, progress) = (job.lane, job.progress.clone());
        self.running.push(Running { lane, begun_at: now, progress, steps: None, moved_at: now });
    }

    pub fn end(&mut self, done: &Done) {
        // Jobs that began together are alike, unless they report progress.
        let is_it = |it: &Running| {
            (it.lane, it.begun_at, &it.progress) == (done.lane, done.begun_at, &done.progress)
        };
        if let Some(at) = self.running.iter().position(is_it) {
            self.running.remove(at);
        }
    }

    /// How long some job has gone without progress. The flusher's is that of `synced`.
    pub fn stalled_for(&mut self, synced: Slot, now: Duration) -> Duration {
        let still_for = |job: &mut Running| {
            let reported = job.progress.as_ref().map_or(0, Progress::steps);
            let steps = if job.lane == Lane::Flusher { synced.0 } else { reported };
            if job.steps.replace(steps).is_some_and(|before| before != steps) {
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
