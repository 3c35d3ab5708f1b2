//! The [`Scorer`] turns the probe's times into this keeper's readings, and runs its trials.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use paxos::{Ability, Score};

use super::limits::Limits;
use super::order::{Resource, is_far_slower, is_nearly_whole};
use super::probe::Probe;
use super::trial::Trial;
use crate::log::Log;
use crate::status::Trouble;

/// A trial's padding, as a multiple of all that the leader sends. In `ssms` it sends 3.7 times its log,
/// so a disk is tried with 2.5 times the log.
const DISK_FACTOR: f64 = 0.7;
const LINK_FACTOR: f64 = 2.5;
/// The leader pads by this part of a trial, by [`Resource`]. For a disk that is more than its log,
/// so one that is at its limit is sure to fall behind.
const OWN_PADDING_DIVISORS: [u32; 2] = [2, 3];
/// So much of that must have just been carried. It is still far more than the leader's load.
const CARRIED_PART_MIN: f64 = 0.7;
/// An overloaded link that drops packets may get through only an eighth of what it could carry.
const LOSSY_LINK_FACTOR: f64 = 12.0;
/// The leader's disk also reads and cleans, which its log does not show. Any sound disk takes this.
const DISK_BYTES_PER_SECOND_MIN: f64 = (32 << 20) as f64;

#[derive(Default)]
pub(crate) struct Scorer {
    /// By [`Resource`].
    trials: [Trial; 2],
    carried: [Load; 2],
    sent_bytes: u64,
    sent: Load,
    /// Of about the last four ticks, the part in which entries mostly waited for our own disk.
    disk_share: f64,
    short_of_credit_for: Duration,
    /// Credit and passes come and go from tick to tick, and each break would start the padding anew.
    short_of_credit_until: Duration,
    has_rival_until: [Duration; 2],
    worse_for: Duration,
    /// What was last found plainly worse here than at another keeper, and when.
    impairment: Option<(Trouble, Duration)>,
}

/// What the scorer looks at, once a tick.
#[derive(Clone, Copy)]
pub(crate) struct Scene<'a> {
    pub limits: &'a Limits,
    pub probe: &'a Probe,
    pub log: &'a Log,
    pub others: &'a [Score],
    /// Another keeper's, if it leads or campaigns.
    pub leader: Option<Score>,
    /// This keeper serves, and fetches no values. Until then its load is what it receives.
    pub is_settled_leader: bool,
    pub is_short_of_credit: bool,
    /// See [`Health::is_outdone_by`](super::Health::is_outdone_by).
    pub is_outdone: bool,
    /// How long committed entries wait to be synced here.
    pub disk_wait: Duration,
    pub elapsed: Duration,
}

/// Bytes, by the tick in which they were counted.
#[derive(Default)]
struct Load {
    ticks: VecDeque<(Duration, u64)>,
    total: u64,
}

impl Scorer {
    /// A leader has sent a message with so much bulk.
    pub fn count_sent(&mut self, bytes: u64) {
        self.sent_bytes += bytes;
    }

    pub fn impairment(&self) -> Option<Trouble> {
        let owed = Resource::BOTH.into_iter().find(|&it| self.trials[it as usize].is_owed());
        self.impairment.map(|(trouble, _)| trouble).or(owed.map(Resource::trouble))
    }

    pub fn begin_term(&mut self, clock: Duration) {
        self.trials.iter_mut().for_each(|trial| trial.begin_term(clock));
        self.impairment = None;
    }

    /// The term with the score `own` has lost to a quicker keeper.
    pub fn lose_term(&mut self, slow: Resource, own: &Score, limits: &Limits, clock: Duration) {
        self.trials[slow as usize].owe(slow.of(own).trial_bytes_per_second, limits, clock);
    }

