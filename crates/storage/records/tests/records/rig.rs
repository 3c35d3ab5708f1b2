//! A keeper with no one to agree with: batches commit when the test says so.

use std::cell::Cell;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use config::Tuning;
use dealing::{Entry, Seed};
use etcd_proto::request_op::Request as Operation;
use etcd_proto::*;
use paxos::{ClusterId, DealingId, ShardId, Slot, Tag};
use prost::Message;
use records::{Budget, Failure, Records, Rejection, Request, Retention};
use store::gc::Scanner;
use store::{Executor, Folder, Options, Reader, StateMachine, Store, Uptime, View, Work};
use tempfile::TempDir;

pub const FOREVER: Retention = Retention { age: Duration::MAX, bytes: u64::MAX, grows: false };
pub const UNLIMITED: Budget = Budget { keys: usize::MAX, response_bytes: usize::MAX };

pub type Outcome = Result<Bytes, Rejection>;

thread_local! {
    /// Of the machine that the test's rig leads on.
    pub static UPTIME: Cell<Option<Uptime>> = const { Cell::new(None) };
}

pub struct Rig {
    pub now: SystemTime,
    pub since_last_run: Option<Duration>,
    pub low_on_space: bool,
    pub holds_clients: bool,
    pub room: paxos::Room,
    /// Whether commands get only the work of a first try. One that needs more has no outcome.
    pub is_first_try: bool,
    pub reader: Reader,
    /// The bytes of all batches so far.
    pub logged_bytes: usize,
    machine: Arc<Records>,
    executor: Executor,
    gc_scanner: Scanner,
    store: Store,
    in_flight: VecDeque<Entry>,
    next_slot: Slot,
    shard: ShardId,
    _folder: TempDir,
}

impl Rig {
    pub fn new(retention: Retention) -> Self {
        Self::tuned(retention, Tuning::default())
    }

    pub fn tuned(retention: Retention, tuning: Tuning) -> Self {
        let tuning = Tuning { reserve_bytes: 1, ..tuning };
        let options = Options::new(ClusterId(1), ShardId(0), &tuning);
        let options = Options { derive: Some(records::derive), ..options };
        Self::in_folder(TempDir::new().unwrap(), retention, options)
    }

    /// Saves what is committed, and opens the store again.
    pub fn restart(self, retention: Retention, options: Options) -> Self {
        Self::in_folder(self.close(), retention, options)
    }

    pub fn close(mut self) -> TempDir {
        self.commit();
        self.save();
        self._folder
    }

    pub fn in_folder(folder: TempDir, retention: Retention, options: Options) -> Self {
        let store = Folder::lock(folder.path(), options.clone()).unwrap().open().unwrap();
        let (reader, shard) = (store.reader.clone(), options.shard);
        let machine = Arc::new(Records::new(retention));
        let options = Options { uptime: || UPTIME.get(), ..options };
        let executor = Executor::new(reader.clone(), machine.clone(), options, rand::make_rng());
        Self {
            now: SystemTime::UNIX_EPOCH + Duration::from_secs(1_800_000_000),
            since_last_run: None,
            low_on_space: false,
            holds_clients: false,
            room: Default::default(),
            is_first_try: false,
            gc_scanner: Scanner::new(&executor),
            machine,
            executor,
            next_slot: reader.applied(),
            shard,
            reader,
            logged_bytes: 0,
            store,
            in_flight: VecDeque::new(),
            _folder: folder,
        }
    }

    /// Executes, along with any housekeeping and cleaning that is due, but commits nothing.
    pub fn execute(&mut self, commands: Vec<Bytes>) -> Vec<Outcome> {
        let replies = self.replies(commands).into_iter();
        let mut outcomes =
            Vec::from_iter(replies.map(|reply| records::decode_reply(reply).unwrap()));
        for &(position, lack) in self.executor.refused() {
            assert_eq!(lack, store::Lack::Space);
            outcomes.insert(position, Err(records::Rejection::NoSpace));
        }
        outcomes
    }

