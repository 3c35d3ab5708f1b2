//! [`Peers`] is what the keepers last said about themselves, this one included.

use std::time::Duration;

use paxos::{KeeperId, Slot};

use crate::messages::{Heartbeat, Lead};
use crate::ranking::sort_best_first;
use crate::settings::Settings;
use crate::streak::Streak;

pub(crate) struct Peers {
    id: KeeperId,
    max_age: Duration,
    heartbeats: Vec<Option<(Heartbeat, Duration)>>,
    /// See [`Peers::is_burdened`].
    burdened_until: Vec<Duration>,
    burden_time: Duration,
    served_at: Option<Duration>,
    serving: Streak,
}

impl Peers {
    pub fn new(settings: &Settings) -> Self {
        let max_age = settings.tuning.election_timeout / 2;
        Self {
            id: settings.id,
            max_age,
            heartbeats: vec![None; settings.keeper_ids().count()],
            burdened_until: vec![Duration::ZERO; settings.keeper_ids().count()],
            burden_time: settings.timing().stall,
            served_at: None,
            serving: Streak::default(),
        }
    }

    pub fn hear(&mut self, from: KeeperId, heartbeat: Heartbeat, now: Duration) {
        // What is heard just after a pause may have been sent long before.
        if heartbeat.lead.is_some_and(|lead| lead.serving)
            && from != self.id
            && !heartbeat.lacks_votes
            && (self.serving.observe(true, self.max_age, now) > self.max_age
                || self.served_at.is_none())
        {
            self.note_service(heartbeat.unserved_for.and_then(|time| now.checked_sub(time)));
        }
        if heartbeat.overloaded || heartbeat.queued_writes > 0 && self.is_burdened(from, now) {
            self.burdened_until[usize::from(from.0)] = now + self.burden_time;
        }
        self.heartbeats[usize::from(from.0)] = Some((heartbeat, now));
    }

    /// Whether it has had to refuse writes, and they have kept queueing there since.
    pub fn is_burdened(&self, id: KeeperId, now: Duration) -> bool {
        now < self.burdened_until[usize::from(id.0)]
    }

    pub fn note_service(&mut self, at: Option<Duration>) {
        self.served_at = self.served_at.max(at);
    }

    /// How long ago a leader last began a run that has committed. One whose disks are full or hang
    /// says that it serves, and yet saves no reading of its clock.
    pub fn unserved_for(&self, now: Duration) -> Option<Duration> {
        self.served_at.map(|at| now - at)
    }

    /// The same, but a keeper that has heard none since it started goes by the others.
    pub fn unserved_for_by_any(&self, now: Duration) -> Option<Duration> {
        let told = || self.others(now).filter_map(|(_, it)| it.unserved_for).min();
        self.unserved_for(now).or_else(told)
    }

    /// The place has changed hands.
    pub fn forget(&mut self, id: KeeperId) {
        self.heartbeats[usize::from(id.0)] = None;
    }

    pub fn own_heartbeat(&self) -> Option<(Heartbeat, Duration)> {
        self.last_heartbeat(self.id)
    }

    pub fn leader(&self, now: Duration) -> Option<(KeeperId, Lead)> {
        let leads = self.alive(now).filter_map(|(id, heartbeat)| Some((id, heartbeat.lead?)));
        leads.max_by_key(|(_, lead)| lead.ballot)
    }

    pub fn leaders_heartbeat(&self, now: Duration) -> Option<Heartbeat> {
        let (id, _) = self.leader(now)?;
        self.last_heartbeat(id).map(|(heartbeat, _)| heartbeat)
    }

    /// The standby just before this one in a chain that begins at the backup. So the leader sends
    /// each entry only once.
    pub fn relay(&self, now: Duration) -> Option<KeeperId> {
        let leaders = self.leaders_heartbeat(now);
        if leaders.is_some_and(|heartbeat| heartbeat.second_backup == Some(self.id)) {
            return None;
        }
        let backup = leaders.and_then(|heartbeat| heartbeat.backup);
        let place = |id: KeeperId| (Some(id) != backup, id);
        let standbys = self.standbys(now).map(|(id, _)| id);
        standbys.filter(|&id| place(id) < place(self.id)).max_by_key(|&id| place(id))
    }

