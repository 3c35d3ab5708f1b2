//! Heaps of shares. Whatever is in one, only the entry that was dealt may come out.

use dealing::{Dealer, Entry};
use paxos::{Share, Sharing};

use crate::fixture::{self, CLUSTER, right_checksums};
use crate::{Target, encode, join, split};

/// Twice as many as a keeper ever offers.
const SHARES_MAX: usize = 14;

pub const REBUILD: Target = Target {
    name: "shares",
    seeds: || dealers().map(|it| join(it.deal(&entry()).into_iter().map(encode))).into(),
    feed: |input| {
        let decoded = split(input).into_iter().filter_map(|piece| wire::decode(piece).ok());
        let mut shares: Vec<Share> = decoded.take(SHARES_MAX).collect();
        right_checksums(&mut shares);
        let outcomes = dealers().map(|dealer| {
            let rebuilt = dealer.rebuild(&shares).ok()?;
            assert!(encode(rebuilt.entry) == encode(entry()), "a wrong entry was rebuilt");
            let dealt = dealer.deal(&entry());
            for (number, due) in CLUSTER.quorums().acceptor_ids().zip(dealt) {
                let lied = |it: &Share| (it.tag, it.number) == (due.tag, number) && *it != due;
                assert_eq!(rebuilt.forged.contains(&number), shares.iter().any(lied));
            }
            Some(())
        });
        outcomes.iter().any(Option::is_some)
    },
};

fn dealers() -> [Dealer; 2] {
    [Sharing::Shamir, Sharing::Ssms].map(|sharing| Dealer::new(sharing, CLUSTER.quorums()))
}

fn entry() -> Entry {
    fixture::entry(5, 2, 1, b"allergic to penicillin")
}
