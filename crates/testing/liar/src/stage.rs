//! The [`Stage`] keeps a liar's place in its plot, and says which lies are in force.

use std::collections::BTreeSet;

use paxos::{Ballot, KeeperId, Request};
use rand::{Rng, RngExt};

use crate::lie::Lie;
use crate::plot::{Audience, Cue, Plot};

pub(crate) struct Stage {
    pub plot: Plot,
    act: usize,
    /// Since the act began.
    proposals: u32,
    requests: u32,
    /// The highest ballot, and whose it is.
    pub latest: (Ballot, KeeperId),
    pub fooled: BTreeSet<KeeperId>,
}

impl Stage {
    pub fn new(plot: Plot) -> Self {
        let (latest, fooled) = Default::default();
        Self { plot, act: 0, proposals: 0, requests: 0, latest, fooled }
    }

    pub fn follow(&mut self, from: KeeperId, request: &Request) {
        let before = self.latest;
        self.requests += 1;
        match request {
            Request::Prepare(it) => self.latest = before.max((*it.ballot.unverified(), from)),
            Request::Accept(_, accept) if !accept.shares.is_empty() => self.proposals += 1,
            _ => {}
        }
        let is_cue = match self.plot.acts[self.act].until {
            Cue::Campaign => self.latest > before,
            Cue::Fetch => matches!(request, Request::Fetch(..)),
            Cue::Proposals(count) => self.proposals >= count,
            Cue::Requests(count) => self.requests >= count,
            Cue::Never => false,
        };
        if is_cue {
            self.act = (self.act + 1) % self.plot.acts.len();
            (self.proposals, self.requests) = (0, 0);
        }
    }

    /// The lies for one message to this keeper.
    pub fn lies(&self, to: KeeperId, rng: &mut impl Rng) -> Vec<Lie> {
        let mut includes = |audience| match audience {
            Audience::All => true,
            Audience::OneIn(count) => rng.random_ratio(1, count),
            Audience::Only(id) => to == id,
            Audience::AllBut(id) => to != id,
            Audience::Latest => to == self.latest.1,
            Audience::Fooled => self.fooled.contains(&to),
        };
        let lies = self.plot.acts[self.act].lies.iter();
        lies.filter(|&&(_, audience)| includes(audience)).map(|&(lie, _)| lie).collect()
    }
}
