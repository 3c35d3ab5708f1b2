//! Checks each call against its client's rights, as the committed configuration has them.
//!
//! This keeper may have been away, so a check alone proves nothing. A write takes the version that
//! it was checked under to its shard, which refuses it if it has a later one. Any other answer, and
//! each page of a watch, is checked again after a read index has confirmed this keeper's version.
//!
//! What is already open ends as soon as this keeper hears of the change. If it ended only when it
//! had something to send, its end would tell of a write.
//!
//! The rules are etcd's. Every key and range counts, in both branches of a transaction and at any
//! depth. A comparison reads, and so does a write that asks for what it replaced.

use std::collections::HashMap;
use std::fmt::Display;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use config::Client;
use etcd_proto::request_op::Request as Operation;
use etcd_proto::{DeleteRangeRequest, PutRequest, TxnRequest, WatchCreateRequest};
use keeper::Refusal;
use keeper_server::{Host, await_configuration};
use net::Proof;
use parking_lot::Mutex;
use records::Request;
use tokio::time::sleep;
use tonic::Status;

use crate::errors;
use crate::sentry::Sentry;

/// A refused client may try again at once, and must not be able to fill the disk with log lines.
const REFUSAL_LOG_INTERVAL: Duration = Duration::from_secs(5);
/// How long a connection that was never admitted stays open, so that its calls are told why.
const DENIED_CONNECTION_LIFETIME: Duration = Duration::from_secs(10);

/// Who is at the other end of a connection.
#[derive(Clone)]
pub struct Caller {
    pub proof: Proof,
    pub address: SocketAddr,
}

