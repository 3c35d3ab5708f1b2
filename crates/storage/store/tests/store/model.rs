//! Random commands, cleaning, truncations and crashes, checked against a plain map.

use std::sync::Arc;
use std::time::Duration;

use paxos::{Address, Chain, Slot};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use segments::MemoryDisk;
use store::{Error, Folder, Options, Pass, Snapshot, Store};

use crate::rig::{Rig, in_memory, options};
use crate::script::{Map, Step, contents};

#[test]
fn the_memory_index_follows_the_model() {
    for seed in 0..60 {
        let (folder, disk, _) = in_memory(&small());
        Run::new(seed, folder, Some(disk), small()).go(1500);
    }
}

#[test]
fn a_store_with_values_follows_the_model() {
    for seed in 0..100 {
        let options = Options {
            separate_value_bytes: 200,
            value_file_bytes: 2048,
            recent_bytes: 1024,
            ..small()
        };
        let (folder, disk, _) = in_memory(&options);
        let mut run = Run::new(seed, folder, Some(disk), options);
        for round in 0..1500 {
            run.step();
            if round % 400 == 0 {
                run.rig.execute(vec![vec![Step::BeginPass(Pass::Values)]], None);
            }
        }
        run.rig.commit(usize::MAX);
        run.rig.idle();
        run.check();

        // Exactly the values of the map's rows live.
        run.rig.reader.release_soon(run.rig.reader.applied());
        run.rig.settle();
        let expected = run.rig.committed.values().filter(|(_, body)| body.len() >= 200).count();
        let snapshot = run.rig.reader.snapshot();
        assert_eq!(snapshot.live().unwrap().iter_from(Address::default()).count(), expected);
    }
}

#[test]
fn the_real_index_follows_the_model() {
    for seed in 0..2 {
        let path = tempfile::tempdir().unwrap();
        // Checkpoints as often as can be, so that merges happen between one pass and the next.
        let options = Options { checkpoint_bytes: 1, ..small() };
        Run::new(seed, Folder::lock(path.path(), options).unwrap(), None, small()).go(3000);
    }
}

fn small() -> Options {
    let checkpoint_bytes = 24 << 10;
    Options {
        batch_commands_max: 3,
        batch_bytes_max: 900,
        block_bytes: 64,
        checkpoint_bytes,
        ..options(4096, 8)
    }
}

struct Run {
    rng: StdRng,
    rig: Rig,
    disk: Option<Arc<MemoryDisk>>,
    /// An earlier snapshot, what it showed, and whether its store has been replaced since.
    held: Option<(Snapshot, Map, bool)>,
}

impl Run {
    fn new(seed: u64, folder: Folder, disk: Option<Arc<MemoryDisk>>, options: Options) -> Self {
        println!("seed {seed}");
        let rig = Rig::new(folder, options);
        Self { rng: StdRng::seed_from_u64(seed), rig, disk, held: None }
    }

    fn go(mut self, steps: usize) {
        for _ in 0..steps {
            self.step();
        }
        self.check();
        assert!(self.rig.reader.chain().start() > Slot(0), "the run never trimmed");
    }

    fn step(&mut self) {
        if self.disk.is_none() {
            // Gives the real index's threads a turn.
            std::thread::sleep(Duration::from_micros(300));
        }
        match self.rng.random_range(0..1000) {
            0..350 => {
                let commands = (0..self.rng.random_range(0..5)).map(|_| self.command()).collect();
                self.rig.pass(Duration::from_millis(1));
                let chunk = self.rig.gc_scanner.take_chunk();
                self.rig.execute(commands, chunk);
            }
            350..550 => self.rig.commit(self.rng.random_range(0..8)),
            550..800 => {
                if let Some(job) = self.rig.gc_scanner.next_job() {
                    self.rig.gc_scanner.finish(job.run().unwrap());
                }
            }
            800..860 => self.rig.store.flusher.work().unwrap(),
            860..920 => self.rig.store.maintainer.work().unwrap(),
            920..970 => self.check(),
            970..985 => self.check_held(),
            985..992 => self.rig.change_leader(),
            992..998 => self.crash(),
            _ => self.start_over(),
        }
    }

