//! [`Gathering`] sends several slots in one Accept to the acceptors that no commit waits for.
//!
//! A slot commits at the fifth vote. An acceptor that answers well before that can be sent its
//! shares later, and one that answers well after it is not needed. (A slot that no copy secures
//! also waits for the fourth answer, which tells the fifth holder.) An Accept costs both ends about
//! the same for one slot as for four, and the acceptor one sync. See `journal/the-cost-of-a-slot.md`.
//!
//! Only speed rests on this. A wrong estimate, or a liar's timing, delays a slot by [`WAIT_MAX`] at most.

use std::collections::VecDeque;
use std::time::Duration;

use paxos::leader::Standing;
use paxos::{AcceptorId, Leader, Quorums, Session, Slot};

/// Four slots under load. A fifth would save little more.
const WAIT_MAX: Duration = Duration::from_millis(10);
/// With this much in a message, its bytes cost more than the message does.
const BYTES_MAX: usize = 512 << 10;
/// An acceptor is judged by the quickest and the slowest of so many answers.
const SAMPLES: usize = 4;

pub(super) struct Gathering {
    quorums: Quorums,
    /// By position. None unless the acceptor votes.
    voters: Vec<Option<Voter>>,
}

#[derive(Default)]
struct Voter {
    session: Option<Session>,
    /// The end of an Accept that is being timed, and when it was sent.
    timed: Option<(Slot, Duration)>,
    round_trips: VecDeque<Duration>,
    /// How long its shares may wait.
    slack: Duration,
    /// The end of the shares that are ready for it, and since when they are.
    ready: (Slot, Duration),
    waiting_since: Option<Duration>,
}

impl Gathering {
    pub fn new(quorums: Quorums) -> Self {
        Self { quorums, voters: quorums.positions().map(|_| None).collect() }
    }

    /// The shares below `released` may leave.
    pub fn observe(&mut self, leader: &Leader, released: Slot, now: Duration) {
        // A newcomer shares its vote with the holder that it replaces.
        for id in self.quorums.positions().take(self.quorums.acceptors()) {
            let view = leader.acceptor(id);
            let view = view.filter(|it| it.standing == Standing::Voting && it.gap.is_empty());
            let (voter, session) =
                (&mut self.voters[id.index()], view.as_ref().map(|it| it.session));
            voter.take_if(|it| it.session != session);
            if let Some(view) = view {
                voter.get_or_insert(Voter { session, ..Voter::default() }).hear(view.matched, now);
            }
        }
        self.share_out_slack(released <= leader.secured().firm_end, now);
    }

    /// The shares below `end` are ready for `id`, and `bytes` of them are unsent. Returns until when
    /// they should wait, or None if the caller is to send them now.
    pub fn wait_until(
        &mut self,
        id: AcceptorId,
        end: Slot,
        bytes: impl FnOnce() -> usize,
        now: Duration,
    ) -> Option<Duration> {
        let voter = self.voters[id.index()].as_mut()?;
        let mut due_at = voter.waiting_since.unwrap_or(now) + voter.slack;
        if voter.ready.0 != end {
            // The next slot is expected after the same pause. So a lone write never waits.
            let pause = now - std::mem::replace(&mut voter.ready, (end, now)).1;
            if now + pause >= due_at || bytes() >= BYTES_MAX {
                due_at = now;
            }
        }
        if now < due_at {
            voter.waiting_since.get_or_insert(now);
            return Some(due_at);
        }
        voter.waiting_since = None;
        voter.timed.get_or_insert((end, now));
        None
    }

    /// Each gets two thirds of the least time between its answer and those that a commit waits for.
    fn share_out_slack(&mut self, is_secured: bool, now: Duration) {
        let bounds = self.voters.iter().flatten().filter_map(|it| it.bounds(now));
        let (quickest, slowest): (Vec<_>, Vec<_>) = bounds.unzip();
        let last = self.quorums.accept() - 1;
        let first = last - usize::from(!is_secured);
        let [earliest, latest] = [(quickest, first), (slowest, last)].map(|(mut times, place)| {
            times.sort_unstable();
            times.get(place).copied()
        });
        for voter in self.voters.iter_mut().flatten() {
            voter.slack = match (voter.bounds(now), earliest.zip(latest)) {
                (Some((quickest, slowest)), Some((earliest, latest))) => {
                    let gap = earliest.saturating_sub(slowest).max(quickest.saturating_sub(latest));
                    WAIT_MAX.min(gap * 2 / 3)
                }
                _ => Duration::ZERO,
            };
        }
    }
}

