//! An [`AcceptorHost`] runs an acceptor's rules and storage, and knows what its disk has suffered.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use acceptor::{Contents, Options, Storage};
use liar::{Liar, Loot, Outgoing, Plot};
use paxos::acceptor::{Effect, Read, Seat, Write};
use paxos::leader::Timing;
use paxos::spread::Joiner;
use paxos::{Acceptor, AcceptorId, Incarnation, KeeperId, Reply, Request, Session, Share, Slot};
use paxos::{Address, Ballot, Chain, Fragment, Opening, Rank, Signed, Tag, TestKey, Watermarks};
use rand::RngExt;
use segments::{Disk, MemoryDisk};

use super::{Machine, choose_backup, delete_file, shelve};
use crate::context::{AcceptorTask, Context, Event, Node};
use crate::nemesis::Moment;
use crate::network::Packet;
use crate::oracle::shows_a_record;
use crate::scenario::CLUSTER;

/// The sender of what an acceptor tells itself.
const NOBODY: KeeperId = KeeperId(u8::MAX);

/// Reading a disk back costs as much as several slots, so only some writes get this check.
const AUDITED_WRITES: f64 = 1.0 / 32.0;

pub struct AcceptorHost {
    pub id: AcceptorId,
    pub machine: Machine,
    /// It answers fetches with wrong bytes under valid checksums.
    pub forges: bool,
    /// It reports these as damaged, whatever it is sent.
    pub feigned_damage: Option<Range<Slot>>,
    /// It says that all fragments lie in cold storage that is away.
    pub is_bucket_away: bool,
    /// How often it has read what a keeper asked for.
    pub fetches: u64,
    /// All that it hears and says goes through this.
    liar: Option<Liar>,
    process: Option<Process>,
    backups: Vec<MemoryDisk>,
    /// Its disk was harmed, and has not been found whole since.
    harmed: bool,
    /// The same for the journal or one copy of the hard state, which do no harm until a power cut.
    hard_state_rotted: bool,
    /// A frame has rotted. It stays on the disk beside its repair, and each start finds it anew.
    has_rotten_frame: bool,
    /// Rot struck this file before compaction had finished it, so it does not show yet.
    rotten_partial_file: Option<String>,
    /// The latest opening that it has ever had.
    highest: Rank,
    is_founder: bool,
    incarnation: Incarnation,
}

struct Process {
    joiner: Joiner<KeeperId>,
    rules: Acceptor,
    storage: Storage,
    queue: Vec<(KeeperId, Effect)>,
    /// Since when the first of those has waited.
    busy_since: Duration,
    /// Some shares may be on disk twice.
    is_purging: bool,
    /// Rot struck during this purge. In the copy that will stay, it does not show yet.
    may_hide_rot: bool,
    /// A step of garbage collection has been scheduled.
    is_collecting: bool,
    collected_at: Duration,
    /// The latest release that it has acted on: as of which slot, and under which ballot.
    released: (Slot, Ballot),
}

impl AcceptorHost {
    pub fn new(id: AcceptorId, cx: &mut Context) -> Self {
        Self {
            id,
            machine: Machine::new(Node::Acceptor(id), cx),
            forges: false,
            feigned_damage: None,
            is_bucket_away: false,
            fetches: 0,
            liar: None,
            process: None,
            backups: Vec::new(),
            harmed: false,
            hard_state_rotted: false,
            has_rotten_frame: false,
            rotten_partial_file: None,
            highest: Rank::default(),
            incarnation: Incarnation(0),
            is_founder: cx.scenario.number_of(id) == id,
        }
    }

