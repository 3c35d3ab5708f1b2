//! The [`Monitor`] samples this keeper's disk and link once a heartbeat, tells the others in its
//! [`Vitals`], and compares. Nothing here bears on safety.

use std::time::Duration;

use paxos::{AcceptorId, Ballot, KeeperId, Leader, Slot};

use super::comparison::{has_much_better_link, is_far_slower, loses_far_more};
use super::disk::DiskMonitor;
use super::examinee::Examinee;
use super::examiner::Examiner;
use super::gauges::{Mean, Persistence, Rate};
use super::limits::Limits;
use super::link::LinkMonitor;
use super::loss::Loss;
use super::witnesses::Witnesses;
use crate::job::{Done, Job};
use crate::log::Log;
use crate::messages::{Heartbeat, Vitals};
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::settings::Settings;
use crate::status::Trouble;

pub(crate) struct Monitor {
    limits: Limits,
    /// The time for which this keeper has been running. If its process stands still, that says
    /// nothing about its disk or its link, and the acceptors will notice it.
    clock: Duration,
    clock_set_at: Duration,
    /// By `clock`.
    term_begun_at: Duration,
    sampled_at: Duration,
    /// [`Log::jammed_for`], by that clock.
    jammed_for: Duration,
    disk: DiskMonitor,
    link: LinkMonitor,
    loss: Loss,
    /// One acceptor's part of what is being committed.
    load: Rate,
    witnesses: Witnesses,
    slow_disk: Persistence,
    /// The delay of the best disk among the other keepers.
    best_disk: Mean,
    less_space: Persistence,
    worse_link: Persistence,
    /// The last that was found wrong here, and until when it counts.
    probation: Option<(Trouble, Duration)>,
    /// Only while it leads.
    examiner: Option<Examiner>,
    examinee: Examinee,
    inherited: Option<Inherited>,
    vitals: Vitals,
    heir: Option<(KeeperId, Trouble)>,
}

/// The last leader gave way for this reason. If this one has the same trouble from the start, it
/// comes with leading and not with the machine, and the next leader would have it too.
struct Inherited {
    trouble: Trouble,
    since: Duration,
    seen_at: Duration,
}

/// What the monitor looks at.
pub(crate) struct Scene<'a> {
    pub settings: &'a Settings,
    pub log: &'a Log,
    pub peers: &'a Peers,
    /// While it leads or campaigns.
    pub leader: Option<&'a Leader>,
    /// Once it replicates: a standby has the slots below this.
    pub held: Option<Slot>,
    /// It leads, and its window has lately held writes back.
    pub is_window_full: bool,
    pub now: Duration,
}

impl Monitor {
    pub fn new(settings: &Settings, now: Duration) -> Self {
        Self {
            limits: Limits::new(settings),
            clock: Duration::ZERO,
            clock_set_at: now,
            term_begun_at: Duration::ZERO,
            sampled_at: Duration::ZERO,
            jammed_for: Duration::ZERO,
            disk: DiskMonitor::default(),
            link: LinkMonitor::new(settings.quorums),
            loss: Loss::new(settings.quorums),
            load: Rate::default(),
            witnesses: Witnesses::new(settings.quorums),
            slow_disk: Persistence::default(),
            best_disk: Mean::default(),
            less_space: Persistence::default(),
            worse_link: Persistence::default(),
            probation: None,
            examiner: None,
            examinee: Examinee::default(),
            inherited: None,
            vitals: Vitals::default(),
            heir: None,
        }
    }

    pub fn vitals(&self) -> Vitals {
        self.vitals
    }

    /// The standby that this leader should give way to, and why. Each verdict is given once.
    pub fn take_heir(&mut self) -> Option<(KeeperId, Trouble)> {
        self.heir.take()
    }

    pub fn begin_job(&mut self, job: &mut Job) {
        job.begun_at = self.clock;
        self.disk.begin(job.lane, job.progress.clone(), self.clock);
    }

    pub fn end_job(&mut self, done: &Done, now: Duration) {
        self.set_clock(now);
        self.disk.end(done.lane, done.begun_at, done.progress.as_ref(), &self.limits, self.clock);
    }

    /// Whether a job of the pool is still out that began before the last term did.
    pub fn has_leftover_job(&self) -> bool {
        self.disk.has_job_from_before(self.term_begun_at)
    }

    pub fn handle_pong(&mut self, from: AcceptorId, sent_at: Duration, now: Duration) {
        self.set_clock(now);
        self.link.handle_pong(from, sent_at, &self.limits, self.clock);
    }

