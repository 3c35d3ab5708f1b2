//! Times dealing and rebuilding, 3 of 7, on one core, checksums and allocation included.
//!
//!     cargo run --release -p dealing --example speed

mod timing;

use std::hint::black_box;
use std::time::Instant;

use dealing::{Dealer, Entry, Plaintext, Seed};
use itertools::Itertools;
use paxos::{AcceptorId, Quorums, Share, Sharing, Tag};
use rand::Rng;
use timing::micros;

fn main() {
    for sharing in [Sharing::Ssms, Sharing::Shamir] {
        let dealer = Dealer::new(sharing, Quorums::new(7, 3, 5, 5).unwrap());
        println!("{sharing}: MB of batch per second");
        let columns = ["batch", "deal", "share 1", "share 7", "from 1-3", "from 5-7"];
        println!("{}", columns.map(|title| format!("{title:>10}")).concat());
        for batch_bytes in [8 << 10, 128 << 10, 1 << 20, 64 << 20] {
            let rates = times(&dealer, &entry(batch_bytes)).map(|time| batch_bytes as f64 / time);
            println!("{batch_bytes:10}{}", rates.map(|rate| format!("{rate:10.0}")).concat());
        }
        recover(&dealer);
    }
}

fn times(dealer: &Dealer, entry: &Entry) -> [f64; 5] {
    let shares = dealer.deal(entry);
    [
        micros(|| drop(black_box(dealer.deal(entry)))),
        micros(|| drop(black_box(dealer.deal_one(entry, AcceptorId(1))))),
        micros(|| drop(black_box(dealer.deal_one(entry, AcceptorId(7))))),
        micros(|| drop(black_box(dealer.rebuild(&shares[..3]).unwrap()))),
        micros(|| drop(black_box(dealer.rebuild(&shares[4..]).unwrap()))),
    ]
}

/// A new leader's worst day. Unlike above, no share is in the processor's cache.
fn recover(dealer: &Dealer) {
    let triples = (0..7).combinations(3).collect_vec();
    let slots = triples.iter().cycle().take(50_000).map(|triple| {
        let shares = dealer.deal(&entry(8 << 10));
        triple.iter().map(|&index| shares[index].clone()).collect()
    });
    let slots: Vec<Vec<Share>> = slots.collect();
    let start = Instant::now();
    slots.iter().for_each(|shares| drop(black_box(dealer.rebuild(shares).unwrap())));
    println!("50,000 slots of 8 KiB, from each triple in turn: {:.2?}\n", start.elapsed());
}

fn entry(batch_bytes: usize) -> Entry {
    let (mut rng, mut batch) = (rand::rng(), vec![0; batch_bytes]);
    rng.fill_bytes(&mut batch);
    Entry {
        tag: Tag::default(),
        seed: Seed::random(&mut rng),
        batch: Plaintext::new(batch),
        values: Default::default(),
    }
}
