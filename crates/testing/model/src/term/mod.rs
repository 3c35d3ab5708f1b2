//! A [`Term`] plays the keeper's part for a real leader, one exchange with one acceptor at a time.
//!
//! A request, the acceptor's writes and the reply are one step. Whatever else the leader wanted to
//! send is lost, and is sent afresh by a later step. A step gives `None` if it cannot be taken, or
//! is refused: a leader that never learns of a refusal is the more dangerous one.
//!
//! An acceptor is named here by its machine. Only the leader knows it by its position.

mod reconfiguration;
mod witnesses;

use std::hash::Hash;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use paxos::leader::{AcceptorView, Recovery, Standing, Timing};
use paxos::messages::{Accept, Backfill, Confirmed, Promise};
use paxos::{AcceptorId, AcceptorSet, Ballot, Chain, Incarnation, Leader, Opening, Reply, Request};
use paxos::{
    DealingId, Round, Secured, Session, ShardId, Share, Signed, Slot, Tag, TestKey, Watermarks,
};

use crate::earlier_life;
use crate::history::{Copies, History, Record, Standbys};
use crate::lies::{Lie, Lies, Rumour, Statement, signer};
use crate::machine::{Machine, fragment};
use crate::members::{founders, share_number};
use crate::rule::Rule;
use crate::set::Set;
use crate::size::Setup;

/// No clock decides safety, so none runs.
pub const NOW: Duration = Duration::ZERO;
/// With the clock stopped, a heartbeat of any length would limit how often sessions may open.
const TIMING: Timing = Timing { heartbeat: NOW, silence: Duration::MAX, stall: Duration::MAX };

#[derive(Clone, Debug, PartialEq)]
pub struct Term {
    leader: Leader,
    setup: Setup,
    /// Its own latest, once recovery is over.
    opening: Option<Arc<Signed<Opening>>>,
    /// Its own before that.
    steps: Vec<Record>,
    /// The latest that it has been shown, which is the one that liars claim to hold slots under.
    shown: Arc<Signed<Opening>>,
    lines: Vec<Line>,
    /// As it opened.
    first_secured: Secured,
    /// See [`Record::backed_up`].
    backed_up: Secured,
    /// The round awaited by a read that this leader would answer wrongly.
    stale_read: Option<Round>,
    /// It has taken a true signature for a forged one, or the other way round.
    has_misjudged: bool,
    /// The machines that had left when its phase 1 began.
    departed: Set,
    has_leaked: bool,
    fenced: Vec<Incarnation>,
}

#[derive(Clone, Debug, Default, PartialEq)]
struct Line {
    session: Option<Session>,
    /// The leader sends this Accept only once, so it must be kept until its step is taken.
    accept_by_tag: Option<Arc<Request>>,
    /// See [`Rule::FullAdmission`].
    is_impersonated: bool,
}

impl Term {
    /// The keeper starts empty, and so depends on the acceptors for everything from `start` on.
    /// If `known` is blank, it knows only the founders.
    pub fn new(number: u64, start: Slot, known: Arc<Signed<Opening>>, setup: Setup) -> Self {
        let ballot = Ballot { number, nonce: number };
        let own_key = || TestKey(number).signer(ShardId::default());
        let key = if setup.lacks(Rule::OneKey) { own_key() } else { signer() };
        let (founders, log) = (founders(setup.quorums), Chain::empty_at(start));
        let latest = if *known == Signed::default() { &founders } else { known.unverified() };
        let mut leader = Leader::new(setup.quorums, TIMING, key, ballot, latest, log, NOW);
        leader.count_fifth_holders();
        Self {
            leader,
            setup,
            opening: None,
            steps: Vec::new(),
            shown: known,
            lines: vec![Line::default(); setup.machines().count()],
            first_secured: Secured::default(),
            backed_up: Secured::default(),
            stale_read: None,
            has_misjudged: false,
            departed: Set::default(),
            has_leaked: false,
            fenced: Vec::new(),
        }
    }

    pub fn leader(&self) -> &Leader {
        &self.leader
    }

