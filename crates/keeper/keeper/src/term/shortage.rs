//! Decides when a [`Shortage`] of space costs history, which nothing brings back. The
//! [`Forfeit`] says how much.
//!
//! Puts stop whenever the next slot would need a disk that is low. That is also so for a moment
//! while an acceptor with room restarts, or until a standby with room has taken over. And it is so by
//! a limit that is only in a node's own file, which nobody has agreed to. A keeper whose quota is too
//! small for the present records gains nothing from the history, so it waits for one with room.
//!
//! Garbage and passes make a disk low too, and cleaning ends that. So the history stays while
//! cleaning gains room. And a shortage that begins during a pass is taken to be the pass's own, since
//! that writes each record again before the old copy goes. It may borrow the reserve's first half.
//! Shards share the disks, so the cleaning and the passes of all on this keeper count.

use std::ops::Range;
use std::time::Duration;

use paxos::{Leader, Slot};
use store::{Standing, Usage};

use super::context::Context;
use super::forfeit::Forfeit;

/// Well over a restart or a failover. After this, deleting records must make room.
const WAIT_FOR_ROOM_MAX: Duration = Duration::from_secs(60);

/// After a wait in vain, history may fill the disks again, and is not worth another for this long.
const MEMORY: Duration = Duration::from_hours(1);

/// A shortage that has lasted this long without a break is not a pass's alone.
const WAIT_FOR_PASS_MAX: Duration = Duration::from_mins(10);

#[derive(Default)]
pub(super) struct Shortage {
    spell: Option<Spell>,
    /// When a pass was last under way.
    passing_at: Option<Duration>,
    /// When the present wait for room began.
    since: Option<Duration>,
    /// When history last went because a wait had been in vain.
    waited_at: Option<Duration>,
}

/// A time throughout which the next slot would need a disk that is low.
struct Spell {
    began_at: Duration,
    began_in_pass: bool,
    /// Since the spell began, or history last went.
    gains: Gains,
    forfeit: Forfeit,
}

/// How cleaning gets on.
struct Gains {
    /// The least that this keeper's logs have taken, and the most room that the acceptors have had.
    log_bytes: u64,
    room_bytes: u64,
    /// What is left of the log that it began with. Cleaning may have to cross it all to find garbage.
    uncleaned: Range<Slot>,
    /// When one of those three last got better.
    gained_at: Duration,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Verdict {
    pub is_low: bool,
    pub stops_puts: bool,
    /// See [`store::Work::history_due_bytes`].
    pub history_due_bytes: u64,
}

impl Shortage {
    pub fn judge(&mut self, leader: &Leader, standing: &Standing, cx: &Context) -> Verdict {
        let (usage, room, now) = (cx.log.reader().usage(), leader.room(), cx.now);
        self.passing_at = usage.is_any_passing.then_some(now).or(self.passing_at);
        if !leader.is_low_on_space() && !usage.low_on_space {
            (self.spell, self.since) = (None, None);
            // A disk that is too small for the values it lacks takes no more, and costs no history.
            let stops_puts = cx.log.reader().lacks_room_for_values();
            return Verdict { stops_puts, ..Verdict::default() };
        }
        // What a pass has trimmed leaves the disks some time after it.
        let is_passing = self.passing_at.is_some_and(|at| now - at < WAIT_FOR_ROOM_MAX);
        let spell = self.spell.get_or_insert_with(|| Spell {
            began_at: now,
            began_in_pass: is_passing,
            gains: Gains::new(leader, &usage, now),
            forfeit: Forfeit::default(),
        });
        if spell.forfeit.follow(standing) {
            spell.gains = Gains::new(leader, &usage, now);
        }
        spell.gains.follow(leader, &usage, now);
        let (lasted, is_gaining) =
            (now - spell.began_at, now - spell.gains.gained_at < cx.settings.timing().stall);
        let is_of_pass = spell.began_in_pass && is_passing;
        let is_borrowed = is_of_pass && !room.and(usage.room).is_critical;

        let is_all_low = every_keeper_is_low(leader, cx);
        let own_bytes = match () {
            () if !is_keeper_low(cx) => None,
            () if is_all_low => Some(usage.short_bytes),
            () => cx.log.reader().curable_short_bytes(standing.history_bytes),
        };
        let counts = (leader.is_low_as_committed() || own_bytes.is_some())
            && !(is_borrowed && lasted < WAIT_FOR_PASS_MAX);
        let is_hopeless = counts
            && !(is_gaining || is_of_pass)
            && (leader.every_quorum_is_low_on_space() || is_all_low);
        let costs_history = self.has_waited(counts && !is_hopeless, now) || is_hopeless;
        let Spell { gains, forfeit, .. } = self.spell.as_mut().expect("it was just begun");
        if costs_history
            && (!forfeit.is_begun() || forfeit.is_dropped() && gains.are_over(standing, cx))
        {
            let own_part = usage.log_bytes as f64 / disk_bytes(&usage).max(1) as f64;
            forfeit.take_step(short_bytes(leader, own_bytes.unwrap_or(0), cx), own_part, standing);
        }
        Verdict {
            is_low: true,
            stops_puts: !(is_borrowed && lasted < WAIT_FOR_ROOM_MAX),
            history_due_bytes: forfeit.due_bytes(),
        }
    }

