//! Keeps two acceptors from ever voting for one seat, while it moves from one to the other.
//!
//! The file that makes the change reaches the nodes at different times, and a machine that is
//! restored may get an old one back. So:
//!
//! 1. A link opens only if the caller counts nobody who has lost a seat in the listener's table. It
//!    ends when either end learns that one of the two has lost its seat, even if it has got it back.
//! 2. A keeper calls the new holder only when so many other acceptors have the new table that
//!    nobody who counts the old one can find a quorum.
//! 3. The new holder answers nobody until every keeper of the shard has called it, and so has
//!    dropped the old one.
//!
//! A keeper cannot take a table from an acceptor, and all who could give it one may be dead. So one
//! that knows of the move, and has missed only the handover, meets rule 1 by letting the old holder go.
//!
//! No operator takes part, so the seat is filled even if a power cut comes in between. The network
//! and the simulator both ask this module.

use std::cmp::Ordering;
use std::collections::BTreeSet;

use itertools::Itertools;
use paxos::{Quorums, ShardId};
use serde::{Deserialize, Serialize};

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
    #[error("another node says that {name} has given up its seat in shard {shard}")]
    LetGo { name: String, shard: ShardId },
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
    /// Of the peer's table, if that was a later one.
    peer_epoch: u64,
}

/// Whom a caller's table lists.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Roll {
    /// By seat, keepers first.
    holders: Vec<String>,
    /// The one of them whose seat is about to be handed over.
    leaver: Option<String>,
}

/// What an admitted caller is told.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Terms {
    /// Before it uses the link, it must note its table in its [`Farewells`].
    pub must_let_go: bool,
    /// Of the listener's table.
    epoch: u64,
}

/// The old holders that a keeper has let go, each with the last table that lists it.
///
/// A restart may forget them, since it also ends the links that were opened on those terms.
#[derive(Default)]
pub struct Farewells(Vec<Shard>);

/// One process's way in for the keepers of one shard.
#[derive(Default)]
pub struct Door {
    /// Who has called about a seat that this node is taking, and at which epoch.
    callers: BTreeSet<(u64, String)>,
}

impl Seats {
    pub fn find(table: &Shard, own: &str, peer: &str) -> Result<Self, Barred> {
        let seat = |name| table.seat_of(name).ok_or_else(|| table.unseated(name));
        let (shard, epoch) = (table.id, table.epoch);
        Ok(Self { shard, own: seat(own)?, peer: seat(peer)?, epoch, peer_epoch: epoch })
    }

    /// For a caller, once it has been admitted.
    pub fn on(self, terms: Terms) -> Self {
        Self { peer_epoch: terms.epoch, ..self }
    }

    /// Rule 1, for a link that is open.
    pub fn check(self, table: &Shard, own: &str, peer: &str) -> Result<(), Barred> {
        // The listener has not seen the roll of a table in between, which may list a former holder.
        if self.epoch < table.epoch && table.epoch < self.peer_epoch {
            let (caller, own) = (table.epoch, self.peer_epoch);
            return Err(Barred::OtherTable { shard: table.id, caller, own });
        }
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
        roll: &Roll,
    ) -> Result<(Seats, Terms), Barred> {
        let seats = Seats::find(table, own, caller)?;
        let refusal = Barred::OtherTable { shard: table.id, caller: epoch, own: table.epoch };
        let must_let_go = match epoch.cmp(&table.epoch) {
            Ordering::Equal => false,
            Ordering::Less => roll.must_let_go(table, [own, caller]).ok_or(refusal)?,
            // It may be calling a new holder, and this node not know that it is one.
            Ordering::Greater => return Err(refusal),
        };
        if table.is_relief(own) {
            self.callers.insert((epoch, caller.to_owned()));
            let has_called = |name: &str| self.callers.contains(&(epoch, name.to_owned()));
            table.wait_for(&table.keepers, has_called, 0)?;
        }
        Ok((seats, Terms { must_let_go, epoch: table.epoch }))
    }
}

impl Roll {
    /// `None` if letting the leaver go would not make it agree with the `later` table.
    fn must_let_go(&self, later: &Shard, ends: [&str; 2]) -> Option<bool> {
        // A newcomer that is on this roll has lost the seat since, and is getting it back.
        let is_new = |name: &str| later.moving.as_ref().is_some_and(|it| it.to == name);
        let mut must = false;
        for pair in self.holders.iter().zip_longest(later.members()) {
            let (was, is) = pair.both()?;
            if was != is || is_new(is) {
                self.leaver.as_ref().filter(|&it| it == was && !ends.contains(&it.as_str()))?;
                must = true;
            }
        }
        Some(must)
    }
}

impl Terms {
    /// The listener's table may change between two connections of one link.
    pub fn and(self, other: Self) -> Self {
        Self {
            must_let_go: self.must_let_go || other.must_let_go,
            epoch: self.epoch.max(other.epoch),
        }
    }
}

impl Farewells {
    pub fn note(&mut self, table: &Shard) {
        if !self.0.contains(table) {
            self.0.push(table.clone());
        }
    }

    /// Rule 1, for a keeper's link to `peer`, whether it is open or is about to be.
    pub fn check(&self, seats: Seats, peer: &str) -> Result<(), Barred> {
        let covers = |it: &Shard| it.id == seats.shard && seats.epoch <= it.epoch;
        if self.0.iter().any(|table| covers(table) && table.is_leaving(peer)) {
            return Err(Barred::LetGo { name: peer.to_owned(), shard: seats.shard });
        }
        Ok(())
    }
}

impl Shard {
    pub fn roll(&self) -> Roll {
        let holders = Vec::from_iter(self.members().map(str::to_owned));
        Roll { leaver: holders.iter().find(|name| self.is_leaving(name)).cloned(), holders }
    }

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