    pub fn start(&mut self, cx: &mut Context) {
        if self.process.is_some() {
            return;
        }
        self.machine.boot(cx);
        let seat = self.seat(cx);
        let segment_bytes = cx.scenario.tuning.segment_bytes;
        let options = Options {
            segment_bytes,
            value_file_bytes: segment_bytes,
            // Unless a script has set one.
            reserve_bytes: Some(cx.scenario.tuning.reserve_bytes)
                .filter(|&it| it != config::Tuning::default().reserve_bytes)
                .unwrap_or(4 * segment_bytes),
            quota_bytes: None,
        };
        let (storage, hard_state, watermarks) =
            match Storage::open(self.machine.disk.clone(), seat, options) {
                Ok(opened) => opened,
                Err(error) => return self.machine.fail(error, cx),
            };
        self.incarnation = Incarnation(cx.dice.random());
        let chain = hard_state.chain();
        tracing::debug!(
            "starts with {}..{}, {}",
            chain.start(),
            chain.end(),
            hard_state.promised()
        );
        cx.oracle.votes.started(self.id, &hard_state, watermarks.unverified(), self.harmed);
        self.hard_state_rotted = false;
        if cx.dice.random_bool(0.3) {
            self.check_fragments(self.machine.disk.fork_synced(), cx);
        }
        let now = self.machine.clock.read(cx.now);
        let rules = Acceptor::new(seat, self.incarnation, hard_state, watermarks, now);
        let (queue, is_purging, may_hide_rot) = (Vec::new(), false, false);
        self.process = Some(Process {
            joiner: Joiner::new(seat.number, Timing::for_election_timeout(cx.scenario.timeout())),
            rules,
            storage,
            queue,
            busy_since: cx.now,
            is_purging,
            may_hide_rot,
            is_collecting: false,
            collected_at: cx.now,
            released: Default::default(),
        });
        for keeper in 0..cx.scenario.machines().0 {
            cx.reconnect(self.id, KeeperId(keeper as u8), cx.now);
        }
        self.scrub_later(cx);
        self.retire_if_unlisted(cx);
    }

    pub fn kill(&mut self) {
        self.machine.is_up = false;
        self.process = None;
    }

    pub fn hang_up(&mut self, ballot: Ballot) {
        self.process.iter_mut().for_each(|process| process.rules.handle_hangup(ballot));
    }

    pub fn is_running(&self) -> bool {
        self.process.is_some()
    }

    pub fn retire_if_unlisted(&mut self, cx: &mut Context) {
        let node = Node::Acceptor(self.id);
        if let Some(opening) = cx.pool.directory(node).established.clone()
            && opening.unverified().rank() > self.rank()
            && !node.is_in(&opening.unverified().membership)
        {
            self.handle(NOBODY, Request::Retire(Box::new(opening)), cx);
        }
    }

    #[cfg(test)]
    pub fn session(&self, ballot: Ballot) -> Session {
        Session { ballot, incarnation: self.incarnation }
    }

    #[cfg(test)]
    pub fn promised(&self) -> Option<Ballot> {
        self.process.as_ref().map(|it| it.rules.hard_state().promised())
    }

    pub fn opening(&self) -> Option<&Signed<Opening>> {
        Some(&self.process.as_ref()?.rules.hard_state().opening)
    }

    pub fn rank(&self) -> Rank {
        self.opening().map(|it| it.unverified().rank()).unwrap_or_default()
    }

    /// From now on it counts as a liar, for good. It tells no lie until it is given a plot.
    pub fn corrupt(&mut self, loot: &Loot, cx: &mut Context) {
        let (plot, timeout) = (Plot::always(&[]), cx.scenario.timeout());
        self.liar = Some(Liar::new(self.seat(cx), plot, loot.clone(), timeout));
        cx.oracle.votes.corrupted(self.id);
        cx.oracle.history.may_lack_space = true;
        cx.oracle.accusations.lies(self.id);
    }

    pub fn follow(&mut self, plot: Plot) {
        tracing::debug!("a{} now follows {plot:?}", self.id);
        self.liar.as_mut().expect("it has been corrupted").change_plot(plot);
    }

    pub fn has_plot(&self) -> bool {
        self.liar.is_some()
    }

    pub fn is_liar(&self) -> bool {
        self.has_plot() || self.forges
    }

