//! A [`Keeper`] does for a real leader what a real keeper would, with shares that hold no secret.
//! It knows acceptors by their machines, where its leader knows them by position.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use itertools::Itertools;
use membership::{Health, Observed, Step};
use paxos::leader::{Recovery, Shortfall, Standing, Timing};
use paxos::{AcceptorId, Ballot, Chain, Leader, Quorums, Reply, Request, Round, Share, Slot, Tag};
use paxos::{Address, Opening, Secured};

use crate::liars::FORGED;
use crate::notation::{self, Ids};
use crate::values::Values;
use crate::{Acceptors, ELECTION_TIMEOUT};

pub struct Keeper {
    pub leader: Leader,
    pub tracing: bool,
    /// What has happened since the script last looked.
    pub diary: Vec<String>,
    /// Batches of earlier terms that it holds whole.
    pub copies: Vec<Tag>,
    /// Otherwise a standby has each slot before its shares leave.
    pub is_alone: bool,
    /// Otherwise that standby is in another zone.
    pub has_only_neighbour: bool,
    /// Otherwise it proposes a slot as it opens its term.
    pub is_patient: bool,
    quorums: Quorums,
    values: Values,
    /// The opening that it began from.
    known: Opening,
    recovering: bool,
    /// Why it last said that it was waiting.
    complaint: Option<String>,
    /// The last shares that failed their seal.
    failed: Vec<Share>,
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
    pub fn new(
        quorums: Quorums,
        ballot: Ballot,
        known: Opening,
        log: Chain,
        values: Values,
        now: Duration,
    ) -> Self {
        let timing = Timing::for_election_timeout(ELECTION_TIMEOUT);
        Self {
            committed: log.end(),
            leader: Leader::new(quorums, timing, model::signer(), ballot, &known, log, now),
            tracing: false,
            diary: Vec::new(),
            copies: Vec::new(),
            is_alone: false,
            is_patient: false,
            has_only_neighbour: false,
            quorums,
            values,
            known,
            recovering: true,
            complaint: None,
            failed: Vec::new(),
            read: None,
            filler: Bytes::new(),
            waiting: crate::machines().map(|id| (id, VecDeque::new())).collect(),
            delivered: Vec::new(),
            delayed: Vec::new(),
        }
    }

    pub fn committed_log(&self) -> Chain {
        let mut log = self.leader.chain().clone();
        log.truncate(self.leader.committed());
        log
    }

