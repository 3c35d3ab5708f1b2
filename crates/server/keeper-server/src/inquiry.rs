//! How a keeper finds a shard's membership, when no other keeper is left to tell it.
//!
//! It may have come back empty, or from a backup, with a file from before it joined, or from before
//! most acceptors did. The acceptors still hold the opening that lists them all.

use std::convert::Infallible;
use std::time::Duration;

use config::Role;
use dealing::SigningKey;
use itertools::Itertools;
use keeper::{Bootstrap, Input};
use net::{Event, Peer, Topic};
use paxos::{Member, Opening, Rank, Reply, Request, ShardId, Sightings, Signed};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::{Handle, Host};

/// Longer than an election, and than a handshake with any acceptor.
const ROUND: Duration = Duration::from_secs(2);

/// A running keeper asks only the acceptors of its own table. If it knows no opening yet, too few
/// of those may be left for it to believe one.
pub(crate) async fn guide(
    keeper: Handle,
    host: &Host,
    key: &SigningKey,
    shard: ShardId,
    known: &Bootstrap,
) -> Infallible {
    let mut views = host.identity().views();
    tokio::select! {
        _ = views.wait_for(|view| view.directory().opening(shard).is_some()) => {}
        later = later_opening(host, key, shard, known) => keeper.deliver(Input::Learn(later.into())),
    }
    std::future::pending().await
}

/// Returns an opening that is later than `known`, and perhaps not established. It asks only while
/// no keeper says that it leads the shard, since a leader announces its own. Of the shards whose
/// keepers it does not hear, it asks about one in two rounds.
pub(crate) async fn later_opening(
    host: &Host,
    key: &SigningKey,
    shard: ShardId,
    known: &Bootstrap,
) -> Signed<Opening> {
    let (rank, life) = match known {
        Bootstrap::Known(opening) => (opening.unverified().rank(), opening.unverified().life()),
        Bootstrap::Founders(_) | Bootstrap::Hint(_) => (Rank::default(), None),
    };
    let (quorums, mut sightings) = (host.identity().view().file().quorums(), Sightings::default());
    let shards = host.identity().cluster().shards().len() as u32;
    loop {
        sleep(ROUND).await;
        let is_due = host.forwarder().follows(shard) || rand::random_ratio(1, 2 * shards);
        if !is_due || host.forwarder().leading_ballot(shard).is_some() {
            continue;
        }
        let listed = host.identity().view().latest().membership(shard).acceptors;
        let acceptors = known.membership().acceptors.iter().chain(&listed);
        let asks =
            acceptors.chain(sightings.listed()).unique_by(|it| it.id).cloned().map(|acceptor| {
                let host = host.clone();
                timeout(ROUND, async move {
                    Some((acceptor.id, ask(&host, shard, acceptor, rank).await?))
                })
            });
        let shown = JoinSet::from_iter(asks).join_all().await.into_iter().flatten().flatten();
        let later = shown.filter(|(_, it)| it.verify(shard, key).is_ok_and(|it| it.rank() > rank));
        later.for_each(|(from, opening)| sightings.add(from, opening));
        if let Some(latest) = sightings.believed(known.membership(), life, quorums) {
            return latest.clone();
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
            Event::Connected => link.send(Request::probe(rank)),
            Event::Message(Reply::Opening(opening)) => return Some(*opening),
            Event::Message(_) => return None,
            Event::Disconnected => {}
        }
    }
}
