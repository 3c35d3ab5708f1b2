//! [`Refusals`] remembers what this keeper's clients have lately been told, for `status`.

use std::time::Duration;

use bytes::Bytes;

use crate::messages::Refusal;
use crate::status::Trouble;

/// Long enough for an operator who was just refused to ask why.
pub const REFUSAL_MEMORY: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Refusals {
    busy_at: Option<Duration>,
    kept_waiting_at: Option<Duration>,
    /// When a client was last told that no leader took its write, or answered it.
    unanswered_at: Option<Duration>,
    /// When a write first succeeded after that.
    recovered_at: Option<Duration>,
}

impl Refusals {
    pub fn note(&mut self, result: &Result<Bytes, Refusal>, now: Duration) {
        match result {
            Ok(_) => self.recovered_at = self.recovered_at.or(Some(now)),
            Err(Refusal::Busy) => self.busy_at = Some(now),
            Err(Refusal::TooLarge | Refusal::NoSpace) => {}
            Err(Refusal::NoLeader | Refusal::TimedOut) => {
                (self.unanswered_at, self.recovered_at) = (Some(now), None)
            }
        }
    }

    /// A write has used up half its time. Its client may well give up before it is told anything.
    pub fn note_long_wait(&mut self, now: Duration) {
        self.kept_waiting_at = Some(now);
    }

    pub fn lately(&self, now: Duration) -> Option<Trouble> {
        let is_recent = |at: Option<Duration>| at.is_some_and(|at| now - at < REFUSAL_MEMORY);
        // A failover costs a few writes their answers, and is over once others get through.
        let has_recovered = self.recovered_at.is_some_and(|at| now - at > REFUSAL_MEMORY / 6);
        let is_unanswered =
            is_recent(self.unanswered_at) && !has_recovered || is_recent(self.kept_waiting_at);
        is_recent(self.busy_at)
            .then_some(Trouble::Overload)
            .or(is_unanswered.then_some(Trouble::NoAnswer))
    }
}
