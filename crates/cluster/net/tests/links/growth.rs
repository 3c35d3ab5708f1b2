//! Streams that join a link in use.

use std::net::SocketAddrV4;

use net::Event;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::io::AsyncWriteExt;
use tokio::time::{Duration, Instant};

use crate::fixture::{Fixture, parcel};
use crate::raw::{self, LINK, STATUS};

/// The listener's ends of the connections to `name`.
fn connections(fixture: &Fixture, name: &str) -> usize {
    let address: SocketAddrV4 = fixture.node(name).address.parse().unwrap();
    let own = format!("{:08X}:{:04X}", u32::from_ne_bytes(address.ip().octets()), address.port());
    let table = std::fs::read_to_string("/proc/net/tcp").unwrap();
    let rows = table.lines().map(|row| Vec::from_iter(row.split_whitespace()));
    rows.filter(|row| row[1] == own && row[3] == "01").count()
}

fn stream_of(link: u64) -> String {
    STATUS.replace(r#""status""#, &format!(r#"{{"stream":{{"link":{link},"number":9}}}}"#))
}

fn notice(kind: u8, number: u32) -> Vec<u8> {
    [&[0xfd; 10][..], &[kind], &number.to_le_bytes()].concat()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_link_widens_and_narrows_without_losing_or_reordering_a_message() {
    let mut fixture = Fixture::with(|text| text + "streams_per_link = 1");
    let _echo = fixture.echo("acceptor-3").await;
    let (sender, mut events) = fixture.connect("keeper-b1", "acceptor-3").await;
    let mut rng = StdRng::seed_from_u64(7);
    for (least, open) in [(3, 3), (6, 6), (2, 6)] {
        fixture.rewrite(|text| format!("{}{least}", &text[..text.len() - 1]));
        // It goes on for three samples more, in which both ends change over.
        let mut grown_at = None;
        while grown_at.is_none_or(|at: Instant| at.elapsed() < Duration::from_millis(750)) {
            let burst = Vec::from_iter((0..20).map(|it| parcel(it, 1 << rng.random_range(0..21))));
            burst.iter().for_each(|parcel| sender.send_directly(parcel.clone()));
            for parcel in burst {
                assert!(events.recv().await == Some(Event::Message(parcel)));
            }
            if grown_at.is_none() && connections(&fixture, "acceptor-3") >= open {
                grown_at = Some(Instant::now());
            }
        }
    }
}

#[tokio::test]
async fn only_the_keeper_of_an_open_link_may_add_to_it() {
    let fixture = Fixture::new();
    let _echo = fixture.echo("acceptor-1").await;
    let (mut link, _) = raw::call(&fixture, "keeper-a1", "acceptor-1", LINK).await.unwrap();
    let calls = async {
        for (caller, link, refusal) in [
            ("keeper-a2", 5, Some("has ended")),
            ("keeper-a1", 6, Some("has ended")),
            (net::pki::CLIENT, 5, Some("may not")),
            ("keeper-a1", 5, None),
        ] {
            let answer = raw::call(&fixture, caller, "acceptor-1", &stream_of(link)).await.err();
            assert_eq!(answer.is_some(), refusal.is_some(), "{caller}: {answer:?}");
            assert!(answer.zip(refusal).is_none_or(|(answer, refusal)| answer.contains(refusal)));
        }
    };
    raw::read_frame(&mut link).await.unwrap();
    tokio::select! {
        () = calls => {}
        () = answer_pings(&mut link) => panic!("the link ended"),
    }
}

#[tokio::test]
async fn a_peer_that_names_a_stream_which_is_not_there_loses_only_its_link() {
    let fixture = Fixture::new();
    let (_sender, mut events) = fixture.dial("keeper-a1", "acceptor-3");
    for (kind, number) in [(2, 0), (2, 2), (2, u32::MAX)] {
        let mut stream = raw::answer(&fixture, "acceptor-3").await.unwrap();
        assert_eq!(events.recv().await, Some(Event::Connected));
        stream.write_all(&raw::frame(&notice(kind, number))).await.unwrap();
        assert!(
            tokio::time::timeout(Duration::from_secs(30), answer_pings(&mut stream)).await.is_ok()
        );
        assert_eq!(events.recv().await, Some(Event::Disconnected));
    }
}

/// Returns once the other end has closed the link, which silence is then not the cause of.
async fn answer_pings(link: &mut raw::Stream) {
    while link.write_all(&raw::frame(&[])).await.is_ok() && raw::read_frame(link).await.is_ok() {}
}
