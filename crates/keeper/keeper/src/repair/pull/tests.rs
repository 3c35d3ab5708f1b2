//! A pull against sources that each have a link of their own, by a fake clock.

use std::collections::BTreeSet;

use dealing::{Sealer, ValueKey};
use paxos::{Quorums, Sharing, Slot};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;

const MS: Duration = Duration::from_millis(1);
const ROUND_TRIP: Duration = Duration::from_millis(20);
const PIECE_BYTES: usize = 16 << 10;
const WINDOW_BYTES: usize = 64 << 20;

struct Pieces<const ARE_KEEPERS: bool>;

impl<const ARE_KEEPERS: bool> Kind for Pieces<ARE_KEEPERS> {
    type Node = usize;
    type Wanted = Address;
    type Piece = Address;
    const REQUESTS_MAX: usize = if ARE_KEEPERS { 16 } else { 3 };
    const ARE_KEEPERS: bool = ARE_KEEPERS;

    fn address(wanted: &Address) -> Address {
        *wanted
    }

    fn weight(_: &Address) -> usize {
        PIECE_BYTES
    }
}

#[derive(Clone, Copy)]
struct Node {
    bytes_per_second: f64,
    /// It has one value in so many, or none.
    has_every: u64,
    loss: f64,
}

const FAST: Node = Node { bytes_per_second: 200e6, has_every: 1, loss: 0.0 };

struct Outcome {
    slots: Vec<u64>,
    took: Duration,
    /// The most that its pages took at once.
    bytes_max: usize,
    /// By each node.
    pieces_sent: Vec<usize>,
}

/// One sweep over `count` values.
fn sweep<const ARE_KEEPERS: bool>(nodes: &[Node], count: u64, seed: u64) -> Outcome {
    let (mut pull, mut rng) = (Pull::<Pieces<ARE_KEEPERS>>::default(), StdRng::seed_from_u64(seed));
    let (threshold, timing) =
        (if ARE_KEEPERS { 1 } else { 3 }, Timing::for_election_timeout(700 * MS));
    let offer = |node| Offer { node, is_last_resort: false, idle_max: Duration::MAX };
    let offers = Vec::from_iter((0..nodes.len()).map(offer));
    let sealer = Sealer::new(Sharing::Ssms, Quorums::new(7, 3, 5, 5).unwrap());
    let body = sealer.seal(&ValueKey::random(&mut rng), b"");
    let mut wanted = (0..count).map(|it| Address::first_of(Slot(it))).peekable();
    let (mut now, mut free_at, mut answers) = (MS, vec![Duration::ZERO; nodes.len()], Vec::new());
    let mut outcome =
        Outcome { slots: Vec::new(), took: now, bytes_max: 0, pieces_sent: vec![0; nodes.len()] };
    while wanted.peek().is_some() || !pull.is_idle() {
        let plan = Plan { threshold, bytes_max: WINDOW_BYTES, timing, now };
        let requests = pull.poll(&offers, &plan, |bytes| {
            let page = Vec::from_iter(wanted.by_ref().take(bytes / PIECE_BYTES));
            (!page.is_empty()).then_some((page, bytes))
        });
        outcome.bytes_max = outcome.bytes_max.max(pull.bytes());
        assert!(pull.bytes() * threshold <= WINDOW_BYTES + threshold);
        for (id, request, is_new) in requests {
            let node = nodes[id];
            let has = |it: &Address| it.slot.0.checked_rem(node.has_every) == Some(0);
            // A keeper answers a repeated request with nothing.
            let end = if is_new || !ARE_KEEPERS { Address::END } else { Address::default() };
            let pieces = Vec::from_iter(request.addresses.iter().filter(|it| *it < end && has(it)));
            let crossing = (pieces.len() * PIECE_BYTES) as f64 / node.bytes_per_second;
            free_at[id] = free_at[id].max(now) + Duration::from_secs_f64(crossing);
            outcome.pieces_sent[id] += pieces.len();
            if !rng.random_bool(node.loss) {
                answers.push((free_at[id] + ROUND_TRIP, id, request.ask, (end, pieces)));
            }
        }
        now += MS;
        assert!(now < Duration::from_secs(600), "the sweep does not end");
        for (_, id, ask, answer) in answers.extract_if(.., |it| it.0 <= now) {
            pull.handle_answer((id, ask), answer, timing, now);
        }
        while let Some(Ripe { page, wanted, answers }) = pull.take_ripe(threshold) {
            let holders = |it: &Address| answers.iter().filter(|(_, all)| all.contains(it)).count();
            let whole = wanted.into_iter().filter(|it| holders(it) >= threshold);
            pull.finish(page, whole.map(|address| Value { address, body: body.clone() }).collect());
        }
        outcome.slots.extend(pull.take_values().iter().map(|it| it.address.slot.0));
    }
    Outcome { took: now, ..outcome }
}