    pub fn can_relay(&self, id: KeeperId, now: Duration) -> bool {
        self.standbys(now).any(|(standby, _)| standby == id)
    }

    /// When its heartbeats ceased, if they have.
    pub fn silent_since(&self, id: KeeperId, now: Duration) -> Option<Duration> {
        let heard_at = self.heartbeats[usize::from(id.0)].map_or(Duration::ZERO, |(_, at)| at);
        (now - heard_at > self.max_age).then_some(heard_at)
    }

    /// The other keepers that are fit to take over, the best first.
    pub fn successors(&self, now: Duration) -> Vec<KeeperId> {
        let has_votes = self.own_heartbeat().is_some_and(|(it, _)| it.score.ability.has_votes);
        let fit = self.standbys(now).filter(|&(id, it)| {
            id != self.id
                && it.fit
                && it.score.is_candidate
                && it.score.ability.has_votes >= has_votes
        });
        let mut fit = Vec::from_iter(fit.map(|(id, it)| (id, it.score)));
        sort_best_first(&mut fit);
        fit.into_iter().map(|(id, _)| id).collect()
    }

    /// The standbys that are not keeping up, and the bytes that each has taken.
    pub fn laggards(&self, now: Duration) -> impl Iterator<Item = (KeeperId, u64)> {
        let behind =
            self.alive(now).filter(|(_, heartbeat)| heartbeat.lead.is_none() && !heartbeat.current);
        behind.map(|(id, heartbeat)| (id, heartbeat.committed_bytes))
    }

    pub fn any_is_low_on_space(&self, now: Duration) -> bool {
        self.alive(now).any(|(_, heartbeat)| heartbeat.low_on_space)
    }

    /// The furthest commit point that any keeper has told of, however long ago.
    pub fn committed(&self) -> Slot {
        self.heartbeats
            .iter()
            .flatten()
            .map(|(heartbeat, _)| heartbeat.committed)
            .max()
            .unwrap_or_default()
    }

    /// Each keeper's, as it was last heard.
    pub fn incarnations(&self) -> impl Iterator<Item = Option<u64>> + Clone {
        self.heartbeats.iter().map(|heard| heard.as_ref().map(|(it, _)| it.score.incarnation))
    }

    pub fn last_heartbeat(&self, id: KeeperId) -> Option<(Heartbeat, Duration)> {
        self.heartbeats[usize::from(id.0)]
    }

    /// The other keepers' last heartbeats, with their ages, as far as those are below `age_max`.
    pub fn heard_within(
        &self,
        age_max: Duration,
        now: Duration,
    ) -> impl Iterator<Item = (Heartbeat, Duration)> {
        let others = (0..).map(KeeperId).zip(&self.heartbeats).filter(|&(id, _)| id != self.id);
        let aged = others.filter_map(move |(_, heard)| heard.map(|(it, at)| (it, now - at)));
        aged.filter(move |&(_, age)| age <= age_max)
    }

    pub fn others(&self, now: Duration) -> impl Iterator<Item = (KeeperId, Heartbeat)> {
        self.alive(now).filter(|&(id, _)| id != self.id)
    }

    pub fn alive(&self, now: Duration) -> impl Iterator<Item = (KeeperId, Heartbeat)> {
        (0..).map(KeeperId).zip(&self.heartbeats).filter_map(move |(id, heard)| {
            heard.filter(|&(_, at)| now - at <= self.max_age).map(|(heartbeat, _)| (id, heartbeat))
        })
    }

    fn standbys(&self, now: Duration) -> impl Iterator<Item = (KeeperId, Heartbeat)> {
        self.alive(now).filter(|(_, heartbeat)| {
            heartbeat.lead.is_none() && heartbeat.current && !heartbeat.retired
        })
    }
}