impl Voter {
    fn hear(&mut self, matched: Slot, now: Duration) {
        if let Some((_, sent_at)) = self.timed.take_if(|(end, _)| *end <= matched) {
            self.round_trips.push_front(now - sent_at);
            self.round_trips.truncate(SAMPLES);
        }
    }

    /// Its quickest and its slowest recent answer. One that is still awaited may be the slowest.
    fn bounds(&self, now: Duration) -> Option<(Duration, Duration)> {
        let awaited = self.timed.map_or(Duration::ZERO, |(_, sent_at)| now - sent_at);
        let times = self.round_trips.iter().copied();
        Some((times.clone().min()?, times.fold(awaited, Duration::max)))
            .filter(|_| self.round_trips.len() == SAMPLES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LARKSPUR_MS: [u64; 7] = [1, 3, 11, 11, 21, 21, 36];

    /// Proposes a slot every `pause_ms` for four seconds. Of the third second, it returns each
    /// acceptor's Accepts, and the milliseconds of the longest commit.
    fn run(pause_ms: u64, round_trips_ms: impl Fn(u64) -> [u64; 7]) -> ([usize; 7], u64) {
        let quorums = Quorums::new(7, 3, 5, 5).unwrap();
        let mut gathering = Gathering::new(quorums);
        gathering.voters[..7].fill_with(|| Some(Voter::default()));
        // Each Accept's end, and when it is sent and answered.
        let mut accepts: [Vec<(u64, u64, u64)>; 7] = Default::default();
        for ms in 0..4000 {
            let (now, end) = (Duration::from_millis(ms), ms / pause_ms);
            for (voter, sent) in gathering.voters.iter_mut().flatten().zip(&accepts) {
                voter.hear(Slot(sent.iter().rfind(|it| it.2 <= ms).map_or(0, |it| it.0)), now);
            }
            gathering.share_out_slack(true, now);
            for (id, sent) in quorums.positions().zip(&mut accepts) {
                if sent.last().is_none_or(|it| it.0 < end)
                    && gathering.wait_until(id, Slot(end), || 0, now).is_none()
                {
                    sent.push((end, ms, ms + round_trips_ms(ms)[id.index()]));
                }
            }
        }
        let commit_ms = |end| {
            let mut votes =
                accepts.each_ref().map(|it| it.iter().find(|it| it.0 >= end).unwrap().2);
            votes.sort_unstable();
            votes[4] - end * pause_ms
        };
        let longest = (2000 / pause_ms..3000 / pause_ms).map(commit_ms).max().unwrap();
        (accepts.map(|it| it.iter().filter(|it| (2000..3000).contains(&it.1)).count()), longest)
    }

    #[test]
    fn under_load_fewer_accepts_leave_and_no_commit_is_later() {
        assert_eq!(run(2, |_| LARKSPUR_MS), ([100, 100, 125, 125, 500, 500, 100], 21));
    }

    #[test]
    fn nothing_waits_if_slots_are_rare_or_the_acceptors_are_alike() {
        assert_eq!(run(20, |_| LARKSPUR_MS), ([50; 7], 21));
        assert_eq!(run(2, |_| [5; 7]), ([500; 7], 5));
    }

    #[test]
    fn the_farthest_acceptor_gets_each_slot_at_once_when_two_others_fall_silent() {
        let cut = |ms| if ms < 1900 { LARKSPUR_MS } else { [1, 3, 9999, 9999, 21, 21, 36] };
        let (accepts, longest_ms) = run(2, cut);
        assert_eq!((accepts[6], longest_ms), (500, 36));
    }
}
