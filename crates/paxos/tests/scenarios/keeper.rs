//! A [`Keeper`] does for a real leader what a real keeper would, with shares that hold no secret.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use itertools::Itertools;
use paxos::leader::{Recovery, Shortfall, Timing};
use paxos::{AcceptorId, Ballot, Chain, Leader, Quorums, Reply, Request, Round, Share, Slot, Tag};

use crate::liars::FORGED;
use crate::notation::{self, Ids};
use crate::{Acceptors, ELECTION_TIMEOUT};

pub struct Keeper {
    pub leader: Leader,
    pub tracing: bool,
    /// What has happened since the script last looked.
    pub diary: Vec<String>,
    /// Batches of earlier terms that it holds whole.
    pub copies: Vec<Tag>,
    quorums: Quorums,
    recovering: bool,
    /// Why it last said that it was waiting.
    complaint: Option<String>,
    committed: Slot,
    /// The round that a read waits for.
    read: Option<Round>,
    /// The body of every share.
    filler: Bytes,
    waiting: BTreeMap<AcceptorId, VecDeque<Request>>,
    delivered: Vec<(AcceptorId, Request)>,
    delayed: Vec<(AcceptorId, Reply)>,
}

#[derive(PartialEq)]
pub enum Until {
    Recovered,
    Quiet,
}

impl Keeper {
    pub fn new(quorums: Quorums, ballot: Ballot, log: Chain, now: Duration) -> Self {
        let timing = Timing::for_election_timeout(ELECTION_TIMEOUT);
        let known = model::founders(quorums);
        Self {
            committed: log.end(),
            leader: Leader::new(quorums, timing, model::signer(), ballot, &known, log, now),
            tracing: false,
            diary: Vec::new(),
            copies: Vec::new(),
            quorums,
            recovering: true,
            complaint: None,
            read: None,
            filler: Bytes::new(),
            waiting: quorums.acceptor_ids().map(|id| (id, VecDeque::new())).collect(),
            delivered: Vec::new(),
            delayed: Vec::new(),
        }
    }

    pub fn committed_log(&self) -> Chain {
        let mut log = self.leader.chain().clone();
        log.truncate(self.leader.committed());
        log
    }

    pub fn proposals(&self) -> Vec<Tag> {
        let chain = self.leader.chain();
        (chain.start().0..chain.end().0).map(|slot| self.tag(Slot(slot))).collect()
    }

    pub fn talk(&mut self, ids: &Ids, until: Until, acceptors: &mut Acceptors) {
        self.leader.begin_round(acceptors.now);
        self.post();
        while (self.recovering || until == Until::Quiet) && self.has_mail_for(ids) {
            while self.has_mail_for(ids) {
                self.delay(ids, acceptors);
                self.release(acceptors.now);
            }
            self.poll(acceptors.now);
        }
        if self.recovering {
            self.diary.extend(self.complaint.clone());
        }
    }

    pub fn step(&mut self, ids: &Ids, acceptors: &mut Acceptors) {
        self.tracing = true;
        self.delay(ids, acceptors);
        self.release(acceptors.now);
    }

    pub fn delay(&mut self, ids: &Ids, acceptors: &mut Acceptors) {
        let mut trace = Vec::new();
        for id in ids.iter() {
            let Some(request) = self.queue(id).pop_front() else { continue };
            let (writes, reply) = acceptors.handle(id, &request);
            trace.push((id, notation::exchange(&request, &writes, reply.as_ref())));
            self.delivered.push((id, request));
            self.delayed.extend(reply.map(|reply| (id, reply)));
        }
        if self.tracing {
            self.diary.extend(notation::grouped(trace));
        }
    }

    pub fn release(&mut self, now: Duration) {
        for (id, reply) in self.delayed.drain(..) {
            self.leader.handle(id, reply, now);
        }
    }

    pub fn repeat(&mut self, ids: &Ids, slot: Slot, acceptors: &mut Acceptors) {
        for id in ids.iter() {
            let carried = |(to, request): &&(AcceptorId, Request)| {
                *to == id && matches!(request, Request::Accept(_, it) if it.first == slot)
            };
            let (_, accept) = self.delivered.iter().rfind(carried).expect("it was sent").clone();
            self.queue(id).push_front(accept);
        }
        self.step(ids, acceptors);
    }

    pub fn reconnect(&mut self, ids: &Ids) {
        for id in ids.iter() {
            self.queue(id).clear();
            self.leader.end_session(id);
        }
    }

    pub fn write(&mut self, slots: usize, share_bytes: usize) {
        assert!(!self.recovering, "a leader takes writes only after recovery");
        self.filler = vec![0; share_bytes].into();
        for _ in 0..slots {
            let dealing = self.leader.ballot().dealing();
            self.leader.extend(&Tag { dealing, ..self.tag(self.leader.chain().end()) });
        }
    }

    pub fn read(&mut self) {
        self.read = Some(self.leader.next_round());
    }