    pub fn handle(&mut self, from: KeeperId, request: Request, cx: &mut Context) {
        let Some(process) = &mut self.process else { return };
        let joined = process.joiner.handle(from, request, self.machine.clock.read(cx.now));
        for (to, reply) in joined.replies {
            tracing::info!("an acceptor asked for a fragment that was spread");
            self.reply(to, reply, cx);
        }
        joined.requests.into_iter().for_each(|(from, it)| self.handle_whole(from, it, cx));
    }

    fn handle_whole(&mut self, from: KeeperId, request: Request, cx: &mut Context) {
        let (Some(liar), Some(_)) = (&mut self.liar, &self.process) else {
            return self.handle_honestly(from, request, cx);
        };
        let heard = liar.hear(from, request, &mut *cx.dice);
        self.send(from, heard.replies, cx);
        if let Some(request) = heard.pass_on {
            self.handle_honestly(from, request, cx);
        }
    }

    fn handle_honestly(&mut self, from: KeeperId, mut request: Request, cx: &mut Context) {
        let Some(Process { rules, storage, queue, busy_since, released, .. }) = &mut self.process
        else {
            return;
        };
        let (was_proven, promised) = (rules.is_proven(), rules.hard_state().promised());
        let (start, end) = (rules.hard_state().span().start, rules.hard_state().end);
        let (gap, displaced) = (rules.hard_state().gap.clone(), rules.hard_state().displaced);
        storage.share_reader().shed_shares_if_full(&mut request, rules, 0);
        let mut health = storage.share_reader().health();
        health.damaged.extend(self.feigned_damage.clone());
        if queue.is_empty() {
            *busy_since = cx.now;
        }
        health.stalled_for = cx.now - *busy_since;
        rules.set_disk_health(health);
        let retiring = match &request {
            Request::Retire(opening) => Some(opening.unverified().clone()),
            _ => None,
        };
        let effect = rules.handle(request, self.machine.clock.read(cx.now));
        self.highest = self.highest.max(rules.hard_state().opening.unverified().rank());
        if let Some(opening) = &retiring {
            tracing::info!("an acceptor took the opening that retires it");
            cx.oracle.memberships.check_retirement(self.id, opening);
            cx.oracle.votes.retired(self.id, opening.rank());
        }

        let (hard_state, mut moments) = (rules.hard_state(), Vec::new());
        if rules.is_proven() && !was_proven {
            tracing::info!(
                "an acceptor was admitted{}",
                if self.harmed { " after a loss" } else { "" }
            );
            cx.oracle.votes.admitted(self.id, hard_state, &storage.share_reader().health().damaged);
            moments.push(Moment::Admission);
        }
        if hard_state.span().start > start {
            let jumped = hard_state.span().start > end;
            tracing::info!("an acceptor trimmed{}", if jumped { " past its end" } else { "" });
            cx.oracle.check_erasure(Node::Acceptor(self.id), hard_state.span().start);
            moments.push(Moment::Trim);
        }
        if displaced.is_some_and(|it| hard_state.chain().dealing(end) == Some(it.dealing)) {
            tracing::info!("a displaced share became a vote again");
        }
        if let Effect::SyncThenSend { writes, reply } = &effect {
            cx.oracle.votes.decided(self.id, hard_state, reply);
            if let (Reply::Accepted { .. }, None) = (reply, &self.liar) {
                cx.oracle.votes.check_holders(self.id, hard_state, rules.watermarks().unverified());
            }
            if let Some(Write::Release(release)) = writes.last() {
                let (as_of, ballot) = (release.as_of, hard_state.promised());
                let is_fresh = as_of >= released.0 || ballot == released.1 || self.liar.is_some();
                assert!(
                    is_fresh,
                    "P7: {ballot} asks for values that an earlier leader has released"
                );
                *released = (as_of, ballot).max(*released);
            }
            if writes.iter().any(|write| matches!(write, Write::Backfill { .. })) {
                tracing::info!("an acceptor was backfilled");
                moments.push(Moment::Backfill);
            }
            if retiring.is_none() && writes.iter().any(|write| matches!(write, Write::Truncate(_)))
            {
                tracing::info!("an acceptor replaced a dealing that lost");
                moments.push(Moment::Truncation);
            }
        }
        cx.moments.extend(
            moments.into_iter().filter(|_| from != NOBODY).map(|moment| (moment, from, self.id)),
        );
        let has_dropped =
            hard_state.end < end || displaced.is_some() && hard_state.displaced != displaced;
        if retiring.is_some() || hard_state.gap != gap || has_dropped {
            self.machine.begin_delicate_work(cx);
        }
        if hard_state.promised() > promised && cx.is_stormy() && cx.dice.random() {
            shelve(&mut self.backups, self.machine.disk.fork());
        }

        match effect {
            Effect::Send(reply) => self.reply(from, reply, cx),
            effect => {
                queue.push((from, effect));
                if queue.len() == 1 {
                    self.later(AcceptorTask::Write, cx);
                }
            }
        }
    }

