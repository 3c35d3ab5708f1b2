//! The steps between shards by which a [`Task`] is done.
//!
//! Each shard's leader does its stored tasks, and a call that waits for one takes the same steps to
//! save time. So any step may be repeated, come late or never come.

use futures_util::future::try_join_all;
use paxos::ShardId;

use super::{Call, HOME, Reply, Task};
use crate::Rejection;

/// A cluster, as one keeper reaches it.
pub trait Shards: Sync {
    /// Why a call has no answer. It may still take effect.
    type Silence: Send;

    fn call(
        &self,
        shard: ShardId,
        call: Call,
    ) -> impl Future<Output = Result<Reply, Stop<Self::Silence>>> + Send;

    /// All but the home.
    fn others(&self) -> Vec<ShardId>;
}

#[derive(Debug, PartialEq)]
pub enum Stop<Silence> {
    Rejected(Rejection),
    Unanswered(Silence),
}

type Stepped<T, S> = Result<T, Stop<<S as Shards>::Silence>>;

/// Gives `shard` a copy that takes keys, and returns true, unless the lease does not exist. While it
/// is closing, this is rejected as [`Rejection::Deleting`].
pub async fn copy<S: Shards>(shards: &S, shard: ShardId, id: i64) -> Stepped<bool, S> {
    loop {
        match shards.call(shard, Call::Ask { id }).await?.task {
            Some(task) if task.is_over => _ = end_all(shards, shard, &task).await?,
            Some(task) => return tell(shards, shard, id, task.ticket).await,
            None => return Ok(true),
        }
    }
}

/// Takes the home's reply to a [`Call::Revoke`]. Once the keys are gone in every shard, it returns the
/// home's revision.
pub async fn finish_revoke<S: Shards>(shards: &S, reply: &Reply) -> Stepped<i64, S> {
    let revision = match &reply.task {
        Some(task) => close(shards, task).await?,
        None => reply.revision,
    };
    reply.leases.first().map(|_| revision).ok_or(Stop::Rejected(Rejection::LeaseNotFound))
}

/// Does a task that `shard` has stored.
pub async fn settle<S: Shards>(shards: &S, shard: ShardId, task: &Task) -> Stepped<(), S> {
    match shard {
        HOME => close(shards, task).await.map(drop),
        _ if task.is_over => end_all(shards, shard, task).await.map(drop),
        _ => tell(shards, shard, task.id, task.ticket).await.map(drop),
    }
}

pub fn with_copies(shards: &impl Shards, copies: &Option<Vec<ShardId>>) -> Vec<ShardId> {
    copies.clone().unwrap_or_else(|| shards.others())
}

/// No copy takes keys any more by the time that the home lets anyone see the end. Returns its revision.
async fn close<S: Shards>(shards: &S, task: &Task) -> Stepped<i64, S> {
    let copies = with_copies(shards, &task.copies);
    let doubt = Call::Doubt { id: task.id, revoker: task.revoker.clone() };
    try_join_all(copies.clone().into_iter().map(|shard| shards.call(shard, doubt.clone()))).await?;
    let at_home = shards.call(HOME, task.end()).await?;
    let may_be_renewed = at_home.leases.is_empty() && task.revoker.is_empty();
    if !may_be_renewed {
        try_join_all(copies.into_iter().map(|shard| end_all(shards, shard, task))).await?;
    }
    match at_home.task {
        Some(_) => end_all(shards, HOME, task).await,
        None => Ok(at_home.revision),
    }
}

/// Returns whether the lease exists.
async fn tell<S: Shards>(shards: &S, shard: ShardId, id: i64, ticket: u64) -> Stepped<bool, S> {
    let Reply { leases, grant, .. } = shards.call(HOME, Call::Share { id, with: shard }).await?;
    let left_ms = leases.first().map(|it| it.left_ms);
    shards.call(shard, Call::Copy { id, left_ms, grant, ticket }).await?;
    Ok(left_ms.is_some())
}

/// Returns the shard's revision.
async fn end_all<S: Shards>(shards: &S, shard: ShardId, task: &Task) -> Stepped<i64, S> {
    loop {
        if let Reply { task: None, revision, .. } = shards.call(shard, task.end()).await? {
            return Ok(revision);
        }
    }
}

impl Task {
    fn end(&self) -> Call {
        Call::End { id: self.id, grant: self.grant, ticket: self.ticket }
    }
}
