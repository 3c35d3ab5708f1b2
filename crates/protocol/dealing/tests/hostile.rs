//! Shares that are stale, damaged, moved or forged are detected, and never yield a wrong entry.

mod common;

use common::{MODES, TAG, dealer, entry, pick, same};
use dealing::{Dealer, Entry, RebuildError, SiteKey};
use itertools::Itertools;
use paxos::{AcceptorId, ClusterId, DealingId, ShardId, Share, Sharing, Slot, Tag};
use paxos::{KeyChange, KeyCheck, SiteKeys};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

const TOO_FEW: Option<RebuildError> = Some(RebuildError::TooFew { have: 2, need: 3 });
const NONE_COMBINES: Option<RebuildError> = Some(RebuildError::NoneCombines { have: 3, need: 3 });

/// Changes the body and repairs the checksum, as any acceptor could.
fn forge(share: &Share, change: impl FnOnce(&mut Vec<u8>)) -> Share {
    let mut body = share.body.to_vec();
    change(&mut body);
    Share::new(share.tag, share.number, body.into())
}

/// Rebuilds `entry`, and returns the numbers named as forged.
#[track_caller]
fn forgers(dealer: &Dealer, shares: &[Share], entry: &Entry) -> Vec<u8> {
    let rebuilt = dealer.rebuild(shares).unwrap();
    assert!(same(&rebuilt.entry, entry), "a wrong entry was rebuilt");
    rebuilt.forged.iter().map(|number| number.0).collect()
}

/// Three providers together can deal under no key, or under one that has leaked.
#[test]
fn a_dealing_is_rebuilt_only_under_a_key_that_is_accepted_and_keeps_that_key() {
    let keys = [(); 2].map(|()| SiteKey::random(&mut rand::rng()));
    let [old, new] = keys.each_ref().map(|key| Some(KeyCheck(key.check())));
    let both = keys.into_iter().fold(dealer(Sharing::Ssms, 7, 3), Dealer::with_site_key);
    let changing = SiteKeys { current: new, change: Some(KeyChange::To(old)) };
    assert_eq!(dealer(Sharing::Ssms, 7, 3).accepting(changing).err(), new);
    for (key, accepted) in
        [None, old, new].into_iter().cartesian_product([changing, SiteKeys::only(new)])
    {
        let plain = entry(1, 10);
        let shares = both.deal(&Entry { seed: plain.seed.clone().under(key), ..plain });
        let rebuilt = both.accepting(accepted).unwrap().rebuild(&shares[4..]).ok();
        let again = rebuilt.map(|it| both.deal(&it.entry));
        assert_eq!(again, accepted.all().contains(&key).then_some(shares));
    }
}

#[test]
fn every_flipped_bit_is_caught_with_or_without_a_repaired_checksum() {
    for (sharing, victim) in MODES.into_iter().cartesian_product(0..7) {
        let (dealer, entry) = (dealer(sharing, 7, 3), entry(1, 10));
        let mut shares = dealer.deal(&entry);
        shares.rotate_left(victim);
        let honest = shares[0].clone();
        for bit in 0..honest.body.len() * 8 {
            let forged = forge(&honest, |body| body[bit / 8] ^= 1 << (bit % 8));

            shares[0] = Share { checksum: honest.checksum, ..forged.clone() };
            assert_eq!(dealer.rebuild(&shares[..3]).err(), TOO_FEW);
            assert_eq!(forgers(&dealer, &shares[..4], &entry), []);

            shares[0] = forged;
            assert_eq!(dealer.rebuild(&shares[..3]).err(), NONE_COMBINES);
            assert_eq!(forgers(&dealer, &shares[..4], &entry), [honest.number.0]);
        }
    }
}