    pub fn work(&mut self, life: u64, task: AcceptorTask, cx: &mut Context) {
        let Some(mut process) = self.process.take_if(|_| life == self.machine.life) else { return };
        let per_sync = self.machine.slow_disk.per_sync;
        let result = match task {
            AcceptorTask::Write if !per_sync.is_zero() && process.queue.iter().any(has_writes) => {
                cx.schedule(
                    cx.now + per_sync,
                    Event::Acceptor(self.id, life, AcceptorTask::SlowWrite),
                );
                Ok(())
            }
            AcceptorTask::Write | AcceptorTask::SlowWrite => self.write(&mut process, cx),
            AcceptorTask::Fetch(to, session, read) => self.fetch(&process, to, session, read, cx),
            AcceptorTask::Scrub => self.scrub(&mut process, cx),
            AcceptorTask::Collect => self.collect(&mut process, cx),
        };
        match result {
            Ok(()) => self.process = Some(process),
            Err(error) => self.machine.fail(error, cx),
        }
    }

    pub fn back_up(&mut self) {
        shelve(&mut self.backups, self.machine.disk.fork());
    }

    pub fn wipe(&mut self) {
        self.harmed = true;
        self.machine.replace_disk(MemoryDisk::new());
    }

    pub fn roll_back(&mut self, cx: &mut Context) {
        self.harmed = true;
        let backup = choose_backup(&self.backups, cx).map(MemoryDisk::fork);
        self.machine.replace_disk(backup.unwrap_or_default());
    }

    pub fn lose_file(&mut self, cx: &mut Context) {
        if let Some(name) = self.harm_a_file(cx) {
            self.lose(&name);
        }
    }

    pub fn lose(&mut self, name: &str) {
        self.harmed = true;
        self.machine.replace_disk(delete_file(&self.machine.disk, name));
    }

    pub fn rot(&mut self, cx: &mut Context) {
        if let Some(name) = self.harm_a_file(cx) {
            if let Some(process) = &mut self.process {
                process.may_hide_rot = process.is_purging;
            }
            self.has_rotten_frame |= values::is_value_file(&name);
            if name.contains("partial") {
                self.rotten_partial_file = Some(name.clone());
            }
            self.machine.disk.edit(&name, |bytes| {
                let at = cx.dice.random_range(0..bytes.len());
                bytes[at] ^= 1 << cx.dice.random_range(0..8);
            });
        }
    }

    /// A script has done this.
    #[cfg(test)]
    pub fn note_rotten_frame(&mut self) {
        (self.harmed, self.has_rotten_frame) = (true, true);
    }

    /// Whether it may lack something that it once had, and so counts against the budget.
    pub fn is_lossy(&mut self, cx: &Context) -> bool {
        self.rotten_partial_file.take_if(|name| self.machine.disk.open(name).is_err());
        let may_hide_rot = self.process.as_ref().is_some_and(|process| process.may_hide_rot)
            || self.rotten_partial_file.is_some();
        self.harmed = self.harmed && (self.hard_state_rotted || may_hide_rot || !self.is_whole(cx));
        self.harmed || self.is_liar()
    }

