//! The keeper's thread: takes in mail, polls the keeper, and carries out its outputs.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use paxos::{AcceptorId, KeeperId, Request, Slot};
use store::{Applier, Folder, Reader, Scribe};
use tokio::sync::{oneshot, watch};

use super::workers::Workers;
use super::{Applied, ReadResult, WriteResult};
use crate::messages::Message;
use crate::{Input, Keeper, Output, Settings, Status, Ticket};

/// Mail to take in between two polls, so that a flood of it cannot delay heartbeats.
const MAIL_PER_POLL: usize = 1024;

/// Waking a thread costs more than handling a letter does. So once this much has come within half
/// a heartbeat (8,000 a second), mail is left to gather between polls.
const BUSY_MAIL: usize = 200;
const BUSY_POLL_INTERVAL: Duration = Duration::from_micros(300);

pub(super) type Store = (Applier, Scribe, Reader);

pub(super) enum Mail {
    Write(Bytes, oneshot::Sender<WriteResult>),
    Read(oneshot::Sender<ReadResult>),
    /// Answered once the keeper may be stopped.
    Retire(oneshot::Sender<()>),
    Input(Input),
    /// The seat has gone to another node.
    Close,
}

pub(super) struct Links {
    pub acceptors: BTreeMap<AcceptorId, net::Sender<Request>>,
    pub keepers: BTreeMap<KeeperId, KeeperLinks>,
    pub _service: net::Service,
}

/// Two connections, so that a heartbeat or a client's answer never queues behind megabytes.
pub(super) struct KeeperLinks {
    pub urgent: net::Sender<Message>,
    pub bulk: net::Sender<Message>,
}

pub(super) struct Driver {
    keeper: Keeper,
    settings: Settings,
    folder: Folder,
    reader: Reader,
    links: Links,
    workers: Workers,
    jobs_running: usize,
    is_closed: bool,
    started: Instant,
    last_ticket: Ticket,
    writers: HashMap<Ticket, oneshot::Sender<WriteResult>>,
    readers: HashMap<Ticket, oneshot::Sender<ReadResult>>,
    /// Present once the keeper has retired: those who wait to hear that it may be stopped.
    farewells: Option<Vec<oneshot::Sender<()>>>,
    status: watch::Sender<Arc<Status>>,
    status_at: Duration,
    applied: watch::Sender<Applied>,
}

impl Driver {
    pub fn new(
        settings: Settings,
        folder: Folder,
        store: Store,
        links: Links,
        workers: Workers,
        status: watch::Sender<Arc<Status>>,
        applied: watch::Sender<Applied>,
    ) -> Self {
        Self {
            reader: store.2.clone(),
            keeper: Keeper::new(settings.clone(), store, rand::make_rng(), Duration::ZERO),
            settings,
            folder,
            links,
            workers,
            jobs_running: 0,
            is_closed: false,
            started: Instant::now(),
            last_ticket: Ticket(rand::random::<u64>() >> 1),
            writers: HashMap::new(),
            readers: HashMap::new(),
            farewells: None,
            status,
            status_at: Duration::ZERO,
            applied,
        }
    }

    /// Returns when it is closed, or the store has failed.
    pub fn run(mut self, inbox: &mpsc::Receiver<Mail>) -> store::Result<()> {
        let (mut mail_lately, mut busy) = (0, false);
        while !self.is_closed {
            let timeout = self.keeper.wake_at().saturating_sub(self.started.elapsed());
            let first = inbox.recv_timeout(timeout).ok();
            let now = self.started.elapsed();
            for mail in first.into_iter().chain(inbox.try_iter()).take(MAIL_PER_POLL) {
                self.take_in(mail, now);
                mail_lately += 1;
            }
            let outputs = self.keeper.poll(now, SystemTime::now());
            if now >= self.status_at {
                busy = std::mem::take(&mut mail_lately) > BUSY_MAIL;
                self.status_at = now + self.settings.timing().heartbeat / 2;
                self.status.send_replace(Arc::new(self.keeper.status(now)));
            }
            self.carry_out(outputs, inbox)?;
            if let Some(farewells) = &mut self.farewells
                && self.writers.is_empty()
                && self.readers.is_empty()
                && self.keeper.may_leave(now)
            {
                farewells.drain(..).for_each(|farewell| _ = farewell.send(()));
            }
            let end = self.reader.applied();
            self.applied
                .send_if_modified(|applied| std::mem::replace(&mut applied.end, end) != end);
            if busy {
                std::thread::sleep(
                    (now + BUSY_POLL_INTERVAL).saturating_sub(self.started.elapsed()),
                );
            }
        }
        self.await_jobs(inbox);
        Ok(())
    }

