//! A gRPC call on an HTTP/2 stream: length-prefixed messages each way, then a status.
//!
//! This stands in for a gRPC framework's server, for three reasons. Nothing here enforces
//! `grpc-timeout`, so no write is answered with a code that makes clients resend it. Memory is
//! granted from a message's prefix, before the message is let in. And a response that arrives
//! encoded leaves without being decoded.
//!
//! HTTP/2 cancels a stream that is dropped unanswered, which a client also takes as CANCELLED. So
//! every way out of here ends the stream itself, unless the client already has.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use etcd_proto::ResponseHeader;
use futures_util::FutureExt;
use h2::{Reason, SendStream};
use http::header::{CONTENT_TYPE, HeaderMap, HeaderValue};
use prost::encoding::{WireType, encode_varint};
use prost::{Message, decode_length_delimiter, length_delimiter_len};
use tokio::time::{Instant, timeout};
use tonic::Status;

use crate::cork::Progress;
use crate::gzip;
use crate::inflow::Inflow;
use crate::metadata::Fields;
use crate::quota::CALL_WINDOW_BYTES;
use crate::tables::{Piece, Tables};
use crate::turns::Transfer;

/// A flag for compression, and the message's length.
pub const PREFIX_BYTES: usize = 5;
/// Opens field 1 of a message, if that is a message too.
const TAG: u8 = 1 << 3 | WireType::LengthDelimited as u8;
/// As in etcd: a little above the largest write, so that one just over it gets the better error.
pub const MESSAGE_BYTES_MAX: usize = 2 << 20;
/// Room for two keys. No memory is granted for these, so they must be small.
const STREAMED_BYTES_MAX: usize = 80 << 10;
/// A shorter piece of a message is copied, or it would keep a buffer of many times its size.
const SLICE_BYTES_MIN: usize = 4 << 10;
/// A longer response is handed to the connection only as fast as the client takes it.
pub const UNPACED_BYTES_MAX: usize = 64 << 10;
/// How long a client may leave a message half sent or half read, with memory held for it.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(20);

pub type Responder = h2::server::SendResponse<Piece>;

/// A request's message, of which the length is known.
pub struct Incoming {
    pub stream: Inflow,
    pub is_compressed: bool,
    length: usize,
    arrived: Bytes,
}

impl Incoming {
    pub async fn begin(
        mut stream: Inflow,
        length_max: usize,
        receiving: &Progress,
    ) -> Result<Self, Status> {
        let mut arrived = next_frame(&mut stream, receiving).await?;
        while arrived.len() < PREFIX_BYTES {
            arrived = [arrived, next_frame(&mut stream, receiving).await?].concat().into();
        }
        let is_compressed = arrived[0] == 1;
        let length = take_prefix(&mut arrived, length_max)?;
        if arrived.len() < SLICE_BYTES_MIN {
            arrived = Bytes::copy_from_slice(&arrived);
        }
        Ok(Self { stream, is_compressed, length, arrived })
    }

    pub fn length(&self) -> usize {
        self.length
    }

    /// The most that the call can hold until it is [finished](Self::finish), whatever its prefix says.
    pub fn held_bytes_max(&self) -> usize {
        self.stream.rest_bytes().map_or(CALL_WINDOW_BYTES, |rest| self.arrived.len() + rest)
    }

    pub async fn finish(mut self, receiving: &Progress) -> Result<Bytes, Status> {
        if self.arrived.len() < self.length {
            let _transfer = (self.length > CALL_WINDOW_BYTES).then(Transfer::begin);
            let mut whole = Vec::with_capacity(self.length);
            whole.put(self.arrived);
            while whole.len() < self.length {
                whole.put(next_frame(&mut self.stream, receiving).await?);
            }
            self.arrived = whole.into();
        }
        if self.arrived.len() > self.length {
            return Err(Status::internal("grpc: a unary call takes one message"));
        }
        Ok(self.arrived)
    }
}

/// A call's one message, if it is short and uncompressed, and has come in one frame. It is left to
/// be read, as a copy.
pub fn peek_message(stream: &mut Inflow, length_max: usize) -> Option<Bytes> {
    let Poll::Ready(Some(frame)) = stream.poll_first(&mut Context::from_waker(Waker::noop()))
    else {
        return None;
    };
    let ([0, length @ ..], message) = frame.split_first_chunk::<PREFIX_BYTES>()? else {
        return None;
    };
    if message.len() > length_max || u32::from_be_bytes(*length) as usize != message.len() {
        return None;
    }
    *frame = Bytes::copy_from_slice(frame);
    Some(frame.slice(PREFIX_BYTES..))
}