    fn command(&mut self) -> Vec<Step> {
        let steps = self.rng.random_range(0..4);
        let mut step = || match self.rng.random_range(0..20) {
            0..10 => {
                let head = (0..self.rng.random_range(0..70)).map(|_| self.rng.random()).collect();
                Step::Put { key: self.key(), head, body_len: self.rng.random_range(0..4) * 100 }
            }
            10..14 => Step::Delete(self.key()),
            14..17 => Step::Get(self.key()),
            17..19 => Step::Scan(self.key(), self.rng.random_bool(0.8).then(|| self.key())),
            _ => Step::Discard,
        };
        (0..steps).map(|_| step()).collect()
    }

    /// Skewed, so that some rows grow old; the empty key and long ones included.
    fn key(&mut self) -> Vec<u8> {
        let number = self.rng.random_range(0..=255u8).min(self.rng.random_range(0..=255));
        vec![number; [0, 1, 2, 80][usize::from(number % 4)]]
    }

    fn check(&self) {
        let Rig { reader, log, committed, .. } = &self.rig;
        self.rig.check();
        if self.rig.options.separate_value_bytes < usize::MAX {
            return;
        }

        let length = |len: usize| len as u64 + if len < 128 { 1 } else { 2 };
        let rows = committed.iter().map(|(key, (head, body))| [key, head, body]);
        let live: u64 = rows
            .map(|row @ [.., body]| {
                let checksum = if body.is_empty() { 0 } else { 4 };
                2 + row.map(|part| length(part.len())).iter().sum::<u64>() + checksum
            })
            .sum();
        assert_eq!(reader.usage().live_bytes, live);

        let start = reader.chain().start();
        let mut chain = Chain::empty_at(start);
        let mut log_bytes = 0;
        while chain.end() < Slot(log.len() as u64) {
            for entry in reader.entries(chain.end(), 3000).unwrap() {
                assert!(entry.batch.expose() == log[chain.end().0 as usize].batch.expose());
                chain.push(&entry.tag);
                let header = postcard::from_bytes::<[u64; 15]>(entry.batch.expose());
                log_bytes +=
                    122 + entry.batch.len() as u64 + header.map_or(0, |[.., padding]| padding);
            }
        }
        assert_eq!((chain, log_bytes), (reader.chain(), reader.usage().log_bytes));
    }

    fn check_held(&mut self) {
        let next = (self.rig.reader.snapshot(), self.rig.committed.clone(), false);
        if let Some((snapshot, expected, replaced)) = self.held.replace(next) {
            match contents(&snapshot) {
                Ok(map) => assert!(map == expected, "an old snapshot changed"),
                Err(error) => assert!(replaced, "an old snapshot failed: {error}"),
            }
        }
    }

    /// A crash loses what was not synced, and never leaves damage.
    fn crash(&mut self) {
        if let Some(disk) = &self.disk {
            let Store { flusher, maintainer, .. } = &mut self.rig.store;
            disk.cut_power_after(self.rng.random_range(0..12));
            let _ = maintainer.work();
            let _ = flusher.work().and_then(|()| maintainer.work());
            disk.crash(&mut self.rng);
        }
        let synced = self.rig.store.appender.synced();
        let store = self.rig.folder.open().unwrap();
        let (mut chain, suffix) = (store.reader.chain(), store.appender.uncommitted());
        let applied = chain.end().0 as usize;
        assert!(applied <= self.rig.log.len(), "an uncommitted entry was applied");
        suffix.iter().for_each(|entry| chain.push(&entry.tag));
        assert!(chain.end() >= synced && chain.end() == store.appender.synced());
        for (found, held) in suffix.iter().zip(self.rig.entries().skip(applied)) {
            let is_same = found.tag == held.tag && found.batch.expose() == held.batch.expose();
            assert!(is_same || found.tag.slot >= synced, "a synced entry was lost");
        }
        // The next leader may keep some of the suffix.
        self.rig.commit_elsewhere(self.rng.random_range(0..4));
        self.replace(store);
    }

    fn start_over(&mut self) {
        let (trim, usage) = (self.rig.reader.chain().start(), self.rig.reader.usage());
        let old_reader = self.rig.reader.clone();
        self.replace(self.rig.folder.start_over(trim).unwrap());
        assert!(matches!(old_reader.fault(), Some(Error::Replaced)));
        assert_eq!(self.rig.reader.usage().live_bytes, usage.live_bytes);
    }

    fn replace(&mut self, store: Store) {
        self.rig.resume(store);
        if self.rig.options.separate_value_bytes < usize::MAX {
            self.rig.supply_missing();
        }
        self.held.iter_mut().for_each(|held| held.2 = true);
        self.check();
    }
}
