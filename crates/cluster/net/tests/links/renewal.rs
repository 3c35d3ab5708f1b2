//! Certificates that change under an open link.

use config::KeyId;
use net::pki::{self, Authority, Summary};
use net::{Event, Identity};
use tokio::io::AsyncWriteExt;

use crate::fixture::{Fixture, parcel};
use crate::raw::{self, LINK};

/// Returns the key that `name` had before.
fn issue(fixture: &Fixture, name: &str) -> KeyId {
    let old = Summary::of_holder(&fixture.cluster, name).unwrap().key;
    Authority::load(&fixture.cluster)
        .unwrap()
        .issue(&fixture.cluster, name, pki::LIFETIME)
        .unwrap();
    old
}

fn revoke(fixture: &mut Fixture, key: KeyId) {
    fixture.rewrite(|text| format!("revoked_keys = [\"{key}\"]\n{text}"));
}

async fn until(mut holds: impl FnMut() -> bool) {
    while !holds() {
        tokio::time::sleep(std::time::Duration::from_millis(20)).await;
    }
}

#[tokio::test]
async fn revoking_an_earlier_certificate_cuts_off_a_thief_and_not_its_owner() {
    let mut fixture = Fixture::new();
    let thief = fixture.copy(|text| text);
    let keeper = fixture.identity("keeper-a1");
    let _echo = fixture.echo("acceptor-1").await;
    let (_stolen, mut thiefs_events) = thief.connect("keeper-a1", "acceptor-1").await;
    let (sender, mut events) = fixture.dial_as(&keeper, "acceptor-1");
    assert_eq!(events.recv().await, Some(Event::Connected));

    let old = issue(&fixture, "keeper-a1");
    until(|| keeper.certificate().key != old).await;
    // A round trip behind the renewal shows that it has arrived.
    tokio::task::yield_now().await;
    sender.send(parcel(0, 10));
    assert_eq!(events.recv().await, Some(Event::Message(parcel(0, 10))));
    revoke(&mut fixture, old);
    assert_eq!(thiefs_events.recv().await, Some(Event::Disconnected));
    sender.send(parcel(1, 10));
    assert_eq!(events.recv().await, Some(Event::Message(parcel(1, 10))));
    let answer = raw::call(&thief, "keeper-a1", "acceptor-1", LINK).await;
    assert!(answer.unwrap_err().contains("has been revoked"));
}

#[tokio::test]
async fn a_renewal_is_of_no_use_on_another_link() {
    let mut fixture = Fixture::new();
    let thief = fixture.copy(|text| text);
    let _echo = fixture.echo("acceptor-1").await;
    let (mut stolen, _) = raw::call(&thief, "keeper-a1", "acceptor-1", LINK).await.unwrap();
    let (_sender, mut events) = fixture.dial("keeper-a1", "acceptor-3");
    let mut accomplice = raw::answer(&fixture, "acceptor-3").await.unwrap();
    assert_eq!(events.recv().await, Some(Event::Connected));

    let old = issue(&fixture, "keeper-a1");
    let mut renewal = Vec::new();
    while renewal.is_empty() {
        renewal = raw::read_frame(&mut accomplice).await.unwrap();
        accomplice.write_all(&raw::frame(&[])).await.unwrap();
        stolen.write_all(&raw::frame(&renewal)).await.unwrap();
    }
    revoke(&mut fixture, old);
    // It answers pings, so that nothing but the revocation can end the link.
    for _ in 0..120 {
        if raw::read_frame(&mut stolen).await.is_err() {
            return;
        }
        _ = stolen.write_all(&raw::frame(&[])).await;
    }
    panic!("the thief's link outlived its key");
}

#[tokio::test]
async fn a_link_ends_with_the_authority_that_vouched_for_it() {
    let fixture = Fixture::new();
    let left_behind = fixture.copy(|text| text);
    let _echo = left_behind.echo("acceptor-1").await;
    let (_sender, mut events) = fixture.connect("keeper-a1", "acceptor-1").await;

    Authority::generate(&fixture.cluster).unwrap().take_over(&fixture.cluster).unwrap();
    issue(&fixture, "keeper-a1");
    pki::retire_earlier_authorities(&fixture.cluster).unwrap();
    assert_eq!(events.recv().await, Some(Event::Disconnected));
}

#[test]
fn one_authority_may_serve_two_clusters() {
    let ours = Fixture::new();
    let theirs = ours.copy(|text| text.replace("0000000000000007", "0000000000000008"));
    let refusal = Identity::load(&theirs.cluster, "keeper-a1").err().unwrap();
    assert!(refusal.to_string().contains("is for another cluster"), "{refusal}");
}
