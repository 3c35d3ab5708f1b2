//! The keeper's thread: takes in mail, polls the keeper, and carries out its outputs.

use std::collections::HashMap;
use std::time::{Duration, SystemTime};

use membership::Desired;
use net::Identity;
use paxos::{Opening, Signed};
use reactors::{Answers, Asker};
use store::{Folder, Reader, Store};
use tokio::sync::{oneshot, watch};

use crate::clock::Clock;
use crate::links::Links;
use crate::mailbox::{Inbox, Mail, turn_away_during};
use crate::published::Published;
use crate::requests::Request;
use crate::workers::Workers;
use crate::{Applied, ReadResult, WriteResult, machine, shard};
use keeper::{Input, Keeper, Output, RequestId, Settings};

/// Mail to take in between two polls, so that a flood of it cannot delay heartbeats.
const MAIL_PER_POLL: usize = 1024;
/// Starting over usually takes milliseconds, but a second on a busy disk, and no client need notice.
/// Requests wait for it as long as for a leader, which other shards can bear.
const START_OVER_TIMEOUTS: u32 = 3;

/// Where a driver tells what it has learned, how it is, and how far it has come.
type Outlets = (Identity, watch::Sender<Published>, watch::Sender<Applied>);

pub(crate) struct Driver {
    keeper: Keeper,
    settings: Settings,
    folder: Folder,
    reader: Reader,
    links: Links,
    workers: Workers,
    jobs_running: usize,
    identity: Identity,
    /// What the configuration in the store wants, and that configuration's version.
    desired: Option<(u64, Desired)>,
    is_displaced: bool,
    started: Clock,
    last_request_id: RequestId,
    writers: HashMap<RequestId, Asker<WriteResult>>,
    readers: HashMap<RequestId, Asker<ReadResult>>,
    retirement: Option<Retirement>,
    status: watch::Sender<Published>,
    status_at: Duration,
    applied: watch::Sender<Applied>,
}

#[derive(Default)]
struct Retirement {
    farewells: Vec<oneshot::Sender<()>>,
    /// The last request to arrive before the keeper was relieved. Later ones may never cease.
    last_owed: Option<RequestId>,
}

impl Driver {
    pub fn new(
        settings: Settings,
        folder: Folder,
        store: Store,
        links: Links,
        workers: Workers,
        (identity, status, applied): Outlets,
    ) -> Self {
        let reader = store.reader.clone();
        let mut keeper = Keeper::new(settings.clone(), store, rand::make_rng(), Duration::ZERO);
        if crate::begun::has_begun(identity.view().file(), settings.shard) {
            keeper.handle(Input::LogHasBegun, Duration::ZERO);
        }
        Self {
            reader,
            keeper,
            settings,
            folder,
            links,
            workers,
            jobs_running: 0,
            identity,
            desired: None,
            is_displaced: false,
            started: Clock::start(),
            last_request_id: RequestId(rand::random::<u64>() >> 1),
            writers: HashMap::new(),
            readers: HashMap::new(),
            retirement: None,
            status,
            status_at: Duration::ZERO,
            applied,
        }
    }

