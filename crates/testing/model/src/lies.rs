//! The replies of acceptors that lie. They collude, have heard everything, and have no state.
//!
//! Any reply without a forged signature comes to one of these, or does less harm:
//!
//! - A signed statement teaches a leader the same whoever relays it, so each is a [`Rumour`] of
//!   its own, from a liar that then hangs up.
//! - In recovery, a liar counts for a slot in one of five ways: see [`Lie`]. To claim a wiped disk
//!   counts like [`Lie::Omit`], and to stay away like [`Lie::Withhold`].
//! - After recovery, liars acknowledge and confirm everything at once, for every leader, and store
//!   nothing. To claim damage, or to be unproven, only takes their votes away. That they may also
//!   fall silent is tried on the leader that comes next: see `outlook`.

use std::ops::Range;

use bytes::Bytes;
use itertools::{Itertools, iproduct};
use paxos::messages::Fetched;
use paxos::{AcceptorId, Ballot, Opening, ShardId, Share, Signed, Signer, Slot, Tag, TestKey};
use paxos::{Leader, Secured, Watermarks};

use crate::earlier_life::Relic;
use crate::history::History;
use crate::rule::Rule;
use crate::size::Size;

/// The most liars that a search may have.
pub const LIARS_MAX: usize = 2;

/// The keepers' key.
pub fn signer() -> Signer {
    TestKey(1).signer(ShardId::default())
}

/// What a liar says of the slots that a leader has yet to recover.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Lie {
    /// It holds none.
    Deny,
    /// It holds them all, and one that was never proposed. It never answers the Fetch.
    Withhold,
    /// It claims the same, and answers with no shares.
    Omit,
    /// It claims the same, and answers with wrong bytes.
    Forge,
    /// It sends true shares up to this slot, whether or not it voted for them, and denies the rest.
    Help(Slot),
    /// It shows this, and never answers the Fetch.
    Relive(Relic),
}

/// One for each liar.
pub type Lies = [Option<Lie>; LIARS_MAX];

/// Openings are numbered by their place in the [`History`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rumour {
    Opening {
        term: usize,
    },
    /// They come with a blank opening, or with that of their term.
    Watermarks {
        term: usize,
        committed: Slot,
        trim: Slot,
        secured: Secured,
        with_opening: bool,
    },
    Relic(Relic),
    ForgedOpening,
    ForgedWatermarks,
    ForgedBallot,
}

/// A rumour in the form in which it is sent.
#[allow(clippy::large_enum_variant, reason = "one is made and used at a time")]
pub enum Statement {
    Opening(Signed<Opening>),
    Watermarks(Signed<Opening>, Signed<Watermarks>),
    Ballot(Signed<Ballot>),
}

impl Lie {
    /// Every choice that the liars have, when a leader has recovered the slots below `next`.
    pub fn all(size: Size, next: Slot, history: &History) -> Vec<Lies> {
        let help = (next.0..history.end().0).map(|slot| Self::Help(Slot(slot + 1)));
        let each = [Self::Deny, Self::Withhold, Self::Omit, Self::Forge].into_iter().chain(help);
        let choices = each
            .chain(Relic::all(size).map(Self::Relive))
            .combinations_with_replacement(size.liars);
        choices.map(|lies| std::array::from_fn(|liar| lies.get(liar).copied())).collect()
    }

    /// The end of the log that it claims in its promise.
    pub fn end(self, history: &History) -> Slot {
        match self {
            Self::Deny => Slot(0),
            Self::Withhold | Self::Omit | Self::Forge | Self::Relive(_) => history.end() + 1,
            Self::Help(end) => end,
        }
    }

    /// Its answer to a Fetch, having promised with `opening`. A forged share has a body.
    pub fn fetched(
        self,
        liar: AcceptorId,
        slots: Range<Slot>,
        opening: &Opening,
        history: &History,
    ) -> Option<Fetched> {
        let share = |slot| {
            let dealing = opening.dealing(slot)?;
            let (tag, body) = match self {
                Self::Forge => (Tag { slot, dealing, ..Tag::default() }, &b"forged"[..]),
                Self::Help(_) => (history.proposal(slot, dealing)?, &b""[..]),
                _ => return None,
            };
            Some(Share::new(tag, liar, Bytes::from_static(body)))
        };
        let shares = (slots.start.0..slots.end.0).map(Slot).filter_map(share).collect();
        (!matches!(self, Self::Withhold | Self::Relive(_))).then_some(Fetched { slots, shares })
    }
}

