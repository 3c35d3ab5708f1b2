//! The simulator's drivers. Each does for one node what the real server does with threads.

mod acceptor;
mod keeper;

use std::fmt::Display;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use ::keeper::Lane;
use rand::RngExt;
use segments::{Disk, MemoryDisk};

use crate::context::{Context, Event, Node};
pub use acceptor::AcceptorHost;
pub use keeper::KeeperHost;

/// What every error about a full disk says.
const FULL: &str = "full";

const CAPACITY_BYTES: u64 = 1 << 50;

/// What is left of a node while its process is dead.
pub struct Machine {
    node: Node,
    pub disk: Arc<MemoryDisk>,
    /// Whether the server runs. It does so even on a keeper that has no place.
    pub is_up: bool,
    /// The disk is about to fail in this way, so an error from it is no bug.
    pub doom: Option<Doom>,
    /// Another program has taken nearly all of the disk.
    is_full: bool,
    /// It has done so at some time since this process began.
    was_full: bool,
    pub paused_until: Duration,
    pub disk_stalled_until: Duration,
    /// Unlike a stalled disk, this holds up only a keeper's flusher.
    pub syncs_stalled_until: Duration,
    pub slow_disk: SlowDisk,
    /// A keeper's jobs take turns at a disk that is slow for each byte.
    disk_busy_until: Duration,
    pub clock: Clock,
    /// Counts the processes that have run here, and the times that they started over.
    pub life: u64,
}

/// What is added to a machine's work, for as long as a story says.
#[derive(Clone, Copy, Default)]
pub struct SlowDisk {
    pub per_sync: Duration,
    pub per_byte: Duration,
    /// An acceptor reads what it is asked for so much later.
    pub per_fetch: Duration,
    /// A keeper's jobs in this lane take so much longer, as they would if reads were slow.
    pub lane: Option<(Lane, Duration)>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Doom {
    PowerCut,
    FailedSync,
}

/// Since 1970.
pub const WALL_CLOCK_AT_FIRST: Duration = Duration::from_secs(1_800_000_000);

pub struct Clock {
    started: Duration,
    /// Thousandths of true time.
    pub rate: u32,
    jumped: Duration,
    /// What the wall clock showed when the simulation began.
    pub wall: SystemTime,
}

impl Machine {
    fn new(node: Node, cx: &mut Context) -> Self {
        let rate = cx.dice.pick(&[700, 1000, 1000, 1000, 1400]);
        let wall = SystemTime::UNIX_EPOCH + WALL_CLOCK_AT_FIRST;
        Self {
            node,
            disk: Arc::default(),
            is_up: false,
            doom: None,
            is_full: false,
            was_full: false,
            paused_until: Duration::ZERO,
            disk_stalled_until: Duration::ZERO,
            syncs_stalled_until: Duration::ZERO,
            slow_disk: SlowDisk::default(),
            disk_busy_until: Duration::ZERO,
            clock: Clock { started: Duration::ZERO, rate, jumped: Duration::ZERO, wall },
            life: 0,
        }
    }

    pub fn replace_disk(&mut self, disk: MemoryDisk) {
        (self.disk, self.doom) = (Arc::new(disk), None);
        self.free_space();
    }

    /// Leaves room for only `bytes` more.
    pub fn fill_disk(&mut self, bytes: u64) {
        let used: u64 = self.disk.list().expect("reads work").iter().map(|(_, it)| it).sum();
        self.disk.set_capacity(used + bytes);
        (self.is_full, self.was_full) = (true, true);
    }

    pub fn free_space(&mut self) {
        self.is_full = false;
        // A disk that has been given a capacity recycles no files.
        if self.disk.free_bytes().expect("reads work") < CAPACITY_BYTES / 2 {
            self.disk.set_capacity(CAPACITY_BYTES);
        }
    }

