//! Heaps of shares and of fragments. Whatever is in one, only what was dealt may come out.

use dealing::{Dealer, Entry, ValueRef};
use paxos::{AcceptorId, Fragment, Share, Sharing};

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

/// Each piece is what the next acceptor sent.
pub const FRAGMENTS: Target = Target {
    name: "fragments",
    seeds: || dealers().map(|it| join(fragments(&it).into_iter().map(encode))).into(),
    feed: |input| {
        let decoded = split(input).into_iter().map(|piece| wire::decode(piece).unwrap_or_default());
        let sent: Vec<(AcceptorId, Vec<Fragment>)> =
            CLUSTER.quorums().acceptor_ids().zip(decoded).collect();
        let sources = Vec::from_iter(sent.iter().map(|(number, it)| (*number, &it[..])));
        let value = fixture::value(5, 1);
        let wanted = ValueRef {
            address: value.address,
            key: fixture::value_key(5, 1),
            len: value.body.len() as u32,
        };
        let outcomes = dealers().map(|dealer| {
            let (rebuilt, dealt) = (dealer.rebuild_value(&wanted, &sources), fragments(&dealer));
            let is_honest = |number: &AcceptorId| sent[number.index()].1 == dealt[number.index()];
            let honest = sent.iter().filter(|(number, _)| is_honest(number)).count();
            assert!(rebuilt.is_some() || honest < CLUSTER.quorums().threshold());
            rebuilt.inspect(|rebuilt| {
                assert!(
                    rebuilt.value.body == fixture::value_for(&dealer, 5, 1).body,
                    "a wrong value was rebuilt"
                );
                assert!(!rebuilt.forged.iter().any(is_honest));
            })
        });
        outcomes.iter().any(Option::is_some)
    },
};

fn fragments(dealer: &Dealer) -> Vec<Vec<Fragment>> {
    let numbers = Vec::from_iter(CLUSTER.quorums().acceptor_ids());
    dealer.deal_values(&[0, 1].map(|index| fixture::value_for(dealer, 5, index)), &numbers)
}

fn dealers() -> [Dealer; 2] {
    [Sharing::Shamir, Sharing::Ssms].map(|sharing| Dealer::new(sharing, CLUSTER.quorums()))
}

fn entry() -> Entry {
    fixture::entry(5, 2, 1, b"allergic to penicillin")
}
