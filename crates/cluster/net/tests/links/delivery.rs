//! Messages arrive whole and in order, and a link outlives its connections.

use std::time::{Duration, Instant};

use config::Role;
use net::{Event, Peer};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc::unbounded_channel;

use crate::fixture::{Fixture, Parcel, TOPIC, parcel};
use crate::raw::{self, LINK};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn messages_of_every_size_come_back_in_order() {
    exchange_many(Fixture::new()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn order_holds_over_several_streams() {
    exchange_many(Fixture::with(|text| text + "streams_per_link = 5")).await;
}

async fn exchange_many(fixture: Fixture) {
    let (_listener, mut heard) = fixture.echo("acceptor-3").await;
    let (sender, mut events) = fixture.connect("keeper-b1", "acceptor-3").await;
    let lengths = (0..3000).chain([80 << 20, 0, 16384, 1 << 20]);
    let parcels: Vec<_> = lengths.zip(0..).map(|(length, number)| parcel(number, length)).collect();
    parcels.iter().for_each(|parcel| sender.send(parcel.clone()));
    for parcel in parcels {
        assert_eq!(heard.recv().await, Some(("keeper-b1".to_owned(), parcel.number)));
        assert!(events.recv().await == Some(Event::Message(parcel)));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn direct_and_queued_messages_keep_their_order_with_and_without_a_delay() {
    let wan = r#"streams_per_link = 3
        [wan]
        inject = true
        links = [{ between = ["site-a", "provider-c"], round_trip = "2ms" }]"#;
    let fixture = Fixture::with(|text| text + wan);
    for acceptor in ["acceptor-1", "acceptor-7"] {
        let _echo = fixture.echo(acceptor).await;
        let (sender, mut events) = fixture.connect("keeper-a1", acceptor).await;
        let mut rng = StdRng::seed_from_u64(7);
        for _ in 0..100 {
            let draw = |number| (parcel(number, 1 << rng.random_range(0..20)), rng.random());
            let burst: Vec<(_, bool)> = (0..6).map(draw).collect();
            let (sender, sent) = (sender.clone(), burst.clone());
            // A thread with no runtime, like an acceptor's writer.
            std::thread::spawn(move || {
                for (parcel, is_direct) in sent {
                    if is_direct { sender.send_directly(parcel) } else { sender.send(parcel) }
                }
            });
            for (parcel, _) in burst {
                assert!(events.recv().await == Some(Event::Message(parcel)));
            }
        }
    }
}

#[tokio::test]
async fn a_link_that_is_read_later_loses_nothing_and_its_end_is_noticed() {
    let fixture = Fixture::with(|text| text + "streams_per_link = 2");
    let listener = net::listen(&fixture.identity("acceptor-1"), Default::default).await.unwrap();
    let ((tell, mut heard), (hang_up, mut hung_up)) = (unbounded_channel(), unbounded_channel());
    let rest = move |_: &_, got: Parcel, link: &net::Sender<Parcel>| {
        link.read_later(Duration::from_millis(if got.number.is_multiple_of(3) {
            1
        } else {
            3_600_000
        }));
        _ = tell.send((got, link.clone()));
    };
    let _service = listener.serve_until_hangup(TOPIC, rest, move |_| _ = hang_up.send(()));
    let (sender, _events) = fixture.connect("keeper-a1", "acceptor-1").await;
    for number in 0..21 {
        let sent = parcel(number, 1 << number);
        sender.send(sent.clone());
        let (got, link) = heard.recv().await.unwrap();
        assert!(got == sent);
        // Of the others, the next upkeep ends each rest that its bytes do not.
        if number % 3 == 1 {
            link.read_now();
        }
    }
    drop(sender);
    assert_eq!(hung_up.recv().await, Some(()));
}

#[tokio::test]
async fn a_link_comes_back_without_what_was_sent_while_it_was_down() {
    let fixture = Fixture::new();
    let first = fixture.echo("keeper-a2").await;
    let (sender, mut events) = fixture.connect("keeper-a1", "keeper-a2").await;
    drop(first);
    assert_eq!(events.recv().await, Some(Event::Disconnected));
    sender.send(parcel(1, 10));

    let _second = fixture.echo("keeper-a2").await;
    assert_eq!(events.recv().await, Some(Event::Connected));
    sender.send(parcel(2, 10));
    assert_eq!(events.recv().await, Some(Event::Message(parcel(2, 10))));

    drop(sender);
    assert_eq!(events.recv().await, None);
}

#[tokio::test]
async fn a_peer_that_falls_silent_is_dropped_but_an_idle_one_is_not() {
    let fixture = Fixture::new();
    let _echo = fixture.echo("acceptor-1").await;
    let (idle, mut idle_events) = fixture.connect("keeper-a1", "acceptor-1").await;

    let ((_sender, mut events), _frozen) = tokio::join!(
        fixture.connect("keeper-a1", "acceptor-2"),
        raw::answer(&fixture, "acceptor-2")
    );
    assert_eq!(events.recv().await, Some(Event::Disconnected));

    idle.send(parcel(1, 10));
    assert_eq!(idle_events.recv().await, Some(Event::Message(parcel(1, 10))));
}

#[tokio::test]
async fn a_queue_never_passes_its_bound() {
    let fixture = Fixture::new();
    let _echo = fixture.echo("acceptor-1").await;
    let ((tell, mut events), (resume, resumed)) = (unbounded_channel(), std::sync::mpsc::channel());
    let peer = Peer::new(Role::Acceptor, fixture.node("acceptor-1").member());
    let sender = net::dial(&fixture.identity("keeper-a1"), &peer, TOPIC, move |event| {
        let must_wait = event == Event::Message(parcel(0, 0));
        _ = tell.send(event);
        _ = must_wait.then(|| resumed.recv());
    });
    assert_eq!(events.recv().await, Some(Event::Connected));
    sender.send(parcel(0, 0));
    assert_eq!(events.recv().await, Some(Event::Message(parcel(0, 0))));
    // The link's thread is held up, so nothing is written meanwhile.
    let large = parcel(1, 1 << 20);
    (0..255).for_each(|_| sender.send(large.clone()));
    assert!(!large.contents.is_unique(), "the queue should hold them");
    for _ in 255..1000 {
        sender.send(large.clone());
        assert!(large.contents.is_unique(), "the queue holds on past its bound");
    }
    resume.send(()).unwrap();
    assert_eq!(events.recv().await, Some(Event::Disconnected));
    assert_eq!(events.recv().await, Some(Event::Connected));
    sender.send(parcel(2, 10));
    assert!(events.recv().await == Some(Event::Message(parcel(2, 10))));
}

#[tokio::test]
async fn stalled_and_garbled_callers_hold_up_nobody() {
    let fixture = Fixture::new();
    let (_listener, mut heard) = fixture.echo("acceptor-1").await;
    let _stalled = TcpStream::connect(&fixture.node("acceptor-1").address).await.unwrap();
    for garbage in [&[0xff; 4][..], &[1, 0, 0, 0, 0xff]] {
        let (mut stream, _) = raw::call(&fixture, "keeper-a1", "acceptor-1", LINK).await.unwrap();
        raw::write_then_await_close(&mut stream, garbage).await;
    }
    let (sender, _events) = fixture.connect("keeper-a2", "acceptor-1").await;
    sender.send(parcel(5, 10));
    assert_eq!(heard.recv().await, Some(("keeper-a2".to_owned(), 5)));
}

#[tokio::test]
async fn injected_delay_applies_each_way() {
    let wan = r#"[wan]
        inject = true
        links = [{ between = ["site-a", "provider-c"], round_trip = "200ms" }]"#;
    let fixture = Fixture::with(|text| text + wan);
    let (_listener, mut heard) = fixture.echo("acceptor-7").await;
    let (sender, mut events) = fixture.connect("keeper-a1", "acceptor-7").await;
    let sent = Instant::now();
    sender.send(parcel(1, 10));
    // Lower bounds only, which a busy machine cannot break.
    heard.recv().await;
    assert!(sent.elapsed() >= Duration::from_millis(100));
    events.recv().await;
    assert!(sent.elapsed() >= Duration::from_millis(200));
}

/// K188. Its connections get through one by one, as on a machine that is starved of CPU.
#[tokio::test]
#[should_panic(expected = "a wide link never opens")]
async fn a_wide_link_opens_however_slowly_its_handshakes_go() {
    assert!(opens_slowly(1, Duration::from_secs(60)).await, "a narrow link does not open");
    assert!(opens_slowly(32, Duration::from_secs(8)).await, "a wide link never opens");
}

/// A relay passes on 25 connections a second. A link to a keeper has three times `streams`.
async fn opens_slowly(streams: u8, patience: Duration) -> bool {
    let fixture = Fixture::with(|text| format!("{text}streams_per_link = {streams}"));
    let _echo = fixture.echo("keeper-a2").await;
    let address = fixture.node("keeper-a2").address.clone();
    let relay = TcpListener::bind((address.split(':').next().unwrap(), 0)).await.unwrap();
    let caller = fixture.copy(|it| it.replace(&address, &relay.local_addr().unwrap().to_string()));
    let (_sender, mut events) = caller.dial("keeper-a1", "keeper-a2");
    let relaying = async {
        loop {
            let (mut from, _) = relay.accept().await.unwrap();
            let mut to = TcpStream::connect(&address).await.unwrap();
            tokio::spawn(async move { copy_bidirectional(&mut from, &mut to).await });
            tokio::time::sleep(Duration::from_millis(40)).await;
        }
    };
    tokio::select! {
        event = tokio::time::timeout(patience, events.recv()) => event == Ok(Some(Event::Connected)),
        () = relaying => unreachable!(),
    }
}
