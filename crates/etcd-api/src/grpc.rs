//! A unary gRPC call on an HTTP/2 stream: one length-prefixed message each way, then a status.
//!
//! This stands in for a gRPC framework's server, for three reasons. Nothing here reads
//! `grpc-timeout`, so no write is answered with a code that makes clients resend it. Memory is
//! granted from a message's prefix, before the message is let in. And a response that arrives
//! encoded leaves without being decoded.
//!
//! HTTP/2 cancels a stream that is dropped unanswered, which a client also takes as CANCELLED. So
//! every way out of here ends the stream itself, unless the client already has.

use std::future::poll_fn;
use std::time::Duration;

use bytes::buf::Chain;
use bytes::{Buf, BufMut, Bytes};
use etcd_proto::ResponseHeader;
use h2::{Reason, RecvStream, SendStream};
use http::header::{CONTENT_TYPE, HeaderMap, HeaderValue};
use prost::Message;
use tokio::time::timeout;
use tonic::Status;

/// A flag for compression, and the message's length.
const PREFIX_BYTES: usize = 5;
/// As in etcd: a little above the largest write, so that one just over it gets the better error.
const MESSAGE_BYTES_MAX: usize = 2 << 20;
/// A longer response is handed to the connection only as fast as the client takes it.
const UNPACED_BYTES_MAX: usize = 64 << 10;
/// How long a client may leave a message half sent or half read, with memory held for it.
const STALL_TIMEOUT: Duration = Duration::from_secs(20);

type Piece = Chain<Bytes, Bytes>;
pub type Responder = h2::server::SendResponse<Piece>;

/// A request's message, of which the length is known.
pub struct Incoming {
    stream: RecvStream,
    length: usize,
    arrived: Bytes,
}

impl Incoming {
    pub async fn begin(mut stream: RecvStream) -> Result<Self, Status> {
        let mut arrived = next_frame(&mut stream).await?;
        while arrived.len() < PREFIX_BYTES {
            arrived = [arrived, next_frame(&mut stream).await?].concat().into();
        }
        let (flag, length) = (arrived.get_u8(), arrived.get_u32() as usize);
        if flag != 0 {
            return Err(Status::unimplemented("blindlog: compressed requests are not supported"));
        }
        if length > MESSAGE_BYTES_MAX {
            return Err(Status::resource_exhausted(format!(
                "grpc: received message larger than max ({length} vs. {MESSAGE_BYTES_MAX})"
            )));
        }
        Ok(Self { stream, length, arrived })
    }

    pub fn length(&self) -> usize {
        self.length
    }

    pub async fn finish(mut self) -> Result<Bytes, Status> {
        if self.arrived.len() < self.length {
            let mut whole = Vec::with_capacity(self.length);
            whole.put(self.arrived);
            while whole.len() < self.length {
                whole.put(next_frame(&mut self.stream).await?);
            }
            self.arrived = whole.into();
        }
        if self.arrived.len() > self.length {
            return Err(Status::internal("grpc: a unary call takes one message"));
        }
        Ok(self.arrived)
    }
}

pub fn decode<M: Message + Default>(message: Bytes) -> Result<M, Status> {
    M::decode(message)
        .map_err(|error| Status::internal(format!("grpc: error unmarshalling request: {error}")))
}

/// `header` is field 1 of every etcd response. Protobuf merges a field that occurs twice, so it
/// goes in front, and `response` may have a header of its own with the revision.
pub async fn respond(mut to: Responder, header: &ResponseHeader, response: Bytes) {
    let length = prost::encoding::message::encoded_len(1, header) + response.len();
    let mut front = Vec::with_capacity(PREFIX_BYTES + length - response.len());
    front.put_u8(0);
    front.put_u32(u32::try_from(length).expect("responses are bounded"));
    prost::encoding::message::encode(1, header, &mut front);

    let mut opening = http::Response::new(());
    opening.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/grpc"));
    let Ok(mut stream) = to.send_response(opening, false) else { return };
    if send(&mut stream, front.into(), response).await.is_none() {
        stream.send_reset(Reason::INTERNAL_ERROR);
    }
}

pub fn fail(mut to: Responder, status: Status) {
    // This fails only if the client has gone.
    let _ = to.send_response(status.into_http(), true);
}

async fn next_frame(stream: &mut RecvStream) -> Result<Bytes, Status> {
    let cut_short = || Status::internal("grpc: the request's message was cut short");
    let Ok(Some(Ok(frame))) = timeout(STALL_TIMEOUT, stream.data()).await else {
        return Err(cut_short());
    };
    stream.flow_control().release_capacity(frame.len()).map_err(|_| cut_short())?;
    Ok(frame)
}

/// `None` if the client has gone or stalled.
async fn send(stream: &mut SendStream<Piece>, front: Bytes, mut rest: Bytes) -> Option<()> {
    let first = rest.split_to(rest.len().min(UNPACED_BYTES_MAX));
    stream.send_data(front.chain(first), false).ok()?;
    while !rest.is_empty() {
        stream.reserve_capacity(rest.len().min(UNPACED_BYTES_MAX));
        let room = match stream.capacity() {
            0 => {
                let room = poll_fn(|context| stream.poll_capacity(context));
                timeout(STALL_TIMEOUT, room).await.ok()??.ok()?
            }
            room => room,
        };
        stream.send_data(Bytes::new().chain(rest.split_to(room.min(rest.len()))), false).ok()?;
    }
    let mut trailers = HeaderMap::with_capacity(1);
    trailers.insert(Status::GRPC_STATUS, HeaderValue::from_static("0"));
    stream.send_trailers(trailers).ok()
}
