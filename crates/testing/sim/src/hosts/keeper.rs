//! A [`KeeperHost`] runs a keeper. Its jobs start at any later time, in any order, and their
//! results come back later still.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keeper::messages::Message;
use keeper::{Bootstrap, Done, Input, Keeper, Output, RequestId, Settings, State, Status};
use paxos::messages::{Accept, Backfill, Confirm, Release};
use paxos::{AcceptorId, Ballot, KeeperId, Membership, Opening, Request, Signed, Slot, TestKey};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use segments::{Disk, MemoryDisk};
use store::index::MemoryIndex;
use store::{Folder, Reader, Snapshot, Store, Wanted};

use super::{Machine, choose_backup, delete_file, shelve};
use crate::context::{Context, Event, KeeperTask, Node, acceptor_machine, keeper_machine};
use crate::nemesis::Moment;
use crate::network::Packet;
use crate::oracle::Keyring;
use crate::oracle::{Call, Operation, Try};
use crate::scenario::CLUSTER;

const SLOW_STEP_BYTES: u64 = 16 << 10;

pub struct KeeperHost {
    pub id: KeeperId,
    /// Another machine's, if it runs from a copy of that one's bundle. Only acceptors hear such a twin.
    pub name: KeeperId,
    pub machine: Machine,
    /// When a client that called here last got a write, and a read, through: the time of the call.
    pub served: [Duration; 2],
    /// The longest that a client has waited here. One that was refused has waited for ever.
    pub longest_wait: Duration,
    /// Of a write.
    pub last_refusal: Option<keeper::Refusal>,
    /// The padding of each sync that has probed its disk.
    pub probes: Vec<u64>,
    index: Arc<MemoryIndex>,
    /// Whether the store has an excuse for being damaged.
    harmed: bool,
    /// The same for its value files, which it keeps when it starts over.
    has_harmed_values: bool,
    /// Its disk has rotted since it last opened its store.
    has_unread_rot: bool,
    backups: Vec<(MemoryDisk, MemoryIndex, [bool; 2])>,
    /// The last opening, since the server started, that took its place away or answered an inquiry.
    pub shown: Option<Signed<Opening>>,
    process: Option<Process>,
}

struct Process {
    keeper: Keeper,
    place: KeeperId,
    /// Whom it has links to.
    membership: Membership,
    /// The version of the configuration that was last read from the store, and when to do so again.
    configuration: Option<u64>,
    desire_at: Duration,
    folder: Folder,
    reader: Reader,
    inbox: Vec<Input>,
    poll_at: Duration,
    jobs: usize,
    /// The ballot of its term, while it has one.
    ballot: Option<Ballot>,
    is_serving: bool,
    last_request_id: RequestId,
    waiting: BTreeMap<RequestId, Waiting>,
    /// Reads that are confirmed, and wait for values.
    fetching: Vec<Fetching>,
}

struct Fetching {
    read: Waiting,
    /// What each try has lacked.
    wanted: Vec<Wanted>,
    retry_at: Duration,
}

struct Waiting {
    call: Call,
    called_at: Duration,
    /// By the keeper's clock, once the keeper has taken it in.
    deadline: Option<Duration>,
}

impl KeeperHost {
    pub fn new(id: KeeperId, cx: &mut Context) -> Self {
        Self {
            id,
            name: id,
            machine: Machine::new(Node::Keeper(id), cx),
            served: [Duration::ZERO; 2],
            longest_wait: Duration::ZERO,
            last_refusal: None,
            probes: Vec::new(),
            index: Arc::default(),
            harmed: false,
            has_harmed_values: false,
            has_unread_rot: false,
            backups: Vec::new(),
            shown: None,
            process: None,
        }
    }

    pub fn start(&mut self, cx: &mut Context) {
        if !self.machine.is_up {
            (self.machine.is_up, self.shown) = (true, None);
            self.follow_directory(cx);
        }
    }

