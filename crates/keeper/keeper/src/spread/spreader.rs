//! The [`Spreader`] decides who is sent the values of this keeper's writes, and sends them.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use dealing::Sealed;
use paxos::{AcceptorSet, Ballot, KeeperId, Piece, Rank};

use super::recent::{RecentValues, pieces_of};
use crate::job::{Finished, Lane};
use crate::messages::{Audience, MESSAGE_BYTES, Message, Receiver, Write, fill};
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::settings::Settings;

#[derive(Default)]
pub(crate) struct Spreader {
    /// The bytes of writes, fading with a time constant of one heartbeat, and when they last faded.
    load: (f64, Duration),
    total_bytes: u64,
    paths: BTreeMap<Receiver, Path>,
    /// Under load, writes gather for half a `batch_interval`, since each batch now goes to two keepers.
    batch: Option<Batch>,
    sent_at: Duration,
    parcel: Option<Parcel>,
}

/// The way to a receiver that has had pieces late.
#[derive(Default)]
struct Path {
    /// What was late, less half of what was sent, as of this `total_bytes`.
    excess_bytes: u64,
    counted_to: u64,
    /// It is left to the leader until then, which was for so long.
    paused_until: Duration,
    pause: Duration,
}

/// Writes for the leader of one term.
pub(crate) struct Batch {
    pub leader: KeeperId,
    pub ballot: Ballot,
    pub writes: Vec<Write>,
}

/// A message costs both ends as much as 50 KB in it do, so values gather for the acceptors. They have
/// the time: their slot must first be executed, copied to a standby and synced.
struct Parcel {
    to: (Rank, AcceptorSet),
    values: Vec<Bytes>,
    bytes: usize,
    due_at: Duration,
}

/// What the keeper knows of the others, and of its own queue.
pub(crate) struct Reach<'a> {
    pub peers: &'a Peers,
    /// Of the opening whose members it has links to.
    pub rank: Rank,
    pub answering: AcceptorSet,
    /// Writes wait here for credit.
    pub has_backlog: bool,
}

impl Spreader {
    /// Takes in a `new` batch, and sends what is due: writes to their leader, and their values to
    /// whoever else should have them.
    pub fn poll(
        &mut self,
        new: Option<Batch>,
        reach: &Reach,
        recent: &mut RecentValues,
        settings: &Settings,
        now: Duration,
        out: &mut Outbox,
    ) {
        let tuning = &settings.tuning;
        if let Some(mut new) = new.filter(|it| !it.writes.is_empty()) {
            if let Some(former) = self.batch.take_if(|it| it.ballot != new.ballot) {
                self.submit(former, reach, recent, settings, now, out);
            }
            self.count(&new.writes, settings, now);
            let writes = std::mem::take(&mut new.writes);
            self.batch.get_or_insert(new).writes.extend(writes);
        }
        let due_at =
            self.sent_at + tuning.batch_interval / 2 * self.is_busy(reach, settings).into();
        if let Some(batch) = self.batch.take_if(|_| out.is_due(due_at, now)) {
            self.submit(batch, reach, recent, settings, now, out);
        }
        let is_due =
            |it: &mut Parcel| it.bytes >= tuning.batch_bytes_max || out.is_due(it.due_at, now);
        if let Some(parcel) = self.parcel.take_if(is_due) {
            parcel.deal(settings, out);
        }
    }

    /// On saturated links some pieces are always late, and the leader could not carry the rest. So a path
    /// is left only once most have been, for about four heartbeats.
    pub fn handle_late(&mut self, at: Receiver, bytes: u64, settings: &Settings, now: Duration) {
        let (path, timing) = (self.paths.entry(at).or_default(), settings.timing());
        if now < path.paused_until {
            return;
        }
        let sent_bytes =
            self.total_bytes - std::mem::replace(&mut path.counted_to, self.total_bytes);
        path.excess_bytes = path.excess_bytes.saturating_sub(sent_bytes / 2).saturating_add(bytes);
        if path.excess_bytes as f64 > 2.0 * self.load.0 {
            // Each try of a path that stays slow holds slots up, so the pauses double.
            let is_relapse = now - path.paused_until < timing.silence.max(path.pause);
            path.pause =
                (path.pause * 2 * is_relapse.into()).clamp(timing.heartbeat * 2, timing.stall * 8);
            (path.paused_until, path.excess_bytes) = (now + path.pause, 0);
            tracing::debug!(?at, pause = ?path.pause, "values came late, and are left to the leader");
        }
    }

