//! A keeper's store and the records in it: batches, files, rows, and clients' commands.

use std::sync::{Arc, LazyLock};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use dealing::Entry;
use etcd_proto::request_op::Request as Operation;
use etcd_proto::*;
use rand::SeedableRng;
use rand::rngs::StdRng;
use records::{Budget, Records, Request, Retention};
use segments::{Disk, MemoryDisk};
use store::index::MemoryIndex;
use store::{Executor, Folder, Index, Options, Reader, StateMachine, Transaction, View, Work};

use crate::fixture::{disk_with_log, entry, log_on, store_options};
use crate::real_files::{pack, scratch, unpack};
use crate::{Target, encode, join, split};

const BUDGET: Budget = Budget { keys: 1000, response_bytes: 1 << 18 };

/// Each piece is a committed batch.
pub const BATCHES: Target = Target {
    name: "batches",
    seeds: || {
        let reader = Store::used().reader;
        let entries = reader.entries(reader.chain().start(), usize::MAX).unwrap();
        vec![join(entries.iter().map(|entry| entry.batch.expose().to_vec()))]
    },
    feed: |input| {
        let mut store = Store::empty();
        let applied = split(input).iter().try_for_each(|batch| store.apply(entry(0, 0, 0, batch)));
        applied.and_then(|()| store.exercise()).is_ok()
    },
};

/// Each piece is a committed batch with its values, of which some may be missing or another's.
pub const ENTRIES: Target = Target {
    name: "entries",
    seeds: || vec![join(entries_with_values().into_iter().map(encode))],
    feed: |input| {
        let mut store = Store::with_values();
        let mut entries = split(input).into_iter().filter_map(|it| wire::decode(it).ok());
        let applied = entries.try_for_each(|entry| store.apply(entry));
        applied.and_then(|()| store.exercise()).is_ok()
    },
};

/// The input is the mark of the index's checkpoint, and then each entry of the log.
pub const KEEPER_FOLDER: Target = Target {
    name: "keeper-folder",
    seeds: || {
        let Store { disk, index, .. } = Store::used();
        let mark = postcard::to_stdvec(index.latest().unwrap().mark()).unwrap();
        vec![join([mark].into_iter().chain(log_on(disk)))]
    },
    feed: |input| {
        // An index without the rows that its mark counts would be refused as damaged.
        static USED: LazyLock<Arc<MemoryIndex>> = LazyLock::new(|| Store::used().index);
        let (pieces, index) = (split(input), Arc::new(USED.fork()));
        let Ok(mark) = postcard::from_bytes(&pieces[0]) else { return false };
        index.save(Default::default(), mark, Default::default());
        Store::open(disk_with_log(&pieces[1..]), index, store_options())
            .and_then(Store::exercise)
            .is_ok()
    },
};

/// The input is the folder of a real index, with its manifests and tables. Beside a sound log, it
/// must give the true rows or an error.
pub const INDEX_FILES: Target = Target {
    name: "index-files",
    seeds: || vec![SAVED.index.clone()],
    feed: |input| {
        let folder = scratch();
        unpack(&SAVED.rest, folder.path());
        unpack(input, &folder.path().join("index"));
        let read = || rows(&Folder::lock(folder.path(), store_options())?.open()?.reader);
        read().inspect(|found| assert!(*found == SAVED.rows)).is_ok()
    },
};

/// A real folder, with a checkpoint for each slot.
struct Saved {
    index: Vec<u8>,
    rest: Vec<u8>,
    rows: Vec<Vec<u8>>,
}

static SAVED: LazyLock<Saved> = LazyLock::new(|| {
    let (used, folder) = (Store::used(), scratch());
    let options = Options { recent_bytes: 0, checkpoint_bytes: 1, ..store_options() };
    let mut store = Folder::lock(folder.path(), options).unwrap().open().unwrap();
    for entry in used.applied {
        store.applier.apply(vec![entry]).unwrap();
        while store.reader.checkpointed() < store.reader.applied() {
            store.settle().unwrap();
            std::thread::yield_now();
        }
    }
    drop(store);
    let index = pack(&folder.path().join("index"));
    std::fs::remove_dir_all(folder.path().join("index")).unwrap();
    Saved { index, rest: pack(folder.path()), rows: rows(&used.reader).unwrap() }
});

/// A key, its head, another key, and so on.
fn rows(reader: &Reader) -> store::Result<Vec<Vec<u8>>> {
    let rows = reader.snapshot().scan(&[], None).collect::<store::Result<Vec<_>>>()?;
    Ok(rows.iter().flat_map(|(key, row)| [key.to_vec(), row.head().to_vec()]).collect())
}