    pub fn latest_opening(&self) -> Opening {
        let latest = self.leader.opening().or(self.leader.superseded_by());
        latest.map_or(&self.known, |it| it.unverified()).clone()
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
        for (id, reply) in std::mem::take(&mut self.delayed) {
            if let Some(position) = self.position(id) {
                self.leader.handle(position, reply, now);
            }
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

    pub fn tear(&mut self, ids: &Ids, acceptors: &mut Acceptors) {
        for id in ids.iter() {
            let accept = self.queue(id).drain(..).find(|it| matches!(it, Request::Accept(..)));
            let machine = &mut acceptors.machines[id.index()];
            machine.tear(accept.expect("one was sent"), acceptors.now).expect("it has two writes");
        }
    }

    pub fn lose(&mut self, ids: &Ids) {
        ids.iter().for_each(|id| drop(self.queue(id).pop_front()));
    }

    pub fn overtake(&mut self, ids: &Ids) {
        ids.iter().for_each(|id| self.queue(id).swap(0, 1));
    }

    pub fn reverse_replies(&mut self) {
        self.delayed.reverse();
    }

    pub fn reconnect(&mut self, ids: &Ids) {
        for id in ids.iter() {
            self.queue(id).clear();
            self.leader.end_session(self.position(id).expect("it is listed"));
        }
    }

    pub fn write(&mut self, slots: usize, share_bytes: usize) {
        assert!(!self.recovering, "a leader takes writes only after recovery");
        self.filler = vec![0; share_bytes].into();
        for _ in 0..slots {
            let dealing = self.leader.ballot().dealing();
            self.leader.extend(&Tag { dealing, ..self.tag(self.leader.chain().end()) });
        }
        if !self.is_alone {
            let end = self.leader.chain().end();
            let firm_end = if self.has_only_neighbour { Slot(0) } else { end };
            self.leader.back_up(Secured { end, firm_end });
        }
    }

    pub fn delete(&mut self, value: Slot) {
        self.write(1, 0);
        self.values.delete(value, self.tag(Slot(self.leader.chain().end().0 - 1)));
    }

    pub fn send_release(&mut self, ids: &Ids) {
        let as_of = self.leader.committed();
        let live = (0..as_of.0).map(Slot).filter(|&slot| !self.values.has_died(slot, as_of));
        let statement =
            (Address::all_of(Slot(0)..as_of), vec![live.map(Address::first_of).collect()]);
        for id in ids.iter() {
            let position = self.position(id).expect("it is listed");
            self.leader.send_release(position, as_of, statement.clone(), 0);
        }
    }

    pub fn fetch_fragments(&mut self, ids: &Ids, end: Slot) {
        for id in ids.iter() {
            let all = (0..end.0).map(Slot).map(Address::first_of).collect();
            self.leader.fetch_fragments(self.position(id).expect("it is listed"), all);
        }
    }

    pub fn reconfigure(&mut self, spares: Option<&Ids>, now: Duration) {
        if !self.leader.is_established() {
            return self.diary.push("waits for its opening to be established".into());
        }
        let desired = model::desired(spares.into_iter().flat_map(Ids::iter), self.quorums);
        let (current, chain) = (self.leader.membership(), self.leader.chain());
        let incoming = match self.leader.acceptor(current.incoming_position()) {
            Some(view) if view.standing == Standing::Voting => Health::Current,
            Some(_) => Health::CatchingUp,
            None => Health::Silent,
        };
        let observed = Observed { incoming, keepers: &[], log: chain.start()..chain.end() };
        match membership::next_step(current, &desired, &observed) {
            Step::Change(next) => {
                self.diary.push(format!("steps to {}", notation::membership(&next)));
                self.leader.reconfigure(next, now);
            }
            Step::Wait(_) => self.diary.push("waits for the newcomer".into()),
            Step::Done => self.diary.push("has nothing to change".into()),
        }
    }

    pub fn retire(&mut self, ids: &Ids, acceptors: &mut Acceptors) {
        let opening = self.leader.opening().expect("recovery is over");
        for id in ids.iter() {
            assert!(self.leader.is_established() && self.position(id).is_none());
            acceptors.handle(id, &Request::Retire(Box::new(opening.clone())));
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
        self.values.commit(&self.committed_log());
        for (position, id) in self.positions() {
            while let Some(slot) = self.leader.wanted_by(position) {
                self.leader.send_shares(position, vec![self.share(slot, id)], now);
            }
            self.leader.announce_secured(position, now);
            self.backfill(position, id);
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
        let views = self.positions().into_iter().map(|(at, id)| (id, self.leader.acceptor(at)));
        let views = views.sorted_by_key(|&(id, _)| id);
        lines.extend(notation::grouped(views.map(|(id, view)| (id, notation::view(view)))));
        lines
    }

    /// Sends the whole gap, a slot at a time, whenever none of it is on its way.
    fn backfill(&mut self, position: AcceptorId, id: AcceptorId) {
        let is_under_way = self.waiting[&id].iter().any(|it| matches!(it, Request::Backfill(..)))
            || self.delayed.iter().any(|&(from, _)| from == id);
        let Some(view) = self.leader.acceptor(position).filter(|_| !is_under_way) else { return };
        let number = model::share_number(id, self.quorums);
        for slot in (view.gap.start.0..view.gap.end.0).map(Slot) {
            let live = self.values.live(slot, self.leader.committed());
            let fragments = Vec::from_iter(live.map(|dealing| model::fragment(slot, dealing)));
            self.leader.send_backfill(position, number, slot..slot + 1, fragments);
        }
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
                if !self.is_patient {
                    self.write(1, 0);
                }
                return false;
            }
            Recovery::StartOver(trim) => {
                self.diary.push(format!("starts over, empty, at slot {trim}"));
                let (ballot, known) = (self.leader.ballot(), self.known.clone());
                let (log, values) = (Chain::empty_at(trim), self.values.clone());
                let restarted = Self::new(self.quorums, ballot, known, log, values, now);
                *self = Self { diary: std::mem::take(&mut self.diary), ..restarted };
                return false;
            }
            Recovery::Fencing => "waits for the last witnesses".into(),
            Recovery::Fetching => "waits for shares".into(),
            Recovery::Wait(Shortfall::Promises) => match self.leader.superseded_by() {
                Some(later) => {
                    let membership = notation::membership(&later.unverified().membership);
                    format!("is sent onward to {membership}")
                }
                None => "waits for promises".into(),
            },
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
        let from = Ids(sound.map(|share| self.machine_at(share.number)).sorted().collect());
        if from.0.len() >= self.quorums.threshold() {
            let dealing = notation::letter(tag.dealing);
            self.diary.push(format!("rebuilds slot {} as {dealing}, from {from}", tag.slot));
            self.leader.extend(&tag);
        } else {
            self.diary.push(format!("finds that slot {} fails its seal", tag.slot));
            assert!(shares != self.failed, "the same shares were offered again");
            self.leader.rebuild_failed(&shares);
            self.failed = shares;
        }
    }

    fn post(&mut self) {
        for (position, request) in self.leader.take_requests() {
            self.queue(self.machine_at(position)).push_back(request);
        }
    }

    /// Each position, and the machine that has it.
    fn positions(&self) -> Vec<(AcceptorId, AcceptorId)> {
        self.leader.membership().positions().map(|(at, it)| (at, model::machine_of(it))).collect()
    }

    fn position(&self, id: AcceptorId) -> Option<AcceptorId> {
        self.leader.membership().position_of(model::member(id).id)
    }

    fn machine_at(&self, position: AcceptorId) -> AcceptorId {
        self.positions()[position.index()].1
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
        let (tag, number) = (self.tag(slot), model::share_number(id, self.quorums));
        let lives = !self.values.has_died(slot, self.leader.committed());
        let fragments = Vec::from_iter(lives.then(|| model::fragment(slot, tag.dealing)));
        Share { fragments, ..Share::new(tag, number, self.filler.clone()) }
    }
}