#[test]
fn any_forgers_are_named_while_three_shares_are_honest() {
    for sharing in MODES {
        let (dealer, entry) = (dealer(sharing, 7, 3), entry(2, 500));
        for guilty in (1..=7).powerset() {
            let mut shares = dealer.deal(&entry);
            for &number in &guilty {
                let share = &mut shares[usize::from(number) - 1];
                *share = forge(share, |body| body[usize::from(number)] ^= 0xff);
            }
            if guilty.len() <= 4 {
                assert_eq!(forgers(&dealer, &shares, &entry), guilty);
            } else {
                let refusal = dealer.rebuild(&shares).err();
                assert_eq!(refusal, Some(RebuildError::NoneCombines { have: 7, need: 3 }));
            }
        }
    }
}

#[test]
fn forgeries_that_cancel_out_are_still_named() {
    let (dealer, entry) = (dealer(Sharing::Shamir, 7, 3), entry(3, 100));
    let shares = dealer.deal(&entry);
    // In this field, shares 1, 2 and 3 all weigh 1 at x = 0, so equal errors in two vanish.
    let flip = |share| forge(share, |body| body.iter_mut().for_each(|byte| *byte ^= 1));
    let given = [flip(&shares[0]), flip(&shares[1]), shares[2].clone()];
    assert_eq!(forgers(&dealer, &given, &entry), [1, 2]);
}

#[test]
fn a_share_of_the_wrong_length_is_forged() {
    for sharing in MODES {
        let (dealer, entry) = (dealer(sharing, 7, 3), entry(4, 30));
        let honest = dealer.deal(&entry);
        let right = honest[0].body.len();
        for length in (0..right + 40).filter(|&length| length != right) {
            let resized = honest.iter().map(|s| forge(s, |b| b.resize(length, 0))).collect_vec();
            assert_eq!(dealer.rebuild(&resized[..3]).err(), NONE_COMBINES);
            let mixed = [&resized[..1], &honest[1..6], &resized[6..]].concat();
            assert_eq!(dealer.rebuild(&mixed[..3]).err(), NONE_COMBINES);
            assert_eq!(forgers(&dealer, &mixed, &entry), [1, 7]);
        }
    }
}

#[test]
fn dealings_are_never_mixed() {
    for sharing in MODES {
        let (dealer, old) = (dealer(sharing, 7, 3), entry(5, 200));
        // The same batch in the same slot, dealt afresh by a later leader.
        let tag = Tag { dealing: DealingId(99), ..TAG };
        let new = Entry { tag, batch: old.batch.clone(), ..entry(6, 0) };
        let (of_old, of_new) = (dealer.deal(&old), dealer.deal(&new));
        assert_eq!(dealer.rebuild(&[&of_old[..2], &of_new[2..4]].concat()).err(), TOO_FEW);
        // Holding another dealing is no offence.
        assert_eq!(forgers(&dealer, &[&of_old[..2], &of_new[2..5]].concat(), &new), []);
        assert_eq!(forgers(&dealer, &[&of_old[..3], &of_new[3..]].concat(), &old), []);

        let disguised = Share::new(TAG, of_new[2].number, of_new[2].body.clone());
        let given = [&[disguised], &pick(&of_old, &[1, 2, 4])[..]].concat();
        assert_eq!(dealer.rebuild(&given[..3]).err(), NONE_COMBINES);
        assert_eq!(forgers(&dealer, &given, &old), [3]);
    }
}

#[test]
fn shares_cannot_be_moved_to_another_tag() {
    let tags = [
        Tag { cluster: ClusterId(1), ..TAG },
        Tag { shard: ShardId(1), ..TAG },
        Tag { slot: Slot(1), ..TAG },
        Tag { dealing: DealingId(1), ..TAG },
        Tag { previous: DealingId(1), ..TAG },
    ];
    for (sharing, tag) in MODES.into_iter().cartesian_product(tags) {
        let dealer = dealer(sharing, 7, 3);
        let shares = &dealer.deal(&entry(7, 200))[2..5];
        let relabelled = shares.iter().map(|share| Share { tag, ..share.clone() }).collect_vec();
        let refusal = dealer.rebuild(&relabelled).err();
        assert_eq!(refusal, Some(RebuildError::TooFew { have: 0, need: 3 }));

        let moved = shares.iter().map(|s| Share::new(tag, s.number, s.body.clone())).collect_vec();
        assert_eq!(dealer.rebuild(&moved).err(), NONE_COMBINES);
        assert_eq!(dealer.rebuild(&[&moved[..1], &shares[1..]].concat()).err(), TOO_FEW);
    }
}

