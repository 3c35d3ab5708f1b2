//! The [`Context`] that a term and its parts are lent at each call.

use std::time::Duration;

use paxos::Ballot;
use rand::rngs::StdRng;
use store::Progress;

use crate::copies::Copies;
use crate::job::{Finished, Lane, TermResult};
use crate::liars::Liars;
use crate::log::Log;
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::ranking::Probe;
use crate::repair::CatchUpRate;
use crate::settings::Settings;
use crate::spread::RecentValues;

/// The parts of the keeper that a term works on.
pub(crate) struct Context<'a> {
    pub settings: &'a Settings,
    pub log: &'a mut Log,
    pub copies: &'a Copies,
    pub recent_values: &'a mut RecentValues,
    pub peers: &'a Peers,
    pub probe: &'a Probe,
    pub liars: &'a mut Liars,
    pub catch_up_rate: &'a CatchUpRate,
    pub rng: &'a mut StdRng,
    pub out: &'a mut Outbox,
    pub now: Duration,
}

impl Context<'_> {
    /// Whether any keeper is refusing the excess of its writes.
    pub fn is_overloaded(&self) -> bool {
        self.peers.alive(self.now).any(|(_, it)| it.overloaded)
    }

    pub(super) fn run(
        &mut self,
        lane: Lane,
        ballot: Ballot,
        job: impl FnOnce() -> Result<TermResult, store::Error> + Send + 'static,
    ) {
        self.out.run(lane, move || Ok(Finished::Term(ballot, job()?)));
    }

    pub(super) fn run_long(
        &mut self,
        lane: Lane,
        ballot: Ballot,
        progress: Progress,
        job: impl FnOnce() -> Result<TermResult, store::Error> + Send + 'static,
    ) {
        self.out.run_long(lane, progress, move || Ok(Finished::Term(ballot, job()?)));
    }
}
