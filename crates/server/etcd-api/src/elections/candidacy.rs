//! A [`Candidacy`] is one Lock or Campaign. It runs in a task of its own, so that its key leaves the
//! queue even if the call is given up in an outage.
//!
//! The tries of a call go through the same rounds. In each, the key **enters** under one request id,
//! and **takes** the lead or **leaves** under a second. So all tries agree on which it did: a late one
//! neither enters again after the lead was taken, nor removes the key that another has returned.
//!
//! An even round enters only if the key is absent. Otherwise it is another call's with that lease, and
//! the next round puts it again, unless this call has been given up by then.

use std::future::pending;

use bytes::Bytes;
use etcd_proto::compare::{CompareResult, CompareTarget, TargetUnion};
use etcd_proto::range_request::SortOrder;
use etcd_proto::request_op::Request::{RequestPut, RequestRange, RequestTxn};
use etcd_proto::response_op::Response::{ResponseDeleteRange, ResponseRange};
use etcd_proto::*;
use records::leases::HOME;
use records::leases::steps::{self, Stop};
use tokio::sync::oneshot;
use tonic::{Code, Status};
use trail::Action;

use super::{Election, Found, by_age, created_at, delete, guard, is_passing, operations, txn};
use crate::errors;

/// For a candidate that names no lease, as in etcd.
const DEFAULT_TTL: i64 = 60;
/// The step that grants it. Rounds count theirs from zero.
const GRANTING: u64 = u64::MAX;

/// With a revision at which it leads.
type Won = Result<(LeaderKey, i64), Status>;

struct Candidacy {
    election: Election,
    request: CampaignRequest,
    caller: oneshot::Sender<Won>,
    round: u64,
}

/// A key in the queue.
struct Place {
    record: KeyValue,
    /// False while an earlier call with that lease may be holding the lead by it.
    is_ours: bool,
}

/// Returns once it leads.
pub async fn campaign(election: Election, request: CampaignRequest) -> Won {
    let room = election.connection.quota.call(request.value.len()).ok_or_else(errors::busy)?;
    let (caller, answer) = oneshot::channel();
    tokio::spawn(async move {
        let (_room, mut candidacy) = (room, Candidacy { election, request, caller, round: 0 });
        let won = candidacy.run().await;
        _ = candidacy.caller.send(won);
    });
    answer.await.unwrap_or_else(|_| Err(errors::unknown_outcome()))
}

impl Candidacy {
    async fn run(&mut self) -> Won {
        if self.request.lease == 0 {
            let grant = LeaseGrantRequest { ttl: DEFAULT_TTL, id: 0 };
            let id = self.election.id.map(|it| it.of_step(GRANTING));
            self.request.lease = self.election.connection.grant(grant, id).await?.id;
        }
        while !self.caller.is_closed() {
            let mut place = match self.enter().await {
                Ok(Some(place)) => place,
                Ok(None) => {
                    self.round += 1;
                    continue;
                }
                Err(error) if error.code() == Code::AlreadyExists => {
                    self.pass_compacted_round(error).await?;
                    continue;
                }
                Err(error) => return Err(error),
            };
            let taken = match self.wait(&mut place).await {
                Ok(found) => self.take(&place.record, found).await,
                Err(error) => Err(error),
            };
            match taken {
                Ok(Some(Found { succeeded: true, revision, .. })) => {
                    let KeyValue { key, create_revision: rev, lease, .. } = place.record;
                    return Ok((
                        LeaderKey { name: self.request.name.clone(), key, rev, lease },
                        revision,
                    ));
                }
                Ok(Some(_)) => return Err(expired()),
                Ok(None) => self.begin_again(),
                Err(error) => {
                    let has_left = !place.is_ours || self.leave(&place.record).await;
                    return Err(if has_left { error } else { errors::unknown_outcome() });
                }
            }
        }
        Err(errors::not_begun())
    }

    fn begin_again(&mut self) {
        self.round = (self.round + 1).next_multiple_of(2);
    }

    /// The record of this round's entry is `gone` from the history. What became of it is still known.
    async fn pass_compacted_round(&mut self, gone: Status) -> Result<(), Status> {
        let lost = KeyValue { key: self.key(), create_revision: -1, ..Default::default() };
        let unfound = Found { succeeded: false, revision: 0, responses: Vec::new() };
        if let Some(taken) = self.take(&lost, unfound).await? {
            return Err(if taken.succeeded { gone } else { expired() });
        }
        self.begin_again();
        Ok(())
    }

    fn key(&self) -> Bytes {
        let CampaignRequest { name, lease, .. } = &self.request;
        let suffix = format!("/{}{:x}", if *lease < 0 { "-" } else { "" }, lease.unsigned_abs());
        [name, suffix.as_bytes()].concat().into()
    }