    /// Opens the shard if it has a place, and erases it if it has left for good.
    pub fn follow_directory(&mut self, cx: &mut Context) {
        let node = Node::Keeper(self.id);
        if self.process.is_some() {
            let established = cx.pool.directory(node).established.clone();
            return established
                .into_iter()
                .for_each(|it| self.deliver(Input::Learn(it.into()), cx));
        }
        let bootstrap = cx.pool.bootstrap(self.id, self.shown.as_ref());
        if Node::Keeper(self.name).is_in(bootstrap.membership()) {
            self.open(bootstrap, cx);
        } else if cx.pool.may_erase(self.id)
            && self.machine.disk.list().is_ok_and(|it| !it.is_empty())
        {
            tracing::info!("a keeper that had left erased its store");
            self.wipe();
        }
    }

    fn open(&mut self, bootstrap: Bootstrap, cx: &mut Context) {
        self.machine.boot(cx);
        // Rot costs a running keeper nothing yet. It is now that the log is cut short at the damage.
        if std::mem::take(&mut self.has_unread_rot) {
            cx.oracle.votes.keeper_forgot();
        }
        let options = cx.scenario.store_options();
        let folder = Folder::new(self.machine.disk.clone(), self.index.clone(), options);
        match folder.open() {
            Ok(store) => self.run(bootstrap, folder, store, cx),
            Err(error @ store::Error::Damaged(_)) => {
                assert!(self.harmed, "P5: a sound disk does not open: {error}");
                if let Some(store) = self.start_over(&folder, Slot(0), cx) {
                    self.run(bootstrap, folder, store, cx);
                }
            }
            Err(error) => self.machine.fail(error, cx),
        }
    }

    /// Its clients never learn what became of their requests.
    pub fn kill(&mut self) {
        (self.process, self.machine.is_up) = (None, false);
    }

    pub fn has_sound_disk(&self) -> bool {
        !self.harmed && self.machine.doom.is_none()
    }

    pub fn deliver(&mut self, input: Input, cx: &mut Context) {
        if let Some(process) = &mut self.process {
            process.inbox.push(input);
            let soon = cx.now + cx.dice.up_to(cx.scenario.latency);
            self.poll_by(soon, cx);
        }
    }

    /// What comes from a keeper that is no member, as far as this one knows, is dropped.
    pub fn hear(&mut self, from: KeeperId, message: Message, cx: &mut Context) {
        if let Some(place) = self.place_of(from) {
            self.deliver(Input::FromKeeper(place, message), cx);
        }
    }

    pub fn place_of(&self, machine: KeeperId) -> Option<KeeperId> {
        let mut places = self.process.as_ref()?.membership.places();
        places.find(|(_, it)| it.id == Node::Keeper(machine).id()).map(|(place, _)| place)
    }

    /// A client calls, with an operation to write or else to read.
    pub fn call(&mut self, operation: Option<Operation>, cx: &mut Context) {
        self.take_call(cx, |cx| match operation {
            Some(operation) => {
                let (call, command) =
                    cx.oracle.history.begin_write(operation, cx.scenario.sealing());
                (call, Some(command))
            }
            None => (cx.oracle.history.begin_read(), None),
        });
    }

    pub fn call_with_id(&mut self, attempt: Try, cx: &mut Context) {
        self.take_call(cx, |cx| {
            let (call, command) =
                cx.oracle.history.begin_try(attempt, cx.scenario.sealing(), cx.now);
            (call, Some(command))
        });
    }

    /// `begin` also gives the command, if the call is a write.
    fn take_call(
        &mut self,
        cx: &mut Context,
        begin: impl FnOnce(&mut Context) -> (Call, Option<bytes::Bytes>),
    ) {
        let Some(process) = &mut self.process else { return };
        process.last_request_id.0 += 1;
        let (request_id, (call, command)) = (process.last_request_id, begin(cx));
        command.iter().for_each(|it| cx.oracle.spread.took(it));
        let input = command.map_or(Input::Read(request_id), |it| Input::Write(request_id, it));
        process.waiting.insert(request_id, Waiting { call, called_at: cx.now, deadline: None });
        self.deliver(input, cx);
    }

