//! What a call's gRPC [`Metadata`] says about how it is to be served.

use http::{HeaderMap, HeaderValue};
use paxos::ShardId;
use records::{Rejection, Request, RequestId};
use store::ClientId;
use tokio::time::Instant;
use tonic::Status;

use crate::audit::User;
use crate::connection::Connection;
use crate::watch::Library;
use crate::{errors, grpc};

const REQUEST_ID: &str = "blindlog-request-id";
pub const SHARD: &str = "blindlog-shard";

pub struct Metadata {
    pub shard: NamedShard,
    pub library: Library,
    pub user: User,
    pub deadline: Option<Instant>,
    /// An error if the call has several that differ.
    id: Result<Option<HeaderValue>, Rejection>,
}

/// What a call brings besides its request.
#[derive(Clone, Copy)]
pub struct Terms<'a> {
    pub deadline: Option<Instant>,
    /// From [`Metadata::request_ids`].
    pub ids: &'a [RequestId],
    pub shard: NamedShard,
    pub witness: &'a trail::Witness,
}

/// The one shard whose keys a request or watch is to concern, as the call names it.
#[derive(Clone, Copy)]
pub enum NamedShard {
    None,
    Number(u16),
    /// Only in the [token](crate::token), so the call has come through a proxy.
    InToken(u16),
    Unreadable,
}

impl NamedShard {
    pub fn of(headers: &HeaderMap) -> Self {
        let mut all = headers.get_all(SHARD).iter();
        let Some(first) = all.next() else { return Self::None };
        let number = first.to_str().ok().and_then(|it| it.parse().ok());
        let is_unpacked = headers.contains_key(crate::token::SHARD_IS_UNPACKED);
        let named = if is_unpacked { Self::InToken } else { Self::Number };
        number.filter(|_| all.all(|it| it == first)).map_or(Self::Unreadable, named)
    }

    pub fn in_cluster(self, cluster: &config::Cluster) -> Result<Option<ShardId>, Status> {
        match (self, cluster.shards().len() - 1) {
            (Self::None, _) => Ok(None),
            (Self::Number(it) | Self::InToken(it), last) if usize::from(it) <= last => {
                Ok(Some(ShardId(it)))
            }
            (_, last) => Err(Status::invalid_argument(format!(
                "blindlog: a call may have one {SHARD}, a number from 0 to {last}"
            ))),
        }
    }
}

impl Metadata {
    pub fn of(headers: &HeaderMap) -> Self {
        let mut ids = headers.get_all(REQUEST_ID).iter();
        let first = ids.next();
        let id =
            if ids.all(|id| Some(id) == first) { Ok(first) } else { Err(Rejection::InvalidId) };
        let (library, deadline) = (Library::of(headers), grpc::deadline(headers));
        Self {
            shard: NamedShard::of(headers),
            user: User::of(headers),
            library,
            deadline,
            id: id.map(|id| id.cloned()),
        }
    }

    /// For a write of the Lease, Lock or Election service.
    pub(crate) fn id_of_call(
        &self,
        Connection { caller, quota, .. }: &Connection,
        method: &str,
        request: &impl prost::Message,
    ) -> Result<Option<RequestId>, Status> {
        let Some(id) = self.id.as_ref().map_err(|&it| errors::rejected(it))? else {
            return Ok(None);
        };
        let client = (caller.proof.cert.bearer.name(), quota.client);
        let call = [method.as_bytes(), &request.encode_to_vec()].concat();
        RequestId::of_call(client, id.as_bytes(), &call).map(Some).map_err(errors::rejected)
    }

    /// The forms of a write's id, if it has one. Each is tried if the one before is said to be
    /// another request's.
    ///
    /// A request is known by its fixed encoding, since libraries order fields differently. Release
    /// 0.2.0 stored it under the `message` that came.
    pub fn request_ids(
        &self,
        client: (&str, ClientId),
        request: &Request,
        message: &[u8],
    ) -> Result<Vec<RequestId>, Rejection> {
        let Some(id) = self.id.as_ref().map_err(|&rejection| rejection)? else {
            return Ok(Vec::new());
        };
        let fixed = &request.message()[..];
        let mut forms = vec![fixed, message];
        forms.dedup();
        forms.iter().map(|it| RequestId::new(client, id.as_bytes(), request, it)).collect()
    }
}
