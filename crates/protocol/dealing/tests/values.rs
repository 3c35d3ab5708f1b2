//! The format of fragments, and what they show.

use std::collections::HashSet;

use aws_lc_rs::digest::{SHA256, digest};
use dealing::{Dealer, Value, ValueKey, ValueRef};
use itertools::Itertools;
use paxos::{AcceptorId, Address, Fragment, Quorums, Sharing};

const KEY: [u8; 32] = *b"0123456789ABCDEFGHIJKLMNOPQRSTUV";

fn deal(sharing: Sharing, n: usize, t: usize, body: &[u8]) -> (Dealer, Vec<Fragment>) {
    let dealer = Dealer::new(sharing, Quorums::new(n, t, n, t).unwrap());
    let body = dealer.sealer().seal(&ValueKey::from_bytes(&KEY), body);
    let numbers = (0..n).map(AcceptorId::from_index).collect_vec();
    let dealt = dealer.deal_values(&[Value { address: Address::default(), body }], &numbers);
    (dealer, dealt.concat())
}

/// A value may never be dealt again in all its life. If this fails, fix the code and never the
/// vectors: they come from `golden.py`, which shares no code with this crate.
#[test]
fn the_format_is_the_one_already_on_disks() {
    let vectors = include_str!("golden.txt").lines().filter_map(|it| it.strip_prefix("value "));
    assert_eq!(vectors.clone().count(), 22);
    for vector in vectors {
        let [sharing, n, t, len, expected] = vector.split(' ').collect_array().unwrap();
        let [n, t, len] = [n, t, len].map(|number| number.parse().unwrap());
        let body = (0..251).cycle().take(len).collect_vec();
        let (dealer, fragments) = deal(sharing.parse().unwrap(), n, t, &body);
        let hash = digest(&SHA256, &fragments.iter().map(|it| it.body.to_vec()).concat());
        assert_eq!(format!("{:02x}", hash.as_ref().iter().format("")), expected, "{vector}");

        let (address, key) = (Address::default(), ValueKey::from_bytes(&KEY));
        let last = (n - t..n).map(|at| (AcceptorId::from_index(at), &fragments[at..=at]));
        let rebuilt =
            dealer.rebuild_value(&ValueRef { address, key, len: len as u32 }, &last.collect_vec());
        let opened = rebuilt.unwrap().value.body.open(&ValueKey::from_bytes(&KEY));
        assert!(opened.unwrap() == body, "{vector}");
    }
}

#[test]
fn no_fragment_shows_a_piece_of_the_value_or_its_key() {
    let body = "patient/4711: allergic to penicillin. ".repeat(100);
    let secrets: HashSet<_> = body.as_bytes().windows(6).chain(KEY.windows(6)).collect();
    let leaks = |bytes: &[u8]| bytes.windows(6).any(|piece| secrets.contains(piece));
    for sharing in [Sharing::Shamir, Sharing::Ssms] {
        for fragment in deal(sharing, 7, 3, body.as_bytes()).1 {
            assert!(!leaks(&wire::encode(fragment.clone()).concat()));
            assert!(leaks(&[&fragment.body[..], b"penicillin"].concat()), "the search is blind");
        }
    }
}

/// Were a nonce used twice, stripes of zeros would come out equal.
#[test]
fn the_fragments_of_zeros_are_unrelated() {
    for sharing in [Sharing::Shamir, Sharing::Ssms] {
        for [one, other] in deal(sharing, 7, 3, &[0; 300_000]).1.iter().array_combinations() {
            let equal = one.body.iter().zip(&other.body).filter(|(a, b)| a == b).count();
            let by_chance = one.body.len() as f64 / 256.0;
            assert!((equal as f64 - by_chance).abs() < 6.0 * by_chance.sqrt());
        }
    }
}
