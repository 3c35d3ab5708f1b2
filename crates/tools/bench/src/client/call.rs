//! One gRPC call on one HTTP/2 connection.
//!
//! A tonic channel would hide what the pool must know: when a connection breaks, and whether a
//! request was sent before it did.

use bytes::{Buf, BufMut, Bytes, BytesMut};
use h2::client::{ResponseFuture, SendRequest};
use h2::{RecvStream, SendStream};
use http::Uri;
use http::uri::PathAndQuery;
use prost::Message;
use tokio::sync::watch;
use tonic::{Code, Status};
use uuid::Uuid;

use crate::operation::Failure;

/// A gRPC message follows a flag for compression and a four-byte length.
const FRAME_HEADER_BYTES: usize = 5;
const RESERVED_BYTES_MAX: usize = 64 << 20;

/// The errors that promise that nothing was done. "Database space exceeded" is not among them:
/// etcd may say so of a write that it has applied.
const REFUSALS: [&str; 3] =
    ["etcdserver: no leader", "etcdserver: too many requests", "etcdserver: request is too large"];
/// After this error, etcd's Go client sends even a write again.
const NOT_BEGUN: &str = "there is no connection available";

#[derive(Clone)]
pub struct Connection {
    pub origin: Uri,
    pub sender: SendRequest<Bytes>,
    /// Changes whenever the pool takes its endpoint for dead.
    pub deaths: watch::Receiver<()>,
    /// Set once it takes no new calls. Those under way, such as a watch, may keep it open for ever.
    pub is_spent: watch::Sender<bool>,
    /// Whether to tell the server that a call which it has not begun will be sent again.
    pub sends_again: bool,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("not sent: connection closed")]
    NotSent(#[source] h2::Error),
    #[error("not taken: the server asked for a new connection")]
    TurnedAway,
    #[error("connection lost")]
    Lost(#[from] h2::Error),
    #[error("{}", if .0.message().is_empty() { .0.code().description() } else { .0.message() })]
    Status(Status),
    #[error("an answer is not the gRPC message that was asked for")]
    Malformed,
}

impl Connection {
    /// For a call that is made only once.
    pub fn without_retries(&self) -> Self {
        Self { sends_again: false, ..self.clone() }
    }

    pub async fn call<Response: Message + Default>(
        &self,
        method: &'static str,
        id: Option<Uuid>,
        request: impl Message,
    ) -> Result<Response, Error> {
        let (response, _) = self.send(method, id, request, true)?;

        // With GOAWAY, a server says which calls it never took.
        let was_turned_away = |error: &h2::Error| {
            error.is_go_away() && error.is_remote() && error.reason() == Some(h2::Reason::NO_ERROR)
        };
        let (head, mut download) = match response.await {
            Err(error) if was_turned_away(&error) => {
                self.is_spent.send_replace(true);
                return Err(Error::TurnedAway);
            }
            response => response?.into_parts(),
        };
        let body = receive_all(&mut download).await?;
        let trailers = download.trailers().await?.unwrap_or(head.headers);
        match Status::from_header_map(&trailers) {
            Some(status) if status.code() == Code::Ok => unframe(body),
            Some(status) => Err(Error::Status(status)),
            None => Err(Error::Status(Status::unknown("no gRPC status"))),
        }
    }

    /// Sends one request, and leaves the call open for any number of responses.
    pub async fn stream(
        &self,
        method: &'static str,
        request: impl Message,
    ) -> Result<Responses, Error> {
        let (response, upload) = self.send(method, None, request, false)?;
        Ok(Responses {
            download: response.await?.into_body(),
            received: BytesMut::new(),
            _upload: upload,
        })
    }

    fn send(
        &self,
        method: &'static str,
        id: Option<Uuid>,
        request: impl Message,
        is_last: bool,
    ) -> Result<(ResponseFuture, SendStream<Bytes>), Error> {
        let mut uri = self.origin.clone().into_parts();
        uri.path_and_query = Some(PathAndQuery::from_static(method));
        let mut head = http::Request::post(uri)
            .header("content-type", const { http::HeaderValue::from_static("application/grpc") })
            .header("te", const { http::HeaderValue::from_static("trailers") })
            .body(())
            .expect("the origin is a whole URI");
        if self.sends_again {
            let headers = head.headers_mut();
            headers
                .insert("user-agent", const { http::HeaderValue::from_static("blindlog-bench") });
            headers.insert("client-api-version", const { http::HeaderValue::from_static("3.6") });
        }
        if let Some(id) = id {
            let id = id.to_string().try_into().expect("a UUID is ASCII");
            head.headers_mut().insert("blindlog-request-id", id);
        }
        let (response, mut upload) =
            self.sender.clone().send_request(head, false).map_err(|error| {
                self.is_spent.send_replace(true);
                Error::NotSent(error)
            })?;
        // This fails if the server has answered already; the response then says why.
        let _ = upload.send_data(frame(request), is_last);
        Ok((response, upload))
    }
}

pub struct Responses {
    download: RecvStream,
    received: BytesMut,
    _upload: SendStream<Bytes>,
}

impl Responses {
    pub async fn next<Response: Message + Default>(&mut self) -> Result<Response, Error> {
        loop {
            if let Some(bytes) = frame_bytes(&self.received).filter(|it| *it <= self.received.len())
            {
                return unframe(self.received.split_to(bytes).freeze());
            }
            if !receive(&mut self.download, &mut self.received).await? {
                return Err(Error::Status(Status::unavailable("the server ended the call")));
            }
        }
    }
}

/// A body that comes in one chunk is not copied.
async fn receive_all(download: &mut RecvStream) -> Result<Bytes, Error> {
    let first = next_chunk(download).await?.unwrap_or_default();
    let Some(second) = next_chunk(download).await? else { return Ok(first) };
    let mut body = BytesMut::new();
    append(&mut body, first);
    append(&mut body, second);
    while receive(download, &mut body).await? {}
    Ok(body.freeze())
}

/// Appends the next chunk to `body`, unless that was all.
async fn receive(download: &mut RecvStream, body: &mut BytesMut) -> Result<bool, Error> {
    Ok(next_chunk(download).await?.map(|chunk| append(body, chunk)).is_some())
}

async fn next_chunk(download: &mut RecvStream) -> Result<Option<Bytes>, Error> {
    let Some(chunk) = download.data().await.transpose()? else { return Ok(None) };
    download.flow_control().release_capacity(chunk.len())?;
    Ok(Some(chunk))
}

fn append(body: &mut BytesMut, chunk: Bytes) {
    if body.is_empty() {
        // Growing by steps would copy a large answer twice over.
        body.reserve(frame_bytes(&chunk).unwrap_or(0).min(RESERVED_BYTES_MAX));
    }
    body.put(chunk);
}

/// The length of the frame that begins with these bytes.
fn frame_bytes(start: &[u8]) -> Option<usize> {
    Some(FRAME_HEADER_BYTES + start.get(1..FRAME_HEADER_BYTES)?.get_u32() as usize)
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let reason = error.to_string();
        match error {
            Error::NotSent(_) | Error::TurnedAway => Self::NotBegun(reason),
            Error::Status(status) if status.message() == NOT_BEGUN => Self::NotBegun(reason),
            Error::Status(status) if REFUSALS.contains(&status.message()) => Self::Refused(reason),
            Error::Status(_) | Error::Lost(_) => Self::Unknown(reason),
            Error::Malformed => Self::Garbled(reason),
        }
    }
}

fn frame(message: impl Message) -> Bytes {
    let length = message.encoded_len();
    let mut framed = Vec::with_capacity(FRAME_HEADER_BYTES + length);
    framed.put_u8(0);
    framed.put_u32(length as u32);
    message.encode(&mut framed).expect("a vector has room");
    framed.into()
}

fn unframe<M: Message + Default>(mut body: Bytes) -> Result<M, Error> {
    if body.len() < FRAME_HEADER_BYTES
        || body.get_u8() != 0
        || body.get_u32() as usize != body.len()
    {
        return Err(Error::Malformed);
    }
    M::decode(body).map_err(|_| Error::Malformed)
}
