//! A [`Relic`] is what a liar has kept from before all disks were wiped and the log began again.

use paxos::{Ballot, Chain, DealingId, Leader, Life, Opening, Signed, Slot, Tag, Watermarks};

use crate::history::History;
use crate::lies::signer;
use crate::rule::Rule;
use crate::size::Size;

/// No term has this nonce.
const NONCE: u64 = 1000;
pub const LIFE: Life = Life(NONCE);

/// All but `Early` outrank every opening before the leader's own.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Relic {
    /// The first opening of that life.
    Empty,
    /// An opening that recovered a slot.
    Opening,
    /// The same under a ballot lower than any, with watermarks that have trimmed the slot.
    Early,
    /// Such watermarks, and no opening.
    Watermarks,
    /// An opening after a change of membership.
    Moved,
}

impl Relic {
    pub fn all(size: Size) -> impl Iterator<Item = Self> + Clone {
        let all = [Self::Empty, Self::Opening, Self::Early, Self::Watermarks, Self::Moved];
        all.into_iter().filter(move |_| size.second_life)
    }

    pub fn statements(
        self,
        leader: &Leader,
        history: &History,
        without: Option<Rule>,
    ) -> (Signed<Opening>, Signed<Watermarks>) {
        let present = history.0.last().map(|it| it.opening.unverified().life);
        let life = present.filter(|_| without == Some(Rule::Lives)).unwrap_or(LIFE);
        let number = if self == Self::Early { 0 } else { leader.ballot().number - 1 };
        let ballot = Ballot { number, nonce: NONCE };
        let (mut membership, mut recovered) = (leader.membership().clone(), Chain::default());
        membership.version += u64::from(self == Self::Moved);
        if self != Self::Empty {
            recovered.push(&Tag { dealing: DealingId(NONCE + 1), ..Tag::default() });
        }
        let opening =
            signer().sign(Opening { ballot, life, membership, recovered, ..Opening::default() });
        let (committed, trim, secured) = (Slot(2), Slot(1), paxos::Secured::firmly(Slot(2)));
        let marks = Watermarks { ballot, life, committed, trim, secured, ..Watermarks::default() };
        match self {
            Self::Empty | Self::Opening | Self::Moved => (opening, Signed::default()),
            Self::Early => (opening, signer().sign(marks)),
            Self::Watermarks => (Signed::default(), signer().sign(marks)),
        }
    }
}