    /// The next few changes to the disk must happen in order. If the seed has power cuts, this is
    /// where they fall most often.
    fn begin_delicate_work(&mut self, cx: &mut Context) {
        if cx.has_power_cuts && cx.is_stormy() && cx.dice.random_bool(0.25) {
            self.doom(Doom::PowerCut, cx);
        }
    }

    fn is_compacting(&self) -> bool {
        self.disk.list().expect("reads work").iter().any(|(name, _)| name.contains("partial"))
    }

    pub fn lose_power(&mut self, cx: &mut Context) {
        self.disk.crash(&mut *cx.dice);
        self.doom.take_if(|doom| *doom == Doom::PowerCut);
    }

    pub fn doom(&mut self, doom: Doom, cx: &mut Context) {
        if self.doom.is_none() {
            self.doom = Some(doom);
            match doom {
                Doom::PowerCut => self.disk.cut_power_after(cx.dice.random_range(0..16)),
                Doom::FailedSync => self.disk.fail_next_sync(),
            }
        }
    }

    fn boot(&mut self, cx: &Context) {
        (self.clock.started, self.clock.jumped) = (cx.now, Duration::ZERO);
        self.life += 1;
        (self.is_up, self.was_full) = (true, self.is_full);
    }

    /// The process has stopped because of its disk, and will be started again.
    fn fail(&mut self, error: impl Display, cx: &mut Context) {
        self.is_up = false;
        let is_out_of_space = self.was_full && error.to_string().contains(FULL);
        match self.doom.take_if(|_| !is_out_of_space) {
            None if is_out_of_space => tracing::info!("a full disk stopped a node"),
            None => panic!("P5: a node stopped although its disk works: {error}"),
            Some(Doom::FailedSync) => tracing::info!("a failed sync stopped a node"),
            Some(Doom::PowerCut) => {
                tracing::info!("power failed in the middle of a write");
                self.lose_power(cx);
                // The next start has to tidy up.
                self.begin_delicate_work(cx);
            }
        }
        let at = cx.now + cx.dice.skewed(cx.scenario.timeout());
        cx.schedule(at, Event::Start(self.node));
    }

    fn after_work(&self, cx: &mut Context) -> Duration {
        cx.after_work().max(self.disk_stalled_until)
    }
}

impl SlowDisk {
    fn delay(&self, lane: Lane) -> Duration {
        let reading = self.lane.filter(|&(slow, _)| slow == lane).map(|(_, delay)| delay);
        self.per_sync * u32::from(lane == Lane::Flusher) + reading.unwrap_or_default()
    }
}

impl Clock {
    /// The monotonic clock can only jump ahead.
    pub fn jump(&mut self, by: Duration) {
        self.jumped += by;
    }

    /// Its reading stays as it is.
    #[cfg(test)]
    pub fn set_rate(&mut self, rate: u32, now: Duration) {
        (self.jumped, self.started, self.rate) = (self.read(now), now, rate);
    }

    fn read(&self, now: Duration) -> Duration {
        (now - self.started) * self.rate / 1000 + self.jumped
    }

    /// The true time at which it will have passed `reading`.
    fn when(&self, reading: Duration) -> Duration {
        let elapsed = reading.saturating_sub(self.jumped) * 1000 / self.rate;
        self.started + elapsed + Duration::from_micros(1)
    }
}

fn delete_file(disk: &MemoryDisk, name: &str) -> MemoryDisk {
    let disk = disk.fork();
    disk.remove(name).and_then(|()| disk.sync_names()).expect("the file was listed");
    disk
}

/// Keeps the oldest backup and the newest few.
fn shelve<T>(backups: &mut Vec<T>, backup: T) {
    if backups.len() == 4 {
        backups.remove(1);
    }
    backups.push(backup);
}

fn choose_backup<'a, T>(backups: &'a [T], cx: &mut Context) -> Option<&'a T> {
    let any = cx.dice.random_range(0..backups.len().max(1));
    if cx.dice.random() { backups.last() } else { backups.get(any) }
}