    pub fn work(&mut self, life: u64, task: KeeperTask, cx: &mut Context) {
        let Some(process) = self.process.as_mut().filter(|_| life == self.machine.life) else {
            return;
        };
        match task {
            KeeperTask::Poll if process.poll_at <= cx.now => self.poll(cx),
            KeeperTask::Poll => {}
            KeeperTask::Run(job) => {
                let unwritten = process.reader.usage().unwritten_bytes;
                let (lane, dealt_from) = (job.lane, process.reader.usage().dealt_from);
                let padding_bytes = job.padding_bytes as u64;
                self.probes.extend((lane == keeper::Lane::Probe).then_some(padding_bytes));
                let done = job.run();
                let usage = process.reader.usage();
                if usage.dealt_from != dealt_from {
                    cx.oracle.values.check_dealt_from(usage.dealt_from, process.reader.applied());
                }
                if matches!(lane, keeper::Lane::Maintainer | keeper::Lane::Compactor)
                    && self.machine.is_compacting()
                {
                    tracing::info!("a keeper was in the middle of a compaction");
                    self.machine.begin_delicate_work(cx);
                    cx.moments.push((Moment::Compaction, self.id, AcceptorId::from_index(0)));
                }
                let written = unwritten.saturating_sub(usage.unwritten_bytes) + padding_bytes;
                cx.oracle.votes.check_committed(&process.reader.chain());
                let at = cx.after_work();
                self.report_after(at, done, written, cx);
            }
            KeeperTask::Write(done, bytes) => self.report_after(cx.now, done, bytes, cx),
            KeeperTask::Report(done) => {
                process.jobs -= 1;
                self.deliver(Input::Done(done), cx);
            }
        }
    }

    pub fn back_up(&mut self) {
        let harmed = [self.harmed, self.has_harmed_values];
        shelve(&mut self.backups, (self.machine.disk.fork(), self.index.fork(), harmed));
    }

    pub fn wipe(&mut self) {
        self.machine.replace_disk(MemoryDisk::new());
        (self.index, self.harmed, self.has_harmed_values) = (Arc::default(), false, false);
    }

    pub fn roll_back(&mut self, cx: &mut Context) {
        if let Some((disk, index, harmed)) = choose_backup(&self.backups, cx) {
            self.machine.replace_disk(disk.fork());
            (self.index, [self.harmed, self.has_harmed_values]) = (Arc::new(index.fork()), *harmed);
        }
    }

    /// As if it had been told to start over at `slot`, whether or not the log was trimmed there.
    #[cfg(test)]
    pub fn empty_at(&mut self, slot: Slot, cx: &Context) {
        let options = cx.scenario.store_options();
        let folder = Folder::new(self.machine.disk.clone(), self.index.clone(), options);
        folder.start_over(slot).expect("the disk works");
    }

    /// The index, or else a file of values or their mark.
    pub fn lose_file(&mut self, cx: &mut Context) {
        let mut files = self.machine.disk.list().expect("reads work");
        files.retain(|(name, _)| name.contains(".values"));
        match files.choose(&mut *cx.dice).filter(|_| cx.dice.random()) {
            Some((name, _)) => self.lose_value_file(name),
            None => (self.index, self.harmed) = (Arc::default(), true),
        }
    }

    pub fn lose_value_file(&mut self, name: &str) {
        self.has_harmed_values = true;
        self.machine.replace_disk(delete_file(&self.machine.disk, name));
    }

    pub fn rot(&mut self, cx: &mut Context) {
        (self.harmed, self.has_harmed_values, self.has_unread_rot) = (true, true, true);
        self.machine.disk.rot(&mut *cx.dice);
    }

    #[cfg(test)]
    pub fn clients_waiting(&self) -> usize {
        self.process.as_ref().map_or(0, |process| process.waiting.len())
    }

    pub fn ballot(&self) -> Option<Ballot> {
        self.process.as_ref()?.ballot
    }

    /// None while it is down, or has started over and lacks part of the state.
    pub fn snapshot(&self) -> Option<Snapshot> {
        let reader = &self.process.as_ref()?.reader;
        reader.is_whole().then(|| reader.snapshot())
    }

    pub fn usage(&self) -> Option<store::Usage> {
        Some(self.process.as_ref()?.reader.usage())
    }

    pub fn status(&self, cx: &Context) -> Option<Status> {
        Some(self.process.as_ref()?.keeper.status(self.machine.clock.read(cx.now)))
    }

    /// Of fetched values that wait to be written.
    #[cfg(test)]
    pub fn supplied_bytes(&self) -> usize {
        self.process.as_ref().map_or(0, |it| it.reader.supplied_bytes())
    }

