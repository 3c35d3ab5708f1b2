//! The [`DiskMonitor`] times the work that waits for this keeper's disk.

use std::time::Duration;

use paxos::Slot;
use store::Progress;

use super::gauges::{Backlog, Rate, Smoothed};
use super::limits::Limits;
use crate::job::Lane;
use crate::log::Log;

/// A disk that still writes this fast is overloaded, not impaired. Its backlog may be long, and a
/// standby's short, only because the leader also reads for cleaning.
const BUSY_BYTES_PER_SECOND: u64 = 32 << 20;

#[derive(Default)]
pub(super) struct DiskMonitor {
    /// The jobs that are out. Oldest first.
    running: Vec<Running>,
    /// For common work and for any work: a long job that has just ended, and until when it counts.
    /// The age of running jobs alone would start from zero with each.
    ended: [(Duration, Duration); 2],
    /// The longest common job of late, and until when the others are told of it.
    worst: (Duration, Duration),
    /// How far the log is synced, and since when.
    synced: (Slot, Duration),
    unsynced: Backlog,
    written: Rate,
    common_delay: Smoothed,
    any_delay: Smoothed,
    longest_wait: Duration,
}

struct Running {
    lane: Lane,
    begun_at: Duration,
    /// With the steps that it had taken when it last moved.
    progress: Option<(Progress, u64)>,
    moved_at: Duration,
}

impl Running {
    fn still_for(&mut self, now: Duration) -> Duration {
        if let Some((progress, steps)) = &mut self.progress
            && *steps < progress.steps()
        {
            (*steps, self.moved_at) = (progress.steps(), now);
        }
        now - self.moved_at
    }
}

impl DiskMonitor {
    pub fn begin(&mut self, lane: Lane, progress: Option<Progress>, now: Duration) {
        let progress = progress.map(|progress| (progress.clone(), progress.steps()));
        self.running.push(Running { lane, begun_at: now, progress, moved_at: now });
    }

    pub fn end(
        &mut self,
        lane: Lane,
        begun_at: Duration,
        progress: Option<&Progress>,
        limits: &Limits,
        now: Duration,
    ) {
        // Jobs that began together are alike, unless they report progress.
        let is_it = |job: &Running| {
            (job.lane, job.begun_at) == (lane, begun_at)
                && job.progress.as_ref().map(|it| &it.0) == progress
        };
        if let Some(at) = self.running.iter().position(is_it) {
            self.running.remove(at);
        }
        let (took, (longest, until)) =
            (now - begun_at, &mut self.ended[usize::from(!is_common(lane))]);
        // One that was a little quicker than the last must still count once that one has expired.
        let counts_until = now + took.min(limits.tolerable_disk);
        if took >= *longest || counts_until >= *until {
            (*longest, *until) = (took, counts_until);
        }
        if is_common(lane) && (took >= self.worst.0 || now >= self.worst.1) {
            self.worst = (took, now + (took * 4).min(limits.probation));
        }
    }

    pub fn sample(&mut self, log: &Log, jammed_for: Duration, limits: &Limits, now: Duration) {
        let others = self.running.iter_mut().filter(|job| job.lane != Lane::Flusher);
        let still_for = others.map(|job| job.still_for(now)).max().unwrap_or_default();
        let age = |counts: fn(Lane) -> bool| {
            let oldest = self.running.iter().find(|job| counts(job.lane));
            oldest.map_or(Duration::ZERO, |job| now - job.begun_at)
        };
        let [common, other] = self.ended.map(|(took, until)| took * u32::from(now < until));
        let unsynced_for = self.unsynced.age(log.synced(), log.end(), now);
        let common = common.max(age(is_common)).max(unsynced_for).max(jammed_for);
        if self.synced.0 != log.synced() {
            self.synced = (log.synced(), now);
        }
        // The flusher may take a long backlog in one job, and is not hung while it gets on with it.
        let flushing = age(|lane| lane == Lane::Flusher).min(now - self.synced.1);
        self.longest_wait = still_for.max(flushing).max(jammed_for);
        self.common_delay.add(common);
        self.any_delay.add(common.max(other).max(self.longest_wait));

        let appended = log.committed_bytes() + (log.tail_bytes() - log.backlog_bytes()) as u64;
        let written = appended.saturating_sub(log.reader().usage().unwritten_bytes);
        self.written.add(written, limits.lasting, now);
    }

    /// The delay of the work that leaders and standbys do alike, so that two keepers can compare it.
    pub fn common_delay(&self) -> Duration {
        self.common_delay.0
    }

    /// The same, as told to the others. A slow disk is no better for having nothing to do just now.
    pub fn reputation(&self, now: Duration) -> Duration {
        self.common_delay().max(self.worst.0 * u32::from(now < self.worst.1))
    }

    pub fn has_job_from_before(&self, time: Duration) -> bool {
        self.running.iter().any(|job| job.lane == Lane::Any && job.begun_at < time)
    }

    /// How long some job has gone without progress.
    pub fn longest_wait(&self) -> Duration {
        self.longest_wait
    }

    pub fn is_slow(&self, limits: &Limits) -> bool {
        self.any_delay.0 > limits.slow_disk
    }

    pub fn is_hung(&self, limits: &Limits) -> bool {
        self.longest_wait > limits.hung
    }

    /// Whether it is slow, and a disk with `other_delay` does the same work far better. A leader
    /// also reads, so near saturation it waits several times as long as a standby with an equal disk.
    pub fn is_much_worse_than(&self, other_delay: Duration, limits: &Limits) -> bool {
        self.is_slow(limits)
            && other_delay < limits.tolerable_disk
            && self.common_delay() > other_delay * 8 + limits.tick
            && self.written.bytes_per_second(0) < BUSY_BYTES_PER_SECOND
    }
}

fn is_common(lane: Lane) -> bool {
    !matches!(lane, Lane::Executor | Lane::Any)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_job_that_gets_on_has_not_hung() {
        let (mut disk, ms) = (DiskMonitor::default(), Duration::from_millis);
        let progress = Progress::in_steps_of(1);
        disk.begin(Lane::Executor, Some(progress.clone()), ms(0));
        assert_eq!(disk.running[0].still_for(ms(1000)), ms(1000));
        store::Meter::new(1, Some(progress)).charge(store::KEY_WORK).unwrap();
        assert_eq!(disk.running[0].still_for(ms(1100)), ms(0));
        assert_eq!(disk.running[0].still_for(ms(3000)), ms(1900));
    }

    #[test]
    fn a_slow_sync_counts_although_the_one_before_was_slower() {
        let (mut disk, ms) = (DiskMonitor::default(), Duration::from_millis);
        let limits = Limits::of(ms(700), ms(50));
        disk.end(Lane::Flusher, ms(0), None, &limits, ms(320));
        disk.end(Lane::Flusher, ms(320), None, &limits, ms(620));
        assert_eq!(disk.ended[0], (ms(300), ms(920)));
    }
}
