//! Keeps apart the lives of a cluster that was wiped, and set up again from the same bundles.
//!
//! Certificates and signatures hold in both, and neither ballots nor versions say which came first.
//! So each end of a link names [its life](membership::Configuration::life), and no link joins two.
//! A node that has heard of none takes the first that a keeper tells it.

use std::collections::HashMap;
use std::time::Duration;

use config::Role;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use membership::View;
use paxos::{Member, MemberId, ShardId};

use crate::{Error, Identity, Result, Topic, dial};

/// The longest that a start waits for acceptors which do not answer.
const START_PATIENCE: Duration = Duration::from_secs(1);

/// What each node that has been called said last.
pub(crate) type Lives = HashMap<MemberId, Option<u64>>;

pub(crate) fn check(view: &View, peers: Option<u64>) -> Result<()> {
    if view.directory().is_of_another_life(peers) { Err(Error::OtherLife) } else { Ok(()) }
}

impl Identity {
    /// For a keeper. Returns once a quorum of acceptors is of another life, which liars cannot bring about.
    pub async fn disowned(&self) -> Error {
        let (mut views, mut lives) = (self.views(), self.lives().subscribe());
        while !self.is_disowned() {
            tokio::select! {
                _ = views.changed() => {}
                _ = lives.changed() => {}
            }
        }
        self.disowning()
    }

    /// For a keeper, before it talks to anyone else: it could pass a former life on to an empty node.
    pub async fn check_life(&self) -> Result<()> {
        let view = self.view();
        if view.directory().life().is_none() {
            return Ok(());
        }
        let (acceptors, quorums) = (witnesses(&view), view.file().quorums());
        let call = |it| dial::connect(self, &view, Role::Acceptor, it, Topic::Directory);
        let calls = FuturesUnordered::from_iter(acceptors.iter().map(call));
        let agreeing = calls.filter(|it| std::future::ready(it.is_ok())).take(quorums.blocking());
        _ = tokio::time::timeout(START_PATIENCE, agreeing.count()).await;
        if self.is_disowned() { Err(self.disowning()) } else { Ok(()) }
    }

    pub(crate) fn note_life(&self, peer: MemberId, life: Option<u64>) {
        self.lives().send_if_modified(|lives| lives.insert(peer, life) != Some(life));
    }

    fn is_disowned(&self) -> bool {
        let view = self.view();
        let (acceptors, lives) = (witnesses(&view), self.lives().borrow());
        let said = acceptors.iter().filter_map(|it| lives.get(&it.id));
        said.filter(|&&life| check(&view, life).is_err()).count() >= view.file().quorums().prepare()
    }

    fn disowning(&self) -> Error {
        Error::Disowned(self.view().file().data_dir(&self.node.name))
    }
}

/// One for each share number.
fn witnesses(view: &View) -> Vec<Member> {
    view.latest().membership(ShardId(0)).acceptors
}
