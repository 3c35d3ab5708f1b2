//! Entries and their values, committed together through the journal.

use std::sync::Arc;

use paxos::{Address, Slot};
use rand::rngs::SmallRng;
use rand::{Rng, RngExt, SeedableRng};
use segments::{Disk, Log, MemoryDisk, Reader, is_journal};
use values::{Appender, Compactor, Result, Values};

/// The journal then has 1,024 bytes, and copies up to 256 of values.
const SEGMENT_BYTES: u64 = 4096;
const OPTIONS: values::Options = values::Options { file_bytes: 4096, owner: 1 };

#[derive(Clone, Debug, PartialEq)]
struct Batch {
    entry: Vec<u8>,
    values: Vec<Vec<u8>>,
}

struct Node {
    log: Log,
    values: Values,
    appender: Appender,
}

impl Batch {
    /// The first byte of its entry counts its values.
    fn new(entry_bytes: usize, value_bytes: &[usize], rng: &mut impl Rng) -> Self {
        let mut noise = |bytes| Vec::from_iter((0..bytes).map(|_| rng.random::<u8>()));
        let entry = [vec![value_bytes.len() as u8], noise(entry_bytes)].concat();
        Self { entry, values: value_bytes.iter().map(|&bytes| noise(bytes)).collect() }
    }

    fn random(rng: &mut impl Rng) -> Self {
        let bytes_max = [40, 40, 200, 1500][rng.random_range(0..4)];
        let count = rng.random_range(0..3);
        let value_bytes = Vec::from_iter((0..count).map(|_| rng.random_range(1..bytes_max)));
        let entry_bytes = if rng.random_ratio(1, 12) { 1200 } else { rng.random_range(16..60) };
        Self::new(entry_bytes, &value_bytes, rng)
    }
}

impl Node {
    fn open(disk: &Arc<MemoryDisk>, values_first: bool) -> Result<Self> {
        let open_values = || Values::open(disk.clone(), OPTIONS);
        let early = values_first.then(open_values).transpose()?;
        let log = Log::open(disk.clone(), segments::Options { segment_bytes: SEGMENT_BYTES })?;
        let values = early.map_or_else(open_values, Ok)?;
        values.truncate(Slot(log.span().end))?;
        Ok(Self { log, appender: values.appender(), values })
    }

    fn commit(&mut self, batches: &[Batch]) -> Result<()> {
        for (slot, batch) in (self.log.span().end..).map(Slot).zip(batches) {
            let values = (0..).zip(&batch.values);
            self.appender
                .append_all(values.map(|(index, it)| (Address { slot, index }, &it[..])))?;
        }
        self.appender.commit(&mut self.log, &Vec::from_iter(batches.iter().map(|it| [&it.entry])))
    }

    fn truncate(&mut self, from: usize) -> Result<()> {
        self.log.truncate(from as u64)?;
        self.appender.close()?;
        self.values.truncate(Slot(from as u64))?;
        self.commit(&[])
    }

    fn batches(&self) -> Vec<Batch> {
        read(&self.log.reader(), &self.values)
    }
}

fn read(log: &Reader, values: &Values) -> Vec<Batch> {
    let batch = |number| {
        let entry = log.read(number).unwrap().to_vec();
        let value = |index| values.get(Address { slot: Slot(number), index }).unwrap();
        let values = (0..entry[0].into()).map(|it| value(it).expect("an entry has its values"));
        Batch { values: values.map(|it| it.to_vec()).collect(), entry }
    };
    log.span().map(batch).collect()
}

fn read_only(disk: Arc<MemoryDisk>) -> Vec<Batch> {
    read(&Reader::open(disk.clone()).unwrap(), &Values::open_read_only(disk, OPTIONS).unwrap())
}

fn journal(disk: &MemoryDisk) -> Option<(String, Vec<u8>)> {
    let (name, _) = disk.list().unwrap().into_iter().find(|(name, _)| is_journal(name))?;
    let bytes = disk.open(&name).unwrap().read_at(0, usize::MAX).unwrap();
    Some((name, bytes))
}