    pub fn handle_segments(&mut self, to: AcceptorId, sent: u32, resent: u32, now: Duration) {
        self.set_clock(now);
        self.loss.count(to, sent, resent, self.clock);
    }

    pub fn handle_probed(&mut self, from: AcceptorId, leaderless_for: Duration, now: Duration) {
        self.witnesses.hear(from, leaderless_for, &self.limits, now);
    }

    pub fn witnesses_of_a_leader(&self, now: Duration) -> usize {
        self.witnesses.of_a_leader(&self.limits, now).len()
    }

    /// A term begins. `trouble` is what made the last leader give way, if it did.
    pub fn begin_term(&mut self, trouble: Option<Trouble>) {
        self.term_begun_at = self.clock;
        let (since, seen_at) = (self.clock, self.clock);
        self.inherited = trouble.map(|trouble| Inherited { trouble, since, seen_at });
        (self.examiner, self.examinee, self.probation) = Default::default();
    }

    /// Whether its link has just been shown to be good for more than the leader's load.
    pub fn has_passed_a_test(&self) -> bool {
        self.examinee.passed_at().is_some()
    }

    /// The ballot of a leader that should by now have given way to this standby.
    pub fn overdue_leader(
        &self,
        log: &Log,
        peers: &Peers,
        settings: &Settings,
        now: Duration,
    ) -> Option<Ballot> {
        let (limits, passed_at) = (&self.limits, self.examinee.passed_at()?);
        let leader = self.leaders_heartbeat(peers, now).filter(|it| !it.vitals.distrusts_tests)?;
        let is_worse = has_much_better_link(&self.vitals, &leader.vitals, settings.quorums, limits);
        let is_fit = log.reader().usage().low_on_space <= leader.low_on_space
            && log.committed().end() + settings.tuning.window_slots as u64 >= leader.committed;
        // Those that passed take turns, once the leader has had time for a transfer.
        let ahead = peers.others(now).filter(|&(id, it)| {
            id < settings.id && it.vitals.test_result.is_some_and(|it| it.passed)
        });
        let wait = limits.transfer * (1 + ahead.count() as u32);
        (is_worse && is_fit && self.clock - passed_at > wait).then_some(leader.lead?.ballot)
    }

    pub fn is_answering(&self, id: AcceptorId) -> bool {
        self.link.is_answering(id, &self.limits, self.clock)
    }

    pub fn link_is_congested(&self) -> bool {
        self.link.is_congested(self.clock)
    }

    /// See [`Examiner::link_is_full`].
    pub fn link_is_full(&self) -> bool {
        self.examiner.as_ref().is_some_and(|it| it.link_is_full(self.clock))
    }

    /// How long ago a quorum of acceptors answered a ping, and how long that had taken.
    pub fn silence_and_round_trip(&self) -> (Duration, Duration) {
        (self.link.silence(self.clock), self.link.round_trip())
    }

    /// The largest entry that may be holding up its link, if it leads.
    pub fn largest_entry_bytes(&self) -> u64 {
        self.examiner.as_ref().map_or(0, Examiner::largest_entry_bytes)
    }

    pub fn poll(&mut self, scene: &Scene, out: &mut Outbox) {
        self.set_clock(scene.now);
        let (limits, now) = (self.limits, self.clock);
        let elapsed = now - self.sampled_at;
        if elapsed < limits.tick {
            out.is_due(scene.now + (limits.tick - elapsed), scene.now);
            return;
        }
        self.sampled_at = now;
        self.jammed_for = scene.log.jammed_for(scene.now).min(self.jammed_for + elapsed);
        self.disk.sample(scene.log, self.jammed_for, &limits, now);
        let Scene { settings, log, peers, .. } = *scene;
        self.loss.sample(elapsed, &limits, now);
        let share_bytes = log.committed_bytes() / settings.dealer.batch_to_share_ratio();
        self.load.add(share_bytes, limits.hung, now);
        let padding = if let Some(leader) = scene.leader {
            let examiner = self.examiner.get_or_insert_default();
            examiner.sample(
                (leader, log, peers),
                (scene.held, scene.is_window_full),
                (&self.link, &self.loss),
                settings,
                elapsed,
                now,
            );
            examiner.open().map_or(0, |test| test.bytes_per_second)
        } else {
            // A standby may have taken over before its result got here.
            if let Some(test) = self.examiner.take().and_then(|it| it.open())
                && (self.loss.is_lasting() || self.link.delay() > limits.slow_network * 2)
            {
                self.examinee = Examinee::after_giving_way(test.bytes_per_second, &limits, now);
            }
            let leader = self.leaders_heartbeat(peers, scene.now).map(|it| it.vitals);
            let is_current = peers.own_heartbeat().is_some_and(|(it, _)| it.current);
            self.examinee.sample(leader, is_current, &self.link, &limits, now)
        };
        self.link.sample(padding, &limits, now, out);

        // No standby can catch up with a leader that cannot read its log.
        let lag_max =
            if self.vitals.is_hung { u32::MAX as usize } else { settings.tuning.window_slots };
        let heirs = scene.peers.heirs(scene.log.committed(), lag_max, scene.now);
        let found = self.diagnose(scene, elapsed);
        self.heir = scene.leader.and_then(|_| self.choose_heir(found, &heirs, scene));
        if let Some(trouble) = self.heir.map(|(_, trouble)| trouble).or(found) {
            self.probation = Some((trouble, now + limits.probation));
        }
        self.probation.take_if(|(_, until)| *until <= now);
        self.vitals = self.measure(scene);
    }