    /// Returns false if the request is told to come back after some cleaning.
    pub fn offer(&mut self, request: Request) -> bool {
        let reply = self.replies(vec![request.encode()]).pop();
        self.commit();
        assert!(self.executor.refused().iter().all(|it| it.1 == store::Lack::Cleaning));
        reply.map(|reply| records::decode_reply(reply).unwrap().unwrap()).is_some()
    }

    pub fn replies(&mut self, commands: Vec<Bytes>) -> Vec<Bytes> {
        let chunk = self.gc_scanner.scan(&self.executor).unwrap();
        let committed = self.reader.snapshot();
        let work = Work {
            committed,
            commands,
            must_not_wait: Vec::new(),
            resent: Vec::new(),
            costly: if self.is_first_try { 0..0 } else { 0..usize::MAX },
            ids: Vec::new(),
            bytes_max: usize::MAX,
            chunk,
            now: self.now,
            since_last_run: self.since_last_run,
            low_on_space: self.low_on_space,
            history_due_bytes: if self.low_on_space { u64::MAX } else { 0 },
            standby_low_on_space: false,
            is_acceptor_cramped: false,
            holds_clients: self.holds_clients,
            room: self.room,
        };
        let mut replies = Vec::new();
        for executed in self.executor.run(work).unwrap() {
            let (slot, dealing) = (self.next_slot, DealingId::default());
            let tag =
                Tag { cluster: ClusterId(1), shard: self.shard, slot, dealing, previous: dealing };
            self.next_slot = slot + 1;
            self.logged_bytes += executed.proposal.batch.len();
            self.logged_bytes +=
                executed.proposal.values.iter().map(|it| it.body.len()).sum::<usize>();
            let seed = Seed::random(&mut rand::rng());
            self.in_flight.push_back(Entry {
                tag,
                seed,
                batch: executed.proposal.batch,
                values: executed.proposal.values,
            });
            replies.extend(executed.replies.into_iter().map(Result::unwrap));
        }
        replies
    }

    pub fn commit(&mut self) {
        self.store.applier.apply(self.in_flight.drain(..).collect()).unwrap();
    }

    /// Loses what is not committed, and goes on as a new leader would.
    pub fn begin_term(&mut self, retention: Retention) {
        self.lead_with(Records::new(retention));
    }

    pub fn lead_with(&mut self, machine: Records) {
        self.machine = Arc::new(machine);
        self.lead_again();
    }

    /// As a keeper does after it has applied something.
    pub fn follow(&mut self) {
        self.machine.follow(&self.reader.snapshot()).unwrap();
    }

    /// A new term in the same process.
    pub fn lead_again(&mut self) {
        let options = Options::new(ClusterId(1), ShardId(0), &Tuning::default());
        let machine = self.machine.clone();
        self.executor = Executor::new(self.reader.clone(), machine, options, rand::make_rng());
        self.gc_scanner = Scanner::new(&self.executor);
        self.next_slot = self.reader.snapshot().applied();
        self.in_flight.clear();
    }

    /// Commits a row as some other release would have stored it.
    pub fn plant(&mut self, key: &[u8], head: Vec<u8>) {
        self.plant_all(vec![[key.to_vec(), head, Vec::new()]]);
    }

    /// Commits the rows in a file of `protocol-12/`. A line has a key, a head and a body, in hex.
    pub fn plant_old(&mut self, file: &str) {
        let row = |line: &str| {
            let mut parts = line.split(' ').map(|it| hex::decode(it).unwrap());
            [(); 3].map(|()| parts.next().unwrap_or_default())
        };
        self.plant_all(file.lines().map(row).collect());
    }

    fn plant_all(&mut self, rows: Vec<[Vec<u8>; 3]>) {
        struct Planter(Vec<[Vec<u8>; 3]>);
        impl StateMachine for Planter {
            fn execute(&self, _: Bytes, tx: &mut store::Transaction) -> store::Result<Bytes> {
                self.0.iter().for_each(|[key, head, body]| tx.put(key, head, body.clone().into()));
                Ok(Bytes::new())
            }
        }
        let options = Options::new(ClusterId(1), self.shard, &Tuning::default());
        self.executor =
            Executor::new(self.reader.clone(), Arc::new(Planter(rows)), options, rand::make_rng());
        self.replies(vec![Bytes::new()]);
        self.commit();
        self.lead_again();
    }