    /// Whether it is proven or has no duty, and its disk holds every share that it believes it has.
    /// Damage that it has seen counts until it is repaired, even if more rot flips the bit back.
    pub fn is_whole(&self, cx: &Context) -> bool {
        let Some(Process { rules, storage, queue, .. }) = &self.process else { return false };
        let chain = rules.hard_state().stored_chain();
        let opening = rules.hard_state().opening.unverified();
        let is_listed = Node::Acceptor(self.id).is_in(&opening.membership)
            || self.is_founder && opening.rank() == Rank::default();
        (rules.is_proven() || !is_listed && opening.rank() >= self.highest)
            && queue.is_empty()
            && storage.share_reader().damaged_slots() == 0
            && Contents::read(without_journal(&self.machine.disk)).is_ok_and(|contents| {
                // One fetch returns only a prefix of a long log.
                let (mut next, mut shares) = (chain.start(), 0);
                while next < chain.end() {
                    let part = contents.share_reader.fetch(next..chain.end()).expect("reads work");
                    (next, shares) = (part.slots.end, shares + part.shares.len() as u64);
                }
                contents.hard_state.promised() == rules.hard_state().promised()
                    && shares == chain.end() - chain.start()
                    && (contents.hard_state.gap.is_empty() || !is_listed)
                    && cx.oracle.values.lacked_by(&contents).is_none()
            })
    }

    /// The end of its log, if it is proven and has no gap.
    pub fn votes_to(&self) -> Option<Slot> {
        let rules = &self.process.as_ref()?.rules;
        (rules.is_proven() && rules.hard_state().gap.is_empty()).then(|| rules.hard_state().end)
    }

    /// Whether its share of the committed `slot`, and its fragment of every live value, would
    /// outlast a loss of power at this instant. A liar is excused, and so is one whose disk was harmed.
    pub fn has_synced(&self, slot: Slot, cx: &Context) -> bool {
        let is_right = |share: &Share| Some(share.tag.dealing) == cx.oracle.votes.dealing(slot);
        self.harmed
            || self.has_plot()
            || Contents::read(Arc::new(self.machine.disk.fork_synced())).is_ok_and(|contents| {
                let fetched = contents.share_reader.fetch(slot..slot + 1).expect("reads work");
                (slot < contents.hard_state.span().start || fetched.shares.iter().any(is_right))
                    && contents.hard_state.gap.is_empty()
                    && cx.oracle.values.lacked_by(&contents).is_none()
            })
    }

    /// The live values whose right fragment would outlast a loss of power at this instant.
    pub fn synced_fragments(&self, cx: &Context) -> Vec<Address> {
        let (seat, disk) = (self.seat(cx), Arc::new(self.machine.disk.fork_synced()));
        let files = acceptor::read_fragments(disk, seat).expect("reads work");
        let mut owed = cx.oracle.values.owed_of(Slot(0)..Slot::LIMIT, seat.number);
        owed.retain(|it| files.get(it.address).expect("reads work").as_ref() == Some(&it.body));
        owed.iter().map(|fragment| fragment.address).collect()
    }

    pub fn check_files_are_blind(&self) {
        let disk = &self.machine.disk;
        for (name, length) in disk.list().expect("reads work") {
            let bytes = disk
                .open(&name)
                .and_then(|file| file.read_at(0, length as usize).map_err(|it| it.0));
            assert!(!shows_a_record(&bytes.expect("reads work")), "P3: a file shows a record");
        }
    }

