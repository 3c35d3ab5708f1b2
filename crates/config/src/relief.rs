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
}

/// What a caller says of its table.
#[derive(Clone, Copy)]
pub struct Knowledge {
    pub epoch: u64,
    /// A move has begun in it, and the old holder still has the seat.
    pub expects_handover: bool,
}

#[derive(Clone, Copy)]
pub struct Admission {
    pub seats: Seats,
    /// Before it uses the link, the caller must note its table in its [`Farewells`].
    pub must_let_go: bool,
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
    /// Rules 1 and 3.
    pub fn admit(
        &mut self,
        table: &Shard,
        own: &str,
        caller: &str,
        Knowledge { epoch, expects_handover }: Knowledge,
    ) -> Result<Admission, Barred> {
        let seats = Seats::find(table, own, caller)?;
        let missed = table.last_handover().saturating_sub(epoch);
        let must_let_go = missed == 1 && expects_handover;
        let may_count_a_former_holder = missed > 0 && !must_let_go;
        // A later caller may be calling a new holder, and this node not know that it is one.
        if may_count_a_former_holder || epoch > table.epoch {
            return Err(Barred::OtherTable { shard: table.id, caller: epoch, own: table.epoch });
        }
        if table.is_relief(own) {
            self.callers.insert((epoch, caller.to_owned()));
            let has_called = |name: &str| self.callers.contains(&(epoch, name.to_owned()));
            table.wait_for(&table.keepers, has_called, 0)?;
        }
        Ok(Admission { seats, must_let_go })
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
    pub fn knowledge(&self) -> Knowledge {
        let is_seated = |name| self.seat_of(name).is_some();
        let expects_handover = self.moving.as_ref().is_some_and(|it| is_seated(&it.from));
        Knowledge { epoch: self.epoch, expects_handover }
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

    /// No seat has changed hands since this epoch, because a move takes three edits.
    fn last_handover(&self) -> u64 {
        let edits_since = match self.moving {
            Some(_) if self.knowledge().expects_handover => 2,
            Some(_) => 0,
            None => 1,
        };
        self.epoch.saturating_sub(edits_since)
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
