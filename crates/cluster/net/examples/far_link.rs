//! Offers one link a steady load, to a peer that is called at HOST and listens on all addresses.
//!
//! ```text
//! cd verify && go run ./wan -loss 35=1 -- ../target/release/examples/far_link 10.9.35.1 110 12
//! ```

#[expect(dead_code, reason = "the tests use more of it")]
#[path = "../tests/links/fixture.rs"]
mod fixture;

use std::time::Duration;

use fixture::{Fixture, Parcel, parcel};
use net::{Event, Sender};
use tokio::time::{Instant, interval, interval_at};

const BATCH_INTERVAL: Duration = Duration::from_millis(3);
const SECOND: Duration = Duration::from_secs(1);
/// As a leader's. Batches beyond it are not sent.
const WINDOW_BYTES: usize = 24 << 20;

#[tokio::main(worker_threads = 2)]
async fn main() {
    let [_, host, rate, seconds] = &Vec::from_iter(std::env::args())[..] else {
        return eprintln!("usage: far_link HOST MEGABYTES_PER_SECOND SECONDS");
    };
    let length = (rate.parse::<f64>().unwrap() * 1e6 * BATCH_INTERVAL.as_secs_f64()) as usize;
    let near = Fixture::new();
    let address = &near.node("acceptor-7").address;
    let far = format!("\"{host}:2380\"\nlisten = \"0.0.0.0:2380\"");
    let fixture = near.copy(|text| text.replace(&format!("\"{address}\""), &far));
    let acknowledge =
        |_: &_, got: Parcel, replies: &Sender<Parcel>| replies.send(parcel(got.number, 0));
    let listener = net::listen(&fixture.identity("acceptor-7"), Default::default).await.unwrap();
    let _service = listener.serve(fixture::TOPIC, acknowledge);
    let (sender, mut events) = fixture.connect("keeper-a1", "acceptor-7").await;

    let (began, batch, mut in_flight) = (Instant::now(), parcel(0, length), 0);
    let (mut batches, mut reports) =
        (interval(BATCH_INTERVAL), interval_at(began + SECOND, SECOND));
    println!("second    MB/s  median     p99 (ms)");
    for second in 1..=seconds.parse().unwrap() {
        let mut waits = Vec::new();
        loop {
            tokio::select! {
                _ = reports.tick() => break,
                _ = batches.tick() => if in_flight < WINDOW_BYTES {
                    in_flight += length;
                    sender.send(Parcel { number: began.elapsed().as_millis() as u64, ..batch.clone() });
                },
                event = events.recv() => {
                    let Some(Event::Message(answer)) = event else { panic!("the link broke") };
                    in_flight -= length;
                    waits.push(began.elapsed().as_millis() as u64 - answer.number);
                }
            }
        }
        waits.sort();
        let [median, p99] = [50, 99].map(|it| waits.get(waits.len() * it / 100).unwrap_or(&0));
        println!("{second:6} {:7.1} {median:7} {p99:7}", (waits.len() * length) as f64 / 1e6);
    }
}