    #[cfg(test)]
    pub fn may_leave(&self, cx: &Context) -> bool {
        let now = self.machine.clock.read(cx.now);
        self.process.as_ref().is_some_and(|it| it.keeper.may_leave(now))
    }

    /// A read may meet damage, if there is any to meet.
    pub fn excuse(&self, error: &store::Error) {
        let is_explained = self.has_harmed_values && matches!(error, store::Error::Missing(_));
        assert!(self.harmed || is_explained, "P1: a sound store cannot be read: {error}");
    }

    fn run(&mut self, bootstrap: Bootstrap, folder: Folder, store: Store, cx: &mut Context) {
        let scenario = &cx.scenario;
        let (name, membership) =
            (Node::Keeper(self.name).to_string(), bootstrap.membership().clone());
        let place = membership.place_of(&name).expect("the caller has checked");
        let settings = Settings {
            name,
            id: place,
            bootstrap,
            cluster: CLUSTER,
            shard: scenario.shard,
            is_only_shard: scenario.is_only_shard,
            inherited_slots: Slot(0),
            quorums: scenario.quorums,
            dealer: Arc::new(Keyring::dealer(scenario)),
            signing_key: Arc::new(TestKey(CLUSTER.0)),
            machine: cx.oracle.history.state_machine((&scenario.tuning).into()),
            is_upgraded: Arc::new({
                let is_upgraded = scenario.is_upgraded;
                move || is_upgraded
            }),
            tuning: scenario.tuning.clone(),
            store: scenario.store_options(),
        };
        let (reader, rng) = (store.reader.clone(), StdRng::seed_from_u64(cx.dice.random()));
        tracing::debug!("starts with {}..{}", reader.chain().start(), reader.applied());
        // It may answer from what it has before it has counted its values.
        if reader.is_whole() && self.has_sound_disk() && !self.has_harmed_values {
            let checked = cx.oracle.history.check_state(&reader.snapshot()).map(drop);
            checked.unwrap_or_else(|error| self.excuse(&error));
            let (disk, applied) = (self.machine.disk.clone(), reader.applied());
            let has_all = cx.oracle.values.are_kept_by(disk, applied, applied, &cx.scenario);
            assert!(has_all, "P4: a store opens as whole, and lacks a value of its history");
        }
        self.process = Some(Process {
            keeper: Keeper::new(settings, store, rng, self.machine.clock.read(cx.now)),
            place,
            membership,
            configuration: None,
            desire_at: Duration::ZERO,
            folder,
            reader,
            inbox: Vec::new(),
            poll_at: Duration::MAX,
            jobs: 0,
            ballot: None,
            is_serving: false,
            last_request_id: RequestId(cx.dice.random::<u64>() >> 1),
            waiting: BTreeMap::new(),
            fetching: Vec::new(),
        });
        self.poll_by(cx.now, cx);
    }

    fn start_over(&mut self, folder: &Folder, slot: Slot, cx: &mut Context) -> Option<Store> {
        let cause = if slot == Slot(0) { "after damage" } else { "behind the trim point" };
        tracing::info!(%slot, "a keeper started over {cause}");
        assert!(slot > Slot(0) || self.harmed, "P5: a keeper gave up on a sound store");
        cx.oracle.check_erasure(Node::Keeper(self.id), slot);
        cx.oracle.votes.keeper_forgot();
        self.machine.life += 1;
        self.machine.begin_delicate_work(cx);
        let store = folder.start_over(slot);
        self.harmed = store.is_err();
        store.map_err(|error| self.machine.fail(error, cx)).ok()
    }

    /// A slow disk writes in steps, so that a cure also speeds up the job that is under way.
    fn report_after(&mut self, mut at: Duration, done: Done, bytes: u64, cx: &mut Context) {
        let per_byte = self.machine.slow_disk.per_byte;
        let step = if per_byte.is_zero() { bytes } else { bytes.min(SLOW_STEP_BYTES) };
        let task = if step < bytes {
            KeeperTask::Write(done, bytes - step)
        } else {
            KeeperTask::Report(done)
        };
        if step > 0 && !per_byte.is_zero() {
            at = at.max(self.machine.disk_busy_until) + per_byte * step as u32;
            self.machine.disk_busy_until = at;
        }
        cx.schedule(at, Event::Keeper(self.id, self.machine.life, task));
    }