    fn write(&mut self, process: &mut Process, cx: &mut Context) -> acceptor::Result<()> {
        process.busy_since = cx.now;
        let all = process.queue.len();
        let group = if cx.dice.random_bool(0.8) { all } else { cx.dice.random_range(1..=all) };
        let mut effects = Vec::new();
        for (to, effect) in process.queue.drain(..group) {
            match effect {
                Effect::ReadThenSend { session, read } => {
                    self.fetches += 1;
                    self.later(AcceptorTask::Fetch(to, session, read), cx);
                }
                effect => effects.push((to, effect)),
            }
        }
        for (to, reply) in process.storage.carry_out(effects)? {
            self.reply(to, reply, cx);
        }
        self.collect_later(process, cx);
        if cx.dice.random_bool(AUDITED_WRITES) {
            self.check_fragments(self.machine.disk.fork_synced(), cx);
        }
        if group < all {
            self.later(AcceptorTask::Write, cx);
        }
        Ok(())
    }

    fn fetch(
        &mut self,
        process: &Process,
        to: KeeperId,
        session: Session,
        read: Read,
        cx: &mut Context,
    ) -> acceptor::Result<()> {
        let mut reply = process.storage.share_reader().answer(session, read)?;
        if let Reply::Fragments(_, fetched) = &mut reply
            && self.is_bucket_away
        {
            *fetched = paxos::messages::Fragments::away(fetched.range.start);
        }
        if let Reply::Fragments(_, fetched) = &reply
            && !self.has_plot()
        {
            let number = cx.scenario.number_of(self.id);
            let are_right =
                fetched.fragments.iter().all(|it| cx.oracle.values.is_genuine(it, None, number));
            assert!(are_right, "P7: an honest acceptor returns a fragment that lost");
        }
        if self.forges {
            forge(&mut reply, cx);
        }
        self.reply(to, reply, cx);
        Ok(())
    }

    fn scrub(&self, process: &mut Process, cx: &mut Context) -> acceptor::Result<()> {
        self.scrub_later(cx);
        let share_reader = process.storage.share_reader();
        // Reading a sound disk over and over would take most of the run, and find nothing.
        if self.harmed || cx.dice.random_bool(0.05) {
            share_reader.scrub(share_reader.span(), usize::MAX)?;
            self.scrub_fragments(process)?;
            self.check_reported_damage(process, cx);
        } else if self.has_rotten_frame {
            self.scrub_fragments(process)?;
        }
        // The server looks at the free space even while it has nothing to write.
        process.storage.carry_out::<KeeperId>([])?;
        self.collect_later(process, cx);
        // The server does this so seldom that a storm would be over first.
        if self.hard_state_rotted && !cx.is_stormy() {
            process.storage.scrub_hard_state()?;
        }
        if cx.dice.random_bool(0.1) {
            process.is_purging = process.storage.purge()?;
            process.may_hide_rot &= process.is_purging;
            if process.is_purging {
                tracing::info!("an acceptor purged trimmed shares");
            }
        }
        Ok(())
    }

    fn scrub_fragments(&self, process: &Process) -> acceptor::Result<()> {
        let mut next = Some(Address::default());
        while let Some(from) = next {
            next = process.storage.share_reader().scrub_fragments(from, 1000)?;
        }
        Ok(())
    }

    /// A sound disk has every share and every live fragment. It may still miss a dead one, if the
    /// release that lists it was overtaken.
    fn check_reported_damage(&self, process: &Process, cx: &Context) {
        let share_reader = process.storage.share_reader();
        if self.harmed || self.has_plot() || share_reader.damaged_slots() == 0 {
            return;
        }
        let span = share_reader.span();
        let shares = share_reader.fetch(span.clone()).expect("reads work").shares;
        assert!(shares.len() as u64 == span.end - span.start, "P1: a sound disk lost a share");
        self.check_fragments(self.machine.disk.fork(), cx);
        let has_dead = |slots| cx.oracle.values.of(slots).any(|(_, it)| it.died.is_some());
        let with_values = |slots| cx.oracle.values.of(slots).map(|(it, _)| it.slot);
        for slots in share_reader.health().damaged {
            // It reports from one value to another, and a lost part of the repair may leave any
            // slots between. So the nearest values on either side must explain those too.
            let first = with_values(Slot(0)..slots.start + 1).last();
            let last = with_values(Slot(slots.end.0 - 1)..Slot::LIMIT).next();
            let is_explained = self.has_rotten_frame
                || first.zip(last).is_some_and(|(first, last)| {
                    with_values(first..last + 1).all(|slot| has_dead(slot..slot + 1))
                });
            assert!(is_explained, "P1: a sound disk reports damage in {slots:?}");
            tracing::info!("a sound acceptor missed a dead or repaired fragment");
        }
    }

