//! LeaseKeepAlive. The renewals that arrive on a call during one commit share the next command.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use etcd_proto::{LeaseKeepAliveRequest, LeaseKeepAliveResponse};
use futures_util::FutureExt;
use h2::RecvStream;
use prost::Message;
use records::leases::{Call, HOME, Reply};
use tonic::Status;

use crate::connection::Connection;
use crate::errors;
use crate::grpc::{self, Outgoing, Requests, Responder};
use crate::inflow::Inflow;
use crate::pool::Grant;
use crate::rights::Need;

/// So many stay within the work that the executor does at once.
const RENEWALS_AT_ONCE: usize = 1024;
/// A client would only find out by the end of its call, and renew no sooner for that.
const BUSY_PAUSE: Duration = Duration::from_millis(50);

impl Connection {
    pub async fn keep_leases_alive(&self, body: RecvStream, to: Responder, room: Grant) {
        let Some(mut outgoing) = Outgoing::begin(to, &self.tables) else { return };
        let (mut requests, room) = (Requests::new(Inflow::new(body)), Arc::new(room));
        let status = loop {
            let responses = tokio::select! {
                responses = self.renew_next(&mut requests) => responses,
                () = outgoing.abandoned() => return,
            };
            let responses = match responses {
                Ok(responses) => responses,
                Err(status) => break status,
            };
            let header = self.api.header(HOME);
            for response in responses {
                let sent = outgoing.send(&header, grpc::holding(response, room.clone()), || false);
                if requests.stream.gather_during(sent).await.is_none() {
                    return;
                }
            }
        };
        outgoing.end(status);
    }

    /// The error ends the call, and is OK after the client's last request.
    async fn renew_next(&self, requests: &mut Requests) -> Result<Vec<Bytes>, Status> {
        let first = tokio::select! {
            biased;
            () = self.api.until_closing() => Err(errors::not_begun()),
            () = self.keepalive.until_making_way() => Err(errors::not_begun()),
            first = requests.next() => first,
        };
        let (mut next, mut ids) = (Some(first?.ok_or_else(|| Status::ok(""))?), Vec::new());
        while let Some(request) = next.take() {
            ids.push(grpc::decode::<LeaseKeepAliveRequest>(request)?.id);
            if ids.len() < RENEWALS_AT_ONCE {
                next = requests.next().now_or_never().transpose()?.flatten();
            }
        }
        let reply = requests.stream.gather_during(self.renew(&ids)).await?;
        let ttls: HashMap<_, _> = reply.leases.iter().map(|it| (it.id, it.ttl)).collect();
        let response = |id| {
            let (header, ttl) = (super::header(&reply), ttls.get(&id).copied().unwrap_or(0));
            LeaseKeepAliveResponse { header, id, ttl }.encode_to_vec().into()
        };
        Ok(ids.into_iter().map(response).collect())
    }

    async fn renew(&self, ids: &[i64]) -> Result<Reply, Status> {
        loop {
            match self.at_home(Need::Lease, |by| Call::Renew { ids: ids.to_vec(), by }).await {
                Err(status) if errors::is_busy(&status) => tokio::time::sleep(BUSY_PAUSE).await,
                reply => return reply,
            }
        }
    }
}