    fn note_answer(&mut self, is_ok: bool, waited: Duration) {
        self.longest_wait = if is_ok { self.longest_wait.max(waited) } else { Duration::MAX };
    }

    fn poll_by(&mut self, at: Duration, cx: &mut Context) {
        if let Some(process) = self.process.as_mut().filter(|process| at < process.poll_at) {
            process.poll_at = at;
            cx.schedule(at, Event::Keeper(self.id, self.machine.life, KeeperTask::Poll));
        }
    }

    fn poll(&mut self, cx: &mut Context) {
        let mut process = self.process.take().expect("only a live keeper is polled");
        let now = self.machine.clock.read(cx.now);
        let former = process.keeper.opening().map(|it| it.unverified().rank());
        for input in process.inbox.drain(..) {
            if let Input::Write(request_id, _) | Input::Read(request_id) = &input {
                let waiting = process.waiting.get_mut(request_id).expect("its client waits");
                waiting.deadline = Some(now + cx.scenario.tuning.request_timeout);
            }
            process.keeper.handle(input, now);
        }
        let outputs = process.keeper.poll(now, self.machine.clock.wall + cx.now);
        self.overhear(&mut process, &outputs, now, cx);
        for output in &outputs {
            if let Output::ToKeeper(_, Message::UnconfirmedReadIndex(_, _, witnesses)) = output {
                cx.oracle.votes.check_witnesses(former.unwrap_or_default(), witnesses);
            }
        }

        for output in outputs {
            match output {
                Output::Membership(membership) => {
                    process.membership = membership;
                    if process.membership.keeper(process.place).map(keeper_machine)
                        != Some(self.name)
                    {
                        tracing::info!("a keeper gave up its place");
                        self.shown = process.keeper.opening().cloned();
                        return self.follow_directory(cx);
                    }
                }
                Output::Established(opening) => {
                    cx.pool.directory(Node::Keeper(self.id)).learn(&opening)
                }
                Output::ToAcceptor(to, request) => {
                    assert!(
                        process.membership.position_of(to).is_some(),
                        "P3: there is no such link"
                    );
                    cx.send(Packet::Request(self.id, acceptor_machine(to), request));
                }
                Output::ToKeeper(to, message) => {
                    let to = process.membership.keeper(to).expect("P5: there is no such link");
                    cx.send(Packet::Message(self.id, keeper_machine(to), message));
                }
                Output::Run(job) => {
                    process.jobs += 1;
                    let mut at = self.machine.after_work(cx);
                    let mut lane = job.lane;
                    // A probe is a sync like the flusher's, behind what is being written.
                    if lane == keeper::Lane::Probe {
                        (lane, at) = (keeper::Lane::Flusher, at.max(self.machine.disk_busy_until));
                    }
                    if lane == keeper::Lane::Flusher {
                        at = at.max(self.machine.syncs_stalled_until);
                    }
                    at += self.machine.slow_disk.delay(lane);
                    cx.schedule(
                        at,
                        Event::Keeper(self.id, self.machine.life, KeeperTask::Run(job)),
                    );
                }
                Output::Wrote(request_id, result) => {
                    self.last_refusal = result.as_ref().err().copied().or(self.last_refusal);
                    let waiting = process.waiting.remove(&request_id).expect("one answer each");
                    let is_served = result.is_ok();
                    if is_served {
                        self.served[0] = self.served[0].max(waiting.called_at);
                    }
                    self.note_answer(is_served, cx.now - waiting.called_at);
                    cx.oracle.history.end_write(waiting.call, result);
                }
                Output::MayRead(request_id, result) => {
                    let waiting = process.waiting.remove(&request_id).expect("one answer each");
                    match result {
                        Ok(()) => self.try_read(waiting, Vec::new(), &mut process, cx),
                        Err(_) => self.note_answer(false, Duration::ZERO),
                    }
                }
                Output::StartOver(slot) => {
                    let Some(store) = self.start_over(&process.folder, slot, cx) else { return };
                    (process.reader, process.jobs, process.ballot) =
                        (store.reader.clone(), 0, None);
                    process.waiting.retain(|_, waiting| matches!(waiting.call, Call::Write(_)));
                    process.fetching.clear();
                    process.keeper.start_over(store, now);
                    self.process = Some(Process { poll_at: Duration::MAX, ..process });
                    return self.poll_by(cx.now, cx);
                }
                Output::Stop(error) => return self.machine.fail(error, cx),
            }
        }
        let is_due = |it: &mut Fetching| {
            cx.now >= it.retry_at || it.wanted.last().is_some_and(Wanted::is_here)
        };
        for Fetching { read, wanted, .. } in Vec::from_iter(process.fetching.extract_if(.., is_due))
        {
            match read.deadline > Some(now) {
                true => self.try_read(read, wanted, &mut process, cx),
                false => self.note_answer(false, Duration::ZERO),
            }
        }
        let oldest = process.waiting.values().next().and_then(|waiting| waiting.deadline);
        assert!(oldest.is_none_or(|deadline| deadline > now), "bounds: a request waits for ever");
        assert!(process.jobs <= 2 * slots_max(cx) as usize + 32, "bounds: jobs pile up");

        self.follow_store(&mut process, now, cx);

        let wake_at = self.machine.clock.when(process.keeper.wake_at());
        self.process = Some(Process { poll_at: Duration::MAX, ..process });
        self.poll_by(wake_at, cx);
    }

