//! A [`Candidacy`] is one Lock or Campaign. It runs in a task of its own, so that its key leaves the
//! queue even if the call is given up in an outage.
//!
//! The tries of a call go through the same rounds. In each, the key **enters** under one request id,
//! and **takes** the lead or **leaves** under a second. So all tries agree on which it did: a late one
//! neither enters again after the lead was taken, nor removes the key that another has returned.
//!
//! The try that takes the lead may be given up before it can say so. It then leaves under a third id.
//! Any other try must take the lead under that id too before it answers, so only one of them succeeds.
//!
//! An entry may arrive long after its call was given up. So it changes no key that was put since the
//! round before, and the first round changes none at all. `records/leases/claims.rs` decides whether a
//! leaving deletes a key that other calls with that lease share.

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
use trail::{Action, Witness};

use super::queues::Listing;
use super::{
    Election, Found, by_age, candidates, created_at, delete, guard, is_passing, operations, txn,
};
use crate::connection::Connection;
use crate::errors;
use crate::rights::Need;

/// For a candidate that names no lease, as in etcd.
const DEFAULT_TTL: i64 = 60;
/// The step that grants it. Rounds count theirs from zero.
const GRANTING: u64 = u64::MAX;

/// A round's steps, each with an id of its own.
#[derive(Clone, Copy)]
enum Step {
    Entering,
    Settling,
    Confirming,
}

/// With a revision at which it leads.
type Won = Result<(LeaderKey, i64), Status>;

struct Candidacy {
    election: Election,
    request: CampaignRequest,
    caller: oneshot::Sender<Won>,
    /// Tells this try from the others.
    claimant: u64,
    round: u64,
    /// The revision at which the last round found the key in its way, or else zero.
    seen: i64,
}

/// A key in the queue.
struct Place {
    record: KeyValue,
    /// False while an earlier call with that lease may be holding the lead by it. That counts only
    /// for a key without claims.
    is_ours: bool,
}

/// What a waiter has learned of its queue.
enum Sight {
    /// At this revision its own key was there, with this one ahead.
    Behind(Bytes, i64),
    /// No key is ahead of its own, or its own is gone. It has `succeeded` in the first case.
    Settled(Found),
}

/// Returns once it leads.
pub async fn campaign(election: Election, request: CampaignRequest) -> Won {
    let room = election.connection.quota.call(request.value.len()).ok_or_else(errors::busy)?;
    let (caller, answer) = oneshot::channel();
    let (here, (prefix, _)) = (election.clone(), candidates(&request.name));
    tokio::spawn(async move {
        let _room = room;
        let mut candidacy = Candidacy {
            election,
            request,
            caller,
            claimant: rand::random_range(1..u64::MAX),
            round: 0,
            seen: 0,
        };
        let won = candidacy.run().await;
        _ = candidacy.caller.send(won);
    });
    tokio::select! {
        biased;
        won = answer => won.unwrap_or_else(|_| Err(errors::unknown_outcome())),
        // Its key can leave only once this keeper is back, so the client must ask another for it.
        () = here.until_cut_off(&prefix) => Err(errors::unknown_outcome()),
    }
}

impl Step {
    fn number_in(self, round: u64) -> u64 {
        3 * round + self as u64
    }
}