    /// Fills in what the probe shows. Returns the rates at which to pad it, by [`Resource`].
    pub fn complete(&mut self, own: &mut Score, scene: &Scene) -> [u32; 2] {
        let Scene { limits, probe, log, .. } = *scene;
        (own.disk.time, own.link.time) = (probe.disk_time(), probe.link_time());
        // A standby's sync lets writes commit, so the leader's backlog may grow while its probes pass it.
        if scene.is_settled_leader {
            own.disk.time = own.disk.time.max(scene.disk_wait.min(limits.silence));
        }
        (own.late, own.distant) = (probe.late(), probe.distant());
        self.short_of_credit_for += scene.elapsed;
        // The backlog that a slow leader left says nothing of its heir, and a trial would prolong it.
        let is_heir = self.trials.iter().any(Trial::is_inherited);
        self.short_of_credit_for *= (scene.is_short_of_credit && !is_heir).into();

        let (lags, now) = (probe.lags(), probe.clock());
        let is_lasting =
            self.short_of_credit_for > limits.wait / 2 || now < self.short_of_credit_until;
        if scene.is_short_of_credit && is_lasting {
            self.short_of_credit_until = now + limits.wait;
        }
        let [unsynced, uncommitted] =
            [log.synced(), log.committed().end()].map(|it| log.end() - it);
        self.disk_share += (f64::from(unsynced * 2 > uncommitted) - self.disk_share) / 4.0;
        let is_suspect = [self.disk_share > 0.5, true];
        // All that was sent since the link last had no queue counts, so this is never less than it carries.
        let longest = if probe.link_is_congested() { limits.long } else { limits.silence };
        let sent = self.sent.per_second(self.sent_bytes, limits.silence..longest, now);
        let link_factor = if probe.loses_packets() { LOSSY_LINK_FACTOR } else { LINK_FACTOR };
        let link_max = probe.padding_bytes_per_second_max();
        let rates =
            [DISK_BYTES_PER_SECOND_MIN.max(sent * DISK_FACTOR), link_max.min(sent * link_factor)];
        let can_be_tried = [true, sent * LINK_FACTOR <= link_max];

        let [(disk, disk_padding), (link, link_padding)] = Resource::BOTH.map(|resource| {
            let (trial, lag) = (&mut self.trials[resource as usize], lags[resource as usize]);
            let mut reading = resource.of(own);
            let (total, lately) = (probe.carried_bytes()[resource as usize], limits.tick * 4);
            let carried = self.carried[resource as usize].per_second(total, lately..lately, now);
            if own.ballot.is_none() {
                // A keeper that could not take over has nothing to show.
                let ability = Ability { is_whole: is_nearly_whole(own), ..own.ability };
                let mut leader =
                    scene.leader.filter(|it| it.ability <= ability).unwrap_or_default();
                // A disk or link that holds the leader back has a queue. If it is hardly slower than this
                // idle one, something else does, and if that is a processor the padding would add to it.
                let usual = reading.time * 3 / 2 + limits.slow_link / 6;
                let suspect = resource.of_mut(&mut leader);
                suspect.asks_for_trial &= trial.is_running() || suspect.time > usual;
                let padding = trial.take(resource, &leader, lag, limits, now);
                let asked = resource.of(&leader);
                // A lag takes time to show when the rate has just risen.
                reading.passes_trial = asked.asks_for_trial
                    && trial.is_passing(lag, limits, now)
                    && carried >= f64::from(asked.trial_bytes_per_second) * CARRIED_PART_MIN;
                return (reading, padding);
            }
            let is_slow = resource.is_slow(own, limits);
            reading.trial_bytes_per_second = rates[resource as usize] as u32;
            reading.asks_for_trial = trial.may_ask(is_slow, limits, now)
                && (is_slow || now < self.short_of_credit_until && is_suspect[resource as usize])
                && scene.is_settled_leader
                && can_be_tried[resource as usize]
                || resource.is_blocked(own, limits);
            // Flow control keeps queues short, so a leader at its limit may seem quick. Once a rival
            // passes, the leader pads too, but by so little that the rival still carries more in all.
            // Passes that an heir sees during its election were meant for the leader before it.
            if scene.is_settled_leader && scene.others.iter().any(|it| resource.of(it).passes_trial)
            {
                self.has_rival_until[resource as usize] = now + limits.wait;
            }
            let has_rival = now < self.has_rival_until[resource as usize];
            (
                reading,
                reading.trial_bytes_per_second / OWN_PADDING_DIVISORS[resource as usize]
                    * u32::from(has_rival),
            )
        });
        (own.disk, own.link) = (disk, link);
        self.diagnose(own, scene);
        own.is_impaired = self.impairment().is_some();
        [disk_padding, link_padding]
    }

    fn diagnose(&mut self, own: &Score, scene: &Scene) {
        let (Scene { limits, others, .. }, now) = (*scene, scene.probe.clock());
        // A load, or padding, makes any machine slower than an idle one. A slow leader shows such a load.
        let is_slower = |&resource: &Resource| {
            own.ballot.is_none()
                && !self.trials[resource as usize].is_running()
                && !scene.leader.is_some_and(|it| resource.is_slow(&it, limits))
                && others.iter().any(|other| is_far_slower(resource, own, other, limits))
        };
        let has_less_space =
            scene.log.reader().usage().low_on_space && others.iter().any(|it| it.has_room);
        let trouble = (own.disk.time > limits.grace)
            .then_some(Trouble::SlowDisk)
            .or(has_less_space.then_some(Trouble::LowOnSpace))
            .or(Resource::BOTH.into_iter().find(is_slower).map(Resource::trouble))
            .or(scene.is_outdone.then_some(Trouble::Overload));
        self.worse_for = (self.worse_for + scene.elapsed) * trouble.is_some().into();
        self.impairment.take_if(|(_, at)| now - *at > limits.memory);
        if self.worse_for > limits.silence {
            self.impairment = trouble.zip(Some(now));
        }
    }
}

impl Load {
    /// Takes in the `total` so far. Returns the highest mean over any of the `windows` that end now.
    fn per_second(&mut self, total: u64, windows: Range<Duration>, now: Duration) -> f64 {
        self.ticks.push_back((now, total - std::mem::replace(&mut self.total, total)));
        while self.ticks.pop_front_if(|(at, _)| now - *at > windows.end).is_some() {}
        let means = self.ticks.iter().rev().scan(0, |sum, &(at, bytes)| {
            *sum += bytes;
            Some(*sum as f64 / (now - at).max(windows.start).as_secs_f64())
        });
        means.fold(0.0, f64::max)
    }
}
