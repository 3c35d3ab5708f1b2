//! How a keeper learns that a replacement in its file has been cancelled.
//!
//! It shuts out the keepers that the file [takes for dead](View::uncommitted_replacements), so it
//! cannot hear of that from one that was kept after all. It asks the acceptors instead. They can only
//! let a keeper in again, and so many must agree that one of them is honest.

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use membership::{Replacement, View};
use paxos::{Member, MemberId};

use crate::Identity;
use crate::hello::Purpose;

/// Each round costs a handshake with every acceptor, and rounds go on for as long as a rebuild does.
const PAUSE: Duration = Duration::from_secs(1);

impl Identity {
    /// For a keeper. It calls nobody unless its file has a replacement that is not committed.
    pub async fn follow_cancellations(&self) -> Infallible {
        let mut views = self.views();
        loop {
            let view = views.borrow_and_update().clone();
            let open = Vec::from_iter(view.uncommitted_replacements());
            if open.is_empty() {
                views.changed().await.expect("the identity has the sender");
            } else {
                self.ask_about(&view, &open).await;
                tokio::time::sleep(PAUSE).await;
            }
        }
    }

    async fn ask_about(&self, view: &View, open: &[Replacement]) {
        let ask = async |acceptor: Member| {
            let said = self.ask_acceptor(&acceptor, Purpose::Cancellations(open.to_vec())).await;
            (acceptor.id, said.unwrap_or_default())
        };
        let mut answers = FuturesUnordered::from_iter(view.acceptors().into_iter().map(ask));
        let mut witnesses =
            HashMap::<_, HashSet<_>>::from_iter(open.iter().map(|it| (it, [].into())));
        while let Some((acceptor, said)) = answers.next().await {
            for (_, replacement) in open.iter().enumerate().filter(|&(at, _)| said[at] == true) {
                let Some(so_far) = witnesses.get_mut(replacement) else { continue };
                so_far.insert(acceptor);
                if has_an_honest_one(view, so_far) {
                    let (name, generation) = replacement;
                    tracing::info!(
                        "acceptors say that generation {generation} of {name} was cancelled"
                    );
                    self.view.note_cancelled(replacement.clone());
                    witnesses.remove(replacement);
                }
            }
        }
    }
}

/// One provider may run many machines, but only two of any one shard.
fn has_an_honest_one(view: &View, witnesses: &HashSet<MemberId>) -> bool {
    let cluster = view.latest();
    let listed = cluster.shards().iter().map(|shard| cluster.membership(shard.id));
    listed.chain(view.directory().memberships().into_values()).any(|shard| {
        let among = shard.acceptors.iter().filter(|it| witnesses.contains(&it.id));
        among.count() > cluster.quorums().losses_tolerated()
    })
}