    pub fn save(&mut self) {
        self.store.settle().unwrap();
    }

    /// Waits for the index's thread. The options must ask for a checkpoint after every batch.
    pub fn await_checkpoint(&mut self) {
        while self.reader.checkpointed() < self.reader.applied() {
            self.save();
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    /// One turn of the maintainer.
    pub fn maintain(&mut self) {
        self.store.maintainer.work().unwrap();
    }

    pub fn write(&mut self, request: Request) -> Outcome {
        let outcome = self.execute(vec![request.encode()]).remove(0);
        self.commit();
        outcome
    }

    pub fn write_all(&mut self, requests: impl IntoIterator<Item = Request>) {
        let outcomes = self.execute(requests.into_iter().map(|request| request.encode()).collect());
        assert!(outcomes.iter().all(Result::is_ok));
        self.commit();
    }

    /// Idles until nothing more is written.
    pub fn settle(&mut self) {
        for _ in 0..10_000 {
            self.commit();
            self.execute(Vec::new());
            if self.in_flight.is_empty() {
                return;
            }
        }
        panic!("an idle store keeps writing");
    }

    pub fn read(&self, request: &Request, budget: Budget) -> Outcome {
        records::read(&self.reader.snapshot(), request, budget).map_err(|failure| match failure {
            Failure::Rejected(rejection) => rejection,
            Failure::Fault(fault) => panic!("{fault}"),
        })
    }

    pub fn value_at(&self, key: &str, revision: i64) -> Result<Option<Bytes>, Rejection> {
        let range = RangeRequest { key: bytes(key), revision, ..Default::default() };
        let response = RangeResponse::decode(self.read(&Request::Range(range), UNLIMITED)?);
        Ok(response.unwrap().kvs.pop().map(|record| record.value))
    }

    pub fn revision(&self) -> i64 {
        records::revision(&self.reader.snapshot()).unwrap()
    }

    pub fn history(&self) -> records::History {
        records::History::of(&self.reader.snapshot()).unwrap()
    }

    /// Also checks that every write stated truly what it replaced.
    pub fn rows(&self) -> usize {
        let snapshot = self.reader.snapshot();
        let rows = snapshot.scan(&[], None).map(Result::unwrap);
        let sizes: Vec<_> = rows.map(|(key, row)| row.footprint(&key).bytes() as u64).collect();
        assert_eq!(self.reader.usage().live_bytes, sizes.iter().sum());
        sizes.len()
    }
}

pub fn bytes(text: impl ToString) -> Bytes {
    text.to_string().into()
}

pub fn put(key: impl ToString, value: impl Into<Bytes>) -> Request {
    Request::Put(PutRequest { key: bytes(key), value: value.into(), ..Default::default() })
}

pub fn delete(key: impl ToString, range_end: &str) -> Request {
    let (key, range_end) = (bytes(key), bytes(range_end));
    Request::DeleteRange(DeleteRangeRequest { key, range_end, prev_kv: false })
}

pub fn compact(revision: i64) -> Request {
    Request::Compact(CompactionRequest { revision })
}

pub fn everything() -> RangeRequest {
    RangeRequest { key: bytes("\0"), range_end: bytes("\0"), ..Default::default() }
}

pub fn txn(requests: impl IntoIterator<Item = Request>) -> Request {
    let success = requests.into_iter().map(operation).collect();
    Request::Txn(TxnRequest { success, ..Default::default() })
}

pub fn operation(request: Request) -> RequestOp {
    let request = match request {
        Request::Range(range) => Operation::RequestRange(range),
        Request::Put(put) => Operation::RequestPut(put),
        Request::DeleteRange(delete) => Operation::RequestDeleteRange(delete),
        Request::Txn(txn) => Operation::RequestTxn(txn),
        Request::Compact(_) => panic!("not an operation"),
    };
    RequestOp { request: Some(request) }
}
