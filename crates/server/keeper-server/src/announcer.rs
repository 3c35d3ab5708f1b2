//! Passes this keeper's directory on: all of it to the other keepers, and the public part to
//! acceptors. Each node gets everything when its link opens, and after that the news.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;

use config::Role;
use membership::Directory;
use net::{Event, Identity, Peer, Topic};
use paxos::{Member, MemberId};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use wire::Nothing;

struct Recipient {
    peer: Peer,
    _task: JoinSet<()>,
}

pub(crate) async fn keep_nodes_informed(identity: &Identity) -> Infallible {
    let (mut views, mut recipients) = (identity.views(), HashMap::<MemberId, Recipient>::new());
    loop {
        let view = views.borrow_and_update().clone();
        let keepers = view.keepers().into_iter().filter(|it| it.name != identity.node().name);
        let acceptors = view.acceptors().into_iter().map(|it| (Role::Acceptor, it));
        let mut earlier = std::mem::take(&mut recipients);
        for (role, member) in keepers.map(|it| (Role::Keeper, it)).chain(acceptors) {
            let known = earlier.remove(&member.id).inspect(|it| it.peer.update(&member));
            recipients.insert(member.id, known.unwrap_or_else(|| dial(identity, role, member)));
        }
        drop(earlier);
        views.changed().await.expect("the identity has the sender");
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
    let (mut views, mut _task) = (identity.views(), JoinSet::new());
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
                link.send(if role == Role::Keeper { news } else { news.public() });
            }
        }
    });
    Recipient { peer, _task }
}
