//! Messages arrive whole and in order, and a link outlives its connections.

use net::Event;
use paxos::KeeperId;

use crate::fixture::{Fixture, parcel};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn messages_of_every_size_come_back_in_order() {
    let fixture = Fixture::new();
    let (_listener, mut heard) = fixture.echo("acceptor-3").await;
    let (sender, mut events) = fixture.connect("keeper-b1", "acceptor-3").await;
    let lengths = (0..3000).chain([80 << 20, 0, 16384, 1 << 20]);
    let parcels: Vec<_> = lengths.zip(0..).map(|(length, number)| parcel(number, length)).collect();
    parcels.iter().for_each(|parcel| sender.send(parcel.clone()));
    for parcel in parcels {
        assert_eq!(heard.recv().await, Some((KeeperId(2), parcel.number)));
        assert!(events.recv().await == Some(Event::Message(parcel)));
    }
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