    fn take_in(&mut self, mail: Mail, now: Duration) {
        let input = match mail {
            Mail::Write(command, answer) => {
                let ticket = self.next_ticket();
                self.writers.insert(ticket, answer);
                Input::Write(ticket, command)
            }
            Mail::Read(answer) => {
                let ticket = self.next_ticket();
                self.readers.insert(ticket, answer);
                Input::Read(ticket)
            }
            Mail::Retire(farewell) => {
                self.farewells.get_or_insert_default().push(farewell);
                Input::Retire
            }
            Mail::Input(input) => input,
            Mail::Close => return self.is_closed = true,
        };
        self.jobs_running -= usize::from(matches!(input, Input::Done(_)));
        self.keeper.handle(input, now);
    }

    /// Answers to clients that have hung up are dropped.
    fn carry_out(
        &mut self,
        outputs: Vec<Output>,
        inbox: &mpsc::Receiver<Mail>,
    ) -> store::Result<()> {
        for output in outputs {
            match output {
                Output::ToAcceptor(id, request) => self.links.acceptors[&id].send(request),
                Output::ToKeeper(id, message @ (Message::Feed(_) | Message::Submit { .. })) => {
                    self.links.keepers[&id].bulk.send(message);
                }
                Output::ToKeeper(id, message) => self.links.keepers[&id].urgent.send(message),
                Output::Run(job) => {
                    self.jobs_running += 1;
                    self.workers.run(job);
                }
                Output::Wrote(ticket, result) => {
                    _ = self.writers.remove(&ticket).expect("one answer each").send(result);
                }
                Output::MayRead(ticket, result) => {
                    let reader = result.map(|()| self.reader.clone());
                    _ = self.readers.remove(&ticket).expect("one answer each").send(reader);
                }
                Output::StartOver(slot) => return self.start_over(slot, inbox),
                Output::Stop(error) => return Err(error),
            }
        }
        Ok(())
    }

    fn start_over(&mut self, slot: Slot, inbox: &mpsc::Receiver<Mail>) -> store::Result<()> {
        tracing::warn!(%slot, "starting over with an empty store");
        self.status.send_replace(Arc::default());
        self.applied.send_modify(|applied| applied.store += 1);
        self.await_jobs(inbox);
        self.writers.clear();
        self.readers.clear();
        let store = self.folder.start_over(slot)?;
        self.reader = store.2.clone();
        let now = self.started.elapsed();
        self.keeper = Keeper::new(self.settings.clone(), store, rand::make_rng(), now);
        if self.farewells.is_some() {
            self.keeper.handle(Input::Retire, now);
        }
        Ok(())
    }

    /// This keeper's jobs must be out of the folder, and their results must not reach the next
    /// one. Whatever else comes meanwhile is lost, as it may always be.
    fn await_jobs(&mut self, inbox: &mpsc::Receiver<Mail>) {
        while self.jobs_running > 0 {
            match inbox.recv() {
                Ok(Mail::Input(Input::Done(_))) => self.jobs_running -= 1,
                Ok(Mail::Close) => self.is_closed = true,
                _ => {}
            }
        }
    }

    fn next_ticket(&mut self) -> Ticket {
        self.last_ticket.0 += 1;
        self.last_ticket
    }
}
