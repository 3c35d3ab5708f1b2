//! A call for the gateway among those of an HTTP/2 connection.

use std::future::poll_fn;
use std::sync::Arc;

use futures_util::future::BoxFuture;
use futures_util::{StreamExt, stream};
use h2::RecvStream;

use super::Gateway;
use crate::connection::Connection;
use crate::grpc::{Outgoing, Responder};
use crate::inflow::Inflow;
use crate::not_grpc;

/// Boxed, so that every other call's task need not have room for it.
pub fn serve(
    connection: Arc<Connection>,
    call: http::Request<RecvStream>,
    header_bytes: usize,
    to: Responder,
) -> BoxFuture<'static, ()> {
    Box::pin(answer(connection, call, header_bytes, to))
}

async fn answer(
    connection: Arc<Connection>,
    call: http::Request<RecvStream>,
    header_bytes: usize,
    mut to: Responder,
) {
    let Connection { api, place, caller, quota, tables, sending, gateway, .. } = &*connection;
    let (_entry, Some(_room)) = (tables.entry(), quota.call(header_bytes)) else {
        return to.send_reset(h2::Reason::REFUSED_STREAM);
    };
    let gateway =
        gateway.get_or_init(|| Gateway::open(api.clone(), place.clone(), caller.clone())).await;
    let (head, body) = call.into_parts();
    let mut request = Inflow::new(body);
    let body =
        stream::unfold(&mut request, |it| async { Some((it.next().await.transpose()?, it)) })
            .boxed();
    let (head, mut pieces) = tokio::select! {
        answer = gateway.clone().answer(head, body) => answer.into_parts(),
        _ = poll_fn(|context| to.poll_reset(context)) => return,
    };
    let sending = async {
        let mut out = Outgoing::with_head(to, http::Response::from_parts(head, ()), tables)?;
        loop {
            let piece = tokio::select! {
                piece = pieces.next() => piece,
                () = out.abandoned() => return None,
            };
            let Some(piece) = piece else { return out.end_without_status() };
            out.pace(piece, || sending.is_recent()).await?;
        }
    };
    sending.await;
    not_grpc::drain(request).await;
}