/// The requests of a call that takes any number.
pub struct Requests {
    pub stream: Inflow,
    arrived: BytesMut,
}

impl Requests {
    pub fn new(stream: Inflow) -> Self {
        Self { stream, arrived: BytesMut::new() }
    }

    /// Whether such a request has arrived, and is yet to be read. It looks no further than
    /// `bytes_max` into what the stream holds.
    pub async fn any_waits(&mut self, bytes_max: usize, is_such: impl Fn(Bytes) -> bool) -> bool {
        self.stream.gather_during(tokio::task::yield_now()).await;
        let gathered = self.stream.gathered();
        let gathered = &gathered[..gathered.len().min(bytes_max)];
        let mut unread = Bytes::from([&self.arrived, gathered].concat());
        while unread.len() >= PREFIX_BYTES
            && let Ok(length) = take_prefix(&mut &unread[..], STREAMED_BYTES_MAX)
            && PREFIX_BYTES + length <= unread.len()
        {
            if streamed_message(&unread.split_to(PREFIX_BYTES + length)).is_ok_and(&is_such) {
                return true;
            }
        }
        false
    }

    /// Fails unless the call begins as a message does. That is left to be read.
    pub async fn check_first(&mut self) -> Result<(), Status> {
        while self.arrived.len() < PREFIX_BYTES {
            self.arrived.put(self.stream.next().await.ok().flatten().ok_or_else(cut_short)?);
        }
        take_prefix(&mut &self.arrived[..], STREAMED_BYTES_MAX).map(drop)
    }

    /// `None` once the client has sent its last. Giving up on it loses nothing.
    pub async fn next(&mut self) -> Result<Option<Bytes>, Status> {
        loop {
            if self.arrived.len() >= PREFIX_BYTES {
                let end = PREFIX_BYTES + take_prefix(&mut &self.arrived[..], STREAMED_BYTES_MAX)?;
                if self.arrived.len() >= end {
                    return streamed_message(&self.arrived.split_to(end)).map(Some);
                }
            }
            match self.stream.next().await {
                Ok(Some(piece)) => self.arrived.put(piece),
                Ok(None) if self.arrived.is_empty() => return Ok(None),
                _ => return Err(cut_short()),
            }
        }
    }
}

/// A copy, since it may be kept for long.
fn streamed_message(with_prefix: &[u8]) -> Result<Bytes, Status> {
    match with_prefix.split_at(PREFIX_BYTES) {
        ([0, ..], message) => Ok(Bytes::copy_from_slice(message)),
        (_, message) => gzip::inflate(message, gzip::inflated_length(message, STREAMED_BYTES_MAX)?),
    }
}

/// When the client will give up on a call that has just arrived, if it says so.
pub fn deadline(headers: &HeaderMap) -> Option<Instant> {
    Fields::of(headers).deadline()
}

/// The value of `grpc-timeout`.
pub fn parse_timeout(text: &str) -> Option<Duration> {
    let (count, unit) = text.split_at_checked(text.len().checked_sub(1)?)?;
    let unit = match unit {
        "H" => Duration::from_secs(3600),
        "M" => Duration::from_secs(60),
        "S" => Duration::from_secs(1),
        "m" => Duration::from_millis(1),
        "u" => Duration::from_micros(1),
        "n" => Duration::from_nanos(1),
        _ => return None,
    };
    unit.checked_mul(count.parse().ok()?)
}

pub fn decode<M: Message + Default>(message: Bytes) -> Result<M, Status> {
    M::decode(message)
        .map_err(|error| Status::internal(format!("grpc: error unmarshalling request: {error}")))
}

/// The responses of a call, once it is known that it will not just fail.
pub struct Outgoing {
    stream: SendStream<Piece>,
    tables: Arc<Tables>,
}

impl Outgoing {
    /// `None` if the client has gone.
    pub fn begin(to: Responder, tables: &Arc<Tables>) -> Option<Self> {
        let mut opening = http::Response::new(());
        opening.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/grpc"));
        Self::with_head(to, opening, tables)
    }

