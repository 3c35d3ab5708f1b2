//! Who may say what to whom.

use net::{Error, Event, Identity, pki};

use crate::fixture::{Fixture, parcel};

#[tokio::test]
async fn a_client_is_told_the_status_by_the_node_it_asked_and_no_other() {
    let fixture = Fixture::new();
    let _echo = fixture.echo("acceptor-3").await;
    let status = net::ask_status(&fixture.cluster, fixture.node("acceptor-3")).await.unwrap();
    assert_eq!(status["state"], "echoing");

    let mut misplaced = fixture.node("acceptor-4").clone();
    misplaced.address = fixture.node("acceptor-3").address.clone();
    let answer = net::ask_status(&fixture.cluster, &misplaced).await;
    assert!(matches!(answer, Err(Error::Impostor { .. })), "{answer:?}");
}

#[tokio::test]
async fn a_replaced_acceptor_is_dropped_and_its_successor_found() {
    let mut fixture = Fixture::new();
    let old_machine = fixture.copy(|text| text);
    let _old = old_machine.echo("acceptor-7").await;
    let (sender, mut events) = fixture.connect("keeper-a1", "acceptor-7").await;

    fixture.rewrite(|text| text.replace("share = 7", "share = 7\ngeneration = 1"));
    assert_eq!(events.recv().await, Some(Event::Disconnected));
    let answer = net::ask_status(&fixture.cluster, fixture.node("acceptor-7")).await;
    assert!(matches!(answer, Err(Error::Revoked { found: 0, current: 1, .. })), "{answer:?}");
    assert!(Identity::load(&fixture.cluster, "acceptor-7").is_err());

    fixture.rewrite(|text| text.replace(":22019", ":22020"));
    let authority = pki::Authority::load(&fixture.cluster).unwrap();
    authority.issue(&fixture.cluster, fixture.node("acceptor-7")).unwrap();
    let (_new, mut heard) = fixture.echo("acceptor-7").await;
    assert_eq!(events.recv().await, Some(Event::Connected));
    sender.send(parcel(1, 10));
    assert_eq!(heard.recv().await.unwrap().1, 1);
}
