//! What dealing promises when every acceptor returns what it was given.

mod common;

use std::collections::HashSet;

use aws_lc_rs::digest::{SHA256, digest};
use common::{MODES, TAG, dealer, entry, pick, same};
use dealing::{Entry, Plaintext, RebuildError};
use itertools::Itertools;
use paxos::Sharing;

#[test]
fn each_of_the_35_triples_rebuilds_and_no_pair_does() {
    for (sharing, batch_bytes) in MODES.into_iter().cartesian_product([0, 1, 2, 3, 8192, 100_001]) {
        let (dealer, entry) = (dealer(sharing, 7, 3), entry(1, batch_bytes));
        let shares = dealer.deal(&entry);
        for triple in (1..=7).permutations(3) {
            let rebuilt = dealer.rebuild(&pick(&shares, &triple)).unwrap();
            assert!(same(&rebuilt.entry, &entry), "{sharing}, {batch_bytes} bytes, {triple:?}");
            assert_eq!(rebuilt.forged, []);
            let refusal = dealer.rebuild(&pick(&shares, &triple[1..])).err();
            assert_eq!(refusal, Some(RebuildError::TooFew { have: 2, need: 3 }));
        }
    }
}

#[test]
fn any_n_and_t_work() {
    let small = (2..=9).flat_map(|n| (2..=n).map(move |t| (n, t)));
    let sizes = small.chain([(254, 2), (254, 128), (254, 254)]);
    for ((n, t), sharing) in sizes.cartesian_product(MODES) {
        for batch_bytes in [0, t - 1, t, 1000] {
            let (dealer, entry) = (dealer(sharing, n, t), entry(2, batch_bytes));
            let shares = dealer.deal(&entry);
            assert_eq!(shares.len(), n);
            for given in [&shares[n - t..], &shares] {
                let rebuilt = dealer.rebuild(given).unwrap();
                assert!(same(&rebuilt.entry, &entry), "{sharing}, {t} of {n}, {batch_bytes} bytes");
                assert_eq!(rebuilt.forged, []);
            }
        }
    }
}

#[test]
fn a_batch_that_ends_like_padding_keeps_its_end() {
    let batches: [&[u8]; 6] = [b"\0", b"\0\0\0", b"\x80", b"\x80\0", b"a\x80\0\0", b"\x80\x80"];
    for (sharing, batch) in MODES.into_iter().cartesian_product(batches) {
        let dealer = dealer(sharing, 7, 3);
        let entry = Entry { batch: Plaintext::new(batch), ..entry(3, 0) };
        assert!(same(&dealer.rebuild(&dealer.deal(&entry)).unwrap().entry, &entry));
    }
}

#[test]
fn a_rebuilt_entry_regenerates_every_share_byte_for_byte() {
    for sharing in MODES {
        let dealer = dealer(sharing, 7, 3);
        let shares = dealer.deal(&entry(4, 50_000));
        let rebuilt = dealer.rebuild(&shares[4..]).unwrap().entry;
        assert_eq!(dealer.deal(&rebuilt), shares);
        for share in shares {
            assert_eq!(dealer.deal_one(&rebuilt, share.number), share);
        }
    }
}

#[test]
fn a_share_is_49_bytes_more_than_its_part_of_the_batch() {
    for batch_bytes in [0, 1, 8192, 1 << 20] {
        for (sharing, part) in [(Sharing::Shamir, batch_bytes), (Sharing::Ssms, batch_bytes / 3)] {
            let shares = dealer(sharing, 7, 3).deal(&entry(5, batch_bytes));
            assert!(shares.iter().all(|share| share.body.len() == part + 49));
        }
    }
}

