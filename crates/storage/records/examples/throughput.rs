//! Measures the record store alone, without a cluster, in CPU time for each write.
//!
//! ```text
//! cargo run --release -p records --example throughput -- DIR --keys 100000 --puts 600000
//! ```
//!
//! It inserts `--keys` records, overwrites them, reads some, then opens the store again.

use std::collections::{BTreeMap, VecDeque};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use clap::Parser;
use config::Tuning;
use dealing::{Entry, Seed};
use etcd_proto::request_op::Request as Operation;
use etcd_proto::{DeleteRangeRequest, PutRequest, RangeRequest, RequestOp, TxnRequest};
use paxos::{ClusterId, ShardId, Tag};
use rand::RngExt;
use rand_distr::Zipf;
use records::{Budget, Records, Request, RequestId, ResponseLimit, Retention, Sealing};
use rustix::time::{ClockId, clock_gettime};
use store::gc::Scanner;
use store::{Applier, Executor, Folder, Options, Pipeline, Reader, Result, Standing, Store, Work};
use store::{ClientId, Keyring, StateMachine};

/// As in the server.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const RECORDS_PER_PATIENT: u64 = 10;
/// How many runs a round trip of 25 ms holds.
const RUNS_IN_FLIGHT: usize = 8;
/// A quarter of a second at peak.
const BURST_PUTS: u64 = 10_000;
const READS: u64 = 20_000;

#[derive(Parser)]
struct Args {
    dir: PathBuf,
    #[arg(long)]
    keys: u64,
    #[arg(long)]
    puts: u64,
    /// Transactions that follow them. Each counts and deletes a range of two records, and puts two.
    #[arg(long, default_value_t = 0)]
    replaces: u64,
    #[arg(long, default_value_t = 8192)]
    value_bytes: usize,
    /// The exponent of Zipf's law over patients. Zero is uniform.
    #[arg(long, default_value_t = 0.99)]
    skew: f64,
    /// The default is 3 ms of 40,000 writes a second.
    #[arg(long, default_value_t = 120)]
    commands_per_run: u64,
    #[arg(long, default_value_t = Tuning::default().cache_bytes)]
    cache_bytes: u64,
    /// Gives each put a request id. They age as at 40,000 puts a second, so 26 million are kept.
    #[arg(long)]
    request_ids: bool,
    /// Keys of 6 bytes in place of 33, so that twice as many fit on a disk.
    #[arg(long)]
    short_keys: bool,
    /// So many of the keys are there from an earlier run.
    #[arg(long, default_value_t = 0)]
    loaded: u64,
}

/// Does every job but the flusher's on one thread, and times each.
struct Leader<'a> {
    args: &'a Args,
    machine: Arc<Records>,
    pipeline: Pipeline,
    standing: Standing,
    gc_scanner: Scanner,
    applier: Applier,
    reader: Reader,
    in_flight: VecDeque<Vec<Entry>>,
    flusher_micros: &'a AtomicU64,
}

