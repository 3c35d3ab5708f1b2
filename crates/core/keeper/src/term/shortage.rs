//! Decides when a [`Shortage`] of space costs the history, which nothing brings back.
//!
//! Puts stop whenever the next slot would need a disk that is low. That is also so for a moment
//! while an acceptor with room restarts, or until a standby with room has taken over. And it is so by
//! a limit that is only in a node's own file, which nobody has agreed to.

use std::time::Duration;

use paxos::Leader;

use super::context::Context;

/// Well over a restart or a failover. After this, deleting records must make room.
const WAIT_FOR_ROOM_MAX: Duration = Duration::from_secs(60);

/// After a wait in vain, history may fill the disks again, and is not worth another for this long.
const MEMORY: Duration = Duration::from_hours(1);

#[derive(Default)]
pub(super) struct Shortage {
    /// When the present wait for room began.
    since: Option<Duration>,
    /// When history last went because a wait had been in vain.
    waited_at: Option<Duration>,
}

impl Shortage {
    /// `stops_puts` is whether there is a shortage now.
    pub fn costs_history(&mut self, stops_puts: bool, leader: &Leader, cx: &Context) -> bool {
        let stops_puts = stops_puts && (leader.is_low_as_committed() || is_keeper_low(cx));
        let is_hopeless = stops_puts
            && (leader.every_quorum_is_low_on_space() || every_keeper_is_low(leader, cx));
        self.has_waited(stops_puts && !is_hopeless, cx.now) || is_hopeless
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
