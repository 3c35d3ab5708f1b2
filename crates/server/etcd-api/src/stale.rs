//! Answers [stale reads](paxos::stale) in an outage.
//!
//! Such a read takes the same way as any other. It runs in a scope that only it can see, in which a
//! shard that is cut off gives an unconfirmed snapshot.

use std::cell::Cell;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use etcd_proto::ResponseHeader;
use http::header::CONTENT_TYPE;
use keeper::Refusal;
use keeper_server::{Clock, Handle};
use paxos::ShardId;
use paxos::stale::{Freshness, Probe, Verdict};
use records::Request;
use store::Snapshot;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tonic::Status;
use trail::{Entry, Outcome};

use crate::answer::Answer;
use crate::connection::Connection;
use crate::grpc::{Outgoing, Responder};
use crate::metadata::Terms;
use crate::rights::{Need, Permit};
use crate::{Api, audit, errors};

/// In an answer's metadata: the most by which it may be out of date.
const SECONDS: &str = "blindlog-stale-seconds";

/// An answer's age is overstated by about this much.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// A shard is cut off once nothing has confirmed it for so many election timeouts.
const ELECTIONS_OF_PATIENCE: u32 = 3;

tokio::task_local! {
    /// Set only while a read that accepts a stale answer is polled. The greatest age of its snapshots.
    static AGE: Cell<Option<Duration>>;
}

pub struct Staleness {
    clock: Clock,
    /// `None` while no client has the right, or this keeper does not hold the shard.
    shards: Vec<watch::Sender<Option<(Handle, Freshness)>>>,
}

impl Staleness {
    pub fn new(shards: usize) -> Self {
        meters::STALE_READS.inc_by(0);
        let shards = std::iter::repeat_with(watch::Sender::default).take(shards).collect();
        Self { clock: Clock::start(), shards }
    }

    /// Whether this read may be answered without waiting for anything. Other clients' reads wait in
    /// vain meanwhile, and it must not queue behind them.
    pub fn is_at_hand(&self, shard: ShardId) -> bool {
        is_accepted() && is_cut_off(&self.of(shard).borrow())
    }

    /// Whether any shard here could give a stale answer.
    pub fn is_tracked(&self) -> bool {
        self.shards.iter().any(|it| it.borrow().is_some())
    }

    fn of(&self, shard: ShardId) -> &watch::Sender<Option<(Handle, Freshness)>> {
        &self.shards[usize::from(shard.0)]
    }

    /// Whether no shard here can take the audit trail.
    fn is_all_cut_off(&self) -> bool {
        let held = self.shards.iter().filter_map(|it| Some(it.borrow().as_ref()?.1.is_cut_off()));
        held.min().unwrap_or(false)
    }
}

/// Whether `request` is for [`Connection::read_even_if_stale`].
pub fn is_asked_for(request: &Request, permit: Permit) -> bool {
    let is_serializable = matches!(request, Request::Range(range) if range.serializable);
    paxos::stale::is_accepted(permit.may_read_stale, is_serializable)
}

/// Whether the read that is being polled accepts a stale answer.
pub fn is_accepted() -> bool {
    AGE.try_with(|_| ()).is_ok()
}

fn is_cut_off(shard: &Option<(Handle, Freshness)>) -> bool {
    shard.as_ref().is_some_and(|it| it.1.is_cut_off())
}

impl Connection {
    pub async fn read_even_if_stale(
        &self,
        request: Request,
        permit: Permit<'_>,
        terms: Terms<'_>,
        meter: &mut meters::Request,
        mut entry: Entry<'_>,
    ) -> Result<Answer, Status> {
        let api = &self.api;
        let read = async {
            loop {
                let answer = api.kv(request.clone(), permit, &self.quota, terms, meter).await;
                // A large delete cannot end without a leader.
                if !answer.as_ref().is_err_and(errors::is_deleting) || AGE.with(Cell::get).is_some()
                {
                    return Ok((answer?, AGE.with(Cell::get)));
                }
                api.pause_for_deletion().await?;
            }
        };
        let (answer, age) =
            audit::unless_failed(AGE.scope(Cell::new(None), read).await, &mut entry)?;
        let need = if age.is_some() { Need::StaleRead(&request) } else { Need::Request(&request) };
        audit::unless_failed(api.gate.check_again(&self.caller, need), &mut entry)?;
        let answer = Ok(answer);
        let ending = audit::ending_of_kv("Range", &answer);
        let Some(age) = age else {
            entry.end(ending);
            return answer;
        };
        let ending = trail::Ending { outcome: Outcome::Stale, ..ending };
        if !api.flushes.spool.keep(api.host.recorder(), &self.book, || entry.end(ending)).await {
            return Err(refusal("it cannot keep the event for the audit trail"));
        }
        meter.note_stale(age);
        answer
    }

