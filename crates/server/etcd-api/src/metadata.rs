//! What a call's gRPC [`Metadata`] says about how it is to be served.

use http::{HeaderMap, HeaderValue};
use keeper_server::Confirmation;
use parking_lot::Mutex;
use paxos::ShardId;
use records::{Rejection, Request, RequestId};
use store::ClientId;
use tokio::time::Instant;
use tonic::Status;

use crate::audit::User;
use crate::connection::Connection;
use crate::token::SHARD_IS_UNPACKED;
use crate::watch::Library;
use crate::{errors, grpc};

const REQUEST_ID: &str = "blindlog-request-id";
pub const SHARD: &str = "blindlog-shard";
const USER: &str = "blindlog-user";
const USER_BYTES_MAX: usize = 256;

/// The headers that mean something here. One pass over all costs less than looking each up.
#[derive(Default)]
pub struct Fields<'a> {
    /// Of all headers, as HTTP/2 counts them.
    pub bytes: usize,
    pub has_token: bool,
    has_api_version: bool,
    is_shard_unpacked: bool,
    agent: Field<'a>,
    timeout: Field<'a>,
    id: Field<'a>,
    shard: Field<'a>,
    user: Field<'a>,
}

#[derive(Default)]
struct Field<'a> {
    first: Option<&'a HeaderValue>,
    /// Whether a later value differs.
    is_contradicted: bool,
}

#[derive(Clone)]
pub struct Metadata {
    pub shard: NamedShard,
    pub library: Library,
    /// Whether its client sends it again after [`errors::not_begun`], as Go's does.
    pub is_sent_again: bool,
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
    /// One that began after the call arrived. Only a read's first try may use it.
    pub confirmation: &'a Mutex<Option<Confirmation>>,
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

impl<'a> Fields<'a> {
    pub fn of(headers: &'a HeaderMap) -> Self {
        let mut all = Self::default();
        for (name, value) in headers {
            all.bytes += name.as_str().len() + value.len() + 32;
            match name.as_str() {
                "token" => all.has_token = true,
                "client-api-version" => all.has_api_version = true,
                SHARD_IS_UNPACKED => all.is_shard_unpacked = true,
                "user-agent" => all.agent.add(value),
                "grpc-timeout" => all.timeout.add(value),
                REQUEST_ID => all.id.add(value),
                SHARD => all.shard.add(value),
                USER => all.user.add(value),
                _ => {}
            }
        }
        all
    }

    pub fn check_user(&self) -> Result<(), Status> {
        if !self.user.is_contradicted && self.user.first.is_none_or(|it| it.len() <= USER_BYTES_MAX)
        {
            return Ok(());
        }
        Err(Status::invalid_argument(format!(
            "blindlog: a call may have one {USER}, of up to {USER_BYTES_MAX} bytes"
        )))
    }

    pub fn user(&self) -> User {
        User(self.user.first.cloned())
    }

    pub fn library(&self) -> Library {
        Library::named(self.agent.text().unwrap_or_default(), self.has_api_version)
    }

    /// When the client will give up on a call that has just arrived, if it says so.
    pub fn deadline(&self) -> Option<Instant> {
        Instant::now().checked_add(grpc::parse_timeout(self.timeout.text()?)?)
    }

    pub fn metadata(&self) -> Metadata {
        let id = (!self.id.is_contradicted).then(|| self.id.first.cloned());
        Metadata {
            shard: self.shard(),
            library: self.library(),
            is_sent_again: self.has_api_version && self.agent.text().is_some_and(sends_again),
            user: self.user(),
            deadline: self.deadline(),
            id: id.ok_or(Rejection::InvalidId),
        }
    }

    fn shard(&self) -> NamedShard {
        let number = self.shard.text().and_then(|it| it.parse().ok());
        match number.filter(|_| !self.shard.is_contradicted) {
            Some(number) if self.is_shard_unpacked => NamedShard::InToken(number),
            Some(number) => NamedShard::Number(number),
            None if self.shard.first.is_some() => NamedShard::Unreadable,
            None => NamedShard::None,
        }
    }
}

impl<'a> Field<'a> {
    fn add(&mut self, value: &'a HeaderValue) {
        self.is_contradicted |= self.first.is_some_and(|first| first != value);
        self.first.get_or_insert(value);
    }

    fn text(&self) -> Option<&'a str> {
        self.first?.to_str().ok()
    }
}

fn sends_again(agent: &str) -> bool {
    agent.contains("grpc-go") || agent == "blindlog-bench"
}

impl NamedShard {
    pub fn of(headers: &HeaderMap) -> Self {
        Fields::of(headers).shard()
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
