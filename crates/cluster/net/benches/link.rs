//! Measures one link on loopback: `cargo bench -p net`.

#[expect(dead_code, reason = "the tests use more of it")]
#[path = "../tests/links/fixture.rs"]
mod fixture;

use std::time::{Duration, Instant};

use fixture::{Fixture, Parcel, parcel};
use net::Sender;
use rustix::time::{ClockId, clock_gettime};

const RUN_TIME: Duration = Duration::from_secs(2);
const WINDOW_BYTES: usize = 64 << 20;
const WINDOW_MESSAGES: usize = 4096;

#[tokio::main(worker_threads = 4)]
async fn main() {
    for round_trip_ms in [0, 2, 10] {
        latency(round_trip_ms).await;
    }
    for (length, streams, round_trip_ms) in
        [(100, 1, 0), (8 << 10, 1, 0), (340 << 10, 1, 0), (340 << 10, 1, 20), (340 << 10, 8, 0)]
    {
        throughput(length, streams, round_trip_ms).await;
    }
}

async fn latency(round_trip_ms: u64) {
    let fixture = cluster(1, round_trip_ms);
    let _echo = fixture.echo("acceptor-7").await;
    let (sender, mut events) = fixture.connect("keeper-a1", "acceptor-7").await;
    let (began, mut excess) = (Instant::now(), Vec::new());
    while began.elapsed() < RUN_TIME {
        let sent = Instant::now();
        sender.send(parcel(0, 100));
        events.recv().await;
        excess.push(sent.elapsed() - Duration::from_millis(round_trip_ms));
    }
    excess.sort();
    let [median, p99] = [50, 99].map(|percent| excess[excess.len() * percent / 100].as_micros());
    println!("a round trip of {round_trip_ms} ms takes {median} µs more (p99 {p99})");
}

/// Each message is answered with an empty one, as an acceptor would.
async fn throughput(length: usize, streams: u8, round_trip_ms: u64) {
    let fixture = cluster(streams, round_trip_ms);
    let acknowledge =
        |_: &_, got: Parcel, replies: &Sender<Parcel>| replies.send(parcel(got.number, 0));
    let listener = net::listen(&fixture.identity("acceptor-7"), Default::default).await.unwrap();
    let _service = listener.serve(fixture::TOPIC, acknowledge);
    let (sender, mut events) = fixture.connect("keeper-a1", "acceptor-7").await;
    let message = parcel(0, length);
    let (began, cpu_before, mut count) = (Instant::now(), cpu_seconds(), 0.0);
    (0..WINDOW_MESSAGES.min(WINDOW_BYTES / length)).for_each(|_| sender.send(message.clone()));
    while began.elapsed() < RUN_TIME {
        events.recv().await;
        sender.send(message.clone());
        count += 1.0;
    }
    let (seconds, bytes) = (began.elapsed().as_secs_f64(), count * length as f64);
    println!(
        "{length} bytes, {streams} streams, {round_trip_ms} ms: {:.0} messages/s, {:.0} MB/s, \
         {:.2} CPU seconds per GB for both ends",
        count / seconds,
        bytes / seconds / 1e6,
        (cpu_seconds() - cpu_before) / (bytes / 1e9)
    );
}

fn cluster(streams: u8, round_trip_ms: u64) -> Fixture {
    let link = format!(r#"between = ["site-a", "provider-c"], round_trip = "{round_trip_ms}ms""#);
    let more =
        format!("streams_per_link = {streams}\n[wan]\ninject = true\nlinks = [{{ {link} }}]");
    Fixture::with(|text| text + &more)
}

fn cpu_seconds() -> f64 {
    Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).expect("not negative").as_secs_f64()
}
