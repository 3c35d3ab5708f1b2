//! A provider tries its acceptor's certificate on the other nodes.

use std::io;

use bytes::Bytes;
use keeper::messages::{Follow, Message};
use paxos::{Request, Slot};
use serde_json::json;

use crate::stage::Stage;
use crate::tap::{purpose, with_purpose};
use crate::tls::{self, read_frame, write_frame};

const INTRUDER: &str = "acceptor-4";

/// It replays what keepers said to it. The same words, with the right certificate, are the control.
pub fn try_every_door(stage: &Stage) {
    let heard = stage.tap(INTRUDER).recording();
    let link =
        heard.hellos.iter().find(|it| purpose(it)["link"]["topic"]["shard"].is_number()).unwrap();
    let status = &with_purpose(link, json!("status"));
    let status_request = &with_purpose(link, json!({ "request": { "status": null } }));
    let replay = |wanted: fn(&Request) -> bool| {
        Some(wire::encode(heard.requests().find(wanted).unwrap()).concat())
    };
    let follow =
        Follow { subscription: 1, received: Slot(0), applied: Slot(0), room_bytes: u32::MAX };
    let follow = Some(wire::encode(Message::Follow(follow)).concat());
    let (prepare, fetch) = (
        replay(|it| matches!(it, Request::Prepare(_))),
        replay(|it| matches!(it, Request::Fetch(..))),
    );

    for (target, hello, message, rightful) in [
        ("acceptor-1", link, prepare, "keeper-a2"),
        ("acceptor-1", link, fetch, "keeper-a2"),
        ("acceptor-1", status, None, net::pki::CLIENT),
        ("keeper-a1", link, follow, "keeper-a2"),
        ("keeper-a1", status, None, "keeper-a2"),
        ("keeper-a1", status_request, None, net::pki::CLIENT),
    ] {
        try_door(stage, target, hello, message.as_deref(), rightful);
    }
    assert!(stage.etcdctl(INTRUDER, &["get", "--prefix", ""]).is_err());
    stage.assert_all_reads_back();
}

/// It offers a directory, asks for the keepers' configuration, and opens a line for forwarded calls.
pub fn try_the_doors_of_a_pool(stage: &Stage) {
    let heard = stage.tap(INTRUDER).recording().hellos.remove(0);
    let link = |topic| json!({ "link": { "link": 1, "index": 0, "count": 1, "topic": topic } });
    for (target, purpose, rightful) in [
        ("acceptor-1", link("directory"), "keeper-a2"),
        ("keeper-b1", link("directory"), "keeper-a2"),
        ("keeper-b1", json!({ "request": "fetch" }), net::pki::CLIENT),
        ("keeper-b1", json!({ "request": { "last-heard": null } }), net::pki::CLIENT),
        ("keeper-b1", link("calls"), "keeper-a2"),
    ] {
        try_door(stage, target, &with_purpose(&heard, purpose), None, rightful);
    }
}

fn try_door(stage: &Stage, target: &str, hello: &[u8], message: Option<&[u8]>, rightful: &str) {
    let knock = |holder| stage.runtime.block_on(knock(stage, holder, target, hello, message));
    let answer = knock(rightful).unwrap();
    assert!(answer.starts_with(br#"{"Ok":"#), "{target} refused {rightful}: {answer:?}");
    let alert = knock(INTRUDER).expect_err("an acceptor's certificate was let in");
    let is_refusal = alert.get_ref().is_some_and(|it| it.is::<rustls::Error>());
    assert!(is_refusal || alert.kind() == io::ErrorKind::ConnectionReset, "{alert}");
}

/// Says everything without waiting for leave, and returns the first answer.
async fn knock(
    stage: &Stage,
    holder: &str,
    target: &str,
    hello: &[u8],
    message: Option<&[u8]>,
) -> io::Result<Bytes> {
    let cluster = stage.cluster();
    let mut stream = tls::call_as(&cluster, holder, &cluster.node(target).unwrap().address).await?;
    for frame in [hello].into_iter().chain(message) {
        // If the door is already shut, reading says why.
        _ = write_frame(&mut stream, frame).await;
    }
    read_frame(&mut stream).await
}