    pub fn repair(&mut self, ids: &Ids, slot: Slot) {
        ids.iter().for_each(|id| self.leader.send_repair(id, vec![self.share(slot, id)]));
    }

    pub fn poll(&mut self, now: Duration) {
        self.diary.extend(notation::forgers(self.leader.take_forgers()));
        while self.recovering && (self.use_copy() || self.recover(now)) {}
        for id in self.quorums.acceptor_ids() {
            while let Some(slot) = self.leader.wanted_by(id) {
                self.leader.send_shares(id, vec![self.share(slot, id)], now);
            }
        }
        self.leader.tick(true, now);
        self.post();

        let committed = self.leader.committed();
        if committed > self.committed {
            let slots = std::mem::replace(&mut self.committed, committed)..committed;
            self.diary.push(format!("commits {}", notation::slots(&slots)));
        }
        if self.read.take_if(|round| *round <= self.leader.confirmed_round()).is_some() {
            self.diary.push("answers the read".into());
        }
    }

    pub fn status(&self) -> Vec<String> {
        let mut lines = vec![notation::leader(&self.leader)];
        lines.extend(self.read.map(|_| "a read is waiting".into()));
        let awaited = self.leader.awaited().map(|awaited| Ids(awaited.iter().collect()));
        lines.extend(awaited.map(|ids| format!("would stop waiting if {ids} were declared lost")));
        let views = self.quorums.acceptor_ids().map(|id| (id, self.leader.acceptor(id)));
        lines.extend(notation::grouped(views.map(|(id, view)| (id, notation::view(view)))));
        lines
    }

    /// Returns whether it had a copy of the next slot.
    fn use_copy(&mut self) -> bool {
        let (chain, slot) = (self.leader.chain(), self.leader.chain().end());
        let candidate = self.leader.candidate(slot);
        let fits = |tag: &&Tag| Some(tag.dealing) == candidate && chain.is_continued_by(tag);
        let Some(tag) = self.copies.iter().find(fits) else { return false };
        let dealing = notation::letter(tag.dealing);
        self.diary.push(format!("takes slot {slot} as {dealing}, from its copy"));
        self.leader.extend(tag);
        true
    }

    /// Returns whether there may be more to do at once.
    fn recover(&mut self, now: Duration) -> bool {
        let slot = self.leader.chain().end();
        let complaint = match self.leader.recover(1, now) {
            Recovery::Rebuild(slots) => {
                slots.into_iter().for_each(|shares| self.rebuild(shares));
                return true;
            }
            Recovery::Done => {
                self.diary.push(format!("finds slot {slot} free, and opens its term there"));
                self.recovering = false;
                self.write(1, 0);
                return false;
            }
            Recovery::StartOver(trim) => {
                self.diary.push(format!("starts over, empty, at slot {trim}"));
                let restarted =
                    Self::new(self.quorums, self.leader.ballot(), Chain::empty_at(trim), now);
                *self = Self { diary: std::mem::take(&mut self.diary), ..restarted };
                return false;
            }
            Recovery::Fetching => "waits for shares".into(),
            Recovery::Wait(Shortfall::Promises) => "waits for promises".into(),
            Recovery::Wait(Shortfall::Shares(slot)) => {
                format!("waits: slot {slot} can be neither rebuilt nor ruled out")
            }
        };
        self.complaint = Some(complaint);
        false
    }

    fn rebuild(&mut self, shares: Vec<Share>) {
        let tag = shares.iter().map(|share| share.tag).all_equal_value().expect("one dealing");
        let sound = shares.iter().filter(|share| share.body != FORGED);
        let from = Ids(sound.map(|share| share.number).collect());
        if from.0.len() >= self.quorums.threshold() {
            let dealing = notation::letter(tag.dealing);
            self.diary.push(format!("rebuilds slot {} as {dealing}, from {from}", tag.slot));
            self.leader.extend(&tag);
        } else {
            self.diary.push(format!("finds that slot {} fails its seal", tag.slot));
            self.leader.rebuild_failed(&shares);
        }
    }

    fn post(&mut self) {
        for (id, request) in self.leader.take_requests() {
            self.queue(id).push_back(request);
        }
    }

    fn has_mail_for(&self, ids: &Ids) -> bool {
        ids.iter().any(|id| !self.waiting[&id].is_empty())
    }

    fn queue(&mut self, id: AcceptorId) -> &mut VecDeque<Request> {
        self.waiting.entry(id).or_default()
    }

    fn tag(&self, slot: Slot) -> Tag {
        let chain = self.leader.chain();
        let (dealing, previous) = (chain.dealing(slot), chain.previous(slot));
        let (dealing, previous) = (dealing.unwrap_or_default(), previous.unwrap_or_default());
        Tag { slot, dealing, previous, ..Tag::default() }
    }

    fn share(&self, slot: Slot, id: AcceptorId) -> Share {
        Share::new(self.tag(slot), id, self.filler.clone())
    }
}