    /// Whatever becomes of the power, it must be left with the fragments that it vouches for, and no others.
    fn check_fragments(&self, disk: MemoryDisk, cx: &Context) {
        let disk = Arc::new(disk);
        if !self.harmed
            && !self.has_plot()
            && let Ok(contents) = Contents::read(disk.clone())
        {
            let lacked = cx.oracle.values.lacked_by(&contents);
            assert!(lacked.is_none(), "P1: a sound disk lacks the {lacked:?}");
            let stranger = cx.oracle.values.stranger_on(disk, &contents);
            assert!(stranger.is_none(), "P4: a sound disk keeps the {stranger:?}, which lost");
        }
    }

    fn collect(&mut self, process: &mut Process, cx: &mut Context) -> acceptor::Result<()> {
        process.is_collecting = false;
        let elapsed = cx.now - std::mem::replace(&mut process.collected_at, cx.now);
        process.storage.collector().tick(elapsed);
        if process.storage.collector().step()? {
            self.collect_later(process, cx);
            if self.machine.is_compacting() {
                tracing::info!("an acceptor was in the middle of a compaction");
                self.machine.begin_delicate_work(cx);
                cx.moments.push((Moment::Compaction, KeeperId(0), self.id));
            }
        }
        Ok(())
    }

    fn collect_later(&self, process: &mut Process, cx: &mut Context) {
        if !std::mem::replace(&mut process.is_collecting, true) {
            self.later(AcceptorTask::Collect, cx);
        }
    }

    fn reply(&mut self, to: KeeperId, reply: Reply, cx: &mut Context) {
        match &mut self.liar {
            None => self.send(to, vec![reply.into()], cx),
            Some(liar) => {
                let lies = liar.distort(to, reply, &mut *cx.dice);
                self.send(to, lies, cx);
            }
        }
    }

    fn send(&self, to: KeeperId, replies: Vec<Outgoing>, cx: &mut Context) {
        for Outgoing { mut reply, delay } in replies.into_iter().filter(|_| to != NOBODY) {
            self.relive(&mut reply, cx);
            cx.oracle.votes.replied(self.id, &reply);
            let packet = Packet::Reply(self.id, to, reply);
            if delay.is_zero() {
                cx.send(packet);
            } else {
                cx.schedule(cx.now + delay, Event::Arrival(packet));
            }
        }
    }

    /// An opening of an earlier life, which outranks those before the ballot that it has promised.
    /// Before the first commit it would stop the log, which then looks as if it had lost its disks.
    pub fn relic(&self, cx: &Context) -> Option<Signed<Opening>> {
        if !cx.scenario.second_life || !self.has_plot() || cx.oracle.votes.end() == Slot(0) {
            return None;
        }
        let number = self.process.as_ref()?.rules.hard_state().promised().number.checked_sub(1)?;
        let mut membership = self.opening()?.unverified().membership.clone();
        membership.version += number % 2;
        let mut recovered = Chain::empty_at(Slot(number % 3 * 100));
        recovered.push(&Tag { slot: recovered.end(), ..Tag::default() });
        let ballot = Ballot { number, nonce: u64::MAX };
        let opening =
            Opening { ballot, life: ballot.life(), membership, recovered, ..Opening::default() };
        Some(TestKey(CLUSTER.0).signer(cx.scenario.shard).sign(opening))
    }