/// The input is the one part of the saved list of live values, without its length and checksum.
pub const LIVE_LIST: Target = Target {
    name: "live-list",
    seeds: || {
        let file = Store::with_a_saved_list().disk.open("live-list").unwrap();
        let length = u32::from_le_bytes(file.read_at(0, 4).unwrap().try_into().unwrap());
        vec![file.read_at(8, length as usize).unwrap()]
    },
    feed: |input| {
        let Store { disk, index, options, .. } = Store::with_a_saved_list();
        let [length, check] = [input.len() as u32, crc32fast::hash(input)].map(u32::to_le_bytes);
        disk.edit("live-list", |bytes| *bytes = [&length, &check, input].concat());
        Store::open(disk, index, options).and_then(Store::exercise).is_ok()
    },
};

/// The input is a row's key, its head, another key, and so on. They are then read as records.
pub const ROWS: Target = Target {
    name: "rows",
    seeds: || vec![join(rows(&Store::used().reader).unwrap())],
    feed: |input| {
        let mut store = Store::empty();
        store.execute(Arc::new(PutRows), Bytes::copy_from_slice(input)).unwrap();
        let read =
            |revision| records::read(&store.reader.snapshot(), &everything(revision), BUDGET);
        [0, 3].map(read).iter().all(Result::is_ok)
    },
};

/// Each piece is a client's request. None may be taken for a fault of the keeper.
pub const COMMANDS: Target = Target {
    name: "commands",
    seeds: || vec![join(script().iter().map(|request| request.encode().into()))],
    feed: |input| Store::empty().serve(input),
};

pub const COMMANDS_WITH_VALUES: Target = Target {
    name: "commands-with-values",
    seeds: COMMANDS.seeds,
    feed: |input| Store::with_values().serve(input),
};

pub struct Store {
    pub parts: store::Store,
    pub reader: Reader,
    /// Without this, time stands still.
    pub batch_time: Option<Duration>,
    disk: Arc<MemoryDisk>,
    index: Arc<MemoryIndex>,
    options: Options,
    applied: Vec<Entry>,
}

impl Store {
    pub fn open(
        disk: Arc<MemoryDisk>,
        index: Arc<MemoryIndex>,
        options: Options,
    ) -> store::Result<Self> {
        let folder = Folder::new(disk.clone(), index.clone(), options.clone());
        let parts = folder.open()?;
        Ok(Self {
            reader: parts.reader.clone(),
            parts,
            batch_time: None,
            disk,
            index,
            options,
            applied: Vec::new(),
        })
    }

    pub fn empty() -> Self {
        Self::open(Arc::default(), Arc::default(), store_options()).unwrap()
    }

    /// It is empty, and every body that it is given becomes a value.
    fn with_values() -> Self {
        let options = Options { separate_value_bytes: 1, ..store_options() };
        Self::open(Arc::default(), Arc::default(), options).unwrap()
    }

    fn with_a_saved_list() -> Self {
        let Self { disk, index, options, .. } = Self::with_values().after(script());
        let mut store =
            Self::open(disk, index, Options { unsaved_header_bytes: 0, ..options }).unwrap();
        store.parts.settle().unwrap();
        store
    }

    fn used() -> Self {
        Self::empty().after(script())
    }

    fn after(mut self, requests: Vec<Request>) -> Self {
        for request in requests {
            self.execute(records(), request.encode()).unwrap();
            self.parts.settle().unwrap();
        }
        self
    }

    /// Returns whether no request was rejected.
    fn serve(mut self, input: &[u8]) -> bool {
        let replies = split(input).into_iter().map(|it| self.execute(records(), it).unwrap());
        let rejected = replies.filter(|it| records::decode_reply(it.clone()).unwrap().is_err());
        let well_formed = rejected.count() == 0;
        self.exercise().unwrap();
        well_formed
    }

    /// In the next slot, whatever its tag says.
    fn apply(&mut self, Entry { batch, values, .. }: Entry) -> store::Result<()> {
        let slot = self.reader.applied();
        let previous = self.reader.chain().previous(slot).unwrap_or_default();
        let entry = Entry { batch, values, ..entry(slot.0, 1, previous.0, b"") };
        self.applied.push(entry.clone());
        self.parts.applier.apply(vec![entry])
    }

