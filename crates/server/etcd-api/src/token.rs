//! `etcd grpc-proxy` forwards no metadata but `token`, which is for etcd's passwords. So ours may
//! also come in there, as in a URL's query: `blindlog-request-id=...&blindlog-shard=1`.

use std::time::Duration;

use etcd_proto::RequestOp;
use etcd_proto::request_op::Request::RequestRange;
use http::{HeaderName, HeaderValue, Request};
use paxos::ShardId;
use tonic::Status;

use crate::Api;
use crate::connection::Connection;
use crate::metadata::{Metadata, NamedShard, SHARD};
use crate::watch::Library;

const NAMES: [&str; 3] = ["blindlog-request-id", SHARD, "blindlog-user"];

/// It delays the Compact of any program that is [`Library::Bare`], on a connection that is so new.
const COMPACT_PATIENCE: Duration = Duration::from_millis(250);

/// Marks a call that has its shard only in its token.
pub const SHARD_IS_UNPACKED: &str = "blindlog-shard-is-unpacked";

/// Gives `call` the metadata that it has only in its token.
pub fn unpack<Body>(call: &mut Request<Body>) {
    let Some(token) = call.headers().get("token").cloned() else { return };
    // The proxy shares a watch among all who ask for its range, whatever their tokens.
    if call.uri().path() == "/etcdserverpb.Watch/Watch" {
        return;
    }
    if !call.headers().contains_key(SHARD) {
        call.headers_mut().insert(SHARD_IS_UNPACKED, HeaderValue::from_static("true"));
    }
    for (name, value) in form_urlencoded::parse(token.as_bytes()) {
        if let Some(name) = NAMES.into_iter().find(|it| *it == name) {
            let value = HeaderValue::try_from(value.replace(char::is_control, "?"))
                .expect("it has no control characters");
            call.headers_mut().entry(HeaderName::from_static(name)).or_insert(value);
        }
    }
}

/// Whether the proxy keeps a range of its answer for all who ask the same later, whatever their tokens.
pub fn is_cached(request: &records::Request) -> bool {
    let is_range = |it: &RequestOp| matches!(it.request, Some(RequestRange(_)));
    match request {
        records::Request::Txn(txn) => txn.success.iter().chain(&txn.failure).any(is_range),
        request => matches!(request, records::Request::Range(_)),
    }
}

impl Connection {
    /// After a Compact, the proxy itself calls the earlier revisions of every shard compacted. It may
    /// also have dropped the shard that its client named.
    pub async fn check_compact(&self, metadata: &Metadata) -> Result<(), Status> {
        let is_refused = match metadata.shard {
            _ if self.api.cluster.shards().len() == 1 => false,
            NamedShard::InToken(_) => true,
            NamedShard::None => {
                // Only a call with the proxy's own headers can have overtaken its probe.
                let is_bare = metadata.library == Library::Bare;
                let patience = if is_bare { COMPACT_PATIENCE } else { Duration::ZERO };
                metadata.library.may_be_proxy() && self.has_key_of_proxy(patience).await
            }
            NamedShard::Number(_) | NamedShard::Unreadable => false,
        };
        match is_refused {
            true => Err(Status::failed_precondition(
                "blindlog: etcd's proxy would take one shard's Compact for that of all; send it to a \
                 keeper itself, with blindlog-shard or with a certificate that no proxy uses",
            )),
            false => Ok(()),
        }
    }
}

impl Api {
    /// Refuses `request` unless it would go to `shard` anyway, and so get the same answer.
    pub fn as_if_unnamed(
        &self,
        shard: ShardId,
        mut request: records::Request,
    ) -> Result<records::Request, Status> {
        if self.shard_of(&request) != Ok(shard) {
            return Err(Status::failed_precondition(
                "blindlog: through a proxy, a read with blindlog-shard must keep to one partition of \
                 that shard, since the proxy gives its answer to other clients; ask a keeper itself",
            ));
        }
        // Or the shard would pass over the keys that are in others.
        if let records::Request::Range(range) = &mut request {
            range.serializable = false;
        }
        Ok(request)
    }
}
