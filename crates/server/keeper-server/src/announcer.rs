//! Passes this keeper's directory on to its [neighbours](crate::neighbours): all of it to keepers,
//! which pass it on in turn, and the public part to acceptors. Each node gets everything when its
//! link opens, and after that the news.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use config::Role;
use itertools::Itertools;
use membership::Directory;
use net::{Event, Identity, Peer, Topic};
use paxos::{Member, MemberId};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use wire::Nothing;

use crate::neighbours::{NEAR_KEEPERS, Neighbours};

/// News must get past the keepers that are down. So it looks along the ring for so many that are up,
const LIVE_KEEPERS_MIN: usize = 2;
/// but no further than this. With two of three keepers lost, it then finds none twice in a million.
const RING_KEEPERS_MAX: usize = 32;
const REVIEW_INTERVAL: Duration = Duration::from_millis(500);
/// When many shards elect at once, their news share one choice of recipients.
const CHOICE_PAUSE: Duration = Duration::from_millis(50);

struct Recipient {
    peer: Peer,
    link: net::Sender<Directory>,
    _task: JoinSet<()>,
}

pub(crate) async fn keep_nodes_informed(identity: &Identity) -> Infallible {
    let (mut views, mut recipients) = (identity.views(), HashMap::<MemberId, Recipient>::new());
    let mut next = NEAR_KEEPERS;
    loop {
        let view = views.borrow_and_update().clone();
        let neighbours = Neighbours::of(&identity.node().name, &view);
        let keepers = neighbours.keepers_to_tell(next).into_iter().map(|it| (Role::Keeper, it));
        let acceptors = neighbours.acceptors_to_tell().into_iter().map(|it| (Role::Acceptor, it));
        let mut earlier = std::mem::take(&mut recipients);
        for (role, member) in keepers.chain(acceptors) {
            let known = earlier.remove(&member.id).inspect(|it| it.peer.update(&member));
            recipients.insert(member.id, known.unwrap_or_else(|| dial(identity, role, member)));
        }
        drop(earlier);
        tokio::time::sleep(CHOICE_PAUSE).await;
        let is_up = |it: &Member| recipients.get(&it.id).is_some_and(|it| it.link.is_connected());
        while tokio::time::timeout(REVIEW_INTERVAL, views.changed()).await.is_err() {
            let enough = neighbours.ring().iter().positions(is_up).nth(LIVE_KEEPERS_MIN - 1);
            let wanted = enough.map_or(2 * next, |at| at + 1).clamp(NEAR_KEEPERS, RING_KEEPERS_MAX);
            if std::mem::replace(&mut next, wanted) != wanted {
                break;
            }
        }
    }
}

fn dial(identity: &Identity, role: Role, member: Member) -> Recipient {
    let (peer, connected) = (Peer::new(role, member), Arc::new(Notify::new()));
    let told = connected.clone();
    let link = net::dial(identity, &peer, Topic::Directory, move |event: Event<Nothing>| {
        if let Event::Connected = event {
            told.notify_one();
        }
    });
    let (mut views, mut _task, sender) = (identity.views(), JoinSet::new(), link.clone());
    _task.spawn(async move {
        let mut sent = Directory::default();
        loop {
            tokio::select! {
                () = connected.notified() => sent = Directory::default(),
                _ = views.changed() => {}
            }
            let news = views.borrow_and_update().directory().since(&sent);
            if !news.is_empty() {
                sent.merge(&news);
                sender.send(if role == Role::Keeper { news } else { news.public() });
            }
        }
    });
    Recipient { peer, link, _task }
}