impl Candidacy {
    async fn run(&mut self) -> Won {
        if self.request.lease == 0 {
            let grant = LeaseGrantRequest { ttl: DEFAULT_TTL, id: 0 };
            let id = self.election.id.map(|it| it.of_step(GRANTING));
            self.request.lease =
                self.election.connection.grant(grant, id, &Witness::default()).await?.id;
        }
        while !self.caller.is_closed() {
            let entered = self.enter().await;
            if self.skip_rounds(&entered).await {
                continue;
            }
            let mut place = match entered {
                Ok(found) => match found.record(1).cloned() {
                    Some(record) => Place { is_ours: record.version == 1, record },
                    None => {
                        (self.round, self.seen) = (self.round + 1, found.revision);
                        continue;
                    }
                },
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
            let taken = if self.caller.is_closed() { Err(errors::not_begun()) } else { taken };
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
                    let has_left = self.leave(&place).await;
                    return Err(if has_left { error } else { errors::unknown_outcome() });
                }
            }
        }
        Err(errors::not_begun())
    }

    /// If another try has `entered` the first round, this goes on to the last. Returns whether that is
    /// a later one.
    async fn skip_rounds(&mut self, entered: &Result<Found, Status>) -> bool {
        let is_repeated = match entered {
            Ok(found) => found.claimant != self.claimant,
            Err(error) => error.code() == Code::AlreadyExists,
        };
        let Some(id) = self.election.id.filter(|_| self.round == 0 && is_repeated) else {
            return false;
        };
        let id_of = |round| id.of_step(Step::Entering.number_in(round));
        // Should that fail, it goes through them all.
        self.round = self.election.last_round(&self.key(), id_of).await.unwrap_or(0);
        self.round > 0
    }

    fn begin_again(&mut self) {
        (self.round, self.seen) = (self.round + 1, 0);
    }

    /// The record of this round's entry is `gone` from the history. What became of it is still known.
    async fn pass_compacted_round(&mut self, gone: Status) -> Result<(), Status> {
        let lost = KeyValue { key: self.key(), create_revision: -1, ..Default::default() };
        if let Some(taken) = self.take(&lost, Found::default()).await? {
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
    /// Once the call is given up or denied, it asks that with an entry which cannot succeed.
    async fn enter(&self) -> Result<Found, Status> {
        let (election, key, lease) = (&self.election, self.key(), self.request.lease);
        let value = self.request.value.clone();
        let put = RequestPut(PutRequest { key: key.clone(), value, lease, ..Default::default() });
        let entry = |below| {
            let guard =
                Compare { result: CompareResult::Less.into(), ..self.claim(put_at(&key, below)) };
            txn(Some(guard), [put.clone(), RequestRange(only(&key))])
        };
        let (entry, void) = (entry(self.seen + 1), entry(0));
        let id = election
            .id
            .unwrap_or_else(|| election.new_id())
            .of_step(Step::Entering.number_in(self.round));
        let entering = |witness| async move {
            let send = || election.transact(&entry, Some(id), &witness);
            let repeat = || async {
                if !self.caller.is_closed() {
                    match send().await {
                        Err(error) if error.code() == Code::PermissionDenied => {}
                        sent => return sent,
                    }
                }
                election.retract(&void, Some(id), &witness).await
            };
            match send().await {
                Err(error) if errors::is_unknown_outcome(&error) => {
                    let sent = election.persist(repeat, pending()).await;
                    sent.map_err(|later| if is_passing(&later) { error } else { later })
                }
                sent => sent,
            }
        };
        election.audited(Action::Write, (&key, &[]), entering).await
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
        let Connection { api, caller: client, .. } = &*election.connection;
        let (mut seen, mut may_share) = (create_revision - 1, true);
        while !caller.is_closed() {
            let shared = tokio::select! {
                sight = election.look_in_turn(&request.name, &look, &place.record, seen), if may_share => sight,
                () = caller.closed(), if may_share => break,
                else => None,
            };
            let sight = match shared {
                Some(sight) => sight,
                None => {
                    election
                        .persist(|| election.look(&look, &place.record), caller.closed())
                        .await?
                }
            };
            match sight {
                Sight::Behind(ahead, revision) => {
                    (place.is_ours, has_waited, seen, may_share) = (true, true, revision, true);
                    let request = records::Request::Txn(look.clone());
                    tokio::select! {
                        change = election.await_change(&ahead, revision) => change?,
                        change = election.await_change(key, revision) => change?,
                        // Only a look of its own checks its rights.
                        () = api.gate.until_denied(client, Need::Request(&request)) => may_share = false,
                        () = caller.closed() => break,
                    }
                }
                Sight::Settled(found) => {
                    let is_being_deleted = has_waited
                        && found.succeeded
                        && !election
                            .persist(|| election.may_hold(key, *lease), caller.closed())
                            .await?;
                    if !is_being_deleted && !caller.is_closed() {
                        return Ok(found);
                    }
                }
            }
        }
        Err(errors::not_begun())
    }

    /// `None` if another try has left first.
    async fn take(&mut self, entered: &KeyValue, found: Found) -> Result<Option<Found>, Status> {
        if self.election.id.is_none() {
            return Ok(Some(found));
        }
        let key = entered.key.clone();
        let put = PutRequest { key, ignore_value: true, ignore_lease: true, ..Default::default() };
        let again = RequestTxn(txn(Some(never(&entered.key)), [RequestPut(put)]));
        let take =
            txn(Some(self.claim(created_at(&entered.key, entered.create_revision))), [again]);
        let taken = self.settle(&take, Step::Settling).await?;
        let is_anothers = taken.claimant != self.claimant;
        let is_left = has_left(&taken)
            || taken.succeeded
                && is_anothers
                && has_left(&self.settle(&take, Step::Confirming).await?);
        Ok((!is_left).then_some(taken))
    }

    async fn settle(&mut self, take: &TxnRequest, step: Step) -> Result<Found, Status> {
        let id = self.id_of(step);
        let unaudited = &Witness::default();
        self.election
            .persist(|| self.election.transact(take, id, unaudited), self.caller.closed())
            .await
    }

    /// False if another try has taken the lead, or this keeper stops first.
    async fn leave(&self, Place { record, is_ours }: &Place) -> bool {
        let (election, key) = (&self.election, &record.key);
        let mut leave = TxnRequest {
            failure: operations([RequestRange(RangeRequest { count_only: true, ..only(key) })]),
            ..txn(Some(self.claim(put_at(key, record.mod_revision))), [delete(key.clone())])
        };
        leave.compare.extend((!is_ours).then(|| never(key)));
        let leave = &leave;
        let leaving = |witness| async move {
            let witness = &witness;
            let send = |step| {
                election
                    .persist(move || election.retract(leave, self.id_of(step), witness), pending())
            };
            match send(Step::Settling).await? {
                taken if !has_left(&taken) && taken.claimant == self.claimant => {
                    send(Step::Confirming).await
                }
                settled => Ok(settled),
            }
        };
        election.audited(Action::Delete, (key, &[]), leaving).await.is_ok_and(|it| has_left(&it))
    }

    fn claim(&self, guard: Compare) -> Compare {
        Compare { claimant: self.claimant, ..guard }
    }

    fn id_of(&self, step: Step) -> Option<records::RequestId> {
        self.election.id.map(|it| it.of_step(step.number_in(self.round)))
    }
}

impl Election {
    /// `look` reads the `own` key, and the one ahead of it.
    async fn look(&self, look: &TxnRequest, own: &KeyValue) -> Result<Sight, Status> {
        let found = self.transact(look, None, &Witness::default()).await?;
        let succeeded = found.record(0).is_some_and(|it| it.create_revision == own.create_revision);
        Ok(match found.record(1).filter(|_| succeeded) {
            Some(ahead) => Sight::Behind(ahead.key.clone(), found.revision),
            None => Sight::Settled(Found { succeeded, ..found }),
        })
    }

    /// One try at a sight from after revision `seen`. It is [shared](super::queues) if others are looking too.
    async fn look_in_turn(
        &self,
        name: &[u8],
        look: &TxnRequest,
        own: &KeyValue,
        seen: i64,
    ) -> Option<Sight> {
        let visit = self.connection.api.lock_queues.visit(self.connection.quota.client, name);
        if let Ok(_turn) = visit.turn.try_lock() {
            return self.look(look, own).await.ok();
        }
        let mut listing = visit.turn.lock().await;
        if listing.revision <= seen {
            let all = RangeRequest { limit: 0, keys_only: true, ..by_age(name, SortOrder::Ascend) };
            let (all, unaudited) = (txn(None, [RequestRange(all)]), Witness::default());
            let mut found = self.transact(&all, None, &unaudited).await.ok()?;
            let Some(ResponseRange(range)) = found.responses.pop() else { return None };
            *listing = Listing { revision: found.revision, candidates: range.kvs };
        }
        listing.ahead_of(own).map(|ahead| Sight::Behind(ahead, listing.revision))
    }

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

fn put_at(key: &Bytes, revision: i64) -> Compare {
    guard(key, CompareTarget::Mod, TargetUnion::ModRevision(revision))
}

fn never(key: &Bytes) -> Compare {
    created_at(key, -1)
}

fn expired() -> Status {
    Status::unknown("mutex: session is expired")
}
