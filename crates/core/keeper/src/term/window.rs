//! The [`Window`] bounds what the leader has under way. It is the one way in which anything slow
//! further on holds up writes.
//!
//! `window_bytes` and `window_slots` bound memory. On a slow link that much would take seconds to
//! commit, so peers would seem stalled and be sent it all again. So the window also follows the
//! rate of commits: it holds what commits in the quickest time seen and a set margin. A commit takes
//! as long as a quorum does, so the two slowest acceptors have no say. The excess waits, where it costs
//! nothing to refuse.
//!
//! A `window_bytes` above the default is taken as given, as a socket's buffer is once it has been set.

use std::collections::VecDeque;
use std::time::Duration;

use config::Tuning;
use paxos::Slot;

use crate::log::Log;
use crate::settings::Settings;
use crate::timed_window::{BYTES_MIN, TimedWindow};

/// One large write is slow on a long way and on a slow link alike, so it cannot tell the two apart.
/// This much of such writes may take longer than the margin.
const LARGE_WRITES_BYTES: usize = 4 << 20;
/// As one run, the whole window would be at one disk or link at a time, and leave the others idle.
const RUNS_MIN: usize = 4;
/// A disk syncs all that waits for it at once. If ours is slow, that would join the runs again, and
/// it and the acceptors' would work in turns. So it gets one run to sync and one to follow, each
/// this part of the window.
const SLOW_DISK_DIVISOR: usize = 6;
/// A link with a short buffer drops what the margin would queue. Standbys then seem late or gone, and
/// are sent entries twice. So once that queue has served its purpose, only this part of it is kept.
const FULL_LINK_DIVISOR: u32 = 3;

pub(super) struct Window {
    /// Long enough that a queue on our own link still shows in pings. See [`crate::health`].
    margin: Duration,
    request_timeout: Duration,
    is_timed: bool,
    /// Since the way last grew longer, and in this term.
    quickest: Duration,
    quickest_ever: Duration,
    /// How long the last runs took, if they were slow with little under way.
    slow_runs: Vec<Duration>,
    is_link_full: bool,
    full_until: Duration,
    /// Large writes have been slower together than a long way explains. Until then they get no more
    /// time than others, since one behind another would make the standbys seem gone.
    narrow_until: Duration,
    uncommitted: TimedWindow,
    /// Oldest first.
    runs: VecDeque<Run>,
    synced: Slot,
    /// Our own disk has lately taken over a quarter of the margin for a run.
    is_disk_slow: bool,
    slow_disk_until: Duration,
}

struct Run {
    end: Slot,
    bytes: usize,
    proposed_at: Duration,
    /// Its own, and all that were uncommitted before it. Or the whole window, if it filled our disk's part.
    bytes_ahead: usize,
    has_large_writes: bool,
}

impl Window {
    pub fn new(tuning: &Tuning) -> Self {
        let margin = tuning.election_timeout / 3;
        Self {
            margin,
            request_timeout: tuning.request_timeout,
            is_timed: tuning.window_bytes <= Tuning::default().window_bytes,
            quickest: margin,
            quickest_ever: margin,
            slow_runs: Vec::new(),
            is_link_full: false,
            full_until: Duration::ZERO,
            narrow_until: Duration::ZERO,
            uncommitted: TimedWindow::default(),
            runs: VecDeque::new(),
            synced: Slot::default(),
            is_disk_slow: false,
            slow_disk_until: Duration::ZERO,
        }
    }

    /// The slots and the bytes that the next run may have, beside `reply_bytes` that wait to be sent.
    pub fn room(&self, log: &Log, reply_bytes: usize, settings: &Settings) -> (usize, usize) {
        let (tuning, slots) = (&settings.tuning, (log.end() - log.committed().end()) as usize);
        let in_memory = tuning.window_bytes.saturating_sub(log.tail_bytes() + reply_bytes);
        let in_time = match self.is_timed {
            false => usize::MAX,
            true => {
                let bytes = self.uncommitted.bytes();
                bytes.saturating_sub(log.uncommitted_bytes()).min(self.room_for_a_run())
            }
        };
        (tuning.window_slots.saturating_sub(slots), in_memory.min(in_time))
    }

