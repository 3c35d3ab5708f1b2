//! What dealing promises when every acceptor returns what it was given.

mod common;

use common::{MODES, dealer, entry, pick, same};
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
    let sizes = small.chain([(255, 2), (255, 128), (255, 255)]);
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
