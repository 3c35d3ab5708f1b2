//! One unary gRPC call on one HTTP/2 connection.
//!
//! A tonic channel would hide what the pool must know: when a connection breaks, and whether a
//! request was sent before it did.

use bytes::{Buf, BufMut, Bytes, BytesMut};
use h2::client::SendRequest;
use http::Uri;
use http::uri::PathAndQuery;
use prost::Message;
use tonic::{Code, Status};

use crate::operation::Failure;

/// A gRPC message follows a flag for compression and a four-byte length.
const FRAME_HEADER_BYTES: usize = 5;

/// The errors that promise that nothing was done. "Database space exceeded" is not among them:
/// etcd may say so of a write that it has applied.
const REFUSALS: [&str; 3] =
    ["etcdserver: no leader", "etcdserver: too many requests", "etcdserver: request is too large"];

pub struct Connection {
    pub origin: Uri,
    pub sender: SendRequest<Bytes>,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("not sent: connection closed")]
    NotSent(#[source] h2::Error),
    #[error("not taken: the server is stopping")]
    TurnedAway,
    #[error("connection lost")]
    Lost(#[from] h2::Error),
    #[error("{}", if .0.message().is_empty() { .0.code().description() } else { .0.message() })]
    Status(Status),
    #[error("an answer is not the gRPC message that was asked for")]
    Malformed,
}

impl Connection {
    pub async fn call<Response: Message + Default>(
        &self,
        method: &'static str,
        request: impl Message,
    ) -> Result<Response, Error> {
        let mut uri = self.origin.clone().into_parts();
        uri.path_and_query = Some(PathAndQuery::from_static(method));
        let head = http::Request::post(uri)
            .header("content-type", const { http::HeaderValue::from_static("application/grpc") })
            .header("te", const { http::HeaderValue::from_static("trailers") })
            .body(())
            .expect("the origin is a whole URI");
        let (response, mut upload) =
            self.sender.clone().send_request(head, false).map_err(Error::NotSent)?;
        // This fails if the server has answered already; the response then says why.
        let _ = upload.send_data(frame(request), true);

        // A server that is stopping says which calls it never took.
        let was_turned_away = |error: &h2::Error| {
            error.is_go_away() && error.is_remote() && error.reason() == Some(h2::Reason::NO_ERROR)
        };
        let (head, mut download) = match response.await {
            Err(error) if was_turned_away(&error) => return Err(Error::TurnedAway),
            response => response?.into_parts(),
        };
        let mut body = BytesMut::new();
        while let Some(chunk) = download.data().await.transpose()? {
            download.flow_control().release_capacity(chunk.len())?;
            body.put(chunk);
        }
        let trailers = download.trailers().await?.unwrap_or(head.headers);
        match Status::from_header_map(&trailers) {
            Some(status) if status.code() == Code::Ok => unframe(body.freeze()),
            Some(status) => Err(Error::Status(status)),
            None => Err(Error::Status(Status::unknown("no gRPC status"))),
        }
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let reason = error.to_string();
        match error {
            Error::NotSent(_) | Error::TurnedAway => Self::Refused(reason),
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