/// A node that has committed `count` small batches, one at a time.
fn filled(seed: u64, count: usize) -> (Arc<MemoryDisk>, Node, Vec<Batch>) {
    let (disk, rng) = (Arc::new(MemoryDisk::with_seed(seed)), &mut SmallRng::seed_from_u64(0));
    let mut node = Node::open(&disk, false).unwrap();
    let batches = Vec::from_iter((0..count).map(|_| Batch::new(16, &[17], rng)));
    batches.chunks(1).for_each(|batch| node.commit(batch).unwrap());
    (disk, node, batches)
}

/// The process may be killed instead, and the power may fail again in the start after either.
#[test]
fn no_crash_loses_a_batch_parts_it_from_its_values_or_brings_back_one_that_was_truncated() {
    for seed in 0..4000 {
        let (disk, rng) = (Arc::new(MemoryDisk::new()), &mut SmallRng::seed_from_u64(seed));
        disk.set_cached(seed >= 3000);
        let (mut node, mut batches) = (Node::open(&disk, false).unwrap(), Vec::new());
        for _ in 0..3 {
            disk.cut_power_after(rng.random_range(0..150));
            let durable = run_until_an_error(&disk, node, &mut batches, rng);
            node = loop {
                if rng.random_ratio(2, 3) {
                    disk.crash(rng);
                }
                let shown = read_only(disk.clone());
                assert!(shown.len() >= durable && batches.starts_with(&shown), "seed {seed}");
                disk.set_capacity(if rng.random() { 0 } else { 1 << 30 });
                disk.cut_power_after(rng.random_range(0..60));
                if let Ok(node) = Node::open(&disk, rng.random()) {
                    assert_eq!(node.batches(), shown, "seed {seed}");
                    batches = shown;
                    break node;
                }
            };
            disk.set_capacity(1 << 30);
            assert_eq!(read_only(disk.fork_synced().into()), batches, "seed {seed}");
        }
    }
}

/// Returns how many of `batches` must survive.
fn run_until_an_error(
    disk: &MemoryDisk,
    mut node: Node,
    batches: &mut Vec<Batch>,
    rng: &mut SmallRng,
) -> usize {
    loop {
        let mut durable = batches.len();
        if rng.random_ratio(1, 100) {
            disk.fail_next_sync();
        }
        let result = if rng.random_ratio(1, 25) {
            durable -= rng.random_range(0..=durable.min(3));
            node.truncate(durable).inspect(|()| batches.truncate(durable))
        } else {
            batches.extend((0..rng.random_range(1..=2)).map(|_| Batch::random(rng)));
            node.commit(&batches[durable..])
        };
        if result.is_err() {
            return durable;
        }
    }
}

/// Trims and compactions recycle files, a purge cuts the tail, and a repair seals it.
#[test]
fn no_crash_loses_a_batch_while_the_folder_is_cleaned() {
    for seed in 0..1300 {
        let (disk, rng) = (Arc::new(MemoryDisk::new()), &mut SmallRng::seed_from_u64(seed));
        disk.set_cached(seed >= 1000);
        let (mut batches, mut start) = (Vec::new(), 0);
        let mut node = Node::open(&disk, false).unwrap();
        for _ in 0..3 {
            disk.cut_power_after(rng.random_range(0..900));
            let mut compactor = node.values.compactor();
            compactor.allow_garbage(0);
            let durable = loop {
                let durable = batches.len();
                if clean_or_commit(&mut node, &mut compactor, &mut batches, &mut start, rng)
                    .is_err()
                {
                    break durable;
                }
            };
            drop((node, compactor));
            disk.crash(rng);
            node = Node::open(&disk, rng.random()).unwrap();
            node.log.trim(start as u64).unwrap();
            let (span, found) = (node.log.span(), node.batches());
            assert!(span.start == start as u64 && span.end >= durable as u64, "seed {seed}");
            batches.truncate(span.end as usize);
            assert!(found == batches[start..], "seed {seed}");
        }
    }
}

