//! gRPC's standard health service, `grpc.health.v1.Health`, for load balancers and clients.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use h2::RecvStream;
use tokio::time::sleep;
use tonic::Status;

use crate::connection::Connection;
use crate::grpc::{self, Outgoing, Responder};
use crate::rights::Need;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const REQUEST_BYTES_MAX: usize = 1024;

#[derive(prost::Message)]
struct HealthCheckRequest {
    #[prost(string, tag = "1")]
    service: String,
}

#[derive(Clone, Copy, PartialEq)]
enum ServingStatus {
    Serving = 1,
    NotServing = 2,
    ServiceUnknown = 3,
}

impl Connection {
    /// `Check` answers once. `Watch` answers again whenever the status changes.
    pub async fn serve_health(
        self: Arc<Self>,
        call: http::Request<RecvStream>,
        to: Responder,
        is_watch: bool,
    ) {
        let received = self.receive(call, REQUEST_BYTES_MAX).await;
        let is_known = match received.and_then(|(message, _)| grpc::decode(message)) {
            Ok(HealthCheckRequest { service }) => {
                ["", "etcdserverpb.KV", "etcdserverpb.Watch", "etcdserverpb.Lease"]
                    .contains(&&*service)
            }
            Err(status) => return grpc::fail(to, status),
        };
        if !is_known && !is_watch {
            return grpc::fail(to, Status::not_found("unknown service"));
        }
        let Some(mut outgoing) = Outgoing::begin(to, &self.tables) else { return };
        let mut sent = None;
        loop {
            let is_closing = self.api.closing.has_begun();
            let status = match is_known {
                false => ServingStatus::ServiceUnknown,
                true if !is_closing && self.is_served() => ServingStatus::Serving,
                true => ServingStatus::NotServing,
            };
            if sent.replace(status) != Some(status) {
                // The message's prefix, and its one field.
                let message = Bytes::from(vec![0, 0, 0, 0, 2, 1 << 3, status as u8]);
                let Some(()) = outgoing.pace(message, || false).await else { return };
            }
            if !is_watch || is_closing {
                return outgoing.end(Status::ok(""));
            }
            tokio::select! {
                () = outgoing.abandoned() => return,
                () = sleep(POLL_INTERVAL) => {}
            }
        }
    }

    /// Overload does not count, or a client would drop every keeper at once. Nor does an outage, for a
    /// client that may read stale records.
    fn is_served(&self) -> bool {
        let (host, shards) = (&self.api.host, self.api.host.shards());
        shards.values().any(|it| it.status().waiting_for.is_none())
            || shards.is_empty() && host.is_ready()
            || self.api.staleness.is_tracked()
                && !self.api.gate.denies(&self.caller, Need::StaleReads)
    }
}