    /// Returns an opening that does not give the keeper its place, unless the store fails first.
    pub fn run(mut self, inbox: &mut Inbox) -> anyhow::Result<Signed<Opening>> {
        let elections_won = meters::elections_won(self.settings.shard.0);
        let busy = meters::Busy::new(self.settings.shard.0, "keeper");
        self.follow_store(false, Duration::ZERO)?;
        while !self.is_displaced {
            let wake_at =
                if inbox.requests.is_due() { Duration::ZERO } else { self.keeper.wake_at() };
            let first =
                inbox.mail.recv_timeout(wake_at.saturating_sub(self.started.elapsed())).ok();
            let now = self.started.elapsed();
            for mail in first.into_iter().chain(inbox.mail.try_iter()).take(MAIL_PER_POLL) {
                self.take_in(mail, now);
            }
            // A farewell must wait for every request that was made before it was asked for.
            let requests = match self.retirement {
                Some(_) => inbox.requests.drain(),
                None => Vec::new(),
            };
            for request in requests.into_iter().chain(inbox.requests.take()) {
                self.take_request(request, now);
            }
            // Mail may have come since `now` was read, and leases are timed from after it.
            let (woke_at, now) = (now, self.started.elapsed());
            let outputs = self.keeper.poll(now, SystemTime::now());
            // Whoever is refused a read looks at the status, to see whether to ask the leader.
            let refuses_read = outputs.iter().any(|it| matches!(it, Output::MayRead(_, Err(_))));
            let is_status_due = now >= self.status_at || refuses_read;
            if is_status_due {
                self.status_at = now + self.settings.timing().heartbeat / 2;
                self.links.take_segments().for_each(|input| self.keeper.handle(input, now));
                let status = self.keeper.status(now);
                let lifetime = self.settings.tuning.election_timeout * 3;
                let before = self.status.send_replace(Published::new(status, lifetime));
                let is_leader = |it: &Published| it.last().state == keeper::State::Leader;
                elections_won
                    .inc_by((is_leader(&self.status.borrow()) && !is_leader(&before)).into());
            }
            self.carry_out(outputs, inbox)?;
            self.say_farewell_if_due(now);
            self.follow_store(is_status_due, now)?;
            busy.add(self.started.elapsed() - woke_at);
        }
        turn_away_during(inbox, self.jobs_running, Duration::ZERO, || ());
        Ok(self.keeper.opening().expect("it began with a place, so it has learned one").clone())
    }

    /// Passes on how far the store has come, and the configuration in it. Fails if that is of
    /// another life than the one that this keeper's links name.
    fn follow_store(&mut self, is_desire_due: bool, now: Duration) -> anyhow::Result<()> {
        let (has_all_rows, snapshot) = (self.reader.has_all_rows(), self.reader.snapshot());
        let (end, configuration) = (snapshot.applied(), snapshot.configuration_version());
        let is_read = |desired: &Option<(u64, _)>| desired.as_ref().map(|it| it.0) == configuration;
        // The store remembers a fault, and the keeper acts on it.
        if !is_read(&self.desired)
            && has_all_rows
            && let Ok(Some(row)) = snapshot.configuration()
        {
            let committed = machine::configuration(&row);
            self.desired = Some((committed.version, committed.desired(self.settings.shard)));
            let life = Some(committed.life);
            self.identity.learn(&committed.into());
            anyhow::ensure!(
                !self.identity.view().is_of_another_life(life),
                "it is from another life of this cluster than the keeper's `.life` file: the \
                 cluster was wiped, and set up again from the same bundles. Nothing has been erased. \
                 Move the keeper's data folder away and start again"
            );
        }
        if is_desire_due
            && is_read(&self.desired)
            && let Some((_, desired)) = &self.desired
        {
            self.keeper.handle(Input::Desire(desired.clone(), end), now);
        }
        self.applied.send_if_modified(|applied| {
            let now = Applied { end, configuration, ..*applied };
            std::mem::replace(applied, now) != now
        });
        Ok(())
    }

    fn take_request(&mut self, request: Request, now: Duration) {
        self.last_request_id.0 += 1;
        let request_id = self.last_request_id;
        let input = match request {
            Request::Write(command, answer) => {
                self.writers.insert(request_id, answer);
                Input::Write(request_id, command)
            }
            Request::Read(answer) => {
                self.readers.insert(request_id, answer);
                Input::Read(request_id)
            }
        };
        self.keeper.handle(input, now);
    }