    fn room_for_a_run(&self) -> usize {
        if !self.is_disk_slow {
            return self.uncommitted.bytes() / RUNS_MIN;
        }
        let part = self.uncommitted.bytes() / SLOW_DISK_DIVISOR;
        let unsynced = self.runs.iter().rev().take_while(|run| run.end > self.synced);
        if unsynced.map(|run| run.bytes).sum::<usize>() < part * 3 / 2 { part } else { 0 }
    }

    /// The slots up to `end` have just been proposed, behind `bytes_before` that are uncommitted.
    pub fn count_run(
        &mut self,
        end: Slot,
        (bytes_before, bytes): (usize, usize),
        bytes_per_write: usize,
        now: Duration,
    ) {
        let has_large_writes = bytes_per_write > BYTES_MIN;
        let bytes_ahead = bytes_before + bytes;
        self.runs.push_back(Run { end, bytes, proposed_at: now, bytes_ahead, has_large_writes });
        // Otherwise the window could never grow on a disk whose syncs are slow at any size.
        if self.room_for_a_run() == 0 {
            let run = self.runs.back_mut().expect("one was just pushed");
            run.bytes_ahead = bytes_ahead.max(self.uncommitted.bytes());
        }
    }

    /// Our own disk has the slots below `synced`.
    pub fn observe_sync(&mut self, synced: Slot, now: Duration) {
        let before = std::mem::replace(&mut self.synced, synced);
        let newest = self.runs.iter().rev().find(|run| run.end <= synced);
        let took = newest.filter(|run| run.end > before).map(|run| now - run.proposed_at);
        // A small run in between is quick on any disk.
        if let Some(took) = took.filter(|&took| took > self.margin / 4) {
            self.slow_disk_until = now + took.min(self.margin) * 4;
        }
        self.is_disk_slow = now < self.slow_disk_until;
    }

    /// `is_link_full` says that the load makes our link drop packets, and that no standby has a better one.
    pub fn observe(&mut self, committed: Slot, is_link_full: bool, now: Duration) {
        if is_link_full && !self.is_link_full {
            (self.quickest, self.slow_runs) = (self.quickest_ever, Vec::new());
        }
        self.is_link_full = is_link_full;
        let bytes_under_way = self.runs.back().map_or(0, |it| it.bytes_ahead);
        let is_committing = self.runs.front().is_some_and(|run| run.end <= committed);
        if self.is_timed && is_committing && bytes_under_way >= self.uncommitted.bytes() {
            self.full_until = now + self.request_timeout / 4;
        }
        self.uncommitted.fade(bytes_under_way, self.aim(), now);
        while let Some(run) = self.runs.pop_front_if(|run| run.end <= committed) {
            let took = now - run.proposed_at;
            self.follow_distance(took, run.bytes_ahead);
            let mut aim = self.aim();
            if run.has_large_writes && now >= self.narrow_until {
                let for_a_few = took.mul_f64(LARGE_WRITES_BYTES as f64 / run.bytes_ahead as f64);
                let longer = aim.max(for_a_few.min(self.request_timeout / 5));
                if took > longer && run.bytes_ahead > run.bytes {
                    self.narrow_until = now + self.request_timeout * 6;
                } else if !self.keeps_queue_short() {
                    aim = longer;
                }
            }
            let before = self.uncommitted.bytes();
            self.uncommitted.observe(run.bytes_ahead, took, aim, self.bytes_min());
            // Whether a run just caught a sync or just missed it can double its time. A window that
            // followed each would cut runs of unequal sizes, and the disks would wait for each other.
            if self.is_disk_slow {
                self.uncommitted.damp(before);
            }
        }
    }

