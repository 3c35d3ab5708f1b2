//! Answers callers who speak neither gRPC nor to the gateway.
//! They go by the HTTP status, which for gRPC is 200 even when a call fails.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::header::{ALLOW, CONTENT_TYPE, TE};
use http::{Method, Request, StatusCode};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tonic::Status;

use crate::grpc::{Responder, holding};
use crate::inflow::Inflow;
use crate::pool::Grant;
use crate::tables::Tables;

pub const TEXT: &str = "text/plain; charset=utf-8";
const ADVICE: &str = "Nothing was read or saved. This port serves etcd's v3 API over TLS: gRPC, \
                      JSON by POST to paths such as /v3/kv/put, and /health and /version. Metrics \
                      are at the node's `monitor` address.";
/// How long a caller may go on sending a request that has been refused.
const DRAIN_TIME: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    NoTls,
    Version,
    Method,
    ContentType,
    Path,
    Body,
}

impl Fault {
    pub fn of<Body>(call: &Request<Body>) -> Option<Self> {
        let kind = call.headers().get(CONTENT_TYPE).and_then(|it| it.to_str().ok());
        let kind = kind.and_then(|it| it.split(';').next()).unwrap_or_default().trim();
        let is_grpc = |it: &str| kind.eq_ignore_ascii_case(it);
        if call.method() != Method::POST {
            Some(Self::Method)
        } else if !is_grpc("application/grpc") && !is_grpc("application/grpc+proto") {
            Some(Self::ContentType)
        } else {
            (call.uri().path().bytes().filter(|&it| it == b'/').count() != 2).then_some(Self::Path)
        }
    }

    /// For a request that the gateway does not serve.
    pub fn of_http1(head: &http::request::Parts) -> Self {
        match head.method {
            Method::POST if head.uri.path().starts_with("/etcdserverpb.") => Self::Version,
            Method::POST => Self::Path,
            _ => Self::Method,
        }
    }

    /// Every gRPC library says that it reads trailers. Others would not see a call's status.
    pub fn reads_status<Body>(call: &Request<Body>) -> bool {
        call.headers().contains_key(TE)
    }

    /// `failure` goes along in gRPC's own headers. The explanation is sent only with `room`, which
    /// it keeps until the caller has taken it.
    pub fn answer(
        self,
        mut to: Responder,
        failure: Option<Status>,
        room: Option<Grant>,
        tables: &Arc<Tables>,
    ) {
        let (status, text) = self.explain();
        let head = http::Response::builder().status(status).header(CONTENT_TYPE, TEXT);
        let mut head = head.header(ALLOW, "POST").body(()).expect("the headers are constant");
        if let Some(failure) = failure {
            failure.add_header(head.headers_mut()).expect("its text is escaped");
        }
        // These fail only if the caller has gone.
        if let Ok(mut body) = to.send_response(head, room.is_none())
            && room.is_some()
        {
            _ = body.send_data(tables.piece(Bytes::new(), holding(text.into(), room)), true);
        }
    }

    pub async fn answer_http1(
        self,
        mut stream: impl AsyncRead + AsyncWrite + Unpin,
        request_bytes: u64,
    ) -> io::Result<()> {
        let (status, text) = self.explain();
        let answer = format!(
            "HTTP/1.1 {status}\r\ncontent-type: {TEXT}\r\ncontent-length: {}\r\n\
             connection: close\r\n\r\n{text}",
            text.len()
        );
        tokio::time::timeout(DRAIN_TIME, stream.write_all(answer.as_bytes())).await??;
        stream.shutdown().await?;
        drain_connection(stream, request_bytes).await
    }

    pub fn explain(self) -> (StatusCode, String) {
        let (status, cause) = match self {
            Self::NoTls => (StatusCode::BAD_REQUEST, "it came without TLS"),
            Self::Version => (StatusCode::HTTP_VERSION_NOT_SUPPORTED, "it is not HTTP/2"),
            Self::Method => (StatusCode::METHOD_NOT_ALLOWED, "its method is not POST"),
            Self::ContentType => {
                (StatusCode::UNSUPPORTED_MEDIA_TYPE, "its content type is not application/grpc")
            }
            Self::Path => (StatusCode::NOT_FOUND, "its path names no method that is served"),
            Self::Body => (StatusCode::BAD_REQUEST, "its body is not a gRPC message"),
        };
        (status, format!("blindlog: this request is not gRPC: {cause}. {ADVICE}\n"))
    }
}

/// Closing with bytes unread would reset the connection, and the caller might never see the answer.
pub async fn drain_connection(stream: impl AsyncRead + Unpin, bytes_max: u64) -> io::Result<()> {
    let (mut rest, mut sink) = (stream.take(bytes_max), tokio::io::sink());
    tokio::time::timeout(DRAIN_TIME, tokio::io::copy(&mut rest, &mut sink)).await?.map(drop)
}

/// A stream that is dropped while its request still arrives is reset, and curl then shows no answer.
pub async fn drain(mut request: Inflow) {
    let reading = async { while let Ok(Some(_)) = request.next().await {} };
    _ = tokio::time::timeout(DRAIN_TIME, reading).await;
}

/// Whether a connection's first bytes are a request line, and not HTTP/2's preface or TLS.
pub fn is_http1(first: &[u8]) -> bool {
    let preface = b"PRI * HTTP/2";
    let shared = first.len().min(preface.len());
    first.first().is_some_and(u8::is_ascii_alphabetic) && first[..shared] != preface[..shared]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_post_of_protocol_buffers_to_a_method_is_grpc() {
        const PUT: &str = "/etcdserverpb.KV/Put";
        for (method, path, kind, fault) in [
            ("POST", PUT, "application/grpc", None),
            ("POST", PUT, "application/grpc+proto", None),
            ("POST", PUT, "Application/gRPC; charset=utf-8", None),
            ("POST", "/unknown.Service/Method", "application/grpc", None),
            ("PUT", PUT, "application/grpc", Some(Fault::Method)),
            ("GET", "/health", "", Some(Fault::Method)),
            ("POST", PUT, "", Some(Fault::ContentType)),
            ("POST", PUT, "application/grpc-web", Some(Fault::ContentType)),
            ("POST", PUT, "application/grpc+json", Some(Fault::ContentType)),
            ("POST", "/v3/kv/put", "application/json", Some(Fault::ContentType)),
            ("POST", "/v3/kv/put", "application/grpc", Some(Fault::Path)),
        ] {
            let call = Request::builder().method(method).uri(path).header(CONTENT_TYPE, kind);
            assert_eq!(Fault::of(&call.body(()).unwrap()), fault, "{method} {path} {kind}");
        }
    }
}
