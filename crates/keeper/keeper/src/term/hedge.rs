//! A [`Hedge`] makes a second standby race the backup, for as long as that one keeps lagging.
//!
//! A second copy of each entry costs the leader's link up to a third more, so none is sent while the
//! backup is prompt, nor if the second standby is no quicker. Only speed rests on this.
//! See `journal/six-votes.md`.

use std::time::Duration;

use paxos::KeeperId;
use paxos::leader::Timing;

#[derive(Default)]
pub(super) struct Hedge {
    standby: Option<KeeperId>,
    /// When the backup last lagged.
    needed_at: Duration,
    /// When the second standby last did not.
    prompt_at: Duration,
    /// The last race did not help, so the queue is probably on our own link.
    paused_until: Duration,
}

impl Hedge {
    pub fn standby(&self) -> Option<KeeperId> {
        self.standby
    }

    /// `rival` is the best other standby, if any could help, and whether it lags too.
    pub fn observe(
        &mut self,
        backup_lags: bool,
        rival: Option<(KeeperId, bool)>,
        timing: Timing,
        now: Duration,
    ) {
        if backup_lags {
            self.needed_at = now;
        }
        let is_racing = self.standby.is_some();
        if !is_racing || rival.is_some_and(|(_, lags)| !lags) {
            self.prompt_at = now;
        } else if now - self.prompt_at > timing.heartbeat {
            self.paused_until = now + timing.stall;
        }
        let is_needed = backup_lags || is_racing && now - self.needed_at <= timing.stall;
        self.standby = rival.map(|(id, _)| id).filter(|_| is_needed && now >= self.paused_until);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of ten seconds, the milliseconds in which a second copy is sent.
    fn racing_ms(lags: impl Fn(u64) -> (bool, bool)) -> usize {
        let timing = Timing::for_election_timeout(Duration::from_millis(700));
        let mut hedge = Hedge::default();
        let is_racing = |&ms: &u64| {
            let (backup, rival) = lags(ms);
            hedge.observe(backup, Some((KeeperId(1), rival)), timing, Duration::from_millis(ms));
            hedge.standby().is_some()
        };
        (0..10_000).filter(is_racing).count()
    }

    #[test]
    fn a_race_lasts_while_the_backup_keeps_lagging_and_a_stall_longer() {
        assert_eq!(racing_ms(|_| (false, true)), 0);
        assert_eq!(racing_ms(|ms| (ms == 1000, false)), 3501);
        assert_eq!(racing_ms(|ms| (ms % 1000 == 0, false)), 10_000);
    }

    #[test]
    fn few_second_copies_are_sent_if_both_standbys_lag() {
        assert!(racing_ms(|_| (true, true)) < 200);
    }
}