#[test]
fn a_share_cannot_take_another_number() {
    for (sharing, number) in MODES.into_iter().cartesian_product(0..=u8::MAX) {
        let dealer = dealer(sharing, 7, 3);
        let mut shares = pick(&dealer.deal(&entry(8, 50)), &[1, 2, 3]);
        shares[2] = Share::new(TAG, AcceptorId(number), shares[2].body.clone());
        let expected = match number {
            3 => None,
            4..=7 => NONE_COMBINES,
            _ => TOO_FEW,
        };
        assert_eq!(dealer.rebuild(&shares).err(), expected, "as number {number}");
    }
}

#[test]
fn a_number_counts_once_and_a_forged_twin_does_not_hide_the_real_share() {
    for sharing in MODES {
        let (dealer, entry) = (dealer(sharing, 7, 3), entry(9, 50));
        let shares = dealer.deal(&entry);
        assert_eq!(dealer.rebuild(&pick(&shares, &[1, 1, 5, 1, 5])).err(), TOO_FEW);
        assert_eq!(forgers(&dealer, &pick(&shares, &[1, 1, 5, 5, 6]), &entry), []);
        let twin = forge(&shares[0], |body| body[0] ^= 1);
        assert_eq!(forgers(&dealer, &[&[twin], &shares[..3]].concat(), &entry), [1]);
    }
}

#[test]
fn a_dealer_with_other_settings_rebuilds_nothing() {
    let settings = MODES.into_iter().cartesian_product([2, 3, 4]).collect_vec();
    for [(mode, t), (other_mode, other_t)] in settings.into_iter().array_combinations() {
        let (one, other) = (dealer(mode, 7, t), dealer(other_mode, 7, other_t));
        assert!(one.rebuild(&other.deal(&entry(10, 60))).is_err());
        assert!(other.rebuild(&one.deal(&entry(10, 60))).is_err());
    }
}

#[test]
fn the_search_ends_in_a_large_cluster() {
    // 137 billion subsets, of which the first 20 hold share 1.
    let (dealer, entry) = (dealer(Sharing::Ssms, 40, 20), entry(11, 100));
    let honest = dealer.deal(&entry);
    let forged = honest.iter().map(|share| forge(share, |body| body.fill(7))).collect_vec();
    assert_eq!(forgers(&dealer, &[&forged[..1], &honest[1..]].concat(), &entry), [1]);
    let refusal = dealer.rebuild(&forged).err();
    assert_eq!(refusal, Some(RebuildError::NoneCombines { have: 40, need: 20 }));
}

#[test]
fn a_heap_of_junk_yields_the_entry_exactly_when_three_real_shares_are_in_it() {
    let mut rng = StdRng::seed_from_u64(12);
    for draw in 0..4000 {
        let dealer = dealer(MODES[rng.random_range(0..2)], 7, 3);
        let entry = entry(draw, rng.random_range(0..20));
        let mut heap = dealer.deal(&entry);
        let right = heap[0].body.len();
        heap.shuffle(&mut rng);
        let real = rng.random_range(0..=4);
        heap.truncate(real);
        for _ in 0..rng.random_range(0..8) {
            let length = if rng.random() { right } else { rng.random_range(0..70) };
            let body: Vec<u8> = (0..length).map(|_| rng.random()).collect();
            let tag = Tag { slot: TAG.slot + rng.random_range(0..2), ..TAG };
            heap.push(Share::new(tag, AcceptorId(rng.random_range(0..9)), body.into()));
        }
        heap.shuffle(&mut rng);
        let outcome = dealer.rebuild(&heap).ok().map(|rebuilt| same(&rebuilt.entry, &entry));
        assert_eq!(outcome, (real >= 3).then_some(true), "draw {draw}");
    }
}
