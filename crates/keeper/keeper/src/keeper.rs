//! The [`Keeper`] routes inputs to its parts, and has each of them act in turn.

mod leadership;
mod parts;
mod reconfiguration;
mod report;
mod scoring;
mod site_keys;
mod witnesses;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use dealing::Dealer;
use membership::Desired;
use paxos::{
    AcceptorId, AcceptorSet, Election, Incarnation, KeeperId, MemberId, Opening, Rank, Reply,
    Request, Score, Signed, Slot, Unverified,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use store::Store;
use wire::Message as _;

use crate::bottleneck::Bottleneck;
use crate::copies::Copies;
use crate::feed::{Followers, Subscription};
use crate::job::{Done, Finished, Lane};
use crate::liars::Liars;
use crate::log::Log;
use crate::lost_acceptors::{Declaration, LostAcceptors};
use crate::members::Members;
use crate::messages::{Heartbeat, Lead, Message, Refusal, RequestId};
use crate::outbox::{Outbox, Output};
use crate::peers::Peers;
use crate::pending::{Reads, Refusals, Writes};
use crate::progress::Progress;
use crate::ranking::{Health, Limits, Probe, Relay, Scorer};
use crate::repair::{CatchUpRate, NeedFetcher, ValueFetcher, ValueServer};
use crate::settings::Settings;
use crate::spread::{Arrivals, Batch, Reach, RecentValues, Spreader};
use crate::status::Offence;
use crate::streak::Streak;
use crate::term::{self, Context, Term};
use crate::witness::Witnessing;
pub use parts::Keeper;
use parts::{Candidacy, context};

/// So many writes, and as many reads, may wait out an outage. They are a batch or two of work.
pub const OUTAGE_REQUESTS_MAX: usize = 128;
/// Room for two of the largest writes.
const OUTAGE_BYTES_MAX: usize = 4 << 20;

pub enum Input {
    /// Request ids must rise, from a random start.
    Write(RequestId, Bytes),
    Read(RequestId),
    FromAcceptor(MemberId, Reply),
    /// The connection to an acceptor broke, or was made anew.
    AcceptorReconnected(MemberId),
    /// TCP has sent so many more segments to an acceptor, and so many of them not for the first time.
    Segments {
        to: MemberId,
        sent: u32,
        resent: u32,
    },
    /// What the configuration in this keeper's store wants, with the log applied up to the slot.
    /// Repeat it several times a second: a new leader acts only on one that is as late as its log.
    Desire(Desired, Slot),
    /// Takes the place of the one in the settings. It must have every site key that that has.
    Dealer(Arc<Dealer>),
    /// An established opening, from a source that is trusted.
    Learn(Box<Signed<Opening>>),
    /// An operator vouches that these acceptors' disks are gone, and that the others are sound.
    /// It holds until a leader serves, and at most for its `validity`. See
    /// [`Status::declare_lost`](crate::Status::declare_lost).
    DeclareLost {
        lost: Vec<MemberId>,
        validity: Duration,
    },
    WithdrawDeclaration,
    /// The log has committed a slot, whatever all disks now say. So it is never begun again.
    LogHasBegun,
    /// Clients watch the log here, so it should hear of each commit at once. Repeat it every second.
    Watched,
    /// This acceptor was caught lying in an earlier run, or in another shard.
    Accuse(MemberId, Offence),
    FromKeeper(KeeperId, Message),
    /// The link that carries writes to this keeper broke, or was made. It is taken to be up at first.
    KeeperLink {
        to: KeeperId,
        is_up: bool,
    },
    /// The link that carries outcomes to this keeper was made anew.
    KeeperReconnected(KeeperId),
    Done(Done),
    /// Passes leadership to this keeper, or to the best. Does nothing unless we lead, and it is
    /// among [`Status::successors`](crate::Status::successors).
    TransferLeadership(Option<KeeperId>),
    /// Never to campaign again, and to transfer leadership as soon as another keeper is fit. Clients are
    /// still served. See [`Keeper::may_leave`].
    Retire,
    /// Refuses the writes that wait for credit, since this keeper is about to stop.
    RefuseQueuedWrites,
}

impl Keeper {
    /// `now`, here and below, is any clock that never runs backwards. `rng` draws the seeds of
    /// dealings, so outside tests it must be seeded by the operating system.
    pub fn new(settings: Settings, store: Store, mut rng: StdRng, now: Duration) -> Self {
        let (incarnation, limits) = (rng.next_u64(), Limits::new(&settings));
        Self {
            out: Outbox::new(settings.id, settings.bootstrap.membership()),
            members: Members::new(settings.bootstrap.clone()),
            log: Log::new(store, now),
            copies: Copies::default(),
            writes: Writes::new(incarnation, &settings.tuning),
            spreader: Spreader::default(),
            recent_values: RecentValues::new(&settings),
            arrivals: Arrivals::default(),
            refusals: Refusals::default(),
            reads: Reads::new(rng.next_u64()),
            witness: Witnessing::new(Incarnation(incarnation)),
            peers: Peers::new(&settings),
            followers: Followers::default(),
            catch_up_rate: CatchUpRate::new(&settings.tuning, now),
            subscription: Subscription::new(rng.next_u64(), now),
            value_fetcher: ValueFetcher::default(),
            need_fetcher: NeedFetcher::default(),
            value_server: ValueServer::default(),
            progress: Progress::default(),
            election: Election::new(
                settings.quorums,
                settings.signer(),
                settings.tuning.election_timeout / 2,
            ),
            liars: Liars::default(),
            lost_acceptors: LostAcceptors::default(),
            limits,
            probe: Probe::new(limits, now),
            health: Health::new(limits, now),
            scorer: Scorer::default(),
            score: Score { incarnation, ..Score::default() },
            relay: Relay::default(),
            relayed: BTreeMap::new(),
            candidacy: Candidacy::default(),
            bottleneck: Bottleneck::default(),
            unserved_since: Some(now + settings.timing().stall),
            started_at: now,
            term_begun_at: Duration::ZERO,
            abstain_until: now,
            retired: false,
            needed_at: now,
            called_at: None,
            log_has_begun: false,
            unopposed: Streak::default(),
            term: None,
            job_failure: None,
            settings,
            rng,
        }
    }

    /// Follows [`Output::StartOver`]. Clients' writes never depended on the store, and go on
    /// waiting. Their reads did, and are forgotten with all else.
    pub fn start_over(&mut self, store: Store, now: Duration) {
        let settings = Settings { bootstrap: self.members.latest.clone(), ..self.settings.clone() };
        let mut fresh = Self::new(settings, store, StdRng::from_rng(&mut self.rng), now);
        self.keep_campaign(fresh.log.committed().start(), now);
        fresh.subscription.succeed(&self.subscription);
        std::mem::swap(&mut fresh.writes, &mut self.writes);
        std::mem::swap(&mut fresh.spreader, &mut self.spreader);
        let copies = std::mem::take(&mut self.copies).survive(&self.log);
        *self = Self {
            copies,
            liars: std::mem::take(&mut self.liars),
            lost_acceptors: std::mem::take(&mut self.lost_acceptors),
            retired: self.retired,
            log_has_begun: self.log_has_begun,
            candidacy: self.candidacy,
            ..fresh
        };
    }

    pub fn handle(&mut self, input: Input, now: Duration) {
        match input {
            Input::Write(request_id, command) => {
                self.called_at = Some(now);
                self.writes.arrive(request_id, command, &self.settings, now, &mut self.out);
            }
            Input::Read(request_id) => {
                self.called_at = Some(now);
                self.reads.arrive(request_id, &self.settings, now, &mut self.out)
            }
            Input::FromAcceptor(from, reply) => {
                if let Some(from) = self.members.membership().position_of(from) {
                    self.handle_reply(from, reply, now);
                }
            }
            Input::AcceptorReconnected(id) => {
                let position = self.members.membership().position_of(id);
                position.into_iter().for_each(|it| self.probe.handle_reconnection(it));
                if let (Some(term), Some(position)) = (&mut self.term, position) {
                    term.handle_reconnection(position);
                }
            }
            Input::Segments { to, sent, resent } => {
                if let Some(to) = self.members.membership().position_of(to) {
                    self.probe.handle_segments(to, sent, resent);
                }
            }
            Input::Desire(desired, as_of) => {
                if self.members.desired.as_ref().is_none_or(|(_, last)| *last <= as_of) {
                    self.members.desired = Some((desired, as_of));
                }
            }
            Input::Watched => {
                let leader = self.peers.leader(now).filter(|_| (self.settings.is_upgraded)());
                if let (Some((leader, _)), None) = (leader, &self.term) {
                    self.out.send(leader, Message::Watched);
                }
            }
            Input::Dealer(dealer) => self.settings.dealer = dealer,
            Input::Learn(opening) => self.learn(*opening, now),
            Input::DeclareLost { lost, validity } => {
                let holders =
                    self.members.membership().positions().take(self.settings.quorums.acceptors());
                let lost = holders.filter(|(_, it)| lost.contains(&it.id)).map(|(id, _)| id);
                self.lost_acceptors.declare(
                    lost.collect(),
                    self.faulty_acceptors(),
                    Declaration { told_at: self.election.highest_ballot(), until: now + validity },
                    self.settings.quorums,
                );
            }
            Input::WithdrawDeclaration => self.lost_acceptors.withdraw(),
            Input::LogHasBegun => self.log_has_begun = true,
            Input::Accuse(id, offence) => {
                if let Some(position) = self.members.membership().position_of(id) {
                    self.liars.accuse(position, offence);
                }
            }
            Input::KeeperLink { to, is_up } => {
                self.writes.handle_link(to, is_up, now + self.settings.tuning.election_timeout);
            }
            Input::KeeperReconnected(to) => self.out.send(to, Message::Reconnected),
            Input::FromKeeper(from, _) if self.members.reassigned.contains(&from) => {}
            Input::FromKeeper(from, message) => {
                let Self { arrivals, recent_values, settings, out, .. } = self;
                for (from, whole) in
                    arrivals.handle((from, message), recent_values, settings, now, out)
                {
                    self.handle_message(from, whole, now);
                }
            }
            Input::Done(done) => {
                self.probe.end_job(&done, now);
                match done.result {
                    Ok(finished) => self.finish(finished, now),
                    // It was a job of a term, which cannot go on without the job's parts.
                    Err(store::Error::Missing(_)) => self.step_down("a value is missing", now),
                    Err(error) if !error.is_fault() && done.lane == Lane::Executor => {
                        self.step_down("a run has failed", now);
                    }
                    Err(error) => self.job_failure = Some(error),
                }
            }
            Input::TransferLeadership(to) => self.transfer_leadership(to, now),
            Input::Retire => self.retired = true,
            Input::RefuseQueuedWrites => self.writes.refuse_unsent(Refusal::Busy, &mut self.out),
        }
    }

    /// Acts on the inputs so far. Call it again after more, or at [`Keeper::wake_at`]. Leases are
    /// timed by `now`, so read it after those inputs have arrived, from a clock that counts suspension.
    pub fn poll(&mut self, now: Duration, wall_clock: SystemTime) -> Vec<Output> {
        self.out.wake_at = self.health.run(now).min(now + self.settings.timing().heartbeat / 2);
        loop {
            self.advance(now, wall_clock);
            if self.out.loopback.is_empty() {
                break;
            }
            for message in std::mem::take(&mut self.out.loopback) {
                self.handle_message(self.settings.id, message, now);
            }
        }
        self.members.reassigned.clear();
        let mut outputs = self.out.take();
        for output in &mut outputs {
            let mut bytes = 0;
            let mut count = |bulk: &mut Bytes| bytes += bulk.len() as u64;
            match output {
                Output::Run(job) => self.probe.begin_job(job),
                Output::Wrote(_, result) => self.refusals.note(result, now),
                Output::ToAcceptor(_, Request::Probe(_) | Request::Spread(..)) => {}
                Output::ToAcceptor(_, request) => request.visit_bulk(&mut count),
                // Providers see the sum, so the sizes of requests, replies and reads stay out of it.
                Output::ToKeeper(
                    _,
                    it @ (Message::Append(_) | Message::Feed(_) | Message::Values(..)),
                ) => it.visit_bulk(&mut count),
                _ => {}
            }
            self.scorer.count_sent(bytes);
            if let Output::ToKeeper(to, message) = output {
                self.recent_values.name(*to, message, now);
            }
        }
        outputs
    }

    pub fn wake_at(&self) -> Duration {
        self.out.wake_at
    }

    /// Whether it has retired, and no other keeper would miss it.
    pub fn may_leave(&self, now: Duration) -> bool {
        let is_relieved = self.peers.leader(now).is_some_and(|(id, _)| id != self.settings.id)
            && self.term.is_none()
            && self.followers.have_left(&self.settings, now);
        self.retired
            && (is_relieved || self.peers.alive(now).all(|(_, heartbeat)| heartbeat.retired))
    }

    fn handle_reply(&mut self, from: AcceptorId, reply: Reply, now: Duration) {
        match (reply, &mut self.term) {
            (Reply::Probed(probed), _) => {
                self.probe.handle_probed(from, &probed, now);
                if self.election.handle_probed(from, &probed, now) == Err(Unverified::Forged) {
                    self.liars.accuse(from, Offence::ForgedSignature);
                }
                self.relay.hear(from, probed.scores, now);
            }
            (Reply::Opening(opening), _) => self.handle_opening(from, *opening, now),
            (reply, Some(term)) => term.handle_reply(from, reply, context!(self, now)),
            (_, None) => {}
        }
    }

    fn handle_message(&mut self, from: KeeperId, message: Message, now: Duration) {
        // An order that was delayed must not unseat a later leader.
        let may_take_over = matches!(message, Message::TakeOver(it) if self.is_in_force(it, now))
            && !self.retired
            && self.may_lead();
        let declines_values = self.declines_values(now);
        match (message, &mut self.term) {
            (Message::Heartbeat(heartbeat), _) => self.handle_heartbeat(from, *heartbeat, now),
            (Message::Submit { ballot, writes, audience }, Some(term))
                if term.lead() == Lead { ballot, serving: true, closing: false } =>
            {
                if from != self.settings.id {
                    let spared =
                        self.recent_values.note_submit(&writes, *audience, &self.settings, now);
                    // A rival is tried with all that a leader would have to send without help.
                    self.scorer.count_sent(spared);
                }
                term.handle_submit(from, writes, context!(self, now));
            }
            (Message::Submit { ballot, writes, .. }, _) => {
                term::hand_back(from, ballot, writes, &mut self.out);
            }
            (Message::Outcomes(ballot, outcomes), _) => {
                for (request_id, outcome) in outcomes {
                    self.writes.handle_outcome(ballot, request_id, outcome, now, &mut self.out);
                }
            }
            (Message::Taken(ballot, request_ids, wait), _) => {
                self.writes.handle_taken(ballot, &request_ids, wait, now);
            }
            (Message::Lacks(handles), _) => {
                self.recent_values.supply_keeper(from, handles, &mut self.out)
            }
            (Message::Watched, term) => term.iter_mut().for_each(|it| it.note_watched(now)),
            (Message::Delay(delay), _) => {
                let leads = self.peers.last_heartbeat(from).is_some_and(|it| it.0.lead.is_some());
                self.health.hear(from, delay, leads, now);
            }
            (Message::Late(at, bytes), _) => {
                self.spreader.handle_late(at, bytes, &self.settings, now)
            }
            (Message::Reconnected, _) => {
                self.writes.expect_losses(from, now + self.settings.tuning.election_timeout);
            }
            (Message::AskReadIndex { ask }, Some(term)) => term.handle_ask(from, ask),
            (Message::ReadIndex(point), _) => self.reads.handle_read_index(point),
            (Message::AskVoucher(ballot, ask), term) => {
                self.witness.handle_ask(from, ballot, ask);
                term.iter().for_each(|it| it.offer_read_index(from, ballot, ask, &mut self.out));
            }
            (Message::Voucher(voucher), _) => self.reads.handle_voucher(voucher),
            (Message::UnconfirmedReadIndex(ballot, point, witnesses), _) => {
                self.reads.handle_unconfirmed(ballot, point, witnesses);
            }
            (Message::AskLease(ask), Some(term)) => term.handle_ask_lease(from, ask),
            (Message::Lease(ballot, ask), _) => self.witness.handle_lease(ballot, ask),
            (Message::Fence(ballot), _) => self.witness.handle_fence(from, ballot, &mut self.out),
            (Message::Fenced(ballot, witness), Some(term)) => term.handle_fenced(ballot, witness),
            (Message::Follow(follow), _) => self.followers.handle_follow(from, follow, now),
            (Message::Feed(mut feed), None) => {
                if declines_values {
                    feed.entries.iter_mut().for_each(|entry| entry.values = Default::default());
                }
                self.subscription.handle_feed(from, feed, &mut self.log, now, &mut self.out);
            }
            (Message::Fed { subscription, end }, None) => {
                self.subscription.handle_fed(subscription, end, &self.log);
            }
            (Message::Append(append), term) => {
                let (log, settings) = (&mut self.log, &self.settings);
                let may_join = term.is_none() && !declines_values;
                if let Some(reply) =
                    self.copies.handle_append(from, append, may_join, log, settings)
                {
                    self.out.send(from, Message::Appended(reply));
                }
            }
            (Message::Appended(reply), Some(term)) => term.handle_appended(from, reply, now),
            (Message::Synced(position), Some(term)) => term.handle_synced(from, position),
            (Message::Fetch(ask, slot, dealing), _) => {
                self.copies.handle_fetch(from, ask, (slot, dealing), &self.log, &mut self.out);
            }
            (Message::Fetched(ask, entries), Some(term)) if term.is_recovering() => {
                term.handle_fetched(from, ask);
                self.copies.keep(entries);
            }
            (Message::AskValues(ask, bytes_max, addresses), _) => {
                self.value_server.handle_ask(from, (ask, bytes_max, addresses), &mut self.out);
            }
            (Message::Values(ask, range, values), _) => {
                let timing = self.settings.timing();
                self.value_fetcher.handle_values(
                    (from, ask),
                    (range, values),
                    &self.log,
                    timing,
                    now,
                );
            }
            (Message::NeedValues(ask, need), _) => {
                self.value_server.handle_need(from, ask, need, &mut self.out);
            }
            (Message::NeededValues(ask, values), _) => {
                let (demand, timing) = (self.log.reader().demand(), self.settings.timing());
                self.need_fetcher.handle_values((from, ask), values, demand, timing, now);
            }
            (Message::TakeOver(ballot), None) if may_take_over => {
                tracing::info!("taking over");
                self.election.saw(ballot);
                self.campaign(now);
            }
            (Message::AskReadIndex { .. } | Message::Appended(_) | Message::Synced(_), None)
            | (Message::AskLease(_) | Message::Fenced(..), None)
            | (Message::Feed(_) | Message::Fed { .. }, Some(_))
            | (Message::TakeOver(_) | Message::Fetched(..) | Message::Spread(..), _) => {}
        }
    }

    fn handle_heartbeat(&mut self, from: KeeperId, heartbeat: Heartbeat, now: Duration) {
        self.peers.hear(from, heartbeat, now);
        self.log_has_begun |= heartbeat.log_has_begun;
        self.liars.hear(from, heartbeat.liars);
        self.followers.hear_of_commit(from, heartbeat.committed);
        if let Some(lead) = heartbeat.lead.filter(|lead| lead.closing) {
            self.writes.close(lead.ballot);
        }
        // A candidate's heartbeat gets here before the distant acceptors can have told us of it.
        if let Some(lead) =
            heartbeat.lead.filter(|lead| lead.ballot > self.election.highest_ballot())
        {
            self.election.saw(lead.ballot);
            self.abstain_until = now + self.settings.tuning.election_timeout / 2;
        }
    }

    fn finish(&mut self, finished: Finished, now: Duration) {
        match (finished, &mut self.term) {
            (Finished::Log(finished), _) => self.log.finish(finished, now),
            (Finished::Feed(loaded), _) => {
                self.followers.finish(loaded, &self.log, &self.catch_up_rate, now, &mut self.out);
            }
            (Finished::Rescued(rescued), _) => self.followers.keep(rescued),
            (Finished::Copies(to, ask, entries), _) => {
                self.copies.finish_loading(to, ask, entries, &mut self.out);
            }
            (Finished::Values(to, ask, range, values), _) => {
                self.value_server.finish(to, ask, (range, values), &mut self.out);
            }
            (Finished::Needed(to, ask, values, mut absent), term) => {
                // Only a leader has a source that the other keeper has not.
                absent.retain(|it| term.is_some() && it.address.slot < self.log.committed().end());
                let patience = self.settings.timing().silence / 2 * u32::from(!absent.is_empty());
                let rest = self.log.reader().demand().want(absent);
                self.value_server.finish_need((to, ask), values, (rest, now + patience));
            }
            (Finished::Term(ballot, finished), Some(term)) if term.lead().ballot == ballot => {
                term.finish(finished, context!(self, now));
            }
            (Finished::Pieces(rank, each), _) if rank == self.members.spreading_rank() => {
                for (number, pieces) in each {
                    self.out.request(number, Request::Spread(number, pieces));
                }
            }
            (Finished::Term(..) | Finished::Pieces(..) | Finished::Probe, _) => {}
        }
    }

    fn advance(&mut self, now: Duration, wall_clock: SystemTime) {
        if let Some(fault) = self.log.reader().fault().or_else(|| self.job_failure.clone()) {
            return self
                .out
                .push(restart_point(fault).map_or_else(Output::Stop, Output::StartOver));
        }
        self.note_whether_needed(now);
        self.note_whether_learner();
        if let Some(elapsed) = self.probe.sample(&self.log, now, &mut self.out) {
            self.score(elapsed, now);
            self.rank(elapsed, now);
        }
        let is_congested = self.peers.alive(now).any(|(_, heartbeat)| heartbeat.congested);
        let live_bytes = || self.log.reader().usage().live_bytes;
        self.catch_up_rate.observe(self.log.committed_bytes(), live_bytes, is_congested, now);
        self.resign_if_due(now);
        self.campaign_if_due(now);
        self.reconfigure(now);
        let holds_on = self.score.holds_on;
        let quorums = self.settings.quorums;
        let liars = quorums.acceptor_ids().filter(|&id| self.liars.is_known(id));
        self.lost_acceptors.expire(now);
        self.lost_acceptors.reconsider(liars, quorums);
        if let Some(term) = &mut self.term {
            term.hear_of_commit(self.peers.committed());
            if self.log_has_begun {
                term.hear_of_commit(self.settings.inherited_slots + 1);
            }
            let keepers = self.members.membership().places().count();
            let is_ahead = self.peers.committed() <= term.leader().committed();
            let would_be_told = term.has_stood_since_start_of(self.peers.incarnations());
            let is_unopposed =
                is_ahead && would_be_told && self.peers.others(now).count() + 1 == keepers;
            // What is heard just after a pause may have been sent long before.
            let timeout = self.settings.tuning.election_timeout;
            let unopposed_for = self.unopposed.observe(is_unopposed, timeout / 2, now);
            term.set_unopposed(unopposed_for > timeout);
            term.declare_lost(self.lost_acceptors.declared(term.leader()));
            // On a stalled disk, term after term would else add its challenges to the last one's.
            let may_challenge = !self.probe.has_pool_job_from_before(self.term_begun_at);
            term.poll(holds_on, may_challenge, wall_clock, context!(self, now));
            self.lost_acceptors.observe(term.leader(), now);
        }
        self.transfer_leadership_if_due(now);

        let leader = self.peers.leader(now);
        if leader.is_some() {
            let goal = self.term.as_ref().map(|term| term.leader().known_committed());
            self.progress.observe(self.log.applied(), goal.unwrap_or(self.peers.committed()), now);
        } else {
            self.progress.observe_without_leader(self.log.applied(), self.peers.committed(), now);
        }
        let serving = leader.filter(|(_, lead)| lead.serving).map(|(id, lead)| (id, lead.ballot));
        if serving.is_some() {
            self.lost_acceptors = LostAcceptors::default();
        }
        let answering = quorums.acceptor_ids().filter(|&id| self.election.is_answering(id, now));
        let (answering, rank) = (AcceptorSet::from_iter(answering), self.members.spreading_rank());
        let witnessed = serving.filter(|&(_, ballot)| self.has_witnesses(ballot));
        let is_cut_off = answering.is_empty();
        let declines_values = self.declines_values(now);
        let Self { log, peers, settings, out, .. } = self;
        let writes = self.writes.poll(serving, log, settings, now, out);
        let batch = serving.map(|(leader, ballot)| Batch { leader, ballot, writes });
        let has_backlog = self.writes.flow().queued_writes > 0;
        let reach = Reach { peers, rank, answering, has_backlog };
        self.spreader.poll(batch, &reach, &mut self.recent_values, settings, now, out);
        self.recent_values.expire(now);
        if self
            .writes
            .first_deadline()
            .is_some_and(|at| at < now + settings.tuning.request_timeout / 2)
        {
            self.refusals.note_long_wait(now);
        }
        self.witness.poll(witnessed.map(|(leader, _)| leader), now, out);
        self.reads.poll(serving, witnessed.is_some(), log, settings, now, out);
        // A leader that lacks the votes for a write cannot confirm a read either.
        let has_votes = |(id, _)| peers.alive(now).any(|(it, beat)| it == id && !beat.lacks_votes);
        let is_served = serving.is_some_and(has_votes);
        self.unserved_since = (!is_served).then(|| self.unserved_since.unwrap_or(now));
        let unserved_for = self.unserved_since.map_or(Duration::ZERO, |it| now.saturating_sub(it));
        // The backlog of a failover is kept whole. That of a longer outage, or of a cut, would
        // delay new requests for seconds after it.
        if unserved_for > settings.tuning.request_timeout / if is_cut_off { 8 } else { 2 } {
            self.writes.keep_newest(OUTAGE_REQUESTS_MAX, OUTAGE_BYTES_MAX, out);
            self.reads.keep_newest(OUTAGE_REQUESTS_MAX, out);
        }
        let is_outage = unserved_for > settings.patience();
        if is_outage {
            self.writes.refuse_unsent(Refusal::NoLeader, out);
        }
        if is_outage && serving.is_none() {
            self.writes.give_up_on_sent(out);
        }
        if is_outage || self.progress.needs_longer_than(settings.tuning.request_timeout) {
            self.reads.refuse_all(out);
        }
        for (id, matched) in self.term.iter().flat_map(Term::backed_up) {
            self.followers.skip_to(id, matched.min(log.committed().end()));
        }
        self.copies.release(log);
        self.copies.report_sync(log, out);
        self.followers.poll(log, &self.catch_up_rate, settings, now, out);
        self.subscription.poll(log, peers, settings, now, out);
        if !declines_values {
            self.value_fetcher.poll(log, peers, &self.catch_up_rate, settings, now, out);
        }
        self.need_fetcher.poll(log.reader().demand(), peers, settings, now, out);
        self.value_server.poll(log, now, out);
        log.poll(&settings.machine, now, out);
        self.announce(now);
    }

    /// A standby that is beyond its quota takes only headers, which bring the deletes that make room.
    /// It takes all values again once it may be needed: when no other keeper has both them and room.
    fn declines_values(&self, now: Duration) -> bool {
        self.term.is_none()
            && self.settings.store.quota_bytes.is_some()
            && self.log.reader().is_beyond_quota(self.log.backlog_bytes())
            && self.peers.others(now).any(|(_, it)| !it.lacks_values && !it.low_on_space)
    }

    fn announce(&mut self, now: Duration) {
        self.peers.note_service(self.term.as_ref().and_then(Term::settled_at));
        let leader = self.peers.leader(now);
        let lacks_values = !self.log.reader().is_whole();
        let flow = self.writes.flow();
        let heartbeat = Heartbeat {
            lead: self.term.as_ref().map(Term::lead),
            backup: self.term.as_ref().and_then(Term::backup),
            second_backup: self.term.as_ref().and_then(Term::second_backup),
            invited: (self.term.as_ref().map(Term::invited))
                .or(leader.map(|(_, lead)| (Rank(lead.ballot, 0), AcceptorSet::default())))
                .unwrap_or_default(),
            trim: self.log.committed().start(),
            committed: self.log.committed().end(),
            committed_bytes: self.log.committed_bytes() + self.value_fetcher.received_bytes(),
            lacks_values,
            fit: self.is_fit(),
            current: self.progress.is_keeping_up() && leader.is_some() && !lacks_values,
            lacks_votes: self.term.as_ref().is_some_and(|term| !term.leader().has_quorum()),
            lacks_space: self.term.is_some() && self.is_low_on_space(),
            low_on_space: self.log.reader().usage().low_on_space,
            self_imposed: self.log.reader().usage().room.is_self_imposed,
            congested: self.writes.are_congested(now),
            queued_writes: flow.queued_writes,
            overloaded: flow.overloaded,
            retired: self.announces_retirement(now),
            done_with: self.writes.done_with(),
            site_key: self.wanted_site_key_at_hand(),
            liars: self.liars.proven(),
            log_has_begun: self.log_has_begun,
            unserved_for: self.peers.unserved_for(now),
            bottleneck: self.bottleneck.found(),
            score: self.score,
        };
        // Writes wait for every step of a leader transfer, so none is left for the next heartbeat.
        let is_closing = leader.is_some_and(|(_, lead)| lead.closing);
        if self.peers.own_heartbeat().is_none_or(|(last, _)| {
            (last.lead, last.backup, last.retired, last.liars)
                != (heartbeat.lead, heartbeat.backup, heartbeat.retired, heartbeat.liars)
                || last.second_backup != heartbeat.second_backup
                || is_closing && last != heartbeat
                || last.score.number != heartbeat.score.number
        }) {
            for id in self.settings.keeper_ids() {
                self.out.send(id, Message::Heartbeat(Box::new(heartbeat)));
            }
        }
    }
}

/// Where a store that has met `fault` starts over, if that would repair it.
pub fn restart_point(fault: store::Error) -> store::Result<Slot> {
    let store::Error::Damaged(_) = fault else { return Err(fault) };
    tracing::error!(%fault, "the store is only a cache, and will be refilled");
    Ok(Slot(0))
}
