//! Plays the keeper: gives batches their slots, commits them, and tracks what the map should be.

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use config::Tuning;
use dealing::{Entry, Seed};
use paxos::{Address, ClusterId, DealingId, ShardId, Slot, Tag};
use segments::MemoryDisk;
use store::gc::{Chunk, Scanner};
use store::index::MemoryIndex;
use store::{Executor, Folder, Options, Proposal, Reader, Reply, Store, Work};

use crate::script::{Map, Script, Step, contents, encode, follow};

pub struct Rig {
    pub options: Options,
    pub store: Store,
    pub reader: Reader,
    pub executor: Executor,
    pub gc_scanner: Scanner,
    pub folder: Folder,
    /// Every committed entry, trimmed or not.
    pub log: Vec<Entry>,
    pub committed: Map,
    pub low_on_space: bool,
    pub run_bytes_max: usize,
    in_flight: VecDeque<(Entry, Vec<Vec<Step>>)>,
    ahead: Map,
    term: u64,
    now: SystemTime,
}

/// A store that levels off at `segments` segments of `segment_bytes`, and keeps all bodies in them.
pub fn options(segment_bytes: u64, segments: u64) -> Options {
    let tuning = Tuning {
        segment_bytes,
        log_bytes_floor: segments * segment_bytes,
        reserve_bytes: 0,
        separate_value_bytes: usize::MAX,
        ..Tuning::default()
    };
    Options { segment_bytes, ..Options::new(ClusterId(7), ShardId(0), &tuning) }
}

pub fn in_memory(options: &Options) -> (Folder, Arc<MemoryDisk>, Arc<MemoryIndex>) {
    let (disk, index) = (Arc::new(MemoryDisk::new()), Arc::new(MemoryIndex::new()));
    (Folder::new(disk.clone(), index.clone(), options.clone()), disk, index)
}

/// A file's bytes, and then all that its keeper could decrypt of them.
pub fn read_decrypted(file: &Path) -> Vec<u8> {
    let stored = std::fs::read(file).unwrap_or_default();
    [&stored[..], &store::Keyring::default().reveal(&stored)].concat()
}