    /// A call without an id gets one here, so that it can learn what became of an entry that timed out.
    async fn enter(&self) -> Result<Option<Place>, Status> {
        let (election, key, lease) = (&self.election, self.key(), self.request.lease);
        let value = self.request.value.clone();
        let put = RequestPut(PutRequest { key: key.clone(), value, lease, ..Default::default() });
        let if_absent = self.round.is_multiple_of(2).then(|| created_at(&key, 0));
        let entry = txn(if_absent, [put, RequestRange(only(&key))]);
        let id = election.id.unwrap_or_else(|| election.new_id()).of_step(2 * self.round);
        let send = || election.transact(&entry, Some(id));
        let entering = async {
            match send().await {
                Err(error) if errors::is_unknown_outcome(&error) => {
                    let sent = election.persist(send, pending()).await;
                    sent.map_err(|later| if is_passing(&later) { error } else { later })
                }
                sent => sent,
            }
        };
        let found = election.audited(Action::Write, (&key, &[]), entering).await?;
        Ok(found.record(1).cloned().map(|record| Place { is_ours: record.version == 1, record }))
    }

    /// Waits until no key is ahead, or its own is gone. It has `succeeded` in the first case.
    async fn wait(&mut self, place: &mut Place) -> Result<Found, Status> {
        let Self { election, request, caller, .. } = self;
        let (KeyValue { key, create_revision, lease, .. }, mut has_waited) = (&place.record, false);
        let ahead = RangeRequest {
            max_create_revision: create_revision - 1,
            keys_only: true,
            ..by_age(&request.name, SortOrder::Descend)
        };
        let look = txn(None, [RequestRange(only(key)), RequestRange(ahead)]);
        while !caller.is_closed() {
            let found =
                election.persist(|| election.transact(&look, None), caller.closed()).await?;
            let succeeded =
                found.record(0).is_some_and(|it| it.create_revision == *create_revision);
            if let Some(ahead) = found.record(1).filter(|_| succeeded) {
                (place.is_ours, has_waited) = (true, true);
                let change =
                    election.await_change((ahead.key.clone(), Bytes::new()), found.revision);
                tokio::select! { change = change => change?, () = caller.closed() => break }
            } else if has_waited
                && succeeded
                && !election.persist(|| election.may_hold(key, *lease), caller.closed()).await?
            {
                // Its key is being deleted.
            } else if !caller.is_closed() {
                return Ok(Found { succeeded, ..found });
            }
        }
        Err(errors::not_begun())
    }

    /// `None` if another try has left first. If another call with that lease has put the key since,
    /// it is put again, so that the other's leaving does not remove it.
    async fn take(&mut self, entered: &KeyValue, found: Found) -> Result<Option<Found>, Status> {
        let is_shared = found.record(0).is_some_and(|it| it.mod_revision != entered.mod_revision);
        if self.election.id.is_none() && !is_shared {
            return Ok(Some(found));
        }
        let key = entered.key.clone();
        let put = PutRequest { key, ignore_value: true, ignore_lease: true, ..Default::default() };
        let changed = Compare { result: CompareResult::NotEqual.into(), ..unchanged(entered) };
        let again = RequestTxn(txn(Some(changed), [RequestPut(put)]));
        let take = txn(Some(created_at(&entered.key, entered.create_revision)), [again]);
        let id = self.settling_id();
        let send = || self.election.transact(&take, id);
        let settled = self.election.persist(send, self.caller.closed()).await?;
        Ok((!has_left(&settled)).then_some(settled))
    }

    /// False if another try has taken the lead, or this keeper stops first.
    async fn leave(&self, entered: &KeyValue) -> bool {
        let (election, key) = (&self.election, &entered.key);
        let leave = TxnRequest {
            failure: operations([RequestRange(RangeRequest { count_only: true, ..only(key) })]),
            ..txn(Some(unchanged(entered)), [delete(key.clone())])
        };
        let leaving = election.persist(|| election.transact(&leave, self.settling_id()), pending());
        election.audited(Action::Delete, (key, &[]), leaving).await.is_ok_and(|it| has_left(&it))
    }

    fn settling_id(&self) -> Option<records::RequestId> {
        self.election.id.map(|it| it.of_step(2 * self.round + 1))
    }
}

impl Election {
    /// Outside the leases' home, a key stays for a moment after its lease has ended.
    async fn may_hold(&self, key: &[u8], lease: i64) -> Result<bool, Status> {
        let courier = self.connection.courier();
        match courier.api.shard_map.shard_of(key) {
            HOME => Ok(true),
            shard => steps::copy(&courier, shard, lease).await.map_err(|stop| match stop {
                Stop::Rejected(rejection) => errors::rejected(rejection),
                Stop::Unanswered(error) => error,
            }),
        }
    }
}

/// Whether this is the answer of either branch of a leaving, and not that of a taking.
fn has_left(settled: &Found) -> bool {
    matches!(settled.responses.first(), Some(ResponseDeleteRange(_) | ResponseRange(_)))
}

fn only(key: &Bytes) -> RangeRequest {
    RangeRequest { key: key.clone(), keys_only: true, ..Default::default() }
}

fn unchanged(record: &KeyValue) -> Compare {
    guard(&record.key, CompareTarget::Mod, TargetUnion::ModRevision(record.mod_revision))
}

fn expired() -> Status {
    Status::unknown("mutex: session is expired")
}
