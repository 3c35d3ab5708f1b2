//! Checks each call against its client's rights, as the committed configuration has them.
//!
//! This keeper may have been away, so a check alone proves nothing. A write takes the version that
//! it was checked under to its shard, which refuses it if it has a later one. A read, and each page
//! of a watch, is checked again once this keeper has the version of the state that it came from.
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
use keeper_server::{Host, await_configuration};
use net::Proof;
use parking_lot::Mutex;
use records::Request;
use tonic::Status;

use crate::errors;

/// A refused client may try again at once, and must not be able to fill the disk with log lines.
const REFUSAL_LOG_INTERVAL: Duration = Duration::from_secs(5);
/// How long a refusal waits to hear whether the right has just been granted.
const CONFIRM_PATIENCE: Duration = Duration::from_secs(1);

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
    host: Host,
    /// When the last confirmation began. One at a time, so that refused clients cannot crowd reads.
    confirmed_at: tokio::sync::Mutex<Instant>,
    /// By client, so that one cannot hide another. Only an authority can add a name.
    refusals: Mutex<HashMap<Option<String>, Refusals>>,
}

/// A caller that has passed a check under this version of the configuration.
#[derive(Clone, Copy)]
pub struct Permit<'a> {
    pub caller: &'a Caller,
    pub version: u64,
}

struct Refusals {
    quiet_until: Instant,
    count: u64,
}

/// Holds the right that is lacking, and never the key.
type Verdict = Result<(), &'static str>;

impl Gate {
    pub fn new(host: Host) -> Self {
        Self { host, confirmed_at: Instant::now().into(), refusals: Mutex::default() }
    }

    pub async fn check<'a>(
        &self,
        caller: &'a Caller,
        need: Need<'_>,
    ) -> Result<Permit<'a>, Status> {
        match self.judge(caller, need) {
            Some(Ok(permit)) => Ok(permit),
            // Boxed, so that every call's task need not have room for it.
            _ => Box::pin(self.check_thoroughly(caller, need)).await,
        }
    }

    /// Checks again, if the configuration has changed.
    pub async fn renew(&self, permit: &mut Permit<'_>, need: Need<'_>) -> Result<(), Status> {
        if self.host.identity().view().directory().version() != Some(permit.version) {
            *permit = self.check(permit.caller, need).await?;
        }
        Ok(())
    }

    async fn check_thoroughly<'a>(
        &self,
        caller: &'a Caller,
        need: Need<'_>,
    ) -> Result<Permit<'a>, Status> {
        let (identity, badge) = (self.host.identity(), &caller.proof.badge);
        await_configuration(identity, Some(0)).await.map_err(errors::refused)?;
        // A revocation is final.
        if !identity.view().committed_or_file().revoked_keys.contains(&badge.key) {
            _ = tokio::time::timeout(CONFIRM_PATIENCE, self.confirm(Instant::now())).await;
        }
        self.judge(caller, need).expect("there is a configuration").map_err(|reason| {
            self.log_refusal(Some(badge.bearer.name()), caller.address, reason);
            errors::permission_denied()
        })
    }

    async fn confirm(&self, as_of: Instant) {
        let mut confirmed_at = self.confirmed_at.lock().await;
        if *confirmed_at < as_of {
            let began = Instant::now();
            _ = self.host.confirm_configuration().await;
            *confirmed_at = began;
        }
    }

    /// `None` until this keeper has heard of a committed configuration.
    fn judge<'a>(&self, caller: &'a Caller, need: Need) -> Option<Result<Permit<'a>, String>> {
        let view = self.host.identity().view();
        let committed = view.committed()?;
        Some(match caller.proof.badge.client(committed).map(|client| need.check(client)) {
            Ok(Ok(())) => Ok(Permit { caller, version: committed.version }),
            Ok(Err(right)) => Err(format!("it lacks the right to {right}")),
            Err(error) => Err(error.to_string()),
        })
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