pub fn files(folder: &Path) -> Vec<PathBuf> {
    let paths = std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

impl Rig {
    pub fn new(folder: Folder, options: Options) -> Self {
        let store = folder.open().unwrap();
        let reader = store.reader.clone();
        let executor =
            Executor::new(reader.clone(), Arc::new(Script), options.clone(), rand::make_rng());
        Self {
            gc_scanner: Scanner::new(&executor),
            executor,
            options,
            store,
            reader,
            folder,
            log: Vec::new(),
            committed: Map::new(),
            low_on_space: false,
            run_bytes_max: usize::MAX,
            in_flight: VecDeque::new(),
            ahead: Map::new(),
            term: 1,
            now: SystemTime::UNIX_EPOCH,
        }
    }

    /// Takes over a store that was just opened, and feeds it the committed entries that it lacks.
    pub fn resume(&mut self, store: Store) {
        (self.reader, self.store) = (store.reader.clone(), store);
        self.store.applier.apply(self.log[self.reader.applied().0 as usize..].to_vec()).unwrap();
        self.change_leader();
    }

    /// Gives the store the values that it lacks, as another keeper would.
    pub fn supply_missing(&mut self) {
        self.settle();
        let missing = self.reader.missing(Address::default(), usize::MAX).into_iter();
        let value = |it: Address| self.log[it.slot.0 as usize].value(it).unwrap().clone();
        self.reader.supply(missing.map(value).collect());
        self.settle();
        assert!(self.reader.is_whole());
    }

    /// The committed entries, then those in flight.
    pub fn entries(&self) -> impl Iterator<Item = &Entry> {
        self.log.iter().chain(self.in_flight.iter().map(|(entry, _)| entry))
    }

    /// Commits batches in flight, and tells no store.
    pub fn commit_elsewhere(&mut self, batches: usize) {
        for (entry, commands) in self.in_flight.drain(..batches.min(self.in_flight.len())) {
            commands.iter().for_each(|steps| drop(follow(&mut self.committed, steps)));
            self.log.push(entry);
        }
    }

    /// Loses the batches in flight.
    pub fn change_leader(&mut self) {
        self.in_flight.clear();
        self.store.appender.truncate(Slot(self.log.len() as u64));
        self.ahead = self.committed.clone();
        self.term += 1;
        self.propose(Proposal::default(), Vec::new());
        self.commit(1);
        self.executor = Executor::new(
            self.reader.clone(),
            Arc::new(Script),
            self.options.clone(),
            rand::make_rng(),
        );
        self.gc_scanner = Scanner::new(&self.executor);
    }

    /// Checks each reply, and leaves the batches in flight.
    pub fn execute(&mut self, commands: Vec<Vec<Step>>, chunk: Option<Chunk>) {
        let count = commands.len();
        let replies = self.run(commands, chunk);
        assert!(replies.len() == count && replies.iter().all(Result::is_ok));
    }

    /// The same, for commands that may not all fit.
    pub fn run(&mut self, commands: Vec<Vec<Step>>, chunk: Option<Chunk>) -> Vec<Reply> {
        let work = Work { chunk, ..self.work(commands.iter().map(encode).collect()) };
        let (mut commands, mut replies) = (commands.into_iter(), Vec::new());
        for executed in self.executor.run(work).unwrap() {
            assert!(executed.replies.len() <= self.options.batch_commands_max);
            let mut batched = Vec::new();
            for (reply, steps) in executed.replies.iter().zip(&mut commands) {
                if let Ok(reply) = reply {
                    assert!(*reply == follow(&mut self.ahead, &steps), "a command read wrongly");
                    batched.push(steps);
                }
            }
            self.propose(executed.proposal, batched);
            replies.extend(executed.replies);
        }
        self.gc_scanner.consult(&self.executor.standing());
        replies
    }

    pub fn work(&self, commands: Vec<Bytes>) -> Work {
        Work {
            committed: self.reader.snapshot(),
            commands,
            must_not_wait: Vec::new(),
            resent: Vec::new(),
            costly: 0..usize::MAX,
            ids: Vec::new(),
            bytes_max: self.run_bytes_max,
            chunk: None,
            now: self.now,
            since_last_run: None,
            low_on_space: self.low_on_space,
            history_due_bytes: if self.low_on_space { u64::MAX } else { 0 },
            standby_low_on_space: false,
            is_acceptor_cramped: false,
            holds_clients: false,
            room: Default::default(),
        }
    }

    pub fn commit(&mut self, batches: usize) {
        let first = self.log.len();
        self.commit_elsewhere(batches);
        self.store.applier.apply(self.log[first..].to_vec()).unwrap();
    }

    /// Takes one command all the way to the disk, after the jobs that are due. Returns how
    /// many those were.
    pub fn write(&mut self, steps: Vec<Step>) -> usize {
        let jobs = self.collect_garbage();
        self.execute(vec![steps], None);
        self.commit(usize::MAX);
        self.settle();
        jobs
    }

    /// Lets time pass until nothing more happens.
    pub fn idle(&mut self) {
        for _ in 0..1000 {
            let slots = self.log.len();
            self.pass(Duration::from_millis(200));
            self.execute(Vec::new(), None);
            if self.collect_garbage() == 0 && self.log.len() == slots {
                return self.settle();
            }
        }
        panic!("an idle store goes on working");
    }

    pub fn pass(&mut self, time: Duration) {
        self.now += time;
        self.store.maintainer.tick(time);
    }

    pub fn settle(&mut self) {
        self.store.settle().unwrap();
    }

    pub fn check(&self) {
        assert!(contents(&self.reader.snapshot()).unwrap() == self.committed, "the map is wrong");
        self.reader.snapshot().check_totals().unwrap();
    }

    pub fn collect_garbage(&mut self) -> usize {
        let mut jobs = 0;
        while let Some(chunk) = self.gc_scanner.scan(&self.executor).unwrap() {
            self.execute(Vec::new(), Some(chunk));
            self.commit(usize::MAX);
            jobs += 1;
        }
        jobs
    }

    pub fn propose(&mut self, Proposal { batch, values }: Proposal, commands: Vec<Vec<Step>>) {
        let last = self.in_flight.back().map(|(entry, _)| entry).or(self.log.last());
        let tag = Tag {
            cluster: self.options.cluster,
            shard: self.options.shard,
            slot: last.map_or(Slot(0), |last| last.tag.slot + 1),
            dealing: DealingId(self.term),
            previous: last.map_or(DealingId(0), |last| last.tag.dealing),
        };
        let entry = Entry { tag, seed: Seed::random(&mut rand::rng()), batch, values };
        self.store.appender.append(entry.clone());
        self.in_flight.push_back((entry, commands));
    }
}