fn megabytes_per_second(outcome: &Outcome) -> f64 {
    outcome.pieces_sent.iter().sum::<usize>() as f64 * PIECE_BYTES as f64
        / 1e6
        / outcome.took.as_secs_f64()
}

#[test]
fn every_link_is_kept_full_and_nothing_is_sent_twice() {
    let keepers = sweep::<true>(&[FAST; 2], 100_000, 0);
    assert!(keepers.slots.iter().copied().eq(0..100_000));
    assert_eq!(keepers.pieces_sent.iter().sum::<usize>(), 100_000);
    assert!(megabytes_per_second(&keepers) > 0.9 * 400.0);

    let acceptors = sweep::<false>(&[Node { bytes_per_second: 70e6, ..FAST }; 7], 50_000, 0);
    assert!(acceptors.slots.iter().copied().eq(0..50_000));
    assert_eq!(acceptors.pieces_sent.iter().sum::<usize>(), 150_000);
    assert!(megabytes_per_second(&acceptors) > 0.8 * 490.0, "{}", megabytes_per_second(&acceptors));
}

/// With less in flight, a link of three streams would use one at a time.
#[test]
fn a_slow_link_to_a_keeper_still_has_a_second_in_flight() {
    let outcome = sweep::<true>(&[Node { bytes_per_second: 1.2e6, ..FAST }], 1000, 0);
    assert!((1_000_000..1_500_000).contains(&outcome.bytes_max), "{}", outcome.bytes_max);
}

#[test]
fn a_slow_or_mute_source_hardly_slows_the_others() {
    let alone = sweep::<true>(&[FAST], 200_000, 0).took;
    let slow = [5e4, 1e6, 2e7].map(|bytes_per_second| Node { bytes_per_second, ..FAST });
    for other in slow.into_iter().chain([Node { loss: 1.0, ..FAST }]) {
        let took = sweep::<true>(&[other, FAST], 200_000, 0).took;
        assert!(
            took < alone.mul_f64(1.2),
            "{took:?} beside {}, not {alone:?}",
            other.bytes_per_second
        );
    }
}

#[test]
fn a_sweep_gets_all_that_enough_sources_have_and_passes_over_the_rest() {
    for seed in 0..30 {
        let mut rng = StdRng::seed_from_u64(seed);
        let nodes = [(); 7].map(|()| Node {
            bytes_per_second: 10f64.powf(rng.random_range(5.5..8.5)),
            has_every: rng.random_range(0..4),
            loss: rng.random_range(0.0..0.05),
        });
        let held = |nodes: &[Node], threshold| {
            let holders = |slot: u64| {
                nodes.iter().filter(|it| slot.checked_rem(it.has_every) == Some(0)).count()
            };
            BTreeSet::from_iter((0..1000).filter(|&slot| holders(slot) >= threshold))
        };
        assert_eq!(
            BTreeSet::from_iter(sweep::<true>(&nodes[..2], 1000, seed).slots),
            held(&nodes[..2], 1)
        );
        assert_eq!(BTreeSet::from_iter(sweep::<false>(&nodes, 1000, seed).slots), held(&nodes, 3));
    }
}

/// Three sources have given all but one value of the page, and the fourth is silent.
#[test]
fn a_page_waits_for_no_value_that_has_died() {
    let mut pull = Pull::<Pieces<false>>::default();
    let timing = Timing::for_election_timeout(700 * MS);
    let plan = Plan { threshold: 3, bytes_max: WINDOW_BYTES, timing, now: MS };
    let offers = [0, 1, 2, 3].map(|node| Offer { node, is_last_resort: false, idle_max: MS });
    let [live, dead] = [0, 1].map(|it| Address::first_of(Slot(it)));
    let mut page = Some((vec![live, dead], 2 * PIECE_BYTES));
    for (node, request, _) in pull.poll(&offers, &plan, |_| page.take()) {
        pull.handle_answer((node, request.ask), (Address::END, vec![live]), timing, MS);
    }
    let sealer = Sealer::new(Sharing::Ssms, Quorums::new(7, 3, 5, 5).unwrap());
    let body = sealer.seal(&ValueKey::random(&mut StdRng::seed_from_u64(0)), b"");
    let page = pull.take_ripe(3).unwrap().page;
    pull.finish(page, vec![Value { address: live, body }]);

    pull.drop_needless(|_| true);
    assert_eq!(pull.poll(&offers, &plan, |_| None).len(), 1);
    assert!(pull.take_values().is_empty());
    pull.drop_needless(|it| it != dead);
    assert_eq!(Vec::from_iter(pull.take_values().iter().map(|it| it.address)), [live]);
}
