//! A [`Term`] is this keeper leading under one ballot. [`paxos::Leader`] decides; the term does
//! what that takes with real bytes. Its uncommitted entries stay in the log when it ends.

mod backup;
mod challenger;
mod cold_writes;
mod context;
mod copy_fetcher;
mod delivery;
mod fair_queue;
mod forfeit;
mod gathering;
mod hedge;
mod leader_transfer;
mod loan;
mod parked_writes;
mod pass_limit;
mod proposer;
mod ration;
mod read_index_queue;
mod rebuilder;
mod releases;
mod replicator;
mod replies;
mod runs;
mod shortage;
mod taken;
mod value_rebuilder;
mod write_queue;

use std::time::{Duration, SystemTime};

use dealing::{Entry, Rebuilt, Seed};
use meters::{Frontiers, SlotTimes};
use paxos::leader::{Recovery, Shortfall};
use paxos::{
    AcceptorId, AcceptorSet, Ballot, Incarnation, KeeperId, Leader, Membership, Opening, Rank,
    Reply, Request, Round, Slot, Tag,
};
use store::Proposal;

use crate::flow::Node;
use crate::job::{Run, TermResult};
use crate::log::Log;
use crate::messages::{Appended, Ask, Lead, Message, Position, Write};
use crate::outbox::{Outbox, Output};
use crate::settings::Settings;
use crate::status::{AcceptorStatus, Brake, Offence};
use backup::Backups;
use challenger::Challenger;
pub(crate) use context::Context;
use copy_fetcher::CopyFetcher;
use leader_transfer::LeaderTransfer;
use proposer::Proposer;
use read_index_queue::{ReadIndexQueue, read_index};
use rebuilder::Rebuilder;
use releases::Releases;
use replicator::{NewShares, Replicator, rank_of};
pub(crate) use replies::hand_back;
use value_rebuilder::ValueRebuilder;

pub(crate) struct Term {
    leader: Leader,
    stage: Stage,
    transfer: Option<LeaderTransfer>,
    replicator: Replicator,
    challenger: Challenger,
    releases: Releases,
    value_rebuilder: ValueRebuilder,
    /// None during recovery.
    backups: Option<Backups>,
    /// Accepts that wait until the recovered slots are [released](Backups::released).
    held_back: Vec<(AcceptorId, Request)>,
    /// The keepers' incarnations, and the first round after they were heard of until that is confirmed.
    keepers: (Vec<Option<u64>>, Option<Round>),
    /// When it may next ask for fences.
    fence_at: Duration,
    slot_times: SlotTimes,
}

enum Stage {
    Recovering {
        rebuilder: Rebuilder,
        copy_fetcher: CopyFetcher,
        stuck: Option<(Shortfall, Duration)>,
    },
    /// Waiting for a quorum to accept the recovered chain. Until then a later leader may still need
    /// the entries beyond it, so they stay in the log.
    Establishing,
    /// Waiting until all that was recovered is committed and applied, and the store can serve.
    Settling,
    Serving {
        proposer: Box<Proposer>,
        read_index_queue: ReadIndexQueue,
    },
}

impl Term {
    pub fn new(
        ballot: Ballot,
        known: &Opening,
        log: &Log,
        settings: &Settings,
        now: Duration,
    ) -> Self {
        let committed = log.committed().clone();
        let mut leader = Leader::new(
            settings.quorums,
            settings.timing(),
            settings.signer(),
            ballot,
            known,
            committed,
            now,
        );
        leader.inherit(settings.inherited_slots);
        Self {
            leader,
            stage: Stage::Recovering {
                rebuilder: Rebuilder::default(),
                copy_fetcher: CopyFetcher::default(),
                stuck: None,
            },
            transfer: None,
            replicator: Replicator::new(settings.quorums),
            challenger: Challenger::new(settings.quorums),
            releases: Releases::default(),
            value_rebuilder: ValueRebuilder::default(),
            backups: None,
            held_back: Vec::new(),
            keepers: Default::default(),
            fence_at: now,
            slot_times: SlotTimes::new(settings.shard.0),
        }
    }

    pub fn set_unopposed(&mut self, is_unopposed: bool) {
        self.leader.set_unopposed(is_unopposed);
    }

    /// Whether no later term existed at some moment when these incarnations of the keepers were all
    /// running. Any later one is then theirs, and they remember what it has committed.
    pub fn has_stood_since_start_of(
        &mut self,
        incarnations: impl Iterator<Item = Option<u64>> + Clone,
    ) -> bool {
        let (known, awaited) = &mut self.keepers;
        if !incarnations.clone().eq(known.iter().copied()) {
            (*known, *awaited) = (incarnations.collect(), Some(self.leader.next_round()));
        }
        awaited.take_if(|round| *round <= self.leader.confirmed_round());
        awaited.is_none()
    }

