//! Which [`Life`] of the log a recovery believes.
//!
//! If every disk is wiped and the log begins again under the same key, the statements of the
//! earlier life still verify, and their ballots say nothing about which came first. Acceptors that
//! replay them are liars, so there are no more of them than the budget. Two facts tell the lives apart:
//!
//! - A life shown under more share numbers than may lie is *genuine*: it began on the present disks.
//! - Once a life has committed a slot, each later genuine opening has that life, and each prepare
//!   quorum has an honest witness who shows it.
//!
//! A term that finds no genuine life begins one. So first leaders that duel leave several, of which
//! at most one ever commits. They hold up no recovery, since a keeper proposes nothing until a
//! quorum has its opening. Later terms then carry that life on, or rule it out by their own.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::link::Link;
use super::recovery::Notes;
use super::{Leader, Phase};
use crate::{Chain, Life, Opening, Rank, Signed, Slot, Watermarks};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Lives {
    shown: BTreeMap<Life, Shown>,
    /// Of the opening that the keeper knew, which is genuine.
    known: Option<(Life, Rank)>,
    /// Where the keeper's committed log ended when the term began.
    own_end: Slot,
    /// Each life begins here. See [`Leader::inherit`].
    base: Slot,
    /// No other life can have committed a slot under an earlier ballot.
    chosen: Option<Life>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Shown {
    notes: Notes,
    /// The latest that a promise has brought.
    opening: Signed<Opening>,
    is_genuine: bool,
}

impl Lives {
    pub fn new(known: &Opening, committed: &Chain) -> Self {
        let mut lives = Self { own_end: committed.end(), ..Self::default() };
        if let Some(life) = known.life() {
            let shown = lives.shown.entry(life).or_default();
            shown.notes.learn(known, &Watermarks::default());
            shown.is_genuine = true;
            lives.known = Some((life, known.rank()));
        }
        lives
    }

    /// Both are verified. An acceptor's watermarks may be of a first leader whose opening it has replaced.
    pub fn learn(&mut self, signed: &Signed<Opening>, watermarks: &Watermarks) {
        let opening = signed.unverified();
        if let Some(life) = opening.life() {
            let shown = self.shown.entry(life).or_default();
            if shown.notes.is_behind(opening) {
                shown.opening = signed.clone();
            }
            shown.notes.learn(opening, &Watermarks::default());
        }
        if *watermarks != Watermarks::default() {
            let shown = self.shown.entry(watermarks.life).or_default();
            shown.notes.learn(&Opening::default(), watermarks);
        }
    }

    /// Whether the chosen life is genuine. If not, nothing may have been committed at all, and so
    /// the keeper must not act on its trim point or its membership.
    pub fn is_sure(&self) -> bool {
        self.chosen.is_some_and(|life| self.shown[&life].is_genuine)
    }

    /// The life that a term carries on: one that is genuine, or of which it has recovered a slot.
    /// That takes a keeper's copy or a threshold of shares, so liars alone cannot bring it about.
    pub fn carried_on(&self, recovered: &Chain) -> Option<Life> {
        let genuine = self.shown.iter().filter(|(_, it)| it.is_genuine);
        let latest = genuine.max_by_key(|(_, it)| it.notes.opening().rank()).map(|(&life, _)| life);
        self.chosen.filter(|_| self.is_sure() || recovered.end() > self.base).or(latest)
    }

    pub fn base(&self) -> Slot {
        self.base
    }

    pub fn has_witnesses(&self) -> bool {
        self.shown.values().any(|it| !it.notes.opening().witnesses.keepers.is_empty())
    }

    pub fn latest(&self) -> Rank {
        self.shown.values().map(|it| it.notes.opening().rank()).max().unwrap_or_default()
    }

    /// Once a genuine life is chosen, the recovery's notes say all that matters.
    #[cfg(feature = "model")]
    pub fn essence(&self) -> impl std::hash::Hash {
        let Self { shown, known, own_end, base, chosen } = self;
        let shown = shown.iter().map(|(life, it)| (life, it.notes.essence(), it.is_genuine));
        (chosen, (!self.is_sure()).then(|| (Vec::from_iter(shown), known, own_end, base)))
    }
}

impl Leader {
    /// The slots below `end` were salvaged from another cluster. They are committed, though no
    /// acceptor here may say so, and belong to no life. Call it before anything else.
    pub fn inherit(&mut self, end: Slot) {
        self.lives.base = end;
        self.hear_of_commit(end);
    }

    /// Chooses a life if only one is left, and passes on to recovery what is known of it.
    pub(super) fn weigh_lives(&mut self) {
        if self.is_replicating() {
            return;
        }
        for life in Vec::from_iter(self.lives.shown.keys().copied()) {
            let is_attested = self.showing(&[life]) > self.quorums.losses_tolerated();
            self.lives.shown.entry(life).and_modify(|it| it.is_genuine |= is_attested);
        }
        if self.lives.chosen.is_none()
            && let Some(&[life]) = self.possible_lives().as_deref()
        {
            self.lives.chosen = Some(life);
            // The keeper's own log shows that some life has committed.
            let has_log = self.lives.own_end > self.lives.base;
            self.lives.shown.entry(life).and_modify(|it| it.is_genuine |= has_log);
        }

        let Lives { shown, known, chosen, .. } = &self.lives;
        let known = known.map(|(_, rank)| rank).unwrap_or_default();
        let genuine = shown.values().filter(|it| it.is_genuine).map(|it| &it.opening);
        if let Some(latest) = genuine.max_by_key(|it| it.unverified().rank())
            && latest.unverified().rank() > known
            && latest.unverified().membership != self.membership
        {
            self.superseded_by.get_or_insert_with(|| latest.clone());
        }
        if let (Phase::Recovering(notes), Some(life)) = (&mut self.phase, chosen) {
            notes.adopt(&shown[life].notes);
        }
    }

    /// Whether recovery's notes hold all that may have been committed, under this term's membership.
    pub(super) fn knows_life(&self) -> bool {
        match self.lives.chosen {
            Some(life) => self.lives.shown[&life].notes.fits(&self.membership),
            None => self.possible_lives().is_some_and(|lives| lives.is_empty()),
        }
    }

    /// The lives that may have committed a slot. None until a quorum has promised.
    fn possible_lives(&self) -> Option<Vec<Life>> {
        self.witnesses().next()?;
        let mut latest_first = Vec::from_iter(&self.lives.shown);
        latest_first.sort_by_key(|(_, it)| Reverse(it.notes.opening().rank()));
        let Lives { own_end, base, .. } = self.lives;
        // A keeper that lacks salvaged slots needs an opening that names them.
        let first = if own_end < base { Slot(0) } else { base };
        let (mut possible, mut so_far) = (Vec::new(), Vec::new());
        for (&life, shown) in latest_first {
            // If it has moved on, it may have committed among other acceptors.
            if shown.notes.end_told() > first || !shown.notes.fits(&self.membership) {
                possible.push(life);
            }
            // One of the lives so far is genuine, and would not have begun had an earlier one committed.
            so_far.push(life);
            if shown.is_genuine || self.showing(&so_far) > self.quorums.losses_tolerated() {
                break;
            }
        }
        // A life that stands alone is kept, however few show it: the others may have been wiped.
        let known = self.lives.known.map(|(life, _)| life);
        while possible.len() > 1
            && let Some(at) =
                possible.iter().rposition(|&it| Some(it) != known && self.is_denied(it))
        {
            possible.remove(at);
        }
        Some(possible)
    }

    /// An incoming acceptor and the present holder count once, since one provider may have both.
    fn showing(&self, lives: &[Life]) -> usize {
        let links = self.links().filter(|link| link.life.is_some_and(|it| lives.contains(&it)));
        self.membership.numbers_among(links.map(|link| link.id))
    }

    /// Whether so many witnesses lack `life` that it never had a quorum, even if some of them lie.
    fn is_denied(&self, life: Life) -> bool {
        let denies = |link: &&&Link| link.life != Some(life) && !self.is_incoming(link);
        let spare = self.quorums.acceptors() - self.quorums.accept();
        self.witnesses().any(|witnesses| {
            witnesses.iter().filter(denies).count() > spare + self.quorums.losses_tolerated()
        })
    }
}