    /// The least time that a run has taken to commit in this term.
    pub fn quickest_commit(&self) -> Duration {
        self.quickest_ever
    }

    /// About how many bytes commit in `time`.
    pub fn bytes_in(&self, time: Duration) -> usize {
        (self.uncommitted.bytes() as f64 * time.div_duration_f64(self.aim())) as usize
    }

    /// Whether it has lately held writes back while others committed. One long write is no overload.
    pub fn is_full(&self, now: Duration) -> bool {
        now < self.full_until
    }

    /// A run that is slow with little under way has met a longer way, and not a queue. On a full
    /// link it may have met a lost packet, so the next windows must be slow too.
    fn follow_distance(&mut self, took: Duration, bytes_ahead: usize) {
        self.quickest = self.quickest.min(took);
        self.quickest_ever = self.quickest_ever.min(took);
        if took <= self.aim() {
            self.slow_runs.clear();
        } else if bytes_ahead <= 2 * self.bytes_min() {
            self.slow_runs.push(took);
            if !self.keeps_queue_short() || self.slow_runs.len() > 2 * RUNS_MIN {
                self.quickest = self.slow_runs.drain(..).min().expect("one was just pushed");
            }
        }
    }

    /// How long a commit should take at most. A run may just miss a sync, so slow ones count twice,
    /// as far as a client's time allows.
    fn aim(&self) -> Duration {
        match self.keeps_queue_short() {
            true => self.quickest + self.margin / FULL_LINK_DIVISOR,
            false => {
                (self.quickest + self.margin).max((self.quickest * 2).min(self.request_timeout / 2))
            }
        }
    }

    /// If commits are slow even then, it was not our queue that filled the link.
    fn keeps_queue_short(&self) -> bool {
        self.is_link_full && self.quickest < self.quickest_ever + self.margin / 2
    }