    pub fn leader(&self) -> &Leader {
        &self.leader
    }

    pub fn lead(&self) -> Lead {
        let serving = matches!(self.stage, Stage::Serving { .. });
        Lead { ballot: self.leader.ballot(), serving, closing: self.transfer.is_some() }
    }

    pub fn is_recovering(&self) -> bool {
        matches!(self.stage, Stage::Recovering { .. })
    }

    /// See [`ValueRebuilder::wanted_bytes`].
    pub fn wanted_value_bytes(&self) -> u64 {
        self.value_rebuilder.wanted_bytes()
    }

    /// What recovery lacks, and since when.
    pub fn stuck(&self) -> Option<(Shortfall, Duration)> {
        match self.stage {
            Stage::Recovering { stuck, .. } => stuck,
            _ => None,
        }
    }

    pub fn is_slowing_writes(&self) -> bool {
        matches!(&self.stage, Stage::Serving { proposer, .. } if proposer.is_slowing_writes())
    }

    /// When a recent run began that did the housekeeping, and has committed.
    pub fn settled_at(&self) -> Option<Duration> {
        let Stage::Serving { proposer, .. } = &self.stage else { return None };
        proposer.settled_at()
    }

    pub fn is_window_full(&self, now: Duration) -> bool {
        self.budget(now).1 == Some(Brake::Commits)
    }

    /// The bytes that may be uncommitted, and what has lately kept writes waiting.
    pub fn budget(&self, now: Duration) -> (usize, Option<Brake>) {
        match &self.stage {
            Stage::Serving { proposer, .. } => proposer.budget(now),
            _ => (0, None),
        }
    }

    pub fn acceptors(&self) -> Vec<AcceptorStatus> {
        let positions = self.leader.membership().positions();
        positions.map(|(id, _)| self.acceptor(id)).collect()
    }

    pub fn acceptor(&self, id: AcceptorId) -> AcceptorStatus {
        self.replicator.status(id, &self.leader)
    }

    pub fn handle_reply(&mut self, from: AcceptorId, reply: Reply, cx: &mut Context) {
        match reply {
            Reply::Fetched(session, fetched) if !self.is_recovering() => {
                self.challenger.handle_fetched(from, session, fetched, &self.leader, cx);
            }
            Reply::Fragments(session, fragments) => {
                if !self.challenger.handle_fragments(from, session, &fragments, cx) {
                    self.value_rebuilder.handle_fragments(from, fragments, cx);
                }
            }
            Reply::Lacks(session, handles) => {
                let to = (from, rank_of(&self.leader));
                // In a new session it is sent those slots whole.
                if self.leader.acceptor(from).is_some_and(|it| it.session == session)
                    && !cx.recent_values.supply_acceptor(to, handles, cx.settings, cx.out)
                {
                    self.leader.end_session(from);
                }
            }
            reply => self.leader.handle(from, reply, cx.now),
        }
        for forger in self.leader.take_forgers().iter() {
            cx.liars.accuse(forger, Offence::ForgedSignature);
        }
    }

    /// Whatever was on its way over the old connection is lost.
    pub fn handle_reconnection(&mut self, id: AcceptorId) {
        self.leader.end_session(id);
    }

    /// See [`Heartbeat::invited`](crate::messages::Heartbeat::invited).
    pub fn invited(&self) -> (Rank, AcceptorSet) {
        (rank_of(&self.leader), self.replicator.invited(&self.leader))
    }

    /// Its values may have been spread to a holder that the last step began to replace. They must
    /// have their slots before a later step says from which slot on that holder has nothing.
    pub fn has_run_from_before_last_step(&self) -> bool {
        let version = self.leader.membership().version;
        matches!(&self.stage, Stage::Serving { proposer, .. } if proposer.has_run_from_before(version))
    }

    pub fn reconfigure(&mut self, next: Membership, now: Duration) {
        for id in self.leader.membership().positions_changed(&next).iter() {
            self.replicator.forget(id);
            self.challenger.forget(id);
            self.value_rebuilder.forget(id);
        }
        self.leader.reconfigure(next, now);
    }

    pub fn declare_lost(&mut self, lost: AcceptorSet) {
        self.leader.declare_lost(lost);
    }

    pub fn hear_of_commit(&mut self, committed: Slot) {
        self.leader.hear_of_commit(committed);
    }