/// What a call takes, besides a certificate that the configuration admits.
#[derive(Clone, Copy)]
pub enum Need<'a> {
    Admission,
    Administration,
    /// To read the audit trail.
    Audit,
    /// To be granted one, or to renew or revoke its own.
    Lease,
    Request(&'a Request),
    StaleReads,
    StaleRead(&'a Request),
    Watch(&'a WatchCreateRequest),
}

pub struct Gate {
    host: Host,
    sentry: Arc<Sentry>,
    /// By client, so that one cannot hide another. Only an authority can add a name.
    refusals: Mutex<HashMap<Option<String>, Refusals>>,
}

/// A caller that has passed a check under this version of the configuration.
#[derive(Clone, Copy)]
pub struct Permit<'a> {
    pub caller: &'a Caller,
    pub version: u64,
    /// Whether it has any `put` right.
    pub may_only_put: bool,
    pub may_read_stale: bool,
}

struct Refusals {
    quiet_until: Instant,
    count: u64,
}

/// Holds the right that is lacking, and never the key.
type Verdict = Result<(), &'static str>;

impl Gate {
    pub fn new(host: Host, sentry: Arc<Sentry>) -> Self {
        Self { host, sentry, refusals: Mutex::default() }
    }

    /// A denial is final to a client. So it is given only under a version that some shard confirms as
    /// the latest, and without a leader the answer is that there is none.
    pub async fn check<'a>(
        &self,
        caller: &'a Caller,
        need: Need<'_>,
    ) -> Result<Permit<'a>, Status> {
        if let Some(Ok(permit)) = self.judge(caller, need) {
            return Ok(permit);
        }
        // Boxed, so that every call's task need not have room for it.
        Box::pin(self.catch_up(caller)).await.map_err(errors::refused)?;
        self.check_again(caller, need)
    }

    /// For a call that has passed [`Self::check`], and has since heard from its shard.
    pub fn check_again<'a>(&self, caller: &'a Caller, need: Need) -> Result<Permit<'a>, Status> {
        self.judge(caller, need).expect("the first check waited for one").map_err(|reason| {
            self.log_refusal(Some(caller.proof.cert.bearer.name()), caller.address, reason);
            errors::permission_denied()
        })
    }

    /// Only the shard knows whether a key has a lease, and to take it off that needs `write`.
    pub fn protect_leases(&self, permit: Permit, request: &mut Request) {
        if !permit.may_only_put {
            return;
        }
        let view = self.host.identity().view();
        let client = view.committed().and_then(|it| permit.caller.proof.cert.client(it).ok());
        request.visit_puts(&mut |put| {
            put.may_not_detach = client.is_none_or(|it| !it.write.cover(&put.key, &[]));
        });
    }

    /// Whether checking again could give another verdict.
    pub fn is_outdated(&self, permit: Permit) -> bool {
        self.host.identity().view().directory().version() != Some(permit.version)
    }

    /// Whether [`Self::check`] would pass it without waiting.
    pub fn admits(&self, caller: &Caller) -> bool {
        self.allows(caller, Need::Admission)
    }

    /// Whether the latest version that this keeper has heard of is for it.
    pub fn allows(&self, caller: &Caller, need: Need) -> bool {
        matches!(self.judge(caller, need), Some(Ok(_)))
    }

    /// Whether the latest version that this keeper has heard of is against it.
    pub fn denies(&self, caller: &Caller, need: Need) -> bool {
        matches!(self.judge(caller, need), Some(Err(_)))
    }

    /// For what has passed [`Self::check`]. Returns once this keeper hears of a version that denies it.
    pub async fn until_denied(&self, caller: &Caller, need: Need<'_>) {
        let mut views = self.host.identity().views();
        while !self.denies(caller, need) {
            views.changed().await.expect("the identity has the sender");
        }
    }

    /// Returns once a connection is to end, because its certificate has expired, or has been revoked,
    /// or its client removed.
    pub async fn until_shut_out(&self, caller: &Caller) {
        let expired = self.sentry.until_no(|| caller.proof.time_left());
        let denied = async {
            if self.denies(caller, Need::Admission) {
                sleep(DENIED_CONNECTION_LIFETIME).await;
            }
            self.until_denied(caller, Need::Admission).await
        };
        tokio::select! {
            () = expired => {}
            () = denied => {}
        }
    }

    async fn catch_up(&self, caller: &Caller) -> Result<(), Refusal> {
        let identity = self.host.identity();
        await_configuration(identity, Some(0)).await?;
        // No later version can undo a revocation.
        if caller.proof.cert.is_revoked(identity.view().committed_or_file()) {
            return Ok(());
        }
        self.host.confirm_rights().await
    }

    /// `None` until this keeper has heard of a committed configuration.
    fn judge<'a>(&self, caller: &'a Caller, need: Need) -> Option<Result<Permit<'a>, String>> {
        let view = self.host.identity().view();
        let committed = view.committed()?;
        Some(match caller.proof.cert.client(committed).map(|it| (need.check(it), it)) {
            _ if caller.proof.time_left().is_none() => Err("its certificate has expired".into()),
            Ok((Ok(()), client)) => {
                let (may_only_put, may_read_stale) =
                    (!client.put.is_empty(), client.may_read_stale());
                Ok(Permit { caller, version: committed.version, may_only_put, may_read_stale })
            }
            Ok((Err(right), _)) => Err(format!("it lacks the right to {right}")),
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
            Self::Audit => require(client.may_audit(), "audit"),
            Self::Lease => require(client.admin || !client.write.is_empty(), "hold leases"),
            Self::Administration | Self::Request(Request::Compact(_)) => {
                require(client.admin, "administer")
            }
            Self::Request(Request::Range(range)) => may_read(client, &range.key, &range.range_end),
            Self::Request(Request::Put(put)) => may_put(client, put),
            Self::Request(Request::DeleteRange(delete)) => may_delete(client, delete),
            Self::Request(Request::Txn(txn)) => may_transact(client, txn),
            Self::StaleReads => require(client.may_read_stale(), "read stale records"),
            Self::StaleRead(request) => {
                Need::StaleReads.check(client)?;
                Need::Request(request).check(client)
            }
            Self::Watch(watch) => {
                // It passes erasures, and is told the bounds of large deletes.
                require(client.admin || watch.last_revision <= 0, "watch as a backup does")?;
                may_read(client, &watch.key, &watch.range_end)
            }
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
    // The end of a lease deletes its keys.
    let only_puts = put.lease == 0 && client.put.cover(&put.key, &[]);
    require(only_puts || client.write.cover(&put.key, &[]), "write there")?;
    if put.prev_kv { may_read(client, &put.key, &[]) } else { Ok(()) }
}

fn may_delete(client: &Client, delete: &DeleteRangeRequest) -> Verdict {
    let DeleteRangeRequest { key, range_end, prev_kv } = delete;
    require(client.write.cover(key, range_end), "write there")?;
    if *prev_kv { may_read(client, key, range_end) } else { Ok(()) }
}

fn may_read(client: &Client, key: &[u8], range_end: &[u8]) -> Verdict {
    require(client.read.cover(key, range_end), "read there")
}

fn require(holds: bool, right: &'static str) -> Verdict {
    if holds { Ok(()) } else { Err(right) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_administrator_watches_as_a_backup_does() {
        let may_watch = |admin: bool, last_revision| {
            let client = serde_json::json!({ "name": "a", "read": ["a/"], "admin": admin });
            let watch =
                WatchCreateRequest { key: "a/1".into(), last_revision, ..Default::default() };
            Need::Watch(&watch).check(&serde_json::from_value(client).unwrap()).is_ok()
        };
        assert!(may_watch(false, 0) && may_watch(true, 9) && !may_watch(false, 9));
    }
}
