//! etcd's KV service. A request that may write goes through the log. Any other is answered from a
//! confirmed snapshot: at once if memory has it all, and otherwise on a thread that may wait.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use etcd_proto::RangeRequest;
use keeper_server::await_configuration;
use keeper_server::{Command, Confirmation, Outdated};
use paxos::ShardId;
use records::{Budget, Failure, Rejection, Request, ResponseLimit};
use store::{Progress, Reader, Snapshot};
use tonic::Status;

use crate::answer::{Answer, LONG_READ, Outcome, ReadGuard, SHORT_READ, SMALL_READ};
use crate::answer::{is_cold, is_over_budget, sorted_out};
use crate::metadata::{NamedShard, Terms};
use crate::pool::Grant;
use crate::quota::ConnectionQuota;
use crate::readers::off_thread;
use crate::rights::{Need, Permit};
use crate::{Api, errors, stale, token};

/// How often a write is sent again to get further over deleted rows. That passes 64 million.
const SURVEYS_MAX: usize = 256;

impl Api {
    pub async fn kv(
        &self,
        request: Request,
        permit: Permit<'_>,
        quota: &ConnectionQuota,
        terms: Terms<'_>,
        meter: &mut meters::Request,
    ) -> Result<Answer, Status> {
        request.validate(|| self.txn_limits()).map_err(errors::rejected)?;
        let named = terms.shard.in_cluster(&self.cluster)?;
        let (shard, request) = match (request, named) {
            (request, Some(shard))
                if matches!(terms.shard, NamedShard::InToken(_)) && token::is_cached(&request) =>
            {
                (Ok(shard), self.as_if_unnamed(shard, request)?)
            }
            // To a shard, that means: pass over the keys that are in others.
            (Request::Range(range), Some(shard)) => {
                (Ok(shard), Request::Range(RangeRequest { serializable: true, ..range }))
            }
            (request @ Request::Compact(_), Some(shard)) => (Ok(shard), request),
            (request, Some(shard)) if !request.is_read_only() && self.leaves(shard, &request) => {
                return Err(Status::invalid_argument(format!(
                    "blindlog: this write has blindlog-shard {}, and a key of another shard",
                    shard.0
                )));
            }
            (request @ Request::Txn(_), Some(shard)) => (Ok(shard), request),
            // Boxed, here and below, so that every call's task need not have room for what is rare.
            (Request::Range(range), _) if range.serializable => {
                return Box::pin(self.serializable(range, permit, quota, terms, meter)).await;
            }
            (request, _) => (self.shard_of(&request), request),
        };
        let answer = self.in_one_shard(shard, request, permit, quota, terms, meter).await?;
        answer.map_err(errors::rejected)
    }

    async fn serializable(
        &self,
        range: RangeRequest,
        permit: Permit<'_>,
        quota: &ConnectionQuota,
        terms: Terms<'_>,
        meter: &mut meters::Request,
    ) -> Result<Answer, Status> {
        let atomic = Request::Range(RangeRequest { serializable: false, ..range.clone() });
        match self.in_one_shard(self.shard_of(&atomic), atomic, permit, quota, terms, meter).await?
        {
            Err(Rejection::SpansShards) => self.scatter(range, quota).await,
            outcome => outcome.map_err(errors::rejected),
        }
    }

    async fn in_one_shard(
        &self,
        shard: Result<ShardId, Rejection>,
        request: Request,
        permit: Permit<'_>,
        quota: &ConnectionQuota,
        terms: Terms<'_>,
        meter: &mut meters::Request,
    ) -> Outcome<Answer> {
        match shard {
            Ok(shard) if request.is_read_only() => {
                meter.route(shard.0, meters::Kind::Read);
                // Pinned here, or admission's future would hold a second copy of it.
                let confirmation = terms.confirmation.lock().take();
                let read = pin!(self.read_after(confirmation, shard, request, quota));
                if self.staleness.is_at_hand(shard) {
                    return read.await;
                }
                self.quota.reads[usize::from(shard.0)].pass(&quota.load, read).await
            }
            Ok(shard) => {
                meter.route(shard.0, meters::Kind::Write);
                let has_begun = AtomicBool::new(false);
                let write = pin!(self.write(shard, request, permit, quota, terms, &has_begun));
                self.closing.unless_late(write, || has_begun.load(Relaxed)).await.inspect_err(
                    |error| {
                        if errors::is_busy(error) {
                            self.host.note_refusal(shard, keeper::Trouble::Overload);
                        }
                    },
                )
            }
            Err(rejection) => Ok(Err(rejection)),
        }
    }

