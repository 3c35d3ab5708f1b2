//! How a keeper finds out that it is a member of a shard, when no other keeper is left to say so.
//!
//! It may have come back empty, or from a backup, with a file from before it joined. The acceptors
//! still hold the opening that lists it.

use std::time::Duration;

use config::Role;
use dealing::SigningKey;
use itertools::Itertools;
use keeper::Bootstrap;
use net::{Event, Peer, Topic};
use paxos::{Member, Opening, Rank, Reply, Request, ShardId, Signed};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::Host;

/// Longer than an election, and than a handshake with any acceptor.
const ROUND: Duration = Duration::from_secs(2);

/// Returns an opening that is later than `known`, and perhaps not established. It asks only while
/// no keeper says that it leads the shard, since a leader announces its own.
pub(crate) async fn later_opening(
    host: &Host,
    key: &SigningKey,
    shard: ShardId,
    known: &Bootstrap,
) -> Signed<Opening> {
    let rank = match known {
        Bootstrap::Known(opening) => opening.unverified().rank(),
        Bootstrap::Founders(_) | Bootstrap::Hint(_) => Rank::default(),
    };
    loop {
        sleep(ROUND).await;
        if host.forwarder().leading_ballot(shard).is_some() {
            continue;
        }
        let listed = host.identity().view().latest().membership(shard).acceptors;
        let acceptors = known.membership().acceptors.iter().cloned().chain(listed);
        let asks = acceptors.unique_by(|it| it.id).map(|acceptor| {
            let host = host.clone();
            timeout(ROUND, async move { ask(&host, shard, acceptor, rank).await })
        });
        let shown = JoinSet::from_iter(asks).join_all().await.into_iter().flatten().flatten();
        let later = shown.filter(|it| it.verify(shard, key).is_ok_and(|it| it.rank() > rank));
        if let Some(latest) = later.max_by_key(|it| it.unverified().rank()) {
            return latest;
        }
    }
}

async fn ask(host: &Host, shard: ShardId, acceptor: Member, rank: Rank) -> Option<Signed<Opening>> {
    // Whatever a liar sends beyond this is dropped.
    let (tell, mut events) = mpsc::channel(2);
    let peer = Peer::new(Role::Acceptor, acceptor);
    let on_event = move |event: Event<Reply>| drop(tell.try_send(event));
    let link = net::dial(host.identity(), &peer, Topic::Shard(shard), on_event);
    loop {
        match events.recv().await? {
            Event::Connected => link.send(Request::Probe(rank)),
            Event::Message(Reply::Opening(opening)) => return Some(*opening),
            Event::Message(_) => return None,
            Event::Disconnected => {}
        }
    }
}
