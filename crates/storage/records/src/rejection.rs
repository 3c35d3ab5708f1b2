//! Why a request was turned down, and how a reply carries that back from the leader.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{ID_BYTES_MAX, KEY_BYTES_MAX, SEPARATORS_MAX};

/// The request changed nothing. Clients match the texts that start with `etcdserver` exactly.
/// It is stored with request ids, by its place in this list, so a new one goes at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Rejection {
    #[error("etcdserver: key is not provided")]
    EmptyKey,
    #[error("etcdserver: key not found")]
    KeyNotFound,
    #[error("etcdserver: value is provided")]
    ValueProvided,
    #[error("etcdserver: lease is provided")]
    LeaseProvided,
    #[error("etcdserver: requested lease not found")]
    LeaseNotFound,
    #[error("etcdserver: invalid sort option")]
    InvalidSort,
    #[error("etcdserver: too many operations in txn request")]
    TooManyOperations,
    #[error("etcdserver: duplicate key given in txn request")]
    DuplicateKey,
    #[error("etcdserver: request is too large")]
    RequestTooLarge,
    #[error("etcdserver: mvcc: required revision has been compacted")]
    Compacted,
    #[error("etcdserver: mvcc: required revision is a future revision")]
    FutureRevision,
    #[error("etcdserver: mvcc: database space exceeded")]
    NoSpace,
    #[error("blindlog: a key may have at most {KEY_BYTES_MAX} bytes")]
    KeyTooLong,
    #[error("blindlog: the response would be too large; use a limit or a narrower range")]
    ResponseTooLarge,
    #[error("blindlog: too many keys for one request; split it into narrower ranges")]
    TooManyKeys,
    #[error("blindlog: malformed request")]
    Malformed,
    #[error(
        "blindlog: the request spans shards, or partitions that could be in different ones; keep it \
         within one partition, or make a range `serializable` (etcdctl: --consistency=s) and free of \
         revisions, to read each shard in turn, or name one shard in the metadata `blindlog-shard`"
    )]
    SpansShards,
    #[error("blindlog: each shard has revisions of its own, and compacts its history by itself")]
    CompactsShards,
    /// The leader has got further over a range of deleted keys, and wants the command again.
    #[error(
        "blindlog: too many keys were deleted in that range of late; split it into narrower ranges"
    )]
    Unfinished,
    #[error(
        "blindlog: with shards and no partition_depth, a key may have at most {SEPARATORS_MAX} slashes"
    )]
    KeyTooDeep,
    #[error("blindlog: a write may have one blindlog-request-id, of 1 to {ID_BYTES_MAX} bytes")]
    InvalidId,
    #[error("blindlog: this request id was already used for a different request")]
    IdReused,
    /// An earlier try was carried out.
    #[error(
        "blindlog: the request with this id was already carried out (revision {revision}, \
         succeeded {succeeded}), but its answer was too large to keep, or has been compacted"
    )]
    AnswerGone { revision: i64, succeeded: bool },
    #[error(
        "blindlog: this request id is older than those that are remembered, so an earlier try may \
         or may not have been carried out; if the id is new, check the client's clock"
    )]
    IdTooOld,
    #[error("blindlog: too many request ids are being remembered; try again later")]
    TooManyIds,
    #[error("blindlog: the cluster is being filled by an import or a restore, and is not open yet")]
    Loading,
    #[error("blindlog: the cluster is not empty")]
    NotEmpty,
    #[error("blindlog: another run has taken over the filling of this cluster")]
    LoadTakenOver,
    #[error("blindlog: a row or a step does not follow from those that were loaded before it")]
    LoadOutOfOrder,
    #[error("blindlog: a large range is being deleted there; try again when that has ended")]
    Deleting,
    #[error("etcdserver: lease already exists")]
    LeaseExists,
    #[error("etcdserver: too large lease TTL")]
    LeaseTooLong,
    #[error("blindlog: this lease has as many keys as one revision can delete; use another")]
    LeaseFull,
    #[error("etcdserver: permission denied")]
    LeaseOfAnother,
    /// The shard needs [a copy](crate::leases) of this lease first.
    #[error("etcdserver: requested lease not found")]
    LeaseNotCopied(i64),
    #[error(
        "blindlog: that revision lies within a large delete of this range; read at {before} or \
         earlier, or at {last} or later"
    )]
    WithinDelete { before: i64, last: i64 },
    #[error(
        "blindlog: this request id was made over half a year ahead of the leader's clock; check the \
         client's clock and the keepers'"
    )]
    IdAhead,
}

impl Rejection {
    /// Whether the same request may get on in another try. Such an answer is not remembered.
    pub fn is_lack(self) -> bool {
        use Rejection::*;
        matches!(
            self,
            NoSpace
                | ResponseTooLarge
                | TooManyKeys
                | Unfinished
                | TooManyIds
                | Loading
                | Deleting
                | LeaseNotCopied(_)
        )
    }
}

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error(transparent)]
    Rejected(#[from] Rejection),
    /// This keeper's store is at fault, and the request is not.
    #[error(transparent)]
    Fault(store::Error),
}

impl From<store::Error> for Failure {
    fn from(error: store::Error) -> Self {
        match error {
            store::Error::TooMuchWork => Rejection::TooManyKeys.into(),
            store::Error::Unfinished => Rejection::Unfinished.into(),
            fault => Self::Fault(fault),
        }
    }
}

impl Failure {
    /// For housekeeping, which asks for nothing that could be rejected.
    pub(crate) fn into_fault(self) -> store::Error {
        match self {
            Self::Fault(fault) => fault,
            Self::Rejected(_) => crate::rows::inconsistent(),
        }
    }
}

/// A reply opens with one of these. After `Ok` comes etcd's response.
type Verdict = Result<(), Rejection>;

/// Turns the reply to a command into etcd's encoded response, without copying it. `None` if it
/// is no reply of ours.
pub fn decode_reply(reply: Bytes) -> Option<Result<Bytes, Rejection>> {
    let (verdict, response) = postcard::take_from_bytes::<Verdict>(&reply).ok()?;
    Some(verdict.map(|()| reply.slice_ref(response)))
}

pub(crate) fn accept(response: &impl prost::Message) -> Bytes {
    let mut reply = open_reply(Ok(()), response.encoded_len());
    response.encode_raw(&mut reply);
    reply.into()
}

pub(crate) fn accept_encoded(response: &[u8]) -> Bytes {
    let mut reply = open_reply(Ok(()), response.len());
    reply.extend_from_slice(response);
    reply.into()
}

pub(crate) fn reject(rejection: Rejection) -> Bytes {
    open_reply(Err(rejection), 0).into()
}

/// Whoever may have written must undo that if the reply is a rejection.
pub(crate) fn into_reply(outcome: Result<Bytes, Failure>) -> Result<Bytes, store::Error> {
    match outcome {
        Ok(reply) => Ok(reply),
        Err(Failure::Rejected(Rejection::NoSpace)) => {
            Err(store::Error::Refused(store::Lack::Space))
        }
        Err(Failure::Rejected(rejection)) => Ok(reject(rejection)),
        Err(Failure::Fault(fault)) => Err(fault),
    }
}

fn open_reply(verdict: Verdict, response_bytes: usize) -> Vec<u8> {
    postcard::to_extend(&verdict, Vec::with_capacity(1 + response_bytes)).expect("a Vec has room")
}
