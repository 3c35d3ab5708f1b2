//! Keeps apart the lives of a cluster that was wiped, and set up again from the same bundles.
//!
//! Certificates and signatures hold in both, and neither ballots nor versions say which came first.
//! So a keeper names [its life](membership::Configuration::life) on each link that it has dialled,
//! ahead of every message that it sends once it knows one. The listener reads no further unless that
//! is its own. If it has none, it first notes this one on its disk, for good.
//!
//! A client's write is made only by a keeper that knows its life. So whoever stores or passes on
//! that write belongs to that life, even if the link is older than the life is.
//!
//! The hello names both lives too. That binds nobody, so a keeper can ask before it joins in.

use std::collections::HashMap;
use std::fs::File;
use std::time::Duration;

use bytes::Bytes;
use config::{Cluster, Node, Role};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use membership::View;
use paxos::{Member, MemberId, ShardId};

use crate::dial::Connected;
use crate::frame::Frame;
use crate::{Error, Identity, Result, Topic, dial};

/// The longest that a start waits for acceptors which do not answer.
const START_PATIENCE: Duration = Duration::from_secs(1);
/// No message begins like this: each begins with a varint, and none is so long.
const MARK: &[u8] = &[0xfe; 10];
/// Of an empty file in the data folder. A name does not rot, and needs no room on a full disk.
const EXTENSION: &str = ".life";

/// What each node that has been called said last.
pub(crate) type Lives = HashMap<MemberId, Option<u64>>;

pub(crate) fn check(view: &View, peers: Option<u64>) -> Result<()> {
    if view.is_of_another_life(peers) { Err(Error::OtherLife) } else { Ok(()) }
}

pub(crate) fn frame_naming(life: u64) -> Frame {
    Frame::new(vec![Bytes::from([MARK, &life.to_le_bytes()].concat())]).expect("it is short")
}

/// The life that a frame names, if it is of that kind.
pub fn life_named_by(frame: &[u8]) -> Option<u64> {
    Some(u64::from_le_bytes(frame.strip_prefix(MARK)?.try_into().ok()?))
}

pub(crate) fn note(cluster: &Cluster, node: &str, life: u64) -> Result<()> {
    let folder = cluster.data_dir(node);
    let path = folder.join(format!("{}.{life:016x}{EXTENSION}", cluster.id));
    let create = || {
        folders::create(&folder, folders::PRIVATE)?;
        File::create(&path)?;
        folders::sync(&folder)
    };
    create().map_err(|problem| Error::file(&path, problem))
}

/// If one folder was copied over another there are two, and the directory decides.
pub(crate) fn noted(cluster: &Cluster, node: &str) -> Result<Option<u64>> {
    let prefix = format!("{}.", cluster.id);
    let life_in = |name: &str| {
        u64::from_str_radix(name.strip_prefix(&prefix)?.strip_suffix(EXTENSION)?, 16).ok()
    };
    let folder = cluster.data_dir(node);
    let files = folders::entries(&folder).map_err(|error| Error::file(&folder, error))?;
    let mut lives = files.iter().filter_map(|it| life_in(it.file_name().to_str()?));
    Ok(lives.next().filter(|_| lives.next().is_none()))
}

impl Identity {
    /// For a keeper. Returns once a quorum of each shard's acceptors is of another life, which liars
    /// cannot bring about. No shard can then have saved a write in this one.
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
        if view.life().is_none() {
            return Ok(());
        }
        let nodes = view.latest().nodes().iter().filter(|it| it.role == Role::Acceptor);
        let (acceptors, quorums) = (Vec::from_iter(nodes.map(Node::member)), view.file().quorums());
        let call = |it| {
            let called = dial::connect(self, &view, Role::Acceptor, it, Topic::Directory);
            called.map(move |called| (it.id, called))
        };
        let mut calls = FuturesUnordered::from_iter(acceptors.iter().map(call));
        let ask = async {
            let mut agreeing = Vec::new();
            while let Some((id, called)) = calls.next().await {
                // An empty acceptor links to anyone.
                agreeing
                    .extend(matches!(called, Ok(Connected { life: Some(_), .. })).then_some(id));
                // One provider may run many machines, but only two of any one shard.
                if view.latest().shards().iter().any(|shard| {
                    let witnesses = witnesses(&view, shard.id).into_iter();
                    witnesses.filter(|it| agreeing.contains(&it.id)).count() >= quorums.blocking()
                }) {
                    break;
                }
            }
        };
        _ = tokio::time::timeout(START_PATIENCE, ask).await;
        if self.is_disowned() { Err(self.disowning()) } else { Ok(()) }
    }

    pub(crate) fn note_life(&self, peer: MemberId, life: Option<u64>) {
        self.lives().send_if_modified(|lives| lives.insert(peer, life) != Some(life));
    }

    fn is_disowned(&self) -> bool {
        let view = self.view();
        let (quorum, lives) = (view.file().quorums().prepare(), self.lives().borrow());
        view.latest().shards().iter().all(|shard| {
            let said = witnesses(&view, shard.id).into_iter().filter_map(|it| lives.get(&it.id));
            said.filter(|&&life| check(&view, life).is_err()).count() >= quorum
        })
    }

    fn disowning(&self) -> Error {
        Error::Disowned(self.view().file().data_dir(&self.node.name))
    }
}

/// One for each share number.
fn witnesses(view: &View, shard: ShardId) -> Vec<Member> {
    view.latest().membership(shard).acceptors
}
