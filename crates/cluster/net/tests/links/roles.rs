//! Who may say what to whom.

use std::os::unix::fs::PermissionsExt;

use net::{Error, pki};
use rustls::version::{TLS12, TLS13};
use tokio::net::TcpListener;
use tokio_rustls::TlsAcceptor;

use crate::fixture::{Fixture, parcel};
use crate::raw::{self, LINK, STATUS};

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
async fn each_certificate_opens_only_its_own_doors() {
    let fixture = Fixture::new();
    raw::issue_acceptor_that_may_call(&fixture, "acceptor-4");
    let _echoes = (fixture.echo("acceptor-1").await, fixture.echo("keeper-b1").await);
    for (holder, may_link, may_ask) in [
        ("keeper-a1", true, true),
        ("client", false, true),
        ("acceptor-3", false, false),
        ("acceptor-4", false, false),
    ] {
        for target in ["acceptor-1", "keeper-b1"] {
            // A keeper must confirm a client's rights, and so takes its question as a request.
            let may_ask = may_ask && (holder, target) != ("client", "keeper-b1");
            for (hello, may) in [(LINK, may_link), (STATUS, may_ask)] {
                let answer = raw::call(&fixture, holder, target, hello).await.map(|(_, a)| a);
                assert_eq!(answer.is_ok(), may, "{holder} to {target}, {hello}: {answer:?}");
            }
        }
    }
}

#[tokio::test]
async fn a_caller_that_is_not_a_keeper_is_not_heard_even_if_it_carries_on() {
    let fixture = Fixture::new();
    raw::issue_acceptor_that_may_call(&fixture, "acceptor-4");
    let (_listener, heard) = fixture.echo("acceptor-1").await;
    for (holder, hello) in [("client", STATUS), ("client", LINK), ("acceptor-4", LINK)] {
        let address = &fixture.node("acceptor-1").address;
        let mut stream =
            raw::connect(&fixture, holder, address, raw::ANY_NODE, &TLS13).await.unwrap();
        let message = wire::encode(parcel(1, 10)).concat();
        let bytes = [raw::frame(hello.as_bytes()), raw::frame(&message)].concat();
        raw::write_then_await_close(&mut stream, &bytes).await;
    }
    assert!(heard.is_empty());
}

#[tokio::test]
async fn an_acceptor_that_answers_at_anothers_address_is_sent_nothing() {
    let fixture = Fixture::new();
    let squatter =
        fixture.copy(|text| text.replace(":22015", ":22020").replace(":22016", ":22015"));
    let (_sender, events) = fixture.dial("keeper-a1", "acceptor-3");
    assert!(raw::answer(&squatter, "acceptor-4").await.is_none(), "not even a hello");
    assert!(events.is_empty());
}

#[tokio::test]
async fn another_clusters_keeper_is_a_stranger() {
    let (ours, theirs) = (Fixture::new(), Fixture::new());
    let _echo = ours.echo("acceptor-1").await;
    for path in [pki::certificate_path, pki::key_path] {
        std::fs::copy(path(&theirs.cluster, "keeper-a1"), path(&ours.cluster, "keeper-a1"))
            .unwrap();
    }
    assert!(raw::call(&ours, "keeper-a1", "acceptor-1", LINK).await.is_err());
}

#[tokio::test]
async fn a_mismatch_is_explained() {
    let fixture = Fixture::new();
    let _echo = fixture.echo("acceptor-1").await;
    for (field, other, expected) in [
        (r#""version":14"#, r#""version":99"#, "protocol version is 99, but the listener's is 14"),
        ("shards-1", "shards-2", "the caller's charter is ssms"),
        (r#""cluster":7"#, r#""cluster":8"#, "cluster id is 0000000000000008"),
    ] {
        let answer =
            raw::call(&fixture, "keeper-a1", "acceptor-1", &LINK.replace(field, other)).await;
        assert!(answer.unwrap_err().contains(expected));
    }
}

#[tokio::test]
async fn the_client_port_joins_only_clients_to_keepers() {
    let fixture = Fixture::new();
    raw::issue_acceptor_that_may_call(&fixture, "acceptor-4");
    let keeper = fixture.node("keeper-a1");
    let (address, host) = (keeper.client.as_deref().unwrap(), keeper.client_host().unwrap());
    let port = TcpListener::bind(address).await.unwrap();
    for (client, server, may) in [
        ("client", "keeper-a1", true),
        ("keeper-a2", "keeper-a1", false),
        ("acceptor-3", "keeper-a1", false),
        ("acceptor-4", "keeper-a1", false),
        ("client", "acceptor-3", false),
    ] {
        for version in [&TLS12, &TLS13] {
            let tls = TlsAcceptor::from(fixture.identity(server).client_port_tls());
            let (_stream, accepted) =
                tokio::join!(raw::connect(&fixture, client, address, host, version), async {
                    tls.accept(port.accept().await?.0).await
                });
            assert_eq!(accepted.is_ok(), may, "{client} to {server}, {version:?}");
        }
    }
}

#[test]
fn keys_are_private_and_an_authority_is_never_overwritten() {
    let fixture = Fixture::new();
    for holder in ["ca", "client", "keeper-a1", "acceptor-7"] {
        let key = pki::key_path(&fixture.cluster, holder).metadata().unwrap();
        assert_eq!(key.permissions().mode() & 0o777, 0o600);
    }
    assert!(pki::create(&fixture.cluster).is_err());
}

#[test]
fn keepers_may_share_a_name_and_an_acceptor_has_none_that_a_client_could_check() {
    let fixture = Fixture::new();
    let shared = fixture.copy(|it| it.replace("\nid =", "\nshared_names = ['lb.test']\nid ="));
    let names = |holder| {
        let cluster = &shared.cluster;
        pki::Authority::load(cluster).unwrap().issue(cluster, holder, pki::LIFETIME).unwrap();
        let chain = pki::read_certificates(&pki::certificate_path(cluster, holder)).unwrap();
        let (_, parsed) = x509_parser::parse_x509_certificate(&chain[0]).unwrap();
        let names = &parsed.subject_alternative_name().unwrap().unwrap().value.general_names;
        let hosts = names.iter().map(|it| it.to_string()).filter(|it| !it.starts_with("URI"));
        (parsed.subject().to_string(), Vec::from_iter(hosts))
    };
    assert_eq!(names("client"), ("OU=client".into(), vec![]));
    assert_eq!(names("acceptor-3"), ("CN=acceptor-3 (no host)".into(), vec![]));
    let (_, hosts) = names("keeper-a1");
    assert!(hosts.contains(&"DNSName(lb.test)".into()), "{hosts:?}");
    assert!(!hosts.concat().contains(raw::ANY_NODE), "{hosts:?}");
}