impl Leader<'_> {
    fn write(
        &mut self,
        name: &str,
        puts: u64,
        mut request: impl FnMut(u64) -> Request,
    ) -> Result<()> {
        if puts == 0 {
            return Ok(());
        }
        let [mut cleaning, mut executing, mut applying] = [const { Vec::new() }; 3];
        let value_bytes_min = Tuning::default().separate_value_bytes;
        let sealing = Sealing { sealer: Default::default(), value_bytes_min };
        let elsewhere = || cpu(ClockId::ProcessCPUTime).saturating_sub(cpu(ClockId::ThreadCPUTime));
        let (before, mut done, mut logged) = (elsewhere(), 0, BTreeMap::<_, u64>::new());
        let busy = meters::Busy::new(0, "executor");
        let (start, busy_before) = (Instant::now(), busy.total());
        let mut longest_stall = Duration::ZERO;
        while done < puts {
            let stalled_at = Instant::now();
            while self.reader.usage().unwritten_bytes > 64 << 20 {
                thread::sleep(Duration::from_millis(1));
            }
            longest_stall = longest_stall.max(stalled_at.elapsed());
            self.gc_scanner.consult(&self.standing);
            while let Some(job) = self.gc_scanner.next_job() {
                self.gc_scanner.finish(timed(&mut cleaning, || job.run())?);
            }
            let chunk = self.gc_scanner.take_chunk();
            let count =
                if self.standing.clients_must_wait(0) { 0 } else { self.args.commands_per_run };
            if count == 0 && chunk.is_none() {
                thread::sleep(Duration::from_millis(1));
            }
            let commands = (done..done + count).map(|put| {
                let (put, mut command) = (request(put), Vec::new());
                if self.args.request_ids {
                    let id = rand::random::<[u8; 16]>();
                    let id = RequestId::new(("clinic", ClientId(0)), &id, &put, &[]);
                    id.expect("it is short").encode(&mut command);
                }
                put.seal_within(ResponseLimit::Full, sealing, &mut rand::rng(), &mut command);
                command.into()
            });
            let commands = commands.collect();
            done += count;

            let committed = self.reader.snapshot();
            let work = Work {
                committed,
                commands,
                must_not_wait: Vec::new(),
                resent: Vec::new(),
                costly: 0..usize::MAX,
                ids: Vec::new(),
                bytes_max: usize::MAX,
                chunk,
                now: SystemTime::now(),
                since_last_run: Some(Duration::from_secs(count) / 40_000),
                low_on_space: false,
                history_due_bytes: 0,
                standby_low_on_space: false,
                is_acceptor_cramped: false,
                holds_clients: false,
                room: Default::default(),
            };
            let first = self.reader.applied() + self.in_flight.iter().flatten().count() as u64;
            let ran = timed(&mut executing, || self.pipeline.job(work, u64::MAX).run())?;
            self.standing = ran.standing;
            let entries = ran.batches.into_iter().zip(0..).map(|(executed, n)| {
                *logged.entry(done / BURST_PUTS).or_default() += executed.proposal.weight() as u64;
                let tag = Tag { slot: first + n, ..Tag::default() };
                Entry {
                    tag,
                    seed: Seed::random(&mut rand::rng()),
                    batch: executed.proposal.batch,
                    values: executed.proposal.values,
                }
            });
            self.in_flight.push_back(entries.collect());
            if self.in_flight.len() > RUNS_IN_FLIGHT {
                let committed = self.in_flight.pop_front().expect("it is not empty");
                timed(&mut applying, || {
                    self.applier.apply(committed)?;
                    self.machine.follow(&self.reader.snapshot())
                })?;
            }
        }

        let each = logged.values().sum::<u64>() / done.max(1);
        let burst = logged.values().max().map_or(0, |bytes| bytes / BURST_PUTS.min(done));
        println!("{name}: {each} bytes logged for each, and {burst} in the worst burst");
        println!(
            "  {:.0} a second, with the next three jobs on one thread",
            done as f64 / start.elapsed().as_secs_f64()
        );
        println!("  the disk and the index held it up for {longest_stall:.1?} at most");
        report("execute", executing, done);
        let in_order = (busy.total() - busy_before).as_secs_f64() * 1e6 / done as f64;
        println!("  in order {in_order:5.2} µs of that, by the wall clock");
        report("apply", applying, done);
        report("gc", cleaning, done);
        let flusher = self.flusher_micros.swap(0, Relaxed) as f64;
        let index = elsewhere().saturating_sub(before).as_micros() as f64 - flusher;
        let [flusher, index] = [flusher, index].map(|micros| micros / done as f64);
        println!("  flusher   {flusher:5.2} µs, and other threads {index:.2} µs");
        Ok(())
    }

    /// Keys only, so that it is the index that is measured.
    fn read(&self, mut record: impl FnMut() -> u64) {
        let budget = Budget { keys: usize::MAX, response_bytes: usize::MAX };
        println!("read:");
        for (name, whole_patient) in [("record", false), ("patient", true)] {
            let mut times = Vec::new();
            for _ in 0..READS {
                let (mut key, mut end) = (self.args.key(record()), Vec::new());
                if whole_patient {
                    key.truncate(key.iter().rposition(|&it| it == b'/').expect("it has a patient"));
                    end = [&key[..], b"0"].concat();
                }
                let (key, range_end) = (key.into(), end.into());
                let range = RangeRequest { key, range_end, keys_only: true, ..Default::default() };
                let read =
                    || records::read(&self.reader.snapshot(), &Request::Range(range), budget);
                assert!(timed(&mut times, read).is_ok());
            }
            report(name, times, READS);
        }
    }
}

fn main() -> Result<()> {
    let args = Args::parse();
    let (history_bytes, cache_bytes) = (Some(128 << 20), args.cache_bytes);
    let tuning = Tuning { history_bytes, cache_bytes, ..Tuning::default() };
    let options = Options::new(ClusterId::default(), ShardId::default(), &tuning);
    // A fixed key, so that a later run can open the store.
    let options = Options { keyring: Keyring::new([&Default::default()]), ..options };
    load(&args, &options, Retention::from(&tuning))?;

    let status = std::fs::read_to_string("/proc/self/status")?;
    status.lines().filter(|line| line.starts_with("VmHWM")).for_each(|line| println!("{line}"));

    let start = Instant::now();
    let store = Folder::lock(&args.dir, options)?.open()?;
    println!("opened again in {:.2?}", start.elapsed());
    if args.request_ids {
        let (machine, snapshot) = (Records::new(Retention::from(&tuning)), store.reader.snapshot());
        // Each call takes in 512 pages, of at least 16 ids.
        let calls = (args.keys + args.puts).div_ceil(512 * 16);
        let start = cpu(ClockId::ThreadCPUTime);
        (0..calls).try_for_each(|_| machine.follow(&snapshot))?;
        println!("ids loaded in {:.2?} of CPU", cpu(ClockId::ThreadCPUTime) - start);
    }
    Ok(())
}