/// If this fails, stored shares no longer combine with regenerated ones. Fix the code, never the
/// vectors: they come from `golden.py`, which shares no code with this crate.
#[test]
fn the_format_is_the_one_already_on_disks() {
    let vectors = include_str!("golden.txt").lines();
    let vectors = vectors.filter(|line| !line.starts_with("value ")).collect_vec();
    assert_eq!(vectors.len(), 14);
    for vector in vectors {
        let [sharing, n, t, batch_bytes, expected] = vector.split(' ').collect_array().unwrap();
        let [n, t, batch_bytes] = [n, t, batch_bytes].map(|number| number.parse().unwrap());
        let seed: dealing::Seed =
            postcard::from_bytes(&Vec::from_iter((0..32).chain([0]))).unwrap();
        let batch = Plaintext::new((0..251).cycle().take(batch_bytes).collect::<Vec<u8>>());
        let site_key = dealing::SiteKey::from_bytes(&Vec::from_iter(100..132)).unwrap();
        let seed = seed.under(sharing.contains('+').then(|| paxos::KeyCheck(site_key.check())));
        let sharing = sharing.trim_end_matches("+site-key").parse().unwrap();
        let dealer = dealer(sharing, n, t).with_site_key(site_key);
        let shares = dealer.deal(&Entry { tag: TAG, seed, batch, values: Default::default() });
        let stored = shares.iter().map(|s| [&s.checksum.to_be_bytes(), &s.body[..]].concat());
        let hash = digest(&SHA256, &stored.concat());
        assert_eq!(format!("{:02x}", hash.as_ref().iter().format("")), expected, "{vector}");
    }
}

#[test]
fn another_implementation_of_shamirs_scheme_recovers_the_seed() {
    for sharing in MODES {
        let entry = entry(6, 100);
        let seed = postcard::to_stdvec(&entry.seed).unwrap()[..32].to_vec();
        let shares = dealer(sharing, 7, 3).deal(&entry).into_iter().map(|share| {
            blahaj::Share::try_from(&[&[share.number.0], &share.body[..]].concat()[..]).unwrap()
        });
        let shares = shares.collect_vec();
        let at_zero = |some: Vec<_>| blahaj::Sharks(2).recover(some).unwrap();
        let secret = shares.iter().combinations(3).map(at_zero).all_equal_value().unwrap();
        assert!(secret.ends_with(&seed));
        // Were the polynomials mere lines, pairs would find it too.
        assert!(shares.iter().combinations(2).map(at_zero).all(|guess| !guess.ends_with(&seed)));
    }
}

#[test]
fn no_share_shows_a_piece_of_the_batch_or_the_seed() {
    for sharing in MODES {
        let batch = Plaintext::new("patient/4711: allergic to penicillin. ".repeat(100));
        let entry = Entry { batch, ..entry(7, 0) };
        let seed = postcard::to_stdvec(&entry.seed).unwrap();
        let secrets: HashSet<_> = entry.batch.expose().windows(6).chain(seed.windows(6)).collect();
        let leaks = |bytes: &[u8]| bytes.windows(6).any(|piece| secrets.contains(piece));
        for share in dealer(sharing, 7, 3).deal(&entry) {
            assert!(!leaks(&wire::encode(share.clone()).concat()));
            assert!(leaks(&[&share.body[..], b"penicillin"].concat()), "the search is blind");
        }
    }
}

#[test]
fn the_same_batch_dealt_twice_gives_unrelated_shares() {
    for sharing in MODES {
        let zeros = |draw| Entry { batch: Plaintext::new(vec![0; 300_000]), ..entry(draw, 0) };
        let dealer = dealer(sharing, 7, 3);
        let shares = [dealer.deal(&zeros(8)), dealer.deal(&zeros(9))].concat();
        // Within a dealing too: were a nonce used twice, stripes of zeros would come out equal.
        for [one, other] in shares.iter().array_combinations() {
            let equal = one.body.iter().zip(&other.body).filter(|(a, b)| a == b).count();
            let by_chance = one.body.len() as f64 / 256.0;
            assert!((equal as f64 - by_chance).abs() < 6.0 * by_chance.sqrt(), "{one:?} {other:?}");
        }
    }
}
