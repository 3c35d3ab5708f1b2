//! A small HTTP server for a port that anyone may call, and that must not be able to hurt the node.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use descriptors::Use;
use hyper::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Response, StatusCode};
use hyper_util::rt::TokioIo;
use net::{Port, PortRules, Visit};
use tokio::net::TcpStream;

use super::Monitor;

/// A connection carries one request, and is closed after this long whatever it is doing.
const PATIENCE: Duration = Duration::from_secs(5);
const RULES: PortRules = PortRules {
    thread: "monitor",
    share: Use::MonitorCalls,
    first_byte: PATIENCE,
    patience: PATIENCE,
};
/// A browser sends all the cookies that it has for the host.
const REQUEST_BYTES_MAX: usize = 32 << 10;
const RETRY_PAUSE: Duration = Duration::from_secs(1);

const ONLY_READS: &str = "This port takes only GET, and saves nothing. Records go to a keeper's \
                          `client` address, by gRPC.\n";

pub const TEXT: &str = "text/plain; charset=utf-8";

/// A node does its job without this port, so it keeps trying instead of failing.
pub async fn serve(address: String, monitor: Arc<Monitor>) {
    let mut has_complained = false;
    let _port = loop {
        let monitor = monitor.clone();
        let serve = move |tcp, visit| converse(tcp, visit, monitor.clone());
        let opening = async {
            let addresses = Vec::from_iter(tokio::net::lookup_host(&address).await?);
            // It asks for no certificate, so unlike the other ports it is not opened more widely.
            let is_name = address.parse::<SocketAddr>().is_err();
            if is_name && !has_complained && addresses.iter().all(|it| it.ip().is_loopback()) {
                tracing::warn!(
                    "{address} is a loopback address here, so only this machine gets metrics"
                );
            }
            Port::open(&addresses, RULES, serve).await
        };
        match opening.await {
            Ok(port) => break port,
            Err(_) if has_complained => {}
            Err(error) => tracing::warn!("no metrics until {address} can be had: {error}"),
        }
        has_complained = true;
        tokio::time::sleep(RETRY_PAUSE).await;
    };
    std::future::pending().await
}

pub fn reply(status: StatusCode, kind: &str, body: impl Into<String>) -> Response<String> {
    let response = Response::builder()
        .status(status)
        .header(CONTENT_TYPE, kind)
        .header(CACHE_CONTROL, "no-store")
        .header(X_CONTENT_TYPE_OPTIONS, "nosniff")
        .header(CONTENT_SECURITY_POLICY, "default-src 'self'; img-src data:");
    response.body(body.into()).expect("the headers are constant")
}

async fn converse(tcp: TcpStream, visit: Visit, monitor: Arc<Monitor>) {
    let service = service_fn(|request| {
        visit.note_answer();
        let (monitor, uri) = (monitor.clone(), request.uri().clone());
        let only_reads = [Method::GET, Method::HEAD].contains(request.method());
        async move {
            Ok::<_, Infallible>(match only_reads {
                true => monitor.answer(uri.path()).await,
                false => reply(StatusCode::METHOD_NOT_ALLOWED, TEXT, ONLY_READS),
            })
        }
    });
    let mut http = http1::Builder::new();
    http.keep_alive(false).max_buf_size(REQUEST_BYTES_MAX);
    // A caller's failure is no concern of the node's.
    _ = http.serve_connection(TokioIo::new(tcp), service).await;
}
