//! Random operations, cut short by power loss or a kill, checked against a model in memory.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, RngExt, SeedableRng};
use segments::{Disk, Keyring, Log, MemoryDisk, Options, Reader, Result};

struct World {
    rng: SmallRng,
    disk: Arc<MemoryDisk>,
    options: Options,
    /// Some logs get one at a restart, as at an upgrade.
    keyring: Option<Keyring>,
    may_encrypt: bool,
    /// As on a disk that is short of inodes.
    joins: bool,
    log: Log,
    /// Every entry that may be in the log.
    entries: BTreeMap<u64, Bytes>,
    trimmed: u64,
    /// The log must reach at least this far, whatever happens.
    durable: u64,
}

#[test]
fn what_was_synced_survives_and_nothing_else_appears() {
    run(false, false);
}

#[test]
fn so_it_is_while_a_log_is_being_encrypted() {
    run(true, false);
}

#[test]
fn so_it_is_if_each_opening_joins_the_segments() {
    run(false, true);
}

/// A17.
#[test]
fn openings_that_join_leave_two_files_however_many_they_are() {
    let disk = Arc::new(MemoryDisk::new());
    for number in 0..20_u8 {
        let mut log = Log::open(disk.clone(), Options { segment_bytes: 1 << 20 }).unwrap();
        log.reclaimer().join().unwrap();
        log.append(&[[number]]).unwrap();
        log.sync().unwrap();
        assert!(disk.list().unwrap().len() <= 2);
        assert_eq!(log.reader().read_run(0..99, 999).unwrap().concat(), Vec::from_iter(0..=number));
    }
}

#[test]
fn a_join_that_meets_a_full_disk_leaves_no_file() {
    let disk = Arc::new(MemoryDisk::new());
    let open = || Log::open(disk.clone(), Options { segment_bytes: 1 << 20 }).unwrap();
    for _ in 0..2 {
        let mut log = open();
        log.append(&[[7; 5000]]).unwrap();
        log.sync().unwrap();
    }
    let (log, files) = (open(), disk.list().unwrap());
    disk.set_capacity(files.iter().map(|(_, bytes)| bytes).sum::<u64>() + 5000);
    log.reclaimer().join().unwrap();
    assert_eq!(disk.list().unwrap(), files);
}

fn run(may_encrypt: bool, joins: bool) {
    for seed in 0..3000 {
        println!("seed {seed}");
        let mut world = World { may_encrypt, joins, ..World::new(seed) };
        for _ in 0..150 {
            if world.rng.random_ratio(1, 10) {
                world.disk.cut_power_after(world.rng.random_range(0..12));
            }
            if world.step().is_err() || world.rng.random_ratio(1, 30) {
                world.restart();
            }
            world.check(&world.log.reader());
        }
        if may_encrypt {
            world.restart();
            world.disk.cut_power_after(u32::MAX);
            while world.log.reclaimer().encrypt(u64::MAX).unwrap() {}
            assert_eq!(world.log.reader().clear_bytes(), 0);
            world.check(&world.log.reader());
        }
    }
}

impl World {
    fn new(seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let disk = Arc::new(MemoryDisk::new());
        let options = Options { segment_bytes: rng.random_range(1..1500) };
        let log = Log::open(disk.clone(), options).unwrap();
        Self {
            rng,
            disk,
            options,
            keyring: None,
            may_encrypt: false,
            joins: false,
            log,
            entries: BTreeMap::new(),
            trimmed: 0,
            durable: 0,
        }
    }

    fn step(&mut self) -> Result<()> {
        let span = self.log.span();
        let within = self.rng.random_range(span.start..=span.end);
        match self.rng.random_range(0..20) {
            0 => {
                self.durable = self.durable.min(within);
                self.log.truncate(within)?;
                self.entries.split_off(&within);
            }
            1 => {
                self.trimmed = within + self.rng.random_range(0..3);
                self.log.trim(self.trimmed)?;
            }
            2 => {
                let copies = self.entries.range(within..span.end).take(3);
                let copies: Vec<_> = copies.map(|(_, entry)| vec![entry.clone()]).collect();
                self.log.repair(within, &copies)?;
            }
            3 if self.keyring.is_some() => drop(self.log.reclaimer().encrypt(u64::MAX)?),
            3 => drop(self.log.purge()?),
            4..9 => {
                self.log.sync()?;
                self.durable = span.end;
            }
            _ => {
                let mut entry = vec![0; self.rng.random_range(0..100)];
                self.rng.fill_bytes(&mut entry);
                self.entries.insert(span.end, entry.clone().into());
                let (head, rest) = entry.split_at(entry.len() / 3);
                self.log.append(&[head, rest])?;
            }
        }
        // Whatever a reader was shown must be durable too.
        self.durable = self.durable.max(self.log.reader().span().end);
        Ok(())
    }

    /// Restarts, perhaps losing power during recovery, until that succeeds.
    fn restart(&mut self) {
        self.keyring = self.may_encrypt.then(Keyring::default);
        loop {
            // A kill leaves unsynced writes in place, for a later power loss to take.
            if self.rng.random() {
                self.disk.crash(&mut self.rng);
            }
            self.disk.cut_power_after(self.rng.random_range(0..30));
            let files = self.disk.list().unwrap();
            let read_only = Reader::open_with(self.disk.clone(), self.keyring.clone()).unwrap();
            assert_eq!(self.disk.list().unwrap(), files);
            self.check(&read_only);

            let Ok(log) = Log::open_with(self.disk.clone(), self.options, self.keyring.clone())
            else {
                continue;
            };
            if self.joins && log.reclaimer().join().is_err() {
                continue;
            }
            self.log = log;
            assert_eq!(self.log.span(), read_only.span());
            self.durable = self.log.span().end;
            self.entries.split_off(&self.durable);
            if self.log.trim(self.trimmed).is_ok() {
                return;
            }
        }
    }

    fn check(&self, reader: &Reader) {
        let span = reader.span();
        assert!(span.start <= self.trimmed && span.end >= self.durable, "{span:?}");
        let live = self.trimmed..span.end.max(self.trimmed);
        let expected: Vec<_> = live.clone().map(|number| self.entries[&number].clone()).collect();
        assert_eq!(reader.read_run(live, usize::MAX).unwrap(), expected);
    }
}
