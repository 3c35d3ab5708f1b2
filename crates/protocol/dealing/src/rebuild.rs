//! Finds an entry in a heap of shares, of which any may be stale, damaged or forged.

use std::sync::Arc;

use paxos::{AcceptorId, KeyCheck, Share};
use zeroize::Zeroizing;

use crate::dealer::{Dealing, unpadded_len};
use crate::entry::SEED_BYTES;
use crate::keys::Keys;
use crate::polynomial::{Point, interpolate};
use crate::{Dealer, Entry, Plaintext, Seed};

/// Keeps forgers from holding a keeper for ever. Up to 16 acceptors, it covers every subset;
/// for any number, it gets past one forged share.
pub(crate) const SUBSETS_MAX: usize = 16_384;

pub struct Rebuilt {
    pub entry: Entry,
    /// In ascending order, those whose share bears the entry's tag and a valid checksum, and yet
    /// is not what was dealt. No accident does that.
    pub forged: Vec<AcceptorId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RebuildError {
    #[error("too few shares: {have} intact ones of the same dealing, and it takes {need}")]
    TooFew { have: usize, need: usize },
    #[error("{have} shares claim the same dealing, but no {need} of them combine: some are forged")]
    NoneCombines { have: usize, need: usize },
}

impl Dealer {
    /// Takes any number of shares, in any order. Those with a bad checksum are left out, and a
    /// share number counts once. If several tags can be rebuilt, the one that appears first is.
    /// The entry has no values yet: only its batch can say which to [rebuild](Self::rebuild_value).
    pub fn rebuild(&self, shares: &[Share]) -> Result<Rebuilt, RebuildError> {
        let need = self.quorums.threshold();
        let mut have = 0;
        for dealing in self.sort_by_tag(shares) {
            have = have.max(distinct_numbers(&dealing).len());
            let found = subsets(dealing.len(), need).take(SUBSETS_MAX).find_map(|subset| {
                let subset = Vec::from_iter(subset.iter().map(|&index| dealing[index]));
                self.accepted.all().find_map(|site_key| self.combine(&subset, site_key))
            });
            if let Some((entry, keys)) = found {
                let forged = self.name_forgers(&entry, keys, dealing);
                return Ok(Rebuilt { entry, forged });
            }
        }
        if have < need {
            Err(RebuildError::TooFew { have, need })
        } else {
            Err(RebuildError::NoneCombines { have, need })
        }
    }

    /// The usable shares, a list for each tag.
    fn sort_by_tag<'a>(&self, shares: &'a [Share]) -> Vec<Vec<&'a Share>> {
        let mut dealings: Vec<Vec<&Share>> = Vec::new();
        for share in shares.iter().filter(|s| self.is_share_number(s.number) && s.is_intact()) {
            match dealings.iter_mut().find(|dealing| dealing[0].tag == share.tag) {
                Some(dealing) if dealing.contains(&share) => {}
                Some(dealing) => dealing.push(share),
                None => dealings.push(vec![share]),
            }
        }
        dealings
    }

    /// Tries exactly t shares of one tag.
    fn combine(&self, shares: &[&Share], site_key: Option<KeyCheck>) -> Option<(Entry, Keys)> {
        let (tag, body_bytes) = (shares[0].tag, shares[0].body.len());
        let sealed_bytes = body_bytes.checked_sub(SEED_BYTES)?;
        let fit_together = shares.iter().all(|share| share.body.len() == body_bytes)
            && distinct_numbers(shares).len() == shares.len();
        if !fit_together {
            return None;
        }
        let (of_batch, of_seed): (Vec<Point>, Vec<Point>) = shares
            .iter()
            .map(|Share { number: AcceptorId(x), body, .. }| {
                ((*x, &body[..sealed_bytes]), (*x, &body[sealed_bytes..]))
            })
            .unzip();

        let mut seed_bytes = Zeroizing::new(Vec::with_capacity(SEED_BYTES));
        interpolate(&of_seed, 0, &mut seed_bytes);
        let mut seed = Seed { bytes: [0; SEED_BYTES], site_key };
        seed.bytes.copy_from_slice(&seed_bytes);
        let keys = self.keys(&seed, tag);

        let mut batch = Vec::with_capacity(sealed_bytes * self.stripes().len());
        for x in self.stripes() {
            let start = batch.len();
            interpolate(&of_batch, x, &mut batch);
            let opened_bytes = keys.open(x, &mut batch[start..])?;
            batch.truncate(start + opened_bytes);
        }
        batch.truncate(unpadded_len(&batch)?);
        Some((Entry { tag, seed, batch: Plaintext::new(batch), values: Arc::default() }, keys))
    }

    /// Checks the shares that were combined as well as the spare ones: two forgeries can cancel
    /// out, and then the seal opens although both are wrong.
    fn name_forgers(&self, entry: &Entry, keys: Keys, mut shares: Vec<&Share>) -> Vec<AcceptorId> {
        let again = Dealing::new(self, keys, entry.batch.expose());
        shares.retain(|share| share.body != again.body(share.number));
        distinct_numbers(&shares)
    }
}

fn distinct_numbers(shares: &[&Share]) -> Vec<AcceptorId> {
    let mut numbers: Vec<_> = shares.iter().map(|share| share.number).collect();
    numbers.sort_unstable();
    numbers.dedup();
    numbers
}

/// Every choice of `size` indices below `count`, using up the low ones before it adds a higher
/// one. So a single bad share costs at most `size` failures, however many spares there are.
pub(crate) fn subsets(count: usize, size: usize) -> impl Iterator<Item = Vec<usize>> {
    let first = (size <= count).then(|| Vec::from_iter(0..size));
    std::iter::successors(first, move |last| {
        let movable = (0..size).find(|&at| last[at] + 1 < *last.get(at + 1).unwrap_or(&count))?;
        Some((0..movable).chain([last[movable] + 1]).chain(last[movable + 1..].to_vec()).collect())
    })
}