    /// As the server does, a read that lacks values is tried again on a later snapshot.
    fn try_read(
        &mut self,
        read: Waiting,
        mut wanted: Vec<Wanted>,
        process: &mut Process,
        cx: &mut Context,
    ) {
        match cx.oracle.history.end_read(read.call, &process.reader.snapshot()) {
            Ok(()) => self.served[1] = self.served[1].max(read.called_at),
            Err(error) => {
                self.excuse_unless_lacking(&error, &process.reader);
                if let store::Error::Missing(more) = error {
                    tracing::info!("a read waited for a value");
                    wanted.push(more);
                    let retry_at = cx.now + cx.scenario.timeout() * 2 / 7;
                    return process.fetching.push(Fetching { read, wanted, retry_at });
                }
            }
        }
        self.note_answer(true, cx.now - read.called_at);
    }

    /// A store that says it is not whole needs no excuse for a missing value.
    fn excuse_unless_lacking(&self, error: &store::Error, reader: &Reader) {
        if reader.is_whole() || !matches!(error, store::Error::Missing(_)) {
            self.excuse(error);
        }
    }

    /// Passes on what the configuration in the store wants.
    fn follow_store(&self, process: &mut Process, now: Duration, cx: &mut Context) {
        if now < process.desire_at {
            return;
        }
        process.desire_at = now + cx.scenario.timeout() / 28;
        let (is_whole, snapshot) = (process.reader.is_whole(), process.reader.snapshot());
        let version = snapshot.configuration_version();
        if process.configuration != version && is_whole && snapshot.configuration().is_ok() {
            process.configuration = version;
        }
        // No administrator commits the first.
        let is_read = if version.is_some() { process.configuration == version } else { is_whole };
        if is_read {
            let version = version.unwrap_or_default() as usize;
            let directory = cx.pool.directory(Node::Keeper(self.id));
            directory.configuration = directory.configuration.max(version);
            cx.oracle.memberships.applied = cx.oracle.memberships.applied.max(version);
            let desired = cx.pool.configurations[version].clone();
            process.keeper.handle(Input::Desire(desired, snapshot.applied()), now);
        }
    }

