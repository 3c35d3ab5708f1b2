//! Times what a keeper does to each value of 8 KiB, 3 of 7, on one core, beside a plain copy.
//! The values are spread over 256 MiB, so none is in the processor's own caches.
//!
//!     cargo run --release -p dealing --example values

mod timing;

use std::hint::black_box;

use dealing::{Dealer, Value, ValueKey, ValueRef};
use paxos::{AcceptorId, Address, Quorums, Sharing};
use timing::micros;

const VALUE_BYTES: usize = 8 << 10;
const BATCH_VALUES: usize = 128;
const BATCHES: usize = 256;

fn main() {
    let (key, plain) = (ValueKey::random(&mut rand::rng()), [7; VALUE_BYTES]);
    let numbers = Vec::from_iter((1..=7).map(AcceptorId));
    println!(
        "microseconds a value\n{:>8}{}",
        "",
        ["copy", "seal", "open", "deal", "rebuild"].map(|it| format!("{it:>8}")).concat()
    );
    for sharing in [Sharing::Ssms, Sharing::Shamir] {
        let dealer = Dealer::new(sharing, Quorums::new(7, 3, 5, 5).unwrap());
        let (sealer, address) = (dealer.sealer(), Address::default());
        let value = |_| Value { address, body: sealer.seal(&key, &plain) };
        let values = Vec::from_iter((0..BATCHES * BATCH_VALUES).map(value));
        let (mut each, mut batches) = (values.iter().cycle(), values.chunks(BATCH_VALUES).cycle());
        let dealt = dealer.deal_values(&values[..1], &numbers);
        let last = Vec::from_iter((4..7).map(|at| (numbers[at], &dealt[at][..])));
        let wanted = ValueRef { address, key: key.clone(), len: VALUE_BYTES as u32 };
        let times = [
            micros(|| drop(black_box(each.next().unwrap().body.as_bytes().to_vec()))),
            micros(|| drop(black_box(sealer.seal(&key, &plain)))),
            micros(|| drop(black_box(each.next().unwrap().body.open(&key)))),
            micros(|| drop(black_box(dealer.deal_values(batches.next().unwrap(), &numbers))))
                / BATCH_VALUES as f64,
            micros(|| drop(black_box(dealer.rebuild_value(&wanted, &last)))),
        ];
        println!("{:>8}{}", sharing.to_string(), times.map(|it| format!("{it:8.2}")).concat());
    }
}
