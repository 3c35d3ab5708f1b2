//! Puts a call into the words that the metrics and the log use.

use keeper_server::Host;
use meters::{Outcome, SlowRequest};
use paxos::ShardId;
use tonic::{Code, Status};

pub fn outcome<T>(answer: &Result<T, Status>) -> Outcome {
    match answer.as_ref().err().map(Status::code) {
        None => Outcome::Ok,
        Some(Code::PermissionDenied | Code::Unauthenticated) => Outcome::Denied,
        Some(Code::ResourceExhausted) => Outcome::Busy,
        Some(Code::Unavailable) => Outcome::Unavailable,
        Some(_) => Outcome::Invalid,
    }
}

/// Follows `slow_request` for as long as it runs.
pub async fn log_slow_requests(host: Host) {
    let mut views = host.identity().views();
    SlowRequest::report_to(move |it| log(&host, it));
    loop {
        let threshold = views.borrow_and_update().committed_or_file().tuning.slow_request();
        SlowRequest::set_threshold(threshold);
        views.changed().await.expect("the identity has the sender");
    }
}

fn log(host: &Host, request: SlowRequest) {
    let SlowRequest { client, method, shard, outcome, request_bytes, response_bytes, .. } = request;
    let [receive_ms, check_ms, shard_ms, audit_ms] = request.stages.map(|it| it.as_millis() as u64);
    let took_ms = request.stages.iter().sum::<std::time::Duration>().as_millis() as u64;
    let status = shard.and_then(|it| host.keeper(ShardId(it))).map(|it| it.status());
    let trouble = status.and_then(|it| {
        let waiting = it.waiting_for.as_ref().map(|what| format!("waiting for {what}"));
        waiting.or(it.bottleneck.or(it.refusing).map(|it| it.to_string()))
    });
    let omitted = Some(request.omitted).filter(|&it| it > 0);
    tracing::info!(
        client,
        method,
        shard,
        outcome,
        request_bytes,
        response_bytes,
        took_ms,
        receive_ms,
        check_ms,
        shard_ms,
        audit_ms,
        trouble,
        omitted,
        "slow request"
    );
}