    pub fn handle_submit(&mut self, from: KeeperId, writes: Vec<Write>, cx: &mut Context) {
        match &mut self.stage {
            Stage::Serving { proposer, .. } => {
                proposer.enqueue(self.leader.ballot(), from, writes, cx)
            }
            _ => unreachable!("the keeper hands back writes unless this term serves"),
        }
    }

    pub fn handle_appended(&mut self, from: KeeperId, reply: Appended, now: Duration) {
        if let Some(backups) =
            self.backups.as_mut().filter(|_| reply.ballot == self.leader.ballot())
        {
            backups.handle_appended(from, reply, self.leader.chain(), now);
        }
    }

    pub fn handle_fetched(&mut self, from: KeeperId, ask: Ask) {
        if let Stage::Recovering { copy_fetcher, .. } = &mut self.stage {
            copy_fetcher.handle_fetched(from, ask);
        }
    }

    pub fn handle_synced(&mut self, from: KeeperId, position: Position) {
        if let Some(backups) = &mut self.backups {
            backups.handle_synced(from, position, self.leader.chain());
        }
    }

    /// See [`Backups::held`].
    pub fn held(&self) -> Option<Slot> {
        self.backups.as_ref().map(Backups::held)
    }

    pub fn backup(&self) -> Option<KeeperId> {
        self.backups.as_ref()?.chosen()
    }

    pub fn second_backup(&self) -> Option<KeeperId> {
        self.backups.as_ref()?.second()
    }

    /// See [`Backups::matched`].
    pub fn backed_up(&self) -> impl Iterator<Item = (KeeperId, Slot)> {
        self.backups.iter().flat_map(Backups::matched)
    }

    pub fn handle_ask(&mut self, from: KeeperId, ask: u64) {
        if let Stage::Serving { read_index_queue, .. } = &mut self.stage {
            read_index_queue.ask(from, ask, &self.leader);
            self.backups.iter_mut().for_each(|it| it.announce_soon(self.leader.committed()));
        }
    }

    pub fn note_watched(&mut self, now: Duration) {
        self.backups.iter_mut().for_each(|it| it.note_watched(now));
    }

    pub fn name_witnesses(&mut self, keepers: Vec<Incarnation>, now: Duration) {
        self.leader.name_witnesses(keepers, now);
    }

    pub fn offer_read_index(&self, to: KeeperId, ballot: Ballot, ask: u64, out: &mut Outbox) {
        let witnesses = self.leader.read_witnesses();
        // The leases would last a moment longer, but a health check should fail as soon as writes do.
        let serves = self.lead().serving && self.leader.has_quorum();
        if ballot == self.leader.ballot() && serves && !witnesses.is_empty() {
            let point = read_index(ask, &self.leader);
            out.send(to, Message::UnconfirmedReadIndex(ballot, point, witnesses.to_vec()));
        }
    }

    pub fn handle_ask_lease(&mut self, from: KeeperId, ask: (Incarnation, Duration)) {
        if let Stage::Serving { read_index_queue, .. } = &mut self.stage {
            read_index_queue.ask_lease(from, ask, &self.leader);
        }
    }

    pub fn handle_fenced(&mut self, ballot: Ballot, witness: Incarnation) {
        self.leader.handle_fenced(ballot, witness);
    }

    /// They travel while phase 1 has its second round, and so add nothing to a failover.
    fn ask_for_fences(&mut self, cx: &mut Context) {
        if self.leader.wants_fences() && cx.now >= self.fence_at {
            self.fence_at = cx.now + cx.settings.timing().heartbeat;
            let ballot = self.leader.ballot();
            cx.settings.keeper_ids().for_each(|to| cx.out.send(to, Message::Fence(ballot)));
        }
    }

    /// Does nothing unless the term serves. There is no way back: keepers that are handed a
    /// write back will not offer it to this ballot again.
    pub fn transfer_leadership(&mut self, to: KeeperId, is_urgent: bool, cx: &mut Context) {
        if let (Stage::Serving { proposer, .. }, None) = (&mut self.stage, &self.transfer) {
            tracing::info!(ballot = %self.leader.ballot(), to = to.0, "transferring leadership");
            proposer.close(self.leader.ballot(), cx.out);
            self.transfer = Some(LeaderTransfer::new(to, is_urgent, cx.now));
        } else if let Some(transfer) = self.transfer.as_mut().filter(|_| is_urgent) {
            transfer.hurry(to);
        }
    }

