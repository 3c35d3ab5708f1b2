//! A provider tries its acceptor's certificate on the other nodes.

use std::io;

use bytes::Bytes;
use keeper::messages::{Follow, Message};
use paxos::{Request, Slot};

use crate::stage::Stage;
use crate::tap::asks_for_status;
use crate::tls::{self, read_frame, write_frame};

const INTRUDER: &str = "acceptor-4";

/// It replays what keepers said to it. The same words, with the right certificate, are the control.
pub fn try_every_door(stage: &Stage) {
    let heard = stage.tap(INTRUDER).recording();
    let hello = |status| heard.hellos.iter().find(|it| asks_for_status(it) == status).unwrap();
    let replay = |wanted: fn(&Request) -> bool| {
        Some(wire::encode(heard.requests().find(wanted).unwrap()).concat())
    };
    let follow = Follow { subscription: 1, received: Slot(0), applied: Slot(0) };
    let follow = Some(wire::encode(Message::Follow(follow)).concat());
    let (prepare, fetch) = (
        replay(|it| matches!(it, Request::Prepare(_))),
        replay(|it| matches!(it, Request::Fetch(..))),
    );

    for (target, hello, message, rightful) in [
        ("acceptor-1", hello(false), prepare, "keeper-a2"),
        ("acceptor-1", hello(false), fetch, "keeper-a2"),
        ("acceptor-1", hello(true), None, net::pki::CLIENT),
        ("keeper-a1", hello(false), follow, "keeper-a2"),
        ("keeper-a1", hello(true), None, net::pki::CLIENT),
    ] {
        let knock = |holder| {
            stage.runtime.block_on(knock(stage, holder, target, hello, message.as_deref()))
        };
        let answer = knock(rightful).unwrap();
        assert!(answer.starts_with(br#"{"Ok":"#), "{target} refused {rightful}: {answer:?}");
        let alert = knock(INTRUDER).expect_err("an acceptor's certificate was let in");
        let is_refusal = alert.get_ref().is_some_and(|it| it.is::<rustls::Error>());
        assert!(is_refusal || alert.kind() == io::ErrorKind::ConnectionReset, "{alert}");
    }
    assert!(stage.etcdctl(INTRUDER, &["get", "--prefix", ""]).is_err());
    stage.assert_all_reads_back();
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