    /// Those of a leader whose link is slow come with gaps, which the acceptors may fill.
    fn leaders_heartbeat(&self, peers: &Peers, now: Duration) -> Option<Heartbeat> {
        let leaders =
            peers.heard_within(self.limits.probation, now).filter(|it| it.0.lead.is_some());
        let (last, age) = leaders.max_by_key(|(it, _)| it.lead.map(|lead| lead.ballot))?;
        Some(Heartbeat {
            vitals: self.witnesses.amend(last.vitals, age, &self.limits, now)?,
            ..last
        })
    }

    fn set_clock(&mut self, now: Duration) {
        self.clock +=
            (now - std::mem::replace(&mut self.clock_set_at, now)).min(self.limits.tick * 2);
    }

    /// What has for some time been much worse here than at another keeper, or is hung.
    fn diagnose(&mut self, scene: &Scene, elapsed: Duration) -> Option<Trouble> {
        let limits = &self.limits;
        let others = || scene.peers.others(scene.now).map(|(_, it)| it.vitals);
        // Any disk has a slow sync at times. By the mean, one of those does not start the wait again.
        let best_disk = others().map(|it| it.disk_delay).min().unwrap_or(limits.hung);
        let best_disk = self.best_disk.add(best_disk, limits.lasting, self.clock);
        let worse_disk = self.slow_disk.add(self.disk.is_slow(limits), elapsed, limits.lasting)
            && self.disk.is_much_worse_than(best_disk, limits);
        let less_space = scene.log.reader().usage().low_on_space && others().any(|it| it.has_room);
        // A leader's link has a load on it, and a tested one too, so neither can be compared.
        let is_idle = scene.leader.is_none() && self.examinee.is_idle();
        let is_slower = others().any(|it| is_far_slower(self.link.delay(), it.link_delay, limits));
        let loses_more =
            others().any(|it| loses_far_more(&self.vitals, &it, scene.settings.quorums));
        let worse_link = is_idle && (is_slower || loses_more);
        let found = [
            (worse_disk || self.disk.is_hung(limits), Trouble::SlowDisk),
            (self.less_space.add(less_space, elapsed, limits.lasting), Trouble::LowOnSpace),
            (self.worse_link.add(worse_link, elapsed, limits.lasting), Trouble::SlowLink),
        ];
        found.into_iter().find_map(|(is_found, trouble)| is_found.then_some(trouble))
    }

