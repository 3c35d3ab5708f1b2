//! [`Patience`] decides when a leader gives up on a session with an acceptor.
//!
//! Giving up is how lost messages get sent again. But an acceptor that is merely slow would be
//! given up on for ever, each time just before its answer. So an answer that comes after its
//! session was ended raises the limit to twice what it took.

use std::time::Duration;

/// Times [`Timing::stall`](crate::leader::Timing::stall), which by default makes about four minutes.
const STALLS_MAX: u32 = 64;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Patience {
    /// What late answers have shown to be needed, for a heartbeat and for the disk.
    silence: Duration,
    stall: Duration,
    /// For the session that was last given up on: since when each had been awaited.
    silent_since: Option<Duration>,
    stalled_since: Option<Duration>,
}

/// How long an acceptor has said nothing, and how long it has owed an answer from its disk.
#[derive(Clone, Copy)]
pub(super) struct Wait {
    pub silent: Duration,
    pub stalled: Duration,
}

impl Patience {
    /// Heartbeats queue behind shares, so while
    /// shares are on their way, silence gets as long as a stall.
    pub fn is_spent(&self, wait: Wait, silence: Duration, stall: Duration) -> bool {
        let most = stall * STALLS_MAX;
        let stall = stall.max(self.stall).max(self.silence).min(most);
        let silence =
            if wait.stalled.is_zero() { silence.max(self.silence).min(most) } else { stall };
        wait.silent > silence || wait.stalled > stall
    }

    pub fn give_up(&mut self, wait: Wait, silence: Duration, now: Duration) {
        self.silent_since = (wait.silent > silence).then(|| now - wait.silent);
        self.stalled_since = (!wait.stalled.is_zero()).then(|| now - wait.stalled);
    }

    /// An answer came for a session that has ended.
    pub fn hear_late(&mut self, is_from_disk: bool, now: Duration) {
        if let Some(since) = self.silent_since.take() {
            self.silence = (now - since) * 2;
        }
        if let Some(since) = self.stalled_since.take_if(|_| is_from_disk) {
            self.stall = (now - since) * 2;
        }
    }

    /// Heartbeats are answered at once again. A healed partition must not leave a long limit behind.
    pub fn hear_promptly(&mut self) {
        self.silence = Duration::ZERO;
    }
}
