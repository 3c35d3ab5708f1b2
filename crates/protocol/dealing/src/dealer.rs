//! A [`Dealer`] turns an entry into its shares, the same ones every time.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use bytes::Bytes;
use paxos::{AcceptorId, AcceptorSet, Handle, KeyCheck, Quorums, Share, Sharing, SiteKeys, Tag};

use crate::entry::SEED_BYTES;
use crate::keys::{Keys, SEAL_BYTES};
use crate::polynomial::{Point, interpolate};
use crate::{Entry, Sealer, Seed, SiteKey};

/// Follows the batch, with as many zeros as fill the last stripe. There are at most 255 stripes.
const PADDING: [u8; 255] = {
    let mut padding = [0; 255];
    padding[0] = 0x80;
    padding
};

#[derive(Clone)]
pub struct Dealer {
    sharing: Sharing,
    pub(crate) quorums: Quorums,
    site_keys: BTreeMap<KeyCheck, SiteKey>,
    /// Those of them that it would also have after a restart.
    stored: BTreeSet<KeyCheck>,
    /// It rebuilds under these alone. Otherwise t acceptors could replace a dealing with one under
    /// no key, or under a former one that has leaked.
    pub(crate) accepted: SiteKeys,
}

/// One entry being dealt. It seals each anchor once, and only if some share needs it.
pub struct Dealing<'a> {
    dealer: &'a Dealer,
    keys: Keys,
    batch: &'a [u8],
    /// By x. From 1 on, an anchor is also a share, and is kept as that share's whole body.
    anchors: Vec<OnceCell<Bytes>>,
}

impl Dealer {
    pub fn new(sharing: Sharing, quorums: Quorums) -> Self {
        let (site_keys, stored, accepted) = Default::default();
        Self { sharing, quorums, site_keys, stored, accepted }
    }

    /// Lets it deal entries whose seeds are [under](Seed::under) this key.
    pub fn with_site_key(mut self, site_key: SiteKey) -> Self {
        let check = KeyCheck(site_key.check());
        self.site_keys.insert(check, site_key);
        self.stored.insert(check);
        self
    }

    /// It keeps its keys, but none counts as stored until it is given again.
    pub fn with_keys_in_memory_only(self) -> Self {
        Self { stored: BTreeSet::new(), ..self }
    }

    pub fn has_stored_site_key(&self, check: KeyCheck) -> bool {
        self.stored.contains(&check)
    }

    fn has_site_key(&self, check: KeyCheck) -> bool {
        self.site_keys.contains_key(&check)
    }

    /// Whether it has the site key that `entry` names, if any.
    pub fn can_deal(&self, entry: &Entry) -> bool {
        entry.seed.site_key.is_none_or(|check| self.has_site_key(check))
    }

    /// The first of `needed` that it lacks.
    pub fn missing_site_key(&self, needed: SiteKeys) -> Option<KeyCheck> {
        needed.all().flatten().find(|&check| !self.has_site_key(check))
    }

    /// A dealer that rebuilds what was dealt under `accepted`, and nothing else. Fails with a key
    /// that is missing, since sound shares would then pass for forged.
    pub fn accepting(&self, accepted: SiteKeys) -> Result<Self, KeyCheck> {
        self.missing_site_key(accepted).map_or_else(|| Ok(Self { accepted, ..self.clone() }), Err)
    }

    /// Every acceptor's share, by acceptor index. No share's body keeps another's memory alive.
    pub fn deal(&self, entry: &Entry) -> Vec<Share> {
        self.deal_beside(entry, &[])
    }

    /// The same, but a fragment that was spread is only named. `spread` has each value's handle, and the
    /// numbers that were sent theirs.
    pub fn deal_beside(&self, entry: &Entry, spread: &[(Handle, AcceptorSet)]) -> Vec<Share> {
        self.deal_to(entry, &Vec::from_iter(self.quorums.acceptor_ids()), spread)
    }

    /// The share that [`deal`](Self::deal) gives this acceptor, without the work for the others.
    pub fn deal_one(&self, entry: &Entry, number: AcceptorId) -> Share {
        assert!(self.is_share_number(number), "there is no acceptor {number}");
        self.deal_to(entry, &[number], &[]).remove(0)
    }