    /// Who should campaign, if a leader transfer has come so far that the term may end.
    pub fn successor(&mut self, cx: &Context) -> Option<KeeperId> {
        let Stage::Serving { proposer, .. } = &self.stage else { return None };
        let is_drained = proposer.is_idle() && cx.log.committed().end() == cx.log.end();
        self.transfer.as_mut()?.poll(self.leader.ballot(), is_drained, cx)
    }

    pub fn poll(
        &mut self,
        holds_on: bool,
        may_challenge: bool,
        wall_clock: SystemTime,
        cx: &mut Context,
    ) {
        self.ask_for_fences(cx);
        self.recover(cx);
        cx.log.commit(self.leader.committed());
        if matches!(self.stage, Stage::Establishing) && self.leader.is_established() {
            self.stage = Stage::Settling;
            cx.log.truncate(self.leader.chain().end());
            // Once this commits, nothing that an older leader left behind can come back.
            self.propose(vec![Proposal::default()], cx);
        }
        let mut new_shares = NewShares::None;
        if let Some(backups) = &mut self.backups {
            self.leader.trim(cx.log.committed().start(), cx.now);
            if may_challenge {
                self.challenger.poll(&mut self.leader, cx);
            }
            self.value_rebuilder.poll(&mut self.leader, cx);
            if self.transfer.is_some() {
                backups.announce_soon(self.leader.committed());
            }
            if (cx.settings.is_upgraded)() {
                self.leader.count_fifth_holders();
            }
            backups.poll(&self.leader, cx);
            self.leader.back_up(backups.secured());
            new_shares = self.replicator.poll(&mut self.leader, backups.released(), cx);
            let frontiers = Frontiers {
                synced: cx.log.synced().0,
                released: backups.released().0,
                committed: self.leader.committed().0,
                applied: cx.log.applied().0,
            };
            self.slot_times.advance(frontiers, cx.now);
        }
        if matches!(self.stage, Stage::Settling)
            && cx.log.applied() == cx.log.end()
            && cx.log.reader().has_all_rows()
        {
            tracing::info!(ballot = %self.leader.ballot(), slot = %cx.log.end(), "leading");
            let proposer = Box::new(Proposer::new(cx));
            self.stage = Stage::Serving { proposer, read_index_queue: ReadIndexQueue::default() };
        }
        if let Stage::Serving { proposer, read_index_queue } = &mut self.stage {
            let laggards = || {
                let standbys =
                    cx.peers.laggards(cx.now).map(|(id, bytes)| (Node::Standby(id), bytes));
                self.replicator.laggards(&self.leader, cx).chain(standbys).collect()
            };
            proposer.observe(&self.leader, laggards, cx);
            proposer.poll(&self.leader, wall_clock, cx);
            let carried_to = self.backups.as_ref().map_or(cx.now, Backups::carried_to);
            proposer.taken.release(carried_to, self.leader.ballot(), cx);
            read_index_queue.poll(&mut self.leader, new_shares, cx);
        }
        // An acceptor whose vote a term needs in order to serve may have no room until it is told.
        if self.lead().serving || self.backups.is_some() && self.leader.is_low_on_space() {
            self.releases.poll(&mut self.leader, cx);
        }

        self.leader.tick(holds_on && self.stuck().is_none(), cx.now);
        // An opening binds later leaders to the slots that it lists, though a term that this one has
        // not heard of may have dropped their shares. So it waits for their copies, as a share does.
        let may_open =
            self.backups.as_ref().is_some_and(|it| it.released() >= self.leader.recovered_end());
        let due = if may_open { std::mem::take(&mut self.held_back) } else { Vec::new() };
        for (id, request) in due.into_iter().chain(self.leader.take_requests()) {
            // Those of a session that has ended would only pile up.
            self.held_back.retain(|&(to, _)| to != id || !matches!(request, Request::Prepare(_)));
            match request {
                Request::Accept(..) if !may_open => self.held_back.push((id, request)),
                _ => cx.out.request(id, request),
            }
        }
    }

