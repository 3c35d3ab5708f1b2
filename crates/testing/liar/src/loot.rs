//! The [`Loot`] is what accomplices have been sent or have said, in any shard. They share it.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use paxos::{Ballot, Fragment, Opening, Reply, Request, Score, Share, Signed, Watermarks};
use rand::{Rng, RngExt};

/// Of each kind. The oldest half stays for good, and the rest is the newest.
const KEPT_MAX: usize = 32;

/// Clones share their contents.
#[derive(Clone, Default)]
pub struct Loot(Arc<Mutex<Piles>>);

#[derive(Default)]
pub(crate) struct Piles {
    pub ballots: Pile<Signed<Ballot>>,
    pub openings: Pile<Signed<Opening>>,
    pub watermarks: Pile<Signed<Watermarks>>,
    pub scores: Pile<Signed<Score>>,
    pub shares: Pile<Share>,
    pub fragments: Pile<Fragment>,
    pub replies: Pile<Reply>,
}

pub(crate) struct Pile<T>(VecDeque<T>);

impl Loot {
    pub(crate) fn piles(&self) -> MutexGuard<'_, Piles> {
        self.0.lock()
    }

    pub(crate) fn take_from(&self, request: &Request) {
        let mut piles = self.piles();
        match request {
            Request::Prepare(prepare) => piles.ballots.add(&prepare.ballot),
            Request::Confirm(_, confirm) => piles.watermarks.add(&confirm.watermarks),
            Request::Accept(_, accept) => {
                piles.watermarks.add(&accept.watermarks);
                accept.opening.iter().for_each(|opening| piles.openings.add(opening));
                accept.shares.iter().for_each(|share| piles.shares.add(share));
                accept
                    .shares
                    .iter()
                    .flat_map(|it| &it.fragments)
                    .for_each(|it| piles.fragments.add(it));
            }
            Request::Retire(opening) => piles.openings.add(opening),
            Request::Backfill(_, backfill) => piles.watermarks.add(&backfill.watermarks),
            Request::Release(_, release) => piles.watermarks.add(&release.watermarks),
            Request::Probe(probe) => piles.scores.add(&probe.score),
            Request::Fetch(..)
            | Request::FetchFragments(..)
            | Request::Repair(..)
            | Request::Spread(..) => {}
        }
    }
}

impl<T: Clone + PartialEq> Pile<T> {
    pub fn add(&mut self, item: &T) {
        if !self.0.iter().rev().take(4).any(|it| it == item) {
            if self.0.len() == KEPT_MAX {
                self.0.remove(KEPT_MAX / 2);
            }
            self.0.push_back(item.clone());
        }
    }

    /// Mostly one of the newest.
    pub fn pick(&self, rng: &mut impl Rng) -> Option<T> {
        let reach = [1, 3, KEPT_MAX][rng.random_range(0..3)].min(self.0.len()).max(1);
        self.0.iter().rev().nth(rng.random_range(0..reach)).cloned()
    }
}

impl<T> Default for Pile<T> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}