    pub fn with_head(
        mut to: Responder,
        head: http::Response<()>,
        tables: &Arc<Tables>,
    ) -> Option<Self> {
        Some(Self { stream: to.send_response(head, false).ok()?, tables: tables.clone() })
    }

    /// Hands over one of many responses, only as fast as the client takes it. `None` if the client
    /// has gone, or has stalled when `may_stall` says no; the call is then over.
    pub async fn send(
        &mut self,
        header: &ResponseHeader,
        mut response: Bytes,
        may_stall: impl Fn() -> bool,
    ) -> Option<()> {
        self.open_message(header, &mut response)?;
        self.pace(response, may_stall).await
    }

    /// Like [`Self::send`], for a response that goes in field 1 of the message, with or without a header.
    pub async fn send_nested(
        &mut self,
        header: Option<&ResponseHeader>,
        mut response: Bytes,
        may_stall: impl Fn() -> bool,
    ) -> Option<()> {
        let inner =
            header.map_or(Bytes::new(), |it| front(it, &mut response).slice(PREFIX_BYTES..));
        self.queue(field_one(inner.len() + response.len(), 0, 0).into(), inner)?;
        self.pace(response, may_stall).await
    }

    pub async fn abandoned(&mut self) {
        _ = poll_fn(|context| self.stream.poll_reset(context)).await;
    }

    pub fn end(mut self, status: Status) {
        let mut trailers = HeaderMap::new();
        status.add_header(&mut trailers).expect("its text is escaped");
        // This fails only if the client has gone.
        _ = self.stream.send_trailers(trailers);
    }

    /// Like [`Self::end`] with OK, at less cost.
    fn succeed(mut self) {
        let mut trailers = HeaderMap::with_capacity(1);
        trailers.insert(Status::GRPC_STATUS, HeaderValue::from_static("0"));
        _ = self.stream.send_trailers(trailers);
    }

    /// For an answer that is not gRPC.
    pub fn end_without_status(mut self) -> Option<()> {
        self.stream.send_data(self.tables.piece(Bytes::new(), Bytes::new()), true).ok()
    }

    fn queue(&mut self, front: Bytes, back: Bytes) -> Option<()> {
        self.stream.send_data(self.tables.piece(front, back), false).ok()
    }

    /// Sends the front of a message, and leaves in `response` what must follow.
    pub fn open_message(&mut self, header: &ResponseHeader, response: &mut Bytes) -> Option<()> {
        self.queue(front(header, response), Bytes::new())
    }

    pub fn send_part(&mut self, part: Bytes) -> Option<()> {
        self.queue(Bytes::new(), part)
    }

    pub async fn pace(&mut self, mut rest: Bytes, may_stall: impl Fn() -> bool) -> Option<()> {
        while !rest.is_empty() {
            let room = self.await_capacity(rest.len(), &may_stall).await?;
            self.send_part(rest.split_to(room.min(rest.len())))?;
        }
        Some(())
    }

    /// How much the client takes now. `None` if the call is over.
    pub async fn await_capacity(
        &mut self,
        wanted: usize,
        may_stall: impl Fn() -> bool,
    ) -> Option<usize> {
        self.stream.reserve_capacity(wanted.min(UNPACED_BYTES_MAX));
        while self.stream.capacity() == 0 {
            let room = poll_fn(|context| self.stream.poll_capacity(context));
            match timeout(STALL_TIMEOUT, room).await {
                Ok(Some(Ok(_))) => {}
                Err(_) if may_stall() => {}
                _ => {
                    self.reset();
                    return None;
                }
            }
        }
        Some(self.stream.capacity())
    }

    /// Lets the connection's other calls have the part of its window that this one was given.
    pub fn release_capacity(&mut self) {
        self.stream.reserve_capacity(0);
    }

    /// This does nothing to a stream that the client has reset.
    pub fn reset(&mut self) {
        self.stream.send_reset(Reason::INTERNAL_ERROR);
        self.tables.add_leftover();
    }
}

struct Unsent<T> {
    response: Bytes,
    _room: T,
}

impl<T> AsRef<[u8]> for Unsent<T> {
    fn as_ref(&self) -> &[u8] {
        &self.response
    }
}

/// HTTP/2 keeps a response until the client takes it, even after its call has ended. The result
/// keeps `room` until its last byte has been written.
pub fn holding(response: Bytes, room: impl Send + 'static) -> Bytes {
    Bytes::from_owner(Unsent { response, _room: room })
}