    fn take_in(&mut self, mail: Mail, now: Duration) {
        let input = match mail {
            Mail::Wake => return,
            Mail::Look(answer) => return drop(answer.send(self.reader.clone())),
            Mail::Retire(farewell) => {
                self.retirement.get_or_insert_default().farewells.push(farewell);
                Input::Retire
            }
            Mail::Input(input) => input,
            Mail::Reply { from, reply, .. } => Input::FromAcceptor(from, reply),
            Mail::FromKeeper(name, message) => match self.links.place_of(&name) {
                Some(place) => Input::FromKeeper(place, message),
                None => return,
            },
        };
        self.jobs_running -= usize::from(matches!(input, Input::Done(_)));
        self.keeper.handle(input, now);
    }

    /// Answers to clients that have hung up are dropped.
    fn carry_out(&mut self, outputs: Vec<Output>, inbox: &mut Inbox) -> store::Result<()> {
        let (mut wrote, mut may_read) = (Answers::default(), Answers::default());
        for output in outputs {
            match output {
                Output::Membership(membership) => {
                    self.is_displaced |=
                        membership.place_of(&self.settings.name) != Some(self.settings.id);
                    self.links.follow(&membership);
                }
                Output::ToAcceptor(..) | Output::ToKeeper(..) if self.is_displaced => {}
                Output::Established(opening) => self.identity.learn(&(*opening).into()),
                Output::ToAcceptor(id, request) => self.links.send_to_acceptor(id, request),
                Output::ToKeeper(place, message) => self.links.send_to_keeper(place, message),
                Output::Run(job) => {
                    self.jobs_running += 1;
                    self.workers.run(job);
                }
                Output::Wrote(request_id, result) => {
                    wrote.push(self.writers.remove(&request_id).expect("one answer each"), result);
                }
                Output::MayRead(request_id, result) => {
                    let reader = result.map(|()| self.reader.clone());
                    may_read
                        .push(self.readers.remove(&request_id).expect("one answer each"), reader);
                }
                Output::StartOver(slot) => {
                    tracing::warn!(%slot, "starting over with an empty store");
                    drop((wrote, may_read));
                    let patience = self.settings.tuning.election_timeout * START_OVER_TIMEOUTS;
                    return self.replace_store(|folder| folder.start_over(slot), patience, inbox);
                }
                // Someone took the room between a look at the disk and a write.
                Output::Stop(error) if error.is_disk_full() => {
                    let reopen = |folder: &Folder| {
                        shard::pause_for_space();
                        shard::open(folder)
                    };
                    drop((wrote, may_read));
                    return self.replace_store(
                        reopen,
                        self.settings.tuning.election_timeout,
                        inbox,
                    );
                }
                Output::Stop(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Requests wait for the new store, and are refused once it has taken `patience`.
    fn replace_store(
        &mut self,
        open: impl Fn(&Folder) -> store::Result<Store> + Sync,
        patience: Duration,
        inbox: &mut Inbox,
    ) -> store::Result<()> {
        self.status.send_replace(Published::default());
        self.applied.send_modify(|applied| applied.store += 1);
        self.readers.clear();
        // The old keeper's jobs must be out of the folder, and their results must not reach the
        // new one.
        let (jobs, folder) = (std::mem::take(&mut self.jobs_running), &self.folder);
        let (store, kept) =
            turn_away_during(inbox, jobs, patience, || shard::await_space(|| open(folder)));
        let store = store?;
        self.reader = store.reader.clone();
        let now = self.started.elapsed();
        self.keeper.start_over(store, now);
        kept.into_iter().for_each(|mail| self.take_in(mail, now));
        Ok(())
    }

    fn say_farewell_if_due(&mut self, now: Duration) {
        let Some(retirement) = self.retirement.as_mut().filter(|_| self.keeper.may_leave(now))
        else {
            return;
        };
        let last_owed = *retirement.last_owed.get_or_insert(self.last_request_id);
        if self.writers.keys().chain(self.readers.keys()).all(|&request_id| request_id > last_owed)
        {
            retirement.farewells.drain(..).for_each(|farewell| _ = farewell.send(()));
            retirement.last_owed = None;
        }
    }
}
