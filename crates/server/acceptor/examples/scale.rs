//! Measures an acceptor's memory and restart time with very many fragments.
//!
//! ```text
//! cargo run --release -p acceptor --example scale -- fill FOLDER 250000000
//! cargo run --release -p acceptor --example scale -- restart FOLDER 250000000
//! ```
//!
//! Fragments have one byte, and take 49 on disk. A file holds as many as it would of 8 KB records,
//! so memory and the number of files are true to life, and the time to copy a file is not.

use std::sync::Arc;
use std::time::{Duration, Instant};

use acceptor::{Options, Storage};
use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use paxos::acceptor::Seat;
use paxos::messages::{Accept, Backfill, Prepare, Release};
use paxos::{Acceptor, AcceptorId, Address, Ballot, ClusterId, Fragment, Incarnation, Opening};
use paxos::{Request, Session, ShardId, Signed, Signer, Slot, TestKey, Watermarks};
use segments::RealDisk;

const SEAT: Seat = Seat { cluster: ClusterId(7), shard: ShardId(0), number: AcceptorId(3) };
const BALLOT: Ballot = Ballot { number: 1, nonce: 1 };
const SESSION: Session = Session { ballot: BALLOT, incarnation: Incarnation(1) };

/// A millisecond of the peak.
const VALUES_PER_SLOT: u32 = 40;
/// A third of 64 MiB, at 2,775 bytes a frame.
const VALUES_PER_FILE: u64 = 8000;
const FRAME_BYTES: u64 = 29;
/// About as many values as one release names.
const SLOTS_PER_REQUEST: u64 = 1600;

struct Node {
    rules: Acceptor,
    storage: Storage,
    signer: Signer,
    end: Slot,
}

fn main() -> Result<()> {
    let args = Vec::from_iter(std::env::args().skip(1));
    let [verb, folder, values] = &args[..] else {
        bail!("usage: scale fill|restart FOLDER VALUES")
    };
    let started = Instant::now();
    let mut node = Node::start(folder, Slot(values.parse::<u64>()? / u64::from(VALUES_PER_SLOT)))?;
    node.report("opened", started)?;
    if verb == "fill" {
        return node.fill();
    }
    node.lap("a lap in which all live", 0, u64::MAX)?;
    node.lap("a lap in which a third die", 1, u64::MAX)?;
    // Each value that died took 49 bytes. Compaction is due until a hundredth of those are gone.
    let garbage_bytes = node.end.0 * u64::from(VALUES_PER_SLOT).div_ceil(3) * 49;
    node.lap("a lap, and some compaction", 1, garbage_bytes - garbage_bytes / 100)?;
    node.lap("a lap in which all die", 3, u64::MAX)
}

impl Node {
    fn start(folder: &str, end: Slot) -> Result<Self> {
        let (value_file_bytes, quota_bytes) = (VALUES_PER_FILE * FRAME_BYTES, None);
        let options =
            Options { segment_bytes: 1 << 20, value_file_bytes, reserve_bytes: 1, quota_bytes };
        let (storage, hard_state, watermarks) =
            Storage::open(Arc::new(RealDisk::open(folder)?), SEAT, options)?;
        let rules =
            Acceptor::new(SEAT, SESSION.incarnation, hard_state, watermarks, Duration::ZERO);
        Ok(Self { rules, storage, signer: TestKey(1).signer(SEAT.shard), end })
    }

    /// As a new acceptor is filled: all is trimmed, and comes by backfill.
    fn fill(&mut self) -> Result<()> {
        let (started, watermarks) = (Instant::now(), self.watermarks());
        self.ask(Request::Prepare(Prepare { ballot: self.signer.sign(BALLOT), attempt: 0 }))?;
        let opening =
            Some(Box::new(self.signer.sign(Opening { ballot: BALLOT, ..Opening::default() })));
        self.ask(Request::Accept(
            SESSION,
            Accept { opening, watermarks, first: self.end, shares: Vec::new() },
        ))?;
        for slots in self.requests() {
            let fragment = |address| Fragment::new(address, Bytes::from_static(b"x"));
            let fragments = addresses(slots.clone()).map(fragment).collect();
            self.ask(Request::Backfill(
                SESSION,
                Backfill { watermarks, slots, number: SEAT.number, fragments },
            ))?;
        }
        ensure!(self.rules.hard_state().gap.is_empty(), "the backfill was refused");
        self.report("filled", started)
    }

    fn lap(&mut self, name: &str, dead_of_three: u32, garbage_bytes_max: u64) -> Result<()> {
        let (started, watermarks, as_of) = (Instant::now(), self.watermarks(), self.end);
        for slots in self.requests() {
            let live = addresses(slots.clone()).filter(|it| it.index % 3 >= dead_of_three);
            let (range, live) = (Address::all_of(slots), vec![live.collect()]);
            self.ask(Request::Release(
                SESSION,
                Release { watermarks, as_of, range, live, garbage_bytes_max },
            ))?;
            while self.storage.collector().step()? {}
        }
        ensure!(self.storage.share_reader().damaged_slots() == 0, "some fragments are missing");
        self.report(name, started)
    }

    fn requests(&self) -> impl Iterator<Item = std::ops::Range<Slot>> + use<> {
        let (end, firsts) = (self.end, (0..self.end.0).step_by(SLOTS_PER_REQUEST as usize));
        firsts.map(move |first| Slot(first)..end.min(Slot(first + SLOTS_PER_REQUEST)))
    }

    fn watermarks(&self) -> Signed<Watermarks> {
        let (committed, trim) = (self.end + 1, self.end);
        self.signer.sign(Watermarks { ballot: BALLOT, committed, trim, ..Watermarks::default() })
    }

    fn ask(&mut self, request: Request) -> Result<()> {
        let effect = self.rules.handle(request, Duration::ZERO);
        Ok(self.storage.carry_out([((), effect)]).map(drop)?)
    }

    fn report(&self, what: &str, started: Instant) -> Result<()> {
        let status = std::fs::read_to_string("/proc/self/status")?;
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or_default();
        let cpu = std::fs::read_to_string("/proc/self/schedstat")?;
        let cpu = Duration::from_nanos(cpu.split(' ').next().unwrap_or_default().parse()?);
        let megabytes = self.storage.share_reader().bytes_on_disk() / 1_000_000;
        println!(
            "{what}: {:.2?}, {megabytes} MB on disk; so far {cpu:.2?} of CPU and at most {} of memory",
            started.elapsed(),
            peak.trim()
        );
        Ok(())
    }
}

fn addresses(slots: std::ops::Range<Slot>) -> impl Iterator<Item = Address> {
    let of_slot = |slot| (0..VALUES_PER_SLOT).map(move |index| Address { slot: Slot(slot), index });
    (slots.start.0..slots.end.0).flat_map(of_slot)
}