fn load(args: &Args, options: &Options, retention: Retention) -> Result<()> {
    let folder = Folder::lock(&args.dir, options.clone())?;
    let Store { applier, mut flusher, mut maintainer, reader, .. } = folder.open()?;
    let machine = Arc::new(Records::new(retention));
    let executor =
        Executor::new(reader.clone(), machine.clone(), options.clone(), rand::make_rng());
    let (done, flusher_micros) = (AtomicBool::new(false), &AtomicU64::new(0));
    let (gc_scanner, in_flight) = (Scanner::new(&executor), VecDeque::new());
    let (standing, pipeline) = (executor.standing(), Pipeline::new(executor));
    let mut leader = Leader {
        args,
        machine,
        pipeline,
        standing,
        gc_scanner,
        applier,
        reader,
        in_flight,
        flusher_micros,
    };

    let patients = Zipf::new((args.keys / RECORDS_PER_PATIENT) as f64, args.skew);
    let (patients, mut rng) = (patients.expect("at least one patient"), rand::rng());
    let mut popular = || {
        let patient = rng.sample(patients) as u64 - 1;
        patient * RECORDS_PER_PATIENT + rng.random_range(0..RECORDS_PER_PATIENT)
    };
    let value = Bytes::from(vec![7; args.value_bytes]);
    let put = |record| PutRequest {
        key: args.key(record).into(),
        value: value.clone(),
        ..Default::default()
    };
    let replace = |record: u64| {
        let first = record - (record % RECORDS_PER_PATIENT).saturating_sub(5);
        let [key, range_end] = [first + 2, first + 4].map(|it| args.key(it).into());
        let count = RangeRequest {
            key: Bytes::clone(&key),
            range_end: range_end.clone(),
            count_only: true,
            ..Default::default()
        };
        let steps = [
            Operation::RequestRange(count),
            Operation::RequestDeleteRange(DeleteRangeRequest { key, range_end, prev_kv: false }),
            Operation::RequestPut(put(first)),
            Operation::RequestPut(put(first + 1)),
        ];
        let success = steps.map(|it| RequestOp { request: Some(it) }).into();
        Request::Txn(TxnRequest { success, ..Default::default() })
    };
    thread::scope(|scope| {
        scope.spawn(|| {
            let (mut counted, mut ticked) = (Duration::ZERO, Instant::now());
            while !done.load(Relaxed) && flusher.work().and_then(|()| maintainer.work()).is_ok() {
                let before = std::mem::replace(&mut counted, cpu(ClockId::ThreadCPUTime));
                flusher_micros.fetch_add((counted - before).as_micros() as u64, Relaxed);
                thread::sleep(Duration::from_millis(2));
                if ticked.elapsed() > Duration::from_millis(50) {
                    maintainer.tick(std::mem::replace(&mut ticked, Instant::now()).elapsed());
                }
            }
        });
        let written = leader
            .write("insert", args.keys - args.loaded, |it| Request::Put(put(args.loaded + it)));
        let written = written
            .and_then(|()| leader.write("overwrite", args.puts, |_| Request::Put(put(popular()))));
        let written =
            written.and_then(|()| leader.write("replace", args.replaces, |_| replace(popular())));
        done.store(true, Relaxed);
        written
    })?;
    leader.read(popular);
    Ok(())
}

impl Args {
    /// Patients are scattered over the keys.
    fn key(&self, record: u64) -> Vec<u8> {
        let patient = (record / RECORDS_PER_PATIENT).wrapping_mul(0x9e3779b97f4a7c15);
        let number = record % RECORDS_PER_PATIENT;
        match self.short_keys {
            true => [&(patient as u32).to_be_bytes()[..], &[b'/', number as u8]].concat(),
            false => format!("patient/{patient:016x}/record-{number}").into(),
        }
    }
}

fn cpu(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().expect("CPU time is not negative")
}

fn timed<T>(times: &mut Vec<Duration>, job: impl FnOnce() -> T) -> T {
    let start = cpu(ClockId::ThreadCPUTime);
    let result = job();
    times.push(cpu(ClockId::ThreadCPUTime) - start);
    result
}

fn report(job: &str, mut times: Vec<Duration>, requests: u64) {
    times.sort();
    let each = times.iter().sum::<Duration>().as_secs_f64() * 1e6 / requests as f64;
    if let Some((p99, max)) = times.get(times.len() * 99 / 100).zip(times.last()) {
        println!("  {job:8} {each:5.2} µs; of a call, p99 {p99:.1?} and at most {max:.1?}");
    }
}