    fn bytes_min(&self) -> usize {
        if self.keeps_queue_short() { BYTES_MIN / FULL_LINK_DIVISOR as usize } else { BYTES_MIN }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Clients keep the window full, and it holds 64 MB at most.
    struct Path {
        window: Window,
        now: Duration,
        end: Slot,
        bytes_per_write: usize,
        is_link_full: bool,
    }

    impl Path {
        fn new(tuning: &Tuning, bytes_per_write: usize) -> Self {
            Self {
                window: Window::new(tuning),
                now: Duration::ZERO,
                end: Slot(0),
                bytes_per_write,
                is_link_full: false,
            }
        }

        /// Returns how long the last run took.
        fn run(&mut self, runs: usize, delay: Duration, megabytes_per_second: f64) -> Duration {
            let mut took = delay;
            for _ in 0..runs {
                let bytes = self.bytes().next_multiple_of(self.bytes_per_write);
                self.end = self.end + 1;
                self.window.count_run(self.end, (0, bytes), self.bytes_per_write, self.now);
                took =
                    delay.max(Duration::from_secs_f64(bytes as f64 / 1e6 / megabytes_per_second));
                self.now += took;
                self.window.observe(self.end, self.is_link_full, self.now);
            }
            took
        }

        fn bytes(&self) -> usize {
            self.window.uncommitted.bytes().min(64_000_000)
        }
    }

    #[test]
    fn it_shrinks_for_a_slow_link_but_not_for_a_long_one() {
        let tuning = Tuning { election_timeout: 1050 * MS, ..Tuning::default() };
        let mut path = Path::new(&tuning, 1);
        let mut megabytes_after = |runs, delay, megabytes_per_second| {
            path.run(runs, delay, megabytes_per_second);
            (path.bytes() + 500_000) / 1_000_000
        };
        assert_eq!(megabytes_after(5, 50 * MS, 5000.0), 64);
        assert_eq!(megabytes_after(1, 50 * MS, 20.0), 8);
        assert_eq!(megabytes_after(100, 50 * MS, 20.0), 8);
        assert_eq!(megabytes_after(1, 50 * MS, 5000.0), 64);
        assert_eq!(megabytes_after(20, 1000 * MS, 5000.0), 64);
    }

    #[test]
    fn a_slow_disk_is_never_given_seconds_of_work() {
        for bytes_per_write in [100, 8 << 10, 60 << 10, 300 << 10, 1 << 20, 1500 << 10] {
            let mut path = Path::new(&Tuning::default(), bytes_per_write);
            let longest = (0..100).map(|_| path.run(1, 25 * MS, 1.0)).max().unwrap();
            assert!(longest < 1600 * MS, "writes of {bytes_per_write} bytes took {longest:?}");
        }
    }

    #[test]
    fn a_full_link_keeps_a_short_queue_and_is_still_filled_when_the_way_grows_longer() {
        let mut path = Path::new(&Tuning::default(), 1 << 10);
        path.run(1, 25 * MS, 5000.0);
        assert!(path.run(20, 25 * MS, 1.0) > 200 * MS);
        path.is_link_full = true;
        assert!(path.run(20, 25 * MS, 1.0) < 110 * MS);
        path.run(1, 400 * MS, 1.0);
        assert!(path.run(20, 25 * MS, 1.0) < 110 * MS, "a lost packet is no longer way");
        path.run(50, 150 * MS, 1.0);
        assert!(path.bytes() > 150_000);
    }

    #[test]
    fn a_slow_disk_of_our_own_gets_two_runs_at_a_time() {
        let runs_taken = |sync_time| {
            let mut window = Window::new(&Tuning::default());
            window.count_run(Slot(1), (0, 1), 1, Duration::ZERO);
            window.observe_sync(Slot(1), sync_time);
            let mut take = |end| {
                let bytes = window.room_for_a_run();
                window.count_run(Slot(end), (0, bytes), 1, sync_time);
                bytes > 0
            };
            (2..6).take_while(|&end| take(end)).count()
        };
        assert_eq!([5 * MS, 100 * MS].map(runs_taken), [4, 2]);
    }

    #[test]
    fn on_a_slow_disk_one_run_changes_it_little_unless_it_is_far_too_large() {
        let kibibytes_after = |took| {
            let mut window = Window::new(&Tuning::default());
            window.count_run(Slot(1), (900 << 10, 124 << 10), 8 << 10, Duration::ZERO);
            window.observe_sync(Slot(1), 100 * MS);
            window.observe(Slot(1), false, took);
            window.uncommitted.bytes() >> 10
        };
        assert_eq!([200 * MS, 600 * MS].map(kibibytes_after), [1126, 921]);
        assert!(kibibytes_after(4000 * MS) < 200);
    }

    #[test]
    fn large_writes_that_were_slower_together_go_one_by_one() {
        let mut path = Path::new(&Tuning::default(), 1 << 20);
        path.run(1, 25 * MS, 5000.0);
        path.end = path.end + 1;
        path.window.count_run(path.end, (1 << 20, 1 << 20), 1 << 20, path.now);
        path.now += 1200 * MS;
        path.window.observe(path.end, false, path.now);
        assert!((0..20).all(|_| path.run(1, 25 * MS, 1.7) < 700 * MS));
    }

    #[test]
    fn a_burst_from_idle_has_the_whole_window_after_two_round_trips() {
        let mut path = Path::new(&Tuning::default(), 8 << 10);
        path.run(2, 25 * MS, 5000.0);
        assert_eq!(path.bytes(), 64_000_000);
    }

    #[test]
    fn large_writes_do_not_go_one_by_one_when_the_way_grows_longer() {
        let mut path = Path::new(&Tuning::default(), 1 << 20);
        path.run(5, 25 * MS, 5000.0);
        path.run(100, 600 * MS, 5000.0);
        assert!(path.bytes() > 3 << 20);
    }
}
