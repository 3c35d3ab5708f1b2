//! LeaseKeepAlive. The renewals that arrive on a call during one commit share the next command.
//!
//! An error would end the call for all of its leases. So once a call has had an answer, a lease that
//! its client may not renew gets a TTL of 0, and the others go on.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use etcd_proto::{LeaseKeepAliveRequest, LeaseKeepAliveResponse};
use futures_util::FutureExt;
use futures_util::future::try_join_all;
use h2::RecvStream;
use prost::Message;
use records::leases::{Call, HOME, Reply};
use tokio::time::timeout;
use tonic::{Code, Status};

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
/// A call that begins with a denial waits this long for the renewals that were sent along with it.
const DENIAL_PAUSE: Duration = Duration::from_millis(500);

impl Connection {
    pub async fn keep_leases_alive(&self, body: RecvStream, to: Responder, room: Grant) {
        let Some(mut outgoing) = Outgoing::begin(to, &self.tables) else { return };
        let (mut requests, room) = (Requests::new(Inflow::new(body)), Arc::new(room));
        let mut is_first = true;
        let status = loop {
            let responses = tokio::select! {
                responses = self.renew_next(&mut requests, std::mem::take(&mut is_first)) => responses,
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
    async fn renew_next(
        &self,
        requests: &mut Requests,
        is_first: bool,
    ) -> Result<Vec<Bytes>, Status> {
        let mut ids = self.next_ids(requests).await?;
        let mut reply = requests.stream.gather_during(self.renew_allowed(&ids)).await?;
        while reply.is_none() && is_first {
            let more =
                timeout(DENIAL_PAUSE, self.next_ids(requests)).await.ok().and_then(Result::ok);
            let more = more.filter(|_| ids.len() < RENEWALS_AT_ONCE);
            let more = more.ok_or_else(errors::permission_denied)?;
            reply = requests.stream.gather_during(self.renew_allowed(&more)).await?;
            ids.extend(more);
        }
        let reply = match reply {
            Some(reply) => reply,
            // This is denied too, if the client may no longer renew any lease.
            None => requests.stream.gather_during(self.renew(&[])).await?,
        };
        let ttls: HashMap<_, _> = reply.leases.iter().map(|it| (it.id, it.ttl)).collect();
        let response = |id| {
            let (header, ttl) = (super::header(&reply), ttls.get(&id).copied().unwrap_or(0));
            LeaseKeepAliveResponse { header, id, ttl }.encode_to_vec().into()
        };
        Ok(ids.into_iter().map(response).collect())
    }

    async fn next_ids(&self, requests: &mut Requests) -> Result<Vec<i64>, Status> {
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
        Ok(ids)
    }

    /// One denial undoes a whole command, so then each lease is renewed by itself. `None` if all are denied.
    async fn renew_allowed(&self, ids: &[i64]) -> Result<Option<Reply>, Status> {
        let unless_denied = async |ids| match self.renew(ids).await {
            Err(error) if error.code() == Code::PermissionDenied => Ok(None),
            reply => reply.map(Some),
        };
        match unless_denied(ids).await? {
            None if ids.len() > 1 => {
                let replies = try_join_all(ids.chunks(1).map(&unless_denied)).await?;
                Ok(replies.into_iter().flatten().reduce(|mut all, one| {
                    all.leases.extend(one.leases);
                    all
                }))
            }
            reply => Ok(reply),
        }
    }

    async fn renew(&self, ids: &[i64]) -> Result<Reply, Status> {
        loop {
            match self
                .at_home(Need::Lease, (&trail::Witness::default(), None), |by| Call::Renew {
                    ids: ids.to_vec(),
                    by,
                })
                .await
            {
                Err(status) if errors::is_busy(&status) => tokio::time::sleep(BUSY_PAUSE).await,
                reply => return reply,
            }
        }
    }
}
