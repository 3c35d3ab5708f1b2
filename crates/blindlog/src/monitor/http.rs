//! A small HTTP server for a port that anyone may call, and that must not be able to hurt the node.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use hyper::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Response, StatusCode};
use hyper_util::rt::TokioIo;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

use super::Monitor;

/// Further callers wait in the kernel, so they cannot use up the node's file descriptors.
const CONNECTIONS_MAX: usize = 64;
/// A connection carries one request, and is closed after this long whatever it is doing.
const PATIENCE: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_secs(1);

pub const TEXT: &str = "text/plain; charset=utf-8";

/// A node does its job without this port, so it keeps trying instead of failing.
pub async fn serve(address: String, monitor: Arc<Monitor>) {
    let mut has_complained = false;
    let port = loop {
        match TcpListener::bind(&address).await {
            Ok(port) => break port,
            Err(_) if has_complained => {}
            Err(error) => tracing::warn!("no metrics until {address} can be had: {error}"),
        }
        has_complained = true;
        tokio::time::sleep(RETRY_PAUSE).await;
    };
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            accepted = port.accept(), if connections.len() < CONNECTIONS_MAX => match accepted {
                Ok((tcp, _)) => _ = connections.spawn(converse(tcp, monitor.clone())),
                Err(_) => tokio::time::sleep(RETRY_PAUSE).await,
            },
            Some(_) = connections.join_next() => {}
        }
    }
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

async fn converse(tcp: TcpStream, monitor: Arc<Monitor>) {
    let service = service_fn(|request| {
        let (monitor, uri) = (monitor.clone(), request.uri().clone());
        async move { Ok::<_, Infallible>(monitor.answer(uri.path()).await) }
    });
    let http = http1::Builder::new().keep_alive(false).serve_connection(TokioIo::new(tcp), service);
    // A caller's failure is no concern of the node's.
    _ = tokio::time::timeout(PATIENCE, http).await;
}