    /// As with reads, the few that return much start over, once there is room for the response.
    async fn write(
        &self,
        shard: ShardId,
        mut request: Request,
        mut permit: Permit<'_>,
        quota: &ConnectionQuota,
        terms: Terms<'_>,
        has_begun: &AtomicBool,
    ) -> Outcome<Answer> {
        has_begun.store(true, Relaxed);
        let mut is_unmarked = match self.unmarked_puts(&request) {
            Ok(is_unmarked) => is_unmarked,
            Err(rejection) => return Ok(Err(rejection)),
        };
        let response_bytes_max = request.response_bytes_max();
        let (mut limit, mut room) = (ResponseLimit::Tiny, None);
        if response_bytes_max > 0 {
            room = quota.roomy_responses.try_take(ResponseLimit::Short.bytes());
            match room {
                Some(_) => limit = ResponseLimit::Short,
                None => room = Some(quota.tiny_responses.take(limit.bytes()).await?),
            }
        }
        let (mut surveys, mut ids, mut gone) = (0, terms.ids, Vec::new());
        let is_delete = matches!(request, Request::DeleteRange(_));
        loop {
            self.gate.protect_leases(permit, &mut request);
            let seal = |request: Request| {
                Command::on_connection(quota.number, quota.client, permit.version, |body| {
                    terms.witness.encode(body);
                    ids.first().inspect(|id| id.encode(body));
                    records::guard(&is_unmarked, body);
                    // It is seldom needed again, and so is not kept in memory twice.
                    request.seal_within(limit, self.sealing, &mut rand::rng(), body);
                })
            };
            let (mut command, mut was_offered) = (seal(request), false);
            let bytes = command.body().len();
            let execute = || {
                // Before it was refused, a former leader may have dealt it in a slot that was lost.
                let is_fresh = !std::mem::replace(&mut was_offered, true)
                    || Request::decode(command.body()).map(|it| command = seal(it)).is_ok();
                let command = is_fresh.then(|| command.clone());
                async move {
                    self.host.execute(shard, command.as_ref().ok_or(keeper::Refusal::Busy)?).await
                }
            };
            let written = quota
                .importer
                .offer(bytes, terms.deadline, has_begun, execute)
                .await
                .map_err(errors::refused)?
                .map(|reply| terms.witness.open(reply));
            let to_mark = written.as_ref().ok().and_then(|reply| records::puts_to_mark(reply));
            let outcome = match written {
                Ok(_) if to_mark.is_some() => None,
                Ok(reply) => {
                    Some(records::decode_reply(reply).ok_or_else(errors::unknown_outcome)?)
                }
                Err(Outdated(_)) => None,
            };
            match outcome {
                Some(Err(Rejection::ResponseTooLarge)) if limit != ResponseLimit::Full => {
                    limit = ResponseLimit::Full;
                    drop(room);
                    room = Some(quota.write_responses.take(response_bytes_max).await?);
                }
                Some(Err(Rejection::Unfinished)) if surveys < SURVEYS_MAX => surveys += 1,
                Some(Err(Rejection::IdReused)) if ids.len() > 1 => ids = &ids[1..],
                Some(Err(Rejection::LeaseNotCopied(id))) => {
                    request = Request::decode(command.body()).map_err(errors::rejected)?;
                    let (at, write) = ((shard, quota.client), (&request, ids.first()));
                    if let Err(answer) =
                        Box::pin(self.copy_leases(at, write, id, &mut gone)).await?
                    {
                        return Ok(Err(answer));
                    }
                }
                Some(Err(Rejection::Deleting)) => self.pause_for_deletion().await?,
                Some(Err(rejection)) => return Ok(Err(rejection)),
                Some(Ok(mut response)) => {
                    if is_delete && records::is_unfinished_delete(&response) {
                        response =
                            Box::pin(self.await_deletion(shard, quota.client, response)).await?;
                    }
                    return Ok(Ok(Answer { shard, response, room }));
                }
                None => {}
            }
            request = Request::decode(command.body()).map_err(errors::rejected)?;
            permit = self.gate.check_again(permit.caller, Need::Request(&request))?;
            if let Some(to_mark) = to_mark {
                Box::pin(self.mark_branches(shard, quota.client, &request, &to_mark, &mut permit))
                    .await?;
                is_unmarked.iter_mut().zip(to_mark).for_each(|(it, is_marked)| *it &= !is_marked);
            }
        }
    }

    pub async fn read(
        &self,
        shard: ShardId,
        request: Request,
        quota: &ConnectionQuota,
    ) -> Outcome<Answer> {
        self.read_after(None, shard, request, quota).await
    }