    /// It deals only values that were sealed by this.
    pub fn sealer(&self) -> Sealer {
        Sealer::new(self.sharing, self.quorums)
    }

    /// How many times larger a batch is than a share of it, give or take a few bytes.
    pub fn batch_to_share_ratio(&self) -> u64 {
        self.stripes().count() as u64
    }

    pub(crate) fn keys(&self, seed: &Seed, tag: Tag) -> Keys {
        let site_key = seed.site_key.map(|check| {
            self.site_keys.get(&check).expect("a keeper leads only with every key of its log")
        });
        Keys::derive(seed, site_key, tag, self.sharing, self.threshold())
    }

    pub(crate) fn is_share_number(&self, number: AcceptorId) -> bool {
        (1..=self.quorums.acceptors()).contains(&number.0.into())
    }

    /// The anchors that hold the batch, a stripe each.
    pub(crate) fn stripes(&self) -> RangeInclusive<u8> {
        self.sealer().stripes()
    }

    /// The stripes, and after them as many anchors of noise as make t.
    pub(crate) fn anchors(&self) -> RangeInclusive<u8> {
        let first = *self.stripes().start();
        first..=first + (self.threshold() - 1)
    }

    pub(crate) fn threshold(&self) -> u8 {
        self.quorums.threshold().try_into().expect("at most 255 acceptors")
    }

    fn deal_to(
        &self,
        entry: &Entry,
        numbers: &[AcceptorId],
        spread: &[(Handle, AcceptorSet)],
    ) -> Vec<Share> {
        let dealing = Dealing::new(self, self.keys(&entry.seed, entry.tag), entry.batch.expose());
        let share = |(&number, fragments)| Share {
            fragments,
            ..Share::new(entry.tag, number, dealing.body(number))
        };
        numbers.iter().zip(self.deal_or_name(&entry.values, numbers, spread)).map(share).collect()
    }
}

impl<'a> Dealing<'a> {
    pub fn new(dealer: &'a Dealer, keys: Keys, batch: &'a [u8]) -> Self {
        Self { dealer, keys, batch, anchors: vec![OnceCell::new(); dealer.quorums.threshold() + 1] }
    }

    pub fn body(&self, AcceptorId(x): AcceptorId) -> Bytes {
        if self.dealer.anchors().contains(&x) {
            return self.anchor(x).clone();
        }
        let sealed_bytes = self.stripe_bytes() + SEAL_BYTES;
        let points: Vec<Point> =
            self.dealer.anchors().map(|x| (x, &self.anchor(x)[..sealed_bytes])).collect();
        let mut body = self.empty_body();
        interpolate(&points, x, &mut body);
        self.keys.share_seed(x, &mut body);
        body.into()
    }

    fn anchor(&self, x: u8) -> &Bytes {
        self.anchors[usize::from(x)].get_or_init(|| {
            let mut body = self.empty_body();
            match self.dealer.stripes().position(|stripe| stripe == x) {
                Some(index) => {
                    let (stripe, padding) = self.stripe(index);
                    self.keys.seal(x, stripe, padding, &mut body);
                }
                None => self.keys.seal_zeros(x, self.stripe_bytes(), &mut body),
            }
            if x != 0 {
                self.keys.share_seed(x, &mut body);
            }
            body.into()
        })
    }

    /// The part of the batch, and of the padding after it, that falls into one stripe.
    fn stripe(&self, index: usize) -> (&[u8], &[u8]) {
        let (from, to) = (index * self.stripe_bytes(), (index + 1) * self.stripe_bytes());
        let length = self.batch.len();
        let padding = from.saturating_sub(length)..to.saturating_sub(length);
        (&self.batch[from.min(length)..to.min(length)], &PADDING[padding])
    }

    /// Leaves room for at least one byte of padding, which marks where the batch ends.
    fn stripe_bytes(&self) -> usize {
        self.batch.len() / self.dealer.stripes().len() + 1
    }

    fn empty_body(&self) -> Vec<u8> {
        Vec::with_capacity(self.stripe_bytes() + SEAL_BYTES + SEED_BYTES)
    }
}

/// The length of a padded batch without its padding.
pub fn unpadded_len(padded: &[u8]) -> Option<usize> {
    padded.iter().rposition(|&byte| byte != 0).filter(|&at| padded[at] == PADDING[0])
}
