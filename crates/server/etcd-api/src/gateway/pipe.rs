//! A [`Gateway`] has both ends of a gRPC connection in memory, which stands for one caller's.

use std::sync::Arc;

use bytes::{Buf, Bytes, BytesMut};
use futures_util::{Stream, stream};
use http::header::{CONTENT_TYPE, TE, USER_AGENT};
use http::{HeaderMap, Request};
use reactors::Place;
use tokio::io::DuplexStream;
use tokio::task::JoinSet;
use tonic::{Code, Status};

use super::methods::Method;
use crate::answer::SMALL_READ;
use crate::connection::Connection;
use crate::cork::Progress;
use crate::errors::unknown_outcome;
use crate::grpc::PREFIX_BYTES;
use crate::keepalive::Pings;
use crate::pool::Grant;
use crate::quota::{CALL_WINDOW_BYTES, CLIENT_JSON_BYTES, ConnectionQuota};
use crate::receipt::Pinger;
use crate::rights::Caller;
use crate::{Api, session};

pub struct Gateway {
    pub(super) connection: Arc<Connection>,
    calls: h2::client::SendRequest<Bytes>,
    _ends: JoinSet<anyhow::Result<()>>,
}

impl Gateway {
    pub async fn open(api: Arc<Api>, place: Place, caller: Caller) -> Arc<Self> {
        let thread = place.own_thread().clone();
        let connection =
            Connection::new(api, place, caller, Progress::default(), Progress::default());
        let (near, far) = tokio::io::duplex(CALL_WINDOW_BYTES);
        let opening = h2::client::Builder::new()
            .initial_window_size(CALL_WINDOW_BYTES as u32)
            .initial_connection_window_size(session::CONNECTION_WINDOW_BYTES as u32)
            .handshake(near);
        let (calls, near) = opening.await.expect("it only writes to the pipe");
        let mut ends = JoinSet::new();
        ends.spawn_on(async { Ok(near.await?) }, &thread);
        ends.spawn_on(serve(connection.clone(), far), &thread);
        Arc::new(Self { connection, calls, _ends: ends })
    }

    /// Each response comes with room for itself and its JSON. Before them is the answer's metadata.
    pub(super) async fn call(
        &self,
        method: &'static Method,
        metadata: HeaderMap,
        requests: Bytes,
    ) -> Result<(HeaderMap, impl Stream<Item = Result<(Bytes, Grant), Status>> + use<>), Status>
    {
        let unread = self.connection.quota.unread(CALL_WINDOW_BYTES)?;
        let package = if method.grpc.contains('.') { "" } else { "etcdserverpb." };
        let head = Request::post(format!("http://gateway/{package}{}", method.grpc));
        let head = head.header(CONTENT_TYPE, "application/grpc").header(TE, "trailers");
        let head = head.header(USER_AGENT, crate::watch::GATEWAY_AGENT);
        let mut head = head.body(()).expect("the headers are constant");
        head.headers_mut().extend(metadata);
        let calling = async {
            let (response, mut body) =
                self.calls.clone().ready().await?.send_request(head, false)?;
            // A call that is refused by its head may be closed already. The response says why.
            _ = body.send_data(requests, true);
            response.await
        };
        let (head, body) = calling.await.map_err(|_| unknown_outcome())?.into_parts();
        check(&head.headers)?;
        let state = (body, BytesMut::new(), self.connection.clone(), unread);
        let responses = stream::try_unfold(
            state,
            move |(mut body, mut arrived, connection, unread)| async move {
                if !fill(&mut body, &mut arrived, PREFIX_BYTES).await? {
                    let trailers =
                        body.trailers().await.ok().flatten().ok_or_else(unknown_outcome)?;
                    return check(&trailers).map(|()| None);
                }
                let (_, length) = (arrived.get_u8(), arrived.get_u32() as usize);
                let room = room_for(length, method, &connection.quota).await?;
                if !fill(&mut body, &mut arrived, length).await? {
                    return Err(unknown_outcome());
                }
                // A copy, or a long watch would keep the buffer of its largest response.
                let rest = BytesMut::from(&arrived.split_off(length)[..]);
                Ok(Some(((arrived.freeze(), room), (body, rest, connection, unread))))
            },
        );
        Ok((head.headers, responses))
    }
}

/// Small responses do not wait behind large ones, and only a stream waits without a limit.
async fn room_for(
    length: usize,
    method: &Method,
    quota: &ConnectionQuota,
) -> Result<Grant, Status> {
    let room = if length <= SMALL_READ.response_bytes { &quota.small_json } else { &quota.json };
    let bytes = (3 * length).min(CLIENT_JSON_BYTES);
    match method.grpc {
        _ if method.is_stream => Ok(room.wait(bytes).await),
        "KV/Range" => room.take(bytes).await,
        // It may have written, which `too many requests` would deny.
        _ => room.take(bytes).await.map_err(|_| unknown_outcome()),
    }
}

async fn serve(connection: Arc<Connection>, pipe: DuplexStream) -> anyhow::Result<()> {
    let mut http = session::http_settings().handshake(pipe).await?;
    let pings = http.ping_pong().expect("taken once");
    let mut pinger = Pinger::new(pings, &connection.receipts, &connection.is_open);
    let pinging = async {
        loop {
            pinger.until_wanted().await;
            pinger.round_trip().await?;
        }
    };
    let serving = async {
        while let Some((call, to)) = http.accept().await.transpose()? {
            if let Some(call) = connection.begin_call(call, to) {
                connection.start(call);
            }
        }
        Ok(())
    };
    tokio::select! {
        biased;
        ended = pinging => ended,
        ended = serving => ended,
    }
}

/// False if the call ends before so many bytes have arrived.
async fn fill(
    body: &mut h2::RecvStream,
    arrived: &mut BytesMut,
    bytes: usize,
) -> Result<bool, Status> {
    arrived.reserve(bytes.saturating_sub(arrived.len()));
    while arrived.len() < bytes {
        let Some(piece) = body.data().await else { return Ok(false) };
        let piece = piece.map_err(|_| unknown_outcome())?;
        _ = body.flow_control().release_capacity(piece.len());
        arrived.extend_from_slice(&piece);
    }
    Ok(true)
}

fn check(headers: &HeaderMap) -> Result<(), Status> {
    Status::from_header_map(headers).filter(|it| it.code() != Code::Ok).map_or(Ok(()), Err)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures_util::FutureExt;
    use tokio::time::timeout;

    use super::*;
    use crate::errors;
    use crate::quota::KeeperQuota;

    /// AP10
    #[tokio::test(start_paused = true)]
    async fn a_slow_download_holds_up_no_small_response_and_no_large_one_for_long() {
        let quota =
            ConnectionQuota::new(&KeeperQuota::new(1, Duration::from_secs(10)), store::ClientId(1));
        let room = |length, path| {
            timeout(Duration::from_mins(1), room_for(length, Method::at(path).unwrap(), &quota))
        };
        let _download = room(190 << 20, "/v3/kv/range").await.unwrap().unwrap();
        let mut next = std::pin::pin!(room(190 << 20, "/v3/kv/range"));
        assert!(next.as_mut().now_or_never().is_none());
        assert!(matches!(room(30, "/v3/kv/put").now_or_never(), Some(Ok(Ok(_)))));
        assert!(next.await.unwrap().is_err_and(|it| errors::is_busy(&it)));
        let txn = room(190 << 20, "/v3/kv/txn").await.unwrap();
        assert!(txn.is_err_and(|it| errors::is_unknown_outcome(&it)));
    }
}
