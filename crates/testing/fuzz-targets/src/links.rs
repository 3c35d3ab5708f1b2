//! What a peer can say before any message: its certificate, its hello, and frames.

use std::sync::LazyLock;

use config::Role;
use futures_util::FutureExt;
use net::decoders::{
    CertIdentity, Challenge, Credentials, Frame, Partial, Purpose, greet, hear, read_frame,
};
use net::pki;
use tokio::io::{join, sink};

use crate::Target;
use crate::fixture::{CLUSTER, DEV};

pub const FRAMES: Target = Target {
    name: "frames",
    seeds: || vec![[frame(b""), frame(b"one"), frame(&[7; 300])].concat()],
    feed: |mut input| {
        while !input.is_empty() {
            // As an open link reads it, in pieces.
            let (mut rest, mut partial) = (input, Partial::default());
            let pieced = loop {
                match partial.extend(&rest[..rest.len().min(7)], Frame::BYTES_MAX) {
                    Ok(0) | Err(_) => break None,
                    Ok(taken) => rest = &rest[taken..],
                }
                if let Some(body) = partial.finish() {
                    break Some(body);
                }
            };
            drop(partial);
            let whole = read_frame(&mut input, Frame::BYTES_MAX).now_or_never().unwrap().ok();
            assert_eq!(pieced, whole);
            if whole.is_none() {
                return false;
            }
        }
        true
    },
};

/// The input is heard by a listener as a hello, and by a caller as its answer.
pub const HELLO: Target = Target {
    name: "hello",
    seeds: || {
        let mut hello = Vec::new();
        _ = greet(&mut join(&[][..], &mut hello), &view(), Role::Acceptor, Purpose::Status)
            .now_or_never();
        let hello = String::from_utf8(hello.split_off(4)).unwrap();
        let link = hello
            .replace(r#""status""#, r#"{"link":{"link":5,"index":0,"count":1,"topic":"calls"}}"#);
        vec![hello.into(), link.into(), br#"{"Ok":{"end":1}}"#.into(), br#"{"Err":"no"}"#.into()]
    },
    feed: |input| {
        let input = frame(input);
        let stream = || join(&input[..], sink());
        let heard = hear(&mut stream(), &view()).now_or_never().unwrap();
        let answer =
            greet(&mut stream(), &view(), Role::Acceptor, Purpose::Status).now_or_never().unwrap();
        heard.is_ok() || matches!(answer, Ok(_) | Err(net::Error::Refused(_)))
    },
};

/// The only source of seeds that differ from run to run, in their keys and signatures.
static HOLDERS: LazyLock<[Credentials; 3]> = LazyLock::new(|| {
    let folder = tempfile::tempdir().unwrap();
    let cluster = config::Cluster::parse(&DEV.to_toml(), folder.path().join("cluster.toml"));
    let cluster = cluster.unwrap();
    pki::create(&cluster).unwrap();
    [pki::CLIENT, "keeper-a1", "acceptor-3"].map(|it| Credentials::load(&cluster, it).unwrap())
});

pub const BADGE: Target = Target {
    name: "badge",
    seeds: || HOLDERS.iter().map(|holder| holder.certified.cert[0].to_vec()).collect(),
    feed: |input| {
        CertIdentity::read(&input.into()).inspect(|cert| _ = cert.check(&CLUSTER)).is_ok()
    },
};

pub const RENEWAL: Target = Target {
    name: "renewal",
    seeds: || HOLDERS.iter().map(|it| Challenge(vec![7]).answer(it).unwrap().concat()).collect(),
    feed: |input| Challenge(vec![7]).check(&input.to_vec().into(), &HOLDERS[1]).is_ok(),
};

fn frame(body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32).to_le_bytes(), body].concat()
}

fn view() -> membership::View {
    membership::View::new(CLUSTER.clone())
}