    fn submit(
        &mut self,
        Batch { leader, ballot, mut writes }: Batch,
        reach: &Reach,
        recent: &mut RecentValues,
        settings: &Settings,
        now: Duration,
        out: &mut Outbox,
    ) {
        self.sent_at = now;
        let mut audience = Audience::of(settings.id);
        if self.is_busy(reach, settings) {
            self.widen(&mut audience, (leader, ballot), reach, now);
        }
        while !writes.is_empty() {
            let count = fill(writes.iter().map(Write::weight), MESSAGE_BYTES);
            let mut writes = Vec::from_iter(writes.drain(..count));
            if audience.keepers != [leader] {
                let pieces = pieces_of(&writes, settings);
                self.spread(&pieces, &audience, settings, now, out);
                recent.note(pieces, audience.clone(), now);
            }
            let version = Some(audience.rank.1).filter(|_| !audience.acceptors.is_empty());
            writes.iter_mut().for_each(|write| write.spread_under = version);
            out.send(leader, Message::Submit { ballot, writes, audience: audience.clone().into() });
        }
    }

    fn count(&mut self, writes: &[Write], settings: &Settings, now: Duration) {
        let (bytes, at) = self.load;
        let kept = bytes / (1.0 + (now - at).div_duration_f64(settings.timing().heartbeat));
        let new: u64 = writes.iter().map(|it| it.command.len() as u64).sum();
        self.total_bytes += new;
        self.load = (kept + new as f64, now);
    }

    /// Below two full batches in each heartbeat, by default 42 MB/s, the leader needs under 4 Gbit/s
    /// for all three keepers. Spreading's messages would cost a sixth more CPU there.
    ///
    /// With a backlog the rate may be low only because the leader sends alone. A keeper that cannot send
    /// even a quarter of it has no link to spare.
    fn is_busy(&self, reach: &Reach, settings: &Settings) -> bool {
        let batches = if reach.has_backlog { 0.5 } else { 2.0 };
        // A slow keeper's pieces would come late, and hold up the slots of others' writes.
        let is_slow = reach
            .peers
            .own_heartbeat()
            .is_some_and(|(it, _)| it.score.is_impaired && !it.low_on_space);
        self.load.0 >= batches * settings.tuning.batch_bytes_max as f64 && !is_slow
    }

    fn widen(
        &self,
        audience: &mut Audience,
        (leader, ballot): (KeeperId, Ballot),
        reach: &Reach,
        now: Duration,
    ) {
        let is_open = |it| self.paths.get(&it).is_none_or(|path| now >= path.paused_until);
        for (id, heartbeat) in reach.peers.others(now) {
            if id != leader && heartbeat.current && is_open(Receiver::Keeper(id)) {
                audience.keepers.push(id);
            }
            let (rank, invited) = heartbeat.invited;
            if id == leader && rank.0 == ballot && rank == reach.rank {
                let is_near =
                    |&id: &_| reach.answering.contains(id) && is_open(Receiver::Acceptor(id));
                (audience.rank, audience.acceptors) =
                    (rank, invited.iter().filter(is_near).collect());
            }
        }
    }

    fn spread(
        &mut self,
        pieces: &[Piece],
        audience: &Audience,
        settings: &Settings,
        now: Duration,
        out: &mut Outbox,
    ) {
        if pieces.is_empty() {
            return;
        }
        // A standby may be the backup, which needs them first of all.
        for &id in audience.keepers.iter().filter(|&&id| id != settings.id) {
            meters::SPREAD_PIECES.inc_by(pieces.len() as u64);
            out.send(id, Message::Spread(audience.clone().into(), pieces.to_vec()));
        }
        let to = (audience.rank, audience.acceptors);
        if let Some(parcel) = self.parcel.take_if(|it| it.to != to) {
            parcel.deal(settings, out);
        }
        if !audience.acceptors.is_empty() {
            let due_at = now + settings.tuning.batch_interval;
            let parcel =
                self.parcel.get_or_insert(Parcel { to, values: Vec::new(), bytes: 0, due_at });
            parcel.bytes += pieces.iter().map(|it| it.body.len()).sum::<usize>();
            parcel.values.extend(pieces.iter().map(|it| it.body.clone()));
        }
    }
}

impl Parcel {
    fn deal(self, settings: &Settings, out: &mut Outbox) {
        let (dealer, (rank, acceptors)) = (settings.dealer.clone(), self.to);
        meters::SPREAD_PIECES.inc_by((self.values.len() * acceptors.len()) as u64);
        out.run(Lane::Any, move || {
            let numbers = Vec::from_iter(acceptors.iter());
            let values = Vec::from_iter(self.values.into_iter().filter_map(Sealed::parse));
            let pieces = dealer.deal_pieces(&values, &numbers);
            Ok(Finished::Pieces(rank, numbers.into_iter().zip(pieces).collect()))
        });
    }
}