    /// Only the time for which a shortage `may_pass` counts as a wait.
    fn has_waited(&mut self, may_pass: bool, now: Duration) -> bool {
        self.since = may_pass.then(|| self.since.unwrap_or(now));
        let Some(since) = self.since else { return false };
        if now - since >= WAIT_FOR_ROOM_MAX {
            self.waited_at = Some(now);
        }
        self.waited_at.is_some_and(|at| now - at < MEMORY)
    }
}

impl Gains {
    fn new(leader: &Leader, usage: &Usage, now: Duration) -> Self {
        Self {
            log_bytes: disk_bytes(usage),
            room_bytes: leader.room().bytes,
            uncleaned: leader.chain().start()..leader.chain().end(),
            gained_at: now,
        }
    }

    fn follow(&mut self, leader: &Leader, usage: &Usage, now: Duration) {
        let latest = Self::new(leader, usage, now);
        if usage.low_on_space && latest.log_bytes < self.log_bytes
            || leader.is_low_on_space() && latest.room_bytes > self.room_bytes
            || !self.uncleaned.is_empty() && latest.uncleaned.start > self.uncleaned.start
        {
            self.gained_at = now;
        }
        self.uncleaned.start = latest.uncleaned.start;
        self.log_bytes = self.log_bytes.min(latest.log_bytes);
        self.room_bytes = self.room_bytes.max(latest.room_bytes);
    }

    /// Whether all has been freed that will be. The other shards' passes show only by what they
    /// free, so they get the time that one takes.
    fn are_over(&self, standing: &Standing, cx: &Context) -> bool {
        let rate = cx.settings.store.idle_cleaning_bytes_per_second.max(1);
        let pass = Duration::from_secs(cx.log.reader().usage().neighbours_bytes / rate);
        let pause = cx.settings.timing().stall + pass.min(WAIT_FOR_ROOM_MAX);
        cx.now - self.gained_at >= pause && (!standing.is_squeezing || self.uncleaned.is_empty())
    }
}

/// What all shards take on this keeper.
fn disk_bytes(usage: &Usage) -> u64 {
    usage.log_bytes + usage.neighbours_bytes
}

/// The least that the disks lack, in bytes of records. An acceptor's room ends a quarter of the
/// reserve before its disk does.
fn short_bytes(leader: &Leader, own_bytes: u64, cx: &Context) -> u64 {
    let (room, reserve_bytes) = (leader.room(), cx.settings.store.reserve_bytes());
    let shares_bytes = match () {
        () if !leader.is_low_as_committed() => 0,
        () if room.is_critical => reserve_bytes / 2,
        () => (reserve_bytes - reserve_bytes / 4).saturating_sub(room.bytes),
    };
    own_bytes.max(shares_bytes.saturating_mul(cx.settings.dealer.batch_to_share_ratio()))
}

/// By the committed limits alone. A standby that has room by those would have taken over.
fn is_keeper_low(cx: &Context) -> bool {
    let usage = cx.log.reader().usage();
    let is_self_imposed =
        usage.room.is_self_imposed || cx.peers.others(cx.now).any(|(_, it)| it.self_imposed);
    usage.low_on_space && !is_self_imposed
}

fn every_keeper_is_low(leader: &Leader, cx: &Context) -> bool {
    let says_so = |id| cx.peers.others(cx.now).any(|(other, it)| other == id && it.low_on_space);
    cx.log.reader().usage().low_on_space
        && leader.membership().places().all(|(id, _)| id == cx.settings.id || says_so(id))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn passing_shortages_do_not_prolong_the_memory_of_a_wait() {
        let mut shortage = Shortage::default();
        assert!(!shortage.has_waited(true, Duration::ZERO));
        assert!(shortage.has_waited(true, WAIT_FOR_ROOM_MAX));
        for (minute, costs_history) in [(40, true), (80, false)] {
            assert!(!shortage.has_waited(false, Duration::from_mins(minute - 1)));
            assert_eq!(shortage.has_waited(true, Duration::from_mins(minute)), costs_history);
        }
    }
}