/// Sends the one response of a unary call.
pub async fn respond(
    to: Responder,
    header: &ResponseHeader,
    mut response: Bytes,
    progress: &Progress,
    tables: &Arc<Tables>,
) {
    if response.len() <= UNPACED_BYTES_MAX {
        return respond_at_once(to, header, response, tables);
    }
    let Some(mut outgoing) = Outgoing::begin(to, tables) else { return };
    let front = front(header, &mut response);
    if outgoing.queue(front, response.split_to(response.len().min(UNPACED_BYTES_MAX))).is_some()
        && Box::pin(outgoing.pace(response, || progress.is_recent())).await.is_some()
    {
        outgoing.succeed();
    }
}

/// For a response of up to [`UNPACED_BYTES_MAX`].
pub fn respond_at_once(
    to: Responder,
    header: &ResponseHeader,
    mut response: Bytes,
    tables: &Arc<Tables>,
) {
    let Some(mut outgoing) = Outgoing::begin(to, tables) else { return };
    if outgoing.queue(front(header, &mut response), response).is_some() {
        outgoing.succeed();
    }
}

pub fn fail(mut to: Responder, status: Status) {
    // This fails only if the client has gone.
    let _ = to.send_response(status.into_http(), true);
}

/// Gives the length of the message that follows.
fn take_prefix(arrived: &mut impl Buf, length_max: usize) -> Result<usize, Status> {
    let (flag, length) = (arrived.get_u8(), arrived.get_u32() as usize);
    if flag > 1 {
        return Err(Status::internal("grpc: the request does not begin with a message's prefix"));
    }
    check_length(length, length_max)
}

pub fn check_length(length: usize, length_max: usize) -> Result<usize, Status> {
    if length > length_max {
        return Err(Status::resource_exhausted(format!(
            "grpc: received message larger than max ({length} vs. {length_max})"
        )));
    }
    Ok(length)
}

fn cut_short() -> Status {
    Status::internal("grpc: the request's message was cut short")
}

async fn next_frame(stream: &mut Inflow, receiving: &Progress) -> Result<Bytes, Status> {
    // As a rule it has come with the headers, and needs no timer.
    if let Some(arrived) = stream.next().now_or_never() {
        return arrived.ok().flatten().ok_or_else(cut_short);
    }
    loop {
        match Box::pin(timeout(STALL_TIMEOUT, stream.next())).await {
            Ok(Ok(Some(piece))) => return Ok(piece),
            Err(_) if receiving.is_recent() => {}
            _ => return Err(cut_short()),
        }
    }
}

/// `header` is field 1 of every etcd response. `response` may begin with a header of its own, with the
/// revision. Not every client merges a field that occurs twice, so that one's tag and length are taken
/// off, and its contents become the end of ours.
fn front(header: &ResponseHeader, response: &mut Bytes) -> Bytes {
    let mut header_bytes = header.encoded_len();
    if response.first() == Some(&TAG) {
        response.advance(1);
        header_bytes += decode_length_delimiter(&mut *response).unwrap_or_default();
    }
    let later_bytes = (header.encoded_len() + response.len()).saturating_sub(header_bytes);
    let mut front = field_one(header_bytes, later_bytes, header.encoded_len());
    header.encode_raw(&mut front);
    front.into()
}

/// What precedes the contents of field 1 in a message, with room for `spare_bytes` more.
fn field_one(field_bytes: usize, later_bytes: usize, spare_bytes: usize) -> Vec<u8> {
    let opening_bytes = 1 + length_delimiter_len(field_bytes);
    let message_bytes = opening_bytes + field_bytes + later_bytes;
    let mut front = Vec::with_capacity(PREFIX_BYTES + opening_bytes + spare_bytes);
    front.put_u8(0);
    front.put_u32(u32::try_from(message_bytes).expect("responses are bounded"));
    front.put_u8(TAG);
    encode_varint(field_bytes as u64, &mut front);
    front
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_deadline_is_read_in_its_unit_and_nonsense_is_no_deadline() {
        let left = |text| {
            let mut headers = HeaderMap::new();
            headers.insert("grpc-timeout", HeaderValue::from_static(text));
            deadline(&headers).map(|at| (at - Instant::now()).as_millis())
        };
        assert_eq!(["5000000u", "5000m", "5S"].map(left), [Some(5000); 3]);
        assert_eq!(["", "S", "5", "-5S", "99999999999H"].map(left), [None; 5]);
    }
}