    pub fn finish(&mut self, finished: TermResult, cx: &mut Context) {
        match (finished, &mut self.stage) {
            (TermResult::Rebuilt(part, run), Stage::Recovering { rebuilder, .. }) => {
                let Some(Run { slots, failed }) = rebuilder.finish(part, run) else {
                    return;
                };
                for Rebuilt { entry, forged } in slots {
                    forged.into_iter().for_each(|id| cx.liars.accuse(id, Offence::ForgedShare));
                    self.leader.extend(&entry.tag);
                    cx.log.overwrite(entry);
                }
                // An entry that lacks values must not be left uncommitted.
                self.leader.learn_commit(self.leader.committed_before());
                self.leader.rebuild_failed(&failed);
            }
            (TermResult::Executed { job, ran }, Stage::Serving { proposer, .. }) => {
                proposer.finish_executing(job, ran);
                while let Stage::Serving { proposer, .. } = &mut self.stage
                    && let Some(batches) = proposer.take_executed(self.leader.ballot(), cx)
                {
                    self.propose(batches, cx);
                }
            }
            (TermResult::Warmed { job, is_costly }, Stage::Serving { proposer, .. }) => {
                proposer.finish_warming(job, &is_costly);
            }
            (TermResult::Scanned(scanned), Stage::Serving { proposer, .. }) => {
                proposer.finish_scanning(scanned);
            }
            (TermResult::Replicator(finished), _) => {
                self.replicator.finish(finished, &mut self.leader, cx)
            }
            (TermResult::Challenged(member, finding), _) => {
                if let Some(id) = self.leader.membership().position_of(member) {
                    self.challenger.finish(id, finding, cx);
                }
            }
            (TermResult::Challenge(member, pick, expected), _) => {
                if let Some(id) = self.leader.membership().position_of(member) {
                    self.challenger.finish_choosing(id, pick, expected, cx);
                }
            }
            (TermResult::Values(result), _) => {
                self.value_rebuilder.finish(result, &self.leader, cx)
            }
            _ => unreachable!("a stage outlasts its jobs"),
        }
    }

    pub fn end(self, cx: &mut Context) {
        cx.log.commit(self.leader.committed());
        // Only a leader can see that a challenge has been answered after all.
        cx.settings.quorums.positions().for_each(|id| cx.liars.excuse(id));
        if let Stage::Serving { proposer, .. } = self.stage {
            proposer.end(&self.leader, cx);
        }
    }

    fn recover(&mut self, cx: &mut Context) {
        let Stage::Recovering { rebuilder, copy_fetcher, stuck } = &mut self.stage else {
            return;
        };
        if rebuilder.is_busy() || cx.log.backlog_bytes() >= cx.settings.tuning.window_bytes {
            return;
        }
        if copy_fetcher.adopt(&mut self.leader, cx) {
            *stuck = None;
        }
        let end = self.leader.chain().end();
        if !cx.log.has_all_rows(end) {
            // The batch that set our trim point was committed, and is still to come.
            self.leader.hear_of_commit(end + 1);
        }
        // Values then come from three acceptors each and not from all, and only those that live. But
        // their keys take a pass over the index, which a whole keeper is spared if it missed little.
        let is_far_behind = end == Slot(0) || rebuilder.bytes() > cx.settings.tuning.window_bytes;
        if is_far_behind || !cx.log.reader().is_whole() {
            self.leader.fetch_values_later();
        }
        let since = stuck.take().map_or(cx.now, |(_, since)| since);
        match self.leader.recover(rebuilder::SLOTS_MAX, cx.now) {
            Recovery::Rebuild(slots) => rebuilder.begin(slots, &self.leader, cx),
            Recovery::Fetching => copy_fetcher.ask(false, &self.leader, cx),
            Recovery::Wait(shortfall) => {
                *stuck = Some((shortfall, since));
                copy_fetcher.ask(true, &self.leader, cx);
            }
            Recovery::Fencing => {}
            Recovery::StartOver(trim) => cx.out.push(Output::StartOver(trim)),
            Recovery::Done => {
                self.leader.learn_commit(cx.log.end_of_trimming(self.leader.chain().start(), end));
                let in_flight = end - self.leader.committed();
                tracing::info!(%end, in_flight, "recovered the log");
                (self.stage, self.backups) = (Stage::Establishing, Some(Backups::new(cx)));
            }
        }
    }

    fn propose(&mut self, batches: Vec<Proposal>, cx: &mut Context) {
        let mut entries = Vec::with_capacity(batches.len());
        for Proposal { batch, values } in batches {
            let slot = cx.log.end();
            let tag = Tag {
                cluster: cx.settings.cluster,
                shard: cx.settings.shard,
                slot,
                dealing: self.leader.ballot().dealing(),
                previous: self.leader.chain().previous(slot).unwrap_or_default(),
            };
            let seed = Seed::random(cx.rng).under(self.leader.membership().site_keys.current);
            let entry = Entry { tag, seed, batch, values };
            self.leader.extend(&tag);
            self.slot_times.propose(slot.0, cx.now);
            cx.log.append(entry.clone());
            entries.push(entry);
        }
        self.replicator.deal(entries, &self.leader, cx);
    }
}