    pub fn execute(
        &mut self,
        machine: Arc<dyn StateMachine>,
        command: Bytes,
    ) -> store::Result<Bytes> {
        Ok(self.run(&mut self.executor(machine), vec![command], None)?.remove(0))
    }

    pub fn executor(&self, machine: Arc<dyn StateMachine>) -> Executor {
        Executor::new(self.reader.clone(), machine, self.options.clone(), StdRng::seed_from_u64(0))
    }

    pub fn run(
        &mut self,
        executor: &mut Executor,
        commands: Vec<Bytes>,
        chunk: Option<store::gc::Chunk>,
    ) -> store::Result<Vec<Bytes>> {
        let elapsed = self.batch_time.unwrap_or_default() * self.applied.len() as u32;
        let (now, committed) = (SystemTime::UNIX_EPOCH + elapsed, self.reader.snapshot());
        let work = Work {
            commands,
            must_not_wait: Vec::new(),
            resent: Vec::new(),
            costly: 0..usize::MAX,
            ids: Vec::new(),
            bytes_max: usize::MAX,
            chunk,
            now,
            since_last_run: self.batch_time,
            committed,
            low_on_space: false,
            history_due_bytes: 0,
            standby_low_on_space: false,
            is_acceptor_cramped: false,
            holds_clients: false,
            room: Default::default(),
        };
        let mut replies = Vec::new();
        for executed in executor.run(work)? {
            let store::Proposal { batch, values } = executed.proposal;
            self.apply(Entry { batch, values, ..entry(0, 0, 0, b"") })?;
            replies.extend(executed.replies.into_iter().map(Result::unwrap));
        }
        Ok(replies)
    }

    /// Writes, cleans, saves, starts again and reads everything.
    fn exercise(mut self) -> store::Result<()> {
        self.write_and_clean(Arc::new(PutRows), join([b"c".into(), b"head".into()]).into())?;
        let snapshot = Self::open(self.disk, self.index, self.options)?.reader.snapshot();
        snapshot.scan(&[], None).try_for_each(|row| snapshot.body(&row?.1).map(drop))
    }

    fn write_and_clean(
        &mut self,
        machine: Arc<dyn StateMachine>,
        command: Bytes,
    ) -> store::Result<()> {
        let mut executor = self.executor(machine);
        let mut gc_scanner = store::gc::Scanner::new(&executor);
        for _ in 0..3 {
            let chunk = gc_scanner.scan(&executor)?;
            self.run(&mut executor, vec![command.clone()], chunk)?;
            self.parts.maintainer.tick(Duration::from_secs(60));
            self.parts.settle()?;
        }
        Ok(())
    }
}

struct PutRows;

impl StateMachine for PutRows {
    fn execute(&self, command: Bytes, tx: &mut Transaction) -> store::Result<Bytes> {
        for [key, head] in split(&command).as_chunks().0 {
            tx.put(key, head, "body".into());
        }
        Ok(Bytes::new())
    }
}

/// A log from slot 0, in which values are created, die, and outlive their slots.
pub fn entries_with_values() -> Vec<Entry> {
    let mut store = Store::with_values().after(script());
    while store.reader.snapshot().trim().0 < 5 {
        assert!(store.applied.len() < 100, "nothing is trimmed");
        store.write_and_clean(records(), put("c").encode()).unwrap();
    }
    store.applied
}

pub fn records() -> Arc<dyn StateMachine> {
    Arc::new(Records::new(Retention { age: Duration::MAX, bytes: u64::MAX, grows: false }))
}

pub fn put(key: &'static str) -> Request {
    Request::Put(PutRequest { key: key.into(), value: "value".into(), ..Default::default() })
}

fn everything(revision: i64) -> Request {
    let (key, range_end) = ("\0".into(), "\0".into());
    Request::Range(RangeRequest { key, range_end, revision, limit: 9, ..Default::default() })
}

fn script() -> Vec<Request> {
    let delete = DeleteRangeRequest { key: "b".into(), range_end: "c".into(), prev_kv: true };
    let txn = |operation| {
        let compare = vec![Compare { key: "a".into(), ..Default::default() }];
        let success = vec![RequestOp { request: Some(operation) }];
        TxnRequest { compare, failure: success.clone(), success }
    };
    let nested = txn(Operation::RequestTxn(txn(Operation::RequestDeleteRange(delete.clone()))));
    vec![
        put("a"),
        put("b"),
        put("a"),
        Request::Txn(nested),
        put("a"),
        everything(3),
        Request::DeleteRange(delete),
        Request::Compact(CompactionRequest { revision: 2 }),
    ]
}