impl Rumour {
    /// Each term's opening, all watermarks that it can have signed, and a forgery of each kind.
    pub fn all(history: &History, is_recovering: bool) -> Vec<Self> {
        let mut all = vec![Self::ForgedOpening, Self::ForgedWatermarks, Self::ForgedBallot];
        for (term, record) in history.0.iter().enumerate() {
            all.push(Self::Opening { term });
            let secured = record.each_secured().filter(|_| record.has_watermarks);
            let [committed, trim] = [record.committed, record.trim].map(|it| (0..=it.0).map(Slot));
            for (secured, committed, trim) in iproduct!(secured, committed, trim) {
                let is_news = committed > Slot(0) || is_recovering;
                if is_news && committed <= secured.firm_end && (trim < committed || trim == Slot(0))
                {
                    all.push(Self::Watermarks {
                        term,
                        committed,
                        trim,
                        secured,
                        with_opening: false,
                    });
                }
            }
        }
        all
    }

    /// Each term's opening and last watermarks, and a forgery from each liar.
    pub fn last(history: &History) -> impl Iterator<Item = Self> {
        let replays = history.0.iter().enumerate().flat_map(|(term, record)| {
            let (committed, trim) = (record.committed, record.trim);
            let secured = record.secured[1];
            let with =
                |with_opening| Self::Watermarks { term, committed, trim, secured, with_opening };
            let watermarks =
                [false, true].map(with).into_iter().filter(move |_| secured.end > Slot(0));
            [Self::Opening { term }].into_iter().chain(watermarks)
        });
        replays.chain([Self::ForgedOpening, Self::ForgedBallot])
    }

    /// Who tells it. A leader remembers forgers, so each liar has a forgery of its own.
    pub fn teller(self, mut liars: impl Iterator<Item = AcceptorId>) -> AcceptorId {
        let teller = if self == Self::ForgedOpening { liars.last() } else { liars.next() };
        teller.expect("a liar to tell it")
    }

    /// The signature check that stops it, if it is a forgery.
    pub fn stopped_by(self) -> Option<Rule> {
        match self {
            Self::ForgedOpening => Some(Rule::SignedOpenings),
            Self::ForgedWatermarks => Some(Rule::SignedWatermarks),
            Self::ForgedBallot => Some(Rule::SignedBallots),
            Self::Opening { .. } | Self::Watermarks { .. } | Self::Relic(_) => None,
        }
    }

    /// What to send to `leader`.
    pub fn statement(self, leader: &Leader, history: &History, without: Option<Rule>) -> Statement {
        let ballot = leader.ballot();
        let is_forged = self.stopped_by().is_some_and(|rule| without != Some(rule));
        let key = if is_forged { TestKey(0).signer(ShardId::default()) } else { signer() };
        // A term's nonce is its number, so with a lower nonce this outranks all earlier terms.
        let just_below = |nonce| Ballot { nonce, ..ballot };
        let life = history.0.last().map(|it| it.opening.unverified().life).unwrap_or_default();
        match self {
            Self::Opening { term } => {
                let signed = &*history.0[term].opening;
                let opening = signed.unverified();
                Statement::Opening(if without == Some(Rule::LatestOpening) {
                    key.sign(Opening {
                        ballot: just_below(opening.ballot.nonce),
                        ..opening.clone()
                    })
                } else {
                    signed.clone()
                })
            }
            Self::Watermarks { term, committed, trim, secured, with_opening } => {
                let opening = &*history.0[term].opening;
                let Opening { ballot: author, life, .. } = *opening.unverified();
                let ballot =
                    if without == Some(Rule::LaterTerms) { author.min(ballot) } else { author };
                let opening = if with_opening { opening.clone() } else { Signed::default() };
                let watermarks =
                    Watermarks { ballot, life, committed, trim, secured, ..Default::default() };
                Statement::Watermarks(opening, key.sign(watermarks))
            }
            Self::Relic(relic) => {
                let (opening, watermarks) = relic.statements(leader, history, without);
                Statement::Watermarks(opening, watermarks)
            }
            Self::ForgedOpening => Statement::Opening(key.sign(Opening {
                ballot: just_below(0),
                life,
                membership: leader.membership().clone(),
                ..Opening::default()
            })),
            Self::ForgedWatermarks => {
                let (committed, trim) = (Slot(2), Slot(1));
                let watermarks = Watermarks { life, committed, trim, ..Watermarks::default() };
                Statement::Watermarks(Signed::default(), key.sign(watermarks))
            }
            Self::ForgedBallot => {
                Statement::Ballot(key.sign(Ballot { number: u64::MAX, nonce: 0 }))
            }
        }
    }
}
