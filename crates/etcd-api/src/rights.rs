//! Checks each call against its client's rights, as the configuration has them at that moment.
//!
//! The rules are etcd's. Every key and range counts, in both branches of a transaction and at any
//! depth. A comparison reads, and so does a write that asks for what it replaced.

use std::collections::HashMap;
use std::fmt::Display;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use config::Client;
use etcd_proto::request_op::Request as Operation;
use etcd_proto::{DeleteRangeRequest, PutRequest, TxnRequest, WatchCreateRequest};
use net::{Identity, Proof};
use parking_lot::Mutex;
use records::Request;
use tonic::Status;

use crate::errors;

/// A refused client may try again at once, and must not be able to fill the disk with log lines.
const REFUSAL_LOG_INTERVAL: Duration = Duration::from_secs(5);

/// Who is at the other end of a connection.
pub struct Caller {
    pub proof: Proof,
    pub address: SocketAddr,
}

/// What a call takes, besides a certificate that the configuration admits.
#[derive(Clone, Copy)]
pub enum Need<'a> {
    Admission,
    Administration,
    Request(&'a Request),
    Watch(&'a WatchCreateRequest),
}

pub struct Gate {
    pub identity: Identity,
    /// By client, so that one cannot hide another. Only an authority can add a name.
    refusals: Mutex<HashMap<Option<String>, Refusals>>,
}

struct Refusals {
    quiet_until: Instant,
    count: u64,
}

/// Holds the right that is lacking, and never the key.
type Verdict = Result<(), &'static str>;

impl Gate {
    pub fn new(identity: Identity) -> Self {
        Self { identity, refusals: Mutex::default() }
    }

    pub fn check(&self, caller: &Caller, need: Need) -> Result<(), Status> {
        let badge = &caller.proof.badge;
        let reason = match badge.client(&self.identity.cluster()).map(|client| need.check(client)) {
            Ok(Ok(())) => return Ok(()),
            Ok(Err(right)) => format!("it lacks the right to {right}"),
            Err(error) => error.to_string(),
        };
        self.log_refusal(Some(badge.bearer.name()), caller.address, reason);
        Err(errors::permission_denied())
    }

    pub fn log_refusal(&self, client: Option<&str>, from: SocketAddr, reason: impl Display) {
        let (mut all, now) = (self.refusals.lock(), Instant::now());
        let first = Refusals { quiet_until: now, count: 0 };
        let refusals = all.entry(client.map(str::to_owned)).or_insert(first);
        refusals.count += 1;
        if now >= refusals.quiet_until {
            refusals.quiet_until = now + REFUSAL_LOG_INTERVAL;
            let refusals_so_far = refusals.count;
            drop(all);
            tracing::warn!(client, %from, refusals_so_far, "refused a client: {reason}");
        }
    }
}

impl Need<'_> {
    fn check(self, client: &Client) -> Verdict {
        match self {
            Self::Admission => Ok(()),
            Self::Administration | Self::Request(Request::Compact(_)) => {
                require(client.admin, "administer")
            }
            Self::Request(Request::Range(range)) => may_read(client, &range.key, &range.range_end),
            Self::Request(Request::Put(put)) => may_put(client, put),
            Self::Request(Request::DeleteRange(delete)) => may_delete(client, delete),
            Self::Request(Request::Txn(txn)) => may_transact(client, txn),
            Self::Watch(watch) => may_read(client, &watch.key, &watch.range_end),
        }
    }
}

fn may_transact(client: &Client, txn: &TxnRequest) -> Verdict {
    txn.compare.iter().try_for_each(|it| may_read(client, &it.key, &it.range_end))?;
    txn.success.iter().chain(&txn.failure).try_for_each(|operation| match &operation.request {
        Some(Operation::RequestRange(range)) => may_read(client, &range.key, &range.range_end),
        Some(Operation::RequestPut(put)) => may_put(client, put),
        Some(Operation::RequestDeleteRange(delete)) => may_delete(client, delete),
        Some(Operation::RequestTxn(inner)) => may_transact(client, inner),
        None => Ok(()),
    })
}

fn may_put(client: &Client, put: &PutRequest) -> Verdict {
    may_write(client, &put.key, &[], put.prev_kv)
}

fn may_delete(client: &Client, delete: &DeleteRangeRequest) -> Verdict {
    may_write(client, &delete.key, &delete.range_end, delete.prev_kv)
}

fn may_write(client: &Client, key: &[u8], range_end: &[u8], returns_old: bool) -> Verdict {
    require(client.write.cover(key, range_end), "write there")?;
    if returns_old { may_read(client, key, range_end) } else { Ok(()) }
}

fn may_read(client: &Client, key: &[u8], range_end: &[u8]) -> Verdict {
    require(client.read.cover(key, range_end), "read there")
}

fn require(holds: bool, right: &'static str) -> Verdict {
    if holds { Ok(()) } else { Err(right) }
}