    fn relive(&self, reply: &mut Reply, cx: &mut Context) {
        if !matches!(reply, Reply::Promise(_) | Reply::Probed(_)) {
            return;
        }
        let Some(relic) = self.relic(cx).filter(|_| cx.dice.random_bool(0.5)) else { return };
        let Reply::Promise(promise) = reply else { return *reply = Reply::Opening(relic.into()) };
        tracing::info!("a liar promised with what was signed in an earlier life");
        let Opening { ballot, life, ref recovered, .. } = *relic.unverified();
        let (trim, committed) = (recovered.start(), recovered.end() + 5);
        let watermarks = Watermarks { ballot, life, committed, trim, ..Watermarks::default() };
        promise.watermarks = TestKey(CLUSTER.0).signer(cx.scenario.shard).sign(watermarks);
        if cx.dice.random_bool(0.7) {
            (promise.opening, promise.end) = (relic, committed);
        }
    }

    fn seat(&self, cx: &Context) -> Seat {
        Seat { cluster: CLUSTER, shard: cx.scenario.shard, number: cx.scenario.number_of(self.id) }
    }

    fn later(&self, task: AcceptorTask, cx: &mut Context) {
        let is_fetch = matches!(task, AcceptorTask::Fetch(..));
        let at = self.machine.after_work(cx) + self.machine.slow_disk.per_fetch * is_fetch.into();
        cx.schedule(at, Event::Acceptor(self.id, self.machine.life, task));
    }

    fn scrub_later(&self, cx: &mut Context) {
        let at = cx.now + cx.dice.up_to(cx.scenario.timeout() * 3);
        cx.schedule(at, Event::Acceptor(self.id, self.machine.life, AcceptorTask::Scrub));
    }

    /// Old shares are the many, but the newest are the ones whose fate is still open.
    fn harm_a_file(&mut self, cx: &mut Context) -> Option<String> {
        let mut files = self.machine.disk.list().expect("reads work");
        files.retain(|&(_, length)| length > 0);
        let newest = files.iter().rposition(|(name, _)| name.ends_with(".segment"))?;
        let any = cx.dice.random_range(0..files.len());
        let (name, _) = files.swap_remove(cx.dice.pick(&[newest, any]));
        self.harmed = true;
        cx.oracle.accusations.has_damage(self.id);
        self.hard_state_rotted |= !name.ends_with(".segment") && !values::is_value_file(&name);
        Some(name)
    }
}

fn forge(reply: &mut Reply, cx: &mut Context) {
    let shares = match reply {
        Reply::Fetched(_, fetched) => &mut fetched.shares,
        Reply::Fragments(_, fetched) => return forge_fragments(&mut fetched.fragments, cx),
        _ => return,
    };
    for share in shares {
        forge_fragments(&mut share.fragments, cx);
        let (mut tag, mut number, mut body) = (share.tag, share.number, share.body.to_vec());
        let at = cx.dice.random_range(0..body.len());
        match cx.dice.random_range(0..6) {
            0 => continue,
            1 => body.truncate(at),
            2 => number = AcceptorId(cx.dice.random_range(0..9)),
            3 => tag.cluster.0 += 1,
            _ => body[at] ^= cx.dice.random_range(1..=255),
        }
        let fragments = std::mem::take(&mut share.fragments);
        *share = Share { fragments, ..Share::new(tag, number, body.into()) };
    }
}

fn forge_fragments(fragments: &mut [Fragment], cx: &mut Context) {
    for fragment in fragments {
        let mut body = fragment.body.to_vec();
        let at = cx.dice.random_range(0..body.len());
        body[at] ^= cx.dice.random_range(0..4);
        fragment.body = body.into();
    }
}

/// What a running acceptor reads. Only a start would mend rot from the journal's copies.
fn without_journal(disk: &Arc<MemoryDisk>) -> Arc<MemoryDisk> {
    let files = disk.list().expect("reads work");
    let journal = files.iter().find(|(name, _)| segments::is_journal(name));
    journal.map_or_else(|| disk.clone(), |(name, _)| delete_file(disk, name).into())
}

fn has_writes((_, effect): &(KeeperId, Effect)) -> bool {
    matches!(effect, Effect::SyncThenSend { writes, .. } if !writes.is_empty())
}