    pub fn view(&self, id: AcceptorId) -> Option<AcceptorView<'_>> {
        self.leader.acceptor(self.position(id)?)
    }

    /// The first slot that this term dealt, once recovery is over.
    pub fn opened_at(&self) -> Option<Slot> {
        self.opening.as_ref().map(|_| self.leader.recovered_end())
    }

    pub fn records(&self) -> impl Iterator<Item = Record> {
        let last = self.opening.clone().map(|opening| Record {
            opening,
            end: self.leader.chain().end(),
            committed: self.leader.committed(),
            trim: self.leader.chain().start(),
            secured: [self.first_secured, self.leader.secured()],
            has_watermarks: true,
            backed_up: self.backed_up,
            is_established: self.leader.is_established() || self.setup.lacks(Rule::Establishment),
        });
        self.steps.iter().cloned().chain(last)
    }

    pub fn is_serving(&self) -> bool {
        self.opened_at().is_some_and(|first| self.leader.committed() > first)
    }

    pub fn is_in_session(&self, id: AcceptorId, machine: &Machine) -> bool {
        self.lines[id.index()].session.is_some_and(|it| it.incarnation == machine.incarnation())
    }

    pub fn has_misjudged(&self) -> bool {
        self.has_misjudged
    }

    /// Whether it would step down for a ballot that no keeper has had.
    pub fn is_misled(&self) -> bool {
        self.leader.outbid_by().is_some_and(|rival| rival.number > self.setup.size.terms)
    }

    /// Opens a session and, during recovery, fetches the acceptor's shares.
    pub fn prepare(&mut self, id: AcceptorId, machine: &mut Machine) -> Option<()> {
        let Reply::Promise(mut promise) = machine.handle(self.ask_for_promise(id), NOW).1? else {
            return None;
        };
        promise.proven |= self.setup.lacks(Rule::Admission);
        if self.setup.lacks(Rule::RememberedRefills) {
            promise.refill_end = Slot(0);
        }
        self.handle_promise(id, promise);
        self.has_misjudged |= !self.leader.take_forgers().is_empty();
        if self.leader.superseded_by().is_some() {
            self.follow_if_superseded();
            return Some(());
        }
        self.next_fetch(id).map_or(Some(()), |fetch| self.exchange(id, fetch, machine))
    }

    pub fn confirm(&mut self, id: AcceptorId, machine: &mut Machine) -> Option<()> {
        self.leader.begin_round(NOW);
        let confirm = self.take_request(id)?;
        self.exchange(id, confirm, machine)
    }

    /// Begins a round. Returns what it asks of each machine.
    pub fn begin_round(&mut self) -> Vec<(AcceptorId, Request)> {
        self.leader.begin_round(NOW);
        let requests = self.leader.take_requests().into_iter();
        requests.map(|(position, request)| (self.machine_at(position), request)).collect()
    }

    /// Begins a round, and answers it in the name of those among `ids` that have a session.
    pub fn answer_for(&mut self, ids: impl IntoIterator<Item = AcceptorId>) {
        let round = self.leader.next_round();
        self.leader.begin_round(NOW);
        for id in ids {
            if let Some(session) = self.lines[id.index()].session {
                let answer = Confirmed {
                    round,
                    damaged: Vec::new(),
                    low_on_space: false,
                    room: Default::default(),
                };
                self.hear(id, Reply::Confirmed(session, answer));
            }
        }
        self.post();
    }

    /// Makes up an answer from `id`. One term does that for one acceptor only.
    pub fn impersonate(&mut self, id: AcceptorId) -> Option<()> {
        self.lines[id.index()].is_impersonated = true;
        self.answer_for([id]);
        (self.lines.iter().filter(|line| line.is_impersonated).count() == 1).then_some(())
    }

    pub fn has_accept_for(&self, id: AcceptorId) -> bool {
        self.has_accept_by_tag_for(id) || self.wanted_by(id).is_some()
    }

    pub fn has_accept_by_tag_for(&self, id: AcceptorId) -> bool {
        self.lines[id.index()].accept_by_tag.is_some()
    }

    /// The acceptor's power fails while it takes the opening.
    pub fn tear(&self, id: AcceptorId, machine: &mut Machine) -> Option<()> {
        let request = (**self.lines[id.index()].accept_by_tag.as_ref()?).clone();
        machine.tear(if self.setup.is_walk { request } else { thin(request, machine) }, NOW)
    }

    /// Whether the acceptor has a share, and is yet to be told that its slot is secured.
    pub fn has_announcement_for(&self, id: AcceptorId) -> bool {
        self.position(id).is_some_and(|position| self.leader.owes_secured_to(position))
    }

    pub fn announce(&mut self, id: AcceptorId, machine: &mut Machine) -> Option<()> {
        self.leader.announce_secured(self.position(id)?, NOW);
        let mut request = self.take_request(id)?;
        if let Request::Accept(_, Accept { watermarks, .. }) = &mut request
            && self.setup.lacks(Rule::OwnShare)
        {
            let plain = Watermarks { counts_receiver: false, ..*watermarks.unverified() };
            *watermarks = signer().sign(plain);
        }
        self.exchange(id, request, machine)
    }

    /// The acceptor's last share rots, and is repaired at once.
    pub fn repair(&mut self, id: AcceptorId, machine: &mut Machine) -> Option<()> {
        let tag = machine.disk().last_share()?;
        self.view(id).filter(|view| tag.slot < view.matched)?;
        machine.rot(tag.slot);
        let share = Share::new(tag, share_number(id, self.setup.quorums), Bytes::new());
        self.leader.send_repair(self.position(id)?, vec![share]);
        machine.handle(self.take_request(id)?, NOW);
        machine.disk().dealing(tag.slot).map(drop)
    }

    pub fn may_back_up(&self, by: Standbys) -> bool {
        self.opening.is_some()
            && by.end(self.leader.secured()) < self.leader.chain().end()
            && (by == Standbys::Remote || self.setup.has_neighbour(self.leader.ballot().number))
    }

    /// A standby says that it has the first slot that its copy would help to secure.
    pub fn back_up(&mut self, by: Standbys) {
        let end = by.end(self.leader.secured()) + 1;
        self.backed_up.end = self.backed_up.end.max(end);
        if by == Standbys::Remote {
            self.backed_up.firm_end = end;
        }
        let is_blind = self.setup.lacks(Rule::Zones);
        self.leader.back_up(if is_blind { Secured::firmly(end) } else { self.backed_up });
    }

    /// Sends the next thing that the acceptor needs: the prefix by tag, then one slot at a time.
    pub fn accept(&mut self, id: AcceptorId, machine: &mut Machine) -> Option<()> {
        if let Some(accept) = self.lines[id.index()].accept_by_tag.take() {
            let before = self.standing_and_vote(id);
            self.exchange(id, Arc::unwrap_or_clone(accept), machine)?;
            // An empty prefix is no vote, and unless it admits the acceptor, no step of its own.
            let has_trim = self.leader.chain().start() > Slot(0);
            // In a move, it matters who has which opening.
            let matters = has_trim || self.setup.has_moves();
            if self.standing_and_vote(id) != before || matters || !self.has_accept_for(id) {
                return Some(());
            }
        }
        let (slot, accept) = self.next_share(id)?;
        self.exchange(id, self.before_dispersal(slot, accept, machine), machine)
    }

    /// The next share leaves, and no answer comes. Unless it `arrives`, the disk is full from now on.
    pub fn send_unanswered(
        &mut self,
        id: AcceptorId,
        machine: &mut Machine,
        arrives: bool,
    ) -> Option<()> {
        let (_, accept) = self.next_share(id).filter(|_| !self.has_accept_by_tag_for(id))?;
        if arrives {
            machine.handle(if self.setup.is_walk { accept } else { thin(accept, machine) }, NOW);
        } else {
            machine.fill_disk();
        }
        Some(())
    }

    fn next_share(&mut self, id: AcceptorId) -> Option<(Slot, Request)> {
        let slot = self.wanted_by(id)?;
        let tag = Tag { dealing: self.leader.chain().dealing(slot)?, ..self.blank_tag(slot) };
        let mut share = Share::new(tag, share_number(id, self.setup.quorums), Bytes::new());
        share.fragments.push(fragment(slot, tag.dealing));
        self.leader.send_shares(self.position(id)?, vec![share], NOW);
        self.has_leaked |= self.departed.contains(id);
        Some((slot, self.take_request(id)?))
    }

    /// The shares of a locally secured slot all leave before any is answered. Here they leave one by
    /// one, so the last would otherwise always bring the word that a quorum has theirs.
    /// The leader does not send that word again, so a successor, which must commit, is left alone.
    fn before_dispersal(&self, slot: Slot, mut request: Request, to: &Machine) -> Request {
        let by_copies = |by: Standbys| by.end(self.first_secured).max(by.end(self.backed_up));
        if let Request::Accept(_, accept) = &mut request
            && (by_copies(Standbys::Remote)..by_copies(Standbys::Any)).contains(&slot)
            && slot >= self.leader.committed()
            && !self.setup.lacks(Rule::Zones)
            && self.leader.ballot().number <= self.setup.size.terms
        {
            let mut watermarks = *accept.watermarks.unverified();
            watermarks.secured.firm_end = watermarks.secured.firm_end.min(slot);
            // No real ones name more veterans than others do, and yet secure less.
            if watermarks.cover(to.acceptor().watermarks().unverified()) {
                accept.watermarks = signer().sign(watermarks);
            }
        }
        request
    }

    pub fn has_backfill_for(&self, id: AcceptorId) -> bool {
        self.view(id).is_some_and(|view| view.has_opening && !view.gap.is_empty())
    }

    /// Sends the first value that the acceptor lacks. The keeper is taken to have got all that are
    /// `acknowledged`, from other keepers or from their fragments.
    pub fn backfill(
        &mut self,
        id: AcceptorId,
        machine: &mut Machine,
        acknowledged: &[DealingId],
    ) -> Option<()> {
        let slot = self.view(id).filter(|_| self.has_backfill_for(id))?.gap.start;
        let fragments = vec![fragment(slot, *acknowledged.get(slot.0 as usize)?)];
        let number = share_number(id, self.setup.quorums);
        self.leader.send_backfill(self.position(id)?, number, slot..slot + 1, fragments);
        self.has_leaked |= self.departed.contains(id);
        let backfill = self.take_request(id)?;
        self.exchange(id, backfill, machine)
    }

    pub fn may_write(&self) -> bool {
        let writes = self.setup.size.writes as u64;
        self.opened_at().is_some_and(|first| self.leader.chain().end() < first + writes)
            && !self.is_waiting()
    }

    /// A keeper proposes nothing until its term is established. Only a new life and displaced shares
    /// depend on that, so other terms do not wait unless the search is patient. Unless it is cold,
    /// all have the first opening as it begins.
    fn is_waiting(&self) -> bool {
        let (ballot, size) = (self.leader.ballot(), self.setup.size);
        let is_new = self.leader.opening().is_some_and(|it| it.unverified().life == ballot.life());
        let waits = size.patient || size.cold && is_new;
        waits && ballot.number <= size.terms && !self.leader.is_established()
    }

    pub fn write(&mut self) {
        let dealing = self.leader.ballot().dealing();
        self.leader.extend(&Tag { dealing, ..self.blank_tag(self.leader.chain().end()) });
        let first = [Standbys::Any, Standbys::Remote].into_iter().find(|&it| self.may_back_up(it));
        if let Some(by) = first.filter(|_| !self.setup.may_be_alone(self.leader.ballot().number)) {
            self.back_up(by);
        }
    }

    /// The highest trim point that it may set, if that is a new one.
    pub fn next_trim(&self) -> Option<Slot> {
        let last = Slot(self.leader.committed() - Slot(1));
        (self.is_serving() && last > self.leader.chain().start()).then_some(last)
    }

    pub fn trim(&mut self, to: Slot) {
        self.leader.trim(to, NOW);
        self.post();
    }

    /// Recovers as far as the answers and any `copies` allow and, if that is all the way, deals new
    /// slots. If the keeper must start over, this becomes a new term with the same ballot.
    pub fn recover(&mut self, copies: Copies) {
        while self.opening.is_none() {
            let candidate = self.leader.candidate(self.leader.chain().end());
            if let Some(tag) = candidate.and_then(|it| copies.find(self.leader.chain(), it)) {
                self.leader.extend(&tag);
                continue;
            }
            match self.leader.recover(1, NOW) {
                Recovery::Rebuild(slots) => self.rebuild(&slots[0]),
                Recovery::Wait(_) | Recovery::Fetching => return,
                Recovery::Fencing => self.fence(),
                Recovery::StartOver(trim) => {
                    *self = Self::new(self.leader.ballot().number, trim, self.known(), self.setup);
                }
                Recovery::Done => self.open(),
            }
        }
    }

    /// Where the keeper must start over, if it must.
    pub fn must_start_over(&mut self) -> Option<Slot> {
        let Recovery::StartOver(trim) = self.leader.recover(0, NOW) else { return None };
        Some(trim)
    }

    /// What it would start over with. Without moves, every opening has the same members.
    pub fn known(&self) -> Arc<Signed<Opening>> {
        if self.setup.has_moves() { self.shown.clone() } else { Arc::default() }
    }

    /// See [`Leader::awaited`].
    pub fn awaited(&self) -> Option<AcceptorSet> {
        Some(self.leader.awaited()?.iter().map(|position| self.machine_at(position)).collect())
    }

    /// The declaration is withdrawn at once, since it need not stay true.
    pub fn recover_without(&mut self, lost: AcceptorSet) {
        self.leader.declare_lost(lost.iter().filter_map(|id| self.position(id)).collect());
        self.recover(Copies::None);
        self.leader.declare_lost(AcceptorSet::default());
    }

    /// The liars promise, and answer the leader's Fetch.
    pub fn hear_lies(&mut self, lies: Lies, history: &History) {
        for (liar, lie) in self.setup.liars().zip(lies.into_iter().flatten()) {
            let Some(position) = self.position(liar) else { continue };
            if let Lie::Relive(relic) = lie {
                let (opening, watermarks) =
                    relic.statements(&self.leader, history, self.setup.without);
                self.promise_as(liar, opening, watermarks, lie.end(history));
                self.next_fetch(liar);
                continue;
            }
            let shown = self.shown.clone();
            self.promise_as(liar, (*shown).clone(), Signed::default(), lie.end(history));
            if let Some(Request::Fetch(session, slots, ..)) = self.next_fetch(liar)
                && let Some(fetched) = lie.fetched(position, slots, shown.unverified(), history)
            {
                self.hear(liar, Reply::Fetched(session, fetched));
            }
        }
    }

    pub fn hear_rumour(&mut self, rumour: Rumour, history: &History) {
        let liar = rumour.teller(self.setup.liars());
        let Some(position) = self.position(liar) else { return };
        match rumour.statement(&self.leader, history, self.setup.without) {
            Statement::Opening(it) => self.promise_as(liar, it, Signed::default(), Slot(0)),
            Statement::Watermarks(opening, it) => self.promise_as(liar, opening, it, Slot(0)),
            Statement::Ballot(promised) => {
                self.ask_for_promise(liar);
                self.hear(liar, Reply::Outbid { promised });
            }
        }
        let is_forged = rumour.stopped_by().is_some_and(|rule| !self.setup.lacks(rule));
        self.has_misjudged |= self.leader.take_forgers().contains(position) != is_forged;
        self.leader.end_session(position);
        self.follow_if_superseded();
    }

    /// Liars say yes to all that a leader has proposed and asked, and hang up on one that is still
    /// recovering. Either way no state depends on what they last said.
    pub fn settle_liars(&mut self) {
        for liar in self.setup.liars() {
            let Some(position) = self.position(liar) else { continue };
            if self.opening.is_none() {
                self.leader.end_session(position);
                continue;
            }
            if self.view(liar).is_none() {
                self.promise_as(liar, Signed::default(), Signed::default(), Slot(0));
            }
            let session = self.lines[liar.index()].session.expect("it has promised");
            let (version, matched) =
                (self.leader.opening().map_or(0, |it| it.unverified().rank().1), Slot::LIMIT);
            let (gap, secured, veterans) =
                (Default::default(), Secured::firmly(matched), AcceptorSet::ALL);
            self.hear(liar, Reply::Accepted { session, version, matched, gap, secured, veterans });
        }
        if self.opening.is_some() && self.setup.size.liars > 0 {
            self.answer_for(self.setup.liars());
        }
    }

    /// A read arrives at the first moment that it would be stale. Later ones wait for no less.
    pub fn begin_stale_read(&mut self) {
        self.stale_read = Some(self.leader.next_round());
    }

    pub fn awaits_stale_read(&self) -> bool {
        self.stale_read.is_some()
    }

    pub fn would_read_stale(&self, acknowledged: Slot) -> bool {
        self.stale_read.is_none() && self.is_serving() && self.leader.committed() < acknowledged
    }

    pub fn has_confirmed_stale_read(&self) -> bool {
        let quorums = self.setup.quorums;
        let is_voting = |id| self.view(id).is_some_and(|it| it.standing == Standing::Voting);
        let answers =
            self.setup.machines().filter(|&id| is_voting(id) && self.has_answered_stale_read(id));
        self.stale_read.is_some_and(|round| match self.setup.without {
            Some(Rule::ConfirmedReads) => true,
            Some(Rule::FullConfirmation) => answers.count() + 1 >= quorums.confirm(),
            _ => self.leader.confirmed_round() >= round,
        })
    }

    pub fn has_answered_stale_read(&self, id: AcceptorId) -> bool {
        let answered = self.view(id).map(|view| view.answered);
        self.stale_read.is_some() && answered >= self.stale_read
    }

    pub fn essence(&self) -> impl Hash {
        let faults = (self.has_misjudged, self.is_misled(), self.has_leaked);
        let progress = (
            &self.steps,
            self.first_secured,
            self.backed_up,
            self.departed,
            self.stale_read.is_some(),
        );
        (self.leader.essence(), progress, faults)
    }

    pub fn essence_of_line(&self, id: AcceptorId, machine: &Machine) -> impl Hash {
        let Line { accept_by_tag, is_impersonated, session: _ } = &self.lines[id.index()];
        let accept_by_tag = match accept_by_tag.as_deref() {
            Some(Request::Accept(_, accept)) => {
                let Watermarks { committed, trim, secured, .. } = *accept.watermarks.unverified();
                Some((accept.opening.is_some(), accept.first, committed, trim, secured))
            }
            _ => None,
        };
        let open = self.is_in_session(id, machine).then_some(accept_by_tag);
        let peer = self.position(id).map(|position| self.leader.essence_of_peer(position));
        (peer, open, self.has_answered_stale_read(id), is_impersonated)
    }

    fn ask_for_promise(&mut self, id: AcceptorId) -> Request {
        self.leader.end_session(self.position(id).expect("it is listed"));
        self.leader.tick(true, NOW);
        self.take_request(id).expect("an acceptor with no session is sent a Prepare")
    }

    fn promise_as(
        &mut self,
        liar: AcceptorId,
        opening: Signed<Opening>,
        watermarks: Signed<Watermarks>,
        end: Slot,
    ) {
        let Request::Prepare(prepare) = self.ask_for_promise(liar) else { unreachable!() };
        let session = Session { ballot: self.leader.ballot(), incarnation: Incarnation(0) };
        let (attempt, proven, displaced, damaged) = (prepare.attempt, true, None, Vec::new());
        let promise = Promise {
            session,
            attempt,
            proven,
            opening,
            watermarks,
            end,
            displaced,
            refill_end: Slot(0),
            damaged,
        };
        self.handle_promise(liar, Box::new(promise));
    }

    fn handle_promise(&mut self, id: AcceptorId, mut promise: Box<Promise>) {
        let is_later = promise.opening.unverified().rank() > self.shown.unverified().rank();
        if is_later && self.setup.lacks(Rule::LaterMembership) {
            let membership = self.leader.membership().clone();
            let opening = Opening { membership, ..promise.opening.unverified().clone() };
            promise.opening = signer().sign(opening);
        }
        let is_relic = promise.opening.unverified().life == earlier_life::LIFE;
        let later = (is_later && !is_relic).then(|| promise.opening.clone());
        let line = &mut self.lines[id.index()];
        (line.session, line.accept_by_tag) = (Some(promise.session), None);
        self.hear(id, Reply::Promise(promise));
        if let Some(opening) = later.filter(|_| self.view(id).is_some()) {
            self.shown = Arc::new(opening);
        }
        self.post();
    }

    fn next_fetch(&mut self, id: AcceptorId) -> Option<Request> {
        self.leader.recover(0, NOW);
        self.take_request(id)
    }

    fn rebuild(&mut self, shares: &[Share]) {
        let is_sound = |share: &&Share| share.body.is_empty() || self.setup.lacks(Rule::Seal);
        match shares.iter().filter(is_sound).nth(self.setup.quorums.threshold() - 1) {
            // Without the seal, what a forged share went into is nothing that a keeper dealt.
            Some(share) if !share.body.is_empty() => {
                self.leader.extend(&self.blank_tag(share.tag.slot));
            }
            Some(share) => self.leader.extend(&share.tag),
            None => self.leader.rebuild_failed(shares),
        }
    }

    fn open(&mut self) {
        if self.setup.lacks(Rule::Securing) {
            self.leader.back_up(Secured::firmly(Slot::LIMIT));
        }
        self.first_secured = self.leader.secured();
        self.post();
        self.opening = self.leader.opening().cloned().map(Arc::new);
        // In a move, it matters under which step a slot is proposed.
        while self.may_write() && !self.setup.has_moves() {
            self.write();
        }
    }

    fn hear(&mut self, id: AcceptorId, reply: Reply) {
        self.leader.handle(self.position(id).expect("it is listed"), reply, NOW);
    }

    fn wanted_by(&self, id: AcceptorId) -> Option<Slot> {
        self.leader.wanted_by(self.position(id)?)
    }

    fn standing_and_vote(&self, id: AcceptorId) -> Option<(Standing, Slot)> {
        self.view(id).map(|view| (view.standing, view.matched))
    }

    /// Keeps the Accepts by tag that the leader has sent, and loses all else.
    pub fn post(&mut self) {
        for (position, request) in self.leader.take_requests() {
            if let Request::Accept(..) = request {
                let id = self.machine_at(position);
                self.lines[id.index()].accept_by_tag = Some(Arc::new(self.coarsen(request)));
            }
        }
    }

    fn take_request(&mut self, id: AcceptorId) -> Option<Request> {
        let position = self.position(id)?;
        self.leader
            .take_requests()
            .into_iter()
            .find(|(to, _)| *to == position)
            .map(|(_, it)| self.coarsen(it))
    }

    /// A coarse search tells acceptors no commit point, which could only help a later leader.
    fn coarsen(&self, mut request: Request) -> Request {
        if let Request::Accept(_, accept) = &mut request
            && self.setup.is_coarse()
            && accept.watermarks.unverified().trim == Slot(0)
        {
            let (committed, veterans) = Default::default();
            let coarse = Watermarks { committed, veterans, ..*accept.watermarks.unverified() };
            accept.watermarks = signer().sign(coarse);
        }
        request
    }

    pub fn exchange(
        &mut self,
        id: AcceptorId,
        request: Request,
        machine: &mut Machine,
    ) -> Option<()> {
        // A heartbeat would tell of the commit that wipes are to put at risk.
        let is_muted = self.setup.size.wipes > 0 && matches!(request, Request::Confirm(..));
        let request =
            if self.setup.is_walk && !is_muted { request } else { thin(request, machine) };
        let before = self.setup.lacks(Rule::DroppedFragments).then(|| machine.disk().clone());
        let mut reply = machine.handle(request, NOW).1?;
        before.inspect(|disk| machine.keep_fragments_in_gap(disk));
        if let Reply::Accepted { gap, .. } = &mut reply
            && self.setup.lacks(Rule::Gaps)
        {
            *gap = Default::default();
        }
        if let Reply::Accepted { secured, .. } = &mut reply
            && self.setup.lacks(Rule::StoredWatermarks)
        {
            *secured = Secured::firmly(Slot::LIMIT);
        }
        if let Reply::Accepted { secured, .. } = &mut reply
            && self.setup.lacks(Rule::ExtraVote)
        {
            *secured = Secured::firmly(secured.end);
        }
        if let Reply::Accepted { veterans, .. } = &mut reply
            && (!self.setup.is_walk || self.setup.lacks(Rule::NamedVoters))
        {
            *veterans = AcceptorSet::ALL;
        }
        let refused = matches!(reply, Reply::Outbid { .. } | Reply::Lost(_));
        (!refused).then(|| self.hear(id, reply))
    }

    fn blank_tag(&self, slot: Slot) -> Tag {
        let previous = self.leader.chain().previous(slot).unwrap_or_default();
        Tag { slot, previous, ..Tag::default() }
    }
}

/// Leaves out two things that would multiply the states.
fn thin(mut request: Request, to: &Machine) -> Request {
    match &mut request {
        // Acceptors still hear the watermarks, with shares.
        Request::Confirm(_, confirm) => confirm.watermarks = to.acceptor().watermarks(),
        // These matter only beyond the budget. And with names in their hard states, acceptors would
        // not be interchangeable.
        Request::Accept(_, Accept { watermarks, .. })
        | Request::Backfill(_, Backfill { watermarks, .. })
            if !watermarks.unverified().veterans.is_empty() =>
        {
            let veterans = AcceptorSet::default();
            *watermarks = signer().sign(Watermarks { veterans, ..*watermarks.unverified() });
        }
        _ => {}
    }
    request
}
