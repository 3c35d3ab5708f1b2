//! Keeps two acceptors from ever voting for one seat, while it moves from one to the other.
//!
//! The file that makes the change reaches the nodes at different times, and a machine that is
//! restored may get an old one back. So:
//!
//! 1. A link opens only between equal tables, and ends when either end learns that one of the two
//!    has lost its seat, even if it has got it back.
//! 2. A keeper calls the new holder only when so many other acceptors have the new table that
//!    nobody with an old one can find a quorum.
//! 3. The new holder answers nobody until every keeper of the shard has called it, and so has
//!    dropped the old one.
//!
//! No operator takes part, so the seat is filled even if a power cut comes in between. The network
//! and the simulator both ask this module.

use std::collections::BTreeSet;

use itertools::Itertools;
use paxos::{Quorums, ShardId};

use crate::{Seat, Shard};

/// Why there may be no link, for now.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Barred {
    #[error("{name} is not serving shard {shard}")]
    Unseated { name: String, shard: ShardId },
    #[error(
        "the caller's table of shard {shard} is of epoch {caller}, and the listener's of {own}"
    )]
    OtherTable { shard: ShardId, caller: u64, own: u64 },
    #[error("the move in shard {shard} waits for {names} to learn of it")]
    Unaware { shard: ShardId, names: String },
}

/// Where the two ends of a shard's link sit, as one of them sees it.
#[derive(Clone, Copy)]
pub struct Seats {
    pub shard: ShardId,
    pub own: Seat,
    pub peer: Seat,
    epoch: u64,
}

/// One process's way in for the keepers of one shard.
#[derive(Default)]
pub struct Door {
    /// Who has called about a seat that this node is taking, and at which epoch.
    callers: BTreeSet<(u64, String)>,
}

impl Seats {
    pub fn find(table: &Shard, own: &str, peer: &str) -> Result<Self, Barred> {
        let seat = |name| table.seat_of(name).ok_or_else(|| table.unseated(name));
        Ok(Self { shard: table.id, own: seat(own)?, peer: seat(peer)?, epoch: table.epoch })
    }

    /// Rule 1, for a link that is open.
    pub fn check(self, table: &Shard, own: &str, peer: &str) -> Result<(), Barred> {
        for (seat, name) in [(self.own, own), (self.peer, peer)] {
            if table.holder(seat) != Some(name) {
                return Err(table.unseated(name));
            }
            // The seat has been away since this link opened, and rules 2 and 3 have not seen it.
            if table.is_relief(name) && self.epoch != table.epoch {
                return Err(table.unseated(name));
            }
        }
        Ok(())
    }
}

impl Door {
    /// Rules 1 and 3, for a `caller` whose table is of `epoch`.
    pub fn admit(
        &mut self,
        table: &Shard,
        own: &str,
        caller: &str,
        epoch: u64,
    ) -> Result<Seats, Barred> {
        let seats = Seats::find(table, own, caller)?;
        // An older caller may count a former holder. A later one may be calling a new holder, and
        // this node not know that it is one.
        if epoch != table.epoch {
            return Err(Barred::OtherTable { shard: table.id, caller: epoch, own: table.epoch });
        }
        if table.is_relief(own) {
            self.callers.insert((epoch, caller.to_owned()));
            let has_called = |name: &str| self.callers.contains(&(epoch, name.to_owned()));
            table.wait_for(&table.keepers, has_called, 0)?;
        }
        Ok(seats)
    }
}

impl Shard {
    /// Rule 2. `has_taken` says whether a node is known to have this table.
    pub fn may_call(
        &self,
        peer: &str,
        quorums: Quorums,
        has_taken: impl Fn(&str) -> bool,
    ) -> Result<(), Barred> {
        if !self.is_relief(peer) {
            return Ok(());
        }
        // With the old holder, the unaware must be too few to confirm a read. With those that may
        // be rolled back as well, they must be too few to elect a leader.
        let too_many = quorums.confirm().min(quorums.prepare() - quorums.losses_tolerated());
        let is_aware = |name: &str| name == peer || has_taken(name);
        self.wait_for(&self.acceptors, is_aware, too_many.saturating_sub(2))
    }

    fn is_relief(&self, name: &str) -> bool {
        self.moving.as_ref().is_some_and(|moving| moving.to == name)
            && self.acceptors.iter().any(|it| it == name)
    }

    fn wait_for(
        &self,
        names: &[String],
        is_aware: impl Fn(&str) -> bool,
        unaware_max: usize,
    ) -> Result<(), Barred> {
        let unaware = names.iter().filter(|name| !is_aware(name)).collect_vec();
        if unaware.len() > unaware_max {
            return Err(Barred::Unaware { shard: self.id, names: unaware.iter().join(", ") });
        }
        Ok(())
    }

    fn unseated(&self, name: &str) -> Barred {
        Barred::Unseated { name: name.to_owned(), shard: self.id }
    }
}