    /// Shows the oracle what a poll has proposed and committed, before any of it takes effect.
    fn overhear(&self, process: &mut Process, outputs: &[Output], now: Duration, cx: &mut Context) {
        let (since, former) = (process.membership.version, process.ballot);
        let own = process.keeper.opening().map(Signed::unverified);
        cx.oracle.memberships.acted_on = process.configuration.unwrap_or_default() as usize;
        for output in outputs {
            if let Output::ToKeeper(to, Message::TakeOver(_)) = output {
                let to = process.membership.keeper(*to).map_or(self.id, keeper_machine);
                let either = cx.dice.pick(&[self.id, to]);
                cx.moments.push((Moment::LeaderTransfer, either, AcceptorId::from_index(0)));
            }
            if let Output::Established(opening) = output {
                cx.oracle.established(opening);
                cx.moments.push((Moment::Establishment, self.id, newcomer(opening.unverified())));
            }
            let Output::ToAcceptor(to, request) = output else { continue };
            let to = &acceptor_machine(*to);
            if let Request::Accept(_, Accept { opening: Some(opening), .. }) = request
                && cx.oracle.signed(opening.unverified())
            {
                cx.moments.push((Moment::Step, self.id, newcomer(opening.unverified())));
            }
            if let Request::Accept(session, Accept { shares, .. })
            | Request::Repair(session, shares) = request
            {
                cx.oracle.dealings.sent(cx.scenario.number_of(*to), shares);
                let dealings = shares.iter().map(|share| (share.tag.slot, share.tag.dealing));
                cx.oracle.memberships.sent(session.ballot, since, *to, dealings);
            }
            if let Request::Spread(_, pieces) = request {
                cx.oracle.spread.sent(*to, cx.scenario.number_of(*to), pieces);
            }
            let moment = match request {
                Request::Prepare(prepare) => {
                    (process.ballot.replace(*prepare.ballot.unverified()).is_none())
                        .then_some(Moment::Campaign)
                }
                Request::Accept(session, accept) => {
                    cx.oracle.votes.proposed(session.ballot, accept)
                }
                Request::Release(..) => Some(Moment::Release),
                Request::Fetch(..) | Request::FetchFragments(..) => Some(Moment::Fetch),
                Request::Repair(..) | Request::Backfill(..) => Some(Moment::Repair),
                Request::Probe(_)
                | Request::Confirm(..)
                | Request::Retire(_)
                | Request::Spread(..) => None,
            };
            cx.moments.extend(moment.map(|moment| (moment, self.id, *to)));
        }

        let Some(ballot) = process.ballot else { return };
        // It may have had nobody to send it to.
        if let Some(opening) = own.filter(|it| it.ballot == ballot) {
            cx.oracle.signed(opening);
        }
        let status = process.keeper.status(now);
        // One poll may commit, step down and campaign. The campaign has had no answer yet.
        if cx.oracle.committed(former.unwrap_or(ballot), status.committed) {
            let any =
                AcceptorId::from_index(cx.dice.random_range(0..cx.scenario.quorums.acceptors()));
            cx.moments.push((Moment::Commit, self.id, any));
        }
        for output in outputs {
            let Output::ToAcceptor(to, request) = output else { continue };
            if let Request::Accept(_, Accept { watermarks, .. })
            | Request::Confirm(_, Confirm { watermarks, .. })
            | Request::Backfill(_, Backfill { watermarks, .. })
            | Request::Release(_, Release { watermarks, .. }) = request
            {
                cx.oracle.votes.check_signed(watermarks.unverified());
                let is_readable =
                    cx.scenario.is_upgraded || !watermarks.unverified().counts_receiver;
                assert!(is_readable, "the release before cannot read a fifth holder's watermarks");
            }
            let to = acceptor_machine(*to);
            cx.oracle.check_values(since, to, cx.scenario.number_of(to), request);
        }
        cx.oracle.accusations.check(&status, cx.now);
        let was_serving = std::mem::replace(&mut process.is_serving, status.state == State::Leader);
        if process.is_serving
            && !was_serving
            && let Err(error) = cx.oracle.history.check_state(&process.reader.snapshot())
        {
            self.excuse_unless_lacking(&error, &process.reader);
        }
        let is_bounded = status.state != State::Leader || status.in_flight <= slots_max(cx);
        assert!(is_bounded, "bounds: {} slots are in flight", status.in_flight);
        process.ballot.take_if(|_| status.acceptors.is_empty());
    }
}

/// The incoming acceptor, or else any.
fn newcomer(Opening { membership, .. }: &Opening) -> AcceptorId {
    acceptor_machine(membership.positions().last().expect("there are acceptors").1.id)
}

/// The window, and one run of the executor: a slot for each command that fits, and a few slices.
fn slots_max(cx: &Context) -> u64 {
    let tuning = &cx.scenario.tuning;
    let commands = tuning.window_bytes / 512 + 1;
    let commands = commands.min(tuning.window_slots * tuning.batch_commands_max);
    (tuning.window_slots + commands + 4) as u64
}
