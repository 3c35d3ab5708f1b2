//! A real acceptor, spoken to over TLS as a keeper would.

use std::net::Ipv4Addr;
use std::time::Duration;

use config::{Cluster, DevCluster};
use net::{Event, Identity};
use paxos::messages::{Accept, Confirm, Prepare};
use paxos::{AcceptorId, Ballot, ClusterId, DealingId, Reply, Request, Round, ShardId, Share};
use paxos::{Sharing, Slot, Tag};

const NAME: &str = "acceptor-3";
const BALLOT: Ballot = Ballot { number: 1, nonce: 9 };
const SLOTS: u64 = 100;

fn share(slot: u64) -> Share {
    let previous = if slot == 0 { DealingId::default() } else { BALLOT.dealing() };
    let (cluster, shard, dealing) = (ClusterId(5), ShardId(0), BALLOT.dealing());
    let tag = Tag { cluster, shard, slot: Slot(slot), dealing, previous };
    Share::new(tag, AcceptorId(3), vec![slot as u8; 100_000].into())
}

#[tokio::test]
async fn an_acceptor_votes_serves_its_shares_and_has_rot_repaired() {
    let folder = tempfile::tempdir().unwrap();
    let dev = DevCluster { id: ClusterId(5), base_port: 21000, sharing: Sharing::Ssms, wan: false };
    // A loopback address of its own keeps this run clear of any other, whatever their ports.
    let host = Ipv4Addr::from(0x7f40_0000 + std::process::id()).to_string();
    let layout = dev.to_toml().replace("127.0.0.1", &host);
    let tuning = "scrub_interval = \"10ms\"\nscrub_bytes_per_second = \"1GiB\"\n";
    std::fs::write(folder.path().join("cluster.toml"), layout + tuning).unwrap();
    let cluster = Cluster::load(folder.path().join("cluster.toml")).unwrap();
    net::pki::create(&cluster).unwrap();
    let acceptor = acceptor::start(cluster.clone(), NAME).await.unwrap();
    tokio::select! {
        stopped = acceptor.stopped() => panic!("{stopped:?}"),
        () = lead(&cluster) => {}
        () = tokio::time::sleep(Duration::from_secs(120)) => panic!("the acceptor hangs"),
    }
}

async fn lead(cluster: &Cluster) {
    let node = cluster.node(NAME).unwrap();
    let (events, mut inbox) = tokio::sync::mpsc::unbounded_channel();
    let identity = Identity::load(cluster, "keeper-a1").unwrap();
    let (peer, topic) = (net::Peer::new(node.role, node.member()), net::Topic::Shard(ShardId(0)));
    let link = net::dial(&identity, &peer, topic, move |event| drop(events.send(event)));
    assert!(matches!(inbox.recv().await, Some(Event::Connected)));
    let mut reply = async || match inbox.recv().await {
        Some(Event::Message(reply)) => reply,
        _ => panic!("the connection broke"),
    };
    let status = async || net::ask_status(cluster, node).await.unwrap()["shards"]["0"].take();

    let signer = paxos::TestKey(1).signer(ShardId(0));
    let opening = signer.sign(paxos::Opening { ballot: BALLOT, ..Default::default() });
    let watermarks = |committed| {
        signer.sign(paxos::Watermarks { ballot: BALLOT, committed, ..Default::default() })
    };
    link.send(Request::Prepare(Prepare { ballot: signer.sign(BALLOT), attempt: 0 }));
    let Reply::Promise(promise) = reply().await else { panic!("no promise") };
    let session = promise.session;
    assert_eq!(status().await["state"], "catching-up");

    for share in (0..SLOTS).map(share) {
        let (first, opening) = (share.tag.slot, Some(Box::new(opening.clone())));
        let accept = Accept { opening, watermarks: watermarks(first), first, shares: vec![share] };
        link.send(Request::Accept(session, accept));
    }
    while reply().await
        != (Reply::Accepted {
            session,
            version: 0,
            matched: Slot(SLOTS),
            gap: Default::default(),
            secured: Default::default(),
            veterans: Default::default(),
        })
    {}

    let files = std::fs::read_dir(cluster.data_dir(NAME).join("shard-0")).unwrap();
    let paths = files.map(|file| file.unwrap().path());
    let first = paths.filter(|path| path.extension().unwrap() == "segment").min().unwrap();
    let first = std::fs::OpenOptions::new().write(true).open(first).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&first, b"rot", 150_000).unwrap();
    let confirm = Confirm {
        round: Round(1),
        watermarks: watermarks(Slot(SLOTS)),
        healthy: true,
        admitted: true,
    };
    loop {
        link.send(Request::Confirm(session, confirm));
        let Reply::Confirmed(_, confirmed) = reply().await else { panic!("no confirmation") };
        if let Some(slots) = confirmed.damaged.first() {
            break assert_eq!(*slots, Slot(1)..Slot(2));
        }
    }
    link.send(Request::Repair(session, vec![share(1)]));

    let mut next = Slot(0);
    while next < Slot(SLOTS) {
        link.send(Request::Fetch(session, next..Slot(SLOTS), u32::MAX, true));
        let Reply::Fetched(_, fetched) = reply().await else { panic!("nothing fetched") };
        assert!((1..=43).contains(&fetched.shares.len()));
        assert_eq!(fetched.shares, Vec::from_iter((next.0..fetched.slots.end.0).map(share)));
        next = fetched.slots.end;
    }
    let status = status().await;
    assert_eq!((status["state"].as_str(), status["end"].as_u64()), (Some("voting"), Some(SLOTS)));
}

/// UJ1, UJ2
#[tokio::test]
async fn an_acceptor_names_a_folder_that_it_has_not_opened() {
    let folder = tempfile::tempdir().unwrap();
    let dev = DevCluster { id: ClusterId(5), base_port: 21100, sharing: Sharing::Ssms, wan: false };
    let spare = "\n[[node]]\nname = 'spare'\nrole = 'acceptor'\nzone = 'provider-c'\nshare = 7\n\
                 address = '127.0.0.1:21199'\n";
    let host = Ipv4Addr::from(0x7f40_0000 + std::process::id()).to_string();
    let layout = config::with_shards(&dev.to_toml(), 2).unwrap() + spare;
    let path = folder.path().join("cluster.toml");
    std::fs::write(&path, layout.replace("127.0.0.1", &host)).unwrap();
    let cluster = Cluster::load(path).unwrap();
    net::pki::create(&cluster).unwrap();
    let acceptor = acceptor::start(cluster.clone(), "spare").await.unwrap();
    let status = acceptor.status_source();
    assert_eq!(status()["left_over_shards"].to_string(), "[]");
    std::fs::create_dir_all(cluster.shard_dir("spare", ShardId(1))).unwrap();
    assert_eq!(status()["left_over_shards"].to_string(), "[1]");
}