/// The batches below `start` are needed no more.
fn clean_or_commit(
    node: &mut Node,
    compactor: &mut Compactor,
    batches: &mut Vec<Batch>,
    start: &mut usize,
    rng: &mut SmallRng,
) -> Result<()> {
    let end = batches.len();
    match rng.random_range(0..30) {
        0 => {
            *start = rng.random_range(*start..=end);
            node.log.trim(*start as u64)?;
            compactor.release(Address::all_of(Slot(0)..Slot(*start as u64)), &[]).map(drop)
        }
        1 => node.log.purge().map(drop),
        2 if *start < end => {
            let number = rng.random_range(*start..end);
            node.log.repair(number as u64, &[vec![batches[number].entry.clone().into()]])
        }
        3..8 => compactor.step(),
        _ => {
            batches.push(Batch::random(rng));
            node.commit(&batches[end..])
        }
    }
}

#[test]
fn a_small_batch_takes_one_sync_and_no_padding() {
    let (disk, mut node, _) = filled(0, 2);
    let size = |node: &Node| node.log.reader().bytes_on_disk() + node.values.bytes_on_disk();
    let (syncs, bytes) = (disk.syncs(), size(&node));
    for _ in 0..4 {
        node.commit(&[Batch::new(16, &[17], &mut rand::rng())]).unwrap();
    }
    // Each entry and each value has 17 bytes, and a header of 32.
    assert_eq!((disk.syncs() - syncs, size(&node) - bytes), (4, 4 * 2 * (17 + 32)));
}

#[test]
fn many_values_are_written_once() {
    let (disk, mut node, _) = filled(0, 2);
    let batch = Batch::new(16, &[300], &mut rand::rng());
    node.commit(std::slice::from_ref(&batch)).unwrap();
    assert!(has(&disk, &batch.entry) && !has(&disk, &batch.values[0]));
}

fn has(disk: &MemoryDisk, bytes: &[u8]) -> bool {
    journal(disk).is_some_and(|(_, all)| all.windows(bytes.len()).any(|it| it == bytes))
}

#[test]
fn the_journal_keeps_nothing_that_is_trimmed_or_truncated() {
    for count in 2..40 {
        let (disk, mut node, batches) = filled(0, count);
        let kept = batches.iter().position(|it| has(&disk, &it.entry)).unwrap();
        node.log.trim(kept as u64 + 1).unwrap();
        node.commit(&[]).unwrap();
        assert!(!has(&disk, &batches[kept].entry) && !has(&disk, &batches[kept].values[0]));

        let (disk, mut node, batches) = filled(0, count);
        node.truncate(1).unwrap();
        assert!(!batches[1..].iter().any(|it| has(&disk, &it.entry)));
    }
}

#[test]
fn a_disk_that_is_short_of_space_gets_the_journals_back() {
    let (disk, mut node, _) = filled(0, 2);
    disk.set_capacity(20_000);
    for _ in 0..10 {
        node.commit(&[Batch::new(16, &[17], &mut rand::rng())]).unwrap();
    }
    assert_eq!(journal(&disk), None);
}

/// After a power cut it may cost the batch of that record, as rot in the tail would.
#[test]
fn rot_in_the_journal_never_changes_a_batch() {
    let (original, _, batches) = filled(0, 7);
    let (name, bytes) = journal(&original).unwrap();
    for (at, is_cut) in (0..bytes.len()).flat_map(|at| [(at, false), (at, true)]) {
        let disk = Arc::new(if is_cut { original.fork_synced() } else { original.fork() });
        disk.edit(&name, |bytes| bytes[at] ^= 1);
        let log = Node::open(&disk, false).unwrap().log.reader();
        let found = (0..).zip(&batches).filter_map(|(it, batch)| Some((log.read(it).ok()?, batch)));
        let intact = found.inspect(|(entry, batch)| assert_eq!(*entry, batch.entry)).count();
        assert!(intact >= batches.len() - usize::from(is_cut), "byte {at}");
    }
}

/// The forger runs the same code, and lacks only the journal's salt.
#[test]
fn a_record_of_another_journal_is_passed_over() {
    let found_with = |forger| {
        let disk = Arc::new(filled(1, 3).0.fork_synced());
        let forged = journal(&filled(forger, 5).0).unwrap().1;
        disk.edit(&journal(&disk).unwrap().0, |bytes| *bytes = forged);
        Node::open(&disk, false).unwrap().batches().len()
    };
    assert_eq!((found_with(1), found_with(2)), (5, 1));
}