    /// `heirs` has the best first.
    fn choose_heir(
        &mut self,
        found: Option<Trouble>,
        heirs: &[(KeeperId, Heartbeat)],
        scene: &Scene,
    ) -> Option<(KeeperId, Trouble)> {
        let (limits, now) = (self.limits, self.clock);
        let distrusted = self.distrusted_verdict();
        let first = |is_better: &dyn Fn(&Heartbeat) -> bool| {
            heirs.iter().find(|(_, it)| it.fit && is_better(it)).map(|&(id, _)| id)
        };
        let is_sound = |it: &Heartbeat| {
            it.vitals.impairment.is_none() && it.vitals.disk_delay < limits.tolerable_disk
        };
        let heir = match found {
            // Any keeper whose disk works is better than none at all. But a long wait may be only
            // the queue of a saturated disk, and one that has really hung soon passes any ratio.
            Some(Trouble::SlowDisk) if self.disk.is_hung(&limits) => {
                let works = |it: &Heartbeat| {
                    it.vitals.impairment != Some(Trouble::SlowDisk)
                        && it.vitals.disk_delay < self.disk.longest_wait() / 16
                };
                // An unfit one may serve only after hours, so this disk gets longer to come back.
                let unfit = || heirs.iter().find(|(_, it)| self.vitals.is_hung && works(it));
                first(&works).or_else(|| unfit().map(|&(id, _)| id))
            }
            Some(Trouble::SlowDisk) if distrusted != found => first(&|it| {
                // A full disk only seems slow. One that is low may be as full, with nothing to write.
                let reader = scene.log.reader();
                is_sound(it)
                    && it.low_on_space <= (reader.usage().low_on_space && !reader.is_full())
                    && self.disk.is_much_worse_than(it.vitals.disk_delay, &limits)
            }),
            Some(Trouble::LowOnSpace) => first(&|it| is_sound(it) && it.vitals.has_room),
            _ => None,
        };
        if let Some((_, heartbeat)) = heirs.iter().find(|&&(id, _)| Some(id) == heir) {
            let (common_delay, longest_wait) = (self.disk.common_delay(), self.disk.longest_wait());
            tracing::debug!(?common_delay, ?longest_wait, ?heartbeat.vitals.disk_delay, "found a better disk");
            return heir.zip(found);
        }

        let own = self.measure(scene);
        let (examiner, test) = self.examiner.as_mut().zip(own.test)?;
        let result = |it: &Heartbeat| it.vitals.test_result.filter(|result| result.id == test.id);
        let heir = first(&|it| {
            has_much_better_link(&it.vitals, &own, scene.settings.quorums, &limits)
                && it.low_on_space <= scene.log.reader().usage().low_on_space
        });
        if let Some(heir) = heir.filter(|_| distrusted != Some(Trouble::SlowLink)) {
            self.examinee = Examinee::after_giving_way(test.bytes_per_second, &limits, now);
            return Some((heir, Trouble::SlowLink));
        }
        // Over a slow link, the call and the result may each take as long as the test.
        // And a standby whose heartbeats it loses for a moment is missing from `heirs`.
        let hears_all = scene.peers.others(scene.now).count()
            == scene.peers.heard_within(limits.hung * 2, scene.now).count();
        let is_over = hears_all
            && heirs.iter().all(|(_, it)| result(it).is_some())
            && now - test.id > test.duration + limits.test / 2;
        if is_over || now - test.id > test.duration + limits.test * 3 {
            examiner.close(&self.link, &self.loss, &limits, now);
            self.inherited.take_if(|it| it.trouble == Trouble::SlowLink && heir.is_none());
        }
        None
    }

    /// The inherited trouble, until this leader has been free of it for a while.
    fn distrusted_verdict(&mut self) -> Option<Trouble> {
        let (limits, now) = (self.limits, self.clock);
        let inherited = self.inherited.as_mut()?;
        let is_free = match inherited.trouble {
            Trouble::SlowLink => self.examiner.as_ref().is_some_and(Examiner::is_calm),
            _ => !self.disk.is_slow(&limits),
        };
        if !is_free {
            inherited.seen_at = now;
        }
        self.inherited.take_if(|it| now - it.seen_at > limits.hung || now - it.since > limits.long);
        self.inherited.as_ref().map(|it| it.trouble)
    }

    fn measure(&self, scene: &Scene) -> Vitals {
        let (limits, usage) = (&self.limits, scene.log.reader().usage());
        let commit_delay = self.examiner.as_ref().map_or(Duration::ZERO, Examiner::commit_delay);
        let backup_delay = self.examiner.as_ref().map_or(Duration::ZERO, Examiner::backup_delay);
        let bottlenecks = [
            (self.disk.is_slow(limits), Trouble::SlowDisk),
            (self.link.delay().max(backup_delay) > limits.slow_network * 2, Trouble::SlowLink),
            (commit_delay > limits.lasting, Trouble::SlowAcceptors),
        ];
        let impairment = self.probation.map(|(trouble, _)| trouble);
        Vitals {
            impairment: impairment.or(self.examinee.is_suspect().then_some(Trouble::SlowLink)),
            bottleneck: bottlenecks.into_iter().find_map(|(is_so, it)| is_so.then_some(it)),
            disk_delay: self.disk.reputation(self.clock),
            is_hung: self.disk.longest_wait() > scene.settings.timing().stall,
            link_delay: self.link.delay(),
            late: self.link.late_acceptors(limits),
            lossy: self.loss.lossy(),
            unclean: self.loss.unclean(),
            load_bytes_per_second: self.load.bytes_per_second(0),
            distrusts_tests: self
                .inherited
                .as_ref()
                .is_some_and(|it| it.trouble == Trouble::SlowLink),
            has_room: usage.has_room,
            test: self.examiner.as_ref().and_then(Examiner::open),
            test_result: self.examinee.result(),
        }
    }
}