    pub async fn respond_stale(
        &self,
        to: Responder,
        header: &ResponseHeader,
        response: Bytes,
        seconds: u32,
    ) {
        let head = http::Response::builder().header(CONTENT_TYPE, "application/grpc");
        let head = head.header(SECONDS, seconds).body(()).expect("the headers are valid");
        if let Some(mut outgoing) = Outgoing::with_head(to, head, &self.tables)
            && outgoing.send(header, response, || self.sending.is_recent()).await.is_some()
        {
            outgoing.end(Status::ok(""));
        }
    }
}

impl Api {
    /// Like [`Host::read`](keeper_server::Host::read), for a read that [`is_accepted`].
    pub async fn confirmed_or_stale(
        &self,
        shard: ShardId,
    ) -> Result<Option<Result<Snapshot, Refusal>>, Status> {
        let mut states = self.staleness.of(shard).subscribe();
        loop {
            let cut_off = async { states.wait_for(is_cut_off).await.ok()?.clone() };
            let (keeper, freshness) = tokio::select! {
                biased;
                Some(state) = cut_off => state,
                confirmed = self.host.read(shard) => return Ok(confirmed),
            };
            let patience = self.cluster.tuning.request_timeout;
            let store = timeout(patience, keeper.look()).await.ok().flatten();
            let snapshot =
                self.snapshot_of(&store.ok_or(errors::refused(Refusal::NoLeader))?).await?;
            // Read last, since it is raised before the store is replaced.
            let number = keeper.applied().borrow().store;
            let age_max = self.host.identity().view().committed_or_file().tuning.stale_reads_age();
            match freshness.judge(number, self.staleness.clock.elapsed(), age_max) {
                Verdict::Confirm => {}
                Verdict::NeverCaughtUp => {
                    return Err(refusal("it has not caught up since its start"));
                }
                Verdict::TooOld => {
                    return Err(refusal("its records are older than stale_reads_age"));
                }
                Verdict::Stale(age) => {
                    AGE.with(|it| it.set(it.get().max(Some(age))));
                    return Ok(Some(Ok(snapshot)));
                }
            }
        }
    }

    /// Costs nothing unless some client has the right.
    pub async fn track_staleness(self: Arc<Self>, shard: ShardId) {
        let mut views = self.host.identity().views();
        let mut until = async |is_wanted| {
            _ = views
                .wait_for(|it| it.committed_or_file().stale_readers().present == is_wanted)
                .await
        };
        loop {
            until(true).await;
            match self.host.shards().remove(&shard) {
                None => sleep(PROBE_INTERVAL).await,
                Some(keeper) => tokio::select! {
                    () = until(false) => {}
                    () = has_stopped(&keeper) => sleep(PROBE_INTERVAL).await,
                    never = self.keep_probing(shard, &keeper) => match never {},
                },
            }
            self.publish(shard, None);
        }
    }

    async fn keep_probing(&self, shard: ShardId, keeper: &Handle) -> Infallible {
        let (clock, mut freshness) = (&self.staleness.clock, Freshness::default());
        let patience = ELECTIONS_OF_PATIENCE * self.cluster.tuning.election_timeout;
        loop {
            let (began, store) = (clock.elapsed(), keeper.applied().borrow().store);
            let probe = async {
                match self.host.read(shard).await {
                    Some(read) => read.map(|_| Probe::CaughtUp { store }),
                    None => self.host.confirm_configuration(shard).await.map(|()| Probe::Forwarded),
                }
            };
            let probe = timeout(patience, probe).await.ok().and_then(Result::ok);
            let was_cut_off = freshness.is_cut_off();
            freshness.note(probe.unwrap_or(Probe::Failed), began, clock.elapsed(), patience);
            match (was_cut_off, freshness.is_cut_off()) {
                (false, true) => {
                    tracing::warn!("no leader confirms shard {shard}: stale reads begin")
                }
                (true, false) => tracing::info!("a leader confirms shard {shard}: stale reads end"),
                _ => {}
            }
            self.publish(shard, Some((keeper.clone(), freshness)));
            sleep(PROBE_INTERVAL).await;
        }
    }

    fn publish(&self, shard: ShardId, state: Option<(Handle, Freshness)>) {
        self.staleness.of(shard).send_replace(state);
        self.flushes.spool.spare_room(self.host.recorder(), self.staleness.is_all_cut_off());
    }
}

async fn has_stopped(keeper: &Handle) {
    let mut applied = keeper.applied();
    // Without a pause it would wake for every slot.
    while applied.changed().await.is_ok() {
        sleep(PROBE_INTERVAL).await;
    }
}

/// On this code a client tries another keeper.
fn refusal(why: &str) -> Status {
    Status::unavailable(format!(
        "blindlog: this keeper has no leader and gives no stale answer: {why}"
    ))
}
