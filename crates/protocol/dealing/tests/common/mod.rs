//! What the tests of dealing share.

use dealing::{Dealer, Entry, Plaintext, Seed};
use paxos::{ClusterId, DealingId, Quorums, ShardId, Share, Sharing, Slot, Tag};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

pub const MODES: [Sharing; 2] = [Sharing::Shamir, Sharing::Ssms];

pub const TAG: Tag = Tag {
    cluster: ClusterId(0x0102_0304_0506_0708),
    shard: ShardId(9),
    slot: Slot(10),
    dealing: DealingId(11),
    previous: DealingId(12),
};

pub fn dealer(sharing: Sharing, n: usize, t: usize) -> Dealer {
    Dealer::new(sharing, Quorums::new(n, t, n, t).unwrap())
}

/// A random batch under a random seed, both fixed by `draw`.
pub fn entry(draw: u64, batch_bytes: usize) -> Entry {
    let mut rng = StdRng::seed_from_u64(draw);
    let mut batch = vec![0; batch_bytes];
    rng.fill_bytes(&mut batch);
    Entry {
        tag: TAG,
        seed: Seed::random(&mut rng),
        batch: Plaintext::new(batch),
        values: Default::default(),
    }
}

/// Compares tag, seed and batch.
pub fn same(one: &Entry, other: &Entry) -> bool {
    wire::encode(one.clone()) == wire::encode(other.clone())
}

/// Picks shares by their numbers.
pub fn pick(shares: &[Share], numbers: &[usize]) -> Vec<Share> {
    numbers.iter().map(|number| shares[number - 1].clone()).collect()
}