    /// One that lacks values is confirmed anew for each try, and so goes to the leader if this keeper
    /// has fallen behind meanwhile.
    async fn read_after(
        &self,
        mut confirmation: Option<Confirmation>,
        shard: ShardId,
        request: Request,
        quota: &ConnectionQuota,
    ) -> Outcome<Answer> {
        let (request, mut fetches) = (Arc::new(request), Default::default());
        loop {
            match self.try_read(confirmation.take(), shard, &request, quota).await {
                Err(error) if Box::pin(self.has_fetched(shard, &mut fetches, &error)).await => {}
                outcome => return outcome,
            }
        }
    }

    async fn try_read(
        &self,
        confirmation: Option<Confirmation>,
        shard: ShardId,
        request: &Arc<Request>,
        quota: &ConnectionQuota,
    ) -> Outcome<Answer> {
        let confirmed = match confirmation {
            _ if stale::is_accepted() => Box::pin(self.confirmed_or_stale(shard)).await?,
            Some(shared) => Box::pin(shared.or_another(&self.host, shard)).await,
            None => self.host.read(shard).await,
        };
        let snapshot = match confirmed {
            Some(snapshot) => snapshot,
            None => {
                let outcome = Box::pin(self.read_remotely(shard, request, quota)).await?;
                match (outcome, self.host.keeper(shard)) {
                    // Our own keeper may send more than a link carries, once it has caught up.
                    (Err(Rejection::ResponseTooLarge), Some(keeper)) => keeper.read().await,
                    (outcome, _) => return Ok(outcome),
                }
            }
        };
        let snapshot = snapshot.map_err(errors::refused)?;
        let (snapshot, room) = match quota.instant_reads.try_take(SMALL_READ.response_bytes) {
            None => {
                let store = snapshot.into_reader();
                let room = quota.instant_reads.take(SMALL_READ.response_bytes).await?;
                (self.snapshot_of(&store).await?, Some(room))
            }
            room => (snapshot, room),
        };
        let found = records::read(&snapshot.in_memory(), request, SMALL_READ);
        let is_small = !is_over_budget(&found);
        if is_small && !is_cold(&found) {
            return sorted_out(found.map(|response| Answer { shard, response, room }));
        }
        drop(room);
        let guard = ReadGuard::new();
        let read = Arc::new(Read { shard, request: request.clone(), progress: guard.progress() });
        Box::pin(self.read_off_thread(snapshot.into_reader(), read, is_small, quota)).await
    }

    /// For a read that was confirmed in `store`, and has waited since. Any later state will do.
    /// Rights that are checked afterwards are no older than that state's.
    pub async fn snapshot_of(&self, store: &Reader) -> Result<Snapshot, Status> {
        let snapshot = store.snapshot();
        await_configuration(self.host.identity(), snapshot.configuration_version())
            .await
            .map_err(errors::refused)?;
        Ok(snapshot)
    }

    async fn read_off_thread(
        &self,
        store: Reader,
        read: Arc<Read>,
        may_be_small: bool,
        quota: &ConnectionQuota,
    ) -> Outcome<Answer> {
        let small = (SMALL_READ, &quota.cold_reads, &self.quota.cold_threads);
        let short = (SHORT_READ, &quota.short_reads, &self.quota.short_threads);
        for (budget, ours, threads) in may_be_small.then_some(small).into_iter().chain([short]) {
            let room = ours.take(budget.response_bytes).await?;
            let (thread, read) = (threads.room(quota.client).take(1).await?, read.clone());
            let snapshot = self.snapshot_of(&store).await?;
            let answer = self.readers.run(move || {
                let _thread = thread;
                read.run(&snapshot, budget, room)
            });
            let answer = answer.await;
            if !is_over_budget(&answer) {
                return sorted_out(answer);
            }
        }
        let room = quota.long_reads.take(LONG_READ.response_bytes).await?;
        let snapshot = self.snapshot_of(&store).await?;
        sorted_out(off_thread(move || read.run(&snapshot, LONG_READ, room)).await)
    }
}

struct Read {
    shard: ShardId,
    request: Arc<Request>,
    progress: Progress,
}

impl Read {
    /// Takes its room along, because a read runs on for a moment even if its client gives up.
    fn run(&self, snapshot: &Snapshot, budget: Budget, room: Grant) -> Result<Answer, Failure> {
        Ok(Answer {
            shard: self.shard,
            response: records::read_until_cancelled(
                snapshot,
                &self.request,
                budget,
                Some(self.progress.clone()),
            )?,
            room: Some(room),
        })
    }
}
