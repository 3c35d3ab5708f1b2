#![allow(clippy::all)]
use bytes::{Buf, Bytes};
use keeper::messages::Message;
use keeper::*;
use paxos::acceptor::{Effect, Seat};
use paxos::*;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use segments::MemoryDisk;
use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use store::{StateMachine, Transaction};
use wire::Message as _;

fn opt(name: &str, default: f64) -> f64 {
    std::env::args()
        .filter_map(|it| it.strip_prefix(&format!("{name}="))?.parse().ok())
        .last()
        .unwrap_or(default)
}
fn ms(it: f64) -> Duration {
    Duration::from_secs_f64(it / 1e3)
}
struct M(records::Records);
impl StateMachine for M {
    fn execute(&self, c: Bytes, tx: &mut Transaction) -> store::Result<Bytes> {
        self.0.execute(c.slice(4..), tx)
    }
    fn connection_of(&self, mut c: &[u8]) -> u32 {
        c.get_u32()
    }
    fn visit_values(&self, c: &Bytes, v: &mut dyn FnMut(dealing::Sealed)) {
        self.0.visit_values(&c.slice(4..), v)
    }
    fn housekeep(&self, tx: &mut Transaction) -> store::Result<()> {
        self.0.housekeep(tx)
    }
    fn history_bytes(&self, tx: &Transaction) -> store::Result<u64> {
        self.0.history_bytes(tx)
    }
}
enum P {
    Req(Request),
    Rep(Reply),
    Msg(Message),
    Hang(Ballot),
}
enum E {
    Arrive(usize, usize, P),
    Poll(usize),
    Run(usize, Job),
    Pump(usize),
    Sync(usize),
    Tick,
}
struct K {
    keeper: Keeper,
    inbox: Vec<Input>,
    poll_at: Duration,
    next: u64,
    waiting: HashMap<u64, (Duration, bool)>,
    dead: bool,
    lanes: HashMap<Lane, Duration>,
    _folder: store::Folder,
    ballot: Ballot,
}
struct A {
    joiner: spread::Joiner<usize>,
    rules: Acceptor,
    storage: ::acceptor::Storage,
    queue: Vec<(usize, Effect)>,
    at: Duration,
}
#[derive(Default)]
struct Up {
    rate: f64,
    lanes: BTreeMap<(usize, u8), VecDeque<(usize, usize, P)>>,
    last: (usize, u8),
    busy: bool,
}
#[derive(Default)]
struct Bin {
    saved: usize,
    refused: usize,
    failed: usize,
    all: Vec<Duration>,
    modest: Vec<Duration>,
    modest_refused: usize,
    sent: [usize; 3],
    kinds: BTreeMap<&'static str, usize>,
    note: String,
}
struct W {
    now: Duration,
    seq: u64,
    agenda: BTreeMap<(Duration, u64), E>,
    up: Vec<Up>,
    rng: StdRng,
    fifo: bool,
    wan: f64,
    bins: BTreeMap<i64, Bin>,
    bin: f64,
    t0: Duration,
}
const ZONE: [usize; 10] = [0, 0, 1, 0, 1, 2, 2, 3, 3, 4];
impl W {
    fn at(&mut self, at: Duration, e: E) {
        self.seq += 1;
        self.agenda.insert((at.max(self.now), self.seq), e);
    }
    fn bin(&mut self, t: Duration) -> &mut Bin {
        self.bins
            .entry(((t.as_secs_f64() - self.t0.as_secs_f64()) / self.bin + 1e-9).floor() as i64)
            .or_default()
    }
    fn fly(&mut self, after: Duration, from: usize, to: usize, p: P) {
        let rtt = if ZONE[from] == ZONE[to] {
            0.2
        } else {
            [0.2, 2.0, 10.0, 20.0, 35.0][ZONE[from].max(ZONE[to])]
        };
        self.at(self.now + after + ms(rtt / self.wan), E::Arrive(from, to, p));
    }
    fn send(&mut self, from: usize, to: usize, mut p: P) {
        let (mut bytes, mut lane, mut kind) = (200, 0, "other");
        match &mut p {
            P::Req(r) => {
                r.visit_bulk(&mut |b| bytes += b.len() + 20);
                kind = match r {
                    Request::Spread(..) => "frag",
                    Request::Accept(..) => "accept",
                    Request::Probe(_) => "probe",
                    _ => "other",
                }
            }
            P::Msg(m) => {
                m.visit_bulk(&mut |b| bytes += b.len() + 20);
                lane = if m.is_bulk() {
                    1
                } else if matches!(
                    m,
                    Message::Append(_) | Message::Fetched(..) | Message::Spread(..)
                ) {
                    2
                } else {
                    0
                };
                kind = match m {
                    Message::Submit { .. } => "submit",
                    Message::Append(_) => "append",
                    Message::Feed(_) => "feed",
                    Message::Spread(a, _) if a.origin.0 as usize == to => "supply",
                    Message::Spread(..) => "spread",
                    Message::Values(..) => "values",
                    _ => "other",
                }
            }
            _ => {}
        }
        if from < 3 {
            let b = self.bin(self.now);
            b.sent[from] += bytes;
            *b.kinds.entry(kind).or_default() += bytes;
        }
        if from >= 3 || self.up[from].rate == 0.0 && !self.up[from].busy {
            return self.fly(Duration::ZERO, from, to, p);
        }
        let key = if self.fifo { (0, 0) } else { (to, lane) };
        self.up[from].lanes.entry(key).or_default().push_back((bytes, to, p));
        if !std::mem::replace(&mut self.up[from].busy, true) {
            self.at(self.now, E::Pump(from));
        }
    }
    fn pump(&mut self, from: usize) {
        let up = &mut self.up[from];
        let Some(key) =
            up.lanes.keys().copied().find(|&k| k > up.last).or(up.lanes.keys().next().copied())
        else {
            return up.busy = false;
        };
        up.last = key;
        let lane = up.lanes.get_mut(&key).unwrap();
        let n = lane[0].0.min(16 << 10);
        lane[0].0 -= n;
        let took = if up.rate == 0.0 {
            Duration::ZERO
        } else {
            Duration::from_secs_f64(n as f64 / up.rate)
        };
        let done = (lane[0].0 == 0).then(|| lane.pop_front().unwrap());
        if lane.is_empty() {
            up.lanes.remove(&key);
        }
        if let Some((_, to, p)) = done {
            self.fly(took, from, to, p);
        }
        self.at(self.now + took, E::Pump(from));
    }
}
fn main() {
    if opt("log", 0.0) > 0.0 {
        tracing_subscriber::fmt()
            .without_time()
            .with_ansi(false)
            .with_max_level(if opt("log", 0.0) > 1.0 {
                tracing::Level::DEBUG
            } else {
                tracing::Level::INFO
            })
            .init();
    }
    let (cluster, shard, quorums) = (ClusterId(7), ShardId(0), Quorums::new(7, 3, 5, 5).unwrap());
    let tuning = config::Tuning {
        log_bytes_floor: opt("floor", 400e6) as u64,
        history_bytes: Some(1 << 20),
        segment_bytes: 16 << 20,
        cache_bytes: 1 << 20,
        ..Default::default()
    };
    let sharing = if opt("shamir", 0.0) > 0.0 { Sharing::Shamir } else { Sharing::Ssms };
    let sealer = dealing::Sealer::new(sharing, quorums);
    let options = || store::Options {
        sealer,
        derive: Some(records::derive),
        ..store::Options::new(cluster, shard, &tuning)
    };
    let sealing = records::Sealing { sealer, value_bytes_min: 1024 };
    let members = Vec::from_iter((0..10).map(|n| Member {
        zone: format!("z{}", ZONE[n]),
        ..Member::new(&format!("n{n}"), 0, "x")
    }));
    let membership = Membership::founders(members[3..].to_vec(), members[..3].to_vec());
    let seed = opt("seed", 0.0) as u64;
    let t0 = ms(8000.0);
    let mut w = W {
        now: Duration::ZERO,
        seq: 0,
        agenda: BTreeMap::new(),
        up: (0..3).map(|_| Up { rate: opt("link", 0.0) * 1e6, ..Up::default() }).collect(),
        rng: StdRng::seed_from_u64(seed),
        wan: opt("wan", 2.0),
        fifo: opt("fifo", 0.0) > 0.0,
        bins: BTreeMap::new(),
        bin: opt("bin", 0.5),
        t0,
    };
    for n in 0..3 {
        w.up[n].rate = opt(&format!("link{n}"), opt("link", 0.0)) * 1e6;
    }
    let mut ks = Vec::from_iter((0..3).map(|n| {
        let folder = store::Folder::new(
            Arc::new(MemoryDisk::new()),
            Arc::new(store::index::MemoryIndex::default()),
            options(),
        );
        let settings = Settings {
            name: format!("n{n}"),
            id: KeeperId(n as u8),
            bootstrap: Bootstrap::Founders(membership.clone()),
            cluster,
            shard,
            is_only_shard: true,
            inherited_slots: Slot(0),
            quorums,
            dealer: Arc::new(dealing::Dealer::new(sharing, quorums)),
            signing_key: Arc::new(TestKey(7)),
            machine: Arc::new(M(records::Records::new((&tuning).into()))),
            tuning: tuning.clone(),
            store: options(),
        };
        w.at(ms(n as f64 * 17.0), E::Poll(n));
        K {
            keeper: Keeper::new(
                settings,
                folder.open().unwrap(),
                StdRng::seed_from_u64(n as u64 + seed * 9),
                Duration::ZERO,
            ),
            inbox: vec![],
            poll_at: ms(n as f64 * 17.0),
            next: 1,
            waiting: HashMap::new(),
            dead: false,
            lanes: HashMap::new(),
            _folder: folder,
            ballot: Ballot::default(),
        }
    }));
    let mut accs = Vec::from_iter((0..7).map(|n| {
        let seat = Seat { cluster, shard, number: AcceptorId::from_index(n) };
        let (storage, hard, marks) = ::acceptor::Storage::open(
            Arc::new(MemoryDisk::new()),
            seat,
            ::acceptor::Options {
                segment_bytes: 8 << 20,
                value_file_bytes: 8 << 20,
                reserve_bytes: 64 << 20,
                quota_bytes: None,
            },
        )
        .unwrap();
        A {
            joiner: spread::Joiner::new(
                seat.number,
                leader::Timing::for_election_timeout(tuning.election_timeout),
            ),
            rules: Acceptor::new(seat, Incarnation(n as u64 + 1), hard, marks, Duration::ZERO),
            storage,
            queue: vec![],
            at: Duration::ZERO,
        }
    }));
    let (rate, pre, secs, job, exec, modest, size) = (
        opt("rate", 1000.0),
        opt("pre", 100.0),
        opt("secs", 3.0),
        opt("job", 1.0),
        opt("exec", 5.0),
        opt("modest", 300.0),
        opt("size", 8192.0) as usize,
    );
    let (pause, pause_every, conns, only, thin) = (
        opt("pause", 0.0),
        opt("every", 100.0),
        opt("conns", 300.0) as u32,
        opt("only", -1.0),
        opt("thin", 0.0) > 0.0,
    );
    let (kill, cap, cap_at, cap_for, cap_node, stall_at, stall_node) = (
        opt("kill", 1e9),
        opt("cap", 0.0),
        opt("cap_at", 1.0),
        opt("cap_for", 3.0),
        opt("cap_node", 0.0) as usize,
        opt("stall", 1e9),
        opt("stall_node", 0.0) as usize,
    );
    let usual = Vec::from_iter(w.up.iter().map(|it| it.rate));
    let value = Bytes::from(vec![7; 1 << 20]);
    let mut paused = [Duration::ZERO; 10];
    let (mut last_ok, mut gap) = (t0, Duration::ZERO);
    let end = t0 + ms(secs * 1e3);
    w.at(ms(5000.0), E::Tick);
    loop {
        let ((now, _), e) = w.agenda.pop_first().unwrap();
        w.now = now;
        if now > end && ks.iter().all(|k| k.dead || k.waiting.is_empty()) {
            break;
        }
        let node = match &e {
            E::Arrive(_, n, _) | E::Poll(n) | E::Run(n, _) | E::Sync(n) => Some(*n),
            _ => None,
        };
        if let Some(n) = node {
            if n < 3 && ks[n].dead {
                continue;
            }
            if paused[n] > now {
                w.at(paused[n] - Duration::from_nanos(0), e);
                continue;
            }
        }
        let deliver = |w: &mut W, k: &mut K, n: usize, input| {
            k.inbox.push(input);
            let at = now + ms(0.1);
            if at < k.poll_at {
                k.poll_at = at;
                w.at(at, E::Poll(n));
            }
        };
        match e {
            E::Pump(n) => w.pump(n),
            E::Tick => {
                w.at(now + Duration::from_micros(250), E::Tick);
                let t = now.as_secs_f64() - t0.as_secs_f64();
                let is = |at: f64| (t - at).abs() < 1e-4;
                if is(kill) {
                    ks[0].dead = true;
                    for a in 3..10 {
                        w.send(0, a, P::Hang(ks[0].ballot));
                    }
                    for n in 1..3 {
                        deliver(
                            &mut w,
                            &mut ks[n],
                            n,
                            Input::KeeperLink { to: KeeperId(0), is_up: false },
                        );
                    }
                }
                if is(stall_at) {
                    paused[stall_node] = now + ms(500.0);
                }
                for n in (0..3).filter(|&n| cap > 0.0 && (n == cap_node || cap_node == 3)) {
                    if is(cap_at) {
                        w.up[n].rate = cap * 1e6;
                    }
                    if is(cap_at + cap_for) {
                        w.up[n].rate = usual[n];
                    }
                }
                if pause > 0.0 && t > -1.0 {
                    for n in 0..10 {
                        if paused[n] < now && w.rng.random_bool(0.25 / pause_every) {
                            paused[n] = now + ms(-pause * (1.0 - w.rng.random::<f64>()).ln());
                        }
                    }
                }
                let mut calls = vec![];
                if thin && t >= 0.0 && now < end {
                    let us = (now - t0).as_micros() as usize;
                    if us % 20000 == 0 {
                        let i = us / 20000;
                        calls.push(if i % 100 == 0 {
                            (5, 1 << 20, false)
                        } else if i % 20 == 19 {
                            (2, 150 << 10, false)
                        } else {
                            (2, 8000, true)
                        });
                    }
                } else if now < end && !thin {
                    for (rate, is_modest) in [
                        (if t < 0.0 { pre } else { rate }, false),
                        (if t < 0.0 { 0.0 } else { modest }, true),
                    ] {
                        for _ in 0..(rate / 4000.0 + w.rng.random::<f64>()) as usize {
                            calls.push((
                                if is_modest {
                                    3000 + w.rng.random_range(0..30)
                                } else {
                                    w.rng.random_range(0..conns)
                                },
                                if is_modest { 8192 } else { size },
                                is_modest,
                            ));
                        }
                    }
                }
                for (conn, size, is_modest) in calls {
                    let mut n = if only >= 0.0 { only as usize } else { conn as usize % 3 };
                    if ks[n].dead {
                        n = 1 + conn as usize % 2;
                    }
                    let put = etcd_proto::PutRequest {
                        key: format!("k{}", w.rng.random_range(0..1000)).into(),
                        value: value.slice(..size),
                        ..Default::default()
                    };
                    let mut c = Vec::with_capacity(size + 200);
                    c.extend((conn as u32).to_be_bytes());
                    records::Request::Put(put).seal_within(
                        records::ResponseLimit::Tiny,
                        sealing,
                        &mut w.rng,
                        &mut c,
                    );
                    let k = &mut ks[n];
                    k.next += 1;
                    k.waiting.insert(k.next, (now, is_modest));
                    let id = RequestId(k.next);
                    deliver(&mut w, k, n, Input::Write(id, c.into()));
                }
                if t > 0.0 && ((t + 1e-6) % w.bin) < 2e-4 {
                    let mut note = String::new();
                    for k in ks.iter().filter(|k| !k.dead) {
                        let s = k.keeper.status(now);
                        let f = s.flow;
                        note += &format!(
                            "[q{} c{:.1}{}",
                            f.queued_writes,
                            f.credit_bytes as f64 / 1e6,
                            if f.overloaded { "!" } else { "" }
                        );
                        note += &if s.state == State::Leader {
                            format!(
                                " B{:.1} {}]",
                                f.budget_bytes as f64 / 1e6,
                                f.brake.map_or("".into(), |b| format!("{b:?}"))
                            )
                        } else {
                            format!(" {:.4}]", format!("{:?}", s.state))
                        };
                    }
                    w.bin(now - ms(1.0)).note = note;
                    tracing::info!("-- {t:.3}");
                }
            }
            E::Arrive(from, to, P::Msg(m)) => {
                deliver(&mut w, &mut ks[to], to, Input::FromKeeper(KeeperId(from as u8), m))
            }
            E::Arrive(from, to, P::Rep(r)) => {
                deliver(&mut w, &mut ks[to], to, Input::FromAcceptor(members[from].id, r))
            }
            E::Arrive(_, to, P::Hang(b)) => accs[to - 3].rules.handle_hangup(b),
            E::Arrive(from, to, P::Req(r)) => {
                let a = &mut accs[to - 3];
                let joined = a.joiner.handle(from, r, now);
                for (k, r) in joined.replies {
                    w.send(to, k, P::Rep(r));
                }
                for (k, r) in joined.requests {
                    a.rules.set_disk_health(a.storage.share_reader().health());
                    match a.rules.handle(r, now) {
                        Effect::Send(r) => w.send(to, k, P::Rep(r)),
                        e => {
                            a.queue.push((k, e));
                            if a.queue.len() == 1 {
                                let d = ms(job * w.rng.random::<f64>());
                                w.at(now + d, E::Sync(to));
                            }
                        }
                    }
                }
            }
            E::Sync(n) => {
                let a = &mut accs[n - 3];
                let mut effects = vec![];
                for (k, e) in a.queue.drain(..) {
                    match e {
                        Effect::ReadThenSend { session, read } => w.send(
                            n,
                            k,
                            P::Rep(a.storage.share_reader().answer(session, read).unwrap()),
                        ),
                        e => effects.push((k, e)),
                    }
                }
                for (k, r) in a.storage.carry_out(effects).unwrap() {
                    w.send(n, k, P::Rep(r));
                }
                a.storage.collector().tick(now - std::mem::replace(&mut a.at, now));
                while a.storage.collector().step().unwrap() {}
            }
            E::Run(n, job) => {
                let done = job.run();
                deliver(&mut w, &mut ks[n], n, Input::Done(done))
            }
            E::Poll(n) if ks[n].poll_at <= now => {
                let k = &mut ks[n];
                for input in k.inbox.drain(..) {
                    k.keeper.handle(input, now);
                }
                for output in k
                    .keeper
                    .poll(now, SystemTime::UNIX_EPOCH + Duration::from_secs(1_800_000_000) + now)
                {
                    match output {
                        Output::ToAcceptor(id, r) => {
                            if let Request::Prepare(p) = &r {
                                k.ballot = *p.ballot.unverified();
                            }
                            w.send(n, members.iter().position(|m| m.id == id).unwrap(), P::Req(r))
                        }
                        Output::ToKeeper(to, m) => w.send(n, to.0 as usize, P::Msg(m)),
                        Output::Run(j) => {
                            let mut at = now + ms(job * w.rng.random::<f64>());
                            if j.lane == Lane::Executor {
                                let l = k.lanes.entry(j.lane).or_default();
                                at = at.max(*l) + ms(exec / 10.0);
                                *l = at;
                            }
                            w.at(at, E::Run(n, j));
                        }
                        Output::Wrote(id, result) => {
                            let (at, is_modest) = k.waiting.remove(&id.0).unwrap();
                            match result {
                                Ok(_) => {
                                    w.bin(now).saved += 1;
                                    let b = w.bin(at);
                                    if is_modest { &mut b.modest } else { &mut b.all }
                                        .push(now - at);
                                    if now > t0 {
                                        gap = gap.max(now - last_ok);
                                        last_ok = now;
                                    }
                                }
                                Err(Refusal::Busy) => {
                                    let b = w.bin(at);
                                    b.refused += 1;
                                    b.modest_refused += is_modest as usize
                                }
                                Err(_) => w.bin(at).failed += 1,
                            }
                        }
                        Output::StartOver(slot) => {
                            println!("start over {n} at {now:?}");
                            w.agenda.retain(|_, e| !matches!(e, E::Run(m, _) if *m == n));
                            k.keeper.start_over(k._folder.start_over(slot).unwrap(), now);
                        }
                        Output::Stop(e) => panic!("{e}"),
                        _ => {}
                    }
                }
                k.poll_at = k.keeper.wake_at().max(now);
                w.at(k.poll_at, E::Poll(n));
            }
            E::Poll(_) => {}
        }
    }
    let q = |v: &mut Vec<Duration>, p: f64| {
        v.sort();
        v.get((v.len() as f64 * p) as usize).map_or(0, |d| d.as_millis())
    };
    let (mut all, mut mods, mut saved, mut refused, mut n) = (vec![], vec![], 0, 0, 0.0);
    for (&i, b) in w.bins.iter_mut().filter(|(i, _)| **i >= 0 && (**i as f64) * w.bin < secs - 1e-6)
    {
        let per = |x: usize| x as f64 / w.bin;
        if opt("v", 1.0) > 0.0 {
            let kinds = Vec::from_iter(
                b.kinds
                    .iter()
                    .filter(|it| *it.1 * 100 > b.sent.iter().sum())
                    .map(|(k, v)| format!("{k} {:.0}", per(*v) / 1e6)),
            )
            .join(" ");
            println!(
                "{:5.2} {:6.0}/s ref {} fail {} p50 {} p99 {} mod {}/{} r{} | {:.0?} {kinds} {}",
                i as f64 * w.bin,
                per(b.saved),
                b.refused,
                b.failed,
                q(&mut b.all, 0.5),
                q(&mut b.all, 0.99),
                q(&mut b.modest, 0.5),
                q(&mut b.modest, 0.99),
                b.modest_refused,
                b.sent.map(|x| per(x) / 1e6),
                b.note
            );
        }
        if i as f64 * w.bin >= opt("from", 0.0) {
            all.extend(&b.all);
            mods.extend(&b.modest);
            saved += b.saved;
            refused += b.refused + b.failed;
            n += w.bin;
        }
    }
    println!(
        "{}: saved {:.0}/s refused {refused} p50 {} p99 {} modest {}/{} gap {:?}",
        Vec::from_iter(std::env::args().skip(1)).join(" "),
        saved as f64 / n,
        q(&mut all, 0.5),
        q(&mut all, 0.99),
        q(&mut mods, 0.5),
        q(&mut mods, 0.99),
        gap.as_millis()
    );
    std::process::exit(0);
}
